//! The consensus state that a validator persists before each signature leaves it.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec::{self, Malformed};
use epochal_protocol::{
    BareTimeout, CertifiedCheckpoint, Checkpoint, Epoch, Hash, Height, LedgerHead, Qc, QuorumSignature, Rank,
    Tc, View, VoteData, VotingKey,
};

/// What a validator must remember across a crash in order not to equivocate or to forget a QC that it voted
/// on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningRecord {
    pub(crate) epoch: Epoch,
    /// The certificate that entered the view, the highest commit certificate and the highest QC.
    pub(crate) certificates: Vec<ViewCertificate>,
    pub(crate) last_signed: LastSigned,
    /// The digest of the checkpoint that began the epoch.
    pub(crate) began: Hash,
    /// The key whose signatures in the epoch it covers, once that has signed.
    pub(crate) signer: Option<VotingKey>,
    pub(crate) stamp: Stamp,
    /// The highest life number that the node has used. No start may use one again.
    pub(crate) life: u64,
    /// It is kept from protocol version 3. Before that, the record must suit a release that cannot read it.
    #[borsh(serialize_with = "write_trailer", deserialize_with = "read_trailer")]
    pub(crate) last_close: Option<CloseSignature>,
}

/// A quorum's signature on the checkpoint that ended an epoch.
///
/// Once its cosigner has moved on, a node cannot make its share of that again, and no other node may have it yet. So a node
/// that is then restored gets the whole signature back from the cosigner. It is public, so a thief gains nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CloseSignature {
    pub epoch: Epoch,
    pub quorum: QuorumSignature,
}

impl CloseSignature {
    pub fn of(CertifiedCheckpoint { checkpoint, quorum }: &CertifiedCheckpoint) -> Option<Self> {
        (checkpoint.next_version >= 3).then(|| Self { epoch: checkpoint.epoch(), quorum: quorum.clone() })
    }
}

fn write_trailer<W: Write>(trailer: &Option<CloseSignature>, writer: &mut W) -> io::Result<()> {
    trailer.iter().try_for_each(|trailer| trailer.serialize(writer))
}

fn read_trailer<R: Read>(reader: &mut R) -> io::Result<Option<CloseSignature>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    (!rest.is_empty()).then(|| codec::decode(&rest).map_err(io::Error::other)).transpose()
}

/// A record's place in the line that the [cosigner](crate::cosigning) keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// Rises whenever a node opens a session with its cosigner.
    pub life: u64,
    /// Counts the saves of that session.
    pub count: u64,
}

impl Stamp {
    /// The stamp of a record from before there were cosigners.
    pub const ENROLLED: Self = Self { life: 1, count: 0 };

    pub(crate) fn next(self) -> Self {
        Self { count: self.count + 1, ..self }
    }
}

/// The last signature of each kind in the record's epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastSigned {
    pub vote: Option<VoteData>,
    pub proposal: Option<Rank>,
    /// Its share is made again whenever it is sent.
    pub timeout: Option<BareTimeout>,
    /// The digest that was signed, or [`Self::UNSIGNED_CLOSE`].
    pub checkpoint: Option<Hash>,
}

impl LastSigned {
    /// A newcomer has opened the next epoch's first term. It has signed no checkpoint, so this lends none any trust.
    pub const UNSIGNED_CLOSE: Hash = Hash::ZERO;

    pub fn signed_checkpoint(&self) -> Option<Hash> {
        self.checkpoint.filter(|digest| *digest != Self::UNSIGNED_CLOSE)
    }
}

impl SigningRecord {
    pub(crate) fn before_any_epoch() -> Self {
        Self {
            epoch: Epoch(0),
            certificates: Vec::new(),
            last_signed: LastSigned::default(),
            began: Hash::ZERO,
            signer: None,
            stamp: Stamp::default(),
            life: 0,
            last_close: None,
        }
    }

    /// Decodes a record of disk format 2, whose keyring was at `checkpoint` and held `keys`. It also returns whether the
    /// validator had found that the record was rolled back. The wait that may follow that flag is of no use any more.
    pub fn decode_format_2(
        mut bytes: &[u8],
        checkpoint: &Checkpoint,
        mut keys: impl Iterator<Item = VotingKey>,
    ) -> Result<(Self, bool), Malformed> {
        let (epoch, certificates, last_signed, is_rolled_back) = BorshDeserialize::deserialize(&mut bytes)?;
        let mut record = Self { epoch, certificates, last_signed, ..Self::before_any_epoch() };
        if checkpoint.epoch().next() == epoch {
            record.began = checkpoint.digest();
            record.signer = keys.find(|key| checkpoint.next.iter().any(|seat| seat.voting_key == *key));
        }
        Ok((record, is_rolled_back))
    }

    /// Whether all that it covers is a timeout with no QC to report. That is the same in any history of its epoch.
    pub(crate) fn is_unused(&self) -> bool {
        let LastSigned { vote, proposal, checkpoint, .. } = self.last_signed;
        let is_at_root = self.certificates.iter().all(|certificate| {
            matches!(certificate, ViewCertificate::Qc(qc) if qc.vote_data.block.height == Height(0))
        });
        is_at_root && vote.is_none() && proposal.is_none() && checkpoint.is_none()
    }

    /// Its place in the line of records.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// The epoch in which the record was written.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The latest ledger head that its certificates commit.
    pub fn committed(&self) -> Option<LedgerHead> {
        let commits = self.certificates.iter().filter_map(|certificate| match certificate {
            ViewCertificate::Qc(qc) => qc.vote_data.commits,
            ViewCertificate::Tc(_) => None,
        });
        commits.map(|commit| commit.ledger_head).max_by_key(|head| head.time)
    }

    /// The digest of the checkpoint that was signed to end that epoch, if one was.
    pub fn signed_checkpoint(&self) -> Option<Hash> {
        self.last_signed.signed_checkpoint()
    }
}

/// A certificate that entitles a validator to enter a view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ViewCertificate {
    /// A QC enters its own view or, if it certifies a `last` block, the next.
    Qc(Arc<Qc>),
    /// A TC enters the view after the one that timed out.
    Tc(Arc<Tc>),
}

impl ViewCertificate {
    /// The view that it enters.
    pub fn view(&self) -> View {
        match self {
            Self::Qc(qc) if qc.vote_data.last => qc.vote_data.view.next(),
            Self::Qc(qc) => qc.vote_data.view,
            Self::Tc(tc) => tc.view.next(),
        }
    }
}
