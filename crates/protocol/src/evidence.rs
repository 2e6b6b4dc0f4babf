//! Proof that one voting key signed two things of which an honest validator signs at most one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_SEATS;
use crate::verified::require;
use crate::{
    BlsMessage, Epoch, Hash, Header, Invalid, NetworkId, Proposal, SignatureShare, SigningDomain, Vote,
    VoteData, VotingKey, codec,
};

/// Proof that the holder of a voting key equivocated. Anyone can verify it with only the network's id, and
/// the ledger knows which member held the key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    /// The key that signed both messages.
    pub key: VotingKey,
    /// The two messages.
    pub equivocation: Equivocation,
}

/// Two signed messages, of which an honest validator signs at most one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Equivocation {
    /// Different votes at one height of one view. Both or neither must be confirmations, since an honest
    /// validator may confirm a certified block after voting for its rival.
    /// The digest is that of the checkpoint which began their epoch.
    TwoVotes(Box<[Vote; 2]>, Hash),
    /// Different headers at one height of one view.
    TwoBlocks(Box<[Proposal; 2]>),
    /// Different checkpoint digests for one epoch.
    TwoCheckpoints(Epoch, Box<[(Hash, SignatureShare); 2]>),
}

impl Evidence {
    /// The epoch in which the messages were signed.
    pub fn epoch(&self) -> Epoch {
        match &self.equivocation {
            Equivocation::TwoVotes(votes, _) => votes[0].vote_data.epoch,
            Equivocation::TwoBlocks(proposals) => proposals[0].header.epoch,
            Equivocation::TwoCheckpoints(epoch, _) => *epoch,
        }
    }

    /// Verifies that the messages conflict, and that the key signed both.
    pub fn verify(&self, network: NetworkId) -> Result<(), Invalid> {
        const INNOCENT: Invalid = Invalid::Shape("an honest validator could have signed both");
        let signed = match &self.equivocation {
            Equivocation::TwoVotes(votes, checkpoint) => {
                let [a, b] = [&votes[0].vote_data, &votes[1].vote_data];
                let place =
                    |vote_data: &VoteData| (vote_data.epoch, vote_data.rank(), vote_data.is_confirmation());
                require(a != b && place(a) == place(b), INNOCENT)?;
                votes.iter().all(|vote| {
                    BlsMessage::new(network, SigningDomain::Vote, &(vote.vote_data, checkpoint))
                        .is_shared_by(&vote.share, &self.key.bls)
                })
            }
            Equivocation::TwoBlocks(proposals) => {
                let [a, b] = [&proposals[0].header, &proposals[1].header];
                require(a.id() != b.id() && (a.epoch, a.rank()) == (b.epoch, b.rank()), INNOCENT)?;
                // No signature covers these bitmaps, and evidence must fit in a request.
                let is_short =
                    |header: &&Header| header.justify.quorum.signers.len() <= MAX_SEATS.div_ceil(8);
                require([a, b].iter().all(is_short), Invalid::Signers)?;
                proposals.iter().all(|proposal| proposal.is_signed_by(network, self.key.ed25519))
            }
            Equivocation::TwoCheckpoints(epoch, signed) => {
                require(signed[0].0 != signed[1].0, INNOCENT)?;
                signed.iter().all(|(digest, share)| {
                    BlsMessage::new(network, SigningDomain::Checkpoint, &(epoch, digest))
                        .is_shared_by(share, &self.key.bls)
                })
            }
        };
        require(signed, Invalid::Signature)
    }
}

impl std::fmt::Display for Evidence {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(codec::encode(self)))
    }
}

impl std::str::FromStr for Evidence {
    type Err = codec::Malformed;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        codec::decode(&hex::decode(text).map_err(|error| codec::Malformed(error.to_string()))?)
    }
}

serde_as_text!(Evidence);
