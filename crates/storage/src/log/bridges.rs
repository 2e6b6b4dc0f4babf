//! Keeps the nodes of the log tree by which proofs cross a gap, so that lost entries take no earlier receipt with them.
//!
//! An entry's proof needs subtrees to its right, and any of those may end in a segment that is lost one day. They all follow from
//! the peaks of the tree before that segment, and the largest subtrees that continue from there. So those few dozen hashes are
//! kept apart from the segment. A node that never held it keeps what a peer's proof showed instead.
//!
//! They are not trusted: a proof that uses one is verified before it is served.

use epochal_ledger::grow_log_tree;
use epochal_protocol::log_tree::{Frontier, RangeProof, Subtree, cover};
use epochal_protocol::{Entry, Hash, Position, ProvedEntries};

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::catalog::Segment;
use crate::log::index::leaves_of;
use crate::log::reader::Reader;

/// Keeps the bridge over a closed segment, unless it has one or cannot be read.
pub fn keep_over(dir: &DataDir, segment: &Segment) -> Result<()> {
    let leaves = &segment.leaves;
    if leaves.start == 0 || segment.is_growing() || dir.bridge_file().spans(dir.disk(), leaves)? {
        return Ok(());
    }
    let (mut reader, mut nodes) = (Reader::new(dir), Vec::new());
    let within = cover(leaves.start..u64::MAX).take_while(|&subtree| leaves_of(subtree).end <= leaves.end);
    for subtree in cover(0..leaves.start).chain(within) {
        let Some(hash) = reader.held_node(subtree, leaves.end)? else { return Ok(()) };
        nodes.push((subtree, hash));
    }
    dir.bridge_file().add_segment(dir.disk(), leaves, nodes)
}

/// Keeps those of these nodes that end in a gap.
pub fn keep(dir: &DataDir, nodes: Vec<(Subtree, Hash)>) -> Result<()> {
    let gaps = Vec::from_iter(dir.catalog().missing());
    dir.bridge_file().add_for_gaps(dir.disk(), &gaps, nodes)
}

/// Keeps those nodes of a peer's verified proof, in the log of length `under`, that end in a gap.
pub fn keep_from(
    dir: &DataDir,
    ProvedEntries { entries, proof }: ProvedEntries,
    under: Position,
) -> Result<()> {
    let Some(last) = entries.last() else { return Ok(()) };
    anchor_after(dir, &entries, &proof);
    let nodes = cover(last.position.0..under.0).zip(proof.after);
    keep(dir, nodes.filter(|&(subtree, hash)| dir.catalog().bridge_node(subtree) != Some(hash)).collect())
}

/// Makes an anchor of the root that the log has after some entries, whose proof has been verified.
pub fn anchor_after(dir: &DataDir, entries: &[Entry], proof: &RangeProof) {
    let first = entries.first().and_then(|first| first.position.0.checked_sub(1));
    if let Some(before) = first.and_then(|first| Frontier::new(first, proof.before.clone())) {
        let nodes = grow_log_tree(before, entries);
        dir.catalog().lineage.anchor(nodes.after().leaves(), nodes.after().root());
    }
}

/// Gives the catalog the nodes that end in its gaps.
pub fn load(dir: &DataDir) -> Result<()> {
    let gaps = Vec::from_iter(dir.catalog().missing());
    if let Some(nodes) = dir.bridge_file().read_if_new(dir.disk(), gaps)? {
        dir.catalog().set_kept_bridges(nodes);
    }
    Ok(())
}
