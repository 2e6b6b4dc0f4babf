//! A copy of a validator must not tell a node that has just started that nothing has happened, and a cosigner that has gone
//! back must not keep a retired half.

use epochal_protocol::{Epoch, RequestId};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const COPY: MachineId = 1;

/// m3 is cut off, and the other three give a receipt. m0 is Byzantine, and forgets it. Returns its request.
fn receipt_that_m0_denies(world: &mut World) -> Verdict<RequestId> {
    world.judge_outcomes_only();
    world.partition(&[3], true);
    world.run_for(ms(20))?;
    world.back_up(0);
    world.back_up_cosigner(0);
    let payment = world.pay(Some(2));
    wait(world, "the transfer is saved", |world| world.saved(payment).is_some())?;
    world.restore(0, true);
    world.restore_cosigner(0);
    Ok(payment)
}

/// m3 restarts while it can hear only m0 and the copy, whose cosigner is slow to answer.
fn is_never_denied_by_m3(world: &mut World, payment: RequestId) -> Verdict {
    world.heal_network();
    world.partition(&[2], true);
    world.pause_cosigner(COPY, seconds(8));
    world.resume(COPY);
    world.crash(3, Crash::Kill);
    [0, COPY, 3].into_iter().try_for_each(|id| world.start(id))?;
    let op = world.look_up(payment, Some(3));
    world.run_for(seconds(12))?;
    assert_eq!(
        world.coverage.count("client told NotFound"),
        0,
        "m3 has denied a receipt from before its start"
    );
    world.heal_network();
    wait(world, "m3 finds the receipt", |world| world.is_finished(op))
}

#[test]
fn a_validator_that_is_restored_to_before_its_key_does_not_help_a_start_to_deny_a_receipt() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.back_up(COPY);
    hand_over(&mut world)?;
    world.run_for(ms(200))?;
    let payment = receipt_that_m0_denies(&mut world)?;
    world.restore(COPY, true);
    is_never_denied_by_m3(&mut world, payment)
}

#[test]
fn a_snapshot_of_the_memory_does_not_help_a_start_to_deny_a_receipt() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.pause(COPY, seconds(1000));
    let clone = world.clone_node(COPY);
    world.partition(&[COPY], true);
    world.start(clone)?;
    wait_for_role(&mut world, clone, Role::Voting)?;
    let payment = receipt_that_m0_denies(&mut world)?;
    world.crash(clone, Crash::Kill);
    is_never_denied_by_m3(&mut world, payment)
}

/// Only the time can tell it that it may be a snapshot, and so it must hear from a quorum before it answers.
#[test]
fn a_validator_that_resumes_after_half_a_minute_denies_no_receipt_and_challenges_the_committee() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.pause(COPY, seconds(31));
    world.lose_messages(Box::new(|_, to, message| to == COPY && matches!(message, Message::Report { .. })));
    let payment = world.pay(Some(2));
    world.run_for(seconds(31))?;
    let op = world.look_up(payment, Some(COPY));
    world.run_for(seconds(5))?;
    assert_eq!(world.status(COPY).map(|status| status.role), Some(Role::Recovering));
    world.heal_network();
    wait(&mut world, "it finds the receipt", |world| world.is_finished(op))?;
    assert_eq!(world.coverage.count("client told NotFound"), 0);
    Ok(())
}

/// It resumes alone, and its cosigner is down, so only the time can tell it that it may be old.
#[test]
fn a_snapshot_whose_clock_shows_its_age_denies_no_receipt_itself() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.pause(COPY, seconds(31));
    world.partition(&[COPY], false);
    world.stop_cosigner(COPY, Crash::Kill);
    let payment = world.pay(Some(2));
    world.run_for(seconds(32))?;
    assert!(world.saved(payment).is_some());
    let op = world.look_up(payment, Some(COPY));
    world.run_for(seconds(2))?;
    assert_eq!(world.coverage.count("client told NotFound"), 0);
    world.heal_network();
    wait(&mut world, "it finds the receipt", |world| world.is_finished(op))
}

/// Its node has no seat, and so never asks for a signature again.
#[test]
fn a_leavers_cosigner_that_is_restored_erases_the_retired_half_again() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.seats(Epoch(1))[3].voting_key;
    let is_erased = |world: &World| world.halves(3).secret(retired).is_none();
    world.back_up_cosigner(3);
    world.leave(3);
    hand_over(&mut world)?;
    wait(&mut world, "the half is erased", is_erased)?;
    world.restore_cosigner(3);
    assert!(!is_erased(&world));
    wait(&mut world, "the half is erased again", is_erased)
}

/// These validators freeze, and a clone of each helps m0 to give a receipt while m3 is cut off. Then the clones stop, and the
/// frozen ones resume with m0 out of reach.
fn read_index_has_what_clones_signed(frozen: [MachineId; 2], reader: MachineId) -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    world.run_for(ms(200))?;
    frozen.into_iter().for_each(|id| world.pause(id, seconds(1000)));
    let clones = frozen.map(|id| world.clone_node(id));
    world.partition(&[1, 2, 3], false);
    clones.into_iter().try_for_each(|id| world.start(id))?;
    settle(&mut world, Some(0))?;
    for clone in clones {
        world.crash(clone, Crash::Kill);
    }
    for id in frozen {
        world.pause_cosigner(id, seconds(1));
        world.resume(id);
    }
    let op = world.ask_for_read_index(reader);
    world.run_for(seconds(1))?;
    world.heal_network();
    wait(&mut world, "the read is answered", |world| world.is_finished(op))
}

#[test]
fn resumed_snapshots_do_not_help_a_linearizable_read_to_miss_a_receipt() -> Verdict {
    read_index_has_what_clones_signed([1, 2], 3)
}

#[test]
fn a_resumed_snapshot_gives_no_read_index_that_misses_a_receipt() -> Verdict {
    read_index_has_what_clones_signed([1, 2], 1)
}
