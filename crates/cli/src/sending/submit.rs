//! `epochal submit`, which sends a request that was signed earlier.

use std::cell::Cell;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, Outbox, OutboxError, VerifiedReceipt};
use epochal_protocol::{Operation, Request, Sender};
use serde_json::{Value, json};

use super::{Draft, IMPORTED, KEYED, Settled};
use crate::exit::Unsettled;
use crate::output::Output;
use crate::profile::{self, NetworkArgs};
use crate::session::Session;
use crate::{keygen, sent, signed_file};

/// What a file of [`request_file`](super::request_file) holds.
struct SignedFile {
    request: Request,
    is_keyed: bool,
    is_after_import: bool,
}

impl SignedFile {
    fn read(path: &Path) -> Result<Self> {
        let (is_keyed, is_after_import) = (Cell::new(false), Cell::new(false));
        let is_true = |request: &Request, field: &str, value: &Value| match field {
            KEYED | IMPORTED => {
                if field == KEYED { &is_keyed } else { &is_after_import }.set(true);
                *value == true
            }
            _ => field == "says" && *value == json!(request),
        };
        let request = signed_file::read(path, "request", |bytes| Ok(Request::parse(bytes.into())?), is_true);
        let request = request.context("nothing was sent")?;
        let is_keyed = is_keyed.get() || request.tag().is_some();
        Ok(Self { request, is_keyed, is_after_import: is_after_import.get() })
    }

    /// Whether the ledger would know if the request's key had paid. An earlier release may have signed it before the import.
    async fn is_guarded(&self, session: &Session) -> Result<bool> {
        let (sender, network) = (self.request.id().sender, session.client.network().id());
        let outbox = session.profile.as_deref().and_then(|profile| profile::outbox_beside(profile).ok());
        Ok(self.request.tag().is_some()
            && (self.is_after_import
                || outbox.is_some_and(|outbox| Outbox::knows_all_keys_are_kept(&outbox, network, sender))
                || session.client.has_always_kept_keys(sender, session.timeout).await?))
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
        let file = SignedFile::read(&self.file)?;
        let (request, is_keyed) = (&file.request, file.is_keyed);
        // It may have been sent before, so a failure even to connect leaves it in doubt.
        sent::record(Some(Unsettled::Unknown(self.file.clone())));
        let resend = async |session: &Session| {
            // A request whose key the ledger cannot guard may only fetch a receipt, and no void shows that such a key has not paid.
            let is_unguarded = is_keyed && !file.is_guarded(session).await?;
            if is_unguarded {
                let taker = session.client.receipt(request.id(), session.timeout).await?;
                ensure!(taker.is_some(), Unsettled::Unguarded);
            }
            let saved = match self.first_outcome(session, request).await {
                Err(error) if is_unguarded && matches!(error.downcast_ref(), Some(Error::CalledOff(_))) => {
                    bail!(Unsettled::KeyIsLive)
                }
                saved => saved?,
            };
            Ok(Settled { saved, kept_at: self.file.clone(), is_temporary: false, before: None })
        };
        self.network.settle(output, resend).await.map_err(|error| match error.downcast_ref() {
            // The SDK's own words say to sign again.
            Some(Error::SequenceTaken(_)) if is_keyed => Unsettled::KeyIsLive.into(),
            // A plain void says nothing of the key.
            Some(Error::CalledOff(void)) if is_keyed && void.request().tag().is_none() => {
                Unsettled::KeyIsLive.into()
            }
            cause => {
                if matches!(cause, Some(Error::SequenceTaken(_) | Error::CalledOff(_)))
                    || error.is::<OutboxError>()
                {
                    sent::record(None);
                }
                error
            }
        })
    }

    /// Submits a request from a file. If another has used its idempotency key, the outcome is that one's.
    async fn first_outcome(&self, session: &Session, request: &Request) -> Result<VerifiedReceipt> {
        let Session { client, timeout, .. } = session;
        let saved = match client.submit(request, *timeout).await {
            // A plain void says nothing of the key, which may have been ended since.
            Err(Error::CalledOff(void)) if void.request().tag().is_none() => {
                self.ask_about_key(session, request).await.unwrap_or(*void)
            }
            Err(Error::CalledOff(void)) => *void,
            answer => answer?,
        };
        let first = client.first_receipt(saved, *timeout).await?;
        match first.request().operation() {
            same if same == request.operation() && first.request().details() == request.details() => {
                Ok(first)
            }
            // Only the outbox can compare sealed details.
            same if same == request.operation() => bail!(Unsettled::KeyIsLive),
            Operation::Void => bail!(Error::CalledOff(first.into())),
            _ => bail!(OutboxError::KeyReused(first.request().clone())),
        }
    }

    /// The first request under that one's key, if there is one and this profile can ask, which takes the sender's signing key.
    async fn ask_about_key(&self, session: &Session, request: &Request) -> Option<VerifiedReceipt> {
        let (tag, sender, profile) = (request.tag()?, request.id().sender, self.network.profile().ok()?);
        let key = profile.key().ok()?.filter(|_| profile.client.map(Sender::Client) == Some(sender))?;
        let outbox = Draft::new(sender, keygen::open(&key).ok()?, Operation::Void).outbox(session).ok()?;
        outbox.ask_about(&session.client, tag, session.timeout).await.ok()?
    }
}
