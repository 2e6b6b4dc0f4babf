//! Validators' syncs turn slow. If the quorum needs them, that costs latency, and not throughput. If not, they cost no more
//! than dead ones.

use std::cell::RefCell;
use std::rc::Rc;

use epochal_replica::{Message, PeerStatus, Tuning};
use epochal_sim::{Load, MachineId, Plan, Verdict, ms, seconds};

use crate::script::running;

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

/// The worst second's p99, from a second after this fault on. It strikes 30% of the stake, at sites that are 80 ms apart.
fn worst_p99_after(fault: &str) -> Verdict<f64> {
    let network =
        "--validators 7 --stakes 30,10,12,12,12,12,12 --round-trip-ms 80 --clients 50 --accounts 10000";
    let load = format!("{network} --rate 300 --warm-up 1 --seconds 10 --event 1000,{fault}");
    let report = Load::from_flags(&load).run()?;
    assert_eq!(report.unresolved(), 0, "{report}");
    Ok(report.timeline[2..].iter().map(|second| second.p99_ms).fold(0.0, f64::max))
}

/// A validator that went on leading would raise the p99 by a half with the quickest of these syncs, and threefold with the others.
fn costs_no_more_than_a_dead_validator(action: &str) -> Verdict {
    let dead = worst_p99_after("kill,0")?;
    for sync_ms in [150, 700, 10_000] {
        let slow = worst_p99_after(&format!("{action},0,{sync_ms}"))?;
        assert!(slow < 1.1 * dead, "syncs of {sync_ms} ms give a p99 of {slow} ms, and a death {dead} ms");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn between_sites_a_slow_disk_costs_no_more_than_a_dead_validator() -> Verdict {
    costs_no_more_than_a_dead_validator("slow-syncs")
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn between_sites_a_slow_cosigner_costs_no_more_than_a_dead_validator() -> Verdict {
    costs_no_more_than_a_dead_validator("slow-syncs-cosigner")
}

/// Two honest validators cannot reach each other, so the quickest quorum of each includes the liar. It never ends its term.
fn views_stay_short(sync_ms: u16, sends: fn(&Message) -> bool) -> Verdict {
    views_stay_short_despite(move |status| status.sync_ms = sync_ms, sends)
}

fn views_stay_short_despite(
    claim: impl Fn(&mut PeerStatus) + 'static,
    sends: fn(&Message) -> bool,
) -> Verdict {
    const LIAR: MachineId = 3;
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.retune(LIAR, Tuning { term_ms: 600_000, ..Tuning::default() })?;
    world.cut(0, 1);
    world.cut(1, 0);
    let lies = Rc::new(RefCell::new(Vec::new()));
    let tap = lies.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let mut lie = message.clone();
        match &mut lie {
            _ if from != LIAR => return false,
            Message::Ping(_, status) | Message::Pong(_, status) => claim(status),
            other => return !sends(other),
        }
        tap.borrow_mut().push((to, lie));
        true
    }));
    let (mut view, mut entered) = (None, world.elapsed());
    while world.elapsed() < seconds(60) {
        world.run_for(ms(5))?;
        lies.take().into_iter().for_each(|(to, lie)| world.slip(LIAR, to, lie));
        let present = world.status(2).map(|status| status.view);
        if present != view {
            (view, entered) = (present, world.elapsed());
        }
        assert!(world.elapsed() - entered < seconds(5), "a view has lasted for over 5 s, since {entered:?}");
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_silent_leader_that_claims_syncs_of_a_minute_is_timed_out_within_seconds() -> Verdict {
    views_stay_short(u16::MAX, |message| matches!(message, Message::Vote(_)))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_outstays_its_term_beside_a_cut_link_is_timed_out_within_seconds() -> Verdict {
    views_stay_short(0, |message| !matches!(message, Message::Timeout { .. }))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_claims_slow_syncs_and_outstays_its_term_is_timed_out_within_seconds() -> Verdict {
    views_stay_short(u16::MAX, |message| !matches!(message, Message::Timeout { .. }))
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_leader_that_claims_every_step_to_be_slow_and_outstays_its_term_is_timed_out_within_seconds() -> Verdict {
    let claim = |status: &mut PeerStatus| (status.sync_ms, status.delay_ms) = (u16::MAX, u32::MAX);
    views_stay_short_despite(claim, |message| !matches!(message, Message::Timeout { .. }))
}
