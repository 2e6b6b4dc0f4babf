//! Blocks that begin before earlier ones are hashed give what executing them one at a time gives, whoever hashes them and when.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::Scope;

use epochal_ledger::*;
use epochal_protocol::*;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;
use crate::histories::{genesis_of, random_block};

/// Accounts beyond the fixture's, which spread over about a hundred pages.
const SPREAD: u64 = 12_000;
const BLOCKS: usize = 60;

/// A block, and what a ledger that takes one at a time made of it.
struct Block {
    epoch: Epoch,
    time: Time,
    requests: Vec<Request>,
    /// What might have been proposed in its place.
    rival: Vec<Request>,
    plain: Execution,
    feeds: Vec<List>,
}

fn feeds_of(ledger: &mut Ledger) -> Vec<List> {
    (0..5).map(|id| ledger.list(ListId::Feed(ClientId(id))).unwrap()).collect()
}

/// Every kind of request, with expiries and closes, and some payments that touch many pages and lengthen the feeds.
fn random_requests(net: &mut Net, rng: &mut SeededRng) -> Vec<Request> {
    let (mut requests, id) = (random_block(net, rng), rng.random_range(0..5));
    let floor = net.ledger.sequences(client(id)).unwrap().unwrap().floor.0;
    for sequence in floor..floor + [0, 1, 40][rng.random_range(0..3)] {
        let count = rng.random_range(1..20);
        let transfers = (0..count).map(|_| transfer(id.into(), rng.random_range(0..SPREAD), 1)).collect();
        let (operation, sender) = (Operation::Transfers { all_or_nothing: false, transfers }, client(id));
        let body = Request::body_of(RequestId { sender, sequence: Sequence(sequence) }, &operation, None);
        requests.push(Request::assemble(requests_key(id), &body, Signature::ZERO).unwrap());
    }
    requests
}

fn requests_key(id: u32) -> PublicKey {
    static KEYS: std::sync::LazyLock<[PublicKey; 5]> =
        std::sync::LazyLock::new(|| [0, 1, 2, 3, 4].map(|id| key(client(id)).public()));
    KEYS[id as usize]
}

fn history(genesis: &Genesis, rng: &mut SeededRng) -> Vec<Block> {
    let mut net = Net::founded(genesis);
    Vec::from_iter((0..BLOCKS).map(|_| {
        let (epoch, [rival, requests]) = (net.epoch, [(); 2].map(|()| random_requests(&mut net, rng)));
        let plain = net.block(&requests);
        Block { epoch, time: net.now, requests, rival, plain, feeds: feeds_of(&mut net.ledger) }
    }))
}

/// A ledger on its way through a history. Its counts are of the history's blocks.
struct Follower<'a> {
    history: &'a [Block],
    pages: Arc<MemoryPages>,
    cache_bytes: usize,
    ledger: Ledger,
    committed: usize,
    finished: usize,
    begun: usize,
    /// The jobs that no thread has been given.
    idle: VecDeque<BlockHashing>,
}

impl<'a> Follower<'a> {
    fn new(genesis: &Genesis, history: &'a [Block], cache_bytes: usize) -> Self {
        let pages = Arc::new(MemoryPages::new());
        let founded = genesis.build::<BadGenesis>(std::iter::empty(), |index, page, _| {
            pages.insert(index, page);
            Ok(())
        });
        let tip = Tip { ledger_head: founded.unwrap().ledger_head, frontier: Default::default() };
        let ledger = Ledger::open(pages.clone(), pages.hashes(), tip, cache_bytes).unwrap();
        Self {
            history,
            pages,
            cache_bytes,
            ledger,
            committed: 0,
            finished: 0,
            begun: 0,
            idle: VecDeque::new(),
        }
    }

    fn step<'scope>(&mut self, rng: &mut SeededRng, threads: &'scope Scope<'scope, '_>) {
        match rng.random_range(0..40) {
            0..12 if self.begun < self.history.len() => {
                let Block { epoch, time, requests, .. } = &self.history[self.begun];
                let large = if rng.random_bool(0.8) { 0 } else { usize::MAX };
                self.idle.extend(self.ledger.begin(*epoch, *time, requests, large).unwrap());
                self.begun += 1;
            }
            12..17 => {
                self.idle.pop_front().into_iter().for_each(|hashing| _ = threads.spawn(|| hashing.run()))
            }
            17 => self.idle.pop_back().into_iter().for_each(|hashing| _ = threads.spawn(|| hashing.run())),
            18 => self.idle.pop_front().into_iter().for_each(BlockHashing::run),
            19..28 if self.finished < self.begun => self.finish(),
            28..34 if self.committed < self.finished => {
                self.ledger.commit().unwrap();
                self.committed += 1;
            }
            34 if self.begun < self.history.len() => {
                self.take_a_detour(rng.random_range(self.committed..=self.begun))
            }
            35 => self.flush(),
            36 if rng.random_bool(0.3) => self.restart(),
            _ => self.check_reads(rng),
        }
    }

    fn finish(&mut self) {
        let (made, plain) = (self.ledger.finish().0, &self.history[self.finished].plain);
        assert_eq!(made.ledger_head, plain.ledger_head, "block {}", self.finished);
        assert_eq!((&made.entries, &made.effects), (&plain.entries, &plain.effects));
        assert_eq!((&made.page_hashes, &made.skipped), (&plain.page_hashes, &plain.skipped));
        assert_eq!(format!("{:?}", made.feeds), format!("{:?}", plain.feeds));
        self.finished += 1;
    }

    /// Begins a rival of the next block, and then undoes all but so many of the history's.
    fn take_a_detour(&mut self, kept: usize) {
        let Block { epoch, time, rival, .. } = &self.history[self.begun];
        self.ledger.begin(*epoch, *time, rival, 0).unwrap();
        (self.finished..self.begun).for_each(|_| self.finish());
        self.ledger.finish();
        (kept..=self.begun).for_each(|_| self.ledger.roll_back());
        (self.finished, self.begun) = (kept, kept);
    }

    fn flush(&mut self) {
        self.ledger.state().flush_all(|flush| self.pages.write(flush));
    }

    /// Opening checks the pages against the committed root. The old ledger's hashing may still be running.
    fn restart(&mut self) {
        self.flush();
        let (pages, tip) = (self.pages.clone(), self.ledger.tip().clone());
        self.ledger = Ledger::open(pages.clone(), pages.hashes(), tip, self.cache_bytes).unwrap();
        (self.finished, self.begun) = (self.committed, self.committed);
    }

    fn check_reads(&mut self, rng: &mut SeededRng) {
        let Some(block) = self.history[..self.committed].last() else { return };
        let root = block.plain.ledger_head.state_root;
        assert_eq!((self.ledger.state().committed_root(), &feeds_of(&mut self.ledger)), (root, &block.feeds));
        let feed =
            self.ledger.address_of(Slot::List(ListId::Feed(ClientId(rng.random_range(0..5))))).unwrap();
        let account = state_tree::FIRST_ACCOUNT + rng.random_range(0..SPREAD);
        let addresses = [0, feed, state_tree::FIRST_ACCOUNT, account];
        for (address, proof) in addresses.into_iter().zip(self.ledger.state().prove(&addresses).unwrap()) {
            proof.record(address, &root).unwrap();
        }
        let (index, held) =
            (ChunkIndex::of(PageIndex::of(addresses[rng.random_range(1..3)])), Held::default());
        self.ledger.state().draft_chunk(index, &held).finish().unwrap().verify(index, &held, &root).unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn overlapping_blocks_agree_with_one_at_a_time_through_detours_cold_pages_and_restarts(
        seed: u64,
        cache_pages in prop::sample::select(vec![0, 60, 120, 250, 4000]),
    ) {
        let (mut genesis, rng) = (genesis_of(seed), &mut SeededRng::seed_from_u64(seed));
        genesis.accounts.push(AccountRun { count: SPREAD, ..genesis.accounts[0] });
        let history = history(&genesis, rng);
        let mut follower = Follower::new(&genesis, &history, cache_pages * PAGE_BYTES);
        std::thread::scope(|threads| {
            while follower.committed < BLOCKS {
                follower.step(rng, threads);
            }
        });
        follower.restart();
    }
}
