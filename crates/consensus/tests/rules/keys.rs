use std::sync::Arc;

use epochal_consensus::{Keyring, Safety, SafetyError, Signed};
use epochal_protocol::*;

use crate::stage::{Stage, checkpoint, node_key, persist, resume, secret};

fn answer(stage: &mut Stage, seed: u64) -> VotingKey {
    stage.answer(seed, |_| ())
}

/// Records the checkpoint of `epoch`, which names `key`, and returns the keys left on the disk.
fn record(stage: &mut Stage, epoch: u64, key: VotingKey) -> Vec<VotingKey> {
    stage.close(epoch, key);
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

/// An operator's digest rules out the keyring's checkpoint, for that of `epoch` which names `key`. Returns the keys left.
fn overrule(stage: &mut Stage, epoch: u64, key: VotingKey) -> Vec<VotingKey> {
    let mut certified = checkpoint(epoch, key);
    certified.checkpoint.trusting_seconds += 1;
    let committee = Arc::new(certified.checkpoint.next_committee().unwrap());
    let pledge = Safety::overrule(certified, committee, node_key(0).public(), stage.disk.clone());
    stage.persist(pledge);
    assert_eq!(stage.disk.0.retired_keys().count(), 0);
    stage.disk.0.public_keys().collect()
}

#[test]
fn a_key_that_a_forged_checkpoint_has_retired_signs_nothing_and_is_given_back_by_a_digest() {
    let mut stage = Stage::new();
    let (fresh, forged) = (answer(&mut stage, 1), checkpoint(1, secret(9).public()));
    let committee = Arc::new(forged.checkpoint.next_committee().unwrap());
    stage.safety.begin_epoch(forged, committee);
    assert_eq!(stage.safety.time_out().err(), Some(SafetyError::NoKey));
    let pledge = stage.safety.save();
    stage.persist(pledge);
    stage.restart();
    assert_eq!(overrule(&mut stage, 1, fresh), [fresh]);
}

#[test]
fn a_digest_keeps_a_key_that_both_histories_seat_unless_it_has_voted_in_the_other() {
    let key = secret(0).public();
    for (has_voted, kept) in [(false, vec![key]), (true, vec![])] {
        let mut stage = Stage::new();
        if has_voted {
            let block = stage.first_block(1);
            stage.vote(block).unwrap();
        }
        assert_eq!(overrule(&mut stage, 0, key), kept);
    }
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
    let tree = std::mem::replace(&mut stage.block_tree, Stage::new().block_tree);
    record(&mut stage, 1, secret(0).public());
    assert_eq!(stage.safety.vote(&tree, tree.get(block).unwrap()), Err(SafetyError::OtherView));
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
    let [one, other] = sources.map(|entropy| Stage::new().answer(0, entropy));
    assert!(one.bls != other.bls && one.ed25519 != other.ed25519);
}

/// The node signs none of the checkpoints, so none is pinned.
#[test]
fn retired_keys_do_not_pile_up_without_limit_and_the_oldest_stays() {
    let (mut stage, mut sizes) = (Stage::new(), Vec::new());
    for epoch in 1..=300 {
        let certified = checkpoint(epoch, answer(&mut stage, epoch));
        let committee = Arc::new(certified.checkpoint.next_committee().unwrap());
        stage.safety.begin_epoch(certified, committee);
        let pledge = stage.safety.save();
        stage.persist(pledge);
        sizes.push(stage.disk.0.encode().len());
    }
    assert!(sizes[299] == sizes[280] && sizes[299] < 256 << 10, "{} bytes", sizes[299]);
    assert_eq!(stage.disk.0.retired_keys().next(), Some(secret(0).public()));
    assert_eq!(stage.disk.0.public_keys().count(), stage.disk.0.retired_keys().count() + 1);
}

/// A validator whose split key sits, in an epoch of this protocol version.
fn split_under(version: u32) -> Stage {
    let mut stage = Stage::new();
    let fresh = answer(&mut stage, 1);
    stage.close_into_version(1, fresh, version);
    stage
}

fn stored(stage: &Stage) -> VotingSecret {
    Keyring::decode(&stage.disk.0.encode()).unwrap().secrets().next().unwrap().clone()
}

#[test]
fn a_key_is_stored_as_the_release_before_stored_it_until_version_4() {
    let mut stage = split_under(3);
    stage.restart();
    let key = stored(&stage);
    assert!(!key.is_masked() && stage.disk.0.encode().starts_with(&codec::encode(&vec![key.other_half()])));

    stage.close_into_version(2, key.public(), 4);
    let proposal_seed = &key.seed()[32..];
    assert!(stage.disk.0.encode().windows(32).all(|bytes| bytes != proposal_seed));
    assert_eq!(stored(&stage).public(), key.public());
}

/// M1105.
#[test]
fn the_key_that_signs_a_report_is_stored_masked_under_any_version() {
    let Stage { safety, cosigner, disk, .. } = &mut split_under(3);
    let (rng, exchange) =
        (&mut rand::SeedableRng::seed_from_u64(2), |request: &_| cosigner.exchange(request));
    let (standby, ..) = safety.stand_down(rng, exchange, |pledge| persist(disk, pledge)).unwrap();
    let stored = Keyring::decode(&disk.0.encode()).unwrap();
    assert!(stored.secrets().map(|secret| (secret.public(), secret.is_masked())).eq([(standby.key(), true)]));
}

#[test]
fn a_masked_key_signs_only_once_its_cosigner_has_answered() {
    let mut stage = split_under(4);
    stage.safety = resume(stage.disk.0.checkpoint(), &stage.disk);
    assert!(stage.safety.seat().is_some() && stage.safety.prove_stand_in(node_key(9).public()).is_none());
    stage.settle();
    assert!(stage.safety.prove_stand_in(node_key(9).public()).is_some());
    assert!(stage.time_out().verify(&stage.committee).is_ok());
    assert!(stored(&stage).is_masked());
    assert!(stored(&stage).with_mask(&secret(1).mask()).is_none(), "a false mask is noticed");
}

#[test]
fn the_sitting_key_introduces_the_cosigner_with_both_of_its_halves() {
    let mut stage = split_under(4);
    let sitting = stored(&stage);
    stage.safety.answer(MemberId(0), true);
    let mut poll = || {
        stage.settle();
        stage.safety.poll_answer(&node_key(0), &mut rand::SeedableRng::seed_from_u64(2), |_| ())
    };
    let pledge = poll().or_else(poll).unwrap();
    let Signed::Answer(answer) = stage.persist(pledge) else { panic!("not an answer") };
    let endorsement = answer.endorsement().unwrap();
    assert_eq!(endorsement.introduction.map(|by| by.key), Some(sitting.public()));
    assert!(answer.proves_its_claim(NetworkId::ZERO));

    let offer = KeyOffer::Introduction(NetworkId::ZERO, MemberId(0), Epoch(2), endorsement.cosigner);
    let introduction = VotingSecret::from_seed(sitting.seed())
        .prove(offer, None)
        .map(|proof| Introduction { key: sitting.public(), proof });
    let forged = answer.operation().endorsed(Some(Endorsement { introduction, ..endorsement }));
    let forged = Request::sign(NetworkId::ZERO, &node_key(0), answer.id(), &forged).unwrap();
    assert!(!forged.proves_its_claim(NetworkId::ZERO), "the node's half is enough");
}
