//! A liar's offers change nothing on the disk, and do not keep a later attempt from succeeding.

use epochal_ledger::{Effects, PAGE_BYTES, PageIndex};
use epochal_storage::{
    Disk, SalvageNeed, SalvageOffer, SalvageStep, SalvageWant, StateSyncResult, StateSyncTask, SyncStart,
    Task, TaskResult,
};

use crate::chain::BLOCKS;
use crate::node::{Node, finished};

fn run(node: &mut Node, task: StateSyncTask<u64>) -> TaskResult<u64> {
    let task = Task::StateSync(task);
    node.run(task.lane(), vec![task]).unwrap().remove(0)
}

/// Whether an attempt with one peer, which gives these offers, ends with a state.
fn attempt(node: &mut Node, mut offer: impl FnMut(SalvageWant) -> SalvageOffer) -> bool {
    let mut step = SalvageStep::Begin { depth: u64::MAX };
    for _ in 0..100 {
        step = match run(node, StateSyncTask::Salvage(step)) {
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

#[test]
fn false_effects_and_pages_waste_an_attempt_and_write_nothing() {
    let (disk, mut peer) = (finished(), Node::open(&finished()).unwrap());
    disk.remove("accounts.pages").unwrap();
    disk.remove(crate::archive::indexes(&disk)[1].split('.').next().unwrap()).unwrap();
    let mut node = Node::open(&disk).unwrap();
    assert!(node.ledger.is_none());
    run(&mut node, StateSyncTask::Begin(SyncStart::Resume));
    let changes = disk.changes();
    for page in [PageIndex(0), PageIndex(PageIndex::END.0 - 1)] {
        let mut was_asked_for_effects = false;
        let is_found = attempt(&mut node, |want| match want {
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

    assert!(attempt(&mut node, |want| match run(&mut peer, StateSyncTask::Offer(want, 0)) {
        TaskResult::StateSync(StateSyncResult::Offered { offer, .. }) => offer.unwrap(),
        other => panic!("{other:?}"),
    }));
    disk.lose_power();
    let mut node = Node::open(&disk).unwrap();
    assert_eq!(node.committed, BLOCKS);
    node.assert_whole();
}
