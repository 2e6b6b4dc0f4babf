//! Open ports, and the options of the sockets that they accept.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::limits;

/// Why a port cannot be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}; check `{setting}` in the config")]
pub struct Refused {
    /// The name of the setting that gives the address.
    pub setting: &'static str,
    /// The address.
    pub address: SocketAddr,
    /// The operating system's error.
    pub cause: io::Error,
}

/// A port that is bound but not yet listening. Binding early shows a clash before a long recovery. Listening late
/// means that callers are refused at once during it, and go elsewhere.
pub struct Port {
    setting: &'static str,
    address: SocketAddr,
    socket: TcpSocket,
}

impl Port {
    /// Binds the address. `setting` names it in errors.
    pub fn claim(setting: &'static str, address: SocketAddr) -> Result<Self, Refused> {
        let socket = socket_for(address).and_then(|socket| socket.bind(address).map(|()| socket));
        Ok(Self { setting, address, socket: socket.map_err(|cause| Refused { setting, address, cause })? })
    }

    /// Starts listening. The listener belongs to the current Tokio runtime.
    pub fn open(self) -> Result<TcpListener, Refused> {
        let Self { setting, address, socket } = self;
        socket.listen(limits::LISTEN_BACKLOG).map_err(|cause| Refused { setting, address, cause })
    }
}

/// A socket with `SO_REUSEADDR`, so that a restarted node can bind its port at once.
pub fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// Accepts the next connection, retrying after errors.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(limits::ACCEPT_RETRY).await;
            }
        }
    }
}

/// Has another runtime watch the socket.
pub fn move_to(runtime: &tokio::runtime::Handle, stream: TcpStream) -> io::Result<TcpStream> {
    let _entered = runtime.enter();
    TcpStream::from_std(stream.into_std()?)
}

/// Turns off Nagle's algorithm, and has the kernel detect a dead link with keepalives, which cost the node no wake-
/// ups.
pub fn tune(stream: &TcpStream, keepalive: Duration) -> io::Result<()> {
    tune_one_of(1, stream, keepalive)
}

/// The same for one of so many `links`. Each probe is two packets, so a quiet link is probed less often the more there are. It is given
/// up later too, since a machine that is busy with a thousand handshakes would otherwise lose its links and have to make them again.
pub fn tune_one_of(links: usize, stream: &TcpStream, keepalive: Duration) -> io::Result<()> {
    let quiet = keepalive.max(limits::KEEPALIVE_PER_LINK * links as u32);
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(quiet.max(2 * keepalive)))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(quiet).with_interval(keepalive / 2))
}
