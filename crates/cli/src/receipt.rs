//! `epochal receipt`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_client::{Code, Error, Seen, now};
use epochal_node::outcome_name;
use epochal_protocol::{
    CommitProof, LedgerHead, LightClient, Receipt, RequestId, Sender, Sequence, TrustError, codec,
};
use serde_json::{Value, json};

use crate::exit::NoStatus;
use crate::output::{self, Output};
use crate::profile::{NO_TRUST, NetworkArgs};
use crate::session::{Session, saved_light_client};
use crate::{files, signed_file, waivers};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fetch and verify the receipt of a request, in whatever epoch it was made
    Get {
        /// client:7, operator:2 or governor:0
        sender: Sender,
        sequence: Sequence,
        /// Also keep it in a file
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Verify a receipt in a file, and that the file's readable fields agree with it
    ///
    /// A retired committee's signatures prove nothing, since its keys may have leaked. So the entry in a
    /// receipt from an earlier epoch is looked up again, under the present committee's certificate.
    Verify {
        /// From `receipt get --out`, from any command's --json, or from the JSON API
        file: PathBuf,
        /// Ask no node, and judge by the trust file as it stands
        #[arg(long)]
        offline: bool,
        #[command(flatten)]
        network: NetworkArgs,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let receipt = match self {
            Self::Get { sender, sequence, out, network } => {
                let id = RequestId { sender, sequence };
                let fetch = async |session: &Session| match session.client.receipt(id, session.timeout).await
                {
                    Err(error) => Err(explain(error, &network).await?),
                    Ok(saved) => {
                        session
                            .learn_units(output, || saved.as_ref().map(|it| output::entry_line(&it.entry)))
                            .await;
                        Ok(saved)
                    }
                };
                let saved = network.session(fetch).await?;
                let missing = || format!("no entry for {sender} #{sequence} was found; it may still get one");
                let receipt = saved.with_context(missing)?.receipt();
                out.map(|path| files::Json::RECEIPT.write(&path, &to_json(&receipt))).transpose()?;
                receipt
            }
            Self::Verify { file, offline, network } => {
                let receipt =
                    signed_file::read(&file, "receipt", |bytes| Ok(codec::decode(&bytes)?), is_true)
                        .context("the receipt is NOT verified")?;
                let verified = match offline {
                    true => verify(receipt, &saved_light_client(&network.profile()?)?.context(NO_TRUST)?),
                    false => {
                        let online = async |session: &Session| {
                            let receipt = verify_online(receipt, session).await?;
                            session.learn_units(output, || describe(&receipt)).await;
                            Ok(receipt)
                        };
                        network.session(online).await
                    }
                };
                verified.context("the receipt is NOT verified")?
            }
        };
        show(&receipt, output)
    }
}

/// How long each endpoint gets to say why it lacks an entry. The command's own time is up by then.
const EXPLANATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A node that lacks an entry says to ask another, which is of no use if the entry is waived.
async fn explain(error: Error, network: &NetworkArgs) -> Result<anyhow::Error> {
    let profile = network.profile()?;
    if matches!(error, Error::Unknown { code: Some(Code::HistoryMissing), .. })
        && waivers::explain_all_gaps(&profile.endpoints, &profile.options()?, EXPLANATION_TIMEOUT).await
    {
        let text = "the nodes no longer hold that entry, and say that the governors have waived lost history; unless a public \
                    archive has it, no receipt is left. The request may have settled, so do not pay it again";
        return Ok(NoStatus(text.into()).into());
    }
    Ok(error.into())
}

/// Whether a readable field says what the receipt does, as this command writes it or as the JSON API does.
fn is_true(receipt: &Receipt, field: &str, value: &Value) -> bool {
    let entry = &receipt.entry;
    let is_as_the_api_says = match field {
        "epoch" => *value == entry.epoch.to_string(),
        "position" => *value == entry.position.to_string(),
        "outcome" => entry.request().is_some_and(|(_, outcome)| *value == outcome_name(outcome)),
        // It is the caller's own, and says nothing of the entry.
        "tag" => value.as_str().is_some_and(|tag| tag.parse::<u64>().is_ok()),
        _ => false,
    };
    is_as_the_api_says || to_json(receipt).get(field) == Some(value)
}

fn verify(receipt: Receipt, light_client: &LightClient) -> Result<Receipt> {
    receipt.verify(&light_client.verify(&receipt.commit_proof, now())?)?;
    Ok(Receipt { commit_proof: light_client.relied_on(receipt.commit_proof), ..receipt })
}

async fn verify_online(receipt: Receipt, session: &Session) -> Result<Receipt> {
    let unheard = "a later close would go unnoticed; to judge by the trust file as it stands, give --offline";
    let is_caught_up = session.client.refresh(session.timeout).await.map_err(|error| match error {
        Error::Unknown { .. } => anyhow::Error::from(error).context(unheard),
        _ => error.into(),
    })?;
    let light_client = session.client.network().light_client();
    let why = match light_client.verify(&receipt.commit_proof, now()) {
        Err(TrustError::Retired { proven }) => format!("epoch {proven} has closed"),
        Ok(_) if !is_caught_up => "too few nodes have caught up, so its epoch may have closed".into(),
        head => {
            let LedgerHead { epoch, position, .. } = head?;
            let verified = verify(receipt, &light_client)?;
            // The session saves this, so no later read lacks what the receipt shows.
            session.client.resume(Seen { epoch, position });
            return Ok(verified);
        }
    };
    let position = receipt.entry.position;
    let renewed = match receipt.entry.request() {
        // A forged position may be one that the log has yet to reach, so this way gives a quicker answer.
        Some((request, _)) => {
            let found = session.client.receipt(request.id(), session.timeout).await?;
            found.with_context(|| format!("{why}, and no entry for that request was found"))?.receipt()
        }
        None => session.client.receipt_at(position, session.timeout).await?,
    };
    ensure!(
        renewed.entry == receipt.entry,
        "it is forged: the log does not hold that entry at position {position}"
    );
    Ok(renewed)
}

pub fn show(receipt: &Receipt, output: Output) -> Result<()> {
    output.show(to_json(receipt), describe(receipt))
}

pub fn to_json(receipt: &Receipt) -> Value {
    let (entry, logged) = (&receipt.entry, receipt.entry.request());
    json!({
        "epoch": entry.epoch,
        "position": entry.position,
        "time": entry.time,
        "request": logged.map(|(request, _)| request),
        "outcome": logged.map(|(_, outcome)| outcome),
        "receipt": files::to_field(&codec::encode(receipt)),
    })
}

pub fn describe(Receipt { entry, commit_proof, .. }: &Receipt) -> String {
    let (request, outcome) = match entry.request() {
        Some((request, outcome)) => (output::summary(request), output::outcome(request, outcome)),
        None => ("none; the entry is the ledger's own".into(), "done".into()),
    };
    let proof = match commit_proof {
        CommitProof::Commit(qc) => format!(
            "a commit certificate of epoch {}, from {} validators",
            qc.vote_data.epoch,
            qc.quorum.signers().count()
        ),
        CommitProof::Checkpoint(ledger_head) => {
            format!("the certified checkpoint of epoch {}", ledger_head.epoch)
        }
    };
    let (epoch, position, time) = (entry.epoch, entry.position, output::date(entry.time));
    format!(
        "Verified receipt: epoch {epoch}, position {position}\n  \
         request  {request}\n  outcome  {outcome}\n  time     {time}\n  proof    {proof}"
    )
}
