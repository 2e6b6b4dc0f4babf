//! No fixed pace, size or round trip limits the rate.

use epochal_sim::{Load, Report, Verdict};

fn run(flags: &str) -> Verdict<Report> {
    let network =
        "--validators 4 --round-trip-ms 80 --clients 200 --accounts 10000 --cache-mib 1024 --cpu-percent 50";
    Load::from_flags(&format!("{network} --warm-up 1 --drain 1 {flags}")).run()
}

/// With one proposal at a time, there would be one block in each round trip at most.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_distant_cosigner_does_not_set_the_pace_of_blocks() -> Verdict {
    let report = run("--rate 2000 --seconds 3 --cosigner-round-trip-us 40000")?;
    assert!(report.blocks > 3 * 30 && report.unresolved() == 0, "{report}");
    Ok(())
}

/// At this pace the first limit on a block's size allows 39,000 transfers a second, and the largest block 156,000.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_surge_is_followed_at_the_pace_of_a_vast_committee() -> Verdict {
    let report = run("--tune pace_us=80000 --rate 10000 --seconds 2 --burst 0:2:220000")?;
    assert!(report.timeline[1].settled_per_s > 190_000.0 && report.unresolved() == 0, "{report}");
    Ok(())
}
