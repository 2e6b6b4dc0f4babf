//! The files of the state's pages and of their hashes.
//!
//! Each of the two regions of the address space has a sparse file of pages and one of hashes. Every read of a page
//! applies the dirty words that the file still lacks.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use epochal_ledger::{
    ChunkIndex, Damage, PAGE_BYTES, PAGES_PER_CHUNK, Page, PageIndex, PageSource, RootBuilder, page_hash,
    page_hashes, zero_page_hash,
};
use epochal_protocol::Hash;

use crate::disk::bad_sectors::is_unread;
use crate::error::Result;
use crate::state::dirty_words::{DirtyWords, Word};
use crate::state::watermarks::BANDS;
use crate::{Advice, DiskFile, disk};

const REGIONS: [(&str, PageIndex); 2] = [("ledger", PageIndex(0)), ("accounts", PageIndex::FIRST_ACCOUNT)];
const HASH_BYTES: usize = size_of::<Hash>();
const HASHES_PER_BLOCK: u64 = 4096 / HASH_BYTES as u64;
const HASHES_AT_ONCE: usize = 8192;
/// Pages that are read or written together.
pub const PAGES_AT_ONCE: usize = 512;
const BATCHES_AHEAD: usize = 8;
/// Writing up to this many unchanged pages between two changed ones is cheaper than a second write.
const MAX_GAP: u64 = 15;

/// The files of pages and of hashes.
pub fn file_names() -> impl Iterator<Item = String> {
    REGIONS.iter().flat_map(|(region, _)| [format!("{region}.pages"), format!("{region}.hashes")])
}

/// The state's pages. They can be read while they are written, and the bytes being changed may then be old or new.
pub struct Pages {
    regions: [Region; 2],
    /// The changed words that the files lack.
    pub dirty: DirtyWords,
    /// Whether writes are deferred. It is set before the ledger that reads these pages makes its first flush.
    pub is_deferred: AtomicBool,
}

struct Region {
    first: PageIndex,
    pages: Arc<dyn DiskFile>,
    hashes: Arc<dyn DiskFile>,
}

/// A reusable buffer for one chunk. Allocating it each time cost more in page faults than reading and writing the
/// chunk.
pub struct ChunkBuffer(Vec<Page>);

impl Default for ChunkBuffer {
    fn default() -> Self {
        Self(vec![[0; PAGE_BYTES]; PAGES_PER_CHUNK])
    }
}

impl Pages {
    /// Opens the four files through `file`, which decides whether missing ones are created.
    pub fn open(mut file: impl FnMut(&str) -> Result<Arc<dyn DiskFile>>) -> Result<Self> {
        let [ledger, accounts] = REGIONS.map(|(name, first)| -> Result<_> {
            Ok(Region {
                first,
                pages: file(&format!("{name}.pages"))?,
                hashes: file(&format!("{name}.hashes"))?,
            })
        });
        Ok(Self {
            regions: [ledger?, accounts?],
            dirty: DirtyWords::default(),
            is_deferred: AtomicBool::new(false),
        })
    }

    fn locate(&self, page: PageIndex) -> (&Region, u64) {
        let region = &self.regions[usize::from(page >= PageIndex::FIRST_ACCOUNT)];
        (region, page.0 - region.first.0)
    }

    /// Reads consecutive pages of one region.
    pub fn read_run(&self, first: PageIndex, into: &mut [Page]) -> Result<()> {
        // Take the dirty words before reading the file: one that is no longer dirty has already been written.
        let words = self.dirty.in_pages(first..PageIndex(first.0 + into.len() as u64));
        let (region, nth) = self.locate(first);
        region.pages.read_at(nth * PAGE_BYTES as u64, into.as_flattened_mut())?;
        for (page, offset, value) in words {
            set_word(&mut into[(page.0 - first.0) as usize], offset, value);
        }
        Ok(())
    }

    /// The pages of a chunk, and their hashes.
    pub fn read_chunk(&self, chunk: ChunkIndex) -> Result<(Vec<Page>, Vec<Hash>)> {
        let ChunkBuffer(mut pages) = ChunkBuffer::default();
        self.read_run(chunk.first_page(), &mut pages)?;
        // A file ends in the middle of a chunk, and an interrupted sync leaves large holes in it.
        let used = pages.iter().rposition(|page| *page != [0; PAGE_BYTES]).map_or(0, |last| last + 1);
        let mut hashes = page_hashes(&pages[..used]);
        hashes.resize(PAGES_PER_CHUNK, zero_page_hash());
        Ok((pages, hashes))
    }

    /// The first chunk of each region, and all others that may hold anything, ascending.
    pub fn chunks(&self) -> Result<Vec<ChunkIndex>> {
        let firsts = |Range { start, end }: Range<PageIndex>| {
            (start.0..end.0.max(start.0 + 1)).step_by(PAGES_PER_CHUNK)
        };
        Ok(self.extents()?.into_iter().flat_map(firsts).map(|page| ChunkIndex::of(PageIndex(page))).collect())
    }

    /// The saved hashes of consecutive pages of one region.
    pub fn saved_hashes(&self, pages: Range<PageIndex>) -> Result<Vec<Hash>> {
        let (region, nth) = self.locate(pages.start);
        let mut saved = vec![[0; HASH_BYTES]; (pages.end.0 - pages.start.0) as usize];
        region.hashes.read_at(nth * HASH_BYTES as u64, saved.as_flattened_mut())?;
        Ok(saved
            .into_iter()
            .map(|hash| if hash == Hash::ZERO.0 { zero_page_hash() } else { Hash(hash) })
            .collect())
    }

    /// Has the next reads of the pages that have been synced go to the disk.
    pub fn uncache(&self) {
        self.regions.iter().for_each(|region| region.pages.advise(Advice::Done));
    }

    /// Puts all the dirty words of one chunk, ascending, into the file. Says how many pages it wrote, and whether those
    /// were all: the words of a page that cannot be read stay dirty.
    pub fn write_dirty(&self, words: &[Word], buffer: &mut ChunkBuffer) -> Result<(usize, bool)> {
        let mut unread = Vec::new();
        let written = self.write_words(words, buffer, |words, pages| {
            unread.extend(pages_of(words).filter(|page| is_unread(&pages[(page.0 - words[0].0.0) as usize])));
            Ok(())
        })?;
        match words.first() {
            Some(&(page, ..)) if unread.is_empty() => self.dirty.forget_chunk(page),
            _ => pages_of(words)
                .filter(|page| !unread.contains(page))
                .for_each(|page| self.dirty.forget_page(page)),
        }
        Ok((written, unread.is_empty()))
    }

    /// Puts the ascending words of one chunk into the file, saves the hashes of their pages, and says how many pages
    /// it wrote.
    pub fn write_and_hash(&self, words: &[Word], buffer: &mut ChunkBuffer) -> Result<usize> {
        self.write_words(words, buffer, |words, pages| {
            let changed: Vec<_> = pages_of(words).collect();
            let hashes = page_hashes(changed.iter().map(|page| &pages[(page.0 - changed[0].0) as usize]));
            self.write_hashes(&Vec::from_iter(changed.iter().copied().zip(hashes)))
        })
    }

    /// Rewrites each stretch of nearby pages that has words, and shows it to `written` with those words. A page that cannot be
    /// read is left as it is.
    fn write_words(
        &self,
        words: &[Word],
        ChunkBuffer(buffer): &mut ChunkBuffer,
        mut written: impl FnMut(&[Word], &[Page]) -> Result<()>,
    ) -> Result<usize> {
        debug_assert!(words.is_sorted_by_key(|word| word.0), "the words ascend");
        self.announce_words(words);
        for words in stretches(words) {
            let (first, pages) = (words[0].0, &mut buffer[..length(words)]);
            self.read_run(first, pages)?;
            for &(page, offset, value) in words {
                set_word(&mut pages[(page.0 - first.0) as usize], offset, value);
            }
            let (region, mut nth) = self.locate(first);
            for readable in pages.split(|page| is_unread(page)) {
                if !readable.is_empty() {
                    region.pages.write_at(nth * PAGE_BYTES as u64, readable.as_flattened())?;
                }
                nth += readable.len() as u64 + 1;
            }
            written(words, pages)?;
        }
        Ok(stretches(words).map(length).sum())
    }

    /// Prefetches the pages that must be read in order to write these ascending words of one chunk.
    pub fn announce_words(&self, words: &[Word]) {
        stretches(words).for_each(|words| self.announce_run(words[0].0, length(words)));
    }

    /// Writes every dirty word whose page can be read, and says whether none is left.
    pub fn write_all_dirty(&self) -> Result<bool> {
        let (mut buffer, mut is_whole) = (ChunkBuffer::default(), true);
        for band in 0..BANDS {
            let mut words = self.dirty.next_chunk(band, PageIndex(0));
            while let Some(&(last, ..)) = words.last() {
                is_whole &= self.write_dirty(&words, &mut buffer)?.1;
                words = self.dirty.next_chunk(band, PageIndex(last.0 + 1));
            }
        }
        Ok(is_whole)
    }

    /// Prefetches some ascending pages.
    fn announce(&self, pages: &[PageIndex]) {
        pages.chunk_by(|&a, &b| are_neighbours(a, b)).for_each(|run| self.announce_run(run[0], run.len()));
    }

    fn announce_run(&self, first: PageIndex, pages: usize) {
        let (region, nth) = self.locate(first);
        region.pages.advise(Advice::Soon(nth * PAGE_BYTES as u64..(nth + pages as u64) * PAGE_BYTES as u64));
    }

    /// Reads ascending pages, with one read for each run of neighbours.
    fn read_each(&self, pages: &[PageIndex], mut into: &mut [Page]) -> Result<()> {
        pages.chunk_by(|&a, &b| are_neighbours(a, b)).try_for_each(|run| {
            self.read_run(run[0], into.split_off_mut(..run.len()).expect("there is room for each page"))
        })
    }

    /// Passes on batches of ascending pages, prefetching a few batches ahead.
    pub fn announced<B: AsRef<[PageIndex]>>(
        &self,
        batches: impl Iterator<Item = B>,
    ) -> impl Iterator<Item = B> {
        let (mut batches, mut ahead) =
            (batches.inspect(|batch| self.announce(batch.as_ref())), VecDeque::new());
        std::iter::from_fn(move || {
            ahead.extend(batches.by_ref().take(BATCHES_AHEAD - ahead.len()));
            ahead.pop_front()
        })
    }

    /// Reads ascending pages.
    pub fn contents(&self, pages: &[PageIndex]) -> Result<Vec<Page>> {
        let mut contents = vec![[0; PAGE_BYTES]; pages.len()];
        self.read_each(pages, &mut contents)?;
        Ok(contents)
    }

    /// Reads ascending pages, prefetching all of them first so that the reads overlap.
    pub fn scattered(&self, pages: &[PageIndex]) -> Result<Vec<Page>> {
        self.announce(pages);
        self.contents(pages)
    }

    /// Writes ascending pages with their hashes. Neighbours share a write.
    pub fn write<'a>(&self, pages: impl IntoIterator<Item = (PageIndex, &'a Page, Hash)>) -> Result<()> {
        let (pages, hashes): (Vec<_>, Vec<_>) =
            pages.into_iter().map(|(index, page, hash)| ((index, page), (index, hash))).unzip();
        let mut bytes = Vec::new();
        for run in pages.chunk_by(|a, b| are_neighbours(a.0, b.0)) {
            let (region, nth) = self.locate(run[0].0);
            bytes.clear();
            run.iter().for_each(|(_, page)| bytes.extend_from_slice(*page));
            region.pages.write_at(nth * PAGE_BYTES as u64, &bytes)?;
        }
        self.write_hashes(&hashes)
    }

    /// Saves the hashes of ascending pages.
    ///
    /// A hash is a small part of a block of its file, which the system reads and writes whole in any case. So hashes in
    /// the same or in adjacent blocks share one read and one write.
    pub fn write_hashes(&self, hashes: &[(PageIndex, Hash)]) -> Result<()> {
        debug_assert!(hashes.is_sorted_by_key(|(page, _)| *page), "the pages ascend");
        let block = |page: PageIndex| page.0 / HASHES_PER_BLOCK;
        let runs = || {
            let together = |a: PageIndex, b: PageIndex| {
                block(b) - block(a) <= 1 && a.0 / HASHES_AT_ONCE as u64 == b.0 / HASHES_AT_ONCE as u64
            };
            hashes.chunk_by(move |a, b| together(a.0, b.0)).map(|run| {
                let (region, nth) = self.locate(run[0].0);
                let count = run[run.len() - 1].0.0 + 1 - run[0].0.0;
                (run, &region.hashes, nth * HASH_BYTES as u64..(nth + count) * HASH_BYTES as u64)
            })
        };
        runs().for_each(|(_, file, bytes)| file.advise(Advice::Soon(bytes)));
        let mut saved = Vec::new();
        for (run, file, bytes) in runs() {
            saved.resize((bytes.end - bytes.start) as usize / HASH_BYTES, [0; HASH_BYTES]);
            if saved.len() > run.len() {
                file.read_at(bytes.start, saved.as_flattened_mut())?;
            }
            run.iter().for_each(|(page, hash)| saved[(page.0 - run[0].0.0) as usize] = hash.0);
            file.write_at(bytes.start, saved.as_flattened())?;
        }
        Ok(())
    }

    /// The saved hashes, ascending. It ends early if a read fails, and then sets `failure`.
    pub fn hashes<'a>(&'a self, failure: &'a mut Result<()>) -> impl Iterator<Item = (PageIndex, Hash)> + 'a {
        let read = |region: &'a Region| {
            let runs = region
                .hashes
                .size()
                .map(|size| (0..size.div_ceil(HASH_BYTES as u64)).step_by(HASHES_AT_ONCE));
            let (runs, failed) =
                runs.map_or_else(|error| (None, Some(Err(error))), |runs| (Some(runs), None));
            failed.into_iter().chain(runs.into_iter().flatten().map(|nth| {
                let mut hashes = vec![[0; HASH_BYTES]; HASHES_AT_ONCE];
                region.hashes.read_at(nth * HASH_BYTES as u64, hashes.as_flattened_mut())?;
                Ok((region.first.0 + nth..).map(PageIndex).zip(hashes.into_iter().map(Hash)))
            }))
        };
        let runs = self
            .regions
            .iter()
            .flat_map(read)
            .map_while(|run| run.map_err(|error| *failure = Err(error.into())).ok());
        runs.flatten().filter(|(_, hash)| *hash != Hash::ZERO)
    }

    /// For each region, the pages up to the last that may hold anything.
    pub fn extents(&self) -> Result<Vec<Range<PageIndex>>> {
        let extent = |(region, limit): (&Region, PageIndex)| {
            let filed = region.first.0 + region.pages.size()?.div_ceil(PAGE_BYTES as u64);
            let dirty = self.dirty.last_page(region.first..limit);
            Ok(region.first..PageIndex(dirty.map_or(filed, |last| filed.max(last.0 + 1))))
        };
        self.regions.iter().zip([PageIndex::FIRST_ACCOUNT, PageIndex::END]).map(extent).collect()
    }

    /// Reads and hashes every page, a run at a time.
    pub fn scan(&self, mut visit: impl FnMut(PageIndex, &[Page], &[Hash]) -> Result<()>) -> Result<()> {
        let mut buffer = vec![[0; PAGE_BYTES]; PAGES_AT_ONCE];
        for Range { start, end } in self.extents()? {
            for first in (start.0..end.0).step_by(PAGES_AT_ONCE) {
                let pages = &mut buffer[..(end.0 - first).min(PAGES_AT_ONCE as u64) as usize];
                self.read_run(PageIndex(first), pages)?;
                visit(PageIndex(first), pages, &page_hashes(&*pages))?;
            }
        }
        Ok(())
    }

    /// The tree of the pages as they are. It trusts no saved hash.
    pub fn tree(&self) -> Result<RootBuilder> {
        let mut tree = RootBuilder::default();
        self.scan(|first, _, hashes| {
            tree.set((first.0..).map(PageIndex).zip(hashes.iter().copied()));
            Ok(())
        })?;
        Ok(tree)
    }

    /// The file's version of a page, without its dirty words.
    pub fn filed(&self, page: PageIndex) -> Result<Page> {
        let ((region, nth), mut filed) = (self.locate(page), [0; PAGE_BYTES]);
        region.pages.read_at(nth * PAGE_BYTES as u64, &mut filed)?;
        Ok(filed)
    }

    /// Whether that version has the saved hash.
    pub fn is_filed_as_saved(&self, page: PageIndex) -> Result<bool> {
        Ok(self.saved_hashes(page..PageIndex(page.0 + 1))? == [page_hash(&self.filed(page)?)])
    }

    /// Replaces the saved hashes with those of the pages as they are.
    pub fn rehash(&self) -> Result<()> {
        self.forget_hashes()?;
        self.scan(|first, _, hashes| self.save_hashes(first, hashes))
    }

    /// Empties the files of hashes.
    pub fn forget_hashes(&self) -> Result<()> {
        Ok(self.regions.iter().try_for_each(|region| region.hashes.set_size(0))?)
    }

    /// Saves the hashes of consecutive pages of one region.
    pub fn save_hashes(&self, first: PageIndex, hashes: &[Hash]) -> Result<()> {
        let ((region, nth), zero) = (self.locate(first), zero_page_hash());
        let hashes: Vec<_> =
            hashes.iter().map(|&hash| if hash == zero { Hash::ZERO.0 } else { hash.0 }).collect();
        Ok(region.hashes.write_at(nth * HASH_BYTES as u64, hashes.as_flattened())?)
    }

    /// Turns off the operating system's read-ahead for the pages.
    pub fn expect_scattered_reads(&self) {
        self.regions.iter().for_each(|region| region.pages.advise(Advice::Scattered));
    }

    /// Syncs the pages but not the hashes, whose blocks are likely to change again before they are needed.
    pub fn sync_contents(&self) -> Result<()> {
        Ok(self.regions.iter().try_for_each(|region| region.pages.sync())?)
    }

    /// Has the next reads of the pages and the hashes show what the disk holds.
    pub fn sync_and_evict(&self) -> Result<()> {
        let mut files = self.regions.iter().flat_map(|region| [&region.pages, &region.hashes]);
        files.try_for_each(|file| disk::sync_and_evict(&**file))
    }

    /// Syncs the pages and the hashes.
    pub fn sync(&self) -> Result<()> {
        Ok(self
            .regions
            .iter()
            .try_for_each(|region| region.pages.sync().and_then(|()| region.hashes.sync()))?)
    }
}

/// Changes a word of a page, unless the page could not be read, which must stay plain to see.
fn set_word(page: &mut Page, offset: usize, value: [u8; 8]) {
    if !is_unread(page) {
        page[offset..][..value.len()].copy_from_slice(&value);
    }
}

/// The pages of ascending words, each once.
fn pages_of(words: &[Word]) -> impl Iterator<Item = PageIndex> {
    words.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0)
}

/// Divides ascending words into stretches of nearby pages, each of which is worth one write.
fn stretches(words: &[Word]) -> impl Iterator<Item = &[Word]> {
    words.chunk_by(|a, b| b.0.0 - a.0.0 <= MAX_GAP + 1)
}

/// How many pages a stretch spans.
fn length(stretch: &[Word]) -> usize {
    (stretch[stretch.len() - 1].0.0 + 1 - stretch[0].0.0) as usize
}

fn are_neighbours(a: PageIndex, b: PageIndex) -> bool {
    a.0 + 1 == b.0 && b != PageIndex::FIRST_ACCOUNT
}

impl PageSource for Pages {
    fn read(&self, page: PageIndex, into: &mut Page) -> Result<(), Damage> {
        self.read_many(&[page], std::slice::from_mut(into))
    }

    fn read_many(&self, pages: &[PageIndex], into: &mut [Page]) -> Result<(), Damage> {
        self.announce(pages);
        self.read_each(pages, into).map_err(|error| Damage::new(error.to_string()))
    }

    fn follows_effects(&self) -> bool {
        self.is_deferred.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use parking_lot::Mutex;

    use super::*;

    /// Notes what is announced and what is read, and refuses an announcement after a read.
    #[derive(Default)]
    struct Forewarned {
        announced: Mutex<Vec<Range<u64>>>,
        read: Mutex<Vec<Range<u64>>>,
    }

    impl DiskFile for Forewarned {
        fn advise(&self, advice: Advice) {
            assert!(self.read.lock().is_empty(), "a read was waited for before the last had begun");
            if let Advice::Soon(bytes) = advice {
                self.announced.lock().push(bytes);
            }
        }
        fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
            self.read.lock().push(offset..offset + into.len() as u64);
            Ok(())
        }
        fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
            Ok(())
        }
        fn size(&self) -> io::Result<u64> {
            Ok(0)
        }
        fn set_size(&self, _: u64) -> io::Result<()> {
            Ok(())
        }
        fn sync(&self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_page_that_cannot_be_read_for_a_while_is_not_overwritten() {
        let faulty = crate::FaultyDisk::new(0);
        let disk = disk::bad_sectors::BadSectors::around(Arc::new(faulty.clone()));
        let (pages, all) = (Pages::open(|name| Ok(disk.create(name)?)).unwrap(), [0, 1, 2].map(PageIndex));
        pages.write(all.map(|index| (index, &[1; PAGE_BYTES], Hash::ZERO))).unwrap();
        faulty.fail_reads_of(|_| true);
        pages.write_dirty(&[(all[0], 0, [2; 8]), (all[2], 0, [2; 8])], &mut ChunkBuffer::default()).unwrap();
        faulty.fail_reads_of(|_| false);
        assert!(pages.contents(&all).unwrap() == [[1; PAGE_BYTES]; 3]);
    }

    #[test]
    fn every_read_of_a_batch_begins_before_any_is_waited_for() {
        let file = Arc::new(Forewarned::default());
        let pages = Pages::open(|_| Ok(file.clone())).unwrap();
        let wanted = [3, 4, 9, 1 << 30].map(|nth| PageIndex(PageIndex::FIRST_ACCOUNT.0 + nth));
        pages.read_many(&wanted, &mut [[0; PAGE_BYTES]; 4]).unwrap();

        let runs = [3..5, 9..10, 1 << 30..(1 << 30) + 1].map(|run| run.start * 4096..run.end * 4096);
        assert_eq!(*file.announced.lock(), runs);
        assert_eq!(*file.read.lock(), runs);
    }
}
