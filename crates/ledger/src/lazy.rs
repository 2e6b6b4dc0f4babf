//! Work that one thread prepares and any thread may do.

use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

type Work<T> = Box<dyn FnOnce() -> Mutex<T> + Send>;

/// A value that is computed once, by the first thread that needs it. Any other waits for that one.
///
/// So no result depends on who runs the work, or on whether a thread that was given it ever wakes.
pub(crate) struct Lazy<T>(Arc<LazyLock<Mutex<T>, Work<T>>>);

impl<T> Lazy<T> {
    pub fn new(work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(|| Mutex::new(work())))))
    }

    /// Never call this from a [shared part](crate::parallel). A thread that waits for its parts takes up others, so it
    /// could come to wait for itself.
    pub fn get(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect("no thread has panicked over it")
    }
}

impl<T> Clone for Lazy<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
