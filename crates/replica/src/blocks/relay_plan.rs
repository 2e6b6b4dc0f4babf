//! The signed plan by which a leader sends each shard only once, and its own site carries the shard to the others.

use std::collections::BTreeSet;

use epochal_protocol::limits::MAX_SHARDS;
use epochal_protocol::{BlockId, Header, Invalid, PublicKey, SeatIndex, SignedMessage, SigningDomain, codec};

use crate::context::Context;
use crate::site::MAX_SITES;
use crate::{RelayPlan, SiteName};

impl RelayPlan {
    pub(super) fn sign(cx: &Context, block: BlockId, sites: Vec<(SiteName, Vec<SeatIndex>)>) -> Self {
        let message = codec::encode(&(block, &sites));
        Self { sites, signature: cx.node_key.sign(cx.committee.network(), SigningDomain::Relays, &message) }
    }

    pub(crate) fn is_too_long(&self) -> bool {
        self.sites.len() > MAX_SITES || self.sites.iter().any(|(_, relays)| relays.len() > MAX_SHARDS)
    }

    pub(super) fn verify(&self, cx: &Context, header: &Header) -> Result<(), Invalid> {
        let message = &codec::encode(&(header.id(), &self.sites));
        let signed = SignedMessage { key: cx.leader(header.view), message, signature: self.signature };
        if signed.holds(cx.committee.network(), SigningDomain::Relays) {
            Ok(())
        } else {
            Err(Invalid::Shape("the leader has not named these relays"))
        }
    }

    /// The site to which this node must relay the shard with this index, if any, and the other sites' relays that await it.
    pub(super) fn duty(&self, cx: &Context, index: u16) -> Option<(SiteName, Vec<PublicKey>)> {
        let relay = |(site, relays): &(SiteName, Vec<SeatIndex>)| {
            let seat = relays[usize::from(index).checked_rem(relays.len())?];
            Some((*site, cx.committee.get(seat)?.node_key))
        };
        let relays = self.sites.iter().map(relay).collect::<Option<Vec<_>>>()?;
        let own = relays.iter().position(|(_, relay)| *relay == cx.me)?;
        let abroad = if own == 0 { &relays[1..] } else { &[] };
        // A leader could name one seat for every site, and have each relay spend its budget there on copies.
        let abroad = BTreeSet::from_iter(abroad.iter().map(|(_, relay)| *relay).filter(|it| *it != cx.me));
        Some((relays[own].0, Vec::from_iter(abroad)))
    }
}
