//! The driver keeps the credit of an overdrawn peer's stream, and gives it back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use epochal_node::{Config, Home, Machine};
use epochal_protocol::{Payload, PublicKey, Time};
use epochal_replica::streams::TrafficClass;
use epochal_replica::{Action, Event, Message, Peer};

use crate::solo::{Solo, key};

/// They overfill a window of payloads, but not the sender's queue.
const MESSAGES: usize = 40;

#[derive(Default)]
struct Seen {
    now: AtomicU64,
    overdrawn_until: AtomicU64,
    connections: AtomicUsize,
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

    fn pay(&mut self, now: Time, _: &PublicKey, class: TrafficClass, _: usize) -> Result<(), Time> {
        let until = Time(self.1.overdrawn_until.load(SeqCst));
        if class == TrafficClass::Payloads && now < until { Err(until) } else { Ok(()) }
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
fn an_overdrawn_peer_is_read_no_further_than_its_window_on_any_connection_until_its_time_has_come() {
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
    let list = Message::Overdue(Payload::new(&vec![solo.transfer(0, 1); 2300]));
    let credit = TrafficClass::Payloads.credit(epochal_protocol::codec::encode(&list).len());
    let in_window = TrafficClass::Payloads.window() / credit;
    assert!(in_window < MESSAGES, "{credit}");

    // Its other streams are still read.
    leader.overdrawn_until.store(Time::NEVER.0, SeqCst);
    connect();
    send(&list);
    stops_at(&leader.handled, in_window);
    send(&Message::Answer(solo.transfer(0, 1)));
    stops_at(&leader.handled, MESSAGES + in_window);

    // The rest is lost with the connection, and a new one brings no new credit.
    connect();
    send(&list);
    stops_at(&leader.handled, MESSAGES + in_window);

    leader.overdrawn_until.store(leader.now.load(SeqCst) + 200_000, SeqCst);
    stops_at(&leader.handled, 2 * MESSAGES + in_window);

    // All of it has come back.
    connect();
    leader.overdrawn_until.store(Time::NEVER.0, SeqCst);
    send(&list);
    stops_at(&leader.handled, 2 * (MESSAGES + in_window));

    for (orders, running) in [(to_leader, leading), (to_sender, sending)] {
        orders.send(Action::Halt("the test is over".into())).unwrap();
        running.join().unwrap();
    }
}
