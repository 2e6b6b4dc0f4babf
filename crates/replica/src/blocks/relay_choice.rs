//! Whom the sender of a payload asks to pass its shards on. Nothing here knows what the payload is, or who signed it.
//!
//! Each site with enough seats gets every shard once, and its own relays pass them round. So a byte crosses a long link once for
//! each site. All other peers are one more audience, whose relays are drawn from the whole committee.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_protocol::limits::{MAX_RELAY_BYTES, MAX_RELAY_SEATS, MAX_SHARDS};
use epochal_protocol::{ErasureCoding, PublicKey, Seat, SeatIndex, SeededRng, Stake};
use rand::RngExt;

use super::relay_duty::MAX_SHARDS_PER_RELAY;
use super::relays::{MIN_RELAYS, Relays, fewest_shards};
use crate::Audience;
use crate::context::Context;
use crate::peers::sites::Site;
use crate::peers::{ONE_SITE, Peers};

/// The relays that are wanted however small the payload, within a site and for the rest. A third of them may fail.
const SITE_RELAYS: usize = 9;
const REST_RELAYS: usize = 12;
/// Within a site links are fast, and each relay costs every peer a message. So a relay there sends this many times as much.
const WITHIN_SITE: usize = 4;

/// What the sender knows when it chooses relays.
pub(crate) struct Choice<'a> {
    pub cx: &'a Context,
    pub peers: &'a Peers,
    /// The signers of the latest certificate, who are the quickest two thirds.
    pub quickest: BTreeSet<SeatIndex>,
    /// Those whose sums of votes must not queue behind shards. They do not relay for their sites.
    pub collectors: Vec<PublicKey>,
    /// How long a peer may be silent.
    pub timeout: Duration,
    /// The weight of the payload's requests, and the bytes of its encoding. Those may be a guess.
    pub weight: usize,
    pub bytes: usize,
    /// Whether more full payloads are waiting.
    pub is_backlogged: bool,
}

impl Choice<'_> {
    /// No relays if the payload is small, and otherwise enough that none sends for long.
    pub fn relays(&self, rng: &mut SeededRng) -> Relays {
        let (mut rest, sites) = (self.peers.connected(), self.peers.sites());
        let fewest = fewest_shards(self.bytes, self.cx.seats().min(MAX_RELAY_SEATS));
        let mut widest = MAX_RELAY_SEATS;
        if self.weight * rest.len() <= self.cx.tuning.direct_bytes || fewest > MAX_SHARDS {
            return Relays::default();
        }
        let (mut audiences, mut served, proven) = (Vec::new(), Vec::new(), self.peers.proven_relays(self.cx));
        for (site, seats) in sites.all() {
            if let Site::Named(name) = site
                && !self.peers.is_failing_site(self.cx, seats)
            {
                let audience = Audience::Site(name);
                let listeners = rest.iter().filter(|peer| self.peers.is_in(&audience, peer)).count();
                if let Some(relays) = self.for_site(&proven, seats, listeners, fewest, rng) {
                    audiences.push((audience, relays));
                    served.push(name);
                    widest = widest.max(listeners);
                }
            }
        }
        let outside = Audience::Outside(served);
        rest.retain(|peer| self.peers.is_in(&outside, peer));
        if !rest.is_empty() {
            let Some(relays) = self.for_rest(&proven, rest.len(), fewest, rng) else {
                return Relays::default();
            };
            audiences.push((outside, relays));
        }
        Relays { audiences, widest: self.cx.seats().min(widest.max(rest.len())), bytes: self.bytes }
    }

    /// The fewest relays that may pass so many shards to so many listeners.
    fn fewest_relays(&self, shards: usize, listeners: usize) -> usize {
        let for_one_shard = ErasureCoding::shard_len(self.bytes, shards * 2 / 3) * listeners.max(1);
        shards.div_ceil((MAX_RELAY_BYTES / for_one_shard).clamp(1, MAX_SHARDS_PER_RELAY)).max(MIN_RELAYS)
    }

    /// How many relays it takes for each to send `relay_bytes`, so many `times`. In a vast committee it is always messages that are scarce.
    fn by_load(&self, listeners: usize, times: usize) -> usize {
        let times = if self.cx.is_vast() { 2 * WITHIN_SITE } else { times };
        (self.weight * listeners * 3 / 2).div_ceil(self.cx.tuning.relay_bytes.max(1).saturating_mul(times))
    }

    fn for_site(
        &self,
        proven: &BTreeSet<PublicKey>,
        seats: &[SeatIndex],
        listeners: usize,
        shards: usize,
        rng: &mut SeededRng,
    ) -> Option<Vec<PublicKey>> {
        let (fewest, by_load) = (self.fewest_relays(shards, listeners), self.by_load(listeners, WITHIN_SITE));
        let wanted = by_load.max(shards).clamp(SITE_RELAYS, MAX_SHARDS);
        let mut seats = seats.to_vec();
        seats.retain(|&seat| !self.collectors.contains(&self.cx.committee[seat].node_key));
        let [mut relays, others] = self.draw(proven, &seats, [fewest, by_load, wanted], rng);
        // A large block could use every seat. It is better that those with a record each send twice as much.
        if relays.len() < fewest.max(wanted / 2).max(SITE_RELAYS) {
            relays.extend(others);
        }
        relays.truncate(wanted);
        (relays.len() >= fewest).then_some(relays)
    }

    fn for_rest(
        &self,
        proven: &BTreeSet<PublicKey>,
        listeners: usize,
        shards: usize,
        rng: &mut SeededRng,
    ) -> Option<Vec<PublicKey>> {
        let Self { cx, peers, is_backlogged, .. } = *self;
        // In one site it is processors that a backlog waits for.
        let is_one_site = cx.round_trip < ONE_SITE;
        let times = if is_one_site { WITHIN_SITE * (1 + usize::from(is_backlogged)) } else { 1 };
        let (fewest, by_load) = (self.fewest_relays(shards, listeners), self.by_load(listeners, times));
        let wanted = by_load.max(shards).clamp(REST_RELAYS, MAX_SHARDS);
        let seats = Vec::from_iter(cx.committee.indices());
        let mut groups = self.draw(proven, &seats, [fewest, by_load, wanted], rng);
        // A shard that goes by a relay near us makes one long hop to other sites, and none to ours. Two thirds are needed, so
        // if three quarters go that way no voter waits for a second long hop. It loads our site's links, so a backlog does
        // without. Any peer can seem near, so that is never a reason to pass over one with a record.
        if !is_one_site && !is_backlogged {
            let mut places = (3 * wanted).div_ceil(4);
            for group in &mut groups {
                let (near, far): (Vec<_>, Vec<_>) = group.iter().partition(|relay| peers.is_near(cx, relay));
                let (favoured, spare) = near.split_at(near.len().min(places));
                places -= favoured.len();
                *group = [favoured, &far, spare].concat();
            }
        }
        let mut relays = groups.concat();
        relays.truncate(wanted);
        (relays.len() >= fewest).then_some(relays)
    }

    /// Draws from the quickest of these seats, and returns the preferred and the others. A third of the `wanted` may fail. So a
    /// sixth are taken on chance, which lets them earn a record, and the rest if possible from the `proven`.
    ///
    /// Seats that have just been heard from make up for a want of proven ones, or of enough for the load. If there are still too
    /// few, any will do that answers its pings.
    fn draw(
        &self,
        proven: &BTreeSet<PublicKey>,
        seats: &[SeatIndex],
        [fewest, by_load, wanted]: [usize; 3],
        rng: &mut SeededRng,
    ) -> [Vec<PublicKey>; 2] {
        let Self { cx, peers, timeout, .. } = *self;
        let (mut candidates, mut slower) = (Vec::new(), Vec::new());
        for seat in seats {
            let Seat { node_key, stake, .. } = cx.committee[*seat];
            if peers.is_connected(&node_key) {
                if self.quickest.contains(seat) { &mut candidates } else { &mut slower }
                    .push((node_key, stake));
            }
        }
        let wants_proven = candidates.iter().filter(|(key, _)| proven.contains(key)).count() < wanted;
        let wants_any = candidates.len() < by_load.max(fewest);
        // Under load, a seat that is well sends votes many times in this span.
        candidates.extend(slower.extract_if(.., |(key, _)| {
            (wants_any || (wants_proven && proven.contains(key)))
                && peers.was_heard_within(key, timeout / 4, cx.now)
        }));
        if candidates.len() < fewest {
            slower.retain(|(key, _)| peers.suspicion(key, cx.epoch(), cx.now, timeout).is_none());
            candidates.extend(slower);
        }
        let mut preferred = draw_by_stake(&candidates, fewest.max(REST_RELAYS), rng);
        let mut others = preferred.split_off(preferred.len().min(wanted) / 6);
        preferred.extend(others.extract_if(.., |relay| proven.contains(relay)));
        [preferred, others]
    }
}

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

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::SeedableRng;

    use super::*;
    use crate::testing::{Fixture, millis, node};

    fn choose(fixture: &mut Fixture, bytes: usize) -> Relays {
        choose_for(fixture, bytes, bytes)
    }

    fn choose_for(fixture: &mut Fixture, weight: usize, bytes: usize) -> Relays {
        let Fixture { cx, safety, peers, out, .. } = fixture;
        let quickest = safety.high_qc().quorum.signers().collect();
        Choice {
            cx,
            peers,
            quickest,
            collectors: Vec::new(),
            timeout: millis(400),
            weight,
            bytes,
            is_backlogged: false,
        }
        .relays(&mut out.rng)
    }

    /// Equal seats, in sites of these sizes.
    fn in_sites(sizes: &[usize]) -> Fixture {
        let sites = Vec::from_iter(sizes.iter().enumerate().flat_map(|(site, &size)| vec![site; size]));
        let mut fixture = Fixture::with_stakes(&vec![1; sites.len()]);
        fixture.connect_all();
        fixture.declare_sites(&sites);
        fixture
    }

    #[test]
    fn each_large_site_has_relays_of_its_own_and_a_small_one_is_served_with_the_rest() {
        let mut fixture = in_sites(&[12, 12, 4]);
        let relays = choose(&mut fixture, 100 << 10);
        let [ours, theirs] = [0, 1].map(crate::SiteName::numbered);
        let audiences = Vec::from_iter(relays.of_shard(0).map(|(_, audience)| audience.clone()));
        assert_eq!(
            audiences,
            [Audience::Site(ours), Audience::Site(theirs), Audience::Outside(vec![ours, theirs])]
        );
        for (audience, relays) in &relays.audiences[..2] {
            assert!(relays.len() == 9 && relays.iter().all(|relay| fixture.peers.is_in(audience, relay)));
        }
        assert_eq!(relays.shards_for(100 << 10), Some(9));
    }

    #[test]
    fn the_largest_payload_is_relayed_within_each_site_and_no_relay_is_asked_for_more_than_it_sends() {
        let (mut fixture, bytes) = (in_sites(&[40; 3]), epochal_protocol::limits::MAX_PAYLOAD_BYTES);
        let relays = choose(&mut fixture, bytes);
        let shards = relays.shards_for(bytes).unwrap();
        assert!(shards > 40 && shards * 2 / 3 >= ErasureCoding::fewest_needed(bytes, 120));
        let dealt = Vec::from_iter((0..shards as u16).flat_map(|index| relays.of_shard(index)));
        assert!(dealt.iter().all(|(_, audience)| matches!(audience, Audience::Site(_))));
        let most = (0..120).map(|seat| dealt.iter().filter(|(relay, _)| *relay == node(seat)).count()).max();
        assert!(most.unwrap() * ErasureCoding::shard_len(bytes, shards * 2 / 3) * 39 <= MAX_RELAY_BYTES);
    }

    #[test]
    fn a_site_with_a_quarter_of_its_seats_away_still_relays_a_full_block_of_transfers() {
        let weight = epochal_protocol::limits::MAX_PAYLOAD_BYTES;
        for seats in [50, 200] {
            let mut fixture = in_sites(&[seats; 3]);
            (1..3 * seats as u16).step_by(4).for_each(|seat| fixture.peers.on_disconnected(&node(seat)));
            let relays = choose_for(&mut fixture, weight, weight * 2 / 3);
            assert_eq!(relays.sites_abroad(&fixture.cx), 2, "{seats}");
            assert!(relays.are_enough_for(weight * 2 / 3) && !relays.are_enough_for(weight));
        }
    }

    #[test]
    fn the_largest_payload_has_a_valid_coding_although_one_site_has_hundreds_of_seats() {
        let bytes = epochal_protocol::limits::MAX_PAYLOAD_BYTES;
        let shards = choose(&mut in_sites(&[360]), bytes).shards_for(bytes).unwrap();
        assert!((fewest_shards(bytes, MAX_RELAY_SEATS)..=MAX_SHARDS).contains(&shards), "{shards}");
    }

    #[test]
    fn a_relay_may_send_a_shard_of_the_largest_payload_to_all_of_a_site_of_hundreds() {
        let bytes = epochal_protocol::limits::MAX_PAYLOAD_BYTES;
        let mut fixture = in_sites(&[360]);
        let relays = choose(&mut fixture, bytes);
        let length = ErasureCoding::shard_len(bytes, relays.shards_for(bytes).unwrap() * 2 / 3);
        let reach = |audience: &Audience| {
            let mut duty = crate::blocks::relay_duty::RelayDuty::default();
            let to = (Vec::new(), audience);
            duty.take(&fixture.cx, &fixture.peers, (node(1), Default::default()), (0, length), to)[1].len()
        };
        let reached = reach(&relays.audiences[0].0);
        assert!(reached >= 358, "a shard reaches only {reached} of the relay's 358 listeners");
        let everyone = Audience::EVERYONE;
        assert!(reach(&everyone) * length <= MAX_RELAY_BYTES);
    }

    #[test]
    fn another_sites_relays_are_those_that_most_of_its_stake_has_seen_at_work() {
        let mut fixture = in_sites(&[20, 20]);
        let (silent, working) = (20..29, 29..40);
        for camp in [&silent, &working] {
            let named = Vec::from_iter(camp.clone().map(SeatIndex));
            camp.clone().for_each(|seat| fixture.peers.on_vouched(&fixture.cx, &node(seat), named.clone()));
        }
        for _ in 0..100 {
            let (_, relays) = &choose(&mut fixture, 100 << 10).audiences[1];
            assert!(silent.clone().filter(|&seat| relays.contains(&node(seat))).count() <= 1);
        }
    }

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

        let mut relays = |bytes| BTreeSet::from_iter(choose(&mut fixture, bytes).audiences.remove(0).1);
        assert_eq!(relays(1 << 20), live);
        let light = relays(100 << 10);
        assert!(light.len() == 12 && light.is_subset(&signers));
    }

    /// Any peer can seem near, by answering a ping before it has come.
    #[test]
    fn near_peers_that_never_relay_are_not_preferred_to_distant_ones_that_do() {
        let mut fixture = Fixture::with_stakes(&[1; 40]);
        fixture.connect_all();
        let Fixture { cx, peers, .. } = &mut fixture;
        cx.round_trip = millis(80);
        let (byzantine, near) = (1..14, 14..18);
        for seat in 1..40 {
            peers.on_round_trip(&node(seat), millis(if seat < near.end { 1 } else { 80 }));
            if !byzantine.contains(&seat) {
                peers.on_relayed(&node(seat), cx.now);
            }
        }
        for _ in 0..100 {
            let relays = choose(&mut fixture, 100 << 10).audiences.remove(0).1;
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
