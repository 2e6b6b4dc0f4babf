//! A state that keeps changing, servers that each lag it by a little, and one client with a file in memory.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_ledger::{
    Effects, Held, MemoryPages, PAGE_BYTES, PageIndex, PageSource, RECORDS_PER_PAGE, State, Tip, page_hashes,
    state_root,
};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::*;
use epochal_storage::{EffectsMark, EffectsRun, SyncBegun, SyncProgress, SyncStart};
use rand::{RngExt, SeedableRng};

use crate::peers::member;
use crate::sync::state::message::StateSyncAnswer;
use crate::sync::state::work::StateSyncAction;
use crate::sync::state::{StateSyncClient, StateSyncMessage, StateSyncServer, StateSyncTuning};
use crate::{StateSyncResult, StateSyncTask};

pub const TICK: Duration = Duration::from_millis(20);
/// Accounts numbered above 2^32, with a hole below them.
const FAR_ACCOUNT: u64 = FIRST_ACCOUNT + (5 << 32);
/// The first address and the number of pages of each part of the state.
const PARTS: [(u64, u64); 3] = [(0, 40), (FIRST_ACCOUNT, 2000), (FAR_ACCOUNT, 300)];
pub const STATE_BYTES: u64 = 2340 * PAGE_BYTES as u64;

type Writes = Vec<(u64, [u8; 32])>;
type Block = (Writes, (Tip, CommitProof));

pub struct Server {
    pub key: PublicKey,
    pub serving: StateSyncServer,
    pub state: State,
    pub proven: (Tip, CommitProof),
    file: Arc<MemoryPages>,
    /// Each block's effects, with the mark before them.
    pub log: Vec<(EffectsMark, Effects)>,
    /// Commits, each of one or more blocks.
    unexecuted: VecDeque<Vec<Block>>,
    /// What it does to its answers.
    pub tamper: fn(StateSyncAnswer) -> Option<StateSyncAnswer>,
    /// It stops executing, and answers however recent a state is asked for.
    pub stale: bool,
    pub asked: usize,
}

pub struct Rig {
    pub now: Time,
    pub servers: Vec<Server>,
    pub state_sync: StateSyncClient,
    pub file: MemoryPages,
    pub light_client: LightClient,
    pub writes_per_block: usize,
    pub blocks_per_commit: usize,
    pub copied: Option<(Tip, CommitProof)>,
    tuning: StateSyncTuning,
    /// Runs ahead of the servers, to say what is certified.
    state: State,
    tip: Tip,
    rng: SeededRng,
    answers: Vec<(PublicKey, u64, StateSyncAnswer)>,
    /// What the client's store has recorded: its progress, and the effects that it has yet to apply.
    recorded: Option<SyncProgress>,
    unjoined: Vec<Vec<Effects>>,
    spans: VecDeque<(Position, Vec<Effects>)>,
}

pub fn key(number: u8) -> PublicKey {
    SecretKey::from_seed(&[number; 32]).public()
}

pub fn opening_pages() -> MemoryPages {
    let pages = MemoryPages::new();
    for (address, count) in PARTS {
        let first = PageIndex::of(address).0;
        (first..first + count).for_each(|page| pages.insert(PageIndex(page), &[page as u8 | 1; PAGE_BYTES]));
    }
    pages
}

fn open(file: &Arc<MemoryPages>) -> State {
    State::open(file.clone(), file.hashes(), 1 << 20, Position(0))
}

/// Each epoch has a committee of one, with a key of its own.
fn voting_key(epoch: Epoch) -> VotingSecret {
    VotingSecret::from_seed(&[epoch.0 as u8; 64])
}

fn checkpoint(ledger_head: LedgerHead, previous: Hash) -> Checkpoint {
    let voting_key = voting_key(ledger_head.epoch.next()).public();
    let seat =
        Seat { member: MemberId(0), stake: Stake(1), voting_key, node_key: key(0), address: "a:1".into() };
    Checkpoint {
        network: NetworkId::ZERO,
        ledger_head,
        next: vec![seat],
        next_version: 1,
        trusting_seconds: 3600,
        previous,
    }
}

fn certify<T: Certifiable>(subject: T, committee: &Committee) -> T::Certificate {
    let share = voting_key(committee.epoch()).share(&subject.message(committee));
    SignatureAggregator::new(subject)
        .add(committee, SeatIndex(0), &share, &mut BTreeSet::new())
        .unwrap()
        .into_inner()
}

pub fn vote_data(epoch: Epoch, ledger_head: LedgerHead) -> VoteData {
    let block = BlockRef { height: Height(1), id: BlockId::ZERO };
    VoteData { epoch, view: View(1), block, last: false, commits: Some(Commit { block, ledger_head }) }
}

impl Rig {
    pub fn new(tuning: StateSyncTuning, file: MemoryPages) -> Self {
        let (now, state) = (Time(1_000_000), open(&Arc::new(opening_pages())));
        let ledger_head = LedgerHead {
            epoch: Epoch(0),
            position: Position(0),
            time: now,
            log_root: Hash::ZERO,
            state_root: state.committed_root(),
            effects_hash: Hash::ZERO,
        };
        let tip = Tip { ledger_head, frontier: Frontier::default() };
        let server = |number| {
            let file = Arc::new(opening_pages());
            Server {
                key: key(number),
                serving: StateSyncServer::new(&tuning),
                state: open(&file),
                proven: (tip.clone(), CommitProof::Checkpoint(Arc::new(ledger_head))),
                file,
                log: Vec::new(),
                unexecuted: VecDeque::new(),
                tamper: Some,
                stale: false,
                asked: 0,
            }
        };
        let mut rig = Self {
            now,
            servers: (0..3).map(server).collect(),
            state_sync: StateSyncClient::new(key(9), &tuning, SyncStart::Resume, now),
            file,
            light_client: LightClient::new(checkpoint(ledger_head, Hash::ZERO)).unwrap(),
            writes_per_block: 0,
            blocks_per_commit: 1,
            copied: None,
            tuning,
            state,
            tip,
            rng: SeededRng::seed_from_u64(1),
            answers: Vec::new(),
            recorded: None,
            unjoined: Vec::new(),
            spans: VecDeque::new(),
        };
        rig.restart();
        rig
    }

    /// The client loses all but its file and what its store has recorded.
    pub fn restart(&mut self) {
        self.state_sync = StateSyncClient::new(key(9), &self.tuning, SyncStart::Resume, self.now);
        self.servers.iter().for_each(|server| self.state_sync.connected(server.key));
    }

    pub fn close_epoch(&mut self) {
        let closing = checkpoint(self.tip.ledger_head, self.light_client.latest().digest());
        assert_eq!(
            self.light_client.update(certify(closing, self.light_client.committee()), self.now),
            Ok(true)
        );
    }

    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let limit = self.now + Duration::from_secs(30);
        while !condition(self) {
            assert!(self.now < limit, "stuck at {:?}", self.state_sync.progress(self.now));
            self.tick();
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        self.run_until(|rig| rig.now >= end);
    }

    /// Ends with a file that has the certified root, or panics.
    pub fn finish(&mut self) {
        self.run_until(|rig| rig.copied.is_some());
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        if self.writes_per_block > 0 {
            let commit = Vec::from_iter((0..self.blocks_per_commit).map(|_| self.make_block()));
            self.servers.iter_mut().for_each(|server| server.unexecuted.push_back(commit.clone()));
        }
        for (peer, id, answer) in std::mem::take(&mut self.answers) {
            self.state_sync.answered(self.now, peer, id, answer, &self.light_client);
        }
        for action in self.state_sync.advance(self.now) {
            match action {
                StateSyncAction::Send(peer, StateSyncMessage::Ask { id, at_least, want }) => {
                    let Some(server) = self.servers.iter_mut().find(|server| server.key == peer) else {
                        continue;
                    };
                    server.asked += 1;
                    let at_least = if server.stale { Position(0) } else { at_least };
                    let refusal = server.serving.asked(self.now, member(9), key(9), id, at_least, want);
                    self.answers.extend(refusal.and_then(|refusal| server.carry_out(refusal)));
                }
                StateSyncAction::Send(_, message) => panic!("a client sent {message:?}"),
                StateSyncAction::Draft(..) => panic!("a client served"),
                StateSyncAction::Work(job) => self.state_sync.worked(self.now, job.run()),
                StateSyncAction::Store(task) => self.store(task),
            }
        }
        for (lag, server) in self.servers.iter_mut().enumerate() {
            server.catch_up(if self.writes_per_block > 0 { 2 * lag } else { 0 }, self.now);
            while let Some(action) = server.advance(self.now) {
                self.answers.extend(server.carry_out(action));
            }
        }
    }

    /// Some writes go to chunks that were empty.
    fn make_block(&mut self) -> Block {
        let mut write = |_| {
            let (first, pages) = PARTS[self.rng.random_range(0..PARTS.len())];
            (first + self.rng.random_range(0..(pages + 300) * RECORDS_PER_PAGE), self.rng.random())
        };
        let writes: Writes = (0..self.writes_per_block).map(&mut write).collect();
        writes.iter().for_each(|&(address, record)| self.state.put(address, record).unwrap());
        let (effects, state_root) = self.state.end_block();
        let Tip { ledger_head, frontier } = &mut self.tip;
        frontier.push(state_root, |_, _| ());
        *ledger_head = LedgerHead {
            epoch: self.light_client.committee().epoch(),
            position: ledger_head.position.next(),
            time: self.now,
            log_root: frontier.root(),
            state_root,
            effects_hash: effects.extend_hash(ledger_head.position, &ledger_head.effects_hash),
        };
        self.state.commit(ledger_head.position);
        let commit_proof = CommitProof::Commit(Arc::new(certify(
            vote_data(ledger_head.epoch, *ledger_head),
            self.light_client.committee(),
        )));
        (writes, (self.tip.clone(), commit_proof))
    }

    fn store(&mut self, task: StateSyncTask) {
        let read = |index| {
            let mut page = [0; PAGE_BYTES];
            self.file.read(index, &mut page).unwrap();
            page
        };
        let task_result = match task {
            StateSyncTask::Begin(start) => {
                self.unjoined.clear();
                if start != SyncStart::Resume {
                    (self.recorded, self.spans) = (None, VecDeque::new());
                }
                let pages = self.file.hashes().into_iter().map(|(page, _)| page..PageIndex(page.0 + 1));
                StateSyncResult::Begun(SyncBegun {
                    reach: Position(0),
                    file: pages.collect(),
                    floor: Position(0),
                    progress: self.recorded.clone(),
                    done_chunks: 0,
                    is_repair: false,
                })
            }
            StateSyncTask::Hash(chunk) => {
                let pages = chunk.pages(0);
                let pages: Vec<_> = (pages.start.0..pages.end.0).map(PageIndex).map(read).collect();
                StateSyncResult::Hashed(chunk, Held::new(page_hashes(&pages)))
            }
            StateSyncTask::Write(chunk, position) => {
                assert!(self.recorded.as_ref().is_some_and(|progress| progress.settled <= position));
                chunk.pages().for_each(|(index, page, _)| self.file.insert(index, page));
                StateSyncResult::Written
            }
            StateSyncTask::KeepEffects(effects) => {
                self.unjoined.push(effects);
                StateSyncResult::Recorded
            }
            StateSyncTask::Advance { progress, .. } => {
                self.spans
                    .push_back((progress.tail.position, self.unjoined.drain(..).rev().flatten().collect()));
                while let Some((_, effects)) =
                    self.spans.pop_front_if(|(until, _)| *until <= progress.settled)
                {
                    for (index, offset, word) in effects.iter().flat_map(|effects| effects.words()) {
                        if !progress.left.iter().any(|&(chunk, level)| chunk.pages(level).contains(&index)) {
                            let mut page = read(index);
                            page[offset..][..word.len()].copy_from_slice(&word);
                            self.file.insert(index, &page);
                        }
                    }
                }
                self.recorded = Some(progress);
                StateSyncResult::Recorded
            }
            StateSyncTask::Finish { tip, commit_proof } => {
                assert_eq!(state_root(self.file.hashes()), tip.ledger_head.state_root);
                assert_eq!(self.light_client.verify(&commit_proof, self.now), Ok(tip.ledger_head));
                self.copied = Some((tip, commit_proof));
                return;
            }
            StateSyncTask::Serve(..) | StateSyncTask::ReadEffects { .. } | StateSyncTask::Offer(..) => {
                panic!("a client served")
            }
            StateSyncTask::Salvage(_) => panic!("a client salvaged"),
        };
        self.state_sync.stored(self.now, task_result);
    }
}

impl Server {
    fn catch_up(&mut self, lag: usize, now: Time) {
        while self.unexecuted.len() > lag && !self.stale {
            for (writes, proven) in self.unexecuted.pop_front().unwrap() {
                writes.into_iter().for_each(|(address, record)| self.state.put(address, record).unwrap());
                let LedgerHead { position, effects_hash: hash, .. } = self.proven.0.ledger_head;
                self.log.push((EffectsMark { position, hash }, self.state.end_block().0));
                self.state.commit(proven.0.ledger_head.position);
                self.proven = proven;
            }
        }
        while let Some(flush) = self.state.flush(now) {
            self.file.write(&flush);
            self.state.flushed(flush.done());
        }
    }

    fn read_effects(&self, between: std::ops::Range<Position>, max_bytes: usize) -> Option<EffectsRun> {
        let (mut start, mut blocks, mut bytes) = (None, Vec::new(), 0);
        for (mark, effects) in self.log.iter().rev().filter(|(mark, _)| between.contains(&mark.position)) {
            bytes += effects.bytes();
            if bytes > max_bytes && start.is_some() {
                break;
            }
            start = Some(mark.hash);
            blocks.insert(0, (mark.position, effects.clone()));
        }
        Some(EffectsRun { start: start?, blocks })
    }

    pub fn advance(&mut self, now: Time) -> Option<StateSyncAction> {
        match self.serving.advance(now, Some((&self.proven.0, &self.proven.1)))? {
            StateSyncAction::Draft(request, index, held) => {
                let delivery = request.delivery(self.proven.1.clone(), self.state.size());
                Some(self.serving.drafted(
                    now,
                    request,
                    Some((self.state.draft_chunk(index, &held), delivery)),
                ))
            }
            action => Some(action),
        }
    }

    pub fn carry_out(&mut self, action: StateSyncAction) -> Option<(PublicKey, u64, StateSyncAnswer)> {
        match action {
            StateSyncAction::Send(_, StateSyncMessage::Answer { id, answer }) => {
                Some((self.key, id, (self.tamper)(answer)?))
            }
            StateSyncAction::Store(StateSyncTask::Serve(draft, delivery)) => {
                let answer = self.serving.served(Some(draft.finish().unwrap()), delivery);
                self.carry_out(answer)
            }
            StateSyncAction::Store(StateSyncTask::ReadEffects { requester, after, until, max_bytes }) => {
                let run = self.read_effects(after.position..until, max_bytes);
                let answer = self.serving.on_effects_read(Time(0), run, 0, requester);
                self.carry_out(answer)
            }
            other => panic!("a server asked for {other:?}"),
        }
    }
}
