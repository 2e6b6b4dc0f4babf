//! Fetches pages whose rot only the scrub has met, while the ledger stays open.
//!
//! A repair gives up the ledger first, and never ends if no peer has the page. Here a failure costs nothing, and the scrub's next
//! pass tries again. Peers answer as for a salvage, without proof, and the store writes only a page that has its saved hash.

use std::collections::BTreeMap;

use epochal_ledger::{ChunkIndex, Held, PAGES_PER_CHUNK, PageIndex, zero_page_hash};
use epochal_protocol::{Position, PublicKey};
use epochal_storage::SalvageWant;
use rand::seq::SliceRandom;

use super::message::{StateSyncAnswer, StateSyncMessage, Want};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, Task};

/// How many peers are asked for each chunk.
const SOURCES: usize = 3;
/// Keeps the numbers of its requests apart from those of a sync and of a salvage. The rest of a number names the chunk.
const FIRST_ID: u64 = 1 << 62;

/// For each request, the rotten pages of its chunk, and the peers that have yet to answer.
#[derive(Debug, Default)]
pub(crate) struct Mender(BTreeMap<u64, (Vec<PageIndex>, Vec<PublicKey>)>);

impl Mender {
    /// Asks a few peers for these pages.
    pub fn ask(&mut self, rotten: &[PageIndex], peers: &Peers, out: &mut Outbox) {
        for pages in rotten.chunk_by(|&a, &b| ChunkIndex::of(a) == ChunkIndex::of(b)) {
            tracing::error!(
                first = pages[0].0,
                pages = pages.len(),
                "pages of the state have rotted; check the disk, and the backups: the node will stop when it needs one that no peer has mended"
            );
            let (chunk, mut sources) = (ChunkIndex::of(pages[0]), peers.connected());
            sources.shuffle(&mut out.rng);
            sources.truncate(SOURCES);
            let id = FIRST_ID | chunk.first_page().0;
            for &peer in &sources {
                let nothing = Held::new(vec![zero_page_hash(); PAGES_PER_CHUNK]);
                let want = Want::Salvage(SalvageWant::Pages(chunk, nothing));
                out.send(peer, Message::StateSync(StateSyncMessage::Ask { id, at_least: Position(0), want }));
            }
            self.0.insert(id, (pages.to_vec(), sources));
        }
    }

    /// Whether the request with this number is its own.
    pub fn has_asked(&self, id: u64) -> bool {
        self.0.contains_key(&id)
    }

    /// Gives the store a peer's versions of the rotten pages, once for each time that it was asked.
    pub fn on_answer(&mut self, peer: PublicKey, id: u64, answer: StateSyncAnswer, out: &mut Outbox) {
        if let Some((pages, awaited)) = self.0.get_mut(&id)
            && awaited.extract_if(.., |source| *source == peer).count() > 0
            && let StateSyncAnswer::Salvage(mut offer) = answer
        {
            let copies = pages.iter().filter_map(|&page| Some((page, offer.pages.remove(&(page.0 as u8))?)));
            out.store(Task::RestorePages(copies.collect()));
        }
    }
}
