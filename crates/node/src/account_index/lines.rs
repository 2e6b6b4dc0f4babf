//! Looks an account up in the runs of the log.

use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{AccountId, Position, Reference, Time};

use super::error::Result;
use super::rows::{Mention, Posted, Sum, Timed};
use super::run::{Run, within};

/// An entry that names an account.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Found {
    pub position: Position,
    /// How the balance had changed since the start of the search, before the entry and after it. Both wrap.
    pub before: u64,
    pub after: u64,
}

/// What the entries of a range did to an account. It takes one or two look-ups for each run, however many entries there are.
pub fn sum(runs: &[Arc<Run>], AccountId(account): AccountId, range: Range<u64>) -> Result<Sum> {
    let mut total = Sum::default();
    for run in within(runs, range.clone()).iter().filter(|_| !range.is_empty()) {
        // A stub has the total of its whole range.
        let is_within = range.start <= run.range().start && run.range().end <= range.end;
        let Some(run) = (if is_within { Some(&**run) } else { run.of_account(account)? }) else { continue };
        let mut rows = run.cursor();
        total = total.plus(Posted::sum_of(rows.seek((account, range.end))?));
        if run.range().start < range.start {
            total = total.minus(Posted::sum_of(rows.seek((account, range.start))?));
        }
    }
    Ok(total)
}

/// The account's first `limit` entries in a range. With a reference, they are those that may have it.
pub fn find(
    runs: &[Arc<Run>],
    AccountId(account): AccountId,
    reference: Option<Reference>,
    range: Range<u64>,
    limit: usize,
) -> Result<Vec<Found>> {
    let (mut found, mut carried, hash) = (Vec::new(), 0_u64, reference.as_ref().map(Mention::hash_of));
    for run in within(runs, range.clone()) {
        let Some(run) = run.of_account(account)? else { continue };
        let (mut rows, mut mentions) = (run.cursor::<Posted>(), run.cursor::<Mention>());
        let mut before = Posted::sum_of(rows.seek((account, range.start))?).net;
        let shift = carried.wrapping_sub(before);
        while let Some(row) = rows.next_in(account, range.end)? {
            // The two tables leapfrog, so a search costs no more than the shorter has rows.
            if let Some(hash) = hash {
                mentions.seek((hash, row.position))?;
                let next = mentions.next_in(hash, range.end)?.map_or(range.end, |mention| mention.position);
                if next > row.position {
                    before = Posted::sum_of(rows.seek((account, next))?).net;
                    continue;
                }
            }
            let [was, after] = [before, row.sum.net].map(|net| net.wrapping_add(shift));
            found.push(Found { position: Position(row.position), before: was, after });
            if found.len() == limit {
                return Ok(found);
            }
            before = row.sum.net;
        }
        carried = before.wrapping_add(shift);
    }
    Ok(found)
}

/// The position of the account's last entry in a range that is earlier than a time, if it has one.
pub fn last_before(
    runs: &[Arc<Run>],
    AccountId(account): AccountId,
    range: Range<u64>,
    time: Time,
) -> Result<Option<u64>> {
    let mut end = None;
    for run in within(runs, range.clone()).iter().rev() {
        if end.is_none() {
            let mut blocks = run.cursor::<Timed>();
            if blocks.seek((0, time.0))?.is_none() {
                continue;
            }
            end = Some(blocks.peek()?.map_or(run.range().end, |block| block.position).min(range.end));
        }
        if let Some(run) = run.of_account(account)?
            && let Some(row) = run.cursor::<Posted>().seek((account, end.unwrap_or_default()))?
        {
            return Ok(Some(row.position).filter(|position| range.contains(position)));
        }
    }
    Ok(None)
}
