//! Misbehaviour in lanes: as a hub, as a leader that names batches, and as a voter that is sent their names.

use epochal_protocol::{Block, PublicKey, View};
use epochal_replica::{Action, Audience, BatchName, BatchShard, Message, SiteName, Task};

use crate::byzantine_node::Sending;
use crate::leader::with_forgery;
use crate::{ByzantineNode, Lie};

impl ByzantineNode {
    /// Notes who uses this node as a hub, and answers a leader's names if it claims to lack every batch.
    pub(crate) fn hear_of_lanes(&mut self, from: PublicKey, message: &Message) {
        match message {
            Message::ForHub { .. } => _ = self.hub_users.insert(from),
            Message::Names { proposal, .. } if self.tells(Lie::LackBatches) => {
                let (epoch, block) = (proposal.header.epoch, proposal.header.reference());
                self.outbox.push_front((self.now, (vec![from], Message::Lacking { epoch, block })));
                self.told += 1;
            }
            _ => {}
        }
    }

    /// Keeps the blocks that these actions store. A leader stores its block in the step in which it sends the names.
    pub(crate) fn note_stored(&mut self, actions: &[Action]) {
        self.stored.clear();
        for action in actions {
            if let Action::Store(Task::Append(_, block)) = action {
                self.stored.push(block.clone());
            }
        }
    }

    /// The block that a message of names stands for.
    pub(crate) fn named_block(&self, message: &Message) -> Option<Block> {
        let Message::Names { proposal, .. } = message else { return None };
        self.stored.iter().find(|block| block.proposal.signature == proposal.signature).cloned()
    }

    /// What to send in place of a message, or `None` if this behaviour leaves it alone.
    pub(crate) fn in_lanes(&self, lie: Lie, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        let me = self.node_key.public();
        let messages = match (lie, truth.clone()) {
            // It does not know who leads until it has seen a view begin.
            (Lie::HideBatches, _) if self.view == View(1) => return None,
            (Lie::HideBatches, Message::Batch(_)) => return Some(vec![(self.confidants(), truth.clone())]),
            (Lie::HideBatches, Message::BatchShard(shard)) if shard.header.hub == me => {
                let audience = Audience::Site(SiteName::numbered(u32::MAX as usize));
                return Some(vec![(
                    self.confidants(),
                    Message::BatchShard(BatchShard { audience, ..shard }),
                )]);
            }
            (Lie::SilentRelay | Lie::Withhold, Message::BatchShard(shard)) if shard.header.hub != me => {
                Vec::new()
            }
            (Lie::BadStripes, Message::BatchShard(shard)) => {
                let bytes = shard.bytes.iter().map(|byte| !byte).collect();
                vec![Message::BatchShard(BatchShard { bytes, ..shard })]
            }
            (Lie::BadRequests, Message::Batch(batch)) => vec![Message::Batch(with_forgery(&batch)?)],
            (Lie::BadRequests, Message::ForHub { requests, light }) => {
                vec![Message::ForHub { requests: with_forgery(&requests)?, light }]
            }
            (Lie::FalseAge, Message::ForHub { requests, .. }) => {
                vec![Message::ForHub { requests, light: u32::MAX }]
            }
            (Lie::FalseNames, Message::Names { proposal, mut names }) => match proposal.header.view.0 % 2 {
                0 => {
                    let forged = with_forgery(&self.named_block(truth)?.payload)?;
                    let names = vec![BatchName::of_whole(me, &forged)];
                    let proposal = Box::new(self.sign_block(proposal.header, forged.clone())?.proposal);
                    vec![Message::Batch(forged), Message::Names { proposal, names }]
                }
                _ => {
                    names.pop();
                    vec![Message::Names { proposal, names }]
                }
            },
            _ => return None,
        };
        Some(messages.into_iter().map(|message| (to.to_vec(), message)).collect())
    }

    /// Those who will name a hidden batch, and those who would turn to another hub if they missed it.
    fn confidants(&self) -> Vec<PublicKey> {
        let mut keys = self.hub_users.clone();
        keys.extend(
            [self.view, self.view.next()].map(|view| self.committee[self.committee.leader(view)].node_key),
        );
        keys.into_iter().filter(|key| *key != self.node_key.public()).collect()
    }
}
