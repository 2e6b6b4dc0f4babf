//! The tests of the parts that order blocks, and the steps that they share.

mod collecting;
mod complaints;
mod orderer;
mod proposer;
mod staying;
mod view_timer;
mod voter;

use epochal_protocol::{Block, BlockRef, Header, Qc};

use crate::testing::Fixture;

fn at(block: &Block) -> BlockRef {
    block.header().reference()
}

/// Fails views until the node under test leads one, or until another does.
fn fail_views_until(fixture: &mut Fixture, is_ours: bool) {
    while fixture.cx.leads(fixture.safety.view()) != is_ours {
        fixture.fail_view();
    }
}

/// Adds a block of the present view to the tree's head, with a header that `edit` has changed.
fn extend(fixture: &mut Fixture, justify: &Qc, edit: impl FnOnce(&mut Header)) -> Block {
    let mut block = fixture.block(fixture.safety.view().0, fixture.tree.head(), justify);
    edit(&mut block.proposal.header);
    assert!(fixture.tree.insert(at(&block), block.clone()));
    block
}
