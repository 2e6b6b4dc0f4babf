//! Checks every signature that a node releases against the safety rules, restated without the node's code.
//!
//! A broken rule seldom forks the log by itself. That takes an attacker with perfect timing, which is what
//! `spec/ordering.py` searches for. This checker objects at the first improper signature instead.

use std::collections::{BTreeMap, BTreeSet};

use epochal_consensus::Signed;
use epochal_protocol::{
    BlockId, BlockRef, BlsSignature, Commit, Epoch, Hash, Header, LedgerHead, Operation, Proposal, PublicKey,
    Rank, Seat, Timeout, View, Vote, VoteData, VotingKey,
};

use crate::{History, Verdict};

/// All that any validator has signed, the Byzantine ones included.
#[derive(Default)]
pub struct SafetyChecker {
    headers: BTreeMap<BlockId, Header>,
    /// How many different headers have been signed for each view and height.
    places: BTreeMap<(Epoch, Rank), u32>,
    /// The headers, in the order that they were signed.
    order: Vec<BlockId>,
    /// The seats that voted for each block. Confirmations do not count.
    voters: BTreeMap<BlockId, BTreeSet<u16>>,
    /// The first ledger head that anyone signed for each block.
    ledger_heads: BTreeMap<BlockId, LedgerHead>,
    /// For each view, the seats that voted for a `last` block.
    last_voters: BTreeMap<(Epoch, View), BTreeSet<u16>>,
    /// For each view, the lowest rank that each seat has reported in a timeout.
    timeouts: BTreeMap<(Epoch, View), BTreeMap<u16, Rank>>,
    /// The blocks that a Byzantine leader made invalid, each with its flaw.
    tainted: BTreeMap<BlockId, &'static str>,
    /// The false signatures that it put in justifies.
    forgeries: BTreeSet<BlsSignature>,
    /// Each node key that was put in place of another, and that one.
    replaced_keys: BTreeMap<PublicKey, PublicKey>,
    /// Whether signatures go unchecked, so that a script can show what follows from an improper one.
    is_off: bool,
}

/// What has been signed by way of one cosigner. No restore takes any of it back.
#[derive(Clone, Default)]
pub struct SigningHistory {
    /// The latest view in which anything was signed.
    view: (Epoch, View),
    vote: Option<VoteData>,
    confirmed: (Epoch, Rank),
    /// The highest QC that was confirmed, or that justified a block that was voted for.
    lock: (Epoch, Rank),
    proposal: (Epoch, Rank),
    timeout: Option<Timeout>,
    checkpoint: Option<(Epoch, Hash)>,
    answer: Option<(Epoch, VotingKey)>,
    /// The last epoch whose checkpoint was signed with the keys disk that the node has now.
    closed: Option<Epoch>,
}

impl SigningHistory {
    /// The last epoch whose checkpoint the node knows that it has signed.
    pub fn last_closed(&self) -> Option<Epoch> {
        self.closed
    }

    /// Half of the key that was offered may be gone, so the roll call may be answered with another.
    pub fn forget_answer(&mut self) {
        self.answer = None;
    }

    /// The node's keys disk has been lost, restored or copied. That excuses no signature by a voting key.
    pub fn on_keys_replaced(&mut self) {
        (self.answer, self.closed) = (None, None);
    }
}

/// What the copies of one node have released. A copy that is paused can release a signature long after its cosigner took it,
/// and after another copy has signed more. So they are judged in the order of their sessions, as the cosigner saw them.
#[derive(Clone)]
pub struct Sessions {
    before_cloning: SigningHistory,
    released: Vec<(u64, Signed)>,
}

impl Sessions {
    pub fn after(before_cloning: SigningHistory) -> Self {
        Self { before_cloning, released: Vec::new() }
    }

    /// Adds a signature, and returns those that must now be judged. If it is late, that is all of them, and `signing_history`
    /// is taken back to where they begin.
    pub fn add(
        &mut self,
        session: u64,
        signed: &Signed,
        signing_history: &mut SigningHistory,
    ) -> Vec<Signed> {
        let place = self.released.partition_point(|(other, _)| *other <= session);
        let is_late = place < self.released.len();
        self.released.insert(place, (session, signed.clone()));
        if !is_late {
            // Each copy has a keys disk of its own.
            if place == 0 || self.released[place - 1].0 != session {
                signing_history.on_keys_replaced();
            }
            return vec![signed.clone()];
        }
        *signing_history = self.before_cloning.clone();
        self.released.iter().map(|(_, signed)| signed.clone()).collect()
    }
}

impl SafetyChecker {
    pub fn switch_off(&mut self) {
        self.is_off = true;
    }

    pub fn saw_header(&mut self, header: &Header) {
        let id = header.id();
        if self.headers.insert(id, header.clone()).is_none() {
            self.order.push(id);
            *self.places.entry((header.epoch, header.rank())).or_default() += 1;
        }
    }

    /// How many blocks have been signed.
    pub fn blocks(&self) -> usize {
        self.headers.len()
    }

    /// Whether any leader has signed two blocks for the same view and height.
    pub fn saw_rivals(&self) -> bool {
        self.places.values().any(|&headers| headers > 1)
    }

    /// The latest headers, newest first, as far back as they are of this epoch.
    pub fn latest_headers(&self, epoch: Epoch) -> impl Iterator<Item = &Header> {
        self.order.iter().rev().map(|id| &self.headers[id]).take_while(move |header| header.epoch == epoch)
    }

    pub fn saw_timeout(&mut self, timeout: &Timeout) {
        let seats = self.timeouts.entry((timeout.epoch, timeout.view)).or_default();
        let lowest = seats.entry(timeout.seat.0).or_insert(timeout.high);
        *lowest = timeout.high.min(*lowest);
    }

    pub fn taint(&mut self, block: BlockId, how: &'static str) {
        self.tainted.insert(block, how);
    }

    pub fn note_forgery(&mut self, signature: BlsSignature) {
        self.forgeries.insert(signature);
    }

    /// Checks a proposal that an honest node stores or sends. If no one was seen to sign it, a script must have done so with
    /// another seat's key.
    pub fn check_proposal(&mut self, proposal: &Proposal, node: PublicKey, history: &History) -> Verdict {
        let header = &proposal.header;
        let is_forged = self.forgeries.contains(&header.justify.quorum.signature);
        ensure!(!is_forged, Signing, "it keeps or passes on {:?} with a forged justify", header.reference());
        if !self.is_off && !self.headers.contains_key(&header.id()) {
            let began =
                history.checkpoints().iter().find(|began| began.checkpoint.epoch().next() == header.epoch);
            let is_anothers =
                began.and_then(|began| began.checkpoint.next_committee().ok()).is_some_and(|committee| {
                    committee[committee.leader(header.view)].node_key != self.name_of(node, committee.seats())
                        && proposal.clone().verify(&committee).is_ok()
                });
            ensure!(
                is_anothers,
                RecordFirst,
                "no other leader signed {:?}, and it was not released",
                header.reference()
            );
            self.saw_header(header);
        }
        Ok(())
    }

    /// An attacker signs with its own copy of its key, so it may have voted for any block that it sends.
    pub fn saw_attackers_header(&mut self, header: &Header, node: PublicKey, history: &History) {
        self.saw_header(header);
        if header.epoch <= history.epoch() {
            let mut seats = (0..).zip(history.seats(header.epoch));
            let seat = seats.find(|(_, seat)| seat.node_key == node).map(|(index, _)| index);
            self.voters.entry(header.id()).or_default().extend(seat);
        }
    }

    /// The node with the `new` key has taken over the disks of the one with the `old`.
    pub fn saw_key_replaced(&mut self, old: PublicKey, new: PublicKey) {
        self.replaced_keys.insert(new, old);
    }

    /// The key by which these seats know a node.
    pub fn name_of(&self, node: PublicKey, seats: &[Seat]) -> PublicKey {
        let old = self.replaced_keys.get(&node).copied();
        old.filter(|&old| seats.iter().any(|seat| seat.node_key == old)).unwrap_or(node)
    }

    pub fn header(&self, block: BlockId) -> Option<&Header> {
        self.headers.get(&block)
    }

    /// Checks a signature that an honest node is releasing, and adds it to that node's history.
    pub fn hear(
        &mut self,
        signed: &Signed,
        node: PublicKey,
        signing_history: &mut SigningHistory,
        history: &History,
    ) -> Verdict {
        if self.is_off {
            return Ok(());
        }
        match signed {
            Signed::Vote(Vote { vote_data, .. }) => {
                if vote_data.commits.is_some_and(|commit| commit.block == vote_data.block) {
                    self.hear_confirmation(vote_data, signing_history, history)?;
                } else {
                    self.hear_vote(vote_data, signing_history, history)?;
                    self.count_vote(vote_data, node, history);
                }
                if let Some(Commit { block, ledger_head }) = vote_data.commits {
                    let first = *self.ledger_heads.entry(block.id).or_insert(ledger_head);
                    ensure!(ledger_head == first, Signing, "{vote_data:?} contradicts {first:?}");
                }
            }
            Signed::Proposal(proposal) => {
                let header = &proposal.header;
                self.enter(header.epoch, header.view, signing_history, history)?;
                let place = (header.epoch, header.rank());
                ensure!(
                    place > signing_history.proposal,
                    Signing,
                    "a block at {place:?} after one at {:?}",
                    signing_history.proposal
                );
                signing_history.proposal = place;
                self.saw_header(header);
            }
            Signed::Timeout(timeout) => {
                self.enter(timeout.epoch, timeout.view, signing_history, history)?;
                let hides = (timeout.epoch, timeout.high) < signing_history.lock;
                ensure!(!hides, Signing, "{timeout:?} hides a QC of {:?}", signing_history.lock.1);
                let before = signing_history.timeout.replace(*timeout);
                let differs = before.is_some_and(|before| {
                    (before.epoch, before.view) == (timeout.epoch, timeout.view) && before != *timeout
                });
                ensure!(!differs, Signing, "{timeout:?} after {before:?}");
                self.saw_timeout(timeout);
            }
            Signed::Checkpoint { epoch, digest, .. } => {
                ensure!(
                    history.close_of(*epoch).is_some(),
                    Signing,
                    "a checkpoint of epoch {epoch} before its close"
                );
                let fits = signing_history
                    .checkpoint
                    .is_none_or(|before| before.0 < *epoch || before == (*epoch, *digest));
                ensure!(
                    fits,
                    Signing,
                    "a checkpoint of epoch {epoch} after {:?}",
                    signing_history.checkpoint
                );
                (signing_history.checkpoint, signing_history.closed) =
                    (Some((*epoch, *digest)), Some(*epoch));
            }
            Signed::Answer(request) => {
                if let Operation::Answer { epoch, key, .. } = request.operation() {
                    let fits = signing_history
                        .answer
                        .is_none_or(|before| before.0 < epoch || before == (epoch, key));
                    ensure!(fits, Signing, "a second key for the roll call of epoch {epoch}");
                    signing_history.answer = Some((epoch, key));
                }
            }
            Signed::Recorded(_) => {}
        }
        Ok(())
    }

    /// Rule 4: views only move on, and only once a quorum has finished with the one before.
    fn enter(
        &self,
        epoch: Epoch,
        view: View,
        signing_history: &mut SigningHistory,
        history: &History,
    ) -> Verdict {
        ensure!(
            (epoch, view) >= signing_history.view,
            Signing,
            "signed in {:?} after {:?}",
            (epoch, view),
            signing_history.view
        );
        if std::mem::replace(&mut signing_history.view, (epoch, view)) != (epoch, view) && view > View(1) {
            let before = (epoch, View(view.0 - 1));
            let timed_out = self.timeouts.get(&before).into_iter().flat_map(|seats| seats.keys().copied());
            let finished = self.last_voters.get(&before).into_iter().flatten().copied();
            let opened = history.weigh(epoch, timed_out).or(history.weigh(epoch, finished)).is_ok();
            ensure!(opened, Signing, "signed in view {view} of epoch {epoch}, which no quorum has opened");
        }
        Ok(())
    }

    fn hear_vote(
        &self,
        vote_data: &VoteData,
        signing_history: &mut SigningHistory,
        history: &History,
    ) -> Verdict {
        let (epoch, view) = (vote_data.epoch, vote_data.view);
        let object = |holds: bool, why: &str| match holds {
            true => Ok(()),
            false => {
                Err(broken!(Signing, "a vote in epoch {epoch}, view {view}, for {:?} {why}", vote_data.block))
            }
        };
        let header = self
            .header(vote_data.block.id)
            .ok_or_else(|| broken!(Signing, "{vote_data:?} names no block"))?;
        let justify = &header.justify.vote_data;
        self.enter(epoch, view, signing_history, history)?;

        // Rule 1.
        object(
            signing_history.timeout.is_none_or(|timeout| (timeout.epoch, timeout.view) < (epoch, view)),
            "follows a timeout",
        )?;
        object(self.descends(vote_data.block, justify.block), "has a justify that is no ancestor")?;
        if let Some(before) =
            signing_history.vote.filter(|before| (before.epoch, before.view) == (epoch, view))
        {
            let follows = justify.rank() >= before.rank() || self.descends(vote_data.block, before.block);
            object(follows, "does not descend from the vote before, and has a lower justify")?;
            object(!before.last, "follows a vote for a last block")?;
        }
        let own_view = || self.ancestry(vote_data.block).take_while(|(_, header)| header.view == view);
        if let Some(how) = own_view().find_map(|(at, _)| self.tainted.get(&at.id)) {
            object(false, &format!("rests on a block with {how}"))?;
        }

        // Rule 2.
        let (_, first) = own_view().last().expect("the block itself");
        let opening = &first.justify.vote_data;
        object(first.parent == opening.block.id, "rests on a first block that is not its justify's child")?;
        let after_last = opening.last && opening.view.next() == view;
        let timeouts = self.timeouts.get(&(epoch, View(view.0 - 1))).into_iter().flatten();
        let covered = timeouts.filter(|(_, high)| **high <= opening.rank()).map(|(&seat, _)| seat);
        object(
            after_last || history.weigh(epoch, covered).is_ok(),
            "rests on a first block that no TC allows",
        )?;

        // Rule 3.
        let due = (justify.view == view).then_some(justify.block);
        object(vote_data.commits.map(|commit| commit.block) == due, "commits the wrong block")?;
        object((vote_data.view, vote_data.last) == (header.view, header.last), "misstates its block")?;
        object(!vote_data.last || due.is_some(), "ends the term without a commit")?;

        signing_history.vote = Some(*vote_data);
        signing_history.lock = signing_history.lock.max((epoch, justify.rank()));
        Ok(())
    }

    pub fn count_vote(&mut self, vote_data: &VoteData, node: PublicKey, history: &History) {
        let node = self.name_of(node, history.seats(vote_data.epoch));
        let mut seats = (0..).zip(history.seats(vote_data.epoch));
        let voter = seats.find(|(_, seat)| seat.node_key == node).map(|(index, _)| index);
        self.voters.entry(vote_data.block.id).or_default().extend(voter);
        self.last_voters
            .entry((vote_data.epoch, vote_data.view))
            .or_default()
            .extend(voter.filter(|_| vote_data.last));
    }

    /// Rule 3. A confirmation alone may be of a view that its signer has left.
    fn hear_confirmation(
        &self,
        vote_data: &VoteData,
        signing_history: &mut SigningHistory,
        history: &History,
    ) -> Verdict {
        let object = |holds: bool, why: &str| match holds {
            true => Ok(()),
            false => {
                Err(broken!(Signing, "a confirmation of {:?} {why}", (vote_data.epoch, vote_data.rank())))
            }
        };
        let place = (vote_data.epoch, vote_data.rank());
        let voters = self.voters.get(&vote_data.block.id).into_iter().flatten().copied();
        object(history.weigh(vote_data.epoch, voters).is_ok(), "comes before the block's QC")?;
        let header = self.header(vote_data.block.id).expect("it has voters");
        let stated = (header.epoch, header.rank()) == place && header.last == vote_data.last;
        object(stated, "misstates its block")?;
        let timed_out = signing_history.timeout.map(|timeout| (timeout.epoch, timeout.view));
        object(timed_out < Some((vote_data.epoch, vote_data.view)), "follows a timeout")?;
        object(place > signing_history.confirmed, "follows one that was no lower")?;

        signing_history.confirmed = place;
        signing_history.lock = signing_history.lock.max(place);
        Ok(())
    }

    /// The block and its ancestors, newest first.
    fn ancestry(&self, block: BlockRef) -> impl Iterator<Item = (BlockRef, &Header)> {
        let link = |id| self.header(id).map(|header| (BlockRef { height: header.height, id }, header));
        std::iter::successors(link(block.id), move |(_, header)| link(header.parent))
    }

    fn descends(&self, block: BlockRef, ancestor: BlockRef) -> bool {
        let mut above = self.ancestry(block).take_while(|(at, _)| at.height > ancestor.height);
        above.any(|(_, header)| header.parent == ancestor.id)
    }
}
