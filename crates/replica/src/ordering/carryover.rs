//! The payloads that miss an epoch's close, kept so that the next epoch can order them without delay.
//!
//! A handover takes four long hops, in which nothing can be ordered. The leader goes on proposing meanwhile. Those blocks
//! change nothing, but every node receives them and verifies their signatures. The next epoch's first leader then proposes
//! the same payloads under headers of its own, and a node that holds one can vote as soon as it sees the header.
//!
//! Whether a payload is valid depends on its bytes alone, so this is only a cache. It gives the old committee no say in the
//! next epoch, and whatever is missing from it takes the usual way.

use epochal_protocol::{Block, Hash, Header, Payload, Request, View};

use crate::limits;

/// Valid payloads, in the order in which they were proposed.
#[derive(Debug, Default)]
pub(crate) struct Carryover {
    payloads: Vec<(Hash, Payload)>,
    weight: usize,
    /// So many at the front have been [taken](Self::take_new).
    taken: usize,
}

impl Carryover {
    /// Takes a block that has just been executed, and whether the epoch `is_closed` on its branch. If it is not, and the
    /// block carries a QC of this epoch, then the close was abandoned or the next epoch is under way. There is `room` for so
    /// much weight in all.
    pub fn on_executed(&mut self, block: &Block, is_closed: bool, room: usize) {
        if is_closed {
            self.keep(block.header(), &block.payload, room);
        } else if block.header().justify.vote_data.view > View(0) {
            *self = Self::default();
        }
    }

    /// Keeps the payload of a valid block that closes the epoch, or follows the one that does. The oldest requests have
    /// waited longest, so it is the later payloads that are left out when there is no room.
    fn keep(&mut self, header: &Header, payload: &Payload, room: usize) {
        let weight: usize = payload.requests().iter().map(Request::weight).sum();
        let has_room = self.payloads.len() < limits::CARRIED_PAYLOADS && self.weight + weight <= room;
        if weight > 0 && has_room && !self.holds(header.payload_hash) {
            self.payloads.push((header.payload_hash, payload.clone()));
            self.weight += weight;
        }
    }

    /// The payload that a header names, if it is kept.
    pub fn get(&self, header: &Header) -> Option<&Payload> {
        let (_, payload) = self.payloads.iter().find(|(hash, _)| *hash == header.payload_hash)?;
        (payload.bytes().len() == header.payload_len as usize).then_some(payload)
    }

    /// Whether a payload with this hash is kept.
    pub fn holds(&self, payload_hash: Hash) -> bool {
        self.payloads.iter().any(|(hash, _)| *hash == payload_hash)
    }

    /// The payloads that have been kept since the last call, for the next epoch's first leader to propose.
    pub fn take_new(&mut self) -> impl Iterator<Item = &Payload> {
        let first = std::mem::replace(&mut self.taken, self.payloads.len());
        self.payloads[first..].iter().map(|(_, payload)| payload)
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::Block;

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::Fixture;

    fn block(fixture: &mut Fixture, client: u8, requests: u64, each: usize) -> Block {
        let payload = Payload::new(&transfers(client, 0..requests, each));
        fixture.block_with(1, fixture.tree.root(), &fixture.root_qc(), payload)
    }

    #[test]
    fn a_payload_is_found_only_by_a_header_that_states_both_its_hash_and_its_length() {
        let (mut fixture, mut carryover) = (Fixture::new(), Carryover::default());
        let [kept, again, other] = [0, 0, 1].map(|client| block(&mut fixture, client, 2, 1));
        carryover.keep(kept.header(), &kept.payload, limits::CARRIED_BYTES);
        assert_eq!(carryover.get(again.header()), Some(&kept.payload));
        assert_eq!(carryover.get(other.header()), None);
        assert_eq!(carryover.get(&Header { payload_len: 1, ..again.header().clone() }), None);
    }

    #[test]
    fn each_payload_is_taken_once_and_in_order() {
        let (mut fixture, mut carryover) = (Fixture::new(), Carryover::default());
        let blocks =
            [(0, 2), (0, 2), (1, 0), (2, 2), (3, 2)].map(|(client, n)| block(&mut fixture, client, n, 1));
        blocks[..4]
            .iter()
            .for_each(|block| carryover.keep(block.header(), &block.payload, limits::CARRIED_BYTES));
        assert!(carryover.take_new().eq([&blocks[0].payload, &blocks[3].payload]));
        carryover.keep(blocks[4].header(), &blocks[4].payload, limits::CARRIED_BYTES);
        assert!(carryover.take_new().eq([&blocks[4].payload]));
    }

    #[test]
    fn a_byzantine_leader_can_leave_only_so_many_payloads_and_so_many_bytes() {
        for (requests, each, expected) in [(1, 1, limits::CARRIED_PAYLOADS), (30, 1024, 3)] {
            let (mut fixture, mut carryover) = (Fixture::new(), Carryover::default());
            for client in 0..=expected as u8 {
                let block = block(&mut fixture, client, requests, each);
                carryover.keep(block.header(), &block.payload, limits::CARRIED_BYTES);
            }
            assert_eq!(carryover.take_new().count(), expected);
        }
    }
}
