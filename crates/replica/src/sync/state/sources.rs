//! The peers that a client asks, in rotation, and the requests that are open.
//!
//! Chunks are asked for at our own site first. From afar each would take several round trips, on links that
//! votes need. Effects are asked for in turn, so that no few peers can keep the tail short.
//!
//! Turns alone would let slow peers take nearly all the time, while the log grows. So after a turn that was slow, or
//! that left a gap, the peer that has lately supplied effects fastest is asked, until the gap is closed or it has had
//! twice as long. To keep that place, a Byzantine peer must supply proved effects faster than any honest one.
//!
//! Slow peers also raise the timeout for chunks, and in their turns would come to hold the whole window. So one that has been
//! slow is asked for a chunk only when no other has room.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use epochal_ledger::ChunkIndex;
use epochal_protocol::{PublicKey, Time};

use super::limits::{
    BACKOFF_SILENT, FAR_CHUNK_ROUND_TRIPS, POLL, REQUESTS_PER_PEER, TIMEOUT, WAITS_IN_A_SYNC,
};

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Chunk(ChunkIndex),
    /// The first chunk, only to be read for what it says is waived.
    Waivers,
    Effects,
}

/// Chooses whom to ask, matches answers to requests, and times requests out.
pub struct Sources {
    began: Time,
    /// A peer that is backed off or slow stays here when it disconnects, so that reconnecting does not clear it.
    peers: BTreeMap<PublicKey, Source>,
    /// The last peer asked. It starts at our own key, so that newcomers do not all start at one server.
    cursor: PublicKey,
    /// The peers at our site, the last of them asked, and how long a chunk would take from afar.
    near: BTreeSet<PublicKey>,
    near_cursor: PublicKey,
    from_afar: Duration,
    /// The last peer whose answer was good. It is asked out of turn after a timeout, and only then, so that
    /// neither a run of silent peers nor one slow Byzantine peer can hold the sync up.
    helpful: Option<PublicKey>,
    after_timeout: bool,
    requests: BTreeMap<u64, Request>,
    next_id: u64,
    timeout: Duration,
    /// A moving average of how long a request for a chunk stays open, whatever becomes of it.
    mean_latency: Duration,
    /// The least wait for effects. It grows while nobody supplies any, and no slow peer can keep it up.
    effects_timeout: Duration,
    /// The time that is owed to the fastest supplier of effects before the next turn.
    owed_to_fastest: Duration,
}

#[derive(Default)]
struct Source {
    connected: bool,
    backoff_until: Time,
    has_helped: bool,
    was_late: bool,
    /// It failed, or was no quicker than a far peer. It waits its turn with those, until it does better.
    is_demoted: bool,
    /// The longest that a request for a chunk has stayed open with it. Each later request takes an eighth off.
    chunk_latency: Duration,
    /// The bytes a second of its last answer with effects, or zero if it has failed since.
    effects_rate: u64,
    /// How long it is given for effects, if longer than the least. Only its own lateness raises that.
    effects_timeout: Duration,
}

impl Source {
    fn is_slow(&self) -> bool {
        self.chunk_latency > TIMEOUT.0
    }

    fn is_free(&self, now: Time) -> bool {
        self.connected && self.backoff_until <= now
    }
}

struct Request {
    peer: PublicKey,
    subject: Subject,
    asked: Time,
    /// The peer was chosen as the fastest, and not in its turn.
    is_out_of_turn: bool,
    /// There is none once the answer has come and is being checked.
    expires: Option<Time>,
}

impl Sources {
    pub fn new(own: PublicKey, now: Time) -> Self {
        // Numbering from the clock keeps an answer to an earlier run from passing as one to this.
        Self {
            began: now,
            peers: BTreeMap::new(),
            cursor: own,
            near: BTreeSet::new(),
            near_cursor: own,
            from_afar: Duration::ZERO,
            helpful: None,
            after_timeout: false,
            requests: BTreeMap::new(),
            next_id: now.0,
            timeout: TIMEOUT.0,
            mean_latency: Duration::ZERO,
            effects_timeout: TIMEOUT.0,
            owed_to_fastest: Duration::ZERO,
        }
    }

    pub fn connected(&mut self, peer: PublicKey) {
        self.peers.entry(peer).or_default().connected = true;
    }

    pub fn disconnected(&mut self, now: Time, peer: PublicKey) {
        self.peers.entry(peer).or_default().connected = false;
        self.peers.retain(|_, source| source.connected || source.backoff_until > now || source.is_slow());
        for request in self.requests.values_mut().filter(|request| request.peer == peer) {
            request.expires = request.expires.and(Some(now));
        }
    }

    pub fn locate(&mut self, near: BTreeSet<PublicKey>, far: Duration) {
        (self.near, self.from_afar) = (near, far * FAR_CHUNK_ROUND_TRIPS);
    }

    /// Chooses whom to ask, and numbers the request.
    pub fn ask(&mut self, now: Time, subject: Subject) -> Option<(PublicKey, u64)> {
        let fastest = if subject == Subject::Effects { self.fastest(now) } else { None };
        let owed = fastest.filter(|_| !self.owed_to_fastest.is_zero());
        let peer =
            owed.or_else(|| self.next_near(now, subject)).or_else(|| self.next_in_turn(now, subject))?;
        let least = if subject == Subject::Effects { self.effects_timeout } else { self.timeout };
        let timeout =
            if subject == Subject::Effects { least.max(self.peers[&peer].effects_timeout) } else { least };
        self.next_id += 1;
        let request = Request {
            peer,
            subject,
            asked: now,
            is_out_of_turn: owed.is_some(),
            expires: Some(now + timeout),
        };
        self.requests.insert(self.next_id, request);
        Some((peer, self.next_id))
    }

    /// The cap on every timeout. It rises as the sync goes on, since a late answer is of no use and honest ones may all be slow.
    fn longest_wait(&self, now: Time) -> Duration {
        TIMEOUT.1.max((now - self.began) / WAITS_IN_A_SYNC)
    }

    fn fastest(&self, now: Time) -> Option<PublicKey> {
        let suppliers =
            self.peers.iter().filter(|(_, source)| source.effects_rate > 0 && source.is_free(now));
        suppliers.max_by_key(|(_, source)| source.effects_rate).map(|(&peer, _)| peer)
    }

    fn next_near(&mut self, now: Time, subject: Subject) -> Option<PublicKey> {
        let (&peer, _) = self.rotation(self.near_cursor).find(|(peer, source)| {
            subject != Subject::Effects
                && self.near.contains(peer)
                && !source.is_demoted
                && source.is_free(now)
                && self.has_room(peer)
        })?;
        self.near_cursor = peer;
        Some(peer)
    }

    fn next_in_turn(&mut self, now: Time, subject: Subject) -> Option<PublicKey> {
        let helpful = self.helpful.filter(|_| self.after_timeout);
        let out_of_turn = helpful.and_then(|peer| self.peers.get_key_value(&peer));
        let first = |may_be_slow: bool| {
            out_of_turn.into_iter().chain(self.rotation(self.cursor)).find(|(peer, source)| {
                source.is_free(now)
                    && (subject == Subject::Effects
                        || ((may_be_slow || !source.is_slow()) && self.has_room(peer)))
            })
        };
        let (&peer, _) = first(false).or_else(|| first(true))?;
        if helpful != Some(peer) {
            self.cursor = peer;
        }
        self.after_timeout = false;
        Some(peer)
    }

    fn rotation(&self, last: PublicKey) -> impl Iterator<Item = (&PublicKey, &Source)> {
        self.peers.range((Bound::Excluded(last), Bound::Unbounded)).chain(self.peers.range(..=last))
    }

    /// What an answer is about, if it is the first to a request that this peer was asked.
    pub fn answered(&mut self, now: Time, peer: PublicKey, id: u64, with_chunk: bool) -> Option<Subject> {
        let longest = self.longest_wait(now);
        let request = self.requests.get_mut(&id).filter(|request| request.peer == peer)?;
        request.expires.take()?;
        if with_chunk {
            self.timeout = ((self.timeout * 7 + (now - request.asked) * 4) / 8).clamp(TIMEOUT.0, longest);
        }
        Some(request.subject)
    }

    /// Ends a request that has brought so many bytes of proved effects, which may not reach back to the tail.
    pub fn close_with_effects(&mut self, now: Time, id: u64, bytes: usize, leaves_gap: bool) {
        let Some(&Request { peer, asked, is_out_of_turn, .. }) = self.requests.get(&id) else { return };
        self.close(now, id, Duration::ZERO);
        let (source, took) = (self.peers.entry(peer).or_default(), now - asked);
        source.effects_rate = 1_000_000 * bytes as u64 / (took.as_micros() as u64).max(1);
        self.effects_timeout = TIMEOUT.0;
        if !leaves_gap && (is_out_of_turn || took < POLL) {
            self.owed_to_fastest = Duration::ZERO;
        }
    }

    pub fn mean_latency(&self) -> Duration {
        self.mean_latency
    }

    /// What an open request is for.
    pub fn subject(&self, id: u64) -> Option<Subject> {
        self.requests.get(&id).map(|request| request.subject)
    }

    /// Ends a request, and leaves its peer alone for `backoff`, which is zero if the answer was good.
    pub fn close(&mut self, now: Time, id: u64, backoff: Duration) -> Option<Subject> {
        let Request { peer, subject, asked, is_out_of_turn, .. } = self.requests.remove(&id)?;
        let longest = self.longest_wait(now);
        let source = self.peers.entry(peer).or_default();
        if subject == Subject::Effects {
            let took = now - asked;
            self.owed_to_fastest =
                if is_out_of_turn { self.owed_to_fastest.saturating_sub(took) } else { 2 * took };
            source.effects_timeout = (took * 5 / 4).max(source.effects_timeout).min(longest);
            source.effects_rate = 0;
        } else {
            self.mean_latency = (7 * self.mean_latency + (now - asked).min(longest)) / 8;
            source.chunk_latency = (now - asked).max(source.chunk_latency * 7 / 8);
            source.is_demoted =
                !backoff.is_zero() || (self.near.contains(&peer) && now - asked > self.from_afar);
        }
        if backoff.is_zero() {
            (source.has_helped, self.helpful) = (true, Some(peer));
        } else {
            source.backoff_until = source.backoff_until.max(now + backoff);
        }
        Some(subject)
    }

    /// Ends the requests that have gone unanswered.
    pub fn expire(&mut self, now: Time) -> Vec<Subject> {
        let late = self.requests.iter().filter(|(_, request)| request.expires.is_some_and(|at| at <= now));
        let (late, peers): (Vec<u64>, Vec<_>) = late.map(|(&id, request)| (id, request.peer)).unzip();
        self.after_timeout |= !late.is_empty();
        // The link may be slower than any answer so far has shown. A peer that has never helped is more likely
        // gone, unless nobody has helped and we have come round to it again.
        let (mut may_be_slow, longest) = (false, self.longest_wait(now));
        for peer in peers {
            let source = self.peers.entry(peer).or_default();
            may_be_slow |= source.has_helped || (source.was_late && self.helpful.is_none());
            source.was_late = true;
        }
        if may_be_slow {
            self.timeout = (self.timeout * 5 / 4).min(longest);
        }
        let subjects: Vec<_> =
            late.into_iter().filter_map(|id| self.close(now, id, BACKOFF_SILENT)).collect();
        if may_be_slow && subjects.contains(&Subject::Effects) {
            self.effects_timeout = (self.effects_timeout * 5 / 4).min(longest);
        }
        subjects
    }

    pub fn forget_requests(&mut self) {
        self.requests.clear();
    }

    /// When a request next expires, or a peer that is backed off at `now` may be asked again.
    pub fn deadline(&self, now: Time) -> Time {
        let wakes = self.peers.values().map(|source| source.backoff_until).filter(|&until| until > now);
        self.requests.values().filter_map(|request| request.expires).chain(wakes).min().unwrap_or(Time::NEVER)
    }

    fn has_room(&self, peer: &PublicKey) -> bool {
        let out = |open: &&Request| {
            open.peer == *peer && open.expires.is_some() && open.subject != Subject::Effects
        };
        self.requests.values().filter(out).count() < REQUESTS_PER_PEER
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::SecretKey;

    use super::*;
    use crate::peers::Payer;
    use crate::sync::serving_budget::ServingBudget;
    use crate::sync::state::limits::BACKOFF_BUSY;

    const CHUNK: Subject = Subject::Chunk(ChunkIndex::FIRST);
    const FAR: Duration = Duration::from_millis(80);

    /// Ten near peers and twenty far ones.
    fn three_sites() -> Sources {
        let keys = Vec::from_iter((0..=30).map(|number| SecretKey::from_seed(&[number; 32]).public()));
        let mut sources = Sources::new(keys[30], Time(0));
        keys[..30].iter().for_each(|&peer| sources.connected(peer));
        sources.locate(keys[..10].iter().copied().collect(), FAR);
        sources
    }

    /// Asks thirty times, and says how many were near. Those take so long to answer, and are then backed off so long.
    fn near_of_thirty(sources: &mut Sources, subject: Subject, takes: Duration, backoff: Duration) -> usize {
        let mut now = Time(sources.next_id * 10_000_000);
        let mut is_near = || {
            let (peer, id) = sources.ask(now, subject).unwrap();
            let near = sources.near.contains(&peer);
            now = now + takes;
            sources.close(now, id, if near { backoff } else { Duration::ZERO });
            near
        };
        (0..30).filter(|_| is_near()).count()
    }

    #[test]
    fn chunks_come_from_our_own_site_and_effects_from_everyone() {
        assert_eq!(near_of_thirty(&mut three_sites(), CHUNK, FAR, Duration::ZERO), 30);
        assert_eq!(near_of_thirty(&mut three_sites(), Subject::Effects, FAR, Duration::ZERO), 10);
    }

    #[test]
    fn near_peers_that_refuse_or_dawdle_get_only_their_turn_until_they_do_better() {
        for (takes, backoff) in [(FAR, BACKOFF_BUSY), (10 * FAR, Duration::ZERO)] {
            let mut sources = three_sites();
            near_of_thirty(&mut sources, CHUNK, takes, backoff);
            assert_eq!(near_of_thirty(&mut sources, CHUNK, takes, backoff), 10);
            near_of_thirty(&mut sources, CHUNK, FAR, Duration::ZERO);
            assert_eq!(near_of_thirty(&mut sources, CHUNK, FAR, Duration::ZERO), 30);
        }
    }

    /// Four servers have a sixth of the stake each. The other 49 seats serve nothing, and ask for all that they can.
    #[test]
    fn a_crowd_at_starved_servers_leaves_a_small_seat_some_of_the_state() {
        const OWN: PublicKey = PublicKey([200; 32]);
        const STARVED: Duration = Duration::from_secs(1);
        const PARTS: usize = 6;
        let mut servers =
            BTreeMap::from_iter((100..104).map(|key| (PublicKey([key; 32]), ServingBudget::default())));
        let (mut sources, mut chunks) = (Sources::new(OWN, Time(0)), [0; 10]);
        servers.keys().for_each(|server| sources.connected(*server));
        for tenth in 0..6000 {
            let now = Time(100_000 * (tenth + 1));
            sources.expire(now);
            for server in servers.values_mut() {
                server.on_committed(now, PARTS, 0);
                for liar in (0..49).flat_map(|liar| [liar; 2]) {
                    server.admits(now, PARTS, STARVED, Payer::Node(PublicKey([liar; 32])));
                }
            }
            while let Some((server, id)) = sources.ask(now, CHUNK) {
                let is_served =
                    servers.get_mut(&server).unwrap().admits(now, PARTS, STARVED, Payer::Node(OWN));
                sources.answered(now, server, id, is_served).unwrap();
                sources.close(now, id, if is_served { Duration::ZERO } else { BACKOFF_BUSY });
                chunks[tenth as usize / 600] += usize::from(is_served);
            }
        }
        assert!(chunks[1..].iter().all(|&count| count >= 4 * servers.len()), "in each minute: {chunks:?}");
    }
}
