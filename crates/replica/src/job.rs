//! Work that needs no state, and so can be done on another core.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochal_protocol::limits::MAX_EXPANSION;
use epochal_protocol::{
    BatchVerifier, BlockRef, Committee, Header, Invalid, LedgerHead, NetworkId, Payload, Position,
    ProvedEntries, PublicKey, Qc, Request, SeededRng, SignatureCache, Time, Verified,
};
use rand::SeedableRng;

use crate::Message;
use crate::blocks::{self, BlockBody, IdleWorkers, PayloadPart, Relays, Verdict};
use crate::mempool::{BatchCheck, CheckedBatch, Forward};
use crate::sync::state::{StateSyncJob, StateSyncJobResult};

/// A piece of work for a worker thread, such as verifying signatures or decoding shards. It carries all its inputs,
/// including its randomness, so its result does not depend on where or when it runs.
#[derive(Debug)]
pub struct Job {
    network: NetworkId,
    signatures: SignatureCache,
    began: Time,
    rng: Box<SeededRng>,
    work: Work,
}

#[derive(Debug)]
pub(crate) enum Work {
    Payload(BlockRef, Payload),
    Shards(BlockRef, Box<Header>, BTreeMap<u16, Bytes>),
    /// Shards that need only be decoded.
    CertifiedShards(BlockRef, Box<Header>, BTreeMap<u16, Bytes>),
    PayloadPart(BlockRef, PayloadPart),
    /// The ticket, and the batches to encode for the leader.
    Forwards(u64, Vec<Forward>),
    /// A QC that a peer has sent alone.
    Qc(PublicKey, Arc<Qc>, Arc<Committee>),
    Requests(Checker, Vec<Request>),
    Batch(BatchCheck),
    /// The ticket, requests and relays of a block of our own.
    Build(u64, Arc<Vec<Request>>, Relays),
    Entries(Position, ProvedEntries, LedgerHead),
    StateSync(StateSyncJob),
}

/// Who wants requests checked.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Checker {
    Mempool { job: u64 },
    ProposalQueue,
    Overdue,
}

/// The result of a [`Job`], to be given back in [`Event::JobDone`](crate::Event::JobDone).
#[derive(Debug)]
pub struct JobResult {
    pub(crate) finding: Finding,
    /// When the replica asked for it.
    pub(crate) began: Time,
    /// How long the job waited for a processor. Whoever runs the job fills this in, if it can tell.
    pub waited: Duration,
}

/// What a worker has after one [step](Job::step) of a job.
#[derive(Debug)]
pub enum JobStep {
    /// The job is finished.
    Done(JobResult),
    /// It has been split into these jobs, which can run at the same time.
    Split(Vec<Job>),
    /// This was one part of a job that was split, and another part will bring the result.
    PartDone,
}

#[derive(Debug)]
pub(crate) enum Finding {
    Payload(BlockRef, Verdict),
    Forwards(u64, Vec<Message>),
    Qc(PublicKey, Result<Box<Verified<Qc>>, Invalid>),
    Requests(Checker, Vec<Result<Verified<Request>, Request>>),
    Batch(CheckedBatch),
    Built(u64, BlockBody),
    /// The entries from this position on, unless their proof failed.
    Entries(Position, Option<ProvedEntries>),
    StateSync(StateSyncJobResult),
}

impl Job {
    pub(crate) fn new(
        network: NetworkId,
        signatures: &SignatureCache,
        began: Time,
        rng: &mut SeededRng,
        work: Work,
    ) -> Self {
        Self { network, signatures: signatures.clone(), began, rng: Box::new(SeededRng::from_rng(rng)), work }
    }

    /// Its kind.
    pub fn kind(&self) -> (&'static str, usize) {
        match &self.work {
            Work::Payload(_, p) => ("block", p.requests().len()),
            Work::PayloadPart(..) => ("part", 0),
            Work::Shards(..) => ("shards", 0),
            Work::Requests(_, r) => ("admit", r.len()),
            Work::Batch(b) => ("lead", b.bytes() / 150),
            Work::Build(_, r, _) => ("build", r.len()),
            Work::Forwards(..) => ("fwd", 0),
            _ => ("other", 0),
        }
    }

    /// Whether a vote or a block waits for this job. Other jobs only add to the load, so it should run before them.
    pub fn is_urgent(&self) -> bool {
        (crate::probe::knob("fifo") && matches!(self.work, Work::Requests(..) | Work::Batch(..))) || matches!(
            self.work,
            Work::Payload(..)
                | Work::Shards(..)
                | Work::CertifiedShards(..)
                | Work::PayloadPart(..)
                | Work::Build(..)
                | Work::Forwards(..)
                | Work::Qc(..)
        )
    }

    /// The bytes of requests whose signatures it checks.
    pub fn signed_bytes(&self) -> usize {
        match &self.work {
            Work::Payload(_, payload) => payload.requests().iter().map(Request::weight).sum(),
            // Its requests are not known yet, and may be up to this long.
            Work::Shards(_, header, _) => MAX_EXPANSION * header.payload_len as usize,
            Work::Requests(_, requests) => requests.iter().map(|request| request.bytes().len()).sum(),
            Work::Batch(check) => check.bytes(),
            Work::PayloadPart(_, part) => part.bytes(),
            Work::CertifiedShards(..)
            | Work::Build(..)
            | Work::Forwards(..)
            | Work::Qc(..)
            | Work::Entries(..)
            | Work::StateSync(_) => 0,
        }
    }

    /// Does all the work on this thread, with the portable verifier.
    ///
    /// # Panics
    /// If the job came from a [`JobStep::Split`].
    pub fn run(self) -> JobResult {
        match self.step(BatchVerifier::Portable, IdleWorkers::default()) {
            JobStep::Done(result) => result,
            JobStep::Split(_) | JobStep::PartDone => panic!("a part of a job has no result of its own"),
        }
    }

    /// Does the work, or splits it if it is a large block's and other workers are idle. The verifier and the number of
    /// workers change how long that takes, and not the result.
    pub fn step(mut self, batches: BatchVerifier, idle_workers: IdleWorkers) -> JobStep {
        let verifier = self.signatures.verifier(batches, self.began);
        let finding = match self.work {
            Work::Shards(at, header, held) => match blocks::decode(&header, &held) {
                Some(payload) => {
                    return Self { work: Work::Payload(at, payload), ..self }.step(batches, idle_workers);
                }
                None => Finding::Payload(at, Verdict::Undecodable),
            },
            Work::CertifiedShards(at, header, held) => Finding::Payload(
                at,
                blocks::decode(&header, &held).map_or(Verdict::Undecodable, Verdict::Valid),
            ),
            Work::Payload(at, payload) => {
                let part = |part| {
                    Self::new(
                        self.network,
                        &self.signatures,
                        self.began,
                        &mut self.rng,
                        Work::PayloadPart(at, part),
                    )
                };
                let mut parts: Vec<_> =
                    PayloadPart::split(payload, idle_workers).into_iter().map(part).collect();
                return if parts.len() == 1 {
                    parts.remove(0).step(batches, idle_workers)
                } else {
                    JobStep::Split(parts)
                };
            }
            Work::PayloadPart(at, part) => match part.verify(self.network, verifier, &mut self.rng) {
                Some(verdict) => Finding::Payload(at, verdict),
                None => return JobStep::PartDone,
            },
            Work::Qc(from, qc, committee) => {
                Finding::Qc(from, Arc::unwrap_or_clone(qc).verify(&committee).map(Box::new))
            }
            Work::Forwards(ticket, batches) => {
                Finding::Forwards(ticket, batches.iter().map(Forward::encode).collect())
            }
            Work::Requests(checker, requests) => Finding::Requests(
                checker,
                Request::verify_each_with(requests, self.network, verifier, &mut self.rng),
            ),
            Work::Batch(check) => Finding::Batch(check.run(self.network, verifier, &mut self.rng)),
            Work::Build(ticket, requests, relays) => {
                Finding::Built(ticket, BlockBody::new(&requests, relays))
            }
            Work::Entries(from, proved, ledger_head) => {
                let starts = proved.entries.first().is_some_and(|entry| entry.position == from);
                Finding::Entries(from, (starts && proved.verify(&ledger_head).is_ok()).then_some(proved))
            }
            Work::StateSync(job) => Finding::StateSync(job.run()),
        };
        JobStep::Done(JobResult { finding, began: self.began, waited: Duration::ZERO })
    }
}
