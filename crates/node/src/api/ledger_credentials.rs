//! The credentials that the ledger lists, which every node takes with no edit of its config.
//!
//! A member chooses how many it lists. So all of another member's share one set of budgets, and listing more gains it nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use epochal_protocol::{AccessRole, Hash, MemberId, PublicKey};

use super::members::Members;
use crate::{Credential, Grant};

/// Whose budgets a credential uses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Share {
    /// Its own, as one that has a line in the config.
    Line(Hash),
    /// Its own, as one that this node's bank has listed.
    Own(Hash),
    /// Those of the credentials that just these members list, where `None` is the overseer. A member that copies another's
    /// key thus cannot draw it into the budgets that it can itself use up.
    Of(BTreeSet<Option<MemberId>>),
}

/// Each key, with a grant for each listing of it.
pub(super) fn grants(members: &Members) -> Vec<(PublicKey, Vec<Grant>, Share)> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for &(member, listed) in members.credentials.iter().flatten() {
        let client = match listed.role {
            AccessRole::Pay { client } => Some(client),
            AccessRole::Member | AccessRole::Overseer => None,
        };
        let expires = listed.expires.map(|time| SystemTime::UNIX_EPOCH + Duration::from_micros(time.0));
        keys.entry(listed.key).or_default().push(Grant {
            digest: Credential::digest_of_key(listed.key),
            expires,
            member,
            own: false,
            client,
        });
    }
    let with_share = |(key, grants): (_, Vec<Grant>)| {
        let listers = BTreeSet::from_iter(grants.iter().map(|grant| grant.member));
        let is_own = members.own.as_ref().is_some_and(|(own, _)| listers.contains(&Some(*own)));
        let share = if is_own { Share::Own(grants[0].digest) } else { Share::Of(listers) };
        (key, grants, share)
    };
    keys.into_iter().map(with_share).collect()
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Audience, ListedCredential, NetworkId, Time};

    use super::*;

    /// At member 0's node. Each listing is a member, a key, a role and an expiry.
    fn granted(listings: &[(u32, u8, AccessRole, Option<u64>)]) -> Vec<(PublicKey, Vec<Grant>, Share)> {
        let list = |&(member, key, role, expires): &(u32, u8, AccessRole, Option<u64>)| {
            (
                Some(MemberId(member)),
                ListedCredential { key: PublicKey([key; 32]), role, expires: expires.map(Time) },
            )
        };
        let mut members = Members::default();
        members.own = Some((MemberId(0), Audience::of_member(NetworkId::ZERO, MemberId(0))));
        members.credentials = Some(listings.iter().map(list).collect());
        grants(&members)
    }

    #[test]
    fn another_members_credentials_share_budgets_and_the_banks_own_do_not() {
        let grants =
            granted(&[(0, 1), (0, 2), (1, 3), (1, 4)].map(|(by, key)| (by, key, AccessRole::Member, None)));
        assert!(grants[0].2 != grants[1].2 && grants[2].2 == grants[3].2);
    }

    #[test]
    fn a_member_that_copies_anothers_key_can_neither_expire_it_nor_use_up_its_budgets() {
        let role = AccessRole::Member;
        let grants = granted(&[(1, 1, role, Some(1)), (2, 1, role, None), (1, 2, role, None)]);
        assert!(grants[0].1.iter().any(|grant| grant.expires.is_none()) && grants[0].2 != grants[1].2);
    }
}
