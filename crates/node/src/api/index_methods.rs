//! The API's methods that look a client up in the account index.

use epochal_api::{AccountsResponse, FeedResponse, GetAccountsRequest, GetFeedRequest};
use epochal_protocol::{AccountId, ClientId, Position, codec};

use super::methods::{at_most, from_index, refused};
use super::responses::proven_at;
use crate::access::Read;
use crate::account_index::FeedPage;
use crate::limits;
use crate::runtime::dispatcher::Caller;

/// Reads a page of the entries that name a client's accounts.
pub async fn get_feed(caller: Caller, call: GetFeedRequest) -> FeedResponse {
    let caller = match caller.for_index(Read::Feed { client: ClientId(call.client) }) {
        Ok(permitted) => permitted,
        Err(error) => return refused(&caller, error),
    };
    let (client, from) = (ClientId(call.client), Position(call.from));
    let limit = at_most(call.limit, limits::STATEMENT_ENTRIES);
    let page = match &caller.dispatcher.statements {
        Some(index) => {
            index.feed(&caller, client, from, limit, Position(call.min_position), call.accepts_lacking).await
        }
        None => None,
    };
    from_index(&caller, page, |_, (page, proof)| {
        let (epoch, position) = proven_at(&proof.slot.commit_proof);
        let (notices, lacking) = match page {
            FeedPage::Notices(notices) => (notices, Vec::new()),
            FeedPage::Lacking(items) => (Vec::new(), codec::encode(&items)),
        };
        let (notices, proof) = (codec::encode(&notices).into(), codec::encode(&proof).into());
        FeedResponse { epoch, position, problem: None, notices, proof, lacking: lacking.into() }
    })
}

/// Reads a page of the numbers of a client's accounts.
pub async fn get_accounts(caller: Caller, call: GetAccountsRequest) -> AccountsResponse {
    let caller = match caller.for_index(Read::Accounts { client: ClientId(call.client) }) {
        Ok(permitted) => permitted,
        Err(error) => return refused(&caller, error),
    };
    let (client, from) = (ClientId(call.client), AccountId(call.from));
    let limit = at_most(call.limit, [limits::LISTED_ACCOUNTS; 2]);
    let page = match &caller.dispatcher.statements {
        Some(index) => index.accounts(&caller, client, from, limit, Position(call.min_position)).await,
        None => None,
    };
    from_index(&caller, page, |_, (accounts, proof)| {
        let (epoch, position) = proven_at(&proof.slot.commit_proof);
        let accounts = accounts.into_iter().map(|account| account.0).collect();
        AccountsResponse { epoch, position, problem: None, accounts, proof: codec::encode(&proof).into() }
    })
}
