//! The requests that a node holds for its clients: how many, in what order they go to the leader, and how
//! many may be on their way at once.
//!
//! Under overload the queue must stay here, where it is checked once and its clients can be told to wait.
//! Sent on whole, it would be sent again to every new leader, and the network would do little else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Entry, Request, RequestId, Sender, Time, Verified};

use crate::{Ticket, limits};

/// Each request that a sender already has here puts its next this much further back in the queue.
const STEP_BACK: Duration = Duration::from_micros(50);
/// A queue whose front has waited this long is congested, and takes only from those who have little in it.
const CONGESTED: Duration = Duration::from_millis(1000);
/// Even then it keeps as many as it places in this many reviews, or it would drain before it took any more.
const REVIEWS_OF_BACKLOG: usize = 4;
/// A request that has been in no block for this long was lost on the way, or skipped.
const OVERDUE: Duration = Duration::from_millis(750);
/// A client that has waited this long is told to retry. Its request is still held.
const CLIENT_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Holding {
    held: BTreeMap<RequestId, Held>,
    /// Of those held or reserved for: how many each sender has, how many there are, and their bytes.
    shares: BTreeMap<Sender, usize>,
    count: usize,
    bytes: usize,
    queue: BTreeSet<(Time, RequestId)>,
    /// How many are with the leader.
    sent: usize,
    /// How many were placed since the last review, and between the two before.
    placed: [usize; 2],
}

#[derive(Debug)]
pub(crate) struct Held {
    request: Verified<Request>,
    waiters: Vec<(Ticket, Time)>,
    /// Its place in the queue.
    turn: Time,
    stage: Stage,
}

impl Held {
    /// Returns a waiter that had to make way, if any did.
    pub fn wait(&mut self, ticket: Ticket, now: Time) -> Option<Ticket> {
        self.waiters.push((ticket, now));
        (self.waiters.len() > limits::WAITERS).then(|| self.waiters.remove(0).0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Queued,
    Sent(Time),
    /// It has an entry in a block that is executed but not committed.
    Placed,
}

/// What a review found.
#[derive(Debug, Default)]
pub(crate) struct Review {
    pub impatient: Vec<Ticket>,
    pub overdue: Vec<Request>,
}

impl Holding {
    pub fn len(&self) -> usize {
        self.count
    }

    /// Makes room for a request, unless its sender has its share of a queue that is long or slow. A queue
    /// that is slow only because nothing commits will drain at once when something does.
    pub fn reserve(&mut self, request: &Request, now: Time) -> bool {
        let sender = request.id().sender;
        let share = self.shares.get(&sender).copied().unwrap_or(0);
        let halves = (2 * self.count / limits::HELD_REQUESTS).max(2 * self.bytes / limits::HELD_BYTES);
        let is_long = (1..=self.count / REVIEWS_OF_BACKLOG).contains(&self.placed[1]);
        let is_slow = is_long && self.queue.first().is_some_and(|(turn, _)| now - *turn >= CONGESTED);
        let fits = halves < 2 && ((halves == 0 && !is_slow) || 2 * share * self.shares.len() <= self.count);
        if fits {
            self.shares.insert(sender, share + 1);
            self.count += 1;
            self.bytes += request.bytes().len();
        }
        fits
    }

    pub fn release(&mut self, request: &Request) {
        let sender = request.id().sender;
        match self.shares.get_mut(&sender).expect("reserved") {
            1 => drop(self.shares.remove(&sender)),
            share => *share -= 1,
        }
        self.count -= 1;
        self.bytes -= request.bytes().len();
    }

    /// Holds a request that has room reserved. Returns a waiter that had to make way, if any did.
    pub fn insert(&mut self, request: Verified<Request>, ticket: Ticket, now: Time) -> Option<Ticket> {
        let id = request.id();
        if let Some(held) = self.held.get_mut(&id) {
            let ousted = held.wait(ticket, now);
            self.release(&request);
            return ousted;
        }
        let turn = now + STEP_BACK * self.shares[&id.sender] as u32;
        self.held.insert(id, Held { request, waiters: vec![(ticket, now)], turn, stage: Stage::Queued });
        self.queue.insert((turn, id));
        None
    }

    /// The same bytes again need neither room nor a check.
    pub fn same_as(&mut self, request: &Request) -> Option<&mut Held> {
        self.held.get_mut(&request.id()).filter(|held| *held.request == *request)
    }

    /// Lets a request go, and says who was waiting for it.
    pub fn remove(&mut self, id: RequestId) -> Vec<Ticket> {
        let Some(held) = self.held.remove(&id) else { return Vec::new() };
        self.leave(held.stage, held.turn, id);
        self.release(&held.request);
        held.waiters.into_iter().map(|(ticket, _)| ticket).collect()
    }

    pub fn placed(&mut self, entries: &[Entry]) {
        for (request, _) in entries.iter().filter_map(Entry::request) {
            self.placed[0] += usize::from(self.set_stage(request.id(), Stage::Placed));
        }
    }

    /// The block that held these entries was abandoned.
    pub fn displaced(&mut self, entries: &[Entry]) {
        entries.iter().filter_map(Entry::request).for_each(|(request, _)| self.requeue(request.id()));
    }

    pub fn requeue(&mut self, id: RequestId) {
        self.set_stage(id, Stage::Queued);
    }

    /// The leader that had some of them will make no more blocks.
    pub fn recall(&mut self) {
        let sent = self.held.iter().filter(|(_, held)| matches!(held.stage, Stage::Sent(_)));
        sent.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.requeue(id));
    }

    /// The next for the leader. Beyond `base`, as many may be on their way as have lately been placed,
    /// so the allowance doubles for as long as the leader keeps up.
    pub fn send_next(&mut self, base: usize, now: Time) -> Option<Request> {
        let &(_, id) =
            self.queue.first().filter(|_| self.sent < base + self.placed[0].max(self.placed[1]))?;
        self.set_stage(id, Stage::Sent(now));
        Some(Request::clone(&self.held[&id].request))
    }

    /// With `all`, every request counts as overdue.
    pub fn review(&mut self, now: Time, all: bool) -> Review {
        self.placed = [0, self.placed[0]];
        let mut review = Review::default();
        for held in self.held.values_mut() {
            let waited = held.waiters.extract_if(.., |(_, since)| now - *since >= CLIENT_PATIENCE);
            review.impatient.extend(waited.map(|(ticket, _)| ticket));
            if matches!(held.stage, Stage::Sent(at) if now - at >= OVERDUE)
                || (all && held.stage != Stage::Placed)
            {
                review.overdue.push(Request::clone(&held.request));
            }
        }
        review
    }

    /// Whether the request is held.
    fn set_stage(&mut self, id: RequestId, stage: Stage) -> bool {
        let Some(held) = self.held.get_mut(&id) else { return false };
        let (before, turn) = (std::mem::replace(&mut held.stage, stage), held.turn);
        self.leave(before, turn, id);
        match stage {
            Stage::Queued => _ = self.queue.insert((turn, id)),
            Stage::Sent(_) => self.sent += 1,
            Stage::Placed => {}
        }
        true
    }

    fn leave(&mut self, stage: Stage, turn: Time, id: RequestId) {
        match stage {
            Stage::Queued => _ = self.queue.remove(&(turn, id)),
            Stage::Sent(_) => self.sent -= 1,
            Stage::Placed => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{
        ClientId, Content, Entropy, Epoch, NetworkId, Operation, Outcome, Position, SecretKey, Sequence,
    };
    use rand::SeedableRng;

    use super::*;

    fn offer(holding: &mut Holding, client: u32, sequence: u64, now: Time) -> bool {
        let id = RequestId { sender: Sender::Client(ClientId(client)), sequence: Sequence(sequence) };
        let request =
            Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), id, &Operation::Void).unwrap();
        let fits = holding.reserve(&request, now);
        if fits {
            let checked =
                Request::verify_each(vec![request], NetworkId::ZERO, &mut Entropy::seed_from_u64(0));
            holding.insert(checked.into_iter().flatten().next().unwrap(), Ticket(sequence), now);
        }
        fits
    }

    fn send_all(holding: &mut Holding, base: usize) -> Vec<Entry> {
        let entry = |request| Entry {
            position: Position(1),
            epoch: Epoch(1),
            time: Time(0),
            content: Content::Request { request, outcome: Outcome::Done },
        };
        std::iter::from_fn(|| holding.send_next(base, Time(0))).map(entry).collect()
    }

    #[test]
    fn what_may_be_on_its_way_doubles_while_the_leader_keeps_up() {
        let mut holding = Holding::default();
        (0..100).for_each(|sequence| assert!(offer(&mut holding, 0, sequence, Time(0))));
        for expected in [4, 8, 16, 32] {
            let sent = send_all(&mut holding, 4);
            assert_eq!(sent.len(), expected);
            holding.placed(&sent);
        }
    }

    #[test]
    fn a_new_leader_gets_only_what_is_in_no_block() {
        let mut holding = Holding::default();
        (0..3).for_each(|sequence| assert!(offer(&mut holding, 0, sequence, Time(0))));
        let sent = send_all(&mut holding, 10);
        holding.placed(&sent[..2]);
        holding.displaced(&sent[1..2]);
        holding.recall();
        assert_eq!(send_all(&mut holding, 10), sent[1..]);
    }

    #[test]
    fn a_congested_queue_takes_more_before_it_has_drained() {
        let mut holding = Holding::default();
        (0..100).for_each(|sequence| assert!(offer(&mut holding, 0, sequence, Time(0))));
        let later = Time(0) + 2 * CONGESTED;
        let mut settle = |count| {
            holding.placed = [0, 0];
            let sent = send_all(&mut holding, count);
            holding.placed(&sent);
            sent.iter().for_each(|entry| drop(holding.remove(entry.request().unwrap().0.id())));
            holding.review(later, false);
            offer(&mut holding, 0, 100, later)
        };
        assert_eq!([settle(15), settle(15), settle(15)], [false, false, true]);
    }

    #[test]
    fn a_flood_neither_shuts_another_client_out_nor_stands_in_front_of_it() {
        let mut holding = Holding::default();
        (0..100).for_each(|sequence| assert!(offer(&mut holding, 0, sequence, Time(0))));
        assert!(offer(&mut holding, 1, 0, Time(0)));
        let sent = send_all(&mut holding, 2);
        assert_eq!(sent[1].request().unwrap().0.id().sender, Sender::Client(ClientId(1)));

        holding.placed(&sent);
        let later = Time(0) + 2 * CONGESTED;
        holding.review(later, false);
        assert!(!offer(&mut holding, 0, 100, later));
        assert!(offer(&mut holding, 1, 1, later) && offer(&mut holding, 2, 0, later));
    }
}
