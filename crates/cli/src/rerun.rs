//! The values that a command fills in itself, and that its rerun would find changed.

use epochal_protocol::{Motion, Operation};

/// Under an idempotency key, the first run's value counts, as its deadline does.
#[derive(Clone, Copy)]
pub enum Unstated {
    /// A credential's expiry that was given as a duration.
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
                    && first.expires.is_some()
                    && first.expires <= again.expires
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
