//! Delays and cuts the links between validators, and delays those of clients to other sites, without root.
//!
//! A validator dials from a loopback address of its own, and dials each peer at a loopback address that
//! stands for that peer, so the proxy knows both ends of a connection without reading it. Only links
//! that the run delays or may cut come this way. A client dials an address that stands for its own site and the validator.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::layout::Layout;
use crate::round_trips::RoundTrips;
use crate::workload::{Action, Event};

/// One direction of a link holds at most this many reads of this size; then the sender has to wait.
const CHUNKS_IN_FLIGHT: usize = 256;
const CHUNK_BYTES: usize = 128 << 10;

const DIALLERS: u8 = 1;
const STAND_INS: u8 = 2;
const CLIENTS_STAND_INS: u8 = 3;
/// All the clients of a validator that fails may dial another at once.
const BACKLOG: u32 = 4096;

pub struct Proxy {
    layout: Arc<Layout>,
    host: usize,
    round_trips: RoundTrips,
    /// The validators that some event may isolate.
    cuttable: BTreeSet<u32>,
    /// For each validator, its side of the cuts. Only those on one side hear each other.
    sides: watch::Sender<Vec<u32>>,
}

impl Proxy {
    pub fn new(layout: Arc<Layout>, host: usize, round_trips: RoundTrips, events: &[Event]) -> Self {
        let cuts = events.iter().filter(|event| event.action == Action::Isolate);
        let cuttable =
            cuts.flat_map(|cut| layout.validators().filter(|&validator| cut.whom.may_name(validator)));
        let (cuttable, sides) = (cuttable.collect(), watch::Sender::new(vec![0; layout.places.len()]));
        Self { layout, host, round_trips, cuttable, sides }
    }

    fn is_needed(&self) -> bool {
        !self.round_trips.is_zero() || !self.cuttable.is_empty()
    }

    fn delay(&self, a: u32, b: u32) -> Duration {
        self.round_trips.one_way(self.layout.place(a).site, self.layout.place(b).site)
    }

    /// The peers that a validator of this host dials through the proxy.
    fn diverted(&self, from: u32) -> impl Iterator<Item = u32> {
        self.layout.validators().filter(move |&to| {
            let may_be_cut = self.cuttable.contains(&from) || self.cuttable.contains(&to);
            // A loopback address cannot dial another machine.
            let remote = self.layout.place(to).host != self.host;
            self.is_needed() && to != from && (may_be_cut || remote || !self.delay(from, to).is_zero())
        })
    }

    /// How many pairs of validators are linked through this proxy.
    pub fn pairs(&self) -> usize {
        let local = self.layout.validators_on(self.host).into_iter();
        local.map(|from| self.diverted(from).count()).sum::<usize>().div_ceil(2)
    }

    pub fn dial_from(&self, validator: u32) -> Option<IpAddr> {
        self.is_needed().then(|| loopback(DIALLERS, validator).into())
    }

    pub fn routes(&self, from: u32) -> BTreeMap<String, String> {
        self.diverted(from).map(|to| (self.layout.peer_address(to), self.stand_in(to).to_string())).collect()
    }

    fn stand_in(&self, validator: u32) -> SocketAddr {
        (loopback(STAND_INS, validator), self.layout.hosts[self.host].proxy_port).into()
    }

    /// The validators that this host's clients at a site dial through the proxy, and where.
    fn far_from(&self, site: u32) -> impl Iterator<Item = (u32, SocketAddr)> {
        let (host, places) = (&self.layout.hosts[self.host], &self.layout.places);
        let has_clients = self.layout.loaders.contains(&self.host) && host.site.is_none_or(|own| own == site);
        let is_far = move |&to: &u32| {
            let theirs = self.layout.place(to).site;
            has_clients && theirs != site && !self.round_trips.one_way(site, theirs).is_zero()
        };
        let address = move |to| loopback(CLIENTS_STAND_INS, site * places.len() as u32 + to);
        self.layout.validators().filter(is_far).map(move |to| (to, (address(to), host.proxy_port).into()))
    }

    /// For each site, the endpoints that its clients reach through the proxy.
    pub fn client_routes(&self) -> Vec<BTreeMap<String, SocketAddr>> {
        let routes = |site| self.far_from(site).map(|(to, at)| (self.layout.endpoint(to), at)).collect();
        self.layout.sites().map(routes).collect()
    }

    pub fn isolate(&self, validators: &[u32]) {
        self.sides.send_modify(|sides| {
            let side = sides.iter().max().map_or(0, |highest| highest + 1);
            validators.iter().for_each(|&validator| sides[validator as usize] = side);
        });
    }

    pub fn heal(&self) {
        self.sides.send_modify(|sides| sides.fill(0));
    }

    /// Carries traffic for as long as the runtime lives.
    pub fn serve(self: &Arc<Self>, runtime: &Handle) -> Result<()> {
        let _inside = runtime.enter();
        for to in self.layout.validators() {
            tokio::spawn(self.clone().accept(listen(self.stand_in(to))?, None, to));
        }
        for site in self.layout.sites() {
            for (to, address) in self.far_from(site) {
                tokio::spawn(self.clone().accept(listen(address)?, Some(site), to));
            }
        }
        Ok(())
    }

    /// Takes the connections to a validator, either of the clients at a site or of its peers.
    async fn accept(self: Arc<Self>, listener: TcpListener, site: Option<u32>, to: u32) {
        loop {
            match (listener.accept().await, site) {
                (Ok((stream, _)), Some(site)) => _ = tokio::spawn(self.clone().link_client(stream, site, to)),
                (Ok((stream, SocketAddr::V4(source))), None) => {
                    let from = source.ip().to_bits().wrapping_sub(loopback(DIALLERS, 0).to_bits());
                    if self.layout.validators().contains(&from) {
                        tokio::spawn(self.clone().link(stream, from, to));
                    }
                }
                (Ok(_), None) => {}
                (Err(error), _) => {
                    eprintln!("the proxy cannot accept a connection: {error}");
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    async fn link(self: Arc<Self>, dialler: TcpStream, from: u32, to: u32) -> io::Result<()> {
        // A dialler that gives up during a cut must not leave its socket behind.
        let hung_up = async {
            while !dialler.ready(Interest::READABLE).await?.is_read_closed() {
                sleep(Duration::from_secs(1)).await;
            }
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            () = self.connected(Some((from, to))) => {}
            result = hung_up => return result,
        }
        let peer = TcpStream::connect(self.layout.peer_address(to)).await?;
        self.join(dialler, peer, self.delay(from, to), Some((from, to))).await
    }

    /// No cut affects a client. It waits a round trip for its connection, as it would for TCP's handshake.
    async fn link_client(self: Arc<Self>, client: TcpStream, site: u32, to: u32) -> io::Result<()> {
        let delay = self.round_trips.one_way(site, self.layout.place(to).site);
        sleep(2 * delay).await;
        let node = TcpStream::connect(self.layout.api_address(to)).await?;
        self.join(client, node, delay, None).await
    }

    /// Carries bytes both ways. `ends` are the validators, if a cut between them applies.
    async fn join(
        &self,
        dialler: TcpStream,
        peer: TcpStream,
        delay: Duration,
        ends: Option<(u32, u32)>,
    ) -> io::Result<()> {
        dialler.set_nodelay(true)?;
        peer.set_nodelay(true)?;
        let ((from_dialler, to_dialler), (from_peer, to_peer)) = (dialler.into_split(), peer.into_split());
        tokio::try_join!(
            self.carry(from_dialler, to_peer, delay, ends),
            self.carry(from_peer, to_dialler, delay, ends)
        )?;
        Ok(())
    }

    /// A cut holds bytes back in silence, as a real one does, and they flow again when it heals.
    async fn carry(
        &self,
        source: OwnedReadHalf,
        mut sink: OwnedWriteHalf,
        delay: Duration,
        ends: Option<(u32, u32)>,
    ) -> io::Result<()> {
        let (wire, mut arrivals) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let send = async move {
            while let Ok(room) = wire.reserve().await {
                let Some(chunk) = read(&source).await else { break };
                room.send((Instant::now() + delay, chunk));
            }
            Ok(())
        };
        let deliver = async {
            while let Some((due, chunk)) = arrivals.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                self.connected(ends).await;
                sink.write_all(&chunk).await?;
            }
            self.connected(ends).await;
            sink.shutdown().await
        };
        tokio::try_join!(send, deliver).map(|_| ())
    }

    async fn connected(&self, ends: Option<(u32, u32)>) {
        let Some((a, b)) = ends else { return };
        let together = |sides: &Vec<u32>| sides[a as usize] == sides[b as usize];
        if !together(&self.sides.borrow()) {
            let _ = self.sides.subscribe().wait_for(together).await;
        }
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().with_context(|| format!("the proxy cannot listen on {address}"))
}

/// Takes a buffer only once there is something to read, since most links are idle. Nothing at the end.
async fn read(source: &OwnedReadHalf) -> Option<Vec<u8>> {
    thread_local!(static BUFFER: std::cell::RefCell<Vec<u8>> = vec![0; CHUNK_BYTES].into());
    loop {
        source.readable().await.ok()?;
        match BUFFER.with_borrow_mut(|buffer| source.try_read(buffer).map(|len| buffer[..len].to_vec())) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            chunk => return chunk.ok().filter(|chunk| !chunk.is_empty()),
        }
    }
}

fn loopback(block: u8, validator: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, block, 0, 1).to_bits() + validator)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn bytes_are_delayed_between_sites_and_held_until_a_cut_heals() {
        let layout = Arc::new(Layout::local(2, 2, None).unwrap());
        let round_trip = Duration::from_millis(60);
        let proxy = Arc::new(Proxy::new(layout.clone(), 0, RoundTrips::Even(60), &[]));
        proxy.serve(&Handle::current()).unwrap();
        let listener = TcpListener::bind(layout.peer_address(1)).await.unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((proxy.dial_from(0).unwrap(), 0).into()).unwrap();
        let mut near =
            socket.connect(proxy.routes(0)[&layout.peer_address(1)].parse().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();

        let sent = Instant::now();
        near.write_u8(1).await.unwrap();
        let echo = far.read_u8().await.unwrap();
        far.write_u8(echo).await.unwrap();
        assert_eq!(near.read_u8().await.unwrap(), 1);
        assert!(sent.elapsed() >= round_trip);

        proxy.isolate(&[1]);
        near.write_u8(2).await.unwrap();
        assert!(timeout(3 * round_trip, far.read_u8()).await.is_err());
        proxy.heal();
        assert_eq!(far.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn a_client_is_delayed_only_on_its_way_to_another_site_and_is_never_cut_off() {
        let layout = Arc::new(Layout::local(2, 2, None).unwrap());
        let proxy = Arc::new(Proxy::new(layout.clone(), 0, RoundTrips::Even(60), &[]));
        proxy.serve(&Handle::current()).unwrap();
        proxy.isolate(&[1]);
        let routes = proxy.client_routes().swap_remove(0);
        assert!(routes.keys().eq([&layout.endpoint(1)]));

        let (listener, began) = (TcpListener::bind(layout.api_address(1)).await.unwrap(), Instant::now());
        let mut client = TcpStream::connect(routes[&layout.endpoint(1)]).await.unwrap();
        client.write_u8(1).await.unwrap();
        let (mut node, _) = listener.accept().await.unwrap();
        let echo = node.read_u8().await.unwrap();
        node.write_u8(echo).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 1);
        assert!(began.elapsed() >= Duration::from_millis(120));
    }
}
