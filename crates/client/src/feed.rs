//! Follows what happens to one client's accounts, without reading the whole log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetFeedRequest;
use epochal_protocol::{AccountId, ClientId, Entry, Epoch, Hold, Movement, Notice, Position, Time, codec};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::transport::attempt::AttemptError;
use crate::transport::endpoint::Endpoint;
use crate::{Client, Error, Stage, limits};

/// How long [`Feed::next`] waits before it asks again.
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long it gives each attempt.
const ATTEMPT: Duration = Duration::from_secs(30);

/// One movement that names one of the client's accounts. Both the movement and the ownership are proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct FeedItem {
    /// The position of its entry, which several items may share.
    pub position: Position,
    /// The entry's epoch.
    pub epoch: Epoch,
    /// The entry's time.
    pub time: Time,
    /// The client's account.
    pub account: AccountId,
    /// What moved, and why.
    pub movement: Movement,
    /// The change in that account's balance.
    pub change: i128,
    /// If the entry placed a hold that this account may accept, the hold's terms.
    pub incoming_hold: Option<Hold>,
}

/// The payments and holds of one client's accounts, in the order of the log.
///
/// Every endpoint is asked, and nothing is left out if one that answers is honest and keeps statements. Most must
/// answer, and so must most of those that have served this feed before. That is no proof, so reconcile each day with [`Client::proved_statement`].
pub struct Feed {
    client: Client,
    owner: ClientId,
    next: Position,
    /// The accounts that are proved to be the owner's. An account never changes hands.
    own: BTreeSet<AccountId>,
    /// Keeps a connection to each endpoint open from one poll to the next.
    witnesses: Vec<(Arc<Endpoint>, Client)>,
    /// Whether each endpoint's latest answer was a page, or to turn the call down as one that keeps no statements does.
    keeps: BTreeMap<String, bool>,
}

/// One node's answer. Its notices are verified.
struct Page {
    notices: Vec<Notice>,
    /// How far the node says that it has read the log.
    through: Position,
    source: Arc<Endpoint>,
}

impl Client {
    /// The feed of a client's accounts from a position on. Some endpoint must keep statements.
    pub fn feed(&self, owner: ClientId, from: Position) -> Feed {
        Feed {
            client: self.clone(),
            owner,
            next: from,
            own: BTreeSet::new(),
            witnesses: Vec::new(),
            keeps: BTreeMap::new(),
        }
    }
}

impl Feed {
    /// Where to resume. Store it together with what you did about the items so far.
    pub fn position(&self) -> Position {
        self.next
    }

    /// Waits for at least one item, however long that takes. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Vec<FeedItem>, Error> {
        loop {
            match self.poll(ATTEMPT).await {
                Ok(items) if !items.is_empty() => return Ok(items),
                Ok(_) | Err(Error::Unknown { .. }) => tokio::time::sleep(POLL_PERIOD).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// The next items, or none if there is nothing new. All the items of one entry come together.
    pub async fn poll(&mut self, deadline: Duration) -> Result<Vec<FeedItem>, Error> {
        let pages = self.pages(deadline).await?;
        let named = pages.iter().flat_map(|page| &page.notices).flat_map(|notice| &notice.accounts);
        let unproved: BTreeSet<_> = named.filter(|id| !self.own.contains(id)).copied().collect();
        let proved = self.client.owned_by(self.owner, unproved.into_iter().collect(), deadline).await?;
        self.own.extend(proved.into_iter().map(|(id, _)| id));
        let entries = self.merge(pages);
        // Only a verified entry moves the feed on, so that no node can make it skip what is yet to come.
        self.next = entries.last().map_or(self.next, |last| last.position.next());
        Ok(entries.iter().flat_map(|entry| self.items(entry)).collect())
    }

    /// Fails unless most of the endpoints answer, and most of the known keepers. Otherwise a Byzantine one could hide a
    /// payment whenever an honest one restarts.
    async fn pages(&mut self, deadline: Duration) -> Result<Vec<Page>, Error> {
        let first = self.fetch(&self.client, deadline).await?;
        self.witnesses = self.client.at_each_endpoint();
        let this = &*self;
        let others = this.witnesses.iter().filter(|(endpoint, _)| !Arc::ptr_eq(endpoint, &first.source));
        let mut waiting: FuturesUnordered<_> = others
            .map(|(endpoint, alone)| {
                this.fetch(alone, deadline).map(move |page| (endpoint.url.clone(), page))
            })
            .collect();
        let (mut keeps, patience) = (this.keeps.clone(), Instant::now() + limits::BACKGROUND_TIMEOUT);
        keeps.insert(first.source.url.clone(), true);
        let mut pages = vec![first];
        let is_majority = loop {
            let count =
                |said| this.witnesses.iter().filter(|(each, _)| keeps.get(&each.url) == Some(&said)).count();
            let is_majority =
                2 * pages.len() > count(true) && 2 * (pages.len() + count(false)) > this.witnesses.len();
            let answer = match is_majority {
                true => timeout_at(patience, waiting.next()).await.unwrap_or(None),
                false => waiting.next().await,
            };
            let Some((url, page)) = answer else { break is_majority };
            if matches!(page, Ok(_) | Err(Error::Declined { .. } | Error::Rejected { .. })) {
                keeps.insert(url, page.is_ok());
                pages.extend(page.ok());
            }
        };
        drop(waiting);
        self.keeps = keeps;
        self.client.network().check_trust()?;
        is_majority.then_some(pages).ok_or_else(|| Error::Unknown {
            code: None,
            stage: Stage::Pending,
            reason: "too few of the endpoints that may keep statements gave the feed".into(),
        })
    }

    /// The entries of all the pages, as far as every one of them reaches. Beyond that, the honest one may have more.
    fn merge(&self, pages: Vec<Page>) -> Vec<Entry> {
        let (mut entries, mut end) = (BTreeMap::new(), Position(u64::MAX));
        for Page { mut notices, through, .. } in pages {
            if notices.is_empty() {
                end = end.min(through);
            }
            // Others' entries would let a node hold the feed back to one entry of the log at a time.
            notices.retain(|notice| notice.accounts.iter().any(|id| self.own.contains(id)));
            end = notices.last().map_or(end, |last| end.min(last.receipt.entry.position));
            entries.extend(
                notices.into_iter().map(|notice| (notice.receipt.entry.position, notice.receipt.entry)),
            );
        }
        entries.into_values().take_while(|entry| entry.position <= end).collect()
    }

    async fn fetch(&self, client: &Client, deadline: Duration) -> Result<Page, Error> {
        let (from, seen) = (self.next, client.seen());
        let call = GetFeedRequest { client: self.owner.0, from: from.0, limit: 0, min_position: seen.0 };
        let fetched = client.ask(deadline, |connection| async move {
            let answer = connection.api()?.get_feed(call).await?.into_inner();
            AttemptError::if_any(answer.problem)?;
            let (notices, mut next): (Vec<Notice>, _) = (codec::decode(&answer.notices)?, from);
            for Notice { receipt, accounts } in &notices {
                client.verify(receipt, &connection).await?;
                let named: BTreeSet<_> =
                    receipt.entry.movements().iter().flat_map(Movement::accounts).collect();
                if receipt.entry.position < next || !accounts.iter().all(|id| named.contains(id)) {
                    return Err(AttemptError::Invalid(
                        "the feed is out of order, or names other accounts".into(),
                    ));
                }
                next = receipt.entry.position.next();
            }
            if answer.position < seen.0 {
                return Err(AttemptError::Invalid("the feed is older than was asked".into()));
            }
            notices.last().inspect(|last| client.has_verified(last.receipt.entry.position));
            Ok(Page { notices, through: Position(answer.position), source: connection.endpoint.clone() })
        });
        Ok(fetched.await?.0)
    }

    fn items(&self, entry: &Entry) -> Vec<FeedItem> {
        let (mut items, placed) = (Vec::new(), entry.hold_placed());
        for movement in entry.movements() {
            for account in movement.accounts().filter(|account| self.own.contains(account)) {
                let (position, time, change) = (entry.position, entry.time, movement.change(account));
                let incoming_hold = placed.filter(|hold| hold.transfer.to == account);
                items.push(FeedItem {
                    position,
                    epoch: entry.epoch,
                    time,
                    account,
                    movement,
                    change,
                    incoming_hold,
                });
            }
        }
        items
    }
}
