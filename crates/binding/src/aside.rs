//! Runs a future that may block, as an outbox does on its disk and its key, without holding up the core's one thread.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;

/// How many may block at once. The client verifies certificates on the same pool of threads, so they must not fill it.
const WIDTH: usize = 32;

pub struct Aside(Arc<Semaphore>);

#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Aside {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(WIDTH)))
    }

    /// Polls it on a thread that may block, which it holds only for each poll. If this is dropped, a poll runs to its end.
    pub async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        let (mut work, woken) = (Box::pin(work), Arc::new(Woken::default()));
        loop {
            let (place, waker) = (self.0.clone().acquire_owned().await, Waker::from(woken.clone()));
            let step = spawn_blocking(move || {
                let _place = place;
                (work.as_mut().poll(&mut Context::from_waker(&waker)), work)
            });
            match step.await {
                Ok((Poll::Ready(output), _)) => return output,
                Ok((Poll::Pending, rest)) => work = rest,
                // It has panicked, or the runtime is stopping. Either ends the core.
                Err(_) => return std::future::pending().await,
            }
            woken.0.notified().await;
        }
    }
}
