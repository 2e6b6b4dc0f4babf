//! How busy each resource has been.

use std::fmt;
use std::time::Duration;

use epochal_replica::Lane;

use super::runtime::{Runtime, Thread};
use crate::{MachineId, World};

/// Something that can be the bottleneck: a node's threads of one kind, or a part of its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    /// The thread that runs the replica.
    Ordering,
    /// The thread that owns the ledger.
    Executor,
    /// The thread that hashes large blocks.
    Hasher,
    /// The threads that run jobs.
    Workers,
    /// The thread that carries consensus traffic.
    Peers,
    /// The threads that serve clients, and carry bulk traffic.
    Api,
    /// The processor time of the log lane.
    LogLane,
    /// The processor time of the read lane.
    ReadLane,
    /// The processor time of the background lane.
    BackgroundLane,
    /// The host's cores.
    Cores,
    /// The host's link, outward.
    Egress,
    /// The host's link, inward.
    Ingress,
    /// The host's disk.
    Disk,
}

impl Resource {
    /// Those that are a node's threads.
    pub const THREADS: [Self; 9] = [
        Self::Ordering,
        Self::Executor,
        Self::Hasher,
        Self::Workers,
        Self::Peers,
        Self::Api,
        Self::LogLane,
        Self::ReadLane,
        Self::BackgroundLane,
    ];
    /// Those that the nodes of a host share.
    pub const SHARED: [Self; 4] = [Self::Cores, Self::Egress, Self::Ingress, Self::Disk];
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Ordering => "ordering thread",
            Self::Executor => "executor",
            Self::Hasher => "hasher",
            Self::Workers => "workers",
            Self::Peers => "peer threads",
            Self::Api => "API threads",
            Self::LogLane => "log lane",
            Self::ReadLane => "read lane",
            Self::BackgroundLane => "background lane",
            Self::Cores => "host's cores",
            Self::Egress => "host's egress",
            Self::Ingress => "host's ingress",
            Self::Disk => "host's disk",
        })
    }
}

/// The processor time that one machine's threads have had, over all its restarts.
#[derive(Debug, Default)]
pub(crate) struct BusyTime([Duration; Resource::THREADS.len()]);

impl BusyTime {
    pub(super) fn add(&mut self, thread: Thread, time: Duration) {
        let resource = match thread {
            Thread::Ordering => Resource::Ordering,
            Thread::Executor => Resource::Executor,
            Thread::Hasher => Resource::Hasher,
            Thread::Worker(_) => Resource::Workers,
            Thread::Peers(_) => Resource::Peers,
            Thread::Api(_) => Resource::Api,
            Thread::Lane(Lane::Log) => Resource::LogLane,
            Thread::Lane(Lane::Read) => Resource::ReadLane,
            Thread::Lane(Lane::Background) => Resource::BackgroundLane,
        };
        self.0[resource as usize] += time;
    }
}

impl World {
    /// For how long a resource of this machine has been in use, summed over its units. The plan must have hardware.
    pub fn busy_time(&self, id: MachineId, resource: Resource) -> Duration {
        let Some(host) = self.hosts.get(self.hardware().host_of(id)) else { return Duration::ZERO };
        match resource {
            Resource::Cores => host.cores.busy,
            Resource::Egress => host.egress.busy,
            Resource::Ingress => host.ingress.busy,
            Resource::Disk => host.disk.busy,
            thread => self.machines[id].busy.0[thread as usize],
        }
    }

    /// How many units a resource of this machine has. The plan must have hardware.
    pub fn units(&self, id: MachineId, resource: Resource) -> usize {
        let workers = self.hardware().workers_of(id, self.plan.stakes.len());
        match resource {
            Resource::Workers => workers,
            Resource::Api | Resource::Peers => Runtime::api_threads(workers),
            Resource::Cores => self.hardware().spec_of(id).cores,
            _ => 1,
        }
    }
}
