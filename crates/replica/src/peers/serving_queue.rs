//! Whose fetch is answered next, and when. The servers of blocks, of history and of the state each have one such queue.
//!
//! A server answers at a limited rate, which is divided among members by bytes. Only a few reads are on the disk's lane at
//! once, so that the queue forms here, where it is fair, and clients' reads never wait behind more than those.
//!
//! A fetch of history or of the state is served soon or [refused](ServingQueue::expire), so that its sender need not guess
//! whether to ask another server, and no server sends what has been fetched elsewhere meanwhile.

use std::time::Duration;

use epochal_flow::{FairQueue, RateLimiter};
use epochal_protocol::{PublicKey, Time};

use super::weights::{Flow, FlowKey, MEAN_WEIGHT};

/// What a member of mean weight may be sent in each round of a queue.
const QUANTUM_BYTES: u32 = 64 << 10;
/// One read of each kind runs while the next waits on the lane, so that the disk does not idle between them.
pub(crate) const MAX_READS: usize = 2;
/// What a fetch that may need the disk is charged as it begins, since even a small or empty answer takes time.
pub(crate) const READ_OVERHEAD_BYTES: usize = 16 << 10;
/// A [`Fetch`] that has waited this long is refused. The server looks for such fetches eight times as often.
pub(crate) const LONGEST_QUEUEING: Duration = Duration::from_millis(600);

/// A peer's request for history or for the state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Fetch<R> {
    pub peer: PublicKey,
    pub asked: Time,
    pub request: R,
}

/// The requests `T` that wait, the reads under way, and the rate. The `KINDS` of request take turns, so that none can starve another.
#[derive(Debug)]
pub(crate) struct ServingQueue<T, const KINDS: usize = 1> {
    /// Each server has its own rule for how many of one peer's requests may wait.
    pub waiting: [FairQueue<FlowKey, T>; KINDS],
    pub limiter: RateLimiter,
    reads: [usize; KINDS],
    next_kind: usize,
    next_expiry: Time,
}

/// Whose turn it was, and for which kind of request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    pub kind: usize,
    pub flow: Flow,
}

impl<T, const KINDS: usize> ServingQueue<T, KINDS> {
    /// Up to `capacity` requests of each kind may wait.
    pub fn new(mib_per_second: u32, capacity: usize) -> Self {
        Self {
            waiting: [(); KINDS].map(|()| FairQueue::new(QUANTUM_BYTES / MEAN_WEIGHT, capacity)),
            limiter: RateLimiter::new(mib_per_second),
            reads: [0; KINDS],
            next_kind: 0,
            next_expiry: Time(0),
        }
    }

    /// Takes the next request of a kind for which the server `is_free`, if the rate allows it.
    pub fn pop(&mut self, now: Time, is_free: impl Fn(usize) -> bool) -> Option<(Turn, T)> {
        let kind = self.kind_in_turn(is_free)?;
        if now < self.limiter.ready_at() {
            return None;
        }
        self.next_kind = (kind + 1) % KINDS;
        self.waiting[kind].pop().map(|(flow, request)| (Turn { kind, flow }, request))
    }

    /// When [`Self::pop`] next has something to give, unless a read ends first.
    pub fn deadline(&self, is_free: impl Fn(usize) -> bool) -> Time {
        self.kind_in_turn(is_free).map_or(Time::NEVER, |_| self.limiter.ready_at())
    }

    fn kind_in_turn(&self, is_free: impl Fn(usize) -> bool) -> Option<usize> {
        let mut kinds = (self.next_kind..KINDS).chain(0..self.next_kind);
        kinds.find(|&kind| !self.waiting[kind].is_empty() && self.reads[kind] < MAX_READS && is_free(kind))
    }

    /// Counts bytes against the rate, and against the share of the member whose turn it was.
    pub fn charge(&mut self, now: Time, turn: Turn, bytes: usize) {
        self.waiting[turn.kind].charge(turn.flow, bytes);
        self.limiter.charge(now, bytes);
    }

    /// The request that was just taken goes to the disk.
    pub fn begin_read(&mut self, kind: usize) {
        self.reads[kind] += 1;
        assert!(self.reads[kind] <= MAX_READS, "the queue forms here, and not on the disk's lane");
    }

    pub fn end_read(&mut self, kind: usize) {
        self.reads[kind] -= 1;
    }
}

/// Each method returns the fetches that the server must refuse.
impl<R, const KINDS: usize> ServingQueue<Fetch<R>, KINDS> {
    /// Queues a fetch, unless its peer has the `most` of that kind waiting. Another fetch may have to make room for it.
    pub fn admit(&mut self, Turn { kind, flow }: Turn, fetch: Fetch<R>, most: usize) -> Option<Fetch<R>> {
        let waiting = &mut self.waiting[kind];
        if waiting.waiting(flow.key).filter(|earlier| earlier.peer == fetch.peer).count() >= most {
            return Some(fetch);
        }
        waiting.push(flow, fetch, 1).pop()
    }

    /// Takes out the fetches that have waited for the [longest](LONGEST_QUEUEING) time.
    pub fn expire(&mut self, now: Time) -> Vec<Fetch<R>> {
        if now < self.next_expiry {
            return Vec::new();
        }
        self.next_expiry = now + LONGEST_QUEUEING / 8;
        let is_stale = |fetch: &Fetch<R>| now - fetch.asked >= LONGEST_QUEUEING;
        self.waiting.iter_mut().flat_map(|queue| queue.expire(is_stale)).collect()
    }

    /// When [`Self::expire`] should next be called.
    pub fn next_expiry(&self) -> Time {
        if self.waiting.iter().all(FairQueue::is_empty) { Time::NEVER } else { self.next_expiry }
    }
}
