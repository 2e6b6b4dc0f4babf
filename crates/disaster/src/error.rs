//! Why a recovery cannot go on. Each message says what to do next.

use epochal_ledger::Damage;
use epochal_protocol::{Epoch, Hash, Height, Invalid, MemberId, Position, PublicKey};
use epochal_storage::StoreError;

/// What is left when the reports cannot show that a plan keeps every saved transfer.
const EXPORT: &str =
    "this log cannot go on, and `epochal disaster export` carries its balances to a new network";

/// A refusal to draft, check or adopt a plan. Reports are named by their node keys.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A report cannot have come from an honest survivor.
    #[error("the report of node {0} is false: {1}; leave it out")]
    FalseReport(PublicKey, Invalid),
    /// Two reports have the same node key, or offer the same voting key.
    #[error(
        "the reports of nodes {0} and {1} share a key, so one holder made both; keep only the one that its operator stands by"
    )]
    SharedKey(PublicKey, PublicKey),
    /// This node has not stood down, or the plan lacks what it said when it did.
    #[error("this node's present report is not among the reports; make one, and have the plan include it")]
    OwnReportMissing,
    /// A report would erase the key of the seat that a recovery has just given this node.
    #[error(
        "a recovery has just seated this node, and a report would erase the key of that seat; start the node instead, or \
         give --recover-again if the members have agreed that the recovery is unworkable"
    )]
    JustSeated,
    /// The cosigner could not be used.
    #[error("cannot stand down without the cosigner: {0}")]
    Cosigner(String),
    /// The node has adopted a plan, and has since lost the key of its seat there.
    #[error(
        "this node has adopted the plan, but no longer has the voting key of its seat; it votes again after the next \
         close, and if the others are no quorum without it, all must recover again"
    )]
    SeatKeyLost,
    /// This node has no ledger at a commit proof.
    #[error("this node has no complete state to build on; use another survivor's home")]
    NoState,
    /// The certificate beside this node's ledger is not its committee's, or is for another state.
    #[error(
        "this node's state is not one that its committee certified, so somebody has edited its data; use another survivor's home, \
         or restore another backup"
    )]
    Uncertified,
    /// This node stopped in the middle of a replay, so it cannot tell which blocks follow its ledger.
    #[error(
        "this node was replaying the log, and no report's entries lead it on to a certificate; use another survivor's home, or \
         have one without a state report more, with --entries-from; if there is none, restore a backup of its data"
    )]
    InReplay,
    /// A report claims more of the log than this node can rebuild.
    #[error(
        "node {0} reports more of the log than can be rebuilt here; use its home, or let this node catch up with it; \
         if it has no state, have it report more with --entries-from; if you doubt the report, leave it out; \
         if it is true and nobody has the entries between, {EXPORT}"
    )]
    Behind(PublicKey),
    /// The reports show two checkpoints for one epoch.
    #[error(
        "the reports lead to the checkpoint {taken} for epoch {epoch}, and node {node} holds a rival; either may have been \
         forged with retired keys, so ask members that you trust which is true, and leave out the reports of the other"
    )]
    Rival {
        /// The node whose report holds the other one.
        node: PublicKey,
        /// The epoch that both end.
        epoch: Epoch,
        /// The digest of the checkpoint that the plan would have kept.
        taken: Hash,
    },
    /// One committee's keys have certified two logs.
    #[error(
        "node {node} holds a commit certificate of epoch {epoch} for position {position}, and other reports lead to a rival log; \
         either may have been forged with retired keys, so ask members that you trust which is true, and leave out the reports of the other"
    )]
    RivalCommit {
        /// The node whose report holds one of them.
        node: PublicKey,
        /// The committee's epoch.
        epoch: Epoch,
        /// The position that its certificate commits.
        position: Position,
    },
    /// A report holds a checkpoint of an earlier recovery, and this operator has no reason to trust it.
    #[error(
        "node {node} reports an earlier recovery, with the checkpoint {digest} that no committee signed; \
         if the members agreed on that recovery, give this node its digest with `epochal trust renew` and report again, \
         or else have the plan leave that report out"
    )]
    UnknownRecovery {
        /// The node.
        node: PublicKey,
        /// The digest of the recovery checkpoint, or of its parent if that is unsigned too.
        digest: Hash,
    },
    /// A signed checkpoint is in the reports, and the entries that lead to it are not.
    #[error(
        "epoch {0} was closed, but no survivor here has its last entries; gather the reports of that epoch's validators, \
         with --entries-from for one whose state is damaged; if none is left, {EXPORT}"
    )]
    UnreachableClose(Epoch),
    /// A certified block is in no report.
    #[error(
        "block {1} of epoch {0} is certified and is in no report; use the home of the survivor that is furthest on, or \
         gather more reports; a survivor without a state can report more of its log, with --entries-from; if no survivor \
         has it, {EXPORT}"
    )]
    MissingBlock(Epoch, Height),
    /// This node has committed a block that the highest QC in the reports does not extend.
    #[error(
        "this node has committed what the reports leave out; report again, and have the plan include that"
    )]
    Ahead,
    /// Less than a blocking set of a committee has stood down.
    #[error(
        "members with {witnessed} of the stake of epoch {epoch} have reported with their voting keys, and {needed} is \
         needed to rule out the loss of a saved transfer; gather more reports; if there are no more, {EXPORT}"
    )]
    TooFewWitnesses {
        /// The committee's epoch.
        epoch: Epoch,
        /// The stake of its witnesses.
        witnessed: u128,
        /// Its blocking set.
        needed: u128,
    },
    /// There are too few witnesses, and a report that might be one does not count.
    #[error(
        "there are too few witnesses, and nobody that the ledger knows has vouched for the report of member {0}; if that bank \
         made it, its operator runs `epochal disaster vouch`; if not, leave it out"
    )]
    Unvouched(MemberId),
    /// No report is from a sitting member.
    #[error("no sitting member has reported, so there is nobody to seat")]
    NoSeats,
    /// The plan's time would release unbonding stake early or shorten the trusting period, or is not after the last block's.
    #[error(
        "the plan is dated in the future, or before this node's report or the last block; check the clocks, and draft it again"
    )]
    WrongTime,
    /// The plan's checkpoint does not follow from its reports.
    #[error("the plan is WRONG: its reports give the checkpoint {0}; do not sign it")]
    Mismatch(Hash),
    /// Less than a quorum of a committee's operators has approved.
    #[error(
        "operators with {approved} of the stake of epoch {epoch} have signed this plan, and {needed} is needed"
    )]
    TooFewApprovals {
        /// The committee's epoch.
        epoch: Epoch,
        /// The stake of the operators whose approvals verify.
        approved: u128,
        /// Its quorum.
        needed: u128,
    },
    /// A checkpoint on this node's own disks is malformed.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// A page of this node's state is damaged.
    #[error(transparent)]
    Damage(#[from] Damage),
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}
