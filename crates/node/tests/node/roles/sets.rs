//! K224. A credential that only pays names no queued payment that it would have to guess.

use epochal_api::SubmitBatch;
use epochal_protocol::{AccountId, Operation, Position, QueuedPayment, Reference, Transfer};
use prost::Message;

use super::{PAID, REFERENCE, RIVAL, SERVICE, network, post, raw, settle, sign};
use crate::solo::Solo;

const RIVALS: Transfer =
    Transfer { from: AccountId(0), to: AccountId(1), amount: PAID, reference: REFERENCE };
const OWN: Transfer =
    Transfer { from: AccountId(2), to: AccountId(0), amount: 1, reference: Reference::ZERO };

fn set(payments: &[(u64, Transfer)]) -> Operation {
    let payment = |&(position, transfer)| QueuedPayment { position: Position(position), transfer };
    Operation::SettleNet { payments: payments.iter().map(payment).collect() }
}

fn queue(transfer: Transfer, others: &[Transfer]) -> Operation {
    Operation::Queue { transfer, seconds: 3600, others: others.to_vec() }
}

/// The status and the body of the answer to a request of the service's.
fn submit(solo: &Solo, sequence: u64, operation: &Operation) -> (u16, String) {
    post(
        solo,
        "service",
        "/v1/submit",
        &serde_json::to_string(&sign(solo, SERVICE, sequence, operation)).unwrap(),
    )
}

#[tokio::test]
async fn a_service_cannot_confirm_a_guess_at_a_queued_payment() {
    // The rival's payment is at position 3, and its leg of a deal with itself at 5.
    let (solo, back) = (network(), Transfer { from: AccountId(1), to: AccountId(0), ..RIVALS });
    settle(&solo, "reader", sign(&solo, RIVAL, 4, &queue(RIVALS, &[back])));
    // The service puts its guess in a deal of its own, and has its guess at the rival's deal refused.
    settle(&solo, "service", sign(&solo, SERVICE, 0, &queue(OWN, &[RIVALS])));
    assert!(submit(&solo, 1, &queue(RIVALS, &[back])).1.contains("not_owner"));

    for guess in [RIVALS, Transfer { amount: PAID + 1, ..RIVALS }] {
        for payments in [
            &[(3, guess)][..],
            &[(3, guess), (3, guess)],
            &[(6, OWN), (3, guess)],
            &[(6, OWN), (5, guess)],
            &[(7, back), (5, guess)],
            &[(1, guess)],
            &[(0, guess)],
        ] {
            let (status, said) = submit(&solo, 2, &set(payments));
            assert!(status == 403 && said.contains("FORBIDDEN"), "{payments:?}: {said}");
        }
    }
    let streamed = sign(&solo, SERVICE, 2, &set(&[(3, RIVALS)]));
    let batch = SubmitBatch { calls: vec![streamed.clone()] };
    for (method, message) in
        [("SubmitStream", streamed.encode_to_vec()), ("SubmitBatches", batch.encode_to_vec())]
    {
        let answer = raw::call(solo.config.api_listen, "service", method, message).await;
        assert!(String::from_utf8_lossy(&answer).contains("may only pay"), "{method}");
    }
    // None of those took the sequence, or settled the payment.
    settle(&solo, "reader", sign(&solo, SERVICE, 2, &set(&[(3, RIVALS)])));
}

#[test]
fn a_service_settles_its_own_payments_and_its_own_deals() {
    let (solo, back) = (network(), Transfer { from: AccountId(0), to: AccountId(2), ..OWN });
    settle(&solo, "service", sign(&solo, SERVICE, 0, &queue(OWN, &[])));
    settle(&solo, "service", sign(&solo, SERVICE, 1, &set(&[(5, OWN)])));

    settle(&solo, "reader", sign(&solo, RIVAL, 4, &queue(back, &[OWN])));
    settle(&solo, "service", sign(&solo, SERVICE, 2, &queue(OWN, &[back])));
    // A resend gets the same receipt.
    for _ in 0..2 {
        settle(&solo, "service", sign(&solo, SERVICE, 3, &set(&[(8, OWN), (7, back)])));
    }
}
