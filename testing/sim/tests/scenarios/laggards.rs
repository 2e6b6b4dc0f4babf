//! What it can cost the others that a newcomer says that it lags. `blinded_newcomers.rs` has what that is for.

use std::time::Duration;

use epochal_protocol::{Motion, Payload};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Load, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// It has asked for a seat, and runs no node, so scripts speak for it.
const NEWCOMER: MachineId = 4;
/// Far more than [`time_for_batches`] takes on a network that nobody slows.
const SLOW: Duration = seconds(2);

fn with_a_newcomer() -> Verdict<World> {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    assert_eq!(world.join(25), NEWCOMER);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.run_for(seconds(1))?;
    Ok(world)
}

fn tell_everyone(world: &mut World) {
    (0..4).for_each(|to| world.slip(NEWCOMER, to, Message::Lagging));
}

/// How long it takes until the goal holds, while a lie is repeated.
fn time_until(world: &mut World, lie: fn(&mut World), goal: impl Fn(&World) -> bool) -> Verdict<Duration> {
    let began = world.elapsed();
    while !goal(world) {
        assert!(world.elapsed() < began + seconds(100), "it takes too long");
        lie(world);
        world.run_for(ms(20))?;
    }
    Ok(world.elapsed() - began)
}

fn lie_for(world: &mut World, lie: fn(&mut World), span: Duration) -> Verdict {
    let ends = world.elapsed() + span;
    time_until(world, lie, |world| world.elapsed() >= ends).map(drop)
}

/// How long 5 MB of requests take, which m0 forwards to each leader from the start of one of m3's turns. Another
/// member's transfers must each be saved within four views meanwhile.
fn time_for_batches(world: &mut World, lie: fn(&mut World)) -> Verdict<Duration> {
    lie_for(world, lie, seconds(1))?;
    time_until(world, lie, |world| leader(world, 1) != 3)?;
    time_until(world, lie, |world| leader(world, 1) == 3)?;
    let began = world.elapsed();
    let mut batches = Vec::from_iter((0..140).map(|_| world.sign_ballast()));
    let mut payments = Vec::new();
    while !batches.is_empty() {
        assert!(payments.iter().rev().skip(3).all(|&payment| world.saved(payment).is_some()));
        payments.push(world.pay(Some(2)));
        let view = world.status(1).expect("running").view;
        for some in batches.chunks(5) {
            world.slip(0, leader(world, 1), Message::Forward { requests: Payload::new(some), light: 0 });
        }
        time_until(world, lie, |world| world.status(1).is_some_and(|it| it.view > view))?;
        batches.retain(|batch| !world.history.has(batch.id()));
    }
    Ok(world.elapsed() - began)
}

#[test]
fn a_lying_newcomer_slows_no_request_and_fails_no_view_before_a_roll_call_or_in_it() -> Verdict {
    let mut world = with_a_newcomer()?;
    let (timeouts, epoch) = (world.coverage.count("TimedOut"), world.history.epoch());
    assert!(time_for_batches(&mut world, tell_everyone)? < SLOW);
    world.call_close();
    assert!(time_for_batches(&mut world, tell_everyone)? < SLOW);
    assert_eq!((world.coverage.count("TimedOut"), world.history.epoch()), (timeouts, epoch));
    Ok(())
}

#[test]
fn a_member_that_asks_for_no_more_stake_cannot_hold_a_roll_call() -> Verdict {
    let lie = |world: &mut World| (1..4).for_each(|to| world.slip(0, to, Message::Lagging));
    let mut world = with_a_newcomer()?;
    let epoch = world.history.epoch();
    world.call_close();
    assert!(time_until(&mut world, lie, |world| world.history.epoch() > epoch)? < seconds(5));
    Ok(())
}

#[test]
fn a_lying_newcomer_holds_a_roll_call_for_a_minute_and_nothing_once_it_is_cancelled() -> Verdict {
    let mut world = with_a_newcomer()?;
    let epoch = world.history.epoch();
    world.call_close();
    lie_for(&mut world, tell_everyone, seconds(5))?;
    let payment = world.pay(Some(1));
    assert!(time_until(&mut world, tell_everyone, |world| world.saved(payment).is_some())? < seconds(1));
    let held = time_until(&mut world, tell_everyone, |world| world.history.epoch() > epoch)?;
    assert!(seconds(50) < held && held < seconds(57), "{held:?}");

    world.call_close();
    lie_for(&mut world, tell_everyone, seconds(5))?;
    world.approve(Motion::CancelJoin { member: world.member(NEWCOMER).expect("admitted") });
    assert!(
        time_until(&mut world, tell_everyone, |world| world.history.epoch() > epoch.next())? < seconds(5)
    );
    Ok(())
}

/// Its state sync takes long, and an epoch closes meanwhile.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_honest_newcomer_that_misses_a_roll_call_slows_no_client() -> Verdict {
    let load =
        "--clients 200 --warm-up 1 --stakes 10 --rate 30000 --cache-mib 256 --accounts 300000 --seconds 9";
    let join = "--tune copy.fetch_mib_per_second=1 --event 1000,join,4,10 --event 2000,close-epoch";
    let report = Load::from_flags(&format!("{load} {join}")).run()?;
    assert_eq!((report.handovers, report.seats, report.unresolved()), (1, 4, 0), "{report}");
    assert!(report.whole.max_ms < 1000.0, "{report}");
    Ok(())
}

/// The same newcomer is still syncing when the governors call the next close.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_newcomer_that_is_still_syncing_at_its_second_roll_call_slows_no_client() -> Verdict {
    let load =
        "--clients 200 --warm-up 1 --stakes 10 --rate 30000 --cache-mib 256 --accounts 300000 --seconds 9";
    let join = "--tune copy.fetch_mib_per_second=1 --event 1000,join,4,10 --event 2000,close-epoch";
    let report = Load::from_flags(&format!("{load} {join} --event 4000,close-epoch")).run()?;
    assert!(report.whole.max_ms < 1000.0, "{report}");
    Ok(())
}

/// A newcomer that has followed the head is paused for five seconds. To its node, that is just what a siege is like.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_newcomer_that_was_paused_slows_no_client() -> Verdict {
    let load = "--clients 200 --warm-up 1 --stakes 10 --rate 30000 --cache-mib 256 --seconds 14";
    let pause = "--event 1000,join,4,10 --event 4000,pause,4 --event 9000,resume,4";
    let report = Load::from_flags(&format!("{load} {pause}")).run()?;
    assert!(report.whole.max_ms < 1000.0, "{report}");
    Ok(())
}
