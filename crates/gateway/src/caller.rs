//! Who is calling, and which accounts it reaches.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use epochal_protocol::{AccountId, ClientId};

use crate::config::{CallerConfig, Power};
use crate::error::Error;

/// One of the bank's systems. It is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller(Arc<Grant>);

/// A right that is added here must be added to [`Caller::has_rights_of`], or a reload would take it away late.
#[derive(Debug, Default, PartialEq, Eq)]
struct Grant {
    name: String,
    id: Option<String>,
    accounts: BTreeSet<AccountId>,
    clients: BTreeSet<ClientId>,
    is_read_only: bool,
    powers: BTreeSet<Power>,
    reaches_all: bool,
}

impl Caller {
    pub(crate) fn new(config: &CallerConfig) -> Self {
        Self(Arc::new(Grant {
            name: config.name.clone(),
            id: config.id.clone(),
            accounts: config.accounts.clone(),
            clients: config.clients.clone(),
            is_read_only: config.read_only,
            powers: config.treasury.clone(),
            reaches_all: false,
        }))
    }

    /// A caller with no accounts, which no feed can hold up.
    pub(crate) fn nobody() -> Self {
        Self(Arc::default())
    }

    /// Whether it may do all that another may.
    pub(crate) fn has_rights_of(&self, other: &Self) -> bool {
        self.has_accounts_of(other)
            && self.0.powers.is_superset(&other.0.powers)
            && self.is_read_only() <= other.is_read_only()
    }

    /// Whether it names every account and client that another does.
    pub(crate) fn has_accounts_of(&self, other: &Self) -> bool {
        self.accounts().is_superset(other.accounts()) && self.clients().is_superset(other.clients())
    }

    pub(crate) fn whole_bank(callers: &[Self], signer: ClientId) -> Self {
        let accounts = callers.iter().flat_map(Self::accounts).copied().collect();
        let clients = callers.iter().flat_map(Self::clients).copied().chain([signer]).collect();
        Self(Arc::new(Grant { accounts, clients, is_read_only: true, reaches_all: true, ..Grant::default() }))
    }

    /// Its name in the configuration.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// The name to which its idempotency keys belong, which stays when it is renamed.
    pub fn id(&self) -> &str {
        self.0.id.as_deref().unwrap_or(self.name())
    }

    pub(crate) fn was_given_an_id(&self) -> bool {
        self.0.id.is_some()
    }

    pub(crate) fn check_may_order(&self) -> Result<(), Error> {
        match self.is_read_only() {
            true => Err(Error::Forbidden(format!("the caller `{}` may only read", self.name()))),
            false => Ok(()),
        }
    }

    pub(crate) fn has_power(&self, power: Power) -> bool {
        self.0.powers.contains(&power)
    }

    /// Whether it may give no orders.
    pub fn is_read_only(&self) -> bool {
        self.0.is_read_only
    }

    /// Whether it may use an account that has this owner.
    pub fn reaches(&self, account: AccountId, owner: ClientId) -> bool {
        self.0.reaches_all || self.0.clients.contains(&owner) || self.0.accounts.contains(&account)
    }

    /// Whether it stands for the whole bank.
    pub(crate) fn reaches_all(&self) -> bool {
        self.0.reaches_all
    }

    /// The accounts that it was given one by one.
    pub(crate) fn accounts(&self) -> &BTreeSet<AccountId> {
        &self.0.accounts
    }

    /// The clients whose accounts it reaches.
    pub(crate) fn clients(&self) -> &BTreeSet<ClientId> {
        &self.0.clients
    }
}

/// The caller that stands for the whole bank. It gains accounts when the callers do, and loses none until the next start.
pub struct WholeBank {
    caller: Caller,
    /// Each earlier one is kept, so that reading the latest takes no lock.
    next: OnceLock<Box<Self>>,
}

impl WholeBank {
    pub fn new(caller: Caller) -> Self {
        Self { caller, next: OnceLock::new() }
    }

    fn last(&self) -> &Self {
        self.next.get().map_or(self, |next| next.last())
    }

    pub fn get(&self) -> &Caller {
        &self.last().caller
    }

    /// Only one task may call it.
    pub fn set(&self, caller: Caller) {
        assert!(self.last().next.set(Box::new(Self::new(caller))).is_ok(), "two tasks set the whole bank");
    }
}
