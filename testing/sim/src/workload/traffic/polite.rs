//! A polite client: the Rust SDK's own policy, with the simulator in place of its transport.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::policy::{Fault, Health, Kind, Policy, Progress, Refusal, Tag, Validator};
use epochal_protocol::{Position, Time};
use epochal_replica::CallError;

use crate::MachineId;

/// One signed request that a client wants saved, by its place among all the polite transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Submission(pub usize);

/// What came of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// The answer verifies, under a ledger head at this position.
    Proved(Position),
    Refused(CallError),
    /// Too few have lately vouched for the answer's committee.
    Unconfirmed,
    /// The connection broke, or the answer did not verify.
    Failed(Fault),
}

/// A validator, as the clients of one program know it.
#[derive(Clone, Debug)]
pub(super) struct Endpoint {
    pub machine: MachineId,
    health: Arc<Health>,
}

impl Endpoint {
    pub fn new(machine: MachineId) -> Self {
        Self { machine, health: Arc::default() }
    }
}

impl Validator for Endpoint {
    fn health(&self) -> &Health {
        &self.health
    }
}

/// What the clients of one program share.
#[derive(Default)]
pub(super) struct Program {
    pub progress: Arc<Progress>,
    /// Every validator that they have ever heard of.
    pub endpoints: BTreeMap<MachineId, Endpoint>,
}

pub(super) struct PoliteClient {
    pub policy: Policy<Endpoint>,
    pub submissions: BTreeMap<Tag, Submission>,
    /// The validator that it prefers.
    pub home: Option<MachineId>,
    /// The highest position that it has seen.
    pub seen: Position,
    /// When it will next be woken.
    pub alarm: Option<Time>,
}

impl PoliteClient {
    pub fn new(progress: Arc<Progress>, seed: u64) -> Self {
        let policy = Policy::new(Kind::Submissions, progress, seed);
        Self { policy, submissions: BTreeMap::new(), home: None, seen: Position(0), alarm: None }
    }

    /// Takes the outcome of one send. Returns the submission, if that has now been saved.
    pub fn on_outcome(
        &mut self,
        now: Time,
        from: &Endpoint,
        tag: Tag,
        outcome: Outcome,
    ) -> Option<Submission> {
        match outcome {
            Outcome::Proved(head) => {
                self.policy.on_answer(now, from, tag, head)?;
                return self.submissions.remove(&tag);
            }
            Outcome::Refused(error) => self.policy.on_refusal(now, from, tag, refusal(error)),
            Outcome::Unconfirmed => self.policy.on_refusal(now, from, tag, Refusal::Later(Duration::ZERO)),
            Outcome::Failed(fault) => self.policy.on_failure(now, from, Some(fault)),
        }
        None
    }
}

/// What the SDK makes of the code that the API would give this error.
fn refusal(error: CallError) -> Refusal {
    let retry_after = error.retry_after().unwrap_or_default();
    match error {
        CallError::Busy | CallError::Pending => Refusal::Busy(retry_after),
        CallError::NotYet | CallError::Unreadable | CallError::BeyondWindow => Refusal::Later(retry_after),
        CallError::HistoryMissing => Refusal::Elsewhere,
        CallError::CatchingUp => Refusal::Unavailable,
        CallError::NoQuorum | CallError::PendingWithoutQuorum => Refusal::NoQuorum,
        _ => Refusal::Declined,
    }
}
