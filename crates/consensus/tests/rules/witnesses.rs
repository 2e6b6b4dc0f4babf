//! Which keys a validator that stands down may list as erased.

use epochal_consensus::cosigning::InMemory;
use epochal_consensus::{Keyring, SigningRecord};
use epochal_protocol::{SeededRng, VotingKey};
use rand::SeedableRng;

use crate::stage::{Stage, persist, resume};

type Disk = (Keyring, SigningRecord);

/// Gives the listed keys, or `None` if it `is_killed` once its own half is erased.
fn stand_down(disk: &mut Disk, cosigner: &mut InMemory, is_killed: bool) -> Option<Vec<VotingKey>> {
    let outcome = resume(disk.0.checkpoint(), disk).stand_down(
        &mut SeededRng::seed_from_u64(100 + u64::from(is_killed)),
        |request| cosigner.exchange(request).map_err(drop),
        |pledge| {
            let Ok(signed) = persist(disk, pledge);
            if is_killed && disk.0.standby().is_some() { Err(()) } else { Ok(signed) }
        },
    );
    outcome.ok().map(|(standby, ..)| standby.erased().to_vec())
}

/// A validator with a split key, and a copy of it that was killed between its two erasures.
fn cut_short() -> (Stage, Disk, VotingKey) {
    let mut stage = Stage::new();
    let key = stage.answer(1, |_| ());
    stage.close(1, key);
    let mut copy = stage.disk.clone();
    assert_eq!(stand_down(&mut copy, &mut stage.cosigner, true), None);
    (stage, copy, key)
}

#[test]
fn a_report_that_was_only_cut_short_is_a_witness_however_often_it_is_repeated() {
    let (mut stage, mut copy, key) = cut_short();
    for _ in 0..3 {
        assert_eq!(stand_down(&mut copy, &mut stage.cosigner, false), Some(vec![key]));
    }
}

#[test]
fn a_report_that_was_cut_short_is_no_witness_once_another_copy_has_voted_in_a_later_epoch() {
    let (mut stage, mut copy, _) = cut_short();
    stage.restart();
    let next = stage.answer(2, |_| ());
    stage.close(2, next);
    stage.time_out();
    for _ in 0..2 {
        assert_eq!(stand_down(&mut copy, &mut stage.cosigner, false), Some(vec![]));
    }
}

#[test]
fn a_report_that_was_cut_short_is_no_witness_with_another_cosigner() {
    let (mut stage, mut copy, _) = cut_short();
    stage.restart();
    let block = stage.first_block(1);
    stage.vote(block).unwrap();
    assert_eq!(stand_down(&mut copy, &mut InMemory::new(Default::default()), false), Some(vec![]));
}

#[test]
fn a_key_from_before_there_were_cosigners_makes_no_witness() {
    let mut stage = Stage::new();
    assert_eq!(stand_down(&mut stage.disk, &mut stage.cosigner, false), Some(vec![]));
}
