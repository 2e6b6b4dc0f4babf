//! Which network a command talks to: `epochal.toml`, and the options that override it.

use std::io;
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use epochal_client::{Options, ProfileError, trust_file};
use epochal_durable::folder_of;
use epochal_keys::Location;
use epochal_protocol::{Hash, LightClient};

use crate::output::quoted;
use crate::owner;

pub const FILE_NAME: &str = "epochal.toml";
/// Where a profile is looked for, in order, before the node's home.
const FOLDERS: [&str; 2] = [".", "localnet"];
pub const USUAL_HOME: &str = "/var/lib/epochal";
pub const NO_TRUST: &str = "nothing is trusted yet; get the digest of a recent checkpoint from a source that you \
                            trust, and give it as --digest or to `epochal trust renew`";

#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
#[group(skip)]
pub struct NetworkArgs {
    /// A file with these options [default: epochal.toml here, in localnet/, or in $EPOCHAL_HOME or /var/lib/epochal]
    #[arg(long, env = "EPOCHAL_PROFILE", value_name = "FILE")]
    profile: Option<PathBuf>,
    /// A node's client API, as http://host:port or https://host:port. Give several: the first is preferred. No other node is asked
    #[arg(long = "endpoint", visible_alias = "peer", value_name = "URL", value_delimiter = ',')]
    endpoints: Vec<String>,
    /// The digest of a checkpoint, from a source that you trust. It is used in place of the trust file
    #[arg(long)]
    pub digest: Option<Hash>,
    /// Where trust is kept between commands [default: beside the profile]
    #[arg(long, value_name = "FILE")]
    trust_file: Option<PathBuf>,
    /// A file with the credential for the client API
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// PEM certificates to accept for https, in place of the system's. Those below a line `endpoint: URL` are for that one only
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// How long to wait for each answer
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

/// The SDK's profile, whose files are read with [care for their owner](owner).
#[derive(Default)]
pub struct Profile(epochal_client::Profile);

impl Deref for Profile {
    type Target = epochal_client::Profile;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Profile {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl NetworkArgs {
    /// The folder of the profile, as a node's home, unless other endpoints were given.
    pub fn home(&self, profile: &Profile) -> Option<epochal_node::Home> {
        profile
            .path
            .as_deref()
            .filter(|_| self.endpoints.is_empty())
            .map(|path| epochal_node::Home::at(folder_of(path)))
    }

    /// Prefers the profile in this home to the usual ones.
    pub fn or_home(mut self, home: &Path) -> Self {
        self.profile = self.profile.or_else(|| Some(home.join(FILE_NAME)).filter(|path| is_there(path)));
        self
    }

    /// The options that name the network, each after a space, as a shell takes them.
    pub fn as_given(&self) -> String {
        let file = |path: &Option<PathBuf>| path.as_ref().map(|path| path.display().to_string());
        let options = [
            ("profile", file(&self.profile)),
            ("endpoint", (!self.endpoints.is_empty()).then(|| self.endpoints.join(","))),
            ("digest", self.digest.map(|digest| digest.to_string())),
            ("trust-file", file(&self.trust_file)),
            ("token-file", file(&self.token_file)),
            ("ca-file", file(&self.ca_file)),
        ];
        options
            .into_iter()
            .filter_map(|(name, value)| Some(format!(" --{name} {}", quoted(&value?))))
            .collect()
    }

    /// The profile that is used, if there is one.
    pub fn profile_path(&self) -> Option<PathBuf> {
        let home = std::env::var_os("EPOCHAL_HOME").map_or(USUAL_HOME.into(), PathBuf::from);
        let folders = FOLDERS.map(PathBuf::from).into_iter().chain([home]);
        self.profile
            .clone()
            .or_else(|| folders.map(|folder| folder.join(FILE_NAME)).find(|path| is_there(path)))
    }

    pub fn profile(&self) -> Result<Profile> {
        let Profile(mut profile) = match self.profile_path() {
            Some(path) => owner::check_is_not_anothers(&path).and_then(|()| Profile::read(&path))?,
            None => Profile::default(),
        };
        if !self.endpoints.is_empty() {
            (profile.endpoints, profile.follow_committee) = (self.endpoints.clone(), Some(false));
        }
        if self.digest.is_some() {
            (profile.digest, profile.unused_trust_file) = (self.digest, profile.trust_file.take());
            profile.is_digest_given = true;
        }
        profile.trust_file = self.trust_file.clone().or(profile.trust_file);
        for file in [&mut profile.trust_file, &mut profile.unused_trust_file].into_iter().flatten() {
            let real = trust_file::resolve(file).with_context(|| format!("cannot use {}", file.display()))?;
            // The link may be the owner's.
            ensure!(real == *file || !owner::is_roots(&real), "{} is a link to root's file", file.display());
            *file = real;
        }
        profile.token_file = self.token_file.clone().or(profile.token_file);
        profile.ca_file = self.ca_file.clone().or(profile.ca_file);
        Ok(Profile(profile))
    }
}

/// A profile that is a broken link, or on a failing disk, must not give way to the next, which has another outbox.
fn is_there(profile: &Path) -> bool {
    use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    !profile
        .symlink_metadata()
        .is_err_and(|error| matches!(error.kind(), NotFound | NotADirectory | PermissionDenied))
}

/// Where idempotency keys are remembered. It is beside the profile whatever the options say, since a rerun that looked
/// elsewhere would pay again.
///
/// A link to a profile has two places beside it, and neither is safe alone: another run may name the target, and the
/// link may be pointed elsewhere. So they must be one folder.
pub fn outbox_beside(profile: &Path) -> Result<PathBuf> {
    let beside = |profile: &Path| profile.with_file_name("outbox");
    let (outbox, target) = (beside(profile), profile.canonicalize()?);
    let is_same = |a: &Path, b: &Path| a.canonicalize().is_ok_and(|a| b.canonicalize().is_ok_and(|b| a == b));
    ensure!(
        is_same(folder_of(profile), folder_of(&target)) || is_same(&outbox, &beside(&target)),
        "{} is a link to {}, and each would have an outbox of its own; give the latter as --profile, or make {} a link to its outbox",
        profile.display(),
        target.display(),
        outbox.display()
    );
    Ok(outbox)
}

impl Profile {
    pub fn read(path: &Path) -> Result<Self> {
        let mut profile = epochal_client::Profile::read_with(path, read).map_err(explained)?;
        for file in [&mut profile.trust_file, &mut profile.token_file, &mut profile.ca_file] {
            file.take_if(|file| owner::is_roots(file));
        }
        match Location::of(&profile)? {
            Some(Location::File(file)) if owner::is_roots(&file) => profile.key = None,
            // Its library would run in this process, and could take root's rights back.
            Some(Location::Module(_)) if owner::is_assumed() => profile.key = None,
            _ => {}
        }
        profile.trust_file.get_or_insert_with(|| epochal_client::Profile::usual_trust_file(path));
        Ok(Self(profile))
    }

    pub fn key(&self) -> Result<Option<Location>> {
        Ok(Location::of(self)?)
    }

    pub fn endpoints(&self) -> Result<Vec<String>> {
        ensure!(
            !self.endpoints.is_empty(),
            "no node to ask; give --endpoint, write an {FILE_NAME}, set EPOCHAL_HOME to your node's home, or start `epochal localnet` in this folder"
        );
        Ok(self.endpoints.clone())
    }

    /// It fails unless every endpoint can be used with them.
    pub fn options(&self) -> Result<Options> {
        self.0.options_with(read).map_err(explained)
    }

    /// What the trust file holds, if there is one. It fails unless the file can take this digest.
    pub fn saved_trust(&self, digest: Option<Hash>) -> Result<Option<LightClient>> {
        self.0.saved_trust(digest).map_err(explained)
    }
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    owner::on_file(path, || std::fs::read(path))
}

/// Takes the SDK's error apart, since the exit status and the `reason` in JSON go by the type of its cause.
pub fn explained(error: ProfileError) -> anyhow::Error {
    match error {
        ProfileError::File { what, cause } => anyhow!(cause).context(what),
        ProfileError::Position(cause) => cause.into(),
        ProfileError::Invalid(why) => anyhow!(why),
        ProfileError::NoTrust => anyhow!(NO_TRUST),
        ProfileError::Call(cause) => cause.into(),
    }
}
