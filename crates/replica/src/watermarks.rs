//! How far the log has got on disk, which is a little behind the ledger, and the tasks that wait for it to get further.

use epochal_protocol::{Entry, Position};

use crate::Task;

/// Blocks and commits that may wait for the log's lane. Beyond that the node takes on no more, and falls behind.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// What a task, or an entry of a commit, is counted as beside its requests.
const OVERHEAD_BYTES: usize = 512;

/// The number of waiting tasks is bounded by the parts that make them.
#[derive(Debug)]
pub(crate) struct LogWatermarks {
    written: Position,
    synced: Position,
    /// How far the syncs that have been asked for will reach.
    syncing: Position,
    await_write: Vec<(Position, Task)>,
    await_sync: Vec<(Position, Task)>,
    /// The bytes that the lane was given before its last report, and since. It takes all that waits at once, so what
    /// it was given before one report has been written by the next.
    unwritten: [usize; 2],
}

impl LogWatermarks {
    pub fn new(at: Position) -> Self {
        Self {
            written: at,
            synced: at,
            syncing: at,
            await_write: Vec::new(),
            await_sync: Vec::new(),
            unwritten: [0; 2],
        }
    }

    /// Counts a task that goes to the disk. Gives a sync if one is needed to make the lane report.
    pub fn count(&mut self, task: &Task) -> Option<Task> {
        let entry_bytes =
            |entry: &Entry| OVERHEAD_BYTES + entry.request().map_or(0, |(request, _)| request.bytes().len());
        let bytes = match task {
            Task::Append(_, block) => block.payload.bytes().len(),
            Task::Commit(committed) => {
                committed.executions.iter().flat_map(|(_, it)| &it.entries).map(entry_bytes).sum()
            }
            _ => return None,
        };
        let was_congested = self.is_congested();
        self.unwritten[1] += OVERHEAD_BYTES + bytes;
        (!was_congested && self.is_congested()).then_some(Task::Sync)
    }

    /// Whether the disk is so far behind that new blocks and replayed entries must wait. A report is then on its way.
    pub fn is_congested(&self) -> bool {
        self.unwritten.iter().sum::<usize>() > MAX_UNWRITTEN_BYTES
    }

    /// Gives the task back if it can run now, and otherwise keeps it.
    pub fn when_written(&mut self, position: Position, task: Task) -> Option<Task> {
        if position <= self.written {
            return Some(task);
        }
        self.await_write.push((position, task));
        None
    }

    /// Gives the task back if it can run now. Otherwise keeps it, and gives a sync unless one is already under way.
    pub fn when_synced(&mut self, position: Position, task: Task) -> Option<Task> {
        if position <= self.synced {
            return Some(task);
        }
        self.await_sync.push((position, task));
        if position <= self.syncing {
            return None;
        }
        self.syncing = position;
        Some(Task::Sync)
    }

    pub fn cancel_flushes(&mut self) {
        self.await_sync.retain(|(_, task)| !matches!(task, Task::Flush(_)));
    }

    /// Takes the disk's report, and gives the tasks that can now run.
    pub fn advance(&mut self, written: Position, synced: Position) -> impl Iterator<Item = Task> {
        debug_assert!(synced <= written, "only what was written is synced");
        // State sync moves the log from another lane, so reports can overtake one another.
        let (written, synced) = (written.max(self.written), synced.max(self.synced));
        (self.written, self.synced) = (written, synced);
        self.unwritten = [self.unwritten[1], 0];
        let next_report = self.is_congested().then_some(Task::Sync);
        let written = self.await_write.extract_if(.., move |(needs, _)| *needs <= written);
        let synced = self.await_sync.extract_if(.., move |(needs, _)| *needs <= synced);
        written.chain(synced).map(|(_, task)| task).chain(next_report)
    }
}

#[cfg(test)]
mod tests {
    use epochal_ledger::Flush;
    use epochal_protocol::Epoch;

    use super::*;
    use crate::Requester;
    use crate::testing::node;

    fn read() -> Task {
        Task::ReadCheckpoints { requester: Requester::Peer(node(1)), from: Epoch(0), limit: 1 }
    }

    fn flush() -> Task {
        Task::Flush(Flush { pages: Vec::new(), as_of: Position(0), redo_from: None })
    }

    fn advance(log: &mut LogWatermarks, written: u64, synced: u64) -> Vec<Task> {
        log.advance(Position(written), Position(synced)).collect()
    }

    #[test]
    fn a_read_waits_for_the_write_and_a_flush_for_the_sync() {
        let mut log = LogWatermarks::new(Position(5));
        assert!(log.when_written(Position(5), read()).is_some());
        assert!(matches!(log.when_synced(Position(5), flush()), Some(Task::Flush(_))));

        assert!(log.when_written(Position(7), read()).is_none());
        log.when_synced(Position(7), flush());
        assert!(advance(&mut log, 6, 6).is_empty());
        assert!(matches!(advance(&mut log, 7, 6)[..], [Task::ReadCheckpoints { .. }]));
        assert!(matches!(advance(&mut log, 7, 7)[..], [Task::Flush(_)]));
    }

    #[test]
    fn a_sync_is_asked_for_unless_one_under_way_will_reach_far_enough() {
        let mut log = LogWatermarks::new(Position(0));
        assert!(matches!(log.when_synced(Position(7), flush()), Some(Task::Sync)));
        assert!(log.when_synced(Position(7), flush()).is_none());
        assert!(matches!(log.when_synced(Position(8), flush()), Some(Task::Sync)));
    }

    #[test]
    fn a_report_that_was_overtaken_moves_nothing_back() {
        let mut log = LogWatermarks::new(Position(0));
        advance(&mut log, 9, 9);
        advance(&mut log, 3, 3);
        assert!(log.when_written(Position(9), read()).is_some());
        assert!(matches!(log.when_synced(Position(9), flush()), Some(Task::Flush(_))));
    }

    #[test]
    fn cancelling_drops_the_flushes_and_nothing_else() {
        let mut log = LogWatermarks::new(Position(0));
        log.when_synced(Position(1), flush());
        log.when_synced(Position(1), read());
        log.cancel_flushes();
        assert!(matches!(advance(&mut log, 1, 1)[..], [Task::ReadCheckpoints { .. }]));
    }

    #[test]
    fn a_disk_that_falls_behind_is_congested_until_it_has_caught_up() {
        let mut log = LogWatermarks::new(Position(0));
        let commit = Task::Commit(epochal_storage::Committed { executions: Vec::new(), commit_proof: None });
        let syncs = (0..2 * MAX_UNWRITTEN_BYTES / OVERHEAD_BYTES).filter_map(|_| log.count(&commit)).count();
        assert!(log.is_congested() && syncs == 1);
        // That may be the report of an earlier batch.
        assert!(matches!(advance(&mut log, 0, 0)[..], [Task::Sync]) && log.is_congested());
        assert!(advance(&mut log, 0, 0).is_empty() && !log.is_congested());
    }
}
