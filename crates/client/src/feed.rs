//! Follows what happens to one client's accounts, without reading the whole log.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::problem::Code;
use epochal_api::{FeedResponse, GetFeedRequest, Problem};
use epochal_protocol::{
    AccountId, ClientId, Epoch, Hold, Item, LedgerHead, ListId, ListProof, Movement, Notice, PaymentId,
    Position, Time, codec,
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

/// What [`Feed::next_page_past_waivers`] gives.
#[derive(Clone, Debug)]
pub enum FeedPage {
    /// The next entries, each with its receipt, or none if there is nothing new.
    Notices(Vec<Notice>),
    /// The positions of the feed's next entries, of which there is at least one. Each is waived, and the endpoint lacks it, so
    /// what it moved cannot be told.
    Waived(Vec<Position>),
}

/// One node's verified answer. It has notices or waived positions, and never both.
struct Page {
    notices: Vec<Notice>,
    waived: Vec<Position>,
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
        Ok(self.poll_entries(deadline).await?.iter().flat_map(FeedItem::all_of).collect())
    }

    /// The same as whole entries.
    pub async fn poll_entries(&mut self, deadline: Duration) -> Result<Vec<Notice>, Error> {
        let began = Instant::now();
        let left = || deadline.saturating_sub(began.elapsed());
        let admitted_at = self.client.admit(deadline).await?;
        let mut page = self.fetch(&[], left()).await?;
        if page.is_last {
            // Its proof may be an old one. Once the client has seen a later ledger head, no node can repeat it.
            self.connect_to_all();
            let question = Question::Newer { than: page.source.clone() };
            self.client
                .see_heads(&self.witnesses, question, limits::BACKGROUND_TIMEOUT.min(left() / 2))
                .await;
            self.client.network().check_trust()?;
            if self.client.seen() > page.head.position {
                match self.fetch(&[], left()).await {
                    Ok(newer) if newer.notices.len() >= page.notices.len() => page = newer,
                    Ok(_) | Err(Error::Unknown { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        let page = self.client.release(admitted_at, Ok::<_, Error>(page))?;
        Ok(self.pass(page))
    }

    /// The next entries, each with its receipt. It asks one endpoint, where [`Self::poll`] waits for most.
    /// But that one can keep back whatever is later than all that the client has seen, so call [`Self::ask_all`] beside it.
    pub async fn next_page(&mut self, deadline: Duration) -> Result<Vec<Notice>, Error> {
        let page = self.fetch(&[], deadline).await?;
        Ok(self.pass(page))
    }

    /// The same, but it goes on past entries that the ledger proves to be [waived](Client::waived), and past no others.
    ///
    /// One endpoint may lack a waived entry that another still has. So call this only once [`Self::next_page`] has failed.
    pub async fn next_page_past_waivers(&mut self, deadline: Duration) -> Result<FeedPage, Error> {
        let page = self.fetch(&self.client.waived(deadline).await?, deadline).await?;
        let waived = page.waived.clone();
        let notices = self.pass(page);
        Ok(if waived.is_empty() { FeedPage::Notices(notices) } else { FeedPage::Waived(waived) })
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
        let last =
            page.notices.last().map(|last| last.receipt.entry.position).or(page.waived.last().copied());
        self.next = last.map_or(self.next, Position::next);
        self.ahead = (!page.is_last).then(|| self.ahead.take().unwrap_or_else(ReadAhead::new));
        self.as_of = Some((page.head.epoch, page.head.position));
        self.through = if page.is_last { page.head.position } else { Position(self.next.0 - 1) };
        page.notices
    }

    /// Reads the next page. It may be of items without their entries, if those lie in these proved `waivers`.
    async fn fetch(&self, waivers: &[Range<Position>], deadline: Duration) -> Result<Page, Error> {
        let (accepts_lacking, waivers) = (!waivers.is_empty(), Arc::<[_]>::from(waivers));
        let (client, owner, from, seen) = (&self.client, self.owner, self.next, self.client.min_position()?);
        let limit = if self.ahead.is_some() { limits::LONG_PAGE_ENTRIES } else { 0 };
        let ask = move |connection: Arc<Connection>, from| async move {
            let call = GetFeedRequest { client: owner.0, from, limit, min_position: seen.0, accepts_lacking };
            Ok::<_, AttemptError>(connection.api()?.get_feed(call).await?.into_inner())
        };
        let attempt = move |client: Client,
                            connection: Arc<Connection>,
                            ahead: Option<Arc<ReadAhead<_>>>,
                            waivers: Arc<[_]>| async move {
            let serves = |answer: &FeedResponse| answer.problem.is_none() && answer.position >= seen.0;
            let call = ask(connection.clone(), from.0);
            let answer = match &ahead {
                Some(ahead) => ahead.take_or(&connection, from.0, serves, call).await?,
                None => call.await?,
            };
            AttemptError::if_any(answer.problem)?;
            let (bytes, proof): (_, ListProof) = (answer.notices.len(), codec::decode(&answer.proof)?);
            if accepts_lacking && !answer.lacking.is_empty() {
                let head = client.verify_fresh(&proof.slot.commit_proof, seen, &connection).await?;
                let items: Vec<Item> = codec::decode(&answer.lacking)?;
                proof.verify(ListId::Feed(owner), from.0, &items, &head.state_root)?;
                client.has_verified(head.position);
                let waived = waived_prefix(&items, &waivers)?;
                let (next, items) = (waived.last().map_or(from, |last| last.next()).0, waived.len());
                let source = connection.endpoint.clone();
                let content = Page { notices: Vec::new(), waived, head, is_last: false, source };
                return Ok(paging::Page { content, items, next, has_more: true, is_scant: false, head: 0 });
            }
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
            let content =
                Page { notices, waived: Vec::new(), head, is_last, source: connection.endpoint.clone() };
            Ok(paging::Page { content, items, next, has_more: !is_last, is_scant, head: 0 })
        };
        // An answer that is read ahead may be taken by a call that accepts nothing lacking.
        let ahead = self.ahead.clone().filter(|_| !accepts_lacking);
        let attempt = |client, connection| attempt(client, connection, ahead.clone(), waivers.clone());
        client.ask_for_page(Subject::List(ListId::Feed(owner)), from.0, deadline, attempt).await
    }
}

/// The positions of the first of these items, as far as they are waived. If the very first is not, another endpoint must give it.
fn waived_prefix(items: &[Item], waivers: &[Range<Position>]) -> Result<Vec<Position>, AttemptError> {
    let positions = items.iter().map(|item| Position(item.key));
    let waived = Vec::from_iter(positions.take_while(|at| waivers.iter().any(|range| range.contains(at))));
    match items.first() {
        None => Err(AttemptError::Invalid("it names no item that it lacks".into())),
        Some(Item { key, .. }) if waived.is_empty() => {
            let message = format!("it lacks the entry at position {key}, which is not waived");
            Err(AttemptError::Refused(Problem {
                code: Code::HistoryMissing.into(),
                message,
                ..Problem::default()
            }))
        }
        Some(_) => Ok(waived),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_items_before_the_first_that_is_not_waived_are_passed() {
        let waivers = [Position(3)..Position(6), Position(8)..Position(10)];
        let passed = |keys: &[u64]| {
            let items = Vec::from_iter(keys.iter().map(|&key| Item { key, accounts: Vec::new() }));
            waived_prefix(&items, &waivers).map(|passed| passed.len()).map_err(|error| error.code())
        };
        assert_eq!(passed(&[3, 5, 9]), Ok(3));
        assert_eq!(passed(&[5, 6, 8]), Ok(1));
        assert_eq!(passed(&[2, 3]), Err(Some(Code::HistoryMissing)));
        assert_eq!(passed(&[]), Err(None));
    }
}
