//! The requests that wait for a leader's next block.
//!
//! They come in batches, which wait in a fair queue (`unchecked`) until a worker has checked them (`check`). The only
//! work that the ordering thread does for each request is to ask whether the ledger would skip it.
//!
//! Nothing here is precious: whoever forwarded a request holds it until it has an entry.

mod check;
mod grouping;
mod secret_seed;
mod unchecked;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochal_ledger::Directory;
use epochal_protocol::limits::{MAX_COSTLY_REQUESTS, MAX_PAYLOAD_BYTES};
use epochal_protocol::meter::{self, Usage};
use epochal_protocol::{Payload, Request, SeededRng, Time, Verified};
use rand::Rng;

use self::check::VerifiedNames;
pub(crate) use self::check::{BatchCheck, CheckedBatch};
use self::unchecked::Unchecked;
use super::name::{Name, name};
use super::overdue::OverdueRequests;
use crate::context::Context;
use crate::execution::ExecutorHandle;
use crate::job::{Checker, Work};
use crate::limits;
use crate::outbox::Outbox;
use crate::peers::{Flow, FlowKey};
use crate::trace;

/// Requests that came for a term which is still not the next by now were misdirected.
const SHELF_LIFE: Duration = Duration::from_secs(2);
/// A batch this large is about as cheap per signature as any, so it is not worth waiting for more.
const FULL_BATCH: usize = 256;
/// In a block this large, what the block costs in itself no longer matters, so it is not worth waiting for more.
const FULL_BLOCK_BYTES: usize = 512 << 10;
/// A request for one transfer is over twice this long, and can change two pages of accounts.
const BYTES_PER_PAGE: usize = 64;
/// Jobs at once, until the block size limit grows with the rate. Their number and size then grow as much. Each job's result waits
/// for a turn of the ordering thread, so any fixed amount in flight would cap the rate. See journal 1320.
const JOBS: usize = 3;
/// More would keep blocks from being built on eight cores, and check much that the term has no room for.
const MAX_JOBS: usize = 6;
/// What is checked further ahead than this is wasted if the view fails.
const BLOCKS_AHEAD: usize = 4;

/// Owns all that has been forwarded to this node, from its arrival until it is in a block.
#[derive(Debug, Default)]
pub(crate) struct ProposalQueue {
    unchecked: Unchecked,
    /// When anything was last pushed.
    since: Option<Time>,
    /// The block size limit, as it was last given.
    block_bytes: usize,
    jobs: usize,
    /// The requests in those of the jobs that began after the queue was last cleared.
    checking: usize,
    /// Since when requests had been waiting for each of those jobs to begin, and have been for the next.
    running_due: Vec<Time>,
    next_due: Time,
    next_check: Time,
    /// Whether a job has come back since the queue was cleared.
    has_checked: bool,
    /// Made for the first job after the queue was cleared.
    names: Option<VerifiedNames>,
    /// The requests of [`CheckedBatch`]es, and their weight.
    ready: VecDeque<Request>,
    ready_bytes: usize,
    /// For each job that still has some of them: when it was due, and how many are ready up to its last.
    ready_due: Vec<(Time, usize)>,
    /// Whole payloads that missed the last epoch's close. Each makes one block, ahead of all else.
    carried: VecDeque<Payload>,
    /// The members that have ever forwarded a forgery. They lose nothing but the company of the others in a batch.
    forgers: BTreeSet<FlowKey>,

    // Requests that take pairings to check go their own way, so that no transfer waits for one.
    /// One from each peer at most. No `close` is said until they are on the log, so none is ever dropped.
    answers: VecDeque<Request>,
    /// A few from each member.
    costly: BTreeMap<FlowKey, VecDeque<Request>>,
    /// The member whose accusation was taken last.
    costly_turn: Option<FlowKey>,
    costly_job: bool,
    /// Those that have been made ready.
    costly_names: BTreeSet<Name>,
    ready_costly: VecDeque<Verified<Request>>,
}

impl ProposalQueue {
    /// Queues what a peer has forwarded, under its member's flow. The first `light` go ahead of the rest of that flow.
    pub fn push(&mut self, flow: Flow, batch: Payload, light: usize, now: Time, secrets: &mut SeededRng) {
        trace::requests("queued", None, batch.requests());
        self.since = Some(now);
        for request in batch.requests().iter().filter(|request| request.is_costly()) {
            let waiting = self.costly.entry(flow.key).or_default();
            if waiting.len() < limits::COSTLY_PER_BLOCK && !waiting.contains(request) {
                waiting.push_back(request.copy());
            }
        }
        if self.unchecked.len() == 0 {
            self.next_due = now;
        }
        if !batch.requests().iter().all(Request::is_costly) {
            self.unchecked.push(flow, batch.into_requests(), light, now, secrets);
        }
    }

    pub fn push_answer(&mut self, answer: Request, now: Time) {
        self.since = Some(now);
        self.answers.push_back(answer);
    }

    /// Takes a valid payload that the other validators hold too, unless most of its requests are queued already. Those
    /// who forwarded them will do so again, and the copies are then dropped without a signature check.
    pub fn push_carried(&mut self, payload: &Payload, now: Time, rng: &mut SeededRng) {
        meter::note(Usage::Screen(payload.requests().len()));
        if self.names(rng).add_if_mostly_new(payload.requests()) {
            self.since = Some(now);
            self.carried.push_back(payload.clone());
        }
    }

    fn names(&mut self, rng: &mut SeededRng) -> &VerifiedNames {
        self.names.get_or_insert_with(|| VerifiedNames::new(rng.next_u64()))
    }

    /// Forgets the names that were verified before the last call, so that a long term keeps no more than a short one. A queue in which
    /// nothing waits counts as unused again.
    pub fn renew(&mut self) {
        self.names.iter().for_each(VerifiedNames::age);
        let has_costly = self.costly_job || !self.ready_costly.is_empty() || !self.answers.is_empty();
        if !has_costly {
            self.costly_names.clear();
        }
        if !(has_costly || self.has_ready() || self.is_checking())
            && self.costly.values().all(VecDeque::is_empty)
        {
            self.since = None;
        }
    }

    /// The weight of the requests that have been checked.
    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    /// Whether the next block will repeat a payload of the last epoch.
    pub fn has_carried(&self) -> bool {
        !self.carried.is_empty()
    }

    pub fn clear(&mut self) {
        let Self { jobs, costly_job, costly_turn, .. } = *self;
        let forgers = std::mem::take(&mut self.forgers);
        *self = Self { jobs, costly_job, costly_turn, forgers, ..Self::default() };
    }

    pub fn is_checking(&self) -> bool {
        self.unchecked.len() > 0 || self.jobs > 0
    }

    /// Whether requests have come, and the first of them have yet to be checked.
    pub fn awaits_first_check(&self) -> bool {
        !self.has_checked && self.unchecked.len() + self.checking > 0
    }

    /// When the oldest job that has yet to end was first waited for. It may not even have begun.
    pub fn checking_since(&self) -> Option<Time> {
        self.running_due.iter().copied().chain((self.unchecked.len() > 0).then_some(self.next_due)).min()
    }

    /// The same for the oldest job whose requests are not all in blocks, whether it has ended or not.
    pub fn unplaced_since(&self) -> Option<Time> {
        self.ready_due.iter().map(|&(due, _)| due).chain(self.checking_since()).min()
    }

    /// How many requests are waiting for a block, whether checked or not.
    pub fn backlog(&self) -> usize {
        self.unchecked.len() + self.checking + self.ready.len()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty() || !self.ready_costly.is_empty() || self.has_carried()
    }

    /// Whether a whole job of requests has yet to be begun.
    pub fn has_waiting_job(&self) -> bool {
        self.unchecked.len() >= self.grown(limits::CHECK_BATCH)
    }

    /// Whether a block made now would be large enough that waiting for more saves nothing.
    pub fn has_full_block(&self) -> bool {
        self.ready_bytes >= FULL_BLOCK_BYTES.max(self.block_bytes / 2)
    }

    /// Adds requests to those `taken` until they weigh `room`, and leaves out those that are `skipped`. A carried payload is
    /// taken as it is, or the others would not recognise it.
    fn take_ready(
        &mut self,
        mut taken: Vec<Request>,
        room: usize,
        mut skipped: impl FnMut(&Request) -> bool,
    ) -> Vec<Request> {
        if let Some(payload) = self.carried.pop_front() {
            return payload.requests().to_vec();
        }
        let costly = self
            .ready_costly
            .len()
            .min(MAX_COSTLY_REQUESTS - taken.iter().filter(|it| it.is_costly()).count());
        let costly: Vec<_> = self.ready_costly.drain(..costly).map(Verified::into_inner).collect();
        let mut bytes: usize = costly.iter().chain(&taken).map(Request::weight).sum();
        let waiting = self.ready.len();
        while let Some(request) =
            self.ready.pop_front_if(|request| bytes < room && bytes + request.weight() <= MAX_PAYLOAD_BYTES)
        {
            self.ready_bytes -= request.weight();
            if !skipped(&request) {
                bytes += request.weight();
                taken.push(request);
            }
        }
        let gone = waiting - self.ready.len();
        meter::note(Usage::Screen(gone));
        self.ready_due.retain(|&(_, end)| end > gone);
        self.ready_due.iter_mut().for_each(|(_, end)| *end -= gone);
        // These come last, since an answer may close the epoch, and whatever follows it would wait for the next.
        taken.extend(costly);
        taken
    }

    /// Takes the result of a job of [`Self::check_signatures`]. It is dropped if the queue has been cleared since.
    pub fn on_batch_checked(&mut self, batch: CheckedBatch) {
        self.jobs -= 1;
        self.forgers.extend(&batch.forgers);
        if self.names.as_ref().is_some_and(|names| batch.is_from(names)) {
            let job = self.running_due.iter().position(|&due| due == batch.due);
            self.running_due.remove(job.expect("each job of this term is listed"));
            self.has_checked = true;
            trace::requests("checked", None, &batch.requests);
            self.checking -= batch.given;
            self.ready_bytes += batch.bytes;
            if !batch.requests.is_empty() {
                self.ready.extend(batch.requests);
                self.ready_due.push((batch.due, self.ready.len()));
            }
        }
    }

    /// Takes the result of a job of [`Self::check_costly`].
    pub fn on_costly_checked(&mut self, checked: Vec<Result<Verified<Request>, Request>>) {
        self.costly_job = false;
        let fresh = checked.into_iter().flatten().filter(|request| self.costly_names.insert(name(request)));
        self.ready_costly.extend(fresh);
    }

    /// The answers first, and then one accusation from each member in turn.
    fn take_costly(&mut self) -> Option<Request> {
        self.answers.pop_front().or_else(|| {
            let waiting = self.costly.iter_mut().filter(|(_, requests)| !requests.is_empty());
            let (key, requests) = waiting.min_by_key(|(key, _)| Some(**key) <= self.costly_turn)?;
            self.costly_turn = Some(*key);
            requests.pop_front()
        })
    }

    /// Whether nothing has been pushed since the queue was last cleared, or renewed while empty.
    pub fn is_unused(&self) -> bool {
        self.since.is_none()
    }

    /// Called while we neither lead nor are about to. Drops what has by now proved to be misdirected. Each batch goes by its own
    /// age, or any peer could choose the moment at which everyone's are dropped.
    pub fn expire(&mut self, now: Time, out: &mut Outbox) {
        if self.since.is_some_and(|since| out.poll(since + SHELF_LIFE)) {
            self.clear();
        } else {
            self.unchecked.expire(|came| came + SHELF_LIFE <= now);
        }
    }

    /// Has signatures checked, a few blocks of `block_bytes` ahead of those that are being proposed at this `pace`.
    pub fn check_signatures(&mut self, cx: &Context, pace: Duration, block_bytes: usize, out: &mut Outbox) {
        self.unchecked.set_seats(cx.seats());
        self.block_bytes = block_bytes;
        // Blocks shrink when views fail, and a term then has few. What has been checked is served in order, so a member that
        // forwarded early could fill them all.
        let (blocks_ahead, most_jobs) = if block_bytes < FULL_BLOCK_BYTES {
            (1, 1)
        } else {
            (BLOCKS_AHEAD, self.grown(JOBS).min(MAX_JOBS))
        };
        while self.unchecked.len() > 0
            && self.jobs < most_jobs
            && self.ready_bytes < blocks_ahead * block_bytes
            && (self.unchecked.len() >= self.grown(FULL_BATCH) || out.poll(self.next_check))
        {
            self.next_check = cx.now + pace / 8;
            let check = self.next_job(cx.now, block_bytes, &mut out.rng);
            out.work(Work::Batch(check));
        }
    }

    /// Scales an amount by as much as the rate has raised the block size limit.
    fn grown(&self, amount: usize) -> usize {
        amount * self.block_bytes.max(FULL_BLOCK_BYTES) / FULL_BLOCK_BYTES
    }

    fn next_job(&mut self, now: Time, room: usize, rng: &mut SeededRng) -> BatchCheck {
        self.jobs += 1;
        let names = self.names(rng).clone();
        let due = std::mem::replace(&mut self.next_due, now);
        self.running_due.push(due);
        let taken = self.unchecked.take(self.grown(limits::CHECK_BATCH), room);
        let (suspect, slices) = taken.into_iter().partition(|slice| self.forgers.contains(&slice.from));
        let check = BatchCheck { slices, suspect, names, due };
        self.checking += check.requests().count();
        check
    }

    /// Has one block's worth of answers and accusations checked, leaving out those that the ledger has no use for.
    pub fn check_costly(&mut self, directory: &mut Directory, out: &mut Outbox) {
        if self.costly_job || self.ready_costly.len() >= MAX_COSTLY_REQUESTS {
            return;
        }
        let mut batch = Vec::new();
        while batch.len() < MAX_COSTLY_REQUESTS
            && let Some(request) = self.take_costly()
        {
            // Every validator that waits for an answer forwards it.
            if !self.costly_names.contains(&name(&request)) && directory.why_skipped(&request).is_none() {
                batch.push(request);
            }
        }
        if !batch.is_empty() {
            self.costly_job = true;
            out.work(Work::Requests(Checker::ProposalQueue, batch));
        }
    }

    /// The requests for a block of about `block_bytes`, without those that the ledger would skip. Each would cost every
    /// validator a signature check. A node that lags forwards again what the last leader has placed already, and a
    /// Byzantine one can forward requests of senders that do not exist.
    ///
    /// Speculative blocks are taken into account if they are `on_branch`, that is, ancestors of the new block. The
    /// `overdue` requests have the first quarter of the room.
    pub fn fill_block(
        &mut self,
        overdue: &mut OverdueRequests,
        executor: &mut ExecutorHandle,
        on_branch: bool,
        block_bytes: usize,
    ) -> Vec<Request> {
        let (room, mut skipped) = (room(executor, block_bytes), screen(executor, on_branch));
        let first = if self.has_carried() { Vec::new() } else { overdue.take(room / 4, &mut skipped) };
        self.take_ready(first, room, |request| skipped(request) || overdue.has_taken(request))
    }
}

/// How much of `block_bytes` the executor has room for.
fn room(executor: &ExecutorHandle, block_bytes: usize) -> usize {
    executor.room_for_block().saturating_mul(BYTES_PER_PAGE).min(block_bytes)
}

/// Tells whether the ledger would skip a request, after its speculative blocks if those are `on_branch`.
fn screen(executor: &mut ExecutorHandle, on_branch: bool) -> impl FnMut(&Request) -> bool {
    let directory = executor.directory();
    move |request| {
        let skip = if on_branch {
            directory.why_skipped_speculatively(request)
        } else {
            directory.why_skipped(request)
        };
        skip.is_some()
    }
}

#[cfg(test)]
pub(crate) mod tests;
