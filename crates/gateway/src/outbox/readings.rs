//! What a gateway has seen of the ledger, and what it has read of other stores' claims and probes.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{KeyTag, Position};
use foldhash::HashMap;
use parking_lot::Mutex;

/// What a gateway knew of the ledger at some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sight {
    /// The log had come this far.
    pub position: Position,
    /// By then, the client's floor was no lower than this.
    pub floor: u64,
    /// Here it was no higher.
    pub floor_read_at: Position,
}

/// What has been read. The checks that overlap in time share it, and it goes with the last of them.
#[derive(Default)]
pub struct Denials(Mutex<Weak<Readings>>);

#[derive(Default)]
pub struct Readings {
    pub claims: tokio::sync::Mutex<Claimed>,
    pub log: tokio::sync::Mutex<Probed>,
}

#[derive(Default)]
pub struct Claimed {
    /// Whether another store has claimed a block, for those whose claims are decided.
    pub is_foreign: BTreeMap<u64, bool>,
    /// From this block on, that lacks no claim up to this position.
    pub whole: Option<(u64, Position)>,
}

#[derive(Default)]
pub struct Probed {
    /// The runs of positions that have been read: the last of each, by its first.
    read: BTreeMap<Position, Position>,
    /// The last probe of each key by another store.
    pub last: HashMap<KeyTag, Position>,
}

impl Probed {
    /// The first position from this one on that has not been read.
    pub fn first_unread(&self, mut from: Position) -> Position {
        while let Some((_, last)) = self.read.range(..=from).next_back().filter(|(_, last)| **last >= from) {
            from = last.next();
        }
        from
    }

    /// Takes note of a run that begins at an unread position.
    pub fn on_read(&mut self, first: Position, last: Position) {
        let before = self.read.range(..first).next_back().filter(|(_, last)| last.next() == first);
        let first = before.map_or(first, |(&first, _)| first);
        let covered = self.read.extract_if(first..=last, |_, _| true).map(|(_, last)| last);
        let last = covered.fold(last, Position::max);
        self.read.insert(first, last);
    }
}

impl Denials {
    pub fn readings(&self) -> Arc<Readings> {
        let mut shared = self.0.lock();
        let readings = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&readings);
        readings
    }
}

#[test]
fn runs_that_touch_or_overlap_are_read_once_and_no_gap_between_them_is_passed() {
    let mut probed = Probed::default();
    for (first, last) in [(10, 19), (20, 24), (40, 49), (30, 45), (2, 3)] {
        probed.on_read(Position(first), Position(last));
    }
    let unread = [1, 2, 4, 10, 24, 25, 30, 41, 47].map(|from| probed.first_unread(Position(from)).0);
    assert_eq!((unread, probed.read.len()), ([1, 4, 4, 25, 25, 25, 50, 50, 50], 3));
}
