//! References and times, as people write them.

use chrono::DateTime;
use epochal_protocol::{Reference, Time};

/// Reads 32 hexadecimal digits, with or without the hyphens of a UUID.
pub fn parse_reference(text: &str) -> Result<Reference, String> {
    text.replace('-', "").parse().map_err(|why| format!("`{text}` is not a reference: {why}"))
}

/// Reads a date, which stands for its first moment, or a date and time. It is in UTC unless it ends with an offset.
pub fn parse_time(text: &str) -> Result<Time, String> {
    let mut completions = ["", "Z", "T00:00:00Z"].into_iter();
    let time = completions.find_map(|ending| DateTime::parse_from_rfc3339(&format!("{text}{ending}")).ok());
    time.map(|time| Time(time.timestamp_micros().max(0).unsigned_abs())).ok_or_else(|| {
        format!("`{text}` is not a time; write 2027-01-31, 2027-01-31T17:00:00Z or 2027-01-31T18:00:00+01:00")
    })
}

#[test]
fn an_offset_is_applied_and_any_other_ending_is_refused() {
    let utc = parse_time("2027-01-31T17:00:00.5Z").unwrap();
    for same in
        ["T19:00:00.5+02:00", " 11:30:00.500000000-05:30", "T17:00:00.5", "t17:00:00.5z", "T17:00:00.5+00:00"]
    {
        assert_eq!(parse_time(&format!("2027-01-31{same}")), Ok(utc), "{same}");
    }
    assert_eq!(parse_time("2027-02-01T01:00:00+01:00"), parse_time("2027-02-01"));
    for ending in ["+0200", "+02", "+ab:cd", "+02:00Z", "Z+02:00", " CET", "+02:60", "+29:00", "-24:00"] {
        assert!(parse_time(&format!("2027-01-31T17:00:00.5{ending}")).is_err(), "{ending}");
    }
}
