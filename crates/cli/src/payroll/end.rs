//! The log's record that a payroll with no idempotency key has been reported.
//!
//! Next month's like file has the same keys, so the parts' receipts cannot tell a resumed payroll from a new one. The end is one
//! more key, and only the folder that uses it first may report success.

use anyhow::Result;
use epochal_client::Outbox;
use epochal_protocol::{HoldId, Operation};

use super::register::{Name, Record};
use crate::session::Session;

/// The ledger can only refuse this. A void would say that the key was called off.
const NOTHING: Operation = Operation::Reject { hold: HoldId(u64::MAX) };

pub struct End<'a> {
    key: String,
    outbox: &'a Outbox,
}

impl<'a> End<'a> {
    pub fn of(name: &Name, outbox: &'a Outbox) -> Self {
        Self { key: format!("{}\0end", name.key()), outbox }
    }

    /// Enters it in the log, and says whether this record's folder was the first. The deadline tells the folders apart.
    pub async fn claim(&self, Session { client, timeout, .. }: &Session, record: &Record) -> Result<bool> {
        let first = self.outbox.submit(client, &self.key, &NOTHING, Some(record.begun), *timeout).await?;
        Ok(first.request().deadline() == Some(record.begun))
    }

    pub async fn is_claimed(&self, Session { client, timeout, .. }: &Session) -> Result<bool> {
        Ok(self.outbox.find(client, &self.key, &NOTHING, None, *timeout).await?.is_some()
            || self.outbox.ask_ledger(client, &self.key, *timeout).await?.is_some())
    }
}
