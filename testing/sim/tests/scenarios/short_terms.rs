//! Attacks and accidents that a frequent change of leader makes possible. All use the production timers.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, WINDOW};
use epochal_protocol::{
    Block, BlockId, ClientId, Committee, Header, Height, Operation, Payload, Proposal, Qc, Request,
    RequestId, SecretKey, Sender, Sequence, Time,
};
use epochal_replica::{Message, PeerStatus, Role, Tuning};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

fn quiet(stakes: &[u64]) -> Plan {
    Plan { tuning: Tuning::default(), load: None, audit: 0, ..Plan::calm(stakes) }
}

fn committee(world: &World) -> Committee {
    world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits")
}

/// The status of a peer that is where this machine is.
fn status_of(world: &World, id: MachineId, can_lead: bool) -> PeerStatus {
    let status = world.status(id).expect("running");
    PeerStatus {
        epoch: status.epoch,
        checkpoint: status.checkpoint,
        view: status.view,
        can_lead,
        can_vote: true,
        delay_ms: 0,
        clock: Time::NEVER,
        is_whole: true,
        sync_ms: 0,
        is_short_of_shards: false,
        site: None,
        floor: Default::default(),
    }
}

/// While it leads, the attacker tells one validator alternately that it can and that it cannot.
#[test]
fn a_leader_that_keeps_changing_its_mind_does_not_have_a_backlog_sent_each_time() -> Verdict {
    const ATTACKER: MachineId = 0;
    const VICTIM: MachineId = 1;
    const BACKLOG: usize = 200;
    let mut world = running(quiet(&[25; 4]))?;
    let forwarded = Rc::new(Cell::new(0));
    let counter = forwarded.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        let (VICTIM, Message::Forward { requests, .. }) = (from, message) else { return false };
        counter.set(counter.get() + requests.requests().len());
        true
    }));
    wait_for_a_fresh_term_of_m0(&mut world)?;
    (0..BACKLOG).for_each(|_| _ = world.pay(Some(VICTIM)));
    world.stop_retrying();
    world.run_for(ms(20))?;
    assert_eq!(forwarded.take(), BACKLOG);

    for turn in 0..200 {
        world.slip(ATTACKER, VICTIM, Message::Pong(None, status_of(&world, VICTIM, turn % 2 == 1)));
        world.run_for(ms(1))?;
    }
    let times = forwarded.get() / BACKLOG;
    assert!(times <= 4, "the backlog was sent {times} times in one term");
    Ok(())
}

/// The attacker never votes, so every honest vote is needed. During the view before its own, it sends one validator a window
/// of full blocks for its own view. Their signatures are true, and take that validator 10 µs each.
#[test]
fn the_next_leaders_blocks_do_not_keep_a_validator_from_checking_the_present_ones() -> Verdict {
    const ATTACKER: MachineId = 0;
    const HONEST: Range<MachineId> = 1..4;
    let mut world = running(Plan { checking: Duration::from_nanos(60), ..quiet(&[25; 4]) })?;
    world.judge_outcomes_only();
    let latest = Rc::new(RefCell::new(None));
    let tap = latest.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let Message::Certificate(ViewCertificate::Qc(qc)) = message {
            tap.replace(Some(Qc::clone(qc)));
        }
        from == ATTACKER && matches!(message, Message::Vote(_))
    }));
    let (committee, key) = (committee(&world), world.founders_keys().swap_remove(ATTACKER).1);
    let id = RequestId { sender: Sender::Client(ClientId(9999)), sequence: Sequence(0) };
    let request = Request::sign(committee.network(), &SecretKey::from_seed(&[9; 32]), id, &Operation::Void);
    let request = request.expect("a client may void a sequence");
    let payload = Payload::new(std::iter::repeat_n(&request, MAX_PAYLOAD_BYTES / request.weight()));

    wait_for_a_fresh_term_of_m0(&mut world)?;
    let is_next = |world: &World, id| world.next_leaders(id).next() == Some(ATTACKER);
    wait(&mut world, "the attacker is next", |world| world.machines().all(|id| is_next(world, id)))?;
    settle(&mut world, Some(1))?;
    let present = leader(&world, 1);
    let victim = HONEST.clone().find(|&id| id != present).expect("there are three");
    let justify = latest.take().expect("the transfer has a commit certificate");
    for above in 1..=WINDOW {
        let header = Header {
            epoch: committee.epoch(),
            view: justify.vote_data.view.next(),
            height: Height(justify.vote_data.block.height.0 + above),
            parent: BlockId::ZERO,
            time: Time(0),
            last: false,
            confirm: false,
            justify: justify.clone(),
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            coding: None,
        };
        let proposal = Proposal::sign(committee.network(), header, &key);
        world.slip(ATTACKER, victim, Message::Block(Block { proposal, payload: payload.clone() }));
    }
    let (began, payment) = (world.elapsed(), world.pay(Some(present)));
    wait(&mut world, "the transfer is saved", |world| world.saved(payment).is_some())?;
    let took = world.elapsed() - began;
    assert!(took < ms(100), "a transfer under an honest leader took {took:?}");
    Ok(())
}

/// The attacker is as far away as everyone else. It sends pongs for pings that it has yet to receive, with numbers that
/// follow the last one that it saw.
#[test]
fn a_distant_peer_cannot_seem_near_by_answering_pings_before_they_come() -> Verdict {
    const VICTIM: MachineId = 0;
    const ATTACKER: MachineId = 3;
    // The victim's site holds too little stake for a quorum, unless the attacker seems to be there.
    let mut world = running(quiet(&[20, 20, 30, 30]))?;
    [2, ATTACKER].into_iter().for_each(|id| world.delay_link(id, ms(40)));
    world.crash(VICTIM, Crash::Kill);
    world.start(VICTIM)?;
    let last_seen = Rc::new(Cell::new(0));
    let tap = last_seen.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        if let (VICTIM, ATTACKER, Message::Ping(number, _)) = (from, to, message) {
            tap.set(*number);
        }
        false
    }));
    world.run_for(seconds(2))?;
    let round_trip =
        |world: &World| Duration::from_micros(world.status(VICTIM).expect("running").round_trip_us);
    assert!(round_trip(&world) >= ms(80));

    for _ in 0..100 {
        for ahead in [1, 2, 400_000, 10_000_000] {
            let guess = last_seen.get().wrapping_add(ahead);
            world.slip(ATTACKER, VICTIM, Message::Pong(Some(guess), status_of(&world, VICTIM, true)));
        }
        world.run_for(ms(20))?;
    }
    assert!(round_trip(&world) >= ms(80), "a quorum seems to lie within {:?}", round_trip(&world));
    Ok(())
}

/// The committee is at one site. By the time that a request from the observer gets there, the leader that it was sent to has
/// stepped down, and perhaps the next has too.
#[test]
fn a_node_whose_round_trip_outlasts_a_term_has_all_its_requests_placed() -> Verdict {
    with_and_without_lists(|loses_lists| {
        for round_trip in [ms(240), ms(300), ms(600)] {
            let mut world = running(quiet(&[10; 20]))?;
            world.lose_overdue_lists(loses_lists);
            let observer = world.add_observer(0);
            world.delay_link(observer, round_trip / 2);
            world.start(observer)?;
            wait_for_role(&mut world, observer, Role::Observing)?;
            world.run_for(seconds(2))?;
            let all = world.history.position().0 + 50;
            for _ in 0..50 {
                world.pay(Some(observer));
                world.run_for(ms(10))?;
            }
            let what = format!("every transfer from {round_trip:?} away is placed");
            world.run_until(&what, seconds(3), |world| world.history.position().0 >= all)?;
        }
        Ok(())
    })
}

/// The attackers vote, so rounds are short, but they neither answer the roll call nor say `close`. A quorum therefore needs
/// the `close` of a distant validator that seldom leads.
#[test]
fn the_close_of_a_validator_whose_round_trip_outlasts_a_term_reaches_the_log() -> Verdict {
    with_and_without_lists(|loses_lists| {
        const DISTANT: MachineId = 0;
        const ATTACKERS: Range<MachineId> = 1..11;
        let mut world = World::new(quiet(&[&[1][..], &[30; 30]].concat()))?;
        world.lose_overdue_lists(loses_lists);
        world.delay_link(DISTANT, ms(200));
        world.run_for(seconds(3))?;
        let epoch = world.history.epoch();
        world.call_close();
        wait(&mut world, "the roll call opens", |world| world.coverage.count("RollCallOpened") > 0)?;
        // Nor do they place anything when they lead.
        world.lose_messages(Box::new(|from, _, message| {
            ATTACKERS.contains(&from)
                && match message {
                    Message::Block(block) => block.header().payload_len > 0,
                    _ => {
                        matches!(message, Message::Answer(_) | Message::Forward { .. } | Message::Overdue(_))
                    }
                }
        }));
        world.run_until("the epoch closes", seconds(10), |world| world.history.epoch() > epoch)
    })
}

/// Each leader leaves these requests out, and each change of leader has them sent afresh. If they were held for ever they
/// would keep their callers waiting, and their places in the node's window from every other client.
#[test]
fn requests_whose_key_is_revoked_after_they_were_admitted_are_refused() -> Verdict {
    const HOLDER: MachineId = 0;
    let mut world = running(quiet(&[25; 4]))?;
    let is_transfer = |request: &Request| request.transfer_count() > 0;
    world.lose_messages(Box::new(move |_, _, message| {
        message.forwarded().is_some_and(|requests| requests.requests().iter().all(is_transfer))
    }));
    wait_for_a_fresh_term_of_m0(&mut world)?;
    wait(&mut world, "another leads", |world| leader(world, HOLDER) != HOLDER)?;
    (0..10).for_each(|_| _ = world.pay(Some(HOLDER)));
    world.stop_retrying();
    world.run_for(ms(10))?;
    let revocation = world.revoke_payer();
    wait(&mut world, "the client is revoked", |world| world.saved(revocation).is_some())?;
    world.heal_network();

    let held = |world: &World| world.status(HOLDER).expect("running").held_requests;
    assert_eq!(held(&world), 10);
    world.run_until("every call is answered", seconds(10), world.replies_so_far())?;
    assert_eq!(held(&world), 0);
    Ok(())
}
