//! A retired voting key is erased once the checkpoint that retired it is pinned, and no sooner.

use super::*;

/// One message must not cost a key, even if its checkpoint names the very ledger head that the validator has, so that there
/// is nothing to catch up with. Nor may time, since all the peers that it knows may be forgers.
#[test]
fn a_checkpoint_that_was_only_heard_erases_no_key_that_the_ledger_has_not_retired() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let genesis = world.history.latest_checkpoint().clone();
    let retired = genesis.checkpoint.next_committee().expect("it sits");
    settle(&mut world, Some(STAYER))?;
    world.run_for(seconds(1))?;
    world.crash(STAYER, Crash::Kill);
    hand_over(&mut world)?;

    for names_its_head in [true, false] {
        let [data, keys] = world.disks(STAYER).map(|disk| Arc::new(disk.copy(0)));
        let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
        let mut rival = rival_without_the_stayer(&world, &retired).checkpoint.clone();
        if names_its_head {
            rival.ledger_head = recovered.state.as_ref().expect("it has a ledger").ledger.tip().ledger_head;
        }
        let trust = Trust::new(genesis.clone()).expect("it sits");
        let mut stayer = Stayer::start(&world, trust, recovered).expect("it starts");
        let message = Message::Checkpoints(vec![forge(&world, &retired, rival)]);
        let from = world.founders_keys()[0].0.public();
        stayer.replica.handle(stayer.now, Event::Message { from, message });
        stayer.run_for(seconds(if names_its_head { 4 } else { 600 }));
        assert_eq!((stayer.replica.status().epoch, stayer.keys), (Epoch(2), 1));
    }
    Ok(())
}

/// The audit looks at the disk behind every signature.
#[test]
fn a_validator_that_signed_a_close_has_erased_its_key_when_it_next_votes() -> Verdict {
    hand_over(&mut running(Plan { load: None, audit: 100, ..Plan::calm(&[25; 4]) })?)
}

/// It signs no checkpoint, and a forger could have led its ledger to the same close. So only time can tell it that the key is spent.
#[test]
fn a_leaver_that_missed_its_close_erases_its_key_once_the_checkpoint_is_pinned() -> Verdict {
    const LEAVER: MachineId = 3;
    let keys_on_disk = |world: &World| {
        let [data, keys] = world.disks(LEAVER).map(|disk| Arc::new(disk.copy(0)));
        let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
        recovered.signing.expect("it has a keyring").0.public_keys().count()
    };
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.leave(LEAVER);
    wait(&mut world, "its wish is on the log", World::changes_are_logged)?;
    world.crash(LEAVER, Crash::Kill);
    hand_over(&mut world)?;
    assert_eq!(world.stake(LEAVER), 0);
    assert!(keys_on_disk(&world) > 0);

    world.start(LEAVER)?;
    wait_for_role(&mut world, LEAVER, Role::Observing)?;
    world.run_for(seconds(1))?;
    assert!(keys_on_disk(&world) > 0, "a ledger, which may be false, has erased the key");

    let period = world.history.latest_checkpoint().checkpoint.trusting_seconds;
    for part in 1..=3 {
        world.machines().for_each(|id| world.skew_clock(id, (part * period * 400_000) as i64));
        world.run_for(seconds(5))?;
    }
    assert_eq!(keys_on_disk(&world), 0);
    Ok(())
}

/// It has signed the close that retired the backup's key, and only heard the latest.
#[test]
fn a_key_from_a_backup_is_erased_if_the_checkpoint_that_retired_it_is_pinned() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.back_up(STAYER);
    hand_over(&mut world)?;
    world.crash(STAYER, Crash::Kill);
    hand_over(&mut world)?;
    world.start(STAYER)?;
    wait(&mut world, "it has heard", |world| world.status(STAYER).is_some_and(|it| it.epoch == Epoch(3)))?;
    world.run_for(seconds(1))?;
    world.restore(STAYER, true);
    world.start(STAYER)?;
    world.run_for(seconds(1))?;

    let [data, keys] = world.disks(STAYER).map(|disk| Arc::new(disk.copy(0)));
    let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
    let spent = world.history.seats(Epoch(1))[STAYER].voting_key;
    assert!(recovered.signing.expect("it has a keyring").0.public_keys().all(|key| key != spent));
    Ok(())
}
