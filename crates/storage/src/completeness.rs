//! Works out what a data folder lacks of the history, for `backup` and `verify`.
//!
//! A manifest is no proof that its segment is anywhere, and the ledger's archived position is none that this node can reach
//! the public archives. So whatever the folder does not hold counts only if an archive in the node's settings shows it now.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::{HistoryPolicy, Ledger, Page, PageIndex, Tip};
use epochal_protocol::{Checkpoint, Epoch, Hash, LedgerHead, Position};

use crate::archive::Manifest;
use crate::data_dir::DataDir;
use crate::disk::overlay::Overlay;
use crate::error::Result;
use crate::file_names::{INDEX, LOST, MANIFEST, SegmentName};
use crate::log::bridge_check::last_unproved;
use crate::log::bridges;
use crate::log::reader::Reader;
use crate::public::{self, Layout, Standing};
use crate::recovery::LogEnd;
use crate::state::file::StateFile;
use crate::{Archive, Disk, Options, StoreError, checkpoints, disk, recovery};

/// Says whether a public archive shows the volume of this number.
type VolumeCheck = fn(&DataDir, &Arc<dyn Archive>, Layout, u64) -> bool;

/// What the folder of a stopped node, or a backup, lacks of the history that it must hold. It writes nothing, and reads
/// all of each public volume on which the folder relies.
pub fn missing_history(data: Arc<dyn Disk>, archives: Options) -> Result<Vec<String>, StoreError> {
    let (dir, _, ledger) = recover(data, archives)?;
    missing(&dir, &ledger, public::is_intact)
}

/// What the state in a folder says of the history. It writes nothing, and the node may be running.
pub fn history_policy(data: Arc<dyn Disk>) -> Result<HistoryPolicy, StoreError> {
    Ok(recover_running(&data)?.1.committed().history_policy().clone())
}

/// Visits each page of the state in a folder, and gives its tip. It writes nothing. If the node is running, it may change a
/// page meanwhile, so the caller must hold the pages against the tip's root.
pub fn read_pages(data: Arc<dyn Disk>, mut visit: impl FnMut(PageIndex, &Page)) -> Result<Tip, StoreError> {
    let (state, ledger) = recover_running(&data)?;
    state.pages.scan(|first, pages, _| {
        (first.0..).zip(pages).for_each(|(index, page)| visit(PageIndex(index), page));
        Ok(())
    })?;
    Ok(ledger.tip().clone())
}

/// The root that the log in a folder had at a length, if its segments show that this leads to a later checkpoint. It writes nothing,
/// and the node may be running.
pub(crate) fn root_leading_to(data: &Arc<dyn Disk>, len: u64, close: &LedgerHead) -> Result<Option<Hash>> {
    let names = data.list()?;
    let dir = DataDir::new(Arc::new(Overlay::new(data.clone())), Options::default(), &names);
    // A folder that cannot be read has nothing to say.
    let Ok(LogEnd { head: Some(head), .. }) = recovery::read_log(&dir, &names) else { return Ok(None) };
    dir.catalog().set_written(&head.tip.ledger_head);
    bridges::load(&dir)?;
    Reader::new(&dir).root_leading_to(len, (close.position.0, close.log_root))
}

/// The entries that a folder has sent to its archive, and the last checkpoint that must have gone there before them. The node may be running.
pub(crate) fn uploaded(data: &dyn Disk) -> Result<(Vec<Range<Position>>, Option<Epoch>)> {
    let names = data.list()?;
    let manifests = names.iter().filter_map(|name| SegmentName::parse_beside(name, MANIFEST));
    let leaves = Vec::from_iter(manifests.map(|(_, leaves)| leaves));
    // A segment can reach the archive a moment before the checkpoint that ends it.
    let last = leaves.iter().map(|leaves| leaves.start).max();
    let is_due = |it: &Checkpoint| Some(it.ledger_head.position.0) < last;
    let newest = checkpoints::newest_where(|name| disk::existing(data, name), &names, is_due)?;
    Ok((merge(leaves.into_iter()), newest.map(|newest| newest.epoch())))
}

fn recover_running(data: &Arc<dyn Disk>) -> Result<(StateFile, Ledger)> {
    /// A node that writes its state meanwhile spoils an attempt.
    const ATTEMPTS: usize = 3;
    let read = || recover(data.clone(), Options::default()).map(|(_, state, ledger)| (state, ledger));
    (1..ATTEMPTS).find_map(|_| read().ok()).map_or_else(read, Ok)
}

/// Recovers a folder in memory.
fn recover(data: Arc<dyn Disk>, archives: Options) -> Result<(DataDir, StateFile, Ledger)> {
    let (names, data) = (data.list()?, Arc::new(Overlay::new(data)));
    let mut state = StateFile::open(&*data, &names)?;
    let marks = state.marks().ok_or(StoreError::NoState)?;
    let dir = DataDir::new(data, archives, &names);
    let log = recovery::read_log(&dir, &names)?;
    let ledger = recovery::read_state(&dir, &mut state, &log, marks)?.ok_or(StoreError::NoState)?;
    Ok((dir, state, ledger))
}

/// The checkpoints and the entries that are neither in a recovered folder, nor in its archives, nor waived.
pub(crate) fn missing(dir: &DataDir, ledger: &Ledger, shows: VolumeCheck) -> Result<Vec<String>> {
    let (head, policy) = (ledger.tip().ledger_head, ledger.committed().history_policy());
    dir.catalog().set_written(&head);
    let (names, mut missing) = (dir.disk().list()?, Vec::new());
    let mut add = |gaps: Vec<Range<Position>>, why: &str| {
        for gap in gaps {
            let gap = gap.start.max(published_through(dir, &names, policy, &gap, shows).next())..gap.end;
            if !gap.is_empty() && !policy.waives(&gap) {
                missing.push(format!("positions {} to {}{why}", gap.start, gap.end.0 - 1));
            }
        }
    };
    let gaps = dir.catalog().gaps();
    add(gaps, "");
    match unlisted(dir.disk(), dir.options().archive.as_deref(), MANIFEST) {
        Err(error @ StoreError::Archive(_)) => {
            add(unlisted(dir.disk(), None, MANIFEST)?, &format!(" ({error})"))
        }
        gaps => add(gaps?, " (pruned, and not found in its archive)"),
    }
    bridges::load(dir)?;
    missing.extend(last_unproved(dir, policy)?.map(|last| format!("the proofs of positions up to {last} (a running node asks its peers for them; if no node serves those entries, restore `bridges` or waive them)")));
    let mut later = head.position;
    dir.checkpoints().link()?;
    let newest =
        dir.checkpoints().latest_run()?.map_or(Epoch(0), |(latest, _)| latest.checkpoint.epoch().next());
    for epoch in (0..head.epoch.max(newest).0).rev() {
        let Some(held) = dir.checkpoints().read(Epoch(epoch))? else {
            missing.extend((!policy.waives_checkpoints_before(later)).then(|| format!("checkpoint {epoch}")));
            break;
        };
        later = held.checkpoint.ledger_head.position;
    }
    Ok(missing)
}

/// The entries that a folder has pruned, and whose objects the archive does not list at their sizes. The node may be running.
pub fn pruned_and_missing(
    data: &dyn Disk,
    archive: Option<&dyn Archive>,
) -> Result<Vec<Range<Position>>, StoreError> {
    // A running node sets the manifest aside as soon as it misses a segment, so those are looked at last.
    let (mut missing, names) = (unlisted(data, archive, MANIFEST)?, data.list()?);
    let held =
        names.iter().flat_map(|name| [INDEX, MANIFEST].map(|kind| SegmentName::parse_beside(name, kind)));
    let held = merge(held.flatten().map(|(_, leaves)| leaves));
    for mut lost in unlisted(data, archive, LOST)? {
        for refilled in held.iter().filter(|held| held.start < lost.end) {
            missing.push(lost.start..refilled.start);
            lost.start = lost.start.max(refilled.end);
        }
        missing.push(lost);
    }
    Ok(merge(missing.into_iter().map(|gap| gap.start.0 - 1..gap.end.0 - 1)))
}

/// The same, of the segments whose manifests have this extension.
fn unlisted(data: &dyn Disk, archive: Option<&dyn Archive>, extension: &str) -> Result<Vec<Range<Position>>> {
    let names = data.list()?;
    let pruned = Vec::from_iter(names.iter().filter_map(|name| {
        let (segment, leaves) = SegmentName::parse_beside(name, extension)?;
        names.binary_search(&segment.to_string()).is_err().then_some((name, leaves))
    }));
    let listed = match archive {
        Some(archive) if !pruned.is_empty() => {
            BTreeMap::from_iter(archive.objects().map_err(StoreError::Archive)?)
        }
        _ => BTreeMap::new(),
    };
    let mut lacking = Vec::new();
    for (name, leaves) in pruned {
        let is_listed =
            |Manifest(both)| both.iter().all(|object| listed.get(&object.name) == Some(&object.size));
        if !Manifest::load(data, name)?.is_some_and(is_listed) {
            lacking.push(leaves);
        }
    }
    Ok(merge(lacking.into_iter()))
}

/// The position up to which the node may leave a gap to the public archives. Each counts if it shows every archived volume of the gap
/// that is not waived, and `names`, a listing of the folder, records no loss of its.
fn published_through(
    dir: &DataDir,
    names: &[String],
    policy: &HistoryPolicy,
    gap: &Range<Position>,
    shows: VolumeCheck,
) -> Position {
    let layout = Layout { level: dir.options().volume_level };
    let end = (gap.end.0 - 1).div_ceil(layout.entries()).min(policy.archived().0 / layout.entries());
    let is_needed = |&volume: &u64| {
        let leaves = layout.leaves(volume);
        !policy.waives(&(Position(leaves.start + 1)..Position(leaves.end + 1)))
    };
    let needed = Vec::from_iter(((gap.start.0 - 1) / layout.entries()..end).filter(is_needed));
    let standings = dir.options().public_archives.iter().map(|public| {
        Standing::unchecked(
            public::recorded_loss(public, names).is_none()
                && needed.iter().all(|&volume| shows(dir, &public.archive, layout, volume)),
        )
    });
    public::exempt(dir, policy, &Vec::from_iter(standings))
}

/// Ranges of leaves, as the fewest ranges of positions.
pub(crate) fn merge(leaves: impl Iterator<Item = Range<u64>>) -> Vec<Range<Position>> {
    let mut ranges: Vec<_> = leaves.filter(|leaves| !leaves.is_empty()).collect();
    ranges.sort_by_key(|leaves| leaves.start);
    ranges.dedup_by(|next, kept| {
        let joined = next.start <= kept.end;
        kept.end = if joined { kept.end.max(next.end) } else { kept.end };
        joined
    });
    ranges.into_iter().map(|leaves| Position(leaves.start + 1)..Position(leaves.end + 1)).collect()
}
