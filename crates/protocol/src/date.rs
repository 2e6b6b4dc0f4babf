//! Dates of the Gregorian calendar, in whole numbers.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) const DAY_SECONDS: i64 = 86_400;

/// A date, in days since 1970-01-01. It is written like `2027-01-31`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Date(pub u32);

/// The first day of a month, in days since 1970-01-01. Month 13 is the next year's first.
pub(crate) fn first_of(year: i64, month: i64) -> i64 {
    // A year that begins in March has its leap day last.
    let (year, month) = if month < 3 { (year - 1, month + 9) } else { (year, month - 3) };
    365 * year + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 - 719_468
}

/// The year of a day that is counted from 1970-01-01.
pub(crate) fn year_of(day: i64) -> i64 {
    let latest = 1971 + day * 400 / 146_097;
    (latest - 2..=latest).rfind(|&year| first_of(year, 1) <= day).expect("400 years have 146,097 days")
}

impl Date {
    /// The day after.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The day before, unless that is in 1969.
    pub fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (day, year) = (i64::from(self.0), year_of(self.0.into()));
        let month = (1..=12).rfind(|&month| first_of(year, month) <= day).expect("the day is in that year");
        write!(f, "{year:04}-{month:02}-{:02}", day - first_of(year, month) + 1)
    }
}

impl std::str::FromStr for Date {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Option<Vec<u32>> = text.split('-').map(|number| number.parse().ok()).collect();
        let date = match numbers.as_deref() {
            Some(&[year, month, day]) => {
                (first_of(year.into(), month.into()) + i64::from(day) - 1).try_into().ok()
            }
            _ => None,
        };
        // A day that its month lacks is written as one of the next month's.
        date.map(Self)
            .filter(|date| date.to_string() == text)
            .ok_or_else(|| format!("`{text}` is not a date from 1970 on, written like 2027-01-31"))
    }
}

serde_as_text!(Date);

#[test]
fn every_date_is_read_as_it_is_written_and_no_other_text_is_read() {
    let known = [(0, "1970-01-01"), (11_016, "2000-02-29"), (20_828, "2027-01-10"), (47_541, "2100-03-01")];
    known.into_iter().for_each(|(day, text)| assert_eq!(Date(day).to_string(), text));
    for date in (0..200_000).chain([u32::MAX]).map(Date) {
        assert_eq!(date.to_string().parse(), Ok(date));
    }
    for text in
        ["2027-02-29", "2100-02-29", "2027-13-01", "2027-1-10", "2027-01-00", "1969-12-31", "0-0-0", ""]
    {
        assert!(text.parse::<Date>().is_err(), "{text}");
    }
}
