//! A model of the ledger's money, keys and rules, which says what each entry of the log should have been.
//!
//! It is written from `docs/reference/ledger.md`, and shares no code with the ledger. Every operation takes as much from one
//! place as it gives to another, or changes the supply by that much. So a ledger that agrees with it has balances,
//! holds and stake that add up to the supply.

mod epochs;
mod fences;
mod holds;
mod keys;
mod mandates;
mod payments;
mod queue;
mod readers;
mod returns;
mod scheme;
mod state;
mod tags;
mod timetable;

use std::collections::{BTreeMap, HashMap};

use epochal_protocol::state_tree::{Record, supply_account};
use epochal_protocol::{
    Account, AccountId, Checkpoint, Content, CurrencyStatus, Entry, Hold, Motion, Operation, Outcome,
    Refusal, Request, Sender,
};

use crate::members::Members;
use crate::{Accounts, Terms};
use epochs::Epochs;
use fences::Fences;
use holds::Holds;
use keys::Keys;
use mandates::Mandates;
use payments::Payments;
use queue::Queue;
use readers::Readers;
use returns::Returns;
use state::State;
use tags::Tags;
use timetable::Timetable;

/// The accounts, holds and currencies as the log so far should have left them.
pub struct Books {
    state: State,
    holds: Holds,
    fences: Fences,
    tags: Tags,
    timetable: Timetable,
    members: Members,
    keys: Keys,
    epochs: Epochs,
    readers: Readers,
    queue: Queue,
    returns: Returns,
    /// All the stake that has been deposited and not withdrawn.
    staked: u128,
    changed: Vec<AccountId>,
}

impl Books {
    /// The books at genesis.
    pub fn open(terms: Terms, opening: &[Accounts], genesis: &Checkpoint) -> Self {
        let staked: u128 = genesis.next.iter().map(|seat| u128::from(seat.stake.0)).sum();
        let supply =
            staked + opening.iter().map(|run| u128::from(run.count) * u128::from(run.balance)).sum::<u128>();
        Self {
            timetable: Timetable::new(terms.day_seconds, genesis.ledger_head.time),
            keys: Keys::new(terms.rules.recovery),
            epochs: Epochs::new(terms.rules, genesis.ledger_head.time),
            state: State {
                currencies: vec![CurrencyStatus {
                    currency: terms.currency,
                    decimals: 2,
                    issuer: None,
                    supply,
                    revision: 0,
                }],
                terms,
                opening: opening.to_vec(),
                touched: HashMap::new(),
                count: opening.iter().map(|run| run.count).sum(),
                frozen: BTreeMap::new(),
                shut_out: Default::default(),
                mandates: Mandates::default(),
                scheme: scheme::Scheme::default(),
                now: genesis.ledger_head.time,
                version: genesis.next_version,
            },
            holds: Holds::default(),
            fences: Fences::default(),
            tags: Tags::default(),
            readers: Readers::default(),
            queue: Queue::default(),
            returns: Returns::new(genesis.next_version),
            members: Members::new(&genesis.next),
            staked,
            changed: Vec::new(),
        }
    }

    /// How many accounts there are.
    pub fn accounts(&self) -> u64 {
        self.state.count
    }

    /// What the state should hold for an account or a supply account. It is all zeros if there is none.
    pub fn record(&self, id: AccountId) -> Record {
        let record = match id.0.checked_sub(supply_account(0).0) {
            Some(index) => self.state.currencies.get(index as usize).map(|status| status.to_record()),
            None => self.state.account(id).map(Account::to_record),
        };
        record.unwrap_or_default()
    }

    /// The holds that are open, by number.
    pub fn open_holds(&self) -> impl Iterator<Item = &Hold> {
        self.holds.open()
    }

    /// The accounts and supply accounts that the latest entry should have changed.
    pub fn changed(&self) -> &[AccountId] {
        &self.changed
    }

    /// Applies the next entry, and says what is wrong with it. Either way, the books do what the rules say.
    pub fn apply(&mut self, entry: &Entry) -> Result<(), String> {
        self.changed.clear();
        self.state.now = entry.time;
        if let Content::DayEnd { .. } = entry.content {
            self.state.mandates.end_day();
        }
        let is_timely = self.timetable.follow(entry, self.holds.first_due());
        self.keys.pass_time(entry, self.epochs.counted(entry.time, self.state.version));
        let is_in_turn = self.epochs.follow(entry, || self.members.cuts(self.state.version));
        let is_right = match &entry.content {
            Content::Request { request, outcome: logged } => {
                let is_late = request.deadline().is_some_and(|deadline| entry.time >= deadline);
                let is_signed = self.keys.check_signer(request);
                let due = match self.tags.follow(request, is_late) {
                    Some(repeated) => Ok(repeated),
                    None if is_late => Err(Refusal::Late),
                    None => self.keys.execute(request, entry.time, logged).unwrap_or_else(|| {
                        self.check_recipients(request, logged)?;
                        self.execute(entry, request.id().sender, request.operation(), logged)
                    }),
                };
                let due = due.unwrap_or_else(Outcome::Refused);
                (due == *logged)
                    .then_some(())
                    .ok_or_else(|| format!("{request:?}: log {logged:?}, replay {due:?}"))
                    .and(is_signed)
                    .and(self.fences.follow(request.id(), &due))
            }
            Content::Expired(hold) | Content::SaltedExpired(hold, _) => self.expire(hold),
            Content::RollCall
            | Content::Close { .. }
            | Content::DayEnd { .. }
            | Content::DisasterRecovery => Ok(()),
        };
        if let Some((request, Outcome::Done)) =
            entry.request().filter(|(request, _)| request.transfer_count() == 0)
        {
            let member = match request.id().sender {
                Sender::Client(client) => self.state.member_of(client),
                Sender::Operator(member) => Some(member),
                _ => None,
            };
            self.timetable.follow_motion(&request.operation(), entry.time);
            self.state.scheme.follow(member, request.operation());
        }
        self.members.follow(entry);
        self.state.shut_out = self.members.shut_out();
        self.readers.follow(entry, self.state.version);
        if let Content::Close { next_version, .. } = entry.content {
            self.state.version = next_version;
        }
        self.returns.follow(entry);
        is_timely
            .and(is_in_turn)
            .and(is_right)
            .map_err(|flaw| format!("at position {}, {flaw}", entry.position))
    }

    fn check_recipients(&self, request: &Request, logged: &Outcome) -> Result<(), Refusal> {
        let Some(sealed) = request.details().and_then(|details| details.sealed) else { return Ok(()) };
        let (from, to) = match request.operation() {
            Operation::Message { from, to, .. } => (from, to),
            Operation::Transfers { transfers, .. } => (transfers[0].from, transfers[0].to),
            Operation::Hold { transfer, .. }
            | Operation::Return { transfer, .. }
            | Operation::Queue { transfer, .. } => (transfer.from, transfer.to),
            Operation::Accept { hold, .. } | Operation::Reject { hold } => {
                let transfer = self.holds.find(hold, logged)?.transfer;
                let payee = self.state.account(transfer.to).map(|it| Sender::Client(it.owner));
                payments::unless(
                    self.state.version >= 3 && payee != Some(request.id().sender),
                    Refusal::NotPayee,
                )?;
                (transfer.from, transfer.to)
            }
            _ => return Err(Refusal::WrongRecipients),
        };
        let bank = |id| self.state.bank_of(id).ok_or(Refusal::UnknownAccount);
        payments::unless(
            !self.readers.are_named_by(&sealed, [bank(from)?, bank(to)?]),
            Refusal::WrongRecipients,
        )
    }

    /// The outcome that a request should have. Where that depends on what the model does not know, such as a quota or
    /// the rules of membership, it is the `logged` one.
    fn execute(
        &mut self,
        entry: &Entry,
        sender: Sender,
        operation: Operation,
        logged: &Outcome,
    ) -> Result<Outcome, Refusal> {
        let mut payments = Payments::over(&self.state);
        let mut supply_change = None;
        let outcome = match (sender, operation) {
            (_, Operation::SetAllowance { account, client, caps }) => {
                payments.set_allowance(sender, account, client, caps)?
            }
            (Sender::Operator(member), Operation::SetTreasury { client }) => {
                payments.set_treasury(member, client)?
            }
            (Sender::Operator(member), Operation::RequireApproval { account, rule }) => {
                payments.require_approval(member, account, rule)?
            }
            (Sender::Client(client), Operation::ApprovePayment { spender, transfer, seconds }) => {
                let until = entry.time + std::time::Duration::from_secs(seconds.into());
                let key = entry.request().map(|(request, _)| request.key());
                payments.mandates().approve(client, spender, transfer, until, key).map(|()| Outcome::Done)?
            }
            (Sender::Client(client), operation) => match operation {
                Operation::Transfers { all_or_nothing, transfers } => {
                    payments.batch(client, &transfers, all_or_nothing)?
                }
                Operation::Return { transfer, original } => {
                    let pay = || payments.pay_back(client, &transfer);
                    self.returns.pay_back(&self.state, client, (transfer, original), entry.position, pay)?
                }
                Operation::ProvePayment { index, entry: shown, .. } => {
                    self.returns.prove(&self.state, client, index, &shown, entry.time, logged)?
                }
                Operation::Issue { to, amount, .. } => {
                    supply_change = Some((payments.issue(client, to, amount)?, i128::from(amount)));
                    Outcome::Done
                }
                Operation::Redeem { from, amount, reference } => {
                    supply_change =
                        Some((payments.redeem(client, from, amount, reference)?, -i128::from(amount)));
                    Outcome::Done
                }
                Operation::OpenAccount { currency } => payments.open(client, currency, logged)?,
                Operation::CloseAccount { account } => payments.close(client, account)?,
                Operation::Hold { transfer, counter, seconds } => {
                    let expires = holds::expiry(entry, seconds)?;
                    let expires = expires.min(payments.hold(client, transfer, counter, logged)?);
                    self.holds.place(transfer, counter, expires, logged)?
                }
                Operation::Accept { hold, exchange } => {
                    let hold = self.holds.find(hold, logged)?;
                    payments.accept(client, &hold, exchange, entry.time)?;
                    self.holds.resolve(hold)
                }
                Operation::Reject { hold } => {
                    let hold = self.holds.find(hold, logged)?;
                    payments.reject(client, &hold, entry.time)?;
                    self.holds.resolve(hold)
                }
                Operation::Queue { transfer, seconds, others } => {
                    Payments::over(&self.state).allow(client, &transfer, None)?;
                    payments.check_amount(&transfer, false)?;
                    let too_large = payments.first_too_large(&[&others[..], &[transfer]].concat());
                    payments::unless(too_large.is_some(), Refusal::Overflow)?;
                    self.queue.add(entry, client, transfer, seconds, &others, self.state.version);
                    Outcome::Done
                }
                Operation::Unqueue { position } => self.queue.cancel(&self.state, client, position)?,
                Operation::SettleNet { payments: set } => match self.queue.settle(&self.state, &set) {
                    Ok(made) => {
                        payments = made;
                        Outcome::Done
                    }
                    Err(refused) => refused,
                },
                Operation::SetSignedOff { .. } => logged.clone(),
                Operation::Fence => self.fences.outcome(entry.request().expect("it is a request").0.id()),
                Operation::Message { from, to, .. } => payments.message(client, from, to)?,
                _ => Outcome::Done,
            },
            (Sender::Operator(member), Operation::FreezeAccount { account, freeze }) => {
                payments.freeze(member, account, freeze)?
            }
            (Sender::Operator(member), Operation::SetStake { stake, account }) if logged.is_done() => {
                match stake.0.saturating_sub(self.members.bond(member).0) {
                    0 => Outcome::Done,
                    lacking => {
                        payments.move_stake(member, account, -i128::from(lacking))?;
                        self.staked += u128::from(lacking);
                        Outcome::Moved(lacking)
                    }
                }
            }
            (Sender::Operator(member), Operation::Withdraw { account }) if logged.is_done() => {
                if self.members.is_accused(member) {
                    return Err(Refusal::BondFrozen);
                }
                let Outcome::Moved(amount) = *logged else { return Err(Refusal::NothingToWithdraw) };
                payments.move_stake(member, account, amount.into())?;
                self.staked = self.staked.checked_sub(amount.into()).ok_or(Refusal::NothingToWithdraw)?;
                Outcome::Moved(amount)
            }
            (sender, operation) => return self.administer(sender, operation, logged),
        };
        self.keep(payments.into_changes());
        if let Some((index, by)) = supply_change {
            let supply = &mut self.state.currencies[index].supply;
            *supply = supply.saturating_add_signed(by);
            self.changed.push(supply_account(index as u8));
        }
        Ok(outcome)
    }

    /// Follows the requests that move no money, and that later payments depend on.
    fn administer(
        &mut self,
        sender: Sender,
        operation: Operation,
        logged: &Outcome,
    ) -> Result<Outcome, Refusal> {
        match (sender, operation, logged) {
            (Sender::Operator(member), Operation::RegisterClient { .. }, Outcome::Created(_)) => {
                self.state.terms.client_members.push(member);
                return Ok(Outcome::Created(self.state.terms.client_members.len() as u64 - 1));
            }
            (_, Operation::Approve(Motion::FreezeMember { member, freeze }), Outcome::Done) => {
                self.state.frozen.insert(member, freeze);
            }
            (_, Operation::Approve(Motion::SetCurrency { currency, decimals, issuer }), Outcome::Done) => {
                let index = self.state.currency(currency).unwrap_or(self.state.currencies.len());
                match self.state.currencies.get_mut(index) {
                    Some(known) if known.decimals != decimals => return Err(Refusal::DecimalsFixed),
                    Some(known) => (known.issuer, known.revision) = (issuer, known.revision + 1),
                    None => self.state.currencies.push(CurrencyStatus {
                        currency,
                        decimals,
                        issuer,
                        supply: 0,
                        revision: 0,
                    }),
                }
                self.changed.push(supply_account(index as u8));
            }
            (Sender::Operator(_), operation, Outcome::Done) => self.state.mandates.follow(&operation),
            (_, _, Outcome::Refused(Refusal::Late)) => return Ok(Outcome::Done),
            _ => {}
        }
        Ok(logged.clone())
    }

    fn expire(&mut self, hold: &Hold) -> Result<(), String> {
        self.holds.expire(hold)?;
        let mut payments = Payments::over(&self.state);
        payments.give_back(hold);
        self.keep(payments.into_changes());
        Ok(())
    }

    fn keep(&mut self, (changes, mandates): (BTreeMap<AccountId, Account>, Option<Mandates>)) {
        if let Some(mandates) = mandates {
            self.state.mandates = mandates;
        }
        for (id, account) in changes {
            self.state.count = self.state.count.max(id.0 + 1);
            self.state.touched.insert(id, account);
            self.changed.push(id);
        }
    }
}
