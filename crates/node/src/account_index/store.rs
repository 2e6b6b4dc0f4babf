//! What the index keeps on disk. Keys are big-endian, so that their order is that of the numbers.
//!
//! Nothing is synced. A crash loses the latest batches whole, and they are worked out again from the log.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::Path;

use epochal_ledger::{
    Damage, Effects, PAGE_BYTES, Page, PageIndex, PageSource, RECORDS_PER_PAGE, Tip, page_hash,
};
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    Account, AccountId, Hash, Item, Link, List, ListId, ListProof, Position, Previous, Reference, Sibling,
    SlotProof, codec,
};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};

use super::error::IndexError;
use crate::limits;

/// Its name changes with the layout, so that an index of another layout is refused.
const TIP: &str = "tip 4";
/// Under this key, which sorts after all others, every keyspace repeats the tip. The key-value store makes a keyspace anew
/// if it has lost a file, and an index with one empty keyspace would otherwise answer wrongly and say nothing.
const MARK: &[u8] = &[0xff; 128];

/// An entry that moved an account's money, and the balance on either side of it.
#[derive(Clone, Copy)]
pub struct Row {
    /// The entry's position in the log.
    pub position: Position,
    /// The balance before the entry.
    pub before: u64,
    /// The balance after it.
    pub after: u64,
}

/// Owns the key-value store that holds the index's ledger state and its rows.
pub struct IndexStore {
    database: Database,
    head: Keyspace,
    /// The state is these pages of genesis, overlaid with the 8-byte words that have changed since.
    genesis: Keyspace,
    words: Keyspace,
    by_account: Keyspace,
    by_reference: Keyspace,
    /// For a client's list and a key, the item and its index.
    items: Keyspace,
    /// For a client's list, a level and an index, that link of its chains.
    links: Keyspace,
}

/// Changes that are written atomically. No key is in it twice.
#[derive(Default)]
pub struct Batch {
    words: BTreeMap<(PageIndex, u16), [u8; 8]>,
    rows: BTreeMap<(AccountId, Option<Reference>, Position), Row>,
    items: Vec<(ListId, u64, Item)>,
    links: Vec<(ListId, u8, u64, Link)>,
}

/// Consecutive items of a list, with what proves them.
pub struct ListPage {
    previous: Option<Previous>,
    /// They are empty only if the list has no more.
    pub items: Vec<Item>,
    /// From the last of them.
    path: Vec<Sibling>,
}

impl ListPage {
    /// The proof of its first `count` items.
    pub fn proof(&self, slot: SlotProof, count: usize) -> ListProof {
        let rest = self.items[count..].iter().map(|item| Sibling::Right(item.digest()));
        ListProof {
            slot,
            previous: self.previous.clone(),
            path: rest.chain(self.path.iter().copied()).collect(),
        }
    }
}

impl Batch {
    /// Adds the writes of an execution.
    pub fn apply(&mut self, effects: &Effects) {
        self.words.extend(effects.words().map(|(page, offset, value)| ((page, offset as u16), value)));
    }

    /// Adds a row to the account's statement, or to its statement for one reference.
    pub fn post(&mut self, account: AccountId, reference: Option<Reference>, row: Row) {
        self.rows.insert((account, reference, row.position), row);
    }

    /// Appends an item to a client's list, which stands at `list`.
    pub fn append(&mut self, id: ListId, list: &mut List, item: Item) {
        list.push(&item, |level, index, link| self.links.push((id, level, index, link)));
        self.items.push((id, list.count() - 1, item));
    }
}

impl IndexStore {
    /// Opens the store, or creates it. One whose keyspaces do not agree is emptied, to be worked out again from the log.
    pub fn open(folder: &Path) -> Result<Self, IndexError> {
        let store = Self::open_as_found(folder)?;
        if store.is_whole()? {
            return Ok(store);
        }
        tracing::warn!(folder = %folder.display(), "a part of the index is missing, so it is built again");
        drop(store);
        Self::open_afresh(folder)
    }

    /// Deletes whatever the folder holds, and creates the store.
    pub fn open_afresh(folder: &Path) -> Result<Self, IndexError> {
        // The folder itself may be a mount point.
        for found in std::fs::read_dir(folder).map_err(fjall::Error::from)? {
            let path = found.map_err(fjall::Error::from)?.path();
            if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) }
                .map_err(fjall::Error::from)?;
        }
        Self::open_as_found(folder)
    }

    fn is_whole(&self) -> Result<bool, IndexError> {
        let tip = self.head.get(TIP)?;
        for keyspace in self.marked() {
            if keyspace.get(MARK)? != tip {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn marked(&self) -> [&Keyspace; 6] {
        [&self.genesis, &self.words, &self.by_account, &self.by_reference, &self.items, &self.links]
    }

    fn open_as_found(folder: &Path) -> Result<Self, IndexError> {
        let builder = Database::builder(folder).cache_size(limits::STATEMENT_CACHE_BYTES as u64);
        let database = builder.worker_threads(1).open()?;
        let keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        Ok(Self {
            head: keyspace("head")?,
            genesis: keyspace("genesis")?,
            words: keyspace("words")?,
            by_account: keyspace("by_account")?,
            by_reference: keyspace("by_reference")?,
            items: keyspace("items")?,
            links: keyspace("links")?,
            database,
        })
    }

    /// The head of the indexed log, or `None` until the genesis state is complete.
    pub fn tip(&self) -> Result<Option<Tip>, IndexError> {
        match self.head.get(TIP)? {
            Some(bytes) => Ok(Some(codec::decode(&bytes).or(Err(IndexError::Unreadable))?)),
            None if self.head.is_empty()? => Ok(None),
            None => Err(IndexError::Unreadable),
        }
    }

    /// Stores the next page of the genesis state, and adds its accounts to their owners' lists, which stand at `owned`.
    pub fn put_genesis(&self, index: PageIndex, page: &Page, owned: &mut [List]) -> Result<(), IndexError> {
        let mut changes = Batch::default();
        if let Some(first) = (index.0 * RECORDS_PER_PAGE).checked_sub(FIRST_ACCOUNT) {
            let accounts = page.as_chunks().0.iter().map_while(Account::from_record);
            for (number, Account { owner, .. }) in (first..).zip(accounts) {
                let item = Item::account(AccountId(number));
                changes.append(ListId::Accounts(owner), &mut owned[owner.0 as usize], item);
            }
        }
        let mut batch = self.stage(changes);
        batch.insert(&self.genesis, index.0.to_be_bytes(), &page[..]);
        Ok(batch.commit()?)
    }

    /// Writes a batch together with the tip that it leads to.
    pub fn write(&self, changes: Batch, tip: &Tip) -> Result<(), IndexError> {
        let (mut batch, tip) = (self.stage(changes), codec::encode(tip));
        self.marked().into_iter().for_each(|keyspace| batch.insert(keyspace, MARK, &tip[..]));
        batch.insert(&self.head, TIP, tip);
        batch.commit().map_err(|error| self.cause_of(error).into())
    }

    fn stage(&self, Batch { words, rows, items, links }: Batch) -> fjall::OwnedWriteBatch {
        let mut batch = self.database.batch();
        for ((page, offset), value) in words {
            batch.insert(&self.words, [&page.0.to_be_bytes()[..], &offset.to_be_bytes()].concat(), value);
        }
        for ((account, reference, position), Row { before, after, .. }) in rows {
            let value = codec::encode(&(position, before, after));
            batch.insert(self.keyspace_of(reference), key(account, reference, position), value);
        }
        for (id, index, item) in items {
            batch.insert(&self.items, list_key(id, 0, item.key), codec::encode(&(index, item)));
        }
        for (id, level, index, link) in links {
            batch.insert(&self.links, list_key(id, level, index), codec::encode(&link));
        }
        batch
    }

    /// A compaction that fails, as on a rotten block, only poisons the store. Reading all of it finds such a block.
    fn cause_of(&self, error: fjall::Error) -> fjall::Error {
        if !matches!(error, fjall::Error::Poisoned) {
            return error;
        }
        let mut items = self.marked().into_iter().chain([&self.head]).flat_map(Keyspace::iter);
        items.find_map(|item| item.value().err()).unwrap_or(error)
    }

    /// The account's first `limit` rows in an inclusive range of positions.
    pub fn rows(
        &self,
        account: AccountId,
        reference: Option<Reference>,
        [from, through]: [Position; 2],
        limit: usize,
    ) -> Result<Vec<Row>, IndexError> {
        if from > through {
            return Ok(Vec::new());
        }
        let keys = key(account, reference, from)..=key(account, reference, through);
        let row = |found: fjall::Guard| {
            let (position, before, after) = codec::decode(&found.value()?).or(Err(IndexError::Unreadable))?;
            Ok(Row { position, before, after })
        };
        self.keyspace_of(reference).range(keys).take(limit).map(row).collect()
    }

    /// The first `limit` items with keys from `from` on, as of when the list stood at `list`. The store may be further on.
    pub fn list(&self, id: ListId, list: &List, from: u64, limit: usize) -> Result<ListPage, IndexError> {
        let link = |level, index| {
            let found = self.links.get(list_key(id, level, index))?.ok_or(IndexError::Unreadable)?;
            codec::decode::<Link>(&found).or(Err(IndexError::Unreadable))
        };
        let row = |found: fjall::Guard| -> Result<(u64, Item), IndexError> {
            codec::decode(&found.value()?).or(Err(IndexError::Unreadable))
        };
        let (mut previous, mut start) = (None, 0);
        for found in self.items.range(list_key(id, 0, 0)..list_key(id, 0, from)).rev() {
            let (index, item) = row(found)?;
            if index < list.count() {
                (previous, start) = (Some(Previous { before: link(0, index)?.before, item }), index + 1);
                break;
            }
        }
        let end = list.count().min(start + limit as u64);
        let rows =
            self.items.range(list_key(id, 0, from)..=list_key(id, 0, u64::MAX)).take((end - start) as usize);
        let items = rows.map(|found| Ok(row(found)?.1)).collect::<Result<_, IndexError>>()?;
        Ok(ListPage { previous, items, path: list.path(end, link)? })
    }

    /// The hash of every page. It reads the whole state.
    pub fn page_hashes(&self) -> Result<BTreeMap<PageIndex, Hash>, IndexError> {
        let mut hashes = BTreeMap::new();
        for found in self.genesis.range(..MARK).chain(self.words.range(..MARK)) {
            let index =
                PageIndex(u64::from_be_bytes(*found.key()?.first_chunk().ok_or(IndexError::Unreadable)?));
            if let Entry::Vacant(vacant) = hashes.entry(index) {
                vacant.insert(page_hash(&self.page(index)?));
            }
        }
        Ok(hashes)
    }

    fn page(&self, index: PageIndex) -> Result<Page, IndexError> {
        let mut page = match self.genesis.get(index.0.to_be_bytes())? {
            Some(bytes) => Page::try_from(&bytes[..]).or(Err(IndexError::Unreadable))?,
            None => [0; PAGE_BYTES],
        };
        for word in self.words.prefix(index.0.to_be_bytes()) {
            let (key, value) = word.into_inner()?;
            let offset = usize::from(u16::from_be_bytes(*key.last_chunk().ok_or(IndexError::Unreadable)?));
            page.get_mut(offset..offset + value.len()).ok_or(IndexError::Unreadable)?.copy_from_slice(&value);
        }
        Ok(page)
    }

    fn keyspace_of(&self, reference: Option<Reference>) -> &Keyspace {
        if reference.is_some() { &self.by_reference } else { &self.by_account }
    }
}

impl PageSource for IndexStore {
    fn read(&self, page: PageIndex, into: &mut Page) -> Result<(), Damage> {
        *into = self.page(page).map_err(|error| Damage::new(error.to_string()))?;
        Ok(())
    }
}

fn list_key(id: ListId, level: u8, number: u64) -> Vec<u8> {
    let (kind, client) = match id {
        ListId::Feed(client) => (0, client),
        ListId::Accounts(client) => (1, client),
    };
    [&[kind, level][..], &client.0.to_be_bytes(), &number.to_be_bytes()].concat()
}

fn key(account: AccountId, reference: Option<Reference>, position: Position) -> Vec<u8> {
    let reference = reference.as_ref().map_or(&[][..], |reference| &reference.0);
    [&account.0.to_be_bytes(), reference, &position.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use epochal_protocol::log_tree::Frontier;
    use epochal_protocol::{ClientId, Epoch, LedgerHead, Time};
    use tempfile::TempDir;

    use super::*;

    const OWNED: ListId = ListId::Accounts(ClientId(1));

    /// Indexes the opening of an account, whose number is its position.
    fn open_account(store: &IndexStore, list: &mut List, number: u64) {
        let (mut batch, position) = (Batch::default(), Position(number));
        batch.append(OWNED, list, Item::account(AccountId(number)));
        let ledger_head = LedgerHead {
            epoch: Epoch(1),
            position,
            time: Time(1),
            log_root: Hash::ZERO,
            state_root: Hash::ZERO,
            effects_hash: Hash::ZERO,
        };
        store.write(batch, &Tip { ledger_head, frontier: Frontier::default() }).unwrap();
    }

    #[test]
    fn a_list_of_accounts_is_that_of_its_position_though_the_store_is_further_on() {
        let folder = TempDir::new().unwrap();
        let store = IndexStore::open(folder.path()).unwrap();
        let mut list = List::default();
        let stages = [3, 5].map(|number| {
            open_account(&store, &mut list, number);
            list
        });
        let listed = |list| store.list(OWNED, &list, 0, 10).unwrap().items.len();
        assert_eq!([List::default(), stages[0], stages[1]].map(listed), [0, 1, 2]);
        let beyond = store.list(OWNED, &stages[0], 6, 10).unwrap();
        assert_eq!((beyond.previous.unwrap().item.key, beyond.items.len()), (3, 0));
    }

    #[test]
    fn a_rotten_block_that_only_a_compaction_reads_is_taken_for_damage() {
        let folder = TempDir::new().unwrap();
        let store = IndexStore::open(folder.path()).unwrap();
        open_account(&store, &mut List::default(), 1);
        let tip = store.tip().unwrap().unwrap();
        let write_rows = || {
            let mut batch = Batch::default();
            for number in 0..2_000 {
                let row = Row { position: Position(1), before: 0, after: number };
                batch.rows.insert((AccountId(number), None, row.position), row);
            }
            store.write(batch, &tip)
        };
        write_rows().unwrap();
        store.by_account.rotate_memtable_and_wait().unwrap();
        let table = std::fs::read_dir(store.by_account.path().join("tables")).unwrap().next().unwrap();
        let table = std::fs::File::options().write(true).open(table.unwrap().path()).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&table, &[0x55; 16], 100).unwrap();

        let error = (0..3_000).find_map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(20));
            if store.by_account.sealed_memtable_count() == 0 {
                store.by_account.rotate_memtable().unwrap();
            }
            write_rows().err()
        });
        assert!(error.as_ref().is_some_and(IndexError::may_be_damage), "{error:?}");
    }

    #[test]
    fn a_store_that_has_lost_any_keyspace_starts_again_and_a_whole_one_does_not() {
        for lost in 0..=7 {
            let folder = TempDir::new().unwrap();
            let mut list = List::default();
            open_account(&IndexStore::open(folder.path()).unwrap(), &mut list, 3);
            if lost > 0 {
                std::fs::remove_file(folder.path().join(format!("keyspaces/{lost}/current"))).unwrap();
            }
            let store = IndexStore::open(folder.path()).unwrap();
            let listed = store.list(OWNED, &list, 0, 10).map_or(0, |page| page.items.len());
            let expected = if lost == 0 { (true, 1) } else { (false, 0) };
            assert_eq!((store.tip().unwrap().is_some(), listed), expected, "without keyspace {lost}");
        }
    }
}
