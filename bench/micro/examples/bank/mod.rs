//! A network of one, for the measurements to run on. Account `a` belongs to client `a % CLIENTS`.

use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, Rules};
use epochal_protocol::*;

pub const CLIENTS: u64 = 2000;

fn key(n: u64) -> PublicKey {
    PublicKey(Domain::ENTRY.digest(&n).0)
}

/// Nothing here checks a signature, so none is made.
pub fn pay(id: RequestId, from: AccountId, to: AccountId) -> Result<Request, codec::Malformed> {
    let transfer = Transfer { from, to, amount: 1, reference: Reference::ZERO };
    let operation = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer] };
    Request::parse(codec::encode(&(key(from.0 % CLIENTS), id, operation, Signature::ZERO)).into())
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
