//! Which sets of queued payments a credential that only pays may name.
//!
//! A set states each payment whole, and the ledger's answer shows whether that was right. So whoever may name any set can test
//! guesses at other clients' payments. The ledger cannot prevent that, since it never sees a credential, and resolvers must name
//! everyone's. The node does, and goes by the entries at the set's positions alone, so its own answer tells nothing of a guess.

use std::collections::BTreeSet;

use epochal_protocol::{Entry, Hash, Operation, Position, Request, Sender, deal_of};

/// The ascending positions of the payments that a request would settle, if it names a set.
pub fn positions_in(request: &Request) -> Option<Vec<Position>> {
    if request.transfer_count() > 0 {
        return None;
    }
    let Operation::SettleNet { payments } = request.operation() else { return None };
    Some(Vec::from_iter(BTreeSet::from_iter(payments.iter().map(|payment| payment.position))))
}

/// What the log has at the positions of one set.
#[derive(Default)]
pub struct Legs {
    own_deals: BTreeSet<Hash>,
    /// The deal of each entry that is no payment of the credential's, if that entry has one.
    others: BTreeSet<Option<Hash>>,
}

impl Legs {
    /// Takes in the entry at one position. A request that was refused is no leg, since anyone can have any deal refused.
    pub fn add(&mut self, entry: &Entry, is_own: impl Fn(Sender) -> bool) {
        let done = entry.request().filter(|(_, outcome)| outcome.is_done());
        match done.map(|(request, _)| (is_own(request.id().sender), request.operation())) {
            Some((true, Operation::Queue { transfer, others, .. })) => {
                self.own_deals.extend(deal_of(transfer, &others))
            }
            Some((false, Operation::Queue { transfer, others, .. })) => {
                _ = self.others.insert(deal_of(transfer, &others))
            }
            _ => _ = self.others.insert(None),
        }
    }

    /// Whether the credential knows every payment already: each is its own, or is in a deal with one of its own.
    pub fn are_all_known(&self) -> bool {
        self.others.iter().all(|deal| deal.is_some_and(|deal| self.own_deals.contains(&deal)))
    }
}
