//! Measures latency around a failure of leaders, with production's timers and unlimited hardware.
//!
//! That isolates what changes of leader cost in message delays and timeouts.

use std::time::Duration;

use clap::{Args, ValueEnum};
use epochal_replica::Tuning;

use crate::{Attack, Crash, LinkFaults, MachineId, Plan, Rng, Verdict, World, ms, seconds};

const WINDOW: Duration = seconds(10);
const TICK: Duration = ms(5);
const TICKS_PER_TRANSFER: u32 = 4;
/// A transfer that is offered this long before a fault can still be caught by it.
const IN_FLIGHT: Duration = seconds(1);
const FIRST_NAP: Duration = ms(100);
const NAP_GROWTH: Duration = ms(30);

/// A committee, and the fault that strikes it.
#[derive(Args, Clone, Debug)]
pub struct Trial {
    #[arg(long, default_value_t = 30)]
    validators: usize,
    /// One way, between any two. Clients are a hop away too.
    #[arg(long, default_value_t = 40)]
    hop_ms: u64,
    #[arg(long, default_value_t = Tuning::default().term_ms)]
    term_ms: u64,
    /// What the leader and others do.
    #[arg(long, value_enum)]
    fault: Option<Fault>,
    /// The most stake that they hold.
    #[arg(long, default_value_t = 30)]
    percent: u64,
    /// They are instead so many leaders in a row, beginning with one of the next few.
    #[arg(long, conflicts_with = "percent")]
    in_a_row: Option<usize>,
    /// They are instead so many, drawn at random, and all stakes are equal.
    #[arg(long, conflicts_with_all = ["percent", "in_a_row"])]
    equals: Option<usize>,
    /// Calls a close just before the fault.
    #[arg(long)]
    close: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    /// Their connections close.
    Kill,
    /// Their connections stay open, as after a loss of power.
    Pause,
    /// Their links add two hops to every message.
    Lag,
    Censor,
    SlowCensor,
    /// They censor, and never step down.
    Overstay,
    /// They also grow slower by degrees, to stretch the voters' patience.
    Creep,
}

/// The latencies that one trial measured.
pub struct Waits {
    /// The p99 of the ten seconds around the fault, and of the ten after those.
    pub p99: [Duration; 2],
    /// The longest latency of any transfer.
    pub longest: Duration,
}

impl Trial {
    /// Runs the trial with one seed. Transfers are sent only to correct validators.
    pub fn run(&self, seed: u64) -> Verdict<Waits> {
        let rng = &mut Rng::new(seed, "trial");
        let heaviest = if self.equals.is_some() { 10 } else { 30 };
        let stakes: Vec<_> = (0..self.validators).map(|_| rng.within(10..=heaviest)).collect();
        let mut world = World::new(Plan {
            seed,
            tuning: Tuning { term_ms: self.term_ms, ..Tuning::default() },
            link_faults: LinkFaults::delay_only(ms(self.hop_ms)),
            load: None,
            audit: 0,
            ..Plan::calm(&stakes)
        })?;
        world.run_for(seconds(3) + rng.up_to(seconds(5)))?;

        // The leader at the time of the fault is not known yet, so room is left for it.
        let mut room = (stakes.iter().sum::<u64>() * self.percent / 100).saturating_sub(30);
        let mut order: Vec<_> = world.machines().collect();
        order.sort_by_cached_key(|_| rng.within(0..=u64::MAX));
        let row = self.in_a_row.map(|count| world.next_leaders(0).skip(2).take(count).collect());
        let chosen: Option<Vec<_>> =
            row.or(self.equals.map(|count| order.iter().copied().take(count).collect()));
        let (faulty, mut sound): (Vec<_>, Vec<_>) = order.into_iter().partition(|id| match &chosen {
            Some(chosen) => chosen.contains(id),
            None => room.checked_sub(stakes[*id]).map(|rest| room = rest).is_some(),
        });

        let (began, mut waiting, mut waits) = (world.elapsed(), Vec::new(), [Vec::new(), Vec::new()]);
        let (mut nap, mut wakes) = (FIRST_NAP, Duration::ZERO);
        for tick in 0.. {
            let now = world.elapsed() - began;
            if tick * TICK == IN_FLIGHT {
                let leader = world.status(sound[0]).expect("sound").leader;
                let leader =
                    sound.extract_if(.., |id| chosen.is_none() && world.member(*id) == Some(leader)).next();
                self.inject(&mut world, faulty.iter().copied().chain(leader))?;
                waiting.retain(|&(_, at, _)| Some(at) != leader);
            }
            if matches!(self.fault, Some(Fault::Creep)) && now >= wakes {
                let leader = world.status(sound[0]).expect("sound").leader;
                match faulty.iter().find(|&&id| world.member(id) == Some(leader)) {
                    Some(&liar) if now >= IN_FLIGHT => {
                        world.pause(liar, nap);
                        (wakes, nap) = (now + nap + 3 * ms(self.hop_ms), nap + NAP_GROWTH);
                    }
                    _ => nap = FIRST_NAP,
                }
            }
            if now < 2 * WINDOW && tick % TICKS_PER_TRANSFER == 0 {
                let at = rng.pick(sound.clone()).expect("most are sound");
                waiting.push((world.pay(Some(at)), at, now));
            }
            for (_, _, due) in waiting.extract_if(.., |(id, ..)| world.saved(*id).is_some()) {
                waits[usize::from(due >= WINDOW)].push(now - due);
            }
            if now >= 2 * WINDOW && waiting.is_empty() {
                break;
            }
            ensure!(now < 6 * WINDOW, Progress, "{} transfers are still waiting", waiting.len());
            world.run_for(TICK)?;
        }
        waits.iter_mut().for_each(|waits| waits.sort());
        let longest = waits.iter().flatten().copied().max().unwrap_or_default();
        Ok(Waits { p99: waits.map(|waits| waits[waits.len() * 99 / 100]), longest })
    }

    fn inject(&self, world: &mut World, victims: impl Iterator<Item = MachineId>) -> Verdict {
        if self.close {
            world.call_close();
        }
        for id in victims {
            match self.fault {
                None => {}
                Some(Fault::Kill) => world.crash(id, Crash::Kill),
                Some(Fault::Pause) => world.pause(id, 6 * WINDOW),
                Some(Fault::Lag) => world.delay_link(id, 2 * ms(self.hop_ms)),
                Some(Fault::Censor) => world.attack(id, &[Attack::Censor]),
                Some(Fault::SlowCensor) => world.attack(id, &[Attack::Slow, Attack::Censor]),
                Some(Fault::Overstay | Fault::Creep) => {
                    let endless = Tuning { term_ms: 60_000, timeout_ms: 60_000, ..world.plan.tuning.clone() };
                    world.retune(id, endless)?;
                    world.attack(id, &[Attack::Censor]);
                }
            }
        }
        Ok(())
    }
}
