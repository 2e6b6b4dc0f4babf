use epochal_ledger::Skip;
use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_VIEW_BYTES, WINDOW};
use epochal_protocol::{Block, BlockRef, Header, Height, Payload, Signature, View};

use super::{Scene, at};
use crate::blocks::{HeldBlocks, Verdict};
use crate::job::Finding;
use crate::mempool::proposal_queue::tests::transfers;
use crate::testing::Fixture;
use crate::{Action, Shard, Task, limits};

impl Scene {
    fn assemble(&mut self) -> Vec<Action> {
        let Fixture { safety, tree, out, .. } = &mut self.fixture;
        self.pending.assemble(safety, tree, out);
        out.take_actions()
    }

    /// Has each of so many leaders in a row send the header of a block of this size, and then fail.
    fn abandon_blocks(&mut self, count: usize, payload_len: usize) {
        for _ in 0..count {
            let block = self.first_block(self.fixture.safety.view().0);
            let header = Header { payload_len: payload_len as u32, ..block.proposal.header };
            assert!(self.offer_header(&Block { proposal: self.fixture.propose(header), ..block }));
            self.fixture.fail_view();
        }
    }

    /// Lets three views fail, so that view 1 is long past, and fetches a chain from its top down.
    fn fetch_headers(&mut self, chain: &[Block]) {
        (0..3).for_each(|_| self.fixture.fail_view());
        for block in chain.iter().rev() {
            assert!(self.offer_header(block));
        }
    }

    fn holds(&self, blocks: &[Block]) -> bool {
        blocks.iter().all(|block| self.pending.contains(at(block)))
    }

    fn lowest_missing(&self) -> Option<BlockRef> {
        self.pending.lowest_missing(&self.fixture.safety, &self.fixture.tree)
    }
}

#[test]
fn an_uncertified_header_is_wanted_only_from_the_present_leader_or_the_next() {
    let mut scene = Scene::new();
    scene.fixture.fail_view();
    let wanted = [1, 2, 3, 4].map(|view| {
        let block = scene.first_block(view);
        scene.offer_header(&block)
    });
    assert_eq!(wanted, [false, true, true, false]);
}

#[test]
fn a_second_header_at_one_height_is_evidence_and_is_wanted_only_once_it_is_certified() {
    let mut scene = Scene::new();
    let (first, second) = (scene.first_block(1), scene.first_block(1));
    assert!(scene.offer_header(&first));
    let sighting =
        scene.pending.sight(at(&second), second.header(), &scene.fixture.safety, &scene.fixture.tree);
    assert_eq!((sighting.is_wanted, sighting.rival), (false, Some(first.proposal)));

    scene.certify(&second);
    assert!(scene.offer_header(&second));
}

#[test]
fn an_unverified_header_does_not_take_the_place_of_the_leaders() {
    let mut scene = Scene::new();
    let (forged, real) = (scene.first_block(1), scene.first_block(1));
    scene.pending.sight(at(&forged), forged.header(), &scene.fixture.safety, &scene.fixture.tree);
    assert!(scene.offer_header(&real));
}

#[test]
fn an_old_header_is_wanted_only_if_its_height_is_vacant_or_it_is_seen_to_lead_to_a_qc() {
    let mut scene = Scene::new();
    let (chain, strays) = (scene.chain(3), [scene.first_block(1), scene.first_block(1)]);
    scene.certify(&chain[1]);
    scene.fixture.fail_view();
    assert!(!scene.offer_header(&chain[2]));
    assert!(scene.offer_header(&strays[0]));
    assert!(!scene.offer_header(&chain[0]));
    assert!(scene.offer_header(&chain[1]));
    assert!(!scene.offer_header(&strays[1]));
    assert!(scene.offer_header(&chain[0]));
}

#[test]
fn an_old_header_far_below_the_high_qc_is_not_wanted_for_its_height_alone() {
    let mut scene = Scene::new();
    let chain = scene.chain(limits::PENDING_BLOCKS / 2 + 1);
    scene.certify(chain.last().unwrap());
    scene.fixture.fail_view();
    assert_eq!([0, 1].map(|nth| scene.offer_header(&chain[nth])), [false, true]);
}

#[test]
fn an_old_block_enters_the_tree_only_once_a_later_header_certifies_it() {
    let mut scene = Scene::new();
    let chain = scene.chain(4);
    scene.certify(&chain[3]);
    scene.fixture.fail_view();
    scene.deliver(&chain[0]);
    assert!(scene.assemble().is_empty());
    scene.deliver(&chain[1]);
    scene.assemble();
    assert_eq!(scene.fixture.tree.head(), at(&chain[0]));
}

#[test]
fn abandoned_blocks_are_bounded_in_number_and_in_bytes() {
    let mut scene = Scene::new();
    scene.abandon_blocks(limits::PENDING_BLOCKS + 3, 0);
    assert_eq!(scene.pending.headers().count(), limits::PENDING_BLOCKS);

    let (mut scene, room) = (Scene::new(), limits::PENDING_BLOCK_BYTES / MAX_PAYLOAD_BYTES);
    scene.abandon_blocks(room + 3, MAX_PAYLOAD_BYTES);
    assert_eq!(scene.pending.headers().count(), room);
}

#[test]
fn eviction_spares_what_we_may_have_voted_for_and_what_we_are_about_to() {
    let mut scene = Scene::new();
    let stored = scene.first_block(1);
    let proposal = stored.proposal.clone().verify(&scene.fixture.cx.committee).unwrap();
    scene.pending.reload(proposal, Payload::default(), scene.fixture.cx.now);

    // The abandoned blocks are all higher, so the height of these two would not save them.
    let mut abandoned = Vec::new();
    for view in 1..=limits::PENDING_BLOCKS as u64 {
        abandoned.push(scene.fixture.block(view, at(&stored), &scene.fixture.root_qc()));
        assert!(scene.offer_header(abandoned.last().unwrap()));
        scene.fixture.fail_view();
    }
    let proposed = scene.first_block(scene.fixture.safety.view().0);
    assert!(scene.offer_header(&proposed));
    assert!(scene.holds(&[stored, proposed]));
    assert!(!scene.holds(&abandoned));
}

#[test]
fn a_certified_chain_is_never_evicted_even_when_the_high_qc_moves_out_of_sight() {
    let mut scene = Scene::new();
    let mut chain = scene.chain(limits::PENDING_BLOCKS + 10);
    let unseen = chain.pop().unwrap();
    scene.certify(chain.last().unwrap());
    scene.fetch_headers(&chain);
    assert!(scene.holds(&chain));

    scene.certify(&unseen);
    scene.abandon_blocks(1, 0);
    assert!(scene.holds(&chain));
}

#[test]
fn certified_blocks_that_a_replay_will_replace_are_evicted_lowest_first() {
    let mut scene = Scene::new();
    let chain = scene.chain(limits::PENDING_BLOCKS + scene.fixture.cx.tuning.far_blocks as usize + 1);
    scene.fixture.safety.observe_qc(&scene.fixture.commit_qc(chain.last().unwrap()));
    scene.fetch_headers(&chain);
    assert!(scene.holds(&chain[1..]) && !scene.holds(&chain[..1]));
}

#[test]
fn a_commit_that_overtakes_its_block_leaves_a_gap_only_where_blocks_are_absent() {
    let mut scene = Scene::new();
    let chain = scene.chain(6);
    let gap = |scene: &Scene| scene.pending.gap_below(at(&chain[5]), &scene.fixture.tree);
    assert_eq!(gap(&scene), Some(Height(1)));
    [0, 1, 3].into_iter().for_each(|nth| scene.deliver(&chain[nth]));
    assert_eq!(gap(&scene), Some(Height(3)));
    [2, 4].into_iter().for_each(|nth| scene.deliver(&chain[nth]));
    assert_eq!(gap(&scene), Some(Height(6)));
    scene.deliver(&chain[5]);
    assert_eq!(gap(&scene), None);
}

#[test]
fn certified_blocks_go_unchecked_and_the_rest_are_checked_a_few_at_a_time_unless_a_qc_has_overtaken_one() {
    let mut scene = Scene::new();
    let payload = scene.payload();
    let (mut chain, mut parent, justify) = (Vec::new(), scene.fixture.tree.root(), scene.fixture.root_qc());
    for _ in 0..limits::CHECKING_BLOCKS + 4 {
        let block = scene.fixture.block_with(1, parent, &justify, payload.clone());
        parent = at(&block);
        scene.deliver(&block);
        chain.push(block);
    }
    let checks = |scene: &mut Scene| {
        Vec::from_iter(scene.assemble().into_iter().filter_map(|action| match action {
            Action::Work(job) => match job.run().finding {
                Finding::Payload(block, verdict) => Some((block, verdict)),
                other => panic!("{other:?}"),
            },
            _ => None,
        }))
    };
    scene.certify(&chain[1]);
    let mut running = checks(&mut scene);
    let expected = chain[2..].iter().take(limits::CHECKING_BLOCKS).map(at);
    assert!(running.iter().map(|(block, _)| *block).eq(expected));
    assert_eq!(scene.fixture.tree.head(), at(&chain[1]));
    assert!(checks(&mut scene).is_empty());

    scene.certify(&chain[2]);
    let (overtaken, verdict) = running.remove(0);
    running.into_iter().for_each(|(block, verdict)| scene.pending.on_checked(block, verdict));
    assert!(checks(&mut scene).is_empty());
    scene.pending.on_checked(overtaken, verdict);
    assert_eq!(checks(&mut scene).len(), 2);
}

#[test]
fn a_forgery_far_below_the_last_commit_is_still_checked_and_stays_out_of_the_tree() {
    let mut scene = Scene::new();
    let chain = scene.chain(scene.fixture.cx.tuning.far_blocks as usize + 2);
    scene.fixture.safety.observe_qc(&scene.fixture.commit_qc(chain.last().unwrap()));
    // These are signed for another network.
    let payload = Payload::new(&transfers(0, 0..1, 1));
    let forgery = scene.fixture.block_with(1, scene.fixture.tree.root(), &scene.fixture.root_qc(), payload);
    scene.deliver(&forgery);

    let Some(Action::Work(job)) = scene.assemble().pop() else { panic!("it was taken unchecked") };
    let Finding::Payload(block, verdict) = job.run().finding else { panic!("another job") };
    scene.pending.on_checked(block, verdict);
    assert!(scene.assemble().is_empty() && !scene.fixture.tree.holds(at(&forgery)));
}

#[test]
fn blocks_enter_the_tree_and_the_disk_when_their_parents_have() {
    let mut scene = Scene::new();
    let chain = scene.chain(2);
    scene.deliver(&chain[1]);
    assert!(scene.assemble().is_empty());
    assert_eq!(scene.lowest_missing(), Some(at(&chain[0])));

    scene.deliver(&chain[0]);
    assert!(matches!(
        scene.assemble()[..],
        [Action::Store(Task::Append(..)), Action::Store(Task::Append(..))]
    ));
    assert_eq!((scene.fixture.tree.head(), scene.lowest_missing()), (at(&chain[1]), None));
}

#[test]
fn the_tree_takes_no_more_of_a_view_than_anyone_would_vote_for() {
    let mut scene = Scene::new();
    let (payload, mut parent) = (Payload::new(&transfers(0, 0..40, 1024)), scene.fixture.tree.root());
    let mut justify = scene.fixture.root_qc();
    for nth in 0..2 * WINDOW {
        let block = scene.fixture.block_with(1, parent, &justify, payload.clone());
        scene.deliver(&block);
        scene.pending.on_checked(at(&block), Verdict::Valid(payload.clone()));
        scene.assemble();
        parent = at(&block);
        if nth + 1 == WINDOW {
            justify = scene.fixture.qc(&block);
        }
    }
    let (count, bytes) = scene.fixture.tree.uncommitted_of(View(1));
    assert!(count > WINDOW as usize && bytes <= MAX_VIEW_BYTES, "{count} blocks of {bytes} bytes");
}

#[test]
fn a_node_that_holds_too_much_of_failed_views_takes_no_more_payloads() {
    let (mut scene, payload) = (Scene::new(), Payload::new(&transfers(0, 0..40, 1024)));
    for view in 1..8 {
        let (mut parent, justify) = (scene.fixture.tree.root(), scene.fixture.root_qc());
        for _ in 0..WINDOW {
            let block = scene.fixture.block_with(view, parent, &justify, payload.clone());
            scene.deliver(&block);
            scene.pending.on_checked(at(&block), Verdict::Valid(payload.clone()));
            scene.assemble();
            parent = at(&block);
        }
        scene.fixture.fail_view();
    }
    let limit = limits::UNCOMMITTED_BYTES;
    assert!((limit..limit + MAX_PAYLOAD_BYTES).contains(&scene.fixture.tree.uncommitted_bytes()));
}

#[test]
fn a_block_of_the_next_view_waits_for_that_view() {
    let mut scene = Scene::new();
    let early = scene.first_block(2);
    scene.deliver(&early);
    scene.assemble();
    assert!(!scene.fixture.tree.holds(at(&early)));
    scene.fixture.fail_view();
    scene.assemble();
    assert!(scene.fixture.tree.holds(at(&early)));
}

#[test]
fn a_payload_must_be_the_headers_and_be_found_valid_before_its_block_enters_the_tree() {
    for is_valid in [true, false] {
        let mut scene = Scene::new();
        let (block, _) = scene.coded_block(1);
        assert!(scene.offer_header(&block));
        assert!(scene.pending.on_payload(at(&block), Payload::default()).is_err());
        scene.pending.on_payload(at(&block), block.payload.clone()).unwrap();
        assert!(matches!(scene.assemble()[..], [Action::Work(_)]));
        assert!(scene.assemble().is_empty());

        let verdict = if is_valid { Verdict::Valid(block.payload.clone()) } else { Verdict::Invalid };
        scene.pending.on_checked(at(&block), verdict);
        scene.assemble();
        assert_eq!(scene.fixture.tree.holds(at(&block)), is_valid);
        assert_eq!(scene.pending.discredits(View(1)), !is_valid);
    }
}

#[test]
fn only_distinct_and_genuine_shards_count_towards_a_block() {
    let mut scene = Scene::new();
    let (block, shards) = scene.coded_block(1);
    assert!(scene.offer_header(&block));
    let now = scene.fixture.cx.now;
    let misplaced = Shard { index: 1, ..shards[0].clone() };
    assert!(scene.pending.on_shard(at(&block), &misplaced, true, now).is_err());
    assert_eq!(scene.pending.on_shard(at(&block), &shards[0], true, now), Ok(true));
    assert_eq!(scene.pending.on_shard(at(&block), &shards[0], true, now), Ok(false));
    assert_eq!(scene.lowest_missing(), Some(at(&block)));
    assert_eq!(scene.pending.on_shard(at(&block), &shards[2], true, now), Ok(true));
    assert_eq!(scene.lowest_missing(), None);

    scene.pending.on_checked(at(&block), Verdict::Undecodable);
    assert_eq!(scene.lowest_missing(), Some(at(&block)), "it can still be fetched whole");
}

#[test]
fn a_shard_is_relayed_only_once_its_view_has_begun_and_only_under_the_signature_that_we_verified() {
    let mut scene = Scene::new();
    let (block, shards) = scene.coded_block(2);
    assert!(scene.offer_header(&block));
    let relayed_under = |shard: &Shard, view| {
        let relayed = scene.pending.to_relay(at(&block), shard.clone(), View(view), &scene.fixture.tree);
        relayed.map(|relayed| relayed.map(|shard| shard.proposal))
    };
    let mut spoiled = shards[0].clone();
    spoiled.proposal.signature = Signature::ZERO;
    assert_eq!(relayed_under(&shards[0], 1), Ok(None));
    assert_eq!(relayed_under(&spoiled, 2), Ok(Some(block.proposal.clone())));
}

#[test]
fn a_commit_prunes_the_blocks_up_to_its_height() {
    let mut scene = Scene::new();
    let chain = scene.chain(2);
    chain.iter().for_each(|block| scene.deliver(block));
    scene.pending.prune(Height(1));
    assert!(scene.holds(&chain[1..]) && !scene.holds(&chain[..1]));
}

#[test]
fn what_a_block_has_had_skipped_is_measured_in_units_of_credit() {
    let (mut f, requests) = (Fixture::new(), transfers(0, 0..3, 100));
    let block = f.block_with(1, f.tree.root(), &f.root_qc(), Payload::new(&requests));
    assert!(f.tree.insert(at(&block), block.clone()));
    let held = HeldBlocks { tree: &f.tree, pending: &Default::default(), fetcher: &Default::default() };
    let units = held.skipped_units(at(&block), &[(0, Skip::Moot), (2, Skip::Moot)]);
    assert!(units > 2 && units == 2 * requests[0].credit_units() as usize, "{units}");
}
