//! Allowances, treasuries and approvals: who may pay what from an account.

use std::collections::BTreeMap;

use epochal_protocol::Refusal::*;
use epochal_protocol::{
    AccountId, ApprovalRule, Caps, ClientId, Hold, HoldId, MemberId, Operation, PublicKey, Refusal, Time,
    Transfer,
};

#[derive(Clone, Default)]
pub struct Mandates {
    pub allowances: BTreeMap<(AccountId, ClientId), Option<Caps>>,
    pub treasuries: BTreeMap<MemberId, Option<ClientId>>,
    rules: BTreeMap<AccountId, Option<ApprovalRule>>,
    /// Each with its spender, the time at which it lapses, and the key that signed it.
    approvals: Vec<(ClientId, Transfer, (Time, Option<PublicKey>))>,
    /// The present key of each client whose first was replaced or revoked.
    keys: BTreeMap<ClientId, Option<PublicKey>>,
    /// What was drawn on allowances in this business day, and by which hold.
    drawn: Vec<(ClientId, Transfer, Option<HoldId>)>,
}

impl Mandates {
    /// Follows an operator's request that was done.
    pub fn follow(&mut self, operation: &Operation) {
        match *operation {
            Operation::RotateClient { client, key } => self.keys.insert(client, Some(key)),
            Operation::RevokeClient { client } => self.keys.insert(client, None),
            _ => None,
        };
    }

    pub fn still_has(&self, client: ClientId, key: Option<PublicKey>) -> bool {
        self.keys.get(&client).is_none_or(|present| *present == key)
    }

    pub fn end_day(&mut self) {
        self.drawn.clear();
    }

    pub fn draw(&mut self, client: ClientId, payment: Transfer, hold: Option<HoldId>) -> Result<(), Refusal> {
        let caps = self.allowances.get(&(payment.from, client)).copied().flatten().ok_or(NotOwner)?;
        let own = self.drawn.iter().filter(|(by, earlier, _)| (*by, earlier.from) == (client, payment.from));
        let total = u128::from(payment.amount) + own.map(|(_, it, _)| u128::from(it.amount)).sum::<u128>();
        if payment.amount > caps.per_payment {
            return Err(AbovePaymentCap);
        } else if payment.amount > 0 && total > caps.per_day.into() {
            return Err(AboveDailyCap);
        }
        self.drawn.push((client, payment, hold));
        Ok(())
    }

    pub fn give_back(&mut self, hold: &Hold) {
        self.drawn.retain(|(.., by)| *by != Some(hold.id));
    }

    pub fn set_rule(&mut self, account: AccountId, rule: Option<ApprovalRule>) {
        self.rules.insert(account, rule);
        self.approvals.retain(|(_, payment, _)| payment.from != account);
    }

    pub fn approve(
        &mut self,
        by: ClientId,
        spender: ClientId,
        payment: Transfer,
        until: Time,
        key: Option<PublicKey>,
    ) -> Result<(), Refusal> {
        self.rule_of(payment.from).filter(|rule| rule.approver == by && by != spender).ok_or(NotApprover)?;
        self.take_approval(spender, payment);
        self.approvals.push((spender, payment, (until, key)));
        Ok(())
    }

    pub fn use_approval(&mut self, spender: ClientId, payment: Transfer, now: Time) -> Result<(), Refusal> {
        let Some(rule) = self.rule_of(payment.from).filter(|rule| payment.amount > rule.above) else {
            return Ok(());
        };
        self.take_approval(spender, payment)
            .filter(|&(until, key)| now < until && self.still_has(rule.approver, key))
            .map(drop)
            .ok_or(NotApproved)
    }

    fn take_approval(&mut self, spender: ClientId, payment: Transfer) -> Option<(Time, Option<PublicKey>)> {
        let at = self.approvals.iter().position(|it| (it.0, it.1) == (spender, payment))?;
        Some(self.approvals.remove(at).2)
    }

    fn rule_of(&self, account: AccountId) -> Option<ApprovalRule> {
        self.rules.get(&account).copied().flatten()
    }
}
