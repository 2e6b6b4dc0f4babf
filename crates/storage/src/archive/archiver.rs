//! Uploads checkpoints and sealed segments, prunes the local copies, and keeps checking that the archive has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Epoch, Position, ProvedEntries};
use parking_lot::Mutex;

use super::cache::Renewal;
use super::manifest::{CHUNK_BYTES, Check, Digest, Manifest, READ_ATTEMPTS};
use super::orphans::Orphans;
use super::renewal::recover_manifest;
use super::{Mending, Remote, check_before_write, check_network, is_protected, renew, upload_parity};
use crate::data_dir::DataDir;
use crate::disk::{frame, parity};
use crate::error::Result;
use crate::file_names::{INDEX, LOST, MANIFEST, SegmentName};
use crate::log::catalog::{Segment, Stage};
use crate::log::scan::scan_segment;
use crate::log::seams;
use crate::{Archive, Disk, StoreError, checkpoints, parallel};

/// After this many scrubs, which is about ten minutes, lost segments are looked for again.
const SCRUBS_PER_SEARCH: u64 = 600;
/// A segment that the disk still holds is read back after a scrub for each chunk that it may have, and at least so many.
const MIN_SCRUBS_PER_READ: u64 = 16;
/// Far more than the largest committee's.
const MAX_CHECKPOINT_BYTES: u64 = 16 << 20;
/// A checkpoint that a disaster recovery gave up is kept under this prefix and its digest.
const GIVEN_UP: &str = "given-up-";
/// The name of the files in which this thread prepares an upload.
const SCRATCH: &str = "archive";

/// What the archive is known to hold, and how far the scrub has got. Each method does one unit of work.
pub struct Archiver {
    /// The checkpoints that the archive has.
    checkpoints: BTreeSet<Epoch>,
    /// The names under which it keeps those that a disaster recovery gave up.
    given_up: BTreeSet<String>,
    /// Segments that an earlier run uploaded, and that the archive still lists, each with whether it lacks parity there.
    uploaded: BTreeMap<SegmentName, bool>,
    orphans: Orphans,
    /// The scrub goes on from this leaf and from this checkpoint.
    next_leaf: u64,
    next_epoch: Epoch,
    /// The first leaves of the segments that the scrub could not read. It fails until it has read them all.
    refused: BTreeSet<u64>,
    /// Reading back goes on from this leaf. It begins at random, so that frequent restarts neglect no part of the log.
    next_read: u64,
    scrubs: u64,
}

/// What has come of some jobs, of which none may hold up the others because the archive fails it.
#[derive(Default)]
pub struct Round {
    /// Whether any did something.
    pub is_busy: bool,
    /// The first failure of the archive.
    pub failure: Option<StoreError>,
}

impl Round {
    /// Takes a job's outcome, which says whether it did something. Only an error of this node's own disk is returned.
    pub fn note(&mut self, outcome: Result<bool>) -> Result<()> {
        match outcome {
            Ok(is_busy) => self.is_busy |= is_busy,
            Err(error @ StoreError::Archive(_)) => _ = self.failure.get_or_insert(error),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

impl Archiver {
    /// Lists the archive, and puts every pruned segment that it lacks up for repair.
    pub fn new(dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<Self> {
        let listed: BTreeMap<_, _> = archive.objects().map_err(StoreError::Archive)?.into_iter().collect();
        check_network(dir, archive, &listed)?;
        let local = dir.disk().list()?;
        let mut uploaded = BTreeMap::new();
        for (name, leaves) in local.iter().filter_map(|name| SegmentName::parse_beside(name, MANIFEST)) {
            let files = [name.to_string(), name.beside(&leaves, INDEX)];
            let manifest = Manifest::load(dir.disk(), &name.beside(&leaves, MANIFEST))?;
            let both_are =
                |test: &dyn Fn(&Digest) -> bool| manifest.as_ref().is_some_and(|it| it.0.iter().all(test));
            let is_listed = both_are(&|it| listed.get(&it.name) == Some(&it.size));
            let lacks_parity = !both_are(&|it| listed.contains_key(&parity::name_for(&it.name)));
            let [has_segment, has_index] = files.map(|file| local.binary_search(&file).is_ok());
            if is_listed && has_segment && has_index {
                // It can be renewed only once `upload` has marked it as archived.
                uploaded.insert(name, lacks_parity);
            } else if is_listed && lacks_parity {
                dir.archive_cache().want_renewal(Renewal::Parity, leaves.start);
            } else if !(is_listed || (has_segment && has_index)) {
                dir.catalog().suspect(&Segment { name, leaves, stage: Stage::Pruned });
            }
        }
        Ok(Self {
            checkpoints: listed.keys().filter_map(|name| checkpoints::epoch_of(name)).collect(),
            given_up: listed.keys().filter(|name| name.starts_with(GIVEN_UP)).cloned().collect(),
            uploaded,
            orphans: Orphans::among(dir, &listed, &local),
            next_leaf: 0,
            refused: BTreeSet::new(),
            next_epoch: Epoch(0),
            next_read: dir.options().salt % dir.catalog().written().0.max(1),
            scrubs: 0,
        })
    }

    /// Uploads the checkpoints that the archive lacks.
    pub fn upload_checkpoints(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<()> {
        for epoch in dir.checkpoints().filed_except(&self.checkpoints) {
            let name = checkpoints::file_name(epoch);
            if dir.checkpoints().read(epoch)?.is_some() {
                let file = match dir.open_strictly(&name) {
                    Err(StoreError::Damaged(_)) => continue,
                    file => file?,
                };
                check_before_write(dir, archive)?;
                Digest::of(name, &*file)?.upload(&**archive, &*file)?;
                self.checkpoints.insert(epoch);
            }
        }
        Ok(())
    }

    /// Uploads the oldest few of the segments that are waiting, side by side. Gives the outcome of each.
    pub fn upload(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>) -> Vec<Result<()>> {
        let waiting = Vec::from_iter(dir.catalog().unarchived().take(archive.width()).cloned());
        let waiting = Vec::from_iter(waiting.into_iter().map(|it| (self.uploaded.remove(&it.name), it)));
        parallel::each(&waiting, |nth, (lacks_parity, segment)| {
            archive_segment(dir, archive, segment, *lacks_parity, &format!("{SCRATCH}-{nth}"))
        })
    }

    /// Looks for one lost segment, which a restore or a mended configuration may have brought back. False if none
    /// is due. It may add true entries of a gap to `pages`, and looks for no more while those wait there.
    pub fn search(
        &mut self,
        dir: &DataDir,
        archive: &Arc<dyn Archive>,
        pages: &Mutex<Vec<ProvedEntries>>,
    ) -> Result<bool> {
        let due = dir.catalog().lost().next_to_search();
        let Some(segment) = due else {
            let (mut found, has_room) = (Vec::new(), pages.lock().is_empty());
            let has_tried = has_room && self.orphans.try_next(dir, archive, &mut found)?;
            pages.lock().extend(found);
            return Ok(has_tried);
        };
        if Manifest::load(dir.disk(), &segment.lost_name())?.is_none()
            && let Some(manifest) = recover_manifest(archive, &segment)?
        {
            tracing::warn!(
                "the manifest of {} was damaged, and was made again from the archive",
                segment.name
            );
            manifest.save(dir.disk(), &segment.lost_name())?;
        }
        let is_back = holds(dir, &Mending(archive.clone()), &segment.lost_name(), Check::Contents)?;
        dir.catalog().lost().searched(&segment, is_back);
        Ok(true)
    }

    /// Checks that the next archived segment and the next checkpoint are still there, going round them all in
    /// turn. True if either was not, since losses come in runs.
    pub fn scrub(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<bool> {
        self.scrubs += 1;
        if self.scrubs.is_multiple_of(SCRUBS_PER_SEARCH) {
            dir.catalog().lost().search_again();
        }
        let next = dir.catalog().next_in_archive(self.next_leaf).map(|segment| segment.leaves.start);
        self.next_leaf = next.map_or(self.next_leaf, |leaf| leaf + 1);
        let mut round = Round::default();
        round.note(self.check_owed(dir, archive))?;
        if let Some(leaf) = next.filter(|leaf| !self.refused.contains(leaf)) {
            round.note(self.check(dir, archive, leaf))?;
        }
        round.note(self.scrub_others(dir, archive))?;
        round.failure.map_or(Ok(round.is_busy), Err)
    }

    /// Checks the segments that the archive has refused, until one is refused again. True if one was lost.
    fn check_owed(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<bool> {
        let mut found_loss = false;
        while let Some(leaf) = self.refused.pop_first() {
            found_loss |= self.check(dir, archive, leaf)?;
        }
        Ok(found_loss)
    }

    /// Checks the sizes of the segment that begins at this leaf. True if it was lost.
    fn check(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>, leaf: u64) -> Result<bool> {
        let segment = dir.catalog().next_in_archive(leaf).filter(|segment| segment.leaves.start == leaf);
        let is_held = segment.map_or(Ok(true), |segment| check_or_renew(dir, archive, &segment));
        Ok(!is_held.inspect_err(|_| _ = self.refused.insert(leaf))?)
    }

    /// Reads back a segment if one is due, renews one, and checks a checkpoint. True if one was lost.
    fn scrub_others(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<bool> {
        let mut found_loss = false;
        // The history's own scrub reads only the local copy of such a segment.
        if self.scrubs.is_multiple_of(MIN_SCRUBS_PER_READ.max(dir.options().segment_bytes / CHUNK_BYTES)) {
            let segment = dir.catalog().next_archived(self.next_read);
            if let Some(segment) = segment {
                self.next_read = segment.leaves.start + 1;
                found_loss |= !confirm(dir, &**archive, &segment)?;
                if matches!(is_protected(dir, archive, &segment), Ok(false)) {
                    dir.archive_cache().want_renewal(Renewal::Parity, segment.leaves.start);
                }
            }
        }
        renew_next(dir, archive)?;
        if let Some(&epoch) = self.checkpoints.range(self.next_epoch..).next().or(self.checkpoints.first()) {
            if !holds_checkpoint(archive, epoch)? || self.set_aside(dir, archive, epoch)? {
                self.checkpoints.remove(&epoch);
                found_loss = true;
            }
            self.next_epoch = Epoch(epoch.0.saturating_add(1));
        }
        Ok(found_loss)
    }

    /// If the archive's checkpoint for this epoch is one that a disaster recovery gave up, copies it to another name, so that
    /// this node's can be uploaded in its place. Says whether it did.
    fn set_aside(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>, epoch: Epoch) -> Result<bool> {
        let ours = dir.checkpoints().read(epoch)?;
        let Some(ours) = ours.filter(|ours| ours.is_unsigned() || !self.given_up.is_empty()) else {
            return Ok(false);
        };
        let name = checkpoints::file_name(epoch);
        let Some(size) = archive.size_of(&name).map_err(StoreError::Archive)? else { return Ok(false) };
        let object = Remote::unchecked(archive.clone(), name, size);
        let theirs = match frame::load::<CertifiedCheckpoint>(&object, 0) {
            Ok(Some(theirs)) if theirs.checkpoint != ours.checkpoint => theirs.checkpoint,
            Err(error @ StoreError::Archive(_)) => return Err(error),
            _ => return Ok(false),
        };
        // It is the close whose place the recovery took, or follows one that has been set aside.
        let name = |digest| format!("{GIVEN_UP}{digest}");
        if !ours.checkpoint.recovers_from(theirs.previous) && !self.given_up.contains(&name(theirs.previous))
        {
            return Ok(false);
        }
        let name = name(theirs.digest());
        check_before_write(dir, archive)?;
        Digest::of(name.clone(), &object)?.upload(&**archive, &object)?;
        tracing::warn!(
            "a disaster recovery gave up the archive's checkpoint of epoch {epoch}; it is now {name}"
        );
        self.given_up.insert(name);
        Ok(true)
    }
}

/// Uploads a segment, unless an earlier run did. In that case it is known whether it `lacks_parity` there.
fn archive_segment(
    dir: &DataDir,
    archive: &Arc<dyn Archive>,
    segment: &Segment,
    lacks_parity: Option<bool>,
    scratch: &str,
) -> Result<()> {
    let is_uploaded =
        lacks_parity.is_some() && Manifest::load(dir.disk(), &segment.manifest_name())?.is_some();
    let uploaded = if is_uploaded { Ok(()) } else { upload_segment(dir, archive, segment, scratch) };
    let mut catalog = dir.catalog();
    match uploaded {
        Err(StoreError::Damaged(_)) => catalog.suspect(segment),
        Err(error) => return Err(error),
        Ok(()) if catalog.current(segment).is_some_and(|held| matches!(held.stage, Stage::Sealed)) => {
            if is_uploaded && lacks_parity == Some(true) {
                dir.archive_cache().want_renewal(Renewal::Parity, segment.leaves.start);
            }
            catalog.insert(Segment { stage: Stage::Archived, ..segment.clone() });
        }
        // It was repaired meanwhile.
        Ok(()) => {
            drop(catalog);
            dir.disk().remove(&segment.manifest_name())?;
        }
    }
    Ok(())
}

/// Whether the archive still returns every byte of a segment that is on this disk too. If not, the segment is queued for another
/// upload. So it is if the archive answers and refuses the bytes, as it does for an object in cold storage.
pub fn confirm(dir: &DataDir, archive: &dyn Archive, segment: &Segment) -> Result<bool> {
    let confirmed = check_segment(dir, archive, segment, Check::Contents);
    if matches!(confirmed, Err(StoreError::Archive(_))) && archive.size_of(&segment.name.to_string()).is_ok()
    {
        upload_again(dir, segment);
    }
    confirmed
}

/// Renews the segment that needs it most. If the archive refuses, the segment can still be read, and a scrub asks again later.
fn renew_next(dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<()> {
    let segment = dir.archive_cache().pop_renewal().and_then(|leaf| dir.catalog().holding(leaf).cloned());
    let Some(segment) = segment.filter(|it| matches!(it.stage, Stage::Archived | Stage::Pruned)) else {
        return Ok(());
    };
    match renew(dir, archive, &segment, SCRATCH) {
        Err(StoreError::Damaged(_)) => _ = check_segment(dir, &**archive, &segment, Check::Contents)?,
        Err(error @ StoreError::Archive(_)) => {
            tracing::warn!(%error, "cannot renew {} in the archive", segment.name)
        }
        other => other?,
    }
    Ok(())
}

/// Whether the archive has an intact checkpoint of this epoch. It need not be this node's, whose signatures may be others.
fn holds_checkpoint(archive: &Arc<dyn Archive>, epoch: Epoch) -> Result<bool> {
    let name = checkpoints::file_name(epoch);
    let size = archive.size_of(&name).map_err(StoreError::Archive)?;
    let Some(size) = size.filter(|&size| size <= MAX_CHECKPOINT_BYTES) else { return Ok(false) };
    archive.uncache(&name);
    for _ in 0..READ_ATTEMPTS {
        match frame::is_whole(&Remote::unchecked(archive.clone(), name.clone(), size)) {
            Err(error @ StoreError::Archive(_)) => return Err(error),
            Ok(false) => {}
            // What is not understood is not damage.
            Ok(true) | Err(_) => return Ok(true),
        }
    }
    Ok(false)
}

fn holds(dir: &DataDir, archive: &dyn Archive, manifest: &str, check: Check) -> Result<bool> {
    match Manifest::load(dir.disk(), manifest)? {
        Some(manifest) => manifest.matches(archive, check),
        None => Ok(false),
    }
}

/// Checks a segment's sizes. A refusal may be that of one bad sector, and a renewal mends that.
fn check_or_renew(dir: &DataDir, archive: &Arc<dyn Archive>, segment: &Segment) -> Result<bool> {
    let check = || check_segment(dir, &**archive, segment, Check::Sizes);
    match check() {
        Err(StoreError::Archive(refusal)) => match renew(dir, archive, segment, SCRATCH) {
            Ok(()) => check(),
            Err(StoreError::Archive(_) | StoreError::Damaged(_)) => Err(StoreError::Archive(refusal)),
            Err(error) => Err(error),
        },
        checked => checked,
    }
}

/// Whether the archive holds a segment. If not, it will be uploaded again, or become a gap if it was pruned.
fn check_segment(dir: &DataDir, archive: &dyn Archive, segment: &Segment, check: Check) -> Result<bool> {
    if holds(dir, archive, &segment.manifest_name(), check)? {
        return Ok(true);
    }
    upload_again(dir, segment);
    let mut catalog = dir.catalog();
    if catalog.current(segment).is_some_and(|held| matches!(held.stage, Stage::Pruned)) {
        catalog.suspect(segment);
    }
    Ok(false)
}

/// Queues a segment for another upload, unless it has been pruned or repaired.
fn upload_again(dir: &DataDir, segment: &Segment) {
    let mut catalog = dir.catalog();
    if catalog.current(segment).is_some_and(|held| matches!(held.stage, Stage::Archived)) {
        tracing::warn!("the archive has lost or changed {}; uploading it again", segment.name);
        catalog.insert(Segment { stage: Stage::Sealed, ..segment.clone() });
    }
}

fn upload_segment(dir: &DataDir, archive: &Arc<dyn Archive>, segment: &Segment, scratch: &str) -> Result<()> {
    // What is uploaded may become the only copy, so it must be good.
    let (file, index) = (dir.open_segment(segment.name)?, dir.open(&segment.index_name())?);
    let mut entries = 0;
    let found = scan_segment(&file, |_, found, _| {
        entries += found.len() as u64;
        Ok(())
    })?;
    if found.damaged || entries != segment.leaves.end - segment.leaves.start || !frame::is_whole(&*index)? {
        return Err(StoreError::Damaged(segment.name.to_string()));
    }
    // A sector that has failed since would be hashed and uploaded as wrong bytes, which the manifest would then vouch for.
    let (file, index) =
        (dir.open_strictly(&segment.name.to_string())?, dir.open_strictly(&segment.index_name())?);
    let manifest = Manifest::of(segment, &*file, &*index)?;
    check_before_write(dir, archive)?;
    for (digest, file) in manifest.0.iter().zip([file, index]) {
        digest.upload(&**archive, &*file)?;
        upload_parity(archive, &digest.name, &*file, (dir.disk(), scratch))?;
    }
    manifest.save(dir.disk(), &segment.manifest_name())
}

/// Up to `most` of the oldest archived segments, but for the few that are kept and those whose effects recovery may need.
pub fn next_to_prune(dir: &DataDir, redo_from: Position, most: usize) -> Vec<Segment> {
    let Some(keep) = dir.options().keep_segments else { return Vec::new() };
    let catalog = dir.catalog();
    catalog.archived_but(keep).take(most).take_while(|it| it.leaves.end <= redo_from.0).cloned().collect()
}

/// Deletes the local copy of a segment that was just [confirmed](confirm), if it is still due. An older one that the archive
/// refuses does not hold it up.
///
/// The caller must keep the background lane from running, since that lane repairs segments and moves `redo_from`.
pub fn prune(dir: &DataDir, segment: &Segment, redo_from: Position) -> Result<()> {
    let keep = dir.options().keep_segments.unwrap_or(usize::MAX);
    let is_spare = dir.catalog().archived_but(keep).any(|spare| spare.name == segment.name);
    if is_spare && segment.leaves.end <= redo_from.0 {
        dir.catalog().insert(Segment { stage: Stage::Pruned, ..segment.clone() });
        dir.disk().remove(&segment.name.to_string())?;
        dir.disk().remove(&segment.index_name())?;
        dir.disk().remove(&segment.parity_name())?;
        dir.disk().remove(&seams::name_for(segment.name))?;
    }
    Ok(())
}

/// Whether a data folder records that any segment was sent to an archive.
pub fn has_archived(data: &dyn Disk) -> Result<bool, StoreError> {
    Ok(data
        .list()?
        .iter()
        .any(|name| [MANIFEST, LOST].iter().any(|it| SegmentName::parse_beside(name, it).is_some())))
}
