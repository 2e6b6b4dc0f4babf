//! The rules of payments. They work on a draft of the accounts, which the caller drops after a refusal.

use std::collections::BTreeMap;

use epochal_protocol::Refusal::*;
use epochal_protocol::{
    Account, AccountId, ApprovalRule, Caps, ClientId, CounterTransfer, Currency, Exchange, Freeze, Hold,
    HoldId, MemberId, Outcome, Reference, Refusal, Sender, Time, Transfer,
};

use super::mandates::Mandates;
use super::state::State;

/// The changes that one request makes to the accounts.
pub struct Payments<'a> {
    state: &'a State,
    draft: BTreeMap<AccountId, Account>,
    /// A copy of the mandates, once the request has changed them.
    mandates: Option<Mandates>,
}

/// Refuses if the condition holds.
pub fn unless(is_wrong: bool, refusal: Refusal) -> Result<(), Refusal> {
    if is_wrong { Err(refusal) } else { Ok(()) }
}

impl<'a> Payments<'a> {
    pub fn over(state: &'a State) -> Self {
        Self { state, draft: BTreeMap::new(), mandates: None }
    }

    pub fn into_changes(self) -> (BTreeMap<AccountId, Account>, Option<Mandates>) {
        (self.draft, self.mandates)
    }

    pub fn mandates(&mut self) -> &mut Mandates {
        self.mandates.get_or_insert_with(|| self.state.mandates.clone())
    }

    pub fn set_allowance(
        &mut self,
        by: Sender,
        id: AccountId,
        client: ClientId,
        caps: Option<Caps>,
    ) -> Result<Outcome, Refusal> {
        let (owner, bank) = (self.get(id)?.owner, self.state.bank_of(id));
        unless(by != Sender::Client(owner) && Some(by) != bank.map(Sender::Operator), NotOwner)?;
        if client == owner && matches!(by, Sender::Operator(_)) && self.state.version >= 5 {
            self.draft.insert(id, Account { is_capped: caps.is_some(), ..self.get(id)? });
        } else {
            unless(client == owner || self.state.member_of(client) != bank, UnknownClient)?;
        }
        self.mandates().allowances.insert((id, client), caps);
        Ok(Outcome::Done)
    }

    pub fn set_treasury(&mut self, member: MemberId, client: Option<ClientId>) -> Result<Outcome, Refusal> {
        unless(client.is_some_and(|client| self.state.member_of(client) != Some(member)), UnknownClient)?;
        self.mandates().treasuries.insert(member, client);
        Ok(Outcome::Done)
    }

    pub fn require_approval(
        &mut self,
        member: MemberId,
        id: AccountId,
        rule: Option<ApprovalRule>,
    ) -> Result<Outcome, Refusal> {
        let account = self.get(id)?;
        unless(self.state.member_of(account.owner) != Some(member), NotOwner)?;
        unless(rule.is_some_and(|rule| self.state.member_of(rule.approver) != Some(member)), UnknownClient)?;
        self.mandates().set_rule(id, rule);
        self.draft.insert(id, Account { needs_approval: rule.is_some(), ..account });
        Ok(Outcome::Done)
    }

    pub fn batch(
        &mut self,
        client: ClientId,
        transfers: &[Transfer],
        all_or_nothing: bool,
    ) -> Result<Outcome, Refusal> {
        let mut refused = Vec::new();
        for (index, transfer) in (0..).zip(transfers) {
            match self.pay(client, transfer) {
                Ok(()) => {}
                Err(why) if transfers.len() == 1 => return Err(why),
                Err(why) if all_or_nothing => {
                    *self = Self::over(self.state);
                    return Ok(Outcome::BatchRefused(index, why));
                }
                Err(why) => refused.push((index, why)),
            }
        }
        Ok(if refused.is_empty() { Outcome::Done } else { Outcome::PartlyRefused(refused) })
    }

    /// Returns the index of the currency.
    pub fn issue(&mut self, client: ClientId, to: AccountId, amount: u64) -> Result<usize, Refusal> {
        let account = self.get(to)?;
        let index = self.state.currency(account.currency).ok_or(UnknownCurrency)?;
        let status = self.state.currencies[index];
        unless(status.issuer != Some(client), NotIssuer)?;
        unless(self.state.member_freeze(client).debits, DebitsFrozen)?;
        self.may_receive(&account).and(self.may_reach(client, &account))?;
        unless((status.supply + u128::from(amount)) >> 64 > 0, Overflow)?;
        self.post(&[(to, amount.into(), 0)]).map(|()| index)
    }

    /// Returns the index of the currency.
    pub fn redeem(
        &mut self,
        client: ClientId,
        from: AccountId,
        amount: u64,
        reference: Reference,
    ) -> Result<usize, Refusal> {
        let account = self.own(client, from)?;
        self.authorize(client, &Transfer { from, to: AccountId::REDEEMED, amount, reference }, None)?;
        let index = self.state.currency(account.currency).ok_or(UnknownCurrency)?;
        unless(self.state.currencies[index].issuer.is_none(), NoIssuer)?;
        self.may_pay(&account)?;
        self.post(&[(from, -i128::from(amount), 0)]).map(|()| index)
    }

    /// The model does not know the quotas, so it believes the log about those.
    pub fn open(
        &mut self,
        owner: ClientId,
        currency: Currency,
        logged: &Outcome,
    ) -> Result<Outcome, Refusal> {
        unless(self.state.currency(currency).is_none(), UnknownCurrency)?;
        unless(*logged == Outcome::Refused(QuotaExceeded), QuotaExceeded)?;
        self.draft.insert(AccountId(self.state.count), Account::new(0, owner, currency));
        Ok(Outcome::Created(self.state.count))
    }

    pub fn close(&mut self, client: ClientId, id: AccountId) -> Result<Outcome, Refusal> {
        let account = self.own(client, id)?;
        unless(account.closed, AccountClosed)?;
        unless(account.balance > 0 || account.held > 0, NotEmpty)?;
        self.draft.insert(id, Account { closed: true, ..account });
        Ok(Outcome::Done)
    }

    pub fn freeze(&mut self, member: MemberId, id: AccountId, frozen: Freeze) -> Result<Outcome, Refusal> {
        let account = self.get(id)?;
        unless(self.state.member_of(account.owner) != Some(member), NotOwner)?;
        self.draft.insert(id, Account { frozen, ..account });
        Ok(Outcome::Done)
    }

    /// No freeze stops this.
    pub fn move_stake(&mut self, member: MemberId, id: AccountId, change: i128) -> Result<(), Refusal> {
        let account = self.get(id)?;
        unless(self.state.member_of(account.owner) != Some(member), NotOwner)?;
        unless(account.currency != self.state.terms.currency, CurrencyMismatch)?;
        unless(account.closed, AccountClosed)?;
        self.post(&[(id, change, 0)])
    }

    /// Returns the latest time at which the hold may expire.
    pub fn hold(
        &mut self,
        client: ClientId,
        transfer: Transfer,
        counter: Option<CounterTransfer>,
        logged: &Outcome,
    ) -> Result<Time, Refusal> {
        self.allow(
            client,
            &transfer,
            if let Outcome::Held { hold, .. } = *logged { Some(hold) } else { None },
        )?;
        let amount = i128::from(transfer.amount);
        self.post(&[(transfer.from, -amount, amount), (transfer.to, 0, 0)])?;
        if let Some(counter) = counter {
            let source = self.get(counter.from)?;
            unless(self.state.version < 3 && source.owner != self.get(transfer.to)?.owner, NotOwner)?;
            unless(source.currency != self.get(counter.to)?.currency, CurrencyMismatch)?;
        }
        let State { scheme, now, .. } = self.state;
        if !self.state.is_between_banks(&transfer) {
            return Ok(Time::NEVER);
        }
        // The quota is tested first.
        unless(*logged == Outcome::Refused(QuotaExceeded), QuotaExceeded)?;
        self.check_amount(&transfer, true)?;
        unless(scheme.is_off(self.state.bank_of(transfer.to), transfer.to), PayeeSignedOff)?;
        Ok(scheme.latest_expiry(*now))
    }

    pub fn check_amount(&self, transfer: &Transfer, is_hold: bool) -> Result<(), Refusal> {
        let is_too_large =
            self.state.scheme.is_too_large(self.get(transfer.from)?.currency, transfer.amount, is_hold);
        unless(is_too_large && self.state.is_between_banks(transfer), AboveLargestAmount)
    }

    /// A return may be of any amount.
    pub fn pay_back(&mut self, client: ClientId, transfer: &Transfer) -> Result<Outcome, Refusal> {
        self.allow(client, transfer, None).and_then(|()| self.make(transfer)).map(|()| Outcome::Done)
    }

    fn make(&mut self, &Transfer { from, to, amount, .. }: &Transfer) -> Result<(), Refusal> {
        self.post(&[(from, -i128::from(amount), 0), (to, amount.into(), 0)])
    }

    pub fn accept(
        &mut self,
        client: ClientId,
        hold: &Hold,
        exchange: Option<Exchange>,
        now: Time,
    ) -> Result<(), Refusal> {
        let Transfer { from, to, amount, reference } = hold.transfer;
        self.may_resolve(client, hold, now)?;
        let counter = exchange.map(|exchange| exchange.counter);
        unless(counter != hold.counter, TermsDiffer)?;
        unless(exchange.is_some_and(|paid| (paid.to, paid.amount) != (to, amount)), TermsDiffer)?;
        counter.map(|counter| self.own(client, counter.from)).transpose()?;
        unless(self.get(to)?.closed, AccountClosed)?;
        self.may_reach(self.get(from)?.owner, &self.get(to)?)?;
        self.post(&[(from, 0, -i128::from(amount)), (to, amount.into(), 0)])?;
        counter.map_or(Ok(()), |CounterTransfer { from, to, amount }| {
            self.pay(client, &Transfer { from, to, amount, reference })
        })
    }

    pub fn reject(&mut self, client: ClientId, hold: &Hold, now: Time) -> Result<(), Refusal> {
        self.may_resolve(client, hold, now).map(|()| self.give_back(hold))
    }

    pub fn message(&mut self, client: ClientId, from: AccountId, to: AccountId) -> Result<Outcome, Refusal> {
        self.own(client, from)?;
        self.post(&[(from, 0, 0), (to, 0, 0)]).map(|()| Outcome::Done)
    }

    /// The index of the transfer with which a set pays one account too much.
    pub fn first_too_large(&self, set: &[Transfer]) -> Option<usize> {
        (0..set.len()).find(|&index| {
            let so_far = set[..=index].iter().filter(|it| it.to == set[index].to);
            self.state.version >= 3 && so_far.map(|it| u128::from(it.amount)).sum::<u128>() >= 1 << 63
        })
    }

    /// If no payer would be short, it credits all the transfers, and then debits them.
    pub fn net(&mut self, transfers: &[Transfer]) -> Result<(), Outcome> {
        let version = self.state.version;
        if let Some(index) = self.first_too_large(transfers) {
            return Err(Outcome::BatchRefused(index as u32, Overflow));
        }
        for payer in transfers.iter().map(|transfer| transfer.from) {
            let share = |it: &Transfer| {
                i128::from(it.amount) * (i128::from(it.from == payer) - i128::from(it.to == payer))
            };
            let owes: i128 = transfers.iter().map(share).sum();
            self.get(payer)
                .and_then(|it| unless(owes > it.balance.into(), InsufficientFunds))
                .map_err(Outcome::Refused)?;
        }
        for (payer, payee) in [(0, 1), (-1, 0)] {
            for (index, transfer) in (0..).zip(transfers) {
                let amount = i128::from(transfer.amount);
                self.post(&[(transfer.from, payer * amount, 0), (transfer.to, payee * amount, 0)]).map_err(
                    |why| {
                        if version >= 3 {
                            Outcome::Refused(InsufficientFunds)
                        } else {
                            Outcome::BatchRefused(index, why)
                        }
                    },
                )?;
            }
        }
        Ok(())
    }

    pub fn give_back(&mut self, hold: &Hold) {
        self.mandates().give_back(hold);
        let (Transfer { from, to, .. }, amount) = (hold.transfer, i128::from(hold.transfer.amount));
        self.post(&[(from, amount, -amount), (to, 0, 0)]).expect("the model holds that much for the payer");
    }

    fn pay(&mut self, client: ClientId, transfer: &Transfer) -> Result<(), Refusal> {
        let before = self.mandates.clone();
        self.allow(client, transfer, None)
            .and_then(|()| self.check_amount(transfer, false))
            .and_then(|()| self.make(transfer))
            .inspect_err(|_| self.mandates = before)
    }

    /// Uses up the allowance and the approval that the payment needs, and returns the payer's account.
    fn authorize(
        &mut self,
        client: ClientId,
        transfer: &Transfer,
        hold: Option<HoldId>,
    ) -> Result<Account, Refusal> {
        let (payer, state) = (self.get(transfer.from)?, self.state);
        let is_sweep = || {
            state.member_of(payer.owner).and_then(|bank| *state.mandates.treasuries.get(&bank)?)
                == Some(client)
                && state.account(transfer.to).is_some_and(|payee| payee.owner == client)
        };
        if (payer.owner != client || payer.is_capped) && !is_sweep() {
            self.mandates().draw(client, *transfer, hold)?;
            if payer.owner != client && payer.is_capped {
                self.mandates().draw(payer.owner, *transfer, hold)?;
            }
        }
        if payer.needs_approval {
            self.mandates().use_approval(client, *transfer, state.now)?;
        }
        Ok(payer)
    }

    pub fn allow(
        &mut self,
        client: ClientId,
        transfer: &Transfer,
        hold: Option<HoldId>,
    ) -> Result<(), Refusal> {
        let (payer, payee) = (self.authorize(client, transfer, hold)?, self.get(transfer.to)?);
        unless(payer.currency != payee.currency, CurrencyMismatch)?;
        self.may_pay(&payer).and(self.may_receive(&payee)).and(self.may_reach(payer.owner, &payee))
    }

    fn may_pay(&self, account: &Account) -> Result<(), Refusal> {
        unless(account.closed, AccountClosed)?;
        unless(account.frozen.debits || self.state.member_freeze(account.owner).debits, DebitsFrozen)
    }

    fn may_receive(&self, account: &Account) -> Result<(), Refusal> {
        unless(account.closed, AccountClosed)?;
        unless(account.frozen.credits || self.state.member_freeze(account.owner).credits, CreditsFrozen)
    }

    /// Only its own clients can pay a bank that is shut out.
    fn may_reach(&self, payer: ClientId, account: &Account) -> Result<(), Refusal> {
        let bank = self.state.member_of(account.owner);
        let is_shut_out = self.state.version >= 4 && bank.is_some_and(|it| self.state.shut_out.contains(&it));
        unless(is_shut_out && self.state.member_of(payer) != bank, PayeeRemoved)
    }

    fn may_resolve(&self, client: ClientId, hold: &Hold, now: Time) -> Result<(), Refusal> {
        unless(self.get(hold.transfer.to)?.owner != client, NotPayee)?;
        unless(now >= hold.expires, HoldExpired)
    }

    /// Makes one movement, given each account's change of balance and of held amount, in order. It is one posting for each
    /// account, and after a refusal it has changed none.
    fn post(&mut self, changes: &[(AccountId, i128, i128)]) -> Result<(), Refusal> {
        let mut posted: Vec<(AccountId, Account)> = Vec::with_capacity(changes.len());
        for &(id, balance, held) in changes {
            let account = match posted.pop_if(|(last, _)| *last == id) {
                Some((_, account)) => account,
                None => self.get(id).map(|account| Account { postings: account.postings + 1, ..account })?,
            };
            let (balance, held) = (i128::from(account.balance) + balance, i128::from(account.held) + held);
            unless(balance < 0, InsufficientFunds)?;
            unless(balance + held > u64::MAX.into(), Overflow)?;
            posted.push((id, Account { balance: balance as u64, held: held as u64, ..account }));
        }
        self.draft.extend(posted);
        Ok(())
    }

    fn own(&self, client: ClientId, id: AccountId) -> Result<Account, Refusal> {
        self.get(id).and_then(|account| unless(account.owner != client, NotOwner).map(|()| account))
    }

    fn get(&self, id: AccountId) -> Result<Account, Refusal> {
        self.draft.get(&id).copied().or_else(|| self.state.account(id)).ok_or(UnknownAccount)
    }
}
