//! Where an audit starts: a checkpoint, and the state that it certifies.
//!
//! Its file may come from anyone. The digest vouches for the checkpoint, and the checkpoint for the rest.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::{MemoryPages, PAGE_BYTES, Page, PageIndex, PageSource};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{Checkpoint, Hash};

use crate::files::{self, Draft};
use crate::founding::GenesisFiles;
use crate::output::Output;

/// A file is this, the checkpoint, the frontier, and then each page after its index.
pub const MAGIC: &[u8; 16] = b"epochal state 1\n";

pub struct Base {
    pub checkpoint: Checkpoint,
    pub frontier: Frontier,
    pub pages: Arc<MemoryPages>,
}

impl Base {
    pub fn of_genesis(files: &GenesisFiles, output: Output) -> Result<Self> {
        let pages = Arc::new(MemoryPages::new());
        Ok(Self { checkpoint: files.build(&pages, output)?, frontier: Frontier::default(), pages })
    }

    pub fn read(path: &Path, digest: Hash) -> Result<Self> {
        let read = || {
            let (mut file, mut magic) = (BufReader::new(files::open(path)?), [0; MAGIC.len()]);
            let is_state = file.read_exact(&mut magic).is_ok() && magic == *MAGIC;
            files::check_format(path, &magic, MAGIC)?;
            ensure!(is_state, "it is not from `epochal audit --save`");
            let (checkpoint, frontier) = <(Checkpoint, Frontier)>::deserialize_reader(&mut file)?;
            ensure!(checkpoint.digest() == digest, "its checkpoint has the digest {}", checkpoint.digest());
            let pages = Arc::new(MemoryPages::new());
            while !file.fill_buf()?.is_empty() {
                let (index, page) = <(PageIndex, Page)>::deserialize_reader(&mut file)?;
                ensure!(index < PageIndex::END, "it has a page beyond the end of the state");
                pages.insert(index, &page);
            }
            Ok(Self { checkpoint, frontier, pages })
        };
        read().with_context(|| format!("cannot start from {}", path.display()))
    }

    /// The file that the audit started from may be the same one, so it is replaced only by a whole one.
    pub fn write(&self, path: &Path) -> Result<()> {
        let write = || -> Result<()> {
            let (mut file, mut page) = (Draft::new(path, MAGIC)?, [0; PAGE_BYTES]);
            (&self.checkpoint, &self.frontier).serialize(&mut file)?;
            for (index, _) in self.pages.hashes() {
                self.pages.read(index, &mut page)?;
                (index, &page).serialize(&mut file)?;
            }
            file.finish()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
