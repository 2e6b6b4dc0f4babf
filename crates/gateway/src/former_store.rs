//! The gateway's store in a network from whose export this one was founded. The new log knows none of its keys.
//!
//! An export may have lost the last payments, so no outcome there is sure to hold here. Such a key is in doubt for good.

use anyhow::{Context, bail};
use epochal_protocol::{ClientId, NetworkId, NetworkPrefix, Sender, codec};
use futures_util::future::try_join_all;

use crate::config::{Config, Place};
use crate::error::Error;
use crate::history::{Finding, History, Query};
use crate::owners::Owners;
use crate::signed::Signed;
use crate::store::keys::{Key, Table, Writes, under};
use crate::store::records::Records;
use crate::store::transactions::{Store, Transaction};
use crate::tag::parts_of;

pub struct FormerStore {
    store: Store,
    network: NetworkId,
    sender: Sender,
    has_strays: bool,
}

impl FormerStore {
    /// Fails unless the settings account for each network that this one descends from, since an empty store would pay its keys again.
    pub async fn open_all(
        config: &Config,
        network: NetworkId,
        client: ClientId,
    ) -> anyhow::Result<Vec<Self>> {
        let opening = config.former_stores.iter().map(|place| Self::open(place, network, client));
        let stores = try_join_all(opening).await.context("cannot use one of the `former_stores`")?;
        let known = Vec::from_iter(stores.iter().map(|store| store.network));
        if let Some(missing) = first_missing(network, &known, config.no_store_in) {
            bail!(
                "this network descends from an export of network {missing}, whose keys would pay again here; name the \
                 gateway's store in that network in `former_stores`, or, if it had none or no caller will repeat an order \
                 from there, set `no_store_in = \"{missing}\"`"
            );
        }
        Ok(stores)
    }

    async fn open(place: &Place, present: NetworkId, client: ClientId) -> anyhow::Result<Self> {
        let (store, network) = Store::open_former(place, present, client).await?;
        let has_strays = !store.scan(under(Table::Strays.key(&[]), None), 1).await?.is_empty();
        Ok(Self { store, network, sender: Sender::Client(client), has_strays })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// One space of its records, which takes no write.
    pub fn records(&self, space: &str) -> Records {
        let (all, _writer) = Records::new(self.store.clone());
        all.space(space)
    }

    /// The request that a key had there, whether the store signed it or read it from the log.
    pub async fn find(&self, place: &Key) -> Result<Option<Signed>, Error> {
        if let Some(stored) = self.store.get(place.clone()).await? {
            return Ok(Some(codec::decode(&stored)?));
        }
        let (true, Some((owner, key))) = (self.has_strays, parts_of(place)) else { return Ok(None) };
        let (transaction, owners) = (Transaction::Frozen(self.store.clone()), Owners::default());
        let history =
            History { transaction: &transaction, sender: self.sender, owners: &owners, has_strays: true };
        let found =
            history.find(&[Query { owner, key, draft: None, lost: None }], &mut Writes::new()).await?.pop();
        Ok(if let Some(Finding::Logged(signed)) = found { Some(signed) } else { None })
    }
}

/// An ancestor of a network that is neither known nor waived.
fn first_missing(
    network: NetworkId,
    known: &[NetworkId],
    waived: Option<NetworkPrefix>,
) -> Option<NetworkPrefix> {
    let mut named = known.iter().chain([&network]).filter_map(|network| network.predecessor());
    named.rfind(|&prefix| Some(prefix) != waived && known.iter().all(|it| it.prefix() != prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_export_needs_a_store_or_a_waiver_of_its_own() {
        let first = NetworkId([1; 32]);
        let second = NetworkId([2; 32]).succeeding(first);
        let third = NetworkId([3; 32]).succeeding(second);
        for (network, known, waived, missing) in [
            (first, &[][..], None, None),
            (second, &[], None, Some(first)),
            (second, &[first], None, None),
            (second, &[], Some(first), None),
            (third, &[first], None, Some(second)),
            (third, &[], Some(first), Some(second)),
            (third, &[second], None, Some(first)),
            (third, &[second], Some(first), None),
            (third, &[second, first], None, None),
        ] {
            let found = first_missing(network, known, waived.map(NetworkId::prefix));
            assert_eq!(found, missing.map(NetworkId::prefix));
        }
    }
}
