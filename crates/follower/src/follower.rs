//! The reader, the writer and the page, and what follows when one of them fails.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochal_client::{Client, DecryptionKey};
use epochal_gateway::shared::Site;
use epochal_protocol::Position;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::config::Config;
use crate::database::{Connection, Database, Progress};
use crate::facts::{Facts, TIMEOUT};
use crate::page::{self, Viewers};
use crate::reader;
use crate::writer::{Stop, Writer};

const RETRY_GAP: Duration = Duration::from_secs(1);
/// A follower that stands by takes over once the tables have not moved for this long. Only speed rests on it.
const TAKEOVER: Duration = Duration::from_secs(3);
/// The pages that are fetched ahead.
const READ_AHEAD: usize = 4;
/// Their index of UETRs takes about 600 MB.
const PARTITION_ROWS: u64 = 16_000_000;

/// A follower with its database open and its port bound.
pub struct Follower {
    copier: Copier,
    page: Option<(Site, Arc<Viewers>)>,
}

struct Copier {
    client: Client,
    keys: Arc<[DecryptionKey]>,
    database: Database,
    partition_rows: u64,
    facts: Arc<Mutex<Facts>>,
    /// Why the tables do not move, if this follower knows.
    trouble: watch::Sender<Option<String>>,
}

impl Follower {
    /// Does all that a wrong configuration can make fail. It waits for a database that is down.
    pub async fn open(config: Config, client: Client, keys: Vec<DecryptionKey>) -> Result<Self> {
        let tls = config.tls.map(|tls| (tls.certificate, tls.key));
        let listen =
            |address| anyhow::Ok((Site::open(address, tls)?, Viewers::read(&config.viewers)?.into()));
        let page = config.listen.map(listen).transpose()?;
        let (network, first) = (client.network().id(), config.start_at.unwrap_or(Position(1)));
        let database = Database::open(&config.database, network, !keys.is_empty(), first).await;
        let copier = Copier {
            facts: Arc::new(Mutex::new(Facts::new(client.clone()))),
            client,
            keys: keys.into(),
            partition_rows: config.partition_rows.unwrap_or(PARTITION_ROWS),
            database: database.context("cannot use the database")?,
            trouble: watch::Sender::new(None),
        };
        Ok(Self { copier, page })
    }

    /// Where its page is, if it serves one.
    pub fn url(&self) -> Option<&str> {
        self.page.as_ref().map(|(site, _)| &*site.url)
    }

    /// Follows until `stop` returns. A write that is under way is then undone, and made again by the next follower.
    pub async fn run(self, stop: impl Future<Output = ()>) {
        let Self { copier, page } = self;
        let mut tasks = JoinSet::new();
        if let Some((site, viewers)) = page {
            let routes = page::routes(copier.database.clone(), viewers.clone(), copier.trouble.subscribe());
            tasks.spawn(site.serve(routes, move |headers| viewers.of_request(headers).is_ok()));
        }
        tokio::select! {
            () = stop => {}
            _ = async { tokio::join!(copier.run(), copier.check_keys()) } => {}
        }
    }
}

impl Copier {
    async fn run(&self) {
        loop {
            if let Err(error) = self.connect_and_copy().await {
                let trouble = Some(format!("{error:#}"));
                if self.trouble.send_replace(trouble.clone()) != trouble {
                    tracing::warn!("the tables are not being written: {error:#}");
                }
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn check_keys(&self) {
        if !self.keys.is_empty()
            && let Ok(directory) = self.client.directory(TIMEOUT).await
            && directory
                .overseer
                .is_none_or(|it| self.keys.iter().all(|key| key.public() != it.encryption_key))
        {
            tracing::warn!(
                "none of the `decryption_keys` is the overseer's present key, so new details may not open"
            );
        }
    }

    fn is_well(&self) {
        if self.trouble.send_replace(None).is_some() {
            tracing::info!("the tables are being written again");
        }
    }

    /// It ends only when it fails. Its connection is then closed, which undoes any transaction.
    async fn connect_and_copy(&self) -> Result<()> {
        let connection =
            timeout(TIMEOUT, self.database.connect()).await.context("PostgreSQL does not answer")??;
        let connection = Connection::take(connection);
        let progress = async || {
            timeout(TIMEOUT, self.database.progress(&connection))
                .await
                .context("PostgreSQL does not answer")?
        };
        let mut reached = progress().await?;
        loop {
            self.copy_from(&connection, reached).await?;
            tracing::info!("another follower writes the tables, so this one stands by");
            self.is_well();
            reached = progress().await?;
            loop {
                sleep(TAKEOVER).await;
                if std::mem::replace(&mut reached, progress().await?) == reached {
                    break;
                }
            }
            tracing::info!("taking over after position {}", reached.position);
        }
    }

    /// Copies the log until someone else has moved the tables.
    async fn copy_from(
        &self,
        connection: &tokio_postgres::Client,
        Progress { position, hash, .. }: Progress,
    ) -> Result<()> {
        let ((fetched, to_prepare), (prepared, to_write)) =
            (mpsc::channel(READ_AHEAD), mpsc::unbounded_channel());
        let (source, mut facts) =
            ((self.client.clone(), self.keys.clone()), self.facts.clone().lock_owned().await);
        // Each stage ends once the one before it has, so all that was read before a failure is still written.
        let (mut fetching, mut preparing) = (JoinSet::new(), JoinSet::new());
        fetching.spawn(reader::fetch(self.client.clone(), (position, hash), fetched));
        preparing.spawn(async move { reader::prepare(source, &mut facts, to_prepare, prepared).await });
        let writer = Writer {
            database: &self.database,
            connection,
            client: &self.client,
            partition_rows: self.partition_rows,
            position,
            hash,
            scheme: None,
            lanes: None,
        };
        if writer.run(to_write, || self.is_well()).await? == Stop::ReaderEnded {
            for mut stage in [preparing, fetching] {
                stage.join_next().await.expect("it has one task")??;
            }
        }
        Ok(())
    }
}
