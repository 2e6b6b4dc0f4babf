//! What a node believes of the chain of checkpoints, and how firmly.
//!
//! The shell keeps it outside `data/` and `keys/`, and saves it before anything that follows from it. So neither a restart
//! nor the loss of those folders makes a node any more sure, or any less, than it was.
//!
//! [`LightClient`] has the rule of what is pinned. This adds what only a node has: it may have signed a checkpoint or
//! executed its close, and with a seat it must go on voting after a conflict.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec::{self, Malformed};
use epochal_protocol::{
    CertifiedCheckpoint, Checkpoint, Conflict, Epoch, Hash, Invalid, LedgerHead, LightClient, Seat, Time,
    TrustError,
};
use epochal_storage::Recovered;

/// A node's trust.
#[derive(Clone, Debug)]
pub struct Trust {
    /// The checkpoint whose digest the operator last gave.
    given: Arc<CertifiedCheckpoint>,
    light_client: LightClient,
    /// The light client's latest, with its signatures.
    latest: Arc<CertifiedCheckpoint>,
    /// The committee that signed it, if that is known.
    retired: Vec<Seat>,
    /// The checkpoint that our own ledger made to end the present epoch, if it did so before trust expired.
    executed: Option<Hash>,
    wariness: Wariness,
}

/// A conflict that the node has met. Only a digest settles it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Wariness {
    None,
    /// The node [is wary](Trust::is_wary).
    Fresh(Arc<Conflict>),
    /// The node is past it, or has since taken a close that it signed, or a quorum has named its checkpoint.
    Lapsed(Arc<Conflict>),
}

impl Trust {
    /// Starts from a checkpoint whose digest was given out of band.
    pub fn new(given: CertifiedCheckpoint) -> Result<Self, Invalid> {
        Self::renewed(given, Time(0))
    }

    /// Like [`Self::new`], on the terms of [`LightClient::renewed`].
    pub fn renewed(given: CertifiedCheckpoint, now: Time) -> Result<Self, Invalid> {
        let light_client = LightClient::renewed(given.checkpoint.clone(), now)?;
        let (latest, retired) = (Arc::new(given), Vec::new());
        Ok(Self {
            given: latest.clone(),
            light_client,
            latest,
            retired,
            executed: None,
            wariness: Wariness::None,
        })
    }

    /// Takes a new digest, which `older` is known to agree with, and keeps what that knew beyond it. Any conflict is over.
    pub fn continuing(mut self, mut older: Self) -> Self {
        let epoch = self.latest.checkpoint.epoch();
        if older.latest.checkpoint.epoch() > epoch {
            older.light_client.pin(epoch);
            return Self { given: self.given, wariness: Wariness::None, ..older };
        }
        if older.latest.checkpoint.epoch() == epoch {
            (self.retired, self.executed) = (older.retired, older.executed);
        } else if let Some(parent) =
            epoch.0.checked_sub(1).and_then(|before| older.light_client.known(Epoch(before)))
        {
            self.retired = parent.next.clone();
        }
        self
    }

    /// Advances to this checkpoint if it is the next one, and returns whether it did. After a conflict it goes on along
    /// the branch that it heard first, [in conflict](Self::conflict).
    pub fn hear(&mut self, certified: &CertifiedCheckpoint, now: Time) -> Result<bool, TrustError> {
        let is_own = self.executed == Some(certified.checkpoint.digest());
        self.take(certified, now, is_own)
    }

    /// Like [`Self::hear`], for a checkpoint that the node's keyring shows it to have reached before.
    pub fn recall(&mut self, certified: &CertifiedCheckpoint, now: Time) -> Result<bool, TrustError> {
        self.take(certified, now, true)
    }

    fn take(&mut self, certified: &CertifiedCheckpoint, now: Time, is_own: bool) -> Result<bool, TrustError> {
        let heard = match self.light_client.update(certified.clone(), now) {
            Err(TrustError::Expired { .. }) if is_own => {
                self.light_client.update_despite_expiry(certified.clone(), now)
            }
            heard => heard,
        };
        if let Some(conflict) = self.light_client.take_conflict() {
            self.on_conflict(conflict);
        }
        if heard == Ok(true) {
            self.move_to(certified);
        }
        heard
    }

    /// Advances to a checkpoint that this validator has signed, which pins it. `pinned` starts from it.
    pub(crate) fn pin_signed(&mut self, certified: &CertifiedCheckpoint, pinned: LightClient) {
        assert_eq!(*pinned.pinned(), certified.checkpoint);
        self.light_client = pinned;
        self.lapse();
        self.move_to(certified);
    }

    /// Ends the node's wariness. It stays in conflict.
    pub(crate) fn lapse(&mut self) {
        self.wariness = self.conflict().cloned().map_or(Wariness::None, Wariness::Lapsed);
    }

    /// Takes a conflict. One among checkpoints that lie ahead makes the node wary, and replaces one that has lapsed.
    pub(crate) fn on_conflict(&mut self, conflict: Arc<Conflict>) {
        if self.is_past(&conflict) {
            if self.conflict().is_none() {
                self.wariness = Wariness::Lapsed(conflict);
            }
        } else if !self.is_wary() {
            self.wariness = Wariness::Fresh(conflict);
        }
    }

    /// Whether the node has left the epoch whose end is disputed. Wariness then guards nothing. If the node took the forgery,
    /// the forgers chose the committee that it would wait for. If not, their keys can certify nothing that it would follow.
    pub(crate) fn is_past(&self, conflict: &Conflict) -> bool {
        conflict.parent.epoch() < self.latest.checkpoint.epoch()
    }

    /// Whether the node hears no strangers, so that time ends none of its hearings. That lasts from a conflict until it is
    /// past that, or takes a close that it has signed, or a quorum names its checkpoint. If it lasted longer, the seats that it
    /// would wait for might all be gone.
    pub(crate) fn is_wary(&self) -> bool {
        matches!(self.wariness, Wariness::Fresh(_))
    }

    /// Whether the latest checkpoint is known to have two successors. A conflict further on says nothing of the node's
    /// epoch, since it may lie on a forged branch that the node has since left.
    pub(crate) fn is_contested(&self) -> bool {
        self.conflict().is_some_and(|conflict| conflict.parent == self.latest.checkpoint)
    }

    fn move_to(&mut self, certified: &CertifiedCheckpoint) {
        let parent = std::mem::replace(&mut self.latest, Arc::new(certified.clone()));
        (self.retired, self.executed) = (parent.checkpoint.next.clone(), None);
        // A conflict that lay ahead has been reached.
        if let Some(conflict) = self.conflict().filter(|_| self.is_contested()) {
            self.on_conflict(conflict.clone());
        }
    }

    /// Our ledger has committed the close. Returns whether there is something new to save.
    pub(crate) fn on_close(&mut self, digest: Hash, now: Time) -> bool {
        self.light_client.check(now).is_ok() && self.executed.replace(digest) != Some(digest)
    }

    /// The checkpoint whose digest the operator last gave.
    pub fn given(&self) -> &CertifiedCheckpoint {
        &self.given
    }

    /// The checkpoint that began the node's epoch.
    pub fn latest(&self) -> &Arc<CertifiedCheckpoint> {
        &self.latest
    }

    /// The chain from the latest checkpoint that is pinned.
    pub fn light_client(&self) -> &LightClient {
        &self.light_client
    }

    /// The epochs whose checkpoints may erase the keys that they retire: those that are pinned. A ledger that has
    /// executed the close proves nothing, since retired keys could have led it there.
    ///
    /// A node in conflict may be signing a false history, so its signature vouches for no earlier checkpoint.
    pub(crate) fn may_erase(&self) -> RangeInclusive<Epoch> {
        let pinned = self.light_client.pinned().epoch();
        if self.conflict().is_some() { pinned..=pinned } else { Epoch(0)..=pinned }
    }

    /// The checkpoints that a keyring from a backup may have missed, oldest first. Each key is retired by the first that left
    /// it out, and so is erased no later than if the keyring had followed them. A node in conflict vouches for none.
    pub(crate) fn vouched_for(&self) -> impl Iterator<Item = &Checkpoint> {
        let heard = self.light_client.heard().iter().map(|certified| &certified.checkpoint);
        std::iter::once(self.light_client.pinned()).chain(heard).filter(|_| self.conflict().is_none())
    }

    /// The committee of the epoch before, or nobody if the node does not know it.
    pub(crate) fn retired(&self) -> &[Seat] {
        &self.retired
    }

    /// Two certified checkpoints between which the node cannot choose, until its operator gives it a digest.
    pub fn conflict(&self) -> Option<&Arc<Conflict>> {
        match &self.wariness {
            Wariness::None => None,
            Wariness::Fresh(conflict) | Wariness::Lapsed(conflict) => Some(conflict),
        }
    }

    /// Whether the disks hold a checkpoint or a ledger that this trust rules out, or a signature that rules out what it
    /// has only heard. A backup could otherwise lead a validator away from the checkpoint that it signed.
    pub fn rules_out(&self, recovered: &Recovered) -> bool {
        let known = |epoch| {
            let given = Some(&self.given.checkpoint).filter(|given| given.epoch() == epoch);
            self.light_client.known(epoch).or(given)
        };
        let kept = recovered.checkpoints.as_ref().map(|(latest, _)| &**latest);
        let recorded = recovered.signing.as_ref().map(|(keyring, _)| keyring.checkpoint());
        let head = recovered.state.as_ref().map(|state| state.ledger.tip().ledger_head);
        let is_rival_to_signed = |heard: &Checkpoint| {
            recovered.signing.as_ref().is_some_and(|(_, record)| {
                record.epoch() == heard.epoch()
                    && record.signed_checkpoint().is_some_and(|signed| signed != heard.digest())
            })
        };
        kept.into_iter().chain(recorded).any(|held| is_off_chain(&held.checkpoint, known))
            || self.light_client.heard().iter().any(|heard| is_rival_to_signed(&heard.checkpoint))
            || head.is_some_and(|head| is_past_close(&head, known) || self.outruns(&head))
    }

    /// Whether a ledger of an earlier epoch than a checkpoint that is beyond doubt has gone as far as that. Only retired keys can have
    /// taken it there.
    fn outruns(&self, head: &LedgerHead) -> bool {
        let closes = [&self.given.checkpoint, self.light_client.pinned()].map(|it| it.ledger_head);
        closes.iter().any(|close| head.epoch < close.epoch && head.position >= close.position)
    }

    /// Encodes it for the disk. The shell adds a checksum.
    pub fn encode(&self) -> Vec<u8> {
        let Self { given, light_client, latest, retired, executed, wariness } = self;
        codec::encode(&(given, light_client.save(), latest, retired, executed, wariness))
    }

    /// Decodes the output of [`Self::encode`]. No signature is verified again.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (given, saved, latest, retired, executed, wariness) = codec::decode(bytes)?;
        let light_client = LightClient::resume(saved).map_err(|flaw| Malformed(flaw.to_string()))?;
        Ok(Self { given, light_client, latest, retired, executed, wariness })
    }
}

/// Whether the chain that is `known` has another checkpoint for this epoch, or one beside it that is not linked to it.
pub fn is_off_chain<'a>(checkpoint: &Checkpoint, known: impl Fn(Epoch) -> Option<&'a Checkpoint>) -> bool {
    let epoch = checkpoint.epoch();
    let parent = epoch.0.checked_sub(1).and_then(|before| known(Epoch(before)));
    known(epoch).is_some_and(|ours| ours != checkpoint)
        || known(epoch.next()).is_some_and(|child| !child.descends_from(checkpoint.digest()))
        || parent.is_some_and(|parent| !checkpoint.descends_from(parent.digest()))
}

/// Whether a ledger has gone as far as the chain that is `known` closed its epoch, and not by that close.
pub fn is_past_close<'a>(head: &LedgerHead, known: impl Fn(Epoch) -> Option<&'a Checkpoint>) -> bool {
    known(head.epoch)
        .is_some_and(|close| head.position >= close.ledger_head.position && *head != close.ledger_head)
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Certifiable, Position, QuorumSignature};
    use epochal_storage::RecoveredState;

    use super::*;
    use crate::testing::genesis;

    #[test]
    fn a_ledger_of_a_long_retired_epoch_is_ruled_out_once_it_is_as_long_as_a_trusted_checkpoint() {
        let (first, ledger) = genesis(&[1; 4]).in_memory().unwrap();
        let state = Some(RecoveredState { ledger, commit_proof: None, blocks: Vec::new() });
        let (gaps, evidence) = Default::default();
        let recovered = Recovered {
            signing: None,
            state,
            last_commit: None,
            checkpoints: None,
            gaps,
            evidence,
            has_turn: false,
        };
        let is_ruled_out_by = |position| {
            let ledger_head = LedgerHead { epoch: Epoch(3), position, ..first.ledger_head };
            let later = Checkpoint { ledger_head, ..first.clone() }.certified_by(QuorumSignature::NONE);
            Trust::new(later).unwrap().rules_out(&recovered)
        };
        assert_eq!([Position(1), Position(0)].map(is_ruled_out_by), [false, true]);
    }
}
