//! `epochal queue`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use epochal_client::resolver::{Resolver, Waiting};
use epochal_input::Amount;
use epochal_protocol::{AccountId, Entry, Epoch, Operation, Position, QueuedPayment, Reference, Transfer};
use serde_json::json;

use crate::details::DetailsArgs;
use crate::output::{Output, date, money};
use crate::payee::Payee;
use crate::profile::NetworkArgs;
use crate::resolving::{Search, follow_log};
use crate::sending::SigningArgs;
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
        /// Run as a service: go on until stopped, and read the queue from the state, however long the log is
        #[arg(long, short, conflicts_with = "from")]
        follow: bool,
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
    /// The account to credit, or a bank's BIC
    #[arg(long, value_name = "ACCOUNT|BIC", value_parser = Payee::parse)]
    to: Payee,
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

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Add(args) => args.run(output).await,
            Self::Cancel { position, signing } => {
                signing.send_as_client(Operation::Unqueue { position }, output).await
            }
            Self::List { account, start, network } => {
                network.session(async |session| list(account, start, session, output).await).await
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
            Self::Resolve { follow, start, signing } => {
                let signing = signing.of_client()?;
                let resolve = async |session: &Session| {
                    let search = Search::new(start.from, &signing, session, output)?;
                    if !follow {
                        return search.once().await;
                    }
                    let signalled = epochal_node::stop_signal()?;
                    tokio::select! {
                        failure = search.serve() => failure,
                        () = signalled => Ok(()),
                    }
                };
                signing.network.session(resolve).await
            }
        }
    }
}

impl AddArgs {
    async fn run(self, output: Output) -> Result<()> {
        let Self { from, to, amount, mut signing, .. } = self;
        let to = to.paid_from(from, &mut signing).await?;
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

/// The whole queue. It keeps a payment that protocol version 2 queued beyond its deadline, since a set may still settle it.
async fn all_waiting(mut start: Start, session: &Session) -> Result<Vec<Waiting>> {
    // By payer, the payments with a deadline from epochs whose version this client does not know.
    let (mut queue, mut unsure) = (Resolver::default(), BTreeMap::<_, Vec<_>>::new());
    let follow = |queue: &mut Resolver, entry: &Entry| {
        queue.follow(entry);
        if let Some((request, _)) = entry.request()
            && request.deadline().is_some()
            && let Operation::Queue { seconds, transfer, .. } = request.operation()
        {
            let trust = session.client.network().light_client();
            match trust.known(Epoch(entry.epoch.0 - 1)).map(|checkpoint| checkpoint.next_version) {
                Some(3..) => return,
                Some(_) => {}
                None => unsure.entry(transfer.from).or_default().push(entry.position),
            }
            queue.set_expiry(entry.position, entry.time + Duration::from_secs(seconds.into()));
        }
    };
    follow_log(&mut start.from, &mut queue, follow, session).await?;
    let left = BTreeSet::from_iter(queue.waiting().map(|it| it.payment.position));
    unsure.retain(|_, positions| positions.iter().any(|position| left.contains(position)));
    for (payer, positions) in unsure {
        let in_state = session.client.queued(payer, session.timeout).await?.items;
        let expiries = BTreeMap::from_iter(in_state.iter().map(|it| (it.payment.position, it.expires)));
        for position in positions {
            match expiries.get(&position) {
                Some(&expires) => queue.set_expiry(position, expires),
                None => queue.forget(position),
            }
        }
    }
    Ok(queue.waiting().copied().collect())
}

async fn list(account: Option<AccountId>, start: Start, session: &Session, output: Output) -> Result<()> {
    let waiting = match account {
        Some(account) => session.client.queued(account, session.timeout).await?.items,
        None => all_waiting(start, session).await?,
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
