//! A treasury's orders, the pacs.009 that needs no acceptance, and the resolver as a service.

use std::fs;
use std::process::Stdio;

use epochal_iso20022::samples::{pacs002, pacs004, pacs008, pacs009, pacs028, transfer, uetr};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::guide::STOP_JOBS;
use super::harness::{Api, BICS, Banks, Gateway, column, payment, text, with};
use super::iso20022::{all, inbox, statuses, two_banks};
use crate::command::{self, Child, epochal, succeeds, until};
use crate::manual::blocks;
use crate::{localnet, shell};

#[test]
fn the_guide_works() {
    let folder = TempDir::new().unwrap();
    let _localnet = localnet::start_with(folder.path(), "--banks 3");
    let script = STOP_JOBS.to_owned() + &blocks("docs/pay/treasury.md", "sh");
    let printed = shell::succeeds(shell::shell(folder.path(), &script));
    let balance = |account| command::json(folder.path(), &format!("balance {account}"))["balance"].take();
    assert_eq!([10, 11].map(balance), [80_000_000, 120_030_000], "{printed}");
    assert!(printed.contains("<TxSts>ACSC") && !printed.contains(r#""error""#), "{printed}");
}

fn each_order_is_carried_out_once_and_only_with_its_power(settings: &str) {
    let banks = Banks::start_with("--no-gateway");
    let treasurer = banks.caller("treasurer", "clients = [0]\ntreasury = ['issue', 'redeem']");
    let callers = treasurer + &banks.caller("branch", "accounts = [9]\ntreasury = ['redeem']");
    let gateway = banks.gateway_with(0, &format!("{settings}\nstore = 'first'\n{callers}"));
    let (bank, branch, api) = (gateway.api(), gateway.as_caller("branch"), gateway.as_caller("treasurer"));
    let issue = json!({ "to": BICS[1], "amount": "5.00", "currency": "EUR" });
    let redeem = json!({ "from": "2", "amount": "7.00", "currency": "EUR" });
    let queue = with(payment("3", BICS[1], "99999.00"), json!({ "details": "a loan" }));

    bank.post(403, "/v1/issues", "a", &issue);
    bank.post(403, "/v1/redemptions", "b", &redeem);
    branch.post(403, "/v1/redemptions", "c", &redeem);
    branch.post(403, "/v1/queue", "d", &queue);
    for wrong in [
        json!({ "to": "999" }),
        json!({ "currency": "USD" }),
        json!({ "to": "10", "currency": "USD" }),
        json!({ "amount": "0" }),
    ] {
        api.post(400, "/v1/issues", "e", &with(issue.clone(), wrong));
    }
    api.post(400, "/v1/queue", "f", &with(queue.clone(), json!({ "seconds": 0 })));

    let mut orders = vec![
        ("/v1/issues".to_owned(), issue),
        ("/v1/redemptions".into(), redeem),
        ("/v1/queue".into(), queue),
    ];
    let give = |api: &Api, (path, body): &(String, Value)| api.post(200, path, path, body);
    let mut answers = Vec::from_iter(orders.iter().map(|order| give(&api, order)));
    assert_eq!((text(&answers[0]["from"]), text(&answers[1]["to"])), ("issuer", "issuer"));
    assert_eq!(
        column(bank.get(200, "/v1/queue")["payments"].as_array().unwrap(), "id"),
        [text(&answers[2]["id"])]
    );
    assert_eq!(branch.get(200, "/v1/queue")["payments"], json!([]));
    let cancel = format!("/v1/queue/{}/cancel", text(&answers[2]["id"]));
    branch.post(404, &cancel, "g", &json!({}));
    api.post(404, &format!("/v1/queue/{}/cancel", text(&answers[0]["id"])), "h", &json!({}));
    orders.push((cancel.clone(), json!({})));
    answers.push(give(&api, &orders[3]));
    assert_eq!(api.post(402, &cancel, "again", &json!({}))["refusal"], "not_queued");
    assert_eq!(column(&answers, "kind"), ["issue", "redeem", "queue", "cancel"]);

    // A gateway that has lost its store has only the log to go by.
    drop(gateway);
    let gateway = banks.gateway_with(0, &format!("{settings}\nstore = 'second'\n{callers}"));
    let api = gateway.as_caller("treasurer");
    for (order @ (path, body), answer) in orders.iter().zip(&answers) {
        assert_eq!(give(&api, order), *answer);
        assert_eq!(api.get(200, &format!("/v1/orders/{}", path.replace('/', "%2F"))), *answer);
        api.post(422, "/v1/payments", path, &payment("2", "3", "7.00"));
        if body.get("amount").is_some() {
            api.post(422, path, path, &with(body.clone(), json!({ "amount": "1.00" })));
        }
    }
    api.post(422, "/v1/queue", "/v1/queue", &with(orders[2].1.clone(), json!({ "seconds": 9 })));
    assert_eq!(api.get(200, "/v1/queue")["payments"], json!([]));
    assert_eq!([2, 3, 10].map(|account| banks.balance(account)), [999_300, 1_000_000, 1_000_500]);
}

#[test]
fn each_order_is_carried_out_once_under_a_permanent_tag() {
    each_order_is_carried_out_once_and_only_with_its_power("");
}

#[test]
fn each_order_is_carried_out_once_with_a_key_file() {
    each_order_is_carried_out_once_and_only_with_its_power("key_file = 'keys'");
}

#[test]
fn a_second_gateway_approves_a_payment_and_a_redemption() {
    let banks = Banks::start_with("--no-gateway");
    let (run, operator) = (|line: &str| succeeds(banks.path(), line), "--as 0 --key localnet/operator-0.key");
    run(&format!("member register-client {} {operator}", run("keygen second.key")));
    run(&format!("limit require-approval 2 --approver 2 --above 10.00 {operator}"));
    let profile = fs::read_to_string(banks.path().join("bank-0.toml")).unwrap();
    banks.write(
        "second.toml",
        &profile.replace("client = 0", "client = 2").replace("localnet/client.key", "second.key"),
    );
    let callers = banks.caller("eyes", "accounts = [2]\ntreasury = ['approve']")
        + &banks.caller("clerk", "accounts = [2]");
    let second = Gateway::new(banks.path(), "second.toml", &format!("store = 'second'\n{callers}"));
    let first = banks.gateway_with(
        0,
        &format!("store = 'first'\n{}", banks.caller("payer", "accounts = [2]\ntreasury = ['redeem']")),
    );
    let (eyes, payer) = (second.as_caller("eyes"), first.as_caller("payer"));

    let large = with(payment("2", BICS[1], "50.00"), json!({ "reference": uetr(1) }));
    let approval = with(large.clone(), json!({ "spender": 0 }));
    assert_eq!(payer.post(402, "/v1/payments", "early", &large)["refusal"], "not_approved");
    second.as_caller("clerk").post(403, "/v1/approvals", "approve", &approval);
    eyes.post(200, "/v1/approvals", "approve", &approval);
    payer.post(200, "/v1/payments", "approved", &large);
    // A repeat of the approval must not let the payment through again.
    eyes.post(200, "/v1/approvals", "approve", &approval);
    payer.post(402, "/v1/payments", "twice", &large);
    eyes.post(200, "/v1/approvals", "redemption", &with(approval, json!({ "to": "issuer" })));
    let redemption = json!({ "from": "2", "amount": "50.00", "currency": "EUR", "reference": uetr(1) });
    payer.post(200, "/v1/redemptions", "redeem", &redemption);
    assert_eq!(banks.balance(2), 990_000);
}

/// The answer to a message, which is sent with these options.
fn send(api: &Api, options: &str, message: &str) -> String {
    let (status, answer) = api.send(&format!("/v1/iso20022/messages?{options}"), &[], Some(message)).unwrap();
    assert_eq!(status, 200, "{answer}");
    answer
}

#[track_caller]
fn assert_says(answer: &str, words: &[&str]) {
    assert!(words.iter().all(|it| answer.contains(it)), "not all of {words:?} are in {answer}");
}

/// Compares the type of each message in an inbox, or the status of a pacs.002, once there are enough.
#[track_caller]
fn assert_inbox(api: &Api, expected: &[&str]) {
    let read = || api.get(200, "/v1/iso20022/messages?after=0")["messages"].take();
    until("the messages come", || read().as_array().unwrap().len() >= expected.len());
    let told = |message: &Value| match message["document"].as_str().and_then(|it| it.split_once("<TxSts>")) {
        Some((_, rest)) => rest[..4].to_owned(),
        None => text(&message["type"]).to_owned(),
    };
    assert_eq!(Vec::from_iter(read().as_array().unwrap().iter().map(told)), expected);
}

#[test]
fn a_pacs_009_settles_at_once_or_waits_for_the_resolver_and_pays_once() {
    let banks = Banks::start_with("--no-gateway");
    let (mut payer, payee) = (banks.gateway(0), banks.gateway(1));
    let (api, theirs) = (payer.api(), payee.api());
    let paying = |nth, amount| pacs009(&uetr(nth), amount, BICS[0], BICS[1]);
    let customers = pacs008("M", &[transfer(&uetr(9), "1.00", BICS[0], BICS[1])]);
    assert_eq!(api.send("/v1/iso20022/messages?rtgs=true", &[], Some(&customers)).unwrap().0, 400);

    let small = paying(1, "100.00");
    for options in ["rtgs=true", "rtgs=true", ""] {
        assert_says(&send(&api, options, &small), &["<TxSts>ACSC"]);
    }
    assert_eq!((inbox(&api).len(), banks.balance(10)), (1, 1_010_000));
    assert_inbox(&theirs, &["pacs.009", "ACSC"]);
    assert_inbox(&api, &["ACSC"]);
    assert_says(&send(&theirs, "", &pacs002(&[uetr(1)], Some("AC04"))), &["<TxSts>ACSC", "no effect"]);
    assert_says(
        &send(&theirs, "", &pacs004("R-1", &uetr(1), "40.00").replace("pacs.008", "pacs.009")),
        &["<TxSts>ACSC"],
    );
    assert_inbox(&api, &["ACSC", "pacs.004"]);
    for (api, account) in [(&api, 0), (&theirs, 10)] {
        assert_says(
            &api.send(&format!("/v1/iso20022/accounts/{account}/camt.053"), &[], None).unwrap().1,
            &["FUNDING"],
        );
    }

    let [large, cancelled] = [paying(2, "20000.00"), paying(3, "90000.00")];
    let queued = ["<TxSts>PDNG", "it is queued as P"];
    let in_another_envelope = large.replace("FI-1", "FI-2");
    for (options, message) in
        [("rtgs=true", &large), ("", &large), ("rtgs=true", &in_another_envelope), ("", &pacs028(&uetr(2)))]
    {
        assert_says(&send(&api, options, message), &queued);
    }
    assert_says(&send(&api, "rtgs=true", &paying(2, "1.00")), &["AM05"]);
    assert_says(&send(&api, "rtgs=true", &cancelled), &queued);
    let id = api.get(200, "/v1/queue")["payments"][1]["id"].take();
    api.post(200, &format!("/v1/queue/{}/cancel", text(&id)), "cancel", &json!({}));
    let now = humantime::format_rfc3339_seconds(std::time::SystemTime::now()).to_string();
    let brief = paying(4, "90000.00").replace("2027-01-08T09:30:00Z", &now);
    until("it expires", || send(&api, "rtgs=true&expires_in=4", &brief).contains("<TxSts>RJCT"));

    // The resolver finds in the state what was queued before its start, and outlasts a halt.
    payer.kill();
    let mut command = epochal(banks.path(), "queue resolve --follow --timeout 2s --as 1 --key client-1.key");
    let said = banks.path().join("resolver.log");
    let mut resolver =
        Child(command.stdout(Stdio::null()).stderr(fs::File::create(&said).unwrap()).spawn().unwrap());
    let has_said = |words| until(words, || fs::read_to_string(&said).unwrap().contains(words));
    has_said("Settling");
    let banks = banks.while_down(|| has_said("keeps trying"));
    succeeds(banks.path(), "issue --to 0 --amount 200000.00");
    until("the resolver settles it", || banks.balance(10) == 3_006_000);
    kill_process(Pid::from_child(&resolver.0), Signal::TERM).unwrap();
    assert!(resolver.0.wait().unwrap().success());

    let payer = banks.gateway_with(0, "store = 'empty'");
    assert_says(&send(&payer.api(), "rtgs=true", &large), &["<TxSts>ACSC"]);
    for message in [cancelled, pacs028(&uetr(3)), pacs028(&uetr(4))] {
        assert_says(&send(&payer.api(), "rtgs=true", &message), &["<TxSts>RJCT", "AM04"]);
    }
    assert_eq!(banks.balance(10), 3_006_000);
    assert_inbox(&payer.api(), &["ACSC", "pacs.004", "ACSC"]);
    assert_inbox(&theirs, &["pacs.009", "ACSC", "pacs.009", "ACSC"]);
}

#[test]
#[epochal_known_bug::known_bug("G1103", fails_with = "no message tells of its end")]
fn the_payer_of_a_pacs_009_that_is_cancelled_in_the_queue_gets_a_pacs_002() {
    let banks = Banks::start_with("--no-gateway");
    let gateway = banks.gateway(0);
    let api = gateway.api();
    let message = pacs009(&uetr(1), "90000.00", BICS[0], BICS[1]);
    assert_says(&send(&api, "rtgs=true&wait=60", &message), &["it is queued as P"]);
    let id = api.get(200, "/v1/queue")["payments"][0]["id"].take();
    api.post(200, &format!("/v1/queue/{}/cancel?wait=60", text(&id)), "cancel", &json!({}));
    assert!(!inbox(&api).is_empty(), "no message tells of its end");
    assert_inbox(&api, &["RJCT"]);
}

/// Queues two of bank 0's pacs.009s, which have their numbers in their ids, and has one set settle both. It gives their statuses in the queue.
fn settle_two_in_one_set(banks: &Banks, payer: &Api) -> [String; 2] {
    let queued = [1, 2].map(|nth| {
        let message = pacs009(&uetr(nth), "20000.00", BICS[0], BICS[1]);
        let ids = format!("FUNDING-{nth}</EndToEndId><TxId>TX-{nth}</TxId>");
        send(payer, "rtgs=true", &message.replace("FUNDING</EndToEndId>", &ids))
    });
    succeeds(banks.path(), "issue --to 2 --amount 50000.00");
    succeeds(banks.path(), "queue resolve");
    queued
}

#[test]
fn each_pacs_009_of_one_set_is_reported_under_its_own_ids() {
    let (banks, _gateways, [payer, payee]) = two_banks();
    settle_two_in_one_set(&banks, &payer);
    assert_inbox(&payer, &["ACSC", "ACSC"]);
    assert_inbox(&payee, &["pacs.009", "pacs.009", "ACSC", "ACSC"]);
    // Each gateway has checked both messages by now.
    for report in [payer, payee].iter().flat_map(inbox).filter(|message| message["type"] == "pacs.002") {
        let nth = if report["uetr"] == uetr(1) { 1 } else { 2 };
        assert_eq!(all(text(&report["document"]), "OrgnlEndToEndId"), [format!("FUNDING-{nth}")]);
    }
}

#[test]
fn an_enquiry_may_name_a_settled_pacs_009_by_the_line_that_queued_it() {
    let (banks, _gateways, [payer, _]) = two_banks();
    let queued = settle_two_in_one_set(&banks, &payer);
    let ask = |status: &str| {
        let line = format!("</OrgnlUETR><ClrSysRef>{}</ClrSysRef>", all(status, "ClrSysRef")[0]);
        statuses(&send(&payer, "", &pacs028(&uetr(1)).replace("</OrgnlUETR>", &line)))
    };
    assert_eq!(queued.map(|status| ask(&status)), ["ACSC", "PDNG NOOR"]);
}

#[test]
fn a_return_that_gives_only_a_tx_id_which_a_pacs_009_from_the_queue_also_has_returns_nothing() {
    let (banks, _gateways, [payer, payee]) = two_banks();
    settle_two_in_one_set(&banks, &payer);
    let own = format!("<UETR>{}</UETR>", uetr(3));
    let without_uetr = pacs009(&uetr(3), "5.00", BICS[0], BICS[1]).replace(&own, "<TxId>TX-1</TxId>");
    assert_eq!(statuses(&send(&payer, "rtgs=true", &without_uetr)), "ACSC");
    let (before, own) = (banks.balance(10), format!("<OrgnlUETR>{}</OrgnlUETR>", uetr(3)));
    let pay_back = pacs004("R-1", &uetr(3), "5.00").replace(&own, "<OrgnlTxId>TX-1</OrgnlTxId>");
    assert_eq!((&*statuses(&send(&payee, "", &pay_back)), banks.balance(10)), ("PDNG RC01", before));
}

#[test]
fn a_key_that_has_paid_a_bic_keeps_its_outcome_once_the_bank_lists_another_account() {
    let banks = Banks::start_with("--no-gateway");
    let (folder, run) = (banks.path(), |line: &str| succeeds(banks.path(), line));
    let list = |accounts| {
        run(&format!("member set-settlement-accounts {accounts} --as 1 --key localnet/operator-1.key"))
    };
    banks.write("short.csv", "from,to,amount\n2,3,1.00\n2,BANKDEFF,2.00\n");
    banks.write("long.csv", &format!("from,to,amount\n{}2,BANKDEFF,4.00\n", "2,3,0.01\n".repeat(1024)));
    banks.write("details", "June");
    let orders = [
        "transfer --from 2 --to BANKDEFF --amount 1.00 --details details --idempotency-key alone",
        "transfer --batch short.csv --idempotency-key short",
        "issue --to BANKDEFF --amount 8.00EUR --idempotency-key issue",
        "transfer --batch long.csv --idempotency-key long",
    ];
    orders.iter().for_each(|order| _ = run(order));
    run("account open EUR --as 1 --key client-1.key");
    list("11");
    orders.iter().for_each(|order| _ = run(order));
    command::fails(folder, &orders[2].replace(BICS[1], BICS[0]), 1, "idempotency key");

    // Another host learns of the first request only from the ledger, and must not say meanwhile that nothing was paid.
    fs::remove_dir_all(folder.join("localnet/outbox")).unwrap();
    for order in &orders[1..3] {
        command::fails(folder, order, 4, "same command again");
        run(order);
    }
    assert_eq!(command::run(folder, orders[3]).0, 4);
    fs::remove_dir_all(folder.join("localnet/outbox")).unwrap();
    list("");
    command::fails(folder, orders[2], 4, "no settlement account");
    assert_eq!([10, 11].map(|account| banks.balance(account)), [1_001_500, 0]);
}

#[test]
fn the_command_pays_a_bic_alone_and_in_a_batch() {
    let banks = Banks::start_with("--no-gateway");
    let (folder, run) = (banks.path(), |line: &str| succeeds(banks.path(), line));
    run("transfer --from 2 --to bankdeff --amount 1.00");
    run("issue --to BANKDEFFXXX --amount 2.00EUR");
    run("hold --from 2 --to BANKDEFF --amount 9.00");
    run("message --from 2 --to BANKDEFF --reason DUPL");
    run("queue add --from 2 --to BANKDEFF --amount 4.00");
    run("queue resolve");
    banks.write("short.csv", "from,to,amount_minor\n2,BANKDEFF,800\n2,3,1\n");
    banks.write("long.csv", &format!("from,to,amount\n{}", "2, BANKDEFF ,0.01\n".repeat(1600)));
    ["short", "long"].iter().for_each(|name| _ = run(&format!("transfer --batch {name}.csv")));
    banks.write("wrong.csv", "from,to,amount\n2,BANKDEFF,1.00\n2,BANKITMM,1.00\n");
    command::fails(folder, "transfer --batch wrong.csv", 1, "line 3: no bank has the BIC BANKITMMXXX");
    command::fails(folder, "issue --to BANKDEFF --amount 1.00USD", 1, "no settlement account in USD");
    command::fails(folder, "issue --to BANKDEFF --amount 1.00", 1, "name the amount's currency");
    command::fails(folder, "transfer --from 2 --to BANK --amount 1.00", 2, "BIC");
    assert_eq!(banks.balance(10), 1_000_000 + 100 + 200 + 400 + 800 + 1600);
}
