//! The gRPC stream that carries one lane.
//!
//! A message takes every call that is waiting when the connection is ready to write. So batches grow with the load. Calls
//! are held back only while the validator [asks for that](super::gathering).

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Poll, ready};

use epochal_api::{GATHERED_CALLS, MAX_BATCH_CALLS};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::attempt::AttemptError;
use super::connection::Connection;
use super::gathering::{Gathering, Pause};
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
    /// The lane's credit bounds it.
    outbox: mpsc::UnboundedSender<Vec<(Tag, M)>>,
    unflushed: Vec<(Tag, M)>,
    task: JoinHandle<()>,
}

impl<M: Method> LaneStream<M> {
    pub fn open(
        connection: Arc<Connection>,
        verifier: Arc<Verifier>,
        report: impl Fn(Report<M::Evidence>) + Send + Sync + 'static,
    ) -> Self {
        let (outbox, calls) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let ended = exchange::<M>(calls, &connection, &verifier, &report).await;
            report(Report::Failed(ended.err().unwrap_or(AttemptError::Broken("it ended the stream".into()))));
        });
        Self { outbox, unflushed: Vec::new(), task }
    }

    /// The call goes with the next [flush](Self::flush).
    pub fn send(&mut self, tag: Tag, call: M) {
        self.unflushed.push((tag, call));
    }

    /// If the stream has just failed, the calls are lost with it, and the report of that follows.
    pub fn flush(&mut self) {
        if !self.unflushed.is_empty() {
            _ = self.outbox.send(std::mem::take(&mut self.unflushed));
        }
    }
}

impl<M> Drop for LaneStream<M> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn exchange<M: Method>(
    mut calls: mpsc::UnboundedReceiver<Vec<(Tag, M)>>,
    connection: &Connection,
    verifier: &Verifier,
    report: &impl Fn(Report<M::Evidence>),
) -> Result<(), AttemptError> {
    let gathering = Arc::new(Gathering::default());
    let (mut pause, mut held) = (Pause::new(gathering.clone()), VecDeque::new());
    let hold = |held: &mut VecDeque<_>, more: Vec<_>| {
        if held.is_empty() { *held = more.into() } else { held.extend(more) }
    };
    let messages = futures_util::stream::poll_fn(move |context| {
        while held.len() < GATHERED_CALLS
            && let Poll::Ready(more) = calls.poll_recv(context)
        {
            let Some(more) = more else { return Poll::Ready(None) };
            hold(&mut held, more);
        }
        match held.len() {
            0 => return Poll::Pending,
            1..GATHERED_CALLS => ready!(pause.poll(context)),
            _ => {}
        }
        let (mut message, mut bytes, mut count) = (M::Outgoing::default(), 0, 0);
        while held.len() < MAX_BATCH_CALLS
            && let Ok(more) = calls.try_recv()
        {
            hold(&mut held, more);
        }
        for (tag, call) in std::iter::from_fn(|| held.pop_front()).take(MAX_BATCH_CALLS) {
            count += 1;
            bytes += call.append(tag, &mut message);
            if bytes >= limits::BATCH_BYTES {
                break;
            }
        }
        pause.on_sent(count);
        Poll::Ready(Some(message))
    });
    let mut incoming = M::open(connection.api()?, messages).await?.into_inner();
    while let Some(message) = incoming.message().await? {
        report(Report::Arrived);
        let verified = M::verify(message, verifier, connection).await?;
        gathering.on_response(verified.replies.len(), verified.credit.gather_ms);
        report(Report::Verified(verified));
    }
    Ok(())
}
