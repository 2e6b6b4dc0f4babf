//! Computes the root that a state file would have once its effects were redone, without writing to it.

use std::ops::Range;

use epochal_ledger::{PageIndex, page_hashes};
use epochal_protocol::{Hash, Position};

use crate::Disk;
use crate::error::Result;
use crate::state::effects::{self, LogSegment};
use crate::state::pages::Pages;
use crate::state::patches::Patches;

/// The usual memory for effects that the pages may lack.
pub const MAX_EFFECTS_BYTES: usize = 256 << 20;

/// Hashes every page, and trusts no saved hash. Gives `None` if some effects are missing.
///
/// If the effects do not fit in `max_bytes`, the log is read several times, for one range of pages each time.
pub fn redone_root(
    disk: &dyn Disk,
    pages: &Pages,
    segments: &[LogSegment],
    span: Range<Position>,
    max_bytes: usize,
) -> Result<Option<Hash>> {
    let mut root = pages.tree()?;
    let mut wanted = PageIndex(0)..PageIndex::END;
    while !wanted.is_empty() {
        let mut patches = Patches::default();
        let whole = effects::between(disk, segments, span.clone(), 1, |_, effects| {
            patches.add_where(effects, |page| wanted.contains(&page));
            while patches.bytes() > max_bytes
                && let Some(forgotten) = patches.forget_upper_half()
            {
                wanted.end = forgotten;
            }
            Ok(())
        })?;
        if !whole {
            return Ok(None);
        }
        for patch in pages.announced(patches.take()) {
            let contents = patch.applied_to(pages.contents(&patch.pages)?);
            root.set(patch.pages.into_iter().zip(page_hashes(&contents)));
        }
        wanted = wanted.end..PageIndex::END;
    }
    Ok(Some(root.root()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochal_ledger::{CHUNK_BYTES, MemoryPages, State};

    use super::*;
    use crate::FaultyDisk;
    use crate::state::sync_effects;

    #[test]
    fn the_root_is_the_same_however_few_effects_fit_in_memory() {
        const RECORDS_PER_CHUNK: u64 = CHUNK_BYTES as u64 / 32;
        let mut state = State::open(Arc::new(MemoryPages::new()), [], 8 << 20, Position(0));
        let block = |round: u64| {
            // One chunk is written so often that what was overwritten in it is forgotten on the way.
            let hot = (0..3000).map(|nth| (nth + round * 100) % RECORDS_PER_CHUNK);
            for address in hot.chain((1..20).map(|chunk| chunk * RECORDS_PER_CHUNK + round * 50)) {
                state.put(address, [round as u8 + 1; 32]).unwrap();
            }
            let (effects, _) = state.end_block();
            state.commit(Position(round + 1));
            effects
        };
        let (effects, span) = (Vec::from_iter((0..50).map(block)), Position(0)..Position(50));
        let disk = FaultyDisk::new(0);
        sync_effects::save(&disk, &span, &effects).unwrap();
        let pages = Pages::open(|name| Ok(disk.create(name)?)).unwrap();
        for max_bytes in [0, 10_000, usize::MAX] {
            let root = redone_root(&disk, &pages, &[], span.clone(), max_bytes).unwrap();
            assert_eq!(root, Some(state.committed_root()), "{max_bytes}");
        }
    }
}
