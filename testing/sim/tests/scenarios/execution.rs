//! The executor lags behind its replica. Votes that need none of its results do not wait for it, and a roll-back, a
//! handover or a crash that meets blocks in its queue loses nothing.

use std::cell::Cell;
use std::rc::Rc;

use epochal_replica::{Message, Role, Tuning};
use epochal_sim::{Crash, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// Four validators, of which m0 executes more slowly than blocks come.
fn one_lagging() -> Verdict<World> {
    let mut world = four_equals()?;
    world.delay_execution(0, ms(40));
    world.run_for(ms(500))?;
    let position = |id| world.status(id).expect("running").position;
    assert!(position(0) < position(1));
    Ok(world)
}

/// Has m0 catch up and then shows that it votes, since no quorum is left without it.
fn recovers(world: &mut World) -> Verdict {
    world.delay_execution(0, ms(0));
    wait_for_role(world, 0, Role::Voting)?;
    world.crash(1, Crash::Kill);
    settle(world, Some(0))?;
    serves_every_receipt(world, 0)
}

#[test]
fn a_block_gets_its_votes_while_no_executor_moves_but_no_receipt() -> Verdict {
    let tuning = Tuning { timeout_ms: 5000, term_ms: 60_000, heartbeat_ms: 2000, ..Tuning::default() };
    let mut world = running(Plan { tuning, load: None, ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(200))?;
    world.machines().for_each(|id| world.delay_execution(id, seconds(1)));
    let votes = Rc::new(Cell::new(0));
    let counter = votes.clone();
    world.lose_messages(Box::new(move |_, _, message| {
        counter.set(counter.get() + usize::from(matches!(message, Message::Vote(_))));
        false
    }));
    let payment = world.pay(Some(0));
    world.run_for(ms(500))?;
    assert!(votes.get() >= 3, "{} votes", votes.get());
    assert!(world.saved(payment).is_none(), "a receipt certifies the outcome");
    world.machines().for_each(|id| world.delay_execution(id, ms(0)));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())
}

#[test]
fn a_validator_whose_executor_lags_follows_handovers() -> Verdict {
    let mut world = one_lagging()?;
    (0..3).try_for_each(|_| hand_over(&mut world))?;
    recovers(&mut world)
}

#[test]
fn an_epoch_ends_while_replayed_entries_are_with_the_executor() -> Verdict {
    for delay_ms in [20, 50, 100, 200] {
        let mut world = four_equals()?;
        world.partition(&[0], true);
        hand_over(&mut world)?;
        world.delay_execution(0, ms(delay_ms));
        world.heal_network();
        wait(&mut world, "m0 replays", |world| world.coverage.count("ReplayBegan") > 0)?;
        (0..2).try_for_each(|_| hand_over(&mut world))?;
        recovers(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_validator_loses_power_while_its_executor_lags() -> Verdict {
    let mut world = one_lagging()?;
    world.crash(0, Crash::PowerLoss);
    world.start(0)?;
    recovers(&mut world)
}

#[test]
fn blocks_are_abandoned_while_the_executor_has_them() -> Verdict {
    let mut world = four_equals()?;
    world.delay_execution(0, ms(40));
    for _ in 0..5 {
        wait_for_a_fresh_term_of_m0(&mut world)?;
        world.partition(&[0], false);
        world.run_for(ms(400))?;
        world.heal_network();
    }
    assert!(world.coverage.count("RolledBack") > 0);
    recovers(&mut world)
}

#[test]
fn pages_that_are_fetched_long_before_they_are_used_are_never_taken_for_damage() -> Verdict {
    let mut plan = Plan { accounts: 3000, load: Some(ms(2)), ..Plan::calm(&[25; 4]) };
    plan.store.cache_bytes = 32 << 10;
    let mut world = running(plan)?;
    world.delay_page_reads(0, ms(30));
    world.run_for(seconds(3))?;
    assert!(world.coverage.count("fetched pages ahead") > 100);
    assert_eq!(world.coverage.count("StateSyncBegan"), 0);
    recovers(&mut world)
}
