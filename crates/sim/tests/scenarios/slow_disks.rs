//! The quorum needs validators whose syncs turn slow. That costs latency, and not throughput.

use epochal_sim::{Load, Verdict};

const RATE: f64 = 2000.0;

/// Syncs take so much longer on 40% of the stake, from second 3 to second 53, with a handover in between.
fn the_rate_is_kept(sync_ms: u32) -> Verdict {
    let network = "--validators 7 --stakes 30,10,12,12,12,12,12 --clients 200 --accounts 10000 --warm-up 1";
    let slow = |id| format!("--event 3000,slow-syncs,{id},{sync_ms} --event 53000,slow-syncs,{id},0");
    let events = format!("{} {} --event 30000,close-epoch", slow(0), slow(1));
    let report = Load::from_flags(&format!("{network} --rate {RATE} --seconds 60 {events}")).run()?;
    assert_eq!((report.handovers, report.unresolved()), (1, 0), "{report}");
    // A rate below that offered would leave a backlog, and waits that grow for fifty seconds.
    let syncs = |count: u32| f64::from(count * sync_ms);
    assert!(report.whole.p50_ms < syncs(6) && report.whole.max_ms < syncs(14) + 2000.0, "{report}");
    assert!(report.longest_gap_ms < 10_000.0 && report.timeline[57].p99_ms < 100.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn syncs_of_a_fifth_of_a_second_leave_the_full_rate() -> Verdict {
    the_rate_is_kept(200)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn syncs_of_a_second_leave_the_full_rate() -> Verdict {
    the_rate_is_kept(1000)
}
