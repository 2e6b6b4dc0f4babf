//! A node takes a client's request, checks it, forwards it to each leader in turn, and holds it until it
//! has an entry. There is no gossip: the request is in one place, and its client can send it elsewhere.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_ledger::{Execution, Skip};
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{
    BlockId, Entry, Epoch, Payload, PublicKey, Receipt, Request, RequestId, Seal, Sender, Time, Verified,
    View,
};

use crate::job::{Checker, Work};
use crate::{Answer, Message, Problem, Replica, Ticket, limits};

const REVIEW_PERIOD: Duration = Duration::from_millis(250);
/// A request that has been in no block for this long was lost on the way, or skipped.
const OVERDUE: Duration = Duration::from_millis(750);
/// A client that has waited this long is told to retry. Its request is still held.
const CLIENT_PATIENCE: Duration = Duration::from_secs(4);
/// Dead leaders that are looked past in choosing where to forward.
const LEADERS_SKIPPED: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct Admission {
    unchecked: VecDeque<(Ticket, Request)>,
    /// Whose requests are with the job that is running.
    checking: Vec<Ticket>,
    next_check: Time,
    held: BTreeMap<RequestId, Held>,
    /// Of all the above: how many each sender has, how many there are, and their bytes.
    shares: BTreeMap<Sender, usize>,
    count: usize,
    bytes: usize,
    unsent: Vec<RequestId>,
    /// The term to whose leader all that is held has been sent.
    sent_to: Option<(Epoch, View)>,
    next_review: Time,
}

#[derive(Debug)]
struct Held {
    request: Verified<Request>,
    waiters: Vec<(Ticket, Time)>,
    since: Time,
    sent: Time,
    /// It has an entry in a block that is executed but not committed.
    placed: bool,
}

impl Admission {
    /// Half the room is for whoever comes first. The rest is shared evenly among the senders present.
    fn reserve(&mut self, request: &Request) -> bool {
        let fullness = (2 * self.count / limits::HELD_REQUESTS).max(2 * self.bytes / limits::HELD_BYTES);
        let share = self.shares.get(&request.id().sender).copied().unwrap_or(0);
        let fits = fullness == 0 || (fullness == 1 && share <= self.count / (self.shares.len() + 1));
        if fits {
            self.shares.insert(request.id().sender, share + 1);
            self.count += 1;
            self.bytes += request.bytes().len();
        }
        fits
    }

    fn release(&mut self, request: &Request) {
        let sender = request.id().sender;
        match self.shares.get_mut(&sender).expect("reserved") {
            1 => drop(self.shares.remove(&sender)),
            share => *share -= 1,
        }
        self.count -= 1;
        self.bytes -= request.bytes().len();
    }

    fn remove(&mut self, id: RequestId) -> Option<impl Iterator<Item = Ticket> + use<>> {
        let held = self.held.remove(&id)?;
        self.release(&held.request);
        Some(held.waiters.into_iter().map(|(ticket, _)| ticket))
    }

    pub fn placed(&mut self, entries: &[Entry]) {
        for (request, _) in entries.iter().filter_map(Entry::request) {
            if let Some(held) = self.held.get_mut(&request.id()) {
                held.placed = true;
            }
        }
    }

    /// The block that held these entries was abandoned.
    pub fn displaced(&mut self, entries: &[Entry]) {
        for (request, _) in entries.iter().filter_map(Entry::request) {
            if let Some(held) = self.held.get_mut(&request.id()) {
                held.placed = false;
                self.unsent.push(request.id());
            }
        }
    }

    /// Looks at every held request at the next step, because entries were committed without receipts.
    pub fn review_all(&mut self) {
        self.held.values_mut().for_each(|held| held.sent = Time(0));
        self.next_review = Time(0);
    }

    pub fn len(&self) -> usize {
        self.count
    }
}

impl Replica {
    /// The cheap checks come first: a resend or a stranger costs no signature check.
    pub(crate) fn submit(&mut self, ticket: Ticket, request: Request) {
        if matches!(request.id().sender, Sender::Node(_)) {
            self.reply(
                ticket,
                Err(Problem::Malformed("nodes do not send their requests through the client API")),
            );
        } else if let Some(skip) = self.standing(&request) {
            self.explain(ticket, request.id(), skip);
        } else if self.admission.reserve(&request) {
            self.admission.unchecked.push_back((ticket, request));
        } else {
            self.reply(ticket, Err(self.why_slow()));
        }
    }

    /// Why the committed ledger would give the request no entry, if it would not. Without a ledger, the
    /// leader's is left to judge.
    fn standing(&mut self, request: &Request) -> Option<Skip> {
        let standing = self.books.as_mut()?.ledger.standing(request);
        standing.inspect_err(|damage| self.repair(damage)).ok()?
    }

    fn explain(&mut self, ticket: Ticket, id: RequestId, skip: Skip) {
        let problem = match skip {
            Skip::Used => return self.find_receipt(ticket, id),
            Skip::UnknownSender => Problem::UnknownSender,
            Skip::WrongKey => Problem::WrongKey,
            Skip::BeyondWindow => Problem::BeyondWindow,
            Skip::EpochClosed | Skip::Moot => Problem::Busy,
        };
        self.reply(ticket, Err(problem));
    }

    fn why_slow(&self) -> Problem {
        if self.is_stalled() { Problem::NoQuorum } else { Problem::Busy }
    }

    pub(crate) fn on_checked(&mut self, checked: Vec<Result<Verified<Request>, Request>>) {
        let now = self.out.now;
        for (ticket, request) in std::mem::take(&mut self.admission.checking).into_iter().zip(checked) {
            let request = match request {
                Ok(request) => request,
                Err(forged) => {
                    self.admission.release(&forged);
                    self.reply(ticket, Err(Problem::BadSignature));
                    continue;
                }
            };
            let id = request.id();
            // A resend may have been committed while its signature was being checked.
            if let Some(skip) = self.standing(&request) {
                self.admission.release(&request);
                self.explain(ticket, id, skip);
            } else if let Some(held) = self.admission.held.get_mut(&id) {
                held.waiters.push((ticket, now));
                let ousted = (held.waiters.len() > limits::WAITERS).then(|| held.waiters.remove(0).0);
                self.admission.release(&request);
                ousted.into_iter().for_each(|ticket| self.reply(ticket, Err(self.why_slow())));
            } else {
                let held =
                    Held { request, waiters: vec![(ticket, now)], since: now, sent: now, placed: false };
                self.admission.held.insert(id, held);
                self.admission.unsent.push(id);
            }
        }
    }

    pub(crate) fn admit(&mut self) {
        let admission = &mut self.admission;
        // Gathering for a fraction of a block's time makes fewer messages for the leader, and cheaper checks.
        if !admission.unchecked.is_empty()
            && admission.checking.is_empty()
            && (admission.unchecked.len() >= limits::CHECK_BATCH || self.out.due(admission.next_check))
        {
            admission.next_check = self.out.now + self.tuning.pace(self.committee.seats().len()) / 4;
            let requests;
            (admission.checking, requests) =
                admission.unchecked.drain(..admission.unchecked.len().min(limits::CHECK_BATCH)).unzip();
            self.work(Work::Requests(Checker::Admission, requests));
        }
        if !self.admission.held.is_empty() {
            if self.out.every(REVIEW_PERIOD, &mut self.admission.next_review) {
                self.review();
            }
            self.forward();
        }
    }

    /// Who will make the next block that could take a request, and in which term.
    pub(crate) fn next_leader(&self) -> ((Epoch, View), PublicKey) {
        let first = self.safety.view().0.saturating_add(self.is_term_over().into());
        let mut views = (first..first.saturating_add(LEADERS_SKIPPED)).map(View);
        let view = views.find(|&view| self.absence_of_leader(view).is_none()).unwrap_or(View(first));
        ((self.committee.epoch(), view), self.leader_of(view))
    }

    fn forward(&mut self) {
        if self.is_closed() {
            self.admission.sent_to = None;
            self.admission.unsent.clear();
            return;
        }
        let (term, leader) = self.next_leader();
        let Admission { held, unsent, sent_to, .. } = &mut self.admission;
        if sent_to.replace(term) != Some(term) {
            *unsent = held.keys().copied().collect();
            unsent.sort_by_cached_key(|id| held[id].since);
        }
        let mut batches = vec![(Vec::new(), 0)];
        for id in unsent.drain(..) {
            let Some(held) = held.get_mut(&id).filter(|held| !held.placed) else { continue };
            held.sent = self.out.now;
            let (batch, bytes) = batches.last_mut().expect("never empty");
            batch.push(Request::clone(&held.request));
            *bytes += held.request.bytes().len();
            if *bytes >= limits::FORWARD_BYTES {
                batches.push((Vec::new(), 0));
            }
        }
        for (batch, _) in batches.into_iter().filter(|(batch, _)| !batch.is_empty()) {
            self.deliver(leader, Message::Forward(Payload::new(&batch)));
        }
    }

    /// Nothing is silently dropped: what is overdue is sent again, or its client is told why not.
    fn review(&mut self) {
        let now = self.out.now;
        let (mut impatient, mut overdue) = (Vec::new(), Vec::new());
        for held in self.admission.held.values_mut() {
            let waited = held.waiters.extract_if(.., |(_, since)| now - *since >= CLIENT_PATIENCE);
            impatient.extend(waited.map(|(ticket, _)| ticket));
            if !held.placed && now - held.sent >= OVERDUE {
                overdue.push(Request::clone(&held.request));
            }
        }
        impatient.into_iter().for_each(|ticket| self.reply(ticket, Err(self.why_slow())));
        if !self.is_anchored() {
            return;
        }
        for request in overdue {
            let id = request.id();
            match self.standing(&request) {
                Some(skip) => self
                    .admission
                    .remove(id)
                    .into_iter()
                    .flatten()
                    .for_each(|ticket| self.explain(ticket, id, skip)),
                None => self.admission.unsent.push(id),
            }
        }
    }

    /// The executions between them know every subtree that a proof of one of their entries needs.
    pub(crate) fn hand_out_receipts(&mut self, executions: &[(Option<BlockId>, Execution)], seal: &Seal) {
        let Some((_, last)) = executions.last().filter(|_| !self.admission.held.is_empty()) else { return };
        let subtree =
            |subtree| executions.iter().find_map(|(_, execution)| execution.growth.get(subtree)).ok_or(());
        for entry in executions.iter().flat_map(|(_, execution)| &execution.entries) {
            let Some(tickets) = entry.request().and_then(|(request, _)| self.admission.remove(request.id()))
            else {
                continue;
            };
            for ticket in tickets {
                let leaf = entry.position.0 - 1;
                let proof =
                    RangeProof::build(leaf..leaf + 1, last.statement.position.0, subtree).expect("all known");
                self.reply(
                    ticket,
                    Ok(Answer::Receipt(Receipt { entry: entry.clone(), proof, seal: seal.clone() })),
                );
            }
        }
    }
}
