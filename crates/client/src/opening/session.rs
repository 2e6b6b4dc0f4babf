//! Keeps what a client learns beside its trust file, so that neither trust nor reads go backwards from one run to the next.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use epochal_protocol::{Epoch, LightClient, Time};
use parking_lot::Mutex;

use super::error::{ProfileError, cannot};
use super::profile::Profile;
use super::start;
use crate::{Client, Error, Options, SeenFile, trust_file};

impl Client {
    /// A client of a profile's network, with its credential and certificates.
    ///
    /// Trust starts from the trust file. If there is none yet, it starts from the profile's digest, whose checkpoint is looked
    /// for until `timeout` has passed. This fails if that trust has expired or met a conflict, or if a new file cannot be written.
    ///
    /// The client saves each checkpoint as it hears of it, and saves a conflict before any call reports it. A save that fails is
    /// logged with `tracing`, and tried again. The client also [keeps its position](Self::keep_position_beside) and obeys
    /// renewals, so there is nothing to close.
    pub async fn open(profile: &Profile, timeout: Duration) -> Result<Self, ProfileError> {
        Self::open_with(profile, profile.options()?, timeout, |error| tracing::error!("{error}")).await
    }

    /// The same with [these options](Profile::options_with_token). A save of trust that fails later is told to `report`, once
    /// until one succeeds or fails for another reason.
    pub async fn open_with(
        profile: &Profile,
        options: Options,
        timeout: Duration,
        report: impl Fn(&ProfileError) + Send + Sync + 'static,
    ) -> Result<Self, ProfileError> {
        let client = start::client(profile, options, timeout).await?;
        client.network().check_trust().map_err(Error::Trust)?;
        let Some(beside) = profile.position_beside() else { return Ok(client) };
        client.keep_position_beside(beside);
        let file = &client.verifier().disk.get().expect("the position is kept").file;
        if let Some(writer) = TrustWriter::of(profile, file) {
            trust_file::resolve(&writer.path).map_err(cannot("use", &writer.path))?;
            let trust = client.network().current();
            // Trust that is just as its file has it needs no lock, which a paused program may hold.
            if trust.was_loaded() && !profile.is_digest_given {
                *writer.saved.lock() = Some(state_of(&trust));
            }
            writer.save_if_changed(&trust)?;
            let reported = Mutex::new(None);
            client.network().on_checkpoints(move |trust| {
                let failure = writer.save_if_changed(trust).err();
                let text = failure.as_ref().map(ProfileError::to_string);
                if std::mem::replace(&mut *reported.lock(), text.clone()) != text {
                    failure.iter().for_each(&report);
                }
                failure.is_none()
            });
        }
        Ok(client)
    }
}

/// A client that saves its trust and its position only when it is told to, as the command's and the gateway's do.
///
/// Its calls never wait for the disk, and a receipt is returned even if the disk is full. In return, the program must
/// [save](Self::save) before it shows what was read. Most programs want [`Client::open`]. Both obey renewals.
pub struct Session {
    client: Client,
    trust: Option<TrustWriter>,
    seen_file: Option<SeenFile>,
    /// Why that could not be read at the start. What was read since may be too old, even if the file has recovered.
    unread_position: Option<String>,
}

impl Session {
    /// Starts trust as [`Client::open`] does, except that expiry and a conflict in the trust file show only in the calls.
    /// The `options` are [the profile's](Profile::options).
    pub async fn open(profile: &Profile, options: Options, timeout: Duration) -> Result<Self, ProfileError> {
        let client = start::client(profile, options, timeout).await?;
        let Some(beside) = profile.position_beside() else { return Ok(Self::keeping_nothing(client)) };
        let file = SeenFile::beside(beside, client.network().id());
        let seen = file.read();
        client.obey_renewals(&file);
        // A file that cannot be read stops no payment. A read fails on it before it shows anything.
        let unread_position = seen.map(|seen| client.resume(seen)).err().map(|error| error.to_string());
        Ok(Self { client, trust: TrustWriter::of(profile, &file), seen_file: Some(file), unread_position })
    }

    /// A session with no files, whose saves do nothing.
    pub fn keeping_nothing(client: Client) -> Self {
        Self { client, trust: None, seen_file: None, unread_position: None }
    }

    /// The client whose trust and position it saves.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// [`Client::refresh`], which is repeated while no endpoint answers, until the time is up.
    pub async fn refresh(&self, timeout: Duration) -> Result<bool, Error> {
        start::through_outage(timeout, || self.client.refresh(timeout)).await
    }

    /// Saves the position, and the trust if it has moved on or met a conflict. Call it before showing what was read, since
    /// whoever sees that may at once run another program. It blocks.
    pub fn save(&self) -> Result<(), ProfileError> {
        let trust = self.client.network().current();
        let seen = self.seen_file.as_ref().map_or(Ok(()), |file| file.raise(self.client.verified(), &trust));
        self.trust.as_ref().map_or(Ok(()), |writer| writer.save_if_changed(&trust))?;
        seen.and_then(|()| self.unread_position.clone().map_or(Ok(()), |why| Err(io::Error::other(why))))
            .map_err(ProfileError::Position)
    }

    /// Saves the trust alone, as for a conflict that must not be forgotten. It blocks.
    pub fn save_trust(&self) -> Result<(), ProfileError> {
        self.trust.as_ref().map_or(Ok(()), |writer| writer.save(&self.client.network().current()))
    }

    /// For when [`Self::save`] has failed, and yet something must be shown.
    pub fn leave_note_of_position(&self) -> Result<(), ProfileError> {
        let note =
            |file: &SeenFile| file.leave_note(self.client.verified(), &self.client.network().current());
        self.seen_file.as_ref().map_or(Ok(()), note).map_err(ProfileError::Position)
    }
}

/// Nothing has expired at the start of time, so only a conflict fails that check.
fn state_of(trust: &LightClient) -> (Epoch, bool) {
    (trust.latest().epoch(), trust.check(Time(0)).is_err())
}

/// Adds what one client learns to a trust file.
struct TrustWriter {
    path: PathBuf,
    file: SeenFile,
    /// What was last saved: the latest checkpoint's epoch, and whether there was a conflict.
    saved: Mutex<Option<(Epoch, bool)>>,
}

impl TrustWriter {
    /// `file` is the one beside the profile's trust file, if it has one.
    fn of(profile: &Profile, file: &SeenFile) -> Option<Self> {
        Some(Self { path: profile.trust_file.clone()?, file: file.clone(), saved: Mutex::default() })
    }

    fn save_if_changed(&self, trust: &LightClient) -> Result<(), ProfileError> {
        let state = Some(state_of(trust));
        let mut saved = self.saved.lock();
        if *saved != state {
            self.save(trust)?;
            *saved = state;
        }
        Ok(())
    }

    fn save(&self, trust: &LightClient) -> Result<(), ProfileError> {
        // Another program may have learned more meanwhile, or renewed the trust.
        self.file.merge_trust(trust).map_err(cannot("write", &self.path))
    }
}
