//! Fair queues within fair queues, as in Floyd and Jacobson, "Link-sharing and Resource Management Models for Packet
//! Networks", 1995. A flow that splits into many gains nothing against the flows beside it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use crate::{Flow, Scheduler};

/// What each flow may be served in one turn, in the caller's units of cost.
const QUANTUM: u32 = 8;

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
}

/// A queue `Q` for each key `K`, served with equal weights by deficit round robin.
#[derive(Debug)]
pub struct FairLevel<K, Q> {
    scheduler: Scheduler<K>,
    /// None is empty.
    children: BTreeMap<K, Q>,
}

impl<K: Copy + Ord, Q> Default for FairLevel<K, Q> {
    fn default() -> Self {
        Self { scheduler: Scheduler::new(QUANTUM), children: BTreeMap::new() }
    }
}

impl<K: Copy + Ord, Q: Queue> Queue for FairLevel<K, Q> {
    type Path = (K, Q::Path);
    type Item = Q::Item;

    fn push(&mut self, (key, rest): Self::Path, item: Q::Item) {
        let child = self.children.entry(key).or_insert_with(|| {
            self.scheduler.activate(Flow { key, weight: 1 });
            Q::default()
        });
        child.push(rest, item);
    }

    fn pop(&mut self, cost: impl FnOnce(&Q::Item) -> usize) -> Option<(Q::Item, usize)> {
        let (flow, _) = self.scheduler.select()?;
        let child = self.children.get_mut(&flow.key).expect("an active flow has a queue");
        let (item, cost) = child.pop(cost).expect("no queue is empty");
        self.scheduler.charge(flow, cost);
        if child.is_empty() {
            self.children.remove(&flow.key);
            self.scheduler.deactivate(flow.key);
        }
        Some((item, cost))
    }

    fn is_empty(&self) -> bool {
        self.children.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
