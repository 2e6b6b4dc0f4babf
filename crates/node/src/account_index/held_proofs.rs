//! Proved reads of the ledger that wait for the index to reach them.
//!
//! The ledger proves an account or a feed only as it stands now. An index that stays behind a busy one never reaches such a proof
//! within one call, so the proof is held for the caller's retries. The page then says by its position how old it is.

use std::collections::BTreeMap;

use epochal_protocol::{LedgerHead, Position};
use tokio::time::Instant;

use crate::limits;

/// For each account or list that is being asked for, the newest proof that the index has reached, and the next.
pub struct HeldProofs<K, P>(BTreeMap<K, Held<P>>);

struct Held<P> {
    reached: Option<Proof<P>>,
    /// No later call replaces it before it is reached, so the index cannot be kept chasing.
    awaited: Proof<P>,
}

struct Proof<P> {
    head: LedgerHead,
    made: Instant,
    proof: P,
}

impl<K, P> Default for HeldProofs<K, P> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord, P: Clone> HeldProofs<K, P> {
    /// Takes a proof under a head that the index has not reached. Returns an earlier one from `least` to `through`, if it has one
    /// that is recent and of the same epoch.
    pub fn exchange(
        &mut self,
        key: K,
        (head, proof): (LedgerHead, P),
        [least, through]: [Position; 2],
        now: Instant,
    ) -> Option<P> {
        let is_live = |it: &Proof<P>| now < it.made + limits::HELD_PROOF_LIFE && it.head.epoch >= head.epoch;
        self.0.retain(|_, held| is_live(&held.awaited));
        let fresh = Proof { head, made: now, proof };
        let Some(held) = self.0.get_mut(&key) else {
            // A full table gives up a proof that has been reached, so that no caller can keep the others out for long.
            if self.0.len() >= limits::HELD_PROOFS {
                let reached =
                    self.0.values().map(|it| it.awaited.head.position).min().filter(|&it| it <= through)?;
                self.0.extract_if(.., |_, it| it.awaited.head.position == reached).next();
            }
            self.0.insert(key, Held { reached: None, awaited: fresh });
            return None;
        };
        if held.awaited.head.position <= through {
            held.reached = Some(std::mem::replace(&mut held.awaited, fresh));
        }
        let reached = held.reached.as_ref().filter(|it| is_live(it))?;
        (least..=through).contains(&reached.head.position).then(|| reached.proof.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochal_protocol::{Epoch, Hash, Time};

    use super::*;

    const LAG: u64 = 7;

    /// The ledger gains one entry in each second, and closes an epoch in each thousandth.
    struct Busy(HeldProofs<usize, u64>, Instant);

    impl Busy {
        fn ask(&mut self, key: usize, second: u64, [least, through]: [u64; 2]) -> Option<u64> {
            let (epoch, position, zero) = (Epoch(second / 1000), Position(second), Hash::ZERO);
            let head = LedgerHead {
                epoch,
                position,
                time: Time(0),
                log_root: zero,
                state_root: zero,
                effects_hash: zero,
            };
            self.0.exchange(
                key,
                (head, second),
                [least, through].map(Position),
                self.1 + Duration::from_secs(second),
            )
        }
    }

    #[test]
    fn an_index_that_stays_behind_serves_a_caller_that_retries_whoever_else_asks() {
        let mut busy = Busy(HeldProofs::default(), Instant::now());
        for began in (100..200).step_by(20) {
            let served = (began..began + 20).map(|second| {
                busy.ask(0, second, [u64::MAX, second - LAG]);
                busy.ask(0, second, [began, second - LAG])
                    .inspect(|&at| assert!(began <= at && at + LAG <= second))
            });
            assert!(served.flatten().count() >= 20 - 2 * LAG as usize);
        }
    }

    #[test]
    fn a_proof_is_not_served_once_it_is_old_or_its_epoch_has_closed() {
        let mut busy = Busy(HeldProofs::default(), Instant::now());
        assert_eq!(
            [100, 101, 129, 130].map(|second| busy.ask(0, second, [0, 100])),
            [None, Some(100), Some(100), None]
        );
        assert_eq!([998, 999, 1000].map(|second| busy.ask(0, second, [0, 998])), [None, Some(998), None]);
    }

    #[test]
    fn a_full_table_makes_room_once_the_index_has_reached_a_proof() {
        let (mut busy, newcomer) = (Busy(HeldProofs::default(), Instant::now()), usize::MAX);
        (0..2 * limits::HELD_PROOFS).for_each(|key| _ = busy.ask(key, 100, [0, 99]));
        assert_eq!([101, 102].map(|second| busy.ask(newcomer, second, [0, second - 1])), [None, Some(101)]);
        assert_eq!(busy.0.0.len(), limits::HELD_PROOFS);
    }
}
