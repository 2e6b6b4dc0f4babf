//! The scripted clients: a few that make every kind of call, and retry until they have a verified answer.
//!
//! They accept only what a light client verifies. Whatever they accept is then checked against the true history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{
    AccountId, Checkpoint, ClientId, CommitProof, Entry, Epoch, LedgerHead, LightClient, Operation, Position,
    Reference, Request, RequestId, SecretKey, Sender, Sequence, Time, Transfer, TrustError,
};
use epochal_replica::{Call, CallError, CallId, ConnectionId, Event, Reply, Response};

use crate::cluster::resources::limits::REPLY_TIMEOUT;
use crate::plan::{OPENING_BALANCE, PAYERS};
use crate::world::SimEvent;
use crate::{MachineId, Plan, Rng, Verdict, World, ms};

/// How long a client waits for one node before it asks another too.
const RETRY_TIMEOUT: Duration = ms(1000);
/// The clients begin no random operation while so many are unfinished.
const MAX_OPS: usize = 40;

/// Names one operation of a client, however many calls it takes.
pub type ClientOpId = u64;

/// Something that happens to the scripted clients.
pub(crate) enum ClientEvent {
    /// It is time to begin a random operation.
    Load,
    /// It is time to try an operation again, unless it has been tried since this was scheduled.
    Try { op: ClientOpId, attempt: u32 },
    /// A submission has waited for as long as a node lets a unary call wait.
    TimedOut(CallId),
    /// A reply has reached its client.
    Heard { op: ClientOpId, from: MachineId, reply: Reply },
}

pub(crate) struct Clients {
    rng: Rng,
    clients: Vec<Client>,
    ops: BTreeMap<ClientOpId, ClientOp>,
    ops_begun: u64,
    /// The calls that a running node has yet to answer, each with that node and its operation.
    open: BTreeMap<CallId, (MachineId, ClientOpId)>,
    /// Those of them whose clients have been told to retry.
    timed_out: BTreeSet<CallId>,
    call_ids: u64,
    /// The node that last gave a proved answer. Most retries go there.
    helpful: Option<MachineId>,
    sequences: BTreeMap<Sender, Sequence>,
    /// Every request for which a client holds a receipt.
    saved: BTreeMap<RequestId, Entry>,
}

struct Client {
    light_client: LightClient,
    /// The highest position that it has seen.
    seen: Position,
    /// The last commit proof that it verified, which saves verifying it again.
    opened: Option<CommitProof>,
}

struct ClientOp {
    client: usize,
    call: Call,
    /// The number of the connection that it uses.
    connection: u64,
    /// The node that must answer, if no other will do.
    only: Option<MachineId>,
    attempt: u32,
    /// Whether the request had been saved before this operation began.
    repeat: bool,
    /// How far its client had seen when it began.
    seen_before: Position,
}

impl Clients {
    pub fn new(plan: &Plan, genesis: &Checkpoint) -> Self {
        let light_client = LightClient::new(genesis.clone()).expect("a sound genesis");
        Self {
            rng: Rng::new(plan.seed, "clients"),
            clients: (0..PAYERS)
                .map(|_| Client { light_client: light_client.clone(), seen: Position(0), opened: None })
                .collect(),
            ops: BTreeMap::new(),
            ops_begun: 0,
            open: BTreeMap::new(),
            timed_out: BTreeSet::new(),
            call_ids: 0,
            helpful: None,
            sequences: BTreeMap::new(),
            saved: BTreeMap::new(),
        }
    }
}

impl World {
    /// Gives every client a checkpoint out of band. Each keeps what it has seen, and what it is waiting for.
    pub fn renew_clients_trust(&mut self, checkpoint: &Checkpoint) {
        for client in &mut self.clients.clients {
            client.light_client = LightClient::new(checkpoint.clone()).expect("a sound checkpoint");
            client.opened = None;
        }
    }

    /// The entry for which a client holds a verified receipt.
    pub fn saved(&self, id: RequestId) -> Option<&Entry> {
        self.clients.saved.get(&id)
    }

    /// Every request for which a client holds a verified receipt.
    pub fn all_saved(&self) -> impl Iterator<Item = RequestId> {
        self.clients.saved.keys().copied()
    }

    /// A goal that holds once every operation begun by now has finished.
    pub fn ops_so_far(&self) -> impl Fn(&Self) -> bool + use<> {
        let begun = self.clients.ops_begun;
        move |world| world.clients.ops.first_key_value().is_none_or(|(&first, _)| first > begun)
    }

    /// A goal that holds once every new request submitted by now has been saved. It leaves out reads and resends, whose
    /// entries may be held only by machines that are down.
    pub fn requests_so_far(&self) -> impl Fn(&Self) -> bool + use<> {
        let begun = self.clients.ops_begun;
        let is_new = |op: &ClientOp| matches!(op.call, Call::Submit(..)) && !op.repeat;
        move |world| !world.clients.ops.range(..=begun).any(|(_, op)| is_new(op))
    }

    /// A goal that holds once the replica itself has replied to every call made by now, or its node has gone down.
    pub fn replies_so_far(&self) -> impl Fn(&Self) -> bool + use<> {
        let made = CallId(self.clients.call_ids);
        move |world| world.clients.open.range(..=made).next().is_none()
    }

    /// Like [`Self::replies_so_far`], but a call also counts as answered if a stalled node told its client to retry.
    pub fn calls_so_far(&self) -> impl Fn(&Self) -> bool + use<> {
        let made = CallId(self.clients.call_ids);
        move |world| {
            world.clients.open.range(..=made).all(|(call_id, _)| world.clients.timed_out.contains(call_id))
        }
    }

    /// Submits one transfer, at this node or at any.
    pub fn pay(&mut self, at: Option<MachineId>) -> RequestId {
        let request = self.draw_payment(0, 1);
        let id = request.id();
        self.begin_op(0, Call::Submit(request), at);
        id
    }

    /// Submits a void of that client's, which is late after so long by the true time.
    pub fn void_within(&mut self, span: Duration) -> RequestId {
        let key = self.participants.payers[0].clone();
        self.submit_until(Sender::Client(ClientId(0)), &key, &Operation::Void, Some(self.now + span))
    }

    /// Signs one transfer of another client than [`Self::pay`]'s, and submits it nowhere.
    pub fn sign_payment(&mut self) -> Request {
        self.draw_payment(1, 1)
    }

    /// Signs that client's largest request, whose random amounts and references no encoding can shorten, and submits it nowhere.
    pub fn sign_ballast(&mut self) -> Request {
        self.sign_ballast_among(self.plan.accounts)
    }

    /// Likewise, as if there were so many accounts. Higher numbers take more room on the wire.
    pub fn sign_ballast_among(&mut self, accounts: u64) -> Request {
        let mut word = || self.clients.rng.within(1..=u64::MAX - 1);
        let mut transfer = || Transfer {
            from: AccountId(word() % accounts / PAYERS * PAYERS + 1),
            to: AccountId(word() % accounts),
            amount: word(),
            reference: Reference((u128::from(word()) << 64 | u128::from(word())).to_le_bytes()),
        };
        let transfers = (0..epochal_protocol::limits::MAX_TRANSFERS).map(|_| transfer()).collect();
        let operation = Operation::Transfers { transfers, all_or_nothing: false };
        let key = self.participants.payers[1].clone();
        self.sign(Sender::Client(ClientId(1)), &key, &operation, None)
    }

    /// Submits such a request to one node.
    pub fn submit_ballast(&mut self, request: Request, at: MachineId) {
        self.begin_op(1, Call::Submit(request), Some(at));
    }

    /// Submits one request with as many transfers as it may have.
    pub fn pay_in_bulk(&mut self, at: MachineId) -> RequestId {
        let request = self.draw_payment(0, epochal_protocol::limits::MAX_TRANSFERS);
        let id = request.id();
        self.begin_op(0, Call::Submit(request), Some(at));
        id
    }

    /// Submits many large batches at once, all first to one node.
    pub fn burst(&mut self, at: MachineId) {
        self.note(at, "burst of batches");
        for _ in self.clients.ops.len()..MAX_OPS / 2 {
            let call = Call::Submit(self.draw_payment(1, 40));
            let op = self.begin_op(1, call, Some(at));
            self.clients.ops.get_mut(&op).expect("just begun").only = None;
        }
    }

    /// Fetches a saved request's receipt again, from this node or from any, as a client that has forgotten what it saw.
    pub fn look_up(&mut self, id: RequestId, at: Option<MachineId>) -> ClientOpId {
        self.begin_op(0, Call::Receipt { id, min_position: Position(0) }, at)
    }

    /// Asks this node for a saved request's receipt, saying how far the client has seen.
    pub fn look_up_as_seen(&mut self, id: RequestId, at: MachineId) -> ClientOpId {
        let min_position = self.clients.clients[0].seen;
        self.begin_op(0, Call::Receipt { id, min_position }, Some(at))
    }

    /// Asks this node for the position from which a linearizable read may be served.
    pub fn ask_for_read_index(&mut self, at: MachineId) -> ClientOpId {
        self.begin_op(0, Call::ReadIndex, Some(at))
    }

    /// Asks this node for a few entries of the log, with their proof.
    pub fn read_log(&mut self, from: Position, at: MachineId) -> ClientOpId {
        self.begin_op(0, Call::Log { from, limit: 5 }, Some(at))
    }

    /// Asks this node for a balance, on the connection with this number.
    pub fn read(&mut self, account: u64, at: MachineId, connection: u64) -> ClientOpId {
        let (account, min_position) = (AccountId(account % self.plan.accounts), self.clients.clients[0].seen);
        self.begin_op_on(connection, 0, Call::Balance { account, min_position }, Some(at))
    }

    /// Whether an operation has its verified answer, or has been given up.
    pub fn is_finished(&self, op: ClientOpId) -> bool {
        !self.clients.ops.contains_key(&op)
    }

    /// Gives up every unfinished operation. Their calls stay open.
    pub fn stop_retrying(&mut self) {
        self.clients.ops.clear();
    }

    pub(crate) fn give_up(&mut self, op: ClientOpId) {
        self.clients.ops.remove(&op);
    }

    pub(crate) fn submit(&mut self, sender: Sender, key: &SecretKey, operation: &Operation) -> RequestId {
        self.submit_until(sender, key, operation, None)
    }

    pub(crate) fn submit_until(
        &mut self,
        sender: Sender,
        key: &SecretKey,
        operation: &Operation,
        deadline: Option<Time>,
    ) -> RequestId {
        let request = self.sign(sender, key, operation, deadline);
        let id = request.id();
        self.trace.step(self.now, format_args!("{request:?} asks for {operation:?}"));
        self.begin_op(0, Call::Submit(request), None);
        id
    }

    fn sign(
        &mut self,
        sender: Sender,
        key: &SecretKey,
        operation: &Operation,
        deadline: Option<Time>,
    ) -> Request {
        let next = self.clients.sequences.entry(sender).or_default();
        let sequence = std::mem::replace(next, next.next());
        Request::sign_until(self.network_id, key, RequestId { sender, sequence }, operation, deadline)
            .expect("a sound operation")
    }

    /// Some of its transfers are for more than there is, and a few are from someone else's account.
    fn draw_payment(&mut self, payer: usize, count: usize) -> Request {
        let (rng, last) = (&mut self.clients.rng, self.plan.accounts - 1);
        let mut transfer = || {
            let own = rng.within(0..=last) / PAYERS * PAYERS + payer as u64;
            Transfer {
                from: AccountId(if rng.percent(3) { rng.within(0..=last) } else { own }),
                to: AccountId(rng.within(0..=last)),
                amount: rng.within(1..=OPENING_BALANCE * 11 / 10),
                reference: Reference::ZERO,
            }
        };
        let transfers = std::iter::repeat_with(&mut transfer).take(count).collect();
        let operation = Operation::Transfers { transfers, all_or_nothing: rng.percent(50) };
        let key = self.participants.payers[payer].clone();
        self.sign(Sender::Client(ClientId(payer as u32)), &key, &operation, None)
    }

    fn draw_call(&mut self, client: usize) -> Call {
        let Clients { rng, clients, saved, .. } = &mut self.clients;
        let seen = clients[client].seen;
        let old = self.history.entry(Position(rng.within(0..=seen.0))).and_then(Entry::request);
        let old = old.map(|(request, _)| request).filter(|request| saved.contains_key(&request.id()));
        match (rng.within(0..=9), old) {
            (0, Some(request)) => Call::Submit(request.clone()),
            (1, Some(request)) => Call::Receipt { id: request.id(), min_position: seen },
            (2, _) if seen.0 > 0 => Call::Log { from: Position(rng.within(1..=seen.0)), limit: 5 },
            (3 | 4, _) => Call::Balance {
                account: AccountId(rng.within(0..=self.plan.accounts - 1)),
                min_position: seen,
            },
            _ => {
                let count = rng.one_of([1, 1, 1, 3, 12]);
                Call::Submit(self.draw_payment(client, count))
            }
        }
    }

    fn begin_op(&mut self, client: usize, call: Call, only: Option<MachineId>) -> ClientOpId {
        self.begin_op_on(client as u64, client, call, only)
    }

    fn begin_op_on(
        &mut self,
        connection: u64,
        client: usize,
        call: Call,
        only: Option<MachineId>,
    ) -> ClientOpId {
        let repeat = matches!(&call, Call::Submit(request) if self.saved(request.id()).is_some());
        self.clients.ops_begun += 1;
        let seen_before = self.clients.clients[client].seen;
        let op = ClientOp { client, call, connection, only, attempt: 0, repeat, seen_before };
        self.clients.ops.insert(self.clients.ops_begun, op);
        self.attempt(self.clients.ops_begun);
        self.clients.ops_begun
    }

    /// Asks this node for the checkpoints from an epoch on, as an SDK's poll does. Any page ends the operation, even an empty one.
    pub fn poll_checkpoints(&mut self, from: Epoch, at: MachineId) -> ClientOpId {
        self.begin_op(0, Call::Checkpoints { from }, Some(at))
    }

    pub(crate) fn on_client_event(&mut self, client_event: ClientEvent) -> Verdict {
        match client_event {
            ClientEvent::Load => {
                if self.plan.load.is_some() && self.clients.ops.len() < MAX_OPS {
                    let client = self.clients.rng.within(0..=PAYERS - 1) as usize;
                    let call = self.draw_call(client);
                    self.begin_op(client, call, None);
                    self.trade();
                    self.administer();
                }
                let pause = self.clients.rng.up_to(2 * self.plan.load.unwrap_or(RETRY_TIMEOUT));
                self.event_queue.add(self.now + pause, SimEvent::Client(ClientEvent::Load));
            }
            ClientEvent::Try { op, attempt } => {
                if self.clients.ops.get(&op).is_some_and(|op| op.attempt == attempt) {
                    self.attempt(op);
                }
            }
            ClientEvent::TimedOut(call_id) => return self.time_out(call_id),
            ClientEvent::Heard { op, from, reply } => {
                self.hear(op, from, reply).map_err(|wrong| wrong.at(from))?
            }
        }
        Ok(())
    }

    /// Tells a client to retry, as the node's shell would. It does so only if the replica has owned up to a stall, so a
    /// call that the replica has merely lost stays unanswered, and is found out.
    fn time_out(&mut self, call_id: CallId) -> Verdict {
        let Some(&(id, op)) = self.clients.open.get(&call_id) else { return Ok(()) };
        if !self.machines[id].process.as_ref().is_some_and(|process| process.is_stalled) {
            self.event_queue.add(self.now + RETRY_TIMEOUT, SimEvent::Client(ClientEvent::TimedOut(call_id)));
            return Ok(());
        }
        self.clients.timed_out.insert(call_id);
        let Some(call) = self.clients.ops.get(&op).map(|op| op.call.clone()) else { return Ok(()) };
        self.hear_problem(op, &call, CallError::NoQuorum)
    }

    fn attempt(&mut self, number: ClientOpId) {
        let running: Vec<_> = self.machines().filter(|&id| self.is_up(id)).collect();
        let op = &self.clients.ops[&number];
        let behind = if op.attempt == 0 { self.unaware_of_the_key(&op.call) } else { None };
        let op = self.clients.ops.get_mut(&number).expect("unfinished");
        op.attempt += 1;
        let helpful = self.clients.helpful.filter(|_| op.attempt > 1 && self.clients.rng.percent(60));
        let chosen = op.only.or(behind).or(helpful).or_else(|| self.clients.rng.pick(running));
        let call = op.call.clone();
        let asked = chosen.is_some_and(|id| self.call(id, number, call));
        self.try_again(number, if asked { RETRY_TIMEOUT } else { RETRY_TIMEOUT / 10 });
    }

    fn try_again(&mut self, op: ClientOpId, pause: Duration) {
        let attempt = self.clients.ops[&op].attempt;
        self.event_queue.add(self.now + pause, SimEvent::Client(ClientEvent::Try { op, attempt }));
    }

    /// Sends a call, and returns whether the machine was up.
    fn call(&mut self, id: MachineId, op: ClientOpId, call: Call) -> bool {
        let Some(process) = &self.machines[id].process else { return false };
        self.clients.call_ids += 1;
        let call_id = CallId(self.clients.call_ids);
        self.clients.open.insert(call_id, (id, op));
        if matches!(call, Call::Submit(_)) {
            self.event_queue.add(self.now + REPLY_TIMEOUT, SimEvent::Client(ClientEvent::TimedOut(call_id)));
        }
        let connection = ConnectionId { credential: 2, number: self.clients.ops[&op].connection };
        let event = Box::new(Event::Call { call_id, connection, call });
        self.event_queue.add(
            self.now + self.link_faults.delay,
            SimEvent::Event { id, incarnation: process.incarnation, event },
        );
        true
    }

    /// Breaks the connections to a machine that has stopped, so that its callers try elsewhere.
    pub(crate) fn hang_up(&mut self, id: MachineId) {
        let broken: Vec<_> = self.clients.open.extract_if(.., |_, (machine, _)| *machine == id).collect();
        for (call_id, (_, op)) in broken {
            self.clients.timed_out.remove(&call_id);
            if !self.is_finished(op) {
                self.try_again(op, 4 * self.link_faults.delay);
            }
        }
    }

    pub(crate) fn replied(&mut self, from: MachineId, call_id: CallId, reply: Reply) -> Verdict {
        self.clients.timed_out.remove(&call_id);
        let open = self.clients.open.remove(&call_id).filter(|(asked, ..)| *asked == from);
        let (_, op) =
            open.ok_or_else(|| broken!(OneReply, "m{from} answered {call_id:?} twice, or unasked"))?;
        self.event_queue
            .add(self.now + self.link_faults.delay, SimEvent::Client(ClientEvent::Heard { op, from, reply }));
        Ok(())
    }

    fn hear(&mut self, number: ClientOpId, from: MachineId, reply: Reply) -> Verdict {
        let Some(op) = self.clients.ops.get(&number) else { return Ok(()) };
        let (client, call, seen_before) = (op.client, op.call.clone(), op.seen_before);
        let light_client = &self.clients.clients[client].light_client;
        let exposed = |answer| crate::faults::attackers::is_exposed(&call, answer, light_client, self.now);
        if self.machines[from].has_attacked && reply.answer.as_ref().is_ok_and(exposed) {
            self.coverage.note("client refused a forgery");
            self.try_again(number, ms(20));
            return Ok(());
        }
        let commit_proof = match &reply.answer {
            Ok(Response::Checkpoints { page, .. }) => {
                for certified in page {
                    let heard =
                        self.clients.clients[client].light_client.update((**certified).clone(), self.now);
                    heard.map_err(|trust_error| {
                        broken!(Committees, "a client refuses a checkpoint: {trust_error}")
                    })?;
                }
                if matches!(call, Call::Checkpoints { .. }) {
                    self.clients.ops.remove(&number);
                } else {
                    self.call(from, number, call);
                }
                return Ok(());
            }
            Ok(Response::Floor(floor)) => {
                ensure!(
                    *floor >= seen_before,
                    Reads,
                    "the read index {floor} lacks the receipt of {seen_before}"
                );
                self.clients.ops.remove(&number);
                return Ok(());
            }
            Ok(answer) => answer
                .commit_proof()
                .ok_or_else(|| broken!(OneReply, "{call:?} was answered with {answer:?}"))?,
            // The SDK retries this refusal only if the node's position shows that it is behind.
            Err(CallError::WrongKey) if self.key_is_newer_than(&call, reply.position) => {
                self.coverage.note("client told WrongKey by a node that is behind");
                self.try_again(number, ms(50));
                return Ok(());
            }
            Err(error) => return self.hear_problem(number, &call, *error),
        };
        match self.clients.clients[client].open(commit_proof, self.now) {
            Ok(ledger_head) => {
                self.clients.helpful = Some(from);
                self.history.proven(commit_proof)?;
                self.accept(number, &reply, &ledger_head)?;
                let seen = &mut self.clients.clients[client].seen;
                *seen = ledger_head.position.max(*seen);
                self.use_a_new_key();
            }
            Err(TrustError::Behind { .. }) => {
                self.coverage.note("client fetched checkpoints");
                let next = self.clients.clients[client].light_client.committee().epoch();
                self.call(from, number, Call::Checkpoints { from: next });
            }
            Err(TrustError::Retired { .. }) => {
                self.coverage.note("client refused a retired proof");
                self.try_again(number, ms(20));
            }
            Err(trust_error) => {
                return Err(broken!(Saved, "a client refuses the commit proof on {call:?}: {trust_error}"));
            }
        }
        Ok(())
    }

    /// These clients make only valid calls. So a refusal must invite a retry, unless it comes from a node that is
    /// behind.
    fn hear_problem(&mut self, number: ClientOpId, call: &Call, error: CallError) -> Verdict {
        self.coverage.note(&format!("client told {error:?}"));
        if let (Call::Receipt { id, min_position }, CallError::NotFound) = (call, error) {
            let was_seen = self.saved(*id).is_some_and(|entry| entry.position <= *min_position);
            ensure!(
                !was_seen,
                Reads,
                "a client that had seen {min_position} was denied the receipt of {id:?}"
            );
        }
        let behind = matches!(error, CallError::NotFound | CallError::UnknownSender);
        ensure!(behind || error.retry_after().is_some(), Progress, "{call:?} was refused: {error}");
        self.try_again(number, error.retry_after().unwrap_or(ms(50)).min(ms(100)));
        Ok(())
    }

    /// Checks an answer whose commit proof has been verified against the true history, and finishes its operation.
    fn accept(&mut self, number: ClientOpId, reply: &Reply, ledger_head: &LedgerHead) -> Verdict {
        let ClientOp { call, repeat, .. } = self.clients.ops.remove(&number).expect("unfinished");
        let at = ledger_head.position;
        let placed = reply.position >= at && reply.epoch >= ledger_head.epoch;
        ensure!(
            placed,
            Reads,
            "a reply from epoch {} at {} carries {ledger_head:?}",
            reply.epoch,
            reply.position
        );
        match (&call, &reply.answer) {
            (Call::Submit(..) | Call::Receipt { .. }, Ok(Response::Receipt(receipt))) => {
                let entry = &receipt.entry;
                receipt
                    .verify(ledger_head)
                    .map_err(|invalid| broken!(Saved, "the receipt for {call:?}: {invalid}"))?;
                ensure!(self.history.entry(entry.position) == Some(entry), Saved, "the log lacks {entry:?}");
                let request = entry.request().map(|(request, _)| request).filter(|request| match &call {
                    Call::Submit(sent) => *request == sent,
                    _ => matches!(call, Call::Receipt { id, .. } if id == request.id()),
                });
                let id = request.ok_or_else(|| broken!(Saved, "{call:?} was answered with {entry:?}"))?.id();
                self.coverage.note(if repeat { "resend got the first receipt" } else { "receipt verified" });
                if self.clients.saved.insert(id, entry.clone()).is_none() {
                    self.trace.step(
                        self.now,
                        format_args!("{}#{} saved at {}", id.sender, id.sequence, entry.position),
                    );
                    self.pursue_changes()?;
                }
            }
            (&Call::Balance { account, min_position, .. }, Ok(Response::Balance(balance, _))) => {
                ensure!(at >= min_position, Reads, "a client that had seen {min_position} read at {at}");
                let read = balance
                    .proof
                    .account(account, &ledger_head.state_root)
                    .map(|read| read.map(|read| read.balance));
                let due = self.history.balances.balance(account, at);
                ensure!(
                    read == Ok(Some(due)),
                    Reads,
                    "account {account} held {due} at {at}, but read as {read:?}"
                );
                self.coverage.note("read verified");
            }
            (&Call::Log { from, .. }, Ok(Response::Log(page))) => {
                page.proved
                    .verify(ledger_head)
                    .map_err(|invalid| broken!(Reads, "the log from {from}: {invalid}"))?;
                let truth = &self.history.entries()[from.0 as usize - 1..];
                ensure!(
                    truth.starts_with(&page.proved.entries),
                    OneLog,
                    "the log from {from} reads differently"
                );
                self.coverage.note("log page verified");
            }
            (_, answer) => return Err(broken!(OneReply, "{call:?} was answered with {answer:?}")),
        }
        Ok(())
    }
}

impl Client {
    fn open(&mut self, commit_proof: &CommitProof, now: Time) -> Result<LedgerHead, TrustError> {
        let current = commit_proof
            .ledger_head()
            .filter(|ledger_head| ledger_head.epoch == self.light_client.committee().epoch());
        if let Some(ledger_head) = current.filter(|_| self.opened.as_ref() == Some(commit_proof)) {
            return Ok(*ledger_head);
        }
        self.light_client.verify(commit_proof, now).inspect(|_| self.opened = Some(commit_proof.clone()))
    }
}
