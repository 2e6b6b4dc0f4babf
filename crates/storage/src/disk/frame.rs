//! The checksummed, versioned unit of every file but the state's pages and their hashes.
//!
//! ```text
//! marker: u64 | checksum: u64 | synced: u64 | length: u32 | format: u32 | body
//! ```
//!
//! The checksum covers the frame's offset too, so a frame that lands in the wrong place is not believed.
//!
//! A start must tell a write that a power loss tore from data that has rotted. So every frame says how much of its file was
//! `synced` when it was written, and the log follows each sync with a frame that says only that. A bad frame that a later one
//! calls synced is corruption. Any other is a torn tail, of which nothing was promised.
//!
//! After damage a reader finds the next frame by its `marker`, which is secret so that a request cannot pose as a frame.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zeroize::Zeroizing;

use crate::error::Result;
use crate::{Advice, DiskFile, StoreError};

/// The votes in format 1 signed no checkpoint, so none of its certificates would verify.
const FORMAT: u32 = 2;
/// The size of a frame's header.
pub const HEADER_BYTES: usize = 32;
/// Where the part of the header that the checksum covers begins.
const CHECKED_FROM: usize = 16;
/// Where the header has the body's length.
const LENGTH: std::ops::Range<usize> = 24..28;
/// A greater length may be corrupt, so it is checked against the file's size before memory is allocated for it.
const PLAUSIBLE_BYTES: u32 = 1 << 20;
/// No file is this long. An offset can come from an archive that lies, and no sum with it may overflow.
const MAX_OFFSET: u64 = 1 << 62;
/// The most that a writer keeps allocated between writes, and that a search reads at once.
const BUFFER_BYTES: usize = 1 << 20;

/// Buffers frames for consecutive offsets of one file, and tracks how much is written and synced.
pub struct Frames {
    marker: u64,
    written: u64,
    synced: u64,
    bytes: Vec<u8>,
}

impl Frames {
    /// Starts at `offset`, in a file whose frames are found by their offsets alone.
    pub fn at(offset: u64) -> Self {
        Self { marker: u64::from_le_bytes(*b"epochal\0"), written: offset, synced: 0, bytes: Vec::new() }
    }

    /// Starts a new file whose frames begin with `marker`, so that a [`scan`] can find them after damage.
    pub fn marked(marker: u64) -> Self {
        Self { marker, ..Self::at(0) }
    }

    /// Buffers one frame, and returns its offset.
    pub fn push(&mut self, body: &impl BorshSerialize) -> u64 {
        let (offset, start) = (self.end(), self.bytes.len());
        (self.marker, 0u64, self.synced, 0u32, FORMAT, body)
            .serialize(&mut self.bytes)
            .expect("encoding into memory cannot fail");
        let frame = &mut self.bytes[start..];
        let length = u32::try_from(frame.len() - HEADER_BYTES).expect("nothing stored approaches 4 GiB");
        frame[LENGTH].copy_from_slice(&length.to_le_bytes());
        let checksum = checksum(frame, self.marker, offset);
        frame[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
        offset
    }

    /// Encodes one frame for `offset`, leaving no copy of it in memory once the result is dropped.
    pub fn secret(offset: u64, body: &impl BorshSerialize) -> Zeroizing<Vec<u8>> {
        let length = borsh::object_length(body).expect("counting cannot fail");
        let mut frames = Self { bytes: Vec::with_capacity(HEADER_BYTES + length), ..Self::at(offset) };
        frames.push(body);
        Zeroizing::new(frames.bytes)
    }

    /// The offset of the next frame.
    pub fn end(&self) -> u64 {
        self.written + self.bytes.len() as u64
    }

    /// How many bytes have been pushed and not synced.
    pub fn unsynced(&self) -> u64 {
        self.end() - self.synced
    }

    /// Writes the buffered frames, in one call.
    pub fn write(&mut self, file: &dyn DiskFile) -> Result<()> {
        if !self.bytes.is_empty() {
            file.write_at(self.written, &self.bytes)?;
            self.written = self.end();
            self.bytes.clear();
            self.bytes.shrink_to(BUFFER_BYTES);
        }
        Ok(())
    }

    /// Whether a file has the buffered frames where they would be written.
    pub fn are_in(&self, file: &dyn DiskFile) -> Result<bool> {
        let mut held = vec![0; self.bytes.len()];
        file.read_at(self.written, &mut held)?;
        Ok(held == self.bytes)
    }

    /// Writes the buffered frames, and syncs the file.
    pub fn sync(&mut self, file: &dyn DiskFile) -> Result<()> {
        self.write(file)?;
        file.sync()?;
        self.synced = self.written;
        Ok(())
    }
}

fn checksum(frame: &[u8], marker: u64, offset: u64) -> u64 {
    xxh3_64_with_seed(&frame[CHECKED_FROM..], marker ^ offset)
}

/// A frame that was read and has passed its checksum.
pub struct Frame {
    /// Where in its file it begins.
    pub offset: u64,
    /// How much of the file had been synced when this was written.
    synced: u64,
    /// Its header and its body.
    pub bytes: Vec<u8>,
}

impl Frame {
    /// Reads the frame at `offset`. Gives `None` unless an intact frame is there.
    pub fn read(file: &dyn DiskFile, offset: u64) -> Result<Option<Self>> {
        if offset > MAX_OFFSET {
            return Ok(None);
        }
        let mut header = [0; HEADER_BYTES];
        file.read_at(offset, &mut header)?;
        let (marker, expected, synced, length, format): (u64, u64, u64, u32, u32) =
            borsh::from_slice(&header)?;
        if length > PLAUSIBLE_BYTES && offset + u64::from(length) > file.size()? {
            return Ok(None);
        }
        let mut bytes = vec![0; HEADER_BYTES + length as usize];
        bytes[..HEADER_BYTES].copy_from_slice(&header);
        file.read_at(offset + HEADER_BYTES as u64, &mut bytes[HEADER_BYTES..])?;
        match (checksum(&bytes, marker, offset) == expected, format) {
            (false, _) => Ok(None),
            (true, FORMAT) => Ok(Some(Self { offset, synced, bytes })),
            (true, other) => Err(StoreError::Format(other)),
        }
    }

    /// The bytes after the header.
    pub fn body(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }

    /// Decodes the body. Gives `None` if it is not a `T`.
    pub fn decode<T: BorshDeserialize>(&self) -> Option<T> {
        borsh::from_slice(self.body()).ok()
    }

    /// The offset of the next frame.
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

/// Prefetches the frames at these offsets, and nothing between them. It waits for their headers, which give their lengths.
pub fn announce(file: &dyn DiskFile, offsets: &[u64]) -> Result<()> {
    let headers = offsets
        .iter()
        .filter(|&&offset| offset <= MAX_OFFSET)
        .map(|&offset| offset..offset + HEADER_BYTES as u64);
    file.advise(Advice::Scattered);
    headers.clone().for_each(|header| file.advise(Advice::Soon(header)));
    for header in headers {
        let mut length = [0; _];
        file.read_at(header.start + LENGTH.start as u64, &mut length)?;
        let length = u32::from_le_bytes(length).min(PLAUSIBLE_BYTES);
        file.advise(Advice::Soon(header.start..header.end + u64::from(length)));
    }
    Ok(())
}

/// The value in the frame at `offset`, or `None` if it is damaged.
pub fn load<T: BorshDeserialize>(file: &dyn DiskFile, offset: u64) -> Result<Option<T>> {
    Ok(Frame::read(file, offset)?.and_then(|frame| frame.decode()))
}

/// The body of a frame that may be damaged, and that begins these bytes of its file. Its length is believed only if it fits them.
pub fn unchecked_body(file: &dyn DiskFile, within: std::ops::Range<u64>) -> Result<Vec<u8>> {
    let (mut length, start) = ([0; _], within.start + HEADER_BYTES as u64);
    file.read_at(within.start + LENGTH.start as u64, &mut length)?;
    let (length, room) = (u64::from(u32::from_le_bytes(length)), within.end.saturating_sub(start));
    let mut body = vec![0; if (1..=room).contains(&length) { length } else { room } as usize];
    file.read_at(start, &mut body)?;
    Ok(body)
}

/// Whether a file consists of intact frames from end to end, and is not empty.
pub fn is_whole(file: &dyn DiskFile) -> Result<bool> {
    let length = intact_length(file)?;
    Ok(length > 0 && length == file.size()?)
}

/// Where the unbroken run of intact frames ends with which a file begins.
pub fn intact_length(file: &dyn DiskFile) -> Result<u64> {
    let mut offset = 0;
    while let Some(frame) = Frame::read(file, offset)? {
        offset = frame.end();
    }
    Ok(offset)
}

/// Visits a file's frames in order, and says whether any that had been synced were lost.
///
/// A bad frame is corruption if a later frame says that it had been synced, and the scan goes on beyond it.
/// Otherwise it is a torn tail: nothing from there on was promised to anyone, and the scan ends.
pub fn scan(file: &dyn DiskFile, marker: u64, mut visit: impl FnMut(Frame) -> Result<()>) -> Result<bool> {
    let size = file.size()?;
    let (mut offset, mut damaged) = (0, false);
    while let Some(frame) = next_frame(file, marker, offset, size)? {
        if frame.offset != offset {
            let mut witness = Some((frame.synced, frame.end()));
            while let Some((_, end)) = witness.filter(|&(synced, _)| synced <= offset) {
                witness = next_frame(file, marker, end, size)?.map(|later| (later.synced, later.end()));
            }
            if witness.is_none() {
                break;
            }
            damaged = true;
        }
        offset = frame.end();
        visit(frame)?;
    }
    Ok(damaged)
}

/// Visits every intact frame of a file that was written with [`Frames::at`], whatever lies between them.
pub fn each_intact(file: &dyn DiskFile, mut visit: impl FnMut(Frame) -> Result<()>) -> Result<()> {
    let (size, mut offset) = (file.size()?, 0);
    while let Some(frame) = next_frame(file, Frames::at(0).marker, offset, size)? {
        offset = frame.end();
        visit(frame)?;
    }
    Ok(())
}

/// Whether a file ends before the frame at `offset` does. It reads only that frame's length.
pub fn is_cut_off(file: &dyn DiskFile, offset: u64) -> Result<bool> {
    let mut length = [0; _];
    file.read_at(offset + LENGTH.start as u64, &mut length)?;
    Ok(file.size()? < offset + HEADER_BYTES as u64 + u64::from(u32::from_le_bytes(length)))
}

/// How much of a file its last intact frame says had been synced. It reads only the end of the file.
pub fn synced_length(file: &dyn DiskFile, marker: u64) -> Result<u64> {
    let (size, mut tail) = (file.size()?, 64 << 10);
    loop {
        let (mut offset, mut synced) = (size.saturating_sub(tail), None);
        while let Some(frame) = next_frame(file, marker, offset, size)? {
            (offset, synced) = (frame.end(), Some(frame.synced));
        }
        if synced.is_some() || tail >= size {
            return Ok(synced.unwrap_or(0));
        }
        tail *= 4;
    }
}

/// The first whole frame at or after `offset`. A client cannot plant one in a request, as it does not
/// know the marker.
fn next_frame(file: &dyn DiskFile, marker: u64, mut offset: u64, size: u64) -> Result<Option<Frame>> {
    if let Some(frame) = Frame::read(file, offset)? {
        return Ok(Some(frame));
    }
    let marker = marker.to_le_bytes();
    while offset < size {
        let mut window = vec![0; BUFFER_BYTES.min((size - offset) as usize) + marker.len() - 1];
        file.read_at(offset, &mut window)?;
        for (at, _) in (offset..).zip(window.windows(marker.len())).filter(|(_, bytes)| *bytes == marker) {
            if let Some(frame) = Frame::read(file, at)? {
                return Ok(Some(frame));
            }
        }
        offset += BUFFER_BYTES as u64;
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, FaultyDisk};

    const MARKER: u64 = 0x1234_5678_9abc_def0;

    /// Frames 0 to 3, with a sync after the first two. Returns what a scan finds once one is spoilt.
    fn scan_without(spoilt: usize) -> (Vec<u8>, bool) {
        let disk = FaultyDisk::new(0);
        let file = disk.create("log").unwrap();
        let mut frames = Frames::marked(MARKER);
        let mut offsets = vec![frames.push(&0u8), frames.push(&1u8)];
        frames.sync(&*file).unwrap();
        offsets.extend([frames.push(&2u8), frames.push(&3u8)]);
        frames.write(&*file).unwrap();
        disk.corrupt("log", offsets[spoilt] + 25);
        let mut found = Vec::new();
        let damaged = scan(&*file, MARKER, |frame| {
            found.push(frame.body()[0]);
            Ok(())
        });
        (found, damaged.unwrap())
    }

    #[test]
    fn a_hole_in_what_was_never_synced_ends_the_file() {
        assert_eq!(scan_without(2), (vec![0, 1], false));
    }

    #[test]
    fn a_hole_in_what_was_synced_is_damage_and_the_rest_is_kept() {
        assert_eq!(scan_without(0), (vec![1, 2, 3], true));
        assert_eq!(scan_without(1), (vec![0, 2, 3], true));
    }

    #[test]
    fn another_format_is_refused_rather_than_taken_for_damage() {
        for format in [FORMAT - 1, FORMAT + 1] {
            let file = FaultyDisk::new(0).create("log").unwrap();
            let mut frame = Frames::secret(0, &7u8);
            frame[28] = format as u8;
            let checksum = checksum(&frame, Frames::at(0).marker, 0);
            frame[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
            file.write_at(0, &frame).unwrap();
            assert!(matches!(Frame::read(&*file, 0), Err(StoreError::Format(found)) if found == format));
        }
    }
}
