//! Voting keys that retired at a close sign "evidence" afterwards, against validators that sit with new keys.

use epochal_protocol::{MemberId, Motion, Operation};
use epochal_sim::{MachineId, Plan, Verdict, World};

use crate::script::*;

const THIEF: MachineId = 0;

fn accuse_with_its_old_key(world: &mut World, victim: MachineId) -> Verdict {
    assert!(world.accuse_with_retired_key(THIEF, victim), "the key has retired");
    wait(world, "the evidence is on the log", |world| world.history.was_accused(world.member(victim)))
}

/// The thief is the only Byzantine validator, and has 4% of the stake. It holds no key that sits but its own.
#[test]
fn keys_that_retired_two_closes_ago_do_not_win_the_committee() -> Verdict {
    let mut world = running(Plan { rekey_seconds: 1, ..Plan::calm(&[4, 32, 32, 32]) })?;
    hand_over(&mut world)?;
    hand_over(&mut world)?;
    (1..4).try_for_each(|victim| accuse_with_its_old_key(&mut world, victim))?;
    world.run_for(epochal_sim::seconds(3))?;

    // It need not even wait for the epoch to end.
    let epoch = world.history.epoch();
    world.say_as(THIEF, &Operation::RequestRekey { epoch });
    wait_for_epoch(&mut world, epoch.next())?;
    settle(&mut world, Some(THIEF))?;
    assert_eq!(stakes(&world), [4, 32, 32, 32]);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [4, 32, 32, 32]);
    Ok(())
}

#[test]
fn the_governors_evict_a_member_that_a_retired_key_accuses() -> Verdict {
    let mut world = four_equals()?;
    hand_over(&mut world)?;
    accuse_with_its_old_key(&mut world, 3)?;
    world.approve(Motion::Evict { member: MemberId(3) });
    wait(&mut world, "it is evicted", |world| world.history.was_evicted(world.member(3)))?;
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [25, 25, 25, 0]);
    Ok(())
}
