//! Reads a feed out of the log itself, where no endpoint can prove its pages.
//!
//! A feed's items form a chain of hashes. If some are lost with waived entries, and no index saw them, then no chain leads to those
//! that follow. But those are just the entries that name the client's accounts, and both the log and the list of accounts are proved.

use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{AccountId, ClientId, Entry, LedgerHead, Movement, Notice, Position};

use crate::feed_page::{Content, FeedEntry, Form, Page};
use crate::transport::connection::Connection;
use crate::{Client, Error};

/// So many receipts are fetched for one page, each with a call of its own.
const MOST_RECEIPTS: usize = 32;

/// A reading of the log up to one ledger head.
pub struct Scan {
    pub head: LedgerHead,
    /// How many items the feed has under that head.
    pub count: u64,
    source: Arc<Connection>,
    /// All that the client owned by then, ascending.
    accounts: Vec<AccountId>,
}

impl Scan {
    /// The client must have verified the page's head. `deadline` applies to each page of accounts.
    pub async fn begin(
        client: &Client,
        owner: ClientId,
        page: Page,
        count: u64,
        deadline: Duration,
    ) -> Result<Self, Error> {
        let mut accounts = Vec::<AccountId>::new();
        loop {
            let from = accounts.last().map_or(AccountId(0), |last| AccountId(last.0 + 1));
            match client.account_numbers(owner, from, deadline).await?.0 {
                more if more.is_empty() => {
                    return Ok(Self { head: page.head, count, source: page.source, accounts });
                }
                more => accounts.extend(more),
            }
        }
    }

    /// What one page of the log has of the feed, which may be nothing.
    pub async fn read(
        &self,
        client: &Client,
        from: Position,
        form: Form,
        deadline: Duration,
    ) -> Result<Page, Error> {
        let mut entries = client.log(from, 0, deadline).await?;
        entries.retain(|entry| entry.position <= self.head.position);
        let mut next = entries.last().map_or(self.head.position, |last| last.position).next();
        let mut own = Vec::from_iter(entries.into_iter().filter_map(|entry| self.if_own(entry)));
        let content = if form == Form::Receipts {
            next = own.get(MOST_RECEIPTS).map_or(next, |left| left.entry.position);
            own.truncate(MOST_RECEIPTS);
            let notice = async |FeedEntry { entry, accounts }| {
                Ok::<_, Error>(Notice {
                    receipt: client.receipt_at(entry.position, deadline).await?,
                    accounts,
                })
            };
            Content::Notices(futures_util::future::try_join_all(own.into_iter().map(notice)).await?)
        } else {
            Content::Entries(own)
        };
        Ok(Page { content, next, head: self.head, is_last: false, source: self.source.clone() })
    }

    fn if_own(&self, entry: Entry) -> Option<FeedEntry> {
        let mut accounts = Vec::from_iter(entry.movements().iter().flat_map(Movement::accounts));
        accounts.retain(|account| self.accounts.binary_search(account).is_ok());
        accounts.sort_unstable();
        accounts.dedup();
        (!accounts.is_empty()).then_some(FeedEntry { entry, accounts })
    }
}
