//! An adaptive limit on the size of a block, and on how much is forwarded to its leader.
//!
//! A queue clears sooner in several blocks whose stages overlap than in one, so blocks are normally kept to 512 KiB.
//! At the shortest pace, that would cap the rate of a fast network. So a block may also hold what the network has
//! lately committed in 40 ms, or in three times the least pace if that is longer. That is about three times as
//! much as it needs to keep up. With no more than the pace, the rate could never raise the limit.
//!
//! Validators that are short of CPU can take longer to verify a full block than the view timeout allows. The
//! view fails, the next leader proposes the same backlog, and the work spent on abandoned blocks slows them
//! further. Their timeouts adapt only when a QC forms, so this could last for ever. The limit therefore falls
//! quickly after failed views until QCs form again, and then doubles with each commit, as in TCP's slow start. Any slower,
//! and a failure that size did not cause would throttle slow rounds for many seconds.

use std::time::Duration;

use epochal_protocol::Time;
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;

const FULL: usize = 512 << 10;
const SMALLEST: usize = 16 << 10;
/// A block may hold as much as is committed in this time, or between so many blocks.
const SPAN: Duration = Duration::from_millis(40);
const PACES_IN_A_SPAN: u32 = 3;
/// The time constant of the moving average of the rate.
const MEMORY: Duration = Duration::from_millis(320);
/// About the weight of a request for one transfer. Longer requests cost less for each byte.
const BYTES_PER_ENTRY: f64 = 168.0;
/// So many transfers of a bundle weigh about as much.
const TRANSFERS_PER_ENTRY: usize = 4;

/// The most bytes of requests that the next block should carry. It is a leader's policy, not a validity rule.
#[derive(Clone, Copy, Debug)]
pub struct BlockSizeLimit {
    /// Below [`FULL`] after failed views.
    bytes: usize,
    /// Entries committed in each second, as of `measured_at`.
    rate: f64,
    measured_at: Time,
    span: Duration,
}

impl Default for BlockSizeLimit {
    fn default() -> Self {
        Self { bytes: FULL, rate: 0.0, measured_at: Time(0), span: SPAN }
    }
}

impl BlockSizeLimit {
    /// The limit in bytes.
    pub fn bytes(self) -> usize {
        let by_rate = self.committed_in(self.span);
        if self.bytes < FULL { self.bytes } else { by_rate.clamp(FULL, MAX_PAYLOAD_BYTES) }
    }

    /// The weight of the requests that have lately been committed in so long.
    pub fn committed_in(self, span: Duration) -> usize {
        (self.rate * span.as_secs_f64() * BYTES_PER_ENTRY) as usize
    }

    /// Whether the rate has raised the limit.
    pub fn has_grown(self) -> bool {
        self.bytes() > FULL
    }

    /// Scales `full` down by as much as failed views have shrunk the limit.
    pub fn of(self, full: usize) -> usize {
        full * self.bytes / FULL
    }

    /// Shrinks the limit after a view failed with requests in its blocks or on their way to its leader. The
    /// first failure only halves it, because a single failure is more likely due to the leader than to the
    /// load.
    pub fn abandoned(&mut self) {
        self.bytes = (self.bytes / if self.bytes == FULL { 2 } else { 4 }).max(SMALLEST);
    }

    /// Undoes any shrinking, and keeps the rate.
    pub fn restore(&mut self) {
        self.bytes = FULL;
    }

    /// How many entries one with so many transfers counts as. Otherwise no rate of bundles would raise the limit.
    pub fn entries_for(transfers: usize) -> usize {
        (transfers / TRANSFERS_PER_ENTRY).max(1)
    }

    /// Notes that so many entries were committed, where blocks are at least this `pace` apart. A limit that had shrunk doubles.
    pub fn committed(&mut self, entries: usize, pace: Duration, now: Time) {
        self.span = if std::env::var("NOSPAN").is_ok() { SPAN } else { SPAN.max(PACES_IN_A_SPAN * pace) };
        self.bytes = (2 * self.bytes).min(FULL);
        // These entries took the time since the last commit, so a large commit after a stall shows no high rate.
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        self.rate = (self.rate * MEMORY.as_secs_f64() + entries as f64) / (MEMORY + elapsed).as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Duration = Duration::from_millis(10);

    /// The limit after five seconds in which so many entries were committed every 10 ms.
    fn settled(entries: usize) -> BlockSizeLimit {
        let mut limit = BlockSizeLimit::default();
        (0..500).for_each(|step| limit.committed(entries, PACE, Time(step * 10_000)));
        limit
    }

    #[test]
    fn blocks_grow_only_on_a_fast_network_and_never_beyond_what_is_valid() {
        assert_eq!([300, 2_000, 9_000].map(|entries| settled(entries).bytes() >> 10), [512, 1312, 2048]);
    }

    #[test]
    fn a_million_transfers_a_second_raise_the_limit_though_they_come_in_few_bundles() {
        assert!(settled(40 * BlockSizeLimit::entries_for(256)).has_grown());
        assert_eq!([0, 1].map(BlockSizeLimit::entries_for), [1, 1]);
    }

    #[test]
    fn full_blocks_raise_the_limit_however_far_apart_they_must_be() {
        let (mut limit, pace) = (BlockSizeLimit::default(), Duration::from_millis(80));
        for block in 0..12 {
            limit.committed(limit.bytes() / BYTES_PER_ENTRY as usize, pace, Time(0) + block * pace);
        }
        assert_eq!(limit.bytes(), MAX_PAYLOAD_BYTES);
    }

    #[test]
    fn a_failed_view_or_a_stall_takes_the_growth_back() {
        let (mut failed, mut stalled) = (settled(3_000), settled(3_000));
        failed.abandoned();
        stalled.committed(50_000, PACE, Time(8_000_000));
        assert_eq!([failed.bytes(), stalled.bytes()], [FULL / 2, FULL]);
    }
}
