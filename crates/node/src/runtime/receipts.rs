//! Puts receipts in the form in which a stream of batches sends them, with one proof for neighbours in the log.
//!
//! They are encoded at once. So what a caller leaves unread holds on to no block, and takes the memory that its credit stands for.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use epochal_api::receipt_batch::Group;
use epochal_flow::CreditCharge;
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{Entry, Outcome, Receipt, codec};
use epochal_replica::Receipts;
use foldhash::fast::RandomState;
use tokio::time::Instant;

use crate::limits;
use crate::runtime::delivery::{Delivery, Proved};
use crate::runtime::mailbox::Address;

/// About what an entry takes beside its request.
const ENTRY_BYTES: usize = 40;
/// About what a proof takes.
const PROOF_BYTES: usize = 768;
/// A group is closed at this size, so that no response is much longer than it should be.
const GROUP_BYTES: usize = limits::RESPONSE_BYTES / 2;

/// The receipts of one commit, on their way to the streams of one thread.
pub struct Groups<'a> {
    receipts: &'a Receipts,
    commit_proof: Bytes,
    /// By the id of their stream's address.
    open: HashMap<usize, Open, RandomState>,
}

struct Open {
    stream: Address<Delivery>,
    /// The places of its entries among the commit's receipts.
    runs: Vec<Range<usize>>,
    tags: Vec<u64>,
    read_at: Vec<(Instant, usize)>,
    bytes: usize,
    charge: CreditCharge,
}

impl<'a> Groups<'a> {
    pub fn new(receipts: &'a Receipts) -> Self {
        Self {
            receipts,
            commit_proof: codec::encode(receipts.commit_proof()).into(),
            open: HashMap::default(),
        }
    }

    /// Adds the receipt at this place, for the call with this tag. Places must come in ascending order.
    pub fn add(
        &mut self,
        nth: usize,
        stream: Address<Delivery>,
        tag: u64,
        read_at: Instant,
        mut charge: CreditCharge,
    ) {
        let (entries, id) = (self.receipts.entries(), stream.id());
        let group = self.open.entry(id).or_insert_with(|| {
            let (runs, tags, read_at) = Default::default();
            Open { stream, runs, tags, read_at, bytes: 0, charge: charge.split_off(0) }
        });
        match group.runs.last_mut() {
            Some(run) if run.end == nth && entries[nth - 1].position.next() == entries[nth].position => {
                run.end += 1
            }
            _ => {
                group.runs.push(nth..nth + 1);
                group.bytes += PROOF_BYTES;
            }
        }
        match group.read_at.last_mut() {
            Some((latest, calls)) if *latest == read_at => *calls += 1,
            _ => group.read_at.push((read_at, 1)),
        }
        group.tags.push(tag);
        group.charge.merge(charge);
        group.bytes += bytes_of(&entries[nth]);
        if group.bytes >= GROUP_BYTES {
            let full = self.open.remove(&id).expect("it is open");
            self.send(full);
        }
    }

    /// Sends each stream what is left for it.
    pub fn finish(mut self) {
        std::mem::take(&mut self.open).into_values().for_each(|group| self.send(group));
    }

    fn send(&self, Open { stream, runs, tags, read_at, mut charge, .. }: Open) {
        let encode =
            |run: Range<usize>| encode_run(&self.receipts.entries()[run.clone()], &self.receipts.prove(run));
        let group = Group {
            commit_proof: self.commit_proof.clone(),
            runs: runs.into_iter().map(encode).collect(),
            tags,
        };
        charge.park();
        stream.send(Delivery::Receipts(Proved { group, read_at, _charge: charge }));
    }
}

/// The group of one receipt.
pub fn alone(tag: u64, Receipt { entry, proof, commit_proof }: Receipt) -> Group {
    Group {
        commit_proof: codec::encode(&commit_proof).into(),
        runs: vec![encode_run(&[entry], &proof)],
        tags: vec![tag],
    }
}

/// The encoding of a [`ProvedEntries`](epochal_protocol::ProvedEntries), in a buffer of just that size.
fn encode_run(entries: &[Entry], proof: &RangeProof) -> Bytes {
    let run = (entries, proof);
    let mut bytes = Vec::with_capacity(borsh::object_length(&run).expect("counting cannot fail"));
    borsh::to_writer(&mut bytes, &run).expect("encoding into memory cannot fail");
    bytes.into()
}

fn bytes_of(entry: &Entry) -> usize {
    match entry.request() {
        // Only a fence's outcome can be much larger than its request.
        Some((request, Outcome::Fenced(found))) => {
            ENTRY_BYTES + request.bytes().len() + size_of_val(&*found.used)
        }
        Some((request, _)) => ENTRY_BYTES + request.bytes().len(),
        None => ENTRY_BYTES,
    }
}
