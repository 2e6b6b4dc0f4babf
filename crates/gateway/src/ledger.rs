//! Proved facts that many calls need. All but the directory never change, so they are read once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Client, Code, Sealer, VerifiedReceipt, lost_among};
use epochal_protocol::{
    AccountId, ClientId, Content, Currency, CurrencyStatus, Entry, Hash, MemberDirectory, MemberId,
    PaymentId, Position, RequestId, Sender, Time, Transfer, is_bic, state_tree,
};
use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::{Instant, timeout};

use crate::calendar::Calendar;
use crate::caller::Caller;
use crate::error::Error;
use crate::order::Money;

/// How long each read of the ledger may take.
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// A receipt that no endpoint has is asked for until its time is up, so it gets less.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(4);
const DIRECTORY_LIFE: Duration = Duration::from_secs(1);
const MAX_FACTS: usize = 1 << 20;

/// Whether a read has failed because the endpoints say that they lack an entry. Nothing proves that.
pub(crate) fn is_missing(error: &epochal_client::Error) -> bool {
    matches!(error, epochal_client::Error::Unknown { code: Some(Code::HistoryMissing), .. })
}

/// Fails unless the entry of a sequence, which lies after this position, is lost for good. One endpoint that lacks it may be rebuilding
/// or lying. So the ledger must prove a waiver that may hold it, and enough nodes that have all other history must lack it.
pub(crate) async fn demand_loss(client: &Client, id: RequestId, after: Position) -> Result<(), Error> {
    let is_lost = client.waived(TIMEOUT).await?.iter().any(|range| range.end > after.next())
        && !Box::pin(lost_among(client, id.sender, &[id.sequence.0], RECEIPT_TIMEOUT)).await.is_empty();
    if is_lost { Ok(()) } else { Err(not_given(id)) }
}

fn not_given(id: RequestId) -> Error {
    Error::Unavailable(format!("no validator has given the entry of sequence {}", id.sequence))
}

/// The receipt for a sequence that is used or voided, unless its entry is lost for good.
pub(crate) async fn receipt_unless_missing(
    client: &Client,
    id: RequestId,
) -> Result<Option<VerifiedReceipt>, Error> {
    match client.receipt(id, RECEIPT_TIMEOUT).await {
        Err(error) if is_missing(&error) => demand_loss(client, id, Position(0)).await.map(|()| None),
        answer => answer?.map(Some).ok_or_else(|| not_given(id)),
    }
}

/// The ledger, as the gateway has verified it. Its public calls do not ask who the caller is.
pub struct Ledger {
    client: Client,
    pub(crate) calendar: Calendar,
    beginning: OnceCell<Option<Time>>,
    pub(crate) sealer: Sealer,
    accounts: Facts<AccountId, (ClientId, Currency)>,
    members: Facts<ClientId, MemberId>,
    currencies: Facts<Currency, CurrencyStatus>,
    directory: watch::Sender<Option<Reading>>,
    reading_directory: Mutex<()>,
    names: RwLock<Vec<String>>,
}

/// A copy of the directory.
#[derive(Clone)]
struct Reading {
    began: Instant,
    /// No part of it is older than this position.
    through: Position,
    digest: Hash,
    directory: Arc<MemberDirectory>,
}

struct Facts<K, V>(RwLock<HashMap<K, V>>);

impl<K: Eq + std::hash::Hash, V: Copy> Facts<K, V> {
    /// An absence is not kept, since the thing may yet be made.
    async fn get<F>(&self, key: K, read: impl FnOnce() -> F) -> Result<Option<V>, Error>
    where
        F: Future<Output = Result<Option<V>, epochal_client::Error>>,
    {
        if let Some(&known) = self.0.read().get(&key) {
            return Ok(Some(known));
        }
        let found = Box::pin(read()).await?;
        let mut facts = self.0.write();
        if facts.len() >= MAX_FACTS {
            facts.clear();
        }
        facts.extend(found.map(|value| (key, value)));
        Ok(found)
    }
}

/// The form in which the directory lists a BIC, or `None` if the text is not one.
pub fn long_bic(text: &str) -> Option<String> {
    Some(text.to_ascii_uppercase() + if text.len() == 8 { "XXX" } else { "" }).filter(|bic| is_bic(bic))
}

pub(crate) fn too_few_answers() -> Error {
    Error::Unavailable("too few of the profile's endpoints answer to show how far the log has come".into())
}

impl Ledger {
    pub(crate) fn new(client: Client, sender: Sender) -> Self {
        Self {
            sealer: Sealer::new(client.network().id(), sender),
            calendar: Calendar::new(client.clone(), TIMEOUT),
            beginning: OnceCell::new(),
            client,
            accounts: Facts(RwLock::default()),
            members: Facts(RwLock::default()),
            currencies: Facts(RwLock::default()),
            directory: watch::Sender::default(),
            reading_directory: Mutex::default(),
            names: RwLock::default(),
        }
    }

    /// The SDK's client, for any other proved read.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// An account's owner and currency, if it has been opened.
    pub async fn account(&self, id: AccountId) -> Result<Option<(ClientId, Currency)>, Error> {
        // A currency's supply reads as an account of its issuer's.
        if id >= state_tree::supply_account(0) {
            return Ok(None);
        }
        let read = || async {
            Ok(self.client.balance(id, TIMEOUT).await?.account.map(|it| (it.owner, it.currency)))
        };
        self.accounts.get(id, read).await
    }

    /// The same for a caller who will be told if there is none, which one node that lags cannot decide.
    async fn named_account(&self, id: AccountId) -> Result<Option<(ClientId, Currency)>, Error> {
        if let found @ Some(_) = self.account(id).await? {
            return Ok(found);
        }
        self.see_all_that_is_final().await?;
        self.account(id).await
    }

    /// No later read lacks anything that was final when this began.
    pub(crate) async fn see_all_that_is_final(&self) -> Result<(), Error> {
        let mut any_feed = self.client.feed(ClientId(0), Position(0));
        if Box::pin(any_feed.ask_quorum()).await { Ok(()) } else { Err(too_few_answers()) }
    }

    /// The same as [`Self::account`] for one of the caller's. The error does not show whether anyone else has it.
    pub async fn own_account(&self, caller: &Caller, id: AccountId) -> Result<(ClientId, Currency), Error> {
        match self.named_account(id).await? {
            Some((owner, currency)) if caller.reaches(id, owner) => Ok((owner, currency)),
            _ => Err(Error::Forbidden(format!(
                "the caller `{}` has no account {}",
                caller.name(),
                id.printed()
            ))),
        }
    }

    /// The bank at which an account is kept.
    pub async fn bank_of(&self, account: AccountId) -> Result<MemberId, Error> {
        let unknown = || Error::Invalid(format!("there is no account {}", account.printed()));
        let (owner, _) = self.named_account(account).await?.ok_or_else(unknown)?;
        self.bank_of_client(owner).await
    }

    pub(crate) async fn bank_of_client(&self, client: ClientId) -> Result<MemberId, Error> {
        let read = || async { self.client.member_of(client, TIMEOUT).await.map(Some) };
        self.members
            .get(client, read)
            .await?
            .ok_or_else(|| Error::Invalid(format!("there is no client {client}")))
    }

    /// The name of each member that has been admitted, in the order of their numbers.
    pub async fn member_names(&self) -> Result<Vec<String>, Error> {
        let mut names = self.names.read().clone();
        names.extend(Box::pin(self.client.member_names(MemberId(names.len() as u32), TIMEOUT)).await?);
        self.names.write().clone_from(&names);
        Ok(names)
    }

    /// A currency as it was when it was first read, so only its decimals can be relied on.
    pub async fn currency(&self, code: Currency) -> Result<CurrencyStatus, Error> {
        let read = || self.currencies.get(code, || self.client.currency(code, TIMEOUT));
        if let Some(found) = read().await? {
            return Ok(found);
        }
        // One node that lags cannot decide that there is none.
        self.see_all_that_is_final().await?;
        read().await?.ok_or_else(|| Error::Invalid(format!("the ledger has no currency {code}")))
    }

    /// Reads an amount in major units, such as `2.50`. It never rounds.
    pub async fn money(&self, amount: &str, currency: &str) -> Result<Money, Error> {
        let status = self.currency(currency.parse().map_err(Error::Invalid)?).await?;
        Ok(Money { minor_units: status.parse(amount).map_err(Error::Invalid)?, currency: status.currency })
    }

    /// The directory, as it was at most a second ago.
    pub async fn directory(&self) -> Result<Arc<MemberDirectory>, Error> {
        self.directory_within(DIRECTORY_LIFE).await
    }

    pub(crate) async fn directory_within(&self, age: Duration) -> Result<Arc<MemberDirectory>, Error> {
        let asked = Instant::now();
        Ok(self.reading(|kept| kept.began + age >= asked).await?.directory)
    }

    /// The directory, as it was at some position that is no earlier than this one.
    pub(crate) async fn directory_through(&self, position: Position) -> Result<Arc<MemberDirectory>, Error> {
        let reading = self.reading(|kept| kept.through >= position).await?;
        if reading.through < position {
            return Err(Error::Unavailable(format!("the ledger has yet to reach position {position}")));
        }
        Ok(reading.directory)
    }

    /// The last copy if that will do, or else a new one, which all who wait for it share. Under load that is one for each block.
    async fn reading(&self, will_do: impl Fn(&Reading) -> bool) -> Result<Reading, Error> {
        let kept = || self.directory.borrow().clone().filter(&will_do);
        if let Some(reading) = kept() {
            return Ok(reading);
        }
        let late = |_| Error::Unavailable("no validator has given the directory".into());
        let mut copies = self.directory.subscribe();
        // The lock is fair, so its queue would never drain if each had to pass through it.
        let _turn = tokio::select! {
            biased;
            Ok(copy) = copies.wait_for(|copy| copy.as_ref().is_some_and(&will_do)) => {
                return Ok(copy.clone().expect("it will do"));
            }
            turn = timeout(TIMEOUT, self.reading_directory.lock()) => turn.map_err(late)?,
        };
        let (began, through) = (Instant::now(), self.client.seen());
        let (digest, directory) = Box::pin(self.read_directory()).await?;
        let reading = Reading { began, through, digest, directory };
        self.directory.send_replace(Some(reading.clone()));
        Ok(reading)
    }

    /// The directory seldom changes and may have a megabyte, so the last copy is kept for as long as one record proves it right.
    async fn read_directory(&self) -> Result<(Hash, Arc<MemberDirectory>), Error> {
        let kept = self.directory.borrow().clone();
        if let Some(Reading { digest, directory, .. }) = kept {
            match self.client.directory_digest(TIMEOUT).await {
                Ok(now) if now == digest => return Ok((digest, directory)),
                Ok(_) | Err(epochal_client::Error::Declined { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let directory = self.client.directory(TIMEOUT).await?;
        Ok((directory.digest(), Arc::new(directory)))
    }

    /// The members at which a BIC, in its long form, is reached or has been.
    pub(crate) async fn banks_with(&self, bic: &str) -> Result<BTreeSet<MemberId>, Error> {
        let directory = self.directory_through(self.client.seen()).await?;
        let members = (0..).map(MemberId).zip(&directory.members).filter(|(_, listing)| listing.has_had(bic));
        let mut banks = BTreeSet::from_iter(members.map(|(id, _)| id));
        banks.extend(directory.scheme.participant(bic).map(|it| it.sponsor));
        for assignment in Vec::from_iter(directory.scheme.assignments.iter().filter(|it| it.bic == bic)) {
            banks.insert(self.bank_of(assignment.account).await?);
        }
        Ok(banks)
    }

    /// Whether an order to this BIC can ever have been for an account.
    pub(crate) async fn may_have_reached(&self, bic: &str, account: AccountId) -> Result<bool, Error> {
        let (Some(bic), Some(_)) = (long_bic(bic), self.account(account).await?) else { return Ok(false) };
        let bank = self.bank_of(account).await?;
        Ok(self.directory_through(self.client.seen()).await?.may_have_reached(&bic, bank, account))
    }

    /// Whether an account's bank lists it as one at which it is paid.
    pub(crate) async fn is_settlement_account(&self, account: AccountId) -> Result<bool, Error> {
        let (bank, directory) = (self.bank_of(account).await?, self.directory().await?);
        Ok(directory
            .member(bank)
            .is_some_and(|listing| listing.accounts.iter().any(|it| it.account == account)))
    }

    /// Looks something up in the directory. Only a fresh copy can make that fail.
    pub(crate) async fn consult<T>(
        &self,
        find: impl Fn(&MemberDirectory) -> Result<T, String>,
    ) -> Result<T, Error> {
        if let Ok(found) = find(&*self.directory().await?) {
            return Ok(found);
        }
        find(&*self.directory_within(Duration::ZERO).await?).map_err(Error::Invalid)
    }

    /// Whether some bank has this BIC, which is in its long form. Only a fresh copy of the directory can deny it.
    pub(crate) async fn lists(&self, bic: &str) -> Result<bool, Error> {
        let has = |it: Arc<MemberDirectory>| it.reach(bic).is_some();
        Ok(has(self.directory().await?) || has(self.directory_within(Duration::ZERO).await?))
    }

    /// The account at which the bank with this BIC is paid in a currency.
    pub async fn account_at(&self, bic: &str, currency: Currency) -> Result<AccountId, Error> {
        let long = long_bic(bic).ok_or_else(|| Error::Invalid(format!("`{bic}` is not a BIC")))?;
        // The ledger does not check this, so it must be no older than anything that the gateway has said.
        self.directory_through(self.client.seen()).await?;
        self.consult(|directory| {
            let (_, accounts) =
                directory.reach(&long).ok_or_else(|| format!("no bank has the BIC {long}"))?;
            let listed = accounts.iter().find(|listed| listed.currency == currency);
            Ok(listed
                .ok_or_else(|| format!("{long} has listed no settlement account in {currency}"))?
                .account)
        })
        .await
    }

    /// The BIC of an account's bank, in its long form. That may be an indirect participant.
    pub async fn bic_of(&self, account: AccountId) -> Result<Option<String>, Error> {
        let bank = self.bank_of(account).await?;
        let find = |directory: Arc<MemberDirectory>| directory.bic_of(bank, account).map(String::from);
        match find(self.directory().await?) {
            None => Ok(find(self.directory_within(Duration::ZERO).await?)),
            listed => Ok(listed),
        }
    }

    /// The same as it was at most a second ago, so that a bank with no BIC costs no read.
    pub async fn recent_bic_of(&self, account: AccountId) -> Result<Option<String>, Error> {
        let bank = self.bank_of(account).await?;
        Ok(self.directory().await?.bic_of(bank, account).map(String::from))
    }

    /// A time in the network's first business day, unless the endpoints no longer have the log's first entry.
    pub(crate) async fn beginning(&self) -> Result<Option<Time>, Error> {
        // A day's end is an entry, so a log with none is in its first day.
        let now = self.calendar.through(Time(0)).await?.reached;
        if self.client.seen() == Position(0) {
            return Ok(Some(now));
        }
        let read = async || match Box::pin(self.client.log(Position(1), 1, TIMEOUT)).await {
            Err(error) if is_missing(&error) => Ok(None),
            entries => Ok(entries?.first().map(|first| match first.content {
                Content::DayEnd { cutoff } => Time(cutoff.0 - 1),
                _ => first.time,
            })),
        };
        self.beginning.get_or_try_init(read).await.copied()
    }

    /// The entry at a position, or `None` if no endpoint gives it and it is waived.
    pub(crate) async fn entry_unless_waived(&self, position: Position) -> Result<Option<Entry>, Error> {
        let missing = match self.client.log(position, 1, TIMEOUT).await {
            Err(error) if is_missing(&error) => error,
            entries => return Ok(entries?.pop()),
        };
        if self.is_waived(position).await? { Ok(None) } else { Err(missing.into()) }
    }

    /// Whether the ledger proves that the governors have waived the entry at a position.
    pub(crate) async fn is_waived(&self, position: Position) -> Result<bool, Error> {
        Ok(self.client.waived(TIMEOUT).await?.iter().any(|range| range.contains(&position)))
    }

    /// The payment with this id, if it was made.
    pub(crate) async fn payment(&self, id: PaymentId) -> Result<Option<Transfer>, Error> {
        if !(1..=self.client.seen().0).contains(&id.position.0) {
            return Ok(None);
        }
        let missing = || Error::Unavailable(format!("no validator has given the entry of {id}"));
        Ok(self.client.log(id.position, 1, TIMEOUT).await?.first().ok_or_else(missing)?.payment(id.index))
    }
}
