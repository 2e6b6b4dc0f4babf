//! What the index keeps on disk. Keys are big-endian, so that their order is that of the numbers.
//!
//! Nothing is synced. A crash loses the latest batches whole, and they are worked out again from the log.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::path::Path;

use epochal_ledger::{
    Damage, Effects, PAGE_BYTES, Page, PageIndex, PageSource, RECORDS_PER_PAGE, Tip, page_hash,
};
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{Account, AccountId, ClientId, Hash, Position, Reference, codec};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};

use super::error::IndexError;
use crate::limits;

/// Its name changes with the layout, so that an index of another layout is refused.
const TIP: &str = "tip 3";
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
    /// For a client and an account that it owns, the position at which that was opened.
    by_owner: Keyspace,
    /// For a client and a position, which of the client's accounts that entry names.
    feeds: Keyspace,
}

/// Changes that are written atomically. No key is in it twice.
#[derive(Default)]
pub struct Batch {
    words: BTreeMap<(PageIndex, u16), [u8; 8]>,
    rows: BTreeMap<(AccountId, Option<Reference>, Position), Row>,
    opened: Vec<(ClientId, AccountId, Position)>,
    feeds: BTreeMap<(ClientId, Position), BTreeSet<AccountId>>,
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

    /// Adds a new account to its owner's list.
    pub fn open(&mut self, owner: ClientId, account: AccountId, position: Position) {
        self.opened.push((owner, account, position));
    }

    /// Adds to a client's feed that the entry at this position names one of its accounts.
    pub fn notify(&mut self, owner: ClientId, position: Position, account: AccountId) {
        self.feeds.entry((owner, position)).or_default().insert(account);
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
        [&self.genesis, &self.words, &self.by_account, &self.by_reference, &self.by_owner, &self.feeds]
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
            by_owner: keyspace("by_owner")?,
            feeds: keyspace("feeds")?,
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

    /// Stores one page of the genesis state, and lists its accounts under their owners.
    pub fn put_genesis(&self, index: PageIndex, page: &Page) -> Result<(), IndexError> {
        let mut batch = self.database.batch();
        batch.insert(&self.genesis, index.0.to_be_bytes(), &page[..]);
        if let Some(first) = (index.0 * RECORDS_PER_PAGE).checked_sub(FIRST_ACCOUNT) {
            for (number, account) in (first..).zip(page.as_chunks().0.iter().map_while(Account::from_record))
            {
                batch.insert(&self.by_owner, client_key(account.owner, number), codec::encode(&Position(0)));
            }
        }
        Ok(batch.commit()?)
    }

    /// Writes a batch together with the tip that it leads to.
    pub fn write(&self, Batch { words, rows, opened, feeds }: Batch, tip: &Tip) -> Result<(), IndexError> {
        let mut batch = self.database.batch();
        for ((page, offset), value) in words {
            batch.insert(&self.words, [&page.0.to_be_bytes()[..], &offset.to_be_bytes()].concat(), value);
        }
        for ((account, reference, position), Row { before, after, .. }) in rows {
            let value = codec::encode(&(position, before, after));
            batch.insert(self.keyspace_of(reference), key(account, reference, position), value);
        }
        for (owner, account, position) in opened {
            batch.insert(&self.by_owner, client_key(owner, account.0), codec::encode(&position));
        }
        for ((owner, position), accounts) in feeds {
            batch.insert(&self.feeds, client_key(owner, position.0), codec::encode(&(position, accounts)));
        }
        let tip = codec::encode(tip);
        self.marked().into_iter().for_each(|keyspace| batch.insert(keyspace, MARK, &tip[..]));
        batch.insert(&self.head, TIP, tip);
        Ok(batch.commit()?)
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

    /// The client's first `limit` accounts from a number on, as of position `through`. The store may be further on.
    pub fn accounts(
        &self,
        client: ClientId,
        from: AccountId,
        through: Position,
        limit: usize,
    ) -> Result<Vec<AccountId>, IndexError> {
        let mut accounts = Vec::new();
        for found in
            self.by_owner.range(client_key(client, from.0)..=client_key(client, u64::MAX)).take(limit)
        {
            let (key, opened) = found.into_inner()?;
            // Numbers are given out in order, so all the rest were opened later too.
            if codec::decode::<Position>(&opened).or(Err(IndexError::Unreadable))? > through {
                break;
            }
            accounts.push(AccountId(u64::from_be_bytes(*key.last_chunk().ok_or(IndexError::Unreadable)?)));
        }
        Ok(accounts)
    }

    /// The first `limit` entries of the client's feed from a position on, each with the accounts that it names.
    pub fn feed(
        &self,
        client: ClientId,
        from: Position,
        limit: usize,
    ) -> Result<Vec<(Position, Vec<AccountId>)>, IndexError> {
        let row = |found: fjall::Guard| codec::decode(&found.value()?).or(Err(IndexError::Unreadable));
        self.feeds
            .range(client_key(client, from.0)..=client_key(client, u64::MAX))
            .take(limit)
            .map(row)
            .collect()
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

fn client_key(client: ClientId, number: u64) -> Vec<u8> {
    [&client.0.to_be_bytes()[..], &number.to_be_bytes()].concat()
}

fn key(account: AccountId, reference: Option<Reference>, position: Position) -> Vec<u8> {
    let reference = reference.as_ref().map_or(&[][..], |reference| &reference.0);
    [&account.0.to_be_bytes(), reference, &position.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use epochal_protocol::log_tree::Frontier;
    use epochal_protocol::{Epoch, LedgerHead, Time};
    use tempfile::TempDir;

    use super::*;

    const OWNER: ClientId = ClientId(1);

    /// Indexes the opening of an account, whose number is its position.
    fn open_account(store: &IndexStore, number: u64) {
        let (mut batch, position) = (Batch::default(), Position(number));
        batch.open(OWNER, AccountId(number), position);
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
        [3, 5].into_iter().for_each(|number| open_account(&store, number));
        let listed = |through| store.accounts(OWNER, AccountId(0), Position(through), 10).unwrap().len();
        assert_eq!([2, 3, 4, 5].map(listed), [0, 1, 1, 2]);
    }

    #[test]
    fn a_store_that_has_lost_any_keyspace_starts_again_and_a_whole_one_does_not() {
        for lost in 0..=7 {
            let folder = TempDir::new().unwrap();
            open_account(&IndexStore::open(folder.path()).unwrap(), 3);
            if lost > 0 {
                std::fs::remove_file(folder.path().join(format!("keyspaces/{lost}/current"))).unwrap();
            }
            let store = IndexStore::open(folder.path()).unwrap();
            let listed = store.accounts(OWNER, AccountId(0), Position(3), 10).unwrap().len();
            let expected = if lost == 0 { (true, 1) } else { (false, 0) };
            assert_eq!((store.tip().unwrap().is_some(), listed), expected, "without keyspace {lost}");
        }
    }
}
