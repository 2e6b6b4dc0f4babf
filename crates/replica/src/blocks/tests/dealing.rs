use std::collections::BTreeSet;
use std::sync::Arc;

use epochal_protocol::{Block, BlockRef, Header, Invalid, PublicKey, SeatIndex, View};

use crate::blocks::{BlockBody, Choice, Dealer, Parcel, RelayDuty, Relays, Shard};
use crate::context::Context;
use crate::mempool::proposal_queue::tests::transfers;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::site::MAX_SITES;
use crate::testing::{Fixture, millis, node, node_key};
use crate::{Audience, Message, PeerStatus, RelayPlan, SiteName};

const SEATS: u16 = 36;

/// This seat's view of three sites, over which the seats are dealt in turn.
fn seat(number: u16) -> Fixture {
    let mut f = Fixture::with_stakes(&[1; SEATS as usize]);
    (f.cx.me, f.cx.node_key, f.cx.tuning.leader_bytes) = (node(number), node_key(number), 0);
    let site = |seat: u16| Some(SiteName::numbered(usize::from(seat) % 3));
    f.cx.site = site(number);
    f.peers.choose(&f.cx, Vec::new(), &mut f.out);
    for other in (0..SEATS).filter(|&other| other != number) {
        f.peers.on_connected(node(other));
        f.peers.on_status(&node(other), PeerStatus { site: site(other), ..f.peer_status() }, f.cx.now);
    }
    f
}

fn number(key: &PublicKey) -> u16 {
    (0..SEATS).find(|&seat| node(seat) == *key).unwrap()
}

fn choose(cx: &Context, peers: &Peers, bytes: usize, out: &mut Outbox) -> Relays {
    let (quickest, collectors) = (cx.committee.indices().collect(), Vec::new());
    Choice {
        cx,
        peers,
        quickest,
        collectors,
        timeout: millis(400),
        weight: bytes,
        bytes,
        is_backlogged: false,
    }
    .relays(&mut out.rng)
}

fn shards_sent(f: &mut Fixture) -> Vec<(u16, Shard)> {
    let copies = |(to, message): (BTreeSet<PublicKey>, Message)| {
        let Message::Shard(shard) = message else { panic!("{message:?} is no shard") };
        to.into_iter().map(move |peer| (number(&peer), shard.clone()))
    };
    f.sent().into_iter().flat_map(copies).collect()
}

fn leader() -> Fixture {
    seat(number(&seat(0).cx.leader(View(1))))
}

/// Has the leader send a large block, and returns it with the shards that left.
fn deal(f: &mut Fixture, dealer: &mut Dealer) -> (BlockRef, Vec<(u16, Shard)>) {
    let relays = choose(&f.cx, &f.peers, 160 << 10, &mut f.out);
    let BlockBody { payload, shards, relays, .. } = BlockBody::new(&transfers(0, 0..4, 1000), relays);
    let header = f.block_with(1, f.tree.root(), &f.root_qc(), payload.clone()).proposal.header;
    let proposal = f.propose(Header { coding: shards.as_ref().map(|shards| shards.coding()), ..header });
    let at = proposal.header.reference();
    dealer.send(&f.cx, &f.peers, Parcel { block: Block { proposal, payload }, shards, relays }, &mut f.out);
    (at, shards_sent(f))
}

fn relay(number: u16, shard: Shard) -> Result<Vec<(u16, Shard)>, Invalid> {
    let mut f = seat(number);
    RelayDuty::default().relay(&f.cx, &f.peers, shard, &mut f.out)?;
    Ok(shards_sent(&mut f))
}

#[test]
fn a_planned_shard_leaves_the_leader_once_and_reaches_every_other_seat_once() {
    let mut f = leader();
    let (own, (_, dealt)) = (number(&f.cx.me), deal(&mut f, &mut Dealer::default()));
    assert!(
        dealt.iter().enumerate().all(|(nth, (to, it))| usize::from(it.index) == nth && to % 3 == own % 3)
    );
    let (mut on_the_way, mut reached) = (vec![dealt[0].clone()], vec![own]);
    while let Some((to, shard)) = on_the_way.pop() {
        reached.push(to);
        if matches!(shard.audience, Audience::Planned(_)) {
            on_the_way.extend(relay(to, shard).unwrap());
        }
    }
    reached.sort_unstable();
    assert_eq!(reached, Vec::from_iter(0..SEATS));
}

#[test]
fn only_a_relay_that_the_leader_has_named_passes_a_planned_shard_on() {
    let (named, shard) = deal(&mut leader(), &mut Dealer::default()).1.remove(0);
    let other = (named + 3) % SEATS;
    assert!(relay(other, shard.clone()).unwrap().is_empty());
    let Audience::Planned(plan) = &shard.audience else { panic!("it has no plan") };
    let mut forged = RelayPlan::clone(plan);
    forged.sites[0].1[0] = SeatIndex(other);
    assert!(relay(other, Shard { audience: Audience::Planned(Arc::new(forged)), ..shard }).is_err());
}

/// The copies would come out of the honest relay's budget at that seat.
#[test]
fn a_plan_that_names_one_seat_for_every_site_gets_it_one_copy() {
    let f = seat(0);
    let site = |nth: usize| (SiteName::numbered(nth), vec![SeatIndex(nth.min(1) as u16)]);
    let plan = RelayPlan::sign(&f.cx, f.tree.root().id, (0..MAX_SITES).map(site).collect());
    assert_eq!(plan.duty(&f.cx, 0), Some((SiteName::numbered(0), vec![node(1)])));
}

#[test]
fn an_overdue_block_is_dealt_again_once_a_tenth_of_the_stake_has_asked_and_the_next_has_no_plan() {
    let (mut f, mut dealer) = (leader(), Dealer::default());
    let (block, dealt) = deal(&mut f, &mut dealer);
    let mut ask = |f: &mut Fixture, seat| {
        let choose = |bytes, out: &mut Outbox| choose(&f.cx, &f.peers, bytes, out);
        let is_answered = dealer.on_asked(&f.cx, (&node(seat), block), choose, &mut f.out);
        (shards_sent(f).len(), is_answered)
    };
    assert!((0..SEATS).all(|seat| ask(&mut f, seat) == (0, false)), "it is not overdue yet");
    f.advance(millis(100));
    assert!([0, 1, 1, 2].into_iter().all(|seat| ask(&mut f, seat) == (0, false)));
    assert_eq!([3, 4, 4].map(|seat| ask(&mut f, seat)), [(3 * dealt.len(), false), (0, true), (0, false)]);
    assert_eq!(deal(&mut f, &mut dealer).1.len(), 3 * dealt.len());
    f.advance(millis(10_000));
    assert_eq!(deal(&mut f, &mut dealer).1.len(), dealt.len());
}
