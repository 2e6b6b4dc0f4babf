//! Serving old entries and checkpoints from the disk, which runs a little behind the ledger.

use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Epoch, Excerpt, LogPage, Position, PublicKey};

use crate::outbox::Outbox;
use crate::{Answer, Asker, Message, Problem, Replica, Task, limits};

/// How far the log has got, and the tasks that wait for it. Their callers bound their number.
#[derive(Debug)]
pub(crate) struct History {
    written: Position,
    synced: Position,
    /// How far the syncs that have been asked for will reach.
    syncing: Position,
    unwritten: Vec<(Position, Task)>,
    unsynced: Vec<(Position, Task)>,
}

impl History {
    pub fn new(at: Position) -> Self {
        Self { written: at, synced: at, syncing: at, unwritten: Vec::new(), unsynced: Vec::new() }
    }

    pub fn when_written(&mut self, position: Position, task: Task, out: &mut Outbox) {
        if position <= self.written { out.store(task) } else { self.unwritten.push((position, task)) }
    }

    pub fn when_synced(&mut self, position: Position, task: Task, out: &mut Outbox) {
        if position <= self.synced {
            return out.store(task);
        }
        self.unsynced.push((position, task));
        if position > self.syncing {
            self.syncing = position;
            out.store(Task::Sync);
        }
    }

    /// The ledger has been dropped, and its pages must not land on those of a copy.
    pub fn forget_flush(&mut self) {
        self.unsynced.retain(|(_, task)| !matches!(task, Task::Flush(_)));
    }

    pub fn logged(&mut self, written: Position, synced: Position, out: &mut Outbox) {
        // A copy moves the log from another lane, so reports can cross.
        let (written, synced) = (written.max(self.written), synced.max(self.synced));
        (self.written, self.synced) = (written, synced);
        let written = self.unwritten.extract_if(.., |(needs, _)| *needs <= written);
        let synced = self.unsynced.extract_if(.., |(needs, _)| *needs <= synced);
        written.chain(synced).for_each(|(_, task)| out.store(task));
    }
}

impl Replica {
    /// Whether the peer may have one more read under way.
    fn reserve_read(&mut self, peer: &PublicKey) -> bool {
        let reserved =
            self.peers.update(peer, |known| (known.reads < limits::READS_PER_PEER).then(|| known.reads += 1));
        reserved.flatten().is_some()
    }

    fn release_read(&mut self, peer: &PublicKey) {
        self.peers.update(peer, |known| known.reads = known.reads.saturating_sub(1));
    }

    /// Only what is synced is served, so that a peer never holds entries whose seal we could forget.
    pub(crate) fn serve_entries(
        &mut self,
        peer: PublicKey,
        from: Position,
        through: Position,
        under: Position,
    ) {
        let sound = Position(1) <= from && from <= through && through <= under && under <= self.position();
        if !sound || !self.reserve_read(&peer) {
            return self.out.send(peer, Message::Entries { from, under, excerpt: None });
        }
        let limit = usize::try_from(through.0 - from.0 + 1).unwrap_or(usize::MAX);
        let task =
            Task::ReadEntries { asker: Asker::Peer(peer), from, under, limit, max_bytes: limits::PAGE_BYTES };
        self.history.when_synced(under, task, &mut self.out);
    }

    pub(crate) fn on_entries_read(
        &mut self,
        asker: Asker,
        from: Position,
        under: Position,
        excerpt: Option<Excerpt>,
    ) {
        match asker {
            Asker::Peer(peer) => {
                self.release_read(&peer);
                self.out.send(peer, Message::Entries { from, under, excerpt });
            }
            Asker::Client { ticket, seal } => {
                self.reads.on_disk -= 1;
                let page = excerpt.zip(seal).map(|(excerpt, seal)| Answer::Log(LogPage { excerpt, seal }));
                self.reply(ticket, page.ok_or(Problem::HistoryMissing));
            }
            Asker::Recall(_) => {}
        }
    }

    pub(crate) fn serve_checkpoints(&mut self, peer: PublicKey, from: Epoch, limit: u8) {
        self.read_checkpoints(Asker::Peer(peer), from, limits::CHECKPOINT_PAGE.min(limit.into()));
    }

    /// The latest is what everyone wants at a boundary, so it comes from memory.
    pub(crate) fn read_checkpoints(&mut self, asker: Asker, from: Epoch, limit: usize) {
        let latest = self.trust.latest().epoch();
        if from >= latest {
            let checkpoints = (from == latest).then(|| self.latest_checkpoint());
            return self.hand_over_checkpoints(asker, checkpoints.into_iter().collect());
        }
        let task = Task::ReadCheckpoints { asker: asker.clone(), from, limit };
        match asker {
            Asker::Client { ticket, .. } => self.read_for_client(ticket, Position(0), task),
            Asker::Peer(peer) if self.reserve_read(&peer) => self.out.store(task),
            Asker::Peer(_) | Asker::Recall(_) => {}
        }
    }

    pub(crate) fn on_checkpoints_read(&mut self, asker: Asker, checkpoints: Vec<Arc<CertifiedCheckpoint>>) {
        match &asker {
            Asker::Peer(peer) => self.release_read(peer),
            Asker::Recall(_) => {}
            Asker::Client { ticket, .. } => {
                self.reads.on_disk -= 1;
                if checkpoints.is_empty() {
                    return self.reply(*ticket, Err(Problem::HistoryMissing));
                }
            }
        }
        self.hand_over_checkpoints(asker, checkpoints);
    }

    fn hand_over_checkpoints(&mut self, asker: Asker, checkpoints: Vec<Arc<CertifiedCheckpoint>>) {
        match asker {
            Asker::Recall(recall) => self.on_recalled(recall, checkpoints),
            Asker::Peer(_) if checkpoints.is_empty() => {}
            Asker::Peer(peer) => self.out.send(peer, Message::Checkpoints(checkpoints)),
            Asker::Client { ticket, .. } => self.reply(ticket, Ok(Answer::Checkpoints(checkpoints))),
        }
    }
}
