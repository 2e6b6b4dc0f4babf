//! TLS with bare Ed25519 keys in place of certificates (RFC 7250). The ledger is the only authority.

use std::io;
use std::sync::Arc;

use epochal_protocol::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme, version::TLS13,
};
use tokio_rustls::TlsStream;
use zeroize::Zeroizing;

/// The DER that precedes an Ed25519 public key, and a seed (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The TLS settings with which this node dials and accepts, proving `key` in both. Both ends must name one `protocol`.
pub fn configs(key: &SecretKey, protocol: &[u8]) -> (ClientConfig, ServerConfig) {
    try_configs(key, protocol).expect("every seed is a key, and TLS 1.3 is built in")
}

fn try_configs(key: &SecretKey, protocol: &[u8]) -> Result<(ClientConfig, ServerConfig), Error> {
    let secret = Zeroizing::new([SECRET_PREFIX, key.seed()].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&secret[..]))?;
    let ours = Arc::new(CertifiedKey::new(vec![[PUBLIC_PREFIX, &key.public().0].concat().into()], signer));
    let provider = Arc::new(aws_lc_rs::default_provider());
    let theirs = Arc::new(AnyProvenKey(provider.signature_verification_algorithms));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(theirs.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(ours.clone())));
    client.alpn_protocols = vec![protocol.into()];
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(theirs)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(ours)));
    server.alpn_protocols = vec![protocol.into()];
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// The key that the other end has proved.
pub fn proven_key<S>(stream: &TlsStream<S>) -> io::Result<PublicKey> {
    let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    shown.and_then(|shown| key_in(shown)).ok_or_else(|| io::Error::other("it showed no node key"))
}

/// The node key in what a peer shows in place of a certificate.
pub fn key_in(shown: &[u8]) -> Option<PublicKey> {
    shown.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(PublicKey)
}

/// Checks that the other end holds the key that it shows. Whether that key is welcome is asked next.
#[derive(Debug)]
struct AnyProvenKey(WebPkiSupportedAlgorithms);

fn well_formed(shown: &CertificateDer) -> Result<PublicKey, Error> {
    key_in(shown).ok_or(CertificateError::BadEncoding.into())
}

/// The part that the two verifier traits have alike.
macro_rules! proof_of_key {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &shown[..].into(), signature, &self.0)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyProvenKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        well_formed(shown).map(|_| ServerCertVerified::assertion())
    }

    proof_of_key!();
}

impl ClientCertVerifier for AnyProvenKey {
    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        well_formed(shown).map(|_| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    proof_of_key!();
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    #[tokio::test]
    async fn showing_a_key_without_holding_it_fails() {
        let [host, victim, thief] = [1, 2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]));
        for (signer, welcome) in [(&victim, true), (&thief, false)] {
            let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, signer.seed()].concat());
            let shown = vec![[PUBLIC_PREFIX, &victim.public().0].concat().into()];
            let claim = CertifiedKey::new(shown, aws_lc_rs::sign::any_eddsa_type(&secret).unwrap());
            let mut client = configs(signer, b"test").0;
            client.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(claim.into()));

            let (near, far) = tokio::io::duplex(1 << 16);
            let calling = TlsConnector::from(Arc::new(client)).connect("host".try_into().unwrap(), near);
            let answering = TlsAcceptor::from(Arc::new(configs(&host, b"test").1)).accept(far);
            assert_eq!(tokio::join!(calling, answering).1.is_ok(), welcome);
        }
    }
}
