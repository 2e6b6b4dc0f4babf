//! Signs one sender's requests, each under the next sequence.

use std::ops::Range;

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Digest, Sha512, VerifyingKey};
use epochal_protocol::{
    KeyTag, NetworkId, Operation, Request, RequestId, SecretKey, Sender, Sequence, Signature, Time, Transfer,
};
use parking_lot::Mutex;

use crate::{SignError, SigningKey};

/// The deadlines that stand for none, in microseconds since 1970: the years 9000 to 9998.
const FAR_DEADLINES: Range<u64> = 221_845_392_000_000_000..253_370_764_800_000_000;
/// The one that a request under an idempotency key has.
pub(crate) const NO_DEADLINE: Time = Time(FAR_DEADLINES.start);

/// There must be only one for a sender. Whatever it signs must be submitted, or its sequence
/// [voided](Self::void): a gap ends up blocking the sender.
///
/// Its signatures are hedged with fresh randomness, so no other signer makes the same bytes, even for the same
/// operation and sequence. A receipt for those bytes is therefore never that of an earlier payment: if it was started
/// at a sequence that is already used, `submit` fails with [`SequenceTaken`](crate::Error::SequenceTaken). So to
/// resend a request, store its bytes; do not sign it again.
///
/// A hardware module's signatures cannot be hedged. With an [external key](crate::ExternalKey) the randomness goes into
/// the request instead: one without a deadline gets a random one in the far future, and any other gets a nonce.
#[derive(Debug)]
pub struct Signer {
    network: NetworkId,
    key: SigningKey,
    /// Absent for an external key.
    hedged: Option<ExpandedKey>,
    sender: Sender,
    next: Mutex<Sequence>,
}

impl Signer {
    /// `next` is one above the highest sequence in your own store of requests or, if you keep none, what
    /// [`Client::sequences`](crate::Client::sequences) says.
    pub fn new(network: NetworkId, key: impl Into<SigningKey>, sender: Sender, next: Sequence) -> Self {
        let key = key.into();
        let hedged = match &key {
            SigningKey::Local(key) => Some(ExpandedKey::hedged(key)),
            SigningKey::External(_) => None,
        };
        Self { network, hedged, key, sender, next: Mutex::new(next) }
    }

    /// Signs under the next sequence. After an error, that sequence is still unused.
    pub fn sign(&self, operation: &Operation) -> Result<Request, SignError> {
        self.sign_until(operation, None)
    }

    /// As [`Self::sign`], with a deadline if one is given. From that time on, the ledger can only refuse the request,
    /// as [`Late`](epochal_protocol::Refusal::Late). It must still be submitted, since it has a sequence.
    pub fn sign_until(&self, operation: &Operation, deadline: Option<Time>) -> Result<Request, SignError> {
        let mut next = self.next.lock();
        self.sign_under(*next, operation, deadline).inspect(|_| *next = next.next())
    }

    /// As [`Self::sign_until`], for a program whose store gives out the sequences. The signer's own count stays as it is, and
    /// threads may sign at once.
    pub fn sign_under(
        &self,
        sequence: Sequence,
        operation: &Operation,
        deadline: Option<Time>,
    ) -> Result<Request, SignError> {
        let id = RequestId { sender: self.sender, sequence };
        Ok(match &self.hedged {
            Some(hedged) => {
                let sign = |message: &[u8]| hedged.sign(message);
                Request::sign_with(self.network, self.key.public(), id, operation, deadline, sign)?
            }
            None => self.key.sign_body(self.network, &randomised_body(id, operation, deadline))?,
        })
    }

    /// Signs a request with one transfer.
    pub fn transfer(&self, transfer: Transfer) -> Result<Request, SignError> {
        self.sign(&Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] })
    }

    /// Fills a gap, or races a request that is in doubt: the receipt shows which of the two got the sequence. One void
    /// is as good as another, so its signature is not hedged.
    pub fn void(&self, sequence: Sequence) -> Result<Request, SignError> {
        self.key.sign_request(
            self.network,
            RequestId { sender: self.sender, sequence },
            &Operation::Void,
            None,
        )
    }
}

/// Signs with the tag of an idempotency key. The tag follows a deadline, so a request with none gets a far one.
pub(crate) fn sign_tagged(
    key: &SigningKey,
    network: NetworkId,
    id: RequestId,
    operation: &Operation,
    deadline: Option<Time>,
    tag: KeyTag,
) -> Result<Request, SignError> {
    key.sign_body(network, &Request::body_with_tag(id, operation, deadline.unwrap_or(NO_DEADLINE), tag))
}

/// A body that means the same as the plain one, and that no other request is likely to have. It is for a key that cannot
/// be hedged.
pub fn randomised_body(id: RequestId, operation: &Operation, deadline: Option<Time>) -> Vec<u8> {
    let noise = getrandom::u64().expect("the operating system has randomness");
    let far = Time(FAR_DEADLINES.start + noise % (FAR_DEADLINES.end - FAR_DEADLINES.start));
    match deadline {
        Some(deadline) => Request::body_with_nonce(id, operation, deadline, noise.to_le_bytes()),
        None => Request::body_of(id, operation, Some(far)),
    }
}

/// The secret scalar and the nonce prefix that an Ed25519 seed stands for (RFC 8032, section 5.1.5).
pub struct ExpandedKey {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl ExpandedKey {
    /// The same message always gets the same signature.
    pub fn new(key: &SecretKey) -> Self {
        let secret = ExpandedSecretKey::from(key.seed());
        Self { public: VerifyingKey::from(&secret), secret }
    }

    /// The prefix is hashed together with fresh randomness, so no other copy makes the same signatures. Each nonce still depends
    /// on the secret and on the message, so bad randomness cannot leak the key. Verifiers see no difference.
    pub fn hedged(key: &SecretKey) -> Self {
        let (mut key, mut noise) = (Self::new(key), [0; 32]);
        getrandom::fill(&mut noise).expect("the operating system has randomness");
        let prefix = Sha512::new().chain_update(key.secret.hash_prefix).chain_update(noise).finalize();
        key.secret.hash_prefix.copy_from_slice(&prefix[..32]);
        key
    }

    /// Signs exactly these bytes.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(raw_sign::<Sha512>(&self.secret, message, &self.public).to_bytes())
    }
}

impl std::fmt::Debug for ExpandedKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("ExpandedKey").finish_non_exhaustive()
    }
}
