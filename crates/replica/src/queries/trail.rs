//! What a node's pongs say of how far the log has got, so that they vouch for no reader who is far behind it.
//!
//! A short view says that by its number. A leader that stays could instead feed a reader old commits of the present view for a whole
//! term. So a pong also gives a position, and the [gate](super::gate) counts it only once the reader knows of that much.

use std::time::Duration;

use epochal_protocol::{Position, Time};

/// The committed position of one or two short terms ago. The latest would fail every reader whom commits reach a moment later.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    floor: Position,
    marked: Option<Position>,
    marked_at: Time,
}

impl Trail {
    /// A node that has just started has no earlier position, and must not vouch for everyone meanwhile.
    pub fn follow(&mut self, now: Time, committed: Position, term: Duration) {
        if now - self.marked_at >= term {
            *self = Self { floor: self.marked.unwrap_or(committed), marked: Some(committed), marked_at: now };
        }
    }

    pub fn floor(&self) -> Position {
        self.floor
    }
}
