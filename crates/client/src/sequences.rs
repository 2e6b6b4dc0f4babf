//! The sequences that a sender has used.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetSequenceRequest;
use epochal_protocol::{
    ClientId, LedgerHead, MemberId, Position, PublicKey, RequestId, Sender, Sequence, Sequences, SlotProof,
    TagsKept, codec,
};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::policy::Validator;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::{Client, Error, limits};

impl Client {
    /// The sequences that a sender has used, with proof, and no older than anything that this client has verified.
    ///
    /// A proof can still be stale, which would waste requests. So it is the newest that up to three validators give promptly.
    pub async fn sequences(&self, sender: Sender, deadline: Duration) -> Result<Sequences, Error> {
        Ok(self.sequences_and_tags(sender, deadline).await?.0)
    }

    /// The same, with whether the ledger kept tags at that moment.
    pub async fn sequences_and_tags(
        &self,
        sender: Sender,
        deadline: Duration,
    ) -> Result<(Sequences, TagsKept), Error> {
        let (admitted_at, seen) = (self.admit(deadline).await?, self.min_position()?);
        let attempt =
            |connection: Arc<Connection>| async move { self.window(sender, seen, &connection).await };
        let (first, _) = self.ask(deadline, attempt).await?;
        let mut others = self.pool().endpoints();
        others.retain(|endpoint| !Arc::ptr_eq(endpoint, &first.source));
        others.sort_by_key(|endpoint| endpoint.health().fault().is_some());
        let opinions = others.into_iter().take(limits::SECOND_OPINIONS).map(|endpoint| async move {
            let connection = Connection::new(endpoint, self.pool().access());
            let opinion =
                timeout(limits::SECOND_OPINION_TIMEOUT, self.window(sender, seen, &connection)).await;
            opinion.inspect_err(|_| self.pool().suspect(connection.endpoint.clone())).ok()?.ok()
        });
        let newer = |a: Window, b: Window| if b.position > a.position { b } else { a };
        let newest = join_all(opinions).await.into_iter().flatten().fold(first, newer);
        self.release(admitted_at, Ok((newest.used, newest.tags)))
    }

    /// Sequences to sign above, for a caller that signs again only once a receipt shows that its sequence was taken.
    ///
    /// They are those of [`Self::sequences`], unless no state can be believed for half of the deadline. They may then be too low.
    pub async fn sequences_to_try(&self, sender: Sender, deadline: Duration) -> Result<Sequences, Error> {
        let from_receipt = async {
            sleep(deadline / 2).await;
            self.sequence_after_a_receipt(sender, deadline / 2).await
        };
        tokio::select! {
            proved = self.sequences(sender, deadline) => proved,
            Ok(Some(next)) = from_receipt => Ok(Sequences { floor: next, next }),
        }
    }

    /// A state for which too few vouch may be forged, and a request under a far sequence could be neither settled nor voided.
    /// But receipts are still believed, so its floor is taken if the sequence before has one.
    async fn sequence_after_a_receipt(
        &self,
        sender: Sender,
        deadline: Duration,
    ) -> Result<Option<Sequence>, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            let proof = fetch_slot(sender, seen, &connection).await?;
            let head = self.verifier().verify_log(&proof.commit_proof, &connection).await?;
            Ok(proof.sequences(sender, &head.state_root)?)
        };
        let Some(Sequences { floor, .. }) = self.ask(deadline, attempt).await?.0 else { return Ok(None) };
        let Some(sequence) = floor.0.checked_sub(1).map(Sequence) else { return Ok(Some(floor)) };
        Ok(self.receipt(RequestId { sender, sequence }, deadline).await?.map(|_| floor))
    }

    /// The member that a client belongs to, with proof. That never changes.
    pub async fn member_of(&self, client: ClientId, deadline: Duration) -> Result<MemberId, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            let (proof, head) = self.slot(Sender::Client(client), seen, &connection).await?;
            let member = proof.member_of(client, &head.state_root)?;
            member.ok_or_else(|| AttemptError::Invalid("it proves that there is no such client".into()))
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }

    /// The key that signs for a client, with proof. It is `None` if the client is revoked or does not exist.
    pub async fn key_of(&self, client: ClientId, deadline: Duration) -> Result<Option<PublicKey>, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            let (proof, head) = self.slot(Sender::Client(client), seen, &connection).await?;
            Ok(proof.key_of(client, &head.state_root)?)
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }

    /// The proof of a sender's window, and the verified ledger head to hold it against.
    pub(crate) async fn slot(
        &self,
        sender: Sender,
        seen: Position,
        connection: &Connection,
    ) -> Result<(SlotProof, LedgerHead), AttemptError> {
        let proof = fetch_slot(sender, seen, connection).await?;
        let head = self.verify_fresh(&proof.commit_proof, seen, connection).await?;
        Ok((proof, head))
    }

    async fn window(
        &self,
        sender: Sender,
        seen: Position,
        connection: &Connection,
    ) -> Result<Window, AttemptError> {
        let (proof, head) = self.slot(sender, seen, connection).await?;
        let used = proof.sequences(sender, &head.state_root)?;
        let used =
            used.ok_or_else(|| AttemptError::Invalid("it proves that there is no such sender".into()))?;
        let tags = proof.tags_kept(&head.state_root)?;
        self.has_verified(head.position);
        Ok(Window { used, tags, position: head.position, source: connection.endpoint.clone() })
    }
}

/// The proof of a sender's window, unverified.
async fn fetch_slot(
    sender: Sender,
    seen: Position,
    connection: &Connection,
) -> Result<SlotProof, AttemptError> {
    let call = GetSequenceRequest { sender: sender.to_string(), min_position: seen.0 };
    let answer = connection.api()?.get_sequence(call).await?.into_inner();
    AttemptError::if_any(answer.problem).map_err(|error| error.excused_if(answer.position < seen.0))?;
    Ok(codec::decode(&answer.proof)?)
}

/// One node's verified answer.
struct Window {
    used: Sequences,
    tags: TagsKept,
    position: Position,
    source: Arc<Endpoint>,
}
