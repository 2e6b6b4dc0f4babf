//! Key files. An encrypted one is PKCS#8 with scrypt and AES-256-CBC, which OpenSSL reads and writes too.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use ed25519::KeypairBytes;
use epochal_protocol::SecretKey;
use pkcs8::{DecodePrivateKey, EncodePrivateKey, LineEnding};
use zeroize::Zeroizing;

use crate::{Error, Secret, secret};

const NOT_A_KEY: &str = "a key file holds 64 hexadecimal digits, or an Ed25519 key as PKCS#8 in PEM";

fn flawed(path: &Path, flaw: impl ToString) -> Error {
    Error::File { path: path.into(), flaw: flaw.to_string() }
}

/// Reads a key file in any of the formats. One that is not encrypted is refused if other users can read it.
pub fn read_file(path: &Path, ask: impl FnOnce(&str) -> io::Result<Secret>) -> Result<SecretKey, Error> {
    let (mut file, mut bytes) =
        (File::open(path).map_err(|error| flawed(path, error))?, Zeroizing::default());
    let metadata = file.metadata().map_err(|error| flawed(path, error))?;
    let text = file
        .read_to_end(&mut bytes)
        .and_then(|_| secret::decode(&bytes))
        .map_err(|error| flawed(path, error))?;
    let text = text.trim();

    if text.starts_with("-----BEGIN ENCRYPTED") {
        let passphrase = ask(&format!("Passphrase of {}: ", path.display())).map_err(Error::Prompt)?;
        let decrypt =
            |passphrase: Secret| KeypairBytes::from_pkcs8_encrypted_pem(text, passphrase.as_bytes());
        // The first release took a byte order mark in the passphrase's file for part of the passphrase.
        let pair =
            decrypt(passphrase.clone()).or_else(|_| decrypt(format!("\u{feff}{}", *passphrase).into()));
        return Ok(SecretKey::from_seed(&pair.map_err(|_| Error::WrongPassphrase(path.into()))?.secret_key));
    }
    // A mounted secret is root's, and its user can read it only by way of a group.
    let is_lent = metadata.uid() == 0 && epochal_durable::is_private(&metadata);
    if metadata.mode() & 0o077 != 0 && !is_lent {
        return Err(flawed(path, "other users can read this key; run `chmod 600` on it"));
    }
    if text.starts_with("-----BEGIN") {
        let pair = KeypairBytes::from_pkcs8_pem(text).map_err(|_| flawed(path, NOT_A_KEY))?;
        return Ok(SecretKey::from_seed(&pair.secret_key));
    }
    let mut seed = Zeroizing::new([0; 32]);
    hex::decode_to_slice(text, &mut *seed).map_err(|_| flawed(path, NOT_A_KEY))?;
    Ok(SecretKey::from_seed(&seed))
}

/// Writes an encrypted key file durably. It never overwrites a file, which might be the only copy of another key.
pub fn write_encrypted(path: &Path, key: &SecretKey, passphrase: &str) -> Result<(), Error> {
    if passphrase.is_empty() {
        return Err(flawed(path, "the passphrase is empty"));
    }
    let pair = KeypairBytes { secret_key: *key.seed(), public_key: None };
    let pem = pair.to_pkcs8_encrypted_pem(passphrase, LineEnding::LF).map_err(|error| flawed(path, error))?;
    epochal_durable::create_secret(path, pem.as_bytes()).map_err(|error| flawed(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_and_its_passphrase_open_as_windows_saves_them() {
        let folder = tempfile::tempdir().unwrap();
        let ([path, secret], key) =
            (["key", "secret"].map(|name| folder.path().join(name)), SecretKey::from_seed(&[1; 32]));
        let save = |path: &Path, text: &str| {
            std::fs::write(path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap()
        };
        let open = || read_file(&path, |_| crate::read_secret(&secret)).unwrap().public();
        save(&secret, "horse\n");
        assert_eq!(*crate::read_secret(&secret).unwrap(), "horse");
        for passphrase in ["horse", "\u{feff}horse"] {
            _ = std::fs::remove_file(&path);
            write_encrypted(&path, &key, passphrase).unwrap();
            save(&path, &std::fs::read_to_string(&path).unwrap());
            assert_eq!(open(), key.public());
        }
        save(&path, &("01".repeat(32) + "\n"));
        assert_eq!(open(), key.public());
    }

    #[test]
    fn an_encrypted_file_opens_only_with_its_passphrase_and_is_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("operator.key"), SecretKey::from_seed(&[1; 32]));
        let open = |passphrase: &str| read_file(&path, |_| Ok(passphrase.to_owned().into()));
        assert!(write_encrypted(&path, &key, "").is_err());
        write_encrypted(&path, &key, "correct horse").unwrap();
        assert!(write_encrypted(&path, &SecretKey::from_seed(&[2; 32]), "other").is_err());
        assert_eq!(open("correct horse").unwrap().public(), key.public());
        assert!(matches!(open("wrong horse"), Err(Error::WrongPassphrase(_))));
    }
}
