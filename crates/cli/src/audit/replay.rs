//! Executes the log's requests again, block by block, and holds the result against what was certified.

use std::collections::BTreeSet;

use epochal_ledger::limits::MAX_EXPIRIES_PER_BLOCK;
use epochal_ledger::{Damage, Ledger, Tip};
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::{
    CertifiedCheckpoint, Checkpoint, CommitProof, Committee, Content, CurrencyStatus, Entry, Epoch, Hash,
    Position, VERSION,
};

use super::base::Base;
use super::transcript::Item;
use crate::output::entry_line;

const CACHE_BYTES: usize = 256 << 20;
/// No request is shorter than its key and its signature, and the ledger adds entries of its own.
const MAX_BLOCK_ENTRIES: usize = MAX_PAYLOAD_BYTES / 96 + MAX_EXPIRIES_PER_BLOCK;

#[derive(Debug, thiserror::Error)]
pub enum Wrong {
    #[error("the log is WRONG at position {0}: {1}")]
    At(Position, String),
    /// Each entry follows from those before, so some were left out, reordered or never committed.
    #[error("the log is WRONG somewhere from position {0} to {1}: {2}")]
    Between(Position, Position, String),
    /// It may be true, but nothing that the audit trusts vouches for it.
    #[error(
        "no committee certified the log after position {0}; if the members recovered it from a disaster there, get the \
         digest of the recovery checkpoint from a source that you trust, and give it as --recovery"
    )]
    Unvouched(Position),
    /// The committee that the recovery replaced could have certified it all.
    #[error(
        "the log does not lead to the recovery checkpoint {0}; it stops short, or is a rival history, or the audit begins \
         after that checkpoint"
    )]
    Unreached(Hash),
    /// Without the signatures on a checkpoint, anyone could have seated the committees after it.
    #[error(
        "the signatures for the log after position {0} were waived; get the digest of a recent checkpoint from a source that \
         you trust, and give it as --leads-to"
    )]
    Waived(Position),
    #[error(
        "the log does not lead to the checkpoint {0}; it stops short, or is a rival history, or the audit begins after it"
    )]
    Elsewhere(Hash),
    /// This program lacks the rules by which to judge the rest.
    #[error(
        "the log moves to protocol version {1} after position {0}, and this program can audit only up to version {VERSION}; \
         upgrade it"
    )]
    LaterVersion(Position, u32),
    #[error(transparent)]
    Damage(#[from] Damage),
}

fn check_version(checkpoint: &Checkpoint) -> Result<(), Wrong> {
    if checkpoint.next_version > VERSION {
        return Err(Wrong::LaterVersion(checkpoint.ledger_head.position, checkpoint.next_version));
    }
    Ok(())
}

#[derive(serde::Serialize)]
pub struct Findings {
    /// The first position that was audited.
    pub from: Position,
    pub epoch: Epoch,
    pub position: Position,
    pub requests: u64,
    pub checkpoints: u64,
    pub digest: Hash,
    /// Each currency, with the supply that its balances, holds and stake were found to add up to.
    pub currencies: Vec<CurrencyStatus>,
}

pub struct Replay {
    ledger: Ledger,
    /// The state at the latest checkpoint, and where the audit began.
    base: Base,
    start: (Epoch, Position),
    committee: Committee,
    /// Entries that share a time, and so a block, waiting for the rest of it.
    block: Vec<Entry>,
    /// The first of them whose request is forged.
    forged: Option<usize>,
    /// How far a quorum's signatures have been seen to reach.
    certified: Position,
    is_proven: bool,
    /// The digests of the recovery checkpoints that were given out of band, and are still to come.
    recoveries: BTreeSet<Hash>,
    /// Whether a recovery entry or an unsigned checkpoint has come, for which only one of those can vouch.
    awaits_recovery: bool,
    /// The digest of a checkpoint that was given out of band, and is still to come.
    leads_to: Option<Hash>,
    /// Where the chain of signatures broke at a waived checkpoint, unless that digest has come since.
    waived_after: Option<Position>,
    requests: u64,
}

impl Replay {
    /// Fails unless the base's pages are the state that its checkpoint certifies.
    pub fn new(base: Base, recoveries: Vec<Hash>, leads_to: Option<Hash>) -> anyhow::Result<Self> {
        check_version(&base.checkpoint)?;
        let ledger_head = base.checkpoint.ledger_head;
        let tip = Tip { ledger_head, frontier: base.frontier.clone() };
        let recoveries =
            recoveries.into_iter().filter(|&digest| digest != base.checkpoint.digest()).collect();
        Ok(Self {
            ledger: Ledger::open(base.pages.clone(), base.pages.hashes(), tip, CACHE_BYTES)?,
            committee: base.checkpoint.next_committee()?,
            leads_to: leads_to.filter(|&digest| digest != base.checkpoint.digest()),
            waived_after: None,
            base,
            start: (ledger_head.epoch, ledger_head.position),
            block: Vec::new(),
            forged: None,
            certified: ledger_head.position,
            is_proven: false,
            recoveries,
            awaits_recovery: false,
            requests: 0,
        })
    }

    pub fn take(&mut self, item: Item, is_forged: bool) -> Result<(), Wrong> {
        let continues_block =
            matches!((&item, self.block.last()), (Item::Entry(entry), Some(last)) if entry.time == last.time);
        if !continues_block || self.block.len() == MAX_BLOCK_ENTRIES {
            self.execute_block()?;
        }
        self.is_proven = matches!(item, Item::CommitProof(_));
        match item {
            Item::Entry(entry) => {
                self.forged = self.forged.or(is_forged.then_some(self.block.len()));
                self.block.push(entry);
            }
            Item::Checkpoint(certified) => {
                self.authenticate(&certified)?;
                self.pass_checkpoint(certified.checkpoint)?;
            }
            Item::WaivedCheckpoint => self.pass_waived_checkpoint()?,
            Item::CommitProof(commit_proof) => self.check_commit_proof(commit_proof)?,
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(Findings, Base), Wrong> {
        self.execute_block()?;
        if !self.is_proven {
            return Err(self.uncertified("it ends without a certificate"));
        }
        if let Some(&digest) = self.recoveries.first() {
            return Err(Wrong::Unreached(digest));
        }
        if let Some(wrong) = self.leads_to.map(Wrong::Elsewhere).or(self.waived_after.map(Wrong::Waived)) {
            return Err(wrong);
        }
        self.ledger.check_supply()?.map_err(|imbalance| Wrong::At(self.certified, imbalance.to_string()))?;
        let currencies = self.ledger.currencies().to_vec();
        let Self { base, start: (first_epoch, start), committee, certified: position, requests, .. } = self;
        let (checkpoints, digest) = (base.checkpoint.epoch().0 - first_epoch.0, base.checkpoint.digest());
        Ok((
            Findings {
                from: start.next(),
                epoch: committee.epoch(),
                position,
                requests,
                checkpoints,
                digest,
                currencies,
            },
            base,
        ))
    }

    fn execute_block(&mut self) -> Result<(), Wrong> {
        let block = std::mem::take(&mut self.block);
        let Some(&Entry { epoch, time, .. }) = block.first() else { return Ok(()) };
        let before = self.ledger.tip().ledger_head;
        let wrong =
            |nth: usize, why: String| Err(Wrong::At(Position(before.position.0 + 1 + nth as u64), why));
        if epoch != self.committee.epoch() {
            return wrong(0, format!("it claims epoch {epoch}, in epoch {}", self.committee.epoch()));
        }
        if time <= before.time {
            return wrong(0, "its time is not after that of the block before".into());
        }

        let requests: Vec<_> = block.iter().filter_map(|entry| Some(entry.request()?.0.clone())).collect();
        let execution = self.ledger.replay(&block, &requests)?;
        self.awaits_recovery |= block.iter().any(|entry| entry.content == Content::DisasterRecovery);
        self.requests += requests.len() as u64;
        for nth in 0..block.len().max(execution.entries.len()) {
            let (logged, due) = (block.get(nth), execution.entries.get(nth));
            if self.forged == Some(nth) {
                return wrong(nth, "the request's signature or proof is false".into());
            }
            if logged != due {
                let line = |entry: Option<&Entry>| entry.map_or("nothing in this block".into(), entry_line);
                return wrong(
                    nth,
                    format!("\n  it holds       {}\n  the rules give {}", line(logged), line(due)),
                );
            }
        }
        Ok(self.ledger.commit()?)
    }

    fn pass_waived_checkpoint(&mut self) -> Result<(), Wrong> {
        let parent = self.base.checkpoint.digest();
        let previous = if self.awaits_recovery { Checkpoint::recovery_link(parent) } else { parent };
        let due = self.ledger.committed().checkpoint(self.committee.network(), previous);
        let due = due.filter(|due| due.epoch() == self.committee.epoch());
        let due = due.ok_or_else(|| self.uncertified("a checkpoint comes where no epoch closes"))?;
        if std::mem::take(&mut self.awaits_recovery) && !self.recoveries.remove(&due.digest()) {
            return Err(Wrong::Unvouched(self.certified));
        }
        self.waived_after.get_or_insert(self.certified);
        self.pass_checkpoint(due)
    }

    fn pass_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), Wrong> {
        // Anyone could claim a version in a checkpoint that nothing vouches for.
        if !self.awaits_recovery {
            check_version(&checkpoint)?;
        }
        let due = self.ledger.committed().checkpoint(self.committee.network(), checkpoint.previous);
        if due.as_ref() != Some(&checkpoint) || !checkpoint.descends_from(self.base.checkpoint.digest()) {
            return Err(
                self.uncertified("the checkpoint has other roots, or another committee, than the log gives")
            );
        }
        self.committee = checkpoint.next_committee().map_err(|why| self.uncertified(&why.to_string()))?;
        if !self.awaits_recovery {
            self.certified = checkpoint.ledger_head.position;
        }
        if self.leads_to == Some(checkpoint.digest()) {
            (self.leads_to, self.waived_after) = (None, None);
        }
        self.ledger.state().flush_all(|flush| self.base.pages.write(flush));
        (self.base.checkpoint, self.base.frontier) = (checkpoint, self.ledger.tip().frontier.clone());
        Ok(())
    }

    /// A checkpoint is signed by its committee, is a recovery checkpoint that was given, or comes just before one.
    fn authenticate(&mut self, certified: &CertifiedCheckpoint) -> Result<(), Wrong> {
        let checkpoint = &certified.checkpoint;
        let is_recovery = checkpoint.recovers_from(self.base.checkpoint.digest());
        if is_recovery && self.recoveries.remove(&checkpoint.digest()) {
            self.awaits_recovery = false;
        } else if is_recovery || self.awaits_recovery {
            return Err(Wrong::Unvouched(self.certified));
        } else if certified.is_unsigned() {
            self.awaits_recovery = true;
        } else if let Err(why) = certified.clone().verify(&self.committee) {
            return Err(self.uncertified(&format!("the checkpoint is false: {why}")));
        }
        Ok(())
    }

    fn check_commit_proof(&mut self, commit_proof: CommitProof) -> Result<(), Wrong> {
        if self.awaits_recovery {
            return Err(Wrong::Unvouched(self.certified));
        }
        let ledger_head =
            *commit_proof.ledger_head().ok_or_else(|| self.uncertified("the certificate commits nothing"))?;
        let is_certified = ledger_head == self.base.checkpoint.ledger_head
            || matches!(commit_proof, CommitProof::Commit(qc) if qc.as_ref().clone().verify(&self.committee).is_ok());
        if !is_certified {
            return Err(self.uncertified("the last certificate is false"));
        }
        if !self.ledger.adopt(ledger_head) {
            return Err(self.uncertified("the last certificate has other roots than the log gives"));
        }
        self.certified = ledger_head.position;
        Ok(())
    }

    fn uncertified(&self, why: &str) -> Wrong {
        let tip = self.ledger.tip().ledger_head.position;
        Wrong::Between(self.certified.next().min(tip), tip, why.into())
    }
}
