//! `epochal keygen`, and opening the keys that sign.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use epochal_client::{DecryptionKey, SigningKey};
use epochal_keys::{Location, PASSPHRASE_FILE, Secret};
use epochal_node::write_key;
use epochal_protocol::{KeyUse, NetworkId, OfferedKey, PublicKey, Refusal, SecretKey, SigningDomain};
use serde_json::json;

use crate::directory::ENCRYPTION_KEY_PREFIX;
use crate::output::Output;
use crate::owner;

#[derive(clap::Args)]
#[command(
    after_help = "A passphrase or a PIN is asked for at the terminal, or read from $EPOCHAL_PASSPHRASE_FILE."
)]
pub struct Args {
    /// Where to keep each secret: a file, or pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY for a hardware module.
    /// The same kind of key serves every role
    #[arg(required = true, value_name = "KEY")]
    locations: Vec<Location>,
    /// Make no key, and print the public half of the one that is there
    #[arg(long)]
    show: bool,
    /// What the proof of possession, which is printed after the key, is for. `signing` serves an operator, recovery,
    /// governor or client key. A node key takes node:MEMBER, observer:MEMBER or applicant:OPERATOR_KEY
    #[arg(long = "for", value_name = "USE", default_value_t = KeyUse::Signing)]
    key_use: KeyUse,
    /// Print the key to which payments' details are sealed, in place of the one that signs. It must be in a file
    #[arg(long, conflicts_with = "key_use")]
    encryption: bool,
    /// Encrypt the file with a passphrase, as PKCS#8
    #[arg(long, conflicts_with = "show")]
    encrypt: bool,
    /// Make no new key, but encrypt a copy of the one in this file
    #[arg(long, value_name = "FILE", requires = "encrypt")]
    from: Option<PathBuf>,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        for location in &self.locations {
            ensure!(
                !self.encryption || matches!(location, Location::File(_)),
                "an encryption key must be in a file"
            );
            let secret = if self.show { open(location)? } else { self.make(location)? };
            if let (true, SigningKey::Local(secret)) = (self.encryption, &secret) {
                let key = format!("{ENCRYPTION_KEY_PREFIX}{}", DecryptionKey::new(secret).public());
                output.show(json!({ "encryption_key": key }), &key)?;
                continue;
            }
            let key = secret.public();
            let proof =
                secret.sign(NetworkId::ZERO, SigningDomain::Possession, &self.key_use.message(key))?;
            let offered = OfferedKey { key, proof };
            output.show(json!({ "public_key": key, "proved_key": offered }), offered)?;
        }
        Ok(())
    }

    fn make(&self, location: &Location) -> Result<SigningKey> {
        let path = match location {
            Location::File(path) => path,
            Location::Module(_) if self.encrypt => {
                bail!("--encrypt is for files; a hardware module has its PIN")
            }
            Location::Module(uri) => {
                let mut pin = None;
                epochal_keys::generate_in_module(uri, |prompt| Ok(pin.insert(ask(prompt)?).clone()))?;
                return Ok(location.open(|prompt| pin.map_or_else(|| ask(prompt), Ok))?);
            }
        };
        let key = self.from.as_deref().map_or_else(|| Ok(generate()), read_file)?;
        if self.encrypt {
            let passphrase = ask(&format!("New passphrase of {}: ", path.display()))?;
            ensure!(passphrase == ask("The same again: ")?, "the passphrases differ; nothing was written");
            epochal_keys::write_encrypted(path, &key, &passphrase)?;
        } else {
            write_key(path, &key)?;
        }
        Ok(key.into())
    }
}

/// Reads an operator's or a governor's key as `epochal keygen` prints it, and checks its proof.
pub fn parse_signing_key(text: &str) -> Result<OfferedKey> {
    let offered: OfferedKey = text.parse().map_err(anyhow::Error::msg)?;
    KeyUse::Signing.check(offered.key, offered.proof)?;
    Ok(offered)
}

/// Reads a client's key. The SDKs print one without a proof, but a proof that is given must hold.
pub fn parse_client_key(text: &str) -> Result<PublicKey> {
    if text.contains('.') {
        return Ok(parse_signing_key(text)?.key);
    }
    let key: PublicKey = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(!key.has_small_order(), Refusal::WeakKey);
    Ok(key)
}

/// Opens a key, and asks for its passphrase or PIN if it has one.
pub fn open(location: &Location) -> Result<SigningKey> {
    Ok(match location {
        Location::File(path) => owner::on_file(path, || location.open(ask)),
        Location::Module(_) => owner::as_root(|| location.open(ask)),
    }?)
}

/// Like [`open`], for a key whose secret is needed.
pub fn read_file(path: &Path) -> Result<SecretKey> {
    Ok(owner::on_file(path, || epochal_keys::read_file(path, ask))?)
}

fn ask(prompt: &str) -> io::Result<Secret> {
    match std::env::var_os(PASSPHRASE_FILE) {
        Some(path) => owner::as_root(|| epochal_keys::read_secret(path.as_ref())),
        None if io::stdin().is_terminal() => rpassword::prompt_password(prompt).map(Secret::from),
        None => Err(io::Error::other(format!("there is no terminal to ask at; set {PASSPHRASE_FILE}"))),
    }
}

pub fn generate() -> SecretKey {
    SecretKey::generate(&mut epochal_node::rng())
}
