//! The clients that offer load, and the accounts that they own.

use epochal_protocol::{AccountId, ClientId, Reference, SeededRng, Transfer};
use epochal_workload::Skew;
use rand::RngExt;
use rand_distr::{Distribution, Zipf};

/// What each account starts with.
pub(crate) const BALANCE: u64 = 1_000_000;
/// The rude clients are numbered after the polite ones. Each has one account.
pub(crate) const RUDE_CLIENTS: usize = 100;
/// A prime above any number of accounts. Multiplying by it permutes them, and puts popular ones far apart.
const SCATTER: u128 = 11_400_714_819_323_198_549;

/// How many clients and accounts genesis holds for open-loop load.
#[derive(Clone, Copy, Debug)]
pub struct Population {
    /// Polite clients, each with its own key and connection.
    pub clients: usize,
    /// Their accounts. Account `a` belongs to client `a % clients`, and there must be one for each.
    pub accounts: u64,
    /// How transfers pick accounts.
    pub skew: Skew,
    /// The first so many validators have all the clients of their sites.
    pub busy_banks: usize,
    /// The founders in the profile that the polite clients poll. With none they make no polls, and believe every certificate.
    pub profile: usize,
    /// The clients of one program share what they learn of validators. With none, all the clients do, and know no distances.
    pub programs_per_site: usize,
}

/// A population at its place in the ledger, after the clients and accounts that every run has.
pub(crate) struct Accounts {
    pub population: Population,
    first_client: u32,
    first_account: u64,
    ranks: Zipf<f64>,
}

impl Accounts {
    pub fn new(population: Population, first_client: u32, first_account: u64) -> Self {
        let ranks = match population.skew {
            Skew::Zipf => Zipf::new(population.accounts as f64, 0.99),
            Skew::Uniform => Zipf::new(population.clients as f64, 0.5),
        };
        Self { population, first_client, first_account, ranks: ranks.expect("there is at least one") }
    }

    pub fn client_id(&self, client: usize) -> ClientId {
        ClientId(self.first_client + client as u32)
    }

    /// Draws a polite client, and one of its accounts.
    pub fn payer(&self, rng: &mut SeededRng) -> (usize, AccountId) {
        let (clients, accounts) = (self.population.clients as u64, self.population.accounts);
        let index = match self.population.skew {
            Skew::Zipf => self.any_index(rng),
            Skew::Uniform => {
                let client = self.ranks.sample(rng) as u64 % clients;
                client + clients * rng.random_range(0..(accounts - client).div_ceil(clients))
            }
        };
        ((index % clients) as usize, AccountId(self.first_account + index))
    }

    /// The account of the `nth` rude client.
    pub fn of_rude_client(&self, nth: usize) -> AccountId {
        AccountId(self.first_account + self.population.accounts + nth as u64)
    }

    /// Draws a transfer from this account.
    pub fn transfer(&self, from: AccountId, rng: &mut SeededRng) -> Transfer {
        let to = AccountId(self.first_account + self.any_index(rng));
        Transfer { from, to, amount: rng.random_range(1..=1_000), reference: Reference::ZERO }
    }

    fn any_index(&self, rng: &mut SeededRng) -> u64 {
        let accounts = self.population.accounts;
        match self.population.skew {
            Skew::Zipf => (self.ranks.sample(rng) as u128 * SCATTER % u128::from(accounts)) as u64,
            Skew::Uniform => rng.random_range(0..accounts),
        }
    }
}
