//! A script's calls to the network, as the core's, each with the way to show its answer.

use std::path::PathBuf;

use borsh::BorshDeserialize;
use epochal_binding::messages::{self, Call, Directory, Key, Settings, Waiting};
use epochal_binding::{self as binding, Failure};
use epochal_protocol::codec::{decode, encode};
use epochal_protocol::{
    Account, AccountId, BusinessDays, ClientId, CurrencyStatus, Entry, Hash, Mark, MemberDirectory, MemberId,
    NetworkId, Operation, PaymentId, Position, PublicKey, Reference, Request, RequestId, Sender, Sequence,
    Time,
};
use serde::{Deserialize, Serialize};

use crate::json::{self, Hex, malformed};
use crate::shown::{self, Listing, object};

/// Turns the encoding of an answer into its JSON.
pub type Show = Box<dyn FnOnce(&[u8]) -> Result<String, Failure> + Send>;

/// [`Call`] says what each does.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Asked {
    Open {
        endpoints: Vec<String>,
        digest: Option<Hash>,
        trust_file: Option<PathBuf>,
        token: Option<String>,
        ca_file: Option<PathBuf>,
        follow_committee: Option<bool>,
    },
    Submit(Hex),
    SubmitOnce {
        outbox: Outbox,
        idempotency_key: String,
        operation: Box<Operation>,
        text_digest: Option<Hash>,
        until: Option<Time>,
    },
    Receipt(RequestId),
    Balance(AccountId),
    Balances(Vec<AccountId>),
    Sequences(Sender),
    MemberOf(ClientId),
    Directory,
    Currencies,
    BusinessDay(Time),
    Accounts {
        owner: ClientId,
        from: AccountId,
    },
    Limits(AccountId),
    Queued(AccountId),
    RequestOf(PaymentId),
    PaymentProof(PaymentId),
    Log {
        from: Position,
        limit: u32,
    },
    Feed {
        owner: ClientId,
        from: Position,
    },
    Statement {
        account: AccountId,
        from: Position,
        limit: u32,
        reference: Option<Reference>,
    },
    ProvedStatement {
        account: AccountId,
        mark: Option<Mark>,
        since: Option<Time>,
        until: Option<Time>,
    },
    Search {
        account: AccountId,
        reference: Reference,
    },
    Status,
    Panic,
}

#[derive(Deserialize)]
pub struct Outbox {
    folder: PathBuf,
    network: NetworkId,
    sender: Sender,
    key: OutboxKey,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum OutboxKey {
    Seed(#[serde(with = "hex")] [u8; 32]),
    Host { number: u64, public: PublicKey },
}

impl Asked {
    /// A call that can only end with a receipt or a failure has nothing to show.
    pub fn into_call(self) -> (Call, Option<Show>) {
        match self {
            Self::Open { endpoints, digest, trust_file, token, ca_file, follow_committee } => {
                let (trust_file, ca_file) = (trust_file.map(Into::into), ca_file.map(Into::into));
                let follow_committee = follow_committee.unwrap_or(true);
                let settings = Settings { endpoints, digest, trust_file, token, ca_file, follow_committee };
                (Call::Open(settings), show(|network: NetworkId| network))
            }
            Self::Submit(Hex(request)) => (Call::Submit { request }, None),
            Self::SubmitOnce { outbox, idempotency_key, operation, text_digest, until } => {
                let (outbox, operation) = (outbox.into(), encode(&operation));
                (Call::SubmitOnce { outbox, idempotency_key, operation, text_digest, until }, None)
            }
            Self::Receipt(id) => (Call::Receipt(id), show(|(): ()| ())),
            Self::Balance(account) => {
                (Call::Balance(account), show::<binding::Balance, shown::Balance>(Into::into))
            }
            Self::Balances(accounts) => {
                (Call::Balances(accounts), show(each::<binding::Balance, shown::Balance>))
            }
            Self::Sequences(sender) => (
                Call::Sequences(sender),
                show(|(floor, next): (Sequence, Sequence)| object! { floor: floor, next: next }),
            ),
            Self::MemberOf(client) => (Call::MemberOf(client), show(|member: MemberId| member)),
            Self::Directory => (Call::Directory, show::<Directory, MemberDirectory>(Into::into)),
            Self::Currencies => (
                Call::Currencies,
                show(|all| Listing::of(all, |record| CurrencyStatus::from_record(&record))),
            ),
            Self::BusinessDay(time) => {
                let day = move |days: BusinessDays| {
                    let day = days.day_of(time);
                    object! { date: day.date, since: day.period.start, until: day.period.end }
                };
                (Call::BusinessDays, show(day))
            }
            Self::Accounts { owner, from } => {
                let numbered = |(number, record): (AccountId, _)| {
                    Some(object! { number: number, account: Account::from_record(&record)? })
                };
                (Call::Accounts { owner, from }, show(move |all| Listing::of(all, numbered)))
            }
            Self::Limits(account) => {
                (Call::Limits(account), show::<binding::Limits, shown::Limits>(Into::into))
            }
            Self::Queued(account) => {
                let waiting = |Waiting { payment, expires, set, copies }| {
                    Some(object! { payment: payment, expires: expires, set: set, copies: copies })
                };
                (Call::Queued(account), show(move |all| Listing::of(all, waiting)))
            }
            Self::RequestOf(payment) => (
                Call::RequestOf(payment),
                show(|found: Option<Request>| found.map(|it| Hex(it.bytes().to_vec()))),
            ),
            Self::PaymentProof(payment) => (Call::PaymentProof(payment), show(|proof: Operation| proof)),
            Self::Log { from, limit } => (Call::Log { from, limit }, show(each::<Entry, shown::Entry>)),
            Self::Feed { owner, from } => (Call::Feed { owner, from }, show(shown::feed_page)),
            Self::Statement { account, from, limit, reference } => {
                (Call::Statement { account, from, limit, reference }, show(shown::lines))
            }
            Self::ProvedStatement { account, mark, since, until } => {
                let cut = move |answer: &[u8]| {
                    let mut statement = shown::statement(decode(answer)?);
                    if let Some(until) = until {
                        statement = statement.before(until).map_err(malformed)?;
                    }
                    if let Some(since) = since {
                        statement = statement.since(since).map_err(malformed)?;
                    }
                    Ok(json::write(&statement))
                };
                (
                    Call::ProvedStatement { account, since: mark.unwrap_or_default().into() },
                    Some(Box::new(cut)),
                )
            }
            Self::Search { account, reference } => {
                let entry = |entry: Entry| Some(shown::Entry::from(entry));
                (Call::Search { account, reference }, show(move |all| Listing::of(all, entry)))
            }
            Self::Status => {
                // It is a node's own JSON, so it crosses as text.
                let status = |answer: &[u8]| Ok(json::write(&String::from_utf8_lossy(answer)));
                (Call::Status, Some(Box::new(status)))
            }
            Self::Panic => (Call::Panic, None),
        }
    }
}

impl From<Outbox> for messages::Outbox {
    fn from(Outbox { folder, network, sender, key }: Outbox) -> Self {
        let key = match key {
            OutboxKey::Seed(seed) => Key::Seed(seed),
            OutboxKey::Host { number, public } => Key::Host { number, public },
        };
        Self { folder: folder.into(), network, sender, key }
    }
}

fn show<A: BorshDeserialize, S: Serialize>(convert: impl FnOnce(A) -> S + Send + 'static) -> Option<Show> {
    Some(Box::new(|answer| Ok(json::write(&convert(decode(answer)?)))))
}

fn each<A, S: From<A>>(all: Vec<A>) -> Vec<S> {
    all.into_iter().map(S::from).collect()
}
