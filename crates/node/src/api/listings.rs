//! What the config and the ledger together let a credential do. It keeps no connection and no budget.
//!
//! Nothing proves that a member holds a credential which it lists, or whose digest it gives for a line of the config. So each listing
//! speaks only for its own member, and can only add to the others. The one exception is a line for this node's own bank, or for
//! nobody, which is the operator's own word and stands alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use epochal_protocol::{Hash, MemberId};
use tonic::Status;

use super::ledger_credentials::{self, Share};
use super::members::{Members, Standing, Tie, key_digits};
use super::revocations::Configured;
use crate::Grant;
use crate::access::Scope;

const UNKNOWN_MEMBER: &str = "this node has yet to find that token's member on its ledger; retry, or ask its operator to check `member` in config.toml";
const UNTIED: &str = "a member has been removed, and this node's config does not say whose that token is; its operator can, with `epochal credential NAME --own` or `--member NUMBER`";
const STRANGER: &str = "that token was invited under a node key that no member has; once the bank is admitted, this node's operator can tie it with `epochal credential NAME --member NUMBER`";
const REVOKED: &str = "that token's bank has revoked it, or lists others on the ledger; it can list it with `epochal member add-credential`";

/// Every credential that is listed, by its digest.
#[derive(Default)]
pub(super) struct Listings {
    lines: BTreeMap<Hash, Line>,
    on_ledger: BTreeMap<Hash, Listed>,
    members: Members,
}

/// What the config says of one credential.
struct Line {
    /// The first of its names.
    name: String,
    /// One for each name, and never none.
    grants: Vec<Grant>,
    /// One for each of its names that says whose it is.
    ties: Vec<Tie>,
}

/// What the ledger says of one. It lists only the credentials of members that are welcome.
struct Listed {
    name: String,
    /// One for each member that lists it, and never none.
    grants: Vec<Grant>,
    share: Share,
}

/// The terms on which a credential is let in.
pub(super) struct Terms<'a> {
    pub name: &'a str,
    pub scope: Scope,
    /// Whose it is, unless that is unknown, or the overseer or several members claim it.
    pub member: Option<MemberId>,
    /// Whose budgets it uses.
    pub share: Share,
    /// The grant that lasts longest.
    pub longest: Grant,
}

fn longest<'a>(grants: impl IntoIterator<Item = &'a Grant>) -> Option<Grant> {
    grants.into_iter().max_by_key(|grant| (grant.expires.is_none(), grant.expires)).copied()
}

fn only<T: Ord>(items: impl IntoIterator<Item = T>) -> Option<T> {
    let mut items = BTreeSet::from_iter(items);
    if items.len() == 1 { items.pop_first() } else { None }
}

fn expiry_of(grant: Grant) -> Status {
    let at = grant.expiry_text().unwrap_or_default();
    Status::unauthenticated(format!("that token expired at {at}; ask for a new credential"))
}

impl Line {
    fn member(&self, members: &Members) -> Option<MemberId> {
        only(self.ties.iter().map(|tie| members.named_by(tie)))?
    }

    /// Whether it takes the place of everyone's listings on the ledger.
    fn stands_alone(&self, members: &Members) -> bool {
        let own = members.named_by(&Tie::Own);
        let is_own = |tie: &Tie| *tie == Tie::Own || (own.is_some() && members.named_by(tie) == own);
        self.ties.len() < self.grants.len() || self.ties.iter().any(is_own)
    }

    /// Whether it takes the place of this listing on the ledger.
    fn hides(&self, listed: &Grant, members: &Members) -> bool {
        self.stands_alone(members)
            || (listed.member.is_some() && self.ties.iter().any(|tie| members.named_by(tie) == listed.member))
    }

    fn standing(&self, members: &Members) -> Standing {
        let revoked = members.revoked.contains(&self.grants[0].digest).then_some(Standing::Revoked);
        let each = self.ties.iter().map(|tie| members.standing(Some(tie))).chain(revoked);
        each.max().unwrap_or_else(|| members.standing(None))
    }

    /// Its grants, unless it is refused. An invitation gives way to what its own member has `listed` on the ledger.
    fn grants<'a>(
        &'a self,
        listed: &'a [Grant],
        members: &Members,
        now: SystemTime,
    ) -> Result<&'a [Grant], Status> {
        let invited = key_digits(&self.name).and(self.member(members));
        let in_its_place = listed.iter().find(|grant| invited.is_some() && grant.member == invited);
        let grants = in_its_place.map_or(&self.grants[..], std::slice::from_ref);
        if let Some(expired) = longest(grants).filter(|grant| grant.has_expired(now)) {
            return Err(expiry_of(expired));
        }
        match self.standing(members) {
            Standing::Welcome => Ok(grants),
            Standing::Untied => Err(Status::unauthenticated(UNTIED)),
            Standing::Stranger => Err(Status::unauthenticated(STRANGER)),
            Standing::Revoked => Err(Status::unauthenticated(REVOKED)),
            Standing::Unknown => Err(Status::unavailable(UNKNOWN_MEMBER)),
            Standing::Expelled(member) => Err(Status::unauthenticated(format!(
                "that token is member {member}'s, which was removed or evicted, and so has no access"
            ))),
        }
    }
}

impl Listings {
    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Takes what the node has learnt of the ledger, and returns what it knew before.
    pub fn set_members(&mut self, members: Members) -> Members {
        let listed = |(key, grants, share): (epochal_protocol::PublicKey, Vec<Grant>, Share)| {
            (grants[0].digest, Listed { name: key.to_string(), grants, share })
        };
        self.on_ledger = ledger_credentials::grants(&members).into_iter().map(listed).collect();
        std::mem::replace(&mut self.members, members)
    }

    /// Takes the config's credentials. A token that is listed under several names is valid for as long as any of them says.
    pub fn set_lines(&mut self, grants: &BTreeMap<String, Grant>) {
        self.lines.clear();
        for (name, grant) in grants {
            let new = || Line { name: name.clone(), grants: Vec::new(), ties: Vec::new() };
            let line = self.lines.entry(grant.digest).or_insert_with(new);
            line.grants.push(*grant);
            line.ties.extend(Tie::of(name, grant));
        }
    }

    pub fn digests(&self) -> BTreeSet<Hash> {
        self.lines.keys().chain(self.on_ledger.keys()).copied().collect()
    }

    pub fn has(&self, digest: &Hash) -> bool {
        self.lines.contains_key(digest) || self.on_ledger.contains_key(digest)
    }

    /// Whether no member's listing on the ledger could let it in.
    pub fn has_only_its_line(&self, digest: &Hash) -> bool {
        self.lines.get(digest).is_some_and(|line| line.stands_alone(&self.members))
    }

    /// The terms of a credential at this time, or why it is refused. It is `None` if nobody lists it.
    pub fn judge(&self, digest: &Hash, now: SystemTime) -> Option<Result<Terms<'_>, Status>> {
        let (line, listed, members) = (self.lines.get(digest), self.on_ledger.get(digest), &self.members);
        let on_ledger = listed.map_or(&[][..], |listed| &listed.grants);
        let counted =
            Vec::from_iter(on_ledger.iter().filter(|it| line.is_none_or(|line| !line.hides(it, members))));
        let is_valid_on_ledger = counted.iter().any(|grant| !grant.has_expired(now));
        let of_line = match line.map(|line| line.grants(on_ledger, members, now)) {
            Some(Ok(grants)) => grants,
            _ if is_valid_on_ledger => &[],
            Some(Err(refusal)) => return Some(Err(refusal)),
            None => return longest(on_ledger).map(|expired| Err(expiry_of(expired))),
        };
        let (line, listed) = (line.filter(|_| !of_line.is_empty()), listed.filter(|_| is_valid_on_ledger));
        let valid = Vec::from_iter(counted.iter().copied().chain(of_line).filter(|it| !it.has_expired(now)));
        let claimants = counted.iter().map(|grant| grant.member).chain(line.map(|line| line.member(members)));
        Some(Ok(Terms {
            // A line may have been made for another member's key, and must not lend that its name.
            name: listed.map(|listed| &listed.name).or(line.map(|line| &line.name))?,
            scope: valid.iter().map(|grant| grant.client).collect(),
            member: only(claimants).flatten(),
            share: if line.is_some() { Share::Line(*digest) } else { listed?.share.clone() },
            longest: longest(valid)?,
        }))
    }

    pub fn ties(&self) -> Vec<Tie> {
        self.lines.values().flat_map(|line| line.ties.clone()).collect()
    }

    /// The names of the lines that say nothing of their member.
    pub fn untied(&self) -> Vec<&String> {
        self.lines.values().filter(|line| line.ties.is_empty()).map(|line| &line.name).collect()
    }

    /// The names of those that are refused because this member was expelled.
    pub fn of_expelled(&self, member: MemberId) -> Vec<&String> {
        let its =
            self.lines.values().filter(|line| line.standing(&self.members) == Standing::Expelled(member));
        its.map(|line| &line.name).collect()
    }

    /// The config's credentials with their members. One that names none is at least not good once this node's own bank revokes it.
    pub fn configured(&self, members: &Members) -> Vec<Configured> {
        let configured = |(&digest, line): (&Hash, &Line)| {
            let member = members.named_by(line.ties.first().unwrap_or(&Tie::Own))?;
            // The first release's banks had nowhere else to list their credentials, and its lines name no member until someone adds one.
            let could_list = members.first_lister.is_some_and(|first| member >= first);
            let is_invitation =
                could_list && key_digits(&line.name).is_some() && line.grants[0].member.is_some();
            Some(Configured { digest, member, is_invitation })
        };
        self.lines.iter().filter_map(configured).collect()
    }
}
