//! What a worker does with batches. It verifies several together, since a signature costs less in a larger set.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochal_protocol::limits::MAX_EXPANSION;
use epochal_protocol::{Hash, NetworkId, Payload, Request, RequestVerifier, SeededRng};

use super::batch::{BatchHeader, BatchName, join};
use crate::blocks;

/// A batch as it has arrived.
#[derive(Debug)]
pub(crate) enum Arrived {
    Whole(Payload),
    Shards(Box<BatchHeader>, BTreeMap<u16, Bytes>),
}

/// The job of decoding and verifying some batches.
#[derive(Debug, Default)]
pub(crate) struct LaneCheck(pub(super) Vec<(BatchName, Arrived)>);

/// Each batch of a job, unless it is invalid.
#[derive(Debug)]
pub(crate) struct LaneVerdicts(pub(super) Vec<(BatchName, Option<Payload>)>);

impl Arrived {
    pub fn is_complete(&self) -> bool {
        match self {
            Self::Whole(_) => true,
            Self::Shards(header, held) => held.len() >= header.coding.needed.into(),
        }
    }

    fn decode(self) -> Option<Payload> {
        let batch = match self {
            Self::Whole(batch) => batch,
            Self::Shards(header, held) => blocks::rebuild(&header.coding, (header.hash, header.len), &held)?,
        };
        // Names give lengths, and voters bound their sum. So a padded encoding would get an honest leader banned.
        let weight = batch.requests().iter().map(Request::weight).sum();
        let is_compact = (1..=weight).contains(&batch.bytes().len());
        (is_compact && !batch.requests().iter().any(Request::is_costly)).then_some(batch)
    }
}

/// Like [`join`], for a block that a quorum has vouched for. Its batches need not have been verified.
pub(crate) fn join_certified(batches: Vec<Arrived>, payload: (Hash, u32)) -> Option<Payload> {
    join(&batches.into_iter().map(Arrived::decode).collect::<Option<Vec<_>>>()?, payload)
}

impl LaneCheck {
    /// The length of its batches' encodings.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(name, _)| name.len as usize).sum()
    }

    /// The bytes of its requests, or the most that those in shards may have.
    pub fn signed_bytes(&self) -> usize {
        let bytes = |(name, arrived): &(BatchName, Arrived)| match arrived {
            Arrived::Whole(batch) => batch.requests().iter().map(Request::weight).sum(),
            Arrived::Shards(..) => MAX_EXPANSION * name.len as usize,
        };
        self.0.iter().map(bytes).sum()
    }

    /// If they fail together, each is verified alone, so that only the guilty hub is blamed.
    pub fn run(self, network: NetworkId, verifier: RequestVerifier, rng: &mut SeededRng) -> LaneVerdicts {
        let mut batches = Vec::from_iter(self.0.into_iter().map(|(name, arrived)| (name, arrived.decode())));
        let requests = batches.iter().flat_map(|(_, batch)| batch).flat_map(Payload::requests);
        if !Request::all_signed(requests, network, verifier, rng) {
            for (_, batch) in &mut batches {
                batch.take_if(|batch| !Request::all_signed(batch.requests(), network, verifier, rng));
            }
        }
        LaneVerdicts(batches)
    }
}
