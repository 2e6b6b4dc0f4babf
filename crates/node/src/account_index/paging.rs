//! Answers a query with a page of a statement, of a feed or of a client's accounts.

use epochal_protocol::{
    AccountId, ClientId, Item, Line, ListId, ListProof, Notice, Position, Posting, Receipt, Reference, Slot,
    SlotProof, lines_of,
};
use epochal_replica::{Call, CallError, Response};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use super::error::IndexError;
use super::index::Index;
use super::store::{IndexStore, ListPage, Row};
use crate::limits;
use crate::runtime::dispatcher::Caller;

/// About what a line of a statement takes in JSON, and what the accounts of one movement take in a notice.
const LINE_BYTES: usize = 300;
const NOTICE_BYTES: usize = 16;
/// How many of a page's entries are asked for at first. So many ordinary ones always fit.
const FIRST_FETCH: usize = 400;

/// A request for one page of a statement.
pub struct Query {
    /// Whose statement it is.
    pub account: AccountId,
    /// If given, only transfers with this reference.
    pub reference: Option<Reference>,
    /// The first position to include.
    pub from: Position,
    /// The most entries to return.
    pub limit: usize,
    /// The index must have reached this position.
    pub min_position: Position,
}

/// One page of a statement.
pub struct Page {
    /// Each entry that moved the account's money, with its receipt.
    pub postings: Vec<Posting>,
    /// What those entries did to it.
    pub lines: Vec<Line>,
    /// How far the index had read the log.
    pub through: Position,
    /// Where the next page begins, unless this is the last.
    pub next: Option<Position>,
}

/// One page of a feed.
pub enum FeedPage {
    /// Its items, each with its entry.
    Notices(Vec<Notice>),
    /// Its items alone, since the node lacks their entries.
    Lacking(Vec<Item>),
}

/// Each query gives `None` if the index has failed.
impl Index {
    /// A page of a statement.
    pub async fn page(&self, caller: &Caller, query: Query) -> Option<Result<Page, CallError>> {
        let Query { account, reference, from, limit, min_position } = query;
        let due = Instant::now() + limits::PAGE_TIMEOUT;
        let read =
            move |store: &IndexStore, through| store.rows(account, reference, [from, through], limit + 1);
        let present = caller.ask(Call::Floor).await;
        if let Err(problem) = present.answer {
            return self.position().map(|_| Err(problem));
        }
        let mut found = self.read(caller, min_position, read).await?;
        // A last page says that nothing has happened since, which an index that lags cannot know.
        if found.as_ref().is_ok_and(|(rows, through)| rows.len() <= limit && *through < present.position) {
            found = self.read(caller, present.position, read).await?;
        }
        if matches!(found, Err(CallError::NotYet)) {
            let (fresh, span) = ((present.position, present.position), [min_position, self.position()?]);
            let held = self.held_positions.lock().exchange(account, fresh, span, Instant::now());
            if let Some(position) = held {
                found = self.read(caller, position, read).await?;
            }
        }
        let (rows, through) = match found {
            Ok(found) => found,
            Err(problem) => return Some(Err(problem)),
        };
        let positions = rows.iter().take(limit).map(|row| row.position).collect();
        let receipts = match prove(caller, positions, due, LINE_BYTES).await {
            Ok(receipts) => receipts,
            Err(problem) => return Some(Err(problem)),
        };
        let next = rows.get(receipts.len()).map(|row| row.position);
        let posting = |(receipt, Row { before, after, .. })| Posting { receipt, before, after };
        let postings = Vec::from_iter(receipts.into_iter().zip(rows).map(posting));
        let lines = lines_of(&postings, account, from, reference).inspect_err(|error| {
            tracing::warn!(%error, %account, "the index's rows disagree with the log");
            self.damaged.notify_one();
        });
        Some(Ok(Page { postings, lines: lines.ok()?, through, next }))
    }

    /// A page of a client's feed, and the proof that it leaves nothing out. One that begins with an entry which the node lacks is
    /// refused, unless the caller `accepts_lacking`.
    pub async fn feed(
        &self,
        caller: &Caller,
        client: ClientId,
        from: Position,
        limit: usize,
        min_position: Position,
        accepts_lacking: bool,
    ) -> Option<Result<(FeedPage, ListProof), CallError>> {
        let due = Instant::now() + limits::PAGE_TIMEOUT;
        let (page, slot) = match self.list(caller, ListId::Feed(client), from.0, limit, min_position).await? {
            Ok(found) => found,
            Err(problem) => return Some(Err(problem)),
        };
        let positions = page.items.iter().map(|item| Position(item.key)).collect();
        Some(match prove(caller, positions, due, NOTICE_BYTES).await {
            Ok(receipts) => {
                let proof = page.proof(slot, receipts.len());
                let notice = |(receipt, Item { accounts, .. })| Notice { receipt, accounts };
                Ok((FeedPage::Notices(receipts.into_iter().zip(page.items).map(notice).collect()), proof))
            }
            Err(CallError::HistoryMissing) if accepts_lacking => {
                let count = count_lacking(caller, &page.items, due).await;
                Ok((FeedPage::Lacking(page.items[..count].to_vec()), page.proof(slot, count)))
            }
            Err(problem) => Err(problem),
        })
    }

    /// A page of a client's accounts, and the proof that it leaves nothing out.
    pub async fn accounts(
        &self,
        caller: &Caller,
        client: ClientId,
        from: AccountId,
        limit: usize,
        min_position: Position,
    ) -> Option<Result<(Vec<AccountId>, ListProof), CallError>> {
        let found = self.list(caller, ListId::Accounts(client), from.0, limit, min_position).await?;
        Some(found.map(|(page, slot)| {
            (page.items.iter().map(|item| AccountId(item.key)).collect(), page.proof(slot, page.items.len()))
        }))
    }

    /// Has the node's own ledger prove a list, and reads a page of it once the index has come as far. If that takes too
    /// long, the proof from an earlier call may do.
    async fn list(
        &self,
        caller: &Caller,
        id: ListId,
        from: u64,
        limit: usize,
        min_position: Position,
    ) -> Option<Result<(ListPage, SlotProof), CallError>> {
        self.position()?;
        let slot = match caller.ask(Call::Slot { slot: Slot::List(id), min_position }).await.answer {
            Ok(Response::Slot(slot)) => slot,
            Ok(_) => unreachable!("an answer is of its call's kind"),
            Err(problem) => return Some(Err(problem)),
        };
        let answer = self.list_under(caller, slot.clone(), id, from, limit).await?;
        if !matches!(answer, Err(CallError::NotYet)) {
            return Some(answer);
        }
        let least = match floor(caller).await {
            Ok(floor) => min_position.max(floor),
            Err(problem) => return Some(Err(problem)),
        };
        let (fresh, through) = ((slot.commit_proof.ledger_head()?.position, slot), self.position()?);
        let held = self.held_proofs.lock().exchange(id, fresh, [least, through], Instant::now());
        match held {
            Some(slot) => self.list_under(caller, slot, id, from, limit).await,
            None => Some(answer),
        }
    }

    async fn list_under(
        &self,
        caller: &Caller,
        slot: SlotProof,
        id: ListId,
        from: u64,
        limit: usize,
    ) -> Option<Result<(ListPage, SlotProof), CallError>> {
        let head = *slot.commit_proof.ledger_head()?;
        let list = slot.list(id, &head.state_root).ok()?;
        if self.position()? < head.position {
            // The list may not have changed since where the index is. The proof itself shows whether it has.
            let proof = slot.clone();
            let read = move |store: &IndexStore, _| {
                Ok(store.list(id, &list, from, limit).ok().filter(|page| {
                    page.proof(proof, page.items.len())
                        .verify(id, from, &page.items, &head.state_root)
                        .is_ok()
                }))
            };
            match self.read(caller, Position(0), read).await? {
                Ok((Some(page), _)) => return Some(Ok((page, slot))),
                Ok((None, _)) => {}
                Err(problem) => return Some(Err(problem)),
            }
        }
        let read = move |store: &IndexStore, _| {
            (!store.is_broken(id)?).then(|| store.list(id, &list, from, limit)).transpose()
        };
        let page = self.read(caller, head.position, read).await?;
        Some(page.and_then(|(page, _)| Ok((page.ok_or(CallError::HistoryMissing)?, slot))))
    }

    /// Waits for the index to reach `min_position` and the read gate's floor, and reads the store on a thread of its own. Both `read` and the
    /// caller are told how far the index had read the log.
    async fn read<T: Send + 'static>(
        &self,
        caller: &Caller,
        min_position: Position,
        read: impl FnOnce(&IndexStore, Position) -> Result<T, IndexError> + Send + 'static,
    ) -> Option<Result<(T, Position), CallError>> {
        self.position()?;
        // The index shows balances and the absence of transfers, so it is served only when a balance would be, and only
        // once it has come as far as the ledger had to.
        let min_position = match floor(caller).await {
            Ok(floor) => min_position.max(floor),
            Err(problem) => return Some(Err(problem)),
        };
        let mut reached = self.reached.subscribe();
        let caught_up = reached.wait_for(|reached| reached.is_none_or(|at| at >= min_position));
        _ = tokio::time::timeout(limits::STATEMENT_TIMEOUT, caught_up).await;
        // In this order, since a store is replaced only when nobody holds it.
        let (store, through) = (self.store.lock().clone(), self.position()?);
        let Some(store) = store.filter(|_| through >= min_position) else {
            return Some(Err(CallError::NotYet));
        };
        let Ok(Ok(turn)) =
            tokio::time::timeout(limits::STATEMENT_TIMEOUT, self.readers.clone().acquire_owned()).await
        else {
            return Some(Err(CallError::Busy));
        };
        let read = move || {
            let _turn = turn;
            (read(&store, through), store)
        };
        match spawn_blocking(read).await.ok()? {
            (Ok(found), _) => Some(Ok((found, through))),
            (Err(error), store) => {
                tracing::warn!(%error, "cannot read account statements");
                if error.may_be_damage() || error.is_read_error() {
                    store.note(error);
                    self.damaged.notify_one();
                }
                None
            }
        }
    }
}

/// The oldest position as of which the node may answer.
async fn floor(caller: &Caller) -> Result<Position, CallError> {
    let Response::Floor(floor) = caller.ask(Call::Floor).await.answer? else {
        unreachable!("an answer is of its call's kind")
    };
    Ok(floor)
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
    positions: Vec<Position>,
    due: Instant,
    movement_bytes: usize,
) -> Result<Vec<Receipt>, CallError> {
    let (mut receipts, mut bytes) = (Vec::new(), 0);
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
