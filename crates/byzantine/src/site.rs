//! Lies about where a node runs, and about who relays there.

use epochal_protocol::PublicKey;
use epochal_replica::{Message, PeerStatus, SiteName};

use crate::byzantine_node::Sending;
use crate::{ByzantineNode, Lie};

impl ByzantineNode {
    /// All liars hear the same peers, so they choose the same site to pack.
    pub(crate) fn note_site(&mut self, message: &Message) {
        if let Message::Ping(_, status) | Message::Pong(_, status) = message {
            self.first_site = self.first_site.into_iter().chain(status.site).min();
        }
    }

    /// What to send in place of a message, or `None` if this behaviour leaves it alone.
    pub(crate) fn lie_about_site(&self, lie: Lie, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        let moved = |status: &PeerStatus| {
            let [a, b, c, d, ..] = self.node_key.public().0;
            let invented = SiteName::numbered(u32::from_le_bytes([a, b, c, d]) as usize);
            PeerStatus {
                site: if lie == Lie::PackSite { self.first_site } else { Some(invented) },
                ..*status
            }
        };
        let message = match truth {
            Message::Ping(nonce, status) => Message::Ping(*nonce, moved(status)),
            Message::Pong(nonce, status) => Message::Pong(*nonce, moved(status)),
            Message::Relayers { epoch, seats } if lie == Lie::PackSite => {
                let seats = self.committee.indices().filter(|seat| !seats.contains(seat)).collect();
                Message::Relayers { epoch: *epoch, seats }
            }
            _ => return None,
        };
        Some(vec![(to.to_vec(), message)])
    }
}
