//! A gateway in this process, which a test can hold up just as it signs a chosen request.

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};

use epochal_client::{DecryptionKey, ExternalKey, SigningKey};
use epochal_gateway::{Config, Identity, Server};
use epochal_protocol::{ClientId, NetworkId, PublicKey, Request, SecretKey, Signature, SigningDomain};
use tokio::runtime::Runtime;

use super::harness::{Api, Banks};
use super::outside::connect;
use crate::command::DEADLINE;

type Trap = (fn(&Request) -> bool, mpsc::Sender<Caught>);

struct Key {
    secret: SecretKey,
    network: NetworkId,
    trap: Mutex<Option<Trap>>,
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.secret.public().fmt(f)
    }
}

impl ExternalKey for Key {
    fn public(&self) -> PublicKey {
        self.secret.public()
    }

    fn sign(&self, framed: &[u8]) -> Result<Signature, String> {
        let body = &framed[SigningDomain::Request.frame(self.network, &[]).len()..];
        let signature = self.secret.sign(self.network, SigningDomain::Request, body);
        let request = Request::assemble(self.public(), body, signature).unwrap();
        let sprung = self.trap.lock().unwrap().take_if(|(is_it, _)| is_it(&request));
        if let Some((_, test)) = sprung {
            let (_hold, released) = mpsc::channel();
            _ = test.send(Caught { request, _hold });
            _ = released.recv();
        }
        Ok(signature)
    }
}

/// A request that the gateway gets only once this is dropped.
pub struct Caught {
    pub request: Request,
    _hold: mpsc::Sender<()>,
}

pub struct Snare(Receiver<Caught>);

impl Snare {
    pub fn caught(self) -> Caught {
        self.0.recv_timeout(DEADLINE).expect("the gateway signs such a request")
    }
}

/// Dropping it is a crash.
pub struct Staged {
    runtime: Option<Runtime>,
    key: Arc<Key>,
    pub api: Api,
}

impl Staged {
    /// As [`Banks::gateway_with`].
    pub fn start(banks: &Banks, bank: u32, settings: &str) -> Self {
        let caller = banks.caller("bank", &format!("clients = [{bank}]"));
        banks.write("staged.toml", &format!("listen = '127.0.0.1:0'\n{settings}\n{caller}"));
        let config = Config::read(&banks.path().join("staged.toml")).unwrap();
        let (runtime, client, secret) = connect(banks, bank);
        let key = Arc::new(Key { secret, network: client.network().id(), trap: Mutex::default() });
        let reader = epochal_node::read_key(banks.path().join(format!("localnet/encryption-{bank}.key")));
        let identity = Identity {
            client: ClientId(bank),
            key: SigningKey::External(key.clone()),
            decryption_keys: vec![DecryptionKey::new(&reader.unwrap())],
        };
        let server = runtime.block_on(Server::open(config, client, identity)).unwrap();
        let api = Api::at(server.url().into(), "bank");
        runtime.spawn(server.run(std::future::pending()));
        Self { runtime: Some(runtime), key, api }
    }

    /// Catches the next such request.
    pub fn snare(&self, is_it: fn(&Request) -> bool) -> Snare {
        let (test, caught) = mpsc::channel();
        *self.key.trap.lock().unwrap() = Some((is_it, test));
        Snare(caught)
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}
