//! Chunks, the unit of state sync: runs of pages that can each be verified alone against a state root.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use epochal_protocol::state_tree::climb;
use epochal_protocol::{Hash, Invalid};

use super::hashing::{Node, empty, join_pairs};
use super::packing::{pack, unpack};
use super::page::LEVELS_IN_PAGE;
use super::{
    Changes, Damage, PAGE_BYTES, PAGE_DEPTH, Page, PageIndex, PageSource, State, page_hashes, zero_page_hash,
};

/// How many pages a chunk spans. One byte names a page within its chunk.
pub const PAGES_PER_CHUNK: usize = 1 << u8::BITS;
/// How many bytes of the state a chunk spans.
pub const CHUNK_BYTES: usize = PAGES_PER_CHUNK * PAGE_BYTES;
/// Levels from a chunk up to the root.
pub const CHUNK_DEPTH: usize = PAGE_DEPTH - LEVELS_IN_CHUNK;
const LEVELS_IN_CHUNK: usize = PAGES_PER_CHUNK.ilog2() as usize;

/// The number of a chunk. Decoding refuses a number that lies outside the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct ChunkIndex(u32);

impl ChunkIndex {
    /// The chunk at address 0.
    pub const FIRST: Self = Self(0);

    /// The chunk that holds a page of the state.
    pub fn of(page: PageIndex) -> Self {
        assert!(page < PageIndex::END);
        Self((page.0 >> LEVELS_IN_CHUNK) as u32)
    }

    /// The chunk's first page.
    pub fn first_page(self) -> PageIndex {
        PageIndex(u64::from(self.0) << LEVELS_IN_CHUNK)
    }

    /// The first chunk of the sibling of the subtree that holds this chunk, `level` levels above the chunks.
    pub fn sibling(self, level: usize) -> Self {
        assert!(level < CHUNK_DEPTH);
        Self(((self.0 >> level) ^ 1) << level)
    }

    /// The pages of the subtree that begins with this chunk, `level` levels above the chunks.
    pub fn pages(self, level: usize) -> Range<PageIndex> {
        self.first_page()..PageIndex(self.first_page().0 + (1 << (LEVELS_IN_CHUNK + level)))
    }

    fn page(self, nth: u8) -> PageIndex {
        PageIndex(self.first_page().0 + u64::from(nth))
    }
}

impl BorshDeserialize for ChunkIndex {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let index = u32::deserialize_reader(reader)?;
        if index >> CHUNK_DEPTH == 0 { Ok(Self(index)) } else { Err(std::io::Error::other("no such chunk")) }
    }
}

/// The hashes of the pages that a syncing node already has in one chunk, so that the server can omit those
/// that match. Pages beyond the end of the list are all zeros.
#[derive(Clone, Debug, Default, BorshSerialize)]
pub struct Held(Vec<Hash>);

impl BorshDeserialize for Held {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let hashes = Vec::deserialize_reader(reader)?;
        if hashes.len() <= PAGES_PER_CHUNK {
            Ok(Self(hashes))
        } else {
            Err(std::io::Error::other("too many pages"))
        }
    }
}

impl Held {
    /// Takes the hashes of a chunk's pages in order, and drops the all-zero pages at the end.
    pub fn new(mut hashes: Vec<Hash>) -> Self {
        let zero = zero_page_hash();
        hashes.truncate(hashes.iter().rposition(|hash| *hash != zero).map_or(0, |last| last + 1));
        Self(hashes)
    }

    /// How many bytes of the chunk it describes, up to the last page that is not all zeros.
    pub fn bytes(&self) -> usize {
        self.0.len() * PAGE_BYTES
    }

    /// The hash of each page of the chunk, in order.
    pub fn hashes(&self) -> impl Iterator<Item = Hash> {
        self.0.iter().copied().chain(std::iter::repeat(zero_page_hash())).take(PAGES_PER_CHUNK)
    }
}

/// The pages of a chunk that differ from those [`Held`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// Which pages `bytes` holds, ascending.
    differing: Vec<u8>,
    /// They are packed if they are fewer than those pages have.
    bytes: Bytes,
    /// The sibling at each level, from the chunk upward.
    path: Vec<Hash>,
}

/// A chunk that is being served, and still lacks the pages that were not cached. It can be finished on an I/O
/// thread.
pub struct DraftChunk {
    index: ChunkIndex,
    differing: Vec<(u8, Hash)>,
    pages: Vec<Page>,
    /// The indexes in `pages` that are still to be read, each with the delta that the file may lack.
    unread: Vec<(usize, Option<Changes>)>,
    path: Vec<Hash>,
    source: Arc<dyn PageSource>,
}

/// A chunk that has been checked against a root.
pub struct ProvedChunk {
    index: ChunkIndex,
    chunk: Chunk,
    hashes: Vec<Hash>,
}

impl State {
    /// Begins a chunk under the committed root. It reads nothing from the disk, and leaves the cache as it is.
    pub fn draft_chunk(&self, index: ChunkIndex, held: &Held) -> DraftChunk {
        let tree = &self.merkle.lock().tree;
        let ours = (0..=u8::MAX).map(|nth| (nth, Hash(tree.committed(0, index.page(nth).0))));
        let differs = ours.zip(held.hashes()).filter(|((_, ours), theirs)| ours != theirs);
        let differing: Vec<_> = differs.map(|(ours, _)| ours).collect();
        let (mut pages, mut unread) = (Vec::with_capacity(differing.len()), Vec::new());
        for &(nth, _) in &differing {
            let slot = self.cache.peek(index.page(nth));
            unread.extend(slot.is_none().then(|| (pages.len(), self.committed_changes(index.page(nth)))));
            pages.push(slot.map_or([0; PAGE_BYTES], |slot| self.committed_page(index.page(nth), slot)));
        }
        let path = tree.path(LEVELS_IN_CHUNK, index.0.into()).collect();
        DraftChunk { index, differing, pages, unread, path, source: self.source.clone() }
    }

    /// The approximate size of the state in bytes, not counting all-zero regions.
    pub fn size(&self) -> u64 {
        self.size.allocated_pages * PAGE_BYTES as u64
    }
}

impl DraftChunk {
    /// How many bytes of pages the finished chunk will hold.
    pub fn bytes(&self) -> usize {
        self.pages.len() * PAGE_BYTES
    }

    /// Reads the missing pages and checks them against the tree.
    ///
    /// This must run before any flush that was issued after the draft is written. Otherwise the file could
    /// hold a newer page than the draft's root covers, which would be taken for damage.
    pub fn finish(mut self) -> Result<Chunk, Damage> {
        let indexes: Vec<_> =
            self.unread.iter().map(|&(at, _)| self.index.page(self.differing[at].0)).collect();
        let mut read = vec![[0; PAGE_BYTES]; indexes.len()];
        self.source.read_many(&indexes, &mut read)?;
        for ((_, changes), page) in self.unread.iter().zip(&mut read) {
            changes.iter().for_each(|changes| changes.apply(page));
        }
        for ((&(at, _), page), hash) in self.unread.iter().zip(&read).zip(page_hashes(&read)) {
            let (nth, expected) = self.differing[at];
            if hash != expected {
                return Err(Damage::in_page(self.index.page(nth)));
            }
            self.pages[at] = *page;
        }
        let differing = self.differing.iter().map(|&(nth, _)| nth).collect();
        let bytes = pack(&self.pages).unwrap_or_else(|| self.pages.into_flattened());
        Ok(Chunk { differing, bytes: bytes.into(), path: self.path })
    }
}

impl Chunk {
    /// How many bytes its packing has saved, if it is sound.
    pub fn saved_bytes(&self) -> usize {
        (self.differing.len().min(PAGES_PER_CHUNK) * PAGE_BYTES).saturating_sub(self.bytes.len())
    }

    /// The same chunk with its pages as they are. One that cannot be unpacked stays as it is, and fails its check.
    pub fn unpacked(self) -> Self {
        if self.saved_bytes() > 0
            && let Some(pages) = unpack(&self.bytes, self.differing.len().min(PAGES_PER_CHUNK))
        {
            return Self { bytes: pages.into_flattened().into(), ..self };
        }
        self
    }

    /// Checks that these pages, with the others that are held, are that chunk of the state with this root.
    pub fn verify(mut self, index: ChunkIndex, held: &Held, root: &Hash) -> Result<ProvedChunk, Invalid> {
        self = self.unpacked();
        if self.bytes.len() != self.differing.len() * PAGE_BYTES
            || !self.differing.is_sorted_by(|a, b| a < b)
            || self.path.len() != CHUNK_DEPTH
        {
            return Err(Invalid::Shape("the parts of the chunk do not fit together"));
        }
        let hashes = page_hashes(self.bytes.as_chunks().0);
        let mut nodes: Vec<Node> = held.hashes().map(|hash| hash.0).collect();
        for (&nth, hash) in self.differing.iter().zip(&hashes) {
            nodes[usize::from(nth)] = hash.0;
        }
        let top = (0..LEVELS_IN_CHUNK).fold(nodes, |nodes, _| join_pairs(&nodes))[0];
        if climb(Hash(top), index.0.into(), &self.path) != *root {
            return Err(Invalid::Proof);
        }
        Ok(ProvedChunk { index, chunk: self, hashes })
    }
}

impl ProvedChunk {
    /// Which chunk it is.
    pub fn index(&self) -> ChunkIndex {
        self.index
    }

    /// The pages that must be written, ascending.
    pub fn pages(&self) -> impl Iterator<Item = (PageIndex, &Page, Hash)> {
        let pages = self.chunk.differing.iter().zip(self.chunk.bytes.as_chunks().0).zip(&self.hashes);
        pages.map(|((&nth, page), &hash)| (self.index.page(nth), page, hash))
    }

    /// Whether the proof shows that [`ChunkIndex::sibling`] holds nothing but zeros.
    pub fn sibling_is_empty(&self, level: usize) -> bool {
        self.chunk.path[level].0 == empty(LEVELS_IN_PAGE + LEVELS_IN_CHUNK + level)
    }
}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Chunk({} pages)", self.differing.len())
    }
}

impl std::fmt::Debug for DraftChunk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "DraftChunk({:?})", self.index)
    }
}

impl std::fmt::Debug for ProvedChunk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "ProvedChunk({:?})", self.index)
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::Position;

    use super::super::{MemoryPages, RECORDS_PER_PAGE, page_hash};
    use super::*;

    /// Pages 1 and 2 are on file. Page 2 has a committed change in the cache, and a speculative one.
    fn served() -> (State, Arc<MemoryPages>) {
        let file = Arc::new(MemoryPages::new());
        (1..3).for_each(|page| file.insert(PageIndex(page), &[1; PAGE_BYTES]));
        let mut state = State::open(file.clone(), file.hashes(), 1 << 20, Position(0));
        for value in [2, 3] {
            state.put(2 * RECORDS_PER_PAGE, [value; 32]).unwrap();
            state.end_block();
        }
        state.commit(Position(1));
        (state, file)
    }

    #[test]
    fn only_pages_that_differ_are_sent_and_they_are_as_committed() {
        let (state, _) = served();
        let held = Held::new(vec![page_hash(&[1; PAGE_BYTES]); 3]);
        let chunk = state.draft_chunk(ChunkIndex::FIRST, &held).finish().unwrap();
        let proved = chunk.verify(ChunkIndex::FIRST, &held, &state.committed_root()).unwrap();
        let pages: Vec<_> = proved.pages().map(|(index, page, _)| (index.0, page[0])).collect();
        assert_eq!(pages, [(0, 0), (2, 2)]);
        assert!((0..CHUNK_DEPTH).all(|level| proved.sibling_is_empty(level)));
    }

    #[test]
    fn a_chunk_that_is_altered_short_or_misplaced_is_refused() {
        let (state, _) = served();
        let (held, root) = (Held::default(), state.committed_root());
        let packed = state.draft_chunk(ChunkIndex::FIRST, &held).finish().unwrap();
        let good = packed.clone().unpacked();
        assert!(packed.saved_bytes() > 0 && good.saved_bytes() == 0);
        for bad in [
            Chunk { bytes: pack(&[[1; PAGE_BYTES]; 2]).unwrap().into(), ..good.clone() },
            Chunk { bytes: packed.bytes.slice(1..), ..good.clone() },
            Chunk { differing: vec![1], ..packed.clone() },
            Chunk { differing: vec![1; 1 << 20], ..packed.clone() },
            Chunk { bytes: vec![1; 2 * PAGE_BYTES].into(), ..good.clone() },
            Chunk { differing: vec![1], bytes: good.bytes.slice(..PAGE_BYTES), ..good.clone() },
            Chunk { differing: vec![1, 2, 3], ..good.clone() },
            Chunk { path: Vec::new(), ..good.clone() },
        ] {
            assert!(bad.verify(ChunkIndex::FIRST, &held, &root).is_err());
        }
        assert!(good.clone().verify(ChunkIndex(1), &held, &root).is_err());
        assert!(
            [good, packed].into_iter().all(|chunk| chunk.verify(ChunkIndex::FIRST, &held, &root).is_ok())
        );
    }

    #[test]
    fn a_page_that_was_shed_is_sent_as_committed() {
        let mut state = State::open(Arc::new(MemoryPages::new()), [], 0, Position(0));
        for value in [2, 3] {
            state.put(0, [value; 32]).unwrap();
            state.end_block();
        }
        state.commit(Position(1));
        assert_eq!(state.cached_and_dirty_pages(), (0, 1));
        let chunk = state.draft_chunk(ChunkIndex::FIRST, &Held::default()).finish().unwrap();
        assert_eq!(chunk.unpacked().bytes[0], 2);
    }

    #[test]
    fn a_damaged_page_is_never_served() {
        let (state, file) = served();
        file.insert(PageIndex(1), &[9; PAGE_BYTES]);
        assert!(state.draft_chunk(ChunkIndex::FIRST, &Held::default()).finish().is_err());
    }
}
