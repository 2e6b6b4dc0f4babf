//! How much liquidity netting saves, on made-up days of payments between banks.
//!
//! Each bank opens with a share of what it would need to make every payment at once.
//! A payment that it cannot afford waits for up to an hour. Every minute, the waiting ones are either tried one by one or
//! given to the resolver.

use std::collections::BTreeMap;

use epochal_client::resolver::{Resolver, Waiting};
use epochal_protocol::{AccountId, Position, QueuedPayment, Reference, SeededRng, Time, Transfer};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};

const BANKS: u32 = 30;
const MINUTES: usize = 600;
const PER_MINUTE: usize = 30;
const WAIT_MINUTES: u64 = 60;
const DAYS: u64 = 5;

type Balances = BTreeMap<AccountId, u64>;

fn main() {
    println!("liquidity  value unsettled: one by one  with the resolver");
    for percent in [0, 1, 2, 5, 10, 25, 50, 75, 100] {
        let (mut value, mut unsettled) = (0, [0; 2]);
        for day in (0..DAYS).map(day) {
            value += day.iter().map(|payment| payment.amount).sum::<u64>();
            for (sum, nets) in unsettled.iter_mut().zip([false, true]) {
                *sum += left_unsettled(&day, opening(&day, percent), nets);
            }
        }
        let [singly, netted] = unsettled.map(|sum| 100.0 * sum as f64 / value as f64);
        println!("{percent:>8}% {singly:>27.2}% {netted:>17.2}%");
    }
}

/// The n-th bank has 1/n of the first one's traffic, and amounts are spread evenly over four orders of magnitude.
fn day(seed: u64) -> Vec<Transfer> {
    let mut rng = SeededRng::seed_from_u64(seed);
    let sizes =
        WeightedIndex::new((1..=BANKS).map(|rank| 1.0 / f64::from(rank))).expect("the weights are positive");
    let payments = std::iter::repeat_with(|| {
        let [from, to] = [(); 2].map(|()| AccountId(rng.sample(&sizes) as u64));
        Transfer {
            from,
            to,
            amount: 10f64.powf(rng.random_range(5.0..9.0)) as u64,
            reference: Reference::ZERO,
        }
    });
    payments.filter(|payment| payment.from != payment.to).take(MINUTES * PER_MINUTE).collect()
}

fn opening(day: &[Transfer], percent: i64) -> Balances {
    let of_bank = |bank| {
        let (mut outflow, mut peak) = (0, 0);
        for payment in day {
            outflow +=
                payment.amount as i64 * (i64::from(payment.from == bank) - i64::from(payment.to == bank));
            peak = peak.max(outflow);
        }
        (bank, (peak * percent / 100) as u64)
    };
    (0..BANKS.into()).map(AccountId).map(of_bank).collect()
}

fn left_unsettled(day: &[Transfer], mut balances: Balances, nets: bool) -> u64 {
    let (mut queue, mut settled) = (Resolver::default(), 0);
    let mut arrivals =
        (0..).zip(day).map(|(nth, &transfer)| QueuedPayment { position: Position(nth), transfer });
    for minute in 0..MINUTES as u64 + WAIT_MINUTES {
        queue.expire(Time(minute));
        for payment in arrivals.by_ref().take(PER_MINUTE) {
            queue.add(Waiting { payment, expires: Time(minute + WAIT_MINUTES), set: None, copies: 1 });
        }
        loop {
            let affordable = queue
                .waiting()
                .map(|it| it.payment)
                .find(|it| it.transfer.amount <= balances[&it.transfer.from]);
            let set = if nets { queue.find(&balances) } else { Vec::from_iter(affordable) };
            if set.is_empty() {
                break;
            }
            for QueuedPayment { position, transfer } in &set {
                queue.forget(*position);
                *balances.entry(transfer.to).or_default() += transfer.amount;
                settled += transfer.amount;
            }
            for QueuedPayment { transfer, .. } in &set {
                let balance = balances.entry(transfer.from).or_default();
                *balance = balance.checked_sub(transfer.amount).expect("the ledger would take this set");
            }
        }
    }
    day.iter().map(|payment| payment.amount).sum::<u64>() - settled
}
