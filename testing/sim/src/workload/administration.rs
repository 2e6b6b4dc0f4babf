//! Governors who change the rules, and a member whose operator key and recovery key keep trying to replace each other.
//!
//! The member has no seat, so nothing that happens to it hinders the churn. Only one request is in flight at a time,
//! since one that was signed with a key which is then replaced would never get an entry.

use epochal_ledger::Rules;
use epochal_protocol::{
    Content, Entry, GovernorId, KeyRole, MemberId, Motion, Operation, Outcome, Position, Quota, RequestId,
    RuleChange, SecretKey, Sender, Stake,
};
use epochal_replica::Call;

use crate::{MachineId, Rng, Verdict, World, ms};

const GOVERNOR: Sender = Sender::Governor(GovernorId(0));
/// No stake that the fault phase asks for is smaller.
const HIGHEST_MIN_STAKE: u64 = 5;
/// How often a node is cut off, at most, to have it miss a change of keys.
const CUTS: usize = 4;

pub(crate) struct Administration {
    rng: Rng,
    member: MemberId,
    operator: Holder,
    recovery: Holder,
    in_flight: Option<RequestId>,
    /// Whether a new key is used at once, and at a node that is behind.
    hurries_new_keys: bool,
    /// Whether the operator is to speak next, if one of the keys is new. That key is used at once.
    operator_is_next: Option<bool>,
}

/// The holder of one of the member's keys.
struct Holder {
    key: SecretKey,
    /// The key with which it wants to replace the other.
    candidate: SecretKey,
}

impl Holder {
    fn new(key: SecretKey, rng: &mut Rng) -> Self {
        Self { key, candidate: SecretKey::generate(&mut rng.fork()) }
    }
}

impl World {
    /// Admits the member and names its recovery key. From then on the requests go on beside the scripted clients.
    pub fn begin_administration(&mut self) -> Verdict {
        let mut rng = Rng::new(self.plan.seed, "administration");
        let [operator, recovery, node] = [(); 3].map(|()| SecretKey::generate(&mut rng.fork()));
        let admit = Motion::admit("contested".into(), &operator, &node, "contested:7000".into(), None);
        let governor = self.participants.governor.clone();
        let member = MemberId(self.arrange(GOVERNOR, &governor, Operation::Approve(admit))? as u32);
        self.arrange(Sender::Operator(member), &operator, Operation::set_recovery_key(&recovery))?;
        let (operator, recovery) = (Holder::new(operator, &mut rng), Holder::new(recovery, &mut rng));
        self.administration = Some(Administration {
            rng,
            member,
            operator,
            recovery,
            in_flight: None,
            hurries_new_keys: false,
            operator_is_next: None,
        });
        Ok(())
    }

    /// Begins the next request, if the last has been saved.
    pub(crate) fn administer(&mut self) {
        let Some(mut administration) = self.administration.take() else { return };
        let last = administration.in_flight.map(|id| self.saved(id).and_then(|entry| entry.request()));
        if let Some(Some((request, Outcome::Done))) = last {
            administration.on_done(&request.operation());
        }
        if !matches!(last, Some(None)) {
            // So that some node is behind when a new key is first used.
            if administration.hurries_new_keys {
                let first = &mut self.machines[0];
                first.link_delay = first.link_delay.max(ms(20));
            }
            let (sender, operation) = administration.draw();
            let key = match sender {
                Sender::Operator(_) => administration.operator.key.clone(),
                Sender::Recovery(_) => administration.recovery.key.clone(),
                _ => self.participants.governor.clone(),
            };
            administration.in_flight = Some(self.submit(sender, &key, &operation));
        }
        self.administration = Some(administration);
    }

    /// From now on each new key is used at once, and at a node that is behind. Chance would seldom do that.
    pub fn hurry_new_keys(&mut self) {
        self.administration.as_mut().expect("it has begun").hurries_new_keys = true;
    }

    fn hurried_administration(&self) -> Option<&Administration> {
        self.administration.as_ref().filter(|administration| administration.hurries_new_keys)
    }

    /// Begins the next request at once if the last has just changed a key.
    pub(crate) fn use_a_new_key(&mut self) {
        let last =
            self.hurried_administration().and_then(|administration| self.saved(administration.in_flight?));
        if let Some((request, Outcome::Done)) = last.and_then(Entry::request)
            && matches!(
                request.operation(),
                Operation::SetRecoveryKey { .. } | Operation::RecoverOperatorKey { .. }
            )
        {
            self.administer();
        }
    }

    /// Cuts off one validator again and again while the keys go on changing, until it has declined a new one. Each cut
    /// is too short to shut its read gate. Random faults seldom bring the two together.
    pub(crate) fn change_keys_behind_a_node(&mut self) -> Verdict {
        let is_voting = |&id: &MachineId| self.status(id).is_some_and(|status| status.role.votes());
        let lightest = self.machines().filter(is_voting).min_by_key(|&id| self.stake(id));
        let (Some(_), Some(id)) = (&self.administration, lightest) else { return Ok(()) };
        self.hurry_new_keys();
        for _ in 0..CUTS {
            if self.coverage.count("client told WrongKey by a node that is behind") == 0 {
                self.partition(&[id], true);
                self.run_for(ms(700))?;
                self.heal_network();
                self.run_for(ms(200))?;
            }
        }
        Ok(())
    }

    /// A node that has yet to learn of the key with which the contested member signed this call.
    pub(crate) fn unaware_of_the_key(&self, call: &Call) -> Option<MachineId> {
        let (Call::Submit(signed), member) = (call, self.hurried_administration()?.member) else {
            return None;
        };
        if ![Sender::Operator(member), Sender::Recovery(member)].contains(&signed.id().sender) {
            return None;
        }
        self.machines()
            .find(|&id| self.status(id).is_some_and(|status| self.key_is_newer_than(call, status.position)))
    }

    /// Whether the call is signed with a key that the log set only after this position.
    pub(crate) fn key_is_newer_than(&self, call: &Call, position: Position) -> bool {
        let Call::Submit(signed) = call else { return false };
        let later = self.history.entries().iter().filter(|entry| entry.position > position);
        later.filter_map(Entry::request).any(|(request, outcome)| match request.operation() {
            Operation::SetRecoveryKey { key, .. } | Operation::RecoverOperatorKey { key, .. } => {
                key == signed.key() && *outcome == Outcome::Done
            }
            _ => false,
        })
    }

    /// Notes in the coverage what came of each such request.
    pub(crate) fn count_administration(&mut self) {
        let Some(Administration { member, .. }) = self.administration else { return };
        for entry in self.history.entries() {
            let Content::Request { request, outcome } = &entry.content else { continue };
            let what = match request.operation() {
                Operation::SetRecoveryKey { .. } => "recovery key",
                Operation::RecoverOperatorKey { .. } => "operator key",
                Operation::CancelKeyChange => "cancellation",
                Operation::RequestRekey { .. } => "rekeying",
                Operation::Approve(Motion::SetRules(_)) => "rules",
                Operation::Approve(Motion::UpholdKeyChange { member: of, .. }) if of == member => "upholding",
                _ => continue,
            };
            match outcome {
                Outcome::Refused(why) => self.coverage.note(&format!("{what}: {why:?}")),
                Outcome::Scheduled { .. } => self.coverage.note(&format!("{what}: scheduled")),
                _ => self.coverage.note(&format!("{what}: done")),
            }
        }
    }
}

impl Administration {
    fn on_done(&mut self, operation: &Operation) {
        let (winner, loser) = match operation {
            Operation::SetRecoveryKey { .. } => (&mut self.operator, &mut self.recovery),
            Operation::RecoverOperatorKey { .. } => (&mut self.recovery, &mut self.operator),
            _ => return,
        };
        self.operator_is_next =
            self.hurries_new_keys.then_some(matches!(operation, Operation::RecoverOperatorKey { .. }));
        let fresh = SecretKey::generate(&mut self.rng.fork());
        *loser = Holder::new(std::mem::replace(&mut winner.candidate, fresh), &mut self.rng);
    }

    fn draw(&mut self) -> (Sender, Operation) {
        let (member, rng) = (self.member, &mut self.rng);
        let (sender, holder, replaces) = match self.operator_is_next.take().unwrap_or(rng.percent(50)) {
            true => (Sender::Operator(member), &self.operator, KeyRole::Recovery),
            false => (Sender::Recovery(member), &self.recovery, KeyRole::Operator),
        };
        let key = holder.candidate.public();
        match (rng.within(0..=99), replaces) {
            (0..3, _) => (sender, Operation::CancelKeyChange),
            (3..10, _) => (GOVERNOR, Operation::Approve(Motion::UpholdKeyChange { member, replaces, key })),
            (10..20, _) => (GOVERNOR, Operation::Approve(Motion::SetRules(draw_change(rng)))),
            (_, KeyRole::Recovery) => (sender, Operation::set_recovery_key(&holder.candidate)),
            (_, KeyRole::Operator) => (sender, Operation::recover_operator_key(&holder.candidate)),
        }
    }
}

/// A change of rules that is sometimes out of bounds.
fn draw_change(rng: &mut Rng) -> RuleChange {
    let first = Rules::default();
    RuleChange {
        epoch_seconds: rng.percent(30).then(|| rng.one_of([0, 1, 2, 86_400, first.trusting_seconds])),
        trusting_seconds: rng.percent(20).then(|| first.trusting_seconds - 2 + rng.within(0..=20)),
        unbonding_seconds: rng.percent(20).then(|| first.unbonding_seconds - 2 + rng.within(0..=20)),
        min_stake: rng.percent(30).then(|| Stake(rng.within(0..=HIGHEST_MIN_STAKE))),
        quota: rng.percent(30).then(|| Quota { clients: rng.within(100..=200), ..first.quota }),
    }
}
