//! The stages of the sampled transfers, from when each was due until its client had verified its receipt.

use std::collections::HashMap;
use std::ops::Range;

use epochal_checker::{Offer, Offers};
use itertools::Itertools;

use super::blocks::Blocks;
use super::table::{mean_ms, table};
use crate::records::History;
use crate::trace::{Node, Stage, Stamp};

const STEPS: [&str; 9] = [
    "From due until the entry node has it",
    "Until that has checked it and sends it on",
    "Until the leader that places it has it",
    "Until that has checked it",
    "Until it is in a block",
    "Until the leader sends the block",
    "Until the block is certified",
    "Until the entry node has the receipt",
    "Until the client has verified that",
];

/// When one transfer was due, and when it finished each of the steps.
pub type Journey = [i64; STEPS.len() + 1];

/// The journeys of the sampled transfers that got a receipt.
pub fn journeys(nodes: &[Node], blocks: &Blocks, history: &History) -> Vec<Journey> {
    let stamps = nodes.iter().flat_map(|node| node.trace.stamps.iter().map(|it| (node.validator, *it)));
    let by_request: HashMap<_, _> = stamps.filter_map(|it| Some((it.1.request?, it))).into_group_map();
    let offers = history.transfers.each();
    offers
        .filter_map(|offer| journey(&offer, by_request.get(&(offer.client.0, offer.sequence.0))?, blocks))
        .collect()
}

/// It follows the copy that was placed last before the receipt, so time lost with an earlier leader counts towards the
/// way to this one. A stage with no stamp takes no time, and the next one has it all.
fn journey(offer: &Offer, stamps: &[(u32, Stamp)], blocks: &Blocks) -> Option<Journey> {
    let done_us = offer.receipt()?.done_us;
    let all = |stage| stamps.iter().filter(move |(_, stamp)| stamp.stage == stage && stamp.at_us <= done_us);
    let first = |stage, who: Option<u32>| {
        all(stage).filter(|(at, _)| who.is_none_or(|who| who == *at)).map(|(_, stamp)| stamp.at_us).min()
    };
    let &(leader, placed) = all(Stage::Placed).max_by_key(|(_, stamp)| stamp.at_us)?;
    let block = blocks.find(placed.height?, placed.at_us)?;
    let certified = block.in_order(Stage::Certified).first().map(|(span, _)| block.proposed_us + span);
    let stamps = [
        Some(offer.due_us),
        first(Stage::Admitted, None),
        first(Stage::Forwarded, None),
        first(Stage::Queued, Some(leader)),
        first(Stage::Checked, Some(leader)),
        Some(placed.at_us),
        block.at(Stage::Published, leader),
        certified,
        first(Stage::Answered, None),
        Some(done_us),
    ];
    let mut reached = offer.due_us;
    Some(stamps.map(|at_us| {
        reached = at_us.map_or(reached, |at_us| at_us.clamp(reached, done_us));
        reached
    }))
}

pub fn stages(journeys: &[Journey], span: &Range<i64>) -> String {
    let whole = |journey: &&Journey| journey[STEPS.len()] - journey[0];
    let sorted = Vec::from_iter(journeys.iter().filter(|it| span.contains(&it[0])).sorted_by_key(whole));
    let count = sorted.len();
    let groups = [&sorted[count * 2 / 5..count * 3 / 5], &sorted[count - count.div_ceil(100)..]];
    let row = |name: &str, from: usize, to: usize| {
        let [typical, slowest] = groups.map(|group| mean_ms(group.iter().map(|it| it[to] - it[from])));
        format!("{name} | {typical:.0} | {slowest:.0}")
    };
    let rows = STEPS.iter().enumerate().map(|(nth, name)| row(name, nth, nth + 1));
    let caption = format!(
        "The mean ms of each step, for the middle fifth and the slowest hundredth of {count} sampled transfers."
    );
    table(&caption, "Step | Typical | Slowest", rows.chain([row("In all", 0, STEPS.len())]))
}
