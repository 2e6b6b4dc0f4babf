//! `epochal account`, `epochal balance`, `epochal freeze` and `epochal unfreeze`.

use anyhow::{Context, Result};
use epochal_client::Listing;
use epochal_client::VerifiedBalance;
use epochal_protocol::{
    Account, AccountId, ClientId, Currency, CurrencyStatus, Freeze, GovernorId, MemberId, Motion, Operation,
    Sender,
};
use serde_json::{Value, json};

use crate::output::{self, Output};
use crate::profile::NetworkArgs;
use crate::sending::SigningArgs;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Open an empty account that belongs to the client. The ledger picks its number
    Open {
        /// A registered currency, such as EUR
        currency: Currency,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// List a client's accounts, each with its proved balance. Some endpoint must keep statements
    List {
        /// Whose [default: the profile's]
        #[arg(long)]
        client: Option<ClientId>,
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Close an account that has no balance and no holds, for good
    Close {
        #[arg(value_parser = AccountId::parse)]
        account: AccountId,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Open { currency, signing } => {
                signing.send_as_client(Operation::OpenAccount { currency }, output).await
            }
            Self::Close { account, signing } => {
                signing.send_as_client(Operation::CloseAccount { account }, output).await
            }
            Self::List { client, network } => {
                let owner =
                    client.or(network.profile()?.client).context("say whose, with --client NUMBER")?;
                network.session(async |session| list(session, owner, output).await).await
            }
        }
    }
}

async fn list(session: &Session, owner: ClientId, output: Output) -> Result<()> {
    let (mut currencies, mut from) = (Vec::<CurrencyStatus>::new(), AccountId(0));
    loop {
        let Listing { items: page, epoch, position } =
            session.client.balances(owner, from, session.timeout).await?;
        let Some((last, _)) = page.last() else {
            output.remark(format_args!("That is all, as of epoch {epoch}, position {position}."));
            return Ok(());
        };
        from = last.next();
        session.save_progress()?;
        for (id, read) in page {
            let Some(account) = read.account else { continue };
            let currency = match currencies.iter().find(|known| known.currency == account.currency) {
                Some(&known) => known,
                None => *currencies.push_mut(session.currency(account.currency).await?),
            };
            let balance = currency.format(account.balance.into());
            let text = format!(
                "{:<16}  {balance:>20} {}{}",
                id.printed(),
                account.currency,
                notes(&account, &read, &currency)
            );
            output.show(output::AsOf { value: fields(id, &account, &read), epoch, position }, text)?;
        }
    }
}

#[derive(clap::Args)]
pub struct BalanceArgs {
    #[arg(value_parser = AccountId::parse)]
    account: AccountId,
    #[command(flatten)]
    network: NetworkArgs,
}

impl BalanceArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        self.network.session(async |session| self.print(session, output).await).await
    }

    async fn print(&self, session: &Session, output: Output) -> Result<()> {
        let id = self.account;
        let read @ VerifiedBalance { epoch, position, account, .. } =
            session.client.balance(id, session.timeout).await?;
        session.save_progress()?;
        let proved = format!("proved at position {position}, epoch {epoch}");
        let account = account.with_context(|| format!("there is no account {id} ({proved})"))?;
        let mut value = fields(id, &account, &read);
        (value["epoch"], value["position"]) = (json!(epoch), json!(position));
        if output.json {
            return output.show(value, "");
        }
        let currency = session.currency(account.currency).await?;
        let (balance, notes) = (currency.format(account.balance.into()), notes(&account, &read, &currency));
        output::print(format_args!(
            "Account {} of client {} holds {balance} {}{notes} ({proved})",
            id.printed(),
            account.owner,
            account.currency,
        ))
    }
}

fn fields(id: AccountId, account: &Account, read: &VerifiedBalance) -> Value {
    let mut value = epochal_node::account_json(account, read.frozen_by_bank, read.frozen_by_governors);
    (value["account"], value["printed"]) = (json!(id), json!(id.printed()));
    value
}

/// Whatever is unusual about the account, as the end of a sentence.
fn notes(account: &Account, read: &VerifiedBalance, currency: &CurrencyStatus) -> String {
    let (bank, governors) = (read.frozen_by_bank, read.frozen_by_governors);
    let notes = [
        (account.held > 0).then(|| format!(", with {} more on hold", currency.format(account.held.into()))),
        (bank != Freeze::default()).then(|| format!(", {bank}")),
        (governors != Freeze::default()).then(|| format!(", {governors} by the governors")),
        account.closed.then(|| ", closed".into()),
    ];
    notes.into_iter().flatten().collect()
}

/// What a freeze applies to, which also decides who signs.
#[derive(clap::Args)]
pub struct FreezeTarget {
    /// An account. The operator of its bank signs
    #[arg(value_parser = AccountId::parse, required_unless_present = "member", conflicts_with = "member")]
    account: Option<AccountId>,
    /// All the accounts of this member. Each governor approves
    #[arg(long)]
    member: Option<MemberId>,
    #[command(flatten)]
    signing: SigningArgs,
}

impl FreezeTarget {
    pub async fn set(self, freeze: Freeze, output: Output) -> Result<()> {
        if let Some(member) = self.member {
            let approve = Operation::Approve(Motion::FreezeMember { member, freeze });
            return self.signing.send(|id| Sender::Governor(GovernorId(id)), approve, output).await;
        }
        let account = self.account.context("give an account, or --member")?;
        let operation = Operation::FreezeAccount { account, freeze };
        self.signing.send(|id| Sender::Operator(MemberId(id)), operation, output).await
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "It replaces the freeze that was in force. With neither --debits nor --credits, it stops both."
)]
pub struct FreezeArgs {
    /// Stop money from leaving
    #[arg(long)]
    debits: bool,
    /// Stop money from arriving
    #[arg(long)]
    credits: bool,
    #[command(flatten)]
    target: FreezeTarget,
}

impl FreezeArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { debits, credits, target } = self;
        target.set(Freeze { debits: debits || !credits, credits: credits || !debits }, output).await
    }
}
