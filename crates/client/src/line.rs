//! The calls that wait for a place in a busy validator's stream.
//!
//! An overload leaves far more of them than any window holds. They have no attempt under way and keep no watch on
//! the validator, so they cost next to nothing. Those ahead keep watch for them: each that ends or goes elsewhere
//! calls the next, which chooses a validator afresh.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};

#[derive(Default)]
pub struct Line {
    /// By age, the oldest first.
    waiting: BTreeMap<u64, Waker>,
    /// Those that have been called, and have not yet come forward.
    called: usize,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.called == 0
    }

    pub fn join(&mut self, age: u64) {
        self.waiting.insert(age, Waker::noop().clone());
    }

    /// Calls the oldest, until `room` are on their way.
    pub fn call(&mut self, room: usize) {
        while self.called < room
            && let Some((_, waker)) = self.waiting.pop_first()
        {
            self.called += 1;
            waker.wake();
        }
    }

    pub fn poll_called(&mut self, age: u64, context: &Context) -> Poll<()> {
        let Some(waker) = self.waiting.get_mut(&age) else { return Poll::Ready(()) };
        waker.clone_from(context.waker());
        Poll::Pending
    }

    /// For each that has joined, whether or not it was called.
    pub fn leave(&mut self, age: u64) {
        if self.waiting.remove(&age).is_none() {
            self.called -= 1;
        }
    }
}

#[test]
fn the_oldest_are_called_first_and_one_that_leaves_uncalled_takes_no_turn() {
    let (mut line, context) = (Line::default(), Context::from_waker(Waker::noop()));
    [3, 1, 4, 2].into_iter().for_each(|age| line.join(age));
    line.leave(1);
    line.call(2);
    assert_eq!([2, 3, 4].map(|age| line.poll_called(age, &context).is_ready()), [true, true, false]);
    [2, 3, 4].into_iter().for_each(|age| line.leave(age));
    assert!(line.is_empty());
}
