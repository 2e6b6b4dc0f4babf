//! How often to propose. Small, frequent blocks give the shortest waits while there are processors to
//! spare. When there are not, what each block costs in itself crowds out the transfers, and rounds fill with
//! queueing. So every node times the rounds that it sees and its own waits for a processor, and a leader slows
//! down as they lengthen.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{BlockRef, Time};

use crate::{Tuning, limits};

/// What checking, syncing and handling add to a healthy round.
const HEALTHY: Duration = Duration::from_millis(40);
/// At this delay, blocks follow one another a whole delay apart. Below it the gap falls with the square.
const SATURATED: Duration = Duration::from_millis(160);
/// Where checking a block has to wait for a processor, the gap is this many such waits, up to so many delays.
/// Processors that have had a rest answer far sooner than those that are never idle.
const WAITS_APART: u32 = 10;
const MOST_DELAYS: f64 = 1.5;
const SLOWEST_PACE: Duration = Duration::from_millis(400);
/// The beat is longer than the least pace by a part of a round's fixed delay: one in `BEAT_PARTS` for each seat, within these bounds.
const BEAT_PARTS: u32 = 810;
const BEAT_SEATS: (usize, usize) = (54, 162);
/// It takes this many full blocks in flight to keep every stage busy.
const FULL_BLOCKS: u64 = 6;
/// Full blocks may queue for this long. A longer queue keeps no stage busier, and only delays their commits.
const QUEUE: Duration = Duration::from_millis(120);
/// One to work on, and one on its way.
const FEWEST_BLOCKS: u64 = 2;
/// A longer round is an outage, and says no more about the next than this one would.
pub(super) const LONGEST_ROUND: Duration = Duration::from_millis(1200);

#[derive(Debug, Default)]
pub(crate) struct Pacer {
    /// Recent blocks, whether each is to be confirmed, and when its header was first seen.
    sighted: VecDeque<(BlockRef, bool, Time)>,
    /// A running mean of the time from the first sight of a block to the sight of its QC.
    qc_latency: Duration,
    /// A running mean of the time that checking a block has spent without a processor.
    starved: Duration,
}

/// The part of a round that fewer blocks would not shorten. It has three hops: to the relays, to everyone, and back. A vote also
/// waits for the `sync` that is under way, and then for its own.
pub(super) fn fixed_delay(round_trip: Duration, sync: Duration) -> Duration {
    3 * round_trip / 2 + 3 * sync.saturating_sub(HEALTHY)
}

/// The time between blocks while nothing queues. Where a round is long anyway, more blocks in it would save little of a
/// transfer's wait, and each costs every validator two pairings. A large committee's leader also signs, syncs and collects more slowly,
/// and one that falls behind its beat holds up everyone. A vast committee's least pace already allows for that.
pub(super) fn beat(tuning: &Tuning, seats: usize, fixed: Duration) -> Duration {
    let (fewest, most) = BEAT_SEATS;
    let parts = if tuning.is_vast(seats) { fewest } else { seats.clamp(fewest, most) };
    let by_distance =
        if tuning.pace_us.is_some() { Duration::ZERO } else { fixed * parts as u32 / BEAT_PARTS };
    tuning.pace(seats) + by_distance.min(SLOWEST_PACE)
}

impl Pacer {
    pub fn on_header(&mut self, block: BlockRef, is_to_be_confirmed: bool, now: Time) {
        self.sighted.push_front((block, is_to_be_confirmed, now));
        self.sighted.truncate(2 * limits::WINDOW as usize);
    }

    /// Times the block's round and returns true, if its start was seen and its QC was sent promptly.
    pub fn on_qc(&mut self, block: BlockRef, commits_entries: bool, now: Time) -> bool {
        let sighted =
            self.sighted.iter().find(|(at, confirm, _)| *at == block && (*confirm || commits_entries));
        let Some(&(_, _, sighted)) = sighted else { return false };
        self.qc_latency = (3 * self.qc_latency + (now - sighted).min(LONGEST_ROUND)) / 4;
        true
    }

    pub fn on_block_checked(&mut self, waited: Duration) {
        self.starved = (7 * self.starved + waited.min(LONGEST_ROUND)) / 8;
    }

    /// Whether a confirmation would come well before the next block's votes, and there is time to spare for it. It
    /// saves more the longer the round trip is, and is then worth a longer wait for a processor.
    pub fn favours_confirming(&self, least: Duration, round_trip: Duration) -> bool {
        // A new leader has timed rounds only from afar, where it saw each block late.
        let round = self.qc_latency.max(round_trip);
        WAITS_APART * self.starved <= 2 * least + round_trip && round >= 3 * least / 2
    }

    pub fn starved(&self) -> Duration {
        self.starved
    }

    pub fn qc_latency(&self) -> Duration {
        self.qc_latency
    }

    /// The time from one block to the next.
    pub fn pace(&self, least: Duration, fixed: Duration) -> Duration {
        let delay = self.qc_latency.saturating_sub(fixed);
        let queued = delay.mul_f64(delay.div_duration_f64(SATURATED).min(1.0));
        let starved = (WAITS_APART * self.starved).min(delay.mul_f64(MOST_DELAYS));
        least.max(queued.max(starved).min(SLOWEST_PACE))
    }

    /// How many blocks may be in flight while there is enough to fill them.
    pub fn full_window(&self, window: u64, fixed: Duration) -> u64 {
        let delay = self.qc_latency.saturating_sub(fixed);
        let room = QUEUE.div_duration_f64(delay).min(1.0);
        ((window.max(FULL_BLOCKS) as f64 * room * room) as u64).max(FEWEST_BLOCKS)
    }
}

/// As many blocks may be in flight as fit in a healthy round.
pub(crate) fn window(tuning: &Tuning, seats: usize, fixed: Duration) -> u64 {
    let fitting = (HEALTHY + fixed).as_micros() / tuning.pace(seats).as_micros().max(1);
    tuning.window.unwrap_or(1 + fitting as u64).clamp(1, limits::WINDOW)
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{BlockId, Height};

    use super::*;

    const LEAST: Duration = Duration::from_millis(10);

    fn settled(round_ms: u64, starved_ms: u64) -> Pacer {
        let mut pacer = Pacer::default();
        for height in 0..200 {
            let block = BlockRef { height: Height(height), id: BlockId::ZERO };
            pacer.on_header(block, true, Time(0));
            pacer.on_qc(block, true, Time(1000 * round_ms + 100));
            pacer.on_block_checked(Duration::from_micros(1000 * starved_ms + 10));
        }
        pacer
    }

    fn pace_ms(round_ms: u64, starved_ms: u64, round_trip_ms: u64) -> u128 {
        settled(round_ms, starved_ms)
            .pace(LEAST, fixed_delay(Duration::from_millis(round_trip_ms), Duration::ZERO))
            .as_millis()
    }

    #[test]
    fn queueing_slows_the_pace_and_distance_does_not() {
        assert_eq!([pace_ms(30, 0, 0), pace_ms(80, 0, 0), pace_ms(5000, 0, 0)], [10, 40, 400]);
        assert_eq!(pace_ms(150, 0, 80), 10);
    }

    #[test]
    fn the_beat_grows_with_the_seats_where_sites_are_far_apart() {
        let beat_ms = |seats, round_trip_ms| {
            let fixed = fixed_delay(Duration::from_millis(round_trip_ms), Duration::ZERO);
            beat(&Tuning::default(), seats, fixed).as_millis()
        };
        assert_eq!([4, 50, 150, 256].map(|seats| beat_ms(seats, 80)), [16, 18, 36, 42]);
        assert_eq!([4, 150].map(|seats| beat_ms(seats, 0)), [8, 14]);
    }

    #[test]
    fn a_long_round_empties_the_window_unless_slow_syncs_explain_it() {
        let window = |sync_ms| {
            let fixed = fixed_delay(Duration::ZERO, Duration::from_millis(sync_ms));
            settled(800, 0).full_window(window(&Tuning::default(), 4, fixed), fixed)
        };
        assert_eq!([window(5), window(400)], [FEWEST_BLOCKS, limits::WINDOW]);
    }

    #[test]
    fn a_want_of_processors_slows_it_further_but_never_far_beyond_the_round() {
        assert_eq!([pace_ms(30, 3, 0), pace_ms(30, 50, 0)], [30, 45]);
    }

    #[test]
    fn confirmations_are_for_long_rounds_with_processors_to_spare() {
        let favours =
            |round_ms, starved_ms| settled(round_ms, starved_ms).favours_confirming(LEAST, Duration::ZERO);
        assert_eq!([favours(30, 1), favours(8, 1), favours(30, 5)], [true, false, false]);
        assert!(settled(140, 5).favours_confirming(LEAST, Duration::from_millis(80)));
    }
}
