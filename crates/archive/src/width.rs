//! How much to ask of an archive at once.
//!
//! Far storage is fast only with many requests in flight, and a narrow link would make them all time out. So the width grows
//! while transfers are quick, and shrinks when they are not.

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

#[cfg(test)]
mod tests {
    use super::*;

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
