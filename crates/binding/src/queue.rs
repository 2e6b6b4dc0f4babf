//! What a core has to say, until its host takes it.
//!
//! It has no bound of its own: each item answers something that the host has sent, and still holds.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::Failure;
use crate::messages::Out;

/// The bell's socket holds one byte exactly while the queue is not empty.
pub struct Queue {
    state: Mutex<State>,
    filled: Condvar,
    bell: UnixStream,
    ear: UnixStream,
}

#[derive(Default)]
struct State {
    waiting: Vec<Out>,
    has_ended: bool,
}

impl Queue {
    pub fn new() -> io::Result<Self> {
        let (bell, ear) = UnixStream::pair()?;
        bell.set_nonblocking(true)?;
        ear.set_nonblocking(true)?;
        Ok(Self { state: Mutex::default(), filled: Condvar::new(), bell, ear })
    }

    pub fn ear(&self) -> RawFd {
        self.ear.as_raw_fd()
    }

    /// Whatever comes after the end is dropped, since a client that has panicked is not to be believed.
    pub fn push(&self, items: impl IntoIterator<Item = Out>) {
        let mut state = self.lock();
        if state.has_ended {
            return;
        }
        let was_empty = state.waiting.is_empty();
        state.waiting.extend(items);
        state.has_ended = matches!(state.waiting.last(), Some(Out::Ended { .. }));
        if was_empty && !state.waiting.is_empty() {
            _ = (&self.bell).write_all(&[0]);
            self.filled.notify_all();
        }
    }

    pub fn end(&self, failure: Failure) {
        self.push([Out::Ended { failure }]);
    }

    pub fn take(&self, wait: Duration) -> Vec<Out> {
        let is_empty = |state: &mut State| state.waiting.is_empty() && !state.has_ended;
        let waited = self.filled.wait_timeout_while(self.lock(), wait, is_empty);
        let (mut state, _) = waited.unwrap_or_else(PoisonError::into_inner);
        if !state.waiting.is_empty() {
            _ = (&self.ear).read_exact(&mut [0]);
        }
        std::mem::take(&mut state.waiting)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
