//! Divides the replica's thread among the members whose messages wait for it.
//!
//! A link's credit bounds the bytes that wait, and not what they cost. So each member is charged the time that its messages
//! have taken, however many keys it sends them with, and a turn handles only so much before the replica advances.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_flow::{FairQueue, Flow};
use epochal_protocol::PublicKey;
use epochal_replica::streams::TrafficClass;

/// A turn takes no more messages once they have taken this long.
const TURN: Duration = Duration::from_millis(20);
/// For each unit of weight. A seat of mean weight has about a millisecond in each round.
const QUANTUM_NANOS: u32 = 1000;

/// What has come from peers and has yet to be handled. Each peer's items keep their order, except that its votes pass its other messages.
pub struct Shares<T> {
    queue: FairQueue<u64, (PublicKey, T)>,
    waiting: BTreeMap<PublicKey, Waiting>,
}

/// One peer's part of the queue. It is kept until none of the peer's items waits.
struct Waiting {
    flow: Flow<u64>,
    count: usize,
    /// Whether one of them was of the kind that nothing may pass.
    is_in_order: bool,
}

impl<T> Default for Shares<T> {
    fn default() -> Self {
        Self { queue: FairQueue::new(QUANTUM_NANOS, usize::MAX), waiting: BTreeMap::new() }
    }
}

impl<T> Shares<T> {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Queues a message under its member's `flow`.
    pub fn push(&mut self, peer: PublicKey, flow: Flow<u64>, class: TrafficClass, item: T) {
        let waiting = self.count(peer, flow);
        let (flow, passes) = (waiting.flow, class == TrafficClass::Votes && !waiting.is_in_order);
        self.queue.push_or_pass(flow, (peer, item), 1, passes);
    }

    /// Queues the news that a link has come or gone, which passes nothing and which nothing may pass.
    pub fn push_in_order(&mut self, peer: PublicKey, flow: Flow<u64>, item: T) {
        let waiting = self.count(peer, flow);
        waiting.is_in_order = true;
        let flow = waiting.flow;
        self.queue.push(flow, (peer, item), 1);
    }

    fn count(&mut self, peer: PublicKey, flow: Flow<u64>) -> &mut Waiting {
        let waiting = self.waiting.entry(peer).or_insert(Waiting { flow, count: 0, is_in_order: false });
        waiting.count += 1;
        waiting
    }

    /// Has one turn's worth of items handled. `handle` returns how long each took.
    pub fn serve(&mut self, mut handle: impl FnMut(T) -> Duration) {
        let mut spent = Duration::ZERO;
        while spent < TURN
            && let Some((flow, (peer, item))) = self.queue.pop()
        {
            let Waiting { count, .. } = self.waiting.get_mut(&peer).expect("its item was counted");
            *count -= 1;
            if *count == 0 {
                self.waiting.remove(&peer);
            }
            let took = handle(item);
            self.queue.charge(flow, took.as_nanos() as usize);
            spent += took;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(key: u64) -> Flow<u64> {
        Flow { key, weight: 1024 }
    }

    #[test]
    fn a_flood_of_costly_messages_from_many_keys_makes_no_turn_long_and_holds_up_no_other_member() {
        const COSTLY: Duration = Duration::from_millis(5);
        const CHEAP: Duration = Duration::from_micros(50);
        let mut shares = Shares::default();
        for key in 0..90 {
            (0..240).for_each(|_| {
                shares.push(PublicKey([key; 32]), member(u64::from(key / 9)), TrafficClass::Votes, COSTLY)
            });
        }
        (0..100).for_each(|_| shares.push(PublicKey([99; 32]), member(99), TrafficClass::Votes, CHEAP));
        let mut handled = Vec::new();
        for _ in 0..6 {
            let before = handled.len();
            shares.serve(|cost| {
                handled.push(cost);
                cost
            });
            assert!(handled[before..].iter().sum::<Duration>() <= TURN + COSTLY);
        }
        assert_eq!(handled.iter().filter(|&&cost| cost == CHEAP).count(), 100);
    }

    #[test]
    fn a_vote_passes_its_peers_blocks_but_not_the_news_of_its_link() {
        let (mut shares, peer, mut handled) = (Shares::default(), PublicKey::ZERO, Vec::new());
        shares.push(peer, member(1), TrafficClass::Payloads, "block");
        shares.push(peer, member(1), TrafficClass::Votes, "vote");
        shares.push_in_order(peer, member(1), "reconnected");
        shares.push(peer, member(1), TrafficClass::Votes, "later vote");
        shares.serve(|item| {
            handled.push(item);
            Duration::ZERO
        });
        assert_eq!(handled, ["vote", "block", "reconnected", "later vote"]);
    }

    #[test]
    fn a_peers_items_keep_their_order_when_its_member_changes() {
        let (mut shares, peer, mut handled) = (Shares::default(), PublicKey::ZERO, Vec::new());
        [(2, 0), (2, 1), (1, 2)]
            .into_iter()
            .for_each(|(key, item)| shares.push(peer, member(key), TrafficClass::Votes, item));
        shares.serve(|item| {
            handled.push(item);
            TURN / 4
        });
        assert_eq!(handled, [0, 1, 2]);
        assert!(shares.is_empty() && shares.waiting.is_empty());
    }
}
