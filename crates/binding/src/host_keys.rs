//! Keys that only the host can sign with. Each signature is a question on the queue, for whose reply a thread waits.

use std::collections::BTreeMap;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use epochal_client::{ExternalKey, SigningKey};
use epochal_protocol::{PublicKey, SecretKey, Signature};

use crate::messages::{Key, Out};
use crate::queue::Queue;

type Reply = Result<Vec<u8>, String>;

/// One core's open questions.
pub struct Questions {
    queue: Arc<Queue>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    asked: u64,
    open: BTreeMap<u64, SyncSender<Reply>>,
    is_closed: bool,
}

impl Questions {
    pub fn new(queue: Arc<Queue>) -> Arc<Self> {
        Arc::new(Self { queue, state: Mutex::default() })
    }

    pub fn key(self: &Arc<Self>, key: &Key) -> SigningKey {
        match *key {
            Key::Seed(ref seed) => SecretKey::from_seed(seed).into(),
            Key::Host { number, public } => {
                SigningKey::External(Arc::new(HostKey { number, public, questions: self.clone() }))
            }
        }
    }

    pub fn reply(&self, question: u64, reply: Reply) {
        if let Some(asker) = self.lock().open.remove(&question) {
            _ = asker.send(reply);
        }
    }

    /// Fails every question, so that no thread waits for a host that has gone.
    pub fn close(&self) {
        *self.lock() = State { is_closed: true, ..State::default() };
    }

    fn ask(&self, key: u64, message: Vec<u8>) -> Reply {
        let (asker, reply) = sync_channel(1);
        {
            let mut state = self.lock();
            let question = state.asked;
            state.asked += 1;
            if state.is_closed {
                drop(asker);
            } else {
                state.open.insert(question, asker);
                self.queue.push([Out::Sign { question, key, message }]);
            }
        }
        reply.recv().unwrap_or_else(|_| Err("the client was closed".into()))
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct HostKey {
    number: u64,
    public: PublicKey,
    questions: Arc<Questions>,
}

impl ExternalKey for HostKey {
    fn public(&self) -> PublicKey {
        self.public
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        let signature = self.questions.ask(self.number, message.into())?;
        signature.try_into().map(Signature).map_err(|_| "its signature is not of 64 bytes".into())
    }
}

impl std::fmt::Debug for HostKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "HostKey({:?})", self.public)
    }
}
