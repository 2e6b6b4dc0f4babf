//! The messages of the four streams: submissions and balance reads, each singly or in batches.

use std::collections::HashMap;
use std::sync::Arc;

use epochal_api::receipt_batch::Group;
use epochal_api::{
    BalanceBatch, BalanceResponse, Credit, GetBalanceBatch, GetBalanceRequest, ReceiptBatch, ReceiptResponse,
    SubmitBatch, SubmitRequest,
};
use epochal_protocol::state_tree::LeafProof;
use epochal_protocol::{AccountId, codec};
use epochal_replica::{Call, Reply};

use super::methods;
use super::responses::{self, ApiResponse};
use crate::limits;
use crate::runtime::credit::Class;
use crate::runtime::delivery::Label;
use crate::runtime::receipts;

/// About what a balance or a refusal takes in a response, beside any proof.
const ITEM_BYTES: usize = 96;

/// The replica's reply to a call, or the response to one that the replica never saw.
type Outcome<Q> = Result<Reply, <Q as Streamed>::Response>;

/// A kind of call that has a stream.
pub trait Streamed {
    /// The credit that it takes.
    const CLASS: Class;
    /// The response to one call.
    type Response: ApiResponse;

    /// The call's label, and the call on the replica or why it is malformed.
    fn parse(&self) -> (Label, Result<Call, String>);
    /// Builds that response.
    fn respond(label: Label, outcome: Outcome<Self>) -> Self::Response;
}

/// What a caller sends on a stream.
pub trait Message: Sized {
    /// Whether responses state the credit, and so can be sent with nothing else in them.
    const HAS_HEARTBEAT: bool;
    /// The calls that it holds.
    type Call: Streamed;
    /// What the node sends back.
    type Response;
    /// A response that is being filled.
    type Builder: Default;

    /// Its calls, in order.
    fn into_calls(self) -> Vec<Self::Call>;
    /// Adds the outcome of one call to a response that is not full.
    fn add(response: &mut Self::Builder, label: Label, outcome: Outcome<Self::Call>);
    /// Adds receipts to a response that is not full.
    fn add_receipts(_: &mut Self::Builder, _: Group) {
        unreachable!("only a stream of batches of submissions gets receipts together")
    }
    /// Whether nothing has been added.
    fn is_empty(response: &Self::Builder) -> bool;
    /// Whether nothing more may be added.
    fn is_full(response: &Self::Builder) -> bool;
    /// Completes a response. Only a heartbeat may be empty.
    fn finish(response: Self::Builder, credit: impl FnOnce() -> Credit) -> Self::Response;
}

impl Streamed for SubmitRequest {
    const CLASS: Class = Class::Writes;
    type Response = ReceiptResponse;

    fn parse(&self) -> (Label, Result<Call, String>) {
        (Label { tag: self.tag, account: AccountId(0) }, methods::submission(self))
    }

    fn respond(Label { tag, .. }: Label, outcome: Outcome<Self>) -> ReceiptResponse {
        ReceiptResponse { tag, ..outcome.map_or_else(|refusal| refusal, responses::receipt) }
    }
}

impl Streamed for GetBalanceRequest {
    const CLASS: Class = Class::Reads;
    type Response = BalanceResponse;

    fn parse(&self) -> (Label, Result<Call, String>) {
        (Label { tag: self.tag, account: AccountId(self.account) }, methods::reading(self))
    }

    fn respond(Label { tag, account }: Label, outcome: Outcome<Self>) -> BalanceResponse {
        let response = outcome.map_or_else(|refusal| refusal, |reply| responses::balance(account, reply));
        BalanceResponse { tag, ..response }
    }
}

/// A call alone is a message, and gets a response of its own.
impl<Q: Streamed> Message for Q {
    const HAS_HEARTBEAT: bool = false;
    type Call = Q;
    type Response = Q::Response;
    type Builder = Option<Q::Response>;

    fn into_calls(self) -> Vec<Q> {
        vec![self]
    }

    fn add(response: &mut Self::Builder, label: Label, outcome: Outcome<Q>) {
        *response = Some(Q::respond(label, outcome));
    }

    fn is_empty(response: &Self::Builder) -> bool {
        response.is_none()
    }

    fn is_full(response: &Self::Builder) -> bool {
        response.is_some()
    }

    fn finish(response: Self::Builder, _: impl FnOnce() -> Credit) -> Q::Response {
        response.expect("it has no heartbeat")
    }
}

/// Balances for one response, and about how many bytes they take.
#[derive(Default)]
pub struct Balances {
    answers: Vec<BalanceResponse>,
    leaves: Vec<Arc<LeafProof>>,
    /// The index of each of those, by its place in memory. The ledger proves a leaf once for the reads that it answers together.
    indexes: HashMap<usize, u32>,
    bytes: usize,
}

impl Balances {
    fn share(&mut self, leaf: Arc<LeafProof>) -> u32 {
        *self.indexes.entry(Arc::as_ptr(&leaf).addr()).or_insert_with(|| {
            self.bytes += leaf.leaf.len() + size_of_val(&*leaf.path);
            self.leaves.push(leaf);
            self.leaves.len() as u32 - 1
        })
    }
}

impl Message for GetBalanceBatch {
    const HAS_HEARTBEAT: bool = true;
    type Call = GetBalanceRequest;
    type Response = BalanceBatch;
    type Builder = Balances;

    fn into_calls(self) -> Vec<GetBalanceRequest> {
        self.calls
    }

    fn add(response: &mut Balances, label: Label, outcome: Outcome<GetBalanceRequest>) {
        let answer = match outcome {
            Ok(Reply { answer: Ok(epochal_replica::Response::Balance(balance, freeze)), .. }) => {
                let answer = responses::balance_in_batch(label.account, &balance, freeze.as_ref());
                let leaves = freeze.into_iter().flat_map(|freeze| freeze.0);
                let freeze_leaves = leaves.map(|leaf| response.share(leaf)).collect();
                BalanceResponse { tag: label.tag, freeze_leaves, ..answer }
            }
            refused => GetBalanceRequest::respond(label, refused),
        };
        response.bytes += ITEM_BYTES + answer.proof.len();
        response.answers.push(answer);
    }

    fn is_empty(response: &Balances) -> bool {
        response.bytes == 0
    }

    fn is_full(response: &Balances) -> bool {
        response.bytes >= limits::RESPONSE_BYTES
    }

    fn finish(response: Balances, credit: impl FnOnce() -> Credit) -> BalanceBatch {
        let leaves = response.leaves.iter().map(|leaf| codec::encode(leaf).into()).collect();
        BalanceBatch { credit: Some(credit()), answers: response.answers, leaves }
    }
}

/// Receipts and refusals for one response, and about how many bytes they take.
#[derive(Default)]
pub struct Receipts {
    groups: Vec<Group>,
    refusals: Vec<ReceiptResponse>,
    bytes: usize,
}

impl Message for SubmitBatch {
    const HAS_HEARTBEAT: bool = true;
    type Call = SubmitRequest;
    type Response = ReceiptBatch;
    type Builder = Receipts;

    fn into_calls(self) -> Vec<SubmitRequest> {
        self.calls
    }

    fn add(response: &mut Receipts, label: Label, outcome: Outcome<SubmitRequest>) {
        match outcome {
            Ok(Reply { answer: Ok(epochal_replica::Response::Receipt(receipt)), .. }) => {
                Self::add_receipts(response, receipts::alone(label.tag, receipt));
            }
            refused => {
                response.bytes += ITEM_BYTES;
                response.refusals.push(SubmitRequest::respond(label, refused));
            }
        }
    }

    fn add_receipts(response: &mut Receipts, group: Group) {
        response.bytes += group.runs.iter().map(|run| run.len()).sum::<usize>() + size_of_val(&*group.tags);
        match response.groups.last_mut() {
            Some(last) if last.commit_proof == group.commit_proof => {
                last.runs.extend(group.runs);
                last.tags.extend(group.tags);
            }
            _ => {
                response.bytes += group.commit_proof.len();
                response.groups.push(group);
            }
        }
    }

    fn is_empty(response: &Receipts) -> bool {
        response.bytes == 0
    }

    fn is_full(response: &Receipts) -> bool {
        response.bytes >= limits::RESPONSE_BYTES
    }

    fn finish(response: Receipts, credit: impl FnOnce() -> Credit) -> ReceiptBatch {
        ReceiptBatch { credit: Some(credit()), groups: response.groups, refusals: response.refusals }
    }
}
