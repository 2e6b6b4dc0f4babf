//! Spreads out a vast committee's pings to many seats.
//!
//! When a stall ends, every node needs a quorum's word in the same moment, for its hearing and for its read gate. A million pings
//! at once would lose packets, and so cause the next stall. A *sweep* sends them within a second, to the heaviest seats first,
//! and stops as soon as their answers are enough.

use std::time::Duration;

use epochal_protocol::{PublicKey, Time};
use rand::seq::SliceRandom;

use super::table::Peers;
use crate::context::Context;
use crate::outbox::Outbox;

/// A sweep of every seat takes so many steps, this far apart.
const STEPS: usize = 20;
const STEP: Duration = Duration::from_millis(50);

/// Those who have yet to be pinged, with the next one last.
#[derive(Debug, Default)]
pub(crate) struct Sweep {
    waiting: Vec<PublicKey>,
    next_step: Time,
}

impl Sweep {
    /// How long it takes to ping so many.
    pub fn takes(cx: &Context, peers: usize) -> Duration {
        if cx.is_vast() { STEP * (peers * STEPS / cx.seats()) as u32 } else { Duration::ZERO }
    }

    /// Takes peers to ping, and returns those that need not wait for [`Self::poll`].
    pub fn add(
        &mut self,
        cx: &Context,
        to: Vec<PublicKey>,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Vec<PublicKey> {
        if !cx.is_vast() || to.is_empty() {
            return to;
        }
        self.waiting.extend(to);
        self.waiting.sort_unstable();
        self.waiting.dedup();
        self.waiting.shuffle(&mut out.rng);
        let stake = |peer: &PublicKey| cx.committee.weigh(cx.committee.seat_of(peer));
        self.waiting.sort_by_cached_key(|peer| (peers.is_answering(cx, peer), stake(peer)));
        out.wake();
        Vec::new()
    }

    /// The peers to ping now, as long as their word `is_wanted`.
    pub fn poll(&mut self, cx: &Context, is_wanted: bool, out: &mut Outbox) -> Vec<PublicKey> {
        if !is_wanted {
            self.waiting.clear();
        }
        if self.waiting.is_empty() || !out.poll_every(STEP, &mut self.next_step) {
            return Vec::new();
        }
        self.waiting.split_off(self.waiting.len().saturating_sub(cx.seats().div_ceil(STEPS)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::testing::{Fixture, node};

    #[test]
    fn a_sweep_pings_each_seat_once_and_the_heaviest_first_until_nobody_wants_their_word() {
        let (mut f, mut sweep) = (Fixture::with_stakes(&Vec::from_iter(1..=40)), Sweep::default());
        f.connect_all();
        let all = f.peers.connected();
        assert_eq!(sweep.add(&f.cx, all.clone(), &f.peers, &mut f.out), all);
        f.cx.tuning.vast_seats = 32;
        for steps_wanted in [STEPS, 3] {
            for _ in 0..2 {
                assert_eq!(sweep.add(&f.cx, all.clone(), &f.peers, &mut f.out), []);
            }
            let steps = Vec::from_iter((0..2 * STEPS).map(|step| {
                f.advance(STEP);
                sweep.poll(&f.cx, step != steps_wanted, &mut f.out)
            }));
            assert_eq!(steps[0], [38, 39].map(node));
            let pinged = steps.concat();
            assert_eq!(
                [pinged.len(), BTreeSet::from_iter(pinged).len()],
                [all.len().min(2 * steps_wanted); 2]
            );
        }
    }
}
