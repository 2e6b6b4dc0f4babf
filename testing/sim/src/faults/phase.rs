//! The first phase of a seed's run, in which faults are injected at random.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_byzantine::Lie as Attack;
use epochal_protocol::Motion;
use epochal_replica::{Message, Role};

use crate::cluster::cosigner::CosignerMachine;
use crate::coverage::MILESTONES;
use crate::{Crash, CrashPoint, Lie, LinkFaults, MachineId, Rng, Verdict, Victims, World, ms};

/// Newcomers and twins may bring the machines up to this many, or to a tenth more than there were if that is more.
const MAX_MACHINES: usize = 12;
/// Each round has one fault for so many founders.
const FOUNDERS_PER_FAULT: usize = 10;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashInMidWrite,
    CrashAtMilestone,
    CrashEveryone,
    Stop,
    FullDisk,
    FailedSync,
    CorruptKeys,
    Burst,
    Pause,
    SlowDown,
    SkewClock,
    BadLinks,
    Cut,
    Partition,
    IsolateLeader,
    Restake,
    Join,
    CallClose,
    CrashCosigner,
    PauseCosigner,
    // These count against the fault bound.
    Wipe,
    Restore,
    RestoreCosigner,
    LoseKeys,
    Corrupt,
    Twin,
    Clone,
    Lie,
    Attack,
}

#[rustfmt::skip]
const FAULTS: [Fault; 30] = {
    use Fault::*;
    [
        Crash, CrashInMidWrite, CrashAtMilestone, CrashEveryone, Stop, FullDisk, Pause, SlowDown, SkewClock,
        BadLinks, Cut, Partition, IsolateLeader, CorruptKeys, Burst, Restake, Join, CallClose, FailedSync,
        CrashCosigner, PauseCosigner, Wipe, Restore, RestoreCosigner, LoseKeys, Corrupt, Twin, Clone, Lie, Attack,
    ]
};

const LIES: [Lie; 6] =
    [Lie::ForgeBlocks, Lie::ForgeSignatures, Lie::Rewind, Lie::Boast, Lie::Garble, Lie::Withhold];

/// Chooses faults and their victims, within the fault bound.
pub struct FaultPhase {
    pub(crate) rng: Rng,
    /// The kinds of fault that this run uses. Each run keeps to a few, as in swarm testing, since some faults mask
    /// others.
    faults: Vec<Fault>,
    /// For the runs that also slow links and withhold blocks: a stream of its own, from which those are drawn.
    starving: Option<Rng>,
    /// Draws what befalls members' node keys and retired voting keys, and in what percentage of the rounds.
    keys: (Rng, u32),
    /// The mean time between two rounds of faults.
    mean_gap: Duration,
    max_machines: usize,
    /// The correct machines, which keep their keys and blocks and are never Byzantine. The rest hold under a third of
    /// the stake.
    pub(crate) sound: BTreeSet<MachineId>,
}

impl FaultPhase {
    /// The machines that have stayed correct: they are honest, and have lost neither keys nor data.
    pub fn sound(&self) -> &BTreeSet<MachineId> {
        &self.sound
    }

    /// Draws the kinds of fault, their pace and the correct machines from the world's seed.
    pub fn new(world: &World) -> Self {
        let mut rng = Rng::new(world.plan.seed, "storm");
        let variety = rng.one_of([20, 40, 80]);
        let mut faults: Vec<_> = FAULTS.into_iter().filter(|_| rng.percent(variety)).collect();
        faults.push(rng.one_of(FAULTS));
        let sound = world.bare_quorum(world.machines().collect(), &mut rng);
        let max_machines = MAX_MACHINES.max(world.machines().len() * 11 / 10);
        let mut starving = Rng::new(world.plan.seed, "starving");
        let starving = starving.percent(25).then_some(starving);
        let mut keys = Rng::new(world.plan.seed, "keys");
        let rate = keys.one_of([0, 0, 10, 40]);
        Self {
            mean_gap: ms(rng.one_of([40, 120, 300])),
            max_machines,
            rng,
            starving,
            keys: (keys, rate),
            faults,
            sound,
        }
    }

    /// Injects faults for up to six seconds, and then demands progress from a bare quorum and from everyone.
    /// Last of all it rolls back a whole machine.
    pub fn run(&mut self, world: &mut World) -> Verdict {
        let span = self.rng.one_of([ms(500), ms(500), ms(1500), ms(1500), ms(3000), ms(3000), ms(6000)]);
        while world.elapsed() < span {
            self.inject_round(world)?;
        }
        self.heal_bare_quorum(world)?;
        self.heal_everyone(world)?;
        self.roll_back_a_correct_machine(world)
    }

    /// Rolls back a correct machine, keys and all, and starts it while some other cannot be heard. Any machine will do that the
    /// rest can spare, since it may lose its next key.
    fn roll_back_a_correct_machine(&mut self, world: &mut World) -> Verdict {
        let is_voting = |&id: &MachineId| world.status(id).is_some_and(|status| status.role == Role::Voting);
        let voters: BTreeSet<_> = world.machines().filter(is_voting).collect();
        let can_be_spared = |id: &MachineId| world.is_lasting_quorum(&(&voters - &[*id].into()), None);
        let rng = &mut self.rng;
        let Some(id) = rng.pick(voters.intersection(&self.sound).copied().filter(can_be_spared)) else {
            return Ok(());
        };
        world.back_up(id);
        let age = rng.one_of([ms(20), ms(400)]);
        world.run_for(rng.up_to(age))?;
        // What it signs last reaches only a witness, who is then the one that it cannot hear.
        let witness = rng.pick(voters.iter().copied()).expect("it is one itself");
        world.machines().filter(|&other| other != witness).for_each(|other| world.cut(id, other));
        world.run_for(rng.up_to(ms(100)))?;
        world.restore(id, true);
        world.coverage.note("correct machine rolled back");
        world.heal_network();
        world.partition(&[witness], rng.percent(50));
        world.start(id)?;
        world.run_for(rng.up_to(ms(300)))?;
        self.heal_everyone_counting_on(world, &(&voters - &[id].into()))
    }

    /// Takes back the node, or else the cosigner, of any number of validators, behind partitions. They may lose keys and blocks
    /// that the log needs, so only safety is owed from here on.
    pub fn roll_back_any_number(&mut self, world: &mut World) -> Verdict {
        let rng = &mut self.rng;
        let odds = rng.one_of([50, 100]);
        let victims = Vec::from_iter(world.machines().filter(|&id| world.is_up(id) && rng.percent(odds)));
        for &id in &victims {
            if rng.percent(50) {
                world.back_up_with_trust(id)
            } else {
                world.back_up(id)
            }
            world.back_up_cosigner(id);
        }
        if rng.percent(30) {
            world.call_close();
        }
        let split = |world: &mut World, rng: &mut Rng| {
            world.heal_network();
            let side = Vec::from_iter(world.machines().filter(|_| rng.percent(25)));
            world.partition(&side, rng.percent(50));
            world.pay(None);
            let span = rng.one_of([ms(50), ms(600)]);
            world.run_for(rng.up_to(span))
        };
        split(world, rng)?;
        world.coverage.note("any number rolled back");
        for &id in &victims {
            let CosignerMachine { has_gone_back, has_node_gone_back, .. } = *world.cosigner(id);
            match rng.within(0..=3) {
                0 if !has_node_gone_back => world.restore_cosigner(id),
                _ if has_gone_back => {}
                1 if world.machines().len() < self.max_machines => run_twice(world, id, rng)?,
                _ => world.restore(id, true),
            }
        }
        for _ in 0..3 {
            for &id in &victims {
                world.start(id)?;
                world.reach_cosigner(id);
            }
            split(world, rng)?;
        }
        Ok(())
    }

    /// Uses every kind of fault, at a pace that lets the network make progress between them.
    pub fn endless(world: &World) -> Self {
        Self { faults: FAULTS.to_vec(), mean_gap: ms(200), ..Self::new(world) }
    }

    /// Lets some time pass, restarts some machines, perhaps ends some faults, and injects new ones.
    pub fn inject_round(&mut self, world: &mut World) -> Verdict {
        world.run_for(self.rng.up_to(2 * self.mean_gap))?;
        for id in world.machines() {
            if self.rng.percent(50) {
                world.start(id)?;
                world.reach_cosigner(id);
            }
        }
        match self.rng.within(0..=9) {
            0 => world.clear_faults(),
            1 | 2 => world.heal_network(),
            _ => {}
        }
        for _ in 0..world.plan.stakes.len().div_ceil(FOUNDERS_PER_FAULT) {
            let fault = *self.rng.pick(&self.faults).expect("there is at least one");
            self.inject(world, fault)?;
        }
        if let Some(rng) = &mut self.starving {
            starve(world, rng);
        }
        self.meddle_with_keys(world);
        Ok(())
    }

    /// Perhaps has a member ask for a node key, on a new machine or in place, a thief accuse anyone with a retired key, or the
    /// governor decide on such an accusation.
    fn meddle_with_keys(&mut self, world: &mut World) {
        let (rng, rate) = &mut self.keys;
        if !rng.percent(*rate) {
            return;
        }
        let founders = 0..world.plan.stakes.len();
        let [thief, victim] = [(); 2].map(|()| rng.pick(founders.clone()).expect("there are founders"));
        // The new machine is not among the correct ones, so the member must not be either.
        let may_move = |id: &MachineId| !self.sound.contains(id) && !world.is_replaced(*id);
        let mover = rng.pick(founders.clone().filter(may_move));
        let accused = rng.pick(founders.filter(|&id| world.history.was_accused(world.member(id))));
        match (rng.within(0..=5), mover, accused) {
            (how @ (0 | 1), Some(id), _) if world.machines().len() < self.max_machines => {
                let (successor, _) = if how == 0 { world.move_node(id) } else { world.rotate_node_key(id) };
                if how == 1 {
                    // Whoever starts the old machine again is a thief of the node key alone.
                    world.swap_node_key(id, successor);
                    world.lose_keys(id);
                }
            }
            (2, _, Some(id)) => {
                let member = world.member(id).expect("a founder");
                let may_evict = !self.sound.contains(&id);
                world.approve(if may_evict { Motion::Evict { member } } else { Motion::Acquit { member } });
            }
            _ => _ = world.accuse_with_retired_key(thief, victim),
        }
    }

    fn inject(&mut self, world: &mut World, fault: Fault) -> Verdict {
        let rng = &mut self.rng;
        let anyone = rng.pick(world.machines()).expect("there are founders");
        let suspect = rng.pick(world.machines().filter(|id| !self.sound.contains(id)));
        let how = rng.one_of([Crash::Kill, Crash::PowerLoss, Crash::PowerLoss]);
        match (fault, suspect) {
            (Fault::Crash, _) => world.crash(anyone, how),
            (Fault::CrashInMidWrite, _) => {
                if rng.percent(30) {
                    world.crash(anyone, how);
                }
                world.crash_in_mid_write(anyone, how);
            }
            (Fault::CrashAtMilestone, _) => {
                let some = Victims::These(world.machines().filter(|_| rng.percent(40)).collect());
                let victims = rng.pick([Victims::WhoeverReachedIt, Victims::Everyone, some]).expect("three");
                let lag = if rng.percent(40) { Duration::ZERO } else { rng.up_to(3 * world.plan.disk) };
                for at in [(); 3].map(|()| rng.one_of(MILESTONES)) {
                    world.set_crash_point(CrashPoint { at, victims: victims.clone(), how, lag });
                }
            }
            (Fault::CrashEveryone, _) => world.crash_everyone(how),
            (Fault::Stop, _) => world.stop(anyone),
            (Fault::FullDisk, _) => world.fill_disk(anyone),
            (Fault::FailedSync, _) => world.fail_sync(anyone),
            (Fault::CorruptKeys, _) => world.corrupt_keys(anyone),
            (Fault::Burst, _) => world.burst(anyone),
            (Fault::Pause, _) => world.pause(anyone, rng.up_to(ms(600))),
            (Fault::SlowDown, _) => world.slow_down(anyone, rng.one_of([5, 30])),
            (Fault::SkewClock, _) => {
                let most = rng.one_of([40_000, 3_000_000]);
                world.skew_clock(anyone, rng.within(0..=2 * most) as i64 - most as i64);
            }
            (Fault::BadLinks, _) => {
                let delay = world.plan.link_faults.delay * rng.one_of([1, 1, 4]);
                let [loss, duplication, reordering] = [(); 3].map(|()| rng.one_of([0, 5, 30]));
                world.link_faults = LinkFaults {
                    delay,
                    jitter: delay * rng.one_of([0, 1, 3]),
                    loss,
                    duplication,
                    reordering,
                };
            }
            (Fault::Cut, _) => {
                let outward = rng.percent(50);
                for other in world.machines().filter(|_| rng.percent(60)) {
                    if outward { world.cut(anyone, other) } else { world.cut(other, anyone) }
                }
            }
            (Fault::Partition, _) => {
                let side: Vec<_> = world.machines().filter(|_| rng.percent(40)).collect();
                world.partition(&side, rng.percent(50));
            }
            (Fault::IsolateLeader, _) => {
                let leader = world.status(anyone).map(|status| status.leader);
                let side: Vec<_> = world.machines().filter(|&id| world.member(id) == leader).collect();
                world.partition(&side, rng.percent(30));
            }
            (Fault::Restake, _) => self.restake(world, anyone),
            (Fault::Join, _) if world.machines().len() < self.max_machines => {
                self.sound.insert(world.join(rng.within(5..=40)));
            }
            (Fault::CallClose, _) => {
                world.call_close();
            }
            (Fault::CrashCosigner, _) if rng.percent(50) => world.crash_cosigner(anyone, how),
            (Fault::CrashCosigner, _) => world.cosigner(anyone).disk.fail_after(rng.within(0..=8)),
            (Fault::PauseCosigner, _) => world.pause_cosigner(anyone, rng.up_to(ms(600))),
            (Fault::RestoreCosigner, Some(id)) if rng.percent(50) => world.back_up_cosigner(id),
            (Fault::RestoreCosigner, Some(id)) if !world.cosigner(id).has_node_gone_back => {
                world.restore_cosigner(id)
            }
            (Fault::Wipe, Some(id)) => world.wipe(id),
            (Fault::Restore, Some(id)) if rng.percent(50) => world.back_up(id),
            (Fault::Restore, Some(id)) => {
                world.restore(id, rng.percent(30) && !world.cosigner(id).has_gone_back)
            }
            (Fault::LoseKeys, Some(id)) => world.lose_keys(id),
            (Fault::Corrupt, Some(id)) => world.corrupt(id),
            (Fault::Twin, Some(id)) if world.machines().len() < self.max_machines => {
                let twin = world.twin(id);
                world.start(twin)?;
                if rng.percent(30) {
                    let victims = Victims::WhoeverReachedIt;
                    world.set_crash_point(CrashPoint {
                        at: "FoundEvidence",
                        victims,
                        how,
                        lag: Duration::ZERO,
                    });
                }
                let others =
                    world.machines().filter(|&other| other != id && other != twin && rng.percent(50));
                let side: Vec<_> = others.chain([twin]).collect();
                if rng.percent(70) {
                    world.partition(&side, rng.percent(50));
                }
            }
            (Fault::Clone, Some(id))
                if world.machines().len() < self.max_machines && !world.cosigner(id).has_gone_back =>
            {
                run_twice(world, id, rng)?
            }
            (Fault::Attack, Some(id)) => {
                // A false age changes nothing without a deep backlog, and links here have no bandwidth to exhaust.
                // Nor has any site enough seats for relays of its own.
                let is_idle = |attack: &Attack| {
                    matches!(attack, Attack::FalseAge | Attack::Amplify | Attack::Stuff | Attack::Crowd)
                        || matches!(attack, Attack::PackSite | Attack::InventSite | Attack::EverySite)
                };
                let attacks = Attack::ALL.into_iter().filter(|attack| !is_idle(attack));
                world.attack(id, rng.pick(attacks).as_slice());
            }
            (Fault::Lie, Some(id)) => world.lie(id, rng.one_of(LIES)),
            _ => {}
        }
        Ok(())
    }

    /// Has a bank leave, come back or change its stake, unless that could break the fault bound.
    pub fn restake(&mut self, world: &mut World, id: MachineId) {
        let stake = if self.rng.percent(40) { 0 } else { self.rng.within(5..=60) };
        let free =
            world.pending_stake(id).is_none() && stake != world.stake(id) && world.originals().contains(&id);
        if free
            && world.member(id).is_some()
            && !world.history.was_evicted(world.member(id))
            && world.is_lasting_quorum(&self.sound, Some((id, stake)))
        {
            world.restake(id, stake);
        }
    }
}

/// Starts a clone of a node. The first may go on, lose its link to the cosigner, or be paused for long enough that the clone takes
/// over. It then resumes as a snapshot of its memory would.
fn run_twice(world: &mut World, id: MachineId, rng: &mut Rng) -> Verdict {
    let clone = world.clone_node(id);
    world.start(clone)?;
    if rng.percent(60) {
        world.coverage.note("memory snapshot taken");
        world.pause(id, rng.up_to(ms(2500)));
    }
    if rng.percent(50) {
        world.break_cosigner_link(id);
    }
    Ok(())
}

/// Perhaps turns one machine's link slow, or keeps the blocks of some machines from some others.
fn starve(world: &mut World, rng: &mut Rng) {
    if rng.percent(20) {
        let victim = rng.pick(world.machines()).expect("there are founders");
        world.delay_link(victim, rng.up_to(ms(300)));
    } else if rng.percent(25) {
        let [senders, victims] =
            [50, 25].map(|odds| Vec::from_iter(world.machines().filter(|_| rng.percent(odds))));
        world.coverage.note("blocks withheld");
        world.lose_messages(Box::new(move |from, to, message| {
            matches!(message, Message::Block(_) | Message::Shard(_))
                && senders.contains(&from)
                && victims.contains(&to)
        }));
    }
}
