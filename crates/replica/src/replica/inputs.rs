//! Where each event goes: a peer's message, a link that comes or goes, and the results of workers, disks and the executor.

use std::time::Duration;

use epochal_consensus::ViewCertificate;
use epochal_protocol::{Invalid, LogPage, PublicKey};
use epochal_storage::Unserved;

use super::Replica;
use crate::execution::ExecutorHandle;
use crate::job::Finding;
use crate::queries::OpenCall;
use crate::record_checks::Question;
use crate::sync::HistoryRequest;
use crate::{
    Call, Command, Event, JobResult, Message, Query, Report, Requester, Response, StateSyncMessage,
    StateSyncResult, Submissions, Task, TaskResult,
};

impl Replica {
    pub(super) fn on_event(&mut self, event: Event) {
        let now = self.cx.now;
        match event {
            Event::Message { from, message } => self.on_message(from, message),
            Event::Stranger { from, message } => {
                self.trust.on_stranger(&self.cx, self.own_close(), from, message, &mut self.out)
            }
            Event::Arriving { from, bytes } => {
                if let Some(name) = self.stand_ins.name_of(from) {
                    self.peers.arrivals.on_progress(now, &name, bytes);
                }
            }
            Event::Connected(peer) => self.change_links(|stand_ins| stand_ins.on_connected(peer)),
            Event::Disconnected(peer) => self.change_links(|stand_ins| stand_ins.on_disconnected(peer)),
            Event::Submissions(submissions) => self.requests.on_submissions(submissions),
            Event::Call { call_id, connection, call: Call::Submit(request) } => {
                self.requests.on_submissions(Submissions { connection, calls: vec![(call_id, request)] })
            }
            Event::Call { call_id, connection, call } => {
                self.reads.on_call(OpenCall::new(call_id, connection, call, now))
            }
            Event::JobDone(result) => self.on_job_done(result),
            Event::TaskDone(result) => self.on_task_done(result),
            Event::Report(report) => self.on_executor_report(report),
            Event::CosignerLink(is_up) => self.cosigner.on_link(is_up, &mut self.safety),
            Event::Cosigned(answer) => self.on_cosigned(answer),
            Event::Resign => self.ordering.resign(now),
        }
    }

    // ---- Messages ----

    pub(super) fn deliver_to_self(&mut self, message: Message) {
        self.receive(self.cx.me, message);
        self.out.wake();
    }

    /// Sends a message to every seat that is connected, and takes it ourselves.
    pub(super) fn send_to_committee(&mut self, message: Message) {
        self.out.send_all(self.peers.connected_seats(&self.cx), message.clone());
        self.deliver_to_self(message);
    }

    pub(super) fn on_message(&mut self, peer: PublicKey, message: Message) {
        match (&message, self.stand_ins.name_of(peer)) {
            // These speak of the sender's own key.
            (Message::StandIn(_) | Message::Answer(_) | Message::Lagging, Some(_)) => {
                self.receive(peer, message)
            }
            (_, Some(name)) => self.receive(name, message),
            (_, None) => {}
        }
    }

    fn receive(&mut self, from: PublicKey, message: Message) {
        self.peers.on_message(&from, self.cx.now);
        match message.epoch() {
            // Told where we are, the peer will ask for the checkpoint if it needs it.
            Some(epoch) if epoch < self.cx.epoch() => {
                if self.peers.take_hint(&from, self.cx.now) {
                    self.out.send(from, Message::Pong(None, self.peer_status()));
                }
            }
            _ if self.is_outdated() && !message.asks_for_the_past() => {}
            Some(epoch) if epoch > self.cx.epoch() => {
                // A vast committee's checkpoint is long, and one who has made it lacks only a signature that is on its way.
                if !(self.cx.is_vast() && self.safety.signed_checkpoint().is_some()) {
                    self.trust.on_later_epoch(&self.cx, from, &mut self.peers, &mut self.out);
                }
                if epoch == self.cx.epoch().next() {
                    self.epoch.keep_early(self.peers.flow(&from), from, message);
                }
            }
            _ if message.can_be_false() && self.peers.is_banned(&from, self.cx.now) => {}
            _ => {
                if let Err(invalid) = self.dispatch_or_refuse(from, message) {
                    self.ban(from, invalid);
                }
            }
        }
    }

    fn dispatch_or_refuse(&mut self, from: PublicKey, message: Message) -> Result<(), Invalid> {
        message.check_length()?;
        // Every payment waits for the leader's threads, and a large committee has servers enough without it.
        let waited = match self.cx.is_large() && self.ordering.is_leading() {
            true => Duration::MAX,
            false => self.pacemaker.timing().processor_wait(self.cx.now),
        };
        let sender = (from, self.budgets.payer(&self.peers, &from));
        if self.serving.refuses(&self.cx, waited, sender, &message, &mut self.out) {
            return Ok(());
        }
        self.dispatch(from, message)
    }

    pub(super) fn ban(&mut self, peer: PublicKey, invalid: Invalid) {
        if !self.peers.is_banned(&peer, self.cx.now) {
            tracing::warn!(?peer, %invalid, "a peer sent something false");
        }
        self.peers.ban(&peer, self.cx.now);
        self.peers.ban_kin(&self.cx, &peer);
    }

    fn dispatch(&mut self, from: PublicKey, message: Message) -> Result<(), Invalid> {
        let (now, flow) = (self.cx.now, || self.peers.flow(&from));
        match message {
            // Requests.
            Message::Forward { requests, light } => {
                self.requests.on_forward(now, flow(), requests, light as usize, &mut self.out)
            }
            Message::Overdue(list) => {
                if !list.requests().is_empty() {
                    self.ordering.on_woken();
                }
                self.requests.on_overdue_list(flow().key, from, &list)?
            }

            // Ordering.
            Message::Block(block) => self.order(|ordering, env| ordering.on_block(env, from, block))?,
            Message::Shard(shard) => self.order(|ordering, env| ordering.on_shard(env, from, shard))?,
            Message::Relayers { seats, .. } => self.peers.on_vouched(&self.cx, &from, seats),
            Message::Header(proposal) => {
                self.order(|ordering, env| ordering.on_header(env, proposal.header.reference(), &proposal))?;
            }
            Message::Vote(vote) => {
                self.participation.on_vote(&self.cx, &from, vote.vote_data.view, self.safety.view());
                self.ordering.defer_vote(&self.cx, &self.peers, from, vote)
            }
            Message::Sum(voted, signature) => {
                self.order(|ordering, env| ordering.on_sum(env, from, (voted, signature)))
            }
            Message::Solicit(_, view) => self.order(|ordering, env| ordering.on_solicited(env, from, view)),
            Message::Certificate(ViewCertificate::Qc(qc)) => self.ordering.defer_qc(from, qc, &mut self.out),
            Message::Certificate(tc) => {
                self.order(|ordering, env| ordering.on_certificate(env, from, true, tc))?
            }
            Message::Timeout { timeout, high_qc } => {
                if timeout.view >= self.safety.view() {
                    self.ordering.on_woken();
                }
                self.participation.on_timeout(&self.cx.committee, &from, now);
                self.order(|ordering, env| ordering.on_timeout(env, from, timeout, &high_qc))?
            }
            Message::Evidence(evidence) => {
                self.order(|ordering, env| ordering.on_evidence(env, *evidence))?
            }
            Message::Backlog { view, .. } => {
                if view == self.safety.view() && from == self.cx.leader(view) {
                    self.pacemaker.on_backlog();
                }
            }
            Message::Objection { view, grievance, .. } => {
                self.order(|ordering, env| ordering.on_objection(env, from, view, grievance))
            }
            Message::Condition { view, condition, .. } => {
                if condition.complains && view >= self.safety.view() {
                    self.ordering.on_woken();
                }
                self.pacemaker.on_condition(&self.cx, &from, view, condition)
            }
            Message::Wake => self.ordering.on_woken(),
            Message::OutOfReach(members) => self.reach.on_out_of_reach(from, members),
            Message::WhoStays(attempt) => {
                if self.turn.on_asked(now) {
                    self.out.send(from, Message::Staying(attempt));
                }
            }
            Message::Staying(attempt) => self.turn.on_staying(from, attempt),
            Message::AskHighQc(nonce) => self.on_ask_high_qc(from, nonce),
            Message::HighQc { nonce, epoch, rank } => {
                self.read_index.on_answer(&self.cx, from, nonce, epoch, rank)
            }

            // The end of an epoch.
            Message::Answer(answer) => self.on_answer(from, answer)?,
            Message::RollCall { position, .. } => self.epoch.on_summons(&self.cx, &from, position),
            Message::Lagging => self.laggards.on_lagging(&self.cx, &from),
            Message::CheckpointShare { digest, share, commit_proof } => {
                if !self.epoch.is_closing() {
                    self.order(|ordering, env| ordering.learn_from(env, &commit_proof))?;
                }
                if let Some(seat) = self.cx.committee.seat_of(&from)
                    && let Some(equivocation) = self.epoch.handover().on_share(&self.cx, seat, digest, share)
                {
                    self.order(|ordering, env| ordering.accuse(env, seat, equivocation))?;
                }
            }
            Message::CheckpointSum { quorum, commit_proof } => {
                if !self.epoch.is_closing() {
                    self.order(|ordering, env| ordering.learn_from(env, &commit_proof))?;
                }
                self.epoch.handover().on_sum(&self.cx, &self.peers, from, quorum);
            }
            Message::Checkpoints(page) => self.on_checkpoints(from, page)?,

            // Peers, and where they stand.
            Message::StandIn(proof) => self.on_stand_in(from, &proof),
            Message::Ping(number, status) => {
                self.out.send(from, Message::Pong(Some(number), self.peer_status()));
                self.on_peer_status(from, status);
            }
            Message::Pong(number, status) => self.on_pong(from, number, status),
            Message::Challenge { nonce, .. } if self.cx.committee.seat_of(&self.cx.me).is_some() => {
                self.record_checks.owe(from, Question::Report, nonce)
            }
            Message::Challenge { nonce, .. } => self.serving.on_challenge(flow(), from, nonce),
            Message::Report { nonce, certificates, .. } => {
                certificates.into_iter().try_for_each(|certificate| {
                    self.order(|ordering, env| ordering.on_certificate(env, from, false, certificate))
                })?;
                self.startup.on_report(&self.cx, &from, nonce);
            }

            // Catching up.
            Message::FetchBlocks { newest, count, .. } => {
                let flow = flow();
                if !self.order(|ordering, env| ordering.on_block_wanted(env, &from, newest)) {
                    self.serving.on_fetch_blocks(&self.cx, self.safety.high_qc(), flow, from, newest, count)
                }
            }
            Message::FetchCheckpoints { from: first, limit } => {
                self.serving.on_fetch_checkpoints(&self.cx, &self.peers, from, first, limit, &mut self.out)
            }
            Message::FetchEntries { from: first, through, under } => {
                self.on_fetch_history(from, HistoryRequest::Entries { from: first, through, under })
            }
            Message::FetchRemains { around, time } => {
                self.on_fetch_history(from, HistoryRequest::Remains { around, time })
            }
            Message::Remains { time, block } => {
                self.catch_up.backfill().mending.on_remains(from, time, block)
            }
            Message::Entries { from: first, under, proved } => {
                self.catch_up.on_entries(now, from, (first, under), proved, &mut self.peers, &mut self.out)
            }
            Message::EntriesNotNow { from: first, under } => {
                self.catch_up.on_entries_not_now(now, from, (first, under), &mut self.peers)
            }
            Message::StateSync(StateSyncMessage::Ask { id, at_least, want }) => {
                let refusal = self.serving.state_server().asked(
                    now,
                    self.peers.sync_flow(&from),
                    from,
                    id,
                    at_least,
                    want,
                );
                refusal.into_iter().for_each(|refusal| refusal.emit(&mut self.out));
            }
            Message::StateSync(StateSyncMessage::Answer { id, answer })
                if self.catch_up.mender.has_asked(id) =>
            {
                self.catch_up.mender.on_answer(from, id, answer, &mut self.out)
            }
            Message::StateSync(StateSyncMessage::Answer { .. }) if !self.catch_up.is_fetching_state() => {}
            Message::StateSync(StateSyncMessage::Answer { id, answer }) => {
                if let Some(commit_proof) = answer.commit_proof() {
                    self.order(|ordering, env| ordering.learn_from_proof(env, commit_proof))?;
                }
                let Self { cx, safety, peers, out, .. } = self;
                let light_client = self.trust.trust().light_client();
                self.catch_up.on_state_answer(cx, safety, (from, id, answer), light_client, peers, out);
            }
        }
        Ok(())
    }

    fn on_fetch_history(&mut self, from: PublicKey, request: HistoryRequest) {
        let length = self.catch_up.position();
        self.serving.on_fetch_history(self.cx.now, &self.peers, (from, request), length, &mut self.out)
    }

    // ---- Workers, disks and the executor ----

    fn on_job_done(&mut self, JobResult { finding, began, waited }: JobResult) {
        let now = self.cx.now;
        match finding {
            Finding::Payload(block, verdict) => {
                self.pacemaker.on_block_checked(began, waited, now);
                self.ordering.on_payload_checked(block, verdict);
            }
            Finding::Qc(from, qc) => {
                if let Err(invalid) = self.order(|ordering, env| ordering.on_qc_checked(env, from, qc)) {
                    self.ban(from, invalid)
                }
            }
            Finding::Forwards(ticket, messages) => {
                for message in self.requests.on_encoded(&self.cx, ticket, messages, &mut self.out) {
                    self.deliver_to_self(message);
                }
            }
            Finding::Requests(checker, checked) => {
                for refusal in self.requests.on_checked(now, checker, checked, self.catch_up.executor_mut()) {
                    self.refuse(refusal);
                }
            }
            Finding::Batch(batch) => self.requests.on_batch_checked(batch),
            Finding::Built(ticket, body) => self.ordering.on_built(ticket, body),
            Finding::Entries(from, page) => {
                self.catch_up.on_entries_verified(&self.cx, from, page, &mut self.peers)
            }
            Finding::StateSync(result) => self.catch_up.on_state_checked(now, result),
        }
    }

    fn on_task_done(&mut self, result: TaskResult) {
        match result {
            TaskResult::Logged { written, synced } => self.out.on_logged(written, synced),
            TaskResult::Signed(all) => self.on_persisted(all),
            TaskResult::Receipt { requester, receipt } => {
                self.on_read(requester, receipt.map(Response::Receipt))
            }
            TaskResult::Receipts { requester, receipts } => {
                self.on_read(requester, receipts.map(Response::Receipts))
            }
            TaskResult::Entries { requester, from, under, proved, bytes_read } => match requester {
                Requester::Peer(peer) => {
                    let (now, out) = (self.cx.now, &mut self.out);
                    let bytes =
                        self.serving.on_entries_read(now, peer, (from, under), proved, bytes_read, out);
                    self.serving.on_read(now, self.budgets.payer(&self.peers, &peer), bytes as u64);
                }
                Requester::Client { call_id, commit_proof } => {
                    let page = proved
                        .zip(commit_proof)
                        .map(|(proved, commit_proof)| LogPage { proved, commit_proof });
                    self.on_read(call_id, page.map(Response::Log).ok_or(Unserved::At(from)));
                }
            },
            TaskResult::Checkpoints { requester, from, checkpoints: page } => match requester {
                Requester::Peer(peer) => {
                    self.serving.on_checkpoints_read(self.cx.now, peer, page, &mut self.out)
                }
                Requester::Client { call_id, .. } => {
                    let is_caught_up = self.epoch_gate.or(self.gate()).is_open();
                    let found = (!page.is_empty()).then_some(Response::Checkpoints { page, is_caught_up });
                    let why_not = self.catch_up.backfill().why_no_checkpoint(from);
                    self.answer_read(call_id, found.ok_or(why_not));
                }
            },
            TaskResult::Remains { requester, time, block, bytes_read } => {
                let Requester::Peer(peer) = requester else { unreachable!("only peers ask for remains") };
                let (now, found) = (self.cx.now, block.map(|block| Message::Remains { time, block }));
                self.serving.on_remains_read(now, peer, found, bytes_read, &mut self.out);
                self.serving.on_read(now, self.budgets.payer(&self.peers, &peer), bytes_read);
            }
            TaskResult::Mending(wanted) => self.catch_up.backfill().mending.on_attempted(wanted),
            TaskResult::GapCuts(cuts) => self.catch_up.backfill().on_cuts(cuts),
            TaskResult::Flushed(flushed) => self.out.command(Command::Flushed(flushed)),
            TaskResult::EffectsLost(through) => self.out.command(Command::FlushThrough(through)),
            TaskResult::SuspectPages(pages) => self.out.command(Command::Query(Query::Suspects(pages))),
            TaskResult::Gaps(gaps) => {
                self.catch_up.backfill().on_gaps(gaps);
                self.on_history_changed();
            }
            TaskResult::CheckpointLost(run) => {
                self.catch_up.backfill().on_checkpoint_lost(run, &self.cx.checkpoint, &mut self.out)
            }
            TaskResult::Archives(archives) => self.catch_up.backfill().on_archives(archives),
            TaskResult::Reread(through) => self.catch_up.backfill().on_reread(through),
            TaskResult::StateSync(result) => self.on_state_sync_stored(result),
            TaskResult::StateSynced(state) => self.on_state_synced(state.map(|state| *state)),
        }
    }

    fn on_state_sync_stored(&mut self, result: StateSyncResult) {
        let (now, server) = (self.cx.now, self.serving.state_server());
        match result {
            StateSyncResult::Served(chunk, delivery) => {
                // Only the peer needs the page, so it is mended as the scrub's suspects are, while the ledger stays open.
                if let Err(damage) = &chunk {
                    tracing::warn!(%damage, "cannot serve a chunk of the state");
                    self.out.command(Command::Query(Query::Suspects(Vec::from_iter(damage.page()))));
                }
                server.served(chunk.ok(), delivery).emit(&mut self.out);
            }
            StateSyncResult::Effects { requester, run, bytes_read } => {
                let payer = self.budgets.payer(&self.peers, &requester.peer);
                server.on_effects_read(now, run, bytes_read, requester).emit(&mut self.out);
                self.serving.on_read(now, payer, bytes_read);
            }
            StateSyncResult::Offered { requester, offer, bytes_read } => {
                let payer = self.budgets.payer(&self.peers, &requester.peer);
                server.on_offered(now, offer, bytes_read, requester).emit(&mut self.out);
                self.serving.on_read(now, payer, bytes_read);
            }
            result => self.catch_up.on_state_stored(now, result, &mut self.out),
        }
    }

    fn on_executor_report(&mut self, report: Report) {
        let (now, lag) = (self.cx.now, self.catch_up.lag(self.cx.now));
        match (report, self.catch_up.executor_mut()) {
            (Report::Balances(answers), _) => {
                self.balances.on_proved(answers.len());
                answers.into_iter().for_each(|(call_id, answer)| self.reply(call_id, answer));
            }
            (Report::Drafted(request, draft), _) => {
                self.serving.state_server().drafted(now, request, draft).emit(&mut self.out)
            }
            (Report::Failed(fatal), _) => self.on_fatal(fatal),
            (Report::Closed, _) => self.out.on_ledger_closed(),
            // The rest is about a ledger that we have given up meanwhile.
            (_, None) => {}
            (Report::Executed(serial, execution, update), Some(executor)) => {
                self.pacemaker.on_step(executor.take_start(serial, now), now);
                if let Some((at, execution)) = executor.on_executed(serial, execution, update, &mut self.out)
                {
                    let (at, ledger_head, governs) = (*at, execution.ledger_head, execution.governs);
                    // A node that lags learns that much later what has been placed.
                    let latency = self.pacemaker.timing().expected_qc_latency(&self.cx) + lag;
                    let placed = self.requests.on_executed(now, execution, latency);
                    let skipped = self.ordering.blocks().skipped_units(at, &execution.skipped);
                    self.pacemaker.on_placed(placed, skipped);
                    let is_closed = self.is_closed();
                    self.ordering.on_executed(at, ledger_head, is_closed);
                    let names_key =
                        |executor: &ExecutorHandle| !executor.proposed_node_keys(&self.cx).is_empty();
                    if governs && self.catch_up.executor().is_some_and(names_key) {
                        self.find_stand_ins();
                        self.choose_peers();
                    }
                }
            }
            (Report::Replayed(execution, update), Some(executor)) => {
                self.pacemaker.on_step(executor.on_replayed(execution, update, now), now)
            }
            (Report::Pages(pages), Some(executor)) => {
                pages.into_iter().for_each(|(page, content)| executor.directory().supply(page, content));
                self.reads.mark_dirty();
            }
            (Report::Tags(answers), Some(executor)) => {
                answers.into_iter().for_each(|(tag, answer)| executor.directory().supply_tag(tag, answer));
                self.reads.mark_dirty();
            }
            (Report::Suspects(copies, rotten), Some(_)) => {
                self.out.store(Task::RestorePages(copies));
                self.catch_up.mender.ask(&rotten, &self.peers, &mut self.out);
            }
            (Report::Flush(flush), Some(executor)) => executor.on_flush(flush),
            (Report::Room { is_congested, block_pages, state_bytes }, Some(executor)) => {
                executor.on_room(is_congested, block_pages, state_bytes)
            }
            (Report::Warm, Some(executor)) => executor.on_warm(),
        }
    }
}
