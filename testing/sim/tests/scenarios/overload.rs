//! An overload costs waiting, and not throughput.

use epochal_sim::{Load, Report, Verdict};

/// The burst begins after two seconds, and lasts for six.
const BURST: std::ops::Range<usize> = 2..8;

fn with_burst(network: &str, usual: u32, rate: u32, seconds: u32) -> Verdict<Report> {
    let load = format!("--rate {usual} --burst {}:{}:{rate} --seconds {seconds}", BURST.start, BURST.len());
    Load::from_flags(&format!("--clients 200 --accounts 10000 --cache-mib 256 --warm-up 1 {network} {load}"))
        .run()
}

/// The seconds in which over `backlog` transfers wait throughout, but for the first, in which windows grow.
fn backlogged(report: &Report, backlog: f64) -> std::ops::Range<usize> {
    let waiting = report.timeline.iter().scan(0.0, |waiting, second| {
        *waiting += second.offered_per_s - second.settled_per_s;
        Some(*waiting)
    });
    BURST.start + 1..1 + Vec::from_iter(waiting).iter().rposition(|&waiting| waiting > backlog).unwrap_or(0)
}

fn settled_per_s(report: &Report, seconds: std::ops::Range<usize>) -> f64 {
    report.timeline[seconds.clone()].iter().map(|second| second.settled_per_s).sum::<f64>()
        / seconds.len() as f64
}

/// Finds the network's best rate by offering a little `more` than that, and then offers three times as much.
fn keeps_its_rate_and_recovers(network: &str, more: u32) -> Verdict {
    let usual = more / 10;
    let best = settled_per_s(&with_burst(network, usual, more, 8)?, BURST.start + 1..BURST.end);
    assert!(best < 0.95 * f64::from(more), "the network can do more than {more} a second");

    let report = with_burst(network, usual, 3 * best as u32, 34)?;
    let overloaded = backlogged(&report, best);
    let kept = settled_per_s(&report, overloaded.clone());
    println!("{network}: {kept:.0} of {best:.0} a second, in the seconds {overloaded:?}");
    assert!(kept >= 0.85 * best, "{kept:.0} of {best:.0} a second\n{report}");
    let (before, after) = (report.timeline[0], report.timeline[overloaded.end + 5]);
    assert!(after.p50_ms < 1.5 * before.p50_ms && report.unresolved() == 0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn four_validators_at_three_times_their_capacity_keep_their_rate_and_recover_in_five_seconds() -> Verdict {
    keeps_its_rate_and_recovers("--validators 4 --hosts 1 --cores 2 --cpu-percent 400", 11_000)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn three_sites_at_three_times_their_capacity_keep_their_rate_and_recover_in_five_seconds() -> Verdict {
    keeps_its_rate_and_recovers(
        "--validators 36 --round-trip-ms 80 --hosts 3 --cores 3 --cpu-percent 300",
        8_000,
    )
}
