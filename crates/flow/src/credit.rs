//! Credit from a shared buffer, by dynamic thresholds: Choudhury and Hahne, "Dynamic Queue Length Thresholds for
//! Shared-Memory Packet Switches", 1998.
//!
//! A queue may grow while it is shorter than the space that is still free. So one alone gets a large part at once, many
//! get equal parts, and something is always left for a newcomer. Nothing is reserved, so idle credit costs nobody
//! anything, and it lapses as soon as others use the space.
//!
//! The rule is applied twice: to a group within the pool, and to an account within what its group may still take. A group
//! therefore gains nothing by opening more accounts.
//!
//! Credit whose work is done, and whose result its owner has yet to collect, is *parked*. The owner decides how long that
//! lasts, so it counts against its own group and against memory, but takes no capacity from other groups.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use epochal_protocol::Time;

use crate::RateLimiter;

/// What a group may hold whatever the others do. Each takes a part of what is left, so a few could leave nothing. It comes
/// on top of [`CreditLimits::memory`], so the number of groups must be bounded.
const GROUP_RESERVE: usize = 4;

/// The fixed bounds of a [`CreditPool`], in units of the caller's choice.
#[derive(Clone, Copy, Debug)]
pub struct CreditLimits {
    /// What an account gets however small the capacity is, for as long as `memory` allows.
    pub floor: usize,
    /// The most that one account gets.
    pub ceiling: usize,
    /// The bound on what all accounts hold, floors included.
    pub memory: usize,
}

/// The buffer that is divided.
#[derive(Debug)]
pub struct CreditPool {
    limits: CreditLimits,
    capacity: AtomicUsize,
    used: AtomicUsize,
    /// The part of `used` that is parked.
    parked: AtomicUsize,
}

/// Accounts that count as one against other groups, such as the connections of one credential.
#[derive(Debug, Default)]
pub struct CreditGroup {
    used: AtomicUsize,
    parked: AtomicUsize,
}

/// What one connection holds of a pool.
#[derive(Debug)]
pub struct CreditAccount {
    pool: Arc<CreditPool>,
    group: Arc<CreditGroup>,
    used: AtomicUsize,
    /// Limits the rate of work that was done for nothing. While it is exceeded there is no credit.
    waste: Mutex<RateLimiter>,
}

/// Credit that is in use. Dropping it frees that.
#[derive(Debug)]
pub struct CreditCharge {
    account: Arc<CreditAccount>,
    units: usize,
    /// How many of them are parked.
    parked: usize,
}

impl CreditPool {
    /// An empty pool.
    pub fn new(limits: CreditLimits, capacity: usize) -> Arc<Self> {
        Arc::new(Self { limits, capacity: capacity.into(), used: 0.into(), parked: 0.into() })
    }

    /// How much is divided. One account alone gets a third of it, and one group a half.
    pub fn capacity(&self) -> usize {
        self.capacity.load(Relaxed)
    }

    /// Changes that. What is in use beyond the new capacity stays in use.
    pub fn set_capacity(&self, capacity: usize) {
        self.capacity.store(capacity.min(self.limits.memory), Relaxed);
    }

    /// What all accounts hold.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Opens an account. A group must have accounts in one pool only.
    pub fn account(self: &Arc<Self>, group: &Arc<CreditGroup>) -> Arc<CreditAccount> {
        let waste = Mutex::new(RateLimiter::new(1));
        Arc::new(CreditAccount { pool: self.clone(), group: group.clone(), used: 0.into(), waste })
    }
}

impl CreditAccount {
    /// What it holds.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// What it may hold, given what the others hold now.
    pub fn credit(&self, now: Time) -> usize {
        if now < self.waste().ready_at() {
            return 0;
        }
        // The group may take `capacity - pool - group` more, and this account may hold as much as that. Its own use is
        // in all three terms, hence the third.
        let own = self.used();
        let siblings = self.group.used.load(Relaxed).saturating_sub(own);
        let others = self.pool.used().saturating_sub(own) + siblings;
        let threshold = |capacity: usize| capacity.saturating_sub(others).div_ceil(3);
        let CreditLimits { floor, ceiling, memory } = self.pool.limits;
        // What other groups have parked is made up for, but only from half of the memory, so that floors remain.
        let parked = self.pool.parked.load(Relaxed).saturating_sub(self.group.parked.load(Relaxed));
        let capacity = self.pool.capacity();
        let capacity = capacity.max((capacity + parked).min(memory / 2));
        let reserve = GROUP_RESERVE.saturating_sub(siblings);
        threshold(capacity).max(floor.min(threshold(memory))).max(reserve).min(ceiling)
    }

    /// Whether it may take more. One charge of any size is then allowed, so that a large call cannot starve.
    pub fn has_credit(&self, now: Time) -> bool {
        self.used() < self.credit(now)
    }

    /// Takes credit, which the caller has seen that there is.
    pub fn charge(self: &Arc<Self>, units: usize) -> CreditCharge {
        for used in self.counters() {
            used.fetch_add(units, Relaxed);
        }
        CreditCharge { account: self.clone(), units, parked: 0 }
    }

    /// Records work that was done for nothing, such as refusing a call. An account may cause a second's worth of
    /// `micros` each second, so that a refusal costs its sender time.
    pub fn penalise(&self, now: Time, micros: usize) {
        self.waste().charge(now, micros);
    }

    fn waste(&self) -> MutexGuard<'_, RateLimiter> {
        self.waste.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn counters(&self) -> [&AtomicUsize; 3] {
        [&self.used, &self.group.used, &self.pool.used]
    }
}

impl CreditCharge {
    /// Whose it is.
    pub fn account(&self) -> &CreditAccount {
        &self.account
    }

    /// Raises the charge to `units`, for a result that is larger than its call. Returns false, and changes nothing, if
    /// the account's other charges have used up its credit.
    pub fn raise_to(&mut self, now: Time, units: usize) -> bool {
        if units <= self.units {
            return true;
        }
        if self.account.used() - self.units >= self.account.credit(now) {
            return false;
        }
        for used in self.account.counters() {
            used.fetch_add(units - self.units, Relaxed);
        }
        self.units = units;
        true
    }

    /// Moves so many of its units to a charge of their own. It touches no counter that other threads use.
    pub fn split_off(&mut self, units: usize) -> Self {
        assert!(units <= self.units - self.parked, "only what is in use and not parked is split");
        self.units -= units;
        Self { account: self.account.clone(), units, parked: 0 }
    }

    /// Takes over another charge of the same account. It touches no such counter either.
    pub fn merge(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.account, &other.account), "a charge is one account's");
        self.units += std::mem::take(&mut other.units);
        self.parked += std::mem::take(&mut other.parked);
    }

    /// How much it holds.
    pub fn units(&self) -> usize {
        self.units
    }

    /// The work is done, and only the owner's delay in collecting the result keeps this credit in use.
    pub fn park(&mut self) {
        for parked in self.parked_counters() {
            parked.fetch_add(self.units - self.parked, Relaxed);
        }
        self.parked = self.units;
    }

    fn parked_counters(&self) -> [&AtomicUsize; 2] {
        [&self.account.group.parked, &self.account.pool.parked]
    }
}

impl Drop for CreditCharge {
    fn drop(&mut self) {
        if self.units == 0 {
            return;
        }
        for parked in self.parked_counters() {
            parked.fetch_sub(self.parked, Relaxed);
        }
        for used in self.account.counters() {
            used.fetch_sub(self.units, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: Time = Time(60_000_000);
    const LIMITS: CreditLimits = CreditLimits { floor: 10, ceiling: 100_000, memory: 30_000 };

    /// What each account holds once all have long been taking all that they may, while their calls are answered.
    fn greedy(accounts: &[Arc<CreditAccount>]) -> (Vec<usize>, Vec<Vec<CreditCharge>>) {
        let mut held: Vec<Vec<_>> = accounts.iter().map(|_| Vec::new()).collect();
        for _ in 0..5000 {
            for (account, held) in accounts.iter().zip(&mut held) {
                held.pop();
                for _ in 0..2 {
                    held.extend(account.has_credit(NOW).then(|| account.charge(1)));
                }
            }
        }
        (held.iter().map(Vec::len).collect(), held)
    }

    #[test]
    fn idle_credit_is_large_and_lapses_when_another_uses_the_space() {
        let (pool, group) = (CreditPool::new(LIMITS, 3000), Arc::default());
        let (idle, busy) = (pool.account(&group), pool.account(&group));
        assert_eq!(idle.credit(NOW), 1000);
        let (held, charges) = greedy(&[busy]);
        assert_eq!((held[0], idle.credit(NOW)), (1000, 334));
        drop(charges);
        assert_eq!((idle.credit(NOW), pool.used()), (1000, 0));
    }

    #[test]
    fn splitting_and_merging_charges_neither_frees_nor_loses_credit() {
        let pool = CreditPool::new(LIMITS, 3000);
        let mut whole = pool.account(&Arc::default()).charge(10);
        let [mut first, second, third] = [1, 2, 7].map(|units| whole.split_off(units));
        drop(whole);
        first.merge(second);
        first.park();
        assert_eq!((pool.used(), first.units()), (10, 3));
        drop(first);
        assert_eq!((pool.used(), pool.parked.load(Relaxed)), (7, 0));
        drop(third);
        assert_eq!(pool.used(), 0);
    }

    #[test]
    fn a_group_gains_little_by_opening_more_accounts() {
        let (pool, many, one) = (CreditPool::new(LIMITS, 9000), Arc::default(), Arc::default());
        let accounts: Vec<_> =
            std::iter::once(&one).chain([&many; 100]).map(|group| pool.account(group)).collect();
        let (held, _) = greedy(&accounts);
        assert!(held[1..].iter().sum::<usize>() < 5 * held[0] / 2, "{held:?}");
    }

    #[test]
    fn floors_are_granted_beyond_the_capacity_and_never_beyond_the_memory() {
        let (pool, group) = (CreditPool::new(CreditLimits { memory: 2000, ..LIMITS }, 0), Arc::default());
        let open = |count| Vec::from_iter((0..count).map(|_| pool.account(&group)));
        assert_eq!(greedy(&open(50)).0, [10; 50]);
        let _held = greedy(&open(500));
        assert!(pool.used() <= 1010, "{}", pool.used());
        assert_eq!(pool.account(&Arc::default()).credit(NOW), 10);
    }

    #[test]
    fn waste_stops_the_credit_of_its_own_account_until_it_is_paid_for() {
        let (pool, group) = (CreditPool::new(LIMITS, 3000), Arc::default());
        let (rude, polite) = (pool.account(&group), pool.account(&group));
        rude.penalise(NOW, 1000);
        assert!(rude.has_credit(NOW));
        rude.penalise(NOW, 2_000_000);
        assert!(!rude.has_credit(NOW + Duration::from_secs(1)) && polite.has_credit(NOW));
        assert!(rude.has_credit(NOW + Duration::from_secs(2)));
    }
}
