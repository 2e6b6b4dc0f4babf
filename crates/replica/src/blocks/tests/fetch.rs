use std::collections::BTreeSet;

use epochal_protocol::{Block, PublicKey};

use super::{Scene, at};
use crate::Message;
use crate::blocks::BlockFetcher;
use crate::peers::Service;
use crate::testing::{Fixture, millis, node};

/// The fetcher's interval in these tests, of which 30 ms are its own allowance for the server.
const INTERVAL: u64 = 100;

impl Scene {
    /// Whether the fetcher asks for the block, this many milliseconds later.
    fn is_due_after(&mut self, delay: u64, fetcher: &mut BlockFetcher, block: &Block) -> bool {
        self.fixture.advance(millis(delay));
        let Fixture { cx, safety, out, .. } = &mut self.fixture;
        fetcher.poll(cx, safety, &self.pending, at(block), millis(INTERVAL - 30), out)
    }

    /// Makes one attempt, and returns whom it asked, and for how many blocks.
    fn attempt(&mut self, fetcher: &mut BlockFetcher, block: &Block) -> (PublicKey, u64) {
        while !self.is_due_after(INTERVAL, fetcher, block) {}
        let Fixture { cx, safety, tree, peers, out, .. } = &mut self.fixture;
        fetcher.ask(cx, safety, tree, &self.pending, peers, out);
        let [(to, Message::FetchBlocks { newest, count, .. })] = &self.fixture.sent()[..] else {
            panic!("not exactly one request")
        };
        assert_eq!(*newest, at(block));
        (*to.first().unwrap(), *count)
    }
}

#[test]
fn a_missing_block_is_asked_for_once_in_each_interval_and_fails_on_the_third_attempt() {
    let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
    let block = scene.first_block(1);
    assert!(!scene.is_due_after(0, &mut fetcher, &block));
    for _ in 0..3 {
        assert!(!fetcher.is_failing());
        assert!(!scene.is_due_after(INTERVAL - 1, &mut fetcher, &block));
        assert!(scene.is_due_after(1, &mut fetcher, &block));
    }
    assert!(fetcher.is_failing());
    fetcher.cancel();
    assert!(!fetcher.is_failing());
}

#[test]
fn the_parent_of_a_fetched_block_is_asked_for_at_once() {
    let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
    let chain = scene.chain(3);
    assert!(!scene.is_due_after(0, &mut fetcher, &chain[2]));
    assert!(!scene.is_due_after(0, &mut fetcher, &chain[1]), "its child came unasked, and so may it");
    assert!(scene.is_due_after(INTERVAL, &mut fetcher, &chain[1]));
    assert!(scene.is_due_after(0, &mut fetcher, &chain[0]));
}

#[test]
fn an_unseen_block_that_was_certified_before_the_last_fetch_is_asked_for_at_once() {
    let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
    let chain = scene.chain(3);
    scene.certify(&chain[1]);
    scene.fixture.cx.me = node(9);
    scene.attempt(&mut fetcher, &chain[0]);
    scene.certify(&chain[2]);
    assert!(scene.is_due_after(0, &mut fetcher, &chain[1]));
    assert!(!scene.is_due_after(0, &mut fetcher, &chain[2]), "its QC may only have overtaken it");
}

#[test]
fn a_block_on_whose_leader_we_have_timed_out_is_asked_for_at_once_unless_it_has_begun_to_arrive() {
    let mut scene = Scene::new();
    let chain = scene.chain(2);
    scene.certify(&chain[1]);
    assert!(!scene.is_due_after(0, &mut BlockFetcher::default(), &chain[1]));
    scene.fixture.safety.time_out().unwrap();
    scene.fixture.fail_view();
    assert!(scene.is_due_after(0, &mut BlockFetcher::default(), &chain[1]));
    assert!(scene.offer_header(&chain[1]));
    assert!(!scene.is_due_after(0, &mut BlockFetcher::default(), &chain[1]));
}

#[test]
fn a_long_qc_latency_is_allowed_for_only_by_degrees_while_nothing_of_the_block_has_come() {
    let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
    let block = scene.first_block(1);
    let Fixture { cx, safety, out, .. } = &mut scene.fixture;
    let (began, mut asked_at) = (cx.now, Vec::new());
    while asked_at.len() < 7 {
        out.begin_step(cx.now);
        if fetcher.poll(cx, safety, &scene.pending, at(&block), millis(1000), out) {
            asked_at.push((cx.now - began).as_millis());
        }
        cx.now = cx.now + millis(10);
    }
    assert_eq!(asked_at, [130, 260, 490, 920, 1750, 2780, 3810]);
}

#[test]
fn shards_that_trickle_in_put_off_the_fetch_for_three_intervals_at_most() {
    for (shard_after, due_after) in [(INTERVAL / 2, INTERVAL), (5 * INTERVAL / 2, INTERVAL / 2)] {
        let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
        let (block, shards) = scene.coded_block(1);
        assert!(scene.offer_header(&block));
        scene.fixture.advance(millis(shard_after));
        scene.pending.on_shard(at(&block), &shards[0], true, scene.fixture.cx.now).unwrap();
        assert!(!scene.is_due_after(due_after - 1, &mut fetcher, &block));
        assert!(scene.is_due_after(1, &mut fetcher, &block));
    }
}

#[test]
fn ancestors_are_asked_for_only_with_a_block_that_has_not_been_seen() {
    let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
    let chain = scene.chain(3);
    scene.certify(&chain[2]);
    scene.fixture.cx.me = node(9);
    assert_eq!(scene.attempt(&mut fetcher, &chain[2]).1, 3);
    assert!(scene.offer_header(&chain[2]));
    assert_eq!(scene.attempt(&mut fetcher, &chain[2]).1, 1);
}

#[test]
fn a_certified_block_is_sought_from_its_voters_and_sometimes_others_and_a_later_one_from_the_leader() {
    let mut scene = Scene::new();
    let chain = scene.chain(2);
    scene.certify(&chain[0]);
    let voters: BTreeSet<_> =
        scene.fixture.safety.high_qc().quorum.signers().map(|seat| node(seat.0)).collect();
    while voters.contains(&scene.fixture.cx.leader(scene.fixture.safety.view())) {
        scene.fixture.fail_view();
    }
    let view = scene.fixture.safety.view();
    let mut fetcher = BlockFetcher::default();
    let asked: Vec<_> = (0..60).map(|_| scene.attempt(&mut fetcher, &chain[0]).0).collect();
    assert!(asked.chunks(3).all(|three| three[..2].iter().all(|peer| voters.contains(peer))));
    assert!(asked.iter().any(|peer| !voters.contains(peer)));

    let (first_asked, _) = scene.attempt(&mut BlockFetcher::default(), &chain[1]);
    assert_eq!(first_asked, scene.fixture.cx.leader(view));
}

/// Otherwise a silent voter would seem the quickest for as long as the missing block kept changing.
#[test]
fn a_voters_silence_counts_against_it_although_the_fetcher_has_turned_to_another_block() {
    let (mut scene, mut fetcher) = (Scene::new(), BlockFetcher::default());
    let chain = scene.chain(2);
    scene.certify(&chain[1]);
    (1..4).for_each(|seat| _ = scene.fixture.peers.on_round_trip(&node(seat), millis(1)));
    let (silent, _) = scene.attempt(&mut fetcher, &chain[0]);
    scene.fixture.advance(millis(1000));
    scene.attempt(&mut fetcher, &chain[1]);
    let both = [silent, (1..4).map(node).find(|peer| *peer != silent).unwrap()];
    let Fixture { peers, out, .. } = &mut scene.fixture;
    let chosen = (0..100).filter(|_| peers.quickest(Service::Blocks, &both, &mut out.rng) == Some(silent));
    assert!(chosen.count() < 5);
}

#[test]
fn the_blocks_that_a_leader_has_withheld_are_asked_of_different_peers_at_once() {
    let mut scene = Scene::new();
    let chain = scene.chain(4);
    scene.certify(&chain[3]);
    chain.iter().rev().for_each(|block| assert!(scene.offer_header(block)));
    scene.fixture.safety.time_out().unwrap();
    let mut fetcher = BlockFetcher::default();
    assert!(scene.is_due_after(INTERVAL, &mut fetcher, &chain[0]));
    let Fixture { cx, safety, tree, peers, out, .. } = &mut scene.fixture;
    fetcher.ask(cx, safety, tree, &scene.pending, peers, out);
    let voters = safety.high_qc().quorum.signers().filter(|seat| node(seat.0) != cx.me).count();
    let (peers, blocks): (BTreeSet<_>, BTreeSet<_>) = (scene.fixture.sent().into_iter())
        .map(|(to, message)| match message {
            Message::FetchBlocks { newest, .. } => (to, newest),
            other => panic!("{other:?} is no request"),
        })
        .unzip();
    assert!(voters > 1 && peers.len() == voters && blocks.len() == voters);
}
