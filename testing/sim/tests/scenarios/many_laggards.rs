//! Most seats, with a fifth of the stake, restart together under load. The few that stayed up cannot carry them all at once.

use epochal_sim::{Load, Verdict};

/// The load and the serving rate are both a 32nd of 51,200 transfers and 32 MiB a second. Equal shares would give each laggard
/// half of what the log grows by, even if nothing were wasted.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn twenty_of_23_validators_that_restart_together_all_catch_up() -> Verdict {
    let stakes = format!("260000,260000,260000{}", ",11000".repeat(20));
    let network =
        format!("--validators 23 --stakes {stakes} --round-trip-ms 80 --tune serve_history_mib_per_second=1");
    let outage =
        String::from_iter((3..23).map(|id| format!(" --event 1000,kill,{id} --event 7000,start,{id}")));
    let load = "--clients 12 --accounts 3000 --rate 1600 --warm-up 1 --seconds 37 --until-level 1";
    let report = Load::from_flags(&format!("{network} {load} {outage}")).run()?;
    assert_eq!((report.behind[7], report.behind.last(), report.unresolved()), (20, Some(&0), 0), "{report}");
    assert!(report.timeline.iter().all(|second| second.p99_ms < 1000.0), "{report}");
    assert!(report.timeline.len() <= 7 + 16, "the laggards took turns at the front\n{report}");
    Ok(())
}
