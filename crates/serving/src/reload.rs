//! Tells when a running process is to read its settings again.
//!
//! The files are looked at every second, so that whatever renews a certificate need not know how to signal the process.
//! A change is applied once it has stood for one more look, in case a file was half written. SIGHUP applies it at once.
//! So does SIGURG, which the units send, since it does nothing to a process that has yet to set its handlers.

use std::path::PathBuf;

use sha2::{Digest, Sha256};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::limits;

/// A digest of each watched file, or `None` for one that cannot be read.
type Contents = Vec<Option<[u8; 32]>>;

/// The times at which to look.
pub struct Prompts([Signal; 2]);

impl Prompts {
    /// Catches both signals from now on. It needs a Tokio runtime.
    pub fn hear() -> std::io::Result<Self> {
        let hear = |number| signal(SignalKind::from_raw(number));
        Ok(Self([hear(libc::SIGHUP)?, hear(libc::SIGURG)?]))
    }

    /// Waits for the next look, and says whether a signal forces it.
    pub async fn next(&mut self) -> bool {
        let [hangups, urgings] = &mut self.0;
        tokio::select! {
            _ = hangups.recv() => true,
            _ = urgings.recv() => true,
            () = tokio::time::sleep(limits::RELOAD_PERIOD) => false,
        }
    }
}

/// Some files, and what they have held.
pub struct Watch {
    /// The files.
    pub files: Vec<PathBuf>,
    /// As they were when they were last loaded. They are loaded once after a start, since they may have changed during it.
    loaded: Contents,
    /// As they were at the last look.
    seen: Contents,
}

impl Watch {
    /// Begins to watch these.
    pub fn new(files: Vec<PathBuf>) -> Self {
        Self { files, loaded: Vec::new(), seen: Vec::new() }
    }

    /// Reads the files, and says whether they are to be loaded now.
    pub fn is_due(&mut self, is_forced: bool) -> bool {
        let digest = |path| {
            std::fs::read(path).ok().map(zeroize::Zeroizing::new).map(|it| Sha256::digest(&it[..]).into())
        };
        let contents: Contents = self.files.iter().map(digest).collect();
        let has_settled = contents == self.seen;
        self.seen = contents;
        let is_due = is_forced || (has_settled && !self.is_as_loaded());
        if is_due {
            self.loaded.clone_from(&self.seen);
        }
        is_due
    }

    /// Whether the last look found them as they were loaded.
    pub fn is_as_loaded(&self) -> bool {
        self.seen == self.loaded
    }

    /// The SHA-256 of the first file, as it was loaded.
    pub fn first_digest(&self) -> Option<[u8; 32]> {
        *self.loaded.first()?
    }
}

#[test]
fn a_change_is_loaded_once_and_only_when_it_has_stood_for_a_look_or_is_forced() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("settings");
    let mut watch = Watch::new(vec![file.clone()]);
    let mut look = |text, is_forced| {
        std::fs::write(&file, text).unwrap();
        watch.is_due(is_forced)
    };
    let looks = ["a", "a", "a", "half", "whole", "whole", "whole"].map(|text| look(text, false));
    assert_eq!(looks, [false, true, false, false, false, true, false]);
    assert_eq!([look("b", true), look("b", false)], [true, false]);
}
