//! All that every host works out for itself from the flags: the workload, the keys and genesis.
//!
//! After the workload's clients and accounts come the *treasuries* that stake is deposited from: one client
//! and one account for each founder, and one more that funds newcomers. Last come the rude clients, if there
//! are any, with two accounts each.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Result, ensure};
use epochal_checker::{Accounts, FirstRules, Terms};
use epochal_ledger::{AccountRun, Founder, Genesis, GenesisClient, GenesisDirectory, GenesisListing, Rules};
use epochal_protocol::{
    AccessRole, AccountId, ApiCertificate, ApiEndpoint, ClientId, ListedCredential, MemberId, PublicKey,
    Quota, Seat, SecretKey, Stake, TAGS_FROM_VERSION, Time,
};
use rayon::prelude::*;
use rcgen::{CertifiedKey, KeyPair};
use serde_json::json;

use crate::certificate::certify;
use crate::clock::SECOND;
use crate::founding_key::FoundingKey;
use crate::layout::Layout;
use crate::options::Scenario;
use crate::workload::{Population, Workload};

pub const GOVERNORS: u32 = 3;
pub const GOVERNOR_THRESHOLD: u32 = 2;
/// What each member's treasury starts with: enough for any stake, many times over.
pub const TREASURY: u64 = 16 * Population::MAX_STAKE;
pub const RUDE_CLIENTS: u32 = 2000;
const RUDE_BALANCE: u64 = 1 << 40;
/// The length of a business day in a run with two-phase payments.
const SHORT_DAY_SECONDS: u64 = 5;
const FUND: u64 = 1 << 62;

pub struct Plan {
    pub scenario: Scenario,
    pub workload: Workload,
    pub layout: Arc<Layout>,
    /// The time of genesis.
    pub founded: Time,
    /// The earliest that the clock may start.
    pub start: Time,
    by_node_key: BTreeMap<PublicKey, u32>,
    /// With `--deployed`, each validator's certificate, and the founder that each client of the workload belongs to.
    certificates: Vec<CertifiedKey<KeyPair>>,
    banks: Vec<u32>,
}

/// Whose key. Validators go by the lab's numbers, which for newcomers need not be their members'.
#[derive(Clone, Copy, Debug)]
pub enum Holder {
    Client(ClientId),
    Governor(u32),
    Operator(u32),
    Node(u32),
    /// The client that a newcomer registers to deposit its stake.
    Treasurer(u32),
    /// A client, an operator or a node that `--two-phase` adds.
    Trader(u32),
    /// A node's client API.
    Api(u32),
    /// The credential of a founder's clients.
    Caller(u32),
    /// The lab's own credential, which every node's config lists.
    Lab,
    /// The key that a cosigner proves, and the one that its node proves to it.
    Cosigner(u32),
    CosignerLink(u32),
}

impl Plan {
    pub fn new(
        scenario: Scenario,
        workload: Workload,
        mut layout: Layout,
        founded: Time,
        start: Time,
    ) -> Result<Self> {
        if scenario.deployed {
            // A liar reads the other halves of its keys from its cosigner's folder.
            layout.deploy(|validator| workload.may_corrupt(validator));
        }
        let (layout, by_node_key, certificates, banks) =
            (Arc::new(layout), BTreeMap::new(), Vec::new(), Vec::new());
        let mut plan = Self { scenario, workload, layout, founded, start, by_node_key, certificates, banks };
        plan.by_node_key =
            plan.layout.validators().map(|validator| (plan.node_key(validator), validator)).collect();
        let needs_version = if plan.scenario.keyed {
            TAGS_FROM_VERSION.into()
        } else {
            1 + u32::from(plan.scenario.deployed)
        };
        ensure!(
            plan.scenario.protocol_version >= needs_version,
            "these flags need --protocol-version {needs_version} or later"
        );
        if plan.scenario.deployed {
            let certificate = |validator| {
                let host = &plan.layout.hosts[plan.layout.place(validator).host];
                certify(&plan.key(Holder::Api(validator)), &host.name)
            };
            plan.certificates = plan.layout.validators().map(certificate).collect::<Result<_>>()?;
            let (founders, mut banks) = (Vec::from_iter(0..plan.population().validators), BTreeMap::new());
            plan.spread((0..plan.population().clients).map(ClientId), &founders, &mut banks);
            plan.banks = banks.into_values().collect();
        }
        Ok(plan)
    }

    /// Gives each of these clients that has no home among the `seated` the least busy of them in its own site.
    pub fn spread(
        &self,
        clients: impl Iterator<Item = ClientId>,
        seated: &[u32],
        homes: &mut BTreeMap<ClientId, u32>,
    ) {
        homes.retain(|_, home| seated.contains(home));
        let (mut guests, has_distance) = (vec![0; self.layout.places.len()], self.has_distance());
        homes.values().for_each(|&home| guests[home as usize] += 1);
        for client in clients {
            homes.entry(client).or_insert_with(|| {
                let site = self.layout.site_of_client(client);
                let is_far = |validator| has_distance && self.layout.place(validator).site != site;
                let nearest =
                    seated.iter().min_by_key(|&&validator| (is_far(validator), guests[validator as usize]));
                let home = *nearest.expect("a committee has a seat");
                guests[home as usize] += 1;
                home
            });
        }
    }

    /// With `--deployed`, the founder whose client this is, and whose profile it has.
    pub fn bank_of(&self, client: ClientId) -> Option<u32> {
        self.banks.get(client.0 as usize).copied()
    }

    /// With `--deployed`, what a validator's node shows to clients.
    pub fn certificate(&self, validator: u32) -> Option<&CertifiedKey<KeyPair>> {
        self.certificates.get(validator as usize)
    }

    /// Whether nodes name their sites: if the lab keeps those apart, or they are on different hosts.
    pub fn declares_sites(&self) -> bool {
        !self.scenario.undeclared_sites && (self.has_distance() || self.layout.hosts.len() > 1)
    }

    pub fn population(&self) -> &Population {
        &self.workload.population
    }

    pub fn is_founder(&self, validator: u32) -> bool {
        validator < self.population().validators
    }

    /// Whether it can matter to a client which site a validator is in.
    pub fn has_distance(&self) -> bool {
        !self.scenario.distances().is_zero() || self.layout.hosts.len() > 1
    }

    /// When clients and events stop waiting.
    pub fn deadline_us(&self) -> i64 {
        self.workload.end_us() + i64::from(self.scenario.offer.drain) * SECOND
    }

    /// The same on every host that was given the same run.
    pub fn fingerprint(&self) -> u64 {
        let Workload { population, trace, events, .. } = &self.workload;
        let Self { scenario, layout, start, .. } = self;
        let shape =
            (scenario, population, trace.total, &trace.sample, events, &layout.hosts, &layout.places, start);
        u64::from_le_bytes(self.derive(&shape))
    }

    /// What must be quoted beside any figure.
    pub fn conditions(&self) -> serde_json::Value {
        let (population, mut conditions) = (self.population(), json!(self.scenario));
        let found = json!({
            "validators": population.validators,
            "clients": population.clients,
            "accounts": population.accounts,
            "seconds": self.workload.length_us / SECOND,
            "state_mib": (32 * population.accounts) >> 20,
            "hosts": self.layout.hosts.len(),
            "commit": env!("EPOCHAL_COMMIT"),
            "optimised": !cfg!(debug_assertions),
            "command": std::env::args().collect::<Vec<_>>().join(" "),
        });
        for (name, value) in found.as_object().into_iter().flatten() {
            conditions[name] = value.clone();
        }
        if self.scenario.workload.is_some() {
            ["rate", "skew", "warm_up"].into_iter().for_each(|unused| conditions[unused] = json!(null));
        }
        conditions
    }

    pub fn key(&self, holder: Holder) -> SecretKey {
        let (kind, number) = match holder {
            Holder::Client(client) => ("client", client.0),
            Holder::Governor(governor) => ("governor", governor),
            Holder::Operator(validator) => ("operator", validator),
            Holder::Node(validator) => ("node", validator),
            Holder::Treasurer(validator) => ("treasurer", validator),
            Holder::Trader(number) => ("trader", number),
            Holder::Api(validator) => ("api", validator),
            Holder::Caller(founder) => ("caller", founder),
            Holder::Lab => ("lab", 0),
            Holder::Cosigner(validator) => ("cosigner", validator),
            Holder::CosignerLink(validator) => ("cosigner link", validator),
        };
        SecretKey::from_seed(&self.derive(&(kind, number)))
    }

    pub fn node_key(&self, validator: u32) -> PublicKey {
        self.key(Holder::Node(validator)).public()
    }

    /// A founder's first voting key. Later ones are random.
    pub fn founding_key(&self, founder: u32) -> FoundingKey {
        FoundingKey::from_seed(self.derive(&("voting", founder)), self.key(Holder::Cosigner(founder)))
    }

    fn derive<const N: usize>(&self, name: &impl std::fmt::Debug) -> [u8; N] {
        let mut bytes = [0; N];
        let text = format!("epochal lab {:?} {name:?}", self.scenario.seed);
        blake3::Hasher::new().update(text.as_bytes()).finalize_xof().fill(&mut bytes);
        bytes
    }

    pub fn validator_in(&self, seat: &Seat) -> Option<u32> {
        self.by_node_key.get(&seat.node_key).copied()
    }

    pub fn validators_in(&self, seats: &[Seat]) -> Vec<u32> {
        seats.iter().filter_map(|seat| self.validator_in(seat)).collect()
    }

    pub fn treasury(&self, founder: u32) -> (ClientId, AccountId) {
        let population = self.population();
        (ClientId(population.clients + founder), AccountId(population.accounts + u64::from(founder)))
    }

    pub fn fund(&self) -> (ClientId, AccountId) {
        self.treasury(self.population().validators)
    }

    /// A rude client, and the first of its accounts. The other is [`RUDE_CLIENTS`] further on.
    pub fn rude_client(&self, nth: u32) -> (ClientId, AccountId) {
        let (client, account) = self.fund();
        (ClientId(client.0 + 1 + nth), AccountId(account.0 + 1 + u64::from(nth)))
    }

    pub fn rude_clients(&self) -> u32 {
        if self.scenario.rude.is_some() { RUDE_CLIENTS } else { 0 }
    }

    pub fn rules(&self) -> Rules {
        let usual = Rules::default();
        // However many clients the workload has, they may all be far ahead at once.
        let windows = usual.quota.windows.max((self.population().clients + self.rude_clients()).into());
        Rules {
            epoch_seconds: self.scenario.epoch_length.unwrap_or(usual.epoch_seconds),
            day_seconds: self.scenario.two_phase.map_or(usual.day_seconds, |_| SHORT_DAY_SECONDS),
            recovery_seconds: 1,
            rekey_seconds: self.scenario.rekey_interval.unwrap_or(usual.rekey_seconds),
            quota: Quota { windows, ..usual.quota },
            ..usual
        }
    }

    /// The ceiling that genesis or its admission gives a validator: the most stake that the workload may give it.
    pub fn ceiling(&self, validator: u32) -> Stake {
        let events = self.workload.events.iter().filter(|event| event.whom.may_name(validator));
        let founding = self.population().stakes.get(validator as usize).copied();
        Stake(events.filter_map(|event| event.action.stake()).chain(founding).max().unwrap_or(0))
    }

    /// The clients of genesis: the workload's, the treasuries' and the rude ones.
    fn founding_clients(&self) -> RangeInclusive<u32> {
        0..=self.fund().0.0 + self.rude_clients()
    }

    fn member_of(&self, client: u32) -> MemberId {
        let population = self.population();
        let in_turn = client.checked_sub(population.clients).unwrap_or(client) % population.validators;
        MemberId(self.bank_of(ClientId(client)).unwrap_or(in_turn))
    }

    /// What the checker must know of genesis.
    pub fn terms(&self) -> Terms {
        let rules = self.rules();
        Terms {
            currency: rules.stake_currency,
            day_seconds: rules.day_seconds,
            rules: FirstRules {
                epoch: rules.epoch_seconds,
                trusting: rules.trusting_seconds,
                unbonding: rules.unbonding_seconds,
                recovery: rules.recovery_seconds,
                rekey: rules.rekey_seconds,
                min_stake: rules.min_stake.0,
            },
            client_members: self.founding_clients().map(|client| self.member_of(client)).collect(),
        }
    }

    /// Whether the ledger can list endpoints from the start. Protocol version 1 has no directory.
    pub fn has_directory(&self) -> bool {
        self.scenario.protocol_version > 1
    }

    /// What a validator's member lists in the directory.
    pub fn listed_endpoint(&self, validator: u32) -> ApiEndpoint {
        let certificate =
            self.certificate(validator).map(|own| ApiCertificate { der: own.cert.der().to_vec() });
        ApiEndpoint { url: self.layout.endpoint(validator), certificates: Vec::from_iter(certificate) }
    }

    /// The credential that a founder lists for its clients, if the run has any. They read balances, so it is a bank's own.
    fn listed_credential(&self, founder: u32) -> Option<ListedCredential> {
        let key = self.key(Holder::Caller(founder)).public();
        self.scenario.deployed.then_some(ListedCredential { key, role: AccessRole::Member, expires: None })
    }

    /// The key of a validator's cosigner, if the network begins with a protocol version that knows those.
    pub fn cosigner_to_name(&self, validator: u32) -> Option<PublicKey> {
        let is_known = self.scenario.protocol_version >= epochal_protocol::ENDORSED_FROM_VERSION;
        is_known.then(|| self.key(Holder::Cosigner(validator)).public())
    }

    fn directory(&self) -> GenesisDirectory {
        let listing = |founder| GenesisListing {
            member: MemberId(founder),
            endpoints: vec![self.listed_endpoint(founder)],
            credentials: Vec::from_iter(self.listed_credential(founder)),
            cosigner: self.cosigner_to_name(founder),
            ..GenesisListing::default()
        };
        let founders = if self.has_directory() { self.population().validators } else { 0 };
        GenesisDirectory { members: (0..founders).map(listing).collect(), ..Default::default() }
    }

    pub fn genesis(&self) -> Genesis {
        let (population, rules) = (self.population(), self.rules());
        let founder = |(validator, &stake): (usize, &u64)| {
            let validator = validator as u32;
            let FoundingKey { secret, possession, .. } = self.founding_key(validator);
            Founder {
                name: member_name(validator),
                operator_key: self.key(Holder::Operator(validator)).public(),
                node_key: self.node_key(validator),
                voting_key: secret.public(),
                possession,
                address: self.layout.peer_address(validator),
                stake: Stake(stake),
                ceiling: Some(self.ceiling(validator)),
            }
        };
        let client = |client: u32| GenesisClient {
            member: self.member_of(client),
            key: self.key(Holder::Client(ClientId(client))).public(),
        };
        let run = |Accounts { count, balance, first_owner, owners }| AccountRun {
            count,
            balance,
            currency: rules.stake_currency,
            first_owner,
            owners,
        };
        Genesis {
            name: "lab".into(),
            time: self.founded,
            version: self.scenario.protocol_version,
            directory: self.directory(),
            tags: None,
            predecessor: None,
            term_seconds: self.scenario.term,
            rules,
            governors: (0..GOVERNORS).map(|governor| self.key(Holder::Governor(governor)).public()).collect(),
            governor_threshold: GOVERNOR_THRESHOLD,
            currencies: Vec::new(),
            founders: population.stakes.par_iter().enumerate().map(founder).collect(),
            clients: self.founding_clients().into_par_iter().map(client).collect(),
            accounts: opening(population, self.rude_clients()).into_iter().map(run).collect(),
        }
    }
}

pub fn member_name(validator: u32) -> String {
    format!("bank-{validator}")
}

/// The accounts at genesis: the workload's, the founders' treasuries, the fund, and the rude clients'.
pub fn opening(population: &Population, rude_clients: u32) -> Vec<Accounts> {
    let Population { validators, clients, accounts, balance, .. } = *population;
    let mut runs = vec![
        Accounts { count: accounts, balance, first_owner: ClientId(0), owners: clients },
        Accounts {
            count: validators.into(),
            balance: TREASURY,
            first_owner: ClientId(clients),
            owners: validators,
        },
        Accounts { count: 1, balance: FUND, first_owner: ClientId(clients + validators), owners: 1 },
    ];
    if rude_clients > 0 {
        let (count, first_owner) = (2 * u64::from(rude_clients), ClientId(clients + validators + 1));
        runs.push(Accounts { count, balance: RUDE_BALANCE, first_owner, owners: rude_clients });
    }
    runs
}
