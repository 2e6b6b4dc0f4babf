//! The whole network is off for longer than the trusting period, and comes back with every disk as it was.

use epochal_protocol::Epoch;
use epochal_replica::Message;
use epochal_sim::{Crash, Plan, Verdict, World, seconds};

use crate::script::*;

pub fn fifteen_days_pass(world: &mut World) {
    world.stop_retrying();
    world.crash_everyone(Crash::PowerLoss);
    world.heal_network();
    world.machines().for_each(|id| world.skew_clock(id, seconds(15 * 86_400).as_micros() as i64));
}

/// The clients' trust has expired too, so this looks at the log. The overdue roll call needs no client.
fn commits_in(world: &mut World, epoch: Epoch) -> Verdict {
    let outcome =
        world.run_until("anything commits", seconds(600), |world| world.history.last_active_epoch() >= epoch);
    for (id, status) in world.machines().filter_map(|id| Some((id, world.status(id)?))) {
        status.trouble.iter().for_each(|trouble| println!("m{id}: {trouble}"));
    }
    outcome
}

/// Every machine is honest and comes back. The newcomers have executed the close themselves.
#[test]
fn a_long_outage_that_begins_in_a_handover_ends() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    newcomers(&mut world, &[25, 25])?;
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::CheckpointShare { .. })));
    world.call_close();
    wait(&mut world, "all see the close", |world| world.coverage.count("CloseCommitted") == 6)?;
    world.run_for(seconds(1))?;
    fifteen_days_pass(&mut world);
    start_everyone(&mut world)?;
    commits_in(&mut world, Epoch(2))
}

/// The quorum needs a validator that has lost its data, and no checkpoint is recent enough to verify a state sync by.
#[test]
fn a_needed_validator_syncs_the_state_after_a_long_outage_once_its_trust_is_renewed() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    hand_over(&mut world)?;
    settle(&mut world, None)?;
    fifteen_days_pass(&mut world);
    world.wipe(2);
    world.renew_trust(2);
    (0..3).try_for_each(|id| world.start(id))?;
    wait(&mut world, "the overdue close is made", |world| {
        world.status(2).is_some_and(|it| it.epoch == Epoch(3))
    })?;
    assert!(world.coverage.count("StateSyncEnded") > 0);
    Ok(())
}
