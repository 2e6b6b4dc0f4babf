//! What a host and a running node hold, and the pieces of work that move between their stages.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_protocol::Time;
use epochal_replica::streams::{Progress, SendQueue, TrafficClass, Unpaid};
use epochal_replica::{Action, CallId, Credit, Job, JobStep, Lane, Message, Reply, TaskResult};

use super::credit::{ClientCall, Gate};
use super::hardware::HostSpec;
use super::scheduler::{Queue, Server};
use crate::MachineId;
use crate::cluster::executor::ExecutorEvent;

/// About the slice that Linux gives a thread while others wait for the core.
const CORE_QUANTUM: Duration = Duration::from_micros(1_500);
/// 32 KiB at 1 Gbit/s. Connections that share a link take turns at about this grain.
const LINK_QUANTUM: Duration = Duration::from_micros(250);
const DISK_QUANTUM: Duration = Duration::from_millis(1);
/// A node has one API thread, and one for its peers, for so many workers.
const WORKERS_PER_API_THREAD: usize = 4;

/// The resources that the nodes of one host share.
#[derive(Debug)]
pub(crate) struct Host {
    pub(super) spec: HostSpec,
    pub(super) cores: Server,
    pub(super) egress: Server,
    pub(super) ingress: Server,
    pub(super) disk: Server,
}

impl Host {
    pub(super) fn new(spec: HostSpec) -> Self {
        Self {
            spec,
            cores: Server::new(spec.cores, CORE_QUANTUM),
            egress: Server::new(1, LINK_QUANTUM),
            ingress: Server::new(1, LINK_QUANTUM),
            disk: Server::new(1, DISK_QUANTUM),
        }
    }
}

/// The threads and queues of one running node. They are lost when it stops.
pub(crate) struct Runtime {
    pub(super) queues: BTreeMap<Stage, Queue<Box<Step>>>,
    /// Whether the ordering thread is still paying for a turn.
    pub(super) is_in_turn: bool,
    /// The credit that is held by the messages waiting for the next turn.
    pub(super) credits: Vec<Held>,
    /// The credit of those that have been handled.
    pub(super) unpaid: Unpaid<Stream, Held>,
    /// Each with the time at which it was handed over.
    pub(super) jobs: VecDeque<(Job, Time)>,
    pub(super) idle_workers: Vec<usize>,
    pub(super) api_threads: usize,
    pub(super) sending: BTreeMap<Stream, Sending>,
    pub(super) receiving: BTreeMap<Stream, Receiving>,
    pub(super) gate: Gate,
}

impl Runtime {
    pub(super) fn new(workers: usize) -> Self {
        Self {
            queues: BTreeMap::new(),
            is_in_turn: false,
            credits: Vec::new(),
            unpaid: Unpaid::default(),
            jobs: VecDeque::new(),
            idle_workers: (0..workers).collect(),
            api_threads: Self::api_threads(workers),
            sending: BTreeMap::new(),
            receiving: BTreeMap::new(),
            gate: Gate::new(),
        }
    }

    pub(super) fn api_threads(workers: usize) -> usize {
        workers.div_ceil(WORKERS_PER_API_THREAD)
    }

    /// Whether the ordering thread is busy, so that the next turn has to wait.
    pub(crate) fn is_in_turn(&self) -> bool {
        self.is_in_turn
    }

    /// Whether this call came in through the API's threads, so that its reply must leave that way.
    pub(crate) fn holds_call(&self, call_id: CallId) -> bool {
        self.gate.holds(call_id)
    }

    /// Takes what the replica has announced.
    pub(crate) fn on_credit(&self, credit: Credit) {
        self.gate.on_credit(credit);
    }
}

/// One of the two connections to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Channel {
    pub(super) peer: MachineId,
    pub(super) is_bulk: bool,
}

/// One class of the traffic with a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stream {
    pub(super) peer: MachineId,
    pub(super) class: TrafficClass,
}

impl Stream {
    pub(super) fn channel(self) -> Channel {
        Channel { peer: self.peer, is_bulk: self.class == TrafficClass::CatchUp }
    }
}

/// A message of this length, which still holds its credit.
pub(crate) struct Held {
    pub(super) stream: Stream,
    pub(super) bytes: usize,
}

/// The sending end of a stream, on one connection.
pub(super) struct Sending {
    pub connection: u64,
    pub queue: SendQueue<Frame>,
    /// The bytes that have left the queue and have not left the host.
    pub unsent_bytes: usize,
}

/// The receiving end of a stream. It outlasts a connection.
#[derive(Default)]
pub(super) struct Receiving {
    /// The bytes that have reached the host and have not been read.
    pub unread_bytes: usize,
    /// Those of them that wait only for room in the window.
    pub unread: VecDeque<Frame>,
    /// The credit that messages hold, and what they have given back since the last grant.
    pub held: usize,
    pub freed: usize,
    pub progress: Progress,
}

/// A message on its way through one end of a connection.
pub(crate) struct Frame {
    pub(super) stream: Stream,
    /// The number of the connection. If that has been replaced meanwhile, the message is lost.
    pub(super) connection: u64,
    pub(super) bytes: usize,
    pub(super) message: Box<Message>,
}

/// A place where work is done one piece at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Thread(Thread),
    Disk(Lane),
    /// With no channel, the traffic of all clients together.
    Egress(Option<Channel>),
    Ingress(Option<Channel>),
}

/// One of a node's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Thread {
    Ordering,
    Executor,
    Hasher,
    Worker(usize),
    Peers(usize),
    Api(usize),
    Lane(Lane),
}

/// Something that has just happened inside a node. Most say that a stage has finished with a piece of work.
pub(crate) enum Step {
    /// A stage's slice has ended, and it has more to do.
    Resume(Stage),

    TurnTaken {
        actions: Vec<Action>,
        credits: Vec<Held>,
        next_turn: Time,
    },
    JobDone {
        worker: usize,
        step: Box<JobStep>,
        given: Time,
        work: Duration,
    },

    Executor(Box<ExecutorEvent>),

    BatchProcessed(Batch),
    BatchWritten(Batch),
    BatchSynced(Batch),

    FrameWritten(Frame),
    FrameSent(Frame),
    PieceReceived(Stream),
    FrameReceived(Frame),
    FrameRead(Frame),
    /// Credit has come back from a peer.
    Granted {
        stream: Stream,
        connection: u64,
        bytes: usize,
    },

    CallArrived(Box<ClientCall>),
    CallReceived(Box<ClientCall>),
    CallRead(Box<ClientCall>),
    ReplyWritten(Box<ClientReply>),
    ReplySent(Box<ClientReply>),
    /// It is time to tell this client its credit.
    Heartbeat(usize),
}

impl Step {
    /// The class of the message that this step takes through a host's link, if it does.
    pub(super) fn class_on_wire(&self) -> Option<TrafficClass> {
        match self {
            Self::FrameSent(frame) | Self::FrameReceived(frame) => Some(frame.stream.class),
            _ => None,
        }
    }
}

/// A lane's batch of tasks that has been run, and whose reports are being held back.
pub(crate) struct Batch {
    pub(super) lane: Lane,
    pub(super) bytes: u64,
    pub(super) syncs: u32,
    pub(super) reports: Vec<TaskResult>,
}

/// A reply on its way to a client.
pub(crate) struct ClientReply {
    pub(super) client: usize,
    pub(super) call_id: CallId,
    pub(super) reply: Reply,
}
