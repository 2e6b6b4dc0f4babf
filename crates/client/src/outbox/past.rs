//! An import's one reading of its sender's past, from the newest request down, for the [halves](super::halves) of tags.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::{Outcome, RequestId, Sender, Sequence};
use futures_util::future::try_join_all;

use super::halves::Half;
use super::unknown;
use crate::signer::NO_DEADLINE;
use crate::{Client, Code, Error, StatusResponse, VerifiedReceipt};

/// How many receipts are asked for together.
const AT_ONCE: usize = 256;

enum Found {
    Receipt(Box<VerifiedReceipt>),
    /// The sequence is unused, or went to a proof or a netted set, which a credential that only pays may not read.
    Nothing,
    Missing,
}

pub struct Past<'a> {
    pub client: &'a Client,
    pub sender: Sender,
    pub timeout: Duration,
    /// All from this sequence on has been dealt with.
    pub end: u64,
    /// How many sequences no node had the history for.
    pub unread: u64,
    /// The floor below the last fence that was read, and the sequences that were used between the two.
    pub fenced: Option<(u64, BTreeSet<u64>)>,
    /// Whether [`check_is_waived`] has passed since the last batch was read.
    pub are_gaps_waived: bool,
}

/// Fails unless the governors have waived some history, and an endpoint says that it has all the rest. A node also lacks receipts
/// while it rebuilds, and an import is for good. A missing receipt does not show its position, so the waiver alone cannot tell.
pub async fn check_is_waived(client: &Client, timeout: Duration) -> Result<(), Error> {
    if client.waived(timeout).await?.is_empty() {
        return Err(unknown(
            "the nodes lack some of the sender's receipts, and no history is waived; import again once a node has them, or the \
             governors have run `epochal governor waive-history`",
        ));
    }
    let is_whole = |status: &StatusResponse| {
        serde_json::from_str::<serde_json::Value>(&status.detail).is_ok_and(|detail| detail["whole"] == true)
    };
    match client.status_that(is_whole, timeout).await {
        Err(Error::Unknown { .. }) => Err(unknown(
            "the nodes lack some of the sender's receipts, and none has all the history that is not waived; import again once one \
             of the profile's nodes has caught up and has stopped `rebuilding`",
        )),
        whole => whole.map(drop),
    }
}

impl Past<'_> {
    /// Reads a batch, and returns each half in it with its sequence.
    pub async fn read_on(&mut self) -> Result<Vec<(Sequence, Half)>, Error> {
        let is_voided = |sequence: &u64| {
            self.fenced.as_ref().is_some_and(|(floor, used)| sequence >= floor && !used.contains(sequence))
        };
        let batch = Vec::from_iter((0..self.end).rev().filter(|it| !is_voided(it)).take(AT_ONCE));
        let found = self.read(&batch).await?;
        let missing = found.iter().filter(|it| matches!(it, Found::Missing)).count();
        let were_gaps_waived = std::mem::replace(&mut self.are_gaps_waived, missing > 0);
        if missing > 0 && !were_gaps_waived {
            check_is_waived(self.client, self.timeout).await?;
            // The node may have become whole only now, so the next call reads the same batch again.
            return Ok(Vec::new());
        }
        self.end = batch.last().copied().unwrap_or(0);
        self.unread += missing as u64;
        if missing == AT_ONCE {
            self.pass_missing().await?;
        }
        if missing > 0 {
            // The whole node may have gone down meanwhile, and left the answers to one that rebuilds.
            check_is_waived(self.client, self.timeout).await?;
        }
        let mut halves = Vec::new();
        for saved in found.iter().filter_map(|it| if let Found::Receipt(it) = it { Some(it) } else { None }) {
            if let Outcome::Fenced(fenced) = saved.outcome() {
                let bits = |&(index, word): &(u32, u64)| {
                    let first = fenced.floor.0 + 64 * u64::from(index);
                    (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first + bit)
                };
                self.fenced = Some((fenced.floor.0, fenced.used.iter().flat_map(bits).collect()));
            }
            // A gateway has nonces too, and nearly always a later deadline. It imports its own keys.
            let request = saved.request();
            if request.tag().is_none() && request.deadline() <= Some(NO_DEADLINE) {
                halves.extend(request.nonce().map(|half| (request.id().sequence, half)));
            }
        }
        Ok(halves)
    }

    /// To learn that a receipt is missing takes the whole timeout. So a long run is crossed in strides that double.
    async fn pass_missing(&mut self) -> Result<(), Error> {
        let probes = Vec::from_iter((0..u64::BITS).map_while(|power| self.end.checked_sub(1 << power)));
        let found = self.read(&probes).await?;
        let missing = probes.iter().zip(&found).take_while(|(_, found)| matches!(found, Found::Missing));
        let end = missing.last().map_or(self.end, |(probe, _)| *probe);
        (self.unread, self.end) = (self.unread + self.end - end, end);
        Ok(())
    }

    async fn read(&self, sequences: &[u64]) -> Result<Vec<Found>, Error> {
        let read = async |&sequence: &u64| {
            let id = RequestId { sender: self.sender, sequence: Sequence(sequence) };
            match self.client.receipt(id, self.timeout).await {
                Ok(Some(saved)) => Ok(Found::Receipt(saved.into())),
                Ok(None) | Err(Error::Declined { code: Code::Forbidden, .. }) => Ok(Found::Nothing),
                Err(
                    Error::Unknown { code: Some(Code::HistoryMissing), .. }
                    | Error::Declined { code: Code::HistoryMissing, .. },
                ) => Ok(Found::Missing),
                Err(error) => Err(error),
            }
        };
        try_join_all(sequences.iter().map(read)).await
    }
}
