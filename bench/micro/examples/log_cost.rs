//! Measures the log on a real disk: `cargo run --release --example log_cost -- DIR [BLOCKS]`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bank::CLIENTS;
use epochal_protocol::*;
use epochal_storage::{Committed, FsDisk, Lane, Options, Store, Task, TaskResult};

#[expect(dead_code, reason = "the other measurements use the rest")]
mod bank;

const ACCOUNTS: u64 = 1_000_000;
/// 30,000 transfers a second, in a block every 20 ms.
const PER_BLOCK: u64 = 600;
const BLOCK_MICROS: u64 = 20_000;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let home = tempfile::tempdir_in(args.next().ok_or("give a folder on the disk to be measured")?)?;
    let blocks: u64 = args.next().map_or(Ok(5000), |blocks| blocks.parse())?;
    let data = Arc::new(FsDisk::open(home.path().join("data"))?);
    let keys = Arc::new(FsDisk::open(home.path().join("keys"))?);
    let root =
        Qc::root(&Store::init(data.clone(), &bank::genesis(ACCOUNTS), std::iter::empty())?.next_committee()?);
    let (store, recovered) = Store::open(data.clone(), keys.clone(), Options::default())?;
    let mut ledger = recovered.state.ok_or("no state")?.ledger;

    let (mut writes, mut syncs, mut upkeep, mut commit_proof) = (Vec::new(), Vec::new(), Vec::new(), None);
    for height in 1..=blocks {
        let block = block(height, &root)?;
        let (at, time) = (block.header().reference(), block.header().time);
        let execution = ledger.execute(Epoch(1), time, block.payload.requests())?;
        ledger.commit()?;
        assert_eq!(execution.entries.len() as u64, PER_BLOCK);
        let commits = Some(Commit { block: at, ledger_head: execution.ledger_head });
        commit_proof = Some(CommitProof::Commit(Arc::new(Qc {
            vote_data: VoteData { epoch: Epoch(1), commits, ..root.vote_data },
            ..(*root).clone()
        })));
        let committed =
            Committed { executions: vec![(Some(at.id), execution)], commit_proof: commit_proof.clone() };
        let tasks = vec![Task::Append(at.id, block), Task::Commit(committed)];
        timed(&mut writes, || store.run::<u64>(Lane::Log, tasks, drop))?;
        timed(&mut syncs, || store.run::<u64>(Lane::Log, vec![Task::Sync], drop))?;
        let flush = Vec::from_iter(ledger.state().flush(time).map(Task::Flush));
        let flushed = |stored| match stored {
            TaskResult::Flushed(done) => ledger.state().flushed(done),
            TaskResult::Archives(_) => {}
            other => panic!("{other:?}"),
        };
        timed(&mut upkeep, || store.run::<u64>(Lane::Background, flush, flushed))?;
    }
    let entries = blocks * PER_BLOCK;
    let per_entry = |times: &[Duration]| times.iter().sum::<Duration>().as_nanos() / u128::from(entries);
    println!(
        "{entries} entries; ns for each: {} to write, {} of upkeep",
        per_entry(&writes),
        per_entry(&upkeep)
    );
    report("write a block and its commit", writes);
    report("sync, and start a segment if due", syncs);

    let commit_proof = commit_proof.ok_or("no blocks")?;
    for (age, first) in [("newest", entries - 1000), ("oldest", 0)] {
        let mut times = Vec::new();
        for n in first..first + 1000 {
            let task = Task::FindReceipt { requester: 0, id: id(n), commit_proof: commit_proof.clone() };
            let found = |stored| assert!(matches!(stored, TaskResult::Receipt { receipt: Ok(_), .. }));
            timed(&mut times, || store.run::<u64>(Lane::Read, vec![task], found))?;
        }
        report(&format!("find and prove one of the {age} receipts"), times);
    }
    let ask = |n: u64| Task::FindReceipt {
        requester: 0,
        id: id(entries - 1 - n * 7919 % entries.min(600_000)),
        commit_proof: commit_proof.clone(),
    };
    let (tasks, began) = ((0..4096).map(ask).collect(), Instant::now());
    store.run::<u64>(Lane::Read, tasks, drop)?;
    println!("4,096 receipts of the last 20 s, asked for together: {} ms", began.elapsed().as_millis());
    let mut steps = Vec::new();
    while timed(&mut steps, || store.protect())? {}
    println!("{} ns for each entry to make its parity", per_entry(&steps));
    report("make the parity of 4 MiB", steps);
    for kind in ["log-", ".index", "parity-"] {
        let files = home.path().join("data").read_dir()?.flatten();
        let files = files.filter(|file| file.file_name().to_string_lossy().contains(kind));
        let bytes: u64 = files.flat_map(|file| file.metadata()).map(|file| file.len()).sum();
        println!("{} bytes for each entry in *{kind}*", bytes / entries);
    }
    drop((store, ledger));
    let began = Instant::now();
    Store::open(data, keys, Options::default())?.1.state.ok_or("no state")?;
    println!("start after a kill: {} ms", began.elapsed().as_millis());
    Ok(())
}

fn timed<T>(times: &mut Vec<Duration>, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    times.push(began.elapsed());
    result
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, most] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
    println!("{what}: p50 {p50:.0?}, p99 {p99:.0?}, most {most:.0?}");
}

fn id(n: u64) -> RequestId {
    RequestId { sender: Sender::Client(ClientId((n % CLIENTS) as u32)), sequence: Sequence(n / CLIENTS) }
}

fn block(height: u64, justify: &Qc) -> Result<Block> {
    let request = |n: u64| {
        let scatter = n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
        let from = AccountId(scatter % (ACCOUNTS / CLIENTS) * CLIENTS + n % CLIENTS);
        bank::pay(id(n), &[(from, AccountId(scatter / 7 % ACCOUNTS))])
    };
    let requests = ((height - 1) * PER_BLOCK..height * PER_BLOCK).map(request);
    let payload = Payload::new(&requests.collect::<std::result::Result<Vec<_>, _>>()?);
    let header = Header {
        epoch: Epoch(1),
        view: View(1),
        height: Height(height),
        parent: BlockId::ZERO,
        time: Time(height * BLOCK_MICROS),
        last: false,
        confirm: false,
        justify: justify.clone(),
        payload_hash: payload.hash(),
        payload_len: payload.bytes().len() as u32,
        coding: None,
    };
    Ok(Block { proposal: Proposal { header, signature: Signature::ZERO }, payload })
}
