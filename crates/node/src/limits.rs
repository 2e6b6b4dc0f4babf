//! The bounds and timeouts of the node process. None of them decides what is valid, so nodes need not agree on them.

use std::time::Duration;

use epochal_flow::CreditLimits;
pub use epochal_serving::limits::{ADMIN_STREAMS, CLIENT_KEEPALIVE, HANDSHAKE, RELOAD_PERIOD};

// Unauthenticated connections, on any port.
/// How long a caller that was refused has to read why, before its connection is closed.
pub const LINGER: Duration = Duration::from_secs(1);

// Peers.
/// What a link's socket may hold that it has yet to send. A vote cannot pass those bytes.
pub const LINK_UNSENT_BYTES: u32 = 64 << 10;
/// The most that is read from a link, or batched for writing to it, in one system call.
pub const LINK_BUFFER_BYTES: usize = 32 << 10;
/// The timeout of a TCP connection attempt. Longer ones are made beside those that time out.
pub const CONNECT: Duration = Duration::from_secs(2);
/// The first delay of the exponential back-off between attempts to dial a peer.
pub const FIRST_REDIAL: Duration = Duration::from_millis(50);
/// The cap on that back-off.
pub const LONGEST_REDIAL: Duration = Duration::from_secs(1);
/// The links from nodes that are not admitted, while the replica hears those.
pub const STRANGERS: usize = 8;
/// How long such a link lasts.
pub const STRANGER_VISIT: Duration = Duration::from_secs(30);
/// How long such a link is safe from others that dial, so that it has time to be asked and to answer.
pub const STRANGER_STAY: Duration = Duration::from_secs(2);
/// A quiet link is probed after this long, and is dead when nothing is acknowledged for twice as long.
pub const PEER_KEEPALIVE: Duration = Duration::from_secs(2);
/// A link that has had nothing to send for this long sends an empty frame.
pub const LINK_HEARTBEAT: Duration = Duration::from_secs(15);

// The cosigner.
/// The longest request or answer. A record of the largest committee fits, with every half that a cosigner may hold.
pub const COSIGNER_FRAME_BYTES: usize = 1 << 20;
/// Answers that may wait for one connection, and for the disk. Beyond that, requests are not read.
pub const COSIGNER_QUEUE: usize = 256;
/// A cosigner's connections of each kind: its node's, those that have yet to prove a key, and those to its admin port.
pub const COSIGNER_CONNECTIONS: usize = 64;
/// Either end closes a connection on which nothing has come for this long.
pub const COSIGNER_SILENCE: Duration = Duration::from_secs(10);
/// The timeout of a TCP connection attempt. The two machines are in one site.
pub const COSIGNER_CONNECT: Duration = Duration::from_secs(1);
/// The first delay of the exponential back-off between attempts to dial the cosigner.
pub const COSIGNER_FIRST_REDIAL: Duration = Duration::from_millis(10);
/// The cap on that back-off. It is short, since the node cannot vote meanwhile.
pub const COSIGNER_LONGEST_REDIAL: Duration = Duration::from_millis(200);

// Clients.
/// Credit for submissions, in units of one transfer. A connection's floor lets a light client in at once whatever the
/// others do, and its ceiling is enough for 100,000 transfers a second at over 500 ms of latency.
pub const WRITE_CREDIT: CreditLimits = CreditLimits { floor: 64, ceiling: 1 << 16, memory: 1 << 19 };
/// Credit for reads, in units of one balance.
pub const READ_CREDIT: CreditLimits = CreditLimits { floor: 0, ceiling: 256, memory: 1 << 15 };
/// Credit for checkpoints and status, in calls.
pub const CONTROL_CREDIT: CreditLimits = CreditLimits { floor: 8, ceiling: 8, memory: 1 << 15 };
/// A read of the log takes one unit for so many bytes that it may return.
pub const READ_UNIT_BYTES: usize = 8 << 10;
/// The longest that a stream of batches goes without a response while its caller waits, and otherwise.
pub const BUSY_HEARTBEAT: Duration = Duration::from_millis(250);
/// See [`BUSY_HEARTBEAT`]. It is also how long a unary call waits for credit.
pub const IDLE_HEARTBEAT: Duration = Duration::from_millis(900);
/// A response on a stream of batches is closed once it has about this many bytes.
pub const RESPONSE_BYTES: usize = 64 << 10;
/// A call with no reply after this long is told to retry, unless its stream has a heartbeat.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// The size assumed for a page of the log when credit is taken for it, and the target size of a statement's page.
pub const PAGE_BYTES: usize = 1 << 20;
/// The longest body of a call, or message of a stream. The largest signed request fits, in Base64.
pub const CALL_BYTES: usize = 96 << 10;
/// The most that a call's HTTP headers may take.
pub const HEADER_BYTES: usize = 16 << 10;
/// Concurrent HTTP/2 streams on one connection.
pub const STREAMS_PER_CONNECTION: u32 = 256;
/// Calls that a caller may make while nothing can be written to it. Most of so many it must have withdrawn.
pub const UNHEEDED_CALLS: u32 = 4 * STREAMS_PER_CONNECTION;
/// Refusals on one connection whose reasons may wait to be read. Further ones have only a status.
pub const UNREAD_REFUSALS: usize = 8;
/// What HTTP/2 lets a caller send on one connection ahead of what the node has read.
pub const CONNECTION_WINDOW_BYTES: u32 = 1 << 20;
/// The same for one stream. It is less, so that a stream which is not being read leaves room for the other calls.
pub const STREAM_WINDOW_BYTES: u32 = CONNECTION_WINDOW_BYTES / 8 * 7;
/// What an open call is charged beside its headers and body: its task, and the buffers of its codec.
pub const CALL_OVERHEAD_BYTES: usize = 16 << 10;
/// Memory that a credential is sure of, however many there are. A page of the log fits, in Base64.
pub const LEAST_CREDENTIAL_BYTES: usize = 2 << 20;
/// A credential is also sure of room for one response that is longer than this. Only the status can be, since it lists every
/// member that the governors have admitted.
pub const OUTSIZE_BYTES: usize = 3 << 19;
/// Connections that a credential is sure of: one in use, and one to replace it.
pub const LEAST_CREDENTIAL_CONNECTIONS: usize = 2;
/// How long the node waits for the rest of a call's body, or of one message on a stream.
pub const UNFINISHED_CALL: Duration = Duration::from_secs(20);
/// What a header is charged beside its name and value: its place in a parsed request.
pub const HEADER_OVERHEAD_BYTES: usize = 96;
/// How long the admin port waits for the replica before calling it stuck.
pub const ADMIN_TIMEOUT: Duration = Duration::from_secs(5);
/// How far back the console's plots go.
pub const SERIES_SECONDS: u64 = 300;

// Account statements.
/// The entries on a page of a statement or a feed, and the most that a caller can ask for instead.
pub const STATEMENT_ENTRIES: [usize; 2] = [100, 1_000];
/// A page of a statement or a feed is sent with what it has by then, which leaves time to encode it within [`REPLY_TIMEOUT`].
pub const PAGE_TIMEOUT: Duration = Duration::from_millis(4500);
/// The most accounts in one page of a client's list.
pub const LISTED_ACCOUNTS: usize = 1_000;
/// The most entries on a page whose entries have no receipts of their own.
pub const SHARED_PAGE_ENTRIES: usize = 8_192;
/// The longest that a call for a feed is held while there is nothing new.
pub const FEED_WAIT: Duration = Duration::from_secs(4);
/// Threads that may be reading the index, and how many of them one credential may have.
pub const STATEMENT_READERS: usize = 8;
/// See [`STATEMENT_READERS`].
pub const CREDENTIAL_READERS: usize = 2;
/// The entries that the pages which are being made for one credential may have between them.
pub const CREDENTIAL_PAGE_ENTRIES: usize = 2 * SHARED_PAGE_ENTRIES;
/// How long a call waits for the index to catch up.
pub const STATEMENT_TIMEOUT: Duration = Duration::from_millis(400);
/// For how many accounts, and how many feeds, a proof is held while the index is behind. Each takes two, of a few KiB.
pub const HELD_PROOFS: usize = 1024;
/// No page rests on a held proof that is older.
pub const HELD_PROOF_LIFE: Duration = Duration::from_secs(30);
/// The longest wait before a hole that could not be filled is tried again, as when its entries are in cold storage.
pub const LONGEST_HOLE_PAUSE: Duration = Duration::from_secs(60);
/// How often the index looks for work that nothing tells it of, such as history that has been fetched.
pub const INDEX_TICK: Duration = Duration::from_millis(250);
/// The most that the index's runs may take in memory, until they are filed.
pub const INDEX_MEMORY_BYTES: u64 = 96 << 20;
/// The index remembers the owners of so many new accounts, since the state's files show them only after a flush.
pub const INDEX_NEWEST_ACCOUNTS: usize = 1 << 18;
/// Each of the index's jobs gets one thread for every so many cores.
pub const CORES_PER_INDEX_THREAD: usize = 2;
/// How long an index that has failed waits before it tries again. The pause doubles with each failure.
pub const STATEMENT_FIRST_PAUSE: Duration = Duration::from_secs(2);
/// The longest such pause.
pub const STATEMENT_LONGEST_PAUSE: Duration = Duration::from_secs(600);

// The process.
/// The consensus links get one thread for every so many cores.
pub const CORES_PER_PEER_THREAD: usize = 4;
/// Clients' connections get one thread for every so many cores.
pub const CORES_PER_CLIENT_THREAD: usize = 3;
/// A block is hashed by one thread for every so many cores, its hasher included.
pub const CORES_PER_HASHING_THREAD: usize = 2;
/// Threads that each runtime may start for blocking work, which is that of account statements.
pub const BLOCKING_THREADS: usize = 16;
/// Time for a leader to step down after SIGTERM: a few round trips between continents.
pub const RESIGNATION: Duration = Duration::from_millis(500);
/// How long a stopping node waits for its async runtimes.
pub const SHUTDOWN: Duration = Duration::from_secs(5);
/// How long a stopping node waits for a thread that may be waiting for an archive.
pub const ARCHIVE_SHUTDOWN: Duration = Duration::from_secs(3);
/// The most cores that a node uses unless `threads` is set.
pub const DEFAULT_THREADS: usize = 8;

// Storage.
/// Threads that read history for clients. A credential uses one at a time.
pub const CLIENT_READERS: usize = 8;
/// How often an idle store runs its maintenance: closing segments, repairing, archiving and pruning.
pub const UPKEEP: Duration = Duration::from_secs(1);
/// The pause after the archive fails.
pub const ARCHIVE_RETRY: Duration = Duration::from_secs(15);
