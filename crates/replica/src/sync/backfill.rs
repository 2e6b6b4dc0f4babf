//! Fills in the entries and checkpoints from before this node's state, and says what the node can vouch for.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{
    CertifiedCheckpoint, Checkpoint, Epoch, Invalid, LedgerHead, Position, ProvedEntries, Time,
};
use epochal_storage::ArchiveReport;

use super::gap_fill::GapFill;
use super::range_fetch::RangeFetch;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, Task, limits};

/// What is missing from the history. Entries are filled in upwards, and checkpoints downwards.
#[derive(Debug)]
pub(crate) struct Backfill {
    entries: GapFill,
    archives: ArchiveReport,
    /// The ledger's archived position, as the store was last told.
    archived: Position,
    /// Every checkpoint from this one to the latest is kept.
    earliest: Arc<CertifiedCheckpoint>,
    next_checkpoint: Time,
}

/// The claims that this node could truthfully make on the log.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Vouchable {
    /// It holds every checkpoint, and every entry is either held here or in two archives that pass its samples.
    pub history: bool,
    /// It has checked the public archives up to this position.
    pub archives: Option<Position>,
}

impl Backfill {
    /// `kept` are the latest checkpoint on disk, and the earliest from which all up to that one are.
    pub fn new(
        gap: Option<Range<Position>>,
        kept: Option<(Arc<CertifiedCheckpoint>, Arc<CertifiedCheckpoint>)>,
        latest: Arc<CertifiedCheckpoint>,
    ) -> Self {
        let unbroken = kept.filter(|(kept, _)| kept.checkpoint.epoch().next() >= latest.checkpoint.epoch());
        Self {
            entries: GapFill::new(gap),
            archives: ArchiveReport::default(),
            archived: Position(0),
            earliest: unbroken.map_or(latest, |(_, earliest)| earliest),
            next_checkpoint: Time(0),
        }
    }

    /// The lowest range of entries that is missing and is not left to the public archives.
    pub fn gap(&self) -> Option<Range<Position>> {
        self.entries.gap()
    }

    pub fn archives(&self) -> ArchiveReport {
        self.archives
    }

    /// Whether there is nothing more to fetch.
    pub fn is_complete(&self) -> bool {
        self.gap().is_none() && self.earliest.checkpoint.epoch() == Epoch(0)
    }

    pub fn vouchable(&self) -> Vouchable {
        let ArchiveReport { checked, exempt, .. } = self.archives;
        let is_rest_archived = exempt == Position(0) || checked >= Some(exempt);
        Vouchable { history: self.is_complete() && is_rest_archived, archives: checked }
    }

    /// Asks peers for what is due. New ranges are proved under `head`, our committed ledger.
    pub fn poll(
        &mut self,
        cx: &Context,
        head: LedgerHead,
        peers: &mut Peers,
        timeout: Duration,
        out: &mut Outbox,
    ) {
        let earliest = self.earliest.checkpoint.epoch();
        if earliest > Epoch(0)
            && out.poll_every(timeout, &mut self.next_checkpoint)
            && let Some(peer) = peers.pick_server(cx, &mut out.rng)
        {
            // The first of the page serves only to check the signatures of the second.
            let from = earliest.0.saturating_sub(limits::CHECKPOINT_PAGE as u64);
            out.send(peer, Message::FetchCheckpoints { from: Epoch(from), limit: (earliest.0 - from) as u8 });
        }
        self.entries.poll(cx, head, peers, timeout, out);
    }

    /// The fetch whose next page begins here.
    pub fn range_at(&mut self, from: Position) -> Option<&mut RangeFetch> {
        self.entries.range_at(from)
    }

    /// Takes the verdict on a page.
    pub fn on_verified(
        &mut self,
        cx: &Context,
        from: Position,
        page: Option<ProvedEntries>,
        peers: &mut Peers,
    ) {
        self.entries.on_verified(cx, from, page, peers);
    }

    /// A ping took this much longer than the fastest to that peer.
    pub fn delayed(&mut self, by: Duration) {
        self.entries.delayed(by);
    }

    /// The store reports its lowest gap.
    pub fn on_gap(&mut self, gap: Option<Range<Position>>) {
        self.entries.on_gap(gap);
    }

    /// The store reports what it has seen of the public archives.
    pub fn on_archives(&mut self, archives: ArchiveReport) {
        self.archives = archives;
    }

    /// Passes the committed ledger's archived position on to the store, if it has moved.
    pub fn on_archived(&mut self, archived: Position, out: &mut Outbox) {
        if std::mem::replace(&mut self.archived, archived) != archived {
            out.store(Task::Archived(archived));
        }
    }

    /// Keeps the checkpoints of the page that lead up to our earliest, and returns whether there were any. Each is true
    /// because the next names its digest. Signatures are checked only so that those whom we serve can follow them.
    pub fn on_checkpoints(
        &mut self,
        page: &[Arc<CertifiedCheckpoint>],
        now: Time,
        out: &mut Outbox,
    ) -> Result<bool, Invalid> {
        let before = |later: &Checkpoint| {
            let mut candidates = page.iter().filter(|old| old.checkpoint.epoch().next() == later.epoch());
            candidates.find(|old| later.descends_from(old.checkpoint.digest()))
        };
        let mut has_kept = false;
        while let Some(old) = before(&self.earliest.checkpoint) {
            if old.checkpoint.epoch() > Epoch(0) {
                let Some(parent) = before(&old.checkpoint) else { break };
                let precedes_recovery = self.earliest.checkpoint.recovers_from(old.checkpoint.digest());
                old.verify_as_ancestor(&parent.checkpoint, precedes_recovery)?;
            }
            (self.earliest, self.next_checkpoint, has_kept) = (old.clone(), now, true);
            out.store(Task::Keep(old.clone()));
        }
        Ok(has_kept)
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Certifiable, QuorumSignature};

    use super::*;
    use crate::testing::{Fixture, next_checkpoint};

    /// The checkpoints of epochs 0 to 2.
    fn chain(fixture: &Fixture) -> [Arc<CertifiedCheckpoint>; 3] {
        let first = next_checkpoint(&fixture.cx.checkpoint.checkpoint, 0);
        let second = next_checkpoint(&first.checkpoint, 0);
        [fixture.cx.checkpoint.clone(), Arc::new(first), Arc::new(second)]
    }

    #[test]
    fn only_the_true_ancestors_of_our_checkpoint_complete_the_history() {
        let mut fixture = Fixture::new();
        let [genesis, first, latest] = chain(&fixture);
        let rival = Arc::new(next_checkpoint(&genesis.checkpoint, 1));
        let unsigned = Arc::new(first.checkpoint.certified_by(QuorumSignature::NONE));
        let mut backfill = Backfill::new(None, None, latest);
        let mut offer = |child| {
            let kept = backfill.on_checkpoints(&[genesis.clone(), child], fixture.cx.now, &mut fixture.out);
            (kept.ok(), backfill.is_complete())
        };
        assert_eq!(offer(rival), (Some(false), false));
        assert_eq!(offer(unsigned), (None, false));
        assert_eq!(offer(first), (Some(true), true));
    }

    #[test]
    fn checkpoints_on_disk_count_only_if_they_lead_up_to_the_latest() {
        let [genesis, first, latest] = chain(&Fixture::new());
        let with_kept = |newest| Backfill::new(None, Some((newest, genesis.clone())), latest.clone());
        assert!(with_kept(first).is_complete());
        assert!(!with_kept(genesis.clone()).is_complete());
    }

    #[test]
    fn the_history_is_vouched_for_only_with_no_gap_and_with_the_exempt_part_checked() {
        let mut backfill = Backfill::new(None, None, Fixture::new().cx.checkpoint);
        for (checked, is_vouchable) in [(None, false), (Some(63), false), (Some(64), true)] {
            let (checked, exempt) = (checked.map(Position), Position(64));
            backfill.on_archives(ArchiveReport { checked, exempt, ..ArchiveReport::default() });
            assert_eq!(backfill.vouchable().history, is_vouchable);
        }
        backfill.on_gap(Some(Position(65)..Position(70)));
        assert!(!backfill.vouchable().history);
    }

    /// Whether a node that starts from a recovery checkpoint of epoch 3 takes a page in which one epoch's is unsigned.
    fn takes_page_unsigned_at(epoch: usize) -> Result<bool, Invalid> {
        let mut fixture = Fixture::new();
        let mut chain = vec![CertifiedCheckpoint::clone(&fixture.cx.checkpoint)];
        (0..3).for_each(|parent| chain.push(next_checkpoint(&chain[parent].checkpoint, 0)));
        let previous = Checkpoint::recovery_link(chain[2].checkpoint.digest());
        let recovery =
            Checkpoint { previous, ..chain.remove(3).checkpoint }.certified_by(QuorumSignature::NONE);
        chain[epoch].quorum = QuorumSignature::NONE;

        let mut backfill = Backfill::new(None, None, Arc::new(recovery));
        let page: Vec<_> = chain.into_iter().map(Arc::new).collect();
        backfill.on_checkpoints(&page, fixture.cx.now, &mut fixture.out)?;
        Ok(backfill.is_complete())
    }

    #[test]
    fn only_the_checkpoint_just_before_a_recovery_may_lack_its_signatures() {
        assert_eq!(takes_page_unsigned_at(2), Ok(true));
        assert_eq!(takes_page_unsigned_at(1), Err(Invalid::Unsigned));
    }
}
