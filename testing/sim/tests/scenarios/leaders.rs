//! Leaders that are slow, by nature or on purpose, and what happens when everyone is.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::View;
use epochal_replica::{Message, Tuning};
use epochal_sim::{Attack, Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const SLOW: MachineId = 1;

/// Eight equal seats under load, with the real timers, and with several terms behind them.
fn in_their_stride() -> Verdict<World> {
    let mut world = running(Plan { tuning: Tuning::default(), ..Plan::calm(&[10; 8]) })?;
    world.run_for(seconds(5))?;
    Ok(world)
}

fn view(world: &World) -> View {
    world.status(0).expect("running").view
}

/// How long m0 stays in the next view that this machine leads.
fn next_turn(world: &mut World, id: MachineId) -> Verdict<Duration> {
    wait(world, "another leads", |world| leader(world, 0) != id)?;
    world.run_until("its turn comes", seconds(20), |world| leader(world, 0) == id)?;
    let (began, its) = (world.elapsed(), view(world));
    wait(world, "its turn ends", |world| view(world) > its)?;
    Ok(world.elapsed() - began)
}

#[test]
fn a_machine_sits_out_its_turns_for_as_long_as_its_votes_come_late() -> Verdict {
    let mut world = in_their_stride()?;
    world.delay_link(SLOW, ms(20));
    world.run_for(seconds(6))?;
    next_turn(&mut world, SLOW)?;
    let turn = next_turn(&mut world, SLOW)?;
    assert!(turn < ms(30), "{turn:?}");

    world.delay_link(SLOW, Duration::ZERO);
    world.run_for(seconds(3))?;
    assert!(next_turn(&mut world, SLOW)? > ms(world.plan.tuning.term_ms) * 9 / 10);
    Ok(())
}

/// Operators are alerted to the timeouts that remain.
#[test]
fn a_turn_that_is_sat_out_is_told_apart_from_that_of_a_dead_leader() -> Verdict {
    let mut world = in_their_stride()?;
    let count_for_a_lap = |world: &mut World| -> Verdict<[u64; 2]> {
        let counts = |world: &World| ["TimedOut", "turn declined"].map(|what| world.coverage.count(what));
        let before = counts(world);
        world.run_for(seconds(15))?;
        Ok([0, 1].map(|nth| counts(world)[nth] - before[nth]))
    };
    world.delay_link(SLOW, ms(20));
    world.run_for(seconds(8))?;
    let [timeouts, declined] = count_for_a_lap(&mut world)?;
    assert!(timeouts > 0 && declined == timeouts, "{declined} of {timeouts}");

    world.crash(SLOW, Crash::Kill);
    world.run_for(seconds(1))?;
    let [timeouts, declined] = count_for_a_lap(&mut world)?;
    assert!(timeouts > 0 && declined == 0, "{declined} of {timeouts}");
    Ok(())
}

#[test]
fn a_leader_that_turns_slow_steps_down_on_time_and_in_good_order() -> Verdict {
    let mut world = in_their_stride()?;
    wait(&mut world, "it is next", |world| world.next_leaders(0).next() == Some(SLOW))?;
    let timeouts = world.coverage.count("TimedOut");
    world.delay_link(SLOW, ms(20));
    let turn = next_turn(&mut world, SLOW)?;
    assert!(turn < ms(500), "{turn:?}");
    assert_eq!(world.coverage.count("TimedOut"), timeouts);
    Ok(())
}

#[test]
fn when_all_turn_slow_at_once_nobody_is_timed_out_and_terms_stay_whole() -> Verdict {
    turn_all_links_slow(in_their_stride()?)
}

/// Terms must then grow with the rounds alone.
#[test]
fn terms_stay_whole_though_no_report_of_a_backlog_arrives() -> Verdict {
    let mut world = in_their_stride()?;
    lose_backlog_reports(&mut world);
    turn_all_links_slow(world)
}

fn turn_all_links_slow(mut world: World) -> Verdict {
    let (timeouts, before) = (world.coverage.count("TimedOut"), view(&world));
    world.machines().for_each(|id| world.delay_link(id, ms(30)));
    world.run_for(seconds(20))?;
    assert_eq!(world.coverage.count("TimedOut"), timeouts);
    // A whole term is five rounds, and a round is two messages, each delayed at both ends.
    let views = view(&world).0 - before.0;
    assert!(views <= 20_000 / (5 * 4 * 30), "{views}");
    Ok(())
}

/// A round then takes longer than the timeout, and only their own disks can tell the voters why.
#[test]
fn voters_whose_own_disks_turn_slow_bear_with_the_leader() -> Verdict {
    let mut world = in_their_stride()?;
    world.machines().for_each(|id| world.slow_down(id, 300));
    world.run_for(seconds(2))?;
    let timeouts = world.coverage.count("TimedOut");
    world.run_for(seconds(20))?;
    assert_eq!(world.coverage.count("TimedOut"), timeouts);
    Ok(())
}

/// A round then takes many times the configured timeout.
#[test]
fn timeouts_grow_until_a_network_with_very_slow_links_commits() -> Verdict {
    let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[10; 4]) })?;
    world.machines().for_each(|id| world.delay_link(id, ms(1000)));
    for _ in 0..3 {
        let payment = world.pay(Some(0));
        world.run_until("the transfer is saved", seconds(120), |world| world.saved(payment).is_some())?;
    }
    Ok(())
}

#[test]
fn four_censors_in_a_row_that_never_step_down_keep_nobody_waiting_two_seconds() -> Verdict {
    let mut world = running(Plan { tuning: Tuning::default(), ..Plan::calm(&[10; 13]) })?;
    world.run_for(seconds(2))?;
    let row: Vec<_> = world.next_leaders(0).skip(1).take(4).collect();
    for &id in &row {
        world.retune(id, Tuning { term_ms: 60_000, timeout_ms: 60_000, ..Tuning::default() })?;
        world.attack(id, &[Attack::Censor]);
    }
    let honest = world.machines().find(|id| !row.contains(id)).expect("most are");
    wait(&mut world, "the first leads", |world| leader(world, honest) == row[0])?;
    world.run_for(ms(200))?;
    assert_eq!(leader(&world, honest), row[0], "it has not used its turn");
    let view = |world: &World| world.status(honest).expect("running").view.0;
    let (first, payment) = (view(&world), world.pay(Some(honest)));
    world.run_until("the transfer is saved", seconds(2), |world| world.saved(payment).is_some())?;
    assert!(view(&world) >= first + 4, "they did not all lead");
    Ok(())
}

/// Votes share a link with what is forwarded, and a starved leader can take seconds to read a backlog.
#[test]
fn while_views_fail_each_leader_is_sent_only_what_its_small_blocks_could_use() -> Verdict {
    const HELD: usize = 2000;
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let forwarded = Rc::new(Cell::new(0));
    world.lose_messages({
        let forwarded = forwarded.clone();
        Box::new(move |_, _, message| match message {
            Message::Forward { requests, .. } => {
                forwarded.set(forwarded.get() + requests.requests().len());
                true
            }
            other => matches!(other, Message::Vote(_) | Message::Overdue(_)),
        })
    });
    (0..HELD).for_each(|_| _ = world.pay(Some(0)));
    world.stop_retrying();
    let later = view(&world).0 + 4;
    wait(&mut world, "views fail", |world| view(world).0 >= later && leader(world, 0) == 0)?;
    forwarded.set(0);
    wait(&mut world, "another leader is sent requests", |_| forwarded.get() > 0)?;
    assert!(forwarded.get() < HELD / 4, "{}", forwarded.get());
    Ok(())
}

/// A heartbeat that carried a QC which voters had heard left them two heartbeats without news.
#[test]
fn a_leader_is_not_timed_out_in_the_lull_after_a_transfer() -> Verdict {
    // Only the longer term can hold those heartbeats.
    for term_ms in [Tuning::default().term_ms, 1000] {
        let tuning = Tuning { term_ms, ..Tuning::default() };
        let mut world = running(Plan { tuning, load: None, ..Plan::calm(&[25; 4]) })?;
        wait_for_a_fresh_term_of_m0(&mut world)?;
        let timeouts = world.coverage.count("TimedOut");
        settle(&mut world, Some(1))?;
        world.run_for(seconds(1))?;
        assert_eq!(world.coverage.count("TimedOut"), timeouts, "with terms of {term_ms} ms");
    }
    Ok(())
}

#[test]
fn a_censor_that_leads_just_after_everyone_has_stalled_keeps_nobody_waiting_five_seconds() -> Verdict {
    let mut world = running(Plan { tuning: Tuning::default(), ..Plan::calm(&[10; 4]) })?;
    world.run_for(seconds(2))?;
    let censor = world.next_leaders(0).nth(1).expect("views go on");
    world.retune(censor, Tuning { term_ms: 60_000, timeout_ms: 60_000, ..Tuning::default() })?;
    world.attack(censor, &[Attack::Censor]);
    // That restarted it, so it sits out its first views.
    world.run_for(seconds(3))?;
    let honest = world.machines().find(|&id| id != censor).expect("most are");
    wait(&mut world, "it is next", |world| world.next_leaders(honest).next() == Some(censor))?;
    world.machines().for_each(|id| world.pause(id, ms(1500)));
    wait(&mut world, "it leads", |world| leader(world, honest) == censor)?;
    world.run_for(ms(50))?;
    assert_eq!(leader(&world, honest), censor, "it has not used its turn");
    let payment = world.pay(Some(honest));
    world.run_until("the transfer is saved", seconds(5), |world| world.saved(payment).is_some())
}

/// Its own terms are the only ones with requests, and it makes its rounds long.
#[test]
fn one_leader_cannot_stretch_the_terms_of_an_idle_network() -> Verdict {
    let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[25; 4]) })?;
    world.delay_link(SLOW, ms(80));
    world.lose_messages(Box::new(|from, _, message| from == SLOW && message.forwarded().is_some()));
    for _ in 0..9 {
        let payment = world.pay(Some(SLOW));
        world.stop_retrying();
        let before = world.history.position();
        wait(&mut world, &format!("{payment:?} is placed"), |world| world.history.position() > before)?;
        wait(&mut world, "another leads", |world| leader(world, 0) != SLOW)?;
    }
    for honest in [0, 2, 3] {
        let turn = next_turn(&mut world, honest)?;
        assert!(turn < ms(world.plan.tuning.term_ms + 100), "m{honest} led for {turn:?}");
    }
    Ok(())
}
