//! A service whose credential may only pay, through the command and the Rust SDK, and what the access log keeps.

use std::fs;

use epochal_client::{Client, Code, Error, Options};
use epochal_protocol::{AccountId, Position};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::command::{self, DEADLINE, until};
use crate::traffic;

const SERVICE: &str = "--token-file service.token --as 1 --key client-1.key";

/// Two banks that ask for credentials. The profile has bank 0's `bank.token`, and bank 1's client 2 has account 6.
fn network() -> Cluster {
    let cluster = Cluster::running(&[1000; 2], "");
    cluster.as_operator(1, &format!("member register-client {}", cluster.keygen("payee")));
    cluster.succeeds("account open EUR --as 2 --key payee.key");
    for (name, role) in [("bank", "--read-all"), ("service", "--client 1")] {
        cluster.succeeds(&format!("credential {name} --out {name}.token"));
        cluster.as_operator(0, &format!("member add-credential {name}.token {role}"));
    }
    let profile = cluster.path().join("epochal.toml");
    fs::write(&profile, fs::read_to_string(&profile).unwrap() + "\ntoken_file = \"bank.token\"\n").unwrap();
    for node in 0..2 {
        cluster.succeeds(&format!("credential other --read-all --out other-{node}.token --home node-{node}"));
    }
    cluster
}

#[test]
fn a_service_pays_holds_and_seals_with_the_command_and_reads_no_account() {
    let cluster = network();
    let pay = |rest: &str| format!("transfer --from 4 --to 6 {rest} {SERVICE}");
    let once = pay("--amount 2.50EUR --idempotency-key first");
    assert_eq!(cluster.json(&once)["position"], cluster.json(&once)["position"]);
    cluster.succeeds(&pay("--amount 7minor"));
    cluster.succeeds(&format!("hold --from 4 --to 6 --amount 1.00EUR {SERVICE}"));
    cluster.fails(&pay("--amount 2.50"), 1, "name the amount's currency");
    cluster.fails(&pay("--amount 2.50USD"), 1, "nothing was signed");

    let batch = format!("transfer --batch rows.csv --results results.csv {SERVICE}");
    fs::write(cluster.path().join("rows.csv"), "from,to,amount\n4,6,0.40\n").unwrap();
    cluster.fails(&batch, 1, "name the amount's currency");
    fs::write(cluster.path().join("rows.csv"), "from,to,amount,currency\n4,6,0.40,EUR\n").unwrap();
    cluster.succeeds(&batch);

    for member in 0..2 {
        let key = cluster.succeeds(&format!("keygen --encryption details-{member}.key"));
        cluster.as_operator(member, &format!("member set-encryption-key {key}"));
    }
    fs::write(cluster.path().join("text"), "Invoice 17").unwrap();
    let sealed = pay("--amount 1minor --details text");
    cluster.fails(&sealed, 1, "--other-bank");
    let named = cluster.json(&format!("{sealed} --other-bank 1"));
    cluster.as_operator(1, "member set-settlement-accounts 6");
    for receipt in [named, cluster.json(&sealed)] {
        assert_eq!(
            cluster.succeeds(&format!("details {} --key details-1.key", receipt["position"])),
            "Invoice 17"
        );
    }
    assert_eq!(cluster.json("balance 6")["balance"], 250 + 7 + 40 + 2);

    for read in ["receipt get client:1 0", "directory", "currency list", "status", "trust show"] {
        cluster.succeeds(&format!("{read} --token-file service.token"));
    }
    for read in [
        "balance 4",
        "balance 6",
        "receipt get client:2 0",
        "log",
        "statement 4",
        "feed",
        "account list",
        "limit show 4",
    ] {
        cluster.fails(&format!("{read} --token-file service.token"), 1, "may only pay");
    }
}

#[test]
fn an_sdk_that_is_narrowed_to_paying_goes_on_across_a_close_and_its_open_stream_reads_no_more() {
    let cluster = network();
    let options = Options {
        token: Some(fs::read_to_string(cluster.path().join("service.token")).unwrap()),
        ca_pem: None,
    };
    let network = epochal_protocol::LightClient::new(cluster.home(0).trusted().unwrap().checkpoint).unwrap();
    let client = Client::new(
        epochal_client::Network::new(network),
        vec![cluster.endpoint(0), cluster.endpoint(1)],
        options,
    );
    for (role, is_forbidden) in [("--read-all", false), ("--client 1", true)] {
        cluster.as_operator(0, &format!("member add-credential service.token {role}"));
        until(role, || match cluster.runtime.block_on(client.balance(AccountId(6), DEADLINE)) {
            Err(Error::Declined { code: Code::Forbidden, .. }) => is_forbidden,
            read => read.map(|_| !is_forbidden).unwrap(),
        });
    }
    cluster.resolve("close 0");
    until("the epoch closes", || cluster.json("trust show")["epoch"] == 1);
    let request = traffic::transfer(&cluster.signer(&client));
    cluster.runtime.block_on(async {
        let saved = client.submit(&request, DEADLINE).await.unwrap();
        assert!(saved.is_done());
        assert_eq!(client.receipt(request.id(), DEADLINE).await.unwrap().unwrap().entry, saved.entry);
        assert_eq!(client.sequences(request.id().sender, DEADLINE).await.unwrap().floor.0, 1);
        client.commit_proof(DEADLINE).await.unwrap();
        assert!(matches!(
            client.log(Position(1), 1, DEADLINE).await,
            Err(Error::Declined { code: Code::Forbidden, .. })
        ));
    });
}

#[test]
fn a_new_credential_is_listed_only_with_a_role_and_a_renewal_keeps_it() {
    let cluster = Cluster::found(&[1000], "");
    let client = || cluster.home(0).config().unwrap().credentials["payroll"].client.map(|client| client.0);
    cluster.fails("credential payroll --out a.token --home node-0", 1, "--client NUMBER");
    cluster.succeeds("credential payroll --out a.token --home node-0 --client 1");
    cluster.fails("member add-credential a.token --as 0 --key operator-0.key", 1, "--client NUMBER");
    cluster.succeeds("credential payroll --out b.token --home node-0");
    assert_eq!(client(), Some(1));
    cluster.succeeds("credential payroll --read-all --home node-0");
    cluster.succeeds("credential payroll --out c.token --home node-0");
    assert_eq!(client(), None);
}

#[test]
fn the_access_log_has_each_read_of_another_bank_once_and_none_of_the_readers_own() {
    let cluster = network();
    for read in
        ["balance 0", "receipt get operator:0 0", "balance 6", "balance 6", "receipt get client:2 0", "log"]
    {
        command::succeeds(cluster.path(), &format!("{read} --endpoint {}", cluster.endpoint(1)));
    }
    let text = || fs::read_to_string(cluster.home(1).access_log()).unwrap_or_default();
    until("the last read is logged", || text().contains(r#""read":"log""#));
    let gist = |line| {
        let line: Value = serde_json::from_str(line).unwrap();
        json!([line["member"], line["read"], line["account"], line["of_member"]])
    };
    let (text, expected) =
        (text(), json!([[0, "balance", 6, 1], [0, "receipt", null, 1], [0, "log", null, null]]));
    assert_eq!(Value::from_iter(text.lines().map(gist)), expected);
}

#[test]
fn the_access_log_has_a_read_of_another_banks_sequences() {
    let cluster = network();
    let options = Options { token: fs::read_to_string(cluster.path().join("bank.token")).ok(), ca_pem: None };
    let network = epochal_protocol::LightClient::new(cluster.home(0).trusted().unwrap().checkpoint).unwrap();
    let client = Client::new(epochal_client::Network::new(network), vec![cluster.endpoint(1)], options);
    cluster.runtime.block_on(async {
        for sender in ["client:1", "operator:0", "client:2", "operator:1"] {
            client.sequences(sender.parse().unwrap(), DEADLINE).await.unwrap();
        }
        client.balance(AccountId(6), DEADLINE).await.unwrap();
    });
    let text = || fs::read_to_string(cluster.home(1).access_log()).unwrap_or_default();
    until("the last read is logged", || text().contains(r#""read":"balance""#));
    let gist = |line| {
        let line: Value = serde_json::from_str(line).unwrap();
        json!([line["read"], line["of_member"]])
    };
    let (text, expected) = (text(), json!([["sequence", 1], ["sequence", 1], ["balance", 1]]));
    assert_eq!(Value::from_iter(text.lines().map(gist)), expected);
}

#[test]
fn a_service_gets_no_receipt_of_its_own_client_that_holds_the_payments_of_others() {
    let cluster = network();
    fs::write(cluster.path().join("rows.csv"), "from,to,amount_minor\n0,4,1\n0,6,2\n").unwrap();
    let paid = cluster.json("transfer --batch rows.csv")["position"].take();
    cluster.succeeds(&format!("return P{paid}-0 --as 1 --key client-1.key"));
    cluster.succeeds("queue add --from 0 --to 6 --amount 3minor");
    cluster.succeeds("queue resolve --as 1 --key client-1.key");

    let get = |sequence| format!("receipt get client:1 {sequence} --token-file service.token");
    let (proof, its_return, set) = (0, 1, 2);
    cluster.succeeds(&get(its_return));
    for sequence in [proof, set] {
        cluster.fails(&get(sequence), 1, "may only pay");
        let (_, out, err) = command::run(
            cluster.path(),
            &format!("void client:1 {sequence} --key client-1.key --token-file service.token"),
        );
        assert!(err.contains("may only pay"), "{out}{err}");
    }
}

#[test]
fn a_member_that_lists_the_overseers_key_is_not_taken_for_the_overseer_in_the_access_log() {
    let cluster = network();
    cluster.succeeds("credential overseer --out overseer.token");
    let token = Some(fs::read_to_string(cluster.path().join("overseer.token")).unwrap());
    let key = Options { token, ca_pem: None }.credential().unwrap().0.public();
    let sealing = cluster.succeeds("keygen --encryption overseer.key");
    cluster
        .resolve(&format!("set-overseer --overseer O --overseer-credential {key} --overseer-key {sealing}"));
    cluster.as_operator(1, "member add-credential overseer.token --read-all");
    cluster.succeeds("credential marker --out marker.token");
    cluster.as_operator(1, "member add-credential marker.token --client 2");

    let at_node_0 = |read: &str| format!("{read}.token --endpoint {}", cluster.endpoint(0));
    until("the node has read those", || {
        command::run(cluster.path(), &at_node_0("status --token-file marker")).0 == 0
    });
    cluster.succeeds(&at_node_0("balance 6 --token-file overseer"));
    let text = || fs::read_to_string(cluster.home(0).access_log()).unwrap_or_default();
    until("the read is logged", || {
        text().lines().any(|it| it.contains(&key.to_string()) && it.contains(r#""account":6"#))
    });
}
