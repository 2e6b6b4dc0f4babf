//! Changing the committee, with crashes at every step.

use epochal_protocol::{Entry, Epoch, Position};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Copying,
    RollCall,
    CloseProposed,
    CloseCommitted,
    CheckpointHalfSigned,
    /// Only this leaver holds the certified checkpoint, and it has erased its key.
    CheckpointKnownOnlyTo(MachineId),
    FirstBlock,
}

/// m1 and m2 leave, and m6 and m7 join.
const OLD: [u64; 6] = [16, 16, 17, 17, 17, 17];
const NEW: [u64; 8] = [16, 0, 0, 17, 17, 17, 16, 17];
/// They hold 32 of the old committee's 100, and 32 of the new one's.
const JUST_UNDER_A_THIRD: [MachineId; 3] = [0, 1, 6];

pub fn reach(step: Step) -> Verdict<World> {
    let mut world = running(Plan { accounts: 40_000, load: Some(ms(50)), ..Plan::calm(&OLD) })?;
    let joiners = [world.join(NEW[6]), world.join(NEW[7])];
    world.leave(1);
    world.leave(2);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    start_everyone(&mut world)?;
    if step != Step::Copying {
        joiners.into_iter().try_for_each(|id| wait_for_role(&mut world, id, Role::Observing))?;
    }
    if let Step::CheckpointKnownOnlyTo(leaver) = step {
        world.lose_messages(Box::new(move |_, to, message| match message {
            Message::CheckpointShare { .. } => to != leaver,
            other => matches!(other, Message::Checkpoints(_)),
        }));
    }
    world.call_close();
    wait(&mut world, &format!("{step:?}"), |world| match step {
        Step::Copying => {
            world.status(6).and_then(|status| status.copy).is_some_and(|copy| copy.received_bytes > 0)
        }
        Step::RollCall => world.coverage.count("RollCallOpened") > 0,
        Step::CloseProposed => world.coverage.count("CloseProposed") > 0,
        Step::CloseCommitted => world.coverage.count("CloseCommitted") > 0,
        Step::CheckpointHalfSigned => world.coverage.count("SignedCheckpoint") >= 3,
        Step::CheckpointKnownOnlyTo(_) => world.coverage.count("EnteredEpoch") > 0,
        Step::FirstBlock => world.has_block_of(Epoch(2)),
    })?;
    if let Step::CheckpointKnownOnlyTo(_) = step {
        world.run_for(ms(20))?;
        assert_eq!(world.coverage.count("EnteredEpoch"), 1);
        world.heal_network();
    }
    Ok(world)
}

fn closes_and_goes_on(world: &mut World) -> Verdict {
    wait_for_epoch(world, Epoch(2))?;
    assert_eq!(settle(world, None)?.epoch, Epoch(2));
    Ok(())
}

fn changes_take_effect_within_two_closes(world: &mut World) -> Verdict {
    for id in world.machines() {
        wait(world, "everyone follows the head", |world| {
            world.status(id).is_some_and(|status| status.ready)
        })?;
    }
    hand_over(world)?;
    hand_over(world)?;
    assert_eq!(stakes(world), NEW);
    serves_every_receipt(world, 6)
}

fn survives_crashes(step: Step) -> Verdict {
    let mut world = reach(step)?;
    JUST_UNDER_A_THIRD.into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    closes_and_goes_on(&mut world)?;
    start_everyone(&mut world)?;
    changes_take_effect_within_two_closes(&mut world)
}

fn survives_a_blackout(step: Step) -> Verdict {
    let mut world = reach(step)?;
    world.crash_everyone(Crash::PowerLoss);
    start_everyone(&mut world)?;
    closes_and_goes_on(&mut world)?;
    changes_take_effect_within_two_closes(&mut world)
}

macro_rules! at_each_step {
    ($($name:ident: $step:expr,)+) => {
        mod just_under_a_third_crashes {
            use super::*;
            $(#[test] fn $name() -> Verdict { survives_crashes($step) })+
        }
        mod everyone_loses_power {
            use super::*;
            $(#[test] fn $name() -> Verdict { survives_a_blackout($step) })+
        }
    };
}

at_each_step! {
    while_newcomers_copy: Step::Copying,
    in_the_roll_call: Step::RollCall,
    when_the_close_is_proposed: Step::CloseProposed,
    when_the_close_is_committed: Step::CloseCommitted,
    when_the_checkpoint_is_half_signed: Step::CheckpointHalfSigned,
    when_only_a_doomed_leaver_knows_the_checkpoint: Step::CheckpointKnownOnlyTo(1),
    when_only_a_surviving_leaver_knows_the_checkpoint: Step::CheckpointKnownOnlyTo(2),
    at_the_first_block_of_the_new_epoch: Step::FirstBlock,
}

#[test]
fn a_newcomer_that_never_starts_is_postponed_until_it_does() -> Verdict {
    let mut world = four_equals()?;
    let late = world.join(60);
    hand_over(&mut world)?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [25, 25, 25, 25, 0]);
    world.start(late)?;
    wait_for_role(&mut world, late, Role::Observing)?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [25, 25, 25, 25, 60]);
    Ok(())
}

#[test]
fn slow_and_dead_newcomers_are_postponed_and_a_live_one_is_not() -> Verdict {
    let mut world = four_equals()?;
    let [slow, dead, _] = newcomers(&mut world, &[60, 60, 10])?[..] else { unreachable!() };
    world.slow_down(slow, 2000);
    world.crash(dead, Crash::Kill);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [25, 25, 25, 25, 0, 0, 10]);
    Ok(())
}

#[test]
fn a_rise_in_stake_waits_for_its_owner_to_answer() -> Verdict {
    let mut world = four_equals()?;
    world.crash(0, Crash::Kill);
    world.restake(0, 100);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [25; 4]);
    Ok(())
}

#[test]
fn live_leavers_cannot_strand_the_network_on_a_dead_validator() -> Verdict {
    let mut world = running(Plan::calm(&[20; 5]))?;
    world.crash(0, Crash::Kill);
    world.leave(1);
    world.leave(2);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [20; 5]);
    world.start(0)?;
    wait_for_role(&mut world, 0, Role::Voting)?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [20, 0, 0, 20, 20]);
    Ok(())
}

#[test]
fn an_overdue_leave_is_made_while_those_that_answered_are_a_quorum() -> Verdict {
    let mut world = running(Plan::calm(&[20; 5]))?;
    world.crash(0, Crash::Kill);
    world.leave(1);
    world.leave(2);
    for _ in 0..3 {
        hand_over(&mut world)?;
        assert_eq!(stakes(&world), [20; 5]);
    }
    for _ in 0..2 {
        hand_over(&mut world)?;
        assert_eq!(stakes(&world), [20, 0, 20, 20, 20]);
    }
    settle(&mut world, None).map(drop)
}

#[test]
fn a_leave_waits_for_an_absent_newcomer_until_it_answers() -> Verdict {
    let mut world = four_equals()?;
    let newcomer = world.join(25);
    world.leave(0);
    for _ in 0..5 {
        hand_over(&mut world)?;
        assert_eq!(stakes(&world), [25, 25, 25, 25, 0]);
    }
    world.start(newcomer)?;
    wait_for_role(&mut world, newcomer, Role::Observing)?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 25, 25, 25, 25]);
    Ok(())
}

#[test]
fn a_leave_waits_for_an_absent_members_rise() -> Verdict {
    let mut world = running(Plan::calm(&[25, 25, 25, 25, 5]))?;
    world.crash(4, Crash::Kill);
    world.restake(4, 30);
    world.leave(0);
    for _ in 0..5 {
        hand_over(&mut world)?;
        assert_eq!(stakes(&world), [25, 25, 25, 25, 5]);
    }
    world.start(4)?;
    wait_for_role(&mut world, 4, Role::Voting)?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 25, 25, 25, 30]);
    Ok(())
}

/// Taken first, the recent leave would be made, and would leave no quorum for the overdue one.
#[test]
fn an_overdue_leave_goes_before_a_recent_one() -> Verdict {
    let mut world = running(Plan::calm(&[15, 80, 10, 15]))?;
    world.crash(2, Crash::Kill);
    world.leave(1);
    for _ in 0..3 {
        hand_over(&mut world)?;
    }
    world.leave(0);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [15, 0, 10, 15]);
    Ok(())
}

#[test]
fn a_change_asked_for_during_a_roll_call_waits_for_the_next() -> Verdict {
    let mut world = running(Plan::calm(&[30, 30, 30, 5]))?;
    world.crash(3, Crash::Kill);
    world.call_close();
    wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") > 0)?;
    world.restake(0, 40);
    wait_for_epoch(&mut world, Epoch(2))?;
    assert!(world.changes_are_logged());
    assert_eq!(world.stake(0), 30);
    hand_over(&mut world)?;
    assert_eq!(world.stake(0), 40);
    Ok(())
}

#[test]
fn two_closes_called_back_to_back_give_one_sequence_of_committees() -> Verdict {
    let mut world = four_equals()?;
    newcomers(&mut world, &[25])?;
    world.leave(0);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    world.call_close();
    wait_for_epoch(&mut world, Epoch(3))?;
    world.run_for(seconds(1))?;
    assert_eq!(stakes(&world), [0, 25, 25, 25, 25]);
    let digest = world.history.latest_checkpoint().checkpoint.digest();
    for status in world.machines().filter_map(|id| world.status(id)) {
        assert_eq!((status.epoch, status.checkpoint), (Epoch(3), digest));
    }
    Ok(())
}

#[test]
fn the_first_receipts_are_served_after_every_founder_has_left_and_is_wiped() -> Verdict {
    let mut world = four_equals()?;
    world.run_for(ms(500))?;
    let may_go =
        |world: &World, id| world.status(id).is_some_and(|status| status.members[id].safe_to_switch_off);
    world.lose_messages(Box::new(|_, _, message| {
        matches!(message, Message::FetchEntries { from: Position(1), .. })
    }));
    let heirs = newcomers(&mut world, &[25; 4])?;
    (0..4).for_each(|id| world.leave(id));
    hand_over(&mut world)?;
    world.run_for(ms(500))?;
    assert!(!may_go(&world, 0), "nobody else holds the first entries yet");
    world.heal_network();
    for id in 0..4 {
        wait(&mut world, "a founder may switch off", |world| may_go(world, id))?;
        world.wipe(id);
    }
    hand_over(&mut world)?;
    heirs.into_iter().try_for_each(|id| serves_every_receipt(&mut world, id))
}

#[test]
fn a_validator_that_missed_the_close_gets_it_from_those_who_wait_for_its_signature() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.lose_messages(Box::new(|from, to, message| {
        from == 0 || to == 0 || matches!(message, Message::CheckpointShare { .. })
    }));
    world.call_close();
    wait(&mut world, "the others see the close", |world| world.coverage.count("CloseCommitted") == 3)?;
    world.run_for(ms(50))?;
    world.crash(3, Crash::Kill);
    world.heal_network();
    // After five timeouts without a commit, the others would send it their last anyway.
    world.run_until("epoch 2 begins", ms(600), |world| world.history.checkpoints().len() >= 2)
}

#[test]
fn requests_reach_the_next_epochs_leader_while_the_checkpoint_is_being_signed() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[20, 25, 25, 30]) })?;
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::CheckpointShare { .. })));
    world.call_close();
    wait(&mut world, "all see the close", |world| world.coverage.count("CloseCommitted") == 4)?;
    let payments: Vec<_> = world.machines().map(|id| world.pay(Some(id))).collect();
    world.run_for(ms(50))?;
    world.lose_messages(Box::new(|_, _, message| message.forwarded().is_some()));
    wait_for_epoch(&mut world, Epoch(2))?;
    world.run_until("all are saved in the first term", ms(100), |world| {
        payments.iter().all(|&payment| world.saved(payment).is_some())
    })
}

/// The leavers have committed the close, and only the newcomers have heard that its checkpoint is certified. So a quorum of
/// the old committee would answer m0's challenge, while the new one has been giving receipts for a second. It returns one of those.
fn old_committee_left_behind(seed: u64) -> Verdict<(World, Entry)> {
    let (tuning, link_faults) = (Default::default(), epochal_sim::LinkFaults::delay_only(ms(40)));
    let mut world = running(Plan { seed, tuning, link_faults, ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(37 * seed))?;
    let successors = newcomers(&mut world, &[25; 4])?;
    (0..4).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.lose_messages(Box::new(|_, to, message| {
        to < 4 && matches!(message, Message::CheckpointShare { .. } | Message::Checkpoints(_))
    }));
    world.call_close();
    wait_for_epoch(&mut world, Epoch(2))?;
    let entry = settle(&mut world, Some(successors[0]))?;
    assert_eq!(entry.epoch, Epoch(2));
    world.run_for(seconds(1))?;
    world.plan.load = None;
    world.stop_retrying();
    Ok((world, entry))
}

fn is_denied_after_a_restart_as_the_epoch_ends(seed: u64) -> Verdict<bool> {
    let (mut world, entry) = old_committee_left_behind(seed)?;
    world.crash(0, Crash::Kill);
    world.start(0)?;
    let before = world.coverage.count("client told NotFound");
    let op = world.look_up(entry.request().expect("a transfer").0.id(), Some(0));
    world.run_for(seconds(2))?;
    let is_denied = world.coverage.count("client told NotFound") > before;
    world.heal_network();
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(op))?;
    Ok(is_denied)
}

/// Only an uncommitted high QC keeps such a node from answering, so it depends on how the epoch's last blocks fell.
#[test]
fn a_validator_that_restarts_as_its_epoch_ends_does_not_deny_a_receipt_of_the_next() -> Verdict {
    let denials: Vec<_> = (0..8).map(is_denied_after_a_restart_as_the_epoch_ends).collect::<Verdict<_>>()?;
    assert_eq!(denials, [false; 8], "whether m0 denied a transfer that was saved before it started");
    Ok(())
}

/// With an empty disk, it cannot even see that the last commit of its epoch was the close.
#[test]
fn a_validator_that_restarts_as_its_epoch_ends_does_not_say_that_the_epoch_goes_on() -> Verdict {
    let says_so = |loses_data| -> Verdict<bool> {
        let (mut world, _) = old_committee_left_behind(0)?;
        world.crash(0, Crash::Kill);
        if loses_data {
            world.wipe(0);
        }
        world.start(0)?;
        let poll = world.poll_checkpoints(Epoch(1), 0);
        world.run_for(seconds(3))?;
        let has_answered = world.is_finished(poll);
        world.heal_network();
        wait(&mut world, "m0 gives the checkpoint", |world| world.is_finished(poll))?;
        Ok(has_answered)
    };
    assert_eq!([says_so(false)?, says_so(true)?], [false; 2]);
    Ok(())
}

/// m3 is down, and is made to answer that it can run the next version, with a stake that decides that alone. So all the others
/// are too old for the next epoch. Only the leaver hears a quorum of shares, and the rest must get the checkpoint from it.
#[test]
fn a_leaver_that_is_too_old_for_the_next_version_still_hands_on_the_checkpoint() -> Verdict {
    use epochal_protocol::{MemberId, Motion, Operation, VERSION, VotingSecret};

    let mut world = running(Plan { load: None, ..Plan::calm(&[30, 32, 32, 6]) })?;
    world.crash(3, Crash::Kill);
    world.restake(3, 1000);
    world.leave(0);
    let consent = world.approve(Motion::AllowVersion { version: VERSION + 1 });
    wait(&mut world, "all is on the log", |world| {
        world.changes_are_logged() && world.saved(consent).is_some()
    })?;
    world.lose_messages(Box::new(|from, _, message| {
        from == 0 && matches!(message, Message::CheckpointShare { .. })
    }));

    let (epoch, network) = (world.history.epoch(), world.history.latest_checkpoint().checkpoint.network);
    let fresh = VotingSecret::from_seed(&[3; 64]);
    let (key, possession) = (fresh.public(), fresh.prove_possession(network, MemberId(3), epoch));
    world.call_close();
    wait(&mut world, "the roll call opens", |world| {
        world.status(0).is_some_and(|it| it.roll_call.is_some())
    })?;
    let answer = world.endorse(3, Operation::Answer { epoch, key, possession, newest_version: VERSION + 1 });
    world.say_as(3, &answer);
    (0..3).try_for_each(|id| wait_for_role(&mut world, id, Role::Outdated))?;
    assert_eq!(stakes(&world), [0, 32, 32, 1000]);
    Ok(())
}
