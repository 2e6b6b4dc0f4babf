//! Clients run the SDK's polls, and get receipts for as long as a quorum is up.

use epochal_sim::{Load, Report, Verdict};

/// Four of nine validators have a quorum.
const NETWORK: &str =
    "--validators 9 --stakes 2300,2200,2100,1900,300,300,300,300,300 --clients 20 --warm-up 1";

fn run(flags: &str, events: &[&str]) -> Verdict<Report> {
    Load::from_flags(&format!("{NETWORK} {flags} --event {}", events.join(" --event "))).run()
}

/// A poll counts for 30 s, so the outage lasts longer.
#[test]
fn clients_get_receipts_while_most_validators_are_down_and_across_a_close() -> Verdict {
    for (profile, fault) in [(9, "kill"), (2, "pause")] {
        let mut events = Vec::from_iter((4..9).map(|small| format!("1000,{fault},{small}")));
        events.push("20000,close-epoch".into());
        let events = Vec::from_iter(events.iter().map(String::as_str));
        let report = run(&format!("--profile {profile} --rate 10 --seconds 45"), &events)?;
        assert_eq!((report.unresolved(), report.handovers), (0, 1), "{report}");
        assert!(report.timeline[25..].iter().all(|second| second.max_ms < 1000.0), "{report}");
        assert!(report.coverage.count("poll vouched for by the Quorum") >= 2, "the model is too easy");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_is_replaying_vouches_for_its_epoch() -> Verdict {
    let flags = "--profile 9 --rate 2000 --seconds 40 --tune serve_history_mib_per_second=1";
    let restarts = [("1000,kill", 4..9), ("21000,start", 4..9)];
    let events = restarts.into_iter().flat_map(|(event, small)| small.map(move |id| format!("{event},{id}")));
    let events = Vec::from_iter(events);
    let report = run(flags, &Vec::from_iter(events.iter().map(String::as_str)))?;
    assert!(report.coverage.count("validator vouched while it served no reads") > 0, "{report}");
    assert_eq!(report.unresolved(), 0, "{report}");
    Ok(())
}
