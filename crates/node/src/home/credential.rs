//! Credentials for the client API. A credential grants access only: moving money also takes the account owner's signature.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::SystemTime;

use epochal_protocol::{AccessKey, ClientId, Hash, MemberId, PublicKey, SecretKey};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};
use toml_edit::{DocumentMut, InlineTable, Value};
use zeroize::Zeroizing;

use crate::Error;

/// A caller's secret: a key that signs a token for each endpoint. A node's config holds only a digest.
pub struct Credential(Zeroizing<String>);

impl Credential {
    /// The name under which a home lists the credential of its own profile.
    pub const OWN: &str = "own";

    /// The same in a home that joined with a credential that it was given.
    pub const JOINING: &str = "joining";

    /// Makes a random key.
    pub fn generate() -> Self {
        Self(AccessKey(SecretKey::generate(&mut crate::rng())).text())
    }

    /// The secret, as its file holds it and as the SDKs take it.
    pub fn secret(&self) -> &str {
        &self.0
    }

    /// What the config holds for a secret. Text that is no key is a plain token, which is for one node only. Its digest is
    /// SHA-256, so that `sha256sum` can make one too.
    pub fn digest(secret: &str) -> Hash {
        AccessKey::parse(secret)
            .map_or_else(|| Hash(Sha256::digest(secret).into()), |key| Self::digest_of_key(key.0.public()))
    }

    /// Every endpoint learns the public key. No header can hold a zero byte, so none can show this digest's preimage as
    /// a plain token.
    pub(crate) fn digest_of_key(key: PublicKey) -> Hash {
        Hash(Sha256::new().chain_update([0]).chain_update(key.0).finalize().into())
    }
}

/// One line of `[credentials]`: `"DIGEST"`, or `{ digest = "DIGEST", expires = "2027-01-31T00:00:00Z", member = 2, client = 7 }`.
/// One of the node's own bank has `own = true` in place of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The [digest](Credential::digest) of the credential.
    pub digest: Hash,
    /// From when the token is refused, by the node's own clock.
    pub expires: Option<SystemTime>,
    /// The member whose removal ends it.
    pub member: Option<MemberId>,
    /// Whether it is of the bank that runs the node, and so outlasts any removal.
    pub own: bool,
    /// The client for which it may pay, and whose receipts are then all that it sees. Without one it may make any call.
    pub client: Option<ClientId>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GrantTable {
    digest: Hash,
    expires: Option<String>,
    member: Option<MemberId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    own: bool,
    client: Option<ClientId>,
}

impl Grant {
    /// Whether the token is refused at this time.
    pub fn has_expired(&self, now: SystemTime) -> bool {
        self.expires.is_some_and(|expires| now >= expires)
    }

    /// The expiry as the config has it, in RFC 3339.
    pub fn expiry_text(&self) -> Option<String> {
        self.expires.map(|expires| humantime::format_rfc3339_seconds(expires).to_string())
    }

    /// What follows the `=` on its line.
    pub fn to_toml(&self) -> Value {
        let digest = Value::from(self.digest.to_string());
        let expires = self.expiry_text().map(|text| ("expires", text.into()));
        let member = self.member.map(|member| ("member", i64::from(member.0).into()));
        let client = self.client.map(|client| ("client", i64::from(client.0).into()));
        let own = self.own.then(|| ("own", true.into()));
        if *self == self.digest.into() {
            return digest;
        }
        InlineTable::from_iter(
            [("digest", digest)].into_iter().chain(expires).chain(member).chain(own).chain(client),
        )
        .into()
    }
}

/// A grant that never expires, is no member's, and reads all.
impl From<Hash> for Grant {
    fn from(digest: Hash) -> Self {
        Self { digest, expires: None, member: None, own: false, client: None }
    }
}

impl Serialize for Grant {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { digest, member, own, client, .. } = *self;
        if *self == digest.into() {
            return digest.serialize(serializer);
        }
        GrantTable { digest, expires: self.expiry_text(), member, own, client }.serialize(serializer)
    }
}

/// It is written by hand because an untagged enum would hide which field is wrong.
impl<'de> Deserialize<'de> for Grant {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        if !value.is_table() {
            return Hash::deserialize(value).map(Self::from).map_err(D::Error::custom);
        }
        let GrantTable { digest, expires, member, own, client } =
            GrantTable::deserialize(value).map_err(D::Error::custom)?;
        let expires = expires.map(|text| humantime::parse_rfc3339(&text)).transpose();
        let expires =
            expires.map_err(|_| D::Error::custom("write `expires` like \"2027-01-31T00:00:00Z\""))?;
        Ok(Self { digest, expires, member, own, client })
    }
}

/// The text of a config with one credential set, or removed if `grant` is `None`. Its comments are kept. `listed`
/// holds the credentials that the text has now.
///
/// A token is valid while any name lists it, and another bank chooses the digest that it asks to have listed. So a token
/// never gets a second name here, and a revocation takes all the names that an edit by hand has given it.
pub(crate) fn edit(
    path: &Path,
    text: &str,
    listed: &BTreeMap<String, Grant>,
    name: &str,
    grant: Option<Grant>,
) -> Result<String, Error> {
    let names_of =
        |digest| listed.iter().filter(move |(_, grant)| grant.digest == digest).map(|(name, _)| name);
    let mut config: DocumentMut = text.parse().map_err(|flaw| Error::bad_file(path, flaw))?;
    let credentials = config.entry("credentials").or_insert_with(toml_edit::table).as_table_like_mut();
    let credentials = credentials.ok_or_else(|| Error::bad_file(path, "`credentials` is not a table"))?;
    match (grant, listed.get(name)) {
        (Some(grant), _) => {
            if let Some(other) = names_of(grant.digest).find(|other| *other != name) {
                let flaw = format!("it already lists the token of {name:?}, as {other:?}");
                return Err(Error::bad_file(path, flaw));
            }
            credentials.insert(name, grant.to_toml().into());
        }
        (None, Some(revoked)) => names_of(revoked.digest).for_each(|name| _ = credentials.remove(name)),
        (None, None) => return Err(Error::bad_file(path, format!("it lists no credential named {name:?}"))),
    }
    Ok(config.to_string())
}
