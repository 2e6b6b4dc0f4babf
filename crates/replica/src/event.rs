//! What goes into a replica, and what comes out.

use std::sync::Arc;

use epochal_consensus::{Signed, cosigning};
use epochal_protocol::{Conflict, Epoch, MemberId, Position, PublicKey, View};

use crate::{
    Call, CallId, Command, ConnectionId, Credit, Job, JobResult, Message, Reply, Report, Task, TaskResult,
    Trust,
};

/// An input to [`Replica::handle`](crate::Replica::handle).
#[derive(Debug)]
pub enum Event {
    /// A peer has sent a message.
    Message {
        /// The sender's node key, which the link has authenticated.
        from: PublicKey,
        /// The message, of which nothing has been verified.
        message: Message,
    },
    /// A node that is no peer has sent a message, which [`Action::HearStrangers`] allowed. Its link is never announced.
    Stranger {
        /// The key that it proved, to which an answer can be sent.
        from: PublicKey,
        /// The message, of which nothing has been verified.
        message: Message,
    },
    /// More has come of a peer's page or chunk, which is not yet whole.
    Arriving {
        /// The sender's node key.
        from: PublicKey,
        /// How much has come since the last such event.
        bytes: usize,
    },
    /// A link to this peer has come up.
    Connected(PublicKey),
    /// The link to this peer has gone down.
    Disconnected(PublicKey),
    /// A client's call. Each gets exactly one [`Action::Reply`].
    Call {
        /// The id that the reply will carry.
        call_id: CallId,
        /// Where it came from.
        connection: ConnectionId,
        /// What the client asks.
        call: Call,
    },
    /// The job of an [`Action::Work`] has finished.
    JobDone(JobResult),
    /// The store has something to report of an [`Action::Store`].
    TaskDone(TaskResult),
    /// The executor's reports, in the order in which it made them.
    Report(Report),
    /// The link to the cosigner has come up, or has gone down.
    CosignerLink(bool),
    /// The cosigner has answered an [`Action::Cosign`]. Nothing of the answer has been verified.
    Cosigned(cosigning::Answer),
    /// The process is about to stop, so a leader should step down.
    Resign,
}

/// An output of [`Replica::advance`](crate::Replica::advance), for the node to carry out.
#[derive(Debug)]
pub enum Action {
    /// Send a message, best effort. It is dropped for a peer that is not connected or whose send queue is full.
    Send {
        /// The recipients' node keys.
        to: Vec<PublicKey>,
        /// The message.
        message: Message,
    },
    /// Replaces the set of nodes that may be connected.
    Peers(Vec<Peer>),
    /// Answer a client's call.
    Reply {
        /// The id of that call.
        call_id: CallId,
        /// The answer.
        reply: Reply,
    },
    /// Replaces the last figures. The shell must read no more submissions than they allow.
    Credit(Credit),
    /// Run the job on any thread, and report [`Event::JobDone`].
    Work(Job),
    /// Run the task after all earlier ones of its lane, and report what comes of it as [`Event::TaskDone`].
    Store(Task),
    /// Give the command to the [`Executor`](crate::Executor), after all earlier ones.
    Execute(Command),
    /// Something has happened that is worth reporting. The node need not act on it.
    Reached(Milestone),
    /// The node must stop, for this reason.
    Halt(String),
    /// The node must stop, until its operator says which history is true. The evidence is in its trust too.
    Conflict(Arc<Conflict>),
    /// Save this for the next start, before any [`Action::Store`] that follows it is run.
    Trust(Box<Trust>),
    /// Whether to accept connections from a few nodes that are not among the [peers](Action::Peers).
    HearStrangers(bool),
    /// Send this to the cosigner, after all earlier ones. It is dropped if the link is down.
    Cosign(cosigning::Request),
    /// A signature has been released, and the messages that carry it follow. The node need not act on it.
    Released(Signed),
}

/// A node that may be connected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Its node key.
    pub key: PublicKey,
    /// The member that runs it. A seed may belong to none.
    pub member: Option<MemberId>,
    /// Where to dial it. Without an address, the node only accepts its connections.
    pub address: Option<String>,
}

/// A step in a replica's life. The node logs and counts these, and the simulator injects crashes at them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub enum Milestone {
    /// A quorum has answered the challenge that the node sent when it started.
    Recovered,
    /// A certificate has moved the node to this view.
    EnteredView(View),
    /// The validator has timed out.
    TimedOut {
        /// The view that it gave up on.
        view: View,
        /// The member that led it.
        leader: MemberId,
        /// Whether the leader had said that it would not lead, so that nobody waited for it.
        declined: bool,
    },
    /// Entries have been committed, up to this position.
    Committed(Position),
    /// Blocks were executed speculatively, and then abandoned.
    RolledBack,
    /// A missing block has been requested from a peer.
    FetchedBlock,
    /// Enough shards of a block have arrived to decode it.
    RebuiltFromShards,
    /// The node has begun to catch up by executing committed entries.
    ReplayBegan,
    /// The replay has reached its commit proof.
    ReplayEnded,
    /// The node has no state, or has given up one that was damaged or far behind.
    StateSyncBegan,
    /// The synced state matches a certified root.
    StateSyncEnded,
    /// The entry that opens this epoch's roll call is committed.
    RollCallOpened,
    /// The validator has signed its answer to the roll call.
    Answered,
    /// The validator has asked for the roll call to end.
    SaidClose,
    /// A block that closes the epoch has been executed, but is not yet committed.
    CloseProposed,
    /// The epoch's closing entry is committed.
    CloseCommitted,
    /// The validator's signature on the checkpoint is on record, and may be sent.
    SignedCheckpoint,
    /// The checkpoint before this epoch is certified, and on its way to the disk.
    EnteredEpoch(Epoch),
    /// The node has verified an equivocation.
    FoundEvidence,
    /// Backfill has ended, and the node holds every entry and checkpoint since genesis.
    HistoryComplete,
    /// The cosigner has confirmed the signing record, so the validator may sign.
    CosignerOpened,
    /// The node has asked a leader to step down.
    Objected {
        /// That leader's view.
        view: View,
        /// Its member.
        leader: MemberId,
        /// Why.
        grievance: crate::Grievance,
    },
}
