//! What state sync asks of the rest of the node.

use epochal_ledger::{ChunkIndex, Held};
use epochal_protocol::PublicKey;

use super::check::StateSyncJob;
use super::message::StateSyncMessage;
use crate::job::Work;
use crate::outbox::Outbox;
use crate::{ChunkRequest, Command, Message, StateSyncTask, Task};

/// An output of the client or of the server.
#[derive(Debug)]
pub enum StateSyncAction {
    Send(PublicKey, StateSyncMessage),
    Work(StateSyncJob),
    Store(StateSyncTask),
    /// For the executor, which owns the state.
    Draft(ChunkRequest, ChunkIndex, Held),
}

impl StateSyncAction {
    /// Makes it one of the replica's actions.
    pub(crate) fn emit(self, out: &mut Outbox) {
        match self {
            Self::Send(peer, message) => out.send(peer, Message::StateSync(message)),
            Self::Work(job) => out.work(Work::StateSync(job)),
            // The log is a little behind the ledger that the server answers from.
            Self::Store(task @ StateSyncTask::ReadEffects { until, .. }) => {
                out.store_when_written(until, Task::StateSync(task));
            }
            Self::Store(task) => out.store(Task::StateSync(task)),
            Self::Draft(request, index, held) => out.command(Command::Draft(request, index, held)),
        }
    }
}
