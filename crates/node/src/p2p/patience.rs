//! How long a link may take to connect, to shake hands and to acknowledge, so that no round trip is too long for it.
//!
//! A connection attempt that times out may have met a long round trip, or a peer that is away. The first needs longer
//! attempts, and the second needs fresh ones, since the kernel repeats a SYN ever more seldom. So both run side by side.
//! The other limits follow the round trip that the attempt then measures.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::limits;

/// How long a slow connection counts for those that come in, in multiples of its round trip.
const MEMORY: u32 = 64;

/// The time in which a TCP connection was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct RoundTrip(pub Duration);

impl RoundTrip {
    /// The limit on a handshake, which takes two or three round trips.
    pub fn handshake(self) -> Duration {
        limits::HANDSHAKE.max(5 * self.0)
    }

    /// How long a link may bring no byte, not even a heartbeat.
    pub fn silence(self) -> Duration {
        3 * limits::LINK_HEARTBEAT + self.handshake()
    }

    /// When a quiet link is probed. It is dead after twice as long without an acknowledgement.
    pub fn keepalive(self) -> Duration {
        limits::PEER_KEEPALIVE.max(2 * self.0)
    }
}

/// The longest round trip that our own dials have lately met. Who is calling is not known before the handshake, so every
/// connection that comes in is allowed that.
#[derive(Default)]
pub struct Slowest(Mutex<Option<(RoundTrip, Instant)>>);

impl Slowest {
    pub fn note(&self, round_trip: RoundTrip) {
        if round_trip > self.get() {
            *self.0.lock() = Some((round_trip, Instant::now() + MEMORY * round_trip.0));
        }
    }

    pub fn get(&self) -> RoundTrip {
        let remembered = self.0.lock().filter(|(_, until)| Instant::now() < *until);
        remembered.map(|(round_trip, _)| round_trip).unwrap_or_default()
    }
}

/// The limit on the long attempt at one peer. It doubles whenever that times out.
#[derive(Debug)]
pub struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(limits::CONNECT)
    }
}

impl Patience {
    /// Makes one long `attempt`, and short ones beside it once it has lasted as long as those. Each is given its limit.
    pub async fn connect<T, F>(&mut self, attempt: impl Fn(Duration) -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let is_timeout = |result: &io::Result<T>| {
            result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut)
        };
        let short_attempts = async {
            let mut next = Instant::now() + limits::CONNECT;
            loop {
                sleep_until(next).await;
                next = Instant::now() + limits::CONNECT;
                let result = attempt(limits::CONNECT).await;
                if !is_timeout(&result) {
                    return result;
                }
            }
        };
        let result = tokio::select! {
            result = attempt(self.0) => result,
            result = short_attempts, if self.0 > limits::CONNECT => result,
        };
        self.0 = if is_timeout(&result) { self.0.saturating_mul(2) } else { limits::CONNECT };
        result
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    /// How long it takes to connect, if attempts that begin after `away` take a `round_trip`, and the others never end.
    async fn time_to_connect(away: Duration, round_trip: Duration) -> Duration {
        let (began, mut patience) = (Instant::now(), Patience::default());
        let attempt = |limit| async move {
            let takes = if began.elapsed() >= away { round_trip } else { 1000 * away };
            Ok(timeout(limit, sleep(takes)).await?)
        };
        while patience.connect(attempt).await.is_err() {
            assert!(began.elapsed() < away + 10 * round_trip + 10 * limits::CONNECT, "it never connects");
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn any_round_trip_connects_and_has_time_for_its_handshake() {
        for round_trip in [2100, 9000, 100_000].map(Duration::from_millis) {
            assert!(time_to_connect(Duration::ZERO, round_trip).await < 4 * round_trip);
            let slowest = Slowest::default();
            [round_trip, Duration::ZERO].into_iter().for_each(|took| slowest.note(RoundTrip(took)));
            assert!(slowest.get().handshake() > 4 * round_trip && slowest.get().keepalive() > round_trip);
            sleep(MEMORY * round_trip).await;
            assert_eq!(slowest.get().handshake(), limits::HANDSHAKE);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_was_away_for_an_hour_is_reached_as_soon_as_ever() {
        let hour = Duration::from_secs(3600);
        assert!(time_to_connect(hour, Duration::from_millis(1)).await <= hour + 2 * limits::CONNECT);
    }
}
