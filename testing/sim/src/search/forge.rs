//! Turns a move into messages, signed with the adversary's keys.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use epochal_byzantine::RetiredKeys;
use epochal_consensus::ViewCertificate;
use epochal_ledger::{CHUNK_DEPTH, ChunkIndex, Held};
use epochal_protocol::{
    BlockId, BlockRef, Certifiable, Checkpoint, Epoch, Hash, Height, Operation, Payload, Position, Qc, Rank,
    Request, RequestId, Sender, Sequence, Time, View, Vote, VotingSecret, codec,
};
use epochal_replica::{Grievance, Message, PeerStatus, StateSyncMessage, Want};
use epochal_storage::Store;

use super::blocks::{self, Requests, spoil};
use super::knowledge::{Knowledge, OwnSeat};
use super::strategy::{Kind, Move, QcChoice, Setting};
use crate::{MachineId, Rng, World};

/// How many messages of each kind are kept to be repeated, and the largest that is.
const REPEATABLE: usize = 32;
const MAX_REPEATABLE_BYTES: usize = 16 << 10;
/// How far back the adversary looks for the largest blocks.
const RECENT_BLOCKS: usize = 64;

/// All that the adversary builds messages from.
pub(super) struct Forge {
    pub known: Knowledge,
    /// The views of this epoch in which its own blocks have taken the place of a puppet's.
    pub usurped: BTreeSet<View>,
    setting: Setting,
    machines: Vec<MachineId>,
    stolen_keys: RetiredKeys,
    /// The keys that it has offered in roll calls, one for each epoch and machine.
    offered_keys: BTreeMap<(Epoch, MachineId), VotingSecret>,
    requests: Requests,
    recent: BTreeMap<Kind, VecDeque<Message>>,
    rng: Rng,
}

impl Forge {
    /// Takes the keys of the Byzantine machines.
    pub fn new(world: &World, setting: &Setting) -> Self {
        let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
        let mut forge = Self {
            known: Knowledge::new(committee, Vec::new()),
            usurped: BTreeSet::new(),
            setting: setting.clone(),
            machines: setting.byzantine(),
            stolen_keys: RetiredKeys::default(),
            offered_keys: BTreeMap::new(),
            requests: Requests::default(),
            recent: BTreeMap::new(),
            rng: Rng::new(world.plan.seed, "adversary"),
        };
        forge.begin_epoch(world);
        forge
    }

    /// Starts afresh with the latest committee.
    pub fn begin_epoch(&mut self, world: &World) {
        for &id in &self.machines {
            if let Ok(Some(keyring)) = Store::read_keyring(&world.machines[id].keys.copy(0)) {
                self.stolen_keys.steal(&keyring, &world.halves(id));
            }
        }
        let committee = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
        let own_seat = |&machine: &MachineId| {
            let index = committee.seat_of(&world.machines[machine].node_key)?;
            let mut keys = self.stolen_keys.secrets().chain(self.offered_keys.values());
            let key = keys.find(|key| key.public() == committee[index].voting_key)?.clone();
            Some(OwnSeat { machine, index, key })
        };
        let seats = self.machines.iter().filter_map(own_seat).collect();
        self.known = Knowledge::new(committee, seats);
        self.usurped.clear();
    }

    /// Keeps a message that a real replica sent, to learn from and to repeat.
    pub fn remember(&mut self, message: &Message, bytes: usize) {
        if message.epoch() == Some(self.known.committee.epoch()) {
            self.known.learn(message);
        }
        if bytes <= MAX_REPEATABLE_BYTES {
            let recent = self.recent.entry(Kind::of(message)).or_default();
            recent.push_front(message.clone());
            recent.truncate(REPEATABLE);
        }
    }

    /// The messages of a move, each with the machine that sends it. Only its leader sends a run of blocks.
    pub fn build(&mut self, world: &mut World, step: &Move, all_members: bool) -> Vec<(MachineId, Message)> {
        if let Move::Blocks(blocks) = step {
            let Some(run) = blocks::build(world, &mut self.known, &mut self.requests, blocks) else {
                return Vec::new();
            };
            if !blocks.beside_puppet {
                self.usurped.insert(run.view);
            }
            return run.messages.into_iter().map(|message| (run.leader, message)).collect();
        }
        let senders = if all_members { self.machines.len() } else { 1 };
        let mut built = Vec::new();
        for id in self.machines.clone().into_iter().take(senders) {
            let messages = match step {
                Move::FetchHistory => requests_for_history(world.history.position()),
                _ => self.message(world, id, step).into_iter().collect(),
            };
            built.extend(messages.into_iter().map(|message| (id, message)));
        }
        built
    }

    fn message(&mut self, world: &mut World, id: MachineId, step: &Move) -> Option<Message> {
        let known = &self.known;
        let (committee, epoch) = (&known.committee, known.committee.epoch());
        let own = known.seats.iter().find(|own| own.machine == id);
        // A sound signature, on something that nobody asked for.
        let false_share = |own: &OwnSeat| own.key.share(&Qc::root(committee).vote_data.message(committee));
        Some(match *step {
            Move::Blocks(_) | Move::FetchHistory => unreachable!("these moves make several messages"),
            Move::Wake => Message::Wake,
            Move::Object { next, hearsay } => {
                let grievance = if hearsay { Grievance::Hearsay } else { Grievance::LateRequests };
                Message::Objection { epoch, view: View(known.view.0 + u64::from(next)), grievance }
            }
            Move::Qc { qc } => Message::Certificate(ViewCertificate::Qc(Arc::new(known.qc(qc, known.view)))),
            Move::Tc { age } => Message::Certificate(ViewCertificate::Tc(Arc::new(known.tc(world, age)?))),
            Move::Vote { age, rival, spoiled } => {
                let (own, mut vote_data) = (own?, *known.voted.iter().nth_back(age.into())?);
                if rival {
                    vote_data.block.id = BlockId::ZERO;
                }
                known.declare_vote(world, own, &vote_data);
                let share =
                    if spoiled { false_share(own) } else { own.key.share(&vote_data.message(committee)) };
                Message::Vote(Vote { vote_data, share })
            }
            Move::Timeout { views_ahead, qc, boast } => {
                let view = View(known.view.0 + u64::from(views_ahead));
                let high_qc = known.qc(qc, view);
                let high = if boast { Rank { view, height: Height(u64::MAX) } } else { high_qc.rank() };
                Message::Timeout { timeout: known.timeout(world, own?, view, high), high_qc }
            }
            Move::Answer { forwarded, spoiled } => {
                let generate = || VotingSecret::generate(&mut self.rng.fork());
                let key = self.offered_keys.entry((epoch, id)).or_insert_with(generate);
                let possession = key.prove_possession(world.network_id, world.member(id)?, epoch);
                let newest_version = epochal_protocol::VERSION;
                let operation = Operation::Answer { epoch, key: key.public(), possession, newest_version };
                let answer = node_request(world, id, &world.endorse(id, operation))?;
                let answer = if spoiled { spoil(&answer) } else { answer };
                if forwarded { forward(Payload::new([&answer])) } else { Message::Answer(answer) }
            }
            Move::Close => forward(Payload::new([&node_request(world, id, &Operation::Close { epoch })?])),
            Move::CheckpointShare { spoiled } => {
                let latest = &world.history.latest_checkpoint().checkpoint;
                let mut rival = Checkpoint { trusting_seconds: self.rng.seed(), ..latest.clone() };
                rival.ledger_head.epoch = epoch;
                let share =
                    if spoiled { false_share(own?) } else { own?.key.share(&rival.message(committee)) };
                let commit_proof = known.qc(QcChoice::Highest(0), known.view);
                Message::CheckpointShare { digest: rival.digest(), share, commit_proof }
            }
            Move::Forward(contents) => forward(self.requests.fresh(world, id, contents)),
            Move::Ping { epochs_ahead, views_ahead, declines } => {
                let peer_status = PeerStatus {
                    epoch: Epoch(epoch.0 + u64::from(epochs_ahead)),
                    checkpoint: if epochs_ahead == 0 { committee.checkpoint() } else { Hash::ZERO },
                    view: View(known.view.0 + u64::from(views_ahead)),
                    can_lead: !declines,
                    // The worst that it can claim.
                    can_vote: true,
                    delay_ms: u32::MAX,
                    clock: Time(0),
                    is_whole: true,
                    sync_ms: 0,
                    is_short_of_shards: false,
                    site: None,
                    floor: Default::default(),
                };
                Message::Ping(self.rng.seed(), peer_status)
            }
            Move::FetchBlocks { age, largest, ancestors } => {
                let newest = self.recent_block(age, largest)?;
                Message::FetchBlocks { epoch, newest, count: 1 + u64::from(ancestors) }
            }
            Move::Challenge => Message::Challenge { epoch, nonce: self.rng.seed() },
            Move::Lagging => Message::Lagging,
            Move::Frame { victim } => {
                let accusation = world.retired_key_accusation(self.setting.victim(victim))?;
                forward(Payload::new([&node_request(world, id, &accusation)?]))
            }
            Move::Repeat { kind, age, garbled } => {
                let message = self.recent.get(&kind)?.get(usize::from(age))?.clone();
                if garbled { self.garble(&message)? } else { message }
            }
        })
    }

    fn recent_block(&self, age: u8, largest: bool) -> Option<BlockRef> {
        let mut recent: Vec<_> = self.known.headers.iter().rev().take(RECENT_BLOCKS).collect();
        if largest {
            recent.sort_by_key(|(_, header)| std::cmp::Reverse(header.payload_len));
        }
        recent.get(usize::from(age)).map(|(block, _)| *block)
    }

    fn garble(&mut self, message: &Message) -> Option<Message> {
        let mut bytes = codec::encode(message);
        let at = self.rng.within(0..=bytes.len() as u64 - 1) as usize;
        bytes[at] ^= 1 << self.rng.within(0..=7);
        codec::decode(&bytes).ok()
    }
}

fn node_request(world: &World, id: MachineId, operation: &Operation) -> Option<Request> {
    let request = RequestId { sender: Sender::Node(world.member(id)?), sequence: Sequence(0) };
    Request::sign(
        world.network_id,
        &world.participants.banks[world.machines[id].bank].node,
        request,
        operation,
    )
    .ok()
}

fn forward(requests: Payload) -> Message {
    Message::Forward { requests, light: 0 }
}

/// Asks for all the entries, all the checkpoints, and the fullest chunk of the state.
fn requests_for_history(position: Position) -> Vec<Message> {
    let want = Want::Chunk(ChunkIndex::FIRST.sibling(CHUNK_DEPTH - 1), Held::default());
    vec![
        Message::FetchEntries { from: Position(1), through: position, under: position },
        Message::FetchCheckpoints { from: Epoch(0), limit: u8::MAX },
        Message::StateSync(StateSyncMessage::Ask { id: 0, at_least: Position(0), want }),
    ]
}
