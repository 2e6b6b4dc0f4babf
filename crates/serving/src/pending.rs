//! Bounds the connections that have not yet authenticated, in number and in time.
//!
//! When there are too many, the oldest from [the source that holds most](super::crowding) is closed. Refusing new ones
//! instead would let anyone block the port with a few idle sockets.
//!
//! An aborted task keeps its socket until its runtime next turns to it, which a busy one may not do for seconds. So a
//! socket counts until it is closed, and new connections meanwhile wait in the kernel's queue, where they take no descriptor.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;

use super::crowding::{Crowd, Source};
use crate::limits;

/// Owns the tasks of one port's unauthenticated connections.
pub struct PendingConnections {
    connections: Crowd<Pending>,
    /// The addresses that have lately authenticated, and those from before. The second set is dropped when the first is full.
    familiar: [HashSet<IpAddr>; 2],
    most: usize,
    /// One for each socket that is open, evicted or not. There is an eighth more than `most`, so that accepting need not wait
    /// for each eviction in turn.
    sockets: Arc<Semaphore>,
    patience: Duration,
}

struct Pending {
    from: IpAddr,
    authenticated: Authenticated,
    task: AbortHandle,
}

/// A flag that a connection's task sets once the other end has authenticated.
#[derive(Clone, Default)]
pub struct Authenticated(Arc<(AtomicBool, Mutex<Option<OwnedSemaphorePermit>>)>);

impl Authenticated {
    /// Exempts the connection from the timeout, from eviction and from the count of sockets.
    pub fn set(&self) {
        self.0.0.store(true, Relaxed);
        self.0.1.lock().take();
    }

    /// Whether the other end has authenticated.
    pub fn is_set(&self) -> bool {
        self.0.0.load(Relaxed)
    }
}

/// A connection's task, and its place among the sockets, which is given back after the task has been dropped.
struct Running<F> {
    task: F,
    place: Place,
}

struct Place(Authenticated);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.0.1.lock().take();
    }
}

impl PendingConnections {
    /// Keeps at most `most`, each for as long as `patience`.
    pub fn new(most: usize, patience: Duration) -> Self {
        let sockets = Arc::new(Semaphore::new(most + most.div_ceil(8)));
        Self { connections: Crowd::default(), familiar: Default::default(), most, sockets, patience }
    }

    /// Sets the time that later connections have.
    pub fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    /// Runs a connection's task on `runtime`, and ends it unless it authenticates in time. It waits while too many sockets
    /// are open.
    pub async fn spawn<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        runtime: &Handle,
        from: IpAddr,
        task: impl FnOnce(Authenticated) -> F,
    ) {
        self.sweep();
        if self.connections.len() >= self.most
            && let Some(evicted) = self.connections.evict()
        {
            evicted.task.abort();
        }
        let permit = self.sockets.clone().acquire_owned().await.ok();
        let (authenticated, patience) =
            (Authenticated(Arc::new((false.into(), permit.into()))), self.patience);
        // Boxed, so that the abort handle of a finished task keeps little memory alive.
        let running =
            Running { task: Box::pin(task(authenticated.clone())), place: Place(authenticated.clone()) };
        let task = runtime.spawn(async move {
            let mut running = running;
            if tokio::time::timeout(patience, &mut running.task).await.is_err() && running.place.0.is_set() {
                (&mut running.task).await;
            }
        });
        self.connections
            .insert(self.source(from), Pending { from, authenticated, task: task.abort_handle() });
    }

    /// An address, with what this port remembers of it.
    pub fn source(&self, address: IpAddr) -> Source {
        Source { address, is_familiar: self.familiar.iter().any(|set| set.contains(&address)) }
    }

    /// Forgets the connections that have ended or authenticated, and remembers where the latter came from.
    fn sweep(&mut self) {
        let [lately, before] = &mut self.familiar;
        self.connections.retain(|Pending { from, authenticated, task, .. }| {
            let (has_ended, has_authenticated) = (task.is_finished(), authenticated.is_set());
            if has_authenticated && lately.insert(*from) && lately.len() >= limits::FAMILIAR_ADDRESSES {
                *before = std::mem::take(lately);
            }
            !has_authenticated && !has_ended
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use futures_util::FutureExt;
    use tokio::sync::oneshot;
    use tokio::time::Instant;

    use super::*;

    const MOST: usize = 64;

    /// The receiver fails when the connection is closed.
    async fn connection(
        pending: &mut PendingConnections,
        from: impl Into<IpAddr>,
        known: bool,
    ) -> oneshot::Receiver<()> {
        let (present, evicted) = oneshot::channel();
        let task = |authenticated: Authenticated| {
            if known {
                authenticated.set();
            }
            async move {
                let _present = present;
                std::future::pending().await
            }
        };
        pending.spawn(&Handle::current(), from.into(), task).await;
        evicted
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_displaces_only_itself_and_a_silent_connection_leaves_in_time() {
        let (mut pending, start) = (PendingConnections::new(MOST, limits::HANDSHAKE), Instant::now());
        let slow = connection(&mut pending, [10, 0, 0, 1], false).await;
        let known = connection(&mut pending, [10, 0, 0, 2], true).await;
        let mut flood = Vec::new();
        for _ in 0..2 * MOST {
            flood.push(connection(&mut pending, [10, 0, 0, 2], false).await);
        }
        for connection in flood.into_iter().take(MOST) {
            connection.await.unwrap_err();
        }
        assert!(start.elapsed().is_zero());
        slow.await.unwrap_err();
        assert_eq!(start.elapsed(), limits::HANDSHAKE);
        assert!(tokio::time::timeout(10 * limits::HANDSHAKE, known).await.is_err());
    }

    #[tokio::test]
    async fn nothing_is_kept_of_those_who_were_let_in() {
        let mut pending = PendingConnections::new(MOST, limits::HANDSHAKE);
        for _ in 0..2 * MOST {
            _ = connection(&mut pending, [10, 0, 0, 1], true).await;
        }
        assert_eq!(pending.connections.len(), 1);
    }

    #[test]
    fn an_evicted_socket_counts_until_its_busy_runtime_has_closed_it() {
        // Nothing runs on it until the test says so.
        let busy = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (mut pending, socket) = (PendingConnections::new(MOST, limits::HANDSHAKE), Arc::new(()));
        let mut knock = || {
            let task = |_| {
                std::future::pending().map({
                    let socket = socket.clone();
                    move |()| drop(socket)
                })
            };
            pending.spawn(busy.handle(), [10, 0, 0, 1].into(), task).now_or_never().is_some()
        };
        (0..10 * MOST).for_each(|_| _ = knock());
        assert_eq!(Arc::strong_count(&socket) - 1, MOST + MOST / 8);
        busy.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
        assert!(knock());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_many_addresses_of_one_network_displaces_only_itself() {
        let floods: [fn(u8) -> IpAddr; 2] = [
            |nth| [0x2001, 0xdb8, 1, 0, 0, 0, nth.into(), 0].into(),
            |nth| [0x2001, 0xdb8, 1, nth.into(), 0, 0, 0, 1].into(),
        ];
        for flood in floods {
            let (mut pending, mut honest) = (PendingConnections::new(MOST, limits::HANDSHAKE), Vec::new());
            for from in [IpAddr::from([10, 0, 0, 1]), [0x2001, 0xdb8, 2, 0, 0, 0, 0, 1].into()].repeat(2) {
                honest.push(connection(&mut pending, from, false).await);
            }
            for nth in 0..=u8::MAX {
                _ = connection(&mut pending, flood(nth), false).await;
            }
            assert!(honest.into_iter().all(|evicted| evicted.now_or_never().is_none()), "{}", flood(0));
        }
    }

    /// Whether a handshake outlasts so many connections, each from an address of its own.
    async fn outlasts(pending: &mut PendingConnections, from: [u8; 4], flood: Range<u32>) -> bool {
        let honest = connection(pending, from, false).await;
        for nth in flood {
            _ = connection(pending, nth.to_be_bytes(), false).await;
        }
        tokio::time::timeout(Duration::from_millis(1), honest).await.is_err()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_more_addresses_than_places_does_not_displace_one_that_has_authenticated() {
        let mut pending = PendingConnections::new(MOST, limits::HANDSHAKE);
        _ = connection(&mut pending, [10, 0, 0, 1], true).await;
        assert!(outlasts(&mut pending, [10, 0, 0, 1], 0..50 * MOST as u32).await);
    }

    /// As behind a proxy. The caller has authenticated before, and the flood never does.
    #[test]
    #[epochal_known_bug::known_bug("K234", fails_with = "the flood displaced the caller")]
    fn a_flood_does_not_displace_a_caller_that_shares_its_address() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let (mut pending, proxy) = (PendingConnections::new(MOST, limits::HANDSHAKE), [10, 0, 0, 1]);
            _ = connection(&mut pending, proxy, true).await;
            let caller = connection(&mut pending, proxy, false).await;
            for _ in 0..50 * MOST {
                _ = connection(&mut pending, proxy, false).await;
            }
            let is_kept = tokio::time::timeout(Duration::from_millis(1), caller).await.is_err();
            assert!(is_kept, "the flood displaced the caller");
        });
    }

    /// Each try has about one chance in seven.
    #[tokio::test(start_paused = true)]
    async fn a_new_caller_that_keeps_trying_gets_through_such_a_flood() {
        let mut pending = PendingConnections::new(MOST, limits::HANDSHAKE);
        for start in (0..1000).map(|nth| nth << 8) {
            if outlasts(&mut pending, [10, 0, 0, 1], start..start + 2 * MOST as u32).await {
                return;
            }
        }
        panic!("it was displaced every time");
    }

    #[tokio::test(start_paused = true)]
    async fn addresses_that_have_authenticated_cannot_take_every_place() {
        let (mut pending, flood) = (PendingConnections::new(MOST, limits::HANDSHAKE), 0..4 * MOST as u32);
        for nth in flood.clone() {
            _ = connection(&mut pending, nth.to_be_bytes(), true).await;
        }
        assert!(outlasts(&mut pending, [10, 0, 0, 1], flood).await);
    }
}
