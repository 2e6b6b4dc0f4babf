//! Turns entries, and what they added to the clients' lists, into a run.

use epochal_ledger::{Execution, FeedGrowth, GrownList};
use epochal_protocol::{AccountId, ClientId, Entry, Item, List, Outcome, Sender};

use super::error::Result;
use super::rows::{Linked, Listed, Mention, Posted, Span, Sum, Timed};
use super::run::{Extent, Run, RunWriter, Series};
use super::table::{Row, Sink};

/// The rows that follow from entries alone, in any order.
#[derive(Default)]
pub struct Movements {
    /// Each sum is that of one movement or entry, and not yet a running one.
    pub posted: Vec<Posted>,
    pub mentions: Vec<Mention>,
    times: Vec<Timed>,
    /// The accounts that the entries opened.
    pub opened: Vec<(AccountId, ClientId)>,
}

impl Movements {
    /// Adds the next entries.
    pub fn add(&mut self, entries: &[Entry]) {
        self.posted.reserve(2 * entries.len());
        self.mentions.reserve(entries.len());
        for entry in entries {
            let (position, time) = (entry.position.0, entry.time.0);
            if self.times.last().is_none_or(|last| last.time < time) {
                self.times.push(Timed { time, position });
            }
            // All that a client can create is an account.
            if let Some((request, &Outcome::Created(number))) = entry.request()
                && let Sender::Client(owner) = request.id().sender
            {
                self.opened.push((AccountId(number), owner));
            }
            for movement in entry.movements() {
                let sum = |account| Sum { lines: 1, net: movement.change(account) as u64 };
                self.posted.extend(movement.accounts().map(|it| Posted {
                    account: it.0,
                    position,
                    sum: sum(it),
                }));
                self.mentions
                    .extend(movement.reference.map(|it| Mention { hash: Mention::hash_of(&it), position }));
            }
        }
    }

    /// Begins a run in memory with these rows. Afterwards `posted` ascends, and has one row for each account and entry.
    pub fn write(&mut self, extent: Extent) -> Result<RunWriter> {
        let mut writer = RunWriter::new(extent, Sink::default());
        self.posted.sort_unstable_by_key(|row| u128::from(row.account) << 64 | u128::from(row.position));
        self.posted.dedup_by(|next, last| {
            if next.account == last.account {
                next.sum = last.sum.plus(next.sum);
            }
            let is_same = next.key() == last.key();
            if is_same {
                *last = *next;
            }
            is_same
        });
        self.mentions.sort_unstable_by_key(|row| u128::from(row.hash) << 64 | u128::from(row.position));
        self.mentions.dedup();
        writer.table(self.posted.iter().copied())?;
        writer.table(self.mentions.iter().copied())?;
        writer.table(self.times.iter().copied())?;
        Ok(writer)
    }
}

/// The run of consecutive executions, none of which is without entries, and the accounts that they opened.
pub fn run_of_blocks(blocks: &[Execution]) -> Result<(Run, Vec<(AccountId, ClientId)>)> {
    let (before, after) = (blocks[0].new_nodes.before(), &blocks[blocks.len() - 1].ledger_head);
    let (range, roots) =
        (before.leaves() + 1..after.position.0 + 1, [before.root(), after.log_root].map(Some));
    let mut movements = Movements::default();
    blocks.iter().for_each(|block| movements.add(&block.entries));
    let writer = movements.write(Extent { series: Series::Log, range, roots })?;
    Ok((finish_with_feeds(writer, blocks.iter().flat_map(|block| &block.feeds))?, movements.opened))
}

/// Ends a run with what its entries added to the feeds, oldest first.
pub fn finish_with_feeds<'a>(
    mut writer: RunWriter,
    growths: impl Iterator<Item = &'a FeedGrowth>,
) -> Result<Run> {
    let by_owner = |it: &'a FeedGrowth| it.feeds().zip(it.postings.chunk_by(|a, b| a.owner == b.owner));
    let (mut feeds, mut listed) = (Vec::from_iter(growths.flat_map(by_owner)), Vec::new());
    feeds.sort_by_key(|(grown, _)| grown.owner);
    for (grown, postings) in &feeds {
        for (nth, entry) in (grown.first..).zip(postings.chunk_by(|a, b| a.position == b.position)) {
            let (client, key, start) = (grown.owner.0.into(), entry[0].position.0, listed.len());
            listed.extend(entry.iter().map(|it| Listed { client, key, nth, account: it.account.0 }));
            listed[start..].sort_unstable_by_key(|row| row.account);
        }
    }
    listed.dedup_by_key(|row| (row.key(), row.account));
    writer.table(listed)?;
    finish_with_hashes(writer, feeds.into_iter().map(|(grown, _)| grown))
}

/// The run of consecutive accounts. They come as owner and number, ascending, with each owner's list as it stood `before`.
pub fn run_of_accounts(extent: Extent, accounts: &[(ClientId, u64)], before: Vec<List>) -> Result<Run> {
    let (mut listed, mut lists) = (Vec::with_capacity(accounts.len()), Vec::new());
    for (owned, list) in accounts.chunk_by(|a, b| a.0 == b.0).zip(before) {
        let mut grown = GrownList::new(owned[0].0, list);
        for &(owner, key) in owned {
            listed.push(Listed { client: owner.0.into(), key, nth: grown.list.count(), account: 0 });
            grown.list.push(&Item::account(AccountId(key)), |level, index, link| {
                grown.links.extend((level > 0).then_some((level, index, link)))
            });
        }
        lists.push(grown);
    }
    let mut writer = RunWriter::new(extent, Sink::default());
    writer.table(listed)?;
    finish_with_hashes(writer, lists.iter())
}

/// The lists ascend by owner, and then by age.
fn finish_with_hashes<'a>(mut writer: RunWriter, lists: impl Iterator<Item = &'a GrownList>) -> Result<Run> {
    let (mut spans, mut links) = (Vec::<Span>::new(), Vec::new());
    for &GrownList { owner, first, chain, list, links: ref new } in lists {
        let (client, span) = (owner.0.into(), Span { client: owner.0.into(), first, chain, list });
        if !spans.last_mut().is_some_and(|last| last.client == client && last.absorb(&span)) {
            spans.push(span);
        }
        links.extend(
            new.iter().map(|&(level, nth, link)| Linked { key: Linked::key_of(client, level, nth), link }),
        );
    }
    links.sort_unstable_by_key(Row::key);
    writer.table(spans)?;
    writer.table(links)?;
    writer.finish()
}
