//! What the setting does to honest validators: outages, slow links, new node keys and roll-backs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Epoch, Position, RequestId};
use epochal_replica::{Message, Milestone};

use super::adversary::Adversary;
use super::monitor::Monitor;
use super::strategy::{Copied, Outage, RollBack, Setting};
use super::tap::Sighting;
use crate::{Crash, MachineId, Verdict, World, ms, seconds};

/// How often the monitor looks at the clock.
pub(super) const TICK: Duration = ms(10);

/// A request for a node key, and the machine that holds the key meanwhile.
struct Moving {
    holder: MachineId,
    request: RequestId,
}

/// How far a roll-back has got.
#[derive(Clone, Copy)]
enum Stage {
    NoBackup,
    /// With the clone that runs meanwhile, if the backup is of the memory.
    BackedUp(Option<MachineId>),
    /// The victim counts against the third until it has voted again, and has committed past this position.
    Restored(Position),
    Over,
}

struct RollingBack<'a> {
    plan: &'a RollBack,
    stage: Stage,
    /// The last epoch in which the victim may have made a key that it then lost. Only a vote in a later epoch shows that it
    /// has returned.
    lost_answer: Epoch,
}

pub(super) struct Disruptions<'a> {
    setting: &'a Setting,
    /// The outages that are under way.
    away: BTreeSet<usize>,
    /// The validators that have asked for a node key. The value is taken when they restart with it.
    moving: BTreeMap<MachineId, Option<Moving>>,
    roll_backs: BTreeMap<MachineId, RollingBack<'a>>,
}

impl<'a> Disruptions<'a> {
    pub fn new(setting: &'a Setting) -> Self {
        let begin = |plan: &'a RollBack| {
            (setting.victim(plan.victim), RollingBack { plan, stage: Stage::NoBackup, lost_answer: Epoch(0) })
        };
        let roll_backs = setting.roll_backs.iter().rev().map(begin).collect();
        Self { setting, away: BTreeSet::new(), moving: BTreeMap::new(), roll_backs }
    }

    /// Whether no outage is under way. A validator that is paused for a snapshot has one.
    pub fn is_calm(&self) -> bool {
        self.away.is_empty()
            && !self.roll_backs.values().any(|it| matches!(it.stage, Stage::BackedUp(Some(_))))
    }

    /// Whether a validator that was rolled back has yet to return. The adversary can keep it so for ever.
    pub fn is_beyond_bound(&self) -> bool {
        self.roll_backs.values().any(|it| matches!(it.stage, Stage::Restored(_)))
    }

    pub fn observe(&mut self, world: &World, id: MachineId, sighting: &Sighting) {
        let is_copy = |victim: MachineId| world.machines[victim].cosigner == world.machines[id].cosigner;
        let Some((_, it)) = self.roll_backs.iter_mut().find(|(victim, _)| is_copy(**victim)) else { return };
        match (it.stage, sighting) {
            (Stage::NoBackup | Stage::BackedUp(_), Sighting::Reached(Milestone::Answered)) => {
                it.lost_answer = world.history.epoch();
            }
            (Stage::Restored(position), Sighting::Sent { message: Message::Vote(vote), .. })
                if vote.vote_data.epoch > it.lost_answer
                    && world.status(id).is_some_and(|status| status.position > position) =>
            {
                it.stage = Stage::Over;
            }
            _ => {}
        }
    }

    /// Begins and ends all that is due.
    pub fn tick(&mut self, world: &mut World, adversary: &mut Adversary, monitor: &mut Monitor) -> Verdict {
        let Some(percent) = adversary.percent(world.now) else { return Ok(()) };
        self.follow_outages(world, adversary, monitor, percent)?;
        self.change_keys(world, adversary, monitor, percent)?;
        for (&id, rolling_back) in &mut self.roll_backs {
            if rolling_back.go_on(world, adversary, id, percent)? {
                restart(world, adversary, monitor, id)?;
            }
        }
        if !self.is_calm() || self.is_beyond_bound() {
            monitor.on_outage(world.now);
        }
        Ok(())
    }

    fn follow_outages(
        &mut self,
        world: &mut World,
        adversary: &mut Adversary,
        monitor: &mut Monitor,
        percent: u64,
    ) -> Verdict {
        for (index, outage) in self.setting.outages.iter().enumerate() {
            let victim = self.setting.victim(outage.victim);
            let is_due = outage.during.length > 0 && outage.during.contains(percent);
            if is_due && self.away.insert(index) {
                begin_outage(world, monitor, victim, outage);
            } else if !is_due && self.away.remove(&index) {
                if outage.slow_ms > 0 {
                    world.delay_link(victim, world.machines[victim].link_delay - ms(outage.slow_ms.into()));
                } else if outage.of_cosigner {
                    world.start_cosigner(victim);
                }
                world.network.silent.retain(|&(from, to)| from != victim && to != victim);
                if !world.is_up(victim) {
                    adversary.on_restart(victim);
                }
                world.start(victim)?;
            } else if is_due && outage.of_cosigner && !outage.power_loss && outage.slow_ms == 0 {
                world.cosigner_mut(victim).paused_until = world.now + 2 * TICK;
            }
        }
        Ok(())
    }

    fn change_keys(
        &mut self,
        world: &mut World,
        adversary: &mut Adversary,
        monitor: &mut Monitor,
        percent: u64,
    ) -> Verdict {
        for change in self.setting.new_node_keys.iter().filter(|change| percent >= change.at.into()) {
            let id = self.setting.victim(change.victim);
            let waiting = self.moving.entry(id).or_insert_with(|| {
                let (holder, request) = world.rotate_node_key(id);
                Some(Moving { holder, request })
            });
            // A clone shares its node's key file.
            let has_clone =
                self.roll_backs.get(&id).is_some_and(|it| matches!(it.stage, Stage::BackedUp(Some(_))));
            if let Some(Moving { holder, .. }) =
                waiting.take_if(|it| world.saved(it.request).is_some() && !has_clone)
            {
                world.take_node_key(id, holder);
                restart(world, adversary, monitor, id)?;
            }
        }
        Ok(())
    }
}

impl RollingBack<'_> {
    /// Takes the backup or puts it back, if that is due. Returns whether it has killed the node.
    fn go_on(
        &mut self,
        world: &mut World,
        adversary: &mut Adversary,
        id: MachineId,
        percent: u64,
    ) -> Verdict<bool> {
        let RollBack { backup_at, age, of, .. } = *self.plan;
        match self.stage {
            Stage::NoBackup if percent >= backup_at.into() => {
                world.back_up(id);
                world.back_up_cosigner(id);
                let clone = (of == Copied::Memory).then(|| world.clone_node(id));
                if let Some(clone) = clone {
                    world.pause(id, seconds(3600));
                    world.break_cosigner_link(id);
                    adversary.on_clone(clone);
                    world.start(clone)?;
                }
                self.stage = Stage::BackedUp(clone);
            }
            Stage::BackedUp(clone) if percent >= u64::from(backup_at) + u64::from(age) => {
                self.stage = Stage::Restored(world.history.position());
                if let Some(clone) = clone {
                    world.crash(clone, Crash::Kill);
                    world.resume(id);
                    world.reach_cosigner(id);
                } else if of == Copied::Cosigner {
                    world.restore_cosigner(id);
                } else {
                    world.restore(id, true);
                    return Ok(true);
                }
            }
            _ => {}
        }
        Ok(false)
    }
}

fn begin_outage(world: &mut World, monitor: &mut Monitor, victim: MachineId, outage: &Outage) {
    match outage {
        Outage { slow_ms: 1.., .. } => {
            world.delay_link(victim, world.machines[victim].link_delay + ms(outage.slow_ms.into()))
        }
        Outage { of_cosigner: true, power_loss: true, .. } => world.stop_cosigner(victim, Crash::PowerLoss),
        Outage { of_cosigner: true, .. } => world.pause_cosigner(victim, 2 * TICK),
        Outage { power_loss: true, .. } => {
            world.crash(victim, Crash::PowerLoss);
            monitor.on_power_loss(victim);
        }
        _ => world.partition(&[victim], false),
    }
}

/// Starts a validator that has just been killed. That is an outage, however short.
fn restart(world: &mut World, adversary: &mut Adversary, monitor: &mut Monitor, id: MachineId) -> Verdict {
    monitor.on_power_loss(id);
    monitor.on_outage(world.now);
    adversary.on_restart(id);
    world.start(id)
}
