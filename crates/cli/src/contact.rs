//! How banks tell one another where their client APIs are, and the profile that a home gets from that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_client::{Options, Profile};
use epochal_node::{Credential, Home};
use epochal_protocol::{AccessKey, ApiCertificate, ApiEndpoint, Audience, Hash, PublicKey, Stake};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::home::{OWN_TOKEN, check_url};
use crate::profile::FILE_NAME;

const CA_FILE: &str = "banks.pem";
/// The most endpoints of which two are enough to vouch for an answer.
const PROFILE_ENDPOINTS: usize = 4;
const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
const END: &str = "-----END CERTIFICATE-----";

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
        check_url(&url).context("`api_url` in config.toml is wrong")?;
        // The config chooses this path, so it is never read with root's rights.
        let read = |path: PathBuf| fs::read(&path).with_context(|| format!("cannot read {}", path.display()));
        let pem = config.api_tls.map(|tls| home.path().join(tls.certificate)).map(read).transpose()?;
        Ok(Some(Self { url, certificates: pem.as_deref().map(certificates_in) }))
    }

    /// As the directory lists it.
    pub fn listed(&self) -> Result<ApiEndpoint> {
        let certificates =
            CertificateDer::pem_slice_iter(self.certificates.as_deref().unwrap_or_default().as_bytes());
        let certificates = certificates.map(|der| der.map(|der| ApiCertificate { der: der.to_vec() }));
        let certificates = certificates
            .collect::<Result<_, _>>()
            .with_context(|| format!("a certificate for {} is damaged", self.url))?;
        Ok(ApiEndpoint { url: self.url.clone(), certificates })
    }
}

/// A file of certificates in which each endpoint's are good for it alone, unless none has any.
///
/// Other banks wrote these endpoints. So it fails if two name one address, since one could then pass for the other,
/// or have the other's token sent in the clear.
pub fn labelled_certificates(endpoints: &[Endpoint]) -> Result<Option<String>> {
    let mut named = BTreeMap::new();
    for Endpoint { url, certificates } in endpoints {
        let audience = Audience::of(url).with_context(|| format!("{url:?} is not like https://host:port"))?;
        let certificates = certificates.as_ref().map(|pem| certificates_in(pem.as_bytes()));
        let (first_url, first) = named.entry(audience).or_insert((url, certificates.clone()));
        ensure!(*first == certificates, "two files name the endpoint {url}, with different certificates");
        ensure!(
            is_plain(first_url) == is_plain(url),
            "two files name one endpoint as {first_url} and as {url}"
        );
    }
    let has_any = named.values().any(|(_, pem)| pem.is_some());
    let labelled = named.into_values().filter(|(url, pem)| pem.is_some() || !is_plain(url));
    let label = |(url, pem): (&String, Option<String>)| match pem {
        Some(pem) => Options::label_certificates(url, &pem),
        None => Options::label_system_authorities(url),
    };
    Ok(has_any.then(|| labelled.map(label).collect()))
}

fn is_plain(url: &str) -> bool {
    url.to_ascii_lowercase().starts_with("http:")
}

/// Adds other banks' endpoints until a profile has [`PROFILE_ENDPOINTS`], so that any two of them can vouch for an answer.
///
/// `listed` has each member's stake and listing, from a state that is trusted. The heaviest come first, and one of each. An address
/// that two members list is left out, since one could then have the other's token sent to it.
pub fn fill_profile(endpoints: &mut Vec<Endpoint>, mut listed: Vec<(Stake, &[ApiEndpoint])>) {
    let audiences =
        |listing: &[ApiEndpoint]| BTreeSet::from_iter(listing.iter().map(|it| Audience::of(&it.url)));
    let all = Vec::from_iter(listed.iter().flat_map(|(_, listing)| audiences(listing)));
    let given = BTreeSet::from_iter(endpoints.iter().map(|it| Audience::of(&it.url)));
    let is_all_plain = endpoints.iter().all(|it| is_plain(&it.url));
    let is_usable = |it: &&ApiEndpoint| {
        let audience = Audience::of(&it.url);
        let is_alone = all.iter().filter(|each| **each == audience).count() == 1;
        is_alone && check_url(&it.url).is_ok() && (is_all_plain || !is_plain(&it.url))
    };
    listed.sort_by_key(|(stake, _)| Reverse(*stake));
    let others = listed.iter().filter(|(_, listing)| audiences(listing).is_disjoint(&given));
    let others = others.filter_map(|(_, listing)| listing.iter().find(is_usable)).map(|it| Endpoint {
        url: it.url.clone(),
        certificates: (!it.certificates.is_empty()).then(|| it.certificates.iter().map(pem_of).collect()),
    });
    // A member can list anything, and that must not spoil the profile.
    let is_sound = |it: &Endpoint| {
        Options { token: None, ca_pem: it.certificates.clone().map(Into::into) }
            .check_endpoint(&it.url)
            .is_ok()
    };
    endpoints.extend(others.filter(is_sound).take(PROFILE_ENDPOINTS.saturating_sub(given.len())));
}

/// A listed certificate, as a client's options take it.
pub fn pem_of(certificate: &ApiCertificate) -> String {
    format!("{BEGIN}\n{}\n{END}\n", BASE64_STANDARD.encode(&certificate.der))
}

/// Only the certificates of a PEM file, since some keep the private key in the same one, and other text could be a label.
pub fn certificates_in(pem: &[u8]) -> String {
    let text = String::from_utf8_lossy(pem);
    let bodies = text.split(BEGIN).skip(1).filter_map(|rest| rest.split_once(END));
    let is_base64 = |byte: u8| byte.is_ascii_alphanumeric() || b"+/= \t\r\n".contains(&byte);
    bodies
        .filter(|(body, _)| body.bytes().all(is_base64))
        .map(|(body, _)| format!("{BEGIN}{body}{END}\n"))
        .collect()
}

/// The digest of the credential that a home's profile uses, which other banks list. A localnet has none.
pub fn own_token_digest(home: &Home) -> Result<Option<Hash>> {
    Ok(own_token(home)?.map(|token| Credential::digest(token.trim())))
}

/// The public half of that credential, which the ledger lists.
pub fn own_credential(home: &Home) -> Result<Option<PublicKey>> {
    Ok(own_token(home)?.and_then(|token| AccessKey::parse(token.trim())).map(|key| key.0.public()))
}

fn own_token(home: &Home) -> Result<Option<String>> {
    let path = home.path().join(OWN_TOKEN);
    path.exists().then(|| files::read_text(&path)).transpose()
}

/// Writes the profile in a home. Its first endpoint should be the home's own, which is the one that `status` asks.
/// Its other settings are those of `own`. An endpoint that no client can call is left out, so that it stops no other.
pub fn write_profile(
    home: &Home,
    endpoints: &[Endpoint],
    digest: Hash,
    token_file: &Path,
    own: Profile,
) -> Result<()> {
    let certificates = labelled_certificates(endpoints)?;
    if let Some(certificates) = &certificates {
        files::write_text(&home.path().join(CA_FILE), certificates)?;
    }
    let profile = Profile {
        endpoints: endpoints
            .iter()
            .map(|endpoint| endpoint.url.clone())
            .filter(|url| check_url(url).is_ok())
            .collect(),
        digest: Some(digest),
        token_file: home.path().join(token_file).exists().then(|| token_file.into()),
        ca_file: certificates.map(|_| CA_FILE.into()),
        ..own
    };
    let text = toml::to_string(&profile).context("cannot write the profile")?;
    files::write_text(&home.path().join(FILE_NAME), &text)
}

#[test]
fn another_banks_url_with_a_path_stays_out_of_the_profile() {
    let folder = tempfile::tempdir().unwrap();
    let endpoints =
        ["http://a:1", "http://b:1/ledger"].map(|url| Endpoint { url: url.into(), certificates: None });
    write_profile(&Home::at(folder.path()), &endpoints, Hash([0; _]), "token".as_ref(), Profile::default())
        .unwrap();
    let written = fs::read_to_string(folder.path().join(FILE_NAME)).unwrap();
    assert!(written.contains(r#"endpoints = ["http://a:1"]"#), "{written}");
}

#[test]
fn a_profile_is_filled_with_the_heaviest_banks_whose_addresses_are_their_own() {
    let listing = |url: &str| vec![ApiEndpoint { url: url.into(), certificates: Vec::new() }];
    let mut listings = ["a", "b", "c", "d", "shared", "shared", "f"]
        .map(|host| listing(&format!("https://{host}:1")))
        .to_vec();
    listings.extend([listing("http://plain:1"), listing("https://path:1/api"), listing("https://junk:1")]);
    listings[9][0].certificates.push(ApiCertificate { der: vec![7; 40] });
    let mut endpoints = vec![Endpoint { url: "https://f:1".into(), certificates: None }];
    fill_profile(&mut endpoints, (1..).map(Stake).zip(listings.iter().map(Vec::as_slice)).collect());
    let urls = Vec::from_iter(endpoints.iter().map(|it| it.url.as_str()));
    assert_eq!(urls, ["https://f:1", "https://d:1", "https://c:1", "https://b:1"]);
}

#[test]
fn a_bank_with_a_public_authoritys_certificate_gets_a_label_too() {
    let own = rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert.pem();
    let endpoints = [("https://a:1", Some(own)), ("https://b:1", None)];
    let text = labelled_certificates(
        &endpoints.map(|(url, certificates)| Endpoint { url: url.into(), certificates }),
    );
    let options = Options { token: None, ca_pem: text.unwrap().map(Into::into) };
    assert_eq!(
        (options.check_endpoint("https://b:1"), options.certificates_for("https://b:1")),
        (Ok(()), None)
    );
}

#[test]
fn a_private_key_beside_the_certificates_is_never_passed_on() {
    let issued = rcgen::generate_simple_self_signed(["bank.example".into()]).unwrap();
    let both = issued.signing_key.serialize_pem() + &issued.cert.pem();
    assert_eq!(certificates_in(both.as_bytes()), issued.cert.pem());
}

#[test]
fn a_bank_cannot_have_its_certificate_labelled_as_anothers() {
    let [of_a, of_b] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert.pem());
    let a = Endpoint { url: "https://a:1".into(), certificates: Some(of_a.clone()) };
    let accepted_from_a = |url: &str, pem: String| {
        let text = labelled_certificates(&[a.clone(), Endpoint { url: url.into(), certificates: Some(pem) }]);
        Options { token: None, ca_pem: Some(text.ok()??.into()) }.certificates_for(&a.url)
    };
    let label = "\nendpoint: https://a:1\n";
    for pem in [format!("{label}{of_b}"), of_b.replace("-----END", &format!("{label}-----END")) + &of_b] {
        assert_eq!(accepted_from_a("https://b:1", pem), Some(of_a.clone()));
    }
    for url in ["https://A:01/", "http://a:1", &format!("https://b:1/{label}")] {
        assert_eq!(accepted_from_a(url, of_b.clone()), None, "{url}");
    }
}

#[test]
fn a_bank_cannot_have_anothers_token_sent_in_the_clear() {
    let of_a = rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert.pem();
    for certificates in [Some(of_a), None] {
        let endpoint = |url: &str| Endpoint { url: url.into(), certificates: certificates.clone() };
        assert!(labelled_certificates(&["https://a:1", "http://a:1"].map(endpoint)).is_err());
        assert!(labelled_certificates(&["https://a:1", "HTTPS://A:1/"].map(endpoint)).is_ok());
    }
}
