//! The small part of the state that is kept decoded: the header, the currencies, the members and the governors.
//!
//! It is shared between blocks and copied on write, a member at a time. So rolling back is dropping a
//! copy, and a block writes only the records of the members that it changed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::limits::MAX_CURRENCIES;
use epochal_protocol::state_tree::{FIRST_ACCOUNT, FIRST_CURRENCY, Record};
use epochal_protocol::{
    Account, BusinessDays, Checkpoint, Currency, CurrencyStatus, DEFAULT_TERM_SECONDS, DIRECTORY_RECORD,
    Epoch, Freeze, GOVERNOR_SLOT_RECORDS, Hash, LedgerHead, MEMBER_SLOT_RECORDS, MemberId, Motion, NetworkId,
    Position, PublicKey, STAYS_FROM_VERSION, Scheme, Seat, Sender, Slot, Stake, Time, directory_digest,
};

use crate::hold_shares::HoldCounts;
use crate::hold_table::HoldTable;
use crate::layout::{ClientTable, HEADER_RECORDS, Heap, Records, Table, differences, list_differences};
use crate::member::Member;
use crate::profiles::{Oversight, Profile, ProfileTable, Profiles};
use crate::replay_window::SpareRings;
use crate::state::Damage;
use crate::stored_scheme::{SchemeTable, StoredScheme};
use crate::{HistoryPolicy, Rules};

// A slot begins with one record for each replay window: a governor's, or a member's operator's and recovery key's.
// These many records follow.
const MEMBER_WINDOWS: u64 = 2;
const MEMBER_RECORDS: u64 = MEMBER_SLOT_RECORDS - MEMBER_WINDOWS;
const GOVERNOR_RECORDS: u64 = GOVERNOR_SLOT_RECORDS - 1;

const MOTION_RECORDS: u64 = 14;

/// The first protocol version in which other banks cannot pay a removed member.
pub const REMOVED_FROM_VERSION: u32 = 4;

/// The ledger's global settings and counters, and the locations of its tables. It is stored at address 0.
/// Clients read it as a [`HeaderPrefix`](epochal_protocol::notes::HeaderPrefix), so new fields go last.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Each client's replay window and status, then its key. Its lists are in the annex, so that those who need only
    /// the former have fewer pages to cache. These three tables come first, where a proof of a [`Slot`] finds them.
    pub clients: ClientTable,
    pub members: Table<MEMBER_SLOT_RECORDS>,
    pub governors: Table<GOVERNOR_SLOT_RECORDS>,
    pub rules: Rules,
    pub governor_threshold: u32,
    /// The ceiling of a member whose admission names none: the smallest stake in genesis.
    pub default_ceiling: Stake,
    pub version: u32,
    /// The newest version that the governors consent to. It is never below `version`.
    pub allowed_version: u32,
    /// How often that has been set. Approvals are for one revision.
    pub version_revision: u64,
    /// The epoch that is open. It moves on with the closing entry.
    pub epoch: Epoch,
    /// When the previous epoch closed.
    pub since: Time,
    pub roll_call: Phase,
    /// Stake lost on evidence. It belongs to no one.
    pub forfeited: u128,
    pub heap: Heap,
    pub spare_rings: SpareRings,
    /// The digest of every motion that was carried out.
    pub enacted: Table<1>,
    /// For each epoch from the first, when it began and which of `seats` were its committee.
    pub committees: Table<1>,
    /// Every seat there has been: its member, and a fingerprint of its voting key.
    pub seats: Table<1>,
    /// The name of the current business day, by which daily caps count. It rises from day to day, and is when the day
    /// [ends](Self::day_ends) unless the governors have changed the cut-off.
    pub cutoff: Time,
    pub holds: HoldTable,
    /// The position of the last close that was no rekeying close.
    pub closed_at: Position,
    pub history: HistoryPolicy,
    /// When the last close was that could change seats, and so was no rekeying close.
    pub reseated_at: Time,
    /// When the last rekeying close was, or else genesis.
    pub rekeyed_at: Time,
    /// How many rekeying closes there have been.
    pub rekeyings: u64,
    /// The rules from the next ordinary close, if a motion has changed them.
    pub next_rules: Option<Rules>,
    /// How many motions have changed the rules.
    pub rules_revision: u64,
    /// What the governors' open approvals are for.
    pub motions: Table<MOTION_RECORDS>,
    /// This and what follows are zeros under protocol version 1.
    profiles: ProfileTable,
    /// The first epoch whose returns were counted, or 0 until that has closed. The close before it cannot write this,
    /// since nodes that know only version 1 must reach its root too.
    pub returns_counted_from: Epoch,
    /// How much of the stake that was asked for may be missing at a close, and hold up no other change.
    pub spare_stake: Stake,
    /// How often the governors have changed that.
    pub spare_revision: u64,
    /// The least that it has been since the latest ordinary roll call opened, which is what the close goes by. A later
    /// rise may count on stake that was asked for too late to be called, and so cannot be found missing.
    pub least_spare: Stake,
    /// The length of all the closed epochs that [overran](crate::epoch::overrun).
    pub uncounted_micros: u64,
    /// The address of the root of the tree of [tags](crate::tags), or 0 while there is none.
    pub tags: u64,
    /// How many holds are open between each pair of members.
    pub hold_counts: HoldCounts,
    /// Whether the directory names the [removed](Registry::removed) members yet.
    pub lists_removals: bool,
    /// A leader's [term](Self::term_seconds), if genesis or the governors have set one.
    pub term: Option<u32>,
    /// How often the governors have changed that.
    pub term_revision: u64,
    /// When the current business day ends, if that is not `cutoff`.
    moved_cutoff: Option<Time>,
    scheme: SchemeTable,
}

impl Header {
    /// When the current business day ends.
    pub fn day_ends(&self) -> Time {
        self.moved_cutoff.unwrap_or(self.cutoff)
    }

    pub fn end_day_at(&mut self, end: Time) {
        self.moved_cutoff = (end != self.cutoff).then_some(end);
    }

    /// How long a leader stays while nobody objects. It is zero in the protocol versions in which none does.
    pub fn term_seconds(&self) -> u32 {
        if self.version >= STAYS_FROM_VERSION { self.term.unwrap_or(DEFAULT_TERM_SECONDS) } else { 0 }
    }

    /// Under protocol version 2 or later: the first epoch that was.
    pub fn first_counted_epoch(&self) -> Epoch {
        if self.returns_counted_from == Epoch(0) { self.epoch } else { self.returns_counted_from }
    }
}

/// How far the epoch's one roll call has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// It opens when the epoch's time is up, or at once if the governors have called it.
    Pending {
        called: bool,
    },
    Open {
        next_called: bool,
        rekeys_only: bool,
    },
    /// A validator has just asked for a rekeying, whose roll call is the next entry. No block ends in this phase.
    Requested,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Governor {
    pub key: PublicKey,
    pub approvals: Vec<Approval>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub motion: Hash,
    pub expires: Time,
}

/// The text of a motion that has, or once had, open approvals.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct MotionText {
    pub digest: Hash,
    /// The position of the motion's first approval.
    pub number: Position,
    pub motion: Motion,
}

/// The decoded header, currencies, members and governors, as of one block.
#[derive(Clone, Debug)]
pub struct Registry {
    pub header: Header,
    /// How many accounts have been opened. It is counted on loading and not stored, because genesis writes
    /// the header before it has read the imported accounts.
    pub accounts: u64,
    members: Vec<Arc<Member>>,
    pub governors: Vec<Arc<Governor>>,
    pub motions: Vec<Arc<MotionText>>,
    pub profiles: Arc<Profiles>,
    pub scheme: Arc<StoredScheme>,
    enacted: Vec<Arc<Hash>>,
    /// In the order of their records, which is the order in which they became known.
    currencies: Arc<Vec<CurrencyStatus>>,
    /// Whether any member is frozen. It follows from the members, and is not stored.
    has_frozen_members: bool,
    /// See [`Self::removed`]. It follows from the members and the version, and is not stored.
    removed: Vec<MemberId>,
}

impl Registry {
    pub fn new(rules: Rules, governor_threshold: u32, default_ceiling: Stake, time: Time) -> Self {
        let header = Header {
            rules,
            governor_threshold,
            default_ceiling,
            version: 1,
            allowed_version: 1,
            version_revision: 0,
            epoch: Epoch(1),
            since: time,
            closed_at: Position(0),
            history: HistoryPolicy::default(),
            reseated_at: time,
            rekeyed_at: time,
            rekeyings: 0,
            next_rules: None,
            rules_revision: 0,
            motions: Table::default(),
            profiles: ProfileTable::default(),
            returns_counted_from: Epoch(0),
            spare_stake: Stake(0),
            spare_revision: 0,
            least_spare: Stake(0),
            uncounted_micros: 0,
            tags: 0,
            hold_counts: HoldCounts::default(),
            lists_removals: false,
            term: None,
            term_revision: 0,
            moved_cutoff: None,
            scheme: SchemeTable::default(),
            roll_call: Phase::Pending { called: false },
            forfeited: 0,
            heap: Heap::default(),
            spare_rings: SpareRings::default(),
            clients: ClientTable::default(),
            members: Table::default(),
            governors: Table::default(),
            enacted: Table::default(),
            committees: Table::default(),
            seats: Table::default(),
            cutoff: rules.business_days(Vec::new()).day_of(time).period.end,
            holds: HoldTable::default(),
        };
        Self {
            header,
            accounts: 0,
            members: Vec::new(),
            governors: Vec::new(),
            motions: Vec::new(),
            profiles: Arc::default(),
            scheme: Arc::default(),
            enacted: Vec::new(),
            currencies: Arc::default(),
            has_frozen_members: false,
            removed: Vec::new(),
        }
    }

    pub fn load(records: &mut impl Records) -> Result<Self, Damage> {
        let header: Header = records.gather(0, HEADER_RECORDS)?;
        let members =
            header.members.slots().map(|slot| records.gather(slot + MEMBER_WINDOWS, MEMBER_RECORDS));
        let members: Vec<Arc<Member>> = members.collect::<Result<_, _>>()?;
        let governors = header.governors.slots().map(|slot| records.gather(slot + 1, GOVERNOR_RECORDS));
        let governors = governors.collect::<Result<_, _>>()?;
        let motions = header.motions.slots().map(|slot| records.gather(slot, MOTION_RECORDS));
        let motions = motions.collect::<Result<_, _>>()?;
        let enacted = header.enacted.slots().map(|slot| records.gather(slot, 1)).collect::<Result<_, _>>()?;
        let mut currencies = Vec::new();
        for address in (FIRST_CURRENCY..).take(MAX_CURRENCIES) {
            currencies.extend(CurrencyStatus::from_record(&records.record(address)?));
        }
        let (accounts, has_frozen_members) = (count_accounts(records)?, any_frozen(&members));
        let currencies = Arc::new(currencies);
        let profiles = Arc::new(Profiles::load(&header.profiles, records)?);
        Ok(Self {
            removed: removed_of(&header, &members),
            scheme: Arc::new(StoredScheme::load(&header.scheme, records)?),
            header,
            accounts,
            members,
            governors,
            motions,
            profiles,
            enacted,
            currencies,
            has_frozen_members,
        })
    }

    /// The writes that turn a state which holds `before` into one that holds this registry. `None` stands for
    /// an empty state.
    pub fn changes(&self, before: Option<&Self>) -> Vec<(u64, Record)> {
        let header = &self.header;
        let mut changes = Vec::new();
        differences(0, HEADER_RECORDS, header, before.map(|old| &old.header), &mut changes);
        let slots = header.members.slots().map(|slot| slot + MEMBER_WINDOWS);
        list_differences(slots, MEMBER_RECORDS, &self.members, before.map(|old| &old.members), &mut changes);
        let slots = header.governors.slots().map(|slot| slot + 1);
        list_differences(
            slots,
            GOVERNOR_RECORDS,
            &self.governors,
            before.map(|old| &old.governors),
            &mut changes,
        );
        list_differences(
            header.enacted.slots(),
            1,
            &self.enacted,
            before.map(|old| &old.enacted),
            &mut changes,
        );
        let old_motions = before.map(|old| &old.motions);
        list_differences(header.motions.slots(), MOTION_RECORDS, &self.motions, old_motions, &mut changes);
        for (index, status) in self.currencies.iter().enumerate() {
            if before.and_then(|old| old.currencies.get(index)) != Some(status) {
                changes.push((FIRST_CURRENCY + index as u64, status.to_record()));
            }
        }
        debug_assert_eq!(self.removed, removed_of(header, &self.members), "a removal was not noted");
        let has_same_directory = |old: &Self| {
            Arc::ptr_eq(&old.profiles, &self.profiles)
                && Arc::ptr_eq(&old.scheme, &self.scheme)
                && old.listed_removals() == self.listed_removals()
        };
        if !before.is_some_and(has_same_directory) {
            self.profiles.changes(&header.profiles, before.map(|old| &*old.profiles), &mut changes);
            if !before.is_some_and(|old| Arc::ptr_eq(&old.scheme, &self.scheme)) {
                self.scheme.changes(&header.scheme, before.map(|old| &*old.scheme), &mut changes);
            }
            let digest = |it: &Self| {
                let Self { profiles, scheme, .. } = it;
                directory_digest(
                    profiles.overseer(),
                    &profiles.digests(),
                    it.listed_removals(),
                    scheme.digest(),
                )
            };
            differences(DIRECTORY_RECORD, 1, &digest(self), before.map(digest).as_ref(), &mut changes);
        }
        changes
    }

    pub fn edit_scheme(&mut self, edit: impl FnOnce(&mut Scheme)) {
        let Header { scheme, heap, .. } = &mut self.header;
        Arc::make_mut(&mut self.scheme).edit(scheme, heap, edit);
    }

    /// See [`StoredScheme::sign`].
    pub fn sign(&mut self, member: MemberId, participant: Option<usize>, is_off: bool) {
        let Header { scheme, heap, .. } = &mut self.header;
        Arc::make_mut(&mut self.scheme).sign(scheme, heap, member, participant, is_off);
    }

    pub fn business_days(&self) -> BusinessDays {
        self.header.rules.business_days(self.scheme.cutoffs.clone())
    }

    /// Moves on to the business day that has this time.
    pub fn begin_day(&mut self, now: Time) {
        let end = self.business_days().day_of(now).period.end;
        self.header.cutoff = end.max(self.header.cutoff + Duration::from_secs(1));
        self.header.end_day_at(end);
    }

    /// A member's profile, for writing.
    pub fn profile_mut(&mut self, id: MemberId) -> &mut Profile {
        let Header { profiles, heap, .. } = &mut self.header;
        Arc::make_mut(&mut self.profiles).get_mut(id, profiles, heap)
    }

    /// Notes that a member has revoked a credential, and returns the address at which to write its key.
    pub fn add_revocation(&mut self, id: MemberId, key: PublicKey) -> u64 {
        let Header { profiles, heap, .. } = &mut self.header;
        Arc::make_mut(&mut self.profiles).get_mut(id, profiles, heap).revocations.add(key, heap)
    }

    pub fn oversight_mut(&mut self) -> &mut Oversight {
        let Header { profiles, heap, .. } = &mut self.header;
        Arc::make_mut(&mut self.profiles).oversight_mut(profiles, heap)
    }

    pub fn currencies(&self) -> &[CurrencyStatus] {
        &self.currencies
    }

    pub fn currency(&self, currency: Currency) -> Option<&CurrencyStatus> {
        self.currencies.iter().find(|status| status.currency == currency)
    }

    /// Replaces the status of a currency, or adds it. The caller has checked that there is room.
    pub fn set_currency(&mut self, status: CurrencyStatus) {
        let currencies = Arc::make_mut(&mut self.currencies);
        match currencies.iter_mut().find(|known| known.currency == status.currency) {
            Some(known) => *known = status,
            None => currencies.push(status),
        }
        assert!(currencies.len() <= MAX_CURRENCIES, "the table of currencies ends where the heap begins");
    }

    pub fn has_frozen_members(&self) -> bool {
        self.has_frozen_members
    }

    /// The members that other banks cannot pay, in order: those that were removed or evicted, and have no seat any more.
    #[inline]
    pub fn removed(&self) -> &[MemberId] {
        &self.removed
    }

    /// Those that the directory names. They are the same, but until the first entry after a move to protocol version 4.
    pub fn listed_removals(&self) -> &[MemberId] {
        if self.header.lists_removals { &self.removed } else { &[] }
    }

    /// Must follow whatever removes or evicts a member, lets it back in, ends a seat or changes the version.
    pub fn note_removals(&mut self) {
        self.removed = removed_of(&self.header, &self.members);
    }

    pub fn freeze_member(&mut self, id: MemberId, freeze: Freeze) {
        self[id].freeze = freeze;
        self[id].freeze_revision += 1;
        self.has_frozen_members = any_frozen(&self.members);
    }

    /// The address of a sender's window. Nodes have none.
    pub fn window_of(&self, sender: Sender) -> Option<u64> {
        self.address_of(Slot::Window(sender))
    }

    #[inline]
    pub fn address_of(&self, slot: Slot) -> Option<u64> {
        let Header { clients, members, governors, .. } = &self.header;
        slot.address([clients.segments(), members.segments(), governors.segments()])
    }

    pub fn member(&self, id: MemberId) -> Option<&Member> {
        self.members.get(id.0 as usize).map(Arc::as_ref)
    }

    pub fn members(&self) -> impl Iterator<Item = (MemberId, &Member)> + Clone {
        (0..).map(MemberId).zip(self.members.iter().map(Arc::as_ref))
    }

    /// The members for which the test holds.
    pub fn select(&self, test: impl Fn(&Member) -> bool) -> Vec<MemberId> {
        self.members().filter(|(_, member)| test(member)).map(|(id, _)| id).collect()
    }

    /// Adds a member, with the quota that the rules give each at first.
    pub fn add_member(&mut self, member: Member) -> MemberId {
        self.header.members.push(&mut self.header.heap);
        self.members.push(Arc::new(Member { quota: self.header.rules.quota, ..member }));
        MemberId(self.members.len() as u32 - 1)
    }

    /// Marks every leave and cut that has been asked for as one that the next rules must wait for.
    pub fn exempt_leavers(&mut self) {
        for id in self.select(|member| member.asked.or(member.frozen()).is_some()) {
            let stake = self[id].stake();
            self[id].requests_mut().for_each(|request| request.precedes_rules = request.stake < stake);
            // What it asks for during a roll call also cuts the join or the rise that this is about to make.
            if let (3.., Some(frozen), Some(asked)) =
                (self.header.version, self[id].frozen(), &mut self[id].asked)
            {
                asked.precedes_rules |= asked.stake < frozen.stake;
            }
        }
    }

    /// Puts into force the rules that the governors have set, if they have.
    ///
    /// A longer unbonding period must not bind a member that had already asked to go. The rules wait for it, since a
    /// shorter period for that member alone could end within the trusting period of a committee in which it sat.
    pub fn adopt_next_rules(&mut self) {
        let still_waits = |member: &Arc<Member>| {
            member.asked.is_some_and(|request| request.precedes_rules && request.stake < member.stake())
        };
        if self.members.iter().any(still_waits) {
            return;
        }
        let Some(rules) = self.header.next_rules.take() else { return };
        self.header.rules = rules;
        for id in self.select(|member| member.quota_revision == 0 && member.quota != rules.quota) {
            self[id].quota = rules.quota;
        }
    }

    pub fn add_governor(&mut self, key: PublicKey) {
        self.header.governors.push(&mut self.header.heap);
        self.governors.push(Arc::new(Governor { key, approvals: Vec::new() }));
    }

    /// Keeps the text of a motion that has no live approval yet. It takes the slot that the motion had before, or
    /// else the first whose motion has no live approval, so there are never more slots than there can be approvals.
    pub fn keep_motion(&mut self, text: MotionText, now: Time) {
        let approvals = self.governors.iter().flat_map(|governor| &governor.approvals);
        let live: BTreeSet<_> = approvals.filter(|it| it.expires > now).map(|it| it.motion).collect();
        let own = self.motions.iter().position(|kept| kept.digest == text.digest);
        match own.or_else(|| self.motions.iter().position(|kept| !live.contains(&kept.digest))) {
            Some(slot) => self.motions[slot] = Arc::new(text),
            None => {
                self.header.motions.push(&mut self.header.heap);
                self.motions.push(Arc::new(text));
            }
        }
    }

    pub fn is_enacted(&self, motion: Hash) -> bool {
        self.enacted.iter().any(|enacted| **enacted == motion)
    }

    pub fn add_enacted(&mut self, motion: Hash) {
        self.header.enacted.push(&mut self.header.heap);
        self.enacted.push(Arc::new(motion));
    }

    pub fn uses_node_key(&self, key: PublicKey) -> bool {
        self.members.iter().any(|member| member.uses_node_key(key))
    }

    pub fn seats(&self) -> Vec<Seat> {
        self.members().filter_map(|(id, member)| member.to_seat(id)).collect()
    }

    pub fn checkpoint(&self, network: NetworkId, ledger_head: LedgerHead, previous: Hash) -> Checkpoint {
        let (next_version, trusting_seconds) = (self.header.version, self.header.rules.trusting_seconds);
        Checkpoint { network, ledger_head, next: self.seats(), next_version, trusting_seconds, previous }
    }

    /// Whether the sitting members for which the test holds are a quorum.
    pub fn is_quorum(&self, test: impl Fn(&Member) -> bool) -> bool {
        self.stake_of(test) > 2 * self.stake_of(|_| true) / 3
    }

    /// The seated stake of the members that pass the test.
    pub fn stake_of(&self, test: impl Fn(&Member) -> bool) -> u128 {
        self.members.iter().filter(|member| test(member)).map(|member| u128::from(member.stake().0)).sum()
    }
}

impl std::ops::Index<MemberId> for Registry {
    type Output = Member;
    fn index(&self, id: MemberId) -> &Member {
        &self.members[id.0 as usize]
    }
}

impl std::ops::IndexMut<MemberId> for Registry {
    fn index_mut(&mut self, id: MemberId) -> &mut Member {
        Arc::make_mut(&mut self.members[id.0 as usize])
    }
}

fn removed_of(header: &Header, members: &[Arc<Member>]) -> Vec<MemberId> {
    let is_out = |member: &Member| {
        header.version >= REMOVED_FROM_VERSION && member.is_expelled() && member.seat.is_none()
    };
    (0..).map(MemberId).zip(members).filter(|(_, member)| is_out(member)).map(|(id, _)| id).collect()
}

fn any_frozen(members: &[Arc<Member>]) -> bool {
    members.iter().any(|member| member.freeze != Freeze::default())
}

/// Accounts are dense, so their end can be found by doubling and then halving.
fn count_accounts(records: &mut impl Records) -> Result<u64, Damage> {
    let mut at_least = |count: u64| {
        Ok(count <= FIRST_ACCOUNT
            && Account::from_record(&records.record(FIRST_ACCOUNT + count - 1)?).is_some())
    };
    let mut bits = 0;
    while at_least(1 << bits)? {
        bits += 1;
    }
    (0..bits)
        .rev()
        .try_fold(0, |count, bit| Ok(if at_least(count | 1 << bit)? { count | 1 << bit } else { count }))
}

#[cfg(test)]
mod tests {
    use epochal_protocol::limits::{MAX_ADDRESS_BYTES, MAX_NAME_BYTES};
    use epochal_protocol::{BlsKey, KeyRole, Position, VotingKey};

    use super::*;
    use crate::layout::spread;
    use crate::limits::{MAX_OBSERVERS, MAX_OPEN_APPROVALS, MAX_UNBONDING};
    use crate::member::{Call, Departure, MembershipRequest, Offer, Removal, Sanction, Tenure};
    use crate::{KeyChange, Unbonding};

    #[test]
    fn the_largest_member_governor_and_header_fit_their_slots() {
        let key = VotingKey { bls: BlsKey::ZERO, ed25519: PublicKey::ZERO };
        let (address, request) = ("a".repeat(MAX_ADDRESS_BYTES), Some(MembershipRequest::new(Stake(1))));
        let change =
            KeyChange { replaces: KeyRole::Operator, key: PublicKey::ZERO, due: Time(1), upheld: true };
        let admit = Motion::Admit {
            name: "n".repeat(MAX_NAME_BYTES),
            operator_key: PublicKey::ZERO,
            operator_proof: epochal_protocol::Signature::ZERO,
            node_key: PublicKey::ZERO,
            node_proof: epochal_protocol::Signature::ZERO,
            address: address.clone(),
            ceiling: Some(Stake(1)),
        };
        let member = Member {
            recovery_key: Some(PublicKey::ZERO),
            key_changes: vec![change; 2],
            asked_rekey_at: Some(Time(1)),
            ceiling_dates_from: Some(Epoch(1)),
            awaited: crate::member::Awaited::Since(Epoch(1)),
            next_node_key: Some(PublicKey::ZERO),
            next_address: Some(address.clone()),
            observers: vec![PublicKey::ZERO; MAX_OBSERVERS],
            seat: Some(Tenure { stake: Stake(1), key }),
            unbonding: vec![Unbonding { amount: 1, until: Time(1) }; MAX_UNBONDING],
            left: Some(Departure { epoch: Epoch(1), position: Position(1), relieved: false }),
            removal: Some(Removal::Due),
            sanction: Some(Sanction::Capped),
            asked: request,
            call: Some(Call {
                frozen: request,
                offer: Some(Offer { key, newest_version: 1 }),
                ..Call::default()
            }),
            ..Member::new("n".repeat(MAX_NAME_BYTES), PublicKey::ZERO, PublicKey::ZERO, address, Stake(1))
        };
        spread(&member, MEMBER_RECORDS);

        let motion = Motion::AddArchive { location: "l".repeat(crate::limits::MAX_LOCATION_BYTES) };
        spread(&MotionText { digest: Hash::ZERO, number: Position(1), motion }, MOTION_RECORDS);
        spread(&MotionText { digest: Hash::ZERO, number: Position(1), motion: admit }, MOTION_RECORDS);
        let overseer = Some(epochal_protocol::Overseer {
            name: "n".repeat(MAX_NAME_BYTES),
            credentials: vec![PublicKey::ZERO; epochal_protocol::limits::MAX_OVERSEER_CREDENTIALS],
            encryption_key: epochal_protocol::EncryptionKey::ZERO,
        });
        let motion = Motion::SetOverseer { overseer };
        spread(&MotionText { digest: Hash::ZERO, number: Position(1), motion }, MOTION_RECORDS);

        let approvals = vec![Approval { motion: Hash::ZERO, expires: Time(1) }; MAX_OPEN_APPROVALS];
        spread(&Governor { key: PublicKey::ZERO, approvals }, GOVERNOR_RECORDS);

        // A table has a segment for each time that it has doubled. Only the address space bounds six of them. The others are the
        // members and their profiles, the holds and their queue, the pairs of members, and the scheme, which stays under 4 MiB.
        let [members, holds] = [crate::limits::MAX_MEMBERS as u64, crate::limits::MAX_OPEN_HOLDS];
        let bounded = [members, members, holds, holds, members * (members + 1), 1024].map(u64::ilog2);
        let segments = vec![0u64; (6 * FIRST_ACCOUNT.ilog2() + bounded.iter().sum::<u32>()) as usize];
        let header = Registry::new(Rules::default(), 1, Stake(1), Time(0)).header;
        let history = HistoryPolicy {
            archives: vec![crate::NamedArchive::at(""); crate::limits::MAX_ARCHIVES],
            dropped: 0,
            waived: vec![Position(1)..Position(2); crate::limits::MAX_WAIVED_RANGES],
        };
        spread(&(Header { next_rules: Some(Rules::default()), history, ..header }, segments), HEADER_RECORDS);
    }
}
