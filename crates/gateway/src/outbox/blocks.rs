//! The sequences that one process may sign under. The gateways of a client share its window, and each takes whole *blocks* of it.
//!
//! A block belongs to whoever wins its first sequence, which is its *claim*. The multiples of [`FENCE_STEP`] stay free for fences.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use epochal_protocol::limits::{FENCE_STEP, SEQUENCE_WINDOW};

pub const BLOCK: u64 = 1 << 13;
/// The most sequences that are claimed ahead of need. Four gateways then hold one step of the window.
const MAX_RESERVE: u64 = 4 * BLOCK;
/// No claim ends further above the floor than this. A fence that makes room then voids only what is two steps behind the claim.
pub const REACH: u64 = SEQUENCE_WINDOW - FENCE_STEP;

/// The sequence that wins a block.
pub fn claim_of(block: u64) -> u64 {
    block * BLOCK + u64::from((block * BLOCK).is_multiple_of(FENCE_STEP))
}

/// The first block whose claim is not below this sequence.
pub fn first_from(sequence: u64) -> u64 {
    sequence / BLOCK + u64::from(claim_of(sequence / BLOCK) < sequence)
}

#[derive(Default)]
pub struct Blocks {
    /// The sequences that are this process's and have yet to be given out, in order.
    open: VecDeque<Range<u64>>,
    /// The blocks in which nothing is on its way that this process does not know of.
    own: BTreeSet<u64>,
    /// The highest floor that has been proved.
    floor: u64,
    /// One above the highest sequence that it has seen used.
    next: u64,
    last_claim: Option<u64>,
    /// How many were given out in this [period](Self::end_period), and in the one before.
    taken: [u64; 2],
}

impl Blocks {
    pub fn take(&mut self) -> Option<u64> {
        let sequence = self.open.front_mut()?.next();
        self.open.pop_front_if(|block| block.is_empty());
        self.taken[0] += 1;
        sequence
    }

    /// How many blocks to claim now, so that the stock lasts two periods.
    pub fn shortfall(&self) -> u64 {
        let reserve = (2 * self.taken[0].max(self.taken[1])).clamp(BLOCK / 2, MAX_RESERVE);
        reserve.saturating_sub(self.open.iter().map(|block| block.end - block.start).sum()).div_ceil(BLOCK)
    }

    /// Says whether any sequence was given out in the period.
    pub fn end_period(&mut self) -> bool {
        self.taken = [0, self.taken[0]];
        self.taken[1] > 0
    }

    pub fn on_won(&mut self, block: u64) {
        self.last_claim = Some(claim_of(block));
        self.own.insert(block);
        self.open.push_back(claim_of(block) + 1..(block + 1) * BLOCK);
        self.on_floor(self.floor);
    }

    /// Says whether that has taken any of its sequences.
    pub fn on_floor(&mut self, floor: u64) -> bool {
        self.floor = self.floor.max(floor);
        self.own = self.own.split_off(&(self.floor.saturating_sub(SEQUENCE_WINDOW) / BLOCK));
        self.skip_to(self.floor)
    }

    /// Gives up the blocks that the next fence for room would void, given one above the highest used sequence.
    pub fn on_next(&mut self, next: u64) {
        self.next = self.next.max(next);
        self.skip_to(next.saturating_sub(REACH - FENCE_STEP - MAX_RESERVE));
    }

    /// Passes what another program of this client has used in the block that is in use.
    pub fn on_intruder(&mut self, next: u64) {
        if self.open.front().is_some_and(|block| next <= block.end) {
            self.skip_to(next);
        }
    }

    fn skip_to(&mut self, sequence: u64) -> bool {
        let has_lost = self.open.front().is_some_and(|block| block.start < sequence);
        self.open.iter_mut().for_each(|block| block.start = block.start.max(sequence));
        self.open.retain(|block| !block.is_empty());
        has_lost
    }

    /// Takes note that a request may be on its way whose order this process has forgotten.
    pub fn abandon(&mut self, sequence: u64) {
        self.own.remove(&(sequence / BLOCK));
    }

    /// Whether this process knows of every request that any gateway has signed among these sequences.
    pub fn knows_all_of(&self, sequences: Range<u64>) -> bool {
        (sequences.start / BLOCK..sequences.end.div_ceil(BLOCK)).all(|block| self.own.contains(&block))
    }

    /// Whether that holds of the whole window, as far as it has seen.
    pub fn is_alone(&self) -> bool {
        self.knows_all_of(self.floor..self.next)
    }

    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// A sequence that is used.
    pub fn last_claim(&self) -> Option<u64> {
        self.last_claim
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn winning(blocks: impl IntoIterator<Item = u64>) -> Blocks {
        let mut all = Blocks::default();
        blocks.into_iter().for_each(|block| all.on_won(block));
        all
    }

    #[test]
    fn only_claimed_sequences_are_given_out_and_none_is_a_claim_or_a_fences() {
        assert_eq!(Blocks::default().take(), None);
        let (mut blocks, step) = (winning([15, 16, 20]), FENCE_STEP / BLOCK);
        let all = Vec::from_iter(std::iter::from_fn(|| blocks.take()));
        assert!(all.is_sorted_by(|a, b| a < b) && all.len() as u64 == 3 * BLOCK - 4);
        for sequence in all {
            assert!([15, step, 20].contains(&(sequence / BLOCK)) && sequence > claim_of(sequence / BLOCK));
        }
        assert_eq!([0, 1, 2, BLOCK, FENCE_STEP + 1].map(first_from), [0, 0, 1, 1, step]);
    }

    #[test]
    fn a_fence_takes_the_blocks_below_it_even_if_their_claims_are_heard_of_later() {
        let mut blocks = winning([1]);
        assert!(blocks.on_floor(FENCE_STEP + 1) && !blocks.on_floor(0));
        blocks.on_won(2);
        assert_eq!((blocks.take(), blocks.shortfall()), (None, 1));
    }

    #[test]
    fn a_gateway_is_alone_only_if_it_won_every_block_and_has_forgotten_no_request() {
        let mut blocks = winning([1, 2, 4]);
        assert!(blocks.knows_all_of(BLOCK + 5..3 * BLOCK));
        assert!(!blocks.knows_all_of(BLOCK - 1..2 * BLOCK) && !blocks.knows_all_of(BLOCK..3 * BLOCK + 1));
        blocks.abandon(2 * BLOCK + 9);
        assert!(!blocks.knows_all_of(BLOCK + 5..3 * BLOCK));
    }

    #[test]
    fn the_reserve_follows_the_load() {
        let mut blocks = winning(1..4);
        assert_eq!(blocks.shortfall(), 0);
        while blocks.take().is_some() {}
        assert_eq!(
            [(); 3].map(|()| (blocks.shortfall(), blocks.end_period())),
            [(4, true), (4, false), (1, false)]
        );
    }
}
