//! The entries of the log, and the outcomes that they record.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Epoch, Fenced, Hash, Hold, HoldId, Position, Request, RequestId, Seat, Sequence, Time};

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Entry {
    /// Its place in the log, from 1.
    pub position: Position,
    /// The epoch in which it was made.
    pub epoch: Epoch,
    /// Its block's time. Block times strictly increase, so entries share a time only if they share a block.
    pub time: Time,
    /// What it records.
    pub content: Content,
}

/// What an entry records: a request, or a step that the ledger took by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    /// A request that was executed.
    Request {
        /// The request, as it was signed.
        request: Request,
        /// Its result.
        outcome: Outcome,
    },
    /// The roll call opens, and the changes asked for so far are frozen.
    RollCall,
    /// The epoch's last entry.
    Close {
        /// The next committee.
        next: Vec<Seat>,
        /// The protocol version that the next epoch runs.
        next_version: u32,
    },
    /// A hold's time ran out, and its money went back to the payer. [`Self::expired`] finds both forms of this entry.
    Expired(Box<Hold>),
    /// A business day ends. Every earlier entry has a time before the cut-off, and no later one has.
    DayEnd {
        /// The moment at which the day ended.
        cutoff: Time,
    },
    /// The members have recovered from the loss of a quorum. The next entry closes the epoch, with no roll call.
    DisasterRecovery,
    /// The form of [`Self::Expired`] from protocol version 2 on. The entry has no signature, so without these bytes its
    /// hash would confirm a guess of the hold. They mean nothing, and JSON leaves them out.
    #[serde(rename = "expired", serialize_with = "without_salt")]
    SaltedExpired(Box<Hold>, [u8; 16]),
}

fn without_salt<S: serde::Serializer>(hold: &Hold, _: &[u8; 16], to: S) -> Result<S::Ok, S::Error> {
    Serialize::serialize(hold, to)
}

impl Content {
    /// The hold whose time ran out, if that is what it records.
    pub fn expired(&self) -> Option<&Hold> {
        match self {
            Self::Expired(hold) | Self::SaltedExpired(hold, _) => Some(hold),
            _ => None,
        }
    }
}

impl Entry {
    /// The entry's leaf in the log tree.
    pub fn hash(&self) -> Hash {
        Domain::ENTRY.digest(self)
    }

    /// Whether it is a fence that voided this id, under which no request has or ever will have an entry.
    pub fn fences(&self, id: RequestId) -> bool {
        let Some((fence, Outcome::Fenced(found))) = self.request() else { return false };
        fence.id().sender == id.sender && id.sequence < fence.id().sequence && found.was_unused(id.sequence)
    }

    /// Whether it used up this id, as the request with that id or as a fence.
    #[inline]
    pub fn uses(&self, id: RequestId) -> bool {
        self.request().is_some_and(|(request, _)| request.id() == id) || self.fences(id)
    }

    /// The request and its outcome, or `None` if the ledger made this entry itself.
    pub fn request(&self) -> Option<(&Request, &Outcome)> {
        match &self.content {
            Content::Request { request, outcome } => Some((request, outcome)),
            _ => None,
        }
    }
}

/// The result of a request. The request's sequence is used up even if it was refused.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// All that was asked was done.
    Done,
    /// An account, a client or a member was created, with this number.
    Created(u64),
    /// A motion has this many approvals, which is not yet enough.
    Approvals(u32),
    /// Nothing was done. A lone transfer is refused this way.
    Refused(Refusal),
    /// No transfer of an all-or-nothing batch was made, because of the one at this index.
    BatchRefused(u32, Refusal),
    /// The transfers of a batch were made, except those at these indices.
    PartlyRefused(Vec<(u32, Refusal)>),
    /// It was done, and this much stake was taken from the named account or paid back to it.
    Moved(u64),
    /// The hold was placed.
    Held {
        /// Its number.
        hold: HoldId,
        /// When it expires.
        expires: Time,
    },
    /// This hold was accepted or rejected, as the request asked.
    Resolved(Box<Hold>),
    /// The change of key was recorded. The same request completes it once the recovery delay has passed.
    Scheduled {
        /// When that is.
        due: Time,
    },
    /// The payment is not proved yet, because the log had outgrown the proof. The ledger now keeps a hash that any proof
    /// from this entry on reaches, so fetch a new one and send that.
    Pinned,
    /// The fence voided every sequence below its own that was unused.
    Fenced(Box<Fenced>),
    /// Nothing was done, because an earlier request of the sender's has the same [tag](crate::KeyTag). That one may have paid.
    Repeated {
        /// Its sequence, plus [`Outcome::INHERITED`] if it is in the log of an earlier network.
        first: Sequence,
    },
}

impl Outcome {
    /// Added to the sequence of a key that came with an export. No sender can reach a sequence so high.
    pub const INHERITED: u64 = 1 << 62;

    /// Whether all that was asked was done. If not, the request or some of its transfers were refused.
    pub fn is_done(&self) -> bool {
        !matches!(
            self,
            Self::Refused(_)
                | Self::BatchRefused(..)
                | Self::PartlyRefused(_)
                | Self::Pinned
                | Self::Repeated { .. }
        )
    }
}

/// Why the ledger refused an operation.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// The account holds less than the amount.
    #[error("the account holds less than the amount")]
    InsufficientFunds,
    /// There is no such account.
    #[error("there is no such account")]
    UnknownAccount,
    /// The account belongs to someone else.
    #[error("the account belongs to someone else")]
    NotOwner,
    /// The currencies differ.
    #[error("the currencies differ")]
    CurrencyMismatch,
    /// The sum would not fit in 64 bits.
    #[error("the sum would not fit in 64 bits")]
    Overflow,
    /// The member has no such client.
    #[error("the member has no such client")]
    UnknownClient,
    /// There is no such member.
    #[error("there is no such member")]
    UnknownMember,
    /// There is no such observer.
    #[error("there is no such observer")]
    UnknownObserver,
    /// The key is already in use.
    #[error("the key is already in use")]
    KeyInUse,
    /// The stake is below the network's minimum.
    #[error("the stake is below the network's minimum")]
    StakeTooSmall,
    /// The member has no seat and has asked for none.
    #[error("the member has no seat and has asked for none")]
    NotSeated,
    /// The member was evicted on evidence.
    #[error("the member was evicted on evidence")]
    Evicted,
    /// No stake has finished unbonding.
    #[error("no stake has finished unbonding")]
    NothingToWithdraw,
    /// The member has not been absent for long enough.
    #[error("the member has not been absent for long enough")]
    NotAbsent,
    /// The motion was already approved by this governor, or carried out.
    #[error("the motion was already approved by this governor, or carried out")]
    AlreadyApproved,
    /// A limit on how many there may be has been reached.
    #[error("a limit on how many there may be has been reached")]
    TooMany,
    /// There is no such governor.
    #[error("there is no such governor")]
    UnknownGovernor,
    /// The stake would be above the member's ceiling, which only the governors can raise.
    #[error("the stake would be above the member's ceiling, which only the governors can raise")]
    StakeAboveCeiling,
    /// The member has used up its quota, which only the governors can raise.
    #[error("the member has used up its quota, which only the governors can raise")]
    QuotaExceeded,
    /// The network is already at a later protocol version.
    #[error("the network is already at a later protocol version")]
    VersionTooOld,
    /// The request's deadline had passed.
    #[error("the request's deadline had passed")]
    Late,
    /// The governors have not registered that currency.
    #[error("the governors have not registered that currency")]
    UnknownCurrency,
    /// The sender is not the currency's issuer.
    #[error("the sender is not the currency's issuer")]
    NotIssuer,
    /// The currency has no issuer, so it cannot be redeemed.
    #[error("the currency has no issuer, so it cannot be redeemed")]
    NoIssuer,
    /// A currency's decimals cannot be changed.
    #[error("a currency's decimals cannot be changed")]
    DecimalsFixed,
    /// There is no such hold.
    #[error("there is no such hold")]
    UnknownHold,
    /// Only the payee may accept or reject a hold, or return a payment.
    #[error("only the payee may accept or reject a hold, or return a payment")]
    NotPayee,
    /// The hold is already resolved. The state remembers which of its recent holds expired, so a hold that
    /// expired long ago is refused this way too.
    #[error("the hold is already resolved")]
    HoldResolved,
    /// The hold has expired.
    #[error("the hold has expired")]
    HoldExpired,
    /// The acceptance does not state the hold's terms.
    #[error("the acceptance does not state the hold's terms")]
    TermsDiffer,
    /// The payer's account or member is frozen.
    #[error("the payer's account or member is frozen")]
    DebitsFrozen,
    /// The payee's account or member is frozen.
    #[error("the payee's account or member is frozen")]
    CreditsFrozen,
    /// The account is closed.
    #[error("the account is closed")]
    AccountClosed,
    /// The account still has a balance or a hold.
    #[error("the account still has a balance or a hold")]
    NotEmpty,
    /// There is no such payment, or its payee has not proved it, or the return does not go back the way it came.
    #[error(
        "the ledger knows no such payment between those accounts; its payee must first prove it, as `epochal return --prove-only` does"
    )]
    UnknownPayment,
    /// The recovery delay has not passed.
    #[error("the recovery delay has not passed")]
    NotDue,
    /// The member's two keys have each asked to replace the other, and the governors have not upheld this one.
    #[error(
        "the member's two keys have each asked to replace the other, and the governors have not upheld this one"
    )]
    Disputed,
    /// No such change of key is pending.
    #[error("no such change of key is pending")]
    NoKeyChange,
    /// The rules would be out of their bounds.
    #[error(
        "the trusting and unbonding periods may only grow, to a year at most; trusting must be below unbonding and at \
         least two epochs; and an epoch and the minimum stake must be above 0"
    )]
    InvalidRules,
    /// The key has small order, as all zeros have, so anyone could sign for it.
    #[error("anyone could sign for that key, which has small order; make one with `epochal keygen`")]
    WeakKey,
    /// The key's proof of possession does not hold for this use.
    #[error(
        "the key's proof of possession does not hold; it is mistyped, or was made for another use or member"
    )]
    KeyNotProved,
    /// An archive's location, a waived range the spare stake or a time is out of its bounds.
    #[error(
        "an archive's location is 1 to 255 bytes, a waived range lies between 1 and the last ordinary close, the spare stake is at most a tenth of all stake, a term is at most an hour, and a time limit is from 1 second to 7 days"
    )]
    OutOfBounds,
    /// No evidence against the member awaits the governors' decision.
    #[error("no evidence against the member awaits a decision")]
    NotAccused,
    /// Evidence against a retired key of the member awaits the governors' decision.
    #[error(
        "the deposit is frozen by evidence against a retired voting key; ask the governors to acquit the member"
    )]
    BondFrozen,
    /// Something for the directory is out of its bounds.
    #[error(
        "the directory takes up to 4 endpoints of 7,168 bytes in all, each an http(s) URL of up to 128 bytes; up to 64 \
         settlement accounts in different currencies; a BIC of 11 characters; and an overseer with a name and up to 4 credentials"
    )]
    InvalidListing,
    /// The member has listed no such credential.
    #[error("the member has listed no such credential")]
    UnknownCredential,
    /// Only the governors name an overseer.
    #[error("a member cannot give the overseer's role; only the governors name an overseer")]
    RoleReserved,
    /// Another member, or an indirect participant, has that BIC.
    #[error("another bank has that BIC")]
    BicInUse,
    /// The recipients of the sealed details are not the two banks and the overseer.
    #[error(
        "the details are not sealed to the listed keys of just the two banks and the overseer; seal them again"
    )]
    WrongRecipients,
    /// The proof does not lead to the hash that the ledger has pinned.
    #[error("the proof does not hold; fetch a new one")]
    NotProved,
    /// The payment can no longer be returned.
    #[error(
        "the payment is over 400 days old, or is from before protocol version 2; pay it back with a transfer"
    )]
    TooOld,
    /// The returns of the payment would add up to more than it.
    #[error("that is more than is left of the payment to return")]
    ReturnTooLarge,
    /// The amount is above the sender's cap for one payment from that account.
    #[error("the amount is above the sender's cap for one payment from that account")]
    AbovePaymentCap,
    /// The amount is above what is left of the sender's cap for the business day.
    #[error("the amount is above what is left of the sender's cap for the business day")]
    AboveDailyCap,
    /// The payment needs an approval that it does not have.
    #[error("the account's approver has not approved this payment, with this reference, for this sender")]
    NotApproved,
    /// The sender is not the account's approver, or would approve its own payment.
    #[error("the sender is not the account's approver, or would approve its own payment")]
    NotApprover,
    /// No such payment is waiting, or it is a leg of another set.
    #[error(
        "no such payment is queued, for this set: it may have been settled or cancelled, or its time is up"
    )]
    NotQueued,
    /// The payee's member was removed or evicted.
    #[error("the payee's bank has been removed from the network")]
    PayeeRemoved,
    /// The payee's member has used up its share of the room for open holds.
    #[error("the payee's bank has too many holds that it has not answered; other banks can still be paid")]
    PayeeBacklog,
    /// A hold that lasts until its request's deadline would last for too long.
    #[error("a hold lasts 7 days at most, and this one's deadline is further off")]
    HoldTooLong,
    /// The key may have been used since its signer checked it. That is no outcome of the key's, and nothing was done.
    #[error("the key may have been used since it was checked; check it again")]
    Behind,
    /// The request has a permanent tag, and its client has opened a key book. The key stays as it was.
    #[error(
        "this client keeps its idempotency keys in a key book, so only its gateways with a key file can use one"
    )]
    KeysMoved,
    /// The request would open a key book, and there is no room for one. The key stays as it was.
    #[error("the member's clients have as many key books as they may")]
    TooManyKeyBooks,
    /// The amount is above the scheme's largest for a payment between two banks.
    #[error("the amount is above the largest that the governors allow between two banks")]
    AboveLargestAmount,
    /// The payee's bank has signed off.
    #[error("the payee's bank has signed off, and takes no hold until it signs on again")]
    PayeeSignedOff,
    /// The cut-off is out of its bounds, or comes too late.
    #[error(
        "a cut-off must be a time of day in a sound zone, for a business day that has not ended and would not have ended \
         by it, and must leave every date some time"
    )]
    InvalidCutoff,
    /// The member sponsors no indirect participant with that BIC.
    #[error("the member sponsors no indirect participant with that BIC")]
    UnknownParticipant,
    /// The account is listed under another BIC.
    #[error("the account is listed under another BIC; each BIC needs accounts of its own")]
    AccountListed,
    /// The member was admitted without a node, and has named none since.
    #[error("the member has no node; give it a node key and an address first")]
    NoNode,
}
