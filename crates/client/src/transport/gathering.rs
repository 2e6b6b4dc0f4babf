//! Gathers a stream's calls into messages, and leaves as long between those as a busy validator asks.
//!
//! As in Nagle's algorithm (RFC 896), a call waits only while others are unanswered. So a caller that makes one call at a
//! time never does. The task that writes is woken once for each message, when that may go.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use epochal_api::{GATHERED_CALLS, MAX_GATHER_MS};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};

/// The calls that wait for a stream's next message. The lane's credit bounds them.
pub struct Gathering<T>(Mutex<State<T>>);

struct State<T> {
    calls: VecDeque<T>,
    unanswered: usize,
    period: Duration,
    last_sent: Instant,
    is_closed: bool,
    /// The writer, while it waits.
    waker: Option<Waker>,
    /// It is made and dropped by the writer, since a caller's runtime may end sooner or later than the writer's.
    timer: Option<Pin<Box<Sleep>>>,
}

/// The end from which messages are taken.
pub struct Writer<T>(pub Arc<Gathering<T>>);

impl<T> Gathering<T> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            calls: VecDeque::new(),
            unanswered: 0,
            period: Duration::ZERO,
            last_sent: Instant::now(),
            is_closed: false,
            waker: None,
            timer: None,
        })))
    }

    pub fn push(&self, call: T) {
        let state = &mut *self.0.lock();
        state.calls.push_back(call);
        if state.unanswered == 0 || [1, GATHERED_CALLS].contains(&state.calls.len()) {
            state.wake_if_due();
        }
    }

    /// A response has answered so many calls. The validator may be lying, so its advice is capped.
    pub fn on_response(&self, answers: usize, gather_ms: u32) {
        let mut state = self.0.lock();
        state.unanswered = state.unanswered.saturating_sub(answers);
        state.period = Duration::from_millis(gather_ms.min(MAX_GATHER_MS).into());
    }

    /// Ends the messages. The calls that wait are not sent.
    pub fn close(&self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.wake_if_due();
    }
}

impl<T> State<T> {
    fn wake_if_due(&mut self) {
        match self.waker.take() {
            Some(waker) if self.is_due(&waker) => waker.wake(),
            waker => self.waker = waker,
        }
    }

    /// Whether the writer has anything to do now. If calls must wait, the timer will wake it.
    fn is_due(&mut self, waker: &Waker) -> bool {
        if self.is_closed || self.calls.is_empty() {
            return self.is_closed;
        }
        let until = self.last_sent + self.period;
        let may_wait = self.unanswered > 0 && self.calls.len() < GATHERED_CALLS && !self.period.is_zero();
        match &mut self.timer {
            Some(timer) if may_wait && Instant::now() < until => {
                timer.as_mut().reset(until);
                timer.as_mut().poll(&mut Context::from_waker(waker)).is_ready()
            }
            _ => true,
        }
    }
}

impl<T> Writer<T> {
    /// When the next message may go, has `make` take as many of the waiting calls as fit in it.
    pub fn poll_message<M>(
        &self,
        context: &mut Context,
        make: impl FnOnce(&mut VecDeque<T>) -> M,
    ) -> Poll<Option<M>> {
        let state = &mut *self.0.0.lock();
        state.timer.get_or_insert_with(|| Box::pin(sleep_until(state.last_sent)));
        if !state.is_due(context.waker()) {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        } else if state.is_closed {
            return Poll::Ready(None);
        }
        let waiting = state.calls.len();
        let message = make(&mut state.calls);
        (state.unanswered, state.last_sent) =
            (state.unanswered + waiting - state.calls.len(), Instant::now());
        if state.calls.is_empty() {
            state.calls.shrink_to(waiting.max(GATHERED_CALLS) * 2);
        }
        Poll::Ready(Some(message))
    }
}

impl<T> Drop for Writer<T> {
    fn drop(&mut self) {
        self.0.0.lock().timer = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn next_message(writer: &Writer<()>) -> Option<usize> {
        std::future::poll_fn(|context| writer.poll_message(context, |calls| calls.drain(..).count())).await
    }

    /// Two calls have been sent, and a response has come.
    async fn after_response(answers: usize, gather_ms: u32) -> Writer<()> {
        let writer = Writer(Gathering::new());
        (0..2).for_each(|_| writer.0.push(()));
        assert_eq!(next_message(&writer).await, Some(2));
        writer.0.on_response(answers, gather_ms);
        writer
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_waits_only_while_calls_are_unanswered_and_no_longer_than_the_cap() {
        for (answers, asked, expected) in [(1, 0, 0), (1, 10, 10), (2, 10, 0), (1, u32::MAX, MAX_GATHER_MS)] {
            let (writer, start) = (after_response(answers, asked).await, Instant::now());
            writer.0.push(());
            assert_eq!(next_message(&writer).await, Some(1));
            assert_eq!(start.elapsed(), Duration::from_millis(expected.into()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_writer_is_woken_when_the_period_ends_or_a_message_is_full_or_the_stream_closes() {
        for (calls, expected, millis) in
            [(3, Some(3), 10), (GATHERED_CALLS, Some(GATHERED_CALLS), 0), (3, None, 0)]
        {
            let (writer, start) = (after_response(1, 10).await, Instant::now());
            let gathering = writer.0.clone();
            let message = tokio::spawn(async move { next_message(&writer).await });
            for _ in 0..calls {
                tokio::task::yield_now().await;
                gathering.push(());
            }
            if expected.is_none() {
                gathering.close();
            }
            assert_eq!((message.await.unwrap(), start.elapsed().as_millis()), (expected, millis));
        }
    }
}
