//! Trust on disk, so that a restart forgets neither the checkpoints that were heard nor a conflict.
//!
//! Several processes may share a file. Each [merges](merge) what it has learned, and only a renewal [replaces](save) it.
//!
//! The file drops old checkpoints, so it also lists the digests that it has started from or taken. That is how
//! [`load_with`] tells a digest that is given at every start from a new one.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use epochal_protocol::{Hash, LightClient, TrustError, codec};

use crate::durable::replace_privately;
pub use crate::trust::disk::resolve;
use crate::trust::disk::{MAGIC, decode, lock};
use crate::trust::fence::{Fence, Fenced, Renewal};
use crate::trust::network::now;

/// Replaces the file in one step, whatever it holds. That is for trust which starts afresh from a digest.
///
/// It is a renewal: every program that uses the file fails its calls until it holds this trust's latest checkpoint.
pub fn save(light_client: &LightClient, path: &Path) -> io::Result<()> {
    save_replacing(None, light_client, path)
}

/// Like [`save`]. The trust takes the place of this digest, as it does of all that the file lists, so [`load_with`] accepts it.
pub fn save_replacing(digest: Option<Hash>, light_client: &LightClient, path: &Path) -> io::Result<()> {
    let path = &resolve(path)?;
    let _lock = lock(path)?;
    let mut digests = read(path).map(|(_, digests)| digests).unwrap_or_default();
    digests.extend(digest.into_iter().chain([light_client.pinned().digest()]));
    write(light_client, &digests, path)?;
    // A program that starts accepts the renewal that it finds, so it must then find the renewed trust too.
    Renewal::record(light_client, path)
}

/// Adds what the light client has learned to the file, and returns the result. What the file rules out is not added, so
/// this undoes neither a renewal nor a conflict that another process has saved.
pub fn merge(light_client: &LightClient, path: &Path) -> io::Result<LightClient> {
    let path = &resolve(path)?;
    let _lock = lock(path)?;
    let is_fenced = Renewal::of(path)?
        .is_some_and(|renewal| renewal.concerns(light_client) && !renewal.is_followed_by(light_client, path));
    if is_fenced && path.try_exists()? { load(path) } else { add(light_client, path) }
}

/// Like [`merge`], for trust that may have matched the file's renewal with a checkpoint that it has since dropped.
pub(super) fn merge_behind(fence: &Fence, light_client: &LightClient) -> io::Result<()> {
    fence.check_name()?;
    let _lock = lock(fence.trust_file())?;
    match fence.check(light_client) {
        Ok(_) => add(light_client, fence.trust_file()).map(drop),
        Err(Fenced::Behind) => Ok(()),
        Err(fenced) => Err(fenced.into()),
    }
}

/// The caller holds the lock.
fn add(light_client: &LightClient, path: &Path) -> io::Result<LightClient> {
    let (mut merged, mut digests) = match read_beside(light_client, path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => (None, BTreeSet::new()),
        saved => saved.map(|(saved, digests)| (Some(saved), digests))?,
    };
    let before = merged.as_ref().map(LightClient::save);
    merged.take_if(|saved| {
        saved.latest().epoch() < light_client.pinned().epoch()
            && matches!(saved.check(now()), Err(TrustError::Expired { .. }))
    });
    let mut merged = merged.unwrap_or_else(|| {
        digests.insert(light_client.pinned().digest());
        light_client.clone()
    });
    merged.merge(light_client, now());
    if before != Some(merged.save()) {
        write(&merged, &digests, path)?;
    }
    Ok(merged)
}

/// Verifies every signature again. Expiry and a conflict show when the trust is used.
pub fn load(path: &Path) -> io::Result<LightClient> {
    Ok(read(path)?.0)
}

/// Like [`load`], for a program that is also given a digest. One that the file lists changes nothing. A new one is pinned
/// and listed if the file holds its checkpoint, and is otherwise refused, with [`io::ErrorKind::InvalidInput`].
pub fn load_with(digest: Hash, path: &Path) -> io::Result<LightClient> {
    let path = &resolve(path)?;
    let (saved, digests) = read(path)?;
    if digests.contains(&digest) {
        return Ok(saved);
    }
    let _lock = lock(path)?;
    let (mut saved, mut digests) = read(path)?;
    if digests.insert(digest) {
        let heard = saved.heard().iter().map(|certified| &certified.checkpoint);
        let Some(given) = heard.chain([saved.pinned()]).find(|held| held.digest() == digest) else {
            let advice = format!(
                "the trust file holds no checkpoint with the digest {digest}, and may follow another history; \
                 start from that digest with `epochal trust renew {digest}`, or move the file aside"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidInput, advice));
        };
        saved.pin(given.epoch());
        write(&saved, &digests, path)?;
    }
    Ok(saved)
}

fn read(path: &Path) -> io::Result<(LightClient, BTreeSet<Hash>)> {
    let (saved, digests) = decode(path)?;
    Ok((LightClient::load(saved).map_err(io::Error::other)?, digests.into_iter().collect()))
}

/// Like [`read`], except that a checkpoint which this light client has verified is taken from it. A merge holds the lock, and would
/// otherwise keep every program waiting for a pairing for each epoch of the trusting period.
fn read_beside(known: &LightClient, path: &Path) -> io::Result<(LightClient, BTreeSet<Hash>)> {
    let (mut saved, digests) = decode(path)?;
    let own = known.heard().iter().skip_while(|own| own.checkpoint.epoch() <= saved.pinned.epoch());
    let shared = saved.heard.iter().zip(own).take_while(|((_, kept), own)| kept.checkpoint == own.checkpoint);
    let shared = Vec::from_iter(shared.map(|((at, _), own)| (*at, own.clone())));
    if shared.is_empty() {
        return read(path);
    }
    let rest = saved.heard.split_off(shared.len());
    saved.heard = shared;
    let mut trust = LightClient::resume(saved).map_err(io::Error::other)?;
    for (at, certified) in rest {
        match trust.update_despite_expiry(Arc::unwrap_or_clone(certified), at) {
            Ok(_) | Err(TrustError::Conflict(_)) => {}
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    Ok((trust, digests.into_iter().collect()))
}

fn write(light_client: &LightClient, digests: &BTreeSet<Hash>, path: &Path) -> io::Result<()> {
    replace_privately(path, &[MAGIC, &codec::encode(&(light_client.save(), digests))].concat())
}

#[test]
fn a_trust_file_of_the_first_release_opens() {
    for case in crate::shared_cases("trust_files") {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, hex::decode(case["hex"].as_str().unwrap()).unwrap()).unwrap();
        assert_eq!(load(file.path()).unwrap().latest().digest().to_string(), case["latest"]);
    }
}

/// A spoilt signature shows whether it was looked at.
#[test]
fn a_merge_verifies_only_the_checkpoints_that_its_light_client_lacks() {
    let vectors = std::fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/vectors.json")).unwrap();
    let vectors: serde_json::Value = serde_json::from_slice(&vectors).unwrap();
    let blob = |name: &str| hex::decode(vectors["blobs"][name].as_str().unwrap()).unwrap();
    let certified = |name| codec::decode::<epochal_protocol::CertifiedCheckpoint>(&blob(name)).unwrap();
    let behind = LightClient::new(certified("checkpoint 0").checkpoint).unwrap();
    let mut ahead = behind.clone();
    ahead.update_despite_expiry(certified("checkpoint 1"), now()).unwrap();

    let (folder, first) = (tempfile::tempdir().unwrap(), blob("checkpoint 1"));
    let path = folder.path().join("epochal.trust");
    write(&ahead, &BTreeSet::new(), &path).unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    let start = bytes.windows(first.len()).position(|it| it == first).unwrap();
    bytes[start + first.len() - 1] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(load(&path).is_err() && merge(&behind, &path).is_err());
    assert_eq!(merge(&ahead, &path).unwrap().latest(), ahead.latest());
}
