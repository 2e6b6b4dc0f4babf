//! When a payment may settle, by what its message says.
//!
//! Everything here follows from the message and the business days, and never from a clock. So a repeat has the same limit, however late it comes.

use std::ops::Range;
use std::time::Duration;

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveTime, TimeDelta};
use epochal_protocol::{BusinessDays, Date, Time};

use crate::flaw::Flaw;
use crate::transaction::Transaction;

/// After this long, SEPA Instant has the payer's bank refund its customer.
const INSTANT_SECONDS: u32 = 10;
const ACCEPTED_AT: &str = "AccptncDtTm";
const CREATED_AT: &str = "GrpHdr/CreDtTm";
/// The zone whose clocks show each time first.
const EASTMOST: &str = "+14:00";
const DAY_MICROS: i64 = 86_400_000_000;
const SETTLEMENT_DATE: &str = "IntrBkSttlmDt";
const FROM: &str = "SttlmTmReq/FrTm";
/// Each is a time of day from which the payment must not settle.
const UNTIL: [&str; 3] = ["SttlmTmReq/RjctTm", "SttlmTmReq/TillTm", "SttlmTmReq/CLSTm"];

impl Transaction {
    /// The earliest of the payment's time limits, if it has any. `seconds` is one that its sender gave beside the message, and `most`
    /// is the scheme's.
    ///
    /// Seconds count from the message's own time. An instant payment that says when it was accepted has ten by default.
    pub fn time_limit(
        &self,
        seconds: Option<u32>,
        most: Option<u32>,
        days: &BusinessDays,
    ) -> Result<Option<Time>, Flaw> {
        let is_instant =
            self.text("PmtTpInf/LclInstrm/Cd") == Some("INST") && self.text(ACCEPTED_AT).is_some();
        let mut limits = Vec::new();
        if let Some(seconds) = seconds.or(is_instant.then_some(INSTANT_SECONDS)).into_iter().chain(most).min()
        {
            limits.push(ledger_time(self.own_time()?) + Duration::from_secs(seconds.into()));
        }
        Ok(limits.into_iter().chain(self.requested_limit(days)?).min())
    }

    /// The earliest limit in its `SttlmTmReq`. Nothing that its sender gave beside the message can put that off.
    pub fn requested_limit(&self, days: &BusinessDays) -> Result<Option<Time>, Flaw> {
        let mut limits = Vec::new();
        for path in UNTIL {
            limits.extend(self.time_of_day(path, days)?);
        }
        Ok(limits.into_iter().min())
    }

    /// The time before which it must not settle, if it has one, and its flaw for as long as that has not come.
    pub fn earliest(&self, days: &BusinessDays) -> Result<Option<(Time, Flaw)>, Flaw> {
        let day = self.settlement_date()?.map(|date| business_day(days, date).start);
        let bounds =
            [(day, SETTLEMENT_DATE, "that business day"), (self.time_of_day(FROM, days)?, FROM, "that time")];
        let latest = bounds.into_iter().filter_map(|(time, path, what)| Some((time?, path, what))).max();
        Ok(latest.map(|(time, path, what)| {
            (
                time,
                self.flaw(
                    "DT01",
                    path,
                    format_args!("{what} has not come, and no payment is kept for later"),
                ),
            )
        }))
    }

    /// Whether its sender may have made it before this time. A time with no zone may be in any.
    pub fn may_be_older_than(&self, time: Time) -> bool {
        let earliest = |text: &str| moment(text).or_else(|| moment(&format!("{}{EASTMOST}", text.trim())));
        let times = [self.text(ACCEPTED_AT), self.head.text_at(CREATED_AT)].into_iter().flatten();
        times.map(earliest).any(|made| made.is_none_or(|made| ledger_time(made) < time))
    }

    /// Whether a payment that [repeats](Self::repeats) this one in every element may yet be another.
    ///
    /// That is so if neither a UETR nor a date tells it from the next of a standing order, and its message was made at another time.
    pub fn may_recur(&self, sent: &Self) -> bool {
        let [own, first] = [self, sent].map(|it| it.head.text_at(CREATED_AT).unwrap_or_default());
        self.was_named()
            && self.text(SETTLEMENT_DATE).or(self.text(ACCEPTED_AT)).is_none()
            && own != first
            && moment(own).is_none_or(|own| Some(own) != moment(first))
    }

    /// When its sender accepted it from the customer, or else made its message.
    fn own_time(&self) -> Result<DateTime<FixedOffset>, Flaw> {
        let (path, text) = match self.text(ACCEPTED_AT) {
            Some(text) => (ACCEPTED_AT, text),
            None => (CREATED_AT, self.head.text_at(CREATED_AT).unwrap_or_default()),
        };
        moment(text).ok_or_else(|| Flaw::new(path, NO_ZONE).coded("DT01"))
    }

    fn settlement_date(&self) -> Result<Option<NaiveDate>, Flaw> {
        let Some(text) = self.text(SETTLEMENT_DATE) else { return Ok(None) };
        // A zone may follow, and a business day has none.
        let (date, _) = NaiveDate::parse_and_remainder(text.trim(), "%Y-%m-%d")
            .map_err(|why| self.flaw("DT01", SETTLEMENT_DATE, why))?;
        Ok(Some(date))
    }

    /// The moment that a time of day means: in the business day of its settlement date, or else on the date that its zone has at
    /// the message's own time.
    ///
    /// A day whose cut-off was moved may have that time twice. A limit is then the first, and a `FrTm` the second. A `FrTm` is
    /// also no earlier than on that date of the calendar, since a refusal does no harm and a payment that settles too soon does.
    fn time_of_day(&self, path: &str, days: &BusinessDays) -> Result<Option<Time>, Flaw> {
        let Some(text) = self.text(path) else { return Ok(None) };
        let unclear = || self.flaw("DT01", path, NO_ZONE);
        let time @ (_, zone) = zoned(text.trim()).ok_or_else(unclear)?;
        let Some(date) = self.settlement_date()? else {
            let date = self.own_time()?.with_timezone(&zone).date_naive();
            return Ok(Some(ledger_time(on(date, time).ok_or_else(unclear)?)));
        };
        let (day, on_that_date) = (business_day(days, date), on(date, time).ok_or_else(unclear)?);
        let first_from = |from: u64| {
            let wait = (i128::from(on_that_date.timestamp_micros()) - i128::from(from))
                .rem_euclid(DAY_MICROS.into());
            Time(from.saturating_add(wait as u64))
        };
        Ok(Some(match path {
            FROM => first_from(day.start.0.max(day.end.0.saturating_sub(DAY_MICROS as u64)))
                .max(ledger_time(on_that_date)),
            // A limit at the very cut-off is the day's end.
            _ => first_from(day.start.0.saturating_add(1)),
        }))
    }
}

fn business_day(days: &BusinessDays, date: NaiveDate) -> Range<Time> {
    days.period_of(Date(date.to_epoch_days().max(0).unsigned_abs()))
}

/// A date with a time and a zone.
fn moment(text: &str) -> Option<DateTime<FixedOffset>> {
    let (date, time) = text.trim().split_once('T')?;
    on(date.parse().ok()?, zoned(time)?)
}

const NO_ZONE: &str = "a time limit depends on it, so it needs a time zone, such as Z or +01:00";

/// A time since midnight, which may be all of 24 hours, and its zone. Without a zone it names no moment.
fn zoned(text: &str) -> Option<(TimeDelta, FixedOffset)> {
    let (days, text) = text.strip_prefix("24").map_or((0, text.into()), |rest| (1, format!("00{rest}")));
    let time = DateTime::parse_from_rfc3339(&format!("2000-01-01T{text}")).ok()?;
    Some((time.time() - NaiveTime::MIN + TimeDelta::days(days), *time.offset()))
}

fn on(date: NaiveDate, (time, zone): (TimeDelta, FixedOffset)) -> Option<DateTime<FixedOffset>> {
    date.and_time(NaiveTime::MIN).checked_add_signed(time)?.and_local_timezone(zone).single()
}

fn ledger_time(time: DateTime<FixedOffset>) -> Time {
    Time(time.timestamp_micros().max(0).unsigned_abs())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;
    use crate::samples::{pacs008, transfer, uetr};

    const MIDNIGHT: BusinessDays = BusinessDays::in_utc(0);
    const DATED: &str = "<IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>";

    /// An instant payment whose message was made at 09:30 UTC on 8 January 2027, with these elements in place of its date.
    fn payment(times: &str) -> Transaction {
        let xml = pacs008("M-1", &[transfer(&uetr(1), "1.00", "BANKFRPP", "BANKDEFF")]).replace(DATED, times);
        Message::read(xml.as_bytes()).unwrap().transactions.remove(0).unwrap()
    }

    fn asking(name: &str, time: &str) -> String {
        format!("<SttlmTmReq><{name}>{time}</{name}></SttlmTmReq>")
    }

    fn at(text: &str) -> Time {
        epochal_input::parse_time(&format!("2027-01-{text}")).unwrap()
    }

    #[test]
    fn the_limit_is_the_earliest_that_the_message_or_its_sender_gives() {
        let accepted = "<AccptncDtTm>2027-01-08T10:00:00.5+01:00</AccptncDtTm>";
        let cases = [
            (DATED.into(), None, None),
            (DATED.into(), Some(5), Some("08T09:30:05")),
            (accepted.into(), None, Some("08T09:00:10.5")),
            (accepted.into(), Some(60), Some("08T09:01:00.5")),
            (asking("RjctTm", "09:30:02Z"), Some(5), Some("08T09:30:02")),
            (asking("TillTm", "18:00:00+01:00"), None, Some("08T17:00:00")),
            (asking("CLSTm", "24:00:00Z"), None, Some("09T00:00:00")),
            // It is still the 7th there.
            (asking("RjctTm", "23:00:00-11:00"), None, Some("08T10:00:00")),
            (DATED.replace("08", "06") + &asking("RjctTm", "12:00:00Z"), None, Some("06T12:00:00")),
        ];
        for (times, seconds, limit) in cases {
            assert_eq!(payment(&times).time_limit(seconds, None, &MIDNIGHT), Ok(limit.map(at)), "{times}");
        }
        let under_scheme = |times, seconds| payment(times).time_limit(seconds, Some(20), &MIDNIGHT).unwrap();
        assert_eq!(under_scheme(DATED, None), Some(at("08T09:30:20")));
        assert_eq!(under_scheme(DATED, Some(60)), Some(at("08T09:30:20")));
        assert_eq!(under_scheme(accepted, None), Some(at("08T09:00:10.5")));
    }

    #[test]
    fn a_time_of_day_lies_in_the_business_day_of_its_date_in_whatever_zone_it_is_written() {
        let evening = BusinessDays::in_utc(18 * 3_600);
        for (days, time, moment) in [
            (&evening, "18:05:00Z", "07T18:05:00"),
            (&evening, "17:55:00Z", "08T17:55:00"),
            (&evening, "03:05:00+09:00", "07T18:05:00"),
            (&MIDNIGHT, "14:23:03Z", "08T14:23:03"),
            (&MIDNIGHT, "01:23:03+11:00", "08T14:23:03"),
            (&MIDNIGHT, "20:00:00-11:00", "08T07:00:00"),
        ] {
            let dated = |name| payment(&(DATED.to_owned() + &asking(name, time)));
            assert_eq!(dated("RjctTm").time_limit(None, None, days), Ok(Some(at(moment))), "{time}");
            assert!(dated("FrTm").earliest(days).unwrap().unwrap().0 >= at(moment), "{time}");
        }
        let at_the_cut_off = payment(&(DATED.to_owned() + &asking("CLSTm", "18:00:00Z")));
        assert_eq!(at_the_cut_off.requested_limit(&evening), Ok(Some(at("08T18:00:00"))));
    }

    #[test]
    fn a_message_with_no_zone_may_be_as_old_as_any_zone_makes_it() {
        let (zoned, local) = (payment(""), payment("<AccptncDtTm>2027-01-08T09:30:00</AccptncDtTm>"));
        let times = ["07T19:30:00", "07T19:30:01", "08T09:30:00", "08T09:30:01"].map(at);
        assert_eq!(times.map(|time| zoned.may_be_older_than(time)), [false, false, false, true]);
        assert_eq!(times.map(|time| local.may_be_older_than(time)), [false, true, true, true]);
    }

    #[test]
    fn a_limit_that_depends_on_a_time_with_no_zone_is_refused() {
        for times in [asking("RjctTm", "12:00:00"), "<AccptncDtTm>2027-01-08T10:00:00</AccptncDtTm>".into()] {
            assert_eq!(
                payment(&times).time_limit(None, None, &MIDNIGHT).map_err(|flaw| flaw.code),
                Err("DT01"),
                "{times}"
            );
        }
    }

    #[test]
    fn a_date_begins_at_the_cut_off_before_it() {
        let days = BusinessDays::in_utc(18 * 3_600);
        let earliest = |times: &str| payment(times).earliest(&days).unwrap().map(|(time, _)| time);
        assert_eq!(earliest(""), None);
        assert_eq!(earliest(DATED), Some(at("07T18:00:00")));
        assert_eq!(earliest(&(DATED.to_owned() + &asking("FrTm", "07:00:00Z"))), Some(at("08T07:00:00")));
        assert_eq!(earliest(&(DATED.to_owned() + &asking("FrTm", "20:00:00Z"))), Some(at("08T20:00:00")));
    }
}
