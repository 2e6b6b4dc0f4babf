//! A machine: its disks, and the process that runs a real replica and a real store on them.
//!
//! This takes the place of the `node` crate. It gives the replica its events, carries out its actions, and shows the
//! checkers whatever the replica commits or signs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::Signed;
use epochal_protocol::meter;
use epochal_protocol::{CertifiedCheckpoint, PublicKey, Time, View};
use epochal_replica::{
    Action, Call, Event, ExecutorInput, Lane, Message, Milestone, Peer, Replica, Setup, Status, Submissions,
    Task, TaskResult, Trust, Tuning,
};
use epochal_storage::{FaultyDisk, Store};

use crate::MachineId;
use crate::cluster::cosigner::{Connection, CosignerMachine};
use crate::cluster::executor::ExecutorThread;
use crate::cluster::resources::{BusyTime, DiskCounters, Runtime};
use crate::event_queue::Slot;
use crate::faults::attackers;
use crate::faults::tampering::Liar;
use crate::world::SimEvent;
use crate::{Attack, Crash, Verdict, World, ms};

/// The longest that an idle replica takes to wake for an event. Events that come meanwhile share its turn.
const REACTION: Duration = Duration::from_micros(100);
/// How often the store's background lane is run, even with no tasks.
const UPKEEP_PERIOD: Duration = ms(300);
/// A replica is spinning if it asks this many times in a row for another turn at once, and does nothing in them.
const MAX_IDLE_TURNS: u32 = 1000;

/// All that outlasts a crash.
pub(crate) struct Machine {
    /// Whose keys it runs with, as an index among the participants. Twins share one.
    pub bank: usize,
    pub node_key: PublicKey,
    /// Its trust file, which is on neither of its two disks.
    pub trust: Trust,
    /// Whether the committee of the checkpoint that it was given are its seeds. A real node has none, unless its operator lists some.
    pub has_seeds: bool,
    pub tuning: Tuning,
    pub data: FaultyDisk,
    pub keys: FaultyDisk,
    /// Its cosigner, as an index. Clones share one.
    pub cosigner: usize,
    /// Copies of its data disk and its keys disk.
    pub backup: Option<(FaultyDisk, FaultyDisk)>,
    pub trust_backup: Option<Trust>,
    /// How far its clock is ahead, in microseconds.
    pub skew: i64,
    /// How many times slower than planned its disks and jobs are.
    pub slowness: u32,
    /// What each sync takes beyond its hardware's time.
    pub sync_delay: Duration,
    /// The same for its cosigner's.
    pub cosigner_sync_delay: Duration,
    /// How many times longer all its threads take, as when its host is short of processors.
    pub starvation: u32,
    /// What is added to the time that it takes to check one byte of requests.
    pub checking_delay: Duration,
    /// What is added to each batch of reads from its history.
    pub read_delay: Duration,
    /// What is added to each turn of its executor, and to each fetch of pages.
    pub execution_delay: Duration,
    pub page_delay: Duration,
    /// The keys of the observers that its member has registered.
    pub observers: Vec<PublicKey>,
    /// What its own link adds to every message to or from a peer.
    pub link_delay: Duration,
    /// If its disk has been set to fail: how it will go down then.
    pub crash_on_disk_error: Option<Crash>,
    /// Whether synced bytes of its data have been changed. It may then stop, and may have lost what it had synced.
    pub corrupted: bool,
    pub keys_corrupted: bool,
    pub liar: Option<Liar>,
    pub attacks: BTreeSet<Attack>,
    /// Whether it has ever run an attack, so that a false answer from it may still be on its way.
    pub has_attacked: bool,
    pub process: Option<Process>,
    pub busy: BusyTime,
    incarnations: u64,
}

/// All that is lost in a crash.
pub(crate) struct Process {
    /// Counts the machine's starts.
    pub incarnation: u64,
    pub replica: Replica,
    pub executor: ExecutorThread,
    pub attacker: Option<epochal_byzantine::ByzantineNode>,
    store: Store,
    /// The node keys that it lets in, and whether it has an address for each.
    pub peers: BTreeMap<PublicKey, bool>,
    pub hears_strangers: bool,
    pub cosigner_link: Option<Connection>,
    /// Which of the sessions with its cosigner it last opened.
    session: u64,
    pub paused_until: Time,
    /// Whether the replica has said that it holds requests while nothing commits.
    pub is_stalled: bool,
    /// Its threads and queues, if the plan has hardware.
    pub runtime: Option<Runtime>,
    /// When it will have verified the signatures of all its jobs so far.
    checks_until: Time,
    inbox: Vec<Event>,
    wake: Option<Slot>,
    idle_turns: u32,
    lanes: BTreeMap<Lane, Queue>,
}

/// One storage lane: the batch that is under way, and the tasks that will make up the next.
#[derive(Default)]
struct Queue {
    running: Option<Vec<Task>>,
    waiting: Vec<Task>,
}

/// Puts together the submissions that one connection has brought for one turn, as a node does with those of a message.
fn in_batches(events: impl Iterator<Item = Event>) -> impl Iterator<Item = Event> {
    let (mut batched, mut places) = (Vec::new(), BTreeMap::new());
    for event in events {
        let Event::Call { call_id, connection, call: Call::Submit(request) } = event else {
            batched.push(event);
            continue;
        };
        let place = *places.entry(connection).or_insert(batched.len());
        match batched.get_mut(place) {
            Some(Event::Submissions(batch)) => batch.calls.push((call_id, request)),
            _ => {
                batched.push(Event::Submissions(Submissions { connection, calls: vec![(call_id, request)] }))
            }
        }
    }
    batched.into_iter()
}

impl World {
    /// A machine with empty disks, which trusts the latest checkpoint.
    pub(crate) fn add_machine(&mut self, bank: usize) -> MachineId {
        self.cosigners.push(CosignerMachine::new(&mut self.rng));
        self.machines.push(Machine {
            bank,
            node_key: self.participants.banks[bank].node.public(),
            trust: Trust::new(self.history.latest_checkpoint().clone()).expect("it seats a committee"),
            has_seeds: self.plan.has_seeds,
            tuning: self.plan.tuning.clone(),
            data: FaultyDisk::new(self.rng.seed()),
            keys: FaultyDisk::new(self.rng.seed()),
            cosigner: self.cosigners.len() - 1,
            backup: None,
            trust_backup: None,
            skew: 0,
            slowness: 1,
            sync_delay: Duration::ZERO,
            cosigner_sync_delay: Duration::ZERO,
            starvation: 1,
            checking_delay: Duration::ZERO,
            read_delay: Duration::ZERO,
            execution_delay: Duration::ZERO,
            page_delay: Duration::ZERO,
            observers: Vec::new(),
            link_delay: Duration::ZERO,
            crash_on_disk_error: None,
            corrupted: false,
            keys_corrupted: false,
            liar: None,
            attacks: BTreeSet::new(),
            has_attacked: false,
            process: None,
            busy: BusyTime::default(),
            incarnations: 0,
        });
        self.machines.len() - 1
    }

    /// From its next start a machine has no seeds, like one that `epochal join` made from the latest checkpoint.
    pub fn forget_seeds(&mut self, id: MachineId) {
        self.machines[id].has_seeds = false;
    }

    /// Every machine, running or not. The founders come first, in order of member.
    pub fn machines(&self) -> std::ops::Range<MachineId> {
        0..self.machines.len()
    }

    /// Whether the machine's process is running. A paused one is.
    pub fn is_up(&self, id: MachineId) -> bool {
        self.machines[id].process.is_some()
    }

    pub(crate) fn is_alive(&self, id: MachineId, incarnation: u64) -> bool {
        self.machines[id].process.as_ref().is_some_and(|process| process.incarnation == incarnation)
    }

    /// What the machine's replica says of itself, if it is running.
    pub fn status(&self, id: MachineId) -> Option<Status> {
        self.machines[id].process.as_ref().map(|process| process.replica.status())
    }

    /// Who leads each view after the one that `observer` is in, if the epoch lasts.
    pub fn next_leaders(&self, observer: MachineId) -> impl Iterator<Item = MachineId> {
        let view = self.status(observer).expect("running").view;
        let committee = self.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
        (view.0 + 1..).map(move |view| {
            let key = committee[committee.leader(View(view))].node_key;
            self.machines().find(|&id| self.machines[id].node_key == key).expect("someone runs it")
        })
    }

    pub(crate) fn describe(&self, id: MachineId) -> String {
        let Some(Status { role, epoch, view, height, position, history_gap, committee, .. }) =
            self.status(id)
        else {
            return format!("m{id} is down");
        };
        let seats = committee
            .iter()
            .map(|seat| format!("{}:{}{}", seat.member, seat.stake, if seat.connected { "" } else { "?" }));
        let (seats, member) = (seats.collect::<Vec<_>>().join(" "), self.member(id).map(|member| member.0));
        format!(
            "m{id}, member {member:?}, is {role} at e{epoch} v{view} h{height} p{position}, gap {history_gap:?}; seats {seats}"
        )
    }

    /// Starts the machine's process, which recovers from its disks. It does nothing if that is running.
    pub fn start(&mut self, id: MachineId) -> Verdict {
        if self.is_up(id) {
            return Ok(());
        }
        self.note(id, "started");
        let (machine, now) = (&self.machines[id], self.clock(id));
        let opened = Store::open(
            Arc::new(machine.data.clone()),
            Arc::new(machine.keys.clone()),
            self.plan.store.clone(),
        );
        let (store, recovered) = match opened {
            Ok(opened) => opened,
            Err(error) => return self.stopped(id, &error.to_string(), "stopped while recovering"),
        };
        let setup = Setup {
            node_key: self.participants.banks[machine.bank].node.clone(),
            trust: machine.trust.clone(),
            seeds: if machine.has_seeds {
                seeds(machine.trust.given()).into_iter().map(|seed| (seed, None)).collect()
            } else {
                Vec::new()
            },
            site: match &self.plan.hardware {
                Some(hardware) => hardware.site_declared_by(id),
                None => id.checked_rem(self.plan.sites).map(epochal_replica::SiteName::numbered),
            },
            tuning: machine.tuning.clone(),
            rng: self.rng.fork(),
            entropy: |_| (),
            pairing: Some(self.cosigners[machine.cosigner].pairing.clone()),
        };
        let replica =
            Replica::new(setup, recovered, now).map_err(|why| broken!(KeepsRunning, "m{id}: {why}"))?;
        let runtime = self.new_runtime(id);
        let machine = &mut self.machines[id];
        machine.incarnations += 1;
        machine.process = Some(Process {
            incarnation: machine.incarnations,
            replica,
            executor: ExecutorThread::default(),
            attacker: None,
            store,
            peers: BTreeMap::new(),
            hears_strangers: false,
            cosigner_link: None,
            session: 0,
            paused_until: self.now,
            is_stalled: false,
            runtime,
            checks_until: self.now,
            inbox: Vec::new(),
            wake: None,
            idle_turns: 0,
            lanes: BTreeMap::new(),
        });
        self.event_queue
            .add(self.now + UPKEEP_PERIOD, SimEvent::Upkeep { id, incarnation: machine.incarnations });
        self.arm(id);
        self.reach_cosigner(id);
        self.wake_by(id, self.now);
        Ok(())
    }

    pub(crate) fn clock(&self, id: MachineId) -> Time {
        Time(self.now.0.saturating_add_signed(self.machines[id].skew))
    }

    /// Puts an event in a process's inbox, unless that process has stopped.
    pub(crate) fn post(&mut self, id: MachineId, incarnation: u64, mut event: Event) {
        if let Some(process) =
            self.machines[id].process.as_mut().filter(|process| process.incarnation == incarnation)
        {
            if let Some(tap) = &mut self.tap {
                tap.on_event(id, &mut event);
            }
            process.inbox.push(event);
            let reaction = self.rng.up_to(REACTION);
            self.wake_by(id, self.now + reaction);
        }
    }

    /// Whether events are waiting for its next turn.
    pub(crate) fn has_events(&self, id: MachineId) -> bool {
        self.machines[id].process.as_ref().is_some_and(|process| !process.inbox.is_empty())
    }

    /// Makes sure that the replica gets a turn no later than `time`, or than the end of its pause.
    pub(crate) fn wake_by(&mut self, id: MachineId, time: Time) {
        let Some(process) = &mut self.machines[id].process else { return };
        let time = time.max(process.paused_until);
        if process.wake.is_none_or(|slot| time < slot.time) {
            let earlier = self.event_queue.add(time, SimEvent::Wake(id));
            process.wake.replace(earlier).into_iter().for_each(|slot| self.event_queue.cancel(slot));
        }
    }

    /// Stops a process and breaks its connections. What becomes of its disks is for the caller to decide.
    pub(crate) fn end_process(&mut self, id: MachineId) {
        self.break_cosigner_link(id);
        let wake = self.machines[id].process.take().and_then(|process| process.wake);
        wake.into_iter().for_each(|slot| self.event_queue.cancel(slot));
        self.hang_up(id);
        self.break_connections(id);
        self.relink_soon();
    }

    /// Gives the replica one turn, with all the events that are waiting.
    pub(crate) fn wake(&mut self, id: MachineId) -> Verdict {
        let now = self.clock(id);
        let Machine { process, keys, cosigner, .. } = &mut self.machines[id];
        let process = process.as_mut().expect("a wake ends with its process");
        process.wake = None;
        if self.now < process.paused_until {
            self.wake_by(id, self.now);
            return Ok(());
        }
        if process.runtime.as_ref().is_some_and(Runtime::is_in_turn) {
            return Ok(());
        }
        let intake = self.plan.hardware.as_ref().map(|hardware| hardware.costs.of_events(&process.inbox));
        let had_events = !process.inbox.is_empty();
        let (replica, events) = (&mut process.replica, in_batches(process.inbox.drain(..)));
        let ((actions, deadline), noted) = meter::measure(|| match &mut process.attacker {
            Some(attacker) => {
                attackers::take_turn(attacker, replica, (keys, &self.cosigners[*cosigner]), events, now)
            }
            None => {
                events.for_each(|event| replica.handle(now, event));
                (replica.advance(now), replica.deadline())
            }
        });
        let actions = Vec::from_iter(actions.into_iter().flat_map(Action::one_by_one));
        self.trace.actions(self.now, id, &actions);
        if let Some(tap) = &mut self.tap {
            tap.on_turn(id, &actions, &noted);
        }
        let rest = deadline - now;
        let idle = !had_events && actions.is_empty() && rest.is_zero();
        process.idle_turns = if idle { process.idle_turns + 1 } else { 0 };
        ensure!(process.idle_turns < MAX_IDLE_TURNS, KeepsRunning, "m{id} spins");
        let next_turn = self.now + rest.max(Duration::from_micros(5));

        // A crash may come between two actions, and by then a receipt may have left.
        for action in &actions {
            if let Action::Store(task) = action {
                self.history.observe(task).map_err(|wrong| wrong.at(id))?;
            }
        }
        match intake {
            Some(intake) => self.spend_turn(id, intake, &noted, actions, next_turn),
            None => self.end_turn(id, actions, next_turn)?,
        }
        Ok(())
    }

    /// Carries out the actions of a turn.
    pub(crate) fn end_turn(&mut self, id: MachineId, actions: Vec<Action>, next_turn: Time) -> Verdict {
        self.wake_by(id, next_turn);
        for action in actions {
            if self.is_up(id) {
                self.act(id, action)?;
            }
        }
        self.feed_lanes(id);
        self.feed_executor(id);
        Ok(())
    }

    /// Shows the checkers a signature that is being released.
    fn check_signature(&mut self, id: MachineId, signed: &Signed) -> Verdict {
        if matches!(signed, Signed::Vote(vote) if vote.vote_data.is_confirmation()) {
            self.coverage.note("confirmed");
        }
        let Machine { cosigner, node_key, corrupted, process, .. } = &self.machines[id];
        let CosignerMachine { signing_history, sessions, has_gone_back, .. } = &mut self.cosigners[*cosigner];
        // The node learns that a half is gone only when it next opens a session.
        if *has_gone_back {
            signing_history.forget_answer();
        }
        if let Some(sessions) = sessions {
            let due = sessions.add(process.as_ref().expect("running").session, signed, signing_history);
            for signed in &due {
                self.safety_checker.hear(signed, *node_key, signing_history, &self.history)?;
                // Those that are judged again are of several copies, each with a keys disk of its own.
                if due.len() > 1 {
                    signing_history.on_keys_replaced();
                }
            }
        } else {
            self.safety_checker.hear(signed, *node_key, signing_history, &self.history)?;
        }
        if !*corrupted && self.rng.percent(self.plan.audit) { self.audit(id, signed) } else { Ok(()) }
    }

    /// Checks a proposal that a node stores or sends. One of its own must have been released.
    fn check_proposal(&mut self, id: MachineId, action: &Action) -> Verdict {
        let Machine { node_key, process, .. } = &self.machines[id];
        let is_honest = process.as_ref().is_some_and(|process| process.attacker.is_none());
        let proposal = match action {
            Action::Send { message: Message::Block(block), .. } if is_honest => &block.proposal,
            Action::Send { message: Message::Shard(shard), .. } if is_honest => &shard.proposal,
            Action::Send { message: Message::Header(proposal), .. } if is_honest => proposal,
            Action::Store(Task::Append(_, block)) => &block.proposal,
            _ => return Ok(()),
        };
        self.safety_checker.check_proposal(proposal, *node_key, &self.history)
    }

    fn act(&mut self, id: MachineId, action: Action) -> Verdict {
        self.check_proposal(id, &action).map_err(|wrong| wrong.at(id))?;
        let machine = &mut self.machines[id];
        let process = machine.process.as_mut().expect("running");
        match action {
            Action::Send { to, message } => self.send(id, &to, &message)?,
            Action::Peers(peers) => {
                process.peers = peers.into_iter().map(|peer| (peer.key, peer.address.is_some())).collect();
                self.network.changed.insert(id);
                self.relink_soon();
            }
            Action::Reply { call_id, reply } => match &process.runtime {
                Some(runtime) if runtime.holds_call(call_id) => self.send_reply(id, call_id, reply),
                _ => self.replied(id, call_id, reply)?,
            },
            Action::Receipts(_) => unreachable!("a turn's receipts are taken one by one"),
            Action::Credit(credit) => {
                process.is_stalled = credit.is_stalled;
                if let Some(runtime) = &process.runtime {
                    runtime.on_credit(credit);
                }
            }
            Action::Work(job) if process.runtime.is_some() => self.queue_job(id, job),
            Action::Work(job) => {
                let checking = (self.plan.checking + machine.checking_delay) * job.signed_bytes() as u32;
                process.checks_until = process.checks_until.max(self.now) + checking;
                let done = process.checks_until + self.rng.about(self.plan.job * machine.slowness);
                self.event_queue.add(
                    done,
                    SimEvent::Event {
                        id,
                        incarnation: process.incarnation,
                        event: Box::new(Event::JobDone(job.run())),
                    },
                );
            }
            Action::Store(task) => {
                process.lanes.entry(task.lane()).or_default().waiting.push(task);
            }
            Action::Execute(command) => self.give_executor(id, ExecutorInput::Command(command)),
            Action::Reached(milestone) => {
                if matches!(milestone, Milestone::CosignerOpened) {
                    let opened = &mut self.cosigners[machine.cosigner].opened;
                    *opened += 1;
                    process.session = *opened;
                }
                self.reached(id, milestone)
            }
            Action::Cosign(request) => self.ask_cosigner(id, request),
            Action::Released(signed) => self.check_signature(id, &signed).map_err(|wrong| wrong.at(id))?,
            Action::HearStrangers(hears) => {
                process.hears_strangers = hears;
                self.network.changed.insert(id);
                self.event_queue.add(self.now + 4 * self.link_faults.delay, SimEvent::Relink);
            }
            Action::Trust(trust) => machine.trust = *trust,
            Action::Halt(reason) => self.stopped(id, &reason, "halted")?,
            Action::Conflict(_) => return Err(broken!(Committees, "m{id} met two certified checkpoints")),
        }
        Ok(())
    }

    /// Starts a batch on each lane that is idle and has tasks waiting.
    fn feed_lanes(&mut self, id: MachineId) {
        let machine = &mut self.machines[id];
        let Some(Process { incarnation, lanes, .. }) = &mut machine.process else { return };
        for (&lane, queue) in
            lanes.iter_mut().filter(|(_, queue)| queue.running.is_none() && !queue.waiting.is_empty())
        {
            queue.running = Some(std::mem::take(&mut queue.waiting));
            // With hardware a batch is run first, which shows how long it takes.
            let done = match self.plan.hardware {
                Some(_) => self.now,
                None => self.now + self.rng.about(self.plan.disk * machine.slowness),
            };
            let delay = if lane == Lane::Read { machine.read_delay } else { Duration::ZERO };
            self.event_queue.add(done + delay, SimEvent::DiskDone { id, incarnation: *incarnation, lane });
        }
    }

    pub(crate) fn do_upkeep(&mut self, id: MachineId) {
        let Process { incarnation, lanes, store, .. } = self.machines[id].process.as_mut().expect("running");
        // A disk that fails here fails the background lane's next write too, which stops the process.
        _ = store.scrub();
        while matches!(store.reread(), Ok(true)) {}
        for nth in 0..store.public_archives() {
            while matches!(store.tend_public_archive(nth), Ok(true)) {}
        }
        let queue = lanes.entry(Lane::Background).or_default();
        if queue.running.is_none() {
            queue.running = Some(Vec::new());
            self.event_queue
                .add(self.now, SimEvent::DiskDone { id, incarnation: *incarnation, lane: Lane::Background });
        }
        self.event_queue.add(self.now + UPKEEP_PERIOD, SimEvent::Upkeep { id, incarnation: *incarnation });
    }

    /// Runs a lane's batch on the real store.
    pub(crate) fn run_lane(&mut self, id: MachineId, lane: Lane) -> Verdict {
        let Machine { process, data, keys, .. } = &mut self.machines[id];
        let process = process.as_mut().expect("running");
        let running = process.lanes.get_mut(&lane).and_then(|queue| queue.running.as_mut());
        let tasks = std::mem::take(running.expect("a batch was begun"));
        let (before, mut reports) = (DiskCounters::of(data, keys), Vec::new());
        let (outcome, noted) =
            meter::measure(|| process.store.run(lane, tasks, |report| reports.push(report)));
        match self.plan.hardware {
            Some(_) => self.spend_batch(id, lane, before, &noted, reports),
            None => self.finish_batch(id, lane, reports),
        }
        outcome.or_else(|error| self.stopped(id, &error.to_string(), "stopped in mid-write"))
    }

    /// Tells the replica what came of a lane's batch, and starts the next.
    pub(crate) fn finish_batch(&mut self, id: MachineId, lane: Lane, reports: Vec<TaskResult>) {
        let process = self.machines[id].process.as_mut().expect("running");
        process.lanes.entry(lane).or_default().running = None;
        let incarnation = process.incarnation;
        reports.into_iter().for_each(|task_result| self.post(id, incarnation, Event::TaskDone(task_result)));
        self.feed_lanes(id);
    }

    /// Handles a node that has stopped itself, which it may do only if its disk was broken on purpose. After corruption
    /// its operator wipes the data.
    fn stopped(&mut self, id: MachineId, reason: &str, how: &str) -> Verdict {
        self.trace.step(self.now, format_args!("m{id} says: {reason}"));
        if self.machines[id].corrupted {
            self.note(id, "stopped on corruption");
            self.wipe(id);
        } else {
            let crash = self.machines[id]
                .crash_on_disk_error
                .ok_or_else(|| broken!(KeepsRunning, "m{id} {how}: {reason}"))?;
            self.note(id, how);
            self.crash(id, crash);
        }
        Ok(())
    }
}

/// The seed peers: the committee at the time that the machine was set up. Nobody brings the list up to date.
fn seeds(trusted: &CertifiedCheckpoint) -> Vec<Peer> {
    let seats = trusted.checkpoint.next.iter();
    seats
        .map(|seat| Peer {
            key: seat.node_key,
            member: Some(seat.member),
            address: Some(seat.address.clone()),
        })
        .collect()
}
