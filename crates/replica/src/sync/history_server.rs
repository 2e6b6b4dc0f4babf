//! Decides whose read of old entries or checkpoints goes to the disk next.
//!
//! What a read costs is known only afterwards. Its member is then charged the bytes or the time that it took, whichever
//! is dearer, since a read from a remote archive can be small and slow.

use std::collections::VecDeque;

use epochal_protocol::{Epoch, Position, PublicKey, Time};

use super::serving_rate::{FLOOR_MIB_PER_SECOND, ServingRate};
use crate::outbox::Outbox;
use crate::peers::Flow;
use crate::peers::serving_queue::{READ_OVERHEAD_BYTES, ServingQueue, Turn};
use crate::{Message, Requester, Task, limits};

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
}

/// The requests that wait, and the reads under way.
#[derive(Debug)]
pub(crate) struct HistoryServer {
    queue: ServingQueue<(PublicKey, HistoryRequest)>,
    rate: ServingRate,
    most_mib_per_second: u32,
    reading: VecDeque<(PublicKey, Turn)>,
    /// When the disk turned to the oldest read under way.
    reading_since: Time,
}

impl HistoryServer {
    /// A server that never goes faster than this.
    pub fn new(most_mib_per_second: u32) -> Self {
        Self {
            queue: ServingQueue::new(FLOOR_MIB_PER_SECOND, limits::WAITING_PEER_REQUESTS),
            rate: ServingRate::default(),
            most_mib_per_second,
            reading: VecDeque::new(),
            reading_since: Time(0),
        }
    }

    /// The log has grown by so many bytes.
    pub fn on_committed(&mut self, now: Time, bytes: usize) {
        self.rate.on_committed(now, bytes);
    }

    /// Queues a request, unless it is waiting already. A peer that has too many waiting loses its oldest, which it
    /// has most likely given up on.
    pub fn ask(&mut self, flow: Flow, peer: PublicKey, request: HistoryRequest) {
        let [waiting] = &mut self.queue.waiting;
        if waiting.waiting(flow.key).any(|waiting| *waiting == (peer, request)) {
            return;
        }
        let is_own = |(requester, _): &(PublicKey, HistoryRequest)| *requester == peer;
        if waiting.waiting(flow.key).filter(|waiting| is_own(waiting)).count() >= limits::READS_PER_PEER {
            waiting.remove(flow.key, is_own);
        }
        waiting.push(flow, (peer, request), 1);
    }

    /// Begins the reads that may begin. Each must be reported to [`Self::finished`]. Only what is synced is served, so
    /// that a peer never holds entries whose commit proof we could forget.
    pub fn poll(&mut self, now: Time, out: &mut Outbox) {
        while let Some((peer, request)) = self.begin_read(now) {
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
        out.wake_at(self.queue.deadline(|_| true));
    }

    fn begin_read(&mut self, now: Time) -> Option<(PublicKey, HistoryRequest)> {
        let (turn, (peer, request)) = self.queue.pop(now, |_| true)?;
        if self.reading.is_empty() {
            self.reading_since = now;
        }
        self.reading.push_back((peer, turn));
        self.queue.begin_read(turn.kind);
        self.queue.limiter.set_rate(self.rate.mib_per_second(now, self.most_mib_per_second));
        self.queue.charge(now, turn, READ_OVERHEAD_BYTES);
        Some((peer, request))
    }

    /// A read for this peer is done, and cost so many bytes.
    pub fn finished(&mut self, now: Time, peer: PublicKey, bytes: usize) {
        let oldest = self.reading.iter().position(|(reader, _)| *reader == peer);
        let (_, Turn { kind, flow }) =
            oldest.and_then(|index| self.reading.remove(index)).expect("the read was begun");
        self.queue.end_read(kind);
        let took = now - std::mem::replace(&mut self.reading_since, now);
        let bytes_per_second = self.queue.limiter.bytes_per_second() as f64;
        self.queue.waiting[kind].charge(flow, bytes.max((took.as_secs_f64() * bytes_per_second) as usize));
        self.queue.limiter.charge(now, bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::peers::member;
    use crate::peers::serving_queue::MAX_READS;

    const HONEST: PublicKey = PublicKey([99; 32]);
    const PAGE: (usize, Duration) = (100_000, Duration::from_millis(1));

    fn page(from: u64) -> HistoryRequest {
        HistoryRequest::Entries { from: Position(from), through: Position(from), under: Position(from) }
    }

    /// Nine keys of one member and one of another ask all that they can for ten seconds. Each of the nine's reads has
    /// the given size and duration. Returns how many pages each member got.
    fn pages_served(crowds_page: (usize, Duration)) -> (usize, usize) {
        let (mut server, mut now, mut disk) = (HistoryServer::new(128), Time(1_000_000), VecDeque::new());
        let (mut to_honest, mut to_crowd) = (0, 0);
        while now < Time(11_000_000) {
            for from in 0..4 {
                server.ask(member(1), HONEST, page(from));
                (0..9).for_each(|observer| server.ask(member(0), PublicKey([observer; 32]), page(from)));
            }
            disk.extend(std::iter::from_fn(|| server.begin_read(now)));
            assert!(disk.len() <= MAX_READS);
            let Some((peer, _)) = disk.pop_front() else {
                now = server.queue.deadline(|_| true);
                continue;
            };
            let ((bytes, takes), count) =
                if peer == HONEST { (PAGE, &mut to_honest) } else { (crowds_page, &mut to_crowd) };
            now = now + takes;
            server.finished(now, peer, bytes);
            *count += 1;
        }
        (to_honest, to_crowd)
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
    fn a_peer_has_only_its_newest_requests_waiting() {
        let mut server = HistoryServer::new(128);
        (0..100).for_each(|from| server.ask(member(0), HONEST, page(from)));
        let oldest = 100 - limits::READS_PER_PEER as u64;
        assert_eq!(server.begin_read(Time(0)), Some((HONEST, page(oldest))));
    }
}
