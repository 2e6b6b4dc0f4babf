//! From reports to a recovery checkpoint, and from that to a survivor's log.
//!
//! The result depends only on the reports and the time. So every survivor whose ledger is near enough to the end of the
//! log gets the same checkpoint, and none need take the drafter's word.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::{Keyring, Safety, SigningRecord};
use epochal_ledger::{Execution, FreshKeys, Ledger, MemberStatus, Snapshot, grow_log_tree};
use epochal_protocol::{
    BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, CommitProof, Committee, Content, Entry, Epoch,
    Invalid, LedgerHead, MemberId, PublicKey, QuorumSignature, Time,
};
use epochal_storage::{Committed, Lane, Recovered, RecoveredState, Store, Tags, Task};

use crate::report::{holds_key, read_checkpoint};
use crate::{Approval, Error, Loss, Report, SignedReport, Tally, branch};

/// How far a plan may be dated ahead of a survivor's clock, or before its report.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// A recovery checkpoint, with the reports from which it follows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// The recovery checkpoint.
    pub checkpoint: Checkpoint,
    /// The reports.
    pub reports: Vec<SignedReport>,
}

impl Plan {
    /// Whether this checkpoint is seen to be no part of the plan's log. The committee that it seated may be going on with its own.
    ///
    /// It goes by the plan's checkpoint alone. The digest does not cover the reports, so a signer's copy may hold any.
    pub fn overlooks(&self, known: &Checkpoint) -> bool {
        let plan = &self.checkpoint;
        known.network == plan.network
            && known.epoch().next() >= plan.epoch()
            && known != plan
            && !plan.recovers_from(known.digest())
    }
}

/// A stopped node that has stood down.
pub struct Survivor<'a> {
    /// Its store.
    pub store: &'a Store,
    /// What that held when it was opened.
    pub recovered: Recovered,
    /// Its node key.
    pub node_key: PublicKey,
}

impl Survivor<'_> {
    /// Whether its log already ends at the plan's checkpoint or in a later epoch, so that there is nothing left to check or
    /// to write. The caller must see that this checkpoint is its trust anchor. It fails if the node can no longer fill
    /// the seat that the plan gave it.
    pub fn has_adopted(&self, Plan { checkpoint, .. }: &Plan) -> Result<bool, Error> {
        let head = self.recovered.state.as_ref().map(|state| state.ledger.tip().ledger_head);
        if head != Some(checkpoint.ledger_head) {
            return Ok(head.is_some_and(|head| head.epoch > checkpoint.epoch()));
        }
        let keyring = self.recovered.signing.as_ref().map(|(keyring, _)| keyring);
        match checkpoint.next.iter().find(|seat| seat.node_key == self.node_key) {
            Some(seat) if !keyring.is_some_and(|it| holds_key(it, seat.voting_key)) => {
                Err(Error::SeatKeyLost)
            }
            _ => Ok(true),
        }
    }
}

/// A plan as one survivor has worked it out. Nothing has been written yet.
#[derive(Debug)]
pub struct Recovery {
    plan: Plan,
    /// The committees that signed no checkpoint: the one that the recovery closes and, in mid-handover, the one before.
    committees: Vec<Committee>,
    tallies: Vec<Tally>,
    members: Vec<MemberStatus>,
    /// If loss is accepted, the ledger before the recovery's close. Another close may have followed from there.
    before_close: Option<Snapshot>,
    /// What lies between the survivor's committed ledger and the recovery checkpoint.
    executions: Vec<Execution>,
    checkpoints: Vec<CertifiedCheckpoint>,
    /// The checkpoint that began the epoch of the survivor's ledger, if the plan gives up a later one.
    falls_back_to: Option<CertifiedCheckpoint>,
}

/// A recovery that a quorum of operators has approved.
#[derive(Debug)]
pub struct Approved(Recovery);

impl Recovery {
    /// Makes a plan from these reports, of which the survivor's own must be one.
    pub fn draft(
        survivor: Survivor,
        reports: Vec<SignedReport>,
        now: Time,
        loss: Loss,
    ) -> Result<Self, Error> {
        Self::work_out(survivor, reports, loss, |earliest| Ok(now.max(earliest)))
    }

    /// Works a plan out again, and fails unless that gives the same checkpoint.
    pub fn check(survivor: Survivor, plan: Plan, now: Time, loss: Loss) -> Result<Self, Error> {
        let time = plan.checkpoint.ledger_head.time;
        let recovery = Self::work_out(survivor, plan.reports, loss, |earliest| {
            let latest = (now + MAX_CLOCK_SKEW).max(earliest);
            (earliest..=latest).contains(&time).then_some(time).ok_or(Error::WrongTime)
        })?;
        if recovery.plan.checkpoint != plan.checkpoint {
            return Err(Error::Mismatch(recovery.plan.checkpoint.digest()));
        }
        Ok(recovery)
    }

    /// `date` chooses the time of the recovery's block, given the earliest that it may have.
    fn work_out(
        Survivor { store, recovered, node_key }: Survivor,
        signed: Vec<SignedReport>,
        loss: Loss,
        date: impl FnOnce(Time) -> Result<Time, Error>,
    ) -> Result<Self, Error> {
        let mut log = Rebuilt::open(store, recovered.state.ok_or(Error::NoState)?)?;
        let network = log.seating.network;
        let reports: Vec<_> = signed.iter().map(|report| report.verify(network)).collect::<Result<_, _>>()?;
        check_distinct(&reports)?;
        let own = own_report(&reports, node_key, recovered.signing.as_ref().map(|(keyring, _)| keyring))?;

        let committees = log.extend(&reports, loss)?;
        let latest = log.given_up.as_ref().unwrap_or(&log.seating);
        let tally = |committee| Tally::of(committee, &latest.next, &reports);
        let tallies: Vec<_> = committees.iter().map(tally).collect();
        if loss == Loss::Refused
            && let Some(&Tally { epoch, witnessed, needed, .. }) =
                tallies.iter().find(|tally| tally.margin().is_none())
        {
            return Err(Error::TooFewWitnesses { epoch, witnessed, needed });
        }

        let time = date(log.ledger.tip().ledger_head.time + Duration::from_micros(1))?;
        if time + MAX_CLOCK_SKEW < own.time {
            return Err(Error::WrongTime);
        }
        let before_close = (loss == Loss::Accepted).then(|| log.ledger.committed().clone());
        let checkpoint = log.close(&reports, time)?;
        let Rebuilt { ledger, executions, checkpoints, opening, given_up, .. } = log;
        let (plan, members) = (Plan { checkpoint, reports: signed }, ledger.committed().members());
        Ok(Self {
            plan,
            committees,
            tallies,
            members,
            before_close,
            executions,
            checkpoints,
            falls_back_to: given_up.map(|_| opening),
        })
    }

    /// The plan.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The witnesses of each committee that may have committed something since the last signed checkpoint.
    pub fn tallies(&self) -> &[Tally] {
        &self.tallies
    }

    /// Every member, as of the recovery checkpoint.
    pub fn members(&self) -> &[MemberStatus] {
        &self.members
    }

    /// Fails unless operators with a quorum of each of those committees' stake have approved the plan. With accepted loss, so
    /// must those of any committee that a close could have seated without the survivors' knowing.
    pub fn approve(self, approvals: &[Approval]) -> Result<Approved, Error> {
        let valid = approvals.iter().filter(|approval| approval.approves(&self.plan.checkpoint));
        let keys: BTreeSet<_> = valid.map(|approval| approval.operator_key).collect();
        let operators = self.members.iter().filter(|member| keys.contains(&member.operator_key));
        let approving: BTreeSet<_> = operators.map(|member| member.id).collect();
        for committee in &self.committees {
            let seats = committee.indices().filter(|&seat| approving.contains(&committee[seat].member));
            let (approved, needed) = (committee.weigh(seats), committee.quorum());
            if approved < needed {
                return Err(Error::TooFewApprovals { epoch: committee.epoch(), approved, needed });
            }
        }
        self.before_close.iter().try_for_each(|ledger| check_unseen_committees(ledger, &approving))?;
        Ok(Approved(self))
    }
}

impl Approved {
    /// The checkpoint that must become the node's trust anchor.
    pub fn anchor(&self) -> CertifiedCheckpoint {
        self.0.plan.checkpoint.certified_by(QuorumSignature::NONE)
    }

    /// Takes a close that the plan gives up off the survivor's disks. It must come before the trust anchor is changed, which
    /// would rule those disks out. The standby key stays, and no other key is left to sign with.
    pub fn fall_back(
        &self,
        store: &Store,
        signing: (Keyring, SigningRecord),
        node_key: PublicKey,
    ) -> Result<(), Error> {
        let Some(opening) = &self.0.falls_back_to else { return Ok(()) };
        let epoch = self.0.plan.checkpoint.epoch();
        if signing.0.checkpoint().checkpoint.epoch() >= epoch {
            let committee = Arc::new(opening.checkpoint.next_committee()?);
            let pledge = Safety::overrule(opening.clone(), committee, node_key, signing);
            store.run::<u64>(Lane::Log, vec![Task::Pledge(pledge)], drop)?;
        }
        Ok(store.forget_checkpoints_from(epoch)?)
    }

    /// Writes the rest of the log and its checkpoints to the store from which they were worked out, and syncs them.
    /// After a crash the entries are there all together or not at all, and in that case the plan can be adopted again.
    pub fn write(self, store: &Store) -> Result<(), Error> {
        Ok(store.run::<u64>(Lane::Log, self.into_tasks(), drop)?)
    }

    /// The tasks that [`Self::write`] gives to the log lane.
    pub fn into_tasks<T: Tags>(self) -> Vec<Task<T>> {
        let anchor = self.anchor();
        let commit_proof = Some(CommitProof::Checkpoint(Arc::new(anchor.checkpoint.ledger_head)));
        let executions = self.0.executions.into_iter().map(|execution| (None, execution)).collect();
        let checkpoints = self.0.checkpoints.into_iter().chain([anchor]);
        let mut tasks: Vec<_> = checkpoints.map(|checkpoint| Task::Keep(Arc::new(checkpoint))).collect();
        tasks.extend([Task::Commit(Committed { executions, commit_proof }), Task::Sync]);
        tasks
    }
}

/// A survivor's ledger, as it is carried forward in memory.
struct Rebuilt {
    ledger: Ledger,
    /// The checkpoint that began the epoch at which the ledger was found.
    opening: CertifiedCheckpoint,
    /// A signed checkpoint that ends the epoch that is being rebuilt, and that no survivor can reach.
    given_up: Option<Checkpoint>,
    /// The checkpoint that began the epoch that is being rebuilt, and the last block of that epoch that is committed.
    seating: Checkpoint,
    committed: BlockRef,
    executions: Vec<Execution>,
    checkpoints: Vec<CertifiedCheckpoint>,
}

impl Rebuilt {
    fn open(
        store: &Store,
        RecoveredState { ledger, commit_proof, .. }: RecoveredState,
    ) -> Result<Self, Error> {
        let (seated_by, block) = match commit_proof.ok_or(Error::NoState)? {
            CommitProof::Commit(qc) => {
                (Epoch(qc.vote_data.epoch.0 - 1), qc.vote_data.commits.map(|commit| commit.block))
            }
            CommitProof::Checkpoint(ledger_head) => (ledger_head.epoch, None),
        };
        let opening = read_checkpoint(store, seated_by)?.ok_or(Error::NoState)?;
        let seating = opening.checkpoint.clone();
        let committed = block.unwrap_or(seating.root());
        Ok(Self {
            ledger,
            opening,
            given_up: None,
            seating,
            committed,
            executions: Vec::new(),
            checkpoints: Vec::new(),
        })
    }

    /// Executes all that may have been committed, epoch by epoch. Returns the committees that signed no checkpoint.
    fn extend(&mut self, reports: &[&Report], loss: Loss) -> Result<Vec<Committee>, Error> {
        let mut unsigned = Vec::new();
        loop {
            let committee = self.seating.next_committee()?;
            // No honest witness has voted in an epoch that no report shows to have begun, so it has no QC.
            let signed_head = signed_close(reports, &committee);
            // The close comes before each commit, since its signers' keys have retired and may have certified anything since.
            // One report's entries can begin where another's end, so every step is followed by another try.
            while self.closing_checkpoint().is_none() {
                let is_closed = signed_head.map_or(Ok(false), |head| self.reach(reports, head))?;
                if is_closed || !unsigned.is_empty() || !self.catch_up(reports, &committee)? {
                    break;
                }
            }
            if unsigned.is_empty() && self.closing_checkpoint().is_none() {
                for block in branch::highest(reports, &committee, self.committed, loss)? {
                    let header = block.header();
                    let execution =
                        self.ledger.execute(header.epoch, header.time, block.payload.requests())?;
                    // A closing block can be certified and then abandoned, and the signed close shows that it was.
                    if is_close(&execution) && signed_head.is_some_and(|head| head != execution.ledger_head) {
                        self.ledger.roll_back();
                        break;
                    }
                    self.keep(execution)?;
                }
            }
            let Some(checkpoint) = self.closing_checkpoint() else {
                unsigned.push(committee);
                break;
            };
            let held = reports.iter().flat_map(|report| report.checkpoints());
            let mut copies = held.filter(|copy| copy.checkpoint == checkpoint);
            match copies.find_map(|copy| copy.clone().verify(&committee).ok()) {
                Some(signed) => self.checkpoints.push(signed.into_inner()),
                None => {
                    self.checkpoints.push(checkpoint.certified_by(QuorumSignature::NONE));
                    unsigned.push(committee);
                }
            }
            (self.committed, self.seating) = (checkpoint.root(), checkpoint);
        }

        self.check_no_rival(reports)?;
        let reached = self.ledger.tip().ledger_head.position;
        if let Some(report) = reports.iter().find(|report| report.position > reached) {
            return Err(Error::Behind(report.node_key));
        }
        // A newcomer takes up a checkpoint without its last blocks, which may have been lost with the committee that signed it.
        for report in
            reports.iter().filter(|report| report.checkpoint.checkpoint.epoch() > self.seating.epoch())
        {
            let close = report.checkpoint.clone().verify(&self.seating.next_committee()?).ok();
            let close = close.map(|close| close.into_inner().checkpoint);
            let close = close.filter(|close| close.previous == self.seating.digest());
            let close = close.ok_or(Error::Behind(report.node_key))?;
            if loss == Loss::Refused {
                return Err(Error::UnreachableClose(close.epoch()));
            }
            self.given_up = Some(close);
        }
        // The committee that it seats may have voted, so it is counted and must approve too.
        unsigned.extend(self.given_up.as_ref().map(Checkpoint::next_committee).transpose()?);
        Ok(unsigned)
    }

    /// Fails if a report holds another checkpoint for an epoch that has been rebuilt, or two hold different ones for the next.
    /// The keys that signed for those epochs may have retired, so a signature does not tell which is true.
    fn check_no_rival(&self, reports: &[&Report]) -> Result<(), Error> {
        let committee = self.seating.next_committee()?;
        let held = || reports.iter().flat_map(|&report| report.checkpoints().map(move |held| (report, held)));
        let is_next = |held: &&CertifiedCheckpoint| {
            held.checkpoint.epoch() == committee.epoch() && (*held).clone().verify(&committee).is_ok()
        };
        let next = held().map(|(_, held)| held).find(is_next);
        for CertifiedCheckpoint { checkpoint: taken, .. } in self.checkpoints.iter().chain(next) {
            let is_rival = |other: &Checkpoint| other.epoch() == taken.epoch() && other != taken;
            if let Some((report, _)) = held().find(|(_, held)| is_rival(&held.checkpoint)) {
                return Err(Error::Rival {
                    node: report.node_key,
                    epoch: taken.epoch(),
                    taken: taken.digest(),
                });
            }
        }
        Ok(())
    }

    /// Executes entries that a survivor without a state has reported, up to a later commit that the committee has certified.
    /// Says whether there were such. They count only if they lead from this ledger to that head, so a false report adds nothing.
    fn catch_up(&mut self, reports: &[&Report], committee: &Committee) -> Result<bool, Error> {
        for report in reports.iter().filter(|report| !report.entries.is_empty()) {
            for qc in report.certificates.iter().filter(|qc| qc.vote_data.epoch == committee.epoch()) {
                if let Some(commit) = qc.vote_data.commits
                    && commit.block.height > self.committed.height
                    && qc.clone().verify(committee).is_ok()
                    && self.replay(&report.entries, commit.ledger_head)?
                {
                    self.committed = commit.block;
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Executes the reported entries or blocks that lead to a signed close, and says whether there were such. Blocks need no QC,
    /// and no signature in them is checked, since they count only if they give the very head that was signed.
    fn reach(&mut self, reports: &[&Report], head: LedgerHead) -> Result<bool, Error> {
        for report in reports.iter().filter(|report| !report.entries.is_empty()) {
            if self.replay(&report.entries, head)? {
                return Ok(true);
            }
        }
        for blocks in branch::ending_at(reports, self.committed, head) {
            let mut executions = Vec::new();
            let mut time = self.ledger.tip().ledger_head.time;
            for block in blocks {
                if std::mem::replace(&mut time, block.header().time) >= time {
                    break;
                }
                executions.push(self.ledger.execute(head.epoch, time, block.payload.requests())?);
            }
            if executions.last().is_some_and(|last| last.ledger_head == head) {
                return executions.into_iter().try_for_each(|execution| self.keep(execution)).map(|()| true);
            }
            executions.iter().for_each(|_| self.ledger.roll_back());
        }
        Ok(false)
    }

    /// Brings the ledger to a certified head, if the entries that it lacks are among these. Says whether it did.
    fn replay(&mut self, entries: &[Entry], head: LedgerHead) -> Result<bool, Error> {
        let tip = self.ledger.tip();
        let first = entries
            .iter()
            .position(|entry| entry.position > tip.ledger_head.position)
            .unwrap_or(entries.len());
        let count = head.position.0.checked_sub(tip.ledger_head.position.0);
        let lacking = count.and_then(|count| entries[first..].get(..count as usize));
        let is_proved = |lacking: &&[Entry]| {
            lacking.is_empty() || grow_log_tree(tip.frontier.clone(), lacking).after().root() == head.log_root
        };
        let Some(lacking) = lacking.filter(is_proved) else { return Ok(false) };
        // Block times strictly increase, so they show where each block ends.
        for block in lacking.chunk_by(|one, next| one.time == next.time) {
            let requests = Vec::from_iter(block.iter().filter_map(|entry| Some(entry.request()?.0.clone())));
            let execution = self.ledger.replay(block, &requests)?;
            self.keep(execution)?;
        }
        if !self.ledger.adopt(head) {
            return Err(Invalid::Shape("the certified entries give other roots on this ledger").into());
        }
        Ok(true)
    }

    /// The ordinary checkpoint that ends the epoch, if the ledger has reached its close.
    fn closing_checkpoint(&self) -> Option<Checkpoint> {
        let checkpoint = self.ledger.committed().checkpoint(self.seating.network, self.seating.digest())?;
        (checkpoint.epoch() > self.seating.epoch()).then_some(checkpoint)
    }

    /// Closes the open epoch, and returns the recovery checkpoint.
    ///
    /// Anyone can replay the report of a member that has since been lost. So a report keeps a seat only if it erased that
    /// seat's key, or was made after the seat was given and offers another key than the seat has.
    fn close(&mut self, reports: &[&Report], time: Time) -> Result<Checkpoint, Error> {
        let members = self.ledger.committed().members();
        let seatings = [&self.seating].into_iter().chain(&self.given_up);
        let seats = seatings.flat_map(|seating| seating.next.iter().map(move |seat| (seating, seat)));
        let offers = seats.filter_map(|(seating, seat)| {
            // The seat will have the node key that this ledger knows.
            members.iter().find(|member| (member.id, member.node_key) == (seat.member, seat.node_key))?;
            let report = reports.iter().find(|report| report.node_key == seat.node_key)?;
            let is_later = report.time > seating.ledger_head.time && report.offer != seat.voting_key;
            (is_later || report.erased.contains(&seat.voting_key)).then_some((seat.member, report.offer))
        });
        let keys: FreshKeys = offers.collect();
        let execution = self.ledger.recover(self.seating.epoch().next(), time, &keys)?;
        self.keep(execution)?;
        let link = Checkpoint::recovery_link(self.seating.digest());
        let checkpoint = self.ledger.committed().checkpoint(self.seating.network, link);
        checkpoint.filter(|checkpoint| !checkpoint.next.is_empty()).ok_or(Error::NoSeats)
    }

    fn keep(&mut self, execution: Execution) -> Result<(), Error> {
        self.ledger.commit()?;
        if !execution.entries.is_empty() {
            self.executions.push(execution);
        }
        Ok(())
    }
}

/// Where the checkpoint that this committee signed stands, if a report has it.
fn signed_close(reports: &[&Report], committee: &Committee) -> Option<LedgerHead> {
    (reports.iter().flat_map(|report| report.checkpoints()))
        .filter(|certified| certified.checkpoint.epoch() == committee.epoch())
        .find(|&certified| certified.clone().verify(committee).is_ok())
        .map(|certified| certified.checkpoint.ledger_head)
}

/// Fails unless these members are a quorum whichever of the pending changes of seats were made.
fn check_unseen_committees(ledger: &Snapshot, approving: &BTreeSet<MemberId>) -> Result<(), Error> {
    let (approved, others) = ledger.weigh_to_come(|member| approving.contains(&member));
    if others > 0 && approved <= 2 * others {
        return Err(Error::UnseenCommittee { approved, others });
    }
    Ok(())
}

fn is_close(execution: &Execution) -> bool {
    execution.entries.last().is_some_and(|entry| matches!(entry.content, Content::Close { .. }))
}

fn check_distinct(reports: &[&Report]) -> Result<(), Error> {
    for (nth, report) in reports.iter().enumerate() {
        let shares_key =
            |other: &&&Report| other.node_key == report.node_key || other.offer.bls == report.offer.bls;
        if let Some(other) = reports[..nth].iter().find(shares_key) {
            return Err(Error::SharedKey(other.node_key, report.node_key));
        }
    }
    Ok(())
}

/// The offer is a standby key until the node first starts under the recovery checkpoint, and a voting key afterwards.
fn own_report<'a>(
    reports: &[&'a Report],
    node_key: PublicKey,
    keyring: Option<&Keyring>,
) -> Result<&'a Report, Error> {
    let own = reports.iter().copied().find(|report| report.node_key == node_key);
    let held = own.zip(keyring).filter(|(own, keyring)| match keyring.standby() {
        Some(standby) => standby.key() == own.offer,
        None => keyring.public_keys().any(|key| key == own.offer),
    });
    held.map(|(own, _)| own).ok_or(Error::OwnReportMissing)
}
