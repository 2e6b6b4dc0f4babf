//! The task that feeds the log to the indexer.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochal_ledger::Ledger;
use epochal_protocol::{NetworkId, Position};
use epochal_replica::{Call, CallError, Response};
use epochal_storage::FsDisk;
use futures_util::FutureExt;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::crossing::Crossing;
use super::error::IndexError;
use super::folder::{delete_set_aside, has_bad_sector, has_set_aside};
use super::index::Index;
use super::indexer::Indexer;
use super::store::IndexStore;
use crate::runtime::dispatcher::Caller;
use crate::{Error, limits};

impl Index {
    /// Runs for as long as the node does, unless its genesis is wrong. After what may be damage the store is opened again, and
    /// every second time it is built again from the log. Any other failure of the disk, and damage after a rebuild, first stops it
    /// for a while. After a read error it is built again only if a bad sector is still there when that pause ends.
    pub async fn run(self: Arc<Self>, network: NetworkId, caller: Caller) {
        let (folder, mut pause) = (self.folder.display(), limits::STATEMENT_FIRST_PAUSE);
        let (mut damages, mut is_afresh) = (0, false);
        loop {
            let began = Instant::now();
            let Err(error) = self.clone().open_and_follow(network, &caller, is_afresh).await;
            if began.elapsed() > limits::STATEMENT_LONGEST_PAUSE {
                pause = limits::STATEMENT_FIRST_PAUSE;
            }
            let is_damage = error.may_be_damage();
            damages += u64::from(is_damage);
            is_afresh = is_damage && damages.is_multiple_of(2);
            *self.trouble.lock() = Some(error.to_string());
            let old = self.store.lock().take();
            while old.as_ref().is_some_and(|old| Arc::strong_count(old) > 1) {
                tokio::time::sleep(limits::STATEMENT_POLL_PERIOD).await;
            }
            let stops = !is_damage || damages > 2;
            self.reached.send_replace((!stops).then_some(Position(0)));
            // Closing it blocks.
            _ = spawn_blocking(move || drop(old)).await;
            if !is_damage && !matches!(error, IndexError::Disk(_) | IndexError::NodesState(_)) {
                self.has_given_up.store(true, Ordering::Relaxed);
                return tracing::error!(%folder, %error, "no more account statements until a restart");
            } else if stops {
                tracing::error!(%folder, %error, "no account statements for {pause:?}");
                tokio::time::sleep(pause).await;
                pause = limits::STATEMENT_LONGEST_PAUSE.min(2 * pause);
                if error.is_read_error() {
                    let folder = self.folder.clone();
                    is_afresh = matches!(spawn_blocking(move || has_bad_sector(&folder)).await, Ok(true));
                }
                self.reached.send_replace(Some(Position(0)));
            }
            tracing::warn!(%folder, %error, rebuilds = is_afresh, "the index starts again");
        }
    }

    /// Takes the indexer across a gap, whose last position is `lost`.
    async fn cross(&self, indexer: Indexer, lost: Position, caller: &Caller) -> Result<Ledger, IndexError> {
        let data = FsDisk::open(&self.data)
            .map_err(Error::file("read", &self.data))
            .map_err(IndexError::NodesState)?;
        let mut crossing =
            spawn_blocking(move || Crossing::begin(indexer, Arc::new(data.read_only()))).await??;
        for pass in [Crossing::rewind, Crossing::post] {
            let mut from = lost.next();
            while from <= crossing.end() {
                let Ok(Response::Log(page)) = caller.ask(Call::Log { from, limit: usize::MAX }).await.answer
                else {
                    tokio::time::sleep(limits::STATEMENT_POLL_PERIOD).await;
                    continue;
                };
                let mut entries = page.proved.entries;
                entries.retain(|entry| entry.position <= crossing.end());
                from = Position(from.0 + entries.len() as u64);
                crossing = spawn_blocking(move || pass(&mut crossing, &entries).map(|()| crossing)).await??;
            }
        }
        spawn_blocking(move || crossing.finish(lost)).await?
    }

    async fn open_and_follow(
        self: Arc<Self>,
        network: NetworkId,
        caller: &Caller,
        is_afresh: bool,
    ) -> Result<Infallible, IndexError> {
        let (folder, open) =
            (self.folder.clone(), if is_afresh { IndexStore::open_afresh } else { IndexStore::open });
        let store = Arc::new(spawn_blocking(move || open(&folder)).await??);
        self.follow(store.clone(), network, caller).await.map_err(|error| store.explain(error))
    }

    /// Deletes the stores that were set aside, if the log has all that they were made from. Says whether that is yet to be known.
    async fn review_set_aside(&self, caller: &Caller) -> bool {
        let Ok(Response::Status(status)) = caller.ask(Call::OwnStatus).await.answer else { return true };
        if status.whole && status.history.policy.waived.is_empty() {
            let folder = self.folder.clone();
            if let Ok(Err(error)) = spawn_blocking(move || delete_set_aside(&folder)).await {
                tracing::warn!(%error, "cannot delete the index that was set aside");
            }
        }
        !status.whole
    }

    async fn follow(
        self: Arc<Self>,
        store: Arc<IndexStore>,
        network: NetworkId,
        caller: &Caller,
    ) -> Result<Infallible, IndexError> {
        // This comes first, since the new store may need the room.
        let mut is_review_due = has_set_aside(&self.folder) && self.review_set_aside(caller).await;
        let (this, opened) = (self.clone(), store.clone());
        let open = move || Indexer::open(opened, network, &this.genesis, this.accounts_csv.as_deref());
        let mut indexer = spawn_blocking(open).await??;
        // The folder may have outlived a log that was given up. The entry after its last shows that as well as the last does.
        while indexer.position() > Position(0) {
            let ask = async |from| caller.ask(Call::Log { from, limit: 1 }).await.answer;
            if let Ok(Response::Log(page)) = ask(indexer.position()).await {
                indexer.confirm(page)?;
                break;
            } else if let Ok(Response::Log(page)) = ask(indexer.wanted()).await {
                indexer = spawn_blocking(move || indexer.take(page).map(|()| indexer)).await??;
                break;
            } else if last_lost(indexer.wanted(), caller).await.is_some()
                && matches!(ask(indexer.position()).await, Err(CallError::HistoryMissing))
                && matches!(ask(indexer.wanted()).await, Err(CallError::HistoryMissing))
            {
                return Err(IndexError::InGap(indexer.position()));
            }
            tokio::time::sleep(limits::STATEMENT_POLL_PERIOD).await;
        }
        // What a query found before now was in another store.
        _ = self.damaged.notified().now_or_never();
        // No sooner, since a store with half of genesis in it would pass for one at position 0.
        *self.store.lock() = Some(store.clone());
        self.trouble.lock().take();
        loop {
            if self.damaged.notified().now_or_never().is_some() {
                return Err(IndexError::Unreadable);
            }
            is_review_due = is_review_due && self.review_set_aside(caller).await;
            self.reached.send_replace(Some(indexer.position()));
            let reply = caller.ask(Call::Log { from: indexer.wanted(), limit: usize::MAX }).await;
            if matches!(reply.answer, Err(CallError::HistoryMissing))
                && let Some(lost) = last_lost(indexer.wanted(), caller).await
            {
                indexer = Indexer::resume(store.clone(), self.cross(indexer, lost, caller).await?);
                continue;
            }
            if let Ok(Response::Log(page)) = reply.answer {
                self.trouble.lock().take();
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

/// The last entry that the node lacks, if this one is waived and the node is whole. Until then an entry may be on its way.
async fn last_lost(wanted: Position, caller: &Caller) -> Option<Position> {
    let Ok(Response::Status(status)) = caller.ask(Call::OwnStatus).await.answer else { return None };
    let policy = status.history.policy;
    if !status.whole || !policy.waives(&(wanted..wanted.next())) {
        return None;
    }
    for waived in policy.waived.into_iter().rev() {
        for from in (waived.start.max(wanted).0..waived.end.0).rev().map(Position) {
            match caller.ask(Call::Log { from, limit: 1 }).await.answer {
                Ok(_) => {}
                Err(problem) => return matches!(problem, CallError::HistoryMissing).then_some(from),
            }
        }
    }
    None
}
