use epochal_consensus::SafetyError;
use epochal_protocol::*;

use crate::stage::{Stage, secret};

/// A certified `last` block of view 1, which takes the validator into view 2.
fn end_first_term(stage: &mut Stage) -> (BlockRef, Verified<Qc>) {
    let first = stage.first_block(1);
    let qc = stage.seen_qc(first);
    let header = Header { last: true, ..stage.header(1, first, &qc) };
    let last = stage.execute(header);
    (last, stage.seen_qc(last))
}

fn convict(stage: &Stage, vote_data_list: [VoteData; 2]) -> bool {
    let votes = vote_data_list
        .map(|vote_data| Vote { vote_data, share: secret(0).share(&vote_data.message(&stage.committee)) });
    let evidence = Evidence {
        key: secret(0).public(),
        equivocation: Equivocation::TwoVotes(Box::new(votes), stage.committee.checkpoint()),
    };
    evidence.verify(stage.committee.network()).is_ok()
}

#[test]
fn only_a_certified_and_executed_block_is_confirmed() {
    let mut stage = Stage::new();
    let header = stage.header(1, stage.block_tree.root(), &stage.root());
    let block = stage.insert(header);
    stage.vote(block).unwrap();
    assert!(stage.confirm().is_err(), "the checkpoint's is the only QC");
    let qc = stage.seen_qc(block);
    assert_eq!(stage.confirm(), Err(SafetyError::NotExecuted));
    let ledger_head = LedgerHead { position: Position(77), ..stage.genesis.checkpoint.ledger_head };
    stage.block_tree.executed(block, ledger_head);
    stage.block(1, block, &qc);
    assert_eq!(
        stage.confirm(),
        Ok(VoteData { commits: Some(Commit { block, ledger_head }), ..qc.vote_data })
    );
}

#[test]
fn no_confirmation_after_a_timeout_in_the_blocks_view_even_across_a_restart() {
    let mut stage = Stage::new();
    stage.time_out();
    stage.restart();
    let block = stage.first_block(1);
    let qc = stage.seen_qc(block);
    assert_eq!(stage.confirm(), Err(SafetyError::TimedOut));
    stage.see_tc(1, Rank::default(), &qc);
    assert_eq!(stage.confirm(), Err(SafetyError::TimedOut), "a new view does not lift it");
    let later = stage.block(2, block, &qc);
    stage.seen_qc(later);
    assert!(stage.confirm().is_ok());
}

/// The record keeps only the last timeout, so the one in view 1 is forgotten.
#[test]
fn no_confirmation_after_a_timeout_in_a_later_view() {
    let mut stage = Stage::new();
    stage.time_out();
    stage.see_tc(1, Rank::default(), &stage.root());
    stage.time_out();
    let block = stage.first_block(1);
    stage.seen_qc(block);
    assert_eq!(stage.confirm(), Err(SafetyError::TimedOut));
}

#[test]
fn a_last_block_is_confirmed_from_the_next_view_and_the_vote_there_still_binds() {
    let mut stage = Stage::new();
    let (last, qc) = end_first_term(&mut stage);
    let [next, rival] = [(); 2].map(|()| stage.block(2, last, &qc));
    stage.vote(next).unwrap();
    let confirmation = stage.confirm().unwrap();
    assert_eq!((confirmation.view, confirmation.block, confirmation.last), (View(1), last, true));
    stage.restart();
    assert_eq!(stage.vote(rival), Err(SafetyError::ForsakesLastVote));
}

#[test]
fn a_timeout_reports_the_confirmed_qc_even_across_a_restart() {
    let mut stage = Stage::new();
    let block = stage.first_block(1);
    let qc = stage.seen_qc(block);
    stage.confirm().unwrap();
    stage.restart();
    assert_eq!(stage.time_out().high, qc.rank());
}

/// It takes a third of the stake to certify two rivals, but not even they may frame an honest validator.
#[test]
fn one_confirmation_for_a_rank_even_across_a_restart() {
    let mut stage = Stage::new();
    let (block, rival) = (stage.first_block(1), stage.first_block(1));
    stage.seen_qc(block);
    stage.confirm().unwrap();
    stage.seen_qc(rival);
    assert_eq!(stage.confirm(), Err(SafetyError::AlreadySigned));
    stage.restart();
    assert_eq!(stage.confirm(), Err(SafetyError::AlreadySigned));
}

#[test]
fn confirming_the_rival_of_a_vote_is_no_offence_but_confirming_both_is() {
    let mut stage = Stage::new();
    let (block, rival) = (stage.first_block(1), stage.first_block(1));
    let vote = stage.vote(block).unwrap();
    stage.seen_qc(rival);
    let confirmation = stage.confirm().unwrap();
    assert!(!convict(&stage, [vote, confirmation]) && !convict(&stage, [confirmation, vote]));
    let commits = confirmation.commits.map(|commit| Commit { block, ..commit });
    assert!(convict(&stage, [confirmation, VoteData { commits, ..vote }]));
}

#[test]
fn a_quorum_of_confirmations_commits_its_block_and_stands_for_its_qc() {
    let (mut confirmer, mut stage) = (Stage::new(), Stage::new());
    let (last, _) = end_first_term(&mut confirmer);
    let vote_data = confirmer.confirm().unwrap();
    let commit_qc = confirmer.certify(vote_data);
    confirmer.safety.observe_qc(&commit_qc);
    assert_eq!(confirmer.safety.committed_height(), last.height, "though it outranks nothing");

    let next = confirmer.block(2, last, &commit_qc);
    stage.block_tree = confirmer.block_tree;
    stage.safety.observe_qc(&commit_qc);
    assert!(stage.vote(next).is_ok());
}

#[test]
fn a_block_in_flight_gets_its_vote_after_a_window_of_full_blocks_has_committed() {
    let mut stage = Stage::new();
    let justified = stage.first_block(1);
    let qc = stage.seen_qc(justified);
    let mut blocks = vec![justified];
    for parent in 0..16 {
        let payload_len = limits::MAX_PAYLOAD_BYTES as u32;
        let header = Header { payload_len, ..stage.header(1, blocks[parent], &qc) };
        blocks.push(stage.execute(header));
    }
    stage.block_tree.commit(blocks[15], stage.block_tree.ledger_head(blocks[15]).unwrap());
    assert_eq!(stage.vote(blocks[16]).unwrap().commits.map(|commit| commit.block), Some(justified));
}

/// Anyone can put another QC on the same votes into a header, or bytes that are no signature at all.
#[test]
fn a_block_with_another_signature_on_its_justify_is_the_same_block_and_no_offence() {
    let mut stage = Stage::new();
    let first = stage.first_block(1);
    let qc = stage.seen_qc(first);
    let proposal = Proposal::sign(stage.committee.network(), stage.header(1, first, &qc), &secret(0));
    let convicts = |change: fn(&mut Header)| {
        let mut header = proposal.header.clone();
        change(&mut header);
        let both =
            Box::new([proposal.clone(), Proposal::sign(stage.committee.network(), header, &secret(0))]);
        let evidence = Evidence { key: secret(0).public(), equivocation: Equivocation::TwoBlocks(both) };
        evidence.verify(stage.committee.network()).is_ok()
    };
    assert!(!convicts(|header| header.justify.quorum = QuorumSignature::NONE));
    assert!(convicts(|header| header.justify.vote_data.last = true));
    assert!(convicts(|header| header.confirm = true));
}
