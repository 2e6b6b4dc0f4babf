//! *Notes*: small values that the state keeps for a member under a key, each until a time of its own.
//!
//! Each kind of note has a hash table for each member. This module has what the ledger, which writes the tables, must share
//! with a client, which reads them from proved [`Records`](crate::Records).

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::KEPT_REVOCATIONS;
use crate::state_tree::Record;
use crate::{
    AccountId, ApprovalRule, BusinessDays, Caps, ClientId, CutoffChange, Hash, Invalid, ListedCredential,
    MemberId, MemberListing, PaymentId, Position, Quota, Segments, Time,
};

/// The records in a member's profile.
pub const PROFILE_RECORDS: u64 = 768;
/// The records in a note's slot. It holds the expiry, the key and the value.
pub const SLOT_RECORDS: u64 = 2;
/// The slots that a key may take in each segment.
pub const BUCKET_SLOTS: u64 = 16;
/// The number of the table of the allowances that clients grant. Before protocol version 5, the operator's notes went there too.
pub const ALLOWANCES_TABLE: usize = 1;
/// The number of the table of the approval rules, caps and allowances that the operator sets. No client can take a slot in it.
pub const OPERATOR_TABLE: usize = 4;
/// The tables in which an allowance or an approval rule may be. It is in one at most.
pub const LIMITS_TABLES: [usize; 2] = [ALLOWANCES_TABLE, OPERATOR_TABLE];
/// The number of the table of queued payments, which also has the approvals of protocol version 2.
pub const WAITING_TABLE: usize = 2;

/// How many buckets a table's segment has.
pub fn buckets_in(segment: usize) -> u64 {
    4 << (2 * segment)
}

/// What a note is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Key {
    /// A peak of the log that a payment's proof may reach.
    Pin(Position),
    /// A payment that its payee has proved.
    Payment(PaymentId),
    /// A client's [`Allowance`] on an account.
    Allowance(AccountId, ClientId),
    /// An account's [`Guard`].
    ApprovalRule(AccountId),
    /// The approval of one payment.
    Approval(Hash),
    /// The payment that was [`Queued`] at this position.
    Queued(Position),
}

/// What a client may pay from an account that it does not own, and what it has.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    /// The [name](HeaderPrefix::cutoff) of the business day in which `spent` was spent.
    pub day: Time,
    /// In minor units.
    pub spent: u64,
    /// A revoked allowance stays until its day ends, so that granting it again does not start the count afresh.
    pub caps: Option<Caps>,
}

/// An account's need of a second key.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    /// Which payments need it.
    pub rule: ApprovalRule,
    /// The position at which the rule was set. Approvals name it, so a new rule voids them.
    pub since: Position,
}

/// A payment in the queue.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Queued {
    /// Who queued it.
    pub sender: ClientId,
    /// The owner of the account that it debits.
    pub owner: ClientId,
    /// The digest of what was signed, and of the key that signed it.
    pub terms: Hash,
}

/// Decodes the value at the start of some records.
pub fn gather<T: BorshDeserialize>(records: &[Record]) -> Result<T, Invalid> {
    T::deserialize(&mut records.as_flattened()).or(Err(Invalid::Proof))
}

/// The notes in these slots that have not expired at `now`, and which `select` takes by their keys and expiries.
pub fn find<K, T: BorshDeserialize>(
    slots: &[Record],
    now: Time,
    select: impl Fn(Key, Time) -> Option<K>,
) -> Result<Vec<(K, T)>, Invalid> {
    let mut found = Vec::new();
    for slot in slots.chunks(SLOT_RECORDS as usize) {
        let (expires, key): (Time, Key) = gather(slot)?;
        if now < expires
            && let Some(selected) = select(key, expires)
        {
            found.push((selected, gather::<(Time, Key, T)>(slot)?.2));
        }
    }
    Ok(found)
}

type Table = (u64, Vec<u64>);

#[derive(Debug, BorshDeserialize)]
struct Rules {
    _before_the_days: ([u8; 40], Quota),
    day_seconds: u64,
    cutoff_seconds: u64,
    _after_the_days: [u64; 2],
}

/// How long an epoch lasts, by the rules in the [first leaf](crate::RecordRange::FIRST_LEAF) of the state.
pub fn epoch_length(first_leaf: &[Record]) -> Result<Duration, Invalid> {
    gather::<([Table; 3], u64)>(first_leaf).map(|(_senders, seconds)| Duration::from_secs(seconds))
}

/// The ledger's header, as far as its table of profiles.
#[derive(Debug, BorshDeserialize)]
pub struct HeaderPrefix {
    _clients: Table,
    members: Table,
    _governors: Table,
    rules: Rules,
    _threshold_to_since: [u8; 44],
    _roll_call: Phase,
    _forfeited_to_spare_rings: [u8; 32],
    _enacted_to_seats: [Table; 3],
    /// The name of the current business day. It is when that ends, unless the governors have changed the cut-off.
    pub cutoff: Time,
    _holds: ([u64; 2], [Table; 2]),
    _closed_at: Position,
    _archives: Vec<(Hash, Position)>,
    _dropped: u64,
    /// The positions whose entries the governors have given up. An empty range waives only checkpoints.
    pub waived: Vec<Range<Position>>,
    _reseated_at_to_rekeyings: [u64; 3],
    _next_rules: Option<Rules>,
    _rules_revision: u64,
    _motions: Table,
    _oversight: u64,
    profiles: Table,
}

#[derive(Debug, BorshDeserialize)]
enum Phase {
    Pending { _called: bool },
    Open { _flags: [bool; 2] },
    Requested,
}

impl HeaderPrefix {
    /// How many members have been admitted, founders included.
    pub fn member_count(&self) -> u32 {
        self.members.0 as u32
    }

    /// When the network's business days end, given the changes in its [`Scheme`](crate::Scheme).
    pub fn business_days(&self, changes: Vec<CutoffChange>) -> BusinessDays {
        BusinessDays {
            day_seconds: self.rules.day_seconds,
            cutoff_seconds: self.rules.cutoff_seconds,
            changes,
        }
    }

    /// The addresses of a member's profile, if it has one. It never moves.
    pub fn profile_of(&self, member: MemberId) -> Option<Range<u64>> {
        let first = Segments(self.profiles.0, &self.profiles.1).address(member.0, PROFILE_RECORDS)?;
        Some(first..first.checked_add(PROFILE_RECORDS)?)
    }
}

/// What a reader of notes needs of a member's profile.
#[derive(Debug, Default, BorshDeserialize)]
pub struct ProfilePrefix {
    /// The client that may sweep the member's accounts.
    pub treasury: Option<ClientId>,
    _digest: [u8; 32],
    _listing: MemberListing,
    /// The credentials that the member has listed.
    pub credentials: Vec<ListedCredential>,
    notes: [Vec<u64>; 4],
    revocations: u64,
    first_revocation: u64,
    _cosigners: Vec<[u8; 64]>,
    operator_notes: Vec<u64>,
}

impl ProfilePrefix {
    /// The addresses of the keys of the credentials that the member has most recently revoked, in no order.
    pub fn revocations(&self) -> Range<u64> {
        self.first_revocation..self.first_revocation.saturating_add(self.revocations.min(KEPT_REVOCATIONS))
    }

    /// The addresses of each segment of a table. None ever moves, and nor does a note.
    pub fn segments(&self, table: usize) -> Vec<Range<u64>> {
        let segment = |(nth, &base): (usize, &u64)| {
            base..base.saturating_add(buckets_in(nth) * BUCKET_SLOTS * SLOT_RECORDS)
        };
        let bases = if table == OPERATOR_TABLE { &self.operator_notes } else { &self.notes[table] };
        bases.iter().enumerate().map(segment).collect()
    }
}
