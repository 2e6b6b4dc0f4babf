//! The stolen keys of validators that have left sign "evidence", while those validators still serve the history.

use epochal_protocol::{MemberId, Motion, Position};
use epochal_replica::Message;
use epochal_sim::{MachineId, Verdict, World, ms, seconds};

use crate::script::*;

const THIEF: MachineId = 0;

/// The governors believe the evidence, and evict.
fn accuse_with_its_old_key(world: &mut World, victim: MachineId) -> Verdict {
    assert!(world.accuse_with_retired_key(THIEF, victim), "the key has retired");
    wait(world, "it is accused", |world| world.history.was_accused(world.member(victim)))?;
    world.approve(Motion::Evict { member: MemberId(victim as u32) });
    wait(world, "it is evicted", |world| world.history.was_evicted(world.member(victim)))?;
    world.run_for(seconds(1))
}

/// All four founders hand over to honest heirs, whose backfill takes a while. One founder is Byzantine, and has the keys with
/// which the others used to sit. Those others run honest nodes, and do as the runbook says.
#[test]
fn the_stolen_keys_of_leavers_do_not_destroy_the_history() -> Verdict {
    let mut world = four_equals()?;
    world.run_for(ms(500))?;
    world.lose_messages(Box::new(|_, _, message| {
        matches!(message, Message::FetchEntries { from: Position(1), .. })
    }));
    let heirs = newcomers(&mut world, &[25; 4])?;
    (0..4).for_each(|id| world.leave(id));
    hand_over(&mut world)?;
    world.run_for(ms(500))?;
    let may_go = |world: &World, id: MachineId| {
        world
            .machines()
            .filter_map(|asked| world.status(asked))
            .any(|status| status.members.get(id).is_some_and(|it| it.safe_to_switch_off))
    };
    assert!((0..4).all(|id| !may_go(&world, id)), "nobody else holds the first entries yet");

    (1..4).try_for_each(|victim| accuse_with_its_old_key(&mut world, victim))?;
    world.wipe(THIEF);
    for id in 1..4 {
        if may_go(&world, id) {
            println!("m{id} is told that it is safe to switch off");
            world.wipe(id);
        }
    }
    world.heal_network();
    serves_every_receipt(&mut world, heirs[0])
}
