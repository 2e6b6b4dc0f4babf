//! Times execution: `cargo run --release --example transfer_cost -- [HASHING_THREADS] [REQUESTS_IN_A_BLOCK]`.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochal_ledger::{BadGenesis, Genesis, Ledger, MemoryPages, PageIndex, Tip, share_hashing_within_pool};
use epochal_protocol::*;
use rand::{RngExt, SeedableRng};

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../../crates/ledger/tests/rules/fixture.rs"]
mod fixture;

const REQUESTS: u64 = 200_000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |at| std::env::args().nth(at);
    let threads = argument(1).map_or(Ok(1), |text| text.parse())?;
    let block = argument(2).map_or(Ok(2_000), |text| text.parse())?;
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| share_hashing_within_pool());
    pool.build()?.install(|| print_table(block));
    Ok(())
}

fn print_table(block: u64) {
    println!("accounts  clients  order      µs/request  effect bytes/request");
    for (accounts, clients, reversed) in [
        (16, 4, false),
        (16, 4, true),
        (1_000_000, 2_000, false),
        (1_000_000, 1_000_000, false),
        (64_000_000, 2_000, false),
    ] {
        let (spent, bytes) = measure(accounts, clients, reversed, block);
        let (requests, order) =
            ((REQUESTS / block * block) as f64, if reversed { "reversed" } else { "in order" });
        let (micros, bytes) = (1e6 * spent.as_secs_f64() / requests, bytes as f64 / requests);
        println!("{accounts:>8} {clients:>8}  {order} {micros:>12.2} {bytes:>21.1}");
    }
}

/// One transfer to a request, between uniformly random accounts. Sixteen accounts are one leaf of the state
/// tree, which leaves the cost of the rules and the log tree alone.
fn measure(accounts: u64, clients: u64, reversed: bool, block_len: u64) -> (Duration, usize) {
    let (mut genesis, key) = (fixture::genesis(&[10; 4]), fixture::key(fixture::client(0)));
    genesis.clients = vec![genesis.clients[0]; clients as usize];
    genesis.accounts.truncate(1);
    (genesis.accounts[0].count, genesis.accounts[0].owners) = (accounts, clients as u32);
    let mut ledger = all_in_cache(&genesis);

    let (rng, mut sequences) = (&mut SeededRng::seed_from_u64(1), vec![0; clients as usize]);
    let mut request = || {
        let (from, to) = (rng.random_range(0..accounts), rng.random_range(0..accounts));
        let (client, sequence) =
            (fixture::client((from % clients) as u32), &mut sequences[(from % clients) as usize]);
        *sequence += 1;
        fixture::signed(&key, client, *sequence - 1, &fixture::pay(from, to, 1))
    };
    let (mut spent, mut bytes) = (Duration::ZERO, 0);
    for block in 1..=REQUESTS / block_len {
        let mut requests: Vec<_> = (0..block_len).map(|_| request()).collect();
        if reversed {
            requests.reverse();
        }
        let start = Instant::now();
        let execution = ledger.execute(Epoch(1), Time(genesis.time.0 + block), &requests).expect("no damage");
        ledger.commit().expect("no damage");
        spent += start.elapsed();
        bytes += execution.effects.bytes();
        assert!(execution.skipped.is_empty());
    }
    (spent, bytes)
}

fn all_in_cache(genesis: &Genesis) -> Ledger {
    let pages = Arc::new(MemoryPages::new());
    let checkpoint = genesis.build(std::iter::empty(), |index, page, _| {
        pages.insert(index, page);
        Ok::<_, BadGenesis>(())
    });
    let tip =
        Tip { ledger_head: checkpoint.expect("a valid genesis").ledger_head, frontier: Default::default() };
    let mut ledger = Ledger::open(pages.clone(), pages.hashes(), tip, 4 << 30).expect("no damage");
    let mut cold = PageIndex(0);
    while let Some((fetch, next)) = ledger.state().plan_warming(cold) {
        ledger.state().warm(fetch.run()).expect("no damage");
        cold = next;
    }
    ledger
}
