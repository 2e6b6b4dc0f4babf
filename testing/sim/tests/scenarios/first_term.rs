//! A newcomer leads an epoch's first view, and so opens that term before the epoch begins. Faults strike it around the close.

use std::time::Duration;

use epochal_protocol::{Epoch, View};
use epochal_replica::Role;
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms};

use crate::script::*;

const NEWCOMER: MachineId = 4;

/// Strikes at moments from before the newcomer's save until its first blocks have left. No quorum of the new epoch lacks it,
/// so nothing settles if it has lost its key. The checkers hold each of its proposals against its records and its earlier ones.
fn survives(fault: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut after_first_block = 0;
    for (seed, lag) in (0..).zip([0, 3, 5, 7, 9, 15].map(ms)) {
        let mut world = closing(seed, lag)?;
        after_first_block += u32::from(world.has_block_of(Epoch(2)));
        fault(&mut world)?;
        wait_for_epoch(&mut world, Epoch(2))?;
        assert_eq!(settle(&mut world, Some(0))?.epoch, Epoch(2));
        let first = world.history.checkpoints()[1].checkpoint.next_leader(View(1)).map(|seat| seat.member);
        assert_eq!(first, world.member(NEWCOMER));
        assert!(!world.has_rival_blocks());
    }
    assert!((1..=5).contains(&after_first_block), "the moments miss the close: {after_first_block}");
    Ok(())
}

/// The close was first seen committed so long ago. The backups are from before that, and have the newcomer's key.
fn closing(seed: u64, lag: Duration) -> Verdict<World> {
    let mut world = running(Plan { seed, load: None, audit: 100, ..Plan::calm(&[10; 4]) })?;
    assert_eq!(newcomers(&mut world, &[60])?, [NEWCOMER]);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    wait(&mut world, "the close is proposed", |world| world.coverage.count("CloseProposed") > 0)?;
    world.back_up(NEWCOMER);
    world.back_up_cosigner(NEWCOMER);
    wait(&mut world, "the close is committed", |world| world.coverage.count("CloseCommitted") > 0)?;
    world.pay(Some(NEWCOMER));
    world.run_for(lag)?;
    Ok(world)
}

#[test]
fn it_loses_power_with_its_cosigner() -> Verdict {
    survives(|world| {
        world.crash(NEWCOMER, Crash::PowerLoss);
        world.crash_cosigner(NEWCOMER, Crash::PowerLoss);
        world.start(NEWCOMER)
    })
}

#[test]
fn it_is_restored() -> Verdict {
    survives(|world| {
        world.restore(NEWCOMER, true);
        world.start(NEWCOMER)
    })
}

#[test]
fn its_cosigner_restarts() -> Verdict {
    survives(|world| {
        world.crash_cosigner(NEWCOMER, Crash::Kill);
        Ok(())
    })
}

#[test]
fn its_cosigner_is_restored_and_later_the_node() -> Verdict {
    survives(|world| {
        world.restore_cosigner(NEWCOMER);
        let opened = world.coverage.count("CosignerOpened");
        world.crash(NEWCOMER, Crash::Kill);
        world.start(NEWCOMER)?;
        wait(world, "the two agree again", |world| world.coverage.count("CosignerOpened") > opened)?;
        world.restore(NEWCOMER, true);
        world.start(NEWCOMER)
    })
}

#[test]
fn a_clone_takes_its_cosigner() -> Verdict {
    survives(|world| {
        let clone = world.clone_node(NEWCOMER);
        world.start(clone)?;
        world.break_cosigner_link(NEWCOMER);
        world.partition(&[NEWCOMER], true);
        wait_for_role(world, clone, Role::Voting)?;
        world.crash(clone, Crash::Kill);
        world.heal_network();
        world.start_cosigner(NEWCOMER);
        Ok(())
    })
}
