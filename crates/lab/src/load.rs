//! One host's clients. The load is open loop: each step is taken when it is due, whatever became of
//! those before, and its wait counts from then.
//!
//! Clients are dealt into shards of about equal work. A shard has one thread, on which its clients'
//! connections and timers live too, so that a transfer never wakes another. Only a client that is too large for one thread
//! gets more, as a real service would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use epochal_checker::{Certified, Fate, Offer, Read, Reading, Resend};
use epochal_client::{Client, Error, Network, Options, VerifiedReceipt};
use epochal_protocol::{
    AccountId, ClientId, Operation, Position, Reference, Request, RequestId, SecretKey, Sender, Sequence,
    Transfer,
};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::clock::{Clock, SECOND};
use crate::plan::{Holder, Plan};
use crate::records::LoadRecord;
use crate::workload::{Call, Step};

/// Steps a second that one thread takes with ease, receipts and all.
const STEPS_PER_THREAD: usize = 15_000;
/// The same rate when all the steps are one client's. It is higher, because they travel in shared batches.
const STEPS_PER_THREAD_OF_ONE_CLIENT: usize = 70_000;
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
    shards: Vec<Shard>,
}

struct Shard {
    thread: Handle,
    clients: BTreeMap<ClientId, Client>,
    steps: Vec<Prepared>,
    record: Mutex<LoadRecord>,
    sent: AtomicU64,
    saved: AtomicU64,
}

/// What the steps of one shard have in common.
struct Offering {
    load: Arc<Load>,
    shard: usize,
    clock: Clock,
    _in_flight: mpsc::Sender<()>,
}

struct Prepared {
    step: Step,
    /// The signed request, if the step is a transfer or the resend of one.
    request: Option<Request>,
}

/// Enough threads for the busiest second of this host's share.
pub fn threads_for(plan: &Plan) -> usize {
    let seconds = plan.workload.trace.chunk_by(|a, b| a.at_us / SECOND == b.at_us / SECOND);
    let busiest = seconds.map(<[Step]>::len).max().unwrap_or(0) / plan.layout.loaders.len();
    (SPARE_THREADS + busiest / STEPS_PER_THREAD).min(crate::process::cores())
}

/// The threads of the first shard, which has the busiest client. One client's work cannot be dealt among shards.
pub fn threads_for_busiest_client(plan: &Plan) -> usize {
    let mut steps = vec![0; plan.population().clients as usize];
    let busiest_in = |second: &[Step]| {
        steps.fill(0);
        second.iter().for_each(|step| steps[step.client.0 as usize] += 1);
        steps.iter().copied().max().unwrap_or(0)
    };
    let seconds = plan.workload.trace.chunk_by(|a, b| a.at_us / SECOND == b.at_us / SECOND);
    1 + seconds.map(busiest_in).max().unwrap_or(0) / STEPS_PER_THREAD_OF_ONE_CLIENT
}

impl Load {
    /// Signs this host's share of the trace, on every core.
    pub fn prepare(plan: Arc<Plan>, host: usize, network: Network, threads: Vec<Handle>) -> Self {
        let shard_of = deal(&plan, host, threads.len());
        let sign = |(shard, thread)| {
            let is_ours = |client: ClientId| shard_of[client.0 as usize] == Some(shard);
            let ours = (0..plan.population().clients).map(ClientId).filter(|&client| is_ours(client));
            let keys = ours.map(|client| (client, plan.key(Holder::Client(client)))).collect();
            let steps = plan.workload.trace.iter().copied().filter(|step| is_ours(step.client));
            Shard::sign(thread, steps, &keys, &network)
        };
        let shards = threads.into_par_iter().enumerate().map(sign).collect();
        let load = Self { plan, network, homes: Mutex::default(), shards };
        load.spread();
        load
    }

    fn clients(&self) -> impl Iterator<Item = (&ClientId, &Client)> {
        self.shards.iter().flat_map(|shard| &shard.clients)
    }

    /// Gives each client that lacks a seated home the least busy validator of its own site.
    fn spread(&self) {
        let layout = &self.plan.layout;
        let seated = self.plan.validators_in(self.network.light_client().committee().seats());
        let mut homes = self.homes.lock();
        homes.retain(|_, home| seated.contains(home));
        let mut guests = vec![0; layout.places.len()];
        homes.values().for_each(|&home| guests[home as usize] += 1);
        for (&id, client) in self.clients() {
            let home = *homes.entry(id).or_insert_with(|| {
                let site = layout.site_of_client(id);
                let is_far = |validator| self.plan.has_distance() && layout.place(validator).site != site;
                let nearest =
                    seated.iter().min_by_key(|&&validator| (is_far(validator), guests[validator as usize]));
                let home = *nearest.expect("a committee has a seat");
                guests[home as usize] += 1;
                home
            });
            let in_order =
                std::iter::once(&home).chain(seated.iter().filter(|&&validator| validator != home));
            client.set_endpoints(in_order.map(|&validator| layout.endpoint(validator)).collect());
        }
    }

    /// Opens every client's connection, so that no first transfer pays for one.
    pub async fn connect(&self) -> Result<()> {
        let calls = self.shards.iter().flat_map(|shard| {
            let clients = shard.clients.values().cloned();
            clients.map(|client| shard.thread.spawn(async move { client.status(CONNECT_LIMIT).await }))
        });
        let mut answers = stream::iter(calls).buffer_unordered(CONNECTING_AT_ONCE);
        while let Some(answer) = answers.next().await {
            answer??;
        }
        Ok(())
    }

    /// Transfers sent, and transfers saved.
    pub fn progress(&self) -> (u64, u64) {
        let sum = |count: fn(&Shard) -> &AtomicU64| {
            self.shards.iter().map(|shard| count(shard).load(Relaxed)).sum()
        };
        (sum(|shard| &shard.sent), sum(|shard| &shard.saved))
    }

    pub fn highest_seen(&self) -> Position {
        self.clients().map(|(_, client)| client.seen()).max().unwrap_or_default()
    }

    /// Ends when every step has its answer, or at the plan's deadline.
    pub async fn offer(self: Arc<Self>, clock: Clock) {
        let following = tokio::spawn(self.clone().follow_committee());
        let pace = |(nth, shard): (usize, &Shard)| shard.thread.spawn(self.clone().pace(nth, clock));
        join_all(self.shards.iter().enumerate().map(pace)).await;
        following.abort();
        self.shards[0].record.lock().end_us = clock.now();
    }

    /// When each transfer so far was due, in order, and when it was done.
    pub fn times(&self, now_us: i64) -> Vec<(i64, Option<i64>)> {
        let of_shard = |shard: &Shard| {
            let done = |offer: &Offer| Some(((offer.client, offer.sequence), offer.receipt()?.done_us));
            let done: BTreeMap<_, _> = shard.record.lock().transfers.iter().filter_map(done).collect();
            let times = |Prepared { step, request }: &Prepared| {
                let is_due = matches!(step.call, Call::Transfer { .. }) && step.at_us <= now_us;
                is_due.then_some((
                    step.at_us,
                    done.get(&(step.client, request.as_ref()?.id().sequence)).copied(),
                ))
            };
            shard.steps.iter().filter_map(times).collect::<Vec<_>>()
        };
        let mut times: Vec<_> = self.shards.par_iter().flat_map_iter(of_shard).collect();
        times.par_sort_unstable();
        times
    }

    pub fn take_record(&self) -> LoadRecord {
        let mut all = LoadRecord::default();
        for shard in &self.shards {
            all.absorb(std::mem::take(&mut shard.record.lock()));
        }
        all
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

    async fn pace(self: Arc<Self>, shard: usize, clock: Clock) {
        let (_in_flight, mut all_landed) = mpsc::channel::<()>(1);
        let offering = Arc::new(Offering { load: self.clone(), shard, clock, _in_flight });
        for (nth, prepared) in self.shards[shard].steps.iter().enumerate() {
            clock.reach(prepared.step.at_us).await;
            tokio::spawn(offering.clone().take(nth));
            tokio::task::consume_budget().await;
        }
        drop(offering);
        all_landed.recv().await;
    }
}

impl Offering {
    fn shard(&self) -> &Shard {
        &self.load.shards[self.shard]
    }

    /// An overload has millions of these under way, so each holds little while it waits.
    async fn take(self: Arc<Self>, nth: usize) {
        let (Prepared { step, request }, sent_us) = (&self.shard().steps[nth], self.clock.now());
        let client = &self.shard().clients[&step.client];
        let limit = crate::clock::span(self.load.plan.deadline_us() - sent_us);
        match (&step.call, request) {
            (Call::Transfer { .. }, Some(request)) => {
                self.shard().sent.fetch_add(1, Relaxed);
                let answer = if limit.is_zero() { None } else { Some(client.submit(request, limit).await) };
                self.note_transfer(step, request.id().sequence, sent_us, answer);
            }
            (Call::Read(_), _) if limit.is_zero() => self.shard().record.lock().failed_reads += 1,
            (Call::Resend, Some(request)) => match client.resend_elsewhere(request, limit).await {
                Ok(saved) => {
                    let (sequence, receipt) = (request.id().sequence, certified(&saved, self.clock));
                    self.shard().record.lock().resends.push(Resend {
                        client: step.client,
                        sequence,
                        receipt,
                    });
                }
                Err(_) => self.shard().record.lock().failed_resends += 1,
            },
            (Call::Read(account), _) => match read(client, *account, limit).await {
                Some(reading) => {
                    let read = Read { client: step.client, sent_us, done_us: self.clock.now(), reading };
                    self.shard().record.lock().reads.push(read);
                }
                None => self.shard().record.lock().failed_reads += 1,
            },
            (_, None) => unreachable!("every transfer is signed, and every resend follows one"),
        }
    }

    fn note_transfer(
        &self,
        step: &Step,
        sequence: Sequence,
        sent_us: i64,
        answer: Option<Result<VerifiedReceipt, Error>>,
    ) {
        let Step { client, at_us: due_us, call: Call::Transfer { from, to, amount } } = *step else {
            unreachable!("it is a transfer")
        };
        let (fate, retries) = match answer {
            None => (Fate::Unsent, 0),
            Some(Ok(saved)) => {
                self.shard().saved.fetch_add(1, Relaxed);
                (Fate::Certified(certified(&saved, self.clock)), saved.retries)
            }
            Some(Err(Error::Unknown { code: Some(_), .. })) => (Fate::PutOff, 0),
            Some(Err(_)) => (Fate::Unanswered, 0),
        };
        let mut record = self.shard().record.lock();
        record.transfers.push(Offer { client, sequence, from, to, amount, due_us, retries, fate });
        record.lags_us.extend((due_us >= 0).then_some((sent_us - due_us).clamp(0, u32::MAX.into()) as u32));
    }
}

/// The shard of each client that is this host's: the busiest clients first, each to the least busy shard.
fn deal(plan: &Plan, host: usize, shards: usize) -> Vec<Option<usize>> {
    let mut sizes = vec![1; plan.population().clients as usize];
    plan.workload.trace.iter().for_each(|step| sizes[step.client.0 as usize] += 1);
    let is_ours = |&client: &usize| plan.layout.host_of_client(ClientId(client as u32)) == host;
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

impl Shard {
    fn sign(
        thread: Handle,
        steps: impl Iterator<Item = Step>,
        keys: &BTreeMap<ClientId, SecretKey>,
        network: &Network,
    ) -> Self {
        let mut next = BTreeMap::<ClientId, u64>::new();
        let mut number = |step: &Step| {
            let next = next.entry(step.client).or_default();
            *next += u64::from(matches!(step.call, Call::Transfer { .. }));
            Sequence(next.saturating_sub(1))
        };
        let numbered: Vec<_> = steps.map(|step| (number(&step), step)).collect();

        let client = |&id| (id, Client::new(network.clone(), Vec::new(), Options::default()));
        let (clients, network) = (keys.keys().map(client).collect(), network.id());
        let sign = |(sequence, step): (Sequence, Step)| {
            let Call::Transfer { from, to, amount } = step.call else {
                return Prepared { step, request: None };
            };
            let reference =
                Reference((u128::from(step.client.0) << 64 | u128::from(sequence.0)).to_le_bytes());
            let transfers = vec![Transfer { from, to, amount, reference }];
            let id = RequestId { sender: Sender::Client(step.client), sequence };
            let operation = Operation::Transfers { all_or_nothing: false, transfers };
            let request =
                Request::sign(network, &keys[&step.client], id, &operation).expect("one transfer is valid");
            Prepared { step, request: Some(request) }
        };
        let mut steps: Vec<_> = numbered.into_par_iter().map(sign).collect();

        let mut latest = BTreeMap::new();
        for nth in 0..steps.len() {
            match steps[nth].step {
                Step { client, call: Call::Transfer { .. }, .. } => _ = latest.insert(client, nth),
                Step { client, call: Call::Resend, .. } => {
                    steps[nth].request = steps[latest[&client]].request.clone()
                }
                Step { call: Call::Read(_), .. } => {}
            }
        }
        // Growing under the lock would stall the shard in mid-run.
        let (transfers, lags_us) = (Vec::with_capacity(steps.len()), Vec::with_capacity(steps.len()));
        let record = Mutex::new(LoadRecord { transfers, lags_us, ..LoadRecord::default() });
        Self { thread, clients, steps, record, sent: 0.into(), saved: 0.into() }
    }
}

fn certified(saved: &VerifiedReceipt, clock: Clock) -> Certified {
    let (epoch, position) = (saved.entry.epoch, saved.entry.position);
    Certified { done_us: clock.now(), epoch, position, outcome: saved.outcome().clone() }
}

pub async fn read(client: &Client, account: AccountId, limit: Duration) -> Option<Reading> {
    let reading = client.balance(account, limit).await.ok()?;
    let balance = reading.account.map(|account| account.balance);
    Some(Reading { account, epoch: reading.epoch, position: reading.position, balance })
}
