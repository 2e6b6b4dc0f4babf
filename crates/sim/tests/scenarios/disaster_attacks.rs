//! Attempts to block a disaster recovery, or to bias its seats, with copied reports and false dates.

use std::time::Duration;

use epochal_disaster::{Error, Loss, Plan, Report, SignedReport};
use epochal_protocol::MemberId;
use epochal_sim::{Crash, Verdict, World, seconds};

use crate::disaster::{agree, carry_on, seven, stand_down};

/// The honest witnesses are barely a blocking set, so the recovery is blocked if the others cannot tell whom to leave out.
#[test]
fn a_liar_that_copies_an_honest_offer_is_the_only_one_blamed() -> Verdict {
    let mut world = seven(0)?;
    world.crash_everyone(Crash::Kill);
    let (own, mut reports) =
        (stand_down(&mut world, &[3]).remove(0).report, stand_down(&mut world, &[0, 1, 2]));
    let (liar, Report { offer, possession, .. }) = (own.node_key, &reports[0].report);
    reports.insert(0, world.sign_report(3, Report { offer: *offer, possession: *possession, ..own }));
    let refused = world.draft_plan(1, &reports, Loss::Refused);
    assert!(matches!(refused, Err(Error::FalseReport(blamed, _)) if blamed == liar), "{refused:?}");
    Ok(())
}

/// Reports are public, so anyone has those of the first disaster. Seats for their lost authors would leave no quorum.
#[test]
fn reports_from_an_earlier_disaster_seat_nobody() -> Verdict {
    let mut world = seven(0)?;
    world.crash_everyone(Crash::Kill);
    let earlier = stand_down(&mut world, &[0, 1, 2, 3, 4]);
    let first = agree(&mut world, &[0, 1, 2, 3, 4], &earlier)?;
    carry_on(&mut world, &[0, 1, 2, 3, 4], &first)?;

    world.crash_everyone(Crash::Kill);
    let reports = [&stand_down(&mut world, &[0, 1])[..], &earlier[2..]].concat();
    let second = world.draft_plan(0, &reports, Loss::Refused).expect("a blocking set has reported");
    let seated: Vec<_> = second.checkpoint.next.iter().map(|seat| seat.member).collect();
    assert_eq!(seated, [MemberId(0), MemberId(1)]);
    let second = agree(&mut world, &[0, 1], &reports)?;
    carry_on(&mut world, &[0, 1], &second)
}

/// Five report, long after the last block. The plan is from m0, whose clock is that far behind.
fn backdated(by: Duration) -> Verdict<(World, Vec<SignedReport>, Plan)> {
    let mut world = seven(0)?;
    world.plan.load = None;
    world.crash_everyone(Crash::Kill);
    world.run_for(by)?;
    world.skew_clock(0, -(by.as_micros() as i64));
    let reports = stand_down(&mut world, &[0, 1, 2, 3, 4]);
    let plan = world.draft_plan(0, &reports, Loss::Refused).expect("a blocking set has reported");
    world.skew_clock(0, 0);
    Ok((world, reports, plan))
}

/// The trusting period runs from the plan's date, so an early enough one would leave no client able to start.
#[test]
fn a_plan_that_is_dated_before_the_reports_is_refused() -> Verdict {
    let (mut world, _, plan) = backdated(seconds(120))?;
    let approvals = world.approvals(&plan, world.machines());
    let refused = world.adopt_plan(1, &plan, &approvals, Loss::Refused)?;
    assert!(matches!(refused, Err(Error::WrongTime)), "{refused:?}");
    Ok(())
}

/// It is dated within the skew that is allowed, so its own reports seem to come after it.
#[test]
fn a_plan_that_is_dated_a_little_early_makes_no_report_good_for_the_next_disaster() -> Verdict {
    let (mut world, earlier, first) = backdated(seconds(30))?;
    let approvals = world.approvals(&first, world.machines());
    for id in 0..2 {
        world.adopt_plan(id, &first, &approvals, Loss::Refused)?.expect("clocks may differ by that much");
    }
    let reports = [&stand_down(&mut world, &[0, 1])[..], &earlier[2..]].concat();
    let second = world.draft_plan(0, &reports, Loss::Refused).expect("a blocking set has reported");
    assert_eq!(second.checkpoint.next.len(), 2);
    Ok(())
}
