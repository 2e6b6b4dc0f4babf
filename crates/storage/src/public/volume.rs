//! The format of a volume: the entries under one complete subtree of the log tree.
//!
//! A volume is a header of fixed size, followed by its entries in Borsh. They are divided into *groups*, each again a
//! complete subtree, so a reader fetches only the header and the groups that it wants. The header gives every node of
//! the log tree that the volume completes from the groups' level up, which is what proofs of earlier entries need.
//!
//! The header begins with a *stamp*, which gives the format's number. Format 1 has none, and is otherwise the same.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::log_tree::{Frontier, NewNodes, Subtree};
use epochal_protocol::{Entry, Hash, Position, codec};

use crate::DiskFile;
use crate::error::Result;

/// The number of the format that is written.
pub const FORMAT: u32 = 2;
/// The size of a stamp. Fewer than 64 peaks always leave room for it in the header.
pub const STAMP_BYTES: usize = 16;
const MAGIC: [u8; 8] = *b"volume\0\0";

/// The number is followed by its complement, so that rot cannot pass for a later format. No format may change this.
fn stamp(format: u32) -> Vec<u8> {
    codec::encode(&(MAGIC, format, !format))
}

/// The format of a volume that begins with these bytes. One whose stamp has rotted is taken for format 1, and fails as that.
pub fn format_of(mut start: &[u8]) -> u32 {
    match <([u8; 8], u32, u32)>::deserialize(&mut start) {
        Ok((MAGIC, format, complement)) if complement == !format => format,
        _ => 1,
    }
}

fn unstamped(header: &[u8]) -> &[u8] {
    if format_of(header) == 1 { header } else { &header[STAMP_BYTES..] }
}

/// The most entries that are held in memory at once while a volume is built, in bytes.
const PAGE_BYTES: usize = 4 << 20;

/// The sizes of volumes and of their groups.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// The level of a volume in the log tree.
    pub level: u32,
}

/// The start of a volume.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The peaks of the log tree just before the volume.
    peaks: Vec<Hash>,
    /// Each group's root, and the offset at which its entries end.
    groups: Vec<(Hash, u64)>,
}

/// What a header says of the log tree and of the groups' places. None of it has been verified.
pub struct Contents {
    layout: Layout,
    /// The log tree with groups for leaves.
    tree: NewNodes,
    ends: Vec<u64>,
}

impl Layout {
    /// How many entries a volume has.
    pub fn entries(self) -> u64 {
        1 << self.level
    }

    /// The leaves of the log that a volume holds.
    pub fn leaves(self, volume: u64) -> Range<u64> {
        volume * self.entries()..(volume + 1) * self.entries()
    }

    /// How many entries a group has.
    pub fn group_entries(self) -> u64 {
        1 << self.group_level()
    }

    /// The name of a volume's object.
    pub fn name(self, volume: u64) -> String {
        format!("volume-{}-{volume:012}", self.level)
    }

    /// The layout and the number of the volume that has this [name](Self::name), if it is a volume's.
    pub fn parse_name(name: &str) -> Option<(Self, u64)> {
        let (level, volume) = name.strip_prefix("volume-")?.split_once('-')?;
        let (level, volume) = (level.parse().ok()?, volume.parse::<u32>().ok()?);
        (level < u32::BITS).then_some((Self { level }, volume.into()))
    }

    /// The size of the header, which is padded with zeros.
    pub fn header_bytes(self) -> u64 {
        let groups = self.entries() / self.group_entries();
        (2 * size_of::<u32>() + 64 * size_of::<Hash>()) as u64 + groups * size_of::<(Hash, u64)>() as u64
    }

    fn group_level(self) -> u32 {
        self.level / 2
    }

    /// Rewrites the header of a volume that was [built](Self::build) here, so that the volume is in this format.
    pub fn convert(self, file: &dyn DiskFile, format: u32) -> Result<()> {
        let mut header = vec![0; self.header_bytes() as usize];
        file.read_at(0, &mut header)?;
        let mut converted = if format == 1 { Vec::new() } else { stamp(format) };
        converted.extend(unstamped(&header));
        converted.resize(header.len(), 0);
        Ok(file.write_at(0, &converted)?)
    }

    /// Parses a volume's header, in any known format. Gives `None` if it does not have the shape of one.
    pub fn contents(self, volume: u64, header: &[u8]) -> Option<Contents> {
        let Header { peaks, groups } = Header::deserialize(&mut unstamped(header)).ok()?;
        let count = self.entries() / self.group_entries();
        let mut tree = NewNodes::new(Frontier::new(volume * count, peaks)?);
        groups.iter().for_each(|&(root, _)| tree.push(root));
        let ends =
            Vec::from_iter([self.header_bytes()].into_iter().chain(groups.iter().map(|&(_, end)| end)));
        (groups.len() as u64 == count && ends.is_sorted_by(|a, b| a < b)).then_some(Contents {
            layout: self,
            tree,
            ends,
        })
    }

    /// Writes a volume into an empty file. `read` gives true entries from a position on, and the peaks before them.
    /// Returns false if it cannot give them all.
    pub fn build(
        self,
        volume: u64,
        file: &dyn DiskFile,
        mut read: impl FnMut(Position, usize, usize) -> Result<Option<(Vec<Entry>, Vec<Hash>)>>,
    ) -> Result<bool> {
        let (mut next, end) = (volume * self.entries(), (volume + 1) * self.entries());
        let (mut first_peaks, mut groups) = (None, Vec::new());
        let (mut group, mut offset) = (Frontier::default(), self.header_bytes());
        while next < end {
            let Some((entries, peaks)) = read(Position(next + 1), (end - next) as usize, PAGE_BYTES)? else {
                return Ok(false);
            };
            first_peaks.get_or_insert(peaks);
            let mut bytes = Vec::new();
            for entry in &entries {
                entry.serialize(&mut bytes)?;
                group.push(entry.hash(), |_, _| ());
                if group.leaves() == self.group_entries() {
                    groups.push((std::mem::take(&mut group).root(), offset + bytes.len() as u64));
                }
            }
            file.write_at(offset, &bytes)?;
            (next, offset) = (next + entries.len() as u64, offset + bytes.len() as u64);
        }
        let header = codec::encode(&Header { peaks: first_peaks.unwrap_or_default(), groups });
        file.write_at(0, &[stamp(FORMAT), header].concat())?;
        Ok(true)
    }
}

impl Contents {
    /// A node at the groups' level or above that the volume completes, or that is a peak before it.
    pub fn node(&self, Subtree { level, index }: Subtree) -> Option<Hash> {
        self.tree.get(Subtree { level: level.checked_sub(self.layout.group_level())?, index })
    }

    /// Where the entries of these groups lie in the object.
    pub fn bytes_of(&self, groups: Range<usize>) -> Range<u64> {
        self.ends[groups.start]..self.ends[groups.end]
    }

    /// How many groups there are.
    pub fn groups(&self) -> usize {
        self.ends.len() - 1
    }
}
