//! Scenarios that run into the bounds on catching up, which no other is large enough to reach. `variants/bounds` shows that
//! they do.

use epochal_replica::{Message, Role, StateSyncTuning, Tuning};
use epochal_sim::{Crash, Load, MachineId, Plan, Rudeness, Verdict, World, ms, seconds};

use crate::script::*;

const LAGGARD: MachineId = 3;
const STATE_BYTES: u64 = 6 << 20;

/// Four equal validators on finite hardware. The laggard is down while the others log so many entries.
fn laggard_behind_by(entries: u64, flags: &str) -> Verdict<World> {
    let flags = format!("--stakes 10 --clients 200 --accounts 10000 {flags}");
    let mut world = running(Load::from_flags(&flags).plan())?;
    world.crash(LAGGARD, Crash::Kill);
    world.offer(50_000);
    world
        .run_until("the others are far ahead", seconds(30), |world| world.history.position().0 >= entries)?;
    world.offer(1000);
    Ok(world)
}

/// Nothing commits after this unless the laggard has caught up.
fn laggard_is_needed(world: &mut World) -> Verdict {
    wait_for_role(world, LAGGARD, Role::Voting)?;
    world.crash(0, Crash::Kill);
    settle(world, Some(LAGGARD)).map(drop)
}

/// The entries fill more ranges than are fetched at once, and come faster than this slow machine can execute them.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_replay_of_more_than_may_be_held_in_memory_ends() -> Verdict {
    let mut world = laggard_behind_by(150_000, "--cpu-percent 100,100,100,400")?;
    world.start(LAGGARD)?;
    laggard_is_needed(&mut world)?;
    assert_eq!(world.coverage.count("StateSyncBegan"), 0);
    Ok(())
}

/// With the default settings, half a million entries are the most that a node with a small state replays. The first certificate
/// that it hears of can be a term old, so a term passes before it starts.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_node_that_is_too_far_behind_for_a_replay_syncs_the_state_and_backfills() -> Verdict {
    let mut world = laggard_behind_by(500_000, "")?;
    world.run_for(seconds(2))?;
    assert!(world.history.position().0 < 510_000);
    world.start(LAGGARD)?;
    laggard_is_needed(&mut world)?;
    assert_eq!(world.coverage.count("StateSyncEnded"), 1);
    wait(&mut world, "it has the history too", |world| world.coverage.count("HistoryComplete") > 0)
}

/// The only other validator at the laggard's site is slower than those far away, even with the round trips that they cost.
#[test]
fn a_state_sync_turns_from_a_slow_neighbour_to_distant_servers() -> Verdict {
    const NEIGHBOUR: MachineId = 0;
    let hardware = Load::from_flags("--round-trip-ms 40").plan().hardware;
    let mut world = running(Plan {
        accounts: 1 << 20,
        tuning: Tuning::default(),
        hardware,
        audit: 0,
        ..Plan::calm(&[10; 4])
    })?;
    let copy = StateSyncTuning { serve_mib_per_second: 1, ..StateSyncTuning::default() };
    world.retune(NEIGHBOUR, Tuning { copy, ..Tuning::default() })?;
    wait_for_role(&mut world, NEIGHBOUR, Role::Voting)?;
    world.wipe(LAGGARD);
    world.start(LAGGARD)?;
    laggard_is_needed(&mut world)
}

/// A state of several chunks that does not fit in the cache, and whose accounts are all changing.
fn state_under_uniform_load() -> Verdict<World> {
    let flags = format!("--stakes 10 --clients 200 --accounts {} --skew uniform", STATE_BYTES / 32);
    let mut plan = Load::from_flags(&flags).plan();
    plan.store.cache_bytes = 1 << 20;
    plan.tuning.copy.serve_mib_per_second = 1;
    let mut world = running(plan)?;
    world.delay_link(LAGGARD, ms(30));
    world.offer(2000);
    world.run_for(seconds(1))?;
    Ok(world)
}

/// A repair holds its effects in memory, up to a bound.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_repair_under_load_ends() -> Verdict {
    let mut world = state_under_uniform_load()?;
    for page in (STATE_BYTES - (1 << 20)..STATE_BYTES).step_by(64 << 10) {
        world.corrupt_at(LAGGARD, "accounts.pages", page);
    }
    wait(&mut world, "it has repaired itself", |world| world.coverage.count("StateSyncEnded") > 0)?;
    laggard_is_needed(&mut world)
}

/// So does a state sync with the words that have changed since it fetched their chunks.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_state_sync_under_load_ends() -> Verdict {
    let mut world = state_under_uniform_load()?;
    world.wipe(LAGGARD);
    world.start(LAGGARD)?;
    laggard_is_needed(&mut world)
}

/// The head moves on by several answers' worth of effects in each round trip, so the last answer is never the newest.
#[test]
fn a_state_sync_stops_chasing_a_head_that_keeps_moving() -> Verdict {
    let mut plan = Plan { accounts: 1 << 16, load: Some(ms(1)), audit: 0, ..Plan::calm(&[10; 4]) };
    plan.tuning.copy.served_effects_bytes = 2 << 10;
    let mut world = running(plan)?;
    world.delay_link(LAGGARD, ms(30));
    world.wipe(LAGGARD);
    world.start(LAGGARD)?;
    laggard_is_needed(&mut world)
}

/// Large batches make each range of the log several pages long, and those of later ranges must wait while the first is stuck.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_backfill_of_large_entries_ends() -> Verdict {
    let mut world = running(Load::from_flags("--stakes 10 --clients 200 --accounts 10000").plan())?;
    world.offer(5000);
    world.offer_rudely(Rudeness::Batches, 100);
    world.run_for(seconds(4))?;
    world.offer_rudely(Rudeness::Batches, 0);
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::FetchEntries { from, .. } if (2..=4096).contains(&from.0)),
    ));
    world.wipe(LAGGARD);
    world.start(LAGGARD)?;
    world.run_for(seconds(1))?;
    assert_eq!(world.coverage.count("HistoryComplete"), 0);
    world.heal_network();
    wait(&mut world, "it has the history", |world| world.coverage.count("HistoryComplete") > 0)?;
    laggard_is_needed(&mut world)
}
