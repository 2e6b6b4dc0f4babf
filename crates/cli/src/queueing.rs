//! `epochal queue`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use epochal_client::resolver::{Resolver, Waiting};
use epochal_input::Amount;
use epochal_protocol::{
    AccountId, Operation, Outcome, Position, QueuedPayment, Reference, Refusal, Sender, Transfer,
};
use serde_json::json;

use crate::details::DetailsArgs;
use crate::output::{Output, date, money};
use crate::profile::NetworkArgs;
use crate::receipt;
use crate::sending::{Draft, SigningArgs};
use crate::session::Session;
use crate::values::parse_reference;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Leave a payment for anyone to settle, together with others. Nothing is reserved for it
    Add(AddArgs),
    /// Take a payment out of the queue
    Cancel {
        /// The position at which it was queued
        position: Position,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// List the payments that are waiting
    List {
        /// Only those that would debit this account. They are read from the state, however long the log is
        #[arg(long, value_parser = AccountId::parse, conflicts_with = "from")]
        account: Option<AccountId>,
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Settle just these queued payments together, or none of them
    Settle {
        #[arg(required = true, value_name = "POSITION")]
        positions: Vec<Position>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// Find and settle sets of queued payments, until no more are found
    Resolve {
        #[command(flatten)]
        start: Start,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

#[derive(clap::Args)]
pub struct AddArgs {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    to: AccountId,
    /// Like 2.50 or 100EUR in major units, or like 250minor
    #[arg(long)]
    amount: Amount,
    /// Your own name for it: a UUID, or 32 hexadecimal digits [default: random]
    #[arg(long, value_parser = parse_reference)]
    reference: Option<Reference>,
    /// For how long it may be settled, from 1s to 7days
    #[arg(long, default_value = "1hour", value_name = "DURATION", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    /// Another leg of the same deal, with the same reference. Give each. The payment then settles only with just those
    #[arg(long, value_name = "FROM:TO:AMOUNT", value_parser = parse_leg, requires = "reference")]
    with: Vec<(AccountId, AccountId, Amount)>,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

fn parse_leg(text: &str) -> Result<(AccountId, AccountId, Amount)> {
    let [from, to, amount] = Vec::from_iter(text.split(':'))[..] else { bail!("write it like 3:7:95.00") };
    let account = |text| AccountId::parse(text).map_err(anyhow::Error::msg);
    Ok((account(from)?, account(to)?, amount.parse().map_err(anyhow::Error::msg)?))
}

#[derive(clap::Args)]
pub struct Start {
    /// Where to begin reading the log. Any position from before the oldest waiting payment will do
    #[arg(long, value_name = "POSITION", default_value = "1")]
    from: Position,
}

impl Start {
    async fn read_queue(&self, Session { client, timeout, .. }: &Session) -> Result<Resolver> {
        let head = client.balance(AccountId(0), *timeout).await?;
        let (mut resolver, mut next) = (Resolver::default(), self.from.max(Position(1)));
        while next <= head.position {
            for entry in client.log(next, 0, *timeout).await? {
                resolver.follow(&entry);
                next = entry.position.next();
            }
            resolver.expire(head.time);
        }
        Ok(resolver)
    }
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Add(args) => args.run(output).await,
            Self::Cancel { position, signing } => {
                signing.send_as_client(Operation::Unqueue { position }, output).await
            }
            Self::List { account, start, network } => {
                network.session(async |session| list(account, &start, session, output).await).await
            }
            Self::Settle { positions, signing } => {
                let payments =
                    signing.network.session(async |session| queued_at(&positions, session).await).await;
                signing
                    .send_as_client(
                        Operation::SettleNet { payments: payments.context("nothing was signed")? },
                        output,
                    )
                    .await
            }
            Self::Resolve { signing, .. }
                if signing.is_for_one_request()
                    || signing.idempotency_key.is_some()
                    || signing.deadline.is_some() =>
            {
                bail!(
                    "this may sign several requests, so it takes no --sequence, --sign-to, --idempotency-key or --deadline"
                )
            }
            Self::Resolve { start, signing } => {
                let signing = signing.of_client()?;
                signing
                    .network
                    .session(async |session| resolve(&start, &signing, session, output).await)
                    .await
            }
        }
    }
}

impl AddArgs {
    async fn run(self, output: Output) -> Result<()> {
        let Self { from, to, amount, signing, .. } = self;
        let (reference, mut legs) = (signing.reference(self.reference, 0), Vec::new());
        for (from, to, amount) in [(from, to, amount)].into_iter().chain(self.with) {
            legs.push(Transfer {
                from,
                to,
                amount: signing.network.minor_units(from, amount).await?,
                reference,
            });
        }
        let seconds = self.expires_in.as_secs().try_into().unwrap_or(u32::MAX);
        let queue = Operation::Queue { transfer: legs.remove(0), seconds, others: legs };
        self.details.send(queue, [from, to], signing, output).await
    }
}

async fn list(account: Option<AccountId>, start: &Start, session: &Session, output: Output) -> Result<()> {
    let waiting = match account {
        Some(account) => session.client.queued(account, session.timeout).await?.items,
        None => start.read_queue(session).await?.waiting().copied().collect(),
    };
    session.save_progress()?;
    for Waiting { payment: QueuedPayment { position, transfer }, expires, set, .. } in waiting {
        let Transfer { from, to, amount, .. } = transfer;
        let amount = money(amount.into(), &session.currency_of(from).await?);
        let deal = set.map(|set| format!(", in the deal {set:.8}")).unwrap_or_default();
        let text = format!(
            "{position:>9}  {amount} from account {from} to account {to}, until {}{deal}",
            date(expires)
        );
        output.show(
            json!({ "position": position, "transfer": transfer, "expires": expires, "set": set }),
            text,
        )?;
    }
    Ok(())
}

async fn queued_at(positions: &[Position], session: &Session) -> Result<Vec<QueuedPayment>> {
    let mut payments = Vec::new();
    for &position in positions {
        match session.entry(position).await?.request().map(|(request, _)| request.operation()) {
            Some(Operation::Queue { transfer, .. }) => payments.push(QueuedPayment { position, transfer }),
            _ => bail!("no payment was queued at position {position}"),
        }
    }
    Ok(payments)
}

/// Each round settles a set or forgets a payment, so it ends.
async fn resolve(start: &Start, signing: &SigningArgs, session: &Session, output: Output) -> Result<()> {
    let (sender, key) = (Sender::Client(signing.client()?), signing.open_key()?);
    let mut resolver = start.read_queue(session).await?;
    loop {
        let mut balances = BTreeMap::new();
        for payer in BTreeSet::from_iter(resolver.waiting().map(|waiting| waiting.payment.transfer.from)) {
            balances.insert(payer, session.account(payer).await?.balance);
        }
        let payments = resolver.find(&balances);
        if payments.is_empty() {
            output.remark(format_args!(
                "{} payment(s) wait for funds or for other legs.",
                resolver.waiting().count()
            ));
            return Ok(());
        }
        let draft = Draft::new(sender, key.clone(), Operation::SettleNet { payments: payments.clone() });
        let saved = draft.settle(session).await?.finish();
        if let Outcome::BatchRefused(index, refusal) = *saved.outcome() {
            let position = payments[index as usize].position;
            output.remark(format_args!("Leaving out the payment at position {position}: {refusal}."));
            resolver.forget(position);
        } else if *saved.outcome() == Outcome::Refused(Refusal::InsufficientFunds) {
            let position = payments[payments.len() - 1].position;
            output.remark(format_args!(
                "A balance has just fallen. Leaving out the payment at position {position}."
            ));
            resolver.forget(position);
        } else {
            receipt::show(&saved.receipt(), output)?;
            payments.iter().for_each(|payment| resolver.forget(payment.position));
        }
    }
}
