//! Blocks are relayed within each site, and Byzantine validators lie about sites and relay nothing.

use epochal_sim::{Load, Report, Resource, Verdict};

/// About the bytes of one transfer in a block.
const TRANSFER_BYTES: f64 = 106.0;
/// A p99 that shows no sign of the liars.
const QUICK_MS: f64 = 450.0;

/// Thirty equal seats in three sites, whose blocks are all coded.
fn run(flags: &str) -> Verdict<Report> {
    let network = "--validators 30 --stakes 10 --round-trip-ms 80 --clients 200 --accounts 10000";
    let report = Load::from_flags(&format!("{network} --tune direct_bytes=0 --warm-up 1 {flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    Ok(report)
}

/// Has nine validators tell these lies from the start. None is in the first site.
fn with_liars(lies: &[&str]) -> Verdict<Report> {
    let liars = [1, 2, 4, 5, 7, 8, 10, 11, 13];
    let events = lies.iter().flat_map(|lie| liars.map(|liar| format!(" --event 0,lie,{liar},{lie}")));
    run(&format!("--rate 500 --seconds 20{}", String::from_iter(events)))
}

fn assert_ends_as_quick_as_ever(report: &Report) {
    assert!(
        report.timeline[15..].iter().all(|second| second.p99_ms < QUICK_MS),
        "it did not stay quick\n{report}"
    );
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_crosses_to_each_site_about_twice_and_as_quickly_as_if_it_crossed_to_each_validator() -> Verdict
{
    let load = "--rate 20000 --seconds 2";
    let (declared, undeclared) = (run(load)?, run(&format!("{load} --undeclared-sites"))?);
    let crossings = |report: &Report| report.long_haul_bytes as f64 / (40_000.0 * TRANSFER_BYTES);
    assert!(crossings(&declared) < 6.0 && crossings(&undeclared) > 25.0, "{declared}{undeclared}");
    assert!(declared.whole.p50_ms < undeclared.whole.p50_ms + 5.0, "{declared}{undeclared}");
    Ok(())
}

/// Thirty-six seats under one leader, which has its own site carry every block abroad if it is allowed no `leader_bytes`.
fn under_one_leader(leader_bytes: usize, flags: &str) -> Verdict<Report> {
    let network = "--validators 36 --stakes 10 --round-trip-ms 80 --clients 200 --accounts 10000 --term 60";
    let tuning = format!("--tune direct_bytes=0,pace_us=30000,leader_bytes={leader_bytes}");
    let report = Load::from_flags(&format!("{network} {tuning} --warm-up 1 {flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    Ok(report)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_whose_link_is_too_thin_for_every_site_keeps_up_by_way_of_its_own() -> Verdict {
    let load = "--rate 6000 --seconds 2 --link-mbit 30";
    let (planned, direct) = (under_one_leader(0, load)?, under_one_leader(1 << 20, load)?);
    let busiest = |report: &Report| report.utilisation[&Resource::Egress].busiest_second;
    assert!(busiest(&planned) < 0.8 && busiest(&direct) > 0.95, "{planned}{direct}");
    assert!(planned.whole.p99_ms < QUICK_MS && planned.views() == 1, "{planned}");
    Ok(())
}

/// Each shard then needs two relays of which a quarter are silent, so most blocks reach no other site.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_quarter_of_the_relays_falling_silent_costs_a_leader_with_a_plan_one_short_wait() -> Verdict {
    let liars = String::from_iter((1..36).step_by(4).map(|it| format!(" --event 500,lie,{it},silent-relay")));
    let report = under_one_leader(0, &format!("--rate 1000 --seconds 4{liars}"))?;
    assert!(report.whole.max_ms < 1000.0, "{report}");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn silent_relays_in_other_sites_are_passed_over() -> Verdict {
    assert_ends_as_quick_as_ever(&with_liars(&["silent-relay"])?);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn silent_relays_that_all_declare_one_site_do_not_starve_it() -> Verdict {
    assert_ends_as_quick_as_ever(&with_liars(&["pack-site", "silent-relay"])?);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_small_site_that_liars_have_taken_over_is_served_by_the_whole_committee() -> Verdict {
    recovers_from_a_captured_site("")
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_captured_site_does_not_relapse_where_leaders_rotate() -> Verdict {
    recovers_from_a_captured_site("--seed 4 --term 0")
}

/// The liars have more stake than the site, so their word on its relays prevails.
fn recovers_from_a_captured_site(flags: &str) -> Verdict {
    let liars = [1, 2, 3, 4, 6, 7, 8, 9, 11];
    let events = ["pack-site", "silent-relay"]
        .map(|lie| liars.map(|liar| format!(" --event 0,lie,{liar},{lie}")).concat());
    let report = run(&format!("--sites 5 --rate 500 --seconds 20 {flags}{}", events.concat()))?;
    assert!(report.timeline[15..].iter().all(|it| it.p99_ms < 2000.0), "it was far slower\n{report}");
    assert!(
        report.timeline.windows(5).any(|seconds| seconds.iter().all(|it| it.p99_ms < QUICK_MS)),
        "it was never quick for five seconds\n{report}"
    );
    assert!(report.timeline[19].p99_ms < QUICK_MS, "it never came back\n{report}");
    assert_ends_as_quick_as_ever(&report);
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn liars_that_each_invent_a_site_slow_nobody() -> Verdict {
    assert_ends_as_quick_as_ever(&with_liars(&["invent-site"])?);
    Ok(())
}
