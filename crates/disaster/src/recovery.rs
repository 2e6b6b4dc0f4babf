//! From reports to a recovery checkpoint, and from that to a survivor's log.
//!
//! The result depends only on the reports and the time. So every survivor whose ledger is near enough to the end of the
//! log gets the same checkpoint, and none need take the drafter's word.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::Keyring;
use epochal_ledger::{Execution, MemberStatus};
use epochal_protocol::{
    Certifiable, CertifiedCheckpoint, Checkpoint, CommitProof, Committee, PublicKey, QuorumSignature, Time,
};
use epochal_storage::{Committed, Lane, Recovered, Store, Tags, Task};

use crate::rebuilt::Rebuilt;
use crate::report::holds_key;
use crate::vouching::Endorsers;
use crate::{Approval, Error, Report, SignedReport, Tally};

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

    /// Its ledger, the reports once they are checked, and its own among them.
    pub(crate) fn open(self, signed: &[SignedReport]) -> Result<(Rebuilt, Vec<&Report>, &Report), Error> {
        let Self { store, recovered, node_key } = self;
        let log = Rebuilt::open(store, recovered.state.ok_or(Error::NoState)?, Endorsers::of(signed))?;
        let network = log.seating.network;
        let reports: Vec<_> = signed.iter().map(|report| report.verify(network)).collect::<Result<_, _>>()?;
        check_distinct(&reports)?;
        let own = own_report(&reports, node_key, recovered.signing.as_ref().map(|(keyring, _)| keyring))?;
        Ok((log, reports, own))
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
    /// What lies between the survivor's committed ledger and the recovery checkpoint.
    executions: Vec<Execution>,
    checkpoints: Vec<CertifiedCheckpoint>,
}

/// A recovery that a quorum of operators has approved.
#[derive(Debug)]
pub struct Approved(Recovery);

impl Recovery {
    /// Makes a plan from these reports, of which the survivor's own must be one.
    pub fn draft(survivor: Survivor, reports: Vec<SignedReport>, now: Time) -> Result<Self, Error> {
        Self::work_out(survivor, reports, |earliest| Ok(now.max(earliest)))
    }

    /// Works a plan out again, and fails unless that gives the same checkpoint.
    pub fn check(survivor: Survivor, plan: Plan, now: Time) -> Result<Self, Error> {
        let time = plan.checkpoint.ledger_head.time;
        let recovery = Self::work_out(survivor, plan.reports, |earliest| {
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
        survivor: Survivor,
        signed: Vec<SignedReport>,
        date: impl FnOnce(Time) -> Result<Time, Error>,
    ) -> Result<Self, Error> {
        let (mut log, reports, own) = survivor.open(&signed)?;
        let committees = log.extend(&reports, own)?;
        let tally = |committee| log.tally(committee, &reports);
        let tallies: Vec<_> = committees.iter().map(tally).collect();
        // Only a blocking set of witnesses shows that a committee has committed nothing more, and has signed no close.
        if let Some(tally) = tallies.iter().find(|tally| tally.margin().is_none()) {
            let Tally { epoch, witnessed, needed, .. } = *tally;
            return Err(match tally.unvouched.first() {
                Some(&member) => Error::Unvouched(member),
                None => Error::TooFewWitnesses { epoch, witnessed, needed },
            });
        }

        let time = date(log.ledger.tip().ledger_head.time + Duration::from_micros(1))?;
        if time + MAX_CLOCK_SKEW < own.time {
            return Err(Error::WrongTime);
        }
        let checkpoint = log.close(&reports, time)?;
        let Rebuilt { ledger, executions, mut checkpoints, opening, .. } = log;
        // Only a recovery and its parent may go unsigned. Any other that no report holds is left for the node to fetch.
        let chain =
            [&opening].into_iter().chain(&checkpoints).map(|kept| &kept.checkpoint).chain([&checkpoint]);
        let chain = Vec::from_iter(chain);
        let recoveries = chain.windows(2).filter(|pair| pair[1].recovers_from(pair[0].digest()));
        let excused = BTreeSet::from_iter(recoveries.flatten().map(|it| it.epoch()));
        checkpoints.retain(|kept| !kept.is_unsigned() || excused.contains(&kept.checkpoint.epoch()));
        let (plan, members) = (Plan { checkpoint, reports: signed }, ledger.committed().members());
        Ok(Self { plan, committees, tallies, members, executions, checkpoints })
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

    /// Fails unless operators with a quorum of each of those committees' stake have approved the plan.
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
        Ok(Approved(self))
    }
}

impl Approved {
    /// The checkpoint that must become the node's trust anchor.
    pub fn anchor(&self) -> CertifiedCheckpoint {
        self.0.plan.checkpoint.certified_by(QuorumSignature::NONE)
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
