//! Seals a payment's details to the two banks and the overseer, and opens them. `docs/reference/formats.md` has the scheme.

pub mod cipher;
pub mod markup;
pub mod series;

use std::collections::{BTreeMap, BTreeSet};

use chacha20poly1305::Nonce;
use chacha20poly1305::aead::{Aead, Payload};
use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::limits::MAX_DETAILS_BYTES;
use epochal_protocol::{
    Details, Domain, EncryptionKey, Hash, MemberDirectory, MemberId, NetworkId, Operation, Recipient,
    Request, Sealed, SecretKey, Sender, TextDigest, WrappedKey, codec,
};
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use parking_lot::RwLock;
use zeroize::Zeroizing;

use self::cipher::{Secret, cipher, random};
use self::series::SeriesKey;

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Wrapper = hpke::aead::ChaCha20Poly1305;

/// HPKE's `info`.
const PURPOSE: &[u8] = b"epochal/details";
/// A reader forgets the series that it knows once they are so many. Each then costs one more key agreement.
const MAX_KNOWN_SERIES: usize = 1 << 14;

/// Why details cannot be sealed or opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The text has this many bytes, which is too many.
    #[error("details take up to {MAX_DETAILS_BYTES} bytes, not {0}")]
    TooLong(usize),
    /// One of the banks cannot be sealed to.
    #[error(
        "member {0} has listed no encryption key; its operator lists one with `epochal member set-encryption-key`"
    )]
    NoKey(MemberId),
    /// The key has small order. No ledger lists such a key.
    #[error("nothing can be sealed to the key {0}")]
    WeakKey(EncryptionKey),
    /// The request has no sealed details.
    #[error("the request has no sealed details")]
    NotSealed,
    /// The request settled a set. [`Client::request_of`](crate::Client::request_of) finds the one that has the details.
    #[error("a netted payment's details are in the request that queued it")]
    Netted,
    /// The key is not among the recipients.
    #[error("the details are not sealed to this key; try the one that was listed when they were sent")]
    NotARecipient,
    /// They were made for another payment, or wrongly.
    #[error(
        "the details do not open, so their sender sealed them wrongly or copied them from another payment"
    )]
    Forged,
}

/// Adds the reason and the sealed `text` to an operation that `sender` is to sign. `banks` are the members of its two
/// accounts, and `directory` comes from [`Client::directory`](crate::Client::directory).
///
/// A directory may be kept. If it has gone out of date, the ledger refuses the request as
/// [`WrongRecipients`](epochal_protocol::Refusal::WrongRecipients), though the old keys can still read it in the log.
pub fn seal(
    network: NetworkId,
    sender: Sender,
    operation: Operation,
    reason: Option<String>,
    text: &[u8],
    directory: &MemberDirectory,
    banks: [MemberId; 2],
) -> Result<Operation, SealError> {
    if text.len() > MAX_DETAILS_BYTES {
        return Err(SealError::TooLong(text.len()));
    }
    let (keys, content_key) = (readers(directory, banks)?, random());
    let aad = binding(network, sender, reason.as_deref(), &operation);
    let ciphertext = cipher(&*content_key).encrypt(&Nonce::default(), Payload { msg: text, aad: &aad });
    let sealed = Sealed {
        recipients: keys.into_iter().map(|key| wrap(&content_key, key, &aad)).collect::<Result<_, _>>()?,
        commitment: Domain::CONTENT_KEY.hash(&*content_key),
        ciphertext: ciphertext.expect("the cipher takes far longer texts"),
        text_digest: TextDigest(Sha512::digest(text).first_chunk().copied().map(Hash)),
    };
    Ok(operation.with(Details { reason, sealed: Some(sealed) }))
}

/// The newest keys of two banks and of the overseer.
pub fn readers(
    directory: &MemberDirectory,
    banks: [MemberId; 2],
) -> Result<BTreeSet<EncryptionKey>, SealError> {
    let mut keys = BTreeSet::from_iter(directory.overseer.as_ref().map(|overseer| overseer.encryption_key));
    for bank in banks {
        let newest = directory.member(bank).and_then(|listing| listing.encryption_keys.first());
        keys.insert(*newest.ok_or(SealError::NoKey(bank))?);
    }
    Ok(keys)
}

/// What a reader finds wrapped for it.
enum Unwrapped {
    ContentKey(Secret),
    Series(SeriesKey),
}

/// The secret half of an [`EncryptionKey`]. Keep each one for as long as what was sealed to it must be read.
pub struct DecryptionKey {
    secret: <Kem as hpke::Kem>::PrivateKey,
    public: EncryptionKey,
    /// By all that they were unwrapped from, so that a seal opens here just if it opens for a reader that knows none.
    series: RwLock<BTreeMap<Vec<u8>, SeriesKey>>,
}

impl DecryptionKey {
    /// Derives it from the secret in an ordinary key file, which should serve no other purpose.
    pub fn new(key: &SecretKey) -> Self {
        let (secret, public) = Kem::derive_keypair(key.seed());
        Self { secret, public: EncryptionKey(public.to_bytes().into()), series: RwLock::default() }
    }

    /// The half that the directory lists.
    pub fn public(&self) -> EncryptionKey {
        self.public
    }

    /// The text that is sealed in a request. Take the request from a verified entry, since this checks no signature.
    pub fn open(&self, network: NetworkId, request: &Request) -> Result<Vec<u8>, SealError> {
        match request.operation() {
            Operation::SettleNet { .. } => Err(SealError::Netted),
            operation => self.open_details(
                network,
                request.id().sender,
                &operation,
                &request.details().unwrap_or_default(),
            ),
        }
    }

    /// The same for the details that `sender` gave an operation, which is without them here.
    pub fn open_details(
        &self,
        network: NetworkId,
        sender: Sender,
        operation: &Operation,
        Details { reason, sealed }: &Details,
    ) -> Result<Vec<u8>, SealError> {
        let sealed = sealed.as_ref().ok_or(SealError::NotSealed)?;
        let own =
            sealed.recipients.iter().find(|it| it.key == self.public).ok_or(SealError::NotARecipient)?;
        let aad = binding(network, sender, reason.as_deref(), operation);
        let text = match self.unwrap(own, sealed.commitment, &SeriesKey::binding(network, sender), &aad) {
            Some(Unwrapped::ContentKey(key)) => {
                cipher(&*key).decrypt(&Nonce::default(), Payload { msg: &sealed.ciphertext, aad: &aad }).ok()
            }
            Some(Unwrapped::Series(key)) => key.decrypt(&sealed.ciphertext, &aad, operation),
            None => None,
        };
        text.ok_or(SealError::Forged)
    }

    /// A name for a text that only the holder of this key can work out, so that an index by such names confirms no guess.
    pub fn pseudonym(&self, text: &[u8]) -> Hash {
        let (kdf, mut name) = (hkdf::Hkdf::<sha2::Sha256>::new(None, &self.secret.to_bytes()), Hash::ZERO);
        kdf.expand_multi_info(&[b"epochal/pseudonym", text], &mut name.0).expect("one block is short enough");
        name
    }

    /// One key agreement serves for both forms. The commitment is to only one of them, so all readers agree on which it is.
    fn unwrap(&self, own: &Recipient, commitment: Hash, series_aad: &[u8], aad: &[u8]) -> Option<Unwrapped> {
        let name = [&commitment.0[..], &own.encapsulated.0, &own.wrapped.0, series_aad].concat();
        if let Some(key) = self.series.read().get(&name) {
            return Some(Unwrapped::Series(key.clone()));
        }
        let encapsulated = Deserializable::from_bytes(&own.encapsulated.0).ok()?;
        let setup = hpke::setup_receiver::<Wrapper, Kdf, Kem>;
        let mut context = setup(&OpModeR::Base, &self.secret, &encapsulated, PURPOSE).ok()?;
        let mut open = |aad| {
            let bytes = Zeroizing::new(context.open(&own.wrapped.0, aad).ok()?);
            Some(Secret::new(*bytes.first_chunk()?))
        };
        if let Some(key) = open(aad) {
            return (Domain::CONTENT_KEY.hash(&*key) == commitment).then_some(Unwrapped::ContentKey(key));
        }
        let key = open(series_aad).map(SeriesKey).filter(|key| key.commitment() == commitment)?;
        let mut known = self.series.write();
        if known.len() >= MAX_KNOWN_SERIES {
            known.clear();
        }
        known.insert(name, key.clone());
        Some(Unwrapped::Series(key))
    }
}

impl std::fmt::Debug for DecryptionKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "DecryptionKey(of {:?})", self.public)
    }
}

/// The associated data. It leaves out the sequence, so that a request which lost its own can be signed again.
pub fn binding(network: NetworkId, sender: Sender, reason: Option<&str>, operation: &Operation) -> Vec<u8> {
    codec::encode(&(network, sender, reason, operation))
}

pub fn wrap(content_key: &[u8; 32], key: EncryptionKey, aad: &[u8]) -> Result<Recipient, SealError> {
    let seal =
        |to| hpke::single_shot_seal::<Wrapper, Kdf, Kem>(&OpModeS::Base, &to, PURPOSE, content_key, aad);
    let (encapsulated, wrapped) =
        Deserializable::from_bytes(&key.0).and_then(seal).or(Err(SealError::WeakKey(key)))?;
    let wrapped = WrappedKey(wrapped.try_into().expect("it is a key and a tag"));
    Ok(Recipient { key, encapsulated: EncryptionKey(encapsulated.to_bytes().into()), wrapped })
}

#[cfg(test)]
pub mod tests {
    use epochal_protocol::*;

    use super::*;

    pub const NETWORK: NetworkId = NetworkId([7; 32]);
    pub const SENDER: Sender = Sender::Client(ClientId(5));
    pub const OVERSEER: u8 = 9;

    pub fn key(number: u8) -> DecryptionKey {
        DecryptionKey::new(&SecretKey::from_seed(&[number; 32]))
    }

    pub fn reject(hold: u64) -> Operation {
        Operation::Reject { hold: HoldId(hold) }
    }

    pub fn directory() -> MemberDirectory {
        let listing =
            |bank| MemberListing { encryption_keys: vec![key(bank).public()], ..Default::default() };
        let overseer =
            Overseer { name: "O".into(), credentials: Vec::new(), encryption_key: key(OVERSEER).public() };
        MemberDirectory {
            scheme: Default::default(),
            overseer: Some(overseer),
            members: [0, 1, 2].map(listing).into(),
            removed: Vec::new(),
        }
    }

    fn sealed(text: &[u8], banks: [u32; 2]) -> Result<Operation, SealError> {
        seal(NETWORK, SENDER, reject(1), Some("AC04".into()), text, &directory(), banks.map(MemberId))
    }

    pub fn signed(sender: Sender, operation: &Operation) -> Request {
        let id = RequestId { sender, sequence: Sequence(0) };
        Request::sign(NETWORK, &SecretKey::from_seed(&[77; 32]), id, operation).unwrap()
    }

    #[test]
    fn only_the_two_banks_and_the_overseer_read_the_details() {
        for text in [&[][..], &[b'x'; MAX_DETAILS_BYTES]] {
            let request = signed(SENDER, &sealed(text, [0, 2]).unwrap());
            assert!(
                [0, 2, OVERSEER].iter().all(|&reader| key(reader).open(NETWORK, &request).unwrap() == text)
            );
            assert_eq!(key(1).open(NETWORK, &request), Err(SealError::NotARecipient));
            assert!(!request.bytes().windows(8).any(|bytes| bytes == b"xxxxxxxx"));
        }
    }

    #[test]
    fn details_open_with_no_other_payment_sender_reason_commitment_or_network() {
        let honest = signed(SENDER, &sealed(b"closed", [0, 1]).unwrap());
        let details = *honest.details().unwrap();
        let uncommitted = details.sealed.clone().map(|sealed| Sealed { commitment: Hash::ZERO, ..sealed });
        for moved in [
            signed(SENDER, &reject(2).with(details.clone())),
            signed(Sender::Client(ClientId(6)), &reject(1).with(details.clone())),
            signed(SENDER, &reject(1).with(Details { reason: None, ..details.clone() })),
            signed(SENDER, &reject(1).with(Details { sealed: uncommitted, ..details })),
        ] {
            assert_eq!(key(1).open(NETWORK, &moved), Err(SealError::Forged));
        }
        assert_eq!(key(1).open(NetworkId::ZERO, &honest), Err(SealError::Forged));
    }

    #[test]
    fn a_long_text_or_a_bank_without_a_key_is_an_error() {
        assert_eq!(sealed(&[0; 4097], [0, 1]), Err(SealError::TooLong(4097)));
        assert_eq!(sealed(b"", [0, 3]), Err(SealError::NoKey(MemberId(3))));
    }
}
