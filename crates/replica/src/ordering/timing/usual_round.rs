//! How long a round has usually taken under recent leaders, reckoned so that all validators get the same figure.
//!
//! A leader and its voters must agree on the length of its term, and their own clocks do not let them: a voter near the
//! leader sees a block half a round trip sooner than one far away, and its QC no sooner. So this reads only the times in
//! the headers. A leader proposes as soon as a block that clients wait for is certified, so the time from that block to
//! the first that carries its QC is the leader's own measure of a round.
//!
//! A Byzantine leader can write any times. The figure is therefore a median over several terms, not counting the present.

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
    /// The mean round of each recent term, the newest first.
    terms: VecDeque<Duration>,
    median: Duration,
}

impl UsualRound {
    /// Takes a verified header, while this node is in `view`.
    pub fn on_header(&mut self, at: BlockRef, header: &Header, view: View) {
        if header.view != view {
            return;
        }
        let justified = header.justify.vote_data.block;
        if let Some(&(_, proposed)) = self.awaited.iter().find(|(block, _)| *block == justified) {
            self.rounds = self.rounds.saturating_add(1);
            self.time += (header.time - proposed).min(LONGEST_ROUND);
        }
        self.awaited.retain(|(block, _)| block.height > justified.height);
        let is_first = header.justify.vote_data.view < view && header.parent == justified.id;
        if (is_first || header.payload_len > 0) && self.awaited.len() < limits::WINDOW as usize {
            self.awaited.push_back((at, header.time));
        }
    }

    /// The present view has ended. It counts only if a round of it was timed.
    pub fn end_view(&mut self) {
        self.awaited.clear();
        let Some(mean) = std::mem::take(&mut self.time).checked_div(std::mem::take(&mut self.rounds)) else {
            return;
        };
        self.terms.push_front(mean);
        self.terms.truncate(TERMS);
        let mut sorted = Vec::from(self.terms.clone());
        sorted.sort();
        self.median = sorted[sorted.len() / 2];
    }

    pub fn get(&self) -> Duration {
        self.median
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
        let (mut parent, mut justify, mut time) = (fixture.tree.root(), fixture.root_qc(), Time(0));
        for gap_ms in [0, gaps_ms[0], gaps_ms[1]] {
            time = time + millis(gap_ms);
            let mut block = fixture.block(1, parent, &justify);
            block.proposal.header = Header { time, payload_len, ..block.header().clone() };
            (parent, justify) = (block.header().reference(), fixture.qc(&block));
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
