//! What has state and needs no network: keys, resolvers and light clients.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use epochal_client::resolver::Resolver;
use epochal_client::{Client, ExpandedKey, ExternalKey, Seen, SigningKey, now, trust_file};
use epochal_keys::{Location, PASSPHRASE_FILE, Secret, read_secret};
use epochal_protocol::codec::{decode, encode};
use epochal_protocol::{
    Account, CommitProof, Committee, LedgerHead, LightClient, Request, SecretKey, SigningDomain, Time,
    TrustError,
};

use crate::messages::{ClientMethod, KeyMethod, Make, Method, ResolverMethod, TrustMethod, Waiting};
use crate::{Failure, Kind, panics};

/// Something that a host holds and calls. Threads may share it.
pub struct Object {
    /// The process that made it, if it cannot cross a fork. A child neither uses it nor drops it.
    process: Option<u32>,
    /// It is taken only by the drop.
    state: Option<Box<State>>,
}

enum State {
    SecretKey(SecretKey, Box<ExpandedKey>),
    ModuleKey(Arc<dyn ExternalKey>),
    Resolver(Mutex<Resolver>),
    Trust(Mutex<LightClient>, Verdicts),
    Client(Client, Verdicts),
}

/// The commit proofs that were verified last, each with the committee that was then the latest. The receipts of a block share
/// one, and its check takes a millisecond.
#[derive(Default)]
struct Verdicts(Mutex<VecDeque<(Arc<Committee>, CommitProof, LedgerHead)>>);

impl Verdicts {
    const KEPT: usize = 64;

    fn verify(&self, trust: &LightClient, proof: CommitProof, now: Time) -> Result<LedgerHead, TrustError> {
        trust.check(now)?;
        let is_same = |(committee, known, _): &&(_, CommitProof, _)| {
            Arc::ptr_eq(committee, trust.committee()) && *known == proof
        };
        if let Some(&(_, _, head)) = lock(&self.0).iter().find(is_same) {
            return Ok(head);
        }
        let head = trust.verify(&proof, now)?;
        let mut known = lock(&self.0);
        known.truncate(Self::KEPT - 1);
        known.push_front((trust.committee().clone(), proof, head));
        Ok(head)
    }
}

impl Object {
    /// Takes the encoding of a [`Make`]. It may block, on a file or a module.
    pub fn new(make: &[u8]) -> Result<Self, Failure> {
        panics::caught(|| Ok(Self::of(State::new(decode(make)?)?)))
    }

    pub(crate) fn of_client(client: Client) -> Self {
        Self::of(State::Client(client, Verdicts::default()))
    }

    fn of(state: State) -> Self {
        let is_bound = matches!(state, State::ModuleKey(_) | State::Client(..));
        Self { process: is_bound.then(std::process::id), state: Some(state.into()) }
    }

    fn is_inherited(&self) -> bool {
        self.process.is_some_and(|process| process != std::process::id())
    }

    /// Takes the encoding of a [`Method`], and gives its answer.
    pub fn call(&self, method: &[u8]) -> Result<Vec<u8>, Failure> {
        let state = self.state.as_deref().expect("it has not been dropped");
        match state {
            State::ModuleKey(_) if self.is_inherited() => Err(Kind::KeyUnusable
                .because("a module's session cannot cross a fork; open the key only in the workers")),
            State::Client(..) if self.is_inherited() => {
                Err(Kind::Malformed.because("a client cannot cross a fork; connect one in each worker"))
            }
            _ => panics::caught(|| state.call(decode(method)?)),
        }
    }
}

impl Drop for Object {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(self.state.take());
        }
    }
}

impl State {
    fn new(make: Make) -> Result<Self, Failure> {
        Ok(match make {
            Make::SecretKey { seed, hedged } => Self::of_key(SecretKey::from_seed(&seed), hedged),
            Make::KeyFile { path, secret } => {
                let path = PathBuf::from(path);
                File::open(&path).map_err(cannot("read", &path))?;
                Self::of_key(epochal_keys::read_file(&path, |_| or_default(secret))?, false)
            }
            Make::ModuleKey { uri, secret } => {
                match Location::Module(Box::new(uri.parse()?)).open(|_| or_default(secret))? {
                    SigningKey::External(key) => Self::ModuleKey(key),
                    SigningKey::Local(_) => unreachable!("a module keeps its secret"),
                }
            }
            Make::Resolver => Self::Resolver(Mutex::default()),
            Make::Trust(pinned) => Self::Trust(LightClient::new(pinned)?.into(), Verdicts::default()),
            Make::LoadedTrust(saved) => Self::Trust(LightClient::load(saved)?.into(), Verdicts::default()),
            Make::SavedTrust { path, digest } => {
                let path = PathBuf::from(path);
                let loaded = match digest {
                    Some(digest) => trust_file::load_with(digest, &path),
                    None => trust_file::resolve(&path).and_then(|path| trust_file::load(&path)),
                };
                Self::Trust(loaded.map_err(cannot("use", &path))?.into(), Verdicts::default())
            }
        })
    }

    fn of_key(key: SecretKey, hedged: bool) -> Self {
        let expanded = if hedged { ExpandedKey::hedged(&key) } else { ExpandedKey::new(&key) };
        Self::SecretKey(key, expanded.into())
    }

    fn call(&self, method: Method) -> Result<Vec<u8>, Failure> {
        Ok(match (self, method) {
            (Self::SecretKey(key, expanded), Method::Key(method)) => match method {
                KeyMethod::Public => encode(&key.public()),
                KeyMethod::Seed => key.seed().to_vec(),
                KeyMethod::Sign { message } => encode(&expanded.sign(&message)),
                KeyMethod::SignRequest { network, body } => {
                    let signature = expanded.sign(&SigningDomain::Request.frame(network, &body));
                    Request::assemble(key.public(), &body, signature)?.bytes().to_vec()
                }
            },
            (Self::ModuleKey(key), Method::Key(KeyMethod::Public)) => encode(&key.public()),
            (Self::ModuleKey(key), Method::Key(KeyMethod::Sign { message })) => {
                encode(&key.sign(&message).map_err(|why| Kind::KeyUnusable.because(why))?)
            }
            (Self::Resolver(resolver), Method::Resolver(method)) => resolve(&mut lock(resolver), method),
            (Self::Trust(trust, _), Method::Trust(TrustMethod::Update { certified, now: time })) => {
                encode(&lock(trust).update(*certified, time.unwrap_or_else(now))?)
            }
            (Self::Trust(trust, _), Method::Trust(TrustMethod::Merge(path))) => {
                let (mut trust, path) = (lock(trust), PathBuf::from(path));
                *trust = trust_file::merge(&trust, &path).map_err(cannot("write", &path))?;
                Vec::new()
            }
            (Self::Trust(trust, verdicts), Method::Trust(method)) => {
                let current = lock(trust).clone();
                consult(&current, verdicts, method)?
            }
            (Self::Client(client, _), Method::Trust(TrustMethod::Update { certified, now: time })) => {
                encode(&client.network().hear(vec![*certified], time.unwrap_or_else(now))?)
            }
            (Self::Client(client, verdicts), Method::Trust(method)) => {
                consult(&client.network().light_client(), verdicts, method)?
            }
            (Self::Client(client, _), Method::Client(method)) => ask(client, method)?,
            _ => return Err(Kind::Malformed.because("this object has no such method")),
        })
    }
}

/// What leaves the light client as it is.
fn consult(trust: &LightClient, verdicts: &Verdicts, method: TrustMethod) -> Result<Vec<u8>, Failure> {
    Ok(match method {
        TrustMethod::Pinned => encode(trust.pinned()),
        TrustMethod::Saved => encode(&trust.save()),
        TrustMethod::Latest => encode(trust.latest()),
        TrustMethod::Held(epoch) => encode(&trust.known(epoch)),
        TrustMethod::Check { now: time } => encode(&trust.check(time.unwrap_or_else(now))?),
        TrustMethod::VerifyCommit { proof, now: time } => {
            encode(&verdicts.verify(trust, proof, time.unwrap_or_else(now))?)
        }
        TrustMethod::Save(path) => {
            let path = PathBuf::from(path);
            encode(&trust_file::save(trust, &path).map_err(cannot("write", &path))?)
        }
        TrustMethod::Merge(path) => {
            let path = PathBuf::from(path);
            trust_file::merge(trust, &path).map(|_| Vec::new()).map_err(cannot("write", &path))?
        }
        TrustMethod::Update { .. } => unreachable!("it changes the light client"),
    })
}

fn ask(client: &Client, method: ClientMethod) -> Result<Vec<u8>, Failure> {
    Ok(match method {
        ClientMethod::Seen => encode(&client.min_position()?),
        ClientMethod::HasSeen(position) => encode(&client.has_seen(position)),
        ClientMethod::Standing => {
            let (Seen { epoch, position }, trust) = (client.verified(), client.network().light_client());
            trust.check(now())?;
            encode(&(epoch, position, trust.latest().epoch()))
        }
        ClientMethod::Resume { epoch, position } => encode(&client.resume(Seen { epoch, position })),
        ClientMethod::StillTrusts(epoch) => encode(&client.still_trusts(epoch)?),
    })
}

fn resolve(resolver: &mut Resolver, method: ResolverMethod) -> Vec<u8> {
    match method {
        ResolverMethod::Follow(entry) => resolver.follow(&entry),
        ResolverMethod::Add(waiting) => resolver.add(waiting.into()),
        ResolverMethod::Forget(position) => resolver.forget(position),
        ResolverMethod::ForgetStopped(records) => {
            let accounts =
                records.iter().filter_map(|(id, record)| Some((*id, Account::from_record(record)?)));
            resolver.forget_stopped(&accounts.collect());
        }
        ResolverMethod::Learn { set, outcome } => resolver.learn(&set, &outcome),
        ResolverMethod::Expire(time) => resolver.expire(time),
        ResolverMethod::Waiting => {
            return encode(&Vec::from_iter(resolver.waiting().copied().map(Waiting::from)));
        }
        ResolverMethod::Find(balances) => return encode(&resolver.find(&balances.into_iter().collect())),
    }
    Vec::new()
}

fn or_default(secret: Option<String>) -> io::Result<Secret> {
    match (secret, std::env::var_os(PASSPHRASE_FILE)) {
        (Some(secret), _) => Ok(secret.into()),
        (None, Some(file)) => read_secret(Path::new(&file)),
        (None, None) => Err(io::Error::other(format!("give it, or set {PASSPHRASE_FILE}"))),
    }
}

fn cannot(verb: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Failure {
    move |error| Kind::of_trust_file(&error).because(format!("cannot {verb} {}: {error}", path.display()))
}

fn lock<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}
