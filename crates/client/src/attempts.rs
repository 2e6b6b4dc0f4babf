//! The attempts that one call has under way. There are a few at most, so each is polled in turn.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::time::Instant;

use crate::connection::Connection;
use crate::limits;

pub struct Attempt<F> {
    pub connection: Arc<Connection>,
    /// When this validator was first asked. Being told to ask again does not move it.
    pub since: Instant,
    pub answer: Pin<Box<F>>,
}

/// The earliest is first.
pub struct Attempts<F>(Vec<Attempt<F>>);

impl<F: Future> Attempts<F> {
    pub fn new() -> Self {
        Self(Vec::with_capacity(1))
    }

    pub fn all(&self) -> &[Attempt<F>] {
        &self.0
    }

    pub fn add(&mut self, attempt: Attempt<F>) {
        self.0.insert(self.0.partition_point(|other| other.since <= attempt.since), attempt);
    }

    /// Takes out one that has ended.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<(F::Output, Attempt<F>)> {
        for nth in 0..self.0.len() {
            if let Poll::Ready(output) = self.0[nth].answer.as_mut().poll(context) {
                return Poll::Ready((output, self.0.remove(nth)));
            }
        }
        Poll::Pending
    }

    /// Abandons one if there are too many for another. The earliest is kept for as long as an honest validator
    /// may take to say "retry", or a call could go from one to the next and never hear it.
    pub fn make_room(&mut self, now: Instant) -> Option<Attempt<F>> {
        let is_owed_an_answer = now < self.0.first()?.since + limits::LONGEST_SILENCE;
        (self.0.len() >= limits::MAX_ATTEMPTS).then(|| self.0.remove(is_owed_an_answer.into()))
    }
}
