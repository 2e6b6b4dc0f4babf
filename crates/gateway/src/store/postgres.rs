//! The store in one table of PostgreSQL, which any number of gateways share. Its locks are advisory ones.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use deadpool_postgres::{Manager, Object, Pool};
use futures_util::future::try_join;
use tokio_postgres::config::TargetSessionAttrs;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::store::keys::{Key, Lock, Value, Writes};

const CONNECTIONS: usize = 12;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The first half of each advisory lock's key.
const LOCK_CLASS: i32 = i32::from_be_bytes(*b"Epoc");
/// The server ends the session of a gateway that is frozen or cut off, which frees its locks and undoes its writes. And a plan that
/// was made while the table was empty must not read all of it later.
const OPTIONS: &str = "-c idle_in_transaction_session_timeout=5s -c tcp_user_timeout=5s -c tcp_keepalives_idle=5 \
                       -c tcp_keepalives_interval=1 -c enable_seqscan=off -c jit=off";

const CREATE: &str =
    "CREATE TABLE IF NOT EXISTS epochal_gateway (key bytea PRIMARY KEY, value bytea NOT NULL)";
const STARTED: &str = "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint";
const GET: &str = "SELECT (SELECT value FROM epochal_gateway WHERE key = wanted) \
                   FROM unnest($1::bytea[]) WITH ORDINALITY AS keys (wanted, nth) ORDER BY nth";
const SCAN: &str =
    "SELECT key, value FROM epochal_gateway WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3";
const WRITE: &str = "WITH deleted AS (DELETE FROM epochal_gateway WHERE key = ANY($1)) \
                     INSERT INTO epochal_gateway SELECT * FROM unnest($2::bytea[], $3::bytea[]) \
                     ON CONFLICT (key) DO UPDATE SET value = excluded.value";

#[derive(Clone)]
pub struct Postgres {
    pool: Pool,
    started: Arc<AtomicU64>,
}

/// A connection that is closed unless it is released, since after a failure it may be stuck, or within a transaction.
pub struct Connection(Option<Object>);

impl Postgres {
    pub async fn open(url: &str) -> Result<Self> {
        let mut config: tokio_postgres::Config = url.parse()?;
        config.options(format!("{OPTIONS} {}", config.get_options().unwrap_or_default()));
        config.target_session_attrs(TargetSessionAttrs::ReadWrite).connect_timeout(CONNECT_TIMEOUT);
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let tls = rustls::ClientConfig::builder_with_provider(Arc::new(
            rustls::crypto::aws_lc_rs::default_provider(),
        ))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
        let manager = Manager::new(config, MakeRustlsConnect::new(tls));
        let store =
            Self { pool: Pool::builder(manager).max_size(CONNECTIONS).build()?, started: Arc::default() };

        let transaction = store.begin(Lock::Records).await?;
        transaction.batch_execute(CREATE).await?;
        transaction.commit(Writes::new()).await?;
        Ok(store)
    }

    async fn connect(&self) -> Result<Connection> {
        let connection = Connection(Some(self.pool.get().await?));
        if Object::metrics(&connection).recycle_count == 0 {
            let started: i64 = connection.query_one(STARTED, &[]).await?.try_get(0)?;
            self.started.store(started.unsigned_abs(), Ordering::Relaxed);
        }
        Ok(connection)
    }

    /// When the server of the newest connection started. A failover or a restore changes that.
    pub fn started(&self) -> u64 {
        self.started.load(Ordering::Relaxed)
    }

    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        let connection = self.connect().await?;
        connection.get_many(keys).await.inspect(|_| connection.release())
    }

    pub async fn scan(&self, range: Range<Key>, limit: usize) -> Result<Vec<(Key, Value)>> {
        let (connection, limit) = (self.connect().await?, i64::try_from(limit).unwrap_or(i64::MAX));
        let scan = connection.prepare_cached(SCAN).await?;
        let rows = connection.query(&scan, &[&range.start, &range.end, &limit]).await?;
        connection.release();
        rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
    }

    pub async fn begin(&self, lock: Lock) -> Result<Connection> {
        let durability = match lock.is_durable() {
            true => {
                "SELECT set_config('synchronous_commit', 'on', true) \
                     WHERE current_setting('synchronous_commit') IN ('off', 'local')"
            }
            false => "SET LOCAL synchronous_commit = off",
        };
        // At a stricter level, reads would see the table as it was before the lock was granted.
        let begin = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; {durability}; SELECT pg_advisory_xact_lock({LOCK_CLASS}, {})",
            lock as i32
        );
        let connection = self.connect().await?;
        connection.batch_execute(&begin).await?;
        Ok(connection)
    }
}

impl Connection {
    pub async fn get_many(&self, keys: Vec<Key>) -> Result<Vec<Option<Value>>> {
        let rows = self.query(&self.prepare_cached(GET).await?, &[&keys]).await?;
        rows.iter().map(|row| Ok(row.try_get(0)?)).collect()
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

    fn release(mut self) {
        self.0 = None;
    }
}

impl Deref for Connection {
    type Target = Object;

    fn deref(&self) -> &Object {
        self.0.as_ref().expect("only its end takes it")
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        drop(self.0.take().map(Object::take));
    }
}
