//! Long lists, old events, and more calls than can be served.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use epochal_iso20022::samples::*;
use serde_json::{Value, json};

use super::harness::{Api, Banks, column, payment, text, with};
use super::iso20022::{A, B, MESSAGES, all, inbox, one, post, report, send, statuses, two_banks};
use super::postgres::Postgres;
use crate::command::{self, succeeds, until};

/// The items of a list, read so many at a time.
fn paged(api: &Api, path: &str, list: &str, limit: usize) -> Vec<Value> {
    let (mut items, mut after) = (Vec::new(), String::new());
    loop {
        let page = api.get(200, &format!("{path}?limit={limit}{after}"));
        assert!(page[list].as_array().unwrap().len() <= limit);
        items.extend_from_slice(page[list].as_array().unwrap());
        let Some(next) = page["next"].as_str() else { return items };
        after = format!("&after={next}");
    }
}

#[test]
fn holds_and_accounts_come_whole_or_in_pages() {
    let banks = Banks::start();
    succeeds(banks.path(), "member set-settlement-accounts 2 --as 0 --key localnet/operator-0.key");
    let gateway =
        banks.gateway_with(0, &format!("store = 's'\n{}", banks.caller("few", "accounts = [3, 7, 99]")));
    let (api, few) = (gateway.api(), gateway.as_caller("few"));
    let transfers = Vec::from_iter((1..=1100).map(|number| transfer(&uetr(number), "0.01", A, B)));
    assert_eq!(send(&api, &pacs008("M-1", &transfers)).matches("ACSP").count(), 1100);
    api.post(200, "/v1/holds", "own", &with(payment("3", "4", "1.00"), json!({ "seconds": 600 })));

    let whole = api.get(200, "/v1/holds")["holds"].as_array().unwrap().clone();
    let mut in_pages = paged(&api, "/v1/holds", "holds", 367);
    in_pages.sort_by_key(|hold| text(&hold["cursor"]).to_owned());
    assert_eq!((whole.len(), &whole), (1102, &in_pages));
    assert_eq!(paged(&few, "/v1/holds", "holds", 1), whole[1100..1101]);

    for (api, count) in [(&api, 10), (&few, 2)] {
        let (whole, in_pages) = (api.get(200, "/v1/accounts"), paged(api, "/v1/accounts", "accounts", 2));
        assert_eq!(column(&in_pages, "account"), column(whole["accounts"].as_array().unwrap(), "account"));
        assert_eq!(in_pages.len(), count);
    }
    for wrong in ["/v1/holds?after=7", "/v1/holds?limit=0", "/v1/accounts?limit=1001", "/v1/accounts?after=x"]
    {
        api.get(400, wrong);
    }
}

#[test]
fn pruning_empties_the_store_and_changes_no_answer() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    succeeds(banks.path(), "member set-settlement-accounts 2 --as 0 --key localnet/operator-0.key");
    let (payer, mut payee) = (banks.gateway(0), banks.gateway_with(1, &postgres.setting()));
    let (a, b) = (payer.api(), payee.api());
    assert_eq!([1, 2].map(|number| send(&a, &one(number, "5.00"))), ["ACSP"; 2]);
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let answers = || {
        let search = b.get(200, &format!("/v1/search?reference={}", uetr(1)));
        let names = all(&report(&b, 10, "camt.053"), "Nm").concat();
        (b.events(), inbox(&b), search, b.get(200, "/v1/holds"), names, b.get(200, "/v1/events?limit=2"))
    };
    let before = answers();
    payee.restart_with("keep_events_for = '1s'");
    let stored = "SELECT count(*) FROM epochal_gateway WHERE key >= 'E' AND key < 'F'";
    until("the store has no event", || postgres.sql(stored) == "0");
    payee.restart_with("");
    assert_eq!(answers(), before);

    // A UETR that was used is still known.
    banks.write("again.xml", &one(1, "5.00"));
    let again = format!("hold --from 3 --to 10 --amount 5.00 --details again.xml --reference {}", uetr(1));
    let last = text(&before.0.last().unwrap()["cursor"]).to_owned();
    command::json(banks.path(), &again);
    let late = b.get(200, &format!("/v1/iso20022/messages?after={last}&wait=30"));
    assert!(text(&late["messages"][0]["problem"]).contains("an earlier payment"), "{late}");
    assert_eq!(
        [pacs002(&[uetr(2)], None), pacs004("R-1", &uetr(1), "1.00")].map(|it| send(&b, &it)),
        ["ACSC"; 2]
    );
}

#[test]
fn a_gateway_recovers_before_any_order_and_is_unhealthy_until_then() {
    let banks = Banks::start();
    let fences = |banks: &Banks| succeeds(banks.path(), "log --json").matches(r#""fenced""#).count();
    let mut gateway = banks.gateway(1);
    for count in 1..=2 {
        until("it is healthy", || gateway.is_healthy());
        assert_eq!(fences(&banks), count);
        gateway.api().post(200, "/v1/payments", &count.to_string(), &payment("10", "3", "1.00"));
        assert_eq!(fences(&banks), count);
        gateway.stop();
        gateway.start();
    }
    until("it is healthy", || gateway.is_healthy());
    gateway.restart_with("shares_client = true");
    until("it is healthy", || gateway.is_healthy());
    assert_eq!(fences(&banks), 3);
}

#[test]
fn a_caller_whose_orders_stand_still_is_refused_at_once_and_no_other_is() {
    let banks = Banks::start();
    let gateway = banks.gateway_with(0, &format!("store = 's'\n{}", banks.caller("other", "accounts = [4]")));
    let (api, order) = (gateway.api(), payment("2", "3", "0.01"));
    api.post(200, "/v1/payments", "first", &order);
    let (mut waiting, mut refused) = (Vec::new(), String::new());
    let _banks = banks.while_down(|| {
        // White space makes each call weigh as much as eight.
        let (token, body) = (&api.token, format!("{:32000}", order.to_string()));
        for key in 0..140 {
            let mut socket = TcpStream::connect((&*gateway.host, 17600)).unwrap();
            let head =
                format!("Authorization: Bearer {token}\r\nIdempotency-Key: {key}\r\nContent-Length: 32000");
            write!(socket, "POST /v1/payments?wait=60 HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
            waiting.push(socket);
        }
        let mut attempts = 0..;
        let (key, began, refusal) = command::eventually("a call is refused", || {
            let (key, began) = (format!("late-{}", attempts.next()?), Instant::now());
            let (status, answer) = api.try_post("/v1/payments?wait=0", &key, &order).unwrap();
            (status == 503 && text(&answer["message"]).contains("overloaded")).then_some((key, began, answer))
        });
        assert!(began.elapsed() < Duration::from_secs(2), "{refusal}");
        gateway.as_caller("other").post(400, "/v1/payments", "own", &json!({}));
        refused = key;
    });
    for mut socket in waiting {
        socket.read_to_end(&mut Vec::new()).unwrap();
    }
    api.post(200, "/v1/payments", "after", &order);
    api.get(404, &format!("/v1/orders/{refused}"));
    assert!(gateway.metric("shed_total") >= 1);
}

#[test]
fn the_parts_of_an_inbox_have_each_message_once_and_keep_a_payments_together() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let uetrs = Vec::from_iter((1..=24).map(uetr));
    send(&a, &pacs008("M-1", &Vec::from_iter(uetrs.iter().map(|uetr| transfer(uetr, "1.00", A, B)))));
    send(&b, &pacs002(&uetrs, None));
    uetrs[..6].iter().for_each(|uetr| assert_eq!(send(&b, &pacs004("R-1", uetr, "0.50")), "ACSC"));
    for (api, count) in [(&a, 30), (&b, 48)] {
        let (whole, mut in_parts) = (inbox(api), 0);
        for part in 1..=3 {
            let (mut messages, mut after) = (Vec::new(), String::from("0"));
            while let page = api.get(200, &format!("{MESSAGES}?part={part}/3&limit=2&after={after}"))
                && let more @ [_, ..] = &page["messages"].as_array().unwrap()[..]
            {
                messages.extend_from_slice(more);
                after = text(&page["next"]).into();
            }
            let own = column(&messages, "uetr");
            assert_eq!(
                Vec::from_iter(whole.iter().filter(|it| own.contains(&text(&it["uetr"]))).cloned()),
                messages
            );
            assert!((1..count).contains(&messages.len()));
            in_parts += messages.len();
        }
        assert_eq!([whole.len(), in_parts], [count; 2]);
    }
    for wrong in ["0/2", "3/2", "1/65", "1"] {
        a.get(400, &format!("{MESSAGES}?part={wrong}"));
    }
}

#[test]
fn a_payment_is_sealed_in_a_series_only_under_version_4_and_the_command_opens_either() {
    let [(old, old_text), (new, new_text)] = ["--protocol-version 3", ""].map(|options| {
        let banks = Banks::start_with(options);
        let gateway = banks.gateway(0);
        assert_eq!(statuses(&post(&gateway.api(), "account=2&wait=60", &one(1, "5.00"))), "ACSP");
        let id = gateway.api().events().pop().unwrap()["id"].take();
        let receipt = gateway.api().get(200, &format!("/v1/accounts/2/receipts/{}", text(&id)));
        let receipt = receipt["receipt"].as_str().unwrap().len() * 3 / 4;
        (receipt, succeeds(banks.path(), &format!("details {} --key localnet/encryption-1.key", text(&id))))
    });
    assert!(new + 700 < old, "{new} bytes against {old}");
    assert_eq!((all(&new_text, "UETR"), &new_text), (vec![&*uetr(1)], &old_text));
}
