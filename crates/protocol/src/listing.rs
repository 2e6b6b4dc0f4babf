//! What the directory says of each member and of the overseer, and the credentials that the ledger lists.
//!
//! A request that carries an unsound value is well formed, and the ledger refuses it. So a reader of the log needs none
//! of the rules here.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Audience, ClientId, Currency, Position, PublicKey, Time, codec, limits};

byte_string! {
    /// An X25519 public key, to which payments' details are sealed.
    EncryptionKey(32)
}

/// The u-coordinates of the points of small order. Those of 0 and 1 have a second encoding, which X25519 accepts.
const SMALL_ORDER: [[u128; 2]; 7] = [
    [0, 0],
    [0, 1],
    [u128::MAX >> 1, u128::MAX - 19],
    [u128::MAX >> 1, u128::MAX - 18],
    [u128::MAX >> 1, u128::MAX - 17],
    [0x00b8_495f_1605_6286_fdb1_329c_eb8d_09da, 0x6ac4_9ff1_fae3_5616_aeb8_413b_7c7a_ebe0],
    [0x5711_9fd0_dd4e_22d8_868e_1c58_c45c_4404, 0x5bef_839c_55b1_d0b1_248c_50a3_bc95_9c5f],
];

impl EncryptionKey {
    /// Whether every secret shared with this key would be all zeros, so that nothing can be sealed to it.
    pub fn has_small_order(&self) -> bool {
        let [low, high] = [0, 1].map(|half| u128::from_le_bytes(self.0.as_chunks().0[half]));
        // X25519 ignores the top bit.
        SMALL_ORDER.contains(&[high & (u128::MAX >> 1), low])
    }
}

/// An X.509 certificate. The ledger does not look inside it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiCertificate {
    /// Its DER encoding.
    #[serde(with = "hex")]
    pub der: Vec<u8>,
}

/// Where clients reach one of a member's nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiEndpoint {
    /// An `https://` URL, or on a localnet an `http://` one.
    pub url: String,
    /// The only certificates to accept there. With none, the system's authorities decide.
    #[serde(default)]
    pub certificates: Vec<ApiCertificate>,
}

impl ApiEndpoint {
    /// Whether one member may list these.
    pub fn are_sound(endpoints: &[Self]) -> bool {
        let is_url = |url: &str| url.len() <= limits::MAX_URL_BYTES && Audience::of(url).is_some();
        endpoints.len() <= limits::MAX_ENDPOINTS
            && endpoints.iter().all(|endpoint| is_url(&endpoint.url))
            && codec::encode(endpoints).len() <= limits::MAX_ENDPOINTS_BYTES
    }
}

/// The account at which a member takes payments that are addressed to its BIC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SettlementAccount {
    /// The account's currency.
    pub currency: Currency,
    /// The account, which one of the member's clients owns.
    pub account: AccountId,
}

/// What a member had as its BIC before a change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FormerBic {
    /// The BIC, if it had one.
    pub bic: Option<String>,
    /// The position of the entry that changed it.
    pub until: Position,
}

/// A member's part of the directory. The default lists nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MemberListing {
    /// Its business identifier code, in [the long form](is_bic). Only the governors set it, and no two members share one.
    pub bic: Option<String>,
    /// The key to seal to, and then the one before it, which senders may still use.
    pub encryption_keys: Vec<EncryptionKey>,
    /// Where to pay it, with at most one account for each currency.
    pub accounts: Vec<SettlementAccount>,
    /// Where clients reach its nodes.
    pub endpoints: Vec<ApiEndpoint>,
    /// What each change of its BIC replaced, oldest first. None is ever dropped, since old payments are judged by them.
    pub former_bics: Vec<FormerBic>,
}

impl MemberListing {
    /// Whether it has a BIC, which is in its long form, or has had it.
    pub fn has_had(&self, bic: &str) -> bool {
        let mut all = self.former_bics.iter().map(|former| &former.bic).chain([&self.bic]);
        all.any(|own| own.as_deref() == Some(bic))
    }

    /// Its BIC at a position. The listing must be no older than that.
    pub fn bic_at(&self, position: Position) -> Option<&str> {
        let former = self.former_bics.iter().find(|former| position < former.until);
        former.map_or(&self.bic, |former| &former.bic).as_deref()
    }
}

/// Whether `text` is a BIC of ISO 9362 with its branch, which is `XXX` for the head office.
pub fn is_bic(text: &str) -> bool {
    let is_allowed = |(at, byte): (usize, u8)| {
        byte.is_ascii_uppercase() || (byte.is_ascii_digit() && !(4..6).contains(&at))
    };
    text.len() == 11 && text.bytes().enumerate().all(is_allowed)
}

/// What a credential's holder may ask of a node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AccessRole {
    /// That of a client service.
    Pay {
        /// The client that it pays as.
        client: ClientId,
    },
    /// That of a bank itself.
    Member,
    /// That of the [`Overseer`]. No member can give it.
    Overseer,
}

/// The public half of an [`AccessKey`](crate::AccessKey), as the ledger lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedCredential {
    /// The key that signs its tokens.
    pub key: PublicKey,
    /// What its holder may ask.
    pub role: AccessRole,
    /// The time from which it no longer counts, if there is one.
    #[serde(default)]
    pub expires: Option<Time>,
}

/// The authority to which all payments' details are sealed, besides the two banks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overseer {
    /// Its name.
    pub name: String,
    /// The public halves of its credentials: at most [`limits::MAX_OVERSEER_CREDENTIALS`].
    #[serde(default)]
    pub credentials: Vec<PublicKey>,
    /// The key to seal to.
    pub encryption_key: EncryptionKey,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_torsion_point_is_a_weak_encryption_key_and_the_base_point_is_not() {
        use curve25519_dalek::constants::{EIGHT_TORSION, X25519_BASEPOINT};
        assert!(EIGHT_TORSION.iter().all(|point| EncryptionKey(point.to_montgomery().0).has_small_order()));
        assert!(!EncryptionKey(X25519_BASEPOINT.0).has_small_order());
    }
}
