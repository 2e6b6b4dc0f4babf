//! The order of a look-up's steps, and of a signer's. Each test stages the run in which the model of the gateway catches one flaw.

use std::thread;
use std::time::Duration;

use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{Operation, Request};
use serde_json::Value;

use super::harness::{Api, Banks, payment};
use super::outside::Outsider;
use super::postgres::Postgres;
use super::siblings::{in_use, look_up};
use super::staged::Staged;

const PAY: &str = "/v1/payments?wait=60";
/// A gateway claims so many sequences at a time.
const BLOCK: u64 = 8192;

fn rent() -> Value {
    payment("2", "10", "9.00")
}

fn pay_another(api: &Api, key: &str) {
    api.post(200, PAY, key, &payment("4", "5", "1.00"));
}

fn started(banks: &Banks, postgres: &Postgres, first_key: &str) -> Staged {
    let gateway = Staged::start(banks, 0, &postgres.setting());
    pay_another(&gateway.api, first_key);
    gateway
}

fn is_claim(request: &Request) -> bool {
    request.operation() == Operation::Void && request.id().sequence.0 % BLOCK <= 1
}

fn hang_up_on(api: &Api, key: &str) {
    let impatient = Api { timeout: Duration::from_secs(1), ..api.clone() };
    assert!(impatient.try_post(PAY, key, &rent()).is_err());
}

/// The request for `key` of a gateway that has died, which any validator could have kept back.
fn left_behind(banks: &Banks, postgres: &Postgres) -> Request {
    let doomed = started(banks, postgres, "doomed");
    let snare = doomed.snare(|request| request.transfer_count() > 0);
    hang_up_on(&doomed.api, "key");
    let caught = snare.caught();
    drop(doomed);
    // The gateway must not get it.
    let request = caught.request.clone();
    std::mem::forget(caught);
    request
}

/// The model's `AsksOnce`.
#[test]
fn a_request_that_runs_between_a_look_ups_question_and_its_fence_is_found() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (gateway, late) = (started(&banks, &postgres, "first"), left_behind(&banks, &postgres));
    let snare = gateway.snare(|request| request.operation() == Operation::Fence);
    thread::scope(|scope| {
        let status = scope.spawn(|| look_up(&gateway.api, "key"));
        let fence = snare.caught();
        assert!(Outsider::new(&banks).submit(&late).unwrap().is_done());
        drop(fence);
        assert_eq!(status.join().unwrap(), 200);
    });
}

/// The model's `LateFloor`.
#[test]
fn a_fence_that_comes_after_a_look_ups_question_does_not_make_its_gateway_seem_alone() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (gateway, late) = (started(&banks, &postgres, "first"), left_behind(&banks, &postgres));
    let snare = gateway.snare(|request| request.operation() == Operation::Void && !is_claim(request));
    thread::scope(|scope| {
        let status = scope.spawn(|| look_up(&gateway.api, "key"));
        let (question, outsider) = (snare.caught(), Outsider::new(&banks));
        outsider.submit(&question.request).unwrap();
        assert!(outsider.submit(&late).unwrap().is_done());
        let highest = late.id().sequence.max(question.request.id().sequence);
        assert!(outsider.send(highest.0.next_multiple_of(FENCE_STEP), &Operation::Fence).is_done());
        // It then has the only block above the floor.
        pay_another(&gateway.api, "second");
        drop(question);
        assert_eq!(status.join().unwrap(), 200);
    });
}

/// The model's `LateSequence`.
#[test]
fn an_order_whose_call_ends_while_it_waits_for_a_sequence_is_not_signed_after_a_404() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [sibling] = in_use(&banks, |_| postgres.setting());
    let gateway = started(&banks, &postgres, "first");
    let snare = gateway.snare(is_claim);
    // The fence of this look-up takes the gateway's sequences.
    assert_eq!(look_up(&sibling.api(), "unused"), 404);
    let claim = snare.caught();
    hang_up_on(&gateway.api, "key");
    thread::sleep(Duration::from_secs(1));
    assert_eq!(look_up(&sibling.api(), "key"), 404);
    drop(claim);
    pay_another(&gateway.api, "second");
    assert_eq!((look_up(&gateway.api, "key"), banks.balance(10)), (404, 1_000_000));
}

/// The model's `JournalLast`.
#[test]
fn a_look_up_asks_the_ledger_nothing_before_it_has_read_the_journal() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let [gateway] = in_use(&banks, |_| postgres.setting());
    let questions = gateway.metric("questions_total");
    postgres.crash();
    gateway.api().get(503, "/v1/orders/key");
    assert_eq!(gateway.metric("questions_total"), questions);
    postgres.start();
    assert_eq!(look_up(&gateway.api(), "key"), 404);
    assert!(gateway.metric("questions_total") > questions);
}
