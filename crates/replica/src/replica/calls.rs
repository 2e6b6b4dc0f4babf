//! Clients' calls: through the read gate, to whoever can answer each, and back as a reply.

use epochal_protocol::{PublicKey, View};
use epochal_storage::Unserved;

use super::Replica;
use crate::mempool::Refusal;
use crate::queries::{Coverage, Gate, OpenCall, Routed, takes_requests};
use crate::record_checks::Question;
use crate::{Call, CallError, CallId, Message, Response, TurnStep};

impl Replica {
    pub(super) fn keep_gate(&mut self) {
        // A certificate that commits nothing can bring the node into a view whose past it does not know.
        let committed_in = self.safety.commit_qc().map_or(View(0), |qc| qc.vote_data.view);
        let (inputs, view) = (self.gate_inputs(), self.safety.view().min(committed_in.next()));
        if !self.cx.full_term.is_zero() {
            self.trail.follow(self.cx.now, inputs.known_position, self.short_term());
        }
        let follows_consensus = self.follows_consensus();
        let commit =
            self.safety.commit_qc().map(|qc| (qc.vote_data.epoch, committed_in, qc.vote_data.block.height.0));
        let Self { cx, peers, out, gate_keeper, epoch_gate, inquiry, .. } = self;
        let mut weighed = None;
        let mut level_by_pings = || {
            *weighed.get_or_insert_with(|| inquiry.level_at(cx, (view, inputs.known_position), peers, out))
        };
        gate_keeper.update(inputs, &mut level_by_pings);
        let is_only_behind = follows_consensus && gate_keeper.gate(inputs).is_shut();
        epoch_gate.update(cx.now, commit, is_only_behind.then_some(inputs), level_by_pings);
        let asked = inquiry.poll(cx, gate_keeper.needs_pings(inputs) || epoch_gate.needs_pings(), peers, out);
        if !asked.is_empty() {
            self.ping_many(asked);
        } else if let Some(lap) = gate_keeper.lap(inputs) {
            let asked = inquiry.poll_lap(cx, lap, peers, out);
            self.ping(asked);
        }
    }

    fn want_gate(&mut self, gate: Gate) {
        if self.gate_keeper.on_read(self.cx.now) && gate == Gate::Dormant {
            self.out.wake();
        }
    }

    fn serve_call(&mut self, call: OpenCall, mut gate: Gate) {
        let (call_id, readiness) = (call.id, self.readiness());
        if call.is_for_checkpoints() {
            gate = self.epoch_gate.or(gate);
            if self.epoch_gate.on_poll(self.cx.now) && gate == Gate::Dormant {
                self.out.wake();
            }
        }
        if call.depends_on(gate, self.catch_up.executor_mut()) {
            self.want_gate(gate);
            if gate == Gate::Dormant && self.reads.can_wait(&call, self.cx.now) {
                let routed = self.reads.postpone(&self.cx, call, gate);
                return self.finish_call(call_id, routed);
            }
        }
        let routed = self.reads.route(&self.cx, call, self.catch_up.executor_mut(), readiness, gate);
        self.finish_call(call_id, routed);
    }

    fn finish_call(&mut self, call_id: CallId, routed: Routed) {
        match routed {
            Routed::Waiting => {}
            Routed::Reply(result) => self.reply(call_id, result),
            Routed::Status { is_fresh } => {
                let mut status = self.status_if(is_fresh);
                let own = status.member.zip(self.catch_up.executor_mut());
                status.key_quota = own.and_then(|(member, executor)| executor.directory().key_quota(member));
                self.reply(call_id, Ok(Response::Status(Box::new(status))))
            }
            Routed::Turn { step, is_fresh } => {
                self.step_turn(*step, is_fresh);
                self.finish_call(call_id, Routed::Status { is_fresh })
            }
            Routed::Submit(request, connection) => {
                if let Err(refusal) =
                    self.requests.submit(call_id, connection, request, self.catch_up.executor_mut())
                {
                    self.refuse(refusal);
                }
            }
            Routed::Balance(query) => self.balances.push(query),
            Routed::ReadIndex => self.read_index.on_call(call_id),
        }
    }

    fn step_turn(&mut self, step: TurnStep, is_fresh: bool) {
        match step {
            TurnStep::Ask(attempt) => {
                self.turn.begin(attempt, self.cx.now);
                self.out.send_all(self.peers.connected(), Message::WhoStays(attempt));
            }
            TurnStep::Take { attempt, voted_within } => {
                let mut status = self.status_if(is_fresh);
                self.turn.decide(attempt, |staying| {
                    for (shown, seat) in status.committee.iter_mut().zip(self.cx.committee.seats()) {
                        shown.unreliable |= !staying.contains(&seat.node_key);
                    }
                    status.spare_stake_within(voted_within).is_some()
                });
            }
            TurnStep::End => self.turn = Default::default(),
        }
    }

    pub(super) fn serve_new_calls(&mut self) {
        let (gate, readiness) = (self.gate(), self.readiness());
        let executor =
            self.catch_up.executor_mut().filter(|executor| takes_requests(&self.cx, executor, readiness));
        for (call_id, connection, request) in self.requests.admit(executor, &mut self.out) {
            self.reads.on_call(OpenCall::new(call_id, connection, Call::Submit(request), self.cx.now));
        }
        for call in self.reads.take_new(&mut self.out) {
            self.serve_call(call, gate);
        }
    }

    pub(super) fn serve_postponed_calls(&mut self) {
        let gate = self.gate();
        for call in self.reads.take_postponed(self.readiness(), gate, &mut self.out) {
            self.serve_call(call, gate);
        }
        self.reads.feed_disk(&mut self.out);
        self.out.wake_at(self.reads.deadline());
    }

    pub(super) fn serve_read_index(&mut self) {
        if self.read_index.is_idle() {
            return;
        }
        if let Some(nonce) = self.read_index.ask(&self.cx, &self.peers, &mut self.out) {
            self.on_ask_high_qc(self.cx.me, nonce);
        }
        let (coverage, position) = (self.coverage(), self.catch_up.position());
        for (call_id, is_level) in self.read_index.take_ended(&self.cx, coverage, &mut self.out) {
            self.reply(
                call_id,
                if is_level { Ok(Response::Floor(position)) } else { Err(CallError::NotYet) },
            );
        }
    }

    /// A ledger that has closed its epoch covers nothing, since the next committee may have gone on.
    fn coverage(&self) -> Option<Coverage> {
        let (executor, certified) = (self.catch_up.executor()?, self.safety.high_qc().vote_data);
        if executor.committed_close(&self.cx).is_some() {
            return None;
        }
        let idle_through = executor.is_idle_through(certified.block).then_some(certified.rank());
        Some(Coverage { committed: executor.committed_height(&self.cx)?, idle_through })
    }

    /// Only a seat's answer counts, and only if no other copy of this node has signed since.
    pub(super) fn on_ask_high_qc(&mut self, peer: PublicKey, nonce: u64) {
        if self.cx.committee.seat_of(&self.cx.me).is_some() {
            self.record_checks.owe(peer, Question::HighQc, nonce);
        }
    }

    /// The cosigner has confirmed the record. But a node that has yet to recover may have lost the record of a higher QC.
    pub(super) fn tell_high_qc(&mut self, peer: PublicKey, nonce: u64) {
        if self.is_ready() && !self.safety.may_be_a_copy() {
            let rank = self.safety.high_qc().vote_data.rank();
            let answer = Message::HighQc { nonce, epoch: self.cx.epoch(), rank };
            if peer == self.cx.me { self.deliver_to_self(answer) } else { self.out.send(peer, answer) }
        }
    }

    pub(super) fn serve_balances(&mut self) {
        let batch =
            self.balances.take_batch(self.cx.now, self.requests.rate_of_queue(self.cx.now), &mut self.out);
        let (position, is_readable) = (self.catch_up.position(), self.gate().is_open());
        self.balances.prove(&self.cx, batch, position, is_readable, &mut self.out);
    }

    pub(super) fn on_read(&mut self, call_id: CallId, found: Result<Response, Unserved>) {
        let result = found.map_err(|unserved| self.catch_up.backfill().why_not(unserved));
        self.answer_read(call_id, result);
    }

    pub(super) fn answer_read(&mut self, call_id: CallId, result: Result<Response, CallError>) {
        self.reads.on_read();
        self.reply(call_id, result);
    }

    pub(super) fn reply(&mut self, call_id: CallId, result: Result<Response, CallError>) {
        self.out.reply(&self.cx, self.catch_up.position(), call_id, result);
    }

    pub(super) fn refuse(&mut self, refusal: Refusal) {
        match refusal {
            Refusal::Bad(call_id, error) => self.reply(call_id, Err(error)),
            Refusal::Skipped { call_id, connection, id, skip } => {
                let routed = match CallError::for_skip(skip) {
                    // A stale ledger would decline, for good, a sender or a key that it has yet to hear of.
                    Some(error) if error.retry_after().is_none() && !self.gate().is_open() => {
                        self.want_gate(self.gate());
                        Routed::Reply(Err(self.gate().why_not()))
                    }
                    Some(error) => Routed::Reply(Err(error)),
                    None => self.reads.find_receipt(call_id, connection, id, self.catch_up.executor()),
                };
                self.finish_call(call_id, routed);
            }
        }
    }
}
