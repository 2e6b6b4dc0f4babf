//! A client's records in order, in *chunks*. The folder has them all in one file, and the store has a copy of each full one.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{KeyChain, NetworkId, RecordRange, codec};

use crate::error::Error;
use crate::store::keys::{Direction, Lock, Table, under};
use crate::store::transactions::Store;

/// The records in a full chunk, which one read of the ledger gives.
pub const CHUNK: u64 = RecordRange::MAX as u64;
/// Stands for a record that was given up.
pub const HOLE: Record = [0; _];
/// The room for a chunk in the file.
const SLOT_BYTES: u64 = 256 + CHUNK * size_of::<Record>() as u64;

/// Stands for a client's first records.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub chain: KeyChain,
    /// How many of them were given up.
    pub holes: u64,
    /// Whether the digest is wrong for that reason. The next chunk, or else the ledger, then gives the right one.
    pub is_broken: bool,
}

impl Tip {
    pub const EMPTY: Self = Self { chain: KeyChain::EMPTY, holes: 0, is_broken: false };

    /// Whether what begins at the other tip can come after this one.
    pub fn leads_to(self, other: Self) -> bool {
        self.chain == other.chain || self.chain.count == other.chain.count && self.is_broken
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The network in which it was written. An export may have cut off the end of an earlier network's records.
    pub network: NetworkId,
    pub before: Tip,
    pub after: Tip,
    pub records: Vec<Record>,
}

impl Chunk {
    pub fn after(tip: Tip, network: NetworkId) -> Self {
        Self { network, before: tip, after: tip, records: Vec::with_capacity(CHUNK as usize) }
    }

    pub fn number(&self) -> u64 {
        self.before.chain.count / CHUNK
    }

    pub fn is_full(&self) -> bool {
        self.records.len() as u64 == CHUNK
    }

    pub fn push(&mut self, record: &Record) {
        self.records.push(*record);
        self.after.chain.push(record);
        self.after.holes += u64::from(*record == HOLE);
        self.after.is_broken |= *record == HOLE;
    }

    /// Its length, its checksum, and itself.
    fn encode(&self) -> Vec<u8> {
        let content = codec::encode(self);
        [&(content.len() as u32).to_le_bytes(), &blake3::hash(&content).as_bytes()[..], &content].concat()
    }

    /// It is `None` unless the bytes begin with a sound chunk that has this number.
    fn decode(bytes: &[u8], number: u64) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk::<32>()?;
        let content =
            rest.get(..u32::from_le_bytes(*length) as usize).filter(|it| blake3::hash(it) == *checksum)?;
        codec::decode::<Self>(content).ok().filter(|chunk| chunk.before.chain.count == number * CHUNK)
    }
}

pub struct ChunkFile(File);

impl ChunkFile {
    pub const NAME: &str = "records";

    pub fn open(folder: &Path) -> io::Result<Self> {
        File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(folder.join(Self::NAME))
            .map(Self)
    }

    /// One more than the number of the last chunk that it may have.
    pub fn end(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len().div_ceil(SLOT_BYTES))
    }

    /// A chunk, unless it is absent, damaged or unreadable.
    pub fn read(&self, number: u64) -> Option<Chunk> {
        let mut slot = vec![0; SLOT_BYTES as usize];
        let length = self.0.read_at(&mut slot, number * SLOT_BYTES).ok()?;
        Chunk::decode(&slot[..length], number)
    }

    pub fn write(&self, chunk: &Chunk) -> io::Result<()> {
        self.0.write_all_at(&chunk.encode(), chunk.number() * SLOT_BYTES)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// The chunks in the store. Any gateway writes them, and no order waits for that.
#[derive(Clone)]
pub struct Copies(pub Store);

impl Copies {
    /// The most that are read or written at once.
    pub const PAGE: usize = 128;

    /// The next sound ones from this number on, in order. There are none only if the store has none.
    pub async fn read(&self, mut from: u64) -> Result<Vec<Chunk>, Error> {
        loop {
            let rows =
                self.0.scan(Table::KeyChunks.at(from)..Table::KeyChunks.at(u64::MAX), Self::PAGE).await?;
            let sound =
                Vec::from_iter(rows.iter().filter_map(|(key, stored)| Chunk::decode(stored, number_in(key))));
            match rows.last() {
                Some((last, _)) if sound.is_empty() => from = number_in(last) + 1,
                _ => return Ok(sound),
            }
        }
    }

    /// One more than the number of the last.
    pub async fn end(&self) -> Result<u64, Error> {
        let last = self
            .0
            .scan_beside(Direction::Down, under(Table::KeyChunks.key(&[]), None), 1, Vec::new())
            .await?;
        Ok(last.first().map_or(0, |(key, _)| number_in(key) + 1))
    }

    pub async fn write(&self, chunks: &[Chunk]) -> Result<(), Error> {
        let rows =
            chunks.iter().map(|chunk| (Table::KeyChunks.at(chunk.number()), Some(chunk.encode()))).collect();
        self.0.begin(Lock::Progress).await?.commit(rows).await
    }

    pub async fn delete_all(&self) -> Result<(), Error> {
        let rows = (0..self.end().await?).map(|number| (Table::KeyChunks.at(number), None)).collect();
        self.0.begin(Lock::Progress).await?.commit(rows).await
    }
}

fn number_in(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("the key ends in a number"))
}

#[test]
fn a_chunk_is_read_back_only_whole_and_in_its_own_place() {
    let mut chunk = Chunk::after(
        Tip { chain: KeyChain { count: CHUNK, ..KeyChain::EMPTY }, ..Tip::EMPTY },
        NetworkId::ZERO,
    );
    (0..CHUNK).for_each(|nth| chunk.push(&[nth as u8 | 1; _]));
    let bytes = chunk.encode();
    assert!(bytes.len() as u64 <= SLOT_BYTES && Chunk::decode(&bytes, 1) == Some(chunk));
    assert!(Chunk::decode(&bytes, 0).is_none() && Chunk::decode(&bytes[..bytes.len() - 1], 1).is_none());
    for at in (0..200).chain((200..bytes.len()).step_by(97)) {
        let mut damaged = bytes.clone();
        damaged[at] ^= 1;
        assert!(Chunk::decode(&damaged, 1).is_none(), "{at}");
    }
}
