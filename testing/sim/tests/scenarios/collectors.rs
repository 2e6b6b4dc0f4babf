//! Latency across sites, where every site should come to have a collector of votes. A long hop takes 40 ms.

use epochal_sim::{Load, Report, Verdict};

/// Four long hops and the work between them. Five hops could not be this quick.
const FOUR_HOPS_MS: f64 = 200.0;

fn run(flags: &str) -> Verdict<Report> {
    let common = "--clients 200 --accounts 10000 --warm-up 2 --stakes 10 --rate 300 --round-trip-ms 80";
    let report = Load::from_flags(&format!("{common} {flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{flags}\n{report}");
    Ok(report)
}

#[test]
fn a_transfer_takes_four_long_hops_and_a_handover_adds_at_most_five() -> Verdict {
    let report = run("--validators 6 --seconds 4 --event 1000,close-epoch")?;
    assert_eq!(report.handovers, 1);
    assert!(report.whole.p50_ms < FOUR_HOPS_MS && report.whole.max_ms < 2.0 * FOUR_HOPS_MS, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn workers_can_verify_the_qcs_in_place_of_the_ordering_thread() -> Verdict {
    let flags = "--validators 9 --seconds 2 --event 500,close-epoch --tune qcs_on_workers=";
    let (off, on) = (run(&format!("{flags}false"))?, run(&format!("{flags}true"))?);
    let ordering = |report: &Report| report.utilisation[&epochal_sim::Resource::Ordering].mean;
    assert!(on.handovers == 1 && on.timeouts == 0 && ordering(&on) < ordering(&off), "{off}\n{on}");
    Ok(())
}

/// On these links and processors, spreading and checking the backlog would take the new epoch's first leader a long hop.
/// The closes are spread over a term, since one that comes just after a change of leader has that one's backlog as well.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_requests_that_miss_a_close_are_spread_during_the_handover() -> Verdict {
    let machines = "--validators 12 --cores 2 --threads 2 --cpu-percent 170 --link-mbit 300 --large-state";
    let flags = "--clients 300 --accounts 10000 --stakes 10 --rate 30000 --round-trip-ms 80 --seconds 2";
    for close_ms in [500, 600, 700, 800] {
        let report = Load::from_flags(&format!("{flags} {machines} --event {close_ms},close-epoch")).run()?;
        assert_eq!((report.handovers, report.unresolved()), (1, 0), "{report}");
        assert!(report.whole.max_ms < 520.0, "with a close at {close_ms} ms\n{report}");
    }
    Ok(())
}

/// Seven small validators hold a quarter of the stake, and two of them sometimes lead in a row.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn censoring_slow_and_withholding_leaders_cost_little_more_than_their_short_terms() -> Verdict {
    for (lies, limit_ms) in
        [(&["censor"][..], 1500.0), (&["censor", "slow"], 2500.0), (&["withhold"], 2000.0)]
    {
        let lie = |lie| [1, 2, 3, 6, 9, 12, 16].map(|id| format!(" --event 0,lie,{id},{lie}"));
        let events: String = lies.iter().flat_map(lie).collect();
        let flags =
            "--clients 100 --accounts 10000 --validators 20 --rate 100 --round-trip-ms 80 --seconds 20";
        let report = Load::from_flags(&format!("{flags}{events}")).run()?;
        assert!(report.whole.max_ms < limit_ms, "{lies:?}\n{report}");
    }
    Ok(())
}

/// Validators are dealt over the sites in turn, so each run freezes one in every site, and each collector in some run.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_frozen_collector_is_replaced_by_a_neighbour() -> Verdict {
    for first in [0, 3, 6, 9] {
        let freeze: String = (first..first + 3).map(|id| format!(" --event 0,pause,{id}")).collect();
        let report = run(&format!("--validators 12 --seconds 7{freeze}"))?;
        let quickest = report.timeline[5..7].iter().map(|second| second.p50_ms).fold(f64::MAX, f64::min);
        assert!(quickest < FOUR_HOPS_MS, "{freeze}\n{report}");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_proven_equivocator_costs_two_hops_at_each_of_its_turns() -> Verdict {
    let report = run("--validators 7 --seconds 24 --event 0,lie,2,equivocate")?;
    let longest = report.timeline[12..24].iter().map(|second| second.max_ms).fold(0.0, f64::max);
    assert!(longest < 2.0 * FOUR_HOPS_MS, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_frozen_leader_is_noticed_in_a_few_round_trips() -> Verdict {
    let report = run("--validators 12 --seconds 4 --event 1000,pause,leader")?;
    assert!(report.longest_gap_ms < 500.0, "{report}");
    // The frozen node's own clients wait longer, so this looks at the median of the second that follows.
    assert!(report.timeline[1].p50_ms < 1.5 * FOUR_HOPS_MS, "{report}");
    Ok(())
}

/// The last two machines take longer to verify every QC than the others take to make them.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn slow_validators_are_near_the_head_when_the_quorum_comes_to_need_them() -> Verdict {
    let machines = "--validators 10 --cpu-percent 100,100,100,100,100,100,100,100,700,700";
    let faults = "--event 8000,pause,3 --event 8000,pause,4 --event 11500,resume,3 --event 11500,resume,4";
    let flags = "--clients 100 --accounts 10000 --stakes 10 --rate 5000 --round-trip-ms 80 --seconds 12";
    let report = Load::from_flags(&format!("{flags} {machines} {faults}")).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    assert!(report.whole.max_ms < 1500.0, "{report}");
    Ok(())
}
