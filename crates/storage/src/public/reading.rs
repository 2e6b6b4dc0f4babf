//! Reads entries from a public archive, and proves them in this node's log.
//!
//! A proof needs nodes of the log tree from later in the log. Those that this node lacks come from the headers of the
//! same archive's later volumes, one for each level, or from their [bridges](bridge). So a false proof has one author, and another archive is tried.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof, Subtree, cover};
use epochal_protocol::{Entry, Hash, NetworkId, Position, ProvedEntries};

use super::bridge;
use super::volume::{self, Contents, Layout};
use crate::archive::Mending;
use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::index::leaves_of;
use crate::log::reader::Reader;
use crate::{Archive, StoreError};

/// No group is larger, even of the largest requests. A header that says otherwise is false.
const MAX_GROUP_BYTES: u64 = 64 << 20;
/// Large reads are made in parts, so that each ends within the archive's timeout.
pub const PART_BYTES: u64 = 4 << 20;

/// Why an archive gave no entries.
pub enum Fault {
    /// It could not be reached, or is in a later format, which says nothing about what it holds.
    Unreachable(io::Error),
    /// This volume is missing from it, or is false.
    Lost(u64),
    /// This node does not hold the end of its own log, so it has no root to verify against.
    NoRoot,
    /// The local disk has failed.
    Disk(StoreError),
}

/// For work on an archive's objects and on scratch files, and not on this node's own history.
impl From<StoreError> for Fault {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Archive(error) => Self::Unreachable(error),
            StoreError::Format(_) => Self::Unreachable(io::Error::other(error)),
            error => Self::Disk(error),
        }
    }
}

/// The entries that are wanted from `first` on, and the length of the log in which to prove them.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub first: u64,
    pub under: u64,
    pub limit: usize,
    pub max_bytes: usize,
}

/// Like [`Reader::proved_entries`], but what this node cannot prove by itself is read from the public archives.
pub fn proved_entries(
    dir: &DataDir,
    reader: &mut Reader,
    from: Position,
    under: Position,
    limit: usize,
    max_bytes: usize,
) -> Result<Option<ProvedEntries>> {
    let local = reader.proved_entries(from, under, limit, max_bytes)?;
    if local.is_some() || from.0 == 0 || from > under || under > dir.catalog().written() {
        return Ok(local);
    }
    let (layout, archives) = (Layout { level: dir.options().volume_level }, &dir.options().public_archives);
    let wanted = Wanted { first: from.0 - 1, under: under.0, limit, max_bytes };
    let ranked = dir.archive_order().ranked(archives.len()).into_iter();
    let mut untried = VecDeque::from_iter(ranked.map(|nth| (archives[nth].archive.clone(), true)));
    while let Some((archive, may_mend)) = untried.pop_front() {
        match read(reader, &archive, layout, wanted, &mut Vec::new()) {
            Ok(proved) => return Ok(Some(proved)),
            Err(Fault::Disk(error)) => return Err(error),
            Err(Fault::NoRoot) => break,
            // Another archive's sound copy costs less than this one's parity.
            Err(Fault::Lost(_)) if may_mend => untried.push_back((Arc::new(Mending(archive)), false)),
            Err(Fault::Unreachable(_) | Fault::Lost(_)) => {}
        }
    }
    Ok(None)
}

/// Reads at least one entry from one archive, and verifies the proof against this node's own root.
///
/// It adds to `later` the other volumes whose headers the proof uses. If the proof is false, the volume of the entries is
/// given as lost, though the fault may lie in one of those.
pub fn read(
    reader: &mut Reader,
    shared: &Arc<dyn Archive>,
    layout: Layout,
    Wanted { first, under, limit, max_bytes }: Wanted,
    later: &mut Vec<u64>,
) -> Result<ProvedEntries, Fault> {
    let peaks = cover(0..under).map(|peak| local_node(reader, peak, under)?.ok_or(Fault::NoRoot));
    let root = Frontier::new(under, peaks.collect::<Result<_, _>>()?).ok_or(Fault::NoRoot)?.root();

    let (archive, volume) = (&**shared, first / layout.entries());
    let end = under.min(first.saturating_add(limit.max(1) as u64));
    let contents = contents_of(reader, archive, layout, volume)?;
    let (mut entries, tree) = read_groups(reader, archive, layout, &contents, first..end, max_bytes)?;
    entries.truncate((end - tree.before().leaves()).min(entries.len() as u64) as usize);
    entries.drain(..(first - tree.before().leaves()) as usize);
    let mut bytes = 0;
    let fitting = entries.iter().take_while(|entry| {
        bytes += borsh::object_length(entry).unwrap_or(0);
        bytes <= max_bytes
    });
    entries.truncate(fitting.count().max(1));

    let proof = RangeProof::build(first..first + entries.len() as u64, under, |subtree| {
        if let Some(hash) = tree.get(subtree).or_else(|| contents.node(subtree)) {
            return Ok(hash);
        }
        let completed_by = (leaves_of(subtree).end - 1) / layout.entries();
        match local_node(reader, subtree, under)? {
            Some(hash) => Ok(hash),
            None => {
                later.push(completed_by);
                match contents_of(reader, archive, layout, completed_by) {
                    Err(lost @ Fault::Lost(_)) => {
                        let mut nodes = bridge::read(shared, layout, completed_by)?.into_iter();
                        nodes.find(|node| node.0 == subtree).map(|node| node.1).ok_or(lost)
                    }
                    contents => contents?.node(subtree).ok_or(Fault::Lost(volume)),
                }
            }
        }
    })?;
    proof.verify(first, entries.iter().map(Entry::hash), under, &root).or(Err(Fault::Lost(volume)))?;
    Ok(ProvedEntries { entries, proof })
}

/// Reads the whole groups that hold the first of these leaves, as many as fit in `max_bytes` but at least one. Returns
/// their entries, and the nodes that those add to the log tree.
fn read_groups(
    reader: &Reader,
    archive: &dyn Archive,
    layout: Layout,
    contents: &Contents,
    leaves: Range<u64>,
    max_bytes: usize,
) -> Result<(Vec<Entry>, NewNodes), Fault> {
    let (volume, size) = (leaves.start / layout.entries(), layout.group_entries());
    let (start, first) =
        (leaves.start - leaves.start % size, (leaves.start % layout.entries() / size) as usize);
    let length = |groups: usize| {
        let bytes = contents.bytes_of(first..first + groups);
        bytes.end - bytes.start
    };
    let most = ((leaves.end - start).div_ceil(size) as usize).min(contents.groups() - first);
    let budget = MAX_GROUP_BYTES.min(max_bytes as u64);
    let groups = (2..=most).take_while(|&groups| length(groups) <= budget).last().unwrap_or(1);
    if length(groups) > MAX_GROUP_BYTES {
        return Err(Fault::Lost(volume));
    }
    let bytes = fetch(reader, archive, layout, volume, contents.bytes_of(first..first + groups))?;

    let mut rest = &bytes[..];
    let entries = (0..groups as u64 * size).map(|_| Entry::deserialize(&mut rest).ok());
    let entries: Vec<_> = entries.collect::<Option<_>>().ok_or(Fault::Lost(volume))?;
    let peaks = cover(0..start).map(|peak| contents.node(peak)).collect::<Option<_>>();
    let before = peaks.and_then(|peaks| Frontier::new(start, peaks)).ok_or(Fault::Lost(volume))?;
    let tree = epochal_ledger::grow_log_tree(before, &entries);
    Ok((entries, tree))
}

/// Whether the requests in this object are signed for this network. `None` if it is no volume, or too damaged to tell.
pub fn is_volume_of(
    dir: &DataDir,
    archive: &Arc<dyn Archive>,
    name: &str,
    network: NetworkId,
) -> Result<Option<bool>> {
    let Some((layout, volume)) = Layout::parse_name(name) else { return Ok(None) };
    let reader = Reader::new(dir);
    for archive in [&**archive, &Mending(archive.clone())] {
        match is_signed_for(&reader, archive, layout, volume, network) {
            Ok(None) | Err(Fault::Lost(_) | Fault::NoRoot) => {}
            Ok(verdict) => return Ok(verdict),
            Err(Fault::Unreachable(error)) => return Err(StoreError::Archive(error)),
            Err(Fault::Disk(error)) => return Err(error),
        }
    }
    Ok(None)
}

/// Goes by the first request in a group that matches its root in the header, since rot spoils a signature too.
fn is_signed_for(
    reader: &Reader,
    archive: &dyn Archive,
    layout: Layout,
    volume: u64,
    network: NetworkId,
) -> Result<Option<bool>, Fault> {
    let (contents, size) = (contents_of(reader, archive, layout, volume)?, layout.group_entries());
    for start in layout.leaves(volume).step_by(size as usize) {
        let entries = match intact_group(reader, archive, layout, &contents, start) {
            Err(Fault::Lost(_)) => continue,
            group => group?,
        };
        if let Some((request, _)) = entries.iter().find_map(Entry::request) {
            return Ok(Some(request.is_signed(network)));
        }
    }
    Ok(None)
}

/// The entries of the group that begins at this leaf, if they match its root in the header.
fn intact_group(
    reader: &Reader,
    archive: &dyn Archive,
    layout: Layout,
    contents: &Contents,
    start: u64,
) -> Result<Vec<Entry>, Fault> {
    let size = layout.group_entries();
    let (entries, tree) = read_groups(reader, archive, layout, contents, start..start + size, 0)?;
    let group = Subtree { level: size.ilog2(), index: start / size };
    (tree.get(group) == contents.node(group)).then_some(entries).ok_or(Fault::Lost(start / layout.entries()))
}

/// Whether a volume has its header and its last group, if need be from its parity. A copy that was broken off does not.
pub fn has_both_ends(dir: &DataDir, archive: &Arc<dyn Archive>, layout: Layout, volume: u64) -> bool {
    let (reader, last) = (Reader::new(dir), layout.leaves(volume).end - layout.group_entries());
    [&**archive, &Mending(archive.clone())].into_iter().any(|archive| {
        let contents = contents_of(&reader, archive, layout, volume);
        contents.and_then(|contents| intact_group(&reader, archive, layout, &contents, last)).is_ok()
    })
}

/// Whether a volume's header matches this node's log, and every group the header, if need be as the parity mends it. That downloads all of it.
pub fn is_intact(dir: &DataDir, archive: &Arc<dyn Archive>, layout: Layout, volume: u64) -> bool {
    let (mut reader, size, under) = (Reader::new(dir), layout.group_entries(), dir.catalog().written().0);
    // The proof of the last entry takes in every hash of the header.
    let last = Wanted { first: layout.leaves(volume).end - 1, under, limit: 1, max_bytes: 0 };
    [archive.clone(), Arc::new(Mending(archive.clone()))].iter().any(|archive| {
        if read(&mut reader, archive, layout, last, &mut Vec::new()).is_err() {
            return false;
        }
        let archive = &**archive;
        let Ok(contents) = contents_of(&reader, archive, layout, volume) else { return false };
        let mut left = layout.leaves(volume);
        while !left.is_empty() {
            let read = read_groups(&reader, archive, layout, &contents, left.clone(), PART_BYTES as usize);
            let Ok((_, tree)) = read else { return false };
            let end = tree.after().leaves();
            let mut groups =
                (left.start / size..end / size).map(|index| Subtree { level: size.ilog2(), index });
            if groups.any(|group| tree.get(group) != contents.node(group)) {
                return false;
            }
            left.start = end;
        }
        true
    })
}

fn local_node(reader: &mut Reader, subtree: Subtree, under: u64) -> Result<Option<Hash>, Fault> {
    reader.held_node(subtree, under).map_err(Fault::Disk)
}

fn contents_of(
    reader: &Reader,
    archive: &dyn Archive,
    layout: Layout,
    volume: u64,
) -> Result<Contents, Fault> {
    let header = fetch(reader, archive, layout, volume, 0..layout.header_bytes())?;
    known_format(layout, volume, &header)?;
    layout.contents(volume, &header).ok_or(Fault::Lost(volume))
}

/// The format of a volume that begins with these bytes. A later one is refused, and is never taken for a loss.
pub fn known_format(layout: Layout, volume: u64, start: &[u8]) -> Result<u32, Fault> {
    match volume::format_of(start) {
        format @ ..=volume::FORMAT => Ok(format),
        later => Err(Fault::Unreachable(io::Error::other(format!(
            "{} is in format {later}, which this version cannot read; upgrade `epochal`",
            layout.name(volume)
        )))),
    }
}

/// Reads part of a volume, and counts it among the reader's bytes.
pub fn fetch(
    reader: &Reader,
    archive: &dyn Archive,
    layout: Layout,
    volume: u64,
    wanted: Range<u64>,
) -> Result<Vec<u8>, Fault> {
    let (name, mut bytes) = (layout.name(volume), Vec::new());
    for start in wanted.clone().step_by(PART_BYTES as usize) {
        let part = start..wanted.end.min(start.saturating_add(PART_BYTES));
        reader.count_bytes(part.end - part.start);
        match archive.get(&name, part.clone()) {
            Ok(got) if got.len() as u64 == part.end - part.start => bytes.extend(got),
            Ok(_) => return Err(Fault::Lost(volume)),
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(Fault::Lost(volume)),
            // A read beyond the end of a truncated object is refused too, and that is a loss.
            Err(_) if archive.size_of(&name).is_ok_and(|size| size.is_none_or(|size| size < part.end)) => {
                return Err(Fault::Lost(volume));
            }
            Err(error) => return Err(Fault::Unreachable(error)),
        }
    }
    Ok(bytes)
}
