//! Decides whose read of old entries or checkpoints goes to the disk next.
//!
//! Members get equal shares, and every second read is an advance to the one at the [`Front`]. What a read costs is known only
//! afterwards. Its member is then charged the bytes or the time that it took, whichever is dearer, since a read from a remote
//! archive can be small and slow.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{Epoch, Position, PublicKey, Time};

use super::front::{Front, Log};
use super::serving_rate::{FLOOR_MIB_PER_SECOND, ServingRate};
use crate::outbox::Outbox;
use crate::peers::Flow;
use crate::peers::serving_queue::{Fetch, LONGEST_QUEUEING, READ_OVERHEAD_BYTES, ServingQueue, Turn};
use crate::{Message, Requester, Task, limits};

/// The disk may read so many times what the rate allows to be sent. Even a full page needs the records at both its ends.
const READ_PER_SENT_BYTE: usize = 2;
/// Once the server has been idle for this long, all advances are forgiven. Nobody is waiting for them to be repaid.
const IDLE: Duration = LONGEST_QUEUEING.saturating_mul(2);

/// What a peer asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HistoryRequest {
    /// The entries `from..=through`, or some of the first, proved in the log of length `under`.
    Entries { from: Position, through: Position, under: Position },
    /// Up to `limit` consecutive checkpoints.
    Checkpoints { from: Epoch, limit: usize },
    /// What is left of the block of this time, whose entries are lost `around` a position.
    Remains { around: Position, time: Time },
}

impl HistoryRequest {
    /// The answer to a request for entries that a log of this `length` cannot serve. If the log is shorter than `under`,
    /// the answer says how long it is.
    pub fn refusal(self, length: Position) -> Option<Message> {
        let Self::Entries { from, through, under } = self else { return None };
        let is_held = Position(1) <= from && from <= through && through <= under && under <= length;
        (!is_held).then(|| Message::Entries { from, under: under.min(length), proved: None })
    }

    /// The answer of a server that is busy. Those who ask for anything but entries repeat their requests unprompted.
    pub fn not_now(self) -> Option<Message> {
        let Self::Entries { from, under, .. } = self else { return None };
        Some(Message::EntriesNotNow { from, under })
    }

    fn first_entry(self) -> Option<Position> {
        if let Self::Entries { from, .. } = self { Some(from) } else { None }
    }
}

/// What a read has cost, in bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cost {
    pub sent: usize,
    pub read: usize,
}

impl Cost {
    /// That of a read which is sent as it is.
    pub fn of(bytes: usize) -> Self {
        Self { sent: bytes, read: bytes }
    }
}

/// A read that is under way.
#[derive(Debug)]
struct Read {
    peer: PublicKey,
    turn: Turn,
    is_advance: bool,
}

/// The requests that wait, and the reads under way.
#[derive(Debug)]
pub(crate) struct HistoryServer {
    queue: ServingQueue<Fetch<HistoryRequest>>,
    front: Front,
    /// Whether the next read may go to the front.
    is_fronts_turn: bool,
    /// The length of our log, when entries were last asked for.
    length: Position,
    rate: ServingRate,
    most_mib_per_second: u32,
    reading: VecDeque<Read>,
    /// When the disk turned to the oldest read under way, or finished the last.
    reading_since: Time,
}

fn empty_queue() -> ServingQueue<Fetch<HistoryRequest>> {
    ServingQueue::new(FLOOR_MIB_PER_SECOND, limits::WAITING_PEER_REQUESTS)
}

impl HistoryServer {
    /// A server that never goes faster than this.
    pub fn new(most_mib_per_second: u32) -> Self {
        Self {
            queue: empty_queue(),
            front: Front::default(),
            is_fronts_turn: false,
            length: Position(0),
            rate: ServingRate::default(),
            most_mib_per_second,
            reading: VecDeque::new(),
            reading_since: Time(0),
        }
    }

    /// The log has grown by so many entries and bytes.
    pub fn on_committed(&mut self, now: Time, entries: usize, bytes: usize) {
        self.rate.on_committed(now, entries, bytes);
    }

    /// The rate at which blocks should be served, as the log has lately grown.
    pub fn blocks_mib_per_second(&self, now: Time) -> u32 {
        self.rate.blocks_mib_per_second(now, self.most_mib_per_second)
    }

    /// Our log has this length.
    pub fn set_length(&mut self, length: Position) {
        self.length = length;
    }

    /// Queues a request, unless it is waiting already, or its peer has too many waiting.
    pub fn ask(&mut self, flow: Flow, fetch: Fetch<HistoryRequest>, out: &mut Outbox) {
        let Fetch { peer, asked: now, request } = fetch;
        let is_idle = self.reading.is_empty() && self.queue.waiting[0].is_empty();
        if is_idle && now - self.reading_since.max(self.queue.limiter.ready_at()) >= IDLE {
            (self.queue, self.front) = (empty_queue(), Front::default());
        }
        if self.queue.waiting[0].waiting(flow.key).any(|it| (it.peer, it.request) == (peer, request)) {
            return;
        }
        if let HistoryRequest::Entries { from, under, .. } = request {
            self.front.on_asked(flow, (from, under), self.log());
        }
        refuse(self.queue.admit(Turn { kind: 0, flow }, fetch, limits::READS_PER_PEER), out);
    }

    /// Begins the reads that may begin. Each must be reported to [`Self::finished`]. Only what is synced is served, so
    /// that a peer never holds entries whose commit proof we could forget.
    pub fn poll(&mut self, now: Time, out: &mut Outbox) {
        refuse(self.queue.expire(now), out);
        while let Some(Fetch { peer, request, .. }) = self.begin_read(now) {
            let requester = Requester::Peer(peer);
            match request {
                HistoryRequest::Entries { from, through, under } => {
                    let limit = usize::try_from(through.0 - from.0 + 1).unwrap_or(usize::MAX);
                    let task =
                        Task::ReadEntries { requester, from, under, limit, max_bytes: limits::PAGE_BYTES };
                    out.store_when_synced(under, task);
                }
                HistoryRequest::Checkpoints { from, limit } => {
                    out.store(Task::ReadCheckpoints { requester, from, limit })
                }
                HistoryRequest::Remains { around, time } => {
                    out.store(Task::ReadRemains { requester, around, time })
                }
            }
        }
        out.wake_at(self.queue.deadline(|_| true).min(self.queue.next_expiry()));
    }

    fn begin_read(&mut self, now: Time) -> Option<Fetch<HistoryRequest>> {
        if now < self.queue.deadline(|_| true) {
            return None;
        }
        let advance = if self.is_fronts_turn { self.take_from_front() } else { None };
        let is_advance = advance.is_some();
        let (turn, fetch) = advance.or_else(|| self.queue.pop(now, |_| true))?;
        self.is_fronts_turn = !is_advance;
        if self.reading.is_empty() {
            self.reading_since = now;
        }
        self.reading.push_back(Read { peer: fetch.peer, turn, is_advance });
        self.queue.begin_read(turn.kind);
        self.queue.limiter.set_rate(self.rate.mib_per_second(now, self.most_mib_per_second));
        self.queue.charge(now, turn, READ_OVERHEAD_BYTES);
        Some(fetch)
    }

    /// Of the member at the front, takes the request for the earliest entries, since it can execute no later ones without those.
    fn take_from_front(&mut self) -> Option<(Turn, Fetch<HistoryRequest>)> {
        let [waiting] = &mut self.queue.waiting;
        let earliest = |member| waiting.waiting(member).filter_map(|it| it.request.first_entry()).min();
        let flow = self.front.first(|member| earliest(member).is_some())?;
        let from = earliest(flow.key);
        Some((Turn { kind: 0, flow }, waiting.remove(flow.key, |it| it.request.first_entry() == from)?))
    }

    fn log(&self) -> Log {
        Log { length: self.length, entry_bytes: self.rate.entry_bytes() }
    }

    /// A read for this peer is done.
    pub(super) fn finished(&mut self, now: Time, peer: PublicKey, Cost { sent, read }: Cost) {
        let oldest = self.reading.iter().position(|read| read.peer == peer);
        let Read { turn: Turn { kind, flow }, is_advance, .. } =
            oldest.and_then(|index| self.reading.remove(index)).expect("the read was begun");
        self.queue.end_read(kind);
        let took = now - std::mem::replace(&mut self.reading_since, now);
        let bytes_per_second = self.queue.limiter.bytes_per_second() as f64;
        let bytes = sent.max(read / READ_PER_SENT_BYTE);
        let share = bytes.max((took.as_secs_f64() * bytes_per_second) as usize);
        self.queue.waiting[kind].charge(flow, share);
        self.queue.limiter.charge(now, bytes);
        self.front.on_served(flow.key, is_advance, READ_OVERHEAD_BYTES + share, self.log());
    }
}

fn refuse(fetches: impl IntoIterator<Item = Fetch<HistoryRequest>>, out: &mut Outbox) {
    for Fetch { peer, request, .. } in fetches {
        request.not_now().into_iter().for_each(|not_now| out.send(peer, not_now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::member;
    use crate::peers::serving_queue::MAX_READS;
    use crate::testing::{Fixture, millis};

    const HONEST: PublicKey = PublicKey([99; 32]);
    const PAGE: (usize, Duration) = (100_000, Duration::from_millis(1));
    const LENGTH: u64 = 1_000_000;

    fn page(from: u64) -> HistoryRequest {
        HistoryRequest::Entries { from: Position(from), through: Position(from), under: Position(from) }
    }

    /// Each key is of a member, and asks for the same four pages all the time, from a position on. A read for it has such a
    /// size and duration. Returns how many pages each key has got after so many seconds.
    fn served(seconds: u64, keys: &[(u8, u64, (usize, Duration))]) -> Vec<usize> {
        let (mut server, mut now, mut disk) = (HistoryServer::new(128), Time(1_000_000), VecDeque::new());
        let (mut out, mut pages) = (Fixture::new().out, vec![0; keys.len()]);
        server.set_length(Position(LENGTH));
        while now < Time(1_000_000 * (1 + seconds)) {
            for (nth, &(number, first, _)) in keys.iter().enumerate() {
                for request in (first..first + 4).map(page) {
                    server.ask(
                        member(number),
                        Fetch { peer: PublicKey([nth as u8; 32]), asked: now, request },
                        &mut out,
                    );
                }
            }
            disk.extend(std::iter::from_fn(|| server.begin_read(now)));
            assert!(disk.len() <= MAX_READS);
            let Some(Fetch { peer, .. }) = disk.pop_front() else {
                now = server.queue.deadline(|_| true);
                continue;
            };
            let (.., (bytes, takes)) = keys[usize::from(peer.0[0])];
            now = now + takes;
            server.finished(now, peer, Cost::of(bytes));
            pages[usize::from(peer.0[0])] += 1;
        }
        pages
    }

    /// Nine keys of one member and one of another ask for ten seconds. The nine claim to have nearly caught up, and each of
    /// their reads has the given size and duration. Returns how many pages each member got.
    fn pages_served(crowds_page: (usize, Duration)) -> (usize, usize) {
        let pages = served(10, &[vec![(1, 1, PAGE)], vec![(0, LENGTH - 4, crowds_page); 9]].concat());
        (pages[0], pages[1..].iter().sum())
    }

    #[test]
    fn members_get_equal_bytes_however_many_keys_they_have_and_whatever_their_reads_cost() {
        let (honest, crowd) = pages_served(PAGE);
        assert!(honest.abs_diff(crowd) < 5 && honest > 1400, "{honest} and {crowd}");
        let (honest, crowd) = pages_served((100 * PAGE.0, PAGE.1));
        assert!(honest > 70 * crowd, "{honest} and {crowd}");
    }

    #[test]
    fn a_small_read_that_takes_long_is_charged_for_its_time() {
        let (honest, crowd) = pages_served((100, Duration::from_millis(200)));
        assert!(honest > 40 * crowd, "{honest} and {crowd}");
    }

    #[test]
    fn of_twenty_laggards_the_one_that_is_furthest_on_gets_half_and_each_other_its_part_of_the_rest() {
        let pages = served(2, &Vec::from_iter((0..20).map(|nth| (nth, 1 + 1000 * u64::from(nth), PAGE))));
        let all: usize = pages.iter().sum();
        assert!(2 * pages[19] + 1 >= all && pages.iter().all(|&count| 40 * (count + 1) >= all), "{pages:?}");
    }

    /// The honest member's gap is 256 MB. With equal shares it would get a tenth of the server.
    #[test]
    fn liars_that_claim_to_have_nearly_caught_up_do_not_hold_the_front() {
        let liars = (1..10).map(|number| (number, LENGTH - 4, PAGE));
        let pages = served(10, &Vec::from_iter([(0, 1, PAGE)].into_iter().chain(liars)));
        assert!(5 * pages[0] >= pages.iter().sum(), "{pages:?}");
    }

    #[test]
    fn a_request_is_refused_if_its_peer_has_too_many_waiting_or_once_it_has_waited_too_long() {
        let (mut server, mut f) = (HistoryServer::new(128), Fixture::new());
        let refused = |f: &mut Fixture| {
            Vec::from_iter(f.sent().into_iter().map(|(_, message)| match message {
                Message::EntriesNotNow { from, .. } => from.0 as usize,
                other => panic!("{other:?}"),
            }))
        };
        for request in (0..=limits::READS_PER_PEER as u64).map(page) {
            server.ask(member(0), Fetch { peer: HONEST, asked: f.cx.now, request }, &mut f.out);
        }
        server.poll(f.cx.now, &mut f.out);
        assert_eq!(refused(&mut f), [limits::READS_PER_PEER]);

        f.advance(LONGEST_QUEUEING + millis(1));
        server.poll(f.cx.now, &mut f.out);
        assert_eq!(refused(&mut f), Vec::from_iter(MAX_READS..limits::READS_PER_PEER));
    }
}
