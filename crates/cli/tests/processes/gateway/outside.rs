//! Signs as bank 0's client, and not through a gateway.

use epochal_client::{Client, Network, Options, VerifiedReceipt};
use epochal_protocol::{ClientId, NetworkId, Operation, Request, RequestId, SecretKey, Sender, Sequence};
use tokio::runtime::Runtime;

use super::harness::Banks;
use crate::command::DEADLINE;

pub struct Outsider {
    runtime: Runtime,
    client: Client,
    key: SecretKey,
}

impl Outsider {
    pub fn new(banks: &Banks) -> Self {
        #[derive(serde::Deserialize)]
        struct Profile {
            endpoints: Vec<String>,
            digest: String,
            key: String,
        }
        let text = std::fs::read_to_string(banks.path().join("bank-0.toml")).unwrap();
        let (Profile { endpoints, digest, key }, runtime) =
            (toml::from_str(&text).unwrap(), Runtime::new().unwrap());
        let network = runtime.block_on(Network::discover(digest.parse().unwrap(), &endpoints)).unwrap();
        let client = runtime.block_on(async { Client::new(network, endpoints, Options::default()) });
        Self { runtime, client, key: epochal_node::read_key(banks.path().join(key)).unwrap() }
    }

    pub fn network(&self) -> NetworkId {
        self.client.network().id()
    }

    pub fn sign(&self, sequence: u64, operation: &Operation) -> Request {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
        Request::sign(self.network(), &self.key, id, operation).unwrap()
    }

    pub fn send(&self, sequence: u64, operation: &Operation) -> VerifiedReceipt {
        self.submit(&self.sign(sequence, operation)).unwrap()
    }

    pub fn submit(&self, request: &Request) -> Result<VerifiedReceipt, epochal_client::Error> {
        self.runtime.block_on(self.client.submit(request, DEADLINE))
    }

    /// Every request of the client's in the log, oldest first.
    pub fn requests(&self) -> Vec<Request> {
        let (me, mut entries) = (Sender::Client(ClientId(0)), Vec::<epochal_protocol::Entry>::new());
        self.runtime.block_on(self.client.refresh(DEADLINE)).unwrap();
        self.runtime.block_on(self.client.sequences(me, DEADLINE)).unwrap();
        while (entries.len() as u64) < self.client.seen().0 {
            let from = epochal_protocol::Position(entries.len() as u64 + 1);
            entries.extend(self.runtime.block_on(self.client.log(from, 0, DEADLINE)).unwrap());
        }
        entries
            .iter()
            .filter_map(|entry| Some(entry.request()?.0.clone()))
            .filter(|it| it.id().sender == me)
            .collect()
    }
}
