//! Aggregates BLS signature shares into a certificate.
//!
//! Verification is optimistic: only the aggregate is checked, so a certificate costs one pairing check and
//! not one for each share. If that fails, the invalid shares are found by bisection.

use std::collections::{BTreeMap, BTreeSet};

use crate::curves::min_sig;
use crate::{BlsMessage, BlsSignature, Committee, QuorumSignature, SeatIndex, SignatureShare, Verified, bls};

/// Something that a quorum signs.
pub trait Certifiable {
    /// The value together with a quorum's signature.
    type Certificate;
    /// The message that each member of `committee` signs.
    fn message(&self, committee: &Committee) -> BlsMessage;
    /// Attaches a quorum's signature, without verifying it.
    fn certified_by(&self, quorum: QuorumSignature) -> Self::Certificate;
}

/// Collects the shares on one [`VoteData`](crate::VoteData) or one checkpoint.
#[derive(Debug)]
pub struct SignatureAggregator<T> {
    subject: T,
    shares: BTreeMap<SeatIndex, min_sig::Signature>,
    stake: u128,
}

impl<T: Certifiable> SignatureAggregator<T> {
    /// Starts to collect shares on `subject`.
    pub fn new(subject: T) -> Self {
        Self { subject, shares: BTreeMap::new(), stake: 0 }
    }

    /// What the shares sign.
    pub fn subject(&self) -> &T {
        &self.subject
    }

    /// Adds a share, and returns the certificate if a quorum has now signed.
    ///
    /// The share must have come from `seat` over an authenticated link, because a seat whose share proves
    /// invalid is added to `forgers` and ignored from then on. This limits each Byzantine seat to causing one
    /// bisection.
    pub fn add(
        &mut self,
        committee: &Committee,
        seat: SeatIndex,
        share: &SignatureShare,
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Option<Verified<T::Certificate>> {
        if forgers.contains(&seat) || self.shares.contains_key(&seat) {
            return None;
        }
        self.shares.insert(seat, share.point()?);
        self.stake += committee.weigh([seat]);
        if self.stake < committee.quorum() {
            return None;
        }
        let quorum = self.sum(committee, |_| true, committee.quorum(), forgers)?;
        Some(Verified(self.subject.certified_by(quorum)))
    }

    /// The stake whose shares have been added, and have not proved invalid.
    pub fn stake(&self) -> u128 {
        self.stake
    }

    /// The verified aggregate of the valid shares of the seats that are `wanted`, if those hold the `least` stake.
    pub fn sum(
        &mut self,
        committee: &Committee,
        wanted: impl Fn(&SeatIndex) -> bool,
        least: u128,
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Option<QuorumSignature> {
        let message = self.subject.message(committee);
        let mut is_hunted = false;
        loop {
            self.shares.retain(|seat, _| !forgers.contains(seat));
            self.stake = committee.weigh(self.shares.keys().copied());
            let seats = Vec::from_iter(self.shares.keys().copied().filter(&wanted));
            if committee.weigh(seats.iter().copied()) < least.max(1) {
                return None;
            }
            if let Some(sum) = self.true_sum(committee, &message, &seats) {
                return Some(with_signers(committee, &seats, &sum));
            }
            if std::mem::replace(&mut is_hunted, true) {
                return None;
            }
            self.hunt(committee, &message, &seats, forgers);
        }
    }
}

/// Adds to `forgers` the seats whose shares on `message` keep the aggregate of all from verifying.
pub(crate) fn find_forgers(
    committee: &Committee,
    message: &BlsMessage,
    shares: BTreeMap<SeatIndex, min_sig::Signature>,
    forgers: &mut BTreeSet<SeatIndex>,
) {
    let seats = Vec::from_iter(shares.keys().copied());
    let aggregator = SignatureAggregator { subject: (), shares, stake: 0 };
    if aggregator.true_sum(committee, message, &seats).is_none() {
        aggregator.hunt(committee, message, &seats, forgers);
    }
}

impl<T> SignatureAggregator<T> {
    /// The aggregate of these seats' shares, if it verifies.
    fn true_sum(
        &self,
        committee: &Committee,
        message: &BlsMessage,
        seats: &[SeatIndex],
    ) -> Option<min_sig::Signature> {
        let sum = bls::sum_shares(seats.iter().map(|seat| &self.shares[seat]))?;
        let key = bls::sum_keys(seats.iter().map(|&seat| committee.key(seat)))?;
        message.is_signed(&sum, &key).then_some(sum)
    }

    /// Finds by bisection the invalid shares among `suspects`, whose aggregate does not verify.
    fn hunt(
        &self,
        committee: &Committee,
        message: &BlsMessage,
        suspects: &[SeatIndex],
        forgers: &mut BTreeSet<SeatIndex>,
    ) {
        if let [forger] = suspects {
            forgers.insert(*forger);
            return;
        }
        let (left, right) = suspects.split_at(suspects.len() / 2);
        for half in [left, right] {
            if self.true_sum(committee, message, half).is_none() {
                self.hunt(committee, message, half, forgers);
            }
        }
    }
}

fn with_signers(committee: &Committee, seats: &[SeatIndex], sum: &min_sig::Signature) -> QuorumSignature {
    let mut signers = vec![0; committee.seats().len().div_ceil(8)];
    for seat in seats {
        signers[usize::from(seat.0 / 8)] |= 1 << (seat.0 % 8);
    }
    QuorumSignature { signers, signature: BlsSignature(sum.compress()) }
}
