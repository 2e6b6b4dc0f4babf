//! A committee of over 32 seats saves messages: it rests in a lull, its gates doze, and its timeouts go to few.

use std::time::Duration;

use epochal_replica::{Activity, Message, Tuning};
use epochal_sim::{Crash, LinkFaults, Load, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const SEATS: usize = 34;
const HOP: Duration = ms(10);

/// A network with production's timers, in which nobody has paid or read for a while. Nothing takes time but its links.
fn at_rest(sites: usize) -> Verdict<World> {
    let mut world = running(Plan {
        sites,
        tuning: Tuning::default(),
        link_faults: LinkFaults { jitter: Duration::ZERO, ..LinkFaults::delay_only(HOP) },
        disk: Duration::ZERO,
        job: Duration::ZERO,
        load: None,
        audit: 0,
        ..Plan::calm(&[10; SEATS])
    })?;
    world.run_for(ms(15_500))?;
    Ok(world)
}

fn view(world: &World) -> u64 {
    world.machines().filter_map(|id| world.status(id)).map(|status| status.view.0).max().expect("some run")
}

fn time_to_settle(world: &mut World, at: usize) -> Verdict<Duration> {
    let began = world.elapsed();
    settle(world, Some(at % SEATS))?;
    Ok(world.elapsed() - began)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_idle_network_sends_few_messages_and_its_leaders_still_take_turns() -> Verdict {
    let mut world = at_rest(0)?;
    let sent = |world: &World| world.messages_sent().values().sum::<u64>();
    let before = (sent(&world), view(&world), world.coverage.count("TimedOut"));
    for _ in 0..60 {
        world.run_for(seconds(1))?;
        let status = world.status(0).expect("running");
        assert!(status.ready && status.committee.iter().all(|seat| seat.activity == Activity::Voting));
    }
    let each_second = (sent(&world) - before.0) / (60 * SEATS as u64);
    assert!(each_second < 12, "{each_second} of {:?}", world.messages_sent());
    assert!(view(&world) >= before.1 + 4);
    assert_eq!(world.coverage.count("TimedOut"), before.2);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_first_payment_after_a_lull_takes_eight_hops_like_any_other() -> Verdict {
    let mut world = at_rest(0)?;
    // The client's first receipt also waits for a checkpoint.
    settle(&mut world, None)?;
    let mut times = Vec::new();
    for _ in 0..8 {
        world.run_for(ms(4700))?;
        let leader = leader(&world, 0);
        let took = time_to_settle(&mut world, leader + 1)?;
        times.push(took);
    }
    // One that comes just after a heartbeat waits for the pace.
    times.sort();
    assert!(times[5] < 8 * HOP + HOP / 2 && times[7] < 11 * HOP, "{times:?}");
    Ok(())
}

/// The leader of a network at rest has this `fault`, and then someone pays.
fn next_payment_is_within(fault: &str, limit: Duration) -> Verdict {
    let mut slowest = Duration::ZERO;
    for sites in [0, 3] {
        let mut world = at_rest(sites)?;
        let leader = leader(&world, 0);
        match fault {
            "killed" => world.crash(leader, Crash::Kill),
            "silent" => world.partition(&[leader], false),
            _ => world.lose_messages(Box::new(move |from, _, message| {
                from == leader && !matches!(message, Message::Pong(..))
            })),
        }
        let took = time_to_settle(&mut world, leader + 1)?;
        assert!(took < limit + HOP, "{fault}, with {sites} sites: {took:?}");
        slowest = slowest.max(took);
    }
    assert!(slowest < limit, "{fault}, and less than a hop late: {slowest:?}");
    Ok(())
}

/// The limits are those of a committee that never rests, in `ordering.rs`.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_fails_in_a_lull_costs_the_next_payment_no_more_than_in_a_small_committee() -> Verdict {
    next_payment_is_within("killed", 18 * HOP)?;
    next_payment_is_within("silent", ms(Tuning::default().timeout_ms) / 2 + 16 * HOP)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("R732", fails_with = "less than a hop late")]
fn a_leader_that_only_answers_pings_in_a_lull_costs_no_more_than_in_a_small_committee() -> Verdict {
    next_payment_is_within("mute", ms(Tuning::default().timeout_ms) + 16 * HOP)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_peer_that_wakes_all_but_the_leader_fails_no_view() -> Verdict {
    let mut world = at_rest(0)?;
    let timeouts = world.coverage.count("TimedOut");
    for _ in 0..10 {
        let (leader, before) = (leader(&world, 0), view(&world));
        for to in (0..SEATS).filter(|&to| to != leader) {
            world.slip((leader + 1) % SEATS, to, Message::Wake);
        }
        world.run_for(ms(1100))?;
        assert_eq!(view(&world), before + 1);
    }
    assert_eq!(world.coverage.count("TimedOut"), timeouts);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_first_read_after_a_lull_waits_one_round_trip_and_is_not_refused() -> Verdict {
    let mut world = at_rest(0)?;
    world.stop_retrying();
    let verified = world.coverage.count("read verified");
    world.read(0, 5, 0);
    world.run_for(4 * HOP + HOP / 2)?;
    assert_eq!(world.coverage.count("read verified"), verified + 1);
    Ok(())
}

/// Commits never stop reaching the node, so only the pings that it has not been sending can show that they are old.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_dormant_gate_behind_a_clogged_link_denies_no_saved_transfer() -> Verdict {
    let mut world = at_rest(0)?;
    crate::reads::clogged_link_denies_nothing(&mut world)?;
    assert!(!world.status(0).expect("running").ready);
    Ok(())
}

/// Five turns are the most that any answer may lag. The fault begins at different points of a lull's long view.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_node_that_loses_touch_in_a_lull_denies_no_transfer_that_is_six_turns_old() -> Verdict {
    let Tuning { term_ms, timeout_ms, .. } = Tuning::default();
    let turn = ms(term_ms + 2 * timeout_ms) + 12 * HOP;
    for fault in ["cut off", "paused", "pings only"] {
        for (into_lull, was_read) in [(0, false), (1500, true), (4000, false), (6000, true)] {
            let mut world = at_rest(0)?;
            world.run_for(ms(into_lull))?;
            let [victim, other] = [1, 2].map(|nth| (leader(&world, 0) + nth) % SEATS);
            if was_read {
                let read = world.read(0, victim, 0);
                wait(&mut world, "the gate has opened", |world| world.is_finished(read))?;
            }
            if fault == "pings only" {
                world.lose_messages(Box::new(move |_, to, message| {
                    to == victim && !matches!(message, Message::Ping(..) | Message::Pong(..))
                }));
            } else {
                world.partition(&[victim], false);
            }
            if fault == "paused" {
                world.pause(victim, seconds(100));
            }
            let payment = settle(&mut world, Some(other))?.request().expect("a transfer").0.id();
            world.run_for(6 * turn)?;
            world.resume(victim);
            let op = world.look_up(payment, Some(victim));
            world.run_for(seconds(10))?;
            assert_eq!(world.coverage.count("client told NotFound"), 0, "{fault} after {into_lull} ms");
            world.heal_network();
            wait(&mut world, "it finds the receipt", |world| world.is_finished(op))?;
        }
    }
    Ok(())
}

/// A third of the seats, who stay connected, are many leaders in a row and often all of a view's collectors.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn payments_go_on_while_a_third_of_a_large_committee_is_silent() -> Verdict {
    for sites in [0, 3] {
        let mut world = at_rest(sites)?;
        world.partition(&Vec::from_iter((1..SEATS).step_by(3)), false);
        for _ in 0..60 {
            let took = time_to_settle(&mut world, 0)?;
            assert!(took < seconds(2), "{took:?}");
            world.run_for(ms(300))?;
        }
    }
    Ok(())
}

/// Every queue is seconds long while all connect. Messages that were repeated at fixed periods kept them so for ever.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_committee_that_is_short_of_processors_gets_over_its_start() -> Verdict {
    let host = "--validators 150 --hosts 1 --cores 4 --threads 1 --cpu-percent 200 --cache-mib 4";
    let report = Load::from_flags(&format!(
        "{host} --rate 1 --clients 4 --accounts 1000 --warm-up 6 --seconds 6 --drain 3"
    ))
    .run()?;
    assert!(report.whole.max_ms < 5000.0, "{report}");
    Ok(())
}
