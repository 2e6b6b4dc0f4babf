//! A leader's signed header, and the requests that it orders.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::{self, Malformed};
use crate::verified::require;
use crate::{
    BlockId, BlockRef, Claim, Committee, Domain, Entropy, Epoch, Hash, Height, Invalid, NetworkId, PublicKey,
    Purpose, Qc, Rank, Request, Signature, Time, Verified, View, VotingSecret, limits,
};

/// How a large payload was cut into stripes, of which any `needed` rebuild it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Striping {
    pub needed: u16,
    pub total: u16,
    /// The root of a log tree over the stripes' hashes.
    pub root: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub epoch: Epoch,
    pub view: View,
    pub height: Height,
    pub parent: BlockId,
    /// The leader's clock, always later than the parent's.
    pub time: Time,
    /// Whether this block ends the leader's term.
    pub last: bool,
    /// The highest QC that the leader held.
    pub justify: Qc,
    pub payload_hash: Hash,
    pub payload_len: u32,
    pub striping: Option<Striping>,
}

impl Header {
    pub fn id(&self) -> BlockId {
        BlockId(Domain::BLOCK.digest(self).0)
    }

    pub fn reference(&self) -> BlockRef {
        BlockRef { height: self.height, id: self.id() }
    }

    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }
}

/// A header with its leader's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: Header,
    pub signature: Signature,
}

impl Proposal {
    pub fn sign(network: NetworkId, header: Header, key: &VotingSecret) -> Self {
        let signature = key.ed25519().sign(network, Purpose::Proposal, &codec::encode(&header));
        Self { header, signature }
    }

    /// Checks the leader's signature and the header's shape, but not the justify.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        let header = &self.header;
        require(header.epoch == committee.epoch(), Invalid::Epoch)?;
        let justified = header.justify.rank();
        let ordered =
            header.view > View(0) && justified.view <= header.view && justified.height < header.height;
        require(ordered, Invalid::Shape("a justify must come before its block"))?;
        require(!header.last || justified.view == header.view, Invalid::Shape("a last block must commit"))?;
        require(
            header.payload_len as usize <= limits::MAX_PAYLOAD_BYTES,
            Invalid::Shape("too large a block"),
        )?;
        // A decoder makes room for every stripe, so all of them together must stay near the payload's size.
        let sane = |s: &Striping| {
            (s.total.div_ceil(2)..s.total).contains(&s.needed) && usize::from(s.total) <= limits::MAX_STRIPES
        };
        require(header.striping.as_ref().is_none_or(sane), Invalid::Shape("impossible stripes"))?;
        let leader = committee[committee.leader(header.view)].voting_key.ed25519;
        require(self.is_signed_by(committee.network(), leader), Invalid::Signature)?;
        Ok(Verified(self))
    }

    pub(crate) fn is_signed_by(&self, network: NetworkId, key: PublicKey) -> bool {
        let message = &codec::encode(&self.header);
        Claim { key, message, signature: self.signature }.holds(network, Purpose::Proposal)
    }
}

/// A block's requests. Encoded, each is its length in four bytes and then its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payload {
    bytes: Bytes,
    requests: Arc<[Request]>,
}

impl Payload {
    pub fn new<'a>(requests: impl IntoIterator<Item = &'a Request>) -> Self {
        let mut bytes = Vec::new();
        for request in requests {
            request.serialize(&mut bytes).expect("encoding into memory cannot fail");
        }
        Self::parse(bytes.into()).expect("requests are well formed")
    }

    /// Splits `bytes` into requests without copying them.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let mut requests = Vec::new();
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let len = u32::deserialize(&mut rest)? as usize;
            let request = rest.split_off(..len).ok_or_else(|| Malformed("a request is cut short".into()))?;
            requests.push(Request::parse(bytes.slice_ref(request))?);
        }
        Ok(Self { bytes, requests: requests.into() })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn requests(&self) -> &[Request] {
        &self.requests
    }

    pub fn hash(&self) -> Hash {
        Domain::PAYLOAD.hash(&self.bytes)
    }

    /// Whether a block may carry this. The answer never depends on state.
    pub fn is_valid(&self, network: NetworkId, entropy: &mut Entropy) -> bool {
        self.requests.iter().filter(|request| request.is_costly()).count() <= limits::MAX_COSTLY_REQUESTS
            && Request::all_signed(&self.requests, network, entropy)
            && self.requests.iter().all(|request| request.proves_its_claim(network))
    }
}

impl BorshSerialize for Payload {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::parse(Vec::<u8>::deserialize_reader(reader)?.into()).map_err(std::io::Error::other)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub proposal: Proposal,
    pub payload: Payload,
}

impl Block {
    pub fn header(&self) -> &Header {
        &self.proposal.header
    }
}
