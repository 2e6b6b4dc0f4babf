//! Counts the transfers and the refusals in the log, as this node commits it.

use epochal_protocol::{Entry, Outcome, Refusal, Sender};

/// The counts since the node started. They hold no amount and no account.
#[derive(Clone)]
pub struct Tally {
    /// Transfers that were made: alone, in batches, as returns, or by accepting a hold.
    pub transfers: u64,
    /// Requests, and transfers within batches, that were refused. There are few reasons, so a list is quickest.
    pub refusals: Vec<(Refusal, u64)>,
}

impl Default for Tally {
    fn default() -> Self {
        // A sum over the refusals would have no value until the first, unless one series were there at zero.
        Self { transfers: 0, refusals: vec![(Refusal::InsufficientFunds, 0)] }
    }
}

impl Tally {
    /// Counts a committed entry. It decodes no batch, since it runs on the replica's thread.
    pub fn add(&mut self, entry: &Entry) {
        let Some((request, outcome)) = entry.request() else { return };
        match outcome {
            Outcome::Refused(reason) | Outcome::BatchRefused(_, reason) => self.refused(*reason),
            Outcome::PartlyRefused(refused) => {
                self.transfers += request.transfer_count().saturating_sub(refused.len()) as u64;
                refused.iter().for_each(|(_, reason)| self.refused(*reason));
            }
            _ if request.transfer_count() > 0 => self.transfers += request.transfer_count() as u64,
            Outcome::Done | Outcome::Resolved(_) if matches!(request.id().sender, Sender::Client(_)) => {
                self.transfers += match request.operation() {
                    epochal_protocol::Operation::SettleNet { payments } => payments.len(),
                    _ => (0..2).filter_map(|index| entry.payment(index)).count(),
                } as u64;
            }
            _ => {}
        }
    }

    fn refused(&mut self, reason: Refusal) {
        match self.refusals.iter_mut().find(|(known, _)| *known == reason) {
            Some((_, count)) => *count += 1,
            None => self.refusals.push((reason, 1)),
        }
    }
}
