//! From a socket to a link: TLS 1.3 in which both ends prove their node keys, then a hello each way.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use epochal_protocol::{NetworkId, PublicKey, SecretKey, codec};
use parking_lot::Mutex;
use rand::Rng;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::hello::{Build, ConnectionId, Hello};
use super::{Channel, raw_keys};
use crate::limits;

/// The error of a handshake that was abandoned because both ends dialled at once and the other connection won.
pub const OVERTAKEN: io::ErrorKind = io::ErrorKind::AlreadyExists;

/// Buffered beneath TLS, which would otherwise read the socket 4 KiB at a time.
pub type Stream = TlsStream<BufReader<TcpStream>>;

/// A connection whose handshake is complete.
pub struct Connection {
    /// The node key that the other end proved.
    pub peer: PublicKey,
    /// The channel that the dialling end asked for.
    pub channel: Channel,
    /// The id chosen by the end with the lower key. If a pair has two connections, both ends thus keep the same
    /// one.
    pub id: ConnectionId,
    /// What the other end says that it runs.
    pub build: Build,
    /// The newest wire version that both ends speak.
    pub wire: u16,
    /// The encrypted stream.
    pub stream: Stream,
}

/// Performs handshakes in both directions, and breaks the tie when two nodes dial each other at once.
pub struct Handshaker {
    /// This node's key.
    pub key: PublicKey,
    /// What this node runs.
    pub build: Build,
    network: NetworkId,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    process: u64,
    serial: AtomicU64,
    /// When we last said hello to each peer on the consensus channel.
    greeted: Mutex<BTreeMap<PublicKey, Instant>>,
}

impl Handshaker {
    /// A handshaker that proves `key`, and accepts only peers of `network`.
    pub fn new(key: &SecretKey, build: Build, network: NetworkId) -> Self {
        let (client, server) = raw_keys::configs(key, b"epochal-peer");
        Self {
            key: key.public(),
            build,
            network,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            process: crate::rng().next_u64(),
            serial: AtomicU64::new(0),
            greeted: Mutex::default(),
        }
    }

    /// Performs the dialling end's handshake. It fails unless the other end proves the key `peer`.
    pub async fn call(&self, socket: TcpStream, peer: PublicKey, channel: Channel) -> io::Result<Connection> {
        let (began, name) = (Instant::now(), ServerName::from(socket.peer_addr()?.ip()));
        let mut stream = Stream::from(self.connector.connect(name, buffered(socket)).await?);
        let found = raw_keys::proven_key(&stream)?;
        if found != peer {
            return Err(io::Error::other(format!("another node, {found}, answers at that address")));
        }
        if !self.claim(peer, channel, Some(began)) {
            return Err(OVERTAKEN.into());
        }
        let ours = self.send_hello(&mut stream, channel).await?;
        let heard = Hello::hear(&mut stream, &self.build, self.network).await;
        let (Hello { build, id: theirs, .. }, wire) = heard.map_err(|error| match error.kind() {
            io::ErrorKind::Other => error,
            _ => io::Error::other("it hung up; it may not know this node"),
        })?;
        Ok(Connection { peer, channel, id: if self.key < peer { ours } else { theirs }, build, wire, stream })
    }

    /// Performs the accepting end's handshake. It fails unless `admits` allows the key that the other end proves, or
    /// the node `hears_strangers`.
    pub async fn answer(
        &self,
        socket: TcpStream,
        admits: impl Fn(&PublicKey) -> bool,
        hears_strangers: bool,
    ) -> io::Result<Connection> {
        let began = Instant::now();
        let mut stream = Stream::from(self.acceptor.accept(buffered(socket)).await?);
        let peer = raw_keys::proven_key(&stream)?;
        let is_admitted = admits(&peer);
        if !is_admitted && !hears_strangers {
            return Err(io::Error::other(format!("{peer} is neither a member nor a registered observer")));
        }
        let heard = Hello::hear(&mut stream, &self.build, self.network).await;
        let (Hello { build, channel, id: theirs, .. }, wire) = match heard {
            Ok(heard) => heard,
            // The dialling end logs the failure, and needs our hello to say what differs.
            Err(error) if error.kind() == io::ErrorKind::Other => {
                _ = self.send_hello(&mut stream, Channel::Consensus).await;
                return Err(error);
            }
            Err(_) => return Err(OVERTAKEN.into()),
        };
        // Only the lower key declines to answer, or each might decline the other. Nothing is kept of a stranger.
        if is_admitted && !self.claim(peer, channel, (self.key < peer).then_some(began)) {
            return Err(OVERTAKEN.into());
        }
        let ours = self.send_hello(&mut stream, channel).await?;
        Ok(Connection { peer, channel, id: if self.key < peer { ours } else { theirs }, build, wire, stream })
    }

    /// Whether this handshake may go on: no other with the peer has sent a hello since `began`. When two nodes dial
    /// at once, one connection is thus dropped before it carries any message.
    fn claim(&self, peer: PublicKey, channel: Channel, began: Option<Instant>) -> bool {
        if channel == Channel::Consensus {
            let mut greeted = self.greeted.lock();
            if began.is_some_and(|began| greeted.get(&peer).is_some_and(|&last| last >= began)) {
                return false;
            }
            greeted.insert(peer, Instant::now());
        }
        true
    }

    /// Drops what is kept about a peer that is no longer admitted.
    pub fn forget(&self, peer: &PublicKey) {
        self.greeted.lock().remove(peer);
    }

    async fn send_hello(&self, stream: &mut Stream, channel: Channel) -> io::Result<ConnectionId> {
        let id = ConnectionId { process: self.process, serial: self.serial.fetch_add(1, Relaxed) };
        let hello = Hello::new(self.build, self.network, channel, id);
        stream.write_all(&codec::encode(&hello)).await?;
        stream.flush().await?;
        Ok(id)
    }
}

fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    // Without this limit a vote only waits longer on a narrow link.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(limits::LINK_UNSENT_BYTES);
    BufReader::with_capacity(limits::LINK_BUFFER_BYTES, socket)
}
