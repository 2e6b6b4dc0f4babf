//! Fetching a stretch of the log, a page at a time, from whichever peer obliges.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::{Excerpt, Position, PublicKey, Statement, Time};
use rand::RngExt;

use crate::job::Work;
use crate::peers::ONE_SITE;
use crate::{Message, Replica};

/// After a peer says that it lacks the entries, which it may have a moment later.
const ASK_AGAIN: Duration = Duration::from_millis(10);
/// A link that is in use is far quicker than a new one. But a peer that dawdles must not keep the job.
const PAGES_PER_PEER: u32 = 16;
/// The nearest of this many peers is asked. Entries are executed in order, so one far stretch holds up the rest.
const DRAWS: usize = 12;

#[derive(Debug)]
pub(crate) struct Errand {
    /// The positions still wanted, and the statement under which to prove them.
    pub from: Position,
    pub through: Position,
    pub under: Statement,
    /// Who served the last page, or is being asked for the next.
    pub peer: Option<PublicKey>,
    stage: Stage,
    next: Time,
    /// The peers that have said that they lack the next page, and when the first did.
    pub lacking: BTreeSet<PublicKey>,
    pub lacking_since: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Idle,
    Asked,
    Verifying,
}

impl Errand {
    pub fn new(from: Position, through: Position, under: Statement, peer: Option<PublicKey>) -> Self {
        let (stage, next, lacking) = (Stage::Idle, Time(0), BTreeSet::new());
        Self { from, through, under, peer, stage, next, lacking, lacking_since: None }
    }

    pub fn is_done(&self) -> bool {
        self.from > self.through
    }

    /// Whether the verdict on a page from this position on is the one that the errand is waiting for.
    pub fn awaits(&self, from: Position) -> bool {
        self.stage == Stage::Verifying && self.from == from
    }

    /// Takes the verdict, and returns the page if it is true and keeps within the stretch.
    pub fn take(&mut self, excerpt: Option<Excerpt>) -> Option<Excerpt> {
        self.stage = Stage::Idle;
        let last = excerpt.as_ref().and_then(|excerpt| excerpt.entries.last()).map(|entry| entry.position);
        let Some(last) = last.filter(|last| *last <= self.through) else {
            self.peer = None;
            return None;
        };
        *self = Self::new(last.next(), self.through, self.under, self.peer);
        excerpt
    }
}

impl Replica {
    /// Asks a peer for the errand's next page, if it is time to, and says whom.
    pub(crate) fn run_errand(&mut self, errand: &mut Errand) -> Option<PublicKey> {
        if errand.is_done() || errand.stage == Stage::Verifying || !self.out.due(errand.next) {
            return None;
        }
        let stays = errand.stage == Stage::Idle && !self.entropy.random_ratio(1, PAGES_PER_PEER);
        errand.peer = errand.peer.filter(|peer| stays && self.peers.is_connected(peer)).or_else(|| {
            // After a refusal or a silence, who will give the entries matters more than who is near.
            let draws = if errand.lacking.is_empty() && errand.stage == Stage::Idle { DRAWS } else { 1 };
            let drawn: Vec<_> = (0..draws).filter_map(|_| self.pick_peer()).collect();
            // Those at our own site are all as near, or one of them would serve the whole history.
            drawn.into_iter().min_by_key(|peer| self.peers.distance(peer).max(ONE_SITE))
        });
        // A new link takes several round trips to open, and several more to come up to speed.
        let patience = self.wait() + 8 * self.peers.round_trip();
        errand.next = self.out.now + if errand.peer.is_some() { patience } else { 10 * ASK_AGAIN };
        errand.stage = Stage::Asked;
        self.out.wake_at(errand.next);
        let Errand { from, through, under, .. } = *errand;
        self.out.send(errand.peer?, Message::FetchEntries { from, through, under: under.position });
        errand.peer
    }

    pub(crate) fn on_entries(
        &mut self,
        peer: PublicKey,
        from: Position,
        under: Position,
        excerpt: Option<Excerpt>,
    ) {
        let replaying = self.replay.iter_mut().flat_map(|replay| replay.errands());
        let expects = |errand: &&mut Errand| {
            (errand.stage, errand.peer, errand.from, errand.under.position)
                == (Stage::Asked, Some(peer), from, under)
        };
        let Some(errand) = replaying.chain(&mut self.backfill.errand).find(expects) else { return };
        errand.next = self.out.now + ASK_AGAIN;
        let Some(excerpt) = excerpt else {
            (errand.stage, errand.peer) = (Stage::Idle, None);
            errand.lacking.insert(peer);
            errand.lacking_since.get_or_insert(self.out.now);
            return;
        };
        errand.stage = Stage::Verifying;
        let statement = errand.under;
        self.work(Work::Excerpt(from, excerpt, statement));
    }
}
