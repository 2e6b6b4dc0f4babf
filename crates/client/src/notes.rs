//! Reads back what a bank has set on an account, and what waits to be paid from it.
//!
//! The state keeps these in hash tables, one for each bank. So a list is proved complete by reading the whole table. That can
//! take several calls, each under a later root, which is sound because no note ever moves.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetRecordsRequest;
use epochal_protocol::notes::{self, Guard, HeaderPrefix, Key, ProfilePrefix, Queued};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{
    AccountId, ApprovalRule, BusinessDays, Caps, ClientId, DIRECTORY_RECORD, Epoch, Invalid, LedgerHead,
    ListedCredential, MemberId, PaymentId, Position, PublicKey, RecordRange, Records, Request, Time, codec,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::resolver::{Resolver, Waiting};
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::{Client, Error, Listing};

/// How many calls are made at once for one list.
const READS_AT_ONCE: usize = 8;

/// Who may pay from an account besides its owner, and which of its payments need a second key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountLimits {
    /// In the order of their clients.
    pub allowances: Vec<Allowance>,
    /// Which payments need approval, if any do.
    pub approval: Option<ApprovalRule>,
    /// The client that may sweep all the accounts of its bank.
    pub treasury: Option<ClientId>,
    /// The epoch of a proved point of the log that none of this is older than.
    pub epoch: Epoch,
    /// Its position.
    pub position: Position,
}

/// One client's right to pay from an account that it does not own, or the caps that the bank has put on the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Allowance {
    /// The client.
    pub client: ClientId,
    /// The most that it may pay.
    pub caps: Caps,
    /// What it has paid in this business day, in minor units, with open holds counted.
    pub spent_today: u64,
}

/// The way to an account's notes.
struct Bank {
    owner: ClientId,
    profile: ProfilePrefix,
    cutoff: Time,
    head: LedgerHead,
}

impl Client {
    /// An account's allowances, its approval rule and its bank's treasury, with proof that none is left out. One that is set or
    /// ended during the call may be shown or not. `deadline` applies to each read.
    pub async fn limits(&self, account: AccountId, deadline: Duration) -> Result<AccountLimits, Error> {
        let admitted_at = self.admit(deadline).await?;
        let Bank { profile, cutoff, head, .. } = self.bank_of(account, deadline).await?;
        let table =
            self.table(notes::LIMITS_TABLES.map(|table| profile.segments(table)).concat(), deadline).await?;
        let granted = notes::find::<_, notes::Allowance>(&table, head.time, |key, _| match key {
            Key::Allowance(of, client) if of == account => Some(client),
            _ => None,
        });
        let in_force = |(client, notes::Allowance { day, spent, caps })| {
            Some(Allowance { client, caps: caps?, spent_today: if day >= cutoff { spent } else { 0 } })
        };
        let allowances =
            BTreeMap::from_iter(granted.map_err(unreadable)?).into_iter().filter_map(in_force).collect();
        let guards = notes::find::<_, Guard>(&table, head.time, |key, _| {
            (key == Key::ApprovalRule(account)).then_some(())
        });
        let approval = guards.map_err(unreadable)?.last().map(|((), guard)| guard.rule);
        let LedgerHead { epoch, position, .. } = head;
        self.release(
            admitted_at,
            Ok(AccountLimits { allowances, approval, treasury: profile.treasury, epoch, position }),
        )
    }

    /// The queued payments that would debit an account, oldest first, with the same proof. One whose sender's key has since been
    /// replaced is listed until it expires or is cancelled, though it cannot settle.
    pub async fn queued(&self, account: AccountId, deadline: Duration) -> Result<Listing<Waiting>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let Bank { owner, profile, head, .. } = self.bank_of(account, deadline).await?;
        let mut queue = Resolver::default();
        self.read_queue(&profile, head.time, |note| note.owner == owner, &mut queue, deadline).await?;
        let items =
            queue.waiting().filter(|waiting| waiting.payment.transfer.from == account).copied().collect();
        self.release(admitted_at, Ok(Listing { items, epoch: head.epoch, position: head.position }))
    }

    /// A resolver that has every bank's queued payments, from the state. Give it the entries after the position that comes with it.
    pub async fn whole_queue(&self, deadline: Duration) -> Result<(Resolver, Position), Error> {
        let admitted_at = self.admit(deadline).await?;
        let ((header, head), mut queue) = (self.header(deadline).await?, Resolver::default());
        let profiles = Vec::from_iter((0..).map_while(|member| header.profile_of(MemberId(member))));
        let mut profiles =
            stream::iter(profiles).map(|it| self.records(it, deadline)).buffered(READS_AT_ONCE);
        while let Some((records, _)) = profiles.try_next().await? {
            let profile = notes::gather(&records).map_err(unreadable)?;
            self.read_queue(&profile, head.time, |_| true, &mut queue, deadline).await?;
        }
        self.release(admitted_at, Ok((queue, head.position)))
    }

    /// Adds those of one bank's queued payments that are wanted and have not expired by `now`.
    async fn read_queue(
        &self,
        profile: &ProfilePrefix,
        now: Time,
        is_wanted: impl Fn(&Queued) -> bool,
        queue: &mut Resolver,
        deadline: Duration,
    ) -> Result<(), Error> {
        let table = self.table(profile.segments(notes::WAITING_TABLE), deadline).await?;
        let queued = notes::find::<_, Queued>(&table, now, |key, expires| match key {
            Key::Queued(position) => Some((position, expires)),
            _ => None,
        });
        let wanted = queued.map_err(unreadable)?.into_iter().filter(|(_, note)| is_wanted(note));
        let expiries = BTreeMap::from_iter(wanted.map(|(key, _)| key));
        let positions = Vec::from_iter(expiries.keys().copied());
        let mut entries =
            stream::iter(positions).map(|position| self.log(position, 1, deadline)).buffered(READS_AT_ONCE);
        while let Some(page) = entries.try_next().await? {
            queue.follow(&page[0]);
            queue.set_expiry(page[0].position, expiries[&page[0].position]);
        }
        Ok(())
    }

    /// When the network's business days end, with proof, and a time that the ledger has reached. The date that it gives any moment up
    /// to that time is final, but the governors may yet move a later cut-off. It takes a credential that may read the whole log.
    pub async fn business_days(&self, deadline: Duration) -> Result<(BusinessDays, Time), Error> {
        let admitted_at = self.admit(deadline).await?;
        let (header, head) = self.header(deadline).await?;
        let changes = self.scheme(deadline).await?.cutoffs;
        self.release(admitted_at, Ok((header.business_days(changes), head.time)))
    }

    /// The request that has the reason code and sealed details of a line of a feed or a statement. For a netted payment, that is
    /// the one that queued it. The ledger's own entries have none.
    pub async fn request_of(&self, id: PaymentId, deadline: Duration) -> Result<Option<Request>, Error> {
        let mut entry = self.log(id.position, 1, deadline).await?.remove(0);
        if let Some(position) = entry.queued_at(id.index) {
            entry = self.log(position, 1, deadline).await?.remove(0);
        }
        Ok(entry.request().map(|(request, _)| request.clone()))
    }

    /// The ranges of positions whose entries the governors have waived, ascending, as the ledger's state proves them. No waiver is
    /// ever taken back, so the list can only be too short.
    pub async fn waived(&self, deadline: Duration) -> Result<Vec<Range<Position>>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let mut waived = self.header(deadline).await?.0.waived;
        waived.retain(|range| !range.is_empty());
        self.release(admitted_at, Ok(waived))
    }

    /// The credentials that a member has listed on the ledger, with proof. Some may have expired.
    pub async fn credentials_of(
        &self,
        member: MemberId,
        deadline: Duration,
    ) -> Result<Vec<ListedCredential>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let profile = self.profile_of(&self.header(deadline).await?.0, member, deadline).await?;
        self.release(admitted_at, Ok(profile.credentials))
    }

    /// The keys of the last 4,096 credentials that a member has revoked since protocol version 3, with proof. It may have listed
    /// some of them again.
    pub async fn revocations_of(
        &self,
        member: MemberId,
        deadline: Duration,
    ) -> Result<Vec<PublicKey>, Error> {
        let admitted_at = self.admit(deadline).await?;
        let profile = self.profile_of(&self.header(deadline).await?.0, member, deadline).await?;
        let keys = self.table(vec![profile.revocations()], deadline).await?;
        self.release(admitted_at, Ok(keys.into_iter().map(PublicKey).collect()))
    }

    async fn bank_of(&self, account: AccountId, deadline: Duration) -> Result<Bank, Error> {
        let found = self.balance(account, deadline).await?.account;
        let owner = found.ok_or_else(|| Error::Usage(format!("there is no account {account}")))?.owner;
        let member = self.member_of(owner, deadline).await?;
        let (header, head) = self.header(deadline).await?;
        Ok(Bank {
            owner,
            profile: self.profile_of(&header, member, deadline).await?,
            cutoff: header.cutoff,
            head,
        })
    }

    async fn profile_of(
        &self,
        header: &HeaderPrefix,
        member: MemberId,
        deadline: Duration,
    ) -> Result<ProfilePrefix, Error> {
        let Some(addresses) = header.profile_of(member) else { return Ok(ProfilePrefix::default()) };
        notes::gather(&self.records(addresses, deadline).await?.0).map_err(unreadable)
    }

    pub(crate) async fn header(&self, deadline: Duration) -> Result<(HeaderPrefix, LedgerHead), Error> {
        let (records, head) = self.records(0..DIRECTORY_RECORD, deadline).await?;
        Ok((notes::gather(&records).map_err(unreadable)?, head))
    }

    async fn table(&self, segments: Vec<Range<u64>>, deadline: Duration) -> Result<Vec<Record>, Error> {
        let most = u64::from(RecordRange::MAX);
        let pages = |Range { start, end }| {
            (start..end).step_by(most as usize).map(move |from: u64| from..end.min(from + most))
        };
        let pages = Vec::from_iter(segments.into_iter().flat_map(pages));
        let read = |page| async move { Ok(self.records(page, deadline).await?.0) };
        stream::iter(pages).map(read).buffered(READS_AT_ONCE).try_concat().await
    }

    pub(crate) async fn records(
        &self,
        addresses: Range<u64>,
        deadline: Duration,
    ) -> Result<(Vec<Record>, LedgerHead), Error> {
        let (from, count, seen) =
            (addresses.start, (addresses.end - addresses.start) as u32, self.min_position()?);
        let range = RecordRange::new(from, count).ok_or_else(|| unreadable(Invalid::Proof))?;
        let attempt = |connection: Arc<Connection>| async move {
            let answer = connection
                .api()?
                .get_records(GetRecordsRequest { from, count, min_position: seen.0 })
                .await?
                .into_inner();
            AttemptError::if_any(answer.problem)?;
            let proof: Records = codec::decode(&answer.records)?;
            let head = self.verify_fresh(&proof.commit_proof, seen, &connection).await?;
            let records = proof.verify(range, &head.state_root)?.to_vec();
            self.has_verified(head.position);
            Ok((records, head))
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }
}

/// The records were proved, so no other node would give better ones.
fn unreadable(_: Invalid) -> Error {
    Error::Usage("this release cannot read the ledger's records; upgrade it".into())
}
