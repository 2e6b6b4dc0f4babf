//! The log with its certificates, in the order in which an audit needs them, from a network, a file or an archive.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{CertifiedCheckpoint, CommitProof, Content, Entry, Position};
use epochal_storage::ArchivedLog;

use crate::files::{self, Draft};
use crate::session::Session;
use crate::waivers;

/// A file is this, and then the encoding of each item.
const MAGIC: &[u8; 14] = b"epochal log 1\n";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Item {
    Entry(Entry),
    /// Follows its epoch's closing entry.
    Checkpoint(Box<CertifiedCheckpoint>),
    /// Comes last, and covers all before it.
    CommitProof(CommitProof),
    /// Stands for a checkpoint that can no longer be had. The audit works it out, but has no signatures for it.
    WaivedCheckpoint,
}

/// Whether the entry closes an epoch whose checkpoint the commit proof builds on.
fn needs_checkpoint(entry: &Entry, commit_proof: &CommitProof) -> bool {
    let is_past = commit_proof.ledger_head().is_some_and(|head| entry.epoch < head.epoch);
    matches!(entry.content, Content::Close { .. })
        && (is_past || matches!(commit_proof, CommitProof::Checkpoint(_)))
}

/// Everything after that position that has committed by now.
pub async fn fetch(
    session: &Session,
    after: Position,
    mut take: impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let Session { client, timeout, .. } = session;
    let commit_proof = client.commit_proof_from(after, *timeout).await?;
    let head = *commit_proof.ledger_head().context("the commit proof has no ledger head")?;
    let (mut next, mut checkpoints, mut kept_from) = (after.next(), VecDeque::new(), Position(0));
    while next <= head.position {
        let entries = client.log(next, 0, *timeout).await?;
        for entry in entries.into_iter().take_while(|entry| entry.position <= head.position) {
            let (epoch, closes) = (entry.epoch, needs_checkpoint(&entry, &commit_proof));
            take(Item::Entry(entry))?;
            next = next.next();
            if closes {
                if checkpoints.is_empty() && kept_from < next {
                    match client.checkpoints(epoch, *timeout).await {
                        Ok(page) => checkpoints = page.into(),
                        Err(error) => {
                            let status = client.status(*timeout).await.ok();
                            let kept =
                                status.and_then(|status| waivers::checkpoints_kept_from(&status.detail));
                            kept_from = kept.filter(|&kept| next <= kept).ok_or(error)?;
                        }
                    }
                }
                if next <= kept_from {
                    take(Item::WaivedCheckpoint)?;
                    continue;
                }
                let checkpoint =
                    checkpoints.pop_front().with_context(|| format!("epoch {epoch} has no checkpoint"))?;
                take(Item::Checkpoint(Box::new(checkpoint)))?;
            }
        }
    }
    take(Item::CommitProof(commit_proof))
}

/// Returns the last position written.
pub async fn export(session: &Session, path: &Path) -> Result<Position> {
    let (mut file, mut last) = (Draft::new(path, MAGIC)?, Position(0));
    let write = |item: Item| {
        if let Item::Entry(entry) = &item {
            last = entry.position;
        }
        Ok(item.serialize(&mut file)?)
    };
    fetch(session, Position(0), write).await?;
    file.finish()?;
    Ok(last)
}

/// Everything after that position for which the archive has a certificate. If `passes_holes`, a checkpoint that it lacks
/// counts as waived.
pub fn read_archive(
    archive: &ArchivedLog,
    after: Position,
    passes_holes: bool,
    mut take: impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let commit_proof =
        archive.commit_proof()?.context("the archive has no sealed segment with a certificate yet")?;
    let head = commit_proof.ledger_head().context("the commit proof has no ledger head")?.position;
    ensure!(head >= after, "the archive ends at position {head}, before the audit begins");
    let mut next = after.next();
    while next <= head {
        let entries = archive.entries_from(next)?;
        ensure!(!entries.is_empty(), "position {next} is missing from the archive, or damaged");
        for entry in entries.into_iter().take((head.0 + 1 - next.0) as usize) {
            let closed = needs_checkpoint(&entry, &commit_proof).then_some(entry.epoch);
            take(Item::Entry(entry))?;
            next = next.next();
            if let Some(epoch) = closed {
                let lacking =
                    || format!("the checkpoint of epoch {epoch} is missing from the archive, or damaged");
                let held = archive.checkpoint(epoch)?.map(|held| Item::Checkpoint(Box::new(held)));
                take(held.or(passes_holes.then_some(Item::WaivedCheckpoint)).with_context(lacking)?)?;
            }
        }
    }
    take(Item::CommitProof(commit_proof))
}

/// Everything after that position.
pub fn read(path: &Path, after: Position, mut take: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let mut file = BufReader::new(files::open(path)?);
    let (mut magic, mut last, mut has_begun) = ([0; MAGIC.len()], Position(0), after == Position(0));
    let is_log = file.read_exact(&mut magic).is_ok() && magic == *MAGIC;
    files::check_format(path, &magic, MAGIC)?;
    ensure!(is_log, "{} is not from `epochal log --export`", path.display());
    let mut is_whole = false;
    while !file.fill_buf()?.is_empty() {
        let item = Item::deserialize_reader(&mut file)
            .with_context(|| format!("the file is damaged after position {last}"))?;
        if let Item::Entry(entry) = &item {
            last = entry.position;
        }
        has_begun |= last > after;
        is_whole = matches!(item, Item::CommitProof(_));
        if has_begun || is_whole {
            ensure!(last >= after, "the file ends at position {last}, before the audit begins");
            take(item)?;
        }
    }
    ensure!(
        is_whole,
        "the file is incomplete: it ends after position {last}, without a certificate; export the log again"
    );
    Ok(())
}
