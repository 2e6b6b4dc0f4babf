//! Open ports, and the options of the sockets that they accept.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{Error, Result, limits};

/// A port that is bound but not yet listening. Binding early shows a clash before a long recovery. Listening late
/// means that callers are refused at once during it, and go elsewhere.
pub struct Port {
    setting: &'static str,
    address: SocketAddr,
    socket: TcpSocket,
}

impl Port {
    /// Binds the address. `setting` names it in errors.
    pub fn claim(setting: &'static str, address: SocketAddr) -> Result<Self> {
        let socket = socket_for(address).and_then(|socket| socket.bind(address).map(|()| socket));
        Ok(Self { setting, address, socket: socket.map_err(|cause| refused(setting, address, cause))? })
    }

    /// Starts listening. The listener belongs to the current Tokio runtime.
    pub fn open(self) -> Result<TcpListener> {
        self.socket.listen(limits::LISTEN_BACKLOG).map_err(|cause| refused(self.setting, self.address, cause))
    }
}

fn refused(setting: &'static str, address: SocketAddr, cause: io::Error) -> Error {
    match cause.kind() {
        io::ErrorKind::AddrInUse => Error::PortInUse { setting, address },
        _ => Error::Listen { setting, address, cause },
    }
}

/// A socket with `SO_REUSEADDR`, so that a restarted node can bind its port at once.
pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// Accepts and tunes the next connection, retrying after errors.
pub async fn accept(listener: &TcpListener, keepalive: Duration) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) if tune(&stream, keepalive).is_ok() => return (stream, from),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(limits::ACCEPT_RETRY).await;
            }
        }
    }
}

/// Accepts a few connections in each turn of the runtime, and leaves the rest in the kernel's queue.
///
/// Callers that have waited for a node all dial at once when it starts. Their handshakes would otherwise overflow the
/// thread's queue of tasks, hold up the calls and timers of those who are in, and evict one another half done.
pub struct Paced {
    listener: TcpListener,
    left: usize,
}

impl Paced {
    /// Paces this listener.
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, left: limits::ACCEPTS_PER_TURN }
    }

    /// Like [`accept`].
    pub async fn accept(&mut self, keepalive: Duration) -> (TcpStream, SocketAddr) {
        if self.left == 0 {
            tokio::task::yield_now().await;
            self.left = limits::ACCEPTS_PER_TURN;
        }
        self.left -= 1;
        accept(&self.listener, keepalive).await
    }
}

/// Turns off Nagle's algorithm, and has the kernel detect a dead link with keepalives, which cost the node no wake-
/// ups.
pub fn tune(stream: &TcpStream, keepalive: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(2 * keepalive))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(keepalive).with_interval(keepalive / 2))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn callers_that_dial_at_once_are_let_in_a_few_at_a_time() {
        const CALLERS: usize = 100;
        let listener = Port::claim("test", ([127, 0, 0, 1], 0).into()).unwrap().open().unwrap();
        let dial = |_| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _callers = Vec::from_iter((0..CALLERS).map(dial));
        let (mut listener, begun, mut most_waiting) =
            (Paced::new(listener), Arc::new(AtomicUsize::new(0)), 0);
        for accepted in 1..=CALLERS {
            listener.accept(limits::CLIENT_KEEPALIVE).await;
            most_waiting = most_waiting.max(accepted - begun.load(Relaxed));
            let begun = begun.clone();
            tokio::spawn(async move { begun.fetch_add(1, Relaxed) });
        }
        assert!(most_waiting <= 16, "{most_waiting} handshakes were queued at once");
    }
}
