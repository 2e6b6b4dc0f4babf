//! Drives a store as a replica would, and remembers what the store has promised.

use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::Ledger;
use epochal_protocol::{AccountId, CommitProof, Epoch, Position, ProvedEntries, Receipt, RequestId, Time};
use epochal_storage::{
    ArchiveReport, Committed, Disk, FaultyDisk, Lane, Options, Store, StoreError, Task, TaskResult,
};

use crate::chain::{BLOCKS, CHAIN};

/// How many blocks are appended ahead of the one that commits.
const WINDOW: usize = 2;

pub struct Node {
    pub store: Store,
    pub ledger: Option<Ledger>,
    pub gap: Option<Range<Position>>,
    pub is_readable: bool,
    pub is_done_reading: bool,
    pub committed: usize,
    pub appended: usize,
    pub checkpoints: Option<(Epoch, Epoch)>,
    /// The heights committed and appended, and the epoch kept, at the last sync that was reported.
    pub promised: (usize, usize, u64),
}

pub fn founded(seed: u64) -> FaultyDisk {
    let disk = FaultyDisk::new(seed);
    Store::init(Arc::new(disk.clone()), &CHAIN.genesis, std::iter::empty()).unwrap();
    disk
}

/// A disk that holds the whole chain.
pub fn finished() -> FaultyDisk {
    let disk = founded(0);
    Node::open(&disk).unwrap().run_to(BLOCKS).unwrap();
    disk
}

pub fn options() -> Options {
    Options { segment_bytes: 8000, cache_bytes: 1 << 20, ..Options::default() }
}

/// Leaves even a few redone words in memory, and journals every hash at once.
pub fn hasty() -> Options {
    Options { rewritten_pages: 0, unjournaled_hashes: 0, redo_threads: 2, ..options() }
}

impl Node {
    pub fn open(disk: &FaultyDisk) -> Result<Self, StoreError> {
        Self::open_with(disk, options())
    }

    pub fn open_with(disk: &FaultyDisk, options: Options) -> Result<Self, StoreError> {
        Self::open_on(Arc::new(disk.clone()), options)
    }

    pub fn open_on(disk: Arc<dyn Disk>, options: Options) -> Result<Self, StoreError> {
        let (store, recovered) = Store::open(disk, Arc::new(FaultyDisk::new(0)), options)?;
        let (mut committed, mut appended) = (0, 0);
        if let Some(state) = &recovered.state {
            if let Some(CommitProof::Commit(qc)) = &state.commit_proof {
                committed = qc.vote_data.commits.unwrap().block.height.0 as usize;
            }
            assert_eq!(state.ledger.tip().ledger_head, CHAIN.ledger_head(committed));
            assert!(state.blocks.iter().all(|block| CHAIN.blocks[committed..].contains(block)));
            let in_order = state.blocks.iter().zip(&CHAIN.blocks[committed..]).take_while(|(a, b)| a == b);
            appended = committed + in_order.count();
        }
        Ok(Self {
            store,
            ledger: recovered.state.map(|state| state.ledger),
            gap: recovered.gaps.first().cloned(),
            is_readable: false,
            is_done_reading: false,
            committed,
            appended,
            checkpoints: recovered.checkpoints.map(|(a, b)| (a.checkpoint.epoch(), b.checkpoint.epoch())),
            promised: (committed, appended, 0),
        })
    }

    pub fn run(&mut self, lane: Lane, tasks: Vec<Task<u64>>) -> Result<Vec<TaskResult<u64>>, StoreError> {
        let mut reports = Vec::new();
        self.store.run::<u64>(lane, tasks, |task_result| match task_result {
            TaskResult::Gaps(gaps) => self.gap = gaps.first().cloned(),
            // Every start has this to report, and it is no answer to a task.
            TaskResult::Archives(report)
                if report == ArchiveReport { is_readable: true, ..Default::default() } =>
            {
                (self.is_readable, self.is_done_reading) = (true, true);
            }
            TaskResult::Archives(report) => {
                self.is_readable = report.is_readable;
                reports.push(TaskResult::Archives(report));
            }
            TaskResult::Flushed(done) => self.ledger.as_mut().unwrap().state().flushed(done),
            other => reports.push(other),
        })?;
        Ok(reports)
    }

    /// The tasks that commit one more block. Every fourth is as if replayed from entries.
    pub fn next_tasks(&mut self) -> Vec<Task<u64>> {
        self.committed += 1;
        let (height, appended) = (self.committed, BLOCKS.min(self.committed + WINDOW));
        let blocks = CHAIN.blocks[self.appended..appended].iter();
        let mut tasks: Vec<_> =
            blocks.map(|block| Task::Append(block.header().id(), block.clone())).collect();
        self.appended = appended;

        let (block, ledger) = (&CHAIN.blocks[height - 1], self.ledger.as_mut().unwrap());
        let execution = ledger.execute(Epoch(1), block.header().time, block.payload.requests()).unwrap();
        ledger.commit().unwrap();
        let source = (height % 4 != 0).then(|| block.header().id());
        let executions = Vec::from_iter((!execution.entries.is_empty()).then_some((source, execution)));
        tasks.push(Task::Commit(Committed { executions, commit_proof: Some(CHAIN.commit_proof(height)) }));
        tasks
    }

    /// Commits up to a height, syncing, flushing and keeping checkpoints now and then.
    pub fn run_to(&mut self, height: usize) -> Result<(), StoreError> {
        while self.committed < height {
            let mut tasks = self.next_tasks();
            let epoch = self.committed as u64 / 5;
            tasks.extend((1..=epoch).map(|epoch| Task::Keep(CHAIN.checkpoint(epoch))));
            let sync = self.committed % 3 != 1 || self.committed == height;
            tasks.extend(sync.then_some(Task::Sync));
            self.store.run::<u64>(Lane::Log, tasks, |task_result| {
                if sync && matches!(task_result, TaskResult::Logged { .. }) {
                    self.promised = (self.committed, self.appended, epoch);
                }
            })?;
            if sync && self.committed.is_multiple_of(2) {
                let now = Time(self.committed as u64 * 100_000_000);
                let flush = self.ledger.as_mut().unwrap().state().flush(now);
                self.run(Lane::Background, Vec::from_iter(flush.map(Task::Flush)))?;
            }
        }
        Ok(())
    }

    /// Has the ledger hold each page against its tree, whose root the start held against the log.
    pub fn assert_whole(&mut self) {
        let Some(ledger) = &mut self.ledger else { return };
        (0..ledger.accounts()).for_each(|account| _ = ledger.account(AccountId(account)).unwrap());
    }

    pub fn read(&mut self, from: u64, under: Position, limit: usize) -> Option<ProvedEntries> {
        let requester = 0;
        let task = Task::ReadEntries { requester, from: Position(from), under, limit, max_bytes: usize::MAX };
        match self.run(Lane::Read, vec![task]).unwrap().pop() {
            Some(TaskResult::Entries { proved, .. }) => proved,
            other => panic!("{other:?}"),
        }
    }

    pub fn receipt(&mut self, id: RequestId, height: usize) -> Option<Receipt> {
        let task = Task::FindReceipt { requester: 0, id, commit_proof: CHAIN.commit_proof(height) };
        match self.run(Lane::Read, vec![task]).unwrap().pop() {
            Some(TaskResult::Receipt { receipt, .. }) => receipt.ok(),
            other => panic!("{other:?}"),
        }
    }

    /// Reads all through the log at a height. Whatever comes must be right; says whether everything came.
    pub fn serves_all(&mut self, height: usize) -> bool {
        let ledger_head = CHAIN.ledger_head(height);
        let mut whole = true;
        for from in (1..=ledger_head.position.0).step_by(20) {
            let proved = self.read(from, ledger_head.position, 20);
            proved.iter().for_each(|proved| proved.verify(&ledger_head).unwrap());
            let count = proved.map_or(0, |proved| proved.entries.len() as u64);
            whole &= count == 20.min(ledger_head.position.0 + 1 - from);

            if let Some((request, _)) = CHAIN.entries[from as usize - 1].request() {
                let receipt = self.receipt(request.id(), height);
                receipt.iter().for_each(|receipt| receipt.verify(&ledger_head).unwrap());
                whole &= receipt.is_some_and(|receipt| receipt.entry.position.0 == from);
            }
        }
        whole
    }

    /// Fetches the next few entries of the lowest gap. False if there is none.
    pub fn backfill(&mut self) -> Result<bool, StoreError> {
        let Some(gap) = self.gap.clone() else { return Ok(false) };
        let until = gap.end.min(Position(gap.start.0 + 17));
        let proved = CHAIN.proved_entries(gap.start, until, CHAIN.entries.len() as u64);
        self.run(Lane::Background, vec![Task::Backfill(proved)])?;
        assert_ne!(self.gap, Some(gap));
        Ok(true)
    }
}
