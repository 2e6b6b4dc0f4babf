//! Publishes volumes, checks every new one in full, and keeps sampling the old ones.
//!
//! Each archive has a keeper of its own, on a thread of its own, so a slow archive delays only its own comparison.
//!
//! Only a loss is saved. After a start, checking begins where the ledger says that a quorum has got to, and no archive is
//! sound until it has passed its samples again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::HistoryPolicy;
use epochal_protocol::Position;

use super::bridge;
use super::reading::{self, Fault, PART_BYTES, Wanted};
use super::requests::Indexer;
use super::volume::{FORMAT, Layout, STAMP_BYTES};
use crate::DiskFile;
use crate::archive::{check_network, has_parity, upload_parity};
use crate::data_dir::DataDir;
use crate::data_dir::PublicArchive;
use crate::disk::parity;
use crate::error::Result;
use crate::file_names::UNFINISHED;
use crate::log::reader::Reader;
use crate::task::ArchiveReport;

/// An archive is sound once this many samples in a row have passed. One that has lost a tenth of its volumes passes
/// about one member in a thousand, and each member draws its own.
const SAMPLES: u32 = 64;
/// Old history is safe if this many archives hold it, since any one may then be lost.
const MIN_SOUND_ARCHIVES: usize = 2;
/// How many old volumes a publisher looks for in one round, so that new ones do not wait long.
const SEARCHED_AT_ONCE: usize = 16;
/// A publisher reads one volume's indexes back in so many rounds, since reads cost money.
const ROUNDS_PER_SCRUB: u64 = 8;

/// What this node has seen of one public archive.
pub struct Keeper {
    /// The archive's place among the options.
    nth: usize,
    seen: Seen,
    /// The volume that was built last, which the archive may not have yet.
    built: Option<(u64, Arc<dyn DiskFile>)>,
    draws: u64,
    /// How many rounds it has done as a publisher, and the volumes whose indexes the present pass has yet to read back.
    rounds: u64,
    unscrubbed: Option<Range<u64>>,
    /// As of the present round.
    policy: HistoryPolicy,
}

/// A keeper's conclusions.
#[derive(Clone, Copy)]
pub struct Standing {
    /// How many volumes have been checked in full, if the archive is sound.
    checked: Option<u64>,
    /// The archive's [tenure] when it came to that.
    tenure: Option<u64>,
    is_damaged: bool,
    is_unreachable: bool,
}

impl Standing {
    /// That of an archive of which nothing is known but whether it can be reached.
    pub fn unchecked(is_reachable: bool) -> Self {
        Self { checked: None, tenure: None, is_damaged: false, is_unreachable: !is_reachable }
    }
}

#[derive(Default)]
struct Seen {
    /// The archive's [tenure] in which all this was seen.
    tenure: Option<u64>,
    /// The first volume that neither this node nor a quorum has checked in full.
    unchecked: u64,
    /// How many samples of the volumes before that one have passed in a row.
    passed: u32,
    /// A volume that was found lost. It is looked for before anything else, so later samples cannot hide it.
    lost: Option<u64>,
    /// The leaf of a sample that got no answer. It is asked for again, or an archive could decline whatever it lacks.
    unanswered: Option<u64>,
    /// The old volumes that this node, as the publisher, has yet to look for. The last is looked for first.
    unsearched: Vec<Range<u64>>,
    /// Whether the archive has shown its publisher an object of this network.
    is_ours: bool,
    is_untried: bool,
    is_unreachable: bool,
}

/// It changes whenever an archive may have been dropped or added: it is how many have been dropped, if the ledger names this one.
fn tenure(policy: &HistoryPolicy, public: &PublicArchive) -> Option<u64> {
    policy.archive(&public.name).map(|_| policy.dropped)
}

/// The standings of the archives that the ledger names, each with the position through which a quorum has checked it.
fn named(dir: &DataDir, policy: &HistoryPolicy, standings: &[Standing]) -> Vec<(Standing, Position)> {
    let all = dir.options().public_archives.iter().zip(standings);
    all.filter_map(|(public, &standing)| Some((standing, policy.archive(&public.name)?.checked))).collect()
}

/// The position up to which the node need not hold entries. It is 0 unless two archives that a quorum has checked that
/// far are neither damaged nor out of reach, so that no leaver waits for an archive.
pub fn exempt(dir: &DataDir, policy: &HistoryPolicy, standings: &[Standing]) -> Position {
    let (entries, archived) = (Layout { level: dir.options().volume_level }.entries(), policy.archived());
    let is_usable = |(standing, checked): &(Standing, Position)| {
        *checked >= archived && !standing.is_damaged && !standing.is_unreachable
    };
    let has_enough =
        named(dir, policy, standings).into_iter().filter(is_usable).count() >= MIN_SOUND_ARCHIVES;
    Position(if has_enough { archived.0 - archived.0 % entries } else { 0 })
}

/// Whether the node may drop what it holds of the [exempt] entries. Not if any comes before a waiver: its proof can need the
/// bridge of a waived volume, which no member has looked for in the archives.
pub fn may_forget(dir: &DataDir, policy: &HistoryPolicy, standings: &[Standing]) -> bool {
    report(dir, policy, standings).checked >= Some(policy.archived())
        && policy.waived.iter().all(|waived| waived.is_empty() || waived.start == Position(1))
}

/// Sums up the standings of the archives. Its `exempt` and `is_readable` are left for the caller to work out.
pub fn report(dir: &DataDir, policy: &HistoryPolicy, standings: &[Standing]) -> ArchiveReport {
    let entries = Layout { level: dir.options().volume_level }.entries();
    let current =
        named(dir, policy, standings).into_iter().filter(|(it, _)| it.tenure == Some(policy.dropped));
    let volumes = current.filter_map(|(standing, _)| standing.checked);
    let mut checked = Vec::from_iter(volumes.map(|volumes| Position((volumes + 1) * entries - 1)));
    checked.sort_unstable_by(|a, b| b.cmp(a));
    let by_all = checked.last().filter(|_| checked.len() == policy.archives.len());
    ArchiveReport {
        configured: standings.len(),
        sound: checked.len(),
        damaged: standings.iter().filter(|standing| standing.is_damaged).count(),
        checked: checked.get(MIN_SOUND_ARCHIVES - 1).copied(),
        checked_by_all: by_all.map(|&position| (policy.revision(), position)),
        ..ArchiveReport::default()
    }
}

/// The empty file that records a loss is called this, followed by the number of the volume.
fn loss_prefix(public: &PublicArchive) -> String {
    format!("lost-volume-{}-", &blake3::hash(public.name.as_bytes()).to_hex()[..16])
}

/// The volume that an archive was last known to have lost, by a listing of the folder.
pub fn recorded_loss(public: &PublicArchive, names: &[String]) -> Option<u64> {
    let prefix = loss_prefix(public);
    names.iter().find_map(|name| name.strip_prefix(&prefix)?.parse().ok())
}

/// Whether a volume has its parity and its bridge, if the archive has it at all.
fn is_protected(layout: Layout, public: &PublicArchive, volume: u64) -> Result<Option<bool>, Fault> {
    let (archive, name) = (&public.archive, layout.name(volume));
    let Some(size) = archive.size_of(&name).map_err(Fault::Unreachable)? else { return Ok(None) };
    Ok(Some(!bridge::read(archive, layout, volume)?.is_empty() && has_parity(archive, &name, size)?))
}

impl Keeper {
    /// Makes the keeper of one archive, which remembers any loss that `names`, a listing of the folder, records.
    pub fn new(dir: &DataDir, nth: usize, names: &[String]) -> Self {
        let lost = recorded_loss(&dir.options().public_archives[nth], names);
        Self {
            nth,
            seen: Seen { lost, is_untried: true, ..Seen::default() },
            built: None,
            draws: 0,
            rounds: 0,
            unscrubbed: None,
            policy: HistoryPolicy::default(),
        }
    }

    /// Does one round, and says whether to call again at once.
    pub fn tend(&mut self, dir: &DataDir, policy: HistoryPolicy) -> Result<bool> {
        let layout = Layout { level: dir.options().volume_level };
        let (public, mut seen) = (&dir.options().public_archives[self.nth], std::mem::take(&mut self.seen));
        let checked = policy.archive(&public.name).map_or(Position(0), |named| named.checked);
        if tenure(&policy, public) != seen.tenure {
            // It may have been dropped and added again, with other contents. So what this node alone has seen counts no more.
            (seen.unchecked, seen.passed, seen.is_ours) = (0, 0, false);
            seen.unsearched.clear();
            seen.tenure = tenure(&policy, public);
        }
        self.policy = policy;
        let skipped = seen.unchecked..checked.0 / layout.entries();
        if !skipped.is_empty() {
            // The earlier samples say nothing about these volumes, and the archive may have lost them since.
            (seen.unchecked, seen.passed) = (skipped.end, 0);
            seen.unsearched.extend(public.is_published_to.then_some(skipped));
        }
        let (recorded, round) = (seen.lost, dir.archive_order().begin_round());
        let outcome = self.tend_one(dir, layout, public, &mut seen);
        let (was_unreachable, is_busy) =
            (std::mem::take(&mut seen.is_unreachable), matches!(outcome, Ok(true)));
        match outcome {
            Ok(_) => {}
            Err(Fault::Disk(error)) => return Err(error),
            Err(Fault::NoRoot) => seen.is_unreachable = was_unreachable,
            Err(Fault::Unreachable(error)) => {
                if !was_unreachable {
                    tracing::warn!(%error, "the public archive {} cannot be reached", public.name);
                }
                seen.is_unreachable = true;
            }
            Err(Fault::Lost(volume)) => {
                if seen.lost.replace(volume).is_none() {
                    tracing::warn!("the public archive {} has lost {}", public.name, layout.name(volume));
                }
                seen.passed = 0;
                if public.is_published_to && seen.unsearched.is_empty() {
                    // More may be gone than samples would ever find.
                    seen.unsearched.push(0..seen.unchecked);
                }
            }
        }
        if seen.lost != recorded {
            // Samples would seldom find that volume again after a restart.
            let name = |volume| format!("{}{volume}", loss_prefix(public));
            seen.lost.map(|volume| dir.disk().create(&name(volume))).transpose()?;
            recorded.map_or(Ok(()), |volume| dir.disk().remove(&name(volume)))?;
            dir.disk().sync_dir()?;
        }
        self.seen = Seen { is_untried: false, ..seen };
        dir.archive_order().end_round(self.nth, self.standing().checked.and(Some(round)));
        Ok(is_busy)
    }

    /// What it has concluded so far.
    pub fn standing(&self) -> Standing {
        let Seen { tenure, unchecked, passed, lost, unanswered, is_untried, is_unreachable, .. } = self.seen;
        let is_answering = !is_untried && !is_unreachable && unanswered.is_none();
        let is_sound = lost.is_none() && is_answering && (unchecked == 0 || passed >= SAMPLES);
        Standing {
            checked: is_sound.then_some(unchecked),
            tenure,
            is_damaged: lost.is_some(),
            is_unreachable,
        }
    }

    fn tend_one(
        &mut self,
        dir: &DataDir,
        layout: Layout,
        public: &PublicArchive,
        seen: &mut Seen,
    ) -> Result<bool, Fault> {
        if public.is_published_to && !seen.is_ours {
            dir.checkpoints().latest_run().map_err(Fault::Disk)?.ok_or(Fault::NoRoot)?;
            // Listings cost money, so an empty archive is left alone until there is a volume for it.
            if !seen.is_untried && !seen.is_unreachable && dir.catalog().synced().0 < layout.entries() {
                return Ok(false);
            }
            let sizes = public.archive.objects().map_err(Fault::Unreachable)?.into_iter().collect();
            seen.is_ours = check_network(dir, &public.archive, &sizes)?;
        }
        let mut reader = Reader::new(dir);
        if let Some(volume) = seen.lost {
            if !self.ensure(dir, &mut reader, layout, public, volume)? {
                return Ok(false);
            }
            seen.lost = None;
        }
        // A new volume that is not there yet is no loss: its publisher may be a little behind.
        let next = seen.unchecked;
        // Members may forget what they vouch for, so they also wait for what lets it outlive rot.
        let is_full = layout.leaves(next).end <= dir.catalog().synced().0;
        let is_ready = public.is_published_to
            || (is_full
                && (self.is_waived(layout.leaves(next))
                    || is_protected(layout, public, next)? == Some(true)));
        let has_advanced = is_ready
            && self.ensure(dir, &mut reader, layout, public, next)?
            && self.indexer(dir, layout, public).ensure(next, |run| run.end == next + 1)?;
        seen.unchecked += u64::from(has_advanced);
        self.restore_missing(dir, &mut reader, layout, public, &mut seen.unsearched)?;
        if public.is_published_to {
            self.scrub(dir, &mut reader, layout, public, seen.unchecked)?;
        }

        // While recent history is missing here, a proof could need volumes that have yet to be published.
        let (under, has_gap) = {
            let (catalog, archived) = (dir.catalog(), self.policy.archived().0);
            let is_needed = |hole: Range<u64>| {
                let start = hole.start.max(archived - archived % layout.entries());
                start < hole.end && !self.is_waived(start..hole.end)
            };
            (catalog.synced().0, catalog.holes().any(is_needed))
        };
        let leaves = under.min(seen.unchecked * layout.entries());
        if has_gap || leaves == 0 {
            return Ok(has_advanced);
        }
        let first = seen.unanswered.take().unwrap_or_else(|| self.draw(dir)) % leaves;
        let sample =
            self.sample(dir, &mut reader, layout, public, Wanted { first, under, limit: 1, max_bytes: 0 });
        seen.unanswered = matches!(sample, Err(Fault::Unreachable(_))).then_some(first);
        sample?;
        seen.passed = seen.passed.saturating_add(1);
        Ok(has_advanced || seen.passed < SAMPLES)
    }

    /// Reads and proves an entry. If the proof is false and drew on several volumes, they are compared in full to find
    /// which is lost. A sound one that took the blame would pass its check in the next round, and so hide the loss.
    fn sample(
        &mut self,
        dir: &DataDir,
        reader: &mut Reader,
        layout: Layout,
        public: &PublicArchive,
        wanted: Wanted,
    ) -> Result<(), Fault> {
        let mut later = Vec::new();
        let outcome = reading::read(reader, &public.archive, layout, wanted, &mut later);
        if let Err(Fault::Lost(blamed)) = outcome
            && !later.is_empty()
        {
            let read_only = PublicArchive { is_published_to: false, ..public.clone() };
            for volume in [blamed].into_iter().chain(later) {
                if !self.ensure(dir, reader, layout, &read_only, volume)? {
                    return Err(Fault::Lost(volume));
                }
            }
        }
        match outcome {
            Err(Fault::Lost(volume)) if self.is_waived(layout.leaves(volume)) => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Now and then reads back the indexes and the parity of one more of the first so many volumes. The first pass begins at random, so that
    /// frequent restarts neglect none.
    fn scrub(
        &mut self,
        dir: &DataDir,
        reader: &mut Reader,
        layout: Layout,
        public: &PublicArchive,
        volumes: u64,
    ) -> Result<(), Fault> {
        self.rounds += 1;
        if volumes == 0 || !self.rounds.is_multiple_of(ROUNDS_PER_SCRUB) {
            return Ok(());
        }
        let pass = self.unscrubbed.take().unwrap_or(dir.options().salt % volumes..volumes);
        let pass = if pass.is_empty() { 0..volumes } else { pass };
        self.unscrubbed = Some(pass.start + 1..pass.end);
        let is_due = match is_protected(layout, public, pass.start)? {
            Some(is_protected) => !is_protected,
            None => self.is_waived(layout.leaves(pass.start)),
        };
        if is_due {
            self.ensure(dir, reader, layout, public, pass.start)?;
        }
        self.indexer(dir, layout, public).scrub(pass.start)
    }

    fn indexer<'a>(&'a self, dir: &'a DataDir, layout: Layout, public: &'a PublicArchive) -> Indexer<'a> {
        Indexer { dir, layout, public, nth: self.nth, policy: &self.policy }
    }

    fn is_waived(&self, leaves: Range<u64>) -> bool {
        self.policy.waives(&(Position(leaves.start + 1)..Position(leaves.end + 1)))
    }

    /// Looks for the last few of the `unsearched` volumes, and uploads those that the archive lacks, or their parity.
    fn restore_missing(
        &mut self,
        dir: &DataDir,
        reader: &mut Reader,
        layout: Layout,
        public: &PublicArchive,
        unsearched: &mut Vec<Range<u64>>,
    ) -> Result<(), Fault> {
        for _ in 0..SEARCHED_AT_ONCE {
            unsearched.retain(|volumes| !volumes.is_empty());
            let Some(volumes) = unsearched.last_mut() else { break };
            let volume = volumes.end - 1;
            let is_there =
                public.archive.size_of(&layout.name(volume)).map_err(Fault::Unreachable)?.is_some();
            if !is_there && !self.ensure(dir, reader, layout, public, volume)? {
                return Err(Fault::Lost(volume));
            }
            let parity = parity::name_for(&layout.name(volume));
            if is_there && public.archive.size_of(&parity).map_err(Fault::Unreachable)?.is_none() {
                self.ensure(dir, reader, layout, public, volume)?;
            }
            let complete = self.policy.archived().0.min(dir.catalog().synced().0) / layout.entries();
            self.indexer(dir, layout, public)
                .ensure(volume, |run| run.start == volume && run.end <= complete.max(volume + 1))?;
            volumes.end = volume;
        }
        Ok(())
    }

    /// Whether the archive has exactly this volume, after uploading it and its parity if need be and if this node publishes there.
    /// A volume that is wholly waived counts as there. It is still published if it can be built, and its bridge in any case,
    /// since that proves earlier entries.
    fn ensure(
        &mut self,
        dir: &DataDir,
        reader: &mut Reader,
        layout: Layout,
        public: &PublicArchive,
        volume: u64,
    ) -> Result<bool, Fault> {
        let name = layout.name(volume);
        if dir.catalog().synced().0 < (volume + 1) * layout.entries() {
            return Ok(false);
        }
        let is_waived = self.is_waived(layout.leaves(volume));
        if is_waived && !public.is_published_to {
            return Ok(true);
        }
        let size = || public.archive.size_of(&name).map_err(Fault::Unreachable);
        let format = match size()? {
            None if !public.is_published_to => return Ok(false),
            Some(size) if size >= STAMP_BYTES as u64 => {
                let start = reading::fetch(reader, &*public.archive, layout, volume, 0..STAMP_BYTES as u64)?;
                reading::known_format(layout, volume, &start)?
            }
            _ => FORMAT,
        };
        let scratch = format!("volume-{}", self.nth);
        let publish_bridge =
            |nodes| bridge::publish(&public.archive, layout, volume, nodes, (dir.disk(), &scratch));
        let Some(file) = self.build(dir, reader, layout, volume).map_err(Fault::Disk)? else {
            if is_waived {
                let (under, mut nodes) = (dir.catalog().synced().0, Vec::new());
                for subtree in bridge::subtrees(layout, volume) {
                    nodes.extend(
                        reader.known_node(subtree, under).map_err(Fault::Disk)?.map(|hash| (subtree, hash)),
                    );
                }
                publish_bridge(nodes)?;
            }
            return Ok(is_waived);
        };
        layout.convert(&*file, format)?;
        let true_size = file.size().map_err(|error| Fault::Disk(error.into()))?;
        let matches = || -> Result<bool, Fault> {
            if size()? != Some(true_size) {
                return Ok(false);
            }
            for start in (0..true_size).step_by(PART_BYTES as usize) {
                let mut part = vec![0; PART_BYTES.min(true_size - start) as usize];
                file.read_at(start, &mut part).map_err(|error| Fault::Disk(error.into()))?;
                if reading::fetch(reader, &*public.archive, layout, volume, start..start + part.len() as u64)?
                    != part
                {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let is_there = matches()?;
        if !public.is_published_to {
            return Ok(is_there);
        }
        if !is_there {
            // Another disk may have been mounted in its place since the listing.
            let mut near = BTreeMap::new();
            for name in [volume.saturating_sub(1), volume].map(|volume| layout.name(volume)) {
                let size = public.archive.size_of(&name).map_err(Fault::Unreachable)?;
                near.extend(size.map(|size| (name, size)));
            }
            near.into_iter()
                .try_for_each(|object| check_network(dir, &public.archive, &[object].into()).map(drop))?;
            layout.convert(&*file, FORMAT)?;
        }
        // The parity goes first, so that no crash leaves a volume beside the parity of another format's.
        if !is_there || !has_parity(&public.archive, &name, true_size)? {
            upload_parity(&public.archive, &name, &*file, (dir.disk(), &scratch))?;
        }
        let mut header = vec![0; layout.header_bytes() as usize];
        file.read_at(0, &mut header).map_err(|error| Fault::Disk(error.into()))?;
        let contents = layout.contents(volume, &header).expect("this node built the volume");
        publish_bridge(
            bridge::subtrees(layout, volume).filter_map(|it| Some((it, contents.node(it)?))).collect(),
        )?;
        if is_there {
            return Ok(true);
        }
        public.archive.put(&name, &*file).map_err(Fault::Unreachable)?;
        matches()
    }

    /// A scratch file with the true bytes of a volume, from this node's log or else from any archive that has them.
    fn build(
        &mut self,
        dir: &DataDir,
        reader: &mut Reader,
        layout: Layout,
        volume: u64,
    ) -> Result<Option<Arc<dyn DiskFile>>> {
        if self.built.as_ref().is_none_or(|(built, _)| *built != volume) {
            self.built = None;
            let file = dir.disk().create(&format!("volume-{}{UNFINISHED}", self.nth))?;
            let under = dir.catalog().synced();
            let read = |from, limit, max_bytes| {
                let proved = reading::proved_entries(dir, reader, from, under, limit, max_bytes)?;
                Ok(proved.map(|proved| (proved.entries, proved.proof.before)))
            };
            self.built = layout.build(volume, &*file, read)?.then_some((volume, file));
        }
        Ok(self.built.as_ref().map(|(_, file)| file.clone()))
    }

    /// A number that no archive can foresee, since the salt is secret.
    fn draw(&mut self, dir: &DataDir) -> u64 {
        self.draws += 1;
        let hash = blake3::hash(
            [dir.options().salt, self.nth as u64, self.draws].map(u64::to_le_bytes).as_flattened(),
        );
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
