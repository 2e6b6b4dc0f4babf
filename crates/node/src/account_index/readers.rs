//! Shares the index's reading threads, and the memory of pages that are being made, fairly among credentials.
//!
//! Each queue is first come, first served, and a credential may have only a few places in the common one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use epochal_replica::CallError;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use crate::limits;

/// Who may read next.
pub struct Readers {
    threads: Arc<Semaphore>,
    shares: Mutex<BTreeMap<u32, Weak<Share>>>,
}

/// What one credential may have at once.
struct Share {
    threads: Arc<Semaphore>,
    entries: Arc<Semaphore>,
}

/// The right to make one page.
pub struct Turn {
    threads: Arc<Semaphore>,
    share: Arc<Share>,
    _entries: OwnedSemaphorePermit,
    /// When the page must be sent.
    pub due: Instant,
}

impl Default for Readers {
    fn default() -> Self {
        Self { threads: Arc::new(Semaphore::new(limits::STATEMENT_READERS)), shares: Mutex::default() }
    }
}

async fn acquire(
    from: &Arc<Semaphore>,
    count: usize,
    due: Instant,
) -> Result<OwnedSemaphorePermit, CallError> {
    let permit = timeout_at(due, from.clone().acquire_many_owned(count as u32)).await;
    permit.ok().and_then(Result::ok).ok_or(CallError::Busy)
}

impl Readers {
    /// Waits until a credential has room for a page of so many entries.
    pub async fn turn(&self, credential: u32, entries: usize, due: Instant) -> Result<Turn, CallError> {
        let (share, [usual, _]) = (self.share_of(credential), limits::STATEMENT_ENTRIES);
        let _entries =
            acquire(&share.entries, entries.clamp(usual, limits::CREDENTIAL_PAGE_ENTRIES), due).await?;
        Ok(Turn { threads: self.threads.clone(), share, _entries, due })
    }

    fn share_of(&self, credential: u32) -> Arc<Share> {
        let mut shares = self.shares.lock();
        shares.get(&credential).and_then(Weak::upgrade).unwrap_or_else(|| {
            let [threads, entries] = [limits::CREDENTIAL_READERS, limits::CREDENTIAL_PAGE_ENTRIES]
                .map(|it| Arc::new(Semaphore::new(it)));
            let share = Arc::new(Share { threads, entries });
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(credential, Arc::downgrade(&share));
            share
        })
    }
}

impl Turn {
    /// Does some reading on a thread that may wait for the disk. The thread counts as taken until it ends, though the caller hangs up.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CallError> {
        // A page that has used all its time on its entries still needs its proof.
        let due = self.due + limits::STATEMENT_TIMEOUT;
        let own = (acquire(&self.share.threads, 1, due).await?, self.share.clone());
        let held = (own, acquire(&self.threads, 1, due).await?);
        let read = spawn_blocking(move || {
            let _held = held;
            read()
        });
        timeout_at(due, read).await.ok().and_then(Result::ok).ok_or(CallError::Busy)
    }
}
