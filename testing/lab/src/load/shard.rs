//! The clients of one thread: their calls of the SDK, and the record of what came back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_checker::{Certified, Fate, Offer, Read, Reading, Resend, outcome_at};
use epochal_client::{Bundle, BundleError, Bundler, Client, Error, Network, Signer, VerifiedReceipt};
use epochal_protocol::{
    AccountId, ClientId, Entry, Outcome, PublicKey, Refusal, Request, SecretKey, Sender, Sequence, Transfer,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::script::{self, Act, Cue, Signed};
use crate::access;
use crate::clock::Clock;
use crate::plan::{Holder, Plan};
use crate::records::LoadRecord;
use crate::spool::Run;

pub struct Shard {
    pub thread: Handle,
    payers: Vec<Payer>,
    /// They are taken when the load begins, and freed when it ends.
    cues: Mutex<Vec<Cue>>,
    /// With `--bulk`, the same cues by the validator that they go to.
    lanes: Mutex<BTreeMap<u32, Vec<Cue>>>,
    pub state: Arc<Mutex<State>>,
    pub deadline_us: i64,
}

struct Payer {
    id: ClientId,
    key: PublicKey,
    client: Client,
    /// The place of the first payer that has this client.
    owner: usize,
    /// It names each transfer by the number of its offer.
    bundler: Option<Bundler<usize>>,
}

#[derive(Default)]
pub struct State {
    /// Every offer, from the start, in the order in which they are due.
    transfers: Vec<Offer>,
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
    /// Signs the requests of the clients that are `ours`. Those that are in one `group` share a client of the SDK.
    /// There is a network for each site.
    pub fn prepare(
        plan: &Plan,
        ours: impl Fn(ClientId) -> bool,
        group: impl Fn(ClientId) -> u32,
        networks: &[Network],
        thread: Handle,
    ) -> Arc<Self> {
        let clients = plan.population().clients;
        let ids: Vec<_> = (0..clients).map(ClientId).filter(|&id| ours(id)).collect();
        let keys: Vec<_> = ids.iter().map(|&id| plan.key(Holder::Client(id))).collect();
        let mut places = vec![None; clients as usize];
        ids.iter().zip(0..).for_each(|(id, place)| places[id.0 as usize] = Some(place));
        let steps =
            plan.workload.trace.ours.iter().filter_map(|step| Some((places[step.client.0 as usize]?, step)));
        let (cues, transfers) = script::write(steps, &keys, &plan.scenario, networks[0].id());

        // Growing under the lock would stall the shard in mid-run.
        let lags_us = Vec::with_capacity(cues.len());
        let reads = Vec::with_capacity(cues.iter().filter(|cue| matches!(cue.act, Act::Read(_))).count());
        let record = LoadRecord { lags_us, reads, ..LoadRecord::default() };
        let resends = cues.iter().any(|cue| matches!(cue.act, Act::Resend));
        let latest = vec![None; if resends { ids.len() } else { 0 }];
        let state = Arc::new(Mutex::new(State { transfers, record, latest, ..State::default() }));

        let mut clients = BTreeMap::new();
        let payer = |(place, (id, key)): (usize, (ClientId, SecretKey))| {
            let network = &networks[plan.layout.site_of_client(id) as usize];
            let open = || {
                let (endpoints, options) =
                    plan.bank_of(id).map(|bank| access::profile(plan, bank)).unwrap_or_default();
                (place, Client::new(network.clone(), endpoints, options))
            };
            let ((owner, client), public) =
                (clients.entry(group(id)).or_insert_with(open).clone(), key.public());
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
            Payer { id, key: public, client, owner, bundler }
        };
        let payers = Vec::from_iter(ids.into_iter().zip(keys).enumerate().map(payer));
        Arc::new(Self {
            thread,
            payers,
            cues: cues.into(),
            lanes: Mutex::default(),
            state,
            deadline_us: plan.deadline_us(),
        })
    }

    /// Each client of the SDK, with its first payer.
    pub fn clients(&self) -> impl Iterator<Item = (ClientId, &Client)> {
        let owners = self.payers.iter().enumerate().filter(|(place, payer)| payer.owner == *place);
        owners.map(|(_, payer)| (payer.id, &payer.client))
    }

    /// Transfers sent, and transfers saved.
    pub fn progress(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.sent, state.saved)
    }

    /// When each transfer so far was due, and when it was done.
    pub fn times(&self, now_us: i64) -> Vec<(i64, Option<i64>)> {
        let times = |offer: &Offer| (offer.due_us, offer.receipt().map(|receipt| receipt.done_us));
        self.state.lock().transfers.iter().take_while(|offer| offer.due_us <= now_us).map(times).collect()
    }

    pub fn take_record(&self) -> LoadRecord {
        let State { transfers, record, .. } = std::mem::take(&mut *self.state.lock());
        LoadRecord { transfers: vec![Run::of(transfers)], ..record }
    }

    pub fn sort_into_lanes(&self, home_of: impl Fn(ClientId) -> u32) {
        let (homes, lanes) =
            (Vec::from_iter(self.payers.iter().map(|it| home_of(it.id))), &mut *self.lanes.lock());
        for cue in std::mem::take(&mut *self.cues.lock()) {
            lanes.entry(homes[cue.client as usize]).or_default().push(cue);
        }
    }

    pub fn take_lanes(&self) -> BTreeMap<u32, Vec<Cue>> {
        std::mem::take(&mut self.lanes.lock())
    }

    /// The SDK's client of the payer at this place.
    pub fn client(&self, place: usize) -> &Client {
        &self.payers[place].client
    }

    /// Puts together a request of the client at this place.
    pub fn request(&self, state: &State, client: usize, signed: Signed) -> Request {
        signed.request(self.payers[client].key, &state.transfers)
    }

    /// Notes that its clients wait for nothing more.
    pub fn end(&self, clock: Clock) {
        self.state.lock().record.end_us = clock.now();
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
        self.end(clock);
    }
}

impl State {
    /// Stands for a service's database: it learns each transfer's sequence and index before the bundle is sent.
    fn store(&mut self, client: usize, Bundle { request, names }: Bundle<usize>) {
        for (nth, index) in names.into_iter().zip(0..) {
            let offer = &mut self.transfers[nth];
            (offer.sequence, offer.index) = (request.id().sequence, index);
        }
        self.remember(client, &request);
    }

    fn remember(&mut self, client: usize, request: &Request) {
        if let Some(latest) = self.latest.get_mut(client) {
            *latest = Some(request.clone());
        }
    }

    pub fn count_sent(&mut self, transfers: usize, due_us: i64, now_us: i64) {
        self.sent += transfers as u64;
        self.record
            .lags_us
            .extend((due_us >= 0).then_some((now_us - due_us).clamp(0, u32::MAX.into()) as u32));
    }

    /// Notes what the SDK says of the request that has these offers.
    pub fn conclude(&mut self, offers: Range<usize>, answer: &Result<VerifiedReceipt, Error>, done_us: i64) {
        match answer {
            Ok(saved) => self.certify_all(offers, &saved.entry, Some(saved.retries), done_us),
            Err(error) => offers.for_each(|nth| self.transfers[nth].fate = fate_of(error)),
        }
    }

    /// Notes that a request has been sent for the first time, by a sender that notes each later step too.
    pub fn count_unanswered(&mut self, offers: Range<usize>, due_us: i64, now_us: i64) {
        self.count_sent(offers.len(), due_us, now_us);
        self.transfers[offers].iter_mut().for_each(|offer| offer.fate = Fate::Unanswered);
    }

    pub fn count_put_off(&mut self, offers: Range<usize>) {
        self.transfers[offers].iter_mut().for_each(|offer| offer.fate = Fate::PutOff);
    }

    pub fn count_retry(&mut self, offers: Range<usize>) {
        self.transfers[offers].iter_mut().for_each(|offer| offer.retries += 1);
    }

    /// Notes the verified entry of a request. The SDK says with it how often the request was sent again.
    pub fn certify_all(&mut self, offers: Range<usize>, entry: &Entry, retries: Option<u32>, done_us: i64) {
        let (_, outcome) = entry.request().expect("a receipt's entry has a request");
        for (nth, index) in offers.zip(0..) {
            self.certify(nth, certified(entry, outcome_at(outcome, index), done_us), retries);
        }
    }

    fn certify(&mut self, nth: usize, receipt: Certified, retries: Option<u32>) {
        let offer = &mut self.transfers[nth];
        (offer.fate, offer.retries) = (Fate::Certified(receipt), retries.unwrap_or(offer.retries));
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
                    let request = shard.request(&state, client, signed);
                    state.remember(client, &request);
                    tokio::spawn(self.submit(client, request, signed.offers()));
                }
            }
            Act::Bundle(nth) => {
                state.count_sent(1, cue.at_us, now_us);
                if is_in_time {
                    let transfer = script::transfer_of(&state.transfers[nth as usize], nth.into());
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
        self.shard.state.lock().conclude(offers, &answer, self.clock.now());
    }

    async fn bundle(self: Arc<Self>, client: usize, transfer: Transfer, nth: usize) {
        let bundler = self.shard.payers[client].bundler.as_ref().expect("the run bundles");
        let answer = bundler.add(nth, transfer, None).await.outcome(self.time_left()).await;
        let mut state = self.shard.state.lock();
        match answer {
            Ok(saved) => {
                let (receipt, outcome) = (&saved.bundle, outcome_of(saved.refusal));
                state.certify(
                    nth,
                    certified(&receipt.entry, outcome, self.clock.now()),
                    Some(receipt.retries),
                );
            }
            Err(BundleError::Call(error)) => state.transfers[nth].fate = fate_of(&error),
            Err(BundleError::Stopped(_)) => {}
        }
    }

    async fn resend(self: Arc<Self>, client: usize, request: Request) {
        let payer = &self.shard.payers[client];
        let answer = payer.client.resend_elsewhere(&request, self.time_left()).await;
        let record = &mut self.shard.state.lock().record;
        let Ok(saved) = answer else { return record.failed_resends += 1 };
        let receipt = certified(&saved.entry, saved.outcome().clone(), self.clock.now());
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

fn certified(entry: &Entry, outcome: Outcome, done_us: i64) -> Certified {
    Certified { done_us, epoch: entry.epoch, position: entry.position, outcome }
}

pub async fn read(client: &Client, account: AccountId, limit: Duration) -> Option<Reading> {
    let reading = client.balance(account, limit).await.ok()?;
    let balance = reading.account.map(|account| account.balance);
    Some(Reading { account, epoch: reading.epoch, position: reading.position, balance })
}
