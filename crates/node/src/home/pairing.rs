//! What ties a node to its cosigner: the file that the operator carries between the two machines, and the home's
//! `cosigner.pairing`, which is made from it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use epochal_consensus::cosigning::Pairing;
use epochal_protocol::{PublicKey, SecretKey, is_address};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zeroize::Zeroizing;

use crate::home::key_file::{read_secret, write_secret};
use crate::home::replace;
use crate::{Error, Home, Result};

const FORMAT: u32 = 1;

/// How to reach one cosigner. Whoever has it can stop that cosigner's validator from voting, so it is a secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PairingFile {
    format: u32,
    /// The cosigner's `host:port`.
    pub address: String,
    /// The key that it proves in TLS, and with which it signs its answers.
    pub cosigner_key: PublicKey,
    /// The key that the node proves. It is not the node key, which may be made later, and replaced.
    link_secret: Secret,
    /// The node adds this to its own copy, so the cosigner never sees it.
    #[serde(skip_serializing_if = "Option::is_none")]
    mac_secret: Option<Secret>,
}

/// A home's pairing.
#[derive(Clone)]
pub(crate) struct Paired {
    pub address: String,
    pub link_key: SecretKey,
    pub pairing: Pairing,
}

/// Is written in hexadecimal.
#[derive(Clone)]
struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    fn random() -> Self {
        let mut secret = Self(Zeroizing::default());
        crate::entropy(&mut *secret.0);
        secret
    }
}

impl Serialize for Secret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&Zeroizing::new(hex::encode(&self.0)))
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (text, mut secret) =
            (Zeroizing::new(String::deserialize(deserializer)?), Self(Zeroizing::default()));
        let decoded = hex::decode_to_slice(&*text, &mut *secret.0);
        decoded.map(|()| secret).map_err(|_| de::Error::custom("a secret is 64 hexadecimal digits"))
    }
}

impl PairingFile {
    pub(crate) fn new(address: &str, cosigner_key: PublicKey) -> Self {
        let (address, link_secret) = (address.into(), Secret::random());
        Self { format: FORMAT, address, cosigner_key, link_secret, mac_secret: None }
    }

    pub(crate) fn link_key(&self) -> SecretKey {
        SecretKey::from_seed(&self.link_secret.0)
    }

    /// Reads one. It refuses a file that other users can read.
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = read_secret(path)?;
        let text = epochal_input::text(&bytes).map_err(|flaw| Error::bad_file(path, flaw))?;
        // The whole error would quote the line, which may hold a secret.
        let file = toml::from_str::<Self>(&text).map_err(|flaw| {
            Error::bad_file(
                path,
                format!("it is no pairing file of `epochal cosigner init`: {}", flaw.message()),
            )
        })?;
        match &file {
            Self { format, .. } if *format != FORMAT => {
                Err(Error::bad_file(path, "it is of another version of epochal"))
            }
            Self { address, .. } if !is_address(address) => {
                Err(Error::bad_file(path, format!("`{address}` is not an address; write host:port")))
            }
            _ => Ok(file),
        }
    }

    /// Writes it durably, for its owner alone. It never overwrites a file.
    pub fn write(&self, path: &Path) -> Result<()> {
        write_secret(path, self.text().as_bytes())
    }

    fn text(&self) -> Zeroizing<String> {
        Zeroizing::new(toml::to_string(self).expect("it holds only strings and a number"))
    }
}

impl Home {
    /// The path of `cosigner.pairing`.
    pub fn pairing_file(&self) -> PathBuf {
        self.path().join("cosigner.pairing")
    }

    /// The pairing that the home has now, if any.
    pub fn pairing(&self) -> Result<Option<PairingFile>> {
        match PairingFile::read(&self.pairing_file()) {
            Err(Error::File { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        }
    }

    pub(crate) fn paired(&self) -> Result<Option<Paired>> {
        let Some(file) = self.pairing()? else { return Ok(None) };
        let unpaired =
            || Error::bad_file(&self.pairing_file(), "move it away, and give it to `epochal cosigner pair`");
        let mac_secret = *file.mac_secret.as_ref().ok_or_else(unpaired)?.0;
        let pairing = Pairing { cosigner: file.cosigner_key, mac_secret };
        Ok(Some(Paired { link_key: file.link_key(), address: file.address, pairing }))
    }

    /// Pairs a stopped node with this cosigner, in place of any other. Keys whose halves the cosigner lacks count as lost.
    pub fn pair(&self, file: &PairingFile) -> Result<()> {
        self.config()?;
        let _lock = self.lock()?;
        // With another secret, the node would disown the record that it has already given this cosigner.
        let kept = self.pairing()?.and_then(|old| old.mac_secret).or_else(|| file.mac_secret.clone());
        let own = PairingFile { mac_secret: Some(kept.unwrap_or_else(Secret::random)), ..file.clone() };
        replace(&self.pairing_file(), own.text().as_bytes())
    }

    /// Sets `cosigner_shares_machine` in `config.toml`, and keeps the file's comments.
    pub fn allow_cosigner_on_this_machine(&self) -> Result<()> {
        self.edit_config(|path, text, _| {
            let mut config: toml_edit::DocumentMut =
                text.parse().map_err(|flaw| Error::bad_file(path, flaw))?;
            config["cosigner_shares_machine"] = toml_edit::value(true);
            Ok(config.to_string())
        })
    }
}
