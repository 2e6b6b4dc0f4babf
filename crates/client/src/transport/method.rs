//! What a kind of call must provide to be carried on a stream of batches.

use epochal_api::Credit;
use epochal_protocol::{Position, Request};
use futures_util::Stream;
use tonic::{Response, Status, Streaming};

use super::attempt::AttemptError;
use super::auth::Api;
use super::connection::Connection;
use crate::policy::{Kind, Tag};
use crate::trust::verifier::Verifier;

/// One call.
///
/// An answer is checked in two steps. [`Self::verify`] checks a message's certificates, which may have to wait and
/// needs no call. [`Self::accept`] then holds what they prove against the call that it claims to answer.
pub trait Method: Clone + Send + Sync + 'static {
    const KIND: Kind;
    /// A message of calls.
    type Outgoing: Default + Send;
    /// A message of replies.
    type Incoming: Send;
    /// What a reply proves.
    type Evidence: Send;
    /// What the caller gets.
    type Answer: Clone + Send + Sync;

    /// The request that it submits, if any. Calls with the same bytes are the same call.
    fn request(&self) -> Option<&Request>;

    /// What it takes of a stream's credit.
    fn cost(&self) -> u32;

    /// The highest position that its client had verified when it began.
    fn seen(&self) -> Position;

    /// Adds the call to a message, and returns about how many bytes it takes there.
    fn append(self, tag: Tag, message: &mut Self::Outgoing) -> usize;

    fn open(
        api: Api,
        messages: impl Stream<Item = Self::Outgoing> + Send + 'static,
    ) -> impl Future<Output = Result<Response<Streaming<Self::Incoming>>, Status>> + Send;

    fn verify(
        message: Self::Incoming,
        verifier: &Verifier,
        sender: &Connection,
    ) -> impl Future<Output = Result<Replies<Self::Evidence>, AttemptError>> + Send;

    /// The answer, and the position of the ledger head that proves it.
    fn accept(&self, evidence: Self::Evidence) -> Result<(Self::Answer, Position), AttemptError>;

    /// Notes in an answer how often its call was sent again.
    fn with_retries(answer: Self::Answer, retries: u32) -> Self::Answer;
}

/// One message from a validator, with its certificates verified.
pub struct Replies<E> {
    pub credit: Credit,
    pub replies: Vec<(Tag, Reply<E>)>,
}

pub enum Reply<E> {
    Proved(E),
    /// With the position at which the validator says that it stands.
    Failed(AttemptError, Position),
}
