//! How fast a node serves history: a multiple of the rate at which the log grows, between a floor and a cap.
//!
//! A newcomer catches up only if its share of the servers exceeds the log's rate, which Byzantine leaders can raise.
//! So the servers follow that rate, by an exponentially weighted moving average, and the log never slows for them.
//! Journal 1010 has the measurements.

use std::time::Duration;

use epochal_protocol::Time;

use crate::limits::SERVED_BLOCKS_MIB_PER_SECOND;

/// At 150 seats, of which a third crowd the servers beside 30 newcomers, each newcomer gets over twice the log's rate.
const MULTIPLE: f64 = 5.0;
/// A transfer takes a third as many bytes in a block as in memory, so blocks are served at twice the rate at which they come.
const BLOCKS_MULTIPLE: f64 = 2.0 / 3.0;
/// The rate while the log grows slowly.
pub(super) const FLOOR_MIB_PER_SECOND: u32 = 32;
/// The average's time constant. It spans several turns, since Byzantine leaders add to the log in bursts.
const MEMORY: Duration = Duration::from_secs(4);
/// What an entry is taken to need at least, which is about the size of one transfer.
const LEAST_ENTRY_BYTES: u64 = 256;

/// The log's recent growth.
#[derive(Debug, Default)]
pub(super) struct ServingRate {
    /// The bytes and the entries committed until `at`, each discounted by its age then.
    bytes: f64,
    entries: f64,
    at: Time,
}

impl ServingRate {
    /// The log has grown by so many entries and bytes.
    pub fn on_committed(&mut self, now: Time, entries: usize, bytes: usize) {
        self.bytes = self.discounted(now, self.bytes) + bytes as f64;
        self.entries = self.discounted(now, self.entries) + entries as f64;
        self.at = now;
    }

    /// The mean size of the latest entries.
    pub fn entry_bytes(&self) -> u64 {
        LEAST_ENTRY_BYTES.max((self.bytes / self.entries.max(1.0)) as u64)
    }

    /// The rate for all peers together. The operator's `cap` outranks the floor.
    pub fn mib_per_second(&self, now: Time, cap: u32) -> u32 {
        ((MULTIPLE * self.log_mib_per_second(now)) as u32).max(FLOOR_MIB_PER_SECOND).min(cap)
    }

    /// The same for blocks, of which a validator that fetches them needs more than the leader adds. Here the floor outranks the `cap`.
    pub fn blocks_mib_per_second(&self, now: Time, cap: u32) -> u32 {
        ((BLOCKS_MULTIPLE * self.log_mib_per_second(now)) as u32).min(cap).max(SERVED_BLOCKS_MIB_PER_SECOND)
    }

    fn log_mib_per_second(&self, now: Time) -> f64 {
        self.discounted(now, self.bytes) / MEMORY.as_secs_f64() / f64::from(1 << 20)
    }

    /// The discount is `1 / (1 + x)`, which over short steps compounds to `exp(-x)`, and is the same on every platform.
    fn discounted(&self, now: Time, sum: f64) -> f64 {
        sum / (1.0 + (now - self.at).div_duration_f64(MEMORY))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_are_served_faster_than_a_fast_network_makes_them() {
        let served = |transfers_per_second: usize| {
            let (mut rate, each) = (ServingRate::default(), transfers_per_second / 100);
            (1..=3000).for_each(|step| {
                rate.on_committed(Time(10_000 * step), each, each * LEAST_ENTRY_BYTES as usize)
            });
            rate.blocks_mib_per_second(Time(30_000_000), 512)
        };
        // The blocks of 500,000 transfers take 43 MiB.
        assert_eq!([30_000, 500_000].map(served), [16, 81]);
    }

    #[test]
    fn the_serving_rate_is_five_times_that_of_the_log_between_the_floor_and_the_cap() {
        let (mut rate, mut now) = (ServingRate::default(), Time(0));
        let served = [1, 20, 100, 0].map(|log_mib_per_second| {
            for _ in 0..3200 {
                now = now + Duration::from_millis(10);
                rate.on_committed(now, 1, (log_mib_per_second << 20) / 100);
            }
            rate.mib_per_second(now, 128)
        });
        assert_eq!(served, [32, 100, 128, 32]);
        assert_eq!(rate.mib_per_second(now, 8), 8);
    }

    /// A transfer takes 186 bytes on the wire.
    #[test]
    fn by_default_it_follows_a_log_of_half_a_million_transfers_a_second() {
        let mut rate = ServingRate::default();
        (1..=3200).for_each(|step| rate.on_committed(Time(10_000 * step), 5000, 5000 * 186));
        let cap = crate::Tuning::default().serve_history_mib_per_second;
        assert!(rate.mib_per_second(rate.at, cap) >= (5 * 500_000 * 186) >> 20);
    }
}
