//! The blocks that have committed, until they are runs.
//!
//! The log lane only queues them. If the queue is full they are dropped, and leave a hole that is filled from the log later. So
//! the index can fall behind, and can neither hold up the log nor grow without bound.

use std::collections::VecDeque;

use epochal_ledger::{Execution, Posting};
use epochal_protocol::Entry;

/// The most memory that waiting blocks may hold. At a million transfers a second that is a third of a second's.
const MAX_BYTES: usize = 128 << 20;
/// What a block is charged for all but its entries and postings.
const BLOCK_BYTES: usize = 16 << 10;
/// Blocks that wait together make one run, up to about this many bytes.
const BATCH_BYTES: usize = 16 << 20;

/// The queue between the log lane and the threads that build runs.
#[derive(Default)]
pub struct Intake {
    waiting: VecDeque<(Execution, usize)>,
    bytes: usize,
    /// The position just before each batch that is being built.
    building: Vec<u64>,
    /// No block at or below this position will come.
    passed: u64,
}

fn before(block: &Execution) -> u64 {
    block.new_nodes.before().leaves()
}

fn bytes_of(block: &Execution) -> usize {
    let requests = block.entries.iter().filter_map(Entry::request).map(|(request, _)| request.bytes().len());
    let postings = block.feeds.iter().map(|growth| growth.postings.len() * size_of::<Posting>());
    BLOCK_BYTES + size_of_val(&block.entries[..]) + requests.chain(postings).sum::<usize>()
}

impl Intake {
    /// Queues as many of the next blocks as there is room for.
    pub fn offer(&mut self, blocks: Vec<Execution>) {
        for block in blocks.into_iter().filter(|block| !block.entries.is_empty()) {
            self.pass(block.ledger_head.position.0);
            if self.bytes < MAX_BYTES {
                let bytes = bytes_of(&block);
                self.bytes += bytes;
                self.waiting.push_back((block, bytes));
            }
        }
    }

    /// Notes that the log has come so far by other means than blocks, as at a start or after a state sync.
    pub fn pass(&mut self, position: u64) {
        self.passed = self.passed.max(position);
    }

    /// The oldest blocks, which are consecutive. They count as being built until they are given to [`Self::built`].
    pub fn take(&mut self) -> Vec<Execution> {
        let (mut batch, mut taken) = (Vec::<Execution>::new(), 0);
        while let Some((block, bytes)) = self.waiting.pop_front_if(|(next, _)| {
            taken < BATCH_BYTES && batch.last().is_none_or(|last| last.ledger_head.position.0 == before(next))
        }) {
            taken += bytes;
            batch.push(block);
        }
        self.bytes -= taken;
        self.building.extend(batch.first().map(before));
        batch
    }

    pub fn built(&mut self, batch: &[Execution]) {
        self.building.retain(|&position| Some(position) != batch.first().map(before));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Up to this position, whatever has no run will get none from a block.
    pub fn settled(&self) -> u64 {
        let first = self.waiting.front().map(|(block, _)| before(block));
        self.building.iter().copied().chain(first).fold(self.passed, u64::min)
    }
}
