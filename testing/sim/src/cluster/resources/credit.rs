//! The credit that a running node grants its clients, by the node's own rules. All clients share one credential.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochal_flow::{CreditAccount, CreditCharge, CreditGroup, CreditPool};
use epochal_protocol::Time;
use epochal_replica::{Call, CallError, CallId, Credit};

use super::limits::{READ_CREDIT, WRITE_CREDIT};

/// A client's call, on its way through the API's threads.
pub(crate) struct ClientCall {
    pub(super) client: usize,
    pub(super) call_id: CallId,
    pub(super) call: Call,
}

/// Where each pair below has the one for submissions. The other is for reads.
const WRITES: usize = 0;

pub(super) struct Gate {
    pools: [(Arc<CreditPool>, Arc<CreditGroup>); 2],
    connections: BTreeMap<usize, Connection>,
    /// The calls that have been read and not answered, each with its client.
    calls: BTreeMap<CallId, (usize, CreditCharge)>,
}

struct Connection {
    streams: [Stream; 2],
    has_heartbeat: bool,
}

struct Stream {
    account: Arc<CreditAccount>,
    /// What the client has sent beyond its credit. It costs the node nothing.
    unread: VecDeque<Box<ClientCall>>,
}

impl Gate {
    pub fn new() -> Self {
        let pools = [CreditPool::new(WRITE_CREDIT, 0), CreditPool::new(READ_CREDIT, READ_CREDIT.memory)];
        Self {
            pools: pools.map(|pool| (pool, Arc::default())),
            connections: BTreeMap::new(),
            calls: BTreeMap::new(),
        }
    }

    pub fn on_credit(&self, credit: Credit) {
        self.pools[WRITES].0.set_capacity(credit.capacity());
    }

    pub fn holds(&self, call_id: CallId) -> bool {
        self.calls.contains_key(&call_id)
    }

    /// A call has reached the host. Returns whether its connection's heartbeat must be started.
    pub fn receive(&mut self, call: Box<ClientCall>) -> bool {
        let stream = |(pool, group): &(Arc<CreditPool>, _)| Stream {
            account: pool.account(group),
            unread: VecDeque::new(),
        };
        let open = || Connection { streams: self.pools.each_ref().map(stream), has_heartbeat: false };
        let connection = self.connections.entry(call.client).or_insert_with(open);
        let is_read = !matches!(call.call, Call::Submit(_));
        connection.streams[usize::from(is_read)].unread.push_back(call);
        !std::mem::replace(&mut connection.has_heartbeat, true)
    }

    /// The next of a client's calls for which there is credit.
    pub fn read(&mut self, now: Time, client: usize) -> Option<Box<ClientCall>> {
        let mut streams = self.connections.get_mut(&client)?.streams.iter_mut();
        let stream = streams.find(|stream| !stream.unread.is_empty() && stream.account.has_credit(now))?;
        let call = stream.unread.pop_front()?;
        let units = if let Call::Submit(request) = &call.call { request.credit_units() } else { 1 };
        self.calls.insert(call.call_id, (client, stream.account.charge(units as usize)));
        Some(call)
    }

    /// Frees a call's credit, and returns whose call it was.
    pub fn release(&mut self, now: Time, call_id: CallId, error: Option<CallError>) -> usize {
        let (client, charge) = self.calls.remove(&call_id).expect("it holds credit");
        if let Some(error) = error {
            charge.account().penalise(now, error.penalty_micros());
        }
        client
    }

    /// A client's credit for submissions.
    pub fn credit(&self, now: Time, client: usize) -> u32 {
        self.connections[&client].streams[WRITES].account.credit(now) as u32
    }

    pub fn has_unread(&self, client: usize) -> bool {
        self.connections[&client].streams.iter().any(|stream| !stream.unread.is_empty())
    }

    /// Whether the client is still waiting for anything. If not, its heartbeat ends.
    pub fn keeps_heartbeat(&mut self, client: usize) -> bool {
        let connection = self.connections.get_mut(&client).expect("it has called");
        let is_busy = |stream: &Stream| stream.account.used() > 0 || !stream.unread.is_empty();
        connection.has_heartbeat = connection.streams.iter().any(is_busy);
        connection.has_heartbeat
    }
}
