//! No read is older than what its client has seen. A storm of reads gives way to transfers that are queueing and
//! moving, and to nothing else.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_replica::{Message, Role, Tuning};
use epochal_sim::{Crash, Filter, LinkFaults, Plan, Verdict, World, ms};

use crate::script::*;

const STORM: u64 = 1000;

/// It settles a few thousand transfers a second.
fn slow_network() -> Verdict<World> {
    let (tuning, checking) = (Tuning { timeout_ms: 2000, ..Tuning::default() }, Duration::from_nanos(500));
    running(Plan { tuning, checking, load: None, ..Plan::calm(&[25; 4]) })
}

fn pay_for(world: &mut World, each_ms: usize, millis: usize) -> Verdict {
    (0..millis).try_for_each(|_| {
        (0..each_ms).for_each(|_| _ = world.pay(Some(0)));
        world.run_for(ms(1))
    })
}

/// How many of a storm's reads are answered at once. All are in the end.
fn fault_phase(world: &mut World) -> Verdict<u64> {
    let reads: Vec<_> = (0..STORM).map(|nth| world.read(nth * 7, 0, 0)).collect();
    world.run_for(ms(50))?;
    let at_once = reads.iter().filter(|&&read| world.is_finished(read)).count();
    wait(world, "every read is answered", |world| reads.iter().all(|&read| world.is_finished(read)))?;
    Ok(at_once as u64)
}

#[test]
fn reads_are_served_at_once_while_transfers_go_straight_through() -> Verdict {
    let mut world = slow_network()?;
    pay_for(&mut world, 1, 600)?;
    assert_eq!(fault_phase(&mut world)?, STORM);
    Ok(())
}

#[test]
fn reads_give_way_while_transfers_queue_and_all_are_answered_with_no_retry() -> Verdict {
    let mut world = slow_network()?;
    pay_for(&mut world, 10, 1000)?;
    world.stop_retrying();
    assert!((1..STORM / 4).contains(&fault_phase(&mut world)?));
    assert_eq!(world.coverage.count("client told Busy"), 0);
    Ok(())
}

#[test]
fn a_light_reader_is_neither_refused_nor_kept_waiting_behind_a_flood() -> Verdict {
    // A reader that comes with the flood passes it among the calls that have yet to be looked at. One that comes later
    // must pass it among the balances that wait to be proved.
    [0, 20].into_iter().try_for_each(light_reader_passes_a_flood)
}

fn light_reader_passes_a_flood(head_start_ms: usize) -> Verdict {
    let mut world = slow_network()?;
    pay_for(&mut world, 10, 1000)?;
    let flood: Vec<_> = (0..4 * STORM).map(|nth| world.read(nth, 0, 0)).collect();
    pay_for(&mut world, 10, head_start_ms)?;
    let reads: Vec<_> = (0..100).map(|nth| world.read(nth, 0, 1)).collect();
    pay_for(&mut world, 10, 400)?;
    assert!(reads.iter().all(|&read| world.is_finished(read)));
    assert!(flood.iter().filter(|&&read| world.is_finished(read)).count() < STORM as usize);
    assert_eq!(world.coverage.count("client told Busy"), 0);
    Ok(())
}

#[test]
fn reads_are_served_at_once_while_nothing_settles() -> Verdict {
    let mut world = slow_network()?;
    pay_for(&mut world, 10, 1000)?;
    world.lose_messages(Box::new(|_, _, _| true));
    world.run_for(ms(3000))?;
    assert_eq!(fault_phase(&mut world)?, STORM);
    Ok(())
}

#[test]
fn a_lagging_node_does_not_deny_a_receipt_that_the_client_holds() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.partition(&[0], true);
    let payment = settle(&mut world, Some(1))?.request().expect("a transfer").0.id();
    let op = world.look_up_as_seen(payment, 0);
    world.run_for(ms(1000))?;
    assert!(world.coverage.count("client told NotYet") > 0);
    world.heal_network();
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(op))
}

#[test]
fn a_lagging_node_serves_no_balance_from_before_a_receipt_that_the_client_holds() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.partition(&[0], true);
    settle(&mut world, Some(1))?;
    let read = world.read(0, 0, 0);
    world.run_for(ms(1000))?;
    assert!(world.coverage.count("client told NotYet") > 0);
    world.heal_network();
    wait(&mut world, "m0 serves the balance", |world| world.is_finished(read))
}

/// The client is a new process, which has seen nothing. The node has heard from nobody for a minute.
#[test]
fn a_node_that_has_long_been_cut_off_does_not_deny_a_saved_transfer() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.partition(&[0], true);
    let payment = settle(&mut world, Some(1))?.request().expect("a transfer").0.id();
    world.run_for(ms(60_000))?;
    let op = world.look_up(payment, Some(0));
    world.run_for(ms(1000))?;
    let denials = world.coverage.count("client told NotFound");
    assert_eq!(denials, 0, "m0 denied a transfer that had been saved for a minute");
    world.heal_network();
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(op))
}

/// The client is a new process. What the node finds in its sockets when it resumes is a minute old.
#[test]
fn a_node_that_was_long_paused_does_not_deny_a_saved_transfer() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.pause(0, ms(100_000));
    world.run_for(ms(1000))?;
    world.partition(&[0], false);
    let payment = settle(&mut world, Some(1))?.request().expect("a transfer").0.id();
    world.run_for(ms(60_000))?;
    world.resume(0);
    let op = world.look_up(payment, Some(0));
    world.run_for(ms(3000))?;
    let denials = world.coverage.count("client told NotFound");
    assert_eq!(denials, 0, "m0 denied a transfer that had been saved for a minute");
    world.heal_network();
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(op))
}

/// Commits never stop reaching the node for long, but each is older than the last when it does.
#[test]
fn a_node_whose_link_falls_ever_further_behind_does_not_deny_a_saved_transfer() -> Verdict {
    clogged_link_denies_nothing(&mut running(Plan { load: None, ..Plan::calm(&[25; 4]) })?)
}

pub fn clogged_link_denies_nothing(world: &mut World) -> Verdict {
    let mut delay = ms(0);
    let mut clog = |world: &mut World, steps| {
        (0..steps).try_for_each(|_| {
            delay += ms(100);
            world.delay_link(0, delay);
            world.run_for(ms(100))
        })
    };
    clog(world, 400)?;
    let payment = settle(world, Some(1))?.request().expect("a transfer").0.id();
    clog(world, 300)?;
    world.look_up(payment, Some(0));
    clog(world, 30)?;
    let denials = world.coverage.count("client told NotFound");
    assert_eq!(denials, 0, "m0 denied a transfer that had been saved for half a minute");
    Ok(())
}

/// The node holds every block, follows every view and keeps committing, but what it commits is old.
#[test]
fn a_node_whose_executor_lags_does_not_deny_a_saved_transfer() -> Verdict {
    for delay in [ms(500), ms(2500)] {
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[25; 4]) })?;
        lagging_executor_denies_nothing(&mut world, delay)?;
    }
    Ok(())
}

fn lagging_executor_denies_nothing(world: &mut World, delay: Duration) -> Verdict {
    world.delay_execution(0, delay);
    let (mut payments, mut ops) = (Vec::new(), Vec::new());
    for second in 0..30_usize {
        payments.push(settle(world, Some(1))?.request().expect("a transfer").0.id());
        ops.extend(second.checked_sub(6).map(|old| world.look_up(payments[old], Some(0))));
        world.run_for(ms(1000))?;
    }
    let denials = world.coverage.count("client told NotFound");
    assert_eq!(denials, 0, "m0 denied a transfer that had been saved for over five turns");
    world.delay_execution(0, Duration::ZERO);
    wait(world, "m0 finds the receipts", |world| ops.iter().all(|&op| world.is_finished(op)))
}

/// Its ledger is always a little behind what it knows to be committed. With its clock ahead, it has only pings to go by.
#[test]
fn a_node_that_keeps_up_under_load_goes_on_answering_whatever_its_clock() -> Verdict {
    for skewed in [0..0, 0..1, 1..4] {
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[25; 4]) })?;
        skewed.for_each(|id| world.skew_clock(id, 60_000_000));
        world.delay_execution(0, ms(5));
        world.run_for(ms(3000))?;
        for _ in 0..40 {
            let read = world.read(0, 0, 0);
            for _ in 0..30 {
                world.pay(Some(1));
                world.run_for(ms(10))?;
            }
            assert!(world.is_finished(read));
        }
    }
    Ok(())
}

#[test]
fn a_network_whose_every_link_takes_seconds_goes_on_answering() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    (0..4).for_each(|id| world.delay_link(id, ms(3000)));
    world.run_for(ms(300_000))?;
    for _ in 0..20 {
        let read = world.read(0, 0, 0);
        world.run_for(ms(7000))?;
        assert!(world.is_finished(read));
    }
    Ok(())
}

#[test]
fn a_node_whose_clock_is_far_ahead_goes_on_answering() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.skew_clock(0, 60_000_000);
    world.run_for(ms(3000))?;
    for _ in 0..100 {
        let read = world.read(0, 0, 0);
        world.run_for(ms(100))?;
        assert!(world.is_finished(read));
    }
    Ok(())
}

/// A member's keys keep changing. A node that has only just been cut off declines a new one, at a position that shows the
/// client why. Once its gate has shut, it says to retry.
#[test]
fn a_node_that_has_long_been_cut_off_does_not_decline_a_new_key() -> Verdict {
    let mut world = running(Plan { recovery_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.begin_administration()?;
    world.hurry_new_keys();
    let declines = |world: &World| world.coverage.count("client told WrongKey by a node that is behind");
    for _ in 0..60 {
        if declines(&world) == 0 {
            world.partition(&[0], true);
            world.run_for(ms(1000))?;
            world.heal_network();
            world.run_for(ms(300))?;
        }
    }
    assert!(declines(&world) > 0);

    world.partition(&[0], true);
    world.run_for(ms(6000))?;
    let before = declines(&world);
    world.run_for(ms(10_000))?;
    assert_eq!(declines(&world), before);
    Ok(())
}

/// To a clock that is behind the log's, every commit seems new. Either the node's is slow, or all were fast and have been
/// put right, so that block time stands in the future.
#[test]
fn a_clock_that_is_behind_the_log_does_not_hide_an_executor_that_lags() -> Verdict {
    const MINUTES: i64 = 300_000_000;
    for (skewed, is_put_right) in [(1..4, false), (0..4, true)] {
        let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[25; 4]) })?;
        skewed.clone().for_each(|id| world.skew_clock(id, MINUTES));
        settle(&mut world, Some(1))?;
        if is_put_right {
            skewed.for_each(|id| world.skew_clock(id, 0));
            start_everyone(&mut world)?;
        }
        world.run_for(ms(10_000))?;
        lagging_executor_denies_nothing(&mut world, ms(500))?;
    }
    Ok(())
}

#[test]
fn a_clock_that_is_behind_the_log_does_not_hide_a_link_that_falls_ever_further_behind() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    (1..4).for_each(|id| world.skew_clock(id, 300_000_000));
    clogged_link_denies_nothing(&mut world)
}

/// The QC of a view's first block brings a node into that view, and tells it nothing of what has been committed.
#[test]
fn a_node_that_learns_the_view_and_not_the_commits_does_not_deny_a_saved_transfer() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let held = Rc::new(RefCell::new(Vec::new()));
    let hold = |passes: fn(&Message) -> bool| -> Filter {
        let held = held.clone();
        Box::new(move |from, to, message| {
            held.borrow_mut().push((from, to, message.clone()));
            to == 0 && !passes(message)
        })
    };
    world.lose_messages(hold(|_| false));
    world.run_for(ms(1000))?;
    let late = held.take();
    let payment = settle(&mut world, Some(1))?.request().expect("a transfer").0.id();
    world.run_for(ms(60_000))?;

    world.lose_messages(hold(|message| matches!(message, Message::Ping(..) | Message::Pong(..))));
    held.take();
    for (from, _, message) in late.into_iter().filter(|&(_, to, _)| to == 0) {
        world.slip(from, 0, message);
    }
    let op = world.look_up(payment, Some(0));
    for _ in 0..300 {
        world.run_for(ms(10))?;
        for (from, _, message) in held.take() {
            if let Message::Block(block) = message
                && block.header().justify.vote_data.commits.is_none()
            {
                let qc = ViewCertificate::Qc(block.header().justify.clone().into());
                world.slip(from, 0, Message::Certificate(qc));
            }
        }
    }
    let view = |id| world.status(id).expect("it is up").view.0;
    assert!(view(0) + 3 >= view(1), "m0 has followed the views");
    let denials = world.coverage.count("client told NotFound");
    assert_eq!(denials, 0, "m0 denied a transfer that had been saved for a minute");
    world.heal_network();
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(op))
}

/// The validator that answers no ping goes on voting, and the others need each of their own answers.
#[test]
fn a_minority_that_ignores_pings_shuts_no_gate() -> Verdict {
    for (stakes, delay) in [(&[25; 4][..], 0), (&[25; 4], 150), (&[10; 10], 0), (&[10; 10], 150)] {
        let mut world = running(Plan { tuning: Tuning::default(), observers: 1, ..Plan::calm(stakes) })?;
        let (observer, honest) = (stakes.len(), stakes.len() - (stakes.len() - 1) / 3);
        wait_for_role(&mut world, observer, Role::Observing)?;
        world.lose_messages(Box::new(move |from, _, message| {
            (honest..observer).contains(&from) && matches!(message, Message::Pong(..))
        }));
        [0, observer].into_iter().for_each(|id| world.delay_link(id, ms(delay)));
        world.run_for(ms(3000))?;
        for step in 0..100 {
            if step % 40 == 20 {
                world.call_close();
            }
            let reads = [0, 1, observer].map(|id| world.read(0, id, 0));
            world.run_for(ms(100))?;
            world.run_until("reads are answered", ms(1500), |world| {
                reads.iter().all(|&it| world.is_finished(it))
            })?;
        }
        assert_eq!(world.coverage.count("client told NoQuorum"), 0);
    }
    Ok(())
}

/// A third of the leaders are down, so a view often follows one that committed nothing. Pings are as slow as the views.
#[test]
fn reads_are_served_on_a_slow_network_whose_views_often_fail() -> Verdict {
    for delay in [ms(150), ms(1000), ms(5000)] {
        let plan = Plan { tuning: Tuning::default(), load: None, observers: 1, ..Plan::calm(&[10; 7]) };
        let mut world = running(plan)?;
        wait_for_role(&mut world, 7, Role::Observing)?;
        (5..7).for_each(|id| world.crash(id, Crash::Kill));
        world.link_faults = LinkFaults::delay_only(delay);
        let payment = world.pay(Some(1));
        world.run_until("a transfer is saved", 600 * delay, |world| world.saved(payment).is_some())?;
        for _ in 0..20 {
            world.run_for(7 * delay)?;
            let reads = [0, 7].map(|id| world.read(0, id, 0));
            world.run_until("reads are answered", 20 * delay, |world| {
                reads.iter().all(|&it| world.is_finished(it))
            })?;
        }
    }
    Ok(())
}
