//! What the mechanisms for pacing and overload save, where no fault or attack shows it. Journal 1531 lists them all.

use epochal_sim::{Load, Report, Verdict};

pub fn run(flags: &str) -> Verdict<Report> {
    let report = Load::from_flags(&format!("--clients 200 --accounts 10000 --warm-up 1 {flags}")).run()?;
    assert_eq!(report.unresolved(), 0, "{flags}\n{report}");
    Ok(report)
}

/// At the pace of one site there would be over a hundred blocks a second, for a median that is 2 ms shorter.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_distant_committee_makes_fewer_blocks_and_waits_little_longer() -> Verdict {
    let report = run("--validators 12 --round-trip-ms 80 --rate 2000 --seconds 5")?;
    assert!(report.blocks < 5 * 80 && report.whole.p50_ms < 200.0, "{report}");
    Ok(())
}

/// A window that stayed open for a burst would be checked again by each leader. The median is then over 7.4 s, and not about 6.4.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_standing_queue_narrows_the_window_and_so_a_starved_host_clears_it_sooner() -> Verdict {
    let host = "--validators 10 --hosts 1 --cores 2 --cpu-percent 400 --cache-mib 256";
    let report = run(&format!("{host} --rate 500 --burst 1:4:12000 --seconds 12"))?;
    assert!(report.whole.p50_ms < 7200.0, "{report}");
    Ok(())
}

/// Four of thirteen validators replay from servers that give 1 MiB/s. A wait that left a page no time to travel would nearly
/// double their requests.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn busy_and_distant_servers_are_not_asked_for_each_page_many_times() -> Verdict {
    let outage =
        String::from_iter((9..13).map(|id| format!(" --event 500,kill,{id} --event 7000,start,{id}")));
    let network = "--validators 13 --stakes 10 --round-trip-ms 80 --tune serve_history_mib_per_second=1";
    let report = run(&format!("{network} --rate 5000 --seconds 12 {outage}"))?;
    assert!(report.messages_per_s["FetchEntries"] < 3.8, "{report}");
    Ok(())
}
