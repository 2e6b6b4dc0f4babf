//! Keys of a retired committee show a validator a rival to the true checkpoint. This file has what those scenarios share.

mod conflicts;
mod erasure;
mod missed;
mod newcomers;
mod old_epoch;
mod signed;
mod strangers;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::cosigning::InMemory;
use epochal_consensus::{Keyring, Pledge, Safety};
use epochal_protocol::{
    Certifiable, CertifiedCheckpoint, Checkpoint, Committee, Epoch, Hash, Invalid, PublicKey, SeatIndex,
    SeededRng, SignatureAggregator, StandIn, Time,
};
use epochal_replica::{Action, Event, Message, Recovered, Replica, Role, Setup, Task, Trust};
use epochal_sim::{Crash, MachineId, Plan, Verdict, World, ms, seconds};
use epochal_storage::Store;
use rand::SeedableRng;

use crate::script::*;

const STAYER: MachineId = 3;

/// The first three founders sign a rival to the latest checkpoint, which seats only them.
fn rival_without_the_stayer(world: &World, retired: &Committee) -> Arc<CertifiedCheckpoint> {
    let mut rival = world.history.latest_checkpoint().checkpoint.clone();
    rival.ledger_head.log_root = Hash::ZERO;
    rival.next = retired.seats()[..3].to_vec();
    forge(world, retired, rival)
}

fn forge(world: &World, retired: &Committee, rival: Checkpoint) -> Arc<CertifiedCheckpoint> {
    let (message, keys) = (rival.message(retired), world.founders_keys());
    let mut aggregator = SignatureAggregator::new(rival);
    let sign = |id: usize| {
        aggregator.add(retired, SeatIndex(id as u16), &keys[id].1.share(&message), &mut BTreeSet::new())
    };
    Arc::new(
        (0..keys.len()).filter(|&id| id != STAYER).find_map(sign).expect("they were a quorum").into_inner(),
    )
}

/// The stayer's replica, driven by hand, since the world's checkers allow no forgery on a disk.
struct Stayer {
    replica: Replica,
    now: Time,
    /// How many voting keys it last saved.
    keys: usize,
    /// The keys that it lets in as peers.
    peers: Vec<PublicKey>,
}

impl Stayer {
    fn start(world: &World, trust: Trust, recovered: Recovered) -> Result<Self, Invalid> {
        let (node_key, rng) = (world.founders_keys().swap_remove(STAYER).0, SeededRng::seed_from_u64(0));
        let tuning = world.plan.tuning.clone();
        let setup = Setup {
            node_key,
            trust,
            seeds: Vec::new(),
            site: None,
            tuning,
            rng,
            entropy: |_| (),
            pairing: None,
        };
        let now = world.history.latest_checkpoint().checkpoint.ledger_head.time;
        Ok(Self { replica: Replica::new(setup, recovered, now)?, now, keys: 0, peers: Vec::new() })
    }

    fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            for action in self.replica.advance(self.now) {
                if let Action::Peers(peers) = &action {
                    self.peers = peers.iter().map(|peer| peer.key).collect();
                }
                if let Action::Store(Task::Pledge(pledge)) = action {
                    let Ok(_) = Pledge::persist(vec![pledge], |keyring, _| {
                        self.keys = keyring.map_or(self.keys, |keyring| keyring.public_keys().count());
                        Ok::<_, Infallible>(())
                    });
                }
            }
            self.now = self.now + ms(100);
        }
    }

    /// The stranger sends its page twice: unasked, and then in answer.
    fn hear_stranger(&mut self, stranger: u8, certified: &Arc<CertifiedCheckpoint>) {
        for _ in 0..2 {
            let message = Message::Checkpoints(vec![certified.clone()]);
            self.replica.handle(self.now, Event::Stranger { from: PublicKey([stranger; 32]), message });
        }
    }
}

/// The stayer has signed the first close, and has nothing else on its disks.
struct Signer {
    world: World,
    genesis: CertifiedCheckpoint,
    truth: Arc<CertifiedCheckpoint>,
    rival: Arc<CertifiedCheckpoint>,
}

impl Signer {
    fn new() -> Verdict<Self> {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        let genesis = world.history.latest_checkpoint().clone();
        hand_over(&mut world)?;
        let rival = rival_without_the_stayer(&world, &genesis.checkpoint.next_committee().expect("it sits"));
        Ok(Self { truth: Arc::new(world.history.latest_checkpoint().clone()), world, genesis, rival })
    }

    fn start(&self, heard: Option<&CertifiedCheckpoint>) -> Result<Stayer, Invalid> {
        let (node_key, secret) = self.world.founders_keys().swap_remove(STAYER);
        let saved = Keyring::founding(self.genesis.checkpoint.clone(), secret);
        let (mut cosigner, pairing) = (InMemory::enrolling(&saved), Some(InMemory::pairing()));
        let (committee, keyring) = (Arc::new(self.genesis.checkpoint.next_committee()?), saved.0.clone());
        let mut safety =
            Safety::resume(self.genesis.clone(), committee, node_key.public(), Some(saved), pairing);
        cosigner.serve(&mut safety);
        safety.sign_checkpoint(&self.truth.checkpoint).expect("it sits");
        cosigner.serve(&mut safety);
        let signing = Some((keyring, safety.save().record().clone()));
        let mut trust = Trust::new(self.genesis.clone())?;
        if let Some(heard) = heard {
            trust.hear(heard, self.truth.checkpoint.ledger_head.time).expect("it is certified");
        }
        Stayer::start(
            &self.world,
            trust,
            Recovered {
                signing,
                state: None,
                last_commit: None,
                checkpoints: None,
                gaps: Vec::new(),
                evidence: Vec::new(),
                has_turn: false,
            },
        )
    }
}

/// The stayer is down while the first epoch closes.
fn after_a_missed_close() -> Verdict<(World, Committee)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    Ok((world, retired))
}

/// The others commit only if the stayer votes in their history.
fn votes_with_the_others(world: &mut World) -> Verdict {
    wait_for_role(world, STAYER, Role::Voting)?;
    world.crash(0, Crash::Kill);
    settle(world, Some(1)).map(drop)
}

/// The retired keys carry on with the old epoch, which a second world with the same keys plays. One peer passes their blocks on.
fn carry_on_with_the_old_epoch(world: &mut World) -> Verdict {
    let mut false_world = World::new(world.plan.clone())?;
    let (forged, record) = std::sync::mpsc::channel();
    false_world.lose_messages(Box::new(move |from, _, message| {
        let names_the_old_epoch =
            matches!(message, Message::Pong(_, status) if from == 0 && status.epoch == Epoch(1));
        if names_the_old_epoch || matches!(message, Message::Block(_) | Message::Certificate(_)) {
            forged.send(message.clone()).expect("it is recorded");
        }
        false
    }));
    settle(&mut false_world, None)?;
    false_world.crash(STAYER, Crash::PowerLoss);
    settle(&mut false_world, Some(0))?;
    hand_over(&mut false_world)?;

    for message in record.try_iter() {
        world.slip(0, STAYER, message);
        world.run_for(ms(1))?;
    }
    Ok(())
}

/// `first` seats the founding keys.
fn two_ends_after(world: &World, first: &Checkpoint) -> [Arc<CertifiedCheckpoint>; 2] {
    [1, 2].map(|entries| {
        let mut second = Checkpoint { previous: first.digest(), ..first.clone() };
        second.ledger_head.epoch = first.epoch().next();
        second.ledger_head.position.0 += entries;
        second.ledger_head.time = second.ledger_head.time + ms(1);
        forge(world, &first.next_committee().expect("it sits"), second)
    })
}

/// Copies both halves of the present voting keys of the first three founders, and returns what signs a checkpoint with them.
fn steal_voting_keys(world: &World) -> impl Fn(Checkpoint) -> Arc<CertifiedCheckpoint> + use<> {
    let latest = world.history.latest_checkpoint().clone();
    let committee = Arc::new(latest.checkpoint.next_committee().expect("it sits"));
    let stolen = [0, 1, 2].map(|id| {
        let keyring =
            Store::read_keyring(&world.disks(id)[1].copy(0)).expect("its disk works").expect("it has keys");
        let seated = committee[SeatIndex(id as u16)].voting_key;
        world.halves(id).join(keyring.secrets().find(|secret| secret.public() == seated).expect("it sits"))
    });
    move |rival| {
        let (message, mut aggregator) = (rival.message(&committee), SignatureAggregator::new(rival));
        let sign = |id: usize| {
            aggregator.add(
                &committee,
                SeatIndex(id as u16),
                &stolen[id].share(&message),
                &mut BTreeSet::new(),
            )
        };
        Arc::new((0..3).find_map(sign).expect("they are a quorum").into_inner())
    }
}
