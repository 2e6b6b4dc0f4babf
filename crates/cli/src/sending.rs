//! From an operation to a receipt: sign, keep, send, and say what came of it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use epochal_client::{Error, Saved};
use epochal_node::read_key;
use epochal_protocol::{
    ClientId, NetworkId, Operation, Outcome, Request, RequestId, SecretKey, Sender, Sequence,
};
use serde_json::json;

use crate::output::{self, Output};
use crate::profile::NetworkArgs;
use crate::session::{Session, saved_trust};
use crate::{files, receipt};

/// How often a sequence may be lost to other commands of the same sender before this one gives up.
const MAX_RACES: usize = 16;

/// The two failures that have an exit status of their own.
#[derive(Debug, thiserror::Error)]
pub enum Unsettled {
    #[error("the ledger refused; the sequence is used, and the receipt is final")]
    Refused,
    #[error("do not repeat the command; send the same request again with `epochal submit {}`", .0.display())]
    Unknown(PathBuf),
}

#[derive(clap::Args)]
#[command(next_help_heading = "Signing")]
#[group(skip)]
pub struct SigningArgs {
    /// The number of the client, member or governor that signs [default for a client: the profile's]
    #[arg(long = "as", value_name = "NUMBER")]
    signer: Option<u32>,
    /// Its secret key [default for a client: the profile's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The sender's own count of its requests [default: the lowest unused, which a node is asked for]
    #[arg(long)]
    sequence: Option<Sequence>,
    /// Send nothing, and write the signed request here, for `epochal submit`. With --sequence and either
    /// --network or a trust file, this needs no connection
    #[arg(long, value_name = "FILE")]
    sign_to: Option<PathBuf>,
    /// The id of the network to sign for, which `epochal trust show` prints
    #[arg(long = "network", value_name = "ID", requires_all = ["sign_to", "sequence"])]
    network_id: Option<NetworkId>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl SigningArgs {
    pub async fn send_as_client(mut self, operation: Operation, output: Output) -> Result<()> {
        let profile = self.network.profile()?;
        self.signer = self.signer.or(profile.client.map(|client| client.0));
        self.key = self.key.or(profile.key);
        self.send(|id| Sender::Client(ClientId(id)), operation, output).await
    }

    pub async fn send(self, kind: fn(u32) -> Sender, operation: Operation, output: Output) -> Result<()> {
        let sender = kind(self.signer.context("say who signs, with --as NUMBER")?);
        let key = read_key(self.key.as_deref().context("give the signer's secret key, with --key FILE")?)?;
        let draft = Draft { sender, key, operation };
        let Some(path) = &self.sign_to else {
            let settle = async |session: &Session| match self.sequence {
                Some(sequence) => {
                    keep_and_submit(session, &draft.sign(session.client.network().id(), sequence)?).await
                }
                None => draft.settle(session).await,
            };
            return report(&self.network.session(settle).await?, output);
        };
        let request = match (self.known_network()?, self.sequence) {
            (Some(network), Some(sequence)) => draft.sign(network, sequence)?,
            _ => self.network.session(async |session| draft.sign_for(session, self.sequence).await).await?,
        };
        write_request(path, &request)?;
        let text = format!(
            "Signed: {}\nSend it with `epochal submit {}`",
            output::summary(&request),
            path.display()
        );
        output.show(json!({ "file": path, "signed": request }), text)
    }

    fn known_network(&self) -> Result<Option<NetworkId>> {
        match self.network_id {
            Some(id) => Ok(Some(id)),
            None => Ok(saved_trust(&self.network.profile()?)?.map(|trust| trust.latest().network)),
        }
    }
}

/// A request that has no sequence yet.
pub struct Draft {
    pub sender: Sender,
    pub key: SecretKey,
    pub operation: Operation,
}

impl Draft {
    /// Signs again only when a receipt shows that the sequence went to something else.
    pub async fn settle(&self, session: &Session) -> Result<Saved> {
        for _ in 0..MAX_RACES {
            let result = keep_and_submit(session, &self.sign_for(session, None).await?).await;
            if !result
                .as_ref()
                .is_err_and(|error| matches!(error.downcast_ref(), Some(Error::SequenceTaken(_))))
            {
                return result;
            }
        }
        bail!("something else keeps using the sequences of {}; nothing was done", self.sender)
    }

    async fn sign_for(&self, session: &Session, sequence: Option<Sequence>) -> Result<Request> {
        let sequence = match sequence {
            Some(sequence) => sequence,
            None => {
                let used = session.client.sequences(self.sender, session.timeout).await;
                used.with_context(|| {
                    format!("nothing was signed, for the next sequence of {} is not known", self.sender)
                })?
                .floor
            }
        };
        self.sign(session.client.network().id(), sequence)
    }

    fn sign(&self, network: NetworkId, sequence: Sequence) -> Result<Request> {
        Ok(Request::sign(network, &self.key, RequestId { sender: self.sender, sequence }, &self.operation)?)
    }
}

/// The request is on disk for as long as its outcome is unknown, even if this process is killed.
async fn keep_and_submit(session: &Session, request: &Request) -> Result<Saved> {
    let name =
        format!("unsettled-{}-{}-{}.json", request.id().sender, request.id().sequence, std::process::id());
    let path = session.folder().join(name.replace(':', ""));
    write_request(&path, request)?;
    let result = submit(session, request, &path).await;
    if !result.as_ref().is_err_and(|error| error.is::<Unsettled>()) {
        // A leftover is harmless: sending it again changes nothing.
        let _ = std::fs::remove_file(&path);
    }
    result
}

async fn submit(session: &Session, request: &Request, kept_at: &Path) -> Result<Saved> {
    match session.client.submit(request, session.timeout).await {
        Err(error @ Error::Unknown { .. }) => Err(error).context(Unsettled::Unknown(kept_at.into())),
        result => Ok(result?),
    }
}

fn write_request(path: &Path, request: &Request) -> Result<()> {
    files::write_json(path, &json!({ "says": request, "request": files::to_field(request.bytes()) }))
}

fn report(saved: &Saved, output: Output) -> Result<()> {
    receipt::show(&saved.receipt, output)?;
    match saved.outcome() {
        Outcome::Done | Outcome::Created(_) | Outcome::Approvals(_) => Ok(()),
        Outcome::Refused(_) | Outcome::BatchRefused(..) | Outcome::PartlyRefused(_) => {
            Err(Unsettled::Refused.into())
        }
    }
}

#[derive(clap::Args)]
pub struct SubmitArgs {
    /// From --sign-to, or left by a command whose outcome was unknown. Sending it twice does no harm
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

impl SubmitArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let request = Request::parse(files::read_field(&self.file, "request")?.into())?;
        report(
            &self.network.session(async |session| submit(session, &request, &self.file).await).await?,
            output,
        )
    }
}

#[derive(clap::Args)]
pub struct VoidArgs {
    /// client:7, operator:2 or governor:0
    sender: Sender,
    sequence: Sequence,
    /// The sender's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

impl VoidArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let draft = Draft { sender: self.sender, key: read_key(&self.key)?, operation: Operation::Void };
        let void = async |session: &Session| {
            keep_and_submit(session, &draft.sign(session.client.network().id(), self.sequence)?).await
        };
        report(&self.network.session(void).await?, output)
    }
}
