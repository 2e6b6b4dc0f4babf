//! A secret key in a file: 64 hexadecimal digits that only their owner can read.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use epochal_protocol::SecretKey;
use rustix::process::{getegid, geteuid};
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
    let (metadata, user) = (file.metadata().map_err(&failed)?, (geteuid().as_raw(), getegid().as_raw()));
    if !is_private(metadata.mode(), metadata.gid(), user) {
        return Err(Error::bad_file(path, "other users can read this key; run `chmod 600` on it"));
    }
    let mut secret = Zeroizing::new(Vec::new());
    file.read_to_end(&mut secret).map_err(&failed)?;
    Ok(secret)
}

/// Whether a file with this mode and group is open to no user but this one.
///
/// Kubernetes opens a volume to a group at each mount, and a mounted secret's mode cannot be changed. A group that has the user's
/// own number is by convention that user's alone. Root's is not.
fn is_private(mode: u32, group: u32, (user, own_group): (u32, u32)) -> bool {
    let is_own_group = group == own_group && group == user && user != 0;
    mode & if is_own_group { 0o007 } else { 0o077 } == 0
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_key_may_be_open_to_the_users_own_group_and_to_no_other() {
        assert!(is_private(0o660, 10001, (10001, 10001)));
        for (mode, group, user) in
            [(0o644, 7, (7, 7)), (0o640, 100, (7, 100)), (0o640, 7, (7, 100)), (0o640, 0, (0, 0))]
        {
            assert!(!is_private(mode, group, user), "{mode:o} {group} {user:?}");
        }
    }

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
