//! Follows what happens to one client's accounts, without reading the whole log.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::{FeedResponse, GetFeedRequest};
use epochal_protocol::{
    AccountId, ClientId, Epoch, Hold, LedgerHead, ListId, ListProof, Movement, Notice, PaymentId, Position,
    Time, codec,
};
use tokio::time::Instant;

use crate::heads::Question;
use crate::paging::{self, Subject, is_scant};
use crate::read_ahead::{ReadAhead, aside};
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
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

impl FeedItem {
    /// The items of one entry of a feed.
    pub fn all_of(Notice { receipt, accounts }: &Notice) -> Vec<Self> {
        let (entry, mut items) = (&receipt.entry, Vec::new());
        let (position, epoch, time, placed) = (entry.position, entry.epoch, entry.time, entry.hold_placed());
        for movement in entry.movements() {
            for account in movement.accounts().filter(|account| accounts.binary_search(account).is_ok()) {
                let (change, incoming_hold) =
                    (movement.change(account), placed.filter(|hold| hold.transfer.to == account));
                items.push(Self { position, epoch, time, account, movement, change, incoming_hold });
            }
        }
        items
    }

    /// Its id. That of a payment is what a return names.
    pub fn id(&self) -> PaymentId {
        PaymentId { position: self.position, index: self.movement.index }
    }
}

/// The payments and holds of one client's accounts, in the order of the log.
///
/// Each page is proved to leave nothing out, so one honest endpoint that keeps statements is enough.
pub struct Feed {
    client: Client,
    owner: ClientId,
    next: Position,
    as_of: Option<(Epoch, Position)>,
    through: Position,
    /// It is there while the latest page had more after it.
    ahead: Option<Arc<ReadAhead<FeedResponse>>>,
    /// Keeps a connection to each endpoint open from one poll to the next.
    witnesses: Vec<Arc<Connection>>,
}

/// One node's verified answer.
struct Page {
    notices: Vec<Notice>,
    head: LedgerHead,
    /// Whether the feed had no more under that head.
    is_last: bool,
    source: Arc<Endpoint>,
}

impl Client {
    /// The feed of a client's accounts from a position on. Some endpoint must keep statements.
    pub fn feed(&self, owner: ClientId, from: Position) -> Feed {
        Feed {
            client: self.clone(),
            owner,
            next: from,
            as_of: None,
            through: Position(0),
            ahead: None,
            witnesses: Vec::new(),
        }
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

    /// The position through which the latest page proves that nothing is left out.
    pub fn through(&self) -> Position {
        self.through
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
        let began = Instant::now();
        let left = || deadline.saturating_sub(began.elapsed());
        let admitted_at = self.client.admit(deadline).await?;
        let mut page = self.fetch(left()).await?;
        if page.is_last {
            // Its proof may be an old one. Once the client has seen a later ledger head, no node can repeat it.
            self.connect_to_all();
            let question = Question::Newer { than: page.source.clone() };
            self.client
                .see_heads(&self.witnesses, question, limits::BACKGROUND_TIMEOUT.min(left() / 2))
                .await;
            self.client.network().check_trust()?;
            if self.client.seen() > page.head.position {
                match self.fetch(left()).await {
                    Ok(newer) if newer.notices.len() >= page.notices.len() => page = newer,
                    Ok(_) | Err(Error::Unknown { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        let page = self.client.release(admitted_at, Ok::<_, Error>(page))?;
        Ok(self.pass(page).iter().flat_map(FeedItem::all_of).collect())
    }

    /// The next entries, each with its receipt. It asks one endpoint, where [`Self::poll`] waits for most.
    /// But that one can keep back whatever is later than all that the client has seen, so call [`Self::ask_all`] beside it.
    pub async fn next_page(&mut self, deadline: Duration) -> Result<Vec<Notice>, Error> {
        let page = self.fetch(deadline).await?;
        Ok(self.pass(page))
    }

    /// Asks every endpoint how far the log has come. No later page, of any of the client's feeds, is older than what they prove. It
    /// does not wait for a minority.
    ///
    /// It says whether [enough to vouch](crate::vouching) have answered. Fewer may be cut off from a log that has gone on.
    pub async fn ask_all(&mut self) -> bool {
        self.ask(Question::Committed).await
    }

    /// The same, but the endpoints first ask a quorum. So if enough have answered, no later page lacks anything that was final when
    /// this began.
    pub async fn ask_quorum(&mut self) -> bool {
        self.ask(Question::Final).await
    }

    async fn ask(&mut self, question: Question) -> bool {
        self.connect_to_all();
        self.client.see_heads(&self.witnesses, question, limits::BACKGROUND_TIMEOUT).await
    }

    fn connect_to_all(&mut self) {
        let pool = self.client.pool();
        self.witnesses = pool.endpoints().iter().map(|endpoint| pool.connection(endpoint)).collect();
    }

    fn pass(&mut self, page: Page) -> Vec<Notice> {
        self.next = page.notices.last().map_or(self.next, |last| last.receipt.entry.position.next());
        self.ahead = (!page.is_last).then(|| self.ahead.take().unwrap_or_else(ReadAhead::new));
        self.as_of = Some((page.head.epoch, page.head.position));
        self.through = if page.is_last { page.head.position } else { Position(self.next.0 - 1) };
        page.notices
    }

    async fn fetch(&self, deadline: Duration) -> Result<Page, Error> {
        let (client, owner, from, seen) = (&self.client, self.owner, self.next, self.client.min_position()?);
        let limit = if self.ahead.is_some() { limits::LONG_PAGE_ENTRIES } else { 0 };
        let ask = move |connection: Arc<Connection>, from| async move {
            let call = GetFeedRequest { client: owner.0, from, limit, min_position: seen.0 };
            Ok::<_, AttemptError>(connection.api()?.get_feed(call).await?.into_inner())
        };
        let attempt = move |client: Client, connection: Arc<Connection>, ahead: Option<Arc<ReadAhead<_>>>| async move {
            let serves = |answer: &FeedResponse| answer.problem.is_none() && answer.position >= seen.0;
            let call = ask(connection.clone(), from.0);
            let answer = match &ahead {
                Some(ahead) => ahead.take_or(&connection, from.0, serves, call).await?,
                None => call.await?,
            };
            AttemptError::if_any(answer.problem)?;
            let (bytes, proof): (_, ListProof) = (answer.notices.len(), codec::decode(&answer.proof)?);
            let notices: Vec<Notice> = codec::decode(&answer.notices)?;
            let is_last = notices.is_empty() || proof.path.is_empty();
            // That position is not proved yet, so it may be the greatest.
            let next = notices.last().map_or(from.0, |last| last.receipt.entry.position.0.saturating_add(1));
            let reads_ahead = !is_last
                && bytes >= limits::LARGE_PAGE_BYTES
                && ahead.is_some_and(|ahead| {
                    ahead.start(connection.clone(), next, ask(connection.clone(), next))
                });
            let head = client.verify_fresh(&proof.slot.commit_proof, seen, &connection).await?;
            let verify_list = move || {
                let items = Vec::from_iter(notices.iter().map(Notice::item));
                proof.verify(ListId::Feed(owner), from.0, &items, &head.state_root)?;
                Ok(notices)
            };
            let notices = aside(reads_ahead, verify_list).await?;
            // Now, since a receipt may be of a later epoch, and the position would then be kept with that one.
            client.has_verified(head.position);
            let notices = client.verify(notices, |notice| &notice.receipt, reads_ahead, &connection).await?;
            let items = notices.len();
            let is_scant = !is_last && is_scant(items, 0, bytes);
            let content = Page { notices, head, is_last, source: connection.endpoint.clone() };
            Ok(paging::Page { content, items, next, has_more: !is_last, is_scant, head: 0 })
        };
        let attempt = |client, connection| attempt(client, connection, self.ahead.clone());
        client.ask_for_page(Subject::List(ListId::Feed(owner)), from.0, deadline, attempt).await
    }
}
