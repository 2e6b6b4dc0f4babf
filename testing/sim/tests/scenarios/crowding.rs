//! What a node serves, and what a leader puts in its blocks, is divided among members. Neither more keys nor larger
//! requests gain a Byzantine member more than its share.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::{ClientId, Epoch, Sender};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Attack, Crash, LinkFaults, Plan, Verdict, World, ms, seconds};

use crate::script::*;

fn with_real_timers(seats: usize) -> Plan {
    Plan { tuning: Tuning::default(), audit: 0, ..Plan::calm(&vec![10; seats]) }
}

#[test]
fn a_block_is_not_served_behind_every_key_of_every_byzantine_member() -> Verdict {
    const LIARS: std::ops::Range<usize> = 9..13;
    let mut plan = Plan { load: None, ..with_real_timers(13) };
    // A leader makes large blocks only if its cache has room for the pages that they could change.
    plan.store.cache_bytes = 256 << 20;
    let mut world = running(plan)?;
    LIARS.for_each(|id| world.register_observers(id));
    world.run_for(ms(500))?;
    wait_for_a_fresh_term_of_m0(&mut world)?;

    // Once there is a large block nothing more is certified, so its leader keeps it.
    let (large, served) = (Rc::new(Cell::new(None)), Rc::new(Cell::new(0)));
    let large_len = Rc::new(Cell::new(0));
    let (block, count, len) = (large.clone(), served.clone(), large_len.clone());
    world.lose_messages(Box::new(move |from, to, message| {
        let header = match message {
            Message::Block(block) => block.header(),
            Message::Shard(shard) => &shard.proposal.header,
            _ => return block.get().is_some() && matches!(message, Message::Vote(_)),
        };
        if header.payload_len > 200_000 && block.get().is_none() {
            block.set(Some(header.reference()));
            len.set(header.payload_len);
        }
        if (from, to, block.get()) == (0, 1, Some(header.reference())) && matches!(message, Message::Block(_))
        {
            count.set(count.get() + 1);
        }
        false
    }));
    (0..24).for_each(|_| _ = world.pay_in_bulk(0));
    wait(&mut world, "there is a large block", |_| large.get().is_some())?;
    world.run_for(ms(20))?;

    let request = Message::FetchBlocks { epoch: Epoch(1), newest: large.get().expect("just seen"), count: 1 };
    LIARS.for_each(|id| world.slip_from_observers(id, 0, &request));
    let before = served.get();
    world.slip(1, 0, request);
    // Serving 500 KB takes about 30 ms. Four members may come first, but not their 32 observers.
    world.run_until("the honest validator is served", ms(150) * large_len.get() / 500_000, |_| {
        served.get() > before
    })
}

fn time_to_sync_state(attacks: &[Attack]) -> Verdict<Duration> {
    let mut plan = Plan { accounts: 400_000, load: Some(ms(500)), ..with_real_timers(8) };
    // What each of 150 validators gives.
    plan.tuning.copy.serve_mib_per_second /= 5;
    let mut world = World::new(plan)?;
    let newcomer = world.join(10);
    wait(&mut world, "it is admitted", World::changes_are_logged)?;
    world.attack(1, attacks);
    world.run_for(ms(500))?;

    let began = world.elapsed();
    world.start(newcomer)?;
    world.run_until("it has the state", seconds(60), |world| world.coverage.count("StateSyncEnded") > 0)?;
    Ok(world.elapsed() - began)
}

#[test]
fn one_members_observers_take_only_its_share_of_each_state_server() -> Verdict {
    let (alone, crowded) = (time_to_sync_state(&[])?, time_to_sync_state(&[Attack::Crowd])?);
    eprintln!("alone {alone:?}, crowded {crowded:?}");
    // It gets half of each server. Alone it is served in one burst, and hardly meets the rate limit.
    assert!(crowded < 10 * alone, "{crowded:?} against {alone:?}");
    Ok(())
}

#[test]
fn a_restarted_validator_catches_up_even_if_every_page_of_the_log_comes_late() -> Verdict {
    let mut world = World::new(Plan {
        link_faults: LinkFaults::delay_only(ms(2)),
        load: Some(ms(40)),
        ..with_real_timers(31)
    })?;
    world.run_for(seconds(1))?;
    world.crash(0, Crash::Kill);
    world.run_for(seconds(3))?;
    world.machines().for_each(|id| world.delay_reads(id, ms(900)));
    world.start(0)?;
    // Time for three pages. If late ones were thrown away, it would have to ask one peer twice by chance.
    world.run_until("it has caught up", seconds(3), |world| {
        world.coverage.count("ReplayEnded") > 0
            && world.status(0).is_some_and(|status| status.position.0 + 50 > world.history.position().0)
    })
}

#[test]
fn requests_of_a_sender_that_does_not_exist_are_kept_out_of_blocks() -> Verdict {
    let mut plan = Plan::calm(&[25; 4]);
    plan.tuning.direct_bytes = usize::MAX;
    let mut world = running(plan)?;
    let stuffed = Rc::new(Cell::new(0));
    let count = stuffed.clone();
    world.lose_messages(Box::new(move |_, _, message| {
        if let Message::Block(block) = message {
            let senders = block.payload.requests().iter().map(|request| request.id().sender);
            count.set(
                count.get() + senders.filter(|sender| *sender == Sender::Client(ClientId(u32::MAX))).count(),
            );
        }
        false
    }));
    world.attack(3, &[Attack::Stuff]);
    world.run_for(ms(300))?;
    settle(&mut world, Some(0))?;
    assert!(world.lies_told(3) > 0);
    assert_eq!(stuffed.get(), 0);
    Ok(())
}
