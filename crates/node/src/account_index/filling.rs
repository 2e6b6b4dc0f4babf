//! Fills holes: those of the log's series from the log, and those of the lists of accounts from the state's files.
//!
//! A list's hashes follow from its earlier items, so the lowest hole goes first. Only lost entries are passed over. A feed is then
//! taken to have no item among them, and if it had one, its pages fail their proof until the items that came from blocks begin.

use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::thread::Builder;
use std::time::Instant;

use epochal_ledger::{Posting, regrow_feeds};
use epochal_protocol::{AccountId, ClientId, Position};
use epochal_storage::Store;

use super::building::{Movements, finish_with_feeds, run_of_accounts};
use super::error::{IndexError, Result};
use super::index::Index;
use super::lists::lists_before;
use super::merging::yield_to_ordering;
use super::old_store::OldStore;
use super::run::{Extent, RunWriter, Series};
use crate::limits;

/// One thread reads a stretch of entries that should have about so many rows, so many bytes at a time. One that has twice the rows
/// is cut, and its thread then waits with the first part.
const RUN_ROWS: u64 = 1 << 17;
const READ_BYTES: usize = 4 << 20;
/// The longest stretch, which is right for single transfers.
pub const STRETCH_ENTRIES: u64 = RUN_ROWS / 2;
/// The accounts in one new run of lists.
const RUN_ACCOUNTS: u64 = 1 << 17;
/// The positions that one pass over the index of an earlier release takes.
const IMPORTED_ENTRIES: u64 = 1 << 20;

/// A run that lacks only its feeds, and their postings, ascending.
struct Draft(RunWriter, Vec<Posting>);

/// Spaces out the tries at one position. Its entries may be in cold storage for hours, and each try asks the archive.
pub struct Stuck {
    position: u64,
    since: Instant,
    next_try: Instant,
}

impl Stuck {
    pub fn at(position: u64, now: Instant) -> Self {
        Self { position, since: now, next_try: now }
    }

    /// Whether to try now. The pause is an eighth of the time for which tries at this position have failed.
    pub fn may_try(&mut self, position: u64, now: Instant) -> bool {
        if position != self.position {
            *self = Self::at(position, now);
        }
        let is_due = self.next_try <= now;
        if is_due {
            self.next_try = now + limits::LONGEST_HOLE_PAUSE.min((now - self.since) / 8);
        }
        is_due
    }
}

fn extent_in_log(store: &Store, range: Range<u64>) -> Result<Extent> {
    let roots = [store.log_root(Position(range.start - 1))?, store.log_root(Position(range.end - 1))?];
    Ok(Extent { series: Series::Log, range, roots })
}

impl Index {
    /// Indexes the start of a hole, and says whether that got anywhere. Stretches are read side by side, and finished in order.
    /// Their length, `stretch`, follows the rows that the entries turn out to have.
    pub(super) fn fill_from_log(&self, store: &Store, hole: Range<u64>, stretch: &mut u64) -> Result<bool> {
        std::thread::scope(|scope| {
            let (mut stretches, mut reached) = (Vec::new(), hole.start);
            for start in hole.clone().step_by(*stretch as usize).take(self.threads) {
                let (mut left, (drafted, drafts)) = (start..hole.end.min(start + *stretch), sync_channel(0));
                Builder::new().name("index-fill".into()).spawn_scoped(scope, move || {
                    while let Some(draft) = self.draft(store, left.clone()).transpose() {
                        left.start = draft.as_ref().map_or(left.end, |draft| draft.0.extent.range.end);
                        if drafted.send(draft).is_err() {
                            break;
                        }
                    }
                })?;
                stretches.push(drafts);
            }
            for draft in stretches.into_iter().flatten() {
                let draft = draft?;
                let range = draft.0.extent.range.clone();
                if range.start != reached {
                    break;
                }
                *stretch = (RUN_ROWS * (range.end - range.start) / (1 + draft.1.len() as u64))
                    .clamp(1, STRETCH_ENTRIES);
                self.finish(draft)?;
                reached = range.end;
            }
            Ok(reached > hole.start)
        })
    }

    /// The draft of the start of a range. There is none if its first entry, or the owner of an account, cannot be had just now.
    fn draft(&self, store: &Store, range: Range<u64>) -> Result<Option<Draft>> {
        let (mut movements, mut end) = (Movements::default(), range.start);
        while end < range.end && (movements.posted.len() as u64) < 2 * RUN_ROWS && !self.is_closing() {
            let entries = store.entries(Position(end)..Position(range.end), READ_BYTES)?;
            if entries.is_empty() {
                break;
            }
            movements.add(&entries);
            end += entries.len() as u64;
        }
        if end == range.start {
            return Ok(None);
        }
        self.note_opened(&movements.opened);
        let writer = movements.write(extent_in_log(store, range.start..end)?)?;
        let by_account = movements.posted.chunk_by(|a, b| a.account == b.account);
        let accounts = Vec::from_iter(by_account.clone().map(|rows| AccountId(rows[0].account)));
        let mut postings = Vec::with_capacity(movements.posted.len());
        for ((rows, &account), owner) in by_account.zip(&accounts).zip(self.owners(store, &accounts)?) {
            let Some(owner) = owner else { return Ok(None) };
            postings.extend(rows.iter().map(|row| Posting {
                owner,
                position: Position(row.position),
                account,
            }));
        }
        postings.sort_unstable_by_key(|it| u128::from(it.owner.0) << 64 | u128::from(it.position.0));
        Ok(Some(Draft(writer, postings)))
    }

    fn finish(&self, Draft(writer, postings): Draft) -> Result<()> {
        self.wait_for_room()?;
        let owners = postings.chunk_by(|a, b| a.owner == b.owner).map(|postings| postings[0].owner);
        let before =
            lists_before(&self.runs(Series::Log), writer.extent.range.start, &Vec::from_iter(owners))?;
        let range = writer.extent.range.clone();
        // A run that was refused has left its hole, and the lists would then go on from the wrong place.
        if self.state.lock().fillable(range.start).is_empty() {
            self.add(finish_with_feeds(writer, [regrow_feeds(postings, &before)].iter())?);
        }
        Ok(())
    }

    /// Indexes some of a range of lost entries from the index of an earlier release, and says whether that had any.
    pub(super) fn fill_from_old_store(
        &self,
        store: &Store,
        old: &OldStore,
        lost: Range<u64>,
    ) -> Result<bool> {
        let Some(seen) = old.first_seen(lost) else { return Ok(false) };
        let range = seen.start..seen.end.min(seen.start + IMPORTED_ENTRIES);
        let Some((mut movements, postings)) = old.rows(range.clone())? else { return Ok(false) };
        self.finish(Draft(movements.write(extent_in_log(store, range)?)?, postings))?;
        Ok(true)
    }

    /// Keeps the lists of accounts up with the accounts that there are.
    pub(super) fn list_accounts(&self, store: &Store) -> Result<()> {
        yield_to_ordering();
        loop {
            self.wait_for_room()?;
            let hole = self.state.lock().shelf(Series::Accounts).holes(u64::MAX).swap_remove(0);
            let mut accounts = Vec::new();
            // Nearly always there is no new account, or there are a few.
            for count in [1, 256, RUN_ACCOUNTS] {
                let numbers = hole.start + accounts.len() as u64..hole.end.min(hole.start + count);
                let owners = self.owners(store, &Vec::from_iter(numbers.clone().map(AccountId)))?;
                accounts.extend(owners.into_iter().map_while(|owner| owner).zip(numbers));
                if (accounts.len() as u64) < count {
                    break;
                }
            }
            if accounts.is_empty() {
                self.rest(limits::INDEX_TICK)?;
                continue;
            }
            let range = hole.start..hole.start + accounts.len() as u64;
            accounts.sort_unstable();
            let owners = Vec::from_iter(accounts.chunk_by(|a, b| a.0 == b.0).map(|owned| owned[0].0));
            let before = lists_before(&self.runs(Series::Accounts), range.start, &owners)?;
            self.add(run_of_accounts(
                Extent { series: Series::Accounts, range, roots: [None; 2] },
                &accounts,
                before,
            )?);
            // Listing a large state costs as much as syncing it, and no list can be proved until the node has caught up.
            while accounts.len() as u64 == RUN_ACCOUNTS && store.is_catching_up() {
                self.rest(limits::INDEX_TICK)?;
            }
        }
    }

    fn owners(&self, store: &Store, accounts: &[AccountId]) -> Result<Vec<Option<ClientId>>> {
        let mut owners = store.owners(accounts)?;
        if let Some(first) = owners.iter().position(Option::is_none) {
            let (opened, unknown) = (&self.state.lock().opened, owners.iter_mut().zip(accounts).skip(first));
            unknown.for_each(|(owner, account)| *owner = owner.or_else(|| opened.get(account).copied()));
        }
        Ok(owners)
    }

    /// Most of the memory for runs is left to those of new blocks.
    fn wait_for_room(&self) -> Result<()> {
        while self.state.lock().memory() > limits::INDEX_MEMORY_BYTES / 2 {
            self.rest(limits::INDEX_TICK)?;
        }
        if self.is_closing() { Err(IndexError::Closing) } else { Ok(()) }
    }
}
