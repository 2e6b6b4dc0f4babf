//! Reads for keeping books: the currencies, and a client's accounts.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::{GetAccountsRequest, GetCurrencyRequest};
use epochal_protocol::{
    Account, AccountId, ClientId, Currency, CurrencyStatus, Entry, Epoch, Item, LedgerHead, ListId,
    ListProof, Position, Reference, codec, state_tree,
};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::canvass::Canvass;
use crate::paging::{Page, Subject};
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::unary;
use crate::{Client, Error, Stage, VerifiedBalance};

/// How many balances are read at once for a list.
const READS_AT_ONCE: usize = 64;

/// A list that takes several reads, and a proved point of the log that none of them is older than.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing<T> {
    /// What is listed.
    pub items: Vec<T>,
    /// The epoch of that point.
    pub epoch: Epoch,
    /// Its position.
    pub position: Position,
}

impl Client {
    /// Every currency, each with its proved supply.
    pub async fn currencies(&self, deadline: Duration) -> Result<Listing<CurrencyStatus>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let mut known = self.begin_listing(deadline).await?;
        for index in 0..=u8::MAX {
            let Some(status) = self.currency_at(index, deadline).await? else { break };
            known.items.push(status);
        }
        self.release(admitted_at, Ok(known))
    }

    /// One currency with its proved supply, or `None` if it is proved not to be registered. Its decimals never change,
    /// so they may be kept.
    pub async fn currency(
        &self,
        code: Currency,
        deadline: Duration,
    ) -> Result<Option<CurrencyStatus>, Error> {
        for index in 0..=u8::MAX {
            match self.currency_at(index, deadline).await? {
                Some(other) if other.currency != code => {}
                found => return Ok(found),
            }
        }
        Ok(None)
    }

    /// What enough endpoints to vouch say that an account's currency is, or `None` if they know no such account. It is for a
    /// credential that may only pay. Use it to check a currency that you expect, and never to choose the decimals of an amount.
    pub async fn unproved_currency_of(
        &self,
        account: AccountId,
        deadline: Duration,
    ) -> Result<Option<Currency>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let call = GetCurrencyRequest { account: account.0, min_position: self.min_position()?.0 };
        let attempt = |connection: Arc<Connection>| async move {
            let answer = connection.api()?.get_currency(call).await?.into_inner();
            AttemptError::if_any(answer.problem)?;
            let named = (!answer.currency.is_empty()).then(|| answer.currency.parse::<Currency>());
            named.transpose().map_err(|_| AttemptError::Invalid("that is no currency's code".into()))
        };
        let ask = |endpoint| async move {
            Ok(unary::call(&self.pool().only(&endpoint), deadline, attempt).await?.0)
        };
        let agreed = |found: &Canvass<Option<Currency>>| {
            found.answers.last().map(|it| it.1).filter(|last| found.is_agreed(|it| it == last))
        };
        let found = self.canvass(ask, |found| agreed(found).is_some()).await;
        let reason = format!("the endpoints do not agree on the currency of account {account}");
        let no_agreement = Error::Unknown { code: None, stage: Stage::NotSent, reason };
        self.release(admitted_at, agreed(&found).ok_or(found.failure.unwrap_or(no_agreement)))
    }

    /// No later read of this client is older than this one.
    async fn begin_listing<T>(&self, deadline: Duration) -> Result<Listing<T>, Error> {
        let first = self.balance(state_tree::supply_account(0), deadline).await?;
        Ok(Listing { items: Vec::new(), epoch: first.epoch, position: first.position })
    }

    async fn currency_at(&self, index: u8, deadline: Duration) -> Result<Option<CurrencyStatus>, Error> {
        let read = self.balance(state_tree::supply_account(index), deadline).await?;
        Ok(read.account.and_then(|record| CurrencyStatus::from_record(&record.to_record())))
    }

    /// A page of a client's accounts, from that number on. It is empty if there are no more. It is proved that none is
    /// left out. Some endpoint must keep statements.
    pub async fn accounts(
        &self,
        owner: ClientId,
        from: AccountId,
        deadline: Duration,
    ) -> Result<Listing<(AccountId, Account)>, Error> {
        let Listing { items, epoch, position } = self.balances(owner, from, deadline).await?;
        let items = items.into_iter().filter_map(|(id, read)| Some((id, read.account?))).collect();
        Ok(Listing { items, epoch, position })
    }

    /// The same, with all that [`Self::balance`] gives for each.
    pub async fn balances(
        &self,
        owner: ClientId,
        from: AccountId,
        deadline: Duration,
    ) -> Result<Listing<(AccountId, VerifiedBalance)>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let (numbers, head) = self.account_numbers(owner, from, deadline).await?;
        let read = |id| async move { Ok::<_, Error>((id, self.balance(id, deadline).await?)) };
        let items = stream::iter(numbers).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        self.release(admitted_at, Ok(Listing { items, epoch: head.epoch, position: head.position }))
    }

    /// The numbers alone, and the ledger head under which they are proved.
    pub(crate) async fn account_numbers(
        &self,
        owner: ClientId,
        from: AccountId,
        deadline: Duration,
    ) -> Result<(Vec<AccountId>, LedgerHead), Error> {
        let seen = self.min_position()?;
        let call = GetAccountsRequest { client: owner.0, from: from.0, limit: 0, min_position: seen.0 };
        let subject = Subject::List(ListId::Accounts(owner));
        self.ask_for_page(subject, from.0, deadline, |client, connection| async move {
            let answer = connection.api()?.get_accounts(call).await?.into_inner();
            AttemptError::if_any(answer.problem)?;
            if answer.accounts.len() > crate::limits::MAX_LISTED_ACCOUNTS {
                return Err(AttemptError::Invalid("the list of accounts is too long".into()));
            }
            let proof: ListProof = codec::decode(&answer.proof)?;
            let head = client.verify_fresh(&proof.slot.commit_proof, seen, &connection).await?;
            let numbers = Vec::from_iter(answer.accounts.into_iter().map(AccountId));
            let items = Vec::from_iter(numbers.iter().copied().map(Item::account));
            proof.verify(ListId::Accounts(owner), from.0, &items, &head.state_root)?;
            client.has_verified(head.position);
            let (items, next) = (numbers.len(), numbers.last().map_or(from.0, |last| last.0 + 1));
            let has_more = items > 0 && !proof.path.is_empty();
            let is_scant = has_more && items < crate::limits::MAX_LISTED_ACCOUNTS;
            Ok(Page { content: (numbers, head), items, next, has_more, is_scant, head: 0 })
        })
        .await
    }

    /// The entries that moved an account's money under a reference. Each is proved, but an empty list does not prove that there was
    /// no such payment. Some endpoint must keep statements, and `deadline` applies to each read.
    pub async fn search(
        &self,
        id: AccountId,
        reference: Reference,
        deadline: Duration,
    ) -> Result<Listing<Entry>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let VerifiedBalance { epoch, position, .. } = self.balance(id, deadline).await?;
        let (mut positions, mut next) = (Vec::new(), Some(Position(1)));
        while let Some(from) = next.filter(|from| *from <= position) {
            let page = self.statement(id, Some(reference), from, 0, deadline).await?;
            positions.extend(page.lines.iter().map(|line| line.position).filter(|it| *it <= position));
            next = page.next;
        }
        positions.dedup();
        let receipts =
            stream::iter(positions).map(|it| self.receipt_at(it, deadline)).buffered(READS_AT_ONCE);
        let items = receipts.map_ok(|receipt| receipt.entry).try_collect().await?;
        self.release(admitted_at, Ok(Listing { items, epoch, position }))
    }
}
