//! Finds queued payments that can settle together. It is pure: entries and balances go in, and a set comes out.
//!
//! As in Bech and Soramäki's "Gridlock Resolution in Interbank Payment Systems" (2001), the search starts from the whole
//! queue and drops payments of accounts that would be short, until none is. The queue has no order, so it drops the smallest
//! payment that ends the shortfall, or else the largest. It then adds back whatever still fits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::limits::MAX_NETTED;
use epochal_protocol::{
    AccountId, Entry, Hash, Operation, Outcome, Position, QueuedPayment, Time, Transfer, deal_of, set_digest,
};

/// A payment in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waiting {
    /// The payment.
    pub payment: QueuedPayment,
    /// From when it can no longer settle.
    pub expires: Time,
    /// The deal of which it is a leg, if any.
    pub set: Option<Hash>,
    /// How many of that deal's legs are just this transfer. It is seldom more than 1.
    pub copies: usize,
}

/// The queue, as the log shows it.
#[derive(Clone, Debug, Default)]
pub struct Resolver {
    queue: BTreeMap<Position, Waiting>,
}

/// A lone payment, or all the legs of a deal.
type Unit = Vec<QueuedPayment>;

impl Resolver {
    /// Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed.
    pub fn follow(&mut self, entry: &Entry) {
        let Some((request, Outcome::Done)) = entry.request().filter(|(request, _)| request.version() > 1)
        else {
            return;
        };
        match request.operation() {
            Operation::Queue { transfer, seconds, others } => {
                let payment = QueuedPayment { position: entry.position, transfer };
                let expires = entry.time + Duration::from_secs(seconds.into());
                let copies = 1 + others.iter().filter(|&&other| other == transfer).count();
                self.add(Waiting { payment, expires, set: deal_of(transfer, &others), copies });
            }
            Operation::Unqueue { position } => self.forget(position),
            Operation::SettleNet { payments } => {
                payments.iter().for_each(|payment| self.forget(payment.position))
            }
            _ => {}
        }
    }

    /// Adds a payment that is known by other means than [`Self::follow`].
    pub fn add(&mut self, waiting: Waiting) {
        self.queue.insert(waiting.payment.position, waiting);
    }

    /// Leaves a payment out from now on. The resolver knows of no freeze or limit, so call this for the payment at which
    /// the ledger refuses a set.
    pub fn forget(&mut self, position: Position) {
        self.queue.remove(&position);
    }

    /// Drops the payments whose time is up.
    pub fn expire(&mut self, now: Time) {
        self.queue.retain(|_, waiting| now < waiting.expires);
    }

    /// The queued payments, oldest first.
    pub fn waiting(&self) -> impl Iterator<Item = &Waiting> {
        self.queue.values()
    }

    /// A set for [`Operation::SettleNet`], which is empty if none was found. An account that `balances` lacks has nothing.
    /// The best set is NP-hard to find, so this one may leave out payments that another would settle.
    ///
    /// The ledger settles a deal only by itself. So a set is the oldest deal that is covered, or else lone payments. Search
    /// again once it has settled.
    pub fn find(&self, balances: &BTreeMap<AccountId, u64>) -> Vec<QueuedPayment> {
        if let Some(deal) = self.deals().into_iter().find_map(|deal| covered(vec![deal], balances).pop()) {
            return deal;
        }
        let lone = self.waiting().filter(|waiting| waiting.set.is_none());
        let mut units = covered(lone.map(|waiting| vec![waiting.payment]).collect(), balances);
        units.truncate(MAX_NETTED);
        covered(units, balances).concat()
    }

    /// Oldest first. A deal that lacks a leg is left out, and so is a leg that was queued more often than its deal has it.
    fn deals(&self) -> Vec<Unit> {
        let mut deals = BTreeMap::<Hash, Unit>::new();
        let mut queued = BTreeMap::<_, usize>::new();
        for &Waiting { payment, set, copies, .. } in self.waiting() {
            let Some(set) = set else { continue };
            let Transfer { from, to, amount, reference } = payment.transfer;
            let times = queued.entry((set, from, to, amount, reference)).or_default();
            *times += 1;
            if *times <= copies {
                deals.entry(set).or_default().push(payment);
            }
        }
        deals.retain(|set, legs| {
            legs.len() <= MAX_NETTED && *set == set_digest(legs.iter().map(|leg| leg.transfer))
        });
        let mut units = Vec::from_iter(deals.into_values());
        units.sort_by_key(|unit| unit[0].position);
        units
    }
}

/// Those of the units that leave no account short, in the same order.
fn covered(units: Vec<Unit>, balances: &BTreeMap<AccountId, u64>) -> Vec<Unit> {
    let payers = units.iter().flatten().filter_map(|payment| balances.get_key_value(&payment.transfer.from));
    let after = payers.map(|(&account, &balance)| (account, balance.into())).collect();
    let mut positions = Positions { after, short: BTreeSet::new() };
    let (mut debits, mut is_in) = (BTreeMap::<_, BTreeSet<_>>::new(), vec![true; units.len()]);
    for (nth, unit) in units.iter().enumerate() {
        positions.apply(unit, 1);
        for QueuedPayment { transfer, .. } in unit {
            debits.entry(transfer.from).or_default().insert((i128::from(transfer.amount), Reverse(nth)));
        }
    }
    while let Some(account) = positions.short.first() {
        let own = debits.get_mut(account).expect("only a payer can be short");
        let enough = own.range((-positions.after[account], Reverse(usize::MAX))..).next();
        let dropped @ (_, Reverse(nth)) =
            *enough.or(own.last()).expect("without its payments it would not be short");
        own.remove(&dropped);
        if std::mem::take(&mut is_in[nth]) {
            positions.apply(&units[nth], -1);
        }
    }
    let mut fits = |unit: &Unit| {
        positions.apply(unit, 1);
        let fits = positions.short.is_empty();
        if !fits {
            positions.apply(unit, -1);
        }
        fits
    };
    units.into_iter().zip(is_in).filter(|(unit, is_in)| *is_in || fits(unit)).map(|(unit, _)| unit).collect()
}

/// Each account's balance after some units, and the accounts for which that is below zero.
struct Positions {
    after: BTreeMap<AccountId, i128>,
    short: BTreeSet<AccountId>,
}

impl Positions {
    /// Adds a unit with a `sign` of 1, and takes it back with −1.
    fn apply(&mut self, unit: &Unit, sign: i128) {
        for QueuedPayment { transfer, .. } in unit {
            for (account, sign) in [(transfer.from, -sign), (transfer.to, sign)] {
                let balance = self.after.entry(account).or_default();
                *balance += sign * i128::from(transfer.amount);
                if *balance < 0 {
                    self.short.insert(account)
                } else {
                    self.short.remove(&account)
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::Reference;

    use super::*;

    fn transfer((from, to, amount): (u64, u64, u64)) -> Transfer {
        Transfer { from: AccountId(from), to: AccountId(to), amount, reference: Reference::ZERO }
    }

    /// Which of the payments are found, if account 0 has 10 and the others have nothing.
    fn found(payments: &[(u64, u64, u64)], set: Option<Hash>) -> Vec<u64> {
        let mut resolver = Resolver::default();
        for (position, &payment) in (0..).map(Position).zip(payments) {
            resolver.add(Waiting {
                payment: QueuedPayment { position, transfer: transfer(payment) },
                expires: Time(1),
                set,
                copies: 1,
            });
        }
        resolver.find(&[(AccountId(0), 10)].into()).iter().map(|payment| payment.position.0).collect()
    }

    #[test]
    fn a_gridlock_settles_without_the_payments_that_nothing_covers() {
        assert_eq!(found(&[(0, 1, 100), (1, 2, 98), (2, 0, 95), (3, 0, 1), (1, 3, 50)], None), [0, 1, 2]);
        assert_eq!(found(&[(0, 1, 100), (1, 0, 89)], None), [0u64; 0]);
    }

    #[test]
    fn a_large_payment_does_not_block_a_later_one_that_its_payer_can_afford() {
        assert_eq!(found(&[(0, 1, 100), (0, 1, 10)], None), [1]);
    }

    #[test]
    fn a_deal_is_found_only_with_all_its_legs() {
        let legs = [(0, 1, 5), (1, 2, 5)];
        let set = Some(set_digest(legs.map(transfer)));
        assert_eq!([found(&legs, set), found(&legs[..1], set)], [vec![0, 1], vec![]]);
    }

    #[test]
    fn a_set_fits_one_request_however_long_the_queue() {
        assert_eq!(found(&[(0, 1, 100), (1, 0, 100)].repeat(MAX_NETTED), None).len(), MAX_NETTED);
    }
}
