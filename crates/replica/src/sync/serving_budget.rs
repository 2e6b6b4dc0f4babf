//! How much each member is served while processors are short.
//!
//! The servers' rates add up to about a core. A node that has less than that to spare would spend on a crowd the time that its votes
//! need. So each member then has a [`Budget`] for the fetches that no quorum waits for. All the seats together give it several times
//! what the log grows by, so it can catch up, and what one member asks for takes nothing from another.

use std::time::Duration;

use epochal_flow::Budget;
use epochal_protocol::Time;

use crate::context::Context;
use crate::limits::PAGE_BYTES;
use crate::peers::Payer;

/// Once nothing has been committed for this long, a quorum may be waiting for a seat that is behind.
const STALL: Duration = Duration::from_secs(2);
/// Processors are short once checking a block waits this long for one.
const SHORTAGE: Duration = Duration::from_millis(2);
/// All the seats together then give each member a page in so many such waits, and at least one in this long.
const WAITS_FOR_A_PAGE: u32 = 10;
const SLOWEST_PAGE: Duration = Duration::from_millis(600);
/// They also give it so many bytes for each that is committed.
const PER_COMMITTED_BYTE: usize = 4;

/// This node gives one of so many parts of what all the servers give. A large stake gives more than an equal part, since most
/// seats may be Byzantine and give nothing.
pub(super) fn parts(cx: &Context) -> usize {
    let own = cx.committee.weigh(cx.committee.seat_of(&cx.me)).max(1);
    (3 * cx.committee.quorum() / (2 * own)).clamp(1, cx.seats() as u128) as usize
}

/// Every member's budget for fetches. Its methods take the number of [`parts`].
#[derive(Debug)]
pub(super) struct ServingBudget {
    budget: Budget<Payer>,
    stalled_at: Time,
    /// Whether the latest fetch had to be paid for.
    is_charging: bool,
}

impl Default for ServingBudget {
    fn default() -> Self {
        Self { budget: Budget::new(PAGE_BYTES / 2, PAGE_BYTES), stalled_at: Time(0), is_charging: false }
    }
}

impl ServingBudget {
    /// Blocks have been committed, which added so many bytes to the log, or none.
    pub fn on_committed(&mut self, now: Time, parts: usize, bytes: usize) {
        self.stalled_at = now + STALL;
        self.budget.add_for_all(now, PER_COMMITTED_BYTE * bytes / parts);
    }

    /// Whether to serve a fetch, given how long checking a block has lately `waited` for a processor. It is charged for a full page.
    pub fn admits(&mut self, now: Time, parts: usize, waited: Duration, payer: Payer) -> bool {
        let may_be_needed = matches!(payer, Payer::Node(_)) && now >= self.stalled_at;
        self.is_charging = waited >= SHORTAGE && !may_be_needed;
        if !self.is_charging {
            return true;
        }
        let page_time = waited.saturating_mul(WAITS_FOR_A_PAGE).min(SLOWEST_PAGE) * parts as u32;
        self.budget.set_rate(1_000_000 * PAGE_BYTES / page_time.as_micros() as usize);
        self.budget.pay(now, payer, PAGE_BYTES).is_ok()
    }

    /// A fetch has cost only so many bytes.
    pub fn on_served(&mut self, now: Time, payer: Payer, bytes: usize) {
        if self.is_charging {
            self.budget.add_for(now, payer, PAGE_BYTES.saturating_sub(bytes.max(PAGE_BYTES / 64)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::member;
    use crate::testing::{Fixture, millis, node};

    const START: Time = Time(1_000_000);
    const SEATS: usize = 10;
    const STARVED: Duration = Duration::from_secs(1);

    /// A payer asks every 10 ms for a minute, beside a crowd that does too. If the log `grows`, it does so by that much each time.
    /// Returns how many of its fetches are served, if each costs `bytes`.
    fn served(payer: Payer, waited: Duration, grows: Option<usize>, bytes: usize) -> usize {
        let (mut budget, crowd) = (ServingBudget::default(), Payer::Observers(member(9).key));
        let is_served = |step: &u64| {
            let now = START + millis(10 * step);
            grows.into_iter().for_each(|bytes| budget.on_committed(now, SEATS, bytes));
            budget.admits(now, SEATS, waited, crowd);
            let is_admitted = budget.admits(now, SEATS, waited, payer);
            if is_admitted {
                budget.on_served(now, payer, bytes);
            }
            is_admitted
        };
        (0..6000).filter(is_served).count()
    }

    #[test]
    fn a_seat_has_a_budget_only_while_processors_are_short_and_blocks_commit_without_it() {
        let seat = Payer::Node(node(1));
        assert_eq!(served(seat, STARVED, Some(0), PAGE_BYTES), 11);
        assert_eq!(served(seat, SHORTAGE / 2, Some(0), PAGE_BYTES), 6000);
        assert_eq!(served(seat, STARVED, None, PAGE_BYTES), 6000);
    }

    #[test]
    fn a_server_gives_an_equal_part_or_that_of_its_stake_if_that_is_more() {
        let parts_with = |own| parts(&Fixture::with_stakes(&[vec![own], vec![100; 19]].concat()).cx);
        assert_eq!([1, 100, 475].map(parts_with), [20, 20, 5]);
    }

    #[test]
    fn observers_have_a_budget_even_in_a_stall() {
        assert_eq!(served(Payer::Observers(member(1).key), STARVED, None, PAGE_BYTES), 11);
    }

    #[test]
    fn the_other_seats_together_serve_a_member_over_three_times_what_the_log_grows_by_in_pages_of_any_size() {
        for bytes in [PAGE_BYTES, PAGE_BYTES / 8] {
            let pages = (SEATS - 1) * served(Payer::Node(node(1)), STARVED, Some(50_000), bytes);
            assert!((3..5).contains(&(pages * bytes / (6000 * 50_000))), "{pages} of {bytes}");
        }
    }
}
