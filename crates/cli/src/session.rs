//! One command's use of a network. The SDK's session keeps what it learns. This decides when, and what a failure means.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use epochal_client::{Client, Error, Network, Options};
use epochal_protocol::{LightClient, PublicKey, Time, TrustError};
use epochal_replica::Status;

use crate::evidence;
use crate::exit::NoStatus;
use crate::profile::{NetworkArgs, Profile, explained};

/// How often a service saves the trust and the verified position.
const SAVE_GAP: Duration = Duration::from_secs(1);

pub struct Session {
    pub client: Client,
    pub timeout: Duration,
    /// The profile's file, if there is one.
    pub profile: Option<PathBuf>,
    trust_file: Option<PathBuf>,
    kept: epochal_client::Session,
}

impl NetworkArgs {
    pub async fn session<T>(&self, work: impl AsyncFnOnce(&Session) -> Result<T>) -> Result<T> {
        let session = Session::open(self.profile()?, self.timeout).await?;
        let result = work(&session).await;
        session.close(result)
    }
}

impl Session {
    pub async fn open(profile: Profile, timeout: Duration) -> Result<Self> {
        profile.endpoints()?;
        let kept =
            epochal_client::Session::open(&profile, profile.options()?, timeout).await.map_err(explained)?;
        let (profile, trust_file) = (profile.path.clone(), profile.trust_file.clone());
        Ok(Self { client: kept.client().clone(), timeout, profile, trust_file, kept })
    }

    /// Brings trust up to date. While no endpoint answers, it asks again until its time is up.
    pub async fn refresh(&self) -> Result<bool, Error> {
        self.kept.refresh(self.timeout).await
    }

    /// A session that starts from a checkpoint, and keeps nothing.
    pub fn from_trust(
        light_client: LightClient,
        endpoints: Vec<String>,
        options: Options,
        timeout: Duration,
    ) -> Self {
        let client = Client::of_just(Network::new(light_client), endpoints, options);
        let kept = epochal_client::Session::keeping_nothing(client.clone());
        Self { client, timeout, profile: None, trust_file: None, kept }
    }

    /// The number of the governor that has this key. It is a node's word, but no two governors have the same key, so
    /// under any other number the request would only be declined.
    pub async fn governor_with(&self, key: PublicKey) -> Result<u32> {
        let governors = self.node_status().await?.governance.into_iter().flat_map(|it| it.governors);
        let holder = (0..).zip(governors).find(|(_, held)| *held == key);
        Ok(holder.context("no governor has that key; if one should, name it with --as NUMBER")?.0)
    }

    /// What some node says of the network, once it has a ledger with every position that this client has seen. None of it
    /// is proved.
    pub async fn node_status(&self) -> Result<Status> {
        let parse = |detail: &str| serde_json::from_str::<Status>(detail);
        let (seen, has_garbled) = (self.client.seen(), Cell::new(false));
        let is_recent = |detail: &str| {
            let status = parse(detail).inspect_err(|_| has_garbled.set(true));
            status.is_ok_and(|status| status.governance.is_some() && status.position >= seen)
        };
        match self.client.status_that(|answer| is_recent(&answer.detail), self.timeout).await {
            Err(Error::Unknown { .. }) if has_garbled.get() => {
                bail!("cannot understand the node's status; is it of another version?")
            }
            Err(Error::Unknown { reason, .. }) => {
                Err(NoStatus(format!("no node that is up to date gave its status ({reason})")).into())
            }
            answer => Ok(parse(&answer?.detail)?),
        }
    }

    /// Where files that outlive the command belong.
    pub fn folder(&self) -> &Path {
        self.trust_file.as_deref().and_then(Path::parent).unwrap_or(Path::new("."))
    }

    /// Keeps what was learned, whatever came of the work.
    pub fn close<T>(self, result: Result<T>) -> Result<T> {
        let kept = self.save_progress();
        self.stop_on_conflict()?;
        match self.client.network().light_client().check(epochal_client::now()) {
            Err(expired) if result.is_err() => Err(expired).context(EXPIRED),
            _ => result.and_then(|value| kept.map(|()| value)),
        }
    }

    /// Fails if trust has met a conflict, once the evidence is saved.
    pub fn stop_on_conflict(&self) -> Result<()> {
        let light_client = self.client.network().light_client();
        if let Err(TrustError::Conflict(conflict)) = light_client.check(Time(0)) {
            let _ = self.kept.save_trust();
            let path = evidence::save_conflict(&conflict, self.folder())?;
            let advice = format!(
                "stopped, with evidence in {}; go on with `epochal trust renew DIGEST`",
                path.display()
            );
            return Err(TrustError::Conflict(conflict)).context(advice);
        }
        Ok(())
    }

    /// Saves the trust and the position. Call it before showing what was read, since whoever sees that may at once
    /// run another command.
    pub fn save_progress(&self) -> Result<()> {
        self.kept.save().map_err(explained)
    }

    /// The same. A command that follows the log has no deadline, so it waits for a lock as long as it has a reader.
    pub fn save_page(&self, follows: bool) -> Result<()> {
        let is_locked = |error: &std::io::Error| error.kind() == std::io::ErrorKind::TimedOut;
        loop {
            match self.save_progress() {
                Err(error)
                    if follows
                        && error.downcast_ref().is_some_and(is_locked)
                        && crate::output::has_reader() => {}
                result => return result,
            }
        }
    }

    /// Saves now and then, for a service. It returns once `stop` has, or trust has met a conflict.
    pub async fn keep_saving(&self, stop: impl Future<Output = ()>) {
        let save = async {
            while self.stop_on_conflict().is_ok() {
                if let Err(error) = self.save_progress() {
                    tracing::warn!("cannot save the trust: {error:#}");
                }
                tokio::time::sleep(SAVE_GAP).await;
            }
        };
        tokio::select! {
            () = stop => {}
            () = save => {}
        }
    }

    /// For when [`Self::save_progress`] has failed, and yet something must be shown.
    pub fn leave_note_of_position(&self) -> Result<()> {
        self.kept.leave_note_of_position().map_err(explained)
    }
}

/// A node has runtimes of its own, so none is started until a command needs it.
pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

const EXPIRED: &str = "trust has expired; renew it with `epochal trust renew DIGEST`";

/// What the trust file holds, if there is one. It fails unless the file can take the profile's digest.
pub fn saved_light_client(profile: &Profile) -> Result<Option<LightClient>> {
    profile.saved_trust(profile.digest)
}
