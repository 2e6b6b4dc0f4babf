//! What a leader's failure costs the clients of other validators, in three sites under load.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use epochal_replica::Message;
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

/// The other sites' collectors make the view's last QCs, which nobody at the leader's site is left to make. The load ends at the
/// same moment, so no later transfer brings them.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_site_whose_leader_and_other_collector_freeze_together_soon_has_every_commit() -> Verdict {
    const SITES: usize = 3;
    let mut world = under_load(seconds(1))?;
    let last = leader(&world, 0);
    wait(&mut world, "a term begins", |world| leader(world, 0) != last)?;
    let (leader, view) = (leader(&world, 0), world.status(0).expect("it runs").view);
    let collectors = Rc::new(RefCell::new(BTreeSet::new()));
    let tap = collectors.clone();
    world.lose_messages(Box::new(move |_, to, message| {
        if let Message::Vote(vote) = message
            && (vote.vote_data.view, vote.vote_data.last, to % SITES) == (view, false, leader % SITES)
        {
            tap.borrow_mut().insert(to);
        }
        false
    }));
    world.run_for(ms(150))?;
    let frozen = collectors.take();
    assert!(
        frozen.len() >= 2 && frozen.contains(&leader),
        "only {frozen:?} collect at the site of m{leader}"
    );
    frozen.iter().for_each(|&id| world.pause(id, seconds(60)));
    world.offer(0);

    let (mut highest, mut longest) = (Vec::new(), Duration::ZERO);
    for _ in 0..200 {
        world.run_for(ms(5))?;
        let live = world.machines().filter(|id| !frozen.contains(id));
        let positions = Vec::from_iter(live.map(|id| world.status(id).expect("it runs").position));
        highest.push(positions.iter().copied().max());
        let steps_behind = highest.iter().filter(|&&then| then > positions.iter().copied().min()).count();
        longest = longest.max(ms(5) * steps_behind as u32);
    }
    assert!(longest < ms(450), "a site lacked a commit for {longest:?}");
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
