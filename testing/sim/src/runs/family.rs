//! The families of seeds. Each draws its own kind of plan, and all but one then run the same phases.

use std::time::Duration;

use clap::ValueEnum;
use epochal_replica::Tuning;
use epochal_storage::Options;

use crate::faults::rot_storm::RotStorm;
use crate::{Coverage, FaultPhase, Hardware, HostSpec, Plan, Rng, RoundTrips, Trace, Verdict, World, ms};

/// What kind of network a seed draws.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Family {
    /// One to ten founders, with tiny timers and limits, and unlimited hardware.
    #[default]
    Small,
    /// Forty founders and some observers. Half have production's timers and limits, and half have finite hardware.
    #[value(name = "40")]
    Forty,
    /// The same with 150 founders.
    #[value(name = "150")]
    HundredAndFifty,
    /// As the small family, with short business days, and traders who use every operation on money.
    Settlement,
    /// As the small family, with validators that ask for rekeying closes, governors who change the rules, and a member
    /// whose two keys fight over it.
    Administration,
    /// The same, but each new key is used at once, and at a node that is behind.
    NewKeys,
    /// Rot, read errors and crashes at every machine at once, which leave a sound copy of everything.
    Rot,
}

impl Family {
    /// The standing conditions of one seed.
    pub fn plan(self, seed: u64) -> Plan {
        match self {
            Self::Small => Plan::draw(seed),
            // The audit of durability would take a read error for a broken promise.
            Self::Rot => Plan { audit: 0, ..Plan::draw(seed) },
            Self::Forty => large_plan(seed, 40),
            Self::HundredAndFifty => large_plan(seed, 150),
            Self::Settlement => Plan { day_seconds: 2, ..Plan::draw(seed) },
            Self::Administration | Self::NewKeys => {
                Plan { recovery_seconds: 1, rekey_seconds: 1, ..Plan::draw(seed) }
            }
        }
    }

    /// Runs one seed to its end: a phase of faults, then progress from a bare quorum, then everyone's return.
    pub fn run(self, seed: u64, trace: Trace) -> Verdict<Coverage> {
        let mut world = World::traced(self.plan(seed), trace)?;
        match self {
            Self::Rot => return RotStorm::run(&mut world).map(|()| world.coverage),
            Self::Settlement => world.open_market()?,
            Self::Administration => world.begin_administration()?,
            Self::NewKeys => {
                world.begin_administration()?;
                world.hurry_new_keys();
            }
            _ => {}
        }
        let mut phase = FaultPhase::new(&world);
        phase.run(&mut world)?;
        world.count_trades();
        world.count_administration();
        world.change_keys_behind_a_node()?;
        phase.roll_back_any_number(&mut world)?;
        Ok(world.coverage)
    }
}

/// Runs one seed of the small family to its end.
pub fn run_seed(seed: u64, trace: Trace) -> Verdict<Coverage> {
    Family::Small.run(seed, trace)
}

/// Any four seeds in a row have each combination of production's settings and finite hardware.
fn large_plan(seed: u64, seats: usize) -> Plan {
    let (has_production_settings, has_hardware) = (seed & 1 == 1, seed & 2 == 2);
    let rng = &mut Rng::new(seed, "large plan");
    let heaviest = rng.one_of([10, 20, 100]);
    let mut plan = Plan {
        stakes: (0..seats).map(|_| rng.within(10..=heaviest)).collect(),
        observers: rng.within(1..=seats as u64 / 10) as usize,
        epoch_seconds: rng.one_of([2, 4, 86_400]),
        ..Plan::draw(seed)
    };
    if has_production_settings {
        (plan.tuning, plan.store) = (Tuning::default(), Options::default());
    } else {
        // A block's shards are sent to everyone, so with the small family's limit every block would have the most.
        plan.tuning.relay_bytes *= seats / 2;
    }
    if has_hardware {
        let host = |_| HostSpec {
            cores: rng.one_of([1, 2, 8]),
            slowdown: rng.one_of([1.0, 1.0, 2.0]),
            egress_mbit: rng.one_of([100, 1_000]),
            ingress_mbit: rng.one_of([100, 1_000]),
            disk_mb: rng.one_of([100, 1_000]),
            sync: rng.about(plan.disk / 2),
            steal_percent: 0,
        };
        let kinds = (0..5).map(host).collect();
        let round_trips = RoundTrips::even(3, rng.one_of([Duration::ZERO, ms(20), ms(80)]));
        plan.hardware = Some(Hardware { kinds, round_trips, ..Hardware::default() });
    }
    plan
}
