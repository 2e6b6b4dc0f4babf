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
        self.runtime.block_on(self.client.submit(&self.sign(sequence, operation), DEADLINE)).unwrap()
    }
}
