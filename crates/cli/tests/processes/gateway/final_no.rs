//! No order is paid after its key was denied or its sequence voided, and none is denied on one validator's word.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use epochal_protocol::Operation;
use epochal_protocol::limits::MAX_BOOKED_KEYS;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::batches::{keyed, pay_all};
use super::harness::{Api, Banks, payment, text};
use super::lone_endpoint::{gateway_at, gateway_of};
use super::outside::Outsider;
use super::siblings::look_up;
use crate::cluster::Cluster;
use crate::command::{eventually, until};
use crate::waived_statements::lacking_work;

const PAY: &str = "/v1/payments?wait=60";
const PAY_AT_ONCE: &str = "/v1/payments?wait=0";
const BOOKED: &str = "store = 'store'\nkey_file = 'keys'";

fn cent() -> Value {
    payment("2", "10", "0.01")
}

fn wages(run: u64, count: usize) -> Vec<Value> {
    (0..count).map(|nth| keyed(format!("{run}-{nth}"), cent())).collect()
}

/// Repeats a payment for as long as the guide says to.
fn settle(api: &Api, key: &str) -> u16 {
    eventually("an outcome", || {
        Some(api.try_post(PAY, key, &cent()).ok()?.0).filter(|it| ![202, 503].contains(it))
    })
}

#[test]
fn a_batch_whose_caller_has_hung_up_is_not_paid_after_its_404() {
    let banks = Banks::start();
    let gateway = banks.gateway_with(0, BOOKED);
    let api = gateway.api();
    assert_eq!(settle(&api, "first"), 200);
    // The caller must hang up while the batch is being prepared, so it tries several moments.
    let answers = [2, 5, 10, 20].map(|millis| {
        let body = json!({ "payments": wages(millis, 10_000) }).to_string();
        let (token, length) = (&api.token, body.len());
        let mut link = TcpStream::connect((&*gateway.host, 17600)).unwrap();
        let head = format!("POST /v1/batches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}");
        link.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
        thread::sleep(Duration::from_millis(millis));
        drop(link);
        let key = format!("{millis}-0");
        let answer = look_up(&api, &key);
        assert_eq!(settle(&api, &format!("after-{millis}")), 200);
        (key, answer)
    });
    for (key, answer) in answers {
        assert_eq!(look_up(&api, &key), answer, "{key}");
    }
}

#[test]
fn no_payment_of_a_large_batch_whose_sequences_were_voided_is_paid_by_its_repeat() {
    let (banks, wages) = (Banks::start(), wages(0, 5000));
    let mut gateway = banks.gateway_with(0, BOOKED);
    let (api, mut sequences) = (gateway.api(), BTreeSet::new());
    assert_eq!(settle(&api, "first"), 200);
    let banks = banks.while_down(|| {
        // The localnet takes the next sequence when it starts.
        until("one is stored", || {
            api.try_post(PAY_AT_ONCE, "next", &payment("2", "10", "99999")).unwrap().0 == 202
        });
        until("each has been told the sequence of its request", || {
            let answers = pay_all(&api, "wait=1", &wages);
            sequences = answers.iter().map(|answer| answer["order"]["sequence"].as_u64()).collect();
            answers.iter().all(|answer| answer["status"] == 202)
                && sequences.len() == wages.len().div_ceil(MAX_BOOKED_KEYS)
                && sequences.iter().flatten().all(|sequence| sequence % 8192 > 1)
        });
        // The journal is written in order, so it then has those sequences.
        until("one more is stored", || api.try_post(PAY_AT_ONCE, "last", &cent()).unwrap().0 == 202);
        gateway.kill();
    });
    let operator = Outsider::new(&banks);
    sequences.into_iter().flatten().for_each(|sequence| _ = operator.send(sequence, &Operation::Void));
    gateway.start();
    let statuses = eventually("each has an outcome", || {
        let statuses = BTreeSet::from_iter(
            pay_all(&api, "wait=60", &wages).iter().filter_map(|it| it["status"].as_u64()),
        );
        (!statuses.contains(&202) && !statuses.contains(&503)).then_some(statuses)
    });
    assert_eq!((statuses, settle(&api, "last"), banks.balance(10)), ([402].into(), 200, 1_000_002));
}

#[test]
fn a_void_of_a_sequence_that_no_caller_was_told_calls_nothing_off() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let paid = gateway.api().post(200, PAY, "first", &cent());
    Outsider::new(&banks).send(paid["sequence"].as_u64().unwrap() + 1, &Operation::Void);
    gateway.api().post(200, PAY, "second", &cent());
}

fn an_order_that_another_store_has_denied_is_called_off_and_no_other_is(key_file: impl Fn(usize) -> String) {
    let banks = Banks::start();
    let [mut first, other] = [0, 1].map(|nth| {
        let gateway = banks.gateway_with(0, &format!("store = 'store-{nth}'\n{}", key_file(nth)));
        assert_eq!(settle(&gateway.api(), "first"), 200);
        gateway
    });
    assert_eq!(look_up(&other.api(), "asked-first"), 404);
    assert_eq!(settle(&first.api(), "earlier"), 200);
    let banks = banks.while_down(|| {
        for key in ["denied", "asked-first", "left-alone"] {
            until("it is stored", || first.api().try_post(PAY_AT_ONCE, key, &cent()).unwrap().0 == 202);
        }
        first.kill();
    });
    assert_eq!(look_up(&other.api(), "denied"), 404);
    first.start();
    let outcomes = ["denied", "asked-first", "left-alone"].map(|key| look_up(&first.api(), key));
    assert_eq!((outcomes, banks.balance(10)), ([402, 200, 200], 1_000_004));
}

#[test]
fn a_404_holds_at_a_gateway_with_another_store() {
    an_order_that_another_store_has_denied_is_called_off_and_no_other_is(|_| String::new());
}

#[test]
fn a_404_holds_at_a_gateway_with_another_store_and_a_key_file() {
    an_order_that_another_store_has_denied_is_called_off_and_no_other_is(|nth| {
        format!("key_file = 'keys-{nth}'")
    });
}

#[test]
fn an_entry_that_is_missing_and_not_waived_calls_no_order_off_and_puts_no_key_in_doubt() {
    let (standby, rent) = (OnceCell::new(), payment("0", "1", "5.00"));
    let work = |cluster: &Cluster, nth: usize| match nth {
        0 => {
            cluster.use_nodes([0]);
            let standby = standby.get_or_init(|| gateway_of(cluster, 0, "store = 'standby'"));
            standby.api().post(200, PAY, "first", &rent);
            standby.signal(Signal::STOP);
        }
        // Its start commits a fence, which voids the standby's sequences.
        1 => _ = gateway_at(cluster, 0).api().post(200, PAY, "second", &rent),
        _ => _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5"),
    };
    let (mut cluster, standby) = (lacking_work(work, 1..2, Some("index-2")), standby.into_inner().unwrap());
    // A waiver of another entry shows nothing of these.
    let other = eventually("it shows its gap", || cluster.status(0).history_gap).start.0 + 2;
    cluster.close_epoch();
    assert_eq!(cluster.resolve(&format!("waive-history {other} {other}")), "done");
    cluster.signal(0, Signal::STOP);
    standby.signal(Signal::CONT);
    let api = standby.api();
    api.post(202, PAY_AT_ONCE, "hasty", &rent);
    cluster.signal(0, Signal::CONT);
    for (key, status) in [("second", 503), ("hasty", 202)] {
        until("it says that the entry has not been given", || {
            let (found, answer) = api.try_post(PAY, key, &rent).unwrap();
            assert!([202, 503].contains(&found), "{answer}");
            found == status && text(&answer["message"]).contains("no validator has given the entry")
        });
    }
}
