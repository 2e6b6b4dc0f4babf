//! What a copy asks of the rest of the node, and what it hears back from the disk.

use std::ops::Range;

use epochal_ledger::{Chunk, ChunkIndex, Damage, DraftChunk, Effects, Held, PageIndex, ProvedChunk, Tip};
use epochal_protocol::{Position, PublicKey, Seal};

use super::check::CopyJob;
use super::message::CopyMessage;

#[derive(Debug)]
pub enum CopyAction {
    Send(PublicKey, CopyMessage),
    Work(CopyJob),
    Store(CopyTask),
}

/// These share a lane with flushes, and rely on its order.
#[derive(Debug)]
pub enum CopyTask {
    /// Records durably that the pages are no longer a state, and forgets their saved hashes.
    Begin,
    /// Reads the chunk's pages as they are, and saves their hashes.
    Hash(ChunkIndex),
    Write(ProvedChunk),
    /// Applies effects in order, except to the pages in these ascending ranges.
    Apply {
        effects: Vec<Effects>,
        except: Vec<Range<PageIndex>>,
    },
    /// If the pages, with these effects after `base`, are this tip's state, makes it durable and goes on from it.
    Finish {
        base: Position,
        effects: Vec<Effects>,
        tip: Tip,
        seal: Seal,
    },
    /// Finishes a chunk for a peer.
    Serve(DraftChunk, Delivery),
}

#[derive(Debug)]
pub enum CopyStored {
    /// Outside these ranges the file has only zeros, and the log has reached this position.
    Begun(Vec<Range<PageIndex>>, Position),
    Hashed(ChunkIndex, Held),
    Written,
    Applied,
    Served(Result<Chunk, Damage>, Delivery),
}

/// Who a chunk is for, and what goes with it.
#[derive(Debug)]
pub struct Delivery {
    pub(super) peer: PublicKey,
    pub(super) id: u64,
    pub(super) seal: Seal,
    pub(super) state_bytes: u64,
}
