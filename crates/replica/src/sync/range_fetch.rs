//! Fetching a stretch of the log, a page at a time, from whichever peer obliges.
//!
//! No page is asked for again while a peer that owes it is still sending, since on a narrow link each copy delays all the others.
//! A peer that is silent is replaced by another, but its page is still used if it comes first. Each silence lengthens
//! the wait for the next peer, so that busy servers are not given ever more of the same request. The peer table remembers
//! how each peer has served, so a Byzantine one that is silent or slow costs one wait, and not one for each page.
//! The first peer is chosen for speed and the later ones by stake, so that one page seldom costs more than two waits.
//!
//! A busy server says "not now" in place of falling silent. That is no reason to back off, since no copy of the page will follow.
//! Nor is it a reason to pause: each server gives only a small part of the log's rate, and the next has most likely some left.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochal_protocol::{LedgerHead, Position, ProvedEntries, PublicKey, Time};
use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::context::Context;
use crate::job::Work;
use crate::outbox::Outbox;
use crate::peers::serving_queue::LONGEST_QUEUEING;
use crate::peers::{Peers, Service};
use crate::{Message, limits};

/// After a peer says that it lacks the entries, which it may have a moment later.
const ASK_AGAIN: Duration = Duration::from_millis(10);
/// A request that so many busy peers have refused in a row is not repeated until this long after it was last made.
const REFUSALS_FOR_A_PAUSE: u32 = 6;
const ASK_AGAIN_IF_BUSY: Duration = limits::fraction(LONGEST_QUEUEING, 1, 2);
/// A link that is in use is far quicker than a new one. But a peer that dawdles must not keep the job.
const PAGES_PER_PEER: u32 = 16;
/// A page that stops short with less than this is used, but its peer has not served, and the wait for a proper page goes
/// on. Otherwise one that sent a single entry each time would always seem the quickest, and would keep the job.
const SCANT_PAGE_BYTES: usize = limits::PAGE_BYTES / 8;
/// A page of so many entries or more may take so many round trips on a link that has been idle.
const LARGE_PAGE_ENTRIES: u32 = 1024;
const LARGE_PAGE_ROUND_TRIPS: u32 = 8;
/// Each silence lengthens the wait by this factor, up to the cap. Late pages are used, so the cap costs no progress.
const BACKOFF: f64 = 1.25;
const MAX_BACKOFF: f64 = 4.0;
/// No page is hedged once so many peers owe it.
const MOST_HEDGED: usize = 3;

#[derive(Debug)]
pub(crate) struct RangeFetch {
    /// The positions still wanted, and the ledger head under which to prove them.
    from: Position,
    through: Position,
    under: LedgerHead,
    /// Who served the last page, or is being asked for the next.
    peer: Option<PublicKey>,
    /// Whether the latest request is still unanswered.
    waiting: bool,
    next: Time,
    /// When the next page was first asked for.
    first_asked: Option<Time>,
    /// The peers that have been asked for the next page and have not answered, each with when it was first asked. Each
    /// may make us verify one page.
    asked: BTreeMap<PublicKey, Time>,
    /// The pages that are being verified: who gave each, and how long it took.
    verifying: VecDeque<(PublicKey, Duration)>,
    /// How long a peer is given before any back-off.
    patience: Duration,
    backoff: f64,
    /// A peer has said that it is busy. Others may be too, so each is given the time for which it may keep a request.
    is_crowded: bool,
    /// The peers that have said so of the next page, or have been asked for it since one did. It empties once that is all of them.
    refused: BTreeSet<PublicKey>,
    /// How often the next page has been refused.
    refusals: u32,
    /// How long the last page took.
    took: Duration,
    /// The peers that have reached the ledger head and yet lack the next page, and when the first said so.
    lacking: BTreeSet<PublicKey>,
    lacking_since: Option<Time>,
}

impl RangeFetch {
    pub fn new(from: Position, through: Position, under: LedgerHead, peer: Option<PublicKey>) -> Self {
        Self {
            from,
            through,
            under,
            peer,
            waiting: false,
            next: Time(0),
            first_asked: None,
            asked: BTreeMap::new(),
            verifying: VecDeque::new(),
            patience: Duration::ZERO,
            backoff: 1.0,
            is_crowded: false,
            refused: BTreeSet::new(),
            refusals: 0,
            took: Duration::ZERO,
            lacking: BTreeSet::new(),
            lacking_since: None,
        }
    }

    /// By what factor the wait for a page is longer than usual. It is over one once a page has come late.
    pub fn backoff(&self) -> f64 {
        self.backoff
    }

    /// The same fetch, which begins with the [back-off](Self::backoff) that another has ended with.
    pub fn backed_off(self, backoff: f64) -> Self {
        Self { backoff, ..self }
    }

    pub fn is_done(&self) -> bool {
        self.from > self.through
    }

    /// Goes on after these positions, if the next page begins among them.
    pub fn skip(&mut self, positions: &std::ops::Range<Position>) {
        if positions.contains(&self.from) {
            *self = Self::new(positions.end, self.through, self.under, None);
        }
    }

    /// Who served the last page, or is being asked for the next.
    pub fn peer(&self) -> Option<PublicKey> {
        self.peer
    }

    /// Who finished the stretch in good time, and how long that page took.
    pub fn finisher(&self) -> Option<(Duration, PublicKey)> {
        self.peer.filter(|_| self.is_done()).map(|peer| (self.took, peer))
    }

    /// Turns to one of these `servers` as well, without a back-off, once the last peer asked has been silent for `after`.
    pub fn hedge(
        &mut self,
        now: Time,
        after: Duration,
        servers: &[PublicKey],
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        let is_open = self.waiting && self.verifying.is_empty() && self.asked.len() < MOST_HEDGED;
        if is_open
            && let Some((silent, &since)) = self.peer.and_then(|peer| self.asked.get_key_value(&peer))
            && out.poll(since + after)
            && let Some(server) = servers
                .iter()
                .filter(|it| !self.asked.contains_key(it) && peers.arrivals.quiet_at(it) <= now)
                .choose(&mut out.rng)
        {
            peers.on_not_served(Service::Entries, silent, now - since);
            (self.peer, self.waiting, self.next) = (Some(*server), false, now);
        }
    }

    /// Whether the next page begins here.
    pub fn wants(&self, from: Position) -> bool {
        self.from == from && !self.is_done()
    }

    /// Whether a blocking set of the stake lacks the next page.
    pub fn is_lost(&self, cx: &Context) -> bool {
        let lacking = self.lacking.iter().filter_map(|peer| cx.committee.seat_of(peer));
        cx.committee.weigh(lacking) >= cx.committee.blocking()
    }

    /// Where the next page begins, and when a peer first said that it lacks that, if one has.
    pub fn lacked(&self) -> Option<(Position, Time)> {
        self.lacking_since.map(|since| (self.from, since))
    }

    /// Asks a peer for the next page, if it is time to, and says whom. A peer may be silent for `timeout`.
    pub fn poll(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        timeout: Duration,
        out: &mut Outbox,
    ) -> Option<PublicKey> {
        if self.is_done() || !self.verifying.is_empty() || !out.poll(self.next) {
            return None;
        }
        if self.waiting && self.asked.keys().any(|peer| !out.poll(peers.arrivals.quiet_at(peer))) {
            return None;
        }
        if self.waiting
            && let Some((silent, since)) = self.peer.and_then(|peer| self.asked.get_key_value(&peer))
        {
            peers.on_not_served(Service::Entries, silent, cx.now - *since);
        }
        let stays = !self.waiting && !out.rng.random_ratio(1, PAGES_PER_PEER);
        let is_overdue = cx.now - *self.first_asked.get_or_insert(cx.now) >= timeout;
        let peer = match self.peer.filter(|peer| stays && peers.is_connected(peer)) {
            Some(peer) => Some(peer),
            None => peers.pick_page_server(cx, is_overdue, &mut self.refused, &mut out.rng),
        };
        let queueing = if self.is_crowded { LONGEST_QUEUEING } else { Duration::ZERO };
        match peer {
            Some(peer) => self.ask(cx.now, peer, timeout + queueing + self.transfer_time(cx)),
            None => self.next = cx.now + 10 * ASK_AGAIN,
        }
        out.wake_at(self.next);
        peers.on_page_asked(&peer?);
        // Otherwise a peer that never answers would never have refused, and would be the only one left to ask.
        if !self.refused.is_empty() {
            self.refused.insert(peer?);
        }
        out.send(
            peer?,
            Message::FetchEntries { from: self.from, through: self.through, under: self.under.position },
        );
        peer
    }

    /// Takes a peer's answer about the next page, and has the page verified if it was asked for.
    pub fn on_page(
        &mut self,
        now: Time,
        peer: PublicKey,
        under: Position,
        page: Option<ProvedEntries>,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        if let Some(page) = self.answered(now, peer, under, page, peers) {
            out.work(Work::Entries(self.from, page, self.under));
        }
    }

    /// Takes a peer's word that it is too busy for the next page. That counts as a whole wait in its queue, however soon it
    /// comes. Otherwise a liar that refused at once would seem far quicker than a busy server, and refusals cost pauses.
    pub fn on_not_now(&mut self, now: Time, peer: PublicKey, under: Position, peers: &mut Peers) {
        if under == self.under.position
            && let Some(asked) = self.asked.remove(&peer)
        {
            peers.on_not_served(Service::Entries, &peer, LONGEST_QUEUEING.max(now - asked));
            self.is_crowded = true;
            self.refused.insert(peer);
            if self.peer == Some(peer) {
                self.refusals += 1;
                let pauses = self.refusals.is_multiple_of(REFUSALS_FOR_A_PAUSE);
                let next = if pauses { asked + ASK_AGAIN_IF_BUSY } else { now };
                (self.peer, self.waiting, self.next) = (None, false, next);
            }
        }
    }

    /// A new link takes several round trips to come up to speed. That matters less to a page of few entries, which is also
    /// cheap to be sent twice.
    fn transfer_time(&self, cx: &Context) -> Duration {
        let entries = (self.through.0 - self.from.0 + 1).min(LARGE_PAGE_ENTRIES.into()) as u32;
        LARGE_PAGE_ROUND_TRIPS * cx.round_trip * entries / LARGE_PAGE_ENTRIES
    }

    /// Notes a request to the peer, and sets the time at which to try another.
    fn ask(&mut self, now: Time, peer: PublicKey, patience: Duration) {
        if self.waiting && !self.asked.is_empty() {
            self.backoff = (self.backoff * BACKOFF).min(MAX_BACKOFF);
        }
        self.asked.entry(peer).or_insert(now);
        self.patience = patience;
        (self.peer, self.waiting, self.next) = (Some(peer), true, now + patience.mul_f64(self.backoff));
    }

    /// Takes a peer's answer about the next page, and returns the page if it should be verified. A peer that is behind
    /// answers with the length of its own log as `under`.
    fn answered(
        &mut self,
        now: Time,
        peer: PublicKey,
        under: Position,
        page: Option<ProvedEntries>,
        peers: &mut Peers,
    ) -> Option<ProvedEntries> {
        let is_behind = page.is_none() && under < self.under.position;
        if !(under == self.under.position || is_behind) {
            return None;
        }
        let took = now - self.asked.remove(&peer)?;
        if self.peer == Some(peer) {
            (self.peer, self.waiting, self.next) = (None, false, now + ASK_AGAIN);
        }
        if page.is_some() {
            self.verifying.push_back((peer, took));
            self.peer = Some(peer);
            return page;
        }
        peers.on_not_served(Service::Entries, &peer, took);
        if !is_behind {
            self.lacking.insert(peer);
            self.lacking_since.get_or_insert(now);
        }
        None
    }

    /// Whether the verdict on a page from this position on is one that the fetch is waiting for.
    pub fn awaits(&self, from: Position) -> bool {
        !self.verifying.is_empty() && self.from == from
    }

    /// Takes the verdict, and returns the page if it is true and keeps within the stretch.
    pub fn on_verified(
        &mut self,
        cx: &Context,
        proved: Option<ProvedEntries>,
        peers: &mut Peers,
    ) -> Option<ProvedEntries> {
        // Verdicts on two pages at once could be swapped, which would mislead only the next choice of peer.
        let (server, took) = self.verifying.pop_front().expect("the verdict is awaited");
        let last = proved.as_ref().and_then(|proved| proved.entries.last()).map(|entry| entry.position);
        let Some(last) = last.filter(|last| *last <= self.through) else {
            peers.on_not_served(Service::Entries, &server, took);
            self.peer = None;
            return None;
        };
        let bytes = proved.as_ref().map_or(0, |proved| limits::bytes_of(&proved.entries));
        let mut rest = Self { took, ..Self::new(last.next(), self.through, self.under, self.peer) };
        if last < self.through && bytes < SCANT_PAGE_BYTES {
            peers.on_not_served(Service::Entries, &server, took);
            (rest.peer, rest.first_asked) = (None, self.first_asked);
        } else {
            peers.on_served(cx, Service::Entries, &server, took);
        }
        // The next page is likely to take as long, and on a narrow link each further copy of it would delay the one after. So the
        // back-off lasts until a page comes in time, as TCP's does. A peer that dawdles must not keep the job on those terms.
        if took > self.patience {
            let needed = took.div_duration_f64(self.patience).min(MAX_BACKOFF);
            (rest.backoff, rest.peer) = (self.backoff.max(needed), None);
        }
        *self = rest;
        proved
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Epoch, Hash};

    use super::*;
    use crate::testing::{Fixture, node};

    const GOAL: Position = Position(100);
    const PATIENCE: Duration = Duration::from_millis(400);

    fn fetch() -> RangeFetch {
        let under = LedgerHead {
            epoch: Epoch(1),
            position: GOAL,
            time: Time(0),
            log_root: Hash::ZERO,
            state_root: Hash::ZERO,
            effects_hash: Hash::ZERO,
        };
        RangeFetch::new(Position(1), GOAL, under, None)
    }

    fn peer(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    #[test]
    fn the_wait_grows_with_each_silence_up_to_a_cap() {
        let mut fetch = fetch();
        let waits = Vec::from_iter((0..10).map(|number| {
            let now = fetch.next;
            fetch.ask(now, peer(number), PATIENCE);
            (fetch.next - now).as_millis()
        }));
        assert_eq!(waits, [400, 500, 625, 781, 976, 1220, 1525, 1600, 1600, 1600]);
    }

    /// Twelve of twenty seats, with an eighth of the stake, are near and never answer. The rest are far.
    #[test]
    fn silent_peers_that_are_near_do_not_each_cost_a_wait() {
        let mut fixture = Fixture::with_stakes(&[vec![10; 8], vec![1; 12]].concat());
        fixture.connect_all();
        for seat in 1..20 {
            fixture.peers.on_round_trip(&node(seat), Duration::from_millis(if seat < 8 { 80 } else { 1 }));
        }
        let (mut fetch, mut waits) = (fetch(), 0);
        loop {
            let Fixture { cx, peers, out, .. } = &mut fixture;
            let asked = fetch.poll(cx, peers, PATIENCE, out).expect("it is due");
            if (1..8).map(node).any(|honest| honest == asked) {
                break;
            }
            waits += 1;
            fixture.advance(fetch.next - fixture.cx.now);
        }
        assert!((1..=3).contains(&waits), "{waits} waits");
    }

    #[test]
    fn a_peer_that_serves_every_page_in_time_still_loses_the_job_now_and_then() {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        let Fixture { cx, peers, out, .. } = &mut fixture;
        let last = Some(node(1));
        let kept =
            (0..400).filter(|_| RangeFetch { peer: last, ..fetch() }.poll(cx, peers, PATIENCE, out) == last);
        assert!((350..400).contains(&kept.count()));
    }

    #[test]
    fn a_page_of_few_entries_is_waited_for_less_long() {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        fixture.cx.round_trip = Duration::from_millis(80);
        let waits = [128, 1024, 4096].map(|entries| {
            let Fixture { cx, peers, out, .. } = &mut fixture;
            let mut fetch = RangeFetch { through: Position(entries), ..fetch() };
            fetch.poll(cx, peers, PATIENCE, out).expect("it is due");
            (fetch.next - cx.now).as_millis()
        });
        assert_eq!(waits, [480, 1040, 1040]);
    }

    #[test]
    fn a_few_busy_peers_are_replaced_at_once_without_a_back_off_and_the_next_is_given_the_time_of_its_queue()
    {
        let (mut fixture, mut fetch) = (Fixture::new(), fetch());
        fixture.connect_all();
        for _ in 0..REFUSALS_FOR_A_PAUSE {
            let busy =
                fetch.poll(&fixture.cx, &mut fixture.peers, PATIENCE, &mut fixture.out).expect("it is due");
            fetch.on_not_now(fixture.cx.now, busy, GOAL, &mut fixture.peers);
        }
        assert_eq!(fetch.poll(&fixture.cx, &mut fixture.peers, PATIENCE, &mut fixture.out), None);
        fixture.advance(ASK_AGAIN_IF_BUSY);
        fetch.poll(&fixture.cx, &mut fixture.peers, PATIENCE, &mut fixture.out).expect("it is due");
        assert_eq!((fetch.next - fixture.cx.now, fetch.lacked()), (PATIENCE + LONGEST_QUEUEING, None));
    }

    /// Seventeen of twenty seats are catching up too.
    #[test]
    fn a_page_is_first_asked_of_a_peer_that_can_vote_and_of_others_only_now_and_then_once_it_is_overdue() {
        let mut fixture = Fixture::with_stakes(&[1; 20]);
        fixture.connect_all();
        for seat in 1..20 {
            let status = crate::PeerStatus { can_vote: seat < 3, ..fixture.peer_status() };
            fixture.peers.on_status(&node(seat), status, fixture.cx.now);
        }
        let since = fixture.cx.now;
        fixture.advance(PATIENCE);
        let Fixture { cx, peers, out, .. } = &mut fixture;
        let [at_first, overdue] = [None, Some(since)].map(|first_asked| {
            let asked =
                (0..400).filter_map(|_| RangeFetch { first_asked, ..fetch() }.poll(cx, peers, PATIENCE, out));
            asked.filter(|peer| ![node(1), node(2)].contains(peer)).count()
        });
        assert!(at_first == 0 && (1..130).contains(&overdue), "{at_first} and {overdue}");
    }

    #[test]
    fn each_peer_that_was_asked_may_offer_one_page_however_late() {
        let mut fetch = fetch();
        (0..2).for_each(|number| fetch.ask(Time(0), peer(number), PATIENCE));
        let mut is_verified = |number| {
            let page = ProvedEntries { entries: Vec::new(), proof: Default::default() };
            fetch.answered(Time(0), peer(number), GOAL, Some(page), &mut Peers::new(Vec::new())).is_some()
        };
        assert_eq!([0, 0, 1, 2].map(&mut is_verified), [true, false, true, false]);
    }

    #[test]
    fn a_peer_that_is_behind_does_not_count_as_lacking_the_entries() {
        let mut fetch = fetch();
        for (number, under) in [(0, Position(99)), (1, GOAL)] {
            fetch.ask(Time(0), peer(number), PATIENCE);
            fetch.answered(Time(0), peer(number), under, None, &mut Peers::new(Vec::new()));
            assert_eq!(fetch.next, Time(0) + ASK_AGAIN);
        }
        assert_eq!(fetch.lacking, BTreeSet::from([peer(1)]));
    }
}
