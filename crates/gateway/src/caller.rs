//! Who is calling, and which accounts its token reaches.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use epochal_protocol::{AccountId, ClientId, is_name};

use crate::config::{CallerConfig, read_text};
use crate::error::Error;

const MIN_TOKEN_BYTES: usize = 20;

/// One of the bank's systems. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Caller(Arc<Grant>);

#[derive(Debug, Default)]
struct Grant {
    name: String,
    id: Option<String>,
    token_hash: [u8; 32],
    accounts: BTreeSet<AccountId>,
    clients: BTreeSet<ClientId>,
    is_read_only: bool,
    reaches_all: bool,
}

impl Caller {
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

    pub(crate) fn token_hash(&self) -> [u8; 32] {
        self.0.token_hash
    }

    pub(crate) fn check_may_order(&self) -> Result<(), Error> {
        match self.is_read_only() {
            true => Err(Error::Forbidden(format!("the caller `{}` may only read", self.name()))),
            false => Ok(()),
        }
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

#[derive(Default)]
pub struct Callers {
    pub all: Vec<Caller>,
    /// By the token's hash, so that the time of a search tells nothing of any token.
    by_token: HashMap<blake3::Hash, Caller>,
}

impl Callers {
    pub fn read(configs: &[CallerConfig]) -> Result<Self> {
        let mut callers = Self::default();
        for config in configs {
            let text = read_text(&config.token_file)?;
            let token = text.trim();
            ensure!(
                token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic()),
                "{} must hold one word of at least {MIN_TOKEN_BYTES} characters; make one with `openssl rand -hex 32`",
                config.token_file.display()
            );
            let token_hash = blake3::hash(token.as_bytes());
            let caller = Caller(Arc::new(Grant {
                name: config.name.clone(),
                id: config.id.clone(),
                token_hash: token_hash.into(),
                accounts: config.accounts.clone(),
                clients: config.clients.clone(),
                is_read_only: config.read_only,
                reaches_all: false,
            }));
            let id = caller.id();
            ensure!(is_name(id), "a caller's id is 1 to 64 printable bytes");
            ensure!(
                callers.all.iter().all(|other| other.id() != id),
                "two callers have the id or name `{id}`"
            );
            if let Some(other) = callers.by_token.insert(token_hash, caller.clone()) {
                bail!("the callers `{}` and `{}` have the same token", other.name(), caller.name());
            }
            callers.all.push(caller);
        }
        Ok(callers)
    }

    pub fn with_token(&self, token: &str) -> Option<Caller> {
        self.by_token.get(&blake3::hash(token.as_bytes())).cloned()
    }
}
