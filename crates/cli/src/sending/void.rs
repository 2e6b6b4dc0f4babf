//! Calling a request off, and its idempotency key with it.

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, reference_of};
use epochal_protocol::{KeyTag, Operation, Outcome, Request, Sender, Sequence};

use super::{SenderArgs, Settled, keep_and_submit};
use crate::exit::{NotVoided, Unsettled};
use crate::output::Output;
use crate::receipt;
use crate::session::Session;

#[derive(clap::Args)]
pub struct VoidArgs {
    /// client:7, operator:2 or governor:0 [default with --idempotency-key: the profile's client]
    #[arg(required_unless_present = "idempotency_key")]
    sender: Option<Sender>,
    #[arg(required_unless_present = "idempotency_key")]
    sequence: Option<Sequence>,
    /// Call this key off for every host, in place of a sequence. It exits with 3 if a request has used the key
    #[arg(long, value_name = "TEXT", conflicts_with = "sequence")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    signing: SenderArgs,
}

impl VoidArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        match (self.sequence, &self.idempotency_key) {
            (Some(sequence), _) => self.void_sequence(sequence, output).await,
            (None, Some(key)) => self.void_key(key, output).await,
            (None, None) => bail!("give a sequence, or --idempotency-key"),
        }
    }

    async fn void_key(&self, key: &str, output: Output) -> Result<()> {
        let draft = self.signing.void_of(self.sender)?.once(key.into());
        let void = async |session: &Session| {
            Ok(draft.outbox(session)?.call_off(&session.client, key, session.timeout).await?)
        };
        let first = self.signing.network.session(void).await?;
        ensure!(first.request().operation() == Operation::Void, used_by(first.request()));
        receipt::show(&first.receipt(), output).context(Unsettled::KeyInDoubt)
    }

    async fn void_sequence(&self, sequence: Sequence, output: Output) -> Result<()> {
        let draft = self.signing.void_of(self.sender)?;
        let void = async |session: &Session| {
            let outbox = draft.outbox(session)?;
            let plain = draft.sign(session.client.network().id(), sequence)?;
            let keyed = outbox.signed_under(sequence).unwrap_or_else(|error| {
                output
                    .remark(format_args!("This voids only the sequence, and no idempotency key ({error})."));
                Vec::new()
            });
            // A kill can leave two keys under one sequence, and a plain void is meant for both.
            let settled = match &keyed[..] {
                [(key, stored)] if is_taken_by_import(session, key, stored).await? => {
                    let first = outbox.call_off(&session.client, key, session.timeout).await;
                    let first = first.context(Unsettled::Incomplete)?;
                    ensure!(first.request().operation() == Operation::Void, used_by(first.request()));
                    return keep_and_submit(session, first.request(), None).await;
                }
                [(_, stored)] => {
                    take_sequence(session, &outbox.void_of(stored)?.unwrap_or(plain), Some(stored)).await?
                }
                _ => take_sequence(session, &plain, None).await?,
            };
            let mut failure = None;
            for (key, _) in keyed {
                let first =
                    outbox.end_key(&session.client, &key, settled.saved.clone(), session.timeout).await;
                if !first.as_ref().is_ok_and(|first| first.request().operation() == Operation::Void) {
                    failure = Some(first);
                }
            }
            let Some(first) = failure else { return Ok(settled) };
            settled.finish();
            Err(used_by(first.context(Unsettled::Incomplete)?.request()))
        };
        self.signing.network.settle(output, void).await
    }
}

/// An import takes a waiting request's sequence with a void that leaves its key free, so only the key is left to call off.
async fn is_taken_by_import(session: &Session, key: &str, stored: &Request) -> Result<bool> {
    if stored.tag().is_some() {
        return Ok(false);
    }
    let taker = session.client.receipt(stored.id(), session.timeout).await?;
    Ok(taker.is_some_and(|taker| {
        taker.request().operation() == Operation::Void
            && taker.request().tag() == Some(KeyTag(reference_of(key).0))
    }))
}

fn used_by(first: &Request) -> anyhow::Error {
    let first = first.id().sequence;
    anyhow::Error::new(Unsettled::Refused(epochal_node::outcome_name(&Outcome::Repeated { first })))
        .context(format!(
            "the idempotency key is not called off, since sequence {first} has used it and may have paid, so read its receipt; as for this void"
        ))
}

/// Sends the void. An earlier one is as good, unless it was late, or was meant for another key than the `stored` request's.
async fn take_sequence(session: &Session, void: &Request, stored: Option<&Request>) -> Result<Settled> {
    let answer = keep_and_submit(session, void, None).await;
    let Some(Error::SequenceTaken(taken)) = answer.as_ref().err().and_then(|error| error.downcast_ref())
    else {
        return answer;
    };
    let (taker, time) = (taken.request(), taken.entry.time);
    let is_as_good = match stored {
        Some(stored) => taker.calls_off(stored, time),
        None => {
            taker.operation() == Operation::Void && taker.deadline().is_none_or(|deadline| time < deadline)
        }
    };
    if is_as_good {
        return keep_and_submit(session, taker, None).await;
    }
    let what = if matches!(taken.outcome(), Outcome::Fenced(_)) { "a fence" } else { "another request" };
    bail!(NotVoided(what, taken.entry.position))
}
