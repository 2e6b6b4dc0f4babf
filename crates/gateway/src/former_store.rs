//! The gateway's store in a network from whose export this one was founded. The new log knows none of its keys.
//!
//! An export may have lost the last payments, so no outcome there is sure to hold here. Such a key is in doubt for good.

use epochal_protocol::{ClientId, NetworkId, Sender, codec};

use crate::config::Place;
use crate::error::Error;
use crate::history::{Finding, History, Query};
use crate::owners::Owners;
use crate::signed::Signed;
use crate::store::keys::{Key, Lock, Table, Writes, under};
use crate::store::transactions::Store;
use crate::tag::parts_of;

pub struct FormerStore {
    store: Store,
    sender: Sender,
    has_strays: bool,
}

impl FormerStore {
    pub async fn open(place: &Place, network: NetworkId, client: ClientId) -> anyhow::Result<Self> {
        let store = Store::open_former(place, network, client).await?;
        let has_strays = !store.scan(under(Table::Strays.key(&[]), None), 1).await?.is_empty();
        Ok(Self { store, sender: Sender::Client(client), has_strays })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The request that a key had there, whether the store signed it or read it from the log.
    pub async fn find(&self, place: &Key) -> Result<Option<Signed>, Error> {
        if let Some(stored) = self.store.get(place.clone()).await? {
            return Ok(Some(codec::decode(&stored)?));
        }
        let (true, Some((owner, key))) = (self.has_strays, parts_of(place)) else { return Ok(None) };
        let (transaction, owners) = (self.store.begin(Lock::Signing).await?, Owners::default());
        let history =
            History { transaction: &transaction, sender: self.sender, owners: &owners, has_strays: true };
        let found =
            history.find(&[Query { owner, key, draft: None, lost: None }], &mut Writes::new()).await?.pop();
        transaction.commit(Writes::new()).await?;
        Ok(if let Some(Finding::Logged(signed)) = found { Some(signed) } else { None })
    }
}
