//! The one true history. Whatever any node commits first, every other node must commit too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_protocol::{
    CertifiedCheckpoint, Checkpoint, CommitProof, Content, Entry, Epoch, Hash, LedgerHead, MemberId, Motion,
    Operation, Outcome, Position, QuorumSignature, RequestId, Seat, Sender, Stake,
};

use epochal_replica::{Committed, Task};

use crate::Verdict;
use crate::checkers::balances::Balances;
use crate::checkers::money::Money;
use crate::checkers::seating::Seating;
use crate::plan::PAYERS;

/// The log and the checkpoints, as the first node to commit each part of them had it.
pub struct History {
    entries: Vec<Entry>,
    /// The log root, state root and effects hash at each position where some node stated them.
    roots: BTreeMap<Position, [Hash; 3]>,
    used: BTreeSet<RequestId>,
    pub(crate) balances: Balances,
    pub(crate) money: Money,
    seating: Seating,
    accused: BTreeSet<MemberId>,
    /// Those of the accused whose key still sat, or whom the governors then evicted.
    evicted: BTreeSet<MemberId>,
    /// For each epoch from 0, where it closed and whom it seated.
    closes: Vec<(Position, Vec<Seat>)>,
    /// For each epoch from 0.
    checkpoints: Vec<Arc<CertifiedCheckpoint>>,
    /// The recovery checkpoints that operators have approved. Nothing else excuses a close or a checkpoint from its rules.
    pub(crate) recoveries: Vec<Checkpoint>,
}

impl History {
    pub(crate) fn new(genesis: Checkpoint, money: Money) -> Self {
        Self {
            entries: Vec::new(),
            roots: BTreeMap::new(),
            used: BTreeSet::new(),
            balances: Balances::default(),
            money,
            seating: Seating::default(),
            accused: BTreeSet::new(),
            evicted: BTreeSet::new(),
            recoveries: Vec::new(),
            closes: vec![(genesis.ledger_head.position, genesis.next.clone())],
            checkpoints: vec![Arc::new(CertifiedCheckpoint {
                checkpoint: genesis,
                quorum: QuorumSignature::NONE,
            })],
        }
    }

    /// The whole log.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The position of the last entry.
    pub fn position(&self) -> Position {
        Position(self.entries.len() as u64)
    }

    /// The entry at a position, if any node has committed one there.
    pub fn entry(&self, position: Position) -> Option<&Entry> {
        self.entries.get((position.0 as usize).checked_sub(1)?)
    }

    /// Whether the log has an entry for this request.
    pub fn has(&self, request: RequestId) -> bool {
        self.used.contains(&request)
    }

    /// The first epoch whose close has not committed.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.closes.len() as u64)
    }

    /// The epoch of the last entry. No later committee is known to have committed anything.
    pub fn last_active_epoch(&self) -> Epoch {
        self.entries.last().map_or(Epoch(1), |entry| entry.epoch)
    }

    /// An epoch's committee. It is empty until the epoch before has closed.
    pub fn seats(&self, epoch: Epoch) -> &[Seat] {
        let before = (epoch.0 as usize).checked_sub(1);
        before.and_then(|before| self.closes.get(before)).map_or(&[], |(_, seats)| seats)
    }

    /// A member's stake in an epoch, or zero if it has no seat then.
    pub fn stake(&self, epoch: Epoch, member: MemberId) -> u64 {
        self.seats(epoch).iter().find(|seat| seat.member == member).map_or(Stake(0), |seat| seat.stake).0
    }

    /// Every certified checkpoint, from genesis.
    pub fn checkpoints(&self) -> &[Arc<CertifiedCheckpoint>] {
        &self.checkpoints
    }

    /// The newest checkpoint that any node has seen certified.
    pub fn latest_checkpoint(&self) -> &CertifiedCheckpoint {
        self.checkpoints.last().expect("genesis is one")
    }

    /// Where an epoch closed.
    pub(crate) fn close_of(&self, epoch: Epoch) -> Option<Position> {
        self.closes.get(epoch.0 as usize).map(|(position, _)| *position)
    }

    /// Whether evidence against this member is on the log.
    pub fn was_accused(&self, member: Option<MemberId>) -> bool {
        member.is_some_and(|member| self.accused.contains(&member))
    }

    /// Whether this member has been evicted, by evidence against a key that sat or by the governors.
    pub fn was_evicted(&self, member: Option<MemberId>) -> bool {
        member.is_some_and(|member| self.evicted.contains(&member))
    }

    /// Checks a storage task. All that a replica takes to be final passes through one on its way to the disk.
    pub(crate) fn observe(&mut self, task: &Task) -> Verdict {
        match task {
            Task::Commit(Committed { executions, commit_proof }) => {
                for (_, execution) in executions {
                    let is_first = execution.ledger_head.position > self.position();
                    execution.entries.iter().try_for_each(|entry| self.committed(entry))?;
                    if is_first {
                        self.money.compare(&execution.effects)?;
                    }
                    self.stated(&execution.ledger_head)?;
                }
                commit_proof.iter().try_for_each(|commit_proof| self.proven(commit_proof))
            }
            Task::Backfill(proved) => proved.entries.iter().try_for_each(|entry| self.committed(entry)),
            Task::Keep(certified) => self.certified(certified),
            _ => Ok(()),
        }
    }

    fn committed(&mut self, entry: &Entry) -> Verdict {
        let at = entry.position;
        if let Some(first) = self.entry(at) {
            ensure!(first == entry, OneLog, "two entries at {at}: {first:?} and {entry:?}");
            return Ok(());
        }
        ensure!(at == self.position().next(), OneLog, "the log jumps from {} to {at}", self.position());
        let epoch = self.epoch();
        ensure!(entry.epoch == epoch, Committees, "{entry:?} stands in epoch {epoch}");
        let in_order = self.entries.last().is_none_or(|before| before.time <= entry.time);
        ensure!(in_order, OneLog, "time runs backwards at {at}");

        let sitting = &self.closes.last().expect("genesis is one").1;
        self.seating.follow(entry, sitting, &self.evicted)?;
        match &entry.content {
            Content::Request { request, outcome } => {
                let id = request.id();
                let fresh = matches!(id.sender, Sender::Node(_)) || self.used.insert(id);
                ensure!(fresh, Saved, "{request:?} has a second entry, at {at}");
                if let Operation::Accuse(evidence) = request.operation() {
                    let seats = self.closes.iter().flat_map(|(_, seats)| seats);
                    self.accused
                        .extend(seats.filter(|seat| seat.voting_key == evidence.key).map(|seat| seat.member));
                    let convicted = sitting.iter().filter(|seat| seat.voting_key == evidence.key);
                    self.evicted.extend(convicted.map(|seat| seat.member));
                }
                if let (Operation::Approve(Motion::Evict { member }), Outcome::Done) =
                    (request.operation(), outcome)
                {
                    ensure!(
                        self.accused.contains(&member),
                        Committees,
                        "member {member} is evicted on no evidence"
                    );
                    self.evicted.insert(member);
                }
                if let (Sender::Client(payer), Operation::Transfers { all_or_nothing, transfers }) =
                    (id.sender, request.operation())
                    && u64::from(payer.0) < PAYERS
                {
                    let due = self.balances.post(at, payer, &transfers, all_or_nothing);
                    ensure!(*outcome == due, Ledger, "{request:?} at {at} was {outcome:?}, not {due:?}");
                }
            }
            Content::RollCall | Content::Expired(_) | Content::SaltedExpired(..) | Content::DayEnd { .. } => {
            }
            Content::DisasterRecovery => {
                let is_approved = self.recoveries.iter().any(|known| known.ledger_head.position == at.next());
                ensure!(is_approved, Committees, "nobody approved the recovery at {at}");
            }
            Content::Close { next, .. } => self.closes.push((at, next.clone())),
        }
        self.money.follow(entry)?;
        self.entries.push(entry.clone());
        Ok(())
    }

    fn stated(&mut self, ledger_head: &LedgerHead) -> Verdict {
        let roots = [ledger_head.log_root, ledger_head.state_root, ledger_head.effects_hash];
        let first = *self.roots.entry(ledger_head.position).or_insert(roots);
        ensure!(first == roots, OneLog, "two ledgers at {}: {first:?} and {roots:?}", ledger_head.position);
        Ok(())
    }

    pub(crate) fn proven(&mut self, commit_proof: &CommitProof) -> Verdict {
        if let CommitProof::Commit(qc) = commit_proof {
            self.weigh(qc.vote_data.epoch, qc.quorum.signers().map(|seat| seat.0))?;
        }
        self.stated(
            commit_proof.ledger_head().ok_or_else(|| broken!(Saved, "a commit proof commits nothing"))?,
        )
    }

    fn certified(&mut self, certified: &Arc<CertifiedCheckpoint>) -> Verdict {
        let checkpoint = &certified.checkpoint;
        let epoch = checkpoint.epoch();
        if let Some(first) = self.checkpoints.get(epoch.0 as usize) {
            ensure!(first.checkpoint == *checkpoint, Committees, "two checkpoints for epoch {epoch}");
            return Ok(());
        }
        let (parent, is_recovery) =
            (self.latest_checkpoint().checkpoint.digest(), self.recoveries.contains(checkpoint));
        let follows =
            if is_recovery { checkpoint.recovers_from(parent) } else { checkpoint.previous == parent };
        ensure!(follows, Committees, "the checkpoint of epoch {epoch} does not follow the one before");
        let closed = self.closes.get(epoch.0 as usize);
        let matches = closed
            .is_some_and(|(at, next)| (*at, next) == (checkpoint.ledger_head.position, &checkpoint.next));
        ensure!(matches, Committees, "the checkpoint of epoch {epoch} is not what its close committed");
        if !is_recovery && !self.recoveries.iter().any(|known| known.recovers_from(checkpoint.digest())) {
            self.weigh(epoch, certified.quorum.signers().map(|seat| seat.0))?;
        }
        self.checkpoints.push(certified.clone());
        self.stated(&checkpoint.ledger_head)
    }

    /// Checks that these seats hold over two thirds of the stake, without asking the protocol's own tally.
    pub(crate) fn weigh(&self, epoch: Epoch, signers: impl Iterator<Item = u16>) -> Verdict {
        let seats = self.seats(epoch);
        let total: u64 = seats.iter().map(|seat| seat.stake.0).sum();
        let signed: u64 =
            signers.filter_map(|seat| seats.get(usize::from(seat))).map(|seat| seat.stake.0).sum();
        ensure!(
            3 * signed > 2 * total,
            Committees,
            "{signed} of {total} passed for a quorum in epoch {epoch}"
        );
        Ok(())
    }
}
