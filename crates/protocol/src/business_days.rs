//! The one rule of which business day a moment is in. The ledger ends its days by it, and every date that is shown follows it.

use std::ops::Range;

use crate::Time;

const MICROS: u128 = 1_000_000;
const DAY_MICROS: u64 = 86_400_000_000;

/// When a network's business days end. Genesis fixes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BusinessDays {
    /// The length of each, which is above 0.
    pub day_seconds: u64,
    /// When each ends, in seconds after midnight UTC. It is less than `day_seconds`.
    pub cutoff_seconds: u64,
}

/// One business day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BusinessDay {
    /// From the cut-off before it, up to its own.
    pub period: Range<Time>,
    /// Its date, in days since 1970-01-01. That is the date in UTC of its last moment, so what is paid after a cut-off at
    /// 18:00 has the next day's date.
    pub date: u32,
}

impl BusinessDays {
    /// The business day of an entry with this time.
    pub fn day_of(self, time: Time) -> BusinessDay {
        let (now, day) = (u128::from(time.0) / MICROS, u128::from(self.day_seconds));
        let end = now + day - (now + day - u128::from(self.cutoff_seconds)) % day;
        let [start, end] = [end.saturating_sub(day), end]
            .map(|seconds| u64::try_from(seconds * MICROS).map_or(Time::NEVER, Time));
        BusinessDay { period: start..end, date: ((end.0 - 1) / DAY_MICROS) as u32 }
    }

    /// When the first business day with this [date](BusinessDay::date), or a later one, begins.
    pub fn start_of(self, date: u32) -> Time {
        self.day_of(Time(u64::from(date).saturating_mul(DAY_MICROS))).period.start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000_000;

    #[test]
    fn a_day_has_the_date_on_which_it_ends_and_midnight_ends_the_day_before() {
        let day = |cutoff_hours: u64, micros| {
            BusinessDays { day_seconds: 86_400, cutoff_seconds: 3_600 * cutoff_hours }.day_of(Time(micros))
        };
        assert_eq!(day(18, 42 * HOUR - 1), BusinessDay { period: Time(18 * HOUR)..Time(42 * HOUR), date: 1 });
        assert_eq!(day(18, 42 * HOUR), BusinessDay { period: Time(42 * HOUR)..Time(66 * HOUR), date: 2 });
        assert_eq!([24 * HOUR - 1, 24 * HOUR].map(|time| day(0, time).date), [0, 1]);
        let start = |cutoff_seconds| BusinessDays { day_seconds: 86_400, cutoff_seconds }.start_of(2);
        assert_eq!([0, 18 * 3_600].map(start), [Time(48 * HOUR), Time(42 * HOUR)]);
        assert_eq!(day(18, 0).period.start, Time(0));
        assert_eq!(day(18, u64::MAX).period.end, Time::NEVER);
    }
}
