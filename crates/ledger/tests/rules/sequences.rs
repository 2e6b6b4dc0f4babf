use std::collections::BTreeSet;

use epochal_ledger::{Sequences, Skip};
use epochal_protocol::limits::{FENCE_STEP, FENCES_END, SEQUENCE_WINDOW};
use epochal_protocol::*;
use proptest::prelude::*;

use crate::fixture::*;

fn void(sender: Sender, sequence: u64) -> Request {
    signed(&key(sender), sender, sequence, &Operation::Void)
}

#[test]
fn a_resend_is_used_in_the_same_block_in_a_later_epoch_and_after_its_key_is_gone() {
    let mut net = Net::new(&[10; 4]);
    let request = signed(&key(client(0)), client(0), 0, &pay(0, 1, 1));
    assert_eq!(net.block(&[request.clone(), request.clone()]).skipped, [(1, Skip::Used)]);
    net.hand_over_without(&[]);
    net.does(operator(0), Operation::RevokeClient { client: ClientId(0) });
    assert_eq!(net.submit(request), Err(Skip::Used));
    assert_eq!(net.balance(1), BALANCE + 1);
}

#[test]
fn a_sequence_is_used_speculatively_from_its_execution_until_that_is_undone() {
    let (Net { mut ledger, now, .. }, request) = (Net::new(&[10; 4]), void(client(0), 0));
    let mut directory = ledger.directory().unwrap();
    ledger.begin(Epoch(1), now.next(), std::slice::from_ref(&request), usize::MAX).unwrap();
    directory.push(ledger.finish().1);
    assert_eq!(directory.is_used(request.id()), Some(false));
    assert_eq!(directory.why_skipped_speculatively(&request), Some(Skip::Used));
    directory.roll_back();
    assert_eq!(directory.why_skipped_speculatively(&request), None);
}

#[test]
fn skipped_requests_change_nothing_but_the_time() {
    let mut net = Net::new(&[10; 4]);
    let before = net.block(&[void(client(0), 0)]).ledger_head;
    let execution = net.block(&[
        void(client(0), 0),
        void(client(4), 0),
        signed(&key("thief"), client(0), 1, &Operation::Void),
        void(client(0), 1 + SEQUENCE_WINDOW),
        void(governor(0), u64::MAX),
        signed(&key(node(0)), node(0), 0, &Operation::Close { epoch: Epoch(1) }),
    ]);
    use Skip::*;
    let skips: Vec<_> = execution.skipped.iter().map(|(_, skip)| *skip).collect();
    assert_eq!(skips, [Used, UnknownSender, WrongKey, BeyondWindow, BeyondWindow, Moot]);
    assert_eq!(execution.ledger_head, LedgerHead { time: net.now, ..before });
    assert!(execution.effects.is_empty() && !execution.governs);
}

#[test]
fn traffic_in_order_changes_one_word_of_its_sender() {
    let mut net = Net::new(&[10; 4]);
    let requests: Vec<_> = (0..200).map(|sequence| void(client(0), sequence)).collect();
    assert_eq!(net.block(&requests).effects.words().count(), 1);
}

#[test]
fn a_ring_is_handed_on_clean_once_its_gap_is_filled() {
    let mut net = Net::new(&[10; 4]);
    for id in 0..3 {
        let backwards: Vec<_> = (0..700).rev().map(|sequence| void(client(id), sequence)).collect();
        let execution = net.block(&backwards);
        assert_eq!(execution.entries.len(), 700);
        // Only the first has to take a ring from the heap.
        assert_eq!(execution.effects.words().count() == 1, id > 0);
    }
}

/// How far above its sender's floor a request is aimed.
fn distance() -> impl Strategy<Value = u64> {
    prop_oneof![6 => Just(0), 6 => 0..8u64, 3 => 60..70u64, 1 => 250..260u64, 1 => SEQUENCE_WINDOW - 2..SEQUENCE_WINDOW + 2]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn each_sequence_is_used_exactly_once_in_any_order(sends in prop::collection::vec((0..3usize, distance()), 1..600)) {
        let mut net = Net::new(&[10]);
        let senders = [client(0), operator(0), governor(0)];
        let mut used = [const { BTreeSet::new() }; 3];
        let floor_of = |used: &BTreeSet<u64>| (0..).find(|sequence| !used.contains(sequence)).unwrap();
        for (who, distance) in sends {
            let (sender, used) = (senders[who], &mut used[who]);
            let sequence = floor_of(used) + distance;
            let expected = match distance < SEQUENCE_WINDOW {
                true if used.insert(sequence) => Ok(Outcome::Done),
                true => Err(Skip::Used),
                false => Err(Skip::BeyondWindow),
            };
            prop_assert_eq!(net.submit(void(sender, sequence)), expected);
            let (floor, next) = (Sequence(floor_of(used)), Sequence(used.last().map_or(0, |last| last + 1)));
            prop_assert_eq!(net.ledger.sequences(sender).unwrap(), Some(Sequences { floor, next }));
        }
        for (sender, used) in senders.into_iter().zip(used) {
            for sequence in (0..600).chain(SEQUENCE_WINDOW - 2..SEQUENCE_WINDOW + 600) {
                let id = RequestId { sender, sequence: Sequence(sequence) };
                prop_assert_eq!(net.ledger.is_used(id).unwrap(), used.contains(&sequence));
            }
        }
    }
}

#[test]
fn spare_rings_keep_nothing_of_the_list_that_linked_them() {
    let mut net = Net::new(&[10; 4]);
    for id in [0, 2] {
        let both = |sequence| [void(client(id), sequence), void(client(id + 1), sequence)];
        net.block(&both(300));
        assert!(net.block(&(0..300).rev().flat_map(both).collect::<Vec<_>>()).skipped.is_empty());
    }
}

fn fence(sequence: u64) -> Request {
    signed(&key(client(0)), client(0), sequence, &Operation::Fence)
}

#[test]
fn a_fence_stops_what_follows_it_in_its_block_and_brings_the_next_window_within_reach() {
    let mut net = Net::newest();
    let pay = |sequence| signed(&key(client(0)), client(0), sequence, &pay(0, 1, 1));
    let far = SEQUENCE_WINDOW + 9;
    let execution =
        net.block(&[pay(65), pay(far), fence(2 * FENCE_STEP), fence(FENCE_STEP), pay(2), pay(far)]);
    assert_eq!(execution.skipped, [(1, Skip::BeyondWindow), (2, Skip::BeyondWindow), (4, Skip::Used)]);
    let found = Fenced { floor: Sequence(0), used: vec![(1, 2)] };
    assert_eq!(execution.entries[1].request().unwrap().1, &Outcome::Fenced(found.into()));
    assert_eq!(net.balance(1), BALANCE + 2);
}

#[test]
fn a_fence_that_is_late_or_out_of_step_or_under_version_1_voids_nothing() {
    let (mut net, signer) = (Net::newest(), key(client(0)));
    let sign = |sequence, deadline| {
        let id = RequestId { sender: client(0), sequence: Sequence(sequence) };
        Request::sign_until(NetworkId::ZERO, &signer, id, &Operation::Fence, deadline)
    };
    assert!(sign(FENCE_STEP + 1, None).is_err() && sign(FENCES_END, None).is_err());
    assert_eq!(net.submit(sign(FENCE_STEP, Some(net.now)).unwrap()), Ok(Outcome::Refused(Refusal::Late)));
    assert_eq!(net.submit(void(client(0), 0)), Ok(Outcome::Done));
    assert_eq!(Net::new(&[10]).submit(fence(FENCE_STEP)), Err(Skip::LaterVersion));
}

#[test]
fn the_largest_outcome_of_a_fence_is_as_large_as_a_request_and_its_ring_is_handed_on_clean() {
    let mut net = Net::newest();
    net.block(&Vec::from_iter((0..2 * FENCE_STEP).step_by(64).map(|sequence| void(client(0), sequence))));
    let outcome = net.submit(fence(2 * FENCE_STEP)).unwrap();
    assert_eq!(codec::encode(&outcome).len(), limits::MAX_REQUEST_BYTES + 1);
    assert_eq!(net.member(0).usage.windows, 0);
    let backwards = Vec::from_iter((0..700).rev().map(|sequence| void(client(1), sequence)));
    assert!(net.block(&backwards).skipped.is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_fence_voids_just_the_unused_sequences_below_it_and_says_which(
        rounds in prop::collection::vec((prop::collection::vec((0..3usize, distance(), any::<bool>()), 0..40), 0..2u64), 1..8)
    ) {
        let (mut net, mut used, mut floor) = (Net::newest(), BTreeSet::new(), 0u64);
        let id = |sequence| RequestId { sender: client(0), sequence: Sequence(sequence) };
        for (sends, steps) in rounds {
            let (start, step) = (floor, floor.next_multiple_of(FENCE_STEP));
            let at = step + steps * FENCE_STEP;
            for (base, distance, is_below) in sends {
                let base = [start, step, step + FENCE_STEP][base];
                let sequence = if is_below { base.saturating_sub(distance) } else { base + distance };
                if sequence != at && net.submit(void(client(0), sequence)).is_ok() {
                    prop_assert!(sequence >= start && used.insert(sequence));
                }
            }
            let entry = net.block(&[fence(at)]).entries.pop();
            prop_assert_eq!(entry.is_some(), used.insert(at));
            let Some(entry) = entry else { break };
            floor = (at..).find(|sequence| !used.contains(sequence)).unwrap();
            let next = Sequence(used.last().unwrap() + 1);
            prop_assert_eq!(net.ledger.sequences(client(0)).unwrap(), Some(Sequences { floor: Sequence(floor), next }));
            for sequence in used.iter().flat_map(|&used| used.saturating_sub(2)..used + 3) {
                let is_voided = (start..at).contains(&sequence) && !used.contains(&sequence);
                prop_assert_eq!(entry.fences(id(sequence)), is_voided);
                prop_assert!(!is_voided || Fenced::candidates(id(sequence)).any(|each| each == id(at)));
                prop_assert_eq!(net.ledger.is_used(id(sequence)).unwrap(), sequence < at || used.contains(&sequence));
            }
        }
    }
}
