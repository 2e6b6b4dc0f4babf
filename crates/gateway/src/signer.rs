//! Signs the gateway's requests, under sequences that the store gives out.

use epochal_client::SigningKey;
use epochal_protocol::{NetworkId, Operation, Request, RequestId, Sender, Sequence, SigningDomain};

use crate::error::Error;
use crate::tag::Trailer;

/// Its signatures are not hedged, since the trailer already tells one key's request from another's.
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

    /// It blocks while a hardware module works.
    pub fn sign(
        &self,
        sequence: u64,
        operation: &Operation,
        trailer: Option<Trailer>,
    ) -> Result<Request, Error> {
        let body = match trailer {
            Some((deadline, nonce)) => {
                Request::body_with_nonce(self.id(sequence), operation, deadline, nonce)
            }
            None => Request::body_of(self.id(sequence), operation, None),
        };
        let signature = self.key.sign(self.network, SigningDomain::Request, &body);
        let request = signature.and_then(|it| Ok(Request::assemble(self.key.public(), &body, it)?));
        request.map_err(|error| Error::Unavailable(error.to_string()))
    }
}
