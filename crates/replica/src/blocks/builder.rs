//! Turns the requests of a leader's next block into what it sends: the payload, its hash, and its shards.
//!
//! At a high rate a worker does that. At a low one the ordering thread does, because it has the time, and handing the
//! work over would add a wait for a processor to every block, just where processors are scarce.

use std::time::Duration;

use epochal_protocol::{Request, Time};

use super::body::{BlockBody, Slot};
use super::relays::Relays;
use crate::job::Work;
use crate::outbox::Outbox;

/// The ordering thread builds blocks up to this many bytes for each millisecond between them. That is 50,000 transfers
/// a second, and takes about 2% of its time.
const INLINE_BYTES_PER_MS: u128 = 8 << 10;
/// Every worker may be in the middle of a slow check. A leader that waited for one would fall silent, and be timed out.
const WORKER_PATIENCE: Duration = Duration::from_millis(50);

/// Whether the ordering thread should itself encode so many bytes, where payloads follow one another at this pace.
pub(crate) fn is_built_inline(bytes: usize, pace: Duration) -> bool {
    bytes as u128 <= INLINE_BYTES_PER_MS * pace.as_millis()
}

/// Builds one block at a time. A body is good only for the slot that it was built for, since its requests were chosen
/// on that branch. If the leader moves on meanwhile it is dropped, and those who forwarded its requests send them again.
#[derive(Debug, Default)]
pub(crate) struct BlockBuilder {
    /// The latest slot that was given to a worker, and its body once that is back.
    handed_over: Option<(Slot, Option<BlockBody>)>,
    /// Until it is back: when to give up on the worker, and what to build it from.
    fallback: Option<(Time, Vec<Request>, Relays)>,
}

impl BlockBuilder {
    /// Returns the body, unless a worker is building it. Blocks follow one another at this `pace`.
    pub fn build(
        &mut self,
        slot: Slot,
        requests: Vec<Request>,
        relays: Relays,
        now: Time,
        pace: Duration,
        out: &mut Outbox,
    ) -> Option<BlockBody> {
        let bytes: usize = requests.iter().map(Request::weight).sum();
        if is_built_inline(bytes, pace) {
            return Some(BlockBody::new(requests, relays));
        }
        self.handed_over = Some((slot, None));
        self.fallback = Some((now + WORKER_PATIENCE, requests.clone(), relays.clone()));
        out.wake_at(now + WORKER_PATIENCE);
        out.work(Work::Build(slot, requests, relays));
        None
    }

    /// Takes a worker's result.
    pub fn on_built(&mut self, slot: Slot, body: BlockBody) {
        if self.has_begun(slot) {
            (self.handed_over, self.fallback) = (Some((slot, Some(body))), None);
        }
    }

    /// Builds the body for this slot here, if its worker is late.
    pub fn hurry(&mut self, slot: Slot, out: &mut Outbox) {
        if self.has_begun(slot)
            && let Some((_, requests, relays)) = self.fallback.take_if(|(due, ..)| out.poll(*due))
        {
            self.on_built(slot, BlockBody::new(requests, relays));
        }
    }

    /// Whether the body for this slot is with a worker, or is back and has not been taken.
    pub fn has_begun(&self, slot: Slot) -> bool {
        self.handed_over.as_ref().is_some_and(|(begun, _)| *begun == slot)
    }

    /// The body that was begun for this slot, if it is back.
    pub fn take(&mut self, slot: Slot) -> Option<BlockBody> {
        self.handed_over.take_if(|(begun, body)| *begun == slot && body.is_some())?.1
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{
        BlockId, BlockRef, Height, NetworkId, Position, PublicKey, SeededRng, Time, View,
    };
    use rand::SeedableRng;

    use super::*;
    use crate::Action;
    use crate::job::Finding;
    use crate::mempool::proposal_queue::tests::transfers;

    fn slot(view: u64) -> Slot {
        (View(view), BlockRef { height: Height(1), id: BlockId::ZERO })
    }

    /// Builds a block of 160 KB, and returns it and whether a worker was asked to.
    fn build(builder: &mut BlockBuilder, slot: Slot, pace_ms: u64) -> (BlockBody, bool) {
        let mut out = Outbox::new(NetworkId::ZERO, SeededRng::seed_from_u64(0), Position(0), Time(0));
        let (requests, relays) = (transfers(0, 0..4, 1000), Relays::for_everyone(vec![PublicKey::ZERO; 6]));
        if let Some(body) =
            builder.build(slot, requests, relays, Time(0), Duration::from_millis(pace_ms), &mut out)
        {
            return (body, false);
        }
        let Some(Action::Work(job)) = out.take_actions().pop() else { panic!("no job") };
        let Finding::Built(_, body) = job.run().finding else { panic!("another job") };
        (body, true)
    }

    #[test]
    fn a_worker_builds_a_block_only_if_the_rate_is_high_and_makes_the_same_one() {
        let [slow, fast] = [100, 10].map(|pace_ms| build(&mut BlockBuilder::default(), slot(1), pace_ms));
        assert_eq!((slow.1, fast.1), (false, true));
        assert_eq!(slow.0.shards.unwrap().coding(), fast.0.shards.unwrap().coding());
    }

    #[test]
    fn a_body_that_comes_back_late_is_not_taken_for_a_later_slot() {
        let mut builder = BlockBuilder::default();
        let [late, wanted] = [1, 2].map(|view| build(&mut builder, slot(view), 10).0);
        builder.on_built(slot(1), late);
        assert!(builder.take(slot(2)).is_none() && builder.has_begun(slot(2)));
        builder.on_built(slot(2), wanted);
        assert!(builder.take(slot(1)).is_none() && builder.take(slot(2)).is_some());
        assert!(!builder.has_begun(slot(2)));
    }
}
