//! Where new connections wait for their handshakes, which begin a few at a time and [in turn by source](super::crowding).
//!
//! Callers that have waited for a node all dial at once when it starts. Unpaced, their handshakes would hold up the calls
//! and timers of those who are in, and evict one another half done. They cannot wait in the kernel's queue, because that
//! treats all addresses alike, and a flood would fill it. Taking a connection from there costs far less than a handshake.

use std::net::SocketAddr;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{unconstrained, yield_now};

use super::crowding::Crowd;
use super::listen;
use super::pending::PendingConnections;
use crate::limits;

/// Owns a listener, and the connections from it on which nothing has been read yet.
pub struct Lobby {
    listener: TcpListener,
    waiting: Crowd<(TcpStream, SocketAddr)>,
    /// Where the handshakes run.
    runtimes: Vec<Handle>,
    /// How many more may begin in this turn of theirs.
    left: usize,
}

impl Lobby {
    /// A lobby for handshakes that run on these runtimes.
    pub fn new(listener: TcpListener, runtimes: Vec<Handle>) -> Self {
        Self { listener, waiting: Crowd::default(), runtimes, left: limits::HANDSHAKES_PER_TURN }
    }

    /// The connection whose handshake is to begin next among `pending`. At most `places` are kept waiting.
    pub async fn next(&mut self, places: usize, pending: &PendingConnections) -> (TcpStream, SocketAddr) {
        if self.left == 0 {
            join_all(self.runtimes.iter().map(|runtime| runtime.spawn(yield_now()))).await;
            self.left = limits::HANDSHAKES_PER_TURN;
        }
        self.left -= 1;
        for _ in 0..limits::ACCEPTS_PER_HANDSHAKE {
            let Some(Ok((socket, from))) = unconstrained(self.listener.accept()).now_or_never() else {
                break;
            };
            self.waiting.insert(pending.source(from.ip()), (socket, from));
            if self.waiting.len() > places {
                self.waiting.evict();
            }
        }
        match self.waiting.take_turn() {
            Some(connection) => connection,
            None => listen::accept(&self.listener).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::listen::Port;

    fn lobby() -> (Lobby, PendingConnections) {
        let listener = Port::claim("test", ([127, 0, 0, 1], 0).into()).unwrap().open().unwrap();
        (Lobby::new(listener, vec![Handle::current()]), PendingConnections::new(1, limits::HANDSHAKE))
    }

    async fn dial(lobby: &Lobby, from: IpAddr, times: usize) -> Vec<TcpStream> {
        let mut callers = Vec::new();
        for _ in 0..times {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind((from, 0).into()).unwrap();
            callers.push(socket.connect(lobby.listener.local_addr().unwrap()).await.unwrap());
        }
        callers
    }

    #[tokio::test]
    async fn callers_that_dial_at_once_are_let_in_a_few_at_a_time() {
        const CALLERS: usize = 100;
        let ((mut lobby, pending), begun, mut most_waiting) = (lobby(), Arc::new(AtomicUsize::new(0)), 0);
        let _callers = dial(&lobby, [127, 0, 0, 1].into(), CALLERS).await;
        for accepted in 1..=CALLERS {
            lobby.next(CALLERS, &pending).await;
            most_waiting = most_waiting.max(accepted - begun.load(Relaxed));
            let begun = begun.clone();
            tokio::spawn(async move { begun.fetch_add(1, Relaxed) });
        }
        assert!(most_waiting <= 16, "{most_waiting} handshakes were queued at once");
    }

    /// Once it has left the kernel's queue, the caller has an even chance of each turn.
    #[tokio::test]
    async fn a_caller_behind_a_flood_from_another_address_does_not_wait_for_its_handshakes() {
        let ((mut lobby, pending), honest) = (lobby(), IpAddr::from([127, 0, 0, 1]));
        let _before = dial(&lobby, [127, 0, 0, 2].into(), 400).await;
        let _caller = dial(&lobby, honest, 1).await;
        let _after = dial(&lobby, [127, 0, 0, 2].into(), 200).await;
        for _ in 0..50 {
            if lobby.next(100, &pending).await.1.ip() == honest {
                return assert!(lobby.waiting.len() <= 100);
            }
        }
        panic!("fifty of the flood's handshakes came first");
    }
}
