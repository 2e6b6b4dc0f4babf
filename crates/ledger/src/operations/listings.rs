//! The rules of the directory, and of the credentials that members list.
//!
//! A credential's key need not be unique, and needs no proof of possession. A node gives a key all the roles under which
//! it is listed, so a member that lists another's key takes nothing from its holder.

use std::collections::BTreeSet;

use epochal_protocol::limits::{
    MAX_BIC_CHANGES, MAX_CREDENTIALS, MAX_OVERSEER_CREDENTIALS, MAX_SETTLEMENT_ACCOUNTS,
};
use epochal_protocol::{
    AccessRole, AccountId, ApiEndpoint, EncryptionKey, FormerBic, ListedCredential, MemberId, Outcome,
    Overseer, Position, PublicKey, Refusal, SettlementAccount, is_bic, is_name,
};

use crate::context::{ExecutionContext, Failure, Verdict, require};
use crate::operations::{accounts, clients};
use crate::registry::Registry;

pub fn set_endpoints(
    context: &mut ExecutionContext,
    member: MemberId,
    endpoints: Vec<ApiEndpoint>,
) -> Verdict {
    require(ApiEndpoint::are_sound(&endpoints), Refusal::InvalidListing)?;
    context.edit().profile_mut(member).edit_listing(|listing| listing.endpoints = endpoints);
    Ok(Outcome::Done)
}

pub fn set_accounts(context: &mut ExecutionContext, member: MemberId, ids: &[AccountId]) -> Verdict {
    let listed = listable(context, member, ids, MAX_SETTLEMENT_ACCOUNTS)?;
    require(
        ids.iter().all(|&id| context.registry.scheme.participant_at(id).is_none()),
        Refusal::AccountListed,
    )?;
    context.edit().profile_mut(member).edit_listing(|listing| listing.accounts = listed);
    Ok(Outcome::Done)
}

/// The accounts with their currencies, if a member could list them under one BIC that may have `most`.
pub fn listable(
    context: &mut ExecutionContext,
    member: MemberId,
    ids: &[AccountId],
    most: usize,
) -> Result<Vec<SettlementAccount>, Failure> {
    require(ids.len() <= most, Refusal::InvalidListing)?;
    let (mut listed, mut currencies) = (Vec::new(), BTreeSet::new());
    for &id in ids {
        let account = accounts::read_members(context, member, id)?;
        require(!account.closed, Refusal::AccountClosed)?;
        require(currencies.insert(account.currency), Refusal::InvalidListing)?;
        listed.push(SettlementAccount { currency: account.currency, account: id });
    }
    Ok(listed)
}

/// Keeps the key before as well, so that a rotation refuses no payment that is on its way.
pub fn set_encryption_key(context: &mut ExecutionContext, member: MemberId, key: EncryptionKey) -> Verdict {
    require(!key.has_small_order(), Refusal::WeakKey)?;
    context.edit().profile_mut(member).edit_listing(|listing| {
        let keys = &mut listing.encryption_keys;
        keys.insert(0, key);
        keys.truncate(2);
        keys.dedup();
    });
    Ok(Outcome::Done)
}

pub fn set_credential(
    context: &mut ExecutionContext,
    member: MemberId,
    credential: ListedCredential,
) -> Verdict {
    check_credential(&credential)?;
    if let AccessRole::Pay { client } = credential.role {
        require(clients::member(context, client)? == member, Refusal::UnknownClient)?;
    }
    match place_of(&context.registry, member, credential.key) {
        Some(place) => context.edit().profile_mut(member).credentials[place] = credential,
        None => {
            let listed = context.registry.profiles.get(member).map_or(0, |profile| profile.credentials.len());
            require(listed < MAX_CREDENTIALS, Refusal::TooMany)?;
            context.edit().profile_mut(member).credentials.push(credential);
        }
    }
    Ok(Outcome::Done)
}

pub fn revoke_credential(context: &mut ExecutionContext, member: MemberId, key: PublicKey) -> Verdict {
    let place = place_of(&context.registry, member, key).ok_or(Refusal::UnknownCredential)?;
    context.edit().profile_mut(member).credentials.remove(place);
    if context.registry.header.version >= 3 {
        let address = context.edit().add_revocation(member, key);
        context.state.put(address, key.0)?;
    }
    Ok(Outcome::Done)
}

/// Checks all of a member's credential but its client.
pub fn check_credential(credential: &ListedCredential) -> Result<(), Refusal> {
    require(!credential.key.has_small_order(), Refusal::WeakKey)?;
    require(credential.role != AccessRole::Overseer, Refusal::RoleReserved)
}

pub fn check_overseer(Overseer { name, credentials, encryption_key }: &Overseer) -> Result<(), Refusal> {
    require(is_name(name) && credentials.len() <= MAX_OVERSEER_CREDENTIALS, Refusal::InvalidListing)?;
    let is_weak = encryption_key.has_small_order() || credentials.iter().any(PublicKey::has_small_order);
    require(!is_weak, Refusal::WeakKey)
}

/// Checks that the governors could give a member this BIC, or none, now.
pub fn may_set_bic(registry: &Registry, member: MemberId, bic: Option<&str>) -> Result<(), Refusal> {
    require(registry.member(member).is_some(), Refusal::UnknownMember)?;
    require(bic.is_none_or(is_bic), Refusal::InvalidListing)?;
    let present = registry.profiles.get(member).and_then(|profile| profile.listing().bic.as_deref());
    require(present != bic, Refusal::AlreadyApproved)?;
    require(!bic.is_some_and(|bic| is_taken(registry, bic)), Refusal::BicInUse)?;
    let changes = registry.profiles.get(member).map_or(0, |profile| profile.listing().former_bics.len());
    require(bic.is_none() || changes < MAX_BIC_CHANGES, Refusal::TooMany)
}

/// Whether a member or an indirect participant has this BIC.
pub fn is_taken(registry: &Registry, bic: &str) -> bool {
    registry.scheme.participant(bic).is_some()
        || registry.profiles.iter().any(|(_, profile)| profile.listing().bic.as_deref() == Some(bic))
}

/// Changes a member's BIC from `position` on.
pub fn set_bic(registry: &mut Registry, member: MemberId, bic: Option<String>, position: Position) {
    registry.profile_mut(member).edit_listing(|listing| {
        let bic = std::mem::replace(&mut listing.bic, bic);
        listing.former_bics.push(FormerBic { bic, until: position });
    });
}

fn place_of(registry: &Registry, member: MemberId, key: PublicKey) -> Option<usize> {
    registry.profiles.get(member)?.credentials.iter().position(|listed| listed.key == key)
}
