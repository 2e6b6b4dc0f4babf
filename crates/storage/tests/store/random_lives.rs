//! Everything that touches the state file, in a random order, with other settings at each start.
//!
//! A start trusts the saved hashes, so it would not notice pages that are wrong. Each life therefore reads every page.

use std::sync::Arc;

use epochal_ledger::{ChunkIndex, Effects, Ledger, PAGES_PER_CHUNK, PageIndex, RECORDS_PER_PAGE};
use epochal_protocol::*;
use epochal_storage::{
    Committed, EffectsMark, FaultyDisk, Lane, Options, StateSyncResult, StateSyncTask, Store, StoreError,
    SyncProgress, SyncStart, Task, TaskResult, copy_data, verify_data,
};
use rand::{RngExt, SeedableRng};

use crate::chain::genesis;
use crate::write_back::{founded_with, request};

/// The accounts fill so many chunks, and those that are opened later begin another.
const CHUNKS: u64 = 3;
const ACCOUNTS: u64 = CHUNKS * PAGES_PER_CHUNK as u64 * RECORDS_PER_PAGE;
const PER_BLOCK: u64 = 20;

type Result<T = ()> = std::result::Result<T, StoreError>;

/// Executes the next block, which depends on the position alone.
fn execute(ledger: &mut Ledger, position: u64) -> epochal_ledger::Execution {
    let requests = Vec::from_iter((position..position + PER_BLOCK).map(|n| request(n, ACCOUNTS)));
    ledger.execute(Epoch(1), Time(2 + position), &requests).unwrap()
}

fn position(ledger: &Ledger) -> u64 {
    ledger.tip().ledger_head.position.0
}

fn assert_whole(ledger: &mut Ledger) {
    for account in (0..ledger.accounts()).step_by(RECORDS_PER_PAGE as usize) {
        ledger.account(AccountId(account)).unwrap();
    }
}

/// A ledger in memory that is never behind the node, and serves its state syncs.
struct Peer {
    ledger: Ledger,
    effects: Vec<Effects>,
}

impl Peer {
    fn commit(&mut self) {
        let at = position(&self.ledger);
        self.effects.push(execute(&mut self.ledger, at).effects);
        self.ledger.commit().unwrap();
    }

    fn mark(&self) -> EffectsMark {
        let head = self.ledger.tip().ledger_head;
        EffectsMark { position: head.position, hash: head.effects_hash }
    }
}

/// What outlives the node's process.
struct World {
    rng: SeededRng,
    disk: FaultyDisk,
    archive: FaultyDisk,
    checkpoint: Checkpoint,
    peer: Peer,
    now: Time,
    /// A start must find at least this position, unless a state sync has begun and not ended.
    synced: u64,
    is_syncing: bool,
}

impl World {
    fn new(seed: u64) -> Self {
        let ((disk, checkpoint), mut genesis) = (founded_with(ACCOUNTS), genesis());
        genesis.accounts[0].count = ACCOUNTS;
        Self {
            rng: SeededRng::seed_from_u64(seed),
            disk: disk.copy(seed),
            archive: FaultyDisk::new(0),
            checkpoint,
            peer: Peer { ledger: genesis.in_memory().unwrap().1, effects: Vec::new() },
            now: Time(0),
            synced: 0,
            is_syncing: false,
        }
    }

    fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.rng.random_range(0..N)]
    }

    /// The caches defer writes, shed pages, and hold the whole state.
    fn options(&mut self) -> Options {
        Options {
            cache_bytes: self.one_of([256 << 10, 256 << 10, 1700 << 10, 16 << 20]),
            rewritten_pages: self.one_of([0, 0, 0, usize::MAX]),
            unjournaled_hashes: self.one_of([0, 90, 8192]),
            words_per_page: self.one_of([1, 12]),
            segment_bytes: 20 << 10,
            archive: Some(Arc::new(self.archive.clone())),
            keep_segments: Some(1),
            ..Options::default()
        }
    }

    /// Runs until the disk fails, or for a bounded number of steps.
    fn live(&mut self) -> Result {
        let (disk, keys) = (Arc::new(self.disk.clone()), Arc::new(FaultyDisk::new(0)));
        let (store, recovered) = Store::open(disk, keys, self.options())?;
        let mut ledger = match recovered.state {
            Some(state) => state.ledger,
            None if self.is_syncing => self.sync(&store, SyncStart::Resume)?,
            None => panic!("the state was taken for damaged"),
        };
        assert!(position(&ledger) >= self.synced);
        (self.synced, self.is_syncing) = (position(&ledger), false);
        assert_whole(&mut ledger);
        for _ in 0..self.one_of([3, 40, 200]) {
            match self.rng.random_range(0..200) {
                0 => ledger = self.sync(&store, SyncStart::Afresh)?,
                1..3 => {
                    let chunk = self.one_of(chunks());
                    ledger = self.sync(&store, SyncStart::Repair(chunk))?;
                }
                3 => self.back_up(&store, &mut ledger)?,
                4 => assert_eq!(verify_data(&self.disk, &self.checkpoint)?.problems, [""; 0]),
                5..8 => assert_whole(&mut ledger),
                8..20 => _ = store.archive()?,
                _ => self.step(&store, &mut ledger)?,
            }
        }
        Ok(())
    }

    /// Commits a block, flushes, or runs the background lane.
    fn step(&mut self, store: &Store, ledger: &mut Ledger) -> Result {
        let at = position(ledger);
        match self.rng.random_range(0..4) {
            0 => store.run::<u64>(Lane::Background, Vec::new(), drop),
            1 => {
                store.run::<u64>(Lane::Log, vec![Task::Sync], drop)?;
                self.synced = at;
                self.now = Time(self.now.0 + self.one_of([1, 10, 400]) * 1_000_000);
                // The flush must look through a block that is not committed.
                execute(ledger, at);
                let flush = ledger.state().flush(self.now);
                store.run::<u64>(Lane::Background, Vec::from_iter(flush.map(Task::Flush)), |result| {
                    if let TaskResult::Flushed(done) = result {
                        ledger.state().flushed(done);
                    }
                })?;
                ledger.roll_back();
                Ok(())
            }
            _ => {
                let executions = vec![(None, execute(ledger, at))];
                ledger.commit().unwrap();
                if position(&self.peer.ledger) == at {
                    self.peer.commit();
                }
                store.run::<u64>(
                    Lane::Log,
                    vec![Task::Commit(Committed { executions, commit_proof: None })],
                    drop,
                )
            }
        }
    }

    /// The node goes on between any two parts of the copy, but does not prune.
    fn back_up(&mut self, store: &Store, ledger: &mut Ledger) -> Result {
        let (disk, backup, mut went_on) = (self.disk.clone(), FaultyDisk::new(0), Ok(()));
        let copied = copy_data(&disk, Arc::new(backup.clone()), |_| {
            if went_on.is_ok() {
                went_on = self.step(store, ledger);
            }
        });
        went_on?;
        backup.lose_power();
        let (_, restored) = Store::open(Arc::new(backup), Arc::new(FaultyDisk::new(0)), Options::default())?;
        let mut restored = restored.state.expect("the backup has no state").ledger;
        assert_eq!(restored.tip().ledger_head, copied.unwrap());
        assert_whole(&mut restored);
        Ok(())
    }

    /// Fetches each chunk that is wanted at a later position than the last, and follows the effects between them.
    fn sync(&mut self, store: &Store, start: SyncStart) -> Result<Ledger> {
        let run = |task| -> Result<_> {
            let mut last = None;
            store.run::<u64>(Lane::Background, vec![Task::StateSync(task)], |result| {
                if matches!(result, TaskResult::StateSync(_) | TaskResult::StateSynced(_)) {
                    last = Some(result);
                }
            })?;
            Ok(last.unwrap())
        };
        self.is_syncing = true;
        let TaskResult::StateSync(StateSyncResult::Begun(begun)) = run(StateSyncTask::Begin(start))? else {
            panic!()
        };
        let (mut tail, mut left) = match begun.progress {
            Some(progress) => (progress.tail, progress.left),
            None => (self.peer.mark(), Vec::from(chunks().map(|chunk| (chunk, 0)))),
        };
        let budget = self.one_of([0, 2000, usize::MAX]);
        let advance = |tail: EffectsMark, left: &[_]| {
            let (settled, newest, left) = (tail.position, tail.position, left.to_vec());
            run(StateSyncTask::Advance { progress: SyncProgress { tail, settled, newest, left }, budget })
        };
        advance(tail, &left)?;
        loop {
            (0..self.rng.random_range(0..3)).for_each(|_| self.peer.commit());
            if let Some((index, _)) = left.pop() {
                let TaskResult::StateSync(StateSyncResult::Hashed(_, held)) =
                    run(StateSyncTask::Hash(index))?
                else {
                    panic!()
                };
                let (state, tip) = self.peer.ledger.state_at_tip();
                let chunk = state.draft_chunk(index, &held).finish().unwrap();
                let chunk = chunk.verify(index, &held, &tip.ledger_head.state_root).unwrap();
                run(StateSyncTask::Write(chunk, tip.ledger_head.position))?;
            }
            (0..self.rng.random_range(0..3)).for_each(|_| self.peer.commit());
            for effects in self.peer.effects[(tail.position.0 / PER_BLOCK) as usize..].rchunks(3) {
                run(StateSyncTask::KeepEffects(effects.to_vec()))?;
            }
            tail = self.peer.mark();
            advance(tail, &left)?;
            if left.is_empty() {
                break;
            }
        }
        let tip = self.peer.ledger.tip().clone();
        let commit_proof = CommitProof::Checkpoint(Arc::new(tip.ledger_head));
        let TaskResult::StateSynced(state) = run(StateSyncTask::Finish { tip, commit_proof })? else {
            panic!()
        };
        (self.synced, self.is_syncing) = (tail.position.0, false);
        Ok(state.expect("the sync ended with the wrong root").ledger)
    }
}

fn chunks() -> [ChunkIndex; CHUNKS as usize + 2] {
    std::array::from_fn(|nth| match (nth as u64).checked_sub(1) {
        Some(nth) => ChunkIndex::of(PageIndex(PageIndex::FIRST_ACCOUNT.0 + nth * PAGES_PER_CHUNK as u64)),
        None => ChunkIndex::FIRST,
    })
}

#[test]
fn no_order_of_starts_flushes_syncs_repairs_prunings_backups_and_crashes_loses_the_state() {
    for seed in 0..4 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..30 {
            let most = world.one_of([60, 600, 6000]);
            world.disk.fail_after(world.rng.random_range(0..most));
            let outcome = world.live();
            assert!(matches!(outcome, Ok(()) | Err(StoreError::Io(_))), "{outcome:?}");
            if world.rng.random_bool(0.7) { world.disk.lose_power() } else { world.disk.mend() }
        }
        assert!(world.synced > 100 * PER_BLOCK, "the run is too short to mean much");
    }
}

#[test]
fn no_failed_sync_of_the_state_or_its_journals_leaves_pages_that_only_the_cache_holds() {
    for seed in 0..4 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for life in 0..40 {
            let most = world.one_of([10, 30, 100]);
            world.disk.fail_sync_after(world.rng.random_range(0..most));
            let outcome = world.live();
            assert!(matches!(outcome, Ok(()) | Err(StoreError::Io(_))), "{outcome:?}");
            world.disk.mend();
            if life % 3 == 2 {
                world.disk.evict();
            }
        }
    }
}

#[test]
fn a_state_sync_that_goes_on_after_a_failed_sync_ends_with_a_state_that_is_on_the_disk() {
    for (syncs, seed) in (0..30).flat_map(|syncs| (0..2).map(move |seed| (syncs, seed))) {
        println!("sync {syncs}, seed {seed}");
        let mut world = World::new(seed);
        let open = |world: &mut World| {
            Store::open(Arc::new(world.disk.clone()), Arc::new(FaultyDisk::new(0)), world.options()).unwrap()
        };
        let (store, _) = open(&mut world);
        (0..20).for_each(|_| world.peer.commit());
        world.disk.fail_sync_after(syncs);
        _ = world.sync(&store, SyncStart::Afresh);
        world.disk.mend();
        let (store, _) = open(&mut world);
        world.sync(&store, SyncStart::Resume).unwrap();
        world.disk.lose_power();
        assert_whole(&mut open(&mut world).1.state.expect("the state was taken for damaged").ledger);
    }
}
