//! The cores and objects that Java holds, by number. No pointer crosses, so a wrong or stale handle is only an error.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock};

use epochal_binding::{Failure, Kind};
use epochal_protocol::codec::encode;

/// The tables share it, so a number is never used twice.
static NEXT: AtomicI64 = AtomicI64::new(0);

pub struct Handles<T>(RwLock<BTreeMap<i64, Arc<T>>>);

impl<T> Handles<T> {
    pub const fn new() -> Self {
        Self(RwLock::new(BTreeMap::new()))
    }

    /// Returns the encoding of its handle.
    pub fn add(&self, held: T) -> Vec<u8> {
        let handle = NEXT.fetch_add(1, Relaxed);
        self.0.write().unwrap_or_else(PoisonError::into_inner).insert(handle, held.into());
        encode(&handle)
    }

    /// The table is not locked while the caller uses it, which may block.
    pub fn get(&self, handle: i64) -> Result<Arc<T>, Failure> {
        let held = self.0.read().unwrap_or_else(PoisonError::into_inner).get(&handle).cloned();
        held.ok_or_else(|| Failure { message: "the client was closed".into(), kind: Kind::Unknown })
    }

    /// It is dropped outside the lock too, since a module's key closes its session then.
    pub fn remove(&self, handle: i64) -> Option<Arc<T>> {
        self.0.write().unwrap_or_else(PoisonError::into_inner).remove(&handle)
    }
}
