//! The lie `crowd`: with all its observers, a member asks everyone for blocks, history and state as fast as it can.
//!
//! Nothing that it sends is false. Each key asks again as soon as it is answered, and also on a timer in case it was
//! refused, so every server always has its requests waiting.

use epochal_ledger::{CHUNK_DEPTH, ChunkIndex, Held};
use epochal_protocol::{BlockRef, Epoch, Header, Position, PublicKey, SecretKey};
use epochal_replica::{Message, StateSyncAnswer, StateSyncMessage, Want};

/// As many as the ledger lets one member register.
const OBSERVERS: u8 = 8;
/// The pages of the log that each key has asked for at once.
const PAGES: u64 = 4;

/// The keys of a crowding member's observers. They follow from its node's public key, and so keep no secret.
pub fn observer_keys(node: PublicKey) -> impl Iterator<Item = SecretKey> {
    (0..OBSERVERS).map(move |nth| {
        let mut seed = node.0;
        seed[0] ^= nth;
        SecretKey::from_seed(&seed)
    })
}

/// What one of the crowd's keys asks for. It learns what there is from the blocks that it is sent.
#[derive(Default)]
pub struct Crowder {
    /// The latest block seen, which servers are sure to hold.
    newest: Option<(Epoch, BlockRef)>,
    /// How far the log is known to reach.
    position: Position,
}

impl Crowder {
    /// Whether a message is of a kind that the crowd sends.
    pub fn is_request(message: &Message) -> bool {
        matches!(
            message,
            Message::FetchBlocks { .. }
                | Message::FetchEntries { .. }
                | Message::FetchCheckpoints { .. }
                | Message::StateSync(StateSyncMessage::Ask { .. })
        )
    }

    /// All that one key may have waiting at one server.
    pub fn requests(&self) -> Vec<Message> {
        let checkpoints = Message::FetchCheckpoints { from: Epoch(0), limit: u8::MAX };
        let pages = (1..=PAGES).filter_map(|from| self.entries(Position(from)));
        pages.chain(self.blocks()).chain([checkpoints, chunk(), chunk()]).collect()
    }

    /// Takes note of a message. If it is an answer, returns what to ask its sender next.
    pub fn hear(&mut self, message: &Message) -> Option<Message> {
        match message {
            Message::Block(block) => {
                let was_asked_for = self.newest == Some((block.header().epoch, block.header().reference()));
                self.see(block.header());
                if was_asked_for { self.blocks() } else { None }
            }
            Message::Shard(shard) => {
                self.see(&shard.proposal.header);
                None
            }
            Message::Entries { from, proved: Some(_), .. } => self.entries(*from),
            Message::StateSync(StateSyncMessage::Answer {
                answer: StateSyncAnswer::Chunk { .. }, ..
            }) => Some(chunk()),
            _ => None,
        }
    }

    fn see(&mut self, header: &Header) {
        if self.newest.is_none_or(|(epoch, block)| (epoch, block.height) < (header.epoch, header.height)) {
            self.newest = Some((header.epoch, header.reference()));
        }
        if let Some(commit) = header.justify.vote_data.commits {
            self.position = self.position.max(commit.ledger_head.position);
        }
    }

    fn blocks(&self) -> Option<Message> {
        self.newest.map(|(epoch, newest)| Message::FetchBlocks { epoch, newest, count: u64::MAX })
    }

    fn entries(&self, from: Position) -> Option<Message> {
        (from <= self.position).then_some(Message::FetchEntries {
            from,
            through: self.position,
            under: self.position,
        })
    }
}

/// Asks for the whole of the first chunk of accounts, which is the fullest.
fn chunk() -> Message {
    let want = Want::Chunk(ChunkIndex::FIRST.sibling(CHUNK_DEPTH - 1), Held::default());
    Message::StateSync(StateSyncMessage::Ask { id: 0, at_least: Position(0), want })
}
