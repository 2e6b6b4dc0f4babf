//! Proves entries that lie apart in the log, as those of a statement or a feed do.

use epochal_protocol::{CommitProof, Position, Receipt};

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::reader::Reader;
use crate::public;

/// A turn ends after so many records, or so many bytes of entries. Other readers then get theirs, and a caller with a slow
/// disk has something to show before its time is up.
const MAX_RECORDS: usize = 32;
const MAX_ENTRY_BYTES: usize = 1 << 20;

/// The receipts of the first of these positions. An archive may take seconds over one read, so a turn makes only one.
pub fn prove_each(
    dir: &DataDir,
    reader: &mut Reader,
    positions: &[Position],
    commit_proof: &CommitProof,
) -> Result<Vec<Receipt>> {
    let Some(under) = commit_proof.ledger_head().map(|head| head.position) else { return Ok(Vec::new()) };
    let (mut receipts, mut records, mut bytes) = (Vec::new(), 0, 0);
    for &position in positions {
        let leaf = position.0.saturating_sub(1);
        if !reader.has_read(leaf) {
            records += if reader.is_local(leaf) { 1 } else { MAX_RECORDS };
        }
        if records > MAX_RECORDS || bytes >= MAX_ENTRY_BYTES {
            break;
        }
        let Some(mut proved) = public::proved_entries(dir, reader, position, under, 1, 0)? else { break };
        let Some(entry) = proved.entries.pop() else { break };
        bytes += borsh::object_length(&entry)?;
        receipts.push(Receipt { entry, proof: proved.proof, commit_proof: commit_proof.clone() });
    }
    Ok(receipts)
}
