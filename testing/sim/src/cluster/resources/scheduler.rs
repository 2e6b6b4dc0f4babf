//! Round-robin sharing of a resource: cores among threads, a link among connections, a disk among lanes.
//!
//! Times here are spans since the run began, so that costs of less than a microsecond add up exactly.

use std::collections::VecDeque;
use std::time::Duration;

/// A resource with one or more identical units. It serves slices of work in the order that they are asked for.
#[derive(Debug)]
pub struct Server {
    /// When each unit will have served all that it has been given.
    free_at: Vec<Duration>,
    /// The longest slice. It bounds how long one queue can hold up another.
    quantum: Duration,
    /// All the time that it has given out.
    pub busy: Duration,
}

impl Server {
    pub fn new(units: usize, quantum: Duration) -> Self {
        Self { free_at: vec![Duration::ZERO; units], quantum, busy: Duration::ZERO }
    }

    /// Takes the first unit to be free, and returns when the slice begins.
    fn reserve(&mut self, now: Duration, slice: Duration) -> Duration {
        let unit = self.free_at.iter_mut().min().expect("a server has a unit");
        let start = now.max(*unit);
        *unit = start + slice;
        self.busy += slice;
        start
    }

    /// Counts work as done in the idle time before `now`, as far as it fits, and returns what is left of it.
    pub fn backdate(&mut self, now: Duration, work: Duration) -> Duration {
        let unit = self.free_at.iter_mut().min().expect("a server has a unit");
        let done = work.min(now.saturating_sub(*unit));
        *unit = now.max(*unit);
        self.busy += done;
        work - done
    }
}

/// Items that must be served one after another, as those of one thread or one connection are.
///
/// A queue has at most one slice with its server, so the queues that have work take turns.
#[derive(Debug)]
pub struct Queue<T> {
    /// Each with the work that is left of it.
    items: VecDeque<(Duration, T)>,
    /// When its latest slice ends.
    busy_until: Duration,
    /// Whether its owner has been told when to resume it.
    is_suspended: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), busy_until: Duration::ZERO, is_suspended: false }
    }
}

impl<T> Queue<T> {
    pub fn push(&mut self, work: Duration, item: T) {
        self.items.push_back((work, item));
    }

    /// Puts an item ahead of all those at the back that it `passes`, even one that is partly served.
    pub fn push_past(&mut self, work: Duration, item: T, passes: impl Fn(&T) -> bool) {
        let passed = self.items.iter().rev().take_while(|(_, queued)| passes(queued)).count();
        self.items.insert(self.items.len() - passed, (work, item));
    }

    /// For how long it has had nothing to do.
    pub fn idle_for(&self, now: Duration) -> Duration {
        if self.items.is_empty() { now.saturating_sub(self.busy_until) } else { Duration::ZERO }
    }

    /// Must be called at the time that [`Self::serve`] returned, before it is served again.
    pub fn resume(&mut self) {
        self.is_suspended = false;
    }

    /// Takes a slice unless it has one, and tells `finished` of each item that the slice will finish, and when.
    /// Returns when to resume it, if work is left.
    pub fn serve(
        &mut self,
        now: Duration,
        server: &mut Server,
        mut finished: impl FnMut(Duration, T),
    ) -> Option<Duration> {
        if self.is_suspended || self.items.is_empty() {
            return None;
        }
        if now >= self.busy_until {
            let mut slice = Duration::ZERO;
            for (work, _) in &self.items {
                slice = server.quantum.min(slice + *work);
                if slice == server.quantum {
                    break;
                }
            }
            let mut at = server.reserve(now, slice);
            self.busy_until = at + slice;
            while let Some((work, item)) = self.items.pop_front_if(|(work, _)| at + *work <= self.busy_until)
            {
                at += work;
                finished(at, item);
            }
            if let Some((work, _)) = self.items.front_mut() {
                *work -= self.busy_until - at;
            }
        }
        self.is_suspended = !self.items.is_empty();
        self.is_suspended.then_some(self.busy_until)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// When each item ends, in ms, if every queue is given its items at the start.
    fn finishing_times(units: usize, work_ms: &[&[u32]]) -> Vec<Vec<u128>> {
        let mut server = Server::new(units, MS);
        let mut queues: Vec<_> = work_ms.iter().map(|_| Queue::default()).collect();
        let mut ends = vec![Vec::new(); queues.len()];
        for (queue, items) in queues.iter_mut().zip(work_ms) {
            items.iter().for_each(|&work| queue.push(work * MS, ()));
        }
        let mut due: BTreeSet<_> = (0..queues.len()).map(|nth| (Duration::ZERO, nth)).collect();
        while let Some((now, nth)) = due.pop_first() {
            queues[nth].resume();
            let again = queues[nth].serve(now, &mut server, |at, ()| ends[nth].push(at.as_millis()));
            due.extend(again.map(|at| (at, nth)));
        }
        assert_eq!(server.busy, work_ms.concat().iter().sum::<u32>() * MS);
        ends
    }

    #[test]
    fn a_short_item_waits_one_quantum_for_a_long_one_of_another_queue() {
        assert_eq!(finishing_times(1, &[&[100], &[1]]), [[101], [2]]);
    }

    #[test]
    fn one_queue_cannot_use_two_units_but_two_queues_can() {
        assert_eq!(finishing_times(2, &[&[5, 5]]), [[5, 10]]);
        assert_eq!(finishing_times(2, &[&[5], &[5]]), [[5], [5]]);
    }

    #[test]
    fn idle_time_is_used_only_once() {
        let mut server = Server::new(1, MS);
        assert_eq!(server.backdate(10 * MS, 4 * MS), Duration::ZERO);
        assert_eq!(server.backdate(10 * MS, 4 * MS), 4 * MS);
    }
}
