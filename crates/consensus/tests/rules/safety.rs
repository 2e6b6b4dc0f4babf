use epochal_consensus::{Pledge, SafetyError, Signed};
use epochal_protocol::*;

use crate::stage::{Stage, checkpoint, secret};

#[test]
fn no_vote_outside_the_current_view() {
    let mut stage = Stage::new();
    let (now, later) = (stage.first_block(1), stage.first_block(2));
    assert_eq!(stage.vote(later), Err(SafetyError::OtherView));
    stage.see_tc(1, Rank::default(), &stage.root());
    assert_eq!(stage.vote(now), Err(SafetyError::OtherView));
    assert!(stage.vote(later).is_ok());
}

#[test]
fn no_vote_after_a_timeout_even_across_a_restart() {
    let mut stage = Stage::new();
    let block = stage.first_block(1);
    stage.time_out();
    assert_eq!(stage.vote(block), Err(SafetyError::TimedOut));
    stage.restart();
    assert_eq!(stage.vote(block), Err(SafetyError::TimedOut));
}

#[test]
fn no_vote_off_the_branch_of_the_last_even_across_a_restart() {
    let mut stage = Stage::new();
    let (block, rival, root) = (stage.first_block(1), stage.first_block(1), stage.root());
    let (child, rivals_child) = (stage.block(1, block, &root), stage.block(1, rival, &root));
    stage.vote(block).unwrap();
    stage.restart();
    for refused in [block, rival, rivals_child] {
        assert_eq!(stage.vote(refused), Err(SafetyError::ForsakesLastVote));
    }
    assert!(stage.vote(child).is_ok());
}

#[test]
fn a_vote_leaves_the_branch_of_the_last_only_on_a_justify_that_is_as_high() {
    for (version, refusal) in [(4, Some(SafetyError::ForsakesLastVote)), (5, None)] {
        let mut stage = Stage::under_version(version);
        let first = stage.first_block(1);
        let low = stage.seen_qc(first);
        let [block, rival] = [(); 2].map(|()| stage.block(1, first, &low));
        stage.vote(block).unwrap();
        let on_low = stage.block(1, rival, &low);
        assert_eq!(stage.vote(on_low), Err(SafetyError::ForsakesLastVote));
        let as_high = stage.seen_qc(rival);
        let on_high = stage.block(1, rival, &as_high);
        assert_eq!(stage.vote(on_high).err(), refusal);
    }
}

#[test]
fn no_vote_after_the_last_block_of_a_term() {
    let mut stage = Stage::new();
    let first = stage.first_block(1);
    let qc = stage.seen_qc(first);
    let header = Header { last: true, ..stage.header(1, first, &qc) };
    let last = stage.insert(header);
    let beyond = stage.block(1, last, &qc);
    stage.vote(last).unwrap();
    assert_eq!(stage.vote(beyond), Err(SafetyError::ForsakesLastVote));
}

#[test]
fn no_vote_on_a_justify_that_is_unverified_or_certifies_no_ancestor() {
    let mut stage = Stage::new();
    let (block, rival) = (stage.first_block(1), stage.first_block(1));
    let qc = stage.qc(block);
    let (child, stray) = (stage.block(1, block, &qc), stage.block(1, rival, &qc));
    assert_eq!(stage.vote(child), Err(SafetyError::StrayJustify));
    stage.safety.observe_qc(&qc);
    assert_eq!(stage.vote(stray), Err(SafetyError::StrayJustify));
    assert!(stage.vote(child).is_ok());
}

#[test]
fn a_view_may_not_start_below_what_its_tc_reports() {
    let mut stage = Stage::new();
    let certified = stage.first_block(1);
    let qc = stage.qc(certified);
    stage.see_tc(1, qc.rank(), &qc);
    let low = stage.first_block(2);
    let (on_low, proper) = (stage.block(2, low, &stage.root()), stage.block(2, certified, &qc));
    assert_eq!(stage.vote(low), Err(SafetyError::ImproperStart));
    assert_eq!(stage.vote(on_low), Err(SafetyError::ImproperStart));
    assert!(stage.vote(proper).is_ok());
}

#[test]
fn a_higher_block_of_an_earlier_view_does_not_outrank_what_the_tc_reports() {
    let mut stage = Stage::new();
    let first = stage.first_block(1);
    let higher = stage.block(1, first, &stage.root());
    let earlier_qc = stage.seen_qc(higher);
    let later = stage.first_block(2);
    let later_qc = stage.qc(later);
    stage.see_tc(2, later_qc.rank(), &later_qc);
    let block = stage.block(3, higher, &earlier_qc);
    assert_eq!(stage.vote(block), Err(SafetyError::ImproperStart));
}

#[test]
fn a_qc_that_no_timeout_reports_does_not_bind_the_next_leader() {
    let mut stage = Stage::new();
    let certified = stage.first_block(1);
    stage.see_tc(1, Rank::default(), &stage.qc(certified));
    let block = stage.first_block(2);
    assert!(stage.vote(block).is_ok());
}

#[test]
fn a_tc_opens_only_the_view_after_its_own() {
    let mut stage = Stage::new();
    stage.see_tc(1, Rank::default(), &stage.root());
    let certified = stage.first_block(2);
    let qc = stage.qc(certified);
    stage.see_tc(2, qc.rank(), &qc);
    stage.see_tc(1, Rank::default(), &stage.root());
    let low = stage.first_block(3);
    assert_eq!(stage.vote(low), Err(SafetyError::ImproperStart));
}

#[test]
fn a_views_first_block_may_not_adopt_an_uncertified_one() {
    let mut stage = Stage::new();
    let orphan = stage.first_block(1);
    stage.see_tc(1, Rank::default(), &stage.root());
    let block = stage.block(2, orphan, &stage.root());
    assert_eq!(stage.vote(block), Err(SafetyError::ImproperStart));
}

#[test]
fn without_a_tc_a_view_starts_only_on_the_last_block_of_the_one_before() {
    let mut stage = Stage::new();
    let first = stage.first_block(1);
    let first_qc = stage.seen_qc(first);
    assert_eq!(stage.safety.view(), View(1));
    let header = Header { last: true, ..stage.header(1, first, &first_qc) };
    let last = stage.insert(header);
    let last_qc = stage.seen_qc(last);
    let (on_checkpoint, on_first) = (stage.first_block(2), stage.block(2, first, &first_qc));
    assert_eq!(stage.vote(on_checkpoint), Err(SafetyError::ImproperStart));
    assert_eq!(stage.vote(on_first), Err(SafetyError::ImproperStart));
    let proper = stage.block(2, last, &last_qc);
    assert_eq!(stage.vote(proper).unwrap().commits, None, "a justify of another view commits nothing");
}

#[test]
fn a_vote_commits_the_justified_block_and_only_once_that_is_executed() {
    let mut stage = Stage::new();
    let header = stage.header(1, stage.block_tree.root(), &stage.root());
    let first = stage.insert(header);
    let second = stage.block(1, first, &stage.root());
    let qc = stage.seen_qc(first);
    let third = stage.block(1, second, &qc);
    assert_eq!(stage.vote(third), Err(SafetyError::NotExecuted));
    let ledger_head = LedgerHead { position: Position(77), ..stage.genesis.checkpoint.ledger_head };
    stage.block_tree.executed(first, ledger_head);
    assert_eq!(stage.vote(third).unwrap().commits, Some(Commit { block: first, ledger_head }));
}

#[test]
fn a_timeout_reports_the_justify_of_every_vote_even_across_a_restart() {
    let mut stage = Stage::new();
    stage.see_tc(4, Rank::default(), &stage.root());
    let first = stage.first_block(5);
    let qc = stage.seen_qc(first);
    let second = stage.block(5, first, &qc);
    stage.vote(second).unwrap();
    stage.restart();
    let timeout = stage.time_out();
    assert_eq!((timeout.view, timeout.high), (View(5), qc.rank()));
    stage.seen_qc(second);
    assert_eq!(stage.time_out(), timeout);
}

#[test]
fn one_block_for_a_height_and_one_checkpoint_for_an_epoch_even_across_a_restart() {
    let mut stage = Stage::new();
    let [header, rival_header] = [(); 2].map(|()| stage.header(1, stage.block_tree.root(), &stage.root()));
    let [close, rival_close] = [0, 9].map(|key| checkpoint(1, secret(key).public()).checkpoint);
    stage.safety.propose(header).and(stage.safety.sign_checkpoint(&close)).unwrap();
    assert_eq!(stage.settle().len(), 2);
    stage.restart();
    assert_eq!(stage.safety.propose(rival_header).err(), Some(SafetyError::AlreadySigned));
    assert_eq!(stage.safety.sign_checkpoint(&rival_close).err(), Some(SafetyError::AlreadySigned));
    assert!(stage.safety.sign_checkpoint(&close).is_ok());
}

#[test]
fn blocks_that_followed_the_recorded_one_have_no_rivals_after_a_restart() {
    let mut stage = Stage::new();
    let first = stage.header(1, stage.block_tree.root(), &stage.root());
    let [second, rival] = [(); 2].map(|()| stage.header(1, first.reference(), &stage.root()));
    stage.safety.propose(first).unwrap();
    assert!(matches!(stage.settle()[..], [Signed::Proposal(_)]));
    stage.safety.propose(second).unwrap();
    assert!(matches!(stage.settle()[..], [Signed::Proposal(_)]));
    assert_eq!(stage.safety.propose(rival.clone()), Err(SafetyError::AlreadySigned));

    stage.restart();
    assert_eq!(stage.safety.propose(rival), Err(SafetyError::AlreadySigned));
    assert!(stage.safety.has_lost_term());
}

#[test]
fn later_proposals_wait_for_the_first_ones_record_and_then_go_to_the_cosigner_together() {
    let mut stage = Stage::new();
    let mut parent = stage.block_tree.root();
    for _ in 0..3 {
        let header = stage.header(1, parent, &stage.root());
        parent = header.reference();
        stage.safety.propose(header).unwrap();
    }
    let pledge = stage.safety.take_pledge().unwrap();
    let ask = |stage: &mut Stage| {
        let answers = stage.safety.take_requests().into_iter().flat_map(|it| stage.cosigner.exchange(&it));
        Vec::from_iter(answers.map(|answer| stage.safety.on_cosigned(answer).unwrap().released.len()))
    };
    assert_eq!(ask(&mut stage), [0], "only the save is sent, and the node's own disk lacks it");
    assert_eq!(ask(&mut stage), []);
    let Signed::Recorded(recorded) = stage.persist(pledge) else { panic!("no proof of the write") };
    assert_eq!(stage.safety.on_recorded(recorded).released.len(), 1);
    assert_eq!(ask(&mut stage), [1, 1]);
}

#[test]
fn a_proposal_that_waits_for_its_term_is_not_released_once_the_view_has_ended() {
    let mut stage = Stage::new();
    let first = stage.header(1, stage.block_tree.root(), &stage.root());
    let second = stage.header(1, first.reference(), &stage.root());
    stage.safety.propose(first).and(stage.safety.propose(second)).unwrap();
    stage.see_tc(1, stage.root().rank(), &stage.root());
    assert_eq!(stage.settle().len(), 1);
}

#[test]
fn no_signature_leaves_unless_the_record_is_saved() {
    let mut stage = Stage::new();
    stage.safety.time_out().unwrap();
    let pledge = stage.safety.take_pledge().unwrap();
    assert!(Pledge::persist(vec![pledge], |_, _| Err("the disk is full")).is_err());
    let Ok(answer) = stage.cosigner.exchange(&stage.safety.take_requests()[0]);
    assert!(stage.safety.on_cosigned(answer).unwrap().released.is_empty());
}
