//! The API's methods that look something up in the account index.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochal_api::problem::Code;
use epochal_api::{
    AccountsResponse, FeedResponse, GetAccountsRequest, GetFeedRequest, GetStatementRequest, Problem,
    StatementResponse, statement_response,
};
use epochal_protocol::{AccountId, ClientId, Line, ListProof, Position, Time, codec};
use epochal_replica::CallError;

use super::methods::{malformed, refused};
use super::responses::{ApiResponse, proven_at};
use crate::access::Read;
use crate::account_index::{FeedForm, FeedPage, FeedQuery, Index, Page, Proved, Query};
use crate::limits;
use crate::runtime::dispatcher::Caller;

/// Reads a page of an account's statement.
pub async fn get_statement(caller: Caller, call: GetStatementRequest) -> StatementResponse {
    serve(caller, Read::Statement { account: AccountId(call.account) }, |caller, index| {
        statement(caller, index, call)
    })
    .await
}

async fn statement(caller: Caller, index: Arc<Index>, call: GetStatementRequest) -> StatementResponse {
    let account = AccountId(call.account);
    let reference = match (!call.reference.is_empty()).then(|| call.reference.parse()).transpose() {
        Ok(reference) => reference,
        Err(flaw) => return malformed(&caller, format!("the reference: {flaw}")),
    };
    let query = Query {
        account,
        reference,
        from: Position(call.from),
        since: (call.since > 0).then_some(Time(call.since)),
        limit: entries(call.limit, call.shares_proof),
        shares_proof: call.shares_proof,
        min_position: Position(call.min_position),
    };
    let Page { proved, through, next, lines_left } = match index.page(&caller, query).await {
        Ok(page) => page,
        Err(problem) => return refused(&caller, problem),
    };
    let plain = |Line { position, time, movement, change, balance, .. }| statement_response::Line {
        position: position.0,
        debit: u64::try_from(-change).unwrap_or(0),
        credit: u64::try_from(change).unwrap_or(0),
        balance,
        other_account: if movement.from == Some(account) { movement.to } else { movement.from }
            .map(|other| other.0),
        reference: movement.reference.map(|reference| reference.to_string()),
        kind: movement.kind.name().into(),
        hold: movement.hold.map(|hold| hold.0),
        time: time.0,
        index: movement.index,
    };
    let (epoch, next) = (caller.dispatcher.metrics.epoch_and_position().0.0, next.map_or(0, |next| next.0));
    let page = StatementResponse { epoch, position: through.0, next, lines_left, ..Default::default() };
    match proved {
        Proved::Apart(postings, lines) => StatementResponse {
            postings: encode(&postings),
            lines: lines.into_iter().map(plain).collect(),
            ..page
        },
        Proved::Together(entries, commit_proof) => {
            StatementResponse { entries: encode(&(entries, commit_proof)), ..page }
        }
    }
}

/// Reads a page of the entries that name a client's accounts.
pub async fn get_feed(caller: Caller, call: GetFeedRequest) -> FeedResponse {
    serve(caller, Read::Feed { client: ClientId(call.client) }, |caller, index| feed(caller, index, call))
        .await
}

async fn feed(caller: Caller, index: Arc<Index>, call: GetFeedRequest) -> FeedResponse {
    let client = ClientId(call.client);
    let form = match call {
        GetFeedRequest { items_only: true, .. } => FeedForm::ItemsOnly,
        GetFeedRequest { shares_proof: true, .. } => FeedForm::SharedProof,
        _ => FeedForm::Receipts,
    };
    let query = FeedQuery {
        client,
        from: Position(call.from),
        limit: entries(call.limit, form != FeedForm::Receipts),
        form,
        accepts_lacking: call.accepts_lacking,
        min_position: Position(call.min_position),
        wait: limits::FEED_WAIT.min(Duration::from_millis(call.wait_ms.into())),
    };
    let proved = |proof: ListProof, items_left| {
        let ((epoch, position), notices) = (proven_at(&proof.slot.commit_proof), encode(&Vec::<u8>::new()));
        FeedResponse { epoch, position, notices, proof: encode(&proof), items_left, ..Default::default() }
    };
    match index.feed(&caller, query).await {
        Ok(FeedPage::Notices(notices, proof, left)) => {
            FeedResponse { notices: encode(&notices), ..proved(proof, left) }
        }
        Ok(FeedPage::Items(items, entries, proof, left)) => FeedResponse {
            items: encode(&items),
            entries: entries.as_ref().map(encode).unwrap_or_default(),
            ..proved(proof, left)
        },
        Ok(FeedPage::Lacking(items, proof, left)) => {
            FeedResponse { lacking: encode(&items), ..proved(proof, left) }
        }
        Ok(FeedPage::Unchained(slot, lost_until)) => FeedResponse {
            proof: encode(&ListProof { slot, previous: None, path: Vec::new() }),
            lost_until: lost_until.map_or(0, |position| position.0),
            ..refused(&caller, CallError::HistoryMissing)
        },
        Err(problem) => refused(&caller, problem),
    }
}

/// Reads a page of the numbers of a client's accounts.
pub async fn get_accounts(caller: Caller, call: GetAccountsRequest) -> AccountsResponse {
    serve(caller, Read::Accounts { client: ClientId(call.client) }, |caller, index| {
        accounts(caller, index, call)
    })
    .await
}

async fn accounts(caller: Caller, index: Arc<Index>, call: GetAccountsRequest) -> AccountsResponse {
    let client = ClientId(call.client);
    let limit = at_most(call.limit, [limits::LISTED_ACCOUNTS; 2]);
    match index.accounts(&caller, client, AccountId(call.from), limit, Position(call.min_position)).await {
        Ok((accounts, proof)) => {
            let (epoch, position) = proven_at(&proof.slot.commit_proof);
            let accounts = accounts.into_iter().map(|account| account.0).collect();
            AccountsResponse { epoch, position, problem: None, accounts, proof: encode(&proof) }
        }
        Err(problem) => refused(&caller, problem),
    }
}

/// Answers from the index, if the credential may make this read both when the call begins and when its answer is ready.
async fn serve<R: ApiResponse, F: Future<Output = R>>(
    caller: Caller,
    read: Read,
    answer: impl FnOnce(Caller, Arc<Index>) -> F,
) -> R {
    let (permitted, index) = match admit(&caller, read) {
        Ok(admitted) => admitted,
        Err(refusal) => return refusal,
    };
    let response = answer(permitted, index).await;
    if caller.may_still(read) { response } else { refused(&caller, CallError::Forbidden) }
}

/// The index and a caller for it, if the node keeps one and the credential may make this read.
fn admit<R: ApiResponse>(caller: &Caller, read: Read) -> Result<(Caller, Arc<Index>), R> {
    let permitted = caller.for_index(read).map_err(|error| refused::<R>(caller, error))?;
    let index = caller.dispatcher.statements.clone().ok_or_else(|| {
        let message = "this node keeps no account statements; ask one that has founded-from/ in its home, or `[statements]` in its config";
        let (epoch, position) = caller.dispatcher.metrics.epoch_and_position();
        R::failed(epoch, position, Problem { code: Code::NoStatements.into(), message: message.into(), ..Problem::default() })
    });
    Ok((permitted, index?))
}

/// How many entries a page may have. Receipts take far more room than one proof does.
fn entries(asked: u32, has_no_receipts: bool) -> usize {
    let [usual, most] = limits::STATEMENT_ENTRIES;
    at_most(asked, [usual, if has_no_receipts { limits::SHARED_PAGE_ENTRIES } else { most }])
}

/// A limit of 0 asks for the usual number.
fn at_most(asked: u32, [usual, most]: [usize; 2]) -> usize {
    if asked == 0 { usual } else { most.min(asked as usize) }
}

fn encode(value: &impl borsh::BorshSerialize) -> Bytes {
    codec::encode(value).into()
}
