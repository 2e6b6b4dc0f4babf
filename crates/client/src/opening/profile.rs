//! Which network a program talks to, and as whom: `epochal.toml`.

use std::io;
use std::path::{Path, PathBuf};

use epochal_protocol::{ClientId, Hash, LightClient};
use serde::{Deserialize, Serialize};

use super::error::{ProfileError, cannot};
use crate::transport::access::Certificates;
use crate::{Error, Options, trust_file};

/// A `key` that begins so, in any letter case, is in a hardware module, and is no path.
const MODULE_SCHEME: &str = "pkcs11:";

/// The settings in an `epochal.toml`, such as the one that `epochal localnet` writes. [`Client::open`](crate::Client::open)
/// makes a client of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    /// Validators' client APIs, as `https://host:port`. The first is preferred: name your own bank's.
    pub endpoints: Vec<String>,
    /// Whether to use the committee's endpoints too, as the ledger lists them. It is true unless it is given.
    pub follow_committee: Option<bool>,
    /// Where trust starts. A trust file must list it, or hold its checkpoint.
    pub digest: Option<Hash>,
    /// Whether that digest was given for this run alone, and so is fetched if the trust file does not hold it.
    #[serde(skip)]
    pub is_digest_given: bool,
    /// Where trust is kept. The position is kept beside it, so its folder must be writable.
    pub trust_file: Option<PathBuf>,
    /// The trust file that a given digest has taken the place of. The position that is kept beside it still counts.
    #[serde(skip)]
    pub unused_trust_file: Option<PathBuf>,
    /// The file with the [credential](Options::token).
    pub token_file: Option<PathBuf>,
    /// The file with the [certificates](Options::ca_pem) to accept.
    pub ca_file: Option<PathBuf>,
    /// Who pays.
    pub client: Option<ClientId>,
    /// That client's key: a file, or a `pkcs11:` URI. The crate `epochal-keys` opens either.
    pub key: Option<String>,
    /// Whether a whole number in a flag of the command is in minor units. Otherwise it must state its unit.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub minor_units: bool,
    /// The file that it was read from.
    #[serde(skip)]
    pub path: Option<PathBuf>,
}

impl Profile {
    /// Relative paths start from the profile's folder. Unless it names a trust file, that is the profile's own path with the
    /// extension `trust`. An unknown setting is refused, since it may be a misspelt one.
    pub fn read(path: impl AsRef<Path>) -> Result<Self, ProfileError> {
        Self::read_with(path.as_ref(), |path| std::fs::read(path))
    }

    /// Like [`Self::read`], for a program that reads files in its own way, as with another user's rights.
    pub fn read_with(path: &Path, read: impl Fn(&Path) -> io::Result<Vec<u8>>) -> Result<Self, ProfileError> {
        let mut profile: Self = toml::from_str(&read_text(path, read)?)
            .map_err(|why| ProfileError::Invalid(format!("cannot understand {}: {why}", path.display())))?;
        let folder = path.parent().unwrap_or(path);
        for file in [&mut profile.trust_file, &mut profile.token_file, &mut profile.ca_file] {
            *file = file.take().map(|file| folder.join(file));
        }
        if let Some(file) = profile.key.as_mut().filter(|key| !is_in_a_module(key)) {
            *file = folder.join(&file).display().to_string();
        }
        profile.path = Some(path.into());
        profile.trust_file.get_or_insert_with(|| Self::usual_trust_file(path));
        Ok(profile)
    }

    /// The trust file of a profile at this path that names none.
    pub fn usual_trust_file(profile: &Path) -> PathBuf {
        profile.with_extension("trust")
    }

    /// Reads the credential and the certificates. It fails unless every endpoint can be used with them.
    pub fn options(&self) -> Result<Options, ProfileError> {
        self.options_with(|path| std::fs::read(path))
    }

    /// Like [`Self::options`], for a program that reads files in its own way.
    pub fn options_with(&self, read: impl Fn(&Path) -> io::Result<Vec<u8>>) -> Result<Options, ProfileError> {
        self.checked_options(self.read_token(&read)?, read)
    }

    /// Like [`Self::options`], for a program that has its credential from elsewhere than the profile's file.
    pub fn options_with_token(&self, token: Option<String>) -> Result<Options, ProfileError> {
        self.checked_options(token, |path| std::fs::read(path))
    }

    /// Reads the credential alone.
    pub fn token(&self) -> Result<Option<String>, ProfileError> {
        self.read_token(|path| std::fs::read(path))
    }

    fn read_token(
        &self,
        read: impl Fn(&Path) -> io::Result<Vec<u8>>,
    ) -> Result<Option<String>, ProfileError> {
        self.token_file.as_deref().map(|file| Ok(read_text(file, read)?.trim().to_owned())).transpose()
    }

    fn checked_options(
        &self,
        token: Option<String>,
        read: impl Fn(&Path) -> io::Result<Vec<u8>>,
    ) -> Result<Options, ProfileError> {
        let ca_pem = self.ca_file.as_deref().map(|file| read(file).map_err(cannot("read", file)));
        let options = Options { token, ca_pem: ca_pem.transpose()? };
        let certificates = Certificates::of(&options);
        if let (Err(why), Some(file)) = (certificates.check(), &self.ca_file) {
            return Err(ProfileError::Invalid(format!("cannot use {}: {why}", file.display())));
        }
        for url in &self.endpoints {
            options.check_endpoint_with(url, &certificates).map_err(Error::Usage)?;
        }
        Ok(options)
    }

    /// What the trust file holds, if there is one. It fails unless the file [can take](trust_file::load_with) this digest.
    pub fn saved_trust(&self, digest: Option<Hash>) -> Result<Option<LightClient>, ProfileError> {
        let load = |path| match digest {
            Some(digest) => trust_file::load_with(digest, path),
            None => trust_file::load(path),
        };
        if let Some(dangling) = self.trust_file.as_deref().filter(|path| path.is_symlink() && !path.exists())
        {
            trust_file::resolve(dangling).map_err(cannot("use", dangling))?;
        }
        // A file that cannot be looked at may hold a conflict, or a close that the first digest knows nothing of.
        let path = self.trust_file.as_deref().filter(|path| path.try_exists().unwrap_or(true));
        path.map(|path| load(path).map_err(cannot("use", path))).transpose()
    }

    /// The trust file beside which the position is kept.
    pub(super) fn position_beside(&self) -> Option<&Path> {
        self.trust_file.as_deref().or(self.unused_trust_file.as_deref())
    }
}

fn is_in_a_module(key: &str) -> bool {
    key.get(..MODULE_SCHEME.len()).is_some_and(|start| start.eq_ignore_ascii_case(MODULE_SCHEME))
}

/// A file that a person may have saved: in UTF-8, or in the UTF-16 that a byte order mark names. The mark is left out.
fn read_text(path: &Path, read: impl Fn(&Path) -> io::Result<Vec<u8>>) -> Result<String, ProfileError> {
    let utf16 = |bytes: &[u8], unit: fn([u8; 2]) -> u16| {
        let (pairs, []) = bytes.as_chunks() else { return None };
        char::decode_utf16(pairs.iter().copied().map(unit)).map(Result::ok).collect()
    };
    let decode = |bytes: Vec<u8>| {
        let text: Option<String> = match &bytes[..] {
            [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
            [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
            [0xef, 0xbb, 0xbf, rest @ ..] | rest => str::from_utf8(rest).ok().map(String::from),
        };
        // UTF-16 with no mark can pass for UTF-8, with a zero beside each letter.
        let text = text.filter(|text| !text.contains('\0'));
        text.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it is not in UTF-8; save it as that"))
    };
    read(path).and_then(decode).map_err(cannot("read", path))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(bytes: impl Into<Vec<u8>>) -> Result<Profile, ProfileError> {
        let bytes = bytes.into();
        Profile::read_with("bank/epochal.toml".as_ref(), |_| Ok(bytes.clone()))
    }

    #[test]
    fn paths_start_from_the_profiles_folder_and_a_modules_uri_is_no_path() {
        let profile = of("key = 'a.key'\ntoken_file = '/etc/token'\nca_file = 'banks.pem'").unwrap();
        let files = [profile.trust_file, profile.token_file, profile.ca_file].map(Option::unwrap);
        assert_eq!(files, ["bank/epochal.trust", "/etc/token", "bank/banks.pem"].map(PathBuf::from));
        assert_eq!(profile.key.unwrap(), "bank/a.key");
        assert_eq!(of("key = 'PKCS11:object=a'").unwrap().key.unwrap(), "PKCS11:object=a");
    }

    #[test]
    fn a_byte_order_mark_changes_nothing_and_a_slip_is_named() {
        let text = "\u{feff}key = 'é'";
        let utf16 = |bytes: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(bytes));
        for saved in [text.into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)] {
            assert_eq!(of(saved).unwrap().key.unwrap(), "bank/é");
        }
        for (saved, words) in [
            (&b"key = '\xe9'"[..], "cannot read bank/epochal.toml: it is not in UTF-8"),
            (b"\xff\xfea", "not in UTF-8"),
            (b"\xff\xfe\x00\xd8", "not in UTF-8"),
            (b"trust_fiel = 'a'", "unknown field `trust_fiel`"),
        ] {
            let error = of(saved).unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        }
    }
}
