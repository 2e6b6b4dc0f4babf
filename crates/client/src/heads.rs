//! Asks all of a client's endpoints how far the log has come, so that one which lags or lies cannot keep news from it.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetBalanceRequest;
use epochal_protocol::{Balance, Position, codec};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use crate::policy::Validator;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::vouching::limits::POLL_WIDTH;
use crate::{Client, limits};

/// What the endpoints are asked for.
pub enum Question {
    /// Each one's own ledger head.
    Committed,
    /// The same, from all but one that has just proved its own.
    Newer { than: Arc<Endpoint> },
    /// A head with all that was final when the question began, for which each must ask a quorum.
    Final,
}

impl Client {
    /// Raises [`Self::seen`] to the newest ledger head that these prove in time. Returns whether enough to vouch have answered.
    ///
    /// It ends once they have and the rest are a minority. Those can still raise the position later.
    pub(crate) async fn see_heads(
        &self,
        connections: &[Arc<Connection>],
        question: Question,
        patience: Duration,
    ) -> bool {
        let (polls, end) = (self.verifier().polls(), Instant::now() + patience);
        let witnesses = polls.witnesses(&self.network().current());
        let see = |connection: &Arc<Connection>, linearizable, delay: Duration| {
            let (client, connection) = (self.clone(), connection.clone());
            timeout_at(end, async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                client
                    .see_head(&connection, linearizable)
                    .await
                    .map(|()| (connection.endpoint.clone(), linearizable))
            })
        };
        let is_final = matches!(question, Question::Final);
        let mut answered = if let Question::Newer { than } = question { vec![than] } else { Vec::new() };
        let mut counted = answered.clone();
        // If each node of a large committee asked a quorum, that would take a message from all to all.
        let spares_listed = is_final && connections.len() > POLL_WIDTH && !polls.is_profile_short();
        let (mut open, mut hedges) = (FuturesUnordered::new(), FuturesUnordered::new());
        for connection in connections.iter().filter(|each| !answered.iter().any(|it| it.is(&each.endpoint))) {
            let is_spared = spares_listed && connection.endpoint.is_listed();
            open.push(see(connection, is_final && !is_spared, Duration::ZERO));
            hedges.extend(is_spared.then(|| see(connection, true, limits::READ_INDEX_HEDGE)));
        }
        let is_enough = loop {
            let is_enough = witnesses.judge(&counted).is_ok();
            if is_enough && (open.is_empty() || witnesses.are_most(&answered, connections.len())) {
                break true;
            }
            let answer = tokio::select! {
                Some(answer) = open.next() => answer,
                Some(answer) = hedges.next(), if !is_enough => answer,
                else => break is_enough,
            };
            if let Ok(Ok((endpoint, linearizable))) = answer {
                counted.extend((linearizable == is_final).then(|| endpoint.clone()));
                answered.push(endpoint);
            }
        };
        // Only one question at a time is left open, or they would pile up at an endpoint that has frozen.
        if !open.is_empty()
            && let Ok(alone) = self.verifier().stragglers.clone().try_lock_owned()
        {
            tokio::spawn(async move { (open.count().await, drop(alone)) });
        }
        is_enough
    }

    async fn see_head(&self, connection: &Connection, linearizable: bool) -> Result<(), AttemptError> {
        let call = GetBalanceRequest { linearizable, ..Default::default() };
        let answer = connection.api()?.get_balance(call).await?.into_inner();
        let Balance { commit_proof, .. } = codec::decode(&answer.proof)?;
        self.has_verified(self.verify_fresh(&commit_proof, Position(0), connection).await?.position);
        Ok(())
    }
}
