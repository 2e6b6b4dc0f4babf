//! From reports to a recovery checkpoint, and from that to a survivor's log.
//!
//! The result depends only on the reports and the time. So every survivor whose ledger is near enough to the end of the
//! log gets the same checkpoint, and none need take the drafter's word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::{Keyring, Safety, SigningRecord};
use epochal_ledger::{Execution, FreshKeys, Ledger, MemberStatus, Snapshot};
use epochal_protocol::{
    Block, BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, CommitProof, Committee, Content,
    Entry, Epoch, Invalid, LedgerHead, MemberId, Position, PublicKey, QuorumSignature, Time,
};
use epochal_storage::{Committed, Lane, Recovered, RecoveredState, Store, Tags, Task};

use crate::proof::{self, HeldCommit, Runs};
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
    /// The other nodes whose word its operator takes for certificates by keys that may have retired, and for earlier recoveries.
    pub believed: &'a [PublicKey],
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
        Survivor { store, recovered, node_key, believed }: Survivor,
        signed: Vec<SignedReport>,
        loss: Loss,
        date: impl FnOnce(Time) -> Result<Time, Error>,
    ) -> Result<Self, Error> {
        let mut log = Rebuilt::open(store, recovered.state.ok_or(Error::NoState)?)?;
        let network = log.seating.network;
        let reports: Vec<_> = signed.iter().map(|report| report.verify(network)).collect::<Result<_, _>>()?;
        check_distinct(&reports)?;
        let own = own_report(&reports, node_key, recovered.signing.as_ref().map(|(keyring, _)| keyring))?;

        let is_believed =
            |report: &&Report| report.node_key == node_key || believed.contains(&report.node_key);
        let believed = Vec::from_iter(reports.iter().copied().filter(is_believed));
        let committees = log.extend(&reports, own, &believed, loss)?;
        let latest = log.given_up.as_ref().unwrap_or(&log.seating);
        let tally = |committee| Tally::of(committee, &latest.next, &reports);
        let tallies: Vec<_> = committees.iter().map(tally).collect();
        if loss == Loss::Refused
            && let Some(&Tally { epoch, witnessed, needed, .. }) =
                tallies.iter().find(|tally| tally.margin().is_none())
        {
            return Err(Error::TooFewWitnesses { epoch, witnessed, needed });
        }
        // Only a blocking set of witnesses shows that a committee has signed no close, and so that its keys have not retired.
        let may_have_retired = log.is_cut_short || tallies.iter().any(|it| it.margin().is_none());
        if let Some(doubt) = log.doubt.take().filter(|_| may_have_retired) {
            return Err(doubt);
        }

        let time = date(log.ledger.tip().ledger_head.time + Duration::from_micros(1))?;
        if time + MAX_CLOCK_SKEW < own.time {
            return Err(Error::WrongTime);
        }
        let before_close = (loss == Loss::Accepted).then(|| log.ledger.committed().clone());
        let checkpoint = log.close(&reports, time)?;
        let Rebuilt { ledger, executions, mut checkpoints, opening, is_cut_short, .. } = log;
        // Only a recovery and its parent may go unsigned. Any other that no report holds is left for the node to fetch.
        let chain =
            [&opening].into_iter().chain(&checkpoints).map(|kept| &kept.checkpoint).chain([&checkpoint]);
        let chain = Vec::from_iter(chain);
        let recoveries = chain.windows(2).filter(|pair| pair[1].recovers_from(pair[0].digest()));
        let excused = BTreeSet::from_iter(recoveries.flatten().map(|it| it.epoch()));
        checkpoints.retain(|kept| !kept.is_unsigned() || excused.contains(&kept.checkpoint.epoch()));
        let (plan, members) = (Plan { checkpoint, reports: signed }, ledger.committed().members());
        Ok(Self {
            plan,
            committees,
            tallies,
            members,
            before_close,
            executions,
            checkpoints,
            falls_back_to: is_cut_short.then_some(opening),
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
    /// Whether a report holds a checkpoint that is given up: that one, or any later.
    is_cut_short: bool,
    /// The refusal that is due if keys may have retired, because no believed report has the last certificate that was followed.
    doubt: Option<Error>,
    /// The checkpoint that began the epoch that is being rebuilt.
    seating: Checkpoint,
    /// The last block of that epoch that is committed. A ledger that was found in the middle of a replay does not know it.
    committed: Option<BlockRef>,
    /// The head at which the ledger was found.
    found: LedgerHead,
    /// How far the ledger is known to be committed. What follows has only a QC.
    settled: Position,
    executions: Vec<Execution>,
    checkpoints: Vec<CertifiedCheckpoint>,
}

impl Rebuilt {
    fn open(
        store: &Store,
        RecoveredState { ledger, commit_proof, .. }: RecoveredState,
    ) -> Result<Self, Error> {
        let found = ledger.tip().ledger_head;
        let block = match commit_proof {
            Some(CommitProof::Commit(qc)) => qc.vote_data.commits.map(|commit| commit.block),
            _ => None,
        };
        let close = read_checkpoint(store, found.epoch)?;
        let (opening, committed) =
            match close.filter(|close| block.is_none() && close.checkpoint.ledger_head == found) {
                Some(close) => (close.clone(), Some(close.checkpoint.root())),
                None => {
                    let seated_by = Epoch(found.epoch.0.checked_sub(1).ok_or(Error::NoState)?);
                    (read_checkpoint(store, seated_by)?.ok_or(Error::NoState)?, block)
                }
            };
        Ok(Self {
            ledger,
            seating: opening.checkpoint.clone(),
            opening,
            given_up: None,
            is_cut_short: false,
            doubt: None,
            committed,
            found,
            settled: found.position,
            executions: Vec::new(),
            checkpoints: Vec::new(),
        })
    }

    /// Executes all that may have been committed, epoch by epoch. Returns the committees that signed no checkpoint.
    ///
    /// `believed` are the survivor's `own` report and those that its operator has named.
    fn extend(
        &mut self,
        reports: &[&Report],
        own: &Report,
        believed: &[&Report],
        loss: Loss,
    ) -> Result<Vec<Committee>, Error> {
        let mut unsigned = Vec::new();
        let (mut rival, mut unreached, mut doubted_from) = (None, None, None);
        loop {
            let committee = self.seating.next_committee()?;
            let recovered = unsigned_close(believed, &self.seating);
            let close = recovered.map(|(node, held)| (node, held.ledger_head));
            let close = close.or_else(|| signed_close(reports, &committee));
            // No honest witness has voted in an epoch that no report shows to have begun, so it has no QC.
            if close.is_none() && !unsigned.is_empty() {
                unsigned.push(committee);
                break;
            }
            let (after, commits) = (self.settled, proof::commits(reports, &committee, self.settled));
            let last = self.catch_up(reports, close, &commits)?;
            let is_closed = self.closing_checkpoint().is_some();
            // A survivor that holds the close itself knows that whatever contradicts it is forged.
            if !is_closed || signed_close(&[own], &committee).is_none() {
                let mut left_out = commits.iter().filter(|held| !self.has_passed(held.commit.ledger_head));
                let is_rival =
                    |held: &&HeldCommit| is_closed || held.commit.ledger_head.position <= self.settled;
                rival = rival.or(left_out.clone().find(is_rival).copied());
                unreached = unreached.or(left_out.next().copied());
            }
            let branch =
                if is_closed { Vec::new() } else { self.highest(reports, reports, &committee, loss)? };
            // Each certificate covers all before it, so only the last one needs to be believed.
            let is_shown_by = |holders: &[&Report]| {
                let holds = |held: &HeldCommit| {
                    Some(held.commit) == last && holders.iter().any(|it| it.node_key == held.node)
                };
                if is_closed {
                    let is_last = last.is_some_and(|it| it.ledger_head.position == self.settled);
                    return recovered.is_some()
                        || signed_close(holders, &committee).is_some()
                        || (is_last && commits.iter().any(holds));
                }
                self.highest(reports, holders, &committee, loss).unwrap_or_default() == branch
                    && (!branch.is_empty() || commits.iter().any(holds))
            };
            let has_grown = self.settled > after || last.is_some() || !branch.is_empty();
            let is_believed =
                if has_grown { is_shown_by(believed) } else { signed_close(believed, &committee).is_some() };
            if is_believed {
                (self.doubt, doubted_from) = (None, None);
            } else if has_grown {
                let others = Vec::from_iter(reports.iter().copied().filter(|it| !believed.contains(it)));
                let suffices = |other: &&Report| is_shown_by(&[believed, &[*other]].concat());
                // It may take several of them together.
                let is_any = others.iter().any(suffices);
                let holders = others.iter().filter(|other| !is_any || suffices(other));
                let nodes = holders.map(|report| report.node_key).collect();
                let (epoch, after) = *doubted_from.get_or_insert((committee.epoch(), after));
                self.doubt = Some(Error::Doubtful { epoch, after, nodes });
            }
            for block in branch {
                let header = block.header();
                let execution = self.ledger.execute(header.epoch, header.time, block.payload.requests())?;
                // A closing block can be certified and then abandoned, and the signed close shows that it was.
                if is_close(&execution) && close.is_some_and(|(_, head)| head != execution.ledger_head) {
                    self.ledger.roll_back();
                    break;
                }
                self.keep(execution)?;
            }
            let Some(mut checkpoint) = self.closing_checkpoint() else {
                unsigned.push(committee);
                break;
            };
            let recovered =
                recovered.map(|(_, held)| held).filter(|it| it.ledger_head == checkpoint.ledger_head);
            checkpoint.previous = recovered.map_or(checkpoint.previous, |held| held.previous);
            let held = reports.iter().flat_map(|report| report.checkpoints());
            let mut copies = held.filter(|copy| copy.checkpoint == checkpoint);
            let signed = copies.find_map(|copy| copy.clone().verify(&committee).ok());
            if signed.is_some() || recovered.is_some() {
                // It proves the checkpoints before it too.
                unsigned.clear();
            } else {
                unsigned.push(committee);
            }
            let signed = signed.map(|signed| signed.into_inner());
            self.checkpoints.push(signed.unwrap_or_else(|| checkpoint.certified_by(QuorumSignature::NONE)));
            (self.committed, self.seating) = (Some(checkpoint.root()), checkpoint);
        }

        self.check_no_rival(reports)?;
        if let Some(rival) = rival {
            return Err(rival.refusal());
        }
        // A branch that was abandoned or forged can be as long as a survivor's log, so its length proves nothing.
        let reached = self.ledger.tip().ledger_head.position;
        let is_further = |report: &&&Report| {
            report.position > if report.proves_position() { self.settled } else { reached }
        };
        if let Some(report) = reports.iter().find(is_further) {
            return Err(Error::Behind(report.node_key));
        }
        unsigned.extend(self.give_up(reports, believed, loss)?);
        match unreached.filter(|_| loss == Loss::Refused) {
            Some(held) => Err(Error::Behind(held.node)),
            None => Ok(unsigned),
        }
    }

    /// Gives up the reported checkpoints that the ledger has not reached. A node takes them up ahead of its log, whose end may have
    /// been lost with the committee that signed. Returns the committees that they seat, which may have voted, and so must approve too.
    fn give_up(
        &mut self,
        reports: &[&Report],
        believed: &[&Report],
        loss: Loss,
    ) -> Result<Vec<Committee>, Error> {
        if let Some((node, held)) = unsigned_close(reports, &self.seating)
            && unsigned_close(believed, &self.seating).is_none()
        {
            return Err(Error::UnknownRecovery { node, digest: held.digest() });
        }
        let committee = self.seating.next_committee()?;
        let mut later = BTreeMap::new();
        for report in reports {
            for held in report.checkpoints().filter(|held| held.checkpoint.epoch() >= committee.epoch()) {
                let (close, behind) = (&held.checkpoint, || Error::Behind(report.node_key));
                if close.epoch() == committee.epoch() && !held.is_unsigned() {
                    held.clone().verify(&committee).map_err(|_| behind())?;
                    if let Some(holder) = reports.iter().find(|it| it.position >= close.ledger_head.position)
                    {
                        return Err(Error::Behind(holder.node_key));
                    }
                    if loss == Loss::Refused {
                        return Err(Error::UnreachableClose(close.epoch()));
                    }
                    self.given_up = Some(close.clone());
                } else if loss == Loss::Refused || close.epoch() == Epoch(u64::MAX) {
                    return Err(behind());
                }
                // Any other is taken unchecked, since it seats nobody here and only makes the plan harder to adopt.
                later.insert((close.epoch(), close.digest()), close.next_committee().map_err(|_| behind())?);
            }
        }
        self.is_cut_short = !later.is_empty();
        Ok(later.into_values().collect())
    }

    /// Fails if a report holds another checkpoint from the one at which the rebuilding began, or two hold different ones for the next.
    /// The keys that signed for those epochs may have retired, so a signature does not tell which is true.
    fn check_no_rival(&self, reports: &[&Report]) -> Result<(), Error> {
        let committee = self.seating.next_committee()?;
        let held = || reports.iter().flat_map(|&report| report.checkpoints().map(move |held| (report, held)));
        let is_next = |held: &&CertifiedCheckpoint| {
            held.checkpoint.epoch() == committee.epoch() && (*held).clone().verify(&committee).is_ok()
        };
        let next = held().map(|(_, held)| held).find(is_next);
        for CertifiedCheckpoint { checkpoint: taken, .. } in
            [&self.opening].into_iter().chain(&self.checkpoints).chain(next)
        {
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

    /// Whether the log has had this head's root since the ledger was found.
    fn has_passed(&self, head: LedgerHead) -> bool {
        let nth = self.executions.partition_point(|it| it.ledger_head.position <= head.position);
        self.executions[..nth].last().map_or(self.found, |it| it.ledger_head).log_root == head.log_root
    }

    /// The blocks from the last commit up to the highest QC that one of `holders` has.
    fn highest<'a>(
        &self,
        reports: &[&'a Report],
        holders: &[&Report],
        committee: &Committee,
        loss: Loss,
    ) -> Result<Vec<&'a Block>, Error> {
        if let Some(committed) = self.committed {
            return branch::highest(reports, holders, committee, committed, loss);
        }
        // A survivor that holds this ledger's last block can tell what follows it, and should draft the plan.
        let mut blocks = reports.iter().flat_map(|report| &report.blocks);
        let is_lost = loss == Loss::Accepted && blocks.all(|block| block.header().time != self.found.time);
        is_lost.then(Vec::new).ok_or(Error::InReplay)
    }

    /// Brings the ledger to the signed close, or else through every commit that the reports lead to. Returns the last of those.
    ///
    /// Entries and blocks count only if they lead from this ledger to a certified head, so a false report adds nothing. One
    /// report's can begin where another's end, so each step is followed by another search.
    fn catch_up(
        &mut self,
        reports: &[&Report],
        close: Option<(PublicKey, LedgerHead)>,
        commits: &[HeldCommit],
    ) -> Result<Option<Commit>, Error> {
        let mut last = None;
        while self.closing_checkpoint().is_none() {
            let is_ahead = |held: &&HeldCommit| {
                let Commit { block, ledger_head } = held.commit;
                ledger_head.position > self.settled
                    || self.committed.is_none_or(|it| block.height > it.height)
            };
            let ahead = Vec::from_iter(commits.iter().filter(is_ahead));
            let heads = Vec::from_iter(
                ahead.iter().map(|it| it.commit.ledger_head).chain(close.map(|(_, head)| head)),
            );
            let runs = Runs::find(&mut self.ledger, self.committed, reports, &heads)?;
            if let Some((node, head)) = close
                && let Some(entries) = runs.leading_to(head)
            {
                self.replay(node, entries, head)?;
                // To stop at any other head would drop the commits beyond it.
                let flaw = Invalid::Shape("its checkpoint is not at the close of an epoch");
                self.closing_checkpoint().ok_or(Error::FalseReport(node, flaw))?;
                break;
            }
            let Some((held, entries)) = runs.next_commit(&ahead)? else { break };
            self.replay(held.node, entries, held.commit.ledger_head)?;
            (self.committed, last) = (Some(held.commit.block), Some(held.commit));
        }
        Ok(last)
    }

    /// Executes the entries that lead to a head, for which this node has reported a certificate.
    fn replay(&mut self, node: PublicKey, entries: &[Entry], head: LedgerHead) -> Result<(), Error> {
        let false_report =
            Error::FalseReport(node, Invalid::Shape("its certified entries give other roots on this ledger"));
        if entries.iter().any(|entry| entry.epoch != self.seating.epoch().next()) {
            return Err(false_report);
        }
        // Block times strictly increase, so they show where each block ends.
        for block in entries.chunk_by(|one, next| one.time == next.time) {
            let requests = Vec::from_iter(block.iter().filter_map(|entry| Some(entry.request()?.0.clone())));
            let execution = self.ledger.replay(block, &requests)?;
            self.keep(execution)?;
        }
        self.settled = head.position;
        self.ledger.adopt(head).then_some(()).ok_or(false_report)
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

/// A node whose report has the checkpoint that this committee signed, and where that stands.
fn signed_close(reports: &[&Report], committee: &Committee) -> Option<(PublicKey, LedgerHead)> {
    (reports.iter().flat_map(|report| report.checkpoints().map(|held| (report.node_key, held))))
        .filter(|(_, held)| held.checkpoint.epoch() == committee.epoch())
        .find(|&(_, held)| held.clone().verify(committee).is_ok())
        .map(|(node, held)| (node, held.checkpoint.ledger_head))
}

/// A node whose report has a checkpoint of an earlier recovery, or that one's unsigned parent, just after `seating`.
fn unsigned_close<'a>(reports: &[&'a Report], seating: &Checkpoint) -> Option<(PublicKey, &'a Checkpoint)> {
    (reports.iter().flat_map(|report| report.checkpoints().map(|held| (report.node_key, held))))
        .filter(|(_, held)| held.is_unsigned() && held.checkpoint.epoch() == seating.epoch().next())
        .map(|(node, held)| (node, &held.checkpoint))
        .find(|(_, held)| held.descends_from(seating.digest()))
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
