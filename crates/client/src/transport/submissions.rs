//! Submissions on a stream. The receipts of one block share their certificate, and neighbours in the log their proof.

use std::sync::Arc;

use epochal_api::{ReceiptBatch, SubmitBatch, SubmitRequest};
use epochal_protocol::{CommitProof, Position, Request, codec};
use futures_util::Stream;
use tonic::{Response, Status, Streaming};

use super::attempt::AttemptError;
use super::auth::Api;
use super::connection::Connection;
use super::method::{Method, Replies, Reply};
use crate::VerifiedReceipt;
use crate::policy::{Kind, Tag};
use crate::trust::verifier::Verifier;
use crate::verified::Run;

/// The most that protobuf adds to a request in a batch.
const FRAMING_BYTES: usize = 20;

#[derive(Clone)]
pub struct Submission {
    pub request: Request,
    pub seen: Position,
}

impl Method for Submission {
    const KIND: Kind = Kind::Submissions;
    type Outgoing = SubmitBatch;
    type Incoming = ReceiptBatch;
    /// A run, and the index of an entry in it.
    type Evidence = (Arc<Run>, usize);
    type Answer = VerifiedReceipt;

    fn request(&self) -> Option<&Request> {
        Some(&self.request)
    }

    fn cost(&self) -> u32 {
        self.request.credit_units()
    }

    fn seen(&self) -> Position {
        self.seen
    }

    fn append(self, tag: Tag, message: &mut SubmitBatch) -> usize {
        let request = self.request.bytes().clone();
        message.calls.push(SubmitRequest { request, tag, ..SubmitRequest::default() });
        FRAMING_BYTES + self.request.bytes().len()
    }

    async fn open(
        api: Api,
        messages: impl Stream<Item = SubmitBatch> + Send + 'static,
    ) -> Result<Response<Streaming<ReceiptBatch>>, Status> {
        api.max_decoding_message_size(crate::limits::MAX_BATCH_RESPONSE_BYTES).submit_batches(messages).await
    }

    async fn verify(
        message: ReceiptBatch,
        verifier: &Verifier,
        sender: &Connection,
    ) -> Result<Replies<Self::Evidence>, AttemptError> {
        let tags: usize = message.groups.iter().map(|group| group.tags.len()).sum();
        if tags + message.refusals.len() > crate::limits::MAX_REPLIES {
            return Err(AttemptError::Invalid("it answers more calls than can be open".into()));
        }
        let mut replies = Vec::new();
        for group in message.groups {
            let commit_proof: CommitProof = codec::decode(&group.commit_proof)?;
            let head = match verifier.verify_log(&commit_proof, sender).await {
                Ok(head) => head,
                Err(error) if error.refusal().is_some() => {
                    replies.extend(
                        group.tags.iter().map(|&tag| (tag, Reply::Failed(error.clone(), Position(0)))),
                    );
                    continue;
                }
                Err(error) => return Err(error),
            };
            let commit_proof = verifier.network.current().relied_on(commit_proof);
            let mut tags = group.tags.into_iter();
            for run in &group.runs {
                let run = Run::verify(codec::decode(run)?, commit_proof.clone(), &head)?;
                let tagged = (0..run.len()).zip(tags.by_ref());
                replies.extend(tagged.map(|(index, tag)| (tag, Reply::Proved((run.clone(), index)))));
            }
        }
        for refusal in message.refusals {
            let error = AttemptError::refused(refusal.problem.unwrap_or_default());
            replies.push((refusal.tag, Reply::Failed(error, Position(refusal.position))));
        }
        Ok(Replies { credit: message.credit.unwrap_or_default(), replies })
    }

    fn accept(&self, (run, index): Self::Evidence) -> Result<(VerifiedReceipt, Position), AttemptError> {
        let head = run.head;
        Ok((run.receipt(index, self.request.id())?, head))
    }

    fn with_retries(answer: VerifiedReceipt, retries: u32) -> VerifiedReceipt {
        answer.after(retries)
    }
}
