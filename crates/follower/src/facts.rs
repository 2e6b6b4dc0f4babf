//! What the rows need beyond their entries, with proof: each account's bank and currency, the directory, and the business days.
//!
//! An account's owner and currency never change, and nor does a client's bank. The directory keeps every former BIC. So today's
//! state says what was true at any earlier entry, and two followers write the same rows whenever they read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use epochal_client::Client;
use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{
    AccountId, BusinessDays, ClientId, Currency, Date, Entry, MemberDirectory, MemberId, Operation, Outcome,
    Position, Sender, Time,
};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::payment::{Bank, Bic, Kind, Payment, Status, Unit};
use crate::steps::Step;

/// How long each read of the ledger may take.
pub const TIMEOUT: Duration = Duration::from_secs(10);
const ACCOUNTS_AT_ONCE: usize = 4096;
const CLIENTS_AT_ONCE: usize = 64;
/// The accounts in each of the two generations that are kept. One takes about 140 MB.
const GENERATION: usize = 7_000_000;

#[derive(Clone, Copy)]
struct Account {
    owner: ClientId,
    currency: Currency,
}

/// The directory and the business days, of which no part is older than `through`.
pub struct Scheme {
    pub directory: MemberDirectory,
    /// Those of all members, in order.
    pub names: Vec<String>,
    days: BusinessDays,
    through: Position,
}

impl Scheme {
    pub fn date_of(&self, time: Time) -> Date {
        self.days.day_of(time).date
    }

    /// A member at a position, under the BIC of one of its accounts, which may be an indirect participant's, or else under its own.
    pub fn bank(&self, member: MemberId, account: Option<AccountId>, position: Position) -> Bank {
        let bic = match account {
            Some(account) => self.directory.bic_at(member, account, position),
            None => self.directory.member(member).and_then(|listing| listing.bic_at(position)),
        };
        Bank { member, bic: bic.and_then(Bic::new) }
    }
}

pub struct Facts {
    client: Client,
    scheme: Option<Arc<Scheme>>,
    /// Once the newer is full it becomes the older. An account that is used again moves back, so the busy ones stay.
    accounts: [HashMap<AccountId, Account>; 2],
    members: HashMap<ClientId, MemberId>,
    decimals: BTreeMap<Currency, u8>,
}

impl Facts {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            scheme: None,
            accounts: Default::default(),
            members: HashMap::default(),
            decimals: BTreeMap::new(),
        }
    }

    /// For when some entries were passed over, any of which may have changed it.
    pub fn forget_scheme(&mut self) {
        self.scheme = None;
    }

    /// The scheme as it is at the last of these entries, or later. They follow those of the call before.
    pub async fn scheme_for(&mut self, entries: &[Entry]) -> Result<Arc<Scheme>> {
        // A client changes nothing of it. A governor, an operator or the close of an epoch may.
        let is_clients = |it: &Entry| {
            it.request().is_some_and(|(request, _)| matches!(request.id().sender, Sender::Client(_)))
        };
        let change = entries.iter().rfind(|it| !is_clients(it) && it.content.expired().is_none());
        if let Some(scheme) = &self.scheme
            && change.is_none_or(|entry| entry.position <= scheme.through)
        {
            return Ok(scheme.clone());
        }
        let through = self.client.seen();
        let (directory, (days, _)) =
            tokio::try_join!(self.client.directory(TIMEOUT), self.client.business_days(TIMEOUT))?;
        let mut names = self.scheme.as_ref().map(|before| before.names.clone()).unwrap_or_default();
        names.extend(self.client.member_names(MemberId(names.len() as u32), TIMEOUT).await?);
        Ok(self.scheme.insert(Arc::new(Scheme { directory, names, days, through })).clone())
    }

    /// Gives each payment of these entries' steps its banks and its currency.
    pub async fn complete(&mut self, entries: &[Entry], steps: &mut [Step], scheme: &Scheme) -> Result<()> {
        if self.accounts[0].len() >= GENERATION {
            self.accounts = [HashMap::default(), std::mem::take(&mut self.accounts[0])];
        }
        entries.iter().for_each(|entry| self.learn(entry));
        let mut lacking = Vec::new();
        for payment in steps.iter_mut().filter_map(Step::payment_mut) {
            if !self.fill(payment, scheme) {
                lacking.push(payment);
            }
        }
        if !lacking.is_empty() {
            self.read_for(&lacking).await?;
        }
        for payment in lacking {
            let is_whole = self.fill(payment, scheme);
            anyhow::ensure!(
                is_whole || payment.status == Status::Refused,
                "the ledger lacks an account of {}",
                payment.id
            );
        }
        Ok(())
    }

    /// What the log itself says needs no read.
    fn learn(&mut self, entry: &Entry) {
        let Some((request, &Outcome::Created(number))) = entry.request() else { return };
        match (request.id().sender, request.operation()) {
            (Sender::Client(owner), Operation::OpenAccount { currency }) => {
                self.accounts[0].insert(AccountId(number), Account { owner, currency });
            }
            (Sender::Operator(member), Operation::RegisterClient { .. }) => {
                self.members.insert(ClientId(number as u32), member);
            }
            _ => {}
        }
    }

    fn account(&mut self, id: AccountId) -> Option<Account> {
        let [newer, older] = &mut self.accounts;
        newer.get(&id).copied().or_else(|| Some(*newer.entry(id).or_insert(*older.get(&id)?)))
    }

    /// Fills in what is known, and returns whether that is all.
    fn fill(&mut self, payment: &mut Payment, scheme: &Scheme) -> bool {
        let (mut is_whole, position) = (true, payment.id.position);
        // The payer's currency counts, so it comes last.
        for party in [&mut payment.payee, &mut payment.payer] {
            let Some(id) = party.account else { continue };
            let known = self.account(id).and_then(|Account { owner, currency }| {
                Some((
                    *self.members.get(&owner)?,
                    Unit { currency, decimals: *self.decimals.get(&currency)? },
                ))
            });
            is_whole &= known.is_some();
            if let Some((member, unit)) = known {
                party.bank = Some(scheme.bank(member, Some(id), position));
                payment.unit = (payment.kind != Kind::Message).then_some(unit);
            }
        }
        // Anyone can name another bank's account as the payer's. Such a refusal must not count against that bank.
        if let (Status::Refused, Some(sender)) = (payment.status, payment.began.and_then(|it| it.sender)) {
            let Some(&member) = self.members.get(&sender) else { return false };
            if payment.payer.bank.is_none_or(|bank| bank.member != member) {
                payment.payer.bank = Some(scheme.bank(member, None, position));
            }
        }
        is_whole
    }

    async fn read_for(&mut self, payments: &[&mut Payment]) -> Result<()> {
        let named = payments.iter().flat_map(|it| [it.payer.account, it.payee.account]).flatten();
        let named = BTreeSet::from_iter(named.filter(|id| id.0 < FIRST_ACCOUNT));
        let unknown = Vec::from_iter(named.iter().copied().filter(|&id| self.account(id).is_none()));
        let client = self.client.clone();
        let read = |id| {
            let client = client.clone();
            async move { client.balance(id, TIMEOUT).await.map(|read| (id, read.account)) }
        };
        let mut reads = stream::iter(unknown).map(read).buffered(ACCOUNTS_AT_ONCE);
        // Numbers are given in order, so made-up ones cost few reads: none above the first exists either.
        while let Some((id, Some(account))) = reads.try_next().await? {
            self.accounts[0].insert(id, Account { owner: account.owner, currency: account.currency });
        }
        drop(reads);

        let accounts = Vec::from_iter(named.into_iter().filter_map(|id| self.account(id)));
        let senders =
            payments.iter().filter(|it| it.status == Status::Refused).filter_map(|it| it.began?.sender);
        let clients = accounts.iter().map(|account| account.owner).chain(senders);
        let clients = BTreeSet::from_iter(clients.filter(|id| !self.members.contains_key(id)));
        let read = |id| {
            let client = client.clone();
            async move { client.member_of(id, TIMEOUT).await.map(|member| (id, member)) }
        };
        let members: Vec<_> = stream::iter(clients).map(read).buffered(CLIENTS_AT_ONCE).try_collect().await?;
        self.members.extend(members);
        let currencies = accounts.iter().map(|account| account.currency);
        for currency in BTreeSet::from_iter(currencies.filter(|it| !self.decimals.contains_key(it))) {
            self.decimals.insert(currency, unit_of(&client, currency).await?.decimals);
        }
        Ok(())
    }
}

pub async fn unit_of(client: &Client, currency: Currency) -> Result<Unit> {
    let status =
        client.currency(currency, TIMEOUT).await?.context("the ledger lacks an account's currency")?;
    Ok(Unit { currency, decimals: status.decimals })
}
