//! Decides how long a stream's submissions and receipts should gather between its messages.
//!
//! A message costs both ends several times what one more call in it does, and each of thousands of clients has few calls
//! to put in one. So a thread that is getting full trades a little latency for room.
//!
//! The period is clocked by the work that waits, either for this thread or for the machine's processors. A *spell* is the time
//! from when the thread wakes until it has run out of work, which queueing theory calls the busy period. Spells are short while
//! there is room, and grow without bound as the thread fills. So does the workers' wait as the machine fills. The period is
//! in proportion to both, and longer periods shorten both. How long the calls take plays no part, since between distant sites
//! they are slow on an idle network too.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use epochal_api::MAX_GATHER_MS;

use super::contention::Contention;

/// Spells of up to this length cost nothing. It is the usual [rest](super::moderation), so the thread is then half idle.
const FREE_SPELL: Duration = Duration::from_millis(4);
/// The period is so many times what the mean spell exceeds that by.
const SPELL_GAIN: u32 = 2;
/// It is also so many times the workers' [excess wait](Contention::excess). A transfer meets about as many such waits.
const WAIT_GAIN: u32 = 16;
const LONGEST_PERIOD: Duration = Duration::from_millis(MAX_GATHER_MS as u64);
/// With fewer calls a second, the period is as much shorter. The thread is then busy with something else.
const MANY_CALLS: f64 = 10_000.0;
/// After each of these, the period goes a quarter of the way to what the measurements call for.
const SAMPLE: Duration = Duration::from_millis(100);

thread_local! {
    static LOAD: RefCell<Load> = RefCell::new(Load::new(Instant::now(), Duration::ZERO));
}

/// One thread's present sample.
struct Load {
    since: Instant,
    awake_since: Instant,
    /// The spells that have ended: their total length, and their number.
    ended: (Duration, u32),
    calls: u64,
    /// The workers' excess wait, when the latest spell ended.
    wait: Duration,
    period: Duration,
}

/// This thread has work again.
pub fn on_wake() {
    LOAD.with_borrow_mut(|load| load.awake_since = Instant::now());
}

/// This thread has run out of work.
pub fn on_sleep(contention: &Contention) {
    let now = Instant::now();
    LOAD.with_borrow_mut(|load| load.on_sleep(now, contention.excess(now)));
}

/// This thread has read so many calls from a stream.
pub fn count_calls(calls: usize) {
    LOAD.with_borrow_mut(|load| load.calls += calls as u64);
}

/// The period for the streams of this thread, in whole milliseconds.
pub fn period(now: Instant) -> Duration {
    LOAD.with_borrow_mut(|load| load.period(now))
}

impl Load {
    fn new(now: Instant, period: Duration) -> Self {
        Self {
            since: now,
            awake_since: now,
            ended: (Duration::ZERO, 0),
            calls: 0,
            wait: Duration::ZERO,
            period,
        }
    }

    fn on_sleep(&mut self, now: Instant, wait: Duration) {
        self.wait = wait;
        self.ended = (self.ended.0 + (now - self.awake_since), self.ended.1.saturating_add(1));
    }

    fn period(&mut self, now: Instant) -> Duration {
        let span = now - self.since;
        if span >= SAMPLE {
            let spell = (self.ended.0 + (now - self.awake_since)) / self.ended.1.max(1);
            let calls = (self.calls as f64 / span.as_secs_f64() / MANY_CALLS).min(1.0);
            let wanted = spell.saturating_sub(FREE_SPELL) * SPELL_GAIN + self.wait * WAIT_GAIN;
            let wanted = wanted.min(LONGEST_PERIOD).mul_f64(calls);
            // A long rest forgets the past. One long stall counts only once, since it says little of what follows.
            let samples = if wanted < self.period { span.div_duration_f64(SAMPLE) } else { 1.0 };
            let kept = 0.75f64.powf(samples);
            *self = Self::new(now, self.period.mul_f64(kept) + wanted.mul_f64(1.0 - kept));
        }
        Duration::from_millis(self.period.as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period in ms, and the percentage of the time awake, of a thread after ten seconds of this load. A message takes
    /// it 25 µs, and a call 3.
    fn settle(load: &mut Load, streams: f64, calls_a_second: f64) -> (u128, u32) {
        let (mut now, mut outcome) = (load.since.max(load.awake_since), (0, 0));
        let end = now + Duration::from_secs(10);
        while now < end {
            let period = load.period(now);
            let messages = calls_a_second.min(streams / period.as_secs_f64());
            let awake = (25e-6 * messages + 3e-6 * calls_a_second).min(0.99);
            let spell = FREE_SPELL.mul_f64(awake / (1.0 - awake));
            load.on_sleep(now + spell, Duration::ZERO);
            now += spell + FREE_SPELL;
            load.awake_since = now;
            load.calls += (calls_a_second * (spell + FREE_SPELL).as_secs_f64()) as u64;
            outcome = (period.as_millis(), (100.0 * awake) as u32);
        }
        outcome
    }

    #[test]
    fn messages_gather_for_as_long_as_it_takes_to_keep_up_and_not_at_all_while_there_is_room() {
        let mut load = Load::new(Instant::now(), Duration::ZERO);
        assert_eq!(settle(&mut load, 500.0, 17_000.0), (0, 47));
        let (period, awake) = settle(&mut load, 500.0, 100_000.0);
        assert!((16..40).contains(&period) && awake < 90, "{period} ms, {awake}% awake");
        assert_eq!(settle(&mut load, 5000.0, 200_000.0).0, u128::from(MAX_GATHER_MS) - 1);
        assert_eq!(settle(&mut load, 500.0, 17_000.0), (0, 47));
    }

    #[test]
    fn a_thread_with_room_gathers_while_the_workers_wait_for_processors() {
        let mut load = Load { calls: 10_000, ..Load::new(Instant::now(), Duration::ZERO) };
        load.on_sleep(load.since + FREE_SPELL, Duration::from_millis(2));
        load.awake_since = load.since + SAMPLE;
        assert_eq!(load.period(load.awake_since).as_millis(), 8);
    }

    #[test]
    fn a_stall_counts_once_and_other_work_not_at_all() {
        let period = |calls| {
            let mut load = Load { calls, ..Load::new(Instant::now(), Duration::ZERO) };
            load.period(load.since + Duration::from_secs(2)).as_millis()
        };
        assert_eq!([100_000, 400].map(period), [24, 0]);
    }
}
