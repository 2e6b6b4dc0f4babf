//! Every clock was a month ahead, and has been put right. Block time cannot follow them back.

use std::time::Duration;

use epochal_protocol::{Entry, Epoch, Outcome};
use epochal_replica::Tuning;
use epochal_sim::{Crash, LinkFaults, Plan, Verdict, World, ms, seconds};

use crate::script::*;

pub const MONTH_US: i64 = 30 * 86_400 * 1_000_000;

fn put_right(plan: Plan) -> Verdict<World> {
    let link_faults = LinkFaults::delay_only(ms(40));
    let mut world = running(Plan { epoch_seconds: 10, tuning: Tuning::default(), link_faults, ..plan })?;
    for ahead in [MONTH_US, 0] {
        world.machines().for_each(|id| world.skew_clock(id, ahead));
        start_everyone(&mut world)?;
        world.run_for(seconds(10))?;
        settle(&mut world, Some(1))?;
    }
    Ok(world)
}

fn epoch(world: &World) -> Epoch {
    world.status(1).expect("m1 is up").epoch
}

#[test]
fn epochs_close_again_once_clocks_that_were_far_ahead_are_put_right() -> Verdict {
    for load in [None, Some(ms(200))] {
        let mut world = put_right(Plan { load, ..Plan::calm(&[25; 4]) })?;
        let (first, began, time) = (epoch(&world), world.elapsed(), settle(&mut world, Some(1))?.time);
        world.run_for(seconds(120))?;
        assert!(epoch(&world).0 >= first.0 + 3, "{first} became only {}", epoch(&world));
        let passed = settle(&mut world, Some(1))?.time - time;
        assert!(passed < (world.elapsed() - began) * 3 / 4, "the clocks do not gain on block time");
    }
    Ok(())
}

#[test]
fn a_bare_quorum_pays_promptly_after_an_outage_while_block_time_is_far_ahead() -> Verdict {
    let mut world = put_right(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    [2, 3].into_iter().for_each(|id| world.crash(id, Crash::Kill));
    world.run_for(seconds(600))?;
    world.start(2)?;
    for _ in 0..10 {
        let payment = world.pay(Some(1));
        world.run_until("a transfer is saved", seconds(5), |world| world.saved(payment).is_some())?;
        world.run_for(seconds(1))?;
    }
    Ok(())
}

fn outcome_within(world: &mut World, span: Duration) -> Verdict<Outcome> {
    let id = world.void_within(span);
    world.run_until("the request is saved", seconds(60), |world| world.saved(id).is_some())?;
    Ok(world.saved(id).and_then(Entry::request).expect("it is a request").1.clone())
}

#[test]
#[epochal_known_bug::known_bug("K211", fails_with = "Refused(Late)")]
fn true_deadlines_hold_after_every_node_was_started_with_a_clock_that_was_far_ahead() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    for ahead in [MONTH_US / 30, 0] {
        world.crash_everyone(Crash::Kill);
        world.machines().for_each(|id| world.skew_clock(id, ahead));
        start_everyone(&mut world)?;
        settle(&mut world, Some(1))?;
    }
    assert_eq!(outcome_within(&mut world, seconds(60))?, Outcome::Done);
    Ok(())
}
