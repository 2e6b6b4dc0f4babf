//! The bounds and delays of the transport and of trust. Those of flow control are in [`crate::policy::limits`], and
//! those of polls in [`crate::vouching::limits`].

use std::time::Duration;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Stands for any longer deadline, which a clock might not hold.
pub const MAX_DEADLINE: Duration = Duration::from_secs(365 * 86_400);
/// A message is closed once its calls take this many bytes. The largest request then still fits in a node's limit.
pub const BATCH_BYTES: usize = 32 << 10;
/// One answer: twice a page. An item of two bytes takes over a hundred once it is decoded.
pub const MAX_ANSWER_BYTES: usize = 2 << 20;
/// A node's status, which lists every member. It has no such items.
pub const MAX_STATUS_BYTES: usize = 32 << 20;
/// The calls that one response on a stream may answer. No node grants credit for more.
pub const MAX_REPLIES: usize = 1 << 16;
/// The characters that are kept of a validator's message.
pub const MAX_MESSAGE_CHARS: usize = 500;
/// The accounts in one page of a client's list, as an honest node sends it. Each costs a proved read.
pub const MAX_LISTED_ACCOUNTS: usize = 1_000;
/// The entries in a page of a statement or a feed, as an honest node sends it unless they are large.
pub const PAGE_ENTRIES: usize = 100;
/// What a reader asks for once a page has shown that there is more.
pub const LONG_PAGE_ENTRIES: u32 = 1_000;
/// The same if the entries share one proof.
pub const SHARED_PAGE_ENTRIES: u32 = 8_192;
/// A page that an honest node has cut short for its size has far more bytes than this.
pub const SCANT_PAGE_BYTES: usize = 32 << 10;
/// While a page of at least this size is verified, the next is read ahead.
pub const LARGE_PAGE_BYTES: usize = 256 << 10;
/// A page that was read ahead is not used if it was asked for longer ago than this.
pub const READ_AHEAD_LIFE: Duration = ms(1_000);
/// A reader tries another endpoint once it has had so many pages, and has waited so long for them.
pub const TRIAL_PAGES: usize = 4;
pub const TRIAL_GAP: Duration = ms(1_000);
pub const TRIAL_TIMEOUT: Duration = ms(15_000);
/// The endpoints that are asked in a trial for which the reader waits, so that a silent one does not hold it up.
pub const FIRST_TRIAL_WIDTH: usize = 3;
/// The least time for which the winner of a trial is asked alone.
pub const HEAD_START: Duration = ms(1_000);
/// Readers of pages whose rates are remembered.
pub const MAX_READERS: usize = 1_024;
/// One response on a stream of batches. A node closes one at about 64 KiB, and a Byzantine validator must not be allowed
/// much more.
pub const MAX_BATCH_RESPONSE_BYTES: usize = 1 << 20;
/// For how long what a validator said also explains the delay of calls that begin later.
pub const REASON_LIFE: Duration = ms(6_000);
/// Connections that are kept for unary calls, beside the first endpoint's and those that streams use.
pub const SPARE_CONNECTIONS: usize = 2;
pub const CONNECT_TIMEOUT: Duration = ms(3_000);
pub const KEEP_ALIVE: Duration = ms(10_000);
/// No ping is sent until TLS has been set up, so that needs a deadline of its own.
pub const HANDSHAKE_TIMEOUT: Duration = ms(10_000);
/// For a call that the SDK makes on its own account: a health check, or a page of checkpoints.
pub const BACKGROUND_TIMEOUT: Duration = crate::vouching::limits::CALL_TIMEOUT;

/// Validators beyond the first that are asked which sequences are used, and the time that they get.
pub const SECOND_OPINIONS: usize = 2;
pub const SECOND_OPINION_TIMEOUT: Duration = ms(500);
/// Commit proofs whose verification is remembered.
pub const COMMIT_PROOFS: usize = 512;
/// An endpoint that could not be asked whether it holds a log is left alone for this long, and so is a log that too few hold.
pub const HOLDER_PAUSE: Duration = ms(500);
/// For how long the profile's endpoints alone are asked to consult a quorum, before a large committee's are too.
pub const READ_INDEX_HEDGE: Duration = ms(300);
/// How long a poll waits for the directory, which is then read in the background.
pub const DIRECTORY_WAIT: Duration = ms(1_000);
/// A poll fetches the latest checkpoint from each endpoint only if it has no more seats than this, at about 200 bytes each.
pub const SHORT_CHECKPOINT_SEATS: usize = 64;
/// The epochs by which one call follows checkpoints back from those that are trusted.
pub const ANCESTOR_STRIDE: u64 = 128;
/// Endpoints that are asked at once for a first checkpoint, and the time that each gets.
pub const DISCOVERY_WIDTH: usize = 16;
pub const DISCOVERY_TIMEOUT: Duration = ms(15_000);
/// How soon a conflict that could not be saved is tried again.
pub const SAVE_RETRY: Duration = ms(1_000);
/// A follower starts its call afresh this often while the log is quiet.
pub const FOLLOW_ROUND: Duration = ms(10_000);
