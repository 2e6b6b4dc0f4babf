//! When a payment may settle, by what its message says.
//!
//! Everything here follows from the message alone, and never from a clock. So a repeat has the same limit, however late it comes.

use std::time::Duration;

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveTime, TimeDelta};
use epochal_protocol::{BusinessDays, Date, Time};

use crate::flaw::Flaw;
use crate::transaction::Transaction;

/// After this long, SEPA Instant has the payer's bank refund its customer.
const INSTANT_SECONDS: u32 = 10;
const ACCEPTED_AT: &str = "AccptncDtTm";
const SETTLEMENT_DATE: &str = "IntrBkSttlmDt";
const FROM: &str = "SttlmTmReq/FrTm";
/// Each is a time of day from which the payment must not settle.
const UNTIL: [&str; 3] = ["SttlmTmReq/RjctTm", "SttlmTmReq/TillTm", "SttlmTmReq/CLSTm"];

impl Transaction {
    /// The earliest of the payment's time limits, if it has any. `seconds` is one that its sender gave beside the message, and `most`
    /// is the scheme's.
    ///
    /// Seconds count from the message's own time. An instant payment that says when it was accepted has ten by default.
    pub fn time_limit(&self, seconds: Option<u32>, most: Option<u32>) -> Result<Option<Time>, Flaw> {
        let is_instant =
            self.text("PmtTpInf/LclInstrm/Cd") == Some("INST") && self.text(ACCEPTED_AT).is_some();
        let mut limits = Vec::new();
        if let Some(seconds) = seconds.or(is_instant.then_some(INSTANT_SECONDS)).into_iter().chain(most).min()
        {
            limits.push(ledger_time(self.own_time()?) + Duration::from_secs(seconds.into()));
        }
        Ok(limits.into_iter().chain(self.requested_limit()?).min())
    }

    /// The earliest limit in its `SttlmTmReq`. Nothing that its sender gave beside the message can put that off.
    pub fn requested_limit(&self) -> Result<Option<Time>, Flaw> {
        let mut limits = Vec::new();
        for path in UNTIL {
            limits.extend(self.time_of_day(path)?);
        }
        Ok(limits.into_iter().min())
    }

    /// The time before which it must not settle, if it has one, and its flaw for as long as that has not come.
    pub fn earliest(&self, days: &BusinessDays) -> Result<Option<(Time, Flaw)>, Flaw> {
        let day = self
            .settlement_date()?
            .map(|date| days.start_of(Date(date.to_epoch_days().max(0).unsigned_abs())));
        let bounds =
            [(day, SETTLEMENT_DATE, "that business day"), (self.time_of_day(FROM)?, FROM, "that time")];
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

    /// When its sender accepted it from the customer, or else made its message.
    fn own_time(&self) -> Result<DateTime<FixedOffset>, Flaw> {
        let (path, text) = match self.text(ACCEPTED_AT) {
            Some(text) => (ACCEPTED_AT, text),
            None => ("GrpHdr/CreDtTm", self.head.text_at("GrpHdr/CreDtTm").unwrap_or_default()),
        };
        let (date, time) = text.trim().split_once('T').unwrap_or_default();
        let moment = date.parse().ok().zip(zoned(time)).and_then(|(date, time)| on(date, time));
        moment.ok_or_else(|| Flaw::new(path, NO_ZONE).coded("DT01"))
    }

    fn settlement_date(&self) -> Result<Option<NaiveDate>, Flaw> {
        let Some(text) = self.text(SETTLEMENT_DATE) else { return Ok(None) };
        // A zone may follow, and a business day has none.
        let (date, _) = NaiveDate::parse_and_remainder(text.trim(), "%Y-%m-%d")
            .map_err(|why| self.flaw("DT01", SETTLEMENT_DATE, why))?;
        Ok(Some(date))
    }

    /// The moment that a time of day means: on the settlement date, or else on the date that its zone has at the message's own time.
    fn time_of_day(&self, path: &str) -> Result<Option<Time>, Flaw> {
        let Some(text) = self.text(path) else { return Ok(None) };
        let unclear = || self.flaw("DT01", path, NO_ZONE);
        let time @ (_, zone) = zoned(text.trim()).ok_or_else(unclear)?;
        let date = match self.settlement_date()? {
            Some(date) => date,
            None => self.own_time()?.with_timezone(&zone).date_naive(),
        };
        Ok(Some(ledger_time(on(date, time).ok_or_else(unclear)?)))
    }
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
            assert_eq!(payment(&times).time_limit(seconds, None), Ok(limit.map(at)), "{times}");
        }
        let under_scheme = |times, seconds| payment(times).time_limit(seconds, Some(20)).unwrap();
        assert_eq!(under_scheme(DATED, None), Some(at("08T09:30:20")));
        assert_eq!(under_scheme(DATED, Some(60)), Some(at("08T09:30:20")));
        assert_eq!(under_scheme(accepted, None), Some(at("08T09:00:10.5")));
    }

    #[test]
    fn a_limit_that_depends_on_a_time_with_no_zone_is_refused() {
        for times in [asking("RjctTm", "12:00:00"), "<AccptncDtTm>2027-01-08T10:00:00</AccptncDtTm>".into()] {
            assert_eq!(
                payment(&times).time_limit(None, None).map_err(|flaw| flaw.code),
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
    }
}
