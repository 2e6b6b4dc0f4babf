//! A leader's signed header, and the requests that it orders.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::Malformed;
use crate::meter::{self, Usage};
use crate::{
    BatchVerifier, Domain, Hash, Header, NetworkId, Proposal, Request, RequestVerifier, SeededRng, compact,
    limits,
};

/// A block's requests, or a batch that is forwarded to a leader, with their [compact] encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Payload {
    bytes: Bytes,
    requests: Arc<[Request]>,
}

impl Payload {
    /// Encodes the requests, in order. Nobody can parse the result if their [weights](Request::weight) add up to more
    /// than [`limits::MAX_PAYLOAD_BYTES`].
    pub fn new<'a>(requests: impl IntoIterator<Item = &'a Request>) -> Self {
        let requests: Arc<[Request]> = requests.into_iter().cloned().collect();
        meter::note(Usage::BuildPayload(requests.len()));
        let weight = requests.iter().map(Request::weight).sum();
        let bytes = compact::encode(requests.iter().map(|request| &request.bytes()[..]), weight);
        Self { bytes: bytes.into(), requests }
    }

    /// Decodes the requests, which then share one buffer.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let expanded = compact::expand(&bytes)?;
        let mut requests = Vec::with_capacity(expanded.ranges.len());
        for range in expanded.ranges {
            requests.push(Request::parse(expanded.bytes.slice(range))?);
        }
        meter::note(Usage::ParsePayload(requests.len()));
        Ok(Self { bytes, requests: requests.into() })
    }

    /// The encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The same payload, with its encoding in the given buffer. The simulator uses it to see how long that is kept.
    ///
    /// # Panics
    ///
    /// If the buffer holds anything but the encoding.
    pub fn with_buffer(self, bytes: Bytes) -> Self {
        assert!(bytes == self.bytes, "the buffer holds the same encoding");
        Self { bytes, ..self }
    }

    /// The requests, in the order in which they are executed.
    pub fn requests(&self) -> &[Request] {
        &self.requests
    }

    /// The requests, without their encoding.
    pub fn into_requests(self) -> Arc<[Request]> {
        self.requests
    }

    /// The hash that a header names as its `payload_hash`.
    pub fn hash(&self) -> Hash {
        Domain::PAYLOAD.hash(&self.bytes)
    }

    /// Whether a block may carry this payload: all signatures and embedded proofs verify, and few enough
    /// requests are costly. The answer never depends on the ledger's state, so it can be computed on any
    /// thread.
    pub fn is_valid(&self, network: NetworkId, verifier: BatchVerifier, rng: &mut SeededRng) -> bool {
        self.is_valid_in(0..self.requests.len(), network, verifier, rng)
    }

    /// Like [`Self::is_valid`], but verifies only the requests in this range. The payload is valid if it is
    /// valid in each of some ranges that cover it, so several threads can share the work.
    pub fn is_valid_in<'v>(
        &self,
        range: Range<usize>,
        network: NetworkId,
        verifier: impl Into<RequestVerifier<'v>>,
        rng: &mut SeededRng,
    ) -> bool {
        let requests = &self.requests[range];
        self.requests.iter().filter(|request| request.is_costly()).count() <= limits::MAX_COSTLY_REQUESTS
            && Request::all_signed(requests, network, verifier, rng)
            && Request::all_prove_their_claims(requests, network, rng)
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

/// A signed header with its payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The header, and the leader's signature on it.
    pub proposal: Proposal,
    /// The requests.
    pub payload: Payload,
}

impl Block {
    /// The block's header.
    pub fn header(&self) -> &Header {
        &self.proposal.header
    }
}
