//! The table `days`, and the partitions of each day.
//!
//! UETRs are random, so an index of them takes rows quickly only while it fits in the server's memory. A busy day is therefore cut
//! into slices, each with a partition and an index of its own. All the rows of one write go into the same slice.

use std::collections::BTreeMap;

use anyhow::Result;
use epochal_protocol::{Date, Time};
use tokio_postgres::Client;

use crate::copy::{days, moment};
use crate::reader::Block;

const EXTEND_DAY: &str = "UPDATE days SET last_position = $2 WHERE business_date = date 'epoch' + $1::int";
const BEGIN_DAY: &str = "INSERT INTO days VALUES (date 'epoch' + $1::int, $2, $3)";
const END_DAY: &str = "UPDATE days SET ended_at = $2 WHERE business_date = date 'epoch' + $1::int";
const NAME_DAY: &str = "SELECT to_char(day, 'YYYYMMDD'), to_char(day + 1, 'YYYYMMDD') \
                        FROM (SELECT date 'epoch' + $1::int) AS it (day)";

/// Where the finished payments of one write go.
pub struct Slice {
    pub number: u32,
    /// Whether this write has made partitions, which no other connection sees yet.
    pub is_new: bool,
}

/// Records the days of these blocks, and makes room for so many rows. A slice with `most_rows` takes no more.
pub async fn write(
    connection: &Client,
    (blocks, ends): (&[Block], &[(Date, Time)]),
    rows: usize,
    most_rows: u64,
) -> Result<Slice> {
    let mut spans = BTreeMap::new();
    for block in blocks {
        spans.entry(block.date).or_insert([block.first; 2])[1] = block.last;
    }
    let latest = connection.query_one("SELECT slice, slice_rows FROM progress", &[]).await?;
    let (number, had): (i32, i64) = (latest.try_get(0)?, latest.try_get(1)?);
    let is_full = had as u64 >= most_rows;
    let (number, mut is_new) = (number + i32::from(is_full), is_full);
    for (date, positions) in spans {
        let (day, [first, last]) = (days(date), positions.map(|position| position.0 as i64));
        let begins = connection.execute(EXTEND_DAY, &[&day, &last]).await? == 0;
        if begins || is_full {
            let names = connection.query_one(NAME_DAY, &[&day]).await?;
            let (date, next): (&str, &str) = (names.try_get(0)?, names.try_get(1)?);
            let bounds = format!("('{date}', {number}) TO ('{date}', {})", number + 1);
            add_partition(connection, "finished", &format!("{date}_{number}"), &bounds).await?;
            if begins {
                connection.execute(BEGIN_DAY, &[&day, &first, &last]).await?;
                add_partition(connection, "details", date, &format!("('{date}') TO ('{next}')")).await?;
            }
            is_new = true;
        }
    }
    for (date, cutoff) in ends {
        connection.execute(END_DAY, &[&days(*date), &moment(*cutoff)]).await?;
    }
    let has = rows as i64 + if is_new { 0 } else { had };
    connection.execute("UPDATE progress SET slice = $1, slice_rows = $2", &[&number, &has]).await?;
    Ok(Slice { number: number as u32, is_new })
}

/// It is attached once it is made, since that waits for no report.
async fn add_partition(connection: &Client, table: &str, name: &str, bounds: &str) -> Result<()> {
    let make = format!(
        "CREATE TABLE {table}_{name} (LIKE {table}); \
         ALTER TABLE {table} ATTACH PARTITION {table}_{name} FOR VALUES FROM {bounds}"
    );
    Ok(connection.batch_execute(&make).await?)
}
