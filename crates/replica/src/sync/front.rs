//! Which member a server of history serves out of turn, so that it catches up and can then serve the others.
//!
//! With equal shares, each of many laggards gets less than the log grows by, and none ever catches up. So every second read goes
//! to the member that has least left to fetch. That is "shortest remaining processing time" (Schrage and Miller, 1966).
//!
//! A liar can claim for ever that it has nearly caught up. So a read at the front is only an advance on the member's equal share,
//! which the fair queue takes back. The advance is bounded by the least gap that the member has claimed, and to pass an honest
//! member a liar must claim less. After that it must earn its place in its ordinary turns, so any number of liars together have
//! under half of the front. Journal 2561 has the measurements.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use epochal_protocol::Position;

use crate::limits::PAGE_BYTES;
use crate::peers::{Flow, FlowKey};

/// An advance covers so many times the gap, since the log grows meanwhile, and a page costs more than its entries.
const GAPS: i64 = 4;
/// It also covers the last few replays, each of which is short.
const LEAST_ADVANCE: i64 = 8 * PAGE_BYTES as i64;
/// A member earns a byte at the front back with so many in its ordinary turns.
const EARNING: i64 = 4;
/// A replay asks for at least this many ranges at once.
const RECENT_REQUESTS: usize = 4;

/// The server's own log, by which a gap is measured.
#[derive(Clone, Copy, Debug)]
pub(super) struct Log {
    pub length: Position,
    /// The mean size of its latest entries.
    pub entry_bytes: u64,
}

impl Log {
    fn advance_from(self, from: Position) -> i64 {
        let gap = self.length.0.saturating_sub(from.0).saturating_mul(self.entry_bytes);
        i64::try_from(gap).unwrap_or(i64::MAX).saturating_mul(GAPS).saturating_add(LEAST_ADVANCE)
    }
}

/// How far each member that asks for entries says that it has got.
#[derive(Debug, Default)]
pub(super) struct Front(BTreeMap<FlowKey, Claim>);

#[derive(Debug)]
struct Claim {
    flow: Flow,
    /// The goal of its present replay, and where its latest requests towards that begin.
    under: Position,
    recent: VecDeque<Position>,
    /// The bytes that are left of its advance, which the last read may have overdrawn.
    left: i64,
    /// The bytes that it has had at the front, and has yet to earn back.
    owed: i64,
}

impl Claim {
    /// The earliest entry that it seems to lack. Its latest range says little: that is near the head as soon as a short replay
    /// begins, so each member that began one would take the front from those that had nearly finished theirs.
    fn position(&self) -> Position {
        self.recent.iter().copied().min().unwrap_or_default()
    }
}

impl Front {
    /// A member has asked for the entries `from` a position on, in a replay that ends `under` another.
    pub fn on_asked(&mut self, flow: Flow, (from, under): (Position, Position), log: Log) {
        let new = Claim { flow, under, recent: VecDeque::new(), left: i64::MAX, owed: 0 };
        let claim = self.0.entry(flow.key).or_insert(new);
        let is_same_replay = std::mem::replace(&mut claim.under, under) == under;
        claim.recent.truncate(if is_same_replay { RECENT_REQUESTS - 1 } else { 0 });
        claim.recent.push_front(from);
        claim.left = claim.left.min(log.advance_from(from));
    }

    /// The member that is furthest on, of those that are waiting and have some of their advance left. Of equals it is
    /// the one that began its replay first, so that all servers agree.
    pub fn first(&self, is_waiting: impl Fn(FlowKey) -> bool) -> Option<Flow> {
        let candidates = self.0.values().filter(|claim| claim.left > 0 && is_waiting(claim.flow.key));
        candidates.max_by_key(|claim| (claim.position(), Reverse(claim.under))).map(|claim| claim.flow)
    }

    /// A read has cost the member so many bytes, at the front if it `is_advance`, and otherwise in its ordinary turn.
    pub fn on_served(&mut self, member: FlowKey, is_advance: bool, bytes: usize, log: Log) {
        let Some(claim) = self.0.get_mut(&member) else { return };
        let spent = if is_advance { bytes as i64 } else { -(bytes as i64) / EARNING };
        claim.owed = (claim.owed + spent).max(0);
        // The gap of a member that waits goes on growing, and one that owes nothing may claim it anew.
        claim.left = if claim.owed == 0 {
            log.advance_from(claim.position())
        } else {
            claim.left.saturating_sub(spent)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::member;

    const LOG: Log = Log { length: Position(1_000_000), entry_bytes: 256 };

    #[test]
    fn a_large_gap_that_was_claimed_first_buys_no_time_at_the_front_for_a_small_one() {
        let (mut front, [liar, honest]) = (Front::default(), [member(1), member(2)]);
        front.on_asked(honest, (Position(500_000), LOG.length), LOG);
        front.on_asked(liar, (Position(1), Position(2)), LOG);
        assert_eq!(front.first(|_| true), Some(honest));

        front.on_asked(liar, (LOG.length, LOG.length), LOG);
        assert_eq!(front.first(|_| true), Some(liar));
        front.on_served(liar.key, true, LEAST_ADVANCE as usize + PAGE_BYTES, LOG);
        front.on_asked(liar, (Position(1), Position(2)), LOG);
        front.on_asked(liar, (LOG.length, LOG.length), LOG);
        assert_eq!(front.first(|_| true), Some(honest));

        front.on_served(liar.key, false, 4 * PAGE_BYTES, LOG);
        assert_eq!(front.first(|_| true), Some(honest), "it has only earned back what it overdrew");
        front.on_served(liar.key, false, PAGE_BYTES, LOG);
        assert_eq!([front.first(|_| true), front.first(|key| key == honest.key)], [Some(liar), Some(honest)]);
    }

    #[test]
    fn a_member_that_begins_a_replay_does_not_pass_one_that_has_nearly_finished_its_own() {
        let (mut front, [early, late]) = (Front::default(), [member(1), member(2)]);
        front.on_asked(early, (Position(900), Position(1000)), LOG);
        for from in [500, 700, 1100] {
            front.on_asked(late, (Position(from), Position(1200)), LOG);
        }
        assert_eq!(front.first(|_| true), Some(early));
    }
}
