//! `epochal currency`, `epochal issue` and `epochal redeem`.

use anyhow::Result;
use epochal_client::Listing;
use epochal_input::Amount;
use epochal_protocol::{AccountId, ClientId, Currency, GovernorId, Motion, Operation, Reference, Sender};

use crate::output::Output;
use crate::payee::Payee;
use crate::profile::NetworkArgs;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::parse_reference;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the currencies, each with its decimals, its issuer and its proved supply
    List {
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// As a governor, approve registering a currency, or changing its issuer
    Set {
        /// Three or four capitals, such as CHF
        currency: Currency,
        /// The decimal places of its minor unit. They can never be changed
        #[arg(long)]
        decimals: u8,
        /// The client that may issue it [default: none, so that it can be neither issued nor redeemed]
        #[arg(long, value_name = "CLIENT")]
        issuer: Option<ClientId>,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::List { network } => network.session(async |session| list(session, output).await).await,
            Self::Set { currency, decimals, issuer, signing } => {
                let approve = Operation::Approve(Motion::SetCurrency { currency, decimals, issuer });
                signing.send(|id| Sender::Governor(GovernorId(id)), approve, output).await
            }
        }
    }
}

async fn list(session: &Session, output: Output) -> Result<()> {
    let Listing { items: currencies, epoch, position } = session.client.currencies(session.timeout).await?;
    session.save_progress()?;
    for status in currencies {
        let issuer = status.issuer.map_or("no issuer".into(), |client| format!("issued by client {client}"));
        let (currency, supply) = (status.currency, status.format(status.supply.try_into()?));
        output.show(
            crate::output::AsOf { value: status, epoch, position },
            format!("{currency:<4}  supply {supply:>24}  {} decimals, {issuer}", status.decimals),
        )?;
    }
    output.remark(format_args!("As of epoch {epoch}, position {position}."));
    Ok(())
}

/// What issuing and redeeming both take.
#[derive(clap::Args)]
struct SupplyChange {
    /// Like 2.50 or 100EUR in major units, or like 250minor
    #[arg(long)]
    amount: Amount,
    /// Your own name for it: a UUID, or 32 hexadecimal digits [default: random]
    #[arg(long, value_parser = parse_reference)]
    reference: Option<Reference>,
    #[command(flatten)]
    signing: SigningArgs,
}

impl SupplyChange {
    /// Sends the operation that is made from the reference, and from the amount in minor units of the account's currency.
    async fn send(
        self,
        account: AccountId,
        operation: impl FnOnce(u64, Reference) -> Operation,
        output: Output,
    ) -> Result<()> {
        let amount = self.signing.network.minor_units(account, self.amount).await?;
        let reference = self.signing.reference(self.reference, 0);
        self.signing.send_as_client(operation(amount, reference), output).await
    }
}

#[derive(clap::Args)]
pub struct IssueArgs {
    /// The account to credit, or a bank's BIC. The client must be the issuer of its currency
    #[arg(long, value_name = "ACCOUNT|BIC", value_parser = Payee::parse)]
    to: Payee,
    #[command(flatten)]
    change: SupplyChange,
}

impl IssueArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { to, mut change } = self;
        let unnamed = || anyhow::anyhow!("to issue to a BIC, name the amount's currency, like 2.50EUR");
        let to =
            to.account(&mut change.signing, async |_| change.amount.currency().ok_or_else(unnamed)).await?;
        change.send(to, |amount, reference| Operation::Issue { to, amount, reference }, output).await
    }
}

#[derive(clap::Args)]
pub struct RedeemArgs {
    /// The account to debit, which the client must own
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
    from: AccountId,
    #[command(flatten)]
    change: SupplyChange,
}

impl RedeemArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { from, change } = self;
        change.send(from, |amount, reference| Operation::Redeem { from, amount, reference }, output).await
    }
}
