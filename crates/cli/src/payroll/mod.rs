//! A batch of any length, paid in parts of one request each.
//!
//! Each part has an idempotency key that follows from the payroll's name, so the outbox pays it once however often the
//! command runs. The [register] ties that name to one list of transfers.

mod register;
mod results;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, Outbox, OutboxError, Pick};
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{AccountId, ClientId, Operation, Sender, Transfer};
use futures_util::future::join_all;
use serde_json::{Value, json};

use self::register::{Name, Register};
use self::results::Results;
use crate::batch::{self, Batch, Payers, Totals};
use crate::exit::Unsettled;
use crate::output::{Output, money};
use crate::profile;
use crate::sending::{SigningArgs, nth_reference};
use crate::session::Session;

/// How many parts are signed together, and are then in flight together.
const PARTS_AT_ONCE: usize = 32;

pub struct Payroll {
    pub batch: Batch,
    pub results: PathBuf,
    pub all_or_nothing: bool,
    pub signing: SigningArgs,
}

impl Payroll {
    pub async fn pay(self, output: Output) -> Result<()> {
        let paid = self.signing.network.session(async |session| self.run(session, output).await).await;
        paid.map_err(|error| doubt(error, &self.batch.path, &self.signing))?
    }

    /// The inner result is the verdict, once every row has its receipt.
    async fn run(&self, session: &Session, output: Output) -> Result<Result<()>> {
        let Self { batch, signing, .. } = self;
        ensure!(
            !signing.is_for_one_request(),
            "--sequence and --sign-to are for up to {MAX_TRANSFERS} rows, without --results"
        );
        let profile = session.profile.as_deref();
        let profile =
            profile.context("a payroll is remembered beside the profile, so give one with --profile")?;
        let (folder, client, network) =
            (profile::outbox_beside(profile)?, signing.client()?, session.client.network().id());
        let name = Name::of(&batch.path, signing);
        let (key, payers) = (name.key(), batch.payers(session).await?);
        let transfers =
            batch.transfers_of(&payers, |given, nth| given.unwrap_or_else(|| nth_reference(&key, nth)))?;
        let totals = batch.add_up(&transfers, &payers)?;
        output.remark(&totals);

        let mut results = Results::new(&self.results, batch, &transfers, &payers)?;
        let outbox = Outbox::new(&folder, network, signing.open_key()?, Sender::Client(client));
        let parts = Vec::from_iter(transfers.chunks(MAX_TRANSFERS).enumerate().map(|(nth, transfers)| {
            // A short batch with this idempotency key is the first part, so that the key cannot pay in both ways.
            let key =
                if nth == 0 { key.clone() } else { nth_reference(&format!("{key}\0part"), nth).to_string() };
            (key, Operation::Transfers { all_or_nothing: self.all_or_nothing, transfers: transfers.to_vec() })
        }));
        let register = Register::in_outbox(&folder);
        let check_new = || match outbox.stored(&parts[0].0, &parts[0].1)? {
            Some(_) => Ok(()),
            None => check_payers(&transfers, &payers, client).context(batch::unusable(&batch.path)),
        };
        let record = register.begin(name, (network, client), batch, &transfers, check_new)?;

        // Requests that are in flight together commit in any order, which matters if one brings what another pays out.
        let at_once = if transfers.iter().any(|it| payers.contains_key(&it.to)) { 1 } else { PARTS_AT_ONCE };
        let sent = self.send(session, &outbox, &parts, at_once, &mut results, output).await;
        session.save_progress()?;
        session.stop_on_conflict()?;
        results.write()?;
        sent?;

        let (paid, count, file) = (results.paid(), totals.count, self.results.display());
        let mut value = totals_json(&totals);
        (value["paid"], value["results"]) = (json!(paid), json!(self.results));
        // As for one request, the receipts alone decide the exit status.
        let shown = output.show(value, format!("Paid {paid} of {totals}. Each row's result is in {file}"));
        if let Err(error) = shown.and_then(|()| register.finish(record)) {
            output.remark(format_args!("{error:#}"));
        }
        Ok(match paid {
            0 => Err(Unsettled::Refused(results.first_refusal()).into()),
            made if made < count => Err(Unsettled::PartlyPaid { made, total: count }.into()),
            _ => Ok(()),
        })
    }

    /// Gets each part its receipt, and stops at the first that has none. A part that an earlier run sent is sent again.
    async fn send(
        &self,
        Session { client, timeout, .. }: &Session,
        outbox: &Outbox,
        parts: &[(String, Operation)],
        at_once: usize,
        results: &mut Results<'_>,
        output: Output,
    ) -> Result<()> {
        let (sender, until) = (Sender::Client(self.signing.client()?), self.signing.deadline);
        for (first, group) in (0..).step_by(at_once).zip(parts.chunks(at_once)) {
            let used = client.sequences(sender, *timeout).await?;
            for (key, operation) in group {
                outbox.request_given(key, operation, until, None, used, Pick::FirstFree)?;
            }
            let submits =
                group.iter().map(|(key, operation)| outbox.submit(client, key, operation, until, *timeout));
            let mut failure = None;
            for (nth, answer) in (first..).zip(join_all(submits).await) {
                match answer {
                    Ok(saved) => results.settle(nth, &saved),
                    Err(OutboxError::Call(Error::CalledOff(_))) => results.call_off(nth),
                    Err(error) => failure = Some(error),
                }
            }
            failure.map_or(Ok(()), Err)?;
            let done = first + group.len();
            if done % PARTS_AT_ONCE == 0 && done < parts.len() {
                output.remark(format_args!(
                    "{} of {} rows are settled",
                    done * MAX_TRANSFERS,
                    self.batch.rows.len()
                ));
            }
        }
        Ok(())
    }
}

/// Makes the checks that come before a first run, and shows the totals.
pub async fn preview(batch: &Batch, signing: SigningArgs, output: Output) -> Result<()> {
    let signing = signing.of_client()?;
    let payers = signing.network.session(async |session| batch.payers(session).await).await?;
    let transfers = batch.transfers_of(&payers, |given, nth| signing.reference(given, nth))?;
    let totals = batch.add_up(&transfers, &payers)?;
    check_payers(&transfers, &payers, signing.client()?).context(batch::unusable(&batch.path))?;
    output.show(totals_json(&totals), format!("{totals}. Nothing was signed."))
}

fn totals_json(totals: &Totals) -> Value {
    let sums = BTreeMap::from_iter(totals.sums.iter().map(|(code, (sum, _))| (code, sum)));
    json!({ "transfers": totals.count, "totals": serde_json::to_value(sums).ok() })
}

/// Refuses a payroll that would stop halfway, as far as the credential can tell. What a payer gets from the file itself is not counted out.
fn check_payers(transfers: &[Transfer], payers: &Payers, client: ClientId) -> Result<()> {
    let (mut debits, mut credited) = (BTreeMap::<AccountId, i128>::new(), BTreeSet::new());
    for transfer in transfers {
        *debits.entry(transfer.from).or_default() += i128::from(transfer.amount);
        credited.extend(payers.get_key_value(&transfer.to).map(|(id, _)| *id));
    }
    for (id, (account, currency)) in payers {
        let Some(account) = account else { continue };
        ensure!(account.owner == client, "account {id} belongs to client {}, not {client}", account.owner);
        if debits[id] > account.balance.into() && !credited.contains(id) {
            let (asked, held) = (money(debits[id], currency), money(account.balance.into(), currency));
            bail!("it pays {asked} from account {id}, which holds {held}");
        }
    }
    Ok(())
}

/// Status 1 tells a script that nothing was paid, which is untrue of any failure once a payroll has been begun.
pub fn doubt(error: anyhow::Error, path: &Path, signing: &SigningArgs) -> anyhow::Error {
    if is_unfinished(path, signing) { error.context(Unsettled::Unfinished) } else { error }
}

/// Refuses a short batch that is what an edit has left of an unfinished payroll.
pub fn check_is_not_begun(path: &Path, signing: &SigningArgs) -> Result<()> {
    if is_unfinished(path, signing) {
        return Err(
            anyhow::anyhow!("the file or the options have changed since").context(Unsettled::Unfinished)
        );
    }
    Ok(())
}

fn is_unfinished(path: &Path, signing: &SigningArgs) -> bool {
    let folder = signing.network.profile_path().and_then(|profile| profile::outbox_beside(&profile).ok());
    folder.is_some_and(|folder| Register::in_outbox(&folder).has_unfinished(&Name::of(path, signing)))
}
