//! The gRPC stream that carries one lane.
//!
//! A message takes every call that is waiting when the connection is ready to write. So batches grow with the load. Calls
//! are held back only while the validator [asks for that](super::gathering).

use std::sync::Arc;

use epochal_api::MAX_BATCH_CALLS;
use tokio::task::JoinHandle;

use super::attempt::AttemptError;
use super::auth::Api;
use super::connection::Connection;
use super::gathering::{Gathering, Writer};
use super::method::{Method, Replies};
use crate::limits;
use crate::policy::Tag;
use crate::trust::verifier::Verifier;

/// What a stream reports, in order.
pub enum Report<E> {
    /// A message has come, and is being verified.
    Arrived,
    Verified(Replies<E>),
    /// It is the last report.
    Failed(AttemptError),
}

/// Dropping it closes the stream.
pub struct LaneStream<M> {
    outbox: Arc<Gathering<(Tag, M)>>,
    task: JoinHandle<()>,
}

impl<M: Method> LaneStream<M> {
    pub fn open(
        api: Api,
        connection: Arc<Connection>,
        verifier: Arc<Verifier>,
        report: impl Fn(Report<M::Evidence>) + Send + Sync + 'static,
    ) -> Self {
        let outbox = Gathering::new();
        let calls = outbox.clone();
        let task = tokio::spawn(async move {
            let ended = exchange::<M>(api, calls, &connection, &verifier, &report).await;
            report(Report::Failed(ended.err().unwrap_or(AttemptError::Broken("it ended the stream".into()))));
        });
        Self { outbox, task }
    }

    /// If the stream has just failed, the call is lost with it, and the report of that follows.
    pub fn send(&self, tag: Tag, call: M) {
        self.outbox.push((tag, call));
    }
}

impl<M> Drop for LaneStream<M> {
    fn drop(&mut self) {
        self.outbox.close();
        self.task.abort();
    }
}

async fn exchange<M: Method>(
    api: Api,
    gathering: Arc<Gathering<(Tag, M)>>,
    connection: &Connection,
    verifier: &Verifier,
    report: &impl Fn(Report<M::Evidence>),
) -> Result<(), AttemptError> {
    let writer = Writer(gathering.clone());
    let messages = futures_util::stream::poll_fn(move |context| {
        writer.poll_message(context, |calls| {
            let (mut message, mut bytes) = (M::Outgoing::default(), 0);
            for (tag, call) in std::iter::from_fn(|| calls.pop_front()).take(MAX_BATCH_CALLS) {
                bytes += call.append(tag, &mut message);
                if bytes >= limits::BATCH_BYTES {
                    break;
                }
            }
            message
        })
    });
    let mut incoming = M::open(api, messages).await?.into_inner();
    while let Some(message) = incoming.message().await? {
        report(Report::Arrived);
        let verified = M::verify(message, verifier, connection).await?;
        gathering.on_response(verified.replies.len(), verified.credit.gather_ms);
        report(Report::Verified(verified));
    }
    Ok(())
}
