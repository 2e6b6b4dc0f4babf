//! Follows what happens to one client's accounts, without reading the whole log.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetFeedRequest;
use epochal_protocol::{
    AccountId, ClientId, Epoch, Hold, LedgerHead, ListId, ListProof, Movement, Notice, Position, Time, codec,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::transport::attempt::AttemptError;
use crate::transport::endpoint::Endpoint;
use crate::transport::unary;
use crate::{Client, Error, limits};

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
/// Each page is proved to leave nothing out, so one honest endpoint that keeps statements is enough.
pub struct Feed {
    client: Client,
    owner: ClientId,
    next: Position,
    as_of: Option<(Epoch, Position)>,
    /// Who gave the latest entries. The next poll begins with another, or one that gave few could keep the feed behind.
    source: Option<Arc<Endpoint>>,
    /// Keeps a connection to each endpoint open from one poll to the next.
    witnesses: Vec<(Arc<Endpoint>, Client)>,
}

/// One node's verified answer.
struct Page {
    notices: Vec<Notice>,
    head: LedgerHead,
    source: Arc<Endpoint>,
}

impl Client {
    /// The feed of a client's accounts from a position on. Some endpoint must keep statements.
    pub fn feed(&self, owner: ClientId, from: Position) -> Feed {
        Feed { client: self.clone(), owner, next: from, as_of: None, source: None, witnesses: Vec::new() }
    }
}

impl Feed {
    /// Where to resume. Store it together with what you did about the items so far.
    pub fn position(&self) -> Position {
        self.next
    }

    /// The epoch and position of the ledger that proved the latest page. If that was empty, there was nothing new by then.
    pub fn as_of(&self) -> Option<(Epoch, Position)> {
        self.as_of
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
        let mut page = self.fetch(&self.client, 0, deadline).await?;
        if page.notices.is_empty() {
            page = self.second_opinion(&page.source, deadline).await?.unwrap_or(page);
        }
        if let Some(last) = page.notices.last() {
            (self.next, self.source) = (last.receipt.entry.position.next(), Some(page.source));
        }
        self.as_of = Some((page.head.epoch, page.head.position));
        Ok(page.notices.iter().flat_map(items).collect())
    }

    /// An entry that any other endpoint has. Without this, a node could hold the feed up by repeating an old proof that
    /// there is nothing new. Once the client has seen the entry, that proof is too old.
    async fn second_opinion(
        &mut self,
        source: &Arc<Endpoint>,
        deadline: Duration,
    ) -> Result<Option<Page>, Error> {
        self.witnesses = self.client.at_each_endpoint();
        let others = self.witnesses.iter().filter(|(endpoint, _)| !Arc::ptr_eq(endpoint, source));
        let patience = deadline.min(limits::BACKGROUND_TIMEOUT);
        let mut pages: FuturesUnordered<_> =
            others.map(|(_, alone)| self.fetch(alone, 1, patience)).collect();
        while let Some(page) = pages.next().await {
            if page.as_ref().is_ok_and(|page| !page.notices.is_empty()) {
                return page.map(Some);
            }
        }
        self.client.network().check_trust()?;
        Ok(None)
    }

    async fn fetch(&self, client: &Client, limit: u32, deadline: Duration) -> Result<Page, Error> {
        let (owner, from, seen) = (self.owner, self.next, client.min_position()?);
        let call = GetFeedRequest { client: owner.0, from: from.0, limit, min_position: seen.0 };
        client.keep_trust_fresh()?;
        let pool = client.pool();
        let order = self.source.as_ref().map_or_else(|| pool.endpoints(), |source| pool.after(source));
        let fetched = unary::call_in_order(pool, order, deadline, |connection| async move {
            let answer = connection.api()?.get_feed(call).await?.into_inner();
            AttemptError::if_any(answer.problem)?;
            let (notices, proof): (Vec<Notice>, ListProof) =
                (codec::decode(&answer.notices)?, codec::decode(&answer.proof)?);
            let head = client.verify_fresh(&proof.slot.commit_proof, seen, &connection).await?;
            let items = Vec::from_iter(notices.iter().map(Notice::item));
            proof.verify(ListId::Feed(owner), from.0, &items, &head.state_root)?;
            // Now, since a receipt may be of a later epoch, and the position would then be kept with that one.
            client.has_verified(head.position);
            for Notice { receipt, .. } in &notices {
                client.verify(receipt, &connection).await?;
            }
            Ok(Page { notices, head, source: connection.endpoint.clone() })
        });
        Ok(fetched.await?.0)
    }
}

fn items(Notice { receipt, accounts }: &Notice) -> Vec<FeedItem> {
    let (entry, mut items) = (&receipt.entry, Vec::new());
    let (position, epoch, time, placed) = (entry.position, entry.epoch, entry.time, entry.hold_placed());
    for movement in entry.movements() {
        for account in movement.accounts().filter(|account| accounts.binary_search(account).is_ok()) {
            let (change, incoming_hold) =
                (movement.change(account), placed.filter(|hold| hold.transfer.to == account));
            items.push(FeedItem { position, epoch, time, account, movement, change, incoming_hold });
        }
    }
    items
}
