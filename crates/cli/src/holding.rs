//! `epochal hold`, `epochal accept` and `epochal reject`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_input::Amount;
use epochal_protocol::{
    AccountId, CounterTransfer, Exchange, HoldId, Operation, Position, Reference, Transfer, UNTIL_DEADLINE,
};

use crate::details::DetailsArgs;
use crate::output::Output;
use crate::payee::Payee;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::{Expiry, parse_payment, parse_reference};

#[derive(clap::Args)]
pub struct HoldArgs {
    /// The account to take the money from, which the client must own
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    from: AccountId,
    /// The account whose owner may accept or reject it, or a bank's BIC
    #[arg(long, value_name = "ACCOUNT|BIC", value_parser = Payee::parse)]
    to: Payee,
    /// Like 2.50 or 100EUR in major units, or like 250minor
    #[arg(long)]
    amount: Amount,
    /// Your own name for it: a UUID, or 32 hexadecimal digits [default: random]
    #[arg(long, value_parser = parse_reference)]
    reference: Option<Reference>,
    /// How long the payee has to decide once the hold is in the log, from 1s to 7days
    #[arg(long, default_value = "1min", value_name = "DURATION", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    /// When the hold ends, however late it reaches the log: a time such as 2027-01-31T17:00:00Z, or a duration from now. It takes
    /// protocol version 4
    #[arg(long, value_name = "WHEN", value_parser = Expiry::parse, conflicts_with_all = ["expires_in", "deadline"])]
    expires_at: Option<Expiry>,
    #[command(flatten)]
    counter: CounterArgs,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Counter-transfer, which the payee makes by accepting")]
#[group(requires_all = ["counter_from", "counter_to", "counter_amount"])]
struct CounterArgs {
    /// The payee's account that pays
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    counter_from: Option<AccountId>,
    /// The account that it pays
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    counter_to: Option<AccountId>,
    /// Like 2.50 or 100EUR in major units, or like 250minor
    #[arg(long, value_name = "AMOUNT")]
    counter_amount: Option<Amount>,
}

impl CounterArgs {
    async fn read(self, signing: &SigningArgs) -> Result<Option<CounterTransfer>> {
        let Self { counter_from: Some(from), counter_to: Some(to), counter_amount: Some(amount) } = self
        else {
            return Ok(None);
        };
        Ok(Some(CounterTransfer { from, to, amount: signing.network.minor_units(from, amount).await? }))
    }
}

impl HoldArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { from, to, mut signing, .. } = self;
        ensure!(self.expires_in.as_secs() > 0, "a hold lasts from 1 second to 7 days");
        let to = to.paid_from(from, &mut signing).await?;
        signing.deadline = self.expires_at.map(|it| it.time).or(signing.deadline);
        signing.is_deadline_a_term = self.expires_at.is_some_and(|it| it.duration.is_none());
        let amount = signing.network.minor_units(from, self.amount).await?;
        let transfer = Transfer { from, to, amount, reference: signing.reference(self.reference, 0) };
        let counter = self.counter.read(&signing).await?;
        let seconds = match self.expires_at {
            Some(_) => UNTIL_DEADLINE,
            None => self.expires_in.as_secs().try_into().unwrap_or(u32::MAX),
        };
        self.details.send(Operation::Hold { transfer, counter, seconds }, [from, to], signing, output).await
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "If the hold has a counter-transfer, state both legs here, as you agreed to them. It is refused \
                        unless those are its terms."
)]
pub struct AcceptArgs {
    /// The hold's number, which `epochal feed` shows
    hold: HoldId,
    /// With a counter-transfer: your account that the hold must pay
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse, requires = "counter_amount")]
    to: Option<AccountId>,
    /// With a counter-transfer: what the hold must pay, like 2.50 or 250minor
    #[arg(long, requires = "counter_amount")]
    amount: Option<Amount>,
    #[command(flatten)]
    counter: CounterArgs,
    #[command(flatten)]
    answer: AnswerArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

impl AcceptArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { hold, signing, .. } = self;
        let exchange = match (self.counter.read(&signing).await?, self.to, self.amount) {
            (None, ..) => None,
            (Some(counter), Some(to), Some(amount)) => {
                Some(Exchange { to, amount: signing.network.minor_units(to, amount).await?, counter })
            }
            _ => bail!("nothing was signed; say what you must be paid in return, with --to and --amount"),
        };
        self.answer.send(hold, Operation::Accept { hold, exchange }, signing, output).await
    }
}

#[derive(clap::Args)]
pub struct RejectArgs {
    /// The hold's number, which `epochal feed` shows
    hold: HoldId,
    #[command(flatten)]
    answer: AnswerArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

impl RejectArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        self.answer.send(self.hold, Operation::Reject { hold: self.hold }, self.signing, output).await
    }
}

/// What a hold's payee can say with its answer.
#[derive(clap::Args)]
struct AnswerArgs {
    #[command(flatten)]
    details: DetailsArgs,
    /// With --details: the id, like P12-0, of the feed's line that placed the hold. It proves whose bank to seal them to
    #[arg(long, value_name = "ID", value_parser = parse_payment, requires = "details")]
    placed_at: Option<(Position, Option<u32>)>,
}

impl AnswerArgs {
    async fn send(self, hold: HoldId, answer: Operation, signing: SigningArgs, output: Output) -> Result<()> {
        let accounts = async |session: &Session| {
            let (position, _) =
                self.placed_at.context("say where the hold was placed, with --placed-at ID")?;
            let placed = session.entry(position).await?.hold_placed().filter(|placed| placed.id == hold);
            let placed =
                placed.with_context(|| format!("hold {hold} was not placed at position {position}"))?;
            Ok([placed.transfer.from, placed.transfer.to])
        };
        let signing = signing.of_client()?;
        let answer = self.details.attach(answer, &signing, accounts).await?;
        signing.send_as_client(answer, output).await
    }
}
