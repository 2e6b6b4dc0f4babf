//! Measures the harm done to each honest validator, and holds it against the bounds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{BlockRef, Epoch, Header, Height, PublicKey, Rank, RequestId, Time};
use epochal_replica::{Message, Milestone};

use super::bounds::{Measure, Scores};
use super::memory::Retained;
use super::strategy::{Move, Strategy};
use super::tap::{Sighting, size};
use crate::{MachineId, Verdict, World, ms, seconds};

/// The time between two probes at one validator, counted from when the first was submitted.
const PROBE_PERIOD: Duration = ms(400);

/// What is being measured at one honest validator.
#[derive(Default)]
struct Node {
    /// The transfer that it has been given, and when.
    probe: Option<(RequestId, Time)>,
    next_probe: Time,
    roll_call_since: Option<Time>,
    /// The Byzantine machines that it has seen equivocate, each with when. `None` is one that it did not name.
    equivocators: BTreeMap<Option<MachineId>, Time>,
    /// The blocks that it has stored above its last commit.
    uncommitted: BTreeMap<(Epoch, BlockRef), Rank>,
    committed: (Epoch, Height),
    retained: Retained,
    /// When the present second began, and what it has sent and verified since.
    second: Time,
    sent: usize,
    verified: Duration,
    relayed: BTreeMap<(Epoch, Rank), usize>,
    /// The bytes of blocks that it has served to each member, and what those were when each honest validator
    /// that is still waiting asked for a block.
    served: BTreeMap<MachineId, usize>,
    waiting: BTreeMap<PublicKey, BTreeMap<MachineId, usize>>,
}

pub(super) struct Monitor {
    pub scores: Scores,
    nodes: BTreeMap<MachineId, Node>,
    /// Since when every honest validator has been up and connected. Nothing is owed for the time before.
    timely_since: Time,
    /// The honest validators whose retired keys the adversary may use as evidence.
    framed: BTreeSet<MachineId>,
}

impl Monitor {
    pub fn new(world: &World, strategy: &Strategy) -> Self {
        let setting = &strategy.setting;
        let framed = strategy.rules.iter().filter_map(|rule| match rule.send {
            Move::Frame { victim } => Some(setting.victim(victim)),
            _ => None,
        });
        Self {
            framed: framed.collect(),
            scores: Scores::new(setting, &world.plan.tuning),
            nodes: setting.honest().into_iter().map(|id| (id, Node::default())).collect(),
            timely_since: world.now,
        }
    }

    /// Counts the memory of a message that the adversary is about to deliver.
    pub fn on_delivery(&mut self, to: MachineId, message: Message) -> Message {
        match self.nodes.get(&to) {
            Some(node) => node.retained.count(message),
            None => message,
        }
    }

    /// Some honest validator is away at this moment.
    pub fn on_outage(&mut self, now: Time) {
        self.timely_since = now;
    }

    /// A validator forgets what it had not written down.
    pub fn on_power_loss(&mut self, id: MachineId) {
        let node = self.nodes.get_mut(&id).expect("only honest validators have outages");
        node.equivocators.clear();
        node.uncommitted.clear();
        node.waiting.clear();
        node.relayed.clear();
        node.roll_call_since = None;
    }

    pub fn observe(&mut self, world: &World, id: MachineId, sighting: &Sighting) -> Verdict {
        let is_honest = |key: &PublicKey| self.nodes.keys().any(|&id| world.machines[id].node_key == *key);
        let is_honest_asker = matches!(sighting, Sighting::AskedForBlock { by, .. } if is_honest(by));
        let Some(node) = self.nodes.get_mut(&id) else { return Ok(()) };
        if world.now - node.second >= seconds(1) {
            (node.second, node.sent, node.verified) = (world.now, 0, Duration::ZERO);
        }
        let scores = &mut self.scores;
        let recorded = match sighting {
            Sighting::Sent { to, message } => node.on_sent(world, id, to, message, scores),
            Sighting::Appended(header) => node.on_appended(world, header, scores),
            Sighting::Verified(time) => {
                node.verified += *time;
                scores.record(Measure::Work, node.verified.as_millis() as u64)
            }
            _ => {
                node.note(world.now, sighting, is_honest_asker);
                Ok(())
            }
        };
        recorded.map_err(|violation| violation.at(id))
    }

    /// Submits the probes that are due, and checks all that grows with time.
    pub fn tick(&mut self, world: &mut World) -> Verdict {
        let (now, timely_since) = (world.now, self.timely_since);
        let waited = |since: Time| (now - since.max(timely_since)).as_millis() as u64;
        // Evidence that is made with a retired key reaches the log, but must cost no seat.
        let is_accused = |&id: &MachineId| {
            if self.framed.contains(&id) {
                world.history.was_evicted(world.member(id))
            } else {
                world.history.was_accused(world.member(id))
            }
        };
        let accused: BTreeSet<_> = world.machines().filter(is_accused).collect();
        for (&id, node) in &mut self.nodes {
            ensure!(!accused.contains(&id), Accountability, "m{id} is honest, and was accused");
            node.probe.take_if(|(request, _)| world.saved(*request).is_some());
            if node.probe.is_none() && now >= node.next_probe {
                (node.probe, node.next_probe) = (Some((world.pay(Some(id)), now)), now + PROBE_PERIOD);
            }
            node.equivocators.retain(|who, _| who.map_or(accused.is_empty(), |who| !accused.contains(&who)));
            // What waits for the replica is bounded by the node's queues, and not by the replica.
            let held = |bytes: usize| if world.has_events(id) { 0 } else { bytes as u64 >> 10 };
            let readings = [
                (Measure::Stall, node.probe.map_or(0, |(_, since)| waited(since))),
                (Measure::Close, node.roll_call_since.map_or(0, waited)),
                (Measure::Evidence, node.equivocators.values().copied().min().map_or(0, waited)),
                (Measure::Memory, held(node.retained.bytes())),
                (Measure::HeldBlocks, held(node.retained.block_bytes())),
                (Measure::HeldBatches, held(node.retained.forwarded_bytes())),
            ];
            for (measure, value) in readings {
                self.scores.record(measure, value).map_err(|violation| violation.at(id))?;
            }
        }
        Ok(())
    }

    /// Whether every transfer, roll call and accusation that began before `time` is finished.
    pub fn is_settled(&self, time: Time) -> bool {
        self.nodes.values().all(|node| {
            let probe = node.probe.map(|(_, since)| since);
            let begun =
                probe.into_iter().chain(node.roll_call_since).chain(node.equivocators.values().copied());
            begun.into_iter().all(|since| since >= time)
        })
    }
}

impl Node {
    fn note(&mut self, now: Time, sighting: &Sighting, is_honest_asker: bool) {
        match *sighting {
            // A request for a block that the server holds is sure to be answered, so the wait has an end to see.
            Sighting::AskedForBlock { by, block } if is_honest_asker => {
                if self.uncommitted.keys().any(|(_, held)| *held == block) {
                    self.waiting.entry(by).or_insert_with(|| self.served.clone());
                } else {
                    self.waiting.remove(&by);
                }
            }
            Sighting::Committed(epoch, height) => {
                self.committed = (epoch, height);
                self.uncommitted.retain(|(of, block), _| (*of, block.height) > (epoch, height));
            }
            Sighting::Reached(Milestone::RollCallOpened) => {
                self.roll_call_since.get_or_insert(now);
            }
            Sighting::Reached(Milestone::EnteredEpoch(epoch)) => {
                (self.roll_call_since, self.committed) = (None, (epoch, Height(0)));
                self.uncommitted.clear();
                self.waiting.clear();
            }
            Sighting::Reached(Milestone::FoundEvidence) => {
                self.equivocators.entry(None).or_insert(now);
            }
            _ => {}
        }
    }

    fn on_appended(&mut self, world: &World, header: &Header, scores: &mut Scores) -> Verdict {
        let (place, rank) = ((header.epoch, header.reference()), header.rank());
        if self
            .uncommitted
            .iter()
            .any(|(other, its_rank)| *its_rank == rank && other.0 == place.0 && *other != place)
        {
            self.equivocators.entry(leader_of(world, header)).or_insert(world.now);
        }
        self.uncommitted.insert(place, rank);
        scores.record(Measure::Uncommitted, self.uncommitted.len() as u64)
    }

    fn on_sent(
        &mut self,
        world: &World,
        id: MachineId,
        to: &[PublicKey],
        message: &Message,
        scores: &mut Scores,
    ) -> Verdict {
        match (message, to) {
            (Message::Shard(shard), _) => {
                let header = &shard.proposal.header;
                if leader_of(world, header) == Some(id) {
                    return Ok(());
                }
                let relayed = self.relayed.entry((header.epoch, header.rank())).or_default();
                *relayed += shard.bytes.len() * to.len();
                return scores.record(Measure::Relay, *relayed as u64 >> 10);
            }
            (Message::Block(_), [_, _, ..]) => return Ok(()),
            (Message::Block(_) | Message::Certificate(_), [requester]) => {
                self.on_served(world, requester, message, scores)?
            }
            (Message::Timeout { high_qc, .. }, _) => {
                let committed =
                    if self.committed.0 == high_qc.vote_data.epoch { self.committed.1.0 } else { 0 };
                scores
                    .record(Measure::Certified, high_qc.vote_data.block.height.0.saturating_sub(committed))?;
            }
            _ => {}
        }
        self.sent += size(message) * to.len();
        scores.record(Measure::Traffic, self.sent as u64 >> 10)
    }

    fn on_served(
        &mut self,
        world: &World,
        requester: &PublicKey,
        reply: &Message,
        scores: &mut Scores,
    ) -> Verdict {
        if let Some(before) = self.waiting.remove(requester) {
            let meanwhile =
                self.served.iter().map(|(member, bytes)| bytes - before.get(member).unwrap_or(&0));
            scores.record(Measure::Crowding, meanwhile.max().unwrap_or(0) as u64 >> 10)?;
        }
        let owns = |id: &MachineId| {
            world.machines[*id].node_key == *requester || world.machines[*id].observers.contains(requester)
        };
        if let Some(member) = world.machines().find(owns) {
            *self.served.entry(member).or_default() += size(reply);
        }
        Ok(())
    }
}

fn leader_of(world: &World, header: &Header) -> Option<MachineId> {
    let seating = world.history.checkpoints().get(header.epoch.0 as usize - 1)?;
    let key = seating.checkpoint.next_leader(header.view)?.node_key;
    world.machines().find(|&id| {
        world.safety_checker.name_of(world.machines[id].node_key, &seating.checkpoint.next) == key
    })
}
