//! What a node and its cosigner say to each other.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    BlockRef, BlsKey, BlsMessage, BlsSignature, Domain, Endorsement, Epoch, Hash, Header, KeyOffer, Mask,
    NetworkId, PublicKey, SecretKey, Signature, SignatureShare, SignedMessage, SigningDomain, View,
    VotingKey, VotingSecret, codec,
};

use crate::SigningRecord;
use crate::signing_record::Stamp;

/// What a node knows of its cosigner.
#[derive(Clone)]
pub struct Pairing {
    /// The key that signs the cosigner's answers.
    pub cosigner: PublicKey,
    /// Only the node knows it, so that a cosigner cannot invent a record.
    pub mac_secret: [u8; 32],
}

/// From the node. The link must have authenticated it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Keeps this node the holder, and shows it that the cosigner is there.
    Ping,
    /// Asks for the record and the halves.
    Read,
    /// Replaces the record, and has what it covers signed.
    Save(Box<Save>),
    /// Asks leave to send a later proposal of a view.
    Fence(Fence),
    /// Asks for the other half of a new key. A second request for one key gets the same half.
    MakeHalf {
        /// The node's half.
        key: VotingKey,
        /// The first epoch that the key could serve.
        offered_for: Epoch,
        /// What to prove its possession for.
        offer: KeyOffer,
        /// A sitting key that is to introduce this cosigner to the ledger.
        introducer: Option<Box<VotingKey>>,
    },
    /// Gives a cosigner that was never used the record of keys that were made whole, before there were cosigners.
    Enrol {
        /// The keys.
        keys: Vec<Half>,
        /// Their record, under [`Stamp::ENROLLED`].
        record: SealedRecord,
    },
    /// A read whose answer is known to be later than this nonce.
    Check(Hash),
}

/// A compare-and-set of the record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Save {
    /// The cosigner's stamp must be no higher than this.
    pub follows: Stamp,
    /// The new record's stamp.
    pub stamp: Stamp,
    /// The new record.
    pub record: SealedRecord,
    /// What the record is to release.
    pub batch: Option<Batch>,
    /// The keys whose halves are to be erased.
    pub erase: Vec<VotingKey>,
}

/// Signatures by one key in one epoch. Proposals need no half, and are covered by the record alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The key that signs.
    pub key: VotingKey,
    /// The epoch in which it signs.
    pub epoch: Epoch,
    /// The votes, timeouts and checkpoints, which the cosigner's half signs too.
    pub messages: Vec<BlsMessage>,
    /// The latest of the batch's proposals, each of which is the first of its view. Or else the checkpoint that the batch signs, as
    /// the root of the next epoch's first view.
    pub term: Option<Fence>,
}

/// A proposal, as far as the cosigner needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its view.
    pub view: View,
    /// Its height and its hash.
    pub block: BlockRef,
}

/// What a cosigner tells of a key whose half it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Half {
    /// The whole public key.
    pub key: VotingKey,
    /// The first epoch that it could serve.
    pub offered_for: Epoch,
    /// The latest epoch in which it has signed, or 0.
    pub signed_in: Epoch,
}

/// A signing record, with a MAC that only its node can make.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedRecord {
    encoded: Vec<u8>,
    mac: Hash,
}

/// From the cosigner. Answers can overtake one another, so each names its request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    /// The [hash](Request::hash) of the request.
    pub request: Hash,
    /// What the cosigner says.
    pub reply: Reply,
    signature: Signature,
}

/// The content of an [`Answer`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// To a ping, a fence or an enrolment.
    Done,
    /// To a read.
    Held {
        /// The record, unless none was ever saved.
        record: Option<SealedRecord>,
        /// The halves.
        halves: Vec<Half>,
        /// The mask of each split key, by its public Ed25519 key. A check is sent none.
        masks: Vec<(PublicKey, Mask)>,
    },
    /// To a save.
    Saved {
        /// One for each of the batch's messages, or none if the key is whole.
        shares: Vec<SignatureShare>,
        /// The halves that are left.
        halves: Vec<Half>,
    },
    /// To a request for a half.
    Half(Box<NewHalf>),
    /// Another copy of the node holds the cosigner, so the request was not looked at.
    Busy,
    /// The request has changed nothing.
    Refused(Refusal),
}

/// What a cosigner tells of a half that it has made.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewHalf {
    /// Its public key.
    pub key: BlsKey,
    /// Its part of the proof of possession.
    pub proof: SignatureShare,
    /// The mask under which the node stores its own half.
    pub mask: Mask,
    /// The endorsement of the whole key.
    pub endorsement: Endorsement,
    /// The cosigner's part of the introduction, if one was asked for and it has a half of the introducer.
    pub introduction: Option<SignatureShare>,
}

/// Why a cosigner refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// The cosigner's stamp is higher than the one that the request follows.
    #[error("another copy of this node has used the cosigner")]
    Stale,
    /// It does not hold the key's half, or the key has signed in a later epoch.
    #[error("the cosigner cannot sign with that key in that epoch")]
    NoHalf,
    /// The proposal is not of the open term, or not above its last.
    #[error("the cosigner does not know of that term, or has allowed another block at that height")]
    Fenced,
    /// It has been used, so keys that were made whole may be from an old backup.
    #[error("the cosigner has been used already")]
    Used,
    /// The node's half is invalid, or the cosigner holds too many.
    #[error("the cosigner cannot make a half for that key")]
    BadKey,
}

impl Request {
    /// The name by which an answer knows it.
    pub fn hash(&self) -> Hash {
        Domain::COSIGNER_REQUEST.digest(self)
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(self, Self::Read | Self::Check(_))
    }
}

impl NewHalf {
    /// Adds this half to the node's, unless it is false. Returns the key, and its proof of possession for `offer`.
    pub(crate) fn add_to(
        &self,
        nodes: &VotingSecret,
        offer: KeyOffer,
    ) -> Option<(VotingSecret, BlsSignature)> {
        nodes.with_mask(&self.mask)?.accept_half(self.key, &self.proof, offer)
    }
}

impl Fence {
    pub(crate) fn of(header: &Header) -> Self {
        Self { epoch: header.epoch, view: header.view, block: header.reference() }
    }
}

impl Answer {
    pub(crate) fn sign(key: &SecretKey, request: Hash, reply: Reply) -> Self {
        let signature =
            key.sign(NetworkId::ZERO, SigningDomain::Cosigner, &codec::encode(&(request, &reply)));
        Self { request, reply, signature }
    }
}

impl Pairing {
    /// Whether this cosigner has signed the answer.
    pub fn has_signed(&self, Answer { request, reply, signature }: &Answer) -> bool {
        let message = &codec::encode(&(request, reply));
        SignedMessage { key: self.cosigner, message, signature: *signature }
            .holds(NetworkId::ZERO, SigningDomain::Cosigner)
    }

    pub(crate) fn seal(&self, record: &SigningRecord) -> SealedRecord {
        let encoded = codec::encode(record);
        SealedRecord { mac: self.mac(&encoded), encoded }
    }

    /// The record, if this node sealed it.
    pub fn unseal(&self, SealedRecord { encoded, mac }: &SealedRecord) -> Option<SigningRecord> {
        if *mac == self.mac(encoded) { codec::decode(encoded).ok() } else { None }
    }

    fn mac(&self, encoded: &[u8]) -> Hash {
        Domain::RECORD_MAC.digest(&(self.mac_secret, encoded))
    }
}

impl std::fmt::Debug for Pairing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Pairing(with {:?})", self.cosigner)
    }
}
