//! The world: the simulated clock, the queue of future events, and everything that those events act on.
//!
//! `World` is one struct of many parts. Its methods stand in the module of the part that they concern.

use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::Keyring;
use epochal_consensus::cosigning::enrol;
use epochal_protocol::{Epoch, NetworkId, Time};
use epochal_replica::{Event, Lane, Message};
use epochal_storage::{FaultyDisk, Store};

use crate::checkers::money::Money;
use crate::checkers::safety::SafetyChecker;
use crate::cluster::cosigner::{CosignerEvent, CosignerMachine};
use crate::cluster::executor::ExecutorEvent;
use crate::cluster::machine::Machine;
use crate::cluster::network::Network;
use crate::cluster::participants::{Participants, START_TIME};
use crate::cluster::resources::{Host, Step};
use crate::event_queue::EventQueue;
use crate::faults::injection::CrashPoint;
use crate::search::Tap;
use crate::workload::administration::Administration;
use crate::workload::churn::Churn;
use crate::workload::clients::{ClientEvent, Clients};
use crate::workload::market::Market;
use crate::workload::traffic::{Traffic, TrafficEvent};
use crate::{Coverage, Crash, History, LinkFaults, MachineId, Plan, Rng, Trace, Verdict};

/// Something that is scheduled to happen. An event that names an `incarnation` is meant for that run of the machine's
/// process, and is dropped if the process has stopped since.
pub(crate) enum SimEvent {
    Wake(MachineId),
    Event { id: MachineId, incarnation: u64, event: Box<Event> },
    DiskDone { id: MachineId, incarnation: u64, lane: Lane },
    Executor { id: MachineId, incarnation: u64, event: Box<ExecutorEvent> },
    Upkeep { id: MachineId, incarnation: u64 },
    Crash { id: MachineId, incarnation: u64, how: Crash },
    Delivery { from: MachineId, to: MachineId, connection: u64, message: Box<Message> },
    Relink,
    Cosigner(CosignerEvent),
    Client(ClientEvent),
    Step { id: MachineId, incarnation: u64, step: Box<Step> },
    Traffic(TrafficEvent),
}

/// A whole network, with its clients and its checkers.
pub struct World {
    /// The standing conditions of the run.
    pub plan: Plan,
    /// What happens to messages on the wire at present.
    pub link_faults: LinkFaults,
    /// The log and the checkpoints that every node must agree with.
    pub history: History,
    /// How often each notable thing has happened.
    pub coverage: Coverage,
    pub(crate) trace: Trace,
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    pub(crate) event_queue: EventQueue<SimEvent>,
    pub(crate) network_id: NetworkId,
    /// A copy of every founder's data disk at genesis.
    pub(crate) genesis: FaultyDisk,
    pub(crate) participants: Participants,
    pub(crate) machines: Vec<Machine>,
    pub(crate) cosigners: Vec<CosignerMachine>,
    /// How many connections to cosigners have been made.
    pub(crate) connections: u64,
    /// Empty unless the plan has hardware.
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Network,
    pub(crate) traffic: Option<Traffic>,
    pub(crate) clients: Clients,
    pub(crate) churn: Churn,
    /// The traders, once [`Self::open_market`] has made them.
    pub(crate) market: Option<Market>,
    /// The changes of keys and rules, once [`Self::begin_administration`] has begun them.
    pub(crate) administration: Option<Administration>,
    pub(crate) safety_checker: SafetyChecker,
    pub(crate) crash_points: Vec<CrashPoint>,
    /// None, unless an adversary is watching.
    pub(crate) tap: Option<Tap>,
}

impl World {
    /// Founds a network and starts every founder.
    pub fn new(plan: Plan) -> Verdict<Self> {
        Self::traced(plan, Trace::from_environment())
    }

    /// Like [`Self::new`], and reports what happens to `trace`.
    pub fn traced(mut plan: Plan, trace: Trace) -> Verdict<Self> {
        let participants = Participants::new(&plan);
        let (genesis, genesis_file) = (FaultyDisk::new(0), participants.genesis(&plan));
        let checkpoint = Store::init(Arc::new(genesis.clone()), &genesis_file, std::iter::empty())
            .expect("the plan makes a sound genesis");
        // As a real home keeps it, in `founded-from/`.
        plan.store.origin = Some(Arc::new(genesis_file.clone()));
        let mut world = Self {
            link_faults: plan.link_faults,
            history: History::new(checkpoint.clone(), Money::new(&genesis_file, &checkpoint)),
            coverage: Coverage::default(),
            now: START_TIME,
            rng: Rng::new(plan.seed, "world"),
            event_queue: EventQueue::new(),
            network_id: checkpoint.network,
            machines: Vec::new(),
            cosigners: Vec::new(),
            connections: 0,
            hosts: Vec::new(),
            network: Network::default(),
            traffic: participants.traffic(&plan, checkpoint.network),
            clients: Clients::new(&plan, &checkpoint),
            churn: Churn::default(),
            market: None,
            administration: None,
            safety_checker: SafetyChecker::default(),
            crash_points: Vec::new(),
            tap: None,
            genesis,
            trace,
            participants,
            plan,
        };
        for (bank, (secret, cosigner)) in
            std::mem::take(&mut world.participants.founders).into_iter().enumerate()
        {
            let id = world.add_machine(bank);
            *world.cosigner_mut(id) = cosigner;
            world.restore_genesis(id);
            let signing = Keyring::founding(checkpoint.clone(), secret);
            if world.plan.is_migrated {
                let cosigner = world.cosigner_mut(id);
                enrol(&cosigner.pairing.clone(), &signing, |request| cosigner.exchange(Time(0), request))
                    .expect("a new cosigner");
            }
            let (keyring, record) = signing;
            Store::init_keys(Arc::new(world.machines[id].keys.clone()), &keyring, &record)
                .expect("an empty disk");
            world.start(id)?;
        }
        for founder in (0..world.plan.stakes.len()).cycle().take(world.plan.observers) {
            let observer = world.add_observer(founder);
            world.start(observer)?;
        }
        world.event_queue.add(START_TIME, SimEvent::Client(ClientEvent::Load));
        Ok(world)
    }

    /// The simulated time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.now - START_TIME
    }

    /// Whether the latest block that any leader signed is of this epoch.
    pub fn has_block_of(&self, epoch: Epoch) -> bool {
        self.safety_checker.latest_headers(epoch).next().is_some()
    }

    /// Whether any leader has signed two blocks for the same view and height.
    pub fn has_rival_blocks(&self) -> bool {
        self.safety_checker.saw_rivals()
    }

    /// Lets so much simulated time pass. It stops at the first violation.
    pub fn run_for(&mut self, span: Duration) -> Verdict {
        self.run_while(span, |_| true).map(drop)
    }

    /// Runs until the goal holds. It is a violation of progress if that takes longer than `limit`.
    pub fn run_until(&mut self, what: &str, limit: Duration, mut goal: impl FnMut(&Self) -> bool) -> Verdict {
        self.trace.step(self.now, format_args!("waiting until {what}"));
        if self.run_while(limit, |world| !goal(world))? {
            return Ok(());
        }
        let machines: String =
            (0..self.machines.len()).map(|id| format!("\n  {}", self.describe(id))).collect();
        Err(broken!(Progress, "waited {limit:?} in vain until {what}{machines}"))
    }

    /// Returns whether it was the condition that stopped the run.
    pub(crate) fn run_while(
        &mut self,
        limit: Duration,
        mut going: impl FnMut(&Self) -> bool,
    ) -> Verdict<bool> {
        let end = self.now + limit;
        while going(self) {
            let Some((time, sim_event)) = self.event_queue.take(end) else {
                self.now = end;
                return Ok(false);
            };
            self.now = time;
            self.dispatch(sim_event)?;
        }
        Ok(true)
    }

    fn dispatch(&mut self, sim_event: SimEvent) -> Verdict {
        match sim_event {
            SimEvent::Wake(id) => self.wake(id)?,
            SimEvent::Event { id, incarnation, event } => self.post(id, incarnation, *event),
            SimEvent::DiskDone { id, incarnation, lane } if self.is_alive(id, incarnation) => {
                self.run_lane(id, lane)?
            }
            SimEvent::Upkeep { id, incarnation } if self.is_alive(id, incarnation) => self.do_upkeep(id),
            SimEvent::Crash { id, incarnation, how } if self.is_alive(id, incarnation) => self.crash(id, how),
            SimEvent::Step { id, incarnation, step } if self.is_alive(id, incarnation) => {
                self.step(id, *step)?
            }
            SimEvent::Executor { id, incarnation, event } if self.is_alive(id, incarnation) => {
                self.on_executor_event(id, incarnation, *event)
            }
            SimEvent::Step { .. }
            | SimEvent::Executor { .. }
            | SimEvent::DiskDone { .. }
            | SimEvent::Upkeep { .. }
            | SimEvent::Crash { .. } => {}
            SimEvent::Delivery { from, to, connection, message } => {
                self.deliver(from, to, connection, message)
            }
            SimEvent::Traffic(event) => self.on_traffic(event)?,
            SimEvent::Cosigner(event) => self.on_cosigner_event(event),
            SimEvent::Relink => self.relink(),
            SimEvent::Client(client_event) => self.on_client_event(client_event)?,
        }
        Ok(())
    }

    /// Counts and traces something that was done to a machine, or that it did.
    pub(crate) fn note(&mut self, id: MachineId, what: &str) {
        self.coverage.note(what);
        self.trace.step(self.now, format_args!("m{id} {what}"));
    }
}
