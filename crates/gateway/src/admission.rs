//! Sheds load: a caller whose orders would only queue is told so at once.
//!
//! The rule is Little's law. A new call would wait as long as the caller's calls in progress take to finish, at the rate at which its
//! calls have lately finished. That holds whatever is short, be it processors, the store or the network. Each caller has its own
//! backlog, so one that floods the gateway has no other refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::response::Response;
use futures_util::TryStreamExt;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use crate::caller::Caller;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::timer::within;

/// The longest that a call is let in to wait.
const PATIENCE: Duration = Duration::from_secs(3);
/// A burst gets this long to show the rate at which it is served, since a healthy network may finish nothing sooner. So the calls of
/// an overload's first second are let in, and may wait longer than [`PATIENCE`].
const GRACE: Duration = Duration::from_secs(1);
/// A call weighs as much as its body has bytes, and no less than this.
const MIN_WEIGHT: u64 = 4 << 10;
/// No backlog is refused that has fewer calls, or less weight.
const SMALL_CALLS: usize = 4;
const SMALL_WEIGHT: u64 = 1024 * MIN_WEIGHT;
/// This bounds the memory, however fast calls finish.
const MAX_WEIGHT: u64 = 128 << 20;
/// A body is read before it is refused, since a caller that is still writing would not see the answer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// One caller's calls in progress.
struct Backlog {
    calls: usize,
    weight: u64,
    /// When it last was small.
    was_small: Instant,
    /// The weight that has finished, which decays by e in each [`PATIENCE`]. So it is about what finishes in that time.
    finished: f64,
    decayed: Instant,
}

impl Backlog {
    fn new(now: Instant) -> Self {
        Self { calls: 0, weight: 0, was_small: now, finished: 0.0, decayed: now }
    }

    fn decay(&mut self, now: Instant) {
        self.finished *= (-now.duration_since(self.decayed).div_duration_f64(PATIENCE)).exp();
        self.decayed = self.decayed.max(now);
    }

    fn admit(&mut self, weight: u64, now: Instant) -> bool {
        self.decay(now);
        if self.calls < SMALL_CALLS || self.weight < SMALL_WEIGHT {
            self.was_small = now;
        } else if self.weight + weight > MAX_WEIGHT
            || now >= self.was_small + GRACE && self.weight as f64 > self.finished
        {
            return false;
        }
        (self.calls, self.weight) = (self.calls + 1, self.weight + weight);
        true
    }

    fn finish(&mut self, weight: u64, now: Instant) {
        self.decay(now);
        (self.calls, self.weight) = (self.calls - 1, self.weight - weight);
        self.finished += weight as f64;
    }
}

/// A call's place in its backlog.
struct Ticket {
    backlog: Arc<Mutex<Backlog>>,
    weight: Mutex<u64>,
}

impl Ticket {
    fn add(&self, bytes: usize) {
        self.backlog.lock().weight += bytes as u64;
        *self.weight.lock() += bytes as u64;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.backlog.lock().finish(*self.weight.get_mut(), Instant::now());
    }
}

/// The backlogs, by their callers' ids.
#[derive(Default)]
pub struct Admission(RwLock<BTreeMap<String, Arc<Mutex<Backlog>>>>);

impl Admission {
    fn backlog_of(&self, caller: &Caller) -> Arc<Mutex<Backlog>> {
        let known = self.0.read().get(caller.id()).cloned();
        let idle = || Arc::new(Backlog::new(Instant::now()).into());
        known.unwrap_or_else(|| self.0.write().entry(caller.id().into()).or_insert_with(idle).clone())
    }

    /// Passes on a call that gives orders, or refuses it.
    pub async fn pass<F: Future<Output = Response>>(
        &self,
        gateway: &Gateway,
        caller: &Caller,
        request: Request,
        next: impl FnOnce(Request) -> F,
    ) -> Result<Response, Error> {
        let (parts, mut body) = request.into_parts();
        let (backlog, length) = (self.backlog_of(caller), body.size_hint().exact());
        let weight = length.unwrap_or(0).clamp(MIN_WEIGHT, MAX_WEIGHT / SMALL_CALLS as u64);
        if !backlog.lock().admit(weight, Instant::now()) {
            gateway.metrics().shed.inc();
            within(DRAIN_TIMEOUT, body.into_data_stream().try_for_each(async |_| Ok(()))).await;
            return Err(Error::Unavailable(format!(
                "overloaded: this call was not begun, since the caller `{}` has more in progress than can finish in {PATIENCE:?}",
                caller.name()
            )));
        }
        let ticket = Arc::new(Ticket { backlog, weight: weight.into() });
        if length.is_none() {
            let ticket = ticket.clone();
            body =
                Body::from_stream(body.into_data_stream().inspect_ok(move |chunk| ticket.add(chunk.len())));
        }
        Ok(next(Request::from_parts(parts, body)).await)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Calls that are offered and served each millisecond.
    const OVERLOADS: [(usize, usize); 3] = [(3, 2), (20, 2), (200, 50)];

    /// Offers so many calls each millisecond for a minute. Gives how many were refused, and the wait of each other, by when it came.
    fn run(
        offered: impl Fn(u32) -> usize,
        served: impl Fn(u32) -> usize,
    ) -> (usize, Vec<(Duration, Duration)>) {
        let start = Instant::now();
        let (mut backlog, mut queue) = (Backlog::new(start), VecDeque::new());
        let (mut refused, mut waits) = (0, Vec::new());
        for millis in 0..60_000 {
            let now = start + Duration::from_millis(millis.into());
            for _ in 0..offered(millis) {
                if backlog.admit(MIN_WEIGHT, now) { queue.push_back(now) } else { refused += 1 }
            }
            for came in queue.drain(..served(millis).min(queue.len())) {
                backlog.finish(MIN_WEIGHT, now);
                waits.push((came - start, now - came));
            }
            assert!(backlog.weight <= MAX_WEIGHT);
        }
        (refused, waits)
    }

    fn check_overloads_from(time: Duration) {
        for (offered, served) in OVERLOADS {
            let (refused, waits) = run(|_| offered, |_| served);
            let longest =
                waits.iter().filter(|(came, _)| *came >= time).map(|(_, wait)| *wait).max().unwrap();
            assert!(longest < PATIENCE + GRACE, "a call was let in to wait for {longest:?}");
            assert!(refused <= 60_000 * (offered - served), "{refused}");
        }
    }

    #[test]
    #[epochal_known_bug::known_bug("I904", fails_with = "a call was let in to wait for")]
    fn an_overload_is_refused_and_what_is_let_in_waits_only_for_seconds() {
        check_overloads_from(Duration::ZERO);
    }

    #[test]
    fn that_holds_once_the_grace_is_over() {
        // The grace begins when the backlog is no longer small.
        check_overloads_from(GRACE + GRACE / 10);
    }

    #[test]
    fn a_burst_and_a_short_stall_are_not_refused() {
        assert_eq!(run(|millis| if millis == 20_000 { 20_000 } else { 1 }, |_| 30).0, 0);
        assert_eq!(run(|_| 10, |millis| if (20_000..21_500).contains(&millis) { 0 } else { 15 }).0, 0);
    }
}
