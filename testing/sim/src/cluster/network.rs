//! The connections between machines.
//!
//! They are made and broken as TCP connections are. Unlike TCP they may also lose, duplicate and reorder messages,
//! since the replica must not depend on their not doing so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{PublicKey, Time, codec};
use epochal_replica::streams::TrafficClass;
use epochal_replica::{Event, Message, limits};

use super::message_counts::MessageCounts;
use super::resources::long_haul::LongHaul;
use crate::world::SimEvent;
use crate::{MachineId, Verdict, World};

/// What happens to a message on the wire. The odds are in percent.
#[derive(Clone, Copy, Debug)]
pub struct LinkFaults {
    /// The least time that a message takes.
    pub delay: Duration,
    /// The most that is added to the delay.
    pub jitter: Duration,
    /// The odds that a message is lost.
    pub loss: u32,
    /// The odds that it arrives twice.
    pub duplication: u32,
    /// The odds that it is held back for up to ten delays, while later messages pass it.
    pub reordering: u32,
}

impl LinkFaults {
    /// Links that only delay messages, by this much and up to a quarter more.
    pub fn delay_only(delay: Duration) -> Self {
        Self { delay, jitter: delay / 4, loss: 0, duplication: 0, reordering: 0 }
    }
}

/// Says whether a message from one machine to another is lost.
pub type Filter = Box<dyn Fn(MachineId, MachineId, &Message) -> bool>;

#[derive(Default)]
pub(crate) struct Network {
    /// Each direction of each connection, by sender and receiver.
    links: BTreeMap<(MachineId, MachineId), Link>,
    connections: u64,
    /// The directions in which messages vanish while the connection stays open.
    pub silent: BTreeSet<(MachineId, MachineId)>,
    /// The directions that are blocked in a way that breaks the connection.
    pub severed: BTreeSet<(MachineId, MachineId)>,
    pub long_haul: LongHaul,
    pub filter: Option<Filter>,
    pub loses_overdue_lists: bool,
    sent: MessageCounts,
    /// The machines that have changed whom they let in since links were last made, and the processes and cuts of that time.
    /// Only what has changed is looked at again, since a thousand machines have a million pairs.
    pub changed: BTreeSet<MachineId>,
    linked_processes: BTreeSet<(MachineId, u64)>,
    linked_severed: BTreeSet<(MachineId, MachineId)>,
}

#[derive(Clone, Copy, PartialEq)]
struct End {
    incarnation: u64,
    /// Whether the process lets the other end in as a peer, and not as a stranger.
    knows_other: bool,
}

struct Link {
    connection: u64,
    /// The sending and the receiving end.
    ends: (End, End),
    /// When the last ordinary message, and the last bulk one, will arrive.
    busy_until: [Time; 2],
}

impl World {
    /// Sends a replica's message to every connected machine that has one of these keys. A sample of messages is also
    /// encoded and decoded, to check that they could cross a real wire.
    pub(crate) fn send(&mut self, from: MachineId, to: &[PublicKey], message: &Message) -> Verdict {
        if self.rng.percent(2) {
            let bytes = codec::encode(message);
            let survives =
                bytes.len() <= limits::MAX_MESSAGE_BYTES && codec::decode::<Message>(&bytes).is_ok();
            ensure!(survives, KeepsRunning, "{message:?} does not survive the wire");
        }
        if !self.machines[from].attacks.is_empty()
            && let Some(proposal) = message.proposal()
        {
            self.safety_checker.saw_attackers_header(
                &proposal.header,
                self.machines[from].node_key,
                &self.history,
            );
        }
        let mut to = to.to_vec();
        to.sort_unstable();
        let named = self.machines().filter(|&peer| match &to[..] {
            [only] => *only == self.machines[peer].node_key,
            many => many.binary_search(&self.machines[peer].node_key).is_ok(),
        });
        let peers: Vec<_> = named.filter(|&peer| self.connection(from, peer).is_some()).collect();
        if self.machines[from].liar.is_some() {
            self.send_lies(from, &peers, message);
        } else {
            peers.into_iter().for_each(|peer| self.carry(from, peer, message));
        }
        Ok(())
    }

    /// Sends one copy of a message, if the two machines are connected.
    pub fn carry(&mut self, from: MachineId, to: MachineId, message: &Message) {
        let Some(connection) = self.connection(from, to) else { return };
        self.network.sent.note(message);
        if self.plan.hardware.is_some() {
            self.offer_message(from, to, connection, message);
        } else {
            self.propagate(from, to, connection, Box::new(message.clone()));
        }
    }

    /// How many messages of each kind all machines have sent so far.
    pub fn messages_sent(&self) -> BTreeMap<String, u64> {
        self.network.sent.by_kind()
    }

    /// The number of the connection that carries messages this way, if there is one.
    pub(crate) fn connection(&self, from: MachineId, to: MachineId) -> Option<u64> {
        self.network.links.get(&(from, to)).map(|link| link.connection)
    }

    /// Puts a message on the wire, where it is delayed and may be lost, duplicated or reordered. Returns whether it will arrive.
    pub(crate) fn propagate(
        &mut self,
        from: MachineId,
        to: MachineId,
        connection: u64,
        message: Box<Message>,
    ) -> bool {
        let delay = self.one_way(from, to);
        let (link_faults, network) = (self.link_faults, &mut self.network);
        let cut = network.silent.contains(&(from, to)) || network.severed.contains(&(from, to));
        let is_lost_list = network.loses_overdue_lists && matches!(*message, Message::Overdue(_));
        let lost =
            cut || is_lost_list || network.filter.as_ref().is_some_and(|loses| loses(from, to, &message));
        let link = network.links.get_mut(&(from, to)).filter(|link| !lost && link.connection == connection);
        let Some(link) = link else { return false };
        if self.rng.percent(link_faults.loss) {
            self.coverage.note("message lost");
            return false;
        }
        let busy_until = &mut link.busy_until[usize::from(message.class() == TrafficClass::CatchUp)];
        let hardware = self.plan.hardware.as_ref();
        let queued =
            hardware.map(|hardware| network.long_haul.carry(hardware, self.now, (from, to), &message));
        let delay = delay + queued.unwrap_or_default();
        *busy_until = (self.now + delay + self.rng.up_to(link_faults.jitter)).max(*busy_until);
        let mut arrival = *busy_until;
        let delivery = |message| SimEvent::Delivery { from, to, connection, message };
        if self.rng.percent(link_faults.duplication) {
            self.coverage.note("message duplicated");
            self.event_queue.add(arrival + self.rng.up_to(20 * link_faults.delay), delivery(message.clone()));
        }
        if self.rng.percent(link_faults.reordering) {
            self.coverage.note("message reordered");
            arrival = arrival + self.rng.up_to(10 * link_faults.delay);
        }
        self.event_queue.add(arrival, delivery(message));
        true
    }

    /// The least time that anything takes on the wire.
    pub(crate) fn one_way(&self, from: MachineId, to: MachineId) -> Duration {
        let distance = self.plan.hardware.as_ref().map(|hardware| hardware.round_trips.one_way(from, to));
        self.link_faults.delay
            + distance.unwrap_or_default()
            + self.machines[from].link_delay
            + self.machines[to].link_delay
    }

    /// Hands a message to its receiver, unless its connection has been broken meanwhile.
    pub(crate) fn deliver(&mut self, from: MachineId, to: MachineId, connection: u64, message: Box<Message>) {
        if let Some(link) = self.network.links.get(&(from, to)).filter(|link| link.connection == connection) {
            let End { incarnation, knows_other } = link.ends.1;
            self.trace.message(self.now, from, to, &message);
            if !knows_other {
                let from = self.machines[from].node_key;
                return self.post(to, incarnation, Event::Stranger { from, message: *message });
            }
            self.join_crowd(from, to, &message);
            if self.plan.hardware.is_none() {
                self.post(
                    to,
                    incarnation,
                    Event::Message { from: self.machines[from].node_key, message: *message },
                );
            } else if self.is_alive(to, incarnation) {
                self.receive_message(from, to, connection, message);
            }
        }
    }

    /// Schedules [`Self::relink`] after about the time of a handshake.
    pub(crate) fn relink_soon(&mut self) {
        self.event_queue.add(self.now + self.rng.about(4 * self.link_faults.delay), SimEvent::Relink);
    }

    /// Both directions between each machine whose links may have to change, and every other. They are in order.
    fn take_changed_ways(&mut self) -> Vec<(MachineId, MachineId)> {
        let process = |id: MachineId| Some((id, self.machines[id].process.as_ref()?.incarnation));
        let processes = BTreeSet::from_iter(self.machines().filter_map(process));
        let network = &mut self.network;
        let mut changed = std::mem::take(&mut network.changed);
        changed.extend(processes.symmetric_difference(&network.linked_processes).map(|(id, _)| id));
        changed.extend(network.severed.symmetric_difference(&network.linked_severed).map(|(id, _)| id));
        (network.linked_processes, network.linked_severed) = (processes, network.severed.clone());
        let mut ways = Vec::new();
        for a in changed {
            ways.extend(self.machines().flat_map(|b| [(a, b), (b, a)]));
        }
        ways.sort_unstable();
        ways.dedup();
        ways
    }

    /// Breaks the connections that can no longer be kept, makes those that now can be, and tells the replicas.
    pub(crate) fn relink(&mut self) {
        let ways = self.take_changed_ways();
        let is_stale = |&(a, b): &(MachineId, MachineId)| {
            self.network.links.get(&(a, b)).is_some_and(|link| self.ends_if_linkable(a, b) != Some(link.ends))
        };
        let stale: Vec<_> = ways.iter().copied().filter(is_stale).collect();
        for (a, b) in stale {
            let link = self.network.links.remove(&(a, b)).expect("just seen");
            let key = self.machines[b].node_key;
            let mut others = self.network.links.range((a, 0)..(a + 1, 0));
            if link.ends.0.knows_other && !others.any(|(&(_, twin), _)| self.machines[twin].node_key == key) {
                self.post(a, link.ends.0.incarnation, Event::Disconnected(key));
            }
        }
        for (a, b) in ways {
            if !self.network.links.contains_key(&(a, b))
                && let Some(ends) = self.ends_if_linkable(a, b)
            {
                self.network.connections += 1;
                let link = Link { connection: self.network.connections, ends, busy_until: [self.now; 2] };
                self.network.links.insert((a, b), link);
                if ends.0.knows_other {
                    self.post(a, ends.0.incarnation, Event::Connected(self.machines[b].node_key));
                }
            }
        }
    }

    /// Two processes can be connected if one has the other's address, the other lets it in as a peer or as a stranger, and
    /// nothing blocks them.
    fn ends_if_linkable(&self, a: MachineId, b: MachineId) -> Option<(End, End)> {
        let (ours, theirs) = (self.machines[a].process.as_ref()?, self.machines[b].process.as_ref()?);
        let (we_dial, they_dial) =
            (ours.peers.get(&self.machines[b].node_key), theirs.peers.get(&self.machines[a].node_key));
        let connects = (we_dial == Some(&true) && (they_dial.is_some() || theirs.hears_strangers))
            || (they_dial == Some(&true) && (we_dial.is_some() || ours.hears_strangers));
        let severed = self.network.severed.contains(&(a, b)) || self.network.severed.contains(&(b, a));
        let our_end = End { incarnation: ours.incarnation, knows_other: we_dial.is_some() };
        let their_end = End { incarnation: theirs.incarnation, knows_other: they_dial.is_some() };
        (connects && !severed).then_some((our_end, their_end))
    }
}
