//! More connections, which copy the rows of a large write side by side, since PostgreSQL gives each connection one core.
//!
//! Each lane commits before the writer's own transaction does. Its rows lie after the position in `progress` until then, and the
//! views leave such rows out. If that transaction fails they stay behind, so a writer's first write deletes them. No lane of a failed
//! write can add more afterwards: a lane holds a lock that the deleting waits for, and goes on only if its write is still open.

use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, ensure};
use epochal_protocol::Position;
use futures_util::future::try_join_all;
use tokio_postgres::Client;

use crate::copy::copy;
use crate::database::{Connection, Database, Own, Turn, begin};
use crate::details::Details;
use crate::payment::Payment;

const LANES: usize = 3;
/// Fewer rows than this take one connection under a tenth of a second.
const LEAST_ROWS: usize = 4096;

/// The rows that only ever grow in number.
#[derive(Clone, Copy)]
pub struct Appended<'a> {
    pub finished: &'a [Payment],
    pub details: &'a [Details],
    pub slice: u32,
}

impl<'a> Appended<'a> {
    pub async fn copy(self, connection: &Client) -> Result<()> {
        copy(connection, ("finished", Payment::COLUMNS + 1), self.finished, |payment, rows| {
            payment.write(rows);
            rows.put(self.slice);
        })
        .await?;
        copy(connection, ("details", Details::COLUMNS), self.details, Details::write).await
    }

    /// Takes the first of so many equal parts away.
    fn take(&mut self, parts: usize) -> Self {
        fn take<'a, T>(rows: &mut &'a [T], parts: usize) -> &'a [T] {
            rows.split_off(..rows.len() / parts).expect("a part is no longer than the whole")
        }
        Self { finished: take(&mut self.finished, parts), details: take(&mut self.details, parts), ..*self }
    }
}

/// They are opened for the first write that needs them.
#[derive(Default)]
pub struct Lanes(Option<Vec<Own>>);

impl Lanes {
    /// Returns the rows that are left for the writer's own transaction, and the work that must succeed before it commits. Every row
    /// must lie after the position in `progress`, and in a partition that has been committed.
    pub async fn share<'a>(
        &'a mut self,
        (database, writer): (&Database, &Client),
        mut rows: Appended<'a>,
    ) -> Result<(Appended<'a>, impl Future<Output = Result<Vec<()>>> + use<'a>)> {
        let (mut work, key) = (Vec::new(), RandomState::new().hash_one(()) as i64);
        if rows.finished.len() + rows.details.len() >= LEAST_ROWS {
            if self.0.is_none() {
                self.0 = Some(open(database).await);
            }
            writer.batch_execute(&format!("SELECT pg_advisory_xact_lock({key})")).await?;
            let lanes = self.0.as_deref().unwrap_or_default();
            for (nth, lane) in lanes.iter().enumerate() {
                work.push(copy_in_lane(lane, key, rows.take(1 + lanes.len() - nth)));
            }
        }
        Ok((rows, try_join_all(work)))
    }
}

/// As many as the server allows.
async fn open(database: &Database) -> Vec<Own> {
    let mut lanes = Vec::new();
    for _ in 0..LANES {
        match database.connect().await {
            Ok(connection) => lanes.push(Connection::take(connection)),
            Err(error) => tracing::warn!("writing with one connection fewer, and so more slowly: {error:#}"),
        }
    }
    lanes
}

/// The writer holds the lock with this key, which also shows that both have reached the same server.
async fn copy_in_lane(lane: &Client, key: i64, rows: Appended<'_>) -> Result<()> {
    begin(lane, Turn::Lane).await?;
    let is_free = lane.query_one("SELECT pg_try_advisory_xact_lock_shared($1)", &[&key]).await?;
    ensure!(!is_free.try_get::<_, bool>(0)?, "the write has lost its turn");
    rows.copy(lane).await?;
    // The writer's commit comes later in the server's log, and so makes this one last too.
    Ok(lane.batch_execute("SET LOCAL synchronous_commit = off; COMMIT").await?)
}

/// Deletes what the lanes of failed writes have left. The transaction has [`Turn::Alone`], and must use no lanes itself.
pub async fn delete_after(writer: &Client, reached: Position) -> Result<()> {
    let delete = |table| format!("DELETE FROM {table} WHERE position > {}", reached.0);
    let (finished, details) = (delete("finished"), delete("details"));
    // A server with no statistics yet would read every row.
    let by_index =
        format!("SET LOCAL enable_seqscan = off; {finished}; {details}; SET LOCAL enable_seqscan = on");
    Ok(writer.batch_execute(&by_index).await?)
}
