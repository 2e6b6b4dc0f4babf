//! The certificate that a port serves, and the rule by which a renewed one takes its place.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::{ServerConfig, SupportedProtocolVersion};
use tokio_rustls::TlsAcceptor;

/// A chain with its key, ready to accept HTTP/1.1 and HTTP/2.
#[derive(Clone)]
pub struct Certificate {
    acceptor: TlsAcceptor,
    /// In seconds since 1970. It is unknown if no certificate of the chain can be parsed.
    validity: Option<RangeInclusive<i64>>,
}

/// What is wrong with one of the two files.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    /// The chain cannot be used.
    #[error("{0}")]
    Chain(String),
    /// The key cannot be read.
    #[error("expected a private key in PEM")]
    Key,
}

impl Certificate {
    /// Reads a chain and its key, both in PEM.
    pub fn new(
        chain: &[u8],
        key: &[u8],
        versions: &[&'static SupportedProtocolVersion],
        clients: Arc<dyn ClientCertVerifier>,
    ) -> Result<Self, Flaw> {
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>();
        let chain = chain.map_err(|flaw| Flaw::Chain(flaw.to_string()))?;
        let (validity, key) = (validity_of(&chain), PrivateKeyDer::from_pem_slice(key).or(Err(Flaw::Key))?);
        if chain.is_empty() {
            return Err(Flaw::Chain("it is empty, or has no certificate in PEM".into()));
        }
        let mut config =
            ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_protocol_versions(versions)
                .and_then(|builder| builder.with_client_cert_verifier(clients).with_single_cert(chain, key))
                .map_err(|flaw| Flaw::Chain(format!("it does not go with its key: {flaw}")))?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Self { acceptor: Arc::new(config).into(), validity })
    }

    /// What makes the handshakes.
    pub fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.clone()
    }

    /// When the first certificate of the chain to expire does so, in seconds since 1970.
    pub fn expiry(&self) -> Option<i64> {
        self.validity.as_ref().map(|validity| *validity.end())
    }

    /// Why clients refuse it now, if they do.
    pub fn lapse(&self) -> Option<&'static str> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        match self.validity.as_ref()? {
            validity if now > *validity.end() => Some("a certificate in it has expired"),
            validity if now < *validity.start() => Some("a certificate in it is not valid yet"),
            _ => None,
        }
    }

    /// Takes the place of the one that is served. One that is not valid now never replaces one that is. It is taken if there is
    /// none better, so that the process still starts. `blame` makes an error that names the chain's file.
    pub fn replace<E: std::fmt::Display>(
        self,
        served: &mut Option<Self>,
        blame: impl FnOnce(&'static str) -> E,
    ) -> Result<(), E> {
        if let Some(error) = self.lapse().map(blame) {
            if served.as_ref().is_some_and(|served| served.lapse().is_none()) {
                return Err(error);
            }
            tracing::error!(%error, "clients will refuse the API's certificate");
        }
        *served = Some(self);
        Ok(())
    }
}

/// When all the certificates of a chain are valid, in seconds since 1970.
pub fn validity_of(chain: &[CertificateDer]) -> Option<RangeInclusive<i64>> {
    let parsed = chain.iter().filter_map(|certificate| x509_parser::parse_x509_certificate(certificate).ok());
    let each =
        parsed.map(|(_, it)| (it.validity().not_before.timestamp(), it.validity().not_after.timestamp()));
    each.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1))).map(|(first, last)| first..=last)
}

#[cfg(test)]
mod tests {
    use rustls::server::WebPkiClientVerifier;

    use super::*;

    #[test]
    fn a_chain_that_a_power_loss_has_emptied_is_not_blamed_on_its_key() {
        let clients = WebPkiClientVerifier::no_client_auth();
        let key = b"-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n";
        let flaw = Certificate::new(b"", key, rustls::ALL_VERSIONS, clients).err().unwrap();
        assert_eq!(flaw.to_string(), "it is empty, or has no certificate in PEM");
    }
}
