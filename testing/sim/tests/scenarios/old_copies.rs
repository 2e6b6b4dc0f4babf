//! An old copy of a node that a bare quorum needs. In each scenario m3 is dead.

use std::time::Duration;

use epochal_protocol::Epoch;
use epochal_replica::Message;
use epochal_sim::{Crash, Plan, Verdict, World, ms, seconds};

use crate::script::*;

fn bare_quorum() -> Verdict<World> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.crash(3, Crash::Kill);
    settle(&mut world, Some(1))?;
    Ok(world)
}

fn commits(world: &mut World) -> Verdict {
    let payment = world.pay(Some(1));
    world.run_until("the bare quorum commits", seconds(60), |world| world.saved(payment).is_some())
}

/// m0 is backed up once it has signed the close. Then it alone gets a quorum's shares, and meets the fault a while later.
fn only_holder_of_a_checkpoint_meets(after: Duration, fault: fn(&mut World)) -> Verdict {
    let is_of_the_close =
        |message: &Message| matches!(message, Message::CheckpointShare { .. } | Message::Checkpoints(_));
    let mut world = bare_quorum()?;
    world.lose_messages(Box::new(move |_, _, message| is_of_the_close(message)));
    world.call_close();
    wait(&mut world, "all three sign", |world| world.coverage.count("SignedCheckpoint") == 3)?;
    world.back_up_with_trust(0);
    world.heal_network();
    world.lose_messages(Box::new(move |from, _, message| from == 0 && is_of_the_close(message)));
    wait(&mut world, "m0 has the checkpoint", |world| {
        world.status(0).is_some_and(|it| it.epoch == Epoch(2))
    })?;
    world.run_for(after)?;
    fault(&mut world);
    world.heal_network();
    world.start(0)?;
    commits(&mut world)
}

#[test]
fn a_bare_quorum_commits_after_the_only_holder_of_a_checkpoint_loses_power() -> Verdict {
    only_holder_of_a_checkpoint_meets(seconds(1), |world| world.crash(0, Crash::PowerLoss))
}

#[test]
fn a_bare_quorum_commits_after_the_only_holder_of_a_checkpoint_is_restored() -> Verdict {
    // These fall before the erasure, between it and the first signature of the next epoch, and after both.
    [0, 1, 2, 3, 5, 10, 20, 50, 1000]
        .into_iter()
        .try_for_each(|after| only_holder_of_a_checkpoint_meets(ms(after), |world| world.restore(0, true)))
}

/// m0 is cut off from its peers but not from its cosigner, and a copy of it is started. `then` acts on the original.
fn copy_takes_over(then: fn(&mut World)) -> Verdict {
    let mut world = bare_quorum()?;
    let copy = world.clone_node(0);
    world.partition(&[0], true);
    world.start(copy)?;
    then(&mut world);
    commits(&mut world)
}

#[test]
fn a_copy_votes_once_the_original_that_is_cut_off_is_stopped() -> Verdict {
    copy_takes_over(|world| world.crash(0, Crash::Kill))
}

#[test]
#[epochal_known_bug::known_bug("N412", fails_with = "the bare quorum commits")]
fn a_node_that_reaches_only_its_cosigner_gives_way_to_a_copy_that_reaches_its_peers() -> Verdict {
    copy_takes_over(|_| ())
}
