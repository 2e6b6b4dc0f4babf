//! One validator's clock is wrong, and the quorum needs that validator.

use std::time::Duration;

use epochal_replica::Tuning;
use epochal_sim::{Crash, Plan, Verdict, World, seconds};

use crate::script::*;

/// It votes only for its own blocks, and with so little stake it has no turn for hours. Nobody is Byzantine.
#[test]
fn a_small_validator_whose_clock_is_a_minute_slow_does_not_stop_a_bare_quorum() -> Verdict {
    let stakes = [1, 10_000, 10_000, 10_000];
    let mut world = running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) })?;
    world.crash(3, Crash::Kill);
    [1, 2].into_iter().for_each(|id| world.skew_clock(id, 60_000_000));
    world.run_for(seconds(1))?;
    let payment = world.pay(Some(1));
    world.run_until("a transfer is saved", seconds(3600), |world| world.saved(payment).is_some())
}

/// The small validator's clock is slow by so much, and m3's is true.
fn with_a_slow_clock(slow_by: Duration) -> Verdict<World> {
    let stakes = [1, 10_000, 10_000, 10_000];
    let mut world = running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) })?;
    world.judge_outcomes_only();
    (1..4).for_each(|id| world.skew_clock(id, slow_by.as_micros() as i64));
    Ok(world)
}

/// Nobody is Byzantine. The validator without a key answers pings, and cannot have a new one until something commits.
#[test]
fn a_slow_clock_does_not_stop_a_bare_quorum_beside_a_validator_with_a_true_clock_and_no_voting_key() -> Verdict
{
    let mut world = with_a_slow_clock(seconds(60))?;
    world.lose_keys(3);
    world.start(3)?;
    world.run_for(seconds(1))?;
    let payment = world.pay(Some(1));
    world.run_until("a transfer is saved", seconds(20), |world| world.saved(payment).is_some())
}

/// By its pongs, the leaders have a quorum for their own time.
#[test]
fn a_slow_clock_does_not_stop_a_bare_quorum_beside_an_attacker_that_shows_a_true_clock_and_never_votes()
-> Verdict {
    for slow_by in [seconds(60), seconds(36_000)] {
        let mut world = with_a_slow_clock(slow_by)?;
        withhold_votes_and_blocks(&mut world, 3);
        world.run_for(seconds(1))?;
        for _ in 0..5 {
            let payment = world.pay(Some(1));
            world.run_until("a transfer is saved", seconds(300), |world| world.saved(payment).is_some())?;
            world.run_for(seconds(20))?;
        }
    }
    Ok(())
}

/// The attacker shows a clock that is ten hours slow. It signs timeouts while an honest validator is away, so that views fail.
#[test]
fn a_byzantine_clock_holds_block_time_back_only_for_a_few_terms_after_an_outage() -> Verdict {
    const AHEAD: Duration = seconds(36_000);
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    let (first, began) = (settle(&mut world, Some(1))?.time, world.elapsed());
    (0..3).for_each(|id| world.skew_clock(id, AHEAD.as_micros() as i64));
    withhold_votes_and_blocks(&mut world, 3);
    let keeps_time = |world: &mut World| {
        world.run_for(seconds(20))?;
        for _ in 0..50 {
            let now = first + AHEAD + (world.elapsed() - began);
            let lag = now - settle(world, Some(1))?.time;
            assert!(lag < seconds(1), "block time is {lag:?} behind");
            world.run_for(seconds(2))?;
        }
        Ok(())
    };
    keeps_time(&mut world)?;
    world.crash(0, Crash::Kill);
    world.run_for(seconds(600))?;
    world.start(0)?;
    world.run_for(seconds(20))?;
    keeps_time(&mut world)
}
