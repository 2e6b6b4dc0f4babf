//! The values that a command fills in itself, and that its rerun would find changed.

use std::time::Duration;

use epochal_client::reference_of;
use epochal_protocol::{Motion, Operation, Time};

const MICROS_PER_SECOND: u64 = 1_000_000;

/// Moves an expiry back by under a second, so that its microseconds are a hash of the duration that it was given as. The
/// request itself then tells a rerun from another order, even if it comes from the log.
pub fn stamped(expiry: Time, duration: Duration) -> Time {
    let hash = u128::from_le_bytes(reference_of(&duration.as_micros().to_string()).0) as u64;
    Time(expiry.0 - expiry.0.saturating_sub(hash % MICROS_PER_SECOND) % MICROS_PER_SECOND)
}

/// Under an idempotency key, the first run's value counts, as its deadline does.
#[derive(Clone, Copy)]
pub enum Unstated {
    /// A credential's expiry that was given as a duration, and is [`stamped`] with it.
    Expiry,
    /// The number of a motion to close, which is the epoch's unless it was given.
    Call,
}

impl Unstated {
    /// Whether the command that makes `again` now could have made `first` earlier.
    pub fn explains(self, first: &Operation, again: &Operation) -> bool {
        use Operation::{Approve, SetCredential};
        match (self, first, again) {
            (Self::Expiry, SetCredential { credential: first }, SetCredential { credential: again }) => {
                (first.key, first.role) == (again.key, again.role)
                    && first.expires.zip(again.expires).is_some_and(|(first, again)| {
                        first <= again && (again.0 - first.0).is_multiple_of(MICROS_PER_SECOND)
                    })
            }
            (
                Self::Call,
                Approve(Motion::EarlyClose { call: first }),
                Approve(Motion::EarlyClose { call: again }),
            ) => first <= again,
            _ => false,
        }
    }
}
