//! The batches that peers have forwarded, while their signatures are yet to be checked.
//!
//! Members take turns by weight, counted in bytes, so none can starve the rest, and one alone may use all that is idle.
//! The same holds for memory. A batch stays in the buffer that it came in, and nothing here reads a request's bytes.
//!
//! A slow leader may not get through one round in its term. The order of the turns is therefore secret, and new in each
//! term. If it were known, Byzantine members could come before an honest one in every leader's queue, for ever.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use epochal_flow::FairQueue;
use epochal_protocol::{Request, SeededRng, Time};
use rand::Rng;

use super::secret_seed::SecretSeed;
use crate::limits;
use crate::peers::{Flow, FlowKey, MEAN_WEIGHT};

/// What all the seats together get in one round. The turns of all Byzantine members then fit into one job, whatever the size
/// of the committee. A turn that could fill a job would keep out all the others, in any order.
const ROUND_BYTES: u32 = 150 << 10;
/// A smaller committee has shorter rounds. A member of mean weight then gets about 36 single transfers in each.
const LEAST_SEATS: usize = 25;

/// Consecutive requests of one forwarded batch.
#[derive(Debug)]
pub(super) struct Slice {
    /// The member that forwarded it.
    pub from: FlowKey,
    batch: Arc<[Request]>,
    range: Range<usize>,
    came: Time,
}

impl Slice {
    pub fn requests(&self) -> &[Request] {
        &self.batch[self.range.clone()]
    }

    /// Splits off at most `count` requests, and stops as soon as they weigh `room`. Also returns their weight.
    fn split_front(&mut self, count: usize, room: usize) -> (Self, usize) {
        let (mut taken, mut bytes) = (0, 0);
        for request in self.requests().iter().take(count) {
            (taken, bytes) = (taken + 1, bytes + request.weight());
            if bytes >= room {
                break;
            }
        }
        let range = self.range.start..self.range.start + taken;
        self.range.start = range.end;
        (Self { batch: self.batch.clone(), range, ..*self }, bytes)
    }
}

/// A fair queue of batches, by the member that forwarded them.
#[derive(Debug)]
pub(super) struct Unchecked {
    /// Each member is under its rank in `order`.
    queue: FairQueue<(u64, FlowKey), Slice>,
    /// Drawn when the first batch comes.
    order: Option<SecretSeed>,
    /// A round is divided among this many. Each has all of it as credit, and is charged this many times for a byte.
    seats: usize,
    requests: usize,
}

impl Default for Unchecked {
    fn default() -> Self {
        let queue = FairQueue::new(ROUND_BYTES / MEAN_WEIGHT, limits::PROPOSAL_QUEUE_BYTES);
        Self { queue, order: None, seats: LEAST_SEATS, requests: 0 }
    }
}

impl Unchecked {
    /// How many requests wait.
    pub fn len(&self) -> usize {
        self.requests
    }

    /// Sizes the turns for a committee of so many seats.
    pub fn set_seats(&mut self, seats: usize) {
        self.seats = seats.max(LEAST_SEATS);
    }

    /// Queues a batch, whose first `light` requests pass the member's others. If memory is short, the member that holds
    /// the most for its weight loses its newest batches.
    pub fn push(
        &mut self,
        flow: Flow,
        batch: Arc<[Request]>,
        light: usize,
        now: Time,
        secrets: &mut SeededRng,
    ) {
        let rank = self.order.get_or_insert_with(|| SecretSeed(secrets.next_u64())).hash_one(flow.key);
        let flow = epochal_flow::Flow { key: (rank, flow.key), weight: flow.weight };
        // Any part of a batch holds on to all its memory, and is counted so until the last of it has left.
        let size = batch.iter().map(Request::weight).sum();
        let light = light.min(batch.len());
        for (range, is_light) in [(0..light, true), (light..batch.len(), false)] {
            if !range.is_empty() {
                self.requests += range.len();
                let slice = Slice { from: flow.key.1, batch: batch.clone(), range, came: now };
                let dropped = self.queue.push_or_pass(flow, slice, size, is_light);
                self.requests -= dropped.iter().map(|slice| slice.range.len()).sum::<usize>();
            }
        }
    }

    /// Drops the batches that came at a time which `is_stale`.
    pub fn expire(&mut self, is_stale: impl Fn(Time) -> bool) {
        let dropped = self.queue.expire(|slice| is_stale(slice.came));
        self.requests -= dropped.iter().map(|slice| slice.range.len()).sum::<usize>();
    }

    /// The requests for one job: at `most` so many, of about `room` bytes. A batch that outlasts its member's turn is split, so a
    /// member gains nothing by sending large ones.
    pub fn take(&mut self, most: usize, room: usize) -> Vec<Slice> {
        let (mut slices, mut count, mut bytes) = (Vec::new(), 0, 0);
        while count < most
            && bytes < room
            && let Some((flow, credit, front)) = self.queue.peek_mut()
        {
            let turn = credit.div_ceil(self.seats);
            let (slice, weight) = front.split_front(most - count, turn.min(room - bytes));
            if front.range.is_empty() {
                self.queue.pop();
            }
            self.queue.charge(flow, weight * self.seats);
            (count, bytes) = (count + slice.range.len(), bytes + weight);
            slices.push(slice);
        }
        self.requests -= count;
        assert_eq!(self.requests == 0, self.queue.is_empty(), "the count follows the queue");
        slices
    }
}
