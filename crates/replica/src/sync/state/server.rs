//! The serving side of state sync: at a fixed rate, divided among members by bytes, and one request to a step.
//!
//! The server keeps nothing for its clients. Chunks come from the committed state, and effects from the log.

use epochal_flow::RateLimiter;
use epochal_ledger::{Chunk, DraftChunk, Tip};
use epochal_protocol::{CommitProof, Position, PublicKey, Time};
use epochal_storage::{EffectsRun, SalvageOffer};

use super::limits::{FULL_RATE_SEATS, MAX_ANSWER_BYTES, MAX_RUN_BYTES, REQUESTS_PER_PEER, StateSyncTuning};
use super::message::{StateSyncAnswer, StateSyncMessage, Want};
use super::work::StateSyncAction;
use crate::peers::Flow;
use crate::peers::serving_queue::{Fetch, READ_OVERHEAD_BYTES, ServingQueue, Turn};
use crate::{ChunkRequest, Delivery, StateSyncTask};

/// Requests of each kind that wait. One for a chunk holds up to 8 KiB of hashes.
const MAX_WAITING: usize = 2048;

/// The requests that wait, and the reads under way.
pub struct StateSyncServer {
    max_answer_bytes: usize,
    queue: ServingQueue<Fetch<Request>, 2>,
    /// Chunks also keep to this server's part of the committee's rate, against which each counts `weight` times its size. Effects
    /// do not wait for that. A client asks for one run at a time, and would fall behind a busy log.
    chunk_limiter: RateLimiter,
    weight: usize,
    /// A chunk is charged for when its draft shows its size, so only one is drafted at a time.
    is_drafting: bool,
}

const CHUNKS: usize = 0;
const EFFECTS: usize = 1;

struct Request {
    id: u64,
    at_least: Position,
    want: Want,
}

impl StateSyncServer {
    pub fn new(tuning: &StateSyncTuning) -> Self {
        Self {
            max_answer_bytes: tuning.served_effects_bytes.min(MAX_ANSWER_BYTES),
            queue: ServingQueue::new(tuning.serve_mib_per_second, MAX_WAITING),
            chunk_limiter: RateLimiter::new(tuning.serve_mib_per_second),
            weight: 1,
            is_drafting: false,
        }
    }

    /// Where there are many `servers` each serves less, so that a crowd of newcomers cannot take more in all.
    pub fn share_with(&mut self, servers: usize) {
        self.weight = servers.div_ceil(FULL_RATE_SEATS);
    }

    #[cfg(test)]
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Queues a request. Returns a refusal of it, or of another that had to make room.
    pub fn asked(
        &mut self,
        now: Time,
        flow: Flow,
        peer: PublicKey,
        id: u64,
        at_least: Position,
        want: Want,
    ) -> Option<StateSyncAction> {
        let kind = if matches!(want, Want::Chunk(..)) { CHUNKS } else { EFFECTS };
        let fetch = Fetch { peer, asked: now, request: Request { id, at_least, want } };
        self.queue.admit(Turn { kind, flow }, fetch, REQUESTS_PER_PEER).map(refuse)
    }

    /// Refuses the requests that have waited too long. While requests wait the server is woken often, so this needs no timer.
    pub fn expire(&mut self, now: Time) -> Vec<StateSyncAction> {
        self.queue.expire(now).into_iter().map(refuse).collect()
    }

    /// Takes the next request, if it is time to. Only a state whose committed head has a commit proof can be served, but for salvage.
    pub fn advance(&mut self, now: Time, proven: Option<(&Tip, &CommitProof)>) -> Option<StateSyncAction> {
        let may_draft = now >= self.may_draft_at();
        let (turn, Fetch { peer, request: Request { id, at_least, want }, .. }) =
            self.queue.pop(now, |kind| kind == EFFECTS || may_draft)?;
        let Turn { kind, flow } = turn;
        self.queue.charge(now, turn, READ_OVERHEAD_BYTES);
        if let Want::Salvage(want) = want {
            self.queue.begin_read(kind);
            return Some(StateSyncAction::Store(StateSyncTask::Offer(want, ChunkRequest { flow, peer, id })));
        }
        let Some((tip, commit_proof)) = proven.filter(|(tip, _)| tip.ledger_head.position >= at_least) else {
            return Some(answer(peer, id, StateSyncAnswer::NotNow));
        };
        let read_effects = |after, until, frontier| {
            let requester =
                Delivery { peer, id, flow, commit_proof: commit_proof.clone(), frontier, state_bytes: 0 };
            StateSyncAction::Store(StateSyncTask::ReadEffects {
                requester,
                after,
                until,
                max_bytes: self.max_answer_bytes,
            })
        };
        let action = match want {
            Want::Chunk(index, held) => {
                self.is_drafting = true;
                StateSyncAction::Draft(ChunkRequest { flow, peer, id }, index, held)
            }
            Want::Effects(Some(after)) if after.hash != tip.ledger_head.effects_hash => {
                read_effects(after, tip.ledger_head.position, Some(tip.frontier.clone()))
            }
            Want::OlderEffects(after) => read_effects(after, at_least, None),
            Want::Salvage(_) => unreachable!("it needs no ledger, and was served above"),
            Want::Effects(_) => {
                let (commit_proof, frontier) = (commit_proof.clone(), tip.frontier.clone());
                return Some(answer(
                    peer,
                    id,
                    StateSyncAnswer::Effects { effects: None, commit_proof, frontier },
                ));
            }
        };
        self.queue.begin_read(kind);
        Some(action)
    }

    /// Has the disk finish a chunk that the executor has drafted.
    pub fn drafted(
        &mut self,
        now: Time,
        ChunkRequest { flow, peer, id }: ChunkRequest,
        draft: Option<(DraftChunk, Delivery)>,
    ) -> StateSyncAction {
        self.is_drafting = false;
        let Some((draft, delivery)) = draft else {
            self.queue.end_read(CHUNKS);
            return answer(peer, id, StateSyncAnswer::NotNow);
        };
        self.queue.charge(now, Turn { kind: CHUNKS, flow }, draft.bytes());
        self.chunk_limiter.charge(now, self.weight * draft.bytes());
        StateSyncAction::Store(StateSyncTask::Serve(draft, delivery))
    }

    /// Sends a chunk that has come back from the disk. If it could not be read, the peer must ask again or elsewhere.
    pub fn served(
        &mut self,
        chunk: Option<Chunk>,
        Delivery { peer, id, commit_proof, state_bytes, .. }: Delivery,
    ) -> StateSyncAction {
        self.queue.end_read(CHUNKS);
        answer(
            peer,
            id,
            chunk.map_or(StateSyncAnswer::NotNow, |chunk| StateSyncAnswer::Chunk {
                chunk,
                commit_proof,
                state_bytes,
            }),
        )
    }

    /// Sends effects that have come back from the log, and charges their member for all that was read to find them.
    pub fn on_effects_read(
        &mut self,
        now: Time,
        run: Option<EffectsRun>,
        bytes_read: u64,
        Delivery { peer, id, flow, commit_proof, frontier, .. }: Delivery,
    ) -> StateSyncAction {
        self.queue.end_read(EFFECTS);
        self.queue.charge(now, Turn { kind: EFFECTS, flow }, bytes_read as usize);
        // One block can have more effects than a message holds. The client must then begin a pass that starts after it.
        let run = run.filter(fits_in_a_message);
        let reply = match (run, frontier) {
            (None, _) => StateSyncAnswer::Gone,
            (Some(run), None) => StateSyncAnswer::OlderEffects(run),
            (effects, Some(frontier)) => StateSyncAnswer::Effects { effects, commit_proof, frontier },
        };
        answer(peer, id, reply)
    }

    /// Sends what the disk holds for a peer's salvage, and charges its member for it.
    pub fn on_offered(
        &mut self,
        now: Time,
        offer: Option<SalvageOffer>,
        bytes_read: u64,
        ChunkRequest { flow, peer, id }: ChunkRequest,
    ) -> StateSyncAction {
        self.queue.end_read(EFFECTS);
        self.queue.charge(now, Turn { kind: EFFECTS, flow }, bytes_read as usize);
        answer(
            peer,
            id,
            offer.filter(fits_in_a_message).map_or(StateSyncAnswer::Gone, StateSyncAnswer::Salvage),
        )
    }

    /// When [`Self::advance`] next has something to do, unless a read finishes first.
    pub fn deadline(&self) -> Time {
        let [chunks, effects] = [CHUNKS, EFFECTS].map(|only| self.queue.deadline(|kind| kind == only));
        effects.min(chunks.max(self.may_draft_at()))
    }

    fn may_draft_at(&self) -> Time {
        if self.is_drafting { Time::NEVER } else { self.chunk_limiter.ready_at() }
    }
}

fn fits_in_a_message(content: &impl borsh::BorshSerialize) -> bool {
    borsh::object_length(content).is_ok_and(|bytes| bytes <= MAX_RUN_BYTES)
}

fn refuse(fetch: Fetch<Request>) -> StateSyncAction {
    answer(fetch.peer, fetch.request.id, StateSyncAnswer::NotNow)
}

fn answer(peer: PublicKey, id: u64, answer: StateSyncAnswer) -> StateSyncAction {
    StateSyncAction::Send(peer, StateSyncMessage::Answer { id, answer })
}
