//! The highest position that the programs with one trust file have verified. No later read of theirs is older.
//!
//! Any number of them may run at once, and be killed at any instant. So the file is merged under a lock, and
//! replaced by a rename. The command must report a payment even if the file cannot be written, as on a full disk. It then
//! leaves a *note*: an empty file whose name holds the position, and which counts until it is merged.
//!
//! Every writer first passes the trust file's [`Fence`], so a program on another history cannot undo a renewal.

use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochal_protocol::{Epoch, Hash, LightClient, NetworkId, Position};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use tokio::task::spawn_blocking;

use crate::Network;
use crate::durable::{folder_of, sync_folder_of};
use crate::trust::disk::{self, lock_position};
use crate::trust::fence::{Fence, Fenced, Renewal};
use crate::trust::file;

/// How far a client has verified the log. Of two, the one with the later epoch is further.
///
/// The epoch is there because retired keys can vouch for any position. Once the epoch's checkpoint is known, a position
/// beyond its end is disregarded, or no honest node could ever answer again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seen {
    /// The epoch of the latest committee whose certificate was verified.
    pub epoch: Epoch,
    /// The highest position that was verified.
    pub position: Position,
}

#[derive(serde::Deserialize)]
#[serde(untagged)]
enum Content {
    Plain(NetworkId, Epoch, Position),
    /// As the first release left it after a renewal. The last two elements are not used.
    Renewed(NetworkId, Epoch, Position, IgnoredAny, IgnoredAny),
}

/// The file that holds a position. [`Client::keep_position_beside`](crate::Client::keep_position_beside) is its usual use.
#[derive(Clone)]
pub struct SeenFile {
    path: PathBuf,
    network: NetworkId,
    fence: Arc<Fence>,
}

impl SeenFile {
    /// It has the trust file's name, with the extension `seen`. If that name cannot be
    /// [resolved](crate::trust_file::resolve), every use fails and says why.
    pub fn beside(trust_file: &Path, network: NetworkId) -> Self {
        let fence = Fence::new(trust_file);
        Self { path: fence.trust_file().with_extension("seen"), network, fence: fence.into() }
    }

    /// The furthest position in the file and its notes. That of another network does not count.
    pub fn read(&self) -> Result<Seen> {
        Ok(self.read_with_notes()?.0)
    }

    /// Adds what the light client has learned to the trust file, as [`trust_file::merge`](crate::trust_file::merge) does. It
    /// fails if that file has been renewed to another history.
    pub fn merge_trust(&self, trust: &LightClient) -> Result<()> {
        file::merge_behind(&self.fence, trust)
    }

    pub(crate) fn fence(&self) -> Arc<Fence> {
        self.fence.clone()
    }

    /// This network's position, and the file that holds it. The usual file belongs for good to the network that first wrote it,
    /// and any other network has a file of its own, under the same lock.
    fn read_file(&self) -> Result<(Seen, PathBuf)> {
        let own = self.path.with_extension(format!("seen-{:.16}", self.network));
        for path in [self.path.clone(), own] {
            let content = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok((Seen::default(), path)),
                bytes => {
                    serde_json::from_slice(&bytes?).map_err(|_| io::Error::other("it holds no position"))?
                }
            };
            let (Content::Plain(network, epoch, position) | Content::Renewed(network, epoch, position, ..)) =
                content;
            if network == self.network {
                return Ok((Seen { epoch, position }, path));
            }
        }
        Err(io::Error::other("it holds another network's position"))
    }

    fn read_with_notes(&self) -> Result<(Seen, Vec<PathBuf>)> {
        self.fence.check_name()?;
        let read = || {
            // A note is deleted only once the file has it, so the notes are read first.
            let (notes, noted): (Vec<_>, Vec<_>) = self.notes()?.into_iter().unzip();
            Ok((noted.into_iter().fold(self.read_file()?.0, Seen::max), notes))
        };
        let path = self.path.display();
        read().map_err(|error| {
            explain(
                error,
                format!("cannot read {path}; without it, a read could be older than an earlier one"),
            )
        })
    }

    fn notes(&self) -> Result<Vec<(PathBuf, Seen)>> {
        let prefix = self.note_prefix();
        let parse = |file: DirEntry| {
            let name = file.file_name();
            let (epoch, position) = name.to_str()?.strip_prefix(&prefix)?.split_once('-')?;
            Some((
                file.path(),
                Seen { epoch: Epoch(epoch.parse().ok()?), position: Position(position.parse().ok()?) },
            ))
        };
        let files = fs::read_dir(folder_of(&self.path))?;
        files.filter_map(|file| file.map(parse).transpose()).collect()
    }

    fn note_prefix(&self) -> String {
        format!("{}-{:.16}-", self.path.file_name().unwrap_or_default().display(), self.network)
    }

    /// For when [`Self::raise`] has failed, and yet a receipt must be shown.
    pub fn leave_note(&self, Seen { epoch, position }: Seen, trust: &LightClient) -> Result<()> {
        self.check_fence(Seen { epoch, position }, trust)?;
        let note = self.path.with_file_name(format!("{}{}-{}", self.note_prefix(), epoch.0, position.0));
        match File::create_new(&note) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.sync_folder(),
        }
        .map_err(|error| {
            explain(error, format!("cannot write {}, nor {}", self.path.display(), note.display()))
        })?;
        // A note takes no lock, so a renewal may have come meanwhile.
        self.check_fence(Seen { epoch, position }, trust).inspect_err(|_| _ = fs::remove_file(&note))
    }

    /// A command that has verified nothing may end while it is behind a renewal.
    fn check_fence(&self, seen: Seen, trust: &LightClient) -> Result<()> {
        match self.fence.check(trust) {
            Err(Fenced::Behind) if self.read().is_ok_and(|saved| seen <= saved) => Ok(()),
            checked => Ok(checked.map(drop)?),
        }
    }

    fn sync_folder(&self) -> Result<()> {
        sync_folder_of(&self.path)
    }

    /// Returns once the disk has at least this position, which was verified under that trust. It fails if the trust file has
    /// since been renewed to another history.
    pub fn raise(&self, seen: Seen, trust: &LightClient) -> Result<()> {
        if seen <= self.read()? {
            self.check_fence(seen, trust)?;
            // Its writer may have been killed first.
            return self
                .sync_folder()
                .map_err(|error| explain(error, format!("cannot write {}", self.path.display())));
        }
        let _lock = self.lock()?;
        self.fence.check(trust)?;
        let (saved, notes) = self.read_with_notes()?;
        self.write(saved.max(seen), &notes)
    }

    /// Renews the trust file to `new`, which fences off every program that follows another history.
    ///
    /// First it forgets what was seen beyond the new trust's latest checkpoint, unless the old trust had that
    /// checkpoint too. That may have been part of a rival history, and no true node would ever reach it.
    ///
    /// But a position stays if `find` proves that the new history has an entry there, and gives that entry's epoch. The file
    /// is locked meanwhile, so that nobody raises it. If there is no proof, and the position is of an epoch that the new trust
    /// has not seen close, the endpoints may only be behind. Then this fails and changes nothing, unless it `may_forget`.
    pub fn renew(
        &self,
        old: Option<&LightClient>,
        new: &LightClient,
        may_forget: bool,
        find: impl FnOnce(Position) -> Option<Epoch>,
    ) -> Result<()> {
        self.renew_replacing(None, old, new, may_forget, find)
    }

    /// Like [`Self::renew`], with a digest for [`trust_file::save_replacing`](crate::trust_file::save_replacing).
    pub fn renew_replacing(
        &self,
        digest: Option<Hash>,
        old: Option<&LightClient>,
        new: &LightClient,
        may_forget: bool,
        find: impl FnOnce(Position) -> Option<Epoch>,
    ) -> Result<()> {
        // It is held until the renewal is recorded, or a misled program could raise the position again.
        let _lock = self.lock()?;
        let (latest, trust_file) = (new.latest(), self.fence.trust_file());
        // A command that was given a digest may have followed checkpoints that the old trust never heard of.
        let is_of_old_trust =
            |old: &LightClient| !self.read().is_ok_and(|saved| saved.epoch > old.latest().epoch().next());
        // An earlier renewal may have been to a history that has since been given up.
        let was_given_up =
            Renewal::of(trust_file).ok().flatten().is_some_and(|it| it.is_held_by(new) == Some(false));
        // This comes first, since a rerun after a crash needs the old trust to judge by.
        if was_given_up
            || !old.is_some_and(|old| old.known(latest.epoch()) == Some(latest) && is_of_old_trust(old))
        {
            let close = Seen { epoch: latest.epoch(), position: latest.ledger_head.position };
            self.cut_back(close, may_forget, find)?;
        }
        file::save_replacing(digest, new, trust_file)
            .map_err(|error| explain(error, format!("cannot write {}", trust_file.display())))
    }

    fn cut_back(
        &self,
        close: Seen,
        may_forget: bool,
        find: impl FnOnce(Position) -> Option<Epoch>,
    ) -> Result<()> {
        let (saved @ Seen { position, .. }, notes) = self.read_with_notes()?;
        let is_beyond = saved > close && position > close.position;
        let kept = match is_beyond.then(|| find(position)).flatten() {
            Some(epoch) => Seen { epoch, position },
            None if is_beyond && saved.epoch > close.epoch && !may_forget => {
                return Err(io::Error::other(format!(
                    "nothing was renewed, so as not to forget position {position}; if the endpoints are behind, try again or \
                     name others; if it is of a rival history, or a disaster recovery gave it up, add --forget-position"
                )));
            }
            None => saved.min(close),
        };
        self.write(kept, &notes)
    }

    fn lock(&self) -> Result<impl Sized> {
        self.fence.check_name()?;
        lock_position(&self.path)
            .map_err(|error| explain(error, format!("cannot write {}", self.path.display())))
    }

    /// The caller holds the lock, and has read these notes under it.
    fn write(&self, Seen { epoch, position }: Seen, notes: &[PathBuf]) -> Result<()> {
        let write = || {
            disk::replace(&self.read_file()?.1, &serde_json::to_vec(&(self.network, epoch, position))?)?;
            notes.iter().try_for_each(fs::remove_file)
        };
        write().map_err(|error| explain(error, format!("cannot write {}", self.path.display())))
    }
}

fn explain(error: io::Error, what: String) -> io::Error {
    io::Error::new(error.kind(), format!("{what}: {error}"))
}

/// Group commit for a [`SeenFile`]: all the calls that arrive during one write share the next.
pub struct SeenWriter {
    pub file: SeenFile,
    wanted: Mutex<Seen>,
    saved: Mutex<Seen>,
    turn: tokio::sync::Mutex<()>,
}

impl SeenWriter {
    pub fn new(file: SeenFile) -> Self {
        Self { file, wanted: Mutex::default(), saved: Mutex::default(), turn: tokio::sync::Mutex::default() }
    }

    pub async fn raise(&self, seen: Seen, network: &Network) -> Result<()> {
        if seen <= *self.saved.lock() {
            return Ok(());
        }
        {
            let mut wanted = self.wanted.lock();
            *wanted = seen.max(*wanted);
        }
        let _turn = self.turn.lock().await;
        if seen > *self.saved.lock() {
            let (file, wanted) = (self.file.clone(), *self.wanted.lock());
            let (trust, network) = (network.current(), network.clone());
            let raise = move || {
                // A client that saves its trust has then done so before it gives an answer that rests on it.
                network.tell_listener();
                file.raise(wanted, &trust)
            };
            spawn_blocking(raise).await??;
            *self.saved.lock() = wanted;
        }
        Ok(())
    }
}
