//! Leaves as long between a stream's messages as a busy validator asks, so that each carries more calls.
//!
//! As in Nagle's algorithm (RFC 896), a call waits only while others are unanswered. So a caller that makes one call at a
//! time never does.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use epochal_api::MAX_GATHER_MS;
use tokio::time::{Instant, Sleep, sleep_until};

/// What a stream's responses have said.
#[derive(Default)]
pub struct Gathering {
    answered: AtomicUsize,
    millis: AtomicU32,
}

/// The wait before a stream's next message.
pub struct Pause {
    heard: Arc<Gathering>,
    sent: usize,
    last_sent: Instant,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Gathering {
    /// A response has answered so many calls. The validator may be lying, so its advice is capped.
    pub fn on_response(&self, answers: usize, gather_ms: u32) {
        self.answered.fetch_add(answers, Relaxed);
        self.millis.store(gather_ms.min(MAX_GATHER_MS), Relaxed);
    }
}

impl Pause {
    pub fn new(heard: Arc<Gathering>) -> Self {
        Self { heard, sent: 0, last_sent: Instant::now(), timer: None }
    }

    pub fn on_sent(&mut self, calls: usize) {
        (self.sent, self.last_sent, self.timer) = (self.sent + calls, Instant::now(), None);
    }

    /// Ready when the next message may go.
    pub fn poll(&mut self, context: &mut Context) -> Poll<()> {
        let until = self.last_sent + Duration::from_millis(self.heard.millis.load(Relaxed).into());
        if self.heard.answered.load(Relaxed) >= self.sent || until <= Instant::now() {
            return Poll::Ready(());
        }
        self.timer.get_or_insert_with(|| Box::pin(sleep_until(until))).as_mut().poll(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_message_waits_only_while_calls_are_unanswered_and_no_longer_than_the_cap() {
        for (answers, asked, expected) in [(1, 0, 0), (1, 10, 10), (2, 10, 0), (1, u32::MAX, MAX_GATHER_MS)] {
            let (mut pause, start) = (Pause::new(Arc::default()), Instant::now());
            pause.on_sent(2);
            pause.heard.on_response(answers, asked);
            std::future::poll_fn(|context| pause.poll(context)).await;
            assert_eq!(start.elapsed(), Duration::from_millis(expected.into()));
        }
    }
}
