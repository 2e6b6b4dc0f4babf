//! One honest validator's link turns slow after its round trips have been measured, and stays so. The rest stay quick.

use std::ops::Range;

use epochal_replica::{Message, Tuning};
use epochal_sim::{MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const SLOW: MachineId = 0;

/// Twenty equal validators. The slow one's round trip goes from 4 ms to 450 ms.
fn turned_slow() -> Verdict<World> {
    let plan = Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(&[10; 20]) };
    let mut world = World::new(plan)?;
    world.run_for(seconds(3))?;
    world.delay_link(SLOW, ms(223));
    world.run_for(seconds(4))?;
    Ok(world)
}

/// Nobody is Byzantine. The validator takes the request and forwards it to each leader, whose term has just ended.
#[test]
fn a_validator_whose_link_has_turned_slow_has_its_requests_placed() -> Verdict {
    let mut world = turned_slow()?;
    let payment = world.pay(Some(SLOW));
    world.run_until("the transfer is saved", seconds(60), |world| world.saved(payment).is_some())
}

/// Six validators vote, so rounds are short, but they neither answer the roll call nor say `close`, and place nothing that is
/// forwarded to them. A quorum therefore needs the slow validator's `close`.
#[test]
fn the_close_of_a_validator_whose_link_has_turned_slow_reaches_the_log() -> Verdict {
    const ATTACKERS: Range<MachineId> = 1..7;
    let mut world = turned_slow()?;
    let epoch = world.history.epoch();
    world.call_close();
    wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") > 0)?;
    world.lose_messages(Box::new(|from, to, message| match message {
        Message::Block(block) => ATTACKERS.contains(&from) && block.header().payload_len > 0,
        Message::Answer(_) | Message::Forward { .. } | Message::Overdue(_) => {
            ATTACKERS.contains(&from) || ATTACKERS.contains(&to)
        }
        _ => false,
    }));
    wait(&mut world, "every honest validator says `close`", |world| world.coverage.count("SaidClose") >= 14)?;
    world.run_until("the epoch closes", seconds(60), |world| world.history.epoch() > epoch)
}

/// The overdue lists alone would place eight of these in a second.
#[test]
fn a_validator_whose_link_has_turned_slow_still_places_many_requests_at_once() -> Verdict {
    with_and_without_lists(|loses_lists| {
        let mut world = turned_slow()?;
        world.lose_overdue_lists(loses_lists);
        world.run_for(seconds(15))?;
        let payments = Vec::from_iter((0..400).map(|_| world.pay(Some(SLOW))));
        wait(&mut world, "every transfer is saved", |world| {
            payments.iter().all(|&payment| world.saved(payment).is_some())
        })
    })
}
