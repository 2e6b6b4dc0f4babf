//! A token bucket for each payer, which time refills slowly and useful work refills in proportion.
//!
//! A node must read a message before it can tell that the message is useless. So what it spends on each peer is bounded by
//! a small rate, and beyond that by a multiple of the work that it has really got done.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::Time;

/// What work has earned is halved so often. It cannot overflow as a bucket does, since what a distant peer sends on the
/// strength of that work comes long after it.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The same budget for every payer, in bytes. None can spend another's.
#[derive(Debug)]
pub struct Budget<K> {
    burst: u64,
    bytes_per_second: u64,
    /// What recent work has earned for each payer.
    earned: i64,
    next_halving: Time,
    /// Only those that differ from a payer who has spent nothing.
    accounts: BTreeMap<K, Account>,
}

#[derive(Debug, Default)]
struct Account {
    /// What its bucket lacked at that time.
    spent: u64,
    at: Time,
    /// What it alone has earned, less what it has spent of all earnings.
    balance: i64,
}

impl Account {
    /// What its bucket lacks now.
    fn spent(&self, now: Time, bytes_per_second: u64) -> u64 {
        let refill = (now - self.at).as_micros() * u128::from(bytes_per_second) / 1_000_000;
        self.spent.saturating_sub(refill.try_into().unwrap_or(u64::MAX))
    }
}

impl<K: Ord> Budget<K> {
    /// Each payer has `burst` bytes at first, and time gives them back at this rate.
    pub fn new(burst: usize, bytes_per_second: usize) -> Self {
        let (burst, bytes_per_second) = (burst as u64, bytes_per_second as u64);
        Self { burst, bytes_per_second, earned: 0, next_halving: Time(0), accounts: BTreeMap::new() }
    }

    /// Changes the rate, also for what has yet to be given back.
    pub fn set_rate(&mut self, bytes_per_second: usize) {
        self.bytes_per_second = bytes_per_second as u64;
    }

    /// Lets every payer spend so many bytes more.
    pub fn add_for_all(&mut self, now: Time, bytes: usize) {
        self.fade(now);
        self.earned += bytes as i64;
    }

    /// Lets one payer spend so many bytes more.
    pub fn add_for(&mut self, now: Time, payer: K, bytes: usize) {
        self.fade(now);
        self.accounts.entry(payer).or_default().balance += bytes as i64;
    }

    /// Takes so many bytes, or else says when to try again. A bucket that is not in debt pays for any amount.
    pub fn pay(&mut self, now: Time, payer: K, bytes: usize) -> Result<(), Time> {
        self.fade(now);
        let account = self.accounts.entry(payer).or_default();
        let covered = (self.earned + account.balance).clamp(0, bytes as i64);
        let rest = bytes as u64 - covered as u64;
        let spent = account.spent(now, self.bytes_per_second);
        if rest > 0 {
            if spent > self.burst {
                let micros = (1_000_000 * (account.spent - self.burst)).div_ceil(self.bytes_per_second);
                return Err(account.at + Duration::from_micros(micros));
            }
            (account.spent, account.at) = (spent + rest, now);
        }
        account.balance -= covered;
        Ok(())
    }

    /// A pause halves only once, since what was sent meanwhile has yet to be read.
    fn fade(&mut self, now: Time) {
        if now >= self.next_halving {
            self.next_halving = now + HALF_LIFE;
            self.earned /= 2;
            self.accounts.retain(|_, account| {
                account.balance /= 2;
                account.spent(now, self.bytes_per_second) > 0 || account.balance != 0
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_000_000_000);
    const MESSAGE: usize = 64 << 10;
    const BURST: usize = 2 << 20;
    const RATE: usize = 256 << 10;

    fn spend_all(budget: &mut Budget<u8>, now: Time, payer: u8) -> usize {
        MESSAGE * std::iter::from_fn(|| budget.pay(now, payer, MESSAGE).ok()).count()
    }

    #[test]
    fn a_flood_is_paid_for_in_proportion_to_time_and_to_work_and_takes_nothing_from_another_payer() {
        for work in [0, 4000, 2_000_000] {
            let (mut budget, mut spent) = (Budget::new(BURST, RATE), 0);
            for now in (0..6000).map(|step| START + Duration::from_millis(10 * step)) {
                budget.add_for_all(now, work);
                spent += spend_all(&mut budget, now, 0);
                assert_eq!(budget.pay(now, 1, 1000), Ok(()));
            }
            let bound = BURST + 60 * RATE + 6000 * work;
            assert!((bound * 9 / 10..=bound + MESSAGE).contains(&spent), "{work}");
        }
    }

    #[test]
    fn a_payer_in_debt_is_told_the_first_moment_at_which_it_can_pay() {
        let mut budget = Budget::new(BURST, RATE);
        spend_all(&mut budget, START, 0);
        let due = budget.pay(START, 0, 1).unwrap_err();
        assert_eq!([Time(due.0 - 1), due].map(|now| budget.pay(now, 0, 1)), [Err(due), Ok(())]);
    }

    #[test]
    fn what_work_has_earned_may_be_spent_a_while_later_and_then_fades() {
        let mut budget = Budget::new(BURST, RATE);
        budget.add_for_all(START, 100 << 20);
        assert!(spend_all(&mut budget, START + Duration::from_millis(1900), 0) >= 100 << 20);
        (1..=30).for_each(|step| budget.add_for_all(START + step * HALF_LIFE, 0));
        assert!(budget.accounts.is_empty());
        assert_eq!(spend_all(&mut budget, START + 30 * HALF_LIFE, 1), BURST + MESSAGE);
    }

    #[test]
    fn what_is_added_for_one_payer_is_not_another_s() {
        let mut budget = Budget::new(BURST, RATE);
        budget.add_for(START, 0, BURST);
        assert_eq!(spend_all(&mut budget, START, 0), BURST + spend_all(&mut budget, START, 1));
    }
}
