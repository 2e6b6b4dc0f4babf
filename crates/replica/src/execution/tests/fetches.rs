//! The executor alone, over a state that is many times its cache.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use epochal_ledger::{
    AccountRun, BadGenesis, Damage, Genesis, GenesisClient, InheritedTags, Ledger, MemoryPages, Page,
    PageIndex, PageSource, Tip,
};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    AccountId, ClientId, CommitProof, Domain, Epoch, KeyTag, MemberId, NetworkId, Operation, Payload,
    Reference, Request, RequestId, Sender, Sequence, SigningDomain, Time, Transfer,
};

use crate::execution::*;
use crate::testing::{self, node_key};
use crate::{CallError, CallId};

const ACCOUNTS: u64 = 100_000;
const CACHE_BYTES: usize = 256 << 10;
/// Far beyond the pages that warm the cache, and on pages of their own.
const COLD: [AccountId; 3] = [AccountId(70_000), AccountId(80_000), AccountId(90_000)];

const PAYER: Sender = Sender::Client(ClientId(0));

fn tag(nth: u64) -> KeyTag {
    KeyTag(u128::from(nth).to_le_bytes())
}

/// Counts the reads of accounts' pages, and of all the others.
#[derive(Default)]
struct CountedPages {
    pages: MemoryPages,
    reads: AtomicUsize,
    other_reads: AtomicUsize,
}

impl PageSource for CountedPages {
    fn read(&self, page: PageIndex, into: &mut Page) -> Result<(), Damage> {
        self.reads.fetch_add(usize::from(page >= PageIndex::FIRST_ACCOUNT), Ordering::Relaxed);
        self.other_reads.fetch_add(usize::from(page < PageIndex::FIRST_ACCOUNT), Ordering::Relaxed);
        self.pages.read(page, into)
    }
}

/// A warm executor, with the fetches that it has issued and the test has yet to run.
struct Rig {
    executor: Executor,
    source: Arc<CountedPages>,
    fetches: Vec<Fetch>,
    time: Time,
}

impl Rig {
    fn new() -> Self {
        Self::with_owners(1)
    }

    fn with_owners(owners: u32) -> Self {
        Self::founded(testing::genesis(&[1]), owners, CACHE_BYTES)
    }

    /// Its tree of tags is ten times its cache, which has room for the pages of one block.
    fn with_tags() -> Self {
        let mut slots = Vec::from_iter((0..200_000u32).map(|nth| Domain::TAG.digest(&nth)));
        slots.sort_unstable();
        let tags = Some(InheritedTags::listed(slots[0], slots));
        Self::founded(Genesis { tags, ..testing::genesis(&[1]) }, 1, 5 * CACHE_BYTES)
    }

    fn founded(mut genesis: Genesis, owners: u32, cache_bytes: usize) -> Self {
        let (currency, first_owner) = (genesis.rules.stake_currency, ClientId(0));
        genesis.clients =
            vec![GenesisClient { member: MemberId(0), key: node_key(9).public() }; owners as usize];
        genesis.accounts = vec![AccountRun { count: ACCOUNTS, balance: 100, currency, first_owner, owners }];
        let (source, mut hashes) = (Arc::new(CountedPages::default()), BTreeMap::new());
        let built = genesis.build::<BadGenesis>(std::iter::empty(), |index, page, hash| {
            source.pages.insert(index, page);
            hashes.insert(index, hash);
            Ok(())
        });
        let ledger_head = built.unwrap().ledger_head;
        let tip = Tip { ledger_head, frontier: Frontier::default() };
        let ledger = Ledger::open(source.clone(), hashes, tip, cache_bytes).unwrap();
        let mut rig = Self { executor: Executor::default(), source, fetches: Vec::new(), time: genesis.time };
        rig.command(Command::Open(Box::new(ledger), Some(CommitProof::Checkpoint(Arc::new(ledger_head)))));
        while let Some(warming) = rig.fetches.pop() {
            assert!(warming.is_warming() && !warming.is_urgent());
            rig.give(ExecutorInput::Fetched(warming.run()));
        }
        rig
    }

    /// Gives an input, and returns the reports that follow, without those about the cache.
    fn give(&mut self, input: ExecutorInput) -> Vec<Report> {
        self.executor.handle(input);
        let mut reports = Vec::new();
        loop {
            for output in self.executor.advance(self.time) {
                match output {
                    ExecutorOutput::Fetch(fetch) => self.fetches.push(fetch),
                    ExecutorOutput::Hash(job) => self.executor.handle(ExecutorInput::Hashed(job.run())),
                    ExecutorOutput::Report(Report::Room { .. } | Report::Warm | Report::Flush(_)) => {}
                    ExecutorOutput::Report(report) => reports.push(report),
                }
            }
            if !self.executor.is_busy() {
                return reports;
            }
        }
    }

    fn command(&mut self, command: Command) -> Vec<Report> {
        self.give(ExecutorInput::Command(command))
    }

    /// Sends a block of one transfer, whose sequence is the block's serial number.
    fn execute(&mut self, serial: u64, from: AccountId, to: AccountId) -> Vec<Report> {
        let transfers = vec![Transfer { from, to, amount: 1, reference: Reference::ZERO }];
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(serial) };
        let operation = Operation::Transfers { all_or_nothing: false, transfers };
        let payload = Payload::new([&Request::sign(NetworkId::ZERO, &node_key(9), id, &operation).unwrap()]);
        self.time = self.time.next();
        self.command(Command::Execute { serial, epoch: Epoch(1), time: self.time, payload })
    }

    /// Sends a block of voids, each of whose tags is its sequence.
    fn execute_tagged(&mut self, serial: u64, sequences: std::ops::Range<u64>) -> Vec<Report> {
        let void = |sequence| {
            let (id, key) = (RequestId { sender: PAYER, sequence: Sequence(sequence) }, node_key(9));
            let body = Request::body_with_tag(id, &Operation::Void, Time(u64::MAX), tag(sequence));
            let signature = key.sign(NetworkId::ZERO, SigningDomain::Request, &body);
            Request::assemble(key.public(), &body, signature).unwrap()
        };
        let payload = Payload::new(&Vec::from_iter(sequences.map(void)));
        self.time = self.time.next();
        self.command(Command::Execute { serial, epoch: Epoch(1), time: self.time, payload })
    }

    /// Runs fetches until there are none. Returns the last reports, and how many pages of tags the fetches and the executor read.
    fn finish_all(&mut self) -> (Vec<Report>, usize, usize) {
        let (source, mut reports, mut ahead, mut blocking) = (self.source.clone(), Vec::new(), 0, 0);
        let reads = || source.other_reads.swap(0, Ordering::Relaxed);
        reads();
        while let Some(fetch) = self.fetches.pop() {
            let fetched = fetch.run();
            ahead += reads();
            reports = self.give(ExecutorInput::Fetched(fetched));
            blocking += reads();
        }
        (reports, ahead, blocking)
    }

    fn read(&mut self, account: AccountId) -> Vec<Report> {
        self.command(Command::Query(Query::Balances(vec![(CallId(1), crate::Subject::Account(account))])))
    }

    /// Runs one of the waiting fetches, and checks that the executor then reads no account itself.
    fn finish_fetch(&mut self, nth: usize) -> Vec<Report> {
        let fetched = self.fetches.remove(nth).run();
        let reads = self.source.reads.load(Ordering::Relaxed);
        let reports = self.give(ExecutorInput::Fetched(fetched));
        assert_eq!(self.source.reads.load(Ordering::Relaxed), reads);
        reports
    }
}

#[test]
fn a_read_of_a_cold_account_delays_no_block() {
    let mut rig = Rig::new();
    assert!(rig.read(COLD[0]).is_empty());
    assert!(rig.execute(0, COLD[1], COLD[2]).is_empty());
    assert_eq!(Vec::from_iter(rig.fetches.iter().map(Fetch::is_urgent)), [false, true]);
    assert!(!rig.fetches.iter().any(Fetch::is_warming));
    assert!(matches!(rig.finish_fetch(1)[..], [Report::Executed(0, ..)]));
    assert!(matches!(&rig.finish_fetch(0)[..], [Report::Balances(answers)] if answers[0].1.is_ok()));
}

#[test]
fn a_read_waits_apart_for_the_page_of_its_accounts_owner_too() {
    let mut rig = Rig::with_owners(8_000);
    rig.read(COLD[0]);
    assert!(rig.finish_fetch(0).is_empty());
    assert!(matches!(&rig.finish_fetch(0)[..], [Report::Balances(answers)] if answers[0].1.is_ok()));
}

#[test]
fn the_pages_of_queued_blocks_are_fetched_together_and_the_blocks_are_executed_in_order() {
    let mut rig = Rig::new();
    rig.execute(0, COLD[0], COLD[1]);
    rig.execute(1, COLD[1], COLD[2]);
    assert!(rig.finish_fetch(1).is_empty());
    assert!(matches!(rig.finish_fetch(0)[..], [Report::Executed(0, ..), Report::Executed(1, ..)]));
}

#[test]
fn a_roll_back_cancels_a_block_that_waits_for_its_pages() {
    let mut rig = Rig::new();
    rig.execute(0, COLD[0], COLD[1]);
    rig.command(Command::RollBack { kept: 0 });
    rig.execute(1, COLD[1], COLD[2]);
    assert!(rig.finish_fetch(0).is_empty());
    let reports = rig.finish_fetch(0);
    assert!(
        matches!(&reports[..], [Report::Executed(1, execution, _)] if execution.ledger_head.position.0 == 1)
    );
}

#[test]
fn a_damaged_page_fails_the_ledger_and_every_waiting_read_is_told_to_retry() {
    let mut rig = Rig::new();
    let address = epochal_protocol::state_tree::address_of(COLD[0]).unwrap();
    rig.source.pages.insert(PageIndex::of(address), &[7; epochal_ledger::PAGE_BYTES]);
    rig.read(COLD[0]);
    rig.read(COLD[1]);
    let fetched = rig.fetches.remove(0).run();
    let mut reports = rig.give(ExecutorInput::Fetched(fetched));
    assert!(matches!(reports.pop(), Some(Report::Failed(Fatal::Damage(_)))));
    reports.extend(rig.read(COLD[2]));
    let is_refusal = |report: &Report| matches!(report, Report::Balances(answers) if matches!(answers[..], [(_, Err(CallError::CatchingUp))]));
    assert!(reports.len() == 3 && reports.iter().all(is_refusal), "{reports:?}");
}

#[test]
fn the_paths_of_a_blocks_tags_are_read_ahead() {
    let mut rig = Rig::with_tags();
    // The first block finds the place of the member's count, which then stays cached.
    rig.execute_tagged(0, 0..1);
    rig.finish_all();
    assert!(rig.execute_tagged(1, 1..31).is_empty());
    let (reports, ahead, blocking) = rig.finish_all();
    assert!(matches!(&reports[..], [Report::Executed(1, done, _)] if done.entries.len() == 30));
    assert!(ahead > 30 && blocking < 3, "{ahead} pages were read ahead, and {blocking} by the executor");
}

#[test]
fn a_question_about_cold_tags_delays_no_block_and_sees_only_what_is_committed() {
    let mut rig = Rig::with_tags();
    rig.execute_tagged(0, 0..1);
    rig.finish_all();
    let asked = Vec::from_iter((0..30).map(|nth| (PAYER, tag(nth))));
    assert!(rig.command(Command::Query(Query::Tags(asked))).is_empty());
    let waiting = std::mem::take(&mut rig.fetches);
    assert!(!waiting.iter().any(Fetch::is_urgent));
    assert!(matches!(rig.execute_tagged(1, 0..0)[..], [Report::Executed(1, ..)]));

    rig.fetches = waiting;
    let (reports, _, blocking) = rig.finish_all();
    let [Report::Tags(answers)] = &reports[..] else { panic!("{reports:?}") };
    assert!(answers.len() == 30 && answers.iter().all(|(_, answer)| !answer.is_used && answer.count == 0));
    assert!(blocking < 3, "the executor read {blocking} pages");
}
