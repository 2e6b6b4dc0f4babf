//! `epochal return`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use epochal_input::Amount;
use epochal_protocol::{Entry, Operation, Outcome, PaymentId, Position, Refusal, Sender, Transfer};
use serde_json::json;

use crate::details::DetailsArgs;
use crate::exit::{Repeated, Unsettled};
use crate::output::{Output, money};
use crate::returnable::Returnable;
use crate::sending::{Draft, SigningArgs};
use crate::sent;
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
    /// Return nothing, and only prove the payment to the ledger. A return does that by itself, unless it has --sequence or
    /// --sign-to
    #[arg(long, conflicts_with_all = ["sequence", "sign_to", "amount", "already_returned"])]
    prove_only: bool,
    #[command(flatten)]
    details: DetailsArgs,
    #[command(flatten)]
    signing: SigningArgs,
}

impl Args {
    /// The return keeps the payment's reference, so that a statement finds both by it.
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { payment: (position, index), signing, .. } = self;
        let mut signing = signing.of_client()?;
        ensure!(index.is_none() || self.index.is_none(), "an id has its index, so leave out --index");
        let find = async |session: &Session| {
            let entry = session.entry(position).await?;
            let id =
                PaymentId { position, index: index.or(self.index).map_or_else(|| lone_index(&entry), Ok)? };
            let paid =
                entry.payment(id.index).ok_or_else(|| anyhow!("{id} is not a payment that was made"))?;
            let payee = session.account(paid.to).await?;
            let needs_proof = session.client.network().light_client().latest().next_version > 1;
            Ok((id, paid, payee.owner, session.currency(payee.currency).await?, needs_proof))
        };
        let (id, paid, payee, currency, needs_proof) =
            signing.network.session(find).await.context("nothing was signed")?;
        if self.prove_only {
            ensure!(needs_proof, "under protocol version 1 a return needs no proof");
            signing.network.session(async |session| prove(id, &signing, session).await).await?;
            return output.show(json!({ "proved": id.to_string() }), format!("{id} can now be returned"));
        }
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
        let returnable = Returnable::new(id, paid, payee, currency, returned);
        let prepare = async |session: &Session| match returnable.check(session).await {
            Ok(()) => prove(id, &signing, session).await,
            // Under an idempotency key, that return may be this command's own.
            Err(error) if error.is::<Repeated>() => Ok(()),
            Err(error) => Err(error),
        };
        match (needs_proof && returned == 0, signing.is_for_one_request()) {
            (false, _) => {}
            (true, false) => signing.network.session(prepare).await?,
            (true, true) => output
                .remark(format_args!("The ledger takes this only after `epochal return {id} --prove-only`.")),
        }
        signing.returnable = Some(returnable.into());
        let transfer = Transfer { from: paid.to, to: paid.from, amount, ..paid };
        self.details
            .send(Operation::Return { transfer, original: id }, [paid.to, paid.from], signing, output)
            .await
    }
}

/// Proves the payment to the ledger. The log may outgrow the first proof, but not the second.
async fn prove(id: PaymentId, signing: &SigningArgs, session: &Session) -> Result<()> {
    let (sender, key) = (Sender::Client(signing.client()?), signing.open_key()?);
    let send = async || {
        let proof = session.client.payment_proof(id, session.timeout).await?;
        // A proof that is in doubt must not pass for a return that is, or sending it again would seem to complete that.
        let settled = Draft::new(sender, key.clone(), proof).settle(session).await;
        let settled = settled.inspect_err(|_| _ = sent::record(Some(Unsettled::Incomplete)));
        let settled = settled.context("nothing was returned, so run this again")?;
        anyhow::Ok(settled.finish().outcome().clone())
    };
    let outcome = match send().await? {
        Outcome::Pinned | Outcome::Refused(Refusal::NotProved) => send().await?,
        outcome => outcome,
    };
    let refusal = match outcome {
        Outcome::Done => return Ok(()),
        Outcome::Refused(refusal) => refusal,
        _ => Refusal::NotProved,
    };
    Err(anyhow!("{id} cannot be returned: {refusal}")
        .context(Unsettled::Refused(epochal_node::outcome_name(&outcome))))
}

/// The index of an entry's only payment. A refused transfer counts, since the user may mean that one.
fn lone_index(entry: &Entry) -> Result<u32> {
    let asked = entry.request().map_or(0, |(request, _)| request.transfer_count());
    let movements_of_each = if entry.queued_at(0).is_some() { 2 } else { 1 };
    match asked.max(entry.movements().len() / movements_of_each) {
        0 | 1 => Ok(0),
        count => bail!(
            "the entry at position {0} has {count} payments; give the id that `epochal statement` or `epochal feed` \
             shows, like P{0}-1",
            entry.position
        ),
    }
}
