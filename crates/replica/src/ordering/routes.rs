//! Who is sent each vote and each timeout, and who is sent the certificate that they make.
//!
//! A QC that is made by a distant leader costs two long hops: the votes go there, and the QC comes back. So in each view two
//! seats of every site are *collectors*. They get a copy of each vote, make the same QCs, and hand them to their site.
//! Certificates prove themselves, and the leader goes on collecting for everyone, so two dead or Byzantine collectors cost their
//! site only the hops that they would have saved, and only for that view, or for a few dozen blocks of it.
//!
//! Collectors are drawn by stake from the view's number and the block's height, so choosing them takes no message and no state.
//!
//! In a vast committee a vote goes only to the collectors of its own site, who exchange [sums](super::sums).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use epochal_protocol::limits::MAX_RELAY_BYTES;
use epochal_protocol::{Domain, Header, Height, PublicKey, Rank, Seat, SeatIndex, SeededRng, View, VoteData};
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::peers::{Peers, Site};

const COLLECTORS: usize = 2;
/// Where leaders stay, collectors are drawn afresh for each run of so many blocks, or two bad ones would slow their site for a whole term.
const SHIFT: u64 = 32;
/// The leaders of so many views before one collect in it only while they answer.
const RECENT_VIEWS: u64 = 4;
/// Each time that a timeout is repeated in a large committee, it goes to this many times as many of the coming leaders.
const WIDENING: u64 = 6;
/// A site passes a TC round in so many groups. It is about the square root of a large site, and a prime, so that seats which
/// were dealt over the sites in turn fill every group.
const TC_GROUPS: u16 = 13;
/// The weight of a seat that is away or slow, where stakes are whole numbers. It is drawn only if its whole group is such.
const UNFIT: f64 = 1e-9;

/// The place in a view for which collectors are drawn. What concerns no block goes to those of the view's start.
#[derive(Clone, Copy)]
pub(crate) struct Place(Rank);

impl From<Rank> for Place {
    fn from(rank: Rank) -> Self {
        Self(rank)
    }
}

impl From<View> for Place {
    fn from(view: View) -> Self {
        Self(Rank { view, height: Height(0) })
    }
}

/// A site's collectors in a view: the first two in a random order by stake, but for those that are away or know themselves to be slow.
///
/// Nodes may disagree on who is at a site. So each seat's place follows from the view and that seat alone, as in rendezvous hashing.
/// The leader counts as one of its own site's, where its blocks soon bring each QC. It is too busy to make sums, so there it comes last.
fn collectors_of(cx: &Context, peers: &Peers, site: Site, at: Place) -> Vec<PublicKey> {
    let Place(Rank { view, height }) = at;
    let draw = match height.0 / SHIFT {
        shift if shift > 0 && !cx.full_term.is_zero() => {
            Domain::COLLECTOR.digest(&(cx.committee.checkpoint(), view, shift))
        }
        _ => Domain::COLLECTOR.digest(&(cx.committee.checkpoint(), view)),
    };
    let leader = cx.leader(view);
    let [offset, step] = [0, 1].map(|nth| u64::from_le_bytes(draw.0.as_chunks().0[nth]));
    let place = |index: SeatIndex| {
        let seat = &cx.committee[index];
        let ticket = offset.wrapping_add(step.wrapping_mul(index.0.into()));
        // Positive floats are in the order of their bits.
        Reverse(((ticket as f64 / seat.stake.0 as f64).to_bits(), index))
    };
    let mut order = BinaryHeap::from_iter(peers.sites().seats_in(site).iter().copied().map(place));
    let others = std::iter::from_fn(|| order.pop()).map(|Reverse((_, seat))| cx.committee[seat].node_key);
    // Its view was given up for that silence, long before it counts as away.
    let has_just_failed = |key: &PublicKey| {
        peers.owes_a_pong(cx, key)
            && (view.0.saturating_sub(RECENT_VIEWS)..view.0).any(|led| cx.leader(View(led)) == *key)
    };
    let others = others
        .filter(|key| *key != leader && (*key == cx.me || peers.is_fit(cx, key) && !has_just_failed(key)));
    let is_leader_one = peers.sites().of(&leader) == site;
    let leader = is_leader_one.then_some(leader).into_iter();
    match sums_votes(cx, peers) {
        true => others.chain(leader).take(COLLECTORS).collect(),
        false => leader.chain(others).take(COLLECTORS).collect(),
    }
}

/// Whether votes are added up in each site. Within one site that would only move the leader's work to others.
pub(crate) fn sums_votes(cx: &Context, peers: &Peers) -> bool {
    let sites = peers.sites();
    cx.is_vast() && sites.all().filter(|&(site, _)| sites.is_weighty(site)).nth(1).is_some()
}

/// Every site's collectors, which may include this node.
pub(crate) fn all_collectors(
    cx: &Context,
    peers: &Peers,
    at: impl Into<Place> + Copy,
) -> impl Iterator<Item = PublicKey> {
    peers.sites().all().flat_map(move |(site, _)| collectors_of(cx, peers, site, at.into()))
}

/// The same if they add up votes, and otherwise none.
pub(super) fn summing_collectors(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> Vec<PublicKey> {
    if sums_votes(cx, peers) { all_collectors(cx, peers, at).collect() } else { Vec::new() }
}

fn own_collectors(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> Vec<PublicKey> {
    collectors_of(cx, peers, peers.sites().of(&cx.me), at.into())
}

/// Whether this node takes a peer, or itself, for one of its site's collectors.
pub(crate) fn collects(cx: &Context, peers: &Peers, node: &PublicKey, at: impl Into<Place> + Copy) -> bool {
    collectors_of(cx, peers, peers.sites().of(node), at.into()).contains(node)
}

/// Whether a site has collectors of votes. Within one site the leader is near everyone, and the rest may be far apart.
fn collects_votes(peers: &Peers, site: Site) -> bool {
    site != Site::Rest && peers.sites().all().nth(1).is_some()
}

fn is_collector(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> bool {
    collects(cx, peers, &cx.me, at)
}

/// Whether a large committee's leader leaves to its site's other collector what progress does not depend on.
fn is_relieved(cx: &Context, peers: &Peers, view: View) -> bool {
    let site = peers.sites().of(&cx.leader(view));
    cx.is_large() && collects_votes(peers, site) && peers.sites().seats_in(site).len() >= COLLECTORS
}

/// A vote goes to its leader, and one on a `last` block also to the next, whose view its QC opens. A confirmation is never needed.
fn leaders_for(cx: &Context, peers: &Peers, voted: &VoteData) -> impl Iterator<Item = PublicKey> {
    let own = (!voted.is_confirmation() || !is_relieved(cx, peers, voted.view)).then_some(voted.view);
    let opens = (voted.last && !voted.is_confirmation()).then(|| View(voted.view.0.saturating_add(1)));
    own.into_iter().chain(opens).map(|view| cx.leader(view))
}

pub(super) fn distinct(keys: impl Iterator<Item = PublicKey>) -> Vec<PublicKey> {
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    keys.dedup();
    keys
}

/// Those who count such a vote, which may include this node.
pub(super) fn for_vote(cx: &Context, peers: &Peers, voted: &VoteData) -> Vec<PublicKey> {
    if sums_votes(cx, peers) {
        return own_collectors(cx, peers, voted.rank());
    }
    let sites = peers.sites().all().filter(|&(site, _)| collects_votes(peers, site));
    let collectors = sites.flat_map(|(site, _)| collectors_of(cx, peers, site, voted.rank().into()));
    distinct(collectors.filter(|key| *key != cx.leader(voted.view)).chain(leaders_for(cx, peers, voted)))
}

/// Whether this node is one of them.
pub(super) fn counts_vote(cx: &Context, peers: &Peers, voted: &VoteData) -> bool {
    if sums_votes(cx, peers) {
        return cx.leads(voted.view) || is_collector(cx, peers, voted.rank());
    }
    leaders_for(cx, peers, voted).any(|leader| leader == cx.me)
        || (collects_votes(peers, peers.sites().of(&cx.me)) && is_collector(cx, peers, voted.rank()))
}

/// Those who count the sums of such votes, which may include this node.
pub(super) fn for_sum(cx: &Context, peers: &Peers, voted: &VoteData) -> Vec<PublicKey> {
    let leaders = leaders_for(cx, peers, voted).chain([cx.leader(voted.view)]);
    distinct(all_collectors(cx, peers, voted.rank()).chain(leaders))
}

/// Those to whom a collector of sums passes a QC that is news, whoever made it. It will make no more sums of those votes,
/// so all who would count them get it too.
pub(super) fn for_summed_qc(cx: &Context, peers: &Peers, voted: &VoteData) -> Vec<PublicKey> {
    if !is_collector(cx, peers, voted.rank()) {
        return Vec::new();
    }
    let (sites, mut to) = (peers.sites(), for_sum(cx, peers, voted));
    to.retain(|peer| sites.of(peer) != sites.of(&cx.me));
    to.extend(served_in(cx, peers, voted.rank()));
    to
}

/// Those who are sent what every seat should hear in a view. Collectors of sums pass it on.
pub(super) fn for_every_seat(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> Vec<PublicKey> {
    if !sums_votes(cx, peers) {
        return peers.connected_seats(cx);
    }
    let to =
        all_collectors(cx, peers, at).chain([cx.leader(at.into().0.view)]).chain(served_in(cx, peers, at));
    distinct(to.filter(|key| *key != cx.me))
}

/// Whether a block goes out by way of the collectors. Any larger one has relays of its own.
pub(super) fn is_passed_on(cx: &Context, peers: &Peers, header: &Header) -> bool {
    sums_votes(cx, peers)
        && header.coding.is_none()
        && header.payload_len as usize * cx.seats() <= MAX_RELAY_BYTES
}

/// Those to whom this node passes on what was sent [for every seat](for_every_seat).
pub(super) fn onward(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> Vec<PublicKey> {
    if sums_votes(cx, peers) { served_in(cx, peers, at) } else { Vec::new() }
}

/// Those who are sent what every seat would tell a view's leader. Collectors of sums tell it the same in their turn.
pub(super) fn towards_leader(cx: &Context, peers: &Peers, view: View) -> Vec<PublicKey> {
    match sums_votes(cx, peers) && !is_collector(cx, peers, view) {
        true => own_collectors(cx, peers, view),
        false => vec![cx.leader(view)],
    }
}

/// Those who are sent a QC of `view` that this node has made.
pub(super) fn for_own_qc(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> Vec<PublicKey> {
    if collects_votes(peers, peers.sites().of(&cx.me)) { served_in(cx, peers, at) } else { Vec::new() }
}

/// Those who are sent a QC of this node's own view. If a later block `is_under_way`, sites are left to their collectors: should
/// both fail, the blocks that follow will soon bring as much.
pub(super) fn for_leaders_qc(cx: &Context, peers: &Peers, is_under_way: bool) -> Vec<PublicKey> {
    let (sites, mut to) = (peers.sites(), peers.connected());
    if cx.is_large() && is_under_way {
        to.retain(|peer| !collects_votes(peers, sites.of(peer)));
    }
    to
}

/// Those who are sent a new TC that `opens` a view. It came `from` a peer, or this node has made it. In a small committee everyone does.
///
/// A TC has a signature of each signer, so a vast committee's is too long for one node to send to a whole site. There a collector
/// draws one seat of each group by stake, and that seat sends it to its group.
pub(super) fn for_tc(
    cx: &Context,
    peers: &Peers,
    opens: View,
    from: PublicKey,
    rng: &mut SeededRng,
) -> Vec<PublicKey> {
    if !sums_votes(cx, peers) {
        return if cx.is_large() && from == cx.me { served_in(cx, peers, opens) } else { Vec::new() };
    }
    let (collectors, sites) = (own_collectors(cx, peers, opens), peers.sites());
    let in_group = |group: u16| {
        let seats = sites.seats_in(sites.of(&cx.me)).iter().filter(|seat| seat.0 % TC_GROUPS == group);
        let has_it = |key: &PublicKey| collectors.contains(key) || *key == cx.leader(opens);
        let seats = seats.map(|&seat| &cx.committee[seat]);
        Vec::from_iter(seats.filter(|seat| peers.is_connected(&seat.node_key) && !has_it(&seat.node_key)))
    };
    if collectors.contains(&cx.me) {
        let draw = |group| {
            let weight =
                |seat: &&Seat| if peers.is_fit(cx, &seat.node_key) { seat.stake.0 as f64 } else { UNFIT };
            in_group(group).choose_weighted(rng, weight).ok().map(|seat| seat.node_key)
        };
        let observers =
            served_in(cx, peers, opens).into_iter().filter(|key| cx.committee.seat_of(key).is_none());
        return (0..TC_GROUPS).filter_map(draw).chain(observers).collect();
    }
    match cx.committee.seat_of(&cx.me) {
        // One that has made the TC would take its collector's for no news.
        Some(own) if from == cx.me || collectors.contains(&from) => {
            in_group(own.0 % TC_GROUPS).into_iter().map(|seat| seat.node_key).collect()
        }
        _ => Vec::new(),
    }
}

/// The peers at this node's site, if it is a collector there. The second of a vast committee's begins from the other end.
pub(crate) fn served_in(cx: &Context, peers: &Peers, at: impl Into<Place> + Copy) -> Vec<PublicKey> {
    let Some(place) = own_collectors(cx, peers, at).iter().position(|key| *key == cx.me) else {
        return Vec::new();
    };
    let (sites, mut served) = (peers.sites(), peers.connected());
    let own = sites.of(&cx.me);
    served.retain(|peer| sites.of(peer) == own);
    if cx.is_vast() && place > 0 {
        served.reverse();
    }
    served
}

/// The peers who are sent this node's timeout in `view`, which has been sent `before` times.
///
/// If all sent theirs to all, one failed view would keep a large committee busy for long enough to fail the next. So there it
/// first goes only to this view's leader and to those who collect in the next. Any of them may fail, so it goes to more each time.
pub(super) fn for_timeout(cx: &Context, peers: &Peers, view: View, before: u32) -> Vec<PublicKey> {
    let ahead = 2 * WIDENING.saturating_pow(before).min(cx.seats() as u64);
    // Everyone gives up on a leader that has given up.
    if !cx.is_large() || cx.leads(view) || ahead >= cx.seats() as u64 {
        return peers.connected_seats(cx);
    }
    let leaders = (0..=ahead).map(|ahead| cx.leader(View(view.0.saturating_add(ahead))));
    let collectors = all_collectors(cx, peers, view.next());
    distinct(leaders.chain(collectors).filter(|key| peers.is_connected(key)))
}
