//! Gateways that share a journal and no lock: what a 202 and a 404 mean, and what one that dies or freezes costs the others.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use super::harness::{Api, Banks, Gateway, payment};
use super::iso20022::{one, post, send, statuses};
use super::postgres::Postgres;
use crate::command::{Child, eventually, succeeds, until};

const PAY: &str = "/v1/payments";
const PAY_AT_ONCE: &str = "/v1/payments?wait=0";

fn rent() -> Value {
    payment("2", "10", "9.00")
}

/// Gateways on one store, each of which has claimed sequences.
pub fn in_use<const N: usize>(banks: &Banks, settings: impl Fn(usize) -> String) -> [Gateway; N] {
    std::array::from_fn(|nth| {
        let gateway = banks.gateway_with(0, &settings(nth));
        gateway.api().post(200, PAY, &format!("first-{nth}"), &payment("4", "5", "1.00"));
        gateway
    })
}

/// Has the ledger take no request of the client's until the result is called, though it goes on.
pub fn suspend(banks: &Banks) -> impl FnOnce() {
    let run = |change: &str| {
        succeeds(banks.path(), &format!("member {change} --as 0 --key localnet/operator-0.key"))
    };
    let key = epochal_node::read_key(banks.path().join("localnet/client.key")).unwrap().public();
    run("revoke-client 0");
    move || _ = run(&format!("rotate-client 0 {key}"))
}

pub fn look_up(api: &Api, key: &str) -> u16 {
    let answer = || api.send(&format!("/v1/orders/{key}"), &[], None).ok().map(|it| it.0);
    eventually("an answer that is final", || answer().filter(|status| ![202, 503].contains(status)))
}

#[test]
fn an_order_that_settles_within_its_wait_needs_no_store_and_one_that_does_not_gets_no_202_without_it() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let [gateway] = in_use(&banks, |_| postgres.setting());
    postgres.crash();
    gateway.api().post(200, PAY, "settles", &rent());
    let resume = suspend(&banks);
    gateway.api().post(503, PAY_AT_ONCE, "waits", &rent());
    postgres.start();
    until("it is stored", || gateway.api().try_post(PAY_AT_ONCE, "waits", &rent()).unwrap().0 == 202);
    resume();
    until("it is paid, though nobody asks", || banks.balance(10) == 1_001_800);
    until("its row is gone", || postgres.sql("SELECT bool_or(key LIKE 'j%') FROM epochal_gateway") == "f");
}

/// The request that a gateway signs for an order, which a validator could keep back and then send at any time.
fn kept_back(
    banks: &Banks,
    postgres: &Postgres,
    mut gateway: Gateway,
    key: &str,
) -> epochal_protocol::Request {
    let resume = suspend(banks);
    gateway.api().post(202, PAY_AT_ONCE, key, &rent());
    gateway.kill();
    // With its row gone, it is as if the gateway had died before it wrote one.
    let row = postgres.sql(
        "WITH row AS (DELETE FROM epochal_gateway WHERE key LIKE 'j%' RETURNING value) SELECT encode(value, 'hex') FROM row",
    );
    resume();
    let (row, signer) = (
        hex::decode(row).unwrap(),
        epochal_node::read_key(banks.path().join("localnet/client.key")).unwrap(),
    );
    let start = row.windows(32).position(|bytes| bytes == signer.public().0).unwrap();
    // The state follows it, and what the gateway had seen of the ledger.
    epochal_protocol::Request::parse(row[start..row.len() - 26].to_vec().into()).unwrap()
}

/// `settings` are those of each gateway besides its store.
pub fn a_404_stops_what_a_dead_gateway_signed(settings: impl Fn(usize) -> String) {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [doomed, other] = in_use(&banks, |nth| format!("{}\n{}", postgres.setting(), settings(nth)));
    other.signal(Signal::STOP);
    let late = kept_back(&banks, &postgres, doomed, "key");
    other.signal(Signal::CONT);
    assert_eq!(look_up(&other.api(), "key"), 404);
    let ran = super::outside::Outsider::new(&banks).submit(&late);
    assert_eq!(banks.balance(10), 1_000_000, "it paid after its 404: {ran:?}");
    // The probe has left the key free.
    other.api().post(200, PAY, "key", &rent());
    assert_eq!(banks.balance(10), 1_000_900);
}

#[test]
fn a_404_stops_the_request_of_a_gateway_that_has_died() {
    a_404_stops_what_a_dead_gateway_signed(|_| String::new());
}

/// A gateway answers 202 and freezes, the store goes back to before that, and a sibling then gives 404.
pub fn a_404_holds_though_a_sibling_remembers_a_row_that_the_store_has_lost(
    settings: impl Fn(usize) -> String,
) {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [first, other] = in_use(&banks, |nth| format!("{}\n{}", postgres.setting(), settings(nth)));
    // In the halt, it must know the accounts already.
    first.api().post(200, PAY, "earlier", &rent());
    other.signal(Signal::STOP);
    let banks = banks.while_down(|| {
        first.api().post(202, PAY_AT_ONCE, "key", &rent());
        first.signal(Signal::STOP);
        until("no write of its own is under way", || !postgres.has_lock("granted"));
        postgres.sql("DELETE FROM epochal_gateway WHERE key LIKE 'j%'");
    });
    other.signal(Signal::CONT);
    assert_eq!(look_up(&other.api(), "key"), 404);
    first.signal(Signal::CONT);
    assert_eq!((look_up(&first.api(), "key"), banks.balance(10)), (404, 1_000_900));
    first.api().post(200, "/v1/payments?wait=60", "key", &rent());
}

#[test]
fn a_404_holds_after_a_restore_under_a_permanent_tag() {
    a_404_holds_though_a_sibling_remembers_a_row_that_the_store_has_lost(|_| String::new());
}

#[test]
fn a_repeat_gets_202_only_if_the_store_still_has_its_order() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [mut gateway] = in_use(&banks, |_| postgres.setting());
    gateway.api().post(200, PAY, "earlier", &rent());
    let banks = banks.while_down(|| {
        gateway.api().post(202, PAY_AT_ONCE, "key", &rent());
        postgres.sql("DELETE FROM epochal_gateway WHERE key LIKE 'j%'");
        gateway.api().post(202, PAY_AT_ONCE, "key", &rent());
        gateway.kill();
    });
    gateway.start();
    assert_eq!((look_up(&gateway.api(), "key"), banks.balance(10)), (200, 1_001_800));
}

/// Gives an order whose call does not get its answer in time.
fn give_up_on(gateway: &Gateway, key: &str) {
    let impatient = Api { timeout: Duration::from_secs(1), ..gateway.api() };
    _ = impatient.try_post(PAY_AT_ONCE, key, &rent());
}

/// Gives the order `slow`, whose write to the journal does not commit until the result is dropped.
fn hold_up_a_write(postgres: &Postgres, gateway: &Gateway) -> Child {
    postgres.sql(
        "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END $$;
         CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON epochal_gateway INITIALLY DEFERRED
             FOR EACH ROW WHEN (position('slow' IN NEW.value) > 0) EXECUTE FUNCTION slow()",
    );
    let gate = postgres.lock("7");
    until("its commit waits", || {
        give_up_on(gateway, "slow");
        postgres.has_lock("objid = 7 AND NOT granted")
    });
    gate
}

#[test]
fn an_order_whose_caller_hung_up_before_it_was_stored_is_not_stored_after_a_404() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [first, other] = in_use(&banks, |_| postgres.setting());
    let resume = suspend(&banks);
    let gate = hold_up_a_write(&postgres, &first);
    give_up_on(&first, "queued");
    // It has time to see that the call has ended.
    thread::sleep(Duration::from_secs(2));
    first.signal(Signal::STOP);
    drop(gate);
    resume();
    let status = look_up(&other.api(), "queued");
    first.signal(Signal::CONT);
    // Its writes are in order, so the queued one is done with once this one is.
    until("a later order is stored", || {
        let key = format!("later-{}", epochal_client::now().0);
        first.api().try_post(PAY_AT_ONCE, &key, &payment("4", "5", "1.00")).unwrap().0 == 202
    });
    assert_eq!(look_up(&other.api(), "queued"), status);
}

#[test]
fn a_look_up_waits_for_the_write_of_a_gateway_that_has_died_and_no_order_waits_for_either() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [mut doomed, other] = in_use(&banks, |_| postgres.setting());
    let resume = suspend(&banks);
    let gate = hold_up_a_write(&postgres, &doomed);
    doomed.kill();
    resume();
    thread::scope(|scope| {
        let status = scope.spawn(|| look_up(&other.api(), "slow"));
        until("the look-up waits", || postgres.has_lock("mode = 'ShareLock' AND NOT granted"));
        other.api().post(200, PAY, "settles", &payment("4", "5", "1.00"));
        assert_ne!(other.api().try_post(PAY_AT_ONCE, "stored", &payment("4", "5", "1.00")).unwrap().0, 503);
        drop(gate);
        assert_eq!(status.join().unwrap(), 200);
    });
    assert_eq!(banks.balance(10), 1_000_900);
}

#[test]
fn a_siblings_pending_order_is_not_denied() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [mut doomed, other] = in_use(&banks, |_| postgres.setting());
    let resume = suspend(&banks);
    let pending = doomed.api().post(202, PAY_AT_ONCE, "key", &rent());
    doomed.kill();
    assert_eq!(other.api().get(202, "/v1/orders/key?wait=0")["sequence"], pending["sequence"]);
    resume();
    assert_eq!((look_up(&other.api(), "key"), banks.balance(10)), (200, 1_000_900));
}

#[test]
fn an_order_whose_call_got_503_is_not_signed_again_after_a_siblings_404() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [first, other] = in_use(&banks, |_| postgres.setting());
    postgres.sql("ALTER TABLE epochal_gateway ADD CHECK (key NOT LIKE 'j%')");
    let resume = suspend(&banks);
    first.api().post(503, PAY_AT_ONCE, "key", &rent());
    first.signal(Signal::STOP);
    resume();
    let status = look_up(&other.api(), "key");
    first.signal(Signal::CONT);
    assert_eq!(look_up(&first.api(), "key"), status);
    assert_eq!(banks.balance(10), if status == 404 { 1_000_000 } else { 1_000_900 });
}

#[test]
fn a_gateway_with_no_sibling_denies_a_key_without_a_fence() {
    let banks = Banks::start();
    let [gateway] = in_use(&banks, |_| "store = 'store'".into());
    let fences = gateway.metric("fences_total");
    (0..3).for_each(|nth| _ = gateway.api().get(404, &format!("/v1/orders/{nth}")));
    assert_eq!(gateway.metric("fences_total"), fences);
}

/// `settings` are those of each gateway besides its store.
pub fn a_callers_own_rejection_holds_at_a_sibling(settings: impl Fn(usize) -> String) {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [first, second] = in_use(&banks, |nth| format!("{}\n{}", postgres.setting(), settings(nth)));
    // Neither asks the ledger anything before a payment until some caller has been rejected alone.
    let questions = second.metric("questions_total");
    assert_eq!(
        (send(&second.api(), &one(1, "1.00")).as_str(), second.metric("questions_total")),
        ("ACSP", questions)
    );
    assert_eq!(statuses(&post(&first.api(), "wait=60&account=10", &one(2, "1.00"))), "RJCT AG01");
    assert_eq!(send(&second.api(), &one(2, "1.00")), "RJCT AG01");
}

#[test]
fn a_rejection_for_one_caller_holds_at_a_sibling_that_had_its_sequences_before() {
    a_callers_own_rejection_holds_at_a_sibling(|_| String::new());
}

#[test]
fn a_retired_caller_costs_no_question() {
    let banks = Banks::start();
    drop(in_use::<1>(&banks, |_| format!("store = 'store'\n{}", banks.caller("old", "clients = [0]"))));
    let mut gateway = banks.gateway_with(0, "store = 'empty'");
    let questions_for = |gateway: &Gateway, key: &str| {
        gateway.api().post(200, PAY, &format!("before-{key}"), &rent());
        let before = gateway.metric("questions_total");
        gateway.api().post(200, PAY, key, &rent());
        gateway.metric("questions_total") - before
    };
    assert_eq!(questions_for(&gateway, "a"), 1);
    gateway.restart_with("retired_callers = ['old']");
    assert_eq!(questions_for(&gateway, "b"), 0);
}
