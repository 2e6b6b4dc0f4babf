//! The ledger's decoded state after one block, and the questions that need no record to be read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    AccessRole, Checkpoint, Committee, Epoch, Hash, LedgerHead, ListedCredential, MemberId, MemberListing,
    NetworkId, Position, PublicKey,
};

use crate::epoch::{cosigners, history, roll_call};
use crate::operations::motions;
use crate::registry::Registry;
use crate::{Contact, Governance, HistoryPolicy, MemberStatus, RollCall};

/// The end of a ledger. With the state's pages, it is all that is needed to execute the next block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// The position and the roots after the last executed block.
    pub ledger_head: LedgerHead,
    /// The right edge of the log's Merkle tree, to which the next entries are appended.
    pub frontier: Frontier,
}

/// The tip and the registry after one block. It never changes, and is cheap to clone.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) tip: Tip,
    pub(crate) registry: Arc<Registry>,
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Snapshot").field("tip", &self.tip).finish_non_exhaustive()
    }
}

impl Snapshot {
    /// The end of the ledger.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    /// The newest protocol version that the governors consent to.
    pub fn allowed_version(&self) -> u32 {
        self.registry.header.allowed_version
    }

    /// The last epoch that ran protocol version 1, if the network began with that version and has left it.
    pub fn end_of_version_1(&self) -> Option<Epoch> {
        let header = &self.registry.header;
        let last = Epoch(header.first_counted_epoch().0 - 1);
        (header.version > 1 && last > Epoch(0)).then_some(last)
    }

    /// The term that genesis or the governors have set for a leader, if any.
    pub fn term_seconds(&self) -> Option<u32> {
        self.registry.header.term
    }

    /// How much new stake the governors let a close do without.
    pub fn spare_stake(&self) -> epochal_protocol::Stake {
        self.registry.header.spare_stake
    }

    /// The nodes that may connect: those of every member, including members that have left, but not those of
    /// an evicted or removed member whose seat has ended and whose history others hold.
    pub fn contacts(&self) -> Vec<Contact> {
        let welcome = self.registry.members().filter(|(_, member)| {
            !member.is_expelled() || member.seat.is_some() || member.awaits_relief().is_some()
        });
        welcome.flat_map(|(id, member)| member.contacts(id)).collect()
    }

    /// Every listed credential with its member, which is `None` for the overseer. Those of removed and evicted members
    /// are left out. A key may be listed by several members, and then has the roles of all.
    pub fn credentials(&self) -> Vec<(Option<MemberId>, ListedCredential)> {
        let profiles = &self.registry.profiles;
        let overseers = profiles.overseer().into_iter().flat_map(|overseer| &overseer.credentials);
        let overseers =
            overseers.map(|&key| (None, ListedCredential { key, role: AccessRole::Overseer, expires: None }));
        let welcome = profiles.iter().filter(|(id, _)| !self.registry[*id].is_expelled());
        let members =
            welcome.flat_map(|(id, profile)| profile.credentials.iter().map(move |&it| (Some(id), it)));
        overseers.chain(members).collect()
    }

    /// For each member, the keys of the latest credentials that it has revoked. It may have listed some again.
    pub fn revocations(&self) -> BTreeMap<MemberId, Arc<Vec<PublicKey>>> {
        self.registry.profiles.iter().map(|(id, profile)| (id, profile.revocations.keys.clone())).collect()
    }

    /// The members whose credentials [`Self::credentials`] leaves out.
    pub fn expelled(&self) -> impl Iterator<Item = MemberId> {
        self.registry.profiles.iter().map(|(id, _)| id).filter(|id| self.registry[*id].is_expelled())
    }

    /// A member's listing in the directory. A member that has listed nothing has an empty one, or none.
    pub fn listing(&self, member: MemberId) -> Option<&MemberListing> {
        self.registry.profiles.get(member).map(|profile| profile.listing())
    }

    /// The member for which the node with this key answers roll calls, if there is one.
    pub fn answered_for_by(&self, node_key: PublicKey) -> Option<MemberId> {
        self.registry.members().find(|(_, member)| member.answering_key() == node_key).map(|(id, _)| id)
    }

    /// The protocol version of the epoch that is open, and its seats.
    pub fn seating(&self) -> (u32, Vec<epochal_protocol::Seat>) {
        (self.registry.header.version, self.registry.seats())
    }

    /// The cosigner whose endorsement this member's answers with this node key need, if the ledger knows one.
    pub fn cosigner_of(&self, member: MemberId, node_key: PublicKey) -> Option<PublicKey> {
        cosigners::of(&self.registry, member, node_key)
    }

    /// Each node key that is to replace one of the committee's, and that one. A ledger of an earlier epoch names none, since
    /// it would take retired keys for them.
    pub fn waiting_node_keys(&self, committee: &Committee) -> BTreeMap<PublicKey, PublicKey> {
        let seats = committee.seats().iter().filter(|_| self.registry.header.epoch >= committee.epoch());
        let keys = seats
            .filter_map(|seat| Some((self.registry.member(seat.member)?.answering_key(), seat.node_key)));
        keys.filter(|(waiting, seated)| waiting != seated).collect()
    }

    /// The node keys that must answer the open roll call, and have no answer on the log.
    pub fn awaited_nodes(&self) -> Vec<PublicKey> {
        let awaited =
            self.registry.members().filter(|(_, member)| member.call.is_some_and(|call| !call.answered));
        awaited.map(|(_, member)| member.answering_key()).collect()
    }

    /// The node keys that would answer for a join or a rise.
    pub fn gaining_nodes(&self) -> BTreeSet<PublicKey> {
        let members = self.registry.members().map(|(_, member)| member);
        let gaining =
            members.filter(|member| member.stake_at_most() > member.stake() && !member.is_expelled());
        gaining.map(|member| member.answering_key()).collect()
    }

    /// The length of an epoch that the governors do not close early.
    pub fn epoch_length(&self) -> Duration {
        self.registry.header.rules.epoch()
    }

    /// The status of every member that was ever admitted, in the order of their numbers.
    pub fn members(&self) -> Vec<MemberStatus> {
        self.registry.members().map(|(id, member)| member.status(id)).collect()
    }

    /// The rules, the governors and their open motions.
    pub fn governance(&self) -> Governance {
        let Registry { header, governors, .. } = &*self.registry;
        let today = self.registry.business_days().day_of(self.tip.ledger_head.time);
        Governance {
            rules: header.rules,
            next_rules: header.next_rules,
            next_roll_call: roll_call::scheduled_at(&self.registry),
            governors: governors.iter().map(|governor| governor.key).collect(),
            motions: motions::open(&self.registry, self.tip.ledger_head.time),
            term_seconds: header.term_seconds(),
            business_date: Some(today.date),
            day_ends: Some(today.period.end),
        }
    }

    /// Whether this member's `RequestRekey` would open a roll call now.
    pub fn allows_rekey(&self, from: MemberId, epoch: Epoch) -> bool {
        roll_call::allows_rekey(&self.registry, from, epoch, self.tip.ledger_head.time)
    }

    /// The progress of the roll call, if one is open.
    pub fn roll_call(&self) -> Option<RollCall> {
        roll_call::report(&self.registry)
    }

    /// The checkpoint that ends the tip's epoch, where `previous` is the digest of the one before. It is
    /// `None` unless the tip is that epoch's closing entry, or genesis.
    pub fn checkpoint(&self, network: NetworkId, previous: Hash) -> Option<Checkpoint> {
        let Self { tip, registry } = self;
        (tip.ledger_head.epoch < registry.header.epoch)
            .then(|| registry.checkpoint(network, tip.ledger_head, previous))
    }

    /// The position through which a quorum has vouched for the public archives.
    pub fn archived(&self) -> Position {
        self.history_policy().archived()
    }

    /// The public archives that the network relies on, and the entries that it has given up.
    pub fn history_policy(&self) -> &HistoryPolicy {
        &self.registry.header.history
    }

    /// The epoch for which this member's `VouchArchives` is wanted, if it is, and the close that it would cover.
    pub fn archives_wanted(&self, from: MemberId) -> Option<(Epoch, Position)> {
        let registry = &self.registry;
        let (epoch, closed_at) = (registry.header.epoch, registry.header.closed_at);
        history::awaits_archives(registry, from, epoch, self.history_policy().revision())
            .then_some((epoch, closed_at))
    }

    /// The range of the log that the least stake has vouched for, while some departed member waits for that.
    pub fn least_held(&self) -> Option<crate::LeastHeld> {
        history::least_held(&self.registry)
    }

    /// The arguments of the `HoldHistory` request that departed members are waiting for from this seated
    /// member, if any. The member's node should send it once it really holds the log that far.
    pub fn history_wanted(&self, from: MemberId) -> Option<(Epoch, Position)> {
        history::awaited(&self.registry, from).max().map(|through| (self.registry.header.epoch, through))
    }

    /// How far this member claims to hold the log, and the epoch and revision that its next `HoldHistory` must name.
    pub fn history_claim(&self, from: MemberId) -> Option<(Position, Epoch, u64)> {
        let member = self.registry.member(from)?;
        Some((member.holds, self.registry.header.epoch, member.claim_revision))
    }

    /// Takes the epoch and time of this head, if it differs in nothing else and its epoch has opened.
    pub(crate) fn adopt(&mut self, ledger_head: LedgerHead) -> bool {
        let ours = &mut self.tip.ledger_head;
        let agrees = ledger_head.epoch <= self.registry.header.epoch
            && ledger_head == LedgerHead { epoch: ledger_head.epoch, time: ledger_head.time, ..*ours };
        if agrees {
            *ours = ledger_head;
        }
        agrees
    }
}
