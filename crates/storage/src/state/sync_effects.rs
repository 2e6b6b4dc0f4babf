//! The effects with which a state sync ended, kept for as long as the pages may lack them.
//!
//! They are from a gap in this node's log, so they have a file of their own. It is written once, and synced
//! before any watermark depends on it.

use std::ops::Range;

use epochal_ledger::Effects;
use epochal_protocol::Position;

use crate::disk::frame::{self, Frame, Frames};
use crate::error::Result;
use crate::{Disk, DiskFile, disk};

/// The name of the file.
pub const FILE: &str = "state.trail";
/// The offset of the effects, which follow the frame that gives their span and their number.
const EFFECTS_AT: u64 = (frame::HEADER_BYTES + 2 * size_of::<Position>() + size_of::<u64>()) as u64;

/// Durably saves the effects that lead from the start of the span to its end. Each has a frame of its own, since together
/// they may be more than one can hold.
pub fn save(disk: &dyn Disk, span: &Range<Position>, effects: &[Effects]) -> Result<()> {
    disk::write_whole(disk, FILE, |file| {
        let mut frames = Frames::at(0);
        frames.push(&(span.start, span.end, effects.len() as u64));
        for effects in effects {
            frames.write(file)?;
            frames.push(effects);
        }
        frames.write(file)
    })?;
    Ok(disk.sync_dir()?)
}

/// The saved effects and their span. Gives `None` if they are damaged, or end at or before `from`.
pub fn load(disk: &dyn Disk, from: Position) -> Result<Option<(Range<Position>, Vec<Effects>)>> {
    let Some(file) = disk.open(FILE)? else { return Ok(None) };
    let Some((span, count)) = head_of(&*file)?.filter(|(span, _)| from < span.end) else { return Ok(None) };
    let (mut all, mut offset) = (Vec::new(), EFFECTS_AT);
    for _ in 0..count {
        let Some(frame) = Frame::read(&*file, offset)? else { return Ok(None) };
        let Some(effects) = frame.decode() else { return Ok(None) };
        all.push(effects);
        offset += frame.bytes.len() as u64;
    }
    Ok(Some((span, all)))
}

/// Removes the file if the pages hold all that it does.
pub fn sweep(disk: &dyn Disk, redo_from: Position) -> Result<()> {
    if let Some(file) = disk.open(FILE)?
        && head_of(&*file)?.is_some_and(|(span, _)| span.end <= redo_from)
    {
        disk.remove(FILE)?;
    }
    Ok(())
}

fn head_of(file: &dyn DiskFile) -> Result<Option<(Range<Position>, u64)>> {
    Ok(frame::load(file, 0)?.map(|(after, until, count)| (after..until, count)))
}

#[cfg(test)]
mod tests {
    use epochal_ledger::PageIndex;

    use super::*;
    use crate::FaultyDisk;

    /// A frame ends at 4 GiB, which the effects of a state of 2.7 TB can pass. Those of one chunk cannot.
    #[test]
    fn no_frame_holds_the_effects_of_more_than_one_chunk() {
        let (disk, span) = (FaultyDisk::new(0), Position(1)..Position(9));
        let of_chunk = |nth| Effects::from_words((0..512).map(|word| (PageIndex(nth), word * 8, [0xff; 8])));
        let effects = Vec::from_iter((0..8).map(of_chunk));
        save(&disk, &span, &effects).unwrap();
        let file = disk.open(FILE).unwrap().unwrap();
        let mut offset = 0;
        while let Some(frame) = Frame::read(&*file, offset).unwrap() {
            assert!(frame.body().len() < 2 * effects[0].bytes());
            offset += frame.bytes.len() as u64;
        }
        assert_eq!(load(&disk, Position(0)).unwrap(), Some((span, effects)));

        let last_frame = (offset - EFFECTS_AT) / 8;
        file.set_size(offset - last_frame).unwrap();
        assert_eq!(load(&disk, Position(0)).unwrap(), None, "it was cut short between two frames");
    }
}
