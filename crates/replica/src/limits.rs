//! The bounds on a replica's queues and messages. State sync has its own, in `sync/state/limits.rs`.

use std::time::Duration;

use epochal_protocol::Entry;
pub(crate) use epochal_protocol::limits::WINDOW;

/// The largest encoded message between peers.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// Signatures in one job, so that no job holds a worker for long.
pub(crate) const CHECK_BATCH: usize = 1024;
/// One message that forwards requests to the leader.
pub(crate) const FORWARD_BYTES: usize = 256 << 10;
/// A leader's unchecked requests. One member may use all of it, until another claims its share.
pub(crate) const PROPOSAL_QUEUE_BYTES: usize = 64 << 20;
/// Answers and accusations that a leader keeps for one member, and that a block takes from the overdue lists.
pub(crate) const COSTLY_PER_BLOCK: usize = 4;
/// Overdue requests that every validator keeps for one node: so many of its own, and so many of its clients'.
pub(crate) const OVERDUE_REQUESTS: usize = 8;
/// How many entries a node may be behind and still answer a summons to the roll call. It replays them in a few seconds.
pub(crate) const SHORT_REPLAY: u64 = 500_000;

/// The number of pending blocks that could be evicted, and their payloads' bytes. Certified blocks do not count.
/// A payload that has been decoded takes up to three times its bytes.
pub(crate) const PENDING_BLOCKS: usize = 128;
pub(crate) const PENDING_BLOCK_BYTES: usize = 64 << 20;
/// Once nothing has committed for so many views, and a node holds so many bytes above its last commit, it takes no more
/// payloads that are not certified.
pub(crate) const VIEWS_ALWAYS_TAKEN: u64 = 4;
pub(crate) const UNCOMMITTED_BYTES: usize = 96 << 20;
/// Once nothing has committed for so many views, every leader proposes only empty blocks, one at a time, until something does.
pub(crate) const VIEWS_WITH_PAYLOADS: u64 = 16;
/// Two such blocks make a commit, so a node then takes no more of one view unless they are certified.
pub(crate) const BLOCKS_FOR_A_COMMIT: usize = 2;
/// For so many views a proposal is kept, as evidence against any rival of it.
pub(crate) const VIEWS_WITH_RIVALS: u64 = 64;
/// Blocks whose signatures are being checked at once.
pub(crate) const CHECKING_BLOCKS: usize = WINDOW as usize / 2;
/// Blocks that may wait for the executor. A vote on any block beyond these would need one of their results.
pub(crate) const RUNNING_BLOCKS: usize = 2 * WINDOW as usize;
/// Peers' requests that wait at one server. Each node key may have only a few of them.
pub(crate) const WAITING_PEER_REQUESTS: usize = 16 << 10;
/// Peers that wait to be asked for checkpoints. A member can have any number of keys in turn.
pub(crate) const CHECKPOINT_CLAIMS: usize = 4 << 10;
/// The most blocks that are sent for one request.
pub(crate) const FETCH_BLOCKS: u64 = 64;
/// The least rate at which blocks are served, to all peers together. It rises with that of the log.
pub(crate) const SERVED_BLOCKS_MIB_PER_SECOND: u32 = 16;
/// Verified QCs that are remembered, so that each is verified once.
pub(crate) const KNOWN_QCS: usize = 32;
/// Messages of the next epoch that are kept for it, from each peer, and their bytes in all.
pub(crate) const EARLY_MESSAGES: usize = 16;
pub(crate) const EARLY_BYTES: usize = 16 << 20;
/// Payloads that are carried over into the next epoch, and the weight of their requests in all. On a fast network that is as much
/// as it commits in the span of a handover. They go ahead of the first leader's fair queue, so this is also all that the last
/// leader can make it propose.
pub(crate) const CARRIED_PAYLOADS: usize = WINDOW as usize;
pub(crate) const CARRIED_BYTES: usize = 4 << 20;
pub(crate) const CARRIED_SPAN: Duration = Duration::from_millis(200);

/// Reads that are with the disk at once. The rest wait their turns.
pub(crate) const DISK_READS: usize = 512;
/// Calls that are taken up in one step, which is about a millisecond's work.
pub(crate) const CALLS_PER_STEP: usize = 256;
/// Reads that wait for a position.
pub(crate) const WAITING_READS: usize = 16 << 10;
/// Balances that the executor proves before a block gets a turn. Twice as many may be with it.
pub(crate) const BALANCE_BATCH: usize = 2048;
/// Reads of history that one node key may have waiting: eight ranges of a replay, one backfill and one page of checkpoints.
pub(crate) const READS_PER_PEER: usize = 10;
/// One page of the log, for a client or a peer.
pub(crate) const PAGE_BYTES: usize = 1 << 20;
/// Checkpoints in one answer.
pub(crate) const CHECKPOINT_PAGE: usize = 8;
/// The bytes of a replay's entries that may be with the executor. It fetches pages for some blocks while it runs one and hashes
/// two more, so this holds several of the largest.
pub(crate) const REPLAY_IN_FLIGHT_BYTES: usize = 16 << 20;
/// Those that are given to it at a time, and that are fetched ahead at least. The last must hold the largest block.
pub(crate) const REPLAY_STEP_BYTES: usize = 512 << 10;
pub(crate) const REPLAY_AHEAD_BYTES: usize = 16 << 20;
/// The most entries that are asked for at once, which are about a page of transfers. A server reads whole records for both ends
/// of a page, so smaller ones cost it several times what it sends.
pub(crate) const RANGE_ENTRIES: u64 = 4096;

/// What entries count for against these bounds: about the memory that they take.
pub(crate) fn bytes_of(entries: &[Entry]) -> usize {
    let requests = entries.iter().filter_map(Entry::request).map(|(request, _)| request.bytes().len());
    size_of_val(entries) + requests.sum::<usize>()
}

/// A fraction of a duration, for a constant whose reason is another constant.
pub(crate) const fn fraction(whole: Duration, parts: u32, of: u32) -> Duration {
    whole.saturating_mul(parts).checked_div(of).expect("no fraction is of zero parts")
}
