//! What a Byzantine validator can do by collecting votes, or by sending evidence.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::{Counted, ViewCertificate, Votes};
use epochal_protocol::limits::MAX_REQUEST_BYTES;
use epochal_protocol::{Committee, Equivocation, Evidence, Proposal, codec};
use epochal_replica::Message;
use epochal_sim::{MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

fn committee(world: &World) -> Committee {
    world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits")
}

/// No signature covers a justify's bitmap of signers, so whoever holds evidence can pad it to any length.
#[test]
fn a_message_of_evidence_too_large_for_a_request_crashes_nobody() -> Verdict {
    const ATTACKER: MachineId = 3;
    let mut world = running(Plan { load: None, ..Plan::calm(&[33, 33, 33, 1]) })?;
    let seen = Rc::new(RefCell::new(None));
    let latest = seen.clone();
    world.lose_messages(Box::new(move |_, _, message| {
        if let Message::Block(block) = message {
            latest.replace(Some(block.header().clone()));
        }
        false
    }));
    wait(&mut world, "anyone proposes", |_| seen.borrow().is_some())?;

    let (network, secret) = (committee(&world).network(), &world.founders_keys()[ATTACKER].1);
    let first = seen.take().expect("just seen");
    let mut second = first.clone();
    second.confirm ^= true;
    let mut both = [first, second].map(|header| Proposal::sign(network, header, secret));
    both[1].header.justify.quorum.signers = vec![0; MAX_REQUEST_BYTES];
    let evidence = Evidence { key: secret.public(), equivocation: Equivocation::TwoBlocks(Box::new(both)) };
    let message = Message::Evidence(Box::new(evidence));
    let message: Message = codec::decode(&codec::encode(&message)).expect("it survives the wire");
    (0..ATTACKER).for_each(|to| world.slip(ATTACKER, to, message.clone()));
    world.run_for(ms(100))?;
    settle(&mut world, Some(1)).map(drop)
}

/// One validator of seven collects everyone's votes, and hands its neighbour each QC as soon as it has one. Returns
/// whether that neighbour, whose machine and links are as good as any, ever declines to lead.
fn neighbour_declines_to_lead(omits_its_vote: bool) -> Verdict<bool> {
    const VICTIM: MachineId = 1;
    const ATTACKER: MachineId = 6;
    /// Longer than any hop of a calm network, and shorter than two.
    const HOP: Duration = ms(3);
    const STEP: Duration = Duration::from_micros(250);

    let mut world = running(Plan { sites: 7, ..Plan::calm(&[10; 7]) })?;
    let (sent, declines) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    world.lose_messages({
        let (sent, declines) = (sent.clone(), declines.clone());
        let (committee, victim) = (committee(&world), world.founders_keys()[VICTIM].0.public());
        let leads = move |view| committee[committee.leader(view)].node_key == victim;
        Box::new(move |from, to, message| {
            match message {
                // The attacker also sees its own votes, which it sends to the leader.
                Message::Vote(vote) if to == ATTACKER || from == ATTACKER => {
                    sent.borrow_mut().push((from, vote.clone()));
                }
                Message::Ping(_, status) | Message::Pong(_, status) if from == VICTIM => {
                    declines.set(declines.get() || !status.can_lead);
                }
                _ => {}
            }
            // The neighbour would otherwise make its own QCs.
            to == VICTIM && matches!(message, Message::Vote(vote) if !leads(vote.vote_data.view))
        })
    });

    let committee = committee(&world);
    let keys = world.founders_keys();
    let seats: BTreeMap<_, _> =
        world.machines().map(|id| (id, committee.seat_of(&keys[id].0.public()).expect("it sits"))).collect();
    let (mut votes, mut in_flight) = (Votes::default(), VecDeque::new());
    let (end, mut given) = (world.elapsed() + seconds(6), 0);
    while world.elapsed() < end && !declines.get() {
        world.run_for(STEP)?;
        let now = world.elapsed();
        in_flight.extend(sent.take().into_iter().map(|(from, vote)| (now + HOP, from, vote)));
        while in_flight.front().is_some_and(|(arrives, ..)| *arrives <= now) {
            let (_, from, vote) = in_flight.pop_front().expect("just seen");
            if omits_its_vote && from == VICTIM {
                continue;
            }
            if let Counted::Certified(qc) = votes.count(&committee, seats[&from], vote, &mut BTreeSet::new())
            {
                let certificate = ViewCertificate::Qc(Arc::new(qc.into_inner()));
                given += 1;
                world.slip(ATTACKER, VICTIM, Message::Certificate(certificate));
            }
        }
    }
    assert!(declines.get() || given > 50, "the attacker made only {given} QCs");
    Ok(declines.get())
}

/// A validator sits out if its votes are missing from the QCs of four terms, since no one leader then decides. One
/// collector can make the QCs of every term.
#[test]
fn a_collector_that_omits_a_validators_votes_does_not_make_it_sit_out() -> Verdict {
    assert!(!neighbour_declines_to_lead(false)?, "it sits out though the collector is honest");
    assert!(!neighbour_declines_to_lead(true)?, "one collector has made an honest validator sit out");
    Ok(())
}
