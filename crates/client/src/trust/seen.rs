//! The highest position that the programs with one trust file have verified. No later read of theirs is older.
//!
//! Any number of them may run at once, and be killed at any instant. So the file is merged under a lock, and
//! replaced by a rename. The command must report a payment even if the file cannot be written, as on a full disk. It then
//! leaves a *note*: an empty file whose name holds the position, and which counts until it is merged.
//!
//! A renewal of trust that cuts the position back also records its checkpoint. That fences off the programs which are
//! still following another history.

use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind, Result, Write};
use std::path::{Path, PathBuf};

use epochal_protocol::{Epoch, Hash, LightClient, NetworkId, Position};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::Network;
use crate::trust::file::{folder_of, lock};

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

/// The epoch and the digest of the checkpoint to which trust was renewed.
type Fence = (Epoch, Hash);

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
enum Content {
    Plain(NetworkId, Epoch, Position),
    Fenced(NetworkId, Epoch, Position, Epoch, Hash),
}

/// The file that holds a position. [`Client::keep_position_beside`](crate::Client::keep_position_beside) is its usual use.
#[derive(Clone)]
pub struct SeenFile {
    path: PathBuf,
    network: NetworkId,
}

impl SeenFile {
    /// It has the trust file's name, with the extension `seen`.
    pub fn beside(trust_file: &Path, network: NetworkId) -> Self {
        Self { path: trust_file.with_extension("seen"), network }
    }

    /// The furthest position in the file and its notes. That of another network does not count.
    pub fn read(&self) -> Result<Seen> {
        Ok(self.read_with_notes()?.0)
    }

    fn read_file(&self) -> Result<(Seen, Option<Fence>)> {
        let content = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Default::default()),
            bytes => serde_json::from_slice(&bytes?).map_err(|_| io::Error::other("it holds no position"))?,
        };
        let (network, epoch, position, fence) = match content {
            Content::Plain(network, epoch, position) => (network, epoch, position, None),
            Content::Fenced(network, epoch, position, at, digest) => {
                (network, epoch, position, Some((at, digest)))
            }
        };
        Ok(if network == self.network { (Seen { epoch, position }, fence) } else { Default::default() })
    }

    fn read_with_notes(&self) -> Result<(Seen, Option<Fence>, Vec<PathBuf>)> {
        let read = || {
            // A note is deleted only once the file has it, so the notes are read first.
            let (notes, noted): (Vec<_>, Vec<_>) = self.notes()?.into_iter().unzip();
            let (saved, fence) = self.read_file()?;
            Ok((noted.into_iter().fold(saved, Seen::max), fence, notes))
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
        check_fence(self.read_file().ok().and_then(|(_, fence)| fence), trust)?;
        let note = self.path.with_file_name(format!("{}{}-{}", self.note_prefix(), epoch.0, position.0));
        match File::create_new(&note) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.sync_folder(),
        }
        .map_err(|error| {
            explain(error, format!("cannot write {}, nor {}", self.path.display(), note.display()))
        })
    }

    fn sync_folder(&self) -> Result<()> {
        File::open(folder_of(&self.path))?.sync_all()
    }

    /// Returns once the disk has at least this position, which was verified under that trust. It fails if the trust file has
    /// since been renewed to another history.
    pub fn raise(&self, seen: Seen, trust: &LightClient) -> Result<()> {
        let (saved, fence, _) = self.read_with_notes()?;
        if seen <= saved {
            check_fence(fence, trust)?;
            // Its writer may have been killed first.
            return self
                .sync_folder()
                .map_err(|error| explain(error, format!("cannot write {}", self.path.display())));
        }
        self.update(|saved, fence| check_fence(fence, trust).map(|()| (saved.max(seen), fence)))
    }

    /// After a renewal of trust, forgets what was seen beyond its latest checkpoint, unless the old trust had that
    /// checkpoint too. It may have been part of a rival history, and no true node would ever reach it.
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
        let latest = new.latest();
        // A command that was given a digest may have followed checkpoints that the old trust never heard of.
        let is_of_old_trust =
            |old: &LightClient| !self.read().is_ok_and(|saved| saved.epoch > old.latest().epoch().next());
        // An earlier renewal's fence may be of a history that has since been given up.
        let is_fenced = self.read_file().is_ok_and(|(_, fence)| check_fence(fence, new).is_err());
        if !is_fenced
            && old.is_some_and(|old| old.known(latest.epoch()) == Some(latest) && is_of_old_trust(old))
        {
            return Ok(());
        }
        let close = Seen { epoch: latest.epoch(), position: latest.ledger_head.position };
        let mut outcome = Ok(());
        self.update(|saved @ Seen { position, .. }, fence| {
            let is_beyond = saved > close && position > close.position;
            let kept = match is_beyond.then(|| find(position)).flatten() {
                Some(epoch) => Seen { epoch, position },
                None if is_beyond && saved.epoch > close.epoch && !may_forget => {
                    outcome = Err(io::Error::other(format!(
                        "nothing was renewed, so as not to forget position {position}; if the endpoints are behind, try again or \
                         name others; if it is of a rival history, or a disaster recovery gave it up, add --forget-position"
                    )));
                    return Ok((saved, fence));
                }
                None => saved.min(close),
            };
            Ok((kept, Some((close.epoch, latest.digest()))))
        })?;
        outcome
    }

    fn update(
        &self,
        change: impl FnOnce(Seen, Option<Fence>) -> Result<(Seen, Option<Fence>)>,
    ) -> Result<()> {
        let update = || {
            let _lock = lock(&self.path)?;
            let (saved, fence, notes) = self.read_with_notes()?;
            let (Seen { epoch, position }, fence) = change(saved, fence)?;
            let content = match fence {
                None => Content::Plain(self.network, epoch, position),
                Some((at, digest)) => Content::Fenced(self.network, epoch, position, at, digest),
            };
            let draft = self.path.with_extension("seen.new");
            // A process that was killed may have left one.
            let _ = fs::remove_file(&draft);
            let mut file = File::create_new(&draft)?;
            file.write_all(&serde_json::to_vec(&content)?)?;
            file.sync_all()?;
            fs::rename(&draft, &self.path)?;
            self.sync_folder()?;
            notes.iter().try_for_each(fs::remove_file)
        };
        update().map_err(|error| explain(error, format!("cannot write {}", self.path.display())))
    }
}

/// Trust that has not come as far as the fence passes, since what it verifies is of an epoch that has closed.
fn check_fence(fence: Option<Fence>, trust: &LightClient) -> Result<()> {
    if fence.is_some_and(|(epoch, digest)| trust.known(epoch).is_some_and(|ours| ours.digest() != digest)) {
        return Err(io::Error::other("trust has been renewed to another history, so restart this program"));
    }
    Ok(())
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
            let trust = network.current();
            spawn_blocking(move || file.raise(wanted, &trust)).await??;
            *self.saved.lock() = wanted;
        }
        Ok(())
    }
}
