use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use epochal_protocol::MemberId;
use tokio::sync::mpsc;

use super::*;

const NETWORK: NetworkId = NetworkId([7; 32]);

#[derive(Debug, PartialEq)]
enum Heard {
    Connected(u8),
    Disconnected(u8),
    Message(u8, Vec<u8>),
    Stranger(u8),
}

struct Node {
    number: u8,
    address: String,
    peers: Arc<Peers>,
    /// The bytes of unfinished messages that it has been told of.
    progress: Arc<AtomicUsize>,
    heard: mpsc::UnboundedReceiver<(Heard, Option<Credit>)>,
}

fn key(number: u8) -> PublicKey {
    SecretKey::from_seed(&[number; 32]).public()
}

/// Stands in for a message in a wire version. The receiver demands that the version is its link's.
fn frame(wire: u16, message: &[u8]) -> Frame {
    Frame::of(&(wire, message))
}

static DEAD_LOOK_UPS: AtomicUsize = AtomicUsize::new(0);

/// Stands in for the name servers. Those of `.invalid` never answer, and every other name is this machine.
/// `PORT.then` has two addresses, of which the first has that port.
fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    let (host, port) = address.rsplit_once(':').unwrap();
    if host.ends_with(".invalid") {
        DEAD_LOOK_UPS.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_secs(40));
        return Err(io::ErrorKind::TimedOut.into());
    }
    if let Some(first) = host.strip_suffix(".then") {
        return Ok([first, port].map(|port| ([127, 0, 0, 1], port.parse().unwrap()).into()).into());
    }
    Ok(vec![([127, 0, 0, 1], port.parse().unwrap()).into()])
}

async fn until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        sleep(Duration::from_millis(2)).await;
    }
}

impl Node {
    async fn start(number: u8) -> Self {
        Self::start_on(number, NETWORK, |_| {}).await
    }

    async fn start_on(number: u8, network: NetworkId, adjust: impl FnOnce(&mut Config)) -> Self {
        Self::start_build(number, Build::own(), network, adjust).await
    }

    /// A node that speaks this wire version and the one before.
    async fn of_wire(number: u8, wire: u16) -> Self {
        Self::start_build(number, Build::new(wire - 1, wire, "test"), NETWORK, |_| {}).await
    }

    async fn start_build(
        number: u8,
        build: Build,
        network: NetworkId,
        adjust: impl FnOnce(&mut Config),
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut config = Config::new(address, address);
        adjust(&mut config);
        let (ear, heard) = mpsc::unbounded_channel();
        let progress = Arc::<AtomicUsize>::default();
        let reported = progress.clone();
        let deliver = move |from, arrival: Arrival| {
            let from = (0..10).find(|&number| key(number) == from).unwrap();
            _ = ear.send(match arrival {
                Arrival::Connected => (Heard::Connected(from), None),
                Arrival::Disconnected => (Heard::Disconnected(from), None),
                Arrival::Progress(bytes) => {
                    reported.fetch_add(bytes, Relaxed);
                    return Ok(());
                }
                Arrival::Stranger(..) => (Heard::Stranger(from), None),
                Arrival::Message(wire, bytes, credit) => {
                    let (encoded_in, message): (u16, _) = epochal_protocol::codec::decode(bytes)?;
                    assert_eq!(encoded_in, wire);
                    (Heard::Message(from, message), Some(credit))
                }
            });
            Ok(())
        };
        let (secret, runtimes) =
            (SecretKey::from_seed(&[number; 32]), [Handle::current(), Handle::current()]);
        let peers =
            Peers::new(&config, &secret, build, network, runtimes, Resolver::new(look_up), Box::new(deliver));
        tokio::spawn(peers.clone().listen(listener, epochal_serving::limits::PENDING_CONNECTIONS));
        Self { number, address: address.to_string(), peers, progress, heard }
    }

    fn dialled(&self) -> Peer {
        Peer { key: key(self.number), member: None, address: Some(self.address.clone()) }
    }

    fn target(&self) -> Address {
        Address { text: self.address.clone(), owner: Owner::Seed(key(self.number)) }
    }

    fn let_in(&self) -> Peer {
        Peer { key: key(self.number), member: None, address: None }
    }

    fn send(&self, to: &Self, class: TrafficClass, message: &[u8]) {
        self.peers.send(&[key(to.number)], class, |wire| Some(frame(wire, message)));
    }

    async fn next_held(&mut self) -> (Heard, Option<Credit>) {
        timeout(Duration::from_secs(30), self.heard.recv()).await.expect("nothing arrived").unwrap()
    }

    async fn next(&mut self) -> Heard {
        self.next_held().await.0
    }
}

/// Only the first knows the other's address.
async fn pair(caller: u8, host: u8) -> (Node, Node) {
    let (mut caller, mut host) = (Node::start(caller).await, Node::start(host).await);
    host.peers.admit(vec![caller.let_in()]);
    caller.peers.admit(vec![host.dialled()]);
    assert_eq!(caller.next().await, Heard::Connected(host.number));
    assert_eq!(host.next().await, Heard::Connected(caller.number));
    (caller, host)
}

#[tokio::test]
async fn a_names_second_address_is_tried_when_the_first_accepts_and_hangs_up() {
    let balancer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let name = format!("{}.then", balancer.local_addr().unwrap().port());
    tokio::spawn(async move { while balancer.accept().await.is_ok() {} });
    let (mut caller, host) = (Node::start(1).await, Node::start(2).await);
    host.peers.admit(vec![caller.let_in()]);
    caller
        .peers
        .admit(vec![Peer { address: Some(host.address.replace("127.0.0.1", &name)), ..host.dialled() }]);
    assert_eq!(caller.next().await, Heard::Connected(2));
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_whichever_key_dials() {
    for (first, second) in [(1, 2), (2, 1)] {
        let (mut caller, host) = pair(first, second).await;
        let messages = [0, 1, 20_000, 20_000, 3, 2 << 20, 5].map(|length| vec![length as u8; length]);
        messages.iter().for_each(|message| host.send(&caller, TrafficClass::Votes, message));
        for message in messages {
            assert!(caller.next().await == Heard::Message(second, message));
        }
    }
}

#[tokio::test]
async fn two_that_dial_each_other_at_once_make_one_link_and_keep_it() {
    for _ in 0..20 {
        let (one, mut two) = (Node::start(1).await, Node::start(2).await);
        one.peers.admit(vec![two.let_in()]);
        two.peers.admit(vec![one.let_in()]);
        let dial = async |from: &Node, to: &Node| {
            let connection = from.peers.dial(key(to.number), &to.target(), Channel::Consensus).await;
            connection.map(|connection| from.peers.install(connection, None)).is_ok()
        };
        let (first, second) = tokio::join!(dial(&one, &two), dial(&two, &one));
        assert_ne!(first, second);
        // Neither has a dialler, so a link that both gave up would stay down.
        one.send(&two, TrafficClass::Votes, b"hello");
        assert_eq!(
            [two.next().await, two.next().await],
            [Heard::Connected(1), Heard::Message(1, b"hello".into())]
        );
    }
}

#[tokio::test]
async fn a_restarted_peer_replaces_its_stale_link_at_once() {
    for (first, second) in [(1, 2), (2, 1)] {
        let (stale, mut host) = pair(first, second).await;
        stale.peers.admit(vec![host.let_in()]);
        let mut restarted = Node::start(first).await;
        restarted.peers.admit(vec![host.dialled()]);
        assert_eq!(
            [host.next().await, host.next().await],
            [Heard::Disconnected(first), Heard::Connected(first)]
        );
        host.send(&restarted, TrafficClass::Votes, b"welcome back");
        assert_eq!(restarted.next().await, Heard::Connected(second));
        assert_eq!(restarted.next().await, Heard::Message(second, b"welcome back".into()));
    }
}

#[tokio::test]
async fn a_stranger_is_heard_only_on_request_and_is_no_peer_until_it_is_admitted() {
    let (mut host, mut stranger) = (Node::start(1).await, Node::start(2).await);
    host.peers.hear_strangers(true);
    stranger.peers.admit(vec![host.dialled()]);
    assert_eq!(stranger.next().await, Heard::Connected(1));
    stranger.send(&host, TrafficClass::Votes, b"ping");
    assert_eq!(host.next().await, Heard::Stranger(2));
    host.send(&stranger, TrafficClass::Votes, b"fetch");
    assert_eq!(stranger.next().await, Heard::Message(1, b"fetch".into()));
    assert_eq!(host.peers.connected(), []);

    host.peers.hear_strangers(false);
    assert_eq!(stranger.next().await, Heard::Disconnected(1));
    host.peers.admit(vec![stranger.let_in()]);
    assert_eq!(host.next().await, Heard::Connected(2));
}

#[tokio::test]
async fn strangers_other_networks_and_impostors_get_no_link() {
    let (mut host, stranger) = (Node::start(1).await, Node::start(2).await);
    let foreigner = Node::start_on(3, NetworkId::ZERO, |_| {}).await;
    host.peers.admit(vec![foreigner.let_in()]);
    for (caller, expected) in [(&stranger, 1), (&foreigner, 1), (&foreigner, 4)] {
        assert!(caller.peers.dial(key(expected), &host.target(), Channel::Consensus).await.is_err());
    }
    until(|| host.peers.traffic.refused.load(Relaxed) >= 2).await;
    assert!(host.heard.try_recv().is_err());
}

#[tokio::test]
async fn a_member_with_no_wire_version_in_common_gets_no_link_and_is_told_ours() {
    for (theirs, ours, told) in
        [(5, 7, "wire versions 6 to 7, and not 4 to 5"), (7, 5, "4 to 5, and not 6 to 7")]
    {
        let (caller, mut host) = (Node::of_wire(2, theirs).await, Node::of_wire(1, ours).await);
        host.peers.admit(vec![caller.let_in()]);
        let refusal = caller.peers.dial(key(1), &host.target(), Channel::Consensus).await.err().unwrap();
        assert!(refusal.to_string().contains(told), "{refusal}");
        until(|| host.peers.traffic.refused.load(Relaxed) == 1).await;
        assert!(host.heard.try_recv().is_err());
    }
}

/// It would stop without a turn while another validator counted on it. With no link, none counts on it.
#[tokio::test]
async fn a_member_of_the_release_that_took_no_turns_gets_no_link() {
    let (old, mut host) = (Node::of_wire(2, 7).await, Node::start(1).await);
    host.peers.admit(vec![old.let_in()]);
    let refusal = old.peers.dial(key(1), &host.target(), Channel::Consensus).await.err().unwrap();
    assert!(refusal.to_string().contains("and not 6 to 7"), "{refusal}");
    until(|| host.peers.traffic.refused.load(Relaxed) == 1).await;
    assert!(host.heard.try_recv().is_err());
}

#[tokio::test]
async fn each_link_speaks_the_newest_version_of_both_and_a_message_is_encoded_once_for_each() {
    for class in TrafficClass::ALL {
        let mut sender = Node::of_wire(1, 6).await;
        let mut others = Vec::new();
        for (number, wire) in [(2, 5), (3, 5), (4, 6), (5, 7)] {
            others.push(Node::of_wire(number, wire).await);
        }
        others.iter().for_each(|other| other.peers.admit(vec![sender.let_in()]));
        sender.peers.admit(others.iter().map(Node::dialled).collect());
        for other in &mut others {
            assert_eq!(other.next().await, Heard::Connected(1));
            assert!(matches!(sender.next().await, Heard::Connected(_)));
        }
        let (keys, encoded) = ([2, 3, 4, 5].map(key), Mutex::new(Vec::new()));
        sender.peers.send(&keys, class, |wire| (wire == 6).then(|| frame(wire, b"a new kind")));
        sender.peers.send(&keys, class, |wire| {
            encoded.lock().push(wire);
            Some(frame(wire, &[wire as u8]))
        });
        assert_eq!(encoded.into_inner(), [6, 5]);
        for (other, wire) in others.iter_mut().zip([5, 5, 6, 6]) {
            if wire == 6 {
                assert_eq!(other.next().await, Heard::Message(1, b"a new kind".into()));
            }
            assert_eq!(other.next().await, Heard::Message(1, vec![wire]));
            other.send(&sender, class, b"reply");
            assert_eq!(sender.next().await, Heard::Message(other.number, b"reply".into()));
        }
        assert_eq!(keys.map(|key| sender.peers.builds()[&key].wire), [5, 5, 6, 7]);
    }
}

#[tokio::test]
async fn frames_that_waited_for_a_bulk_link_are_not_sent_to_a_peer_that_has_changed_its_version() {
    let (mut sender, stale) = (Node::of_wire(1, 6).await, Node::of_wire(2, 5).await);
    let mut upgraded = Node::of_wire(2, 6).await;
    // The sender still holds a link from the old process, when the new one answers at its address.
    sender.peers.admit(vec![stale.let_in()]);
    stale.peers.admit(vec![sender.dialled()]);
    assert_eq!(sender.next().await, Heard::Connected(2));
    sender.peers.admit(vec![upgraded.dialled()]);
    upgraded.peers.admit(vec![sender.let_in()]);
    sender.send(&upgraded, TrafficClass::CatchUp, b"in the old version");
    let is_open = |link: &Link| link.id.is_some();
    until(|| sender.peers.known.lock()[&key(2)].links[Channel::Bulk as usize].as_ref().is_some_and(is_open))
        .await;
    sender.send(&upgraded, TrafficClass::CatchUp, b"in the new version");
    assert_eq!(upgraded.next().await, Heard::Message(1, b"in the new version".into()));
}

#[tokio::test]
async fn a_peer_is_cut_off_when_no_longer_admitted_and_redials_until_it_is_again() {
    let (mut caller, mut host) = pair(1, 2).await;
    host.peers.admit(vec![]);
    assert_eq!((host.next().await, caller.next().await), (Heard::Disconnected(1), Heard::Disconnected(2)));
    until(|| host.peers.traffic.refused.load(Relaxed) >= 2).await;
    host.peers.admit(vec![caller.let_in()]);
    assert_eq!(caller.next().await, Heard::Connected(2));
}

#[tokio::test]
async fn a_malformed_or_oversized_message_costs_the_link() {
    // This one would decode, so only its size can cost the link.
    let oversized = frame(WIRE_VERSION, &vec![0; epochal_replica::limits::MAX_MESSAGE_BYTES - 5]);
    assert_eq!(oversized.body().len(), epochal_replica::limits::MAX_MESSAGE_BYTES + 1);
    for frame in [Frame::of(&1u8), oversized] {
        let (caller, mut host) = pair(1, 2).await;
        caller.peers.send(&[key(2)], TrafficClass::Votes, |_| Some(frame.clone()));
        assert_eq!(host.next().await, Heard::Disconnected(1));
    }
}

#[tokio::test]
async fn a_flood_of_bulk_fills_only_its_own_queues() {
    let (mut caller, mut host) = pair(1, 2).await;
    let chunk = vec![0; 3 * TrafficClass::CatchUp.window() / 4];
    caller.send(&host, TrafficClass::CatchUp, &chunk);
    let _unhandled = host.next_held().await;
    until(|| {
        caller.send(&host, TrafficClass::CatchUp, &chunk);
        caller.peers.traffic.bulk.dropped.load(Relaxed) > 0
    })
    .await;
    caller.send(&host, TrafficClass::Votes, b"vote");
    assert!(host.next().await == Heard::Message(1, b"vote".into()));

    host.send(&caller, TrafficClass::CatchUp, b"answer");
    assert_eq!(caller.next().await, Heard::Message(2, b"answer".into()));
    assert_eq!(caller.peers.traffic.bulk.received.messages.load(Relaxed), 1);
}

#[tokio::test]
async fn a_large_page_is_reported_while_it_arrives_and_a_large_block_is_not() {
    let (caller, mut host) = pair(1, 2).await;
    for (class, is_reported) in [(TrafficClass::Payloads, false), (TrafficClass::CatchUp, true)] {
        caller.send(&host, class, &vec![0; 1 << 20]);
        host.next().await;
        assert_eq!(host.progress.load(Relaxed) > 0, is_reported);
    }
}

#[tokio::test]
async fn bulk_reaches_a_peer_that_cannot_be_dialled() {
    let (mut caller, host) = pair(1, 2).await;
    for address in [None, Some("127.0.0.1:1".into())] {
        host.peers.admit(vec![Peer { key: key(1), member: None, address }]);
        host.send(&caller, TrafficClass::CatchUp, b"question");
        assert_eq!(caller.next().await, Heard::Message(2, b"question".into()));
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_seed_is_dialled_by_its_route_and_from_the_given_address() {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = Node::start_on(1, NETWORK, |config| {
        config.seeds.push(Seed { key: key(2), address: "bank.invalid:7100".into(), until_epoch: None });
        config.routes.insert("bank.invalid:7100".into(), proxy.local_addr().unwrap().to_string());
        config.dial_from = Some([127, 0, 0, 9].into());
    })
    .await;
    node.peers.admit(vec![]);
    assert_eq!(proxy.accept().await.unwrap().1.ip(), IpAddr::from([127, 0, 0, 9]));
}

#[tokio::test]
async fn members_that_keep_moving_to_dead_names_delay_nobody_else() {
    const MOVERS: u8 = 50;
    let (mut caller, host) = (Node::start(1).await, Node::start(2).await);
    host.peers.admit(vec![caller.let_in()]);
    // Each changes its node key too, which must not gain it another look-up.
    let movers = |round: u8| {
        (0..MOVERS).map(move |member| Peer {
            key: PublicKey([[member, round]; 16].as_flattened().try_into().unwrap()),
            member: Some(MemberId((10 + member).into())),
            address: Some(format!("{round}.invalid:7100")),
        })
    };
    for round in 0..20 {
        caller.peers.admit(movers(round).collect());
        sleep(Duration::from_millis(5)).await;
    }
    let address = Some(host.address.replace("127.0.0.1", "bank.example"));
    caller
        .peers
        .admit(movers(20).chain([Peer { key: key(2), member: Some(MemberId(2)), address }]).collect());
    assert_eq!(caller.next().await, Heard::Connected(2));
    assert!(DEAD_LOOK_UPS.load(Relaxed) <= MOVERS.into());
}
