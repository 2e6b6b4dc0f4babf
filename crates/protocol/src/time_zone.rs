//! A time zone, as a rule that needs no database.
//!
//! Validators must agree on when a day ends, and their machines' databases of time zones differ. So the ledger is given the rule
//! itself, in the terms of POSIX's `TZ`. Changing any result here changes the protocol.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::date::{DAY_SECONDS, first_of, year_of};
use crate::is_name;

const HOUR: u32 = 3600;
const MAX_OFFSET: u32 = 15 * HOUR;
const MAX_SHIFT: u32 = 2 * HOUR;
/// RFC 8536 lets a change lie so far from the midnight that begins its weekday.
const MAX_CHANGE: u32 = 167 * HOUR;

/// How a place's clocks differ from UTC.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeZone {
    /// What people call it, such as `Europe/Berlin`. Nothing follows from it.
    pub name: String,
    /// The seconds by which its standard time is ahead of UTC.
    pub offset: i32,
    /// The part of each year in which it has another offset.
    pub summer: Option<SummerTime>,
}

/// The part of each year in which a zone has another offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SummerTime {
    /// The seconds by which it is ahead of UTC.
    pub offset: i32,
    /// When it begins, by standard time.
    pub begins: ClockChange,
    /// When it ends, by summer time.
    pub ends: ClockChange,
}

/// A moment of each year, such as 02:00 on the last Sunday of March.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockChange {
    /// From 1 to 12.
    pub month: u8,
    /// Which of the month's such weekdays it is, from 1 to 4, or 5 for the last.
    pub week: u8,
    /// From 0, which is Sunday, to 6.
    pub weekday: u8,
    /// The seconds after the midnight that begins that day. They may be negative, or over a day.
    pub seconds: i32,
}

impl ClockChange {
    fn is_sound(self) -> bool {
        (1..=12).contains(&self.month)
            && (1..=5).contains(&self.week)
            && self.weekday < 7
            && self.seconds.unsigned_abs() <= MAX_CHANGE
    }

    /// When it is in a year, in seconds since 1970, on a clock with this offset.
    fn moment(self, year: i64, offset: i32) -> i64 {
        let [first, next] = [0, 1].map(|later| first_of(year, i64::from(self.month) + later));
        // 1970 began on a Thursday.
        let day =
            first + (i64::from(self.weekday) - 4 - first).rem_euclid(7) + 7 * (i64::from(self.week) - 1);
        (if day < next { day } else { day - 7 }) * DAY_SECONDS + i64::from(self.seconds) - i64::from(offset)
    }
}

impl TimeZone {
    /// UTC itself.
    pub fn utc() -> Self {
        Self { name: "UTC".into(), offset: 0, summer: None }
    }

    /// Whether it has a name, and every number is within its bounds.
    pub fn is_sound(&self) -> bool {
        let is_sound = |SummerTime { offset, begins, ends }: SummerTime| {
            offset.unsigned_abs() <= MAX_OFFSET
                && offset.abs_diff(self.offset) <= MAX_SHIFT
                && begins.is_sound()
                && ends.is_sound()
        };
        is_name(&self.name) && self.offset.unsigned_abs() <= MAX_OFFSET && self.summer.is_none_or(is_sound)
    }

    /// Its offset at a moment, in seconds since 1970. It is that of the latest change, and of two at once the end counts.
    pub fn offset_at(&self, moment: i64) -> i32 {
        let Some(summer) = self.summer else { return self.offset };
        let latest = |change: ClockChange, offset| {
            let year = year_of(moment.div_euclid(DAY_SECONDS));
            (year - 2..=year + 1).map(|year| change.moment(year, offset)).rfind(|&at| at <= moment)
        };
        let is_summer = latest(summer.begins, self.offset) > latest(summer.ends, summer.offset);
        if is_summer { summer.offset } else { self.offset }
    }

    /// The moment at which its clocks show `local`. Both are in seconds since 1970.
    ///
    /// As in RFC 5545, a time that the clocks show twice means the first, and one that they skip is read by the offset before.
    pub fn moment_of(&self, local: i64) -> i64 {
        let other = self.summer.map_or(self.offset, |summer| summer.offset);
        let (ahead, behind) = (self.offset.max(other), self.offset.min(other));
        local - i64::from(if self.offset_at(local - i64::from(ahead)) == ahead { ahead } else { behind })
    }
}

/// Like `18:00`, with seconds only if there are some.
pub(crate) fn clock(seconds: i64) -> String {
    let (sign, all) = (if seconds < 0 { "-" } else { "" }, seconds.unsigned_abs());
    let rest = if all % 60 == 0 { String::new() } else { format!(":{:02}", all % 60) };
    format!("{sign}{:02}:{:02}{rest}", all / 3600, all / 60 % 60)
}

/// It states the whole rule, since a governor must not approve it by its name alone.
impl fmt::Display for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let offset = |it: i32| format!("UTC{}{}", if it < 0 { "" } else { "+" }, clock(it.into()));
        write!(f, "{:?} ({}", self.name, offset(self.offset))?;
        if let Some(SummerTime { offset: other, begins, ends }) = self.summer {
            write!(f, ", and {} from {begins} to {ends}", offset(other))?;
        }
        f.write_str(")")
    }
}

impl fmt::Display for ClockChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = |words: &'static str, nth: u8| words.split(' ').nth(nth.into()).unwrap_or("?");
        let week = word("? first second third fourth last", self.week);
        let weekday = word("Sunday Monday Tuesday Wednesday Thursday Friday Saturday", self.weekday);
        let months =
            "? January February March April May June July August September October November December";
        write!(f, "{} on the {week} {weekday} of {}", clock(self.seconds.into()), word(months, self.month))
    }
}
