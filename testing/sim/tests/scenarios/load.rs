//! Open-loop load on finite hardware. Every assertion is on simulated time.

use epochal_protocol::Payload;
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, Load, Report, Resource, Verdict, World, ms, seconds};

use crate::script::forgery;

/// The bytes of one transfer as its client signs it.
const TRANSFER_BYTES: f64 = 159.0;

/// Runs a scenario with a small population, in which every polite transfer must be saved in the end.
fn run(flags: &str) -> Verdict<Report> {
    let report = Load::from_flags(&format!("--clients 200 --accounts 10000 --warm-up 1 {flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{flags}\n{report}");
    Ok(report)
}

fn busiest_second(report: &Report, resource: Resource) -> f64 {
    report.utilisation[&resource].busiest_second
}

#[test]
fn a_scenario_gives_the_same_report_every_time_and_another_seed_does_not() -> Verdict {
    let flags = "--rate 200 --seconds 1 --round-trip-ms 80";
    let first = run(flags)?;
    assert!(first == run(flags)? && first != run(&format!("{flags} --seed 1"))?);
    Ok(())
}

#[test]
fn an_idle_term_has_two_blocks() -> Verdict {
    let report = run("--rate 10 --seconds 5 --burst 0:5:0")?;
    assert!(report.blocks < 9 * 5, "{report}");
    Ok(())
}

#[test]
fn a_transfer_across_three_sites_takes_from_four_to_seven_long_hops() -> Verdict {
    let report = run("--validators 6 --stakes 10 --rate 300 --seconds 2 --round-trip-ms 80")?;
    assert!((160.0..280.0).contains(&report.whole.p50_ms), "{report}");
    assert!(report.stats.reads_served > 0 && report.stats.reads_failed == 0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn nothing_settles_faster_than_the_links_can_carry_it() -> Verdict {
    let flags = "--rate 10000 --seconds 2";
    assert!(run(flags)?.whole.settled_per_s > 9500.0);
    let report = run(&format!("{flags} --ingress-mbit 8"))?;
    assert!(report.whole.settled_per_s < 1e6 / TRANSFER_BYTES, "{report}");
    assert!(busiest_second(&report, Resource::Ingress) > 0.9, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_narrow_egress_is_busy_in_proportion_and_adds_latency() -> Verdict {
    let with_egress = |mbit| run(&format!("--rate 2000 --seconds 2 --link-mbit {mbit} --ingress-mbit 1000"));
    let (wide, narrow) = (with_egress(400)?, with_egress(20)?);
    let ratio = narrow.utilisation[&Resource::Egress].mean / wide.utilisation[&Resource::Egress].mean;
    assert!((15.0..25.0).contains(&ratio) && narrow.whole.p50_ms > wide.whole.p50_ms, "{wide}{narrow}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn nodes_that_share_one_core_saturate_it_and_still_save_everything() -> Verdict {
    let report = run("--rate 20000 --seconds 2 --hosts 1 --cores 1")?;
    assert!(report.utilisation[&Resource::Cores].mean > 0.95, "{report}");
    assert!((5000.0..19_000.0).contains(&report.whole.settled_per_s), "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn slow_disks_delay_commits_only_if_the_quorum_needs_them() -> Verdict {
    const SEEDS: u32 = 8;
    let p50 = |syncs, seed| {
        Ok(run(&format!("--stakes 10 --rate 1000 --seconds 4 --sync-us {syncs} --seed {seed}"))?.whole.p50_ms)
    };
    let one_slow = p50("1000,1000,1000,20000", 0)?;
    // One seed's median lies up to 2 ms from the mean, which is only 1 ms above four syncs.
    let two_slow = (0..SEEDS).map(|seed| p50("1000,20000", seed)).sum::<Verdict<f64>>()? / f64::from(SEEDS);
    assert!(one_slow < 40.0 && two_slow > 80.0, "{one_slow} and {two_slow} ms");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_burst_beyond_capacity_is_cleared_and_latency_returns_to_normal() -> Verdict {
    let report = run("--rate 2000 --seconds 10 --burst 2:2:90000 --cpu-percent 500")?;
    let [before, during, after] = [1, 3, 9].map(|second| report.timeline[second]);
    assert!(during.settled_per_s < 0.8 * during.offered_per_s && during.settled_per_s > 10_000.0, "{report}");
    assert!(after.p50_ms < 1.5 * before.p50_ms, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_queue_to_a_paused_validator_overflows_and_it_is_a_voter_again_after_it_resumes() -> Verdict {
    let events = "--event 0,pause,3 --event 7000,resume,3 --event 9000,kill,2";
    let report = run(&format!("--stakes 30,25,25,20 --rate 5000 --burst 0:7:50000 --seconds 11 {events}"))?;
    assert!(report.coverage.count("message dropped at a full link") > 0, "{report}");
    assert!(report.timeline[10].p50_ms < 100.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn forty_validators_change_their_committee_and_lose_their_leader_under_load() -> Verdict {
    let changes =
        "--event 0,join,40,1000 --event 0,leave,1 --event 4000,close-epoch --event 7000,kill,leader";
    let report = run(&format!("--validators 40 --rate 1000 --seconds 9 --round-trip-ms 80 {changes}"))?;
    assert_eq!((report.handovers, report.seats), (1, 40), "{report}");
    assert!(report.coverage.count("StateSyncEnded") > 0, "{report}");
    assert!(report.worst_window_p99_ms < 1000.0 && report.longest_gap_ms < 600.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn polite_transfers_are_saved_beside_each_kind_of_rude_client() -> Verdict {
    for (case, rate, is_valid) in [
        ("one-key", 20_000, true),
        ("many-keys", 20_000, true),
        ("batches", 50, true),
        ("resends", 20_000, true),
        ("reads", 20_000, true),
        ("forgeries", 20_000, false),
        ("impersonation", 20_000, false),
    ] {
        let report = run(&format!("--rate 1000 --seconds 1 --rude {case} --rude-rate {rate}"))?;
        assert!(report.stats.rude_calls > rate / 2, "{case}\n{report}");
        assert_eq!(report.stats.rude_served > 0, is_valid, "{case}\n{report}");
        assert!(report.whole.p99_ms < 1000.0, "{case}\n{report}");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_reader_that_outruns_the_replica_is_left_unread_and_never_refused() -> Verdict {
    let report = run("--rate 200 --seconds 1 --cpu-percent 1000 --rude reads --rude-rate 60000")?;
    assert!(report.coverage.count("call left unread for want of credit") > 0, "{report}");
    assert!(report.stats.reads_served > 0 && report.stats.reads_failed == 0, "{report}");
    Ok(())
}

/// The report of a scenario in which one polite client makes all the load.
fn one_client(flags: &str) -> Verdict<Report> {
    let report =
        Load::from_flags(&format!("--clients 1 --accounts 10000 --warm-up 0 --stakes 10 {flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{flags}\n{report}");
    Ok(report)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn one_large_client_has_its_rate_from_the_start_in_a_large_committee() -> Verdict {
    let report = one_client("--validators 32 --rate 500 --burst 1:2:30000 --seconds 3 --round-trip-ms 150")?;
    assert!(report.whole.max_ms < 1100.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_large_client_leaves_a_frozen_home_and_sends_again_only_what_was_in_flight() -> Verdict {
    let report =
        one_client("--validators 7 --rate 20000 --seconds 4 --round-trip-ms 80 --event 2000,pause,0")?;
    assert!(report.whole.max_ms < 1500.0, "{report}");
    assert!(report.stats.sends < report.stats.saved + 20_000, "{report}");
    Ok(())
}

/// One connection to these slow nodes carries about 10,000 transfers a second, and its first credit is five times that.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn one_large_client_does_not_queue_at_its_home_while_other_validators_idle() -> Verdict {
    let report = one_client("--rate 40000 --seconds 6 --cpu-percent 500")?;
    assert!(report.timeline[1..6].iter().all(|second| second.settled_per_s > 30_000.0), "{report}");
    assert!(report.whole.max_ms < 1500.0, "{report}");
    assert!(report.stats.sends < report.stats.saved * 5 / 4, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_backlog_many_seconds_deep_clears_at_a_level_rate() -> Verdict {
    let report = one_client("--rate 90000 --seconds 6 --cpu-percent 500")?;
    let rates = Vec::from_iter(report.timeline[1..6].iter().map(|second| second.settled_per_s));
    assert!(report.whole.max_ms > 4000.0, "that was no backlog\n{report}");
    assert!(rates.iter().all(|rate| *rate > 30_000.0), "{report}");
    assert!(rates.iter().all(|rate| *rate > 0.6 * rates.iter().sum::<f64>() / 5.0), "{report}");
    assert!(report.stats.sends < report.stats.saved * 5 / 4, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn polite_clients_pass_a_flood_of_twice_what_the_network_can_take() -> Verdict {
    for (case, most_ms) in [("one-key", 700.0), ("many-keys", 700.0), ("impersonation", 150.0)] {
        let flags = format!("--rate 200 --seconds 4 --hosts 1 --cores 4 --rude {case} --rude-rate 100000");
        let report = run(&flags)?;
        assert!(report.whole.p50_ms < most_ms, "{case}\n{report}");
    }
    Ok(())
}

/// The limit is that of `outsider flood`.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("O145", fails_with = "the polite clients' p99 was over a second")]
fn polite_clients_pass_a_flood_within_a_second_on_slower_processors() -> Verdict {
    let host = "--hosts 1 --cores 4 --cpu-percent 400";
    let report = run(&format!("{host} --rate 100 --seconds 6 --rude many-keys --rude-rate 100000"))?;
    assert!(report.whole.p99_ms < 1000.0, "the polite clients' p99 was over a second\n{report}");
    Ok(())
}

/// The backlog clears, but at a third of what the links could carry: forwarding is not paced by the link, so votes queue
/// behind it, and each new leader is sent a whole window again.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_overload_of_every_egress_is_cleared() -> Verdict {
    let flags = "--clients 200 --accounts 10000 --warm-up 1 --rate 10000 --seconds 2 --link-mbit 8 --ingress-mbit 1000";
    let report = Load::from_flags(flags).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    assert!(report.whole.settled_per_s < 1e6 / TRANSFER_BYTES, "{report}");
    assert!(report.utilisation[&Resource::Egress].busiest_second > 0.9, "{report}");
    Ok(())
}

/// The client offers twice what the network can take, so seconds of its calls are waiting when the fault strikes.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_deep_backlog_clears_whatever_befalls_its_home() -> Verdict {
    for fault in ["kill,0", "pause,0", "isolate,0", "lie,0,drop-requests"] {
        let report =
            one_client(&format!("--rate 45000 --seconds 4 --cpu-percent 1000 --event 3000,{fault}"))?;
        assert!(report.timeline[2].p50_ms > 2000.0, "that was no backlog: {fault}\n{report}");
        assert!(report.longest_gap_ms < 3500.0, "{fault}\n{report}");
        assert!(report.stats.sends < report.stats.saved * 5 / 4, "{fault}\n{report}");
    }
    Ok(())
}

/// Ten validators share four slow cores. Short terms would have few blocks, and honest leaders would be timed out.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn terms_grow_where_processors_are_scarce() -> Verdict {
    let machine = "--validators 10 --hosts 1 --cores 4 --threads 2 --cpu-percent 600 --stakes 10";
    let flags = format!("--clients 200 --accounts 10000 {machine} --rate 3000 --warm-up 5 --seconds 8");
    let report = Load::from_flags(&flags).run()?;
    assert!(report.timeouts == 0 && report.whole.max_ms < 750.0, "{report}");
    Ok(())
}

/// The flags that have these validators attack from the start.
fn lies(liars: &[usize], attacks: &[&str]) -> String {
    attacks
        .iter()
        .flat_map(|attack| liars.iter().map(move |id| format!(" --event 0,lie,{id},{attack}")))
        .collect()
}

/// Ten validators share four cores of this slowness, and three of them attack. The limit is that of `bench/liars/run`.
fn is_prompt_on_a_slow_host(cpu_percent: u16, attacks: &[&str]) -> Verdict {
    let host = format!("--validators 10 --stakes 10 --hosts 1 --cores 4 --cpu-percent {cpu_percent}");
    let lies = lies(&[1, 2, 3], attacks);
    let report = run(&format!("{host} --tune direct_bytes=1048576 --rate 2000 --seconds 6{lies}"))?;
    assert!(report.whole.max_ms < 5000.0, "a transfer waited for over 5 s\n{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_crowd_gives_way_where_processors_are_scarce() -> Verdict {
    is_prompt_on_a_slow_host(500, &["crowd"])
}

/// So the two tests below fail by their floods, and not by the host alone.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn censors_hold_no_transfer_for_five_seconds_on_a_slower_host() -> Verdict {
    is_prompt_on_a_slow_host(800, &["censor"])
}

/// The host has nothing to spare for the first 2 MiB that each leader reads of each liar, or for the liars' own sending.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K20", fails_with = "a transfer waited for over 5 s")]
fn censors_that_stuff_the_leaders_hold_no_transfer_for_five_seconds_on_a_slower_host() -> Verdict {
    is_prompt_on_a_slow_host(800, &["stuff", "censor"])
}

/// Each censor forwards so many forgeries to every honest validator ten times a second, and is never overdrawn.
fn is_prompt_beside_censors_that_forge(forgeries: usize) -> Verdict {
    let host =
        "--validators 10 --stakes 10 --hosts 1 --cores 4 --cpu-percent 500 --tune direct_bytes=1048576";
    let lies = lies(&[1, 2, 3], &["censor"]);
    let load = Load::from_flags(&format!(
        "--clients 200 --accounts 10000 --warm-up 1 {host} --rate 100 --seconds 1{lies}"
    ));
    let mut world = World::new(load.plan())?;
    load.run_in(&mut world, |_| ())?;
    let junk = Message::Forward { requests: Payload::new(&vec![forgery(); forgeries]), light: 0 };
    world.offer(2000);
    for _ in 0..200 {
        for to in [0, 4, 5, 6, 7, 8, 9] {
            (1..4).for_each(|liar| world.carry(liar, to, &junk));
        }
        world.run_for(ms(100))?;
    }
    assert_eq!(world.coverage.count("link left unread for what it forwarded"), 0);
    let waits =
        world.traffic_stats().transfers.iter().map(|sent| sent.saved.unwrap_or(world.elapsed()) - sent.due);
    let longest = waits.max().expect("there were transfers");
    assert!(longest < seconds(5), "a transfer waited for {longest:?}");
    Ok(())
}

/// So the next test fails by its forgeries, and not by the host alone.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn censors_that_forward_a_few_forgeries_hold_no_transfer_up() -> Verdict {
    is_prompt_beside_censors_that_forge(1)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K20", fails_with = "a transfer waited for")]
fn censors_that_forward_many_forgeries_within_their_allowance_hold_no_transfer_up() -> Verdict {
    is_prompt_beside_censors_that_forge(200)
}

/// No block needs checking for seconds at a time here, and the crowd must go on giving way meanwhile.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_crowd_holds_no_transfer_for_five_seconds_on_a_slower_host() -> Verdict {
    is_prompt_on_a_slow_host(800, &["crowd"])
}

/// The log stands still in a lull, but empty blocks commit, so no quorum is waiting for a seat.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_crowd_that_has_the_host_to_itself_in_a_lull_holds_no_transfer_for_five_seconds() -> Verdict {
    let host =
        "--validators 10 --stakes 10 --hosts 1 --cores 4 --cpu-percent 800 --tune direct_bytes=1048576";
    let report =
        run(&format!("{host} --rate 2000 --seconds 14 --burst 2:8:0{}", lies(&[1, 2, 3], &["crowd"])))?;
    assert!(report.whole.max_ms < 5000.0, "a transfer waited for over 5 s\n{report}");
    Ok(())
}

/// The liars' own turns add entries, so it may seem that no quorum needs the seat that is behind.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_crowd_that_votes_only_for_its_own_leaders_keeps_no_seat_behind() -> Verdict {
    const LIARS: [usize; 3] = [1, 4, 7];
    let host =
        "--validators 10 --stakes 10 --hosts 1 --cores 4 --cpu-percent 500 --tune direct_bytes=1048576";
    let events = format!("--event 1000,kill,9{}", lies(&LIARS, &["crowd"]));
    let load = Load::from_flags(&format!(
        "--clients 200 --accounts 10000 --warm-up 1 {host} --rate 2000 --seconds 8 {events}"
    ));
    let mut world = World::new(load.plan())?;
    load.run_in(&mut world, |_| ())?;
    world.lose_messages(Box::new(|from, to, message| {
        matches!(message, Message::Vote(_)) && LIARS.contains(&from) && !LIARS.contains(&to)
    }));
    world.offer(2000);
    world.start(9)?;
    world.run_until("it has caught up", seconds(10), |world| {
        world
            .status(9)
            .is_some_and(|status| status.role == Role::Voting && status.position >= world.history.position())
    })
}

/// A seat starts again after seven seconds, on a host that its load nearly fills. No quorum needs it.
fn catches_up_under_a_heavy_load(attacks: &[&str]) -> Verdict {
    let host =
        "--validators 10 --stakes 10 --hosts 1 --cores 4 --cpu-percent 300 --tune direct_bytes=1048576";
    let events = format!("--event 1000,kill,9{}", lies(&[1, 4, 7], attacks));
    let load = Load::from_flags(&format!(
        "--clients 200 --accounts 10000 --warm-up 1 {host} --rate 12000 --seconds 8 {events}"
    ));
    let mut world = World::new(load.plan())?;
    load.run_in(&mut world, |_| ())?;
    world.offer(12_000);
    world.start(9)?;
    world.run_until("it votes", seconds(15), |world| {
        world.status(9).is_some_and(|status| status.role == Role::Voting)
    })
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_seat_that_no_quorum_needs_catches_up_under_a_heavy_load() -> Verdict {
    catches_up_under_a_heavy_load(&[])
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_seat_that_no_quorum_needs_catches_up_beside_a_crowd() -> Verdict {
    catches_up_under_a_heavy_load(&["crowd"])
}

/// A validator that receives 1 MB/s is down while the log `grows`, and then the quorum needs it.
fn replays_over_a_narrow_link(seats: usize, grows: impl Fn(&mut World) -> Verdict, limit: u64) -> Verdict {
    let links = format!("--validators {seats} --link-mbit 1000,1000,8{}", ",1000".repeat(seats - 3));
    let flags = format!("{links} --round-trip-ms 80 --cache-mib 512 --tune copy.far_entries=100000000");
    let load = Load::from_flags(&format!(
        "--clients 20 --accounts 10000 --stakes 10 --warm-up 0 --rate 100 --seconds 1 {flags}"
    ));
    let mut world = World::new(load.plan())?;
    load.run_in(&mut world, |_| ())?;
    world.crash(2, Crash::Kill);
    grows(&mut world)?;
    (3..3 + seats / 3).for_each(|id| world.crash(id, Crash::Kill));
    world.start(2)?;
    let payment = world.pay(Some(0));
    world.run_until("the transfer is saved", seconds(limit), |world| world.saved(payment).is_some())
}

/// It has missed 28 MB of the largest requests, and is allowed twice the time that those take.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_replay_over_a_narrow_link_is_not_sent_each_page_many_times() -> Verdict {
    let grows = |world: &mut World| {
        for nth in 0..600 {
            let request = world.sign_ballast();
            world.submit_ballast(request, nth % 2);
            world.run_for(ms(5))?;
        }
        world.run_until("all is saved", seconds(60), world.requests_so_far())
    };
    replays_over_a_narrow_link(4, grows, 2 * 28)
}

/// It has missed 19 MB of single transfers, which it asks for in several ranges at once.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_replay_of_many_ranges_over_a_narrow_link_is_not_sent_each_page_many_times() -> Verdict {
    let grows = |world: &mut World| {
        world.offer(20_000);
        world.run_for(seconds(5))?;
        world.offer(0);
        world.run_for(seconds(3))
    };
    replays_over_a_narrow_link(4, grows, 2 * 19)
}

/// With 22 seats it has fourteen peers to ask, and no page comes whole for seconds.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_replay_from_many_peers_over_a_narrow_link_is_not_sent_each_page_many_times() -> Verdict {
    let grows = |world: &mut World| {
        world.offer(10_000);
        world.run_for(seconds(4))?;
        world.offer(0);
        world.run_for(seconds(3))
    };
    replays_over_a_narrow_link(22, grows, 2 * 8)
}

/// The liar sends each leader 10 MB/s, and 15 MB in all fit in the queues on the way.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_reads_little_of_what_it_has_no_use_for() -> Verdict {
    let report = run("--stakes 10 --rate 200 --seconds 20 --link-mbit 1000 --event 0,lie,3,stuff")?;
    assert!(report.utilisation[&Resource::Ingress].mean < 0.015, "{report}");
    Ok(())
}

/// The committee and the liars of `bench/liars/run`. Most other seeds stay within the limit.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K20", fails_with = "a transfer waited for over 5 s")]
fn censors_that_stuff_the_leaders_of_twenty_validators_hold_no_transfer_for_five_seconds() -> Verdict {
    let host = "--validators 20 --hosts 1 --cores 8 --cpu-percent 250 --tune direct_bytes=1048576";
    let report = run(&format!(
        "{host} --rate 2000 --seconds 12{}",
        lies(&[1, 2, 3, 6, 9, 12, 16], &["stuff", "censor"])
    ))?;
    assert!(report.whole.max_ms < 10_000.0, "the longest wait is far beyond what is known\n{report}");
    assert!(report.whole.max_ms < 5000.0, "a transfer waited for over 5 s\n{report}");
    Ok(())
}

/// The node sends its window again and again, and none of it is placed. Every run fails if an honest node's votes are held up.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_node_with_a_backlog_keeps_within_its_allowance_through_an_outage() -> Verdict {
    let outage = "--event 1500,pause,2 --event 1500,pause,3 --event 20000,resume,2";
    let report =
        one_client(&format!("--rate 100 --burst 1:1:60000 --seconds 22 --round-trip-ms 80 {outage}"))?;
    assert!(report.whole.max_ms < 22_000.0, "{report}");
    Ok(())
}

/// One client offers 60,000 transfers in a second, to four validators that share one core of this slowness.
fn burst_on_one_core(cpu_percent: u16) -> Verdict<Report> {
    one_client(&format!(
        "--hosts 1 --cores 1 --cpu-percent {cpu_percent} --rate 200 --burst 1:1:60000 --seconds 12 --drain 120"
    ))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_starved_host_saves_a_whole_burst_in_the_end_and_a_quick_one_in_time() -> Verdict {
    let (starved, quick) = (burst_on_one_core(800)?, burst_on_one_core(100)?);
    assert!(starved.utilisation[&Resource::Cores].mean > 0.95, "{starved}");
    assert!(quick.whole.max_ms < 30_000.0, "{quick}");
    Ok(())
}

/// The limit is that of `bench/outsider`.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("O8", fails_with = "a transfer waited for over 30 s")]
fn a_starved_host_saves_a_burst_in_thirty_seconds() -> Verdict {
    let report = burst_on_one_core(800)?;
    assert!(report.whole.max_ms < 30_000.0, "a transfer waited for over 30 s\n{report}");
    Ok(())
}

/// The same burst, to validators whose disks take 300 ms to sync, and whose caches have this size.
fn burst_in_slow_rounds(cache_mib: usize) -> Verdict<Report> {
    one_client(&format!(
        "--sync-us 300000 --cache-mib {cache_mib} --rate 200 --burst 1:1:60000 --seconds 12 --drain 120"
    ))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn slow_rounds_save_a_whole_burst_in_the_end_and_with_a_large_cache_in_time() -> Verdict {
    let (small, large) = (burst_in_slow_rounds(4)?, burst_in_slow_rounds(256)?);
    assert!(small.utilisation[&Resource::Cores].mean < 0.05, "{small}");
    assert!(large.whole.max_ms < 30_000.0, "{large}");
    Ok(())
}

/// The limit is that of `bench/outsider`. The cache keeps each block to 825 transfers.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn slow_rounds_with_a_small_cache_save_a_burst_in_thirty_seconds() -> Verdict {
    let report = burst_in_slow_rounds(4)?;
    assert!(report.whole.max_ms < 30_000.0, "a transfer waited for over 30 s\n{report}");
    Ok(())
}

/// Five validators of seven share one core of this slowness, and one of them restarts.
fn a_bare_quorum_stalls_for_under_ten_seconds(flags: &str) -> Verdict {
    let host = format!("--validators 7 --stakes 10 --hosts 1 --cores 1 --threads 2 {flags}");
    let events = "--event 1000,kill,5 --event 1000,kill,6 --event 5000,kill,1 --event 6500,start,1";
    let load = "--clients 20 --accounts 10000 --warm-up 0 --rate 700 --seconds 20 --drain 120";
    let report = Load::from_flags(&format!("{host} {load} {events}")).run()?;
    assert!(report.unresolved() == 0, "{report}");
    assert!(report.longest_gap_ms < 10_000.0, "it stalled for over 10 s\n{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn one_restart_stalls_a_bare_quorum_for_under_ten_seconds() -> Verdict {
    a_bare_quorum_stalls_for_under_ten_seconds("--cpu-percent 100")
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn one_restart_stalls_a_starved_bare_quorum_for_under_ten_seconds() -> Verdict {
    a_bare_quorum_stalls_for_under_ten_seconds("--cpu-percent 1600")
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("R904", fails_with = "it stalled for over 10 s")]
fn a_starved_bare_quorum_stalls_for_under_ten_seconds_where_leaders_stay() -> Verdict {
    a_bare_quorum_stalls_for_under_ten_seconds("--cpu-percent 1600 --term 60")
}
