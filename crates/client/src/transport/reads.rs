//! Reads of balances on a stream.

use std::collections::HashSet;
use std::sync::Arc;

use epochal_api::{BalanceBatch, GetBalanceBatch, GetBalanceRequest};
use epochal_protocol::state_tree::{LeafProof, RECORDS_PER_LEAF};
use epochal_protocol::{
    Account, AccountId, Balance, ClientId, CommitProof, Freeze, FreezeProof, Hash, Invalid, LedgerHead,
    Position, codec,
};
use futures_util::Stream;
use parking_lot::Mutex;
use tonic::{Response, Status, Streaming};

use super::attempt::AttemptError;
use super::auth::Api;
use super::connection::Connection;
use super::method::{Method, Replies, Reply};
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

/// The leaves that prove the governors' freezes for a batch of answers. Each is verified once.
pub struct SharedLeaves {
    leaves: Vec<Arc<LeafProof>>,
    /// A leaf by its place in memory, and the index and the root that it has been verified for.
    verified: Mutex<HashSet<(usize, u64, Hash)>>,
}

impl SharedLeaves {
    fn freeze(&self, indexes: &[u32], owner: ClientId, root: &Hash) -> Result<Freeze, Invalid> {
        let leaves: Option<Vec<_>> =
            indexes.iter().map(|&at| self.leaves.get(at as usize).cloned()).collect();
        let leaves = leaves.and_then(|leaves| leaves.try_into().ok());
        let leaves = leaves.ok_or(Invalid::Shape("the governors' freeze is not proved; upgrade the node"))?;
        let mut verified = self.verified.lock();
        FreezeProof(leaves).read(owner, |leaf, address| {
            let claim = (Arc::as_ptr(leaf).addr(), address / RECORDS_PER_LEAF, *root);
            if !verified.contains(&claim) {
                leaf.record(address, root)?;
                verified.insert(claim);
            }
            Ok(())
        })
    }
}

impl Method for Read {
    const KIND: Kind = Kind::Reads;
    type Outgoing = GetBalanceBatch;
    type Incoming = BalanceBatch;
    /// A leaf whose proof is yet to be checked, and the verified head that it must lead to. The rest shows the freeze.
    type Evidence = (Balance, LedgerHead, Vec<u32>, Arc<SharedLeaves>);
    type Answer = (VerifiedBalance, CommitProof);

    fn request(&self) -> Option<&epochal_protocol::Request> {
        None
    }

    fn cost(&self) -> u32 {
        1
    }

    fn seen(&self) -> Position {
        self.seen
    }

    fn append(self, tag: Tag, message: &mut GetBalanceBatch) -> usize {
        message.calls.push(GetBalanceRequest {
            account: self.account.0,
            min_position: self.seen.0,
            tag,
            linearizable: false,
        });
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
        let leaves = message.leaves.iter().map(|leaf| codec::decode(leaf).map(Arc::new));
        let leaves = leaves.collect::<Result<_, _>>()?;
        let shared = Arc::new(SharedLeaves { leaves, verified: Mutex::default() });
        for answer in message.answers {
            let evidence = async {
                AttemptError::if_any(answer.problem)?;
                let balance: Balance = codec::decode(&answer.proof)?;
                let head = verifier.verify(&balance.commit_proof, sender).await?;
                let commit_proof = verifier.network.current().relied_on(balance.commit_proof);
                Ok::<_, AttemptError>((
                    Balance { commit_proof, ..balance },
                    head,
                    answer.freeze_leaves,
                    shared.clone(),
                ))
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

    fn accept(
        &self,
        (balance, head, indexes, shared): Self::Evidence,
    ) -> Result<(Self::Answer, Position), AttemptError> {
        if head.position < self.seen {
            return Err(AttemptError::Invalid("the balance is older than was asked".into()));
        }
        let account = balance.proof.account(self.account, &head.state_root)?;
        let frozen_by_bank = account.map(|account| account.frozen).unwrap_or_default();
        let frozen_by_governors = match balance.proof.owner_of(self.account) {
            Some(owner) => shared.freeze(&indexes, owner, &head.state_root)?,
            None => Freeze::default(),
        };
        let frozen = frozen_by_bank.with(frozen_by_governors);
        let account = account.map(|account| Account { frozen, ..account });
        let LedgerHead { epoch, position, time, .. } = head;
        let verified =
            VerifiedBalance { epoch, position, time, account, frozen_by_bank, frozen_by_governors };
        Ok(((verified, balance.commit_proof), head.position))
    }

    fn with_retries(answer: Self::Answer, _: u32) -> Self::Answer {
        answer
    }
}
