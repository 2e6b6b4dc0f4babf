//! A copy's tasks, over an old state or none, cut short by a power loss at every point.

use epochal_ledger::{CHUNK_DEPTH, ChunkIndex, Effects, Ledger};
use epochal_protocol::Epoch;
use epochal_replica::{CopyStored, CopyTask, Lane, Stored, Task};
use epochal_storage::{FaultyDisk, StoreError};

use crate::chain::CHAIN;
use crate::node::{Node, founded};

const OLD: usize = 4;
/// The chunks are of this height, and the effects lead on to the next.
const SERVED: usize = 12;
const COPIED: usize = 16;

fn server() -> (Ledger, Vec<Effects>) {
    let (_, mut ledger) = CHAIN.genesis.in_memory().unwrap();
    let mut effects = Vec::new();
    for (height, block) in (1..=COPIED).zip(&CHAIN.blocks) {
        effects
            .push(ledger.execute(Epoch(1), block.header().time, block.payload.requests()).unwrap().effects);
        if height <= SERVED {
            ledger.commit().unwrap();
        }
    }
    (ledger, effects.split_off(SERVED - 2))
}

fn run(node: &mut Node, task: CopyTask) -> Result<Stored, StoreError> {
    Ok(node.run(Lane::Background, vec![Task::Copy(task)])?.pop().unwrap())
}

/// Says whether the store took the copy.
fn copy(node: &mut Node, server: &Ledger, effects: &[Effects]) -> Result<bool, StoreError> {
    let (state, tip) = server.state_at_tip();
    run(node, CopyTask::Begin)?;
    for index in [ChunkIndex::FIRST, ChunkIndex::FIRST.sibling(CHUNK_DEPTH - 1)] {
        let Stored::Copy(CopyStored::Hashed(_, held)) = run(node, CopyTask::Hash(index))? else { panic!() };
        let chunk = state.draft_chunk(index, &held).finish().unwrap();
        run(node, CopyTask::Write(chunk.verify(index, &held, &tip.statement.state_root).unwrap()))?;
    }
    run(node, CopyTask::Apply { effects: effects.to_vec(), except: Vec::new() })?;
    let finish = CopyTask::Finish { tip: CHAIN.tips[COPIED].clone(), seal: CHAIN.seal(COPIED) };
    Ok(matches!(run(node, finish)?, Stored::Copied(Some(_))))
}

fn old_disk() -> FaultyDisk {
    let disk = founded(0);
    Node::open(&disk).unwrap().run_to(OLD).unwrap();
    disk
}

#[test]
fn a_power_loss_leaves_the_old_state_or_none_or_the_new_and_the_copy_can_be_repeated() {
    let (server, effects) = server();
    for start in [old_disk(), FaultyDisk::new(0)] {
        for changes in 0.. {
            let disk = start.copy(changes);
            let mut node = Node::open(&disk).unwrap();
            disk.fail_after(changes);
            let finished = copy(&mut node, &server, &effects).is_ok();
            disk.lose_power();

            // Opening checks whatever state it finds against the chain's.
            let mut node = Node::open(&disk).unwrap();
            if finished {
                assert_eq!(node.committed, COPIED);
                assert_eq!(node.gap.map(|gap| gap.end), Some(CHAIN.statement(COPIED).position.next()));
                break;
            }
            assert!(node.ledger.is_none() || [OLD, COPIED].contains(&node.committed));
            assert!(copy(&mut node, &server, &effects).unwrap());
            assert_eq!(Node::open(&disk).unwrap().committed, COPIED);
        }
    }
}

#[test]
fn pages_that_do_not_give_the_root_are_not_taken_for_a_state() {
    let (server, disk) = (server().0, old_disk());
    assert!(!copy(&mut Node::open(&disk).unwrap(), &server, &[]).unwrap());
    assert!(Node::open(&disk).unwrap().ledger.is_none());
}
