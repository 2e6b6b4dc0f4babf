//! How a network begins: `genesis.json`, and the state and checkpoint that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_protocol::limits::{MAX_CURRENCIES, MAX_DECIMALS, MAX_HOLD_SECONDS, MAX_TERM_SECONDS};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::state_tree::{FIRST_ACCOUNT, RECORDS_PER_LEAF, Record};
use epochal_protocol::{
    Account, AccountId, BlsSignature, Checkpoint, ClientId, Currency, CurrencyStatus, Domain, Epoch, Hash,
    Item, KEY_BOOKS_FROM_VERSION, LedgerHead, List, ListId, MemberId, NetworkId, Outcome, Position,
    PublicKey, SCHEME_FROM_VERSION, STAYS_FROM_VERSION, Slot, Stake, TAGS_FROM_VERSION, Time, VERSION,
    VotingKey, is_address, is_name,
};
use serde::{Deserialize, Serialize};

use crate::epoch::evidence;
use crate::layout::{Heap, Leaf};
use crate::limits::MAX_GOVERNORS;
use crate::member::{Member, Tenure};
use crate::operations::clients;
use crate::registry::Registry;
use crate::salt::{SALTED_FROM_VERSION, Salt};
use crate::state::{MemoryPages, PAGE_BYTES, Page, PageIndex, RECORDS_PER_PAGE, page_hash, state_root};
use crate::tags::WrongTags;
use crate::{GenesisDirectory, InheritedTags, Ledger, Rules, Tip, key_books};

/// The cache of a ledger whose pages are all in memory anyway.
const IN_MEMORY_CACHE_BYTES: usize = 64 << 20;

/// The decimals of a currency that genesis uses and does not list.
const USUAL_DECIMALS: u8 = 2;

/// The content of `genesis.json`, from which every node derives the same first state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The network's name. It is hashed into the [`NetworkId`].
    pub name: String,
    /// When the network begins. The first epoch and the first trusting period run from here.
    pub time: Time,
    /// The protocol version that it begins with. The first release's files name none, and mean 1.
    #[serde(default = "first_version", skip_serializing_if = "is_first_version")]
    pub version: u32,
    /// The rules that it begins with.
    #[serde(default)]
    pub rules: Rules,
    /// The keys of governors 0 and up, in order.
    pub governors: Vec<PublicKey>,
    /// How many governors must approve a motion.
    pub governor_threshold: u32,
    /// Members 0 and up, in order. They are the first committee.
    pub founders: Vec<Founder>,
    /// Clients 0 and up, in order.
    #[serde(default)]
    pub clients: Vec<GenesisClient>,
    /// Accounts 0 and up, in order.
    #[serde(default)]
    pub accounts: Vec<AccountRun>,
    /// The currencies that are known from the start. The stake currency and those of the opening accounts are
    /// known in any case: if they are not listed, they have two decimals and no issuer.
    #[serde(default)]
    pub currencies: Vec<GenesisCurrency>,
    /// The overseer, and what the founders list. It takes protocol version 2.
    #[serde(default, skip_serializing_if = "GenesisDirectory::is_empty")]
    pub directory: GenesisDirectory,
    /// The idempotency keys of the network whose export this one is founded from. It takes protocol version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tags: Option<InheritedTags>,
    /// The network whose export this one is founded from. The [`NetworkId`] shows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<NetworkId>,
    /// How long a leader stays while nobody objects, if not for a minute. It takes protocol version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term_seconds: Option<u32>,
}

fn first_version() -> u32 {
    1
}

fn is_first_version(version: &u32) -> bool {
    *version == first_version()
}

/// A currency that is registered from the start. Its supply is what genesis puts in accounts and in stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisCurrency {
    /// Its code.
    pub currency: Currency,
    /// How many decimal places its minor unit has. It can never be changed.
    pub decimals: u8,
    /// The client that may issue it, until the governors name another.
    #[serde(default)]
    pub issuer: Option<ClientId>,
}

impl GenesisCurrency {
    /// The decimals that a currency gets, if these are listed.
    pub fn decimals_of(currency: Currency, listed: &[Self]) -> u8 {
        listed.iter().find(|it| it.currency == currency).map_or(USUAL_DECIMALS, |it| it.decimals)
    }
}

/// A member of the first committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    /// The member's name.
    pub name: String,
    /// The key that signs its administrative requests.
    pub operator_key: PublicKey,
    /// The key with which its validator connects to peers.
    pub node_key: PublicKey,
    /// The key with which it votes in the first epoch.
    pub voting_key: VotingKey,
    /// The proof of possession of the voting key. The network's id depends on the genesis, so the proof is
    /// made for [`NetworkId::ZERO`], member 0 and epoch 0.
    pub possession: BlsSignature,
    /// Where its validator listens for peers, as `host:port`.
    pub address: String,
    /// The weight of its seat. It is bonded from the start, in addition to the accounts' balances.
    pub stake: Stake,
    /// The most stake that it may ask for, until the governors say otherwise. By default, its `stake`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ceiling: Option<Stake>,
}

/// A client that is registered from the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisClient {
    /// The founder that it belongs to.
    pub member: MemberId,
    /// The key that signs its requests.
    pub key: PublicKey,
}

/// A run of consecutive accounts with the same balance. The `i`-th belongs to client `first_owner + i %
/// owners`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountRun {
    /// How many accounts the run has.
    pub count: u64,
    /// The opening balance of each, in minor units.
    pub balance: u64,
    /// The currency of each.
    pub currency: Currency,
    /// The owner of the first account.
    pub first_owner: ClientId,
    /// How many consecutive clients own the accounts in turn.
    pub owners: u32,
}

/// One item of the files that go with a genesis: first its accounts, and then any tags that it inherits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Imported {
    /// The next opening account.
    Account(Account),
    /// The next slot of [the file of tags](InheritedTags::FILE_NAME).
    Tag(Record),
}

/// Why the first state could not be built.
enum Unbuilt<E> {
    WrongTags,
    Other(E),
}

impl<E> From<WrongTags> for Unbuilt<E> {
    fn from(_: WrongTags) -> Self {
        Self::WrongTags
    }
}

/// What is wrong with a genesis.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the genesis is not valid: {0}")]
pub struct BadGenesis(pub String);

macro_rules! demand {
    ($condition:expr, $($otherwise:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(BadGenesis(format!($($otherwise)+)).into());
        }
    };
}

impl Genesis {
    /// Builds the first state, and returns the checkpoint of epoch 0.
    ///
    /// It calls `page` with every page that is not all zeros, so a state larger than memory can be streamed to
    /// disk. The accounts come first, in ascending order, and then the pages below them, which record their sums.
    /// The `imported` accounts follow those of the runs. After an error, the
    /// caller must discard the pages that it has been given.
    pub fn build<E: From<BadGenesis>>(
        &self,
        imported: impl Iterator<Item = Result<Imported, E>>,
        mut page: impl FnMut(PageIndex, &Page, Hash) -> Result<(), E>,
    ) -> Result<Checkpoint, E> {
        self.validate()?;
        let mut hashes = Vec::new();
        let mut emit = |index: PageIndex, bytes: &Page| {
            let hash = page_hash(bytes);
            hashes.push((index, hash));
            page(index, bytes, hash)
        };
        let mut currencies = self.listed_currencies()?;
        let mut owned = vec![List::default(); self.clients.len()];

        let mut imported = imported.peekable();
        let listed =
            std::iter::from_fn(|| match imported.next_if(|item| !matches!(item, Ok(Imported::Tag(_))))? {
                Ok(Imported::Account(account)) => Some(Ok(account)),
                other => other.err().map(Err),
            });
        let mut accounts =
            self.accounts.iter().flat_map(AccountRun::accounts).map(Ok).chain(listed).peekable();
        let mut address = FIRST_ACCOUNT;
        let mut salt = self.salt_record();
        while accounts.peek().is_some() || salt.is_some() {
            let (index, mut bytes) = (PageIndex::of(address), [0; PAGE_BYTES]);
            demand!(index < PageIndex::END, "there are too many accounts");
            for (record, account) in bytes.as_chunks_mut().0.iter_mut().zip(&mut accounts) {
                let (account, id) = (account?, address - FIRST_ACCOUNT);
                let owner = account.owner;
                demand!(
                    (owner.0 as usize) < self.clients.len(),
                    "account {id} belongs to unknown client {owner}"
                );
                add_to_supply(&mut currencies, account.currency, account.balance)?;
                owned[owner.0 as usize].push(&Item::account(AccountId(id)), |_, _, _| ());
                *record = account.to_record();
                address += 1;
            }
            if let Some(salt) = salt.take_if(|_| PageIndex::of(address) == index) {
                bytes.as_chunks_mut().0[(address % RECORDS_PER_PAGE) as usize] = salt;
            }
            emit(index, &bytes)?;
        }
        let (mut registry, mut own) = self.own_region(currencies, &owned);
        if let Some(tags) = &self.tags {
            registry.header.tags = own.plant(tags, imported, &mut registry.header.heap, &mut emit)?;
        }
        registry.changes(None).into_iter().for_each(|written| own.put(written));
        own.0.iter().try_for_each(|(index, bytes)| emit(*index, bytes))?;
        hashes.sort_unstable();

        let ledger_head = LedgerHead {
            epoch: Epoch(0),
            position: Position(0),
            time: self.time,
            log_root: Frontier::default().root(),
            state_root: state_root(hashes),
            effects_hash: Hash::ZERO,
        };
        let network = NetworkId(Domain::NETWORK.digest(&(&self.name, ledger_head)).0);
        let network =
            self.predecessor.map_or(network, |predecessor| network.succeeding(predecessor, self.version));
        Ok(registry.checkpoint(network, ledger_head, Hash::ZERO))
    }

    /// Builds the first state in memory, for tests and for replaying a small network.
    pub fn in_memory(&self) -> Result<(Checkpoint, Ledger), BadGenesis> {
        let (pages, mut hashes) = (MemoryPages::new(), BTreeMap::new());
        let checkpoint = self.build(std::iter::empty(), |index, page, hash| {
            pages.insert(index, page);
            hashes.insert(index, hash);
            Ok::<_, BadGenesis>(())
        })?;
        let tip = Tip { ledger_head: checkpoint.ledger_head, frontier: Frontier::default() };
        let ledger = Ledger::open(Arc::new(pages), hashes, tip, IN_MEMORY_CACHE_BYTES);
        Ok((checkpoint, ledger.expect("the pages are those that were just hashed")))
    }

    /// Checks everything except the tags and the imported accounts, which [`Self::build`] checks as it reads them.
    pub fn validate(&self) -> Result<(), BadGenesis> {
        let Rules { epoch_seconds, trusting_seconds, unbonding_seconds, .. } = self.rules;
        demand!(is_name(&self.name), "the network's name must be 1 to 64 printable bytes");
        demand!(
            0 < epoch_seconds && epoch_seconds < trusting_seconds && trusting_seconds < unbonding_seconds,
            "it must be that 0 < epoch_seconds < trusting_seconds < unbonding_seconds"
        );
        demand!(self.rules.min_stake > Stake(0), "min_stake must be at least 1");
        demand!(self.rules.recovery_seconds > 0, "recovery_seconds must be at least 1");
        demand!(self.rules.rekey_seconds > 0, "rekey_seconds must be at least 1");
        demand!(self.rules.absences_to_remove > 0, "absences_to_remove must be at least 1");
        demand!(
            self.rules.cutoff_seconds < self.rules.day_seconds,
            "it must be that cutoff_seconds < day_seconds"
        );

        demand!(self.currencies.len() <= MAX_CURRENCIES, "there may be at most {MAX_CURRENCIES} currencies");
        demand!(
            are_distinct(self.currencies.iter().map(|listed| listed.currency)),
            "a currency is listed twice"
        );
        for GenesisCurrency { currency, decimals, issuer } in &self.currencies {
            demand!(*decimals <= MAX_DECIMALS, "{currency} has more than {MAX_DECIMALS} decimals");
            let is_client = issuer.is_none_or(|issuer| (issuer.0 as usize) < self.clients.len());
            demand!(is_client, "the issuer of {currency} is an unknown client");
        }

        let governors = self.governors.len();
        demand!((1..=MAX_GOVERNORS).contains(&governors), "there must be 1 to {MAX_GOVERNORS} governors");
        demand!(are_distinct(&self.governors), "two governors share a key");
        let threshold = self.governor_threshold as usize;
        demand!((1..=governors).contains(&threshold), "governor_threshold must be from 1 to {governors}");

        let founders = &self.founders;
        let most = crate::limits::max_seats(self.version);
        demand!((1..=most).contains(&founders.len()), "there must be 1 to {most} founders");
        demand!(are_distinct(founders.iter().map(|f| f.node_key)), "two founders share a node key");
        demand!(are_distinct(founders.iter().map(|f| f.voting_key.bls)), "two founders share a voting key");
        founders.iter().try_for_each(|founder| founder.validate(self.rules.min_stake))?;

        let keys = founders.iter().flat_map(|founder| [founder.operator_key, founder.node_key]);
        for key in
            keys.chain(self.governors.iter().copied()).chain(self.clients.iter().map(|client| client.key))
        {
            demand!(!key.has_small_order(), "anyone could sign for the key {key}, which has small order");
        }

        for (id, GenesisClient { member, .. }) in self.clients.iter().enumerate() {
            demand!((member.0 as usize) < founders.len(), "client {id} belongs to unknown member {member}");
        }
        demand!((1..=VERSION).contains(&self.version), "this release runs protocol versions 1 to {VERSION}");
        demand!(self.version > 1 || self.directory.is_empty(), "a directory takes `\"version\": 2`");
        demand!(
            self.term_seconds
                .is_none_or(|seconds| self.version >= STAYS_FROM_VERSION && seconds <= MAX_TERM_SECONDS),
            "term_seconds takes `\"version\": {STAYS_FROM_VERSION}`, and may be at most {MAX_TERM_SECONDS}"
        );
        if let Some(cutoff) = &self.directory.cutoff {
            demand!(
                self.version >= SCHEME_FROM_VERSION,
                "a cut-off in a time zone takes `\"version\": {SCHEME_FROM_VERSION}`"
            );
            demand!(
                cutoff.is_sound() && self.rules.day_seconds == Rules::default().day_seconds,
                "the directory's cut-off must be a time of day in a sound zone, and day_seconds must be 86400"
            );
        }
        let GenesisDirectory { time_limit, largest_amounts, .. } = &self.directory;
        demand!(
            self.version >= SCHEME_FROM_VERSION || time_limit.is_none() && largest_amounts.is_empty(),
            "a time limit or a largest amount takes `\"version\": {SCHEME_FROM_VERSION}`"
        );
        demand!(
            time_limit.is_none_or(|seconds| (1..=MAX_HOLD_SECONDS).contains(&seconds)),
            "the time limit is 1 to {MAX_HOLD_SECONDS} seconds"
        );
        let mut unlimited = BTreeSet::from_iter(self.currencies.iter().map(|it| it.currency));
        demand!(
            largest_amounts.iter().all(|it| unlimited.remove(&it.currency)),
            "each largest amount must be in a listed currency, and no two in the same"
        );
        let takes_tags = self.version >= TAGS_FROM_VERSION.into();
        demand!(takes_tags || self.tags.is_none(), "tags take `\"version\": {TAGS_FROM_VERSION}`");
        for (&client, chain) in self.tags.iter().flat_map(|tags| &tags.books) {
            demand!(
                self.version >= KEY_BOOKS_FROM_VERSION.into(),
                "key books take `\"version\": {KEY_BOOKS_FROM_VERSION}`"
            );
            demand!((client.0 as usize) < self.clients.len(), "unknown client {client} has a key book");
            demand!(chain.count < Outcome::INHERITED, "the key book of client {client} has too many keys");
        }
        let member_of = |id: ClientId| self.clients.get(id.0 as usize).map(|client| client.member);
        self.directory.validate(founders.len(), member_of).map_err(BadGenesis)?;
        for (nth, run) in self.accounts.iter().enumerate() {
            let end = u64::from(run.first_owner.0) + u64::from(run.owners).min(run.count);
            demand!(run.owners > 0, "run {nth} of accounts has no owners");
            demand!(end <= self.clients.len() as u64, "run {nth} of accounts has an unknown client as owner");
        }
        let accounts: u128 = self.accounts.iter().map(|run| u128::from(run.count)).sum();
        demand!(accounts <= u128::from(FIRST_ACCOUNT), "there are too many accounts");
        Ok(())
    }

    /// The record after the last account, if the protocol version has a salt. It comes from the founders' proofs of
    /// possession, which are in no checkpoint and cannot be guessed.
    pub fn salt_record(&self) -> Option<Record> {
        self.salt().map(Salt::to_record)
    }

    fn salt(&self) -> Option<Salt> {
        let proofs = Vec::from_iter(self.founders.iter().flat_map(|founder| founder.possession.0));
        (self.version >= SALTED_FROM_VERSION).then(|| Salt::first(&proofs))
    }

    /// The listed currencies, with the founders' stakes as their only supply so far.
    fn listed_currencies(&self) -> Result<Vec<CurrencyStatus>, BadGenesis> {
        let status = |&GenesisCurrency { currency, decimals, issuer }| CurrencyStatus {
            currency,
            decimals,
            issuer,
            supply: 0,
            revision: 0,
        };
        let mut currencies = self.currencies.iter().map(status).collect();
        for founder in &self.founders {
            add_to_supply(&mut currencies, self.rules.stake_currency, founder.stake.0)?;
        }
        Ok(currencies)
    }

    /// The registry, and what lies on the heap but for the tags. `owned` has each client's list of accounts.
    fn own_region(&self, currencies: Vec<CurrencyStatus>, owned: &[List]) -> (Registry, OwnPages) {
        let smallest_stake = self.founders.iter().map(|founder| founder.stake).min().unwrap_or_default();
        let mut registry = Registry::new(self.rules, self.governor_threshold, smallest_stake, self.time);
        (registry.header.version, registry.header.allowed_version) = (self.version, self.version);
        registry.header.term = self.term_seconds;
        currencies.into_iter().for_each(|status| registry.set_currency(status));
        self.governors.iter().for_each(|key| registry.add_governor(*key));
        for founder in &self.founders {
            registry.add_member(founder.to_member());
        }
        let mut pages = OwnPages::default();
        let mut put = |written| pages.put(written);
        let seats = registry.seats();
        evidence::remember_committee(&mut registry.header, &seats).into_iter().for_each(&mut put);
        let salt = self.salt();
        for (id, client) in (0..).map(ClientId).zip(&self.clients) {
            let mut records = clients::enrol(&mut registry.header, client.member, client.key);
            if let Some(&chain) = self.tags.as_ref().and_then(|tags| tags.books.get(&id)) {
                let salt = |address| salt.map(|salt| salt.derive(address)).unwrap_or_default();
                key_books::allot(&mut registry.header.heap, &mut records[0].1, chain, salt)
                    .into_iter()
                    .for_each(&mut put);
            }
            records.into_iter().chain(clients::salt_of_newest(&registry.header, salt)).for_each(&mut put);
        }
        for (id, list) in (0..).zip(owned) {
            let address = registry.address_of(Slot::List(ListId::Accounts(ClientId(id))));
            (address.expect("it has just been enrolled")..).zip(list.to_records()).for_each(&mut put);
        }
        self.directory.enter(&mut registry);
        (registry, pages)
    }
}

/// The pages below the accounts that are not all zeros, and have yet to be given out.
#[derive(Default)]
struct OwnPages(BTreeMap<PageIndex, Box<Page>>);

impl OwnPages {
    fn put(&mut self, (address, record): (u64, Record)) {
        if record != Record::default() {
            let page = self.0.entry(PageIndex::of(address)).or_insert_with(|| Box::new([0; PAGE_BYTES]));
            page.as_chunks_mut().0[(address % RECORDS_PER_PAGE) as usize] = record;
        }
    }

    /// Writes the tree of tags, and returns the address of its root. Each page that it fills goes to `emit` at once.
    fn plant<E: From<BadGenesis>>(
        &mut self,
        tags: &InheritedTags,
        imported: impl Iterator<Item = Result<Imported, E>>,
        heap: &mut Heap,
        emit: &mut impl FnMut(PageIndex, &Page) -> Result<(), E>,
    ) -> Result<u64, E> {
        let slots = imported.map(|item| match item.map_err(Unbuilt::Other)? {
            Imported::Tag(slot) => Ok(slot),
            Imported::Account(_) => Err(Unbuilt::WrongTags),
        });
        let mut filled = BTreeMap::new();
        let put = |address: u64, leaf: &Leaf| {
            (address..).zip(*leaf).for_each(|written| self.put(written));
            let index = PageIndex::of(address);
            let records = filled.remove(&index).unwrap_or(0) + RECORDS_PER_LEAF;
            if records < RECORDS_PER_PAGE {
                filled.insert(index, records);
                return Ok(());
            }
            self.0.remove(&index).map_or(Ok(()), |page| emit(index, &page).map_err(Unbuilt::Other))
        };
        tags.plant(slots, heap, put).map_err(|why| match why {
            Unbuilt::Other(error) => error,
            Unbuilt::WrongTags => E::from(BadGenesis(format!(
                "its idempotency keys are missing or damaged; give the export's table of accounts, with the export's {} beside it",
                InheritedTags::FILE_NAME
            ))),
        })
    }
}

impl Founder {
    fn validate(&self, min_stake: Stake) -> Result<(), BadGenesis> {
        let Self { name, address, .. } = self;
        demand!(is_name(name), "a founder's name must be 1 to 64 printable bytes, which {name:?} is not");
        demand!(is_address(address), "the address of {name} must be host:port, which {address:?} is not");
        demand!(self.stake >= min_stake, "the stake of {name} is below min_stake, {min_stake}");
        demand!(self.stake <= self.ceiling(), "the stake of {name} is above its ceiling");
        let is_possessed =
            self.voting_key.is_possessed(&self.possession, NetworkId::ZERO, MemberId(0), Epoch(0));
        demand!(is_possessed, "{name} has not proved that it holds its voting key");
        Ok(())
    }

    fn ceiling(&self) -> Stake {
        self.ceiling.unwrap_or(self.stake)
    }

    fn to_member(&self) -> Member {
        Member {
            seat: Some(Tenure { stake: self.stake, key: self.voting_key }),
            bond: self.stake.0,
            ceiling_dates_from: Some(Epoch(0)),
            ..Member::new(
                self.name.clone(),
                self.operator_key,
                self.node_key,
                self.address.clone(),
                self.ceiling(),
            )
        }
    }
}

impl AccountRun {
    fn accounts(&self) -> impl Iterator<Item = Account> {
        let owner = |nth| ClientId(self.first_owner.0 + (nth % u64::from(self.owners)) as u32);
        (0..self.count).map(move |nth| Account::new(self.balance, owner(nth), self.currency))
    }
}

fn add_to_supply(
    currencies: &mut Vec<CurrencyStatus>,
    currency: Currency,
    amount: u64,
) -> Result<(), BadGenesis> {
    let supply = u128::from(amount);
    match currencies.iter_mut().find(|known| known.currency == currency) {
        Some(known) => known.supply += supply,
        None => {
            demand!(currencies.len() < MAX_CURRENCIES, "there may be at most {MAX_CURRENCIES} currencies");
            currencies.push(CurrencyStatus {
                currency,
                decimals: USUAL_DECIMALS,
                issuer: None,
                supply,
                revision: 0,
            });
        }
    }
    Ok(())
}

fn are_distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item))
}
