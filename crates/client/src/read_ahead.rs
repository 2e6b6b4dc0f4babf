//! Lets a node make a reader's next page while the reader verifies the last.
//!
//! A page that was read ahead is verified like any other when its turn comes. So only time rests on where a node says that
//! the next page begins.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::Instant;

use crate::limits;
use crate::policy::Validator;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;

/// The one page that has been asked for before its reader wanted it. Dropping it cancels that call.
pub struct ReadAhead<R>(Mutex<State<R>>);

enum State<R> {
    Idle,
    Asked {
        connection: Arc<Connection>,
        from: u64,
        at: Instant,
        answer: JoinSet<Option<R>>,
    },
    /// A page came to nothing. That is the rule for a client whose other calls keep raising the position that a page must
    /// reach, and the node should not make each of its pages twice.
    GivenUp,
}

impl<R: Send + 'static> ReadAhead<R> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(State::Idle)))
    }

    /// Starts a call on this connection for the page that begins at `from`, and returns whether it has.
    pub fn start(
        &self,
        connection: Arc<Connection>,
        from: u64,
        call: impl Future<Output = Result<R, AttemptError>> + Send + 'static,
    ) -> bool {
        let mut state = self.0.lock();
        if matches!(*state, State::GivenUp) {
            return false;
        }
        let mut answer = JoinSet::new();
        answer.spawn(async { call.await.ok() });
        *state = State::Asked { connection, from, at: Instant::now(), answer };
        true
    }

    /// That page, if it was lately asked of the same endpoint and still `serves`. Otherwise it makes the call.
    pub async fn take_or(
        &self,
        connection: &Connection,
        from: u64,
        serves: impl Fn(&R) -> bool,
        call: impl Future<Output = Result<R, AttemptError>>,
    ) -> Result<R, AttemptError> {
        if let Some(mut answer) = self.take(connection, from) {
            match answer.join_next().await {
                Some(Ok(Some(page))) if serves(&page) => return Ok(page),
                _ => *self.0.lock() = State::GivenUp,
            }
        }
        call.await
    }

    fn take(&self, wanted_of: &Connection, wanted_from: u64) -> Option<JoinSet<Option<R>>> {
        let state = &mut *self.0.lock();
        let State::Asked { connection, from, at, answer } = state else { return None };
        if !connection.endpoint.is(&wanted_of.endpoint) || *from != wanted_from {
            return None;
        }
        let answer = (at.elapsed() < limits::READ_AHEAD_LIFE).then(|| std::mem::take(answer));
        *state = if answer.is_some() { State::Idle } else { State::GivenUp };
        answer
    }
}

/// Does some work on a page. While the next is being read ahead it uses another thread, so that the runtime can fetch that.
pub async fn aside<T: Send + 'static>(
    reads_ahead: bool,
    work: impl FnOnce() -> Result<T, AttemptError> + Send + 'static,
) -> Result<T, AttemptError> {
    if !reads_ahead {
        return work();
    }
    spawn_blocking(work).await.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_runtime_has_ended) => Err(AttemptError::not_yet()),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::transport::access::{Access, Options};
    use crate::transport::endpoint::Endpoint;

    /// It is never used for a call.
    fn connection() -> Arc<Connection> {
        Arc::new(Connection::new(Arc::new(Endpoint::new(String::new())), &Access::new(Options::default())))
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_that_was_read_ahead_is_used_only_for_its_own_endpoint_and_place_and_while_it_is_fresh() {
        let (ours, other, at_once) = (connection(), connection(), Duration::ZERO);
        for (asked_of, from, later, serves, expected) in [
            (&ours, 5, at_once, true, "ahead"),
            (&other, 5, at_once, true, "anew"),
            (&ours, 6, at_once, true, "anew"),
            (&ours, 5, limits::READ_AHEAD_LIFE, true, "anew"),
            (&ours, 5, at_once, false, "anew"),
        ] {
            let ahead = ReadAhead::new();
            ahead.start(ours.clone(), 5, async { Ok("ahead") });
            tokio::time::sleep(later).await;
            assert_eq!(
                ahead.take_or(asked_of, from, |_| serves, async { Ok("anew") }).await.unwrap(),
                expected
            );
        }
    }

    #[tokio::test]
    async fn a_reader_whose_page_came_to_nothing_asks_again_and_reads_ahead_no_more() {
        let (ours, ahead) = (connection(), ReadAhead::new());
        for answer in [Err(AttemptError::not_yet()), Ok("ahead")] {
            ahead.start(ours.clone(), 5, async { answer });
            assert_eq!(ahead.take_or(&ours, 5, |_| true, async { Ok("anew") }).await.unwrap(), "anew");
        }
    }
}
