//! Routes tasks to the log, the state file and the archive.
//!
//! Each lane owns its own state behind its own lock, and shares only the [`DataDir`]. Where locks nest, the order
//! is archiver, background, log, catalog.
//!
//! The orders of writes that span parts are kept here:
//!
//! - A signature is released only after the blocks that it vouches for, and then the signing record, are synced.
//! - A page is written only after the log that holds its effects is synced.
//! - A segment is deleted only once recovery needs none of its effects.

mod indexing;
mod syncing;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use epochal_consensus::{Keyring, Pledge, Signed, SigningRecord};
use epochal_ledger::{Execution, Genesis, HistoryPolicy, PageIndex, Tip};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    Block, CertifiedCheckpoint, Checkpoint, CommitProof, Fenced, Position, ProvedEntries, QuorumSignature,
    Receipt, RequestId,
};
use parking_lot::Mutex;

use crate::archive::{self, Archiver, Round};
use crate::data_dir::DataDir;
use crate::disk::bad_sectors::BadSectors;
use crate::error::Result;
use crate::file_names::{Kind, SegmentName};
use crate::log::backfill::Backfill;
use crate::log::bridge_check::BridgeCheck;
use crate::log::lineage::{self, Reach};
use crate::log::protect::Protector;
use crate::log::reader::Reader;
use crate::log::record::Head;
use crate::log::reread::{self, Reread};
use crate::log::scrub::Scrub;
use crate::log::sender_ranges;
use crate::log::writer::Log;
use crate::log::{bridge_file, bridges, remains};
use crate::log::{effects_reader, maintenance};
use crate::public::{self, Keeper, Standing};
use crate::reexecution::{Progress, Reexecution};
use crate::scattered;
use crate::signing::SigningFolder;
use crate::state::file::StateFile;
use crate::state::pages::{PAGES_AT_ONCE, Pages};
use crate::state::salvage::offer;
use crate::state::scrub::{PageReadBack, PageScrub, restore};
use crate::state::sync::StateSync;
use crate::state::sync::journal::Journal;
use crate::state::sync_effects;
use crate::state::write_back::ChangeQueue;
use crate::task::{
    ArchiveReport, Lane, Recovered, RecoveredState, StateSyncResult, StateSyncTask, Tags, Task, TaskResult,
    Unserved,
};
use crate::{Archive, Disk, Options, StoreError, backup, evidence, parallel, recovery, turn};

/// From this [width](Archive::width) on, an archive's link has room for two rounds at once.
const WIDE_ARCHIVE: usize = 6;

const WRONG_LANE: StoreError = StoreError::Misuse("run a task in another's lane");

/// A node's storage. It is shared among one thread for each [`Lane`], and one for each archive. Several batches
/// of reads may run at once.
pub struct Store {
    dir: Arc<DataDir>,
    log: Mutex<(Log, SigningFolder)>,
    background: Mutex<(StateFile, Backfill, Option<StateSync>)>,
    changes: ChangeQueue,
    /// The state's pages, for those that only read them.
    pages: Arc<Pages>,
    page_scrub: Mutex<PageScrub>,
    page_read_back: Mutex<PageReadBack>,
    archiver: Mutex<Option<Archiver>>,
    /// Entries of a gap that the archive has given, until the background lane takes them.
    from_archive: Mutex<Vec<ProvedEntries>>,
    keepers: Vec<Mutex<Keeper>>,
    scrub: Mutex<Scrub>,
    protector: Mutex<Protector>,
    bridge_check: Mutex<BridgeCheck>,
    reread: Mutex<Reread>,
    pruned_read_back: Mutex<Reread>,
    reexecution: Mutex<Reexecution>,
    public: Mutex<PublicState>,
    follower: OnceLock<Box<dyn Fn(Vec<Execution>) + Send + Sync>>,
    is_catching_up: AtomicBool,
}

/// What the background lane and the threads for the archives tell each other.
#[derive(Default)]
struct PublicState {
    /// From the latest [`Task::Policy`].
    policy: HistoryPolicy,
    /// Whether the node's own archive answered its latest round.
    is_own_within_reach: bool,
    /// Each keeper's latest conclusions, and what the caller was last told.
    standings: Vec<Standing>,
    reported: ArchiveReport,
    /// The end of a [`Task::Reread`] that is done, and has yet to be reported.
    reread: Option<Position>,
    /// The latest [`Task::Reread`], until the next step takes it. The background lane must not wait for a step.
    reread_wanted: Option<Position>,
    /// The leaves that the present pass has left, if that has yet to be saved.
    reread_left: Option<Range<u64>>,
    /// Whether that pass has met bytes that the archive keeps refusing.
    is_reread_refused: bool,
    /// What the scrub of the pages has found, and has yet to be reported.
    suspect_pages: Vec<PageIndex>,
    /// Whether some page has not been seen to be sound since the start.
    is_reading_pages: bool,
    pruned: PrunedReadBack,
    /// What the check of the bridges last found.
    unproved: Option<Position>,
    /// Whether that is part of the start's reading back, and has yet to run.
    is_bridge_check_due: bool,
    /// Where the lowest gap begins, if a [`Task::Mend`] has said that no peer fills it.
    unfilled: Option<Position>,
    /// What the execution of that gap's blocks has come to, until the background lane takes it.
    reexecuted: Vec<Progress>,
}

/// How far the segments that the start found pruned have been read back. Any later one was read as it was pruned.
#[derive(Clone, Copy, Default, PartialEq)]
enum PrunedReadBack {
    Unwanted,
    Wanted,
    Begun,
    #[default]
    Done,
}

impl Store {
    /// Writes the genesis state into an empty folder, streaming the imported accounts. The log is written last, so
    /// a folder on which this was interrupted can be initialised again.
    pub fn init(
        data: Arc<dyn Disk>,
        genesis: &Genesis,
        imported: impl Iterator<Item = Result<epochal_ledger::Imported, StoreError>>,
    ) -> Result<Checkpoint, StoreError> {
        if data.list()?.iter().any(|name| SegmentName::parse(name).is_some()) {
            return Err(StoreError::NotEmpty);
        }
        let pages = Pages::open(|name| Ok(data.create(name)?))?;
        let mut batch = Vec::with_capacity(PAGES_AT_ONCE);
        let write = |batch: &[(_, _, _)]| {
            let mut ascending: Vec<_> =
                batch.iter().map(|(index, page, hash)| (*index, page, *hash)).collect();
            ascending.sort_by_key(|(index, ..)| *index);
            pages.write(ascending)
        };
        let checkpoint = genesis.build(imported, |index, page, hash| -> Result<()> {
            batch.push((index, *page, hash));
            if batch.len() == PAGES_AT_ONCE {
                write(&batch)?;
                batch.clear();
            }
            Ok(())
        })?;
        write(&batch)?;
        StateFile::open(&*data, &[])?.set_redo_from(Some(Position(0)))?;

        let dir = Arc::new(DataDir::new(data, Options::default(), &[]));
        let certified = CertifiedCheckpoint { checkpoint: checkpoint.clone(), quorum: QuorumSignature::NONE };
        dir.checkpoints().add(&Arc::new(certified));
        dir.checkpoints().file()?;
        let tip = Tip { ledger_head: checkpoint.ledger_head, frontier: Frontier::default() };
        let head = Head::new(tip, Some(CommitProof::Checkpoint(Arc::new(checkpoint.ledger_head))), None);
        Log::begin(dir.clone(), dir.create_segment(Kind::Log)?, Some(head), []).write(true)?;
        Ok(checkpoint)
    }

    /// Writes a founder's first voting key. It refuses to replace a signing record, which would let a key sign
    /// twice.
    pub fn init_keys(
        keys: Arc<dyn Disk>,
        keyring: &Keyring,
        record: &SigningRecord,
    ) -> Result<(), StoreError> {
        match SigningFolder::open(&*keys)? {
            (mut folder, None) => folder.save(Some(keyring), record),
            (_, Some(_)) => Err(StoreError::NotEmpty),
        }
    }

    /// Reads the voting keys in a folder without changing it, so it is safe while a node runs.
    pub fn read_keyring(keys: &dyn Disk) -> Result<Option<Keyring>, StoreError> {
        crate::signing::read_keyring(keys)
    }

    /// Overwrites the voting keys, and then their record.
    pub fn erase_keys(keys: &dyn Disk) -> Result<(), StoreError> {
        SigningFolder::erase(keys)
    }

    /// Brings a folder of format 2 that has voting keys to today's format, once `enrol` has given them to a cosigner. It
    /// returns whether the folder needed that. After a crash it can be repeated.
    pub fn migrate_keys<E: From<StoreError>>(
        keys: &dyn Disk,
        enrol: impl FnOnce(&(Keyring, SigningRecord)) -> Result<(), E>,
    ) -> Result<bool, E> {
        SigningFolder::migrate(keys, enrol)
    }

    /// Persists a pledge of a node that is stopped, and returns what that releases.
    pub fn persist(&self, pledge: Pledge) -> Result<Vec<Signed>, StoreError> {
        let mut released = Vec::new();
        self.run::<u64>(Lane::Log, vec![Task::Pledge(pledge)], |result| {
            if let TaskResult::Signed(signed) = result {
                released = signed;
            }
        })?;
        Ok(released)
    }

    /// Opens the data and key folders, recovering from any crash or power loss. Either folder may be empty.
    pub fn open(
        data: Arc<dyn Disk>,
        keys: Arc<dyn Disk>,
        options: Options,
    ) -> Result<(Self, Recovered), StoreError> {
        let (strict, data) = (data.clone(), BadSectors::around(data));
        let (signing_folder, signing) = SigningFolder::open(&*keys)?;
        if data.open(backup::LIST)?.is_some() {
            data.remove(backup::LIST)?;
            data.sync_dir()?;
        }
        let names = data.list()?;
        bridge_file::check_format(&*data)?;
        let mut state_file = StateFile::open(&*data, &names)?;
        let dir = Arc::new(DataDir::new(data, options, &names).over(strict));
        let end = recovery::read_log(&dir, &names)?;
        if dir.options().archive.is_none() {
            // Their entries are a gap. The segments are taken back if a later start has the archive again.
            let pruned = Vec::from_iter(dir.catalog().pruned().cloned());
            pruned.iter().for_each(|segment| dir.catalog().suspect(segment));
        }
        let ledger = match state_file.marks() {
            Some(marks) => {
                Journal::remove(dir.disk())?;
                recovery::read_state(&dir, &mut state_file, &end, marks)?
            }
            None => None,
        };
        dir.checkpoints().file()?;
        dir.checkpoints().link()?;

        // A segment has one writer in its life, so nothing is ever appended to a torn tail.
        let blocks = end.blocks.iter().map(|block| (block.header().id(), block.clone()));
        let mut log = Log::begin(dir.clone(), dir.create_segment(Kind::Log)?, end.head.clone(), blocks);
        log.write(true)?;
        log.tidy()?;
        if ledger.is_some() {
            dir.catalog().anchor_head();
        }

        let commit_proof = end.head.and_then(|head| head.commit_proof);
        let last_commit = commit_proof.clone();
        let state = ledger.map(|ledger| RecoveredState { ledger, commit_proof, blocks: end.blocks });
        let checkpoints = dir.checkpoints().latest_run()?;
        let keepers = (0..dir.options().public_archives.len()).map(|nth| Keeper::new(&dir, nth, &names));
        let (standings, keepers) = keepers.map(|keeper| (keeper.standing(), Mutex::new(keeper))).unzip();
        let reread = Mutex::new(Reread::open(&dir)?);
        let evidence = evidence::recover(&dir, &names)?;
        let page_read_back = if dir.options().reads_back {
            PageReadBack::begin(&state_file.pages)?
        } else {
            PageReadBack::default()
        };
        let is_reading_pages = !page_read_back.is_done();
        let has_pruned = dir.options().reads_back && dir.catalog().pruned().next().is_some();
        let pruned = if has_pruned { PrunedReadBack::Unwanted } else { PrunedReadBack::Done };
        let is_bridge_check_due = dir.options().reads_back;
        let store = Self {
            dir,
            log: Mutex::new((log, signing_folder)),
            changes: state_file.changes.clone(),
            pages: state_file.pages.clone(),
            is_catching_up: AtomicBool::new(false),
            page_scrub: Mutex::default(),
            page_read_back: Mutex::new(page_read_back),
            background: Mutex::new((state_file, Backfill::default(), None)),
            archiver: Mutex::new(None),
            from_archive: Mutex::default(),
            keepers,
            scrub: Mutex::default(),
            protector: Mutex::default(),
            bridge_check: Mutex::default(),
            reread,
            pruned_read_back: Mutex::new(Reread::of_pruned()),
            reexecution: Mutex::default(),
            follower: OnceLock::new(),
            public: Mutex::new(PublicState {
                standings,
                is_reading_pages,
                pruned,
                is_bridge_check_due,
                ..PublicState::default()
            }),
        };
        store.run_background::<u64>(Vec::new(), |_| ())?;
        // Nobody heard those reports.
        store.public.lock().reported = ArchiveReport::default();
        let has_turn = names.iter().any(|name| name == turn::FILE);
        let recovered =
            Recovered { signing, state, last_commit, checkpoints, gaps: store.gaps(), evidence, has_turn };
        Ok((store, recovered))
    }

    /// Runs one batch of tasks, all of which belong to `lane`. After an error the store must not be used again.
    ///
    /// The background lane also does maintenance, so run it every second or so even if it has no tasks.
    pub fn run<T: Tags>(
        &self,
        lane: Lane,
        tasks: Vec<Task<T>>,
        report: impl FnMut(TaskResult<T>),
    ) -> Result<(), StoreError> {
        match lane {
            Lane::Log => self.run_log(tasks, report),
            Lane::Read => self.run_reads(tasks, report),
            Lane::Background => self.run_background(tasks, report),
        }
    }

    /// The length of the log, its commit proof and the blocks above it, whether or not there is a state. It is `None` if the
    /// node has never had one.
    pub fn log_head(&self) -> Option<(Position, Option<CommitProof>, Vec<Block>)> {
        let log = self.log.lock();
        log.0.end().map(|(head, blocks)| (head.position(), head.commit_proof.clone(), blocks))
    }

    /// Durably records whether the node has its turn to stop, which [`Recovered`] then says.
    pub fn keep_turn(&self, has_turn: bool) -> Result<(), StoreError> {
        turn::keep(self.dir.disk(), has_turn)
    }

    /// Whether an archive is configured, and so whether [`Self::archive`] needs a thread.
    pub fn has_archive(&self) -> bool {
        self.dir.options().archive.is_some()
    }

    /// How many entries of closed segments the archive has yet to take. It is zero if there is no archive.
    pub fn archive_lag(&self) -> u64 {
        if self.has_archive() { self.dir.catalog().unarchived_entries() } else { 0 }
    }

    /// Does one round of the archive's work, and says whether to call again at once; otherwise call in a second.
    ///
    /// A round prunes and uploads a few segments each, and looks for one. If there is nothing of that to do, or the last
    /// round failed, it checks that one more is still in the archive. It waits on the network, so it wants a thread of its
    /// own. It gives [`StoreError::Archive`] only if it got nothing done, and the store then carries on.
    pub fn archive(&self) -> Result<bool, StoreError> {
        let Some(archive) = self.dir.options().archive.as_ref() else { return Ok(false) };
        if self.archiver.lock().is_none() && self.dir.checkpoints().latest_run()?.is_none() {
            // Without a checkpoint, the store cannot tell its own network's archive from another's.
            return Ok(false);
        }
        let mut round = Round::default();
        let outcome = self.tend_archive(archive, &mut round);
        round.note(outcome.map(|()| false))?;
        self.public.lock().is_own_within_reach = round.failure.is_none();
        match round.failure {
            Some(error) if !round.is_busy => return Err(error),
            Some(error) => {
                tracing::warn!(%error, "the archive fails in part, and the rest of its work goes on")
            }
            None => {}
        }
        Ok(round.is_busy)
    }

    fn tend_archive(&self, archive: &Arc<dyn Archive>, round: &mut Round) -> Result<()> {
        let mut archiver = self.archiver.lock();
        let archiver = match &mut *archiver {
            Some(archiver) => archiver,
            none => none.insert(Archiver::new(&self.dir, archive)?),
        };
        // A summary may need the indexes of pruned segments, so it is made here and not in a lane.
        round.note(sender_ranges::summarise(&self.dir).map(|()| false))?;
        let prune = || self.prune(&**archive);
        let mut upload = || {
            let search = archiver.search(&self.dir, archive, &self.from_archive);
            let checkpoints = archiver.upload_checkpoints(&self.dir, archive).map(|()| false);
            let segments =
                archiver.upload(&self.dir, archive).into_iter().map(|outcome| outcome.map(|()| true));
            Vec::from_iter([search, checkpoints].into_iter().chain(segments))
        };
        // Pruning reads segments back, so on a wide link it goes on beside the uploads.
        let (pruned, uploaded) = if archive.width() < WIDE_ARCHIVE {
            (prune(), upload())
        } else {
            parallel::join(2, prune, upload)
        };
        pruned?.into_iter().chain(uploaded).try_for_each(|outcome| round.note(outcome))?;
        // Only the scrub shows that old objects can be read.
        if round.is_busy && self.public.lock().is_own_within_reach {
            return Ok(());
        }
        self.dir.archive_cache().age();
        round.note(archiver.scrub(&self.dir, archive))
    }

    /// Reads a few more megabytes of the history, and one of the state, to find rot. Call it about once a second. It may wait on the archive, so
    /// it wants a thread of its own. The background lane repairs what it finds.
    pub fn scrub(&self) -> Result<(), StoreError> {
        let is_within_reach = self.public.lock().is_own_within_reach;
        self.scrub.lock().step(&self.dir, is_within_reach)?;
        let suspects = self.page_scrub.lock().step(&self.pages, self.dir.options().salt)?;
        self.public.lock().suspect_pages.extend(suspects);
        Ok(())
    }

    /// Makes the parity of a few more megabytes of closed segments, and of new checkpoints, and reads back more of what the start
    /// found. Says whether to call again at once; otherwise call in a second. It belongs on the scrub's thread, since no lane may wait for it.
    pub fn protect(&self) -> Result<bool, StoreError> {
        let is_within_reach = self.public.lock().is_own_within_reach;
        let is_busy = self.protector.lock().step(&self.dir, is_within_reach)?;
        let policy = self.public.lock().policy.clone();
        // While its archive fails, the node is not readable anyway, and no proof would show a bridge to be at fault.
        let can_tell = is_within_reach || self.dir.catalog().pruned().next().is_none();
        let unproved = if can_tell { self.bridge_check.lock().step(&self.dir, &policy)? } else { None };
        let is_proving = lineage::step(&self.dir, Reach { archive: is_within_reach, large: true })?;
        let mut read_back = self.page_read_back.lock();
        let suspects = read_back.step(&self.pages)?;
        let mut public = self.public.lock();
        public.unproved = unproved;
        public.is_bridge_check_due &= !can_tell;
        public.suspect_pages.extend(suspects);
        public.is_reading_pages = !read_back.is_done();
        Ok(is_busy || is_proving || read_back.has_unread())
    }

    /// How many segments wait for [`Self::protect`] to make or check their parity.
    pub fn parity_backlog(&self) -> usize {
        self.dir.catalog().count_parity_due()
    }

    /// Has what the start found pruned read back, once in this run. That downloads the archive, so it waits to be asked for.
    pub fn want_pruned_read_back(&self) {
        let mut public = self.public.lock();
        if public.pruned == PrunedReadBack::Unwanted {
            public.pruned = PrunedReadBack::Wanted;
        }
    }

    /// Reads a few more megabytes for a [`Task::Reread`], for [`Self::want_pruned_read_back`], and to execute blocks whose
    /// entries no node has. Says whether to call again at
    /// once; otherwise call in a second. It may wait on the archive, so it wants a thread of its own.
    pub fn reread(&self) -> Result<bool, StoreError> {
        let is_within_reach = self.public.lock().is_own_within_reach;
        let archive = self.dir.options().archive.as_ref().filter(|_| is_within_reach);
        Ok(lineage::step(&self.dir, Reach { archive: is_within_reach, large: true })?
            | self.step_reread(&mut self.reread.lock(), archive)?
            | self.step_pruned_read_back(archive)?
            | self.step_reexecution()?)
    }

    fn step_reexecution(&self) -> Result<bool> {
        let gap = {
            let public = self.public.lock();
            let lowest = self.gaps().into_iter().next();
            lowest.filter(|gap| Some(gap.start) == public.unfilled && !public.policy.waives(gap))
        };
        let progress = self.reexecution.lock().step(&self.dir, gap)?;
        let is_busy = !matches!(progress, Progress::Idle);
        if matches!(progress, Progress::EndsBefore(_) | Progress::Made(_)) {
            self.public.lock().reexecuted.push(progress);
        }
        Ok(is_busy)
    }

    fn step_pruned_read_back(&self, archive: Option<&Arc<dyn Archive>>) -> Result<bool> {
        let mut pass = self.pruned_read_back.lock();
        if self.public.lock().pruned == PrunedReadBack::Wanted {
            pass.wanted = Some(self.dir.catalog().written());
            self.public.lock().pruned = PrunedReadBack::Begun;
        }
        if pass.step(&self.dir, archive)?.is_some_and(|left| left.is_empty()) {
            self.public.lock().pruned = PrunedReadBack::Done;
        }
        Ok(pass.is_busy())
    }

    fn step_reread(&self, reread: &mut Reread, archive: Option<&Arc<dyn Archive>>) -> Result<bool> {
        reread.wanted = self.public.lock().reread_wanted.take().or(reread.wanted);
        let left = reread.step(&self.dir, archive)?;
        let mut public = self.public.lock();
        public.is_reread_refused = reread.is_refused();
        match left {
            Some(left) if left.is_empty() => {
                (public.reread, public.reread_left) = (Some(Position(left.end)), None);
            }
            Some(left) => public.reread_left = Some(left),
            None => {}
        }
        Ok(reread.is_busy())
    }

    /// How many public archives are configured.
    pub fn public_archives(&self) -> usize {
        self.keepers.len()
    }

    /// Publishes or checks one volume in one public archive, and takes a sample of it. Says whether to call again at
    /// once; otherwise call in a second. It waits on the network, so each archive wants a thread of its own. What it
    /// finds is reported by the background lane.
    pub fn tend_public_archive(&self, nth: usize) -> Result<bool, StoreError> {
        let mut keeper = self.keepers[nth].lock();
        let policy = self.public.lock().policy.clone();
        let is_busy = keeper.tend(&self.dir, policy)?;
        self.public.lock().standings[nth] = keeper.standing();
        Ok(is_busy)
    }

    /// Applies the keepers' latest conclusions, and reports them if they are news. Reports the gap too if they or the
    /// caller's work may have moved it. The two are taken together, so no gap is ever hidden without the report that
    /// explains it.
    fn report_history<T: Tags>(&self, has_changed: bool, report: impl FnMut(TaskResult<T>)) {
        let mut public = self.public.lock();
        let mut catalog = self.dir.catalog();
        let before = catalog.gaps();
        let latest = public::report(&self.dir, &public.policy, &public.standings);
        let exempt = public::exempt(&self.dir, &public.policy, &public.standings);
        catalog.set_exempt(exempt);
        let exempt = if catalog.holds_exempt() { Position(0) } else { exempt };
        let unproved = public.unproved.filter(|_| catalog.missing().next().is_some());
        let is_readable = catalog.suspects().is_empty()
            && unproved.is_none()
            && !(public.is_bridge_check_due && catalog.missing().next().is_some())
            && catalog.unmeasured().is_empty()
            && !catalog.is_seeking_fault()
            && !public.is_reread_refused
            && (public.is_own_within_reach || catalog.pruned().next().is_none());
        let reads_back = self.dir.options().reads_back;
        if reads_back && public.pruned == PrunedReadBack::Done && catalog.has_pruned_to_prove() {
            public.pruned = PrunedReadBack::Unwanted;
        }
        let is_reading_back = !catalog.unread().is_empty()
            || (reads_back && catalog.is_proving())
            || public.is_reading_pages
            || public.pruned != PrunedReadBack::Done;
        let (archives, gaps) =
            (ArchiveReport { exempt, is_readable, is_reading_back, unproved, ..latest }, catalog.gaps());
        let is_news = std::mem::replace(&mut public.reported, archives) != archives;
        let has_gap = gaps.iter().any(|gap| !public.policy.waives(gap));
        drop((catalog, public));
        // The caller may act between the two reports, and must not find its history complete meanwhile. So a gap is
        // reported first, and the absence of one last.
        let mut results = [
            is_news.then_some(TaskResult::Archives(archives)),
            (has_changed || gaps != before).then_some(TaskResult::Gaps(gaps)),
        ];
        if has_gap {
            results.reverse();
        }
        results.into_iter().flatten().for_each(report);
    }

    /// Prunes those of the next few segments that the archive still has.
    fn prune(&self, archive: &dyn Archive) -> Result<Vec<Result<bool>>> {
        let redo_from = self.background.lock().0.redo_from().unwrap_or_default();
        let due = archive::next_to_prune(&self.dir, redo_from, archive.width());
        let outcomes = parallel::each(&due, |_, segment| archive::confirm(&self.dir, archive, segment));
        for (segment, outcome) in due.iter().zip(&outcomes) {
            if matches!(outcome, Ok(true)) {
                let (state_file, ..) = &*self.background.lock();
                archive::prune(&self.dir, segment, state_file.redo_from().unwrap_or_default())?;
            }
        }
        Ok(outcomes.into_iter().map(|outcome| outcome.map(|_| true)).collect())
    }

    /// The ranges of positions that are missing from the history, ascending.
    pub fn gaps(&self) -> Vec<Range<Position>> {
        self.dir.catalog().gaps()
    }

    fn run_log<T: Tags>(&self, tasks: Vec<Task<T>>, mut report: impl FnMut(TaskResult<T>)) -> Result<()> {
        let (log, signing_folder) = &mut *self.log.lock();
        let before = self.logged();
        let (mut pledges, mut sync, mut executions) = (Vec::new(), false, Vec::new());
        for task in tasks {
            match task {
                Task::Append(id, block) => log.append(id, block),
                Task::Commit(committed) => {
                    self.is_catching_up.store(committed.commit_proof.is_none(), Ordering::Relaxed);
                    self.changes.note(&committed);
                    log.commit(&committed)?;
                    executions.extend(committed.executions.into_iter().map(|(_, execution)| execution));
                }
                Task::Keep(checkpoint) => log.keep(checkpoint)?,
                Task::Pledge(pledge) => pledges.push(pledge),
                Task::Sync => sync = true,
                _ => return Err(WRONG_LANE),
            }
        }
        let syncs_log = sync || pledges.iter().any(Pledge::vouches_for_log);
        // A record may reach its disk before the blocks do, as it may reach the cosigner, since no signature leaves until both
        // are there. But no key may be erased before the checkpoint that retires it is safe.
        let may_overlap = !pledges.is_empty() && !pledges.iter().any(Pledge::changes_keys);
        let persist = || Pledge::persist(pledges, |keyring, record| signing_folder.save(keyring, record));
        let signed = if may_overlap && syncs_log && !log.is_synced() {
            let (threads, log) = (self.dir.options().sync_threads, Mutex::new(&mut *log));
            let (written, signed) = parallel::join(threads, || log.lock().write(true), persist);
            written.and(signed)?
        } else {
            log.write(syncs_log)?;
            persist()?
        };
        debug_assert!(
            !syncs_log || log.is_synced(),
            "no signature leaves before the blocks that it vouches for"
        );
        let (written, synced) = self.logged();
        if sync || (written, synced) != before {
            report(TaskResult::Logged { written, synced });
        }
        if !signed.is_empty() {
            report(TaskResult::Signed(signed));
        }
        if let Some(follower) = self.follower.get().filter(|_| !executions.is_empty()) {
            follower(executions);
        }
        log.tidy()
    }

    fn run_reads<T: Tags>(&self, tasks: Vec<Task<T>>, mut report: impl FnMut(TaskResult<T>)) -> Result<()> {
        let (mut reader, mut receipts) = (Reader::new(&self.dir), Vec::new());
        for task in tasks {
            report(match task {
                Task::FindReceipt { requester, id, commit_proof } => {
                    receipts.push((requester, id, commit_proof));
                    continue;
                }
                Task::ProveEach { requester, positions, commit_proof } => {
                    let receipts = scattered::prove_each(&self.dir, &mut reader, &positions, &commit_proof)?;
                    let unserved = Unserved::At(positions.first().copied().unwrap_or_default());
                    let receipts = if receipts.is_empty() { Err(unserved) } else { Ok(receipts) };
                    TaskResult::Receipts { requester, receipts }
                }
                Task::ReadEntries { requester, from, under, limit, max_bytes } => {
                    let before = reader.bytes_read();
                    let proved =
                        public::proved_entries(&self.dir, &mut reader, from, under, limit, max_bytes)?;
                    TaskResult::Entries {
                        requester,
                        from,
                        under,
                        proved,
                        bytes_read: reader.bytes_read() - before,
                    }
                }
                Task::ReadCheckpoints { requester, from, limit } => TaskResult::Checkpoints {
                    requester,
                    from,
                    checkpoints: self.dir.checkpoints().read_from(from, limit)?,
                },
                Task::ReadRemains { requester, around, time } => {
                    let (block, bytes_read) = remains::block(&self.dir, around, time)?;
                    TaskResult::Remains { requester, time, block, bytes_read }
                }
                Task::StateSync(StateSyncTask::ReadEffects { requester, after, until, max_bytes }) => {
                    let before = reader.bytes_read();
                    let run = effects_reader::read(&mut reader, after, until, max_bytes)?;
                    let bytes_read = reader.bytes_read() - before;
                    TaskResult::StateSync(StateSyncResult::Effects { requester, run, bytes_read })
                }
                Task::StateSync(StateSyncTask::Offer(want, requester)) => {
                    let before = reader.bytes_read();
                    // The zeros of empty disks would outvote sound pages.
                    let has_pages = self.pages.extents()?.iter().any(|extent| !extent.is_empty());
                    let offer = has_pages
                        .then(|| offer::read(&self.dir, &mut reader, &self.pages, want))
                        .transpose()?;
                    let bytes_read = reader.bytes_read() - before;
                    TaskResult::StateSync(StateSyncResult::Offered { requester, offer, bytes_read })
                }
                _ => return Err(WRONG_LANE),
            });
        }
        self.find_receipts(&mut reader, receipts, |requester, receipt| {
            report(TaskResult::Receipt { requester, receipt })
        })
    }

    /// Seeks the entry that used each id: under the id itself, then under those of the fences that could have voided it. The
    /// public archives are slow, so they come last.
    fn find_receipts<R>(
        &self,
        reader: &mut Reader,
        wanted: Vec<(R, RequestId, CommitProof)>,
        mut answer: impl FnMut(R, Result<Receipt, Unserved>),
    ) -> Result<()> {
        let places = |id| std::iter::once(id).chain(Fenced::candidates(id));
        let mut unfound = Vec::from_iter(wanted.into_iter().map(|sought| (sought, Unserved::NotFound)));
        for nth in 0..3 {
            let wanted = unfound.drain(..).map(|((requester, id, proof), why)| {
                (((requester, id, proof.clone()), why), places(id).nth(nth).unwrap_or(id), proof)
            });
            reader.receipts(wanted.collect(), |(sought, why), receipt| match receipt {
                Ok(receipt) if receipt.entry.uses(sought.1) => answer(sought.0, Ok(receipt)),
                Err(here) if why == Unserved::NotFound => unfound.push((sought, here)),
                _ => unfound.push((sought, why)),
            })?;
        }
        for ((requester, id, proof), why) in unfound {
            let archived = self.public.lock().policy.archived();
            let find =
                |place| public::find_receipt(&self.dir, reader, archived, place, proof.clone()).transpose();
            let receipt =
                places(id).filter_map(find).find(|found| found.as_ref().map_or(true, |it| it.entry.uses(id)));
            answer(requester, receipt.transpose()?.ok_or(why));
        }
        Ok(())
    }

    fn run_background<T: Tags>(
        &self,
        tasks: Vec<Task<T>>,
        mut report: impl FnMut(TaskResult<T>),
    ) -> Result<()> {
        let (state_file, backfill, sync) = &mut *self.background.lock();
        if tasks.is_empty() {
            Backfill::keep_bridge(&self.dir)?;
        }
        for task in tasks {
            match task {
                Task::Flush(flush) => {
                    if flush.as_of > self.logged().1 {
                        return Err(StoreError::Misuse("write pages whose effects were not synced"));
                    }
                    state_file.follow_log(self.dir.disk())?;
                    state_file.flush(&flush)?;
                    let redo_from = flush.redo_from;
                    report(TaskResult::Flushed(flush.done()));
                    state_file.flushed(redo_from)?;
                }
                Task::RestorePages(_) if !state_file.is_in_use() => {}
                Task::RestorePages(copies) => {
                    copies.iter().try_for_each(|(index, content)| restore(&self.pages, *index, content))?;
                }
                Task::Backfill(proved) => {
                    let next = proved.entries.last().map_or(Position(0), |last| last.position.next());
                    backfill.keep(&self.dir, proved)?;
                    if self.public.lock().policy.waives(&(next..next.next())) {
                        // What is left of this gap does not count, so the caller will take the history for whole.
                        backfill.finish(&self.dir)?;
                    }
                    self.report_history(true, &mut report);
                }
                Task::KeepBridge(proved, under) => bridges::keep_from(&self.dir, proved, under)?,
                Task::Mend { from, offer } => {
                    let before = self.gaps();
                    if before.first().is_some_and(|lowest| lowest.start == from) {
                        self.public.lock().unfilled = Some(from);
                    }
                    let wanted = backfill.mend(&self.dir, from, offer)?;
                    self.report_history(self.gaps() != before, &mut report);
                    report(TaskResult::Mending(wanted.map(|time| (from, time))));
                }
                Task::Policy(policy) => {
                    self.public.lock().policy = policy;
                    self.report_history(false, &mut report);
                }
                Task::Reread(through) => {
                    self.public.lock().reread_wanted = Some(through);
                    // One step is all of a short log. This lane never waits for the archive, nor for a step that does.
                    if let Some(mut reread) = self.reread.try_lock() {
                        lineage::step(&self.dir, Reach { archive: false, large: false })?;
                        self.step_reread(&mut reread, None)?;
                    }
                }
                Task::KeepEvidence(found) => evidence::keep(self.dir.disk(), &found)?,
                Task::DiscardEvidence(key) => evidence::discard(self.dir.disk(), &key)?,
                Task::StateSync(task) => self.run_state_sync(task, state_file, sync, &mut report)?,
                _ => return Err(WRONG_LANE),
            }
        }
        let pages = std::mem::take(&mut *self.from_archive.lock());
        if !pages.is_empty() {
            backfill.keep_all(&self.dir, pages)?;
            self.report_history(true, &mut report);
        }
        let reexecuted = std::mem::take(&mut self.public.lock().reexecuted);
        for progress in reexecuted {
            match progress {
                Progress::EndsBefore(ends) => report(TaskResult::GapCuts(ends)),
                Progress::Made(proved) => {
                    backfill.keep_mended(&self.dir, proved)?;
                    self.report_history(true, &mut report);
                }
                Progress::Idle | Progress::Busy => {}
            }
        }
        state_file.follow_log(self.dir.disk())?;
        state_file.write_deferred()?;
        let suspect_pages = std::mem::take(&mut self.public.lock().suspect_pages);
        if !suspect_pages.is_empty() && state_file.is_in_use() {
            report(TaskResult::SuspectPages(suspect_pages));
        }
        // These are taken before the damage is looked for, and saved or reported after that, so that none which was met is left out.
        let (reread, left) = {
            let mut public = self.public.lock();
            let is_sure = !self.dir.catalog().is_seeking_fault();
            (public.reread.take_if(|_| is_sure), public.reread_left.take_if(|_| is_sure))
        };
        let repaired = maintenance::repair(&self.dir, backfill)?;
        // Peers give back the entries, but not their effects.
        if let Some(through) = repaired
            && state_file.hurry_through(through)
        {
            report(TaskResult::EffectsLost(through));
        }
        let is_all_repaired = self.dir.catalog().suspects().is_empty();
        match left {
            Some(left) if is_all_repaired => reread::save(&self.dir, &left)?,
            _ if reread.is_some() => reread::forget(&self.dir)?,
            _ => {}
        }
        let may_forget = {
            let public = self.public.lock();
            public::may_forget(&self.dir, &public.policy, &public.standings)
        };
        if self.dir.options().forget_pruned && may_forget {
            maintenance::forget_exempt(&self.dir)?;
        }
        let taken_back = maintenance::take_back(&self.dir, backfill)?;
        maintenance::measure(&self.dir)?;
        bridges::load(&self.dir)?;
        self.report_history(repaired.is_some() || taken_back, &mut report);
        self.dir.prepare_spare()?;
        self.dir.checkpoints().file()?;
        if self.dir.checkpoints().take_loss() {
            report(TaskResult::CheckpointLost(self.dir.checkpoints().latest_run()?));
        }
        reread.map(TaskResult::Reread).into_iter().for_each(&mut report);
        maintenance::seal(&self.dir)?;
        if self.dir.options().archive.is_none() {
            sender_ranges::summarise(&self.dir)?;
        }
        // A sync may lose its servers, and a salvage then needs the effects. So none is spent until there is a state again.
        sync_effects::sweep(self.dir.disk(), state_file.redo_from().unwrap_or_default())?;
        maintenance::sweep(&self.dir, state_file.spent())
    }

    /// How far the log has been written, and how far synced.
    fn logged(&self) -> (Position, Position) {
        let catalog = self.dir.catalog();
        (catalog.written(), catalog.synced())
    }
}
