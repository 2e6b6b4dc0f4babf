//! Finds queued payments that can settle together. It is pure: entries and balances go in, and a set comes out.
//!
//! As in Bech and Soramäki's "Gridlock Resolution in Interbank Payment Systems" (2001), the search starts from the whole
//! queue and drops payments of accounts that would be short, until none is. The queue has no order, so it drops the smallest
//! payment that ends the shortfall, or else the largest. It then adds back whatever still fits.
//!
//! Anyone can queue anything at no cost, so requests are given out by round robin. Each payment is in one *line*: the lone payments
//! share one, and each sender has one for the deals that it began. The line that was served longest ago goes next, so whatever is
//! covered has its turn, however much is queued later. Among lone payments, a sender that spoils a set waits behind the others, and
//! each gets an equal share of a set that cannot hold all that is covered.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::limits::{MAX_NETTED, MAX_NETTED_CREDIT};
use epochal_protocol::{
    Account, AccountId, Content, Entry, Hash, Operation, Outcome, Position, PublicKey, QueuedPayment,
    Refusal, Sender, Time, Transfer, deal_of, set_digest,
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
    /// Who signed each payment that was seen in the log, and with which key.
    signers: BTreeMap<Position, (Sender, PublicKey)>,
    /// The key of each client that was seen to be rotated or revoked.
    keys: BTreeMap<Sender, Option<PublicKey>>,
    /// When each line was last served. A line of deals has the name of its party.
    served: BTreeMap<Option<Party>, u64>,
    /// When each party last spoilt a set of lone payments, if none has settled since.
    spoilers: BTreeMap<Party, u64>,
    /// How many sets were tried, which is the clock of those two.
    rounds: u64,
    /// The payments that were above a daily cap together with others. Each is tried once more, apart from those.
    crowded_out: BTreeSet<Position>,
    /// The sets that were refused as a whole. Each is tried only once more.
    refused: BTreeSet<Hash>,
    /// Whether an epoch of protocol version 3 was seen to begin. It settles nothing above its limit that version 2 queued.
    limits_credits: bool,
}

/// Who takes a turn: a payment's sender, or its account if the sender is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Sender(Sender),
    Account(AccountId),
}

/// A lone payment, or all the legs of a deal.
type Unit = Vec<QueuedPayment>;

impl Resolver {
    /// Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed.
    ///
    /// A payment ends at its request's deadline. Protocol version 2 would still settle it, but the resolver does not ask it to.
    pub fn follow(&mut self, entry: &Entry) {
        self.limits_credits |= matches!(entry.content, Content::Close { next_version: 3.., .. });
        let Some((request, Outcome::Done)) = entry.request() else { return };
        if request.plain_transfers().is_some() {
            return;
        }
        match request.operation() {
            Operation::Queue { transfer, seconds, others } => {
                let payment = QueuedPayment { position: entry.position, transfer };
                let expires = entry.time + Duration::from_secs(seconds.into());
                let expires = request.deadline().map_or(expires, |deadline| deadline.min(expires));
                let copies = 1 + others.iter().filter(|&&other| other == transfer).count();
                self.add(Waiting { payment, expires, set: deal_of(transfer, &others), copies });
                self.signers.insert(entry.position, (request.id().sender, request.key()));
            }
            Operation::RotateClient { client, key } => {
                _ = self.keys.insert(Sender::Client(client), Some(key))
            }
            Operation::RevokeClient { client } => _ = self.keys.insert(Sender::Client(client), None),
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

    /// Sets when a payment ends, if that is known better than [`Self::follow`] knows it.
    pub fn set_expiry(&mut self, position: Position, expires: Time) {
        self.queue.entry(position).and_modify(|waiting| waiting.expires = expires);
    }

    /// Leaves a payment out from now on.
    pub fn forget(&mut self, position: Position) {
        self.queue.remove(&position);
        self.signers.remove(&position);
        self.crowded_out.remove(&position);
    }

    /// Leaves out the payments that cannot settle because one of these accounts is frozen or closed.
    pub fn forget_stopped(&mut self, accounts: &BTreeMap<AccountId, Account>) {
        self.forget_if(|_, waiting| {
            let Transfer { from, to, .. } = waiting.payment.transfer;
            accounts.get(&from).is_some_and(|payer| payer.closed || payer.frozen.debits)
                || accounts.get(&to).is_some_and(|payee| payee.closed || payee.frozen.credits)
        });
    }

    /// Takes in what the ledger made of a set that was found, so that the next one differs.
    pub fn learn(&mut self, set: &[QueuedPayment], outcome: &Outcome) {
        let parties = BTreeSet::from_iter(set.iter().map(|payment| self.party(payment)));
        let (Some(first), Some(last)) = (set.first(), set.last()) else { return };
        let line = self.line(first);
        self.rounds += 1;
        self.served.insert(line, self.rounds);
        let spoilers = match *outcome {
            Outcome::Done => {
                set.iter().for_each(|payment| self.forget(payment.position));
                Vec::new()
            }
            Outcome::BatchRefused(index, refusal) => {
                let refused = set.get(index as usize).unwrap_or(last);
                let party = self.party(refused);
                let least = match refusal {
                    Refusal::NotOwner => Some(0),
                    Refusal::AbovePaymentCap | Refusal::AboveDailyCap => Some(refused.transfer.amount),
                    _ => None,
                };
                // The payments before it were within the allowance.
                let passed = BTreeSet::from_iter(set.iter().take(index as usize).map(|it| it.position));
                let allowance = self.allowance(refused);
                let is_crowded = refusal == Refusal::AboveDailyCap
                    && set.iter().take(index as usize).any(|it| self.allowance(it) == allowance);
                let failing = self.waiting().map(|waiting| waiting.payment).filter(|payment| {
                    let is_alike = least.is_some_and(|least| payment.transfer.amount >= least)
                        && self.allowance(payment) == allowance;
                    payment == refused || (is_alike && !passed.contains(&payment.position))
                });
                for QueuedPayment { position, .. } in Vec::from_iter(failing) {
                    if !(is_crowded && self.crowded_out.insert(position)) {
                        self.forget(position);
                    }
                }
                vec![party]
            }
            // The ledger does not say whose balance has fallen. Trying half of them finds that out.
            _ => {
                if parties.len() == 1 || !self.refused.insert(set_digest(set.iter().map(|it| it.transfer))) {
                    self.forget(last.position);
                }
                parties.into_iter().step_by(2).collect()
            }
        };
        if line.is_none() {
            if spoilers.is_empty() {
                self.spoilers.clear();
            }
            self.spoilers.extend(spoilers.into_iter().map(|party| (party, self.rounds)));
        }
    }

    /// Drops the payments whose time is up.
    pub fn expire(&mut self, now: Time) {
        self.forget_if(|_, waiting| waiting.expires <= now);
    }

    /// The queued payments, oldest first.
    pub fn waiting(&self) -> impl Iterator<Item = &Waiting> {
        self.queue.values()
    }

    /// A set for [`Operation::SettleNet`], which is empty if none was found. An account that `balances` lacks has nothing.
    /// The best set is NP-hard to find, so this one may leave out payments that another would settle.
    ///
    /// The ledger settles a deal only by itself. So a set is one deal, or else lone payments. Give its outcome to
    /// [`Self::learn`], and search again.
    pub fn find(&self, balances: &BTreeMap<AccountId, u64>) -> Vec<QueuedPayment> {
        let live = Vec::from_iter(self.waiting().filter(|waiting| !self.has_lost_its_key(&waiting.payment)));
        let lone =
            Vec::from_iter(live.iter().copied().filter(|it| it.set.is_none() && self.fits(&[it.payment])));
        let deals = Self::deals(&live).into_iter().filter(|legs| self.fits(legs));
        let mut candidates = Vec::from_iter(deals.map(Some).chain([None]));
        candidates
            .sort_by_cached_key(|deal| self.served.get(&deal.as_ref().and_then(|legs| self.line(&legs[0]))));
        let found = candidates.into_iter().find_map(|deal| match deal {
            Some(legs) => covered(std::slice::from_ref(&legs), balances)[0].then_some(legs),
            None => self.find_lone(&lone, balances),
        });
        found.unwrap_or_default()
    }

    /// Whether a set may hold this payment or deal.
    fn fits(&self, unit: &[QueuedPayment]) -> bool {
        let mut positions = Positions::new(unit.iter(), &BTreeMap::new());
        positions.apply(unit, 1);
        !(self.limits_credits && positions.overpays(unit))
    }

    /// A spoiler's payments take part only if there is no set without them.
    fn find_lone(
        &self,
        lone: &[&Waiting],
        balances: &BTreeMap<AccountId, u64>,
    ) -> Option<Vec<QueuedPayment>> {
        let spoilt = |waiting: &Waiting| self.spoilers.get(&self.party(&waiting.payment));
        for latest in BTreeSet::from_iter(lone.iter().copied().map(spoilt)) {
            let ahead = Vec::from_iter(lone.iter().copied().filter(|waiting| spoilt(waiting) <= latest));
            let set = self.find_within_caps(&ahead, balances);
            if !set.is_empty() {
                return Some(set);
            }
        }
        None
    }

    /// A payment that was crowded out takes part only if the set would otherwise leave its allowance unused.
    fn find_within_caps(
        &self,
        queue: &[&Waiting],
        balances: &BTreeMap<AccountId, u64>,
    ) -> Vec<QueuedPayment> {
        let is_clear = |waiting: &&Waiting| !self.crowded_out.contains(&waiting.payment.position);
        let clear = Vec::from_iter(queue.iter().copied().filter(is_clear));
        let set = self.find_among(&clear, balances);
        let used = BTreeSet::from_iter(set.iter().map(|payment| self.allowance(payment)));
        let has_room = |it: &&Waiting| is_clear(it) || !used.contains(&self.allowance(&it.payment));
        let wider = Vec::from_iter(queue.iter().copied().filter(has_room));
        let retried = if wider.len() > clear.len() { self.find_among(&wider, balances) } else { Vec::new() };
        if retried.is_empty() { set } else { retried }
    }

    fn find_among(&self, queue: &[&Waiting], balances: &BTreeMap<AccountId, u64>) -> Vec<QueuedPayment> {
        let units = Vec::from_iter(queue.iter().map(|waiting| vec![waiting.payment]));
        let (mut netted, mut others) = (Vec::new(), Vec::new());
        for (unit, is_covered) in units.iter().zip(covered(&units, balances)) {
            if is_covered { &mut netted } else { &mut others }.push(unit[0]);
        }
        let mut positions = Positions::new(netted.iter(), balances);
        positions.apply(&netted, 1);
        if netted.len() <= MAX_NETTED && !positions.overpays(&netted) {
            return netted;
        }
        part_of(&netted, [self.in_turns(&netted), self.in_turns(&others)].concat(), balances)
    }

    /// Each party's smallest payment, then each one's next, and so on.
    fn in_turns(&self, payments: &[QueuedPayment]) -> Vec<QueuedPayment> {
        let (mut payments, mut counts) = (payments.to_vec(), BTreeMap::new());
        payments.sort_by_key(|payment| payment.transfer.amount);
        let ranked = payments.into_iter().map(|payment| {
            let rank = *counts.entry(self.party(&payment)).and_modify(|count| *count += 1).or_insert(0);
            ((rank, payment.position), payment)
        });
        BTreeMap::from_iter(ranked).into_values().collect()
    }

    /// The line of the set that begins with this payment.
    fn line(&self, first: &QueuedPayment) -> Option<Party> {
        self.queue.get(&first.position)?.set.map(|_| self.party(first))
    }

    fn party(&self, payment: &QueuedPayment) -> Party {
        let signer = self.signers.get(&payment.position);
        signer.map_or(Party::Account(payment.transfer.from), |&(sender, _)| Party::Sender(sender))
    }

    fn allowance(&self, payment: &QueuedPayment) -> (Party, AccountId) {
        (self.party(payment), payment.transfer.from)
    }

    fn has_lost_its_key(&self, payment: &QueuedPayment) -> bool {
        let signer = self.signers.get(&payment.position);
        signer
            .is_some_and(|(sender, key)| self.keys.get(sender).is_some_and(|present| *present != Some(*key)))
    }

    fn forget_if(&mut self, is_dead: impl Fn(&Self, &Waiting) -> bool) {
        let dead = self.waiting().filter(|waiting| is_dead(self, waiting));
        for position in Vec::from_iter(dead.map(|waiting| waiting.payment.position)) {
            self.forget(position);
        }
    }

    /// Oldest first. A deal that lacks a leg is left out, and so is a leg that was queued more often than its deal has it.
    fn deals(queue: &[&Waiting]) -> Vec<Unit> {
        let mut deals = BTreeMap::<Hash, Unit>::new();
        let mut queued = BTreeMap::<_, usize>::new();
        for &&Waiting { payment, set, copies, .. } in queue {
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

/// A set that fits one request, when all that are `netted` do not. It takes each seed together with those of the netted
/// payments that fund it, if there is room for them, and if they credit no account too much. A first payment that needs no other may
/// be of any amount, since protocol version 2 settles it, and version 3 would not have queued it.
fn part_of(
    netted: &[QueuedPayment],
    seeds: Vec<QueuedPayment>,
    balances: &BTreeMap<AccountId, u64>,
) -> Vec<QueuedPayment> {
    let key = |it: &QueuedPayment| (it.transfer.to, i128::from(it.transfer.amount), it.position);
    let mut credits = BTreeMap::from_iter(netted.iter().map(|payment| (key(payment), *payment)));
    let mut positions = Positions::new(seeds.iter(), balances);
    // For each payer, the smallest seed that failed. No larger one is tried, which bounds the work.
    let (mut set, mut failed) = (BTreeMap::new(), BTreeMap::new());
    for seed @ QueuedPayment { position, transfer: Transfer { from, to, amount, .. } } in seeds {
        // A payee that has no room must not hold up the payer's larger payments to others.
        let must_wait = !set.is_empty() && positions.room(to) < amount.into();
        if must_wait || set.contains_key(&position) || failed.get(&from).is_some_and(|&least| amount >= least)
        {
            continue;
        }
        let (mut group, is_netted) = (vec![seed], credits.remove(&key(&seed)).is_some());
        positions.apply(&group, 1);
        while let Some(&account) = positions.short.first()
            && set.len() + group.len() < MAX_NETTED
        {
            let at_least =
                |amount| credits.range((account, amount, Position(0))..(account, i128::MAX, Position(0)));
            let enough = at_least(-positions.after[&account]).next();
            let Some((_, &credit)) = enough.or(at_least(0).next_back()) else { break };
            credits.remove(&key(&credit));
            positions.apply(&[credit], 1);
            group.push(credit);
        }
        if positions.short.is_empty() && (group.len() == 1 || !positions.overpays(&group)) {
            set.extend(group.iter().map(|payment| (payment.position, *payment)));
        } else {
            positions.apply(&group, -1);
            credits
                .extend(group.iter().skip(usize::from(!is_netted)).map(|payment| (key(payment), *payment)));
            failed.insert(from, amount);
        }
        if set.len() == MAX_NETTED {
            break;
        }
    }
    set.into_values().collect()
}

/// Which of the units to take, so that no account is left short.
fn covered(units: &[Unit], balances: &BTreeMap<AccountId, u64>) -> Vec<bool> {
    let mut positions = Positions::new(units.iter().flatten(), balances);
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
    units.iter().zip(is_in).map(|(unit, is_in)| is_in || fits(unit)).collect()
}

/// Each account's balance after some units, and the accounts for which that is below zero.
struct Positions {
    after: BTreeMap<AccountId, i128>,
    short: BTreeSet<AccountId>,
    /// What those units pay to each account.
    credited: BTreeMap<AccountId, i128>,
}

impl Positions {
    /// The balances of these payments' payers, before any of them.
    fn new<'a>(
        payments: impl Iterator<Item = &'a QueuedPayment>,
        balances: &BTreeMap<AccountId, u64>,
    ) -> Self {
        let payers = payments.filter_map(|payment| balances.get_key_value(&payment.transfer.from));
        let after = payers.map(|(&account, &balance)| (account, balance.into())).collect();
        Self { after, short: BTreeSet::new(), credited: BTreeMap::new() }
    }

    /// How much more one set may pay to the account.
    fn room(&self, account: AccountId) -> i128 {
        i128::from(MAX_NETTED_CREDIT) - self.credited.get(&account).unwrap_or(&0)
    }

    /// Whether any payee of these payments gets more than one set may pay it.
    fn overpays(&self, payments: &[QueuedPayment]) -> bool {
        payments.iter().any(|payment| self.room(payment.transfer.to) < 0)
    }

    /// Adds a unit with a `sign` of 1, and takes it back with −1.
    fn apply(&mut self, unit: &[QueuedPayment], sign: i128) {
        for QueuedPayment { transfer, .. } in unit {
            *self.credited.entry(transfer.to).or_default() += sign * i128::from(transfer.amount);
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
    use epochal_protocol::{Epoch, Reference};

    use super::*;

    fn transfer((from, to, amount): (u64, u64, u64)) -> Transfer {
        Transfer { from: AccountId(from), to: AccountId(to), amount, reference: Reference::ZERO }
    }

    fn add(resolver: &mut Resolver, first: u64, payments: &[(u64, u64, u64)], set: Option<Hash>) {
        for (position, &payment) in (first..).map(Position).zip(payments) {
            let payment = QueuedPayment { position, transfer: transfer(payment) };
            resolver.add(Waiting { payment, expires: Time(1), set, copies: 1 });
        }
    }

    /// Finds a set while accounts 0 and 1 have 50 and 100, and learns that it had this outcome.
    fn round(resolver: &mut Resolver, outcome: &Outcome) -> Vec<u64> {
        let set = resolver.find(&[(AccountId(0), 50), (AccountId(1), 100)].into());
        resolver.learn(&set, outcome);
        set.iter().map(|payment| payment.position.0).collect()
    }

    /// Which of the payments are found, if account 0 has 10 and the others have nothing.
    fn found(payments: &[(u64, u64, u64)], set: Option<Hash>) -> Vec<u64> {
        let mut resolver = Resolver::default();
        add(&mut resolver, 0, payments, set);
        resolver.find(&[(AccountId(0), 10)].into()).iter().map(|payment| payment.position.0).collect()
    }

    #[test]
    fn a_gridlock_settles_without_the_payments_that_nothing_covers() {
        assert_eq!(found(&[(0, 1, 100), (1, 2, 98), (2, 0, 95), (3, 0, 1), (1, 3, 50)], None), [0, 1, 2]);
        assert_eq!(found(&[(0, 1, 100), (1, 0, 89)], None), [0u64; 0]);
    }

    #[test]
    fn what_no_set_can_hold_is_not_tried_after_the_move_to_version_3() {
        let legs = [(2, 2, 1 << 62), (2, 2, (1 << 62) + 1)];
        for (payments, set) in [(&[(2, 2, 1 << 63)][..], None), (&legs, Some(set_digest(legs.map(transfer))))]
        {
            let mut resolver = Resolver::default();
            add(&mut resolver, 0, payments, set);
            for (next_version, found) in [(2, payments.len()), (3, 0)] {
                let content = Content::Close { next: Default::default(), next_version };
                resolver.follow(&Entry { position: Position(5), epoch: Epoch(1), time: Time(0), content });
                assert_eq!(resolver.find(&BTreeMap::new()).len(), found);
            }
            add(&mut resolver, 6, &[(2, 2, MAX_NETTED_CREDIT)], None);
            assert_eq!(round(&mut resolver, &Outcome::Done), [6]);
        }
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
    fn a_sender_of_many_deals_waits_one_round_for_a_busy_newcomer() {
        let (ours, theirs) = ([(2, 3, 5), (3, 2, 5)], [(4, 5, 1), (5, 4, 1)]);
        for their_deal in [None, Some(set_digest(theirs.map(transfer)))] {
            let mut resolver = Resolver::default();
            for first in [0, 2, 4, 6] {
                round(&mut resolver, &Outcome::Done);
                add(&mut resolver, first, &ours, Some(set_digest(ours.map(transfer))));
            }
            for (first, due) in [(8, [8, 9]), (10, [6, 7])] {
                add(&mut resolver, first, &theirs, their_deal);
                assert_eq!(round(&mut resolver, &Outcome::Done), due);
            }
        }
    }

    #[test]
    fn a_lone_payment_settles_while_its_sender_keeps_queuing_deals() {
        let (mut resolver, legs) = (Resolver::default(), [(0, 3, 5), (3, 0, 5)]);
        add(&mut resolver, 0, &[(0, 4, 10)], None);
        let has_settled = (1..20).any(|nth| {
            add(&mut resolver, 2 * nth, &legs, Some(set_digest(legs.map(transfer))));
            round(&mut resolver, &Outcome::Done).contains(&0)
        });
        assert!(has_settled, "the lone payment never had a turn");
    }

    #[test]
    fn a_deal_settles_while_each_of_its_parties_keeps_dealing_with_another() {
        let mut resolver = Resolver::default();
        let deal = |resolver: &mut Resolver, first, one, other| {
            let legs = [(one, other, first), (other, one, first)];
            add(resolver, first, &legs, Some(set_digest(legs.map(transfer))));
        };
        let has_settled = (1..20).any(|nth| {
            deal(&mut resolver, 10 * nth, 2, 3);
            deal(&mut resolver, 10 * nth + 2, 4, 5);
            if nth == 3 {
                deal(&mut resolver, 34, 2, 4);
            }
            round(&mut resolver, &Outcome::Done).contains(&34)
        });
        assert!(has_settled, "the deal never had a turn");
    }

    #[test]
    fn a_payment_that_was_above_a_daily_cap_only_with_others_is_tried_without_them() {
        let mut resolver = Resolver::default();
        add(&mut resolver, 0, &[(0, 4, 90), (0, 6, 20), (1, 0, 100)], None);
        assert_eq!(round(&mut resolver, &Outcome::BatchRefused(1, Refusal::AboveDailyCap)), [0, 1, 2]);
        assert_eq!(resolver.find(&[(AccountId(0), 110)].into()).len(), 1);
        assert_eq!(round(&mut resolver, &Outcome::BatchRefused(0, Refusal::NotOwner)), [2]);
        assert_eq!(round(&mut resolver, &Outcome::BatchRefused(0, Refusal::AboveDailyCap)), [1]);
        assert_eq!(round(&mut resolver, &Outcome::Done), [0u64; 0]);
    }

    #[test]
    fn a_set_fits_one_request_however_long_the_queue() {
        assert_eq!(found(&[(0, 1, 100), (1, 0, 100)].repeat(MAX_NETTED), None).len(), MAX_NETTED);
    }

    #[test]
    fn payments_that_precede_their_funding_settle_with_it() {
        let payments = [[(1, 2, 1)].repeat(MAX_NETTED), vec![(2, 1, 502), (0, 1, 10)]].concat();
        assert!(found(&payments, None).contains(&513));
    }

    #[test]
    fn a_ring_that_no_request_can_hold_stops_nobody_else() {
        let ring = Vec::from_iter((0..600).map(|nth| (10 + nth, 10 + (nth + 1) % 600, 1)));
        assert_eq!(found(&[ring, vec![(1, 2, 70), (2, 1, 70), (0, 3, 10)]].concat(), None), [600, 601, 602]);
    }

    #[test]
    fn a_long_gridlock_settles_in_parts_and_shares_each_with_a_later_payer() {
        let set = found(&[[(1, 2, 5)].repeat(600), [(2, 1, 5)].repeat(600), vec![(0, 3, 10)]].concat(), None);
        assert_eq!((set.len(), set.last()), (MAX_NETTED - 1, Some(&1200)));
    }
}
