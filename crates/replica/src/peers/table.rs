//! The table of peers, and the failure detector that reads it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_ledger::Contact;
use epochal_ledger::limits::MAX_OBSERVERS;
use epochal_protocol::{
    Committee, Epoch, MemberId, Position, PublicKey, Seat, SeatIndex, SeededRng, Time, View,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::arrivals::Arrivals;
use super::sites::{Site, Sites};
use super::weights::{Flow, MEAN_WEIGHT, Weights};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::quantile::ByStake;
use crate::{Action, Audience, Message, Peer, PeerStatus, limits};

pub(crate) const PING_PERIOD: Duration = Duration::from_millis(400);
/// The latest unanswered pings that are remembered for each peer. Of those before them, every second is remembered for
/// twice as long, every fourth for four times as long, and so on. So any round trip is measured in the end.
const OPEN_PINGS: u64 = 16;
/// A peer counts as away once it has been silent for this long beyond two of its round trips.
const AWAY: Duration = Duration::from_secs(2);
/// A link has turned slow once so many round trips in a row have each taken this much longer than its shortest.
const SLOW_PONGS: usize = 3;
const SLOWDOWN: Duration = Duration::from_millis(50);
/// How long a peer is ignored after it has made us verify something false.
const BAN: Duration = Duration::from_secs(1);
/// The least time between two hints to one peer that it is behind.
const HINT_PERIOD: Duration = Duration::from_millis(250);
/// How long a peer is counted on as a relay after it was last seen to be one.
const RELAY_MEMORY: Duration = Duration::from_secs(10);
/// With a round trip shorter than this, all are taken to be at one site.
pub(crate) const ONE_SITE: Duration = Duration::from_millis(10);
/// A peer that measures farther than this is more likely slow than distant.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// An answer to a fetch is prompt if it takes no longer than this, beside the round trip.
const PROMPT: Duration = Duration::from_millis(100);
/// The quickest of this many peers is asked.
const DRAWS: usize = 12;
/// How long a retired committee's node keys stay welcome. One that the close has replaced would otherwise be
/// cut off before it heard the checkpoint, and so would never erase its voting key.
const RETIRED_GRACE: Duration = Duration::from_secs(10);

/// Every peer that is wanted or connected.
#[derive(Debug)]
pub(crate) struct Peers {
    /// Each with the epoch from which it is no seed any more, if there is one.
    seeds: Vec<(Peer, Option<Epoch>)>,
    /// Those that the shell was last told to let in.
    wanted: Vec<Peer>,
    is_displaced: bool,
    seats: usize,
    /// The committee that has just retired, and when its grace ends.
    retired: Option<(Arc<Committee>, Time)>,
    known: BTreeMap<PublicKey, PeerState>,
    weights: Weights,
    sites: Sites,
    pub arrivals: Arrivals,
}

#[derive(Debug, Default)]
struct PeerState {
    link: Link,
    /// When the oldest ping went out that nothing has followed.
    silent_since: Option<Time>,
    last_heard: Option<Time>,
    /// The pings that it has yet to answer, oldest first, and how many it has been sent.
    open_pings: VecDeque<OpenPing>,
    pings: u64,
    /// The latest round trips with their queues, newest first.
    latest_round_trips: [Duration; SLOW_PONGS],
    /// How far its clock is behind ours at least, by its latest pong.
    clock_lag: Duration,
    /// When the last ping that it answered was sent, and where it then said that it was.
    whereabouts: Option<(Time, Epoch, View, Position)>,
    /// What it last said of its own speed, and whether it said that it cannot vote.
    delay: Duration,
    sync: Duration,
    cannot_vote: bool,
    /// The shortest seen, which is distance without queues.
    round_trip: Option<Duration>,
    /// How long we have waited for it in each [`Service`], from its last prompt answer on. A peer that is silent or slow
    /// thus gets no more of our time than any other.
    waited_for: [Duration; 2],
    /// How many pages of the log it has been asked for and has not answered, late answers included.
    pages_owed: u32,
    /// When it last said that it cannot lead, and in which epoch.
    cannot_lead: Option<(Epoch, Time)>,
    banned_until: Time,
    next_hint: Time,
    last_relayed: Option<Time>,
    /// The seats that it has lately seen relaying, in order, and when and in which epoch it said so.
    vouches_for: Option<(Epoch, Time, Vec<SeatIndex>)>,
    is_short_of_shards: bool,
    /// When we last asked for its checkpoints, and the epoch that we were in.
    asked_for_checkpoints: Option<(Epoch, Time)>,
}

impl PeerState {
    /// The longer of its round trip and what it says that one step of its own takes.
    fn longest_step(&self) -> Duration {
        self.delay.max(self.latest_round_trips[0])
    }
}

#[derive(Debug)]
struct OpenPing {
    nonce: u64,
    sent: Time,
    /// It is forgotten when the peer has been sent so many.
    forgotten_at: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Link {
    /// Wanted since then, and never yet connected.
    Expected(Time),
    Up,
    #[default]
    Down,
}

/// What is fetched from peers. A peer that has forgotten a block may still be the best to ask for its entries.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Service {
    Blocks,
    Entries,
}

/// How sure the failure detector is that a leader is not worth waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Suspicion {
    Certain,
    /// It may only be slow, or we may.
    Likely,
}

/// How often the coming leaders are pinged. Each answers every seat, and in no committee more than 400 times a second.
pub(super) fn watch_period(seats: usize) -> Duration {
    PING_PERIOD.max(Duration::from_secs(seats as u64) / 400)
}

/// Any one of them.
pub(super) fn pick(peers: &[PublicKey], rng: &mut SeededRng) -> Option<PublicKey> {
    (!peers.is_empty()).then(|| peers[rng.random_range(0..peers.len())])
}

/// What happens to peers.
impl Peers {
    pub fn new(seeds: Vec<(Peer, Option<Epoch>)>) -> Self {
        Self {
            seeds,
            wanted: Vec::new(),
            is_displaced: false,
            seats: 0,
            retired: None,
            known: BTreeMap::new(),
            weights: Weights::default(),
            sites: Sites::default(),
            arrivals: Arrivals::default(),
        }
    }

    /// Tells the shell who may be connected: the committee, the ledger's members and observers, and the seeds.
    /// Their weights follow from the same facts.
    pub fn choose(&mut self, cx: &Context, contacts: Vec<Contact>, out: &mut Outbox) {
        self.seeds.retain(|(_, until)| until.is_none_or(|until| cx.epoch() < until));
        self.seats = cx.seats();
        let owners = contacts.iter().map(|contact| (contact.node_key, contact.member, contact.stake));
        self.weights = Weights::new(cx.me, cx.committee.seats(), owners);

        let retired = self.retired.iter().flat_map(|(committee, _)| committee.seats());
        let retired = retired.filter(|seat| self.is_connected(&seat.node_key));
        let of_seat =
            |seat: &epochal_protocol::Seat| (seat.node_key, Some(seat.member), Some(seat.address.clone()));
        // Where several give an address for one key, the last counts.
        let all = (retired.map(of_seat))
            .chain(
                contacts.into_iter().map(|contact| (contact.node_key, Some(contact.member), contact.address)),
            )
            .chain(cx.committee.seats().iter().map(of_seat))
            .chain(self.seeds.iter().map(|(seed, _)| (seed.key, None, seed.address.clone())));
        let mut wanted = BTreeMap::new();
        for (key, member, address) in all.filter(|(key, ..)| ![cx.me, cx.node_key.public()].contains(key)) {
            let peer = wanted.entry(key).or_insert(Peer { key, member, address: None });
            peer.address = address.or(peer.address.take());
        }

        self.known.retain(|key, known| wanted.contains_key(key) || known.link == Link::Up);
        for key in wanted.keys() {
            self.known
                .entry(*key)
                .or_insert(PeerState { link: Link::Expected(cx.now), ..PeerState::default() });
        }
        self.sites.seat(&cx.committee, |node| self.known.contains_key(node));
        self.sites.declare(cx.me, cx.site);
        let wanted = if self.is_displaced { Vec::new() } else { wanted.into_values().collect() };
        if wanted != self.wanted {
            self.wanted = wanted.clone();
            out.push(Action::Peers(wanted));
        }
    }

    /// While another copy of this node holds the cosigner, this one keeps no links, since each would replace that copy's.
    /// Returns whether peers must be [chosen](Self::choose) again.
    pub fn set_displaced(&mut self, is_displaced: bool) -> bool {
        std::mem::replace(&mut self.is_displaced, is_displaced) != is_displaced
    }

    /// Keeps a committee's connections for a while after its epoch.
    pub fn retire(&mut self, committee: Arc<Committee>, now: Time) {
        self.retired = Some((committee, now + RETIRED_GRACE));
    }

    /// Ends that while if it is over, and returns whether peers must be [chosen](Self::choose) again.
    pub fn expire_retired(&mut self, now: Time) -> bool {
        self.retired.take_if(|(_, until)| *until <= now).is_some()
    }

    pub fn on_connected(&mut self, peer: PublicKey) {
        let known = self.known.entry(peer).or_default();
        (known.link, known.silent_since, known.cannot_lead, known.pages_owed) = (Link::Up, None, None, 0);
    }

    pub fn on_disconnected(&mut self, peer: &PublicKey) {
        self.update(peer, |known| known.link = Link::Down);
        self.arrivals.forget(peer);
    }

    /// Any message shows that its sender is alive.
    pub fn on_message(&mut self, peer: &PublicKey, now: Time) {
        self.update(peer, |known| (known.silent_since, known.last_heard) = (None, Some(now)));
    }

    pub fn on_status(&mut self, peer: &PublicKey, status: PeerStatus, now: Time) {
        self.update(peer, |known| known.cannot_lead = (!status.can_lead).then_some((status.epoch, now)));
        self.update(peer, |known| known.delay = Duration::from_millis(status.delay_ms.into()));
        self.update(peer, |known| known.sync = Duration::from_millis(status.sync_ms.into()));
        self.update(peer, |known| known.cannot_vote = !status.can_vote);
        self.update(peer, |known| known.is_short_of_shards = status.is_short_of_shards);
        if self.known.contains_key(peer) {
            self.sites.declare(*peer, status.site);
        }
    }

    pub fn on_relayed(&mut self, peer: &PublicKey, now: Time) {
        self.update(peer, |known| known.last_relayed = Some(now));
    }

    /// The peer says that it has lately seen these seats relay.
    pub fn on_vouched(&mut self, cx: &Context, peer: &PublicKey, mut seats: Vec<SeatIndex>) {
        seats.retain(|seat| usize::from(seat.0) < cx.seats());
        seats.sort_unstable();
        seats.dedup();
        self.update(peer, |known| known.vouches_for = Some((cx.epoch(), cx.now, seats)));
    }

    /// Pings these peers, which count as silent from now until they send anything.
    pub fn ping(&mut self, to: Vec<PublicKey>, status: PeerStatus, now: Time, out: &mut Outbox) {
        let nonce = out.secrets.random();
        for peer in &to {
            self.update(peer, |known| {
                known.silent_since = known.silent_since.or(Some(now));
                known.pings += 1;
                known.open_pings.retain(|open| open.forgotten_at > known.pings);
                let forgotten_at = known.pings + (OPEN_PINGS << known.pings.trailing_zeros());
                known.open_pings.push_back(OpenPing { nonce, sent: now, forgotten_at });
            });
        }
        out.send_all(to, Message::Ping(nonce, status));
    }

    /// Measures a [round trip](Self::on_round_trip), if the pong is the first to answer a ping that went to this peer.
    /// The peer made its `status` after that ping went out.
    pub fn on_pong(
        &mut self,
        peer: &PublicKey,
        nonce: u64,
        status: PeerStatus,
        now: Time,
    ) -> Option<Duration> {
        let known = self.known.get_mut(peer)?;
        let open = &mut known.open_pings;
        let OpenPing { sent, .. } = open.remove(open.iter().position(|open| open.nonce == nonce)?)?;
        known.latest_round_trips.rotate_right(1);
        (known.latest_round_trips[0], known.clock_lag) = (now - sent, sent - status.clock);
        known.whereabouts = Some((sent, status.epoch, status.view, status.floor));
        self.on_round_trip(peer, now - sent)
    }

    /// Whether the peer has answered a ping that went out at this time or later.
    pub fn has_answered_since(&self, peer: &PublicKey, time: Time) -> bool {
        self.last_answered(peer).is_some_and(|sent| sent >= time)
    }

    /// When the last ping went out that the peer has answered. What follows the pong on its link was sent after that.
    pub fn last_answered(&self, peer: &PublicKey) -> Option<Time> {
        self.known.get(peer)?.whereabouts.map(|(sent, ..)| sent)
    }

    /// The latest time at which a quorum, with this node, was in `view` or before it, by its answers to pings.
    /// One whose [floor](PeerStatus::floor) is beyond `committed` does not count.
    pub fn level_at(&self, cx: &Context, (view, committed): (View, Position)) -> Time {
        let level_at = |key: &PublicKey| match self.known.get(key).and_then(|known| known.whereabouts) {
            _ if *key == cx.me => cx.now,
            Some((sent, epoch, its, floor)) if (epoch, its) <= (cx.epoch(), view) && floor <= committed => {
                sent
            }
            _ => Time(0),
        };
        ByStake::of(&cx.committee, |seat| Some(level_at(&seat.node_key))).reached_by(cx.committee.quorum())
    }

    /// Takes a measured round trip, and returns how much of it was queueing, if there is an earlier one to tell by.
    pub fn on_round_trip(&mut self, peer: &PublicKey, took: Duration) -> Option<Duration> {
        let known = self.known.get_mut(peer)?;
        let shortest = known.round_trip.replace(took.min(known.round_trip.unwrap_or(took)))?;
        Some(took.saturating_sub(shortest))
    }

    pub fn on_page_asked(&mut self, peer: &PublicKey) {
        self.arrivals.on_asked(*peer);
        self.update(peer, |known| known.pages_owed = known.pages_owed.saturating_add(1));
    }

    /// The peer has answered a request for a page, in time or not. It keeps only a few waiting, and has dropped any others.
    pub fn on_page_answered(&mut self, peer: &PublicKey) {
        self.arrivals.on_answered(peer);
        let most = limits::READS_PER_PEER as u32;
        self.update(peer, |known| known.pages_owed = known.pages_owed.min(most).saturating_sub(1));
    }

    /// The peer has given the block or the page of the log that it was asked for.
    pub fn on_served(&mut self, cx: &Context, service: Service, peer: &PublicKey, took: Duration) {
        self.update(peer, |known| {
            let waited_for = &mut known.waited_for[service as usize];
            *waited_for = if took <= PROMPT + cx.round_trip { took } else { *waited_for + took };
        });
    }

    /// The peer was asked for one, and has been silent for this long, or has refused, or has given a false one. That
    /// counts against every key of its member, or each observer would cost us a wait of its own.
    pub fn on_not_served(&mut self, service: Service, peer: &PublicKey, waited: Duration) {
        let member = self.weights.of(peer).key;
        for (_, known) in self.known.iter_mut().filter(|(key, _)| self.weights.of(key).key == member) {
            let waited_for = &mut known.waited_for[service as usize];
            *waited_for = ONE_SITE.max(*waited_for) + ONE_SITE.max(waited);
        }
    }

    pub fn ban(&mut self, peer: &PublicKey, now: Time) {
        self.update(peer, |known| known.banned_until = now + BAN);
    }

    /// Bans the other keys of a peer's member that have no seat, or each observer could cost us a verification of its own.
    pub fn ban_kin(&mut self, cx: &Context, peer: &PublicKey) {
        let kin = self.weights.kin(peer).filter(|key| cx.committee.seat_of(key).is_none());
        Vec::from_iter(kin.copied()).iter().for_each(|key| self.ban(key, cx.now));
    }

    /// Returns true at most once in each [`HINT_PERIOD`] for each peer.
    pub fn take_hint(&mut self, peer: &PublicKey, now: Time) -> bool {
        let Some(known) = self.known.get_mut(peer).filter(|known| now >= known.next_hint) else {
            return false;
        };
        known.next_hint = now + HINT_PERIOD;
        true
    }

    /// Returns true at most once in each `period` of an epoch for each peer.
    pub fn take_checkpoint_request(&mut self, cx: &Context, peer: &PublicKey, period: Duration) -> bool {
        let Some(known) = self.known.get_mut(peer) else { return false };
        let is_due =
            known.asked_for_checkpoints.is_none_or(|(epoch, at)| epoch < cx.epoch() || cx.now - at >= period);
        if is_due {
            known.asked_for_checkpoints = Some((cx.epoch(), cx.now));
        }
        is_due
    }

    fn update(&mut self, peer: &PublicKey, change: impl FnOnce(&mut PeerState)) {
        if let Some(known) = self.known.get_mut(peer) {
            change(known);
        }
    }
}

/// Questions, which change nothing.
impl Peers {
    pub fn is_connected(&self, peer: &PublicKey) -> bool {
        self.known.get(peer).is_some_and(|known| known.link == Link::Up)
    }

    /// Whether the connected peers that have not said that they cannot vote are a quorum.
    pub fn can_commit_without_us(&self, cx: &Context) -> bool {
        let voters = self.connected().into_iter().filter(|peer| !self.known[peer].cannot_vote);
        cx.committee.weigh(voters.filter_map(|peer| cx.committee.seat_of(&peer))) >= cx.committee.quorum()
    }

    pub fn connected(&self) -> Vec<PublicKey> {
        self.known.iter().filter(|(_, known)| known.link == Link::Up).map(|(peer, _)| *peer).collect()
    }

    /// The connected peers that are in the committee.
    pub fn connected_seats(&self, cx: &Context) -> Vec<PublicKey> {
        cx.committee.seats().iter().map(|seat| seat.node_key).filter(|key| self.is_connected(key)).collect()
    }

    /// Which site each node counts as.
    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// The flow to which a peer's requests are charged in a fair queue.
    pub fn flow(&self, peer: &PublicKey) -> Flow {
        self.weights.of(peer)
    }

    /// About what part of a leader's full blocks this node's member is sure of.
    pub fn share_of_blocks(&self, cx: &Context) -> f64 {
        f64::from(self.flow(&cx.me).weight) / (f64::from(MEAN_WEIGHT) * cx.seats() as f64)
    }

    /// The same flow in the queues for history and state, where stake counts for nothing.
    pub fn sync_flow(&self, peer: &PublicKey) -> Flow {
        self.weights.for_sync(peer)
    }

    /// The member whose node or observer it is, unless it is only a seed, or is this node.
    pub fn member_of(&self, peer: &PublicKey) -> Option<MemberId> {
        self.wanted[self.wanted.binary_search_by_key(peer, |wanted| wanted.key).ok()?].member
    }

    pub fn is_banned(&self, peer: &PublicKey, now: Time) -> bool {
        self.known.get(peer).is_some_and(|known| now < known.banned_until)
    }

    /// When the last message came from the peer.
    pub fn last_heard(&self, peer: &PublicKey) -> Option<Time> {
        self.known.get(peer).and_then(|known| known.last_heard)
    }

    /// Whether any message has come from the peer in this long.
    pub fn was_heard_within(&self, peer: &PublicKey, span: Duration, now: Time) -> bool {
        self.last_heard(peer).is_some_and(|at| now - at <= span)
    }

    pub fn has_relayed_lately(&self, peer: &PublicKey, now: Time) -> bool {
        self.known.get(peer).and_then(|known| known.last_relayed).is_some_and(|at| now - at < RELAY_MEMORY)
    }

    /// The seats that have a record as relays. We see few but our own site's at work, so we also take the word of each other site:
    /// that of most of its stake which has lately vouched for anyone. The word of a failing site must not make liars relays for the rest too.
    ///
    /// No relay sends a shard back to its leader. So a leader that stays must take its own site's word as well.
    pub fn proven_relays(&self, cx: &Context) -> BTreeSet<PublicKey> {
        let (mut proven, has_seen_none) = (BTreeSet::new(), self.relays_seen(cx).is_empty());
        for (site, seats) in self.sites.all() {
            let (mut witnesses, mut support) = (0, vec![0; cx.seats()]);
            for Seat { node_key, stake, .. } in seats.iter().map(|&seat| &cx.committee[seat]) {
                if let Some((epoch, at, named)) =
                    self.known.get(node_key).and_then(|known| known.vouches_for.as_ref())
                    && *epoch == cx.epoch()
                    && cx.now - *at < RELAY_MEMORY
                    && (site != self.sites.of(&cx.me) || (has_seen_none && site != Site::Rest))
                {
                    witnesses += u128::from(stake.0);
                    named.iter().for_each(|seat| support[usize::from(seat.0)] += u128::from(stake.0));
                }
            }
            let is_believed = !self.is_failing_site(cx, seats);
            for &seat in seats {
                let key = cx.committee[seat].node_key;
                if (is_believed && 2 * support[usize::from(seat.0)] > witnesses)
                    || self.has_relayed_lately(&key, cx.now)
                {
                    proven.insert(key);
                }
            }
        }
        proven
    }

    /// The seats of our own site that we have lately seen relay.
    pub fn relays_seen(&self, cx: &Context) -> Vec<SeatIndex> {
        let site @ Site::Named(_) = self.sites.of(&cx.me) else { return Vec::new() };
        let seats = self.sites.seats_in(site).iter().copied();
        seats.filter(|&seat| self.has_relayed_lately(&cx.committee[seat].node_key, cx.now)).collect()
    }

    /// Whether a shard for this audience goes to the peer.
    pub fn is_in(&self, audience: &Audience, peer: &PublicKey) -> bool {
        let declared = self.sites.declared_by(peer);
        match audience {
            Audience::Site(site) => declared == Some(site),
            Audience::Outside(sites) => {
                declared.is_none_or(|site| !sites.contains(site)) || self.is_short_of_shards(peer)
            }
            Audience::Planned(_) => false,
        }
    }

    /// Whether a quarter of the stake of a site with these seats is short of shards. Liars may have taken it over.
    pub fn is_failing_site(&self, cx: &Context, seats: &[SeatIndex]) -> bool {
        let short =
            seats.iter().copied().filter(|&seat| self.is_short_of_shards(&cx.committee[seat].node_key));
        4 * cx.committee.weigh(short) >= cx.committee.weigh(seats.iter().copied())
    }

    fn is_short_of_shards(&self, peer: &PublicKey) -> bool {
        self.known.get(peer).is_some_and(|known| known.is_short_of_shards)
    }

    pub fn is_measured(&self, peer: &PublicKey) -> bool {
        self.known.get(peer).is_some_and(|known| known.round_trip.is_some())
    }

    /// The round trip to one peer, or the longest there is if it has not been measured.
    pub fn distance(&self, peer: &PublicKey) -> Duration {
        self.known.get(peer).and_then(|known| known.round_trip).unwrap_or(MAX_ROUND_TRIP)
    }

    /// Of a few that are drawn from these peers, the one that is likely to answer a fetch soonest. Those at our own site
    /// that have served well, or have not been asked, all count as equal, or one of them would serve the whole history.
    pub fn quickest(&self, service: Service, peers: &[PublicKey], rng: &mut SeededRng) -> Option<PublicKey> {
        let expected_wait = |peer: &PublicKey| {
            let waited_for = self.waited_for(peer, service);
            waited_for
                .max(self.distance(peer))
                .max(ONE_SITE)
                .saturating_mul(self.place_in_line(peer, service))
        };
        (0..DRAWS).filter_map(|_| pick(peers, rng)).min_by_key(expected_wait)
    }

    /// Whether the peer is at our site, and a quorum is not.
    pub fn is_near(&self, cx: &Context, peer: &PublicKey) -> bool {
        cx.round_trip >= ONE_SITE && self.distance(peer) < cx.round_trip / 3
    }

    /// The connected peers that are [near](Self::is_near).
    pub fn neighbours(&self, cx: &Context) -> Vec<PublicKey> {
        self.connected().into_iter().filter(|peer| self.is_near(cx, peer)).collect()
    }

    /// The round trip within which a quorum of the measured stake lies.
    pub fn quorum_round_trip(&self, cx: &Context) -> Duration {
        let measured =
            |key| if key == cx.me { Some(Duration::ZERO) } else { self.known.get(&key)?.round_trip };
        ByStake::of(&cx.committee, |seat| measured(seat.node_key)).within_two_thirds()
    }

    /// The round trip within which the nearest quorum lies now, if that is over links which have turned slow, or else zero.
    pub fn slowed_round_trip(&self, cx: &Context) -> Duration {
        let slowed = |known: &PeerState| {
            let lasting = known.latest_round_trips.into_iter().min().unwrap_or_default();
            if lasting >= known.round_trip.unwrap_or_default() + SLOWDOWN { lasting } else { Duration::ZERO }
        };
        self.within_a_quorum(cx, Duration::ZERO, slowed)
    }

    /// The longest step, on a link or within a node, of the quickest quorum that is present. Ours is `own`.
    pub fn quorum_delay(&self, cx: &Context, own: Duration) -> Duration {
        self.within_a_quorum(cx, own, PeerState::longest_step)
    }

    /// The time within which the quickest quorum that is present records a vote. Ours is `own`.
    pub fn quorum_sync(&self, cx: &Context, own: Duration) -> Duration {
        self.within_a_quorum(cx, own, |known| known.sync)
    }

    /// The same for the quickest quorum that does without this node, if the seats which are present make one.
    pub fn others_sync(&self, cx: &Context) -> Option<Duration> {
        let sync = |seat: &Seat| self.present(cx, &seat.node_key).map(|known| Some(known.sync));
        ByStake::of(&cx.committee, sync).within(cx.committee.quorum())
    }

    /// The time that a blocking set of the seats which are present each take for that, so that liars alone cannot raise it.
    pub fn honest_sync(&self, cx: &Context, own: Duration) -> Duration {
        let syncs = ByStake::of(&cx.committee, |seat| match seat.node_key == cx.me {
            true => Some(own),
            false => self.present(cx, &seat.node_key).map(|known| known.sync),
        });
        syncs.reached_by(cx.committee.blocking())
    }

    /// The longest step of any peer that has a seat and is not away. One that cannot vote counts, since it may be unable
    /// to catch up until views are longer.
    pub fn slowest_delay(&self, cx: &Context) -> Duration {
        let seats = cx.committee.seats().iter().filter_map(|seat| self.answering(cx, &seat.node_key));
        seats.map(PeerState::longest_step).max().unwrap_or_default()
    }

    /// How far our clock is ahead of the slowest in the best quorum that is present.
    pub fn lead_over_quorum(&self, cx: &Context) -> Duration {
        self.within_a_quorum(cx, Duration::ZERO, |known| known.clock_lag)
    }

    /// How far our clock is ahead of the slowest that any seat which is present has shown.
    pub fn lead_over_all(&self, cx: &Context) -> Duration {
        let seats = cx.committee.seats().iter().filter_map(|seat| self.present(cx, &seat.node_key));
        seats.map(|known| known.clock_lag).max().unwrap_or_default()
    }

    /// Whether a peer is connected, and has not long left a ping unanswered.
    pub fn is_answering(&self, cx: &Context, peer: &PublicKey) -> bool {
        self.answering(cx, peer).is_some()
    }

    /// Whether it has left a ping unanswered for as long as any leader may.
    pub fn owes_a_pong(&self, cx: &Context, peer: &PublicKey) -> bool {
        let since = self.known.get(peer).and_then(|known| known.silent_since);
        since.is_some_and(|since| cx.now - since >= cx.least_silence())
    }

    /// Whether it [owes a pong](Self::owes_a_pong) that two of its own round trips do not explain.
    pub fn has_fallen_silent(&self, cx: &Context, peer: &PublicKey) -> bool {
        let is_late = |known: &PeerState| {
            known.silent_since.is_some_and(|since| cx.now - since >= 2 * known.latest_round_trips[0])
        };
        self.owes_a_pong(cx, peer) && self.known.get(peer).is_some_and(is_late)
    }

    /// Whether it is answering, and last said that it could vote.
    pub fn is_present(&self, cx: &Context, peer: &PublicKey) -> bool {
        self.present(cx, peer).is_some()
    }

    /// Whether it is answering, and last said that it could lead.
    pub fn is_fit(&self, cx: &Context, peer: &PublicKey) -> bool {
        self.answering(cx, peer).is_some_and(|known| known.cannot_lead.is_none())
    }

    /// What is known of a peer, unless it is away or cannot vote.
    fn present(&self, cx: &Context, peer: &PublicKey) -> Option<&PeerState> {
        self.answering(cx, peer).filter(|known| !known.cannot_vote)
    }

    /// What is known of a peer, unless it is away.
    fn answering(&self, cx: &Context, peer: &PublicKey) -> Option<&PeerState> {
        self.known.get(peer).filter(|known| {
            let is_away = |since| cx.now - since > AWAY + 2 * known.latest_round_trips[0];
            known.link == Link::Up && !known.silent_since.is_some_and(is_away)
        })
    }

    /// The least figure that a quorum of the seats which are present stay within, or zero without such a quorum. While the
    /// honest ones are a quorum, Byzantine ones cannot raise it.
    fn within_a_quorum(&self, cx: &Context, own: Duration, of: impl Fn(&PeerState) -> Duration) -> Duration {
        let figure = |key| if key == cx.me { Some(own) } else { self.present(cx, &key).map(&of) };
        ByStake::of(&cx.committee, |seat| figure(seat.node_key)).within(cx.committee.quorum())
    }

    /// The failure detector: whether the peer will fail to lead in `epoch`, given how long a peer may be silent.
    pub fn suspicion(
        &self,
        peer: &PublicKey,
        epoch: Epoch,
        now: Time,
        timeout: Duration,
    ) -> Option<Suspicion> {
        let known = self.known.get(peer)?;
        let silent_since = match known.link {
            Link::Down => return Some(Suspicion::Certain),
            Link::Up if self.has_declined(peer, epoch, now) => return Some(Suspicion::Certain),
            Link::Up => known.silent_since?,
            Link::Expected(since) => since,
        };
        (now - silent_since >= timeout).then_some(Suspicion::Likely)
    }

    /// Whether the peer has just said that it cannot lead.
    pub fn has_declined(&self, peer: &PublicKey, epoch: Epoch, now: Time) -> bool {
        let said = self.known.get(peer).and_then(|known| known.cannot_lead);
        said.is_some_and(|(said_in, at)| said_in == epoch && now - at < 2 * watch_period(self.seats))
    }

    /// Whom to ask for something: a connected validator that is not known to be silent, since a partition can leave
    /// links up and dead, and each request sent down one costs a timeout. Now and then it may be any peer, because one that
    /// has left the committee may be the only one that can help.
    pub fn pick_server(&self, cx: &Context, rng: &mut SeededRng) -> Option<PublicKey> {
        pick(&self.servers(cx, rng), rng)
    }

    /// Whom to ask for a page of the log: the [quickest](Self::quickest) of the same peers that is [level](Self::prefer_level).
    /// Once the page `is_overdue` it is one [drawn by stake](Self::draw_by_stake), and now and then one that is not level, since
    /// all that say that they are may be liars.
    ///
    /// Those that have `refused` the page are passed over until all have had a turn, since one prompt page wipes a liar's record clean.
    pub fn pick_page_server(
        &self,
        cx: &Context,
        is_overdue: bool,
        refused: &mut BTreeSet<PublicKey>,
        rng: &mut SeededRng,
    ) -> Option<PublicKey> {
        let servers = self.servers(cx, rng);
        let mut servers =
            if is_overdue && rng.random_ratio(1, 4) { servers } else { self.prefer_level(servers) };
        if servers.iter().all(|peer| refused.contains(peer)) {
            refused.clear();
        }
        servers.retain(|peer| !refused.contains(peer));
        match is_overdue {
            true => self.draw_by_stake(cx, Service::Entries, &servers, rng),
            false => self.quickest(Service::Entries, &servers, rng),
        }
    }

    /// Whom to ask for a block that is overdue: one of the same peers, [drawn by stake](Self::draw_by_stake).
    pub fn pick_block_server(&self, cx: &Context, rng: &mut SeededRng) -> Option<PublicKey> {
        self.draw_by_stake(cx, Service::Blocks, &self.servers(cx, rng), rng)
    }

    /// Those of these peers that last said that they can vote, if any did. The others are mostly behind, and would seem the
    /// quickest, since a refusal takes less time than a page.
    fn prefer_level(&self, mut peers: Vec<PublicKey>) -> Vec<PublicKey> {
        let is_level = |peer: &PublicKey| !self.known[peer].cannot_vote;
        if peers.iter().any(is_level) {
            peers.retain(is_level);
        }
        peers
    }

    /// Whom to ask once another peer has kept us waiting: one of these, drawn by stake, that has not. Byzantine peers can all
    /// seem nearer than any honest one, and asking the quickest would then cost a wait for each of them.
    pub fn draw_by_stake(
        &self,
        cx: &Context,
        service: Service,
        peers: &[PublicKey],
        rng: &mut SeededRng,
    ) -> Option<PublicKey> {
        let lightest = cx.committee.seats().iter().map(|seat| seat.stake).min()?;
        // All of a member's observers together count for no more than the lightest seat.
        let weight = |peer: &PublicKey| match cx.committee.seat_of(peer) {
            Some(seat) => u128::from(cx.committee[seat].stake.0) * MAX_OBSERVERS as u128,
            None => u128::from(lightest.0),
        };
        let drawn = (0..DRAWS).filter_map(|_| peers.choose_weighted(rng, weight).ok());
        drawn.copied().min_by_key(|peer| {
            let waited_for = self.waited_for(peer, service).max(PROMPT + cx.round_trip);
            waited_for.saturating_mul(self.place_in_line(peer, service))
        })
    }

    /// Byzantine members can leave us only a small share of any one server. So pages that are wanted at once must not all
    /// be asked of the one that seems best, nor any more of one that never answers.
    fn place_in_line(&self, peer: &PublicKey, service: Service) -> u32 {
        match (service, self.known.get(peer)) {
            (Service::Entries, Some(known)) => known.pages_owed.saturating_add(1),
            _ => 1,
        }
    }

    fn waited_for(&self, peer: &PublicKey, service: Service) -> Duration {
        self.known.get(peer).map_or(Duration::ZERO, |known| known.waited_for[service as usize])
    }

    fn servers(&self, cx: &Context, rng: &mut SeededRng) -> Vec<PublicKey> {
        let is_responsive = |peer: &PublicKey| {
            let silent_since = self.known.get(peer).and_then(|known| known.silent_since);
            silent_since.is_none_or(|since| cx.now - since < PING_PERIOD + cx.round_trip)
        };
        let mut servers = if rng.random_ratio(1, 4) { self.connected() } else { self.connected_seats(cx) };
        servers.retain(is_responsive);
        if servers.is_empty() { self.connected() } else { servers }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{MemberId, Stake};

    use super::*;
    use crate::testing::{Fixture, millis, node};

    const TIMEOUT: Duration = Duration::from_secs(1);

    fn suspicion(fixture: &Fixture, seat: u16) -> Option<Suspicion> {
        fixture.peers.suspicion(&node(seat), fixture.cx.epoch(), fixture.cx.now, TIMEOUT)
    }

    fn ping(fixture: &mut Fixture, seat: u16) {
        fixture.peers.ping(vec![node(seat)], fixture.peer_status(), fixture.cx.now, &mut fixture.out);
    }

    /// The peers that the shell is told to let in, if that has changed.
    fn choose(fixture: &mut Fixture, contacts: Vec<Contact>) -> Option<BTreeMap<PublicKey, Option<String>>> {
        fixture.peers.choose(&fixture.cx, contacts, &mut fixture.out);
        fixture.out.take_actions().into_iter().find_map(|action| match action {
            Action::Peers(peers) => Some(peers.into_iter().map(|peer| (peer.key, peer.address)).collect()),
            _ => None,
        })
    }

    #[test]
    fn the_committee_observers_and_seeds_are_let_in_and_a_seeds_address_overrides_the_ledgers() {
        let mut fixture = Fixture::new();
        let seed = |seat| Peer { key: node(seat), member: None, address: Some("seed:1".into()) };
        fixture.peers = Peers::new(vec![(seed(1), None), (seed(8), None)]);
        let observers = vec![Contact {
            node_key: node(9),
            member: MemberId(1),
            address: None,
            observer: true,
            stake: Stake(0),
        }];
        let wanted = choose(&mut fixture, observers.clone()).unwrap();
        assert_eq!(BTreeSet::from_iter(wanted.keys().copied()), [1, 2, 3, 8, 9].map(node).into());
        assert_eq!(wanted[&node(1)].as_deref(), Some("seed:1"));
        assert_eq!(wanted[&node(2)].as_deref(), Some("bank-2:7100"));
        assert_eq!(choose(&mut fixture, observers), None);
    }

    #[test]
    fn a_retired_validator_stays_for_a_grace_period_if_it_is_connected() {
        let (mut fixture, larger) = (Fixture::new(), Fixture::with_stakes(&[1; 6]));
        fixture.peers.on_connected(node(4));
        fixture.peers.retire(larger.cx.committee, fixture.cx.now);
        let wanted = choose(&mut fixture, Vec::new()).unwrap();
        assert!(wanted.contains_key(&node(4)) && !wanted.contains_key(&node(5)));

        assert!(!fixture.peers.expire_retired(fixture.cx.now + (RETIRED_GRACE - millis(1))));
        assert!(fixture.peers.expire_retired(fixture.cx.now + RETIRED_GRACE));
        assert!(!choose(&mut fixture, Vec::new()).unwrap().contains_key(&node(4)));
    }

    #[test]
    fn a_broken_link_is_certain_at_once_and_one_that_never_came_up_is_suspect_after_the_timeout() {
        let mut fixture = Fixture::new();
        fixture.peers.on_connected(node(1));
        fixture.peers.on_disconnected(&node(1));
        assert_eq!((suspicion(&fixture, 1), suspicion(&fixture, 2)), (Some(Suspicion::Certain), None));
        fixture.advance(TIMEOUT);
        assert_eq!(suspicion(&fixture, 2), Some(Suspicion::Likely));
    }

    #[test]
    fn silence_counts_from_the_oldest_unanswered_ping_and_any_message_ends_it() {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        ping(&mut fixture, 1);
        fixture.advance(TIMEOUT - millis(1));
        ping(&mut fixture, 1);
        assert_eq!(suspicion(&fixture, 1), None);
        fixture.advance(millis(1));
        assert_eq!((suspicion(&fixture, 1), suspicion(&fixture, 2)), (Some(Suspicion::Likely), None));
        fixture.peers.on_message(&node(1), fixture.cx.now);
        assert_eq!(suspicion(&fixture, 1), None);
    }

    #[test]
    fn declining_to_lead_holds_only_briefly_and_only_for_that_epoch() {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        let status = PeerStatus { can_lead: false, ..fixture.peer_status() };
        fixture.peers.on_status(&node(1), status, fixture.cx.now);
        assert_eq!(suspicion(&fixture, 1), Some(Suspicion::Certain));
        assert!(!fixture.peers.has_declined(&node(1), status.epoch.next(), fixture.cx.now));
        fixture.advance(2 * PING_PERIOD);
        assert_eq!(suspicion(&fixture, 1), None);
    }

    #[test]
    fn a_ban_ends_with_time_and_not_with_a_new_connection() {
        let Fixture { mut peers, cx, .. } = Fixture::new();
        peers.ban(&node(1), cx.now);
        peers.on_disconnected(&node(1));
        peers.on_connected(node(1));
        assert!(peers.is_banned(&node(1), cx.now + (BAN - millis(1))));
        assert!(!peers.is_banned(&node(1), cx.now + BAN));
    }

    #[test]
    fn a_node_takes_its_own_sites_word_on_relays_only_while_it_sees_none_itself() {
        let mut f = Fixture::new();
        f.declare_sites(&[0; 4]);
        f.peers.on_vouched(&f.cx, &node(1), vec![SeatIndex(2)]);
        assert_eq!(f.peers.proven_relays(&f.cx), [node(2)].into());
        f.peers.on_relayed(&node(3), f.cx.now);
        assert_eq!(f.peers.proven_relays(&f.cx), [node(3)].into());
    }

    #[test]
    fn each_peer_gets_one_hint_in_a_period() {
        let Fixture { mut peers, cx, .. } = Fixture::new();
        assert!(peers.take_hint(&node(1), cx.now) && peers.take_hint(&node(2), cx.now));
        assert!(!peers.take_hint(&node(1), cx.now + (HINT_PERIOD - millis(1))));
        assert!(peers.take_hint(&node(1), cx.now + HINT_PERIOD));
    }

    #[test]
    fn distance_is_the_shortest_round_trip_and_the_rest_is_queueing() {
        let mut peers = Fixture::new().peers;
        assert_eq!(peers.on_round_trip(&node(1), millis(30)), None);
        assert_eq!(peers.on_round_trip(&node(1), millis(20)), Some(Duration::ZERO));
        assert_eq!(peers.on_round_trip(&node(1), millis(50)), Some(millis(30)));
        assert_eq!(peers.distance(&node(1)), millis(20));
    }

    #[test]
    fn a_members_observers_share_a_ban_and_its_seat_does_not() {
        let mut fixture = Fixture::new();
        let observer = |key, member| Contact {
            stake: Stake(0),
            node_key: node(key),
            member: MemberId(member),
            address: None,
            observer: true,
        };
        choose(&mut fixture, vec![observer(7, 1), observer(8, 1), observer(9, 2)]);
        fixture.peers.ban_kin(&fixture.cx, &node(7));
        let banned = [8, 1, 9].map(|key| fixture.peers.is_banned(&node(key), fixture.cx.now));
        assert_eq!(banned, [true, false, false]);
    }

    #[test]
    fn a_pong_counts_once_and_only_from_a_peer_that_was_sent_its_number() {
        let mut fixture = Fixture::new();
        let nonces = [(); 2].map(|()| {
            ping(&mut fixture, 1);
            let [(_, Message::Ping(nonce, _))] = fixture.sent()[..] else { panic!("no ping") };
            nonce
        });
        fixture.advance(millis(30));
        let status = fixture.peer_status();
        let Fixture { mut peers, cx, .. } = fixture;
        peers.on_pong(&node(1), cx.now.0, status, cx.now);
        peers.on_pong(&node(2), nonces[0], status, cx.now);
        assert!(!peers.is_measured(&node(1)) && !peers.is_measured(&node(2)));

        peers.on_pong(&node(1), nonces[0], status, cx.now);
        assert_eq!(peers.distance(&node(1)), millis(30));
        let queueing = nonces.map(|nonce| peers.on_pong(&node(1), nonce, status, cx.now + millis(5)));
        assert_eq!(queueing, [None, Some(millis(5))]);
    }

    #[test]
    fn a_peer_in_our_view_that_has_rested_vouches_only_once_we_know_what_it_had_committed() {
        let mut f = Fixture::new();
        f.advance(millis(1));
        for seat in [1, 2] {
            ping(&mut f, seat);
            let [(_, Message::Ping(nonce, status))] = f.sent()[..] else { panic!("no ping") };
            f.peers.on_pong(&node(seat), nonce, PeerStatus { floor: Position(9), ..status }, f.cx.now);
        }
        let levels = [8, 9].map(|known| f.peers.level_at(&f.cx, (f.safety.view(), Position(known))));
        assert_eq!(levels, [Time(0), f.cx.now]);
    }

    #[test]
    fn requests_go_mostly_to_responsive_validators_and_sometimes_to_any_peer() {
        let mut fixture = Fixture::new();
        let (responsive, observer) = (node(1), node(9));
        fixture.connect_all();
        fixture.peers.on_connected(observer);
        ping(&mut fixture, 2);
        ping(&mut fixture, 3);
        fixture.advance(PING_PERIOD);
        let pick = |_| fixture.peers.pick_server(&fixture.cx, &mut fixture.out.rng).unwrap();
        let picked: Vec<_> = (0..400).map(pick).collect();
        assert!(picked.iter().filter(|peer| **peer == responsive).count() > 280);
        assert!(picked.contains(&observer));
    }
}
