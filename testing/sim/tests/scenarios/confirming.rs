//! Commits by confirmation. Here leaders ask for it on every block, and not only as their terms end.

use std::cell::Cell;
use std::rc::Rc;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{Position, Vote};
use epochal_replica::{Confirm, Message, Tuning};
use epochal_sim::{Crash, Plan, Rng, Verdict, World, ms, seconds};

use crate::script::*;

const SEATS: usize = 7;

/// Every signature is held against what a power loss would leave.
fn confirming() -> Plan {
    let mut plan = Plan { audit: 100, ..Plan::calm(&[10; SEATS]) };
    (plan.tuning.direct_bytes, plan.tuning.confirm) = (0, Confirm::Always);
    plan
}

fn is_confirmation(message: &Message) -> bool {
    matches!(message, Message::Vote(vote) if vote.vote_data.is_confirmation())
}

/// Whether this is a vote for a later block that would commit entries beyond a position.
fn would_commit_past(position: Position, message: &Message) -> bool {
    let Message::Vote(Vote { vote_data, .. }) = message else { return false };
    !vote_data.is_confirmation()
        && vote_data.commits.is_some_and(|commit| commit.ledger_head.position > position)
}

#[test]
fn confirmations_alone_save_transfers_and_close_an_epoch() -> Verdict {
    let mut world = World::new(Plan { audit: 2, ..confirming() })?;
    let confirmed = Cell::new(Position(0));
    world.lose_messages(Box::new(move |_, _, message| {
        if let Message::Certificate(ViewCertificate::Qc(qc)) = message
            && let Some(commit) = qc.vote_data.commits.filter(|_| qc.vote_data.is_confirmation())
        {
            confirmed.set(commit.ledger_head.position.max(confirmed.get()));
        }
        would_commit_past(confirmed.get(), message)
    }));
    settle(&mut world, None)?;
    hand_over(&mut world)
}

/// The next leader's blocks reach nobody, so only a confirmation can commit what its predecessor proposed last.
#[test]
fn a_terms_last_block_commits_without_the_next_leader() -> Verdict {
    let mut world = running(Plan { load: Some(ms(2)), ..Plan::calm(&[10; 4]) })?;
    let last = Rc::new(Cell::new(None));
    world.lose_messages({
        let last = last.clone();
        Box::new(move |_, _, message| {
            let Message::Block(block) = message else { return false };
            let header = block.header();
            if last.get().is_none() && header.last && header.payload_len > 0 {
                last.set(Some((header.view, header.time)));
            }
            last.get().is_some_and(|(view, _)| header.view > view)
        })
    });
    wait(&mut world, "a last block commits", |world| {
        last.get()
            .is_some_and(|(_, time)| world.history.entries().last().is_some_and(|entry| entry.time == time))
    })
}

/// Leaders that are short of processors propose seldom, and spare their voters the confirming of small blocks.
#[test]
fn a_leader_that_confirms_no_small_block_still_confirms_large_ones() -> Verdict {
    let tuning =
        Tuning { direct_bytes: 1 << 20, pace_us: Some(200_000), term_ms: 60_000, ..Tuning::default() };
    let mut plan = Plan { tuning, load: None, ..Plan::calm(&[10; 4]) };
    // A block is no larger than the cache has room for.
    plan.store.cache_bytes = 256 << 20;
    let mut world = running(plan)?;
    let confirmed = Rc::new(Cell::new(false));
    world.lose_messages({
        let confirmed = confirmed.clone();
        Box::new(move |_, _, message| {
            confirmed.set(confirmed.get() || is_confirmation(message));
            false
        })
    });
    for (requests, is_large) in [(100, false), (3000, true)] {
        let goal = world.history.entries().len() + requests;
        (0..requests).for_each(|nth| _ = world.pay(Some(nth % 4)));
        wait(&mut world, "all is on the log", |world| world.history.entries().len() >= goal)?;
        assert_eq!(confirmed.take(), is_large, "with {requests} requests");
    }
    Ok(())
}

#[test]
fn without_confirmations_later_blocks_still_commit() -> Verdict {
    let mut world = World::new(confirming())?;
    world.lose_messages(Box::new(|_, _, message| is_confirmation(message)));
    settle(&mut world, None)?;
    hand_over(&mut world)
}

#[test]
fn a_confirmed_transfer_outlives_a_power_loss_of_all_and_the_only_holder_of_its_certificate() -> Verdict {
    let mut world = running(Plan { load: None, ..confirming() })?;
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let before = world.history.position();
    world.lose_messages(Box::new(move |_, _, message| match message {
        Message::Certificate(ViewCertificate::Qc(qc)) => qc.vote_data.is_confirmation(),
        other => would_commit_past(before, other),
    }));
    let payment = world.pay(Some(0));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())?;
    assert!((1..SEATS).all(|id| world.status(id).expect("running").position == before));

    world.crash_everyone(Crash::PowerLoss);
    never_denied_once_restarted(&mut world, 1..SEATS, payment)
}

/// The runbook for a disaster waits until the survivors show one position. A timeout carries only the high QC, so nothing
/// else tells them of a commit that was made by confirmation.
#[test]
fn survivors_without_a_quorum_learn_of_a_commit_that_only_one_of_them_knew() -> Verdict {
    let mut world = running(Plan { load: None, ..confirming() })?;
    wait_for_a_fresh_term_of_m0(&mut world)?;
    let before = world.history.position();
    world.lose_messages(Box::new(move |_, _, message| match message {
        Message::Certificate(ViewCertificate::Qc(qc)) => qc.vote_data.is_confirmation(),
        other => would_commit_past(before, other),
    }));
    let payment = world.pay(Some(0));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())?;
    (4..SEATS).for_each(|id| world.crash(id, Crash::Kill));
    world.run_for(seconds(5))?;

    world.lose_messages(Box::new(|_, _, _| false));
    let head = world.history.position();
    wait(&mut world, "the survivors show one position", |world| {
        (0..4).all(|id| world.status(id).is_some_and(|status| status.position == head))
    })
}

/// A confirmation syncs the signing record and not the log, so the record can know of commits that the log has
/// lost. If all took that for being far behind, they would wait for entries that none of them has.
#[test]
fn after_a_power_loss_of_all_the_blocks_at_hand_are_executed_rather_than_replayed() -> Verdict {
    let mut plan = Plan { load: Some(ms(1)), ..Plan::calm(&[10; 4]) };
    let tuning = &mut plan.tuning;
    (tuning.confirm, tuning.far_blocks, tuning.window, tuning.pace_us) =
        (Confirm::Always, 0, Some(4), Some(2000));
    let mut world = running(plan)?;
    for pause in 20..60 {
        world.run_for(ms(pause))?;
        // With no more blocks to vote for, only the leader syncs its log. It stays down.
        world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Block(_))));
        world.run_for(ms(30))?;
        let absent = leader(&world, 0);
        world.crash_everyone(Crash::PowerLoss);
        world.heal_network();
        (0..4).filter(|&id| id != absent).try_for_each(|id| world.start(id))?;
        settle(&mut world, None)?;
        world.start(absent)?;
        settle(&mut world, Some(absent))?;
    }
    Ok(())
}

/// A node gives up its state once a blocking set has lacked its entries for ten seconds. Were those who hold the
/// blocks to do so too, nobody would be left to copy from.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_quorum_that_comes_back_by_degrees_after_a_power_loss_still_has_a_state() -> Verdict {
    for seed in 0..60 {
        let mut rng = Rng::new(seed, "by degrees");
        let mut plan = Plan { seed, load: Some(ms(2)), ..Plan::calm(&[10; SEATS]) };
        let tuning = &mut plan.tuning;
        (tuning.confirm, tuning.far_blocks, tuning.window, tuning.pace_us) =
            (Confirm::Always, 0, Some(4), Some(2000));
        let mut world = running(plan)?;
        world.lose_messages(Box::new(|_, to, message| to < 2 && matches!(message, Message::Block(_))));
        if rng.percent(50) {
            world.call_close();
        }
        world.run_for(rng.up_to(ms(100)))?;
        world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Block(_))));
        world.run_for(rng.up_to(ms(30)))?;
        world.crash_everyone(Crash::PowerLoss);
        world.heal_network();

        if rng.percent(50) {
            start_everyone(&mut world)?;
            world.run_for(rng.up_to(ms(60)))?;
            world.crash_everyone(Crash::PowerLoss);
        }
        let order = rng.shuffled(0..SEATS);
        order[..4].iter().try_for_each(|&id| world.start(id))?;
        world.run_for(seconds(12))?;
        world.start(order[4])?;
        settle(&mut world, Some(order[4]))?;
    }
    Ok(())
}

/// The leader sleeps through the others' timeouts, and then makes a QC of the votes that were waiting for it.
#[test]
fn a_qc_that_comes_after_the_timeouts_is_not_confirmed() -> Verdict {
    let mut world = running(Plan { audit: 2, ..confirming() })?;
    // So that the next leader has no QC of its own to outrank the late one.
    let hears = Rc::new(Cell::new(true));
    world.lose_messages({
        let hears = hears.clone();
        Box::new(move |_, _, message| !hears.get() && matches!(message, Message::Block(_)))
    });
    for nap in (100..400).step_by(20) {
        world.run_for(ms(nap % 7))?;
        world.pause(leader(&world, 0), ms(nap));
        world.run_for(ms(10))?;
        hears.set(false);
        world.run_for(ms(nap + 20))?;
        hears.set(true);
        settle(&mut world, None)?;
    }
    Ok(())
}

#[test]
fn a_restarted_validator_confirms_nothing_until_its_challenge_is_answered() -> Verdict {
    let mut world = running(Plan { audit: 2, ..confirming() })?;
    world.crash(0, Crash::Kill);
    world.run_for(ms(20))?;
    let confirmed = Rc::new(Cell::new(false));
    world.lose_messages({
        let confirmed = confirmed.clone();
        Box::new(move |from, to, message| {
            confirmed.set(confirmed.get() || (from == 0 && is_confirmation(message)));
            to == 0 && matches!(message, Message::Report { .. })
        })
    });
    world.start(0)?;
    let goal = world.history.position().0 + 20;
    wait(&mut world, "m0 follows the log", |world| world.status(0).is_some_and(|it| it.position.0 > goal))?;
    assert!(!confirmed.get());
    Ok(())
}

/// A slow disk gathers votes and confirmations into one batch.
#[test]
fn a_vote_waits_for_its_block_whatever_shares_its_batch() -> Verdict {
    let mut plan = Plan { load: Some(ms(5)), ..confirming() };
    (plan.tuning.window, plan.tuning.pace_us) = (Some(4), Some(2000));
    let mut world = running(plan)?;
    world.slow_down(0, 8);
    let goal = world.history.position().0 + 60;
    wait(&mut world, "the log grows", |world| world.history.position().0 > goal)
}
