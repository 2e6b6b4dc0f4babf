//! Adds a batch's finished payments to `totals` and `answer_times`, so that no report has to read the payments themselves.

use std::collections::BTreeMap;

use anyhow::Result;
use epochal_protocol::Time;
use tokio_postgres::Client;
use tokio_postgres::types::ToSql;

use crate::copy::{days, moment};
use crate::payment::{Bank, Bic, Kind, Payment, Status};

/// The length of a period of `answer_times`.
const PERIOD_MICROS: u64 = 300_000_000;
/// The bounds of the times to answer, in each power of ten. None is over a third above the one before.
const BOUNDS: [u64; 10] = [10, 12, 15, 20, 25, 30, 40, 50, 60, 80];

const ADD_TOTALS: &str = "
    INSERT INTO totals
    SELECT date 'epoch' + day, payer, payer_bic, payee, payee_bic, currency, kind, status, reason, count, amount::numeric
    FROM unnest($1::int[], $2::int[], $3::text[], $4::int[], $5::text[], $6::text[], $7::text[], $8::text[], $9::text[],
                $10::bigint[], $11::text[])
         AS new (day, payer, payer_bic, payee, payee_bic, currency, kind, status, reason, count, amount)
    ON CONFLICT ON CONSTRAINT totals_key DO UPDATE
    SET count = totals.count + excluded.count, amount = totals.amount + excluded.amount";
const ADD_TIMES: &str = "
    INSERT INTO answer_times
    SELECT date 'epoch' + day, period, member, bic, status, within, count, slowest
    FROM unnest($1::int[], $2::timestamptz[], $3::int[], $4::text[], $5::text[], $6::int[], $7::bigint[], $8::int[])
         AS new (day, period, member, bic, status, within, count, slowest)
    ON CONFLICT ON CONSTRAINT answer_times_key DO UPDATE
    SET count = answer_times.count + excluded.count, slowest_ms = greatest(answer_times.slowest_ms, excluded.slowest_ms)";

/// One column of some rows, as an array for `unnest`.
pub fn column<'a, R, T>(rows: &'a [R], value: impl Fn(&'a R) -> T) -> Vec<T> {
    rows.iter().map(value).collect()
}

fn member(bank: &Option<Bank>) -> Option<i32> {
    bank.map(|it| it.member.0 as i32)
}

fn bic(bank: &Option<Bank>) -> Option<&str> {
    bank.as_ref()?.bic.as_ref().map(Bic::as_str)
}

pub async fn add_totals(database: &Client, finished: &[Payment]) -> Result<()> {
    let mut sums = foldhash::HashMap::<_, (i64, i128)>::default();
    for it in finished {
        let key = (it.date, it.payer.bank, it.payee.bank, it.unit, it.kind, it.status, it.reason.as_deref());
        let (count, amount) = sums.entry(key).or_default();
        (*count, *amount) = (*count + 1, *amount + i128::from(it.minor_units));
    }
    let mut rows = Vec::from_iter(sums);
    // In the order of the table's index, which is quicker to search so.
    rows.sort_unstable();
    if !rows.is_empty() {
        let columns: [&(dyn ToSql + Sync); _] = [
            &column(&rows, |((date, ..), _)| days(*date)),
            &column(&rows, |((_, payer, ..), _)| member(payer)),
            &column(&rows, |((_, payer, ..), _)| bic(payer)),
            &column(&rows, |((_, _, payee, ..), _)| member(payee)),
            &column(&rows, |((_, _, payee, ..), _)| bic(payee)),
            &column(&rows, |((.., unit, _, _, _), _)| unit.map(|it| it.currency.to_string())),
            &column(&rows, |((.., kind, _, _), _)| kind.name()),
            &column(&rows, |((.., status, _), _)| status.name()),
            &column(&rows, |((.., reason), _)| *reason),
            &column(&rows, |(_, (count, _))| *count),
            &column(&rows, |((.., unit, _, _, _), (_, amount))| unit.map(|it| it.format(*amount))),
        ];
        database.execute(ADD_TOTALS, &columns).await?;
    }
    Ok(())
}

/// The least bound that is not below this many milliseconds.
fn bound_of(millis: u64) -> u64 {
    let mut bounds = (0..).flat_map(|power| BOUNDS.map(|bound| bound * 10u64.pow(power)));
    bounds.find(|&bound| millis <= bound).expect("they have no end")
}

pub async fn add_answer_times(database: &Client, finished: &[Payment]) -> Result<()> {
    let mut counts = BTreeMap::<_, (i64, Option<i32>)>::new();
    for it in finished.iter().filter(|it| it.kind == Kind::Hold && it.status != Status::Refused) {
        let ended = it.ended_at.expect("it has finished");
        let began = it.began.filter(|_| it.status != Status::Expired);
        // A hold lasts a week at most, which fits.
        let millis = began.map(|began| (ended - began.time).as_micros().div_ceil(1000) as u64);
        let period = Time(ended.0 - ended.0 % PERIOD_MICROS);
        let key = (it.date, period, it.payee.bank, it.status, millis.map(|it| bound_of(it) as i32));
        let (count, slowest) = counts.entry(key).or_default();
        (*count, *slowest) = (*count + 1, millis.map(|it| it as i32).max(*slowest));
    }
    let rows = Vec::from_iter(counts);
    if !rows.is_empty() {
        let columns: [&(dyn ToSql + Sync); _] = [
            &column(&rows, |((date, ..), _)| days(*date)),
            &column(&rows, |((_, period, ..), _)| moment(*period)),
            &column(&rows, |((_, _, payee, ..), _)| member(payee)),
            &column(&rows, |((_, _, payee, ..), _)| bic(payee)),
            &column(&rows, |((.., status, _), _)| status.name()),
            &column(&rows, |((.., within), _)| *within),
            &column(&rows, |(_, (count, _))| *count),
            &column(&rows, |(_, (_, slowest))| *slowest),
        ];
        database.execute(ADD_TIMES, &columns).await?;
    }
    Ok(())
}

#[test]
fn a_time_is_rounded_up_by_a_third_at_most_and_a_week_fits() {
    assert_eq!([0, 10, 11, 81, 1000, 1001].map(bound_of), [10, 10, 12, 100, 1000, 1200]);
    assert!((10..100_000).all(|millis| (millis..=millis * 4 / 3).contains(&bound_of(millis))));
    assert!(i32::try_from(bound_of(7 * 86_400_000)).is_ok());
}
