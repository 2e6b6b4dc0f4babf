//! The names of the history's files. A name says which positions its file covers, so start-up builds the catalog
//! from a listing and opens no old file.

use std::fmt;
use std::ops::Range;

/// The suffix of a file that is still being written. Start-up deletes such files.
pub const UNFINISHED: &str = ".unfinished";
/// The prefix of the files of a segment that was found to be of another log. Nothing reads or deletes them.
pub const FOREIGN: &str = "foreign-";
/// The extension of a sealed segment's index.
pub const INDEX: &str = "index";
/// The extension of the hashes of what was uploaded of a segment.
pub const MANIFEST: &str = "manifest";
/// The extension that a manifest takes while the archive cannot produce its segment.
pub const LOST: &str = "lost";
/// The extension of what is left of the entries that a damaged segment has lost.
pub const REMAINS: &str = "remains";

/// What a segment's records are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Blocks and commits, as this replica saw them.
    Log,
    /// Entries alone, from peers or saved from a damaged segment.
    Fill,
}

/// `log-0000000012-5f0c9d3a71e2b648`. Log segments are numbered in the order that they were written.
///
/// In an archive the name goes on with a digest of the segment and its index. Two copies of a segment can differ, as when
/// one is restored from a backup that was taken while it grew, and neither may take the other's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    /// Its place in the order in which segments were created.
    pub number: u64,
    /// What its records are.
    pub kind: Kind,
    /// The secret value with which each of its frames begins.
    pub marker: u64,
    /// In an archive, the digest of its contents.
    pub digest: Option<u128>,
}

impl SegmentName {
    /// Parses a segment's file name. Any other name gives `None`.
    pub fn parse(name: &str) -> Option<Self> {
        let (kind, rest) = name.split_once('-')?;
        let (number, marker) = rest.split_once('-')?;
        let (marker, digest) = match marker.split_once('-') {
            Some((marker, digest)) => (marker, Some(u128::from_str_radix(digest, 16).ok()?)),
            None => (marker, None),
        };
        let kind = match kind {
            "log" => Kind::Log,
            "fill" => Kind::Fill,
            _ => return None,
        };
        Some(Self {
            kind,
            number: number.parse().ok()?,
            marker: u64::from_str_radix(marker, 16).ok()?,
            digest,
        })
    }

    /// The name of a file that goes with this segment, such as its index. `leaves` are those that the segment
    /// holds.
    pub fn beside(self, leaves: &Range<u64>, extension: &str) -> String {
        format!("{self}.{}-{}.{extension}", leaves.start + 1, leaves.end)
    }

    /// The reverse of [`Self::beside`].
    pub fn parse_beside(name: &str, extension: &str) -> Option<(Self, Range<u64>)> {
        let (segment, positions) = name.strip_suffix(extension)?.strip_suffix('.')?.split_once('.')?;
        Some((Self::parse(segment)?, parse_positions(positions)?))
    }
}

/// Names a summary of which sequences each sender used in a range of the log: `senders-0.1-5000000`.
pub struct SenderRanges {
    /// 0 if it summarises segments; otherwise one more than the tier that it summarises.
    pub tier: usize,
    /// The leaves of the log that it covers.
    pub leaves: Range<u64>,
}

impl SenderRanges {
    /// The number of tiers. A summary of the highest covers 16 million segments.
    pub const TIERS: usize = 6;

    /// Its file name.
    pub fn name(&self) -> String {
        format!("senders-{}.{}-{}", self.tier, self.leaves.start + 1, self.leaves.end)
    }

    /// Parses a summary's file name. Any other name gives `None`.
    pub fn parse(name: &str) -> Option<Self> {
        let (tier, positions) = name.strip_prefix("senders-")?.split_once('.')?;
        Some(Self {
            tier: tier.parse().ok().filter(|&tier| tier < Self::TIERS)?,
            leaves: parse_positions(positions)?,
        })
    }
}

/// The leaves of the positions `first-last`.
fn parse_positions(positions: &str) -> Option<Range<u64>> {
    let (first, last) = positions.split_once('-')?;
    Some(first.parse::<u64>().ok()?.checked_sub(1)?..last.parse().ok()?)
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = match self.kind {
            Kind::Log => "log",
            Kind::Fill => "fill",
        };
        write!(f, "{kind}-{:010}-{:016x}", self.number, self.marker)?;
        self.digest.map_or(Ok(()), |digest| write!(f, "-{digest:032x}"))
    }
}
