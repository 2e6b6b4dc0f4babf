//! The observers of a validator that tells the lie `crowd`. Each is a real node shell, with a key and connections of its
//! own, on threads of the validator's process. The director registers their keys on the ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use epochal_byzantine::{Crowder, observer_keys};
use epochal_node::{Config, Home, Machine};
use epochal_protocol::{PublicKey, Time};
use epochal_replica::{Action, Event, Peer};
use parking_lot::Mutex;

/// How often an observer renews all its requests.
const PERIOD: Duration = Duration::from_millis(100);

/// Whom the observers are to crowd. With nobody, they disconnect.
pub type Targets = Arc<Mutex<Vec<Peer>>>;

/// Starts the observers of the validator whose home this is. They end with the process.
pub fn start(validator: &Home, targets: &Targets) -> Result<()> {
    let (own, trusted) = (validator.config()?, validator.trusted()?);
    // Nobody calls an observer, so any free ports will do. A configuration must not name one address twice.
    let any_port = |host| ([127, 0, 0, host], 0).into();
    let config = Config {
        localnet: true,
        threads: Some(1),
        dial_from: own.dial_from,
        routes: own.routes,
        ..Config::new(any_port(1), any_port(2))
    };
    for (nth, key) in observer_keys(validator.node_key()?.public()).enumerate() {
        let home = Home::at(validator.path().join("observers").join(nth.to_string()));
        if home.trusted().is_err() {
            // The validator may have been killed while it was making this home.
            _ = std::fs::remove_dir_all(home.path());
            home.create(&config, &key)?;
            home.trust(&trusted)?;
        }
        let observer = Observer { targets: targets.clone(), ..Observer::default() };
        std::thread::spawn(move || {
            if let Err(error) = epochal_node::run_with(&home, |_, _, _| Ok(observer)) {
                eprintln!("observer {nth} stopped: {error}");
                // Fail the run, which would otherwise pass without the attack having taken place.
                std::process::exit(1);
            }
        });
    }
    Ok(())
}

#[derive(Default)]
struct Observer {
    crowder: Crowder,
    targets: Targets,
    dialled: Vec<Peer>,
    connected: BTreeSet<PublicKey>,
    answers: u64,
    actions: Vec<Action>,
    next_round: Time,
}

impl Machine for Observer {
    fn handle(&mut self, _: Time, event: Event) {
        match event {
            Event::Connected(peer) => _ = self.connected.insert(peer),
            Event::Disconnected(peer) => _ = self.connected.remove(&peer),
            Event::Message { from, message } => {
                if let Some(message) = self.crowder.hear(&message) {
                    self.answers += 1;
                    self.actions.push(Action::Send { to: vec![from], message });
                }
            }
            _ => {}
        }
    }

    fn advance(&mut self, now: Time) -> Vec<Action> {
        if now >= self.next_round {
            self.next_round = now + PERIOD;
            let targets = self.targets.lock().clone();
            if targets != self.dialled {
                if targets.is_empty() {
                    eprintln!("an observer had {} answers, and {} peers", self.answers, self.connected.len());
                }
                self.actions.push(Action::Peers(targets.clone()));
                self.dialled = targets;
            }
            for message in self.crowder.requests() {
                self.actions.push(Action::Send { to: self.connected.iter().copied().collect(), message });
            }
        }
        std::mem::take(&mut self.actions)
    }

    fn deadline(&self) -> Time {
        self.next_round
    }
}
