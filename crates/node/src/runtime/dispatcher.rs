//! The way into the replica for calls, whether from the client API, the admin port or the account index.
//!
//! It owns the pools of credit. Every call holds credit until the replica replies, which is what bounds the queues.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::time::Duration;

use epochal_flow::CreditAccount;
use epochal_protocol::{MemberId, Position, Request};
use epochal_replica::{Call, CallError, Reply, Response, Status};
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::access::{Access, Need, Read};
use crate::account_index::Index;
use crate::cosigner::link::Link;
use crate::limits;
use crate::own_sets::{self, Legs};
use crate::p2p::{Build, Peers, SOFTWARE, Traffic, WIRE_VERSION};
use crate::runtime::credit::{self, Accounts, Class, Groups, Pools};
use crate::runtime::delivery::Label;
use crate::runtime::inbox::Inbox;
use crate::runtime::waiters::{Asked, Replies, ReplyTo, Waiter, Waiters};
use crate::telemetry::metrics::Metrics;
use crate::telemetry::stalls::Stalls;

/// Passes calls to the replica, and holds the other parts of the node that handlers read.
pub struct Dispatcher {
    /// One for each client thread, bounded by the credit that each call holds.
    calls: Vec<mpsc::UnboundedSender<Asked>>,
    /// The credit that connections share.
    pub credit: Pools,
    /// The part of it that the node's own callers have.
    own: Groups,
    /// The connections to other nodes.
    pub peers: Arc<Peers>,
    /// The connection to the cosigner.
    pub cosigner: Arc<Link>,
    /// The node's counters.
    pub metrics: Arc<Metrics>,
    /// The account index, if the node keeps one.
    pub statements: Option<Arc<Index>>,
    /// The store, which a handler must not keep open once the node has stopped.
    pub store: std::sync::Weak<epochal_storage::Store>,
    /// Which lanes of the store are stuck.
    pub stalls: Arc<Stalls>,
    /// The address of the node to which this one's seat has gone, if it has.
    pub successor: parking_lot::Mutex<Option<String>>,
    /// Whose node this is, as clients are told. It is empty until the node knows.
    pub owner: parking_lot::Mutex<String>,
    /// False while a starting node may be about to learn that a credential was revoked. No credential sees a payment meanwhile.
    pub knows_callers: AtomicBool,
}

/// One connection's handle on the dispatcher. Its clones share its credit.
#[derive(Clone)]
pub struct Caller {
    /// The dispatcher that it calls.
    pub dispatcher: Arc<Dispatcher>,
    accounts: Arc<Accounts>,
    thread: usize,
    /// Its credential's rights. The node's own callers have all.
    access: Option<Arc<Access>>,
}

/// The replica's status, with what only the shell knows. It is the `detail` of a status call.
#[derive(Serialize)]
pub struct Detail<'a> {
    #[serde(flatten)]
    status: &'a Status,
    traffic: &'a Traffic,
    software: &'static str,
    wire: u16,
    builds: BTreeMap<MemberId, Build>,
    /// How far account statements reach, if it keeps them.
    statements: Option<Position>,
    /// Why their index has failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    statements_trouble: Option<String>,
}

impl Dispatcher {
    /// Starts a task on each of the client `threads`, and returns with itself where each takes its replies.
    pub fn open(
        inbox: Inbox,
        threads: &[Handle],
        peers: Arc<Peers>,
        cosigner: Arc<Link>,
        metrics: Arc<Metrics>,
        statements: Option<Arc<Index>>,
        store: &Arc<epochal_storage::Store>,
    ) -> (Arc<Self>, Vec<mpsc::UnboundedSender<Replies>>) {
        let start = |(runtime, thread): (&Handle, u8)| {
            let ((calls, submitted), (replies, replied)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            runtime.spawn(Waiters::new(thread, inbox.clone(), metrics.clone()).run(submitted, replied));
            (calls, replies)
        };
        let (calls, replies) = threads.iter().zip(0..=u8::MAX).map(start).unzip();
        let dispatcher = Self {
            calls,
            credit: Pools::default(),
            own: Groups::new(0),
            peers,
            cosigner,
            owner: parking_lot::Mutex::default(),
            metrics,
            statements,
            store: Arc::downgrade(store),
            stalls: Arc::default(),
            successor: Default::default(),
            knows_callers: false.into(),
        };
        (Arc::new(dispatcher), replies)
    }

    /// A handle for a part of the node itself. Those parts count together as one credential.
    pub fn caller(self: &Arc<Self>) -> Caller {
        self.caller_in(&self.own, 0)
    }

    /// A handle for a new connection of the credential that has these groups, on this client thread.
    pub fn caller_in(self: &Arc<Self>, groups: &Groups, thread: usize) -> Caller {
        Caller {
            dispatcher: self.clone(),
            accounts: Arc::new(self.credit.accounts(groups)),
            thread,
            access: None,
        }
    }

    /// Adds the shell's part to a status.
    pub fn detail<'a>(&'a self, status: &'a Status) -> Detail<'a> {
        let statements = self.statements.as_ref().and_then(|index| index.position());
        let builds = self.builds(status);
        Detail {
            status,
            traffic: &self.peers.traffic,
            software: SOFTWARE,
            wire: WIRE_VERSION,
            builds,
            statements,
            statements_trouble: self.statements.as_ref().and_then(|index| index.trouble()),
        }
    }

    /// What each member's validator said that it ran when it last connected, if it has since this node started.
    pub fn builds(&self, status: &Status) -> BTreeMap<MemberId, Build> {
        let builds = self.peers.builds();
        status.members.iter().filter_map(|member| Some((member.id, *builds.get(&member.node_key)?))).collect()
    }

    /// Whether clients should use this node. One that is stopping says no, so that they move first.
    pub fn is_ready(&self, status: &Status) -> bool {
        status.ready && self.is_serving(status)
    }

    /// Whether clients get answers here, as they do from a validator that is still fetching its history.
    pub fn is_serving(&self, status: &Status) -> bool {
        status.serving && self.knows_callers.load(Acquire) && !self.metrics.stopping.load(Relaxed)
    }
}

impl Caller {
    /// The same, held to a credential's rights.
    pub fn with_access(self, access: Option<Arc<Access>>) -> Self {
        Self { access, ..self }
    }

    /// Fails unless the credential may make this call.
    pub fn check(&self, call: &Call) -> Result<(), CallError> {
        self.access.as_ref().map_or(Ok(()), |access| self.check_need(access, Need::of(call)))
    }

    fn check_need(&self, access: &Access, need: Need) -> Result<(), CallError> {
        if !matches!(need, Need::Nothing) && !self.dispatcher.knows_callers.load(Acquire) {
            return Err(CallError::CatchingUp);
        }
        access.check(need)
    }

    /// If the credential may make this read, returns a caller with which the account index can fetch whatever that takes.
    pub fn for_index(&self, read: Read) -> Result<Self, CallError> {
        self.access.as_ref().map_or(Ok(()), |access| self.check_need(access, Need::Read(read)))?;
        Ok(self.clone().with_access(None))
    }

    /// Whether the credential may still make a read that it has begun.
    pub fn may_still(&self, read: Read) -> bool {
        self.access.as_ref().is_none_or(|access| access.permits(Need::Read(read)))
    }

    /// The number of the connection's credential.
    pub fn credential(&self) -> u32 {
        self.accounts.connection.credential
    }

    /// The connection's credit for calls of one class.
    pub fn account(&self, class: Class) -> &Arc<CreditAccount> {
        self.accounts.of(class)
    }

    /// Queues calls of one class, each with where its reply goes. The connection must have credit for them, and they must have
    /// been [checked](Self::check).
    pub fn submit(&self, calls: Vec<(Call, Label)>, now: Instant, mut reply_to: impl FnMut() -> ReplyTo) {
        let Some((class, _)) = calls.first().map(|(call, _)| Class::of(call)) else { return };
        let mut charge = self.account(class).charge(calls.iter().map(|(call, _)| Class::of(call).1).sum());
        let room = if class == Class::Writes { calls.len() } else { 0 };
        let (mut requests, mut waiters, mut others) =
            (Vec::with_capacity(room), Vec::with_capacity(room), Vec::new());
        for (call, label) in calls {
            let screen = self.access.as_ref().and_then(|access| access.screen(&call));
            let is_confined = screen.is_some();
            let waiter =
                Waiter::new((&call, label), now, charge.split_off(Class::of(&call).1), reply_to(), screen);
            match call {
                Call::Submit(request)
                    if is_confined && let Some(positions) = own_sets::positions_in(&request) =>
                {
                    tokio::spawn(self.clone().submit_set(request.copy(), positions, waiter));
                }
                Call::Submit(request) => {
                    requests.push(request);
                    waiters.push(waiter);
                }
                other => others.push((other, waiter)),
            }
        }
        // Copied, or they would pin their connection's whole buffer for as long as they wait.
        self.queue(Request::copy_all(&requests).into_iter().zip(waiters).collect(), others);
    }

    fn queue(&self, requests: Vec<(Request, Waiter)>, others: Vec<(Call, Waiter)>) {
        // It fails only when the node is stopping, and then the connection closes.
        _ = self.dispatcher.calls[self.thread].send(Asked {
            connection: self.accounts.connection,
            requests,
            others,
        });
    }

    /// Queues the set of a credential that only pays, if it [may name](own_sets) the payments at these positions.
    async fn submit_set(self, request: Request, positions: Vec<Position>, waiter: Waiter) {
        let legs = tokio::time::timeout(limits::REPLY_TIMEOUT, self.legs_at(positions)).await;
        match legs.unwrap_or(Err(CallError::Busy)) {
            Ok(legs) if legs.are_all_known() => self.queue(vec![(request, waiter)], Vec::new()),
            Ok(_) => waiter.refuse(&self.dispatcher.metrics, CallError::Forbidden),
            Err(error) => waiter.refuse(&self.dispatcher.metrics, error),
        }
    }

    /// Reads the entries at ascending positions, on this connection's credit.
    async fn legs_at(&self, mut positions: Vec<Position>) -> Result<Legs, CallError> {
        if positions.first() == Some(&Position(0)) {
            return Err(CallError::Forbidden);
        }
        let (reader, mut legs) = (self.clone().with_access(None), Legs::default());
        let is_own =
            |sender| self.access.as_ref().is_some_and(|access| access.check(Need::Sender(sender)).is_ok());
        // The last goes first, since a read waits only for its first position to be in the log.
        for mut unread in [Vec::from_iter(positions.pop()), positions] {
            while !unread.is_empty() {
                let Response::Receipts(receipts) = reader.ask(Call::Receipts(unread.clone())).await.answer?
                else {
                    unreachable!("an answer is of its call's kind")
                };
                receipts.iter().for_each(|receipt| legs.add(&receipt.entry, is_own));
                unread.drain(..receipts.len());
            }
        }
        Ok(legs)
    }

    /// Makes a call and waits for its reply. Without credit it waits for that first, and is refused only if none comes.
    pub async fn ask(&self, call: Call) -> Reply {
        if let Err(forbidden) = self.check(&call) {
            return self.dispatcher.metrics.refusal(forbidden);
        }
        let (account, mut waited) = (self.account(Class::of(&call).0), Duration::ZERO);
        while !account.has_credit(credit::now()) {
            if waited >= limits::IDLE_HEARTBEAT {
                return self.dispatcher.metrics.refusal(self.dispatcher.metrics.why_not_admitted());
            }
            let pause = waited.clamp(Duration::from_millis(1), limits::BUSY_HEARTBEAT);
            tokio::time::sleep(pause).await;
            waited += pause;
        }
        let (reply_to, reply) = oneshot::channel();
        let mut reply_to = Some(ReplyTo::Call(reply_to));
        self.submit(vec![(call, Label::default())], Instant::now(), || {
            reply_to.take().expect("it is one call")
        });
        // The dispatcher's own timeout runs from now, and so would come late by the wait for credit.
        let metrics = &self.dispatcher.metrics;
        let reply = match waited {
            Duration::ZERO => reply.await,
            _ => match tokio::time::timeout(limits::REPLY_TIMEOUT - waited, reply).await {
                Ok(reply) => reply,
                Err(_) => return metrics.refusal(metrics.why_pending()),
            },
        };
        reply.unwrap_or_else(|_| metrics.refusal(CallError::Busy))
    }

    /// The replica's status, or `None` if it is stuck or the connection has no credit.
    pub async fn status(&self) -> Option<Box<Status>> {
        self.status_by(Call::Status).await
    }

    /// The same for the node's own watchers, which must not keep the read gate asking its peers.
    pub async fn own_status(&self) -> Option<Box<Status>> {
        self.status_by(Call::OwnStatus).await
    }

    /// The status with which the replica answers this call.
    pub async fn status_by(&self, call: Call) -> Option<Box<Status>> {
        match self.ask(call).await.answer {
            Ok(Response::Status(mut status)) => {
                self.dispatcher.stalls.amend(&mut status);
                status.limited_us.extend(self.dispatcher.peers.traffic.consensus.limited_us());
                status.trouble = status.trouble.take().or_else(|| self.dispatcher.cosigner.advice(&status));
                if let Some(address) = &*self.dispatcher.successor.lock() {
                    status.trouble = Some(format!(
                        "this node was REPLACED: the one at {address} has its seat. Stop this node and its cosigner"
                    ));
                }
                Some(status)
            }
            _ => None,
        }
    }
}
