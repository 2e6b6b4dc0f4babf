//! Where the outcomes of calls wait for whoever made them.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

use crate::Error;

/// Outcomes, each with the index of its call among those that began together.
pub type Outcomes<A> = Vec<(usize, Result<A, Error>)>;

/// Collects the outcomes of calls that began together. One task waits on it, and is woken once for all that come meanwhile.
pub struct Inbox<A>(Mutex<(Outcomes<A>, Option<Waker>)>);

/// One caller's interest in one call.
pub struct Caller<A> {
    pub inbox: Arc<Inbox<A>>,
    pub index: usize,
}

/// Those who want a call's outcome. There is seldom more than one.
pub struct Callers<A> {
    first: Caller<A>,
    others: Vec<Caller<A>>,
}

impl<A> Default for Inbox<A> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<A> Inbox<A> {
    /// Takes all that has come, or has the task woken when something does.
    pub fn poll_take(&self, context: &mut Context) -> Poll<Outcomes<A>> {
        let (outcomes, waker) = &mut *self.0.lock();
        if outcomes.is_empty() {
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(std::mem::take(outcomes))
    }
}

impl<A> Caller<A> {
    pub fn tell(&self, outcome: Result<A, Error>) {
        let waker = {
            let (outcomes, waker) = &mut *self.inbox.0.lock();
            outcomes.push((self.index, outcome));
            waker.take()
        };
        waker.into_iter().for_each(Waker::wake);
    }

    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.inbox, &other.inbox) && self.index == other.index
    }
}

impl<A: Clone> Callers<A> {
    pub fn new(first: Caller<A>) -> Self {
        Self { first, others: Vec::new() }
    }

    pub fn join(&mut self, caller: Caller<A>) {
        self.others.push(caller);
    }

    /// Forgets one of them. Returns whether any other remains.
    pub fn leave(&mut self, caller: &Caller<A>) -> bool {
        if self.first.is(caller) {
            return self.others.pop().map(|next| self.first = next).is_some();
        }
        self.others.retain(|other| !other.is(caller));
        true
    }

    pub fn tell(self, outcome: Result<A, Error>) {
        self.others.iter().for_each(|caller| caller.tell(outcome.clone()));
        self.first.tell(outcome);
    }
}
