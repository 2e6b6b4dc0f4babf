//! A seed's run: a storm of faults, then progress from a bare quorum, then everyone's return.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::coverage::MILESTONES;
use crate::{
    Chance, Coverage, Crash, Lie, MachineId, Plan, Trace, Trap, Verdict, Victims, Weather, World, ms, seconds,
};

/// The longest that a healed network may take over any one thing that is demanded of it.
pub const PATIENCE: Duration = seconds(30);
const MAX_MACHINES: usize = 12;

/// Runs one seed to its end.
pub fn run_seed(seed: u64, trace: Trace) -> Verdict<Coverage> {
    let mut world = World::traced(Plan::draw(seed), trace)?;
    let mut storm = Storm::new(&world);
    let span = storm.chance.one_of([ms(500), ms(1500), ms(3000)]);
    while world.elapsed() < span {
        storm.blow(&mut world)?;
    }
    storm.heal_bare_quorum(&mut world)?;
    storm.heal_everyone(&mut world)?;
    Ok(world.coverage)
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashInMidWrite,
    CrashAtMilestone,
    CrashEveryone,
    Stop,
    FullDisk,
    Pause,
    SlowDown,
    SkewClock,
    BadWeather,
    Cut,
    Partition,
    IsolateLeader,
    Restake,
    Join,
    CallClose,
    // These count against the fault bound.
    Wipe,
    Restore,
    LoseKeys,
    Corrupt,
    Twin,
    Lie,
}

#[rustfmt::skip]
const FAULTS: [Fault; 22] = {
    use Fault::*;
    [
        Crash, CrashInMidWrite, CrashAtMilestone, CrashEveryone, Stop, FullDisk, Pause, SlowDown, SkewClock,
        BadWeather, Cut, Partition, IsolateLeader, Restake, Join, CallClose,
        Wipe, Restore, LoseKeys, Corrupt, Twin, Lie,
    ]
};

pub struct Storm {
    chance: Chance,
    /// Each storm keeps to some kinds of fault. A little of everything would mostly cancel out.
    faults: Vec<Fault>,
    /// The mean time between two faults.
    lull: Duration,
    /// The machines that keep their keys and blocks, and never lie. The rest are less than a blocking set.
    sound: BTreeSet<MachineId>,
}

impl Storm {
    pub fn new(world: &World) -> Self {
        let mut chance = Chance::new(world.plan.seed, "storm");
        let variety = chance.one_of([20, 40, 80]);
        let mut faults: Vec<_> = FAULTS.into_iter().filter(|_| chance.percent(variety)).collect();
        faults.push(chance.one_of(FAULTS));
        let sound = bare_quorum(world, world.machines().collect(), &mut chance);
        Self { lull: ms(chance.one_of([40, 120, 300])), chance, faults, sound }
    }

    /// Every kind of fault, seldom enough that the network gets somewhere.
    pub fn endless(world: &World) -> Self {
        Self { faults: FAULTS.to_vec(), lull: ms(200), ..Self::new(world) }
    }

    /// Lets some time pass, perhaps mends something, and breaks something else.
    pub fn blow(&mut self, world: &mut World) -> Verdict {
        world.run_for(self.chance.up_to(2 * self.lull))?;
        for id in world.machines() {
            if self.chance.percent(50) {
                world.start(id)?;
            }
        }
        match self.chance.within(0..=9) {
            0 => world.calm_down(),
            1 | 2 => world.heal_network(),
            _ => {}
        }
        let fault = *self.chance.pick(&self.faults).expect("there is at least one");
        self.strike(world, fault)
    }

    fn strike(&mut self, world: &mut World, fault: Fault) -> Verdict {
        let chance = &mut self.chance;
        let anyone = chance.pick(world.machines()).expect("there are founders");
        let suspect = chance.pick(world.machines().filter(|id| !self.sound.contains(id)));
        let how = chance.one_of([Crash::Kill, Crash::PowerLoss, Crash::PowerLoss]);
        match (fault, suspect) {
            (Fault::Crash, _) => world.crash(anyone, how),
            (Fault::CrashInMidWrite, _) => {
                if chance.percent(30) {
                    world.crash(anyone, how);
                }
                world.crash_in_mid_write(anyone, how);
            }
            (Fault::CrashAtMilestone, _) => {
                let some = Victims::These(world.machines().filter(|_| chance.percent(40)).collect());
                let victims =
                    chance.pick([Victims::WhoeverReachedIt, Victims::Everyone, some]).expect("three");
                let lag = if chance.percent(40) { Duration::ZERO } else { chance.up_to(3 * world.plan.disk) };
                for at in [(); 3].map(|()| chance.one_of(MILESTONES)) {
                    world.set_trap(Trap { at, victims: victims.clone(), how, lag });
                }
            }
            (Fault::CrashEveryone, _) => world.crash_everyone(how),
            (Fault::Stop, _) => world.stop(anyone),
            (Fault::FullDisk, _) => world.fill_disk(anyone),
            (Fault::Pause, _) => world.pause(anyone, chance.up_to(ms(600))),
            (Fault::SlowDown, _) => world.slow_down(anyone, chance.one_of([5, 30])),
            (Fault::SkewClock, _) => {
                let most = chance.one_of([40_000, 3_000_000]);
                world.skew_clock(anyone, chance.within(0..=2 * most) as i64 - most as i64);
            }
            (Fault::BadWeather, _) => {
                let delay = world.plan.weather.delay * chance.one_of([1, 1, 4]);
                let [loss, duplication, reordering] = [(); 3].map(|()| chance.one_of([0, 5, 30]));
                world.weather = Weather {
                    delay,
                    jitter: delay * chance.one_of([0, 1, 3]),
                    loss,
                    duplication,
                    reordering,
                };
            }
            (Fault::Cut, _) => {
                let outward = chance.percent(50);
                for other in world.machines().filter(|_| chance.percent(60)) {
                    if outward { world.cut(anyone, other) } else { world.cut(other, anyone) }
                }
            }
            (Fault::Partition, _) => {
                let side: Vec<_> = world.machines().filter(|_| chance.percent(40)).collect();
                world.partition(&side, chance.percent(50));
            }
            (Fault::IsolateLeader, _) => {
                let leader = world.status(anyone).map(|status| status.leader);
                let side: Vec<_> = world.machines().filter(|&id| world.member(id) == leader).collect();
                world.partition(&side, chance.percent(30));
            }
            (Fault::Restake, _) => self.restake(world, anyone),
            (Fault::Join, _) if world.machines().len() < MAX_MACHINES => {
                self.sound.insert(world.join(chance.within(5..=40)));
            }
            (Fault::CallClose, _) => {
                world.call_close();
            }
            (Fault::Wipe, Some(id)) => world.wipe(id),
            (Fault::Restore, Some(id)) if chance.percent(50) => world.back_up(id),
            (Fault::Restore, Some(id)) => world.restore(id, chance.percent(30)),
            (Fault::LoseKeys, Some(id)) => world.lose_keys(id),
            (Fault::Corrupt, Some(id)) => world.corrupt(id),
            (Fault::Twin, Some(id)) if world.machines().len() < MAX_MACHINES => {
                let twin = world.twin(id);
                world.start(twin)?;
                if chance.percent(30) {
                    let victims = Victims::WhoeverReachedIt;
                    world.set_trap(Trap { at: "FoundEvidence", victims, how, lag: Duration::ZERO });
                }
                let others =
                    world.machines().filter(|&other| other != id && other != twin && chance.percent(50));
                let side: Vec<_> = others.chain([twin]).collect();
                if chance.percent(70) {
                    world.partition(&side, chance.percent(50));
                }
            }
            (Fault::Lie, Some(id)) => {
                world.lie(
                    id,
                    chance.one_of([
                        Lie::ForgeBlocks,
                        Lie::ForgeSignatures,
                        Lie::Rewind,
                        Lie::Boast,
                        Lie::Garble,
                        Lie::Withhold,
                    ]),
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Has a bank leave, come back or change its stake, unless that could break the fault bound.
    pub fn restake(&mut self, world: &mut World, id: MachineId) {
        let stake = if self.chance.percent(40) { 0 } else { self.chance.within(5..=60) };
        let free = world.wish(id).is_none() && stake != world.stake(id) && world.originals().contains(&id);
        if free
            && !world.history.was_accused(world.member(id))
            && world.is_lasting_quorum(&self.sound, Some((id, stake)))
        {
            world.restake(id, stake);
        }
    }

    /// Stops all but a quorum of sound machines from which none could be spared, and demands of it every
    /// unfinished call, a handover, and a transfer after that.
    pub fn heal_bare_quorum(&mut self, world: &mut World) -> Verdict {
        world.calm_down();
        let quorum = bare_quorum(world, self.sound.clone(), &mut self.chance);
        for id in world.machines() {
            if quorum.contains(&id) { revive(world, id)? } else { world.crash(id, Crash::PowerLoss) }
        }
        let pace = world.plan.load.replace(ms(150));
        keep_up(world, &quorum, "a bare quorum has saved every request", world.requests_so_far())?;
        let call = world.call_close();
        keep_up(world, &quorum, "a bare quorum has saved a call to close", |world| {
            world.saved(call).is_some()
        })?;
        let called_in = world.saved(call).expect("just seen").epoch;
        keep_up(world, &quorum, "a bare quorum has closed the epoch", |world| {
            world.history.epoch() > called_in
        })?;
        let payment = world.pay(None);
        keep_up(world, &quorum, "a bare quorum has saved a transfer in the next", |world| {
            world.saved(payment).is_some()
        })?;
        world.plan.load = pace;
        Ok(())
    }

    /// Brings back one honest machine for each bank, and demands that all catch up and answer every call.
    pub fn heal_everyone(&mut self, world: &mut World) -> Verdict {
        world.calm_down();
        let originals = world.originals().into_iter();
        let everyone: BTreeSet<_> =
            originals.filter(|&id| !world.history.was_accused(world.member(id))).collect();
        for id in world.machines() {
            world.machines[id].liar = None;
            if everyone.contains(&id) { revive(world, id)? } else { world.crash(id, Crash::Kill) }
        }
        let pace = world.plan.load.take();
        let payment = world.pay(None);
        keep_up(world, &everyone, "a last transfer is saved", |world| world.saved(payment).is_some())?;
        for &id in &everyone {
            // Old evidence may yet come to light, and then the accused is shown the door.
            let gone = |world: &World| world.history.was_accused(world.member(id));
            if world.member(id).is_some() {
                let errand = world.look_up(payment, Some(id));
                keep_up(world, &everyone, &format!("m{id} serves it"), |world| {
                    world.is_finished(errand) || gone(world)
                })?;
                world.give_up(errand);
            }
        }
        keep_up(world, &everyone, "clients have all that they asked for", world.errands_so_far())?;
        keep_up(world, &everyone, "every call has its reply", world.calls_so_far())?;
        world.plan.load = pace;
        Ok(())
    }
}

/// Drops machines at random for as long as the rest stay a quorum.
fn bare_quorum(world: &World, mut quorum: BTreeSet<MachineId>, chance: &mut Chance) -> BTreeSet<MachineId> {
    for id in chance.shuffled(quorum.clone()) {
        quorum.remove(&id);
        if !world.is_lasting_quorum(&quorum, None) {
            quorum.insert(id);
        }
    }
    quorum
}

/// Starts a machine, with its clock put right if it was wrong by more than the drift that is tolerated.
fn revive(world: &mut World, id: MachineId) -> Verdict {
    if world.machines[id].skew.unsigned_abs() > 500 * world.plan.tuning.clock_drift_ms {
        world.skew_clock(id, 0);
    }
    world.start(id)
}

/// Waits for a goal, and restarts those of `running` that a crash already under way, or corruption, takes down.
fn keep_up(
    world: &mut World,
    running: &BTreeSet<MachineId>,
    what: &str,
    goal: impl Fn(&World) -> bool,
) -> Verdict {
    let end = world.elapsed() + PATIENCE;
    while !goal(world) {
        running.iter().try_for_each(|&id| world.start(id))?;
        let left = end.saturating_sub(world.elapsed());
        world.run_until(what, left, |world| goal(world) || !running.iter().all(|&id| world.is_up(id)))?;
    }
    Ok(())
}
