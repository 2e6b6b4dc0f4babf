//! `epochal return`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use epochal_input::Amount;
use epochal_protocol::{Entry, Operation, PaymentId, Position, Transfer};

use crate::details::DetailsArgs;
use crate::output::{Output, money};
use crate::returnable::Returnable;
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::parse_payment;

#[derive(clap::Args)]
pub struct Args {
    /// The payment's id, like P12-3, which a statement or a feed shows. Its position will do if it is alone in its entry
    #[arg(value_parser = parse_payment)]
    payment: (Position, Option<u32>),
    /// With a position: which transfer of a batch, from 0. A hold's counter-transfer is 1
    #[arg(long)]
    index: Option<u32>,
    /// How much of it, like 2.50 or 250minor [default: all that is left]
    #[arg(long)]
    amount: Option<Amount>,
    /// To return a further part: how much of it has been returned so far
    #[arg(long, value_name = "AMOUNT")]
    already_returned: Option<Amount>,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

impl Args {
    /// The return keeps the payment's reference, so that a statement finds both by it.
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { payment: (position, index), mut signing, .. } = self;
        ensure!(index.is_none() || self.index.is_none(), "an id has its index, so leave out --index");
        let find = async |session: &Session| {
            let entry = session.entry(position).await?;
            let id =
                PaymentId { position, index: index.or(self.index).map_or_else(|| lone_index(&entry), Ok)? };
            let paid =
                entry.payment(id.index).ok_or_else(|| anyhow!("{id} is not a payment that was made"))?;
            let payee = session.account(paid.to).await?;
            Ok((id, paid, payee.owner, session.currency(payee.currency).await?))
        };
        let (id, paid, payee, currency) =
            signing.network.session(find).await.context("nothing was signed")?;
        let read = async |amount: Option<Amount>, default| match amount {
            Some(amount) => signing.network.minor_units(paid.to, amount).await,
            None => Ok(default),
        };
        let returned = read(self.already_returned, 0).await?;
        let left = paid.amount.saturating_sub(returned);
        let amount = read(self.amount, left).await?;
        ensure!(
            amount <= left && (left > 0 || returned == 0),
            "nothing was signed; the payment was of only {}, of which {} would be left to return",
            money(paid.amount.into(), &currency),
            money(left.into(), &currency)
        );
        signing.returnable = Some(Returnable::new(id, paid, payee, currency, returned).into());
        let transfer = Transfer { from: paid.to, to: paid.from, amount, ..paid };
        self.details
            .send(Operation::Return { transfer, original: id }, [paid.to, paid.from], signing, output)
            .await
    }
}

/// The index of an entry's only payment. A refused transfer counts, since the user may mean that one.
fn lone_index(entry: &Entry) -> Result<u32> {
    let asked = entry.request().map_or(0, |(request, _)| request.transfer_count());
    match asked.max(entry.movements().len()) {
        0 | 1 => Ok(0),
        count => bail!(
            "the entry at position {0} has {count} payments; give the id that `epochal statement` or `epochal feed` \
             shows, like P{0}-1",
            entry.position
        ),
    }
}
