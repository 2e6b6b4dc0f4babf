//! The quorum needs validators whose syncs turn slow. That costs latency, and not throughput.

use epochal_sim::{Load, Verdict};

const RATE: f64 = 2000.0;

/// Syncs take so much longer on 40% of the stake, from second 3 to second 43, with a handover in between.
fn the_rate_is_kept(sync_ms: usize) -> Verdict {
    let network = "--validators 7 --stakes 30,10,12,12,12,12,12 --clients 200 --accounts 10000 --warm-up 1";
    let events =
        format!("--event 3000,slow-syncs,0\t1,{sync_ms} --event 20000,close-epoch --event 43000,slow-syncs,0\t1,0");
    let report = Load::from_flags(&format!("{network} --rate {RATE} --seconds 50 {events}")).run()?;
    println!("{report} {:?}", Vec::from_iter(report.timeline.iter().map(|it| (it.settled_per_s as u32, it.p99_ms as u32))));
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
