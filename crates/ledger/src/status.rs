//! What the ledger reports about senders, members, motions and the roll call.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    Date, Epoch, Freeze, GovernorId, KeyRole, MemberId, Motion, Position, PublicKey, Quota, Stake, Time,
};
use serde::{Deserialize, Serialize};

use crate::Rules;

/// A node that may connect to validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The key with which it authenticates its connections.
    pub node_key: PublicKey,
    /// The member that runs it.
    pub member: MemberId,
    /// Where to reach it, if it has a seat or asks for one.
    pub address: Option<String>,
    /// Whether it is an observer, which may follow the log but cannot act for the member.
    pub observer: bool,
    /// The most stake that the member has, or has asked for.
    pub stake: Stake,
}

/// An open roll call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// The epoch that it will close.
    pub epoch: Epoch,
    /// Every sitting member, and every newcomer that had asked for a seat when it opened.
    pub called: BTreeSet<MemberId>,
    /// The members with an answer on the log, even one that was refused.
    pub answered: BTreeSet<MemberId>,
    /// The seated members that are willing to close the epoch without the missing answers.
    pub said_close: BTreeSet<MemberId>,
    /// Whether a validator asked for it, so that it only renews the voting keys.
    pub rekeys_only: bool,
}

/// What the governors have decided and are deciding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Governance {
    /// The rules that are in force.
    pub rules: Rules,
    /// The rules from the next ordinary close, if a motion has changed them.
    pub next_rules: Option<Rules>,
    /// When the next roll call opens, unless the governors or a validator ask for one sooner.
    pub next_roll_call: Time,
    /// The keys of governors 0 and up.
    pub governors: Vec<PublicKey>,
    /// The motions that have some approvals and need more, oldest first.
    pub motions: Vec<OpenMotion>,
    /// How long a leader stays while nobody objects. It is zero before protocol version 4.
    #[serde(default)]
    pub term_seconds: u32,
    /// The date of the present business day.
    #[serde(default)]
    pub business_date: Option<Date>,
    /// When that day ends.
    #[serde(default)]
    pub day_ends: Option<Time>,
}

/// A motion that has some approvals, and that more could carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMotion {
    /// The position of its first approval. The entry there proves what the motion is.
    pub number: Position,
    /// The motion.
    pub motion: Motion,
    /// The motion in words.
    pub summary: String,
    /// The governors whose approvals still count.
    pub approved_by: Vec<GovernorId>,
    /// How many approvals carry it.
    pub needed: u32,
    /// When the first of those approvals stops counting.
    pub expires: Time,
}

/// A request by one of a member's two offline keys to replace the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeyChange {
    /// The key that it replaces.
    pub replaces: KeyRole,
    /// The new key.
    pub key: PublicKey,
    /// From when a second request can complete it.
    pub due: Time,
    /// Whether the governors have decided that it goes ahead even if the other key disputes it.
    pub upheld: bool,
}

/// A member, as the committed state records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Its number.
    pub id: MemberId,
    /// The name under which it was admitted.
    pub name: String,
    /// The key that signs its administrative requests.
    pub operator_key: PublicKey,
    /// The key that can replace the operator key, if it has named one.
    pub recovery_key: Option<PublicKey>,
    /// The pending requests of those two keys to replace each other. Two are a dispute.
    pub key_changes: Vec<KeyChange>,
    /// The key with which its validator connects to peers.
    pub node_key: PublicKey,
    /// Where its validator listens for peers.
    pub address: String,
    /// A new node key. It takes effect at the close of the first roll call that a node answers with it.
    pub next_node_key: Option<PublicKey>,
    /// A new address, which takes effect with the new node key if there is one, or else at the next close.
    pub next_address: Option<String>,
    /// The node keys of its observers.
    pub observers: Vec<PublicKey>,
    /// The weight of its seat, if it has one.
    pub stake: Option<Stake>,
    /// The most stake that it may ask for. It is zero once the governors have removed the member.
    pub ceiling: Stake,
    /// How much it may add to the state.
    pub quota: Quota,
    /// How much of that it has used.
    pub usage: Usage,
    /// The newest protocol version that it can run, by its latest answer to a roll call.
    pub newest_version: Option<u32>,
    /// The deposit that backs its seat and whatever it has asked for.
    pub bond: u64,
    /// Stake that it can withdraw once the unbonding period ends.
    pub unbonding: Vec<Unbonding>,
    /// The latest change that it asked for and has not yet got.
    pub asked: Option<Change>,
    /// Why that change has not taken effect.
    pub waits_for: Option<Wait>,
    /// Whether a roll call has already frozen a join or a rise of its, and it still asks for one. Asking for another stake
    /// resets `waits_for`, but not this.
    pub awaited: bool,
    /// Whether stake of its that was awaited is withdrawn, and still holds up joins and rises while any other is missing.
    pub withdrew: bool,
    /// How many roll calls in a row it has missed.
    pub absences: u32,
    /// Whether the governors have decided to take its seat, unless it answers first.
    pub being_removed: bool,
    /// Whether their removal has taken effect, and they have not set it a ceiling since.
    pub removed: bool,
    /// Whether it was convicted of equivocation. It has forfeited its deposit, and can never sit again.
    pub evicted: bool,
    /// Whether evidence against a retired voting key has frozen its deposit, until the governors evict or acquit it.
    pub accused: bool,
    /// Which payments of its clients the governors have stopped.
    pub frozen: Freeze,
    /// The close that ended its seat.
    pub left_at: Option<(Epoch, Position)>,
    /// Whether it has left, and a quorum of a later committee holds the history that it held.
    pub safe_to_switch_off: bool,
}

/// What a member has used of its [`Quota`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Usage {
    /// The clients that it has registered, revoked ones included.
    pub clients: u64,
    /// The accounts that its clients have opened.
    pub accounts: u64,
    /// How many of its clients hold a ring for their sequence window now.
    pub windows: u64,
    /// The holds that its clients have open as payers.
    pub holds: u64,
}

/// A change to a member's seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Take a seat with this stake.
    Join(Stake),
    /// Change the seat's stake to this.
    Restake(Stake),
    /// Give up the seat.
    Leave,
}

impl std::fmt::Display for Change {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Join(stake) => write!(f, "join with stake {stake}"),
            Self::Restake(stake) => write!(f, "change stake to {stake}"),
            Self::Leave => f.write_str("leave"),
        }
    }
}

/// What a change waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// No epoch has closed since the change was asked for.
    Close,
    /// The member did not answer the roll call.
    OwnAnswer,
    /// It would have left over a tenth of the stake with members that did not answer or, if it is overdue, no
    /// quorum that answered.
    AbsentMembers,
    /// A join or a rise went unanswered, and may have been meant to replace this stake, or to outweigh it.
    AbsentNewcomers,
    /// It would have emptied the committee.
    Successor,
}

impl std::fmt::Display for Wait {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Close => "the close of an epoch",
            Self::OwnAnswer => "its validator to answer a roll call",
            Self::AbsentMembers => "absent members to answer a roll call, or to be removed",
            Self::AbsentNewcomers => {
                "an absent member that asked to join or rise to answer, or to be cancelled"
            }
            Self::Successor => "another member to take a seat",
        })
    }
}

/// Stake that backs no seat any more, but can still be forfeited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Unbonding {
    /// The amount, in minor units of the stake currency.
    pub amount: u64,
    /// When it can be withdrawn.
    pub until: Time,
}

/// A range of the log that a departed member must keep, because less than a quorum has vouched for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeastHeld {
    /// Its first position.
    pub from: Position,
    /// Its last position.
    pub through: Position,
    /// The seated stake that has vouched for it.
    pub stake: u128,
}
