//! What the index keeps on disk. Keys are big-endian, so that their order is that of the numbers.
//!
//! Nothing is synced. A crash loses the latest batches whole, and they are worked out again from the log.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use epochal_ledger::{
    Damage, Effects, PAGE_BYTES, Page, PageIndex, PageSource, RECORDS_PER_PAGE, Tip, page_hash,
};
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    Account, AccountId, Domain, Hash, Item, Link, List, ListId, ListProof, Position, Previous, Reference,
    Sibling, SlotProof, codec,
};
use fjall::config::CompressionPolicy;
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::error::IndexError;
use super::folder::{finish_setting_aside, is_journal, set_store_aside};
use crate::limits;

/// Its name changes with the layout, so that an index of another layout is refused.
const TIP: &str = "tip 5";
/// Each batch repeats its tip in every keyspace, under this prefix and its own number, and deletes the mark of the batch before.
/// The first leaves mark 0 instead. So a keyspace that has lost any batch has other marks than that one and the last.
///
/// The key-value store says nothing of such a loss. It makes a keyspace anew if a file is gone, and passes over the rest of
/// a damaged journal although it replays the next. Marks sort after all other keys.
const MARK: &[u8] = &[0xff; 128];
/// In the head, these precede the last position of a gap that was crossed, and a list that has items in such a gap.
const GAP: &[u8] = b"gap ";
const BROKEN: &[u8] = b"broken ";
/// The least that the key-value store allows.
const JOURNAL_BYTES: u64 = 64 << 20;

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
    /// Only its keys are read. The rows are those by account.
    by_reference: Keyspace,
    /// For a client's list and a key, the item and its index.
    items: Keyspace,
    /// For a client's list, a level and an index, that link of its chains. Those of the lowest are worked out from the items.
    links: Keyspace,
    /// How many batches have been written.
    batches: AtomicU64,
    /// A read error that the ledger or a query has met. Both pass it on as mere damage.
    read_error: Mutex<Option<IndexError>>,
}

/// Changes that are written atomically. No key is in it twice.
#[derive(Default)]
pub struct Batch {
    words: BTreeMap<(PageIndex, u16), [u8; 8]>,
    rows: BTreeMap<(AccountId, Option<Reference>, Position), Row>,
    items: Vec<(ListId, u64, Item)>,
    links: Vec<(ListId, u8, u64, Link)>,
    /// Keys for the head, which say what a gap has left the index without.
    notes: Vec<Vec<u8>>,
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

    /// Adds the writes that turn one version of a page into another.
    pub fn replace(&mut self, index: PageIndex, old: &Page, new: &Page) {
        let words = (0..).step_by(8).zip(old.as_chunks::<8>().0.iter().zip(new.as_chunks().0));
        self.words.extend(
            words.filter(|(_, (old, new))| old != new).map(|(offset, (_, new))| ((index, offset), *new)),
        );
    }

    /// Records a gap that ends with the position `lost`, and the lists that have items in it.
    pub fn note_gap(&mut self, lost: Position, broken: Vec<ListId>) {
        self.notes.push([GAP, &lost.0.to_be_bytes()].concat());
        self.notes.extend(broken.into_iter().map(broken_key));
    }

    /// Adds a row to the account's statement, or to its statement for one reference.
    pub fn post(&mut self, account: AccountId, reference: Option<Reference>, row: Row) {
        self.rows.insert((account, reference, row.position), row);
    }

    /// Appends an item to a client's list, which stands at `list`.
    pub fn append(&mut self, id: ListId, list: &mut List, item: Item) {
        list.push(&item, |level, index, link| {
            self.links.extend((level > 0).then_some((id, level, index, link)))
        });
        self.items.push((id, list.count() - 1, item));
    }
}

impl IndexStore {
    /// Opens the store, or creates it. One that has lost anything is set aside, to be worked out again from the log.
    pub fn open(folder: &Path) -> Result<Self, IndexError> {
        finish_setting_aside(folder).map_err(fjall::Error::from)?;
        check_layout(folder)?;
        check_manifests(folder)?;
        let store = Self::open_as_found(folder)?;
        if let Some(batches) = store.batches_if_whole()? {
            return Ok(Self { batches: batches.into(), ..store });
        }
        tracing::warn!(folder = %folder.display(), "a part of the index is missing, so it is built again");
        drop(store);
        Self::open_afresh(folder)
    }

    /// Sets the store aside, and creates it again.
    pub fn open_afresh(folder: &Path) -> Result<Self, IndexError> {
        set_store_aside(folder).map_err(fjall::Error::from)?;
        Self::open_as_found(folder)
    }

    /// Remembers a failure, if it is a read error.
    pub fn note(&self, error: IndexError) {
        if error.is_read_error() {
            *self.read_error.lock() = Some(error);
        }
    }

    /// The read error that lies behind a failure, or else that failure.
    pub fn explain(&self, error: IndexError) -> IndexError {
        self.read_error.lock().take().unwrap_or(error)
    }

    fn batches_if_whole(&self) -> Result<Option<u64>, IndexError> {
        let marks = |keyspace: &Keyspace| {
            keyspace.range(MARK..).take(3).map(fjall::Guard::into_inner).collect::<Result<Vec<_>, _>>()
        };
        let all = self.marked().into_iter().map(marks).collect::<Result<Vec<_>, _>>()?;
        let tip = self.head.get(TIP)?;
        Ok(match &all[0][..] {
            _ if all.iter().any(|other| *other != all[0]) => None,
            [] => tip.is_none().then_some(0),
            [(first, _), (last, value)] if *first == mark(0) => {
                let number = last.last_chunk().map(|bytes| u64::from_be_bytes(*bytes));
                number.filter(|_| **value == *tip.as_deref().unwrap_or_default())
            }
            _ => None,
        })
    }

    fn marked(&self) -> [&Keyspace; 6] {
        [&self.genesis, &self.words, &self.by_account, &self.by_reference, &self.items, &self.links]
    }

    fn open_as_found(folder: &Path) -> Result<Self, IndexError> {
        let builder = Database::builder(folder).cache_size(limits::STATEMENT_CACHE_BYTES as u64);
        let database = builder.worker_threads(1).max_journaling_size(JOURNAL_BYTES).open()?;
        let options = || {
            KeyspaceCreateOptions::default()
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
        };
        let keyspace = |name| database.keyspace(name, options);
        Ok(Self {
            head: keyspace("head")?,
            genesis: keyspace("genesis")?,
            words: keyspace("words")?,
            by_account: keyspace("by_account")?,
            by_reference: keyspace("by_reference")?,
            items: keyspace("items")?,
            links: keyspace("links")?,
            database,
            batches: AtomicU64::new(0),
            read_error: Mutex::default(),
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
        for (id, Account { owner, .. }) in accounts_in(index, page) {
            changes.append(ListId::Accounts(owner), &mut owned[owner.0 as usize], Item::account(id));
        }
        let mut batch = self.stage(changes);
        batch.insert(&self.genesis, index.0.to_be_bytes(), &page[..]);
        self.commit(batch, &[])
    }

    /// Writes a batch together with the tip that it leads to.
    pub fn write(&self, changes: Batch, tip: &Tip) -> Result<(), IndexError> {
        let (mut batch, tip) = (self.stage(changes), codec::encode(tip));
        batch.insert(&self.head, TIP, &tip[..]);
        self.commit(batch, &tip)
    }

    fn commit(&self, mut batch: fjall::OwnedWriteBatch, tip: &[u8]) -> Result<(), IndexError> {
        let before = self.batches.fetch_add(1, Relaxed);
        for keyspace in self.marked() {
            batch.insert(keyspace, mark(before + 1), tip);
            match before {
                0 => batch.insert(keyspace, mark(0), []),
                _ => batch.remove(keyspace, mark(before)),
            }
        }
        batch.commit().map_err(|error| self.cause_of(error).into())
    }

    fn stage(&self, Batch { words, rows, items, links, notes }: Batch) -> fjall::OwnedWriteBatch {
        let mut batch = self.database.batch();
        notes.into_iter().for_each(|key| batch.insert(&self.head, key, []));
        for ((page, offset), value) in words {
            batch.insert(&self.words, [&page.0.to_be_bytes()[..], &offset.to_be_bytes()].concat(), value);
        }
        for ((account, reference, position), Row { before, after, .. }) in rows {
            let value = if reference.is_some() { Vec::new() } else { codec::encode(&(before, after)) };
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
            let (found, mut value) = found.into_inner()?;
            let position = Position(u64::from_be_bytes(*found.last_chunk().ok_or(IndexError::Unreadable)?));
            if reference.is_some() {
                value = self.by_account.get(key(account, None, position))?.ok_or(IndexError::Unreadable)?;
            }
            // Rows that the first release wrote begin with the position again.
            let balances: &[u8; 16] = value.last_chunk().ok_or(IndexError::Unreadable)?;
            let (before, after) = codec::decode(balances).or(Err(IndexError::Unreadable))?;
            Ok(Row { position, before, after })
        };
        let mut rows: Vec<_> = self
            .keyspace_of(reference)
            .range(keys)
            .take(limit)
            .map(row)
            .collect::<Result<_, IndexError>>()?;
        // The entries of a gap that named the account may have had any reference.
        for gap in reference.iter().flat_map(|_| self.head.prefix(GAP)) {
            let position =
                Position(u64::from_be_bytes(*gap.key()?.last_chunk().ok_or(IndexError::Unreadable)?));
            if (from..=through).contains(&position)
                && self.by_account.contains_key(key(account, None, position))?
            {
                rows.insert(
                    rows.partition_point(|row| row.position < position),
                    Row { position, before: 0, after: 0 },
                );
            }
        }
        rows.truncate(limit);
        Ok(rows)
    }

    /// Whether a list has items in a gap, so that no page of it can be proved.
    pub fn is_broken(&self, id: ListId) -> Result<bool, IndexError> {
        Ok(self.head.contains_key(broken_key(id))?)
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
        // The lowest chain is kept only at every stride, so the items are read from the stride before to the one after.
        let mut earlier = Vec::new();
        for found in self.items.range(list_key(id, 0, 0)..list_key(id, 0, from)).rev() {
            let (index, item) = row(found)?;
            if index < list.count() {
                earlier.push((index, item));
                if index.is_multiple_of(List::STRIDE) {
                    break;
                }
            }
        }
        let start = earlier.first().map_or(0, |(index, _)| index + 1);
        let mut before = match (start.saturating_sub(1) / List::STRIDE).checked_sub(1) {
            Some(stride) => link(1, stride)?.input,
            None => Hash::ZERO,
        };
        let mut previous = None;
        for (_, item) in earlier.into_iter().rev() {
            let after = Domain::LIST_NODE.join(&before, &item.digest());
            previous = Some(Previous { before: std::mem::replace(&mut before, after), item });
        }
        let end = list.count().min(start + limit as u64);
        let wanted = list.count().min(end.next_multiple_of(List::STRIDE)) - start;
        let rows = self.items.range(list_key(id, 0, from)..=list_key(id, 0, u64::MAX)).take(wanted as usize);
        let mut items: Vec<_> = rows.map(|found| Ok(row(found)?.1)).collect::<Result<_, IndexError>>()?;
        // Of a link in the lowest chain, a path has only the input.
        let path =
            list.path(end, |level, index| match (level, items.get(index.wrapping_sub(start) as usize)) {
                (0, Some(item)) => Ok(Link { before: Hash::ZERO, input: item.digest() }),
                (0, None) => Err(IndexError::Unreadable),
                _ => link(level, index),
            })?;
        items.truncate((end - start) as usize);
        Ok(ListPage { previous, items, path })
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

    /// A page of the state.
    pub fn page(&self, index: PageIndex) -> Result<Page, IndexError> {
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

/// The accounts that a page of the state holds.
pub fn accounts_in(index: PageIndex, page: &Page) -> impl Iterator<Item = (AccountId, Account)> {
    let first = (index.0 * RECORDS_PER_PAGE).checked_sub(FIRST_ACCOUNT);
    let ids = first.into_iter().flat_map(|first| first..).map(AccountId);
    ids.zip(page.as_chunks().0.iter().map_while(Account::from_record)).fuse()
}

fn broken_key(id: ListId) -> Vec<u8> {
    [BROKEN, &list_key(id, 0, 0)[..]].concat()
}

impl PageSource for IndexStore {
    fn read(&self, page: PageIndex, into: &mut Page) -> Result<(), Damage> {
        *into = self.page(page).map_err(|error| {
            let damage = Damage::new(error.to_string());
            self.note(error);
            damage
        })?;
        Ok(())
    }
}

/// Refuses a folder or a link where the key-value store would panic on it: in the place of a journal or a table, or among the
/// keyspaces under another name than a small number.
fn check_layout(folder: &Path) -> Result<(), IndexError> {
    // What is missing shows when the store is opened.
    let all_but_files = |folder: PathBuf| {
        let found = std::fs::read_dir(folder).into_iter().flatten().flatten();
        found.filter(|found| !found.file_type().is_ok_and(|kind| kind.is_file())).map(|found| found.path())
    };
    let is_keyspace = |path: PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.parse::<u32>().is_ok_and(|number| number.to_string() == name)
            && all_but_files(path.clone()).flat_map(all_but_files).next().is_none()
    };
    let is_known = !all_but_files(folder.into()).any(|path| is_journal(&path))
        && all_but_files(folder.join("keyspaces")).all(is_keyspace);
    if is_known { Ok(()) } else { Err(IndexError::Unreadable) }
}

/// Holds each keyspace's list of tables against the checksum that the key-value store saves beside it, and never checks. One bad
/// bit there can hide a table, or make the store panic.
fn check_manifests(folder: &Path) -> Result<(), IndexError> {
    let read = |path| std::fs::read(path).map_err(fjall::Error::from);
    // What is missing shows when the store is opened.
    let keyspaces = std::fs::read_dir(folder.join("keyspaces")).into_iter().flatten().flatten();
    for current in keyspaces.map(|keyspace| keyspace.path().join("current")).filter(|path| path.exists()) {
        let (version, checksum, _): (u64, u128, u8) =
            codec::decode(&read(current.clone())?).or(Err(IndexError::Unreadable))?;
        if xxh3_128(&read(current.with_file_name(format!("v{version}")))?) != checksum {
            return Err(IndexError::Unreadable);
        }
    }
    Ok(())
}

fn mark(batch: u64) -> Vec<u8> {
    [MARK, &batch.to_be_bytes()].concat()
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
    use std::fs;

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
    fn a_page_that_begins_or_ends_anywhere_has_the_proof_that_every_link_would_give() {
        let folder = TempDir::new().unwrap();
        let store = IndexStore::open(folder.path()).unwrap();
        let (mut list, mut links, mut stages) = (List::default(), BTreeMap::new(), Vec::new());
        for number in 0..200 {
            { list }.push(&Item::account(AccountId(number)), |level, index, link| {
                _ = links.insert((level, index), link)
            });
            open_account(&store, &mut list, number);
            stages.push(list);
        }
        for list in [1, 63, 64, 65, 128, 200].map(|count| stages[count - 1]) {
            for (from, limit) in (0..=list.count()).flat_map(|from| [(from, 1), (from, 64), (from, 100)]) {
                let (page, end) =
                    (store.list(OWNED, &list, from, limit).unwrap(), list.count().min(from + limit as u64));
                assert_eq!(page.items, Vec::from_iter((from..end).map(AccountId).map(Item::account)));
                assert_eq!(
                    page.previous.map(|it| it.before),
                    from.checked_sub(1).map(|last| links[&(0, last)].before)
                );
                assert_eq!(Ok::<_, ()>(page.path), list.path(end, |level, index| Ok(links[&(level, index)])));
            }
        }
    }

    #[test]
    fn rows_that_the_first_release_wrote_are_read_beside_new_ones() {
        let folder = TempDir::new().unwrap();
        let store = IndexStore::open(folder.path()).unwrap();
        let (account, references, mut batch) =
            (AccountId(7), [None, Some(Reference([9; 16]))], Batch::default());
        for reference in references {
            let old = codec::encode(&(Position(3), 10u64, 20u64));
            store.keyspace_of(reference).insert(key(account, reference, Position(3)), old).unwrap();
            batch.post(account, reference, Row { position: Position(5), before: 20, after: 30 });
        }
        store.stage(batch).commit().unwrap();
        for reference in references {
            let rows = store.rows(account, reference, [Position(1), Position(9)], 10).unwrap();
            let rows = Vec::from_iter(rows.iter().map(|row| (row.position.0, row.before, row.after)));
            assert_eq!(rows, [(3, 10, 20), (5, 20, 30)]);
        }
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
    fn a_rotten_block_is_taken_for_damage_while_the_genesis_state_is_written() {
        let folder = TempDir::new().unwrap();
        let store = IndexStore::open(folder.path()).unwrap();
        let write_page = || store.put_genesis(PageIndex(0), &[0; PAGE_BYTES], &mut []);
        write_page().unwrap();
        store.genesis.rotate_memtable_and_wait().unwrap();
        let table = fs::read_dir(store.genesis.path().join("tables")).unwrap().next().unwrap();
        let table = fs::File::options().write(true).open(table.unwrap().path()).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&table, &[0x55; 16], 40).unwrap();

        let error = (0..3_000).find_map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(20));
            if store.genesis.sealed_memtable_count() == 0 {
                store.genesis.rotate_memtable().unwrap();
            }
            write_page().err()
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

    /// Opens the store as the node does, which builds it again after damage, and gives how many accounts it lists. They must be
    /// all those up to its tip.
    fn accounts_after_a_start(folder: &Path) -> Result<u64, String> {
        let listed = || -> Result<_, IndexError> {
            let (store, mut list) = (IndexStore::open(folder)?, List::default());
            let tip = store.tip()?.map_or(0, |tip| tip.ledger_head.position.0);
            (1..=tip).for_each(|number| list.push(&Item::account(AccountId(number)), |_, _, _| ()));
            Ok((tip, store.list(OWNED, &list, 0, 10)?.items.len() as u64))
        };
        match listed() {
            Ok((tip, listed)) if tip == listed => Ok(tip),
            Ok((tip, listed)) => Err(format!("it lists {listed} accounts of {tip}")),
            Err(error) if error.may_be_damage() => Ok(0),
            Err(error) => Err(format!("it is never built again: {error}")),
        }
    }

    fn files_in(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
        let within = |path: PathBuf| match fs::read(&path) {
            Ok(bytes) => vec![(path, bytes)],
            Err(_) => files_in(&path),
        };
        fs::read_dir(folder).unwrap().flat_map(|found| within(found.unwrap().path())).collect()
    }

    /// The key-value store begins another journal after 64 MB, and keeps the one before until all of it is in tables.
    #[test]
    fn a_store_that_has_lost_the_end_of_an_earlier_journal_starts_again_and_a_whole_one_does_not() {
        for kept in 0..=3 {
            let (folder, mut list) = (TempDir::new().unwrap(), List::default());
            let (journal, mut ends) = (folder.path().join("0.jnl"), vec![0]);
            for number in 1..=4 {
                open_account(&IndexStore::open(folder.path()).unwrap(), &mut list, number);
                // A start cuts the journal to what it holds.
                drop(IndexStore::open(folder.path()).unwrap());
                ends.push(journal.metadata().unwrap().len() as usize);
            }
            let bytes = fs::read(&journal).unwrap();
            fs::write(&journal, &bytes[..ends[kept]]).unwrap();
            fs::write(folder.path().join("1.jnl"), &bytes[ends[3]..]).unwrap();
            assert_eq!(accounts_after_a_start(folder.path()), Ok(if kept == 3 { 4 } else { 0 }), "{kept}");
        }
    }

    #[test]
    fn no_file_that_is_lost_or_cut_and_no_bad_bit_in_a_manifest_leaves_a_wrong_store_or_none() {
        let (folder, mut list) = (TempDir::new().unwrap(), List::default());
        let store = IndexStore::open(folder.path()).unwrap();
        for number in 1..=3 {
            open_account(&store, &mut list, number);
            if number < 3 {
                store.items.rotate_memtable_and_wait().unwrap();
            }
        }
        let items = store.items.path().to_owned();
        drop(store);
        assert_eq!(accounts_after_a_start(folder.path()), Ok(3));

        let (files, mut failures) = (files_in(folder.path()), Vec::new());
        let is_tried = |path: &Path| path.starts_with(&items) || path.parent() == Some(folder.path());
        for (damaged, bytes) in files.iter().filter(|(path, _)| is_tried(path)) {
            let mut damages = vec![("lost".into(), None), ("cut".into(), Some(Vec::new()))];
            if damaged.parent() == Some(&items) && !damaged.ends_with("current") {
                // Its settings, and the beginning of its list of tables.
                damages.extend((8..16).chain(38..56).map(|at| {
                    let mut bytes = bytes.clone();
                    bytes[at] ^= 2;
                    (format!("flipped at {at}"), Some(bytes))
                }));
            }
            for (how, left) in damages {
                let copy = TempDir::new().unwrap();
                for (path, bytes) in &files {
                    let to = copy.path().join(path.strip_prefix(folder.path()).unwrap());
                    fs::create_dir_all(to.parent().unwrap()).unwrap();
                    let bytes = if path == damaged { left.as_ref() } else { Some(bytes) };
                    bytes.into_iter().for_each(|bytes| fs::write(&to, bytes).unwrap());
                }
                // A release build aborts on a panic.
                let outcome = std::panic::catch_unwind(|| accounts_after_a_start(copy.path()));
                let failure = outcome.unwrap_or(Err("it ends the node".into())).err();
                failures.extend(failure.map(|failure| format!("{damaged:?}, {how}: {failure}")));
            }
        }
        assert!(failures.is_empty(), "{failures:#?}");
    }

    #[test]
    fn no_stray_folder_or_link_ends_the_node_or_outlives_a_rebuild() {
        let strays = "keyspaces/old keyspaces/5.copy keyspaces/05 keyspaces/18446744073709551615 keyspaces/5/tables/old \
                      keyspaces/0/tables/7 keyspaces/5/blobs/1 7.jnl old.JNL";
        let harmless = ["lost+found", "old", "keyspaces/5/old"];
        let mut failures = Vec::new();
        for (stray, is_link) in strays.split(' ').chain(harmless).flat_map(|it| [(it, false), (it, true)]) {
            let (folder, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
            open_account(&IndexStore::open(folder.path()).unwrap(), &mut List::default(), 1);
            let path = folder.path().join(stray);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            if is_link { std::os::unix::fs::symlink(&elsewhere, path) } else { fs::create_dir(path) }
                .unwrap();
            // A release build aborts on a panic.
            let outcome = std::panic::catch_unwind(|| accounts_after_a_start(folder.path())).ok();
            if outcome != Some(Ok(harmless.contains(&stray).into())) {
                failures.push(format!("{stray}: {outcome:?}"));
            }
            open_account(&IndexStore::open_afresh(folder.path()).unwrap(), &mut List::default(), 1);
            assert_eq!(accounts_after_a_start(folder.path()), Ok(1), "{stray}");
        }
        assert!(failures.is_empty(), "{failures:#?}");
    }

    /// Only root may enter it, so to try to delete it would fail.
    #[test]
    fn a_store_on_a_disk_of_its_own_is_built_again_beside_lost_and_found() {
        let folder = TempDir::new().unwrap();
        fs::create_dir(folder.path().join("lost+found")).unwrap();
        IndexStore::open_afresh(folder.path()).unwrap();
        assert!(folder.path().join("lost+found").exists());
    }

    #[test]
    fn a_rebuild_deletes_nothing_else_that_is_on_its_disk_or_behind_a_link() {
        let (folder, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        open_account(&IndexStore::open(folder.path()).unwrap(), &mut List::default(), 1);
        fs::create_dir(folder.path().join("archive")).unwrap();
        let others = ["archive/log", "backup.tar"].map(|name| folder.path().join(name));
        let others = Vec::from_iter(others.into_iter().chain([elsewhere.path().join("log")]));
        others.iter().for_each(|path| fs::write(path, "kept").unwrap());
        for link in ["keyspaces/old", "7.jnl"] {
            std::os::unix::fs::symlink(&elsewhere, folder.path().join(link)).unwrap();
        }
        assert!(IndexStore::open(folder.path()).is_err_and(|error| error.may_be_damage()));
        assert!(IndexStore::open_afresh(folder.path()).unwrap().tip().unwrap().is_none());
        others.iter().for_each(|path| assert!(path.exists(), "{path:?}"));
    }

    #[test]
    fn no_bad_bit_in_the_head_of_a_journal_ends_the_node_or_leaves_a_wrong_store() {
        let folder = TempDir::new().unwrap();
        open_account(&IndexStore::open(folder.path()).unwrap(), &mut List::default(), 1);
        // A start cuts the journal to what it holds.
        assert_eq!(accounts_after_a_start(folder.path()), Ok(1));
        let (files, mut failures) = (files_in(folder.path()), Vec::new());
        // The start of a batch, and the lengths of its first item.
        for at in 0..34 {
            let copy = TempDir::new().unwrap();
            for (path, mut bytes) in files.clone() {
                let to = copy.path().join(path.strip_prefix(folder.path()).unwrap());
                fs::create_dir_all(to.parent().unwrap()).unwrap();
                if path.ends_with("0.jnl") {
                    bytes[at] ^= 2;
                }
                fs::write(to, bytes).unwrap();
            }
            // A release build aborts on a panic.
            let outcome = std::panic::catch_unwind(|| accounts_after_a_start(copy.path()));
            let failure = outcome.unwrap_or(Err("it ends the node".into())).err();
            failures.extend(failure.map(|failure| format!("byte {at}: {failure}")));
        }
        assert!(failures.is_empty(), "{failures:#?}");
    }
}
