//! One host's clients. The load is open loop: each step is taken when it is due, whatever became of
//! those before, and its wait counts from then.
//!
//! Clients are dealt into shards of about equal work. A shard has one thread, on which its clients'
//! connections and timers live too, so that a transfer never wakes another. Only a client that is too large for one thread
//! gets more, as a real service would.

mod bulk;
mod script;
mod shard;
mod together;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use epochal_client::{Client, Network};
use epochal_protocol::{ClientId, Position};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::runtime::Handle;

use self::bulk::Bulk;
use self::shard::Shard;
pub use self::shard::read;
use crate::access;
use crate::clock::{Clock, SECOND};
use crate::layout::host_of_client;
use crate::plan::{Holder, Plan};
use crate::records::LoadRecord;
use crate::workload::Step;

/// Steps a second that one thread takes with ease, receipts and all.
const STEPS_PER_THREAD: usize = 15_000;
/// The same rate when all the steps are one client's. It is higher, because they travel in shared batches.
const STEPS_PER_THREAD_OF_ONE_CLIENT: usize = 70_000;
/// The same with `--bulk`.
const STEPS_PER_BULK_THREAD: usize = 200_000;
/// For the rush of retries when validators fail. Threads with nothing to do cost nothing.
const SPARE_THREADS: usize = 4;
const CONNECTING_AT_ONCE: usize = 128;
const CONNECT_LIMIT: Duration = Duration::from_secs(10);
pub const COMMITTEE_POLL: Duration = Duration::from_millis(100);

pub struct Load {
    plan: Arc<Plan>,
    network: Network,
    /// For each client, the validator that it prefers.
    homes: Mutex<BTreeMap<ClientId, u32>>,
    shards: Vec<Arc<Shard>>,
    /// With `--bulk` alone, what sends in place of the SDK.
    bulk: Option<Arc<Bulk>>,
}

/// This host's steps, a second at a time.
fn seconds(plan: &Plan) -> impl Iterator<Item = &[Step]> {
    plan.workload.trace.ours.chunk_by(|a, b| a.at_us / SECOND == b.at_us / SECOND)
}

/// Enough threads for the busiest second of this host's share.
pub fn threads_for(plan: &Plan) -> usize {
    let busiest = seconds(plan).map(<[Step]>::len).max().unwrap_or(0)
        / usize::from(plan.scenario.transfers_per_request);
    let per_thread = if plan.scenario.bulk { STEPS_PER_BULK_THREAD } else { STEPS_PER_THREAD };
    (SPARE_THREADS + busiest / per_thread).min(crate::process::cores())
}

/// The threads of the first shard, which has the busiest client. One client's work cannot be dealt among shards.
pub fn threads_for_busiest_client(plan: &Plan) -> usize {
    let mut steps = vec![0; plan.population().clients as usize];
    let busiest_in = |second: &[Step]| {
        steps.fill(0);
        second.iter().for_each(|step| steps[step.client.0 as usize] += 1);
        steps.iter().copied().max().unwrap_or(0)
    };
    let busiest =
        seconds(plan).map(busiest_in).max().unwrap_or(0) / usize::from(plan.scenario.transfers_per_request);
    1 + busiest / STEPS_PER_THREAD_OF_ONE_CLIENT
}

impl Load {
    /// Signs this host's share of the trace, on every core. The clients of each site have its `routes`, and judge validators
    /// together, as those of one program would.
    pub fn prepare(
        plan: Arc<Plan>,
        host: usize,
        network: Network,
        routes: Vec<BTreeMap<String, SocketAddr>>,
        threads: Vec<Handle>,
    ) -> Self {
        let at_site =
            |routes: BTreeMap<_, _>| if routes.is_empty() { network.clone() } else { network.routed(routes) };
        let networks = Vec::from_iter(routes.into_iter().map(at_site));
        let shard_of = deal(&plan, host, threads.len());
        let (shares, mut homes) = (plan.scenario.share_clients, BTreeMap::new());
        let ours = (0..).map(ClientId).zip(&shard_of).filter_map(|(client, shard)| shard.map(|_| client));
        if shares || plan.scenario.bulk {
            plan.spread(ours, &plan.validators_in(network.light_client().committee().seats()), &mut homes);
        }
        let home_of = |client| plan.bank_of(client).unwrap_or_else(|| homes[&client]);
        let sign = |(shard, thread)| {
            let is_ours = |client: ClientId| shard_of[client.0 as usize] == Some(shard);
            let group = |client: ClientId| if shares { home_of(client) } else { client.0 };
            let shard = Shard::prepare(&plan, is_ours, group, &networks, thread);
            if plan.scenario.bulk {
                shard.sort_into_lanes(home_of);
            }
            shard
        };
        let shards = threads.into_par_iter().enumerate().map(sign).collect();
        let bulk = (plan.scenario.bulk && !shares).then(|| {
            let founders = 0..plan.population().validators;
            let options = access::options(&plan, Holder::Lab, founders.clone());
            let endpoints = founders.map(|founder| plan.layout.endpoint(founder)).collect();
            Bulk::new(plan.clone(), Client::new(network.clone(), endpoints, options))
        });
        let load = Self { plan, network, homes: homes.into(), shards, bulk };
        load.spread();
        load
    }

    fn clients(&self) -> impl Iterator<Item = (ClientId, &Client)> {
        self.shards.iter().flat_map(|shard| shard.clients())
    }

    /// Points each client at the committee, with a near validator first. A deployed one has its bank's profile instead, and
    /// follows the committee by itself.
    fn spread(&self) {
        if self.plan.scenario.deployed {
            return;
        }
        let seated = self.plan.validators_in(self.network.light_client().committee().seats());
        let mut homes = self.homes.lock();
        self.plan.spread(self.clients().map(|(id, _)| id), &seated, &mut homes);
        for (id, client) in self.clients() {
            let home = homes[&id];
            let in_order =
                std::iter::once(&home).chain(seated.iter().filter(|&&validator| validator != home));
            client.set_endpoints(in_order.map(|&validator| self.plan.layout.endpoint(validator)).collect());
        }
    }

    /// Opens every client's connection, so that no first transfer pays for one.
    pub async fn connect(&self) -> Result<()> {
        if self.bulk.is_some() {
            return Ok(());
        }
        let calls = self.shards.iter().flat_map(|shard| {
            let clients = shard.clients().map(|(_, client)| client.clone());
            clients.map(|client| shard.thread.spawn(async move { client.brief_status(CONNECT_LIMIT).await }))
        });
        let mut answers = stream::iter(calls).buffer_unordered(CONNECTING_AT_ONCE);
        while let Some(answer) = answers.next().await {
            answer??;
        }
        Ok(())
    }

    /// Transfers sent, and transfers saved.
    pub fn progress(&self) -> (u64, u64) {
        self.shards.iter().map(|shard| shard.progress()).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }

    pub fn highest_seen(&self) -> Position {
        let in_bulk = self.bulk.as_ref().map(|bulk| bulk.highest_seen());
        self.clients().map(|(_, client)| client.seen()).chain(in_bulk).max().unwrap_or_default()
    }

    /// Ends when every step has its answer, or at the plan's deadline.
    pub async fn offer(self: Arc<Self>, clock: Clock) {
        let following = self.bulk.is_none().then(|| tokio::spawn(self.clone().follow_committee()));
        let offer = |shard: &Arc<Shard>| match self.plan.scenario.bulk {
            true => shard.thread.spawn(offer_in_bulk(shard.clone(), self.bulk.clone(), clock)),
            false => shard.thread.spawn(shard.clone().offer(clock)),
        };
        join_all(self.shards.iter().map(offer)).await;
        following.inspect(|following| following.abort());
    }

    /// When each transfer so far was due, in order, and when it was done.
    pub fn times(&self, now_us: i64) -> Vec<(i64, Option<i64>)> {
        let mut times: Vec<_> = self.shards.iter().flat_map(|shard| shard.times(now_us)).collect();
        times.par_sort_unstable();
        times
    }

    pub fn take_record(&self) -> LoadRecord {
        LoadRecord::merge(self.shards.par_iter().map(|shard| shard.take_record()).collect())
    }

    async fn follow_committee(self: Arc<Self>) {
        let mut spread_for = None;
        loop {
            tokio::time::sleep(COMMITTEE_POLL).await;
            let seated = self.plan.validators_in(self.network.light_client().committee().seats());
            if spread_for.replace(seated.clone()).is_none_or(|before| before != seated) {
                let load = self.clone();
                let _ = tokio::task::spawn_blocking(move || load.spread()).await;
            }
        }
    }
}

/// Sends a shard's lanes by the lab's own sender, or else by the SDK.
async fn offer_in_bulk(shard: Arc<Shard>, sender: Option<Arc<Bulk>>, clock: Clock) {
    let lane = |(home, cues)| match &sender {
        Some(sender) => tokio::spawn(sender.clone().offer(shard.clone(), cues, home, clock)),
        None => tokio::spawn(together::offer(shard.clone(), cues, clock)),
    };
    join_all(shard.take_lanes().into_iter().map(lane)).await;
    shard.end(clock);
}

/// The shard of each client that is this host's: the busiest clients first, each to the least busy shard.
fn deal(plan: &Plan, host: usize, shards: usize) -> Vec<Option<usize>> {
    let mut sizes = vec![1; plan.population().clients as usize];
    plan.workload.trace.ours.iter().for_each(|step| sizes[step.client.0 as usize] += 1);
    let is_ours = |&client: &usize| host_of_client(&plan.layout.loaders, ClientId(client as u32)) == host;
    let mut ours: Vec<_> = (0..sizes.len()).filter(is_ours).collect();
    ours.sort_by_key(|&client| std::cmp::Reverse(sizes[client]));
    let (mut work, mut shard_of) = (vec![0u64; shards], vec![None; sizes.len()]);
    for client in ours {
        let shard = (0..shards).min_by_key(|&shard| work[shard]).expect("there is a shard");
        work[shard] += sizes[client];
        shard_of[client] = Some(shard);
    }
    shard_of
}
