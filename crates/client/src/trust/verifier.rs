//! One client's view of the ledger: the network that it trusts, and how far it has seen.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochal_protocol::{CommitProof, Epoch, LedgerHead, Position};
use parking_lot::{Mutex, RwLock};
use tokio::time::timeout;

use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::pool::Pool;
use crate::trust::address_book::AddressBook;
use crate::trust::fence::{Fence, Fenced};
use crate::trust::following::Poll;
use crate::trust::polls::CheckpointPoller;
use crate::trust::seen::{Seen, SeenWriter};
use crate::vouching::limits::POLL_GAP;
use crate::{Error, Network, Stage, now};

/// Verifies commit proofs for one client.
pub struct Verifier {
    pub network: Network,
    pool: Arc<Pool>,
    polls: RwLock<Arc<CheckpointPoller>>,
    verified: Mutex<Seen>,
    /// The highest position that the caller has vouched for.
    given: AtomicU64,
    /// Where the position outlives the process, if anywhere.
    pub disk: OnceLock<SeenWriter>,
    /// The renewals that it obeys, if it has a trust file.
    pub fence: OnceLock<Arc<Fence>>,
    /// Held by the one call that polls for a renewal's checkpoint.
    catching_up: tokio::sync::Mutex<()>,
    /// Held while the endpoints that were too slow for a question about their ledger heads are still awaited.
    pub stragglers: Arc<tokio::sync::Mutex<()>>,
}

impl Verifier {
    pub fn new(network: Network, pool: Arc<Pool>) -> Self {
        let polls = network.polls_of(&pool, false).into();
        Self {
            network,
            pool,
            polls,
            verified: Mutex::default(),
            given: 0.into(),
            disk: OnceLock::new(),
            fence: OnceLock::new(),
            catching_up: Default::default(),
            stragglers: Arc::default(),
        }
    }

    /// Call it when the pool's endpoints have changed.
    pub fn follow_pool(&self, follows_committee: bool) {
        let mut polls = self.polls.write();
        *polls = self.network.polls_of(&self.pool, follows_committee);
    }

    /// Where the committee is, if the client reads that.
    pub fn address_book(&self) -> Option<Arc<AddressBook>> {
        self.polls.read().book.clone()
    }

    /// Keeps what its endpoints have said of themselves beside this trust file.
    pub fn keep_owners_beside(&self, trust_file: &Path) {
        self.polls.read().owners.keep_beside(trust_file);
    }

    /// The poller that it shares with the clients of the same profile.
    pub fn polls(&self) -> Arc<CheckpointPoller> {
        self.polls.read().clone()
    }

    /// Begins a call, unless a renewal has fenced this client off. Returns the epoch of the oldest checkpoint under which the
    /// call can verify anything, for [`Self::release`].
    pub async fn admit(&self, deadline: Duration) -> Result<Epoch, Error> {
        let Some(fence) = self.fence.get() else { return Ok(Epoch(0)) };
        let check = || {
            let trust = self.network.current();
            fence.check(&trust).map(|_| trust.latest().epoch())
        };
        match check() {
            Err(Fenced::Behind) => {
                let catch_up = async {
                    let _alone = self.catching_up.lock().await;
                    if matches!(check(), Err(Fenced::Behind)) {
                        self.poll_all().await;
                    }
                };
                let _ = Box::pin(timeout(deadline, catch_up)).await;
                check()
            }
            checked => checked,
        }
        .map_err(|fenced| fenced.at(Stage::NotSent))
    }

    /// Ends a call. What it verified before trust had reached a renewal's checkpoint may be forged, even if trust has by now.
    pub fn release(&self, admitted_at: Epoch) -> Result<(), Error> {
        let Some(fence) = self.fence.get() else { return Ok(()) };
        let is_too_early = match fence.check(&self.network.current()) {
            Err(Fenced::Behind) => true,
            checked => admitted_at < checked.map_err(|fenced| fenced.at(Stage::Pending))?,
        };
        if is_too_early {
            let reason = "trust was renewed during the call".into();
            return Err(Error::Unknown { code: None, stage: Stage::Pending, reason });
        }
        Ok(())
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
    ///
    /// Trust may have slept through a close, after which retired keys could forge answers. So nothing is believed unless
    /// enough endpoints that have caught up have lately had the chance to say so.
    pub async fn verify(&self, proof: &CommitProof, sender: &Connection) -> Result<LedgerHead, AttemptError> {
        let is_fresh = self.await_fresh_poll().await;
        let head = self.network.verify(proof, sender).await?;
        if is_fresh { Ok(self.note(head)) } else { Err(self.polls().unconfirmed()) }
    }

    /// The same, for a caller that relies on the head's log alone. That needs no fresh poll if enough endpoints hold the
    /// same log, so receipts can be had while the network is halted.
    pub async fn verify_log(
        &self,
        proof: &CommitProof,
        sender: &Connection,
    ) -> Result<LedgerHead, AttemptError> {
        let is_worth_waiting = {
            let polls = self.polls.read();
            !polls.schedule.has_failed() || polls.schedule.is_fresh(now())
        };
        let is_fresh = is_worth_waiting && self.await_fresh_poll().await;
        let head = self.network.verify(proof, sender).await?;
        if !is_fresh {
            let polls = self.polls();
            self.poll_if_due();
            if !Box::pin(polls.holders.are_enough(&head, &sender.endpoint, self.pool.access())).await {
                return Err(polls.unconfirmed());
            }
        }
        Ok(self.note(head))
    }

    fn note(&self, head: LedgerHead) -> LedgerHead {
        let mut verified = self.verified.lock();
        if head.epoch > verified.epoch {
            *verified = Seen { epoch: head.epoch, position: head.position };
        }
        head
    }

    /// Waits for one poll at most.
    async fn await_fresh_poll(&self) -> bool {
        if self.polls.read().schedule.is_fresh(now()) {
            return true;
        }
        let polls = self.polls.read().clone();
        let ended = polls.next_end();
        if !polls.schedule.is_fresh(now()) {
            self.poll_if_due();
            // Another client's poll dies with that client's runtime.
            let _ = timeout(POLL_GAP, ended).await;
        }
        polls.schedule.is_fresh(now())
    }

    /// Starts a poll for checkpoints, if one is due.
    pub fn poll_if_due(&self) {
        let polls = self.polls.read();
        if let Some(asked) = polls.schedule.claim(now(), &polls.endpoints) {
            tokio::spawn(self.poll(polls.clone()).run(asked));
        }
    }

    /// Polls every endpoint now, with the result of [`Poll::run`].
    pub async fn poll_all(&self) -> Option<bool> {
        let polls = self.polls.read().clone();
        Box::pin(self.poll(polls.clone()).run(polls.endpoints.clone())).await
    }

    fn poll(&self, polls: Arc<CheckpointPoller>) -> Poll {
        let Seen { epoch, position } = self.verified();
        Poll {
            network: self.network.clone(),
            polls,
            access: self.pool.access().clone(),
            seen: (epoch, position),
        }
    }
}
