//! The progress that is demanded of a network once the faults have stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_byzantine::Lie as Attack;

use crate::{Crash, FaultPhase, MachineId, Verdict, World, ms, seconds};

/// The longest that a healed network may take over any one thing that is demanded of it.
pub const PROGRESS_LIMIT: Duration = seconds(30);

/// What becomes of the machines outside a bare quorum.
#[derive(Clone, Copy, Debug)]
enum Rest {
    Dead,
    /// Their connections stay open, so nobody can be sure that they are gone.
    Silent,
    /// The Byzantine machines and the twins carry on.
    Hostile,
}

impl FaultPhase {
    /// Heals only a quorum of correct machines of which none can be spared. They must save every waiting request, close
    /// the epoch, and save a transfer in the next.
    pub fn heal_bare_quorum(&mut self, world: &mut World) -> Verdict {
        world.clear_faults();
        let quorum = world.bare_quorum(self.sound.clone(), &mut self.rng);
        let rest = self.rng.one_of([Rest::Dead, Rest::Silent, Rest::Hostile]);
        world.coverage.note(&format!("bare quorum, the rest {rest:?}"));
        world.trace.step(world.now, format_args!("healing {quorum:?}; the rest are {rest:?}"));
        for id in world.machines() {
            match rest {
                _ if quorum.contains(&id) => revive(world, id)?,
                Rest::Silent => world.partition(&[id], false),
                Rest::Hostile if !self.sound.contains(&id) => world.start(id)?,
                Rest::Dead | Rest::Hostile => world.crash(id, Crash::PowerLoss),
            }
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
        self.heal_everyone_counting_on(world, &BTreeSet::new())
    }

    /// Those of `quorum` that have been evicted stay up, if the rest of it are no quorum without them.
    pub fn heal_everyone_counting_on(&mut self, world: &mut World, quorum: &BTreeSet<MachineId>) -> Verdict {
        world.clear_faults();
        let originals = world.originals().into_iter();
        let everyone: BTreeSet<_> = originals
            .filter(|&id| !world.history.was_evicted(world.owner(id)) && !world.is_replaced(id))
            .collect();
        let is_short = !world.is_lasting_quorum(&(quorum & &everyone), None);
        let up = if is_short { &everyone | quorum } else { everyone.clone() };
        for id in world.machines() {
            // Simulated links queue without limit, so all that a flooder says from now on would wait behind its own flood.
            if world.machines[id].attacks.contains(&Attack::Flood) {
                world.crash(id, Crash::Kill);
            }
            world.machines[id].liar = None;
            world.attack(id, &[]);
            if up.contains(&id) { revive(world, id)? } else { world.crash(id, Crash::Kill) }
        }
        let pace = world.plan.load.take();
        let payment = world.pay(None);
        keep_up(world, &up, "a last transfer is saved", |world| world.saved(payment).is_some())?;
        for &id in &everyone {
            // Evidence may yet come to light, and then the culprit is shown the door.
            let gone = |world: &World| world.history.was_evicted(world.owner(id));
            if world.owner(id).is_some() {
                let op = world.look_up(payment, Some(id));
                keep_up(world, &everyone, &format!("m{id} serves it"), |world| {
                    world.is_finished(op) || gone(world)
                })?;
                world.give_up(op);
            }
        }
        keep_up(world, &everyone, "clients have all that they asked for", world.ops_so_far())?;
        keep_up(world, &everyone, "every call has its reply", world.replies_so_far())?;
        world.plan.load = pace;
        Ok(())
    }
}

/// Starts a machine, with its clock put right if it was wrong by more than the drift that is tolerated.
fn revive(world: &mut World, id: MachineId) -> Verdict {
    if world.machines[id].skew.unsigned_abs() > 500 * world.plan.tuning.clock_drift_ms {
        world.skew_clock(id, 0);
    }
    world.start(id)?;
    world.reach_cosigner(id);
    Ok(())
}

/// Waits for a goal. It restarts any of `running` that goes down meanwhile, from corruption or from a crash that was
/// already scheduled.
fn keep_up(
    world: &mut World,
    running: &BTreeSet<MachineId>,
    what: &str,
    goal: impl Fn(&World) -> bool,
) -> Verdict {
    let end = world.elapsed() + PROGRESS_LIMIT;
    while !goal(world) {
        running.iter().try_for_each(|&id| world.start(id))?;
        let left = end.saturating_sub(world.elapsed());
        world.run_until(what, left, |world| goal(world) || !running.iter().all(|&id| world.is_up(id)))?;
    }
    Ok(())
}
