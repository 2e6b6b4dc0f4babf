//! Connections to other nodes. It owns the set of admitted peers, their diallers and their links.
//!
//! A link is a TLS connection on which both ends have proved their node keys. Each pair of nodes keeps one consensus
//! link open, dialled by whichever can reach the other. Votes, payloads and requests each have a stream of their own on it.
//! A second, bulk link is opened by the first to need it, so that catching up has its own threads and its own congestion window.
//! Sending never blocks: a message that cannot be queued is dropped.
//! Each link speaks the newest wire version that its two ends have in common.

mod channel;
mod frame;
mod handshake;
mod hello;
mod link;
mod outbox;
mod patience;
mod piece;
pub mod raw_keys;
mod resolver;
mod strangers;
#[cfg(test)]
mod tests;
mod traffic;
mod wire;

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_protocol::codec::Malformed;
use epochal_protocol::{NetworkId, PublicKey, SecretKey};
use epochal_replica::Peer;
use epochal_replica::streams::TrafficClass;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use self::channel::Channel;
pub use self::frame::Frame;
use self::handshake::{Connection, Handshaker, OVERTAKEN};
use self::hello::ConnectionId;
pub use self::hello::{Build, Hello, SOFTWARE};
pub use self::link::Credit;
use self::link::Windows;
use self::outbox::Outbox;
use self::patience::{Patience, RoundTrip, Slowest};
pub use self::raw_keys::key_in;
use self::resolver::Owner;
pub use self::resolver::Resolver;
use self::strangers::Strangers;
pub use self::traffic::Traffic;
pub use self::wire::{WIRE_VERSION, WIRE_VERSIONS, WireVersion};
use crate::runtime::listen;
use crate::runtime::lobby::Lobby;
use crate::runtime::pending::{Authenticated, PendingConnections};
use crate::{Config, Seed, limits};

/// News of a peer. `Connected` and `Disconnected` alternate, and refer to its consensus link.
pub enum Arrival<'a> {
    /// The link is up.
    Connected,
    /// The link is down, and what was in flight on it is lost.
    Disconnected,
    /// The link's wire version, a message encoded in it, and the credit that the message holds until it is handled.
    Message(u16, &'a [u8], Credit),
    /// Likewise, from a node that is not admitted. Its link is not announced.
    Stranger(u16, &'a [u8], Credit),
    /// So many more bytes have come of a page or a chunk that is not yet whole.
    Progress(usize),
}

/// The callback for arrivals. If it finds a message malformed, the link is closed.
pub type Deliver = Box<dyn Fn(PublicKey, Arrival) -> Result<(), Malformed> + Send + Sync>;

/// This node's end of the peer-to-peer network.
pub struct Peers {
    handshaker: Handshaker,
    resolver: Resolver,
    seeds: Vec<Seed>,
    dial_from: Option<IpAddr>,
    routes: BTreeMap<String, String>,
    /// Where the links of each channel run.
    runtimes: [Handle; 2],
    deliver: Deliver,
    slowest: Slowest,
    known: Mutex<BTreeMap<PublicKey, Known>>,
    /// Locked after `known`, where both are.
    strangers: Mutex<Strangers<Link>>,
    /// What has crossed the links.
    pub traffic: Traffic,
}

/// Where a node is dialled.
#[derive(Clone, PartialEq)]
struct Address {
    text: String,
    owner: Owner,
}

/// A connection before its handshake, and the address that took it.
type Reached = (TcpStream, SocketAddr, RoundTrip);

/// A node that may connect.
struct Known {
    address: Option<Address>,
    dialler: Option<Task>,
    /// What it ran when it last connected.
    build: Option<Build>,
    /// Tells the dialler that the consensus link has ended.
    lost: Arc<Notify>,
    /// Credit for incoming messages, by channel.
    inbound: [Windows; 2],
    links: [Option<Link>; 2],
}

struct Link {
    outbox: Outbox,
    /// `None` while a bulk link is being dialled.
    id: Option<ConnectionId>,
    task: Task,
}

/// A task that is aborted when this is dropped.
struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Known {
    fn new() -> Self {
        let inbound = [Windows::new(&TrafficClass::ALL), Windows::new(&[TrafficClass::CatchUp])];
        Self { address: None, dialler: None, build: None, lost: Arc::default(), inbound, links: [None, None] }
    }

    fn link(&mut self, channel: Channel) -> &mut Option<Link> {
        &mut self.links[channel as usize]
    }

    fn is_connected(&self) -> bool {
        self.links[Channel::Consensus as usize].is_some()
    }
}

impl Peers {
    /// Starts with no peers. `runtimes` are where consensus links and bulk links run, in that order.
    pub fn new(
        config: &Config,
        key: &SecretKey,
        build: Build,
        network: NetworkId,
        runtimes: [Handle; 2],
        resolver: Resolver,
        deliver: Deliver,
    ) -> Arc<Self> {
        Arc::new(Self {
            handshaker: Handshaker::new(key, build, network),
            resolver,
            seeds: config.seeds.iter().filter(|seed| seed.until_epoch.is_none()).cloned().collect(),
            dial_from: config.dial_from,
            routes: config.routes.clone(),
            runtimes,
            deliver,
            slowest: Slowest::default(),
            known: Mutex::default(),
            strangers: Mutex::new(Strangers::new()),
            traffic: Traffic::default(),
        })
    }

    /// Replaces the set of nodes that may be connected. Permanent seeds always may.
    pub fn admit(self: &Arc<Self>, peers: Vec<Peer>) {
        let mut wanted = BTreeMap::new();
        for Peer { key, member, address } in peers {
            let owner = member.map_or(Owner::Seed(key), Owner::Member);
            wanted.insert(key, address.map(|text| Address { text, owner }));
        }
        // A configured address overrides the one in a checkpoint, which may be old.
        for Seed { key, address, .. } in &self.seeds {
            wanted.insert(*key, Some(Address { text: address.clone(), owner: Owner::Seed(*key) }));
        }
        wanted.remove(&self.handshaker.key);

        let mut known = self.known.lock();
        self.strangers.lock().dismiss(|key| wanted.contains_key(key));
        for (key, unwanted) in known.extract_if(.., |key, _| !wanted.contains_key(key)) {
            self.handshaker.forget(&key);
            if unwanted.is_connected() {
                self.announce(key, Arrival::Disconnected);
            }
        }
        for (key, address) in wanted {
            let peer = known.entry(key).or_insert_with(Known::new);
            if peer.address != address {
                let dialler = |address| self.clone().stay_connected(key, address, peer.lost.clone());
                peer.dialler =
                    address.clone().map(|address| self.spawn(Channel::Consensus, dialler(address)));
                peer.address = address;
            }
        }
    }

    /// Sets whether a few nodes that are not admitted may connect.
    pub fn hear_strangers(&self, hears: bool) {
        self.strangers.lock().set_open(hears);
    }

    /// Never waits. The message is lost to a peer that is not connected, or is far behind in reading.
    ///
    /// `encode` gives its frame in a wire version, if it has one there. It is called at most once for each version.
    pub fn send(
        self: &Arc<Self>,
        to: &[PublicKey],
        class: TrafficClass,
        encode: impl Fn(u16) -> Option<Frame>,
    ) {
        // Outside an upgrade every link speaks our newest version, so nothing is encoded under the lock.
        let (newest, channel) = (self.handshaker.build.wire, Channel::of(class));
        let (frame, mut older_frames) = (encode(newest), BTreeMap::new());
        let mut known = self.known.lock();
        for key in to {
            let Some(peer) = known.get_mut(key) else {
                if let Some(Link { outbox, .. }) = self.strangers.lock().link(key) {
                    _ = encode(outbox.wire).map(|frame| outbox.offer(class, &frame));
                }
                continue;
            };
            let Some(wire) = peer.link(Channel::Consensus).as_ref().map(|link| link.outbox.wire) else {
                continue;
            };
            if peer.link(channel).is_none()
                && let Some(address) = peer.address.clone()
            {
                let outbox = Outbox::new(wire);
                let task = self.spawn(channel, self.clone().open_bulk(*key, address, outbox.clone()));
                *peer.link(channel) = Some(Link { outbox, id: None, task });
            }
            // A peer that cannot be dialled gets its bulk messages over the one link that there is.
            let link =
                peer.links[channel as usize].as_ref().or(peer.links[Channel::Consensus as usize].as_ref());
            let outbox = &link.expect("it is connected").outbox;
            let frame = match outbox.wire {
                wire if wire == newest => &frame,
                wire => older_frames.entry(wire).or_insert_with(|| encode(wire)),
            };
            if frame.as_ref().is_some_and(|frame| !outbox.offer(class, frame)) {
                self.traffic.on(channel).dropped.fetch_add(1, Relaxed);
            }
        }
    }

    /// The peers to which there is a consensus link.
    pub fn connected(&self) -> Vec<PublicKey> {
        self.known.lock().iter().filter(|(_, peer)| peer.is_connected()).map(|(key, _)| *key).collect()
    }

    /// What this node runs, and what each admitted peer ran when it last connected.
    pub fn builds(&self) -> BTreeMap<PublicKey, Build> {
        let known = self.known.lock();
        let peers = known.iter().filter_map(|(key, peer)| Some((*key, peer.build?)));
        peers.chain([(self.handshaker.key, self.handshaker.build)]).collect()
    }

    /// Accepts connections from peers for as long as the node runs. At most `strangers` are in their handshakes.
    pub async fn listen(self: Arc<Self>, listener: TcpListener, strangers: usize) {
        let mut pending = PendingConnections::new(strangers, limits::HANDSHAKE);
        // Anyone can make us do a handshake, so that is kept off the threads that carry votes.
        let runtime = &self.runtimes[Channel::Bulk as usize];
        let mut lobby = Lobby::new(listener, vec![runtime.clone()]);
        loop {
            let (socket, from) = lobby.next(strangers, &pending).await;
            let slowest = self.slowest.get();
            _ = listen::tune_one_of(
                self.known.lock().len(),
                &socket,
                slowest.keepalive().max(limits::PEER_KEEPALIVE),
            );
            pending.set_patience(slowest.handshake());
            let peers = self.clone();
            let handshake = |authenticated: Authenticated| async move {
                let is_known = |key: &PublicKey| peers.known.lock().contains_key(key);
                let hears_strangers = peers.strangers.lock().is_open();
                match peers.handshaker.answer(socket, is_known, hears_strangers).await {
                    Ok(connection) if is_known(&connection.peer) => {
                        peers.install(connection, None);
                        authenticated.set();
                    }
                    Ok(connection) => peers.install_stranger(connection, from.ip()),
                    Err(error) if error.kind() == OVERTAKEN => {}
                    Err(error) => {
                        peers.traffic.refused.fetch_add(1, Relaxed);
                        tracing::debug!(%from, %error, "refused a connection");
                    }
                }
            };
            pending.spawn(runtime, from.ip(), handshake).await;
        }
    }

    /// Dials a peer whenever it has no consensus link, with jittered exponential back-off.
    async fn stay_connected(self: Arc<Self>, key: PublicKey, address: Address, lost: Arc<Notify>) {
        let is_connected = || self.known.lock().get(&key).is_some_and(Known::is_connected);
        let (mut pause, mut last_error) = (limits::FIRST_REDIAL, String::new());
        let mut patience = Patience::default();
        loop {
            if !is_connected() {
                let dial = async {
                    let connected = patience.connect(|limit| self.reach(&address, limit)).await?;
                    // The peer's own dial may have won meanwhile.
                    if is_connected() {
                        return Err(OVERTAKEN.into());
                    }
                    self.shake_hands(connected, key, address.owner, Channel::Consensus).await
                };
                match dial.await {
                    Ok(connection) => self.install(connection, None),
                    Err(error) if error.kind() == OVERTAKEN => {}
                    // A first failure may only mean that the peer's own dial has won.
                    Err(error) if pause > limits::FIRST_REDIAL && error.to_string() != last_error => {
                        last_error = error.to_string();
                        tracing::info!(peer = ?key, address = address.text, %error, "cannot reach a peer; will keep trying");
                    }
                    Err(_) => {}
                }
            }
            let since = Instant::now();
            while is_connected() {
                lost.notified().await;
            }
            if since.elapsed() > limits::LONGEST_REDIAL {
                (pause, last_error) = (limits::FIRST_REDIAL, String::new());
            }
            sleep(pause.mul_f64(crate::rng().random_range(0.5..1.25))).await;
            pause = (2 * pause).min(limits::LONGEST_REDIAL);
        }
    }

    /// Dials a bulk link. If that fails, what was queued for it goes over the consensus link.
    async fn open_bulk(self: Arc<Self>, key: PublicKey, address: Address, unsent: Outbox) {
        match self.dial(key, &address, Channel::Bulk).await {
            Ok(connection) => self.install(connection, Some(unsent)),
            Err(error) => {
                tracing::debug!(peer = ?key, address = address.text, %error, "cannot open a bulk link");
                // It can reach us, though we cannot reach it.
                let mut known = self.known.lock();
                if let Some(link) =
                    known.get_mut(&key).and_then(|peer| peer.link(Channel::Consensus).as_ref())
                {
                    unsent.pass_to(&link.outbox);
                }
                drop(known);
                self.forget_own_link(key, Channel::Bulk, &error);
            }
        }
    }

    /// Dials once, briefly.
    async fn dial(&self, key: PublicKey, address: &Address, channel: Channel) -> io::Result<Connection> {
        let connected = self.reach(address, limits::CONNECT).await?;
        self.shake_hands(connected, key, address.owner, channel).await
    }

    async fn shake_hands(
        &self,
        (socket, target, round_trip): Reached,
        key: PublicKey,
        owner: Owner,
        channel: Channel,
    ) -> io::Result<Connection> {
        self.slowest.note(round_trip);
        listen::tune_one_of(self.known.lock().len(), &socket, round_trip.keepalive())?;
        let call = Box::pin(self.handshaker.call(socket, key, channel));
        let outcome = timeout(round_trip.handshake(), call).await.unwrap_or_else(|late| Err(late.into()));
        if outcome.as_ref().is_err_and(|error| error.kind() != OVERTAKEN) {
            self.resolver.demote(owner, target);
        }
        outcome
    }

    /// Connects to the first of a name's addresses that answers within the limit.
    async fn reach(&self, address: &Address, limit: Duration) -> io::Result<Reached> {
        let mut connected = Err(io::Error::other("its name has no address"));
        let route = self.routes.get(&address.text).unwrap_or(&address.text);
        for target in self.resolver.resolve(address.owner, route).await? {
            connected = self.connect(target, limit).await;
            if connected.is_ok() {
                break;
            }
        }
        connected
    }

    async fn connect(&self, target: SocketAddr, limit: Duration) -> io::Result<Reached> {
        let (socket, began) = (listen::socket_for(target)?, Instant::now());
        if let Some(local) = self.dial_from {
            socket.bind((local, 0).into())?;
        }
        Ok((timeout(limit, socket.connect(target)).await??, target, RoundTrip(began.elapsed())))
    }

    /// Makes the connection its pair's link, unless a later one is. `waiting` was queued during the dial.
    fn install(self: &Arc<Self>, connection: Connection, waiting: Option<Outbox>) {
        let Connection { peer: key, channel, id, build, wire, stream } = connection;
        let mut known = self.known.lock();
        let Some(peer) = known.get_mut(&key) else { return };
        if peer.link(channel).as_ref().and_then(|link| link.id).is_some_and(|held| !id.supersedes(held)) {
            return;
        }
        if channel == Channel::Consensus {
            // What was in flight on the old link is lost, and the replica must know to send it again.
            if peer.is_connected() {
                *peer.link(Channel::Bulk) = None;
                self.announce(key, Arrival::Disconnected);
            }
            self.announce(key, Arrival::Connected);
            peer.build = Some(build);
        }
        let outbox = Outbox::new(wire);
        if let Some(waiting) = waiting {
            waiting.pass_to(&outbox);
        }
        let (peers, unsent, inbound) = (self.clone(), outbox.clone(), peer.inbound[channel as usize].clone());
        let task = self.spawn(channel, async move {
            let deliver =
                |message: &[u8], credit| (peers.deliver)(key, Arrival::Message(wire, message, credit));
            let report = |bytes| _ = (peers.deliver)(key, Arrival::Progress(bytes));
            let patience = peers.slowest.get().silence();
            let error =
                link::carry(stream, patience, unsent, inbound, peers.traffic.on(channel), deliver, report)
                    .await;
            peers.forget_own_link(key, channel, &error);
        });
        *peer.link(channel) = Some(Link { outbox, id: Some(id), task });
    }

    fn install_stranger(self: &Arc<Self>, connection: Connection, from: IpAddr) {
        let Connection { peer: key, channel, id, wire, stream, .. } = connection;
        let known = self.known.lock();
        if channel != Channel::Consensus || known.contains_key(&key) {
            return;
        }
        self.strangers.lock().seat(key, from, |inbound| {
            let outbox = Outbox::new(wire);
            let (peers, unsent) = (self.clone(), outbox.clone());
            let task = self.spawn(Channel::Bulk, async move {
                let deliver =
                    |message: &[u8], credit| (peers.deliver)(key, Arrival::Stranger(wire, message, credit));
                let carry = link::carry(
                    stream,
                    limits::STRANGER_VISIT,
                    unsent,
                    inbound,
                    peers.traffic.on(channel),
                    deliver,
                    |_| (),
                );
                _ = timeout(limits::STRANGER_VISIT, carry).await;
            });
            Link { outbox, id: Some(id), task }
        });
    }

    /// Called by a link's task as it ends. The link may have been replaced by then.
    fn forget_own_link(&self, key: PublicKey, channel: Channel, error: &io::Error) {
        let mut known = self.known.lock();
        let Some(peer) = known.get_mut(&key) else { return };
        let forgotten = peer.link(channel).take_if(|link| link.task.0.id() == tokio::task::id());
        if forgotten.is_some() && channel == Channel::Consensus {
            *peer.link(Channel::Bulk) = None;
            peer.lost.notify_one();
            self.announce(key, Arrival::Disconnected);
            let reason = if error.kind() == io::ErrorKind::UnexpectedEof {
                "it hung up".into()
            } else {
                error.to_string()
            };
            tracing::info!(peer = ?key, reason, "lost a peer");
        }
    }

    /// Called with `known` locked, which keeps the announcements in order.
    fn announce(&self, key: PublicKey, arrival: Arrival) {
        _ = (self.deliver)(key, arrival);
    }

    fn spawn(&self, channel: Channel, task: impl Future<Output = ()> + Send + 'static) -> Task {
        Task(self.runtimes[channel as usize].spawn(task).abort_handle())
    }
}
