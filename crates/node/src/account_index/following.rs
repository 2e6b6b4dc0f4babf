//! The task that feeds the log to the indexer.

use std::convert::Infallible;
use std::sync::Arc;

use epochal_protocol::{NetworkId, Position};
use epochal_replica::{Call, Response};
use futures_util::FutureExt;
use tokio::task::spawn_blocking;

use super::error::IndexError;
use super::index::Index;
use super::indexer::Indexer;
use super::store::IndexStore;
use crate::limits;
use crate::runtime::dispatcher::Caller;

impl Index {
    /// Runs for as long as the node does, unless it fails. After what may be damage the store is opened again. If that
    /// recurs it is built again from the log, once.
    pub async fn run(self: Arc<Self>, network: NetworkId, caller: Caller) {
        let (folder, mut failures) = (self.folder.display(), 0);
        let error = loop {
            let Err(error) = self.clone().follow(network, &caller, failures == 2).await;
            failures += 1;
            if failures > 2 || !error.may_be_damage() {
                break error;
            }
            tracing::warn!(%folder, %error, rebuilds = failures == 2, "the index starts again");
            let old = self.store.lock().take();
            while old.as_ref().is_some_and(|old| Arc::strong_count(old) > 1) {
                tokio::time::sleep(limits::STATEMENT_POLL_PERIOD).await;
            }
            self.reached.send_replace(Some(Position(0)));
            // Closing it blocks.
            _ = spawn_blocking(move || drop(old)).await;
        };
        self.reached.send_replace(None);
        tracing::error!(%folder, %error, "no more account statements until a restart");
    }

    async fn follow(
        self: Arc<Self>,
        network: NetworkId,
        caller: &Caller,
        is_afresh: bool,
    ) -> Result<Infallible, IndexError> {
        let this = self.clone();
        let open = move || {
            let store =
                Arc::new(if is_afresh { IndexStore::open_afresh } else { IndexStore::open }(&this.folder)?);
            let indexer = Indexer::open(store.clone(), network, &this.genesis, this.accounts_csv.as_deref())?;
            // No sooner, since a store with half of genesis in it would pass for one at position 0.
            *this.store.lock() = Some(store);
            Ok::<_, IndexError>(indexer)
        };
        let mut indexer = spawn_blocking(open).await??;
        loop {
            if self.damaged.notified().now_or_never().is_some() && !is_afresh {
                return Err(IndexError::Unreadable);
            }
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
