//! Decides whom to ping. Pings measure distance, and are how a dead leader is known to be dead before its turn.
//!
//! They go only to the next few leaders and to one other peer, so their number grows with the committee, and not with
//! its square.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochal_protocol::{PublicKey, Time, View};
use rand::RngExt;

use super::table::{PING_PERIOD, Peers, pick, watch_period};
use crate::context::Context;
use crate::outbox::Outbox;

pub(crate) const LEADERS_WATCHED: u64 = 5;
/// In a lull, one peer is pinged in about so many rounds.
const ROUNDS_AT_REST: u32 = 5;
/// The first ping to a peer meets the rush in which everyone connects, and would make a neighbour seem distant.
/// So a few more follow, to a few peers at a time. In a vast committee one has to do.
const FIRST_PROBES: u8 = 3;
const FIRST_PROBE_PERIOD: Duration = Duration::from_millis(50);
const FIRST_PROBES_AT_ONCE: usize = 6;

/// The schedule of pings.
#[derive(Debug, Default)]
pub(crate) struct Prober {
    next_round: Time,
    next_round_for_all: Time,
    next_watch: Time,
    next_measurement: Time,
    /// New peers that are owed further pings, in turn, with how many.
    new_peers: VecDeque<(PublicKey, u8)>,
    next_first_probe: Time,
    could_lead: bool,
    next_news: Time,
}

impl Prober {
    /// A peer has connected whose distance is unknown.
    pub fn on_new_peer(&mut self, cx: &Context, peer: PublicKey) {
        if self.new_peers.iter().all(|(owed, _)| *owed != peer) {
            self.new_peers.push_back((peer, if cx.is_vast() { 1 } else { FIRST_PROBES }));
        }
    }

    /// Returns whether we have just become able to lead. Peers must be told, since they skip our views until then.
    /// That can change often on a busy machine, so a vast committee is told only now and then.
    pub fn note_can_lead(&mut self, cx: &Context, can_lead: bool) -> bool {
        let is_news = can_lead && !self.could_lead && (!cx.is_vast() || cx.now >= self.next_news);
        self.could_lead = is_news || (can_lead && self.could_lead);
        if is_news {
            self.next_news = cx.now + 2 * cx.repeat_period(PING_PERIOD);
        }
        is_news
    }

    /// The new peers to ping now.
    pub fn poll_new_peers(&mut self, out: &mut Outbox) -> Vec<PublicKey> {
        if self.new_peers.is_empty() || !out.poll_every(FIRST_PROBE_PERIOD, &mut self.next_first_probe) {
            return Vec::new();
        }
        let due: Vec<_> = self.new_peers.drain(..self.new_peers.len().min(FIRST_PROBES_AT_ONCE)).collect();
        self.new_peers.extend(due.iter().filter(|(_, left)| *left > 1).map(|&(peer, left)| (peer, left - 1)));
        due.into_iter().map(|(peer, _)| peer).collect()
    }

    /// Whether it is long enough since every seat was pinged. If so, that time starts again.
    pub fn take_round_for_all(&mut self, cx: &Context) -> bool {
        let is_due = cx.now >= self.next_round_for_all;
        if is_due {
            self.next_round_for_all = cx.now + cx.repeat_period(PING_PERIOD);
        }
        is_due
    }

    /// Whether to work out distances and delays in this round. That takes several looks at every seat, so a vast committee skips most.
    pub fn take_measurement(&mut self, cx: &Context) -> bool {
        let is_due = !cx.is_vast() || cx.now >= self.next_measurement;
        if is_due {
            self.next_measurement = cx.now + watch_period(cx.seats());
        }
        is_due
    }

    /// The peers to ping, if it is time for a regular round. It watches the leaders that follow `view`, which is `None` in a lull.
    pub fn poll_round(
        &mut self,
        cx: &Context,
        view: Option<View>,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<Vec<PublicKey>> {
        // What the seats said before this node was paused counts for nothing in a hearing, so they may be asked at once.
        if cx.now - self.next_round > 5 * PING_PERIOD {
            self.next_round_for_all = cx.now;
        }
        if !out.poll_every(PING_PERIOD, &mut self.next_round) {
            return None;
        }
        let Some(view) = view else {
            let is_due = out.rng.random_ratio(1, ROUNDS_AT_REST);
            return Some(Vec::from_iter(is_due.then(|| pick(&peers.connected(), &mut out.rng)).flatten()));
        };
        let mut watched = if cx.now >= self.next_watch { self.watch(cx, view, peers) } else { Vec::new() };
        watched.extend(pick(&peers.connected(), &mut out.rng));
        watched.sort();
        watched.dedup();
        Some(watched)
    }

    /// The leader of `view` has fallen quiet, and whatever struck it may have struck its successors. Their next ping is brought
    /// forward, so that one wait finds them all. They get no more pings in all.
    pub fn watch_early(&mut self, cx: &Context, view: View, peers: &Peers) -> Vec<PublicKey> {
        if self.next_watch > cx.now + watch_period(cx.seats()) {
            return Vec::new();
        }
        let mut watched = self.watch(cx, view, peers);
        watched.retain(|key| *key != cx.leader(view));
        watched
    }

    fn watch(&mut self, cx: &Context, view: View, peers: &Peers) -> Vec<PublicKey> {
        self.next_watch = self.next_watch.max(cx.now) + watch_period(cx.seats());
        let leaders = (1..=LEADERS_WATCHED).map(|ahead| cx.leader(View(view.0.saturating_add(ahead))));
        Vec::from_iter(BTreeSet::from_iter(leaders.filter(|key| peers.is_connected(key))))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::testing::{Fixture, millis, node};

    #[test]
    fn a_round_pings_the_next_leaders_and_at_most_one_other_peer() {
        let (mut fixture, mut prober) = (Fixture::with_stakes(&[1; 20]), Prober::default());
        fixture.connect_all();
        let mut poll = |fixture: &mut Fixture, view| {
            prober.poll_round(&fixture.cx, Some(View(view)), &fixture.peers, &mut fixture.out)
        };
        let mut others = Vec::new();
        for view in 1..20 {
            let pinged = poll(&mut fixture, view).unwrap();
            let leaders: Vec<_> =
                (1..=LEADERS_WATCHED).map(|ahead| fixture.cx.leader(View(view + ahead))).collect();
            assert!(leaders.iter().all(|leader| pinged.contains(leader) != (*leader == fixture.cx.me)));
            others.push(pinged.iter().filter(|peer| !leaders.contains(peer)).count());

            fixture.advance(PING_PERIOD - millis(1));
            assert_eq!(poll(&mut fixture, view), None);
            fixture.advance(millis(1));
        }
        assert_eq!(others.into_iter().max(), Some(1));
    }

    #[test]
    fn new_peers_get_their_first_probes_a_few_at_a_time_however_often_they_reconnect() {
        let (mut fixture, mut prober) = (Fixture::new(), Prober::default());
        for seat in (1..=10).chain([1; 5]) {
            prober.on_new_peer(&fixture.cx, node(seat));
        }
        let mut probes = BTreeMap::new();
        for _ in 0..20 {
            let due = prober.poll_new_peers(&mut fixture.out);
            assert!(due.len() <= FIRST_PROBES_AT_ONCE);
            assert_eq!(prober.poll_new_peers(&mut fixture.out), []);
            for peer in due {
                *probes.entry(peer).or_insert(0) += 1;
            }
            fixture.advance(FIRST_PROBE_PERIOD);
        }
        assert_eq!(Vec::from_iter(probes.into_values()), [FIRST_PROBES; 10]);
    }

    #[test]
    fn peers_are_told_each_time_that_we_become_able_to_lead() {
        let (fixture, mut prober) = (Fixture::new(), Prober::default());
        let told =
            [false, true, true, false, true].map(|can_lead| prober.note_can_lead(&fixture.cx, can_lead));
        assert_eq!(told, [false, true, false, false, true]);
    }
}
