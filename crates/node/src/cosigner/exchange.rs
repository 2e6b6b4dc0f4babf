//! The cosigner's part in commands that run while the node is stopped: founding, migrating and reporting a disaster.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use epochal_consensus::cosigning::{self, Answer, Pairing, Request, Taken};
use epochal_consensus::{Keyring, SigningRecord, StoredForm};
use epochal_protocol::{BlsKey, BlsSignature, Checkpoint, Time, VotingSecret, codec};
use epochal_storage::{FsDisk, Store};
use tokio::runtime::{Builder, Runtime};
use zeroize::Zeroizing;

use super::home::{CosignerHome, Opened};
use super::wire::{self, Dialler, Stream};
use crate::home::key_file::{read_secret, write_secret};
use crate::home::pairing::Paired;
use crate::p2p::Frame;
use crate::{Error, Home, Result};

/// A stopped node's way to its cosigner. Each call blocks until it is answered.
pub struct Exchange {
    pairing: Pairing,
    way: Way,
}

enum Way {
    Folder(Box<Opened>),
    Network(Box<Connection>),
}

struct Connection {
    dialler: Dialler,
    /// It is dialled at the first request, since a cosigner drops a connection that is silent for long.
    stream: Option<Stream>,
    runtime: Runtime,
}

impl Connection {
    fn ask(&mut self, request: &Request) -> Result<Answer> {
        let Self { dialler, stream, runtime } = self;
        let answer = runtime.block_on(async {
            let mut connected = match stream.take() {
                Some(connected) => connected,
                None => dialler.dial().await?,
            };
            wire::send(&mut connected, &Frame::of(request)).await?;
            wire::receive(stream.insert(connected)).await
        });
        answer.map_err(|cause| Error::Cosigner(format!("at {}: {cause}", dialler.address)))
    }
}

impl Exchange {
    /// What the node knows of the cosigner.
    pub fn pairing(&self) -> Pairing {
        self.pairing.clone()
    }

    /// Sends one request, and waits for its answer, which the caller must check.
    pub fn ask(&mut self, request: &Request) -> Result<Answer> {
        match &mut self.way {
            Way::Network(connection) => connection.ask(request),
            Way::Folder(opened) => match opened.cosigner.take(0, Time(0), request) {
                Taken::Now(answer) => Ok(answer),
                Taken::Deferred(deferred) => {
                    Ok(deferred.persist(|halves, register| opened.folder.save(halves, register))?)
                }
            },
        }
    }

    /// Makes a founder's first voting key. It returns the node's half, and the proof of possession that genesis needs.
    pub fn make_founding_key(&mut self) -> Result<(VotingSecret, BlsSignature)> {
        Ok(cosigning::make_founding_key(&self.pairing(), &mut crate::rng(), |request| self.ask(request))?)
    }

    /// Gives a cosigner that was never used a founder's key that was made whole. It stays whole until the first close.
    pub fn enrol_founder(&mut self, genesis: Checkpoint, key: VotingSecret) -> Result<()> {
        Ok(cosigning::enrol(&self.pairing(), &Keyring::founding(genesis, key), |request| self.ask(request))?)
    }
}

impl CosignerHome {
    /// Works on the files of a cosigner that is not running, for the node that is paired with it.
    pub fn open_stopped(&self, node: &Home) -> Result<Exchange> {
        Ok(Exchange {
            pairing: node.must_be_paired()?.pairing,
            way: Way::Folder(Box::new(self.open(|disk| disk)?)),
        })
    }
}

impl Home {
    fn must_be_paired(&self) -> Result<Paired> {
        self.paired()?.ok_or_else(|| Error::Unpaired(self.path().into()))
    }

    /// Works with this home's cosigner, which must be running. It must not be called within a Tokio runtime.
    pub fn reach_cosigner(&self) -> Result<Exchange> {
        let paired = self.must_be_paired()?;
        let dialler = Dialler::new(&paired, &self.config()?);
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::System)?;
        let way = Way::Network(Box::new(Connection { dialler, stream: None, runtime }));
        Ok(Exchange { pairing: paired.pairing, way })
    }

    /// Puts voting keys from before there were cosigners under this home's, which is reached only if there are any. It
    /// returns whether there were. The node must be stopped. After a crash it can be repeated.
    ///
    /// It refuses keys that were visibly copied since their node last ran, unless the home `was_moved`.
    pub fn migrate(&self, was_moved: bool, reach: impl FnOnce() -> Result<Exchange>) -> Result<bool> {
        self.config()?;
        let _lock = self.lock()?;
        Store::migrate_keys(&*self.disks()?.1, |signing| {
            if !was_moved && self.has_copied_keys(signing) {
                return Err(Error::bad_file(
                    &self.keys(),
                    "it was copied or restored after its node last ran, so it could sign twice and lose your stake. Migrate \
                     the original. If this is the only copy, and was just moved or given a new owner, add --moved",
                ));
            }
            let mut exchange = reach()?;
            Ok(cosigning::enrol(&exchange.pairing(), signing, |request| exchange.ask(request))?)
        })
    }

    /// Whether the folder `keys/` or the node key has changed since the last commit that the record knows of. A node changes
    /// neither, and no copy of them can keep a change time. A snapshot of a whole disk does, so `false` proves nothing.
    fn has_copied_keys(&self, (keyring, record): &(Keyring, SigningRecord)) -> bool {
        let head = record.committed().unwrap_or(keyring.checkpoint().checkpoint.ledger_head);
        let mut files = [self.keys(), self.key_file()].into_iter().flat_map(|path| path.metadata());
        head.epoch.0 > 0
            && files.any(|file| file.ctime() * 1_000_000 + file.ctime_nsec() / 1000 > head.time.0 as i64)
    }

    /// Whether this home holds the voting key of a seat without which the others are no quorum.
    pub fn holds_indispensable_key(&self) -> Result<bool> {
        if !self.keys().is_dir() {
            return Ok(false);
        }
        let keys = FsDisk::open(self.keys()).map_err(Error::file("open", &self.keys()))?.read_only();
        let Some(keyring) = Store::read_keyring(&keys)? else { return Ok(false) };
        let committee = keyring.checkpoint().checkpoint.next_committee().map_err(Error::Untrusted)?;
        let others = committee
            .indices()
            .filter(|&seat| keyring.public_keys().all(|key| key != committee[seat].voting_key));
        Ok(committee.weigh(others) < committee.quorum())
    }
}

/// Keeps the node's half of a founding key until the home is founded: its masked seed, and then its form.
pub fn write_founding_key(path: &Path, key: &VotingSecret) -> Result<()> {
    let key = key.masked();
    write_secret(path, &Zeroizing::new([&key.seed()[..], &codec::encode(&StoredForm::of(&key))].concat()))
}

/// Reads it. Earlier releases wrote nothing after the seed of a whole key, and only the other half after that of a split one.
pub fn read_founding_key(path: &Path) -> Result<VotingSecret> {
    let bytes = read_secret(path)?;
    let key = bytes.split_first_chunk().and_then(|(seed, form)| match (form, form.try_into()) {
        ([], _) => StoredForm::Whole.read(seed),
        (_, Ok(half)) => StoredForm::Split(BlsKey(half)).read(seed),
        _ => codec::decode::<StoredForm>(form).ok()?.read(seed),
    });
    key.ok_or_else(|| Error::bad_file(path, "it is damaged"))
}
