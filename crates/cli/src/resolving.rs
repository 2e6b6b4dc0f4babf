//! `epochal queue resolve`, once or as a service.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use epochal_client::resolver::Resolver;
use epochal_client::{Error, SigningKey};
use epochal_protocol::limits::MAX_NETTED_CREDIT;
use epochal_protocol::{Account, AccountId, Entry, Operation, Outcome, Position, Refusal, Sender};
use futures_util::future::try_join_all;

use crate::output::Output;
use crate::receipt;
use crate::sending::{Draft, SigningArgs};
use crate::session::Session;

/// How many accounts are read at once.
const READS_AT_ONCE: usize = 64;
/// How long the service waits once it has found no set.
const ROUND_GAP: Duration = Duration::from_secs(1);
/// After this long the service reads the queue afresh, and so tries again what it has left out, such as a frozen account's payments.
const MEMORY: Duration = Duration::from_secs(60);

/// Brings a resolver from `next` up to the end of the log, and moves `next` on.
pub async fn follow_log(
    next: &mut Position,
    resolver: &mut Resolver,
    mut follow: impl FnMut(&mut Resolver, &Entry),
    Session { client, timeout, .. }: &Session,
) -> Result<()> {
    let head = client.balance(AccountId(0), *timeout).await?;
    resolver.expire(head.time);
    while (*next).max(Position(1)) <= head.position {
        for entry in client.log(*next, 0, *timeout).await? {
            follow(resolver, &entry);
            *next = entry.position.next();
        }
        resolver.expire(head.time);
    }
    Ok(())
}

/// The queue as one run knows it.
pub struct Search<'a> {
    session: &'a Session,
    signer: (Sender, SigningKey),
    output: Output,
    resolver: Resolver,
    /// The first position that the resolver has not seen.
    next: Position,
}

impl<'a> Search<'a> {
    pub fn new(from: Position, signing: &SigningArgs, session: &'a Session, output: Output) -> Result<Self> {
        let signer = (Sender::Client(signing.client()?), signing.open_key()?);
        Ok(Self { session, signer, output, resolver: Resolver::default(), next: from })
    }

    pub async fn once(mut self) -> Result<()> {
        if let Some(left) = self.settle_all().await? {
            let why = "wait for funds or for other legs, or have lost their signer's key";
            self.output.remark(format_args!("{left} payment(s) {why}."));
        }
        Ok(())
    }

    /// It reads the queue from the state, so it starts at once however long the log is. It ends only on what waiting cannot mend.
    pub async fn serve(mut self) -> Result<()> {
        let (mut read_at, mut trouble) = (None::<Instant>, None);
        self.output.remark("Settling queued payments as they become covered, until it is stopped.");
        loop {
            let round = async {
                if read_at.is_none_or(|at| at.elapsed() > MEMORY) {
                    let (resolver, through) = self.session.client.whole_queue(self.session.timeout).await?;
                    (self.resolver, self.next, read_at) = (resolver, through.next(), Some(Instant::now()));
                }
                self.settle_all().await?;
                self.session.save_page(true)
            };
            match round.await {
                Ok(()) => trouble = None,
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unknown { .. })) => {
                    // A set settles once however often it is asked for, so one that is in doubt needs no resending.
                    if let Some(crate::exit::Unsettled::Unknown(kept)) = crate::sent::record(None) {
                        _ = std::fs::remove_file(kept);
                    }
                    if trouble.replace(()).is_none() {
                        self.output.remark(format_args!(
                            "The network does not answer, so it keeps trying: {error:#}"
                        ));
                    }
                }
                Err(error) => return Err(error),
            }
            tokio::time::sleep(ROUND_GAP).await;
        }
    }

    async fn read_accounts(&self, accounts: &mut BTreeMap<AccountId, Account>) -> Result<()> {
        let named = self.resolver.waiting().flat_map(|it| [it.payment.transfer.from, it.payment.transfer.to]);
        let unread = BTreeSet::from_iter(named.filter(|id| !accounts.contains_key(id)));
        for ids in Vec::from_iter(unread).chunks(READS_AT_ONCE) {
            let read = try_join_all(ids.iter().map(|&id| self.session.account(id))).await?;
            accounts.extend(ids.iter().copied().zip(read));
        }
        Ok(())
    }

    /// It takes in what is queued meanwhile, but ends once no set is left among the payments that it began with. If it has found no
    /// more at all, it returns how many payments are left.
    async fn settle_all(&mut self) -> Result<Option<usize>> {
        let (session, output, mut accounts) = (self.session, self.output, BTreeMap::new());
        follow_log(&mut self.next, &mut self.resolver, Resolver::follow, session).await?;
        let first_new = self.next;
        // Version 2 queued these, and version 3 settles none of them.
        if session.client.network().light_client().latest().next_version > 2 {
            let too_large = self
                .resolver
                .waiting()
                .map(|it| it.payment)
                .filter(|it| it.transfer.amount > MAX_NETTED_CREDIT);
            Vec::from_iter(too_large).into_iter().for_each(|payment| self.resolver.forget(payment.position));
        }
        loop {
            self.read_accounts(&mut accounts).await?;
            let resolver = &mut self.resolver;
            let count = resolver.waiting().count();
            resolver.forget_stopped(&accounts);
            if let stopped @ 1.. = count - resolver.waiting().count() {
                output.remark(format_args!(
                    "Leaving out {stopped} payment(s) of accounts that are frozen or closed."
                ));
            }
            let balances = accounts.iter().map(|(&id, account)| (id, account.balance)).collect();
            let payments = resolver.find(&balances);
            if payments.is_empty() {
                return Ok(Some(resolver.waiting().count()));
            }
            let is_last = payments.iter().all(|payment| payment.position >= first_new) && {
                let mut old = resolver.clone();
                let new = resolver.waiting().map(|it| it.payment.position).filter(|&at| at >= first_new);
                new.for_each(|position| old.forget(position));
                old.find(&balances).is_empty()
            };
            let (sender, key) = self.signer.clone();
            let draft = Draft::new(sender, key, Operation::SettleNet { payments: payments.clone() });
            let saved = draft.settle(session).await?.finish();
            match *saved.outcome() {
                Outcome::BatchRefused(index, refusal) => {
                    let position = payments[index as usize].position;
                    output.remark(format_args!("Leaving out the payment at position {position}: {refusal}."));
                    if matches!(
                        refusal,
                        Refusal::DebitsFrozen | Refusal::CreditsFrozen | Refusal::AccountClosed
                    ) {
                        accounts.clear();
                    }
                }
                Outcome::Refused(Refusal::InsufficientFunds) => {
                    output.remark(format_args!("A balance has just fallen. Searching again."));
                    accounts.clear();
                }
                _ => {
                    receipt::show(&saved.receipt(), output)?;
                    for id in payments.iter().flat_map(|it| [it.transfer.from, it.transfer.to]) {
                        accounts.remove(&id);
                    }
                }
            }
            resolver.learn(&payments, saved.outcome());
            if is_last {
                return Ok(None);
            }
            follow_log(&mut self.next, resolver, Resolver::follow, session).await?;
        }
    }
}
