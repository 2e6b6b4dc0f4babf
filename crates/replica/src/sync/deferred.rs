//! While processors are short, the fetches that no quorum waits for give way to ordering.
//!
//! The servers' rates are in bytes, and add up to about a core. A node that has less than that to spare would spend on a
//! crowd the time that its votes need. So observers' fetches then wait here. So do a seat's for entries, for the state, or for
//! blocks that it has been sent already, but only while the log grows, which shows that no quorum needs that seat. They are let
//! through to the servers one at a time, in equal turns by member, and further apart the longer blocks wait for a processor.
//!
//! A newcomer never waits here, since it must keep up to answer the roll call.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_flow::FairQueue;
use epochal_protocol::{Position, PublicKey, Time};

use super::state::limits::REQUESTS_PER_PEER;
use crate::peers::{Flow, FlowKey, MEAN_WEIGHT};
use crate::{Message, StateSyncMessage, Want, limits};

/// Once the log has stood still for this long, a quorum may be waiting for a seat that is behind.
const STALL: Duration = Duration::from_secs(2);
/// Processors are short once checking a block waits this long for one.
const SHORTAGE: Duration = Duration::from_millis(2);
/// Fetches are then this many such waits apart, as blocks are.
const WAITS_APART: u32 = 10;
/// However short processors are, fetches go on at this pace.
const LONGEST_GAP: Duration = Duration::from_millis(600);
/// And however many members ask, each has a turn in this time. The three requests that a state sync has open at a server are
/// then answered within its longest timeout. A later answer would be of no use.
const LONGEST_ROUND: Duration = Duration::from_secs(8);
/// All that an honest peer has open: its reads, its requests for chunks and for effects, and one for blocks.
const PER_PEER: usize = limits::READS_PER_PEER + 2 * REQUESTS_PER_PEER + 1;
/// A request for a chunk holds up to 8 KiB of hashes.
const MAX_WAITING: usize = 2048;

/// What a fetch is for. A peer's later fetch takes the place of its earlier one for the same, on which it has given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Subject {
    Blocks,
    Checkpoints,
    Entries { from: u64 },
    Chunk,
    Effects,
}

impl Subject {
    fn of(message: &Message) -> Option<Self> {
        Some(match message {
            Message::FetchBlocks { .. } => Self::Blocks,
            Message::FetchCheckpoints { .. } => Self::Checkpoints,
            Message::FetchEntries { from, .. } => Self::Entries { from: from.0 },
            Message::StateSync(StateSyncMessage::Ask { want: Want::Chunk(..), .. }) => Self::Chunk,
            Message::StateSync(StateSyncMessage::Ask { .. }) => Self::Effects,
            _ => return None,
        })
    }

    /// How many of these an honest peer has open at once.
    fn most_open(self) -> usize {
        if self == Self::Chunk { REQUESTS_PER_PEER } else { 1 }
    }
}

/// Each kind has a queue of its own, so observers take nothing from a seat that is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Seat,
    Observer,
}

const ASKERS: [Asker; 2] = [Asker::Seat, Asker::Observer];

#[derive(Debug)]
struct Queue {
    waiting: FairQueue<FlowKey, (PublicKey, Subject, Message)>,
    released_at: Time,
}

impl Default for Queue {
    fn default() -> Self {
        Self { waiting: FairQueue::new(1, MAX_WAITING), released_at: Time(0) }
    }
}

/// The fetches that wait. Its methods take how long checking a block has lately `waited` for a processor.
#[derive(Debug, Default)]
pub(crate) struct DeferredFetches {
    observers: BTreeSet<PublicKey>,
    queues: [Queue; 2],
    /// The length of the log, and when it will count as standing still.
    position: Position,
    stalled_at: Time,
}

impl DeferredFetches {
    /// Takes the keys that can never vote. A node key that waits to take over a seat is not one.
    pub fn set_observers(&mut self, observers: impl Iterator<Item = PublicKey>) {
        self.observers = observers.collect();
    }

    pub fn is_observer(&self, peer: &PublicKey) -> bool {
        self.observers.contains(peer)
    }

    /// Takes the committed length of the log.
    pub fn observe(&mut self, now: Time, position: Position) {
        if std::mem::replace(&mut self.position, position) < position {
            self.stalled_at = now + STALL;
        }
    }

    /// The time between two fetches.
    fn gap(&self, now: Time, waited: Duration, asker: Asker) -> Duration {
        let may_be_needed = asker == Asker::Seat && now >= self.stalled_at;
        if waited < SHORTAGE || may_be_needed {
            Duration::ZERO
        } else {
            let members = self.queues[asker as usize].waiting.flows().max(1);
            (WAITS_APART * waited).min(LONGEST_GAP).min(LONGEST_ROUND / members as u32)
        }
    }

    /// Keeps the message, if it is a fetch that must wait. Otherwise gives it back.
    pub fn defer(
        &mut self,
        now: Time,
        waited: Duration,
        asker: Asker,
        flow: Flow,
        peer: PublicKey,
        message: Message,
    ) -> Option<Message> {
        let Some(subject) = Subject::of(&message).filter(|_| !self.gap(now, waited, asker).is_zero()) else {
            return Some(message);
        };
        let waiting = &mut self.queues[asker as usize].waiting;
        let own = waiting.waiting(flow.key).filter(|(key, ..)| *key == peer);
        let own = Vec::from_iter(own.map(|(_, subject, _)| *subject));
        let oldest = own.first().filter(|_| own.len() >= PER_PEER);
        let is_replacing = own.iter().filter(|earlier| **earlier == subject).count() >= subject.most_open();
        // The earlier one goes only afterwards, since a flow that became empty would lose its place in the round.
        waiting.push(Flow { weight: MEAN_WEIGHT, ..flow }, (peer, subject, message), 1);
        if let Some(unwanted) = is_replacing.then_some(&subject).or(oldest) {
            waiting.remove(flow.key, |(key, earlier, _)| (*key, earlier) == (peer, unwanted));
        }
        None
    }

    /// The next fetch to be served, if it is time for one.
    pub fn release(&mut self, now: Time, waited: Duration) -> Option<(PublicKey, Message)> {
        let asker = ASKERS.into_iter().find(|&asker| now >= self.due(now, waited, asker))?;
        let queue = &mut self.queues[asker as usize];
        let (flow, (peer, _, message)) = queue.waiting.pop()?;
        queue.waiting.charge(flow, MEAN_WEIGHT as usize);
        queue.released_at = now;
        Some((peer, message))
    }

    /// When [`Self::release`] next has something to give.
    pub fn deadline(&self, now: Time, waited: Duration) -> Time {
        ASKERS.into_iter().map(|asker| self.due(now, waited, asker)).fold(Time::NEVER, Time::min)
    }

    fn due(&self, now: Time, waited: Duration, asker: Asker) -> Time {
        let queue = &self.queues[asker as usize];
        if queue.waiting.is_empty() { Time::NEVER } else { queue.released_at + self.gap(now, waited, asker) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::member;

    const HONEST: PublicKey = PublicKey([99; 32]);
    const START: Time = Time(1_000_000);
    const STARVED: Duration = Duration::from_secs(1);

    fn page(from: u64) -> Message {
        Message::FetchEntries { from: Position(from), through: Position(from), under: Position(from) }
    }

    fn released(deferred: &mut DeferredFetches, now: Time, waited: Duration) -> Vec<PublicKey> {
        std::iter::from_fn(|| deferred.release(now, waited)).map(|(peer, _)| peer).collect()
    }

    #[test]
    fn a_few_fetches_of_each_peer_wait_and_only_while_processors_are_short() {
        let mut deferred = DeferredFetches::default();
        let mut waits = |waited, from| {
            deferred.defer(START, waited, Asker::Observer, member(0), HONEST, page(from)).is_none()
        };
        assert!(!waits(SHORTAGE / 2, 1));
        assert!((0..100).all(|from| waits(STARVED, from)));
        assert_eq!(released(&mut deferred, START, Duration::ZERO).len(), PER_PEER);
    }

    #[test]
    fn a_seat_waits_only_while_the_log_grows_without_it() {
        let mut deferred = DeferredFetches::default();
        deferred.observe(START, Position(1));
        (0..5)
            .for_each(|from| _ = deferred.defer(START, STARVED, Asker::Seat, member(0), HONEST, page(from)));
        assert_eq!(released(&mut deferred, START, STARVED).len(), 1);
        deferred.observe(START + STALL, Position(1));
        assert_eq!(released(&mut deferred, START + STALL, STARVED).len(), 4);
        assert!(deferred.defer(START + STALL, STARVED, Asker::Seat, member(0), HONEST, page(1)).is_some());
    }

    #[test]
    fn a_member_that_keeps_repeating_one_fetch_has_its_turn_beside_members_with_nine_keys() {
        let (mut deferred, mut now, mut peers) = (DeferredFetches::default(), START, Vec::new());
        while now < START + 40 * LONGEST_GAP {
            for (key, from) in (0..27).flat_map(|key| (0..4).map(move |from| (key, from))) {
                deferred.defer(
                    now,
                    STARVED,
                    Asker::Observer,
                    member(key / 9),
                    PublicKey([key; 32]),
                    page(from),
                );
            }
            deferred.defer(now, STARVED, Asker::Observer, member(3), HONEST, page(1));
            peers.extend(released(&mut deferred, now, STARVED));
            now = now + LONGEST_GAP / 4;
        }
        assert_eq!((peers.len(), peers.iter().filter(|peer| **peer == HONEST).count()), (40, 10));
    }
}
