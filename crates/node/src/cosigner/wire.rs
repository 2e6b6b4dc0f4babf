//! A connection between a node and its cosigner: TLS 1.3 in which each proves the key that the other has pinned, the
//! cosigner's greeting, and then requests and answers, each behind its length.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{PublicKey, SecretKey, codec};
use rustls::pki_types::ServerName;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::home::pairing::Paired;
use crate::p2p::{Frame, raw_keys};
use crate::runtime::listen;
use crate::{Config, limits};

/// The number is that of the messages in `epochal_consensus::cosigning`.
const PROTOCOL: &[u8] = b"epochal-cosigner/3";

pub type Stream = TlsStream<TcpStream>;

/// The cosigner sends it once it has checked the node's key.
#[derive(BorshSerialize, BorshDeserialize)]
struct Greeting {
    machine: Option<[u8; 32]>,
}

/// The same for all processes and containers under one running kernel. Machines that share a hypervisor differ in it.
fn machine() -> Option<[u8; 32]> {
    std::fs::read("/proc/sys/kernel/random/boot_id").ok().map(|boot| Sha256::digest(boot).into())
}

/// The node's end.
pub struct Dialler {
    /// Where it dials.
    pub address: String,
    cosigner: PublicKey,
    connector: TlsConnector,
    /// A cosigner on this machine is refused, since one snapshot would hold both.
    refused_machine: Option<[u8; 32]>,
}

impl Dialler {
    pub fn new(paired: &Paired, config: &Config) -> Self {
        Self {
            address: config.routes.get(&paired.address).unwrap_or(&paired.address).clone(),
            cosigner: paired.pairing.cosigner,
            connector: Arc::new(raw_keys::configs(&paired.link_key, PROTOCOL).0).into(),
            refused_machine: machine().filter(|_| !config.cosigner_shares_machine),
        }
    }

    /// An error says what is wrong in words for the operator.
    pub async fn dial(&self) -> io::Result<Stream> {
        // A look-up cannot be cancelled, so it has no timeout, and only one is ever running.
        let mut socket = Err(io::Error::other("its name has no address"));
        for address in tokio::net::lookup_host(&self.address).await? {
            socket = within(limits::COSIGNER_CONNECT, TcpStream::connect(address)).await;
            if socket.is_ok() {
                break;
            }
        }
        let advise = |error| {
            io::Error::other(format!("{error}; start `epochal cosigner` there, and check the firewall"))
        };
        within(limits::COSIGNER_SILENCE, self.greet(socket.map_err(advise)?)).await
    }

    async fn greet(&self, socket: TcpStream) -> io::Result<Stream> {
        listen::tune(&socket, limits::PEER_KEEPALIVE)?;
        let name = ServerName::from(socket.peer_addr()?.ip());
        let advise = |error: io::Error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)) => {
                io::Error::other("it runs another release; install this node's there, and restart it")
            }
            _ => error,
        };
        let mut stream = Stream::from(self.connector.connect(name, socket).await.map_err(advise)?);
        if raw_keys::proven_key(&stream)? != self.cosigner {
            return Err(io::Error::other(
                "it is not the one that this home is paired with; correct the address, or run `epochal cosigner pair --replace`",
            ));
        }
        let Greeting { machine } = receive(&mut stream).await?;
        if machine.is_some() && machine == self.refused_machine {
            return Err(io::Error::other(
                "it runs on this node's machine, so one snapshot could roll both back; move it, or set \
                 `cosigner_shares_machine = true` in config.toml",
            ));
        }
        Ok(stream)
    }
}

/// The cosigner's end.
pub struct Answerer {
    node: PublicKey,
    acceptor: TlsAcceptor,
    greeting: Frame,
}

impl Answerer {
    pub fn new(key: &SecretKey, node: PublicKey) -> Self {
        let acceptor = Arc::new(raw_keys::configs(key, PROTOCOL).1).into();
        Self { node, acceptor, greeting: Frame::of(&Greeting { machine: machine() }) }
    }

    /// Fails unless the caller proves the paired node's key.
    pub async fn answer(&self, socket: TcpStream) -> io::Result<Stream> {
        let mut stream = Stream::from(self.acceptor.accept(socket).await?);
        if raw_keys::proven_key(&stream)? != self.node {
            return Err(io::Error::other("it is not the paired node"));
        }
        send(&mut stream, &self.greeting).await.map(|()| stream)
    }
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), frame: &Frame) -> io::Result<()> {
    stream.write_all(frame.whole()).await?;
    stream.flush().await
}

/// Fails if no whole message comes in time. A running node pings far more often.
pub async fn receive<T: BorshDeserialize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let read = async {
        let length = stream.read_u32_le().await? as usize;
        if length > limits::COSIGNER_FRAME_BYTES {
            return Err(io::Error::other("a message is too long"));
        }
        let mut body = vec![0; length];
        stream.read_exact(&mut body).await?;
        codec::decode(&body).map_err(io::Error::other)
    };
    within(limits::COSIGNER_SILENCE, read).await.map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => io::Error::other("it hung up"),
        _ => error,
    })
}

async fn within<T>(limit: std::time::Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, work).await.unwrap_or_else(|_| Err(io::Error::other("it does not answer")))
}
