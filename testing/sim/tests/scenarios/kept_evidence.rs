//! Evidence of equivocation reaches the log, whatever happens to its witnesses before it commits.

use epochal_replica::Message;
use epochal_sim::{Crash, Verdict, World, seconds};
use epochal_storage::Disk;

use crate::script::*;

/// m0 signs twice, and nothing commits until the honest validators have had time to share the evidence.
fn equivocator_is_accused_after(fault: fn(&mut World)) -> Verdict {
    let mut world = four_equals()?;
    let twin = world.twin(0);
    world.start(twin)?;
    wait(&mut world, "a validator has evidence", |world| world.coverage.count("FoundEvidence") > 0)?;
    world.lose_messages(Box::new(|_, _, message| matches!(message, Message::Vote(_))));
    [0, twin].into_iter().for_each(|id| world.crash(id, Crash::Kill));
    world.run_for(seconds(3))?;
    fault(&mut world);
    world.heal_network();
    (1..4).try_for_each(|id| world.start(id))?;
    settle(&mut world, Some(1))?;
    wait(&mut world, "the evidence reaches the log", |world| world.history.was_accused(world.member(0)))?;
    let is_kept = |world: &World, id| {
        world.disks(id)[0].list().expect("it works").iter().any(|name| name.starts_with("evidence-"))
    };
    wait(&mut world, "every witness has discarded it", |world| !(1..4).any(|id| is_kept(world, id)))
}

#[test]
fn evidence_that_is_found_before_a_halt_reaches_the_log_after_it() -> Verdict {
    equivocator_is_accused_after(|_| ())
}

#[test]
fn evidence_reaches_the_log_although_all_its_witnesses_restart() -> Verdict {
    equivocator_is_accused_after(|world| world.crash_everyone(Crash::Kill))
}

#[test]
fn evidence_reaches_the_log_although_all_its_witnesses_lose_power() -> Verdict {
    equivocator_is_accused_after(|world| world.crash_everyone(Crash::PowerLoss))
}
