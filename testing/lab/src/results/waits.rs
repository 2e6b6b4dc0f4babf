//! The rules of measurement: waits, rates and gaps, as the clients saw them.

use std::ops::Range;

use epochal_checker::{Offer, Offers};
use rayon::prelude::*;

use crate::clock::SECOND;
use crate::records::History;

const WINDOW_US: i64 = 10 * SECOND;
/// The wait of a transfer that never finished.
const FOREVER: i64 = i64::MAX;

pub struct Waits {
    /// When each transfer was due, in order, and how long it waited.
    due: Vec<i64>,
    waited: Vec<i64>,
    /// When each receipt came, in order.
    receipts: Vec<i64>,
    pub length_us: i64,
    /// When the clients stopped waiting, if some transfer was still without a receipt then.
    gave_up_us: Option<i64>,
}

/// In milliseconds. Each is infinite if that transfer never finished, and not a number if there was none.
#[derive(Clone, Copy)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// A slice of the timeline. The waits are of the transfers that were due in it.
pub struct Tick {
    pub at_us: i64,
    pub offered_per_s: f64,
    pub settled_per_s: f64,
    pub waits: Percentiles,
}

impl Waits {
    /// The history's transfers must be in the order in which they were due.
    pub fn new(history: &History, length_us: i64) -> Self {
        let done = |offer: Offer| (offer.due_us, offer.receipt().map(|receipt| receipt.done_us));
        Self::of(history.transfers.each().map(done), length_us, history.end_us)
    }

    /// Takes the time at which each payment was due, and the time at which it was done, if it ever was.
    pub fn of(transfers: impl Iterator<Item = (i64, Option<i64>)>, length_us: i64, end_us: i64) -> Self {
        let (mut due, mut waited, mut receipts) = (Vec::new(), Vec::new(), Vec::new());
        for (due_us, done_us) in transfers {
            due.push(due_us);
            waited.push(done_us.map_or(FOREVER, |done_us| done_us - due_us));
            receipts.extend(done_us);
        }
        receipts.par_sort_unstable();
        let gave_up_us = (receipts.len() < due.len()).then_some(end_us);
        Self { due, waited, receipts, length_us, gave_up_us }
    }

    pub fn unresolved(&self) -> usize {
        self.due.len() - self.receipts.len()
    }

    /// The measured window, whose last instant is included.
    pub fn whole(&self) -> Tick {
        Tick { waits: self.percentiles(0..i64::MAX), ..self.tick(0..self.length_us + 1) }
    }

    /// The figures for each step of time, from the start of the warm-up to the last receipt.
    pub fn timeline(&self, step_us: i64) -> Vec<Tick> {
        let first = self.due.first().map_or(0, |due| due.div_euclid(step_us)).min(0);
        let last = self.receipts.last().map_or(0, |&done| done).max(self.length_us - 1) / step_us;
        (first..=last).into_par_iter().map(|nth| self.tick(nth * step_us..(nth + 1) * step_us)).collect()
    }

    /// The highest p99 of any ten seconds that start on a whole second.
    pub fn worst_window_p99(&self) -> f64 {
        self.worst_window().1
    }

    /// Those ten seconds, and their p99.
    pub fn worst_window(&self) -> (Range<i64>, f64) {
        let starts =
            (0..=(self.length_us - WINDOW_US).max(0) / SECOND).into_par_iter().map(|start| start * SECOND);
        let windows = starts.map(|start| (start, self.percentiles(start..start + WINDOW_US + 1).p99));
        let worst = windows.filter(|(_, p99)| !p99.is_nan()).max_by(|one, other| one.1.total_cmp(&other.1));
        let (start, p99) = worst.unwrap_or((0, f64::NAN));
        (start..self.length_us.min(start + WINDOW_US), p99)
    }

    /// The longest time with no new receipt anywhere, among the gaps that reach into `span`. In milliseconds.
    pub fn longest_gap(&self, span: Range<i64>) -> f64 {
        let within = within(&self.receipts, &span);
        let before = within.start.checked_sub(1).map(|nth| self.receipts[nth]).or(self.due.first().copied());
        let after = self.receipts.get(within.end).copied().or(self.gave_up_us);
        let moments = before.into_iter().chain(self.receipts[within].iter().copied()).chain(after);
        let gaps = moments.clone().zip(moments.skip(1)).map(|(earlier, later)| later - earlier);
        milliseconds(gaps.fold(0, i64::max))
    }

    fn tick(&self, span: Range<i64>) -> Tick {
        let per_second =
            |times| (within(times, &span).len() as f64 * 1e6 / (span.end - span.start) as f64).round();
        let (offered_per_s, settled_per_s) = (per_second(&self.due), per_second(&self.receipts));
        Tick { at_us: span.start, offered_per_s, settled_per_s, waits: self.percentiles(span) }
    }

    fn percentiles(&self, due: Range<i64>) -> Percentiles {
        Percentiles::of(self.waited[within(&self.due, &due)].to_vec())
    }
}

impl Percentiles {
    /// The percentiles of these spans, which are in microseconds, by the nearest-rank method.
    pub fn of(mut spans: Vec<i64>) -> Self {
        let mut at = |percent: usize| match (spans.len() * percent).div_ceil(100) {
            0 => f64::NAN,
            rank => milliseconds(*spans.select_nth_unstable(rank - 1).1),
        };
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

fn within(sorted: &[i64], span: &Range<i64>) -> Range<usize> {
    sorted.partition_point(|&at| at < span.start)..sorted.partition_point(|&at| at < span.end)
}

fn milliseconds(micros: i64) -> f64 {
    if micros == FOREVER { f64::INFINITY } else { micros as f64 / 1e3 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A minute of 100 transfers a second, each saved after 5 ms unless `done` says otherwise.
    fn minute(done: impl Fn(i64) -> Option<i64> + Clone) -> Waits {
        let transfers =
            (-100..6000).map(|nth| nth * 10_000).map(move |due| (due, done(due).map(|at| at + 5000)));
        Waits::of(transfers, 60 * SECOND, 90 * SECOND)
    }

    #[test]
    fn a_pause_that_the_whole_runs_p99_hides_shows_in_the_worst_window_and_the_gap() {
        let pause = 30 * SECOND..30 * SECOND + 500_000;
        let waits = minute(|due| Some(if pause.contains(&due) { pause.end } else { due }));
        let whole = waits.whole();
        assert_eq!((whole.offered_per_s, whole.waits.p99, whole.waits.max), (100.0, 5.0, 505.0));
        assert_eq!(waits.worst_window_p99(), 405.0);
        assert_eq!(waits.longest_gap(0..i64::MAX), 510.0);
        assert_eq!(waits.longest_gap(pause.start + 1000..pause.start + 2000), 510.0);
        assert_eq!(waits.longest_gap(0..20 * SECOND), 10.0);
    }

    #[test]
    fn a_transfer_that_never_finishes_waits_for_ever() {
        let waits = minute(|due| (due < 59 * SECOND).then_some(due));
        assert_eq!((waits.unresolved(), waits.whole().waits.p99), (100, f64::INFINITY));
        assert_eq!(waits.longest_gap(0..i64::MAX), 31_005.0);
    }

    #[test]
    fn the_warm_up_is_not_measured() {
        assert_eq!(minute(|due| Some(due.max(0))).whole().waits.max, 5.0);
    }
}
