//! What a request can ask for, and who may ask.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::log_tree::RangeProof;
use crate::{
    AccountId, ApiEndpoint, ApprovalRule, BlsSignature, Caps, ClientId, CounterTransfer, Currency, Details,
    EncryptionKey, Endorsement, Epoch, Evidence, Exchange, Freeze, GovernorId, HoldId, ListedCredential,
    MemberId, Motion, PaymentId, Position, PublicKey, QueuedPayment, Reference, Signature, Stake, Transfer,
    UNTIL_DEADLINE, VotingKey, is_name, limits,
};

/// In whose name a request is signed.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Sender {
    /// A client service, by its registered key.
    Client(ClientId),
    /// A member, by its offline operator key.
    Operator(MemberId),
    /// A governor, by its key.
    Governor(GovernorId),
    /// A member's validator, by its node key. It uses no sequences: every request says 0.
    Node(MemberId),
    /// A member, by its recovery key. It has sequences of its own, so that a thief of the operator key cannot use
    /// them up.
    Recovery(MemberId),
}

/// What a request asks the ledger to do. Each operation is open to one kind of sender, except `Void` and
/// `CancelKeyChange`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Uses up a sequence and does nothing else. Any sender but a node may send it.
    Void,

    // From a client.
    /// Makes one or more transfers, in order.
    Transfers {
        /// Whether one refused transfer cancels the whole batch.
        all_or_nothing: bool,
        /// From 1 to [`limits::MAX_TRANSFERS`] transfers.
        transfers: Vec<Transfer>,
    },
    /// Opens an empty account that the sender owns.
    OpenAccount {
        /// The account's currency.
        currency: Currency,
    },

    // From an operator.
    /// Registers a new client of the member.
    RegisterClient {
        /// The key that will sign the client's requests.
        key: PublicKey,
    },
    /// Replaces a client's key, and restores the client if it was revoked.
    RotateClient {
        /// One of the member's clients.
        client: ClientId,
        /// Its new key.
        key: PublicKey,
    },
    /// Stops accepting a client's requests. Its accounts remain.
    RevokeClient {
        /// One of the member's clients.
        client: ClientId,
    },
    /// Asks to hold a seat with this stake from the next close: to join, or to raise or cut a stake.
    /// Whatever the bond lacks is taken from `account`, which one of the member's clients must own.
    SetStake {
        /// The stake to sit with.
        stake: Stake,
        /// The account from which the bond is topped up.
        account: AccountId,
    },
    /// Asks to give up the member's seat at the next close.
    Leave,
    /// Pays out the stake that has finished unbonding.
    Withdraw {
        /// The account to credit, which one of the member's clients must own.
        account: AccountId,
    },
    /// Changes where peers reach the member's validator. For a seated member it takes effect at the next
    /// close.
    SetAddress {
        /// The new `host:port`.
        address: String,
    },
    /// Replaces the member's operator key at once.
    RotateOperatorKey {
        /// The new key.
        key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Signing`](crate::KeyUse::Signing).
        proof: Signature,
    },
    /// Replaces the member's node key. For a seated member it takes effect at the next close.
    RotateNodeKey {
        /// The new key.
        key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Node`](crate::KeyUse::Node).
        proof: Signature,
    },
    /// Lets a node with this key connect to validators as an observer.
    AddObserver {
        /// The observer's node key.
        key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Observer`](crate::KeyUse::Observer).
        proof: Signature,
    },
    /// Withdraws an observer's permission to connect.
    RemoveObserver {
        /// The observer's node key.
        key: PublicKey,
    },

    // From a governor.
    /// Approves a motion. The approval that reaches the required number carries the motion out.
    Approve(Motion),

    // From a node.
    /// Answers the roll call of `epoch` with the key to use in the next.
    Answer {
        /// The epoch that is ending.
        epoch: Epoch,
        /// A fresh voting key.
        key: VotingKey,
        /// The proof of possession of that key, for this member and epoch.
        possession: BlsSignature,
        /// The newest protocol version that the node can run.
        newest_version: u32,
    },
    /// Says that the roll call of `epoch` has been open long enough.
    Close {
        /// The epoch to close.
        epoch: Epoch,
    },
    /// Says, as a member of the committee of `epoch`, that it holds every entry up to `through`. With 0 for that, it
    /// withdraws the member's claim.
    HoldHistory {
        /// The current epoch.
        epoch: Epoch,
        /// The last position that the node holds.
        through: Position,
        /// How many of the member's `HoldHistory` requests are on the log, so that none can be replayed.
        revision: u64,
    },
    /// Reports an equivocation. The guilty member forfeits its deposit, and loses its seat at the next close.
    Accuse(Box<Evidence>),

    // From a client.
    /// Creates money in an account. The sender must be the issuer of the account's currency.
    Issue {
        /// The account to credit, which may be anyone's.
        to: AccountId,
        /// The amount, in minor units.
        amount: u64,
        /// The sender's own identifier.
        reference: Reference,
    },
    /// Destroys money. Only its holder can, so that an issuer cannot take anyone's.
    Redeem {
        /// The account to debit, which the sender must own.
        from: AccountId,
        /// The amount, in minor units.
        amount: u64,
        /// The sender's own identifier.
        reference: Reference,
    },
    /// Sets money aside for a payee, who may then accept or reject it. The payer cannot take it back.
    Hold {
        /// The payment that accepting will make. Its amount must not be 0.
        transfer: Transfer,
        /// What the payee must pay in return, if anything.
        counter: Option<CounterTransfer>,
        /// For how long it lasts from its entry's time: 1 to [`limits::MAX_HOLD_SECONDS`]. Since protocol version 4 it may
        /// be [`UNTIL_DEADLINE`].
        seconds: u32,
    },
    /// Settles a hold. The sender must own the account that it pays.
    Accept {
        /// The hold.
        hold: HoldId,
        /// Both legs, if the hold has a counter-transfer, so that no one pays on terms that it did not sign.
        exchange: Option<Exchange>,
    },
    /// Gives a hold back to its payer. The sender must own the account that it would have paid.
    Reject {
        /// The hold.
        hold: HoldId,
    },
    /// Makes a transfer that names an earlier payment as the one it returns, in whole or in part.
    Return {
        /// The transfer back.
        transfer: Transfer,
        /// The earlier payment. Its payee must have [proved](Self::ProvePayment) it. Under protocol version 1 the ledger
        /// checks only that it is earlier.
        original: PaymentId,
    },
    /// Closes, for good, an account of the sender's that has no balance and no holds.
    CloseAccount {
        /// The account.
        account: AccountId,
    },

    // From an operator.
    /// Sets which payments of an account are stopped, and so also lifts a freeze.
    FreezeAccount {
        /// An account that one of the member's clients owns.
        account: AccountId,
        /// What is frozen from now on.
        freeze: Freeze,
    },

    // From a node.
    /// Says, as a member of the committee of `epoch`, that every public archive holds the log up to the last
    /// ordinary close, and that it has compared every entry that no quorum had vouched for before.
    VouchArchives {
        /// The current epoch.
        epoch: Epoch,
        /// How often the governors have added or dropped an archive, which says what archives are meant.
        revision: u64,
    },

    // From an operator.
    /// Names the member's recovery key. The first takes effect at once. Replacing one takes two requests with the
    /// same key, one before the recovery delay and one after it.
    SetRecoveryKey {
        /// The new recovery key.
        key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Signing`](crate::KeyUse::Signing).
        proof: Signature,
    },

    // From a recovery key.
    /// Replaces the member's operator key. It takes two requests with the same key, one before the recovery delay
    /// and one after it.
    RecoverOperatorKey {
        /// The new operator key.
        key: PublicKey,
        /// Its proof of possession, for [`KeyUse::Signing`](crate::KeyUse::Signing).
        proof: Signature,
    },

    // From an operator or a recovery key.
    /// Withdraws the sender's pending request to replace the member's other key.
    CancelKeyChange,

    // From a node.
    /// Asks for an early close that only renews the voting keys, because the node has lost its own.
    RequestRekey {
        /// The epoch to close.
        epoch: Epoch,
    },

    // From an operator, since protocol version 2.
    /// Replaces the member's API endpoints in the directory.
    SetEndpoints {
        /// All of them, which may be none.
        endpoints: Vec<ApiEndpoint>,
    },
    /// Replaces the accounts at which the member takes payments that are addressed to its BIC.
    SetSettlementAccounts {
        /// Accounts of the member's clients, at most one for each currency.
        accounts: Vec<AccountId>,
    },
    /// Names the key to which details for the member are sealed. Senders may still use the one before, until the
    /// next such request. Naming the present key again ends that at once.
    SetEncryptionKey {
        /// The new key.
        key: EncryptionKey,
    },
    /// Lists a credential of the member's, in place of any of its credentials with the same key.
    SetCredential {
        /// The credential.
        credential: ListedCredential,
    },
    /// Takes one of the member's credentials off the ledger.
    RevokeCredential {
        /// The credential's public key.
        key: PublicKey,
    },

    // From a client, since protocol version 2.
    /// Another operation, with a reason code or sealed details. A [`Request`](crate::Request) gives the two apart.
    Detailed {
        /// What it adds.
        details: Box<Details>,
        /// A lone transfer, a step of a hold, a return, a message or a queued payment.
        #[borsh(deserialize_with = "read_bare")]
        operation: Box<Operation>,
    },
    /// Moves no money, and appears in the feeds of both accounts' owners. It is there to carry details, as for a
    /// recall, so neither a freeze nor a closed account stops it.
    Message {
        /// An account of the sender's.
        from: AccountId,
        /// An account of the addressee's, in any currency.
        to: AccountId,
        /// The sender's own identifier, such as the reference of the payment that it concerns.
        reference: Reference,
    },
    /// Shows the ledger a payment that the sender received, so that it can be [returned](Self::Return). It moves no
    /// money, and repeating it does no harm.
    ProvePayment {
        /// The payment's index in its entry.
        index: u32,
        /// The encoded [`Entry`](crate::Entry).
        #[serde(with = "hex")]
        entry: Vec<u8>,
        /// That entry's proof in the log tree, under any ledger head.
        proof: RangeProof,
    },
    /// Lets another client of the same member pay from an account, changes its caps, or ends that. The account's owner
    /// may send it, and so may the member's operator. From protocol version 5, the operator may name the owner itself, to
    /// cap what that pays.
    SetAllowance {
        /// The shared account.
        account: AccountId,
        /// The client that may pay from it.
        client: ClientId,
        /// How much it may pay, or `None` to revoke the allowance.
        caps: Option<Caps>,
    },

    // From an operator, since protocol version 2.
    /// Names the client that may *sweep*: pay from any of the member's accounts into its own.
    SetTreasury {
        /// One of the member's clients, or none.
        client: Option<ClientId>,
    },
    /// Makes an account's larger payments need a second client's approval, and voids all approvals so far.
    RequireApproval {
        /// An account that one of the member's clients owns.
        account: AccountId,
        /// The rule from now on, or `None` to lift it.
        rule: Option<ApprovalRule>,
    },

    // From a client, since protocol version 2.
    /// Approves one payment beforehand, as its account's approver.
    ApprovePayment {
        /// The client that is to make the payment.
        spender: ClientId,
        /// The payment, with its reference. A redemption pays [`AccountId::REDEEMED`].
        transfer: Transfer,
        /// For how long the approval stands. With 0 it is withdrawn.
        seconds: u32,
    },
    /// Leaves a payment for anyone to settle, together with others. It reserves nothing, and is named by its position.
    Queue {
        /// The payment.
        transfer: Transfer,
        /// For how long it may be settled: 1 to [`limits::MAX_HOLD_SECONDS`].
        seconds: u32,
        /// If it is one leg of a deal, the other legs: fewer than [`limits::MAX_NETTED`]. It settles only with just those.
        others: Vec<Transfer>,
    },
    /// Takes a payment out of the queue. Its sender may, and so may the owner of the account that it debits.
    Unqueue {
        /// The position at which it was queued.
        position: Position,
    },
    /// Makes queued payments all at once, if each payer's balance covers what it pays less what it receives.
    SettleNet {
        /// From 1 to [`limits::MAX_NETTED`] payments.
        payments: Vec<QueuedPayment>,
    },
    /// Voids every unused sequence below its own, which must be a multiple of [`limits::FENCE_STEP`].
    Fence,

    // From a node, since protocol version 4.
    /// An [`Answer`](Self::Answer) with its cosigner's endorsement. A [`Request`](crate::Request) gives the two apart.
    CosignedAnswer {
        /// The epoch that is ending.
        epoch: Epoch,
        /// A fresh voting key.
        key: VotingKey,
        /// The proof of possession of that key, for this member and epoch.
        possession: BlsSignature,
        /// The newest protocol version that the node can run.
        newest_version: u32,
        /// The endorsement of that key, for this member and epoch.
        endorsement: Box<Endorsement>,
    },

    // From an operator, since protocol version 4.
    /// Says whose endorsement the answers of one of the member's nodes need. It replaces any cosigner that this node had.
    NameCosigner {
        /// The node key of the member's validator, of the node that is to replace it, or of a standby.
        node_key: PublicKey,
        /// The cosigner's own key.
        cosigner: PublicKey,
    },

    // From an operator, since protocol version 5.
    /// Replaces the accounts of an indirect participant that the member sponsors.
    SetParticipantAccounts {
        /// The participant's BIC.
        bic: String,
        /// Accounts of the member's clients that are listed under no other BIC, at most one for each currency.
        accounts: Vec<AccountId>,
    },

    // From an operator, or a client that owns one of the bank's listed accounts, since protocol version 5.
    /// Signs a bank off, so that other banks can place no hold for it, or signs it on again.
    SetSignedOff {
        /// The BIC of an indirect participant that the member sponsors, or else it is the member itself with all of those.
        participant: Option<String>,
        /// Whether it is signed off from now on.
        signed_off: bool,
    },
}

/// The number of [`Operation::Detailed`].
const DETAILED: u8 = 37;

/// Refuses details within details before it reads them, since a deep nest would overflow the stack.
fn read_bare<R: Read>(reader: &mut R) -> io::Result<Box<Operation>> {
    match u8::deserialize_reader(reader)? {
        DETAILED => Err(io::Error::other("details cannot have details")),
        variant => borsh::de::EnumExt::deserialize_variant(reader, variant).map(Box::new),
    }
}

impl Operation {
    /// The same with these details.
    pub fn with(self, details: Details) -> Self {
        Self::Detailed { details: Box::new(details), operation: Box::new(self) }
    }

    /// The same with this endorsement, if it is an answer.
    pub fn endorsed(self, endorsement: Option<Endorsement>) -> Self {
        match (self, endorsement.map(Box::new)) {
            (Self::Answer { epoch, key, possession, newest_version }, Some(endorsement)) => {
                Self::CosignedAnswer { epoch, key, possession, newest_version, endorsement }
            }
            (other, _) => other,
        }
    }

    /// The same without any details.
    pub fn bare(&self) -> &Self {
        match self {
            Self::Detailed { operation, .. } => operation,
            bare => bare,
        }
    }

    /// Whether it places a hold that lasts [until its request's deadline](UNTIL_DEADLINE).
    pub fn lasts_until_deadline(&self) -> bool {
        matches!(self.bare(), Self::Hold { seconds: UNTIL_DEADLINE, .. })
    }

    /// Whether it is between two accounts, to whose banks details can be sealed.
    fn takes_details(&self) -> bool {
        use Operation::*;
        match self {
            Transfers { transfers, .. } => transfers.len() == 1,
            Hold { .. } | Accept { .. } | Reject { .. } | Return { .. } | Message { .. } | Queue { .. } => {
                true
            }
            _ => false,
        }
    }

    /// The first protocol version that has this operation.
    pub fn version(&self) -> u8 {
        use Operation::*;
        match self {
            _ if self.lasts_until_deadline() => 4,
            SetEndpoints { .. }
            | SetSettlementAccounts { .. }
            | SetEncryptionKey { .. }
            | SetCredential { .. }
            | RevokeCredential { .. }
            | Detailed { .. }
            | Message { .. }
            | ProvePayment { .. }
            | SetAllowance { .. }
            | SetTreasury { .. }
            | RequireApproval { .. }
            | ApprovePayment { .. }
            | Queue { .. }
            | Unqueue { .. }
            | SettleNet { .. }
            | Fence
            | Approve(Motion::SetBic { .. } | Motion::SetOverseer { .. } | Motion::SetSpareStake { .. }) => 2,
            CosignedAnswer { .. } | NameCosigner { .. } => crate::ENDORSED_FROM_VERSION as u8,
            Approve(Motion::SetTerm { .. }) => crate::STAYS_FROM_VERSION as u8,
            SetParticipantAccounts { .. }
            | SetSignedOff { .. }
            | Approve(
                Motion::SetCutoff(_)
                | Motion::SetTimeLimit { .. }
                | Motion::SetLargestAmount { .. }
                | Motion::AddParticipant { .. }
                | Motion::DropParticipant { .. }
                | Motion::AdmitWithoutNode { .. },
            ) => crate::SCHEME_FROM_VERSION as u8,
            _ => 1,
        }
    }

    /// Why this operation is malformed whatever the ledger's state, or `None` if it is well formed.
    pub(crate) fn flaw(&self, sender: Sender) -> Option<&'static str> {
        use Operation::*;
        let allowed = match self {
            Void => !matches!(sender, Sender::Node(_)),
            Transfers { .. }
            | OpenAccount { .. }
            | Issue { .. }
            | Redeem { .. }
            | Hold { .. }
            | Accept { .. }
            | Reject { .. }
            | Return { .. }
            | Detailed { .. }
            | Message { .. }
            | ProvePayment { .. }
            | ApprovePayment { .. }
            | Queue { .. }
            | Unqueue { .. }
            | SettleNet { .. }
            | Fence
            | CloseAccount { .. } => matches!(sender, Sender::Client(_)),
            Approve(_) => matches!(sender, Sender::Governor(_)),
            Answer { .. }
            | CosignedAnswer { .. }
            | Close { .. }
            | HoldHistory { .. }
            | Accuse(_)
            | VouchArchives { .. }
            | RequestRekey { .. } => {
                matches!(sender, Sender::Node(_))
            }
            RecoverOperatorKey { .. } => matches!(sender, Sender::Recovery(_)),
            SetAllowance { .. } | SetSignedOff { .. } => {
                matches!(sender, Sender::Client(_) | Sender::Operator(_))
            }
            CancelKeyChange => matches!(sender, Sender::Operator(_) | Sender::Recovery(_)),
            _ => matches!(sender, Sender::Operator(_)),
        };
        match self {
            _ if !allowed => Some("this kind of sender may not ask for this operation"),
            Detailed { operation, .. } if !operation.takes_details() => {
                Some("details go with one payment or message, and not with a batch or any other operation")
            }
            Detailed { details, operation } => details.flaw().or(operation.flaw(sender)),
            Transfers { transfers, .. } if !(1..=limits::MAX_TRANSFERS).contains(&transfers.len()) => {
                Some("a request holds from 1 to 1024 transfers")
            }
            Hold { transfer: Transfer { amount: 0, .. }, .. } => Some("a hold is for more than 0"),
            Hold { seconds, .. } if *seconds > limits::MAX_HOLD_SECONDS => {
                Some("a hold lasts from 1 second to 7 days")
            }
            Queue { seconds, .. } if !(1..=limits::MAX_HOLD_SECONDS).contains(seconds) => {
                Some("a payment is queued for 1 second to 7 days")
            }
            Queue { others, .. } if others.len() >= limits::MAX_NETTED => Some("a deal has at most 512 legs"),
            SettleNet { payments } if !(1..=limits::MAX_NETTED).contains(&payments.len()) => {
                Some("a set holds from 1 to 512 payments")
            }
            Approve(Motion::SetCurrency { decimals, .. }) if *decimals > limits::MAX_DECIMALS => {
                Some("a currency has at most 18 decimals")
            }
            SetAddress { address } | Approve(Motion::Admit { address, .. }) if !is_address(address) => {
                Some("an address is host:port, in at most 96 bytes")
            }
            Approve(
                Motion::Admit { name, .. }
                | Motion::AdmitWithoutNode { name, .. }
                | Motion::AddParticipant { name, .. },
            ) if !is_name(name) => Some("a name is 1 to 64 printable bytes"),
            _ => None,
        }
    }
}

/// Whether `text` can stand in a seat as `host:port`.
pub fn is_address(text: &str) -> bool {
    // `parse` alone would allow a sign.
    let is_port = |port: &str| !port.starts_with('+') && port.parse::<u16>().is_ok();
    text.len() <= limits::MAX_ADDRESS_BYTES
        && text.bytes().all(|byte| byte.is_ascii_graphic())
        && text.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && is_port(port))
}

impl std::fmt::Display for Sender {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Client(id) => write!(f, "client:{id}"),
            Self::Operator(id) => write!(f, "operator:{id}"),
            Self::Governor(id) => write!(f, "governor:{id}"),
            Self::Node(id) => write!(f, "node:{id}"),
            Self::Recovery(id) => write!(f, "recovery:{id}"),
        }
    }
}

impl std::str::FromStr for Sender {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (kind, number) = text.split_once(':').unwrap_or(("client", text));
        match (kind, number.parse()) {
            ("client", Ok(id)) => Ok(Self::Client(ClientId(id))),
            ("operator", Ok(id)) => Ok(Self::Operator(MemberId(id))),
            ("governor", Ok(id)) => Ok(Self::Governor(GovernorId(id))),
            ("node", Ok(id)) => Ok(Self::Node(MemberId(id))),
            ("recovery", Ok(id)) => Ok(Self::Recovery(MemberId(id))),
            _ => {
                Err(format!("`{text}` is not a sender; write client:7, operator:2, recovery:2 or governor:0"))
            }
        }
    }
}
