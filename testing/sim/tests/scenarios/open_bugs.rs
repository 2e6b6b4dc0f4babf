//! Faults of clocks, restores and restarts that the protocol does not yet survive. Each scenario states what must hold.

use epochal_protocol::{Entry, Epoch, Outcome, Refusal};
use epochal_sim::{Crash, Plan, Verdict, World, seconds};

use crate::fast_clocks::MONTH_US;
use crate::long_outage::fifteen_days_pass;
use crate::script::*;

fn idle(stakes: &[u64]) -> Verdict<World> {
    running(Plan { load: None, ..Plan::calm(stakes) })
}

/// m4 leaves. Every clock then leaps so far ahead and is put right, and m4 asks for its stake.
fn stake_stays_bonded(leap_us: i64) -> Verdict {
    let mut world = idle(&[25; 5])?;
    world.leave(4);
    hand_over(&mut world)?;
    assert_eq!(world.stake(4), 0);
    for ahead in [leap_us, 0] {
        world.machines().for_each(|id| world.skew_clock(id, ahead));
        start_everyone(&mut world)?;
        world.run_for(seconds(3))?;
    }
    let withdrawal = world.withdraw_stake(4);
    world.run_until("the withdrawal is saved", seconds(60), |world| world.saved(withdrawal).is_some())?;
    let (_, outcome) = world.saved(withdrawal).and_then(Entry::request).expect("it is a request");
    assert!(!matches!(outcome, Outcome::Moved(_)), "the stake was paid out after {:?}", world.elapsed());
    assert_eq!(outcome, &Outcome::Refused(Refusal::NothingToWithdraw));
    Ok(())
}

#[test]
fn a_leavers_stake_stays_bonded_although_every_clock_leaps_a_second() -> Verdict {
    stake_stays_bonded(1_000_000)
}

#[test]
fn a_leavers_stake_stays_bonded_although_every_clock_leaps_a_month() -> Verdict {
    stake_stays_bonded(MONTH_US)
}

/// m3 is dead, and m0 is restored from a backup that is so many closes old. Its cosigner is sound.
fn bare_quorum_survives_a_restore(closes: usize) -> Verdict {
    let mut world = running(Plan { load: None, rekey_seconds: 1, ..Plan::calm(&[25; 4]) })?;
    world.back_up_with_trust(0);
    (0..closes).try_for_each(|_| hand_over(&mut world))?;
    world.crash(3, Crash::Kill);
    settle(&mut world, Some(1))?;
    world.restore(0, true);
    world.start(0)?;
    let payment = world.pay(Some(1));
    world.run_until("the restored quorum commits", seconds(60), |world| world.saved(payment).is_some())
}

#[test]
fn a_bare_quorum_commits_after_a_restore_from_the_same_epoch() -> Verdict {
    bare_quorum_survives_a_restore(0)
}

#[test]
#[epochal_known_bug::known_bug("K216", fails_with = "the restored quorum commits")]
fn a_bare_quorum_commits_after_a_restore_from_before_the_last_roll_call() -> Verdict {
    bare_quorum_survives_a_restore(1)
}

/// Two newcomers, who would hold a third of the stake, wait for the next roll call when the outage begins.
fn next_epoch_commits_after(outage: fn(&mut World)) -> Verdict {
    let mut world = idle(&[25; 4])?;
    newcomers(&mut world, &[25, 25])?;
    wait(&mut world, "both joins are on the log", World::changes_are_logged)?;
    world.run_for(seconds(1))?;
    outage(&mut world);
    start_everyone(&mut world)?;
    wait_for_epoch(&mut world, Epoch(2))?;
    world.run_for(seconds(1))?;
    let height = |world: &World| world.status(0).expect("running").height.0;
    let goal = height(&world) + 20;
    world.run_until("the next committee commits", seconds(60), |world| height(world) >= goal)
}

#[test]
fn the_next_committee_commits_after_a_short_outage_with_joins_pending() -> Verdict {
    next_epoch_commits_after(|world| {
        world.crash_everyone(Crash::PowerLoss);
        world.call_close();
    })
}

#[test]
fn the_next_committee_commits_after_an_outage_that_expires_the_joiners_trust() -> Verdict {
    next_epoch_commits_after(fifteen_days_pass)
}
