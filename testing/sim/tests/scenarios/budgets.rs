//! What a node reads of its peers. Every run on finite hardware fails if an honest node's votes are held up.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use epochal_protocol::{Block, Payload};
use epochal_replica::Message;
use epochal_sim::{Attack, Crash, Load, MachineId, Resource, Verdict, World, ms, seconds};

use crate::script::{forgery, leader};

/// Four validators that have been voting for a second.
fn running(flags: &str) -> Verdict<World> {
    let load = Load::from_flags(&format!(
        "--clients 20 --accounts 10000 --stakes 10 --warm-up 0 --rate 100 --seconds 1 {flags}"
    ));
    let mut world = World::new(load.plan())?;
    load.run_in(&mut world, |_| ())?;
    Ok(world)
}

/// Gives each of these nodes so many of the largest requests.
fn burden(world: &mut World, nodes: &[MachineId], requests: usize) {
    for &node in nodes.iter().cycle().take(nodes.len() * requests) {
        let request = world.sign_ballast();
        world.submit_ballast(request, node);
    }
}

/// Kills the leader and one more, so that nothing is even proposed. Returns the two that are left, and those.
fn begin_outage(world: &mut World) -> [Vec<MachineId>; 2] {
    let leader = world.status(0).expect("it runs").leader;
    let mut dead = Vec::from_iter(0..4);
    dead.sort_by_key(|&id| world.member(id) != Some(leader));
    let up = dead.split_off(2);
    dead.iter().for_each(|&id| world.crash(id, Crash::Kill));
    [up, dead]
}

fn saves_all(world: &mut World) -> Verdict {
    world.run_until("all is saved", seconds(10), world.requests_so_far())
}

/// Only the stream of forwarded requests may have waited, which is how a backlog is slowed. Overdue lists, blocks and pages may not.
fn only_forwards_waited(world: &World) -> Verdict {
    assert_eq!(world.coverage.count("link left unread for other traffic"), 0);
    Ok(())
}

/// As many as a member may have.
fn add_observers(world: &mut World) -> Verdict<Vec<MachineId>> {
    let observers = Vec::from_iter((0..8).map(|_| world.add_observer(0)));
    saves_all(world)?;
    observers.iter().try_for_each(|&observer| world.start(observer))?;
    world.run_until("the observers are ready", seconds(30), |world| {
        observers.iter().all(|&observer| world.status(observer).is_some_and(|status| status.ready))
    })?;
    Ok(observers)
}

/// The others' overdue lists wait in its links, and it reads two minutes of them at once.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_was_paused_holds_up_no_link_for_what_came_meanwhile() -> Verdict {
    let mut world = running("--round-trip-ms 80")?;
    world.crash(3, Crash::Kill);
    world.pause(2, seconds(120));
    burden(&mut world, &[0, 1], 4);
    world.run_for(seconds(120))?;
    saves_all(&mut world)?;
    only_forwards_waited(&world)
}

/// One validator is down and two have backlogs, while the last reads nothing for 50 s. It matters who leads, so each has its turn as the last.
fn reads_backlogs_late(hold_up: fn(&mut World, MachineId) -> Verdict) -> Verdict {
    (0..4).try_for_each(|last| {
        let mut world = running("--round-trip-ms 80")?;
        world.crash((last + 1) % 4, Crash::Kill);
        burden(&mut world, &[(last + 2) % 4, (last + 3) % 4], 200);
        hold_up(&mut world, last)?;
        saves_all(&mut world)?;
        only_forwards_waited(&world)
    })
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_that_was_paused_holds_up_no_votes_for_backlogs_that_came_meanwhile() -> Verdict {
    reads_backlogs_late(|world, id| {
        world.pause(id, seconds(50));
        world.run_for(seconds(50))
    })
}

/// Both ends run, but all that is sent arrives at once, as it can behind a proxy.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_whose_links_stood_still_holds_up_no_votes() -> Verdict {
    reads_backlogs_late(stop_links)
}

/// For 50 s.
fn stop_links(world: &mut World, id: MachineId) -> Verdict {
    (0..500).rev().try_for_each(|tenths| {
        world.delay_link(id, ms(100 * tenths));
        world.run_for(ms(100))
    })
}

/// They share a bucket, and the link of one is up to date while those of the others still deliver.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_whose_links_stood_still_goes_on_hearing_a_members_observers() -> Verdict {
    let mut world = running("--round-trip-ms 80")?;
    let observers = add_observers(&mut world)?;
    let [up, _] = begin_outage(&mut world);
    burden(&mut world, &observers, 20);
    stop_links(&mut world, up[0])?;
    world.run_for(seconds(5))?;
    only_forwards_waited(&world)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_overdue_lists_of_a_members_observers_keep_within_their_budget_through_an_outage() -> Verdict {
    let mut world = running("--round-trip-ms 80")?;
    let observers = add_observers(&mut world)?;
    begin_outage(&mut world);
    for observer in observers.repeat(4) {
        let request = world.sign_ballast_among(1 << 63);
        world.submit_ballast(request, observer);
    }
    world.run_for(seconds(90))?;
    only_forwards_waited(&world)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn the_backlogs_of_all_a_members_observers_are_saved_on_their_one_budget() -> Verdict {
    let mut world = running("--round-trip-ms 200")?;
    let observers = add_observers(&mut world)?;
    burden(&mut world, &observers, 40);
    world.run_until("all is saved", seconds(60), world.requests_so_far())?;
    only_forwards_waited(&world)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_clock_that_leaps_gets_nothing_but_its_nodes_forwards_held_up() -> Verdict {
    let mut world = running("--round-trip-ms 80")?;
    [2, 3].into_iter().for_each(|id| world.crash(id, Crash::Kill));
    burden(&mut world, &[0, 1], 40);
    for n in 1..=6 {
        world.run_for(seconds(2))?;
        world.skew_clock(0, n * 20_000_000);
    }
    world.run_for(seconds(2))?;
    only_forwards_waited(&world)
}

#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn restarts_in_an_outage_get_no_votes_held_up() -> Verdict {
    for nth in 0..2 {
        let mut world = running("--round-trip-ms 80")?;
        let [up, dead] = begin_outage(&mut world);
        burden(&mut world, &up, 40);
        for _ in 0..12 {
            world.run_for(seconds(3))?;
            world.crash(up[nth], Crash::Kill);
            world.start(up[nth])?;
        }
        world.start(dead[0])?;
        world.run_until("all is saved", seconds(30), world.requests_so_far())?;
        only_forwards_waited(&world)?;
    }
    Ok(())
}

/// Each start brings full buckets, and a new backlog to spend them on.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn quick_restarts_while_the_others_commit_get_no_votes_held_up() -> Verdict {
    let mut world = running("--round-trip-ms 80")?;
    for _ in 0..30 {
        world.crash(0, Crash::Kill);
        world.start(0)?;
        world.run_until("it is ready", seconds(30), |world| {
            world.status(0).is_some_and(|status| status.ready)
        })?;
        burden(&mut world, &[0], 40);
        world.run_for(ms(100))?;
    }
    world.run_until("all is saved", seconds(120), world.requests_so_far())?;
    only_forwards_waited(&world)
}

/// The observer's message comes just after its validator's, whose request no other path would place.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn an_overdrawn_observer_does_not_have_its_validators_requests_dropped() -> Verdict {
    let mut world = running("--tune term_ms=600000")?;
    let leader = leader(&world, 0);
    let validator = (leader + 1) % 4;
    let observer = world.add_observer(validator);
    saves_all(&mut world)?;
    world.start(observer)?;
    world.run_for(seconds(1))?;
    world.attack(observer, &[Attack::Censor]);

    let junk = Message::Forward { requests: Payload::new(&vec![forgery(); 10_000]), light: 0 };
    while world.coverage.count("link left unread for what it forwarded") == 0 {
        assert!(world.elapsed() < seconds(10), "the observer is never overdrawn");
        world.carry(observer, leader, &junk);
        world.run_for(ms(10))?;
    }
    let (payment, before) = (world.sign_payment(), world.history.position());
    world.slip(validator, leader, Message::Forward { requests: Payload::new([&payment]), light: 0 });
    world.slip(observer, leader, junk);
    world.run_until("the transfer is committed", seconds(5), |world| world.history.position() > before)
}

/// The victim gets only headers. Soon it evicts the oldest, and takes that again each time that it comes. Meanwhile a second liar
/// floods it. That one has spent its budget beforehand, and so has only what time adds among four seats, an answer to each fetch, and four times what was proposed.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn repeats_of_a_header_add_nothing_to_what_a_node_reads() -> Verdict {
    let mut world = running("--tune term_ms=600000")?;
    let [victim, liar, flooder] = [1, 2, 3].map(|nth| (leader(&world, 0) + nth) % 4);
    let junk = Payload::new(&Vec::from_iter((0..24).map(|_| world.sign_ballast())));
    for _ in 0..100 {
        world.carry(flooder, victim, &Message::Overdue(junk.clone()));
        world.run_for(ms(10))?;
    }
    let unread_before = world.coverage.count("link left unread for other traffic");
    let (proposals, [flooded, asked]) =
        (Rc::new(RefCell::new(Vec::new())), [(); 2].map(|()| Rc::new(Cell::new(0))));
    world.lose_messages(Box::new({
        let (proposals, flooded, asked) = (proposals.clone(), flooded.clone(), asked.clone());
        move |from, to, message| match message {
            Message::Block(block) if to == victim => {
                proposals.borrow_mut().push(block.proposal.clone());
                true
            }
            Message::Overdue(junk) if (from, to) == (flooder, victim) => {
                flooded.set(flooded.get() + junk.bytes().len());
                false
            }
            Message::FetchBlocks { .. } => {
                asked.set(asked.get() + usize::from((from, to) == (victim, flooder)));
                true
            }
            _ => matches!(message, Message::Entries { .. }),
        }
    }));
    world.offer(200);
    let (began, mut shown) = (world.elapsed(), 0);
    while shown < 250 {
        world.run_until("there is a new block", seconds(1), |_| proposals.borrow().len() > shown)?;
        let proposals = proposals.borrow();
        let repeats = proposals[..shown.saturating_sub(150)].iter().cycle().take(3000);
        for proposal in [&proposals[shown]].into_iter().chain(repeats) {
            world.slip(liar, victim, Message::Header(Box::new(proposal.clone())));
        }
        world.carry(flooder, victim, &Message::Overdue(junk.clone()));
        shown += 1;
    }
    world.run_for(ms(100))?;
    let proposed: u32 = proposals.borrow().iter().map(|proposal| proposal.header.payload_len.max(1024)).sum();
    let by_time = ((world.elapsed() - began).as_secs_f64() * f64::from(16 << 20)) as usize;
    let allowed = ((1 + 4 * asked.get()) << 20) + by_time + 4 * proposed as usize;
    assert!(flooded.get() <= allowed, "it read {} bytes, where {allowed} were allowed", flooded.get());
    assert!(world.coverage.count("link left unread for other traffic") > unread_before, "that was no flood");
    Ok(())
}

/// A block that is two seconds old, with 1.6 MB that do not belong to it.
fn stale_block(world: &mut World) -> Verdict<Message> {
    let seen = Rc::new(RefCell::new(None));
    world.lose_messages(Box::new({
        let seen = seen.clone();
        move |_, _, message| {
            if let Message::Block(block) = message {
                seen.borrow_mut().get_or_insert_with(|| block.proposal.clone());
            }
            false
        }
    }));
    world.offer(100);
    world.run_for(seconds(2))?;
    let proposal = seen.borrow().clone().expect("there was a block");
    let payload = Payload::new(&Vec::from_iter((0..48).map(|_| world.sign_ballast())));
    Ok(Message::Block(Block { proposal, payload }))
}

/// The liar sends a stale block again and again, as fast as its link can.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_validator_reads_few_blocks_that_it_has_no_use_for() -> Verdict {
    let mut world = running("")?;
    let junk = stale_block(&mut world)?;
    let before = world.busy_time(0, Resource::Peers);
    for _ in 0..1000 {
        world.carry(3, 0, &junk);
        world.run_for(ms(5))?;
    }
    let busy = world.busy_time(0, Resource::Peers) - before;
    assert!(busy < ms(500), "the thread that carries its votes was busy for {busy:?} of 5 s");
    Ok(())
}

/// A Byzantine leader can make an honest relay pass on shards that nobody has a use for. Here the relay sends far more than that, and
/// the quorum needs its votes.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_relay_whose_payloads_are_slowed_still_votes_in_time() -> Verdict {
    let mut world = running("--tune term_ms=600000")?;
    let leader = leader(&world, 0);
    let [relay, down] = [1, 2].map(|nth| (leader + nth) % 4);
    let junk = stale_block(&mut world)?;
    world.crash(down, Crash::Kill);
    for _ in 0..50 {
        (0..8).for_each(|_| world.carry(relay, leader, &junk));
        let payment = world.pay(Some(leader));
        world.run_for(ms(100))?;
        assert!(world.saved(payment).is_some(), "a transfer waited for over 100 ms");
    }
    assert!(world.coverage.count("link left unread for other traffic") > 0, "that was no flood");
    Ok(())
}
