//! A Byzantine leader that a script plays block by block, over a network that the script controls.
//!
//! The other three validators are a quorum. They see only the blocks and QCs that the script gives them, so nothing
//! has been certified when it begins, and every TC lets a view start on the epoch's checkpoint.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{
    Block, BlockRef, Certifiable, Checkpoint, Committee, Header, Payload, Proposal, Qc, QuorumSignature,
    Rank, Request, SeatIndex, SignatureAggregator, Tc, Time, Timeout, View, Vote, VotingSecret,
};
use epochal_replica::Message;
use epochal_sim::{MachineId, Plan, Verdict, World, ms, seconds};

use crate::script::*;

const ATTACKER: MachineId = 0;
const HONEST: Range<MachineId> = 1..4;

/// What the attacker has overheard.
#[derive(Default)]
struct Overheard {
    votes: Vec<(MachineId, Vote)>,
    requests: Vec<Request>,
}

struct Puppet {
    world: World,
    committee: Committee,
    key: VotingSecret,
    overheard: Rc<RefCell<Overheard>>,
    root: Qc,
    view: View,
    block_time: Time,
}

impl Puppet {
    fn new() -> Verdict<Self> {
        let mut world = World::new(Plan { load: None, audit: 0, ..Plan::calm(&[25; 4]) })?;
        world.judge_outcomes_only();
        let overheard = Rc::new(RefCell::new(Overheard::default()));
        let tap = overheard.clone();
        world.lose_messages(Box::new(move |from, _, message| {
            match message {
                Message::Vote(vote) => tap.borrow_mut().votes.push((from, vote.clone())),
                Message::Forward { requests, .. } | Message::Overdue(requests) => {
                    tap.borrow_mut().requests.extend_from_slice(requests.requests())
                }
                Message::Block(_) | Message::Shard(_) => {}
                _ => return false,
            }
            true
        }));
        let genesis = world.history.latest_checkpoint().checkpoint.clone();
        let committee = genesis.next_committee().expect("it sits");
        let (root, key) = (Qc::root(&committee).into_inner(), world.founders_keys().swap_remove(ATTACKER).1);
        let block_time = genesis.ledger_head.time;
        let mut puppet = Self { world, committee, key, overheard, root, view: View(0), block_time };
        puppet.world.run_for(ms(500))?;
        Ok(puppet)
    }

    /// Lets views fail until a new one of the attacker's has just begun.
    fn await_turn(&mut self) -> Verdict {
        let leads = |world: &World| HONEST.clone().all(|id| leader(world, id) == ATTACKER);
        self.world.run_until("another validator leads", seconds(120), |world| !leads(world))?;
        self.world.run_until("the attacker leads", seconds(120), leads)?;
        self.view = self.world.status(HONEST.start).expect("running").view;
        Ok(())
    }

    /// A client's transfer, which the attacker overhears on its way to a leader.
    fn transfer(&mut self) -> Verdict<Request> {
        let id = self.world.pay(Some(HONEST.start));
        let find = || self.overheard.borrow().requests.iter().find(|request| request.id() == id).cloned();
        self.world.run_until("the transfer is forwarded", seconds(120), |_| find().is_some())?;
        Ok(find().expect("just seen"))
    }

    /// A block of the present view that asks to be confirmed.
    fn block(&mut self, parent: BlockRef, justify: &Qc, requests: &[Request]) -> Block {
        let payload = Payload::new(requests);
        self.block_time = self.block_time.next();
        let header = Header {
            epoch: self.committee.epoch(),
            view: self.view,
            height: parent.height.next(),
            parent: parent.id,
            time: self.block_time,
            last: false,
            confirm: true,
            justify: justify.clone(),
            payload_hash: payload.hash(),
            payload_len: payload.bytes().len() as u32,
            coding: None,
        };
        Block { proposal: Proposal::sign(self.committee.network(), header, &self.key), payload }
    }

    /// A block whose parent and justify are the epoch's checkpoint.
    fn first_block(&mut self, requests: &[Request]) -> Block {
        let root = self.root.clone();
        self.block(root.vote_data.block, &root, requests)
    }

    /// The same block, with a change to its header and signed again.
    fn altered(&self, block: Block, change: impl FnOnce(&mut Header)) -> Block {
        let mut header = block.proposal.header;
        change(&mut header);
        Block {
            proposal: Proposal::sign(self.committee.network(), header, &self.key),
            payload: block.payload,
        }
    }

    /// Whether this certificate takes any honest validator out of the attacker's view.
    fn ends_view(&mut self, certificate: Message) -> Verdict<bool> {
        self.send(certificate)?;
        Ok(HONEST.clone().any(|id| self.world.status(id).expect("running").view != self.view))
    }

    /// Sends every honest validator a message, and returns the QC that their votes make, if they make one.
    fn send(&mut self, message: Message) -> Verdict<Option<Qc>> {
        self.overheard.borrow_mut().votes.clear();
        HONEST.for_each(|to| self.world.slip(ATTACKER, to, message.clone()));
        self.world.run_for(ms(10))?;
        let mut tallies = BTreeMap::new();
        let votes = std::mem::take(&mut self.overheard.borrow_mut().votes);
        Ok(votes.into_iter().find_map(|(from, Vote { vote_data, share })| {
            let tally = tallies.entry(vote_data.block).or_insert_with(|| SignatureAggregator::new(vote_data));
            let qc = tally.add(&self.committee, SeatIndex(from as u16), &share, &mut BTreeSet::new());
            qc.map(|qc| qc.into_inner())
        }))
    }

    fn certify(&mut self, block: Block) -> Verdict<Option<Qc>> {
        self.send(Message::Block(block))
    }

    /// Has a block certified and then confirmed, and returns the commit certificate, which only the attacker holds.
    fn commit(&mut self, block: Block) -> Verdict<Option<Qc>> {
        self.certify(block)?.map_or(Ok(None), |qc| self.send(certificate(qc)))
    }

    /// Has a block with one transfer certified, hides its QC, and waits for the attacker's next view. Returns that QC,
    /// and a rival block with another transfer.
    fn hidden_qc_and_rival(&mut self) -> Verdict<(Qc, Block)> {
        let (first, second) = (self.transfer()?, self.transfer()?);
        self.await_turn()?;
        let hidden = self.first_block(&[first]);
        let hidden = self.certify(hidden)?.expect("the block is in order");
        self.await_turn()?;
        Ok((hidden, self.first_block(&[second])))
    }

    /// Sends a message with a false signature. Whoever checked it would ban the attacker, and ignore its next block.
    fn goes_unverified(mut self, forge: impl FnOnce(&mut Self) -> Message) -> Verdict {
        self.await_turn()?;
        let forgery = forge(&mut self);
        self.send(forgery)?;
        let block = self.first_block(&[]);
        assert!(self.certify(block)?.is_some(), "the false signature was noticed, so it was checked");
        Ok(())
    }
}

fn certificate(qc: Qc) -> Message {
    Message::Certificate(ViewCertificate::Qc(Arc::new(qc)))
}

/// Each branch has a proper first block of the view. They are at different heights, so they are no equivocation.
#[test]
fn a_leader_cannot_have_two_branches_of_one_view_committed() -> Verdict {
    let mut puppet = Puppet::new()?;
    let (hidden, rival) = puppet.hidden_qc_and_rival()?;
    let paid = rival.payload.requests()[0].id();
    let one = puppet.commit(rival)?.expect("the first branch is in order");
    let above_hidden = puppet.block(hidden.vote_data.block, &hidden, &[]);
    let other = puppet.commit(above_hidden)?;

    let Puppet { mut world, .. } = puppet;
    for (to, commit) in HONEST.zip([one].into_iter().chain(other)) {
        world.slip(ATTACKER, to, certificate(commit));
    }
    world.run_for(ms(10))?;
    world.heal_network();
    settle(&mut world, Some(2))?;
    wait(&mut world, "the committed transfer is saved", |world| world.saved(paid).is_some())?;
    assert_eq!(world.saved(paid), world.history.entries().first());
    Ok(())
}

/// The model finds no fork without this rule. But a block's window is reckoned from its justify, and that bounds the
/// weight of an uncommitted chain only if the justify is on the chain.
#[test]
fn a_block_gets_no_vote_on_the_strength_of_another_branchs_qc() -> Verdict {
    let mut puppet = Puppet::new()?;
    let (hidden, rival) = puppet.hidden_qc_and_rival()?;
    let own = puppet.certify(rival)?.expect("the block is in order");
    let stray = puppet.block(own.vote_data.block, &hidden, &[]);
    let child = puppet.block(stray.header().reference(), &own, &[]);
    assert_eq!(puppet.certify(stray)?, None);
    assert!(puppet.certify(child)?.is_some(), "the voters hold the stray block, and still vote in this view");
    Ok(())
}

#[test]
fn a_views_first_block_gets_no_vote_unless_it_is_the_child_of_its_justify() -> Verdict {
    let mut puppet = Puppet::new()?;
    let (hidden, _) = puppet.hidden_qc_and_rival()?;
    let root = puppet.root.clone();
    let block = puppet.block(hidden.vote_data.block, &root, &[]);
    assert_eq!(puppet.certify(block)?, None);
    Ok(())
}

#[test]
fn the_last_block_of_an_older_view_is_no_start_once_a_rival_is_committed() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let first = puppet.first_block(&[]);
    let first = puppet.certify(first)?.expect("the block is in order");
    let last = puppet.block(first.vote_data.block, &first, &[]);
    let last = puppet.altered(last, |header| header.last = true);
    let hidden = puppet.certify(last)?.expect("the block is in order");
    puppet.await_turn()?;
    let rival = puppet.block(first.vote_data.block, &first, &[]);
    assert!(puppet.commit(rival)?.is_some(), "the rival is in order, since nobody knows of the other's QC");
    puppet.await_turn()?;
    let on_hidden = puppet.block(hidden.vote_data.block, &hidden, &[]);
    assert!(puppet.certify(on_hidden)?.is_none());
    Ok(())
}

#[test]
fn no_block_gets_a_vote_after_the_last_of_its_view() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let first = puppet.first_block(&[]);
    let qc = puppet.certify(first)?.expect("the block is in order");
    let second = puppet.block(qc.vote_data.block, &qc, &[]);
    let last = puppet.altered(second, |header| (header.last, header.confirm) = (true, false));
    let beyond = puppet.block(last.header().reference(), &qc, &[]);
    puppet.send(certificate(qc))?;
    assert!(puppet.certify(last)?.is_some());
    assert_eq!(puppet.certify(beyond)?, None);
    Ok(())
}

#[test]
fn a_confirmation_is_of_the_certified_block_and_not_of_a_later_one() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let first = puppet.first_block(&[]);
    let qc = puppet.certify(first)?.expect("the block is in order");
    let (certified, root) = (qc.vote_data.block, puppet.root.clone());
    let later = puppet.block(certified, &root, &[]);
    puppet.certify(later)?;
    let commit = puppet.send(certificate(qc))?.and_then(|qc| qc.vote_data.commits);
    assert_eq!(commit.map(|commit| commit.block), Some(certified));
    Ok(())
}

#[test]
fn the_late_result_of_an_abandoned_block_is_not_taken_for_its_rivals() -> Verdict {
    let mut puppet = Puppet::new()?;
    let (hidden, rival) = puppet.hidden_qc_and_rival()?;
    puppet.world.delay_execution(HONEST.start, ms(40));
    puppet.certify(rival)?;
    let above_hidden = puppet.block(hidden.vote_data.block, &hidden, &[]);
    puppet.certify(above_hidden)?;

    let Puppet { mut world, .. } = puppet;
    world.heal_network();
    settle(&mut world, Some(HONEST.start)).map(drop)
}

#[test]
fn a_block_that_is_no_later_than_its_parent_gets_no_vote() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let (parents_time, block) = (puppet.block_time, puppet.first_block(&[]));
    let block = puppet.altered(block, |header| header.time = parents_time);
    assert_eq!(puppet.certify(block)?, None);
    Ok(())
}

#[test]
fn a_block_with_a_forged_request_gets_no_vote() -> Verdict {
    let mut puppet = Puppet::new()?;
    let mut bytes = puppet.transfer()?.bytes().to_vec();
    *bytes.last_mut().expect("it is signed") ^= 1;
    puppet.await_turn()?;
    let block = puppet.first_block(&[Request::parse(bytes.into()).expect("it is well formed")]);
    assert_eq!(puppet.certify(block)?, None);
    Ok(())
}

#[test]
fn a_qc_that_is_altered_to_say_last_does_not_end_the_view() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let block = puppet.first_block(&[]);
    let mut qc = puppet.certify(block)?.expect("the block is in order");
    qc.vote_data.last = true;
    assert!(!puppet.ends_view(certificate(qc))?);
    Ok(())
}

#[test]
fn one_validators_timeout_is_no_tc_however_often_it_is_listed() -> Verdict {
    for times in [1, 3] {
        let mut puppet = Puppet::new()?;
        puppet.await_turn()?;
        let Puppet { committee, key, view, root, .. } = &puppet;
        let own = Timeout::sign(committee, SeatIndex(ATTACKER as u16), key, *view, root.rank());
        let tc = Tc::new(*view, vec![own; times], root.clone());
        assert!(!puppet.ends_view(Message::Certificate(ViewCertificate::Tc(Arc::new(tc))))?);
    }
    Ok(())
}

#[test]
fn a_rival_block_that_comes_after_its_view_is_still_evidence() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let (first, rival) = (puppet.first_block(&[]), puppet.first_block(&[]));
    puppet.certify(first)?;
    puppet.await_turn()?;
    assert_eq!(puppet.world.coverage.count("FoundEvidence"), 0);
    puppet.certify(rival)?;
    assert!(puppet.world.coverage.count("FoundEvidence") > 0);
    Ok(())
}

#[test]
fn a_checkpoint_that_nobody_signed_ends_no_epoch() -> Verdict {
    forged_checkpoint_ends_no_epoch(Puppet::new()?, QuorumSignature::NONE)
}

#[test]
fn a_checkpoint_with_a_quorums_signature_on_something_else_ends_no_epoch() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let block = puppet.first_block(&[]);
    let qc = puppet.certify(block)?.expect("the block is in order");
    forged_checkpoint_ends_no_epoch(puppet, qc.quorum)
}

fn forged_checkpoint_ends_no_epoch(mut puppet: Puppet, quorum: QuorumSignature) -> Verdict {
    let genesis = puppet.world.history.latest_checkpoint().checkpoint.clone();
    let mut forged = Checkpoint { previous: genesis.digest(), ..genesis };
    forged.ledger_head.epoch = puppet.committee.epoch();
    forged.ledger_head.position = forged.ledger_head.position.next();
    forged.ledger_head.time = forged.ledger_head.time.next();
    puppet.send(Message::Checkpoints(vec![Arc::new(forged.certified_by(quorum))]))?;
    // Not even a true one would be followed on one peer's word before the hearing is over.
    puppet.world.run_for(seconds(4))?;
    assert_eq!(puppet.world.status(HONEST.start).expect("running").epoch, puppet.committee.epoch());
    Ok(())
}

/// If it were, a peer could repeat it at no cost, since a true signature would get nobody banned.
#[test]
fn a_block_that_is_of_no_use_is_not_verified() -> Verdict {
    Puppet::new()?.goes_unverified(|puppet| {
        let mut block = puppet.first_block(&[]);
        block.proposal.header.view.0 += 10;
        Message::Block(block)
    })
}

/// The next leader may need the victim's vote, so it does not first wait to see whether the block will come by itself.
#[test]
fn a_block_that_was_certified_in_a_failed_view_and_never_shown_is_fetched_at_once() -> Verdict {
    const VICTIM: MachineId = 1;
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    puppet.overheard.borrow_mut().votes.clear();
    let block = puppet.first_block(&[]);
    (2..4).for_each(|to| puppet.world.slip(ATTACKER, to, Message::Block(block.clone())));
    puppet.world.run_for(ms(10))?;
    let mut votes = puppet.overheard.take().votes;
    votes.retain(|(_, vote)| vote.vote_data.block == block.header().reference());
    let vote_data = votes[0].1.vote_data;
    votes
        .push((ATTACKER, Vote { vote_data, share: puppet.key.share(&vote_data.message(&puppet.committee)) }));
    let mut tally = SignatureAggregator::new(vote_data);
    let qc = votes.iter().find_map(|(from, vote)| {
        tally.add(&puppet.committee, SeatIndex(*from as u16), &vote.share, &mut BTreeSet::new())
    });
    puppet.world.run_until("the view fails", seconds(10), |world| leader(world, VICTIM) != ATTACKER)?;

    let before = puppet.world.coverage.count("FetchedBlock");
    puppet.world.slip(ATTACKER, VICTIM, certificate(qc.expect("three have voted").into_inner()));
    puppet.world.run_until("it asks", ms(10), |world| world.coverage.count("FetchedBlock") > before)
}

#[test]
fn a_timeout_that_is_of_no_use_is_not_verified() -> Verdict {
    Puppet::new()?.goes_unverified(|Puppet { committee, root, view, .. }| {
        let (boast, false_key) = (Rank { view: *view, ..root.rank() }, VotingSecret::from_seed(&[0; 64]));
        let timeout = Timeout::sign(committee, SeatIndex(ATTACKER as u16), &false_key, *view, boast);
        Message::Timeout { timeout, high_qc: root.clone() }
    })
}

/// One honest validator is down, and the attacker signs timeouts but no votes, so views go by and nothing commits. In each of
/// its turns it sends a window of full blocks. The limit is that of `search/bounds.rs`, on blocks as they are encoded.
fn outlasts_full_windows(turns: usize) -> Verdict {
    const VICTIM: MachineId = 1;
    const LIMIT_MIB: usize = 80 + (3 + 1) * 32;
    let mut puppet = Puppet::new()?;
    puppet.world.plan.store.segment_bytes = 1 << 30;
    puppet.world.crash(VICTIM, epochal_sim::Crash::Kill);
    puppet.world.start(VICTIM)?;
    puppet.world.run_for(ms(500))?;
    puppet.world.crash(3, epochal_sim::Crash::Kill);
    puppet.world.lose_messages(Box::new(|from, to, message| match message {
        Message::Vote(_) => from == ATTACKER || to == ATTACKER,
        Message::Block(_) | Message::Shard(_) => from == ATTACKER,
        _ => false,
    }));
    let first = puppet.world.sign_ballast();
    let count = epochal_protocol::limits::MAX_PAYLOAD_BYTES / first.weight() - 1;
    let requests = Vec::from_iter((0..count).map(|_| puppet.world.sign_ballast()));

    let (mut sent, mut held_mib) = (Vec::new(), Vec::new());
    for _ in 0..turns {
        let leads = |world: &World| leader(world, VICTIM) == ATTACKER;
        puppet.world.run_until("another validator leads", seconds(120), |world| !leads(world))?;
        puppet.world.run_until("the attacker leads", seconds(120), leads)?;
        puppet.view = puppet.world.status(VICTIM).expect("running").view;
        let root = puppet.root.clone();
        let mut parent = root.vote_data.block;
        for _ in 0..epochal_protocol::limits::WINDOW {
            let block = puppet.block(parent, &root, &requests);
            parent = block.header().reference();
            sent.push(block.payload.bytes().clone());
            puppet.world.slip(ATTACKER, VICTIM, Message::Block(block));
        }
        puppet.world.run_for(ms(100))?;
        held_mib.push(
            sent.iter().filter(|bytes| !bytes.is_unique()).map(|bytes| bytes.len()).sum::<usize>() >> 20,
        );
    }
    let took = puppet.world.elapsed();
    assert!(
        held_mib.iter().all(|&held| held <= LIMIT_MIB),
        "MiB held after each turn, in {took:?}: {held_mib:?}"
    );

    // The quorum now needs the victim, which may have no room for a payload until something commits.
    puppet.world.crash(ATTACKER, epochal_sim::Crash::Kill);
    puppet.world.heal_network();
    puppet.world.start(3)?;
    let payment = puppet.world.pay(Some(2));
    puppet.world.run_until("a transfer is saved", seconds(30), |world| world.saved(payment).is_some())
}

#[test]
fn the_blocks_of_failed_views_are_not_kept_in_memory_without_limit() -> Verdict {
    outlasts_full_windows(10)
}

/// In a long stall a turn leaves only two blocks, so it takes many to fill the victim.
#[test]
#[ignore = "slow with real signatures; `variants/fast test` runs it"]
fn a_quorum_commits_although_it_needs_a_validator_that_has_no_room_for_a_payload() -> Verdict {
    outlasts_full_windows(26)
}

const TURNS: usize = 12;

/// The same outage, with windows of empty blocks. Returns how many of them are held after some turns, and after as many again.
fn headers_held() -> Verdict<(Puppet, Vec<usize>)> {
    const VICTIM: MachineId = 1;
    let mut puppet = Puppet::new()?;
    puppet.world.crash(3, epochal_sim::Crash::Kill);
    let served = Rc::new(RefCell::new(BTreeSet::new()));
    let tap = served.clone();
    puppet.world.lose_messages(Box::new(move |from, to, message| match message {
        Message::Vote(_) => from == ATTACKER || to == ATTACKER,
        Message::Block(block) if (from, to) == (VICTIM, ATTACKER) => {
            tap.borrow_mut().insert(block.header().reference());
            true
        }
        Message::Block(_) | Message::Shard(_) | Message::FetchBlocks { .. } => from == ATTACKER,
        _ => false,
    }));
    let (mut sent, mut held) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        for _ in 0..TURNS {
            let leads = |world: &World| leader(world, VICTIM) == ATTACKER;
            puppet.world.run_until("another validator leads", seconds(120), |world| !leads(world))?;
            puppet.world.run_until("the attacker leads", seconds(120), leads)?;
            puppet.view = puppet.world.status(VICTIM).expect("running").view;
            let root = puppet.root.clone();
            let mut parent = root.vote_data.block;
            for _ in 0..epochal_protocol::limits::WINDOW {
                let block = puppet.block(parent, &root, &[]);
                parent = block.header().reference();
                sent.push(parent);
                puppet.world.slip(ATTACKER, VICTIM, Message::Block(block));
            }
        }
        served.borrow_mut().clear();
        for &newest in &sent {
            let epoch = puppet.committee.epoch();
            puppet.world.slip(ATTACKER, VICTIM, Message::FetchBlocks { epoch, newest, count: 1 });
            puppet.world.run_for(ms(5))?;
        }
        held.push(sent.iter().filter(|block| served.borrow().contains(block)).count());
    }
    Ok((puppet, held))
}

#[test]
fn a_failed_view_leaves_only_the_two_blocks_that_a_commit_would_take() -> Verdict {
    let (puppet, held) = headers_held()?;
    assert!(
        held[1] <= held[0] + 2 * TURNS,
        "blocks held after {TURNS} turns, and after as many again: {held:?}"
    );
    settles_without_the_attacker(puppet.world)
}

/// Each may have a QC that the attacker has hidden, so none is ever dropped.
#[test]
#[epochal_known_bug::known_bug("B3", fails_with = "blocks held after")]
fn the_headers_of_failed_views_do_not_pile_up() -> Verdict {
    let (_, held) = headers_held()?;
    assert!(held[1] <= held[0], "blocks held after {TURNS} turns, and after as many again: {held:?}");
    Ok(())
}

/// This is why they cannot be dropped: the QC is the highest, so every later leader must build on its block.
#[test]
fn the_log_goes_on_from_a_block_whose_qc_was_hidden_for_many_views() -> Verdict {
    let mut puppet = Puppet::new()?;
    puppet.await_turn()?;
    let block = puppet.first_block(&[]);
    let hidden = puppet.send(Message::Block(block))?.expect("all have voted");
    (0..TURNS).try_for_each(|_| puppet.await_turn())?;
    puppet.send(certificate(hidden))?;
    settles_without_the_attacker(puppet.world)
}

/// Nor can their number be capped: each view certifies one more block, and a commit takes another.
#[test]
fn the_log_goes_on_from_a_long_chain_that_is_certified_and_not_committed() -> Verdict {
    let mut puppet = Puppet::new()?;
    let mut qc = puppet.root.clone();
    for _ in 0..2 * TURNS {
        puppet.await_turn()?;
        let block = puppet.block(qc.vote_data.block, &qc, &[]);
        let block = puppet.altered(block, |header| header.confirm = false);
        qc = puppet.send(Message::Block(block))?.unwrap_or(qc);
    }
    puppet.send(certificate(qc.clone()))?;
    settles_without_the_attacker(puppet.world)?;
    assert_eq!((qc.rank().height.0, qc.vote_data.commits), (2 * TURNS as u64, None));
    Ok(())
}

fn settles_without_the_attacker(mut world: World) -> Verdict {
    world.crash(ATTACKER, epochal_sim::Crash::Kill);
    world.heal_network();
    world.start(3)?;
    let payment = world.pay(Some(2));
    world.run_until("a transfer is saved", seconds(30), |world| world.saved(payment).is_some())
}
