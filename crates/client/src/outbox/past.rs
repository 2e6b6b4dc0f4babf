//! An import's one reading of its sender's past, from the newest request down, for the requests that have no tag.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::{Outcome, RequestId, Sender, Sequence};
use futures_util::future::try_join_all;

use super::lost::{check_are_lost, lost_among};
use crate::{Client, Code, Error, VerifiedReceipt};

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
    /// If the last batch had lost receipts, how many entries are waived.
    pub waived: Option<u64>,
}

impl Past<'_> {
    /// Reads a batch, and returns the receipts in it that have no tag.
    pub async fn read_on(&mut self) -> Result<Vec<VerifiedReceipt>, Error> {
        let Self { client, sender, timeout, .. } = *self;
        let is_voided = |sequence: &u64| {
            self.fenced.as_ref().is_some_and(|(floor, used)| sequence >= floor && !used.contains(sequence))
        };
        let mut batch = Vec::from_iter((0..self.end).rev().filter(|it| !is_voided(it)).take(AT_ONCE));
        let end = batch.last().copied().unwrap_or(0);
        // To read a receipt that is missing takes the whole timeout, so within a gap the quick question comes first.
        let mut lost = match self.waived {
            Some(_) => lost_among(client, sender, &batch, timeout).await,
            None => BTreeSet::new(),
        };
        batch.retain(|it| !lost.contains(it));
        let found = self.read(&batch).await?;
        let missing = batch.iter().zip(&found).filter(|(_, found)| matches!(found, Found::Missing));
        let missing = Vec::from_iter(missing.map(|(sequence, _)| *sequence));
        if !missing.is_empty() {
            self.waived = Some(check_are_lost(client, sender, &missing, timeout).await?);
        }
        lost.extend(missing);
        (self.end, self.unread) = (end, self.unread + lost.len() as u64);
        if lost.is_empty() {
            self.waived = None;
        } else if lost.len() == AT_ONCE && self.waived.is_some_and(|entries| self.unread > entries) {
            self.pass_fenced().await;
        }
        let mut untagged = Vec::new();
        for saved in
            found.into_iter().filter_map(|it| if let Found::Receipt(it) = it { Some(it) } else { None })
        {
            if let Outcome::Fenced(fenced) = saved.outcome() {
                let bits = |&(index, word): &(u32, u64)| {
                    let first = fenced.floor.0 + 64 * u64::from(index);
                    (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first + bit)
                };
                self.fenced = Some((fenced.floor.0, fenced.used.iter().flat_map(bits).collect()));
            }
            if saved.request().tags().next().is_none() {
                untagged.push(*saved);
            }
        }
        Ok(untagged)
    }

    /// More sequences are lost than entries, so a lost fence has voided some, and it may have voided billions. They are crossed in
    /// strides that double. All that is passed counts as unread.
    async fn pass_fenced(&mut self) {
        let probes = Vec::from_iter((0..u64::BITS).map_while(|power| self.end.checked_sub(1 << power)));
        let lost = lost_among(self.client, self.sender, &probes, self.timeout).await;
        let end = probes.into_iter().take_while(|probe| lost.contains(probe)).last().unwrap_or(self.end);
        (self.unread, self.end) = (self.unread + self.end - end, end);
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
