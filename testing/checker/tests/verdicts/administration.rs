//! Each test spoils a sound log of changes to keys and rules, and the model must object to that entry first.

use epochal_checker::Books;
use epochal_protocol::Operation::*;
use epochal_protocol::*;

use crate::honest::{history, terms};

const SECOND: u64 = 1_000_000;
const BANK: MemberId = MemberId(0);

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

fn request(sender: Sender, signer: u8, operation: Operation, outcome: Outcome) -> Content {
    let id = RequestId { sender, sequence: Sequence(0) };
    Content::Request {
        request: Request::sign(NetworkId::ZERO, &key(signer), id, &operation).unwrap(),
        outcome,
    }
}

fn carried(motion: Motion) -> Content {
    request(Sender::Governor(GovernorId(0)), 9, Approve(motion), Outcome::Done)
}

fn recover(outcome: Outcome) -> Content {
    request(Sender::Recovery(BANK), 1, Operation::recover_operator_key(&key(2)), outcome)
}

fn rekey(member: u32) -> Content {
    request(Sender::Node(MemberId(member)), 9, RequestRekey { epoch: Epoch(1) }, Outcome::Done)
}

fn unbonding(seconds: u64) -> Content {
    carried(Motion::SetRules(RuleChange { unbonding_seconds: Some(seconds), ..RuleChange::default() }))
}

/// Each entry with its time in seconds. Key 0 is stolen, and key 1 recovers the member to key 2.
fn sound() -> Vec<(u64, Content)> {
    let operate = |signer, operation, outcome| request(Sender::Operator(BANK), signer, operation, outcome);
    let scheduled = |seconds| Outcome::Scheduled { due: Time(seconds * SECOND) };
    vec![
        (1, operate(0, Operation::set_recovery_key(&key(1)), Outcome::Done)),
        (2, recover(scheduled(12))),
        (3, recover(Outcome::Refused(Refusal::NotDue))),
        (4, operate(0, Operation::set_recovery_key(&key(3)), scheduled(14))),
        (12, recover(Outcome::Refused(Refusal::Disputed))),
        (
            13,
            carried(Motion::UpholdKeyChange {
                member: BANK,
                replaces: KeyRole::Operator,
                key: key(2).public(),
            }),
        ),
        (14, recover(Outcome::Done)),
        (15, operate(2, Void, Outcome::Done)),
        (20, rekey(0)),
        (20, Content::RollCall),
        (21, Content::Close { next: Vec::new(), next_version: 1 }),
        (41, rekey(1)),
        (41, Content::RollCall),
        (42, unbonding(3_000)),
    ]
}

fn first_flaw(spoil: impl FnOnce(&mut Vec<(u64, Content)>)) -> Option<usize> {
    let (mut log, history) = (sound(), history(Vec::new()));
    spoil(&mut log);
    let mut books = Books::open(terms(), &history.opening, &history.genesis);
    (1..).map(Position).zip(log).position(|(position, (seconds, content))| {
        books.apply(&Entry { position, epoch: Epoch(1), time: Time(seconds * SECOND), content }).is_err()
    })
}

#[test]
fn a_sound_log_passes() {
    assert_eq!(first_flaw(|_| ()), None);
}

#[test]
fn a_recovery_that_is_early_or_disputed_and_a_replaced_key_that_signs_are_named() {
    for index in [1, 2, 4] {
        assert_eq!(first_flaw(|log| log[index].1 = recover(Outcome::Done)), Some(index));
    }
    assert_eq!(first_flaw(|log| drop(log.remove(5))), Some(5));
    assert_eq!(first_flaw(|log| log[7].1 = request(Sender::Operator(BANK), 0, Void, Outcome::Done)), Some(7));
}

#[test]
fn a_rekeying_that_comes_too_soon_and_a_shorter_unbonding_period_are_named() {
    assert_eq!(first_flaw(|log| log[8].0 -= 1), Some(8));
    assert_eq!(first_flaw(|log| log[11].0 -= 1), Some(11));
    assert_eq!(first_flaw(|log| log[11].1 = rekey(0)), Some(11));
    assert_eq!(first_flaw(|log| log[13].1 = unbonding(1_999)), Some(13));
}
