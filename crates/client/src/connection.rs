//! One client's connection to one validator. It is made on first use, and again after it breaks.

use std::sync::Arc;

use epochal_api::ledger_client::LedgerClient;
use epochal_api::{GetBalanceRequest, GetCheckpointsRequest, GetStatusRequest, SubmitRequest};
use epochal_protocol::{CertifiedCheckpoint, Epoch, codec};
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use crate::bearer::{Api, Bearer};
use crate::endpoint::Endpoint;
use crate::setback::Setback;
use crate::stream::Stream;
use crate::streamed::Streamed;
use crate::{Error, limits};

/// How to get past a validator's door. A localnet needs none of it.
#[derive(Clone, Default)]
pub struct Options {
    /// The credential, sent as a bearer token.
    pub token: Option<String>,
    /// PEM certificates to accept for `https://` endpoints, in place of the system's.
    pub ca_pem: Option<Vec<u8>>,
}

pub struct Connection {
    pub endpoint: Arc<Endpoint>,
    api: Result<Api, Error>,
    submissions: Slot<SubmitRequest>,
    balances: Slot<GetBalanceRequest>,
}

type Slot<Q> = Mutex<Option<Arc<Stream<Q>>>>;

impl Connection {
    pub fn new(endpoint: Arc<Endpoint>, options: &Options) -> Self {
        let api = prepare(&endpoint.url, options).map_err(|why| {
            Error::Usage(format!(
                "cannot use `{}`: {why}; write http://host:port or https://host:port",
                endpoint.url
            ))
        });
        Self { endpoint, api, submissions: Slot::default(), balances: Slot::default() }
    }

    pub fn api(&self) -> Result<Api, Setback> {
        self.api.clone().map_err(Setback::Final)
    }

    pub fn submissions(&self) -> Result<Arc<Stream<SubmitRequest>>, Setback> {
        self.stream(&self.submissions)
    }

    pub fn balances(&self) -> Result<Arc<Stream<GetBalanceRequest>>, Setback> {
        self.stream(&self.balances)
    }

    pub fn has_readings_in_line(&self) -> bool {
        self.balances.lock().as_ref().is_some_and(|stream| stream.has_line())
    }

    /// It is opened on first use, and again after it breaks.
    fn stream<Q: Streamed>(&self, slot: &Slot<Q>) -> Result<Arc<Stream<Q>>, Setback> {
        Ok(match &mut *slot.lock() {
            Some(stream) if stream.is_open() => stream.clone(),
            slot => slot.insert(Arc::new(Stream::open(self.api()?))).clone(),
        })
    }

    /// A page of checkpoints, unverified, and the epoch that the validator says it is in.
    pub async fn checkpoints(&self, from: Epoch) -> Result<(Vec<CertifiedCheckpoint>, Epoch), Setback> {
        let mut api = self.api()?;
        let call = timeout(
            limits::ERRAND_TIMEOUT,
            api.get_checkpoints(GetCheckpointsRequest { from_epoch: from.0 }),
        );
        let answer = call.await.map_err(|_| Setback::Broken("it does not answer".into()))??.into_inner();
        Setback::if_any(answer.problem)?;
        let page = answer.checkpoints.iter().map(|bytes| codec::decode(bytes));
        let page: Vec<CertifiedCheckpoint> = page.collect::<Result<_, _>>()?;
        let epochs = std::iter::successors(Some(from), |epoch| Some(epoch.next()));
        if page.iter().zip(epochs).any(|(certified, epoch)| certified.checkpoint.epoch() != epoch) {
            return Err(Setback::False("the checkpoints are not those asked for".into()));
        }
        Ok((page, Epoch(answer.epoch)))
    }

    /// Ends the validator's shunning if it says that it is ready.
    pub async fn probe(self) {
        let Ok(mut api) = self.api else { return };
        if let Ok(Ok(status)) = timeout(limits::ERRAND_TIMEOUT, api.get_status(GetStatusRequest {})).await
            && status.get_ref().ready
        {
            self.endpoint.passed_probe();
        }
    }
}

fn prepare(url: &str, options: &Options) -> Result<Api, Box<dyn std::error::Error>> {
    let target = Channel::from_shared(url.to_owned())?
        .connect_timeout(limits::CONNECT_TIMEOUT)
        .http2_keep_alive_interval(limits::KEEP_ALIVE)
        .keep_alive_timeout(limits::KEEP_ALIVE);
    let target = match (target.uri().scheme_str(), &options.ca_pem) {
        (Some("http"), _) => target,
        (Some("https"), Some(pem)) => {
            target.tls_config(ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)))?
        }
        (Some("https"), None) => target.tls_config(ClientTlsConfig::new().with_native_roots())?,
        _ => return Err("it has no known scheme".into()),
    };
    let mut token: Option<AsciiMetadataValue> =
        options.token.as_ref().map(|token| format!("Bearer {token}").parse()).transpose()?;
    token.iter_mut().for_each(|token| token.set_sensitive(true));
    let api = LedgerClient::with_interceptor(target.connect_lazy(), Bearer(token));
    Ok(api.max_decoding_message_size(limits::MAX_ANSWER_BYTES))
}
