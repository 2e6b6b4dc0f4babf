//! The connections to PostgreSQL. Failing to get one more is not losing those that work.
//!
//! The server keeps its sessions when a password changes or it is full. So a call whose login fails waits for one of those, and a
//! connection is closed only once it has failed itself.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use deadpool::managed::{self, PoolError};
use deadpool_postgres::ClientWrapper;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::config::Database;
use crate::store::postgres_login::{Hosts, LoginError};
use crate::timer::within;

type Object = managed::Object<Hosts>;

const LOGIN_RETRY: Duration = Duration::from_secs(1);
/// How long a connection that was abandoned has to show that it works.
const SALVAGE_TIMEOUT: Duration = Duration::from_secs(1);
const IS_PRIMARY: &str = "SELECT current_setting('transaction_read_only') = 'off'";

#[derive(Clone)]
pub struct Pool {
    connections: managed::Pool<Hosts>,
    /// One for each connection that may be in use. Calls wait for them in order.
    turns: Arc<Semaphore>,
    size: Arc<AtomicUsize>,
}

/// The use of a connection. One that is not released may be stuck or within a transaction, so it is checked before it serves again.
pub struct Lease(Option<(Object, OwnedSemaphorePermit)>);

impl Pool {
    /// Waits until one of the URL's hosts takes a login. It fails if one refuses it.
    pub async fn reach(url: &str, database: &Database) -> Result<Self> {
        let connections =
            managed::Pool::builder(Hosts::new(url)?).max_size(*Database::CONNECTIONS.end()).build()?;
        let pool = Self { connections, turns: Semaphore::new(0).into(), size: Arc::default() };
        pool.configure(database);
        loop {
            match pool.connections.get().await {
                Ok(_) => return Ok(pool),
                Err(PoolError::Backend(error)) if error.may_pass() => {
                    tracing::warn!("waiting for PostgreSQL: {:#}", anyhow::Error::new(error));
                }
                Err(error) => return Err(error.into()),
            }
            sleep(LOGIN_RETRY).await;
        }
    }

    /// A smaller size takes effect as connections fall idle.
    pub fn configure(&self, database: &Database) {
        self.connections.manager().set_password_file(database.password_file.clone());
        let before = self.size.swap(database.connections, Relaxed);
        self.turns.add_permits(database.connections.saturating_sub(before));
        if let excess @ 1.. = before.saturating_sub(database.connections) {
            let pool = self.clone();
            tokio::spawn(async move {
                for _ in 0..excess {
                    pool.turns.acquire().await.expect("it is never closed").forget();
                }
                let mut spare = pool.connections.status().size.saturating_sub(pool.size.load(Relaxed));
                pool.connections.retain(|_, _| {
                    let is_kept = spare == 0;
                    spare = spare.saturating_sub(1);
                    is_kept
                });
            });
        }
    }

    pub fn refuses_logins(&self) -> bool {
        self.connections.manager().has_failed()
    }

    /// It fails only if a login does while no connection is left.
    pub async fn lease(&self) -> Result<Lease> {
        loop {
            let turn = self.turns.clone().acquire_owned().await?;
            match self.connections.get().await {
                Ok(object) => return Ok(Lease(Some((object, turn)))),
                // The turn rests, so the pool shrinks to the connections that work, and tries for each other one once a second.
                Err(PoolError::Backend(_)) if self.connections.status().size > 0 => {
                    tokio::spawn(async move {
                        sleep(LOGIN_RETRY).await;
                        drop(turn);
                    });
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// If the server has gone silent or was demoted, each idle connection would take as long to fail, so they are closed.
    pub fn on_failure(&self, error: &anyhow::Error) {
        let has_answered =
            error.downcast_ref::<tokio_postgres::Error>().is_some_and(|it| it.as_db_error().is_some());
        if !has_answered && !error.is::<PoolError<LoginError>>() {
            self.connections.retain(|_, _| false);
        }
    }
}

impl Lease {
    /// A server that was demoted since the login still answers reads, with rows that grow stale.
    pub async fn demand_primary(&self) -> Result<()> {
        demand_primary(self).await
    }

    /// Gives back a connection that is in no transaction.
    pub fn release(mut self) {
        self.0 = None;
    }
}

async fn demand_primary(client: &ClientWrapper) -> Result<()> {
    let is_primary: bool =
        client.query_one(&client.prepare_cached(IS_PRIMARY).await?, &[]).await?.try_get(0)?;
    ensure!(is_primary, "the server takes no writes, so it may be behind another");
    Ok(())
}

impl Deref for Lease {
    type Target = ClientWrapper;

    fn deref(&self) -> &ClientWrapper {
        &self.0.as_ref().expect("only its end takes it").0
    }
}

/// Closes a connection unless it has been found sound.
struct Suspect(Option<Object>);

impl Drop for Suspect {
    fn drop(&mut self) {
        drop(self.0.take().map(Object::take));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let Some((object, turn)) = self.0.take() else { return };
        let mut suspect = Suspect(Some(object));
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            let client = suspect.0.as_ref().expect("it has just been put there");
            let check = async {
                client.batch_execute("ROLLBACK").await?;
                demand_primary(client).await
            };
            if let Some(Ok(())) = within(SALVAGE_TIMEOUT, check).await {
                suspect.0 = None;
            }
            drop((suspect, turn));
        });
    }
}
