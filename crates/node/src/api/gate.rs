//! Who may call: anyone on a localnet, and elsewhere only the holder of a credential, over TLS.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use epochal_protocol::Hash;
use prometheus_client::metrics::gauge::Gauge;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::key_file::read_secret;
use crate::{ApiTls, Config, Credential, Error, Home, Result};

const NO_CREDENTIAL: &str =
    "this node serves only callers with a credential; send `Authorization: Bearer TOKEN`";

pub struct Gate {
    pub tls: Option<TlsAcceptor>,
    /// Nothing if anyone may call.
    digests: Option<BTreeSet<Hash>>,
    max_clients: usize,
}

/// Counts a connection for as long as it is held.
pub struct Place(Gauge);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Gate {
    pub fn new(home: &Home, config: &Config) -> Result<Self> {
        if config.api_tls.is_none() && !config.localnet {
            let flaw =
                "the client API needs `api_tls`; or, if all who can reach it are trusted, `localnet = true`";
            return Err(Error::bad_file(&home.config_file(), flaw));
        }
        let is_open = config.localnet && config.credentials.is_empty();
        if !is_open && config.credentials.is_empty() {
            tracing::warn!("config.toml lists no `credentials`, so the client API will refuse every call");
        }
        Ok(Self {
            tls: config.api_tls.as_ref().map(|files| acceptor(home, files)).transpose()?,
            digests: (!is_open).then(|| config.credentials.values().copied().collect()),
            max_clients: config.max_clients,
        })
    }

    pub fn is_open(&self) -> bool {
        self.digests.is_none()
    }

    /// Nothing if there are too many connections already.
    pub fn place(&self, connections: &Gauge) -> Option<Place> {
        let (before, place) = (connections.inc(), Place(connections.clone()));
        (before < self.max_clients as i64).then_some(place)
    }

    /// It compares digests, so its timing tells nothing of a token.
    pub fn admits(&self, headers: &HeaderMap) -> bool {
        let Some(digests) = &self.digests else { return true };
        let offered = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        offered.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer") && digests.contains(&Credential::digest(token))
        })
    }
}

/// In the caller's own language.
pub fn refusal(headers: &HeaderMap) -> Response {
    if headers.get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        return tonic::Status::unauthenticated(NO_CREDENTIAL).into_http();
    }
    let body = axum::Json(serde_json::json!({ "error": NO_CREDENTIAL }));
    (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], body).into_response()
}

fn acceptor(home: &Home, files: &ApiTls) -> Result<TlsAcceptor> {
    let (chain_file, key_file) = (home.path().join(&files.certificate), home.path().join(&files.key));
    let chain = std::fs::read(&chain_file).map_err(Error::file("read", &chain_file))?;
    let chain = CertificateDer::pem_slice_iter(&chain).collect::<Result<_, _>>();
    let chain = chain.map_err(|flaw| Error::bad_file(&chain_file, flaw))?;
    let key = PrivateKeyDer::from_pem_slice(&read_secret(&key_file)?)
        .map_err(|_| Error::bad_file(&key_file, "expected a private key in PEM"))?;
    let mut config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|flaw| Error::bad_file(&chain_file, format!("it does not go with its key: {flaw}")))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
