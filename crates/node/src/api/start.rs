//! Whether a node that has just started may go by the credentials that it knows.
//!
//! Its home may be a snapshot from before a revocation, so it shows no payment until it has caught up. But it must also serve its
//! receipts with no quorum, when it cannot catch up. So the wait also ends once it has long learnt nothing from anyone.

use std::time::{Duration, Instant};

use epochal_protocol::Position;
use epochal_replica::{Role, Status};

/// Several times what it takes to reach a peer that is up, and to hear how far the log has got.
const SILENCE: Duration = Duration::from_secs(5);

pub(super) enum Start {
    /// With the node's position, and when it was last seen to be catching up.
    Behind(Position, Instant),
    CaughtUp,
}

impl Start {
    pub fn new(now: Instant) -> Self {
        Self::Behind(Position(0), now)
    }

    /// Takes in a status, after which the credentials were read, and says whether callers must still wait.
    pub fn must_wait(&mut self, status: &Status, now: Instant) -> bool {
        if status.serving {
            *self = Self::CaughtUp;
        }
        let Self::Behind(position, since) = self else { return false };
        let has_peer =
            status.committee.iter().any(|seat| seat.connected && Some(seat.member) != status.member);
        if *position != status.position
            || (has_peer && matches!(status.role, Role::Replaying | Role::StateSync))
        {
            (*position, *since) = (status.position, now);
        }
        now - *since < SILENCE
    }
}
