//! `epochal transfer` and `epochal return`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use epochal_input::Amount;
use epochal_protocol::{AccountId, Operation, PaymentId, Position, Reference, Transfer};

use crate::batch::Batch;
use crate::output::Output;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::parse_reference;

#[derive(clap::Args)]
pub struct TransferArgs {
    /// The account to debit, which the client must own
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse, required_unless_present = "batch")]
    from: Option<AccountId>,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse, required_unless_present = "batch")]
    to: Option<AccountId>,
    /// Like 2.50 or 100EUR in major units, or like 250minor
    #[arg(long, required_unless_present = "batch")]
    amount: Option<Amount>,
    /// Your own name for it: a UUID, or 32 hexadecimal digits. It need not be unique [default: random]
    #[arg(long, value_parser = parse_reference)]
    reference: Option<Reference>,
    /// Up to 1,024 transfers in one request: a CSV file with the columns from, to, amount and, if you like,
    /// currency and reference. Head the amounts amount_major or amount_minor if some are whole numbers
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "reference"])]
    batch: Option<PathBuf>,
    /// If one transfer of the batch is refused, make none
    #[arg(long, requires = "batch")]
    all_or_nothing: bool,
    #[command(flatten)]
    signing: SigningArgs,
}

impl TransferArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let signing = self.signing;
        let transfers = match (&self.batch, self.from, self.to, self.amount) {
            (Some(path), ..) => Batch::read(path)?.transfers(&signing).await?,
            (None, Some(from), Some(to), Some(amount)) => {
                let amount = signing.network.minor_units(from, amount).await?;
                vec![Transfer { from, to, amount, reference: signing.reference(self.reference, 0) }]
            }
            _ => bail!("give --from, --to and --amount, or --batch"),
        };
        let operation = Operation::Transfers { all_or_nothing: self.all_or_nothing, transfers };
        signing.send_as_client(operation, output).await
    }
}

#[derive(clap::Args)]
pub struct ReturnArgs {
    /// The position of the payment in the log. For a hold, that of its acceptance
    position: Position,
    /// Which transfer of a batch, from 0. A hold's counter-transfer is 1
    #[arg(long, default_value_t = 0)]
    index: u32,
    /// How much of it, like 2.50 or in minor units [default: all]
    #[arg(long)]
    amount: Option<Amount>,
    #[command(flatten)]
    signing: SigningArgs,
}

impl ReturnArgs {
    /// The return keeps the payment's reference, so that a statement finds both by it.
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { position, index, amount, signing } = self;
        let find = async |Session { client, timeout, .. }: &Session| {
            let head = client.balance(AccountId(0), *timeout).await?.position;
            ensure!((Position(1)..=head).contains(&position), "the log has no position {position}");
            let payment = client.log(position, 1, *timeout).await?[0].payment(index);
            payment.with_context(|| {
                format!("the entry at position {position} made no payment with index {index}")
            })
        };
        let paid = signing.network.session(find).await?;
        let amount = match amount {
            Some(amount) => signing.network.minor_units(paid.to, amount).await?,
            None => paid.amount,
        };
        ensure!(
            amount <= paid.amount,
            "the payment was of only {} minor units; nothing was signed",
            paid.amount
        );
        let transfer = Transfer { from: paid.to, to: paid.from, amount, ..paid };
        signing
            .send_as_client(Operation::Return { transfer, original: PaymentId { position, index } }, output)
            .await
    }
}
