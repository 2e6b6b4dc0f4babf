//! One client's view of the ledger: the network that it trusts, and how far it has seen.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use epochal_protocol::{CommitProof, Epoch, LedgerHead, Position};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::pool::Pool;
use crate::trust::cross_check;
use crate::{Network, limits, now};

/// How far a client has verified the log. Of two, the one with the later epoch is further.
///
/// The epoch is there because retired keys can vouch for any position. Once the epoch's checkpoint is known, a position
/// beyond its end is disregarded, or no honest node could ever answer again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seen {
    /// The epoch of the latest committee whose certificate was verified.
    pub epoch: Epoch,
    /// The highest position that was verified.
    pub position: Position,
}

/// Verifies commit proofs for one client.
pub struct Verifier {
    pub network: Network,
    pool: Arc<Pool>,
    verified: Mutex<Seen>,
    /// The highest position that the caller has vouched for.
    given: AtomicU64,
}

impl Verifier {
    pub fn new(network: Network, pool: Arc<Pool>) -> Self {
        Self { network, pool, verified: Mutex::default(), given: 0.into() }
    }

    /// No read that starts now may be older.
    pub fn seen(&self) -> Position {
        let Seen { epoch, position } = self.verified();
        let closed = self.network.current().latest().ledger_head;
        let verified = if epoch <= closed.epoch { position.min(closed.position) } else { position };
        verified.max(Position(self.given.load(Relaxed)))
    }

    pub fn verified(&self) -> Seen {
        *self.verified.lock()
    }

    pub fn resume(&self, seen: Seen) {
        let mut verified = self.verified.lock();
        *verified = seen.max(*verified);
    }

    pub fn has_seen(&self, position: Position) {
        self.given.fetch_max(position.0, Relaxed);
    }

    /// The position must lie under a ledger head that [`Self::verify`] has returned.
    pub fn has_verified(&self, position: Position) {
        let mut verified = self.verified.lock();
        verified.position = position.max(verified.position);
    }

    /// The ledger head that a commit proof makes final. Any checkpoints that it needs are fetched from its sender.
    pub async fn verify(&self, proof: &CommitProof, sender: &Connection) -> Result<LedgerHead, AttemptError> {
        self.await_fresh_poll().await;
        let head = self.network.verify(proof, sender).await?;
        let mut verified = self.verified.lock();
        if head.epoch > verified.epoch {
            *verified = Seen { epoch: head.epoch, position: head.position };
        }
        Ok(head)
    }

    /// Trust may have slept through a close, after which retired keys could forge answers. So nothing is believed unless
    /// several validators have lately had the chance to say so.
    async fn await_fresh_poll(&self) {
        let polls = self.network.polls();
        while !polls.is_fresh(now()) {
            let ended = polls.next_end();
            if polls.is_fresh(now()) {
                break;
            }
            self.poll_if_due();
            // Another client's poll dies with that client's runtime.
            let _ = timeout(limits::POLL_GAP, ended).await;
        }
    }

    /// Starts a poll for checkpoints, if one is due.
    pub fn poll_if_due(&self) {
        let (network, now) = (&self.network, Instant::now());
        if !network.polls().is_due(now) {
            return;
        }
        let all = self.pool.endpoints();
        if !all.is_empty()
            && let Some(nth) = network.polls().claim(now)
        {
            let turn = all.iter().cycle().skip(nth * limits::POLL_WIDTH % all.len());
            let some = turn.take(limits::POLL_WIDTH.min(all.len())).cloned().collect();
            let (network, access) = (network.clone(), self.pool.access().clone());
            tokio::spawn(async move { cross_check::poll(&network, some, &access).await });
        }
    }
}
