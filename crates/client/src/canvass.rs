//! Answers that have no proof. One endpoint may lag or lie, so such an answer counts only if [enough](crate::vouching) give it.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetReceiptRequest;
use epochal_protocol::RequestId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::policy::Validator;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::transport::unary;
use crate::{Client, Code, Error, limits};

/// What each endpoint has answered so far.
pub(crate) struct Canvass<'a, T> {
    client: &'a Client,
    pub answers: Vec<(Arc<Endpoint>, T)>,
    /// Why the first one that failed has no answer.
    pub failure: Option<Error>,
}

impl<T> Canvass<'_, T> {
    /// Whether the endpoints that gave such an answer are enough to vouch.
    pub fn is_agreed(&self, is_such: impl Fn(&T) -> bool) -> bool {
        let agreeing = self.answers.iter().filter(|(_, answer)| is_such(answer));
        let agreeing = Vec::from_iter(agreeing.map(|(endpoint, _)| endpoint.clone()));
        let witnesses = self.client.verifier().polls().witnesses(&self.client.network().current());
        witnesses.judge(&agreeing).is_ok()
    }
}

impl Client {
    /// Asks each endpoint by itself, until the answers settle the matter or all have ended. `ask` must bound its own time.
    ///
    /// The profile's endpoints usually suffice, so the rest of the committee is asked only after a pause.
    pub(crate) async fn canvass<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(Arc<Endpoint>) -> F,
        is_settled: impl Fn(&Canvass<T>) -> bool,
    ) -> Canvass<'_, T> {
        let (given, mut open) = (self.pool().given(), FuturesUnordered::new());
        for endpoint in self.pool().endpoints() {
            let (is_given, answer) = (given.iter().any(|it| it.is(&endpoint)), ask(endpoint.clone()));
            open.push(async move {
                if !is_given {
                    sleep(limits::READ_INDEX_HEDGE).await;
                }
                answer.await.map(|answer| (endpoint, answer))
            });
        }
        let mut found = Canvass { client: self, answers: Vec::new(), failure: None };
        while !is_settled(&found) {
            match open.next().await {
                Some(Ok(answer)) => found.answers.push(answer),
                Some(Err(error)) => _ = found.failure.get_or_insert(error),
                None => break,
            }
        }
        found
    }

    /// Whether enough endpoints to vouch say that this credential may not read that sequence's receipt.
    pub(crate) async fn is_withheld(&self, id: RequestId, deadline: Duration) -> bool {
        let ask = |endpoint: Arc<Endpoint>| async move {
            let attempt = |connection: Arc<Connection>| async move {
                let (sender, sequence) = (id.sender.to_string(), id.sequence.0);
                let call = GetReceiptRequest { sender, sequence, ..Default::default() };
                let problem = connection.api()?.get_receipt(call).await?.into_inner().problem;
                match problem.as_ref().map(|it| it.code()) {
                    Some(Code::Forbidden) => Ok(true),
                    _ => AttemptError::if_any(problem).map(|()| false),
                }
            };
            Ok(unary::call(&self.pool().only(&endpoint), deadline, attempt).await?.0)
        };
        let is_agreed = |found: &Canvass<bool>| found.is_agreed(|is_withheld| *is_withheld);
        is_agreed(&self.canvass(ask, is_agreed).await)
    }
}
