//! A run of messages to a whole replica. Headers and timeouts are signed after they are decoded, as a liar
//! would sign them, so that what lies behind the signature check is reached too.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::cosigning::InMemory;
use epochal_consensus::{Keyring, Pledge, SigningRecord, ViewCertificate};
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::*;
use epochal_replica::{
    Action, Event, Executor, ExecutorInput, ExecutorOutput, Message, PeerStatus, Recovered, RecoveredState,
    Replica, Setup, Shard, Task, TaskResult, Tuning,
};
use rand::SeedableRng;

use crate::decode;
use crate::network::{NETWORK, NOW, key_of, payment, sign};

/// Each message comes from the seat with that number. The replica has seat 0.
type Script = Vec<(u8, Message)>;

pub fn feed(bytes: &[u8]) {
    let Some(script) = decode::<Script>(bytes) else { return };
    let signing = Keyring::founding(NETWORK.checkpoint.clone(), NETWORK.voting_keys[0].clone());
    let (mut cosigner, mut replica, mut now) = (InMemory::enrolling(&signing), start(signing), NOW);
    replica.handle(now, Event::CosignerLink(true));
    let mut executor = Executor::default();
    for seat in 1..4 {
        deliver(&mut replica, &mut cosigner, &mut executor, now, Event::Connected(node_key(seat)));
    }
    for (from, message) in script.into_iter().take(24) {
        now = now + Duration::from_millis(u64::from(from / 4) * 20);
        deliver(
            &mut replica,
            &mut cosigner,
            &mut executor,
            now,
            Event::Message { from: node_key((from % 4).max(1)), message: signed(message) },
        );
    }
}

fn node_key(seat: u8) -> PublicKey {
    NETWORK.committee[SeatIndex(seat.into())].node_key
}

fn start(signing: (Keyring, SigningRecord)) -> Replica {
    let genesis = &NETWORK.checkpoint;
    let setup = Setup {
        site: None,
        node_key: key_of(Sender::Node(MemberId(0))),
        trust: epochal_replica::Trust::new(genesis.certified_by(QuorumSignature::NONE)).unwrap(),
        seeds: Vec::new(),
        tuning: Tuning::default(),
        rng: SeededRng::seed_from_u64(0),
        entropy: |_| (),
        pairing: Some(InMemory::pairing()),
    };
    let commit_proof = Some(CommitProof::Checkpoint(Arc::new(genesis.ledger_head)));
    let recovered = Recovered {
        signing: Some(signing),
        last_commit: commit_proof.clone(),
        state: Some(RecoveredState { ledger: NETWORK.ledger(), commit_proof, blocks: Vec::new() }),
        checkpoints: None,
        gaps: Vec::new(),
        evidence: Vec::new(),
        has_turn: false,
    };
    Replica::new(setup, recovered, NOW).unwrap()
}

/// Jobs, commands, pledges and the cosigner's part are done at once, and challenges are answered, so that the replica votes and leads.
fn deliver(replica: &mut Replica, cosigner: &mut InMemory, executor: &mut Executor, now: Time, event: Event) {
    let mut events = vec![event];
    while !events.is_empty() {
        events.drain(..).for_each(|event| replica.handle(now, event));
        for action in replica.advance(now) {
            match action {
                Action::Work(job) => events.push(Event::JobDone(job.run())),
                Action::Execute(command) => {
                    events.extend(execute(executor, now, ExecutorInput::Command(command)))
                }
                Action::Store(Task::Pledge(pledge)) => {
                    let Ok(signed) = Pledge::persist(vec![pledge], |_, _| Ok::<_, Infallible>(()));
                    events.push(Event::TaskDone(TaskResult::Signed(signed)));
                }
                Action::Send { to, message: Message::Challenge { epoch, nonce } } => {
                    let message = Message::Report { epoch, nonce, certificates: Vec::new() };
                    events
                        .extend(to.into_iter().map(|from| Event::Message { from, message: message.clone() }));
                }
                Action::Cosign(request) => events.extend(cosigner.exchange(&request).map(Event::Cosigned)),
                Action::Halt(reason) => panic!("a peer halted the replica: {reason}"),
                _ => {}
            }
        }
    }
}

/// Runs the executor until it has nothing more to do, and returns its reports.
fn execute(executor: &mut Executor, now: Time, input: ExecutorInput) -> Vec<Event> {
    let (mut inputs, mut reports) = (vec![input], Vec::new());
    while !inputs.is_empty() || executor.is_busy() {
        inputs.drain(..).for_each(|input| executor.handle(input));
        for output in executor.advance(now) {
            match output {
                ExecutorOutput::Report(report) => reports.push(Event::Report(report)),
                ExecutorOutput::Fetch(fetch) => inputs.push(ExecutorInput::Fetched(fetch.run())),
                ExecutorOutput::Hash(job) => inputs.push(ExecutorInput::Hashed(job.run())),
            }
        }
    }
    reports
}

fn signed(message: Message) -> Message {
    match message {
        Message::Block(Block { proposal, payload }) => {
            let header = Header {
                payload_hash: payload.hash(),
                payload_len: payload.bytes().len() as u32,
                ..proposal.header
            };
            Message::Block(Block { proposal: NETWORK.propose(header), payload })
        }
        Message::Shard(shard) => {
            Message::Shard(Shard { proposal: NETWORK.propose(shard.proposal.header), ..shard })
        }
        Message::Header(proposal) => Message::Header(Box::new(NETWORK.propose(proposal.header))),
        Message::Timeout { timeout: Timeout { seat, view, high, .. }, high_qc }
            if (1..4).contains(&seat.0) =>
        {
            let timeout = Timeout::sign(
                &NETWORK.committee,
                seat,
                &NETWORK.voting_keys[usize::from(seat.0)],
                view,
                high,
            );
            Message::Timeout { timeout, high_qc }
        }
        other => other,
    }
}

/// The first shard of two, which is the payload itself.
fn shard(header: &Header, payload: &Payload) -> Shard {
    let mut bytes = payload.bytes().to_vec();
    bytes.resize(bytes.len().next_multiple_of(2), 0);
    let mut tree = NewNodes::new(Frontier::default());
    [Domain::SHARD.hash(&bytes), Hash::ZERO].into_iter().for_each(|leaf| tree.push(leaf));
    let coding = Some(ErasureCoding { needed: 1, total: 2, root: tree.after().root() });
    let proof = RangeProof { before: Vec::new(), after: vec![Hash::ZERO] };
    Shard {
        audience: epochal_replica::Audience::EVERYONE,
        proposal: NETWORK.propose(Header { coding, ..header.clone() }),
        index: 0,
        bytes: bytes.into(),
        proof,
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    use Message::*;
    let (network, epoch) = (&*NETWORK, Epoch(1));
    let first_view =
        |ours: bool| (2..).map(View).find(|&view| (network.committee.leader(view).0 == 0) == ours).unwrap();
    let enter = |view: View| Certificate(ViewCertificate::Tc(Arc::new(network.tc(View(view.0 - 1)))));
    let payload = Payload::new(&[payment(network.id(), 0)]);
    let header = network.header(first_view(false), &payload);
    let block = Block(epochal_protocol::Block {
        proposal: network.propose(header.clone()),
        payload: payload.clone(),
    });
    let (commit_proof, root) =
        (network.certify(&network.vote_data()), Qc::root(&network.committee).into_inner());
    let (vote, close) = (network.vote(network.vote_data()), network.close());
    let theirs = PeerStatus {
        epoch,
        checkpoint: network.checkpoint.digest(),
        view: View(1),
        can_lead: true,
        is_whole: true,
        sync_ms: 0,
        is_short_of_shards: false,
        site: None,
        floor: Default::default(),
        can_vote: true,
        delay_ms: 0,
        clock: Time(0),
    };
    let (key, possession) = (network.voting_keys[1].public(), BlsSignature::ZERO);
    let answer = sign(
        network.id(),
        Sender::Node(MemberId(1)),
        0,
        &Operation::Answer { epoch, key, possession, newest_version: 1 },
    );
    let (from, under) = (Position(1), Position(5));
    let proved = ProvedEntries { entries: network.first_block.entries.clone(), proof: RangeProof::default() };
    let state_sync_ask =
        codec::decode(&[[0; 17].as_slice(), &[1, 0]].concat()).expect("a request for effects");

    let scripts = [
        vec![enter(header.view), block, FetchBlocks { epoch, newest: header.reference(), count: 2 }],
        vec![enter(header.view), Shard(shard(&header, &payload)), Wake],
        vec![
            enter(first_view(true)),
            Forward { requests: payload, light: 1500 },
            Answer(answer),
            Vote(vote.clone()),
        ],
        vec![
            Timeout { timeout: network.timeout(SeatIndex(1), View(1)), high_qc: root },
            Ping(1, theirs),
            Pong(Some(1), theirs),
        ],
        vec![
            Challenge { epoch, nonce: 1 },
            Report {
                epoch,
                nonce: 1,
                certificates: vec![ViewCertificate::Qc(Arc::new(commit_proof.clone()))],
            },
        ],
        vec![
            CheckpointShare { digest: close.digest(), share: vote.share, commit_proof },
            FetchCheckpoints { from: Epoch(0), limit: 2 },
        ],
        vec![
            Checkpoints(vec![Arc::new(network.certify(&close))]),
            Entries { from, under, proved: Some(proved) },
        ],
        vec![FetchEntries { from, through: under, under }, StateSync(state_sync_ask)],
    ];
    scripts
        .map(|script| codec::encode(&script.into_iter().map(|message| (5, message)).collect::<Script>()))
        .into()
}
