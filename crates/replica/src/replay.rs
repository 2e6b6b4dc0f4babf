//! Catching up from far behind, by executing certified entries rather than blocks.
//!
//! Entries are proved under the newest root that we trust, so no retired committee's word is taken for
//! anything, and no client signature or old QC needs checking.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Entry, Excerpt, Position, PublicKey, Qc, Request, Seal, Statement, Time};

use crate::job::Work;
use crate::replica::Fatal;
use crate::{Committed, Message, Milestone, Replica, limits};

/// After a peer says that it lacks the entries, which it may have a moment later.
const ASK_AGAIN: Duration = Duration::from_millis(10);
/// How long peers may go on saying so before the state is copied instead.
const ENTRIES_LOST: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Replay {
    seal: Seal,
    /// Verified, and not yet executed.
    entries: VecDeque<Entry>,
    errand: Errand,
}

/// Fetches stretches of the log, one at a time, from whichever peer obliges.
#[derive(Debug)]
pub(crate) struct Errand {
    /// The first position still wanted, and the statement under which to prove it.
    pub from: Position,
    pub under: Statement,
    pub next: Time,
    asked: Option<PublicKey>,
    verifying: bool,
    /// The peers that have said that they lack the next stretch, and when the first did.
    lacking: BTreeSet<PublicKey>,
    lacking_since: Option<Time>,
}

impl Errand {
    pub fn new(from: Position, under: Statement) -> Self {
        Self {
            from,
            under,
            next: Time(0),
            asked: None,
            verifying: false,
            lacking: BTreeSet::new(),
            lacking_since: None,
        }
    }

    fn is_due(&self, out: &mut crate::outbox::Outbox) -> bool {
        !self.verifying && out.due(self.next)
    }

    fn expects(&self, peer: PublicKey, from: Position, under: Position) -> bool {
        self.asked == Some(peer) && (self.from, self.under.position) == (from, under)
    }

    /// Whether this is the verdict that the errand was waiting for.
    pub fn verified(&mut self, from: Position) -> bool {
        self.from == from && std::mem::take(&mut self.verifying)
    }
}

impl Replica {
    /// The newest statement that we know to be final.
    fn newest_seal(&self) -> Seal {
        match self.safety.seal() {
            Some(qc) => Seal::Commit(Arc::new(Qc::clone(qc))),
            None => Seal::Checkpoint(Arc::new(self.trust.latest().statement)),
        }
    }

    /// Whether the blocks up to the seal are too many to fetch, or have not come.
    fn is_far_behind(&mut self, committed_at: Time) -> bool {
        let Some(sealed) = self.safety.seal().and_then(|seal| seal.ballot.commits) else { return false };
        let chain = &self.ordering.chain;
        let behind = sealed.block.height.0.saturating_sub(chain.root().height.0);
        let stuck = self.arrivals.fetch.as_ref().is_some_and(|fetch| fetch.is_failing());
        behind > 0
            && !chain.holds(sealed.block)
            && (behind > self.tuning.far_blocks || (stuck && self.out.due(committed_at + self.wait() / 2)))
    }

    pub(crate) fn replay_entries(&mut self) -> Result<(), Fatal> {
        let Some(committed_at) = self.books.as_ref().map(|books| books.committed_at) else { return Ok(()) };
        if self.replay.is_none() && (!self.is_anchored() || self.is_far_behind(committed_at)) {
            self.begin_replay();
        }
        let Some(mut replay) = self.replay.take() else { return Ok(()) };
        let goal = replay.errand.under;
        if self.is_better_copied(&replay.errand) {
            self.begin_copy();
            return Ok(());
        }
        if self.out.pledges == 0 && !self.is_congested() {
            self.execute_entries(&mut replay.entries, goal.position)?;
        }
        if self.position() == goal.position {
            return self.end_replay(replay.seal, goal);
        }
        if replay.errand.from <= goal.position && replay.entries.len() < limits::REPLAY_AHEAD {
            let asked = self.run_errand(&mut replay.errand, goal.position);
            // The peer may hold the blocks without knowing that they are committed.
            if let (Some(peer), Seal::Commit(qc)) = (asked, &replay.seal) {
                self.out.send(peer, Message::certificate(qc));
            }
        }
        self.replay = Some(replay);
        Ok(())
    }

    /// Whether the entries would take longer than the pages that differ, or are not to be had. Liars alone
    /// cannot make it seem so: the goal is certified, and a blocking set holds someone honest.
    fn is_better_copied(&self, errand: &Errand) -> bool {
        let Some((state, tip)) = self.books.as_ref().map(|books| books.ledger.state_at_tip()) else {
            return false;
        };
        let behind = errand.under.position.0 - tip.statement.position.0;
        let lacking = errand.lacking.iter().filter_map(|peer| self.committee.seat_of(peer));
        self.tuning.copy.prefers_copy(behind, state.size())
            || (errand.lacking_since.is_some_and(|since| self.out.now - since >= ENTRIES_LOST)
                && self.committee.weigh(lacking) >= self.committee.blocking())
    }

    fn begin_replay(&mut self) {
        let seal = self.newest_seal();
        let goal = *seal.statement().expect("a seal commits");
        // After a restart the ledger can be ahead of all that has been proved so far.
        if goal.position < self.position() {
            return;
        }
        self.roll_back_to(0);
        // Between two seals the ledger is of no use, so the record must remember the one ahead.
        self.out.pledge(self.safety.save());
        if goal.position > self.position() {
            self.out.reached(Milestone::ReplayBegan);
        }
        self.replay = Some(Replay {
            seal,
            entries: VecDeque::new(),
            errand: Errand::new(self.position().next(), goal),
        });
    }

    /// Executes whole blocks' worth of entries. The last block's may be incomplete until the goal is in sight.
    fn execute_entries(&mut self, entries: &mut VecDeque<Entry>, goal: Position) -> Result<(), Fatal> {
        let ledger = &mut self.books.as_mut().expect("replaying").ledger;
        let (mut executions, mut done) = (Vec::new(), 0);
        while let Some(&Entry { epoch, time, position, .. }) =
            entries.front().filter(|_| done < limits::REPLAY_STEP)
        {
            let count = entries.partition_point(|entry| (entry.epoch, entry.time) <= (epoch, time));
            if count == entries.len() && entries[count - 1].position < goal {
                break;
            }
            let block: Vec<_> = entries.drain(..count).collect();
            let requests: Vec<Request> =
                block.iter().filter_map(Entry::request).map(|(request, _)| request.clone()).collect();
            let execution = ledger.execute(epoch, time, &requests)?;
            if execution.entries != block {
                return Err(Fatal::Diverged(position));
            }
            ledger.commit()?;
            executions.push((None, execution));
            done += count;
        }
        if !executions.is_empty() {
            self.log(Committed { executions, seal: None });
        }
        Ok(())
    }

    fn end_replay(&mut self, seal: Seal, goal: Statement) -> Result<(), Fatal> {
        if !self.books.as_mut().expect("replaying").ledger.adopt(goal) {
            return Err(Fatal::Diverged(goal.position));
        }
        self.log(Committed { executions: Vec::new(), seal: Some(seal) });
        self.admission.review_all();
        self.out.reached(Milestone::ReplayEnded);
        Ok(())
    }

    /// Asks a peer for the errand's next stretch, if it is time to, and says whom.
    pub(crate) fn run_errand(&mut self, errand: &mut Errand, through: Position) -> Option<PublicKey> {
        if !errand.is_due(&mut self.out) {
            return None;
        }
        errand.asked = self.pick_peer();
        errand.next = self.out.now + if errand.asked.is_some() { self.wait() } else { 10 * ASK_AGAIN };
        self.out.wake_at(errand.next);
        let message = Message::FetchEntries { from: errand.from, through, under: errand.under.position };
        self.out.send(errand.asked?, message);
        errand.asked
    }

    pub(crate) fn on_entries(
        &mut self,
        peer: PublicKey,
        from: Position,
        under: Position,
        excerpt: Option<Excerpt>,
    ) {
        let replay = self.replay.as_mut().map(|replay| &mut replay.errand);
        let mut errands = replay.into_iter().chain(&mut self.backfill.errand);
        let Some(errand) = errands.find(|errand| errand.expects(peer, from, under)) else { return };
        (errand.asked, errand.next, errand.verifying) = (None, self.out.now + ASK_AGAIN, excerpt.is_some());
        let statement = errand.under;
        if let Some(excerpt) = excerpt {
            self.work(Work::Excerpt(from, excerpt, statement));
        } else {
            errand.lacking.insert(peer);
            errand.lacking_since.get_or_insert(self.out.now);
        }
    }

    pub(crate) fn on_excerpt(&mut self, from: Position, excerpt: Option<Excerpt>) {
        let Some(replay) = self.replay.as_mut().filter(|replay| replay.errand.from == from) else {
            return self.on_old_excerpt(from, excerpt);
        };
        // A verdict can outlive its replay, and then may reach beyond this one's goal.
        let goal = replay.errand.under.position;
        if replay.errand.verified(from)
            && let Some(excerpt) = excerpt
        {
            replay.entries.extend(excerpt.entries.into_iter().take_while(|entry| entry.position <= goal));
            replay.errand.from = replay.entries.back().map_or(from, |entry| entry.position.next());
            replay.errand.next = self.out.now;
            (replay.errand.lacking, replay.errand.lacking_since) = Default::default();
        }
    }
}
