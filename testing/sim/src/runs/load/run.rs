//! Drives a world through a load scenario.

use std::time::Duration;

use epochal_replica::{Role, Status};

use super::events::ScriptedEvent;
use super::options::Load;
use super::report::{Latencies, Report};
use super::utilisation::Samples;
use crate::{Verdict, World, ms, seconds};

/// The longest that the founders may take to connect and vote.
const START_LIMIT: Duration = seconds(30);
/// How often the run looks at whether they have, and at whether the last transfer has been saved.
const POLL: Duration = ms(100);

impl Load {
    /// Why the scenario cannot be run, if it cannot.
    pub fn flaw(&self) -> Option<String> {
        let script = self.script();
        if script.last().is_some_and(|event| event.at >= seconds(self.offer.seconds.into())) {
            return Some("an event comes after the load has ended; raise --seconds".into());
        }
        let plan = self.plan();
        ScriptedEvent::flaw(&script, plan.stakes.len() + plan.observers)
    }

    /// How many nodes are running, and are not level: they are catching up, or lack over a second of the load.
    pub fn behind(&self, world: &World) -> usize {
        let least = world.history.position().0.saturating_sub(self.offer.rate.into());
        let is_level = |status: &Status| {
            matches!(status.role, Role::Voting | Role::Rebuilding | Role::Observing)
                && status.position.0 >= least
        };
        world.machines().filter_map(|id| world.status(id)).filter(|status| !is_level(status)).count()
    }

    /// Runs the scenario, with every safety check on.
    pub fn run(&self) -> Verdict<Report> {
        self.run_in(&mut World::new(self.plan())?, |_| ())
    }

    /// Runs it in a world that was made from [`Self::plan`], and shows `progress` that world after each second.
    pub fn run_in(&self, world: &mut World, progress: impl Fn(&World)) -> Verdict<Report> {
        assert_eq!(self.flaw(), None);
        let is_voting =
            |world: &World, id| world.status(id).is_some_and(|status| status.role == Role::Voting);
        while !(0..world.plan.stakes.len()).all(|id| is_voting(world, id)) {
            ensure!(world.elapsed() < START_LIMIT, Progress, "the founders have not all begun to vote");
            world.run_for(POLL)?;
        }
        let started_in = world.elapsed();
        world.offer(self.offer.rate);
        world.run_for(seconds(self.offer.warm_up.into()))?;

        let (start, blocks_before) = (world.elapsed(), world.safety_checker.blocks());
        let (timeouts_before, sent_before) = (world.coverage.count("TimedOut"), world.messages_sent());
        let long_haul_before = world.network.long_haul.bytes;
        let (mut samples, mut script) = (Samples::default(), self.script().into_iter().peekable());
        let (mut behind, mut level_for) = (Vec::new(), 0);
        samples.take(world);
        self.rude.iter().for_each(|&rudeness| world.offer_rudely(rudeness, self.rude_rate));
        for second in 0..self.offer.seconds {
            // Arrivals have no memory, so each second can start afresh at its own rate.
            world.offer(self.offer.rate_in(second.into()));
            let end = seconds(u64::from(second) + 1);
            while let Some(event) = script.next_if(|event| event.at < end) {
                world.run_for(start + event.at - world.elapsed())?;
                event.apply(world)?;
            }
            world.run_for(start + end - world.elapsed())?;
            samples.take(world);
            behind.push(self.behind(world));
            progress(world);
            level_for = if script.peek().is_none() && behind.last() == Some(&0) { level_for + 1 } else { 0 };
            if self.until_level == Some(level_for) {
                break;
            }
        }
        let length = behind.len() as u64;
        let blocks = world.safety_checker.blocks() - blocks_before;
        let validator_seconds = world.plan.stakes.len() as f64 * length as f64;
        let rate = |(kind, count): (String, u64)| {
            let count = count - sent_before.get(&kind).unwrap_or(&0);
            (count > 0).then_some((kind, count as f64 / validator_seconds))
        };
        let messages_per_s = world.messages_sent().into_iter().filter_map(rate).collect();
        let long_haul_bytes = world.network.long_haul.bytes - long_haul_before;

        world.offer(0);
        self.rude.iter().for_each(|&rudeness| world.offer_rudely(rudeness, 0));
        let deadline = world.elapsed() + seconds(self.offer.drain.into());
        while world.traffic_stats().saved < world.traffic_stats().transfers.len()
            && world.elapsed() < deadline
        {
            world.run_for(POLL)?;
        }

        let latencies = Latencies::new(&world.traffic_stats().transfers, start);
        Ok(Report {
            whole: latencies.span(0..length),
            timeline: (0..length).map(|second| latencies.span(second..second + 1)).collect(),
            behind,
            worst_window_p99_ms: latencies.worst_window_p99_ms(length),
            longest_gap_ms: latencies.longest_gap_ms(world.elapsed()),
            stats: world.traffic_stats().clone(),
            handovers: world.history.checkpoints().len() - 1,
            seats: world.history.latest_checkpoint().checkpoint.next.len(),
            blocks,
            started_in,
            messages_per_s,
            long_haul_bytes,
            timeouts: world.coverage.count("TimedOut") - timeouts_before,
            utilisation: samples.summarise(world),
            coverage: world.coverage.clone(),
        })
    }
}
