//! The way of a checkpoint from a peer or a stranger, through the keeper of trust, into the next epoch.

use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Invalid, PublicKey, TrustError};

use super::Replica;

impl Replica {
    /// Enters the next epoch if this checkpoint begins it.
    pub(super) fn take_checkpoint(&mut self, certified: CertifiedCheckpoint) -> Result<(), TrustError> {
        let own = self.own_close();
        let successor = |signed: &Checkpoint| self.epoch.handover().take_successor(signed);
        if let Some(certified) =
            self.trust.take_checkpoint(&self.cx, own, certified, successor, &mut self.out)?
        {
            self.enter_epoch(certified);
        }
        Ok(())
    }

    /// Returns whether the checkpoints that the peer has sent after this one are worth looking at.
    fn take_from_peer(&mut self, from: PublicKey, certified: &CertifiedCheckpoint) -> Result<bool, Invalid> {
        let Err(error) = self.take_checkpoint(certified.clone()) else { return Ok(true) };
        self.trust.on_rejected_from(self.cx.now, from, error, &mut self.peers, &mut self.out)?;
        Ok(false)
    }

    pub(super) fn on_checkpoints(
        &mut self,
        from: PublicKey,
        page: Vec<Arc<CertifiedCheckpoint>>,
    ) -> Result<(), Invalid> {
        if self.catch_up.backfill().on_checkpoints(&page, self.cx.now, &mut self.out)? {
            self.on_history_changed();
        }
        for (nth, certified) in page.iter().enumerate() {
            if certified.checkpoint.epoch() == self.cx.epoch() {
                self.trust.hold(from, &page[nth..], self.cx.now);
                self.follow_checkpoints();
                break;
            }
            if !self.take_from_peer(from, certified)? {
                return Ok(());
            }
        }
        self.trust.ask_for_next_page(&self.cx, from, &page, &mut self.out);
        Ok(())
    }

    pub(super) fn follow_checkpoints(&mut self) {
        while !self.has_halted() {
            if let Some(head) = self.head_in_hand()
                && self.trust.awaits_own_close(head, &mut self.out)
            {
                return;
            }
            let (own, handover) = (self.own_close(), self.epoch.handover());
            let heard =
                self.trust.poll(&self.cx, own, |seat| handover.digest_of(seat), &self.peers, &mut self.out);
            let Some((from, certified)) = heard else { return };
            let taken = self.take_from_peer(from, &certified);
            if taken != Ok(true) {
                self.trust.dismiss(&from);
            }
            if let Err(invalid) = taken {
                self.ban(from, invalid);
            }
        }
    }

    pub(super) fn ask_after_a_stall(&mut self) {
        if self.trust.on_commit(&self.cx, self.own_close(), self.safety.committed_height()) {
            self.ping_every_seat();
            self.out.wake();
        }
    }

    pub(super) fn hear_strangers(&mut self) {
        let (own, is_stalled) = (self.own_close(), self.is_stalled());
        let Some(chain) = self.trust.hear_strangers(&self.cx, own, is_stalled, &self.peers, &mut self.out)
        else {
            return;
        };
        for certified in chain {
            if let Err(error) = self.take_checkpoint(Arc::unwrap_or_clone(certified)) {
                return self.trust.on_rejected(&error);
            }
        }
        if self.trust.let_in(self.cx.now) {
            self.choose_peers();
        }
    }
}
