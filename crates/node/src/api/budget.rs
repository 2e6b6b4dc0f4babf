//! A resource divided among credentials, so that one may use most of it and yet none can shut another out.
//!
//! Half of it is set aside in equal parts, one for each credential. The rest goes to whoever asks first. A node with
//! a single credential therefore gives it everything.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A whole resource, whose division follows the number of credentials.
pub struct Resource {
    total: usize,
    least: usize,
    /// The size of each reserved part.
    reserved: Arc<AtomicUsize>,
    shared: Arc<Part>,
}

/// One credential's access to a resource: its reserved part, and the part that all share.
#[derive(Clone)]
pub struct Budget {
    reserved: Arc<Part>,
    shared: Arc<Part>,
    /// Room for one thing, whatever its size.
    outsize: Arc<Part>,
    /// What is its alone, if it shares the reserved part with other credentials.
    own: Arc<Part>,
}

#[derive(Default)]
struct Part {
    size: Arc<AtomicUsize>,
    used: AtomicUsize,
}

/// An amount taken from a [`Budget`]. Dropping it gives the amount back.
pub struct Charge {
    part: Arc<Part>,
    amount: usize,
}

impl Resource {
    /// A resource of which each holder is sure of at least `least`, even if that comes to more than `total`. It has
    /// no room until it is [divided](Self::divide).
    pub fn new(total: usize, least: usize) -> Self {
        Self { total, least, reserved: Arc::default(), shared: Arc::default() }
    }

    /// Sizes the parts for this many holders. A part that shrinks keeps its charges, and takes no more until they fit.
    pub fn divide(&self, holders: usize) {
        let reserved = (self.total / 2 / holders.max(1)).max(self.least);
        self.reserved.store(reserved, Relaxed);
        self.shared.size.store(self.total.saturating_sub(reserved * holders), Relaxed);
    }

    /// The budget of a new holder.
    pub fn budget(&self) -> Budget {
        let reserved = Arc::new(Part { size: self.reserved.clone(), used: 0.into() });
        Budget { reserved, shared: self.shared.clone(), outsize: Part::of(1), own: Part::of(0) }
    }
}

impl Budget {
    /// The budgets of a fixed number of holders.
    #[cfg(test)]
    pub fn divide(total: usize, holders: usize, least: usize) -> Vec<Self> {
        let resource = Resource::new(total, least);
        resource.divide(holders);
        (0..holders).map(|_| resource.budget()).collect()
    }

    /// The same budget for another credential, which has nothing of its own until it is [assured](Self::assure) of some.
    pub fn shared(&self) -> Self {
        Self { own: Part::of(0), ..self.clone() }
    }

    /// Makes this credential sure of `least`, even if those with which it shares have used it all.
    pub fn assure(&self, least: usize) {
        self.own.size.store(least, Relaxed);
    }

    /// Takes `amount`, from the reserved part if it has room. It never waits.
    pub fn charge(&self, amount: usize) -> Option<Charge> {
        self.reserved.take(amount).or_else(|| self.shared.take(amount)).or_else(|| self.own.take(amount))
    }

    /// Takes the holder's one place for something that its reserved part might never have room for.
    pub fn charge_outsize(&self) -> Option<Charge> {
        self.outsize.take(1)
    }
}

impl Part {
    fn of(size: usize) -> Arc<Self> {
        Arc::new(Self { size: Arc::new(size.into()), used: 0.into() })
    }

    fn take(self: &Arc<Self>, amount: usize) -> Option<Charge> {
        let add = |used: usize| used.checked_add(amount).filter(|&sum| sum <= self.size.load(Relaxed));
        self.used.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Charge { part: self.clone(), amount })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.part.used.fetch_sub(self.amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exhaust(budget: &Budget) -> Vec<Charge> {
        std::iter::from_fn(|| budget.charge(1)).collect()
    }

    #[test]
    fn a_single_holder_has_it_all() {
        assert_eq!(exhaust(&Budget::divide(101, 1, 1)[0]).len(), 101);
    }

    #[test]
    fn a_greedy_holder_leaves_each_other_its_part_and_gives_back_what_it_took() {
        let budgets = Budget::divide(100, 5, 1);
        let held: Vec<_> = budgets.iter().map(exhaust).collect();
        assert_eq!(held.iter().map(Vec::len).collect::<Vec<_>>(), [60, 10, 10, 10, 10]);
        drop(held);
        assert_eq!(exhaust(&budgets[4]).len(), 60);
    }

    #[test]
    fn a_new_holder_has_its_part_at_once_and_the_old_one_shrinks_to_its_own() {
        let resource = Resource::new(100, 1);
        resource.divide(1);
        let old = resource.budget();
        let held = exhaust(&old);
        resource.divide(2);
        assert_eq!(exhaust(&resource.budget()).len(), 25);
        drop(held);
        assert_eq!(exhaust(&old).len(), 75);
    }

    #[test]
    fn a_greedy_credential_leaves_the_others_of_its_share_their_least() {
        let share = Budget::divide(100, 2, 2).remove(0);
        let sharers = [(); 3].map(|()| share.shared());
        sharers.iter().for_each(|budget| budget.assure(2));
        let held = sharers.each_ref().map(exhaust);
        assert_eq!(held.each_ref().map(Vec::len), [77, 2, 2]);
    }

    #[test]
    fn however_many_holders_there_are_each_has_the_least() {
        let held: Vec<_> = Budget::divide(10, 50, 2).iter().map(exhaust).collect();
        assert!(held.iter().all(|charges| charges.len() == 2));
    }
}
