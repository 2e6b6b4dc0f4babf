//! Divides the replica's thread among the members whose messages wait for it.
//!
//! A link's credit bounds the bytes that wait, and not what they cost. So each member is charged the time that its messages
//! have taken, however many keys it sends them with, and a turn handles only so much before the replica advances.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_flow::{FairQueue, Flow};
use epochal_protocol::PublicKey;

/// A turn takes no more messages once they have taken this long.
const TURN: Duration = Duration::from_millis(20);
/// For each unit of weight. A seat of mean weight has about a millisecond in each round.
const QUANTUM_NANOS: u32 = 1000;

/// What has come from peers and has yet to be handled. Each peer's items keep their order.
pub struct Shares<T> {
    queue: FairQueue<u64, (PublicKey, T)>,
    /// The flow under which each peer's items wait, and how many do. It changes only once none does.
    waiting: BTreeMap<PublicKey, (Flow<u64>, usize)>,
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

    /// Queues an item under its member's `flow`.
    pub fn push(&mut self, peer: PublicKey, flow: Flow<u64>, item: T) {
        let (flow, count) = self.waiting.entry(peer).or_insert((flow, 0));
        *count += 1;
        self.queue.push(*flow, (peer, item), 1);
    }

    /// Has one turn's worth of items handled. `handle` returns how long each took.
    pub fn serve(&mut self, mut handle: impl FnMut(T) -> Duration) {
        let mut spent = Duration::ZERO;
        while spent < TURN
            && let Some((flow, (peer, item))) = self.queue.pop()
        {
            let (_, count) = self.waiting.get_mut(&peer).expect("its item was counted");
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
            (0..240).for_each(|_| shares.push(PublicKey([key; 32]), member(u64::from(key / 9)), COSTLY));
        }
        (0..100).for_each(|_| shares.push(PublicKey([99; 32]), member(99), CHEAP));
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
    fn a_peers_items_keep_their_order_when_its_member_changes() {
        let (mut shares, peer, mut handled) = (Shares::default(), PublicKey::ZERO, Vec::new());
        [(2, 0), (2, 1), (1, 2)].into_iter().for_each(|(key, item)| shares.push(peer, member(key), item));
        shares.serve(|item| {
            handled.push(item);
            TURN / 4
        });
        assert_eq!(handled, [0, 1, 2]);
        assert!(shares.is_empty() && shares.waiting.is_empty());
    }
}
