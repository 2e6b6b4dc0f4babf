//! Timeouts and timeout certificates, by which validators leave a view whose leader has failed.
//!
//! A TC lets the next leader bypass every block above the ranks that it reports, so it must be as hard to forge as a QC.
//! From protocol version 3 it is therefore made of BLS shares, which no node can make without its cosigner.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng};

use crate::curves::min_sig;
use crate::ed25519::reference_accepts;
use crate::meter::{self, Usage};
use crate::verified::require;
use crate::{
    BlsMessage, BlsSignature, Committee, Domain, Epoch, Invalid, PublicKey, Qc, Rank, SeatIndex, SeededRng,
    Signature, SignatureShare, SignedMessage, SigningDomain, Verified, View, VotingSecret, aggregator, bls,
    codec,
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
    /// The signature on the epoch, view and rank, by the Ed25519 half of the voting key. It is cheap to check singly.
    pub signature: Signature,
    /// The BLS signature that goes into a TC, if the epoch [sums its timeouts](Committee::sums_timeouts).
    pub share: Option<SignatureShare>,
}

/// A [`Timeout`] without its share, as the signing record has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `Timeout`")]
pub struct BareTimeout {
    pub epoch: Epoch,
    pub view: View,
    pub high: Rank,
    pub seat: SeatIndex,
    pub signature: Signature,
}

impl From<Timeout> for BareTimeout {
    fn from(Timeout { epoch, view, high, seat, signature, share: _ }: Timeout) -> Self {
        Self { epoch, view, high, seat, signature }
    }
}

impl From<BareTimeout> for Timeout {
    fn from(BareTimeout { epoch, view, high, seat, signature }: BareTimeout) -> Self {
        Self { epoch, view, high, seat, signature, share: None }
    }
}

impl Timeout {
    /// Signs a timeout. A validator does this only through its safety rules.
    pub fn sign(committee: &Committee, seat: SeatIndex, key: &VotingSecret, view: View, high: Rank) -> Self {
        let epoch = committee.epoch();
        let message = codec::encode(&(epoch, view, high));
        let signature = key.sign(committee.network(), SigningDomain::Timeout, &message);
        let share = committee.sums_timeouts().then(|| key.share(&Self::message(committee, view, high)));
        Self { epoch, view, high, seat, signature, share }
    }

    /// What a timeout's share signs. Unlike a vote, it does not name the checkpoint: a node that has only timed out under a
    /// forged one keeps its key, and must not have been taken for a forger.
    pub fn message(committee: &Committee, view: View, high: Rank) -> BlsMessage {
        let signed = (committee.epoch(), view, high);
        BlsMessage::new(committee.network(), SigningDomain::Timeout, &signed)
    }

    /// Verifies the Ed25519 signature, and leaves the share to a [`TimeoutAggregator`]. It does not show that a QC of the
    /// reported rank exists.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        require(self.epoch == committee.epoch(), Invalid::Epoch)?;
        require(self.high.view <= self.view, Invalid::Shape("a QC from after the view"))?;
        require(self.share.is_some() == committee.sums_timeouts(), OTHER_VERSION)?;
        require(self.share.is_none_or(|share| share.point().is_some()), Invalid::Signature)?;
        let (key, message) = signed_by(committee, self.seat, self.view, self.high)?;
        let signed_message = SignedMessage { key, message: &message, signature: self.signature };
        require(signed_message.holds(committee.network(), SigningDomain::Timeout), Invalid::Signature)?;
        Ok(Verified(self))
    }

    fn point(&self) -> Option<min_sig::Signature> {
        self.share?.point()
    }
}

/// Honest signers report few ranks. The sums of so many are verified in one batch.
const FEW_SUMS: usize = 4;

const OTHER_VERSION: Invalid = Invalid::Shape("timeouts of another protocol version");

/// The Ed25519 key that must have signed a timeout, and what.
fn signed_by(
    committee: &Committee,
    seat: SeatIndex,
    view: View,
    high: Rank,
) -> Result<(PublicKey, Vec<u8>), Invalid> {
    let key = committee.get(seat).ok_or(Invalid::Signers)?.voting_key.ed25519;
    Ok((key, codec::encode(&(committee.epoch(), view, high))))
}

fn by_rank(timeouts: impl IntoIterator<Item = Timeout>) -> BTreeMap<Rank, Vec<Timeout>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    timeouts.into_iter().for_each(|timeout| groups.entry(timeout.high).or_default().push(timeout));
    groups
}

/// The timeouts of a TC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TcTimeouts {
    /// Before protocol version 3: each signer with its reported rank and its Ed25519 signature, in order of seat.
    Single(Vec<(SeatIndex, Rank, Signature)>),
    /// Each reported rank in ascending order, with its signers and the sum of their shares, as in DiemBFT.
    ///
    /// The signers are a list. With a bitmap for each rank, liars could make a TC too long for the signing record.
    Summed(Vec<(Rank, Vec<SeatIndex>, BlsSignature)>),
}

impl TcTimeouts {
    /// Each signer, with the rank that it reported.
    fn reports(&self) -> Vec<(SeatIndex, Rank)> {
        match self {
            Self::Single(timeouts) => timeouts.iter().map(|&(seat, high, _)| (seat, high)).collect(),
            Self::Summed(sums) => {
                sums.iter().flat_map(|(high, seats, _)| seats.iter().map(|&seat| (seat, *high))).collect()
            }
        }
    }

    /// Whether no signer is listed twice. Nor may a rank be, since each sum takes a pairing to verify.
    fn is_canonical(&self) -> bool {
        match self {
            Self::Single(timeouts) => timeouts.is_sorted_by(|a, b| a.0 < b.0),
            Self::Summed(sums) => {
                let mut seen = BTreeSet::new();
                sums.is_sorted_by(|a, b| a.0 < b.0)
                    && sums.iter().flat_map(|(_, seats, _)| seats).all(|seat| seen.insert(seat))
            }
        }
    }
}

/// The sums follow an empty list of single timeouts, which no earlier version's TC has. So those TCs keep their bytes,
/// on the wire and in the signing record, and a node can be rolled back until the protocol version moves on.
impl BorshSerialize for TcTimeouts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Single(timeouts) => timeouts.serialize(writer),
            Self::Summed(sums) => (0u32, sums).serialize(writer),
        }
    }
}

impl BorshDeserialize for TcTimeouts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let timeouts = Vec::deserialize_reader(reader)?;
        Ok(if timeouts.is_empty() {
            Self::Summed(Vec::deserialize_reader(reader)?)
        } else {
            Self::Single(timeouts)
        })
    }
}

/// A timeout certificate: a quorum's timeouts in one view, and a QC that none of them outranks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tc {
    /// The view that timed out.
    pub view: View,
    /// The signers, what they reported, and their signatures.
    pub timeouts: TcTimeouts,
    /// A QC at least as high as every reported rank. Without it, a Byzantine signer could report a rank that
    /// no leader can match.
    pub high_qc: Qc,
}

impl Tc {
    /// Puts timeouts together, and verifies nothing.
    pub fn new(view: View, timeouts: impl IntoIterator<Item = Timeout>, high_qc: Qc) -> Self {
        let mut timeouts = Vec::from_iter(timeouts);
        timeouts.sort_by_key(|timeout| timeout.seat);
        let sum = |(high, group): (Rank, Vec<Timeout>)| {
            let shares = Vec::from_iter(group.iter().filter_map(Timeout::point));
            let sum =
                bls::sum_shares(shares.iter()).map_or(BlsSignature::ZERO, |sum| BlsSignature(sum.compress()));
            (high, group.iter().map(|timeout| timeout.seat).collect(), sum)
        };
        let timeouts = if timeouts.iter().all(|timeout| timeout.share.is_some()) {
            TcTimeouts::Summed(by_rank(timeouts).into_iter().map(sum).collect())
        } else {
            TcTimeouts::Single(timeouts.iter().map(|it| (it.seat, it.high, it.signature)).collect())
        };
        Self { view, timeouts, high_qc }
    }

    /// Verifies every timeout and the QC, and that the signers are a quorum.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        self.verify_salted(committee, 0)
    }

    /// Whether it has more than a few sums, each of which takes a pairing.
    pub fn is_costly(&self) -> bool {
        matches!(&self.timeouts, TcTimeouts::Summed(sums) if sums.len() > FEW_SUMS)
    }

    /// Gives the verdict of [`Self::verify`]. If the sender cannot guess the `salt`, a [costly](Self::is_costly) TC in which
    /// much of the stake has not signed fails after a few pairings.
    pub fn verify_salted(self, committee: &Committee, salt: u64) -> Result<Verified<Self>, Invalid> {
        self.check_shape(committee)?;
        // The batch's weights follow from all that it checks, so no forger can choose signatures to suit them.
        let seed = Domain::TC_WEIGHTS.digest(&(committee.checkpoint(), &self, salt));
        let rng = &mut SeededRng::from_seed(seed.0);
        match &self.timeouts {
            TcTimeouts::Single(timeouts) => self.verify_single(committee, timeouts, rng)?,
            TcTimeouts::Summed(sums) => self.verify_sums(committee, sums, rng)?,
        }
        self.high_qc.clone().verify(committee)?;
        Ok(Verified(self))
    }

    fn verify_single(
        &self,
        committee: &Committee,
        timeouts: &[(SeatIndex, Rank, Signature)],
        rng: &mut SeededRng,
    ) -> Result<(), Invalid> {
        let signed = timeouts.iter().map(|&(seat, high, _)| signed_by(committee, seat, self.view, high));
        let signed = signed.collect::<Result<Vec<_>, _>>()?;
        let batch = signed.iter().zip(timeouts);
        let batch = Vec::from_iter(batch.map(|((key, message), &(.., signature))| SignedMessage {
            key: *key,
            message,
            signature,
        }));
        meter::note(Usage::Ed25519Verify(batch.len()));
        require(
            reference_accepts(&batch, committee.network(), SigningDomain::Timeout, rng),
            Invalid::Signature,
        )
    }

    /// Draws the sums by stake, and verifies them in batches that double.
    fn verify_sums(
        &self,
        committee: &Committee,
        sums: &[(Rank, Vec<SeatIndex>, BlsSignature)],
        rng: &mut SeededRng,
    ) -> Result<(), Invalid> {
        // Efraimidis and Spirakis's weighted shuffle.
        let mut drawn = Vec::from_iter(
            sums.iter()
                .map(|sum| (-rng.random::<f64>().ln() / committee.weigh(sum.1.iter().copied()) as f64, sum)),
        );
        drawn.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut done = 0;
        while done < drawn.len() {
            let batch = drawn[done..].iter().take(done.max(FEW_SUMS)).map(|(_, (high, seats, sum))| {
                let key = bls::sum_keys(seats.iter().map(|&seat| committee.key(seat)))?;
                Some((Timeout::message(committee, self.view, *high), sum.point()?, key))
            });
            let batch = batch.collect::<Option<Vec<_>>>().ok_or(Invalid::Signature)?;
            require(bls::all_signed(&batch, rng), Invalid::Signature)?;
            done += batch.len();
        }
        Ok(())
    }

    /// The seats that have signed.
    pub fn signers(&self) -> impl Iterator<Item = SeatIndex> {
        self.timeouts.reports().into_iter().map(|(seat, _)| seat)
    }

    /// The highest rank that any signer reported. No block above it can have been committed in this view or
    /// an earlier one, because the quorum that committed it would share an honest validator with these
    /// signers.
    pub fn highest_reported(&self) -> Rank {
        self.timeouts.reports().into_iter().map(|(_, high)| high).max().unwrap_or_default()
    }

    fn check_shape(&self, committee: &Committee) -> Result<(), Invalid> {
        require(self.high_qc.vote_data.epoch == committee.epoch(), Invalid::Epoch)?;
        require(matches!(self.timeouts, TcTimeouts::Summed(_)) == committee.sums_timeouts(), OTHER_VERSION)?;
        if let TcTimeouts::Summed(sums) = &self.timeouts {
            // The checks below take time for each signer, and a liar can list far more than there are seats.
            let listed: usize = sums.iter().map(|(_, seats, _)| seats.len()).sum();
            require(listed <= committee.seats().len(), Invalid::Shape("a TC with more signers than seats"))?;
        }
        require(self.timeouts.is_canonical(), Invalid::Signers)?;
        require(self.signers().all(|seat| committee.get(seat).is_some()), Invalid::Signers)?;
        let stake = committee.weigh(self.signers());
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

/// Collects the timeouts of one view. It verifies no share until there is a quorum, and then only the sum for each rank.
#[derive(Debug)]
pub struct TimeoutAggregator {
    view: View,
    timeouts: BTreeMap<SeatIndex, Timeout>,
    /// Those of them whose shares have yet to be verified.
    unchecked: Vec<Timeout>,
}

impl TimeoutAggregator {
    /// Starts to collect the timeouts of `view`.
    pub fn new(view: View) -> Self {
        Self { view, timeouts: BTreeMap::new(), unchecked: Vec::new() }
    }

    /// The seats whose timeouts it holds.
    pub fn seats(&self) -> impl Iterator<Item = SeatIndex> {
        self.timeouts.keys().copied()
    }

    /// Whether it holds this seat's timeout.
    pub fn has(&self, seat: SeatIndex) -> bool {
        self.timeouts.contains_key(&seat)
    }

    /// Adds a timeout. It must have come from its seat over an authenticated link, since the seat is blamed for a false share.
    ///
    /// # Panics
    /// If it is of another view, or its seat has one here already.
    pub fn add(&mut self, Verified(timeout): Verified<Timeout>) {
        assert!(timeout.view == self.view && self.timeouts.insert(timeout.seat, timeout).is_none());
        if timeout.share.is_some() {
            self.unchecked.push(timeout);
        }
    }

    /// The TC, if the true timeouts are a quorum and none of them outranks `high_qc`. A timeout whose share proves
    /// false is dropped, and its seat is added to `forgers`.
    pub fn certificate(
        &mut self,
        committee: &Committee,
        high_qc: &Verified<Qc>,
        forgers: &mut BTreeSet<SeatIndex>,
    ) -> Option<Verified<Tc>> {
        if committee.weigh(self.seats()) < committee.quorum() {
            return None;
        }
        let mut found = BTreeSet::new();
        for (high, group) in by_rank(self.unchecked.drain(..)) {
            let share =
                |timeout: &Timeout| (timeout.seat, timeout.point().expect("it was verified to be a point"));
            let shares = BTreeMap::from_iter(group.iter().map(share));
            aggregator::find_forgers(
                committee,
                &Timeout::message(committee, self.view, high),
                shares,
                &mut found,
            );
        }
        self.timeouts.retain(|seat, _| !found.contains(seat));
        // Accomplices can choose keys that cancel. Each of their shares is then true, and yet their sum never verifies.
        for group in by_rank(self.timeouts.values().copied().filter(|it| it.share.is_some())).into_values() {
            let key = bls::sum_keys(group.iter().map(|timeout| committee.key(timeout.seat)));
            if key.is_some_and(|key| key.validate().is_err()) {
                found.extend(group.iter().map(|timeout| timeout.seat));
            }
        }
        self.timeouts.retain(|seat, _| !found.contains(seat));
        forgers.extend(found);
        let tc = Tc::new(self.view, self.timeouts.values().copied(), high_qc.0.clone());
        tc.check_shape(committee).is_ok().then_some(Verified(tc))
    }
}
