//! The light client, which decides whose signatures to believe. SDKs, observers and validators all use it.
//!
//! It starts from a checkpoint that was obtained out of band, and follows the chain of checkpoints forward,
//! each certified by the committee that the one before seated. Only the latest committee can prove a commit.
//! Older history counts only by inclusion under a root that the latest committee or checkpoint vouches for,
//! so the keys of a retired committee are of no use against a client that is up to date.
//!
//! A client that has been away for long could still be led astray with such keys (a long-range attack). So
//! trust expires after a *trusting period* that is shorter than the unbonding period, as in Braithwaite et
//! al., *A Tendermint Light Client* (2020).
//!
//! A forger chooses all that a checkpoint states, its time and its period included. So a checkpoint is *pinned*
//! only by what its holder knows at first hand: it was given the digest out of band, it signed the
//! checkpoint in the closing committee, or it has held it for a trusting period by its own clock. A rival to a pinned
//! checkpoint is overruled. A rival to any other is a conflict.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CertifiedCheckpoint, Checkpoint, CommitProof, Committee, Epoch, Invalid, LedgerHead, Time};

/// Why [`LightClient`] would not accept something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    /// The light client lacks checkpoints. Fetch them, and try again.
    #[error(
        "it rests on the checkpoint of epoch {needs}, which is not yet known here; fetch the checkpoints up to it"
    )]
    Behind {
        /// The epoch of the last checkpoint that it needs.
        needs: Epoch,
    },
    /// The proof is by a committee that has since retired. Ask for a newer proof.
    #[error(
        "it is certified by the committee of epoch {proven}, which has retired; ask for it again under a later proof"
    )]
    Retired {
        /// The epoch of the proof.
        proven: Epoch,
    },
    /// The checkpoint contradicts the pinned one, so it is false whoever signed it.
    #[error("it contradicts the checkpoint of epoch {pinned}, which is beyond doubt")]
    Overruled {
        /// The epoch of the pinned checkpoint.
        pinned: Epoch,
    },
    /// The checkpoint is on another branch, which forks somewhere after the pinned checkpoint.
    #[error(
        "it follows a checkpoint other than ours; fetch the checkpoints from epoch {from} on to find the fork"
    )]
    Diverges {
        /// The first epoch at which the branches could differ.
        from: Epoch,
    },
    /// The trusting period of the latest checkpoint has ended.
    #[error(
        "the trusted checkpoint, of epoch {epoch}, is older than the trusting period; \
         get the digest of a recent one from a source that you trust, and start from that"
    )]
    Expired {
        /// The epoch of that checkpoint.
        epoch: Epoch,
    },
    /// A committee certified two checkpoints, so a third or more of its stake is Byzantine. The light client
    /// accepts nothing further.
    #[error(
        "one committee certified two checkpoints for epoch {}; keep the evidence, \
         get the digest of a recent checkpoint from a source that you trust, and start from that",
        .0.rival.checkpoint.epoch()
    )]
    Conflict(Arc<Conflict>),
    /// A signature or a proof does not verify.
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

/// Evidence that the committee which `parent` seated has certified two checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conflict {
    /// The last checkpoint that the two branches share.
    pub parent: Checkpoint,
    /// The checkpoint that was accepted first.
    pub ours: CertifiedCheckpoint,
    /// The other checkpoint for the same epoch.
    pub rival: CertifiedCheckpoint,
}

/// All that a [`LightClient`] knows, in the form in which it is saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedTrust {
    /// The latest checkpoint that is pinned.
    pub pinned: Checkpoint,
    /// When that was [renewed](LightClient::renewed) though it had expired, or else zero.
    pub renewed_at: Time,
    /// The checkpoints after it, each with the time when it was taken. After a conflict the rival comes last.
    pub heard: Vec<(Time, Arc<CertifiedCheckpoint>)>,
}

/// Follows the chain of committees from a trusted checkpoint, and verifies commit proofs against the latest.
#[derive(Clone, Debug)]
pub struct LightClient {
    /// The latest checkpoint that is pinned.
    pinned: Arc<Checkpoint>,
    renewed_at: Time,
    /// The checkpoints after that one, which rest on signatures alone.
    heard: Vec<Arc<CertifiedCheckpoint>>,
    /// When each of those was taken, by the holder's own clock. The times never fall.
    heard_at: Vec<Time>,
    committee: Arc<Committee>,
    conflict: Option<Arc<Conflict>>,
    was_loaded: bool,
}

/// A checkpoint states any period that its signers like.
fn seconds_after(time: Time, seconds: u64) -> Time {
    Time(time.0.saturating_add(seconds.saturating_mul(1_000_000)))
}

impl LightClient {
    /// Starts from a checkpoint that is pinned.
    pub fn new(pinned: Checkpoint) -> Result<Self, Invalid> {
        Self::renewed(pinned, Time(0))
    }

    /// Like [`Self::new`], but the trusting period runs from `now`. It is for an operator who has just been given the
    /// digest, after an outage in which no later checkpoint was made. A digest that is given at every start must not
    /// come this way, or it would never expire.
    pub fn renewed(pinned: Checkpoint, now: Time) -> Result<Self, Invalid> {
        let committee = Arc::new(pinned.next_committee()?);
        let (heard, heard_at) = Default::default();
        Ok(Self {
            pinned: Arc::new(pinned),
            renewed_at: now,
            heard,
            heard_at,
            committee,
            conflict: None,
            was_loaded: false,
        })
    }

    /// Everything that [`Self::load`] needs.
    pub fn save(&self) -> SavedTrust {
        let mut heard: Vec<_> = self.heard_at.iter().copied().zip(self.heard.iter().cloned()).collect();
        heard.extend(self.conflict.iter().map(|conflict| (Time(0), Arc::new(conflict.rival.clone()))));
        SavedTrust { pinned: Checkpoint::clone(&self.pinned), renewed_at: self.renewed_at, heard }
    }

    /// Verifies every signature again. Expiry and a conflict show when the light client is used.
    pub fn load(SavedTrust { pinned, renewed_at, heard }: SavedTrust) -> Result<Self, TrustError> {
        let mut light_client = Self { was_loaded: true, ..Self::renewed(pinned, renewed_at)? };
        for (at, certified) in heard {
            match light_client.update_despite_expiry(Arc::unwrap_or_clone(certified), at) {
                Ok(_) | Err(TrustError::Conflict(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(light_client)
    }

    /// Like [`Self::load`], for what was saved without a conflict and under a checksum. It checks only the hash links.
    pub fn resume(SavedTrust { pinned, renewed_at, heard }: SavedTrust) -> Result<Self, Invalid> {
        let (heard_at, heard): (Vec<_>, Vec<_>) = heard.into_iter().unzip();
        let mut latest = &pinned;
        for CertifiedCheckpoint { checkpoint, .. } in heard.iter().map(Arc::as_ref) {
            if checkpoint.previous != latest.digest() {
                return Err(Invalid::Shape("the checkpoints are no chain"));
            }
            latest = checkpoint;
        }
        let committee = Arc::new(latest.next_committee()?);
        Ok(Self {
            pinned: Arc::new(pinned),
            renewed_at,
            heard,
            heard_at,
            committee,
            conflict: None,
            was_loaded: true,
        })
    }

    /// Takes in what another holder of the same trust has learned, as far as this one does not overrule it. Two
    /// branches make a conflict, as they would have if one holder had heard both.
    pub fn merge(&mut self, other: &Self, now: Time) {
        for (at, certified) in other.save().heard {
            if self.update_despite_expiry(Arc::unwrap_or_clone(certified), at).is_err() {
                break;
            }
        }
        if self.check(now).is_ok() {
            self.pin_by_age(now);
        }
    }

    /// Whether it began as [`SavedTrust`], and not as a checkpoint that was given out of band.
    pub fn was_loaded(&self) -> bool {
        self.was_loaded
    }

    /// The checkpoint that is trusted without signatures.
    pub fn pinned(&self) -> &Checkpoint {
        &self.pinned
    }

    /// The checkpoints after the pinned one.
    pub fn heard(&self) -> &[Arc<CertifiedCheckpoint>] {
        &self.heard
    }

    /// The newest checkpoint that has been accepted.
    pub fn latest(&self) -> &Checkpoint {
        self.heard.last().map_or(&self.pinned, |certified| &certified.checkpoint)
    }

    /// The only committee whose signatures count.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Fails once trust has expired or has met a conflict.
    pub fn check(&self, now: Time) -> Result<(), TrustError> {
        match &self.conflict {
            Some(conflict) => Err(TrustError::Conflict(conflict.clone())),
            None if now > self.sound_until() => Err(TrustError::Expired { epoch: self.latest().epoch() }),
            None => Ok(()),
        }
    }

    /// The end of the trusting period, or zero after a conflict.
    pub fn sound_until(&self) -> Time {
        let Checkpoint { ledger_head, trusting_seconds, .. } = self.latest();
        // A checkpoint that is dated ahead must not keep trust alive while nobody is looking.
        let start = match self.heard_at.last() {
            Some(&heard_at) => ledger_head.time.min(heard_at),
            None => ledger_head.time.max(self.renewed_at),
        };
        if self.conflict.is_none() { seconds_after(start, *trusting_seconds) } else { Time(0) }
    }

    /// Advances to this checkpoint if it is the next one, and returns whether it did. A checkpoint of an
    /// epoch that is already known is compared with the known one, which is how a fork is detected.
    pub fn update(&mut self, certified: CertifiedCheckpoint, now: Time) -> Result<bool, TrustError> {
        self.check(now)?;
        self.pin_by_age(now);
        self.update_despite_expiry(certified, now)
    }

    /// Pins what has been held for a trusting period. Of the periods that are stated the longest counts, so a forger
    /// cannot shorten it.
    fn pin_by_age(&mut self, now: Time) {
        let periods = self.heard.iter().map(|heard| heard.checkpoint.trusting_seconds);
        let period = periods.fold(self.pinned.trusting_seconds, u64::max);
        let aged = self.heard_at.partition_point(|&heard_at| now > seconds_after(heard_at, period));
        self.pin(Epoch(self.pinned.epoch().0 + aged as u64));
    }

    /// Pins the checkpoint that was heard for this epoch, if there is one. That also settles a conflict at
    /// or before it.
    pub fn pin(&mut self, epoch: Epoch) {
        let Some(certified) = self.heard_of(epoch) else { return };
        let count = (epoch.0 - self.pinned.epoch().0) as usize;
        (self.pinned, self.renewed_at) = (Arc::new(certified.checkpoint.clone()), Time(0));
        self.heard.drain(..count);
        self.heard_at.drain(..count);
        self.conflict.take_if(|conflict| conflict.rival.checkpoint.epoch() <= epoch);
    }

    /// Hands over the conflict, and goes on along the branch that was heard first. It is for a seated validator, which
    /// must keep voting, and which answers nobody meanwhile.
    pub fn take_conflict(&mut self) -> Option<Arc<Conflict>> {
        self.conflict.take()
    }

    /// Like [`Self::update`], for a checkpoint that the holder knows it reached before its trust expired.
    pub fn update_despite_expiry(
        &mut self,
        certified: CertifiedCheckpoint,
        now: Time,
    ) -> Result<bool, TrustError> {
        self.check(Time(0))?;
        let epoch = certified.checkpoint.epoch();
        if self.known(epoch) == Some(&certified.checkpoint) || epoch < self.pinned.epoch() {
            return Ok(false);
        }
        if epoch == self.pinned.epoch() {
            return Err(TrustError::Overruled { pinned: epoch });
        }
        let before = Epoch(epoch.0 - 1);
        let parent = self.known(before).ok_or(TrustError::Behind { needs: before })?.clone();
        if certified.checkpoint.recovers_from(parent.digest()) {
            return Err(Invalid::Unsigned.into());
        }
        if certified.checkpoint.previous != parent.digest() {
            let pinned = self.pinned.epoch();
            return Err(if before == pinned {
                TrustError::Overruled { pinned }
            } else {
                TrustError::Diverges { from: pinned.next() }
            });
        }
        if let Some(ours) = self.heard_of(epoch) {
            let rival = certified.verify(&parent.next_committee()?)?.into_inner();
            let conflict = Arc::new(Conflict { parent, ours: ours.clone(), rival });
            return Err(TrustError::Conflict(self.conflict.insert(conflict).clone()));
        }
        let certified = certified.verify(&self.committee)?.into_inner();
        self.committee = Arc::new(certified.checkpoint.next_committee()?);
        self.heard.push(Arc::new(certified));
        // A clock that is wrongly in the past must not make a checkpoint old.
        self.heard_at.push(now.max(*self.heard_at.last().unwrap_or(&self.pinned.ledger_head.time)));
        Ok(true)
    }

    /// Verifies a commit proof, and returns the ledger head that it shows to be final.
    pub fn verify(&self, commit_proof: &CommitProof, now: Time) -> Result<LedgerHead, TrustError> {
        self.check(now)?;
        let ledger_head =
            *commit_proof.ledger_head().ok_or(Invalid::Shape("the certificate commits nothing"))?;
        // The epoch of the checkpoint on which this proof depends.
        let needs = match commit_proof {
            CommitProof::Commit(_) => Epoch(ledger_head.epoch.0.saturating_sub(1)),
            CommitProof::Checkpoint(_) => ledger_head.epoch,
        };
        match commit_proof {
            _ if needs > self.latest().epoch() => Err(TrustError::Behind { needs }),
            _ if ledger_head == self.latest().ledger_head => Ok(ledger_head),
            CommitProof::Commit(qc) if ledger_head.epoch == self.committee.epoch() => {
                qc.as_ref().clone().verify(&self.committee)?;
                Ok(ledger_head)
            }
            CommitProof::Checkpoint(_) if needs == self.latest().epoch() => {
                Err(Invalid::Shape("the checkpoint has another statement").into())
            }
            _ => Err(TrustError::Retired { proven: ledger_head.epoch }),
        }
    }

    /// What vouches for a commit proof that [`Self::verify`] accepted. It accepts a checkpoint's ledger head without
    /// looking at the signatures that came with it, so those must be neither shown nor passed on.
    pub fn relied_on(&self, commit_proof: CommitProof) -> CommitProof {
        let is_closing =
            |head: &&LedgerHead| self.known(head.epoch).is_some_and(|known| known.ledger_head == **head);
        match commit_proof.ledger_head().filter(is_closing) {
            Some(head) => CommitProof::Checkpoint(Arc::new(*head)),
            None => commit_proof,
        }
    }

    /// The checkpoint of an epoch, if it lies between the pinned one and the latest.
    pub fn known(&self, epoch: Epoch) -> Option<&Checkpoint> {
        let pinned = (epoch == self.pinned.epoch()).then_some(&*self.pinned);
        pinned.or_else(|| self.heard_of(epoch).map(|certified| &certified.checkpoint))
    }

    fn heard_of(&self, epoch: Epoch) -> Option<&CertifiedCheckpoint> {
        let nth = epoch.0.checked_sub(self.pinned.epoch().next().0)?;
        self.heard.get(nth as usize).map(Arc::as_ref)
    }
}
