//! What a credential may ask of the node, and which of its reads go to the access log.
//!
//! Every call of a client passes [`Access::check`], whether it came by gRPC, as JSON or through the console. [`Need::of`] names each
//! kind of [`Call`], so a new one does not compile until someone has decided who may make it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use epochal_protocol::state_tree::FIRST_ACCOUNT;
use epochal_protocol::{AccountId, ClientId, MemberId, Operation, RecordRange, Request, Sender, Slot};
use epochal_replica::{Call, CallError, Response};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use tokio::sync::mpsc::UnboundedSender;

/// A read is logged once in this period, however often it is repeated.
const LOG_PERIOD: Duration = Duration::from_secs(60);
/// The most reads that are logged one by one in a period, for the credentials that share a [`ReadLog`].
const MAX_LOGGED: usize = 256;

/// Whose affairs a credential may see.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// It may submit these clients' requests, and read their receipts and sequences.
    Pay(BTreeSet<ClientId>),
    /// It may make any call but the operator's.
    All,
}

/// The union of some roles, each of which pays for one client or else, as `None`, reads all.
impl FromIterator<Option<ClientId>> for Scope {
    fn from_iter<I: IntoIterator<Item = Option<ClientId>>>(roles: I) -> Self {
        roles.into_iter().collect::<Option<_>>().map_or(Self::All, Self::Pay)
    }
}

/// A read that shows balances, payments or how many requests a sender has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "read", rename_all = "snake_case")]
pub enum Read {
    Balance {
        account: AccountId,
    },
    Statement {
        account: AccountId,
    },
    Feed {
        client: ClientId,
    },
    Accounts {
        client: ClientId,
    },
    Receipt {
        sender: Sender,
    },
    Sequence {
        sender: Sender,
    },
    Log,
    Records,
    /// It stands for all the further reads of a period that has had [`MAX_LOGGED`].
    TooManyToList,
}

/// What a call takes of its credential.
#[derive(Clone, Copy, Debug)]
pub enum Need {
    /// Its answer has no balance and no payment.
    Nothing,
    /// The right to act for this sender.
    Sender(Sender),
    Read(Read),
    /// To be the node's operator, since the call can hold up other banks' maintenance.
    Operator,
}

impl Need {
    pub fn of(call: &Call) -> Self {
        match *call {
            // A used sequence gets its receipt before any signature is checked, so a submission can read too.
            Call::Submit(ref request) => Self::Sender(request.id().sender),
            Call::Slot { slot: Slot::Window(sender), .. } => Self::Read(Read::Sequence { sender }),
            Call::Receipt { id, .. } => Self::Read(Read::Receipt { sender: id.sender }),
            // A supply account's leaf has only currencies. Any other has fifteen more accounts, whoever owns this one.
            Call::Balance { account, .. } if account.0 >= FIRST_ACCOUNT => Self::Nothing,
            Call::Balance { account, .. } => Self::Read(Read::Balance { account }),
            Call::Log { .. } | Call::Receipts(_) => Self::Read(Read::Log),
            // It has the length of an epoch, and every proof of a sequence includes it.
            Call::Records { range: RecordRange::FIRST_LEAF, .. } => Self::Nothing,
            Call::Slot { slot: Slot::List(_), .. } | Call::Records { .. } | Call::Snapshot => {
                Self::Read(Read::Records)
            }
            Call::Turn(_) => Self::Operator,
            Call::Checkpoints { .. }
            | Call::Directory { .. }
            | Call::Status
            | Call::OwnStatus
            | Call::ReadIndex => Self::Nothing,
        }
    }
}

/// Holds an answer against its credential's rights as they are when it is given, since a call can wait for seconds.
///
/// It also keeps from a credential that only pays those receipts of its own client that hold other clients' payments.
pub struct Screen {
    access: Arc<Access>,
    need: Need,
    /// Whoever submits the very request has those payments already.
    submitted: Option<Request>,
}

impl Screen {
    pub fn lets_through(&self, response: &Response) -> bool {
        match response {
            Response::Receipt(receipt) if let Some((request, _)) = receipt.entry.request() => {
                self.shows(request)
            }
            _ => self.access.permits(self.need),
        }
    }

    /// Whether the receipt of this request passes.
    pub fn shows(&self, request: &Request) -> bool {
        let is_its_own = || {
            request.transfer_count() > 0
                || self.submitted.as_ref() == Some(request)
                || !matches!(
                    request.operation(),
                    Operation::ProvePayment { .. } | Operation::SettleNet { .. }
                )
        };
        self.access.reads_all.load(SeqCst) || (self.access.permits(self.need) && is_its_own())
    }
}

/// A read on its way to the access log.
pub struct Noted {
    pub time: SystemTime,
    pub credential: Arc<str>,
    /// The credential's member, if it is surely one member's.
    pub member: Option<MemberId>,
    pub read: Read,
}

/// Passes reads to the access log, at a bounded rate. Those who share one can crowd out only one another's lines.
pub struct ReadLog {
    writer: UnboundedSender<Noted>,
    period: Mutex<Period>,
}

struct Period {
    began: Instant,
    logged: BTreeSet<(Read, Arc<str>)>,
}

impl ReadLog {
    pub fn new(writer: UnboundedSender<Noted>) -> Arc<Self> {
        Arc::new(Self {
            writer,
            period: Mutex::new(Period { began: Instant::now(), logged: BTreeSet::new() }),
        })
    }

    fn note(&self, credential: &Arc<str>, member: Option<MemberId>, read: Read, now: Instant) {
        let Period { began, logged } = &mut *self.period.lock();
        if now - *began >= LOG_PERIOD {
            *began = now;
            logged.clear();
        }
        let is_full = logged.len() >= MAX_LOGGED && !logged.contains(&(read, credential.clone()));
        let read = if is_full { Read::TooManyToList } else { read };
        if logged.insert((read, credential.clone())) {
            // It fails only when the node is stopping.
            _ = self.writer.send(Noted {
                time: SystemTime::now(),
                credential: credential.clone(),
                member,
                read,
            });
        }
    }
}

/// What a credential may do, and how its reads are logged.
pub struct Rights {
    /// What the access log calls it. The one that the config names `own` is the operator's.
    pub name: Arc<str>,
    pub scope: Scope,
    /// The member whose accounts it reads without a trace.
    pub member: Option<MemberId>,
    pub log: Arc<ReadLog>,
}

impl Rights {
    fn permit(&self, need: Need) -> bool {
        match (&self.scope, need) {
            (_, Need::Nothing) | (Scope::All, Need::Sender(_) | Need::Read(_)) => true,
            (Scope::All, Need::Operator) => *self.name == *crate::Credential::OWN,
            (
                Scope::Pay(clients),
                Need::Sender(Sender::Client(client))
                | Need::Read(
                    Read::Receipt { sender: Sender::Client(client) }
                    | Read::Sequence { sender: Sender::Client(client) },
                ),
            ) => clients.contains(&client),
            (Scope::Pay(_), _) => false,
        }
    }
}

/// One credential's rights. They can change under its open streams, so another member's listing of its key need not close those.
pub struct Access {
    rights: RwLock<Rights>,
    /// Whether the scope is [`Scope::All`]. Every submission on every thread looks, so it is kept outside the lock too.
    reads_all: AtomicBool,
}

impl Access {
    pub fn new(rights: Rights) -> Arc<Self> {
        Arc::new(Self { reads_all: (rights.scope == Scope::All).into(), rights: RwLock::new(rights) })
    }

    /// Replaces its rights, for the calls that are waiting too.
    pub fn grant(&self, new: Rights) {
        let mut rights = self.rights.write();
        self.reads_all.store(new.scope == Scope::All, SeqCst);
        *rights = new;
    }

    /// Leaves it only the calls that show no balance and no payment.
    pub fn withdraw(&self) {
        let mut rights = self.rights.write();
        self.reads_all.store(false, SeqCst);
        rights.scope = Scope::Pay(BTreeSet::new());
    }

    /// What the answer to this call must pass, if anything.
    ///
    /// A submission with a credential that reads all is spared that cost. It waits only if its sender has signed it, and its answer
    /// is about that sender's own sequence.
    pub fn screen(self: &Arc<Self>, call: &Call) -> Option<Box<Screen>> {
        let (need, submitted) = match (Need::of(call), call) {
            (Need::Nothing, _) => return None,
            (_, Call::Submit(_)) if self.reads_all.load(SeqCst) => return None,
            (need, Call::Submit(request)) => (need, Some(request.copy())),
            (need, _) => (need, None),
        };
        Some(Screen { access: self.clone(), need, submitted }.into())
    }

    /// Whether this is within its rights.
    pub fn permits(&self, need: Need) -> bool {
        (!matches!(need, Need::Operator) && self.reads_all.load(SeqCst)) || self.rights.read().permit(need)
    }

    /// Refuses what is beyond its rights, and notes a read that could be of another bank's affairs.
    pub fn check(&self, need: Need) -> Result<(), CallError> {
        if let Need::Read(read) = need
            && let Rights { name, scope: Scope::All, member, log } = &*self.rights.read()
        {
            log.note(name, *member, read, Instant::now());
            return Ok(());
        }
        if self.permits(need) { Ok(()) } else { Err(CallError::Forbidden) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rights(name: &str, scope: Scope) -> Rights {
        Rights {
            name: name.into(),
            scope,
            member: None,
            log: ReadLog::new(tokio::sync::mpsc::unbounded_channel().0),
        }
    }

    #[test]
    fn an_answer_is_held_against_the_rights_as_they_are_when_it_is_given() {
        let access = Access::new(rights("reader", Scope::All));
        let screen = access.screen(&Call::Receipts(Vec::new())).unwrap();
        assert!(screen.lets_through(&Response::Receipts(Vec::new())));
        access.grant(rights("reader", Scope::Pay([ClientId(0)].into())));
        assert!(!screen.lets_through(&Response::Receipts(Vec::new())));
    }

    #[test]
    fn only_the_operators_credential_takes_or_ends_a_turn() {
        let may = |name, scope| {
            let access = Access::new(rights(name, scope));
            access.check(Need::of(&Call::Turn(epochal_replica::TurnStep::End.into()))).is_ok()
        };
        assert!(may("own", Scope::All));
        assert!(!may("auditor", Scope::All) && !may("own", Scope::Pay([ClientId(0)].into())));
    }

    #[test]
    fn a_read_is_logged_once_a_period_and_a_flood_is_logged_as_one() {
        let (writer, mut written) = tokio::sync::mpsc::unbounded_channel();
        let (log, name, now) = (ReadLog::new(writer), Arc::from("reader"), Instant::now());
        let mut logged = |accounts: std::ops::Range<u64>, at| {
            accounts.for_each(|id| log.note(&name, None, Read::Balance { account: AccountId(id) }, at));
            Vec::from_iter(std::iter::from_fn(|| Some(written.try_recv().ok()?.read)))
        };
        assert_eq!([logged(0..2, now).len(), logged(0..2, now).len()], [2, 0]);
        let flood = logged(0..10_000, now);
        assert_eq!((flood.len(), flood.last()), (MAX_LOGGED - 1, Some(&Read::TooManyToList)));
        assert_eq!(logged(0..1, now + LOG_PERIOD), [Read::Balance { account: AccountId(0) }]);
    }
}
