//! How banks tell one another where their client APIs are, and the profile that a home gets from that.

use std::path::Path;

use anyhow::{Context, Result};
use epochal_node::{Credential, Home};
use epochal_protocol::{ClientId, Hash};
use serde::{Deserialize, Serialize};

use crate::files;
use crate::home::OWN_TOKEN;
use crate::profile::{FILE_NAME, Profile};

const CA_FILE: &str = "banks.pem";

/// One node's client API. It is public.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub url: String,
    /// The PEM certificates that a caller must accept, unless it needs no TLS or the system's will do.
    pub certificates: Option<String>,
}

impl Endpoint {
    /// A home's own, if its config says where clients reach it.
    pub fn of(home: &Home) -> Result<Option<Self>> {
        let config = home.config()?;
        let Some(url) = config.api_url else { return Ok(None) };
        let pem = config.api_tls.map(|tls| files::read(&home.path().join(tls.certificate))).transpose()?;
        Ok(Some(Self { url, certificates: pem.as_deref().map(certificates_in) }))
    }

    /// Whether it relies on the system's authorities, which a profile's own list would replace.
    pub fn uses_system_authorities(&self) -> bool {
        self.certificates.is_none() && self.url.starts_with("https:")
    }
}

/// Only the certificates of a PEM file, since some keep the private key in the same one.
pub fn certificates_in(pem: &[u8]) -> String {
    const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
    const END: &str = "-----END CERTIFICATE-----";
    let text = String::from_utf8_lossy(pem);
    let bodies = text.split(BEGIN).skip(1).filter_map(|rest| rest.split_once(END));
    bodies.map(|(body, _)| format!("{BEGIN}{body}{END}\n")).collect()
}

/// The digest of the token that a home's profile uses, which other banks list. A localnet has none.
pub fn own_token_digest(home: &Home) -> Result<Option<Hash>> {
    let path = home.path().join(OWN_TOKEN);
    let token = path.exists().then(|| files::read(&path)).transpose()?;
    Ok(token.map(|token| Credential::digest(String::from_utf8_lossy(&token).trim())))
}

/// Writes the profile in a home. Its first endpoint should be the home's own, which is the one that `status` asks.
pub fn write_profile(
    home: &Home,
    endpoints: &[Endpoint],
    digest: Hash,
    token_file: &Path,
    client: Option<ClientId>,
) -> Result<()> {
    let mut certificates: Vec<_> = endpoints.iter().filter_map(|it| it.certificates.as_deref()).collect();
    certificates.dedup();
    if !certificates.is_empty() {
        files::write_text(&home.path().join(CA_FILE), &certificates.concat())?;
    }
    let profile = Profile {
        endpoints: endpoints.iter().map(|endpoint| endpoint.url.clone()).collect(),
        digest: Some(digest),
        token_file: home.path().join(token_file).exists().then(|| token_file.into()),
        ca_file: (!certificates.is_empty()).then(|| CA_FILE.into()),
        client,
        ..Profile::default()
    };
    let text = toml::to_string(&profile).context("cannot write the profile")?;
    files::write_text(&home.path().join(FILE_NAME), &text)
}

#[test]
fn a_private_key_beside_the_certificates_is_never_passed_on() {
    let issued = rcgen::generate_simple_self_signed(["bank.example".into()]).unwrap();
    let both = issued.signing_key.serialize_pem() + &issued.cert.pem();
    assert_eq!(certificates_in(both.as_bytes()), issued.cert.pem());
}
