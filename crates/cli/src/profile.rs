//! Which network a command talks to: `epochal.toml`, and the options that override it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_client::{Error, Options, trust_file};
use epochal_durable::folder_of;
use epochal_keys::Location;
use epochal_protocol::{ClientId, Hash};
use serde::{Deserialize, Serialize};

use crate::output::quoted;
use crate::{files, owner};

pub const FILE_NAME: &str = "epochal.toml";
/// Where a profile is looked for, in order, before the node's home.
const FOLDERS: [&str; 2] = [".", "localnet"];
pub const USUAL_HOME: &str = "/var/lib/epochal";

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

/// Relative paths start from the profile's folder.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    pub endpoints: Vec<String>,
    /// Whether to use the committee's endpoints too, as the ledger lists them. It is true unless it is given.
    pub follow_committee: Option<bool>,
    /// Where trust starts. A trust file must list it, or hold its checkpoint.
    pub digest: Option<Hash>,
    /// Whether that digest was given for this command, and so is fetched if the trust file does not hold it.
    #[serde(skip)]
    pub is_digest_given: bool,
    pub trust_file: Option<PathBuf>,
    /// The trust file that `--digest` has taken the place of. The position that is kept beside it still counts.
    #[serde(skip)]
    pub unused_trust_file: Option<PathBuf>,
    pub token_file: Option<PathBuf>,
    pub ca_file: Option<PathBuf>,
    /// Who pays, unless a command says otherwise.
    pub client: Option<ClientId>,
    /// A file, or a `pkcs11:` URI.
    pub key: Option<String>,
    /// Whether a whole number in a flag is in minor units. Otherwise it must state its unit. Files always must.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub minor_units: bool,
    /// The file that it was read from.
    #[serde(skip)]
    pub path: Option<PathBuf>,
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
        let mut profile = match self.profile_path() {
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
        Ok(profile)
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
        let mut profile: Self = toml::from_str(&files::read_text(path)?)
            .with_context(|| format!("cannot understand {}", path.display()))?;
        let folder = path.parent().unwrap_or(path);
        for file in [&mut profile.trust_file, &mut profile.token_file, &mut profile.ca_file] {
            *file = file.take().map(|file| folder.join(file)).filter(|file| !owner::is_roots(file));
        }
        match profile.key()? {
            Some(Location::File(file)) if owner::is_roots(&folder.join(&file)) => profile.key = None,
            Some(Location::File(file)) => profile.key = Some(folder.join(file).display().to_string()),
            // Its library would run in this process, and could take root's rights back.
            Some(Location::Module(_)) if owner::is_assumed() => profile.key = None,
            _ => {}
        }
        profile.path = Some(path.into());
        profile.trust_file.get_or_insert_with(|| path.with_extension("trust"));
        Ok(profile)
    }

    pub fn key(&self) -> Result<Option<Location>> {
        Ok(self.key.as_deref().map(str::parse).transpose()?)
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
        let token = self.token_file.as_deref().map(files::read_text).transpose()?;
        let options = Options {
            token: token.map(|token| token.trim().to_owned()),
            ca_pem: self.ca_file.as_deref().map(files::read).transpose()?,
        };
        if let (Err(why), Some(file)) = (options.check_certificates(), &self.ca_file) {
            bail!("cannot use {}: {why}", file.display());
        }
        for url in &self.endpoints {
            options.check_endpoint(url).map_err(Error::Usage)?;
        }
        Ok(options)
    }
}
