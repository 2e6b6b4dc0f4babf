//! How much a node may have with the leader, judged by what has lately been placed in blocks.
//!
//! The window is what this node had placed in the last horizon, which is somewhat longer than a placing takes. So it
//! grows while the leader keeps up, and otherwise leaves a queue there of about that length, as BBR's does (Cardwell
//! et al., 2016). There is no slow start. Until its queue is seen to stand, a node may also use its part of a
//! budget for the whole network, and its part is what it has of the recent blocks. One busy node in an idle network
//! thus has all of it after one block, and all the parts together never exceed it. A surge beyond that budget is
//! followed by a window of twice what was placed, which more than doubles with each placing.
//!
//! Amounts are in units of credit, of which a transfer takes one.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::Time;

/// What all nodes together may have with the leader before they have seen how much it takes.
const BUDGET: usize = 32 << 10;
/// The QC latency at which all of that is needed. The budget is a bandwidth-delay product, so a nearer committee gets less,
/// down to an eighth. Any more would only queue, in blocks that no light request can pass.
const DISTANT: Duration = Duration::from_millis(100);
/// Until its queue stands, a node may have this many times what it has had placed, as in BBR's startup.
const STARTUP_GAIN: usize = 2;
/// The least window, and the shortest queue that counts as a backlog.
const FLOOR: usize = 512;
/// How much longer the horizon is than the two QC latencies that a placing may take.
const TARGET_DELAY: Duration = Duration::from_millis(300);
/// A backlog that lasts this long is a standing queue, and not a burst (CoDel's interval, RFC 8289).
const STANDING: Duration = Duration::from_secs(1);
/// A wait in which none of a backlog is placed counts for at most one part in so many of the horizon.
const STALL_PARTS: u32 = 3;

/// Owns the record of recent blocks.
///
/// A leader that fails or censors says nothing of what the next will take, so the record leaves stalls out. A busy node would
/// otherwise begin at the floor after each, just when it has most to send. See journal 3220.
#[derive(Debug, Default)]
pub(super) struct Window {
    /// The blocks within the horizon, oldest first.
    blocks: VecDeque<(Time, Placed)>,
    placed: Placed,
    horizon: Duration,
    /// When a block last held any of our requests, or left few waiting.
    served_at: Time,
    /// Since when more has been waiting than was placed in a horizon.
    backlogged_since: Option<Time>,
    is_standing: bool,
    /// The QC latency when there was last no backlog to inflate it.
    base_latency: Option<Duration>,
}

/// What one or more blocks held.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Placed {
    /// Of the requests that this node holds.
    pub own: usize,
    pub total: usize,
}

impl Window {
    /// A block has been executed, and `unplaced` is still waiting here or with the leader.
    pub fn on_block(&mut self, now: Time, block: Placed, unplaced: usize, qc_latency: Duration) {
        self.horizon = 2 * qc_latency + TARGET_DELAY;
        self.record(now, block, unplaced > FLOOR / 2);
        let is_backlogged = unplaced > self.placed.own.max(FLOOR / 2);
        if !is_backlogged {
            self.base_latency = Some(qc_latency);
        }
        self.backlogged_since = is_backlogged.then(|| self.backlogged_since.unwrap_or(now));
        self.is_standing = self.backlogged_since.is_some_and(|since| since + STANDING <= now);
    }

    /// Adds a block to the record, unless it is part of a stall. There is one only while much of ours `waits`.
    ///
    /// A window at its floor has nothing to lose. And on a starved network, where every block is late, the record must stay true.
    fn record(&mut self, now: Time, block: Placed, waits: bool) {
        let stall = (now - self.served_at).saturating_sub(self.horizon / STALL_PARTS);
        if waits && !stall.is_zero() && self.placed.own > FLOOR {
            if block.own == 0 {
                return;
            }
            self.blocks.iter_mut().for_each(|(executed, _)| *executed = now.min(*executed + stall));
        }
        if block.own > 0 || !waits {
            self.served_at = now;
        }
        self.blocks.push_back((now, block));
        self.placed.own += block.own;
        self.placed.total += block.total;
        while let Some((_, old)) = self.blocks.pop_front_if(|(executed, _)| *executed + self.horizon < now) {
            self.placed.own -= old.own;
            self.placed.total -= old.total;
        }
    }

    /// The window. `scale` is how far blocks have shrunk since views failed. Recent blocks then say little of what the
    /// leader can take, so each node assumes only an equal part of the budget, and sends that much less.
    pub fn size(&self, seats: usize, scale: impl Fn(usize) -> usize) -> usize {
        let latency = self.base_latency.unwrap_or(DISTANT).clamp(DISTANT / 8, DISTANT);
        let budget = BUDGET * latency.as_micros() as usize / DISTANT.as_micros() as usize;
        let (Placed { own, total }, equal_part) = (self.placed, (budget / seats).max(FLOOR));
        let assumed = if self.is_standing {
            FLOOR
        } else if scale(BUDGET) < BUDGET {
            equal_part
        } else {
            (budget * own).checked_div(total).unwrap_or(0).max(equal_part).max(STARTUP_GAIN * own)
        };
        scale(own.max(assumed))
    }

    /// What this node has had placed within the horizon.
    pub fn placed_here(&self) -> usize {
        self.placed.own
    }

    /// How much is placed each second, if what is `unplaced` is moving and would take longer than the target delay.
    pub fn rate_of_queue(&self, now: Time, unplaced: usize) -> Option<usize> {
        let &(latest, _) = self.blocks.back()?;
        let rate = self.placed.own * 1000 / self.horizon.as_millis() as usize;
        let is_queueing = unplaced > (rate * TARGET_DELAY.as_millis() as usize / 1000).max(FLOOR / 2);
        (is_queueing && rate > 0 && now < latest + 2 * self.horizon).then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEATS: usize = 150;
    const QC_LATENCY: Duration = Duration::from_millis(100);

    /// The window after so many like blocks, 100 ms apart.
    fn after(window: &mut Window, blocks: u32, block: Placed, unplaced: usize) -> usize {
        for _ in 0..blocks {
            let now = window.blocks.back().map_or(Time(0), |&(last, _)| last) + QC_LATENCY;
            window.on_block(now, block, unplaced, QC_LATENCY);
        }
        window.size(SEATS, |full| full)
    }

    #[test]
    fn a_busy_node_in_an_idle_network_has_most_of_the_budget_after_one_block() {
        let mut window = Window::default();
        assert_eq!(after(&mut window, 10, Placed { own: 0, total: 20 }, 0), FLOOR);
        assert!(after(&mut window, 1, Placed { own: FLOOR, total: FLOOR + 20 }, 50_000) > 3 * BUDGET / 4);
    }

    #[test]
    fn the_budget_is_in_proportion_to_the_latency_without_a_backlog() {
        let (mut window, block) = (Window::default(), Placed { own: 10, total: 10 });
        window.on_block(Time(0), block, 0, QC_LATENCY / 4);
        assert_eq!(after(&mut window, 2, block, 50_000), BUDGET / 4);
    }

    #[test]
    fn a_surge_beyond_the_budget_has_twice_what_was_placed_until_its_queue_stands() {
        let (mut window, block) = (Window::default(), Placed { own: BUDGET, total: BUDGET });
        assert_eq!(after(&mut window, 1, block, 100 * BUDGET), 2 * BUDGET);
        assert_eq!(after(&mut window, 15, block, 100 * BUDGET), 6 * BUDGET);
    }

    #[test]
    fn a_stall_costs_little_of_the_window_whether_others_requests_are_placed_in_it_or_none_are() {
        for blocks_of_others in [0, 20] {
            let (mut window, block) = (Window::default(), Placed { own: 300, total: 3000 });
            assert_eq!(after(&mut window, 20, block, 50_000), 6 * 300);
            let began = window.served_at;
            for nth in 1..=blocks_of_others {
                window.on_block(began + nth * QC_LATENCY, Placed { own: 0, total: 20 }, 50_000, QC_LATENCY);
            }
            window.on_block(began + 21 * QC_LATENCY, block, 50_000, QC_LATENCY);
            assert_eq!(window.size(SEATS, |full| full), 5 * 300);
        }
    }

    #[test]
    fn a_standing_queue_leaves_what_is_placed_in_a_horizon_until_it_has_cleared() {
        let (mut window, block) = (Window::default(), Placed { own: 300, total: 300 });
        assert_eq!(after(&mut window, 5, block, 50_000), BUDGET);
        assert_eq!(after(&mut window, 10, block, 50_000), 6 * 300);
        assert_eq!(after(&mut window, 1, block, 1000), BUDGET);
    }
}
