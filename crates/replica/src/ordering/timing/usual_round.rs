//! How long a round has usually taken under recent leaders, and how large their blocks were, reckoned so that all validators
//! get the same figures.
//!
//! A leader and its voters must agree on the length of its term, and their own clocks do not let them: a voter near the
//! leader sees a block half a round trip sooner than one far away, and its QC no sooner. So this reads only the times in
//! the headers. A leader proposes as soon as a block that clients wait for is certified, so the time from that block to
//! the first that carries its QC is the leader's own measure of a round.
//!
//! A Byzantine leader can write any times. The figure is therefore a median over several terms, not counting the present.
//! A term in which nobody waited counts as zero. Otherwise, on an idle network, the only terms to count would be those that
//! a Byzantine leader had chosen to fill.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{BlockRef, Header, Time, View};

use super::pacer::LONGEST_ROUND;
use crate::limits;

const TERMS: usize = 9;

#[derive(Debug, Default)]
pub(super) struct UsualRound {
    /// The awaited blocks of the present view whose QCs no header has carried yet, with their times.
    awaited: VecDeque<(BlockRef, Time)>,
    /// The rounds of the present view, and their time in all.
    rounds: u32,
    time: Duration,
    /// The blocks of the present view, and their payloads' bytes in all.
    blocks: u64,
    bytes: u64,
    /// Whether a header of the present view has carried a QC of that view.
    has_progressed: bool,
    /// The mean round and the mean payload of each recent term, the newest first.
    terms: VecDeque<(Duration, u64)>,
    median: Duration,
    median_payload: u64,
}

fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut sorted = Vec::from_iter(values);
    sorted.sort();
    sorted[sorted.len() / 2]
}

impl UsualRound {
    /// Takes a verified header, while this node is in `view`.
    pub fn on_header(&mut self, at: BlockRef, header: &Header, view: View) {
        if header.view != view {
            return;
        }
        self.blocks += 1;
        self.bytes += u64::from(header.payload_len);
        let justified = header.justify.vote_data.block;
        if let Some(&(_, proposed)) = self.awaited.iter().find(|(block, _)| *block == justified) {
            self.rounds = self.rounds.saturating_add(1);
            self.time += (header.time - proposed).min(LONGEST_ROUND);
        }
        self.awaited.retain(|(block, _)| block.height > justified.height);
        // A first block that follows a `last` one is not awaited if the network is idle.
        let justify = &header.justify.vote_data;
        self.has_progressed |= justify.view == view;
        let is_first = justify.view < view && !justify.last && header.parent == justified.id;
        if (is_first || header.payload_len > 0) && self.awaited.len() < limits::WINDOW as usize {
            self.awaited.push_back((at, header.time));
        }
    }

    /// The present view has ended. It counts only if its leader got as far as a QC.
    pub fn end_view(&mut self) {
        self.awaited.clear();
        let mean = std::mem::take(&mut self.time) / std::mem::take(&mut self.rounds).max(1);
        let mean_payload = std::mem::take(&mut self.bytes) / std::mem::take(&mut self.blocks).max(1);
        if !std::mem::take(&mut self.has_progressed) {
            return;
        }
        self.terms.push_front((mean, mean_payload));
        self.terms.truncate(TERMS);
        self.median = median(self.terms.iter().map(|&(round, _)| round));
        self.median_payload = median(self.terms.iter().map(|&(_, payload)| payload));
    }

    pub fn get(&self) -> Duration {
        self.median
    }

    /// The usual size of a payload, in bytes.
    pub fn payload(&self) -> u64 {
        self.median_payload
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis};

    /// Shows three blocks, each of which carries its parent's QC so many milliseconds after that parent was proposed. Only
    /// the first is awaited, unless they have payloads.
    fn show_term(usual: &mut UsualRound, gaps_ms: [u64; 2], payload_len: u32) {
        let mut fixture = Fixture::new();
        let (mut parent, mut justify, mut time) =
            (fixture.tree.root(), fixture.root_qc_after_timeout(), Time(0));
        for gap_ms in [0, gaps_ms[0], gaps_ms[1]] {
            time = time + millis(gap_ms);
            let mut block = fixture.block(1, parent, &justify);
            block.proposal.header = Header { time, payload_len, ..block.header().clone() };
            (parent, justify) = (block.header().reference(), fixture.qc(&block).into_inner());
            usual.on_header(parent, block.header(), View(1));
        }
    }

    fn terms(usual: &mut UsualRound, count: usize, round_ms: u64) {
        for _ in 0..count {
            show_term(usual, [round_ms; 2], 1);
            usual.end_view();
        }
    }

    #[test]
    fn the_wait_for_a_heartbeat_is_no_round_and_the_present_term_has_no_say() {
        let figures = [0, 1].map(|payload_len| {
            let mut usual = UsualRound::default();
            show_term(&mut usual, [50, 250], payload_len);
            assert_eq!(usual.get(), Duration::ZERO);
            usual.end_view();
            usual.get()
        });
        assert_eq!(figures, [millis(50), millis(150)]);
    }

    #[test]
    fn four_terms_of_large_blocks_leave_the_usual_payload_alone_and_a_fifth_does_not() {
        let mut usual = UsualRound::default();
        terms(&mut usual, 9, 30);
        let payloads = [(); 5].map(|()| {
            show_term(&mut usual, [30; 2], 500_000);
            usual.end_view();
            usual.payload()
        });
        assert_eq!(payloads, [1, 1, 1, 1, 500_000]);
    }

    #[test]
    fn four_slow_terms_leave_the_usual_round_alone_and_a_fifth_does_not() {
        let mut usual = UsualRound::default();
        terms(&mut usual, 9, 30);
        terms(&mut usual, 4, 500);
        (0..20).for_each(|_| usual.end_view());
        assert_eq!(usual.get(), millis(30));
        terms(&mut usual, 1, 500);
        assert_eq!(usual.get(), millis(500));
    }
}
