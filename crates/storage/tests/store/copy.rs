//! A copy's tasks, over an old state or none, cut short by a power loss at every point.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochal_ledger::{CHUNK_DEPTH, ChunkIndex, Effects, Ledger, PageIndex};
use epochal_protocol::Epoch;
use epochal_storage::{
    Disk, EffectsMark, FaultyDisk, Lane, Options, StateSyncResult, StateSyncTask, Store, StoreError,
    SyncBegun, SyncProgress, SyncStart, Task, TaskResult, copy_data, verify_data,
};

use crate::chain::{BLOCKS, CHAIN};
use crate::node::{Node, finished, founded, hasty, options};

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

fn run(node: &mut Node, task: StateSyncTask<u64>) -> Result<TaskResult<u64>, StoreError> {
    Ok(node.run(Lane::Background, vec![Task::StateSync(task)])?.pop().unwrap())
}

fn write_chunks(node: &mut Node, server: &Ledger) -> Result<(), StoreError> {
    let (state, tip) = server.state_at_tip();
    run(node, StateSyncTask::Begin(SyncStart::Afresh))?;
    for index in [ChunkIndex::FIRST, ChunkIndex::FIRST.sibling(CHUNK_DEPTH - 1)] {
        let TaskResult::StateSync(StateSyncResult::Hashed(_, held)) = run(node, StateSyncTask::Hash(index))?
        else {
            panic!()
        };
        let chunk = state.draft_chunk(index, &held).finish().unwrap();
        let chunk = chunk.verify(index, &held, &tip.ledger_head.state_root).unwrap();
        run(node, StateSyncTask::Write(chunk, tip.ledger_head.position))?;
    }
    Ok(())
}

/// Says whether the store took the copy.
fn copy(node: &mut Node, server: &Ledger, effects: &[Effects]) -> Result<bool, StoreError> {
    write_chunks(node, server)?;
    follow(node, SERVED - 2, effects, 0)?;
    finish(node, COPIED, &[])
}

/// The disk of a node that held some blocks above its log, and has then copied a much later state.
pub fn synced_past_blocks() -> FaultyDisk {
    let (disk, (server, effects)) = (founded(0), server());
    let mut node = Node::open(&disk).unwrap();
    node.run_to(OLD).unwrap();
    assert!(copy(&mut node, &server, &effects).unwrap());
    disk
}

/// A node that has copied the true state into a store, whatever that held.
pub fn copied_into(store: Store) -> Node {
    let (mut node, (server, effects)) = (Node { store, ..Node::open(&founded(0)).unwrap() }, server());
    assert!(copy(&mut node, &server, &effects).unwrap());
    node
}

/// Says that all chunks are in, and that the effects have been followed to this height.
pub fn advance(height: usize, budget: usize) -> StateSyncTask<u64> {
    let head = CHAIN.ledger_head(height);
    let tail = EffectsMark { position: head.position, hash: head.effects_hash };
    let progress = SyncProgress { tail, settled: tail.position, newest: tail.position, left: Vec::new() };
    StateSyncTask::Advance { progress, budget }
}

/// Gives the store the effects that follow a height, newest first.
fn follow(node: &mut Node, base: usize, effects: &[Effects], budget: usize) -> Result<(), StoreError> {
    run(node, advance(base, budget))?;
    for effects in effects.rchunks(4) {
        run(node, StateSyncTask::KeepEffects(effects.to_vec()))?;
    }
    run(node, advance(COPIED, budget)).map(drop)
}

/// The effects follow that height.
fn finish(node: &mut Node, base: usize, effects: &[Effects]) -> Result<bool, StoreError> {
    follow(node, base, effects, usize::MAX)?;
    let finish =
        StateSyncTask::Finish { tip: CHAIN.tips[COPIED].clone(), commit_proof: CHAIN.commit_proof(COPIED) };
    let TaskResult::StateSynced(Some(state)) = run(node, finish)? else { return Ok(false) };
    (node.ledger, node.committed, node.appended) = (Some(state.ledger), COPIED, COPIED);
    Ok(true)
}

fn old_disk() -> FaultyDisk {
    let disk = founded(0);
    Node::open(&disk).unwrap().run_to(OLD).unwrap();
    disk
}

#[test]
fn the_store_is_catching_up_from_the_start_of_a_copy_until_a_commit_has_a_proof() {
    let ((server, effects), mut node) = (server(), Node::open(&old_disk()).unwrap());
    assert!(!node.store.is_catching_up());
    assert!(copy(&mut node, &server, &effects).unwrap() && node.store.is_catching_up());
    let after = [None, Some(CHAIN.commit_proof(COPIED))].map(|commit_proof| {
        let committed = epochal_storage::Committed { executions: Vec::new(), commit_proof };
        node.run(Lane::Log, vec![Task::Commit(committed)]).unwrap();
        node.store.is_catching_up()
    });
    assert_eq!(after, [true, false]);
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
                assert_eq!(node.gap.map(|gap| gap.end), Some(CHAIN.ledger_head(COPIED).position.next()));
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

/// Its last effects are not in the log, and are in no page on file either.
#[test]
fn a_copy_that_ends_in_memory_survives_a_power_loss_at_any_write_of_its_end_or_of_the_blocks_after() {
    let (server, effects) = server();
    for options in [hasty(), Options { cache_bytes: 4 << 10, ..options() }] {
        for changes in 0.. {
            let disk = old_disk().copy(changes);
            let mut node = Node::open_with(&disk, options.clone()).unwrap();
            write_chunks(&mut node, &server).unwrap();
            disk.fail_after(changes);
            let outcome = finish(&mut node, SERVED - 2, &effects);
            assert!(!matches!(outcome, Ok(false)), "the copy was refused");
            let copied = outcome.is_ok();
            let finished = copied && node.run_to(BLOCKS).is_ok();
            disk.lose_power();

            let mut again = Node::open_with(&disk, options.clone()).unwrap();
            assert!(!copied || again.committed >= node.promised.0.max(COPIED), "write {changes}");
            again.assert_whole();
            if finished {
                break;
            }
        }
    }
}

#[test]
fn the_last_effects_of_a_copy_reach_a_backup_and_a_verdict_and_are_kept_only_until_the_pages_have_them() {
    let ((server, effects), disk, backup) = (server(), old_disk(), FaultyDisk::new(0));
    let mut node = Node::open_with(&disk, hasty()).unwrap();
    write_chunks(&mut node, &server).unwrap();
    assert!(finish(&mut node, SERVED - 2, &effects).unwrap());
    assert!(disk.open("state.trail").unwrap().is_some());

    let copied = CHAIN.ledger_head(COPIED);
    assert_eq!(verify_data(&disk, &CHAIN.checkpoint).unwrap().state, Some(copied.position));
    assert_eq!(copy_data(&disk, Arc::new(backup), |_| ()).unwrap(), copied);
    let damaged = disk.copy(0);
    assert!(damaged.corrupt("state.trail", 100));
    assert!(Node::open_with(&damaged, hasty()).unwrap().ledger.is_none());

    node.run_to(BLOCKS).unwrap();
    assert!(disk.open("state.trail").unwrap().is_none());
}

/// A random power loss seldom drops one name, and a later sync of the folder hides that it could have.
#[test]
fn a_copy_that_is_reported_outlives_the_loss_of_every_name_that_was_not_synced() {
    let ((server, effects), disk) = (server(), old_disk());
    let mut node = Node::open_with(&disk, hasty()).unwrap();
    write_chunks(&mut node, &server).unwrap();
    let mut worst = None;
    follow(&mut node, SERVED - 2, &effects, usize::MAX).unwrap();
    let tip = CHAIN.tips[COPIED].clone();
    let finish = Task::StateSync(StateSyncTask::Finish { tip, commit_proof: CHAIN.commit_proof(COPIED) });
    let report = |task_result| {
        if let TaskResult::StateSynced(Some(_)) = task_result {
            worst = Some(disk.synced_copy());
        }
    };
    node.store.run::<u64>(Lane::Background, vec![finish], report).unwrap();

    let mut again = Node::open_with(&worst.expect("the copy was taken"), hasty()).unwrap();
    assert!(again.ledger.is_some() && again.committed == COPIED);
    again.assert_whole();
}

fn begin(node: &mut Node, start: SyncStart) -> SyncBegun {
    match run(node, StateSyncTask::Begin(start)).unwrap() {
        TaskResult::StateSync(StateSyncResult::Begun(begun)) => begun,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_sync_that_loses_power_at_any_write_goes_on_from_what_it_recorded_and_hashes_nothing() {
    let (server, effects) = server();
    let mut resumed_at = BTreeSet::new();
    for (budget, changes) in (0..60).flat_map(|changes| [(0, changes), (usize::MAX, changes)]) {
        let disk = FaultyDisk::new(changes);
        let mut node = Node::open(&disk).unwrap();
        write_chunks(&mut node, &server).unwrap();
        run(&mut node, advance(SERVED - 2, budget)).unwrap();
        disk.fail_after(changes);
        _ = follow(&mut node, SERVED - 2, &effects, budget)
            .and_then(|()| run(&mut node, advance(COPIED, budget)));
        disk.lose_power();

        let mut node = Node::open(&disk).unwrap();
        let progress = begin(&mut node, SyncStart::Resume).progress.expect("progress was recorded");
        assert!(progress.left.is_empty());
        resumed_at.insert(progress.tail.position);
        let has_effects = progress.tail.position == CHAIN.ledger_head(COPIED).position;
        let (base, effects) = if has_effects { (COPIED, &[][..]) } else { (SERVED - 2, &effects[..]) };
        assert!(finish(&mut node, base, effects).unwrap());
        node.assert_whole();
        assert!(disk.open("state.sync").unwrap().is_none());
    }
    assert_eq!(resumed_at.len(), 2);
}

/// The file lags the log, and the log lags the peer, so the repair needs effects from both, in that order.
#[test]
fn a_damaged_page_is_repaired_with_its_chunk_alone_and_the_repair_survives_a_power_loss() {
    let (server, effects) = server();
    let (state, tip) = server.state_at_tip();
    for options in [hasty(), Options { cache_bytes: 4 << 10, ..options() }] {
        let disk = founded(0);
        let mut node = Node::open_with(&disk, options.clone()).unwrap();
        node.run_to(SERVED - 2).unwrap();
        assert!(disk.corrupt("accounts.pages", 100));
        let index = ChunkIndex::of(PageIndex::FIRST_ACCOUNT);
        let begun = begin(&mut node, SyncStart::Repair(index));
        assert_eq!(begun.progress.unwrap().left, [(index, 0)]);

        let hashed = run(&mut node, StateSyncTask::Hash(index)).unwrap();
        let TaskResult::StateSync(StateSyncResult::Hashed(_, held)) = hashed else { panic!() };
        let chunk = state.draft_chunk(index, &held).finish().unwrap();
        let chunk = chunk.verify(index, &held, &tip.ledger_head.state_root).unwrap();
        run(&mut node, StateSyncTask::Write(chunk, tip.ledger_head.position)).unwrap();
        assert!(finish(&mut node, SERVED - 2, &effects).unwrap());
        node.assert_whole();
        disk.lose_power();
        let mut again = Node::open_with(&disk, options).unwrap();
        assert!(again.ledger.is_some() && again.committed == COPIED);
        again.assert_whole();
    }
}

#[test]
fn effects_are_read_backwards_from_the_log_across_segments_in_runs_of_any_size() {
    let mut node = Node::open(&finished()).unwrap();
    let mark = |height| {
        let head = CHAIN.ledger_head(height);
        EffectsMark { position: head.position, hash: head.effects_hash }
    };
    for (oldest, max_bytes) in [(0, 0), (0, 1 << 20), (3, 1500), (BLOCKS - 1, 1 << 20)] {
        let (after, mut reached) = (mark(oldest), mark(BLOCKS));
        while reached.hash != after.hash {
            let task = StateSyncTask::ReadEffects { requester: 0, after, until: reached.position, max_bytes };
            let read = node.run(Lane::Read, vec![Task::StateSync(task)]).unwrap().pop();
            let Some(TaskResult::StateSync(StateSyncResult::Effects { run: Some(run), .. })) = read else {
                panic!("{read:?}")
            };
            assert!(
                run.blocks.len() == 1
                    || run.blocks.iter().map(|(_, it)| it.bytes()).sum::<usize>() <= max_bytes
            );
            let end =
                run.blocks.iter().fold(run.start, |hash, (at, effects)| effects.extend_hash(*at, &hash));
            assert_eq!(end, reached.hash);
            reached = EffectsMark { position: run.blocks[0].0, hash: run.start };
        }
    }
}
