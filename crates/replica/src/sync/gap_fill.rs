//! Fills one gap in the entries, from several peers at once, and hands the pages to the store in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use epochal_protocol::{LedgerHead, Position, ProvedEntries, PublicKey, Time};

use super::headroom::Headroom;
use super::range_fetch::RangeFetch;
use crate::Task;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// The ranges that are fetched at once, and the entries in each, which are about a page of transfers. At a page for
/// every two round trips of 80 ms, that is ten times the 30,000 entries a second at which the log may grow.
const MAX_RANGES: usize = 16;
const RANGE_ENTRIES: u64 = 4096;
/// A range asks for no more while this many of its pages wait for earlier ones.
const MAX_WAITING_PAGES: usize = 2;

/// A gap, and the fetches that are filling it.
#[derive(Debug)]
pub(super) struct GapFill {
    gap: Option<Range<Position>>,
    /// The ledger head under which pages are proved. It is kept as long as it covers the gap, since peers may not have
    /// reached our newest.
    under: Option<LedgerHead>,
    /// Consecutive ranges from the start of the gap on, each with its verified pages.
    ranges: VecDeque<(RangeFetch, VecDeque<ProvedEntries>)>,
    /// The first position that is in no range yet.
    unassigned: Position,
    /// Peers that have served a range, and whose links are warm.
    idle_peers: Vec<PublicKey>,
    /// How many ranges may be fetched at once. It starts at one and grows with each page.
    window: usize,
    is_storing: bool,
    /// Requests are paced by a moving average of the size of a page.
    page_bytes: u64,
    next_request: Time,
    headroom: Headroom,
}

impl GapFill {
    pub fn new(gap: Option<Range<Position>>) -> Self {
        Self {
            gap,
            under: None,
            ranges: VecDeque::new(),
            unassigned: Position(0),
            idle_peers: Vec::new(),
            window: 1,
            is_storing: false,
            page_bytes: 0,
            next_request: Time(0),
            headroom: Headroom::LEAST,
        }
    }

    pub fn gap(&self) -> Option<Range<Position>> {
        self.gap.clone()
    }

    /// A ping took this much longer than the fastest to that peer.
    pub fn delayed(&mut self, by: Duration) {
        if self.gap.is_some() {
            self.headroom.delayed(by);
        }
    }

    /// Stores the next page if it has come, and asks peers for what is due. `head` is our committed ledger.
    pub fn poll(
        &mut self,
        cx: &Context,
        head: LedgerHead,
        peers: &mut Peers,
        timeout: Duration,
        out: &mut Outbox,
    ) {
        let Some(gap) = self.gap.clone() else { return };
        if !self.is_storing {
            if self.ranges.is_empty() {
                self.unassigned = gap.start;
            }
            if let Some(page) = self.ranges.front_mut().and_then(|(_, pages)| pages.pop_front()) {
                debug_assert_eq!(page.entries[0].position, gap.start, "pages are stored in order");
                self.is_storing = true;
                out.store(Task::Backfill(page));
            }
        }
        if let Some((range, _)) =
            self.ranges.pop_front_if(|(range, pages)| range.is_done() && pages.is_empty())
        {
            self.idle_peers.extend(range.peer());
        }
        let under = *self.under.get_or_insert(head);
        while self.unassigned < gap.end && self.ranges.len() < self.window {
            let end = gap.end.min(Position(self.unassigned.0 + RANGE_ENTRIES));
            let range = RangeFetch::new(self.unassigned, Position(end.0 - 1), under, self.idle_peers.pop());
            self.ranges.push_back((range, VecDeque::new()));
            self.unassigned = end;
        }
        assert!(self.ranges.len() <= MAX_RANGES, "the window bounds the pages that wait");
        let bytes_per_second = self.headroom.share() * cx.tuning.backfill_bytes_per_s.max(1) as f64;
        for (range, _) in self.ranges.iter_mut().filter(|(_, pages)| pages.len() < MAX_WAITING_PAGES) {
            if out.poll(self.next_request) && range.poll(cx, peers, timeout, out).is_some() {
                self.next_request =
                    cx.now + Duration::from_secs_f64(self.page_bytes as f64 / bytes_per_second);
            }
        }
    }

    /// The range whose next page begins here.
    pub fn range_at(&mut self, from: Position) -> Option<&mut RangeFetch> {
        self.ranges.iter_mut().map(|(range, _)| range).find(|range| range.wants(from))
    }

    /// Takes the verdict on a page.
    pub fn on_verified(
        &mut self,
        cx: &Context,
        from: Position,
        page: Option<ProvedEntries>,
        peers: &mut Peers,
    ) {
        let Some((range, pages)) = self.ranges.iter_mut().find(|(range, _)| range.awaits(from)) else {
            return;
        };
        if let Some(page) = range.on_verified(cx, page, peers) {
            self.page_bytes = (self.page_bytes + borsh::object_length(&page).unwrap_or(0) as u64) / 2;
            self.window = MAX_RANGES.min(self.window + 1);
            pages.push_back(page);
        }
    }

    /// Takes the gap to fill, as it now stands. Unless the ranges go on from its start, they are dropped.
    pub fn on_gap(&mut self, gap: Option<Range<Position>>) {
        self.under =
            self.under.filter(|under| gap.as_ref().is_some_and(|gap| gap.end <= under.position.next()));
        let goes_on = |gap: &Range<Position>| {
            let begins_gap = |(range, pages): &(RangeFetch, VecDeque<ProvedEntries>)| match pages.front() {
                Some(page) => page.entries[0].position == gap.start,
                None => range.wants(gap.start),
            };
            self.under.is_some() && self.unassigned <= gap.end && self.ranges.front().is_some_and(begins_gap)
        };
        if !gap.as_ref().is_some_and(goes_on) {
            self.ranges.clear();
        }
        (self.gap, self.is_storing) = (gap, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;
    use crate::testing::{Fixture, millis};

    /// The first position, the last and the log's length in each request, when our log has this length.
    fn requests(fill: &mut GapFill, fixture: &mut Fixture, length: u64) -> Vec<[u64; 3]> {
        let head = LedgerHead { position: Position(length), ..fixture.cx.initial_head() };
        fill.poll(&fixture.cx, head, &mut fixture.peers, millis(400), &mut fixture.out);
        let request = |(_, message)| match message {
            Message::FetchEntries { from, through, under } => [from.0, through.0, under.0],
            other => panic!("{other:?} asks for no entries"),
        };
        fixture.sent().into_iter().map(request).collect()
    }

    #[test]
    fn a_fill_begins_with_one_range_and_starts_again_only_if_the_gap_moves() {
        let gap = |from, until| Some(Position(from)..Position(until));
        let (mut fill, mut fixture) = (GapFill::new(gap(1, 10_001)), Fixture::new());
        fixture.connect_all();
        assert_eq!(requests(&mut fill, &mut fixture, 10_000), [[1, RANGE_ENTRIES, 10_000]]);
        fill.on_gap(gap(1, 10_001));
        assert!(requests(&mut fill, &mut fixture, 20_000).is_empty());

        // Peers may not have reached our newest head, so the old one serves for as long as it covers the gap.
        fill.on_gap(gap(9_001, 10_001));
        assert_eq!(requests(&mut fill, &mut fixture, 20_000), [[9_001, 10_000, 10_000]]);
        fill.on_gap(gap(10_001, 10_002));
        assert_eq!(requests(&mut fill, &mut fixture, 20_000), [[10_001, 10_001, 20_000]]);
    }
}
