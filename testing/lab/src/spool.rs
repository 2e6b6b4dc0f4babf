//! The offered transfers, in their encoding. A run can have a hundred million, so the host that gathers keeps them in a file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_checker::{Offer, Offers};
use itertools::Itertools;

const BUFFER_BYTES: usize = 256 << 10;

/// Offers in the order in which they were due.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Run {
    count: usize,
    bytes: Vec<u8>,
}

/// Where each run is in the file.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    count: usize,
    runs: Vec<Range<u64>>,
}

/// A file of runs, which it reads as one.
pub struct Spool {
    file: File,
    contents: Contents,
}

/// The order of `transfers.csv`.
fn order(offer: &Offer) -> impl Ord + use<> {
    (offer.due_us, offer.client, offer.sequence, offer.index)
}

impl Run {
    pub fn of(mut offers: Vec<Offer>) -> Self {
        offers.sort_unstable_by_key(order);
        let mut bytes = Vec::new();
        offers
            .iter()
            .for_each(|offer| offer.serialize(&mut bytes).expect("encoding into memory cannot fail"));
        Self { count: offers.len(), bytes }
    }
}

impl Contents {
    fn end(&self) -> u64 {
        self.runs.last().map_or(0, |last| last.end)
    }
}

impl Spool {
    pub fn new(file: File, contents: Contents) -> Self {
        Self { file, contents }
    }

    /// Takes a file that was saved, and fails unless it is as long as its contents say.
    pub fn saved(file: File, contents: Contents) -> Result<Self> {
        let (found, recorded) = (file.metadata()?.len(), contents.end());
        ensure!(found == recorded, "it has {found} bytes, but the run wrote {recorded}");
        Ok(Self::new(file, contents))
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// How many offers there are.
    pub fn count(&self) -> usize {
        self.contents.count
    }

    pub fn append(&mut self, run: Run) -> io::Result<()> {
        let start = self.contents.end();
        self.file.write_all_at(&run.bytes, start)?;
        self.contents.runs.push(start..start + run.bytes.len() as u64);
        self.contents.count += run.count;
        Ok(())
    }

    fn read(&self, left: Range<u64>) -> impl Iterator<Item = Offer> {
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, Part { file: &self.file, left });
        std::iter::from_fn(move || {
            let is_over = reader.fill_buf().expect("the file of offers can still be read").is_empty();
            (!is_over).then(|| Offer::deserialize_reader(&mut reader).expect("the lab encoded it"))
        })
    }
}

impl Offers for Spool {
    fn each(&self) -> impl Iterator<Item = Offer> {
        self.contents.runs.iter().map(|run| self.read(run.clone())).kmerge_by(|a, b| order(a) < order(b))
    }
}

/// A range of a file that other threads read too.
struct Part<'a> {
    file: &'a File,
    left: Range<u64>,
}

impl Read for Part<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = buffer.len().min((self.left.end - self.left.start) as usize);
        self.file.read_exact_at(&mut buffer[..len], self.left.start)?;
        self.left.start += len as u64;
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use epochal_checker::Fate;
    use epochal_protocol::{AccountId, ClientId, Sequence};

    use super::*;

    #[test]
    fn runs_that_are_longer_than_a_buffer_are_read_as_one_in_the_order_of_time() {
        let offer = |due_us: i64| Offer {
            client: ClientId(0),
            sequence: Sequence(0),
            index: 0,
            from: AccountId(0),
            to: AccountId(1),
            amount: 1,
            due_us,
            retries: 0,
            fate: Fate::Unsent,
        };
        let mut spool = Spool::new(tempfile::tempfile().unwrap(), Contents::default());
        for first in [2, 0, 1] {
            spool.append(Run::of((0..20_000).rev().map(|nth| offer(3 * nth + first)).collect())).unwrap();
        }
        spool.append(Run::of(Vec::new())).unwrap();
        assert_eq!(spool.count(), 60_000);
        assert!(spool.each().map(|offer| offer.due_us).eq(0..60_000));
    }

    #[test]
    fn a_saved_file_of_another_length_is_refused() {
        let opens = |bytes| {
            let file = tempfile::tempfile().unwrap();
            file.set_len(bytes).unwrap();
            Spool::saved(file, Contents { count: 2, runs: vec![0..50, 50..100] }).is_ok()
        };
        assert_eq!([0, 99, 100, 101].map(opens), [false, false, true, false]);
    }
}
