//! Which limits are holding requests back, and for how long each has. Linux keeps the same accounts for a TCP connection, as
//! `rwnd_limited` and `sndbuf_limited`. They are for operators, and no decision depends on them.

use std::collections::BTreeMap;

use epochal_protocol::Time;

/// Something that requests can wait for, in the order in which they meet them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Limit {
    /// Clients have used the credit that the mempool has announced.
    Credit,
    /// A whole job of their requests waits to have its signatures checked.
    Admission,
    /// Verified requests wait, because the leader already has this node's window.
    ForwardWindow,
    /// Blocks queue for this node's executor.
    Executor,

    // A leader's next block waits for exactly one of these at a time.
    /// No request has come. This is what a leader with room to spare waits for, along with the pace.
    Requests,
    /// Too few of those that have come have had their signatures checked to fill it.
    LeaderChecks,
    /// The time between blocks has yet to pass.
    Pace,
    /// The same, and more is ready than the next block may hold.
    BlockSize,
    /// As many blocks as allowed are waiting for their QCs.
    BlocksInFlight,
    /// The block is being built, or its signature recorded.
    Proposing,
    /// The view has used its budget of bytes before its term was over.
    ViewBudget,
    /// The term is over, and the next leader waits for the QC of its last block.
    LeaderChange,
}

impl Limit {
    /// The names of the variants, in their order.
    const NAMES: [&str; Self::LeaderChange as usize + 1] = [
        "credit",
        "admission",
        "forward_window",
        "executor",
        "leader_requests",
        "leader_checks",
        "leader_pace",
        "leader_block_size",
        "leader_blocks_in_flight",
        "leader_proposing",
        "leader_view_budget",
        "leader_change",
    ];
}

/// Owns a stopwatch for each limit.
#[derive(Debug, Default)]
pub(crate) struct LimitedTime {
    in_force: Vec<Limit>,
    since: Time,
    micros: [u64; Limit::NAMES.len()],
}

impl LimitedTime {
    /// These limits are in force from `now` until the next call.
    pub fn observe(&mut self, now: Time, limits: impl Iterator<Item = Limit>) {
        let elapsed = now - std::mem::replace(&mut self.since, now);
        for limit in self.in_force.drain(..) {
            self.micros[limit as usize] += elapsed.as_micros() as u64;
        }
        self.in_force.extend(limits);
    }

    /// The microseconds so far, by the name of the limit.
    pub fn by_name(&self) -> BTreeMap<String, u64> {
        Limit::NAMES.into_iter().map(String::from).zip(self.micros).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_goes_to_each_limit_that_was_in_force_while_it_passed() {
        let mut limited = LimitedTime::default();
        limited.observe(Time(100), [Limit::Credit, Limit::LeaderChange].into_iter());
        limited.observe(Time(103), [Limit::Credit].into_iter());
        limited.observe(Time(110), [].into_iter());
        limited.observe(Time(500), [Limit::Pace].into_iter());
        let spent = Vec::from_iter(limited.by_name().into_iter().filter(|(_, micros)| *micros > 0));
        assert_eq!(spent, [("credit".into(), 10), ("leader_change".into(), 3)]);
    }
}
