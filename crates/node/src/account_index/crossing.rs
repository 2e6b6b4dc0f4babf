//! Takes the index across entries that are lost and waived, and so cannot be executed.
//!
//! The index adopts the node's own state, and works out the rows and the feeds of the entries between the gap and that state from
//! their movements. Each account counts its postings, and each feed has a hash, so the state shows exactly which of them the gap
//! named. A statement or a feed that would need those entries is refused, and all others are whole.
//!
//! Until the end, the store's tip does not match its pages. So after a crash it counts as damaged, and is built again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_ledger::{Ledger, Page, PageIndex, Tip};
use epochal_protocol::{AccountId, ClientId, Entry, Item, List, ListId, Position};
use epochal_storage::Disk;

use super::error::IndexError;
use super::indexer::{Indexer, post_movements};
use super::store::{Batch, IndexStore, Row, accounts_in};
use crate::{Error, limits};

/// One crossing. The entries after the gap are given to it twice: to [rewind](Self::rewind), and then to [post](Self::post).
pub struct Crossing {
    store: Arc<IndexStore>,
    /// Where the index stood, and the state that it has adopted.
    before: Tip,
    ledger: Ledger,
    changes: Changes,
}

/// What differs between the two states.
#[derive(Default)]
struct Changes {
    /// The owner and the balance of each account that has postings in between.
    known: BTreeMap<AccountId, (ClientId, u64)>,
    /// How many of those postings no entry has yet accounted for.
    unexplained: BTreeMap<AccountId, u64>,
    /// The clients' lists, as far as the store has their items.
    lists: BTreeMap<ListId, List>,
}

impl Changes {
    fn adopt(
        &mut self,
        store: &IndexStore,
        before: &Tip,
        index: PageIndex,
        page: &Page,
    ) -> Result<(), IndexError> {
        let (old, mut batch) = (store.page(index)?, Batch::default());
        if old == *page {
            return Ok(());
        }
        let mut earlier = accounts_in(index, &old).map(|(_, account)| account.postings);
        for (id, account) in accounts_in(index, page) {
            let postings = earlier.next().unwrap_or_else(|| {
                let list = ListId::Accounts(account.owner);
                batch.append(list, self.lists.entry(list).or_default(), Item::account(id));
                0
            });
            if postings != account.postings {
                self.known.insert(id, (account.owner, account.balance));
                self.unexplained.insert(id, account.postings.wrapping_sub(postings));
            }
        }
        batch.replace(index, &old, page);
        store.write(batch, before)
    }
}

impl Crossing {
    /// Replaces the state of the index with that in the node's `data`.
    pub fn begin(indexer: Indexer, data: Arc<dyn Disk>) -> Result<Self, IndexError> {
        let (store, mut ledger) = indexer.into_parts();
        let (before, mut changes, mut owners) = (ledger.tip().clone(), Changes::default(), BTreeSet::new());
        for id in (0..ledger.accounts()).map(AccountId) {
            owners.extend(ledger.account(id)?.map(|account| account.owner));
        }
        for id in owners.into_iter().flat_map(|owner| [ListId::Feed(owner), ListId::Accounts(owner)]) {
            changes.lists.insert(id, ledger.list(id)?);
        }
        let mut adopted = Ok(());
        let tip = epochal_storage::read_pages(data, |index, page| {
            if adopted.is_ok() {
                adopted = changes.adopt(&store, &before, index, page);
            }
        });
        adopted?;
        let tip = tip.map_err(|error| IndexError::NodesState(Error::from(error)))?;
        let ledger = Ledger::open(store.clone(), store.page_hashes()?, tip, limits::STATEMENT_CACHE_BYTES)?;
        Ok(Self { store, before, ledger, changes })
    }

    /// The position of the state that it has adopted.
    pub fn end(&self) -> Position {
        self.ledger.tip().ledger_head.position
    }

    /// Undoes these entries' movements. Once all are undone, the balances are those just after the gap.
    pub fn rewind(&mut self, entries: &[Entry]) -> Result<(), IndexError> {
        for entry in entries {
            for movement in entry.movements() {
                for id in movement.accounts() {
                    let (_, balance) =
                        self.changes.known.get_mut(&id).ok_or(IndexError::Diverges(entry.position))?;
                    // They are undone oldest first, so only the result need be a balance.
                    *balance = balance.wrapping_sub(movement.change(id) as u64);
                    self.changes.unexplained.entry(id).and_modify(|count| *count = count.wrapping_sub(1));
                }
            }
        }
        Ok(())
    }

    /// Adds the next entries to the statements and the feeds.
    pub fn post(&mut self, entries: &[Entry]) -> Result<(), IndexError> {
        let mut batch = Batch::default();
        for entry in entries {
            for (id, item) in post_movements(&mut self.ledger, entry, &mut self.changes.known, &mut batch)? {
                batch.append(id, self.changes.lists.entry(id).or_default(), item);
            }
        }
        self.store.write(batch, &self.before)
    }

    /// Records what the gap named, and gives the ledger from which the index goes on. `lost` is the gap's last position.
    pub fn finish(mut self, lost: Position) -> Result<Ledger, IndexError> {
        let (mut batch, Changes { known, unexplained, lists }) = (Batch::default(), self.changes);
        // No receipt can be had for this row, so a statement that reaches it is refused.
        let row = Row { position: lost, before: 0, after: 0 };
        unexplained.iter().filter(|(_, count)| **count != 0).for_each(|(&id, _)| batch.post(id, None, row));
        let mut broken = Vec::new();
        for id in BTreeSet::from_iter(known.values().map(|&(owner, _)| ListId::Feed(owner))) {
            if lists.get(&id) != Some(&self.ledger.list(id)?) {
                broken.push(id);
            }
        }
        tracing::warn!(
            refused_feeds = broken.len(),
            "the index has passed over the waived entries up to {lost}; to serve every feed, copy statements/ from a stopped node that indexed them"
        );
        batch.note_gap(lost, broken);
        self.store.write(batch, self.ledger.tip())?;
        Ok(self.ledger)
    }
}
