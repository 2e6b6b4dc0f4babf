//! An epoch's first leader opens its term ahead: with its signature on the checkpoint or, as a newcomer, with none.

use std::sync::Arc;

use epochal_consensus::cosigning::Request;
use epochal_consensus::{BlockTree, SafetyError, Signed};
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Header, Stake};

use crate::stage::{Stage, checkpoint, node_key, secret};

/// A validator that has signed a checkpoint by which it leads the first view, under this protocol version.
fn closing(version: u32) -> (Stage, CertifiedCheckpoint) {
    let mut stage = Stage::new();
    let mut close = checkpoint(1, stage.answer(1, |_| ()));
    (close.checkpoint.next_version, close.checkpoint.next[0].stake) = (version, Stake(1 << 40));
    stage.safety.sign_checkpoint(&close.checkpoint).unwrap();
    assert!(matches!(stage.settle()[..], [Signed::Checkpoint { .. }]));
    (stage, close)
}

/// Enters the next epoch in memory alone, and returns a first block for it.
fn enter(stage: &mut Stage, close: &CertifiedCheckpoint) -> Header {
    stage.committee = Arc::new(close.checkpoint.next_committee().unwrap());
    stage.block_tree = BlockTree::new(close.checkpoint.root(), close.checkpoint.ledger_head);
    stage.safety.begin_epoch(close.clone(), stage.committee.clone());
    stage.header(1, stage.block_tree.root(), &stage.root())
}

/// Proposes a block, and returns whether it is released without a write to either disk.
fn is_released_at_once(stage: &mut Stage, header: Header) -> bool {
    stage.safety.propose(header).unwrap();
    let [fence @ Request::Fence(_)] = &stage.safety.take_requests()[..] else { return false };
    let Ok(answer) = stage.cosigner.exchange(fence);
    matches!(stage.safety.on_cosigned(answer).unwrap().released[..], [Signed::Proposal(_)])
}

#[test]
fn the_first_proposal_of_an_epoch_waits_for_no_disk() {
    let at_once = [3, 4].map(|version| {
        let (mut stage, close) = closing(version);
        let first = enter(&mut stage, &close);
        is_released_at_once(&mut stage, first)
    });
    assert_eq!(at_once, [false, true]);
}

#[test]
fn a_leader_that_restarts_after_signing_the_checkpoint_gives_up_the_first_view() {
    for (has_recorded_epoch, has_voted) in [(false, false), (true, false), (true, true)] {
        let (mut stage, close) = closing(4);
        let first = enter(&mut stage, &close);
        assert!(is_released_at_once(&mut stage, first));
        if has_recorded_epoch {
            let pledge = stage.safety.save();
            stage.persist(pledge);
        }
        if has_voted {
            let block = stage.first_block(1);
            stage.vote(block).unwrap();
        }
        stage.restart();
        let rival = if has_recorded_epoch {
            stage.header(1, stage.block_tree.root(), &stage.root())
        } else {
            stage.safety.sign_checkpoint(&close.checkpoint).unwrap();
            stage.settle();
            enter(&mut stage, &close)
        };
        assert_eq!(stage.safety.propose(rival), Err(SafetyError::AlreadySigned));
        assert!(stage.safety.has_lost_term());
    }
}

/// A node with no seat that has seen a close by which it leads the first view, and has opened that term.
fn newcomer() -> (Stage, CertifiedCheckpoint) {
    let mut stage = Stage::new();
    let mut unseating = checkpoint(1, secret(9).public());
    unseating.checkpoint.next[0].node_key = node_key(9).public();
    enter(&mut stage, &unseating);
    let mut close = checkpoint(2, stage.answer(1, |_| ()));
    (close.checkpoint.next_version, close.checkpoint.next[0].stake) = (5, Stake(1 << 40));
    let under_version_4 = Checkpoint { next_version: 4, ..close.checkpoint.clone() };
    assert_eq!(stage.safety.open_first_term(&under_version_4), Err(SafetyError::NoKey));
    stage.safety.open_first_term(&close.checkpoint).unwrap();
    assert!(stage.settle().is_empty());
    (stage, close)
}

#[test]
fn a_newcomers_first_proposal_waits_for_no_disk_and_it_has_signed_no_checkpoint() {
    let (mut stage, close) = newcomer();
    assert_eq!((stage.safety.signed_checkpoint(), stage.disk.1.signed_checkpoint()), (None, None));
    assert_eq!(stage.safety.open_first_term(&close.checkpoint), Err(SafetyError::AlreadySigned));
    let first = enter(&mut stage, &close);
    assert!(is_released_at_once(&mut stage, first));
    let block = stage.first_block(1);
    stage.vote(block).unwrap();
}

#[test]
fn a_newcomer_that_restarts_after_opening_its_term_gives_up_the_first_view_and_still_votes() {
    #[derive(PartialEq)]
    enum Disk {
        FromBeforeTheTerm,
        WithTheTerm,
        InTheNextEpoch,
    }
    for disk in [Disk::FromBeforeTheTerm, Disk::WithTheTerm, Disk::InTheNextEpoch] {
        let (mut stage, close) = newcomer();
        let first = enter(&mut stage, &close);
        assert!(is_released_at_once(&mut stage, first));
        match disk {
            Disk::FromBeforeTheTerm => stage.disk.1 = Stage::new().disk.1,
            Disk::WithTheTerm => {}
            Disk::InTheNextEpoch => {
                let pledge = stage.safety.save();
                stage.persist(pledge);
            }
        }
        stage.restart();
        let rival = if disk == Disk::InTheNextEpoch {
            stage.header(1, stage.block_tree.root(), &stage.root())
        } else {
            assert_eq!(stage.safety.open_first_term(&close.checkpoint), Err(SafetyError::AlreadySigned));
            enter(&mut stage, &close)
        };
        assert_eq!(stage.safety.propose(rival), Err(SafetyError::AlreadySigned));
        assert!(stage.safety.has_lost_term());
        let block = stage.first_block(1);
        stage.vote(block).unwrap();
    }
}

#[test]
fn a_node_that_holds_a_seats_key_opens_no_term_without_signing() {
    let mut stage = Stage::new();
    let mut close = checkpoint(1, stage.answer(1, |_| ()));
    (close.checkpoint.next_version, close.checkpoint.next[0].stake) = (5, Stake(1 << 40));
    stage.safety.set_node_key(node_key(9).public());
    assert_eq!(stage.safety.open_first_term(&close.checkpoint), Err(SafetyError::AlreadySigned));
    stage.safety.set_node_key(node_key(0).public());
    stage.safety.sign_checkpoint(&close.checkpoint).unwrap();
}
