//! Times the execution and commit of transfers from 2,000 clients, with the whole state in memory:
//! `cargo run --release --example transfer_cost -- ACCOUNTS zipf|uniform [HASHING_THREADS] [BLOCK] [BUNDLE]`.
//!
//! `BLOCK` is the transfers in a block, and `BUNDLE` those in a request.
//! The input is the same in every run, so two builds must print the same digest of the last ledger head.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bank::Traffic;
use epochal_ledger::{BadGenesis, Genesis, Ledger, MemoryPages, PageIndex, Tip, share_hashing_within_pool};
use epochal_protocol::*;
use rustix::time::{ClockId, clock_gettime};

mod bank;

/// The same as a node has.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TRANSFERS: usize = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |at| std::env::args().nth(at);
    let skew = argument(2);
    let (Some(accounts), Some(skew @ ("zipf" | "uniform"))) = (argument(1), skew.as_deref()) else {
        return Err("give ACCOUNTS zipf|uniform [HASHING_THREADS] [BLOCK] [BUNDLE]".into());
    };
    let (accounts, zipf) = (accounts.parse()?, skew == "zipf");
    let threads = argument(3).map_or(Ok(1), |text| text.parse())?;
    let block_len = argument(4).map_or(Ok(2_000), |text| text.parse())?;
    let bundle = argument(5).map_or(Ok(1), |text| text.parse())?;

    let mut ledger = all_in_cache(&bank::genesis(accounts))?;
    let mut traffic = Traffic::new(&mut ledger, accounts, zipf)?;
    let blocks = (0..TRANSFERS.div_ceil(block_len)).map(|_| traffic.block(block_len / bundle, bundle));
    // In a node, the requests of a block share one buffer.
    let blocks = blocks.map(|block| block.map(|requests| Request::copy_all(&requests)));
    let blocks = blocks.collect::<Result<Vec<_>, _>>()?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "executor".into());
    pool.start_handler(|_| share_hashing_within_pool()).build()?.install(|| measure(&mut ledger, &blocks));
    Ok(())
}

fn measure(ledger: &mut Ledger, blocks: &[Vec<Request>]) {
    let processor_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("not negative");
    let (began, used_before, mut bytes) = (Instant::now(), processor_time(), 0);
    for (time, requests) in (1..).zip(blocks) {
        let execution = ledger.execute(Epoch(1), Time(time), requests).expect("no damage");
        ledger.directory_update().expect("no damage");
        ledger.commit().expect("no damage");
        bytes += execution.effects.bytes();
        let done =
            execution.entries.iter().filter_map(Entry::request).filter(|(_, outcome)| outcome.is_done());
        assert_eq!(done.count(), requests.len());
    }
    let count = blocks.iter().flatten().map(Request::transfer_count).sum::<usize>() as f64;
    let [clock, used] =
        [began.elapsed(), processor_time() - used_before].map(|spent| 1e6 * spent.as_secs_f64() / count);
    println!(
        "{clock:.2} µs by the clock, {used:.2} µs of processor time, {:.1} bytes of effects; head {}",
        bytes as f64 / count,
        Domain::ENTRY.digest(&ledger.tip().ledger_head),
    );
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
