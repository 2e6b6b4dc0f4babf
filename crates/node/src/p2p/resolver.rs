//! Name look-ups for dialling peers.
//!
//! The system's resolver blocks a thread, cannot be cancelled, and takes as long as the name's owner likes. So each
//! member has at most one look-up running, on a thread of its own. A member that names dead servers, or changes its
//! address or node key as fast as it can, delays only its own nodes. Threads are bounded by the number of members and
//! seeds, and nothing queues but the diallers, which are cancelled when their address changes.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use epochal_protocol::{MemberId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

/// How many failed addresses are remembered for each owner, who chooses what its name resolves to.
const MAX_FAILED: usize = 32;

/// Who chose an address, and so waits if it is slow to resolve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// The member gave it to the ledger.
    Member(MemberId),
    /// This node's operator configured it for that key.
    Seed(PublicKey),
}

/// Turns `host:port` into socket addresses, blocking meanwhile.
type LookUp = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Resolves names, one at a time for each [`Owner`].
pub struct Resolver {
    look_up: LookUp,
    /// One permit for each owner. The thread holds it, so it outlasts a dialler that is cancelled.
    turns: Mutex<BTreeMap<Owner, Arc<Semaphore>>>,
    /// The addresses at which each owner's handshakes have failed, the latest last.
    failed: Mutex<BTreeMap<Owner, Vec<SocketAddr>>>,
}

impl Resolver {
    /// A resolver that asks the operating system.
    pub fn system() -> Self {
        Self::new(|address| Ok(address.to_socket_addrs()?.collect()))
    }

    /// A resolver that calls `look_up` for whatever is not an IP address.
    pub fn new(look_up: LookUp) -> Self {
        Self { look_up, turns: Mutex::default(), failed: Mutex::default() }
    }

    /// Puts an address last from now on. It took a connection but was not the peer, like a load balancer with no backend.
    pub fn demote(&self, owner: Owner, address: SocketAddr) {
        let mut failed = self.failed.lock();
        let failed = failed.entry(owner).or_default();
        failed.retain(|earlier| *earlier != address);
        failed.push(address);
        failed.drain(..failed.len().saturating_sub(MAX_FAILED));
    }

    /// Resolves `address` once the owner's earlier look-up, if any, has ended.
    pub async fn resolve(&self, owner: Owner, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let turns = self.turns.lock().entry(owner).or_insert_with(|| Arc::new(Semaphore::new(1))).clone();
        let turn = turns.acquire_owned().await.map_err(io::Error::other)?;
        let (look_up, address) = (self.look_up, address.to_owned());
        let (report, found) = oneshot::channel();
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            _ = report.send(look_up(&address));
            drop(turn);
        })?;
        let mut found = found.await.map_err(io::Error::other)??;
        if let Some(failed) = self.failed.lock().get(&owner) {
            found.sort_by_key(|address| failed.iter().position(|failed| failed == address));
        }
        Ok(found)
    }
}
