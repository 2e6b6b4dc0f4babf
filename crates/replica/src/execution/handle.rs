//! The replica's side of execution: what it has asked of the executor, and what it has heard back.
//!
//! Blocks are executed speculatively, while their votes travel, and rolled back if they are abandoned. Those that have
//! been sent always form one branch that starts at the committed ledger, and the results that have come are a prefix of
//! it. The replica decides each commit and roll-back here, at once, and the executor follows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_ledger::{Contact, Damage, Directory, DirectoryUpdate, Execution, Flush, Ledger, Snapshot};
use epochal_protocol::{
    Block, BlockId, BlockRef, Checkpoint, CommitProof, Content, Entry, Height, LedgerHead, Position,
    PublicKey, Qc, Time,
};

use super::command::{Command, Fatal, Query};
use super::replay_pace::ReplayPace;
use crate::bottleneck::Limit;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::trace::stage;
use crate::{Milestone, Task, limits};

/// The longest that a node which has just started puts off voting in order to fill its cache.
const MAX_WARM_UP: Duration = Duration::from_secs(8);
/// If nothing has committed for this long, the others may be waiting for this node, so it votes with a cold cache.
const STALL: Duration = Duration::from_millis(200);

/// The ledger as the replica knows it.
pub(crate) struct ExecutorHandle {
    directory: Directory,
    /// What makes the committed ledger final. There is none in the middle of a replay.
    commit_proof: Option<CommitProof>,
    committed_at: Time,
    /// The blocks whose results have come, and then those that are with the executor. Oldest first.
    executed: VecDeque<(BlockRef, Execution)>,
    running: VecDeque<(BlockRef, u64)>,
    next_serial: u64,
    /// Since when the executor has been at work on the next result, if one is to come.
    busy_since: Option<Time>,
    /// The bytes of replayed entries that are with the executor, and the results that have come.
    replaying: usize,
    replayed: Vec<(Execution, DirectoryUpdate)>,
    replay_pace: ReplayPace,
    flush: Option<Flush>,
    is_cache_congested: bool,
    block_pages: usize,
    warming_since: Option<Time>,
    state_bytes: u64,
}

fn closes_epoch(execution: &Execution) -> bool {
    execution.entries.last().is_some_and(|entry| matches!(entry.content, Content::Close { .. }))
}

/// The committed ledger.
impl ExecutorHandle {
    /// Hands a ledger over to the executor.
    pub fn open(
        mut ledger: Ledger,
        commit_proof: Option<CommitProof>,
        now: Time,
        out: &mut Outbox,
    ) -> Result<Self, Damage> {
        let handle = Self {
            directory: ledger.directory()?,
            commit_proof: commit_proof.clone(),
            committed_at: now,
            executed: VecDeque::new(),
            running: VecDeque::new(),
            next_serial: 0,
            busy_since: None,
            replaying: 0,
            replayed: Vec::new(),
            replay_pace: ReplayPace::default(),
            flush: None,
            is_cache_congested: ledger.state().is_congested(),
            block_pages: ledger.state().room_for_block(),
            warming_since: Some(now),
            state_bytes: ledger.state().size(),
        };
        out.command(Command::Open(Box::new(ledger), commit_proof));
        Ok(handle)
    }

    pub fn committed(&self) -> &Snapshot {
        self.directory.committed()
    }

    /// For questions about senders, which note the pages that they miss.
    pub fn directory(&mut self) -> &mut Directory {
        &mut self.directory
    }

    pub fn head(&self) -> LedgerHead {
        self.committed().tip().ledger_head
    }

    pub fn position(&self) -> Position {
        self.head().position
    }

    pub fn commit_proof(&self) -> Option<&CommitProof> {
        self.commit_proof.as_ref()
    }

    pub fn committed_at(&self) -> Time {
        self.committed_at
    }

    /// The approximate size of the state.
    pub fn state_bytes(&self) -> u64 {
        self.state_bytes
    }

    /// Whether the committed ledger stands at a block of this epoch, or at its start.
    pub fn is_in_epoch(&self, cx: &Context) -> bool {
        match &self.commit_proof {
            Some(CommitProof::Commit(qc)) => qc.vote_data.epoch == cx.epoch(),
            Some(CommitProof::Checkpoint(head)) => **head == cx.initial_head(),
            None => false,
        }
    }

    /// The height of the block at which it stands, if that is of this epoch.
    pub fn committed_height(&self, cx: &Context) -> Option<Height> {
        match self.commit_proof.as_ref()? {
            _ if !self.is_in_epoch(cx) => None,
            CommitProof::Commit(qc) => Some(qc.vote_data.commits?.block.height),
            CommitProof::Checkpoint(_) => Some(Height(0)),
        }
    }

    /// If this epoch's close is committed: the checkpoint that follows from it, and the certificate that commits it.
    pub fn committed_close(&self, cx: &Context) -> Option<(Checkpoint, Arc<Qc>)> {
        let Some(CommitProof::Commit(qc)) = &self.commit_proof else { return None };
        let checkpoint = self.committed().checkpoint(cx.committee.network(), cx.committee.checkpoint())?;
        (checkpoint.epoch() == cx.epoch()).then(|| (checkpoint, qc.clone()))
    }
}

/// Speculative blocks.
impl ExecutorHandle {
    /// The newest speculative block whose result has come.
    pub fn tip(&self) -> Option<BlockRef> {
        self.executed.back().map(|(at, _)| *at)
    }

    /// The newest speculative block that has been sent.
    pub fn last_sent(&self) -> Option<BlockRef> {
        self.running.back().map(|(at, _)| *at).or(self.tip())
    }

    /// How many blocks at the start of this branch have been sent.
    pub fn sent_of(&self, branch: &[BlockRef]) -> usize {
        let sent = self.executed.iter().map(|(at, _)| at).chain(self.running.iter().map(|(at, _)| at));
        branch.iter().zip(sent).take_while(|(wanted, sent)| wanted == sent).count()
    }

    /// Whether the block's result has come, and it has been neither committed nor rolled back.
    pub fn has_executed(&self, block: BlockRef) -> bool {
        self.executed.iter().any(|(at, _)| *at == block)
    }

    /// Whether the block has been executed, and neither it nor any speculative block before it made an entry.
    pub fn is_idle_through(&self, block: BlockRef) -> bool {
        self.executed
            .iter()
            .take_while(|(_, execution)| execution.entries.is_empty())
            .any(|(at, _)| *at == block)
    }

    /// The seats' next node keys that only speculative blocks name, each with the key of its seat.
    pub fn proposed_node_keys(&self, cx: &Context) -> BTreeMap<PublicKey, PublicKey> {
        let [mut proposed, known] =
            [self.directory.newest(), self.committed()].map(|it| it.waiting_node_keys(&cx.committee));
        proposed.retain(|key, _| !known.contains_key(key));
        proposed
    }

    /// The nodes with those keys, as observers. One may bring the certificate of the block that names it, or the vote that it lacks.
    pub fn proposed_contacts(&self, cx: &Context) -> Vec<Contact> {
        let proposed = self.proposed_node_keys(cx);
        let contacts = self.directory.newest().contacts().into_iter();
        let contacts = contacts.filter(|contact| proposed.contains_key(&contact.node_key));
        contacts.map(|contact| Contact { address: None, observer: true, ..contact }).collect()
    }

    /// Whether a speculative block is known to close the epoch.
    pub fn expects_close(&self) -> bool {
        self.executed.iter().any(|(_, execution)| closes_epoch(execution))
    }

    /// Sends a child of the [last block](Self::last_sent) to be executed.
    pub fn execute(&mut self, at: BlockRef, block: &Block, now: Time, out: &mut Outbox) {
        let (header, serial) = (block.header(), self.next_serial);
        assert!(
            self.last_sent().is_none_or(|last| last.id == header.parent),
            "speculative blocks form one branch"
        );
        debug_assert!(!self.is_replaying(), "blocks are executed only once a replay has ended");
        self.next_serial += 1;
        self.busy_since.get_or_insert(now);
        self.running.push_back((at, serial));
        let payload = block.payload.clone();
        out.command(Command::Execute { serial, epoch: header.epoch, time: header.time, payload });
    }

    /// The result with this serial number has come. Returns when the executor began on it.
    pub fn take_start(&mut self, serial: u64, now: Time) -> Time {
        let has_more = serial + 1 < self.next_serial;
        std::mem::replace(&mut self.busy_since, has_more.then_some(now)).unwrap_or(now)
    }

    /// Takes a result, and returns it unless its block has been rolled back meanwhile.
    pub fn on_executed(
        &mut self,
        serial: u64,
        execution: Execution,
        update: DirectoryUpdate,
        out: &mut Outbox,
    ) -> Option<&(BlockRef, Execution)> {
        debug_assert!(
            self.running.front().is_none_or(|(_, awaited)| serial <= *awaited),
            "results come in order"
        );
        let (at, _) = self.running.pop_front_if(|(_, awaited)| *awaited == serial)?;
        if closes_epoch(&execution) {
            out.reached(Milestone::CloseProposed);
        }
        stage("executed", at.height);
        self.directory.push(update);
        self.executed.push_back((at, execution));
        self.executed.back()
    }

    /// Undoes all but the oldest `kept` speculative blocks, and returns the results that had come, newest first.
    pub fn roll_back_to(&mut self, kept: usize, out: &mut Outbox) -> Vec<Execution> {
        if self.executed.len() + self.running.len() <= kept {
            return Vec::new();
        }
        out.reached(Milestone::RolledBack);
        out.command(Command::RollBack { kept });
        self.running.truncate(kept.saturating_sub(self.executed.len()));
        let undone = self.executed.split_off(kept.min(self.executed.len()));
        undone.iter().for_each(|_| self.directory.roll_back());
        undone.into_iter().rev().map(|(_, execution)| execution).collect()
    }

    /// Commits the [executed](Self::has_executed) blocks up to this height, and returns those that made entries.
    pub fn commit(
        &mut self,
        height: Height,
        commit_proof: &CommitProof,
        now: Time,
        out: &mut Outbox,
    ) -> Vec<(Option<BlockId>, Execution)> {
        let (mut executions, mut blocks) = (Vec::new(), 0);
        while let Some((at, execution)) = self.executed.pop_front_if(|(at, _)| at.height <= height) {
            self.directory.commit();
            blocks += 1;
            if !execution.entries.is_empty() {
                executions.push((Some(at.id), execution));
            }
        }
        debug_assert_eq!(
            commit_proof.ledger_head(),
            Some(&self.head()),
            "the proof is of the committed ledger"
        );
        stage("committed", height);
        (self.commit_proof, self.committed_at) = (Some(commit_proof.clone()), now);
        out.command(Command::Commit { blocks, commit_proof: commit_proof.clone() });
        executions
    }
}

/// Replay.
impl ExecutorHandle {
    /// Whether entries have been sent whose results have yet to be [taken](Self::take_replayed).
    pub fn is_replaying(&self) -> bool {
        self.replaying > 0 || !self.replayed.is_empty()
    }

    /// Whether more entries may be sent.
    pub fn wants_entries(&self) -> bool {
        self.replaying < limits::REPLAY_IN_FLIGHT_BYTES && !self.is_cache_congested
    }

    /// Sends one block's worth of entries that a quorum has certified. The executor commits them if its outcome is the same.
    pub fn replay(&mut self, entries: Vec<Entry>, now: Time, out: &mut Outbox) {
        assert!(self.last_sent().is_none(), "a replay starts from the committed ledger");
        self.commit_proof = None;
        self.busy_since.get_or_insert(now);
        self.replaying += limits::bytes_of(&entries);
        out.command(Command::Replay(entries));
    }

    /// Takes a result, and returns when the executor began on it.
    pub fn on_replayed(&mut self, execution: Execution, update: DirectoryUpdate, now: Time) -> Time {
        self.replaying -= limits::bytes_of(&execution.entries);
        let began =
            std::mem::replace(&mut self.busy_since, (self.replaying > 0).then_some(now)).unwrap_or(now);
        self.replay_pace.on_block(execution.entries.len(), now - began);
        self.replayed.push((execution, update));
        began
    }

    /// Whether the executor has spent this long on a replay, and would need as long again to reach the `head`.
    pub fn replay_outlasts(&self, span: Duration, head: Position) -> bool {
        self.replay_pace.outlasts(span, head.0.saturating_sub(self.position().0))
    }

    /// Moves the committed ledger past the replayed blocks whose results have come, and returns them.
    pub fn take_replayed(&mut self, now: Time) -> Vec<(Option<BlockId>, Execution)> {
        let mut executions = Vec::new();
        for (execution, update) in self.replayed.drain(..) {
            self.directory.push(update);
            self.directory.commit();
            self.committed_at = now;
            executions.push((None, execution));
        }
        executions
    }

    /// Ends a replay or an epoch at the head that this proof certifies. Only its epoch and time may differ from ours, by
    /// way of empty blocks.
    pub fn adopt(&mut self, commit_proof: &CommitProof, now: Time, out: &mut Outbox) -> Result<(), Fatal> {
        let head = *commit_proof.ledger_head().expect("a commit proof commits");
        if !self.directory.adopt(head) {
            return Err(Fatal::Diverged(head.position));
        }
        self.replay_pace = ReplayPace::default();
        (self.commit_proof, self.committed_at) = (Some(commit_proof.clone()), now);
        out.command(Command::Commit { blocks: 0, commit_proof: commit_proof.clone() });
        Ok(())
    }
}

/// The page cache.
impl ExecutorHandle {
    /// Whether new blocks must wait, for dirty pages to be written or for the executor to catch up.
    pub fn is_congested(&self) -> bool {
        self.is_cache_congested || self.running.len() >= limits::RUNNING_BLOCKS
    }

    /// Whether it has blocks or entries to execute, or waits for its disk.
    pub fn is_at_work(&self) -> bool {
        !self.running.is_empty() || self.replaying > 0 || self.is_congested()
    }

    /// Whether a block waits behind the one that is being executed.
    pub fn limit(&self) -> Option<Limit> {
        (self.running.len() > 1).then_some(Limit::Executor)
    }

    /// How many pages our next block may change.
    pub fn room_for_block(&self) -> usize {
        self.block_pages
    }

    pub fn on_room(&mut self, is_congested: bool, block_pages: usize, state_bytes: u64) {
        (self.is_cache_congested, self.block_pages, self.state_bytes) =
            (is_congested, block_pages, state_bytes);
    }

    /// Whether the cache is full, or has had its time, or the network cannot spare this node any longer.
    pub fn is_warm(&self, now: Time) -> bool {
        self.warming_since.is_none_or(|since| now - since >= MAX_WARM_UP || now - self.committed_at >= STALL)
    }

    pub fn on_warm(&mut self) {
        self.warming_since = None;
    }

    pub fn on_flush(&mut self, flush: Flush) {
        assert!(self.flush.replace(flush).is_none(), "one flush is in flight at a time");
    }

    /// Has dirty pages written, once the effects that could redo them are on disk, and has the directory's misses fetched.
    /// Every commit that the executor had made must have been given to the log.
    pub fn poll(&mut self, out: &mut Outbox) {
        if let Some(flush) = self.flush.take() {
            debug_assert!(flush.as_of <= self.position(), "a flush holds only what the log was given");
            out.store_when_synced(flush.as_of, Task::Flush(flush));
        }
        let misses = self.directory.take_misses();
        if !misses.is_empty() {
            out.command(Command::Query(Query::Pages(misses)));
        }
        let tags = self.directory.take_missed_tags();
        if !tags.is_empty() {
            out.command(Command::Query(Query::Tags(tags)));
        }
    }
}
