//! Bounds an outbox's wait for an external key, which may block for ever.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use epochal_protocol::{PublicKey, Signature};

use super::Outbox;
use crate::{ExternalKey, SigningKey};

/// The most signatures that one outbox may be owed, of which those that are still awaited count twice. Each holds a thread until
/// the key returns.
const MOST_OWED: usize = 1024;

/// A key that signs on a thread of its own. A signature that comes too late is dropped, so nothing can be sent with it.
#[derive(Debug)]
struct Hurried {
    key: Arc<dyn ExternalKey>,
    timeout: Duration,
    /// Each signature that is owed holds a clone.
    owed: Arc<()>,
}

impl ExternalKey for Hurried {
    fn public(&self) -> PublicKey {
        self.key.public()
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        if Arc::strong_count(&self.owed) > MOST_OWED {
            return Err("it has not answered many earlier calls".into());
        }
        let (key, message, owed) = (self.key.clone(), message.to_vec(), self.owed.clone());
        let (signed, signature) = mpsc::sync_channel(1);
        let signer = thread::Builder::new().name("epochal-signer".into()).spawn(move || {
            _ = signed.send(key.sign(&message));
            drop(owed);
        });
        let signer = signer.map_err(|error| format!("no thread could be started for it: {error}"))?;
        match signature.recv_timeout(self.timeout) {
            Ok(signature) => signature,
            Err(mpsc::RecvTimeoutError::Timeout) => {
                Err(format!("it did not answer within {:.1?}", self.timeout))
            }
            Err(mpsc::RecvTimeoutError::Disconnected) => {
                std::panic::resume_unwind(signer.join().expect_err("only a panic ends it with no answer"))
            }
        }
    }
}

impl Outbox {
    /// The same key, except that an external one fails if it takes longer than `timeout`.
    pub(super) fn hurried(&self, key: &SigningKey, timeout: Duration) -> SigningKey {
        let SigningKey::External(key) = key else { return key.clone() };
        SigningKey::External(Arc::new(Hurried { key: key.clone(), timeout, owed: self.owed.clone() }))
    }
}
