//! Fair queues within fair queues, as in Floyd and Jacobson, "Link-sharing and Resource Management Models for Packet
//! Networks", 1995. A flow that splits into many gains nothing against the flows beside it.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::hash::Hash;

use foldhash::fast::FixedState;

/// What each flow may be served in one turn, in the caller's units of cost.
const QUANTUM: i64 = 8;
/// Emptied queues that a level keeps for its next flows, so that a short flow allocates nothing.
const SPARES: usize = 1024;

/// A level of the hierarchy. None bounds its memory: that is for whoever pushes, by credit.
pub trait Queue: Default {
    /// The keys that lead from this level to a leaf.
    type Path;
    /// What is queued.
    type Item;

    /// Adds an item.
    fn push(&mut self, path: Self::Path, item: Self::Item);
    /// Takes the next item, and charges its cost to every flow on its path. Returns both.
    fn pop(&mut self, cost: impl FnOnce(&Self::Item) -> usize) -> Option<(Self::Item, usize)>;
    /// Whether nothing waits.
    fn is_empty(&self) -> bool;
    /// Makes an empty queue as good as new. It keeps memory for about `room` items or flows.
    fn recycle(&mut self, room: usize);
}

/// A leaf that is first in, first out.
impl<T> Queue for VecDeque<T> {
    type Path = ();
    type Item = T;

    fn push(&mut self, (): (), item: T) {
        self.push_back(item);
    }

    fn pop(&mut self, cost: impl FnOnce(&T) -> usize) -> Option<(T, usize)> {
        let item = self.pop_front()?;
        let cost = cost(&item);
        Some((item, cost))
    }

    fn is_empty(&self) -> bool {
        VecDeque::is_empty(self)
    }

    fn recycle(&mut self, room: usize) {
        self.shrink_to(room);
    }
}

/// A leaf that gives its least item first.
impl<T: Ord> Queue for BinaryHeap<Reverse<T>> {
    type Path = ();
    type Item = T;

    fn push(&mut self, (): (), item: T) {
        BinaryHeap::push(self, Reverse(item));
    }

    fn pop(&mut self, cost: impl FnOnce(&T) -> usize) -> Option<(T, usize)> {
        let Reverse(item) = BinaryHeap::pop(self)?;
        let cost = cost(&item);
        Some((item, cost))
    }

    fn is_empty(&self) -> bool {
        BinaryHeap::is_empty(self)
    }

    fn recycle(&mut self, room: usize) {
        self.shrink_to(room);
    }
}

/// A queue `Q` for each key `K`, served with equal weights by deficit round robin. As in the [`Scheduler`](crate::Scheduler),
/// a flow is charged after it is served, and keeps its debt when it goes idle.
///
/// Every call of every client passes through several of these, so flows wait in a ring, in the order of their arrival, and
/// serving one takes no search. Keys must be numbers that are given out in order, and not ones that a stranger can choose.
#[derive(Debug)]
pub struct FairLevel<K, Q> {
    /// The flows that have work or debt, as places in `flows`. It is the first one's turn.
    ring: VecDeque<usize>,
    places: HashMap<K, usize, FixedState>,
    flows: Vec<Flow<K, Q>>,
    /// The places that are not in the ring.
    spare: Vec<usize>,
    items: usize,
}

#[derive(Debug)]
struct Flow<K, Q> {
    key: K,
    /// What is left of its present or next turn.
    credit: i64,
    queue: Q,
}

impl<K, Q> Default for FairLevel<K, Q> {
    fn default() -> Self {
        let (ring, places, flows, spare) = Default::default();
        Self { ring, places, flows, spare, items: 0 }
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> FairLevel<K, Q> {
    /// The first flow goes to the back with credit for another turn, or leaves if it has neither work nor debt.
    fn pass_turn(&mut self) {
        let place = self.ring.pop_front().expect("it is a flow's turn");
        let flow = &mut self.flows[place];
        if flow.credit < 0 || !flow.queue.is_empty() {
            flow.credit += QUANTUM;
            return self.ring.push_back(place);
        }
        self.retire(place);
        if self.ring.is_empty() && self.flows.len() > SPARES {
            *self = Self::default();
        }
    }

    /// The first places are the most used, so they keep the most memory.
    fn retire(&mut self, place: usize) {
        let flow = &mut self.flows[place];
        flow.queue.recycle((SPARES / (place + 1)).max(4));
        self.places.remove(&flow.key);
        self.spare.push(place);
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> Queue for FairLevel<K, Q> {
    type Path = (K, Q::Path);
    type Item = Q::Item;

    fn push(&mut self, (key, rest): Self::Path, item: Q::Item) {
        let place = match self.places.entry(key) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let place = self.spare.pop().unwrap_or(self.flows.len());
                match self.flows.get_mut(place) {
                    Some(flow) => (flow.key, flow.credit) = (key, QUANTUM),
                    None => self.flows.push(Flow { key, credit: QUANTUM, queue: Q::default() }),
                }
                self.ring.push_back(place);
                *new.insert(place)
            }
        };
        self.flows[place].queue.push(rest, item);
        self.items += 1;
    }

    fn pop(&mut self, cost: impl FnOnce(&Q::Item) -> usize) -> Option<(Q::Item, usize)> {
        self.items = self.items.checked_sub(1)?;
        let is_done = |flow: &Flow<K, Q>| flow.credit <= 0 || flow.queue.is_empty();
        while is_done(&self.flows[self.ring[0]]) {
            self.pass_turn();
        }
        let flow = &mut self.flows[self.ring[0]];
        let (item, cost) = flow.queue.pop(cost).expect("it is not empty");
        flow.credit = flow.credit.saturating_sub_unsigned(cost as u64);
        if is_done(flow) {
            self.pass_turn();
        }
        Some((item, cost))
    }

    fn is_empty(&self) -> bool {
        self.items == 0
    }

    fn recycle(&mut self, room: usize) {
        if self.flows.len() > room {
            *self = Self::default();
        }
        while let Some(place) = self.ring.pop_front() {
            self.retire(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_flow_gains_nothing_by_sending_dear_items_one_at_a_time() {
        let (mut queue, mut served) = (FairLevel::<usize, VecDeque<usize>>::default(), [0, 0]);
        (0..4000).for_each(|_| queue.push((0, ()), 0));
        queue.push((1, ()), 1);
        while served[0] < 4000 {
            let (flow, cost) = queue.pop(|&flow| [1, 100][flow]).unwrap();
            served[flow] += cost;
            if flow == 1 {
                queue.push((1, ()), 1);
            }
        }
        assert!((3900..=4100).contains(&served[1]), "{served:?}");
    }

    #[test]
    fn a_flow_gains_nothing_by_splitting_or_by_dearer_items() {
        let mut queue = FairLevel::<char, FairLevel<u32, VecDeque<(char, usize)>>>::default();
        for nth in 0..1000 {
            queue.push(('a', (0, ())), ('a', 1));
            queue.push(('b', (nth, ())), ('b', 1));
            queue.push(('c', (0, ())), ('c', 20));
        }
        let mut served = BTreeMap::<char, usize>::new();
        while served.values().sum::<usize>() < 2400 {
            let ((flow, _), cost) = queue.pop(|&(_, cost)| cost).unwrap();
            *served.entry(flow).or_default() += cost;
        }
        assert!(served.values().all(|cost| (780..=820).contains(cost)), "{served:?}");
    }
}
