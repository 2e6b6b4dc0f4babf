//! Retired keys forge the close that seats a newcomer.

use super::*;

/// All four founders leave. Their successors answer the roll call, and miss the close. In a second world the founders' keys
/// close the epoch otherwise, seat the same voting keys, and have the successors vote. A client has the true checkpoint.
#[test]
fn votes_in_a_forged_epoch_prove_nothing_under_the_true_checkpoint() -> Verdict {
    let at_the_roll_call = || {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        let successors = newcomers(&mut world, &[25; 4])?;
        (0..4).for_each(|id| world.leave(id));
        wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
        world.call_close();
        wait(&mut world, "they have made their keys", |world| world.coverage.count("Answered") >= 4)?;
        Verdict::Ok((world, successors))
    };
    let ((mut world, successors), (mut false_world, _)) = (at_the_roll_call()?, at_the_roll_call()?);
    world.lose_messages(Box::new(move |_, to, _| successors.contains(&to)));
    wait_for_epoch(&mut world, Epoch(2))?;

    let (sender, record) = std::sync::mpsc::channel();
    false_world.lose_messages(Box::new(move |_, _, message| {
        let commits =
            qc_in(message).filter(|qc| qc.vote_data.epoch == Epoch(2) && qc.vote_data.commits.is_some());
        commits.into_iter().for_each(|qc| sender.send(qc.clone()).expect("it is recorded"));
        false
    }));
    false_world.pay(Some(0));
    wait_for_epoch(&mut false_world, Epoch(2))?;
    settle(&mut false_world, None)?;

    let [truth, rival] = [&world, &false_world].map(|world| &world.history.latest_checkpoint().checkpoint);
    assert_eq!(truth.next, rival.next);
    assert_ne!(truth.ledger_head.log_root, rival.ledger_head.log_root);
    let qc = record.try_iter().last().expect("they have voted");
    assert!(qc.verify(&truth.next_committee().expect("it sits")).is_err(), "a false commit is proved");
    Ok(())
}

fn newcomer_misses_its_close() -> Verdict<(World, Committee, MachineId)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let newcomer = newcomers(&mut world, &[25])?[0];
    world.leave(0);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    wait(&mut world, "they have made their keys", |world| world.coverage.count("Answered") >= 4)?;
    world.lose_messages(Box::new(move |_, to, _| to == newcomer));
    wait_for_epoch(&mut world, Epoch(2))?;
    settle(&mut world, Some(1))?;
    assert_eq!(stakes(&world), [0, 25, 25, 25, 25]);
    [0, 1, newcomer].into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    world.heal_network();
    Ok((world, retired, newcomer))
}

/// A newcomer answers the roll call, and misses the close that seats it in the place of m0. It is needed, since m1 has died. As it
/// returns m0 shows it a rival, a moment after m2 and m3 have shown it the truth. They are no quorum of the old committee.
#[test]
#[epochal_known_bug::known_bug("T70", fails_with = "m4 met two certified checkpoints")]
fn a_rival_does_not_stop_a_newcomer_that_missed_the_close_which_seats_it() -> Verdict {
    for restarts in [false, true] {
        let (mut world, retired, newcomer) = newcomer_misses_its_close()?;
        world.start(newcomer)?;
        world.run_for(ms(500))?;
        world.slip(0, newcomer, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
        if restarts {
            world.partition(&[newcomer], true);
            world.run_for(seconds(5))?;
            world.crash(newcomer, Crash::PowerLoss);
            world.heal_network();
            world.start(newcomer)?;
        }
        let payment = world.pay(Some(2));
        world.run_until("a transfer is saved", seconds(30), |world| world.saved(payment).is_some())?;
        let status = world.status(newcomer).expect("running");
        assert!(!status.ready && status.trouble.is_some_and(|why| why.contains("two checkpoints")));
    }
    Ok(())
}

/// Only m2 shows it the truth. The node keys of m0 and m1 show it a rival, which seats it too.
#[test]
fn a_newcomer_that_is_shown_two_checkpoints_stops_rather_than_follow_the_forgers() -> Verdict {
    let (mut world, retired, newcomer) = newcomer_misses_its_close()?;
    let mut rival = world.history.latest_checkpoint().checkpoint.clone();
    rival.ledger_head.log_root = Hash::ZERO;
    let rival = forge(&world, &retired, rival);
    world.lose_messages(Box::new(move |from, to, _| to == newcomer && from == 3));
    world.start(newcomer)?;
    world.run_for(ms(500))?;
    (0..2).for_each(|id| world.slip(id, newcomer, Message::Checkpoints(vec![rival.clone()])));
    // The world reports any node that stops.
    let report = format!("{:?}", world.run_for(seconds(10)));
    assert!(report.contains("met two certified checkpoints"), "{report}");
    assert_eq!(world.status(newcomer).map(|status| status.epoch), Some(Epoch(1)));
    Ok(())
}
