//! Writes what the reader has made ready, as many pages at a time as have come during the write before.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochal_protocol::{Date, Hash, Position, Time};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tokio_postgres::Client;

use crate::batch::Batch;
use crate::copy::{self, moment};
use crate::database::{Database, Turn, begin};
use crate::facts::Scheme;
use crate::lanes::{self, Appended, Lanes};
use crate::reader::{Block, News, Page};
use crate::totals::{add_answer_times, add_totals};
use crate::{balances, days};

/// A transaction takes no more pages once its rows fill this much memory, which is about 150,000 payments.
const BATCH_BYTES: usize = 40 << 20;
/// The least time from one transaction to the next, since each rewrites the totals that it touches.
const COMMIT_GAP: Duration = Duration::from_millis(200);
/// A server that has hung never closes its connections.
const WRITE_TIMEOUT: Duration = Duration::from_secs(300);

const MOVE_ON: &str = "UPDATE progress SET position = $1, entry_hash = $2, as_of = greatest(as_of, $3), \
                       business_date = coalesce(date 'epoch' + $4::int, business_date), opens_details = $5";
/// What was open before a gap may have ended in it.
const DOUBT_WAITING: &str = "UPDATE waiting SET status = 'unknown', lapses_at = NULL";

pub struct Writer<'a> {
    pub database: &'a Database,
    pub connection: &'a Client,
    pub client: &'a epochal_client::Client,
    pub partition_rows: u64,
    /// The last position that the tables have, as far as this writer knows.
    pub position: Position,
    pub hash: Option<Hash>,
    /// The one whose directory it last wrote.
    pub scheme: Option<Arc<Scheme>>,
    /// It has none until it has moved the tables once, and so has deleted what those of others left.
    pub lanes: Option<Lanes>,
}

#[derive(PartialEq, Eq)]
pub enum Stop {
    /// The tables are not where the writer left them.
    Overtaken,
    ReaderEnded,
}

/// What one transaction writes, in this order.
#[derive(Default)]
struct Work {
    pages: Vec<Page>,
    gap: Option<RangeInclusive<Position>>,
    quiet_until: Option<Time>,
}

impl Work {
    async fn gather(ready: &mut mpsc::UnboundedReceiver<News<Page>>) -> Option<Self> {
        let (mut work, mut bytes, mut next) = (Self::default(), 0, Some(ready.recv().await?));
        while let Some(news) = next {
            match news {
                News::Page(page) => {
                    bytes += page.room.num_permits();
                    work.pages.push(page);
                }
                News::Gap(gap) => work.gap = Some(gap),
                News::Quiet(time) => work.quiet_until = Some(time),
            }
            next = if bytes < BATCH_BYTES && work.gap.is_none() { ready.try_recv().ok() } else { None };
        }
        Some(work)
    }
}

impl Writer<'_> {
    /// It calls `wrote` after each commit.
    pub async fn run(
        mut self,
        mut ready: mpsc::UnboundedReceiver<News<Page>>,
        wrote: impl Fn(),
    ) -> Result<Stop> {
        while let Some(work) = Work::gather(&mut ready).await {
            let began = Instant::now();
            let written = tokio::time::timeout(WRITE_TIMEOUT, self.write(work)).await;
            if !written.context("PostgreSQL does not answer")?.context("cannot write to PostgreSQL")? {
                return Ok(Stop::Overtaken);
            }
            wrote();
            sleep_until(began + COMMIT_GAP).await;
        }
        Ok(Stop::ReaderEnded)
    }

    /// Returns whether the tables were where it had left them. If not, it has written nothing.
    async fn write(&mut self, Work { pages, gap, quiet_until }: Work) -> Result<bool> {
        let (connection, is_first) =
            (self.connection, self.lanes.is_none() && (!pages.is_empty() || gap.is_some()));
        begin(connection, if is_first { Turn::Alone } else { Turn::Writer }).await?;
        if self.database.progress(connection).await?.position != self.position {
            connection.batch_execute("ROLLBACK").await?;
            return Ok(false);
        }
        if is_first {
            lanes::delete_after(connection, self.position).await?;
        }
        let last = self.write_pages(pages).await?;
        self.move_on(last.map(|it| it.time).max(quiet_until), last.map(|it| it.date)).await?;
        if let Some(gap) = gap {
            tracing::warn!("passing the positions {} to {}, which are waived", gap.start(), gap.end());
            let [first, last] = [gap.start(), gap.end()].map(|position| position.0 as i64);
            connection.execute("INSERT INTO gaps VALUES ($1, $2, 'waived')", &[&first, &last]).await?;
            connection.batch_execute(&format!("{DOUBT_WAITING}; {}", balances::LOSE_TRACK)).await?;
            (self.position, self.hash) = (*gap.end(), None);
            self.move_on(None, None).await?;
        }
        connection.batch_execute("COMMIT").await?;
        if is_first {
            self.lanes = Some(Lanes::default());
        }
        Ok(true)
    }

    async fn move_on(&self, as_of: Option<Time>, date: Option<Date>) -> Result<()> {
        let (position, hash) = (self.position.0 as i64, self.hash.as_ref().map(|it| &it.0[..]));
        let (as_of, day, opens_details) =
            (as_of.map(moment), date.map(copy::days), self.database.opens_details());
        self.connection.execute(MOVE_ON, &[&position, &hash, &as_of, &day, &opens_details]).await?;
        Ok(())
    }

    /// Returns their last block, if there are any.
    async fn write_pages(&mut self, pages: Vec<Page>) -> Result<Option<Block>> {
        let Some(Page { scheme, last_hash, .. }) = pages.last() else { return Ok(None) };
        let (connection, scheme, hash) = (self.connection, scheme.clone(), *last_hash);
        let (mut batch, mut blocks, mut details, mut day_ends) =
            (Batch::default(), Vec::new(), Vec::new(), Vec::new());
        batch.finished.reserve(pages.iter().map(|page| page.steps.len()).sum());
        for page in pages {
            page.steps.into_iter().for_each(|step| batch.add(step));
            blocks.extend(page.blocks);
            details.extend(page.details);
            day_ends.extend(page.day_ends);
        }
        let (first, last) = (blocks[0], blocks[blocks.len() - 1]);
        assert_eq!(first.first, self.position.next(), "the reader leaves nothing out");

        batch.write_waiting(connection, &blocks).await?;
        let slice =
            days::write(connection, (&blocks, &day_ends), batch.finished.len(), self.partition_rows).await?;
        let all = Appended { finished: &batch.finished, details: &details, slice: slice.number };
        let write_own = async |parts: &[Appended<'_>]| {
            for part in parts {
                part.copy(connection).await?;
            }
            add_totals(connection, all.finished).await?;
            add_answer_times(connection, all.finished).await?;
            balances::add_changes(connection, self.client, (&scheme, first), all.finished).await
        };
        if let Some(lanes) = self.lanes.as_mut().filter(|_| !slice.is_new) {
            // A queued payment that lapses keeps its old position. Those come last.
            let new = all.finished.iter().take_while(|it| it.id.position >= first.first).count();
            let (finished, lapsed) = all.finished.split_at(new);
            let (own, others) =
                lanes.share((self.database, connection), Appended { finished, ..all }).await?;
            let own = [own, Appended { finished: lapsed, details: &[], ..all }];
            tokio::try_join!(others, write_own(&own))?;
        } else {
            write_own(&[all]).await?;
        }
        if self.scheme.as_ref().is_none_or(|written| !Arc::ptr_eq(written, &scheme)) {
            balances::write_directory(connection, &scheme).await?;
        }
        (self.position, self.hash, self.scheme) = (last.last, Some(hash), Some(scheme));
        Ok(Some(last))
    }
}
