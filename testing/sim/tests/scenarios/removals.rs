//! The governors remove members, with a seat and without.

use epochal_ledger::Rules;
use epochal_protocol::{Epoch, Motion};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, seconds};

use crate::script::*;

/// A seed peer is let in whatever the ledger says.
fn plan(stakes: &[u64]) -> Plan {
    Plan { load: None, has_seeds: false, ..Plan::calm(stakes) }
}

fn remove(world: &mut World, id: MachineId) -> Verdict {
    carry(world, Motion::Remove { member: world.member(id).expect("it was admitted") })
}

fn is_shut_out(world: &mut World, id: MachineId) -> Verdict<bool> {
    world.run_for(seconds(15))?;
    let latest = settle(world, Some(0))?.position;
    world.run_for(seconds(5))?;
    Ok(world.status(id).is_none_or(|status| status.position < latest))
}

#[test]
fn an_absent_member_loses_its_seat_and_its_access_unless_it_answers_once_more() -> Verdict {
    for returns_in_time in [false, true] {
        let mut world = running(plan(&[25; 4]))?;
        world.crash(3, Crash::PowerLoss);
        (0..Rules::default().absences_to_remove).try_for_each(|_| hand_over(&mut world))?;
        remove(&mut world, 3)?;
        if returns_in_time {
            world.start(3)?;
            wait_for_role(&mut world, 3, Role::Voting)?;
        }
        (0..2).try_for_each(|_| hand_over(&mut world))?;
        assert_eq!(world.stake(3), if returns_in_time { 25 } else { 0 });
        if !returns_in_time {
            world.run_for(seconds(15))?;
            world.start(3)?;
        }
        assert_eq!(is_shut_out(&mut world, 3)?, !returns_in_time);
    }
    Ok(())
}

/// The founders have all left, and three are gone. The newcomers have the state, and have been given no history.
#[test]
fn a_removed_leaver_is_let_in_until_its_successors_have_the_history_that_it_alone_holds() -> Verdict {
    let mut world = running(plan(&[25; 4]))?;
    (0..40).try_for_each(|_| settle(&mut world, None).map(drop))?;
    hand_over(&mut world)?;
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::FetchEntries { from, .. } if from.0 < 20),
    ));
    let successors = newcomers(&mut world, &[25; 4])?;
    (0..4).for_each(|id| world.leave(id));
    hand_over(&mut world)?;
    (0..3).for_each(|id| world.crash(id, Crash::Kill));
    remove(&mut world, 3)?;
    world.run_for(seconds(30))?;
    let first = world.all_saved().next().expect("some were saved");
    let lookup = world.look_up(first, Some(successors[0]));
    world.run_for(seconds(1))?;
    assert!(!world.is_finished(lookup), "the successors have the history already");
    world.heal_network();
    successors.into_iter().try_for_each(|id| serves_every_receipt(&mut world, id))
}

#[test]
fn a_newcomer_that_is_removed_during_a_roll_call_is_not_seated_and_holds_up_no_leave() -> Verdict {
    let mut plan = plan(&[20; 5]);
    plan.tuning.grace_ms = 5_000;
    let mut world = running(plan)?;
    let (present, absent) = (newcomers(&mut world, &[20])?[0], world.join(20));
    world.leave(4);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") >= 5)?;
    world.run_for(seconds(1))?;
    [present, absent].into_iter().try_for_each(|id| remove(&mut world, id))?;
    wait_for_epoch(&mut world, Epoch(2))?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [20, 20, 20, 20, 0, 0, 0]);
    assert!(is_shut_out(&mut world, present)?);
    Ok(())
}
