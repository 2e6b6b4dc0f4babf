//! One host's clients. The load is open loop: each step is taken when it is due, whatever became of
//! those before, and its wait counts from then.
//!
//! Clients are dealt into shards of about equal work. A shard has one thread, on which its clients'
//! connections and timers live too, so that a transfer never wakes another. Only a client that is too large for one thread
//! gets more, as a real service would.

mod bulk;
mod script;
mod shard;

use std::collections::BTreeMap;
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

use self::shard::Shard;
pub use self::shard::read;
use crate::clock::{Clock, SECOND};
use crate::layout::host_of_client;
use crate::plan::Plan;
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
    if plan.scenario.bulk {
        return 1;
    }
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
    /// Signs this host's share of the trace, on every core.
    pub fn prepare(plan: Arc<Plan>, host: usize, network: Network, threads: Vec<Handle>) -> Self {
        let shard_of = deal(&plan, host, threads.len());
        let (shares, mut homes) = (plan.scenario.bulk || plan.scenario.share_clients, BTreeMap::new());
        if shares {
            let ours = (0..).map(ClientId).zip(&shard_of).filter_map(|(client, shard)| shard.map(|_| client));
            plan.spread(ours, &plan.validators_in(network.light_client().committee().seats()), &mut homes);
        }
        let group =
            |client: ClientId| if shares { plan.bank_of(client).unwrap_or(homes[&client]) } else { client.0 };
        let sign = |(shard, thread)| {
            let is_ours = |client: ClientId| shard_of[client.0 as usize] == Some(shard);
            Shard::prepare(&plan, is_ours, group, &network, thread)
        };
        let shards = threads.into_par_iter().enumerate().map(sign).collect();
        let load = Self { plan, network, homes: homes.into(), shards };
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
        self.clients().map(|(_, client)| client.seen()).max().unwrap_or_default()
    }

    /// Ends when every step has its answer, or at the plan's deadline.
    pub async fn offer(self: Arc<Self>, clock: Clock) {
        let following = tokio::spawn(self.clone().follow_committee());
        join_all(self.shards.iter().map(|shard| shard.thread.spawn(shard.clone().offer(clock)))).await;
        following.abort();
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
