//! Timeouts and timeout certificates, by which validators leave a view whose leader has failed.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::SeedableRng;

use crate::ed25519::reference_accepts;
use crate::meter::{self, Usage};
use crate::verified::require;
use crate::{
    Committee, Domain, Epoch, Invalid, PublicKey, Qc, Rank, SeatIndex, SeededRng, Signature, SignedMessage,
    SigningDomain, Verified, View, VotingSecret, codec,
};

/// One validator's promise to vote no more in a view, with the rank of the highest QC that it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    /// The view's epoch.
    pub epoch: Epoch,
    /// The view that it gives up on.
    pub view: View,
    /// The rank of its highest QC.
    pub high: Rank,
    /// The signer.
    pub seat: SeatIndex,
    /// The signature on the epoch, view and rank, by the Ed25519 half of the voting key.
    pub signature: Signature,
}

impl Timeout {
    /// Signs a timeout. A validator does this only through its safety rules.
    pub fn sign(committee: &Committee, seat: SeatIndex, key: &VotingSecret, view: View, high: Rank) -> Self {
        let epoch = committee.epoch();
        let message = codec::encode(&(epoch, view, high));
        let signature = key.sign(committee.network(), SigningDomain::Timeout, &message);
        Self { epoch, view, high, seat, signature }
    }

    /// Verifies the signature. It does not show that a QC of the reported rank exists.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        let (key, message) = self.signed_by(committee)?;
        let signed_message = SignedMessage { key, message: &message, signature: self.signature };
        require(signed_message.holds(committee.network(), SigningDomain::Timeout), Invalid::Signature)?;
        Ok(Verified(self))
    }

    /// The key that must have signed, and what, unless no signature could make the timeout valid.
    fn signed_by(&self, committee: &Committee) -> Result<(PublicKey, Vec<u8>), Invalid> {
        require(self.epoch == committee.epoch(), Invalid::Epoch)?;
        require(self.high.view <= self.view, Invalid::Shape("a QC from after the view"))?;
        let key = committee.get(self.seat).ok_or(Invalid::Signers)?.voting_key.ed25519;
        Ok((key, codec::encode(&(self.epoch, self.view, self.high))))
    }
}

/// A timeout certificate: a quorum's timeouts in one view, and a QC that none of them outranks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tc {
    /// The view that timed out.
    pub view: View,
    /// Each signer with its reported rank and its signature, in order of seat.
    pub timeouts: Vec<(SeatIndex, Rank, Signature)>,
    /// A QC at least as high as every reported rank. Without it, a Byzantine signer could report a rank that
    /// no leader can match.
    pub high_qc: Qc,
}

impl Tc {
    /// Builds a TC from verified timeouts, which must be in order of seat. Fails if they are not a quorum, or
    /// if one of them outranks `high_qc`.
    pub fn assemble<'a>(
        committee: &Committee,
        view: View,
        timeouts: impl Iterator<Item = &'a Verified<Timeout>>,
        high_qc: &Verified<Qc>,
    ) -> Result<Verified<Self>, Invalid> {
        let timeouts = timeouts.filter(|timeout| (timeout.epoch, timeout.view) == (committee.epoch(), view));
        let timeouts = timeouts.map(|timeout| (timeout.seat, timeout.high, timeout.signature)).collect();
        let tc = Self { view, timeouts, high_qc: high_qc.0.clone() };
        tc.check_shape(committee)?;
        Ok(Verified(tc))
    }

    /// Verifies every timeout and the QC, and that the signers are a quorum.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        self.check_shape(committee)?;
        let signed_by = |&(seat, high, signature)| {
            Timeout { epoch: committee.epoch(), view: self.view, high, seat, signature }.signed_by(committee)
        };
        let signed = self.timeouts.iter().map(signed_by).collect::<Result<Vec<_>, _>>()?;
        let batch = signed.iter().zip(&self.timeouts);
        let batch = Vec::from_iter(batch.map(|((key, message), &(.., signature))| SignedMessage {
            key: *key,
            message,
            signature,
        }));
        // The batch's weights follow from all that it checks, so no forger can choose signatures to suit them.
        let seed = Domain::TC_WEIGHTS.digest(&(committee.checkpoint(), &self));
        meter::note(Usage::Ed25519Verify(batch.len()));
        let rng = &mut SeededRng::from_seed(seed.0);
        require(
            reference_accepts(&batch, committee.network(), SigningDomain::Timeout, rng),
            Invalid::Signature,
        )?;
        self.high_qc.clone().verify(committee)?;
        Ok(Verified(self))
    }

    /// The highest rank that any signer reported. No block above it can have been committed in this view or
    /// an earlier one, because the quorum that committed it would share an honest validator with these
    /// signers.
    pub fn highest_reported(&self) -> Rank {
        self.timeouts.iter().map(|timeout| timeout.1).max().unwrap_or_default()
    }

    fn check_shape(&self, committee: &Committee) -> Result<(), Invalid> {
        require(self.high_qc.vote_data.epoch == committee.epoch(), Invalid::Epoch)?;
        require(self.timeouts.is_sorted_by(|a, b| a.0 < b.0), Invalid::Signers)?;
        let stake = committee.weigh(self.timeouts.iter().map(|timeout| timeout.0));
        require(stake >= committee.quorum(), Invalid::NoQuorum)?;
        let covered = self.highest_reported() <= self.high_qc.rank();
        require(covered, Invalid::Shape("a TC lacks the highest QC that it reports"))?;
        require(self.high_qc.vote_data.view <= self.view, Invalid::Shape("a QC from after the view"))
    }
}

impl Verified<Tc> {
    /// The TC's QC, which was verified with it.
    pub fn high_qc(&self) -> Verified<Qc> {
        Verified(self.high_qc.clone())
    }
}
