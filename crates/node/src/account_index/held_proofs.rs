//! Proofs of lists that wait for the index to reach them.
//!
//! The ledger proves a list only as it stands now. An index that stays behind a busy ledger never reaches such a proof
//! within one call, so the proof is kept for the caller's retries. A statement needs no such proof, and keeps only its position.

use std::collections::BTreeMap;

use epochal_protocol::{ListId, Position};
use tokio::time::Instant;

use crate::limits;

/// For each list that is being asked for, the newest proof that the index has reached, and the next.
pub struct HeldProofs<P, K = ListId>(BTreeMap<K, Held<P>>);

struct Held<P> {
    reached: Option<(Position, P)>,
    /// No later call replaces it before it is reached, so the index cannot be kept chasing.
    awaited: (Position, P),
    asked_at: Instant,
}

impl<P, K> Default for HeldProofs<P, K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<P: Clone, K: Ord> HeldProofs<P, K> {
    /// Takes a proof that the index has not reached, and returns an earlier one from `least` to `through`, if it has one.
    pub fn exchange(
        &mut self,
        id: K,
        fresh: (Position, P),
        [least, through]: [Position; 2],
        now: Instant,
    ) -> Option<P> {
        self.0.retain(|_, held| now < held.asked_at + limits::HELD_PROOF_LIFE);
        let Some(held) = self.0.get_mut(&id) else {
            if self.0.len() < limits::HELD_PROOFS {
                self.0.insert(id, Held { reached: None, awaited: fresh, asked_at: now });
            }
            return None;
        };
        held.asked_at = now;
        if held.awaited.0 <= through {
            held.reached = Some(std::mem::replace(&mut held.awaited, fresh));
        }
        let (position, proof) = held.reached.as_ref()?;
        (least..=through).contains(position).then(|| proof.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochal_protocol::ClientId;

    use super::*;

    /// The ledger gains one entry in each second, and the index is `LAG` behind it.
    struct Busy(HeldProofs<u64>, Instant);
    const LAG: u64 = 7;

    impl Busy {
        fn ask(&mut self, client: u32, second: u64, least: u64) -> Option<u64> {
            let (id, now) = (ListId::Feed(ClientId(client)), self.1 + Duration::from_secs(second));
            self.0.exchange(id, (Position(second), second), [least, second - LAG].map(Position), now)
        }
    }

    #[test]
    fn an_index_that_stays_behind_serves_a_caller_that_retries_whoever_else_asks() {
        let mut busy = Busy(HeldProofs::default(), Instant::now());
        for began in (100..200).step_by(20) {
            let served = (began..began + 20).map(|second| {
                busy.ask(0, second, u64::MAX);
                busy.ask(0, second, began).inspect(|&at| assert!(began <= at && at + LAG <= second))
            });
            assert!(served.flatten().count() >= 20 - 2 * LAG as usize);
        }
    }

    #[test]
    fn a_proof_that_nobody_asks_for_is_dropped_and_their_number_is_bounded() {
        let mut busy = Busy(HeldProofs::default(), Instant::now());
        (0..2 * limits::HELD_PROOFS as u32).for_each(|client| _ = busy.ask(client, 100, 0));
        assert_eq!(busy.0.0.len(), limits::HELD_PROOFS);
        assert_eq!((busy.ask(0, 200, 0), busy.0.0.len()), (None, 1));
    }
}
