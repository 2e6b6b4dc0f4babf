//! A network of one, for the measurements to run on. Account `a` belongs to client `a % CLIENTS`.

use std::error::Error;

use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, Ledger, Rules};
use epochal_protocol::*;
use rand::{RngExt, SeedableRng};

pub const CLIENTS: u64 = 2000;

fn key(n: u64) -> PublicKey {
    PublicKey(Domain::ENTRY.digest(&n).0)
}

/// Nothing here checks a signature, so none is made.
pub fn pay(id: RequestId, parties: &[(AccountId, AccountId)]) -> Result<Request, codec::Malformed> {
    let transfer = |&(from, to)| Transfer { from, to, amount: 1, reference: Reference::ZERO };
    let operation =
        Operation::Transfers { all_or_nothing: false, transfers: parties.iter().map(transfer).collect() };
    Request::parse(codec::encode(&(key(parties[0].0.0 % CLIENTS), id, operation, Signature::ZERO)).into())
}

pub fn genesis(accounts: u64) -> Genesis {
    let (voting_key, rules) = (VotingSecret::from_seed(&[1; 64]), Rules::default());
    let founder = Founder {
        name: "bank".into(),
        operator_key: key(CLIENTS),
        node_key: key(CLIENTS + 1),
        voting_key: voting_key.public(),
        possession: voting_key.prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
        address: "localhost:1".into(),
        stake: rules.min_stake,
        ceiling: None,
    };
    let (currency, owners) = (rules.stake_currency, CLIENTS as u32);
    Genesis {
        name: "bank".into(),
        time: Time(0),
        version: epochal_protocol::VERSION,
        directory: Default::default(),
        tags: None,
        predecessor: None,
        term_seconds: None,
        rules,
        governors: vec![key(CLIENTS + 2)],
        governor_threshold: 1,
        currencies: Vec::new(),
        founders: vec![founder],
        clients: (0..CLIENTS).map(|n| GenesisClient { member: MemberId(0), key: key(n) }).collect(),
        accounts: vec![AccountRun {
            count: accounts,
            balance: 1 << 30,
            currency,
            first_owner: ClientId(0),
            owners,
        }],
    }
}

/// Transfers, each from the client that owns the payer's account.
pub struct Traffic {
    rng: SeededRng,
    accounts: u64,
    zipf: bool,
    /// For each client.
    next: Vec<Sequence>,
}

impl Traffic {
    pub fn new(ledger: &mut Ledger, accounts: u64, zipf: bool) -> Result<Self, Box<dyn Error>> {
        let rng = SeededRng::seed_from_u64(ledger.tip().ledger_head.position.0);
        let next =
            (0..CLIENTS).map(|client| Ok(ledger.sequences(sender(client))?.ok_or("no such client")?.next));
        Ok(Self { rng, accounts, zipf, next: next.collect::<Result<_, Box<dyn Error>>>()? })
    }

    /// So many requests, of `bundle` transfers each.
    pub fn block(&mut self, len: usize, bundle: usize) -> Result<Vec<Request>, codec::Malformed> {
        let request = |_| {
            let mut parties = Vec::from_iter((0..bundle).map(|_| (self.account(), self.account())));
            let from = parties[0].0;
            // Each later payer becomes the sender's nearest account below it.
            for (payer, _) in &mut parties[1..] {
                payer.0 = payer.0.saturating_sub(from.0 % CLIENTS) / CLIENTS * CLIENTS + from.0 % CLIENTS;
            }
            let next = &mut self.next[(from.0 % CLIENTS) as usize];
            let sequence = std::mem::replace(next, Sequence(next.0 + 1));
            pay(RequestId { sender: sender(from.0 % CLIENTS), sequence }, &parties)
        };
        (0..len).map(request).collect()
    }

    /// Uniform, or Zipf(0.99) with the busy accounts far apart.
    fn account(&mut self) -> AccountId {
        let (draw, all): (f64, _) = (self.rng.random(), self.accounts as f64);
        let rank = if self.zipf { (1.0 + draw * (all.powf(0.01) - 1.0)).powi(100) } else { all * draw };
        AccountId((rank as u128 * 2_654_435_761 % u128::from(self.accounts)) as u64)
    }
}

fn sender(client: u64) -> Sender {
    Sender::Client(ClientId(client as u32))
}
