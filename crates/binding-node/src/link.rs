//! One core, and the thread that turns what it says into JSON for the event loop.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::Duration;

use epochal_binding::messages::{In, Method, Out, TrustMethod};
use epochal_binding::{Core, Failure, Kind, Object, caught};
use epochal_protocol::codec::{decode, encode};
use epochal_protocol::{Entry, Receipt};
use serde::Deserialize;

use crate::calls::{Asked, Show};
use crate::json::{self, Hex, malformed};
use crate::shown;

/// How many messages the event loop gets at once. Their callers' next requests then leave while it reads the rest.
const BATCH: usize = 256;
const BATCH_BYTES: usize = 1 << 20;
/// V8 has no string of over 512 MiB.
const LONGEST_ANSWER: usize = 500 << 20;

/// What a script sends that is no call. [`In`] says what each does.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Told {
    Cancel(u64),
    Signed { question: u64, signature: Hex },
    NotSigned { question: u64, why: String },
    Stop,
}

/// Only the thread owns the core, so a client that has ended holds nothing, whenever its script is collected.
/// Dropping this stops the core.
pub struct Link {
    shared: Weak<Shared>,
    unsent: Vec<In>,
}

pub struct Shared {
    core: Core,
    client: OnceLock<Object>,
    /// For each open call that may get an answer.
    shows: Mutex<HashMap<u64, Show>>,
}

impl Link {
    /// `deliver` gets lists of `[kind, number, value]`, of which the very last is of the kind `ended`.
    pub fn start(deliver: impl Fn(String) + Send + 'static) -> Result<Self, Failure> {
        let shared =
            Arc::new(Shared { core: Core::start()?, client: OnceLock::new(), shows: Mutex::default() });
        let link = Self { shared: Arc::downgrade(&shared), unsent: Vec::new() };
        let relay = move || {
            let failure = caught(|| shared.relay(&deliver)).unwrap_or_else(|failure| failure);
            drop(shared);
            deliver(format!(r#"[["ended",0,{}]]"#, shown::failure(failure)));
        };
        match std::thread::Builder::new().name("epochal-answers".into()).spawn(relay) {
            Ok(_) => Ok(link),
            Err(error) => {
                Err(Failure { message: format!("cannot start a client: {error}"), kind: Kind::Disk(0) })
            }
        }
    }

    /// Keeps a call until the next [`Self::flush`].
    pub fn call(&mut self, id: u64, timeout_ms: u64, asked: Asked) {
        let (call, show) = asked.into_call();
        if let Some((shared, show)) = self.shared.upgrade().zip(show) {
            shared.shows().insert(id, show);
        }
        self.unsent.push(In::Call { id, timeout_ms, call });
    }

    /// Keeps it likewise.
    pub fn tell(&mut self, told: Told) {
        self.unsent.push(match told {
            Told::Cancel(id) => {
                self.shared.upgrade().inspect(|shared| _ = shared.shows().remove(&id));
                In::Cancel { id }
            }
            Told::Signed { question, signature: Hex(signature) } => In::Signed { question, signature },
            Told::NotSigned { question, why } => In::NotSigned { question, why },
            Told::Stop => In::Stop,
        });
    }

    pub fn flush(&mut self) -> Result<(), Failure> {
        let unsent = std::mem::take(&mut self.unsent);
        self.shared.upgrade().map_or(Ok(()), |shared| shared.core.send(&encode(&unsent)))
    }

    pub fn shared(&self) -> Result<Arc<Shared>, Failure> {
        self.shared.upgrade().ok_or_else(|| malformed("the client was closed"))
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.unsent = vec![In::Stop];
        _ = self.flush();
    }
}

impl Shared {
    /// Checks a stored receipt against the client's trust, and shows its entry.
    pub fn verify(&self, receipt: &[u8]) -> Result<String, Failure> {
        let (receipt, opened): (Receipt, _) = (decode(receipt)?, self.core.client()?);
        let method =
            Method::Trust(TrustMethod::VerifyCommit { proof: receipt.commit_proof.clone(), now: None });
        receipt.verify(&decode(&self.client.get_or_init(|| opened).call(&encode(&method))?)?)?;
        Ok(json::write(&shown::Entry::from(receipt.entry)))
    }

    /// Runs until the core ends, and says why it did.
    fn relay(&self, deliver: &impl Fn(String)) -> Result<Failure, Failure> {
        loop {
            let (mut batch, mut count, mut end) = (String::new(), 0, None);
            let mut taken = self.core.take(Duration::from_secs(3600))?.into_iter().peekable();
            while let Some(message) = taken.next() {
                match self.show(message) {
                    Ok(Some((kind, number, value))) => {
                        batch.push(if count == 0 { '[' } else { ',' });
                        batch.extend(["[\"", kind, "\",", &number.to_string(), ",", &value, "]"]);
                        count += 1;
                    }
                    Ok(None) => {}
                    Err(failure) => end = Some(failure),
                }
                if count > 0 && (taken.peek().is_none() || count >= BATCH || batch.len() >= BATCH_BYTES) {
                    deliver(std::mem::take(&mut batch) + "]");
                    count = 0;
                }
            }
            if let Some(failure) = end {
                return Ok(failure);
            }
        }
    }

    /// It gives nothing for a call that was cancelled, and fails only for the core's end.
    fn show(&self, message: Out) -> Result<Option<(&'static str, u64, String)>, Failure> {
        let (kind, id, shown) = match message {
            Out::Answer { id, value } => {
                let Some(show) = self.shows().remove(&id) else { return Ok(None) };
                ("answer", id, show(&value))
            }
            Out::Receipt { id, entry } => {
                self.shows().remove(&id);
                let entry = decode::<Entry>(&entry).map_err(Failure::from);
                ("receipt", id, entry.map(|entry| json::write(&shown::Entry::from(entry))))
            }
            Out::Failed { id, failure } => {
                self.shows().remove(&id);
                ("failed", id, Err(failure))
            }
            Out::Proof { page } => ("proof", 0, Ok(json::write(&Hex(page)))),
            Out::Sign { question, key, message } => ("sign", question, Ok(json::write(&(key, Hex(message))))),
            Out::Log { text } => ("log", 0, Ok(json::write(&text))),
            Out::Ended { failure } => return Err(failure),
        };
        let too_long = || malformed("the answer is too long for Node.js; ask for less, as from a later mark");
        Ok(Some(match shown {
            Ok(value) if value.len() > LONGEST_ANSWER => ("failed", id, shown::failure(too_long())),
            Ok(value) => (kind, id, value),
            Err(failure) => ("failed", id, shown::failure(failure)),
        }))
    }

    fn shows(&self) -> MutexGuard<'_, HashMap<u64, Show>> {
        self.shows.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
