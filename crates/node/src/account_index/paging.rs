//! Answers a query with a page of a statement, of a feed or of a client's accounts.
//!
//! Each begins with a proved read of the ledger, so it is refused whenever a balance would be, and is as fresh. The runs then give
//! what was so at that read's position. If they stay behind it, [an earlier call's read](super::held_proofs) may take its place.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::state_tree::{FIRST_ACCOUNT, supply_account};
use epochal_protocol::{
    Account, AccountId, Balance, ClientId, CommitProof, Item, LedgerHead, Line, List, ListId, ListProof,
    Notice, Position, Posting, Receipt, Reference, ScatteredEntries, Slot, SlotProof, Time, lines_of,
};
use epochal_replica::{Call, CallError, Response};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::error::IndexError;
use super::held_proofs::HeldProofs;
use super::index::Index;
use super::lines::{self, Found};
use super::lists::{ListPage, ListReader, Unmade, series_of};
use super::readers::Turn;
use super::run::Series;
use super::shelf::{Runs, holes};
use crate::limits;
use crate::runtime::dispatcher::Caller;

/// About what a line of a statement takes in JSON, and what the accounts of one movement take in a notice.
const LINE_BYTES: usize = 300;
const NOTICE_BYTES: usize = 16;
/// How many of a page's entries are asked for at first. So many ordinary ones always fit.
const FIRST_FETCH: usize = 400;
/// A page of a feed ends once it has named so many accounts for each entry that it may have, or so many in all.
const ACCOUNTS_PER_ENTRY: usize = 64;
const MOST_ACCOUNTS: usize = 1 << 16;
/// A page with one proof is sent with what it has after this long, so that a sparse one leaves others their turns.
const PROVING_TIME: Duration = Duration::from_millis(200);
/// How often a query looks whether the lists of accounts have caught up.
const RETRY: Duration = Duration::from_millis(10);

/// A request for one page of a statement.
#[derive(Clone, Copy)]
pub struct Query {
    /// Whose statement it is.
    pub account: AccountId,
    /// If given, only transfers with this reference.
    pub reference: Option<Reference>,
    /// The first position to include.
    pub from: Position,
    /// If given, the page begins no earlier than the account's last entry before this time.
    pub since: Option<Time>,
    /// The most entries to return.
    pub limit: usize,
    /// Whether they may share one proof.
    pub shares_proof: bool,
    /// The ledger must have reached this position.
    pub min_position: Position,
}

/// One page of a statement.
pub struct Page {
    /// Each entry that moved the account's money.
    pub proved: Proved,
    /// The position as of which it is whole.
    pub through: Position,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Position>,
    /// How many lines the account has from the start of the page on.
    pub lines_left: u64,
}

/// The entries of a statement's page.
pub enum Proved {
    /// Each with its receipt, and what they did to the account.
    Apart(Vec<Posting>, Vec<Line>),
    /// With one proof.
    Together(ScatteredEntries, CommitProof),
}

/// A request for one page of a feed.
#[derive(Clone, Copy)]
pub struct FeedQuery {
    /// Whose feed it is.
    pub client: ClientId,
    /// The first position to include.
    pub from: Position,
    /// The most items to return.
    pub limit: usize,
    /// What should come with them.
    pub form: FeedForm,
    /// Whether a page may be of items whose entries the node lacks.
    pub accepts_lacking: bool,
    /// The ledger must have reached this position.
    pub min_position: Position,
    /// How long to wait for an item, if there is none.
    pub wait: Duration,
}

/// What a caller wants with the items of a feed.
#[derive(Clone, Copy, PartialEq)]
pub enum FeedForm {
    /// A receipt for each.
    Receipts,
    /// Their entries, with one proof if the node has them on its disk.
    SharedProof,
    /// Nothing.
    ItemsOnly,
}

/// One page of a feed. All but the last kind come with their proof, and with how many items follow them.
pub enum FeedPage {
    /// Its items, each with its entry.
    Notices(Vec<Notice>, ListProof, u64),
    /// Its items, and their entries if those were wanted.
    Items(Vec<Item>, Option<ScatteredEntries>, ListProof, u64),
    /// Its items alone, since the node lacks their entries.
    Lacking(Vec<Item>, ListProof, u64),
    /// The feed has lost items, and no chain of hashes leads across them. If the first position that was asked for is lost itself,
    /// this has the first that is not.
    Unchained(SlotProof, Option<Position>),
}

/// The runs of a series at one moment.
#[derive(Clone)]
struct View {
    runs: Runs,
    /// The ranges of the log, up to the query's position, that they lack.
    holes: Vec<Range<u64>>,
    /// Whether any of those will be filled.
    is_filling: bool,
}

/// What the runs have for a page of a statement.
struct Rows {
    rows: Vec<Found>,
    /// Where lost entries begin, if the statement cannot go on past them.
    end: Option<Position>,
    lines_left: u64,
}

/// A list as the ledger has proved it, and where a page of it should begin.
struct Listing {
    id: ListId,
    from: u64,
    slot: SlotProof,
    head: LedgerHead,
    list: List,
    view: View,
}

impl Listing {
    fn reader(&self) -> ListReader<'_> {
        ListReader { runs: &self.view.runs, id: self.id, list: &self.list }
    }

    /// The proof of a page's first items. It is verified here, since a client would take a false one for a lie.
    fn prove(&self, page: &ListPage, count: usize) -> Result<ListProof, Unmade> {
        let (slot, previous) = (self.slot.clone(), page.previous.clone());
        let proof = ListProof { slot, previous, path: self.reader().path(page, count)? };
        let verified = proof.verify(self.id, self.from, &page.items[..count], &self.head.state_root);
        verified.map(|()| proof).or(Err(Unmade::Lacking))
    }

    fn later(&self, page: &ListPage, count: usize) -> u64 {
        self.list.count() - page.start - count as u64
    }
}

/// Counts a call among those that wait for a client's feed.
struct Awaiting<'a>(&'a Index, ClientId, watch::Receiver<()>);

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        let mut awaited = self.0.awaited.lock();
        if awaited.get(&self.1).is_some_and(|news| news.receiver_count() == 1) {
            awaited.remove(&self.1);
        }
    }
}

impl Index {
    /// A page of a statement.
    pub async fn page(self: &Arc<Self>, caller: &Caller, query: Query) -> Result<Page, CallError> {
        let (due, Query { account, min_position, .. }) = (Instant::now() + limits::PAGE_TIMEOUT, query);
        let Response::Balance(balance, _) =
            caller.ask(Call::Balance { account: read_for(account), min_position }).await.answer?
        else {
            unreachable!("an answer is of its call's kind")
        };
        match self.page_under(caller, query, balance.clone(), due).await {
            Err(CallError::NotYet) => {
                let head = balance.commit_proof.ledger_head().copied();
                let earlier = self.exchange(&self.held_balances, account, (head, balance), min_position)?;
                self.page_under(caller, query, earlier, due).await
            }
            answer => answer,
        }
    }

    /// Gives up a proof that the index has not reached, for one that it has and that is no older than `least`.
    fn exchange<K: Ord, P: Clone>(
        &self,
        held: &Mutex<HeldProofs<K, P>>,
        key: K,
        (head, proof): (Option<LedgerHead>, P),
        least: Position,
    ) -> Result<P, CallError> {
        let lag = head.zip(self.position()).filter(|(head, through)| *through < head.position);
        let (head, through) = lag.ok_or(CallError::NotYet)?;
        held.lock().exchange(key, (head, proof), [least, through], Instant::now()).ok_or(CallError::NotYet)
    }

    async fn page_under(
        self: &Arc<Self>,
        caller: &Caller,
        mut query: Query,
        balance: Balance,
        due: Instant,
    ) -> Result<Page, CallError> {
        let (Query { account, reference, .. }, read) = (query, read_for(query.account));
        let head = *balance.commit_proof.ledger_head().ok_or(CallError::NotYet)?;
        let (view, through) = (self.view(Series::Log, head.position).await?, head.position);
        let record = balance.proof.account(read, &head.state_root).ok().flatten().filter(|_| read == account);
        let Some(record) = record else {
            return Ok(Page {
                proved: Proved::Apart(Vec::new(), Vec::new()),
                through,
                next: None,
                lines_left: 0,
            });
        };
        let turn = self.readers.turn(caller.credential(), query.limit, due).await?;
        loop {
            let (index, runs) = (self.clone(), view.clone());
            let Rows { rows, end, lines_left } =
                turn.read(move || index.rows(&runs, query, &record, through)).await??;
            let positions = Vec::from_iter(rows.iter().take(query.limit).map(|row| row.position));
            let next = |count: usize| rows.get(count).map(|row| row.position).or(end);
            if query.shares_proof
                && reference.is_none()
                && let Some(proved) = self.prove_together(caller, &turn, positions.clone(), through).await?
            {
                let next = next(proved.entries.len());
                return Ok(Page {
                    proved: Proved::Together(proved, balance.commit_proof),
                    through,
                    next,
                    lines_left,
                });
            }
            let receipts = prove(caller, positions, due, LINE_BYTES).await?;
            let next = next(receipts.len());
            let posting = |(receipt, Found { before, after, .. })| Posting { receipt, before, after };
            let mut postings = Vec::from_iter(receipts.into_iter().zip(rows).map(posting));
            // The index has only the hashes of references.
            postings.retain(|posting| {
                let has = |lines: Vec<Line>| reference.is_none_or(|it| lines.iter().any(|line| line.has(it)));
                reference.is_none() || posting.lines(account).ok().is_none_or(has)
            });
            if let Some(next) = next.filter(|_| postings.is_empty()) {
                query.from = next;
                continue;
            }
            return match lines_of(&postings, account, query.from, reference) {
                Ok(lines) => Ok(Page { proved: Proved::Apart(postings, lines), through, next, lines_left }),
                Err(_) => Err(self.failed(IndexError::Disagrees)),
            };
        }
    }

    /// One more than a page of an account's entries, with its true balances.
    fn rows(
        &self,
        view: &View,
        query: Query,
        record: &Account,
        through: Position,
    ) -> Result<Rows, CallError> {
        let (Query { account, reference, limit, .. }, runs, end) = (query, &view.runs[..], through.0 + 1);
        let (mut from, failed) = (query.from.0.clamp(1, end), |error| self.failed(error));
        if let Some(since) = query.since {
            from = lines::last_before(runs, account, from..end, since).map_err(failed)?.unwrap_or(from);
        }
        let sum = |range| lines::sum(runs, account, range).map_err(failed);
        // The account counts its lines, which shows whether the holes have any of them.
        let hole = view.holes.iter().find(|hole| hole.end > from && from < end);
        let left = sum(from..end)?;
        let (opening, cut) = match hole {
            Some(hole) if sum(1..end)?.lines != record.postings => {
                if view.is_filling {
                    return Err(CallError::NotYet);
                }
                let is_reached = from < hole.start
                    && *hole == view.holes[0]
                    && *self.are_files_ours.get().ok_or(CallError::NotYet)?;
                let first = is_reached.then(|| self.founding_files.opening_balance(account).ok()).flatten();
                (first.ok_or(CallError::HistoryMissing)?.wrapping_add(sum(1..from)?.net), Some(hole.start))
            }
            _ => (record.balance.wrapping_sub(left.net), None),
        };
        let mut rows =
            lines::find(runs, account, reference, from..cut.unwrap_or(end), limit + 1).map_err(failed)?;
        for row in &mut rows {
            (row.before, row.after) = (opening.wrapping_add(row.before), opening.wrapping_add(row.after));
        }
        Ok(Rows { rows, end: cut.map(Position), lines_left: left.lines })
    }

    /// A page of a client's feed. If it would be empty, it waits for an item as long as the query says.
    pub async fn feed(self: &Arc<Self>, caller: &Caller, query: FeedQuery) -> Result<FeedPage, CallError> {
        if query.wait.is_zero() {
            return self.feed_now(caller, query).await;
        }
        let (client, end) = (query.client, Instant::now() + query.wait);
        let mut awaiting = Awaiting(self, client, self.awaited.lock().entry(client).or_default().subscribe());
        loop {
            let page = self.feed_now(caller, query).await?;
            let is_empty = match &page {
                FeedPage::Notices(notices, ..) => notices.is_empty(),
                FeedPage::Items(items, ..) | FeedPage::Lacking(items, ..) => items.is_empty(),
                FeedPage::Unchained(..) => false,
            };
            if !is_empty || Instant::now() >= end {
                return Ok(page);
            }
            // At the end it is read again too, so that the answer is fresh.
            _ = timeout_at(end, awaiting.2.changed()).await;
        }
    }

    async fn feed_now(self: &Arc<Self>, caller: &Caller, query: FeedQuery) -> Result<FeedPage, CallError> {
        let (due, FeedQuery { client, min_position, .. }) = (Instant::now() + limits::PAGE_TIMEOUT, query);
        let slot = prove_list(caller, ListId::Feed(client), min_position).await?;
        match self.feed_under(caller, query, slot.clone(), due).await {
            Err(CallError::NotYet) => {
                let head = slot.commit_proof.ledger_head().copied();
                let earlier = self.exchange(&self.held_feeds, client, (head, slot), min_position)?;
                self.feed_under(caller, query, earlier, due).await
            }
            answer => answer,
        }
    }

    async fn feed_under(
        self: &Arc<Self>,
        caller: &Caller,
        query: FeedQuery,
        slot: SlotProof,
        due: Instant,
    ) -> Result<FeedPage, CallError> {
        let FeedQuery { client, from, limit, .. } = query;
        let listing = self.listing(ListId::Feed(client), from.0, slot).await?;
        let turn = self.readers.turn(caller.credential(), limit, due).await?;
        let unmade = match self.feed_page(caller, &turn, &listing, query).await? {
            Ok(page) => return Ok(page),
            Err(unmade) => unmade,
        };
        match (unmade, &listing.view) {
            (Unmade::Failed(error), _) => Err(self.failed(error)),
            (Unmade::Lacking, View { is_filling: true, .. }) => Err(CallError::NotYet),
            (Unmade::Lacking, View { holes, .. }) if holes.is_empty() => {
                Err(self.failed(IndexError::Disagrees))
            }
            (Unmade::Lacking, View { holes, .. }) => {
                let lost = holes.iter().find(|hole| hole.contains(&from.0.max(1)));
                Ok(FeedPage::Unchained(listing.slot.clone(), lost.map(|lost| Position(lost.end))))
            }
        }
    }

    async fn feed_page(
        &self,
        caller: &Caller,
        turn: &Turn,
        listing: &Arc<Listing>,
        FeedQuery { limit, form, accepts_lacking, .. }: FeedQuery,
    ) -> Result<Result<FeedPage, Unmade>, CallError> {
        let (reading, accounts) = (listing.clone(), MOST_ACCOUNTS.min(limit * ACCOUNTS_PER_ENTRY));
        let mut page = match turn.read(move || reading.reader().page(reading.from, limit, accounts)).await? {
            Ok(page) => page,
            Err(unmade) => return Ok(Err(unmade)),
        };
        let positions = Vec::from_iter(page.items[..page.len].iter().map(|item| Position(item.key)));
        let together = match form {
            FeedForm::SharedProof => {
                self.prove_together(caller, turn, positions.clone(), listing.head.position).await?
            }
            _ => None,
        };
        let (count, receipts) = match &together {
            Some(together) => (together.entries.len(), Some(Vec::new())),
            None if form == FeedForm::ItemsOnly => (page.len, Some(Vec::new())),
            None => match prove(caller, positions, turn.due, NOTICE_BYTES).await {
                Ok(receipts) => (receipts.len(), Some(receipts)),
                Err(CallError::HistoryMissing) if accepts_lacking => {
                    (count_lacking(caller, &page.items[..page.len], turn.due).await, None)
                }
                Err(problem) => return Err(problem),
            },
        };
        let listing = listing.clone();
        let finish = move || {
            let (proof, later) = (listing.prove(&page, count)?, listing.later(&page, count));
            page.items.truncate(count);
            let notice = |(receipt, Item { accounts, .. })| Notice { receipt, accounts };
            Ok(match receipts {
                _ if together.is_some() || form == FeedForm::ItemsOnly => {
                    FeedPage::Items(page.items, together, proof, later)
                }
                Some(receipts) => FeedPage::Notices(
                    receipts.into_iter().zip(page.items).map(notice).collect(),
                    proof,
                    later,
                ),
                None => FeedPage::Lacking(page.items, proof, later),
            })
        };
        turn.read(finish).await
    }

    /// A page of a client's accounts, and the proof that it leaves nothing out.
    pub async fn accounts(
        &self,
        caller: &Caller,
        client: ClientId,
        from: AccountId,
        limit: usize,
        min_position: Position,
    ) -> Result<(Vec<AccountId>, ListProof), CallError> {
        let began = Instant::now();
        let id = ListId::Accounts(client);
        let mut listing = self.listing(id, from.0, prove_list(caller, id, min_position).await?).await?;
        let turn = self.readers.turn(caller.credential(), limit, began + limits::PAGE_TIMEOUT).await?;
        loop {
            let reading = listing.clone();
            let read = move || {
                let page = reading.reader().page(from.0, limit, usize::MAX)?;
                // The links of a path may be yet to come, and only a whole one that is false shows damage.
                reading.reader().path(&page, page.len)?;
                let proof = reading.prove(&page, page.len).or(Err(IndexError::AccountsDisagree))?;
                Ok((page.items[..page.len].iter().map(|item| AccountId(item.key)).collect(), proof))
            };
            match turn.read(read).await? {
                Ok(page) => return Ok(page),
                Err(Unmade::Failed(error)) => return Err(self.failed(error)),
                Err(Unmade::Lacking) if began.elapsed() >= limits::STATEMENT_TIMEOUT => {
                    // A rotten page of the state can have put an account on another client's list.
                    let is_damaged = has_every_account(caller, &listing).await;
                    return Err(if is_damaged {
                        self.failed(IndexError::AccountsDisagree)
                    } else {
                        CallError::NotYet
                    });
                }
                Err(Unmade::Lacking) => sleep(RETRY).await,
            }
            let view = self.view(Series::Accounts, listing.head.position).await?;
            listing = Arc::new(Listing { view, slot: listing.slot.clone(), ..*listing });
        }
    }

    async fn listing(&self, id: ListId, from: u64, slot: SlotProof) -> Result<Arc<Listing>, CallError> {
        let head = *slot.commit_proof.ledger_head().ok_or(CallError::NotYet)?;
        let list = slot.list(id, &head.state_root).or(Err(CallError::NotYet))?;
        Ok(Arc::new(Listing {
            id,
            from,
            slot,
            head,
            list,
            view: self.view(series_of(id), head.position).await?,
        }))
    }

    /// The runs, once they have the log up to a position, or else after a short wait for that.
    async fn view(&self, series: Series, through: Position) -> Result<View, CallError> {
        let (end, mut settled) = (Instant::now() + limits::STATEMENT_TIMEOUT, self.settled.subscribe());
        if series == Series::Log {
            _ = timeout(limits::STATEMENT_TIMEOUT, settled.wait_for(|&settled| settled >= through.0)).await;
        }
        while !self.state.lock().is_open && Instant::now() < end {
            sleep(RETRY).await;
        }
        let mut state = self.state.lock();
        let (runs, is_filling) =
            (state.shelf(series).runs().clone(), !state.fillable(through.0 + 1).is_empty());
        let view = View { holes: holes(&runs, 1..through.0 + 1), runs, is_filling };
        if state.is_open { Ok(view) } else { Err(CallError::NotYet) }
    }

    /// The first of some entries with one proof, if the very first is on the disk.
    async fn prove_together(
        &self,
        caller: &Caller,
        turn: &Turn,
        positions: Vec<Position>,
        under: Position,
    ) -> Result<Option<ScatteredEntries>, CallError> {
        let Some(store) = caller.dispatcher.store.upgrade().filter(|_| !positions.is_empty()) else {
            return Ok(None);
        };
        let room = (limits::PAGE_BYTES, self.threads);
        let prove = move || {
            let began = std::time::Instant::now();
            // The other way to read them deals with a disk that fails.
            store.prove_scattered(&positions, under, room, || began.elapsed() >= PROVING_TIME).ok().flatten()
        };
        turn.read(prove).await
    }

    /// Has the index mended, and gives what to tell the caller meanwhile.
    fn failed(&self, error: IndexError) -> CallError {
        tracing::warn!(%error, "cannot read account statements");
        if matches!(error, IndexError::Archive(_)) {
            return CallError::Unreadable;
        }
        self.close(error);
        CallError::NotYet
    }
}

/// The account whose balance a statement begins with. A currency's supply has no statement.
fn read_for(account: AccountId) -> AccountId {
    if account.0 < FIRST_ACCOUNT { account } else { supply_account(0) }
}

/// Has the node's own ledger prove a list.
async fn prove_list(caller: &Caller, id: ListId, min_position: Position) -> Result<SlotProof, CallError> {
    match caller.ask(Call::Slot { slot: Slot::List(id), min_position }).await.answer? {
        Response::Slot(slot) => Ok(slot),
        _ => unreachable!("an answer is of its call's kind"),
    }
}

/// Whether the ledger shows that the runs of a list of accounts cover every account that there was when it proved the list.
async fn has_every_account(caller: &Caller, Listing { view, head, .. }: &Listing) -> bool {
    let [beyond] = &holes(&view.runs, 0..u64::MAX)[..] else { return false };
    let account = AccountId(beyond.start);
    let reply = caller.ask(Call::Balance { account, min_position: head.position }).await;
    let Ok(Response::Balance(balance, _)) = reply.answer else { return false };
    let head = balance.commit_proof.ledger_head();
    head.is_some_and(|head| matches!(balance.proof.account(account, &head.state_root), Ok(None)))
}

/// Of how many items in a row the node lacks the entries, as far as a page has room and time. It is known to lack the first.
async fn count_lacking(caller: &Caller, items: &[Item], due: Instant) -> usize {
    let mut bytes = 0;
    for (count, item) in items.iter().enumerate().skip(1) {
        bytes += borsh::object_length(item).expect("counting cannot fail");
        let reply = timeout_at(due, caller.ask(Call::Receipts(vec![Position(item.key)]))).await;
        if bytes > limits::PAGE_BYTES
            || !reply.is_ok_and(|it| matches!(it.answer, Err(CallError::HistoryMissing)))
        {
            return count;
        }
    }
    items.len()
}

/// Fetches each entry with its proof, until the page is full or is due. The answer spells out each movement again,
/// in `movement_bytes`.
async fn prove(
    caller: &Caller,
    mut positions: Vec<Position>,
    due: Instant,
    movement_bytes: usize,
) -> Result<Vec<Receipt>, CallError> {
    let (mut receipts, mut bytes) = (Vec::new(), 0);
    positions.truncate(limits::STATEMENT_ENTRIES[1]);
    while receipts.len() < positions.len() {
        // Proofs that do not fit would be made for nothing. The first few show about how many will.
        let room = ((limits::PAGE_BYTES.saturating_sub(bytes) * receipts.len()).checked_div(bytes))
            .map_or(FIRST_FETCH, |room| room + 1);
        let call = Call::Receipts(positions[receipts.len()..].iter().copied().take(room).collect());
        let fetched = match timeout_at(due, caller.ask(call)).await {
            // The entries before one that cannot be had are served, and the page that begins with it fails.
            Ok(reply)
                if matches!(reply.answer, Err(CallError::HistoryMissing | CallError::Unreadable))
                    && !receipts.is_empty() =>
            {
                break;
            }
            Ok(reply) => reply.answer?,
            Err(_) if receipts.is_empty() => return Err(caller.dispatcher.metrics.why_pending()),
            Err(_) => break,
        };
        let Response::Receipts(fetched) = fetched else { unreachable!("an answer is of its call's kind") };
        for receipt in fetched {
            bytes += borsh::object_length(&receipt).expect("counting cannot fail");
            bytes += movement_bytes * receipt.entry.movements().len();
            if bytes > limits::PAGE_BYTES && !receipts.is_empty() {
                return Ok(receipts);
            }
            receipts.push(receipt);
        }
    }
    Ok(receipts)
}
