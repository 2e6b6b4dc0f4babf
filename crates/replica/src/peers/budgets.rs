//! How much a node reads of each member, in each [class](TrafficClass) of traffic.
//!
//! Time gives each member a little. Beyond that, a class's budget follows the work that the class is for: the blocks that this node
//! proposes, the blocks that it sees proposed, and the answers that it has asked for. A member that has spent a budget is read more
//! slowly in that class alone, and nothing of it is dropped here.

use std::collections::BTreeSet;

use epochal_flow::Budget;
use epochal_protocol::limits::{MAX_RELAY_BYTES, WINDOW};
use epochal_protocol::{PublicKey, Time};

use super::table::Peers;
use super::weights::FlowKey;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::streams::TrafficClass;

/// Each byte that is proposed earns so many. Requests are sent again to each new leader, and a block may come both in shards and whole.
const PER_PROPOSED_BYTE: usize = 4;
/// What a Byzantine leader can make an honest relay send in one view, to all seats together. Each seat allows for its part of that
/// every second, since it may never see the blocks proposed.
const RELAYED_IN_A_VIEW: usize = WINDOW as usize * MAX_RELAY_BYTES;
/// That part is at least this, which leaves room for the overdue lists of all a member's observers.
const LEAST_RATE: usize = 1 << 20;
/// More than the queues of a stream can have gathered while its link stood still.
const BACKLOG_BYTES: usize = 32 << 20;

/// Whose budget a peer draws on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Payer {
    /// A node that may come to vote. No other key can spend what it has.
    Node(PublicKey),
    /// All the observers of one member.
    Observers(FlowKey),
}

/// Every member's budget in every class.
#[derive(Debug)]
pub(crate) struct Budgets {
    by_class: [Budget<Payer>; TrafficClass::ALL.len()],
    observers: BTreeSet<PublicKey>,
}

impl Default for Budgets {
    fn default() -> Self {
        let by_class = TrafficClass::ALL.map(|class| match class {
            TrafficClass::Votes => Budget::new(BACKLOG_BYTES, 4 << 20),
            TrafficClass::Requests => Budget::new(1 << 20, 256 << 10),
            TrafficClass::Payloads | TrafficClass::CatchUp => Budget::new(BACKLOG_BYTES, LEAST_RATE),
        });
        Self { by_class, observers: BTreeSet::new() }
    }
}

impl Budgets {
    /// Takes the size of the committee, and the keys that can never vote. A node key that waits to take over a seat is not one.
    pub fn set_members(&mut self, seats: usize, observers: impl Iterator<Item = PublicKey>) {
        self.observers = observers.collect();
        for class in [TrafficClass::Payloads, TrafficClass::CatchUp] {
            self.of(class).set_rate((RELAYED_IN_A_VIEW / seats).max(LEAST_RATE));
        }
    }

    /// This node has proposed so many bytes.
    pub fn on_published(&mut self, now: Time, bytes: usize) {
        self.of(TrafficClass::Requests).add_for_all(now, PER_PROPOSED_BYTE * bytes);
    }

    /// It has seen the present or the next leader propose so many.
    pub fn on_proposed(&mut self, now: Time, bytes: usize) {
        let class = TrafficClass::Payloads;
        self.of(class).add_for_all(now, PER_PROPOSED_BYTE * class.cost(bytes));
    }

    /// It has asked a peer for an answer of this class.
    pub fn on_asked(&mut self, now: Time, peers: &Peers, peer: &PublicKey, class: TrafficClass) {
        let payer = self.payer(peers, peer);
        self.of(class).add_for(now, payer, MAX_MESSAGE_BYTES);
    }

    /// Charges a peer for a message of this length, or else says when to try again.
    pub fn pay(
        &mut self,
        now: Time,
        peers: &Peers,
        peer: &PublicKey,
        class: TrafficClass,
        length: usize,
    ) -> Result<(), Time> {
        let payer = self.payer(peers, peer);
        self.of(class).pay(now, payer, class.cost(length))
    }

    fn of(&mut self, class: TrafficClass) -> &mut Budget<Payer> {
        &mut self.by_class[class as usize]
    }

    pub fn payer(&self, peers: &Peers, peer: &PublicKey) -> Payer {
        if self.observers.contains(peer) {
            Payer::Observers(peers.flow(peer).key)
        } else {
            Payer::Node(*peer)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::node;

    const NOW: Time = Time(1_000_000_000);

    /// Spends all that a peer has in each class, and returns how many mebibytes that was.
    fn spend(budgets: &mut Budgets, peer: u16) -> [usize; 4] {
        let peers = Peers::new(Vec::new());
        TrafficClass::ALL.map(|class| {
            std::iter::from_fn(|| budgets.pay(NOW, &peers, &node(peer), class, 1 << 20).ok()).count()
        })
    }

    #[test]
    fn each_kind_of_work_adds_to_the_budget_of_its_own_class() {
        let mut budgets = Budgets::default();
        assert_eq!(spend(&mut budgets, 1), [33, 33, 2, 33]);
        budgets.on_published(NOW, 1 << 20);
        assert_eq!(spend(&mut budgets, 1), [0, 0, 4, 0]);
        budgets.on_proposed(NOW, 1 << 20);
        assert_eq!(spend(&mut budgets, 1), [0, 4, 0, 0]);
        for asked in [1, 2] {
            budgets.on_asked(NOW, &Peers::new(Vec::new()), &node(asked), TrafficClass::CatchUp);
        }
        assert_eq!(spend(&mut budgets, 1), [0, 0, 0, 4]);
    }

    #[test]
    fn observers_share_one_budget_and_cannot_spend_a_validators() {
        let mut budgets = Budgets::default();
        budgets.set_members(4, [8, 9].map(node).into_iter());
        let [first, second, validator] = [8, 9, 1].map(|peer| spend(&mut budgets, peer));
        assert_eq!([second, validator], [[0; 4], first]);
    }
}
