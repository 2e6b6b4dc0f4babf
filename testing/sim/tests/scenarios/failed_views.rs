//! What a leader's failure costs the clients of other validators, in three sites under load.

use std::ops::Range;
use std::time::Duration;

use epochal_sim::{Crash, Load, MachineId, Verdict, World, ms, seconds};

use crate::script::*;

fn under_load(warm_up: Duration) -> Verdict<World> {
    let flags = "--validators 36 --cores 2 --clients 500 --accounts 5000 --large-state --round-trip-ms 80";
    let mut world = World::new(Load::from_flags(flags).plan())?;
    world.run_for(ms(100))?;
    world.offer(10_000);
    world.run_for(warm_up)?;
    Ok(world)
}

/// The waits of the transfers that were due in the span.
fn sorted_waits(world: &World, span: Range<Duration>) -> Vec<Duration> {
    let due = world.traffic_stats().transfers.iter().filter(|transfer| span.contains(&transfer.due));
    let mut waits = Vec::from_iter(due.map(|it| it.saved.expect("every transfer is saved") - it.due));
    waits.sort();
    waits
}

/// The leader and its successors are given to `strike` in the middle of a term. Returns the longest of the median waits in each
/// tenth of a second. Without a fault that is 230 ms. A higher quantile would show only the clients of those who were struck.
fn worst_median(warm_up: Duration, strike: impl FnOnce(&mut World, &[MachineId])) -> Verdict<Duration> {
    let mut world = under_load(warm_up)?;
    let last = leader(&world, 0);
    wait(&mut world, "a term begins", |world| leader(world, 0) != last)?;
    let from = world.elapsed();
    world.run_for(ms(150))?;
    let leaders = Vec::from_iter(std::iter::once(leader(&world, 0)).chain(world.next_leaders(0).take(3)));
    strike(&mut world, &leaders);
    world.run_for(seconds(3))?;
    world.offer(0);
    world.run_for(seconds(4))?;

    let median = |tenth: u32| {
        let waits = sorted_waits(&world, from + tenth * ms(100)..from + (tenth + 1) * ms(100));
        waits[waits.len() / 2]
    };
    let worst = (0..30).map(median).max().expect("there are thirty");
    println!("the worst median is {worst:?}");
    Ok(worst)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_dies_costs_two_hops() -> Verdict {
    assert!(worst_median(seconds(3), |world, leaders| world.crash(leaders[0], Crash::Kill))? < ms(330));
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_freezes_costs_one_silence_more() -> Verdict {
    assert!(worst_median(seconds(3), |world, leaders| world.pause(leaders[0], seconds(60)))? < ms(450));
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn three_leaders_that_freeze_together_cost_the_same_silence_and_a_hop_or_two_each() -> Verdict {
    let freeze = |world: &mut World, leaders: &[MachineId]| {
        leaders[..3].iter().for_each(|&id| world.pause(id, seconds(60)))
    };
    // It matters how long ago the successors were last pinged.
    for warm_up in [3000, 3500, 4000].map(ms) {
        assert!(worst_median(warm_up, freeze)? < ms(650));
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_has_been_starved_for_a_second_sits_out_its_turn() -> Verdict {
    assert!(worst_median(seconds(3), |world, leaders| world.starve(leaders[3], 10))? < ms(330));
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_clients_of_validators_that_stay_starved_turn_to_others() -> Verdict {
    let mut world = under_load(seconds(2))?;
    for validator in [17, 30] {
        world.starve(validator, 8);
    }
    world.run_for(seconds(2))?;
    let span = world.elapsed()..world.elapsed() + seconds(5);
    world.run_for(seconds(5))?;
    world.offer(0);
    world.run_for(seconds(4))?;

    let waits = sorted_waits(&world, span);
    let p99 = waits[waits.len() * 99 / 100];
    println!("the p99 is {p99:?}");
    assert!(p99 < ms(330));
    Ok(())
}
