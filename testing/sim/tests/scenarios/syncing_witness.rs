//! A disaster leaves one survivor with the whole log and a damaged page, and another with a whole state that lags.

use epochal_disaster::{Error, Recovery, Report, Survivor};
use epochal_protocol::{Content, Outcome, Refusal};
use epochal_replica::Message;
use epochal_sim::{Crash, Plan, Verdict, World, ms, seconds};

use crate::disaster::{agree, carry_on, open, stand_down};
use crate::script::*;

const HOLDER: usize = 2;
const LAGGARD: usize = 3;

fn recover(is_damaged: bool) -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(500))?;
    world.lose_messages(Box::new(|_, to, message| {
        to == LAGGARD && matches!(message, Message::Block(_) | Message::Entries { .. })
    }));
    let mut saved = settle(&mut world, Some(HOLDER))?;
    while !matches!(saved.request(), Some((_, Outcome::Done))) {
        saved = settle(&mut world, Some(HOLDER))?;
    }
    world.run_for(ms(200))?;
    world.crash_everyone(Crash::Kill);
    world.heal_network();
    for id in [0, 1] {
        world.wipe(id);
        world.lose_keys(id);
    }
    if is_damaged {
        // One bit of the state, which can be recomputed. The log and the signing record are whole.
        world.corrupt_at(HOLDER, "ledger.pages", 100);
    }

    // The survivors first run for a minute, and get from one another whatever they can.
    [HOLDER, LAGGARD].into_iter().try_for_each(|id| world.start(id))?;
    world.run_for(seconds(60))?;
    let reports = stand_down(&mut world, &[HOLDER, LAGGARD]);
    let reported: Vec<_> = reports.iter().map(|it| (it.report.position, it.report.blocks.len())).collect();
    println!("saved at {}; the survivors report (position, blocks) {reported:?}", saved.position);

    let drafts = [HOLDER, LAGGARD].map(|id| world.draft_plan(id, &reports).map(|plan| (id, plan)));
    let (id, plan) =
        drafts.iter().flatten().next().unwrap_or_else(|| panic!("nobody can draft a plan: {drafts:?}"));
    let approvals = world.approvals(plan, world.machines());
    world.adopt_plan(*id, plan, &approvals)?.expect("it is its own plan");
    Ok(())
}

#[test]
fn a_transfer_that_a_survivors_log_holds_is_kept_although_its_state_is_damaged() -> Verdict {
    recover(true)
}

#[test]
fn a_transfer_that_a_survivors_log_holds_is_kept_if_its_state_is_whole() -> Verdict {
    recover(false)
}

/// The power fails under load. The holder's state is damaged, and the laggard has missed the last commits, and perhaps a close.
fn strike(seed: u64, misses_a_close: bool) -> Verdict<World> {
    let mut world = running(Plan { seed, load: Some(ms(5)), ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(500))?;
    if misses_a_close {
        world.call_close();
        wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") > 0)?;
    }
    world.crash(LAGGARD, Crash::Kill);
    if misses_a_close {
        wait(&mut world, "the epoch closes", |world| world.status(HOLDER).is_some_and(|it| it.epoch.0 == 2))?;
    }
    let before = world.history.position();
    wait(&mut world, "more is committed", |world| world.history.position().0 > before.0 + 20)?;
    world.crash_everyone(Crash::PowerLoss);
    for id in [0, 1] {
        world.wipe(id);
        world.lose_keys(id);
    }
    world.corrupt_at(HOLDER, "ledger.pages", 100);
    Ok(world)
}

#[test]
fn a_survivor_that_lags_executes_the_log_of_one_that_has_no_state() -> Verdict {
    for seed in 0..6 {
        let mut world = strike(seed, seed % 2 == 1)?;
        let reports = stand_down(&mut world, &[HOLDER, LAGGARD]);
        assert!(!reports[0].report.entries.is_empty(), "the holder has a state");
        let plan = agree(&mut world, &[HOLDER, LAGGARD], &reports)?;
        carry_on(&mut world, &[HOLDER, LAGGARD], &plan)?;
    }
    Ok(())
}

#[test]
fn reported_entries_that_no_quorum_certified_go_into_no_plan() -> Verdict {
    let mut world = strike(0, false)?;
    let mut reports = stand_down(&mut world, &[HOLDER, LAGGARD]);
    let mut entries = reports[0].report.entries.clone();
    let Content::Request { outcome, .. } = &mut entries.last_mut().unwrap().content else {
        panic!("no request")
    };
    *outcome = Outcome::Refused(Refusal::Evicted);
    reports[0] = world.sign_report(HOLDER, Report { entries, ..reports[0].report.clone() });
    let refusal = world.draft_plan(LAGGARD, &reports).unwrap_err();
    assert!(matches!(refusal, Error::MissingBlock(..)), "{refusal}");
    Ok(())
}

/// As `strike`, but the laggard misses so many closes. Worlds with different numbers of `payments` part when it goes down.
fn strike_after_closes(closes: u64, payments: usize) -> Verdict<World> {
    let mut world = running(Plan { load: Some(ms(20)), ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(500))?;
    world.crash(LAGGARD, Crash::Kill);
    for _ in 0..payments {
        settle(&mut world, Some(HOLDER))?;
    }
    for epoch in 2..2 + closes {
        world.call_close();
        wait(&mut world, "the epoch closes", |world| {
            world.status(HOLDER).is_some_and(|it| it.epoch.0 == epoch)
        })?;
        settle(&mut world, Some(HOLDER))?;
    }
    world.crash_everyone(Crash::PowerLoss);
    world.corrupt_at(HOLDER, "ledger.pages", 100);
    Ok(world)
}

#[test]
fn a_survivor_that_has_missed_several_closes_executes_the_log_of_one_that_has_no_state() -> Verdict {
    let mut world = strike_after_closes(3, 0)?;
    for id in [0, 1] {
        world.wipe(id);
        world.lose_keys(id);
    }
    let reports = stand_down(&mut world, &[HOLDER, LAGGARD]);
    assert!(!reports[0].report.entries.is_empty(), "the holder has a state");
    let plan = agree(&mut world, &[HOLDER, LAGGARD], &reports)?;
    carry_on(&mut world, &[HOLDER, LAGGARD], &plan)
}

/// A Byzantine survivor holds the keys that have retired since the laggard went down, and reports a history of its own making.
#[test]
fn a_history_that_retired_keys_have_signed_goes_into_no_plan_beside_the_true_one() -> Verdict {
    for closes in [1, 2] {
        let mut forged = strike_after_closes(closes, 3)?;
        forged.corrupt_at(0, "ledger.pages", 100);
        let mut world = strike_after_closes(closes, 0)?;
        let mut reports = stand_down(&mut forged, &[0]);
        reports.extend(stand_down(&mut world, &[HOLDER, LAGGARD]));
        assert_ne!(reports[0].report.checkpoint, reports[1].report.checkpoint);
        let refusal = world.draft_plan(LAGGARD, &reports).map(|plan| plan.checkpoint).unwrap_err();
        assert!(refusal.to_string().contains("rival"), "{refusal}");
        agree(&mut world, &[HOLDER, LAGGARD], &reports[1..])?;
    }
    Ok(())
}

/// One history has no close, so no checkpoint is a rival. Either of the two may be the false one, and the reports are the same.
#[test]
fn commits_that_retired_keys_have_signed_do_not_keep_a_plan_from_the_true_close() -> Verdict {
    let mut forged = strike_after_closes(0, 3)?;
    forged.corrupt_at(0, "ledger.pages", 100);
    let mut world = strike_after_closes(1, 0)?;
    let mut reports = stand_down(&mut forged, &[0]);
    reports.extend(stand_down(&mut world, &[HOLDER, LAGGARD]));
    let refusal = world.draft_plan(LAGGARD, &reports).map(|plan| plan.checkpoint).unwrap_err();
    assert!(
        matches!(refusal, Error::RivalCommit { node, .. } if node == reports[0].report.node_key),
        "{refusal}"
    );
    agree(&mut world, &[HOLDER, LAGGARD], &reports[1..]).map(drop)
}

/// The drafter has itself been led into the false history, and the honest survivors have no state with which to check its plan.
#[test]
fn a_drafter_does_not_go_on_from_a_rival_of_a_reported_checkpoint() -> Verdict {
    let mut forged = strike_after_closes(1, 3)?;
    let mut world = strike_after_closes(1, 0)?;
    let honest = stand_down(&mut world, &[HOLDER]).remove(0).report;
    let mut reports = stand_down(&mut forged, &[0, 1]);
    reports.push(world.sign_report(HOLDER, Report { certificates: Vec::new(), ..honest }));
    let refusal = forged.draft_plan(0, &reports).map(|plan| plan.checkpoint).unwrap_err();
    assert!(matches!(refusal, Error::Rival { .. }), "{refusal}");
    Ok(())
}

/// The laggard was replaying the log, so it has a whole state and no commit proof.
#[test]
fn a_survivor_that_was_replaying_executes_the_log_of_one_that_has_no_state() -> Verdict {
    let mut world = strike_after_closes(1, 0)?;
    let mut reports = stand_down(&mut world, &[HOLDER, LAGGARD]);
    let whole = world.draft_plan(LAGGARD, &reports).unwrap().checkpoint;
    let (certificates, blocks) = Default::default();
    reports[1] = world.sign_report(LAGGARD, Report { certificates, blocks, ..reports[1].report.clone() });
    let draft = |reports: &[_]| {
        let (store, mut recovered) = open(&world, LAGGARD)?;
        recovered.state.as_mut().expect("it has one").commit_proof = None;
        let node_key = whole.next.last().expect("it keeps its seat").node_key;
        let survivor = Survivor { store: &store, recovered, node_key };
        Recovery::draft(survivor, reports.to_vec(), whole.ledger_head.time)
            .map(|it| it.plan().checkpoint.clone())
    };
    assert_eq!(draft(&reports).unwrap(), whole);
    assert!(matches!(draft(&reports[1..]), Err(Error::InReplay)));
    Ok(())
}

/// Two survivors have no state. One stopped before the other's entries end, and the other's begin after the laggard's ledger.
fn join_the_entries_of_two_reports(closes: bool) -> Verdict {
    const EARLY: usize = 1;
    let mut world = running(Plan { load: Some(ms(20)), ..Plan::calm(&[30, 10, 40, 20]) })?;
    world.run_for(ms(500))?;
    for id in [LAGGARD, EARLY] {
        world.crash(id, Crash::Kill);
        (0..5).try_for_each(|_| settle(&mut world, Some(HOLDER)).map(drop))?;
    }
    if closes {
        world.call_close();
        wait(&mut world, "the epoch closes", |world| world.status(HOLDER).is_some_and(|it| it.epoch.0 == 2))?;
        settle(&mut world, Some(HOLDER))?;
    }
    world.crash_everyone(Crash::PowerLoss);
    [EARLY, HOLDER].into_iter().for_each(|id| world.corrupt_at(id, "ledger.pages", 100));
    let mut reports = stand_down(&mut world, &[HOLDER, EARLY, LAGGARD]);
    let whole = world.draft_plan(LAGGARD, &reports).unwrap().checkpoint;

    let (mut late, early_end) =
        (reports[0].report.clone(), reports[1].report.entries.last().unwrap().position);
    assert!(reports[2].report.position < early_end);
    late.entries.retain(|entry| entry.position > early_end);
    reports[0] = world.sign_report(HOLDER, late);
    for _ in 0..2 {
        let plan = world.draft_plan(LAGGARD, &reports).unwrap();
        assert_eq!(plan.checkpoint.ledger_head, whole.ledger_head);
        reports.swap(0, 1);
    }
    Ok(())
}

#[test]
fn the_entries_of_two_reports_are_joined_in_whichever_order_they_come() -> Verdict {
    join_the_entries_of_two_reports(false)
}

#[test]
fn the_entries_of_two_reports_are_joined_if_they_lead_to_a_close() -> Verdict {
    join_the_entries_of_two_reports(true)
}

/// The laggard reported for the first recovery, and has not run since. Nobody else has a state left.
#[test]
fn a_survivor_that_has_missed_a_recovery_executes_the_log_of_one_that_has_no_state() -> Verdict {
    for (closes, has_the_digest) in [(0, true), (1, true), (1, false)] {
        let mut world = running(Plan { load: Some(ms(20)), ..Plan::calm(&[25; 4]) })?;
        world.run_for(ms(500))?;
        world.crash(LAGGARD, Crash::Kill);
        settle(&mut world, Some(HOLDER))?;
        let reports = stand_down(&mut world, &[0, 1, HOLDER, LAGGARD]);
        let first = agree(&mut world, &[0, 1, HOLDER], &reports)?;
        carry_on(&mut world, &[0, 1, HOLDER], &first)?;
        for epoch in 3..3 + closes {
            world.call_close();
            wait(&mut world, "the epoch closes", |world| {
                world.status(HOLDER).is_some_and(|it| it.epoch.0 == epoch)
            })?;
            settle(&mut world, Some(HOLDER))?;
        }
        world.crash_everyone(Crash::PowerLoss);
        for id in [HOLDER, 1] {
            world.corrupt_at(id, "ledger.pages", 100);
        }
        if has_the_digest {
            world.give_digest(LAGGARD, &first);
        }
        let mut reports = stand_down(&mut world, &[HOLDER, 1, LAGGARD]);
        assert!(!reports[0].report.entries.is_empty(), "the holder has a state");
        if !has_the_digest {
            // Anyone can make up a recovery.
            let refusal = world.draft_plan(LAGGARD, &reports).map(|it| it.checkpoint).unwrap_err();
            assert!(refusal.to_string().contains(&first.checkpoint.digest().to_string()), "{refusal}");
            world.give_digest(LAGGARD, &first);
            reports[2] = stand_down(&mut world, &[LAGGARD]).remove(0);
        }
        let second = agree(&mut world, &[HOLDER, 1, LAGGARD], &reports)?;
        carry_on(&mut world, &[HOLDER, 1, LAGGARD], &second)?;
    }
    Ok(())
}
