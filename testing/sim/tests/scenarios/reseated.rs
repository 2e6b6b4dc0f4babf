//! Members that a disaster seats again without their data still count as holding the history.

use epochal_replica::Message;
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, seconds};

use crate::disaster::{agree, stand_down};
use crate::script::*;

const LEAVER: MachineId = 2;

#[test]
fn the_last_holder_of_the_history_is_not_released_on_the_word_of_disks_that_a_disaster_took() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[35, 15, 20]) })?;
    let may_go = |world: &World| {
        world
            .machines()
            .filter_map(|id| world.status(id))
            .any(|it| it.members.get(LEAVER).is_some_and(|it| it.safe_to_switch_off))
    };

    // The backfill of an old network takes days, and a filter stands for that.
    world.lose_messages(Box::new(
        |_, _, message| matches!(message, Message::FetchEntries { from, .. } if from.0 == 1),
    ));
    let [survivor, lost] = newcomers(&mut world, &[20, 30])?[..] else { unreachable!() };
    world.leave(LEAVER);
    hand_over(&mut world)?;
    world.run_for(seconds(2))?;
    assert!(!may_go(&world), "only m0 and m1 have vouched, with half of the stake");

    world.crash_everyone(Crash::Kill);
    [0, 1, lost].into_iter().for_each(|id| world.wipe(id));
    world.lose_keys(lost);
    let survivors = [survivor, 0, 1];
    let reports = stand_down(&mut world, &survivors);
    let plan = agree(&mut world, &survivors, &reports)?;
    world.give_digest(LEAVER, &plan);
    [survivor, 0, 1, LEAVER].into_iter().try_for_each(|id| world.start(id))?;
    settle(&mut world, None)?;
    world.run_for(seconds(2))?;
    let gaps = survivors.map(|id| world.status(id).expect("running").history_gap);
    assert!(gaps.iter().all(Option::is_some));
    assert!(!may_go(&world), "the leaver may erase its disk, though the whole committee has gaps: {gaps:?}");
    Ok(())
}
