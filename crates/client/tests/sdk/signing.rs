//! Like requests must differ, or a node could pass the receipt of one off as another's.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ed25519_dalek::Signer as _;
use epochal_client::{ExternalKey, OldFolders, Outbox, OutboxError, Signer, SigningKey};
use epochal_protocol::{ClientId, Operation, PublicKey, Sender, Sequence, Signature, Time};
use parking_lot::RwLock;

use crate::history::NETWORK;
use crate::{DEADLINE, Scene};

#[derive(Debug)]
struct Module(ed25519_dalek::SigningKey);

impl ExternalKey for Module {
    fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        Ok(Signature(self.0.sign(message).to_bytes()))
    }
}

/// While anybody writes to its lock, it takes as long as a test may.
#[derive(Debug)]
struct Stuck(Module, RwLock<()>);

impl ExternalKey for Stuck {
    fn public(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        drop(self.1.try_read_for(DEADLINE));
        self.0.sign(message)
    }
}

/// S1002.
#[test]
fn a_timeout_ends_the_wait_for_an_external_key_and_the_same_call_then_pays_once() {
    let (runtime, folder) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let scene = runtime.block_on(async { Scene::new(1) });
    let key = Arc::new(Stuck(Module(ed25519_dalek::SigningKey::from_bytes(&[1; 32])), RwLock::default()));
    let outbox =
        Outbox::new(folder.path(), NETWORK, SigningKey::External(key.clone()), Sender::Client(ClientId(0)));
    let opening = Operation::OpenAccount { currency: "EUR".parse().unwrap() };
    let pay = |name, timeout| {
        runtime.block_on(async { outbox.submit(&scene.client(0), name, &opening, None, timeout).await })
    };
    pay("a", DEADLINE).unwrap();

    let (stuck, began) = (key.1.write(), Instant::now());
    let late = pay("b", Duration::from_secs(2));
    assert!(matches!(late, Err(OutboxError::Sign(_))) && began.elapsed() < DEADLINE, "{late:?}");
    drop(stuck);
    pay("b", DEADLINE).unwrap();
    let requests = Vec::from_iter(scene.history().entries.iter().map(|it| it.request().unwrap().0.clone()));
    assert_eq!(requests.iter().filter(|it| it.operation() == opening).count(), 2);
    assert!(requests.iter().map(|it| it.id().sequence.0).eq(0..requests.len() as u64), "there is a gap");
}

/// S1051.
#[test]
fn a_timeout_ends_an_imports_wait_for_an_external_key() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [own, earlier] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let scene = runtime.block_on(async { Scene::new(1) });
    let key = Arc::new(Stuck(Module(ed25519_dalek::SigningKey::from_bytes(&[1; 32])), RwLock::default()));
    let outbox =
        Outbox::new(own.path(), NETWORK, SigningKey::External(key.clone()), Sender::Client(ClientId(0)));
    let untagged = scene.signer.sign(&Operation::Void).unwrap();
    std::fs::write(earlier.path().join("61.request"), untagged.bytes()).unwrap();
    let folders = OldFolders { earlier: vec![earlier.path().into()], ..OldFolders::default() };
    let import =
        |timeout| runtime.block_on(async { outbox.import(&scene.client(0), &folders, timeout).await });

    let (stuck, began) = (key.1.write(), Instant::now());
    let late = import(Duration::from_secs(2));
    assert!(matches!(late, Err(OutboxError::Sign(_))) && began.elapsed() < DEADLINE, "{late:?}");
    drop(stuck);
    assert_eq!(import(DEADLINE).unwrap().unknown, 1);
}

/// With 16 random bits, about 30 pairs of these would be the same.
#[test]
fn like_requests_with_one_deadline_differ_though_a_module_signs_them() {
    let key = SigningKey::External(Arc::new(Module(ed25519_dalek::SigningKey::from_bytes(&[1; 32]))));
    let deadline = Some(Time(1_800_000_000_000_000));
    let sign = |_| {
        let signer = Signer::new(NETWORK, key.clone(), Sender::Client(ClientId(0)), Sequence(0));
        signer.sign_until(&Operation::Void, deadline).unwrap()
    };
    let requests = Vec::from_iter((0..2_000).map(sign));
    assert_eq!(HashSet::<_>::from_iter(requests.iter().map(|request| request.bytes())).len(), 2_000);
    assert!(requests.iter().all(|request| request.deadline() == deadline && request.is_signed(NETWORK)));
}
