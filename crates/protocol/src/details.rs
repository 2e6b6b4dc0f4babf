//! What a payment can carry besides its amount: a reason code that all can read, and sealed details.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{EncryptionKey, Hash, limits};

/// The bytes that ChaCha20-Poly1305 adds to what it encrypts.
pub const SEAL_TAG_BYTES: usize = 16;

byte_string! {
    /// A content key, encrypted with HPKE to one recipient.
    WrappedKey(32 + SEAL_TAG_BYTES)
}

/// One party's way to the content key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Recipient {
    /// Its key in the directory.
    pub key: EncryptionKey,
    /// HPKE's encapsulated key.
    pub encapsulated: EncryptionKey,
    /// The content key.
    pub wrapped: WrappedKey,
}

/// Details that only the two banks and the overseer can read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Sealed {
    /// One to three recipients.
    pub recipients: Vec<Recipient>,
    /// The hash of the content key. The cipher does not commit to its key, so a sender could otherwise make one
    /// ciphertext that the payee and the overseer read differently.
    pub commitment: Hash,
    /// Up to [`limits::MAX_DETAILS_BYTES`], encrypted with the content key.
    #[serde(with = "hex")]
    pub ciphertext: Vec<u8>,
    /// What its sealer remembers of the text.
    #[borsh(skip)]
    #[serde(skip)]
    pub text_digest: TextDigest,
}

/// The digest of a sealed text, by which the program that sealed it tells whether two seals hold the same. It is no part of
/// the seal, so it is never encoded, shown or compared with the rest.
#[derive(Clone, Copy, Default, Eq)]
pub struct TextDigest(pub Option<Hash>);

impl PartialEq for TextDigest {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl std::fmt::Debug for TextDigest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("TextDigest").finish_non_exhaustive()
    }
}

/// What [`Operation::Detailed`](crate::Operation::Detailed) adds to another operation.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Details {
    /// A [reason code](is_reason), which is not sealed.
    pub reason: Option<String>,
    /// The sealed part.
    pub sealed: Option<Sealed>,
}

impl Details {
    /// Why these are malformed, or `None` if they are well formed.
    pub(crate) fn flaw(&self) -> Option<&'static str> {
        let lengths = SEAL_TAG_BYTES..=limits::MAX_DETAILS_BYTES + SEAL_TAG_BYTES;
        match &self.sealed {
            _ if !self.reason.as_deref().is_none_or(is_reason) => {
                Some("a reason code is 1 to 4 capitals or digits")
            }
            Some(sealed) if !(1..=3).contains(&sealed.recipients.len()) => {
                Some("details have 1 to 3 recipients")
            }
            Some(sealed) if !lengths.contains(&sealed.ciphertext.len()) => {
                Some("details take up to 4,096 bytes")
            }
            _ => None,
        }
    }
}

/// Whether `text` has the form of a code of ISO 20022, such as `AC04`. The ledger gives no code a meaning.
pub fn is_reason(text: &str) -> bool {
    (1..=4).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
}
