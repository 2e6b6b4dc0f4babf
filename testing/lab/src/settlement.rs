//! The load of `--two-phase`: holds that their payee accepts at once, and beside them a tour of every other operation on
//! money. The checker judges all of it from the log.
//!
//! It has clients and currencies of its own, which it makes through the log as the run begins.

use anyhow::{Result, bail, ensure};
use epochal_protocol::{
    AccountId, ClientId, CounterTransfer, Currency, Exchange, Freeze, HoldId, MemberId, Motion, Operation,
    Outcome, PaymentId, Reference, Sender, Time, Transfer,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::administration;
use crate::clock::{Clock, SECOND};
use crate::governance::{Governance, created};
use crate::plan::{Holder, Plan};

/// A hold's lifetime, which is so long that no fault makes a measured hold expire.
const HOLD_SECONDS: u32 = 3_600;
const FUNDS: u64 = 1 << 40;
/// The holder of the operator key and the node key of the tourist's member.
const TOURIST_BANK: Holder = Holder::Trader(u32::MAX);

/// A client, with an account in each of the two currencies.
#[derive(Clone, Copy)]
struct Trader {
    holder: Holder,
    client: ClientId,
    accounts: [AccountId; 2],
}

struct Market<'a> {
    governance: &'a Governance,
    /// The client that pays, which also issues both currencies.
    payer: Trader,
    payee: Trader,
    /// It takes the tour. Its member has no seat and no other client, so that freezing it stops nothing else.
    tourist: Trader,
    tourist_bank: MemberId,
}

/// Offers `rate` payments a second until the load ends. For each, it returns when it was due and when its acceptance was
/// certified.
pub async fn offer(
    plan: &Plan,
    governance: &Governance,
    clock: Clock,
    rate: u32,
) -> Result<Vec<(i64, Option<i64>)>> {
    let market = &Market::open(plan, governance).await?;
    let end_us = plan.workload.length_us;
    let tours = async {
        loop {
            market.tour().await?;
            clock.reach(clock.now() + SECOND / 4).await;
            if clock.now() >= end_us {
                return anyhow::Ok(());
            }
        }
    };
    let payments = async {
        let (start_us, mut waiting, mut done) = (clock.now().max(0), FuturesUnordered::new(), Vec::new());
        let mut dues = (0..)
            .map(|nth| start_us + nth * SECOND / i64::from(rate))
            .take_while(|due| *due < end_us)
            .peekable();
        loop {
            let next = dues.peek().copied();
            tokio::select! {
                () = clock.reach(next.unwrap_or_default()), if next.is_some() => {
                    while let Some(due) = dues.next_if(|due| *due <= clock.now()) {
                        waiting.push(async move { market.pay().await.map(|()| (due, Some(clock.now()))) });
                    }
                }
                Some(payment) = waiting.next() => done.push(payment?),
                else => break,
            }
        }
        done.sort_unstable();
        Ok(done)
    };
    Ok(tokio::try_join!(payments, tours, administration::tour(plan, governance, clock))?.0)
}

fn currencies() -> [Currency; 2] {
    ["XTS", "XXX"].map(|code| code.parse().expect("three capitals"))
}

fn transfer(from: AccountId, to: AccountId, amount: u64) -> Transfer {
    Transfer { from, to, amount, reference: Reference::ZERO }
}

impl<'a> Market<'a> {
    async fn open(plan: &Plan, governance: &'a Governance) -> Result<Self> {
        let key = plan.key(TOURIST_BANK);
        let (name, address) = ("tourists".into(), "tourists.invalid:1".into());
        let admit = Motion::admit(name, &key, &key, address, None);
        let tourist_bank = MemberId(created(governance.carry(admit).await?)? as u32);
        let register = |number| Operation::RegisterClient { key: plan.key(Holder::Trader(number)).public() };
        let clients = tokio::try_join!(
            governance.operate(0, register(0)),
            governance.operate(0, register(1)),
            governance.send(TOURIST_BANK, Sender::Operator(tourist_bank), register(2)),
        )?;
        let [payer, payee, tourist] =
            <[_; 3]>::from(clients).map(|outcome| created(outcome).map(|id| ClientId(id as u32)));
        let (payer, payee, tourist) = (payer?, payee?, tourist?);
        let register =
            |currency| governance.carry(Motion::SetCurrency { currency, decimals: 2, issuer: Some(payer) });
        tokio::try_join!(register(currencies()[0]), register(currencies()[1]))?;

        let fund = async |holder, client, currency| {
            let to = AccountId(created(
                governance.send(holder, Sender::Client(client), Operation::OpenAccount { currency }).await?,
            )?);
            let issue = Operation::Issue { to, amount: FUNDS, reference: Reference::ZERO };
            governance.send(Holder::Trader(0), Sender::Client(payer), issue).await.map(|_| to)
        };
        let trader = async |number, client| {
            let (holder, [first, second]) = (Holder::Trader(number), currencies());
            let accounts =
                tokio::try_join!(fund(holder, client, first), fund(holder, client, second))?.into();
            anyhow::Ok(Trader { holder, client, accounts })
        };
        let (payer, payee, tourist) =
            tokio::try_join!(trader(0, payer), trader(1, payee), trader(2, tourist))?;
        Ok(Self { governance, payer, payee, tourist, tourist_bank })
    }

    /// One measured payment. The payee learns of the hold from the payer's receipt, so no feed is measured.
    async fn pay(&self) -> Result<()> {
        let hold = self
            .hold(self.payer, transfer(self.payer.accounts[0], self.payee.accounts[0], 1), None, HOLD_SECONDS)
            .await?;
        let outcome = self.ask(self.payee, Operation::Accept { hold, exchange: None }).await?;
        ensure!(outcome.is_done(), "accepting hold {hold} came to {outcome:?}");
        Ok(())
    }

    /// Every operation once, and several that must be refused.
    async fn tour(&self) -> Result<()> {
        let Self { governance, payer, tourist, tourist_bank: member, .. } = *self;
        let (out, reference) = (transfer(tourist.accounts[0], payer.accounts[0], 5), Reference::ZERO);
        let pay = |transfer| Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] };
        let counter = Some(CounterTransfer { from: payer.accounts[1], to: tourist.accounts[1], amount: 7 });
        let (lapsing, exchange, rejected) = tokio::try_join!(
            self.hold(tourist, out, None, 1),
            self.hold(tourist, out, counter, HOLD_SECONDS),
            self.hold(tourist, out, None, HOLD_SECONDS),
        )?;
        let terms = counter.map(|counter| Exchange { to: out.to, amount: out.amount, counter });
        let incoming = pay(transfer(out.to, out.from, out.amount));
        let paid = governance.settle(payer.holder, Sender::Client(payer.client), incoming, None).await?;
        let original = PaymentId { position: paid.entry.position, index: 0 };
        governance.prove(tourist.holder, Sender::Client(tourist.client), original).await?;
        tokio::try_join!(
            self.ask(payer, Operation::Accept { hold: exchange, exchange: terms }),
            self.ask(payer, Operation::Reject { hold: exchange }),
            self.ask(payer, Operation::Reject { hold: rejected }),
            self.ask(tourist, Operation::Accept { hold: lapsing, exchange: None }),
            self.ask(payer, Operation::Issue { to: out.from, amount: 3, reference }),
            self.ask(tourist, Operation::Redeem { from: out.from, amount: 2, reference }),
            self.ask(tourist, Operation::Return { transfer: out, original }),
            governance.try_send(tourist.holder, Sender::Client(tourist.client), pay(out), Some(Time(0))),
        )?;

        let account = AccountId(created(
            self.ask(tourist, Operation::OpenAccount { currency: currencies()[0] }).await?,
        )?);
        self.ask(tourist, Operation::CloseAccount { account }).await?;
        self.ask(tourist, pay(transfer(out.from, account, 1))).await?;
        for is_frozen in [true, false] {
            let own = Operation::FreezeAccount {
                account: out.from,
                freeze: Freeze { debits: false, credits: is_frozen },
            };
            tokio::try_join!(
                governance.send(TOURIST_BANK, Sender::Operator(member), own),
                governance.carry(Motion::FreezeMember {
                    member,
                    freeze: Freeze { debits: is_frozen, credits: false }
                }),
            )?;
            tokio::try_join!(
                self.ask(tourist, pay(out)),
                self.ask(payer, pay(transfer(out.to, out.from, 1)))
            )?;
        }
        Ok(())
    }

    async fn hold(
        &self,
        by: Trader,
        transfer: Transfer,
        counter: Option<CounterTransfer>,
        seconds: u32,
    ) -> Result<HoldId> {
        match self.ask(by, Operation::Hold { transfer, counter, seconds }).await? {
            Outcome::Held { hold, .. } => Ok(hold),
            other => bail!("a hold came to {other:?}"),
        }
    }

    async fn ask(&self, trader: Trader, operation: Operation) -> Result<Outcome> {
        self.governance.try_send(trader.holder, Sender::Client(trader.client), operation, None).await
    }
}
