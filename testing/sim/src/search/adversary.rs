//! Follows a strategy: carries every message to and from the puppets, and sends what the rules call for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Committee, Epoch, Header, PublicKey, SeatIndex, Time, View};
use epochal_replica::limits::MAX_MESSAGE_BYTES;
use epochal_replica::streams::TrafficClass;
use epochal_replica::{Event, Message, Milestone};

use super::forge::Forge;
use super::monitor::Monitor;
use super::strategy::{Audience, Kind, Rule, Strategy, Trigger, is_accusation};
use super::tap::{Sighting, size};
use crate::{MachineId, World, ms};

/// What the adversary may make up in one trial. This keeps trials short; its puppets go on when it is spent.
const MAX_MESSAGES: usize = 40_000;
const MAX_BYTES: usize = 600 << 20;
/// The simulated disks are in memory. Once the replicas have together stored so many bytes of blocks, it makes up no more.
const MAX_STORED_BYTES: usize = 2 << 30;
/// The messages to and from puppets that it may be holding back or repeating at once. It loses any more, as it is free to.
const MAX_CARRIED_BYTES: usize = 256 << 20;
/// What each of those counts for, beside its length.
const MESSAGE_OVERHEAD_BYTES: usize = 4 << 10;
/// The shortest period of a timer.
const MIN_PERIOD_MS: u32 = 5;

struct Delivery {
    from: PublicKey,
    to: MachineId,
    message: Message,
    /// What it counts for against [`MAX_CARRIED_BYTES`]. Made-up messages have a budget of their own.
    carried_bytes: usize,
}

/// How far one rule has got.
#[derive(Clone, Copy, Default)]
struct RuleState {
    /// How often its trigger has occurred.
    occurrences: u64,
    next_tick: Time,
}

pub(super) struct Adversary<'a> {
    strategy: &'a Strategy,
    honest: Vec<MachineId>,
    /// The second machines of honest validators.
    clones: Vec<MachineId>,
    forge: Forge,
    /// When the attack begins, and its length, of which windows are parts.
    begins: Time,
    length: Duration,
    rules: Vec<RuleState>,
    /// The epoch that each replica is in.
    epochs: Vec<Epoch>,
    /// The observers that are connected to each honest validator.
    connected: BTreeSet<(MachineId, PublicKey)>,
    /// In order of time, and then in the order that they were queued.
    outbox: BTreeMap<(Time, u64), Delivery>,
    queued: u64,
    /// The bytes that each key has delivered to each replica since that last did anything.
    unread: BTreeMap<MachineId, BTreeMap<(PublicKey, TrafficClass), usize>>,
    /// What it has made up so far.
    pub messages: usize,
    pub bytes: usize,
    /// The bytes of the puppets' messages in the outbox, and of the payloads that replicas have stored.
    carried_bytes: usize,
    stored_bytes: usize,
}

impl<'a> Adversary<'a> {
    /// Takes over the links of the Byzantine machines. Until `begins` it carries their messages faithfully.
    pub fn new(world: &mut World, strategy: &'a Strategy, begins: Time, length: Duration) -> Self {
        let byzantine = strategy.setting.byzantine();
        let ours = byzantine.clone();
        world.lose_messages(Box::new(move |from, to, _| ours.contains(&from) || ours.contains(&to)));
        if strategy.setting.observers {
            byzantine.iter().for_each(|&id| world.register_observers(id));
        }
        Self {
            strategy,
            honest: strategy.setting.honest(),
            clones: Vec::new(),
            forge: Forge::new(world, &strategy.setting),
            begins,
            length,
            rules: vec![RuleState { occurrences: 0, next_tick: begins }; strategy.rules.len()],
            epochs: vec![Epoch(1); world.machines.len()],
            connected: BTreeSet::new(),
            outbox: BTreeMap::new(),
            queued: 0,
            unread: BTreeMap::new(),
            messages: 0,
            bytes: 0,
            carried_bytes: 0,
            stored_bytes: 0,
        }
    }

    /// How much of the attack has passed, if it has begun.
    pub fn percent(&self, now: Time) -> Option<u64> {
        (now >= self.begins).then(|| (100 * (now - self.begins).as_micros() / self.length.as_micros()) as u64)
    }

    /// The bytes of messages and blocks that the simulator is holding because of the attack.
    pub fn footprint(&self) -> usize {
        self.carried_bytes + self.stored_bytes
    }

    /// When it next has something to do, if nothing happens before.
    pub fn deadline(&self) -> Time {
        let rules = self.strategy.rules.iter().zip(&self.rules);
        let ticks =
            rules.filter(|(rule, _)| matches!(rule.on, Trigger::Every(_))).map(|(_, state)| state.next_tick);
        ticks.chain(self.outbox.keys().next().map(|(time, _)| *time)).min().unwrap_or(Time::NEVER)
    }

    /// Reacts to something that a replica did.
    pub fn observe(&mut self, world: &mut World, id: MachineId, sighting: &Sighting) {
        if world.history.latest_checkpoint().checkpoint.epoch() >= self.forge.known.committee.epoch() {
            self.forge.begin_epoch(world);
            self.on_view(world, View(1));
        }
        if !matches!(sighting, Sighting::AskedForBlock { .. }) {
            self.unread.remove(&id);
        }
        match sighting {
            Sighting::Sent { to, message } => self.on_message(world, id, to, message),
            Sighting::Appended(header) => self.stored_bytes += header.payload_len as usize,
            Sighting::Reached(Milestone::EnteredEpoch(epoch)) => self.epochs[id] = *epoch,
            Sighting::Reached(Milestone::EnteredView(view))
                if self.epochs[id] == self.forge.known.committee.epoch() =>
            {
                self.on_view(world, *view);
            }
            Sighting::Admitted(keys) if self.is_honest(id) => self.connect_observers(world, id, keys),
            _ => {}
        }
    }

    /// An honest validator now also runs on this machine, which is the newest.
    pub fn on_clone(&mut self, clone: MachineId) {
        self.clones.push(clone);
        self.epochs.resize(clone + 1, Epoch(1));
    }

    fn is_honest(&self, id: MachineId) -> bool {
        self.honest.contains(&id) || self.clones.contains(&id)
    }

    /// A restarted validator has lost its connections.
    pub fn on_restart(&mut self, id: MachineId) {
        self.connected.retain(|(validator, _)| *validator != id);
    }

    fn connect_observers(&mut self, world: &mut World, id: MachineId, admitted: &[PublicKey]) {
        let observers: Vec<_> = world.machines.iter().flat_map(|machine| machine.observers.clone()).collect();
        for key in observers.into_iter().filter(|key| admitted.contains(key)) {
            if let Some(process) = &world.machines[id].process
                && self.connected.insert((id, key))
            {
                world.post(id, process.incarnation, Event::Connected(key));
            }
        }
    }

    fn on_view(&mut self, world: &mut World, view: View) {
        if view > self.forge.known.view {
            self.forge.known.view = view;
            self.trigger(world, Trigger::NewView, None);
            if self.forge.known.own_leader(view).is_some() {
                self.trigger(world, Trigger::Leading, None);
            }
        }
    }

    fn on_message(&mut self, world: &mut World, from: MachineId, to: &[PublicKey], message: &Message) {
        let is_honest = self.is_honest(from);
        if !is_honest && self.is_suppressed(message) {
            return;
        }
        // On finite hardware we see a puppet's block before its turn has ended, and so before the safety checker does. That
        // would take it for the work of the first validator to store it.
        if let Some(header) = header_of(message).filter(|_| !is_honest) {
            world.safety_checker.saw_header(header);
        }
        self.forge.remember(message, size(message));
        for recipient in world.machines() {
            let is_ours = !is_honest || !self.is_honest(recipient);
            if is_ours && to.contains(&world.machines[recipient].node_key) {
                self.carry(world, from, recipient, message);
            }
        }
        if !is_honest {
            return;
        }
        let known = &mut self.forge.known;
        if let Message::Vote(vote) = message
            && vote.vote_data.epoch == known.committee.epoch()
            && let Some(seat) = seat_of(world, &known.committee, from)
            && known.count(world, seat, vote)
        {
            self.trigger(world, Trigger::Certified, Some(from));
        }
        self.trigger(world, Trigger::Seen(Kind::of(message)), Some(from));
    }

    /// Whether a puppet's message would give the adversary away against its will.
    fn is_suppressed(&self, message: &Message) -> bool {
        let Some(header) = header_of(message) else { return is_accusation(message) };
        header.epoch == self.forge.known.committee.epoch() && self.forge.usurped.contains(&header.view)
    }

    /// Passes on a message to or from a puppet, as the filters allow.
    fn carry(&mut self, world: &World, from: MachineId, to: MachineId, message: &Message) {
        let mut delay =
            world.link_faults.delay + world.machines[from].link_delay + world.machines[to].link_delay;
        let mut copies = 1;
        let (inbound, kind) = (self.is_honest(from), Kind::of(message));
        let peer = if inbound { from } else { to };
        if let Some(percent) = self.percent(world.now).filter(|_| self.is_honest(peer)) {
            for filter in &self.strategy.filters {
                let matches = filter.kinds.is_empty() || filter.kinds.contains(&kind);
                if !matches || filter.inbound != inbound || !filter.during.contains(percent) {
                    continue;
                }
                if !self.audience(world, filter.pass, None).contains(&peer) {
                    return;
                }
                delay += ms(filter.delay_ms.into());
                copies += usize::from(filter.extra_copies);
            }
        }
        let mut message = message.clone();
        if let Message::Pong(_, status) = &mut message
            && inbound
            && self.strategy.puppets.backdate
        {
            status.clock = Time(0);
        }
        let message = &message;
        let (from, carried_bytes) = (world.machines[from].node_key, size(message) + MESSAGE_OVERHEAD_BYTES);
        for _ in 0..copies.min((MAX_CARRIED_BYTES - self.carried_bytes) / carried_bytes) {
            self.carried_bytes += carried_bytes;
            self.queue(world.now + delay, Delivery { from, to, message: message.clone(), carried_bytes });
        }
    }

    fn trigger(&mut self, world: &mut World, trigger: Trigger, sender: Option<MachineId>) {
        for index in 0..self.rules.len() {
            if self.strategy.rules[index].on == trigger {
                self.fire(world, index, sender);
            }
        }
    }

    fn fire(&mut self, world: &mut World, index: usize, sender: Option<MachineId>) {
        let rule: &Rule = &self.strategy.rules[index];
        if self.is_spent() || !self.percent(world.now).is_some_and(|percent| rule.during.contains(percent)) {
            return;
        }
        self.rules[index].occurrences += 1;
        let audience = self.audience(world, rule.to, sender);
        if !self.rules[index].occurrences.is_multiple_of(1 + u64::from(rule.skip)) || audience.is_empty() {
            return;
        }
        let mut due = world.now + ms(rule.delay_ms.into());
        let messages = self.forge.build(world, &rule.send, rule.all_members);
        for (id, message) in (0..=rule.extra_copies).flat_map(|_| &messages) {
            let (machine, bytes) = (&world.machines[*id], size(message));
            let observers = if rule.observers { &machine.observers[..] } else { &[] };
            for &from in std::iter::once(&machine.node_key).chain(observers) {
                for &to in &audience {
                    if self.is_spent() {
                        return;
                    }
                    (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes);
                    self.queue(due, Delivery { from, to, message: message.clone(), carried_bytes: 0 });
                }
            }
            due = due + Duration::from_micros(rule.spacing_us.into());
        }
    }

    fn is_spent(&self) -> bool {
        self.messages >= MAX_MESSAGES || self.bytes >= MAX_BYTES || self.stored_bytes >= MAX_STORED_BYTES
    }

    fn audience(&self, world: &World, audience: Audience, sender: Option<MachineId>) -> Vec<MachineId> {
        let (committee, view) = (&self.forge.known.committee, self.forge.known.view);
        let seat = |id: MachineId| seat_of(world, committee, id);
        // Whether the adversary and the honest validators after this one fall short of a quorum.
        let is_needed = |place: usize| {
            let left_out = committee.weigh(self.honest[..=place].iter().filter_map(|&id| seat(id)));
            committee.total_stake() - left_out < committee.quorum()
        };
        let is_included = |&(place, id): &(usize, MachineId)| match audience {
            Audience::Everyone => true,
            Audience::Nobody => false,
            Audience::Leader => seat(id) == Some(committee.leader(view)),
            Audience::NextLeader => seat(id) == Some(committee.leader(view.next())),
            Audience::BareQuorum => is_needed(place),
            Audience::AllButLeader => seat(id) != Some(committee.leader(view)),
            Audience::Rest => !is_needed(place),
            Audience::Sender => sender == Some(id),
            Audience::These(bits) => bits >> (place % 16) & 1 == 1,
        };
        self.honest.iter().copied().enumerate().filter(is_included).map(|(_, id)| id).collect()
    }

    fn queue(&mut self, due: Time, delivery: Delivery) {
        self.queued += 1;
        self.outbox.insert((due, self.queued), delivery);
    }

    /// Runs the timers and delivers the messages that are due.
    pub fn act(&mut self, world: &mut World, monitor: &mut Monitor) {
        for index in 0..self.rules.len() {
            if let Trigger::Every(period) = self.strategy.rules[index].on
                && self.rules[index].next_tick <= world.now
            {
                self.rules[index].next_tick = world.now + ms(period.max(MIN_PERIOD_MS).into());
                self.fire(world, index, None);
            }
        }
        while let Some(next) = self.outbox.first_entry().filter(|next| next.key().0 <= world.now) {
            let delivery = next.remove();
            self.carried_bytes -= delivery.carried_bytes;
            self.deliver(world, monitor, delivery);
        }
    }

    /// The adversary's links have unlimited bandwidth. But a node with finite hardware reads only so much from each.
    fn deliver(
        &mut self,
        world: &mut World,
        monitor: &mut Monitor,
        Delivery { from, to, message, .. }: Delivery,
    ) {
        let Some(process) = &world.machines[to].process else { return };
        let (incarnation, bytes) = (process.incarnation, size(&message));
        if !process.peers.contains_key(&from) || bytes > MAX_MESSAGE_BYTES {
            return;
        }
        if self.strategy.setting.hardware && self.is_honest(to) {
            let unread = self.unread.entry(to).or_default();
            if !world.has_events(to) {
                unread.clear();
            }
            let unread = unread.entry((from, message.class())).or_default();
            if *unread >= message.class().window() {
                return;
            }
            *unread += message.class().credit(bytes);
        }
        if let Some(sender) = world.machines().find(|&id| world.machines[id].node_key == from) {
            world.trace.message(world.now, sender, to, &message);
        }
        world.post(to, incarnation, Event::Message { from, message: monitor.on_delivery(to, message) });
    }
}

/// A machine's seat, even if it stands in under a new node key.
fn seat_of(world: &World, committee: &Committee, id: MachineId) -> Option<SeatIndex> {
    let seats = &world.history.checkpoints()[committee.epoch().0 as usize - 1].checkpoint.next;
    committee.seat_of(&world.safety_checker.name_of(world.machines[id].node_key, seats))
}

/// The header of the block that a message spreads, if it does.
fn header_of(message: &Message) -> Option<&Header> {
    message.proposal().map(|proposal| &proposal.header)
}
