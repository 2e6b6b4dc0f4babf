//! How clients reach the nodes. With `--deployed` that takes TLS and a credential, as it does between real banks.

use std::time::Duration;

use anyhow::Result;
use epochal_api::ledger_client::LedgerClient;
use epochal_client::Options;
use epochal_protocol::AccessKey;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use crate::plan::{Holder, Plan};

/// How many endpoints a bank's profile names: its own, and those of the founders after it.
const PROFILE_ENDPOINTS: usize = 4;
const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: usize = 64 << 20;

/// The client API of one node, with no SDK in between.
pub type Api = LedgerClient<InterceptedService<Channel, Bearer>>;

/// Shows a token with each call, if the run has any.
#[derive(Clone)]
pub struct Bearer(Option<AsciiMetadataValue>);

impl Interceptor for Bearer {
    fn call(&mut self, mut request: tonic::Request<()>) -> Result<tonic::Request<()>, tonic::Status> {
        if let Some(token) = &self.0 {
            request.metadata_mut().insert("authorization", token.clone());
        }
        Ok(request)
    }
}

/// The text of a credential's file.
pub fn credential(plan: &Plan, holder: Holder) -> String {
    AccessKey(plan.key(holder)).text().to_string()
}

/// What lets this holder in at these validators' nodes.
pub fn options(plan: &Plan, holder: Holder, validators: impl IntoIterator<Item = u32>) -> Options {
    if !plan.scenario.deployed {
        return Options::default();
    }
    let label = |validator| {
        let pem = plan.certificate(validator)?.cert.pem();
        Some(Options::label_certificates(&plan.layout.endpoint(validator), &pem))
    };
    let certificates: String = validators.into_iter().filter_map(label).collect();
    Options { token: Some(credential(plan, holder)), ca_pem: Some(certificates.into()) }
}

/// The endpoints and options of a founder's profile, as founding and `epochal join` write one.
pub fn profile(plan: &Plan, founder: u32) -> (Vec<String>, Options) {
    let founders = plan.population().validators;
    let named = (founder..founders).chain(0..founder).take(PROFILE_ENDPOINTS);
    let endpoints = named.clone().map(|validator| plan.layout.endpoint(validator)).collect();
    (endpoints, options(plan, Holder::Caller(founder), named))
}

/// A new connection, which opens on first use. Call it inside a runtime.
pub fn connect(plan: &Plan, holder: Holder, validator: u32) -> Result<Api> {
    let url = plan.layout.endpoint(validator);
    let token = options(plan, holder, None).token_for(&url).map_err(anyhow::Error::msg)?;
    let bearer = Bearer(token.map(|token| format!("Bearer {token}").parse()).transpose()?);
    let mut endpoint = Endpoint::from_shared(url)?.connect_timeout(CONNECT_LIMIT);
    if let Some(own) = plan.certificate(validator) {
        let accepted = Certificate::from_pem(own.cert.pem());
        endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(accepted))?;
    }
    let api = LedgerClient::with_interceptor(endpoint.connect_lazy(), bearer);
    Ok(api.max_decoding_message_size(MAX_ANSWER_BYTES))
}
