//! A secret key in a file: 64 hexadecimal digits that only their owner can read.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use epochal_protocol::SecretKey;
use zeroize::Zeroizing;

use crate::{Error, Result};

/// Reads a secret key. Refuses a file that other users can read.
pub fn read_key(path: impl AsRef<Path>) -> Result<SecretKey> {
    let path = path.as_ref();
    let (text, mut seed) = (read_secret(path)?, Zeroizing::new([0; 32]));
    hex::decode_to_slice(text.trim_ascii(), &mut *seed)
        .map_err(|_| Error::bad_file(path, "a key file holds 64 hexadecimal digits"))?;
    Ok(SecretKey::from_seed(&seed))
}

/// Writes a secret key durably. It never overwrites a file, which might be the only copy of another key.
pub fn write_key(path: impl AsRef<Path>, key: &SecretKey) -> Result<()> {
    let mut line = Zeroizing::new([b'\n'; 65]);
    hex::encode_to_slice(key.seed(), &mut line[..64]).expect("each byte takes two digits");
    write_secret(path.as_ref(), &*line)
}

/// Durably writes a new file that only its owner may read.
pub(crate) fn write_secret(path: &Path, secret: &[u8]) -> Result<()> {
    epochal_durable::create_secret(path, secret).map_err(Error::file("write", path))
}

/// Reads a file that only its owner may read, into memory that is zeroed when dropped.
pub(crate) fn read_secret(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    let failed = Error::file("read", path);
    let mut file = File::open(path).map_err(&failed)?;
    if !epochal_durable::is_private(&file.metadata().map_err(&failed)?) {
        return Err(Error::bad_file(path, "other users can read this key; run `chmod 600` on it"));
    }
    let mut secret = Zeroizing::new(Vec::new());
    file.read_to_end(&mut secret).map_err(&failed)?;
    Ok(secret)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_file_is_private_and_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let (path, key) = (folder.path().join("node.key"), SecretKey::from_seed(&[1; 32]));
        write_key(&path, &key).unwrap();
        assert!(write_key(&path, &SecretKey::from_seed(&[2; 32])).is_err());
        assert_eq!(read_key(&path).unwrap().public(), key.public());

        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o604)).unwrap();
        assert!(read_key(&path).unwrap_err().to_string().contains("chmod 600"));
    }
}
