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

use std::sync::Arc;
use std::time::Duration;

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

/// Follows the chain of committees from a trusted checkpoint, and verifies commit proofs against the latest.
#[derive(Clone, Debug)]
pub struct LightClient {
    /// The latest checkpoint that is beyond doubt: it was given out of band, or this node executed its
    /// epoch's close.
    pinned: Arc<Checkpoint>,
    /// The checkpoints after that one, which rest on signatures alone.
    heard: Vec<Arc<CertifiedCheckpoint>>,
    committee: Arc<Committee>,
    conflict: Option<Arc<Conflict>>,
}

impl LightClient {
    /// Starts from a checkpoint that is beyond doubt.
    pub fn new(pinned: Checkpoint) -> Result<Self, Invalid> {
        let committee = Arc::new(pinned.next_committee()?);
        Ok(Self { pinned: Arc::new(pinned), heard: Vec::new(), committee, conflict: None })
    }

    /// Resumes from a saved chain of checkpoints, and pins the first. It checks the hash links but not the
    /// signatures, which must have been verified before the chain was saved.
    pub fn resume(mut chain: Vec<Arc<CertifiedCheckpoint>>) -> Result<Self, Invalid> {
        let linked =
            chain.is_sorted_by(|parent, child| child.checkpoint.previous == parent.checkpoint.digest());
        let latest = chain.last().filter(|_| linked).ok_or(Invalid::Shape("the checkpoints are no chain"))?;
        let committee = Arc::new(latest.checkpoint.next_committee()?);
        Ok(Self {
            pinned: Arc::new(chain.remove(0).checkpoint.clone()),
            heard: chain,
            committee,
            conflict: None,
        })
    }

    /// The checkpoint that is trusted without signatures.
    pub fn pinned(&self) -> &Checkpoint {
        &self.pinned
    }

    /// The checkpoints after the pinned one. Together with it, they are all the state that needs saving.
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
        let latest = self.latest();
        let end = latest.ledger_head.time + Duration::from_secs(latest.trusting_seconds);
        if self.conflict.is_none() { end } else { Time(0) }
    }

    /// Advances to this checkpoint if it is the next one, and returns whether it did. A checkpoint of an
    /// epoch that is already known is compared with the known one, which is how a fork is detected.
    pub fn update(&mut self, certified: CertifiedCheckpoint, now: Time) -> Result<bool, TrustError> {
        self.check(now)?;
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
