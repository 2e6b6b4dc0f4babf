//! Follows what happens to one client's accounts, without reading the whole log.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::FeedResponse;
use epochal_protocol::{
    AccountId, ClientId, Entry, Epoch, Hold, Movement, Notice, PaymentId, Position, Time,
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::feed_page::{Content, FeedCall, FeedEntry, Form, Page, Patience};
use crate::feed_scan::Scan;
use crate::heads::Question;
use crate::policy::Validator;
use crate::read_ahead::ReadAhead;
use crate::transport::connection::Connection;
use crate::{Client, Code, Error, limits};

/// How long [`Feed::next`] waits at one endpoint before it asks the others too, and how long it gives each attempt.
const WAIT: Duration = Duration::from_secs(1);
const ATTEMPT: Duration = Duration::from_secs(30);
/// No node holds a call for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// An endpoint that holds a call for this much longer than it was asked to is passed over.
const WAIT_GRACE: Duration = Duration::from_secs(1);
/// A wait that brings nothing takes at least this long, though its endpoint holds no calls.
const LEAST_WAIT: Duration = Duration::from_millis(25);
/// After this long a page is asked for in the usual way again, so that a feed returns to the preferred endpoint.
const SOURCE_LIFE: Duration = Duration::from_secs(5);
/// The longest that other endpoints are tried before a feed is read from the log.
const SCAN_PATIENCE: Duration = Duration::from_secs(2);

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
        Self::of(&receipt.entry, accounts)
    }

    fn of(entry: &Entry, accounts: &[AccountId]) -> Vec<Self> {
        let mut items = Vec::new();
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

impl FeedEntry {
    /// Its movements that name the client's accounts.
    pub fn items(&self) -> Vec<FeedItem> {
        FeedItem::of(&self.entry, &self.accounts)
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
    /// Where to wait for news, and until when. It is there while the latest page was the last.
    source: Option<(Arc<Connection>, Instant)>,
    /// It is there while the feed is read from the log.
    scan: Option<Scan>,
}

/// What [`Feed::next_page_past_waivers`] gives.
#[derive(Clone, Debug)]
pub enum FeedPage {
    /// The next entries, each with its receipt, or none if there is nothing new.
    Notices(Vec<Notice>),
    /// The positions of the feed's next entries, of which there is at least one. Each is waived, and the endpoint lacks it, so
    /// what it moved cannot be told. If no index saw which of some waived entries were the feed's, this has the last of them all.
    Waived(Vec<Position>),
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
            source: None,
            scan: None,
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
            let news = match self.poll(ATTEMPT).await {
                Ok(items) if items.is_empty() => {
                    self.next_entries(WAIT, ATTEMPT).await.map(|it| items_of(&it))
                }
                polled => polled,
            };
            match news {
                Ok(items) if !items.is_empty() => return Ok(items),
                Ok(_) | Err(Error::Unknown { .. }) => tokio::time::sleep(LEAST_WAIT).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// The next items, or none if there is nothing new. All the items of one entry come together.
    pub async fn poll(&mut self, deadline: Duration) -> Result<Vec<FeedItem>, Error> {
        Ok(items_of(&self.poll_entries(deadline).await?))
    }

    /// The same as whole entries.
    pub async fn poll_entries(&mut self, deadline: Duration) -> Result<Vec<FeedEntry>, Error> {
        let began = Instant::now();
        let left = || deadline.saturating_sub(began.elapsed());
        let admitted_at = self.client.admit(deadline).await?;
        // A first page is short, since its caller may want no more.
        let form = if self.ahead.is_some() { Form::Entries } else { Form::Receipts };
        let mut page = self.fetch(form, &[], left()).await?;
        if page.is_last {
            // Its proof may be an old one. Once the client has seen a later ledger head, no node can repeat it.
            self.connect_to_all();
            let question = Question::Newer { than: page.source.endpoint.clone() };
            self.client
                .see_heads(&self.witnesses, question, limits::BACKGROUND_TIMEOUT.min(left() / 2))
                .await;
            self.client.network().check_trust()?;
            if self.client.seen() > page.head.position {
                match self.fetch(form, &[], left()).await {
                    Ok(newer) if newer.content.len() >= page.content.len() => page = newer,
                    Ok(_) | Err(Error::Unknown { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        let page = self.client.release(admitted_at, Ok::<_, Error>(page))?;
        Ok(self.pass(page).into_entries())
    }

    /// The next entries, each with its receipt. It asks one endpoint, where [`Self::poll`] waits for most.
    /// But that one can keep back whatever is later than all that the client has seen, so call [`Self::ask_all`] beside it.
    pub async fn next_page(&mut self, deadline: Duration) -> Result<Vec<Notice>, Error> {
        let page = self.fetch(Form::Receipts, &[], deadline).await?;
        Ok(self.pass(page).into_notices())
    }

    /// As [`Self::next_page`], but several times as fast, since the entries share one proof and have no receipts.
    ///
    /// If there is nothing new, the endpoint holds the call for up to `wait`, or 4 s, and answers as soon as there is. `deadline`
    /// comes on top of that. Dropping the future loses nothing.
    pub async fn next_entries(
        &mut self,
        wait: Duration,
        deadline: Duration,
    ) -> Result<Vec<FeedEntry>, Error> {
        let (began, wait) = (Instant::now(), wait.min(LONGEST_WAIT));
        self.source.take_if(|(source, until)| {
            began >= *until
                || !self.client.pool().endpoints().iter().any(|listed| listed.is(&source.endpoint))
        });
        if self.source.is_none() || wait.is_zero() {
            let page = self.fetch(Form::Entries, &[], deadline).await?;
            let entries = self.pass(page).into_entries();
            if !entries.is_empty() || wait.is_zero() {
                return Ok(entries);
            }
        }
        let page = match self.wait_at_source(wait, deadline).await? {
            Some(page) => page,
            None => self.fetch(Form::Entries, &[], (wait + deadline).saturating_sub(began.elapsed())).await?,
        };
        if page.content.len() == 0 {
            sleep_until(began + wait.min(LEAST_WAIT)).await;
        }
        Ok(self.pass(page).into_entries())
    }

    /// Asks the endpoint that gave the last page, and gives `None` if it fails. The usual call would take a wait for a failure.
    async fn wait_at_source(&mut self, wait: Duration, deadline: Duration) -> Result<Option<Page>, Error> {
        let (client, admitted_at) = (&self.client, self.client.admit(deadline).await?);
        let Some((source, _)) = self.source.clone() else { return Ok(None) };
        client.verifier().poll_if_due();
        let call =
            FeedCall { wait, ..FeedCall::new(self.owner, self.next, client.min_position()?, Form::Entries) };
        let answer = timeout(wait + WAIT_GRACE.min(deadline / 2), call.attempt(client.clone(), source)).await;
        let page = answer.ok().and_then(Result::ok).filter(|page| !page.is_scant).map(|page| page.content);
        self.source.take_if(|_| page.is_none());
        client.release(admitted_at, Ok(page))
    }

    /// As [`Self::next_page`], but it goes on past entries that the ledger proves to be [waived](Client::waived), and past no others.
    ///
    /// One endpoint may lack a waived entry that another still has. So call this only once [`Self::next_page`] has failed.
    pub async fn next_page_past_waivers(&mut self, deadline: Duration) -> Result<FeedPage, Error> {
        let page = self.fetch(Form::Receipts, &self.client.waived(deadline).await?, deadline).await?;
        Ok(match self.pass(page) {
            Content::Waived(waived) => FeedPage::Waived(waived),
            content => FeedPage::Notices(content.into_notices()),
        })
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

    fn pass(&mut self, page: Page) -> Content {
        self.next = self.next.max(page.next);
        self.ahead = (!page.is_last).then(|| self.ahead.take().unwrap_or_else(ReadAhead::new));
        let known = self.source.take().filter(|(known, _)| Arc::ptr_eq(known, &page.source));
        self.source = page.is_last.then(|| known.unwrap_or((page.source, Instant::now() + SOURCE_LIFE)));
        self.as_of = Some((page.head.epoch, page.head.position));
        self.through = if page.is_last { page.head.position } else { Position(self.next.0 - 1) };
        page.content
    }

    /// Reads the next page. It may be of items without their entries, if those lie in these proved `waivers`.
    async fn fetch(
        &mut self,
        form: Form,
        waivers: &[Range<Position>],
        deadline: Duration,
    ) -> Result<Page, Error> {
        let began = Instant::now();
        let left = || deadline.saturating_sub(began.elapsed());
        loop {
            if let Some(scan) = self.scan.as_ref().filter(|scan| self.next <= scan.head.position) {
                // The log may have come to lost entries, of which only an index can tell.
                let page = scan.read(&self.client, self.next, form, left()).await.inspect_err(|error| {
                    self.scan.take_if(|_| {
                        matches!(error, Error::Unknown { code: Some(Code::HistoryMissing), .. })
                    });
                })?;
                if page.content.len() > 0 {
                    return Ok(page);
                }
                self.next = page.next;
                continue;
            }
            let known_count = self.scan.as_ref().map(|scan| scan.count);
            let call = FeedCall {
                waivers: waivers.into(),
                // An answer that is read ahead may be taken by a call that accepts nothing lacking.
                ahead: self.ahead.clone().filter(|_| waivers.is_empty()),
                patience: Some(Patience { until: began + SCAN_PATIENCE.min(deadline / 4), known_count }),
                ..FeedCall::new(self.owner, self.next, self.client.min_position()?, form)
            };
            let page = call.ask(&self.client, left()).await?;
            let Content::Unchained(count) = page.content else {
                self.scan = None;
                return Ok(page);
            };
            if known_count == Some(count) || self.next > page.head.position {
                return Ok(Page { content: Content::Entries(Vec::new()), is_last: true, ..page });
            }
            self.scan = Some(Scan::begin(&self.client, self.owner, page, count, left()).await?);
        }
    }
}

fn items_of(entries: &[FeedEntry]) -> Vec<FeedItem> {
    entries.iter().flat_map(FeedEntry::items).collect()
}
