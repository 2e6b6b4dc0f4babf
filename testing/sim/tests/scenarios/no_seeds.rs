//! No member of a wholly new committee has a state. The leavers have one, are up, and must be let in to serve it.

use std::sync::Arc;

use epochal_protocol::Epoch;
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const NEW: [MachineId; 4] = [4, 5, 6, 7];

/// Four newcomers follow the head, and the four founders have asked to leave.
fn about_to_be_replaced(plan: Plan, with_seeds: bool) -> Verdict<World> {
    let mut world = running(plan)?;
    for id in NEW {
        assert_eq!(world.join(25), id);
        if !with_seeds {
            world.forget_seeds(id);
        }
        world.start(id)?;
    }
    NEW.iter().try_for_each(|&id| wait_for_role(&mut world, id, Role::Observing))?;
    (0..4).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    Ok(world)
}

/// Nobody is Byzantine, and no disk is lost. The newcomers answer the roll call, and are cut off from the leavers for twelve seconds,
/// in which only the checkpoint gets through. They are then far enough behind to prefer a state sync.
fn cut_off_at_the_close(with_seeds: bool) -> Verdict {
    let mut plan = Plan { load: Some(ms(2)), ..Plan::calm(&[25; 4]) };
    plan.tuning.copy.far_entries = Some(20);
    let mut world = about_to_be_replaced(plan, with_seeds)?;
    // One leaver is restarting, so the roll call waits out its grace period.
    world.crash(3, Crash::Kill);
    world.call_close();
    wait(&mut world, "seven have answered", |world| world.coverage.count("Answered") == 7)?;
    world.run_for(ms(100))?;
    world.partition(&NEW, true);
    wait_for_epoch(&mut world, Epoch(2))?;
    world.plan.load = None;
    world.start(3)?;
    assert_eq!(stakes(&world), [0, 0, 0, 0, 25, 25, 25, 25]);
    let checkpoint = Arc::new(world.history.latest_checkpoint().clone());
    world.slip(0, NEW[0], Message::Checkpoints(vec![checkpoint]));
    world.run_for(seconds(12))?;
    world.heal_network();
    let payment = world.pay(None);
    world.run_until("a transfer is saved", seconds(60), |world| world.saved(payment).is_some())
}

#[test]
fn a_new_committee_that_fell_behind_at_the_close_goes_on() -> Verdict {
    cut_off_at_the_close(false)
}

#[test]
fn a_new_committee_that_fell_behind_at_the_close_goes_on_with_the_seeds_that_only_the_simulator_gives()
-> Verdict {
    cut_off_at_the_close(true)
}
