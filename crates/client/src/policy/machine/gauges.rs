//! The state of each of the policy's loops, for a program's own metrics.

use std::time::Duration;

use epochal_protocol::Time;

use super::Policy;
use crate::policy::{Fault, Validator};

/// How one client's calls of one kind stand.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Gauges<V> {
    /// Calls that have begun and not ended, whether they are queued or in flight.
    pub open: usize,
    /// How often any call has been sent again, since the client was made.
    pub resends: u64,
    /// The latency after which a call is late, unless the network is overloaded.
    pub timeout: Duration,
    /// The validators to which a stream is open.
    pub lanes: Vec<LaneGauges<V>>,
}

/// How one client's stream to one validator stands.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct LaneGauges<V> {
    /// Whose stream it is.
    pub validator: V,
    /// The units that may be in flight: the validator's credit, within the client's own cap.
    pub credit: u64,
    /// The units that are in flight.
    pub used: u64,
    /// Whether it has missed its heartbeats.
    pub is_frozen: bool,
    /// Whether the validator has lately had more submissions than it could take.
    pub is_congested: bool,
    /// Whether this client keeps away from the validator because its calls were late there.
    pub is_avoided: bool,
    /// Why all the clients of the process keep away from the validator, if they do.
    pub fault: Option<Fault>,
}

impl<V: Validator> Policy<V> {
    /// Reads the gauges, with each validator under the name that `name` gives it. It changes nothing.
    pub fn gauges<N>(&self, now: Time, name: impl Fn(&V) -> N) -> Gauges<N> {
        let lanes = self.balancer.lanes.iter().map(|lane| LaneGauges {
            validator: name(&lane.validator),
            credit: lane.limit(),
            used: lane.used(),
            is_frozen: lane.is_frozen,
            is_congested: lane.validator.health().is_congested(now),
            is_avoided: self.balancer.is_avoided(now, &lane.validator),
            fault: lane.validator.health().fault(),
        });
        Gauges {
            open: self.calls.len(),
            resends: self.resends,
            timeout: self.timeout(),
            lanes: lanes.collect(),
        }
    }
}
