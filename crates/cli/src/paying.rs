//! `epochal transfer`.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use epochal_input::Amount;
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{AccountId, Operation, Reference, Transfer};

use crate::batch::Batch;
use crate::details::DetailsArgs;
use crate::output::Output;
use crate::payee::{self, Payee};
use crate::payroll::{self, Payroll};
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::parse_reference;

#[derive(clap::Args)]
pub struct TransferArgs {
    /// The account to debit, which the client must own
    #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse, required_unless_present = "batch")]
    from: Option<AccountId>,
    /// The account to credit, or a bank's BIC
    #[arg(long, value_name = "ACCOUNT|BIC", value_parser = Payee::parse, required_unless_present = "batch")]
    to: Option<Payee>,
    /// Like 2.50 or 100EUR in major units, or like 250minor
    #[arg(long, required_unless_present = "batch")]
    amount: Option<Amount>,
    /// Your own name for it: a UUID, or 32 hexadecimal digits. It need not be unique [default: random]
    #[arg(long, value_parser = parse_reference)]
    reference: Option<Reference>,
    /// A CSV file with the columns from, to (an account or a BIC), amount and, if you like, currency and reference. Head the amounts
    /// amount_major or amount_minor if some are whole numbers. One of over 1,024 rows is paid in parts, and the same
    /// command resumes it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "reference", "reason", "details"])]
    batch: Option<PathBuf>,
    /// If one transfer of the batch is refused, make none. It is for up to 1,024 rows
    #[arg(long, requires = "batch")]
    all_or_nothing: bool,
    /// A control sum: pay nothing unless the batch adds up to this. For several currencies, give each, like 100.00EUR
    #[arg(long, value_name = "AMOUNT", requires = "batch")]
    total: Vec<Amount>,
    /// Write each row's result here, as CSV [default for over 1,024 rows: the batch's name, ending in .results.csv]
    #[arg(long, value_name = "FILE", requires = "batch")]
    results: Option<PathBuf>,
    /// Check the batch, show its count and its total, and sign nothing
    #[arg(long, requires = "batch")]
    dry_run: bool,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

impl TransferArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { all_or_nothing, mut signing, .. } = self;
        let transfers = match (&self.batch, self.from, self.to, self.amount) {
            (Some(path), ..) => {
                let mut batch = Batch::read(path, self.total)?;
                let is_long = batch.rows.len() > MAX_TRANSFERS;
                ensure!(!(is_long && all_or_nothing), "--all-or-nothing is for up to {MAX_TRANSFERS} rows");
                signing = signing.of_client()?;
                let is_payroll = is_long || self.results.is_some();
                let first = |batch: &Batch, session: &Session| match is_payroll {
                    true => payroll::first_payees(batch, &signing, session),
                    false => payee::first_payees(&signing, session),
                };
                batch.look_up_bics(&signing, first).await?;
                if self.dry_run {
                    return payroll::preview(&batch, signing, output).await;
                }
                if is_payroll {
                    let results = self.results.unwrap_or_else(|| path.with_extension("results.csv"));
                    return Payroll { batch, results, all_or_nothing, signing }.pay(output).await;
                }
                payroll::check_is_not_begun(path, &signing)?;
                let transfers = batch.transfers(&signing, output).await?;
                payroll::check_is_no_part_of_another(&batch, &transfers, &signing)?;
                transfers
            }
            (None, Some(from), Some(to), Some(amount)) => {
                let to = to.paid_from(from, &mut signing).await?;
                let amount = signing.network.minor_units(from, amount).await?;
                let transfers =
                    vec![Transfer { from, to, amount, reference: signing.reference(self.reference, 0) }];
                let operation = Operation::Transfers { all_or_nothing, transfers };
                return self.details.send(operation, [from, to], signing, output).await;
            }
            _ => bail!("give --from, --to and --amount, or --batch"),
        };
        signing.send_as_client(Operation::Transfers { all_or_nothing, transfers }, output).await
    }
}
