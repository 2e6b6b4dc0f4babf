//! What the governors can decide, and how a motion reads in words.

use std::fmt::{self, Display, Formatter};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ClientId, Currency, CutoffChange, Freeze, GovernorId, MemberId, Overseer, Position, PublicKey, Signature,
    Stake,
};

/// What the governors can decide.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Motion {
    /// Admits a new member, which may then register clients and ask for a seat.
    Admit {
        /// The member's name.
        name: String,
        /// The key that will sign its administrative requests.
        operator_key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Signing`](crate::KeyUse::Signing).
        operator_proof: Signature,
        /// The key with which its validator will connect to peers.
        node_key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Applicant`](crate::KeyUse::Applicant).
        node_proof: Signature,
        /// Where its validator listens, as `host:port`.
        address: String,
        /// The most stake that it may ask for. By default, the smallest stake in genesis.
        ceiling: Option<Stake>,
    },
    /// Takes the seat of a member that has missed several roll calls in a row, and sets its ceiling to zero. A member
    /// without a seat is removed at once.
    Remove {
        /// The member.
        member: MemberId,
    },
    /// Opens a roll call now or, if one is open, as soon as the next epoch begins.
    EarlyClose {
        /// Any number that distinguishes this motion from earlier ones, since each is carried out only once.
        call: u64,
    },
    /// Gives a governor a new key, and voids the approvals that it has open.
    ReplaceGovernor {
        /// The governor whose key is replaced.
        governor: GovernorId,
        /// The new key.
        key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Signing`](crate::KeyUse::Signing).
        proof: Signature,
    },
    /// Sets the most stake that a member may ask for. This also readmits a member that was removed. It cannot
    /// go below the stake that the member has, or has already asked for.
    SetCeiling {
        /// The member concerned.
        member: MemberId,
        /// Its new ceiling.
        ceiling: Stake,
    },
    /// Sets how much a member may add to the state. Lowering it takes nothing away, and only stops growth.
    SetQuota {
        /// The member concerned.
        member: MemberId,
        /// Its new quota.
        quota: Quota,
    },
    /// Consents to protocol versions up to this one. The version moves at a close, once a quorum of the next
    /// committee can run it. Until then a lower number withdraws the consent.
    AllowVersion {
        /// The newest version that may be adopted.
        version: u32,
    },
    /// Registers a currency, or changes the issuer of one.
    SetCurrency {
        /// Its code.
        currency: Currency,
        /// Its decimals, at most [`MAX_DECIMALS`](crate::limits::MAX_DECIMALS). For a known currency they must be the same as before.
        decimals: u8,
        /// The client that may issue it. Without one, it can be neither issued nor redeemed.
        issuer: Option<ClientId>,
    },
    /// Sets which payments of all a member's accounts are stopped. The member cannot lift it. It leaves the
    /// member's seat, its votes and its operator's requests alone.
    FreezeMember {
        /// The member concerned.
        member: MemberId,
        /// What is frozen from now on.
        freeze: Freeze,
    },
    /// Changes some of the network's rules, from the next ordinary close.
    SetRules(RuleChange),
    /// Decides a dispute between a member's operator key and its recovery key. It only lets a change go ahead that
    /// one of those keys has asked for, so the governors alone can replace neither.
    UpholdKeyChange {
        /// The member concerned.
        member: MemberId,
        /// Which of its keys the change replaces.
        replaces: KeyRole,
        /// The new key that the change names.
        key: PublicKey,
    },
    /// Names a public archive. The archived position moves on only when every named archive holds the log that far.
    AddArchive {
        /// Where it is, exactly as the nodes' settings write it.
        location: String,
    },
    /// Stops relying on a public archive.
    DropArchive {
        /// Where it is, as it was added.
        location: String,
    },
    /// Accepts that a range of the log is lost, so that members may vouch for the history without it.
    WaiveHistory {
        /// Its first position.
        first: Position,
        /// Its last position.
        last: Position,
    },
    /// Cancels any request of a member to join or to raise its stake, so that leaves no longer wait for it. Until a motion
    /// sets its ceiling again, that is the stake with which it sits.
    CancelJoin {
        /// The member that asked.
        member: MemberId,
    },
    /// Evicts a member that is accused on evidence against a retired key, as if that key still sat.
    Evict {
        /// The accused member.
        member: MemberId,
    },
    /// Frees the deposit of such a member. No key of its that has retired by then is evidence against it again.
    Acquit {
        /// The accused member.
        member: MemberId,
    },
    /// Accepts that a checkpoint is lost, and with it the link to all before it. No entry is waived.
    WaiveCheckpoints {
        /// The position of the oldest checkpoint that members must still hold.
        before: Position,
    },
    /// Gives a member its BIC in the directory. A member that chose its own could take another bank's payments.
    SetBic {
        /// The member concerned.
        member: MemberId,
        /// Its BIC, in [the long form](crate::is_bic), or none.
        bic: Option<String>,
    },
    /// Names the overseer, replaces its keys, or ends its oversight. What was sealed before stays as it was.
    SetOverseer {
        /// The overseer from now on.
        overseer: Option<Overseer>,
    },
    /// Declares that members which might fail together would stay under a third even without this much honest stake.
    /// Newcomers that miss a roll call then hold up no other change, unless together they would have brought more.
    SetSpareStake {
        /// At most a tenth of the seated stake.
        stake: Stake,
    },
    /// Sets how long a leader stays while nobody objects. It chooses the order of requests for that long.
    SetTerm {
        /// At most [`MAX_TERM_SECONDS`](crate::limits::MAX_TERM_SECONDS). With zero, leaders change several times a second.
        seconds: u32,
    },
    /// Sets when business days end, from one date until that of any later change.
    SetCutoff(CutoffChange),
    /// Sets the longest that a hold between two banks lasts, from now on. One that asks for longer gets this long.
    SetTimeLimit {
        /// From 1 to [`MAX_HOLD_SECONDS`](crate::limits::MAX_HOLD_SECONDS), or no limit.
        seconds: Option<u32>,
    },
    /// Sets the [largest amount](crate::LargestAmount) of a payment between two banks.
    SetLargestAmount {
        /// A registered currency.
        currency: Currency,
        /// In minor units, or no limit.
        amount: Option<u64>,
        /// Whether it binds only holds.
        holds_only: bool,
    },
    /// Lets a member list accounts under the BIC of an [indirect participant](crate::Participant).
    AddParticipant {
        /// The member.
        sponsor: MemberId,
        /// The participant's BIC, in [the long form](crate::is_bic).
        bic: String,
        /// Its name.
        name: String,
    },
    /// Takes an indirect participant out of the directory. Its accounts stay with its sponsor.
    DropParticipant {
        /// Its BIC.
        bic: String,
    },
    /// Admits a member that runs no node. Its ceiling is zero.
    AdmitWithoutNode {
        /// The member's name.
        name: String,
        /// The key that will sign its administrative requests.
        operator_key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Signing`](crate::KeyUse::Signing).
        operator_proof: Signature,
    },
}

/// The first protocol version in which a leader stays until somebody objects.
pub const STAYS_FROM_VERSION: u32 = 4;
/// How long it stays, unless genesis or the governors have said otherwise.
pub const DEFAULT_TERM_SECONDS: u32 = 60;

/// One of the two offline keys of a member. Each can replace the other, after a delay.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum KeyRole {
    /// The key that signs the member's administrative requests.
    Operator,
    /// The key that is kept in case the operator key is lost or stolen.
    Recovery,
}

impl KeyRole {
    /// The member's other key.
    pub fn other(self) -> Self {
        match self {
            Self::Operator => Self::Recovery,
            Self::Recovery => Self::Operator,
        }
    }
}

/// New values for some of the network's rules. A rule that is `None` stays as it is.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RuleChange {
    /// The length of an epoch. It may be at most half the trusting period.
    pub epoch_seconds: Option<u64>,
    /// The trusting period. It may only grow, and must stay below the unbonding period.
    pub trusting_seconds: Option<u64>,
    /// The unbonding period. It may only grow.
    pub unbonding_seconds: Option<u64>,
    /// The smallest stake that a member may ask for.
    pub min_stake: Option<Stake>,
    /// The quota of every member that no motion has given one of its own.
    pub quota: Option<Quota>,
}

/// How much one member may add to the state, beyond what genesis gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Quota {
    /// Clients that it may register, at 64 bytes each.
    pub clients: u64,
    /// Accounts that its clients may open, at 32 bytes each.
    pub accounts: u64,
    /// How many of its clients may at once be 64 or more sequences ahead of their floors, at 64 KiB each.
    pub windows: u64,
    /// How many holds its clients may have open at once as payers, at 160 bytes each. One payee's bank gets half at most.
    pub holds: u64,
}

impl Quota {
    /// The quota of holds that a new network is given. Half of it is ten seconds of 200,000 payments a second.
    pub const HOLDS_OF_NEW_NETWORKS: u64 = 4_000_000;
}

/// What a genesis file means by leaving a number out, so it never changes.
impl Default for Quota {
    fn default() -> Self {
        Self { clients: 100_000, accounts: 2_000_000_000, windows: 4_096, holds: 100_000 }
    }
}

/// A noun phrase that states every field but the proofs, so that a governor who reads it knows all that it approves.
impl Display for Motion {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Admit { name, address, operator_key, node_key, ceiling, .. } => {
                let ceiling =
                    ceiling.map_or("the default ceiling".into(), |stake| format!("ceiling {stake}"));
                write!(f, "admitting {name:?} at {address} with {ceiling}, ")?;
                write!(f, "operator key {operator_key}, node key {node_key}")
            }
            Self::Remove { member } => write!(f, "removing member {member}"),
            Self::EarlyClose { call } => write!(f, "early close {call}"),
            Self::ReplaceGovernor { governor, key, .. } => {
                write!(f, "giving governor {governor} the key {key}")
            }
            Self::SetCeiling { member, ceiling } => {
                write!(f, "a ceiling of {ceiling} on the stake of member {member}")
            }
            Self::SetQuota { member, quota } => write!(f, "a quota for member {member} of {quota}"),
            Self::AllowVersion { version } => write!(f, "protocol versions up to {version}"),
            Self::SetCurrency { currency, decimals, issuer } => {
                let issuer = issuer.map_or("no one".into(), |client| format!("client {client}"));
                write!(f, "the currency {currency}, with {decimals} decimals, issued by {issuer}")
            }
            Self::FreezeMember { member, freeze } => write!(f, "leaving member {member} {freeze}"),
            Self::SetRules(change) => write!(f, "new rules from the next ordinary close: {change}"),
            Self::UpholdKeyChange { member, replaces, key } => {
                write!(f, "upholding the change of the {replaces} key of member {member} to {key}")
            }
            Self::AddArchive { location } => write!(f, "relying on the public archive {location:?}"),
            Self::DropArchive { location } => {
                write!(f, "no longer relying on the public archive {location:?}")
            }
            Self::WaiveHistory { first, last } => {
                write!(f, "accepting the LOSS of the entries at positions {first} to {last}")
            }
            Self::WaiveCheckpoints { before } => {
                write!(f, "accepting the LOSS of the checkpoints before position {before}")
            }
            Self::CancelJoin { member } => write!(f, "cancelling the join or rise of member {member}"),
            Self::Evict { member } => write!(f, "evicting member {member}, which forfeits its deposit"),
            Self::Acquit { member } => write!(f, "acquitting member {member}"),
            Self::SetBic { member, bic: Some(bic) } => write!(f, "giving member {member} the BIC {bic:?}"),
            Self::SetBic { member, bic: None } => write!(f, "leaving member {member} with no BIC"),
            Self::SetOverseer { overseer: Some(Overseer { name, credentials, encryption_key }) } => {
                write!(
                    f,
                    "letting the overseer {name:?} READ all later details, with the key {encryption_key}"
                )?;
                credentials.iter().try_for_each(|key| write!(f, ", credential {key}"))
            }
            Self::SetOverseer { overseer: None } => f.write_str("having no overseer"),
            Self::SetSpareStake { stake } => {
                write!(f, "changing seats although up to {stake} of new stake is missing")
            }
            Self::SetTerm { seconds } => {
                write!(f, "a term of {seconds} s for a leader that nobody objects to")
            }
            Self::SetCutoff(CutoffChange { from, cutoff }) => {
                write!(f, "ending each business day from {from} at {cutoff}")
            }
            Self::SetTimeLimit { seconds: Some(seconds) } => {
                write!(f, "a time limit of {seconds} s for holds between banks")
            }
            Self::SetTimeLimit { seconds: None } => f.write_str("no time limit for holds between banks"),
            Self::SetLargestAmount { currency, amount: Some(amount), holds_only } => {
                let what = if *holds_only { "hold" } else { "payment" };
                write!(f, "at most {amount} minor units of {currency} in one {what} between banks")
            }
            Self::SetLargestAmount { currency, amount: None, .. } => {
                write!(f, "no largest amount in {currency}")
            }
            Self::AddParticipant { sponsor, bic, name } => {
                write!(f, "reaching {name:?} under the BIC {bic:?} through member {sponsor}")
            }
            Self::DropParticipant { bic } => write!(f, "dropping the indirect participant {bic:?}"),
            Self::AdmitWithoutNode { name, operator_key, .. } => {
                write!(f, "admitting {name:?} with no node, operator key {operator_key}")
            }
        }
    }
}

impl Display for RuleChange {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { epoch_seconds, trusting_seconds, unbonding_seconds, min_stake, quota } = self;
        let changes = [
            epoch_seconds.map(|seconds| format!("epochs of {seconds} s")),
            trusting_seconds.map(|seconds| format!("a trusting period of {seconds} s")),
            unbonding_seconds.map(|seconds| format!("an unbonding period of {seconds} s")),
            min_stake.map(|stake| format!("a minimum stake of {stake}")),
            quota.map(|quota| format!("a default quota of {quota}")),
        ];
        f.write_str(&Vec::from_iter(changes.into_iter().flatten()).join("; "))
    }
}

impl Display for Quota {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { clients, accounts, windows, holds } = self;
        write!(f, "{clients} clients, {accounts} accounts, {windows} windows and {holds} holds")
    }
}

impl Display for KeyRole {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Operator => "operator",
            Self::Recovery => "recovery",
        })
    }
}
