//! Salvage finds the state among rotten and false offers, and writes nothing until it has.

use std::sync::Arc;

use epochal_ledger::{ChunkIndex, Effects, PAGE_BYTES, PageIndex};
use epochal_protocol::{Epoch, Time};
use epochal_storage::{
    Committed, Disk, FaultyDisk, Lane, SalvageNeed, SalvageOffer, SalvageStep, SalvageWant, StateSyncResult,
    StateSyncTask, Store, SyncStart, Task, TaskResult,
};

use crate::chain::{BLOCKS, genesis, transfer};
use crate::node::{Node, finished, options};

fn run(store: &Store, task: StateSyncTask<u64>) -> TaskResult<u64> {
    let (task, mut results) = (Task::StateSync(task), Vec::new());
    store.run(task.lane(), vec![task], |result| results.push(result)).unwrap();
    results.remove(0)
}

/// Whether an attempt with one peer, which gives these offers, ends with a state.
fn attempt(store: &Store, mut offer: impl FnMut(SalvageWant) -> SalvageOffer) -> bool {
    let mut step = SalvageStep::Begin { depth: u64::MAX };
    for _ in 0..100 {
        step = match run(store, StateSyncTask::Salvage(step)) {
            TaskResult::StateSync(StateSyncResult::Salvage(need)) => match need {
                SalvageNeed::Ask(want) => SalvageStep::Continue(vec![offer(want)]),
                SalvageNeed::Continue => SalvageStep::Continue(Vec::new()),
                SalvageNeed::Adopt => SalvageStep::Adopt,
                SalvageNeed::Retry => return false,
            },
            TaskResult::StateSynced(state) => return state.is_some(),
            other => panic!("{other:?}"),
        };
    }
    panic!("the attempt does not end");
}

fn offer_of(peer: &Store, want: SalvageWant) -> SalvageOffer {
    match run(peer, StateSyncTask::Offer(want, 0)) {
        TaskResult::StateSync(StateSyncResult::Offered { offer, .. }) => offer.unwrap(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn false_effects_and_pages_waste_an_attempt_and_write_nothing() {
    let (disk, peer) = (finished(), Node::open(&finished()).unwrap());
    disk.remove("accounts.pages").unwrap();
    disk.remove(crate::archive::indexes(&disk)[1].split('.').next().unwrap()).unwrap();
    let node = Node::open(&disk).unwrap();
    assert!(node.ledger.is_none());
    run(&node.store, StateSyncTask::Begin(SyncStart::Resume));
    let changes = disk.changes();
    for page in [PageIndex(0), PageIndex(PageIndex::END.0 - 1)] {
        let mut was_asked_for_effects = false;
        let is_found = attempt(&node.store, |want| match want {
            SalvageWant::Effects { after, .. } => {
                was_asked_for_effects = true;
                SalvageOffer {
                    effects: vec![(after, Effects::from_words([(page, 0, [7; 8])]))],
                    ..SalvageOffer::default()
                }
            }
            SalvageWant::Pages(..) => {
                SalvageOffer { pages: [(0, Box::new([7; PAGE_BYTES]))].into(), ..SalvageOffer::default() }
            }
        });
        assert!(was_asked_for_effects && !is_found && disk.changes() == changes);
    }

    assert!(attempt(&node.store, |want| offer_of(&peer.store, want)));
    disk.lose_power();
    let mut node = Node::open(&disk).unwrap();
    assert_eq!(node.committed, BLOCKS);
    node.assert_whole();
}

/// A state of 200 pages of accounts, of which every fourth from the `first` has rotted. The first few have effects to be redone.
fn rotten_from(first: u64) -> FaultyDisk {
    let (disk, mut genesis) = (FaultyDisk::new(0), genesis());
    genesis.accounts[0].count = 200 * 128;
    let network = Store::init(Arc::new(disk.clone()), &genesis, std::iter::empty()).unwrap().network;
    let (store, recovered) =
        Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options()).unwrap();
    let requests = Vec::from_iter((0..50).map(|nth| transfer(network, nth)));
    let execution = recovered.state.unwrap().ledger.execute(Epoch(1), Time(1000), &requests).unwrap();
    let commit = Task::Commit(Committed { executions: vec![(None, execution)], commit_proof: None });
    store.run::<u64>(Lane::Log, vec![commit, Task::Sync], drop).unwrap();
    (first..200)
        .step_by(4)
        .for_each(|page| assert!(disk.corrupt("accounts.pages", page * PAGE_BYTES as u64 + 31)));
    disk
}

#[test]
fn two_holders_mend_each_others_rot_in_a_hundred_places_however_often_they_have_restarted() {
    for start in [SyncStart::Resume, SyncStart::Repair(ChunkIndex::of(PageIndex::FIRST_ACCOUNT))] {
        let stall = |disk: &FaultyDisk| {
            let (store, _) =
                Store::open(Arc::new(disk.clone()), Arc::new(FaultyDisk::new(0)), options()).unwrap();
            run(&store, StateSyncTask::Begin(start));
            run(&store, StateSyncTask::Hash(ChunkIndex::of(PageIndex::FIRST_ACCOUNT)));
            store
        };
        let [ours, peer] = [0, 2].map(rotten_from).map(|disk| {
            stall(&disk);
            stall(&disk)
        });
        assert!(attempt(&ours, |want| offer_of(&peer, want)), "the search gave up after {start:?}");
    }
}
