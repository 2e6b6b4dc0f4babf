//! A key that signs, whether its secret is in this process or in a hardware module.

use std::sync::Arc;

use epochal_protocol::codec::Malformed;
use epochal_protocol::{
    NetworkId, Operation, PublicKey, Request, RequestId, SecretKey, Signature, SignedMessage, SigningDomain,
    Time,
};

/// An Ed25519 key whose secret this process cannot read. The crate `epochal-keys` has one for PKCS#11.
pub trait ExternalKey: std::fmt::Debug + Send + Sync {
    /// The public half.
    fn public(&self) -> PublicKey;

    /// Signs exactly these bytes with plain Ed25519 (RFC 8032), or says why it cannot. It may block. An
    /// [`Outbox`](crate::Outbox) calls it on a thread of its own, and waits no longer than its call's timeout.
    ///
    /// The same bytes must always get the same signature. Log none: that for the purpose `outbox` is a secret.
    fn sign(&self, message: &[u8]) -> Result<Signature, String>;
}

/// What a [`Signer`](crate::Signer) or an [`Outbox`](crate::Outbox) signs with.
#[derive(Clone, Debug)]
pub enum SigningKey {
    /// The secret is in memory.
    Local(Arc<SecretKey>),
    /// The secret is elsewhere.
    External(Arc<dyn ExternalKey>),
}

/// Why nothing was signed.
#[derive(Debug, thiserror::Error)]
pub enum SignError {
    /// No ledger could accept the request.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// An external key failed, for this reason.
    #[error("the key could not sign: {0}")]
    Key(String),
}

impl From<SecretKey> for SigningKey {
    fn from(key: SecretKey) -> Self {
        Self::Local(Arc::new(key))
    }
}

impl SigningKey {
    /// The public half.
    pub fn public(&self) -> PublicKey {
        match self {
            Self::Local(key) => key.public(),
            Self::External(key) => key.public(),
        }
    }

    /// Signs a message, bound to a network and a signing domain.
    ///
    /// An external key's signature is verified first. A faulty one can give away the secret, and one by another key
    /// would leave a gap in the sender's sequences.
    pub fn sign(
        &self,
        network: NetworkId,
        domain: SigningDomain,
        message: &[u8],
    ) -> Result<Signature, SignError> {
        let key = match self {
            Self::Local(key) => return Ok(key.sign(network, domain, message)),
            Self::External(key) => key,
        };
        let signature = key.sign(&domain.frame(network, message)).map_err(SignError::Key)?;
        if !(SignedMessage { key: key.public(), message, signature }).holds(network, domain) {
            return Err(SignError::Key("its signature does not verify under its public key".into()));
        }
        Ok(signature)
    }

    /// Signs a request. The same arguments give the same bytes, so for a sequence that a node has suggested, use a
    /// [`Signer`](crate::Signer).
    pub fn sign_request(
        &self,
        network: NetworkId,
        id: RequestId,
        operation: &Operation,
        deadline: Option<Time>,
    ) -> Result<Request, SignError> {
        self.sign_body(network, &Request::body_of(id, operation, deadline))
    }

    pub(crate) fn sign_body(&self, network: NetworkId, body: &[u8]) -> Result<Request, SignError> {
        Ok(Request::assemble(self.public(), body, self.sign(network, SigningDomain::Request, body)?)?)
    }
}
