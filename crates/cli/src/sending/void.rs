//! Calling a request off, and its idempotency key with it.

use anyhow::{Context, Result, bail};
use epochal_client::Error;
use epochal_keys::Location;
use epochal_protocol::{Operation, Outcome, Request, Sender, Sequence};

use super::{Draft, Settled, keep_and_submit};
use crate::exit::{NotVoided, Unsettled};
use crate::keygen;
use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::Session;

#[derive(clap::Args)]
pub struct VoidArgs {
    /// client:7, operator:2 or governor:0
    sender: Sender,
    sequence: Sequence,
    /// The sender's secret key: a file, or a pkcs11: URI
    #[arg(long)]
    key: Location,
    #[command(flatten)]
    network: NetworkArgs,
}

impl VoidArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let draft = Draft::new(self.sender, keygen::open(&self.key)?, Operation::Void);
        let void = async |session: &Session| {
            let outbox = draft.outbox(session)?;
            let plain = draft.sign(session.client.network().id(), self.sequence)?;
            let keyed = outbox.signed_under(self.sequence).unwrap_or_else(|error| {
                output
                    .remark(format_args!("This voids only the sequence, and no idempotency key ({error})."));
                Vec::new()
            });
            // A kill can leave two keys under one sequence, and a plain void is meant for both.
            let settled = match &keyed[..] {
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
            let first = first.context(Unsettled::Incomplete)?.request().id().sequence;
            Err(Unsettled::Refused(epochal_node::outcome_name(&Outcome::Repeated { first })))
                .context(format!("the idempotency key is not called off, since sequence {first} has used it"))
        };
        self.network.settle(output, void).await
    }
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
