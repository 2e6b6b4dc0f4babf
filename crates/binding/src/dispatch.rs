//! The one task that runs all of a core's calls.
//!
//! It begins every call that it has been sent before it lets the client's streams run. A burst of submissions therefore leaves
//! in one message, and shares a block. With a task for each call, the first would leave alone and the rest wait for the next block.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochal_client::{Run, VerifiedReceipt};
use epochal_protocol::Request;
use epochal_protocol::codec::encode;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::{FuturesUnordered, SelectAll};
use futures_util::{FutureExt, StreamExt};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::Failure;
use crate::bursts::{Burst, Member, Outcomes};
use crate::calls::{Answer, Calls};
use crate::messages::{Call, In, Out};
use crate::queue::Queue;

/// How a call that has no answer yet is cancelled.
enum Open {
    Alone(AbortHandle),
    InBurst(Member),
}

/// Runs until it is told to stop, or its core is dropped.
pub async fn run(mut inbox: UnboundedReceiver<Vec<In>>, calls: &Calls, queue: &Queue) {
    let (mut running, mut submitted) = (FuturesUnordered::new(), SelectAll::<Outcomes>::new());
    let (mut open, mut proofs) = (HashMap::<u64, Open>::new(), Proofs::default());
    loop {
        let (mut sent, mut ended, mut outcomes) = (Vec::new(), Vec::new(), Vec::new());
        tokio::select! {
            count = inbox.recv_many(&mut sent, usize::MAX) => if count == 0 { return },
            Some(first) = running.next() => ended.push(first),
            Some(first) = submitted.next() => outcomes = first,
        }
        let (mut bursts, mut out) = (Vec::new(), Vec::new());
        for message in sent.into_iter().flatten() {
            match message {
                In::Call { id, timeout_ms, call: Call::Submit { request } } => {
                    match join(&mut bursts, calls, id, request, Duration::from_millis(timeout_ms)) {
                        Ok(member) => _ = open.insert(id, Open::InBurst(member)),
                        Err(failure) => out.push(Out::Failed { id, failure }),
                    }
                }
                In::Call { id, timeout_ms, call } => {
                    let (call, handle) = abortable(calls.make(call, Duration::from_millis(timeout_ms)));
                    running.push(call.map(move |outcome| (id, outcome)));
                    open.insert(id, Open::Alone(handle));
                }
                In::Cancel { id } => match open.remove(&id) {
                    Some(Open::Alone(handle)) => handle.abort(),
                    Some(Open::InBurst(member)) => member.cancel(),
                    None => {}
                },
                In::Signed { question, signature } => calls.questions.reply(question, Ok(signature)),
                In::NotSigned { question, why } => calls.questions.reply(question, Err(why)),
                In::Stop => return,
            }
        }
        submitted.extend(bursts.into_iter().map(Burst::begin));
        while let Some(Some(next)) = submitted.next().now_or_never() {
            outcomes.extend(next);
        }
        while let Some(Some(next)) = running.next().now_or_never() {
            ended.push(next);
        }
        let outcomes =
            outcomes.into_iter().map(|(id, it)| (id, it.map(Answer::Receipt).map_err(Failure::from)));
        let ended = ended.into_iter().filter_map(|(id, outcome)| Some((id, outcome.ok()?)));
        let mut receipts = Vec::new();
        for (id, outcome) in outcomes.chain(ended).filter(|(id, _)| open.remove(id).is_some()) {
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

/// Adds a submission to the last burst, or to a new one if its timeout differs. They thus begin in the host's order.
fn join(
    bursts: &mut Vec<Burst>,
    calls: &Calls,
    id: u64,
    request: Vec<u8>,
    timeout: Duration,
) -> Result<Member, Failure> {
    let request = Request::parse(request.into())?;
    if bursts.last().is_none_or(|last| last.timeout != timeout) {
        bursts.push(Burst::new(calls.client()?.clone(), timeout));
    }
    Ok(bursts.last_mut().expect("there is one now").add(id, request))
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
