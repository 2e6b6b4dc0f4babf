//! When each validator reached each stage of each block.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use itertools::Itertools;

use super::table::{mean_ms, table};
use crate::results::waits::Percentiles;
use crate::trace::{Node, Stage};

/// By how much a stamp may seem to come before the proposal, since the hosts' clocks are set only so well.
const SKEW_US: i64 = 5000;
/// A certificate or a commit counts for the blocks since the last one too, up to so many.
const MOST_IMPLIED: u64 = 1000;
/// The stages that every validator goes through.
const EVERYONES: [(Stage, &str); 6] = [
    (Stage::Sighted, "Has the header"),
    (Stage::Complete, "Has the payload"),
    (Stage::Linked, "Has checked it"),
    (Stage::Voted, "Has voted"),
    (Stage::Executed, "Has executed it"),
    (Stage::Committed, "Has committed it"),
];

pub struct Block {
    pub proposed_us: i64,
    pub leader: u32,
    /// For each stage, when each validator first reached it.
    reached: HashMap<Stage, BTreeMap<u32, i64>>,
}

/// The proposals of each height, in order of time.
pub struct Blocks(HashMap<u64, Vec<Block>>);

impl Block {
    pub fn at(&self, stage: Stage, validator: u32) -> Option<i64> {
        self.reached.get(&stage)?.get(&validator).copied()
    }

    /// The validators that reached the stage, the earliest first, with the time since the proposal.
    pub fn in_order(&self, stage: Stage) -> Vec<(i64, u32)> {
        let reached = self.reached.get(&stage).into_iter().flatten();
        reached.map(|(&validator, at_us)| (at_us - self.proposed_us, validator)).sorted().collect()
    }

    /// The first nine tenths of the validators to commit it, and the rest.
    pub fn first_and_last(&self) -> [Vec<u32>; 2] {
        let mut first = Vec::from_iter(self.in_order(Stage::Committed).into_iter().map(|(_, who)| who));
        let last = first.split_off(first.len() * 9 / 10);
        [first, last]
    }
}

impl Blocks {
    pub fn new(nodes: &[Node]) -> Self {
        let stamps = || {
            let all = nodes.iter().flat_map(|node| node.trace.stamps.iter().map(|it| (node.validator, it)));
            all.filter(|(_, stamp)| stamp.request.is_none())
                .filter_map(|(validator, stamp)| Some((validator, stamp.stage, stamp.height?, stamp.at_us)))
        };
        let mut blocks = Self(HashMap::new());
        let proposals = stamps().filter(|stamp| stamp.1 == Stage::Proposed).sorted_by_key(|stamp| stamp.3);
        for (leader, _, height, proposed_us) in proposals {
            blocks.0.entry(height).or_default().push(Block { proposed_us, leader, reached: HashMap::new() });
        }
        let mut latest = HashMap::new();
        for (validator, stage, height, at_us) in stamps() {
            let implies_earlier = matches!(stage, Stage::Certified | Stage::Committed);
            let before = latest.insert((validator, stage), height).filter(|_| implies_earlier);
            let from =
                before.map_or(height, |it| (it + 1).clamp(height.saturating_sub(MOST_IMPLIED), height));
            for height in from..=height {
                let proposals = blocks.0.get_mut(&height).into_iter().flatten();
                if let Some(block) = proposals.rev().find(|block| block.proposed_us <= at_us + SKEW_US) {
                    block.reached.entry(stage).or_default().entry(validator).or_insert(at_us);
                }
            }
        }
        blocks
    }

    /// The latest block of that height that had been proposed by then.
    pub fn find(&self, height: u64, at_us: i64) -> Option<&Block> {
        self.0.get(&height)?.iter().rfind(|block| block.proposed_us <= at_us + SKEW_US)
    }

    /// Those that were proposed in the span, in order.
    pub fn within(&self, span: &Range<i64>) -> Vec<&Block> {
        let within = self.0.values().flatten().filter(|block| span.contains(&block.proposed_us));
        within.sorted_by_key(|block| block.proposed_us).collect()
    }
}

pub fn progress(blocks: &[&Block]) -> String {
    let row = |(stage, name): (Stage, &str)| {
        let orders = Vec::from_iter(blocks.iter().map(|it| it.in_order(stage)).filter(|it| !it.is_empty()));
        let cell = |percent: usize| {
            let spans = orders.iter().map(|order| order[(order.len() * percent).div_ceil(100) - 1].0);
            let Percentiles { p50, p99, .. } = Percentiles::of(spans.collect());
            format!("{p50:.0} ({p99:.0})")
        };
        format!("{name} | {}", [50, 90, 100].map(cell).join(" | "))
    };
    let caption = format!(
        "The ms from a proposal until so many of the validators had reached each stage, for the median of {} blocks and, in \
         brackets, the slowest hundredth. A validator that skipped a stage does not count in it.",
        blocks.len()
    );
    table(&caption, "Stage | Half | 90% | The last", EVERYONES.map(row))
}

pub fn steps(blocks: &[&Block]) -> String {
    let steps = [
        (None, Stage::Sighted, "Until the header comes | The leader's signing, and the network"),
        (Some(Stage::Sighted), Stage::Complete, "Until the payload is whole | The network, and relays"),
        (Some(Stage::Complete), Stage::Linked, "Checking it | Computing"),
        (Some(Stage::Linked), Stage::Voted, "Voting | The disk, and the cosigner"),
        (Some(Stage::Linked), Stage::Executed, "Executing it, meanwhile | Computing"),
        (Some(Stage::Executed), Stage::Committed, "From then until the commit | Waiting for a quorum"),
    ];
    let groups = Vec::from_iter(blocks.iter().map(|block| (block, block.first_and_last())));
    let row = |(from, to, name): (Option<Stage>, Stage, &str)| {
        let [first, last] = [0, 1].map(|group| {
            mean_ms(groups.iter().flat_map(|(block, groups)| {
                groups[group].iter().filter_map(move |&validator| {
                    let began = from.map_or(Some(block.proposed_us), |from| block.at(from, validator));
                    Some(block.at(to, validator)? - began?)
                })
            }))
        });
        format!("{name} | {first:.1} | {last:.1}")
    };
    let caption =
        "The mean ms of each step, at the first 90% of the validators to commit a block and at the rest.";
    table(caption, "Step | Spent on | The first 90% | The rest", steps.map(row))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trace::{HostTrace, NodeTrace, Stamp};

    fn trace(stamps: &[(i64, Stage, u64)]) -> NodeTrace {
        let stamp =
            |&(ms, stage, height)| Stamp { at_us: 1000 * ms, stage, request: None, height: Some(height) };
        NodeTrace { stamps: stamps.iter().map(stamp).collect(), ..NodeTrace::default() }
    }

    #[test]
    fn a_commit_counts_for_the_blocks_that_it_skips_and_for_the_latest_proposal_of_a_height() {
        let leader = trace(&[(0, Stage::Proposed, 1), (10, Stage::Proposed, 2), (20, Stage::Proposed, 3)]);
        let next = trace(&[(50, Stage::Committed, 1), (500, Stage::Proposed, 3), (600, Stage::Committed, 3)]);
        let host = &HostTrace::default();
        let nodes = [(0, &leader), (1, &next)].map(|(validator, trace)| Node { validator, trace, host });
        let blocks = Blocks::new(&nodes);
        let commits = blocks.within(&(0..1_000_000)).into_iter().map(|it| it.in_order(Stage::Committed));
        assert_eq!(
            Vec::from_iter(commits),
            [vec![(50_000, 1)], vec![(590_000, 1)], vec![], vec![(100_000, 1)]]
        );
    }
}
