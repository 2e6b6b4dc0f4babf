//! How much to ask of an archive at once.
//!
//! Far storage is fast only with many requests in flight, and a narrow link would make them all time out. So the width grows
//! while transfers are quick, and shrinks when they are not.
//!
//! A link can be narrow in one direction, and a store can throttle uploads alone. So uploads have a [limit](UploadLimit) of their own.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// With two, one segment that always fails does not hold up the next.
const LEAST: usize = 2;
/// So many segments move at once.
pub const MOST: usize = 8;
/// The size of a read at the least width. A smaller one says nothing of the link.
const TELLING_BYTES: u64 = 1 << 19;
/// A read that takes this long alone is still within its timeout when the widest round shares the link.
const QUICK: Duration = Duration::from_millis(500);
const SLOW: Duration = Duration::from_secs(2);

pub struct Width(AtomicUsize);

impl Default for Width {
    fn default() -> Self {
        Self(LEAST.into())
    }
}

impl Width {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// The size of one read. It grows by a mebibyte with the width.
    pub fn read_bytes(&self) -> u64 {
        TELLING_BYTES + (((self.get() - LEAST) as u64) << 20)
    }

    /// Takes the time of a read of so many bytes, whether or not it succeeded.
    pub fn note(&self, bytes: u64, took: Duration, has_succeeded: bool) {
        let next = |width: usize| match took {
            _ if took > SLOW => width / 2,
            _ if took < QUICK && has_succeeded && bytes >= TELLING_BYTES => width + 1,
            _ => width,
        };
        self.0.update(Relaxed, Relaxed, |width| next(width).clamp(LEAST, MOST));
    }
}

/// A part that takes this long is still within the client's 30 s once the width has grown by one.
const QUICK_PART: Duration = Duration::from_secs(5);
const SLOW_PART: Duration = Duration::from_secs(15);
/// The most parts in a row that must be quick before the limit grows.
const MOST_PATIENCE: u32 = 1024;

/// The width that uploads bear, by additive increase and multiplicative decrease. A failure wastes whole segments, so each makes
/// the limit slower to grow again.
pub struct UploadLimit {
    width: usize,
    /// How many parts in a row have been quick, and how many must be.
    quick: u32,
    patience: u32,
}

impl Default for UploadLimit {
    fn default() -> Self {
        Self { width: LEAST, quick: 0, patience: 4 }
    }
}

impl UploadLimit {
    pub fn get(&self) -> usize {
        self.width
    }

    /// Takes the time of one part, whether or not it succeeded.
    pub fn note(&mut self, took: Duration, has_succeeded: bool) {
        self.quick = if has_succeeded && took < QUICK_PART { self.quick + 1 } else { 0 };
        if self.quick >= self.patience {
            (self.width, self.quick) = (MOST.min(self.width + 1), 0);
        } else if (!has_succeeded || took > SLOW_PART) && self.width > LEAST {
            (self.width, self.patience) = (LEAST.max(self.width / 2), MOST_PATIENCE.min(8 * self.patience));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uploads_widen_while_they_are_quick_and_are_slow_to_widen_again_after_a_refusal() {
        let mut limit = UploadLimit::default();
        let mut after = |times, seconds, has_succeeded| {
            (0..times).for_each(|_| limit.note(Duration::from_secs(seconds), has_succeeded));
            limit.get()
        };
        assert_eq!([after(99, 9, true), after(24, 1, true), after(1, 20, true)], [LEAST, MOST, MOST / 2]);
        assert_eq!([after(1, 0, false), after(200, 1, true), after(56, 1, true)], [LEAST, LEAST, LEAST + 1]);
    }

    #[test]
    fn the_narrowest_round_has_one_mebibyte_in_flight_and_can_widen() {
        let width = Width::default();
        assert_eq!(width.get() as u64 * width.read_bytes(), 1 << 20);
        width.note(width.read_bytes(), Duration::from_millis(25), true);
        assert!(width.get() > LEAST);
    }

    #[test]
    fn only_quick_large_reads_widen_it_and_slow_ones_narrow_it() {
        let width = Width::default();
        let after = |times, bytes, millis, has_succeeded| {
            (0..times).for_each(|_| width.note(bytes, Duration::from_millis(millis), has_succeeded));
            width.get()
        };
        assert_eq!(
            [after(9, 1, 1, true), after(9, 1 << 20, 1, false), after(9, 1 << 20, 900, true)],
            [LEAST; 3]
        );
        assert_eq!(after(20, 1 << 20, 25, true), MOST);
        assert_eq!([after(1, 8 << 20, 3000, true), after(5, 1, 5000, false)], [MOST / 2, LEAST]);
    }
}
