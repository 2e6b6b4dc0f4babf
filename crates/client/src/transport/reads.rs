//! Reads of balances on a stream.

use epochal_api::{BalanceBatch, GetBalanceBatch, GetBalanceRequest};
use epochal_protocol::{AccountId, Balance, CommitProof, LedgerHead, Position, codec};
use futures_util::Stream;
use tonic::{Response, Status, Streaming};

use super::attempt::AttemptError;
use super::auth::Api;
use super::connection::Connection;
use super::method::{Key, Method, Replies, Reply};
use crate::VerifiedBalance;
use crate::policy::{Kind, Tag};
use crate::trust::verifier::Verifier;

/// The most that a read takes in a batch.
const READ_BYTES: usize = 36;

#[derive(Clone)]
pub struct Read {
    pub account: AccountId,
    pub seen: Position,
}

impl Method for Read {
    const KIND: Kind = Kind::Reads;
    type Outgoing = GetBalanceBatch;
    type Incoming = BalanceBatch;
    /// A leaf whose proof is yet to be checked, and the verified head that it must lead to.
    type Evidence = (Balance, LedgerHead);
    type Answer = (VerifiedBalance, CommitProof);

    fn key(&self) -> Option<Key> {
        None
    }

    fn cost(&self) -> u32 {
        1
    }

    fn seen(&self) -> Position {
        self.seen
    }

    fn append(self, tag: Tag, message: &mut GetBalanceBatch) -> usize {
        message.calls.push(GetBalanceRequest { account: self.account.0, min_position: self.seen.0, tag });
        READ_BYTES
    }

    async fn open(
        api: Api,
        messages: impl Stream<Item = GetBalanceBatch> + Send + 'static,
    ) -> Result<Response<Streaming<BalanceBatch>>, Status> {
        api.max_decoding_message_size(crate::limits::MAX_BATCH_RESPONSE_BYTES).balance_batches(messages).await
    }

    async fn verify(
        message: BalanceBatch,
        verifier: &Verifier,
        sender: &Connection,
    ) -> Result<Replies<Self::Evidence>, AttemptError> {
        let mut replies = Vec::with_capacity(message.answers.len());
        for answer in message.answers {
            let evidence = async {
                AttemptError::if_any(answer.problem)?;
                let balance: Balance = codec::decode(&answer.proof)?;
                let head = verifier.verify(&balance.commit_proof, sender).await?;
                let commit_proof = verifier.network.current().relied_on(balance.commit_proof);
                Ok::<_, AttemptError>((Balance { commit_proof, ..balance }, head))
            };
            let reply = match evidence.await {
                Ok(evidence) => Reply::Proved(evidence),
                Err(error) if error.refusal().is_some() => Reply::Failed(error, Position(answer.position)),
                Err(error) => return Err(error),
            };
            replies.push((answer.tag, reply));
        }
        Ok(Replies { credit: message.credit.unwrap_or_default(), replies })
    }

    fn accept(&self, (balance, head): Self::Evidence) -> Result<(Self::Answer, Position), AttemptError> {
        if head.position < self.seen {
            return Err(AttemptError::Invalid("the balance is older than was asked".into()));
        }
        let account = balance.proof.account(self.account, &head.state_root)?;
        let verified =
            VerifiedBalance { epoch: head.epoch, position: head.position, time: head.time, account };
        Ok(((verified, balance.commit_proof), head.position))
    }

    fn with_retries(answer: Self::Answer, _: u32) -> Self::Answer {
        answer
    }
}
