//! The store in one table of PostgreSQL, which any number of gateways share. Its locks are advisory ones.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join;
use tokio_postgres::SimpleQueryMessage;

use crate::config::Database;
use crate::store::grouping::{Found, Group, Grouping, Rows, Scan};
use crate::store::keys::{Direction, Key, Lock, Table, Value, Writes};
use crate::store::postgres_pool::{Lease, Pool};
use crate::timer::within;

/// For one step. It is longer than a frozen gateway can hold a lock.
pub const TIMEOUT: Duration = Duration::from_secs(15);
/// How many connections may wait for the writes of a gateway that is frozen.
const WAITING_CONNECTIONS: usize = 3;
/// The first half of each advisory lock's key.
const LOCK_CLASS: i32 = i32::from_be_bytes(*b"Epoc");
/// The same for the journal, each of whose writes has a lock of its own.
const JOURNAL_CLASS: i32 = i32::from_be_bytes(*b"EpoJ");

/// At a stricter level, reads would see the table as it was before the lock was granted. The server ends the session of a gateway that
/// is frozen, which frees its lock and undoes its writes. A session that waits for a lock does not notice that its gateway has given up, so
/// it gives up too.
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '5s'; \
                     SET LOCAL lock_timeout = '12s'";
const CREATE: &str = "CREATE TABLE epochal_gateway (key bytea PRIMARY KEY, value bytea NOT NULL)";
/// Each store in the database: its schema, its label, whether it is the one that this login sees, and whether the login owns it.
const TABLES: &str = "SELECT relnamespace::regnamespace::text, obj_description(oid, 'pg_class'), \
                      pg_table_is_visible(oid), pg_has_role(relowner, 'USAGE') \
                      FROM pg_class WHERE relname = 'epochal_gateway' AND relkind IN ('r', 'p')";
const DATABASE: &str = "(SELECT oid FROM pg_database WHERE datname = current_database())";
const GET: &str = "SELECT (SELECT value FROM epochal_gateway WHERE key = wanted) \
                   FROM unnest($1::bytea[]) WITH ORDINALITY AS keys (wanted, nth) ORDER BY nth";
const SCAN: &str = "(SELECT key, value FROM epochal_gateway WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3) \
                    UNION ALL SELECT key, value FROM epochal_gateway WHERE key = ANY($4) ORDER BY key";
const SCAN_BACK: &str = "(SELECT key, value FROM epochal_gateway WHERE key >= $1 AND key < $2 ORDER BY key DESC LIMIT $3) \
                         UNION ALL SELECT key, value FROM epochal_gateway WHERE key = ANY($4) ORDER BY key DESC";
/// Many ranges and single keys. The rows of those have the number 0.
const GROUP: &str = "SELECT nth, key, value FROM unnest($1::bytea[], $2::bytea[], $3::bigint[]) \
                     WITH ORDINALITY AS ranges (low, high, most, nth), \
                     LATERAL (SELECT * FROM epochal_gateway WHERE key >= low AND key < high ORDER BY key LIMIT most) AS found \
                     UNION ALL SELECT 0, key, value FROM unnest($4::bytea[]) AS keys (wanted), \
                     LATERAL (SELECT * FROM epochal_gateway WHERE key = wanted LIMIT 1) AS found";
/// A read of more keys than this has a statement of its own, so as not to hold up the small ones.
const MAX_GROUPED_KEYS: usize = 64;
const WRITE: &str = "WITH deleted AS (DELETE FROM epochal_gateway WHERE key = ANY($1)) \
                     INSERT INTO epochal_gateway SELECT * FROM unnest($2::bytea[], $3::bytea[]) \
                     ON CONFLICT (key) DO UPDATE SET value = excluded.value";

#[derive(Clone)]
pub struct Postgres {
    pub pool: Pool,
    /// Whose store it is. The table bears this as its comment, which every login can read.
    label: Arc<str>,
    waiting: Arc<tokio::sync::Semaphore>,
    grouping: Grouping,
}

/// A connection of the pool, with the store's statements.
pub struct Connection(Lease);

impl Postgres {
    /// Waits until one of the URL's hosts takes a login. It fails if one refuses it.
    pub async fn reach(url: &str, database: &Database, label: String) -> Result<Self> {
        Ok(Self {
            pool: Pool::reach(url, database).await?,
            label: label.into(),
            waiting: Arc::new(tokio::sync::Semaphore::new(WAITING_CONNECTIONS)),
            grouping: Grouping::default(),
        })
    }

    /// Fails behind a pooler that gives a server's session to several clients in turn. Prepared statements do not work there.
    pub async fn demand_sessions(&self) -> Result<()> {
        let (first, second) = (self.connect().await?, self.connect().await?);
        let sessions = [first.session().await?, second.session().await?, first.session().await?];
        ensure!(
            sessions[0] == sessions[2] && sessions[0] != sessions[1],
            "a pooler shares the server's sessions among its clients; connect directly, or set `pool_mode = session`"
        );
        [first, second].into_iter().for_each(Connection::release);
        Ok(())
    }

    /// Makes the table, unless this login sees one. It fails if another schema has, or may have, this client's store: each site would
    /// then have keys of its own.
    pub async fn make_table(&self) -> Result<()> {
        let transaction = self.begin(Lock::Records).await?;
        let (own, others): (Vec<_>, Vec<_>) =
            transaction.query(TABLES, &[]).await?.into_iter().partition(|table| table.get(2));
        for other in others {
            let (schema, label): (&str, Option<&str>) = (other.get(0), other.get(1));
            let whose = match label {
                Some(label) if label == &*self.label => format!("the store of {label}"),
                None if own.is_empty() => "a store that this release has yet to open".into(),
                _ => continue,
            };
            bail!(
                "the schema {schema} has {whose}, and this login does not see it. The gateways of one client must share one table, so \
                 grant the login its rows, and put that schema first in its `search_path`"
            );
        }
        if own.is_empty() {
            transaction.batch_execute(&format!("{CREATE}; {}", self.labelling())).await?;
        }
        transaction.commit(Writes::new()).await
    }

    /// Labels a table of format 1, once its rows have shown whose it is. Only its owner can.
    pub async fn label_table(&self) -> Result<()> {
        let transaction = self.begin(Lock::Records).await?;
        let tables = transaction.query(TABLES, &[]).await?;
        if tables.iter().any(|it| it.get::<_, Option<&str>>(1).is_none() && it.get(2) && it.get(3)) {
            transaction.batch_execute(&self.labelling()).await?;
        }
        transaction.commit(Writes::new()).await
    }

    fn labelling(&self) -> String {
        format!("COMMENT ON TABLE epochal_gateway IS '{}'", self.label)
    }

    async fn connect(&self) -> Result<Connection> {
        Ok(Connection(self.pool.lease().await?))
    }

    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        if keys.len() <= MAX_GROUPED_KEYS {
            return Ok(self.read_in_group(None, keys).await?.1);
        }
        self.read(|connection| async move { connection.get_many(keys).await }).await
    }

    pub async fn scan(
        &self,
        range: Range<Key>,
        direction: Direction,
        limit: usize,
        others: Vec<Key>,
    ) -> Result<Vec<(Key, Value)>> {
        if matches!(direction, Direction::Up) && Table::has_short_runs(&range.start) {
            let (mut rows, values) = self.read_in_group(Some((range, limit)), others.clone()).await?;
            rows.extend(others.into_iter().zip(values).filter_map(|(key, value)| Some((key, value?))));
            rows.sort();
            return Ok(rows);
        }
        self.read(move |connection| async move { connection.scan(range, direction, limit, others).await })
            .await
    }

    /// Reads it all in a statement of its own.
    pub async fn read_at_once(&self, group: Group) -> Result<Found> {
        self.read(|connection| async move { connection.read_group(group).await }).await
    }

    async fn read_in_group(&self, scan: Option<Scan>, keys: Vec<Key>) -> Result<(Rows, Vec<Option<Value>>)> {
        let store = self.clone();
        let run = move |group| {
            let store = store.clone();
            async move { store.read_at_once(group).await }
        };
        self.grouping.read(scan, keys, run).await
    }

    /// Reads in a task of its own. A caller that stops polling would otherwise keep a connection, or its turn for one, from all others.
    async fn read<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        read: impl FnOnce(Arc<Connection>) -> F + Send + 'static,
    ) -> Result<T> {
        let store = self.clone();
        let work = async move {
            let connection = Arc::new(store.connect().await?);
            // Both go in one round trip.
            let (found, ()) = try_join(read(connection.clone()), connection.demand_primary()).await?;
            Arc::into_inner(connection).expect("the read has ended").release();
            Ok(found)
        };
        let pool = self.pool.clone();
        let attempt = async move {
            let result = within(TIMEOUT, work).await.context("it does not answer").flatten();
            result.inspect_err(|error| pool.on_failure(error))
        };
        tokio::spawn(attempt).await?
    }

    pub async fn begin(&self, lock: Lock) -> Result<Connection> {
        let durability = match lock.is_durable() {
            true => {
                "SELECT set_config('synchronous_commit', 'on', true) \
                     WHERE current_setting('synchronous_commit') IN ('off', 'local')"
            }
            false => "SET LOCAL synchronous_commit = off",
        };
        let (class, id) = match lock {
            Lock::Journal => (JOURNAL_CLASS, (crate::tag::random() >> 33) as i32),
            _ => (LOCK_CLASS, lock as i32),
        };
        // A writer sends its rows only once it has heard that it holds the lock, so none can arrive later without one.
        let connection = self.connect().await?;
        connection
            .batch_execute(&format!("{BEGIN}; {durability}; SELECT pg_advisory_xact_lock({class}, {id})"))
            .await?;
        Ok(connection)
    }

    /// Waits for the lock of each write to the journal that is under way. No later write waits behind it.
    pub async fn await_journal_writes(&self) -> Result<()> {
        let wait = format!(
            "{BEGIN}; SELECT pg_advisory_xact_lock_shared({JOURNAL_CLASS}, objid::bigint::int) FROM pg_locks \
             WHERE locktype = 'advisory' AND classid = {JOURNAL_CLASS} AND mode = 'ExclusiveLock' AND granted \
             AND database = {DATABASE}; COMMIT"
        );
        // Those who wait for a frozen gateway must leave connections for the others.
        let _turn = self.waiting.acquire().await?;
        let connection = self.connect().await?;
        connection.batch_execute(&wait).await?;
        connection.release();
        Ok(())
    }
}

impl Connection {
    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        let rows = self.query(&self.prepare_cached(GET).await?, &[&keys]).await?;
        rows.iter().map(|row| Ok(row.try_get(0)?)).collect()
    }

    pub async fn scan(
        &self,
        range: Range<Key>,
        direction: Direction,
        limit: usize,
        others: Vec<Key>,
    ) -> Result<Vec<(Key, Value)>> {
        let scan = match direction {
            Direction::Up => SCAN,
            Direction::Down => SCAN_BACK,
        };
        let (scan, limit) = (self.prepare_cached(scan).await?, i64::try_from(limit).unwrap_or(i64::MAX));
        let rows = self.query(&scan, &[&range.start, &range.end, &limit, &others]).await?;
        rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
    }

    async fn read_group(&self, Group { scans, keys }: Group) -> Result<Found> {
        let (lows, highs): (Vec<_>, Vec<_>) =
            scans.iter().map(|(range, _)| (&range.start, &range.end)).unzip();
        let limits = Vec::from_iter(scans.iter().map(|&(_, limit)| i64::try_from(limit).unwrap_or(i64::MAX)));
        let (statement, keys) = (self.prepare_cached(GROUP).await?, Vec::from_iter(keys));
        let (mut scanned, mut values): Found = (vec![Rows::new(); scans.len()], Default::default());
        for row in self.query(&statement, &[&lows, &highs, &limits, &keys]).await? {
            let (key, value) = (row.try_get(1)?, row.try_get(2)?);
            match usize::try_from(row.try_get::<_, i64>(0)?)?.checked_sub(1) {
                Some(nth) => scanned.get_mut(nth).context("a row is of no range")?.push((key, value)),
                None => _ = values.insert(key, value),
            }
        }
        Ok((scanned, values))
    }

    /// The server's process that answers it.
    async fn session(&self) -> Result<Option<String>> {
        Ok(self.simple_query("SELECT pg_backend_pid()").await?.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
            _ => None,
        }))
    }

    pub async fn commit(self, writes: Writes) -> Result<()> {
        let (mut deleted, mut keys, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for (key, value) in writes {
            if value.is_some() { &mut keys } else { &mut deleted }.push(key);
            values.extend(value);
        }
        let write = self.prepare_cached(WRITE).await?;
        // The two are sent in this order, in one round trip.
        try_join(self.execute(&write, &[&deleted, &keys, &values]), self.batch_execute("COMMIT")).await?;
        self.release();
        Ok(())
    }

    fn release(self) {
        self.0.release();
    }
}

impl Deref for Connection {
    type Target = Lease;

    fn deref(&self) -> &Lease {
        &self.0
    }
}
