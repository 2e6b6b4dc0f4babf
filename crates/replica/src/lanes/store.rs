//! Every lane's batches, from their first shards until a block that holds them is committed.
//!
//! What a Byzantine hub can make us keep, relay and verify is bounded by its lane's *window*: the bytes of its batches that no block
//! names. A batch leaves the window only by being named or by growing old, and a leader could have sent what it names itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochal_flow::Budget;
use epochal_protocol::meter::{self, Usage};
use epochal_protocol::{Invalid, Payload, PublicKey, Request, Time};

use super::batch::{BatchName, BatchShard, MAX_NAMES};
use super::check::{Arrived, LaneCheck, LaneVerdicts};
use super::hub_choice::may_be_hub;
use crate::Message;
use crate::blocks::{self, RelayDuty};
use crate::context::Context;
use crate::job::Work;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::streams::TrafficClass;

/// A hub's window is the least, and half of what leaders have proposed within the horizon, up to the most. Others allow it twice that.
const LEAST_WINDOW: usize = 1 << 20;
const MOST_WINDOW: usize = 8 << 20;
const HORIZON: Duration = Duration::from_secs(1);
/// The same, in batches.
const WINDOW_BATCHES: usize = 128;
/// A batch is dropped at this age. Its requests have long gone another way.
const SHELF_LIFE: Duration = Duration::from_secs(4);
/// How far a header's time may be from ours. A name is remembered for twice as long, so no batch is taken twice.
const SKEW: Duration = Duration::from_secs(5);
/// How long nothing is taken from a hub after an invalid batch, which spoils the check of all that are verified with it.
const DISGRACE: Duration = Duration::from_secs(60);
/// Relays and workers may put one hub's batches out of order by this much.
const REORDERING: Duration = Duration::from_millis(100);
/// A job of this many bytes is about as cheap for each signature as any.
const JOB_BYTES: usize = 128 << 10;
/// The jobs that may run at once, and how many may when a smaller one begins.
const MAX_JOBS: usize = 8;
const SMALL_JOBS: usize = 2;

/// Owns the batches.
#[derive(Debug, Default)]
pub(crate) struct BatchStore {
    batches: BTreeMap<BatchName, Batch>,
    lanes: BTreeMap<PublicKey, Lane>,
    /// How many uncommitted blocks name each batch, whether it is held or not.
    named: BTreeMap<BatchName, usize>,
    /// The complete batches that await a worker, each with the time since when.
    unchecked: VecDeque<(Time, BatchName)>,
    jobs: usize,
    /// The names that are not taken again, and when each was first seen.
    seen: BTreeSet<BatchName>,
    seen_at: VecDeque<(Time, BatchName)>,
    /// The lengths of the payloads that were proposed within the horizon of the latest.
    proposed: VecDeque<(Time, usize)>,
    relaying: RelayBudget,
    /// When a block last named batches, and how long the oldest of them had waited.
    last_named: Option<(Time, Duration)>,
}

/// What this node relays to each peer, for all hubs together. It follows what leaders propose, and is a quarter of what peers read of us
/// at full speed. So no hub can have our own blocks held up.
#[derive(Debug)]
struct RelayBudget(Budget<()>);

impl Default for RelayBudget {
    fn default() -> Self {
        Self(Budget::new(4 << 20, 256 << 10))
    }
}

#[derive(Debug, Default)]
struct Lane {
    /// In the order of their arrival, with its time.
    batches: VecDeque<(Time, BatchName)>,
    relay_duty: RelayDuty<Time>,
    disgraced_until: Time,
    /// When the latest batch came that has been named.
    named_until: Time,
    /// The weight that this node has taken from it in its present term.
    taken: usize,
}

#[derive(Debug)]
struct Batch {
    hub: PublicKey,
    came: Time,
    body: Body,
    /// Whether this node's present term has no further use for it.
    is_taken: bool,
}

#[derive(Debug)]
enum Body {
    Arriving(Arrived),
    Checking,
    /// With the weight of its requests.
    Valid(Payload, usize),
    Useless,
}

/// What a leader has taken for one block.
#[derive(Debug, Default)]
pub(crate) struct Taken {
    pub names: Vec<BatchName>,
    pub requests: Vec<Request>,
    /// What is of use in the batches that cannot be named, by hub.
    pub loose: Vec<(PublicKey, Vec<Request>)>,
}

/// Batches on their way in.
impl BatchStore {
    /// Takes a batch that its hub has sent whole, and returns whether it was wanted.
    pub fn on_whole(&mut self, cx: &Context, peers: &Peers, hub: PublicKey, batch: Payload) -> bool {
        if !self.has_room(cx, peers, &hub) {
            return false;
        }
        let name = BatchName::of_whole(hub, &batch);
        let is_new = self.insert(cx.now, hub, name, Body::Arriving(Arrived::Whole(batch)));
        self.unchecked.extend(is_new.then_some((cx.now, name)));
        is_new
    }

    /// Takes this node's own batch.
    pub fn on_own(&mut self, cx: &Context, name: BatchName, batch: Payload) {
        self.insert(cx.now, cx.me, name, Body::valid(batch));
    }

    /// Takes a shard, and relays it if it comes from its hub. Returns whether it has completed its batch.
    pub fn on_shard(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        from: PublicKey,
        shard: BatchShard,
        out: &mut Outbox,
    ) -> Result<bool, Invalid> {
        let (name, header, hub) = (shard.name(), &shard.header, shard.header.hub);
        if !self.seen.contains(&name) {
            if (cx.now - header.time).max(header.time - cx.now) >= SKEW || !self.has_room(cx, peers, &hub) {
                return Ok(false);
            }
            shard.verify_header(cx.committee.network())?;
            self.insert(
                cx.now,
                hub,
                name,
                Body::Arriving(Arrived::Shards(Box::new(header.clone()), BTreeMap::new())),
            );
        }
        let Some(batch) = self.batches.get_mut(&name) else { return Ok(false) };
        let needed = usize::from(header.coding.needed);
        let gathered = match &mut batch.body {
            Body::Arriving(Arrived::Shards(_, held))
                if held.len() < needed && !held.contains_key(&shard.index) =>
            {
                Some(held)
            }
            _ if from == hub => None,
            _ => return Ok(false),
        };
        blocks::verify_shard(&header.coding, header.len, (shard.index, &shard.bytes, &shard.proof))?;
        let is_complete = gathered.is_some_and(|held| {
            held.insert(shard.index, shard.bytes.clone());
            held.len() == needed
        });
        self.unchecked.extend(is_complete.then_some((cx.now, name)));
        if from != hub {
            peers.on_relayed(&from, cx.now);
        } else if self.relaying.0.pay(cx.now, (), TrafficClass::Payloads.cost(shard.bytes.len())).is_ok() {
            let duty = &mut self.lanes.entry(hub).or_default().relay_duty;
            let to =
                duty.take(cx, peers, (hub, header.time), (shard.index, shard.bytes.len()), &shard.audience);
            out.send_all(to, Message::BatchShard(shard));
        }
        Ok(is_complete)
    }

    fn has_room(&self, cx: &Context, peers: &Peers, hub: &PublicKey) -> bool {
        may_be_hub(cx, peers, hub)
            && self.lanes.get(hub).is_none_or(|lane| cx.now >= lane.disgraced_until)
            && self.is_within(hub, 2)
    }

    /// Whether a lane's unnamed batches leave room in so many windows.
    pub fn is_within(&self, hub: &PublicKey, windows: usize) -> bool {
        let proposed: usize = self.proposed.iter().map(|(_, bytes)| bytes).sum();
        let (count, bytes) =
            self.unnamed(hub).fold((0, 0), |(count, bytes), name| (count + 1, bytes + name.len as usize));
        count < windows * WINDOW_BATCHES && bytes < windows * MOST_WINDOW.min(LEAST_WINDOW + proposed / 2)
    }

    pub fn has_unnamed(&self, hub: &PublicKey) -> bool {
        self.unnamed(hub).next().is_some()
    }

    fn unnamed(&self, hub: &PublicKey) -> impl Iterator<Item = &BatchName> {
        let all = self.lanes.get(hub).into_iter().flat_map(|lane| &lane.batches);
        all.map(|(_, name)| name).filter(|name| !self.named.contains_key(name))
    }

    /// Those whose lanes are in use.
    pub fn hubs(&self) -> impl Iterator<Item = PublicKey> {
        self.lanes.keys().copied()
    }

    fn insert(&mut self, now: Time, hub: PublicKey, name: BatchName, body: Body) -> bool {
        let is_new = self.see(now, name);
        if is_new {
            self.batches.insert(name, Batch { hub, came: now, body, is_taken: false });
            self.lanes.entry(hub).or_default().batches.push_back((now, name));
        }
        is_new
    }

    fn see(&mut self, now: Time, name: BatchName) -> bool {
        let is_new = self.seen.insert(name);
        self.seen_at.extend(is_new.then_some((now, name)));
        is_new
    }

    /// A leader has proposed a payload of this length.
    pub fn on_proposed(&mut self, now: Time, bytes: usize) {
        self.relaying.0.add_for_all(now, bytes);
        self.proposed.push_back((now, bytes));
        while self.proposed.pop_front_if(|(at, _)| *at + HORIZON < now).is_some() {}
    }

    /// Forgets what has grown old.
    pub fn expire(&mut self, now: Time) {
        self.lanes.retain(|_, lane| {
            while let Some((_, name)) = lane.batches.pop_front_if(|(came, _)| *came + SHELF_LIFE <= now) {
                self.batches.remove(&name);
            }
            !lane.batches.is_empty() || now < lane.disgraced_until
        });
        while self.unchecked.pop_front_if(|(_, name)| !self.batches.contains_key(name)).is_some() {}
        while let Some((_, name)) = self.seen_at.pop_front_if(|(at, _)| *at + 2 * SKEW <= now) {
            self.seen.remove(&name);
        }
    }

    /// Has complete batches verified, once a block names one of them or they have had so long to `gather`.
    pub fn check(&mut self, gather: Duration, out: &mut Outbox) {
        while let Some(&(since, _)) = self.unchecked.front().filter(|_| self.jobs < MAX_JOBS) {
            let names = || self.unchecked.iter().map(|(_, name)| name);
            let is_full = names().map(|name| name.len as usize).sum::<usize>() >= JOB_BYTES;
            let is_due = names().any(|name| self.named.contains_key(name)) || out.poll(since + gather);
            // Small jobs cost more for each signature, so a node that is slow at them must not queue up ever more.
            if !(is_full || (is_due && self.jobs < SMALL_JOBS)) {
                return;
            }
            // A job takes about one beat's batches. Otherwise a slow node's would each be longer than the last.
            let mut job = LaneCheck::default();
            while let Some((_, name)) =
                self.unchecked.pop_front_if(|_| job.bytes() < JOB_BYTES && job.0.len() <= self.lanes.len())
            {
                if let Some(batch) = self.batches.get_mut(&name)
                    && let Body::Arriving(arrived) = std::mem::replace(&mut batch.body, Body::Checking)
                {
                    job.0.push((name, arrived));
                }
            }
            self.jobs += 1;
            out.work(Work::Lanes(job));
        }
    }

    pub fn on_checked(&mut self, now: Time, LaneVerdicts(verdicts): LaneVerdicts) {
        self.jobs -= 1;
        for (name, verdict) in verdicts {
            let Some(batch) = self.batches.get_mut(&name) else { continue };
            if verdict.is_none() {
                tracing::warn!(hub = ?batch.hub, "a hub sent an invalid batch");
                self.lanes.entry(batch.hub).or_default().disgraced_until = now + DISGRACE;
            }
            batch.body = verdict.map_or(Body::Useless, Body::valid);
        }
    }
}

/// Batches and the blocks that name them.
impl BatchStore {
    /// One more block names these.
    pub(super) fn name(&mut self, now: Time, names: &[BatchName]) {
        let came = names.iter().filter_map(|name| Some(self.batches.get(name)?.came)).min();
        self.last_named = came.map(|came| (now, now - came));
        names.iter().for_each(|name| *self.named.entry(*name).or_default() += 1);
    }

    /// The batches of a hub that are unnamed, though one of these names is of a batch that it sent well after them. Each is given once.
    pub fn take_passed_over(&mut self, hub: &PublicKey, names: &[BatchName]) -> Vec<Payload> {
        let named = names.iter().filter_map(|name| self.batches.get(name)).filter(|batch| batch.hub == *hub);
        let (Some(latest), Some(lane)) = (named.map(|batch| batch.came).max(), self.lanes.get_mut(hub))
        else {
            return Vec::new();
        };
        let span = lane.named_until..latest;
        lane.named_until = latest.max(lane.named_until);
        let old = self.lanes[hub].batches.iter().filter(|(came, _)| span.contains(&(*came + REORDERING)));
        old.filter(|(_, name)| !self.named.contains_key(name))
            .filter_map(|(_, name)| self.valid(name).cloned())
            .collect()
    }

    /// How long batches are waiting to be named, if any has been within the horizon.
    pub fn wait_for_leader(&self, now: Time) -> Option<Duration> {
        self.last_named.filter(|(at, _)| now < *at + HORIZON).map(|(_, waited)| waited)
    }

    /// A block that named these is gone.
    pub(super) fn unname(&mut self, names: &[BatchName]) {
        for name in names {
            let blocks = self.named.remove(name).expect("each block's names were counted");
            self.named.extend((blocks > 1).then_some((*name, blocks - 1)));
        }
    }

    /// Drops a batch for good.
    pub(super) fn retire(&mut self, now: Time, name: BatchName) {
        self.see(now, name);
        if let Some(batch) = self.batches.remove(&name) {
            self.lanes.entry(batch.hub).or_default().batches.retain(|(_, held)| *held != name);
        }
    }

    pub(super) fn valid(&self, name: &BatchName) -> Option<&Payload> {
        let Body::Valid(batch, _) = &self.batches.get(name)?.body else { return None };
        Some(batch)
    }

    /// Whether a worker is verifying it.
    pub(super) fn is_checking(&self, name: &BatchName) -> bool {
        self.batches.get(name).is_some_and(|batch| matches!(batch.body, Body::Checking))
    }

    /// Gives a batch as it is. One that has not been verified never will be, and is of no further use.
    pub(super) fn give_up(&mut self, name: &BatchName) -> Option<Arrived> {
        if let Some(batch) = self.valid(name) {
            return Some(Arrived::Whole(batch.clone()));
        }
        self.unchecked.retain(|(_, waiting)| waiting != name);
        match std::mem::replace(&mut self.batches.get_mut(name)?.body, Body::Useless) {
            Body::Arriving(arrived) => Some(arrived),
            _ => None,
        }
    }

    /// Whether waiting for our own workers would not bring it.
    pub(super) fn lacks(&self, name: &BatchName) -> bool {
        self.batches.get(name).is_none_or(|batch| match &batch.body {
            Body::Arriving(arrived) => !arrived.is_complete(),
            Body::Checking | Body::Valid(..) => false,
            Body::Useless => true,
        })
    }

    /// This node begins to lead, on a branch whose uncommitted blocks have these names.
    pub fn begin_term<'a>(&mut self, on_branch: impl Iterator<Item = &'a BatchName>) {
        let on_branch = BTreeSet::from_iter(on_branch);
        self.batches.iter_mut().for_each(|(name, batch)| batch.is_taken = on_branch.contains(name));
        self.lanes.values_mut().for_each(|lane| lane.taken = 0);
    }

    /// The weight of the batches that this node could name.
    pub fn ready_bytes(&self) -> usize {
        self.batches.values().filter_map(Batch::ready).map(|(_, weight)| weight).sum()
    }

    /// Takes batches that weigh up to `room`, each from the lane that has had the least of this term.
    ///
    /// Anyone can send an honest hub copies of what is in another lane. So a batch of which most would be `skipped` is not named, and
    /// nor is one that no block has room for. Their other requests are given back loose.
    pub fn take(&mut self, room: usize, mut skipped: impl FnMut(&Request) -> bool) -> Taken {
        let (mut taken, mut screened) = (Taken::default(), 0);
        while taken.names.len() < MAX_NAMES {
            let firsts = self.lanes.values_mut().filter_map(|lane| {
                let first =
                    lane.batches.iter().find_map(|(_, name)| Some((*name, self.batches[name].ready()?)))?;
                Some((lane, first))
            });
            let Some((lane, (name, (batch, weight)))) = firsts.min_by_key(|(lane, _)| lane.taken) else {
                break;
            };
            if screened > 0 && screened + weight > room {
                break;
            }
            (screened, lane.taken) = (screened + weight, lane.taken + weight);
            meter::note(Usage::Screen(batch.requests().len()));
            let useful = Vec::from_iter(batch.requests().iter().filter(|request| !skipped(request)));
            if weight <= room && 2 * useful.iter().map(|request| request.weight()).sum::<usize>() >= weight {
                taken.names.push(name);
                taken.requests.extend_from_slice(batch.requests());
            } else if !useful.is_empty() {
                taken.loose.push((self.batches[&name].hub, useful.into_iter().cloned().collect()));
            }
            self.batches.get_mut(&name).expect("it was just found").is_taken = true;
        }
        taken
    }
}

impl Batch {
    fn ready(&self) -> Option<(&Payload, usize)> {
        match &self.body {
            Body::Valid(batch, weight) if !self.is_taken => Some((batch, *weight)),
            _ => None,
        }
    }
}

impl Body {
    fn valid(batch: Payload) -> Self {
        let weight = batch.requests().iter().map(Request::weight).sum();
        Self::Valid(batch, weight)
    }
}
