//! Whose each credential is, and whether that member is still welcome.
//!
//! The config says whose a credential is, and the ledger says whom the governors have removed. This module joins the two, so
//! that a removal takes effect at every node with no edit. It asks the replica as any caller could.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_ledger::{MemberStatus, Snapshot};
use epochal_protocol::{Audience, Epoch, Hash, ListedCredential, MemberId, Position, PublicKey};
use epochal_replica::{Call, CallError, Response, Role, Status};

use super::roster::{KeptRoster, Roster};
use crate::runtime::dispatcher::Caller;
use crate::{Credential, Grant};

/// The digits of a node key that a bank's credential has in its name.
const KEY_DIGITS: usize = 16;

/// The name of another bank's credential. It ties the credential to whichever member has, or once had, that node key.
pub fn bank_credential_name(bank: &str, node_key: PublicKey) -> String {
    format!("{bank} ({node_key:.KEY_DIGITS$})")
}

/// What a line of the config says of its credential's member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Tie {
    /// The bank that runs this node.
    Own,
    Member(MemberId),
    /// The first digits of a node key, where an earlier release wrote no number.
    NodeKey(String),
}

impl Tie {
    pub fn of(name: &str, grant: &Grant) -> Option<Self> {
        let is_own = grant.own || [Credential::OWN, Credential::JOINING].contains(&name);
        let by_key = key_digits(name).map(|digits| Self::NodeKey(digits.into()));
        grant.member.map(Self::Member).or(is_own.then_some(Self::Own)).or(by_key)
    }
}

/// The digits of the node key, if this is a [`bank_credential_name`].
pub(super) fn key_digits(name: &str) -> Option<&str> {
    let (_, digits) = name.strip_suffix(')')?.rsplit_once(" (")?;
    (digits.len() == KEY_DIGITS && digits.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some(digits)
}

/// What the ledger says of a credential, from the best to the worst. Only the first is let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Welcome,
    /// The node cannot tell yet. It is refused meanwhile, or each restart would let a removed member in.
    Unknown,
    /// It names no member, so it may be that of one which was expelled.
    Untied,
    /// It names a node key that no member has, and that never had a seat.
    Stranger,
    Revoked,
    Expelled(MemberId),
}

/// What the node has learnt of the members since it started.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Members {
    /// The names of those that were removed or evicted, and have no seat. A node never shuts out its own member.
    pub expelled: BTreeMap<MemberId, String>,
    /// The member whose validator or observer this node is, and the audience of tokens for that member's listed endpoints.
    pub own: Option<(MemberId, Audience)>,
    /// The credentials that the ledger lists, each with its member unless it is the overseer's. `None` until it has been read.
    pub credentials: Option<Vec<(Option<MemberId>, ListedCredential)>>,
    /// Where the directory says that this validator's member serves clients.
    pub listed_at: Vec<Audience>,
    /// Those whose credentials the ledger leaves out, this node's own member included.
    pub sanctioned: BTreeSet<MemberId>,
    /// The digests of the config's credentials that their members have revoked.
    pub revoked: BTreeSet<Hash>,
    /// The keys that the ledger shows each member to have revoked.
    pub revoked_on_ledger: BTreeMap<MemberId, Arc<Vec<PublicKey>>>,
    /// Whether the node is caught up. Otherwise the ledger may list credentials that it has not seen.
    pub is_caught_up: bool,
    /// Whether it has just started, and may be about to learn of a revocation.
    pub is_starting: bool,
    /// The first member that could list credentials from its admission on, once that is known.
    pub first_lister: Option<MemberId>,
    admitted: BTreeSet<MemberId>,
    /// By the first digits of each node key that has been seen. A key keeps the member that it was first seen with.
    by_node_key: BTreeMap<String, MemberId>,
    /// The first checkpoint whose seats have not been read.
    unread: Epoch,
    /// Whether the keys that the config named at the start have been looked for.
    has_searched: bool,
}

impl Members {
    /// So many members have been admitted, and nothing else is known.
    #[cfg(test)]
    pub fn with_admitted(count: u32) -> Self {
        Self { admitted: (0..count).map(MemberId).collect(), ..Self::default() }
    }

    pub fn named_by(&self, tie: &Tie) -> Option<MemberId> {
        match tie {
            Tie::Own => self.own.as_ref().map(|(own, _)| *own),
            Tie::Member(member) => Some(*member),
            Tie::NodeKey(digits) => self.by_node_key.get(digits).copied(),
        }
    }

    pub fn standing(&self, tie: Option<&Tie>) -> Standing {
        let tie = match tie {
            Some(Tie::Own) => return Standing::Welcome,
            Some(tie) => tie,
            None if self.admitted.is_empty() => return Standing::Unknown,
            None if self.expelled.is_empty() => return Standing::Welcome,
            None => return Standing::Untied,
        };
        let Some(member) = &self.named_by(tie) else {
            return if self.has_searched { Standing::Stranger } else { Standing::Unknown };
        };
        match (self.expelled.contains_key(member), self.admitted.contains(member)) {
            (true, _) => Standing::Expelled(*member),
            (false, true) if !self.is_starting || self.named_by(&Tie::Own) == Some(*member) => {
                Standing::Welcome
            }
            (false, _) => Standing::Unknown,
        }
    }

    /// Takes in a status, and reads the checkpoints if one of these ties names a node key that no member has now.
    pub async fn learn(&mut self, status: &Status, ties: &[Tie], kept: &mut KeptRoster, caller: &Caller) {
        // The ledger of a node that starts far behind may be from before a removal.
        let is_far_behind = matches!(status.role, Role::StateSync | Role::Replaying);
        if status.members.is_empty() || (is_far_behind && self.admitted.is_empty()) {
            return;
        }
        let Ok(Response::Snapshot(ledger)) = caller.ask(Call::Snapshot).await.answer else { return };
        let is_expelled = |it: &MemberStatus| (it.removed || it.evicted) && it.stake.is_none();
        let seen = Roster {
            credentials: ledger.credentials(),
            sanctioned: ledger.expelled().collect(),
            expelled: ledger.members().into_iter().filter(is_expelled).map(|it| (it.id, it.name)).collect(),
        };
        let roster = kept.newest(ledger.tip().ledger_head.position, seen, status.serving);
        (self.credentials, self.sanctioned) = (Some(roster.credentials), roster.sanctioned);
        self.expelled = roster.expelled.into_iter().filter(|(id, _)| Some(*id) != status.member).collect();
        (self.revoked_on_ledger, self.is_caught_up) = (ledger.revocations(), status.serving);
        let listed =
            status.member.and_then(|own| ledger.listing(own)).into_iter().flat_map(|it| &it.endpoints);
        self.listed_at = listed.filter_map(|endpoint| Audience::of(&endpoint.url)).collect();
        for member in &status.members {
            self.admitted.insert(member.id);
            for key in [&member.node_key].into_iter().chain(&member.next_node_key).chain(&member.observers) {
                self.note(*key, member.id);
                if *key == status.node_key {
                    self.own = Some((member.id, Audience::of_member(status.network, member.id)));
                }
            }
        }
        if self.first_lister.is_none() && !ledger.credentials().is_empty() {
            self.first_lister = first_lister(&ledger, caller).await;
        }
        if status.serving || self.own.is_some() {
            *caller.dispatcher.owner.lock() =
                self.own.as_ref().map_or("nobody".into(), |(_, it)| it.to_string());
        }
        let is_open = |members: &Self, tie: &Tie| matches!(tie, Tie::NodeKey(digits) if !members.by_node_key.contains_key(digits));
        while self.unread < status.epoch && ties.iter().any(|tie| is_open(self, tie)) {
            let reply = caller.ask(Call::Checkpoints { from: self.unread }).await;
            let Ok(Response::Checkpoints { page, .. }) = reply.answer else { return };
            let Some(last) = page.last() else { return };
            self.unread = last.checkpoint.epoch().next();
            for seat in page.iter().flat_map(|certified| &certified.checkpoint.next) {
                self.note(seat.node_key, seat.member);
            }
        }
        self.has_searched = true;
    }

    fn note(&mut self, node_key: PublicKey, member: MemberId) {
        self.by_node_key.entry(format!("{node_key:.KEY_DIGITS$}")).or_insert(member);
    }
}

/// Protocol version 1 lists no credentials, and members are numbered in the order of their admission.
async fn first_lister(ledger: &Snapshot, caller: &Caller) -> Option<MemberId> {
    let Some(from) = ledger.end_of_version_1() else { return Some(MemberId(0)) };
    match caller.ask(Call::Checkpoints { from }).await.answer {
        Ok(Response::Checkpoints { page, .. }) => {
            page.first()?.checkpoint.next.iter().map(|seat| MemberId(seat.member.0 + 1)).max()
        }
        Err(CallError::HistoryMissing) if ledger.history_policy().waives_checkpoints_before(Position(0)) => {
            Some(MemberId(0))
        }
        _ => None,
    }
}
