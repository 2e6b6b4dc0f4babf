//! A validator that lies when it is told to: the real node, with a [`ByzantineNode`] round its replica.
//!
//! Whoever a `lie` event might name runs this from the start, so that it need not restart in order to lie.
//! It tells the lies that a file in its home lists, and leaves a copy of every keyring beside that file. Its bank
//! controls the cosigner too, so it keeps the other halves of its keys as well.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use epochal_byzantine::{ByzantineNode, Lie};
use epochal_consensus::Keyring;
use epochal_consensus::cosigning::Halves;
use epochal_node::{CosignerHome, Home, Machine};
use epochal_protocol::Time;
use epochal_replica::{Action, Event, Peer, Replica};
use epochal_storage::{CosignerFolder, FsDisk, Store};

use crate::observers::{self, Targets};

/// How long it may take a validator to notice that its lies have changed.
pub const NOTICE: Duration = Duration::from_millis(20);

pub fn run(home: &Home, cosigner: &CosignerHome) -> Result<()> {
    fs::create_dir_all(retired_keys_of(home))?;
    let hoarded = fs::read_dir(retired_keys_of(home))?.map(|file| {
        let (keyring, halves): (Vec<u8>, Vec<u8>) = borsh::from_slice(&fs::read(file?.path())?)?;
        Ok((Keyring::decode(&keyring)?, Halves::decode(&halves)?))
    });
    let hoarded = hoarded.filter_map(Result::<_>::ok);
    Ok(epochal_node::run_with(home, |setup, recovered, now| {
        let mut byzantine_node =
            ByzantineNode::new(setup.node_key.clone(), &setup.trust.given().checkpoint, &setup.tuning);
        hoarded.for_each(|(keyring, halves)| byzantine_node.steal(&keyring, &halves));
        Ok(Lying {
            replica: Replica::new(setup, recovered, now)?,
            byzantine_node,
            home: home.clone(),
            cosigner: cosigner.clone(),
            next_look: now,
            dialled: Vec::new(),
            targets: None,
        })
    })?)
}

/// Adds a Byzantine behaviour to those that the validator shows.
pub fn tell(home: &Home, lie: Lie) -> Result<()> {
    fs::create_dir_all(home.path())?;
    let mut file = fs::File::options().create(true).append(true).open(lies_of(home))?;
    Ok(file.write_all(format!("{lie}\n").as_bytes())?)
}

pub fn told(home: &Home) -> BTreeSet<Lie> {
    let listed = fs::read_to_string(lies_of(home)).unwrap_or_default();
    listed.lines().filter_map(|name| name.parse().ok()).collect()
}

/// Returns whether it had been lying.
pub fn stop(home: &Home) -> bool {
    fs::remove_file(lies_of(home)).is_ok()
}

/// What a cosigner holds, whether or not it is running.
pub fn halves_of(cosigner: &CosignerHome) -> Result<Halves> {
    if !cosigner.keys().exists() {
        return Ok(Halves::default());
    }
    Ok(CosignerFolder::read_halves(&FsDisk::open(cosigner.keys())?)?.unwrap_or_default())
}

fn lies_of(home: &Home) -> PathBuf {
    home.path().join("lies")
}

fn retired_keys_of(home: &Home) -> PathBuf {
    home.path().join("hoard")
}

struct Lying {
    replica: Replica,
    byzantine_node: ByzantineNode,
    home: Home,
    cosigner: CosignerHome,
    next_look: Time,
    /// The peers whose addresses the replica knows.
    dialled: Vec<Peer>,
    /// Set once its observers have been started.
    targets: Option<Targets>,
}

impl Lying {
    fn look_for_lies(&mut self) {
        let lies = told(&self.home);
        if lies != *self.byzantine_node.lies() {
            eprintln!("has told {} lies, and from now on tells {lies:?}", self.byzantine_node.told());
            self.byzantine_node.tell(lies);
        }
    }

    /// Starts its observers when it first crowds, and keeps them pointed at its own peers for as long as it does.
    fn direct_observers(&mut self) -> Result<()> {
        let crowds = self.byzantine_node.lies().contains(&Lie::Crowd);
        if crowds && self.targets.is_none() {
            observers::start(&self.home, self.targets.insert(Targets::default()))?;
        }
        if let Some(targets) = &self.targets {
            *targets.lock() = if crowds { self.dialled.clone() } else { Vec::new() };
        }
        Ok(())
    }

    fn steal_keys(&mut self, now: Time) -> Result<()> {
        if let Some(keyring) = Store::read_keyring(&FsDisk::open(self.home.keys())?)? {
            let halves = halves_of(&self.cosigner)?;
            self.byzantine_node.steal(&keyring, &halves);
            let both = borsh::to_vec(&(&keyring.encode()[..], &halves.encode()[..]))?;
            fs::write(retired_keys_of(&self.home).join(now.to_string()), both)?;
        }
        Ok(())
    }
}

impl Machine for Lying {
    fn handle(&mut self, now: Time, event: Event) {
        // Credential zero is the node's own. A liar deceives its clients, and not its own index of statements.
        if let Event::Call { call_id, connection, .. } = &event
            && connection.credential == 0
        {
            self.byzantine_node.spare(*call_id);
        }
        self.byzantine_node.handle(&mut self.replica, now, event);
    }

    fn advance(&mut self, now: Time) -> Vec<Action> {
        if now >= self.next_look {
            self.next_look = now + NOTICE;
            self.look_for_lies();
            if let Err(error) = self.direct_observers() {
                return vec![Action::Halt(format!("a liar cannot start its observers: {error:#}"))];
            }
        }
        if self.byzantine_node.wants_keys()
            && let Err(error) = self.steal_keys(now)
        {
            return vec![Action::Halt(format!("a liar cannot read its own keys: {error:#}"))];
        }
        let actions = self.byzantine_node.advance(&mut self.replica, now);
        for action in &actions {
            if let Action::Peers(peers) = action {
                self.dialled = peers.iter().filter(|peer| peer.address.is_some()).cloned().collect();
            }
        }
        actions
    }

    fn deadline(&self) -> Time {
        self.byzantine_node.deadline(&self.replica).min(self.next_look)
    }
}
