//! Reads the verified log from a position on, and makes it ready to be written.
//!
//! One task fetches while another works out the rows of the page before. Neither passes an entry unless the ledger proves that the
//! governors have waived it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Client, Code, DecryptionKey, Error, VerifiedBalance};
use epochal_protocol::{ClientId, Content, Date, Entry, Hash, Position, Time, state_tree};
use rayon::prelude::*;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;

use crate::details::Details;
use crate::facts::{Facts, Scheme, TIMEOUT};
use crate::steps::{Step, add_steps};

/// How long a reader that has caught up waits before it asks again.
const POLL_GAP: Duration = Duration::from_millis(250);
/// An endpoint whose latest block is older than this may be keeping later ones back.
const STALE: Duration = Duration::from_secs(5);
/// The memory that rows may take while they wait for the database.
const BACKLOG_BYTES: usize = 128 << 20;

/// The next thing that is known of the log.
pub enum News<P> {
    Page(P),
    /// No endpoint gives the next of these entries, and all are waived.
    Gap(RangeInclusive<Position>),
    /// Nothing more had been committed by this time.
    Quiet(Time),
}

/// The entries of one page that share a time.
#[derive(Clone, Copy)]
pub struct Block {
    pub first: Position,
    pub last: Position,
    pub time: Time,
    pub date: Date,
}

/// What one page of the log adds to the tables.
pub struct Page {
    /// It has at least one.
    pub blocks: Vec<Block>,
    pub last_hash: Hash,
    pub steps: Vec<Step>,
    pub details: Vec<Details>,
    /// The business days that end in it, and their cut-offs.
    pub day_ends: Vec<(Date, Time)>,
    pub scheme: Arc<Scheme>,
    /// Its share of the backlog's memory.
    pub room: OwnedSemaphorePermit,
}

/// Sends all that follows the entry at `last`, whose hash is given if it is known. It ends only when it fails.
pub async fn fetch(
    client: Client,
    (mut last, hash): (Position, Option<Hash>),
    out: mpsc::Sender<News<Vec<Entry>>>,
) -> Result<()> {
    let mut hash = hash;
    loop {
        let head = head(&client).await?;
        ensure!(
            head.position >= last,
            "the network's log ends at position {}, and the database has reached {last}",
            head.position
        );
        // A recovery from a disaster can put other entries where the last ones were.
        if let Some(written) = hash.take()
            && let News::Page(entries) = read(&client, last, 1).await?
        {
            ensure!(
                entries[0].hash() == written,
                "the entry at position {last} is not the one that the database has, so the log has gone back; \
                 give the follower an empty database"
            );
        }
        while last < head.position {
            let news = read(&client, last.next(), 0).await?;
            last = match &news {
                News::Page(entries) => Position(last.0 + entries.len() as u64),
                News::Gap(gap) => *gap.end(),
                News::Quiet(_) => last,
            };
            out.send(news).await.ok().context("the writer has stopped")?;
        }
        if last == head.position {
            out.send(News::Quiet(head.time)).await.ok().context("the writer has stopped")?;
        }
        tokio::time::sleep(POLL_GAP).await;
    }
}

async fn head(client: &Client) -> Result<VerifiedBalance> {
    let read = || client.balance(state_tree::supply_account(0), TIMEOUT);
    let head = read().await.context("no node answers")?;
    if epochal_client::now() - head.time < STALE {
        return Ok(head);
    }
    Box::pin(client.feed(ClientId(0), Position(0)).ask_all()).await;
    read().await.context("no node answers")
}

async fn read(client: &Client, from: Position, limit: u32) -> Result<News<Vec<Entry>>> {
    match client.log(from, limit, TIMEOUT / 2).await {
        Ok(entries) => Ok(News::Page(entries)),
        Err(
            Error::Unknown { code: Some(Code::HistoryMissing), .. }
            | Error::Declined { code: Code::HistoryMissing, .. },
        ) => match client.waived(TIMEOUT).await?.into_iter().find(|range| range.contains(&from)) {
            Some(waived) => Ok(News::Gap(from..=Position(waived.end.0 - 1))),
            None => bail!(
                "no endpoint has the entry at position {from}; add one that keeps the history to the profile, or give \
                     an empty database a later `start_at`"
            ),
        },
        Err(error) => Err(error).with_context(|| format!("cannot read the log from position {from}")),
    }
}

/// Turns each page of entries into its rows.
pub async fn prepare(
    (client, keys): (Client, Arc<[DecryptionKey]>),
    facts: &mut Facts,
    mut fetched: mpsc::Receiver<News<Vec<Entry>>>,
    out: mpsc::UnboundedSender<News<Page>>,
) -> Result<()> {
    let (backlog, network) = (Arc::new(Semaphore::new(BACKLOG_BYTES)), client.network().id());
    // Another follower may have written the entries since this one last read any.
    facts.forget_scheme();
    while let Some(news) = fetched.recv().await {
        let news = match news {
            News::Page(entries) => {
                let (scheme, mut steps) =
                    (facts.scheme_for(&entries).await?, Vec::with_capacity(entries.len()));
                let mut blocks = Vec::new();
                for block in entries.chunk_by(|a, b| a.time == b.time) {
                    let (&Entry { position: first, time, .. }, last) =
                        (&block[0], block[block.len() - 1].position);
                    let date = scheme.date_of(time);
                    blocks.push(Block { first, last, time, date });
                    block.iter().for_each(|entry| add_steps(entry, date, &mut steps));
                }
                facts.complete(&entries, &mut steps, &scheme).await?;
                let day_ends = Vec::from_iter(entries.iter().filter_map(|entry| match entry.content {
                    Content::DayEnd { cutoff } => Some((scheme.date_of(Time(cutoff.0 - 1)), cutoff)),
                    _ => None,
                }));
                let (last_hash, keys, days) =
                    (entries[entries.len() - 1].hash(), keys.clone(), scheme.clone());
                let open = move || {
                    let open = |entry: &Entry| Details::open(entry, days.date_of(entry.time), network, &keys);
                    if keys.is_empty() { Vec::new() } else { entries.par_iter().filter_map(open).collect() }
                };
                let details = spawn_blocking(open).await?;
                let bytes =
                    size_of::<Step>() * steps.capacity() + details.iter().map(Details::bytes).sum::<usize>();
                let room = backlog.clone().acquire_many_owned(bytes.min(BACKLOG_BYTES) as u32).await?;
                News::Page(Page { blocks, last_hash, steps, details, day_ends, scheme, room })
            }
            News::Gap(gap) => {
                facts.forget_scheme();
                News::Gap(gap)
            }
            News::Quiet(time) => News::Quiet(time),
        };
        out.send(news).ok().context("the writer has stopped")?;
    }
    Ok(())
}
