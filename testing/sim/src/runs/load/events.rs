//! The lab's `events.csv`: what happens to the validators, and when. `docs/internals/lab.md` describes the actions.

use std::str::FromStr;
use std::time::Duration;

use crate::{Attack, Crash, MachineId, Verdict, World, ms, seconds};

/// Longer than any run.
const FOR_EVER: Duration = seconds(1 << 20);

/// A whole file of events.
#[derive(Clone, Debug)]
pub(super) struct Script(pub Vec<ScriptedEvent>);

/// One row of that file.
#[derive(Clone, Debug)]
pub(super) struct ScriptedEvent {
    /// Since the clock started.
    pub at: Duration,
    action: Action,
    validators: Vec<MachineId>,
    /// Whether it also strikes whoever leads just then.
    leader: bool,
    /// How many of the leaders that follow it strikes.
    successors: usize,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Kill,
    Start,
    Pause,
    Resume,
    Wipe {
        keys: bool,
    },
    Backup,
    Restore {
        keys: bool,
    },
    SlowSyncs(Duration),
    SlowCosignerSyncs(Duration),
    Starve(u32),
    Isolate,
    Heal,
    Join {
        stake: u64,
    },
    /// A stake of zero asks to leave.
    Stake {
        stake: u64,
    },
    CloseEpoch,
    Lie(Attack),
    Cosigner(fn(&mut World, MachineId)),
}

impl FromStr for Script {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_row = |line: &&str| !line.is_empty() && !line.starts_with('#') && !line.starts_with("at_ms");
        let row = |line: &str| line.parse().map_err(|flaw| format!("in `{line}`, {flaw}"));
        text.lines().map(str::trim).filter(is_row).map(row).collect::<Result<_, _>>().map(Self)
    }
}

impl FromStr for ScriptedEvent {
    type Err = String;

    fn from_str(row: &str) -> Result<Self, String> {
        let number = |cell: &str| cell.parse::<u64>().map_err(|_| format!("`{cell}` is not a whole number"));
        let mut cells = row.split(',').map(str::trim);
        let [at_ms, name, validators, value] = [(); 4].map(|()| cells.next().unwrap_or_default());
        let action = match name {
            "kill" => Action::Kill,
            "start" => Action::Start,
            "pause" => Action::Pause,
            "resume" => Action::Resume,
            "wipe" => Action::Wipe { keys: value == "keys" },
            "backup" => Action::Backup,
            "restore" => Action::Restore { keys: value == "keys" },
            "kill-cosigner" => Action::Cosigner(|world, id| world.stop_cosigner(id, Crash::Kill)),
            "start-cosigner" => Action::Cosigner(World::start_cosigner),
            "pause-cosigner" => Action::Cosigner(|world, id| world.pause_cosigner(id, FOR_EVER)),
            "resume-cosigner" => Action::Cosigner(World::resume_cosigner),
            "wipe-cosigner" => Action::Cosigner(World::wipe_cosigner),
            "backup-cosigner" => Action::Cosigner(World::back_up_cosigner),
            "restore-cosigner" => Action::Cosigner(World::restore_cosigner),
            "slow-syncs" => Action::SlowSyncs(ms(number(value)?)),
            "slow-syncs-cosigner" => Action::SlowCosignerSyncs(ms(number(value)?)),
            "starve" => Action::Starve(number(value)?.clamp(1, 10_000) as u32),
            "isolate" => Action::Isolate,
            "heal" => Action::Heal,
            "join" => Action::Join { stake: number(value)? },
            "leave" => Action::Stake { stake: 0 },
            "stake" => Action::Stake { stake: number(value)? },
            "close-epoch" => Action::CloseEpoch,
            "lie" => Action::Lie(value.parse()?),
            _ => return Err(format!("`{name}` is not an action; docs/internals/lab.md lists them")),
        };
        let (roles, listed): (Vec<_>, Vec<_>) =
            validators.split_whitespace().partition(|word| ["leader", "successor"].contains(word));
        let validators =
            listed.into_iter().map(|word| Ok(number(word)? as MachineId)).collect::<Result<_, String>>()?;
        let successors = roles.iter().filter(|&&word| word == "successor").count();
        Ok(Self { at: ms(number(at_ms)?), action, validators, leader: roles.contains(&"leader"), successors })
    }
}

impl ScriptedEvent {
    /// Why these events cannot befall a world that starts with so many machines, if they cannot.
    pub fn flaw(events: &[Self], machines: usize) -> Option<String> {
        let mut known = machines;
        for event in events {
            for &validator in &event.validators {
                if validator == known && matches!(event.action, Action::Join { .. }) {
                    known += 1;
                } else if validator >= known {
                    return Some(format!(
                        "validator {validator} has not joined; the next newcomer is {known}"
                    ));
                }
            }
        }
        None
    }

    pub fn apply(&self, world: &mut World) -> Verdict {
        let mut ids = self.validators.clone();
        for id in leaders(world).take(1 + self.successors).skip(usize::from(!self.leader)) {
            if !ids.contains(&id) {
                ids.push(id);
            }
        }
        match self.action {
            Action::Isolate => world.partition(&ids, false),
            Action::Heal => world.heal_network(),
            Action::CloseEpoch => drop(world.call_close()),
            _ => ids.into_iter().try_for_each(|id| self.apply_to(world, id))?,
        }
        Ok(())
    }

    fn apply_to(&self, world: &mut World, id: MachineId) -> Verdict {
        match self.action {
            Action::Kill => world.crash(id, Crash::Kill),
            Action::Start => world.start(id)?,
            Action::Pause => world.pause(id, FOR_EVER),
            Action::Resume => world.resume(id),
            Action::Wipe { keys } => {
                world.wipe(id);
                if keys {
                    world.lose_keys(id);
                }
            }
            Action::Cosigner(act) => act(world, id),
            Action::SlowSyncs(delay) => world.machines[id].sync_delay = delay,
            Action::SlowCosignerSyncs(delay) => world.machines[id].cosigner_sync_delay = delay,
            Action::Starve(times) => world.starve(id, times),
            Action::Backup => world.back_up(id),
            Action::Restore { keys } => world.restore(id, keys),
            Action::Join { stake } if id == world.machines().len() => {
                world.join(stake);
                world.start(id)?;
            }
            Action::Join { stake } | Action::Stake { stake } => {
                ensure!(
                    world.pending_stake(id).is_none(),
                    Progress,
                    "m{id} still waits for its last change of stake"
                );
                world.restake(id, stake);
            }
            Action::Lie(attack) => {
                let mut attacks = Vec::from_iter(world.machines[id].attacks.iter().copied());
                attacks.push(attack);
                world.attack(id, &attacks);
            }
            Action::Isolate | Action::Heal | Action::CloseEpoch => {}
        }
        Ok(())
    }
}

/// Who leads and who will, in the view of the machine that has got furthest.
fn leaders(world: &World) -> impl Iterator<Item = MachineId> {
    let statuses = world.machines().filter_map(|id| Some((id, world.status(id)?)));
    statuses.max_by_key(|(_, status)| (status.epoch, status.view)).into_iter().flat_map(
        |(furthest, status)| {
            let leader = world.machines().find(|&id| world.member(id) == Some(status.leader));
            leader.into_iter().chain(world.next_leaders(furthest))
        },
    )
}
