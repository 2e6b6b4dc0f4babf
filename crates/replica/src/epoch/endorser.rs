//! Whether the ledger would take this node's cosigner's word for an answer to the roll call.

use epochal_consensus::Safety;
use epochal_ledger::Snapshot;
use epochal_protocol::{ENDORSED_FROM_VERSION, MemberId, PublicKey};

use crate::context::Context;

/// How this node's cosigner stands with the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Endorser {
    /// Its endorsement is enough, or none is needed.
    Known,
    /// The ledger knows no cosigner for this node key, and the sitting key can introduce this one.
    ToBeIntroduced,
    /// The ledger skips this node's answers until the operator names the cosigner with this key.
    Unnamed(PublicKey),
}

impl Endorser {
    /// The standing of this node, which is one of `member`'s.
    pub fn of(cx: &Context, safety: &Safety, ledger: &Snapshot, member: MemberId) -> Self {
        let is_needed = cx.checkpoint.checkpoint.next_version >= ENDORSED_FROM_VERSION;
        let (true, Some(own)) = (is_needed, safety.cosigner()) else { return Self::Known };
        match ledger.cosigner_of(member, cx.node_key.public()) {
            Some(known) if known == own => Self::Known,
            None if safety.can_introduce(member) => Self::ToBeIntroduced,
            _ => Self::Unnamed(own),
        }
    }

    /// The cosigner that the operator has yet to name.
    pub fn unnamed(self) -> Option<PublicKey> {
        match self {
            Self::Unnamed(cosigner) => Some(cosigner),
            Self::Known | Self::ToBeIntroduced => None,
        }
    }
}
