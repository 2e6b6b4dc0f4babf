//! The syncing node's side: brings the state file to a certified ledger head, whatever it held before.
//!
//! A *pass* fetches every chunk once, while it follows the effects. It survives pauses, and crashes too, since the
//! store records its progress. Another pass is needed only if the effects are not to be had, or would cost more than
//! the pages, or if the result has the wrong root.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use epochal_ledger::{CHUNK_BYTES, ChunkIndex, Held, PageIndex, ProvedChunk};
use epochal_protocol::notes::{self, HeaderPrefix};
use epochal_protocol::{LedgerHead, LightClient, Position, PublicKey, Time, TrustError};
use epochal_storage::{SyncBegun, SyncProgress, SyncStart};

use super::check::{Claim, Proved, ProvedRun, StateSyncJob, StateSyncJobResult};
use super::effects_tail::EffectsTail;
use super::limits::{
    BACKOFF_BUSY, BACKOFF_BYZANTINE, LAST_POLL, MAX_CLOSING_ROUNDS, MAX_REPAIR_EFFECTS_BYTES,
    MAX_UNRECORDED_TASKS, MAX_UNWRITTEN_CHUNKS, POLL, PROBE, REPORT, STRANDED, StateSyncTuning,
    prefers_pages,
};
use super::message::{StateSyncAnswer, StateSyncMessage, Want};
use super::pace::Pace;
use super::plan::Plan;
use super::progress::StateSyncProgress;
use super::sources::{Sources, Subject};
use super::work::StateSyncAction;
use crate::{StateSyncResult, StateSyncTask};

/// Fetches the state. It is told of answers, verdicts and the disk's results, and [`Self::advance`] says what to do.
pub struct StateSyncClient {
    own: PublicKey,
    tuning: StateSyncTuning,
    sources: Sources,
    pace: Pace,
    next_probe: Time,
    /// There is none while the disk begins or finishes one.
    pass: Option<Pass>,
    /// When the first chunk was asked for.
    began: Option<Time>,
    progress: StateSyncProgress,
    next_report: Time,
    actions: Vec<StateSyncAction>,
    deadline: Time,
    /// While this is set it asks for no chunk, so the file stays as it is.
    pub is_held: bool,
}

struct Pass {
    /// When this process took the pass up, and how much was done by then.
    began: (Time, u64),
    /// The log never moves back, so the tail must start at this position or later.
    floor: Position,
    /// About how far the log's blocks reach from there.
    reach: Position,
    plan: Plan,
    tail: EffectsTail,
    /// When effects were last asked for, and whether that request is still open.
    polled: Time,
    is_polling: bool,
    /// No chunk that is older than this can be rolled forward any more.
    settled: Position,
    /// The tail must reach the newest chunk.
    newest: Position,
    /// The position that an earlier process had reached, until a server shows that it has too, and since when none has.
    inherited: Option<(Position, Option<Time>)>,
    /// In a repair, how many more bytes of effects the store may be given.
    repair_allowance: Option<usize>,
    /// How often a long gap in the effects has put the end off.
    closing_rounds: u32,
    /// The tasks that the disk has yet to report.
    unwritten_chunks: usize,
    unrecorded_tasks: usize,
    /// As last sent to the store.
    recorded: Option<SyncProgress>,
    waivers: Waivers,
}

/// What a pass knows of the waived ranges. They are in the first page of the state.
enum Waivers {
    Unasked,
    Asked,
    Proved(Vec<Range<Position>>),
}

impl StateSyncClient {
    pub fn new(own: PublicKey, tuning: &StateSyncTuning, start: SyncStart, now: Time) -> Self {
        let mut client = Self {
            own,
            tuning: tuning.clone(),
            sources: Sources::new(own, now),
            pace: Pace::new(tuning.fetch_mib_per_second),
            next_probe: now,
            pass: None,
            began: None,
            progress: StateSyncProgress::default(),
            next_report: now + REPORT,
            actions: Vec::new(),
            deadline: now,
            is_held: false,
        };
        client.begin(start);
        client
    }

    /// Drops this pass for one that compares every chunk with a peer's.
    pub fn begin_pass(&mut self) {
        self.begin(SyncStart::Afresh);
    }

    fn begin(&mut self, start: SyncStart) {
        self.pass = None;
        self.actions.clear();
        self.sources.forget_requests();
        self.progress.passes += 1;
        self.progress.done_bytes = 0;
        self.actions.push(StateSyncAction::Store(StateSyncTask::Begin(start)));
    }

    pub fn connected(&mut self, peer: PublicKey) {
        self.sources.connected(peer);
    }

    pub fn disconnected(&mut self, now: Time, peer: PublicKey) {
        self.sources.disconnected(now, peer);
    }

    /// Says which peers are at our site, and the round trip to the others.
    pub fn locate(&mut self, near: BTreeSet<PublicKey>, far: Duration) {
        self.sources.locate(near, far);
    }

    /// Whether to ping a peer now. Chunks keep arriving, so this needs no timer.
    pub fn wants_probe(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_probe;
        if is_due {
            self.next_probe = now + PROBE;
        }
        is_due
    }

    /// A ping took this much longer than the fastest to that peer.
    pub fn delayed(&mut self, by: Duration) {
        self.pace.delayed(by);
    }

    /// Takes a peer's answer, and has it verified if it was asked for.
    pub fn answered(
        &mut self,
        now: Time,
        peer: PublicKey,
        id: u64,
        answer: StateSyncAnswer,
        light_client: &LightClient,
    ) {
        let with_chunk = matches!(answer, StateSyncAnswer::Chunk { .. });
        let (Some(subject), Some(pass)) = (self.sources.answered(now, peer, id, with_chunk), &mut self.pass)
        else {
            return;
        };
        let bytes = answer.unpacked_bytes();
        self.progress.received_bytes += bytes as u64;
        if subject != Subject::Effects {
            self.pace.on_answer(bytes);
        }
        let tail = pass.tail.end().map(|end| end.hash);
        let claim = match (subject, answer, tail.zip(pass.tail.gap())) {
            (Subject::Chunk(index), StateSyncAnswer::Chunk { chunk, commit_proof, state_bytes }, _) => {
                self.progress.total_bytes = state_bytes;
                Claim::Chunk { index, held: pass.plan.held(index), chunk, commit_proof }
            }
            (Subject::Waivers, StateSyncAnswer::Chunk { chunk, commit_proof, .. }, _) => {
                Claim::Chunk { index: ChunkIndex::FIRST, held: Held::default(), chunk, commit_proof }
            }
            (Subject::Effects, StateSyncAnswer::Effects { effects, commit_proof, frontier }, None) => {
                Claim::Effects { tail, run: effects, frontier, commit_proof }
            }
            (Subject::Effects, StateSyncAnswer::OlderEffects(run), Some((tail, gap))) => {
                Claim::OlderEffects { tail, run, leads_to: gap.hash }
            }
            (Subject::Effects, StateSyncAnswer::Gone, _) => {
                if pass.tail.on_gone(now, peer, &self.own, light_client.committee()) {
                    tracing::warn!(
                        "peers no longer have the effects since this pass began; beginning another"
                    );
                    return self.begin_pass();
                }
                return self.failed(now, id, BACKOFF_BUSY);
            }
            (Subject::Effects, StateSyncAnswer::NotNow, _) if pass.is_stranded(now, None) => {
                return self.begin_pass();
            }
            (_, StateSyncAnswer::NotNow, _) => return self.failed(now, id, BACKOFF_BUSY),
            _ => return self.failed(now, id, BACKOFF_BYZANTINE),
        };
        let job = StateSyncJob { id, light_client: light_client.clone(), now, claim };
        self.actions.push(StateSyncAction::Work(job));
    }

    /// Takes the verdict on an answer.
    pub fn worked(&mut self, now: Time, StateSyncJobResult { id, verdict }: StateSyncJobResult) {
        let (Some(pass), Some(subject)) = (&mut self.pass, self.sources.subject(id)) else { return };
        if let Ok(Proved::Effects(_, tip, _)) = &verdict
            && pass.is_stranded(now, Some(tip.ledger_head.position))
        {
            return self.begin_pass();
        }
        let tail_end = pass.tail.end().map_or(pass.floor, |end| end.position);
        match (verdict, subject) {
            (Ok(Proved::Chunk(chunk, position)), Subject::Chunk(index)) if position >= pass.settled => {
                self.sources.close(now, id, Duration::ZERO);
                self.on_chunk(index, chunk, position);
            }
            (Ok(Proved::Chunk(chunk, _)), Subject::Waivers) => {
                self.sources.close(now, id, Duration::ZERO);
                let first = chunk.pages().next().filter(|(index, ..)| *index == PageIndex(0));
                let header =
                    first.and_then(|(_, page, _)| notes::gather::<HeaderPrefix>(page.as_chunks().0).ok());
                pass.waivers = Waivers::Proved(header.map(|header| header.waived).unwrap_or_default());
            }
            (Ok(Proved::Effects(run, tip, commit_proof)), _) if tip.ledger_head.position >= tail_end => {
                self.sources.close_with_effects(now, id, run.bytes(), run.start.is_some());
                let entries = tip.ledger_head.position.0 - tail_end.0;
                if run.start.is_some() && prefers_pages(entries, self.progress.done_bytes) {
                    return self.begin_pass();
                }
                pass.tail.on_head(*tip, commit_proof);
                self.on_effects(run);
            }
            (Ok(Proved::OlderEffects(run)), _) => {
                self.sources.close_with_effects(now, id, run.bytes(), run.start.is_some());
                self.on_effects(run);
            }
            (Err(TrustError::Invalid(_)), _) => self.failed(now, id, BACKOFF_BYZANTINE),
            // One of us is behind.
            (Ok(_) | Err(_), _) => self.failed(now, id, BACKOFF_BUSY),
        }
    }

    /// Takes a result from the disk. The lane keeps its order, so all those of one pass come before the next begins.
    pub fn stored(&mut self, now: Time, result: StateSyncResult) {
        match (result, &mut self.pass) {
            (StateSyncResult::Begun(begun), _) => {
                self.progress.done_bytes = begun.done_chunks * CHUNK_BYTES as u64;
                self.pass = Some(Pass::new(now, begun));
            }
            (StateSyncResult::Hashed(chunk, held), Some(pass)) => {
                self.progress.hashed_bytes += held.bytes() as u64;
                pass.plan.hashed(chunk, held);
            }
            (StateSyncResult::Written, Some(pass)) => pass.unwritten_chunks -= 1,
            (StateSyncResult::Recorded, Some(pass)) => pass.unrecorded_tasks -= 1,
            _ => {}
        }
    }

    /// Returns all that is now to be done.
    pub fn advance(&mut self, now: Time) -> Vec<StateSyncAction> {
        for subject in self.sources.expire(now) {
            self.pass.iter_mut().for_each(|pass| pass.reopen(subject));
        }
        if now >= self.next_report {
            self.next_report = now + REPORT;
            let pace = format_args!("{:.0}%", 100.0 * self.pace.share());
            tracing::info!(%pace, "copying the state: {}", self.progress(now));
        }
        self.deadline = self.next_report;
        self.ask_for_effects(now);
        self.ask_for_chunks(now);
        self.deadline = self.deadline.min(self.sources.deadline(now));
        std::mem::take(&mut self.actions)
    }

    /// When to call [`Self::advance`] if nothing happens before.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// Whether the log, which has reached this position, holds the sync up. If not, a slower log would end it no sooner.
    pub fn is_outrun(&self, head: Position) -> bool {
        self.progress.passes > 1 || self.pass.as_ref().is_some_and(|pass| pass.tail.is_outrun(head))
    }

    /// The entries that the log's unexecuted blocks may give, and the head that the sync would take it to.
    pub fn leap_over_blocks(&self) -> Option<(RangeInclusive<Position>, LedgerHead)> {
        let pass = self.pass.as_ref()?;
        Some((pass.floor.next()..=pass.reach, pass.tail.head()?.0.ledger_head))
    }

    /// The ranges that a peer has proved to be waived. Until one has, there are none, and a peer is asked. Nothing is written.
    pub fn waivers(&mut self, now: Time) -> &[Range<Position>] {
        let Some(pass) = &mut self.pass else { return &[] };
        if matches!(pass.waivers, Waivers::Unasked)
            && let Some((peer, id)) = self.sources.ask(now, Subject::Waivers)
        {
            pass.waivers = Waivers::Asked;
            let (at_least, want) =
                (pass.tail.previous_end(), Want::Chunk(ChunkIndex::FIRST, Held::default()));
            self.actions.push(StateSyncAction::Send(peer, StateSyncMessage::Ask { id, at_least, want }));
        }
        if let Waivers::Proved(waived) = &pass.waivers { waived } else { &[] }
    }

    pub fn progress(&self, now: Time) -> StateSyncProgress {
        let StateSyncProgress { done_bytes, total_bytes, .. } = self.progress;
        let done_bytes = done_bytes.min(total_bytes);
        let began = self.pass.as_ref().map(|pass| pass.began).filter(|&(_, before)| done_bytes > before);
        let seconds_left = began.map(|(time, before)| {
            let bytes_per_second = (done_bytes - before) as f64 / (now - time).as_secs_f64();
            ((total_bytes - done_bytes) as f64 / bytes_per_second) as u64
        });
        let elapsed_ms = (now - self.began.unwrap_or(now)).as_millis() as u64;
        StateSyncProgress { done_bytes, elapsed_ms, seconds_left, ..self.progress }
    }

    fn failed(&mut self, now: Time, id: u64, backoff: Duration) {
        if let (Some(subject), Some(pass)) = (self.sources.close(now, id, backoff), &mut self.pass) {
            pass.reopen(subject);
        }
    }

    fn on_chunk(&mut self, index: ChunkIndex, chunk: ProvedChunk, position: Position) {
        let Some(pass) = &mut self.pass else { return };
        pass.plan.fetched(index, &chunk);
        pass.newest = pass.newest.max(position);
        pass.unwritten_chunks += 1;
        self.progress.done_bytes += CHUNK_BYTES as u64;
        self.actions.push(StateSyncAction::Store(StateSyncTask::Write(chunk, position)));
        self.finish_if_complete();
    }

    fn on_effects(&mut self, run: ProvedRun) {
        let Some(pass) = &mut self.pass else { return };
        let (bytes, ProvedRun { effects, start }) = (run.bytes(), run);
        match pass.repair_allowance.map(|allowance| allowance.checked_sub(bytes)) {
            Some(None) => return self.begin_pass(),
            left => pass.repair_allowance = left.flatten(),
        }
        if !effects.is_empty() {
            pass.unrecorded_tasks += 1;
            self.actions.push(StateSyncAction::Store(StateSyncTask::KeepEffects(effects)));
        }
        let had_gap = pass.tail.gap().is_some();
        pass.is_polling = false;
        if !pass.tail.on_run(start, bytes) {
            return;
        }
        // The head that a long gap led to is old by now. Its successors are cheaper as effects than to replay.
        if had_gap && pass.plan.is_done() && pass.closing_rounds < MAX_CLOSING_ROUNDS {
            pass.closing_rounds += 1;
        } else {
            self.finish_if_complete();
        }
        self.record_progress();
    }

    /// Tells the store how far the pass has got. There must be no gap in the effects.
    fn record_progress(&mut self) {
        let Some(pass) = &mut self.pass else { return };
        let tail = pass.tail.end().expect("the tail has begun");
        debug_assert!(pass.tail.gap().is_none(), "progress is recorded only on unbroken effects");
        debug_assert!(tail.position >= pass.floor, "the log never moves back");
        let oldest_wanted = pass.plan.oldest_asked().unwrap_or(tail.position).min(pass.tail.previous_end());
        pass.settled = pass.settled.max(if pass.plan.is_done() { tail.position } else { oldest_wanted });
        let progress =
            SyncProgress { tail, settled: pass.settled, newest: pass.newest, left: pass.plan.left() };
        if pass.recorded.replace(progress.clone()).as_ref() != Some(&progress) {
            pass.unrecorded_tasks += 1;
            let budget = self.tuning.effects_budget(self.progress.done_bytes);
            self.actions.push(StateSyncAction::Store(StateSyncTask::Advance { progress, budget }));
        }
    }

    fn finish_if_complete(&mut self) {
        let Some(Pass { plan, tail, newest, .. }) = &self.pass else { return };
        let Some((tip, commit_proof)) = tail.head().cloned() else { return };
        if plan.is_done() && tail.gap().is_none() && tip.ledger_head.position >= *newest {
            self.record_progress();
            self.actions.push(StateSyncAction::Store(StateSyncTask::Finish { tip, commit_proof }));
            self.sources.forget_requests();
            self.pass = None;
        }
    }

    fn ask_for_effects(&mut self, now: Time) {
        // While the disk is behind, the effects wait in the servers' logs and not in our memory.
        let is_free = |pass: &&mut Pass| !pass.is_polling && pass.unrecorded_tasks < MAX_UNRECORDED_TASKS;
        let Some(pass) = self.pass.as_mut().filter(is_free) else { return };
        let interval = if pass.plan.is_done() { LAST_POLL } else { POLL };
        let due = if pass.tail.gap().is_some() { now } else { pass.polled + interval };
        if now < due {
            self.deadline = self.deadline.min(due);
        } else if let Some((peer, id)) = self.sources.ask(now, Subject::Effects) {
            let (want, at_least) = pass.tail.request(pass.floor);
            (pass.polled, pass.is_polling) = (now, true);
            self.actions.push(StateSyncAction::Send(peer, StateSyncMessage::Ask { id, at_least, want }));
        }
    }

    fn ask_for_chunks(&mut self, now: Time) {
        let Some(pass) = self.pass.as_mut().filter(|pass| pass.tail.end().is_some() && !self.is_held) else {
            return;
        };
        if pass.unwritten_chunks < MAX_UNWRITTEN_CHUNKS {
            let unhashed = pass.plan.take(self.pace.window(self.sources.mean_latency()));
            let hash = |chunk| StateSyncAction::Store(StateSyncTask::Hash(chunk));
            self.actions.extend(unhashed.into_iter().map(hash));
        }
        while let Some(chunk) = pass.plan.unasked() {
            if now < self.pace.ready_at() {
                self.deadline = self.deadline.min(self.pace.ready_at());
                return;
            }
            let Some((peer, id)) = self.sources.ask(now, Subject::Chunk(chunk)) else { return };
            self.began.get_or_insert(now);
            self.pace.on_request(now);
            let at_least = pass.tail.previous_end().max(pass.settled);
            pass.plan.set_asked(chunk, Some(at_least));
            let want = Want::Chunk(chunk, pass.plan.held(chunk));
            self.actions.push(StateSyncAction::Send(peer, StateSyncMessage::Ask { id, at_least, want }));
        }
    }
}

impl Pass {
    fn new(now: Time, SyncBegun { file, floor, reach, progress, done_chunks, is_repair }: SyncBegun) -> Self {
        let resumed = progress.as_ref();
        Self {
            began: (now, done_chunks * CHUNK_BYTES as u64),
            floor,
            reach,
            plan: Plan::new(file, resumed.map(|progress| &progress.left[..])),
            tail: resumed.map(|progress| EffectsTail::resume(progress.tail)).unwrap_or_default(),
            polled: Time(0),
            is_polling: false,
            settled: resumed.map_or(floor, |progress| progress.settled),
            newest: resumed.map_or(floor, |progress| progress.newest),
            inherited: resumed.map(|progress| (progress.newest.max(progress.tail.position), None)),
            repair_allowance: is_repair.then_some(MAX_REPAIR_EFFECTS_BYTES),
            closing_rounds: 0,
            unwritten_chunks: 0,
            unrecorded_tasks: 0,
            recorded: None,
            waivers: Waivers::Unasked,
        }
    }

    /// Takes a server's proved position, or its refusal, and returns whether the pass must be given up.
    ///
    /// A pass that was resumed may rest on a commit whose certificate went with the earlier process and a dead server. The
    /// others may be unable to make another until this node has a state and votes.
    fn is_stranded(&mut self, now: Time, reached: Option<Position>) -> bool {
        self.inherited.take_if(|(needed, _)| reached >= Some(*needed));
        self.inherited.as_mut().is_some_and(|(_, since)| now - *since.get_or_insert(now) > STRANDED)
    }

    /// Lets the request go to another peer, at once.
    fn reopen(&mut self, subject: Subject) {
        match subject {
            Subject::Chunk(chunk) => self.plan.set_asked(chunk, None),
            Subject::Waivers => self.waivers = Waivers::Unasked,
            Subject::Effects => (self.polled, self.is_polling) = (Time(0), false),
        }
    }
}
