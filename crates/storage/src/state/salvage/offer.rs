//! What a node gives a peer that is salvaging its state: whatever its files hold, with or without a ledger, and with no proof.

use std::collections::BTreeMap;
use std::ops::Range;

use epochal_ledger::{CHUNK_BYTES, Effects, PageIndex};
use epochal_protocol::Position;

use crate::data_dir::DataDir;
use crate::disk::frame;
use crate::error::Result;
use crate::log::reader::Reader;
use crate::log::record::Step;
use crate::salvage_task::{SalvageOffer, SalvageWant};
use crate::state::effects::steps_in;
use crate::state::pages::Pages;

/// The most effects in one offer, unless one block has more.
const MAX_EFFECTS_BYTES: usize = 1 << 20;

/// Reads what a peer wants, and counts the cost with `reader`.
pub fn read(dir: &DataDir, reader: &mut Reader, pages: &Pages, want: SalvageWant) -> Result<SalvageOffer> {
    let mut offer = SalvageOffer::default();
    match want {
        SalvageWant::Effects { after, until } => {
            offer.effects = newest_effects(dir, reader, after..until, MAX_EFFECTS_BYTES)?;
        }
        SalvageWant::Pages(chunk, held) => {
            reader.count_bytes(CHUNK_BYTES as u64);
            let (contents, hashes) = pages.read_chunk(chunk)?;
            let differing =
                (0..=u8::MAX).zip(held.hashes()).filter(|&(nth, held)| hashes[usize::from(nth)] != held);
            offer.pages = differing.map(|(nth, _)| (nth, Box::new(contents[usize::from(nth)]))).collect();
            let saved = pages.saved_hashes(chunk.pages(0))?;
            for &nth in offer.pages.keys().filter(|&&nth| saved[usize::from(nth)] != hashes[usize::from(nth)])
            {
                if !pages.is_filed_as_saved(PageIndex(chunk.first_page().0 + u64::from(nth)))? {
                    offer.doubted.insert(nth);
                }
            }
        }
    }
    Ok(offer)
}

/// The effects of the blocks of a span that the local disk holds, from its end back to the first that it lacks.
pub fn newest_effects(
    dir: &DataDir,
    reader: &mut Reader,
    Range { start, mut end }: Range<Position>,
    max_bytes: usize,
) -> Result<Vec<(Position, Effects)>> {
    let (mut blocks, mut bytes, mut by_end) = (Vec::new(), 0, BTreeMap::new());
    let keyed = |step: Step| (step.until, step);
    while start < end {
        if !by_end.contains_key(&end)
            && reader.is_local(end.0 - 1)
            && let Some((_, steps)) = reader.commit_holding(end.0 - 1)?
        {
            by_end.extend(steps.into_iter().map(keyed));
        }
        if !by_end.contains_key(&end) {
            by_end.extend(steps_in_discarded(dir, reader, end)?.into_iter().map(keyed));
        }
        let Some(Step { after, effects, .. }) = by_end.remove(&end) else { break };
        bytes += borsh::object_length(&(after, &effects))?;
        if bytes > max_bytes && !blocks.is_empty() {
            break;
        }
        blocks.push((after, effects));
        end = after;
    }
    Ok(blocks)
}

/// The steps that are left in the damaged segments that reach a position. Their entries have been copied out, but not their effects.
fn steps_in_discarded(dir: &DataDir, reader: &Reader, position: Position) -> Result<Vec<Step>> {
    let (mut steps, discarded) = (Vec::new(), dir.catalog().discarded_reaching(position));
    for name in discarded {
        let Some(file) = dir.disk().open(&name.to_string())? else { continue };
        reader.count_bytes(file.size()?);
        frame::scan(&*file, name.marker, |frame| {
            steps.extend(steps_in(&frame));
            Ok(())
        })?;
    }
    Ok(steps)
}
