//! One run of one strategy.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use epochal_replica::Tuning;

use super::adversary::Adversary;
use super::bounds::Scores;
use super::disruptions::{Disruptions, TICK};
use super::monitor::Monitor;
use super::strategy::{Puppets, Setting, Strategy};
use super::tap::Tap;
use crate::runs::campaign::guarded;
use crate::{Coverage, Hardware, LinkFaults, Plan, Trace, Verdict, World, ms, seconds};

/// The time for the network to start, and for observers to be registered.
const WARM_UP: Duration = ms(400);
/// How long an attack lasts, in terms and timeouts. It goes on for as long as anything begun in that time is unfinished.
const TURNS: u32 = 10;
/// How long after the attack a validator that was rolled back is waited for.
const ROLL_BACK_WAIT: Duration = seconds(10);
/// A timer that outlasts any trial.
const NEVER_MS: u64 = 1 << 40;
/// Delivering so many bytes takes about as long to simulate as one action.
const BYTES_PER_STEP: usize = 4 << 10;

/// What came of one strategy.
#[derive(Clone, Debug, PartialEq)]
pub struct Trial {
    /// Whether every promise and bound held.
    pub verdict: Verdict,
    /// The harm that was done.
    pub scores: Scores,
    /// How much there was to simulate. It depends on nothing but the strategy and the code.
    pub steps: u64,
    /// The most bytes of messages in flight and of stored blocks that the simulator held at once.
    pub footprint: usize,
    /// How often each notable thing happened.
    pub coverage: Coverage,
}

impl Trial {
    /// Runs a strategy. The same build always gives the same result.
    pub fn run(strategy: &Strategy, trace: Trace) -> Self {
        let mut trial = Self {
            verdict: Ok(()),
            scores: Scores::default(),
            steps: 0,
            footprint: 0,
            coverage: Coverage::default(),
        };
        trial.verdict = guarded(AssertUnwindSafe(|| {
            let mut world = World::traced(plan(&strategy.setting), trace)?;
            let mut monitor = Monitor::new(&world, strategy);
            let verdict = attack(&mut world, strategy, &mut monitor, &mut trial);
            if verdict.is_err() {
                for id in world.machines() {
                    let state = world.describe(id);
                    world.trace.step(world.now, format_args!("{state}"));
                }
            }
            if strategy.setting.honest().into_iter().any(|id| world.history.was_accused(world.member(id))) {
                world.coverage.note("honest validator accused");
            }
            (trial.scores, trial.coverage) = (monitor.scores, world.coverage);
            verdict
        }));
        trial
    }
}

fn plan(setting: &Setting) -> Plan {
    let stakes: Vec<_> = setting.committee.iter().map(|member| member.stake).collect();
    let calm = Plan::calm(&stakes);
    let tiny = Tuning {
        heartbeat_ms: 100,
        far_blocks: 8,
        direct_bytes: 4000,
        relay_bytes: 1000,
        ..calm.tuning.clone()
    };
    Plan {
        seed: setting.seed.into(),
        epoch_seconds: if setting.epoch_seconds == 0 {
            calm.epoch_seconds
        } else {
            setting.epoch_seconds.into()
        },
        // Where hops are long, every seat is one of its site's two collectors.
        sites: if setting.extra_hop_ms >= 4 { stakes.len().div_ceil(2) } else { 0 },
        term_seconds: if setting.stays { epochal_protocol::DEFAULT_TERM_SECONDS } else { calm.term_seconds },
        has_seeds: !setting.no_seeds,
        rekey_seconds: if setting.new_node_keys.is_empty() { calm.rekey_seconds } else { 1 },
        tuning: if setting.production { Tuning::default() } else { tiny },
        link_faults: LinkFaults::delay_only(ms(1 + u64::from(setting.extra_hop_ms))),
        load: (setting.calls_per_second > 0).then(|| seconds(1) / setting.calls_per_second),
        hardware: setting.hardware.then(Hardware::default),
        audit: 0,
        ..calm
    }
}

fn tune(tuning: &mut Tuning, puppets: &Puppets) {
    if puppets.never_close {
        tuning.grace_ms = NEVER_MS;
    }
    if puppets.never_yield {
        tuning.term_ms = NEVER_MS;
    }
    if puppets.commit_slowly {
        (tuning.confirm, tuning.window) =
            (epochal_replica::Confirm::Never, Some(epochal_protocol::limits::WINDOW));
    }
    if puppets.pace_ms > 0 {
        tuning.pace_us = Some(1000 * u64::from(puppets.pace_ms));
        tuning.heartbeat_ms = puppets.pace_ms.into();
    }
}

fn attack(world: &mut World, strategy: &Strategy, monitor: &mut Monitor, trial: &mut Trial) -> Verdict {
    let (setting, byzantine) = (&strategy.setting, strategy.setting.byzantine());
    for &id in &byzantine {
        tune(
            world.machines[id].process.as_mut().expect("just started").replica.tuning_mut(),
            &strategy.puppets,
        );
    }
    world.delay_link(setting.honest()[0], ms(setting.slow_link_ms.into()));
    if let Some(id) = setting.riser() {
        world.restake(id, setting.committee[id].stake + 1);
    }
    let never_answer = if strategy.puppets.never_answer { byzantine } else { Vec::new() };
    world.tap = Some(Tap { sightings: Vec::new(), never_answer });

    let begins = world.now + WARM_UP;
    let length = ms(world.plan.tuning.term_ms + world.plan.tuning.timeout_ms) * TURNS;
    let mut adversary = Adversary::new(world, strategy, begins, length);
    let (mut next_tick, mut disruptions, mut sighted) = (world.now, Disruptions::new(setting), 0);
    loop {
        let is_quiet = |world: &World| world.tap.as_ref().is_some_and(|tap| tap.sightings.is_empty());
        world.run_while(adversary.deadline().min(next_tick) - world.now, is_quiet)?;
        let sightings = std::mem::take(&mut world.tap.as_mut().expect("set above").sightings);
        sighted += sightings.len();
        trial.steps = (sighted + adversary.messages + adversary.bytes / BYTES_PER_STEP) as u64;
        trial.footprint = trial.footprint.max(adversary.footprint());
        for (id, sighting) in sightings {
            monitor.observe(world, id, &sighting)?;
            disruptions.observe(world, id, &sighting);
            adversary.observe(world, id, &sighting);
        }
        if world.now >= next_tick {
            next_tick = world.now + TICK;
            disruptions.tick(world, &mut adversary, monitor)?;
            monitor.tick(world)?;
            let is_over = if disruptions.is_beyond_bound() {
                world.now >= begins + length + ROLL_BACK_WAIT
            } else {
                world.now >= begins + length && disruptions.is_calm() && monitor.is_settled(begins + length)
            };
            if is_over {
                return Ok(());
            }
        }
        adversary.act(world, monitor);
    }
}
