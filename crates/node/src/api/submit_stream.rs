//! `SubmitStream`, the hot path. It has no task of its own: polling for responses also takes in requests,
//! so a caller that stops reading is no longer read.

use std::pin::Pin;
use std::task::{Context, Poll};

use epochal_api::{ReceiptResponse, SubmitRequest};
use futures_util::{Stream, StreamExt};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::{methods, responses};
use crate::desk::Caller;
use crate::waiters::{ReplyTo, Tagged};

pub struct SubmitStream {
    caller: Caller,
    /// Gone once the caller has finished sending. The stream then ends with the last reply.
    intake: Option<(Streaming<SubmitRequest>, mpsc::UnboundedSender<Tagged>)>,
    replies: mpsc::UnboundedReceiver<Tagged>,
}

impl SubmitStream {
    pub fn new(caller: Caller, requests: Streaming<SubmitRequest>) -> Self {
        let (reply_to, replies) = mpsc::unbounded_channel();
        Self { caller, intake: Some((requests, reply_to)), replies }
    }
}

impl Stream for SubmitStream {
    type Item = Result<ReceiptResponse, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let Self { caller, intake, replies } = self.get_mut();
        let tagged = |tag, response| Ok(ReceiptResponse { tag, ..response });
        if let Poll::Ready(reply) = replies.poll_recv(context) {
            return Poll::Ready(reply.map(|reply| tagged(reply.tag, responses::receipt(reply.reply))));
        }
        while let Some((requests, replies)) = intake {
            let Some(call) = std::task::ready!(requests.poll_next_unpin(context)).transpose()? else { break };
            let reply_to = ReplyTo::Stream { replies: replies.clone(), tag: call.tag };
            let refusal = match methods::submission(&call) {
                Ok(submission) => caller.hand_in(submission, reply_to).map(responses::receipt),
                Err(flaw) => Some(methods::malformed(caller, flaw)),
            };
            if let Some(refusal) = refusal {
                return Poll::Ready(Some(tagged(call.tag, refusal)));
            }
        }
        *intake = None;
        Poll::Pending
    }
}
