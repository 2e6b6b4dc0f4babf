//! A first-in, first-out queue for each flow, served by deficit round robin, in bounded memory.
//!
//! When memory runs out, the flow that holds the most for its weight loses its newest item. That is longest queue
//! drop, from McKenney, "Stochastic Fairness Queueing", 1990. So one flow may use all the memory that is free, and
//! yet no flow that is within its weighted share ever loses anything.

use std::collections::{BTreeMap, VecDeque};

use crate::{Flow, Scheduler};

/// A weighted fair queue of items `T` from flows with keys `K`.
///
/// An item's size counts against memory while it waits. What it costs to serve is another matter, which the caller
/// reports with [`Self::charge`] once it is known.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    scheduler: Scheduler<K>,
    /// None is empty.
    queues: BTreeMap<K, Queue<T>>,
    size: usize,
    capacity: usize,
}

#[derive(Debug)]
struct Queue<T> {
    weight: u32,
    /// Those that were pushed ahead, and the others.
    lines: [VecDeque<(T, usize)>; 2],
    size: usize,
}

impl<T> Queue<T> {
    fn first_line(&mut self) -> &mut VecDeque<(T, usize)> {
        &mut self.lines[usize::from(self.lines[0].is_empty())]
    }

    fn last_line(&mut self) -> &mut VecDeque<(T, usize)> {
        &mut self.lines[usize::from(!self.lines[1].is_empty())]
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    /// `quantum` is as for [`Scheduler::new`]. The sizes of all waiting items add up to at most `capacity`.
    pub fn new(quantum: u32, capacity: usize) -> Self {
        Self { scheduler: Scheduler::new(quantum), queues: BTreeMap::new(), size: 0, capacity }
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// How many flows have something waiting.
    pub fn flows(&self) -> usize {
        self.queues.len()
    }

    /// Adds an item, and returns those that were dropped to make room, which may include this one.
    pub fn push(&mut self, flow: Flow<K>, item: T, size: usize) -> Vec<T> {
        self.push_or_pass(flow, item, size, false)
    }

    /// Like [`Self::push`], but an item that `passes` waits only behind those of its flow that also did.
    pub fn push_or_pass(&mut self, flow: Flow<K>, item: T, size: usize, passes: bool) -> Vec<T> {
        let empty = || Queue { weight: flow.weight, lines: Default::default(), size: 0 };
        let queue = self.queues.entry(flow.key).or_insert_with(empty);
        queue.weight = flow.weight;
        queue.lines[usize::from(!passes)].push_back((item, size));
        queue.size += size;
        self.size += size;
        self.scheduler.activate(flow);

        let mut dropped = Vec::new();
        while self.size > self.capacity {
            let load = |queue: &Queue<T>| ((queue.size as u128) << 32) / u128::from(queue.weight.max(1));
            let (&longest, _) =
                self.queues.iter().max_by_key(|(_, queue)| load(queue)).expect("over capacity");
            dropped.extend(self.take(longest, |queue| queue.last_line().pop_back()));
        }
        dropped
    }

    /// Takes the next item to serve. The caller must [`charge`](Self::charge) its flow for it.
    pub fn pop(&mut self) -> Option<(Flow<K>, T)> {
        let (flow, _) = self.scheduler.select()?;
        Some((
            flow,
            self.take(flow.key, |queue| queue.first_line().pop_front()).expect("an active flow has an item"),
        ))
    }

    /// The item that [`Self::pop`] would take, and what is left of its flow's turn. It lets a large item be served in
    /// parts, each of which is charged, and be popped before the last of them is.
    pub fn peek_mut(&mut self) -> Option<(Flow<K>, usize, &mut T)> {
        let (flow, turn) = self.scheduler.select()?;
        let front = self.queues.get_mut(&flow.key).and_then(|queue| queue.first_line().front_mut());
        Some((flow, turn, &mut front.expect("an active flow has an item").0))
    }

    /// Records what serving an item cost. It may be called late, and more than once for one item.
    pub fn charge(&mut self, flow: Flow<K>, cost: usize) {
        self.scheduler.charge(flow, cost);
    }

    /// The items of one flow, in the order in which they will be served.
    pub fn waiting(&self, key: K) -> impl Iterator<Item = &T> {
        self.queues.get(&key).into_iter().flat_map(|queue| queue.lines.iter().flatten()).map(|(item, _)| item)
    }

    /// Removes the oldest of a flow's items that is `unwanted`.
    pub fn remove(&mut self, key: K, unwanted: impl FnMut(&T) -> bool) -> Option<T> {
        let index = self.waiting(key).position(unwanted)?;
        self.take(key, |Queue { lines: [ahead, others], .. }| match index.checked_sub(ahead.len()) {
            Some(index) => others.remove(index),
            None => ahead.remove(index),
        })
    }

    /// Removes items from the front of every flow for as long as they are `stale`.
    pub fn expire(&mut self, stale: impl Fn(&T) -> bool) -> Vec<T> {
        let mut expired = Vec::new();
        for key in Vec::from_iter(self.queues.keys().copied()) {
            while let Some(item) =
                self.take(key, |queue| queue.first_line().pop_front_if(|(item, _)| stale(item)))
            {
                expired.push(item);
            }
        }
        expired
    }

    fn take(&mut self, key: K, pick: impl FnOnce(&mut Queue<T>) -> Option<(T, usize)>) -> Option<T> {
        let queue = self.queues.get_mut(&key)?;
        let (item, size) = pick(queue)?;
        queue.size -= size;
        self.size -= size;
        if queue.first_line().is_empty() {
            self.queues.remove(&key);
            self.scheduler.deactivate(key);
        }
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Flow<char> = Flow { key: 'a', weight: 1 };
    const B: Flow<char> = Flow { key: 'b', weight: 3 };

    fn drain(queue: &mut FairQueue<char, u32>) -> Vec<u32> {
        let mut served = Vec::new();
        while let Some((flow, item)) = queue.pop() {
            queue.charge(flow, 1);
            served.push(item);
        }
        assert!(queue.is_empty() && queue.size == 0);
        served
    }

    #[test]
    fn flows_alternate_by_weight_and_each_keeps_its_order() {
        let mut queue = FairQueue::new(1, 100);
        for item in 0..4 {
            queue.push(A, item, 1);
            queue.push(B, 10 + item, 1);
        }
        assert_eq!(drain(&mut queue), [0, 10, 11, 12, 1, 13, 2, 3]);
    }

    #[test]
    fn one_flow_may_fill_the_memory_until_another_claims_its_share() {
        let mut queue = FairQueue::new(1, 80);
        let mut offer = |flow| Vec::from_iter((0..10).flat_map(|item| queue.push(flow, item, 10)));
        assert_eq!(offer(A), [8, 9]);
        assert_eq!(offer(B), [7, 6, 5, 4, 3, 2, 6, 7, 8, 9]);
        assert_eq!([A, B].map(|flow| queue.waiting(flow.key).count()), [2, 6]);
    }

    #[test]
    fn items_that_pass_keep_their_order_and_are_dropped_last() {
        let mut queue = FairQueue::new(1, 4);
        let pushed = [(1, false), (10, true), (2, false), (11, true), (12, true)];
        let dropped = pushed.into_iter().flat_map(|(item, passes)| queue.push_or_pass(A, item, 1, passes));
        assert_eq!(Vec::from_iter(dropped), [2]);
        assert_eq!(drain(&mut queue), [10, 11, 12, 1]);
    }

    #[test]
    fn items_can_be_withdrawn_and_can_expire() {
        let mut queue = FairQueue::new(1, 100);
        for item in [1, 2, 7, 8] {
            queue.push(A, item, 1);
        }
        queue.push(B, 3, 1);
        assert_eq!(queue.remove(A.key, |&item| item > 5), Some(7));
        assert_eq!(queue.expire(|&item| item < 5), [1, 2, 3]);
        assert_eq!(drain(&mut queue), [8]);
    }
}
