//! What a host and the binding say to each other. Each is Borsh, so a variant's number is its place in its list.
//!
//! Each call's comment names the type of its answer. A request or an operation comes as bytes that are decoded with its call,
//! so that a malformed one fails no other. Add new variants at the end.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{
    AccountId, BusinessDays, CertifiedCheckpoint, Checkpoint, ClientId, CommitProof, Entry, Epoch, Hash,
    LedgerHead, MemberId, MemberListing, NetworkId, Outcome, Overseer, PaymentId, Position, ProvedEntries,
    PublicKey, QueuedPayment, Reference, RequestId, SavedTrust, Scheme, Sender, Time, Transfer,
};

use crate::Failure;

/// A file's name, in the system's own bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Path(pub Vec<u8>);

impl From<Path> for PathBuf {
    fn from(path: Path) -> Self {
        OsString::from_vec(path.0).into()
    }
}

impl From<PathBuf> for Path {
    fn from(path: PathBuf) -> Self {
        Self(path.into_os_string().into_vec())
    }
}

/// What a host [sends](crate::Core::send) to a core.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum In {
    /// Begins a call, which gets one [`Out::Answer`], [`Out::Receipt`] or [`Out::Failed`]. The host chooses an id that is not in
    /// use. Calls begin in the order in which they are sent, and those of one list before any leaves.
    Call { id: u64, timeout_ms: u64, call: Call },
    /// Gives a call up. It is then answered only if that was already on its way. A request that has left may still settle.
    Cancel { id: u64 },
    /// Answers [`Out::Sign`].
    Signed { question: u64, signature: Vec<u8> },
    /// Answers [`Out::Sign`] with why the key could not.
    NotSigned { question: u64, why: String },
    /// Closes the client. [`Out::Ended`] follows.
    Stop,
}

/// What a host [takes](crate::Core::take) from a core.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Out {
    /// A call's answer, of the type that the call names.
    Answer { id: u64, value: Vec<u8> },
    /// A call's verified receipt, as its `Entry`. The latest [`Self::Proof`] proves it.
    Receipt { id: u64, entry: Vec<u8> },
    /// A `LogPage` that proves the receipts that follow, until the next such page. [`Function::Proofs`] splits it.
    Proof { page: Vec<u8> },
    /// A call has no answer.
    Failed { id: u64, failure: Failure },
    /// Asks the [host's key](Key::Host) with that number for a plain Ed25519 signature. Sign on another thread than the one that
    /// takes, since the key may itself call the client.
    Sign { question: u64, key: u64, message: Vec<u8> },
    /// An error that fails no call, for the host's log.
    Log { text: String },
    /// The core has stopped or panicked. Nothing follows, and every call that is open or is made later fails so.
    Ended { failure: Failure },
}

/// A call to the network. "A receipt" is an [`Out::Receipt`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Call {
    /// Opens the core's one client, and gives the `NetworkId`. It must have been answered before any other call.
    Open(Settings),
    /// A receipt.
    Submit { request: Vec<u8> },
    /// A receipt. `text_digest` is what [`Function::Seal`] gave with the operation, if it is sealed.
    SubmitOnce {
        outbox: Outbox,
        idempotency_key: String,
        operation: Vec<u8>,
        text_digest: Option<Hash>,
        until: Option<Time>,
    },
    /// A receipt, or an empty answer if several validators know of none.
    Receipt(RequestId),
    /// A [`Balance`](crate::Balance).
    Balance(AccountId),
    /// A `Vec<Balance>`, in the same order.
    Balances(Vec<AccountId>),
    /// The floor and the next `Sequence`.
    Sequences(Sender),
    /// A `MemberId`.
    MemberOf(ClientId),
    /// A [`Directory`].
    Directory,
    /// A [`Listing`](crate::Listing) of each currency's `Record`.
    Currencies,
    /// The [`BusinessDays`].
    BusinessDays,
    /// A `Listing` of `(AccountId, Record)`.
    Accounts { owner: ClientId, from: AccountId },
    /// The account's [`Limits`](crate::Limits).
    Limits(AccountId),
    /// A `Listing` of [`Waiting`].
    Queued(AccountId),
    /// An `Option<Request>`.
    RequestOf(PaymentId),
    /// An `Operation`.
    PaymentProof(PaymentId),
    /// A `Vec<Entry>` that is not empty. A limit of 0 is none.
    Log { from: Position, limit: u32 },
    /// A page of [`Entries`](crate::Entries).
    Feed { owner: ClientId, from: Position },
    /// A page of [`Lines`](crate::Lines).
    Statement { account: AccountId, from: Position, limit: u32, reference: Option<Reference> },
    /// A [`Statement`](crate::Statement).
    ProvedStatement { account: AccountId, since: Mark },
    /// One node's status, as the bytes of its JSON.
    Status,
    /// Panics in one of the client's tasks, so that a host can test that it survives. A release refuses it.
    Panic,
    /// A `Listing` of the entries that moved the account's money under that reference. That none is left out is one node's word.
    Search { account: AccountId, reference: Reference },
}

/// A profile, with the credential's text in place of its file.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Settings {
    pub endpoints: Vec<String>,
    pub digest: Option<Hash>,
    pub trust_file: Option<Path>,
    pub token: Option<String>,
    pub ca_file: Option<Path>,
    pub follow_committee: bool,
}

/// One sender's outbox. The calls that name equal ones share it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Outbox {
    pub folder: Path,
    pub network: NetworkId,
    pub sender: Sender,
    pub key: Key,
}

/// What an outbox signs with.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Key {
    /// A secret key.
    Seed([u8; 32]),
    /// Any other, a module's included. The core asks for each signature with [`Out::Sign`].
    Host { number: u64, public: PublicKey },
}

/// Where a statement begins or ends.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Mark {
    pub position: Position,
    pub postings: u64,
    pub last_line: Time,
}

/// The members' listings.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Directory {
    pub overseer: Option<Overseer>,
    pub members: Vec<MemberListing>,
    pub removed: Vec<MemberId>,
    pub scheme: Scheme,
}

/// A payment in the queue.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Waiting {
    pub payment: QueuedPayment,
    pub expires: Time,
    pub set: Option<Hash>,
    pub copies: u32,
}

/// What [`compute`](crate::compute) takes. "Bytes" are the whole answer, with no length before them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Function {
    /// A [`ProfileRead`](crate::ProfileRead). It reads files.
    ReadProfile(Path),
    /// Nothing. It fails unless the request is well formed.
    CheckRequest { request: Vec<u8> },
    /// A `bool`.
    IsSigned { network: NetworkId, request: Vec<u8> },
    /// The bytes that a host's own key must sign for a request's body. A `Signer` has it `randomised`, so that no other makes
    /// the same request. The body may then have a deadline, but no nonce.
    MessageToSign { network: NetworkId, body: Vec<u8>, randomised: bool },
    /// The bytes of the request with that message. It fails unless the signature verifies.
    Assemble { network: NetworkId, key: Vec<u8>, message: Vec<u8>, signature: Vec<u8> },
    /// The `Reference` of an idempotency key.
    ReferenceOf(String),
    /// A `Hash`.
    EntryHash(Entry),
    /// A `Hash`.
    CheckpointDigest(Checkpoint),
    /// The `Hash` that names a deal.
    SetDigest(Vec<Transfer>),
    /// The `Operation` with its details, and then the text's digest as an `Option<Hash>`.
    Seal {
        network: NetworkId,
        sender: Sender,
        operation: Vec<u8>,
        reason: Option<String>,
        text: Vec<u8>,
        directory: Directory,
        banks: [MemberId; 2],
    },
    /// The `EncryptionKey` that is derived from a secret key.
    EncryptionKey { seed: [u8; 32] },
    /// The bytes of the sealed text.
    OpenDetails { seed: [u8; 32], network: NetworkId, request: Vec<u8> },
    /// For the page of an [`Out::Proof`]: its `CommitProof`, its first `Position`, and a `Vec` with the bytes of each entry's own
    /// `RangeProof`.
    Proofs { page: Vec<u8> },
    /// Nothing. It fails unless the entries are proved under that head.
    VerifyEntries { proved: ProvedEntries, head: LedgerHead },
    /// Nothing. It fails unless a client could use this URL.
    CheckEndpoint(String),
    /// The `Date` of the business day that a time is in, and then the `Time` at which that ends.
    DayOf { days: BusinessDays, time: Time },
}

/// What an [`Object`](crate::Object) is made from.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Make {
    /// A key. If it is `hedged`, no other object makes the same signatures.
    SecretKey { seed: [u8; 32], hedged: bool },
    /// The key in a file. With no secret, the passphrase is read from `$EPOCHAL_PASSPHRASE_FILE`.
    KeyFile { path: Path, secret: Option<String> },
    /// The key that a `pkcs11:` URI names. It cannot be used in a forked child.
    ModuleKey { uri: String, secret: Option<String> },
    /// A resolver with an empty queue.
    Resolver,
    /// A light client that starts from this checkpoint.
    Trust(Checkpoint),
    /// The light client in a trust file, which must be able to take the digest.
    SavedTrust { path: Path, digest: Option<Hash> },
    /// A light client that verifies again what another has [saved](TrustMethod::Saved).
    LoadedTrust(SavedTrust),
}

/// What an [`Object`](crate::Object) is asked. An object of another kind refuses it.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Method {
    Key(KeyMethod),
    Resolver(ResolverMethod),
    /// For a light client, and for [a core's client](crate::Core::client).
    Trust(TrustMethod),
    /// For a core's client.
    Client(ClientMethod),
}

/// What a key does. A module's may block.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum KeyMethod {
    /// The `PublicKey`.
    Public,
    /// The 32 secret bytes. A module's key refuses it.
    Seed,
    /// The plain Ed25519 `Signature` of exactly these bytes.
    Sign { message: Vec<u8> },
    /// The bytes of the request with this body. It fails if no ledger could accept that. A module's key refuses it, since it
    /// is used like any other [key of the host's](Function::MessageToSign).
    SignRequest { network: NetworkId, body: Vec<u8> },
}

/// The methods of [`epochal_client::resolver::Resolver`]. Only the last two give anything.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum ResolverMethod {
    Follow(Entry),
    Add(Waiting),
    Forget(Position),
    /// Each account comes as its record.
    ForgetStopped(Vec<(AccountId, Record)>),
    Learn {
        set: Vec<QueuedPayment>,
        outcome: Outcome,
    },
    Expire(Time),
    /// A `Vec<Waiting>`.
    Waiting,
    /// A `Vec<QueuedPayment>`, for these balances.
    Find(Vec<(AccountId, u64)>),
}

/// What a light client does. A time of `None` is the system clock's.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum TrustMethod {
    /// A `Checkpoint`.
    Pinned,
    /// A `Checkpoint`.
    Latest,
    /// An `Option<Checkpoint>`.
    Held(Epoch),
    /// Nothing. It fails once trust has expired or met a conflict.
    Check { now: Option<Time> },
    /// Whether it moved on, as a `bool`. A client's may block on its trust file.
    Update { certified: Box<CertifiedCheckpoint>, now: Option<Time> },
    /// The `LedgerHead` that the proof makes final.
    VerifyCommit { proof: CommitProof, now: Option<Time> },
    /// Nothing. It replaces the file's trust, which is a renewal. It blocks.
    Save(Path),
    /// Nothing. It adds to the file, and a light client that is no client's takes in what the file holds. It blocks.
    Merge(Path),
    /// A `SavedTrust`.
    Saved,
}

/// What a client says without the network.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum ClientMethod {
    /// The `Position` that a read would now have to reach. It reads the position's file.
    Seen,
    /// Nothing. It raises that position for good.
    HasSeen(Position),
    /// The `Epoch` and the `Position` that it has verified, and then the `Epoch` of its latest checkpoint. It fails once trust has
    /// expired or met a conflict.
    Standing,
    /// Nothing. It takes over the first two of those from an earlier client.
    Resume { epoch: Epoch, position: Position },
    /// Nothing. It fails unless an answer may still be shown whose call began when this was the latest checkpoint's epoch.
    StillTrusts(Epoch),
}
