use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use epochal_protocol::{Block, Invalid, Payload, Request, SecretKey, Signature};

use super::hub_choice::HubChoice;
use super::named::NamedBlocks;
use super::repair::Repair;
use super::store::BatchStore;
use super::*;
use crate::blocks::{Parcel, Relays, Shards};
use crate::job::Finding;
use crate::mempool::proposal_queue::tests::transfers;
use crate::testing::{Fixture, millis, node, node_key};
use crate::{Action, Audience, Message};

/// Seven seats in one site. Seats 1, 2 and 3 have the most stake, and so may be hubs.
struct Rig {
    fixture: Fixture,
    store: BatchStore,
    named: NamedBlocks,
}

impl Rig {
    fn new() -> Self {
        let mut fixture = Fixture::with_stakes(&[5, 9, 8, 7, 5, 5, 5]);
        fixture.cx.tuning.lanes = true;
        fixture.connect_all();
        Self { fixture, store: BatchStore::default(), named: NamedBlocks::default() }
    }

    fn batch(&self, sequences: Range<u64>, transfers_each: usize) -> Payload {
        let (network, key) = (self.fixture.cx.committee.network(), SecretKey::from_seed(&[1; 32]));
        let sign = |it: &Request| Request::sign(network, &key, it.id(), &it.operation()).unwrap();
        Payload::new(&Vec::from_iter(transfers(0, sequences, transfers_each).iter().map(sign)))
    }

    /// Its name, if it is taken.
    fn offer(&mut self, hub: u16, batch: &Payload) -> Option<BatchName> {
        let is_taken = self.store.on_whole(&self.fixture.cx, &self.fixture.peers, node(hub), batch.clone());
        is_taken.then(|| BatchName::of_whole(node(hub), batch))
    }

    fn shards(&self, hub: u16, batch: &Payload) -> Vec<BatchShard> {
        let (cx, shards) = (&self.fixture.cx, Shards::encode(batch.bytes(), 3));
        let (hash, len) = (batch.hash(), batch.bytes().len() as u32);
        let header = BatchHeader { hub: node(hub), time: cx.now, hash, len, coding: shards.coding() };
        let signature = header.sign(cx.committee.network(), &node_key(hub));
        let shard = |(index, bytes, proof)| BatchShard {
            header: header.clone(),
            signature,
            index,
            bytes,
            proof,
            audience: Audience::EVERYONE,
        };
        shards.proved().map(shard).collect()
    }

    fn on_shard(&mut self, from: u16, shard: &BatchShard) -> Result<bool, Invalid> {
        let Fixture { cx, peers, out, .. } = &mut self.fixture;
        self.store.on_shard(cx, peers, node(from), shard.clone(), out)
    }

    /// Verifies all that is complete, and returns the number of jobs.
    fn check(&mut self) -> usize {
        self.store.check(Duration::ZERO, &mut self.fixture.out);
        let mut jobs = 0;
        for action in self.fixture.out.take_actions() {
            if let Action::Work(job) = action
                && let Finding::Lanes(verdicts) = job.run().finding
            {
                self.store.on_checked(self.fixture.cx.now, verdicts);
                jobs += 1;
            }
        }
        if jobs == 0 { 0 } else { jobs + self.check() }
    }

    fn block(&mut self, payload: &Payload) -> Block {
        let (root, qc) = (self.fixture.tree.root(), self.fixture.root_qc());
        self.fixture.block_with(1, root, &qc, payload.clone())
    }

    fn name(&mut self, block: &Block, names: &[BatchName]) -> Result<(), Invalid> {
        self.named.insert(self.fixture.cx.now, block.header(), names.to_vec(), &mut self.store)
    }

    fn wait(&mut self, ms: u64) {
        self.fixture.advance(millis(ms));
        self.store.expire(self.fixture.cx.now);
    }
}

fn as_in_a_header(payload: &Payload) -> (epochal_protocol::Hash, u32) {
    (payload.hash(), payload.bytes().len() as u32)
}

#[test]
fn batches_make_a_payload_only_in_the_order_that_its_hash_gives() {
    let rig = Rig::new();
    let (first, second, whole) = (rig.batch(0..2, 1), rig.batch(2..4, 1), rig.batch(0..4, 1));
    assert_eq!(join(&[second.clone(), first.clone()], as_in_a_header(&whole)), None);
    assert_eq!(join(&[first, second], as_in_a_header(&whole)), Some(whole));
}

#[test]
fn valid_batches_make_no_payload_that_is_too_heavy_to_parse() {
    let batches = vec![Rig::new().batch(0..1, 1000); 60];
    let heavy = Payload::new(batches.iter().flat_map(Payload::requests));
    assert!(Payload::parse(heavy.bytes().clone()).is_err());
    assert!(join(&batches, as_in_a_header(&heavy)).is_none());
}

#[test]
fn a_forgery_in_a_joint_check_ends_only_its_own_lane() {
    let mut rig = Rig::new();
    let honest = rig.offer(1, &rig.batch(0..2, 1)).unwrap();
    let forged = rig.offer(2, &Payload::new(&transfers(0, 2..4, 1))).unwrap();
    assert_eq!(rig.check(), 1);
    assert!(rig.store.valid(&honest).is_some() && rig.store.lacks(&forged));
    assert_eq!([1, 2].map(|hub| rig.offer(hub, &rig.batch(4..5, 1)).is_some()), [true, false]);
}

#[test]
fn a_batch_with_a_costly_request_is_invalid() {
    let mut rig = Rig::new();
    let name = rig.offer(1, &Payload::new([&rig.fixture.answer(1)])).unwrap();
    rig.check();
    assert!(rig.store.lacks(&name));
}

#[test]
fn a_batch_that_is_padded_beyond_its_weight_is_invalid() {
    let mut rig = Rig::new();
    let padded = [&[0x80; 8], &rig.batch(0..1, 100).bytes()[..]].concat();
    let name = rig.offer(1, &Payload::parse(padded.into()).unwrap()).unwrap();
    rig.check();
    assert!(rig.store.lacks(&name));
}

#[test]
fn only_the_three_heaviest_seats_of_a_site_may_be_hubs_and_none_while_lanes_are_off() {
    let mut rig = Rig::new();
    assert_eq!([3, 4, 9].map(|hub| rig.offer(hub, &rig.batch(0..1, 1)).is_some()), [true, false, false]);
    rig.fixture.cx.tuning.lanes = false;
    assert_eq!(rig.offer(1, &rig.batch(0..1, 1)), None);
}

#[test]
fn a_full_lane_has_room_again_when_a_batch_is_named_or_grows_old() {
    let mut rig = Rig::new();
    let batches = [0, 30, 60, 90].map(|first| rig.batch(first..first + 30, 1000));
    let [Some(first), Some(_), None, None] = batches.each_ref().map(|batch| rig.offer(1, batch)) else {
        panic!("two batches of 1.2 MB fill the window");
    };
    let block = rig.block(&batches[0]);
    rig.name(&block, &[first]).unwrap();
    assert_eq!([2, 3].map(|nth| rig.offer(1, &batches[nth]).is_some()), [true, false]);
    rig.wait(4000);
    assert!(rig.offer(1, &batches[3]).is_some());
}

#[test]
fn a_small_block_cannot_name_large_batches() {
    let mut rig = Rig::new();
    let (name, block) = (rig.offer(1, &rig.batch(0..9, 1)).unwrap(), rig.block(&rig.batch(0..1, 1)));
    assert!(rig.name(&block, &[name]).is_err() && rig.store.has_unnamed(&node(1)));
}

#[test]
fn any_two_of_three_shards_give_the_batch_and_only_the_hubs_own_is_relayed() {
    let mut rig = Rig::new();
    let batch = rig.batch(0..5, 1);
    let shards = rig.shards(1, &batch);
    assert_eq!([rig.on_shard(4, &shards[2]), rig.on_shard(1, &shards[0])], [Ok(false), Ok(true)]);
    let [(to, Message::BatchShard(relayed))] = &rig.fixture.sent()[..] else {
        panic!("one shard is relayed")
    };
    assert_eq!((to, relayed.index), (&(2..7).map(node).collect(), 0));
    rig.check();
    assert_eq!(rig.store.valid(&shards[0].name()), Some(&batch));
}

#[test]
fn a_relay_cannot_fill_an_honest_lane_with_forged_or_old_headers() {
    let mut rig = Rig::new();
    let shard = rig.shards(1, &rig.batch(0..5, 1)).remove(0);
    assert_eq!(
        rig.on_shard(4, &BatchShard { signature: Signature([1; 64]), ..shard.clone() }),
        Err(Invalid::Signature)
    );
    assert!(!rig.store.has_unnamed(&node(1)));
    for second in 0..20 {
        rig.on_shard(4, &shard).unwrap();
        assert_eq!(rig.store.has_unnamed(&node(1)), second < 4);
        rig.wait(1000);
    }
}

#[test]
fn hubs_whose_batches_nobody_names_cannot_spend_a_relays_budget_with_its_peers() {
    let (mut rig, mut relayed) = (Rig::new(), 0);
    let batch = rig.batch(0..10, 1000);
    for _ in 0..20 {
        for hub in 1..=3 {
            rig.shards(hub, &batch).iter().for_each(|shard| _ = rig.on_shard(hub, shard).unwrap());
        }
        relayed += rig.fixture.sent().len() * batch.bytes().len() / 2;
        rig.wait(1000);
    }
    assert!((5 << 20..10 << 20).contains(&relayed), "{relayed} bytes to each peer in 20 s");
}

#[test]
fn a_leader_takes_from_a_short_lane_ahead_of_a_long_ones_backlog() {
    let mut rig = Rig::new();
    (0..9).for_each(|nth| _ = rig.offer(1, &rig.batch(nth..nth + 1, 1)));
    let last = rig.batch(9..10, 1);
    let name = rig.offer(2, &last).unwrap();
    rig.check();
    let taken = rig.store.take(2 * last.requests()[0].weight(), |_| false);
    assert!(taken.names.len() == 2 && taken.names.contains(&name));
}

#[test]
fn a_batch_that_is_mostly_copies_or_too_large_gives_its_useful_requests_loose() {
    for (room, copies) in [(1 << 20, 3), (200, 0)] {
        let mut rig = Rig::new();
        let batch = rig.batch(0..4, 1);
        rig.offer(1, &batch);
        rig.check();
        let taken = rig.store.take(room, |request| request.id().sequence.0 < copies as u64);
        assert_eq!(
            (taken.names, taken.loose),
            (vec![], vec![(node(1), batch.requests()[copies..].to_vec())])
        );
    }
}

#[test]
fn the_next_leader_names_what_a_committed_block_named_and_left_out() {
    let mut rig = Rig::new();
    let batches = [rig.batch(0..2, 1), rig.batch(2..4, 1)];
    let names = batches.each_ref().map(|batch| rig.offer(1, batch).unwrap());
    rig.check();
    let block = rig.block(&rig.batch(0..3, 1));
    rig.name(&block, &names).unwrap();
    rig.named.on_committed(rig.fixture.cx.now, block.header().reference(), &block.payload, &mut rig.store);
    assert_eq!(rig.store.take(1 << 20, |_| false).names, names[1..]);
}

#[test]
fn a_voter_says_once_that_it_lacks_a_batch_and_not_of_one_that_awaits_its_own_workers() {
    let mut rig = Rig::new();
    let batch = rig.batch(0..2, 1);
    let names = [rig.offer(1, &batch).unwrap(), BatchName::of_whole(node(2), &batch)];
    let blocks = names.map(|name| {
        let block = rig.block(&batch);
        rig.name(&block, &[name]).unwrap();
        (block.header().reference(), block.header().view)
    });
    let said = [19, 1, 50].map(|ms| {
        rig.wait(ms);
        rig.named.poll_lacking(&rig.store, millis(20), &mut rig.fixture.out)
    });
    assert_eq!(said, [vec![], vec![blocks[1]], vec![]]);
}

#[test]
fn a_seat_that_lacks_a_batch_is_sent_that_block_and_the_later_ones_once_each() {
    let (mut rig, mut repair) = (Rig::new(), Repair::default());
    let blocks = [0, 1].map(|nth| rig.block(&rig.batch(nth..nth + 1, 1)));
    let Fixture { cx, peers, out, .. } = &mut rig.fixture;
    for block in &blocks {
        repair.publish(cx.now, Parcel::new(block.clone(), None, Relays::default()), Vec::new(), peers, out);
        repair.on_lacking(node(4), blocks[0].header().reference(), peers, out);
    }
    let whole = rig.fixture.sent().into_iter().filter_map(|(to, message)| match message {
        Message::Block(block) => Some((to, block)),
        _ => None,
    });
    assert!(whole.eq(blocks.map(|block| (BTreeSet::from([node(4)]), block))));
}

#[test]
fn a_node_passes_over_each_silent_hub_in_turn_but_not_one_whose_batches_await_a_leader() {
    let (mut rig, mut choice) = (Rig::new(), HubChoice::default());
    let hubs = [false, true, false, false, false].map(|has_unnamed| {
        let Fixture { cx, peers, out, .. } = &mut rig.fixture;
        let hub = choice.poll(cx, peers, (millis(20), false), true, |_| has_unnamed, out);
        choice.on_forwarded(cx.now);
        rig.wait(600);
        hub
    });
    assert_eq!(hubs, [Some(1), Some(1), Some(2), Some(3), None].map(|seat| seat.map(node)));
}

#[test]
fn an_overdue_request_goes_to_the_leader_and_later_ones_to_another_hub() {
    let (mut rig, mut choice) = (Rig::new(), HubChoice::default());
    let Fixture { cx, peers, out, .. } = &mut rig.fixture;
    let hubs = [false, true, true, false]
        .map(|is_overdue| choice.poll(cx, peers, (millis(20), is_overdue), true, |_| true, out));
    assert_eq!(hubs, [Some(node(1)), None, None, Some(node(2))]);
}

#[test]
fn a_block_that_a_quorum_vouches_for_is_made_of_unverified_batches_which_nobody_then_names() {
    let mut rig = Rig::new();
    let batch = rig.batch(0..2, 1);
    let (name, block) = (rig.offer(1, &batch).unwrap(), rig.block(&batch));
    rig.name(&block, &[name]).unwrap();
    assert!(rig.named.waiting(&rig.store).eq([(block.header().reference(), true)]));
    assert!(rig.named.next_to_join(&rig.store, |_| true).is_none());
    assert!(rig.named.next_certified(&mut rig.store, |_| false).is_none());
    let (_, batches, payload) = rig.named.next_certified(&mut rig.store, |_| true).unwrap();
    assert_eq!(join_certified(batches, payload), Some(batch));
    assert_eq!((rig.check(), rig.store.ready_bytes()), (0, 0));
}

#[test]
fn a_batch_counts_as_passed_over_once_and_only_when_a_much_later_one_is_named() {
    let mut rig = Rig::new();
    let batches = [0, 1, 2, 3].map(|nth| rig.batch(nth..nth + 1, 1));
    let names = batches.each_ref().map(|batch| {
        rig.wait(60);
        rig.offer(1, batch).unwrap()
    });
    rig.check();
    let passed = [1, 2, 3].map(|nth| {
        let block = rig.block(&batches[nth]);
        rig.name(&block, &[names[nth]]).unwrap();
        rig.store.take_passed_over(&node(1), &[names[nth]])
    });
    assert_eq!(passed, [vec![], vec![batches[0].clone()], vec![]]);
}
