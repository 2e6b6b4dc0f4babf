//! One command's use of a network. What it learns is kept beside the trust file, so that neither trust nor
//! reads go backwards from one command to the next.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use epochal_client::{Client, Error, Network, Options, SeenFile, Stage, trust_file};
use epochal_protocol::{Epoch, Hash, LightClient, PublicKey, Time, TrustError};
use epochal_replica::Status;

use crate::evidence;
use crate::exit::NoStatus;
use crate::profile::{NetworkArgs, Profile};

/// How long to wait in an outage, before looking for a first checkpoint again.
const DISCOVERY_RETRY: Duration = Duration::from_millis(250);

pub struct Session {
    pub client: Client,
    pub timeout: Duration,
    /// The profile's file, if there is one.
    pub profile: Option<PathBuf>,
    trust_file: Option<PathBuf>,
    seen_file: Option<SeenFile>,
    /// Why that could not be read at the start. What was read since may be too old, even if the file has recovered.
    unread_position: Option<String>,
    /// The latest checkpoint's epoch when this command last saved its trust.
    saved_trust: Cell<Option<Epoch>>,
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
        let (endpoints, options) = (profile.endpoints()?, profile.options()?);
        let network = match load_trust(&profile, profile.digest.filter(|_| !profile.is_digest_given))? {
            Some(saved) => match profile.digest.filter(|_| profile.is_digest_given) {
                Some(digest) => obey(digest, saved, &endpoints, &options, timeout).await?,
                None => Network::new(saved),
            },
            None => {
                let digest = profile.digest.context(NO_TRUST)?;
                let network =
                    through_outage(timeout, || Network::discover_with(digest, &endpoints, &options)).await?;
                // The file must list the digest before a later checkpoint is pinned. A failure shows at the next save.
                if let Some(path) = &profile.trust_file {
                    let _ = trust_file::merge(&network.light_client(), path);
                }
                network
            }
        };
        let beside = profile.trust_file.as_ref().or(profile.unused_trust_file.as_ref());
        let seen_file = beside.map(|trust_file| SeenFile::beside(trust_file, network.id()));
        let seen = seen_file.as_ref().map(SeenFile::read).transpose();
        let client = match profile.follow_committee {
            Some(false) => client_of_just(endpoints, network, options),
            _ => Client::new(network, endpoints, options),
        };
        let mut session = Self {
            seen_file,
            unread_position: None,
            client,
            timeout,
            profile: profile.path,
            trust_file: profile.trust_file,
            saved_trust: Cell::default(),
        };
        session.seen_file.iter().for_each(|file| session.client.obey_renewals(file));
        // A file that cannot be read stops no payment. A read fails on it before it shows anything.
        match seen {
            Ok(seen) => session.client.resume(seen.unwrap_or_default()),
            Err(error) => session.unread_position = Some(format!("{error:#}")),
        }
        Ok(session)
    }

    /// A session that starts from a checkpoint, and keeps nothing.
    pub fn from_trust(
        light_client: LightClient,
        endpoints: Vec<String>,
        options: Options,
        timeout: Duration,
    ) -> Self {
        let client = client_of_just(endpoints, Network::new(light_client), options);
        Self {
            client,
            timeout,
            profile: None,
            trust_file: None,
            seen_file: None,
            unread_position: None,
            saved_trust: Cell::default(),
        }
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
            let _ = self.keep(&light_client);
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
        let light_client = self.client.network().light_client();
        let latest = Some(light_client.latest().epoch());
        let seen =
            self.seen_file.as_ref().map_or(Ok(()), |file| file.raise(self.client.verified(), &light_client));
        if self.saved_trust.get() != latest {
            self.keep(&light_client)?;
            self.saved_trust.set(latest);
        }
        seen?;
        self.unread_position.clone().map_or(Ok(()), |why| Err(std::io::Error::other(why).into()))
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

    /// For when [`Self::save_progress`] has failed, and yet something must be shown.
    pub fn leave_note_of_position(&self) -> Result<()> {
        let (seen, trust) = (self.client.verified(), self.client.network().light_client());
        Ok(self.seen_file.as_ref().map_or(Ok(()), |file| file.leave_note(seen, &trust))?)
    }

    fn keep(&self, light_client: &LightClient) -> Result<()> {
        let (Some(path), Some(file)) = (&self.trust_file, &self.seen_file) else { return Ok(()) };
        // Another command may have learned more meanwhile, or renewed the trust.
        file.merge_trust(light_client).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Repeats a search for a checkpoint until enough endpoints answer it, or the time is up.
async fn through_outage<T, F>(timeout: Duration, search: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut reason = "no endpoint gave its checkpoints".to_owned();
    let repeat = async {
        loop {
            match search().await {
                Err(Error::Unknown { reason: latest, .. }) => reason = latest,
                found => return found,
            }
            tokio::time::sleep(DISCOVERY_RETRY).await;
        }
    };
    let found = tokio::time::timeout(timeout, repeat).await;
    found.unwrap_or(Err(Error::Unknown { code: None, stage: Stage::NotSent, reason }))
}

/// Holds a digest from the command line against a trust file. What the file knows beyond the digest still counts, unless
/// the two disagree.
async fn obey(
    digest: Hash,
    mut saved: LightClient,
    endpoints: &[String],
    options: &Options,
    timeout: Duration,
) -> Result<Network> {
    let heard = saved.heard().iter().map(|certified| &certified.checkpoint);
    let known =
        heard.chain([saved.pinned()]).find(|known| known.digest() == digest).map(|known| known.epoch());
    if let Some(epoch) = known {
        saved.pin(epoch);
        return Ok(Network::new(saved));
    }
    let given = through_outage(timeout, || Network::find_checkpoint(digest, endpoints, options)).await?;
    let epoch = given.pinned().epoch();
    if epoch > saved.latest().epoch() {
        given.check(epochal_client::now())?;
        return Ok(Network::new(given));
    }
    let network = Network::new(saved);
    let client = client_of_just(endpoints.to_vec(), network.clone(), options.clone());
    let is_ancestor = epoch < network.light_client().pinned().epoch()
        && client
            .checkpoints(epoch, timeout)
            .await?
            .first()
            .is_some_and(|ours| ours.checkpoint.digest() == digest);
    anyhow::ensure!(
        is_ancestor,
        "the trust file follows a history that this digest rules out; replace it with `epochal trust renew DIGEST`"
    );
    Ok(network)
}

/// A client that does not follow the committee.
pub fn client_of_just(endpoints: Vec<String>, network: Network, options: Options) -> Client {
    let client = Client::new(network, Vec::new(), options);
    client.set_endpoints(endpoints);
    client
}

/// A node has runtimes of its own, so none is started until a command needs it.
pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

pub const NO_TRUST: &str = "nothing is trusted yet; get the digest of a recent checkpoint from a source that you \
                            trust, and give it as --digest or to `epochal trust renew`";
const EXPIRED: &str = "trust has expired; renew it with `epochal trust renew DIGEST`";

/// What the trust file holds, if there is one. It fails unless the file can take the profile's digest.
pub fn saved_light_client(profile: &Profile) -> Result<Option<LightClient>> {
    load_trust(profile, profile.digest)
}

pub fn load_trust(profile: &Profile, digest: Option<Hash>) -> Result<Option<LightClient>> {
    let load = |path| match digest {
        Some(digest) => trust_file::load_with(digest, path),
        None => trust_file::load(path),
    };
    // A file that cannot be looked at may hold a conflict, or a close that the first digest knows nothing of.
    let path = profile.trust_file.as_deref().filter(|path| path.try_exists().unwrap_or(true));
    path.map(|path| load(path).with_context(|| format!("cannot use {}", path.display()))).transpose()
}
