//! A renewal of a trust file fences off every program that uses that file, until the program's own trust matches it.
//!
//! A renewal replaces the trust file, and then records a random id and its latest checkpoint in a file beside it. Each call
//! reads that record after its answer is verified, so no answer on another history is released once the renewal has
//! returned. `spec/handover/src/renewal.rs` models the order of these steps.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use epochal_protocol::{Epoch, Hash, LightClient, NetworkId, SavedTrust};
use parking_lot::Mutex;

use crate::trust::disk;
use crate::{Error, Stage};

/// The record of a trust file's latest renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renewal {
    /// It tells two renewals to the same checkpoint apart.
    id: Hash,
    network: NetworkId,
    epoch: Epoch,
    digest: Hash,
}

/// The first line of the record is this, and then its fields, with a space before each.
const MAGIC: &str = "epochal renewal 1";

impl Renewal {
    /// Records a renewal to this trust, durably. The caller holds the trust file's lock, and has replaced that file.
    pub fn record(trust: &LightClient, trust_file: &Path) -> io::Result<()> {
        let (latest, mut id) = (trust.latest(), Hash([0; 32]));
        getrandom::fill(&mut id.0).map_err(io::Error::other)?;
        let line = format!("{MAGIC} {id} {} {} {}\n", latest.network, latest.epoch().0, latest.digest());
        disk::replace(&path_beside(trust_file), line.as_bytes())
    }

    /// The latest renewal of this trust file, if it has had one.
    pub fn of(trust_file: &Path) -> io::Result<Option<Self>> {
        Ok(Found::read(&path_beside(trust_file))?.map(|found| found.renewal))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut fields = text.strip_prefix(MAGIC)?.strip_prefix(' ')?.strip_suffix('\n')?.split(' ');
        let renewal = Self {
            id: fields.next()?.parse().ok()?,
            network: fields.next()?.parse().ok()?,
            epoch: Epoch(fields.next().filter(|digits| !digits.starts_with('+'))?.parse().ok()?),
            digest: fields.next()?.parse().ok()?,
        };
        fields.next().is_none().then_some(renewal)
    }

    /// Whether the trust holds the renewal's checkpoint, unless it holds none of that epoch.
    pub fn is_held_by(&self, trust: &LightClient) -> Option<bool> {
        trust.known(self.epoch).map(|ours| ours.digest() == self.digest)
    }

    /// Whether it binds the trust. One that was left by another network does not.
    pub fn concerns(&self, trust: &LightClient) -> bool {
        self.network == trust.latest().network
    }

    /// Whether the trust holds the renewal's checkpoint, or a later one that the renewed file holds too.
    pub fn is_followed_by(&self, trust: &LightClient, trust_file: &Path) -> bool {
        self.is_held_by(trust)
            .unwrap_or_else(|| trust.pinned().epoch() > self.epoch && overlaps(trust, trust_file))
    }
}

/// Whether the file holds some checkpoint that the light client holds too.
fn overlaps(light_client: &LightClient, path: &Path) -> bool {
    disk::decode(path).is_ok_and(|(SavedTrust { pinned, heard, .. }, _)| {
        let mut held = heard.iter().map(|(_, certified)| &certified.checkpoint).chain([&pinned]);
        held.any(|checkpoint| light_client.known(checkpoint.epoch()) == Some(checkpoint))
    })
}

/// A record that has been read. Its file is kept open, so that no other can take its inode. A record is only ever replaced by
/// a rename, so one `stat` then shows whether it is still the latest, in a fifth of the time of a read.
struct Found {
    renewal: Renewal,
    metadata: Metadata,
    _file: File,
}

impl Found {
    fn read(path: &Path) -> io::Result<Option<Self>> {
        let read = |file: File| {
            let (metadata, text) = (file.metadata()?, io::read_to_string(&file)?);
            let damaged =
                || io::Error::other("it is damaged or of a later version; run `epochal trust renew` again");
            Ok(Self { renewal: Renewal::parse(&text).ok_or_else(damaged)?, metadata, _file: file })
        };
        match File::open(path).and_then(read) {
            Ok(found) => Ok(Some(found)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => {
                Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
            }
        }
    }

    fn is_at(&self, path: &Path) -> bool {
        let identity =
            |file: &Metadata| (file.dev(), file.ino(), file.len(), file.ctime(), file.ctime_nsec());
        path.metadata().is_ok_and(|now| identity(&now) == identity(&self.metadata))
    }
}

fn path_beside(trust_file: &Path) -> PathBuf {
    trust_file.with_added_extension("renewal")
}

/// One program's standing with the renewals of one trust file.
pub struct Fence {
    trust_file: PathBuf,
    /// Why the name that was given could not be resolved. Nothing is then read or written.
    unresolved: Option<String>,
    record: PathBuf,
    /// The renewal that was there when the program began to use the file.
    at_start: Option<Renewal>,
    state: Mutex<State>,
}

struct State {
    /// It still counts if its record is deleted.
    last_found: Option<Found>,
    /// Trust only moves forward, so a match outlasts the checkpoint that showed it.
    matched: Option<Renewal>,
}

impl Fence {
    pub fn new(trust_file: &Path) -> Self {
        let (trust_file, unresolved) = match disk::resolve(trust_file) {
            Ok(real) => (real, None),
            Err(error) => (trust_file.into(), Some(error.to_string())),
        };
        // A program may change its folder later, and would then miss every renewal.
        let trust_file = std::path::absolute(&trust_file).unwrap_or(trust_file);
        // A record that cannot be read fails each check, and counts as new once it can.
        let record = path_beside(&trust_file);
        let last_found = Found::read(&record).unwrap_or_default();
        let at_start = last_found.as_ref().map(|found| found.renewal);
        Self { trust_file, unresolved, record, at_start, state: State { last_found, matched: None }.into() }
    }

    pub fn trust_file(&self) -> &Path {
        &self.trust_file
    }

    pub fn check_name(&self) -> io::Result<()> {
        self.unresolved.as_deref().map_or(Ok(()), |why| Err(io::Error::other(why)))
    }

    /// Fails unless the trust matches the latest renewal. An answer then counts only if the checkpoint that it was verified
    /// under is of the epoch returned, or later.
    pub fn check(&self, trust: &LightClient) -> Result<Epoch, Fenced> {
        self.check_name().map_err(Fenced::Unreadable)?;
        let mut state = self.state.lock();
        if !state.last_found.as_ref().is_some_and(|found| found.is_at(&self.record))
            && let Some(found) = Found::read(&self.record).map_err(Fenced::Unreadable)?
        {
            state.last_found = Some(found);
        }
        let Some(Found { renewal, .. }) = state.last_found else { return Ok(Epoch(0)) };
        let is_old = Some(renewal) == self.at_start;
        if is_old && !renewal.concerns(trust) {
            return Ok(Epoch(0));
        }
        if state.matched != Some(renewal) {
            if trust.latest().epoch() < renewal.epoch {
                return Err(Fenced::Behind);
            }
            if !renewal.is_held_by(trust).unwrap_or_else(|| is_old && self.is_newer_than(renewal, trust)) {
                return Err(Fenced::Unmatched);
            }
            state.matched = Some(renewal);
        }
        Ok(renewal.epoch)
    }

    /// Trust that was started from a digest is as new as this fence. But a program may have loaded its trust just before the
    /// renewal, and have named the file just after it.
    fn is_newer_than(&self, renewal: Renewal, trust: &LightClient) -> bool {
        !trust.was_loaded() || renewal.is_followed_by(trust, &self.trust_file)
    }
}

/// Why a program may release no answer.
#[derive(Debug, thiserror::Error)]
pub enum Fenced {
    /// Its trust may yet reach the renewal's checkpoint.
    #[error("{}", Error::Renewed)]
    Behind,
    #[error("{}", Error::Renewed)]
    Unmatched,
    #[error(transparent)]
    Unreadable(io::Error),
}

impl Fenced {
    /// The error of a call that had come so far.
    pub fn at(self, stage: Stage) -> Error {
        match self {
            Self::Behind | Self::Unmatched => Error::Renewed,
            Self::Unreadable(error) => Error::Unknown { code: None, stage, reason: error.to_string() },
        }
    }
}

impl From<Fenced> for io::Error {
    fn from(fenced: Fenced) -> Self {
        match fenced {
            Fenced::Behind | Fenced::Unmatched => Self::other(Error::Renewed),
            Fenced::Unreadable(error) => error,
        }
    }
}

#[test]
fn a_record_is_read_as_in_the_other_sdks() {
    for case in crate::shared_cases("renewals") {
        let read = Renewal::parse(case["text"].as_str().unwrap());
        let read = read.map(|it| serde_json::json!([it.id, it.network, it.epoch.0, it.digest]));
        assert_eq!(read.unwrap_or_default(), case["fields"], "{case}");
    }
}
