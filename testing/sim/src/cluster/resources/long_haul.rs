//! The long links. Each host has one to each other site, which carries messages in the order in which they come.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::Time;
use epochal_replica::Message;

use super::hardware::Hardware;

/// What has crossed between sites, and what is still on its way out.
#[derive(Default)]
pub(crate) struct LongHaul {
    pub bytes: u64,
    /// By the host that sends, and the site that receives.
    busy_until: BTreeMap<(usize, usize), Time>,
}

impl LongHaul {
    /// Takes a message between two machines, and returns how long it waits for a long link and takes on it.
    pub fn carry(
        &mut self,
        hardware: &Hardware,
        now: Time,
        (from, to): (usize, usize),
        message: &Message,
    ) -> Duration {
        let (distance, site) = (hardware.round_trips.one_way(from, to), hardware.round_trips.site_of(to));
        if distance.is_zero() || site == hardware.round_trips.site_of(from) {
            return Duration::ZERO;
        }
        let bytes = borsh::object_length(message).expect("counting cannot fail") as u64;
        self.bytes += bytes;
        let Some(mbit) = hardware.long_haul_mbit else { return Duration::ZERO };
        let busy_until = self.busy_until.entry((hardware.host_of(from), site)).or_default();
        *busy_until = now.max(*busy_until) + Duration::from_micros(8 * bytes / u64::from(mbit));
        *busy_until - now
    }
}
