//! What the setting does to honest validators: outages, slow links, new node keys and roll-backs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Epoch, Position, RequestId, Time, View};
use epochal_replica::{Message, Milestone};

use super::adversary::Adversary;
use super::monitor::Monitor;
use super::strategy::{Outage, Setting};
use super::tap::Sighting;
use crate::{Crash, MachineId, Verdict, World, ms};

/// Nothing is promised of a signing record from the very first views, so no backup is taken until after this one.
const FIRST_VIEWS: (Epoch, View) = (Epoch(1), View(3));
/// The time for a commit to reach a disk.
const TIME_TO_SYNC: Duration = ms(100);
/// How long a validator of a bare quorum waits after a start.
const START_WAIT: Duration = ms(6000);

/// A request for a node key, and the machine that holds the key meanwhile.
struct Moving {
    holder: MachineId,
    request: RequestId,
    /// The last time at which some honest validator had not committed the request.
    unknown_at: Time,
}

/// How far a roll-back has got.
enum RollBack {
    NoBackup,
    BackedUp,
    /// The victim counts against the third until it has voted again, and has committed past this position.
    Restored(Position),
    Over,
}

pub(super) struct Disruptions<'a> {
    setting: &'a Setting,
    /// The outages that are under way.
    away: BTreeSet<usize>,
    /// The validators that have asked for a node key. The value is taken when they restart with it.
    moving: BTreeMap<MachineId, Option<Moving>>,
    /// A restart with a new node key counts as an outage until then.
    starting_until: Time,
    roll_back: RollBack,
    /// The last epoch in which the victim answered a roll call before it was rolled back. It may have lost the key that it
    /// offered, so only a vote in a later epoch shows that it has returned.
    lost_answer: Epoch,
}

impl<'a> Disruptions<'a> {
    pub fn new(setting: &'a Setting) -> Self {
        Self {
            setting,
            away: BTreeSet::new(),
            moving: BTreeMap::new(),
            starting_until: Time(0),
            roll_back: RollBack::NoBackup,
            lost_answer: Epoch(0),
        }
    }

    /// Whether no outage is under way.
    pub fn is_calm(&self) -> bool {
        self.away.is_empty()
    }

    /// Whether a validator that was rolled back has yet to return. The adversary can keep it so for ever.
    pub fn is_beyond_bound(&self) -> bool {
        matches!(self.roll_back, RollBack::Restored(_))
    }

    pub fn observe(&mut self, world: &World, id: MachineId, sighting: &Sighting) {
        if self.setting.roll_backs.first().is_none_or(|plan| self.setting.victim(plan.victim) != id) {
            return;
        }
        match (&self.roll_back, sighting) {
            (RollBack::NoBackup | RollBack::BackedUp, Sighting::Reached(Milestone::Answered)) => {
                self.lost_answer = world.history.epoch();
            }
            (RollBack::Restored(position), Sighting::Sent { message: Message::Vote(vote), .. })
                if vote.vote_data.epoch > self.lost_answer
                    && world.status(id).is_some_and(|status| status.position > *position) =>
            {
                self.roll_back = RollBack::Over;
            }
            _ => {}
        }
    }

    /// Begins and ends all that is due.
    pub fn tick(&mut self, world: &mut World, adversary: &mut Adversary, monitor: &mut Monitor) -> Verdict {
        let Some(percent) = adversary.percent(world.now) else { return Ok(()) };
        // A roll-back is promised to be safe only if the other honest validators stay up and can be heard.
        if self.setting.roll_backs.is_empty() {
            self.follow_outages(world, adversary, monitor, percent)?;
            self.change_keys(world, adversary, monitor, percent)?;
        } else {
            self.roll_back(world, adversary, monitor, percent)?;
        }
        if !self.is_calm() || self.is_beyond_bound() || world.now < self.starting_until {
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
                }
                world.network.silent.retain(|&(from, to)| from != victim && to != victim);
                if !world.is_up(victim) {
                    adversary.on_restart(victim);
                }
                world.start(victim)?;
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
        // Two restarts in a row can cost more than the bound: that is known bug Y12.
        let is_only_restart =
            self.setting.outages.iter().all(|outage| !outage.power_loss || outage.slow_ms > 0);
        let changes = self.setting.new_node_keys.iter().take(is_only_restart.into());
        for change in changes.filter(|change| percent >= change.at.into()) {
            let id = self.setting.victim(change.victim);
            let waiting = self.moving.entry(id).or_insert_with(|| {
                let (holder, request) = world.rotate_node_key(id);
                Some(Moving { holder, request, unknown_at: world.now })
            });
            let Some(moving) = waiting else { continue };
            // A key that some needed validator has yet to hear of costs more than the bound: that is known bug Y10.
            let position = world.saved(moving.request).map(|entry| entry.position);
            let knows = |id| position.zip(world.status(id)).is_some_and(|(at, status)| status.position >= at);
            if !self.setting.honest().into_iter().all(knows) {
                moving.unknown_at = world.now;
            }
            if let Some(Moving { holder, .. }) =
                waiting.take_if(|it| world.now - it.unknown_at >= TIME_TO_SYNC)
            {
                world.take_node_key(id, holder);
                self.starting_until = world.now + START_WAIT;
                restart(world, adversary, monitor, id)?;
            }
        }
        Ok(())
    }

    fn roll_back(
        &mut self,
        world: &mut World,
        adversary: &mut Adversary,
        monitor: &mut Monitor,
        percent: u64,
    ) -> Verdict {
        let plan = &self.setting.roll_backs[0];
        let (id, backup_at) = (self.setting.victim(plan.victim), u64::from(plan.backup_at));
        let has_begun = || world.status(id).is_some_and(|status| (status.epoch, status.view) > FIRST_VIEWS);
        match self.roll_back {
            RollBack::NoBackup if percent >= backup_at && has_begun() => {
                world.back_up(id);
                self.roll_back = RollBack::BackedUp;
            }
            RollBack::BackedUp if percent >= backup_at + u64::from(plan.age) => {
                world.restore(id, true);
                self.roll_back = RollBack::Restored(world.history.position());
                restart(world, adversary, monitor, id)?;
            }
            _ => {}
        }
        Ok(())
    }
}

fn begin_outage(world: &mut World, monitor: &mut Monitor, victim: MachineId, outage: &Outage) {
    if outage.slow_ms > 0 {
        world.delay_link(victim, world.machines[victim].link_delay + ms(outage.slow_ms.into()));
    } else if outage.power_loss {
        world.crash(victim, Crash::PowerLoss);
        monitor.on_power_loss(victim);
    } else {
        world.partition(&[victim], false);
    }
}

/// Starts a validator that has just been killed. That is an outage, however short.
fn restart(world: &mut World, adversary: &mut Adversary, monitor: &mut Monitor, id: MachineId) -> Verdict {
    monitor.on_power_loss(id);
    monitor.on_outage(world.now);
    adversary.on_restart(id);
    world.start(id)
}
