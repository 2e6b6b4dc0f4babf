//! Turns the requests of a leader's next block into what it sends: the payload, its hash, and its shards.
//!
//! At a high rate a worker does that. At a low one the ordering thread does, because it has the time, and handing the
//! work over would add a wait for a processor to every block, just where processors are scarce.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Request, Time, View};

use super::body::BlockBody;
use super::relays::Relays;
use crate::job::Work;
use crate::outbox::Outbox;

/// The ordering thread builds blocks up to this many bytes for each millisecond between them. That is 50,000 transfers
/// a second, and takes about 2% of its time.
const INLINE_BYTES_PER_MS: u128 = 8 << 10;
/// Every worker may be in the middle of a slow check. A leader that waited for one would fall silent, and be timed out.
const WORKER_PATIENCE: Duration = Duration::from_millis(50);
/// Building a block takes longer than signing it, so at the highest rates several are built at once.
const MAX_BODIES: usize = 3;

/// Whether the ordering thread should itself encode so many bytes, where payloads follow one another at this pace.
fn is_built_inline(bytes: usize, pace: Duration) -> bool {
    bytes as u128 <= INLINE_BYTES_PER_MS * pace.as_millis()
}

/// Builds a view's bodies, and gives them out in the order in which they were begun. A body is good only for its view, since its
/// requests were chosen on that branch. If the leader moves on meanwhile it is dropped, and those who forwarded its requests send
/// them again.
#[derive(Debug, Default)]
pub(crate) struct BlockBuilder {
    view: View,
    /// Each under its ticket.
    bodies: BTreeMap<u64, Stage>,
    tickets: u64,
}

#[derive(Debug)]
enum Stage {
    /// With a worker, which is given up on when it is `due`.
    Building {
        due: Time,
        requests: Arc<Vec<Request>>,
        relays: Relays,
    },
    Built(BlockBody),
}

impl BlockBuilder {
    /// Returns the body, unless a worker is building it. Blocks follow one another at this `pace`.
    pub fn build(
        &mut self,
        view: View,
        requests: Vec<Request>,
        relays: Relays,
        now: Time,
        pace: Duration,
        out: &mut Outbox,
    ) -> Option<BlockBody> {
        if std::mem::replace(&mut self.view, view) != view {
            self.clear();
        }
        let bytes: usize = requests.iter().map(Request::weight).sum();
        if self.bodies.is_empty() && is_built_inline(bytes, pace) {
            return Some(BlockBody::new(&requests, relays));
        }
        let (due, requests) = (now + WORKER_PATIENCE, Arc::new(requests));
        self.tickets += 1;
        out.wake_at(due);
        out.work(Work::Build(self.tickets, requests.clone(), relays.clone()));
        self.bodies.insert(self.tickets, Stage::Building { due, requests, relays });
        None
    }

    /// Drops every body. No ticket is ever used again, so a worker's late result is dropped too.
    pub fn clear(&mut self) {
        self.bodies.clear();
    }

    /// Takes a worker's result.
    pub fn on_built(&mut self, ticket: u64, body: BlockBody) {
        if let Some(stage) = self.bodies.get_mut(&ticket) {
            *stage = Stage::Built(body);
        }
    }

    /// Whether a body for this view is with a worker, or is back and has not been taken.
    pub fn has_begun(&self, view: View) -> bool {
        self.view == view && !self.bodies.is_empty()
    }

    /// Whether another body may be begun behind those.
    pub fn has_room(&self) -> bool {
        self.bodies.len() < MAX_BODIES
    }

    /// The oldest body of this view, if it is back. If its worker is late, it is built here.
    pub fn take(&mut self, view: View, out: &mut Outbox) -> Option<BlockBody> {
        let oldest = self.bodies.first_entry()?;
        if self.view != view || matches!(oldest.get(), Stage::Building { due, .. } if !out.poll(*due)) {
            return None;
        }
        Some(match oldest.remove() {
            Stage::Building { requests, relays, .. } => BlockBody::new(&requests, relays),
            Stage::Built(body) => body,
        })
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::PublicKey;

    use super::*;
    use crate::Action;
    use crate::job::Finding;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::{Fixture, millis};

    /// Builds a block of 160 KB from one client. Returns it, and its ticket if a worker was asked to.
    fn build(builder: &mut BlockBuilder, view: u64, client: u8, pace_ms: u64) -> (BlockBody, Option<u64>) {
        let Fixture { cx, mut out, .. } = Fixture::new();
        let (requests, relays) =
            (transfers(client, 0..4, 1000), Relays::for_everyone(vec![PublicKey::ZERO; 6]));
        if let Some(body) = builder.build(View(view), requests, relays, cx.now, millis(pace_ms), &mut out) {
            return (body, None);
        }
        let Some(Action::Work(job)) = out.take_actions().pop() else { panic!("no job") };
        let Finding::Built(ticket, body) = job.run().finding else { panic!("another job") };
        (body, Some(ticket))
    }

    #[test]
    fn a_worker_builds_a_block_only_if_the_rate_is_high_and_makes_the_same_one() {
        let [slow, fast] = [100, 10].map(|pace_ms| build(&mut BlockBuilder::default(), 1, 0, pace_ms));
        assert_eq!((slow.1.is_some(), fast.1.is_some()), (false, true));
        assert_eq!(slow.0.shards.unwrap().coding(), fast.0.shards.unwrap().coding());
    }

    #[test]
    fn a_body_that_comes_back_late_is_not_taken_for_a_later_view() {
        let (mut builder, out) = (BlockBuilder::default(), &mut Fixture::new().out);
        let [late, wanted] = [1, 2].map(|view| build(&mut builder, view, 0, 10));
        builder.on_built(late.1.unwrap(), late.0);
        assert!(builder.take(View(2), out).is_none() && builder.has_begun(View(2)));
        builder.on_built(wanted.1.unwrap(), wanted.0);
        assert!(builder.take(View(1), out).is_none() && builder.take(View(2), out).is_some());
        assert!(!builder.has_begun(View(2)));
    }

    #[test]
    fn bodies_that_are_built_at_once_are_taken_in_the_order_in_which_they_were_begun() {
        let (mut builder, out) = (BlockBuilder::default(), &mut Fixture::new().out);
        let built =
            [(0, 10), (1, 100), (2, 10)].map(|(client, pace_ms)| build(&mut builder, 1, client, pace_ms));
        let hashes = built.each_ref().map(|(body, _)| body.hash);
        assert!(!builder.has_room());
        for (body, ticket) in built.into_iter().rev() {
            assert!(builder.take(View(1), out).is_none());
            builder.on_built(ticket.unwrap(), body);
        }
        assert_eq!([(); 3].map(|()| builder.take(View(1), out).unwrap().hash), hashes);
    }
}
