//! Replaces an archived segment's objects once they have rotted, and gives them the parity that they lack. It also makes a lost
//! manifest again.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::manifest::{CHUNK_BYTES, Digest, Manifest};
use super::mending::{Mending, has_parity, upload_parity};
use super::ownership::check_before_write;
use super::remote::Remote;
use crate::data_dir::DataDir;
use crate::error::Result;
use crate::file_names::{INDEX, SegmentName, UNFINISHED};
use crate::log::catalog::Segment;
use crate::{Archive, StoreError};

/// Whether both of a segment's objects have an intact parity. It reads back only that.
pub fn is_protected(dir: &DataDir, archive: &Arc<dyn Archive>, segment: &Segment) -> Result<bool> {
    let Manifest([file, index]) = Manifest::expected(dir, segment)?;
    Ok(has_parity(archive, &file.name, file.size)? && has_parity(archive, &index.name, index.size)?)
}

/// Reads a segment back, uploads again what its parity had to mend, and then any parity that is missing or has rotted. It fails
/// with [`StoreError::Damaged`] if the damage is beyond the parity. No other thread may use the same `scratch` name.
///
/// An upload replaces an object whole or not at all, and only with bytes that match the manifest.
pub fn renew(dir: &DataDir, archive: &Arc<dyn Archive>, segment: &Segment, scratch: &str) -> Result<()> {
    let name = format!("{scratch}{UNFINISHED}");
    for digest in Manifest::expected(dir, segment)?.0 {
        let (copy, mut has_rotted) = (dir.disk().create(&name)?, false);
        archive.uncache(&digest.name);
        for start in (0..digest.size).step_by(CHUNK_BYTES as usize) {
            let chunk = digest.fetch_or_mend(archive, start, 1, || has_rotted = true)?;
            copy.write_at(start, &chunk.ok_or_else(|| StoreError::Damaged(digest.name.clone()))?)?;
        }
        if Digest::of(digest.name.clone(), &*copy)? != digest {
            return Err(StoreError::Io(std::io::Error::other(format!("{name} came back changed"))));
        }
        if has_rotted {
            check_before_write(dir, archive)?;
            digest.upload(&**archive, &*copy)?;
            tracing::warn!("the archive's {} had rotted, and was mended from its parity", digest.name);
        }
        if !has_parity(archive, &digest.name, digest.size)? {
            check_before_write(dir, archive)?;
            upload_parity(archive, &digest.name, &*copy, (dir.disk(), scratch))?;
        }
    }
    Ok(dir.disk().remove(&name)?)
}

/// Makes a segment's manifest again from its objects. Their names hold a digest of it, so a wrong one cannot pass.
pub fn recover_manifest(archive: &Arc<dyn Archive>, segment: &Segment) -> Result<Option<Manifest>> {
    let sizes = BTreeMap::from_iter(archive.objects().map_err(StoreError::Archive)?);
    let open = |name: String| {
        let size = *sizes.get(&name)?;
        Some(Remote::unchecked(Arc::new(Mending(archive.clone())), name, size))
    };
    let copies = sizes.keys().filter_map(|name| SegmentName::parse(name));
    for copy in copies.filter(|&copy| SegmentName { digest: None, ..copy } == segment.name) {
        if let Some((file, index)) = open(copy.to_string()).zip(open(copy.beside(&segment.leaves, INDEX))) {
            let manifest = Manifest::of(segment, &file, &index)?;
            if manifest.0[0].name == copy.to_string() {
                return Ok(Some(manifest));
            }
        }
    }
    Ok(None)
}
