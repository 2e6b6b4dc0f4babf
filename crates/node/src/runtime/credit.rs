//! Bounds the calls that are in flight to the replica.
//!
//! Each call holds credit from when it is read until its reply has been taken, and a connection that has none left is
//! not read. Memory that a call holds before and after that is bounded by `api::metering`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use epochal_flow::{CreditAccount, CreditGroup, CreditPool};
use epochal_protocol::Time;
use epochal_protocol::limits::MAX_REQUEST_BYTES;
use epochal_replica::{Call, ConnectionId};

use crate::limits;

/// Calls that share a pool of credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Submissions.
    Writes,
    /// Reads of the ledger and the log.
    Reads,
    /// Checkpoints and status. They are apart, or a flood would keep clients from the next epoch.
    Control,
}

impl Class {
    /// Every class, with its name in the metrics.
    pub const ALL: [(Self, &str); 3] =
        [(Self::Writes, "writes"), (Self::Reads, "reads"), (Self::Control, "control")];

    /// A call's class, and how many units of credit it takes.
    pub fn of(call: &Call) -> (Self, usize) {
        let page = |entries: usize| {
            let bytes = entries.saturating_mul(MAX_REQUEST_BYTES).min(limits::PAGE_BYTES);
            (Self::Reads, bytes.div_ceil(limits::READ_UNIT_BYTES))
        };
        match call {
            Call::Submit(request) => (Self::Writes, request.credit_units() as usize),
            Call::Log { limit, .. } => page(*limit),
            Call::Receipts(positions) => page(positions.len()),
            Call::Balance { .. } | Call::Receipt { .. } | Call::ReadIndex => (Self::Reads, 1),
            Call::Slot { .. } => (Self::Reads, 2),
            Call::Records { .. } => (Self::Reads, 16),
            Call::Directory { .. } => (Self::Reads, limits::PAGE_BYTES.div_ceil(limits::READ_UNIT_BYTES)),
            Call::Checkpoints { .. } | Call::Status | Call::OwnStatus | Call::Snapshot | Call::Turn(_) => {
                (Self::Control, 1)
            }
        }
    }
}

/// The node's pools. The replica sets the capacity of the one for writes.
pub struct Pools([Arc<CreditPool>; 3]);

/// One credential's part in each pool.
pub struct Groups {
    credential: u32,
    groups: [Arc<CreditGroup>; 3],
    connections_opened: AtomicU64,
}

/// One connection's account in each pool.
pub struct Accounts {
    /// The replica's name for the connection.
    pub connection: ConnectionId,
    accounts: [Arc<CreditAccount>; 3],
}

impl Groups {
    /// The groups of the credential with this number. Zero is the node's own.
    pub fn new(credential: u32) -> Self {
        Self { credential, groups: Default::default(), connections_opened: 0.into() }
    }
}

impl Default for Pools {
    fn default() -> Self {
        Self([
            CreditPool::new(limits::WRITE_CREDIT, 0),
            CreditPool::new(limits::READ_CREDIT, limits::READ_CREDIT.memory),
            CreditPool::new(limits::CONTROL_CREDIT, 0),
        ])
    }
}

impl Pools {
    /// The pool of one class.
    pub fn of(&self, class: Class) -> &CreditPool {
        &self.0[class as usize]
    }

    /// Opens the accounts of a new connection.
    pub fn accounts(&self, groups: &Groups) -> Accounts {
        let number = groups.connections_opened.fetch_add(1, Relaxed);
        Accounts {
            connection: ConnectionId { credential: groups.credential, number },
            accounts: std::array::from_fn(|class| self.0[class].account(&groups.groups[class])),
        }
    }
}

impl Accounts {
    /// The account of one class.
    pub fn of(&self, class: Class) -> &Arc<CreditAccount> {
        &self.accounts[class as usize]
    }
}

/// The monotonic time by which penalties run out.
pub fn now() -> Time {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    Time(0) + ORIGIN.elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_credentials_that_read_no_answers_leave_credit_for_other_readers() {
        let (pools, mut unread) = (Pools::default(), Vec::new());
        for groups in (1..=16).map(Groups::new) {
            for connection in (0..80).map(|_| pools.accounts(&groups)) {
                let account = connection.of(Class::Reads);
                while account.has_credit(now()) {
                    let mut charge = account.charge(1);
                    charge.park();
                    unread.push(charge);
                }
            }
        }
        assert!(pools.accounts(&Groups::new(99)).of(Class::Reads).has_credit(now()));
    }
}
