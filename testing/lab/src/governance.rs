//! What governors and operators put on the log to change the committee.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use epochal_client::{Client, VerifiedReceipt};
use epochal_protocol::{
    AccountId, ClientId, GovernorId, MemberId, Motion, Operation, Outcome, PaymentId, Reference, Request,
    RequestId, Sender, Sequence, Stake, Time, Transfer,
};
use futures_util::future::try_join_all;
use parking_lot::Mutex;

use crate::clock::Clock;
use crate::plan::{GOVERNOR_THRESHOLD, Holder, Plan, TREASURY, member_name};

pub struct Governance {
    plan: Arc<Plan>,
    client: Client,
    clock: Clock,
    sequences: Mutex<BTreeMap<Sender, u64>>,
    /// Each newcomer's member, once it is admitted.
    members: Mutex<BTreeMap<u32, MemberId>>,
    /// The account from which each newcomer deposits its stake, once it has one.
    treasuries: Mutex<BTreeMap<u32, AccountId>>,
}

impl Governance {
    pub fn new(plan: Arc<Plan>, client: Client, clock: Clock) -> Self {
        let founders = 0..plan.population().validators;
        let members = Mutex::new(founders.clone().map(|founder| (founder, MemberId(founder))).collect());
        let treasuries = Mutex::new(founders.map(|founder| (founder, plan.treasury(founder).1)).collect());
        Self { plan, client, clock, sequences: Mutex::default(), members, treasuries }
    }

    /// Does nothing for a validator that is a member already.
    pub async fn admit(&self, validator: u32) -> Result<MemberId> {
        if let Ok(member) = self.member(validator) {
            return Ok(member);
        }
        let motion = Motion::admit(
            member_name(validator),
            &self.plan.key(Holder::Operator(validator)),
            &self.plan.key(Holder::Node(validator)),
            self.plan.layout.peer_address(validator),
            Some(self.plan.ceiling(validator)),
        );
        let member = MemberId(created(self.carry(motion).await?)? as u32);
        self.members.lock().insert(validator, member);
        if let Some(cosigner) = self.plan.cosigner_to_name(validator) {
            let node_key = self.plan.key(Holder::Node(validator)).public();
            self.operate(validator, Operation::NameCosigner { node_key, cosigner }).await?;
        }
        Ok(member)
    }

    pub async fn set_stake(&self, validator: u32, stake: u64) -> Result<()> {
        let known = self.treasuries.lock().get(&validator).copied();
        let account = match known {
            Some(account) => account,
            None => tokio::try_join!(self.open_treasury(validator), self.list_endpoint(validator))?.0,
        };
        self.operate(validator, Operation::SetStake { stake: Stake(stake), account }).await.map(drop)
    }

    pub async fn leave(&self, validator: u32) -> Result<()> {
        self.operate(validator, Operation::Leave).await.map(drop)
    }

    /// Registers the observers with which a validator tells the lie `crowd`.
    pub async fn add_observers(&self, validator: u32) -> Result<()> {
        let keys = epochal_byzantine::observer_keys(self.plan.node_key(validator));
        let member = self.member(validator)?;
        let add = keys.map(|key| self.operate(validator, Operation::add_observer(member, &key)));
        try_join_all(add).await.map(drop)
    }

    pub async fn call_close(&self, call: u64) -> Result<()> {
        self.carry(Motion::EarlyClose { call }).await.map(drop)
    }

    pub async fn spare(&self, stake: u64) -> Result<()> {
        self.carry(Motion::SetSpareStake { stake: Stake(stake) }).await.map(drop)
    }

    /// Lets clients find a newcomer's node.
    async fn list_endpoint(&self, validator: u32) -> Result<()> {
        if self.plan.has_directory() {
            let endpoints = vec![self.plan.listed_endpoint(validator)];
            self.operate(validator, Operation::SetEndpoints { endpoints }).await?;
        }
        Ok(())
    }

    /// A newcomer has no genesis balance, so it registers a client, opens an account, and is paid into it.
    async fn open_treasury(&self, validator: u32) -> Result<AccountId> {
        let treasurer = Holder::Treasurer(validator);
        let register = Operation::RegisterClient { key: self.plan.key(treasurer).public() };
        let client = ClientId(created(self.operate(validator, register).await?)? as u32);
        let open = Operation::OpenAccount { currency: self.plan.rules().stake_currency };
        let to = AccountId(created(self.send(treasurer, Sender::Client(client), open).await?)?);

        let (funder, from) = self.plan.fund();
        let transfers = vec![Transfer { from, to, amount: TREASURY, reference: Reference::ZERO }];
        let pay = Operation::Transfers { all_or_nothing: false, transfers };
        self.send(Holder::Client(funder), Sender::Client(funder), pay).await?;
        self.treasuries.lock().insert(validator, to);
        Ok(to)
    }

    /// Has enough governors approve at once, and returns what came of the approval that carried it.
    pub async fn carry(&self, motion: Motion) -> Result<Outcome> {
        let approve = |governor| {
            let sender = Sender::Governor(GovernorId(governor));
            self.send(Holder::Governor(governor), sender, Operation::Approve(motion.clone()))
        };
        let outcomes = try_join_all((0..GOVERNOR_THRESHOLD).map(approve)).await?;
        let carried = outcomes.into_iter().find(|outcome| !matches!(outcome, Outcome::Approvals(_)));
        carried.context("enough governors approved, yet the motion was not carried")
    }

    fn member(&self, validator: u32) -> Result<MemberId> {
        self.members.lock().get(&validator).copied().context("it was never admitted")
    }

    pub async fn operate(&self, validator: u32, operation: Operation) -> Result<Outcome> {
        self.send(Holder::Operator(validator), Sender::Operator(self.member(validator)?), operation).await
    }

    /// Sends a request that must not be refused.
    pub async fn send(&self, holder: Holder, sender: Sender, operation: Operation) -> Result<Outcome> {
        match self.try_send(holder, sender, operation, None).await? {
            Outcome::Refused(refusal) => Err(refusal).context(format!("the ledger refused {sender}")),
            outcome => Ok(outcome),
        }
    }

    /// Sends a request under the sender's next sequence, and returns its certified outcome.
    pub async fn try_send(
        &self,
        holder: Holder,
        sender: Sender,
        operation: Operation,
        deadline: Option<Time>,
    ) -> Result<Outcome> {
        Ok(self.settle(holder, sender, operation, deadline).await?.outcome().clone())
    }

    /// Proves a payment to the ledger, as its payee. The log may outgrow the first proof, but not the second.
    pub async fn prove(&self, holder: Holder, payee: Sender, payment: PaymentId) -> Result<()> {
        if self.client.network().light_client().latest().next_version == 1 {
            return Ok(());
        }
        for _ in 0..2 {
            let proof = self.client.payment_proof(payment, self.clock.until(self.plan.deadline_us())).await?;
            if self.try_send(holder, payee, proof, None).await?.is_done() {
                return Ok(());
            }
        }
        bail!("the ledger took neither proof of {payment}")
    }

    /// As [`Self::try_send`], with the whole receipt.
    pub async fn settle(
        &self,
        holder: Holder,
        sender: Sender,
        operation: Operation,
        deadline: Option<Time>,
    ) -> Result<VerifiedReceipt> {
        let sequence =
            Sequence(*self.sequences.lock().entry(sender).and_modify(|last| *last += 1).or_default());
        let id = RequestId { sender, sequence };
        let request = Request::sign_until(
            self.client.network().id(),
            &self.plan.key(holder),
            id,
            &operation,
            deadline,
        )?;
        Ok(self.client.submit(&request, self.clock.until(self.plan.deadline_us())).await?)
    }
}

pub fn created(outcome: Outcome) -> Result<u64> {
    let Outcome::Created(number) = outcome else { bail!("the ledger created nothing: {outcome:?}") };
    Ok(number)
}
