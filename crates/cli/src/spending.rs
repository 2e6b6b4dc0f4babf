//! `epochal limit`.

use std::time::Duration;

use anyhow::Result;
use epochal_input::Amount;
use epochal_protocol::{
    AccountId, ApprovalRule, Caps, ClientId, MemberId, Operation, Reference, Sender, Transfer,
};

use crate::output::{Output, money};
use crate::payee::Payee;
use crate::profile::NetworkArgs;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::parse_reference;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show an account's allowances, its approval rule and its bank's treasury, with proof that none is left out
    Show {
        #[arg(value_parser = AccountId::parse)]
        account: AccountId,
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Let another client of your bank pay from an account, or change its caps
    Allow {
        /// The most in one transfer or hold, like 2.50 or 250minor
        #[arg(long, value_name = "AMOUNT")]
        per_payment: Amount,
        /// The most in one business day, with open holds counted
        #[arg(long, value_name = "AMOUNT")]
        per_day: Amount,
        #[command(flatten)]
        allowance: Allowance,
    },
    /// End a client's allowance, at once
    Revoke(Allowance),
    /// As the bank's operator: cap what an account's own owner pays from it, as for an indirect participant
    Cap {
        #[arg(value_parser = AccountId::parse)]
        account: AccountId,
        /// The most in one transfer or hold, like 2.50 or 250minor
        #[arg(long, value_name = "AMOUNT", required_unless_present = "none")]
        per_payment: Option<Amount>,
        /// The most in one business day, with open holds counted
        #[arg(long, value_name = "AMOUNT", required_unless_present = "none")]
        per_day: Option<Amount>,
        /// Lift the caps
        #[arg(long, conflicts_with_all = ["per_payment", "per_day"])]
        none: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// As the bank's operator: name the client that may pay from any of the bank's accounts into its own
    SetTreasury {
        #[arg(required_unless_present = "none")]
        client: Option<ClientId>,
        /// Have no treasury
        #[arg(long, conflicts_with = "client")]
        none: bool,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// As the bank's operator: make an account's larger payments need a second client's approval. It voids all approvals so far
    RequireApproval {
        #[arg(value_parser = AccountId::parse)]
        account: AccountId,
        /// The client that approves
        #[arg(long, value_name = "CLIENT")]
        approver: ClientId,
        /// The largest amount that needs no approval
        #[arg(long, value_name = "AMOUNT")]
        above: Amount,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// As the bank's operator: let an account pay without approval again
    LiftApproval {
        #[arg(value_parser = AccountId::parse)]
        account: AccountId,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// As an account's approver: approve one payment, before it is sent
    Approve {
        /// The client that is to send it
        #[arg(long, value_name = "CLIENT")]
        spender: ClientId,
        #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
        from: AccountId,
        #[arg(long, value_name = "ACCOUNT|BIC", value_parser = Payee::parse, required_unless_present = "redemption")]
        to: Option<Payee>,
        /// It is a redemption, and so has no payee
        #[arg(long, conflicts_with = "to")]
        redemption: bool,
        #[arg(long)]
        amount: Amount,
        /// The reference that the payment must have
        #[arg(long, value_parser = parse_reference)]
        reference: Reference,
        /// For how long the approval stands. 0s withdraws it
        #[arg(long, default_value = "1hour", value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

#[derive(clap::Args)]
pub struct Allowance {
    #[arg(value_parser = AccountId::parse)]
    account: AccountId,
    /// The client that pays from the account
    #[arg(long)]
    client: ClientId,
    /// Sign as the bank's operator, and not as the account's owner
    #[arg(long)]
    operator: bool,
    #[command(flatten)]
    signing: SigningArgs,
}

impl Allowance {
    async fn set(self, caps: Option<Caps>, output: Output) -> Result<()> {
        let operation = Operation::SetAllowance { account: self.account, client: self.client, caps };
        match self.operator {
            true => self.signing.send(operator, operation, output).await,
            false => self.signing.send_as_client(operation, output).await,
        }
    }
}

fn operator(number: u32) -> Sender {
    Sender::Operator(MemberId(number))
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Show { account, network } => {
                network.session(async |session| show(account, session, output).await).await
            }
            Self::Allow { allowance, per_payment, per_day } => {
                let read = |amount| allowance.signing.network.minor_units(allowance.account, amount);
                let caps = Caps { per_payment: read(per_payment).await?, per_day: read(per_day).await? };
                allowance.set(Some(caps), output).await
            }
            Self::Revoke(allowance) => allowance.set(None, output).await,
            Self::Cap { account, per_payment, per_day, signing, .. } => {
                let (network, mut caps) = (&signing.network, None);
                let client = network.session(async |session| session.account(account).await).await?.owner;
                if let Some((each, daily)) = per_payment.zip(per_day) {
                    let read = |amount| network.minor_units(account, amount);
                    caps = Some(Caps { per_payment: read(each).await?, per_day: read(daily).await? });
                }
                signing.send(operator, Operation::SetAllowance { account, client, caps }, output).await
            }
            Self::SetTreasury { client, signing, .. } => {
                signing.send(operator, Operation::SetTreasury { client }, output).await
            }
            Self::RequireApproval { account, approver, above, signing } => {
                let rule = Some(ApprovalRule {
                    approver,
                    above: signing.network.minor_units(account, above).await?,
                });
                signing.send(operator, Operation::RequireApproval { account, rule }, output).await
            }
            Self::LiftApproval { account, signing } => {
                signing.send(operator, Operation::RequireApproval { account, rule: None }, output).await
            }
            Self::Approve { spender, from, to, amount, reference, expires_in, mut signing, .. } => {
                let amount = signing.network.minor_units(from, amount).await?;
                let transfer = Transfer {
                    from,
                    to: to
                        .unwrap_or(Payee::Account(AccountId::REDEEMED))
                        .paid_from(from, &mut signing)
                        .await?,
                    amount,
                    reference,
                };
                // Rounding down could turn an approval into its withdrawal.
                let seconds =
                    expires_in.as_secs().max((!expires_in.is_zero()).into()).try_into().unwrap_or(u32::MAX);
                signing.send_as_client(Operation::ApprovePayment { spender, transfer, seconds }, output).await
            }
        }
    }
}

async fn show(account: AccountId, session: &Session, output: Output) -> Result<()> {
    let currency = session.currency_of(account).await?;
    let limits = session.client.limits(account, session.timeout).await?;
    session.save_progress()?;
    let money = |units: u64| money(units.into(), &currency);
    let mut lines = vec![format!(
        "Account {} (proved at position {}, epoch {})",
        account.printed(),
        limits.position,
        limits.epoch
    )];
    lines.extend(limits.allowances.iter().map(|it| {
        let [each, daily, spent] = [it.caps.per_payment, it.caps.per_day, it.spent_today].map(money);
        format!(
            "allowance   client {}: {each} a payment and {daily} a day, of which {spent} is spent",
            it.client
        )
    }));
    if limits.allowances.is_empty() {
        lines.push("allowance   none".into());
    }
    let approval =
        limits.approval.map(|rule| format!("by client {}, above {}", rule.approver, money(rule.above)));
    lines.push(format!("approval    {}", approval.as_deref().unwrap_or("none")));
    lines.push(format!(
        "treasury    {}",
        limits.treasury.map_or("none".into(), |client| format!("client {client}"))
    ));
    output.show(&limits, lines.join("\n"))
}
