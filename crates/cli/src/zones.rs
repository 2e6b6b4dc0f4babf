//! Cut-offs and time zones, as people write them.
//!
//! This is the only place that reads a database of time zones. The ledger is given the rule that it finds there.

use anyhow::{Context, Result, bail, ensure};
use epochal_ledger::Genesis;
use epochal_protocol::{ClockChange, Cutoff, SummerTime, TimeZone};
use tz::timezone::{RuleDay, TransitionRule};

const DAY: u32 = 86_400;
const FORMS: &str = "write a name like Europe/Berlin, which needs the package tzdata, an offset like +09:00, \
                     or a rule like CET-1CEST,M3.5.0,M10.5.0/3";

/// When a new network's business days end.
#[derive(clap::Args, Clone)]
pub struct DayArgs {
    /// The time of day at which each business day ends, like 18:00 [default: midnight]
    #[arg(long, value_name = "TIME", value_parser = parse_cutoff)]
    cutoff: Option<u32>,
    /// The zone of that time, like Europe/Berlin or +09:00 [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = parse_zone, allow_hyphen_values = true)]
    time_zone: Option<TimeZone>,
}

impl DayArgs {
    /// What the rules of genesis get, which every protocol version has.
    pub fn in_utc(&self) -> u64 {
        if self.time_zone.is_some() { 0 } else { self.cutoff.unwrap_or(0).into() }
    }

    /// What its directory gets.
    pub fn in_zone(&self) -> Option<Cutoff> {
        Some(Cutoff { seconds: self.cutoff.unwrap_or(0), zone: self.time_zone.clone()? })
    }

    /// Whether it asks for nothing other than a genesis has.
    pub fn fits(&self, genesis: &Genesis) -> bool {
        (self.cutoff.is_none() && self.time_zone.is_none())
            || (self.in_utc() == genesis.rules.cutoff_seconds && self.in_zone() == genesis.directory.cutoff)
    }
}

/// The seconds of a time like `18:00` or `18:00:30`.
fn clock(text: &str) -> Option<u32> {
    let part =
        |part: &str| part.parse::<u8>().ok().filter(|&it| it < 60 && !part.starts_with('+')).map(u32::from);
    match text.split(':').map(part).collect::<Option<Vec<_>>>()?[..] {
        [hours, minutes] => Some(3600 * hours + 60 * minutes),
        [hours, minutes, seconds] => Some(3600 * hours + 60 * minutes + seconds),
        _ => None,
    }
}

/// The seconds after midnight of a time like `18:00` or `18h`. Both `00:00` and `24:00` are the midnight that ends a date.
pub fn parse_cutoff(text: &str) -> Result<u32> {
    let seconds = clock(text).or_else(|| humantime::parse_duration(text).ok()?.as_secs().try_into().ok());
    Ok(seconds.filter(|&seconds| seconds <= DAY).context("write a time of day, like 18:00")? % DAY)
}

/// The rule that a zone follows from now on.
pub fn parse_zone(text: &str) -> Result<TimeZone> {
    zone_from(text, (epochal_client::now().0 / 1_000_000).cast_signed())
}

fn zone_from(text: &str, now: i64) -> Result<TimeZone> {
    let zone = match text.split_at_checked(1).context(FORMS)? {
        _ if text == "UTC" => TimeZone::utc(),
        (sign @ ("+" | "-"), rest) => {
            let ahead = clock(rest).context(FORMS)?.cast_signed();
            TimeZone {
                name: format!("UTC{text}"),
                offset: if sign == "+" { ahead } else { -ahead },
                summer: None,
            }
        }
        _ => look_up(text, now)?,
    };
    ensure!(
        zone.is_sound(),
        "a zone has a name of up to 64 bytes, is within 15 hours of UTC, and shifts by 2 at most"
    );
    Ok(zone)
}

fn look_up(text: &str, now: i64) -> Result<TimeZone> {
    // A path would mean another zone on each machine, and POSIX reads `UTC+1` as an hour behind UTC.
    let is_name = text.starts_with(|first: char| first.is_ascii_uppercase()) && !text.contains('.');
    let known = match text.contains(',') {
        true => tz::TimeZone::from_posix_tz(text).ok(),
        false => is_name.then(|| tz::TimeZone::from_posix_tz(&format!(":{text}")).ok()).flatten(),
    };
    let known = known.with_context(|| format!("this machine knows no such zone; {FORMS}"))?;
    let (offset, summer) = match known.as_ref().extra_rule() {
        Some(TransitionRule::Alternate(rule)) => {
            let begins = change(rule.dst_start(), rule.dst_start_time())?;
            let ends = change(rule.dst_end(), rule.dst_end_time())?;
            (rule.std().ut_offset(), Some(SummerTime { offset: rule.dst().ut_offset(), begins, ends }))
        }
        _ => (known.find_local_time_type(now)?.ut_offset(), None),
    };
    let zone = TimeZone { name: text.into(), offset, summer };
    for moment in (now..now + 366 * i64::from(DAY)).step_by(3600) {
        ensure!(
            zone.offset_at(moment) == known.find_local_time_type(moment)?.ut_offset(),
            "its clocks follow no yearly rule in the coming year; set the cut-off for each stretch, with --from and an offset like +01:00"
        );
    }
    Ok(zone)
}

fn change(day: &RuleDay, seconds: i32) -> Result<ClockChange> {
    let RuleDay::MonthWeekDay(day) = day else {
        bail!("its clocks must change on a weekday of a month, like M3.5.0")
    };
    Ok(ClockChange { month: day.month(), week: day.week(), weekday: day.week_day(), seconds })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 2027-01-01.
    const NOW: i64 = 1_798_761_600;

    #[test]
    fn the_ledgers_rule_gives_every_zones_offset_as_the_database_does() {
        let table = std::fs::read_to_string("/usr/share/zoneinfo/zone1970.tab").expect("install tzdata");
        let names =
            table.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.split('\t').nth(2));
        let (taken, refused): (Vec<_>, Vec<_>) = names.partition(|name| zone_from(name, NOW).is_ok());
        assert!(taken.len() > 300 && refused.contains(&"Africa/Casablanca"), "{refused:?}");
        for name in taken {
            let (zone, known) = (zone_from(name, NOW).unwrap(), tz::TimeZone::from_posix_tz(name).unwrap());
            // By then every zone of the database follows its yearly rule, and 28 years have every kind of year.
            let (start, mut before) = (NOW + 70 * 31_556_952, None);
            for day in (start..start + 28 * 31_556_952).step_by(DAY as usize) {
                let offset = |moment| known.find_local_time_type(moment).unwrap().ut_offset();
                let has_changed = before.replace(offset(day)).is_some_and(|before| before != offset(day));
                let last = day / 900 * 900;
                let quarters = (last - if has_changed { i64::from(DAY) } else { 0 }..=last).step_by(900);
                for moment in quarters.flat_map(|moment| [moment - 1, moment]) {
                    assert_eq!(zone.offset_at(moment), offset(moment), "{name} at {moment}");
                }
            }
        }
    }

    #[test]
    fn only_what_means_the_same_on_every_machine_is_read() {
        let offset = |text| zone_from(text, NOW).map(|zone| zone.offset).ok();
        let zones = ["UTC", "+09:00", "-03:30", "Asia/Tokyo", "CET-1CEST,M3.5.0,M10.5.0/3"];
        assert_eq!(zones.map(offset), [0, 32_400, -12_600, 32_400, 3600].map(Some));
        for text in [
            "",
            "é",
            "UTC+1",
            "+1",
            "+16:00",
            "Berlin",
            "localtime",
            "/etc/localtime",
            "A/../UTC",
            "A1B,J1,J9",
        ] {
            assert_eq!(offset(text), None, "{text}");
        }
        let cutoff = |text| parse_cutoff(text).ok();
        assert_eq!(["18:00", "9:05:30", "24:00", "17h"].map(cutoff), [64_800, 32_730, 0, 61_200].map(Some));
        assert_eq!(["18", "24:01", "18:60", "6pm", "+1:00"].map(cutoff), [None; 5]);
    }
}
