//! The driver keeps the credit of an overdrawn peer's link, and gives it back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use epochal_node::{Config, Home, Machine};
use epochal_protocol::{Payload, PublicKey, Time};
use epochal_replica::{Action, Event, Message, Peer};

use crate::solo::{Solo, key};

/// What a link's inbox holds, and what each message takes of that beside its length.
const INBOX_BYTES: usize = 1 << 20;
const OVERHEAD_BYTES: usize = 4 << 10;
/// They overfill an inbox, but not a socket, which would end the connection if the test were slow.
const MESSAGES: usize = 300;

#[derive(Default)]
struct Seen {
    now: AtomicU64,
    overdrawn_until: AtomicU64,
    connections: AtomicUsize,
    charged: AtomicUsize,
    handled: AtomicUsize,
}

/// Does as it is told, in a real shell.
struct Puppet(Receiver<Action>, Arc<Seen>);

impl Machine for Puppet {
    fn handle(&mut self, _: Time, event: Event) {
        match event {
            Event::Connected(_) => _ = self.1.connections.fetch_add(1, SeqCst),
            Event::Message { .. } => _ = self.1.handled.fetch_add(1, SeqCst),
            _ => {}
        }
    }

    fn advance(&mut self, now: Time) -> Vec<Action> {
        self.1.now.store(now.0, SeqCst);
        self.0.try_iter().collect()
    }

    fn deadline(&self) -> Time {
        Time(self.1.now.load(SeqCst)) + Duration::from_millis(10)
    }

    fn charge(&mut self, _: Time, _: &PublicKey, _: &Message) {
        self.1.charged.fetch_add(1, SeqCst);
    }

    fn overdrawn_until(&self, _: &PublicKey) -> Time {
        Time(self.1.overdrawn_until.load(SeqCst))
    }
}

fn start(home: &Home) -> (Sender<Action>, Arc<Seen>, JoinHandle<()>) {
    let ((orders, actions), seen, home) = (channel(), Arc::<Seen>::default(), home.clone());
    let puppet = Puppet(actions, seen.clone());
    (orders, seen, std::thread::spawn(move || _ = epochal_node::run_with(&home, |_, _, _| Ok(puppet))))
}

/// Waits until the count has come so far, and then for long enough to see it go further.
#[track_caller]
fn stops_at(count: &AtomicUsize, expected: usize) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while count.load(SeqCst) < expected && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    std::thread::sleep(Duration::from_millis(300));
    assert_eq!(count.load(SeqCst), expected);
}

#[test]
fn an_overdrawn_peer_is_read_no_further_than_its_inbox_on_any_connection_until_its_time_has_come() {
    let (solo, folder) = (Solo::founded(|_| {}), tempfile::TempDir::new().unwrap());
    let (home, any_port) = (Home::at(folder.path().join("home")), |host| ([127, 0, 0, host], 0).into());
    let config = Config { localnet: true, threads: Some(1), ..Config::new(any_port(1), any_port(2)) };
    home.create(&config, &key(9)).unwrap();
    home.trust(&solo.home.trusted().unwrap()).unwrap();
    let ((to_leader, leader, leading), (to_sender, sender, sending)) = (start(&solo.home), start(&home));
    to_leader.send(Action::Peers(vec![Peer { key: key(9).public(), member: None, address: None }])).unwrap();

    let address = Some(solo.config.peer_listen.to_string());
    let connect = || {
        let before = sender.connections.load(SeqCst);
        for peers in [vec![], vec![Peer { key: key(1).public(), member: None, address: address.clone() }]] {
            to_sender.send(Action::Peers(peers)).unwrap();
        }
        [&sender, &leader].into_iter().for_each(|end| stops_at(&end.connections, before + 1));
    };
    let send = |message: &Message| {
        let action = |_| Action::Send { to: vec![key(1).public()], message: message.clone() };
        (0..MESSAGES).map(action).for_each(|action| to_sender.send(action).unwrap());
    };
    let requests = Payload::new([&solo.transfer(0, 1)]);
    let forward = Message::Forward { requests: requests.clone(), light: 0 };
    let in_inbox = INBOX_BYTES / (epochal_protocol::codec::encode(&forward).len() + OVERHEAD_BYTES);
    assert!(in_inbox < MESSAGES);

    // Other messages keep no credit.
    leader.overdrawn_until.store(Time::NEVER.0, SeqCst);
    connect();
    send(&Message::Answer(solo.transfer(0, 1)));
    stops_at(&leader.handled, MESSAGES);
    send(&forward);
    stops_at(&leader.handled, MESSAGES + in_inbox);

    // The rest is lost with the connection, and a new one brings no new credit.
    connect();
    send(&Message::Overdue(requests));
    stops_at(&leader.charged, MESSAGES + in_inbox);

    leader.overdrawn_until.store(leader.now.load(SeqCst) + 200_000, SeqCst);
    stops_at(&leader.handled, 2 * MESSAGES + in_inbox);

    // All of it has come back, once the turn that handled the last message is over.
    for _ in 0..2 {
        let turn = leader.now.load(SeqCst);
        while leader.now.load(SeqCst) == turn {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    leader.overdrawn_until.store(Time::NEVER.0, SeqCst);
    send(&forward);
    stops_at(&leader.charged, 2 * (MESSAGES + in_inbox));

    for (orders, running) in [(to_leader, leading), (to_sender, sending)] {
        orders.send(Action::Halt("the test is over".into())).unwrap();
        running.join().unwrap();
    }
}
