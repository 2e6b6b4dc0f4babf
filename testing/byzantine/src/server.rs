//! Misbehaviour in what a node serves to peers and clients.

use std::sync::Arc;

use epochal_protocol::{Content, Entry, Outcome, PublicKey, Refusal, Time, View, codec};
use epochal_replica::{Message, PeerStatus, Response, StateSyncMessage};

use crate::byzantine_node::Sending;
use crate::{ByzantineNode, Lie};

/// Rival histories take this many lengths in turn, so that some end before the genuine history, some with it and
/// some after.
const RIVAL_LENGTHS: usize = 3;

impl ByzantineNode {
    /// What to send in place of a message, or `None` if this behaviour leaves it alone. The node's own blocks do
    /// not come here.
    pub(crate) fn as_server(&self, lie: Lie, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        use Message::*;
        let message = match (lie, truth) {
            (
                Lie::Withhold,
                Block(_)
                | Shard(_)
                | Entries { .. }
                | Checkpoints(_)
                | StateSync(StateSyncMessage::Answer { .. }),
            ) => None,
            (Lie::SilentRelay, Shard(shard)) if !self.leads(shard.proposal.header.view) => None,
            (Lie::BadStripes, Shard(shard)) => {
                let bytes = shard.bytes.iter().map(|byte| !byte).collect();
                Some(Shard(epochal_replica::Shard { bytes, ..shard.clone() }))
            }
            (
                Lie::CorruptChunks,
                Entries { proved: Some(_), .. } | StateSync(StateSyncMessage::Answer { .. }),
            ) => Some(corrupt(truth)?),
            (Lie::StaleKeys, Checkpoints(_)) => Some(Checkpoints(self.rival_checkpoints())),
            _ => return None,
        };
        Some(message.map(|message| (to.to_vec(), message)).into_iter().collect())
    }

    pub(crate) fn forge_answer(&mut self, answer: &mut Response) {
        let (forges, stale) = (self.tells(Lie::ForgeReads), self.tells(Lie::StaleKeys));
        match answer {
            Response::Balance(balance, _) if forges => {
                balance.proof.leaf.chunks_mut(32).for_each(|record| record[3] ^= 1);
            }
            Response::Receipt(receipt) if forges => overturn(&mut receipt.entry),
            Response::Log(page) if forges => page.proved.entries.iter_mut().for_each(overturn),
            Response::Receipt(receipt) if stale => {
                overturn(&mut receipt.entry);
                let mut seatings = self.checkpoints.values();
                let rival =
                    seatings.find_map(|seating| self.retired_keys.rival_receipt(seating, &receipt.entry));
                *receipt = rival.unwrap_or(receipt.clone());
            }
            Response::Checkpoints { page, .. } if stale => *page = self.rival_checkpoints(),
            _ => return,
        }
        self.told += 1;
    }

    pub(crate) fn spread_rival_history(&mut self) {
        let rival = if self.tells(Lie::StaleKeys) { self.rival_checkpoints() } else { Vec::new() };
        let Some(last) = rival.last().map(|certified| &certified.checkpoint) else { return };
        let theirs = PeerStatus {
            epoch: last.epoch().next(),
            checkpoint: last.digest(),
            view: View(1),
            can_lead: true,
            can_vote: true,
            delay_ms: 0,
            clock: Time(0),
            is_whole: true,
            sync_ms: 0,
            is_short_of_shards: false,
            site: None,
            floor: Default::default(),
        };
        self.announce(Message::Checkpoints(rival));
        self.announce(Message::Pong(None, theirs));
    }

    /// A rival history. Successive calls fork at each known checkpoint in turn.
    fn rival_checkpoints(&self) -> Vec<Arc<epochal_protocol::CertifiedCheckpoint>> {
        let (turn, forks) = (self.told as usize, self.checkpoints.len());
        let fork = self.checkpoints.values().nth(turn / RIVAL_LENGTHS % forks).expect("within the count");
        self.retired_keys.rival_history(fork, 1 + turn % RIVAL_LENGTHS).into_iter().map(Arc::new).collect()
    }
}

/// Turns a successful outcome into a refusal, and any other into a success.
fn overturn(entry: &mut Entry) {
    if let Content::Request { outcome, .. } = &mut entry.content {
        *outcome = match outcome {
            Outcome::Done => Outcome::Refused(Refusal::InsufficientFunds),
            _ => Outcome::Done,
        };
    }
}

/// Flips the first bit from the middle on that leaves the message well formed.
fn corrupt(truth: &Message) -> Option<Message> {
    let bytes = codec::encode(truth);
    (bytes.len() / 2..bytes.len()).take(64).find_map(|at| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        codec::decode(&bytes).ok()
    })
}
