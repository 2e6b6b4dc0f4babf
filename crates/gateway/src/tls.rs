//! The gateway's certificate, and the authority that vouches for its callers'. Both can be replaced while it runs.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use epochal_serving::certificate::{Certificate, Flaw, validity_of};
use parking_lot::{Mutex, RwLock};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoClientAuth, WebPkiClientVerifier};
use tokio_rustls::TlsAcceptor;
use x509_parser::extensions::GeneralName;
use zeroize::Zeroizing;

use crate::config::TlsConfig;
use crate::credentials::normal_name;

type Authority = Arc<dyn ClientCertVerifier>;

pub struct Tls {
    certificate: RwLock<Option<Certificate>>,
    authority: RwLock<Authority>,
}

/// The certificate that a caller showed in its handshake. A connection can outlast it, so each call asks whether it is still good.
pub struct Peer {
    chain: Vec<CertificateDer<'static>>,
    names: Vec<String>,
    /// In seconds since 1970.
    expiry: i64,
    /// The authority that last judged it, and whether that took it.
    verdict: Mutex<Option<(Authority, bool)>>,
}

impl Tls {
    pub fn new(config: &TlsConfig) -> Result<Self> {
        let tls = Self { certificate: RwLock::default(), authority: RwLock::new(Arc::new(NoClientAuth)) };
        tls.load(config)?;
        Ok(tls)
    }

    /// What cannot be read stays as it was. The authority comes first, so that a bad certificate cannot hold up a revocation.
    pub fn load(&self, config: &TlsConfig) -> Result<()> {
        let authority = read_authority(config).map(|authority| *self.authority.write() = authority);
        let read =
            |file: &Path| std::fs::read(file).with_context(|| format!("cannot read {}", file.display()));
        let blame =
            |file: &Path, flaw: &dyn std::fmt::Display| anyhow!("cannot use {}: {flaw}", file.display());
        let (chain, key) = (read(&config.certificate)?, Zeroizing::new(read(&config.key)?));
        let clients = self.authority.read().clone();
        let certificate =
            Certificate::new(&chain, &key, rustls::DEFAULT_VERSIONS, clients).map_err(|flaw| {
                blame(if matches!(flaw, Flaw::Key) { &config.key } else { &config.certificate }, &flaw)
            })?;
        certificate.replace(&mut self.certificate.write(), |flaw| blame(&config.certificate, &flaw))?;
        authority
    }

    fn served<T>(&self, read: impl FnOnce(&Certificate) -> T) -> T {
        read(self.certificate.read().as_ref().expect("it has had one since its start"))
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.served(Certificate::acceptor)
    }

    /// In seconds since 1970.
    pub fn expiry(&self) -> Option<i64> {
        self.served(Certificate::expiry)
    }

    /// Why callers refuse the certificate that is served, if they do.
    pub fn lapse(&self) -> Option<&'static str> {
        self.served(Certificate::lapse)
    }

    /// The names that a caller's certificate proves now. One that has expired or was revoked since its handshake proves none.
    pub fn names_of<'a>(&self, peer: &'a Peer) -> &'a [String] {
        let (authority, mut verdict, now) = (self.authority.read(), peer.verdict.lock(), UnixTime::now());
        let is_taken = match &*verdict {
            Some((judge, is_taken)) if Arc::ptr_eq(judge, &authority) => *is_taken,
            _ => {
                let is_taken = authority.offer_client_auth()
                    && authority.verify_client_cert(&peer.chain[0], &peer.chain[1..], now).is_ok();
                verdict.insert((authority.clone(), is_taken)).1
            }
        };
        if is_taken && now.as_secs() as i64 <= peer.expiry { &peer.names } else { &[] }
    }
}

impl Peer {
    /// Its names are its alternative DNS names and URIs. Only one that has no alternative names goes by its common name.
    pub fn new(chain: &[CertificateDer<'static>]) -> Option<Self> {
        let (_, own) = x509_parser::parse_x509_certificate(chain.first()?).ok()?;
        let name = |name: &GeneralName| match name {
            GeneralName::DNSName(name) | GeneralName::URI(name) => Some(normal_name(name)),
            _ => None,
        };
        let names = match own.subject_alternative_name().ok()? {
            Some(names) => names.value.general_names.iter().filter_map(name).collect(),
            None => {
                own.subject().iter_common_name().filter_map(|it| it.as_str().ok()).map(normal_name).collect()
            }
        };
        let expiry = *validity_of(&chain[..1])?.end();
        Some(Self { chain: chain.into(), names, expiry, verdict: Mutex::default() })
    }
}

/// It lets a connection with no certificate in, for probes and for the callers that have only tokens.
fn read_authority(config: &TlsConfig) -> Result<Authority> {
    let Some(file) = &config.client_authority else { return Ok(Arc::new(NoClientAuth)) };
    let mut roots = rustls::RootCertStore::empty();
    for certificate in read_all::<CertificateDer>(file, "certificate")? {
        roots.add(certificate).with_context(|| format!("cannot use {}", file.display()))?;
    }
    let lists =
        config.client_revocations.as_ref().map(|file| read_all(file, "revocation list")).transpose()?;
    WebPkiClientVerifier::builder_with_provider(
        roots.into(),
        rustls::crypto::aws_lc_rs::default_provider().into(),
    )
    .with_crls(lists.unwrap_or_default())
    .only_check_end_entity_revocation()
    .allow_unauthenticated()
    .build()
    .context("cannot use `client_revocations`, whose lists must be of version 2 and have numbers")
}

fn read_all<T: PemObject>(file: &Path, what: &str) -> Result<Vec<T>> {
    let all: Vec<T> = T::pem_file_iter(file)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read {}", file.display()))?;
    ensure!(!all.is_empty(), "{} has no {what} in PEM", file.display());
    Ok(all)
}
