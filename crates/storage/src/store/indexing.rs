//! What an index of the log asks of the store. These calls run on the caller's thread, take no lane's turn, and change nothing.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochal_ledger::{Execution, PageIndex, RECORDS_PER_PAGE};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    Account, AccountId, ClientId, Entry, Hash, Position, ProvedEntries, ScatteredEntries,
};

use super::Store;
use crate::disk::bad_sectors::is_unread;
use crate::error::Result;
use crate::log::reader::Reader;
use crate::state::pages::PAGES_AT_ONCE;
use crate::{Archive, StoreError, archive, public, scattered};

impl Store {
    /// From now on gives `follower` every execution that commits, in order, once its entries can be read. It is called on the
    /// log lane, so it must not wait. A store has one follower in its life.
    pub fn follow(&self, follower: impl Fn(Vec<Execution>) + Send + Sync + 'static) {
        assert!(self.follower.set(Box::new(follower)).is_ok(), "the store has a follower already");
    }

    /// The node's own archive, if it has one.
    pub fn own_archive(&self) -> Option<Arc<dyn Archive>> {
        self.dir.options().archive.clone()
    }

    /// Fails with [`StoreError::Archive`] unless that archive may be written to now: it must not hold another network's log.
    pub fn check_own_archive(&self) -> Result<(), StoreError> {
        self.own_archive().map_or(Ok(()), |archive| archive::check_before_write(&self.dir, &archive))
    }

    /// The positions of each segment that has turned out to be of another log since the start, in that order. Whatever was made
    /// from those entries is false too.
    pub fn foreign(&self) -> Vec<Range<u64>> {
        self.dir.catalog().lineage.set_aside().iter().map(|leaves| leaves.start + 1..leaves.end + 1).collect()
    }

    /// How far the log can be read.
    pub fn written(&self) -> Position {
        self.dir.catalog().written()
    }

    /// The positions that are waived and that no segment holds, ascending.
    pub fn lost(&self) -> Vec<Range<Position>> {
        let waived = self.public.lock().policy.waived.clone();
        let holes = Vec::from_iter(self.dir.catalog().holes());
        let within = |hole: Range<u64>| {
            let (start, end) = (Position(hole.start + 1), Position(hole.end + 1));
            waived.iter().map(move |waived| waived.start.max(start)..waived.end.min(end))
        };
        holes.into_iter().flat_map(within).filter(|lost| !lost.is_empty()).collect()
    }

    /// The first entries in a range, up to about so many bytes, from the disk or any archive. There are none if the very first
    /// cannot be had.
    pub fn entries(&self, range: Range<Position>, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        let (mut reader, mut entries, mut bytes) = (Reader::new(&self.dir), Vec::new(), 0);
        for leaf in range.start.0 - 1..self.written().0.min(range.end.0 - 1) {
            let Some(entry) = reader.held_entry(leaf)? else { break };
            bytes += size_of::<Entry>() + entry.request().map_or(0, |(request, _)| request.bytes().len());
            entries.push(entry);
            if bytes >= max_bytes {
                break;
            }
        }
        if entries.is_empty() || reader.refutes(&entries)? {
            let limit = (range.end.0 - range.start.0) as usize;
            entries =
                self.published(range.start, limit, max_bytes)?.map_or(Vec::new(), |proved| proved.entries);
        }
        Ok(entries)
    }

    /// The root that the log had at this length, if the entry on either side of it can be had.
    pub fn log_root(&self, len: Position) -> Result<Option<Hash>, StoreError> {
        if len == Position(0) || len > self.written() {
            return Ok((len == Position(0)).then_some(Hash::ZERO));
        }
        if let Some(root) = Reader::new(&self.dir).unrefuted_root(len.0)? {
            return Ok(Some(root));
        }
        let before = self.published(len.next(), 1, 0)?.and_then(|it| Frontier::new(len.0, it.proof.before));
        Ok(before.map(|before| before.root()))
    }

    fn published(&self, from: Position, limit: usize, max_bytes: usize) -> Result<Option<ProvedEntries>> {
        public::proved_entries(&self.dir, &mut Reader::new(&self.dir), from, self.written(), limit, max_bytes)
    }

    /// Whether a state sync or a replay has begun since the last commit that had a proof.
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up.load(Ordering::Relaxed)
    }

    /// The owner of each of some ascending accounts, or `None` for one that the state's files do not show yet.
    ///
    /// An owner never changes, so it does not matter how old the rest of its page is. No page is held against its hash.
    pub fn owners(&self, accounts: &[AccountId]) -> Result<Vec<Option<ClientId>>, StoreError> {
        let page_of = |account: &AccountId| PageIndex::of(FIRST_ACCOUNT + account.0);
        let by_page = Vec::from_iter(accounts.chunk_by(|a, b| page_of(a) == page_of(b)));
        let mut owners = Vec::with_capacity(accounts.len());
        for batch in by_page.chunks(PAGES_AT_ONCE) {
            let pages =
                self.pages.scattered(&Vec::from_iter(batch.iter().map(|accounts| page_of(&accounts[0]))))?;
            for (page, accounts) in pages.iter().zip(batch) {
                let is_read = !is_unread(page);
                owners.extend(accounts.iter().map(|account| {
                    let record = &page.as_chunks().0[(account.0 % RECORDS_PER_PAGE) as usize];
                    Account::from_record(record).filter(|_| is_read).map(|account| account.owner)
                }));
            }
        }
        Ok(owners)
    }

    /// The entries at the first of some ascending positions, with one proof in the log of length `under`. It reads only what is on
    /// the disk, on so many threads, and ends at about `max_bytes` or once `is_due` says so. It gives `None` if it proved none.
    pub fn prove_scattered(
        &self,
        positions: &[Position],
        under: Position,
        (max_bytes, threads): (usize, usize),
        is_due: impl Fn() -> bool + Sync,
    ) -> Result<Option<ScatteredEntries>, StoreError> {
        scattered::prove_together(&self.dir, positions, under, (max_bytes, threads), is_due)
    }
}
