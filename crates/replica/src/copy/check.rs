//! Judges a server's answer, away from the replica's thread. Nothing unchecked reaches the disk.

use std::sync::Arc;

use epochal_ledger::{Chunk, ChunkIndex, Effects, Held, ProvedChunk, Tip};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{Distrust, Hash, Invalid, Position, Seal, Time, Trust};

#[derive(Debug)]
pub struct CopyJob {
    /// That of the question.
    pub(super) id: u64,
    pub(super) trust: Trust,
    pub(super) now: Time,
    pub(super) seal: Seal,
    pub(super) claim: Claim,
}

#[derive(Debug)]
pub(super) enum Claim {
    Chunk { index: ChunkIndex, held: Held, chunk: Chunk },
    Effects { after: Option<Hash>, effects: Vec<Effects>, frontier: Frontier },
}

#[derive(Debug)]
pub struct CopyWorked {
    pub(super) id: u64,
    pub(super) verdict: Result<Proved, Distrust>,
}

#[derive(Debug)]
pub(super) enum Proved {
    Chunk(ProvedChunk, Position),
    Effects(Vec<Effects>, Box<Tip>, Seal),
}

impl CopyJob {
    pub fn run(self) -> CopyWorked {
        CopyWorked { id: self.id, verdict: self.check() }
    }

    fn check(self) -> Result<Proved, Distrust> {
        let statement = self.trust.open(&self.seal, self.now)?;
        match self.claim {
            Claim::Chunk { index, held, chunk } => {
                Ok(Proved::Chunk(chunk.verify(index, &held, &statement.state_root)?, statement.position))
            }
            Claim::Effects { after, mut effects, frontier } => {
                effects.retain(|effects| !effects.is_empty());
                let start = after.unwrap_or(statement.effects_hash);
                let end = effects.iter().fold(start, |running, effects| effects.extend_hash(&running));
                if end != statement.effects_hash
                    || !frontier.matches(statement.position.0, &statement.log_root)
                {
                    return Err(Invalid::Proof.into());
                }
                // Trust takes its own checkpoint's statement under any seal, so that seal must not be kept.
                let is_checkpoint = statement == self.trust.latest().statement;
                let seal = if is_checkpoint { Seal::Checkpoint(Arc::new(statement)) } else { self.seal };
                Ok(Proved::Effects(effects, Box::new(Tip { statement, frontier }), seal))
            }
        }
    }
}
