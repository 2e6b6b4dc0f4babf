//! Credentials for the client API, and the tokens that they sign. `docs/reference/api.md` has the formats.
//!
//! A client calls the nodes of several banks, any of which may be Byzantine. If it showed them all one secret, each could
//! show it to the others. So its credential is a key, and what it shows is that key's signature over the endpoint's address.

use std::fmt;

use zeroize::Zeroizing;

use crate::{MemberId, NetworkId, PublicKey, SecretKey, Signature, SignedMessage, SigningDomain};

const CREDENTIAL_PREFIX: &str = "epochal-credential-";
const TOKEN_PREFIX: &str = "epochal-token-";

/// Where a token or a certificate is good: at one `host:port`, in lower case, or at one member's nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Audience(String);

impl Audience {
    /// That of any endpoint which a member lists in the directory. A member can list another's address, with its own
    /// certificate. A token that named the address would then be good at the other's node.
    pub fn of_member(network: NetworkId, member: MemberId) -> Self {
        Self(format!("member {member} of {network}"))
    }

    /// That of an `http://` or `https://` URL. A URL that parsers could read in two ways, such as one with a user's name,
    /// has none.
    pub fn of(url: &str) -> Option<Self> {
        let url = url.to_ascii_lowercase();
        let (usual_port, rest) = match url.split_once("://")? {
            ("http", rest) => (80, rest),
            ("https", rest) => (443, rest),
            _ => return None,
        };
        let authority = rest.split('/').next()?;
        let (host, port) = match authority.rsplit_once(':') {
            Some((host, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => {
                (host, port.parse().ok()?)
            }
            _ => (authority, usual_port),
        };
        let is_host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
            Some(address) => address.bytes().all(|byte| byte.is_ascii_hexdigit() || b":.".contains(&byte)),
            None => host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte)),
        };
        let port: u16 = port;
        (is_host && !host.is_empty() && url.bytes().all(|byte| byte.is_ascii_graphic()))
            .then(|| Self(format!("{host}:{port}")))
    }
}

impl fmt::Display for Audience {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The key that a caller keeps, and never sends.
#[derive(Clone)]
pub struct AccessKey(pub SecretKey);

impl AccessKey {
    /// Whether this text is meant as a key, and so must not be sent even if it is damaged.
    pub fn is_meant_by(text: &str) -> bool {
        text.starts_with(CREDENTIAL_PREFIX)
    }

    /// Reads what [`Self::text`] wrote.
    pub fn parse(text: &str) -> Option<Self> {
        let mut seed = Zeroizing::new([0; 32]);
        hex::decode_to_slice(text.strip_prefix(CREDENTIAL_PREFIX)?, &mut *seed).ok()?;
        Some(Self(SecretKey::from_seed(&seed)))
    }

    /// The secret, as a credential's file holds it.
    pub fn text(&self) -> Zeroizing<String> {
        Zeroizing::new([CREDENTIAL_PREFIX, &Zeroizing::new(hex::encode(self.0.seed()))].concat())
    }

    /// The token for one endpoint. It names no network, since a client may not yet know which it is in.
    pub fn token_for(&self, audience: &Audience) -> AccessToken {
        let signature = self.0.sign(NetworkId::ZERO, SigningDomain::Token, audience.0.as_bytes());
        AccessToken { key: self.0.public(), signature }
    }
}

/// What a caller shows to one endpoint, as a bearer token.
pub struct AccessToken {
    /// The public half of the credential.
    pub key: PublicKey,
    signature: Signature,
}

impl AccessToken {
    /// Reads one as it is displayed.
    pub fn parse(text: &str) -> Option<Self> {
        let (key, signature) = text.strip_prefix(TOKEN_PREFIX)?.split_once('-')?;
        Some(Self { key: key.parse().ok()?, signature: signature.parse().ok()? })
    }

    /// Whether the credential signed it for this endpoint.
    pub fn is_for(&self, audience: &Audience) -> bool {
        let signed =
            SignedMessage { key: self.key, message: audience.0.as_bytes(), signature: self.signature };
        signed.holds(NetworkId::ZERO, SigningDomain::Token)
    }
}

impl fmt::Display for AccessToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{TOKEN_PREFIX}{}-{}", self.key, self.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_audience_is_a_host_and_a_port_however_the_url_is_spelled() {
        for (url, audience) in [
            ("https://A.example:07200/", "a.example:7200"),
            ("https://a.example", "a.example:443"),
            ("http://[::1]/v1", "[::1]:80"),
            ("http://[::1]:7200", "[::1]:7200"),
        ] {
            assert_eq!(Audience::of(url).unwrap().to_string(), audience);
        }
        for url in [
            "a:1",
            "https://b:1@a:1",
            "https://a:1#@b",
            "https://a:",
            "https://:1",
            "https://a/\nb",
            "ftp://a",
        ] {
            assert_eq!(Audience::of(url), None, "{url}");
        }
    }

    /// The example in `docs/reference/api.md`, which the other SDKs' tests have too.
    #[test]
    fn a_token_is_good_at_its_own_endpoint_only() {
        let key = AccessKey::parse(&format!("epochal-credential-{}", "07".repeat(32))).unwrap();
        let [a, b] =
            ["https://a.example:7200", "https://b.example:7200"].map(|url| Audience::of(url).unwrap());
        let text = AccessKey::parse(&key.text()).unwrap().token_for(&a).to_string();
        assert_eq!(
            text,
            "epochal-token-ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c-2af3a410a20c4cde27ff61aa5b783cd2fbb9a1d725a5604f503d2c06d9b3e991e42fa962a5875c91cb44ac47fee8b1fa6b3e51cabfcba1e490cd8ec8c78df301"
        );
        let token = AccessToken::parse(&text).unwrap();
        assert!(token.is_for(&a) && !token.is_for(&b));
    }
}
