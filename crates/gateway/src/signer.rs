//! Signs the gateway's requests.

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use epochal_client::SigningKey;
use epochal_protocol::{
    KeyTag, NetworkId, Operation, Position, PublicKey, Request, RequestId, Sender, Sequence, Signature,
    SigningDomain, Time,
};
use tokio::sync::Semaphore;

use crate::error::Error;
use crate::signed::is_order;
use crate::tag::{Tags, Trailer, fence_trailer};

/// The most threads that wait for a hardware module.
const MODULE_THREADS: usize = 4;

/// Its signatures are not hedged, since the trailer already tells one key's request from another's.
#[derive(Clone)]
pub struct Signer {
    pub network: NetworkId,
    pub sender: Sender,
    pub key: SigningKey,
    way: Arc<Way>,
}

enum Way {
    /// The same key as aws-lc holds it, which makes the same signatures in half the time.
    Local(Ed25519KeyPair),
    Module(Semaphore),
}

impl Signer {
    pub fn new(network: NetworkId, sender: Sender, key: SigningKey) -> Self {
        let way = match &key {
            SigningKey::Local(key) => {
                Way::Local(Ed25519KeyPair::from_seed_unchecked(key.seed()).expect("any 32 bytes are a seed"))
            }
            SigningKey::External(_) => Way::Module(Semaphore::new(MODULE_THREADS)),
        };
        Self { network, sender, key, way: way.into() }
    }

    pub fn id(&self, sequence: u64) -> RequestId {
        RequestId { sender: self.sender, sequence: Sequence(sequence) }
    }

    pub fn tags(&self) -> Tags {
        Tags { sender: self.sender, network: self.network }
    }

    /// The request with no key and no signature. It fails if no ledger could take it.
    pub fn unsigned(
        &self,
        sequence: u64,
        operation: &Operation,
        trailer: Option<Trailer>,
    ) -> Result<Request, Error> {
        unsigned(self.id(sequence), operation, trailer)
    }

    pub async fn sign(
        &self,
        sequence: u64,
        operation: &Operation,
        trailer: Option<Trailer>,
    ) -> Result<Request, Error> {
        assert!(
            trailer.is_some() || !is_order(operation) && crate::treasury::payment_in(operation).is_none(),
            "an order with no tag could pay twice"
        );
        self.sign_body(body(self.id(sequence), operation, trailer)).await
    }

    /// Signs for the key book. The caller's key file must have had none of the tags, and been complete through that position.
    pub async fn sign_for_book(
        &self,
        sequence: u64,
        operation: &Operation,
        deadline: Time,
        (checked_through, tags): (Position, &[KeyTag]),
    ) -> Result<Request, Error> {
        self.sign_body(Request::body_for_book(self.id(sequence), operation, deadline, checked_through, tags))
            .await
    }

    /// Signs what is no order, and must not run late.
    pub async fn sign_until(
        &self,
        sequence: u64,
        operation: &Operation,
        deadline: Time,
    ) -> Result<Request, Error> {
        assert!(!is_order(operation), "an order with no tag could pay twice");
        self.sign_body(Request::body_of(self.id(sequence), operation, Some(deadline))).await
    }

    pub async fn sign_fence(&self, sequence: u64) -> Result<Request, Error> {
        let (deadline, nonce) = fence_trailer();
        self.sign_body(Request::body_with_nonce(self.id(sequence), &Operation::Fence, deadline, nonce)).await
    }

    async fn sign_body(&self, body: Vec<u8>) -> Result<Request, Error> {
        let signature = match &*self.way {
            Way::Local(key) => {
                let signature = key.sign(&SigningDomain::Request.frame(self.network, &body));
                Signature(signature.as_ref().try_into().expect("it has 64 bytes"))
            }
            Way::Module(threads) => {
                let (_turn, signer, body) = (threads.acquire().await, self.clone(), body.clone());
                let sign = move || signer.key.sign(signer.network, SigningDomain::Request, &body);
                let signed = tokio::task::spawn_blocking(sign).await.map_err(|why| why.to_string());
                signed.and_then(|it| it.map_err(|why| why.to_string())).map_err(Error::Unavailable)?
            }
        };
        Request::assemble(self.key.public(), &body, signature).map_err(|flaw| Error::Unavailable(flaw.0))
    }
}

/// See [`Signer::unsigned`].
pub fn unsigned(id: RequestId, operation: &Operation, trailer: Option<Trailer>) -> Result<Request, Error> {
    Request::assemble(PublicKey::ZERO, &body(id, operation, trailer), Signature::ZERO)
        .map_err(|flaw| Error::Invalid(flaw.0))
}

fn body(id: RequestId, operation: &Operation, trailer: Option<Trailer>) -> Vec<u8> {
    match trailer {
        Some(it) => Request::body_with_tag(id, operation, it.deadline, it.tag),
        None => Request::body_of(id, operation, None),
    }
}

#[tokio::test]
async fn a_local_key_signs_just_as_the_sdk_does() {
    let key = SigningKey::from(epochal_protocol::SecretKey::from_seed(&[7; 32]));
    let signer = Signer::new(NetworkId([1; 32]), Sender::Client(epochal_protocol::ClientId(2)), key.clone());
    let theirs = key.sign_request(signer.network, signer.id(3), &Operation::Void, None).unwrap();
    assert_eq!(signer.sign(3, &Operation::Void, None).await.unwrap().bytes(), theirs.bytes());
}
