//! Waits that are far longer than their faults explain. Each scenario states what must hold.

use epochal_sim::Verdict;

use crate::flow_control::run;

/// Flags for the default seed, and for twelve more. A stall shows with only some, and which they are moves with the code.
fn with_each_seed(flags: &str) -> impl Iterator<Item = String> {
    [flags.to_owned()].into_iter().chain((1..=12).map(move |seed| format!("{flags} --seed {seed}")))
}

/// A handover should add no more than one more ordinary wait.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K230", fails_with = "the handover stalled")]
fn a_handover_fails_no_view_although_syncs_take_a_second() -> Verdict {
    let slow = "--validators 7 --stakes 30,10,12,12,12,12,12 --rate 50 --seconds 60 --drain 60 \
                --event 3000,slow-syncs,0,1000 --event 3000,slow-syncs,1,1000";
    for slow in with_each_seed(slow) {
        let (steady, closing) = (run(&slow)?, run(&format!("{slow} --event 30000,close-epoch"))?);
        assert_eq!(closing.handovers, 1);
        let is_prompt =
            closing.timeouts <= steady.timeouts && closing.whole.max_ms < 2.0 * steady.whole.max_ms;
        assert!(is_prompt, "the handover stalled\n{steady}{closing}");
    }
    Ok(())
}

/// A commit takes about three syncs, and the limit is eight.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("K235", fails_with = "nothing settled for eight syncs")]
fn a_bare_quorum_keeps_settling_when_its_syncs_come_to_take_three_seconds() -> Verdict {
    let slow = String::from_iter((0..3).map(|id| format!(" --event 3000,slow-syncs,{id},3000")));
    let flags =
        format!("--validators 4 --stakes 10 --rate 5 --seconds 100 --drain 200 --event 0,kill,3{slow}");
    for flags in with_each_seed(&flags) {
        let report = run(&flags)?;
        assert!(report.longest_gap_ms < 24_000.0, "nothing settled for eight syncs\n{report}");
    }
    Ok(())
}
