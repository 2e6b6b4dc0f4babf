//! The methods as gRPC. An application error is the `problem` field of a response; a gRPC status means that the call failed.

use std::time::Duration;

use axum::Router;
use epochal_api::ledger_server::{Ledger, LedgerServer, SERVICE_NAME};
use epochal_api::problem::Code;
use epochal_api::*;
use epochal_replica::CallError;
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use tonic::{Request, Status, Streaming};
use tower::util::MapResponseLayer;

use super::buffers::drop_grown_buffers;
use super::metering::Kind;
use super::streams::Answers;
use super::{index_methods, methods};
use crate::limits;
use crate::runtime::dispatcher::Caller;

type Answer<T> = Result<tonic::Response<T>, Status>;
type Pages = BoxStream<'static, Result<LogResponse, Status>>;

const NOT_THE_OPERATOR: &str = "a turn to stop takes the credential that this node's config.toml names `own`; use `--token-file` with its home's own.token";

struct Grpc;

/// The routes of the gRPC service.
pub fn routes() -> Router {
    let service = LedgerServer::new(Grpc).max_decoding_message_size(limits::CALL_BYTES);
    let routes = Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), service);
    routes.layer(MapResponseLayer::new(drop_grown_buffers))
}

/// How the body of a call to this path is read, if it is one of gRPC's.
pub fn kind_of(path: &str) -> Option<Kind> {
    match path.strip_prefix('/')?.strip_prefix(SERVICE_NAME)? {
        "/SubmitStream" | "/SubmitBatches" | "/BalanceStream" | "/BalanceBatches" => Some(Kind::GrpcStream),
        _ => Some(Kind::GrpcUnary),
    }
}

async fn call<Q, A>(request: Request<Q>, method: impl AsyncFnOnce(Caller, Q) -> A) -> Answer<A> {
    let (_, mut extensions, body) = request.into_parts();
    let caller = extensions.remove().expect("each request is given its connection's caller");
    Ok(method(caller, body).await.into())
}

#[tonic::async_trait]
impl Ledger for Grpc {
    type SubmitStreamStream = Answers<SubmitRequest>;
    type BalanceStreamStream = Answers<GetBalanceRequest>;
    type SubmitBatchesStream = Answers<SubmitBatch>;
    type BalanceBatchesStream = Answers<GetBalanceBatch>;
    type FollowLogStream = Pages;

    async fn submit(&self, request: Request<SubmitRequest>) -> Answer<ReceiptResponse> {
        call(request, methods::submit).await
    }

    async fn submit_stream(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Answer<Self::SubmitStreamStream> {
        call(request, async |caller, calls| Answers::new(caller, calls)).await
    }

    async fn submit_batches(
        &self,
        request: Request<Streaming<SubmitBatch>>,
    ) -> Answer<Self::SubmitBatchesStream> {
        call(request, async |caller, calls| Answers::new(caller, calls)).await
    }

    async fn get_receipt(&self, request: Request<GetReceiptRequest>) -> Answer<ReceiptResponse> {
        call(request, methods::get_receipt).await
    }

    async fn get_balance(&self, request: Request<GetBalanceRequest>) -> Answer<BalanceResponse> {
        call(request, methods::get_balance).await
    }

    async fn balance_stream(
        &self,
        request: Request<Streaming<GetBalanceRequest>>,
    ) -> Answer<Self::BalanceStreamStream> {
        call(request, async |caller, calls| Answers::new(caller, calls)).await
    }

    async fn balance_batches(
        &self,
        request: Request<Streaming<GetBalanceBatch>>,
    ) -> Answer<Self::BalanceBatchesStream> {
        call(request, async |caller, calls| Answers::new(caller, calls)).await
    }

    async fn get_currency(&self, request: Request<GetCurrencyRequest>) -> Answer<CurrencyResponse> {
        call(request, methods::get_currency).await
    }

    async fn get_log(&self, request: Request<GetLogRequest>) -> Answer<LogResponse> {
        call(request, methods::get_log).await
    }

    async fn follow_log(&self, request: Request<GetLogRequest>) -> Answer<Self::FollowLogStream> {
        // tonic applies the deadline only until the response begins.
        let timeout =
            request.metadata().get("grpc-timeout").and_then(|text| parse_timeout(text.to_str().ok()?));
        call(request, async |caller, first| end_after(timeout, follow(caller, first))).await
    }

    async fn get_statement(&self, request: Request<GetStatementRequest>) -> Answer<StatementResponse> {
        call(request, index_methods::get_statement).await
    }

    async fn get_feed(&self, request: Request<GetFeedRequest>) -> Answer<FeedResponse> {
        call(request, index_methods::get_feed).await
    }

    async fn get_accounts(&self, request: Request<GetAccountsRequest>) -> Answer<AccountsResponse> {
        call(request, index_methods::get_accounts).await
    }

    async fn get_checkpoints(&self, request: Request<GetCheckpointsRequest>) -> Answer<CheckpointsResponse> {
        call(request, methods::get_checkpoints).await
    }

    async fn get_directory(&self, request: Request<GetDirectoryRequest>) -> Answer<DirectoryResponse> {
        call(request, methods::get_directory).await
    }

    async fn get_records(&self, request: Request<GetRecordsRequest>) -> Answer<RecordsResponse> {
        call(request, methods::get_records).await
    }

    async fn get_sequence(&self, request: Request<GetSequenceRequest>) -> Answer<SequenceResponse> {
        call(request, methods::get_sequence).await
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Answer<StatusResponse> {
        let status = call(request, async |caller, request: GetStatusRequest| {
            let call = methods::status_call(request);
            if matches!(caller.check(&call), Err(CallError::Forbidden)) {
                return Err(Status::unauthenticated(NOT_THE_OPERATOR));
            }
            if let Some(store) = caller.dispatcher.store.upgrade().filter(|_| request.read_back) {
                store.want_pruned_read_back();
            }
            let status = methods::get_status(caller, call, request.brief).await;
            status.ok_or_else(|| Status::unavailable("too many calls at once"))
        });
        status.await?.into_inner().map(Into::into)
    }
}

/// Reads the value of `grpc-timeout`: up to eight digits, and a unit.
fn parse_timeout(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(digits.parse().ok()?)
}

fn end_after(timeout: Option<Duration>, pages: Pages) -> Pages {
    let Some(timeout) = timeout else { return pages };
    let pages = pages.take_until(Box::pin(tokio::time::sleep(timeout)));
    Box::pin(stream::unfold(pages, |mut pages| async {
        let page = pages.next().await;
        let late = || pages.take_result().map(|()| Err(Status::deadline_exceeded("the call's time is up")));
        Some((page.or_else(late)?, pages))
    }))
}

/// Streams pages of the log. It waits at the head, and ends after any other problem.
fn follow(caller: Caller, first: GetLogRequest) -> Pages {
    Box::pin(stream::unfold(Some((caller, first)), |state| async {
        let (caller, call) = state?;
        loop {
            let page = methods::get_log(caller.clone(), call).await;
            match &page.problem {
                Some(problem) if problem.code() == Code::NotYet => {
                    tokio::time::sleep(Duration::from_millis(problem.retry_after_ms.into())).await;
                }
                Some(_) => return Some((Ok(page), None)),
                None => {
                    let next = GetLogRequest { from: page.next, ..call };
                    return Some((Ok(page), Some((caller, next))));
                }
            }
        }
    }))
}
