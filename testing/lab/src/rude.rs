//! Clients that use no SDK, and ignore every retry and all credit.
//!
//! They keep a few streams open to every founder, with a fixed number of calls open on each, and send again at once
//! whatever is refused. They have keys and accounts of their own, and are counted apart from the polite clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use epochal_api::{GetBalanceRequest, GetStatusRequest, SubmitRequest};
use epochal_protocol::limits::MAX_TRANSFERS;
use epochal_protocol::{
    AccountId, ClientId, NetworkId, Operation, PublicKey, Reference, Request, RequestId, Sender, Sequence,
    Signature, Transfer,
};
use epochal_workload::Rudeness;
use futures_util::future::join_all;
use futures_util::stream::poll_fn;
use rayon::prelude::*;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{sleep, timeout};

use crate::access::{self, Api};
use crate::clock::{Clock, SECOND};
use crate::plan::{Holder, Plan, RUDE_CLIENTS};
use crate::records::RudeRecord;
use crate::workload::Call;

/// Connections to each founder, with one stream on each.
const STREAMS: usize = 4;
/// One of the largest requests is as long as about so many transfers, so there are as many times fewer of them.
const BATCH_WEIGHT: u64 = 256;
/// The requests that are resent, or forged, round and round.
const REPEATED: u64 = 50_000;
/// The log counts as quiet once it has not grown for so long.
const QUIET: Duration = Duration::from_secs(1);

/// A flood, signed beforehand.
pub struct Flood {
    plan: Arc<Plan>,
    case: Rudeness,
    requests: Vec<Request>,
    calls: AtomicU64,
    served: AtomicU64,
    refused: AtomicU64,
}

impl Flood {
    /// Signs on every core.
    pub fn prepare(plan: Arc<Plan>, case: Rudeness, network: NetworkId) -> Self {
        let most = u64::from(plan.scenario.rude_rate) * (plan.workload.length_us / SECOND) as u64;
        let (count, senders, transfers) = match case {
            Rudeness::OneKey => (most, 1, 1),
            Rudeness::ManyKeys => (most, RUDE_CLIENTS, 1),
            Rudeness::Batches => (most / BATCH_WEIGHT, 1, MAX_TRANSFERS),
            Rudeness::Resends | Rudeness::Forgeries | Rudeness::Impersonation => (REPEATED, 1, 1),
            Rudeness::Reads => (0, 1, 1),
        };
        let keys: Vec<_> =
            (0..senders).map(|nth| plan.key(Holder::Client(plan.rude_client(nth).0))).collect();
        let sign = |nth: u64| {
            let sender = (nth % u64::from(senders)) as u32;
            let (client, from) = plan.rude_client(sender);
            let to = AccountId(from.0 + u64::from(RUDE_CLIENTS));
            let transfers = vec![Transfer { from, to, amount: 1, reference: Reference::ZERO }; transfers];
            let id =
                RequestId { sender: Sender::Client(client), sequence: Sequence(nth / u64::from(senders)) };
            let operation = Operation::Transfers { all_or_nothing: false, transfers };
            Request::sign(network, &keys[sender as usize], id, &operation).expect("the transfers are valid")
        };
        let mut requests: Vec<_> = (0..count).into_par_iter().map(sign).collect();
        let named = match case {
            Rudeness::Forgeries => Some((plan.rude_client(0).0, 0)),
            // The victim is the first polite client, at sequences that it will not reach.
            Rudeness::Impersonation => {
                let steps = plan.workload.trace.ours.iter().filter(|step| step.client == ClientId(0));
                Some((
                    ClientId(0),
                    steps.filter(|step| matches!(step.call, Call::Transfer { .. })).count() as u64,
                ))
            }
            _ => None,
        };
        if let Some((client, first)) = named {
            let key = plan.key(Holder::Client(client)).public();
            // Each signature is attached to the next sequence's request, so that none is valid.
            requests = (first + 1..)
                .zip(&requests)
                .map(|(at, real)| forge(real, client, key, at, network))
                .collect();
        }
        Self { plan, case, requests, calls: 0.into(), served: 0.into(), refused: 0.into() }
    }

    /// Floods for as long as the measured load lasts, and then waits until what was admitted has settled.
    pub async fn offer(self: Arc<Self>, clock: Clock) -> RudeRecord {
        clock.reach(0).await;
        let founders = 0..self.plan.population().validators;
        let flood = |founder| {
            tokio::spawn(timeout(clock.until(self.plan.workload.length_us), self.clone().flood(founder)))
        };
        join_all(founders.flat_map(|founder| [founder; STREAMS]).map(flood)).await;

        let per_second =
            |count: &AtomicU64| count.load(Relaxed) * SECOND as u64 / self.plan.workload.length_us as u64;
        let record = RudeRecord {
            served_per_s: per_second(&self.served),
            refused_per_s: per_second(&self.refused),
            ran_out: !self.repeats() && self.calls.load(Relaxed) > self.requests.len() as u64,
        };
        _ = timeout(clock.until(self.plan.deadline_us()), self.await_quiet()).await;
        record
    }

    fn repeats(&self) -> bool {
        !matches!(self.case, Rudeness::OneKey | Rudeness::ManyKeys | Rudeness::Batches)
    }

    /// Floods one node, and connects again after any failure.
    async fn flood(self: Arc<Self>, founder: u32) {
        loop {
            _ = match self.case {
                Rudeness::Reads => self.read(founder).await,
                _ => self.submit(founder).await,
            };
            sleep(QUIET / 10).await;
        }
    }

    /// A call's tag is its request's index.
    async fn submit(&self, founder: u32) -> Result<()> {
        let (calls, mut outbox) = unbounded_channel();
        let send = |tag: u64| {
            if let Some(request) = self.requests.get(tag as usize) {
                _ = calls.send(SubmitRequest {
                    request: request.bytes().clone(),
                    tag,
                    ..SubmitRequest::default()
                });
            }
        };
        let next = || {
            let nth = self.calls.fetch_add(1, Relaxed);
            if self.repeats() { nth % REPEATED } else { nth }
        };
        let mut api = self.connect(founder)?;
        let mut answers =
            api.submit_stream(poll_fn(move |context| outbox.poll_recv(context))).await?.into_inner();
        let weight = if self.case == Rudeness::Batches { BATCH_WEIGHT } else { 1 };
        (0..u64::from(self.plan.scenario.rude_depth).div_ceil(weight)).for_each(|_| send(next()));
        while let Some(answer) = answers.message().await? {
            self.count(answer.problem.is_none());
            send(if answer.problem.is_none() { next() } else { answer.tag });
        }
        Ok(())
    }

    async fn read(&self, founder: u32) -> Result<()> {
        let (calls, mut outbox) = unbounded_channel();
        let send = || {
            let account =
                self.calls.fetch_add(1, Relaxed).wrapping_mul(7919) % self.plan.population().accounts;
            _ = calls.send(GetBalanceRequest { account, ..GetBalanceRequest::default() });
        };
        let mut api = self.connect(founder)?;
        let mut answers =
            api.balance_stream(poll_fn(move |context| outbox.poll_recv(context))).await?.into_inner();
        (0..self.plan.scenario.rude_depth).for_each(|_| send());
        while let Some(answer) = answers.message().await? {
            self.count(answer.problem.is_none());
            send();
        }
        Ok(())
    }

    /// They show the credential of the node's own bank, and so compete with its polite clients for that one's budgets.
    fn connect(&self, founder: u32) -> Result<Api> {
        access::connect(&self.plan, Holder::Caller(founder), founder)
    }

    fn count(&self, is_served: bool) {
        let counter = if is_served { &self.served } else { &self.refused };
        counter.fetch_add(1, Relaxed);
    }

    async fn await_quiet(&self) {
        let position = async |founder| {
            let mut api = access::connect(&self.plan, Holder::Lab, founder).ok()?;
            Some(
                api.get_status(GetStatusRequest { brief: true, ..Default::default() })
                    .await
                    .ok()?
                    .into_inner()
                    .position,
            )
        };
        let mut before = None;
        loop {
            let positions =
                (0..self.plan.population().validators).map(|founder| timeout(QUIET, position(founder)));
            let highest = join_all(positions).await.into_iter().flatten().flatten().max();
            if std::mem::replace(&mut before, highest) == highest {
                return;
            }
            sleep(QUIET).await;
        }
    }
}

/// A request in this client's name, with the well-formed signature of another request.
fn forge(real: &Request, client: ClientId, key: PublicKey, sequence: u64, network: NetworkId) -> Request {
    let id = RequestId { sender: Sender::Client(client), sequence: Sequence(sequence) };
    let signature = Signature(*real.bytes().last_chunk().expect("it is signed"));
    Request::sign_with(network, key, id, &real.operation(), None, |_| signature)
        .expect("the transfer is valid")
}
