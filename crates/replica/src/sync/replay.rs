//! Catching up from far behind, by executing certified entries rather than blocks.
//!
//! Entries are proved under the newest log root that we trust, so no retired committee's word is taken for anything, and
//! no client signature or old QC needs checking.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{CommitProof, Entry, LedgerHead, Position, ProvedEntries, PublicKey, Qc, Time};

use super::range_fetch::RangeFetch;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, limits};

/// How long peers may go on saying that they lack the entries before the state is synced instead.
const ENTRIES_LOST: Duration = Duration::from_secs(10);
/// The ranges that are fetched at once, at first and at most. The most would carry 500,000 entries a second if each took 400 ms.
const FEWEST_RANGES: usize = 4;
const MOST_RANGES: usize = 48;
/// A small committee is asked for no more than so many for each seat, which its servers' queues hold.
const RANGES_PER_SEAT: usize = 4;
/// The bytes that may be fetched ahead of the executor, for each of those ranges.
const RANGE_BYTES: usize = 2 * limits::PAGE_BYTES;

/// Fetches the entries up to one commit proof, and hands them out in order, a block at a time.
#[derive(Debug)]
pub(crate) struct Replay {
    commit_proof: CommitProof,
    goal: LedgerHead,
    /// Verified, and not yet executed.
    entries: VecDeque<Entry>,
    /// The ranges after those, with what has come of each. One at a time, they would not outrun a busy network from a
    /// distance.
    ranges: VecDeque<(RangeFetch, Vec<Entry>)>,
    /// The bytes of `entries`, and those of what the ranges hold.
    ordered_bytes: usize,
    unordered_bytes: usize,
    /// How many ranges are fetched at once, and the most that this committee is asked for.
    width: usize,
    most_width: usize,
    /// The back-off with which the last range ended. On a narrow link the next will take as long.
    backoff: f64,
    /// The entries in the next range. Large entries make for short ranges, so that several still fit in memory.
    range_length: u64,
    /// How many entries have been verified, and their bytes.
    fetched: (u64, u64),
    /// The first position that is in no range yet.
    unassigned: Position,
    /// Peers that have served a range, and are free for another.
    idle_peers: Vec<PublicKey>,
    /// The node has yet to reach the head after a state sync. Another would leave it as far behind again, so it is not
    /// begun in place of a short replay, however low `far_entries` is set.
    pub follows_sync: bool,
    /// What peers [lacked](Self::lacked) in the last replay. A close ends a replay, and must not start the wait for lost entries anew.
    pub lacked_before: Option<(Position, Time)>,
}

impl Replay {
    /// A replay from `position` to the newest head that is known to be final. There is none if the ledger is already
    /// past that, as it can be after a restart.
    pub fn new(cx: &Context, safety: &Safety, position: Position) -> Option<Self> {
        let commit_proof = match safety.commit_qc() {
            Some(qc) => CommitProof::Commit(Arc::new(Qc::clone(qc))),
            None => CommitProof::Checkpoint(Arc::new(cx.initial_head())),
        };
        Self::to(cx, commit_proof, position)
    }

    /// A replay from `position` to the head that a proof of this epoch certifies, unless the ledger is already past that.
    pub fn to(cx: &Context, commit_proof: CommitProof, position: Position) -> Option<Self> {
        let goal = *commit_proof.ledger_head().expect("a commit certificate commits");
        (goal.position >= position).then(|| Self {
            commit_proof,
            goal,
            entries: VecDeque::new(),
            ranges: VecDeque::new(),
            ordered_bytes: 0,
            unordered_bytes: 0,
            width: FEWEST_RANGES,
            most_width: (RANGES_PER_SEAT * cx.seats()).clamp(FEWEST_RANGES, MOST_RANGES),
            backoff: 1.0,
            range_length: limits::RANGE_ENTRIES,
            fetched: (0, 0),
            unassigned: position.next(),
            idle_peers: Vec::new(),
            follows_sync: false,
            lacked_before: None,
        })
    }

    /// How many ranges are fetched at once.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Begins with the width that the last replay had reached, or the short replays that end a catch-up would all be narrow.
    pub fn resume_width(&mut self, width: usize) {
        self.width = width.clamp(FEWEST_RANGES, self.most_width);
    }

    pub fn goal(&self) -> LedgerHead {
        self.goal
    }

    pub fn commit_proof(&self) -> &CommitProof {
        &self.commit_proof
    }

    /// The mean size of the entries so far.
    pub fn mean_bytes(&self) -> u64 {
        self.fetched.1.checked_div(self.fetched.0).unwrap_or(0)
    }

    /// Whether the entries in the `gap` from the ledger to the log's head would take longer than the pages that differ, or are
    /// not to be had. The goal is no measure of that, since the log can outrun a replay. Byzantine peers alone
    /// cannot make it seem so: the head is certified, sizes are those of proved entries, and a blocking set holds someone honest who has reached the goal
    /// and still lacks them.
    pub fn prefers_state_sync(&self, cx: &Context, gap: Range<Position>, state_bytes: u64) -> bool {
        let (behind, (entries, bytes)) = (gap.end.0.saturating_sub(gap.start.0), self.fetched);
        // A few large entries say little about the rest.
        let mean_bytes = if bytes < limits::REPLAY_AHEAD_BYTES as u64 { 0 } else { bytes / entries };
        let is_far = cx.tuning.copy.prefers_state_sync(behind, state_bytes);
        (is_far && (!self.follows_sync || behind > limits::SHORT_REPLAY))
            || cx.tuning.copy.is_too_heavy_to_replay(behind.saturating_mul(mean_bytes), state_bytes)
            || (self.ranges.front().is_some_and(|(range, _)| range.is_lost(cx))
                && self.lacked().is_some_and(|(_, since)| cx.now - since >= ENTRIES_LOST))
    }

    /// The first entry that peers have said that they lack, and since when.
    pub fn lacked(&self) -> Option<(Position, Time)> {
        let Some((range, _)) = self.ranges.front() else { return self.lacked_before };
        self.lacked_before.filter(|&(from, _)| range.wants(from)).or(range.lacked())
    }

    /// Gathers what has come in order, and begins new ranges in place of those that are done.
    pub fn shift(&mut self) {
        while let Some((range, fetched)) = self.ranges.front_mut() {
            let bytes = limits::bytes_of(fetched);
            self.unordered_bytes -= bytes;
            self.ordered_bytes += bytes;
            self.entries.extend(fetched.drain(..));
            if !range.is_done() {
                break;
            }
            let server = range.peer();
            self.backoff = range.backoff();
            self.idle_peers.extend(server);
            self.ranges.pop_front();
            self.adjust_width(server.is_some());
        }
        while self.unassigned <= self.goal.position && self.ranges.len() < self.width {
            let through = Position(self.unassigned.0 + self.range_length - 1).min(self.goal.position);
            let range = RangeFetch::new(self.unassigned, through, self.goal, self.idle_peers.pop());
            self.ranges.push_back((range.backed_off(self.backoff), Vec::new()));
            self.unassigned = through.next();
        }
    }

    /// As in TCP's slow start, the width doubles in each round in which pages come in time, unless it is the executor that
    /// they wait for. A late page halves it, since on a narrow link more ranges would only delay the first.
    fn adjust_width(&mut self, was_in_time: bool) {
        if !was_in_time {
            self.width = FEWEST_RANGES.max(self.width / 2);
        } else if self.ordered_bytes < limits::REPLAY_AHEAD_BYTES {
            self.width = self.most_width.min(self.width + 1);
        }
    }

    /// The entries of the next few blocks. Block times strictly increase, so they show where each block ends; but the
    /// last block in hand may be incomplete, unless it reaches the goal.
    pub fn take_blocks(&mut self) -> Vec<Vec<Entry>> {
        let (mut blocks, mut taken) = (Vec::new(), 0);
        while taken < limits::REPLAY_STEP_BYTES
            && let Some(&Entry { epoch, time, .. }) = self.entries.front()
        {
            let count = self.entries.partition_point(|entry| (entry.epoch, entry.time) <= (epoch, time));
            if count == self.entries.len() && self.entries[count - 1].position < self.goal.position {
                break;
            }
            let block: Vec<_> = self.entries.drain(..count).collect();
            debug_assert!(
                block.is_sorted_by(|a, b| a.position.next() == b.position),
                "a replay skips no entry"
            );
            taken += limits::bytes_of(&block);
            blocks.push(block);
        }
        self.ordered_bytes -= taken;
        blocks
    }

    /// Asks peers for the pages that are due, while there is room for them. What later ranges hold does not count against
    /// the first, since none of it can be executed until that one is done.
    pub fn poll(&mut self, cx: &Context, peers: &mut Peers, timeout: Duration, out: &mut Outbox) {
        let room = limits::REPLAY_AHEAD_BYTES.max(self.width * RANGE_BYTES);
        let open_ranges = if self.ordered_bytes + self.unordered_bytes < room {
            self.width
        } else {
            usize::from(self.ordered_bytes < room)
        };
        let hedge = self.hedge(cx);
        for (range, _) in self.ranges.iter_mut().take(open_ranges) {
            if let Some((after, servers)) = &hedge {
                range.hedge(cx.now, *after, servers, peers, out);
            }
            // The peer may hold the blocks without knowing that they are committed.
            if let (Some(peer), CommitProof::Commit(qc)) =
                (range.poll(cx, peers, timeout, out), &self.commit_proof)
            {
                out.send(peer, Message::certificate(qc));
            }
        }
    }

    /// After how long a range is also asked of a peer that has finished a later one, and who those are. These are hedged
    /// requests (Dean and Barroso, "The Tail at Scale", 2013). Among many ranges, one nearly always goes to a Byzantine
    /// server, and all the others would wait out its timeout.
    fn hedge(&self, cx: &Context) -> Option<(Duration, Vec<PublicKey>)> {
        let mut finishers = Vec::from_iter(self.ranges.iter().filter_map(|(range, _)| range.finisher()));
        finishers.sort_unstable();
        let &(median, _) =
            finishers.get(finishers.len() / 2).filter(|_| 3 * finishers.len() >= self.ranges.len())?;
        Some((2 * median + cx.round_trip, finishers.into_iter().map(|(_, peer)| peer).collect()))
    }

    /// The range whose next page begins here.
    pub fn range_at(&mut self, from: Position) -> Option<&mut RangeFetch> {
        self.ranges.iter_mut().map(|(range, _)| range).find(|range| range.wants(from))
    }

    /// Whether the verdict on a page from this position on is ours.
    pub fn awaits(&self, from: Position) -> bool {
        self.ranges.iter().any(|(range, _)| range.awaits(from))
    }

    /// Takes a verdict that we [await](Self::awaits).
    pub fn on_verified(
        &mut self,
        cx: &Context,
        from: Position,
        page: Option<ProvedEntries>,
        peers: &mut Peers,
    ) {
        let (range, fetched) =
            self.ranges.iter_mut().find(|(range, _)| range.awaits(from)).expect("it is awaited");
        let Some(ProvedEntries { entries, .. }) = range.on_verified(cx, page, peers) else { return };
        let bytes = limits::bytes_of(&entries);
        let fitting = RANGE_BYTES * entries.len() / bytes;
        self.range_length = (fitting as u64).clamp(1, limits::RANGE_ENTRIES);
        self.unordered_bytes += bytes;
        self.fetched = (self.fetched.0 + entries.len() as u64, self.fetched.1 + bytes as u64);
        fetched.extend(entries);
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::log_tree::RangeProof;
    use epochal_protocol::{
        AccountId, ClientId, Content, Epoch, Operation, Outcome, Reference, Request, RequestId, Sender,
        Sequence, Time, Transfer,
    };

    use super::*;
    use crate::testing::{Fixture, millis, node, node_key};

    fn transfers(fixture: &Fixture, count: usize) -> (Request, Content) {
        let transfer =
            Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: Reference::ZERO };
        let batch = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer; count] };
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(0) };
        let request = Request::sign(fixture.cx.committee.network(), &node_key(9), id, &batch).unwrap();
        (request.clone(), Content::Request { request, outcome: Outcome::Done })
    }

    /// The first range is slow, as it is if a Byzantine peer has been asked for it, and the log is of the largest batches.
    #[test]
    fn what_is_fetched_ahead_is_bounded_in_bytes() {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        let mut replay = Replay::new(&fixture.cx, &fixture.safety, Position(0)).unwrap();
        replay.goal.position = Position(100_000);
        let (request, content) = transfers(&fixture, 1024);
        let entry =
            |at| Entry { position: Position(at), epoch: Epoch(1), time: Time(at), content: content.clone() };

        let mut held = 0;
        for _ in 0..300 {
            fixture.advance(millis(1));
            replay.shift();
            replay.poll(&fixture.cx, &mut fixture.peers, millis(1000), &mut fixture.out);
            for (to, message) in fixture.sent() {
                let Message::FetchEntries { from: from @ Position(2..), through, under } = message else {
                    continue;
                };
                let entries: Vec<_> = (from.0..=through.0).take(25).map(entry).collect();
                held += entries.len() * request.bytes().len();
                let page = ProvedEntries { entries, proof: RangeProof::default() };
                let Fixture { cx, peers, out, .. } = &mut fixture;
                let peer = *to.first().unwrap();
                replay.range_at(from).unwrap().on_page(cx.now, peer, under, Some(page.clone()), peers, out);
                replay.on_verified(cx, from, Some(page), peers);
            }
        }
        assert!(held < 128 << 20, "{} MiB of entries wait for the first range", held >> 20);
    }

    /// Whether a replay of 20,000 entries of so many transfers each gives way, before it ends, to the sync of a small state.
    fn gives_way(transfers_each: usize) -> bool {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        let mut replay = Replay::new(&fixture.cx, &fixture.safety, Position(0)).unwrap();
        replay.goal.position = Position(20_000);
        let content = transfers(&fixture, transfers_each).1;
        let entry =
            |at| Entry { position: Position(at), epoch: Epoch(1), time: Time(at), content: content.clone() };
        let mut position = Position(0);
        while position < replay.goal.position {
            if replay.prefers_state_sync(&fixture.cx, position..replay.goal.position, 32 << 20) {
                return true;
            }
            fixture.advance(millis(1));
            replay.shift();
            position = replay.take_blocks().last().map_or(position, |block| block[0].position);
            replay.poll(&fixture.cx, &mut fixture.peers, millis(1000), &mut fixture.out);
            for (to, message) in fixture.sent() {
                let Message::FetchEntries { from, through, under } = message else { continue };
                let entries = (from.0..=through.0).take(25).map(entry).collect();
                let page = ProvedEntries { entries, proof: RangeProof::default() };
                let Fixture { cx, peers, out, .. } = &mut fixture;
                let peer = *to.first().unwrap();
                replay.range_at(from).unwrap().on_page(cx.now, peer, under, Some(page.clone()), peers, out);
                replay.on_verified(cx, from, Some(page), peers);
            }
        }
        false
    }

    #[test]
    fn a_replay_of_large_batches_gives_way_to_a_state_sync_and_one_of_as_many_transfers_does_not() {
        assert_eq!([epochal_protocol::limits::MAX_TRANSFERS, 1].map(gives_way), [true, false]);
    }

    #[test]
    fn a_short_replay_gives_way_once_the_log_has_far_outrun_it() {
        let fixture = Fixture::new();
        let mut replay = Replay::new(&fixture.cx, &fixture.safety, Position(0)).unwrap();
        replay.goal.position = Position(400_000);
        let gives_way = |head| replay.prefers_state_sync(&fixture.cx, Position(0)..Position(head), 32 << 20);
        assert_eq!([400_000, 600_000].map(gives_way), [false, true]);
    }

    /// Honest peers serve a page in 80 ms, so eight ranges at once would take two and a half seconds.
    #[test]
    fn a_replay_widens_until_it_outruns_half_a_million_transfers_a_second() {
        let time = time_to_replay(1_000_000, 16, 0, Default::default());
        assert!(time < millis(1000), "{time:?}");
    }

    /// How long a replay of so many transfers takes. Honest peers serve a full page in 80 ms. The Byzantine seats, which
    /// are the last, seem a little nearer, and answer after such a time with so many true entries, or with none say "not now".
    fn time_to_replay(
        transfer_count: u64,
        seats: u16,
        byzantine: u16,
        their_service: (Duration, usize),
    ) -> Duration {
        time_with_honest_pages_in(millis(80), transfer_count, (seats, byzantine), |_| their_service)
    }

    /// The same with honest peers that take so long. How the Byzantine ones serve depends on how often they have been asked.
    fn time_with_honest_pages_in(
        honest_delay: Duration,
        transfer_count: u64,
        (seats, byzantine): (u16, u16),
        their_service: impl Fn(usize) -> (Duration, usize),
    ) -> Duration {
        let mut fixture = Fixture::with_stakes(&vec![1; seats.into()]);
        fixture.connect_all();
        fixture.cx.round_trip = millis(80);
        let liars = Vec::from_iter((seats - byzantine..seats).map(node));
        let mut asked = vec![0; liars.len()];
        let mut service = |peer| match liars.iter().position(|liar| *liar == peer) {
            Some(liar) => {
                asked[liar] += 1;
                their_service(asked[liar])
            }
            None => (honest_delay, 4096),
        };
        for peer in (1..seats).map(node) {
            fixture.peers.on_round_trip(&peer, millis(if liars.contains(&peer) { 75 } else { 80 }));
        }
        let mut replay = Replay::new(&fixture.cx, &fixture.safety, Position(0)).unwrap();
        replay.goal.position = Position(transfer_count);
        let content = transfers(&fixture, 1).1;
        let entry =
            |at| Entry { position: Position(at), epoch: Epoch(1), time: Time(at), content: content.clone() };

        let (start, mut answers) = (fixture.cx.now, Vec::new());
        replay.shift();
        while !replay.ranges.is_empty() {
            replay.poll(&fixture.cx, &mut fixture.peers, millis(400), &mut fixture.out);
            for (to, message) in fixture.sent() {
                let Message::FetchEntries { from, through, under } = message else { continue };
                let peer = *to.first().unwrap();
                let (delay, count) = service(peer);
                let entries = (from.0..=through.0).take(count).map(entry).collect();
                let page = ProvedEntries { entries, proof: RangeProof::default() };
                answers.push((fixture.cx.now + delay, peer, from, under, page));
            }
            fixture.advance(millis(5));
            let Fixture { cx, peers, out, .. } = &mut fixture;
            for (_, peer, from, under, page) in answers.extract_if(.., |(due, ..)| *due <= cx.now) {
                peers.on_page_answered(&peer);
                let Some(range) = replay.range_at(from) else { continue };
                if page.entries.is_empty() {
                    range.on_not_now(cx.now, peer, under, peers);
                    continue;
                }
                range.on_page(cx.now, peer, under, Some(page.clone()), peers, out);
                if replay.awaits(from) {
                    replay.on_verified(cx, from, Some(page), peers);
                }
            }
            replay.shift();
            while !replay.take_blocks().is_empty() {}
        }
        fixture.cx.now - start
    }

    /// One seat of four says "not now" at once, to all but one request in so many.
    fn a_refuser_costs_little_more_than_silence(
        honest_delay: Duration,
        transfers: u64,
        serves_one_in: usize,
    ) {
        let refuses = |nth: usize| (millis(0), if nth.is_multiple_of(serves_one_in) { 4096 } else { 0 });
        let refused = time_with_honest_pages_in(honest_delay, transfers, (4, 1), refuses);
        let silent = time_with_honest_pages_in(honest_delay, transfers, (4, 1), |_| (millis(3_600_000), 0));
        assert!(2 * refused < 3 * silent, "{refused:?} and {silent:?}");
    }

    #[test]
    fn a_peer_that_says_not_now_at_once_does_not_seem_the_quickest() {
        a_refuser_costs_little_more_than_silence(millis(80), 300_000, usize::MAX);
    }

    #[test]
    fn a_peer_that_serves_one_page_in_twenty_cannot_refuse_the_same_page_again_and_again() {
        a_refuser_costs_little_more_than_silence(millis(300), 1_000_000, 20);
    }

    /// If the Byzantine seats also stop voting, nothing commits until the replay ends.
    #[test]
    fn peers_that_answer_first_with_one_entry_do_not_keep_the_replay() {
        let times = [(4, 0), (4, 1), (100, 33)]
            .map(|(seats, byzantine)| time_to_replay(60_000, seats, byzantine, (millis(75), 1)));
        assert!(times.iter().all(|time| *time < millis(3000)), "{times:?}");
    }

    /// The log of the main job grows by these 300,000 transfers in ten seconds.
    #[test]
    fn a_third_of_a_large_committee_that_is_silent_or_slow_does_not_hold_up_every_range() {
        let delays = [millis(3_600_000), millis(800)];
        let times = delays.map(|delay| time_to_replay(300_000, 100, 33, (delay, 4096)));
        assert!(times.iter().all(|time| *time < millis(5000)), "{times:?}");
    }
}
