//! The digests of sealed texts, by which a repeat of a key is told from another payment.
//!
//! No two seals are alike, and a sender may be unable to open its own. So the digest of each text is kept in a file beside the
//! request's. It would confirm a guess of the text, so it is encrypted under a secret that follows from the signing key. Every
//! host of the sender thus has the secret, and no copy of the folder does.

use std::fs::{self, ReadDir};
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochal_protocol::{Hash, Sealed, SigningDomain, codec};

use super::secret::{Secret, plain};
use super::{Outbox, OutboxError, is_absent, lines};
use crate::durable::{read_if_any, replace_privately};
use crate::{SignError, SigningKey};

const EXTENSION: &str = "details";
/// The empty file which says that the plain digests of release 486dc0ef have all been encrypted.
const ENCRYPTED: &str = "encrypted";
/// How many such files one call rewrites. Each takes two syncs, and a folder may have millions.
const FILES_PER_CALL: usize = 32;

impl Outbox {
    /// Encrypts the folder's digests of sealed details anew, after the sender's signing key has replaced `old`.
    ///
    /// Until then, a key with details that was used under `old` is unknown. Returns how many keys it has changed. It is safe to call
    /// again.
    pub fn rekey(&self, old: &SigningKey, timeout: Duration) -> Result<u64, OutboxError> {
        let (old, mut changed) = (self.secret_of(old, timeout)?, 0);
        self.create()?;
        for entry in fs::read_dir(&self.folder)? {
            changed += u64::from(self.encrypt_file(&entry?.path(), |line| old.open(line), timeout)?);
        }
        Ok(changed)
    }

    /// Goes on with the digests that release 486dc0ef left plain, until the folder has none.
    pub(super) fn encrypt_some_plain_digests(&self, timeout: Duration) -> Result<(), OutboxError> {
        let mark = self.folder.join(ENCRYPTED);
        let Some(mut sweep) = self.sweep.try_lock().filter(|_| is_absent(&mark)) else { return Ok(()) };
        let mut entries: ReadDir = sweep.take().map_or_else(|| fs::read_dir(&self.folder), Ok)?;
        let mut changed = 0;
        while changed < FILES_PER_CALL {
            let Some(entry) = entries.next() else { return Ok(replace_privately(&mark, &[])?) };
            changed += usize::from(self.encrypt_file(&entry?.path(), plain, timeout)?);
        }
        *sweep = Some(entries);
        Ok(())
    }

    /// If it is a file of digests, encrypts each line that `open` reads. Returns whether there was one.
    fn encrypt_file(
        &self,
        path: &Path,
        open: impl Fn(&str) -> Option<(Hash, Hash)>,
        timeout: Duration,
    ) -> Result<bool, OutboxError> {
        let read = || read_if_any(path).map(Option::unwrap_or_default);
        if path.extension().is_none_or(|it| it != EXTENSION)
            || lines::sound(&read()?).all(|it| open(it).is_none())
        {
            return Ok(false);
        }
        let secret = self.secret(timeout)?;
        self.locked(timeout, || {
            Ok(replace_privately(path, encrypted(&read()?, &open, secret).as_bytes()).map(|()| true)?)
        })
    }

    /// The digest of that seal's text, if the folder has it under this signing key. `path` is that of the key's request.
    pub(super) fn kept_digest(
        &self,
        sealed: &Sealed,
        path: &Path,
        timeout: Duration,
    ) -> Result<Option<Hash>, OutboxError> {
        let Some(bytes) = read_if_any(&digests_beside(path))? else { return Ok(None) };
        let secret = self.secret(timeout).map_err(|error| {
            OutboxError::InDoubt(format!("its sealed details cannot be compared, since {error}"))
        })?;
        let mut kept = lines::sound(&bytes).filter_map(|line| secret.open(line));
        Ok(kept.find(|(commitment, _)| *commitment == sealed.commitment).map(|(_, digest)| digest))
    }

    /// Call it before the request is stored. Earlier lines stay, since a crash may leave the earlier request in place.
    pub(super) fn keep_digest(
        &self,
        sealed: &Sealed,
        path: &Path,
        timeout: Duration,
    ) -> Result<(), OutboxError> {
        let (path, secret) = (digests_beside(path), self.secret(timeout)?);
        let mut text = encrypted(&read_if_any(&path)?.unwrap_or_default(), plain, secret);
        text.extend(sealed.text_digest.0.map(|digest| secret.line(sealed.commitment, digest)));
        Ok(replace_privately(&path, text.as_bytes())?)
    }

    fn secret(&self, timeout: Duration) -> Result<&Secret, SignError> {
        if let Some(secret) = self.secret.get() {
            return Ok(secret);
        }
        self.secret_of(&self.key, timeout).map(|secret| self.secret.get_or_init(|| secret))
    }

    fn secret_of(&self, key: &SigningKey, timeout: Duration) -> Result<Secret, SignError> {
        let key = self.hurried(key, timeout);
        Ok(Secret(key.sign(self.network, SigningDomain::Outbox, &codec::encode(&self.sender))?.0.into()))
    }
}

/// The sound lines, of which those that `open` reads are now under this secret.
fn encrypted(bytes: &[u8], open: impl Fn(&str) -> Option<(Hash, Hash)>, secret: &Secret) -> String {
    let each = |line| open(line).map_or_else(|| lines::checked(line), |(it, digest)| secret.line(it, digest));
    lines::sound(bytes).map(each).collect()
}

fn digests_beside(path: &Path) -> PathBuf {
    path.with_extension(EXTENSION)
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, NetworkId, SecretKey, Sender, TextDigest};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);
    const DIGEST: Hash = Hash([0xab; 32]);

    fn key(seed: u8) -> SigningKey {
        SecretKey::from_seed(&[seed; 32]).into()
    }

    fn outbox(folder: &Path, seed: u8) -> Outbox {
        let outbox = Outbox::new(folder, NetworkId::ZERO, key(seed), Sender::Client(ClientId(0)));
        outbox.create().unwrap();
        outbox
    }

    fn sealed(nth: usize) -> Sealed {
        let (commitment, text_digest) = (Hash([nth as u8; 32]), TextDigest(Some(DIGEST)));
        Sealed { recipients: Vec::new(), commitment, ciphertext: Vec::new(), text_digest }
    }

    fn path(outbox: &Outbox, nth: usize) -> PathBuf {
        outbox.path_of(&nth.to_string()).unwrap()
    }

    fn kept(outbox: &Outbox, nth: usize) -> Option<Hash> {
        outbox.kept_digest(&sealed(nth), &path(outbox, nth), TIMEOUT).unwrap()
    }

    fn text_of(outbox: &Outbox, nth: usize) -> String {
        fs::read_to_string(digests_beside(&path(outbox, nth))).unwrap()
    }

    #[test]
    fn only_the_signing_key_reads_a_digest_and_equal_texts_look_unlike() {
        let folder = tempfile::tempdir().unwrap();
        let first = outbox(folder.path(), 1);
        (0..2).for_each(|nth| first.keep_digest(&sealed(nth), &path(&first, nth), TIMEOUT).unwrap());
        assert_eq!([1, 2].map(|seed| kept(&outbox(folder.path(), seed), 0)), [Some(DIGEST), None]);
        let [a, b] = [0, 1].map(|nth| text_of(&first, nth).split(' ').nth(1).unwrap().to_owned());
        assert!(a != b && a != DIGEST.to_string());
        // Release 486dc0ef would take such a line for the digest of another text, and call the key reused.
        assert!(!text_of(&first, 0).starts_with(&format!("{} ", sealed(0).commitment)));
    }

    #[test]
    fn a_rekeyed_folder_is_read_by_the_new_key_alone() {
        let folder = tempfile::tempdir().unwrap();
        let [old, new] = [1, 2].map(|seed| outbox(folder.path(), seed));
        old.keep_digest(&sealed(0), &path(&old, 0), TIMEOUT).unwrap();
        new.keep_digest(&sealed(1), &path(&new, 1), TIMEOUT).unwrap();
        assert_eq!([3, 1, 1].map(|seed| new.rekey(&key(seed), TIMEOUT).unwrap()), [0, 1, 0]);
        assert_eq!([kept(&new, 0), kept(&new, 1), kept(&old, 0)], [Some(DIGEST), Some(DIGEST), None]);
    }

    #[test]
    fn plain_digests_are_read_and_are_all_encrypted_over_a_few_calls_of_any_processes() {
        let (folder, files) = (tempfile::tempdir().unwrap(), 0..2 * FILES_PER_CALL + 5);
        let own = outbox(folder.path(), 1);
        for nth in files.clone() {
            let line = lines::checked(&format!("{} {DIGEST}", sealed(nth).commitment));
            fs::write(digests_beside(&path(&own, nth)), line).unwrap();
        }
        let plain = || files.clone().filter(|nth| text_of(&own, *nth).contains(&DIGEST.to_string())).count();
        for (caller, left) in [(&outbox(folder.path(), 1), FILES_PER_CALL + 5), (&own, 5), (&own, 0)] {
            assert!(files.clone().all(|nth| kept(&own, nth) == Some(DIGEST)));
            caller.encrypt_some_plain_digests(TIMEOUT).unwrap();
            assert_eq!((plain(), own.folder.join(ENCRYPTED).exists()), (left, left == 0));
        }
        assert!(files.clone().all(|nth| kept(&own, nth) == Some(DIGEST)));
    }
}
