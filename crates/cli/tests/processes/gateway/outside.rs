//! Signs as bank 0's client, and not through a gateway.

use epochal_client::{Client, Network, Options, VerifiedReceipt};
use epochal_protocol::limits::MAX_BOOKED_KEYS;
use epochal_protocol::{
    AccountId, ClientId, KeyTag, NetworkId, Operation, Reference, Request, RequestId, SecretKey, Sender,
    Sequence, SigningDomain, Time, Transfer,
};
use futures_util::future::join_all;
use tokio::runtime::{Builder, Runtime};

use super::harness::Banks;
use crate::command::DEADLINE;

pub struct Outsider {
    runtime: Runtime,
    client: Client,
    key: SecretKey,
}

/// A client with a bank's profile, and the key that this names.
pub fn connect(banks: &Banks, bank: u32) -> (Runtime, Client, SecretKey) {
    #[derive(serde::Deserialize)]
    struct Profile {
        endpoints: Vec<String>,
        digest: String,
        key: String,
    }
    let text = std::fs::read_to_string(banks.path().join(format!("bank-{bank}.toml"))).unwrap();
    let Profile { endpoints, digest, key } = toml::from_str(&text).unwrap();
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let network = runtime.block_on(Network::discover(digest.parse().unwrap(), &endpoints)).unwrap();
    let client = runtime.block_on(async { Client::new(network, endpoints, Options::default()) });
    (runtime, client, epochal_node::read_key(banks.path().join(key)).unwrap())
}

impl Outsider {
    pub fn new(banks: &Banks) -> Self {
        let (runtime, client, key) = connect(banks, 0);
        Self { runtime, client, key }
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

    /// Adds at least so many keys to the client's key book, and returns its count. They are late, and so move no money.
    pub fn use_keys(&self, count: u64) -> u64 {
        let (client, sender) = (&self.client, Sender::Client(ClientId(0)));
        let transfer =
            Transfer { from: AccountId(2), to: AccountId(3), amount: 1, reference: Reference([0; _]) };
        let operation =
            Operation::Transfers { all_or_nothing: false, transfers: vec![transfer; MAX_BOOKED_KEYS] };
        let read = async || client.key_book(ClientId(0), None, DEADLINE).await.unwrap();
        self.runtime.block_on(async {
            let next = client.sequences(sender, DEADLINE).await.unwrap().next.0;
            let (mut book, mut sequences) = (read().await, next..);
            let goal = book.head.chain.count + count;
            while let wanted @ 1.. = goal.saturating_sub(book.head.chain.count) {
                let sign = |sequence: u64| {
                    let tag = |nth: usize| {
                        KeyTag(
                            *blake3::hash(format!("{sequence} {nth}").as_bytes())
                                .as_bytes()
                                .first_chunk()
                                .unwrap(),
                        )
                    };
                    let (id, tags) = (
                        RequestId { sender, sequence: Sequence(sequence) },
                        Vec::from_iter((0..MAX_BOOKED_KEYS).map(tag)),
                    );
                    let body = Request::body_for_book(id, &operation, Time(0), book.position, &tags);
                    let signature = self.key.sign(self.network(), SigningDomain::Request, &body);
                    Request::assemble(self.key.public(), &body, signature).unwrap()
                };
                let requests = Vec::from_iter(
                    sequences.by_ref().take((wanted as usize).div_ceil(MAX_BOOKED_KEYS).min(128)).map(sign),
                );
                join_all(requests.iter().map(|request| client.submit(request, DEADLINE))).await;
                book = read().await;
            }
            book.head.chain.count
        })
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
