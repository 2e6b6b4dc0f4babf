//! Which segment holds which part of the history, and what each is waiting for.
//!
//! Every lane consults the catalog, so nothing here touches a disk. No listed segment lies wholly within another,
//! so the segment that starts last at or before a leaf is the only one that need be asked for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::log_tree::Subtree;
use epochal_protocol::{Hash, LedgerHead, Position};
use parking_lot::RwLock;

use crate::disk::parity;
use crate::file_names::{INDEX, Kind, LOST, MANIFEST, SegmentName, SenderRanges};
use crate::log::anchors::Lineage;
use crate::log::index::OpenIndex;

/// A segment, as the catalog knows it.
#[derive(Clone)]
pub struct Segment {
    /// The name of its file.
    pub name: SegmentName,
    /// The leaves that it holds. The entry at position `p` is leaf `p - 1`.
    pub leaves: Range<u64>,
    /// How far it is in its life.
    pub stage: Stage,
}

/// The stages in a segment's life, in order.
#[derive(Clone)]
pub enum Stage {
    /// It is being written.
    Growing(Arc<RwLock<OpenIndex>>),
    /// It will not change, and recovery no longer needs its head or blocks.
    Finished(Arc<RwLock<OpenIndex>>),
    /// Its index is on disk.
    Sealed,
    /// The archive has been seen to hold the segment and its index.
    Archived,
    /// Only the archive holds them.
    Pruned,
}

impl Segment {
    /// A segment that is being written, as far as its index has got.
    pub fn growing(name: SegmentName, index: &Arc<RwLock<OpenIndex>>) -> Self {
        Self { name, leaves: index.read().leaves(), stage: Stage::Growing(index.clone()) }
    }

    /// A segment that will not be written again, and whose index is not yet on disk.
    pub fn finished(name: SegmentName, index: Arc<RwLock<OpenIndex>>) -> Self {
        let leaves = index.read().leaves();
        Self { name, leaves, stage: Stage::Finished(index) }
    }

    /// The name of its index file.
    pub fn index_name(&self) -> String {
        self.name.beside(&self.leaves, INDEX)
    }

    /// The name of its parity.
    pub fn parity_name(&self) -> String {
        parity::name_for(&self.name.to_string())
    }

    /// The name of its manifest.
    pub fn manifest_name(&self) -> String {
        self.name.beside(&self.leaves, MANIFEST)
    }

    /// The name of its manifest while the segment is lost.
    pub fn lost_name(&self) -> String {
        self.name.beside(&self.leaves, LOST)
    }

    /// Its index, if that is still in memory.
    pub fn open_index(&self) -> Option<&Arc<RwLock<OpenIndex>>> {
        match &self.stage {
            Stage::Growing(index) | Stage::Finished(index) => Some(index),
            Stage::Sealed | Stage::Archived | Stage::Pruned => None,
        }
    }

    /// Whether it still has a writer.
    pub fn is_growing(&self) -> bool {
        matches!(self.stage, Stage::Growing(_))
    }
}

/// Pruned segments that the archive no longer produces. Their leaves are a gap, but their manifests are kept until
/// peers have filled it, because the archive may yet turn out to hold the only copy.
#[derive(Default)]
pub struct LostSegments {
    /// By first leaf and name.
    all: BTreeMap<(u64, SegmentName), Segment>,
    /// Those for which the archive is due to be searched, and those that it was found to hold after all.
    unsearched: BTreeSet<(u64, SegmentName)>,
    found: BTreeSet<(u64, SegmentName)>,
}

impl LostSegments {
    /// Records a loss. The archive is searched for the segment at the next opportunity.
    pub fn insert(&mut self, name: SegmentName, leaves: Range<u64>) {
        let key = (leaves.start, name);
        self.all.insert(key, Segment { name, leaves, stage: Stage::Pruned });
        self.unsearched.insert(key);
    }

    /// The oldest segment for which the archive is due to be searched.
    pub fn next_to_search(&self) -> Option<Segment> {
        self.all.get(self.unsearched.first()?).cloned()
    }

    /// Records the outcome of a search.
    pub fn searched(&mut self, segment: &Segment, is_found: bool) {
        let key = (segment.leaves.start, segment.name);
        if self.unsearched.remove(&key) && is_found {
            self.found.insert(key);
        }
    }

    /// Makes every lost segment due for another search.
    pub fn search_again(&mut self) {
        self.unsearched.extend(self.all.keys());
    }

    /// Removes a segment that the archive was found to hold.
    pub fn pop_found(&mut self) -> Option<Segment> {
        self.remove(*self.found.first()?)
    }

    /// Removes the oldest segment if it ends at or before `leaf`.
    fn pop_below(&mut self, leaf: u64) -> Option<Segment> {
        let (&key, _) = self.all.first_key_value().filter(|(_, oldest)| oldest.leaves.end <= leaf)?;
        self.remove(key)
    }

    fn remove(&mut self, key: (u64, SegmentName)) -> Option<Segment> {
        self.unsearched.remove(&key);
        self.found.remove(&key);
        self.all.remove(&key)
    }
}

/// The list of segments that make up the history.
#[derive(Default)]
pub struct Catalog {
    /// By first leaf. Two may overlap, after a copy of an older state, but none lies within another.
    segments: BTreeMap<u64, Segment>,
    /// The segment that is being logged to, while it has no entries. It may be all that knows the peaks of the log tree.
    empty_end: Option<Segment>,
    /// The first leaves of the segments that follow a hole.
    after_holes: BTreeSet<u64>,
    /// The leaves below this one are left to the public archives, so a hole among them is not a gap.
    exempt: u64,
    /// The first leaves of the pruned segments.
    pruned: BTreeSet<u64>,
    /// The length of the log, and its root.
    written: Position,
    root: Option<Hash>,
    /// How much of it would survive a power loss.
    synced: Position,
    /// Finished, and waiting for their indexes to be written.
    unsealed: Vec<Segment>,
    /// The first leaves of the closed segments whose parity is due to be made or checked.
    parity_due: BTreeSet<u64>,
    /// By first leaf, the seams of the segments that this run has closed, until they are saved.
    seams: BTreeMap<u64, Vec<(Subtree, Hash)>>,
    /// The position of the latest close of an epoch that this run has logged.
    last_close: Position,
    /// The first leaves of the segments at these stages.
    sealed: BTreeSet<u64>,
    archived: BTreeSet<u64>,
    /// For each tier, from each summary's first leaf to its end.
    summaries: [BTreeMap<u64, u64>; SenderRanges::TIERS],
    /// Where a read met damage, by first leaf.
    suspects: BTreeSet<u64>,
    /// How many segments have been taken off the list to be repaired, and how many of those repairs have ended.
    repairs: (u64, u64),
    /// No longer part of the history, and to be deleted once the state file needs none of their effects.
    garbage: Vec<Segment>,
    /// Subtrees that span the gap that is being filled, without which entries just below it cannot be proved.
    bridge: BTreeMap<Subtree, Hash>,
    is_bridge_kept: bool,
    /// The same for every gap, from the file of [bridges](super::bridges).
    kept_bridges: BTreeMap<Subtree, Hash>,
    /// The segments that the start took for whole by their names, and whose lengths have yet to be checked.
    unmeasured: Vec<Segment>,
    /// The first leaves of those whose bytes have yet to be read back.
    unread: BTreeSet<u64>,
    lost: LostSegments,
    /// Those that lie within a segment which is not proved. They take its place if it is lost or foreign.
    displaced: Vec<Segment>,
    /// Which segments are known to lead to the head.
    pub lineage: Lineage,
}

impl Catalog {
    /// The length of the log that can be read.
    pub fn written(&self) -> Position {
        self.written
    }

    /// The length of the log that would survive a power loss.
    pub fn synced(&self) -> Position {
        self.synced
    }

    /// The length of the log that can be read, and its root.
    pub fn head(&self) -> (u64, Hash) {
        (self.written.0, self.root.unwrap_or(Hash::ZERO))
    }

    /// Records where the log ends. Its length can fall, after a state sync to an earlier position.
    pub fn set_written(&mut self, head: &LedgerHead) {
        (self.written, self.root) = (head.position, Some(head.log_root));
    }

    /// Records that all that was written has been synced.
    pub fn mark_synced(&mut self) {
        self.synced = self.written;
    }

    /// Adds a segment, or brings it up to date. If it covers another, or another covers it, the redundant one is
    /// discarded once the other is proved.
    pub fn insert(&mut self, segment: Segment) {
        let Range { start, end } = segment.leaves;
        if segment.is_growing() && segment.name.kind == Kind::Log {
            self.empty_end = (start == end).then(|| segment.clone());
        }
        let covers = |other: &Segment| other.name != segment.name && other.leaves.end >= end;
        if start == end {
            return self.discard(segment);
        } else if let Some(cover) = self.at_or_before(start).filter(|other| covers(other)) {
            return self.displace(segment, cover.name);
        }
        let covered: Vec<_> =
            self.segments.extract_if(start..end, |_, other| other.leaves.end <= end).collect();
        for (start, other) in covered {
            self.unlist(start);
            if other.name != segment.name {
                self.displace(other, segment.name);
            }
        }
        match &segment.stage {
            Stage::Finished(index) => {
                self.seams.insert(start, index.read().seams().to_vec());
                self.unsealed.push(segment.clone());
                self.parity_due.insert(start);
            }
            Stage::Sealed => _ = self.sealed.insert(start),
            Stage::Archived => _ = self.archived.insert(start),
            Stage::Pruned => {
                self.pruned.insert(start);
                self.seams.remove(&start);
            }
            Stage::Growing(_) => {}
        }
        debug_assert!(
            self.end_before(start) < end
                && self.at_or_after(start + 1).is_none_or(|next| end < next.leaves.end),
            "no segment lies within another"
        );
        self.segments.insert(start, segment);
        self.note_hole_before(start);
        self.note_hole_before(start + 1);
    }

    fn displace(&mut self, segment: Segment, by: SegmentName) {
        if self.lineage.is_proved(by) || segment.is_growing() {
            self.discard(segment);
        } else {
            self.displaced.push(segment);
        }
    }

    /// Lists the displaced segments again, or discards those that a proved one covers.
    fn settle_displaced(&mut self) {
        std::mem::take(&mut self.displaced).into_iter().for_each(|segment| self.insert(segment));
    }

    /// Records that a segment is proved.
    pub fn accept(&mut self, name: SegmentName) {
        self.lineage.accept(name);
        self.settle_displaced();
    }

    /// Removes the segment that begins at this leaf, leaving a gap. The caller decides what becomes of its files.
    pub fn remove(&mut self, start: u64) {
        self.segments.remove(&start);
        self.unlist(start);
        self.note_hole_before(start);
    }

    fn unlist(&mut self, start: u64) {
        for set in [&mut self.sealed, &mut self.archived, &mut self.pruned, &mut self.after_holes] {
            set.remove(&start);
        }
    }

    /// Records whether a hole comes just before the first segment that begins at or after this leaf.
    fn note_hole_before(&mut self, leaf: u64) {
        let Some(start) = self.at_or_after(leaf).map(|segment| segment.leaves.start) else { return };
        if self.end_before(start) < start {
            self.after_holes.insert(start);
        } else {
            self.after_holes.remove(&start);
        }
    }

    /// Where the last segment that begins before this leaf ends.
    fn end_before(&self, leaf: u64) -> u64 {
        self.segments.range(..leaf).next_back().map_or(0, |(_, segment)| segment.leaves.end)
    }

    /// The segments that only the archive holds, ascending.
    pub fn pruned(&self) -> impl Iterator<Item = &Segment> {
        self.pruned.iter().filter_map(|start| self.segments.get(start))
    }

    /// Puts a segment up for repair.
    pub fn suspect(&mut self, segment: &Segment) {
        if self.current(segment).is_some() {
            self.suspects.insert(segment.leaves.start);
        }
    }

    /// Puts a segment up for repair, unless its files seemed damaged only because it has been pruned meanwhile.
    pub fn suspect_on_disk(&mut self, segment: &Segment) {
        if !self.current(segment).is_some_and(|held| matches!(held.stage, Stage::Pruned)) {
            self.suspect(segment);
        }
    }

    /// Has the parity of the segment that begins at this leaf made or checked.
    pub fn mark_parity_due(&mut self, start: u64) {
        self.parity_due.insert(start);
    }

    /// How many segments wait to have their parity made or checked.
    pub fn count_parity_due(&self) -> usize {
        self.parity_due.len()
    }

    /// Hands over the newest segment whose parity is due to be made or checked.
    pub fn pop_parity_due(&mut self) -> Option<Segment> {
        std::iter::from_fn(|| self.parity_due.pop_last()).find_map(|start| self.segments.get(&start).cloned())
    }

    /// Hands over the seams of the segment that begins at this leaf, if this run has closed it.
    pub fn take_seams(&mut self, start: u64) -> Option<Vec<(Subtree, Hash)>> {
        self.seams.remove(&start)
    }

    /// The segment that is being logged to, if it has any entries.
    pub fn open_log_segment(&self) -> Option<Segment> {
        let last = self.holding(self.written.0.checked_sub(1)?)?;
        (last.is_growing() && last.name.kind == Kind::Log).then(|| last.clone())
    }

    /// Records that an epoch closes at this position.
    pub fn set_last_close(&mut self, position: Position) {
        self.last_close = position;
    }

    /// Whether a segment that begins at this leaf and is still being logged to holds the close of an epoch, and so is about to end.
    pub fn has_close_after(&self, start: u64) -> bool {
        start < self.last_close.0
    }

    /// Whether the segment that begins at this leaf is waiting for repair.
    pub fn is_suspect(&self, start: u64) -> bool {
        self.suspects.contains(&start)
    }

    /// The first leaves of the segments that are waiting for repair, ascending.
    pub fn suspects(&self) -> Vec<u64> {
        self.suspects.iter().copied().collect()
    }

    /// Takes the segment that begins at this leaf off the list for repair.
    pub fn clear_suspect(&mut self, start: u64) {
        self.suspects.remove(&start);
    }

    /// Removes the segment that begins at this leaf, until [`Self::end_repair`] says that what is left of it is listed again.
    pub fn begin_repair(&mut self, start: u64) {
        self.remove(start);
        self.repairs.0 += 1;
    }

    /// Ends the repair that was begun.
    pub fn end_repair(&mut self) {
        self.settle_displaced();
        self.repairs.1 += 1;
        assert_eq!(self.repairs.0, self.repairs.1, "one segment is repaired at a time");
    }

    /// How many repairs there have been, unless one is under way.
    pub fn repairs_done(&self) -> Option<u64> {
        (self.repairs.0 == self.repairs.1).then_some(self.repairs.1)
    }

    /// Hands over the finished segments whose indexes have yet to be written.
    pub fn take_unsealed(&mut self) -> Vec<Segment> {
        std::mem::take(&mut self.unsealed)
    }

    /// Hands over the discarded segments that hold no effects after `redo_from`, and so can be deleted.
    pub fn take_garbage(&mut self, redo_from: Position) -> Vec<Segment> {
        let is_spent = |segment: &mut Segment| segment.leaves.is_empty() || segment.leaves.end <= redo_from.0;
        self.garbage.extract_if(.., is_spent).collect()
    }

    /// The discarded log segments that reach a position, and have yet to be deleted.
    pub fn discarded_reaching(&self, position: Position) -> Vec<SegmentName> {
        let reaching =
            self.garbage.iter().chain(&self.displaced).filter(|segment| segment.leaves.end >= position.0);
        reaching.map(|segment| segment.name).filter(|name| name.kind == Kind::Log).collect()
    }

    /// Replaces the bridge: the nodes of the log tree, from a peer's proof, that span the gap that is being filled.
    pub fn set_bridge(&mut self, bridge: BTreeMap<Subtree, Hash>) {
        (self.bridge, self.is_bridge_kept) = (bridge, false);
    }

    /// Hands over a copy of that bridge to be kept, unless it has done so before.
    pub fn take_unkept_bridge(&mut self) -> Vec<(Subtree, Hash)> {
        if std::mem::replace(&mut self.is_bridge_kept, true) {
            Vec::new()
        } else {
            Vec::from_iter(self.bridge.clone())
        }
    }

    /// Replaces the nodes that were kept for the gaps.
    pub fn set_kept_bridges(&mut self, nodes: BTreeMap<Subtree, Hash>) {
        self.kept_bridges = nodes;
    }

    /// How many of those there are.
    pub fn kept_bridge_nodes(&self) -> usize {
        self.kept_bridges.len()
    }

    /// The segments whose lengths have yet to be checked.
    pub fn unmeasured(&mut self) -> &mut Vec<Segment> {
        &mut self.unmeasured
    }

    /// The first leaves of the segments that the start found, and that have yet to be read back. A pruned one is only
    /// given its bridge.
    pub fn unread(&mut self) -> &mut BTreeSet<u64> {
        &mut self.unread
    }

    /// Whether the segment that begins at this leaf is one of those.
    pub fn is_unread(&self, start: u64) -> bool {
        self.unread.contains(&start)
    }

    /// The newest of those that is still part of the history.
    pub fn next_unread(&mut self) -> Option<Segment> {
        loop {
            match self.segments.get(self.unread.last()?) {
                Some(segment) if !segment.is_growing() => {
                    return Some(segment.clone());
                }
                _ => self.unread.pop_last(),
            };
        }
    }

    /// A node of a bridge. It may be wrong, so a proof that uses it must be verified before it is served.
    pub fn bridge_node(&self, subtree: Subtree) -> Option<Hash> {
        self.bridge.get(&subtree).or(self.kept_bridges.get(&subtree)).copied()
    }

    /// The sealed segments that are waiting for upload and are not suspect, oldest first.
    pub fn unarchived(&self) -> impl Iterator<Item = &Segment> {
        self.sealed.difference(&self.suspects).filter_map(|start| self.segments.get(start))
    }

    /// How many entries the sealed segments that are waiting for upload hold.
    pub fn unarchived_entries(&self) -> u64 {
        let waiting = self.sealed.iter().filter_map(|start| self.segments.get(start));
        waiting.map(|segment| segment.leaves.end - segment.leaves.start).sum()
    }

    /// The segments that are both here and in the archive, oldest first, but for the newest `keep`.
    pub fn archived_but(&self, keep: usize) -> impl Iterator<Item = &Segment> {
        let spare = self.archived.iter().take(self.archived.len().saturating_sub(keep));
        spare.filter_map(|start| self.segments.get(start))
    }

    /// The first sound segment from `leaf` on that the archive ought to hold, wrapping round to the oldest.
    pub fn next_in_archive(&self, leaf: u64) -> Option<Segment> {
        let mut in_turn = self.segments.range(leaf..).chain(self.segments.range(..leaf));
        let (_, segment) = in_turn.find(|(start, segment)| {
            matches!(segment.stage, Stage::Archived | Stage::Pruned) && !self.suspects.contains(start)
        })?;
        Some(segment.clone())
    }

    /// The first segment from `leaf` on that is both here and in the archive, wrapping round to the oldest.
    pub fn next_archived(&self, leaf: u64) -> Option<Segment> {
        self.segments.get(self.archived.range(leaf..).next().or(self.archived.first())?).cloned()
    }

    /// The pruned segments that the archive no longer produces.
    pub fn lost(&mut self) -> &mut LostSegments {
        &mut self.lost
    }

    /// Forgets a lost segment whose entries are all held again.
    pub fn pop_replaced(&mut self) -> Option<Segment> {
        let complete = self.holes().next().map_or(self.end_before(u64::MAX), |hole| hole.start);
        self.lost.pop_below(complete)
    }

    /// Marks a segment's files for deletion. A growing one is left alone, since its writer will insert it again.
    pub fn discard(&mut self, segment: Segment) {
        if !segment.is_growing() {
            self.garbage.push(Segment { stage: Stage::Sealed, ..segment });
        }
    }

    /// The present form of a segment, if it is still part of the history.
    pub fn current(&self, segment: &Segment) -> Option<&Segment> {
        self.segments.get(&segment.leaves.start).filter(|held| held.name == segment.name)
    }

    /// The segment that holds a leaf.
    pub fn holding(&self, leaf: u64) -> Option<&Segment> {
        self.at_or_before(leaf).filter(|segment| leaf < segment.leaves.end)
    }

    /// The last segment that begins at or before a leaf.
    pub fn at_or_before(&self, leaf: u64) -> Option<&Segment> {
        self.segments.range(..=leaf).next_back().map(|(_, segment)| segment)
    }

    /// The first segment that begins at or after a leaf.
    pub fn at_or_after(&self, leaf: u64) -> Option<&Segment> {
        self.segments.range(leaf..).next().map(|(_, segment)| segment)
    }

    /// The same, or else the one that is being logged to, though it has no entries yet. It has the peaks of the tree before it.
    pub fn next_start(&self, leaf: u64) -> Option<&Segment> {
        self.at_or_after(leaf).or(self.empty_end.as_ref().filter(|empty| leaf <= empty.leaves.start))
    }

    /// The segments that hold leaves from this one on, ascending.
    pub fn segments_from(&self, leaf: u64) -> impl Iterator<Item = &Segment> {
        let first = self.holding(leaf).map_or(leaf, |segment| segment.leaves.start);
        self.segments.range(first..).map(|(_, segment)| segment)
    }

    /// Records a summary whose file has been written.
    pub fn add_summary(&mut self, summary: &SenderRanges) {
        self.summaries[summary.tier].insert(summary.leaves.start, summary.leaves.end);
    }

    /// Forgets a summary, which will be written again.
    pub fn remove_summary(&mut self, summary: &SenderRanges) {
        self.summaries[summary.tier].remove(&summary.leaves.start);
    }

    /// Removes the oldest segment, if it is pruned and all its entries are left to the public archives.
    pub fn pop_exempt(&mut self) -> Option<Segment> {
        let is_spent =
            |oldest: &&Segment| matches!(oldest.stage, Stage::Pruned) && oldest.leaves.end <= self.exempt;
        let oldest = self.at_or_after(0).filter(is_spent)?.clone();
        self.remove(oldest.leaves.start);
        self.lineage.accept(oldest.name);
        Some(oldest)
    }

    /// Removes the summaries that end at or before a leaf.
    pub fn take_summaries_below(&mut self, leaf: u64) -> Vec<SenderRanges> {
        let mut taken = Vec::new();
        for (tier, summaries) in self.summaries.iter_mut().enumerate() {
            let below = summaries.extract_if(..leaf, |_, end| *end <= leaf);
            taken.extend(below.map(|(start, end)| SenderRanges { tier, leaves: start..end }));
        }
        taken
    }

    /// The summaries that a search could consult for any of these leaves.
    pub fn summaries_among(&self, leaves: &Range<u64>) -> Vec<SenderRanges> {
        let mut found = Vec::new();
        for (tier, summaries) in self.summaries.iter().enumerate() {
            let before = summaries.range(..leaves.start).next_back().filter(|(_, end)| **end > leaves.start);
            let among = before.into_iter().chain(summaries.range(leaves.clone()));
            found.extend(among.map(|(&start, &end)| SenderRanges { tier, leaves: start..end }));
        }
        found
    }

    /// The summaries that cover a leaf, widest first.
    pub fn summaries_over(&self, leaf: u64) -> impl Iterator<Item = SenderRanges> {
        self.summaries.iter().enumerate().rev().filter_map(move |(tier, summaries)| {
            let (&start, &end) = summaries.range(..=leaf).next_back()?;
            (leaf < end).then_some(SenderRanges { tier, leaves: start..end })
        })
    }

    /// Leaves the entries up to this position to the public archives.
    pub fn set_exempt(&mut self, position: Position) {
        self.exempt = position.0;
    }

    /// Whether every exempt entry is held all the same.
    pub fn holds_exempt(&self) -> bool {
        self.holes().next().map_or(self.end_before(u64::MAX), |hole| hole.start) >= self.exempt
    }

    /// The leaves of the log that no segment holds, ascending.
    pub fn holes(&self) -> impl Iterator<Item = Range<u64>> {
        let ends = self.after_holes.iter().copied().chain([u64::MAX]);
        ends.map(|end| self.end_before(end)..end.min(self.written.0)).filter(|hole| !hole.is_empty())
    }

    /// The holes, less what is exempt.
    pub fn missing(&self) -> impl Iterator<Item = Range<u64>> {
        self.holes().map(|hole| hole.start.max(self.exempt)..hole.end).filter(|gap| !gap.is_empty())
    }

    /// The gaps, as positions: each from the first that is missing up to, but excluding, the next that is held.
    pub fn gaps(&self) -> Vec<Range<Position>> {
        debug_assert!(self.holes().all(|hole| self.holding(hole.start).is_none()), "no segment holds a hole");
        self.missing().map(|leaves| Position(leaves.start + 1)..Position(leaves.end + 1)).collect()
    }
}
