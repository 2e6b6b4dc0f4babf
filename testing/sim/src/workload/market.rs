//! Traders who use every operation on money, often rightly and often just not.
//!
//! They choose by looking at the checker's books, so they know of a hold as soon as any node has committed it. Their
//! clients, currencies and accounts are their own, so that nothing they do hinders the scripted clients or the churn.

use std::time::Duration;

use epochal_protocol::{
    Account, AccountId, ClientId, Content, CounterTransfer, Currency, Exchange, Freeze, GovernorId, HoldId,
    MemberId, Motion, Operation, Outcome, PaymentId, Position, Quota, Reference, SecretKey, Sender, Time,
    Transfer,
};

use super::banking;
use crate::{Rng, Verdict, World, ms};

const GOVERNOR: Sender = Sender::Governor(GovernorId(0));
const CURRENCIES: [&str; 2] = ["USD", "JPY"];
const FUNDS: u64 = 1_000;
/// The quota of each trader's member, which is low enough to be reached. The shares of two payees can fill only the second.
const OPEN_HOLDS: [u64; CURRENCIES.len()] = [6, 3];
/// How many requests the traders begin for each one of the scripted clients.
const TRADES_AT_ONCE: usize = 2;

pub(crate) struct Market {
    rng: Rng,
    /// For the requests of [`banking`].
    banking: Rng,
    /// The traders and their members' operators all sign with it.
    key: SecretKey,
    /// Each belongs to a member of its own, which has no seat. The i-th issues the i-th currency.
    traders: Vec<(ClientId, MemberId)>,
    /// A second client of the first trader's member, which owns no account.
    clerk: ClientId,
    first_account: u64,
    /// Holds that the traders have seen, and that may since have resolved.
    seen: Vec<(HoldId, ClientId)>,
}

fn currency(index: usize) -> Currency {
    CURRENCIES[index].parse().expect("three capitals")
}

impl World {
    /// Makes two traders, each with a funded account in each of two new currencies. From then on they trade beside the
    /// scripted clients.
    pub fn open_market(&mut self) -> Verdict {
        let mut rng = Rng::new(self.plan.seed, "market");
        let (key, governor) = (SecretKey::generate(&mut rng.fork()), self.participants.governor.clone());
        let (mut traders, first_account) = (Vec::new(), self.history.money.books.accounts());
        for (index, holds) in OPEN_HOLDS.into_iter().enumerate() {
            let admit = Motion::admit(
                format!("traders {index}"),
                &key,
                &SecretKey::generate(&mut rng.fork()),
                format!("traders{index}:7000"),
                None,
            );
            let member = MemberId(self.arrange(GOVERNOR, &governor, Operation::Approve(admit))? as u32);
            let register = Operation::RegisterClient { key: key.public() };
            let client = ClientId(self.arrange(Sender::Operator(member), &key, register)? as u32);
            let quota = Motion::SetQuota { member, quota: Quota { holds, ..Quota::default() } };
            self.submit(GOVERNOR, &governor, &Operation::Approve(quota));
            let register =
                Motion::SetCurrency { currency: currency(index), decimals: 0, issuer: Some(client) };
            self.arrange(GOVERNOR, &governor, Operation::Approve(register))?;
            traders.push((client, member));
        }
        for &(owner, _) in &traders {
            for (index, &(issuer, _)) in traders.iter().enumerate() {
                let open = Operation::OpenAccount { currency: currency(index) };
                let to = AccountId(self.arrange(Sender::Client(owner), &key, open)?);
                self.submit(
                    Sender::Client(issuer),
                    &key,
                    &Operation::Issue { to, amount: FUNDS, reference: Reference::ZERO },
                );
            }
        }
        let register = Operation::RegisterClient { key: key.public() };
        let clerk = ClientId(self.arrange(Sender::Operator(traders[0].1), &key, register)? as u32);
        let banking = Rng::new(self.plan.seed, "banking");
        self.market = Some(Market { rng, banking, clerk, key, traders, first_account, seen: Vec::new() });
        Ok(())
    }

    /// Waits for a request to be done, and returns the number of what it created, or else 0.
    pub(super) fn arrange(&mut self, sender: Sender, key: &SecretKey, operation: Operation) -> Verdict<u64> {
        let id = self.submit(sender, key, &operation);
        self.run_until("the workload is set up", Duration::from_secs(30), |world| world.saved(id).is_some())?;
        match self.saved(id).and_then(|entry| entry.request()) {
            Some((_, Outcome::Created(number))) => Ok(*number),
            Some((_, Outcome::Done)) => Ok(0),
            other => Err(broken!(Ledger, "{operation:?} came to {other:?}")),
        }
    }

    /// Begins a few random requests, if there is a market.
    pub(crate) fn trade(&mut self) {
        let Some(mut market) = self.market.take() else { return };
        for _ in 0..TRADES_AT_ONCE {
            let (sender, mut operation) = market.draw(self);
            let key =
                if sender == GOVERNOR { self.participants.governor.clone() } else { market.key.clone() };
            let deadline: Option<Time> = market.rng.percent(20).then(|| self.now + market.rng.up_to(ms(300)));
            if let (Operation::Hold { seconds: seconds @ 1, .. }, Some(_)) = (&mut operation, deadline) {
                *seconds = epochal_protocol::UNTIL_DEADLINE;
            }
            self.submit_until(sender, &key, &operation, deadline);
        }
        let accounts = market.accounts(self);
        if let Some((sender, operation)) =
            banking::draw_on_queue(&mut market.banking, self, market.clerk, &accounts)
        {
            self.submit(sender, &market.key, &operation);
        }
        if let Some((sender, operation)) =
            banking::draw(&mut market.banking, self, &market.traders, &accounts)
        {
            self.submit(sender, &market.key, &operation);
        }
        for (sender, operation) in
            banking::draw_on_limits(&mut market.banking, market.traders[0], market.clerk, &accounts)
        {
            self.submit(sender, &market.key, &operation);
        }
        self.market = Some(market);
    }

    /// Notes in the coverage each kind of movement and refusal that a market's log has.
    pub(crate) fn count_trades(&mut self) {
        if self.market.is_none() {
            return;
        }
        for entry in self.history.entries() {
            for movement in entry.movements() {
                self.coverage.note(&format!("moved by {}", movement.kind.name()));
            }
            match &entry.content {
                Content::Request { outcome: Outcome::Refused(why), .. } => {
                    self.coverage.note(&format!("refused as {why:?}"))
                }
                Content::Request { outcome: Outcome::Resolved(hold), .. } => {
                    // The entry that placed it is the last before this one that names it.
                    let earlier = self.history.entries()[..entry.position.0 as usize].iter().rev();
                    let mut placed = earlier.filter(|earlier| matches!(earlier.request(), Some((_, Outcome::Held { hold: id, .. })) if *id == hold.id));
                    if placed.next().is_some_and(|placed| placed.epoch < entry.epoch) {
                        self.coverage.note("hold resolved in a later epoch");
                    }
                    if entry.movements().len() == 2 {
                        self.coverage.note("currencies exchanged");
                    }
                }
                Content::DayEnd { .. } => self.coverage.note("day ended"),
                _ => {}
            }
        }
    }
}

impl Market {
    fn accounts(&self, world: &World) -> Vec<(AccountId, Account)> {
        let books = &world.history.money.books;
        let is_traders = |account: &Account| self.traders.iter().any(|(client, _)| *client == account.owner);
        let accounts = (self.first_account..books.accounts()).map(AccountId);
        let accounts =
            accounts.filter_map(|id| Some((id, Account::from_record(&books.record(id)).filter(is_traders)?)));
        accounts.collect()
    }

    fn draw(&mut self, world: &World) -> (Sender, Operation) {
        let (books, accounts) = (&world.history.money.books, self.accounts(world));
        let owner_of =
            |id| accounts.iter().find(|(own, _)| *own == id).expect("a hold is between traders").1.owner;

        let rng = &mut self.rng;
        // One choice in ten ignores what would make it right, and most are among the four funded accounts.
        let mut choose = |fits: &dyn Fn(&Account) -> bool| {
            let (is_careless, among) = (rng.percent(10), if rng.percent(70) { 4 } else { accounts.len() });
            let fitting = accounts.iter().take(among).filter(|(_, account)| is_careless || fits(account));
            rng.pick(fitting.copied()).unwrap_or(accounts[0])
        };
        let (from, payer) = choose(&|_| true);
        let (to, payee) = choose(&|other| other.currency == payer.currency);
        let (leg_from, source) =
            choose(&|other| other.owner == payee.owner && other.currency != payer.currency);
        let (leg_to, _) = choose(&|other| other.currency == source.currency);

        let (amount, reference) = (rng.within(1..=FUNDS / 3), Reference::ZERO);
        let (transfer, client) = (Transfer { from, to, amount, reference }, Sender::Client(payer.owner));
        let index = rng.within(0..=1) as usize;
        let (trader, member) = self.traders[index];
        let freeze = Freeze { debits: rng.percent(15), credits: rng.percent(15) };
        let open_hold = rng.pick(books.open_holds().copied());
        self.seen.extend(open_hold.map(|hold| (hold.id, owner_of(hold.transfer.to))));
        match (rng.within(0..=99), open_hold) {
            (0..22, Some(hold)) => {
                let by = if rng.percent(10) { trader } else { owner_of(hold.transfer.to) };
                let Transfer { to, amount, .. } = hold.transfer;
                let terms = hold.counter.map(|counter| Exchange { to, amount, counter });
                let accept = Operation::Accept { hold: hold.id, exchange: terms.filter(|_| rng.percent(90)) };
                (
                    Sender::Client(by),
                    if rng.percent(25) { Operation::Reject { hold: hold.id } } else { accept },
                )
            }
            (22..28, _) => {
                let (hold, by) = rng.pick(self.seen.iter().copied()).unwrap_or((HoldId(99), trader));
                (Sender::Client(by), Operation::Accept { hold, exchange: None })
            }
            (28..35, _) => (
                Sender::Client(trader),
                Operation::Issue { to, amount: if rng.percent(10) { u64::MAX } else { amount }, reference },
            ),
            (35..39, _) => (client, Operation::Redeem { from, amount, reference }),
            (39..45, _) => (
                client,
                Operation::Transfers {
                    all_or_nothing: rng.percent(50),
                    transfers: vec![transfer; 1 + index],
                },
            ),
            (45..49, _) => {
                let position = Position(rng.within(0..=world.history.position().0 * 5 / 4));
                (client, Operation::Return { transfer, original: PaymentId { position, index: 0 } })
            }
            (49..52, _) => (
                client,
                Operation::OpenAccount {
                    currency: rng.one_of([currency(0), currency(1), "XXX".parse().expect("three capitals")]),
                },
            ),
            (52..57, _) => (client, Operation::CloseAccount { account: from }),
            (57..62, _) => (Sender::Operator(member), Operation::FreezeAccount { account: from, freeze }),
            (62..66, _) => (GOVERNOR, Operation::Approve(Motion::FreezeMember { member, freeze })),
            (66..68, _) => {
                let (decimals, issuer) = (rng.percent(20).into(), rng.percent(70).then_some(payer.owner));
                (
                    GOVERNOR,
                    Operation::Approve(Motion::SetCurrency { currency: currency(index), decimals, issuer }),
                )
            }
            _ => {
                let counter = rng.percent(30).then(|| CounterTransfer {
                    from: leg_from,
                    to: leg_to,
                    amount: rng.within(1..=FUNDS),
                });
                (client, Operation::Hold { transfer, counter, seconds: rng.one_of([1, 1, 2, 10]) })
            }
        }
    }
}
