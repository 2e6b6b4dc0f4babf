//! One long run through many handovers, with churn and faults throughout.

use crate::{Coverage, FaultPhase, Plan, Rng, Trace, Verdict, World, ms};

/// After so many rounds of faults they stop for a while, and progress is demanded.
const FAULTS_IN_A_ROW: usize = 25;

/// Runs until `count` epochs have closed, and shows `each` the world from time to time.
pub fn run_handovers(seed: u64, count: u64, trace: Trace, each: impl Fn(&World)) -> Verdict<Coverage> {
    let plan =
        Plan { seed, epoch_seconds: 1, load: Some(ms(100)), ..Plan::calm(&[20, 20, 30, 25, 15, 20, 20]) };
    let mut world = World::traced(plan, trace)?;
    let mut fault_phase = FaultPhase::endless(&world);
    let mut rng = Rng::new(seed, "handovers");
    while world.history.epoch().0 <= count {
        for _ in 0..FAULTS_IN_A_ROW {
            fault_phase.inject_round(&mut world)?;
            let restless = rng.pick(world.machines()).expect("there are founders");
            fault_phase.restake(&mut world, restless);
        }
        fault_phase.heal_bare_quorum(&mut world)?;
        fault_phase.heal_everyone(&mut world)?;
        each(&world);
    }
    Ok(world.coverage)
}
