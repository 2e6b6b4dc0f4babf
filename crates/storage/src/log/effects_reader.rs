//! Reads effects out of the log for a peer that is syncing the state, from the newest backwards.

use epochal_protocol::{Hash, Position};

use crate::error::Result;
use crate::log::reader::Reader;
use crate::log::record::Step;
use crate::task::{EffectsMark, EffectsRun};

/// A search gives up after reading this much without finding a block that changed the state.
const MAX_FRUITLESS_BYTES: u64 = 16 << 20;
/// A commit record also holds a proof, which can outweigh the effects of a light load. So a run also ends once this
/// many times its limit has been read.
const MAX_READ_AMPLIFICATION: u64 = 4;

/// The newest effects of the blocks between `after` and `until`: as many as fit in `max_bytes`, but at least one
/// block's. Gives `None` if the log does not hold them, as when this node has those entries only from a backfill.
pub fn read(
    reader: &mut Reader,
    after: EffectsMark,
    until: Position,
    max_bytes: usize,
) -> Result<Option<EffectsRun>> {
    let is_wanted =
        |step: &Step| after.position <= step.after && step.until <= until && !step.effects.is_empty();
    // Each commit gives the running hash at its end, so the one before the oldest that is used must be read too.
    let (mut commits, mut end, mut bytes) = (Vec::new(), until, 0);
    let began_at = reader.bytes_read();
    let start = loop {
        if end == after.position {
            break after.hash;
        } else if end == Position(0) {
            break Hash::ZERO;
        }
        let Some((head, steps)) = reader.commit_holding(end.0 - 1)? else {
            let Some((hash, _)) = commits.pop() else { return Ok(None) };
            break hash;
        };
        let (hash, cost) = (head.tip.ledger_head.effects_hash, reader.bytes_read() - began_at);
        let is_full = bytes > 0 && (bytes >= max_bytes || cost > MAX_READ_AMPLIFICATION * max_bytes as u64);
        if head.position() == end && (end < after.position || is_full) {
            break hash;
        }
        bytes += steps.iter().filter(|step| is_wanted(step)).map(|step| step.effects.bytes()).sum::<usize>();
        match steps.first() {
            Some(first) if first.after < end && (bytes > 0 || cost < MAX_FRUITLESS_BYTES) => {
                end = first.after
            }
            _ => return Ok(None),
        }
        commits.push((hash, steps));
    };

    let (mut blocks, mut running) = (Vec::new(), start);
    for step in commits.into_iter().rev().flat_map(|(_, steps)| steps) {
        let before = running;
        running = step.effects.extend_hash(step.after, &before);
        if is_wanted(&step) {
            blocks.push((before, (step.after, step.effects)));
        }
    }
    let (mut fitting, mut bytes) = (Vec::new(), 0);
    for (before, block) in blocks.into_iter().rev() {
        bytes += borsh::object_length(&block)?;
        if bytes > max_bytes && !fitting.is_empty() {
            break;
        }
        running = before;
        fitting.push(block);
    }
    fitting.reverse();
    Ok((!fitting.is_empty()).then_some(EffectsRun { start: running, blocks: fitting }))
}
