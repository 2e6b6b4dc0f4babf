//! The executor alone, with a disk that writes only when the test says so.

use std::sync::Arc;

use epochal_ledger::{AccountRun, BadGenesis, GenesisClient, Ledger, MemoryPages, Tip};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    AccountId, ClientId, Entry, Epoch, MemberId, NetworkId, Operation, Reference, Request, RequestId, Sender,
    Sequence, Time, Transfer, limits,
};

use crate::execution::{Command, Executor, ExecutorInput, ExecutorOutput, Report};
use crate::testing::{genesis, node_key};

const BLOCKS: u64 = 200;
const ACCOUNTS_PER_BLOCK: u64 = 2 * limits::MAX_TRANSFERS as u64;

/// A ledger at genesis, and the pages that it reads.
pub fn ledger(cache_bytes: usize) -> (Ledger, Arc<MemoryPages>) {
    let mut genesis = genesis(&[1]);
    genesis.clients = vec![GenesisClient { member: MemberId(0), key: node_key(9).public() }];
    genesis.accounts = vec![AccountRun {
        count: BLOCKS * ACCOUNTS_PER_BLOCK,
        balance: 1,
        currency: genesis.rules.stake_currency,
        first_owner: ClientId(0),
        owners: 1,
    }];
    let pages = Arc::new(MemoryPages::new());
    let checkpoint = genesis.build::<BadGenesis>(std::iter::empty(), |index, page, _| {
        pages.insert(index, page);
        Ok(())
    });
    let tip = Tip { ledger_head: checkpoint.unwrap().ledger_head, frontier: Frontier::default() };
    (Ledger::open(pages.clone(), pages.hashes(), tip, cache_bytes).unwrap(), pages)
}

/// Blocks of one entry each, which is the largest batch, among accounts that no other block names.
pub fn blocks_of_batches(count: u64) -> Vec<Vec<Entry>> {
    let (mut ledger, _) = ledger(64 << 20);
    let block = |nth: u64| {
        let payers = (nth * ACCOUNTS_PER_BLOCK..).step_by(2).take(limits::MAX_TRANSFERS);
        let pay = |from| Transfer {
            from: AccountId(from),
            to: AccountId(from + 1),
            amount: 1,
            reference: Reference::ZERO,
        };
        let batch = Operation::Transfers { all_or_nothing: false, transfers: payers.map(pay).collect() };
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(nth) };
        let request = Request::sign(NetworkId::ZERO, &node_key(9), id, &batch).unwrap();
        let time = ledger.tip().ledger_head.time.next();
        let execution = ledger.execute(Epoch(1), time, &[request]).unwrap();
        ledger.commit().unwrap();
        execution.entries
    };
    (0..count).map(block).collect()
}

/// Advances the executor until it is idle, running its fetches at once, and returns its reports.
fn run(executor: &mut Executor) -> Vec<Report> {
    let mut reports = Vec::new();
    loop {
        for output in executor.advance(Time(0)) {
            match output {
                ExecutorOutput::Report(report) => reports.push(report),
                ExecutorOutput::Fetch(fetch) => executor.handle(ExecutorInput::Fetched(fetch.run())),
                ExecutorOutput::Hash(job) => executor.handle(ExecutorInput::Hashed(job.run())),
            }
        }
        if !executor.is_busy() {
            return reports;
        }
    }
}

/// The replica bounds a replay by its entries, and an entry can change two thousand pages. So it may have sent far more
/// than the cache has room for by the time that it hears of congestion.
#[test]
fn a_replay_waits_while_the_cache_is_congested_and_goes_on_once_pages_are_written() {
    let (ledger, pages) = ledger(1 << 20);
    let mut executor = Executor::default();
    executor.handle(ExecutorInput::Command(Command::Open(Box::new(ledger), None)));
    for entries in blocks_of_batches(BLOCKS) {
        executor.handle(ExecutorInput::Command(Command::Replay(entries)));
    }
    let (mut replayed, mut is_congested, mut has_been_congested) = (0, false, false);
    while replayed < BLOCKS {
        let reports = run(&mut executor);
        assert!(!reports.is_empty(), "the replay is stuck after {replayed} blocks");
        let mut flush = None;
        for report in reports {
            match report {
                Report::Replayed(..) => {
                    assert!(!is_congested, "block {replayed} ran in a congested cache");
                    replayed += 1;
                }
                Report::Room { is_congested: now, .. } => is_congested = now,
                Report::Flush(due) => flush = Some(due),
                Report::Failed(fatal) => panic!("{fatal}"),
                _ => {}
            }
            has_been_congested |= is_congested;
        }
        if let Some(flush) = flush {
            pages.write(&flush);
            executor.handle(ExecutorInput::Command(Command::Flushed(flush.done())));
            is_congested = false;
        }
    }
    assert!(has_been_congested);
}

#[test]
fn a_replay_that_leaves_no_turn_idle_does_not_keep_the_cache_cold() {
    let mut executor = Executor::default();
    executor.handle(ExecutorInput::Command(Command::Open(Box::new(ledger(64 << 20).0), None)));
    for entries in blocks_of_batches(20) {
        executor.handle(ExecutorInput::Command(Command::Replay(entries)));
    }
    let reports = run(&mut executor);
    let warm = reports.iter().position(|report| matches!(report, Report::Warm)).expect("the cache fills");
    let replayed_warm = reports[warm..].iter().filter(|report| matches!(report, Report::Replayed(..)));
    assert!(replayed_warm.count() >= 15);
}
