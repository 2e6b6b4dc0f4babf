//! Well-formed messages by which a Byzantine validator tries to crash, delay or overload an honest one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use epochal_protocol::limits::{MAX_RELAY_BYTES, MAX_REQUEST_BYTES};
use epochal_protocol::{
    Block, Certifiable, Committee, Epoch, Hash, Operation, Proposal, Qc, Request, RequestId, Sender,
    Sequence, VERSION, VotingSecret, codec,
};
use epochal_replica::{Message, Tuning};
use epochal_sim::{Attack, Crash, MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

fn committee(world: &World) -> Committee {
    world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits")
}

/// The rival header is signed, but its justify is never verified, so its bitmap of signers can have any length.
#[test]
fn evidence_too_large_for_a_request_crashes_nobody() -> Verdict {
    const ATTACKER: MachineId = 0;
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    wait(&mut world, "m1 leads", |world| leader(world, 1) == 1)?;
    let proposed = Rc::new(RefCell::new(None));
    let latest = proposed.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let (ATTACKER, Message::Block(block)) = (from, message) {
            latest.replace(Some(block.clone()));
        }
        false
    }));
    wait(&mut world, "the attacker proposes", |_| proposed.borrow().is_some())?;

    let first: Block = proposed.take().expect("just seen");
    let mut header = first.header().clone();
    let committee = committee(&world);
    header.justify = Qc::root(&committee).into_inner();
    header.justify.quorum.signers = vec![0; MAX_REQUEST_BYTES];
    let proposal = Proposal::sign(committee.network(), header, &world.founders_keys()[ATTACKER].1);
    let rival = Message::Block(Block { proposal, payload: first.payload.clone() });
    let rival: Message = codec::decode(&codec::encode(&rival)).expect("it survives the wire");
    for to in 1..4 {
        world.slip(ATTACKER, to, Message::Block(first.clone()));
        world.slip(ATTACKER, to, rival.clone());
    }
    world.run_for(ms(100))?;
    settle(&mut world, Some(1)).map(drop)
}

/// The validity rule counts seats, but a relay sends to every peer.
#[test]
fn observers_do_not_raise_what_a_relay_sends_for_a_block_above_the_limit() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    newcomers(&mut world, &[1; 8])?;
    let relayed = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let counter = relayed.clone();
    world.lose_messages(Box::new(move |from, _, message| {
        if let (1, Message::Shard(shard)) = (from, message) {
            *counter.borrow_mut().entry(shard.proposal.header.rank()).or_default() += shard.bytes.len();
        }
        false
    }));
    world.attack(0, &[Attack::Amplify]);
    wait(&mut world, "m1 relays", |_| !relayed.borrow().is_empty())?;
    world.run_for(ms(10))?;
    let most = relayed.borrow().values().copied().max().expect("just seen");
    assert!(most <= MAX_RELAY_BYTES, "{most} bytes were relayed for one block");
    Ok(())
}

/// 49 of 150 units of stake are Byzantine, in 49 seats. They answer the roll call only to a small validator whose
/// `close` the quorum needs, and are otherwise silent. Returns how long the close takes after the grace.
fn delay_of_the_close(also_sign_twice: bool) -> Verdict<Duration> {
    const VICTIM: MachineId = 0;
    const ATTACKERS: std::ops::Range<MachineId> = 4..53;
    let stakes = [&[1, 33, 33, 34][..], &[1; 49]].concat();
    let tuning = Tuning::default();
    let grace = ms(tuning.grace_ms);
    let mut world = running(Plan { tuning, load: None, audit: 0, ..Plan::calm(&stakes) })?;
    ATTACKERS.for_each(|id| world.crash(id, Crash::Kill));
    // The victim would log the answers itself if it led.
    world.run_until("the victim leads", seconds(600), |world| leader(world, VICTIM) == VICTIM)?;
    wait(&mut world, "its term ends", |world| leader(world, VICTIM) != VICTIM)?;

    let (committee, keys) = (committee(&world), world.founders_keys());
    let (network, epoch) = (committee.network(), committee.epoch());
    for id in ATTACKERS {
        let (member, fresh) =
            (world.member(id).expect("a founder"), VotingSecret::from_seed(&[id as u8; 64]));
        let (key, possession) = (fresh.public(), fresh.prove_possession(network, member, epoch));
        let answer = world.endorse(id, Operation::Answer { epoch, key, possession, newest_version: VERSION });
        let request = RequestId { sender: Sender::Node(member), sequence: Sequence(0) };
        let answer = Request::sign(network, &keys[id].0, request, &answer).expect("a node may answer");
        world.slip(id, VICTIM, Message::Answer(answer));
    }
    world.call_close();
    world.run_for(grace)?;

    let began = world.elapsed();
    for id in ATTACKERS.filter(|_| also_sign_twice) {
        for previous in [Hash([1; 32]), Hash([2; 32])] {
            let mut checkpoint = world.history.latest_checkpoint().checkpoint.clone();
            (checkpoint.ledger_head.epoch, checkpoint.previous) = (epoch, previous);
            let (digest, share) = (checkpoint.digest(), keys[id].1.share(&checkpoint.message(&committee)));
            let commit_proof = Qc::root(&committee).into_inner();
            world.slip(id, VICTIM, Message::CheckpointShare { digest, share, commit_proof });
        }
    }
    let closed = world.history.checkpoints().len();
    world.run_until("the epoch closes", seconds(120), |world| world.history.checkpoints().len() > closed)?;
    Ok(world.elapsed() - began)
}

#[test]
fn many_answers_that_one_validator_has_heard_do_not_hold_up_the_close() -> Verdict {
    let delay = delay_of_the_close(false)?;
    assert!(delay < seconds(5), "the close took {delay:?} after the grace");
    Ok(())
}

#[test]
fn accusations_that_a_validator_must_forward_ahead_of_its_answers_do_not_hold_up_the_close() -> Verdict {
    let delay = delay_of_the_close(true)?;
    assert!(delay < seconds(5), "the close took {delay:?} after the grace");
    Ok(())
}

/// A report holds up to three certificates, and a checkpoint the whole committee, so both dwarf their requests.
#[test]
fn a_flood_of_small_requests_does_not_buy_a_large_reply_for_each() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
    let replies = Rc::new(Cell::new(0));
    let counter = replies.clone();
    world.lose_messages(Box::new(move |from, to, message| {
        if (from, to) == (1, 0) && matches!(message, Message::Report { .. } | Message::Checkpoints(_)) {
            counter.set(counter.get() + 1);
        }
        false
    }));
    let epoch = committee(&world).epoch();
    for nonce in 0..1000 {
        world.slip(0, 1, Message::Challenge { epoch, nonce });
        world.slip(0, 1, Message::FetchCheckpoints { from: Epoch(epoch.0 - 1), limit: 1 });
    }
    world.run_for(ms(100))?;
    assert!((2..100).contains(&replies.get()), "2,000 requests bought {} replies", replies.get());
    Ok(())
}
