//! Times the start of a state that is larger than the disk: `restart_cost DIR GB` makes one, and `restart_cost DIR GB THREADS`
//! opens it. Drop the folder from the page cache in between.
//!
//! A start reads no account's page, so the file of pages is left sparse. The pages' hashes, their journal and the log's
//! effects have their full size, and are made up in the shape of uniform transfers from 2,000 clients. The log holds a whole
//! write-back pass, and no band has been written, so twice as many words become dirty as in a real start.

use std::fs::{self, File};
use std::io::{BufWriter, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use bank::CLIENTS;
use epochal_ledger::{BadGenesis, Effects, Execution, PAGE_BYTES, PageIndex, grow_log_tree, state_root};
use epochal_protocol::*;
use epochal_storage::{Committed, FsDisk, Lane, Options, Recovered, Store, Task};
use rand::{RngExt, SeedableRng};

#[expect(dead_code, reason = "other benchmarks use the rest")]
mod bank;

/// The same as a node has.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PER_BLOCK: u64 = 600;
/// A block has 2,400 new words and 5,000 repeated ones, for which write-back advances by so many pages.
const PAGES_PER_BLOCK: u64 = 408;
/// The blocks of a flush cycle, which ends after 30 million records.
const JOURNALED_BLOCKS: u64 = 8_500;
/// Beyond the pages of genesis, in either region.
const FIRST_FREE: u64 = 1024;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [home, gb] => make(home.as_ref(), gb.parse::<u64>()? * 1_000_000_000 / PAGE_BYTES as u64),
        [home, _, threads] => {
            // A start deletes the journal.
            link_journal(&Path::new(home).join("journal"), &Path::new(home).join("data"))?;
            let began = Instant::now();
            let (_store, recovered) = open(home.as_ref(), threads.parse()?)?;
            recovered.state.as_ref().ok_or("the state did not open")?;
            println!("started in {:.1} s", began.elapsed().as_secs_f64());
            std::process::exit(0)
        }
        _ => Err("give DIR GB [THREADS]".into()),
    }
}

fn open(home: &Path, redo_threads: usize) -> Result<(Store, Recovered)> {
    let [data, keys] = ["data", "keys"].map(|name| FsDisk::open(home.join(name)).map(Arc::new));
    let options = Options { redo_threads, cache_bytes: 2 << 30, unjournaled_hashes: 0, ..Options::default() };
    Ok(Store::open(data?, keys?, options)?)
}

fn make(home: &Path, pages: u64) -> Result<()> {
    let (genesis, data, mut founded) = (bank::genesis(CLIENTS), home.join("data"), Vec::new());
    Store::init(Arc::new(FsDisk::open(&data)?), &genesis, std::iter::empty())?;
    genesis.build::<BadGenesis>(std::iter::empty(), |page, _, hash| {
        founded.push((page, hash));
        Ok(())
    })?;
    founded.sort_unstable();
    File::options().write(true).open(data.join("accounts.pages"))?.set_len(pages * PAGE_BYTES as u64)?;
    let (store, recovered) = open(home, 1)?;
    let mut last = recovered.state.ok_or("no state")?.ledger.execute(Epoch(1), Time(1), &[])?;

    let accounts = PageIndex::FIRST_ACCOUNT.0 + FIRST_FREE..PageIndex::FIRST_ACCOUNT.0 + pages;
    let mut hashes = BufWriter::new(File::options().write(true).open(data.join("accounts.hashes"))?);
    hashes.seek(SeekFrom::Start(FIRST_FREE * size_of::<Hash>() as u64))?;
    accounts.clone().try_for_each(|page| hashes.write_all(&hashed(page).1.0))?;
    hashes.flush()?;
    last.ledger_head.state_root = state_root(founded.into_iter().chain(accounts.clone().map(hashed)));

    let mut rng = SeededRng::seed_from_u64(1);
    for blocks_left in (0..pages / PAGES_PER_BLOCK).rev() {
        last = next_block(last, effects(&mut rng, &accounts));
        if blocks_left < JOURNALED_BLOCKS {
            let mut written = Vec::from_iter(last.effects.words().map(|(page, ..)| page.0));
            written.dedup();
            last.page_hashes =
                written.into_iter().filter(|page| accounts.contains(page)).map(hashed).collect();
        }
        let commit = Task::Commit(Committed { executions: vec![(None, last.clone())], commit_proof: None });
        store.run::<u64>(Lane::Log, vec![commit], drop)?;
        if blocks_left % 256 == 0 {
            store.run::<u64>(Lane::Log, vec![Task::Sync], drop)?;
            store.run::<u64>(Lane::Background, Vec::new(), drop)?;
        }
    }
    link_journal(&data, &home.join("journal"))
}

fn hashed(page: u64) -> (PageIndex, Hash) {
    (PageIndex(page), Hash(std::array::from_fn(|at| page.to_le_bytes()[at % 8])))
}

fn effects(rng: &mut SeededRng, accounts: &Range<u64>) -> Effects {
    let (mut words, clients) = (Vec::<(u64, u64)>::new(), FIRST_FREE * 512);
    for side in 0..2 * PER_BLOCK {
        let account = 4 * rng.random_range(accounts.start * 128..accounts.end * 128);
        let feed = clients + 64 * rng.random_range(0..CLIENTS);
        words.extend([(account, rng.random_range(1 << 24..1 << 34)), (account + 3, 1), (feed, 100_000)]);
        words.extend((feed + 4..feed + 8).map(|chain| (chain, rng.random())));
        // The payer's replay window.
        words.extend((side % 2 == 0).then_some((feed + 32, 50_000)));
    }
    words.sort_unstable_by_key(|word| word.0);
    words.dedup_by_key(|word| word.0);
    let placed =
        |(word, value): (u64, u64)| (PageIndex(word / 512), word as usize % 512 * 8, value.to_le_bytes());
    Effects::from_words(words.into_iter().map(placed))
}

fn next_block(last: Execution, effects: Effects) -> Execution {
    let LedgerHead { epoch, position, time, .. } = last.ledger_head;
    let (time, content) = (time.next(), Content::RollCall);
    let entry = |nth| Entry { position: Position(position.0 + nth), epoch, time, content: content.clone() };
    let entries = Vec::from_iter((1..=PER_BLOCK).map(entry));
    let new_nodes = grow_log_tree(last.new_nodes.after().clone(), &entries);
    let (position, log_root) = (Position(position.0 + PER_BLOCK), new_nodes.after().root());
    let ledger_head = LedgerHead { position, time, log_root, ..last.ledger_head };
    Execution { ledger_head, entries, new_nodes, effects, ..last }
}

fn link_journal(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for file in fs::read_dir(from)? {
        let name = file?.file_name();
        if name.to_string_lossy().starts_with("state.hashes-") && !to.join(&name).exists() {
            fs::hard_link(from.join(&name), to.join(&name))?;
        }
    }
    Ok(())
}
