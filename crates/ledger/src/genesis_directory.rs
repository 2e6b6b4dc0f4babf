//! What the directory lists from the start, by the rules that later requests follow.

use std::collections::BTreeSet;

use epochal_protocol::limits::MAX_CREDENTIALS;
use epochal_protocol::{
    AccessRole, ApiEndpoint, ClientId, Cutoff, CutoffChange, Date, ENDORSED_FROM_VERSION, EncryptionKey,
    LargestAmount, ListedCredential, MemberId, Overseer, PublicKey, Refusal, is_bic,
};
use serde::{Deserialize, Serialize};

use crate::context::require;
use crate::epoch::cosigners;
use crate::operations::{listings, scheme};
use crate::registry::Registry;

/// The field `directory` of `genesis.json`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GenesisDirectory {
    /// The overseer, if there is one.
    pub overseer: Option<Overseer>,
    /// What founders list, each at most once.
    pub members: Vec<GenesisListing>,
    /// When business days end, in place of the rules' `cutoff_seconds`. It takes protocol version 5.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cutoff: Option<Cutoff>,
    /// The scheme's [time limit](epochal_protocol::Scheme::time_limit). It takes protocol version 5.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_limit: Option<u32>,
    /// The scheme's largest amounts, each in a listed currency. They take protocol version 5.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub largest_amounts: Vec<LargestAmount>,
}

/// What one founder lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisListing {
    /// The founder.
    pub member: MemberId,
    /// Its BIC, of 11 characters.
    #[serde(default)]
    pub bic: Option<String>,
    /// The key to which details for it are sealed.
    #[serde(default)]
    pub encryption_key: Option<EncryptionKey>,
    /// Where clients reach its nodes.
    #[serde(default)]
    pub endpoints: Vec<ApiEndpoint>,
    /// Its credentials.
    #[serde(default)]
    pub credentials: Vec<ListedCredential>,
    /// The key of the cosigner that must endorse its answers to roll calls. It has no effect before protocol version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cosigner: Option<PublicKey>,
}

impl GenesisDirectory {
    /// Whether it lists nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Says what is wrong with it, given how many founders there are and the member of each client.
    pub(crate) fn validate(
        &self,
        founders: usize,
        member_of: impl Fn(ClientId) -> Option<MemberId>,
    ) -> Result<(), String> {
        self.overseer
            .iter()
            .try_for_each(listings::check_overseer)
            .map_err(|why| format!("the overseer: {why}"))?;
        let (mut members, mut bics) = (BTreeSet::new(), BTreeSet::new());
        for listing in &self.members {
            let member = listing.member;
            let keys = BTreeSet::from_iter(listing.credentials.iter().map(|credential| credential.key));
            if !members.insert(member) || keys.len() < listing.credentials.len() {
                return Err(format!("the directory has member {member}, or one of its credentials, twice"));
            }
            require((member.0 as usize) < founders, Refusal::UnknownMember)
                .and(listing.check(&member_of))
                .and(require(listing.bic.as_ref().is_none_or(|bic| bics.insert(bic)), Refusal::BicInUse))
                .map_err(|why| format!("the listing of member {member}: {why}"))?;
        }
        Ok(())
    }

    pub(crate) fn enter(&self, registry: &mut Registry) {
        if let Some(cutoff) = self.cutoff.clone() {
            registry.edit_scheme(|scheme| scheme.cutoffs = vec![CutoffChange { from: Date(0), cutoff }]);
            registry.header.cutoff = registry.business_days().day_of(registry.header.since).period.end;
        }
        if self.time_limit.is_some() {
            registry.edit_scheme(|scheme| scheme.time_limit = self.time_limit);
        }
        for &largest in &self.largest_amounts {
            scheme::set_largest_amount(registry, largest.currency, Some(largest));
        }
        if self.overseer.is_some() {
            registry.oversight_mut().overseer = self.overseer.clone();
        }
        for GenesisListing { member, bic, encryption_key, endpoints, credentials, cosigner } in
            self.members.clone()
        {
            if let Some(cosigner) = cosigner
                && registry.header.version >= ENDORSED_FROM_VERSION
            {
                cosigners::learn(registry, member, registry[member].node_key, cosigner);
            }
            let profile = registry.profile_mut(member);
            profile.credentials = credentials;
            profile.edit_listing(|listing| {
                (listing.bic, listing.endpoints) = (bic, endpoints);
                listing.encryption_keys.extend(encryption_key);
            });
        }
    }
}

impl GenesisListing {
    fn check(&self, member_of: impl Fn(ClientId) -> Option<MemberId>) -> Result<(), Refusal> {
        let is_sound = ApiEndpoint::are_sound(&self.endpoints) && self.bic.as_deref().is_none_or(is_bic);
        require(is_sound, Refusal::InvalidListing)?;
        require(!self.encryption_key.is_some_and(|key| key.has_small_order()), Refusal::WeakKey)?;
        require(!self.cosigner.is_some_and(|key| key.has_small_order()), Refusal::WeakKey)?;
        for credential in &self.credentials {
            listings::check_credential(credential)?;
            if let AccessRole::Pay { client } = credential.role {
                require(member_of(client) == Some(self.member), Refusal::UnknownClient)?;
            }
        }
        require(self.credentials.len() <= MAX_CREDENTIALS, Refusal::TooMany)
    }
}
