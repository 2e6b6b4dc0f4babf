//! Each test spoils one entry of a sound log of payments, and the model must object to that entry first.

use epochal_checker::Books;
use epochal_protocol::*;

use crate::honest::{history, terms};

const SECOND: u64 = 1_000_000;

fn request(sender: Sender, operation: Operation, deadline: Option<Time>, outcome: Outcome) -> Content {
    let (id, key) = (RequestId { sender, sequence: Sequence(0) }, SecretKey::from_seed(&[0; 32]));
    let request = Request::sign_until(NetworkId::ZERO, &key, id, &operation, deadline).unwrap();
    Content::Request { request, outcome }
}

fn hold(id: u64) -> Hold {
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 10, reference: Reference::ZERO };
    Hold { id: HoldId(id), transfer, counter: None, expires: Time(11 * SECOND) }
}

/// Each entry with its time in seconds.
fn sound() -> Vec<(u64, Content)> {
    let by = |client, operation, outcome| request(Sender::Client(ClientId(client)), operation, None, outcome);
    let place = |id| {
        let Hold { id, transfer, counter, expires } = hold(id);
        by(0, Operation::Hold { transfer, counter, seconds: 10 }, Outcome::Held { hold: id, expires })
    };
    let accept =
        |client, id, outcome| by(client, Operation::Accept { hold: HoldId(id), exchange: None }, outcome);
    let freeze =
        Motion::FreezeMember { member: MemberId(0), freeze: Freeze { debits: true, credits: false } };
    let pay = Operation::Transfers { all_or_nothing: false, transfers: vec![hold(0).transfer] };
    let issue = Operation::Issue { to: AccountId(0), amount: 1, reference: Reference::ZERO };
    vec![
        (1, place(7)),
        (1, place(8)),
        (2, accept(0, 7, Outcome::Refused(Refusal::NotPayee))),
        (2, accept(1, 7, Outcome::Resolved(Box::new(hold(7))))),
        (3, accept(1, 7, Outcome::Refused(Refusal::HoldResolved))),
        (11, Content::Expired(Box::new(hold(8)))),
        (11, accept(1, 8, Outcome::Refused(Refusal::HoldExpired))),
        (
            12,
            request(
                Sender::Client(ClientId(0)),
                pay.clone(),
                Some(Time(12 * SECOND)),
                Outcome::Refused(Refusal::Late),
            ),
        ),
        (12, request(Sender::Governor(GovernorId(0)), Operation::Approve(freeze), None, Outcome::Done)),
        (100, Content::DayEnd { cutoff: Time(100 * SECOND) }),
        (100, by(0, pay, Outcome::Refused(Refusal::DebitsFrozen))),
        (101, by(0, issue, Outcome::Refused(Refusal::NotIssuer))),
    ]
}

/// The index of the first entry that the model objects to.
fn first_flaw(spoil: impl FnOnce(&mut Vec<(u64, Content)>)) -> Option<usize> {
    let (mut log, history) = (sound(), history(Vec::new()));
    spoil(&mut log);
    let mut books = Books::open(terms(), &history.opening, &history.genesis);
    (1..).map(Position).zip(log).position(|(position, (seconds, content))| {
        books.apply(&Entry { position, epoch: Epoch(1), time: Time(seconds * SECOND), content }).is_err()
    })
}

fn with_outcome(index: usize, wrong: Outcome) -> Option<usize> {
    first_flaw(|log| {
        let Content::Request { outcome, .. } = &mut log[index].1 else { panic!("no request") };
        *outcome = wrong;
    })
}

#[test]
fn a_sound_log_passes() {
    assert_eq!(first_flaw(|_| ()), None);
}

#[test]
fn a_hold_that_resolves_twice_or_for_a_stranger_is_named() {
    for (index, id) in [(2, 7), (4, 7), (6, 8)] {
        assert_eq!(with_outcome(index, Outcome::Resolved(Box::new(hold(id)))), Some(index));
    }
    assert_eq!(first_flaw(|log| log.insert(6, (11, Content::Expired(Box::new(hold(7)))))), Some(6));
    assert_eq!(with_outcome(1, Outcome::Held { hold: HoldId(7), expires: hold(7).expires }), Some(1));
}

#[test]
fn a_return_by_another_banks_client_finds_no_payment() {
    let history = history(Vec::new());
    let mut books =
        Books::open(terms(), &history.opening, &Checkpoint { next_version: 2, ..history.genesis });
    let entry = |position, client, operation, outcome| Entry {
        position: Position(position),
        epoch: Epoch(1),
        time: Time(SECOND),
        content: request(Sender::Client(ClientId(client)), operation, None, outcome),
    };
    let paid = hold(0).transfer;
    let payment =
        entry(1, 0, Operation::Transfers { all_or_nothing: false, transfers: vec![paid] }, Outcome::Done);
    let prove = Operation::ProvePayment {
        index: 0,
        entry: codec::encode(&payment),
        proof: codec::decode(&[0; 8]).unwrap(),
    };
    let back = Operation::Return {
        transfer: Transfer { from: paid.to, to: paid.from, ..paid },
        original: PaymentId { position: Position(1), index: 0 },
    };
    let unknown = Outcome::Refused(Refusal::UnknownPayment);
    for entry in [payment, entry(2, 1, prove, Outcome::Done), entry(3, 0, back, unknown)] {
        books.apply(&entry).unwrap();
    }
}

#[test]
fn an_expiry_or_a_days_end_that_is_early_or_missing_is_named() {
    for index in [5, 9] {
        assert_eq!(first_flaw(|log| log[index].0 -= 1), Some(index));
        assert_eq!(first_flaw(|log| drop(log.remove(index))), Some(index));
    }
}

#[test]
fn a_payment_that_is_late_or_frozen_and_money_from_no_issuer_are_named() {
    for index in [7, 10, 11] {
        assert_eq!(with_outcome(index, Outcome::Done), Some(index));
    }
}

#[test]
fn a_fence_that_hides_a_used_sequence_and_an_entry_behind_a_fence_are_named() {
    let history = history(Vec::new());
    let verdicts = |used: Vec<(u32, u64)>, last| {
        let mut books = Books::open(terms(), &history.opening, &history.genesis);
        let found = Outcome::Fenced(Box::new(Fenced { floor: Sequence(0), used }));
        let log = [
            (65, Operation::Void, Outcome::Done),
            (limits::FENCE_STEP, Operation::Fence, found),
            (last, Operation::Void, Outcome::Done),
        ];
        log.map(|(sequence, operation, outcome)| {
            let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
            let request =
                Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[0; 32]), id, &operation).unwrap();
            let content = Content::Request { request, outcome };
            books
                .apply(&Entry { position: Position(1), epoch: Epoch(1), time: Time(SECOND), content })
                .is_ok()
        })
    };
    assert_eq!(verdicts(vec![(1, 2)], limits::FENCE_STEP + 1), [true; 3]);
    assert_eq!(verdicts(vec![], 5), [true, false, false]);
}
