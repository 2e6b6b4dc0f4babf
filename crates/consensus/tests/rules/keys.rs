use std::sync::Arc;

use epochal_consensus::{SafetyError, Signed};
use epochal_protocol::*;
use rand::SeedableRng;

use crate::stage::{Stage, checkpoint, node_key, secret};

fn answer(stage: &mut Stage, seed: u64) -> VotingKey {
    let (pledge, _) =
        stage.safety.answer(MemberId(0), &node_key(0), &mut SeededRng::seed_from_u64(seed), |_| ());
    let Signed::Answer(answer) = stage.persist(pledge) else { panic!("not an answer") };
    let Operation::Answer { key, .. } = answer.operation() else { panic!("not an answer") };
    key
}

/// Records the checkpoint of `epoch`, which names `key`, and returns the keys left on the disk.
fn record(stage: &mut Stage, epoch: u64, key: VotingKey) -> Vec<VotingKey> {
    let certified = checkpoint(epoch, key);
    let committee = Arc::new(certified.checkpoint.next_committee().unwrap());
    stage.safety.begin_epoch(certified, committee);
    let pledge = stage.safety.save();
    stage.persist(pledge);
    stage.disk.0.public_keys().collect()
}

#[test]
fn a_checkpoint_that_names_the_new_key_erases_the_old() {
    let mut stage = Stage::new();
    let fresh = answer(&mut stage, 1);
    let holds_old = |stage: &Stage| stage.disk.0.encode().windows(64).any(|bytes| bytes == secret(0).seed());
    assert!(holds_old(&stage));
    assert_eq!(record(&mut stage, 1, fresh), [fresh]);
    assert!(!holds_old(&stage));
}

#[test]
fn a_checkpoint_that_missed_the_answer_keeps_the_old_key_and_erases_the_offered_one() {
    for epoch in [1, 3] {
        let mut stage = Stage::new();
        answer(&mut stage, 1);
        assert_eq!(record(&mut stage, epoch, secret(0).public()), [secret(0).public()]);
    }
}

#[test]
fn a_validator_that_has_lost_its_seat_keeps_no_key() {
    let mut stage = Stage::new();
    answer(&mut stage, 1);
    assert_eq!(record(&mut stage, 1, secret(9).public()), []);
    assert_eq!(stage.safety.time_out().err(), Some(SafetyError::NoKey));
}

#[test]
fn a_restart_keeps_the_offered_key_and_gives_the_same_answer() {
    let mut stage = Stage::new();
    let offered = answer(&mut stage, 1);
    stage.restart();
    assert_eq!(answer(&mut stage, 2), offered);
    assert_eq!(record(&mut stage, 1, offered), [offered]);
}

#[test]
fn a_key_that_serves_on_signs_nothing_for_the_epoch_before() {
    let mut stage = Stage::new();
    let block = stage.first_block(1);
    record(&mut stage, 1, secret(0).public());
    assert_eq!(stage.vote(block), Err(SafetyError::OtherView));
    let rival = checkpoint(1, secret(9).public()).checkpoint;
    assert_eq!(stage.safety.sign_checkpoint(&rival).err(), Some(SafetyError::OtherView));
}

#[test]
fn a_keyring_older_than_its_record_is_not_used() {
    let mut stage = Stage::new();
    let old = stage.disk.0.clone();
    record(&mut stage, 1, secret(0).public());
    stage.disk.0 = old;
    stage.restart();
    assert_eq!(stage.safety.seat(), None);
}

#[test]
fn a_key_is_not_used_under_a_rival_of_the_checkpoint_that_it_was_kept_with() {
    let mut stage = Stage::new();
    let mut rival = stage.genesis.clone();
    rival.checkpoint.ledger_head.time = Time(1);
    stage.restart_under(&rival);
    assert_eq!(stage.safety.seat(), None);
}

#[test]
fn whoever_knows_the_generators_state_does_not_know_the_voting_key() {
    let sources: [Entropy; 2] = [|bytes| bytes.fill(1), |bytes| bytes.fill(2)];
    let [one, other] = sources.map(|entropy| {
        let rng = &mut SeededRng::seed_from_u64(0);
        Stage::new().safety.answer(MemberId(0), &node_key(0), rng, entropy).1.unwrap()
    });
    assert!(one.bls != other.bls && one.ed25519 != other.ed25519);
}
