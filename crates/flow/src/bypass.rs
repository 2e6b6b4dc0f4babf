//! Lets items pass a fair queue while it has nothing to decide, as Linux does with an empty queueing discipline.
//!
//! Turns cost a search at every level of the queue. They matter only when some items must wait, and mostly none must.

use std::collections::VecDeque;

use crate::Queue;

/// Room for so many arrivals is kept after a burst.
const KEPT: usize = 2048;

/// A fair queue `Q`, which items enter only once there are more than can be served at once.
pub struct Bypass<Q: Queue> {
    /// Those that have not entered it, oldest first.
    arrivals: VecDeque<(Q::Path, Q::Item)>,
    queue: Q,
}

impl<Q: Queue> Default for Bypass<Q> {
    fn default() -> Self {
        Self { arrivals: VecDeque::new(), queue: Q::default() }
    }
}

impl<Q: Queue> Bypass<Q> {
    /// Adds an item.
    pub fn push(&mut self, path: Q::Path, item: Q::Item) {
        self.arrivals.push_back((path, item));
    }

    /// Adds an item that must take its place in the queue's own order, whatever waits.
    pub fn push_in_order(&mut self, path: Q::Path, item: Q::Item) {
        self.queue.push(path, item);
    }

    /// Takes the next item. The caller says whether it will now take `all` that waits. If not, flows take turns by `cost`.
    pub fn pop(&mut self, all: bool, cost: impl FnOnce(&Q::Item) -> usize) -> Option<Q::Item> {
        while !all && let Some((path, item)) = self.arrivals.pop_front() {
            self.queue.push(path, item);
        }
        if self.arrivals.len() <= 1 {
            self.arrivals.shrink_to(KEPT);
        }
        self.queue.pop(cost).map(|(item, _)| item).or_else(|| Some(self.arrivals.pop_front()?.1))
    }
}

impl<Q: Queue + std::fmt::Debug> std::fmt::Debug for Bypass<Q> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Bypass").field("arrivals", &self.arrivals.len()).field("queue", &self.queue).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FairLevel;

    #[test]
    fn items_keep_their_order_while_all_can_be_served_and_otherwise_flows_take_turns() {
        let served = |all| {
            let mut queue = Bypass::<FairLevel<char, VecDeque<char>>>::default();
            "aaab".chars().for_each(|flow| queue.push((flow, ()), flow));
            String::from_iter(std::iter::from_fn(|| queue.pop(all, |_| 100)))
        };
        assert_eq!([true, false].map(served), ["aaab", "abaa"]);
    }
}
