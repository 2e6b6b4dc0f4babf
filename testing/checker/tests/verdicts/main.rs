//! Each test breaks an honest history in one way, and the checker must name that and nothing else.

mod administration;
mod books;
mod bundles;
mod honest;
mod seating;

use epochal_checker::*;
use epochal_protocol::*;
use honest::{SECOND, certify, contents, history, seat};

fn verdict(history: &History) -> Vec<Kind> {
    check(history).iter().map(|violation| violation.kind).collect()
}

/// The verdict when what was recorded is changed.
fn with_records(change: impl FnOnce(&mut History)) -> Vec<Kind> {
    let mut history = history(contents());
    change(&mut history);
    verdict(&history)
}

/// The verdict when every validator has a changed log, and the clients still hold their receipts.
fn with_log(change: impl FnOnce(&mut Vec<Content>)) -> Vec<Kind> {
    let mut changed = contents();
    change(&mut changed);
    verdict(&History { transfers: history(contents()).transfers, ..history(changed) })
}

#[test]
fn an_honest_history_passes() {
    assert_eq!(with_records(|_| ()), []);
}

#[test]
fn a_lost_transfer_is_named() {
    assert_eq!(with_log(|log| log.truncate(6)), [Kind::LostTransfer]);
}

#[test]
fn a_reordered_transfer_is_named() {
    assert_eq!(with_log(|log| log.swap(4, 5)), [Kind::ReorderedTransfer]);
}

#[test]
fn a_resend_that_gets_another_position_is_named() {
    let kinds = with_records(|history| {
        let Offer { client, sequence, .. } = history.transfers[0];
        let receipt = Certified { position: Position(5), ..history.transfers[0].receipt().unwrap().clone() };
        history.resends.push(Resend {
            client,
            sequence,
            receipt: Certified { done_us: 9 * SECOND, ..receipt },
        });
    });
    assert_eq!(kinds, [Kind::ReorderedTransfer]);
}

#[test]
fn a_double_debit_is_named() {
    assert_eq!(with_log(|log| log.push(log[4].clone())), [Kind::DoubleDebit]);
}

#[test]
fn a_transfer_that_nobody_offered_is_named() {
    assert_eq!(with_records(|history| history.transfers.truncate(4)), [Kind::InventedTransfer]);
}

#[test]
fn a_wrong_outcome_is_named_even_if_the_log_and_the_receipt_agree_on_it() {
    let mut overdrawn = contents();
    let Content::Request { outcome, .. } = &mut overdrawn[1] else { unreachable!() };
    *outcome = Outcome::Done;
    assert_eq!(verdict(&history(overdrawn)), [Kind::WrongOutcome]);
}

#[test]
fn a_receipt_with_another_outcome_than_the_log_is_named() {
    let kinds = with_records(|history| {
        let Fate::Certified(receipt) = &mut history.transfers[1].fate else { unreachable!() };
        receipt.outcome = Outcome::Done;
    });
    assert_eq!(kinds, [Kind::WrongOutcome]);
}

#[test]
fn money_from_nowhere_is_named() {
    let kinds = with_records(|history| history.audit[1].balance = Some(151));
    assert_eq!(kinds, [Kind::MoneyNotConserved, Kind::WrongRead]);
}

#[test]
fn a_fork_is_named_and_a_shorter_log_is_not_one() {
    let mut rival = contents();
    rival.swap(4, 5);
    assert_eq!(with_records(|ours| ours.exports.extend(history(rival).exports.pop())), [Kind::Fork]);
    let prefix = contents()[..5].to_vec();
    assert_eq!(with_records(|ours| ours.exports.extend(history(prefix).exports.pop())), []);
}

#[test]
fn a_checkpoint_of_another_log_is_a_fork() {
    let mut rival = contents();
    rival.swap(0, 1);
    assert_eq!(with_records(|ours| ours.checkpoints = history(rival).checkpoints), [Kind::Fork]);
}

#[test]
fn a_repeated_position_is_named() {
    let kinds = with_records(|history| {
        let last = history.log.last().unwrap();
        history.log.push(&Entry { content: Content::RollCall, ..last });
    });
    assert_eq!(kinds, [Kind::BrokenLog]);
}

#[test]
fn a_stale_read_is_named_even_if_its_balance_was_once_true() {
    assert_eq!(with_records(|history| history.reads[0].reading.position = Position(1)), [Kind::StaleRead]);
}

#[test]
fn a_read_with_a_wrong_balance_or_epoch_is_named() {
    assert_eq!(with_records(|history| history.reads[0].reading.balance = Some(41)), [Kind::WrongRead]);
    assert_eq!(with_records(|history| history.reads[0].reading.epoch = Epoch(2)), [Kind::WrongRead]);
}

#[test]
fn a_committee_that_nobody_asked_for_is_named() {
    let rekeyed = Seat { voting_key: seat(9).voting_key, ..seat(3) };
    let richer = Seat { stake: Stake(11), ..seat(3) };
    for rest in [vec![], vec![seat(3), seat(4)], vec![rekeyed], vec![richer]] {
        let close = Content::Close { next: (0..3).map(seat).chain(rest).collect(), next_version: 1 };
        assert_eq!(with_log(|log| log[3] = close), [Kind::WrongCommittee]);
    }
}

#[test]
fn a_seat_above_the_ceiling_that_the_governors_set_is_named() {
    let with_ceiling = |ceiling| {
        let motion = Motion::SetCeiling { member: MemberId(3), ceiling };
        let id = RequestId { sender: Sender::Governor(GovernorId(0)), sequence: Sequence(0) };
        let key = SecretKey::from_seed(&[0; 32]);
        let request = Request::sign(NetworkId::ZERO, &key, id, &Operation::Approve(motion)).unwrap();
        let mut log = contents();
        log[1] = Content::Request { request, outcome: Outcome::Done };
        verdict(&history(log))
    };
    assert_eq!(with_ceiling(seat(3).stake), []);
    assert_eq!(with_ceiling(Stake(seat(3).stake.0 - 1)), [Kind::WrongCommittee]);
}

#[test]
fn a_disaster_recovery_is_named_since_no_run_approves_one() {
    let mut log = contents();
    log.push(Content::DisasterRecovery);
    assert_eq!(verdict(&history(log)), [Kind::WrongCommittee]);
}

#[test]
fn a_checkpoint_that_is_missing_or_signed_by_strangers_or_seats_others_is_named() {
    assert_eq!(with_records(|history| history.checkpoints.clear()), [Kind::WrongCommittee]);
    let kinds = with_records(|history| {
        let strangers = Checkpoint { next: (4..8).map(seat).collect(), ..history.genesis.clone() };
        history.checkpoints[0] = certify(history.checkpoints[0].checkpoint.clone(), &strangers);
    });
    assert_eq!(kinds, [Kind::WrongCommittee]);
    let kinds = with_records(|history| {
        let rival =
            Checkpoint { next: (4..8).map(seat).collect(), ..history.checkpoints[0].checkpoint.clone() };
        history.checkpoints[0] = certify(rival, &history.genesis);
    });
    assert_eq!(kinds, [Kind::WrongCommittee]);
}

/// Adds a transfer, due at 50 s, that never gets a receipt while others do until the end, at 70 s.
fn strand(history: &mut History, fate: Fate) {
    history.end_us = 70 * SECOND;
    let Fate::Certified(receipt) = &mut history.transfers[4].fate else { unreachable!() };
    receipt.done_us = 60 * SECOND;
    history.transfers[4].due_us = 59 * SECOND;
    let stranded = Offer { sequence: Sequence(9), due_us: 50 * SECOND, fate, ..history.transfers[0].clone() };
    history.transfers.push(stranded);
}

#[test]
fn a_silent_drop_is_named_and_a_request_to_retry_is_not_one() {
    assert_eq!(with_records(|history| strand(history, Fate::Unanswered)), [Kind::SilentDrop]);
    assert_eq!(with_records(|history| strand(history, Fate::PutOff)), []);
}

#[test]
fn a_long_silence_is_a_stall_only_while_a_quorum_is_up_and_connected() {
    let node = |member| seat(member).node_key;
    let with_faults = |faults: Vec<(i64, Fault)>| {
        with_records(|history| {
            let Fate::Certified(receipt) = &mut history.transfers[4].fate else { unreachable!() };
            receipt.done_us = 50 * SECOND;
            history.faults = faults.into_iter().map(|(at, fault)| (at * SECOND, fault)).collect();
        })
    };
    let one_down = (7, Fault::Down(node(0)));
    assert_eq!(with_faults(vec![one_down.clone()]), [Kind::Stall]);
    let cut = (7, Fault::Isolated(vec![node(1)]));
    assert_eq!(with_faults(vec![one_down.clone(), cut.clone(), (45, Fault::Healed)]), []);
    assert_eq!(with_faults(vec![one_down, cut, (20, Fault::Up(node(0)))]), [Kind::Stall]);
}

#[test]
fn a_crash_is_named() {
    let crash = Fault::Crashed { node: seat(0).node_key, how: "it panicked".into() };
    assert_eq!(with_records(|history| history.faults.push((SECOND, crash))), [Kind::Crash]);
}
