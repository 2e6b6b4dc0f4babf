//! Verifies a server's answer, on a worker thread. Nothing reaches the disk before it has passed here.

use std::sync::Arc;

use epochal_ledger::{Chunk, ChunkIndex, Effects, Held, ProvedChunk, Tip};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{CommitProof, Hash, Invalid, LightClient, Position, Time, TrustError};
use epochal_storage::{EffectsMark, EffectsRun};

/// One answer to verify.
#[derive(Debug)]
pub struct StateSyncJob {
    /// That of the request.
    pub(super) id: u64,
    pub(super) light_client: LightClient,
    pub(super) now: Time,
    pub(super) claim: Claim,
}

/// An answer, with what the client knew when it asked. `tail` is the running hash up to which it has all effects.
#[derive(Debug)]
pub(super) enum Claim {
    Chunk { index: ChunkIndex, held: Held, chunk: Chunk, commit_proof: CommitProof },
    Effects { tail: Option<Hash>, run: Option<EffectsRun>, frontier: Frontier, commit_proof: CommitProof },
    OlderEffects { tail: Hash, run: EffectsRun, leads_to: Hash },
}

/// The verdict on one answer.
#[derive(Debug)]
pub struct StateSyncJobResult {
    pub(super) id: u64,
    pub(super) verdict: Result<Proved, TrustError>,
}

#[derive(Debug)]
pub(super) enum Proved {
    Chunk(ProvedChunk, Position),
    Effects(ProvedRun, Box<Tip>, CommitProof),
    OlderEffects(ProvedRun),
}

/// Effects that are known to be the network's.
#[derive(Debug, Default)]
pub(super) struct ProvedRun {
    pub effects: Vec<Effects>,
    /// Where they begin, unless that is at the client's tail.
    pub start: Option<EffectsMark>,
}

impl ProvedRun {
    pub fn bytes(&self) -> usize {
        self.effects.iter().map(Effects::bytes).sum()
    }
}

impl StateSyncJob {
    /// Does the verifying.
    pub fn run(self) -> StateSyncJobResult {
        StateSyncJobResult { id: self.id, verdict: self.check() }
    }

    fn check(self) -> Result<Proved, TrustError> {
        match self.claim {
            Claim::Chunk { index, held, chunk, commit_proof } => {
                let head = self.light_client.verify(&commit_proof, self.now)?;
                Ok(Proved::Chunk(chunk.verify(index, &held, &head.state_root)?, head.position))
            }
            Claim::Effects { tail, run, frontier, commit_proof } => {
                let ledger_head = self.light_client.verify(&commit_proof, self.now)?;
                if !frontier.matches(ledger_head.position.0, &ledger_head.log_root) {
                    return Err(Invalid::Proof.into());
                }
                let run = match tail.filter(|tail| *tail != ledger_head.effects_hash) {
                    Some(tail) => verify_run(run.ok_or(Invalid::Proof)?, tail, ledger_head.effects_hash)?,
                    None => ProvedRun::default(),
                };
                // The light client accepts its own checkpoint's ledger head without looking at the proof, so that
                // proof may be forged and must not be kept.
                let is_checkpoint = ledger_head == self.light_client.latest().ledger_head;
                let commit_proof =
                    if is_checkpoint { CommitProof::Checkpoint(Arc::new(ledger_head)) } else { commit_proof };
                Ok(Proved::Effects(run, Box::new(Tip { ledger_head, frontier }), commit_proof))
            }
            Claim::OlderEffects { tail, run, leads_to } => {
                Ok(Proved::OlderEffects(verify_run(run, tail, leads_to)?))
            }
        }
    }
}

/// Checks that a run of at least one block leads to a running hash, and drops any part of it that precedes `tail`.
fn verify_run(
    EffectsRun { start, blocks }: EffectsRun,
    tail: Hash,
    leads_to: Hash,
) -> Result<ProvedRun, Invalid> {
    let &(position, _) = blocks.first().ok_or(Invalid::Shape("a run of effects is empty"))?;
    let mut run = ProvedRun { effects: Vec::new(), start: Some(EffectsMark { position, hash: start }) };
    let mut running = start;
    for (after, effects) in blocks {
        // Empty effects leave the hash as it was, so they could carry any position.
        if effects.is_empty() {
            return Err(Invalid::Shape("a run holds a block without effects"));
        }
        if running == tail {
            run = ProvedRun::default();
        }
        running = effects.extend_hash(after, &running);
        run.effects.push(effects);
    }
    if running == leads_to { Ok(run) } else { Err(Invalid::Proof) }
}
