//! An example of each message, in `sdk/messages.json`. With `EPOCHAL_BLESS=1` the test writes that file.

use std::fmt::Debug;

use borsh::BorshSerialize;
use epochal_binding::messages::{
    Call, ClientMethod, Directory, Function, In, Key, KeyMethod, Make, Mark, Method, Out, Outbox, Path,
    ResolverMethod, Settings, TrustMethod, Waiting,
};
use epochal_binding::{Failure, Kind};
use epochal_protocol::codec::encode;
use epochal_protocol::{
    AccountId, CertifiedCheckpoint, ClientId, Conflict, Epoch, Hash, LogPage, MemberId, NetworkId, Outcome,
    PaymentId, Position, PublicKey, QueuedPayment, Receipt, Reference, RequestId, SavedTrust, Sender,
    Sequence, Time, Transfer,
};
use serde_json::{Map, Value};

use crate::{blob, in_sdk};

const NETWORK: NetworkId = NetworkId([7; 32]);
const SEED: [u8; 32] = [1; 32];
const SENDER: Sender = Sender::Client(ClientId(2));
const ACCOUNT: AccountId = AccountId(3);
const FROM: Position = Position(4);
const TRANSFER: Transfer =
    Transfer { from: ACCOUNT, to: AccountId(5), amount: 6, reference: Reference([8; 16]) };
const QUEUED: QueuedPayment = QueuedPayment { position: FROM, transfer: TRANSFER };

/// Each is named by its variant, and must have the number of its place in the list.
fn named<T: BorshSerialize + Debug>(variants: Vec<T>) -> Value {
    let mut all = Map::new();
    for (number, variant) in variants.iter().enumerate() {
        let name: String = format!("{variant:?}").chars().take_while(char::is_ascii_alphanumeric).collect();
        assert_eq!(usize::from(encode(variant)[0]), number, "{name}");
        all.insert(name, hex::encode(encode(variant)).into());
    }
    all.into()
}

fn path() -> Path {
    Path(b"/a".into())
}

fn bytes() -> Vec<u8> {
    vec![0xbb; 2]
}

fn calls() -> Vec<Call> {
    let (owner, payment) = (ClientId(2), PaymentId { position: FROM, index: 1 });
    let key = Key::Host { number: 9, public: PublicKey([1; 32]) };
    vec![
        Call::Open(Settings {
            endpoints: vec!["http://a:1".into()],
            digest: Some(Hash([9; 32])),
            trust_file: Some(path()),
            token: Some("t".into()),
            ca_file: None,
            follow_committee: true,
        }),
        Call::Submit { request: bytes() },
        Call::SubmitOnce {
            outbox: Outbox { folder: path(), network: NETWORK, sender: SENDER, key },
            idempotency_key: "k".into(),
            operation: bytes(),
            text_digest: None,
            until: Some(Time(9)),
        },
        Call::Receipt(RequestId { sender: SENDER, sequence: Sequence(9) }),
        Call::Balance(ACCOUNT),
        Call::Balances(vec![ACCOUNT]),
        Call::Sequences(SENDER),
        Call::MemberOf(owner),
        Call::Directory,
        Call::Currencies,
        Call::BusinessDays,
        Call::Accounts { owner, from: ACCOUNT },
        Call::Limits(ACCOUNT),
        Call::Queued(ACCOUNT),
        Call::RequestOf(payment),
        Call::PaymentProof(payment),
        Call::Log { from: FROM, limit: 9 },
        Call::Feed { owner, from: FROM },
        Call::Statement { account: ACCOUNT, from: FROM, limit: 9, reference: Some(TRANSFER.reference) },
        Call::ProvedStatement {
            account: ACCOUNT,
            since: Mark { position: FROM, postings: 1, last_line: Time(9) },
        },
        Call::Status,
        Call::Panic,
        Call::Search { account: ACCOUNT, reference: TRANSFER.reference },
    ]
}

fn functions(receipt: &Receipt, certified: &CertifiedCheckpoint) -> Vec<Function> {
    let (network, seed, head) = (NETWORK, SEED, certified.checkpoint.ledger_head);
    vec![
        Function::ReadProfile(path()),
        Function::CheckRequest { request: bytes() },
        Function::IsSigned { network, request: bytes() },
        Function::MessageToSign { network, body: bytes(), randomised: true },
        Function::Assemble { network, key: bytes(), message: bytes(), signature: bytes() },
        Function::ReferenceOf("k".into()),
        Function::EntryHash(receipt.entry.clone()),
        Function::CheckpointDigest(certified.checkpoint.clone()),
        Function::SetDigest(vec![TRANSFER]),
        Function::Seal {
            network,
            sender: SENDER,
            operation: bytes(),
            reason: Some("AC04".into()),
            text: bytes(),
            directory: Directory {
                overseer: None,
                members: vec![],
                removed: vec![],
                scheme: Default::default(),
            },
            banks: [MemberId(0), MemberId(1)],
        },
        Function::EncryptionKey { seed },
        Function::OpenDetails { seed, network, request: bytes() },
        Function::Proofs { page: bytes() },
        Function::VerifyEntries { proved: blob::<LogPage>("page in epoch 1").proved, head },
        Function::CheckEndpoint("http://a:1".into()),
        Function::DayOf { days: epochal_protocol::BusinessDays::in_utc(6), time: Time(9) },
    ]
}

fn kinds(receipt: &Receipt, ours: &CertifiedCheckpoint) -> Vec<Kind> {
    let parent = blob::<CertifiedCheckpoint>("checkpoint 0").checkpoint;
    vec![
        Kind::Unknown,
        Kind::Declined("WRONG_KEY".into()),
        Kind::SequenceTaken(receipt.clone().into()),
        Kind::CalledOff(receipt.clone().into()),
        Kind::KeyReused(receipt.entry.request().unwrap().0.clone()),
        Kind::Malformed,
        Kind::KeyUnusable,
        Kind::Seal,
        Kind::NoAccount,
        Kind::Disk(2),
        Kind::Invalid,
        Kind::Expired,
        Kind::Conflict(
            Conflict { parent, ours: ours.clone(), rival: blob("checkpoint 1 of a rival") }.into(),
        ),
        Kind::Renewed,
        Kind::Behind(Epoch(9)),
        Kind::Retired,
        Kind::Overruled,
        Kind::Diverges,
        Kind::OtherHistory,
    ]
}

fn all() -> Value {
    let (receipt, certified): (Receipt, CertifiedCheckpoint) =
        (blob("receipt in epoch 1"), blob("checkpoint 1"));
    let (id, question, now) = (1, 2, Some(Time(9)));
    let failure = Failure { message: "m".into(), kind: Kind::Unknown };
    serde_json::json!({
        "In": named(vec![
            In::Call { id, timeout_ms: 30_000, call: Call::Status },
            In::Cancel { id },
            In::Signed { question, signature: bytes() },
            In::NotSigned { question, why: "m".into() },
            In::Stop,
        ]),
        "Out": named(vec![
            Out::Answer { id, value: bytes() },
            Out::Receipt { id, entry: encode(&receipt.entry) },
            Out::Proof { page: bytes() },
            Out::Failed { id, failure: failure.clone() },
            Out::Sign { question, key: 9, message: bytes() },
            Out::Log { text: "m".into() },
            Out::Ended { failure },
        ]),
        "Call": named(calls()),
        "Key": named(vec![Key::Seed(SEED), Key::Host { number: 9, public: PublicKey([1; 32]) }]),
        "Kind": named(kinds(&receipt, &certified)),
        "Function": named(functions(&receipt, &certified)),
        "Make": named(vec![
            Make::SecretKey { seed: SEED, hedged: true },
            Make::KeyFile { path: path(), secret: None },
            Make::ModuleKey { uri: "pkcs11:".into(), secret: Some("s".into()) },
            Make::Resolver,
            Make::Trust(certified.checkpoint.clone()),
            Make::SavedTrust { path: path(), digest: None },
            Make::LoadedTrust(SavedTrust { pinned: certified.checkpoint.clone(), renewed_at: Time(9), heard: vec![] }),
        ]),
        "Method": named(vec![
            Method::Key(KeyMethod::Public),
            Method::Resolver(ResolverMethod::Waiting),
            Method::Trust(TrustMethod::Latest),
            Method::Client(ClientMethod::Seen),
        ]),
        "KeyMethod": named(vec![
            KeyMethod::Public,
            KeyMethod::Seed,
            KeyMethod::Sign { message: bytes() },
            KeyMethod::SignRequest { network: NETWORK, body: bytes() },
        ]),
        "ResolverMethod": named(vec![
            ResolverMethod::Follow(receipt.entry.clone()),
            ResolverMethod::Add(Waiting { payment: QUEUED, expires: Time(9), set: None, copies: 1 }),
            ResolverMethod::Forget(FROM),
            ResolverMethod::ForgetStopped(vec![(ACCOUNT, [0; 32])]),
            ResolverMethod::Learn { set: vec![QUEUED], outcome: Outcome::Done },
            ResolverMethod::Expire(Time(9)),
            ResolverMethod::Waiting,
            ResolverMethod::Find(vec![(ACCOUNT, 6)]),
        ]),
        "TrustMethod": named(vec![
            TrustMethod::Pinned,
            TrustMethod::Latest,
            TrustMethod::Held(Epoch(9)),
            TrustMethod::Check { now },
            TrustMethod::Update { certified: certified.into(), now },
            TrustMethod::VerifyCommit { proof: receipt.commit_proof, now },
            TrustMethod::Save(path()),
            TrustMethod::Merge(path()),
            TrustMethod::Saved,
        ]),
        "ClientMethod": named(vec![
            ClientMethod::Seen,
            ClientMethod::HasSeen(FROM),
            ClientMethod::Standing,
            ClientMethod::Resume { epoch: Epoch(9), position: FROM },
            ClientMethod::StillTrusts(Epoch(9)),
        ]),
    })
}

#[test]
fn each_message_is_encoded_as_the_hosts_expect() {
    let (file, text) = (in_sdk("messages.json"), serde_json::to_string_pretty(&all()).unwrap() + "\n");
    if std::env::var_os("EPOCHAL_BLESS").is_some() {
        std::fs::write(&file, &text).unwrap();
    }
    let saved: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert!(saved == all(), "change each host, and run this again with EPOCHAL_BLESS=1");
}
