//! Signs the gateway's requests, under sequences that the store gives out.

use epochal_client::SigningKey;
use epochal_protocol::{NetworkId, Operation, Request, RequestId, Sender, Sequence, SigningDomain};

use crate::error::Error;
use crate::tag::{Tags, Trailer, fence_trailer};
use crate::trace::is_order;

/// Its signatures are not hedged, since the trailer already tells one key's request from another's. Each call that signs blocks while
/// a hardware module works.
#[derive(Clone)]
pub struct Signer {
    pub network: NetworkId,
    pub sender: Sender,
    pub key: SigningKey,
}

impl Signer {
    pub fn id(&self, sequence: u64) -> RequestId {
        RequestId { sender: self.sender, sequence: Sequence(sequence) }
    }

    pub fn tags(&self) -> Tags {
        Tags { sender: self.sender, network: self.network }
    }

    /// The bytes that [`Self::sign`] signs.
    pub fn body(&self, sequence: u64, operation: &Operation, trailer: Option<Trailer>) -> Vec<u8> {
        match trailer {
            Some(it) => Request::body_with_tag(self.id(sequence), operation, it.deadline, it.tag),
            None => Request::body_of(self.id(sequence), operation, None),
        }
    }

    pub fn sign(
        &self,
        sequence: u64,
        operation: &Operation,
        trailer: Option<Trailer>,
    ) -> Result<Request, Error> {
        assert!(trailer.is_some() || !is_order(operation), "an order with no tag could pay twice");
        self.sign_body(&self.body(sequence, operation, trailer))
    }

    pub fn sign_fence(&self, sequence: u64) -> Result<Request, Error> {
        let (deadline, nonce) = fence_trailer();
        self.sign_body(&Request::body_with_nonce(self.id(sequence), &Operation::Fence, deadline, nonce))
    }

    fn sign_body(&self, body: &[u8]) -> Result<Request, Error> {
        let signature = self.key.sign(self.network, SigningDomain::Request, body);
        let request = signature.and_then(|it| Ok(Request::assemble(self.key.public(), body, it)?));
        request.map_err(|error| Error::Unavailable(error.to_string()))
    }
}
