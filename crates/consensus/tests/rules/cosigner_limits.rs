//! What a cosigner's answers prove, and how many halves it comes to hold.

use std::sync::Arc;

use crate::stage::{Stage, checkpoint, resume, secret};

/// The node answers every roll call, is never seated, and pins no checkpoint.
#[test]
fn a_joiner_that_waits_through_hundreds_of_roll_calls_can_still_answer() {
    let mut stage = Stage::new();
    for epoch in 1..=530 {
        stage.answer(epoch, |_| ());
        let unseated = checkpoint(epoch, secret(9).public());
        let committee = Arc::new(unseated.checkpoint.next_committee().unwrap());
        stage.safety.begin_epoch(unseated, committee);
    }
    let offered = stage.answer(0, |_| ());
    let Ok(answer) = stage.cosigner.exchange(&epochal_consensus::cosigning::Request::Read);
    let epochal_consensus::cosigning::Reply::Held { halves, .. } = answer.reply else { panic!("{answer:?}") };
    let kept = Vec::from_iter(stage.disk.0.public_keys());
    assert!(kept.contains(&offered) && kept.contains(&secret(0).public()));
    assert_eq!(Vec::from_iter(halves.iter().map(|half| half.key)), kept);
}

/// Whoever has the link's keys from a snapshot of the node's memory can send that snapshot an answer that it has seen.
#[test]
fn an_old_answer_does_not_tell_a_resumed_node_that_its_record_is_the_latest() {
    let mut stage = Stage::new();
    stage.time_out();
    stage.safety.check_record();
    let Ok(old) = stage.cosigner.exchange(&stage.safety.take_requests()[0]);
    assert!(stage.safety.on_cosigned(old.clone()).unwrap().is_checked);

    let successor = resume(&stage.genesis, &stage.disk);
    let mut snapshot = std::mem::replace(&mut stage.safety, successor);
    stage.settle();
    snapshot.check_record();
    let Ok(fresh) = stage.cosigner.exchange(&snapshot.take_requests()[0]);
    assert_ne!(fresh.reply, old.reply);
    let is_checked = snapshot.on_cosigned(old).is_some_and(|progress| progress.is_checked);
    assert!(!is_checked, "an old answer passed the check");
}

/// The thief knows the latest checkpoint, and reaches the bank's cosigner.
#[test]
fn a_home_whose_keys_have_retired_signs_nothing_even_with_its_cosigner() {
    let mut stage = Stage::new();
    let stolen = stage.disk.clone();
    let seated = stage.answer(1, |_| ());
    stage.close(1, seated);
    stage.disk = stolen;
    stage.restart_under(&checkpoint(1, seated));
    assert_eq!(stage.safety.time_out(), Err(epochal_consensus::SafetyError::NoKey));
}
