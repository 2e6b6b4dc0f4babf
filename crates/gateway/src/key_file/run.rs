//! A *run*: the tags of some consecutive records, sorted, in a file that never changes.
//!
//! The file has pages of entries, and then a summary, which stays in memory: a Bloom filter, and each page's first tag. Both have
//! checksums, so damage gives an error and never a key that seems to be unused.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{KeyTag, NetworkId, codec};

use super::chunk::Tip;

const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 16;
const ENTRY_BYTES: usize = 24;
const PAGE_ENTRIES: usize = (PAGE_BYTES - CHECKSUM_BYTES) / ENTRY_BYTES;
/// A block of the filter is one line of the processor's cache. With 16 bits for a key, about one look-up in 1,000 reads a page in vain.
const KEYS_PER_BLOCK: u64 = 32;

/// A tag, read as a big-endian number, and the sequence that used it.
pub type Entry = (u128, u64);
type Page = [u8; PAGE_BYTES];

/// Which records a run has.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub network: NetworkId,
    pub before: Tip,
    pub after: Tip,
    /// The last record so far that this network made, or a hole if there is none.
    pub last: Record,
}

impl Span {
    pub fn records(&self) -> u64 {
        self.after.chain.count - self.before.chain.count
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary {
    span: Span,
    entries: u64,
    firsts: Vec<u128>,
    filter: Vec<[u64; 8]>,
}

pub struct Run {
    file: File,
    path: PathBuf,
    summary: Summary,
}

pub fn number_of(tag: &KeyTag) -> u128 {
    u128::from_be_bytes(tag.0)
}

/// The block of the filter that a tag has, and its bit in each word of that.
fn bits_of(tag: u128, blocks: usize) -> (usize, [u64; 8]) {
    let mixed = ((tag >> 64) as u64 ^ (tag as u64).rotate_left(32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let again = (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (
        ((u128::from(mixed) * blocks as u128) >> 64) as usize,
        std::array::from_fn(|nth| 1 << (again >> (58 - 6 * nth) & 63)),
    )
}

/// It covers the page's place too, so no page of another run or another place passes.
fn checksum(span: &Span, number: usize, page: &Page) -> [u8; CHECKSUM_BYTES] {
    let key = blake3::hash(&codec::encode(&(span, number as u64)));
    let hash = blake3::keyed_hash(key.as_bytes(), &page[..PAGE_BYTES - CHECKSUM_BYTES]);
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

fn damaged(path: &Path) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{} is damaged", path.display()))
}

impl Run {
    pub const EXTENSION: &str = "run";

    /// Writes a run of these entries, which must be in order. The file appears only once it is whole.
    pub fn write(
        folder: &Path,
        span: Span,
        entries: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Self> {
        let name =
            format!("{}-{}-{:016x}", span.before.chain.count, span.after.chain.count, crate::tag::random());
        let (draft, mut entries) = (folder.join(name), entries.peekable());
        let mut file = BufWriter::with_capacity(256 * PAGE_BYTES, File::create_new(&draft)?);
        let filter = vec![[0; 8]; span.records().div_ceil(KEYS_PER_BLOCK).max(1) as usize];
        let (mut summary, mut last) = (Summary { span, entries: 0, firsts: Vec::new(), filter }, 0);
        while entries.peek().is_some() {
            let mut page = [0; PAGE_BYTES];
            for (place, entry) in page.as_chunks_mut::<ENTRY_BYTES>().0.iter_mut().zip(&mut entries) {
                let (tag, sequence) = entry?;
                assert!(
                    std::mem::replace(&mut last, tag) <= tag,
                    "a search would miss a tag that is out of order"
                );
                place[..16].copy_from_slice(&tag.to_be_bytes());
                place[16..].copy_from_slice(&sequence.to_le_bytes());
                let (block, bits) = bits_of(tag, summary.filter.len());
                summary.filter[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
                summary.entries += 1;
            }
            let checksum = checksum(&span, summary.firsts.len(), &page);
            page[PAGE_BYTES - CHECKSUM_BYTES..].copy_from_slice(&checksum);
            summary.firsts.push(entry_in(&page, 0).0);
            file.write_all(&page)?;
        }
        let encoded = codec::encode(&summary);
        file.write_all(
            &[&encoded, &blake3::hash(&encoded).as_bytes()[..], &(encoded.len() as u64).to_le_bytes()]
                .concat(),
        )?;
        file.into_inner()?.sync_all()?;
        let path = draft.with_extension(Self::EXTENSION);
        fs::rename(draft, &path)?;
        Ok(Self { file: File::open(&path)?, path, summary })
    }

    pub fn open(path: PathBuf) -> io::Result<Self> {
        let (file, mut end) = (File::open(&path)?, [0; 40]);
        let start_of_end =
            file.metadata()?.len().checked_sub(end.len() as u64).ok_or_else(|| damaged(&path))?;
        file.read_exact_at(&mut end, start_of_end)?;
        let length = u64::from_le_bytes(*end.last_chunk().expect("it is longer"));
        let start = start_of_end.checked_sub(length).ok_or_else(|| damaged(&path))?;
        let mut encoded = vec![0; length as usize];
        file.read_exact_at(&mut encoded, start)?;
        let summary =
            end.starts_with(blake3::hash(&encoded).as_bytes()).then(|| codec::decode(&encoded).ok());
        Ok(Self { summary: summary.flatten().ok_or_else(|| damaged(&path))?, file, path })
    }

    pub fn span(&self) -> &Span {
        &self.summary.span
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A page, and how many entries it has.
    fn page(&self, number: usize) -> io::Result<(Page, usize)> {
        let mut page = [0; PAGE_BYTES];
        self.file.read_exact_at(&mut page, (number * PAGE_BYTES) as u64)?;
        if !page.ends_with(&checksum(self.span(), number, &page)) {
            return Err(damaged(&self.path));
        }
        Ok((page, (self.summary.entries as usize - number * PAGE_ENTRIES).min(PAGE_ENTRIES)))
    }

    pub fn get(&self, tag: u128) -> io::Result<Option<u64>> {
        let Summary { filter, firsts, .. } = &self.summary;
        let (block, bits) = bits_of(tag, filter.len());
        if filter[block].iter().zip(bits).any(|(word, bit)| word & bit == 0) {
            return Ok(None);
        }
        let Some(number) = firsts.partition_point(|&first| first <= tag).checked_sub(1) else {
            return Ok(None);
        };
        let (page, count) = self.page(number)?;
        Ok((0..count).map(|nth| entry_in(&page, nth)).find(|entry| entry.0 == tag).map(|entry| entry.1))
    }

    /// All its entries, in order.
    pub fn entries(&self) -> impl Iterator<Item = io::Result<Entry>> {
        (0..self.summary.firsts.len()).flat_map(|number| match self.page(number) {
            Ok((page, count)) => Vec::from_iter((0..count).map(|nth| Ok(entry_in(&page, nth)))),
            Err(error) => vec![Err(error)],
        })
    }
}

fn entry_in(page: &Page, nth: usize) -> Entry {
    let entry = &page.as_chunks::<ENTRY_BYTES>().0[nth];
    (u128::from_be_bytes(entry.as_chunks().0[0]), u64::from_le_bytes(entry.as_chunks().0[2]))
}
