//! What passes between a replica, its executor, the page readers and the hashers.

use epochal_ledger::{
    BlockHashing, ChunkIndex, Damage, DirectoryUpdate, DraftChunk, Execution, FetchedPages, Flush, Flushed,
    Held, Ledger, Page, PageFetch, PageIndex, TagAnswer,
};
use epochal_protocol::{AccountId, CommitProof, Entry, Epoch, KeyTag, Payload, Position, Sender, Slot, Time};

use crate::{CallError, CallId, ChunkRequest, Delivery, Response};

/// What a replica asks of its executor. Commands must be delivered in the order in which they were given.
#[derive(Debug)]
pub enum Command {
    /// Hands over a ledger, with whatever makes its committed tip final.
    Open(Box<Ledger>, Option<CommitProof>),
    /// Drops the ledger. [`Report::Closed`] follows every other report about it.
    Close,
    /// Executes a block speculatively, after all that were sent before it.
    Execute {
        /// Names the result. A block that is rolled back and sent again gets another.
        serial: u64,
        /// The block's epoch.
        epoch: Epoch,
        /// The block's time.
        time: Time,
        /// Its requests, whose signatures have been verified.
        payload: Payload,
    },
    /// Undoes or cancels the newest uncommitted blocks.
    RollBack {
        /// How many of the oldest stay.
        kept: usize,
    },
    /// Commits the oldest speculative blocks, whose results have been reported.
    Commit {
        /// How many. With none, the ledger only takes the proof, and the epoch and time of its head.
        blocks: usize,
        /// What makes the ledger after them final.
        commit_proof: CommitProof,
    },
    /// Executes and commits one block's worth of entries that a quorum has certified.
    Replay(Vec<Entry>),
    /// Reads the committed ledger.
    Query(Query),
    /// Begins a chunk of the committed state, for a peer that holds these pages of it.
    Draft(ChunkRequest, ChunkIndex, Held),
    /// The store has written the last [`Report::Flush`].
    Flushed(Flushed),
    /// Flushes every change up to a position without delay.
    FlushThrough(Position),
}

/// A read that may need pages from the disk.
#[derive(Debug)]
pub enum Query {
    /// What to prove, in ascending order, each for one call.
    Balances(Vec<(CallId, Subject)>),
    /// Pages that the replica's directory lacks.
    Pages(Vec<PageIndex>),
    /// Tags of which the directory must know whether they are used.
    Tags(Vec<(Sender, KeyTag)>),
    /// Pages that may have rotted on the disk.
    Suspects(Vec<PageIndex>),
}

/// What an executor tells its replica. Reports must be delivered in the order in which they were made.
#[derive(Debug)]
pub enum Report {
    /// The result of the [`Command::Execute`] with this serial number.
    Executed(u64, Execution, DirectoryUpdate),
    /// The result of the oldest [`Command::Replay`].
    Replayed(Execution, DirectoryUpdate),
    /// The answer to [`Query::Balances`].
    Balances(Vec<(CallId, Result<Response, CallError>)>),
    /// The answer to [`Query::Pages`].
    Pages(Vec<(PageIndex, Box<Page>)>),
    /// The answer to [`Query::Tags`].
    Tags(Vec<((Sender, KeyTag), TagAnswer)>),
    /// The answer to [`Query::Suspects`]: the sound copies that the ledger has, and the pages of which it has none.
    Suspects(Vec<(PageIndex, Box<Page>)>, Vec<PageIndex>),
    /// The answer to [`Command::Draft`]. There is no draft unless some commit proof covers the ledger.
    Drafted(ChunkRequest, Option<(DraftChunk, Delivery)>),
    /// Dirty pages that are due to be written.
    Flush(Flush),
    /// How much the page cache can take.
    Room {
        /// Whether new blocks must wait until dirty pages have been written.
        is_congested: bool,
        /// How many pages a new block may change.
        block_pages: usize,
        /// The approximate size of the state.
        state_bytes: u64,
    },
    /// The cache has been filled.
    Warm,
    /// The executor has dropped the ledger, and will execute nothing until it is given another.
    Failed(Fatal),
    /// The answer to [`Command::Close`].
    Closed,
}

/// Why a replica cannot go on with its ledger. Damage is repaired from peers, and all else halts it.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// A page is not what the tree says that it is.
    #[error(transparent)]
    Damage(#[from] Damage),
    /// Our own execution disagrees with a quorum's.
    #[error(
        "execution differs from what a quorum certified at position {0}; keep the data folder for inspection"
    )]
    Diverged(Position),
}

/// What goes into an executor.
#[derive(Debug)]
pub enum ExecutorInput {
    /// From the replica.
    Command(Command),
    /// From a page reader.
    Fetched(Fetched),
    /// From a hasher.
    Hashed(Hashed),
}

/// What comes out of an executor.
#[derive(Debug)]
pub enum ExecutorOutput {
    /// Give it to the replica, as [`Event::Report`](crate::Event).
    Report(Report),
    /// Run it on any thread that may wait for a disk, and give the result back as [`ExecutorInput::Fetched`].
    Fetch(Fetch),
    /// Run it on any thread, and give the result back as [`ExecutorInput::Hashed`].
    Hash(HashJob),
}

/// The hashing of a block whose rules have run. It may wait for the jobs before it, and runs any that no thread has begun.
#[derive(Debug)]
pub struct HashJob {
    pub(super) ticket: u64,
    pub(super) hashing: BlockHashing,
}

/// Says that a [`HashJob`] has been run.
#[derive(Debug)]
pub struct Hashed {
    pub(super) ticket: u64,
}

impl HashJob {
    /// Hashes the block.
    pub fn run(self) -> Hashed {
        self.hashing.run();
        Hashed { ticket: self.ticket }
    }
}

/// Pages to read and hash ahead of a block or a query, or to fill the cache.
#[derive(Debug)]
pub struct Fetch {
    pub(super) ticket: u64,
    pub(super) purpose: Purpose,
    pub(super) pages: PageFetch,
}

/// What a [`Fetch`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Block,
    Query,
    Warming,
}

/// The result of a [`Fetch`].
#[derive(Debug)]
pub struct Fetched {
    pub(super) ticket: u64,
    pub(super) pages: FetchedPages,
}

impl Fetch {
    /// Whether a block waits for it, so that it should go ahead of those for clients' reads.
    pub fn is_urgent(&self) -> bool {
        self.purpose == Purpose::Block
    }

    /// Whether it fills a cold cache. Those need a share of the readers, since they are what ends the misses of blocks.
    pub fn is_warming(&self) -> bool {
        self.purpose == Purpose::Warming
    }

    /// Reads the pages.
    pub fn run(self) -> Fetched {
        Fetched { ticket: self.ticket, pages: self.pages.run() }
    }
}

/// Something in the state that a client can have proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// An account, or a currency's supply account.
    Account(AccountId),
    /// A sender's window or a client's list.
    Slot(Slot),
    /// The members' listings, from this one on.
    Directory(epochal_protocol::MemberId),
    /// Some of the ledger's own records.
    Records(epochal_protocol::RecordRange),
}
