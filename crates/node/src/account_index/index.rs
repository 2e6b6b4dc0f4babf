//! What the index's threads share with each other, and with those that answer queries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochal_protocol::{AccountId, Balance, ClientId, Position, SlotProof};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::error::IndexError;
use super::held_proofs::HeldProofs;
use super::intake::Intake;
use super::readers::Readers;
use super::run::{Run, Series};
use super::shelf::{Runs, Shelf, outside};
use crate::home::origin::FoundingFiles;
use crate::{Config, Error, Home, Statements, limits};

/// A handle on the account index.
pub struct Index {
    pub(super) folder: PathBuf,
    /// Only a statement that ends at waived entries needs them.
    pub(super) founding_files: FoundingFiles,
    /// Whether they are this network's. It is found out once they may be needed.
    pub(super) are_files_ours: OnceLock<bool>,
    /// How many threads may work at one job: building runs, filling a hole, or proving a page.
    pub(super) threads: usize,
    /// What the runs may take of the disk, before the oldest go to the archive.
    pub(super) disk_bytes: Option<u64>,
    pub(super) intake: Mutex<Intake>,
    /// Wakes the threads that build runs.
    pub(super) has_blocks: Condvar,
    /// Follows [`Intake::settled`].
    pub(super) settled: watch::Sender<u64>,
    pub(super) state: Mutex<State>,
    /// Wakes the other threads before their next tick.
    pub(super) has_chores: Condvar,
    /// Whether the threads should end, for good or until the index has been opened again.
    pub(super) is_closing: AtomicBool,
    /// The clients whose feeds some call waits for.
    pub(super) awaited: Mutex<BTreeMap<ClientId, watch::Sender<()>>>,
    pub(super) readers: Readers,
    pub(super) held_balances: Mutex<HeldProofs<AccountId, Balance>>,
    pub(super) held_feeds: Mutex<HeldProofs<ClientId, SlotProof>>,
}

/// What changes as the index works.
pub(super) struct State {
    /// Whether queries may read the shelves.
    pub is_open: bool,
    pub is_stopping: bool,
    /// One for each [`Series`].
    pub shelves: [Shelf; 2],
    /// The positions that are waived, and that the node lacks.
    pub lost: Vec<Range<u64>>,
    /// The owners of the newest accounts, which the state's files may not show yet.
    pub opened: BTreeMap<AccountId, ClientId>,
    /// The first failure since the index was opened.
    pub failure: Option<IndexError>,
    /// Why it last failed, until it works again.
    pub trouble: Option<String>,
}

impl State {
    pub fn shelf(&mut self, series: Series) -> &mut Shelf {
        &mut self.shelves[series as usize]
    }

    pub fn memory(&self) -> u64 {
        self.shelves.iter().map(Shelf::memory).sum()
    }

    /// The holes below `end` that the log can fill.
    pub fn fillable(&mut self, end: u64) -> Vec<Range<u64>> {
        let holes = self.shelf(Series::Log).holes(end);
        holes.into_iter().flat_map(|hole| outside(hole, self.lost.iter().cloned())).collect()
    }
}

impl Statements {
    /// Where a home keeps its network's genesis.
    pub const GENESIS: &str = "founded-from/genesis.json";
    /// Where it keeps the opening balances, if the network was founded with such a file.
    pub const ACCOUNTS_CSV: &str = "founded-from/accounts.csv";

    /// The files that the config names, or else those that the home keeps. Without either, its node has no index.
    pub fn of(home: &Home, config: &Config) -> Option<Self> {
        let kept = |name: &str| home.path().join(name).exists().then(|| PathBuf::from(name));
        let usual = || Some(Self { genesis: kept(Self::GENESIS)?, accounts_csv: kept(Self::ACCOUNTS_CSV) });
        config.statements.clone().or_else(usual)
    }
}

impl Index {
    /// Makes its folder. The runs are opened later, by [`Self::start`].
    pub fn new(home: &Home, settings: Statements, config: &Config) -> Result<Arc<Self>, Error> {
        crate::home::origin::read_genesis(&home.path().join(&settings.genesis))?;
        let folder = home.path().join("statements");
        crate::home::create_private(&folder)?;
        Ok(Arc::new(Self {
            folder,
            founding_files: FoundingFiles::new(home, settings),
            are_files_ours: OnceLock::new(),
            threads: config.cores().div_ceil(limits::CORES_PER_INDEX_THREAD),
            disk_bytes: config.history.keep_index_kib.map(|kib| kib.saturating_mul(1024)),
            intake: Mutex::default(),
            has_blocks: Condvar::new(),
            settled: watch::Sender::new(0),
            state: Mutex::new(State {
                is_open: false,
                is_stopping: false,
                shelves: Series::ALL.map(Shelf::new),
                lost: Vec::new(),
                opened: BTreeMap::new(),
                failure: None,
                trouble: None,
            }),
            has_chores: Condvar::new(),
            is_closing: AtomicBool::new(false),
            awaited: Mutex::default(),
            readers: Readers::default(),
            held_balances: Mutex::default(),
            held_feeds: Mutex::default(),
        }))
    }

    /// Why it has failed, if it has and does not work again yet.
    pub fn trouble(&self) -> Option<String> {
        self.state.lock().trouble.clone()
    }

    /// How far it has all of the log that is not lost, or `None` while it is stopped by a failure.
    pub fn position(&self) -> Option<Position> {
        let mut state = self.state.lock();
        let reached = state.fillable(u64::MAX).first().map_or(0, |hole| hole.start - 1);
        (state.is_open || state.trouble.is_none()).then_some(Position(reached))
    }

    pub(super) fn runs(&self, series: Series) -> Runs {
        self.state.lock().shelf(series).runs().clone()
    }

    /// Shelves a new run, unless there is one in its place, or too many wait to be filed.
    pub(super) fn add(&self, run: Run) {
        let (mut state, made) = (self.state.lock(), run.made);
        let has_room = state.memory() < limits::INDEX_MEMORY_BYTES;
        let shelf = state.shelf(run.extent.series);
        if has_room && shelf.add(Arc::new(run)) && shelf.due_in_memory(made, false).is_some() {
            self.has_chores.notify_all();
        }
    }

    pub(super) fn note_opened(&self, accounts: &[(AccountId, ClientId)]) {
        if !accounts.is_empty() {
            let opened = &mut self.state.lock().opened;
            opened.extend(accounts.iter().copied());
            while opened.len() > limits::INDEX_NEWEST_ACCOUNTS {
                opened.pop_first();
            }
            self.has_chores.notify_all();
        }
    }

    /// Changes the intake, and tells the queries how far that has settled.
    pub(super) fn with_intake(&self, change: impl FnOnce(&mut Intake)) {
        let mut intake = self.intake.lock();
        change(&mut intake);
        let settled = intake.settled();
        self.settled.send_if_modified(|known| std::mem::replace(known, settled) != settled);
    }

    pub(super) fn is_closing(&self) -> bool {
        self.is_closing.load(Relaxed)
    }

    /// Ends the threads' work. The index is then mended and opened again, unless the node is stopping.
    pub(super) fn close(&self, failure: IndexError) {
        let mut state = self.state.lock();
        if !self.is_closing.swap(true, Relaxed) {
            (state.is_open, state.failure) = (false, Some(failure));
        }
        self.has_chores.notify_all();
        drop(state);
        let _intake = self.intake.lock();
        self.has_blocks.notify_all();
    }

    /// Waits for so long, or until there may be something to do. It fails once the index is closing.
    pub(super) fn rest(&self, time: Duration) -> Result<(), IndexError> {
        let mut state = self.state.lock();
        if !self.is_closing() {
            self.has_chores.wait_for(&mut state, time);
        }
        if self.is_closing() { Err(IndexError::Closing) } else { Ok(()) }
    }
}
