//! The ledger's limits. They decide the outcomes of requests, so changing one changes the protocol.

use std::time::Duration;

use epochal_protocol::limits::{MAX_SEATS, MAX_SEATS_IN_VERSION_1};

/// The most members that can ever be admitted, including those that have left.
pub const MAX_MEMBERS: usize = 1 << 14;
/// The most governors that a genesis may name.
pub const MAX_GOVERNORS: usize = 64;
/// The most observers that one member may register.
pub const MAX_OBSERVERS: usize = 8;
/// The most separately timed parcels of one member's unbonding stake. A further parcel is merged with the
/// latest.
pub const MAX_UNBONDING: usize = 8;
/// The most approvals that one governor may have outstanding for motions not yet carried out.
pub const MAX_OPEN_APPROVALS: usize = 100;
/// How long an approval counts toward its motion.
pub const APPROVAL_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// The longest unbonding period that the governors can set, so that they cannot keep a leaver's stake for ever.
pub const MAX_UNBONDING_SECONDS: u64 = 366 * 24 * 60 * 60;
/// The most holds that can be open at once, whatever the members' quotas. It must be a power of two.
pub const MAX_OPEN_HOLDS: u64 = 1 << 24;
/// The part of that room which is divided evenly among all pairs of members.
pub const RESERVED_HOLDS: u64 = MAX_OPEN_HOLDS / 4;
/// The most holds that expire in one block. Any more wait for the next, oldest first.
pub const MAX_EXPIRIES_PER_BLOCK: usize = 512;
/// The most public archives that the ledger can name at once.
pub const MAX_ARCHIVES: usize = 8;
/// The longest location of a public archive.
pub const MAX_LOCATION_BYTES: usize = 255;
/// The most separate ranges of the log that the governors can waive. Ranges that touch are merged.
pub const MAX_WAIVED_RANGES: usize = 8;
/// For how long a payment can be returned. SEPA allows a recall for thirteen months.
pub const RETURN_PERIOD: Duration = Duration::from_secs(400 * 24 * 60 * 60);
/// For how long the ledger keeps the hash that the next proof of a payment must reach.
pub const PIN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// How many idempotency keys a sender may use. A member's clients share that many, and as many more as its quota of accounts.
pub const FREE_TAGS: u64 = 1 << 22;
/// How many key books a member's clients may open. Each comes to take 10 MiB of the state.
pub const MAX_KEY_BOOKS: u64 = 16;

/// The most members that can have a seat or ask for one, under a version of the protocol.
pub fn max_seats(version: u32) -> usize {
    if version == 1 { MAX_SEATS_IN_VERSION_1 } else { MAX_SEATS }
}
/// An epoch that outlasts its length by more than this counts toward no unbonding, and no change of key.
pub const MAX_OVERRUN: Duration = Duration::from_secs(60 * 60);
