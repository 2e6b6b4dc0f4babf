//! The tests of pending blocks and of fetching, which share one scene.

mod dealing;
mod fetch;
mod pending;

use epochal_protocol::{Block, BlockRef, Epoch, Operation, Payload};

use super::{PendingBlocks, Shard, Shards};
use crate::testing::Fixture;

/// A validator in view 1, with no blocks.
struct Scene {
    fixture: Fixture,
    pending: PendingBlocks,
}

fn at(block: &Block) -> BlockRef {
    block.header().reference()
}

impl Scene {
    fn new() -> Self {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        Self { fixture, pending: PendingBlocks::default() }
    }

    /// A block at height 1.
    fn first_block(&mut self, view: u64) -> Block {
        self.fixture.block(view, self.fixture.tree.root(), &self.fixture.root_qc())
    }

    /// Blocks of view 1 from height 1 up, each justified by its parent's QC.
    fn chain(&mut self, length: usize) -> Vec<Block> {
        let mut chain = vec![self.first_block(1)];
        while chain.len() < length {
            let parent = chain.last().unwrap();
            chain.push(self.fixture.block(1, at(parent), &self.fixture.qc(parent)));
        }
        chain
    }

    fn payload(&self) -> Payload {
        Payload::new([&self.fixture.node_request(1, &Operation::Close { epoch: Epoch(1) })])
    }

    /// A block at height 1, and three shards of which any two rebuild it.
    fn coded_block(&mut self, view: u64) -> (Block, Vec<Shard>) {
        let (root, justify, payload) = (self.fixture.tree.root(), self.fixture.root_qc(), self.payload());
        let shards = Shards::encode(payload.bytes(), 3);
        let mut block = self.fixture.block_with(view, root, &justify, payload);
        block.proposal.header.coding = Some(shards.coding());
        block.proposal = self.fixture.propose(block.proposal.header);
        let shards = shards.under(&block.proposal).collect();
        (block, shards)
    }

    /// Offers a header, and returns whether it was wanted.
    fn offer_header(&mut self, block: &Block) -> bool {
        let Fixture { cx, safety, tree, .. } = &self.fixture;
        let sighting = self.pending.sight(at(block), block.header(), safety, tree);
        if sighting.is_wanted {
            let proposal = block.proposal.clone().verify(&cx.committee).unwrap();
            self.pending.admit(cx, at(block), proposal, &sighting, safety, tree);
        }
        sighting.is_wanted
    }

    /// Delivers a whole block, which must be wanted.
    fn deliver(&mut self, block: &Block) {
        assert!(self.offer_header(block));
        self.pending.on_payload(at(block), block.payload.clone()).unwrap();
    }

    /// Shows the node a QC on the block.
    fn certify(&mut self, block: &Block) {
        self.fixture.safety.observe_qc(&self.fixture.qc(block));
    }
}
