//! Changes the committee as operators and governors do, by requests on the log.
//!
//! A change can take several requests. Each is submitted when the one before it has been saved.

use std::collections::BTreeMap;

use epochal_ledger::Rules;
use epochal_protocol::{
    AccountId, ClientId, GovernorId, MemberId, Motion, Operation, Outcome, Reference, RequestId, SecretKey,
    Sender, Stake, Transfer,
};

use crate::cluster::participants::Bank;
use crate::{MachineId, Verdict, World};

/// More than any bank will ever bond.
const ENDOWMENT: u64 = 1 << 24;

#[derive(Default)]
pub(crate) struct Churn {
    /// Each bank's latest change of stake.
    changes: BTreeMap<usize, StakeChange>,
    closes_called: u64,
}

struct StakeChange {
    /// Zero to leave.
    stake: u64,
    /// The request that it is waiting for, until the change itself is on the log.
    step: Option<(Step, RequestId)>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Admit,
    RegisterClient,
    OpenAccount,
    Fund,
    RaiseCeiling,
    Ask,
}

impl World {
    /// The member that a machine speaks for, once it has been admitted.
    pub fn member(&self, id: MachineId) -> Option<MemberId> {
        self.participants.banks[self.machines[id].bank].member
    }

    /// A machine's stake in the latest committee.
    pub fn stake(&self, id: MachineId) -> u64 {
        self.member(id).map_or(0, |member| self.history.stake(self.history.epoch(), member))
    }

    /// The stake that a machine's bank has asked for and does not have yet. Zero means that it is leaving.
    pub fn pending_stake(&self, id: MachineId) -> Option<u64> {
        let change = self.churn.changes.get(&self.machines[id].bank)?;
        (change.step.is_some() || change.stake != self.stake(id)).then_some(change.stake)
    }

    /// Whether every change of stake is on the log, so that the next roll call will include it.
    pub fn changes_are_logged(&self) -> bool {
        self.churn.changes.values().all(|change| change.step.is_none())
    }

    /// Has a new bank apply for a seat. Its machine has empty disks, and is not yet started.
    pub fn join(&mut self, stake: u64) -> MachineId {
        let bank = self.participants.banks.len();
        self.participants.banks.push(Bank::new(bank, stake, &mut self.rng));
        let id = self.add_machine(bank);
        self.note(id, "asked to join");
        self.take_step(bank, stake, Step::Admit);
        id
    }

    /// The member that runs a machine, as its validator or as an observer.
    pub fn owner(&self, id: MachineId) -> Option<MemberId> {
        self.member(id).or(self.participants.banks[self.machines[id].bank].observer_of)
    }

    /// The member that runs this validator registers an observer. Its machine has empty disks, and is not yet started.
    pub fn add_observer(&mut self, validator: MachineId) -> MachineId {
        let member = self.member(validator).expect("only a member can have observers");
        let operator = self.participants.banks[self.machines[validator].bank].operator.clone();
        let bank = self.participants.banks.len();
        self.participants.banks.push(Bank { observer_of: Some(member), ..Bank::new(bank, 0, &mut self.rng) });
        let id = self.add_machine(bank);
        self.note(id, "registered as an observer");
        let operation = Operation::add_observer(member, &self.participants.banks[bank].node);
        self.submit(Sender::Operator(member), &operator, &operation);
        id
    }

    /// The member that runs this validator asks for a new node key. The machine that has it has empty disks, and is not yet
    /// started.
    pub fn rotate_node_key(&mut self, validator: MachineId) -> (MachineId, RequestId) {
        let member = self.member(validator).expect("only a member has a node key");
        self.participants.banks[self.machines[validator].bank].is_moving = true;
        let operator = self.participants.banks[self.machines[validator].bank].operator.clone();
        let bank = self.participants.banks.len();
        self.participants.banks.push(Bank { observer_of: Some(member), ..Bank::new(bank, 0, &mut self.rng) });
        let id = self.add_machine(bank);
        self.note(id, "holds a member's next node key");
        let operation = Operation::rotate_node_key(member, &self.participants.banks[bank].node);
        (id, self.submit(Sender::Operator(member), &operator, &operation))
    }

    /// Like [`Self::rotate_node_key`], for a machine that will keep its own cosigner, which the member names too.
    pub fn move_node(&mut self, validator: MachineId) -> (MachineId, RequestId) {
        let (successor, request) = self.rotate_node_key(validator);
        self.name_cosigner(successor);
        (successor, request)
    }

    /// The member that runs this machine names its cosigner.
    pub fn name_cosigner(&mut self, id: MachineId) -> RequestId {
        let member = self.owner(id).expect("only a member has an operator");
        let bank = self.participants.banks.iter().find(|bank| bank.member == Some(member)).expect("admitted");
        let (node_key, cosigner) =
            (self.machines[id].node_key, self.cosigners[self.machines[id].cosigner].pairing.cosigner);
        self.submit(
            Sender::Operator(member),
            &bank.operator.clone(),
            &Operation::NameCosigner { node_key, cosigner },
        )
    }

    /// Whether a machine's member has asked for a node key to replace this machine's.
    pub fn is_replaced(&self, id: MachineId) -> bool {
        self.participants.banks[self.machines[id].bank].is_moving
    }

    /// Has a machine's bank ask for another stake. It must have no change pending.
    pub fn restake(&mut self, id: MachineId, stake: u64) {
        assert_eq!(self.pending_stake(id), None);
        self.note(id, if stake == 0 { "asked to leave" } else { "asked to change its stake" });
        let bank = self.machines[id].bank;
        let step = if stake > self.participants.banks[bank].ceiling { Step::RaiseCeiling } else { Step::Ask };
        self.take_step(bank, stake, step);
    }

    /// Has a machine's bank ask to give up its seat.
    pub fn leave(&mut self, id: MachineId) {
        self.restake(id, 0);
    }

    /// Has a machine's bank ask for the stake that has finished unbonding.
    pub fn withdraw_stake(&mut self, id: MachineId) -> RequestId {
        let bank = &self.participants.banks[self.machines[id].bank];
        let operation = Operation::Withdraw { account: bank.treasury.expect("opened") };
        self.submit(Sender::Operator(bank.member.expect("admitted")), &bank.operator.clone(), &operation)
    }

    /// Has the governor ask for the epoch to close early.
    pub fn call_close(&mut self) -> RequestId {
        self.coverage.note("early close called");
        self.churn.closes_called += 1;
        self.approve(Motion::EarlyClose { call: self.churn.closes_called })
    }

    /// Has the first bank revoke the client on whose behalf [`Self::pay`] signs.
    pub fn revoke_payer(&mut self) -> RequestId {
        let operator = self.participants.banks[0].operator.clone();
        self.submit(
            Sender::Operator(MemberId(0)),
            &operator,
            &Operation::RevokeClient { client: ClientId(0) },
        )
    }

    /// Has the governor, who is alone, carry a motion.
    pub fn approve(&mut self, motion: Motion) -> RequestId {
        self.submit(
            Sender::Governor(GovernorId(0)),
            &self.participants.governor.clone(),
            &Operation::Approve(motion),
        )
    }

    /// Submits the next request of a change whose latest request has been saved.
    pub(crate) fn pursue_changes(&mut self) -> Verdict {
        let done = |(&bank, change): (&usize, &StakeChange)| {
            let (step, id) = change.step?;
            Some((bank, change.stake, step, self.saved(id)?.request()?.1.clone()))
        };
        let Some((number, stake, step, outcome)) = self.churn.changes.iter().find_map(done) else {
            return Ok(());
        };
        let bank = &mut self.participants.banks[number];
        let next = match (step, outcome) {
            (Step::Admit, Outcome::Created(member)) => {
                bank.member = Some(MemberId(member as u32));
                let machine = self.machines().find(|&id| self.machines[id].bank == number);
                self.name_cosigner(machine.expect("a bank applies with its machine"));
                Step::RegisterClient
            }
            (Step::RegisterClient, Outcome::Created(client)) => {
                bank.client = Some(ClientId(client as u32));
                Step::OpenAccount
            }
            (Step::OpenAccount, Outcome::Created(account)) => {
                bank.treasury = Some(AccountId(account));
                Step::Fund
            }
            (Step::Fund, Outcome::Done) => Step::Ask,
            (Step::RaiseCeiling, Outcome::Done) => {
                bank.ceiling = stake;
                Step::Ask
            }
            (Step::Ask, Outcome::Done | Outcome::Moved(_)) => {
                self.churn.changes.insert(number, StakeChange { stake, step: None });
                return Ok(());
            }
            // A bank that was caught equivocating may not change its stake.
            (Step::RaiseCeiling | Step::Ask, Outcome::Refused(_))
                if self.history.was_evicted(bank.member) =>
            {
                self.churn.changes.remove(&number);
                return Ok(());
            }
            (step, outcome) => {
                return Err(broken!(Ledger, "bank {number} tried to {step:?}, and got {outcome:?}"));
            }
        };
        self.take_step(number, stake, next);
        Ok(())
    }

    fn take_step(&mut self, number: usize, stake: u64, step: Step) {
        let (bank, patron) = (&self.participants.banks[number], &self.participants.banks[0]);
        let operator =
            |bank: &Bank| (Sender::Operator(bank.member.expect("admitted")), bank.operator.clone());
        let treasurer =
            |bank: &Bank| (Sender::Client(bank.client.expect("registered")), bank.treasurer.clone());
        let treasury = |bank: &Bank| bank.treasury.expect("opened");
        let ((sender, key), operation): ((Sender, SecretKey), _) = match step {
            Step::Admit => (
                (Sender::Governor(GovernorId(0)), self.participants.governor.clone()),
                Operation::Approve(Motion::admit(
                    format!("bank {number}"),
                    &bank.operator,
                    &bank.node,
                    bank.address.clone(),
                    Some(Stake(bank.ceiling)),
                )),
            ),
            Step::RaiseCeiling => (
                (Sender::Governor(GovernorId(0)), self.participants.governor.clone()),
                Operation::Approve(Motion::SetCeiling {
                    member: bank.member.expect("admitted"),
                    ceiling: Stake(stake),
                }),
            ),
            Step::RegisterClient => {
                (operator(bank), Operation::RegisterClient { key: bank.treasurer.public() })
            }
            Step::OpenAccount => {
                (treasurer(bank), Operation::OpenAccount { currency: Rules::default().stake_currency })
            }
            Step::Fund => {
                let transfer = Transfer {
                    from: treasury(patron),
                    to: treasury(bank),
                    amount: ENDOWMENT,
                    reference: Reference::ZERO,
                };
                (treasurer(patron), Operation::Transfers { all_or_nothing: true, transfers: vec![transfer] })
            }
            Step::Ask if stake == 0 => (operator(bank), Operation::Leave),
            Step::Ask => {
                (operator(bank), Operation::SetStake { stake: Stake(stake), account: treasury(bank) })
            }
        };
        let id = self.submit(sender, &key, &operation);
        self.churn.changes.insert(number, StakeChange { stake, step: Some((step, id)) });
    }
}
