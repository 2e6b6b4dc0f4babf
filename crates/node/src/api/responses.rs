//! Builds the API's responses from the replica's replies.

use epochal_api::{
    self as api, AccountsResponse, BalanceResponse, CheckpointsResponse, CurrencyResponse, DirectoryResponse,
    FeedResponse, LogResponse, ReceiptResponse, RecordsResponse, SequenceResponse, StatementResponse,
};
use epochal_protocol::state_tree::LeafProof;
use epochal_protocol::{
    Account, AccountId, Balance, CommitProof, Epoch, Freeze, FreezeProof, Hash, Position, Sender, Sequences,
    codec,
};
use epochal_replica::{CallError, Reply, Response};

use crate::api::codes::{code_of, outcome_name};
use crate::limits;

/// What all responses have in common.
pub trait ApiResponse: Default + serde::Serialize {
    /// A response that holds only a problem, and where the node stood.
    fn failed(epoch: Epoch, position: Position, problem: api::Problem) -> Self;
    /// The problem, if the call did not succeed.
    fn problem(&self) -> Option<&api::Problem>;
}

macro_rules! responses {
    ($($name:ident),*) => {$(
        impl ApiResponse for $name {
            fn failed(epoch: Epoch, position: Position, problem: api::Problem) -> Self {
                Self { epoch: epoch.0, position: position.0, problem: Some(problem), ..Self::default() }
            }

            fn problem(&self) -> Option<&api::Problem> {
                self.problem.as_ref()
            }
        }
    )*};
}

responses!(
    ReceiptResponse,
    BalanceResponse,
    CurrencyResponse,
    LogResponse,
    StatementResponse,
    FeedResponse,
    AccountsResponse,
    CheckpointsResponse,
    DirectoryResponse,
    RecordsResponse,
    SequenceResponse
);

/// The response to a submission or to the look-up of a receipt.
pub fn receipt(reply: Reply) -> ReceiptResponse {
    let Ok(Response::Receipt(receipt)) = &reply.answer else { return unanswered(reply) };
    ReceiptResponse {
        epoch: receipt.entry.epoch.0,
        position: receipt.entry.position.0,
        receipt: codec::encode(receipt).into(),
        outcome: receipt.entry.request().map(|(_, outcome)| outcome_name(outcome)).unwrap_or_default(),
        ..Default::default()
    }
}

/// The response to a read of the account `id`.
pub fn balance(id: AccountId, reply: Reply) -> BalanceResponse {
    let Ok(Response::Balance(balance, freeze)) = &reply.answer else { return unanswered(reply) };
    let leaves = freeze.iter().flat_map(|freeze| &freeze.0);
    let freeze_proof = leaves.map(|leaf| codec::encode(leaf).into()).collect();
    BalanceResponse { freeze_proof, ..balance_in_batch(id, balance, freeze.as_ref()) }
}

/// The same without the leaves that prove the governors' freeze, which the answers of a batch share.
pub fn balance_in_batch(id: AccountId, balance: &Balance, freeze: Option<&FreezeProof>) -> BalanceResponse {
    let ((epoch, position), found) =
        (proven_at(&balance.commit_proof), account_in(&balance.proof, freeze, id));
    let account = found.map(|(account, _)| account);
    let frozen = found.map(|(account, governors)| account.frozen.with(governors)).unwrap_or_default();
    BalanceResponse {
        epoch,
        position,
        problem: None,
        proof: codec::encode(balance).into(),
        exists: account.is_some(),
        balance: account.map_or(0, |account| account.balance),
        currency: account.map(|account| account.currency.to_string()).unwrap_or_default(),
        owner: account.map_or(0, |account| account.owner.0),
        debits_frozen: frozen.debits,
        credits_frozen: frozen.credits,
        ..Default::default()
    }
}

/// The response to a read of the log.
pub fn log(reply: Reply) -> LogResponse {
    let Ok(Response::Log(page)) = &reply.answer else { return unanswered(reply) };
    let (epoch, position) = proven_at(&page.commit_proof);
    let next = page.proved.entries.last().map_or(0, |last| last.position.next().0);
    LogResponse { epoch, position, problem: None, page: codec::encode(page).into(), next }
}

/// The response to a read of checkpoints.
pub fn checkpoints(reply: Reply) -> CheckpointsResponse {
    let Ok(Response::Checkpoints { page, is_caught_up }) = &reply.answer else { return unanswered(reply) };
    let mut bytes = 0;
    let encoded = page.iter().map(codec::encode).take_while(|checkpoint| {
        let is_first = bytes == 0;
        bytes += checkpoint.len();
        is_first || bytes <= limits::PAGE_BYTES
    });
    let checkpoints = encoded.map(Into::into).collect();
    let (epoch, position) = (reply.epoch.0, reply.position.0);
    CheckpointsResponse {
        epoch,
        position,
        problem: None,
        checkpoints,
        caught_up: *is_caught_up,
        owner: String::new(),
    }
}

/// The response to a read of a sender's sequence numbers.
pub fn sequence(sender: Sender, reply: Reply) -> SequenceResponse {
    let Ok(Response::Slot(proof)) = &reply.answer else { return unanswered(reply) };
    let root = proof.commit_proof.ledger_head().map_or(Hash::ZERO, |head| head.state_root);
    let Ok(Some(Sequences { floor, next })) = proof.sequences(sender, &root) else {
        return unanswered(Reply { answer: Err(CallError::UnknownSender), ..reply });
    };
    let ((epoch, position), proof) = (proven_at(&proof.commit_proof), codec::encode(proof).into());
    SequenceResponse { epoch, position, problem: None, floor: floor.0, next: next.0, proof }
}

/// The response to a read of the directory.
pub fn directory(reply: Reply) -> DirectoryResponse {
    let Ok(Response::Directory(page)) = &reply.answer else { return unanswered(reply) };
    let (epoch, position) = proven_at(&page.commit_proof);
    DirectoryResponse { epoch, position, problem: None, page: codec::encode(page).into() }
}

/// The response to a read of the ledger's own records.
pub fn records(reply: Reply) -> RecordsResponse {
    let Ok(Response::Records(records)) = &reply.answer else { return unanswered(reply) };
    let (epoch, position) = proven_at(&records.commit_proof);
    RecordsResponse { epoch, position, problem: None, records: codec::encode(records).into() }
}

/// Reads an account and what the governors have frozen of its bank, without verifying the proofs.
pub fn account_in(
    proof: &LeafProof,
    freeze: Option<&FreezeProof>,
    id: AccountId,
) -> Option<(Account, Freeze)> {
    let account = Account::from_record(&proof.records_from(id.0)[0])?;
    let read = |freeze: &FreezeProof| freeze.read(account.owner, |_, _| Ok(())).expect("the ledger made it");
    Some((account, freeze.map(read).unwrap_or_default()))
}

/// The response for a reply that is a problem.
pub fn unanswered<R: ApiResponse>(reply: Reply) -> R {
    R::failed(
        reply.epoch,
        reply.position,
        problem(reply.answer.expect_err("an answer is of its call's kind")),
    )
}

/// An error as the API words it.
pub fn problem(error: CallError) -> api::Problem {
    let retry_after_ms = error.retry_after().map_or(0, |delay| delay.as_millis() as u32);
    let pending = matches!(error, CallError::Pending | CallError::PendingWithoutQuorum);
    api::Problem { code: code_of(error).into(), message: error.to_string(), retry_after_ms, pending }
}

pub fn proven_at(commit_proof: &CommitProof) -> (u64, u64) {
    commit_proof.ledger_head().map_or((0, 0), |ledger_head| (ledger_head.epoch.0, ledger_head.position.0))
}
