//! Fills a *gap*: records that neither the folder, the store, an export nor the book's ring has.
//!
//! The log has them, between the entries of the gap's neighbours. Only those of waived entries and of earlier networks cannot be read
//! there. Each of them is a key that would pay again, so the file stays incomplete until the operator gives just that gap up.

use std::ops::{Range, RangeInclusive};

use epochal_client::VerifiedBook;
use epochal_protocol::state_tree::Record;
use epochal_protocol::{KeyBook, KeyRecord, Position, Sender};

use super::chunk::{CHUNK, HOLE};
use super::keeper::Keeper;
use crate::error::Error;
use crate::ledger::TIMEOUT;
use crate::tag::digest;

impl Keeper {
    /// Adds the records up to the next that another source has. It says `false` if the book must be read again first.
    pub(super) async fn fill_gap(&mut self, read: &VerifiedBook) -> Result<bool, Error> {
        let (next, stored) = (self.count(), self.next_stored(read).await?);
        if next < self.inherited {
            let exported = self.exports.iter().map(|(first, _)| *first).filter(|&first| first > next);
            let end = exported.chain(stored.map(|(number, _)| number)).fold(self.inherited, u64::min);
            let why = "they are of an earlier network. Give the gateway its `key_file` of that network, and name the export's folder in \
                       `former_exports`";
            return self.give_up(end - next, why).map(|()| true);
        }
        let Some((end, bound)) = (if stored.is_some() { stored } else { self.oldest_in_ring(read).await? })
        else {
            return Ok(false);
        };
        let last = self.last;
        let span =
            KeyRecord::from_record(&last).position.max(Position(1))..=KeyRecord::from_record(&bound).position;
        tracing::warn!(
            "only the log has keys {next} to {}, so the gateway reads its entries {span:?}",
            end - 1
        );
        let mut waived = self.client.waived(TIMEOUT).await?;
        waived.retain(|range| range.start <= *span.end() && *span.start() < range.end);
        if !waived.is_empty() {
            let found = self.read_log(span.clone(), [last, bound], &waived, false).await?;
            if let missing @ 1.. = (end - next).saturating_sub(found) {
                self.give_up(missing, "their entries are waived. Give the gateway a copy of its `key_file` or its store that has them")?;
            }
        }
        self.read_log(span, [last, bound], &waived, true).await?;
        if self.count() != end {
            return Err(Error::Unavailable(format!(
                "the log does not lead to key {end}, which a copy has; delete that copy"
            )));
        }
        Ok(true)
    }

    /// The number and the first record of the next chunk that the folder or the store has, if the ring does not come first.
    async fn next_stored(&mut self, read: &VerifiedBook) -> Result<Option<(u64, Record)>, Error> {
        let (from, ring) = (self.count() / CHUNK + 1, read.head.oldest_kept());
        let copied = self.copy_from(from).await?;
        let local = self.local.read().clone();
        let local_end = local.end().unwrap_or(0).min(ring.div_ceil(CHUNK));
        let is_usable =
            |chunk: &super::chunk::Chunk| self.usable_in(chunk, read) > 0 && chunk.records[0] != HOLE;
        let own = (from..local_end).filter_map(|number| local.read(number)).find(is_usable);
        let starts =
            own.into_iter().chain(copied.filter(is_usable)).map(|it| (it.before.chain.count, it.records[0]));
        Ok(starts.filter(|&(number, _)| number < ring).min())
    }

    /// The number of one of the oldest records in the ring, and that record. A sibling may overwrite the very oldest at any moment.
    async fn oldest_in_ring(&self, read: &VerifiedBook) -> Result<Option<(u64, Record)>, Error> {
        for number in [0, KeyBook::RING / 8].map(|margin| read.head.oldest_kept() + margin) {
            if let Some(records) = self.client.key_records(read, number..number + 1, TIMEOUT).await? {
                return Ok(Some((number, records[0])));
            }
        }
        Ok(None)
    }

    /// Counts the client's records between two others, but for those of waived entries, and adds them to the file if it `keeps` them.
    async fn read_log(
        &mut self,
        span: RangeInclusive<Position>,
        [last, bound]: [Record; 2],
        waived: &[Range<Position>],
        keeps: bool,
    ) -> Result<u64, Error> {
        let (mut from, mut found, sender) = (*span.start(), 0, Sender::Client(self.id));
        let waiver_of = |position: Position| waived.iter().find(|range| range.contains(&position));
        while from <= *span.end() {
            if let Some(range) = waiver_of(from) {
                from = range.end;
                continue;
            }
            let mut records = Vec::new();
            let page = self.client.log(from, 0, TIMEOUT).await?;
            for entry in
                page.iter().take_while(|it| span.contains(&it.position) && waiver_of(it.position).is_none())
            {
                from = entry.position.next();
                if entry.request().is_some_and(|(request, _)| request.id().sender == sender) {
                    records.extend(entry.key_records().into_iter().map(KeyRecord::to_record));
                }
            }
            records.truncate(records.iter().position(|it| *it == bound).unwrap_or(records.len()));
            let new = &records[records.iter().position(|it| *it == last).map_or(0, |nth| nth + 1)..];
            found += new.len() as u64;
            if keeps {
                self.append(new)?;
            }
        }
        Ok(found)
    }

    /// Goes on without so many records, if the setting has the code of just this gap.
    fn give_up(&mut self, missing: u64, why: &str) -> Result<(), Error> {
        let next = self.count();
        let code = format!("{:08x}", u32::from_be_bytes(digest(&(self.network(), self.id, next, missing))));
        if self.give_up_keys.as_ref() != Some(&code) {
            return Err(Error::Unavailable(format!(
                "the key file lacks {missing} keys from number {next} on, which would pay again: {why}. If they are gone for good, and no \
                 caller will repeat such an order, set `give_up_keys = \"{code}\"`"
            )));
        }
        tracing::warn!("giving up {missing} keys from number {next} on");
        (0..missing).try_for_each(|_| self.append(&[HOLE]))
    }
}
