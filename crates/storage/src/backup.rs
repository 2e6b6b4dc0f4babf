//! Copies a data folder while its node runs. The voting keys are in another folder, and are never copied.
//!
//! The copy is what a power loss might have left: pages of mixed ages, and a log with every effect that
//! they could lack. Every page of it is hashed and held against the logged state root, and it is then recovered in the
//! usual way. Its segments, checkpoints and manifests are read back too, and mended from their parity if need be. The segments must
//! be of one log, and the checkpoints of one chain. Whether that is the true one is for the node and for `verify` to say.
//!
//! A copy ends with a list of its files, since nothing else would show that a segment or a checkpoint has gone since. A
//! node deletes the list when it opens the folder.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_ledger::Ledger;
use epochal_protocol::{LedgerHead, NetworkId};

use crate::data_dir::DataDir;
use crate::disk::{frame, parity};
use crate::error::Result;
use crate::file_names::{FOREIGN, INDEX, MANIFEST, SegmentName, SenderRanges, UNFINISHED};
use crate::log::hashing::{self, Dispute, Hashed};
use crate::log::reread;
use crate::state::file::{self as state_file, StateFile};
use crate::state::pages;
use crate::state::redone_root::{MAX_EFFECTS_BYTES, redone_root};
use crate::state::sync_effects;
use crate::state::watermarks::Watermarks;
use crate::{Advice, Disk, DiskFile, Options, StoreError, checkpoints, completeness, disk, recovery, turn};

const CHUNK_BYTES: u64 = 1 << 20;

/// A line with its format, one with the name and the size of each file of a copy, and then `end`. It is text, so that an operator who
/// accepts the loss of a file can delete its line.
pub const LIST: &str = "backup.list";
const END_OF_LIST: &str = "end";
/// Format 1 lacks the line that gives the number, and is otherwise the same.
const LIST_FORMAT: u32 = 2;

/// Restores a backup into an empty folder, as [`copy_data`] does. It refuses one that has no list of its files.
pub fn restore_data(
    from: &dyn Disk,
    to: Arc<dyn Disk>,
    progress: impl FnMut(u64),
) -> Result<LedgerHead, StoreError> {
    if from.open(LIST)?.is_none() {
        state_file::read_redo_from(from)?.ok_or(StoreError::NoState)?;
        return Err(StoreError::Incomplete(LIST.into()));
    }
    copy_data(from, to, progress)
}

/// Fails if the folder has a list, and lacks any file of that list, holds it at another size, or holds history that is not listed.
pub fn check_list(folder: &dyn Disk) -> Result<()> {
    let Some(file) = folder.open(LIST)? else { return Ok(()) };
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let (text, damaged) = (String::from_utf8_lossy(&bytes), || StoreError::Damaged(LIST.into()));
    let mut lines = text.lines().peekable();
    if let Some(format) = lines.next_if(|line| line.starts_with("format ")) {
        match format["format ".len()..].parse().or(Err(damaged()))? {
            LIST_FORMAT => {}
            other => return Err(StoreError::Format(other)),
        }
    }
    if lines.next_back() != Some(END_OF_LIST) {
        return Err(damaged());
    }
    let is_history = |name: &String| {
        name.split('.').next().and_then(SegmentName::parse).is_some()
            || checkpoints::epoch_of(name).is_some()
            || SenderRanges::parse(name).is_some()
    };
    let (mut missing, mut unlisted) =
        (Vec::new(), BTreeSet::from_iter(folder.list()?.into_iter().filter(is_history)));
    for line in lines {
        let (name, size) = line.split_once(' ').ok_or_else(damaged)?;
        unlisted.remove(name);
        if folder.open(name)?.map(|file| file.size()).transpose()? != Some(size.parse().or(Err(damaged()))?) {
            missing.push(name);
        }
    }
    match (missing.is_empty(), unlisted.is_empty()) {
        (false, _) => Err(StoreError::Incomplete(missing.join(", "))),
        (true, false) => Err(StoreError::Unlisted(Vec::from_iter(unlisted).join(", "))),
        (true, true) => Ok(()),
    }
}

fn write_list(folder: &dyn Disk) -> Result<()> {
    let mut text = format!("format {LIST_FORMAT}\n");
    for name in folder.list()? {
        text += &format!("{name} {}\n", disk::existing(folder, &name)?.size()?);
    }
    text += &format!("{END_OF_LIST}\n");
    disk::write_whole(folder, LIST, |file| Ok(file.write_at(0, text.as_bytes())?))?;
    Ok(folder.sync_dir()?)
}

/// Backs up a data folder, as [`copy_data`] does. It refuses one that lacks entries or checkpoints which its node must hold,
/// and the copy then cannot be restored. What it has left to its `archives` must be found there.
///
/// Last, it reads all that the copy leaves to the public archives. That can take long, so the copy can be restored meanwhile.
pub fn copy_whole_data(
    from: &dyn Disk,
    to: Arc<dyn Disk>,
    archives: Options,
    progress: impl FnMut(u64),
) -> Result<LedgerHead, StoreError> {
    let refuse = |missing: Vec<String>| {
        if missing.is_empty() { Ok(()) } else { Err(StoreError::Gaps(missing.join(", "))) }
    };
    let head = copy_if(from, to.clone(), archives.clone(), progress, |dir, ledger| {
        refuse(completeness::missing(dir, ledger, crate::public::has_both_ends)?)
    })?;
    if !archives.public_archives.is_empty()
        && let Err(gaps) = refuse(completeness::missing_history(to.clone(), archives)?)
    {
        to.remove(LIST)?;
        to.sync_dir()?;
        return Err(gaps);
    }
    Ok(head)
}

/// Copies a data folder into an empty one, gaps and all, and returns the ledger head at which the copy stands.
/// `progress` is called with each count of bytes copied. A copy that was cut short cannot be restored.
pub fn copy_data(
    from: &dyn Disk,
    to: Arc<dyn Disk>,
    progress: impl FnMut(u64),
) -> Result<LedgerHead, StoreError> {
    copy_if(from, to, Options::default(), progress, |_, _| Ok(()))
}

fn copy_if(
    from: &dyn Disk,
    to: Arc<dyn Disk>,
    options: Options,
    mut progress: impl FnMut(u64),
    check: impl FnOnce(&DataDir, &Ledger) -> Result<()>,
) -> Result<LedgerHead, StoreError> {
    if !to.list()?.is_empty() {
        return Err(StoreError::NotEmpty);
    }
    state_file::read_redo_from(from)?.ok_or(StoreError::NoState)?;
    check_list(from)?;
    let mut copy = |name: &String| match from.open(name)? {
        Some(source) if to.open(name)?.is_none() => copy_file(&*source, &*to.create(name)?, &mut progress),
        _ => Ok(()),
    };
    // The effects of a state sync are deleted once the watermark passes them, so copy them before reading it.
    copy(&sync_effects::FILE.to_owned())?;
    let redo_from = state_file::read_redo_from(from)?.ok_or(StoreError::NoState)?;
    pages::file_names().try_for_each(|name| copy(&name))?;
    // The log comes after the pages, so that it covers them; and newest first, since a segment that has a
    // successor is whole.
    let is_wanted = |name: &String| {
        name != LIST
            && name != reread::FILE
            && name != turn::FILE
            && !name.ends_with(UNFINISHED)
            && !name.starts_with(FOREIGN)
            && !state_file::is_state_file(name)
    };
    from.list()?.iter().rev().filter(|name| is_wanted(name)).try_for_each(&mut copy)?;
    // A segment that was pruned meanwhile has left a manifest.
    from.list()?.iter().filter(|name| name.ends_with(MANIFEST)).try_for_each(&mut copy)?;

    let names = to.list()?;
    let mut state = StateFile::open(&*to, &names)?;
    let dir = DataDir::new(to.clone(), options, &names);
    for name in names.iter().filter_map(|name| parity::protected_by(name)) {
        parity::mend(&*to, name)?;
    }
    check_segments(&dir, &names)?;
    check_checkpoints_and_manifests(&dir, &names)?;
    let log = recovery::read_log(&dir, &names)?;
    if let Some(segment) = log.damaged {
        return Err(StoreError::Damaged(segment.to_string()));
    }
    // Recovery believes the saved hashes, and so would pass a damaged page. This comes before it, because it is
    // recovery that marks the copy as whole.
    let head = log.head.as_ref().ok_or(StoreError::NoState)?;
    let root = redone_root(&*to, &state.pages, &log.segments, redo_from..head.position(), MAX_EFFECTS_BYTES)?;
    if root.ok_or(StoreError::NoState)? != head.tip.ledger_head.state_root {
        return Err(StoreError::Damaged("a page of the state".into()));
    }
    let ledger = recovery::read_state(&dir, &mut state, &log, Watermarks::all_at(redo_from))?
        .ok_or(StoreError::NoState)?;
    check(&dir, &ledger)?;
    to.sync_dir()?;
    write_list(&*to)?;
    Ok(ledger.tip().ledger_head)
}

/// Hashes every segment. Fails unless each that has an index holds all the entries that it should, or has been pruned, and unless
/// they agree wherever they meet. An index that does not follow from its segment is written anew.
fn check_segments(dir: &DataDir, names: &[String]) -> Result<()> {
    let mut indexed = BTreeMap::new();
    for (name, leaves) in names.iter().filter_map(|index| SegmentName::parse_beside(index, INDEX)) {
        let has = |file: String| names.binary_search(&file).is_ok();
        if !has(name.to_string()) && !has(name.beside(&leaves, MANIFEST)) {
            return Err(StoreError::Damaged(name.to_string()));
        }
        indexed.insert(name, leaves);
    }
    let mut runs = Vec::new();
    for name in names.iter().filter_map(|name| SegmentName::parse(name)) {
        let segment = dir.open_segment(name)?;
        let hashed = Hashed::of(&segment, &BTreeSet::new())?;
        // Recovery judges the damage in the others.
        if let Some(leaves) = indexed.get(&name) {
            let (_, index) = hashed.whole(leaves).ok_or_else(|| StoreError::Damaged(name.to_string()))?;
            if !index.is_written_in(&*dir.open(&name.beside(leaves, INDEX))?)? {
                index.write(dir.disk(), &name.beside(leaves, INDEX))?;
            }
            segment.file.advise(Advice::Done);
        }
        runs.extend(hashed.runs.into_iter().map(|run| (name, run)));
    }
    match hashing::disputes(&mut runs, |name, marks| Hashed::of(&dir.open_segment(name)?, marks))?.pop() {
        Some(Dispute { between: [one, other], .. }) => {
            Err(StoreError::Mixed(one.to_string(), other.to_string()))
        }
        None => Ok(()),
    }
}

/// A node does not start without its checkpoints, which must be one chain, and cannot read a pruned segment without its manifest.
fn check_checkpoints_and_manifests(dir: &DataDir, names: &[String]) -> Result<()> {
    for name in names.iter().filter(|name| checkpoints::epoch_of(name).is_some() || name.ends_with(MANIFEST))
    {
        if !frame::is_whole(&*dir.open(name)?)? {
            return Err(StoreError::Damaged(name.clone()));
        }
    }
    match dir.checkpoints().link()?.pop() {
        Some(foreign) => {
            let later = dir.checkpoints().next_filed(foreign).expect("a later one has disowned it");
            Err(StoreError::Mixed(checkpoints::file_name(foreign), checkpoints::file_name(later)))
        }
        None => Ok(()),
    }
}

/// The network to which a data folder belongs, or `None` if it holds no checkpoint.
pub fn network_of(data: &dyn Disk) -> Result<Option<NetworkId>, StoreError> {
    let open = |name: &str| disk::existing(data, name);
    Ok(checkpoints::newest_where(open, &data.list()?, |_| true)?.map(|checkpoint| checkpoint.network))
}

/// Copies a file sparsely, leaving holes where it has only zeros.
fn copy_file(source: &dyn DiskFile, target: &dyn DiskFile, progress: &mut impl FnMut(u64)) -> Result<()> {
    let size = source.size()?;
    let mut buffer = vec![0; CHUNK_BYTES.min(size) as usize];
    for offset in (0..size).step_by(CHUNK_BYTES as usize) {
        let chunk = &mut buffer[..CHUNK_BYTES.min(size - offset) as usize];
        source.read_at(offset, chunk)?;
        if let Some(last) = chunk.iter().rposition(|&byte| byte != 0) {
            target.write_at(offset, &chunk[..=last])?;
        }
        progress(chunk.len() as u64);
    }
    target.set_size(size)?;
    Ok(target.sync()?)
}
