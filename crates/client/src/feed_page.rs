//! Asks one endpoint for a page of a feed, and verifies its answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::problem::Code;
use epochal_api::{FeedResponse, GetFeedRequest, Problem};
use epochal_protocol::{
    AccountId, ClientId, Entry, Invalid, Item, LedgerHead, ListId, ListProof, Notice, Position,
    ScatteredEntries, codec,
};
use tokio::time::Instant;

use crate::paging::{self, Subject, is_scant};
use crate::read_ahead::{ReadAhead, aside};
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::{Client, Error, limits};

/// One entry of a client's feed. The entry is proved, and so is whose the accounts are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedEntry {
    /// The entry.
    pub entry: Entry,
    /// The client's accounts that its movements name, in ascending order.
    pub accounts: Vec<AccountId>,
}

/// What is wanted with a page's items.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// A receipt for each.
    Receipts,
    /// Their entries, however the endpoint proves them.
    Entries,
    /// Nothing.
    Items,
}

/// What a verified page has.
pub enum Content {
    Notices(Vec<Notice>),
    Entries(Vec<FeedEntry>),
    /// The items alone, and the endpoint's word for how many follow them.
    Items(Vec<Item>, u64),
    /// The positions of items that are waived.
    Waived(Vec<Position>),
    /// Only how many items the whole feed has. The endpoint cannot prove a page, since some were lost.
    Unchained(u64),
}

impl Content {
    /// How many entries it has.
    pub fn len(&self) -> usize {
        match self {
            Self::Notices(notices) => notices.len(),
            Self::Entries(entries) => entries.len(),
            Self::Items(..) | Self::Waived(_) | Self::Unchained(_) => 0,
        }
    }

    pub fn into_notices(self) -> Vec<Notice> {
        if let Self::Notices(notices) = self { notices } else { Vec::new() }
    }

    pub fn into_entries(self) -> Vec<FeedEntry> {
        if let Self::Entries(entries) = self {
            return entries;
        }
        let entry = |Notice { receipt, accounts }| FeedEntry { entry: receipt.entry, accounts };
        self.into_notices().into_iter().map(entry).collect()
    }
}

/// One endpoint's verified answer.
pub struct Page {
    pub content: Content,
    /// Where the next page begins.
    pub next: Position,
    pub head: LedgerHead,
    /// Whether the feed had no more under that head.
    pub is_last: bool,
    pub source: Arc<Connection>,
}

/// When an endpoint's word is taken that it cannot prove a page. That costs its reader time, and never a wrong answer.
#[derive(Clone, Copy)]
pub struct Patience {
    /// Until then the other endpoints are tried.
    pub until: Instant,
    /// It is taken at once if the feed is proved to have just so many items, which the reader has all seen.
    pub known_count: Option<u64>,
}

/// A question about a feed.
#[derive(Clone)]
pub struct FeedCall {
    pub owner: ClientId,
    pub from: Position,
    /// The answer must have reached this position.
    pub seen: Position,
    pub form: Form,
    /// How long the endpoint may hold the call, if there is nothing new.
    pub wait: Duration,
    /// The page may be of items without their entries, if those lie in these proved ranges.
    pub waivers: Arc<[Range<Position>]>,
    /// It is there while the latest page had more after it.
    pub ahead: Option<Arc<ReadAhead<FeedResponse>>>,
    pub patience: Option<Patience>,
}

impl FeedCall {
    /// A question that accepts nothing but a page.
    pub fn new(owner: ClientId, from: Position, seen: Position, form: Form) -> Self {
        Self {
            owner,
            from,
            seen,
            form,
            wait: Duration::ZERO,
            waivers: Arc::default(),
            ahead: None,
            patience: None,
        }
    }

    /// Puts it to one endpoint after another.
    pub async fn ask(self, client: &Client, deadline: Duration) -> Result<Page, Error> {
        let attempt = |client, connection| self.clone().attempt(client, connection);
        client.ask_for_page(Subject::List(ListId::Feed(self.owner)), self.from.0, deadline, attempt).await
    }

    fn send(
        &self,
        connection: Arc<Connection>,
        from: u64,
    ) -> impl Future<Output = Result<FeedResponse, AttemptError>> + use<> {
        let call = GetFeedRequest {
            client: self.owner.0,
            from,
            limit: match self.form {
                Form::Receipts if self.ahead.is_none() => 0,
                Form::Receipts => limits::LONG_PAGE_ENTRIES,
                Form::Entries | Form::Items => limits::SHARED_PAGE_ENTRIES,
            },
            min_position: self.seen.0,
            accepts_lacking: !self.waivers.is_empty(),
            shares_proof: self.form == Form::Entries,
            items_only: self.form == Form::Items,
            wait_ms: self.wait.as_millis().try_into().unwrap_or(u32::MAX),
        };
        async move { Ok(connection.api()?.get_feed(call).await?.into_inner()) }
    }

    /// Puts it to one endpoint.
    pub async fn attempt(
        self,
        client: Client,
        connection: Arc<Connection>,
    ) -> Result<paging::Page<Page>, AttemptError> {
        let (Self { owner, from, seen, form, .. }, id) = (&self, ListId::Feed(self.owner));
        let serves = |answer: &FeedResponse| {
            answer.problem.is_none()
                && answer.position >= seen.0
                && (*form != Form::Receipts || answer.items.is_empty())
        };
        let call = self.send(connection.clone(), from.0);
        let mut answer = match &self.ahead {
            Some(ahead) => ahead.take_or(&connection, from.0, serves, call).await?,
            None => call.await?,
        };
        let problem = answer.problem.take();
        if answer.proof.is_empty() || problem.as_ref().is_some_and(|it| it.code() != Code::HistoryMissing) {
            AttemptError::if_any(problem.clone())?;
        }
        let proof: ListProof = codec::decode(&answer.proof)?;
        let head = client.verify_fresh(&proof.slot.commit_proof, *seen, &connection).await?;
        let page = |content, next: Position, is_last: bool, (items, bytes)| {
            let (is_scant, source) = (!is_last && is_scant(items, 0, bytes), connection.clone());
            let content = Page { content, next, head, is_last, source };
            Ok(paging::Page { content, items, next: next.0, has_more: !is_last, is_scant, head: 0 })
        };
        if let Some(problem) = problem {
            let count = proof.slot.list(id, &head.state_root)?.count();
            let (content, next) = self
                .without_a_page(count, Position(answer.lost_until))
                .ok_or(AttemptError::refused(problem))?;
            client.has_verified(head.position);
            return page(content, next, false, (0, usize::MAX));
        }
        if !self.waivers.is_empty() && !answer.lacking.is_empty() {
            let items: Vec<Item> = codec::decode(&answer.lacking)?;
            proof.verify(id, from.0, &items, &head.state_root)?;
            client.has_verified(head.position);
            let waived = waived_prefix(&items, &self.waivers)?;
            let (next, items) = (waived.last().map_or(*from, |last| last.next()), waived.len());
            return page(Content::Waived(waived), next, false, (items, usize::MAX));
        }

        let bytes = answer.notices.len() + answer.items.len() + answer.entries.len();
        let (notices, items): (Vec<Notice>, Vec<Item>) = match (form, answer.items.is_empty()) {
            (Form::Receipts, _) | (_, true) => {
                let notices: Vec<Notice> = codec::decode(&answer.notices)?;
                let items = notices.iter().map(Notice::item).collect();
                (notices, items)
            }
            _ => (Vec::new(), codec::decode(&answer.items)?),
        };
        let (is_last, count) = (items.is_empty() || proof.path.is_empty(), items.len());
        // That position is not proved yet, so it may be the greatest.
        let next = items.last().map_or(*from, |last| Position(last.key.saturating_add(1)));
        let reads_ahead = !is_last
            && bytes >= limits::LARGE_PAGE_BYTES
            && self.ahead.as_ref().is_some_and(|it| {
                it.start(connection.clone(), next.0, self.send(connection.clone(), next.0))
            });
        let (id, from, form) = (ListId::Feed(*owner), from.0, *form);
        let verify = move || {
            proof.verify(id, from, &items, &head.state_root)?;
            Ok(match form {
                Form::Items => Content::Items(items, answer.items_left),
                _ if notices.len() == items.len() => Content::Notices(notices),
                _ => Content::Entries(entries_of(items, codec::decode(&answer.entries)?, &head)?),
            })
        };
        let mut content = aside(reads_ahead, verify).await?;
        // Now, since a receipt may be of a later epoch, and the position would then be kept with that one.
        client.has_verified(head.position);
        if let Content::Notices(notices) = content {
            content =
                Content::Notices(client.verify(notices, |it| &it.receipt, reads_ahead, &connection).await?);
        }
        page(content, next, is_last, (count, bytes))
    }

    /// What to make of an endpoint that proves only the feed's length, and says that the entries before `lost_until` are lost.
    fn without_a_page(&self, count: u64, lost_until: Position) -> Option<(Content, Position)> {
        let (Patience { until, known_count }, from) = (self.patience?, self.from.max(Position(1)));
        if lost_until > from {
            let is_waived =
                self.waivers.iter().any(|waived| waived.start <= from && lost_until <= waived.end);
            return is_waived.then(|| (Content::Waived(vec![Position(lost_until.0 - 1)]), lost_until));
        }
        (known_count == Some(count) || Instant::now() >= until)
            .then_some((Content::Unchained(count), self.from))
    }
}

/// Verifies that these are the entries of these items.
fn entries_of(
    items: Vec<Item>,
    proved: ScatteredEntries,
    head: &LedgerHead,
) -> Result<Vec<FeedEntry>, Invalid> {
    proved.verify(head)?;
    if !proved.entries.iter().map(|entry| entry.position.0).eq(items.iter().map(|item| item.key)) {
        return Err(Invalid::Shape("the entries are not those of the page"));
    }
    let entry = |(entry, Item { accounts, .. })| FeedEntry { entry, accounts };
    Ok(proved.entries.into_iter().zip(items).map(entry).collect())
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
