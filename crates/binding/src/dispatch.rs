//! The one task that runs all of a core's calls.
//!
//! It begins every call that it has been sent before it lets the client's streams run. A burst of submissions therefore leaves
//! in one message, and shares a block. With a task for each call, the first would leave alone and the rest wait for the next block.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochal_client::{Run, VerifiedReceipt};
use epochal_protocol::codec::encode;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::calls::{Answer, Calls};
use crate::messages::{In, Out};
use crate::queue::Queue;

/// Runs until it is told to stop, or its core is dropped.
pub async fn run(mut inbox: UnboundedReceiver<Vec<In>>, calls: &Calls, queue: &Queue) {
    let (mut running, mut open) = (FuturesUnordered::new(), HashMap::<u64, AbortHandle>::new());
    let mut proofs = Proofs::default();
    loop {
        let (mut sent, mut ended) = (Vec::new(), Vec::new());
        tokio::select! {
            count = inbox.recv_many(&mut sent, usize::MAX) => if count == 0 { return },
            Some(first) = running.next() => ended.push(first),
        }
        for message in sent.into_iter().flatten() {
            match message {
                In::Call { id, timeout_ms, call } => {
                    let (call, handle) = abortable(calls.make(call, Duration::from_millis(timeout_ms)));
                    running.push(call.map(move |outcome| (id, outcome)));
                    open.insert(id, handle);
                }
                In::Cancel { id } => open.remove(&id).iter().for_each(AbortHandle::abort),
                In::Signed { question, signature } => calls.questions.reply(question, Ok(signature)),
                In::NotSigned { question, why } => calls.questions.reply(question, Err(why)),
                In::Stop => return,
            }
        }
        while let Some(Some(next)) = running.next().now_or_never() {
            ended.push(next);
        }
        let (mut out, mut receipts) = (Vec::with_capacity(ended.len() + 1), Vec::new());
        for (id, outcome) in ended {
            let Ok(outcome) = outcome else { continue };
            open.remove(&id);
            match outcome {
                Ok(Answer::Receipt(receipt)) => receipts.push((id, receipt)),
                Ok(Answer::Value(value)) => out.push(Out::Answer { id, value }),
                Err(failure) => out.push(Out::Failed { id, failure }),
            }
        }
        proofs.tell(receipts, &mut out);
        queue.push(out);
        tokio::task::yield_now().await;
    }
}

/// The run of entries whose proof the host was sent last.
#[derive(Default)]
struct Proofs(Weak<Run>);

impl Proofs {
    /// Neighbours in the log share a proof, so they go together.
    fn tell(&mut self, mut receipts: Vec<(u64, VerifiedReceipt)>, out: &mut Vec<Out>) {
        receipts.sort_by_key(|(_, receipt)| receipt.entry.position);
        for (id, receipt) in receipts {
            if self.0.as_ptr() != Arc::as_ptr(receipt.run()) {
                self.0 = Arc::downgrade(receipt.run());
                out.push(Out::Proof { page: receipt.run().encode() });
            }
            out.push(Out::Receipt { id, entry: encode(&receipt.entry) });
        }
    }
}
