//! The clients of one thread: their calls of the SDK, and the record of what came back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_checker::{Certified, Fate, Offer, Read, Reading, Resend};
use epochal_client::{
    Bundle, BundleError, Bundler, Client, Error, Network, Options, Signer, VerifiedReceipt,
};
use epochal_protocol::{
    AccountId, ClientId, Outcome, PublicKey, Refusal, Request, SecretKey, Sender, Sequence, Transfer,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::script::{self, Act, Cue};
use crate::clock::Clock;
use crate::plan::{Holder, Plan};
use crate::records::LoadRecord;

pub struct Shard {
    pub thread: Handle,
    payers: Vec<Payer>,
    /// They are taken when the load begins, and freed when it ends.
    cues: Mutex<Vec<Cue>>,
    state: Arc<Mutex<State>>,
    deadline_us: i64,
}

struct Payer {
    id: ClientId,
    key: PublicKey,
    client: Client,
    /// It names each transfer by the number of its offer.
    bundler: Option<Bundler<usize>>,
}

#[derive(Default)]
struct State {
    /// It has every offer from the start, in the order in which they are due.
    record: LoadRecord,
    /// Each client's latest request. It is empty if the shard never resends.
    latest: Vec<Option<Request>>,
    sent: u64,
    saved: u64,
}

/// What the calls that are under way have in common. An overload has millions of them, so each holds little else.
struct Offering {
    shard: Arc<Shard>,
    clock: Clock,
    _in_flight: mpsc::Sender<()>,
}

impl Shard {
    /// Signs the requests of the clients that are `ours`.
    pub fn prepare(
        plan: &Plan,
        ours: impl Fn(ClientId) -> bool,
        network: &Network,
        thread: Handle,
    ) -> Arc<Self> {
        let clients = plan.population().clients;
        let ids: Vec<_> = (0..clients).map(ClientId).filter(|&id| ours(id)).collect();
        let keys: Vec<_> = ids.iter().map(|&id| plan.key(Holder::Client(id))).collect();
        let mut places = vec![None; clients as usize];
        ids.iter().zip(0..).for_each(|(id, place)| places[id.0 as usize] = Some(place));
        let steps =
            plan.workload.trace.ours.iter().filter_map(|step| Some((places[step.client.0 as usize]?, step)));
        let (cues, transfers) = script::write(steps, &keys, &plan.scenario, network.id());

        // Growing under the lock would stall the shard in mid-run.
        let lags_us = Vec::with_capacity(cues.len());
        let reads = Vec::with_capacity(cues.iter().filter(|cue| matches!(cue.act, Act::Read(_))).count());
        let record = LoadRecord { transfers, lags_us, reads, ..LoadRecord::default() };
        let resends = cues.iter().any(|cue| matches!(cue.act, Act::Resend));
        let latest = vec![None; if resends { ids.len() } else { 0 }];
        let state = Arc::new(Mutex::new(State { record, latest, ..State::default() }));

        let payer = |(place, (id, key)): (usize, (ClientId, SecretKey))| {
            let (client, public) =
                (Client::new(network.clone(), Vec::new(), Options::default()), key.public());
            let bundler = plan.scenario.bundle_ms.map(|interval_ms| {
                let (_inside, state) = (thread.enter(), state.clone());
                let signer = Signer::new(network.id(), key, Sender::Client(id), Sequence(0));
                Bundler::new(
                    client.clone(),
                    signer,
                    Duration::from_millis(interval_ms.into()),
                    move |bundle| {
                        state.lock().store(place, bundle);
                        std::future::ready(Ok(()))
                    },
                )
            });
            Payer { id, key: public, client, bundler }
        };
        let payers = ids.into_iter().zip(keys).enumerate().map(payer).collect();
        Arc::new(Self { thread, payers, cues: cues.into(), state, deadline_us: plan.deadline_us() })
    }

    pub fn clients(&self) -> impl Iterator<Item = (ClientId, &Client)> {
        self.payers.iter().map(|payer| (payer.id, &payer.client))
    }

    /// Transfers sent, and transfers saved.
    pub fn progress(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.sent, state.saved)
    }

    /// When each transfer so far was due, and when it was done.
    pub fn times(&self, now_us: i64) -> Vec<(i64, Option<i64>)> {
        let times = |offer: &Offer| (offer.due_us, offer.receipt().map(|receipt| receipt.done_us));
        self.state
            .lock()
            .record
            .transfers
            .iter()
            .take_while(|offer| offer.due_us <= now_us)
            .map(times)
            .collect()
    }

    pub fn take_record(&self) -> LoadRecord {
        std::mem::take(&mut self.state.lock().record)
    }

    /// Begins each call when it is due, and ends when all have ended.
    pub async fn offer(self: Arc<Self>, clock: Clock) {
        let (_in_flight, mut all_landed) = mpsc::channel::<()>(1);
        let offering = Arc::new(Offering { shard: self.clone(), clock, _in_flight });
        let cues = std::mem::take(&mut *self.cues.lock());
        for cue in cues {
            clock.reach(cue.at_us).await;
            offering.clone().begin(&cue);
            tokio::task::consume_budget().await;
        }
        drop(offering);
        all_landed.recv().await;
        self.state.lock().record.end_us = clock.now();
    }
}

impl State {
    /// Stands for a service's database: it learns each transfer's sequence and index before the bundle is sent.
    fn store(&mut self, client: usize, Bundle { request, names }: Bundle<usize>) {
        for (nth, index) in names.into_iter().zip(0..) {
            let offer = &mut self.record.transfers[nth];
            (offer.sequence, offer.index) = (request.id().sequence, index);
        }
        self.remember(client, &request);
    }

    fn remember(&mut self, client: usize, request: &Request) {
        if let Some(latest) = self.latest.get_mut(client) {
            *latest = Some(request.clone());
        }
    }

    fn count_sent(&mut self, transfers: usize, due_us: i64, now_us: i64) {
        self.sent += transfers as u64;
        self.record
            .lags_us
            .extend((due_us >= 0).then_some((now_us - due_us).clamp(0, u32::MAX.into()) as u32));
    }

    fn certify(&mut self, nth: usize, receipt: &VerifiedReceipt, outcome: Outcome, done_us: i64) {
        let offer = &mut self.record.transfers[nth];
        (offer.fate, offer.retries) =
            (Fate::Certified(certified(receipt, outcome, done_us)), receipt.retries);
        self.saved += 1;
    }
}

impl Offering {
    fn begin(self: Arc<Self>, cue: &Cue) {
        let (shard, client, now_us) = (self.shard.clone(), cue.client as usize, self.clock.now());
        let (mut state, is_in_time) = (shard.state.lock(), now_us < shard.deadline_us);
        match cue.act {
            Act::Submit(signed) => {
                state.count_sent(signed.offers().len(), cue.at_us, now_us);
                if is_in_time {
                    let request = signed.request(shard.payers[client].key, &state.record.transfers);
                    state.remember(client, &request);
                    tokio::spawn(self.submit(client, request, signed.offers()));
                }
            }
            Act::Bundle(nth) => {
                state.count_sent(1, cue.at_us, now_us);
                if is_in_time {
                    let transfer = script::transfer_of(&state.record.transfers[nth as usize], nth.into());
                    tokio::spawn(self.bundle(client, transfer, nth as usize));
                }
            }
            Act::Resend if !is_in_time => state.record.failed_resends += 1,
            Act::Resend => {
                _ = state.latest[client].clone().map(|request| tokio::spawn(self.resend(client, request)))
            }
            Act::Read(_) if !is_in_time => state.record.failed_reads += 1,
            Act::Read(account) => _ = tokio::spawn(self.read(client, account)),
        }
    }

    fn time_left(&self) -> Duration {
        self.clock.until(self.shard.deadline_us)
    }

    async fn submit(self: Arc<Self>, client: usize, request: Request, offers: Range<usize>) {
        let answer = self.shard.payers[client].client.submit(&request, self.time_left()).await;
        let (mut state, done_us) = (self.shard.state.lock(), self.clock.now());
        match answer {
            Ok(saved) if offers.len() == 1 => {
                state.certify(offers.start, &saved, saved.outcome().clone(), done_us)
            }
            Ok(saved) => {
                for (nth, index) in offers.zip(0..) {
                    state.certify(nth, &saved, outcome_of(saved.refusal_of(index)), done_us);
                }
            }
            Err(error) => offers.for_each(|nth| state.record.transfers[nth].fate = fate_of(&error)),
        }
    }

    async fn bundle(self: Arc<Self>, client: usize, transfer: Transfer, nth: usize) {
        let bundler = self.shard.payers[client].bundler.as_ref().expect("the run bundles");
        let answer = bundler.add(nth, transfer, None).await.outcome(self.time_left()).await;
        let mut state = self.shard.state.lock();
        match answer {
            Ok(saved) => state.certify(nth, &saved.bundle, outcome_of(saved.refusal), self.clock.now()),
            Err(BundleError::Call(error)) => state.record.transfers[nth].fate = fate_of(&error),
            Err(BundleError::Stopped(_)) => {}
        }
    }

    async fn resend(self: Arc<Self>, client: usize, request: Request) {
        let payer = &self.shard.payers[client];
        let answer = payer.client.resend_elsewhere(&request, self.time_left()).await;
        let record = &mut self.shard.state.lock().record;
        let Ok(saved) = answer else { return record.failed_resends += 1 };
        let receipt = certified(&saved, saved.outcome().clone(), self.clock.now());
        record.resends.push(Resend { client: payer.id, sequence: request.id().sequence, receipt });
    }

    async fn read(self: Arc<Self>, client: usize, account: AccountId) {
        let (payer, sent_us) = (&self.shard.payers[client], self.clock.now());
        let reading = read(&payer.client, account, self.time_left()).await;
        let record = &mut self.shard.state.lock().record;
        let Some(reading) = reading else { return record.failed_reads += 1 };
        record.reads.push(Read { client: payer.id, sent_us, done_us: self.clock.now(), reading });
    }
}

fn outcome_of(refusal: Option<Refusal>) -> Outcome {
    refusal.map_or(Outcome::Done, Outcome::Refused)
}

fn fate_of(error: &Error) -> Fate {
    if matches!(error, Error::Unknown { code: Some(_), .. }) { Fate::PutOff } else { Fate::Unanswered }
}

fn certified(saved: &VerifiedReceipt, outcome: Outcome, done_us: i64) -> Certified {
    Certified { done_us, epoch: saved.entry.epoch, position: saved.entry.position, outcome }
}

pub async fn read(client: &Client, account: AccountId, limit: Duration) -> Option<Reading> {
    let reading = client.balance(account, limit).await.ok()?;
    let balance = reading.account.map(|account| account.balance);
    Some(Reading { account, epoch: reading.epoch, position: reading.position, balance })
}
