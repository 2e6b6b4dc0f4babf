//! The limits that decide validity. Every node must apply the same ones, so changing one changes the
//! protocol.

/// The most seats in a committee. Those who leave may have to sit beside those who join, so a thousand need room to spare.
pub const MAX_SEATS: usize = 1280;
/// The most seats that the ledger grants under version 1 of the protocol.
pub const MAX_SEATS_IN_VERSION_1: usize = 1024;
/// The longest term that a leader can be given.
pub const MAX_TERM_SECONDS: u32 = 3600;
/// The most transfers in one request.
pub const MAX_TRANSFERS: usize = 1024;
/// The most transfers in a request that has a key for each. The proof of a payment must have room for its entry.
pub const MAX_BOOKED_KEYS: usize = 256;
/// The largest encoded request.
pub const MAX_REQUEST_BYTES: usize = 48 << 10;
/// The largest payload of a block, both as it is encoded and by the weight of its requests.
pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;
/// How many times longer than their compact encoding a payload's requests may be. So bytes on the wire bound memory.
pub const MAX_EXPANSION: usize = 2;
/// The most requests in one block that take pairings to verify: answers to the roll call, and evidence.
pub const MAX_COSTLY_REQUESTS: usize = 8;
/// The most shards into which a payload may be coded.
pub const MAX_SHARDS: usize = 256;
/// The most bytes that relaying one shard to every seat may cost a validator.
pub const MAX_RELAY_BYTES: usize = 4 << 20;
/// No more seats than this count for that. A larger committee's relays serve only their own sites, or stop at those bytes.
pub const MAX_RELAY_SEATS: usize = 256;
/// How many blocks a leader may propose above the highest that is certified.
pub const WINDOW: u64 = 16;
/// The most bytes of payloads that one view may add to a chain. Validators vote for no block beyond that, so a longer turn
/// leaves no more to catch up with.
pub const MAX_VIEW_BYTES: usize = WINDOW as usize * MAX_PAYLOAD_BYTES;
/// The longest `host:port` of a validator.
pub const MAX_ADDRESS_BYTES: usize = 96;
/// The longest name of a member or a network.
pub const MAX_NAME_BYTES: usize = 64;
/// How far above its lowest unused sequence a sender may go: five seconds at 100,000 a second.
pub const SEQUENCE_WINDOW: u64 = 1 << 19;
/// A fence's sequence is a multiple of this, and less than twice this above the floor. That keeps its outcome to about 48 KiB.
pub const FENCE_STEP: u64 = 1 << 17;
/// Every fence's sequence is below this, so that no number of fences brings a floor near overflow.
pub const FENCES_END: u64 = 1 << 52;
/// The most currencies that a ledger can know.
pub const MAX_CURRENCIES: usize = 256;
/// The most decimals that a currency can have.
pub const MAX_DECIMALS: u8 = 18;
/// The longest that a hold may last: seven days.
pub const MAX_HOLD_SECONDS: u32 = 7 * 24 * 60 * 60;
/// The most API endpoints that one member may list.
pub const MAX_ENDPOINTS: usize = 4;
/// The largest encoding of one member's endpoints, with their certificates.
pub const MAX_ENDPOINTS_BYTES: usize = 7 << 10;
/// The longest URL of an endpoint.
pub const MAX_URL_BYTES: usize = 128;
/// The most settlement accounts that one member may list.
pub const MAX_SETTLEMENT_ACCOUNTS: usize = 64;
/// The most credentials that one member may list.
pub const MAX_CREDENTIALS: usize = 256;
/// How many of a member's latest revocations of credentials the ledger keeps.
pub const KEPT_REVOCATIONS: u64 = 4096;
/// After so many changes of its BIC, a member is given no other. Its last can still be taken away.
pub const MAX_BIC_CHANGES: usize = 128;
/// The most changes of the cut-off, past and to come.
pub const MAX_CUTOFF_CHANGES: usize = 1024;
/// The most indirect participants.
pub const MAX_PARTICIPANTS: usize = 4096;
/// The most accounts that one of them may have at once.
pub const MAX_PARTICIPANT_ACCOUNTS: usize = 8;
/// How often an account may ever be listed under one participant's BIC.
pub const MAX_ASSIGNMENTS_OF_A_BIC: usize = 32;
/// The same for all their BICs together.
pub const MAX_ASSIGNMENTS: usize = 16_384;
/// The most credentials that the overseer may have.
pub const MAX_OVERSEER_CREDENTIALS: usize = 4;
/// The most bytes of sealed details that one request may carry.
pub const MAX_DETAILS_BYTES: usize = 4 << 10;
/// The most queued payments that settle together.
pub const MAX_NETTED: usize = 512;
/// The most that one set may pay to one account, from version 3 of the protocol.
pub const MAX_NETTED_CREDIT: u64 = (1 << 63) - 1;
