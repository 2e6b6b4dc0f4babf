//! Logging in, making the schema, and taking the turn to write.
//!
//! Every write is one transaction, which holds an advisory lock, and goes on only if `progress` is where its writer expects. It moves
//! `progress` together with its rows, or after them: see `lanes`. So no kill, second follower or restored backup can lose or double a
//! row, whatever the timers do.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deadpool::managed::{self, PoolError};
use epochal_gateway::shared::Hosts;
use epochal_protocol::{Hash, NetworkId, Position, Time};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::copy::Stored;

/// The layout of the tables.
const FORMAT: i32 = 1;
const LEAST_SERVER_VERSION: i32 = 150_000;
/// The first half of the keys of the advisory locks.
const LOCK: i32 = i32::from_be_bytes(*b"EpoF");
/// For the writer and the page together.
const CONNECTIONS: usize = 16;
const LOGIN_RETRY: Duration = Duration::from_secs(1);
/// These undo those of a gateway's login that do not suit reports, and fix how values are printed.
const SETTINGS: &str =
    "SET search_path = epochal; RESET enable_seqscan; SET TimeZone = 'UTC'; SET DateStyle = ISO";
/// At a stricter level, the writer would see the tables as they were before it got the lock.
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL lock_timeout = '10s'; \
                     SET LOCAL statement_timeout = 0";
/// No timeout of the server's ends a session whose client has frozen in the middle of a `COPY`. So the follower that waits does.
const EVICT: &str = "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) \
                     WHERE locktype = 'advisory' AND classid = $1::int::oid AND granted AND datname = current_database() \
                     AND wait_event = 'ClientRead' AND state_change < now() - interval '9s'";

pub type Connection = managed::Object<Hosts>;
/// One that has left the pool for good.
pub type Own = <Hosts as managed::Manager>::Type;

/// How far the tables have come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    pub position: Position,
    /// That of the entry at that position, unless it lies in a gap.
    pub hash: Option<Hash>,
    pub as_of: Option<Time>,
}

#[derive(Clone)]
pub struct Database {
    pool: managed::Pool<Hosts>,
    network: NetworkId,
    opens_details: bool,
}

impl Database {
    /// Waits for a server that is down, and makes the schema if there is none. It fails if the database cannot serve this follower.
    pub async fn open(url: &str, network: NetworkId, opens_details: bool, first: Position) -> Result<Self> {
        let pool = managed::Pool::builder(Hosts::new(url)?).max_size(CONNECTIONS).build()?;
        loop {
            match pool.get().await {
                Ok(_) => break,
                Err(PoolError::Backend(error)) if error.may_pass() => {
                    tracing::warn!("waiting for PostgreSQL: {:#}", anyhow::Error::new(error));
                }
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(LOGIN_RETRY).await;
        }
        let database = Self { pool, network, opens_details };
        let connection = Connection::take(database.connect().await?);
        make_schema(&connection, network, first).await?;
        database.progress(&connection).await?;
        Ok(database)
    }

    pub async fn connect(&self) -> Result<Connection> {
        let connection = self.pool.get().await.context("cannot reach PostgreSQL")?;
        connection.batch_execute(SETTINGS).await?;
        Ok(connection)
    }

    /// It fails if these tables are not this follower's to write.
    pub async fn progress(&self, connection: &Client) -> Result<Progress> {
        let row = connection.query_one("SELECT * FROM progress", &[]).await?;
        let (format, network): (i32, &str) = (row.try_get("format")?, row.try_get("network")?);
        ensure!(format == FORMAT, "the tables have format {format}, which a later release wrote");
        ensure!(
            network == self.network.to_string(),
            "the tables are those of the network {network}; use another database"
        );
        ensure!(
            self.opens_details || !row.try_get("opens_details")?,
            "another follower opens the details for these tables, and this one would leave some out; give it the same \
             `decryption_keys`"
        );
        let hash = row.try_get::<_, Option<&[u8]>>("entry_hash")?.map(|bytes| bytes.try_into().map(Hash));
        Ok(Progress {
            position: Position(row.try_get::<_, i64>("position")? as u64),
            hash: hash.transpose()?,
            as_of: row.try_get::<_, Option<Stored<Time>>>("as_of")?.map(|it| it.0),
        })
    }

    pub fn opens_details(&self) -> bool {
        self.opens_details
    }
}

/// What a transaction waits for, and then keeps out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Turn {
    /// Other writers.
    Writer,
    /// Other writers, and all lanes.
    Alone,
    /// A writer that is alone.
    Lane,
}

pub async fn begin(connection: &Client, turn: Turn) -> Result<()> {
    let (writers, lanes) = (format!("({LOCK}, 0)"), format!("({LOCK}, 1)"));
    let locks = match turn {
        Turn::Writer => format!("SELECT pg_advisory_xact_lock{writers}"),
        Turn::Alone => format!("SELECT pg_advisory_xact_lock{writers}; SELECT pg_advisory_xact_lock{lanes}"),
        Turn::Lane => format!("SELECT pg_advisory_xact_lock_shared{lanes}"),
    };
    loop {
        match connection.batch_execute(&format!("{BEGIN}; {locks}")).await {
            Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                connection.batch_execute("ROLLBACK").await?;
                if connection.execute(EVICT, &[&LOCK]).await? > 0 {
                    tracing::warn!(
                        "ended the session of a follower that had stopped in the middle of a write"
                    );
                }
            }
            begun => return Ok(begun?),
        }
    }
}

async fn make_schema(connection: &Client, network: NetworkId, first: Position) -> Result<()> {
    let about = "SELECT current_setting('server_version_num')::int, current_setting('server_encoding'), \
                 EXISTS (SELECT FROM pg_tables WHERE schemaname = 'epochal' AND tablename = 'progress'), \
                 EXISTS (SELECT FROM pg_namespace WHERE nspname = 'epochal')";
    if connection.query_one(about, &[]).await?.try_get(2)? {
        return Ok(());
    }
    begin(connection, Turn::Writer).await?;
    let row = connection.query_one(about, &[]).await?;
    ensure!(row.try_get::<_, i32>(0)? >= LEAST_SERVER_VERSION, "the follower needs PostgreSQL 15 or later");
    // Another encoding would refuse the first name that it cannot spell, and every row after it.
    let encoding: &str = row.try_get(1)?;
    ensure!(["UTF8", "SQL_ASCII"].contains(&encoding), "the database is in {encoding}; make one in UTF8");
    if !row.try_get(2)? {
        // A login that was given the schema may have no right to make one.
        if !row.try_get(3)? {
            connection.batch_execute("CREATE SCHEMA epochal").await?;
        }
        connection.batch_execute(include_str!("schema.sql")).await?;
        let (network, before) = (network.to_string(), first.0 as i64 - 1);
        connection.execute("INSERT INTO progress VALUES ($1, $2, $3)", &[&FORMAT, &network, &before]).await?;
        connection
            .execute("INSERT INTO gaps SELECT 1, $1::bigint, 'start_at' WHERE $1 > 0", &[&before])
            .await?;
    }
    Ok(connection.batch_execute("COMMIT").await?)
}
