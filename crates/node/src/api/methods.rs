//! The API's methods, shared by gRPC and JSON. Each validates its arguments, calls the replica and builds the response.

use std::time::Duration;

use epochal_api::problem::Code;
use epochal_api::*;
use epochal_protocol::{
    AccountId, Epoch, MemberId, Position, RecordRange, Request, RequestId, Sequence, Slot, state_tree,
};
use epochal_replica::{Call, TurnStep};

use super::first_receipt;
use super::responses::{self, ApiResponse};
use crate::runtime::dispatcher::Caller;

/// Submits a signed request, and waits for its receipt.
pub async fn submit(caller: Caller, call: SubmitRequest) -> ReceiptResponse {
    let response = match submission(&call) {
        Ok(submission) => responses::receipt(caller.ask(submission).await),
        Err(flaw) => malformed(&caller, flaw),
    };
    ReceiptResponse { tag: call.tag, ..response }
}

/// Parses a submission into a call on the replica, or says why it is malformed.
pub fn submission(call: &SubmitRequest) -> Result<Call, String> {
    let request = Request::parse(call.request.clone()).map_err(|malformed| malformed.0)?;
    Ok(Call::Submit(request))
}

/// Looks up the receipt of an earlier request.
pub async fn get_receipt(caller: Caller, call: GetReceiptRequest) -> ReceiptResponse {
    let min_position = Position(call.min_position);
    match call.sender.parse().map(|sender| RequestId { sender, sequence: Sequence(call.sequence) }) {
        Ok(id) if call.through > call.sequence => responses::receipt(
            Box::pin(first_receipt::find(&caller, id, Sequence(call.through), min_position)).await,
        ),
        Ok(id) => responses::receipt(caller.ask(Call::Receipt { id, min_position }).await),
        Err(flaw) => malformed(&caller, flaw),
    }
}

/// Reads an account, with its proof.
pub async fn get_balance(caller: Caller, mut call: GetBalanceRequest) -> BalanceResponse {
    if std::mem::take(&mut call.linearizable) {
        let index = caller.ask(Call::ReadIndex).await;
        let Ok(epochal_replica::Response::Floor(floor)) = index.answer else {
            return BalanceResponse { tag: call.tag, ..responses::balance(AccountId(call.account), index) };
        };
        call.min_position = call.min_position.max(floor.0);
    }
    let response = match reading(&call) {
        Ok(reading) => responses::balance(AccountId(call.account), caller.ask(reading).await),
        Err(flaw) => malformed(&caller, flaw),
    };
    BalanceResponse { tag: call.tag, ..response }
}

/// Parses a balance read into a call on the replica, or says why it is malformed.
pub fn reading(call: &GetBalanceRequest) -> Result<Call, String> {
    if call.linearizable {
        return Err("a read in a stream cannot be `linearizable`; call GetBalance".into());
    }
    let (account, min_position) = (AccountId(call.account), Position(call.min_position));
    state_tree::address_of(account)
        .ok_or_else(|| format!("account numbers are below {}", state_tree::FIRST_ACCOUNT))?;
    Ok(Call::Balance { account, min_position })
}

/// Says an account's currency. The proof stays here, since its leaf has balances.
pub async fn get_currency(caller: Caller, call: GetCurrencyRequest) -> CurrencyResponse {
    let read =
        GetBalanceRequest { account: call.account, min_position: call.min_position, ..Default::default() };
    let BalanceResponse { epoch, position, problem, currency, .. } =
        get_balance(caller.with_access(None), read).await;
    CurrencyResponse { epoch, position, problem, currency }
}

/// Reads a page of the log, with its proof.
pub async fn get_log(caller: Caller, call: GetLogRequest) -> LogResponse {
    if call.from == 0 {
        return malformed(&caller, "the first position is 1".into());
    }
    let limit = if call.limit == 0 { u32::MAX } else { call.limit } as usize;
    responses::log(caller.ask(Call::Log { from: Position(call.from), limit }).await)
}

/// Reads a page of certified checkpoints.
pub async fn get_checkpoints(caller: Caller, call: GetCheckpointsRequest) -> CheckpointsResponse {
    let page = responses::checkpoints(caller.ask(Call::Checkpoints { from: Epoch(call.from_epoch) }).await);
    CheckpointsResponse { owner: caller.dispatcher.owner.lock().clone(), ..page }
}

/// Reads which sequence numbers a sender has used, with its proof.
pub async fn get_sequence(caller: Caller, call: GetSequenceRequest) -> SequenceResponse {
    let min_position = Position(call.min_position);
    match call.sender.parse() {
        Ok(sender) => responses::sequence(
            sender,
            caller.ask(Call::Slot { slot: Slot::Window(sender), min_position }).await,
        ),
        Err(flaw) => malformed(&caller, flaw),
    }
}

/// Reads a page of the directory, with its proof.
pub async fn get_directory(caller: Caller, call: GetDirectoryRequest) -> DirectoryResponse {
    let (from, min_position) = (MemberId(call.from_member), Position(call.min_position));
    responses::directory(caller.ask(Call::Directory { from, min_position }).await)
}

/// Reads some of the ledger's own records, with their proof.
pub async fn get_records(caller: Caller, call: GetRecordsRequest) -> RecordsResponse {
    let min_position = Position(call.min_position);
    match RecordRange::new(call.from, if call.count == 0 { RecordRange::MAX } else { call.count }) {
        Some(range) => responses::records(caller.ask(Call::Records { range, min_position }).await),
        None => malformed(&caller, format!("ask for at most {} records, all below 2^40", RecordRange::MAX)),
    }
}

/// What a request for the status asks of the replica.
pub fn status_call(request: GetStatusRequest) -> Call {
    let step = match request {
        GetStatusRequest { end_turn: true, .. } => TurnStep::End,
        GetStatusRequest { ask_turn: attempt @ 1.., .. } => TurnStep::Ask(attempt),
        GetStatusRequest { take_turn: attempt @ 1.., voted_within_ms, .. } => {
            TurnStep::Take { attempt, voted_within: Duration::from_millis(voted_within_ms) }
        }
        _ => return Call::Status,
    };
    Call::Turn(step.into())
}

/// Reads the node's status by this call. Returns `None` if the replica is stuck, the connection has no credit, or a turn cannot be recorded.
pub async fn get_status(caller: Caller, call: Call, is_brief: bool) -> Option<StatusResponse> {
    let may_change_turn = matches!(&call, Call::Turn(step) if !matches!(**step, TurnStep::Ask(_)));
    let status = caller.status_by(call).await?;
    if may_change_turn {
        // The operator must not hear of a turn that a crash could still end.
        let (store, has_turn) = (caller.dispatcher.store.upgrade()?, status.turn.is_some());
        let kept = tokio::task::spawn_blocking(move || store.keep_turn(has_turn)).await.ok()?;
        kept.inspect_err(|error| tracing::error!(%error, "cannot record the turn to stop")).ok()?;
    }
    Some(StatusResponse {
        epoch: status.epoch.0,
        position: status.position.0,
        network: status.network.to_string(),
        checkpoint: status.checkpoint.to_string(),
        view: status.view.0,
        leader: status.leader.0,
        role: status.role.to_string(),
        ready: caller.dispatcher.is_ready(&status),
        serving: caller.dispatcher.is_serving(&status),
        detail: if is_brief {
            String::new()
        } else {
            serde_json::to_string(&caller.dispatcher.detail(&status)).ok()?
        },
    })
}

/// Lets a call of a stream go on to the replica, unless it is malformed or forbidden.
pub fn admit<R: ApiResponse>(caller: &Caller, parsed: Result<Call, String>) -> Result<Call, R> {
    let call = parsed.map_err(|flaw| malformed::<R>(caller, flaw))?;
    caller.check(&call).map_err(|error| refused::<R>(caller, error))?;
    Ok(call)
}

/// Counts a refusal that the replica did not make, and builds its response.
pub fn refused<R: ApiResponse>(caller: &Caller, error: epochal_replica::CallError) -> R {
    responses::unanswered(caller.dispatcher.metrics.refusal(error))
}

/// Counts a malformed call, and builds its response.
pub fn malformed<R: ApiResponse>(caller: &Caller, message: String) -> R {
    caller.dispatcher.metrics.refused(epochal_replica::CallError::Malformed(""));
    let (epoch, position) = caller.dispatcher.metrics.epoch_and_position();
    R::failed(epoch, position, Problem { code: Code::Malformed.into(), message, ..Problem::default() })
}
