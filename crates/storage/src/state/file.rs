//! The state's pages, and the watermarks that say how much of the log they reflect.
//!
//! Pages are written in place, so after a crash they are of mixed ages. Redoing the log's effects from the oldest
//! watermark makes them consistent.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::BorshDeserialize;
use epochal_ledger::{Flush, PAGE_BYTES, Page, PageIndex, Update};
use epochal_protocol::{Hash, Position, codec};

use crate::Disk;
use crate::data_dir::DataDir;
use crate::disk::bad_sectors::is_unread;
use crate::disk::double_slot::DoubleSlot;
use crate::error::Result;
use crate::state::dirty_words::Word;
use crate::state::hash_journal::{self, HashJournal};
use crate::state::pages::{self, ChunkBuffer, Pages};
use crate::state::sync_effects;
use crate::state::watermarks::{Watermarks, band_of};
use crate::state::write_back::{ChangeQueue, WriteBack, Writes};

const REDO_FILE: &str = "state.redo";
/// The name of the journal of a state sync.
pub const JOURNAL_FILE: &str = "state.sync";
/// One large sync would hold up the log's, which shares the disk.
const MAX_UNSYNCED_PAGES: usize = 2048;
/// Write-back of single words is used for a state that is more than this many times the size of its cache.
const DEFERRED_FROM: u64 = 2;
/// Hashes are journaled in a state that has more than this many times the pages of one batch of them. A smaller one is
/// read quickly enough.
const JOURNALED_FROM: u64 = 8;

/// Whether a file of the data folder belongs to the state, and not to the history.
pub fn is_state_file(name: &str) -> bool {
    [REDO_FILE, sync_effects::FILE, JOURNAL_FILE].contains(&name)
        || pages::file_names().any(|own| own == name)
        || hash_journal::parse(name).is_some()
}

/// Reads [`StateFile::redo_from`] without writing to the disk.
pub fn read_redo_from(disk: &dyn Disk) -> Result<Option<Position>> {
    let newest = disk.open(REDO_FILE)?.map(|file| DoubleSlot::newest(&*file)).transpose()?.flatten();
    Ok(newest.and_then(|(_, bytes)| decode(&bytes)).map(|marks| marks.oldest()))
}

/// Encodes the oldest watermark, followed by all of them if they differ.
fn encode(marks: Option<Watermarks>) -> Vec<u8> {
    let detail = marks.filter(|marks| *marks != Watermarks::all_at(marks.hashes));
    let mut bytes = codec::encode(&marks.map(|marks| marks.oldest()));
    bytes.extend(detail.iter().flat_map(codec::encode));
    bytes
}

fn decode(mut bytes: &[u8]) -> Option<Watermarks> {
    let oldest = Option::<Position>::deserialize(&mut bytes).ok()??;
    if bytes.is_empty() { Some(Watermarks::all_at(oldest)) } else { codec::decode(bytes).ok() }
}

/// The writer of the state's files. It belongs to the background lane.
pub struct StateFile {
    /// The pages, which the ledger reads directly.
    pub pages: Arc<Pages>,
    /// The queue on which the log lane passes on what has committed.
    pub changes: ChangeQueue,
    /// The hashes of the pages that have changed since their hashes were saved.
    pub hash_journal: HashJournal,
    redo: DoubleSlot,
    /// As last saved, or `None` if the pages are not a valid state.
    marks: Option<Watermarks>,
    /// See [`Self::spent`].
    spent: Position,
    /// There is one for as long as a ledger is open on the file.
    write_back: Option<WriteBack>,
    unsynced_pages: usize,
}

impl StateFile {
    /// Opens the files, creating any that are missing. It redoes nothing. `names` lists the folder.
    pub fn open(disk: &dyn Disk, names: &[String]) -> Result<Self> {
        let pages = Pages::open(|name| Ok(disk.open(name)?.map_or_else(|| disk.create(name), Ok)?))?;
        pages.expect_scattered_reads();
        let (redo, marks) = DoubleSlot::open(disk, REDO_FILE)?;
        Ok(Self {
            pages: Arc::new(pages),
            changes: ChangeQueue::default(),
            hash_journal: HashJournal::find(names),
            redo,
            marks: marks.and_then(|bytes| decode(&bytes)),
            spent: Position(0),
            write_back: None,
            unsynced_pages: 0,
        })
    }

    /// The saved watermarks, or `None` if the pages are not a valid state.
    pub fn marks(&self) -> Option<Watermarks> {
        self.marks
    }

    /// The position up to which the files hold every effect, or `None` if they are not a valid state.
    pub fn redo_from(&self) -> Option<Position> {
        self.marks.map(|marks| marks.oldest())
    }

    /// The position up to which a damaged segment's effects may be deleted. A salvage needs them, here or at a peer, so it follows
    /// [`Self::redo_from`] only once the pages have given a state, and a [hurry](Self::hurry_through) does not move it.
    pub fn spent(&self) -> Position {
        self.spent
    }

    /// Ends any write-back, syncs the files, and then sets every watermark to `position`. No word may be dirty.
    pub fn set_redo_from(&mut self, position: Option<Position>) -> Result<()> {
        self.end_write_back();
        self.save(position.map(Watermarks::all_at))
    }

    /// Whether a ledger is open on the file.
    pub fn is_in_use(&self) -> bool {
        self.write_back.is_some()
    }

    /// Takes the file from its ledger. The watermarks stay as they are, and stay true.
    pub fn end_write_back(&mut self) {
        self.write_back = None;
        self.changes.reset(false);
        self.hash_journal.stop();
    }

    /// Syncs the pages and their hashes.
    pub fn sync(&mut self) -> Result<()> {
        self.unsynced_pages = 0;
        self.pages.sync()
    }

    fn save(&mut self, marks: Option<Watermarks>) -> Result<()> {
        self.sync()?;
        self.redo.save(&encode(marks))?;
        let before = std::mem::replace(&mut self.marks, marks).map(|marks| marks.oldest());
        if self.write_back.as_ref().zip(before).is_none_or(|(it, before)| before >= it.unlogged) {
            self.spent = self.redo_from().unwrap_or_default();
        }
        Ok(())
    }

    fn count_pages(&self) -> Result<u64> {
        Ok(self.pages.extents()?.iter().map(|extent| extent.end.0 - extent.start.0).sum())
    }

    /// Whether the state is so much larger than its cache that its writes are deferred.
    pub fn outgrows(&self, cache_bytes: usize) -> Result<bool> {
        Ok(self.count_pages()? > DEFERRED_FROM * (cache_bytes / PAGE_BYTES) as u64)
    }

    /// Syncs the files, and then saves the watermarks that recovery found. The saved hashes, and the pages with their
    /// dirty words, must be the state at the watermark for the hashes. The log must hold all later effects.
    pub fn resume(&mut self, dir: &DataDir, marks: Watermarks) -> Result<()> {
        assert!(self.write_back.is_none(), "a ledger is already open");
        let (options, pages) = (dir.options(), self.count_pages()?);
        let writes = if self.outgrows(options.cache_bytes)? {
            Writes::Deferred { words_per_page: options.words_per_page }
        } else {
            Writes::Direct { pages }
        };
        self.pages.is_deferred.store(matches!(writes, Writes::Deferred { .. }), Ordering::Relaxed);
        self.write_back = Some(WriteBack::new(marks, writes));
        self.changes.reset(true);
        self.save(Some(marks))?;
        self.hash_journal.clear(dir.disk())?;
        if pages / JOURNALED_FROM >= options.unjournaled_hashes as u64 {
            self.hash_journal.begin(marks.hashes, options.unjournaled_hashes);
        }
        Ok(())
    }

    /// Takes what the log lane has committed since the last call.
    pub fn follow_log(&mut self, disk: &dyn Disk) -> Result<()> {
        let (Some(write_back), changes) = (&mut self.write_back, self.changes.take()) else { return Ok(()) };
        for (until, _, hashes) in &changes.blocks {
            self.hash_journal.note(disk, *until, hashes)?;
        }
        write_back.note(changes);
        self.marks.map_or(Ok(()), |marks| self.hash_journal.sweep(disk, marks.hashes))
    }

    /// Writes a flush's pages, or only their hashes where writes are deferred. Once this returns, they can be read back.
    /// The log must have been [followed](Self::follow_log) as far as the flush.
    pub fn flush(&mut self, flush: &Flush) -> Result<()> {
        debug_assert!(self.marks.is_some(), "no flush lands on the pages of a state sync");
        if let Some(write_back) = &mut self.write_back
            && let Writes::Deferred { words_per_page } = write_back.writes
        {
            write_back.defer(&self.pages, flush.as_of, words_per_page);
            let hashes = flush.pages.iter().map(|(index, _, hash)| (*index, *hash));
            return self.pages.write_hashes(&Vec::from_iter(hashes));
        }
        let mut unread = Vec::new();
        let mut pages = flush.whole_pages(|shed| {
            self.pages.scattered(shed).inspect(|filed| {
                unread.extend(
                    shed.iter().zip(filed).filter(|(_, page)| is_unread(*page)).map(|(&index, _)| index),
                );
            })
        })?;
        // Such a page may be sound, and must not be overwritten. Its changes wait as dirty words.
        for (index, update, _) in flush.pages.iter().filter(|(index, ..)| unread.contains(index)) {
            if let (Update::Changes(changes), Some(write_back)) = (update, &mut self.write_back) {
                self.pages.dirty.keep(changes.words().map(|(offset, value)| (*index, offset, value)));
                write_back.hold(band_of(*index));
            }
        }
        let unread = pages.extract_if(.., |(index, ..)| unread.contains(index));
        self.pages.write_hashes(&Vec::from_iter(unread.map(|(index, _, hash)| (index, hash))))?;
        self.write(pages.iter().map(|(index, page, hash)| (*index, &**page, *hash)))?;
        // The words that a start left dirty are older than these pages.
        pages.iter().for_each(|(index, ..)| self.pages.dirty.forget_page(*index));
        Ok(())
    }

    /// Advances the watermarks after a flush, and syncs if that is due. Call it once the ledger has been told of
    /// the flush.
    pub fn flushed(&mut self, redo_from: Option<Position>) -> Result<()> {
        if let (Some(write_back), Some(position)) = (&mut self.write_back, redo_from) {
            write_back.flushed(position);
        }
        self.settle()
    }

    /// Hastens the write-back if a start would still need effects up to a position, and says whether it did.
    pub fn hurry_through(&mut self, position: Position) -> bool {
        let lagging = self.write_back.as_mut().filter(|write_back| write_back.marks.oldest() < position);
        lagging.map(|write_back| write_back.hurry_through(position)).is_some()
    }

    /// Writes as many of the dirty words as are due, and saves the watermarks if they have moved.
    pub fn write_deferred(&mut self) -> Result<()> {
        while let Some(write_back) = &mut self.write_back {
            let (written, marks) = (write_back.write_next(&self.pages)?, Some(write_back.marks));
            let Some(written) = written else {
                debug_assert!(marks.map(|marks| marks.oldest()) >= self.redo_from(), "watermarks only rise");
                return if marks == self.marks { Ok(()) } else { self.save(marks) };
            };
            self.unsynced_pages += written;
            self.settle()?;
        }
        Ok(())
    }

    /// Writes ascending pages with their hashes, without syncing.
    pub fn write<'a>(&mut self, pages: impl Iterator<Item = (PageIndex, &'a Page, Hash)>) -> Result<()> {
        self.pages.write(pages.inspect(|_| self.unsynced_pages += 1))
    }

    /// Puts the ascending words of one chunk into the file, with the hashes of their pages.
    pub fn rewrite(&mut self, words: &[Word], buffer: &mut ChunkBuffer) -> Result<()> {
        debug_assert!(self.marks.is_none(), "a file that state sync writes has no watermarks");
        self.unsynced_pages += self.pages.write_and_hash(words, buffer)?;
        self.settle()
    }

    /// Syncs the pages if many are unsynced. Call it after each write.
    pub fn settle(&mut self) -> Result<()> {
        if self.unsynced_pages >= MAX_UNSYNCED_PAGES {
            self.unsynced_pages = 0;
            self.pages.sync_contents()?;
        }
        Ok(())
    }
}
