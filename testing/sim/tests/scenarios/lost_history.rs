//! A validator that loses part of its history while it runs.

use std::ops::Range;
use std::time::Duration;

use epochal_protocol::{Entry, Motion, Operation, Position, Request};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, Plan, Verdict, World, seconds};

use crate::script::*;

fn is_claim(request: &Request) -> bool {
    matches!(request.operation(), Operation::HoldHistory { .. })
}

/// Whether a message could bring its sender's claim to hold the history onto the log.
fn may_carry_a_claim(message: &Message) -> bool {
    match message {
        Message::Forward { requests, .. } | Message::Overdue(requests) => {
            requests.requests().iter().any(is_claim)
        }
        Message::Block(block) => block.payload.requests().iter().any(is_claim),
        _ => false,
    }
}

fn with_an_old_transfer() -> Verdict<(World, Request)> {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    let entry = settle(&mut world, None)?;
    let (request, _) = entry.request().expect("a transfer");
    for _ in 0..8 {
        world.pay_in_bulk(0);
        world.run_for(seconds(1))?;
    }
    Ok((world, request.clone()))
}

/// An entry and its parity rot on each disk in turn, so long `apart`, and each time so many bytes further on.
fn rot_on_each_disk(world: &mut World, request: &Request, apart: Duration, stride: usize) -> Verdict {
    for id in world.machines() {
        world.lose_parity(id);
        world.corrupt_logged_at(id, request, id * stride);
        world.run_for(apart)?;
    }
    Ok(())
}

fn is_served(world: &mut World, request: &Request) -> Verdict {
    let op = world.look_up(request.id(), None);
    wait(world, "any node serves the receipt", |world| world.is_finished(op))
}

fn is_served_after_rot_on_each_disk(apart: Duration, stride: usize) -> Verdict {
    let (mut world, request) = with_an_old_transfer()?;
    rot_on_each_disk(&mut world, &request, apart, stride)?;
    is_served(&mut world, &request)
}

/// The log is a few hundred kilobytes, so a minute is ample for any scrub. Nobody happens to read the entry meanwhile.
#[test]
fn an_entry_that_rots_on_one_disk_after_another_is_repaired_in_between() -> Verdict {
    is_served_after_rot_on_each_disk(seconds(60), 0)
}

#[test]
fn an_entry_that_rots_on_every_disk_at_once_is_served_if_each_of_its_bytes_is_left_on_some() -> Verdict {
    is_served_after_rot_on_each_disk(Duration::ZERO, 8)
}

/// Every disk loses the same byte.
#[test]
#[epochal_known_bug::known_bug("K501", fails_with = "any node serves the receipt")]
fn an_entry_that_rots_beyond_its_parity_on_every_disk_at_once_is_still_served() -> Verdict {
    is_served_after_rot_on_each_disk(Duration::ZERO, 0)
}

/// Each node has replaced its record of the entry with one that holds no block and no commit.
#[test]
fn a_repaired_entry_that_rots_on_every_disk_at_once_is_served_if_each_of_its_bytes_is_left_on_some() -> Verdict
{
    let (mut world, request) = with_an_old_transfer()?;
    rot_on_each_disk(&mut world, &request, seconds(60), 0)?;
    world.machines().try_for_each(|id| serves_every_receipt(&mut world, id))?;
    rot_on_each_disk(&mut world, &request, Duration::ZERO, 8)?;
    is_served(&mut world, &request)
}

#[test]
fn a_validator_that_finds_a_gap_stops_vouching_for_the_history_until_it_is_filled() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let entry = settle(&mut world, None)?;
    let (request, _) = entry.request().expect("a transfer");
    let may_go = |world: &World| world.status(0).is_some_and(|status| status.members[3].safe_to_switch_off);
    let has_gap = |world: &World| world.status(1).is_some_and(|status| status.history_gap.is_some());
    let is_fetch = |message: &Message| matches!(message, Message::FetchEntries { .. });

    // All three that stay must vouch before m3 may go, and m1's claim is held up until it has found a gap.
    world.lose_messages(Box::new(move |from, _, message| {
        from == 1 && (may_carry_a_claim(message) || is_fetch(message))
    }));
    world.leave(3);
    hand_over(&mut world)?;
    world.run_for(seconds(1))?;
    assert!(!may_go(&world));
    world.lose_parity(1);
    world.corrupt_logged(1, request);
    world.look_up(request.id(), Some(1));
    wait(&mut world, "m1 hears of its gap", has_gap)?;
    world.run_for(seconds(1))?;

    world.lose_messages(Box::new(move |from, _, message| from == 1 && is_fetch(message)));
    world.run_for(seconds(3))?;
    assert!(has_gap(&world) && !may_go(&world), "m1 vouched for entries that it knew it had lost");
    world.heal_network();
    wait(&mut world, "m3 may switch off", may_go)?;
    serves_every_receipt(&mut world, 1)
}

/// Each operator follows "Replace a disk" in `docs/operate/runbooks.md`: one at a time, and the next only once the last is `voting` again.
/// Backfill is ten times as fast as the log grew, as it is at full scale.
#[test]
fn replacing_the_disks_one_at_a_time_loses_no_saved_entry() -> Verdict {
    let mut plan = Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) };
    plan.tuning.backfill_bytes_per_s = 400_000;
    let mut world = running(plan)?;
    for _ in 0..100 {
        world.pay_in_bulk(0);
        world.run_for(seconds(1))?;
    }
    let entry = settle(&mut world, None)?;
    for id in world.machines() {
        world.wipe(id);
        world.start(id)?;
        world.run_until("it votes again", seconds(120), |world| {
            world.status(id).is_some_and(|status| status.role == epochal_replica::Role::Voting)
        })?;
        settle(&mut world, Some(id))?;
    }
    let op = world.look_up(entry.request().expect("a transfer").0.id(), None);
    world.run_until("any node serves the receipt", seconds(120), |world| world.is_finished(op))
}

/// Nobody is Byzantine, and no message is lost. Filling in the history takes longer than syncing the state, as it does
/// on any network that is a few days old.
#[test]
fn disks_that_are_replaced_one_at_a_time_as_the_runbook_says_lose_no_saved_transfer() -> Verdict {
    let mut plan = Plan { load: None, ..Plan::calm(&[25; 4]) };
    plan.tuning.backfill_bytes_per_s = 1 << 20;
    let mut world = running(plan)?;
    (0..10_000).for_each(|_| _ = world.pay(None));
    wait(&mut world, "there is some history", |world| world.history.position().0 > 10_000)?;
    let entry = settle(&mut world, None)?;
    for id in 0..4 {
        world.wipe(id);
        world.start(id)?;
        world.run_until("it votes again", seconds(60), |world| {
            world.status(id).is_some_and(|status| status.role == Role::Voting)
        })?;
        settle(&mut world, Some(id))?;
    }
    let op = world.look_up(entry.request().expect("a transfer").0.id(), None);
    world.run_until("some node serves the saved transfer", seconds(60), |world| world.is_finished(op))
}

/// Two members vouch, and then each has its disk replaced. Their claims still count when the third's arrives.
#[test]
fn a_claim_to_hold_the_history_does_not_outlive_the_disk_that_held_it() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 5]) })?;
    let may_go = |world: &World| world.status(4).is_some_and(|status| status.members[4].safe_to_switch_off);
    let has_gap = |world: &World, id| world.status(id).is_some_and(|status| status.history_gap.is_some());
    let is_fetch = |message: &Message| matches!(message, Message::FetchEntries { from, .. } if from.0 == 1);

    // m2 is Byzantine, and chooses when to vouch. m3 has a gap, and is slow to fill it, as m0 and m1 will be.
    let hold_up = |is_m2_silent: bool| {
        Box::new(move |from, _, message: &Message| {
            is_fetch(message) || (is_m2_silent && from == 2 && may_carry_a_claim(message))
        })
    };
    world.lose_messages(hold_up(true));
    let replace_disk = |world: &mut World, id| {
        world.wipe(id);
        world.start(id)?;
        wait(world, "it has the state", |world| world.status(id).is_some_and(|status| status.role.votes()))?;
        world.run_for(seconds(1))
    };
    replace_disk(&mut world, 3)?;
    world.leave(4);
    hand_over(&mut world)?;
    world.run_for(seconds(3))?;
    replace_disk(&mut world, 0)?;
    replace_disk(&mut world, 1)?;
    world.run_for(seconds(3))?;
    assert!(!may_go(&world));

    world.lose_messages(hold_up(false));
    world.run_for(seconds(3))?;
    assert!([0, 1, 3].iter().all(|&id| has_gap(&world, id)));
    assert!(
        !may_go(&world),
        "the leaver may erase its disk, though only m2 of the committee has the history"
    );
    Ok(())
}

/// m1 has lost its disk, and cannot fill its gap yet. It votes and serves clients, but nobody may count on it.
#[test]
fn a_validator_with_a_gap_votes_and_serves_but_is_neither_ready_nor_a_margin_to_anyone() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let spare = |world: &World, id| world.status(id).is_some_and(|status| status.spare_stake().is_some());
    settle(&mut world, None)?;
    wait(&mut world, "any one can be spared", |world| (0..4).all(|id| spare(world, id)))?;
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::FetchEntries { from, .. } if from.0 == 1),
    ));
    world.wipe(1);
    world.start(1)?;
    wait_for_role(&mut world, 1, Role::Rebuilding)?;
    world.run_for(seconds(10))?;
    assert!(world.status(1).is_some_and(|it| it.serving && !it.ready && it.role == Role::Rebuilding));
    assert!(world.status(0).is_some_and(|status| status.voting_stake() == 100));
    assert_eq!([0, 1, 2, 3].map(|id| spare(&world, id)), [false, true, false, false]);
    world.heal_network();
    wait(&mut world, "any one can be spared again", |world| (0..4).all(|id| spare(world, id)))
}

#[test]
fn a_release_is_taken_back_while_the_quorum_that_gave_it_has_lost_the_history() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let may_go = |world: &World| world.status(3).is_some_and(|status| status.members[3].safe_to_switch_off);
    world.leave(3);
    hand_over(&mut world)?;
    wait(&mut world, "m3 may switch off", may_go)?;
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::FetchEntries { from, .. } if from.0 == 1),
    ));
    world.wipe(1);
    world.start(1)?;
    wait(&mut world, "m3 is needed again", |world| !may_go(world))?;
    world.heal_network();
    wait(&mut world, "m3 may switch off after all", may_go)
}

/// The runbook has the leaver's operator look again just before it erases the disk.
#[test]
fn a_leaver_that_is_cut_off_does_not_repeat_a_release_that_was_taken_back() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let says_go = |world: &World, id| world.status(id).is_some_and(|it| it.members[3].safe_to_switch_off);
    world.leave(3);
    hand_over(&mut world)?;
    wait(&mut world, "m3 may switch off", |world| says_go(world, 3))?;
    world.lose_messages(Box::new(|from, to, message| {
        from == 3 || to == 3 || matches!(message, Message::FetchEntries { from, .. } if from.0 == 1)
    }));
    world.wipe(1);
    world.start(1)?;
    wait_for_role(&mut world, 1, Role::Rebuilding)?;
    world.run_for(seconds(10))?;
    assert!(world.status(0).is_some_and(|status| status.ready) && !says_go(&world, 0));
    assert!(!says_go(&world, 3), "its own node says that it is safe to switch off");
    world.crash(3, Crash::Kill);
    world.start(3)?;
    assert!(!world.status(3).unwrap().members.iter().any(|member| member.safe_to_switch_off));
    world.heal_network();
    wait(&mut world, "m3 may switch off after all", |world| says_go(world, 3))
}

/// The history is ten seconds slower than the state. Each operator goes on once the last node is ready and votes.
#[test]
fn operators_who_wait_only_for_ready_and_for_votes_lose_no_entry() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    settle(&mut world, None)?;
    world.stop_retrying();
    for id in 0..4 {
        world.lose_messages(Box::new(
            |_, _, message| matches!(message, Message::FetchEntries { from, .. } if from.0 == 1),
        ));
        world.wipe(id);
        world.start(id)?;
        world.run_for(seconds(10))?;
        let looks_done = |world: &World| world.status(id).is_some_and(|it| it.ready && it.role.votes());
        if !looks_done(&world) {
            world.heal_network();
            wait(&mut world, "it is ready and votes", looks_done)?;
        }
    }
    world.heal_network();
    world.run_for(seconds(60))?;
    let gaps = Vec::from_iter((0..4).filter_map(|id| world.status(id)?.history_gap));
    assert!(gaps.len() < 4, "no validator holds the first entries: {gaps:?}");
    Ok(())
}

/// The operators did not wait, so the first entries are gone for good.
#[test]
fn a_gap_that_nobody_can_fill_stops_no_commit_and_the_governors_can_accept_it() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    settle(&mut world, None)?;
    world.stop_retrying();
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::FetchEntries { from, .. } if from.0 == 1),
    ));
    for id in 0..4 {
        world.wipe(id);
        world.start(id)?;
        wait_for_role(&mut world, id, Role::Rebuilding)?;
        settle(&mut world, Some(id))?;
    }
    world.heal_network();
    hand_over(&mut world)?;
    let gaps = Vec::from_iter((0..4).filter_map(|id| world.status(id)?.history_gap));
    assert!(gaps.len() == 4 && (0..4).all(|id| world.status(id).is_some_and(|status| status.ready)));
    let end = gaps.iter().map(|gap| gap.end).min().expect("four gaps");
    carry(&mut world, Motion::WaiveHistory { first: Position(1), last: Position(end.0 - 1) })?;
    world.run_until("all are whole", seconds(60), |world| {
        (0..4).all(|id| world.status(id).is_some_and(|status| status.role == Role::Voting))
    })
}

/// The old checkpoints went with the entries, and the governors waive all that `status` shows.
#[test]
fn checkpoints_that_nobody_holds_are_waived_with_their_entries() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    (0..3).try_for_each(|_| hand_over(&mut world))?;
    settle(&mut world, None)?;
    world.stop_retrying();
    world.lose_messages(Box::new(|_, _, message| match message {
        Message::FetchEntries { from, .. } => from.0 == 1,
        Message::FetchCheckpoints { from, .. } => from.0 == 0,
        _ => false,
    }));
    for id in 0..4 {
        world.wipe(id);
        world.start(id)?;
        wait_for_role(&mut world, id, Role::Rebuilding)?;
        settle(&mut world, Some(id))?;
    }
    world.heal_network();
    hand_over(&mut world)?;
    let end = (0..4).filter_map(|id| Some(world.status(id)?.history_gap?.end)).min().expect("a gap");
    carry(&mut world, Motion::WaiveHistory { first: Position(1), last: Position(end.0 - 1) })?;
    world.run_until("all are whole", seconds(60), |world| {
        (0..4).all(|id| world.status(id).is_some_and(|status| status.role == Role::Voting))
    })?;

    // Later disks are whole too, with no more waived, though in the end none of the first is left.
    for id in [0, 1, 2, 3, 0] {
        hand_over(&mut world)?;
        world.wipe(id);
        world.start(id)?;
        world.run_until("it is whole", seconds(120), |world| {
            world.status(id).is_some_and(|it| it.role == Role::Voting)
        })?;
    }
    Ok(())
}

#[test]
fn a_checkpoint_that_all_have_lost_is_waived_and_every_entry_is_still_held() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    for _ in 0..4 {
        settle(&mut world, None)?;
        hand_over(&mut world)?;
    }
    world.run_for(seconds(1))?;
    let all_are =
        |role| move |world: &World| (0..4).all(|id| world.status(id).is_some_and(|it| it.role == role));
    for id in 0..4 {
        world.crash(id, Crash::Kill);
        epochal_storage::Disk::remove(&world.disks(id)[0], "checkpoint-0000000002").expect("its disk works");
    }
    (0..4).try_for_each(|id| world.start(id))?;
    world.run_until("none is whole", seconds(60), all_are(Role::Rebuilding))?;
    let before = world.history.checkpoints()[3].checkpoint.ledger_head.position;
    carry(&mut world, Motion::WaiveCheckpoints { before })?;
    world.run_until("all are whole", seconds(60), all_are(Role::Voting))?;

    for id in 0..4 {
        world.wipe(id);
        world.start(id)?;
        world.run_until("it is whole", seconds(120), all_are(Role::Voting))?;
    }
    (0..4).try_for_each(|id| serves_every_receipt(&mut world, id))
}

#[test]
fn a_checkpoint_that_rots_is_fetched_again_and_its_node_is_not_whole_meanwhile() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    (0..3).try_for_each(|_| hand_over(&mut world))?;
    world.run_for(seconds(1))?;
    world.lose_messages(Box::new(|from, _, message| {
        from == 1 && matches!(message, Message::FetchCheckpoints { .. })
    }));
    world.lose_parity(1);
    world.corrupt_file(1, "checkpoint-0000000001");
    world
        .run_until("m1 notices", seconds(60), |world| world.status(1).is_some_and(|status| !status.whole))?;
    world.heal_network();
    wait_for_role(&mut world, 1, Role::Voting)
}

/// No client reads the entry, and the scrub rests for half a minute after a start.
#[test]
fn an_entry_that_rotted_before_a_member_left_is_fetched_from_it_before_it_is_released() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    let entry = settle(&mut world, None)?;
    let (request, _) = entry.request().expect("a transfer");
    world.run_for(seconds(1))?;
    (0..3).for_each(|id| world.lose_parity(id));
    (0..3).for_each(|id| world.corrupt_logged(id, request));
    world.leave(3);
    hand_over(&mut world)?;
    world.run_until("m3 may switch off", seconds(60), |world| {
        world.status(3).is_some_and(|status| status.members[3].safe_to_switch_off)
    })?;
    world.crash(3, Crash::Kill);
    world.run_for(seconds(60))?;
    (0..3).try_for_each(|id| serves_every_receipt(&mut world, id))
}

/// Its signatures cannot be worked out from the log.
#[test]
fn a_checkpoint_that_rotted_before_a_member_left_is_fetched_from_it_before_it_is_released() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    (0..3).try_for_each(|_| hand_over(&mut world))?;
    world.run_for(seconds(1))?;
    (0..3).for_each(|id| world.lose_parity(id));
    (0..3).for_each(|id| world.corrupt_file(id, "checkpoint-0000000001"));
    world.leave(3);
    hand_over(&mut world)?;
    world.run_until("m3 may switch off", seconds(60), |world| {
        world.status(3).is_some_and(|status| status.members[3].safe_to_switch_off)
    })?;
    world.crash(3, Crash::Kill);
    world.run_for(seconds(120))?;
    world.run_until("all are whole", seconds(60), |world| {
        (0..3).all(|id| world.status(id).is_some_and(|status| status.whole))
    })
}

#[test]
fn any_or_all_rotten_checkpoints_are_fetched_from_a_leaver_though_its_successors_restart() -> Verdict {
    for (epochs, restarts) in [(0..1, false), (2..3, false), (3..4, false), (0..4, false), (1..3, true)] {
        let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
        (0..3).try_for_each(|_| hand_over(&mut world))?;
        world.run_for(seconds(1))?;
        (0..3).for_each(|id| world.lose_parity(id));
        for epoch in epochs {
            (0..3).for_each(|id| world.corrupt_file(id, &format!("checkpoint-{epoch:010}")));
        }
        world.leave(3);
        hand_over(&mut world)?;
        for id in (0..3).filter(|_| restarts) {
            world.crash(id, Crash::PowerLoss);
            world.start(id)?;
        }
        world.run_until("m3 may switch off", seconds(120), |world| {
            world.status(3).is_some_and(|status| status.members[3].safe_to_switch_off)
        })?;
        world.crash(3, Crash::Kill);
        world.run_for(seconds(120))?;
        world.run_until("all are whole", seconds(60), |world| {
            (0..3).all(|id| world.status(id).is_some_and(|status| status.whole))
        })?;
    }
    Ok(())
}

/// Nobody reads the entry or the checkpoints between the rot and the leaver's erasure.
#[test]
fn what_rots_at_every_holder_just_after_a_leaver_is_released_and_erased_is_still_served() -> Verdict {
    for restarts in [false, true] {
        let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
        let entry = settle(&mut world, None)?;
        let (request, _) = entry.request().expect("a transfer");
        let may_go =
            |world: &World| world.status(3).is_some_and(|status| status.members[3].safe_to_switch_off);
        world.leave(3);
        hand_over(&mut world)?;
        wait(&mut world, "m3 may switch off", may_go)?;
        world.crash(3, Crash::Kill);
        world.wipe(3);
        for id in 0..3 {
            if restarts {
                world.crash(id, Crash::PowerLoss);
            }
            world.corrupt_logged(id, request);
            (0..2).for_each(|epoch| world.corrupt_file(id, &format!("checkpoint-{epoch:010}")));
        }
        (0..3).try_for_each(|id| world.start(id))?;
        (0..3).try_for_each(|id| serves_every_receipt(&mut world, id))?;
        world.run_for(seconds(60))?;
        assert!((0..3).all(|id| world.status(id).is_some_and(|status| status.whole)));
    }
    Ok(())
}

/// Has an entry rot at all its holders, and the governors waive it.
fn waive(world: &mut World, lost: &Entry, mut holders: Range<usize>) -> Verdict {
    for id in holders.clone() {
        world.lose_parity(id);
        world.corrupt_logged(id, lost.request().expect("a transfer").0);
    }
    let gap = |world: &World, id| world.status(id)?.history_gap;
    world.run_until("all have a gap", seconds(120), |world| {
        holders.clone().all(|id| gap(world, id).is_some())
    })?;
    world.run_for(seconds(10))?;
    let gap = gap(world, 0).expect("nobody can fill it");
    carry(world, Motion::WaiveHistory { first: gap.start, last: Position(gap.end.0 - 1) })?;
    holders.try_for_each(|id| wait_for_role(world, id, Role::Voting))
}

/// The waiver is in the state that m3 has yet to fetch, and its own blocks might give the entry.
#[test]
fn a_repair_does_not_wait_for_entries_that_are_waived() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    settle(&mut world, None)?;
    world.run_for(seconds(5))?;
    world.crash(3, Crash::Kill);
    let lost = settle(&mut world, Some(0))?;
    hand_over(&mut world)?;
    waive(&mut world, &lost, 0..3)?;
    world.rot_pages(&[3]);
    world.corrupt_at(3, "ledger.hashes", 0);
    world.start(3)?;
    assert_eq!(world.status(3).expect("running").role, Role::StateSync);
    world.run_until("m3 has the newest state", seconds(3), |world| {
        world.status(3).is_some_and(|status| status.position > lost.position)
    })
}

#[test]
fn a_replay_of_waived_entries_gives_way_to_a_state_sync_however_short_the_epochs_are() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    settle(&mut world, None)?;
    world.crash(3, Crash::Kill);
    let lost = settle(&mut world, Some(0))?;
    hand_over(&mut world)?;
    waive(&mut world, &lost, 0..3)?;
    world.start(3)?;
    let has_passed = |world: &World| world.status(3).is_some_and(|status| status.position > lost.position);
    for _ in 0..20 {
        hand_over(&mut world)?;
        world.run_for(seconds(2))?;
    }
    assert!(has_passed(&world), "m3 still waits for an entry that nobody has");
    Ok(())
}
