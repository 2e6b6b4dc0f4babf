//! Keys of a retired committee show a rival checkpoint to a validator that has itself signed the true one.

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

/// Three founders leave, and keep their keys. The fourth executes the close, signs the checkpoint, and loses power. When it
/// returns every honest validator is up and can be reached, but the message of one leaver comes first.
#[test]
fn a_validator_that_signed_a_checkpoint_does_not_follow_its_rival() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    newcomers(&mut world, &[25; 3])?;
    (0..3).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.lose_messages(Box::new(|_, to, message| {
        to == STAYER && matches!(message, Message::CheckpointShare { .. } | Message::Checkpoints(_))
    }));
    world.call_close();
    wait(&mut world, "all four sign", |world| world.coverage.count("SignedCheckpoint") == 4)?;
    world.run_for(ms(10))?;
    world.crash(STAYER, Crash::PowerLoss);
    world.heal_network();
    wait_for_epoch(&mut world, Epoch(2))?;
    settle(&mut world, Some(4))?;

    let rival = rival_without_the_stayer(&world, &retired);

    world.start(STAYER)?;
    world.run_for(ms(2))?;
    assert_eq!(world.status(STAYER).expect("running").position, rival.checkpoint.ledger_head.position);
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    wait_for_role(&mut world, STAYER, Role::Voting)?;
    settle(&mut world, Some(STAYER)).map(drop)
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

/// One message must not cost a key, even if its checkpoint names the very ledger head that the validator has, so that there
/// is nothing to catch up with. Nor may time, since all the peers that it knows may be forgers.
#[test]
fn a_checkpoint_that_was_only_heard_erases_no_key_that_the_ledger_has_not_retired() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let genesis = world.history.latest_checkpoint().clone();
    let retired = genesis.checkpoint.next_committee().expect("it sits");
    settle(&mut world, Some(STAYER))?;
    world.run_for(seconds(1))?;
    world.crash(STAYER, Crash::Kill);
    hand_over(&mut world)?;

    for names_its_head in [true, false] {
        let [data, keys] = world.disks(STAYER).map(|disk| Arc::new(disk.copy(0)));
        let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
        let mut rival = rival_without_the_stayer(&world, &retired).checkpoint.clone();
        if names_its_head {
            rival.ledger_head = recovered.state.as_ref().expect("it has a ledger").ledger.tip().ledger_head;
        }
        let trust = Trust::new(genesis.clone()).expect("it sits");
        let mut stayer = Stayer::start(&world, trust, recovered).expect("it starts");
        let message = Message::Checkpoints(vec![forge(&world, &retired, rival)]);
        let from = world.founders_keys()[0].0.public();
        stayer.replica.handle(stayer.now, Event::Message { from, message });
        stayer.run_for(seconds(if names_its_head { 4 } else { 600 }));
        assert_eq!((stayer.replica.status().epoch, stayer.keys), (Epoch(2), 1));
    }
    Ok(())
}

/// The audit looks at the disk behind every signature.
#[test]
fn a_validator_that_signed_a_close_has_erased_its_key_when_it_next_votes() -> Verdict {
    hand_over(&mut running(Plan { load: None, audit: 100, ..Plan::calm(&[25; 4]) })?)
}

/// It signs no checkpoint, and a forger could have led its ledger to the same close. So only time can tell it that the key is spent.
#[test]
fn a_leaver_that_missed_its_close_erases_its_key_once_the_checkpoint_is_beyond_doubt() -> Verdict {
    const LEAVER: MachineId = 3;
    let keys_on_disk = |world: &World| {
        let [data, keys] = world.disks(LEAVER).map(|disk| Arc::new(disk.copy(0)));
        let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
        recovered.signing.expect("it has a keyring").0.public_keys().count()
    };
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.leave(LEAVER);
    wait(&mut world, "its wish is on the log", World::changes_are_logged)?;
    world.crash(LEAVER, Crash::Kill);
    hand_over(&mut world)?;
    assert_eq!(world.stake(LEAVER), 0);
    assert!(keys_on_disk(&world) > 0);

    world.start(LEAVER)?;
    wait_for_role(&mut world, LEAVER, Role::Observing)?;
    world.run_for(seconds(1))?;
    assert!(keys_on_disk(&world) > 0, "a ledger, which may be false, has erased the key");

    let period = world.history.latest_checkpoint().checkpoint.trusting_seconds;
    for part in 1..=3 {
        world.machines().for_each(|id| world.skew_clock(id, (part * period * 400_000) as i64));
        world.run_for(seconds(5))?;
    }
    assert_eq!(keys_on_disk(&world), 0);
    Ok(())
}

/// It has signed the close that retired the backup's key, and only heard the latest.
#[test]
fn a_key_from_a_backup_is_erased_if_the_checkpoint_that_retired_it_is_beyond_doubt() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.back_up(STAYER);
    hand_over(&mut world)?;
    world.crash(STAYER, Crash::Kill);
    hand_over(&mut world)?;
    world.start(STAYER)?;
    wait(&mut world, "it has heard", |world| world.status(STAYER).is_some_and(|it| it.epoch == Epoch(3)))?;
    world.run_for(seconds(1))?;
    world.restore(STAYER, true);
    world.start(STAYER)?;
    world.run_for(seconds(1))?;

    let [data, keys] = world.disks(STAYER).map(|disk| Arc::new(disk.copy(0)));
    let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
    let spent = world.history.seats(Epoch(1))[STAYER].voting_key;
    assert!(recovered.signing.expect("it has a keyring").0.public_keys().all(|key| key != spent));
    Ok(())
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
            Recovered { signing, state: None, checkpoints: None, gaps: Vec::new() },
        )
    }
}

#[test]
fn strangers_cannot_make_a_validator_doubt_the_checkpoint_that_it_signed() -> Verdict {
    let signer = Signer::new()?;
    for [first, second] in [[&signer.rival, &signer.truth], [&signer.truth, &signer.rival]] {
        let mut stayer = signer.start(None).expect("it starts");
        stayer.run_for(seconds(5));
        stayer.hear_stranger(1, first);
        stayer.hear_stranger(2, second);
        stayer.run_for(seconds(5));
        let status = stayer.replica.status();
        assert_eq!((status.checkpoint, status.trouble), (signer.truth.checkpoint.digest(), None));
    }
    Ok(())
}

/// At a start, the checkpoints in `data/` are heard like any others, and that may be a forger's backup.
#[test]
fn a_backup_does_not_lead_a_validator_away_from_the_checkpoint_that_it_signed() -> Verdict {
    let signer = Signer::new()?;
    assert!(signer.start(Some(&signer.truth)).is_ok());
    assert!(signer.start(Some(&signer.rival)).is_err());
    Ok(())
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

/// It was down at the close, so it has signed nothing to hold a rival against. The forgery comes a moment before the truth.
#[test]
fn a_validator_that_missed_a_close_is_not_led_away_by_a_rival_that_comes_first() -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival = rival_without_the_stayer(&world, &retired);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    votes_with_the_others(&mut world)
}

/// Its clock is put right just after the forgery has come, and a moment before the truth.
#[test]
fn a_clock_that_leaps_forward_does_not_end_the_hearing() -> Verdict {
    hearing_outlasts(&[60_000_000])
}

/// None is long enough to begin the hearing anew.
#[test]
fn nor_does_one_that_leaps_a_little_at_a_time() -> Verdict {
    hearing_outlasts(&[2_000_000, 4_000_000])
}

/// The clocks are set so many microseconds ahead, one skew after another.
fn hearing_outlasts(skews: &[i64]) -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival = rival_without_the_stayer(&world, &retired);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(ms(100))?;
    for &skew in skews {
        world.machines().for_each(|id| world.skew_clock(id, skew));
        world.run_for(ms(100))?;
    }
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// Both checkpoints seat it. It votes with those of its committee that it can reach, but that proves nothing to a reader.
#[test]
fn nor_is_it_by_a_rival_that_seats_it_and_it_then_serves_no_reads() -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival =
        Checkpoint { next: retired.seats().to_vec(), ..world.history.latest_checkpoint().checkpoint.clone() };
    let rival = forge(&world, &retired, rival);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(seconds(1))?;
    world.heal_network();
    votes_with_the_others(&mut world)?;
    assert!(
        world.status(STAYER).expect("running").trouble.is_some_and(|why| why.contains("two checkpoints"))
    );
    Ok(())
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

/// The stayer starts while it is cut off. The forgers wait, and are then `alone` with it for so long.
fn old_epoch_is_carried_on(forgers_wait: Duration, alone: Duration) -> Verdict {
    let (mut world, _) = after_a_missed_close()?;
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.run_for(forgers_wait)?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(alone)?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn a_validator_that_missed_a_close_executes_no_false_blocks_of_the_old_epoch_that_come_first() -> Verdict {
    old_epoch_is_carried_on(Duration::ZERO, ms(500))
}

#[test]
fn nor_does_it_if_it_has_heard_nobody_since_it_started() -> Verdict {
    [ms(2800), seconds(4), seconds(20)]
        .into_iter()
        .try_for_each(|wait| old_epoch_is_carried_on(wait, ms(500)))
}

/// It never stops, and its links stay open.
#[test]
fn nor_does_one_that_was_cut_off_or_paused() -> Verdict {
    for is_paused in [false, true] {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        world.partition(&[STAYER], false);
        if is_paused {
            world.pause(STAYER, seconds(600));
        }
        hand_over(&mut world)?;
        world.run_for(seconds(3))?;
        world.resume(STAYER);
        carry_on_with_the_old_epoch(&mut world)?;
        world.run_for(ms(500))?;
        world.heal_network();
        votes_with_the_others(&mut world)?;
    }
    Ok(())
}

/// m2 is honest, and has missed the close too. With the forger it is a blocking stake that names the old checkpoint.
#[test]
fn nor_does_one_that_reaches_another_that_missed_it() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25, 50, 15, 10]) })?;
    [2, STAYER].into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    hand_over(&mut world)?;
    world.partition(&[2, STAYER], true);
    [2, STAYER].into_iter().try_for_each(|id| world.start(id))?;
    world.run_for(ms(500))?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The forgers are the only peers that it can reach, but a stranger has shown it the true checkpoint.
#[test]
fn nor_does_one_that_an_honest_stranger_reaches() -> Verdict {
    let (mut world, _) = after_a_missed_close()?;
    let truth = Message::Checkpoints(vec![Arc::new(world.history.latest_checkpoint().clone())]);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(seconds(2))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, truth.clone()));
    world.run_for(seconds(10))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The limit. To the stayer this is just like a true close at which it could reach only one peer.
#[test]
#[epochal_known_bug::known_bug("T1", fails_with = "one log: m3: two entries at")]
fn nor_does_it_however_long_it_hears_only_from_the_forgers() -> Verdict {
    old_epoch_is_carried_on(Duration::ZERO, seconds(20))
}

/// It reaches one forger and one honest validator, and neither is a blocking stake.
#[test]
fn a_validator_that_is_shown_two_checkpoints_follows_neither_without_a_blocking_stake() -> Verdict {
    for (forger, honest) in [(0, 1), (1, 0)] {
        let (mut world, retired) = after_a_missed_close()?;
        let rival = rival_without_the_stayer(&world, &retired);
        world.lose_messages(Box::new(move |from, to, _| from.max(to) == STAYER && from.min(to) != honest));
        world.start(STAYER)?;
        world.slip(forger, STAYER, Message::Checkpoints(vec![rival.clone()]));
        world.run_for(seconds(10))?;
        // Nor does a restart make it forget.
        world.crash(STAYER, Crash::PowerLoss);
        world.partition(&[STAYER], true);
        world.start(STAYER)?;
        carry_on_with_the_old_epoch(&mut world)?;
        world.run_for(seconds(10))?;
        world.slip(forger, STAYER, Message::Checkpoints(vec![rival]));
        world.run_for(seconds(10))?;
        world.heal_network();
        wait_for_role(&mut world, STAYER, Role::Voting)?;
        world.crash(forger, Crash::Kill);
        settle(&mut world, Some(honest))?;
    }
    Ok(())
}

/// m0 keeps showing everyone the next checkpoint: before the close without its signatures, and afterwards with them.
#[test]
fn a_minority_cannot_keep_a_hearing_from_ending() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let mut unsigned = Signer::new()?.truth;
    Arc::make_mut(&mut unsigned).checkpoint.trusting_seconds += 1;
    let settles_in = |world: &mut World, limit: Duration, shown: &Arc<CertifiedCheckpoint>| {
        let (payment, ends) = (world.pay(Some(STAYER)), world.elapsed() + limit);
        while world.saved(payment).is_none() {
            assert!(world.elapsed() < ends, "it is held up");
            (1..4).for_each(|id| world.slip(0, id, Message::Checkpoints(vec![shown.clone()])));
            world.run_for(ms(5))?;
        }
        Verdict::Ok(())
    };
    world.lose_messages(Box::new(|from, _, _| from == 0));
    settles_in(&mut world, ms(2500), &unsigned)?;

    world.heal_network();
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    world.lose_messages(Box::new(|from, to, _| (from, to) == (0, STAYER)));
    world.start(STAYER)?;
    settles_in(&mut world, ms(2500), &truth)
}

/// The other half of that limit: one peer passes on the true blocks, and one honest server must be enough to catch up.
#[test]
fn a_validator_that_can_reach_only_one_peer_catches_up_from_it() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.crash(STAYER, Crash::PowerLoss);
    let missed = settle(&mut world, Some(0))?;
    world.lose_messages(Box::new(|from, to, _| from.max(to) == STAYER && from.min(to) != 0));
    world.start(STAYER)?;
    wait(&mut world, "it has the transfer", |world| {
        world.status(STAYER).is_some_and(|status| status.position >= missed.position)
    })
}

/// It has a seat, and will be given a new key, so it is no mere observer.
#[test]
fn a_rival_does_not_stop_a_seated_validator_that_has_lost_its_keys() -> Verdict {
    let (mut world, retired) = after_a_missed_close()?;
    let rival = rival_without_the_stayer(&world, &retired);
    world.lose_keys(STAYER);
    world.start(STAYER)?;
    wait(&mut world, "it follows the close", |world| {
        world.status(STAYER).is_some_and(|it| it.epoch == Epoch(2))
    })?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    world.run_for(seconds(1))?;
    hand_over(&mut world)?;
    votes_with_the_others(&mut world)
}

/// The stayer's replica, as it starts after a close that it has missed.
fn returning_stayer(world: &World) -> Stayer {
    let [data, keys] = world.disks(STAYER).map(|disk| Arc::new(disk.copy(0)));
    let (_, recovered) = Store::open(data, keys, world.plan.store.clone()).expect("its disks work");
    let genesis = recovered.signing.as_ref().expect("it has a keyring").0.checkpoint().clone();
    Stayer::start(world, Trust::new(genesis).expect("it sits"), recovered).expect("it starts")
}

/// None of the peers that it knew is left, so the honest validators are strangers. One shows it the true checkpoint, 2.5 s
/// after the forgers have found it. They claim a seat with a retired voting key, and show their rival as soon as they are let in.
fn forgers_come_before_an_honest_stranger(
    has_an_old_node_key: bool,
    alone: Duration,
    leap: Duration,
) -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    let rival = Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]);
    let mut stayer = returning_stayer(&world);
    stayer.run_for(alone);

    let (old_node_key, voting_key) = world.founders_keys().swap_remove(0);
    let from = if has_an_old_node_key { old_node_key.public() } else { PublicKey([9; 32]) };
    let claim = Message::StandIn(StandIn::sign(&retired, SeatIndex(0), &voting_key, from));
    for tenth in 0..100 {
        let event = match stayer.peers.contains(&from) {
            true => Event::Message { from, message: rival.clone() },
            false => Event::Stranger { from, message: claim.clone() },
        };
        stayer.replica.handle(stayer.now, event);
        if tenth == 2 {
            stayer.now = stayer.now + leap;
        }
        if tenth >= if leap.is_zero() { 25 } else { 20 } {
            stayer.hear_stranger(1, &truth);
        }
        stayer.run_for(ms(100));
        let held = stayer.replica.status().checkpoint;
        assert!([truth.checkpoint.digest(), retired.checkpoint()].contains(&held), "it follows the forgers");
    }
    let status = stayer.replica.status();
    let is_in_doubt = status.trouble.is_some_and(|why| why.contains("two checkpoints"));
    assert!(status.checkpoint == truth.checkpoint.digest() || is_in_doubt, "it has heard nothing");
    assert!(has_an_old_node_key || !is_in_doubt, "the forgers were let in");
    Ok(())
}

#[test]
fn a_retired_voting_key_does_not_make_a_forger_a_peer_ahead_of_honest_strangers() -> Verdict {
    forgers_come_before_an_honest_stranger(false, seconds(5), Duration::ZERO)
}

#[test]
fn nor_does_a_leap_of_the_clock_while_its_claim_waits() -> Verdict {
    forgers_come_before_an_honest_stranger(false, seconds(5), seconds(60))
}

#[test]
fn nor_does_one_old_node_key() -> Verdict {
    let attack = |alone| forgers_come_before_an_honest_stranger(true, alone, Duration::ZERO);
    [seconds(5), Duration::ZERO].into_iter().try_for_each(attack)
}

/// It has missed two closes, and the forgers have the keys that the second retired. Their page begins with the true checkpoint.
/// An honest validator, which only that checkpoint seats, keeps offering the true page.
#[test]
fn nor_does_a_page_whose_second_checkpoint_is_forged() -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let (forger, honest) = (retired.seats()[0].node_key, PublicKey([1; 32]));
    let mut first = world.history.latest_checkpoint().checkpoint.clone();
    first.next = retired.seats().to_vec();
    first.next[1].node_key = honest;
    let [truth, rival] = [1, 2].map(|entries| {
        let mut second = Checkpoint { previous: first.digest(), ..first.clone() };
        second.ledger_head.epoch = Epoch(2);
        second.ledger_head.position.0 += entries;
        second.ledger_head.time = second.ledger_head.time + ms(1);
        let second = forge(&world, &first.next_committee().expect("it sits"), second);
        vec![forge(&world, &retired, first.clone()), second]
    });
    let mut stayer = returning_stayer(&world);
    stayer
        .replica
        .handle(stayer.now, Event::Message { from: forger, message: Message::Checkpoints(rival.clone()) });
    for _ in 0..100 {
        let (from, message) = (honest, Message::Checkpoints(truth.clone()));
        let is_peer = stayer.peers.contains(&honest);
        let event =
            if is_peer { Event::Message { from, message } } else { Event::Stranger { from, message } };
        stayer.replica.handle(stayer.now, event);
        stayer.run_for(ms(100));
        assert_ne!(
            stayer.replica.status().checkpoint,
            rival[1].checkpoint.digest(),
            "it follows the forgers"
        );
    }
    assert!(stayer.replica.status().trouble.is_some_and(|why| why.contains("two checkpoints")));
    Ok(())
}

/// A forged end of the first epoch, and two ends of the epoch that would follow it.
fn branch_that_contradicts_itself(world: &World, retired: &Committee) -> Message {
    let first =
        Checkpoint { next: retired.seats().to_vec(), ..world.history.latest_checkpoint().checkpoint.clone() };
    let [second, rival] = two_ends_after(world, &first);
    Message::Checkpoints(vec![forge(world, retired, first), second, rival])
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

/// The stayer starts while it is cut off, and a stranger with the retired voting keys puts it in doubt.
fn in_doubt_of_a_later_epoch() -> Verdict<(World, Committee)> {
    let (mut world, retired) = after_a_missed_close()?;
    let page = branch_that_contradicts_itself(&world, &retired);
    world.partition(&[STAYER], true);
    world.start(STAYER)?;
    world.run_for(seconds(1))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    world.run_for(ms(100))?;
    assert!(
        world.status(STAYER).expect("running").trouble.is_some_and(|why| why.contains("two checkpoints"))
    );
    Ok((world, retired))
}

/// All of its old committee is there to name the true checkpoint.
#[test]
fn a_stranger_whose_branch_contradicts_itself_does_not_keep_a_validator_from_voting() -> Verdict {
    let (mut world, _) = in_doubt_of_a_later_epoch()?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// In doubt it hears no strangers, so three seconds without a rival prove nothing.
#[test]
fn nor_does_that_doubt_leave_it_to_a_forger_with_one_old_node_key() -> Verdict {
    let (mut world, retired) = in_doubt_of_a_later_epoch()?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(10))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(1)), "it follows the forgers");
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn nor_to_one_that_carries_the_old_epoch_on() -> Verdict {
    let (mut world, _) = in_doubt_of_a_later_epoch()?;
    world.run_for(seconds(5))?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(seconds(10))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// It waits for a quorum to vouch for its epoch without limit, so a bare one must be enough.
#[test]
fn a_validator_in_doubt_goes_on_in_a_bare_quorum_across_stalls_restarts_and_closes() -> Verdict {
    let (mut world, _) = in_doubt_of_a_later_epoch()?;
    world.heal_network();
    votes_with_the_others(&mut world)?;
    for _ in 0..2 {
        world.pause(2, seconds(5));
        world.run_for(seconds(5))?;
        settle(&mut world, Some(1))?;
        world.crash(STAYER, Crash::PowerLoss);
        world.start(STAYER)?;
        settle(&mut world, Some(1))?;
        hand_over(&mut world)?;
    }
    Ok(())
}

/// The stayer is cut off as the epoch closes, and the forgers' commits follow the last true one with no stall between.
#[test]
#[epochal_known_bug::known_bug("T1", fails_with = "one log: m3: two entries at")]
fn nor_is_it_led_away_by_forgers_who_have_the_keys_as_soon_as_they_retire() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.partition(&[STAYER], false);
    hand_over(&mut world)?;
    carry_on_with_the_old_epoch(&mut world)?;
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// Two of the four peers that it knew show it the rival. An honest stranger shows it the truth from the first second on.
#[test]
#[epochal_known_bug::known_bug("T1", fails_with = "it follows the forgers")]
fn nor_by_forgers_with_the_node_keys_of_a_third() -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let truth = Arc::new(world.history.latest_checkpoint().clone());
    let rival = rival_without_the_stayer(&world, &retired);
    let mut stayer = returning_stayer(&world);
    for seat in &retired.seats()[..2] {
        let message = Message::Checkpoints(vec![rival.clone()]);
        stayer.replica.handle(stayer.now, Event::Message { from: seat.node_key, message });
    }
    for _ in 0..100 {
        stayer.hear_stranger(1, &truth);
        stayer.run_for(ms(100));
        assert_ne!(stayer.replica.status().checkpoint, rival.checkpoint.digest(), "it follows the forgers");
    }
    Ok(())
}

/// The stayer is one of seven, and is down while the first epoch closes. It starts, and hears nothing from `away`.
fn returns_as_one_of_seven(away: &'static [MachineId]) -> Verdict<(World, Message)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[10; 7]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    let rival = Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]);
    world.lose_messages(Box::new(move |from, to, _| to == STAYER && away.contains(&from)));
    world.start(STAYER)?;
    Ok((world, rival))
}

/// Three of the seven show it the rival before the other three can show it the truth, and again after a restart.
#[test]
fn the_node_keys_of_a_third_do_not_lead_it_away_from_another_third() -> Verdict {
    let (mut world, rival) = returns_as_one_of_seven(&[0, 1, 2])?;
    for _ in 0..2 {
        (0..3).for_each(|id| world.slip(id, STAYER, rival.clone()));
        world.run_for(seconds(10))?;
        let status = world.status(STAYER).expect("running");
        assert_eq!(status.epoch, Epoch(1), "it follows the forgers");
        assert!(status.trouble.is_some_and(|why| why.contains("two checkpoints")));
        world.crash(STAYER, Crash::PowerLoss);
        world.start(STAYER)?;
    }
    world.crash(STAYER, Crash::Kill);
    world.renew_trust(STAYER);
    world.heal_network();
    world.start(STAYER)?;
    world.crash(2, Crash::Kill);
    votes_with_the_others(&mut world)
}

/// Three name the truth, which is no quorum with the stayer. Two show it the rival, or nothing.
#[test]
fn a_third_that_no_other_third_contradicts_is_followed_after_the_hearing() -> Verdict {
    for forgers in [0, 2] {
        let (mut world, rival) = returns_as_one_of_seven(&[0, 1, 2])?;
        (0..forgers).for_each(|id| world.slip(id, STAYER, rival.clone()));
        world.run_for(seconds(4))?;
        let truth = world.history.latest_checkpoint().checkpoint.digest();
        assert_eq!(world.status(STAYER).map(|status| status.checkpoint), Some(truth));
    }
    Ok(())
}

#[test]
fn a_bare_quorum_is_followed_at_once() -> Verdict {
    let (mut world, _) = returns_as_one_of_seven(&[0, 1])?;
    world.run_for(seconds(1))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(2)));
    Ok(())
}

/// m0 and m1 help to close the epoch, and tell the stayer and m2 nothing. Those two are short of blocks, and the next epoch needs them.
#[test]
fn a_validator_that_is_only_a_moment_behind_at_a_close_does_not_wait_for_a_quorum() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[10; 7]) })?;
    world.lose_messages(Box::new(|from, to, message| {
        let has_content = matches!(message, Message::Block(_) | Message::Shard(_) | Message::Entries { .. });
        [2, STAYER].contains(&to) && (from < 2 || has_content)
    }));
    world.call_close();
    wait_for_epoch(&mut world, Epoch(2))?;
    world.run_for(seconds(1))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(2)));
    Ok(())
}

/// m0 is a forger for a moment, as the stayer returns from a missed close. The stayer follows the truth, and signs the next close.
fn long_in_doubt(plan: Plan) -> Verdict<World> {
    let mut world = newly_in_doubt(plan)?;
    hand_over(&mut world)?;
    Ok(world)
}

fn newly_in_doubt(plan: Plan) -> Verdict<World> {
    in_doubt_after(plan, |_| ())
}

/// `first` comes just before the forger.
fn in_doubt_after(plan: Plan, first: impl FnOnce(&mut World)) -> Verdict<World> {
    let mut world = running(Plan { load: None, ..plan })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    world.crash(STAYER, Crash::PowerLoss);
    hand_over(&mut world)?;
    world.start(STAYER)?;
    wait_for_role(&mut world, STAYER, Role::Voting)?;
    first(&mut world);
    world.slip(0, STAYER, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(1))?;
    assert!(
        world.status(STAYER).expect("running").trouble.is_some_and(|why| why.contains("two checkpoints"))
    );
    Ok(world)
}

/// At such stakes a member may leave while the stayer is away.
const SMALL_STAYER: [u64; 4] = [30, 30, 30, 10];

/// While the stayer is down, a newcomer takes the place of m0, which shuts down.
fn misses_a_replacement(mut world: World) -> Verdict<World> {
    newcomers(&mut world, &[30])?;
    world.leave(0);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.run_for(seconds(1))?;
    world.crash(STAYER, Crash::Kill);
    hand_over(&mut world)?;
    assert_eq!(stakes(&world), [0, 30, 30, 10, 30]);
    world.crash(0, Crash::Kill);
    Ok(world)
}

/// While the stayer is down, m0 replaces its node key within the epoch.
fn misses_a_new_node_key_in_doubt() -> Verdict<World> {
    let mut world = long_in_doubt(Plan { rekey_seconds: 3600, ..Plan::calm(&[25; 4]) })?;
    world.crash(STAYER, Crash::Kill);
    let (successor, request) = world.rotate_node_key(0);
    wait(&mut world, "the rotation is saved", |world| world.saved(request).is_some())?;
    world.run_for(seconds(1))?;
    world.swap_node_key(0, successor);
    world.start(successor)?;
    Ok(world)
}

/// m1 dies, so the stayer is needed. Of the peers that it knows, only m2 is left.
fn returns_to_a_bare_quorum(world: &mut World, rival: Option<Arc<CertifiedCheckpoint>>) -> Verdict {
    world.crash(1, Crash::Kill);
    world.start(STAYER)?;
    rival.into_iter().for_each(|rival| world.slip(0, STAYER, Message::Checkpoints(vec![rival])));
    let payment = world.pay(Some(2));
    world.run_until("a transfer is saved", seconds(120), |world| world.saved(payment).is_some())
}

#[test]
fn an_old_doubt_does_not_halt_a_bare_quorum_after_a_member_is_replaced() -> Verdict {
    returns_to_a_bare_quorum(&mut misses_a_replacement(long_in_doubt(Plan::calm(&SMALL_STAYER))?)?, None)
}

#[test]
fn nor_after_a_node_key_is_replaced() -> Verdict {
    returns_to_a_bare_quorum(&mut misses_a_new_node_key_in_doubt()?, None)
}

/// It goes down in the very epoch in which it met the forger.
#[test]
fn nor_does_a_doubt_after_which_it_has_signed_no_close() -> Verdict {
    returns_to_a_bare_quorum(&mut misses_a_replacement(newly_in_doubt(Plan::calm(&SMALL_STAYER))?)?, None)
}

/// From the moment when it meets the forger until it goes down, it hears nobody.
fn goes_down_in_doubt() -> Verdict<World> {
    let mut world = in_doubt_after(Plan::calm(&SMALL_STAYER), |world| world.partition(&[STAYER], false))?;
    world.crash(STAYER, Crash::Kill);
    world.heal_network();
    misses_a_replacement(world)
}

#[test]
#[epochal_known_bug::known_bug("T50", fails_with = "waited 120s in vain until a transfer is saved")]
fn nor_does_one_after_which_it_has_heard_no_quorum() -> Verdict {
    returns_to_a_bare_quorum(&mut goes_down_in_doubt()?, None)
}

#[test]
fn a_digest_ends_that_halt() -> Verdict {
    for mut world in
        [goes_down_in_doubt()?, misses_a_replacement(newly_in_doubt(Plan::calm(&SMALL_STAYER))?)?]
    {
        world.renew_trust(STAYER);
        returns_to_a_bare_quorum(&mut world, None)?;
    }
    Ok(())
}

/// m2 has missed the close too, and keeps naming the stayer's old checkpoint.
#[test]
fn less_than_a_quorum_ends_no_doubt() -> Verdict {
    let mut world = running(Plan { load: None, audit: 0, ..Plan::calm(&[25, 50, 15, 10]) })?;
    world.judge_outcomes_only();
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    [2, STAYER].into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    hand_over(&mut world)?;
    let page = branch_that_contradicts_itself(&world, &retired);
    world.partition(&[2, STAYER], true);
    [2, STAYER].into_iter().try_for_each(|id| world.start(id))?;
    world.run_for(seconds(1))?;
    (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    world.run_for(seconds(5))?;
    world.slip(0, STAYER, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
    world.run_for(seconds(10))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(1)), "it follows the forgers");
    Ok(())
}

#[test]
fn a_doubt_that_has_lapsed_still_shuts_reads_and_is_shown_to_the_operator() -> Verdict {
    let mut world = misses_a_replacement(long_in_doubt(Plan::calm(&SMALL_STAYER))?)?;
    returns_to_a_bare_quorum(&mut world, None)?;
    let status = world.status(STAYER).expect("running");
    assert!(!status.ready && status.trouble.is_some_and(|why| why.contains("two checkpoints")));
    Ok(())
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

/// Its doubt has lapsed, and it misses another close. It starts while it is cut off, and m0 shows it a rival to that close.
/// `strangers` makes the pages that it is shown meanwhile, from the true checkpoint and the rival.
fn meets_a_second_conflict(
    strangers: impl Fn(&World, [Arc<CertifiedCheckpoint>; 2]) -> Vec<Vec<Arc<CertifiedCheckpoint>>>,
) -> Verdict {
    for (restarts, has_signed) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut world = if has_signed { long_in_doubt } else { newly_in_doubt }(Plan::calm(&[25; 4]))?;
        world.run_for(seconds(1))?;
        let (missed, forge) = (world.history.epoch(), steal_voting_keys(&world));
        world.crash(STAYER, Crash::PowerLoss);
        hand_over(&mut world)?;
        let truth = Arc::new(world.history.latest_checkpoint().clone());
        let founders = world.history.checkpoints()[0].checkpoint.next.clone();
        let rival = forge(Checkpoint { next: founders, ..truth.checkpoint.clone() });
        world.partition(&[STAYER], true);
        world.start(STAYER)?;
        world.slip(0, STAYER, Message::Checkpoints(vec![rival.clone()]));
        world.run_for(seconds(1))?;
        for (nth, page) in strangers(&world, [truth, rival.clone()]).into_iter().enumerate() {
            let (from, page) = (PublicKey([nth as u8; 32]), Message::Checkpoints(page));
            (0..2).for_each(|_| world.slip_from_stranger(from, STAYER, page.clone()));
            world.run_for(ms(100))?;
        }
        world.run_for(seconds(5))?;
        if restarts {
            world.crash(STAYER, Crash::PowerLoss);
            world.start(STAYER)?;
        }
        world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
        world.run_for(seconds(10))?;
        assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(missed), "it follows the forgers");
        world.heal_network();
        votes_with_the_others(&mut world)?;
    }
    Ok(())
}

#[test]
fn after_a_lapse_an_honest_stranger_still_keeps_it_from_a_forged_checkpoint() -> Verdict {
    meets_a_second_conflict(|_, [truth, _]| vec![vec![truth]])
}

#[test]
fn so_do_two_strangers_that_disagree() -> Verdict {
    meets_a_second_conflict(|_, [truth, rival]| vec![vec![truth], vec![rival]])
}

/// That ends the strangers' hearing, and says nothing of the stayer's epoch.
#[test]
fn so_does_a_forger_that_contradicts_itself_again() -> Verdict {
    meets_a_second_conflict(|world, [_, first]| {
        let [second, rival] = two_ends_after(world, &first.checkpoint);
        vec![vec![first, second, rival]]
    })
}

fn misses_a_replacement_and_meets_a_rival() -> Verdict<(World, Arc<CertifiedCheckpoint>)> {
    let world = running(Plan { load: None, ..Plan::calm(&SMALL_STAYER) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let world = misses_a_replacement(world)?;
    let rival = rival_without_the_stayer(&world, &retired);
    Ok((world, rival))
}

/// The leaver shows the rival, and m2 the truth. Each has 30% of the old committee.
#[test]
#[epochal_known_bug::known_bug("T51", fails_with = "waited 120s in vain until a transfer is saved")]
fn a_rival_to_a_missed_close_does_not_halt_a_bare_quorum() -> Verdict {
    let (mut world, rival) = misses_a_replacement_and_meets_a_rival()?;
    returns_to_a_bare_quorum(&mut world, Some(rival))
}

#[test]
fn a_digest_ends_each_halt_that_a_doubt_has_caused() -> Verdict {
    let (contested, rival) = misses_a_replacement_and_meets_a_rival()?;
    let replaced = misses_a_replacement(long_in_doubt(Plan::calm(&SMALL_STAYER))?)?;
    for (mut world, rival) in
        [(replaced, None), (misses_a_new_node_key_in_doubt()?, None), (contested, Some(rival))]
    {
        world.crash(1, Crash::Kill);
        world.start(STAYER)?;
        rival.into_iter().for_each(|rival| world.slip(0, STAYER, Message::Checkpoints(vec![rival])));
        world.run_for(seconds(20))?;
        world.crash(STAYER, Crash::Kill);
        world.renew_trust(STAYER);
        returns_to_a_bare_quorum(&mut world, None)?;
    }
    Ok(())
}

/// The stayer signs the first close, and loses power or is cut off before it has the others' shares.
fn after_a_close_that_it_only_signed(restarts: bool) -> Verdict<World> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    world.lose_messages(Box::new(|_, to, message| {
        to == STAYER && matches!(message, Message::CheckpointShare { .. } | Message::Checkpoints(_))
    }));
    world.call_close();
    wait(&mut world, "all four sign", |world| world.coverage.count("SignedCheckpoint") == 4)?;
    world.run_for(ms(10))?;
    world.heal_network();
    match restarts {
        true => world.crash(STAYER, Crash::PowerLoss),
        false => world.partition(&[STAYER], true),
    }
    wait_for_epoch(&mut world, Epoch(2))?;
    Ok(world)
}

/// It misses the second close altogether. The forgers show it the checkpoint that it signed, and carry the second epoch on.
fn next_epoch_is_carried_on(restarts: bool, is_in_doubt: bool) -> Verdict {
    let [mut world, mut false_world] =
        [after_a_close_that_it_only_signed(restarts)?, after_a_close_that_it_only_signed(true)?];
    let signed = Arc::new(world.history.latest_checkpoint().clone());
    let (forged, record) = std::sync::mpsc::channel();
    false_world.lose_messages(Box::new(move |_, _, message| {
        if matches!(message, Message::Block(_) | Message::Certificate(_)) {
            forged.send(message.clone()).expect("it is recorded");
        }
        false
    }));
    for _ in 0..3 {
        settle(&mut false_world, Some(0))?;
    }
    settle(&mut world, Some(1))?;
    let forge = steal_voting_keys(&world);
    hand_over(&mut world)?;

    world.partition(&[STAYER], true);
    match restarts {
        true => world.start(STAYER)?,
        false => world.run_for(seconds(5))?,
    }
    if is_in_doubt {
        let founders = world.history.checkpoints()[0].checkpoint.next.clone();
        let first =
            forge(Checkpoint { next: founders, ..world.history.latest_checkpoint().checkpoint.clone() });
        let [second, rival] = two_ends_after(&world, &first.checkpoint);
        let page = Message::Checkpoints(vec![signed.clone(), first, second, rival]);
        world.run_for(seconds(3))?;
        (0..2).for_each(|_| world.slip_from_stranger(PublicKey([9; 32]), STAYER, page.clone()));
    }
    world.run_for(ms(100))?;
    assert_eq!(world.status(STAYER).expect("running").trouble.is_some(), is_in_doubt);
    world.slip(0, STAYER, Message::Checkpoints(vec![signed]));
    for message in record.try_iter() {
        world.run_for(ms(1))?;
        world.slip(0, STAYER, message);
    }
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

#[test]
fn a_close_that_it_signed_before_its_start_does_not_vouch_for_the_next_epoch() -> Verdict {
    next_epoch_is_carried_on(true, false)
}

#[test]
fn nor_does_one_that_it_signed_before_it_was_cut_off() -> Verdict {
    next_epoch_is_carried_on(false, false)
}

#[test]
fn nor_does_one_that_ends_a_doubt() -> Verdict {
    next_epoch_is_carried_on(true, true)
}

/// The stayer misses two closes. The others' word of the first has lain in its buffers, and m0 then carries the second epoch on.
#[test]
fn nor_does_a_checkpoint_that_a_quorum_named_long_ago() -> Verdict {
    let (sender, record) = std::sync::mpsc::channel();
    let after_one_close = |forged: Option<std::sync::mpsc::Sender<Message>>| {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        world.lose_messages(Box::new(move |from, to, message| {
            let is_sequel = matches!(message, Message::Block(_) | Message::Certificate(_));
            if let Some(forged) = forged.as_ref().filter(|_| is_sequel && message.epoch() == Some(Epoch(2))) {
                forged.send(message.clone()).expect("it is recorded");
            }
            let is_history = matches!(message, Message::FetchEntries { .. } | Message::Entries { .. });
            from.max(to) == STAYER && !is_history
        }));
        hand_over(&mut world).map(|()| world)
    };
    let (mut world, mut false_world) = (after_one_close(None)?, after_one_close(Some(sender))?);
    let first = Message::Checkpoints(vec![Arc::new(world.history.latest_checkpoint().clone())]);
    for _ in 0..3 {
        settle(&mut false_world, Some(0))?;
    }
    settle(&mut world, Some(1))?;
    hand_over(&mut world)?;
    world.run_for(seconds(5))?;

    (0..3).for_each(|id| world.slip(id, STAYER, first.clone()));
    world.run_for(ms(200))?;
    assert_eq!(world.status(STAYER).map(|status| status.epoch), Some(Epoch(2)));
    for message in record.try_iter() {
        world.run_for(ms(1))?;
        world.slip(0, STAYER, message);
    }
    world.run_for(ms(500))?;
    world.heal_network();
    votes_with_the_others(&mut world)
}

/// The stayer ends a stall, and asks the seats. It is paused again before it has read their answers, if there are any.
#[test]
fn nor_does_a_hearing_that_began_before_a_long_pause() -> Verdict {
    for is_answered in [true, false] {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        let mut false_world = running(world.plan.clone())?;
        let (forged, record) = std::sync::mpsc::channel();
        for (world, forged) in [(&mut world, None), (&mut false_world, Some(forged))] {
            world.lose_messages(Box::new(move |from, to, message| {
                let is_sequel = matches!(message, Message::Block(_) | Message::Certificate(_));
                if let Some(forged) = forged.as_ref().filter(|_| is_sequel) {
                    forged.send(message.clone()).expect("it is recorded");
                }
                !is_answered && to == STAYER && from != 0 && matches!(message, Message::Pong(..))
            }));
            world.pause(STAYER, seconds(4));
            world.run_for(seconds(4))?;
            world.run_for(if is_answered { Duration::from_micros(200) } else { ms(2900) })?;
            world.pause(STAYER, seconds(600));
            world.run_for(ms(50))?;
        }
        for _ in 0..3 {
            settle(&mut false_world, Some(0))?;
        }
        world.lose_messages(Box::new(|from, to, _| from.max(to) == STAYER));
        settle(&mut world, Some(1))?;
        hand_over(&mut world)?;
        world.run_for(seconds(5))?;
        world.resume(STAYER);
        world.run_for(ms(200))?;
        for message in record.try_iter() {
            world.slip(0, STAYER, message);
        }
        world.run_for(ms(500))?;
        world.heal_network();
        votes_with_the_others(&mut world)?;
    }
    Ok(())
}

/// A stranger shows it a true checkpoint. It is paused late in that hearing, and the stranger then adds a forged end of the next epoch.
#[test]
fn nor_does_the_rest_of_a_hearing_of_strangers_do_for_a_later_checkpoint() -> Verdict {
    let (world, retired) = after_a_missed_close()?;
    let first =
        Checkpoint { next: retired.seats().to_vec(), ..world.history.latest_checkpoint().checkpoint.clone() };
    let [truth, rival] = two_ends_after(&world, &first);
    let mut stayer = returning_stayer(&world);
    stayer.run_for(seconds(5));
    stayer.hear_stranger(9, &forge(&world, &retired, first));
    stayer.run_for(ms(2500));
    stayer.now = stayer.now + seconds(60);
    stayer.hear_stranger(9, &rival);
    stayer.run_for(seconds(1));
    stayer.hear_stranger(1, &truth);
    stayer.run_for(seconds(5));
    assert_ne!(stayer.replica.status().checkpoint, rival.checkpoint.digest(), "it follows the forgers");
    Ok(())
}

/// All four founders leave. Their successors answer the roll call, and miss the close. In a second world the founders' keys
/// close the epoch otherwise, seat the same voting keys, and have the successors vote. A client has the true checkpoint.
#[test]
fn votes_in_a_forged_epoch_prove_nothing_under_the_true_checkpoint() -> Verdict {
    let at_the_roll_call = || {
        let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
        let successors = newcomers(&mut world, &[25; 4])?;
        (0..4).for_each(|id| world.leave(id));
        wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
        world.call_close();
        wait(&mut world, "they have made their keys", |world| world.coverage.count("Answered") >= 4)?;
        Verdict::Ok((world, successors))
    };
    let ((mut world, successors), (mut false_world, _)) = (at_the_roll_call()?, at_the_roll_call()?);
    world.lose_messages(Box::new(move |_, to, _| successors.contains(&to)));
    wait_for_epoch(&mut world, Epoch(2))?;

    let (sender, record) = std::sync::mpsc::channel();
    false_world.lose_messages(Box::new(move |_, _, message| {
        let commits =
            qc_in(message).filter(|qc| qc.vote_data.epoch == Epoch(2) && qc.vote_data.commits.is_some());
        commits.into_iter().for_each(|qc| sender.send(qc.clone()).expect("it is recorded"));
        false
    }));
    false_world.pay(Some(0));
    wait_for_epoch(&mut false_world, Epoch(2))?;
    settle(&mut false_world, None)?;

    let [truth, rival] = [&world, &false_world].map(|world| &world.history.latest_checkpoint().checkpoint);
    assert_eq!(truth.next, rival.next);
    assert_ne!(truth.ledger_head.log_root, rival.ledger_head.log_root);
    let qc = record.try_iter().last().expect("they have voted");
    assert!(qc.verify(&truth.next_committee().expect("it sits")).is_err(), "a false commit is proved");
    Ok(())
}

fn newcomer_misses_its_close() -> Verdict<(World, Committee, MachineId)> {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    let newcomer = newcomers(&mut world, &[25])?[0];
    world.leave(0);
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.call_close();
    wait(&mut world, "they have made their keys", |world| world.coverage.count("Answered") >= 4)?;
    world.lose_messages(Box::new(move |_, to, _| to == newcomer));
    wait_for_epoch(&mut world, Epoch(2))?;
    settle(&mut world, Some(1))?;
    assert_eq!(stakes(&world), [0, 25, 25, 25, 25]);
    [0, 1, newcomer].into_iter().for_each(|id| world.crash(id, Crash::PowerLoss));
    world.heal_network();
    Ok((world, retired, newcomer))
}

/// A newcomer answers the roll call, and misses the close that seats it in the place of m0. It is needed, since m1 has died. As it
/// returns m0 shows it a rival, a moment after m2 and m3 have shown it the truth. They are no quorum of the old committee.
#[test]
#[epochal_known_bug::known_bug("T70", fails_with = "m4 met two certified checkpoints")]
fn a_rival_does_not_stop_a_newcomer_that_missed_the_close_which_seats_it() -> Verdict {
    for restarts in [false, true] {
        let (mut world, retired, newcomer) = newcomer_misses_its_close()?;
        world.start(newcomer)?;
        world.run_for(ms(500))?;
        world.slip(0, newcomer, Message::Checkpoints(vec![rival_without_the_stayer(&world, &retired)]));
        if restarts {
            world.partition(&[newcomer], true);
            world.run_for(seconds(5))?;
            world.crash(newcomer, Crash::PowerLoss);
            world.heal_network();
            world.start(newcomer)?;
        }
        let payment = world.pay(Some(2));
        world.run_until("a transfer is saved", seconds(30), |world| world.saved(payment).is_some())?;
        let status = world.status(newcomer).expect("running");
        assert!(!status.ready && status.trouble.is_some_and(|why| why.contains("two checkpoints")));
    }
    Ok(())
}

/// Only m2 shows it the truth. The node keys of m0 and m1 show it a rival, which seats it too.
#[test]
fn a_newcomer_that_is_shown_two_checkpoints_stops_rather_than_follow_the_forgers() -> Verdict {
    let (mut world, retired, newcomer) = newcomer_misses_its_close()?;
    let mut rival = world.history.latest_checkpoint().checkpoint.clone();
    rival.ledger_head.log_root = Hash::ZERO;
    let rival = forge(&world, &retired, rival);
    world.lose_messages(Box::new(move |from, to, _| to == newcomer && from == 3));
    world.start(newcomer)?;
    world.run_for(ms(500))?;
    (0..2).for_each(|id| world.slip(id, newcomer, Message::Checkpoints(vec![rival.clone()])));
    // The world reports any node that stops.
    let report = format!("{:?}", world.run_for(seconds(10)));
    assert!(report.contains("met two certified checkpoints"), "{report}");
    assert_eq!(world.status(newcomer).map(|status| status.epoch), Some(Epoch(1)));
    Ok(())
}
