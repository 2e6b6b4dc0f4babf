//! The executor alone, with hashers that run only when the test says so.

use std::sync::Arc;

use epochal_protocol::{CommitProof, Entry, Epoch, Payload};

use super::congestion::{blocks_of_batches, ledger};
use crate::execution::*;

#[derive(Default)]
struct Rig {
    executor: Executor,
    jobs: Vec<HashJob>,
    /// Each result's serial number and entries.
    results: Vec<(u64, Vec<Entry>)>,
    commit_proofs: Vec<CommitProof>,
}

impl Rig {
    fn open() -> Self {
        let mut rig = Self::default();
        rig.give([Command::Open(Box::new(ledger(64 << 20).0), None)].map(ExecutorInput::Command));
        rig
    }

    fn give(&mut self, inputs: impl IntoIterator<Item = ExecutorInput>) {
        inputs.into_iter().for_each(|input| self.executor.handle(input));
        loop {
            for output in self.executor.advance(Default::default()) {
                match output {
                    ExecutorOutput::Fetch(fetch) => self.executor.handle(ExecutorInput::Fetched(fetch.run())),
                    ExecutorOutput::Hash(job) => self.jobs.push(job),
                    ExecutorOutput::Report(Report::Executed(serial, execution, _)) => {
                        self.commit_proofs.push(CommitProof::Checkpoint(Arc::new(execution.ledger_head)));
                        self.results.push((serial, execution.entries));
                    }
                    ExecutorOutput::Report(Report::Failed(fatal)) => panic!("{fatal}"),
                    ExecutorOutput::Report(_) => {}
                }
            }
            if !self.executor.is_busy() {
                return;
            }
        }
    }

    fn execute(&mut self, first_serial: u64, blocks: &[Vec<Entry>]) {
        self.give((first_serial..).zip(blocks).map(|(serial, entries)| {
            let payload = Payload::new(entries.iter().filter_map(|entry| Some(entry.request()?.0)));
            ExecutorInput::Command(Command::Execute {
                serial,
                epoch: Epoch(1),
                time: entries[0].time,
                payload,
            })
        }));
    }

    fn hash(&mut self, nth: usize) {
        let hashed = self.jobs.remove(nth).run();
        self.give([ExecutorInput::Hashed(hashed)]);
    }

    fn serials(&self) -> Vec<u64> {
        self.results.iter().map(|&(serial, _)| serial).collect()
    }
}

#[test]
fn a_lone_block_of_modest_size_waits_for_no_other_thread() {
    let mut rig = Rig::open();
    rig.execute(0, &blocks_of_batches(1));
    assert_eq!((rig.jobs.len(), rig.serials()), (0, vec![0]));
}

#[test]
fn a_backlog_runs_ahead_of_its_hashes_by_three_blocks_and_is_reported_in_order() {
    let (mut rig, blocks) = (Rig::open(), blocks_of_batches(5));
    rig.execute(0, &blocks);
    assert_eq!((rig.jobs.len(), rig.serials()), (3, vec![]));
    rig.hash(1);
    assert_eq!((rig.jobs.len(), rig.serials()), (2, vec![]));
    rig.hash(0);
    assert_eq!((rig.jobs.len(), rig.serials()), (3, vec![0, 1]));

    let commit_proof = rig.commit_proofs[1].clone();
    rig.give([ExecutorInput::Command(Command::Commit { blocks: 2, commit_proof })]);
    (0..3).rev().for_each(|nth| rig.hash(nth));
    assert_eq!(rig.results, Vec::from_iter((0..).zip(blocks)));
}

#[test]
fn a_roll_back_needs_no_hasher_and_a_late_one_does_no_harm() {
    let (mut rig, blocks) = (Rig::open(), blocks_of_batches(4));
    rig.execute(0, &blocks);
    rig.give([ExecutorInput::Command(Command::RollBack { kept: 1 })]);
    rig.execute(10, &blocks[1..3]);
    assert_eq!((rig.jobs.len(), rig.serials()), (5, vec![0, 1, 2]));
    (0..3).for_each(|_| rig.hash(0));
    assert_eq!(rig.serials(), [0, 1, 2]);
    (0..2).for_each(|_| rig.hash(0));
    assert_eq!(rig.serials(), [0, 1, 2, 10, 11]);
    let heads = Vec::from_iter(rig.commit_proofs.iter().map(CommitProof::ledger_head));
    assert_eq!(heads[1..3], heads[3..]);
}
