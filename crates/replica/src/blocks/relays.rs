//! Whom a leader asks to pass its shards on.

use std::time::Duration;

use epochal_consensus::{Safety, ViewCertificate};
use epochal_protocol::limits::{MAX_RELAY_BYTES, MAX_SHARDS};
use epochal_protocol::{ErasureCoding, PublicKey, SeatIndex, SeededRng, Stake};
use rand::RngExt;

use super::erasure::Shard;
use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{ONE_SITE, Peers};

/// With fewer peers than this, relays save the leader little.
const MIN_RELAYS: usize = 6;

/// Draws candidates in a random order that favours stake, by sequential Poisson sampling (Ohlsson, 1998): each gets
/// a uniform number divided by its part of the stake, and those below a threshold are taken, lowest first.
///
/// Each relay carries one shard whatever its stake, so taking everyone would let many small Byzantine seats carry
/// most of them. The threshold prevents that, unless it would leave fewer than `fewest`. Where stakes are about equal,
/// everyone is taken.
fn draw_by_stake(candidates: &[(PublicKey, Stake)], fewest: usize, rng: &mut SeededRng) -> Vec<PublicKey> {
    let total: f64 = candidates.iter().map(|(_, stake)| stake.0 as f64).sum();
    let parts = Vec::from_iter(candidates.iter().map(|(_, stake)| stake.0 as f64 / total));
    let mut drawn: Vec<_> =
        candidates.iter().zip(&parts).map(|((key, _), part)| (rng.random::<f64>() / part, *key)).collect();
    drawn.sort_by(|a, b| a.0.total_cmp(&b.0));
    let threshold = threshold(parts);
    drawn.truncate(drawn.partition_point(|(number, _)| *number < threshold).max(fewest));
    drawn.into_iter().map(|(_, key)| key).collect()
}

/// The highest threshold at which a third of the candidates' stake can expect at most half of the places.
///
/// At threshold `t`, a candidate is taken with probability `min(1, t × part)`. So a third of the stake expects at most
/// `t / 3` places. All together expect `certain + t × rest`, where `certain` counts the largest, who are always taken,
/// and `rest` is the part of the stake that the others hold.
fn threshold(mut parts: Vec<f64>) -> f64 {
    parts.sort_by(|a, b| b.total_cmp(a));
    let (mut rest, mut threshold) = (1.0, f64::INFINITY);
    for (certain, part) in (1_u32..).map(f64::from).zip(parts) {
        rest -= part;
        if rest < 2.0 / 3.0 {
            threshold = threshold.min(certain / (2.0 / 3.0 - rest));
        }
    }
    threshold
}

/// The relays for a payload of at most this many bytes: none if it is small, and otherwise enough that none sends for long.
/// `is_backlogged` says that more full blocks are waiting, and a peer may be silent for `timeout`.
pub(crate) fn choose_relays(
    cx: &Context,
    safety: &Safety,
    peers: &Peers,
    timeout: Duration,
    bytes: usize,
    is_backlogged: bool,
    rng: &mut SeededRng,
) -> Vec<PublicKey> {
    let everyone = bytes * peers.connected().len();
    if everyone <= cx.tuning.direct_bytes {
        return Vec::new();
    }
    // Two thirds of the shards are needed, and a block is valid only if they are short enough to relay.
    let fewest = (3 * ErasureCoding::fewest_needed(bytes, cx.seats())).div_ceil(2).max(MIN_RELAYS);
    // Each relay costs every peer a message. Within a site the links are fast, and it is processors that a backlog
    // waits for.
    let is_one_site = cx.round_trip < ONE_SITE;
    let within_site = if is_backlogged { 8 } else { 4 };
    let burst = cx.tuning.relay_bytes.max(1) * if is_one_site { within_site } else { 1 };
    let by_load = (everyone * 3 / 2).div_ceil(burst);
    let wanted = by_load.max(fewest).clamp(2 * MIN_RELAYS, MAX_SHARDS);

    let alive = lately_alive(cx, safety, peers, timeout, fewest, by_load).into_iter();
    let candidates =
        Vec::from_iter(alive.map(|seat| (cx.committee[seat].node_key, cx.committee[seat].stake)));
    let mut relays = draw_by_stake(&candidates, fewest.max(2 * MIN_RELAYS), rng);
    // A third may fail. So a sixth are taken on chance, and the rest if possible on their record.
    let mut unproven = relays.split_off(relays.len().min(wanted / 6));
    relays.extend(unproven.extract_if(.., |relay| peers.has_relayed_lately(relay, cx.now)));
    // A shard that goes by a relay near us makes one long hop to other sites, and none to ours. Two thirds are needed, so
    // if three quarters go that way no voter waits for a second long hop. It loads our site's links, so a backlog does
    // without. Any peer can seem near, so that is never a reason to pass over one with a record.
    if !is_one_site && !is_backlogged {
        let mut places = (3 * wanted).div_ceil(4);
        for group in [&mut relays, &mut unproven] {
            let (near, far): (Vec<_>, Vec<_>) = group.iter().partition(|relay| peers.is_near(cx, relay));
            let (favoured, spare) = near.split_at(near.len().min(places));
            places -= favoured.len();
            *group = [favoured, &far, spare].concat();
        }
    }
    relays.extend(unproven);
    relays.truncate(wanted);
    if relays.len() < fewest { Vec::new() } else { relays }
}

/// The connected signers of the latest certificate, who are the quickest two thirds. If the load calls for more relays
/// than that, every seat that has just been heard from, since otherwise those two thirds would send half as much again.
/// If there are still too few, every seat that answers its pings.
fn lately_alive(
    cx: &Context,
    safety: &Safety,
    peers: &Peers,
    timeout: Duration,
    fewest: usize,
    by_load: usize,
) -> Vec<SeatIndex> {
    let high_qc = safety.high_qc();
    let mut signers: Vec<_> = match safety.view_certificate() {
        ViewCertificate::Tc(tc) if high_qc.vote_data.view <= tc.view => {
            tc.timeouts.iter().map(|timeout| timeout.0).collect()
        }
        _ => high_qc.quorum.signers().collect(),
    };
    let key = |seat: &SeatIndex| &cx.committee[*seat].node_key;
    if signers.len() < by_load {
        // Under such a load, a seat that is well sends votes and shards many times in this span.
        let is_heard = |seat: &SeatIndex| peers.was_heard_within(key(seat), timeout / 4, cx.now);
        signers.extend(cx.committee.indices().filter(is_heard));
        signers.sort_unstable();
        signers.dedup();
    }
    signers.retain(|seat| peers.is_connected(key(seat)));
    if signers.len() >= fewest {
        return signers;
    }
    let is_up = |key| peers.is_connected(key) && peers.suspicion(key, cx.epoch(), cx.now, timeout).is_none();
    cx.committee.indices().filter(|seat| is_up(key(seat))).collect()
}

/// Passes a shard from the `leader` on to everyone else. A valid shard is short enough to send to every seat, and
/// observers get it as far as the same limit allows.
pub(crate) fn relay(cx: &Context, leader: PublicKey, shard: Shard, peers: &Peers, out: &mut Outbox) {
    let mut others = peers.connected();
    others.retain(|peer| *peer != leader);
    let most = MAX_RELAY_BYTES / shard.bytes.len();
    if others.len() > most {
        others.sort_by_key(|peer| cx.committee.seat_of(peer).is_none());
        others.truncate(most);
    }
    out.send_all(others, Message::Shard(shard));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use rand::SeedableRng;

    use super::*;
    use crate::testing::{Fixture, millis, node};

    fn draws(stakes: &[u64]) -> Vec<Vec<PublicKey>> {
        let candidates =
            Vec::from_iter((0..).zip(stakes).map(|(nth, &stake)| (PublicKey([nth; 32]), Stake(stake))));
        let mut rng = SeededRng::seed_from_u64(0);
        (0..1000).map(|_| draw_by_stake(&candidates, 12, &mut rng)).collect()
    }

    #[test]
    fn a_heavy_load_is_spread_over_every_seat_that_is_heard_from_and_a_light_one_over_the_quickest() {
        let mut fixture = Fixture::with_stakes(&[1; 24]);
        fixture.connect_all();
        fixture.cx.round_trip = millis(80);
        let block = fixture.block(1, fixture.tree.root(), &fixture.root_qc());
        let qc = fixture.qc(&block);
        fixture.safety.observe_qc(&qc);
        let signers = BTreeSet::from_iter(qc.quorum.signers().map(|seat| node(seat.0)));
        assert_eq!(signers.len(), 17);

        // One seat outside the QC has fallen silent, though its link is up.
        let silent = (1..24).map(node).find(|peer| !signers.contains(peer)).unwrap();
        fixture.peers.on_message(&silent, fixture.cx.now);
        fixture.advance(millis(150));
        let live = BTreeSet::from_iter((1..24).map(node).filter(|peer| *peer != silent));
        live.iter().for_each(|peer| fixture.peers.on_message(peer, fixture.cx.now));

        let Fixture { cx, safety, peers, out, .. } = &mut fixture;
        let mut relays = |bytes| {
            BTreeSet::from_iter(choose_relays(cx, safety, peers, millis(400), bytes, false, &mut out.rng))
        };
        assert_eq!(relays(1 << 20), live);
        let light = relays(100 << 10);
        assert!(light.len() == 12 && light.is_subset(&signers));
    }

    /// Any peer can seem near, by answering a ping before it has come.
    #[test]
    fn near_peers_that_never_relay_are_not_preferred_to_distant_ones_that_do() {
        let mut fixture = Fixture::with_stakes(&[1; 40]);
        fixture.connect_all();
        let Fixture { cx, safety, peers, out, .. } = &mut fixture;
        cx.round_trip = millis(80);
        let (byzantine, near) = (1..14, 14..18);
        for seat in 1..40 {
            peers.on_round_trip(&node(seat), millis(if seat < near.end { 1 } else { 80 }));
            if !byzantine.contains(&seat) {
                peers.on_relayed(&node(seat), cx.now);
            }
        }
        for _ in 0..100 {
            let relays = choose_relays(cx, safety, peers, millis(400), 100 << 10, false, &mut out.rng);
            let among =
                |seats: &Range<u16>| seats.clone().filter(|&seat| relays.contains(&node(seat))).count();
            assert!(3 * among(&byzantine) <= relays.len(), "{} of {}", among(&byzantine), relays.len());
            assert_eq!(among(&near), near.len());
        }
    }

    #[test]
    fn where_stakes_are_about_equal_everyone_may_relay() {
        assert!(draws(&[[8; 50], [10; 50], [12; 50]].concat()).iter().all(|drawn| drawn.len() == 150));
    }

    #[test]
    fn many_small_seats_with_under_a_third_of_the_stake_are_not_most_of_the_relays() {
        let draws = draws(&[vec![1; 120], vec![9; 30]].concat());
        let small_part = |wanted: usize| {
            let relays = Vec::from_iter(draws.iter().flat_map(|drawn| drawn.iter().take(wanted)));
            relays.iter().filter(|relay| relay.0[0] < 120).count() as f64 / relays.len() as f64
        };
        assert!(small_part(12) < 1.0 / 3.0, "{}", small_part(12));
        assert!(small_part(MAX_SHARDS) < 0.5, "{}", small_part(MAX_SHARDS));
    }
}
