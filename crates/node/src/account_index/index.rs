//! What the task that follows the log shares with those that answer queries.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use epochal_ledger::Genesis;
use epochal_protocol::{AccountId, Position, SlotProof};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

use super::held_proofs::HeldProofs;
use super::store::IndexStore;
use crate::{Config, Error, Home, Statements, limits};

/// A handle on the account index.
pub struct Index {
    /// Where its store is.
    pub(super) folder: PathBuf,
    /// The node's `data/`, whose state it reads to cross a waiver.
    pub(super) data: PathBuf,
    /// The genesis that it executes from.
    pub(super) genesis: Genesis,
    /// The opening balances, if any.
    pub(super) accounts_csv: Option<PathBuf>,
    /// Set once the store holds all of genesis, and is known to be of this log.
    pub(super) store: Mutex<Option<Arc<IndexStore>>>,
    /// Told when a query finds the store damaged.
    pub(super) damaged: Notify,
    /// How far it has indexed the log, or `None` while it is stopped by a failure.
    pub(super) reached: watch::Sender<Option<Position>>,
    /// Why it last failed, until it works again.
    pub(super) trouble: Mutex<Option<String>>,
    /// Whether that failure lasts until a restart.
    pub(super) has_given_up: AtomicBool,
    /// Proofs of lists that it had not reached in time.
    pub(super) held_proofs: Mutex<HeldProofs<SlotProof>>,
    /// Where the ledger stood when statements were asked for that it could not give in time.
    pub(super) held_positions: Mutex<HeldProofs<Position, AccountId>>,
    /// Bounds the threads that read the store.
    pub(super) readers: Arc<Semaphore>,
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
    /// Reads genesis. The store is opened later, by [`Self::run`].
    pub fn new(home: &Home, settings: &Statements) -> Result<Arc<Self>, Error> {
        let genesis = crate::home::origin::read_genesis(&home.path().join(&settings.genesis))?;
        let folder = home.path().join("statements");
        crate::home::create_private(&folder)?;
        Ok(Arc::new(Self {
            folder,
            data: home.data(),
            genesis,
            accounts_csv: settings.accounts_csv.as_ref().map(|csv| home.path().join(csv)),
            store: Mutex::default(),
            damaged: Notify::new(),
            reached: watch::Sender::new(Some(Position(0))),
            trouble: Mutex::default(),
            has_given_up: AtomicBool::default(),
            held_proofs: Mutex::default(),
            held_positions: Mutex::default(),
            readers: Arc::new(Semaphore::new(limits::STATEMENT_READERS)),
        }))
    }

    /// Whether it will not try again before a restart, as when its genesis is another network's.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up.load(Ordering::Relaxed)
    }

    /// Why it has failed, if it has and does not work again yet.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().clone()
    }

    /// How far it has indexed the log, or `None` while it is stopped by a failure.
    pub fn position(&self) -> Option<Position> {
        *self.reached.borrow()
    }
}
