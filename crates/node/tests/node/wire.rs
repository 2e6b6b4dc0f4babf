//! Pins what peers say to one another, in each wire version that this build speaks. If this fails, old and new nodes
//! cannot talk during an upgrade: add a version, as `src/p2p/wire/mod.rs` describes. `EPOCHAL_BLESS=1` writes a new
//! version's fixture, and never rewrites an old one. Delete the fixture of a version that was never released.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_consensus::ViewCertificate;
use epochal_ledger::{ChunkIndex, Held, MemoryPages, PAGE_BYTES, PageIndex, State};
use epochal_node::WIRE_VERSIONS;
use epochal_protocol::log_tree::{Frontier, RangeProof};
use epochal_protocol::*;
use epochal_replica::{
    Audience, Grievance, Message, PeerStatus, RelayPlan, Shard, StateSyncAnswer, StateSyncMessage, Want,
};
use epochal_storage::{EffectsMark, EffectsRun, SalvageOffer, SalvageWant};

use crate::solo::{key, voting_key};

fn hash(byte: u8) -> Hash {
    Hash([byte; 32])
}

/// For a type whose fields are private.
fn encoded_as<T: BorshDeserialize>(fields: impl BorshSerialize) -> T {
    codec::decode(&codec::encode(&fields)).unwrap()
}

/// Fields of one type have different values, so that swapping two shows.
fn samples() -> Vec<(&'static str, Message)> {
    let (network, epoch, view, time) = (NetworkId([1; 32]), Epoch(2), View(3), Time(4));
    let ledger_head = LedgerHead {
        epoch,
        position: Position(5),
        time,
        log_root: hash(6),
        state_root: hash(7),
        effects_hash: hash(8),
    };
    let block = |n: u8| BlockRef { height: Height(n.into()), id: BlockId([n + 1; 32]) };
    let vote_data = VoteData {
        epoch,
        view,
        block: block(9),
        last: true,
        commits: Some(Commit { block: block(11), ledger_head }),
    };
    let quorum = QuorumSignature { signers: vec![13], signature: BlsSignature([14; 48]) };
    let qc = Qc { vote_data, quorum: quorum.clone() };
    let (high, seat, signature) =
        (Rank { view: View(15), height: Height(16) }, SeatIndex(17), Signature([18; 64]));
    let timeout = Timeout { epoch, view, high, seat, signature, share: None };
    let tc = Tc::new(View(19), [timeout], qc.clone());
    let sums = TcTimeouts::Summed(vec![(high, vec![seat], BlsSignature([93; 48]))]);
    let summed = ViewCertificate::Tc(Tc { timeouts: sums, ..tc.clone() }.into());

    let id = RequestId { sender: Sender::Client(ClientId(20)), sequence: Sequence(21) };
    let request = Request::sign(network, &key(1), id, &Operation::Void).unwrap();
    let payload = Payload::new([&request]);
    let header = Header {
        epoch,
        view,
        height: Height(22),
        parent: BlockId([23; 32]),
        time,
        last: false,
        confirm: false,
        justify: qc.clone(),
        payload_hash: hash(24),
        payload_len: 25,
        coding: Some(ErasureCoding { needed: 26, total: 27, root: hash(28) }),
    };
    let proposal = Proposal { header, signature };
    let proof = RangeProof { before: vec![hash(29)], after: vec![hash(30)] };
    let shard = Shard {
        proposal: proposal.clone(),
        index: 31,
        bytes: vec![32, 33].into(),
        proof: proof.clone(),
        audience: Audience::Site("frankfurt".parse().unwrap()),
    };
    let plan = RelayPlan { sites: vec![("frankfurt".parse().unwrap(), vec![seat])], signature };

    let next = vec![Seat {
        member: MemberId(34),
        stake: Stake(35),
        voting_key: voting_key().public(),
        node_key: key(2).public(),
        address: "bank.example:7100".into(),
    }];
    let checkpoint =
        Checkpoint { network, ledger_head, next, next_version: 36, trusting_seconds: 37, previous: hash(38) };
    let share = voting_key().share(&checkpoint.message(&checkpoint.next_committee().unwrap()));
    let here = PeerStatus {
        epoch,
        checkpoint: hash(39),
        view,
        can_lead: true,
        is_whole: true,
        sync_ms: 0,
        is_short_of_shards: false,
        site: Some("frankfurt".parse().unwrap()),
        floor: Default::default(),
        can_vote: true,
        delay_ms: 72,
        clock: time,
    };
    let (from, through, under) = (Position(40), Position(41), Position(42));
    let content = Content::Request { request: request.clone(), outcome: Outcome::Done };
    let proved = Some(ProvedEntries { entries: vec![Entry { position: from, epoch, time, content }], proof });

    let ask = |want| Message::StateSync(StateSyncMessage::Ask { id: 43, at_least: from, want });
    let answer = |answer| Message::StateSync(StateSyncMessage::Answer { id: 44, answer });
    let chunk = encoded_as((vec![45u8], vec![46u8, 47], vec![hash(48)]));
    let run = EffectsRun { start: hash(1), blocks: vec![(through, encoded_as(vec![49u8, 50]))] };
    let (effects, frontier) = (Some(run.clone()), Frontier::new(1, vec![hash(51)]).unwrap());
    let mark = EffectsMark { position: under, hash: hash(62) };
    let equivocation = Equivocation::TwoCheckpoints(epoch, Box::new([(hash(70), share), (hash(71), share)]));
    vec![
        ("forward", Message::Forward { requests: payload.clone(), light: 1500 }),
        ("sum", Message::Sum(vote_data, qc.quorum.clone())),
        ("solicit", Message::Solicit(epoch, vote_data.view)),
        ("checkpoint-sum", Message::CheckpointSum { quorum: qc.quorum.clone(), commit_proof: qc.clone() }),
        ("overdue", Message::Overdue(payload.clone())),
        ("header", Message::Header(Box::new(proposal.clone()))),
        ("block", Message::Block(Block { proposal, payload })),
        (
            "planned-stripe",
            Message::Shard(Shard { audience: Audience::Planned(plan.into()), ..shard.clone() }),
        ),
        ("stripe", Message::Shard(shard)),
        ("vote", Message::Vote(Vote { vote_data, share })),
        ("certificate", Message::Certificate(ViewCertificate::Qc(qc.clone().into()))),
        ("timeout", Message::Timeout { timeout, high_qc: qc.clone() }),
        (
            "timeout-with-share",
            Message::Timeout { timeout: Timeout { share: Some(share), ..timeout }, high_qc: qc.clone() },
        ),
        ("summed-tc", Message::Certificate(summed.clone())),
        ("summed-report", Message::Report { epoch, nonce: 94, certificates: vec![summed] }),
        ("wake", Message::Wake),
        ("stand_in", Message::StandIn(StandIn { seat, signature })),
        ("backlog", Message::Backlog { epoch, view }),
        ("roll_call", Message::RollCall { epoch, position: Position(9) }),
        ("lagging", Message::Lagging),
        ("out-of-reach", Message::OutOfReach(vec![epochal_protocol::MemberId(92)])),
        ("who-stays", Message::WhoStays(93)),
        ("staying", Message::Staying(94)),
        ("ask-high-qc", Message::AskHighQc(95)),
        (
            "high-qc",
            Message::HighQc {
                nonce: 96,
                epoch: Epoch(97),
                rank: Rank { view: View(98), height: Height(99) },
            },
        ),
        ("fetch-remains", Message::FetchRemains { around: Position(100), time: Time(101) }),
        ("remains", Message::Remains { time: Time(102), block: vec![103, 104] }),
        ("relayers", Message::Relayers { epoch, seats: vec![seat] }),
        ("evidence", Message::Evidence(Box::new(Evidence { key: voting_key().public(), equivocation }))),
        ("answer", Message::Answer(request)),
        ("checkpoint-share", Message::CheckpointShare { digest: hash(52), share, commit_proof: qc.clone() }),
        ("ping", Message::Ping(53, here)),
        ("pong", Message::Pong(Some(54), here)),
        ("challenge", Message::Challenge { epoch, nonce: 55 }),
        ("report", Message::Report { epoch, nonce: 56, certificates: vec![ViewCertificate::Tc(tc.into())] }),
        ("fetch-blocks", Message::FetchBlocks { epoch, newest: block(57), count: 59 }),
        ("fetch-checkpoints", Message::FetchCheckpoints { from: epoch, limit: 60 }),
        ("checkpoints", Message::Checkpoints(vec![Arc::new(CertifiedCheckpoint { checkpoint, quorum })])),
        ("fetch-entries", Message::FetchEntries { from, through, under }),
        ("entries", Message::Entries { from, under, proved }),
        ("entries-not-now", Message::EntriesNotNow { from, under }),
        ("objection", Message::Objection { epoch, view, grievance: Grievance::Hearsay }),
        ("condition", Message::Condition { epoch, view, condition: encoded_as((true, false, 105u32)) }),
        ("want-chunk", ask(Want::Chunk(ChunkIndex::FIRST.sibling(1), Held::new(vec![hash(61)])))),
        ("want-effects", ask(Want::Effects(Some(mark)))),
        ("want-older-effects", ask(Want::OlderEffects(mark))),
        (
            "chunk",
            answer(StateSyncAnswer::Chunk {
                chunk,
                commit_proof: CommitProof::Commit(qc.into()),
                state_bytes: 63,
            }),
        ),
        (
            "effects",
            answer(StateSyncAnswer::Effects {
                effects,
                commit_proof: CommitProof::Checkpoint(ledger_head.into()),
                frontier,
            }),
        ),
        ("not-now", answer(StateSyncAnswer::NotNow)),
        ("gone", answer(StateSyncAnswer::Gone)),
        ("older-effects", answer(StateSyncAnswer::OlderEffects(run))),
        ("want-lost-effects", ask(Want::Salvage(SalvageWant::Effects { after: from, until: through }))),
        ("want-pages", ask(Want::Salvage(SalvageWant::Pages(ChunkIndex::FIRST, Held::new(vec![hash(64)]))))),
        (
            "offer",
            answer(StateSyncAnswer::Salvage(SalvageOffer {
                effects: vec![(from, encoded_as(vec![65u8, 66]))],
                pages: [(67, Box::new([68; _]))].into(),
                doubted: [67].into(),
            })),
        ),
    ]
}

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

#[test]
fn every_message_is_written_and_read_as_pinned() {
    for version in WIRE_VERSIONS {
        let line = |name: &str, message: &Message| {
            (version.encode)(message).map(|frame| format!("{name} {}\n", hex::encode(frame.body())))
        };
        let written: String = samples().iter().filter_map(|(name, message)| line(name, message)).collect();
        let fixture = format!("{FIXTURES}/wire-{}.txt", version.number);
        if std::env::var_os("EPOCHAL_BLESS").is_some() && !std::fs::exists(&fixture).unwrap() {
            std::fs::write(&fixture, &written).unwrap();
        }
        let pinned = std::fs::read_to_string(&fixture).expect("a new version needs a fixture");
        assert_eq!(written.lines().count(), pinned.lines().count());
        for (written, pinned) in written.split_inclusive('\n').zip(pinned.split_inclusive('\n')) {
            assert_eq!(written, pinned, "a message has changed; see the top of this file");
            let (name, bytes) = pinned.trim().split_once(' ').unwrap();
            let read = (version.decode)(&hex::decode(bytes).unwrap()).unwrap();
            assert_eq!(line(name, &read).unwrap(), pinned);
        }
    }
}

#[test]
fn the_two_newest_pinned_versions_are_spoken() {
    let number = |name: &str| name.strip_prefix("wire-")?.strip_suffix(".txt")?.parse::<u16>().ok();
    let files = std::fs::read_dir(FIXTURES).unwrap().map(|file| file.unwrap().file_name());
    let pinned: BTreeSet<_> = files.filter_map(|name| number(name.to_str()?)).collect();
    for number in pinned.into_iter().rev().take(2) {
        let is_spoken = WIRE_VERSIONS.iter().any(|version| version.number == number);
        assert!(is_spoken, "a node of wire version {number} could not connect; see the top of this file");
    }
}

#[test]
fn no_kind_of_message_lacks_a_sample() {
    let sampled: BTreeSet<_> = samples().iter().map(|(_, message)| codec::encode(message)[0]).collect();
    for tag in (0..=u8::MAX).filter(|tag| !sampled.contains(tag)) {
        let flaw = codec::decode::<Message>(&[tag]).unwrap_err().to_string();
        assert!(flaw.contains("Unexpected variant"), "there is a message with the tag {tag}");
    }
}

#[test]
fn a_peer_of_wire_9_gets_the_pages_of_a_chunk_as_they_are() {
    let file = Arc::new(MemoryPages::new());
    file.insert(PageIndex(0), &[7; PAGE_BYTES]);
    let state = State::open(file.clone(), file.hashes(), 0, Position(0));
    let packed = state.draft_chunk(ChunkIndex::FIRST, &Held::default()).finish().unwrap();
    let mut message = samples().into_iter().find(|(name, _)| *name == "chunk").unwrap().1;
    if let Message::StateSync(StateSyncMessage::Answer {
        answer: StateSyncAnswer::Chunk { chunk, .. }, ..
    }) = &mut message
    {
        *chunk = packed;
    }
    let has_page = [0, 1].map(|nth| {
        let frame = (WIRE_VERSIONS[nth].encode)(&message).unwrap();
        frame.body().windows(PAGE_BYTES).any(|bytes| bytes == [7; PAGE_BYTES])
    });
    assert_eq!(has_page, [true, false]);
}

#[test]
fn a_peer_of_wire_9_gets_every_objection_with_a_grievance_that_it_knows() {
    let last_byte = |grievance| {
        let frame =
            (WIRE_VERSIONS[0].encode)(&Message::Objection { epoch: Epoch(1), view: View(1), grievance });
        *frame.unwrap().body().last().unwrap()
    };
    assert_eq!([Grievance::TimedOut, Grievance::MissedBlocks, Grievance::Silence].map(last_byte), [5, 9, 5]);
}
