//! What a gateway of 02233261 left behind: requests with no tags, and a store of format 1.

use std::collections::BTreeSet;

use epochal_client::{VerifiedReceipt, reference_of};
use epochal_gateway::{Action, Kind, Logged, Money, Order, Payee, State};
use epochal_iso20022::samples::{self, pacs002, pacs004, pacs008, pacs009, uetr};
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{
    AccountId, ClientId, Currency, HoldId, Operation, Reference, Request, Transfer, codec,
};
use serde_json::{Value, json};

use super::harness::{Banks, Gateway, payment, text, with};
use super::iso_sepa::by_id;
use super::iso20022::{A, B, one, send};
use super::limits::made_now;
use super::outside::Outsider;
use super::postgres::Postgres;
use crate::command::until;
use crate::shell;

const PAY: &str = "/v1/payments";
const PAY_NEW: &str = "/v1/payments?new=true";
const RUN: Reference = Reference([0x11; _]);
/// The first sequence after the first fence.
const FIRST: u64 = FENCE_STEP + 1;

fn transfer(to: u64, reference: Reference) -> Transfer {
    Transfer { from: AccountId(2), to: AccountId(to), amount: 100, reference }
}

fn pay(to: u64, reference: Reference) -> Operation {
    Operation::Transfers { all_or_nothing: false, transfers: vec![transfer(to, reference)] }
}

fn body(to: &str) -> Value {
    with(payment("2", to, "1.00"), json!({ "reference": hex::encode(RUN.0) }))
}

fn id(receipt: &VerifiedReceipt) -> String {
    format!("P{}-0", receipt.entry.position)
}

#[track_caller]
fn assert_gives_up(gateway: &mut Gateway, keyless: &[VerifiedReceipt]) {
    let asked = gateway.give_up_keys();
    let named = BTreeSet::from_iter(asked.split(' ').filter(|word| word.starts_with('P')).map(String::from));
    assert_eq!(named, BTreeSet::from_iter(keyless.iter().map(id)), "{asked}");
}

/// The rows that format 1 has for the caller's order to pay `to`.
fn old_order(key: &str, to: u64, request: Request, state: State) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (paid, money) = (transfer(to, RUN), Money { minor_units: 100, currency: "EUR".parse().unwrap() });
    let order = Order::from(Action::Pay {
        from: paid.from,
        to: Payee::Account(paid.to),
        money,
        reference: Some(RUN),
    });
    let trace = Some((2_u8, Kind::Pay, paid.from, paid.amount, RUN));
    let terms =
        (*blake3::hash(&codec::encode(&order)).as_bytes(), Kind::Pay, paid, money.currency, trace, false);
    let place = format!("kbank\0{key}").into_bytes();
    let pending = ([&b"p"[..], &request.id().sequence.0.to_be_bytes()].concat(), place.clone());
    let mut rows = vec![(place, codec::encode(&(terms, request, state)))];
    rows.extend((state == State::Pending).then_some(pending));
    rows
}

/// The rows that format 1 has for a caller's pending acceptance of the first hold, which has the first UETR.
fn old_acceptance(old: &Outsider, caller: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
    let hold = HoldId(0);
    let reference = epochal_input::parse_reference(&uetr(1)).unwrap();
    let held = Transfer { from: AccountId(10), ..transfer(0, reference) };
    let fingerprint = *blake3::hash(&codec::encode(&Order::from(Action::Accept { hold }))).as_bytes();
    let terms = (fingerprint, Kind::Accept, held, "EUR".parse::<Currency>().unwrap(), [0_u8; 2]);
    let request = old.sign(FIRST, &Operation::Accept { hold, exchange: None });
    let place = format!("k{caller}\0iso20022/accept/0").into_bytes();
    let pending = ([&b"p"[..], &FIRST.to_be_bytes()].concat(), place.clone());
    vec![(place, codec::encode(&(terms, request, State::Pending))), pending]
}

/// The row that format 1 has for a rejection of the first UETR.
fn old_rejection() -> (Vec<u8>, Vec<u8>) {
    // The caller, the UETR, and seven fields that are absent.
    let attempt = codec::encode(&("bank", epochal_input::parse_reference(&uetr(1)).unwrap(), [0_u8; 7]));
    ([&b"urejections\0"[..], &attempt].concat(), b"CNOR no bank".into())
}

fn old_store(old: &Outsider, next: u64, mut rows: Vec<(Vec<u8>, Vec<u8>)>) -> Postgres {
    rows.push((b"i".into(), codec::encode(&(1_u32, old.network(), ClientId(0)))));
    rows.push((b"s".into(), codec::encode(&next)));
    let rows =
        rows.iter().map(|(key, value)| format!("('\\x{}', '\\x{}')", hex::encode(key), hex::encode(value)));
    let postgres = Postgres::new();
    shell::succeeds(postgres.psql(&format!(
        "CREATE TABLE epochal_gateway (key bytea PRIMARY KEY, value bytea NOT NULL); \
         INSERT INTO epochal_gateway VALUES {}",
        Vec::from_iter(rows).join(", ")
    )));
    postgres
}

#[test]
fn no_order_is_taken_until_every_request_whose_key_is_lost_has_been_named_and_given_up() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    let [first, second] = [3, 4].map(|to| old.send(FIRST + to, &pay(to, RUN)));
    let plain = old.send(FIRST, &pay(5, reference_of("client:0\0bank\0plain")));
    let mut gateway = banks.gateway(0);
    for path in [PAY, PAY_NEW] {
        gateway.api().post(503, path, "alice", &body("3"));
    }
    // U1101: this one waited for the same keys until it was restarted.
    let waiting = banks.gateway_with(0, "store = 'waiting'");
    waiting.api().post(503, PAY, "alice", &body("3"));
    assert_gives_up(&mut gateway, &[first, second, plain.clone()]);
    until("both gateways know that the import has ended", || gateway.is_healthy() && waiting.is_healthy());
    drop(waiting);

    // The key from which a reference follows is still found, with or without a store that has read the log.
    for gateway in [gateway, banks.gateway_with(0, "store = 'another'")] {
        let api = gateway.api();
        api.post(422, PAY, "plain", &with(payment("2", "5", "1.00"), json!({ "details": "June" })));
        assert_eq!(api.post(200, PAY, "plain", &payment("2", "5", "1.00"))["id"], id(&plain));
        api.post(200, PAY, "carol", &body("6"));
    }
    assert_eq!(banks.balance(2), 999_600);
}

#[test]
fn a_store_of_format_1_keeps_its_orders_sends_those_pending_and_reads_the_strays_that_it_dropped() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    let forgotten = [3, 4].map(|to| old.send(FIRST + to - 3, &pay(to, RUN)));
    let done = old.send(FIRST + 2, &pay(5, RUN));
    let state = State::Done(Logged { position: done.entry.position, time: done.entry.time, hold: None });
    let mut rows = old_order("done", 5, old.sign(FIRST + 2, &pay(5, RUN)), state);
    rows.extend(old_order("pending", 6, old.sign(FIRST + 3, &pay(6, Reference([1; _]))), State::Pending));
    rows.push((b"t, and a trace".into(), Vec::new()));
    let postgres = old_store(&old, FIRST + 4, rows);
    let mut gateway = banks.gateway_with(0, &postgres.setting());
    let api = gateway.api();

    until("the pending order is paid", || banks.balance(6) == 1_000_100);
    assert_eq!(api.post(200, PAY, "done", &body("5"))["id"], id(&done));
    api.post(422, PAY, "done", &body("6"));
    assert_gives_up(&mut gateway, &forgotten);
    assert_eq!(banks.balance(2), 999_600);
}

#[test]
fn an_old_pending_order_that_may_have_been_called_off_ends_with_409_and_is_never_paid() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    for fence in [FENCE_STEP, 3 * FENCE_STEP] {
        old.send(fence, &Operation::Fence);
    }
    old.send(3 * FENCE_STEP + 1, &Operation::Void);
    let postgres =
        old_store(&old, FIRST + 1, old_order("key", 3, old.sign(FIRST, &pay(3, RUN)), State::Pending));
    let gateway = banks.gateway_with(0, &postgres.setting());
    let api = gateway.api();

    for path in [PAY, PAY_NEW] {
        api.post(409, path, "key", &body("3"));
    }
    api.get(409, "/v1/orders/key");
    until("nothing is pending", || {
        postgres.sql("SELECT bool_or(key LIKE 'p%' OR key LIKE 'j%') FROM epochal_gateway") == "f"
    });
    until("nothing is overdue", || gateway.metric("overdue_orders") == 0);
    drop(gateway);
    banks.gateway(0).api().post(409, PAY_NEW, "key", &body("3"));
    assert_eq!(banks.balance(3), 1_000_000);
}

#[test]
fn the_void_of_an_old_pending_order_casts_no_doubt_on_those_before_it() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    old.send(FIRST + 1, &Operation::Void);
    old.send(2 * FENCE_STEP, &Operation::Fence);
    let pending =
        |key, nth| old_order(key, 3 + nth, old.sign(FIRST + nth, &pay(3 + nth, RUN)), State::Pending);
    let rows = [pending("kept", 0), pending("voided", 1), vec![(b"t, and a trace".into(), Vec::new())]];
    let postgres = old_store(&old, FIRST + 2, rows.concat());
    let gateway = banks.gateway_with(0, &postgres.setting());

    gateway.api().post(402, PAY, "voided", &body("4"));
    gateway.api().post(200, PAY, "kept", &body("3"));
    gateway.api().get(404, "/v1/orders/unused");
    assert_eq!([3, 4].map(|account| banks.balance(account)), [1_000_100, 1_000_000]);
}

#[test]
fn a_call_off_and_a_rejection_of_format_1_outlast_the_store_once_it_has_been_migrated() {
    old_outcomes_reach_the_log(Vec::new());
}

#[test]
fn a_rejection_in_a_former_store_of_format_1_stands_after_an_export() {
    let old = Banks::start();
    let postgres = old_store(&Outsider::new(&old), FIRST, vec![old_rejection()]);
    let (new, former) = (old.successor(), postgres.setting().replace("store = ", ""));
    let mut gateway = new.gateway_with(0, &format!("store = 'store'\nformer_stores = [{former}]"));
    assert!(gateway.give_up_keys().contains("may be an old copy"));
    assert_eq!(
        [1, 1, 2].map(|it| send(&gateway.api(), &one(it, "5.00"))),
        ["RJCT CNOR", "RJCT CNOR", "ACSP"]
    );
}

#[test]
fn a_uetr_that_only_the_old_log_had_does_not_pay_again_after_an_export() {
    let banks = Banks::start();
    let (old, reference) = (Outsider::new(&banks), epochal_input::parse_reference(&uetr(1)).unwrap());
    old.send(FENCE_STEP, &Operation::Fence);
    let held =
        old.send(FIRST, &Operation::Hold { transfer: transfer(10, reference), seconds: 600, counter: None });
    assert_gives_up(&mut banks.gateway(0), &[held]);

    let former = format!("store = 'store'\nformer_stores = [{:?}]", banks.path().join("store-0"));
    let new = banks.successor();
    let mut gateway = new.gateway_with(0, &former);
    gateway.give_up_keys();
    assert_eq!([1, 2].map(|it| send(&gateway.api(), &one(it, "1.00"))), ["PDNG NARR", "ACSP"]);
}

#[test]
fn a_payment_or_return_with_no_uetr_that_an_old_gateway_may_have_rejected_moves_no_money() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    let postgres = old_store(&old, FIRST, Vec::new());
    let (migrated, payer) = (banks.gateway_with(0, &postgres.setting()), banks.gateway(1));
    let received = by_id(9, &pacs008("M-1", &[samples::transfer(&uetr(9), "1.00", B, A)]));
    assert_eq!(send(&payer.api(), &received), "ACSP");
    let (a, back) = (migrated.api(), by_id(9, &pacs004("R-1", &uetr(9), "1.00")));
    assert_eq!([by_id(9, &pacs002(&[uetr(9)], None)), back].map(|it| send(&a, &it)), ["ACSC", "RJCT FF01"]);
    // The ledger remembers that for a gateway whose store is new.
    for (number, gateway) in [(1, migrated), (3, banks.gateway(0))] {
        let payments = [by_id(number, &one(number, "1.00")), by_id(number + 1, &made_now(number + 1))];
        assert_eq!(payments.map(|it| send(&gateway.api(), &it)), ["RJCT FF01", "ACSP"]);
    }
}

#[test]
fn an_old_pending_acceptance_that_is_in_doubt_settles_at_a_gateway_with_two_callers() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    assert_eq!(send(&banks.gateway(1).api(), &pacs009(&uetr(1), "1.00", B, A)), "ACSP");
    for fence in [FENCE_STEP, 3 * FENCE_STEP] {
        old.send(fence, &Operation::Fence);
    }
    old.send(3 * FENCE_STEP + 1, &Operation::Void);
    let postgres = old_store(&old, FIRST + 1, old_acceptance(&old, "bank"));
    let other = banks.caller("other", "accounts = [5]");
    let gateway = banks.gateway_with(0, &format!("{}\n{other}", postgres.setting()));
    assert_eq!(send(&gateway.api(), &pacs002(&[uetr(1)], None)), "ACSC");
}

#[test]
fn a_damaged_order_of_format_1_keeps_no_later_call_off_from_the_log() {
    let damaged = (b"kbank\0damaged".to_vec(), b"?".to_vec());
    old_outcomes_reach_the_log(vec![damaged.clone()]);
    old_outcomes_reach_the_log(vec![damaged, (b"t, and a trace".into(), Vec::new())]);
}

fn old_outcomes_reach_the_log(mut rows: Vec<(Vec<u8>, Vec<u8>)>) {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    let void = old.send(FIRST, &Operation::Void);
    let state = State::CalledOff(Logged { position: void.entry.position, time: void.entry.time, hold: None });
    rows.extend(old_order("off", 3, old.sign(FIRST, &pay(3, RUN)), state));
    rows.push(old_rejection());
    let postgres = old_store(&old, FIRST + 1, rows);
    let migrated = banks.gateway_with(0, &postgres.setting());
    until("both are in the log", || {
        postgres
            .sql("SELECT bool_or(key LIKE 'uimport%') AND NOT bool_or(key LIKE 'p%') FROM epochal_gateway")
            == "t"
    });
    drop(migrated);

    let empty = banks.gateway(0);
    assert_eq!(empty.api().post(402, PAY, "off", &body("3"))["status"], "called_off");
    assert_eq!(send(&empty.api(), &one(1, "5.00")), "RJCT CNOR");
}

#[test]
fn an_order_with_no_tag_and_a_reference_of_its_own_is_not_called_unknown_after_the_store_is_lost() {
    let banks = Banks::start();
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    old.send(FIRST, &pay(3, RUN));
    let mut gateway = banks.gateway(0);
    gateway.give_up_keys();
    gateway.api().get(409, "/v1/orders/alice");
    gateway.api().post(200, PAY, "bob", &payment("2", "4", "2.00"));
    gateway.api().get(200, "/v1/orders/bob");
}

#[test]
fn a_gateway_exits_under_a_dump_of_format_1_and_migrates_that_when_it_starts_again() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let mut gateway = banks.gateway_with(0, &postgres.setting());
    let paid = gateway.api().post(200, PAY, "key", &body("3"));
    let identity = hex::encode(codec::encode(&(1_u32, Outsider::new(&banks).network(), ClientId(0))));
    postgres.sql(&format!(
        "TRUNCATE epochal_gateway; INSERT INTO epochal_gateway VALUES ('i', '\\x{identity}'), ('s', '\\x0000000000000000')"
    ));
    assert!(!gateway.await_exit().success());
    gateway.start();
    assert_eq!(gateway.api().post(200, PAY, "key", &body("3"))["id"], paid["id"]);
}

#[test]
fn a_return_that_is_in_doubt_or_malformed_sends_no_proof() {
    let banks = Banks::start();
    let departed = Gateway::new(
        banks.path(),
        "bank-0.toml",
        &format!("store = 'store-0'\n{}", banks.caller("old", "clients = [0]")),
    );
    let paid = text(&departed.as_caller("old").post(200, PAY, "pay", &body("3"))["id"]).to_owned();
    departed.as_caller("old").post(200, &format!("{PAY}/{paid}/return"), "back", &json!({}));
    drop(departed);
    let gateway = banks.gateway(0);
    let proofs = || {
        let is_proof =
            |it: &Request| it.tag().is_none() && matches!(it.operation(), Operation::ProvePayment { .. });
        Outsider::new(&banks).requests().into_iter().filter(is_proof).count()
    };
    assert_eq!(proofs(), 1);
    gateway.api().post(409, &format!("{PAY}/{paid}/return"), "back", &json!({}));
    gateway.api().post(
        400,
        &format!("{PAY}/{paid}/return"),
        "odd",
        &json!({ "amount": "0.50", "currency": "EUR", "reason": "duplicate" }),
    );
    assert_eq!(proofs(), 1);
}

#[test]
fn an_old_acceptance_that_was_called_off_stays_so_for_every_caller() {
    let banks = Banks::start();
    assert_eq!(send(&banks.gateway(1).api(), &pacs009(&uetr(1), "1.00", B, A)), "ACSP");
    let old = Outsider::new(&banks);
    old.send(FENCE_STEP, &Operation::Fence);
    old.send(FIRST, &Operation::Void);
    let postgres = old_store(&old, FIRST + 1, old_acceptance(&old, "left"));
    let accept = pacs002(&[uetr(1)], None);
    for store in [&postgres.setting(), "store = 'empty'"] {
        assert_eq!(send(&banks.gateway_with(0, store).api(), &accept), "ACSP DS02");
    }
}
