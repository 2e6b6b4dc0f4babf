//! The rules of the payment scheme, and who can be reached in it. They are part of [the directory](crate::MemberDirectory).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Currency, CutoffChange, Domain, Hash, MemberId, Position, SettlementAccount};

/// The first protocol version that has a [`Scheme`].
pub const SCHEME_FROM_VERSION: u32 = 5;

/// What the governors have set for payments between banks, and which banks take them. The default sets nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Scheme {
    /// Every [change](crate::BusinessDays::changes) of the cut-off, past or to come.
    pub cutoffs: Vec<CutoffChange>,
    /// The most seconds that a hold between two banks lasts.
    pub time_limit: Option<u32>,
    /// By ascending currency.
    pub largest_amounts: Vec<LargestAmount>,
    /// The indirect participants, by ascending BIC.
    pub participants: Vec<Participant>,
    /// Every account that an indirect participant has or has had, by account and then oldest first. None is ever dropped, since
    /// old payments are judged by them.
    pub assignments: Vec<Assignment>,
    /// The members that have signed off, in order. Other banks can place no hold for any of their accounts.
    pub signed_off: Vec<MemberId>,
}

/// The most that one payment between two banks may be for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LargestAmount {
    /// The currency that it is for.
    pub currency: Currency,
    /// In minor units.
    pub amount: u64,
    /// Whether it leaves transfers and queued payments alone, so that banks can still move their own money in large sums.
    pub holds_only: bool,
}

/// A bank that is no member, and is reached under its own BIC through a member, its *sponsor*.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Participant {
    /// Its BIC, in [the long form](crate::is_bic). No member or other participant has it.
    pub bic: String,
    /// Its name.
    pub name: String,
    /// The member at which its accounts are.
    pub sponsor: MemberId,
    /// Where to pay it, with at most one account for each currency.
    pub accounts: Vec<SettlementAccount>,
    /// Whether it has signed off. It takes no holds while its sponsor has, either.
    pub signed_off: bool,
}

/// A stretch of the log in which an account was an indirect participant's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Assignment {
    /// The account.
    pub account: AccountId,
    /// The participant's BIC.
    pub bic: String,
    /// The position of the entry that listed the account.
    pub since: Position,
    /// That of the entry which ended this, if one has.
    pub until: Option<Position>,
}

impl Scheme {
    /// Whether it sets nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// What stands for it in the directory's digest, unless it sets nothing.
    pub fn digest(&self) -> Option<Hash> {
        (!self.is_empty()).then(|| Domain::SCHEME.digest(self))
    }

    /// The largest amount in a currency, if it has one.
    pub fn largest_amount(&self, currency: Currency) -> Option<LargestAmount> {
        self.largest_amounts.iter().copied().find(|largest| largest.currency == currency)
    }

    /// Where the indirect participant with this BIC is in the list, or else where it would be.
    pub fn place_of(&self, bic: &str) -> Result<usize, usize> {
        self.participants.binary_search_by(|participant| participant.bic.as_str().cmp(bic))
    }

    /// The indirect participant with this BIC.
    pub fn participant(&self, bic: &str) -> Option<&Participant> {
        self.place_of(bic).ok().map(|place| &self.participants[place])
    }

    /// Whose an account has been, oldest first.
    pub fn assignments_of(&self, account: AccountId) -> &[Assignment] {
        let rest = &self.assignments[self.assignments.partition_point(|it| it.account < account)..];
        &rest[..rest.partition_point(|it| it.account == account)]
    }

    /// The indirect participant whose account this is.
    pub fn participant_at(&self, account: AccountId) -> Option<&Participant> {
        self.participant(&self.assignments_of(account).last().filter(|it| it.until.is_none())?.bic)
    }

    /// Whether other banks can place no hold for an account of this member's.
    pub fn is_signed_off(&self, member: MemberId, account: AccountId) -> bool {
        self.signed_off.binary_search(&member).is_ok()
            || self.participant_at(account).is_some_and(|participant| participant.signed_off)
    }
}
