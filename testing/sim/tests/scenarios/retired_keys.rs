//! Keys of a retired committee sign a rival to its checkpoint, and show it to the committee that now sits.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochal_protocol::{Certifiable, Hash, SeatIndex, SignatureAggregator};
use epochal_replica::{Message, Role};
use epochal_sim::{Crash, Plan, Verdict, seconds};

use crate::script::*;

/// Three founders leave, and three newcomers take their place. Every member of the new committee is honest. The leavers have
/// kept the keys that they should have erased, and one of them sends one message to each newcomer.
#[test]
fn the_keys_of_validators_that_have_left_do_not_stop_those_that_replaced_them() -> Verdict {
    const LEAVERS: std::ops::Range<usize> = 0..3;
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let joined = newcomers(&mut world, &[25; 3])?;
    LEAVERS.for_each(|id| world.leave(id));
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 0, 0, 25, 25, 25, 25]);
    for &id in &joined {
        wait_for_role(&mut world, id, Role::Voting)?;
        settle(&mut world, Some(id))?;
    }
    world.run_for(seconds(30))?;

    let mut rival = world.history.latest_checkpoint().checkpoint.clone();
    rival.ledger_head.log_root = Hash::ZERO;
    let (message, keys) = (rival.message(&retired), world.founders_keys());
    let mut aggregator = SignatureAggregator::new(rival);
    let sign = |id: usize| {
        aggregator.add(&retired, SeatIndex(id as u16), &keys[id].1.share(&message), &mut BTreeSet::new())
    };
    let rival = Arc::new(LEAVERS.into_iter().find_map(sign).expect("they were a quorum").into_inner());
    for &id in &joined {
        world.slip(LEAVERS.start, id, Message::Checkpoints(vec![rival.clone()]));
    }
    settle(&mut world, Some(3))?;

    // They cannot tell which is true, so they serve no reads. Neither a restart nor another close makes them forget that.
    world.crash(joined[0], Crash::PowerLoss);
    world.start(joined[0])?;
    wait_for_role(&mut world, joined[0], Role::Voting)?;
    hand_over(&mut world)?;
    settle(&mut world, Some(3))?;
    let is_in_conflict =
        |id| world.status(id).is_some_and(|status| !status.ready && status.trouble.is_some());
    assert!(joined.iter().all(|&id| is_in_conflict(id)) && !is_in_conflict(3));
    Ok(())
}
