//! The main job in small and in simulated time, so that no change can slow it unnoticed. `bench/main-job` runs it on real processes.

use std::cell::RefCell;
use std::collections::BTreeMap;

use epochal_sim::{Load, Verdict, World};

const THREE_SITES: &str = "--round-trip-ms 80 --clients 200 --warm-up 2";

/// Two banks join and two leave. The newcomers sync the state, reach the head, and then fall 180,000 entries behind.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn newcomers_that_fall_behind_are_seated_and_no_payment_waits_for_them() -> Verdict {
    let load = "--validators 9 --rate 30000 --accounts 300000 --large-state --cache-mib 256 --seconds 22";
    let events = [
        "1000,join,9,1000",
        "1000,join,10,1000",
        "1000,leave,1",
        "1000,leave,2",
        "7000,pause,9",
        "7000,pause,10",
        "13000,resume,9",
        "13000,resume,10",
        "14000,close-epoch",
    ];
    let load = Load::from_flags(&format!("{THREE_SITES} {load} --event {}", events.join(" --event ")));
    let mut world = World::new(load.plan())?;
    let most_behind = RefCell::new(0);
    let report = load.run_in(&mut world, |world| {
        if let Some(status) =
            world.machines().nth(9).and_then(|id| world.status(id)).filter(|it| it.position.0 > 0)
        {
            let behind = world.history.position().0.saturating_sub(status.position.0);
            most_behind.replace_with(|most| behind.max(*most));
        }
    })?;
    assert!(
        report.coverage.count("StateSyncEnded") >= 2 && most_behind.take() > 150_000,
        "the model is too easy"
    );
    assert!(report.worst_window_p99_ms < 450.0 && report.unresolved() == 0, "{report}");
    assert_eq!([1, 2, 9, 10].map(|id| world.stake(id)), [0, 0, 1000, 1000], "{report}");
    assert_eq!(world.coverage.count("link left unread for what it forwarded"), 0);
    Ok(())
}

/// The messages of each kind that the mean validator sends in a second, under load and through a handover.
fn messages_per_second(validators: u32) -> Verdict<BTreeMap<String, f64>> {
    let load = format!("--validators {validators} --rate 2000 --seconds 10 --event 5000,close-epoch");
    let load = Load::from_flags(&format!("{THREE_SITES} {load}"));
    let mut world = World::new(load.plan())?;
    let report = load.run_in(&mut world, |_| ())?;
    assert_eq!((report.handovers, report.unresolved()), (1, 0), "{report}");
    let validator_seconds = f64::from(validators) * world.elapsed().as_secs_f64();
    Ok(world
        .messages_sent()
        .into_iter()
        .map(|(kind, count)| (kind, count as f64 / validator_seconds))
        .collect())
}

/// Traffic from all to all is cheap in a test and dear at 150 seats. It shows as messages that each validator sends for
/// each further seat. Lower a budget when you can, and raise one only with a measurement at 150.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_larger_committee_costs_each_validator_only_the_messages_that_are_budgeted() -> Verdict {
    const SEATS: [u32; 2] = [12, 48];
    let budget = |kind: &str| match kind {
        // Every validator is read from, so each asks the heaviest quorum. Half of this is the start.
        "Ping" => 0.8,
        "Pong" => 0.9,
        // Only the larger committee codes its blocks.
        "Shard" => 0.7,
        // One message to every seat in the whole run, as at a start or a close.
        _ => 0.1,
    };
    let (small, large) = (messages_per_second(SEATS[0])?, messages_per_second(SEATS[1])?);
    let mut excesses = Vec::new();
    for (kind, rate) in &large {
        let per_seat = (rate - small.get(kind).unwrap_or(&0.0)) / f64::from(SEATS[1] - SEATS[0]);
        println!(
            "{kind}: {:.2?} and {rate:.2} a second, or {per_seat:.3} for each further seat",
            small.get(kind)
        );
        if per_seat > budget(kind) {
            excesses.push((kind, per_seat));
        }
    }
    assert!(excesses.is_empty(), "messages a second for each further seat: {excesses:.2?}");
    Ok(())
}
