//! Whose turn it is to stop for maintenance. Nothing in the protocol depends on it.
//!
//! A node takes a turn only if a quorum of the others has said, during that attempt, that it stays. A node says so only
//! while it has neither a turn nor an attempt. So of all the nodes that have turns, the one whose attempt began last has
//! counted none of the others, and a quorum stays without them all.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::{PublicKey, Time};

/// An attempt this old gives way to a peer's, since its command may have been killed. That can only make an attempt fail.
const ABANDONED: Duration = Duration::from_secs(5);

/// Owns this node's turn, and its attempt at one. The node's shell keeps a turn on the disk.
#[derive(Debug, Default)]
pub(crate) struct Turn {
    attempt: Option<Attempt>,
    /// The number of the last attempt that succeeded.
    taken: Option<u32>,
}

#[derive(Debug)]
struct Attempt {
    number: u32,
    began: Time,
    staying: BTreeSet<PublicKey>,
}

impl Turn {
    /// A turn that an earlier run took has the number zero, which no attempt has.
    pub fn new(is_taken: bool) -> Self {
        Self { attempt: None, taken: is_taken.then_some(0) }
    }

    /// Begins an attempt, in place of any other.
    pub fn begin(&mut self, number: u32, now: Time) {
        self.attempt = Some(Attempt { number, began: now, staying: BTreeSet::new() });
    }

    /// A peer asks whether this node stays. Returns whether it may count on that.
    pub fn on_asked(&mut self, now: Time) -> bool {
        self.attempt.take_if(|attempt| now - attempt.began > ABANDONED);
        self.attempt.is_none() && self.taken.is_none()
    }

    /// A peer has answered the attempt with this number.
    pub fn on_staying(&mut self, peer: PublicKey, number: u32) {
        if let Some(attempt) = &mut self.attempt
            && attempt.number == number
        {
            attempt.staying.insert(peer);
        }
    }

    /// Ends this attempt, and takes the turn if those who stay `are_enough`.
    pub fn decide(&mut self, number: u32, are_enough: impl FnOnce(&BTreeSet<PublicKey>) -> bool) {
        if self.attempt.take_if(|it| it.number == number).is_some_and(|it| are_enough(&it.staying)) {
            self.taken = Some(number);
        }
    }

    /// The number of the attempt by which this node has its turn.
    pub fn taken(&self) -> Option<u32> {
        self.taken
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::SeededRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::testing::node;

    #[test]
    fn a_turn_never_lapses_and_an_attempt_that_gave_way_cannot_succeed() {
        let (mut turn, start) = (Turn::default(), Time::default());
        turn.begin(1, start);
        assert!(!turn.on_asked(start) && turn.on_asked(start + 2 * ABANDONED));
        turn.decide(1, |_| true);
        assert_eq!(turn.taken(), None);
        turn.begin(2, start);
        turn.decide(2, |_| true);
        assert!(!turn.on_asked(start + 1_000_000 * ABANDONED));
    }

    #[test]
    fn two_of_seven_get_turns_and_never_three_whatever_the_messages_and_the_clocks_do() {
        let mut most = 0;
        for seed in 0..200 {
            let (mut rng, mut turns) = (SeededRng::seed_from_u64(seed), <[Turn; 7]>::default());
            let (mut latest, mut in_flight) = ([0; 7], Vec::new());
            for step in 1..2000 {
                let now = Time::default() + ABANDONED * rng.random_range(0..4);
                let asker = rng.random_range(0..7);
                match rng.random_range(0..16) {
                    0 => {
                        latest[asker] = step;
                        turns[asker].begin(step, now);
                        in_flight.extend((0..7).filter(|&it| it != asker).map(|it| (asker, it, step, false)));
                    }
                    1 => turns[asker].decide(latest[asker], |staying| staying.len() >= 5),
                    _ if in_flight.is_empty() => {}
                    _ => match in_flight.swap_remove(rng.random_range(0..in_flight.len())) {
                        (asker, peer, number, true) => turns[asker].on_staying(node(peer as u16), number),
                        (asker, peer, number, false) => {
                            in_flight.extend(turns[peer].on_asked(now).then_some((asker, peer, number, true)))
                        }
                    },
                }
            }
            most = most.max(turns.iter().filter_map(Turn::taken).count());
        }
        assert_eq!(most, 2);
    }
}
