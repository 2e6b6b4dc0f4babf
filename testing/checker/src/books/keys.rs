//! Each member's operator key and recovery key, and their requests to replace each other.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{
    Content, Entry, KeyRole, KeyUse, MemberId, Motion, Operation, Outcome, PublicKey, Refusal, Request,
    Sender, Time,
};

use super::payments::unless;

pub struct Keys {
    delay: Duration,
    counted: Time,
    /// The keys that the log has set. The history does not give the founders' first operator keys.
    current: BTreeMap<(MemberId, KeyRole), PublicKey>,
    /// By the key that is to be replaced.
    pending: BTreeMap<(MemberId, KeyRole), Pending>,
}

struct Pending {
    key: PublicKey,
    due: Time,
    upheld: bool,
}

impl Keys {
    pub fn new(delay_seconds: u64) -> Self {
        Self {
            delay: Duration::from_secs(delay_seconds),
            counted: Time(0),
            current: BTreeMap::new(),
            pending: BTreeMap::new(),
        }
    }

    /// Takes in the time that counts at this entry. A close puts each change off by the rest, but by no more than its whole delay.
    pub fn pass_time(&mut self, entry: &Entry, counted: Time) {
        self.counted = counted;
        if matches!(entry.content, Content::Close { .. }) {
            for pending in self.pending.values_mut() {
                pending.due = (pending.due + (entry.time - counted)).min(entry.time + self.delay);
            }
        }
    }

    /// Objects to a member's request that is signed with any key but its current one.
    pub fn check_signer(&self, request: &Request) -> Result<(), String> {
        let is_current = match request.id().sender {
            Sender::Operator(member) => {
                self.current.get(&(member, KeyRole::Operator)).is_none_or(|key| *key == request.key())
            }
            Sender::Recovery(member) => {
                self.current.get(&(member, KeyRole::Recovery)) == Some(&request.key())
            }
            _ => true,
        };
        is_current
            .then_some(())
            .ok_or_else(|| format!("{request:?} is signed with a key that is not the member's"))
    }

    /// The outcome that a request should have, or `None` if that does not depend on these keys.
    pub fn execute(
        &mut self,
        request: &Request,
        now: Time,
        logged: &Outcome,
    ) -> Option<Result<Outcome, Refusal>> {
        if let Some(refusal) = unfit_key(request) {
            return Some(Err(refusal));
        }
        let (member, signer) = match request.id().sender {
            Sender::Operator(member) => (member, KeyRole::Operator),
            Sender::Recovery(member) => (member, KeyRole::Recovery),
            Sender::Governor(_) => return self.follow_motion(request.operation(), logged),
            _ => return None,
        };
        match request.operation() {
            Operation::RotateOperatorKey { key, .. } => {
                self.current.insert((member, KeyRole::Operator), key);
                Some(Ok(Outcome::Done))
            }
            Operation::SetRecoveryKey { key, .. } | Operation::RecoverOperatorKey { key, .. } => Some(
                unless(key == request.key(), Refusal::KeyInUse)
                    .and_then(|()| self.replace(member, signer.other(), key, now)),
            ),
            Operation::CancelKeyChange => Some(
                self.pending
                    .remove(&(member, signer.other()))
                    .map(|_| Outcome::Done)
                    .ok_or(Refusal::NoKeyChange),
            ),
            _ => None,
        }
    }

    fn replace(
        &mut self,
        member: MemberId,
        role: KeyRole,
        key: PublicKey,
        now: Time,
    ) -> Result<Outcome, Refusal> {
        if self.current.contains_key(&(member, KeyRole::Recovery)) {
            let Some(pending) = self.pending.get(&(member, role)).filter(|pending| pending.key == key) else {
                let due = now + self.delay;
                self.pending.insert((member, role), Pending { key, due, upheld: false });
                return Ok(Outcome::Scheduled { due });
            };
            unless(self.counted < pending.due, Refusal::NotDue)?;
            unless(self.pending.contains_key(&(member, role.other())) && !pending.upheld, Refusal::Disputed)?;
        }
        self.pending.retain(|(owner, _), _| *owner != member);
        self.current.insert((member, role), key);
        Ok(Outcome::Done)
    }

    /// Approvals are not counted here, so only a motion that should have been refused has an outcome of its own.
    fn follow_motion(&mut self, operation: Operation, logged: &Outcome) -> Option<Result<Outcome, Refusal>> {
        match (operation, logged) {
            (
                Operation::Approve(
                    Motion::Admit { operator_key, .. } | Motion::AdmitWithoutNode { operator_key, .. },
                ),
                Outcome::Created(member),
            ) => {
                self.current.insert((MemberId(*member as u32), KeyRole::Operator), operator_key);
            }
            (Operation::Approve(Motion::UpholdKeyChange { member, replaces, key }), Outcome::Done) => {
                match self.pending.get_mut(&(member, replaces)) {
                    Some(pending) if pending.key == key => pending.upheld = true,
                    _ => return Some(Err(Refusal::NoKeyChange)),
                }
                if let Some(rival) = self.pending.get_mut(&(member, replaces.other())) {
                    rival.upheld = false;
                }
            }
            _ => {}
        }
        None
    }
}

/// Why a key that the request names may not go on the ledger, if there is one that may not.
fn unfit_key(request: &Request) -> Option<Refusal> {
    let offers = match (request.id().sender, request.operation()) {
        (_, Operation::RegisterClient { key } | Operation::RotateClient { key, .. }) => {
            return key.has_small_order().then_some(Refusal::WeakKey);
        }
        (Sender::Operator(member), Operation::RotateNodeKey { key, proof }) => {
            vec![(KeyUse::Node(member), key, proof)]
        }
        (Sender::Operator(member), Operation::AddObserver { key, proof }) => {
            vec![(KeyUse::Observer(member), key, proof)]
        }
        (
            _,
            Operation::RotateOperatorKey { key, proof }
            | Operation::SetRecoveryKey { key, proof }
            | Operation::RecoverOperatorKey { key, proof }
            | Operation::Approve(
                Motion::ReplaceGovernor { key, proof, .. }
                | Motion::AdmitWithoutNode { operator_key: key, operator_proof: proof, .. },
            ),
        ) => vec![(KeyUse::Signing, key, proof)],
        (_, Operation::Approve(Motion::Admit { operator_key, operator_proof, node_key, node_proof, .. })) => {
            vec![
                (KeyUse::Signing, operator_key, operator_proof),
                (KeyUse::Applicant(operator_key), node_key, node_proof),
            ]
        }
        _ => return None,
    };
    offers.into_iter().find_map(|(key_use, key, proof)| key_use.check(key, proof).err())
}
