//! Sharing the signatures of one block among workers.
//!
//! No worker waits for another. The parts share a tally, and whichever finishes last reports the verdict, so the replica
//! hears once of each block however it was divided.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use epochal_protocol::{NetworkId, Payload, Request, RequestVerifier, SeededRng};

/// The fewest signatures in a part. In a batch of this size each costs about 1.4 times what it does in a full block, and
/// in a batch of half the size 1.7 times.
const MIN_PART: usize = 512;
/// The same while processors are scarce. A part of this size costs under a tenth more, and a block that has several would
/// otherwise keep its vote waiting for one worker while others idle.
const MIN_THRIFTY_PART: usize = 2048;

/// The workers with which a job may be shared.
#[derive(Clone, Copy, Debug, Default)]
pub struct IdleWorkers {
    /// How many have nothing to do.
    pub count: usize,
    /// Whether they would have to compete for processors.
    pub are_contended: bool,
}

/// What the workers found a block's payload to be.
#[derive(Debug)]
pub(crate) enum Verdict {
    Valid(Payload),
    Invalid,
    /// These shards do not give the payload, though others might.
    Undecodable,
}

/// A range of a payload's requests.
#[derive(Debug)]
pub(crate) struct PayloadPart {
    payload: Payload,
    range: Range<usize>,
    tally: Arc<Tally>,
}

#[derive(Debug)]
struct Tally {
    unfinished: AtomicUsize,
    has_failed: AtomicBool,
}

impl PayloadPart {
    /// Divides a payload into equal parts that cover it: at least one, and at most one more for each idle worker.
    pub fn split(payload: Payload, idle: IdleWorkers) -> Vec<Self> {
        let requests = payload.requests().len();
        let least = if crate::probe::knob("split") { 128 } else if idle.are_contended { MIN_THRIFTY_PART } else { MIN_PART };
        let parts = (requests / least).clamp(1, 1 + idle.count);
        let tally =
            Arc::new(Tally { unfinished: AtomicUsize::new(parts), has_failed: AtomicBool::new(false) });
        let part = |nth: usize| {
            let range = nth * requests / parts..(nth + 1) * requests / parts;
            Self { payload: payload.clone(), range, tally: tally.clone() }
        };
        (0..parts).map(part).collect()
    }

    /// The weight of the requests in this part.
    pub fn bytes(&self) -> usize {
        self.payload.requests()[self.range.clone()].iter().map(Request::weight).sum()
    }

    /// Verifies this part. If it is the last to finish, returns the verdict on the whole payload.
    pub fn verify(
        self,
        network: NetworkId,
        verifier: RequestVerifier,
        rng: &mut SeededRng,
    ) -> Option<Verdict> {
        if !self.payload.is_valid_in(self.range, network, verifier, rng) {
            self.tally.has_failed.store(true, Ordering::SeqCst);
        }
        if self.tally.unfinished.fetch_sub(1, Ordering::SeqCst) > 1 {
            return None;
        }
        Some(if self.tally.has_failed.load(Ordering::SeqCst) {
            Verdict::Invalid
        } else {
            Verdict::Valid(self.payload)
        })
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{BatchVerifier, ClientId, Operation, RequestId, Sender, Sequence};
    use rand::SeedableRng;

    use super::*;
    use crate::testing::node_key;

    const REQUESTS: usize = 3 * MIN_PART + 2;

    fn request(network: NetworkId, nth: usize) -> Request {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(nth as u64) };
        Request::sign(network, &node_key(0), id, &Operation::Void).unwrap()
    }

    /// Whether each part in turn says that the payload is valid, if it says anything.
    fn verdicts(requests: &[Request], workers: usize) -> Vec<Option<bool>> {
        let rng = &mut SeededRng::seed_from_u64(0);
        let parts = PayloadPart::split(
            Payload::new(requests),
            IdleWorkers { count: workers - 1, are_contended: false },
        )
        .into_iter();
        let verdicts = parts.map(|part| part.verify(NetworkId::ZERO, BatchVerifier::Portable.into(), rng));
        verdicts.map(|verdict| verdict.map(|verdict| matches!(verdict, Verdict::Valid(_)))).collect()
    }

    #[test]
    fn contended_workers_share_only_a_block_whose_parts_would_be_large() {
        let parts = |requests| {
            let payload = Payload::new(&vec![request(NetworkId::ZERO, 0); requests]);
            PayloadPart::split(payload, IdleWorkers { count: 7, are_contended: true }).len()
        };
        assert_eq!([REQUESTS, 3 * MIN_THRIFTY_PART].map(parts), [1, 3]);
    }

    #[test]
    fn only_the_last_part_gives_a_verdict_and_a_forgery_in_any_part_decides_it() {
        let requests: Vec<_> = (0..REQUESTS).map(|nth| request(NetworkId::ZERO, nth)).collect();
        assert_eq!(verdicts(&requests, 1), [Some(true)]);
        assert_eq!(verdicts(&requests, 8), [None, None, Some(true)]);
        for forged in [0, REQUESTS / 3 - 1, REQUESTS / 3, REQUESTS - 1] {
            let mut requests = requests.clone();
            requests[forged] = request(NetworkId([1; 32]), forged);
            assert_eq!(verdicts(&requests, 8), [None, None, Some(false)], "request {forged}");
        }
    }
}
