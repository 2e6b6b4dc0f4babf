//! The task that feeds the log to the indexer.

use std::convert::Infallible;
use std::sync::Arc;

use epochal_protocol::NetworkId;
use epochal_replica::{Call, Response};
use tokio::task::spawn_blocking;

use super::error::IndexError;
use super::index::Index;
use super::indexer::Indexer;
use super::store::IndexStore;
use crate::limits;
use crate::runtime::dispatcher::Caller;

impl Index {
    /// Runs for as long as the node does, unless it fails.
    pub async fn run(self: Arc<Self>, network: NetworkId, caller: Caller) {
        let Err(error) = self.clone().follow(network, caller).await;
        self.reached.send_replace(None);
        tracing::error!(folder = %self.folder.display(), %error, "no more account statements until a restart");
    }

    async fn follow(self: Arc<Self>, network: NetworkId, caller: Caller) -> Result<Infallible, IndexError> {
        let this = self.clone();
        let open = move || {
            let store = Arc::new(IndexStore::open(&this.folder)?);
            let indexer = Indexer::open(store.clone(), network, &this.genesis, this.accounts_csv.as_deref())?;
            // No sooner, since a store with half of genesis in it would pass for one at position 0.
            this.store.get_or_init(|| store);
            Ok::<_, IndexError>(indexer)
        };
        let mut indexer = spawn_blocking(open).await??;
        loop {
            self.reached.send_replace(Some(indexer.position()));
            let reply = caller.ask(Call::Log { from: indexer.wanted(), limit: usize::MAX }).await;
            if let Ok(Response::Log(page)) = reply.answer {
                indexer = spawn_blocking(move || indexer.take(page).map(|()| indexer)).await??;
                if indexer.position() < reply.position {
                    continue;
                }
                self.reached.send_replace(Some(indexer.position()));
            }
            tokio::time::sleep(limits::STATEMENT_POLL_PERIOD).await;
        }
    }
}
