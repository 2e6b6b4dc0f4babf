//! What the open-loop clients hold, and what they have seen.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_client::policy::Tag;
use epochal_client::vouching::{Round, Schedule, VouchedCommittee};
use epochal_protocol::{
    AccountId, CommitProof, Committee, Epoch, NetworkId, Operation, Position, Request, RequestId, SecretKey,
    SeededRng, Sender, Sequence, Time, Transfer,
};
use epochal_replica::{CallId, Reply};

use super::polite::{Endpoint, PoliteClient, Program, Submission};
use super::population::Accounts;
use crate::MachineId;

/// These clients' tickets begin here, far above those of the scripted clients.
const FIRST_TICKET: u64 = 1 << 63;

/// When one polite transfer was due, and when its client held a verified receipt. Both count from the run's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// When it was due.
    pub due: Duration,
    /// When it was saved, if it has been.
    pub saved: Option<Duration>,
}

/// What the open-loop clients have seen so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TrafficStats {
    /// Every polite transfer, in the order that they fell due.
    pub transfers: Vec<Timing>,
    /// How many of them have been saved.
    pub saved: usize,
    /// How many times any of them was sent.
    pub sends: usize,
    /// The polite reads that got a verified balance.
    pub reads_served: usize,
    /// The polite reads that were refused, or lost with their connection. They are not tried again.
    pub reads_failed: usize,
    /// The calls of rude clients.
    pub rude_calls: usize,
    /// Those of them that got a verified balance, or a receipt for the very bytes that they sent.
    pub rude_served: usize,
}

/// Something that happens to the open-loop clients.
pub(crate) enum TrafficEvent {
    /// The next call of this stream of arrivals falls due, unless the stream has been replaced.
    Arrival(u64),
    /// A client's policy has reached its deadline.
    Deadline(usize),
    /// The poll in progress may have reached its deadline.
    Poll,
    /// A call has ended, with a reply and the credit, or with a broken connection.
    Reply(CallId, Option<(Box<Reply>, u32)>),
    /// A heartbeat has brought a client its credit at a validator.
    Credit { client: usize, validator: MachineId, credit: u32 },
}

pub(crate) struct Traffic {
    pub(super) accounts: Accounts,
    pub(super) rng: SeededRng,
    network: NetworkId,
    /// The polite clients and then the rude ones.
    pub(super) signers: Vec<Signer>,
    pub(super) clients: Vec<PoliteClient>,
    /// The requests of the transfers that are not yet saved.
    pub(super) unsaved: BTreeMap<Submission, Request>,
    pub(super) calls: BTreeMap<CallId, OpenCall>,
    call_ids: u64,
    /// The Poisson processes that are running, by number.
    pub(super) streams: BTreeMap<u64, Stream>,
    pub(super) streams_begun: u64,
    /// The validators of the latest epoch that the clients have heard of.
    pub(super) validators: Vec<MachineId>,
    /// The polite clients are dealt to them in turn. The first makes the polls.
    pub(super) programs: Vec<Program>,
    pub(super) committees: BTreeMap<Epoch, Committee>,
    /// The latest commit proofs that were verified. As in the lab, the clients share that work.
    pub(super) verified: VecDeque<CommitProof>,
    /// The latest polite request, which a rude client may copy.
    pub(super) latest: Option<Request>,
    pub(super) poller: Poller,
    pub(super) stats: TrafficStats,
}

/// The state of the clients' polls.
#[derive(Default)]
pub(super) struct Poller {
    /// It is chosen among the founders, at the first poll.
    pub profile: Vec<Endpoint>,
    pub committee: VouchedCommittee<Endpoint>,
    pub schedule: Schedule,
    /// The poll in progress, and when it began.
    pub round: Option<(Time, Round<Endpoint>)>,
    /// No poll begins before this.
    pub paused_until: Time,
}

pub(super) struct Signer {
    key: SecretKey,
    next: Sequence,
}

/// Calls that fall due at random, at a steady mean rate.
pub(super) struct Stream {
    pub source: Source,
    pub per_second: f64,
    /// When the latest fell due, in seconds since the run began. Gaps can be shorter than the clock's microsecond.
    pub latest: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Transfers,
    Reads,
    Rude(epochal_workload::Rudeness),
}

pub(super) struct OpenCall {
    pub client: usize,
    pub validator: MachineId,
    pub purpose: Purpose,
}

pub(super) enum Purpose {
    Submit(Tag, Request),
    Read(AccountId, Position),
    /// With the time at which its poll began.
    Poll(Time),
    /// With the request, if it is a submission.
    Rude(Option<Request>),
}

impl Traffic {
    pub(crate) fn new(accounts: Accounts, keys: Vec<SecretKey>, network: NetworkId, rng: SeededRng) -> Self {
        Self {
            accounts,
            rng,
            network,
            signers: keys.into_iter().map(|key| Signer { key, next: Sequence(0) }).collect(),
            clients: Vec::new(),
            unsaved: BTreeMap::new(),
            calls: BTreeMap::new(),
            call_ids: FIRST_TICKET,
            streams: BTreeMap::new(),
            streams_begun: 0,
            validators: Vec::new(),
            programs: Vec::new(),
            committees: BTreeMap::new(),
            verified: VecDeque::new(),
            latest: None,
            poller: Poller::default(),
            stats: TrafficStats::default(),
        }
    }

    /// Signs a client's next request, of so many transfers from one account.
    pub(super) fn sign(&mut self, client: usize, from: AccountId, count: usize) -> Request {
        let transfers = (0..count).map(|_| self.accounts.transfer(from, &mut self.rng)).collect();
        let request = self.sign_as(client, client, transfers);
        self.signers[client].next = self.signers[client].next.next();
        request
    }

    /// Signs what claims to be `client`'s next request, with the key of `signer`.
    pub(super) fn sign_as(&self, client: usize, signer: usize, transfers: Vec<Transfer>) -> Request {
        let sender = Sender::Client(self.accounts.client_id(client));
        let id = RequestId { sender, sequence: self.signers[client].next };
        let operation = Operation::Transfers { all_or_nothing: false, transfers };
        Request::sign(self.network, &self.signers[signer].key, id, &operation).expect("a sound operation")
    }

    /// Signs what claims to be `client`'s next request and bears its key, but has a false signature.
    pub(super) fn forge(&mut self, client: usize, from: AccountId) -> Request {
        let transfer = self.accounts.transfer(from, &mut self.rng);
        let forger = self.signers.len() - 1;
        let mut bytes = self.sign_as(client, forger, vec![transfer]).bytes().to_vec();
        let key = self.signers[client].key.public().0;
        bytes[..key.len()].copy_from_slice(&key);
        Request::parse(bytes.into()).expect("only the key changed")
    }

    pub(super) fn open_call(&mut self, call: OpenCall) -> CallId {
        self.call_ids += 1;
        self.calls.insert(CallId(self.call_ids), call);
        CallId(self.call_ids)
    }
}
