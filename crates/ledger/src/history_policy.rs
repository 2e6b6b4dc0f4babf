//! What the governors have decided about old history: which public archives the network relies on, and which entries it
//! has given up.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Domain, Hash, Motion, Position};
use serde::{Deserialize, Serialize};

/// The public archives and the waived ranges, as the ledger records them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HistoryPolicy {
    /// In the order in which they were added.
    pub archives: Vec<NamedArchive>,
    /// How many archives have been dropped.
    pub dropped: u64,
    /// The positions that nobody need hold. They ascend, and no two ranges touch. One more may be empty, and waives only
    /// [checkpoints](Self::waives_checkpoints_before).
    pub waived: Vec<Range<Position>>,
}

/// A public archive that the ledger names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NamedArchive {
    /// The digest of the motion that names its location.
    pub id: Hash,
    /// The close through which a quorum has compared it with the log.
    pub checked: Position,
}

impl NamedArchive {
    /// The archive at this location, before anyone has compared it.
    pub fn at(location: &str) -> Self {
        let id = Domain::MOTION.digest(&Motion::AddArchive { location: location.to_owned() });
        Self { id, checked: Position(0) }
    }
}

impl HistoryPolicy {
    /// The archived position: how far a quorum has compared at least two of the archives that are still named.
    ///
    /// It rises only when all of them have been compared. One that was added since is behind the others.
    pub fn archived(&self) -> Position {
        let mut checked = Vec::from_iter(self.archives.iter().map(|archive| archive.checked));
        checked.sort_unstable();
        checked.into_iter().nth_back(1).unwrap_or_default()
    }

    /// How often an archive has been added or dropped.
    pub fn revision(&self) -> u64 {
        self.archives.len() as u64 + 2 * self.dropped
    }

    /// The archive at this location, if it is named.
    pub fn archive(&self, location: &str) -> Option<NamedArchive> {
        let id = NamedArchive::at(location).id;
        self.archives.iter().copied().find(|archive| archive.id == id)
    }

    /// Whether all of these positions are waived.
    pub fn waives(&self, range: &Range<Position>) -> bool {
        self.waived.iter().any(|waived| waived.start <= range.start && range.end <= waived.end)
    }

    /// Whether nobody need hold the checkpoints before one at this position. They are waived with all the entries up to it,
    /// or alone by an empty range after it.
    pub fn waives_checkpoints_before(&self, position: Position) -> bool {
        self.waived.iter().any(|it| (it.start == Position(1) || it.is_empty()) && position < it.end)
    }

    /// The waived ranges, were this one added. An empty one replaces the last such, and is merged with no other.
    pub(crate) fn waived_with(&self, mut range: Range<Position>) -> Vec<Range<Position>> {
        let mut all = Vec::new();
        for other in &self.waived {
            let is_apart = other.end < range.start || range.end < other.start;
            if other.is_empty() != range.is_empty() || (is_apart && !range.is_empty()) {
                all.push(other.clone());
            } else if !range.is_empty() {
                range = range.start.min(other.start)..range.end.max(other.end);
            }
        }
        all.insert(all.partition_point(|other| other.start < range.start), range);
        all
    }
}
