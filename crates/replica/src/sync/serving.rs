//! Serving those who catch up: blocks, checkpoints, entries and chunks of the state.
//!
//! It only reads what the node holds, so it goes on in any mode, and even in an epoch that the node is too old for.

use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{BlockRef, CertifiedCheckpoint, Epoch, Position, ProvedEntries, PublicKey, Qc, Time};

use super::history_server::{Cost, HistoryRequest, HistoryServer};
use super::serving_budget::{ServingBudget, parts};
use super::state::StateSyncServer;
use crate::blocks::{BlockRequest, BlockServer, HeldBlocks};
use crate::context::Context;
use crate::execution::ExecutorHandle;
use crate::outbox::Outbox;
use crate::peers::serving_queue::Fetch;
use crate::peers::{Flow, Payer, Peers};
use crate::{Committed, Message, StateSyncAnswer, StateSyncMessage, Want, limits};

/// A server whose checks wait this long for a processor rations even a newcomer's chunks. On shared hosts every server is a
/// little short, and to refuse there would only send the newcomer to other sites.
const STARVED: Duration = Duration::from_millis(20);

/// Owns peers' fetches until they are answered.
pub(crate) struct Serving {
    budget: ServingBudget,
    block_server: BlockServer,
    history_server: HistoryServer,
    state_server: StateSyncServer,
}

impl Serving {
    pub fn new(cx: &Context) -> Self {
        Self {
            budget: ServingBudget::default(),
            block_server: BlockServer::default(),
            history_server: HistoryServer::new(cx.tuning.serve_history_mib_per_second),
            state_server: StateSyncServer::new(&cx.tuning.copy),
        }
    }

    /// Gives each seat its share.
    pub fn set_seats(&mut self, cx: &Context, peers: &Peers) {
        self.count_servers(cx, peers);
        let seats = cx.committee.seats().iter();
        self.block_server.set_seats(seats.map(|seat| (seat.node_key, peers.flow(&seat.node_key))));
    }

    /// The state is served at a rate for all seats together, of which those that are away or behind give nothing.
    pub fn count_servers(&mut self, cx: &Context, peers: &Peers) {
        let others = cx.committee.seats().iter().filter(|seat| peers.is_present(cx, &seat.node_key));
        self.state_server.share_with(1 + others.count());
    }

    /// The log has grown, and history and blocks are served in proportion. A replay says nothing of how fast the log grows.
    pub fn on_committed(&mut self, cx: &Context, committed: &Committed) {
        let blocks = committed.executions.iter().map(|(_, execution)| &execution.entries);
        let bytes = blocks.clone().map(|entries| limits::bytes_of(entries)).sum();
        if committed.commit_proof.is_some() {
            self.history_server.on_committed(cx.now, blocks.map(|entries| entries.len()).sum(), bytes);
            self.block_server.set_rate(self.history_server.blocks_mib_per_second(cx.now));
        }
        self.budget.on_committed(cx.now, parts(cx), bytes);
    }

    // ---- The budget for fetches ----

    /// Whether the message is a fetch that its `payer` cannot afford while jobs have `waited` for a processor. Its sender is
    /// told so, if it wants entries or the state, and will turn to another server.
    pub fn refuses(
        &mut self,
        cx: &Context,
        waited: Duration,
        (peer, payer): (PublicKey, Payer),
        message: &Message,
        out: &mut Outbox,
    ) -> bool {
        let seat_can_wait = match message {
            Message::FetchCheckpoints { .. } => false,
            Message::FetchBlocks { newest, count, .. } => self.block_server.has_sent(&peer, *newest, *count),
            Message::FetchEntries { .. }
            | Message::FetchRemains { .. }
            | Message::StateSync(StateSyncMessage::Ask { .. }) => true,
            _ => return false,
        };
        // A newcomer must keep up with the log to answer the roll call. Only its chunks can wait, and other servers have them.
        let is_spare_chunk = waited >= STARVED
            && matches!(message, Message::StateSync(StateSyncMessage::Ask { want: Want::Chunk(..), .. }));
        let can_wait = matches!(payer, Payer::Observers(_))
            || (seat_can_wait && (is_spare_chunk || cx.committee.seat_of(&peer).is_some()));
        let is_refused = can_wait && !self.budget.admits(cx.now, parts(cx), waited, payer);
        match *message {
            _ if !is_refused => {}
            Message::FetchEntries { from, under, .. } => {
                out.send(peer, Message::EntriesNotNow { from, under })
            }
            Message::StateSync(StateSyncMessage::Ask { id, .. }) => out.send(
                peer,
                Message::StateSync(StateSyncMessage::Answer { id, answer: StateSyncAnswer::NotNow }),
            ),
            _ => {}
        }
        is_refused
    }

    /// A read for this payer has cost so many bytes.
    pub fn on_read(&mut self, now: Time, payer: Payer, bytes: u64) {
        self.budget.on_served(now, payer, bytes as usize);
    }

    // ---- Blocks, checkpoints and entries ----

    /// A peer that has started asks where this node stands.
    pub fn on_challenge(&mut self, flow: Flow, from: PublicKey, nonce: u64) {
        self.block_server.ask(flow, from, BlockRequest::Report { nonce });
    }

    pub fn on_fetch_blocks(
        &mut self,
        cx: &Context,
        high_qc: &Qc,
        flow: Flow,
        peer: PublicKey,
        newest: BlockRef,
        count: u64,
    ) {
        self.block_server.ask_for_blocks(cx, high_qc, flow, peer, newest, count);
    }

    /// The latest is what everyone wants at a handover, so it is served from memory, as blocks are.
    pub fn on_fetch_checkpoints(
        &mut self,
        cx: &Context,
        peers: &Peers,
        peer: PublicKey,
        from: Epoch,
        limit: u8,
        out: &mut Outbox,
    ) {
        let latest = cx.checkpoint.checkpoint.epoch();
        if from == latest {
            self.block_server.ask(peers.flow(&peer), peer, BlockRequest::LatestCheckpoint);
        } else if from < latest {
            let limit = limits::CHECKPOINT_PAGE.min(limit.into());
            let request = HistoryRequest::Checkpoints { from, limit };
            self.history_server.ask(peers.sync_flow(&peer), Fetch { peer, asked: cx.now, request }, out);
        }
    }

    /// Takes a request for entries or remains. What lies beyond the `length` of our log is refused at once.
    pub fn on_fetch_history(
        &mut self,
        now: Time,
        peers: &Peers,
        (peer, request): (PublicKey, HistoryRequest),
        length: Position,
        out: &mut Outbox,
    ) {
        self.history_server.set_length(length);
        match request.refusal(length) {
            Some(refusal) => out.send(peer, refusal),
            None => self.history_server.ask(peers.sync_flow(&peer), Fetch { peer, asked: now, request }, out),
        }
    }

    /// Answers what can be answered from memory, and has the disk read the rest.
    pub fn serve_log(&mut self, cx: &Context, safety: &Safety, blocks: HeldBlocks, out: &mut Outbox) {
        let reply = |request: BlockRequest| request.reply(cx, safety, blocks.tree, blocks.pending);
        for (peer, message) in self.block_server.serve(cx.now, reply) {
            out.send(peer, message);
        }
        out.wake_at(self.block_server.deadline());
        self.history_server.poll(cx.now, out);
    }

    /// Sends the page, and returns what it cost in bytes.
    pub fn on_entries_read(
        &mut self,
        now: Time,
        peer: PublicKey,
        (from, under): (Position, Position),
        proved: Option<ProvedEntries>,
        bytes_read: u64,
        out: &mut Outbox,
    ) -> usize {
        let cost = Cost { sent: borsh::object_length(&proved).unwrap_or(0), read: bytes_read as usize };
        self.history_server.finished(now, peer, cost);
        out.send(peer, Message::Entries { from, under, proved });
        cost.sent.max(cost.read)
    }

    pub fn on_remains_read(
        &mut self,
        now: Time,
        peer: PublicKey,
        found: Option<Message>,
        bytes_read: u64,
        out: &mut Outbox,
    ) {
        self.history_server.finished(now, peer, Cost::of(bytes_read as usize));
        found.into_iter().for_each(|remains| out.send(peer, remains));
    }

    pub fn on_checkpoints_read(
        &mut self,
        now: Time,
        peer: PublicKey,
        page: Vec<Arc<CertifiedCheckpoint>>,
        out: &mut Outbox,
    ) {
        self.history_server.finished(now, peer, Cost::of(borsh::object_length(&page).unwrap_or(0)));
        if !page.is_empty() {
            out.send(peer, Message::Checkpoints(page));
        }
    }

    // ---- The state ----

    /// The server of the state. It is a state machine of its own, which returns its actions.
    pub fn state_server(&mut self) -> &mut StateSyncServer {
        &mut self.state_server
    }

    /// Serves the state that the executor has committed, if that has a commit proof.
    pub fn serve_state(&mut self, now: Time, executor: Option<&ExecutorHandle>, out: &mut Outbox) {
        let proved =
            executor.and_then(|executor| Some((executor.committed().tip(), executor.commit_proof()?)));
        let mut actions = self.state_server.expire(now);
        actions.extend(self.state_server.advance(now, proved));
        out.wake_at(self.state_server.deadline());
        actions.into_iter().for_each(|action| action.emit(out));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};
    use crate::{Action, Task};

    /// What the node does when seat 1 has asked for something.
    fn serve(
        fixture: &mut Fixture,
        ask: impl FnOnce(&mut Serving, &Context, &Peers, &mut Outbox),
    ) -> Vec<Action> {
        let Fixture { cx, safety, tree, peers, out, .. } = fixture;
        let mut serving = Serving::new(cx);
        serving.set_seats(cx, peers);
        ask(&mut serving, cx, peers, out);
        let blocks = HeldBlocks { tree, pending: &Default::default(), fetcher: &Default::default() };
        serving.serve_log(cx, safety, blocks, out);
        out.take_actions()
    }

    #[test]
    fn the_latest_checkpoint_comes_from_memory_and_an_earlier_one_from_the_disk() {
        let mut fixture = Fixture::new();
        fixture.enter_next_epoch();
        let [earlier, latest, future] = [0, 1, 2].map(|from| {
            serve(&mut fixture, |serving, cx, peers, out| {
                serving.on_fetch_checkpoints(cx, peers, node(1), Epoch(from), 1, out)
            })
        });
        assert!(matches!(earlier[..], [Action::Store(Task::ReadCheckpoints { .. })]), "{earlier:?}");
        assert!(matches!(latest[..], [Action::Send { message: Message::Checkpoints(_), .. }]), "{latest:?}");
        assert!(future.is_empty());
    }

    #[test]
    fn twenty_seats_of_150_serve_the_state_at_their_full_rates_while_the_rest_are_away() {
        let weights = [20, 150].map(|up| {
            let mut fixture = Fixture::with_stakes(&[1; 150]);
            (1..up).for_each(|seat| fixture.peers.on_connected(node(seat)));
            let mut serving = Serving::new(&fixture.cx);
            serving.count_servers(&fixture.cx, &fixture.peers);
            serving.state_server.weight()
        });
        assert_eq!(weights, [1, 3]);
    }

    #[test]
    fn entries_beyond_the_log_are_refused_without_a_read() {
        let request = HistoryRequest::Entries { from: Position(1), through: Position(9), under: Position(9) };
        let actions = serve(&mut Fixture::new(), |serving, cx, peers, out| {
            serving.on_fetch_history(cx.now, peers, (node(1), request), Position(5), out)
        });
        let [Action::Send { message: Message::Entries { under, proved: None, .. }, .. }] = actions[..] else {
            panic!("{actions:?}")
        };
        assert_eq!(under, Position(5));
    }
}
