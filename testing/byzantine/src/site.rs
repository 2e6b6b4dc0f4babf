//! Lies about where a node runs, and about who relays there.

use epochal_protocol::PublicKey;
use epochal_replica::{Message, PeerStatus, SiteName};

use crate::byzantine_node::Sending;
use crate::{ByzantineNode, Lie};

impl ByzantineNode {
    /// All liars hear the same peers, so they choose the same site to pack.
    pub(crate) fn note_site(&mut self, from: PublicKey, message: &Message) {
        if let Message::Ping(_, status) | Message::Pong(_, status) = message {
            self.first_site = self.first_site.into_iter().chain(status.site).min();
            self.sites.extend(status.site.map(|site| (from, site)));
        }
    }

    /// What to send in place of a message that says where this node is, or of a vote.
    pub(crate) fn be_at_every_site(&self, to: &[PublicKey], truth: &Message) -> Option<Vec<Sending>> {
        let for_peer = |peer: &PublicKey| {
            let mut message = truth.clone();
            let (Message::Ping(_, status) | Message::Pong(_, status)) = &mut message else { return None };
            status.site = self.sites.get(peer).copied();
            Some((vec![*peer], message))
        };
        match truth {
            Message::Vote(_) => Some(vec![(self.other_seats(), truth.clone())]),
            _ => to.iter().map(for_peer).collect(),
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
