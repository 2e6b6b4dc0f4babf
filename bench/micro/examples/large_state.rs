//! Drives one ledger and its store flat out, on a state that outgrows its cache. `bench/large/ledger` runs it.
//!
//! `large_state DIR ACCOUNTS` founds the state; `large_state DIR ACCOUNTS zipf|uniform CACHE_MIB SECONDS` measures
//! it, after as long again to fill the cache. The executor, its page readers, the log and the flushes each have
//! threads of their own, as in a node. There is no consensus, and no signature is checked.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use bank::{CLIENTS, Traffic};
use epochal_ledger::Ledger;
use epochal_protocol::*;
use epochal_replica::{Command, Executor, ExecutorInput, ExecutorOutput, Fetch, HashJob, Report};
use epochal_storage::{Committed, FsDisk, Lane, Options, Store, Task, TaskResult};
use rand::{RngExt, SeedableRng};

mod bank;

/// The same as a node has.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PER_BLOCK: usize = 600;
/// Blocks that may wait for the executor, and as many for the log.
const WINDOW: usize = 8;
/// As many as a node with eight cores has.
const PAGE_READERS: usize = 8;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [home, accounts] => found(home.as_ref(), accounts.parse()?),
        [home, accounts, skew, cache_mib, seconds] => {
            let cache_bytes = cache_mib.parse::<usize>()? << 20;
            let options = Options { cache_bytes, redo_threads: PAGE_READERS, ..Options::default() };
            measure(home.as_ref(), options, accounts.parse()?, skew == "zipf", seconds.parse()?)
        }
        _ => Err("give DIR ACCOUNTS [zipf|uniform CACHE_MIB SECONDS]".into()),
    }
}

/// Balances are random, so that no two pages are alike.
fn found(home: &Path, accounts: u64) -> Result<()> {
    let (genesis, mut rng, began) = (bank::genesis(CLIENTS), SeededRng::seed_from_u64(1), Instant::now());
    let imported = (CLIENTS..accounts).map(|account| {
        let (balance, owner) = (rng.random_range(1 << 24..1 << 34), ClientId((account % CLIENTS) as u32));
        Ok(epochal_ledger::Imported::Account(Account::new(balance, owner, genesis.rules.stake_currency)))
    });
    Store::init(Arc::new(FsDisk::open(home.join("data"))?), &genesis, imported)?;
    println!("founded in {:.1?}", began.elapsed());
    Ok(())
}

fn measure(home: &Path, options: Options, accounts: u64, zipf: bool, seconds: u64) -> Result<()> {
    let began = Instant::now();
    let [data, keys] = ["data", "keys"].map(|name| FsDisk::open(home.join(name)).map(Arc::new));
    let (store, recovered) = Store::open(data?, keys?, options)?;
    let started = began.elapsed();
    let mut ledger = recovered.state.ok_or("found the state first")?.ledger;
    let mut traffic = Traffic::new(&mut ledger, accounts, zipf)?;
    let mut node = Node::new(store, ledger);

    let span = Duration::from_secs(seconds);
    node.run(&mut traffic, span)?;
    let before = disk_use(home)?;
    let mut blocks = node.run(&mut traffic, span)?;
    let (after, transfers) = (disk_use(home)?, (blocks.len() * PER_BLOCK) as f64);
    let [reads, read, writes, written] = [0, 1, 2, 3].map(|at| (after[at] - before[at]) as f64 / transfers);
    blocks.sort();
    let last = blocks.len().checked_sub(1).ok_or("there was no time for a block")?;
    let [p50, p99] = [50, 99].map(|share| blocks[last * share / 100]);
    println!(
        "{:.0}/s; for each, {reads:.2} reads of {read:.0} bytes in all, and {writes:.3} writes of {written:.0}; \
         block p50 {p50:.0?}, p99 {p99:.0?}; started in {started:.1?}",
        transfers / span.as_secs_f64(),
    );
    Ok(())
}

/// What stands in for the replica: it sends blocks to the executor, and commits each as soon as it is executed.
struct Node {
    executor: mpsc::Sender<ExecutorInput>,
    reports: mpsc::Receiver<Report>,
    log: mpsc::SyncSender<Task<u64>>,
    /// When each block that is with the executor was sent.
    running: VecDeque<Instant>,
    is_congested: bool,
    /// The ledger's time when it was opened, and that instant.
    opened: (Time, Instant),
}

/// Starts an executor, its page readers and a hasher.
fn start_executor(opened: (Time, Instant)) -> (mpsc::Sender<ExecutorInput>, mpsc::Receiver<Report>) {
    let ((input, inputs), (report, reports)) = (mpsc::channel(), mpsc::channel());
    let (fetch, fetches) = mpsc::channel::<Fetch>();
    let fetches = Arc::new(Mutex::new(fetches));
    for _ in 0..PAGE_READERS {
        let (fetches, input) = (fetches.clone(), input.clone());
        let next = move || fetches.lock().ok()?.recv().ok();
        std::thread::spawn(move || {
            while let Some(fetch) = next() {
                _ = input.send(ExecutorInput::Fetched(fetch.run()));
            }
        });
    }
    let ((hashing, hash_jobs), hashed) = (mpsc::channel::<HashJob>(), input.clone());
    std::thread::spawn(move || {
        hash_jobs.iter().for_each(|job| _ = hashed.send(ExecutorInput::Hashed(job.run())))
    });
    std::thread::spawn(move || {
        let mut executor = Executor::default();
        loop {
            let first = if executor.is_busy() { None } else { inputs.recv().ok() };
            first.into_iter().chain(inputs.try_iter()).for_each(|input| executor.handle(input));
            for output in executor.advance(opened.0 + opened.1.elapsed()) {
                match output {
                    ExecutorOutput::Report(made) => _ = report.send(made),
                    ExecutorOutput::Fetch(pages) => _ = fetch.send(pages),
                    ExecutorOutput::Hash(job) => _ = hashing.send(job),
                }
            }
        }
    });
    (input, reports)
}

impl Node {
    fn new(store: Store, ledger: Ledger) -> Self {
        let (store, opened) = (Arc::new(store), (ledger.tip().ledger_head.time, Instant::now()));
        let ((log, to_log), (background, to_flush)) = (mpsc::sync_channel(WINDOW), mpsc::sync_channel(1));
        let (executor, reports) = start_executor(opened);
        let flushed = executor.clone();

        let log_store = store.clone();
        std::thread::spawn(move || {
            while let Ok(first) = to_log.recv() {
                let batch = std::iter::once(first).chain(to_log.try_iter().take(WINDOW));
                // A flush follows the sync of its effects.
                let (flushes, mut tasks): (Vec<_>, Vec<_>) =
                    batch.partition(|task| matches!(task, Task::Flush(_)));
                tasks.push(Task::Sync);
                log_store.run::<u64>(Lane::Log, tasks, drop).expect("the log is written");
                flushes.into_iter().for_each(|flush| drop(background.send(flush)));
            }
        });
        std::thread::spawn(move || {
            for task in to_flush {
                let report = |stored| {
                    if let TaskResult::Flushed(done) = stored {
                        _ = flushed.send(ExecutorInput::Command(Command::Flushed(done)));
                    }
                };
                store.run::<u64>(Lane::Background, vec![task], report).expect("pages are written");
            }
        });
        let node = Self { executor, reports, log, running: VecDeque::new(), is_congested: false, opened };
        node.command(Command::Open(Box::new(ledger), None));
        node
    }

    fn command(&self, command: Command) {
        self.executor.send(ExecutorInput::Command(command)).expect("the executor is running");
    }

    /// Gives how long each block took, from when it was sent until it was executed.
    fn run(&mut self, traffic: &mut Traffic, span: Duration) -> Result<Vec<Duration>> {
        let (began, mut blocks) = (Instant::now(), Vec::new());
        while began.elapsed() < span {
            while self.running.len() < WINDOW && !self.is_congested {
                let (payload, time) =
                    (Payload::new(&traffic.block(PER_BLOCK, 1)?), self.opened.0 + self.opened.1.elapsed());
                self.running.push_back(Instant::now());
                self.command(Command::Execute { serial: 0, epoch: Epoch(1), time, payload });
            }
            match self.reports.recv()? {
                Report::Executed(_, execution, _) => {
                    assert_eq!(execution.entries.len(), PER_BLOCK);
                    blocks.extend(self.running.pop_front().map(|sent| sent.elapsed()));
                    let commit_proof = CommitProof::Checkpoint(Arc::new(execution.ledger_head));
                    self.command(Command::Commit { blocks: 1, commit_proof });
                    let executions = vec![(None, execution)];
                    self.log.send(Task::Commit(Committed { executions, commit_proof: None }))?;
                }
                Report::Flush(flush) => self.log.send(Task::Flush(flush))?,
                Report::Room { is_congested, .. } => self.is_congested = is_congested,
                Report::Failed(fatal) => return Err(fatal.into()),
                _ => {}
            }
        }
        Ok(blocks)
    }
}

/// Reads, their bytes, writes and their bytes, as Linux counts them for the whole device.
fn disk_use(home: &Path) -> Result<[u64; 4]> {
    let device = home.metadata()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counts = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat"))?;
    let counts: Vec<u64> = counts.split_whitespace().map_while(|count| count.parse().ok()).collect();
    Ok([counts[0], counts[2] * 512, counts[4], counts[6] * 512])
}
