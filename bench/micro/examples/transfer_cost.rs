//! Times the execution and commit of transfers from 2,000 clients, with the whole state in memory:
//! `cargo run --release --example transfer_cost -- ACCOUNTS zipf|uniform [HASHING_THREADS] [BLOCK] [BUNDLE]`.
//!
//! `BLOCK` is the transfers in a block, and `BUNDLE` those in a request.
//! Two hashers have so many threads each, as in a node with a backlog. With 0, one thread does everything.
//! The input is the same in every run, so two builds must print the same digest of the last ledger head.

use std::error::Error;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bank::Traffic;
use epochal_ledger::{
    BadGenesis, BlockHashing, Execution, Genesis, Ledger, MemoryPages, PageIndex, Tip,
    share_hashing_within_pool,
};
use epochal_protocol::*;
use rustix::time::{ClockId, clock_gettime};

mod bank;

/// The same as a node has.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TRANSFERS: usize = 2_000_000;
const HASHERS: usize = 2;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |at| std::env::args().nth(at);
    let skew = argument(2);
    let (Some(accounts), Some(skew @ ("zipf" | "uniform"))) = (argument(1), skew.as_deref()) else {
        return Err("give ACCOUNTS zipf|uniform [HASHING_THREADS] [BLOCK] [BUNDLE]".into());
    };
    let (accounts, zipf) = (accounts.parse()?, skew == "zipf");
    let threads = argument(3).map_or(Ok(0), |text| text.parse())?;
    let block_len = argument(4).map_or(Ok(2_000), |text| text.parse())?;
    let bundle = argument(5).map_or(Ok(1), |text| text.parse())?;

    let mut ledger = all_in_cache(&bank::genesis(accounts))?;
    let mut traffic = Traffic::new(&mut ledger, accounts, zipf)?;
    let blocks = (0..TRANSFERS.div_ceil(block_len)).map(|_| traffic.block(block_len / bundle, bundle));
    // In a node, the requests of a block share one buffer.
    let blocks = blocks.map(|block| block.map(|requests| Request::copy_all(&requests)));
    let blocks = blocks.collect::<Result<Vec<_>, _>>()?;
    let hashers = (0..if threads > 0 { HASHERS } else { 0 }).map(|_| start_hasher(threads));
    let hashers = hashers.collect::<Result<Vec<_>, _>>()?;
    let executor = std::thread::Builder::new().name("executor".into());
    executor.spawn(move || measure(&mut ledger, &blocks, &hashers))?.join().map_err(|_| "it failed".into())
}

/// It takes blocks to hash, and says when it has run each.
type Hasher = (mpsc::Sender<BlockHashing>, mpsc::Receiver<()>);

fn start_hasher(threads: usize) -> Result<Hasher, Box<dyn Error>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "hasher".into());
    let pool = pool.start_handler(|_| share_hashing_within_pool()).build()?;
    let ((give, hash_jobs), (report, reports)) = (mpsc::channel::<BlockHashing>(), mpsc::channel());
    let run = move |hashing: BlockHashing| {
        hashing.run();
        _ = report.send(());
    };
    std::thread::spawn(move || pool.install(|| hash_jobs.into_iter().for_each(run)));
    Ok((give, reports))
}

fn measure(ledger: &mut Ledger, blocks: &[Vec<Request>], hashers: &[Hasher]) {
    let times = || {
        [ClockId::Monotonic, ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
            .map(|clock| Duration::try_from(clock_gettime(clock)).expect("not negative"))
    };
    let hasher_of = |block: usize| hashers.get(block % HASHERS);
    // A node drops its results on other threads.
    let (results, to_check) = mpsc::channel::<(Execution, usize)>();
    let checker = std::thread::spawn(move || to_check.into_iter().map(check).sum::<usize>());
    let (before, large) = (times(), if hashers.is_empty() { usize::MAX } else { 0 });
    for nth in 0..blocks.len() + hashers.len() {
        if let Some(requests) = blocks.get(nth) {
            let hashing = ledger.begin(Epoch(1), Time(nth as u64 + 1), requests, large).expect("no damage");
            hasher_of(nth)
                .inspect(|(give, _)| give.send(hashing.expect("the cache has room")).expect("it runs"));
        }
        if let Some(oldest) = nth.checked_sub(hashers.len()) {
            hasher_of(oldest).inspect(|(_, reports)| reports.recv().expect("the hasher runs"));
            results.send((ledger.finish().0, blocks[oldest].len())).expect("the checker runs");
            ledger.commit().expect("no damage");
        }
    }
    drop(results);
    let (bytes, after) = (checker.join().expect("every transfer was made"), times());
    let count = blocks.iter().flatten().map(Request::transfer_count).sum::<usize>() as f64;
    let [clock, own, used] = [0, 1, 2].map(|nth| 1e6 * (after[nth] - before[nth]).as_secs_f64() / count);
    println!(
        "{clock:.2} µs by the clock, {used:.2} µs of processor time, {own:.2} of it on the executor's thread, \
         {:.1} bytes of effects; head {}",
        bytes as f64 / count,
        Domain::ENTRY.digest(&ledger.tip().ledger_head),
    );
}

/// Returns the size of the effects.
fn check((execution, requests): (Execution, usize)) -> usize {
    let done = execution.entries.iter().filter_map(Entry::request).filter(|(_, outcome)| outcome.is_done());
    assert_eq!(done.count(), requests);
    execution.effects.bytes()
}

fn all_in_cache(genesis: &Genesis) -> Result<Ledger, Box<dyn Error>> {
    let pages = Arc::new(MemoryPages::new());
    let checkpoint = genesis.build(std::iter::empty(), |index, page, _| {
        pages.insert(index, page);
        Ok::<_, BadGenesis>(())
    })?;
    let tip = Tip { ledger_head: checkpoint.ledger_head, frontier: Default::default() };
    let mut ledger = Ledger::open(pages.clone(), pages.hashes(), tip, 4 << 30)?;
    let mut cold = PageIndex(0);
    while let Some((fetch, next)) = ledger.state().plan_warming(cold) {
        ledger.state().warm(fetch.run())?;
        cold = next;
    }
    Ok(ledger)
}
