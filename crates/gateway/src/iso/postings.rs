//! The postings of one payment, as far as they have been read.

use epochal_iso20022::{Posting, Reason, Transaction};
use epochal_protocol::Position;

use crate::events::{Cursor, Event};

/// What the payee's bank has said that it did with a settled payment. It may send any number of statuses, and each `PDNG` is judged
/// by the last posting before it. So each status is opened for this only once.
#[derive(Default)]
pub struct Postings {
    /// The last event that has been looked at.
    pub through: Option<Cursor>,
    /// Each posting with its position, in the order of the log.
    found: Vec<(Position, Posting)>,
    /// The reasons that came with the last.
    pub reasons: Vec<Reason>,
}

impl Postings {
    /// Counts the next event, and the true status that it carried, if any.
    pub fn add(&mut self, event: &Event, status: Option<Transaction>) {
        self.through = Some(event.cursor);
        if let Some((posting, status)) = status.and_then(|it| Some((it.posting()?, it))) {
            self.found.push((event.position, posting));
            self.reasons = status.reasons();
        }
    }

    /// The last one whose position is early enough.
    pub fn last(&self, is_early: impl Fn(Position) -> bool) -> Option<Posting> {
        let count = self.found.partition_point(|&(position, _)| is_early(position));
        self.found[..count].last().map(|&(_, posting)| posting)
    }
}
