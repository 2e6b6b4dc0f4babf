//! Divides the limit on open files, so that no number of connections leaves the store without a descriptor.

use crate::limits;

/// How many connections of each kind a process may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Descriptors {
    /// Those that are in their handshakes, on the peer port and again on the API's. Each port's lobby has as many again.
    pub pending: usize,
    /// Those to the admin port.
    pub admin: usize,
    /// Those that have shown a credential.
    pub clients: usize,
    /// Those that credentials may have beyond that, since each is sure of a few however many are listed.
    pub assured: usize,
}

/// Raises the process's limit on open files as far as it may, and returns it.
pub fn raise_limit() -> usize {
    let limit = rlimit::increase_nofile_limit(u64::MAX).or_else(|error| {
        tracing::warn!(%error, "cannot raise the limit on open files");
        rlimit::Resource::NOFILE.get_soft()
    });
    limit.map_or(usize::MAX, |limit| limit.try_into().unwrap_or(usize::MAX))
}

impl Descriptors {
    /// Raises the process's limit as far as it may, and divides that.
    pub fn claim(max_clients: usize) -> Self {
        let limit = raise_limit();
        let descriptors = Self::divide(limit, max_clients);
        if descriptors.clients < max_clients {
            let clients = descriptors.clients;
            tracing::warn!(
                limit,
                clients,
                "the limit on open files leaves room for fewer than `max_clients`"
            );
        }
        descriptors
    }

    /// Divides a given limit.
    pub fn divide(limit: usize, max_clients: usize) -> Self {
        let reserved = (limit / 2).min(limits::RESERVED_DESCRIPTORS);
        let sockets = limit - reserved;
        let pending = (sockets / 12).clamp(1, limits::PENDING_CONNECTIONS);
        let admin = pending.min(limits::ADMIN_CONNECTIONS);
        // A quarter more covers the sockets that are being closed.
        let room = sockets.saturating_sub((2 * pending + admin) * 5 / 4 + 2 * pending);
        let clients = room.clamp(1, max_clients);
        // Where no room is left, the store can spare a sixteenth of its own.
        Self { pending, admin, clients, assured: room.saturating_sub(clients).max(reserved / 16) }
    }
}

#[test]
fn a_low_limit_costs_connections_and_leaves_the_store_its_half() {
    let usual = |assured| Descriptors {
        pending: limits::PENDING_CONNECTIONS,
        admin: limits::ADMIN_CONNECTIONS,
        clients: 8192,
        assured,
    };
    assert_eq!([20_000, 65_536].map(|limit| Descriptors::divide(limit, 8192)), [896, 46_432].map(usual));
    for limit in [256, 1024, 4096] {
        let Descriptors { pending, admin, clients, assured } = Descriptors::divide(limit, 8192);
        assert!(
            (2 * pending + admin) * 9 / 8 + 2 * pending + 3 + clients <= limit / 2 && clients > limit / 4
        );
        assert_eq!(assured, limit / 32);
    }
}
