//! The ledger's own limits. They decide outcomes, so they must be the same everywhere.

use std::time::Duration;

/// Members ever admitted, leavers included.
pub const MAX_MEMBERS: usize = 1 << 14;
pub const MAX_GOVERNORS: usize = 64;
/// Observers of one member.
pub const MAX_OBSERVERS: usize = 8;
/// Separately timed parcels of one member's unbonding stake. One more is merged into the latest.
pub const MAX_UNBONDING: usize = 8;
/// One governor's approvals of motions that have not been carried out.
pub const MAX_OPEN_APPROVALS: usize = 100;
/// For how long an approval counts.
pub const APPROVAL_LIFETIME: Duration = Duration::from_secs(7 * 24 * 60 * 60);
