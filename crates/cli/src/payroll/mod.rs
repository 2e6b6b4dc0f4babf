//! A batch of any length, paid in parts of one request each.
//!
//! Each part has an idempotency key that follows from the payroll's name, so the outbox pays it once however often the
//! command runs. The [register] ties that name to one list of transfers.

mod end;
mod payers;
mod register;
mod results;
mod seal;
mod sending;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochal_client::{Error, Outbox, OutboxError};
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{AccountId, Operation, Sender, Transfer};
use serde_json::{Value, json};

use self::end::End;
use self::payers::{Rights, check_payers};
use self::register::{Name, Record, Register};
use self::results::Results;
use self::sending::{PARTS_AT_ONCE, Sending, Sent};
use crate::batch::{self, Batch, Payers, Totals};
use crate::exit::{self, Repeated, Unpayable, Unsettled};
use crate::output::Output;
use crate::sending::{SigningArgs, nth_reference};
use crate::session::Session;
use crate::{profile, sent};

pub struct Payroll {
    pub batch: Batch,
    pub results: PathBuf,
    pub all_or_nothing: bool,
    pub signing: SigningArgs,
}

impl Payroll {
    pub async fn pay(self, output: Output) -> Result<()> {
        let ended = self.signing.network.session(async |session| self.run(session, output).await).await;
        // With or without a key, only the ledger can say whether another run has paid it.
        ended.map_err(|error| {
            if exit::is_unanswered(&error) && check_is_not_begun(&self.batch.path, &self.signing).is_ok() {
                error.context(Unsettled::KeyInDoubt)
            } else {
                error
            }
        })?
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
        let name = Name::of(&batch.path, signing.idempotency_key.as_deref());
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
        let seal = (parts.len() > 1).then(|| seal::of(&key, &transfers));
        let register = Register::in_outbox(&folder, session.timeout);
        let is_signed =
            |(key, operation): &(String, Operation)| anyhow::Ok(outbox.stored(key, operation)?.is_some());
        let mut new = Record::new(name.clone(), (network, client), batch, &transfers);
        let (end, mut is_begun, mut is_called_off) = (End::of(&name, &outbox), false, false);
        let is_recorded = || register.find(&name, (network, client)).map(|record| record.is_some());
        if !is_recorded()? {
            // The outbox may have been lost, or be another host's.
            let Session { client: calls, timeout, .. } = session;
            for (nth, part @ (key, _)) in parts.iter().chain(&seal).enumerate() {
                if (is_begun || nth == 0) && !is_signed(part)? {
                    // A question would race an overlapping run's parts for a sequence, so this run resumes that one.
                    if is_recorded()? {
                        break;
                    }
                    match outbox.ask_ledger(calls, key, *timeout).await {
                        Err(OutboxError::Call(Error::Unknown { .. })) if is_recorded()? => break,
                        first => {
                            let first = first?.map(|first| first.request().operation());
                            is_begun |= first.is_some();
                            is_called_off |= first == Some(Operation::Void);
                        }
                    }
                }
                is_begun |= is_signed(part)?;
            }
            // A payroll that looks like an old payment can never go on, so it must fail before a record holds up other batches.
            if !is_begun && !is_recorded()? {
                outbox.find(calls, &parts[0].0, &parts[0].1, None, *timeout).await?;
            }
            // It gets no record, or next month's like file could resume it. An overlapping run may have written one.
            if is_begun && signing.idempotency_key.is_none() && !is_recorded()? {
                if parts.iter().try_fold(true, |all, part| anyhow::Ok(all && is_signed(part)?))? {
                    let read = read_results(session, &outbox, &parts, &mut results).await;
                    ensure!(read.context(Unsettled::KeyInDoubt)?, Unsettled::KeyInDoubt);
                    results.write(&mut new).context(Unsettled::KeyInDoubt)?;
                    end.claim(session, &new).await.context(Unsettled::KeyInDoubt)?;
                    return Err(self.like_one_in_log(&results));
                }
                if end.is_claimed(session).await.context(Unsettled::KeyInDoubt)? {
                    let found =
                        "the log has some of these rows from a file of this name, as a finished payroll";
                    return Err(Repeated::Payroll(found.into())).context(Unsettled::LikePayroll);
                }
            }
        }
        if is_begun {
            sent::record(Some(Unsettled::Unfinished));
        }
        let rights = Rights::read(session, &transfers, &payers, client).await?;
        let check_new = |payers: &Payers| {
            let mut unsigned = Vec::new();
            for (part, transfers) in parts.iter().zip(transfers.chunks(MAX_TRANSFERS)) {
                if !is_signed(part)? {
                    unsigned.extend_from_slice(transfers);
                }
            }
            let checked = check_payers(&unsigned, payers, &rights, client);
            checked.map_err(|why| Unpayable(why.to_string())).context(batch::unusable(&batch.path))
        };
        let begun = new.begun;
        let record = match register.begin(new, || check_new(&payers), output) {
            // Another host may have begun it since the question, and so have spent the funds that it now lacks.
            Err(error) if !is_begun && exit::reason(&error).is_none() && !is_signed(&parts[0])? => {
                let first = outbox.ask_ledger(&session.client, &parts[0].0, session.timeout).await?;
                if first.is_some() {
                    return Err(error.context(Unsettled::Unfinished));
                }
                // The funds were read before any question, and so perhaps from a node that lags.
                if error.is::<Unpayable>() && check_new(&batch.payers(session).await?).is_ok() {
                    return Err(error.context(Unsettled::KeyInDoubt));
                }
                return Err(error);
            }
            record => record?,
        };
        // Other options make other parts, and a finished payroll stays finished when they are refused.
        is_signed(&parts[0])?;
        sent::record(Some(Unsettled::Unfinished));
        let finish_as_earlier = |results: &Results| {
            register.update(&record, |record| {
                record.is_finished = true;
                results.write(record)
            })?;
            Err(self.like_one_in_log(results))
        };
        if signing.idempotency_key.is_none()
            && !record.is_sure_of_end
            && read_results(session, &outbox, &parts, &mut results).await?
        {
            end.claim(session, &record).await?;
            return finish_as_earlier(&results);
        }

        // Requests that are in flight together commit in any order, which matters if one brings what another pays out.
        let at_once = if transfers.iter().any(|it| payers.contains_key(&it.to)) { 1 } else { PARTS_AT_ONCE };
        let (seal, deadline) = (seal.as_ref(), signing.deadline);
        let sending =
            Sending { session, outbox: &outbox, parts: &parts, seal, at_once, is_called_off, deadline };
        let ended = sending.send(&mut results, output).await;
        session.save_progress()?;
        session.stop_on_conflict()?;
        register.update(&record, |record| {
            // No run of this file can go further, and it must not hold up other batches.
            record.is_superseded |= matches!(ended, Ok(Sent::Superseded));
            record.is_finished |= record.is_superseded;
            results.write(record)
        })?;
        ensure!(ended? == Sent::All, Unsettled::OtherRows);
        if signing.idempotency_key.is_none() && !end.claim(session, &record).await? {
            return finish_as_earlier(&results);
        }

        let (paid, count, file) = (results.paid(), totals.count, self.results.display());
        let told = format!(
            "{} of {count} transfer(s), for {}. Each row's result is in {file}",
            paid.count,
            paid.money()
        );
        let may_be_the_next = record.begun != begun && record.may_be_followed_by(batch);
        if !may_be_the_next {
            let mut value = totals_json(&totals);
            (value["paid"], value["paid_totals"]) = (json!(paid.count), sums_json(&paid));
            value["results"] = json!(self.results);
            // As for one request, the receipts alone decide the exit status.
            if let Err(error) = output.show(value, format!("Paid {told}")) {
                output.remark(format_args!("{error:#}"));
            }
        }
        // If this fails, the user must run it again, or next month's like file would only resume this one.
        register.update(&record, |record| {
            record.is_finished = true;
            Ok(())
        })?;
        if may_be_the_next {
            return Err(Repeated::Payroll(format!("{record} has paid {told}")))
                .context(Unsettled::EarlierPayroll);
        }
        Ok(match paid.count {
            0 => Err(Unsettled::Refused(results.first_refusal()).into()),
            made if made < count => Err(Unsettled::PartlyPaid { made, total: count }.into()),
            _ => Ok(()),
        })
    }

    fn like_one_in_log(&self, results: &Results) -> anyhow::Error {
        let found = format!(
            "the log has these rows from a file of this name, as a finished payroll that paid {} of them, and each row's \
             result is in {}",
            results.paid().count,
            self.results.display()
        );
        anyhow::Error::new(Repeated::Payroll(found)).context(Unsettled::LikePayroll)
    }
}

/// Reads the receipt of each part, and sends none. Returns whether all have one.
async fn read_results(
    session: &Session,
    outbox: &Outbox,
    parts: &[(String, Operation)],
    results: &mut Results<'_>,
) -> Result<bool> {
    for (nth, (key, operation)) in parts.iter().enumerate() {
        let Some(request) = outbox.stored(key, operation)? else { return Ok(false) };
        let saved = session.client.receipt(request.id(), session.timeout).await?;
        let Some(own) = saved.filter(|saved| *saved.request() == request) else { return Ok(false) };
        results.settle(nth, &own);
    }
    session.save_progress()?;
    session.stop_on_conflict().map(|()| true)
}

/// Whom each row pays, if the payroll was begun from this outbox.
pub fn first_payees(
    batch: &Batch,
    signing: &SigningArgs,
    session: &Session,
) -> Result<Option<Vec<AccountId>>> {
    let Some(outbox) = outbox_of(signing) else { return Ok(None) };
    let name = Name::of(&batch.path, signing.idempotency_key.as_deref());
    let payer = (session.client.network().id(), signing.client()?);
    Ok(Register::in_outbox(&outbox, session.timeout).find(&name, payer)?.map(|record| record.payees))
}

/// Makes the checks that come before a first run, and shows the totals.
pub async fn preview(batch: &Batch, signing: SigningArgs, output: Output) -> Result<()> {
    let client = signing.client()?;
    let read = async |session: &Session| {
        let payers = batch.payers(session).await?;
        let transfers = batch.transfers_of(&payers, |given, nth| signing.reference(given, nth))?;
        Ok((Rights::read(session, &transfers, &payers, client).await?, transfers, payers))
    };
    let (rights, transfers, payers) = signing.network.session(read).await?;
    let totals = batch.add_up(&transfers, &payers)?;
    check_payers(&transfers, &payers, &rights, client).context(batch::unusable(&batch.path))?;
    output.show(totals_json(&totals), format!("{totals}. Nothing was signed."))
}

fn totals_json(totals: &Totals) -> Value {
    json!({ "transfers": totals.count, "totals": sums_json(totals) })
}

fn sums_json(totals: &Totals) -> Value {
    let sums = BTreeMap::from_iter(totals.sums.iter().map(|(code, (sum, _))| (code, sum)));
    serde_json::to_value(sums).unwrap_or_default()
}

/// Refuses a short batch that is what an edit has left of an unfinished payroll.
pub fn check_is_not_begun(path: &Path, signing: &SigningArgs) -> Result<()> {
    let key = signing.idempotency_key.as_deref();
    let is_begun = outbox_of(signing).is_some_and(|outbox| is_unfinished(&outbox, path, key));
    ensure!(!is_begun, "the file or the options have changed since");
    Ok(())
}

/// Refuses a short batch that may be rows of an unfinished payroll, under another name.
pub fn check_is_no_part_of_another(
    batch: &Batch,
    transfers: &[Transfer],
    signing: &SigningArgs,
) -> Result<()> {
    let Some(outbox) = outbox_of(signing) else { return Ok(()) };
    let name = Name::of(&batch.path, signing.idempotency_key.as_deref());
    for old in Register::unfinished_in(&outbox)? {
        let (network, client) = old.payer;
        if client == signing.client()? && signing.known_network()?.is_none_or(|known| known == network) {
            Record::new(name.clone(), old.payer, batch, transfers).check_after(&old)?;
        }
    }
    Ok(())
}

/// A register that cannot be read may hold the payroll.
pub fn is_unfinished(outbox: &Path, batch: &Path, idempotency_key: Option<&str>) -> bool {
    let name = Name::of(batch, idempotency_key);
    Register::unfinished_in(outbox).map_or(true, |records| records.iter().any(|it| it.name == name))
}

fn outbox_of(signing: &SigningArgs) -> Option<PathBuf> {
    profile::outbox_beside(&signing.network.profile_path()?).ok()
}
