//! A state far larger than its cache, whose changed words wait in memory for a round of the file.

use std::sync::Arc;

use epochal_ledger::{
    CHUNK_DEPTH, ChunkIndex, Held, Ledger, PAGES_PER_CHUNK, RECORDS_PER_PAGE, zero_page_hash,
};
use epochal_protocol::*;
use epochal_storage::{
    Committed, Disk, FaultyDisk, Lane, Options, StateSyncResult, StateSyncTask, Store, StoreError, SyncStart,
    Task, TaskResult, copy_data, verify_data,
};

use crate::chain::{CLIENTS, genesis, key};

/// More chunks than there are bands.
pub const ACCOUNTS: u64 = 35 << 15;
pub const SMALL_CACHE: usize = 512 << 10;
const PER_BLOCK: u64 = 60;

pub struct Busy {
    pub store: Store,
    pub ledger: Ledger,
    /// Transfers are among this many accounts.
    among: u64,
}

pub fn founded() -> (FaultyDisk, Checkpoint) {
    founded_with(ACCOUNTS)
}

pub fn founded_with(accounts: u64) -> (FaultyDisk, Checkpoint) {
    let (disk, mut genesis) = (FaultyDisk::new(1), genesis());
    genesis.accounts[0].count = accounts;
    let checkpoint = Store::init(Arc::new(disk.clone()), &genesis, std::iter::empty()).unwrap();
    (disk, checkpoint)
}

/// Most are transfers between far-flung accounts. The rest open accounts, beyond the end of the file.
pub fn request(n: u64, among: u64) -> Request {
    let (client, scatter) = (n % u64::from(CLIENTS), |n: u64| n * 2_654_435_761 % among);
    let from = AccountId(scatter(2 * n) / u64::from(CLIENTS + 1) * u64::from(CLIENTS) + client);
    let transfer =
        Transfer { from, to: AccountId(scatter(2 * n + 1)), amount: 1, reference: Reference::ZERO };
    let operation = match n % 20 {
        0 => Operation::OpenAccount { currency: "EUR".parse().unwrap() },
        _ => Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] },
    };
    let sender = Sender::Client(ClientId(client as u32));
    let id = RequestId { sender, sequence: Sequence(n / u64::from(CLIENTS)) };
    Request::sign(NetworkId::ZERO, &key(client as u32), id, &operation).unwrap()
}

pub fn account_pages(disk: &FaultyDisk) -> Vec<u8> {
    let file = disk.open("accounts.pages").unwrap().unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

impl Busy {
    fn open(disk: &FaultyDisk, cache_bytes: usize) -> Result<Self, StoreError> {
        // The tests count rounds by one word for each page.
        Self::open_with(disk, Options { cache_bytes, words_per_page: 1, ..Options::default() })
    }

    pub fn open_with(disk: &FaultyDisk, options: Options) -> Result<Self, StoreError> {
        let options = Options { segment_bytes: 100 << 10, ..options };
        let (store, recovered) = Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options)?;
        let ledger = recovered.state.expect("the state was taken for damaged").ledger;
        Ok(Self { store, ledger, among: ACCOUNTS })
    }

    pub fn position(&self) -> u64 {
        self.ledger.tip().ledger_head.position.0
    }

    pub fn commit(&mut self) -> Result<(), StoreError> {
        let requests: Vec<_> =
            (self.position()..).take(PER_BLOCK as usize).map(|n| request(n, self.among)).collect();
        let execution = self.ledger.execute(Epoch(1), Time(2 + self.position()), &requests).unwrap();
        assert_eq!(execution.entries.len(), requests.len());
        self.ledger.commit().unwrap();
        let committed = Committed { executions: vec![(None, execution)], commit_proof: None };
        self.store.run::<u64>(Lane::Log, vec![Task::Commit(committed), Task::Sync], drop)
    }

    /// A block takes a second.
    pub fn run(&mut self, blocks: usize) -> Result<(), StoreError> {
        (0..blocks).try_for_each(|_| self.commit().and_then(|()| self.flush()))
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        let (now, state) = (Time(self.position() / PER_BLOCK * 1_000_000), self.ledger.state());
        while let Some(flush) = state.flush(now) {
            self.store.run::<u64>(Lane::Background, vec![Task::Flush(flush)], |task_result| {
                if let TaskResult::Flushed(done) = task_result {
                    state.flushed(done);
                }
            })?;
        }
        Ok(())
    }

    /// The ledger holds each page against its tree, whose root the start held against the log.
    pub fn assert_whole(&mut self) {
        for account in (0..self.ledger.accounts()).step_by(RECORDS_PER_PAGE as usize) {
            self.ledger.account(AccountId(account)).unwrap();
        }
    }
}

#[test]
fn neither_a_flush_nor_a_start_writes_the_pages_and_they_read_back_all_the_same() {
    let (disk, _) = founded();
    let before = account_pages(&disk);
    let mut node = Busy::open(&disk, SMALL_CACHE).unwrap();
    node.run(1).unwrap();
    assert_eq!(node.ledger.state().cached_and_dirty_pages().1, 0, "nothing was flushed");
    node.assert_whole();

    disk.lose_power();
    Busy::open(&disk, SMALL_CACHE).unwrap().assert_whole();
    assert!(account_pages(&disk) == before);
}

#[test]
fn a_start_reads_only_the_pages_that_changed_lately_unless_a_saved_hash_is_wrong() {
    let (disk, _) = founded();
    Busy::open(&disk, SMALL_CACHE).unwrap().commit().unwrap();

    let bad_page = disk.copy(0);
    assert!(bad_page.corrupt("accounts.pages", 100 * 4096));
    Busy::open(&bad_page, SMALL_CACHE).unwrap();

    assert!(disk.corrupt("accounts.hashes", 100 * 32));
    Busy::open(&disk, SMALL_CACHE).unwrap().assert_whole();
}

#[test]
fn power_losses_at_any_stage_of_a_round_lose_nothing_whatever_the_next_cache() {
    lose_power_throughout_two_rounds(1, 8);
}

/// A start with a large cache ends the deferral, so such starts must be rarer here, or no round would get far.
#[test]
fn power_losses_lose_nothing_when_a_round_waits_for_the_usual_number_of_words() {
    lose_power_throughout_two_rounds(Options::default().words_per_page, 24);
}

fn lose_power_throughout_two_rounds(words_per_page: u32, lives_per_large_cache: u64) {
    let (disk, _) = founded();
    let mut reached = 0;
    for life in 0..3 * lives_per_large_cache {
        let cache_bytes = if (life + 1) % lives_per_large_cache == 0 { 64 << 20 } else { SMALL_CACHE };
        let options = Options { cache_bytes, words_per_page, ..Options::default() };
        let mut node = Busy::open_with(&disk, options).unwrap();
        assert!(node.position() >= reached);
        node.assert_whole();
        disk.fail_after(life * 7919 % 2500);
        while node.run(1).is_ok() {
            reached = node.position();
        }
        disk.lose_power();
    }
    let words_per_round = u64::from(words_per_page) * ACCOUNTS / RECORDS_PER_PAGE;
    assert!(2 * reached > 2 * words_per_round, "{reached} transfers are not two rounds");
}

#[test]
fn where_writes_are_not_deferred_shed_pages_are_completed_from_the_file_and_outlive_power_losses() {
    let (accounts, cache) = (1 << 13, 192 << 10);
    let (disk, _) = founded_with(accounts);
    for life in 1..12 {
        let mut node = Busy { among: accounts, ..Busy::open(&disk, cache).unwrap() };
        let before = account_pages(&disk);
        node.run(2).unwrap();
        assert!(account_pages(&disk) != before, "nothing was written");
        node.assert_whole();
        disk.fail_after(life * 7);
        while node.run(1).is_ok() {}
        disk.lose_power();
    }
}

/// Such a start redoes all bands from the oldest mark, in passes, so for a while it takes words back.
#[test]
fn a_start_with_a_larger_cache_may_be_cut_short_and_the_old_cache_put_back() {
    let (accounts, small, larger) = (1 << 13, 64 << 10, 192 << 10);
    let (disk, _) = founded_with(accounts);
    let mut node = Busy { among: accounts, ..Busy::open(&disk, small).unwrap() };
    for second in 0..200 {
        node.commit().unwrap();
        let state = node.ledger.state();
        while let Some(mut flush) = state.flush(Time(second * 1_000_000)) {
            // As when some page stays dirty for a whole lap.
            flush.redo_from = None;
            let flushed = |task_result| {
                if let TaskResult::Flushed(done) = task_result {
                    state.flushed(done);
                }
            };
            node.store.run::<u64>(Lane::Background, vec![Task::Flush(flush)], flushed).unwrap();
        }
    }
    for writes in 0.. {
        let disk = disk.copy(writes);
        disk.fail_after(writes);
        let was_cut_short = Busy::open(&disk, larger).is_err();
        disk.lose_power();
        Busy::open(&disk, small).unwrap().assert_whole();
        if !was_cut_short {
            break;
        }
    }
}

#[test]
fn rounds_move_on_across_restarts_so_that_a_start_needs_only_the_recent_log() {
    let (disk, _) = founded();
    let run = |lives| (0..lives).for_each(|_| Busy::open(&disk, SMALL_CACHE).unwrap().run(15).unwrap());
    run(2);
    let old = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    run(8);
    old.for_each(|name| disk.remove(&name).unwrap());
    Busy::open(&disk, SMALL_CACHE).unwrap().assert_whole();
}

#[test]
fn what_a_start_reads_does_not_grow_with_the_log() {
    let (disk, _) = founded();
    let read_by_a_start_after = |blocks| {
        Busy::open(&disk, 64 << 20).unwrap().run(blocks).unwrap();
        let writes_all = Options { rewritten_pages: usize::MAX, ..Options::default() };
        Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), writes_all).unwrap();
        let before = disk.bytes_moved();
        Busy::open(&disk, 64 << 20).unwrap();
        disk.bytes_moved() - before
    };
    let (short, long) = (read_by_a_start_after(10), read_by_a_start_after(200));
    assert!(long < short + (50 << 10), "{short} bytes, and then {long}");
    assert!(long < ACCOUNTS * 32 / 20, "it read the pages: {long} bytes");
}

#[test]
fn a_chunk_that_was_drafted_before_a_commit_is_served_as_it_was() {
    let mut node = Busy::open(&founded().0, SMALL_CACHE).unwrap();
    node.run(10).unwrap();
    node.commit().unwrap();
    let flush = node.ledger.state().flush(Time(u64::MAX / 2)).unwrap();
    let (accounts, nothing) =
        (ChunkIndex::FIRST.sibling(CHUNK_DEPTH - 1), vec![zero_page_hash(); PAGES_PER_CHUNK]);
    let draft = node.ledger.state().draft_chunk(accounts, &Held::new(nothing));
    (0..10).for_each(|_| node.commit().unwrap());
    node.store.run::<u64>(Lane::Background, vec![Task::Flush(flush)], drop).unwrap();
    draft.finish().unwrap();
}

#[test]
fn pending_words_reach_a_backup_a_verdict_and_the_file_that_a_copy_starts_from() {
    let ((disk, checkpoint), backup) = (founded(), FaultyDisk::new(0));
    let mut node = Busy::open(&disk, SMALL_CACHE).unwrap();
    node.run(30).unwrap();
    assert_eq!(verify_data(&disk, &checkpoint).unwrap().problems, [""; 0]);
    copy_data(&disk, Arc::new(backup.clone()), |_| node.run(1).unwrap()).unwrap();
    Busy::open(&backup, SMALL_CACHE).unwrap().assert_whole();

    let (mut node, complete) = (Busy::open(&disk, SMALL_CACHE).unwrap(), disk.copy(0));
    let writes_all = Options { rewritten_pages: usize::MAX, ..Options::default() };
    Store::open(Arc::new(complete.clone()), Arc::new(FaultyDisk::new(0)), writes_all).unwrap();
    let begun = |task_result| {
        assert!(matches!(
            task_result,
            TaskResult::StateSync(StateSyncResult::Begun(..)) | TaskResult::Archives(_)
        ))
    };
    node.store
        .run::<u64>(Lane::Background, vec![Task::StateSync(StateSyncTask::Begin(SyncStart::Afresh))], begun)
        .unwrap();
    assert!(account_pages(&disk) == account_pages(&complete));
    node.assert_whole();
}

#[test]
fn rounds_that_wait_for_many_words_a_page_move_a_fraction_of_the_bytes() {
    let moved_by_rounds = |words_per_page| {
        let (disk, _) = founded();
        let options = Options { cache_bytes: SMALL_CACHE, words_per_page, ..Options::default() };
        let mut node = Busy::open_with(&disk, options).unwrap();
        node.run(100).unwrap();
        let mut moved = 0;
        for _ in 0..100 {
            node.commit().unwrap();
            while let Some(flush) = node.ledger.state().flush(Time(0)) {
                let (before, state) = (disk.bytes_moved(), node.ledger.state());
                let flushed = |task_result| {
                    if let TaskResult::Flushed(done) = task_result {
                        state.flushed(done);
                    }
                };
                node.store.run::<u64>(Lane::Background, vec![Task::Flush(flush)], flushed).unwrap();
                moved += disk.bytes_moved() - before;
            }
        }
        moved
    };
    let (eager, patient) = (moved_by_rounds(1), moved_by_rounds(Options::default().words_per_page));
    assert!(3 * patient < eager, "{patient} bytes, against {eager}");
}

/// The first state's writes are deferred, and the second's shed pages are completed from the file.
#[test]
fn read_errors_that_only_write_back_meets_lose_no_word_and_hold_the_log_only_while_they_last() {
    for (accounts, cache) in [(1 << 13, 64 << 10), (1 << 13, 192 << 10)] {
        let (disk, _) = founded_with(accounts);
        let mut node = Busy { among: accounts, ..Busy::open(&disk, cache).unwrap() };
        for _ in 0..20 {
            node.commit().unwrap();
            disk.fail_reads_of(|name| name == "accounts.pages");
            node.flush().unwrap();
            disk.fail_reads_of(|_| false);
        }
        node.assert_whole();
        Busy::open(&disk.synced_copy(), cache).unwrap().assert_whole();

        let old = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
        node.run(60).unwrap();
        old.for_each(|name| disk.remove(&name).unwrap());
        Busy::open(&disk.copy(0), cache).unwrap().assert_whole();
    }
}
