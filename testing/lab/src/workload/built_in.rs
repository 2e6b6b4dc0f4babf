//! The load that a run gets unless it is given files.

use anyhow::{Result, bail};
use epochal_protocol::limits::MAX_SEATS;
use epochal_protocol::{AccountId, ClientId, SeededRng};
use epochal_workload::{Burst, Scatter, Skew};
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Exp1, Zipf};

use super::{Call, Population, Step};
use crate::clock::SECOND;
use crate::options::Scenario;

const BALANCE: u64 = 1_000_000;
const REQUESTS_PER_READ: u32 = 10;
/// Before the load, an average client fills this many requests that are thrown away. The smallest then fills about two.
const REHEARSED_REQUESTS: usize = 4;
/// One transfer in this many is large enough that it may be refused.
const TRANSFERS_PER_LARGE_ONE: u32 = 500;

pub fn population(scenario: &Scenario) -> Result<Population> {
    let (validators, clients, accounts) = (scenario.validators, scenario.offer.clients, scenario.accounts);
    let stakes = scenario.concentration.stakes(validators.min(MAX_SEATS as u32));
    let population = Population { validators, stakes, clients, accounts, balance: BALANCE };
    if let Some((field, flaw)) = population.flaw() {
        bail!("{field} {flaw}");
    }
    Ok(population)
}

/// Gives the steps to `take`, in time order. Only storms need them all in memory.
pub fn trace(scenario: &Scenario, population: &Population, seed: u64, take: impl FnMut(Step)) {
    let rng = &mut SeededRng::seed_from_u64(seed);
    if scenario.storms.is_empty() {
        return arrivals(scenario, population, rng, take);
    }
    let mut steps = Vec::new();
    arrivals(scenario, population, rng, |step| steps.push(step));
    add_storms(&mut steps, &scenario.storms, rng);
    steps.into_iter().for_each(take);
}

fn arrivals(scenario: &Scenario, population: &Population, rng: &mut SeededRng, mut take: impl FnMut(Step)) {
    let accounts = Accounts::new(scenario.offer.skew, population, rng);
    let mut requests = Requests::new(scenario.transfers_per_request.into(), &accounts, rng);
    let transfers_per_read = REQUESTS_PER_READ * u32::from(scenario.transfers_per_request);
    // Arrivals have no memory, so each second can start afresh at its own rate.
    for second in -i64::from(scenario.offer.warm_up)..scenario.offer.seconds.into() {
        let transfers = f64::from(scenario.offer.rate_in(second));
        let rate = transfers + transfers / f64::from(transfers_per_read);
        let mut at = rng.sample::<f64, _>(Exp1) / rate;
        while at < 1.0 {
            let from = accounts.payer(rng);
            let (at_us, client) = (second * SECOND + (at * 1e6) as i64, accounts.owner(from));
            if rng.random_ratio(1, transfers_per_read + 1) {
                take(Step { at_us, client, call: Call::Read(from) });
            } else {
                let due = requests.add(client, accounts.transfer(from, rng));
                due.for_each(|call| take(Step { at_us, client, call }));
            }
            at += rng.sample::<f64, _>(Exp1) / rate;
        }
    }
}

/// Holds each client's transfers back until they fill a request. So accounts and clients are as uneven with full requests as without.
struct Requests {
    size: usize,
    /// For each client, the transfers that are held, and how many fill its next request.
    filling: Vec<(Vec<Call>, usize)>,
}

impl Requests {
    /// Clients begin at random points of their filling. Otherwise the load would begin with a lull, and go on in waves.
    fn new(size: usize, accounts: &Accounts, rng: &mut SeededRng) -> Self {
        let mut requests = Self { size, filling: vec![(Vec::new(), size); accounts.clients as usize] };
        if size > 1 {
            requests.filling.iter_mut().for_each(|(_, wanted)| *wanted = rng.random_range(1..=size));
            for _ in 0..REHEARSED_REQUESTS * size * requests.filling.len() {
                let from = accounts.payer(rng);
                drop(requests.add(accounts.owner(from), accounts.transfer(from, rng)));
            }
        }
        requests
    }

    /// Returns the client's transfers if this one fills a request, and otherwise none.
    fn add(&mut self, client: ClientId, transfer: Call) -> impl Iterator<Item = Call> {
        let (held, wanted) = &mut self.filling[client.0 as usize];
        held.push(transfer);
        let due = if held.len() == *wanted { std::mem::replace(wanted, self.size) } else { 0 };
        held.drain(..due)
    }
}

/// Each resend and read is by the client of some earlier transfer, so the large clients make most of them.
fn add_storms(steps: &mut Vec<Step>, storms: &[Burst], rng: &mut SeededRng) {
    let mut added = Vec::new();
    for storm in storms {
        let start = i64::from(storm.at_s) * SECOND;
        for _ in 0..u64::from(storm.seconds) * u64::from(storm.rate) {
            for is_read in [false, true] {
                let at_us = start + rng.random_range(0..i64::from(storm.seconds) * SECOND);
                let earlier = steps.partition_point(|step| step.at_us < at_us);
                let since = &steps[rng.random_range(0..=earlier)..earlier];
                added.extend(since.iter().find_map(|&Step { client, call, .. }| {
                    let Call::Transfer { from, .. } = call else { return None };
                    Some(Step { at_us, client, call: if is_read { Call::Read(from) } else { Call::Resend } })
                }));
            }
        }
    }
    steps.extend(added);
    steps.sort_by_key(|step| step.at_us);
}

struct Accounts {
    skew: Skew,
    count: u64,
    clients: u64,
    popularity: Zipf<f64>,
    client_sizes: Zipf<f64>,
    scatter: Scatter,
    shift: u64,
}

impl Accounts {
    fn new(skew: Skew, population: &Population, rng: &mut SeededRng) -> Self {
        // Clients beyond the number of accounts own none, and stay idle.
        let (count, clients) = (population.accounts, population.accounts.min(population.clients.into()));
        let zipf = |count: u64, exponent| Zipf::new(count as f64, exponent).expect("there is at least one");
        let (popularity, client_sizes) = (zipf(count, 0.99), zipf(clients, 0.5));
        let (scatter, shift) = (Scatter::new(count), rng.random_range(0..count));
        Self { skew, count, clients, popularity, client_sizes, scatter, shift }
    }

    fn any(&self, rng: &mut SeededRng) -> AccountId {
        AccountId(match self.skew {
            Skew::Zipf => self.scatter.at(self.popularity.sample(rng) as u64 + self.shift),
            Skew::Uniform => rng.random_range(0..self.count),
        })
    }

    fn owner(&self, account: AccountId) -> ClientId {
        ClientId((account.0 % self.clients) as u32)
    }

    fn transfer(&self, from: AccountId, rng: &mut SeededRng) -> Call {
        let most = if rng.random_ratio(1, TRANSFERS_PER_LARGE_ONE) { 2 * BALANCE } else { 1000 };
        Call::Transfer { from, to: self.any(rng), amount: rng.random_range(1..=most) }
    }

    /// Clients are of uneven size under either skew: a popular account makes its owner a large one.
    fn payer(&self, rng: &mut SeededRng) -> AccountId {
        match self.skew {
            Skew::Zipf => self.any(rng),
            Skew::Uniform => {
                let client = self.client_sizes.sample(rng) as u64 % self.clients;
                let owned = (self.count - client).div_ceil(self.clients);
                AccountId(client + self.clients * rng.random_range(0..owned))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        scenario: Scenario,
    }

    fn trace(scenario: &Scenario, population: &Population, seed: u64) -> Vec<Step> {
        let mut steps = Vec::new();
        super::trace(scenario, population, seed, |step| steps.push(step));
        steps
    }

    #[test]
    fn full_requests_keep_the_rate_from_the_first_second() {
        let flags = "lab --seconds 3 --warm-up 0 --rate 16000 --transfers-per-request 16";
        let scenario = Flags::parse_from(flags.split(' ')).scenario;
        let mut steps = trace(&scenario, &population(&scenario).unwrap(), 1);
        steps.retain(|step| matches!(step.call, Call::Transfer { .. }));
        let requests = steps.chunk_by(|a, b| (a.at_us, a.client) == (b.at_us, b.client)).count();
        assert!((15.9..=16.1).contains(&(steps.len() as f64 / requests as f64)), "{requests} requests");
        for second in 0..3 {
            let due = steps.iter().filter(|step| step.at_us / SECOND == second).count();
            assert!(due.abs_diff(16_000) < 1600, "{due} in second {second}");
        }
    }

    #[test]
    fn the_largest_sixth_hold_about_a_third_of_the_stake_and_nobody_a_third_alone() {
        for validators in 4..=200 {
            let mut stakes = epochal_workload::Concentration::Mild.stakes(validators);
            stakes.sort_unstable_by(|a, b| b.cmp(a));
            let total: u64 = stakes.iter().sum();
            assert!(total.abs_diff(1000 * u64::from(validators)) <= validators.into());
            assert!(3 * stakes[0] < total);
            let sixth: u64 = stakes[..stakes.len() / 6].iter().sum();
            assert!(validators % 6 != 0 || (29..=34).contains(&(100 * sixth / total)), "{stakes:?}");
        }
    }

    #[test]
    fn a_storm_adds_resends_and_reads_and_changes_no_transfer() {
        let steps = |flags: &[&str]| {
            let scenario = Flags::parse_from(flags).scenario;
            trace(&scenario, &population(&scenario).unwrap(), 1)
        };
        let (calm, stormy) = (steps(&["lab"]), steps(&["lab", "--storm", "1:2:500"]));
        let of_kind = |steps: &[Step], kind: fn(Call) -> bool| {
            steps.iter().copied().filter(|step| kind(step.call)).collect::<Vec<_>>()
        };
        let is_transfer = |call| matches!(call, Call::Transfer { .. });
        assert!(of_kind(&calm, is_transfer) == of_kind(&stormy, is_transfer));
        let resends = of_kind(&stormy, |call| call == Call::Resend);
        assert!(resends.iter().all(|step| (SECOND..3 * SECOND).contains(&step.at_us)));
        assert!(resends.len().abs_diff(1000) < 10 && (stormy.len() - calm.len()).abs_diff(2000) < 20);
    }

    #[test]
    fn the_trace_follows_the_rate_and_its_bursts_and_is_fixed_by_the_seed() {
        for skew in ["zipf", "uniform"] {
            let flags = ["lab", "--seconds", "3", "--rate", "4000", "--burst", "1:1:20000", "--skew", skew];
            let scenario = Flags::parse_from(flags).scenario;
            let population = population(&scenario).unwrap();
            let steps = trace(&scenario, &population, 1);
            assert!(steps == trace(&scenario, &population, 1) && steps != trace(&scenario, &population, 2));
            assert!(steps.is_sorted_by_key(|step| step.at_us));
            for (second, rate) in [(-2, 4000), (0, 4000), (1, 20_000), (2, 4000), (3, 0)] {
                let due = steps.iter().filter(|step| step.at_us.div_euclid(SECOND) == second);
                let transfers = due.filter(|step| matches!(step.call, Call::Transfer { .. })).count();
                assert!(transfers.abs_diff(rate) <= rate / 10, "{transfers} in second {second}");
            }
        }
    }
}
