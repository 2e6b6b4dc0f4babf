//! The one rule of which business day a moment is in. The ledger ends its days by it, and every date that is shown follows it.
//!
//! The governors can change the cut-off of days to come, and of the present day as long as both its old and its new end lie ahead.
//! So the date of a moment that the ledger has reached never changes, and the dates follow one another with none left out.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::date::DAY_SECONDS;
use crate::time_zone::clock;
use crate::{Date, Time, TimeZone};

const MICROS: u128 = 1_000_000;
const DAY_MICROS: u64 = 86_400_000_000;

/// The time of day at which a business day ends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cutoff {
    /// The seconds after midnight on the zone's clocks, below 86,400. With 0, a day ends at the midnight that ends its date.
    pub seconds: u32,
    /// The zone.
    pub zone: TimeZone,
}

/// A cut-off, and the first business day that it ends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CutoffChange {
    /// That day's date.
    pub from: Date,
    /// The cut-off.
    pub cutoff: Cutoff,
}

/// When a network's business days end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BusinessDays {
    /// The length of each, which is above 0. Only a test network has another than 86,400, and it can have no `changes`.
    pub day_seconds: u64,
    /// When each ends before the first change, in seconds after midnight UTC. It is less than `day_seconds`.
    pub cutoff_seconds: u64,
    /// By ascending date.
    pub changes: Vec<CutoffChange>,
}

/// One business day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BusinessDay {
    /// From the cut-off before it, up to its own.
    pub period: Range<Time>,
    /// The date on which its cut-off falls, so what is paid after a cut-off at 18:00 has the next day's date.
    pub date: Date,
}

impl Cutoff {
    /// Whether every part is within its bounds.
    pub fn is_sound(&self) -> bool {
        i64::from(self.seconds) < DAY_SECONDS && self.zone.is_sound()
    }

    /// Like `18:00`.
    pub fn time_of_day(&self) -> String {
        clock(past_midnight(self.seconds.into()))
    }
}

impl fmt::Display for Cutoff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} in {}", self.time_of_day(), self.zone)
    }
}

fn past_midnight(cutoff_seconds: i64) -> i64 {
    if cutoff_seconds == 0 { DAY_SECONDS } else { cutoff_seconds }
}

fn time_at(seconds: u128) -> Time {
    u64::try_from(seconds * MICROS).map_or(Time::NEVER, Time)
}

impl BusinessDays {
    /// Days of 24 hours that end so many seconds after midnight UTC.
    pub const fn in_utc(cutoff_seconds: u64) -> Self {
        Self { day_seconds: DAY_SECONDS as u64, cutoff_seconds, changes: Vec::new() }
    }

    /// The business day of an entry with this time.
    pub fn day_of(&self, time: Time) -> BusinessDay {
        if self.changes.is_empty() {
            let (now, day) = (u128::from(time.0) / MICROS, u128::from(self.day_seconds));
            let end = now + day - (now + day - u128::from(self.cutoff_seconds)) % day;
            let [start, end] = [end.saturating_sub(day), end].map(time_at);
            return BusinessDay { period: start..end, date: Date(((end.0 - 1) / DAY_MICROS) as u32) };
        }
        // No zone is a whole day from UTC.
        let in_utc = (time.0 / DAY_MICROS) as u32;
        let date = (in_utc.saturating_sub(1)..in_utc + 2).map(Date).find(|&date| time < self.end_of(date));
        let date = date.unwrap_or(Date(in_utc + 2));
        BusinessDay { period: self.period_of(date), date }
    }

    /// When the first business day with this [date](BusinessDay::date), or a later one, begins.
    pub fn start_of(&self, date: Date) -> Time {
        if self.changes.is_empty() {
            return self.day_of(Time(u64::from(date.0).saturating_mul(DAY_MICROS))).period.start;
        }
        date.previous().map_or(Time(0), |before| self.end_of(before))
    }

    /// The times whose business day has this date.
    pub fn period_of(&self, date: Date) -> Range<Time> {
        self.start_of(date)..self.start_of(date.next())
    }

    /// The cut-off that ends the day with this date.
    pub fn cutoff_on(&self, date: Date) -> Cutoff {
        let first = || Cutoff { seconds: self.cutoff_seconds as u32, zone: TimeZone::utc() };
        self.changed_on(date).map_or_else(first, Cutoff::clone)
    }

    /// The same days with another cut-off, from its date until the next change's. It replaces any change with that date.
    ///
    /// It is `None` if that would change the date of a moment up to `now`, or leave some date with no time at all.
    pub fn with(&self, change: CutoffChange, now: Time) -> Option<Self> {
        let (from, mut new) = (change.from, self.clone());
        if self.day_seconds != DAY_SECONDS as u64 || !change.cutoff.is_sound() || from < self.day_of(now).date
        {
            return None;
        }
        new.changes.retain(|other| other.from != from);
        let place = new.changes.partition_point(|other| other.from < from);
        new.changes.insert(place, change);
        let has_time = |change: &CutoffChange| !new.period_of(change.from).is_empty();
        (now < new.end_of(from) && new.changes[place..].iter().take(2).all(has_time)).then_some(new)
    }

    fn changed_on(&self, date: Date) -> Option<&Cutoff> {
        let so_far = &self.changes[..self.changes.partition_point(|change| change.from <= date)];
        so_far.last().map(|change| &change.cutoff)
    }

    /// For days of 24 hours.
    fn end_of(&self, date: Date) -> Time {
        let local = |cutoff_seconds| i64::from(date.0) * DAY_SECONDS + past_midnight(cutoff_seconds);
        let moment = match self.changed_on(date) {
            Some(Cutoff { seconds, zone }) => zone.moment_of(local((*seconds).into())),
            None => local(self.cutoff_seconds as i64),
        };
        time_at(moment.try_into().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClockChange, SummerTime};

    const HOUR: u64 = 3_600_000_000;

    fn date(text: &str) -> Date {
        text.parse().unwrap()
    }

    fn at(day: &str, hours: f64) -> Time {
        Time(u64::from(date(day).0) * DAY_MICROS + (hours * HOUR as f64) as u64)
    }

    fn change(from: &str, hours: f64, zone: TimeZone) -> CutoffChange {
        CutoffChange { from: date(from), cutoff: Cutoff { seconds: (hours * 3600.0) as u32, zone } }
    }

    fn berlin() -> TimeZone {
        let last_sunday =
            |month, hours: i32| ClockChange { month, week: 5, weekday: 0, seconds: 3600 * hours };
        let summer = SummerTime { offset: 7200, begins: last_sunday(3, 2), ends: last_sunday(10, 3) };
        TimeZone { name: "Europe/Berlin".into(), offset: 3600, summer: Some(summer) }
    }

    fn fixed(hours: i32) -> TimeZone {
        TimeZone { offset: 3600 * hours, ..TimeZone::utc() }
    }

    #[test]
    fn a_day_has_the_date_on_which_it_ends_and_midnight_ends_the_day_before() {
        let day = |cutoff_hours: u64, micros| BusinessDays::in_utc(3_600 * cutoff_hours).day_of(Time(micros));
        let is = |hours: Range<u64>, date| BusinessDay {
            period: Time(hours.start * HOUR)..Time(hours.end * HOUR),
            date: Date(date),
        };
        assert_eq!([42 * HOUR - 1, 42 * HOUR].map(|time| day(18, time)), [is(18..42, 1), is(42..66, 2)]);
        assert_eq!([24 * HOUR - 1, 24 * HOUR].map(|time| day(0, time).date.0), [0, 1]);
        let start = |cutoff_seconds| BusinessDays::in_utc(cutoff_seconds).start_of(Date(2));
        assert_eq!([0, 18 * 3_600].map(start), [Time(48 * HOUR), Time(42 * HOUR)]);
        assert_eq!(day(18, 0).period.start, Time(0));
        assert_eq!(day(18, u64::MAX).period.end, Time::NEVER);
    }

    #[test]
    fn a_cut_off_follows_the_clocks_even_where_they_skip_it_or_show_it_twice() {
        let days =
            |hours| BusinessDays::in_utc(0).with(change("1970-01-01", hours, berlin()), Time(0)).unwrap();
        assert_eq!(days(18.0).period_of(date("2027-03-28")), at("2027-03-27", 17.0)..at("2027-03-28", 16.0));
        assert_eq!(days(18.0).period_of(date("2027-10-31")), at("2027-10-30", 16.0)..at("2027-10-31", 17.0));
        assert_eq!(days(2.5).period_of(date("2027-03-28")).end, at("2027-03-28", 1.5));
        assert_eq!(days(2.5).period_of(date("2027-10-31")).end, at("2027-10-31", 0.5));
        assert_eq!(days(0.0).day_of(at("2027-07-01", 22.0)).date, date("2027-07-02"));
        assert_eq!(days(18.0).day_of(Time::NEVER).period.end, Time::NEVER);
    }

    #[test]
    fn a_change_moves_no_moment_that_has_passed_to_another_day() {
        let (days, now) = (BusinessDays::in_utc(18 * 3600), at("2027-01-10", 12.0));
        let end = |from, hours, zone| Some(days.with(change(from, hours, zone), now)?.day_of(now).period.end);
        assert_eq!(end("2027-01-10", 20.0, fixed(0)), Some(at("2027-01-10", 20.0)));
        assert_eq!(end("2027-01-10", 13.5, berlin()), Some(at("2027-01-10", 12.5)));
        assert_eq!(end("2027-01-11", 13.0, berlin()), Some(at("2027-01-10", 18.0)));
        assert_eq!(end("2027-01-10", 13.0, berlin()), None);
        assert_eq!(end("2027-01-09", 0.0, fixed(-14)), None);
        // The 11th would end before the 10th does.
        assert_eq!(end("2027-01-11", 1.0, fixed(12)), None);
    }

    #[test]
    fn whatever_changes_are_taken_each_day_begins_where_the_one_before_ended() {
        let (mut days, now, mut taken) = (BusinessDays::in_utc(0), at("2027-03-20", 1.0), 0);
        for nth in 0..400 {
            let zone = if nth % 5 == 0 { berlin() } else { fixed(nth * 7 % 31 - 15) };
            let mut change = change("2027-03-20", f64::from(nth * 11 % 24), zone);
            change.from.0 += nth as u32 * 13 % 17;
            let Some(new) = days.with(change, now) else { continue };
            (days, taken) = (new, taken + 1);
            let mut day = days.day_of(now);
            assert_eq!((day.date, day.period.start), (date("2027-03-20"), at("2027-03-20", 0.0)));
            for _ in 0..20 {
                let next = days.day_of(day.period.end);
                assert_eq!((next.date, next.period.start), (day.date.next(), day.period.end));
                assert_eq!(days.day_of(Time(next.period.end.0 - 1)), next);
                day = next;
            }
        }
        assert!((100..400).contains(&taken), "{taken}");
    }
}
