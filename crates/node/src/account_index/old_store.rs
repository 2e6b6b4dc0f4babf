//! Reads the index of releases up to 486dc0ef, which is a fjall database.
//!
//! All that the log still has is indexed again from the log. But an index that saw entries before they were lost and waived is
//! the only record of them, and feeds cannot be proved across them without it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use epochal_ledger::{Posting, Tip};
use epochal_protocol::{ClientId, Item, Position, Reference, codec};
use epochal_storage::Store;
use fjall::{Database, KeyspaceCreateOptions};
use xxhash_rust::xxh3::xxh3_128;

use super::building::Movements;
use super::error::{IndexError, Result};
use super::folder::is_journal;
use super::rows::{Mention, Posted, Sum};

const TIP: &str = "tip 5";
/// It precedes the last position of a gap that the index passed over.
const GAP: &[u8] = b"gap ";

/// An old index that is of this node's log.
pub struct OldStore {
    database: Database,
    reach: u64,
    /// The positions that it may have passed over, ascending.
    unseen: Vec<Range<u64>>,
}

fn failed(error: impl ToString) -> IndexError {
    IndexError::OldStore(error.to_string())
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |high, &byte| high << 8 | u64::from(byte))
}

impl OldStore {
    /// Gives `None` if the folder has none, or one of another log.
    pub fn open(folder: &Path, store: &Store) -> Result<Option<Self>> {
        if !folder.join("keyspaces").exists() {
            return Ok(None);
        }
        check_layout(folder)?;
        check_manifests(folder)?;
        let database = Database::builder(folder).worker_threads(1).open().map_err(failed)?;
        let head = database.keyspace("head", KeyspaceCreateOptions::default).map_err(failed)?;
        let Some(tip) = head.get(TIP).map_err(failed)? else { return Ok(None) };
        let Tip { ledger_head, .. } = codec::decode(&tip).map_err(failed)?;
        let passed = head.prefix(GAP).map(|gap| Ok(number(&gap.key().map_err(failed)?[GAP.len()..])));
        let passed = passed.collect::<Result<_>>()?;
        if store.log_root(ledger_head.position)? != Some(ledger_head.log_root) {
            return Ok(None);
        }
        Self::new(database, ledger_head.position.0, passed).map(Some)
    }

    /// The index noted only where each gap that it `passed` ends. So a gap is taken to begin just after the last row before that.
    fn new(database: Database, reach: u64, passed: BTreeSet<u64>) -> Result<Self> {
        let mut old = Self { database, reach, unseen: Vec::new() };
        let mut starts = BTreeMap::from_iter(passed.iter().map(|&end| (end, 1)));
        if let Some(&last) = passed.last() {
            // Each account that a gap named has a false row at the gap's last position.
            old.scan("by_account", 8, &(0..last), |_, position, _| {
                let (_, start) = starts.range_mut(position + 1..).next()?;
                *start = (position + 1).max(*start);
                Some(())
            })?;
        }
        let mut after = 0;
        for (end, start) in starts {
            old.unseen.push(start.max(after)..end + 1);
            after = end + 1;
        }
        Ok(old)
    }

    /// The first part of a range of which it saw every entry.
    pub fn first_seen(&self, range: Range<u64>) -> Option<Range<u64>> {
        let mut seen = range.start..range.end.min(self.reach + 1);
        for unseen in &self.unseen {
            if unseen.contains(&seen.start) {
                seen.start = unseen.end;
            } else if seen.start < unseen.start {
                seen.end = seen.end.min(unseen.start);
            }
        }
        Some(seen).filter(|seen| !seen.is_empty())
    }

    /// What it has of a range, with the feeds' postings ascending, unless it missed any of those entries. It reads the whole index.
    pub fn rows(&self, range: Range<u64>) -> Result<Option<(Movements, Vec<Posting>)>> {
        if self.first_seen(range.clone()).as_ref() != Some(&range) {
            return Ok(None);
        }
        let (mut movements, mut postings) = (Movements::default(), Vec::new());
        self.scan("by_account", 8, &range, |account, position, row| {
            // Rows that the first release wrote begin with the position again. None says how many lines its entry has.
            let (before, after): (u64, u64) = codec::decode(row.last_chunk::<16>()?).ok()?;
            let sum = Sum { lines: 1, net: after.wrapping_sub(before) };
            movements.posted.push(Posted { account: number(account), position, sum });
            Some(())
        })?;
        self.scan("by_reference", 24, &range, |key, position, _| {
            movements
                .mentions
                .push(Mention { hash: Mention::hash_of(&Reference(*key.last_chunk()?)), position });
            Some(())
        })?;
        // A key is the kind of list, which is 0 for a feed, a byte that is 0, and the client.
        self.scan("items", 6, &range, |key, position, row| {
            let ((_, item), owner) =
                (codec::decode::<(u64, Item)>(row).ok()?, ClientId(number(&key[2..]) as u32));
            let accounts = item.accounts.into_iter().filter(|_| key[0] == 0);
            postings.extend(accounts.map(|account| Posting { owner, position: Position(position), account }));
            Some(())
        })?;
        Ok(Some((movements, postings)))
    }

    /// Visits each row whose key is so many bytes and then a position in the range.
    fn scan(
        &self,
        keyspace: &str,
        prefix: usize,
        range: &Range<u64>,
        mut visit: impl FnMut(&[u8], u64, &[u8]) -> Option<()>,
    ) -> Result<()> {
        for found in self.database.keyspace(keyspace, KeyspaceCreateOptions::default).map_err(failed)?.iter()
        {
            let (key, row) = found.into_inner().map_err(failed)?;
            if key.len() == prefix + 8 && range.contains(&number(&key[prefix..])) {
                visit(&key[..prefix], number(&key[prefix..]), &row)
                    .ok_or_else(|| failed("a row is damaged"))?;
            }
        }
        Ok(())
    }
}

/// Refuses a folder or a link where the key-value store would panic on it: in the place of a journal or a table, or among the
/// keyspaces under another name than a small number.
fn check_layout(folder: &Path) -> Result<()> {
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
    if is_known { Ok(()) } else { Err(failed("its files are damaged")) }
}

/// Holds each keyspace's list of tables against the checksum that the key-value store saves beside it, and never checks. One bad
/// bit there can hide a table, or make the store panic.
fn check_manifests(folder: &Path) -> Result<()> {
    let read = |path| std::fs::read(path).map_err(failed);
    // What is missing shows when the store is opened.
    let keyspaces = std::fs::read_dir(folder.join("keyspaces")).into_iter().flatten().flatten();
    for current in keyspaces.map(|keyspace| keyspace.path().join("current")).filter(|path| path.exists()) {
        let (version, checksum, _): (u64, u128, u8) =
            codec::decode(&read(current.clone())?).or(Err(failed("its files are damaged")))?;
        if xxh3_128(&read(current.with_file_name(format!("v{version}")))?) != checksum {
            return Err(failed("its files are damaged"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use epochal_protocol::AccountId;

    use super::*;

    /// Account 7 is paid at positions 3, 5 and 9, and the index passed over a gap that ends at 20.
    fn old_store(folder: &Path) -> OldStore {
        let database = Database::builder(folder).open().unwrap();
        let put = |keyspace, key: &[&[u8]], row: Vec<u8>| {
            database
                .keyspace(keyspace, KeyspaceCreateOptions::default)
                .unwrap()
                .insert(key.concat(), row)
                .unwrap()
        };
        let account = &7_u64.to_be_bytes();
        for (nth, position) in (0_u64..).zip([3_u64, 5, 9]) {
            let (at, balances) = (&position.to_be_bytes(), (100 - nth, 99 - nth));
            let row = if nth == 0 { codec::encode(&(position, balances)) } else { codec::encode(&balances) };
            put("by_account", &[account, at], row);
            put("by_reference", &[account, &[9; 16], at], Vec::new());
            put(
                "items",
                &[&[0, 0, 0, 0, 0, 2], at],
                codec::encode(&(nth, Item { key: position, accounts: vec![AccountId(7)] })),
            );
        }
        put("items", &[&[1, 0, 0, 0, 0, 2], account], codec::encode(&(0_u64, Item::account(AccountId(7)))));
        put("by_account", &[account, &20_u64.to_be_bytes()], vec![0; 16]);
        put("by_account", &[&[0xff; 136]], Vec::new());
        OldStore::new(database, 30, [20].into()).unwrap()
    }

    #[test]
    fn it_gives_the_rows_of_a_range_that_it_saw_and_nothing_for_one_that_it_passed_over_or_never_reached() {
        let folder = tempfile::tempdir().unwrap();
        let old = old_store(folder.path());
        let (movements, postings) = old.rows(3..9).unwrap().unwrap();
        let posted = movements.posted.iter().map(|row| (row.account, row.position, row.sum.net as i64));
        assert!(posted.eq([(7, 3, -1), (7, 5, -1)]));
        let hash = Mention::hash_of(&Reference([9; 16]));
        assert!(movements.mentions == [3, 5].map(|position| Mention { hash, position }));
        assert_eq!(
            postings,
            [3, 5].map(|at| Posting { owner: ClientId(2), position: Position(at), account: AccountId(7) })
        );
        assert_eq!(
            [15..21, 21..31, 25..32].map(|range| old.rows(range).unwrap().is_some()),
            [false, true, false]
        );
    }

    #[test]
    fn a_range_that_it_saw_in_part_is_imported_only_up_to_its_last_row_before_the_gap() {
        let folder = tempfile::tempdir().unwrap();
        let old = old_store(folder.path());
        assert!(old.rows(5..21).unwrap().is_none(), "the lines of positions 10 to 20 would be left out");
        let seen = [5..25, 10..25, 10..21].map(|lost| old.first_seen(lost));
        assert_eq!(seen, [Some(5..10), Some(21..25), None]);
    }
}
