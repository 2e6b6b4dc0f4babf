//! Reads a page of a client's list out of the runs, with the hashes that prove it.

use std::sync::Arc;

use epochal_protocol::{AccountId, ClientId, Domain, Hash, Item, Link, List, ListId, Previous, Sibling};

use super::error::{IndexError, Result};
use super::rows::{Linked, Listed, Span};
use super::run::{Run, Series, within};
use super::table::Cursor;

/// Each of some ascending clients' lists, as the runs below `end` leave it.
pub fn lists_before(runs: &[Arc<Run>], end: u64, clients: &[ClientId]) -> Result<Vec<List>> {
    let (mut lists, mut sought) = (vec![List::default(); clients.len()], Vec::from_iter(0..clients.len()));
    for run in within(runs, 0..end).iter().rev() {
        let mut spans = run.cursor::<Span>();
        for nth in std::mem::take(&mut sought) {
            match spans.seek((clients[nth].0.into(), u64::MAX))? {
                Some(span) => lists[nth] = span.list,
                None => sought.push(nth),
            }
        }
    }
    Ok(lists)
}

/// The series that has a list.
pub fn series_of(id: ListId) -> Series {
    if matches!(id, ListId::Feed(_)) { Series::Log } else { Series::Accounts }
}

/// Why a page cannot be made.
pub enum Unmade {
    /// The runs lack an item or a link that it needs.
    Lacking,
    Failed(IndexError),
}

impl From<IndexError> for Unmade {
    fn from(error: IndexError) -> Self {
        Self::Failed(error)
    }
}

/// One list, as it stood at some position. The runs may be further on.
#[derive(Clone, Copy)]
pub struct ListReader<'a> {
    pub runs: &'a [Arc<Run>],
    pub id: ListId,
    pub list: &'a List,
}

/// Consecutive items of a list.
pub struct ListPage {
    pub previous: Option<Previous>,
    /// The index of the first item.
    pub start: u64,
    /// They go on to the end of a stride or of the list, which a proof needs.
    pub items: Vec<Item>,
    /// How many of them are the page's own. It is 0 only if the list has no more.
    pub len: usize,
}

impl ListReader<'_> {
    fn client(&self) -> u64 {
        let (ListId::Feed(client) | ListId::Accounts(client)) = self.id;
        client.0.into()
    }

    /// The first items with keys from `from` on: at most `limit`, and none more once they have named `most_accounts`.
    pub fn page(&self, from: u64, limit: usize, most_accounts: usize) -> Result<ListPage, Unmade> {
        let (previous, start) = self.previous(from)?.map_or((None, 0), |(nth, it)| (Some(it), nth + 1));
        let (mut page, mut accounts) = (ListPage { previous, start, items: Vec::new(), len: 0 }, 0);
        let mut runs = within(self.runs, from..u64::MAX).iter();
        let mut rows: Option<Cursor<Listed>> = None;
        loop {
            let (next, is_full) =
                (start + page.items.len() as u64, page.len == limit || accounts >= most_accounts);
            if next == self.list.count() || (is_full && next.is_multiple_of(List::STRIDE)) {
                return Ok(page);
            }
            match rows.as_mut().map(|rows| self.next_item(rows)).transpose()?.flatten() {
                Some((nth, _)) if nth != next => return Err(Unmade::Lacking),
                Some((_, item)) => {
                    (page.len, accounts) = (page.len + usize::from(!is_full), accounts + item.accounts.len());
                    page.items.push(item);
                }
                None => {
                    rows = runs.next().ok_or(Unmade::Lacking)?.of_client(self.client())?.map(Run::cursor);
                    rows.as_mut().map(|rows| rows.seek((self.client(), from))).transpose()?;
                }
            }
        }
    }

    /// The path from the first `count` items of a page to the list's latest hashes.
    pub fn path(&self, page: &ListPage, count: usize) -> Result<Vec<Sibling>, Unmade> {
        let last = page.items[..count].last().map_or(0, |last| last.key);
        // A path takes its links in the order in which they were made.
        let mut runs = within(self.runs, last..u64::MAX).iter().map(|run| run.cursor::<Linked>()).peekable();
        self.list.path(page.start + count as u64, |level, index| {
            if level == 0 {
                // Of a link in the lowest chain, a path has only the input.
                let item = page.items.get((index - page.start) as usize).ok_or(Unmade::Lacking)?;
                return Ok(Link { before: Hash::ZERO, input: item.digest() });
            }
            loop {
                match self.link(runs.peek_mut().ok_or(Unmade::Lacking)?, level, index)? {
                    Some(link) => return Ok(link),
                    None => _ = runs.next(),
                }
            }
        })
    }

    /// The last item with a key below `from`, and its index.
    fn previous(&self, from: u64) -> Result<Option<(u64, Previous)>, Unmade> {
        for run in within(self.runs, 0..from).iter().rev().filter(|_| self.list.count() > 0) {
            let Some(whole) = run.of_client(self.client())? else { continue };
            let (mut rows, mut key) = (whole.cursor(), from);
            while let Some((nth, item)) = self.item_before(&mut rows, key)? {
                if nth < self.list.count() {
                    return Ok(Some((
                        nth,
                        Previous { before: self.chain_before(run, &mut rows, nth, item.key)?, item },
                    )));
                }
                key = item.key;
            }
        }
        Ok(None)
    }

    /// The lowest chain's value before an item. It is kept at every stride and where a span begins, and goes on by the items.
    fn chain_before(
        &self,
        run: &Run,
        rows: &mut Cursor<Listed>,
        nth: u64,
        mut key: u64,
    ) -> Result<Hash, Unmade> {
        let span = *run.cursor::<Span>().seek((self.client(), nth + 1))?.ok_or(Unmade::Lacking)?;
        let (first, chain) = match nth - nth % List::STRIDE {
            stride if stride <= span.first => (span.first, span.chain),
            stride => (
                stride,
                self.link(&mut run.cursor(), 1, stride / List::STRIDE - 1)?.ok_or(Unmade::Lacking)?.input,
            ),
        };
        let mut digests = Vec::new();
        for _ in first..nth {
            let (_, item) = self.item_before(rows, key)?.ok_or(Unmade::Lacking)?;
            digests.push(item.digest());
            key = item.key;
        }
        Ok(digests.iter().rfold(chain, |chain, digest| Domain::LIST_NODE.join(&chain, digest)))
    }

    fn link(&self, links: &mut Cursor<Linked>, level: u8, index: u64) -> Result<Option<Link>> {
        let key = Linked::key_of(self.client(), level, index);
        links.seek(key)?;
        Ok(links.peek()?.filter(|row| row.key == key).map(|row| row.link))
    }

    fn item_before(&self, rows: &mut Cursor<Listed>, key: u64) -> Result<Option<(u64, Item)>> {
        let Some(key) = rows.seek((self.client(), key))?.map(|row| row.key) else { return Ok(None) };
        rows.seek((self.client(), key))?;
        self.next_item(rows)
    }

    fn next_item(&self, rows: &mut Cursor<Listed>) -> Result<Option<(u64, Item)>> {
        let Some(Listed { client, key, nth, account }) = rows.next_in(self.client(), u64::MAX)? else {
            return Ok(None);
        };
        let mut accounts =
            if matches!(self.id, ListId::Feed(_)) { vec![AccountId(account)] } else { Vec::new() };
        while let Some(row) = rows.next_in(client, key.saturating_add(1))? {
            accounts.push(AccountId(row.account));
        }
        Ok(Some((nth, Item { key, accounts })))
    }
}
