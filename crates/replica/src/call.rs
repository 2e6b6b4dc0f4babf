//! The calls that clients make, and the replies that they get.

use std::sync::Arc;
use std::time::Duration;

use epochal_flow::FairLevel;
use epochal_ledger::{Skip, Snapshot};
use epochal_protocol::{
    AccountId, Balance, CertifiedCheckpoint, CommitProof, DirectoryPage, Epoch, FreezeProof, LogPage,
    MemberId, Position, Receipt, RecordRange, Records, Request, RequestId, Slot, SlotProof,
};

use crate::Status;

/// Identifies one call. The node that runs the replica chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The shell's name for the connection that a call came on. Calls are served fairly by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// The credential that it showed.
    pub credential: u32,
    /// Tells it from the other connections of that credential.
    pub number: u64,
}

/// A queue that is fair among credentials, and then among the connections of each.
pub(crate) type ByConnection<Q> = FairLevel<u32, FairLevel<u64, Q>>;

impl ConnectionId {
    /// The way to this connection's part of a [`ByConnection`], and on within it.
    pub(crate) fn path<P>(self, within: P) -> (u32, (u64, P)) {
        (self.credential, (self.number, within))
    }
}

/// How much a replica wants of its clients' submissions. Amounts are in [units](Request::credit_units).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credit {
    /// What one connection may have unanswered, if it is the only one.
    pub units: usize,
    /// What this node may have with the leader.
    pub window: usize,
    /// It holds requests, and nothing has committed for a while. Those who wait must be told.
    pub is_stalled: bool,
}

impl Credit {
    /// The capacity of a [`CreditPool`](epochal_flow::CreditPool) that grants so much.
    pub fn capacity(&self) -> usize {
        3 * self.units
    }
}

/// What a client asks of a replica.
#[derive(Clone, Debug)]
pub enum Call {
    /// Orders a request, and returns its receipt. The replica verifies the signature. It replies when the request has an
    /// entry or can get none, however long that takes.
    Submit(Request),
    /// The receipt of whatever request used a sequence.
    Receipt {
        /// The sender and the sequence.
        id: RequestId,
        /// The replica denies that there is one only once it has reached this position.
        min_position: Position,
    },
    /// An account's record, with a Merkle proof.
    Balance {
        /// The account.
        account: AccountId,
        /// The response is never older than this position.
        min_position: Position,
    },
    /// The receipts of the entries at the first of these ascending positions, and at least one.
    Receipts(Vec<Position>),
    /// A page of entries, with a Merkle proof.
    Log {
        /// The position of the first entry.
        from: Position,
        /// The most entries to return. There may be fewer.
        limit: usize,
    },
    /// A page of consecutive certified checkpoints.
    Checkpoints {
        /// The epoch that the first one closed.
        from: Epoch,
    },
    /// A sender's window or a client's list, with a Merkle proof.
    Slot {
        /// What is wanted.
        slot: Slot,
        /// The response is never older than this position.
        min_position: Position,
    },
    /// A page of the members' listings, with a Merkle proof.
    Directory {
        /// The member whose listing comes first.
        from: MemberId,
        /// The response is never older than this position.
        min_position: Position,
    },
    /// Some of the ledger's own records, with a Merkle proof.
    Records {
        /// Their addresses.
        range: RecordRange,
        /// The response is never older than this position.
        min_position: Position,
    },
    /// The node's view of itself and the committee.
    Status,
    /// The same for the node's own use. It asks no quorum, so in a large committee `ready` says only that nothing speaks against it.
    OwnStatus,
    /// A position that is no earlier than anything that was final when the call came. The replica asks a quorum for it.
    ReadIndex,
    /// The committed ledger without its accounts, however old, for the node's own use.
    Snapshot,
    /// Takes a step towards this node's turn to stop, and then gives the status.
    Turn(Box<TurnStep>),
}

/// Requests that came together on one connection. Each is a [`Call::Submit`] with an id and an answer of its own, but they
/// pass the replica's queues as one.
#[derive(Clone, Debug)]
pub struct Submissions {
    /// Where they came from.
    pub connection: ConnectionId,
    /// The requests may share one buffer, which should hold little else.
    pub calls: Vec<(CallId, Request)>,
}

impl Submissions {
    /// The credit that they take.
    pub(crate) fn units(&self) -> usize {
        self.calls.iter().map(|(_, request)| request.credit_units() as usize).sum()
    }
}

/// How an operator gets a turn to stop a validator. No other validator's turn counts on one that has a turn.
#[derive(Clone, Debug)]
pub enum TurnStep {
    /// Begins the attempt with this number, by asking the peers who stays.
    Ask(u32),
    /// Ends an attempt, and takes the turn if the node is spare by the seats that stay.
    Take {
        /// The attempt's number.
        attempt: u32,
        /// Only seats that have voted within this time count.
        voted_within: Duration,
    },
    /// Gives the turn back.
    End,
}

/// The one reply to a [`Call`].
#[derive(Clone, Debug)]
pub struct Reply {
    /// The replica's epoch when it replied.
    pub epoch: Epoch,
    /// The position of its committed ledger, or of the response's commit proof if that is higher.
    pub position: Position,
    /// The response, or why there is none.
    pub answer: Result<Response, CallError>,
}

/// What a successful [`Call`] returns.
#[derive(Clone, Debug)]
pub enum Response {
    /// For [`Call::Submit`] and [`Call::Receipt`]. The receipts of a new commit come together, as [`Receipts`](crate::Receipts).
    Receipt(Receipt),
    /// For [`Call::Balance`]. An account that exists comes with the proof of the governors' freeze.
    Balance(Balance, Option<FreezeProof>),
    /// For [`Call::Receipts`].
    Receipts(Vec<Receipt>),
    /// For [`Call::Log`].
    Log(LogPage),
    /// For [`Call::Checkpoints`].
    Checkpoints {
        /// Empty only if the node vouches that there is no such checkpoint.
        page: Vec<Arc<CertifiedCheckpoint>>,
        /// Whether a quorum has lately shown that the node's epoch goes on, even if its ledger is behind. If not, there may
        /// be later checkpoints than it knows of.
        is_caught_up: bool,
    },
    /// For [`Call::Slot`].
    Slot(SlotProof),
    /// For [`Call::Directory`].
    Directory(Box<DirectoryPage>),
    /// For [`Call::Records`].
    Records(Box<Records>),
    /// For [`Call::Status`]. It has no proof.
    Status(Box<Status>),
    /// For [`Call::ReadIndex`].
    Floor(Position),
    /// For [`Call::Snapshot`].
    Snapshot(Box<Snapshot>),
}

impl Response {
    /// The commit proof of the ledger head under which the response is proved, if it is of a kind that has one.
    pub fn commit_proof(&self) -> Option<&CommitProof> {
        match self {
            Self::Receipt(Receipt { commit_proof, .. })
            | Self::Balance(Balance { commit_proof, .. }, _)
            | Self::Slot(SlotProof { commit_proof, .. })
            | Self::Log(LogPage { commit_proof, .. }) => Some(commit_proof),
            Self::Records(records) => Some(&records.commit_proof),
            Self::Directory(page) => Some(&page.commit_proof),
            Self::Receipts(_)
            | Self::Checkpoints { .. }
            | Self::Status(_)
            | Self::Floor(_)
            | Self::Snapshot(_) => None,
        }
    }
}

/// Why a call has no response. None of these is final: the request may still get an entry by way of another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, thiserror::Error)]
pub enum CallError {
    /// The call can never succeed, for the reason given.
    #[error("{0}")]
    Malformed(#[borsh(skip)] &'static str),
    /// The request's signature is invalid.
    #[error("the signature does not verify; check the key, and that the request was signed for this network")]
    BadSignature,
    /// The committed ledger has no such sender.
    #[error("the ledger knows no such sender; register it first")]
    UnknownSender,
    /// The request's key is not its sender's present one, or the sender is revoked.
    #[error("the request is not signed with the sender's current key, or the sender is revoked")]
    WrongKey,
    /// The sequence has no entry, as of a position no lower than the caller's minimum.
    #[error("that sequence has no entry yet")]
    NotFound,
    /// The sequence is beyond its sender's replay window, or the member's quota of windows is used up.
    #[error(
        "the sequence is too far above the sender's lowest unused one; fill the gap, with a void if need be"
    )]
    BeyondWindow,
    /// The node did not take the call in.
    #[error("the call was not admitted, for want of room; send the same bytes again")]
    Busy,
    /// Nothing has committed for longer than one failed leader would explain.
    #[error("nothing has committed for a while, so a quorum may be down; send the same bytes again")]
    NoQuorum,
    /// The node is starting, replaying entries or syncing the state.
    #[error("this node is catching up; ask another")]
    CatchingUp,
    /// The node has not reached the position that the call needs.
    #[error("this node has not reached that position; ask again")]
    NotYet,
    /// The entry or the checkpoint lies in a gap that the node has, or is waived.
    #[error("this node does not hold that part of the history; ask another")]
    HistoryMissing,
    /// The shell says this and the next, of a call that the replica has not yet answered.
    #[error("the call was admitted and is still pending; wait, or send the same bytes again")]
    Pending,
    /// As [`Self::Pending`], while the replica is [stalled](Credit::is_stalled).
    #[error("the call was admitted, but nothing has committed for a while, so a quorum may be down")]
    PendingWithoutQuorum,
    /// The shell says this of a call that is beyond its credential's role.
    #[error(
        "this credential may only pay for its own client, settle its own queued payments and deals, and read those of its receipts that hold no other's payment; ask your bank for anything else"
    )]
    Forbidden,
    /// The node counts that part of the history as held, but cannot read or prove it just now.
    #[error(
        "this node cannot read that part of the history until it has mended it, or its archive answers; ask again, or ask another"
    )]
    Unreadable,
}

impl CallError {
    /// What to tell a client whose request the ledger would skip. There is no error if it has an entry already.
    pub(crate) fn for_skip(skip: Skip) -> Option<Self> {
        match skip {
            Skip::Used => None,
            Skip::UnknownSender => Some(Self::UnknownSender),
            Skip::WrongKey => Some(Self::WrongKey),
            Skip::BeyondWindow | Skip::WindowQuota => Some(Self::BeyondWindow),
            Skip::EpochClosed | Skip::Moot => Some(Self::Busy),
            Skip::TagQuota => Some(Self::Malformed(
                "the ledger has no room for this sender's new idempotency keys; ask the governors to raise its member's quota of accounts",
            )),
            Skip::LaterVersion => Some(Self::Malformed(
                "this operation takes a later protocol version than the network runs; ask the governors to allow it",
            )),
        }
    }

    /// For how long this refusal stops its connection's credit. That is about twenty times the processor time that it
    /// took, so a connection which is refused without end wastes a twentieth of a core.
    pub fn penalty_micros(self) -> usize {
        if self == Self::BadSignature { 1000 } else { 60 }
    }

    /// How long to wait before asking this node again, or `None` if asking again would not help.
    pub fn retry_after(self) -> Option<Duration> {
        let millis = match self {
            Self::Malformed(_)
            | Self::BadSignature
            | Self::UnknownSender
            | Self::WrongKey
            | Self::NotFound
            | Self::Forbidden => None,
            Self::NotYet => Some(10),
            Self::Unreadable => Some(50),
            Self::Busy | Self::Pending | Self::CatchingUp => Some(200),
            Self::BeyondWindow | Self::NoQuorum | Self::PendingWithoutQuorum | Self::HistoryMissing => {
                Some(500)
            }
        };
        millis.map(Duration::from_millis)
    }
}
