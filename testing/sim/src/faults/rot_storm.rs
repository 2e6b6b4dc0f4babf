//! A random storm of rot, read errors and crashes at every machine at once, under load.
//!
//! It is outside the fault bound. But each page has one machine at which it never rots, and no entry rots at two, so the network
//! must heal with nobody's help.

use std::ops::Range;

use epochal_ledger::PAGE_BYTES;
use epochal_protocol::Position;
use epochal_storage::Disk;

use crate::{Crash, MachineId, Rng, Verdict, World, ms, seconds};

const ROUNDS: usize = 3;
const FAULTS_PER_ROUND: usize = 10;

/// The storm of one seed.
pub struct RotStorm {
    rng: Rng,
    /// The entries that have rotted at some machine, each range from the position before its first to its last.
    rotten: Vec<Range<Position>>,
}

impl RotStorm {
    /// Runs a few rounds of faults, and demands after each that the network heals.
    pub fn run(world: &mut World) -> Verdict {
        let mut storm = Self { rng: Rng::new(world.plan.seed, "rot storm"), rotten: Vec::new() };
        heal(world)?;
        for _ in 0..ROUNDS {
            for _ in 0..FAULTS_PER_ROUND {
                world.run_for(storm.rng.up_to(ms(500)))?;
                storm.strike(world)?;
            }
            heal(world)?;
        }
        world.plan.load = None;
        let saved = Vec::from_iter(world.all_saved());
        for id in world.machines() {
            let ops = Vec::from_iter(saved.iter().map(|&request| world.look_up(request, Some(id))));
            let is_done = |world: &World| ops.iter().all(|&op| world.is_finished(op));
            world.run_until(&format!("m{id} serves every receipt"), seconds(60), is_done)?;
        }
        Ok(())
    }

    fn strike(&mut self, world: &mut World) -> Verdict {
        let (kind, odds) = (self.rng.within(0..=5), self.rng.one_of([40, 100]));
        let ids = Vec::from_iter(world.machines().filter(|_| self.rng.percent(odds)));
        let what =
            ["pages rot", "reads fail or work again", "a commit rots", "a crash", "a restart", "a start"];
        world.trace.step(world.now, format_args!("{} at {ids:?}", what[kind as usize]));
        let (crash, do_fail) = (self.rng.one_of([Crash::Kill, Crash::PowerLoss]), self.rng.percent(60));
        for id in ids {
            match kind {
                0 => self.rot_pages(world, id),
                1 => world.fail_reads_of_state(id, do_fail),
                2 => self.rot_commit(world, id),
                3 | 4 => world.crash(id, crash),
                _ => {}
            }
            if kind >= 4 {
                world.start(id)?;
            }
        }
        Ok(())
    }

    fn rot_pages(&mut self, world: &mut World, id: MachineId) {
        for name in ["ledger.pages", "accounts.pages"] {
            let file = world.machines[id].data.open(name).expect("it is up");
            for page in 0..file.map_or(0, |file| file.size().expect("it is up")) as usize / PAGE_BYTES {
                if page % world.machines.len() != id && self.rng.percent(25) {
                    world.corrupt_at(
                        id,
                        name,
                        (page * PAGE_BYTES) as u64 + self.rng.seed() % PAGE_BYTES as u64,
                    );
                }
            }
        }
    }

    /// A commit that is lost takes the entries of the next too, which has only it to say where they begin in the tree.
    fn rot_commit(&mut self, world: &mut World, id: MachineId) {
        let commits = world.commits_of(id);
        let Some([before, commit, next]) = self.rng.pick(commits.windows(3)) else { return };
        // Every voter holds the blocks, but a machine that is a quorum by itself needs no other voter. Its record may be the only
        // copy, unless another has logged the commit, and has gone on so far that it cannot lose it with its power.
        let needs_voters = 3 * world.plan.stakes[id] <= 2 * world.plan.stakes.iter().sum::<u64>();
        let has_logged = |other| {
            let theirs = world.commits_of(other);
            let run = [before.until, commit.until, next.until];
            theirs.windows(5).any(|five| five[..3].iter().map(|it| it.until).eq(run))
        };
        let has_copy = needs_voters || world.machines().any(|other| other != id && has_logged(other));
        if has_copy
            && self.rotten.iter().all(|rotten| rotten.end <= before.until || next.until <= rotten.start)
        {
            world.trace.step(
                world.now,
                format_args!("m{id} loses entries {}..={}", before.until.next(), next.until),
            );
            self.rotten.push(before.until..next.until);
            world.corrupt_at(id, &commit.file, commit.offset);
        }
    }
}

fn heal(world: &mut World) -> Verdict {
    world.trace.step(world.now, format_args!("healing"));
    world.fail_reads_of_every_state(false);
    world.machines().try_for_each(|id| world.start(id))?;
    let payment = world.pay(None);
    world.run_until("a transfer is saved after the rot", seconds(120), |world| {
        world.saved(payment).is_some()
    })?;
    world.run_until("all are whole after the rot", seconds(120), |world| {
        world.machines().all(|id| world.status(id).is_some_and(|status| status.whole))
    })
}
