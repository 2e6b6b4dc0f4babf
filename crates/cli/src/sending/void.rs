//! Calling a request off, and its idempotency key with it.

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, reference_of};
use epochal_protocol::{KeyTag, Operation, Outcome, Request, Sender, Sequence};

use super::{SenderArgs, Settled, keep_and_submit};
use crate::exit::{NotVoided, Unsettled};
use crate::output::{Output, quoted};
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

    /// The void is plain, so that it stops whatever any host has signed under the sequence. This folder's keys then end by tag.
    async fn void_sequence(&self, sequence: Sequence, output: Output) -> Result<()> {
        let draft = self.signing.void_of(self.sender)?;
        let void = async |session: &Session| {
            let outbox = draft.outbox(session)?;
            let keyed = outbox.signed_under(sequence).unwrap_or_else(|error| {
                output
                    .remark(format_args!("This voids only the sequence, and no idempotency key ({error})."));
                Vec::new()
            });
            if let [(key, stored)] = &keyed[..]
                && is_taken_by_import(session, key, stored).await?
            {
                let first = outbox.call_off(&session.client, key, session.timeout).await;
                let first = first.context(Unsettled::Incomplete)?;
                ensure!(first.request().operation() == Operation::Void, used_by(first.request()));
                output.remark(format_args!("Only the idempotency key {key:?} is called off."));
                return keep_and_submit(session, first.request(), None).await;
            }
            let plain = draft.sign(session.client.network().id(), sequence)?;
            let settled = take_sequence(session, &plain, &keyed).await?;
            let mut failure = None;
            // A kill can leave two keys under one sequence.
            for (key, _) in keyed {
                let first =
                    outbox.end_key(&session.client, &key, settled.saved.clone(), session.timeout).await;
                if first.as_ref().is_ok_and(|first| first.request().operation() == Operation::Void) {
                    output.remark(format_args!(
                        "The idempotency key {key:?} had that sequence, and is called off."
                    ));
                } else {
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

/// Sends the void. An earlier one is as good, unless it was late or was meant for just one key.
///
/// If the sequence is gone, no `keyed` request is called off in its place, since the user may mean another host's.
async fn take_sequence(session: &Session, void: &Request, keyed: &[(String, Request)]) -> Result<Settled> {
    let answer = keep_and_submit(session, void, None).await;
    let Some(Error::SequenceTaken(taken)) = answer.as_ref().err().and_then(|error| error.downcast_ref())
    else {
        return answer;
    };
    let (taker, time) = (taken.request(), taken.entry.time);
    let is_void = taker.operation() == Operation::Void && !taker.only_asks_at(time);
    let what = match taken.outcome() {
        _ if is_void && taker.tags().next().is_none() => return keep_and_submit(session, taker, None).await,
        _ if is_void => "the void of one idempotency key, which stops no other",
        Outcome::Fenced(_) => "a fence",
        _ => "another request",
    };
    let is_live = |(_, stored): &&(String, Request)| stored != taker && !taker.calls_off(stored, time);
    let advice = keyed.iter().filter(is_live).map(|(key, _)| match key.contains('\0') {
        true => "; a payroll of this outbox had it, so abandon that with a --deadline that has passed".into(),
        false => format!(
            "; this outbox had it for a key that can still pay, unless you run `epochal void --idempotency-key {}`",
            quoted(key)
        ),
    });
    bail!(NotVoided(what, taken.entry.position, advice.collect()))
}
