//! Each call, as the Rust client's own. No rule of trust or of retries belongs here.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::identity;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochal_client::{Client, Error, Feed, Profile, VerifiedReceipt};
use epochal_protocol::codec::{decode, encode};
use epochal_protocol::{AccountId, ClientId, CurrencyStatus, Hash, Operation, Position, TextDigest};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::answers::{Balance, Entries, Limits, Lines, Listing, Statement};
use crate::aside::Aside;
use crate::host_keys::Questions;
use crate::messages::{Call, Directory, Out, Outbox, Settings, Waiting};
use crate::queue::Queue;
use crate::{Failure, Kind};

/// How many outboxes, and how many feeds, are kept from one call to the next.
const KEPT: usize = 64;
/// How many balances of one list are read at once.
const READS_AT_ONCE: usize = 4096;
/// How long a call of an outbox may outlast its timeout, so that a step which has timed out can say why.
const LAST_WORD: Duration = Duration::from_secs(1);

pub enum Answer {
    Value(Vec<u8>),
    Receipt(VerifiedReceipt),
}

/// What one core's calls share.
pub struct Calls {
    client: Arc<OnceLock<Client>>,
    queue: Arc<Queue>,
    pub questions: Arc<Questions>,
    aside: Aside,
    outboxes: Kept<Outbox, Arc<epochal_client::Outbox>>,
    /// A feed that is read on from where it ended has its connections, and may have its next page.
    feeds: Kept<(ClientId, Position), Feed>,
}

impl Calls {
    pub fn new(client: Arc<OnceLock<Client>>, queue: Arc<Queue>) -> Self {
        let (questions, aside) = (Questions::new(queue.clone()), Aside::new());
        Self { client, queue, questions, aside, outboxes: Kept::new(), feeds: Kept::new() }
    }

    pub fn client(&self) -> Result<&Client, Failure> {
        self.client.get().ok_or_else(|| Kind::Malformed.because("the client has not been opened"))
    }

    /// Thousands of balances may be open, so their futures do not take the room of the largest.
    pub async fn make(&self, call: Call, timeout: Duration) -> Result<Answer, Failure> {
        match call {
            Call::Balance(account) => {
                Ok(Answer::Value(encode(&Balance::from(self.client()?.balance(account, timeout).await?))))
            }
            Call::Open(settings) => Box::pin(self.open(settings, timeout)).await,
            call => Box::pin(self.make_rare(call, timeout)).await,
        }
    }

    async fn make_rare(&self, call: Call, timeout: Duration) -> Result<Answer, Failure> {
        let client = self.client()?;
        Ok(Answer::Value(match call {
            Call::Open(_) | Call::Balance(_) => unreachable!("`make` takes these"),
            Call::Submit { .. } => unreachable!("it goes in a burst"),
            Call::SubmitOnce { outbox, idempotency_key, operation, text_digest, until } => {
                let (client, outbox) = (client.clone(), self.outbox(outbox));
                let operation = with_digest(decode(&operation)?, text_digest);
                let once =
                    async move { outbox.submit(&client, &idempotency_key, &operation, until, timeout).await };
                // The outbox gives the whole timeout to each of its steps, and a host promises it for the call.
                let ended = tokio::time::timeout(timeout + LAST_WORD, self.aside.run(once)).await;
                let late = "the time ran out, so the idempotency key may have paid or may yet; call again with the same key";
                return Ok(Answer::Receipt(ended.map_err(|_| Kind::Unknown.because(late))??));
            }
            Call::Receipt(id) => {
                return Ok(client.receipt(id, timeout).await?.map_or(Answer::Value(vec![]), Answer::Receipt));
            }
            Call::Balances(accounts) => {
                let reads = stream::iter(accounts).map(|account| client.balance(account, timeout));
                encode(&reads.buffered(READS_AT_ONCE).map_ok(Balance::from).try_collect::<Vec<_>>().await?)
            }
            Call::Sequences(sender) => {
                let used = client.sequences(sender, timeout).await?;
                encode(&(used.floor, used.next))
            }
            Call::MemberOf(of) => encode(&client.member_of(of, timeout).await?),
            Call::Directory => encode(&Directory::from(client.directory(timeout).await?)),
            Call::Currencies => {
                encode(&Listing::of(client.currencies(timeout).await?, CurrencyStatus::to_record))
            }
            Call::BusinessDays => encode(&client.business_days(timeout).await?.0),
            Call::Accounts { owner, from } => {
                let accounts = client.accounts(owner, from, timeout).await?;
                encode(&Listing::of(accounts, |(number, account)| (number, account.to_record())))
            }
            Call::Limits(account) => {
                encode(&Limits::from(self.of(account, client.limits(account, timeout).await, timeout).await?))
            }
            Call::Queued(account) => {
                let queued = self.of(account, client.queued(account, timeout).await, timeout).await?;
                encode(&Listing::of(queued, Waiting::from))
            }
            Call::RequestOf(payment) => encode(&client.request_of(payment, timeout).await?),
            Call::PaymentProof(payment) => encode(&client.payment_proof(payment, timeout).await?),
            Call::Log { from, limit } => encode(&client.log(from, limit, timeout).await?),
            Call::Feed { owner, from } => encode(&self.feed(owner, from, timeout).await?),
            Call::Statement { account, from, limit, reference } => {
                encode(&Lines::from(client.statement(account, reference, from, limit, timeout).await?))
            }
            Call::ProvedStatement { account, since } => {
                encode(&Statement::from(client.proved_statement(account, since.into(), timeout).await?))
            }
            Call::Search { account, reference } => {
                encode(&Listing::of(client.search(account, reference, timeout).await?, identity))
            }
            Call::Status => serde_json::to_vec(&client.status(timeout).await?).expect("a status is JSON"),
            Call::Panic if cfg!(debug_assertions) => {
                tokio::spawn(async { panic!("it was asked to") });
                std::future::pending().await
            }
            Call::Panic => return Err(Kind::Malformed.because("a release does not panic on request")),
        }))
    }

    async fn open(&self, settings: Settings, timeout: Duration) -> Result<Answer, Failure> {
        let Settings { endpoints, digest, trust_file, token, ca_file, follow_committee } = settings;
        let profile = Profile {
            endpoints,
            digest,
            trust_file: trust_file.map(PathBuf::from),
            ca_file: ca_file.map(PathBuf::from),
            follow_committee: Some(follow_committee),
            ..Profile::default()
        };
        let queue = self.queue.clone();
        let log = move |error: &_| queue.push([Out::Log { text: format!("{error}") }]);
        let open = async move {
            Client::open_with(&profile, profile.options_with_token(token)?, timeout, log).await
        };
        let client = self.aside.run(open).await?;
        let network = client.network().id();
        self.client.set(client).map_err(|_| Kind::Malformed.because("the client is open already"))?;
        Ok(Answer::Value(encode(&network)))
    }

    /// Tells a missing account from other mistakes in a call that reads an account's notes.
    async fn of<T>(
        &self,
        account: AccountId,
        read: Result<T, Error>,
        timeout: Duration,
    ) -> Result<T, Failure> {
        if let Err(error @ Error::Usage(_)) = &read
            && self.client()?.balance(account, timeout).await?.account.is_none()
        {
            return Err(Kind::NoAccount.because(error));
        }
        Ok(read?)
    }

    fn outbox(&self, named: Outbox) -> Arc<epochal_client::Outbox> {
        let outbox = self.outboxes.take(&named).unwrap_or_else(|| {
            let (folder, key) = (PathBuf::from(named.folder.clone()), self.questions.key(&named.key));
            Arc::new(epochal_client::Outbox::new(&folder, named.network, key, named.sender))
        });
        self.outboxes.put(named, outbox.clone());
        outbox
    }

    async fn feed(&self, owner: ClientId, from: Position, timeout: Duration) -> Result<Entries, Failure> {
        let client = self.client()?;
        let mut feed = self.feeds.take(&(owner, from)).unwrap_or_else(|| client.feed(owner, from));
        let entries =
            feed.poll_entries(timeout).await?.into_iter().map(|it| (it.entry, it.accounts)).collect();
        let (next, (epoch, position)) = (feed.position(), feed.as_of().expect("it has read a page"));
        self.feeds.put((owner, next), feed);
        Ok(Entries { entries, next, epoch, position })
    }
}

/// The digest is no part of an operation's encoding, so it comes apart.
fn with_digest(mut operation: Operation, digest: Option<Hash>) -> Operation {
    if let Operation::Detailed { details, .. } = &mut operation
        && let Some(sealed) = &mut details.sealed
    {
        sealed.text_digest = TextDigest(digest);
    }
    operation
}

/// The values that were put last.
struct Kept<K, V>(RefCell<VecDeque<(K, V)>>);

impl<K: PartialEq, V> Kept<K, V> {
    fn new() -> Self {
        Self(RefCell::default())
    }

    fn take(&self, key: &K) -> Option<V> {
        let mut kept = self.0.borrow_mut();
        let place = kept.iter().position(|(each, _)| each == key)?;
        Some(kept.remove(place)?.1)
    }

    fn put(&self, key: K, value: V) {
        let mut kept = self.0.borrow_mut();
        kept.truncate(KEPT - 1);
        kept.push_front((key, value));
    }
}
