//! The log with its certificates, in the order in which an audit needs them, from a network or from a file.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{CertifiedCheckpoint, Content, Entry, Position, Seal};

use crate::session::Session;

/// A file is this, and then the encoding of each item.
const MAGIC: &[u8; 14] = b"epochal log 1\n";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Item {
    Entry(Entry),
    /// Follows its epoch's closing entry.
    Checkpoint(Box<CertifiedCheckpoint>),
    /// Comes last, and covers all before it.
    Seal(Seal),
}

/// Everything that has committed by now.
pub async fn fetch(session: &Session, mut take: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let Session { client, timeout, .. } = session;
    let seal = client.seal(*timeout).await?;
    let head = *seal.statement().context("the seal has no statement")?;
    let (mut next, mut checkpoints) = (Position(1), VecDeque::new());
    while next <= head.position {
        let entries = client.log(next, 0, *timeout).await?;
        for entry in entries.into_iter().take_while(|entry| entry.position <= head.position) {
            let (epoch, closes) = (entry.epoch, matches!(entry.content, Content::Close { .. }));
            take(Item::Entry(entry))?;
            next = next.next();
            if closes && (epoch < head.epoch || matches!(seal, Seal::Checkpoint(_))) {
                if checkpoints.is_empty() {
                    checkpoints = client.checkpoints(epoch, *timeout).await?.into();
                }
                let checkpoint =
                    checkpoints.pop_front().with_context(|| format!("epoch {epoch} has no checkpoint"))?;
                take(Item::Checkpoint(Box::new(checkpoint)))?;
            }
        }
    }
    take(Item::Seal(seal))
}

/// Returns the last position written.
pub async fn export(session: &Session, path: &Path) -> Result<Position> {
    let mut file =
        BufWriter::new(File::create(path).with_context(|| format!("cannot write {}", path.display()))?);
    let mut last = Position(0);
    file.write_all(MAGIC)?;
    let write = |item: Item| {
        if let Item::Entry(entry) = &item {
            last = entry.position;
        }
        Ok(item.serialize(&mut file)?)
    };
    fetch(session, write).await?;
    file.into_inner()?.sync_all()?;
    Ok(last)
}

pub fn read(path: &Path, mut take: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let mut file =
        BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?);
    let (mut magic, mut last) = ([0; MAGIC.len()], Position(0));
    let is_log = file.read_exact(&mut magic).is_ok() && magic == *MAGIC;
    ensure!(is_log, "{} is not from `epochal log --export`", path.display());
    while !file.fill_buf()?.is_empty() {
        let item = Item::deserialize_reader(&mut file)
            .with_context(|| format!("the file is damaged after position {last}"))?;
        if let Item::Entry(entry) = &item {
            last = entry.position;
        }
        take(item)?;
    }
    Ok(())
}
