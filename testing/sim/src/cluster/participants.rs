//! The banks, the governor and the clients of a run, with their keys and their genesis.

use epochal_consensus::cosigning::make_founding_key;
use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, GenesisDirectory, GenesisListing, Rules};
use epochal_protocol::{
    AccountId, ClientId, Epoch, MemberId, NetworkId, SecretKey, SeededRng, Stake, Time, VotingSecret,
};

use crate::cluster::cosigner::CosignerMachine;
use crate::plan::{OPENING_BALANCE, PAYERS};
use crate::workload::traffic::{Accounts, BALANCE, RUDE_CLIENTS, Traffic};
use crate::{Plan, Rng};

/// The time at which every run begins.
pub const START_TIME: Time = Time(1_800_000_000_000_000);
/// The ceiling that a bank starts with, unless its first stake is higher. Storms ask for stakes on both sides of it.
const FIRST_CEILING: u64 = 50;
const TREASURY_BALANCE: u64 = 1 << 40;

/// The keys of a member, of a bank that has applied to be one, or of an observer.
pub struct Bank {
    pub operator: SecretKey,
    pub node: SecretKey,
    /// The key of the client that owns `treasury`.
    pub treasurer: SecretKey,
    pub address: String,
    pub member: Option<MemberId>,
    /// If it stands for an observer, and so will never be a member: the member that runs it.
    pub observer_of: Option<MemberId>,
    /// Whether it has asked for another node key, which another machine has.
    pub is_moving: bool,
    pub client: Option<ClientId>,
    /// The account that its stake comes from.
    pub treasury: Option<AccountId>,
    /// The most stake that the governor allows it.
    pub ceiling: u64,
}

impl Bank {
    pub fn new(number: usize, stake: u64, rng: &mut Rng) -> Self {
        let key_rng = &mut rng.fork();
        Self {
            operator: SecretKey::generate(key_rng),
            node: SecretKey::generate(key_rng),
            treasurer: SecretKey::generate(key_rng),
            address: format!("bank{number}:7000"),
            member: None,
            observer_of: None,
            is_moving: false,
            client: None,
            treasury: None,
            ceiling: stake.max(FIRST_CEILING),
        }
    }
}

fn make_founder(
    plan: &Plan,
    key_rng: &mut SeededRng,
    cosigner_rng: &mut Rng,
) -> (VotingSecret, CosignerMachine) {
    let mut cosigner = CosignerMachine::new(cosigner_rng);
    if plan.is_migrated {
        return (VotingSecret::generate(key_rng), cosigner);
    }
    let made =
        make_founding_key(&cosigner.pairing.clone(), key_rng, |request| cosigner.exchange(Time(0), request));
    (cosigner.halves().join(&made.expect("a new cosigner").0), cosigner)
}

/// Everyone who holds a key.
pub struct Participants {
    pub banks: Vec<Bank>,
    pub governor: SecretKey,
    pub payers: Vec<SecretKey>,
    /// Each founder's first voting key, with both halves, and the cosigner that made one of them.
    pub founders: Vec<(VotingSecret, CosignerMachine)>,
    /// The keys of the open-loop clients, polite and then rude.
    load_keys: Vec<SecretKey>,
}

impl Participants {
    pub fn new(plan: &Plan) -> Self {
        let rng = &mut Rng::new(plan.seed, "cast");
        let key_rng = &mut rng.fork();
        let cosigner_rng = &mut Rng::new(plan.seed, "cosigners");
        let load_clients = plan.population.map_or(0, |population| population.clients + RUDE_CLIENTS);
        let founder = |number: usize| Bank {
            member: Some(MemberId(number as u32)),
            client: Some(ClientId(PAYERS as u32 + number as u32)),
            treasury: Some(AccountId(plan.accounts + number as u64)),
            ..Bank::new(number, plan.stakes[number], rng)
        };
        Self {
            banks: (0..plan.stakes.len()).map(founder).collect(),
            governor: SecretKey::generate(key_rng),
            payers: (0..PAYERS).map(|_| SecretKey::generate(key_rng)).collect(),
            founders: plan.stakes.iter().map(|_| make_founder(plan, key_rng, cosigner_rng)).collect(),
            load_keys: (0..load_clients).map(|_| SecretKey::generate(key_rng)).collect(),
        }
    }

    /// The open-loop clients, if the plan has any. In genesis they and their accounts follow the founders' treasuries.
    pub fn traffic(&self, plan: &Plan, network: NetworkId) -> Option<Traffic> {
        let founders = plan.stakes.len() as u64;
        let accounts = Accounts::new(plan.population?, (PAYERS + founders) as u32, plan.accounts + founders);
        let rng = Rng::new(plan.seed, "traffic").fork();
        Some(Traffic::new(accounts, self.load_keys.clone(), network, rng))
    }

    pub fn genesis(&self, plan: &Plan) -> Genesis {
        let rules = Rules {
            epoch_seconds: plan.epoch_seconds,
            day_seconds: plan.day_seconds,
            recovery_seconds: plan.recovery_seconds,
            rekey_seconds: plan.rekey_seconds,
            ..Rules::default()
        };
        let founder = |(number, (key, _)): (usize, &(VotingSecret, _))| Founder {
            name: format!("bank {number}"),
            operator_key: self.banks[number].operator.public(),
            node_key: self.banks[number].node.public(),
            voting_key: key.public(),
            possession: key.prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
            address: self.banks[number].address.clone(),
            stake: Stake(plan.stakes[number]),
            ceiling: Some(Stake(self.banks[number].ceiling)),
        };
        let payers = self.payers.iter().map(|key| (0, key));
        let treasurers = (0..).zip(self.banks.iter().map(|bank| &bank.treasurer));
        let client =
            |(member, key): (u32, &SecretKey)| GenesisClient { member: MemberId(member), key: key.public() };
        let run = |count, balance, first_owner: u64, owners: u64| AccountRun {
            count,
            balance,
            currency: rules.stake_currency,
            first_owner: ClientId(first_owner as u32),
            owners: owners as u32,
        };
        let founders = self.banks.len() as u64;
        let load_clients = (0..founders as u32).cycle().zip(&self.load_keys);
        let mut accounts = vec![
            run(plan.accounts, OPENING_BALANCE, 0, PAYERS),
            run(founders, TREASURY_BALANCE, PAYERS, founders),
        ];
        if let Some(population) = plan.population {
            let (first, polite, rude) = (PAYERS + founders, population.clients as u64, RUDE_CLIENTS as u64);
            accounts.push(run(population.accounts, BALANCE, first, polite));
            accounts.push(run(rude, TREASURY_BALANCE, first + polite, rude));
        }
        let listing = |(member, (_, machine)): (u32, &(_, CosignerMachine))| GenesisListing {
            member: MemberId(member),
            cosigner: Some(machine.pairing.cosigner),
            ..Default::default()
        };
        let members = (0..).zip(&self.founders).map(listing).collect();
        Genesis {
            name: "simulated".into(),
            time: START_TIME,
            version: plan.protocol_version,
            tags: None,
            predecessor: None,
            term_seconds: Some(plan.term_seconds),
            directory: GenesisDirectory { members, ..Default::default() },
            rules,
            governors: vec![self.governor.public()],
            governor_threshold: 1,
            currencies: Vec::new(),
            founders: self.founders.iter().enumerate().map(founder).collect(),
            clients: payers.chain(treasurers).chain(load_clients).map(client).collect(),
            accounts,
        }
    }
}
