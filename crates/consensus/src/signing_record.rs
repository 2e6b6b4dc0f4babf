//! The consensus state that a validator persists before each signature leaves it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Epoch, Hash, Qc, Rank, Tc, Time, Timeout, View, VoteData};

/// What a validator must remember across a crash in order not to equivocate or to forget a QC that it voted
/// on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningRecord {
    pub(crate) epoch: Epoch,
    /// The certificate that entered the view, the highest commit certificate and the highest QC.
    pub(crate) certificates: Vec<ViewCertificate>,
    pub(crate) last_signed: LastSigned,
    /// With the latest view that was signed in, since a silent validator records certificates of later ones.
    #[borsh(serialize_with = "write_if_any", deserialize_with = "read_if_any")]
    pub(crate) silence: Option<(Silence, View)>,
}

/// An undertaking to sign no vote, proposal or timeout before a time (rule 6).
///
/// It is all that an old record can prove. Whoever starts from it before that time has had no life since that signed anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Silence {
    /// When it ends, counted from the machine's boot. The time of day may be rolled back with the record.
    pub until: Time,
    /// How many milliseconds the validator had yet to wait for the others' reports.
    pub wait_left_ms: u32,
    /// Identifies that boot, or a note in the machine's memory that is removed before the next signature.
    pub witness: u32,
}

/// The record's last field takes no room if it is absent.
fn write_if_any(field: &Option<(Silence, View)>, writer: &mut impl io::Write) -> io::Result<()> {
    field.iter().try_for_each(|field| field.serialize(writer))
}

fn read_if_any(reader: &mut impl io::Read) -> io::Result<Option<(Silence, View)>> {
    let mut rest = Vec::new();
    reader.read_to_end(&mut rest)?;
    (!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose()
}

/// The last signature of each kind in the record's epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastSigned {
    pub vote: Option<VoteData>,
    pub proposal: Option<Rank>,
    pub timeout: Option<Timeout>,
    pub checkpoint: Option<Hash>,
    /// A later signature has come to light, so these are not the last after all.
    pub is_rolled_back: bool,
}

impl SigningRecord {
    pub(crate) fn before_any_epoch() -> Self {
        Self { epoch: Epoch(0), certificates: Vec::new(), last_signed: LastSigned::default(), silence: None }
    }

    /// The epoch in which the record was written.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The digest of the checkpoint that was signed to end that epoch, if one was.
    pub fn signed_checkpoint(&self) -> Option<Hash> {
        self.last_signed.checkpoint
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
