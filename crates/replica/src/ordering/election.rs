//! Elects a vote collector near every validator, from measured round trips alone.
//!
//! A QC that is made by a distant leader costs two long hops: the votes go there, and the QC comes back. So votes also go
//! to a few *collectors*, each of which makes the same QC and hands it to its neighbours. Certificates prove themselves,
//! and the leader goes on collecting for everyone, so a dead or Byzantine collector costs only the hop that it would have
//! saved.
//!
//! Collectors elect themselves, with suppression timers as in Floyd et al., "A Reliable Multicast Framework", 1997. Each
//! epoch gives the validators a random order of priority. One whose QCs keep coming from afar volunteers after a wait in
//! proportion to the number of neighbours that rank above it, so that normally only the first of them does.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{Domain, Hash, PublicKey, Qc, Time, VoteData};

use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{ONE_SITE, Peers};

/// A vote goes to at most this many collectors, whatever Byzantine validators ask for.
const MAX_COLLECTORS: usize = 8;
/// How often a collector renews its request for votes. A request lapses after two periods and a half.
const RENEWAL: Duration = Duration::from_secs(1);
/// Each place in the order of priority waits for this many more QCs from afar, and this many more round trips.
const PATIENCE: u32 = 3;
/// A collector gives way to a neighbour of lower priority only after losing this many races in a row.
const LOST_RACES: u32 = 32;

/// Whether this node collects votes, and who else does.
#[derive(Debug, Default)]
pub(crate) struct Election {
    /// When each collector last asked for our votes.
    collectors: BTreeMap<PublicKey, Time>,
    role: Role,
}

#[derive(Debug)]
enum Role {
    /// With how many QCs in a row have come from afar, and when the first of them did.
    Voter { unserved: u32, since: Time },
    /// With how many QCs in a row a neighbouring collector has made before we did.
    Collector { lost_races: u32, next_renewal: Time },
}

impl Default for Role {
    fn default() -> Self {
        Self::Voter { unserved: 0, since: Time(0) }
    }
}

/// Where a new QC came from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Source {
    /// We made it.
    Own,
    /// A peer that does not lead its view sent it alone.
    Collector(PublicKey),
    /// The leader of its view sent it alone.
    Leader(PublicKey),
    /// It came inside another message.
    Carried,
}

impl Source {
    /// The source of a QC that a peer has sent alone, or that came inside another message.
    pub fn of(cx: &Context, sent_alone_by: Option<PublicKey>, qc: &Qc) -> Self {
        match sent_alone_by {
            Some(peer) if peer == cx.leader(qc.vote_data.view) => Self::Leader(peer),
            Some(peer) => Self::Collector(peer),
            None => Self::Carried,
        }
    }
}

/// Lower is better. Nobody can choose a key for it, since the checkpoint that names the keys is part of the hash.
fn priority(cx: &Context, validator: &PublicKey) -> Hash {
    Domain::COLLECTOR.digest(&(cx.committee.checkpoint(), validator))
}

impl Election {
    pub fn is_collector(&self) -> bool {
        matches!(self.role, Role::Collector { .. })
    }

    /// A peer has asked for our votes. Within one site no honest validator does.
    pub fn on_request(&mut self, cx: &Context, from: PublicKey) {
        if cx.round_trip >= ONE_SITE && cx.committee.seat_of(&from).is_some() {
            self.collectors.insert(from, cx.now);
        }
    }

    /// A vote goes to the collectors and to its view's leader, which may include ourselves. One on a `last` block also goes
    /// to the next leader, whose view its QC opens.
    pub fn vote_recipients(&self, cx: &Context, peers: &Peers, voted: &VoteData) -> Vec<PublicKey> {
        let mut recipients: Vec<_> = self.live_collectors(cx, peers).collect();
        if recipients.len() > MAX_COLLECTORS {
            recipients.sort_by_cached_key(|collector| priority(cx, collector));
            recipients.truncate(MAX_COLLECTORS);
        }
        recipients.extend(self.is_collector().then_some(cx.me));
        recipients.push(cx.leader(voted.view));
        recipients.extend((voted.last && !voted.is_confirmation()).then(|| cx.leader(voted.view.next())));
        recipients.sort_unstable();
        recipients.dedup();
        recipients
    }

    /// A collector sends its neighbours every QC that it makes.
    pub fn qc_recipients(&self, cx: &Context, peers: &Peers, source: Source) -> Vec<PublicKey> {
        if source == Source::Own && self.is_collector() { peers.neighbours(cx) } else { Vec::new() }
    }

    /// Takes the source of a QC that was news to us.
    pub fn on_qc(&mut self, cx: &Context, source: Source, peers: &Peers) {
        match (&mut self.role, source) {
            (Role::Collector { lost_races, .. }, Source::Own) => *lost_races = 0,
            (Role::Collector { lost_races, .. }, Source::Collector(rival)) if peers.is_near(cx, &rival) => {
                *lost_races += 1;
                let limit = if priority(cx, &rival) < priority(cx, &cx.me) { PATIENCE } else { LOST_RACES };
                if *lost_races >= limit {
                    self.role = Role::default();
                }
            }
            (Role::Collector { .. }, _) => {}
            (Role::Voter { unserved, .. }, Source::Own) => *unserved = 0,
            (Role::Voter { unserved, .. }, Source::Collector(from) | Source::Leader(from))
                if peers.is_near(cx, &from) =>
            {
                *unserved = 0;
            }
            (Role::Voter { unserved, since }, _) => {
                if *unserved == 0 {
                    *since = cx.now;
                }
                *unserved = unserved.saturating_add(1);
                self.consider_volunteering(cx, peers);
            }
        }
    }

    /// A collector that has left the committee is replaced at once, before the new epoch's first votes are cast.
    pub fn begin_epoch(&mut self, cx: &Context, peers: &Peers) {
        self.collectors.retain(|collector, _| cx.committee.seat_of(collector).is_some());
        self.consider_volunteering(cx, peers);
    }

    /// Renews our request for votes while we collect.
    pub fn poll(&mut self, cx: &Context, peers: &Peers, out: &mut Outbox) {
        let Role::Collector { next_renewal, .. } = &mut self.role else { return };
        if !Self::may_collect(cx) {
            self.role = Role::default();
        } else if out.poll_every(RENEWAL, next_renewal) {
            // Those without a seat are asked too, so that a newcomer's first vote already goes to the collectors.
            out.send_all(peers.connected(), Message::Collect);
        }
    }

    /// Within one site the leader is near everyone.
    fn may_collect(cx: &Context) -> bool {
        cx.round_trip >= ONE_SITE && cx.committee.seat_of(&cx.me).is_some()
    }

    fn consider_volunteering(&mut self, cx: &Context, peers: &Peers) {
        let Role::Voter { unserved, since } = self.role else { return };
        if !Self::may_collect(cx) {
            return;
        }
        let own = priority(cx, &cx.me);
        let neighbours = peers.connected_seats(cx).into_iter().filter(|seat| peers.is_near(cx, seat));
        let place = 1 + neighbours.filter(|neighbour| priority(cx, neighbour) < own).count() as u32;
        let is_vacant = !self.live_collectors(cx, peers).any(|collector| peers.is_near(cx, &collector));
        let has_waited = unserved >= PATIENCE * place && cx.now - since >= PATIENCE * place * cx.round_trip;
        if has_waited || (is_vacant && place == 1) {
            self.role = Role::Collector { lost_races: 0, next_renewal: cx.now };
        }
    }

    fn live_collectors(&self, cx: &Context, peers: &Peers) -> impl Iterator<Item = PublicKey> {
        let live = self
            .collectors
            .iter()
            .filter(|(key, asked)| cx.now - **asked < 5 * RENEWAL / 2 && peers.is_connected(key));
        live.map(|(key, _)| *key)
    }
}
