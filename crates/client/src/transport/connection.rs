//! One client's connection to one validator. It is made on first use, and again after it breaks.

use std::sync::Arc;

use epochal_api::ledger_client::LedgerClient;
use epochal_api::{GetCheckpointsRequest, GetStatusRequest};
use epochal_protocol::{CertifiedCheckpoint, Epoch, codec};
use tokio::time::timeout;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use crate::policy::limits::MAX_SILENCE;
use crate::policy::{Fault, Validator};
use crate::transport::access::{Access, check_url};
use crate::transport::attempt::AttemptError;
use crate::transport::auth::{Api, Bearer};
use crate::transport::clock;
use crate::transport::endpoint::{Endpoint, Listed};
use crate::{Error, Rejection, limits};

/// An HTTP/2 connection, which all of a client's streams and unary calls to that validator share.
pub struct Connection {
    pub endpoint: Arc<Endpoint>,
    api: Result<Api, Error>,
}

impl Connection {
    pub fn new(endpoint: Arc<Endpoint>, access: &Access) -> Self {
        let url = &endpoint.url;
        let api = match access.certificates.check() {
            Err(why) => Err(format!("cannot use the file of certificates: {why}")),
            Ok(()) => prepare(&endpoint, access).map_err(|why| {
                format!("cannot use `{url}`: {why}; write http://host:port or https://host:port")
            }),
        };
        let api = api.map_err(Error::Usage);
        Self { endpoint, api }
    }

    pub fn api(&self) -> Result<Api, AttemptError> {
        self.api.clone().map_err(|error| match self.endpoint.listed {
            // A member can list anything, and that must fail no call.
            Some(_) => AttemptError::Broken(error.to_string()),
            None => AttemptError::Final(error),
        })
    }

    /// A page of checkpoints, unverified, and the epoch that the validator says it is in.
    pub async fn checkpoints(&self, from: Epoch) -> Result<(Vec<CertifiedCheckpoint>, Epoch), AttemptError> {
        self.latest_checkpoints(from).await.map(|(page, epoch, _)| (page, epoch))
    }

    /// The same, and whether it says that it has caught up. If not, it may not know of the latest close.
    pub async fn latest_checkpoints(
        &self,
        from: Epoch,
    ) -> Result<(Vec<CertifiedCheckpoint>, Epoch, bool), AttemptError> {
        let mut api = self.api()?;
        let call = timeout(
            limits::BACKGROUND_TIMEOUT,
            api.get_checkpoints(GetCheckpointsRequest { from_epoch: from.0 }),
        );
        let answer = call.await.map_err(|_| AttemptError::Broken("it does not answer".into()))??.into_inner();
        AttemptError::if_any(answer.problem)?;
        let page = answer.checkpoints.iter().map(|bytes| codec::decode(bytes));
        let page: Vec<CertifiedCheckpoint> = page.collect::<Result<_, _>>()?;
        let epochs = std::iter::successors(Some(from), |epoch| Some(epoch.next()));
        if page.iter().zip(epochs).any(|(certified, epoch)| certified.checkpoint.epoch() != epoch) {
            return Err(AttemptError::Invalid("the checkpoints are not those asked for".into()));
        }
        *self.endpoint.owner.lock() = answer.owner;
        Ok((page, Epoch(answer.epoch), answer.caught_up))
    }

    /// Reinstates an ejected validator if it says that it is serving, or if it is up and rejects the token. Calls would
    /// otherwise never go there again, and so never learn that every endpoint rejects it.
    pub async fn check_health(self) {
        if timeout(limits::BACKGROUND_TIMEOUT, self.is_up()).await == Ok(true) {
            self.endpoint.health().reinstate();
        }
    }

    /// Ejects a validator that says nothing for as long as a stream may be silent.
    pub async fn eject_if_silent(self) {
        if timeout(MAX_SILENCE, self.is_up()).await.is_err() {
            self.endpoint.health().eject(clock::now(), Fault::Down);
        }
    }

    async fn is_up(&self) -> bool {
        let Ok(api) = self.api.clone() else { return false };
        let mut api = api.max_decoding_message_size(limits::MAX_STATUS_BYTES);
        match api.get_status(GetStatusRequest { brief: true, ..Default::default() }).await {
            Ok(status) => status.get_ref().serving,
            Err(status) => matches!(status.into(), AttemptError::Rejected(Rejection::Token, _)),
        }
    }
}

fn tls_for(endpoint: &Endpoint, access: &Access) -> ClientTlsConfig {
    let tls = ClientTlsConfig::new().timeout(limits::HANDSHAKE_TIMEOUT);
    match &endpoint.listed {
        Some(Listed { certificates, .. }) if certificates.is_empty() => tls.with_native_roots(),
        Some(Listed { certificates, .. }) => {
            let mut accepted = rustls::RootCertStore::empty();
            accepted.add_parsable_certificates(certificates.iter().map(|each| each.der[..].into()));
            tls.trust_anchors(accepted.roots)
        }
        None => match access.certificates.for_endpoint(&endpoint.url) {
            Some(pem) => tls.ca_certificate(Certificate::from_pem(pem)),
            None => tls.with_native_roots(),
        },
    }
}

fn prepare(endpoint: &Endpoint, access: &Access) -> Result<Api, Box<dyn std::error::Error>> {
    let url = &endpoint.url;
    if endpoint.listed.is_none() {
        check_url(url)?;
    }
    let (mut target, mut tls) = (Channel::from_shared(url.to_owned())?, None);
    let named = target.uri().clone();
    if let (Some(address), Some(scheme)) = (access.routes.get(url), named.scheme_str()) {
        target = Channel::from_shared(format!("{scheme}://{address}"))?.origin(named.clone());
        tls = named.host().map(|host| tls_for(endpoint, access).domain_name(host));
    }
    let target = target
        .connect_timeout(limits::CONNECT_TIMEOUT)
        .http2_keep_alive_interval(limits::KEEP_ALIVE)
        .keep_alive_timeout(limits::KEEP_ALIVE);
    let target = match target.uri().scheme_str() {
        Some("http") => target,
        Some("https") => target.tls_config(tls.unwrap_or_else(|| tls_for(endpoint, access)))?,
        _ => return Err("it has no known scheme".into()),
    };
    let token = match &endpoint.listed {
        Some(listed) => access.options.credential().map(|key| key.token_for(&listed.audience).to_string()),
        None => access.token_for(url)?,
    };
    let mut token: Option<AsciiMetadataValue> =
        token.map(|token| format!("Bearer {token}").parse()).transpose()?;
    token.iter_mut().for_each(|token| token.set_sensitive(true));
    let api = LedgerClient::with_interceptor(target.connect_lazy(), Bearer(token));
    Ok(api.max_decoding_message_size(limits::MAX_ANSWER_BYTES))
}

/// Containers often have such names, which some libraries for URLs and TLS refuse.
#[tokio::test]
async fn a_name_with_an_underscore_gets_a_channel_with_and_without_tls() {
    for url in ["http://bank_a:1", "https://bank_a:1"] {
        let channel = prepare(&Endpoint::new(url.into()), &Access::new(Default::default()));
        assert_eq!(channel.err().map(|error| error.to_string()), None, "{url}");
    }
}

/// L1101. Each connection used to parse the whole file twice.
#[tokio::test]
async fn connecting_to_a_thousand_endpoints_costs_far_less_than_parsing_their_certificates_for_each() {
    use std::time::Instant;

    use crate::Options;

    let urls = Vec::from_iter((1..=1000).map(|port| format!("https://bank:{port}")));
    let body = format!("{}\n", "A".repeat(64)).repeat(20);
    let pem = format!("-----BEGIN CERTIFICATE-----\n{body}-----END CERTIFICATE-----\n");
    let file: String = urls.iter().map(|url| Options::label_certificates(url, &pem)).collect();
    let options = Options { token: None, ca_pem: Some(file.into()) };

    let began = Instant::now();
    assert_eq!(options.check_certificates(), Ok(()));
    let (one_parse, access) = (began.elapsed(), Access::new(options));
    for url in urls {
        assert!(Connection::new(Arc::new(Endpoint::new(url)), &access).api().is_ok());
    }
    assert!(began.elapsed() < 400 * one_parse, "{:?}, and {one_parse:?} for one parse", began.elapsed());
}
