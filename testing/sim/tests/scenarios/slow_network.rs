//! Networks in which nobody is Byzantine and nothing is lost, but something is slow. They may take long, but must commit.
//! Nor may the timeouts that they need outlast the slowness, or follow from a lost quorum.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{Entry, Header, Height, Sender, View, Vote};
use epochal_replica::{Message, Role, Tuning};
use epochal_sim::{Crash, LinkFaults, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

/// Four equal validators with the production timers turn slow, and have an hour to save one transfer. They then have
/// an hour for a handover, and one more to save a transfer in the next epoch.
fn commits_in_the_end(slow_down: impl FnOnce(&mut World)) -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.run_for(seconds(2))?;
    slow_down(&mut world);
    world.run_for(seconds(1))?;
    let payment = world.pay(Some(1));
    world.run_until("a transfer is saved", seconds(3600), |world| world.saved(payment).is_some())?;
    let epoch = world.history.epoch();
    world.call_close();
    world.run_until("the epoch closes", seconds(3600), |world| world.history.epoch() > epoch)?;
    let payment = world.pay(Some(1));
    world.run_until("another is saved", seconds(3600), |world| world.saved(payment).is_some())
}

#[test]
fn a_round_trip_of_ten_seconds_only_slows_the_log() -> Verdict {
    commits_in_the_end(|world| {
        world.link_faults = LinkFaults { jitter: ms(5), ..LinkFaults::delay_only(seconds(5)) };
    })
}

#[test]
fn disks_that_take_ten_seconds_only_slow_the_log() -> Verdict {
    commits_in_the_end(|world| world.plan.disk = seconds(10))
}

/// Another validator is down, so the quorum needs the slow one.
#[test]
fn one_executor_that_takes_five_seconds_for_a_block_only_slows_the_log() -> Verdict {
    commits_in_the_end(|world| {
        world.crash(3, Crash::Kill);
        world.delay_execution(0, seconds(5));
    })
}

/// Nobody is Byzantine. The validator without a key answers pings at once, and cannot have a new one until something commits.
#[test]
fn a_validator_without_a_voting_key_does_not_hide_a_slow_one() -> Verdict {
    commits_in_the_end(|world| {
        world.lose_keys(3);
        world.start(3).expect("it starts");
        world.delay_execution(0, seconds(10));
    })
}

/// The attacker answers pings at once and never votes, so the quickest quorum is one that will never form.
#[test]
fn a_byzantine_validator_does_not_hide_a_slow_one() -> Verdict {
    commits_in_the_end(|world| {
        world.judge_outcomes_only();
        withhold_votes_and_blocks(world, 3);
        world.delay_execution(0, seconds(10));
    })
}

/// Each step-down takes away the time that the slow validator was granted, which must soon be granted again.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn five_transfers_in_a_row_take_under_twenty_minutes_although_attackers_hide_a_slow_validator() -> Verdict {
    for seats in [4, 13] {
        let stakes = vec![10; seats];
        let mut world =
            running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) })?;
        world.judge_outcomes_only();
        let honest = seats - seats / 3;
        world.lose_messages(Box::new(move |from, to, message| match message {
            Message::Vote(_) => from >= honest || to >= honest,
            Message::Block(_) | Message::Shard(_) => from >= honest,
            _ => false,
        }));
        world.delay_execution(0, seconds(10));
        for _ in 0..5 {
            let payment = world.pay(Some(1));
            world.run_until("a transfer is saved", seconds(3600), |world| world.saved(payment).is_some())?;
        }
        assert!(world.elapsed() < seconds(1200), "{seats} seats took {:?}", world.elapsed());
    }
    Ok(())
}

/// A validator that returns puts an end to long timeouts. The second attacker pretends to, every twenty seconds.
#[test]
fn an_accomplice_that_comes_and_goes_does_not_hide_a_slow_validator() -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 7]) })?;
    world.judge_outcomes_only();
    world.lose_messages(Box::new(|from, to, message| match message {
        Message::Vote(_) => from >= 5 || to >= 5,
        Message::Block(_) | Message::Shard(_) => from >= 5,
        _ => false,
    }));
    world.delay_execution(0, seconds(10));
    let payment = world.pay(Some(1));
    while world.saved(payment).is_none() {
        assert!(world.elapsed() < seconds(3600), "no receipt");
        world.crash(6, Crash::Kill);
        world.run_for(seconds(10))?;
        world.start(6)?;
        world.run_for(seconds(10))?;
    }
    Ok(())
}

/// m2, which is honest, is cut off for a second in every minute, and then sees every seat return. So is the attacker, and their
/// timeouts are enough to end a view.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_hidden_slow_validator_is_awaited_although_an_honest_ones_links_keep_breaking() -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    withhold_votes_and_blocks(&mut world, 3);
    world.delay_execution(0, seconds(10));
    world.run_for(seconds(1))?;
    let payment = world.pay(Some(1));
    while world.saved(payment).is_none() {
        assert!(world.elapsed() < seconds(3600), "no receipt");
        [2, 3].into_iter().for_each(|id| world.partition(&[id], true));
        world.run_for(seconds(1))?;
        world.heal_network();
        withhold_votes_and_blocks(&mut world, 3);
        world.run_for(seconds(60))?;
    }
    Ok(())
}

/// The attackers vote only in their own views, and place no client's requests. So epochs go on closing, while an honest validator
/// is slow. One of them `restakes` in every epoch, or none does.
fn is_saved_while_epochs_close(
    epoch_seconds: u64,
    slow_down: impl FnOnce(&mut World),
    restakes: bool,
) -> Verdict {
    const ATTACKERS: Range<usize> = 9..13;
    let plan =
        Plan { epoch_seconds, tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 13]) };
    let mut world = running(plan)?;
    world.judge_outcomes_only();
    for id in ATTACKERS {
        world.retune(id, Tuning { term_ms: 60_000, grace_ms: 0, ..Tuning::default() })?;
    }
    world.run_for(seconds(2))?;
    let its_views = RefCell::new(BTreeSet::new());
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Block(block) if ATTACKERS.contains(&from) => {
            its_views.borrow_mut().insert((block.header().epoch, block.header().view));
            false
        }
        Message::Vote(vote) if ATTACKERS.contains(&from) || ATTACKERS.contains(&to) => {
            !its_views.borrow().contains(&(vote.vote_data.epoch, vote.vote_data.view))
        }
        Message::FetchBlocks { .. } => ATTACKERS.contains(&to),
        Message::Forward { requests, .. } | Message::Overdue(requests) if ATTACKERS.contains(&to) => {
            requests.requests().iter().any(|request| matches!(request.id().sender, Sender::Client(_)))
        }
        _ => false,
    }));
    slow_down(&mut world);
    world.run_for(seconds(1))?;
    let (payment, limit) = (world.pay(Some(1)), world.elapsed() + seconds(3600));
    let has_taken_effect = |world: &World| restakes && world.pending_stake(ATTACKERS.start).is_none();
    while world.saved(payment).is_none() {
        if has_taken_effect(&world) {
            world.restake(ATTACKERS.start, 19 - world.stake(ATTACKERS.start));
        }
        world.run_until("a transfer is saved", limit.saturating_sub(world.elapsed()), |world| {
            world.saved(payment).is_some() || has_taken_effect(world)
        })?;
    }
    assert!(world.history.epoch().0 > 1, "no epoch closed");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_epochs_are_shorter_than_timeouts_take_to_grow() -> Verdict {
    is_saved_while_epochs_close(150, |world| world.delay_link(0, seconds(10)), false)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_each_of_the_attackers_closes_changes_a_stake() -> Verdict {
    is_saved_while_epochs_close(150, |world| world.delay_link(0, seconds(10)), true)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_epochs_are_shorter_than_the_slow_round_trip() -> Verdict {
    is_saved_while_epochs_close(20, |world| world.delay_link(0, seconds(30)), false)
}

/// The slow validator is then not the slowest.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_an_attacker_seems_slower_than_the_slow_validator() -> Verdict {
    let slow_down = |world: &mut World| {
        world.delay_link(0, seconds(30));
        world.delay_execution(12, seconds(100));
    };
    is_saved_while_epochs_close(20, slow_down, false)
}

/// Makes m0's executor take this long for a block, and waits until a close has left it behind.
fn leave_behind(world: &mut World, delay: Duration) {
    world.delay_execution(0, delay);
    world
        .run_until("the epoch closes", seconds(600), |world| world.history.epoch().0 > 1)
        .expect("they close it");
}

/// The slow validator is then nearly always catching up, and cannot vote.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_closes_keep_a_slow_executor_from_voting() -> Verdict {
    is_saved_while_epochs_close(100, |world| leave_behind(world, seconds(20)), false)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_a_slow_executor_only_ever_replays() -> Verdict {
    is_saved_while_epochs_close(10, |world| leave_behind(world, seconds(6)), false)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_a_slow_executor_takes_four_epochs_for_a_block() -> Verdict {
    is_saved_while_epochs_close(5, |world| leave_behind(world, seconds(20)), false)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_closes_keep_a_slow_disk_from_voting() -> Verdict {
    is_saved_while_epochs_close(20, |world| world.slow_down(0, 20_000), false)
}

/// Reading the history takes long, which no ping shows. m0 needs it after every close, since the attacker shows it no block and it is too
/// distant to fetch one in time. After a restart it challenges the others in each new epoch, and the attacker adds challenges of its own.
fn is_placed_although_reads_are_slow(mut meanwhile: impl FnMut(&mut World)) -> Verdict {
    const ATTACKER: MachineId = 3;
    let plan =
        Plan { epoch_seconds: 5, tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) };
    let mut world = running(plan)?;
    world.judge_outcomes_only();
    world.retune(ATTACKER, Tuning { term_ms: 60_000, grace_ms: 0, ..Tuning::default() })?;
    world.run_for(seconds(2))?;
    let its_views = RefCell::new(BTreeSet::new());
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Block(block) if from == ATTACKER => {
            its_views.borrow_mut().insert((block.header().epoch, block.header().view));
            to == 0
        }
        Message::Vote(vote) if from == ATTACKER || to == ATTACKER => {
            !its_views.borrow().contains(&(vote.vote_data.epoch, vote.vote_data.view))
        }
        Message::FetchBlocks { .. } | Message::FetchEntries { .. } => to == ATTACKER,
        Message::Forward { requests, .. } | Message::Overdue(requests) if to == ATTACKER => {
            requests.requests().iter().any(|request| matches!(request.id().sender, Sender::Client(_)))
        }
        _ => false,
    }));
    world.delay_link(0, ms(150));
    (1..3).for_each(|id| world.delay_reads(id, seconds(12)));
    world.run_until("epochs close", seconds(600), |world| world.history.epoch().0 > 4)?;
    world.crash(0, Crash::Kill);
    world.start(0)?;
    // The client's own reads of checkpoints are as slow, so its receipt is not waited for.
    let payment = world.pay(Some(1));
    let is_it = |entry: &Entry| entry.request().is_some_and(|(request, _)| request.id() == payment);
    while !world.history.entries().iter().any(is_it) {
        assert!(world.elapsed() < seconds(3 * 3600), "it is not placed");
        let challenge = Message::Challenge { epoch: world.history.epoch(), nonce: 0 };
        (0..3).for_each(|to| world.slip(ATTACKER, to, challenge.clone()));
        meanwhile(&mut world);
        world.run_for(seconds(10))?;
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn challenges_do_not_keep_timeouts_from_growing_by_failures_alone() -> Verdict {
    is_placed_although_reads_are_slow(|_| ())
}

/// The links of m2, which is honest, break every ten minutes, and so do the attacker's.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn links_that_keep_breaking_do_not_keep_timeouts_from_growing_by_failures_alone() -> Verdict {
    let mut next_break = Duration::ZERO;
    is_placed_although_reads_are_slow(|world| {
        if world.elapsed() >= next_break {
            next_break = world.elapsed() + seconds(600);
            [2, 3].into_iter().for_each(|id| world.break_links(id));
        }
    })
}

/// Timeouts follow the time that m0 takes to catch up. Growth by failures alone would take hours.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_placed_within_twenty_minutes_although_reads_are_slow_and_links_break() -> Verdict {
    let mut next_break = Duration::ZERO;
    is_placed_although_reads_are_slow(|world| {
        assert!(world.elapsed() < seconds(20 * 60), "it is not placed in twenty minutes");
        if world.elapsed() >= next_break {
            next_break = world.elapsed() + seconds(600);
            [2, 3].into_iter().for_each(|id| world.break_links(id));
        }
    })
}

/// Something that no ping shows fails every view. m2's links break every two minutes, and so do those of an attacker. The configured
/// timeout is short, so that growth by failures overtakes the back-off within an hour.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn links_that_keep_breaking_do_not_keep_timeouts_from_growing() -> Verdict {
    let tuning = Tuning { timeout_ms: 50, ..Tuning::default() };
    let mut world = running(Plan { tuning, load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Vote(_))));
    let view = |world: &World| world.status(0).expect("running").view.0;
    for id in [2, 3].into_iter().cycle() {
        assert!(world.elapsed() < seconds(2 * 3600), "views stay short");
        world.break_links(id);
        let first = view(&world);
        world.run_for(seconds(60))?;
        if (1..25).contains(&(view(&world) - first)) {
            break;
        }
    }
    Ok(())
}

/// The same failures have made views long. An attacker then sends the challenge of a validator that has just started.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_challenge_does_not_undo_the_growth_of_timeouts() -> Verdict {
    let tuning = Tuning { timeout_ms: 50, ..Tuning::default() };
    let mut world = running(Plan { tuning, load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Vote(_))));
    let views_in_a_minute = |world: &mut World| -> Verdict<u64> {
        let view = |world: &World| world.status(0).expect("running").view.0;
        let first = view(world);
        world.run_for(seconds(60))?;
        Ok(view(world) - first)
    };
    while !(1..25).contains(&views_in_a_minute(&mut world)?) {
        assert!(world.elapsed() < seconds(2 * 3600), "views stay short");
    }
    let challenge = Message::Challenge { epoch: world.history.epoch(), nonce: 0 };
    (0..3).for_each(|to| world.slip(3, to, challenge.clone()));
    let views = views_in_a_minute(&mut world)?;
    assert!((1..=25).contains(&views), "{views} views in a minute");
    Ok(())
}

/// m0 has missed much of the log, and returns with a disk that takes so many milliseconds. The quorum needs it.
fn returns_with_a_slow_disk(world: &mut World, disk_ms: u32) -> Verdict {
    (0..200).try_for_each(|_| settle(world, Some(1)).map(drop))?;
    world.crash(3, Crash::Kill);
    world.slow_down(0, disk_ms);
    world.start(0)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_must_catch_up_on_a_disk_of_thirty_seconds_only_slows_the_log() -> Verdict {
    [false, true].into_iter().try_for_each(|has_data| {
        commits_in_the_end(|world| {
            if has_data {
                world.crash(0, Crash::Kill)
            } else {
                world.wipe(0)
            }
            returns_with_a_slow_disk(world, 30_000).expect("the others are a quorum");
        })
    })
}

/// m0 returns far behind with a very slow executor, or with an empty disk. The quorum needs it, and its peers answer slowly.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_state_sync_ends_although_every_answer_takes_forty_seconds() -> Verdict {
    [false, true].into_iter().try_for_each(|has_data| {
        let mut world =
            running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
        if has_data {
            world.crash(0, Crash::Kill)
        } else {
            world.wipe(0)
        }
        (0..200).try_for_each(|_| settle(&mut world, Some(1)).map(drop))?;
        world.crash(3, Crash::Kill);
        world.delay_execution(0, seconds(20));
        (1..3).for_each(|id| world.delay_reads(id, seconds(40)));
        (1..3).for_each(|id| world.delay_execution(id, seconds(40)));
        world.start(0)?;
        world.run_until("it has synced", seconds(3600), |world| world.coverage.count("StateSyncEnded") > 0)
    })
}

/// Each validator in turn misses much of the log, returns with a very slow executor, and gives up its replay. The next goes down at once.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn no_receipt_is_lost_although_every_validator_in_turn_gives_up_a_slow_replay() -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    for id in 0..4 {
        world.crash(id, Crash::Kill);
        for _ in 0..50 {
            let payment = world.pay(Some((id + 1) % 4));
            world.run_until("a transfer is saved", seconds(120), |world| world.saved(payment).is_some())?;
        }
        let syncs = world.coverage.count("StateSyncEnded");
        world.delay_execution(id, seconds(20));
        world.start(id)?;
        world.run_until("it has synced", seconds(600), |world| {
            world.coverage.count("StateSyncEnded") > syncs
        })?;
        world.delay_execution(id, Duration::ZERO);
    }
    world.run_for(seconds(60))?;
    (0..4).try_for_each(|id| serves_every_receipt(&mut world, id))
}

/// No timeout gets through, so the view does not end. m0 holds back its own if it sits that view out.
#[test]
fn a_validator_that_holds_back_its_timeout_on_a_slow_disk_still_replays() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    world.crash(0, Crash::Kill);
    returns_with_a_slow_disk(&mut world, 1000)?;
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Timeout { .. })));
    (1..3).for_each(|id| world.delay_reads(id, seconds(10)));
    let replays = world.coverage.count("ReplayEnded");
    world.run_until("it has replayed", seconds(120), |world| world.coverage.count("ReplayEnded") > replays)
}

/// In a later view it signs its timeout again more often than its disk can record one. The entries come only then.
#[test]
fn a_validator_that_keeps_timing_out_on_a_slow_disk_still_replays() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    world.crash(0, Crash::Kill);
    returns_with_a_slow_disk(&mut world, 1000)?;
    let (replays, views) = (world.coverage.count("ReplayEnded"), world.status(1).expect("running").view);
    let (stuck_in, resent) = (View(views.0 + 4), Rc::new(Cell::new(0)));
    let tap = resent.clone();
    world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Timeout { timeout, .. } if timeout.view >= stuck_in => {
            tap.set(tap.get() + usize::from((from, to) == (0, 1)));
            true
        }
        Message::Entries { .. } => tap.get() < 10,
        _ => false,
    }));
    world
        .run_until("it has replayed", seconds(120), |world| world.coverage.count("ReplayEnded") > replays)?;
    assert!(resent.get() >= 10, "it replayed before it kept timing out");
    Ok(())
}

/// What attackers have seen of the views, and the votes that they hold back.
#[derive(Default)]
struct EmptyTerms {
    committed_in: View,
    with_requests: View,
    /// The view that they last helped, and the height of its first block.
    helped: (View, Height),
    /// Those that have stepped down since, and the views in which they did.
    have_led: BTreeSet<MachineId>,
    own_views: BTreeSet<View>,
    held: Vec<(MachineId, MachineId, Message)>,
}

/// After a long stall leaders propose empty blocks. The attackers help one to step down like that, then step down once each,
/// and vote for nothing else. They hold back the votes for its first block until its term is over.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_transfer_is_saved_although_attackers_help_only_the_terms_that_place_nothing() -> Verdict {
    const ATTACKERS: Range<usize> = 9..13;
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 13]) })?;
    world.judge_outcomes_only();
    let seen = Rc::new(RefCell::new(EmptyTerms::default()));
    let tap = seen.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let seen = &mut *tap.borrow_mut();
        match message {
            Message::Block(block) => {
                let Header { view, justify, payload_len, .. } = block.header();
                if justify.vote_data.commits.is_some() {
                    seen.committed_in = seen.committed_in.max(justify.vote_data.view);
                }
                if *payload_len > 0 {
                    seen.with_requests = seen.with_requests.max(*view);
                }
                if ATTACKERS.contains(&from) && *view > seen.helped.0 && seen.have_led.insert(from) {
                    seen.own_views.insert(*view);
                }
                ATTACKERS.contains(&from) && !seen.own_views.contains(view)
            }
            Message::Vote(Vote { vote_data: vote, .. }) if seen.own_views.contains(&vote.view) => false,
            Message::Vote(Vote { vote_data: vote, .. }) if ATTACKERS.contains(&from) => {
                let is_empty = vote.view.0 > seen.committed_in.0 + 16 && vote.view > seen.with_requests;
                if !is_empty || vote.is_confirmation() || ATTACKERS.contains(&to) {
                    return true;
                }
                if seen.helped.0 < vote.view {
                    seen.helped = (vote.view, vote.block.height);
                }
                if vote.last {
                    seen.have_led.clear();
                }
                let is_first = seen.helped == (vote.view, vote.block.height);
                seen.held.extend(is_first.then(|| (from, to, message.clone())));
                is_first
            }
            Message::Vote(_) | Message::Forward { .. } | Message::Overdue(_) => ATTACKERS.contains(&to),
            _ => false,
        }
    }));
    world.delay_link(0, seconds(10));
    world.run_for(seconds(1))?;
    let (payment, limit) = (world.pay(Some(1)), world.elapsed() + seconds(3600));
    while world.saved(payment).is_none() {
        world.run_until("a transfer is saved", limit.saturating_sub(world.elapsed()), |world| {
            world.saved(payment).is_some() || !seen.borrow().held.is_empty()
        })?;
        world.run_for(seconds(2))?;
        let held = std::mem::take(&mut seen.borrow_mut().held);
        held.into_iter().for_each(|(from, to, vote)| world.slip(from, to, vote));
    }
    Ok(())
}

#[test]
fn workers_that_take_ten_seconds_for_a_job_only_slow_the_log() -> Verdict {
    commits_in_the_end(|world| world.plan.job = seconds(10))
}

/// Just under a third of the stake signs only timeouts, while an honest validator is down for an hour. If they `seem_slow`, the
/// only quorum that is present has a step of ten minutes.
fn is_quick_after_an_hour_of_failed_views(seats: usize, seem_slow: bool) -> Verdict {
    const ABSENT: usize = 0;
    let attackers = seats - (seats - 1) / 3..seats;
    let stakes = vec![10; seats];
    let mut world = running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&stakes) })?;
    world.judge_outcomes_only();
    world.crash(ABSENT, Crash::Kill);
    attackers.clone().filter(|_| seem_slow).for_each(|id| world.delay_execution(id, seconds(600)));
    world.lose_messages(Box::new(move |from, _, message| {
        attackers.contains(&from) && matches!(message, Message::Vote(_) | Message::Block(_))
    }));
    world.run_for(seconds(3600))?;
    world.start(ABSENT)?;
    for _ in 0..20 {
        let payment = world.pay(Some(1));
        world.run_until("a transfer is saved", seconds(10), |world| world.saved(payment).is_some())?;
        world.run_for(ms(300))?;
    }
    Ok(())
}

#[test]
fn an_hour_of_failed_views_does_not_slow_the_transfers_after_it() -> Verdict {
    is_quick_after_an_hour_of_failed_views(4, false)
}

#[test]
fn an_hour_of_failed_views_in_which_attackers_seemed_slow_does_not_slow_later_transfers() -> Verdict {
    is_quick_after_an_hour_of_failed_views(4, true)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_hour_of_failed_views_among_thirty_one_seats_does_not_slow_later_transfers() -> Verdict {
    is_quick_after_an_hour_of_failed_views(31, false)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_hour_of_failed_views_in_which_three_of_ten_seemed_slow_does_not_slow_later_transfers() -> Verdict {
    is_quick_after_an_hour_of_failed_views(10, true)
}

/// The last two of seven validators seem slow, and sign only timeouts. The `outage` ends with the return of m0, and they
/// then say that they can lead, and sign nothing.
fn is_quick_after(outage: impl FnOnce(&mut World, Rc<Cell<bool>>) -> Verdict) -> Verdict {
    is_quick_after_both(|_| Ok(()), outage, seconds(10))
}

/// The same, with something that happens `before` the attack, and with this time for the first transfer.
fn is_quick_after_both(
    before: impl FnOnce(&mut World) -> Verdict,
    outage: impl FnOnce(&mut World, Rc<Cell<bool>>) -> Verdict,
    first: Duration,
) -> Verdict {
    const ATTACKERS: Range<usize> = 5..7;
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 7]) })?;
    world.judge_outcomes_only();
    before(&mut world)?;
    ATTACKERS.for_each(|id| world.delay_execution(id, seconds(600)));
    let loses_votes_of_m0 = Rc::new(Cell::new(false));
    let loses = loses_votes_of_m0.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        (ATTACKERS.contains(&from) || (from == 0 && loses.get()))
            && matches!(message, Message::Vote(_) | Message::Block(_))
    }));
    outage(&mut world, loses_votes_of_m0)?;

    let lies = Rc::new(RefCell::new(Vec::new()));
    let tap = lies.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        let mut lie = message.clone();
        if let (true, Message::Ping(_, status) | Message::Pong(_, status)) =
            (ATTACKERS.contains(&from), &mut lie)
        {
            (status.can_lead, status.delay_ms) = (true, 600_000);
            tap.borrow_mut().push((from, to, lie));
        }
        ATTACKERS.contains(&from)
    }));
    for span in std::iter::once(first).chain([seconds(10); 19]) {
        let (payment, limit) = (world.pay(Some(1)), world.elapsed() + span);
        let pause = world.elapsed() + ms(300);
        while world.saved(payment).is_none() || world.elapsed() < pause {
            assert!(world.elapsed() < limit, "no receipt");
            world.run_for(ms(5))?;
            lies.take().into_iter().for_each(|(from, to, lie)| world.slip(from, to, lie));
        }
    }
    Ok(())
}

/// The validator that the quorum lacks for an hour was there for the first two minutes, while another was away.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn transfers_are_quick_after_an_outage_whose_start_the_returning_validator_saw() -> Verdict {
    is_quick_after(|world, _| {
        world.crash(2, Crash::Kill);
        world.run_for(seconds(120))?;
        world.crash(0, Crash::Kill);
        world.start(2)?;
        world.run_for(seconds(3600))?;
        world.start(0)
    })
}

/// The validator that the quorum lacks for an hour has missed a close. So it replays up to that, and then up to the last commit.
/// Each replay takes a few seconds.
fn is_quick_after_a_missed_close(first: Duration) -> Verdict {
    let misses_a_close = |world: &mut World| {
        world.run_for(seconds(2))?;
        world.crash(0, Crash::Kill);
        hand_over(world)?;
        (0..50).try_for_each(|_| settle(world, Some(1)).map(drop))
    };
    let outage = |world: &mut World, _| {
        world.run_for(seconds(3600))?;
        (1..7).for_each(|id| world.delay_reads(id, seconds(3)));
        world.start(0)?;
        world.run_until("it votes", seconds(120), |world| {
            world.status(0).is_some_and(|status| status.role == Role::Voting)
        })?;
        (1..7).for_each(|id| world.delay_reads(id, Duration::ZERO));
        Ok(())
    };
    is_quick_after_both(misses_a_close, outage, first)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_returns_with_a_close_to_catch_up_with_holds_no_transfer_for_ten_seconds() -> Verdict {
    is_quick_after_a_missed_close(seconds(10))
}

/// To the others, this is just like an attacker that hides two slow honest validators. So honest leaders have long turns.
#[test]
fn transfers_are_quick_after_an_outage_in_which_the_missing_voter_answered_pings() -> Verdict {
    // It matters whose turn it is when the outage ends.
    (1200..1260).step_by(10).try_for_each(|outage| {
        is_quick_after(|world, loses_votes_of_m0| {
            loses_votes_of_m0.set(true);
            world.run_for(seconds(outage))
        })
    })
}

/// The attacker claims to be slow and counts no vote, and it `proposes` in its turns or does not. m0's votes are lost for twenty
/// minutes, until just after such a turn has begun. m0 then `restarts`, or simply is heard again.
fn is_quick_although_a_liar_leads(proposes: bool, restarts: bool) -> Verdict {
    const ATTACKER: MachineId = 3;
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    world.retune(ATTACKER, Tuning { timeout_ms: 3_600_000, ..Tuning::default() })?;
    let (is_out, lies) = (Rc::new(Cell::new(true)), Rc::new(RefCell::new(Vec::new())));
    let (loses_votes_of_m0, tap) = (is_out.clone(), lies.clone());
    world.lose_messages(Box::new(move |from, to, message| {
        let mut lie = message.clone();
        match &mut lie {
            Message::Ping(_, status) | Message::Pong(_, status) if from == ATTACKER => {
                status.delay_ms = 600_000
            }
            Message::Vote(_) => {
                return from == ATTACKER || to == ATTACKER || (from == 0 && loses_votes_of_m0.get());
            }
            Message::Block(_) => {
                return (from == 0 && loses_votes_of_m0.get()) || (from == ATTACKER && !proposes);
            }
            _ => return false,
        }
        tap.borrow_mut().push((to, lie));
        true
    }));
    let run_for = |world: &mut World, span: Duration| -> Verdict {
        for _ in 0..span.as_millis() / 20 {
            world.run_for(ms(20))?;
            lies.take().into_iter().for_each(|(to, lie)| world.slip(ATTACKER, to, lie));
        }
        Ok(())
    };
    run_for(&mut world, seconds(1200))?;
    for leads in [false, true] {
        while (leader(&world, 1) == ATTACKER) != leads {
            run_for(&mut world, ms(20))?;
        }
    }
    run_for(&mut world, ms(100))?;
    is_out.set(false);
    if restarts {
        world.crash(0, Crash::Kill);
        world.start(0)?;
    }
    let payment = world.pay(Some(1));
    run_for(&mut world, seconds(10))?;
    assert!(world.saved(payment).is_some(), "no receipt");
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_liar_that_proposes_nothing_has_a_short_turn_however_long_the_outage() -> Verdict {
    is_quick_although_a_liar_leads(false, false)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_liars_long_turn_ends_when_the_missing_validator_connects() -> Verdict {
    is_quick_although_a_liar_leads(true, true)
}

/// To the others, this is just as if m0 were the attacker, and were hiding a slow honest validator.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
#[epochal_known_bug::known_bug("W21", fails_with = "no receipt")]
fn a_liars_long_turn_ends_when_the_missing_votes_get_through_again() -> Verdict {
    is_quick_although_a_liar_leads(true, false)
}

/// The attacker claims to be slow, and signs only timeouts. m0 misses a close, and returns after the `outage` to a replay of some
/// seconds. From then on the attacker signs nothing.
fn is_quick_after_a_slow_replay(outage: Duration) -> Verdict {
    const ATTACKER: MachineId = 3;
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    world.run_for(seconds(2))?;
    world.crash(0, Crash::Kill);
    hand_over(&mut world)?;
    (0..50).try_for_each(|_| settle(&mut world, Some(1)).map(drop))?;
    let (is_back, lies) = (Rc::new(Cell::new(false)), Rc::new(RefCell::new(Vec::new())));
    let (is_silent, tap) = (is_back.clone(), lies.clone());
    world.lose_messages(Box::new(move |from, to, message| {
        let mut lie = message.clone();
        match &mut lie {
            _ if from != ATTACKER => return false,
            Message::Ping(_, status) | Message::Pong(_, status) => {
                (status.can_lead, status.delay_ms) = (true, 600_000)
            }
            other => return is_silent.get() || !matches!(other, Message::Timeout { .. }),
        }
        tap.borrow_mut().push((to, lie));
        true
    }));
    let step = |world: &mut World| -> Verdict {
        world.run_for(ms(20))?;
        lies.take().into_iter().for_each(|(to, lie)| world.slip(ATTACKER, to, lie));
        Ok(())
    };
    while world.elapsed() < outage {
        step(&mut world)?;
    }
    (1..4).for_each(|id| world.delay_reads(id, seconds(3)));
    world.start(0)?;
    is_back.set(true);
    while !world.status(0).is_some_and(|status| status.role == Role::Voting) {
        assert!(world.elapsed() < outage + seconds(120), "it does not vote");
        step(&mut world)?;
    }
    for _ in 0..10 {
        let (began, payment) = (world.elapsed(), world.pay(Some(1)));
        while world.saved(payment).is_none() || world.elapsed() < began + ms(300) {
            assert!(world.elapsed() < began + seconds(10), "no receipt after an outage of {outage:?}");
            step(&mut world)?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_silent_liar_holds_no_transfer_for_ten_seconds_after_the_missing_validators_slow_replay() -> Verdict {
    // It matters whose turn it is when the outage ends, and how long that turn has lasted.
    [300, 900, 1230].map(seconds).into_iter().try_for_each(is_quick_after_a_slow_replay)
}

/// The outage has left two validators with the least budget, and the one that returns has the whole. Each vote is needed.
#[test]
fn the_largest_requests_are_placed_although_validators_differ_on_the_budget() -> Verdict {
    let mut world =
        running(Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 4]) })?;
    world.judge_outcomes_only();
    withhold_votes_and_blocks(&mut world, 3);
    world.crash(0, Crash::Kill);
    world.run_for(seconds(60))?;
    world.start(0)?;
    let payments = Vec::from_iter((0..30).map(|nth| world.pay_in_bulk(nth % 3)));
    world
        .run_until("all are saved", seconds(30), |world| payments.iter().all(|&it| world.saved(it).is_some()))
}
