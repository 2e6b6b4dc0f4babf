//! The store's interface: the tasks that it takes, and the results that it reports.
//!
//! Everything here is plain data, so a pure state machine can issue tasks and leave it to a driver to run them. The
//! store does not know who asks. A task that needs an answer carries a tag, which comes back in its result.

use std::fmt::{self, Debug};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::{Keyring, Pledge, Signed, SigningRecord};
use epochal_ledger::{
    Chunk, ChunkIndex, Damage, DraftChunk, Effects, Execution, Flush, Flushed, Held, HistoryPolicy, Ledger,
    Page, PageIndex, ProvedChunk, Tip,
};
use epochal_protocol::{
    Block, BlockId, CertifiedCheckpoint, CommitProof, Epoch, Evidence, Hash, Position, ProvedEntries,
    Receipt, RequestId, Time, VotingKey,
};

use crate::{SalvageNeed, SalvageOffer, SalvageStep, SalvageWant};

/// The types with which a caller matches results to its tasks. The store never looks inside them.
pub trait Tags: Debug {
    /// Tags a search for a receipt.
    type Receipt: Debug;
    /// Tags a read of entries or of checkpoints.
    type Read: Debug;
    /// Tags a chunk or effects that are read for a peer that is syncing the state.
    type Chunk: Debug;
    /// Tags what is read for a peer that is salvaging its state.
    type Offer: Debug;
}

/// Plain numbers as tags, for a caller that needs no more.
impl Tags for u64 {
    type Receipt = u64;
    type Read = u64;
    type Chunk = u64;
    type Offer = u64;
}

/// A queue of tasks that run in order. Lanes run in parallel, so that no read or flush delays a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Writes the block log and the signing record.
    Log,
    /// Reads history.
    Read,
    /// Writes the state file, fills gaps in the history, and does maintenance.
    Background,
}

/// One piece of work for the store.
#[derive(Debug)]
pub enum Task<T: Tags> {
    /// Keeps a valid block at least until a commit proof at or above its height is on disk.
    Append(BlockId, Block),
    /// Logs what committed. After a crash it is there whole or not at all.
    Commit(Committed),
    /// Syncs all that the lane has written, then saves the signing record, then reports [`TaskResult::Signed`].
    Pledge(Pledge),
    /// Syncs all that the lane has written.
    Sync,
    /// Keeps a verified checkpoint. Checkpoints may come in any order, and more than once.
    Keep(Arc<CertifiedCheckpoint>),

    /// Finds a request's entry and proves it.
    FindReceipt {
        /// Comes back in [`TaskResult::Receipt`].
        requester: T::Receipt,
        /// The request to look for.
        id: RequestId,
        /// The commit proof to prove it under. Its position must have been written.
        commit_proof: CommitProof,
    },
    /// Proves the entries at the first of these positions, as many as take one short turn at the disk.
    ProveEach {
        /// Comes back in [`TaskResult::Receipts`].
        requester: T::Receipt,
        /// They should ascend, so that each record is read once.
        positions: Vec<Position>,
        /// The commit proof to prove them under. Its position must have been written.
        commit_proof: CommitProof,
    },
    /// Reads at least one entry, and proves what it read. The page may be cut short of both limits if its entries
    /// are costly to read.
    ReadEntries {
        /// Comes back in [`TaskResult::Entries`].
        requester: T::Read,
        /// The position of the first entry.
        from: Position,
        /// The length of the log to prove them in. It must have been written.
        under: Position,
        /// The most entries to return.
        limit: usize,
        /// The most bytes of entries to return.
        max_bytes: usize,
    },
    /// Reads consecutive checkpoints; none if the first is not held.
    ReadCheckpoints {
        /// Comes back in [`TaskResult::Checkpoints`].
        requester: T::Read,
        /// The epoch of the first checkpoint.
        from: Epoch,
        /// The most checkpoints to return.
        limit: usize,
    },
    /// Reads what is left of a block whose entries this node has lost. It may be damaged.
    ReadRemains {
        /// Comes back in [`TaskResult::Remains`].
        requester: T::Read,
        /// The position of one of the lost entries.
        around: Position,
        /// The block's time.
        time: Time,
    },

    /// Writes pages whose effects have been synced.
    Flush(Flush),
    /// Gives the ledger's copies of [`TaskResult::SuspectPages`], to be written in place of any that have rotted.
    RestorePages(Vec<(PageIndex, Box<Page>)>),
    /// Keeps verified entries that begin in a gap in the history, as far as its end.
    Backfill(ProvedEntries),
    /// Keeps the bridge from a verified proof of the entry at [`ArchiveReport::unproved`], in the log of this length.
    KeepBridge(ProvedEntries, Position),
    /// Tries to make entries that no peer serves from the remains of their records. [`TaskResult::Mending`] follows.
    Mend {
        /// Where their gap begins.
        from: Position,
        /// What a peer has left of the block of this time.
        offer: Option<(Time, Vec<u8>)>,
    },
    /// Says which public archives and waived ranges the committed ledger names.
    Policy(HistoryPolicy),
    /// Has the checkpoints read again, and the entries up to this position, from the disk or else from its own archive.
    /// Their parity is checked too, or made. [`TaskResult::Reread`] follows.
    Reread(Position),
    /// Durably keeps verified evidence, which [`Recovered`] then has.
    KeepEvidence(Box<Evidence>),
    /// Deletes the evidence against this key.
    DiscardEvidence(VotingKey),
    /// Does one step of a state sync, for this node or for a peer.
    StateSync(StateSyncTask<T>),
}

impl<T: Tags> Task<T> {
    /// The lane in which this task must run.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Append(..) | Self::Commit(_) | Self::Pledge(_) | Self::Sync | Self::Keep(_) => Lane::Log,
            Self::FindReceipt { .. }
            | Self::ProveEach { .. }
            | Self::ReadEntries { .. }
            | Self::ReadRemains { .. }
            | Self::ReadCheckpoints { .. } => Lane::Read,
            Self::StateSync(StateSyncTask::ReadEffects { .. } | StateSyncTask::Offer(..)) => Lane::Read,
            Self::Flush(_)
            | Self::RestorePages(_)
            | Self::Backfill(_)
            | Self::KeepBridge(..)
            | Self::Mend { .. }
            | Self::Policy(_)
            | Self::Reread(_)
            | Self::KeepEvidence(_)
            | Self::DiscardEvidence(_)
            | Self::StateSync(_) => Lane::Background,
        }
    }
}

/// Consecutive executions that became final together.
#[derive(Debug)]
pub struct Committed {
    /// Each with the appended block that holds its requests, or `None` if it was replayed from entries.
    /// Executions without entries are left out, so there may be none at all.
    pub executions: Vec<(Option<BlockId>, Execution)>,
    /// The commit proof of the ledger head that they lead to, or `None` in the middle of a replay. Its time and epoch
    /// may be later than the last execution's.
    pub commit_proof: Option<CommitProof>,
}

/// A point in the chain of effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EffectsMark {
    /// A position at which a block ends.
    pub position: Position,
    /// The running hash of all effects up to there.
    pub hash: Hash,
}

/// The effects of consecutive blocks. Whoever knows the running hash after them can verify them alone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EffectsRun {
    /// The running hash before the first.
    pub start: Hash,
    /// Oldest first, each with the position just before its first entry. Blocks without effects are left out.
    pub blocks: Vec<(Position, Effects)>,
}

/// How much of the file a state sync may take as right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum SyncStart {
    /// What an interrupted sync has recorded, if there was one, and otherwise nothing.
    Resume,
    /// Nothing: every chunk is hashed and compared with a peer's.
    Afresh,
    /// All of a valid state but this chunk. The store may begin afresh instead.
    Repair(ChunkIndex),
}

/// How far a state sync has got. This is all that it needs to go on after a crash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncProgress {
    /// The store has every effect from the start of the sync up to here.
    pub tail: EffectsMark,
    /// No chunk that is older than this will be written.
    pub settled: Position,
    /// The position of the newest chunk, which the tail must reach.
    pub newest: Position,
    /// The subtrees that have not been fetched, each by its first chunk and its level above the chunks.
    pub left: Vec<(ChunkIndex, usize)>,
}

/// Where a state sync starts from.
#[derive(Debug)]
pub struct SyncBegun {
    /// Outside these ranges the file has only zeros.
    pub file: Vec<Range<PageIndex>>,
    /// The log has reached this position, and never moves back.
    pub floor: Position,
    /// About how far the blocks above its end would take it. The sync drops those that it passes.
    pub reach: Position,
    /// What is done already, or `None` if the sync begins afresh.
    pub progress: Option<SyncProgress>,
    /// About how many chunks that covers.
    pub done_chunks: u64,
    /// Whether it is a repair, which holds all the effects that it is given in memory.
    pub is_repair: bool,
}

/// One step of a state sync. All but [`Self::ReadEffects`] and [`Self::Offer`] share a lane with flushes, and rely on its order.
#[derive(Debug)]
pub enum StateSyncTask<T: Tags> {
    /// Takes the file from its ledger. It stays a valid state until the first [`Self::Write`].
    Begin(SyncStart),
    /// Reads the chunk's pages as they are, and saves their hashes.
    Hash(ChunkIndex),
    /// Writes the verified pages that a peer sent, which bring their chunk to this position.
    Write(ProvedChunk, Position),
    /// Keeps the verified effects of consecutive blocks. Between two advances, the newest run comes first.
    KeepEffects(Vec<Effects>),
    /// Records progress durably. The runs since the last advance must lead from its tail to this one.
    Advance {
        /// How far the sync has got.
        progress: SyncProgress,
        /// How many bytes of changed words may wait in memory. Chunks are rewritten to keep within that.
        budget: usize,
    },
    /// If the pages and the effects make the tip's state, makes it durable and continues the log from there. The
    /// last advance must have reached the tip, with no chunks left.
    Finish {
        /// The ledger that the result must match.
        tip: Tip,
        /// The commit proof of that tip.
        commit_proof: CommitProof,
    },
    /// Does one step of a salvage, which runs beside a sync that no peer serves.
    Salvage(SalvageStep),
    /// Reads what a peer wants for its salvage. The tag comes back in [`StateSyncResult::Offered`].
    Offer(SalvageWant, T::Offer),
    /// Reads the pages that a chunk for a peer still lacks. The tag comes back in [`StateSyncResult::Served`].
    Serve(DraftChunk, T::Chunk),
    /// Reads the newest effects between two positions from the log, for a peer.
    ReadEffects {
        /// Comes back in [`StateSyncResult::Effects`].
        requester: T::Chunk,
        /// No earlier effects are wanted.
        after: EffectsMark,
        /// The end of the newest block that is wanted. It must have been written.
        until: Position,
        /// The most bytes to return, unless one block has more.
        max_bytes: usize,
    },
}

/// What the store reports while it runs tasks.
#[derive(Debug)]
pub enum TaskResult<T: Tags> {
    /// Follows every batch of the log lane that moved either position, or that held a [`Task::Sync`].
    Logged {
        /// How far the log can be read.
        written: Position,
        /// How far it would survive a power loss.
        synced: Position,
    },
    /// These signatures are on record, and may now be sent.
    Signed(Vec<Signed>),
    /// Answers [`Task::FindReceipt`].
    Receipt {
        /// The task's tag.
        requester: T::Receipt,
        /// The receipt, or why there is none.
        receipt: Result<Receipt, Unserved>,
    },
    /// Answers [`Task::ProveEach`].
    Receipts {
        /// The task's tag.
        requester: T::Receipt,
        /// Those of the first positions, or why the very first has none.
        receipts: Result<Vec<Receipt>, Unserved>,
    },
    /// Answers [`Task::ReadEntries`].
    Entries {
        /// The task's tag.
        requester: T::Read,
        /// The position that was asked for.
        from: Position,
        /// The length of the log that they are proved in.
        under: Position,
        /// `None` if the first entry is not held or cannot be proved.
        proved: Option<ProvedEntries>,
        /// What the read cost, from the disk or the archive, whether or not it found anything.
        bytes_read: u64,
    },
    /// Answers [`Task::ReadCheckpoints`].
    Checkpoints {
        /// The task's tag.
        requester: T::Read,
        /// The epoch that was asked for.
        from: Epoch,
        /// Consecutive checkpoints from that epoch on.
        checkpoints: Vec<Arc<CertifiedCheckpoint>>,
    },
    /// Answers [`Task::ReadRemains`].
    Remains {
        /// The task's tag.
        requester: T::Read,
        /// The time that was asked for.
        time: Time,
        /// The block's record, if any of it was kept.
        block: Option<Vec<u8>>,
        /// What the read cost.
        bytes_read: u64,
    },
    /// Answers [`Task::Mend`], with its position and the time of a block if peers' remains of that could help.
    Mending(Option<(Position, Time)>),
    /// The store may be able to make the start of a gap from blocks, up to one of these positions, once it has the entries from there
    /// on. So peers should be asked for those too.
    GapCuts(Vec<Position>),
    /// Answers [`Task::Flush`]: its pages can now be read back.
    Flushed(Flushed),
    /// The log may have lost effects up to this position that the state's files lack. The ledger should flush them at once.
    EffectsLost(Position),
    /// The scrub has read these pages, and they did not have their saved hashes.
    SuspectPages(Vec<PageIndex>),
    /// The gaps in the history, ascending. It follows [`Task::Backfill`], and also comes unasked after a repair or a loss
    /// in the archive. When no gap is left, the whole history has been synced.
    Gaps(Vec<Range<Position>>),
    /// A checkpoint was found damaged, and has been deleted. What is left is as in [`Recovered::checkpoints`].
    CheckpointLost(Option<(Arc<CertifiedCheckpoint>, Arc<CertifiedCheckpoint>)>),
    /// What is known of the archives has changed. It comes before any [`Self::Gaps`] that it has closed.
    Archives(ArchiveReport),
    /// For [`Task::Reread`], or for the latest of several. Whatever damage it met has been reported first.
    Reread(Position),
    /// Answers any [`StateSyncTask`] but the last.
    StateSync(StateSyncResult<T>),
    /// Answers [`StateSyncTask::Finish`], after reporting its gap. `None` if the pages were not the tip's state.
    StateSynced(Option<Box<RecoveredState>>),
}

/// Why a read gave nothing. It does not show that anything is lost: only [`TaskResult::Gaps`] says that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unserved {
    /// The entry at this position is not held, or cannot be read or proved just now.
    At(Position),
    /// Every segment was searched, and none has the request.
    NotFound,
    /// The search met damage or an archive that failed, or a repair was under way.
    Unsearched,
}

/// What a node has seen of the public archives, and of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ArchiveReport {
    /// Whether the node can read all that it counts as held. It cannot while it has pruned segments that its own archive
    /// has not shown since the start, or while that archive fails.
    pub is_readable: bool,
    /// Whether the node has yet to read back some of what it found at its start. It reads pruned segments only once it is asked to.
    pub is_reading_back: bool,
    /// The last entry that is held and not waived, but has no proof for want of the bridge over a later gap. The node is then not readable.
    pub unproved: Option<Position>,
    /// How many public archives the node was given.
    pub configured: usize,
    /// How many of them the ledger names, and have passed its latest samples.
    pub sound: usize,
    /// How many of them are known to have lost a volume.
    pub damaged: usize,
    /// At least two sound archives hold every complete volume up to this position. `None` if fewer are sound.
    pub checked: Option<Position>,
    /// The same of every archive that the ledger names, with the revision of that list. `None` unless all are sound.
    pub checked_by_all: Option<(u64, Position)>,
    /// The node lacks entries up to this position, and leaves them to the archives: gaps are reported only above it.
    /// It is zero if the node holds all that it could have left to them.
    pub exempt: Position,
}

/// The result of one step of a state sync.
#[derive(Debug)]
pub enum StateSyncResult<T: Tags> {
    /// The sync has begun, or resumed.
    Begun(SyncBegun),
    /// The hashes of the pages that the file holds for this chunk.
    Hashed(ChunkIndex, Held),
    /// A chunk was written.
    Written,
    /// Effects were kept, or progress was recorded.
    Recorded,
    /// Effects for a peer.
    Effects {
        /// The task's tag.
        requester: T::Chunk,
        /// `None` if the log does not hold them.
        run: Option<EffectsRun>,
        /// What the read cost.
        bytes_read: u64,
    },
    /// What the salvage needs next.
    Salvage(SalvageNeed),
    /// What was read for a peer's salvage.
    Offered {
        /// The task's tag.
        requester: T::Offer,
        /// `None` if this node has never had a state.
        offer: Option<SalvageOffer>,
        /// What the read cost.
        bytes_read: u64,
    },
    /// A finished chunk for a peer, unless one of its pages is damaged, and the task's tag.
    Served(Result<Chunk, Damage>, T::Chunk),
}

/// What a node finds on its disks when it starts. All of it has been synced.
pub struct Recovered {
    /// `None` if either part is missing: a key without its record is never used.
    pub signing: Option<(Keyring, SigningRecord)>,
    /// `None` if the state must first be synced from peers.
    pub state: Option<RecoveredState>,
    /// The proof of the last commit in the log, with or without a state. No other node may have heard of it.
    pub last_commit: Option<CommitProof>,
    /// The latest checkpoint that was kept, and the earliest from which all up to that one were.
    pub checkpoints: Option<(Arc<CertifiedCheckpoint>, Arc<CertifiedCheckpoint>)>,
    /// The gaps in the history, ascending.
    pub gaps: Vec<Range<Position>>,
    /// The evidence that was kept and not discarded.
    pub evidence: Vec<Evidence>,
    /// Whether the last run ended by itself while it had its turn to stop.
    pub has_turn: bool,
}

/// A ledger that was opened at the end of the log, after a start or a state sync.
pub struct RecoveredState {
    /// As of the last [`Task::Commit`].
    pub ledger: Ledger,
    /// That task's commit proof; at genesis, the genesis checkpoint's.
    pub commit_proof: Option<CommitProof>,
    /// The appended blocks above the last commit proof, in the order that they were appended.
    pub blocks: Vec<Block>,
}

impl Debug for RecoveredState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "RecoveredState(at {})", self.ledger.tip().ledger_head.position)
    }
}
