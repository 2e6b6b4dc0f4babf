//! Confirms a log while no poll succeeds, as in a halt, by asking the profile's endpoints whether they hold it.
//!
//! The clients of a profile ask about each ledger head once between them, on one connection to each endpoint. An endpoint that
//! could not be asked is left alone for a while. So the calls and connections do not grow with the clients or their receipts.

use std::collections::VecDeque;
use std::sync::Arc;

use epochal_api::GetLogRequest;
use epochal_protocol::{LedgerHead, LogPage, codec};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::limits;
use crate::policy::Validator;
use crate::transport::access::Access;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::vouching::enough_of;

/// Whether enough endpoints hold a log, and when that was found.
type Finding = Arc<OnceCell<(bool, Instant)>>;

pub struct LogHolders {
    holders: Vec<Holder>,
    /// The newest is first.
    findings: Mutex<VecDeque<(LedgerHead, Finding)>>,
}

struct Holder {
    endpoint: Arc<Endpoint>,
    link: Mutex<Link>,
}

enum Link {
    Open(Arc<Connection>),
    ClosedUntil(Instant),
}

impl LogHolders {
    pub fn new(endpoints: &[Arc<Endpoint>]) -> Self {
        let holder = |endpoint: &Arc<Endpoint>| Holder {
            endpoint: endpoint.clone(),
            link: Link::ClosedUntil(Instant::now()).into(),
        };
        Self { holders: endpoints.iter().map(holder).collect(), findings: Mutex::default() }
    }

    /// Whether [enough](enough_of) of the profile hold the log that this head certifies. Its sender does, if it is one of them.
    pub async fn are_enough(&self, head: &LedgerHead, sender: &Arc<Endpoint>, access: &Access) -> bool {
        let others = self.holders.iter().filter(|holder| !holder.endpoint.is(sender));
        let mut missing = enough_of(self.holders.len()) - (self.holders.len() - others.clone().count());
        if missing == 0 {
            return true;
        }
        let ask = async || {
            let mut answers: FuturesUnordered<_> = others.map(|holder| holder.holds(head, access)).collect();
            while (1..=answers.len()).contains(&missing) {
                missing -= usize::from(answers.next().await == Some(true));
            }
            (missing == 0, Instant::now())
        };
        self.finding(head).get_or_init(ask).await.0
    }

    /// A log that was confirmed stays so. One that was not is asked about again after a pause.
    fn finding(&self, head: &LedgerHead) -> Finding {
        let mut findings = self.findings.lock();
        let has_lapsed = |&(is_held, at): &(bool, Instant)| !is_held && at.elapsed() >= limits::HOLDER_PAUSE;
        findings.retain(|(_, finding)| !finding.get().is_some_and(has_lapsed));
        if let Some((_, finding)) = findings.iter().find(|(known, _)| known == head) {
            return finding.clone();
        }
        findings.truncate(limits::COMMIT_PROOFS - 1);
        findings.push_front((*head, Finding::default()));
        findings[0].1.clone()
    }
}

impl Holder {
    async fn holds(&self, head: &LedgerHead, access: &Access) -> bool {
        let connection = {
            let link = &mut *self.link.lock();
            match link {
                Link::Open(connection) => connection.clone(),
                Link::ClosedUntil(until) if Instant::now() < *until => return false,
                Link::ClosedUntil(_) => {
                    let connection = Arc::new(Connection::new(self.endpoint.clone(), access));
                    *link = Link::Open(connection.clone());
                    connection
                }
            }
        };
        if let Ok(Ok(holds)) = timeout(limits::BACKGROUND_TIMEOUT, holds_log(&connection, head)).await {
            return holds;
        }
        *self.link.lock() = Link::ClosedUntil(Instant::now() + limits::HOLDER_PAUSE);
        false
    }
}

/// Whether the log that this ledger head certifies is the beginning of the validator's own. An honest validator's is true
/// even if it has missed a close, so its commit proof does not matter.
async fn holds_log(connection: &Connection, head: &LedgerHead) -> Result<bool, AttemptError> {
    let answer = connection.api()?.get_log(GetLogRequest { from: head.position.0, limit: 1 }).await?;
    Ok(codec::decode(&answer.get_ref().page).is_ok_and(|LogPage { mut proved, .. }| {
        proved.entries.truncate(1);
        proved.proof.after.clear();
        proved.verify(head).is_ok()
    }))
}
