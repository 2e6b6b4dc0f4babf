//! A validator's second machine, which runs a real cosigner on a disk of its own, and the link to it.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_consensus::cosigning::{Answer, Cosigner, Deferred, Halves, Pairing, Request, Taken};
use epochal_protocol::{Endorsement, KeyOffer, Operation, SecretKey, SeededRng, Time};
use epochal_replica::Event;
use epochal_storage::{CosignerFolder, FaultyDisk, StoreError};

use crate::checkers::safety::{Sessions, SigningHistory};
use crate::world::SimEvent;
use crate::{Crash, MachineId, Rng, World};

/// All that outlasts a crash of a cosigner.
pub(crate) struct CosignerMachine {
    pub key: SecretKey,
    pub pairing: Pairing,
    pub disk: FaultyDisk,
    pub backup: Option<FaultyDisk>,
    /// What every node that uses this cosigner has signed. They must look like one node.
    pub signing_history: SigningHistory,
    /// The same, session by session, once a node has been cloned. And how many sessions have opened.
    pub sessions: Option<Sessions>,
    pub opened: u64,
    /// Whether its disk has gone back, and whether a node's has. The two together can fork the log.
    pub has_gone_back: bool,
    pub has_node_gone_back: bool,
    /// It stays down until it is started by name.
    pub is_stopped: bool,
    pub paused_until: Time,
    /// How it stops when its disk fails. After a failed sync the page cache must outlast it.
    crash_on_disk_error: Crash,
    process: Option<Process>,
    pub rng: Rng,
}

struct Process {
    cosigner: Cosigner,
    folder: CosignerFolder,
    /// The requests that it has yet to read, and the answers that wait for its disk.
    unread: VecDeque<(Connection, Request)>,
    unwritten: VecDeque<(Connection, Deferred)>,
    /// When the first of those will have been written.
    written_at: Time,
}

/// One connection from a node to its cosigner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Connection {
    node: MachineId,
    number: u64,
}

pub(crate) enum CosignerEvent {
    Request(Connection, Box<Request>),
    Answer(Connection, Box<Answer>),
    /// The cosigner of this machine may have something to do.
    Turn(MachineId),
    Restart(MachineId),
}

impl CosignerMachine {
    /// One that was never used, and is not running.
    pub fn new(rng: &mut Rng) -> Self {
        let key = SecretKey::generate(&mut rng.fork());
        let pairing = Pairing { cosigner: key.public(), mac_secret: key.public().0.map(|byte| !byte) };
        Self {
            key,
            pairing,
            disk: FaultyDisk::new(rng.seed()),
            backup: None,
            signing_history: SigningHistory::default(),
            sessions: None,
            opened: 0,
            has_gone_back: false,
            has_node_gone_back: false,
            is_stopped: false,
            paused_until: Time(0),
            crash_on_disk_error: Crash::PowerLoss,
            process: None,
            rng: Rng::new(rng.seed(), "cosigner"),
        }
    }

    /// A second machine with a copy of this one's disk.
    pub fn copy(&self, rng: &mut Rng) -> Self {
        let mut signing_history = self.signing_history.clone();
        // If the node was cloned, the last answer may be on the other copy's keys disk.
        if self.sessions.is_some() {
            signing_history.on_keys_replaced();
        }
        Self {
            key: self.key.clone(),
            pairing: self.pairing.clone(),
            disk: self.disk.copy(rng.seed()),
            signing_history,
            has_gone_back: self.has_gone_back,
            has_node_gone_back: self.has_node_gone_back,
            ..Self::new(rng)
        }
    }

    fn boot(&mut self) -> Result<&mut Process, StoreError> {
        if self.process.is_none() {
            let (folder, saved) = CosignerFolder::open(&self.disk)?;
            let rng: SeededRng = self.rng.fork();
            let cosigner = Cosigner::new(self.key.clone(), saved, rng, |_| ());
            let (unread, unwritten) = Default::default();
            self.process = Some(Process { cosigner, folder, unread, unwritten, written_at: Time(0) });
        }
        Ok(self.process.as_mut().expect("just started"))
    }

    /// Answers a command of a node that is stopped, in no time. It comes after whatever that node had sent.
    pub fn exchange(&mut self, now: Time, request: &Request) -> Result<Answer, StoreError> {
        let Process { cosigner, folder, unwritten, .. } = self.boot()?;
        let mut persist =
            |deferred: Deferred| deferred.persist(|halves, register| folder.save(halves, register));
        unwritten.drain(..).try_for_each(|(_, deferred)| persist(deferred).map(drop))?;
        let taken = cosigner.take(u64::MAX, now, request);
        cosigner.on_closed(u64::MAX);
        match taken {
            Taken::Now(answer) => Ok(answer),
            Taken::Deferred(deferred) => persist(deferred),
        }
    }

    /// The halves on its disk.
    pub fn halves(&self) -> Halves {
        CosignerFolder::read_halves(&self.disk.copy(0)).ok().flatten().unwrap_or_default()
    }
}

impl World {
    pub(crate) fn cosigner(&self, id: MachineId) -> &CosignerMachine {
        &self.cosigners[self.machines[id].cosigner]
    }

    pub(crate) fn cosigner_mut(&mut self, id: MachineId) -> &mut CosignerMachine {
        &mut self.cosigners[self.machines[id].cosigner]
    }

    /// The halves that a machine's cosigner holds, for a thief who gets into both.
    pub fn halves(&self, id: MachineId) -> Halves {
        self.cosigner(id).halves()
    }

    /// An answer to the roll call, as a bank sends it that makes its cosigner endorse any key.
    pub fn endorse(&self, id: MachineId, answer: Operation) -> Operation {
        let (Operation::Answer { epoch, key, .. }, Some(member)) = (&answer, self.member(id)) else {
            return answer;
        };
        let offer = KeyOffer::RollCall(self.network_id, member, *epoch);
        let endorsement = Endorsement::sign(&self.cosigner(id).key, *key, offer);
        answer.endorsed(Some(endorsement))
    }

    /// The machines that use the same cosigner as this one.
    fn users(&self, id: MachineId) -> Vec<MachineId> {
        self.machines().filter(|&other| self.machines[other].cosigner == self.machines[id].cosigner).collect()
    }

    /// Starts a machine's cosigner if it is down, and connects the nodes that use it.
    pub fn start_cosigner(&mut self, id: MachineId) {
        self.cosigner_mut(id).is_stopped = false;
        self.reach_cosigner(id);
    }

    /// Like [`Self::start_cosigner`], unless that was [stopped](Self::stop_cosigner).
    pub(crate) fn reach_cosigner(&mut self, id: MachineId) {
        if self.cosigner(id).is_stopped {
            return;
        }
        if self.cosigner_mut(id).boot().is_err() {
            return self.crash_cosigner(id, self.cosigner(id).crash_on_disk_error);
        }
        for node in self.users(id) {
            if let Some(process) = &mut self.machines[node].process
                && process.cosigner_link.is_none()
            {
                self.connections += 1;
                process.cosigner_link = Some(Connection { node, number: self.connections });
                let incarnation = process.incarnation;
                self.post(node, incarnation, Event::CosignerLink(true));
            }
        }
    }

    /// Stops a machine's cosigner at once. It stays down until it is [started](Self::start_cosigner).
    pub fn stop_cosigner(&mut self, id: MachineId, how: Crash) {
        self.end_cosigner(id, how);
        self.cosigner_mut(id).is_stopped = true;
    }

    /// Crashes a machine's cosigner, which its service manager soon starts again.
    pub fn crash_cosigner(&mut self, id: MachineId, how: Crash) {
        self.end_cosigner(id, how);
        let restart = self.now + self.rng.up_to(Duration::from_millis(100));
        self.event_queue.add(restart, SimEvent::Cosigner(CosignerEvent::Restart(id)));
    }

    /// Lets this many more syncs of a machine's cosigner succeed, and [fails the next](Self::fail_sync).
    pub fn fail_cosigner_sync(&mut self, id: MachineId, syncs: u64) {
        self.note(id, "a sync of its cosigner is to fail");
        let machine = self.cosigner_mut(id);
        machine.disk.fail_sync_after(syncs);
        machine.crash_on_disk_error = Crash::Kill;
    }

    pub(crate) fn end_cosigner(&mut self, id: MachineId, how: Crash) {
        self.note(id, "lost its cosigner's process");
        let machine = self.cosigner_mut(id);
        (machine.process, machine.paused_until) = (None, Time(0));
        machine.crash_on_disk_error = Crash::PowerLoss;
        machine.disk.mend();
        if how == Crash::PowerLoss {
            machine.disk.lose_power();
        }
        self.users(id).into_iter().for_each(|node| self.break_cosigner_link(node));
    }

    /// Breaks a node's connection to its cosigner, with whatever is on its way. Only [`Self::start_cosigner`] or a start of
    /// the node makes a new one.
    pub fn break_cosigner_link(&mut self, id: MachineId) {
        let Some(process) = &mut self.machines[id].process else { return };
        let (Some(connection), incarnation) = (process.cosigner_link.take(), process.incarnation) else {
            return;
        };
        if let Some(process) = &mut self.cosigner_mut(id).process {
            process.unread.retain(|(from, _)| *from != connection);
            process.cosigner.on_closed(connection.number);
        }
        self.post(id, incarnation, Event::CosignerLink(false));
    }

    /// Gives a machine's cosigner no turn for this long. Its connections stay open.
    pub fn pause_cosigner(&mut self, id: MachineId, span: Duration) {
        self.note(id, "had its cosigner paused");
        self.cosigner_mut(id).paused_until = self.now + span;
    }

    /// Ends a [pause](Self::pause_cosigner) early.
    pub fn resume_cosigner(&mut self, id: MachineId) {
        self.cosigner_mut(id).paused_until = self.now;
        self.event_queue.add(self.now, SimEvent::Cosigner(CosignerEvent::Turn(id)));
    }

    /// Copies the disk of a machine's cosigner, for [`Self::restore_cosigner`].
    pub fn back_up_cosigner(&mut self, id: MachineId) {
        let seed = self.rng.seed();
        let machine = self.cosigner_mut(id);
        machine.backup = Some(machine.disk.copy(seed));
    }

    /// Crashes a machine's cosigner and puts its last backup back, if it has one.
    pub fn restore_cosigner(&mut self, id: MachineId) {
        if let Some(disk) = self.cosigner_mut(id).backup.take() {
            self.note(id, "had its cosigner restored");
            self.replace_cosigner_disk(id, disk);
        }
    }

    /// Crashes a machine's cosigner and empties its disk.
    pub fn wipe_cosigner(&mut self, id: MachineId) {
        self.note(id, "had its cosigner wiped");
        let disk = FaultyDisk::new(self.rng.seed());
        self.replace_cosigner_disk(id, disk);
    }

    /// Kills a node, and pairs it with a new cosigner.
    pub fn replace_cosigner(&mut self, id: MachineId) {
        self.crash(id, Crash::Kill);
        let CosignerMachine { key, pairing, .. } = CosignerMachine::new(&mut self.rng);
        self.wipe_cosigner(id);
        let machine = self.cosigner_mut(id);
        (machine.key, machine.pairing) = (key, pairing);
    }

    fn replace_cosigner_disk(&mut self, id: MachineId, disk: FaultyDisk) {
        self.crash_cosigner(id, Crash::Kill);
        let machine = self.cosigner_mut(id);
        (machine.disk, machine.has_gone_back) = (disk, true);
    }

    pub(crate) fn ask_cosigner(&mut self, id: MachineId, request: Request) {
        if let Some(connection) = self.machines[id].process.as_ref().and_then(|process| process.cosigner_link)
        {
            let event = CosignerEvent::Request(connection, Box::new(request));
            self.event_queue.add(self.now + self.plan.cosigner_delay, SimEvent::Cosigner(event));
        }
    }

    /// The run of the node's process that has this connection, if it is still open.
    fn holder_of(&self, connection: Connection) -> Option<u64> {
        let process = self.machines[connection.node].process.as_ref()?;
        (process.cosigner_link == Some(connection)).then_some(process.incarnation)
    }

    pub(crate) fn on_cosigner_event(&mut self, event: CosignerEvent) {
        match event {
            CosignerEvent::Request(connection, request) => {
                if self.holder_of(connection).is_some()
                    && let Some(process) = &mut self.cosigner_mut(connection.node).process
                {
                    process.unread.push_back((connection, *request));
                    self.run_cosigner(connection.node);
                }
            }
            CosignerEvent::Answer(connection, answer) => {
                if let Some(incarnation) = self.holder_of(connection) {
                    self.post(connection.node, incarnation, Event::Cosigned(*answer));
                }
            }
            CosignerEvent::Turn(id) => self.run_cosigner(id),
            CosignerEvent::Restart(id) => self.reach_cosigner(id),
        }
    }

    /// Finishes the write that is due, takes every request that has come, and begins the next write.
    fn run_cosigner(&mut self, id: MachineId) {
        let (now, write) = (self.now, self.plan.hardware.is_some().then(|| self.sync_time(id)));
        let delay = self.plan.cosigner_delay;
        let CosignerMachine { process, paused_until, rng, .. } =
            &mut self.cosigners[self.machines[id].cosigner];
        let Some(Process { cosigner, folder, unread, unwritten, written_at }) = process else { return };
        let mut schedule = |time, event| _ = self.event_queue.add(time, SimEvent::Cosigner(event));
        if now < *paused_until {
            return schedule(*paused_until, CosignerEvent::Turn(id));
        }
        if *written_at <= now
            && let Some((to, deferred)) = unwritten.pop_front()
        {
            match deferred.persist(|halves, register| folder.save(halves, register)) {
                Ok(answer) => schedule(now + delay, CosignerEvent::Answer(to, Box::new(answer))),
                Err(_) => return self.crash_cosigner(id, self.cosigner(id).crash_on_disk_error),
            }
        }
        for (from, request) in unread.drain(..) {
            match cosigner.take(from.number, now, &request) {
                Taken::Now(answer) => schedule(now + delay, CosignerEvent::Answer(from, Box::new(answer))),
                Taken::Deferred(deferred) => unwritten.push_back((from, deferred)),
            }
        }
        if *written_at <= now && !unwritten.is_empty() {
            *written_at = now + rng.about(write.unwrap_or(self.plan.disk)).max(Duration::from_micros(1));
            schedule(*written_at, CosignerEvent::Turn(id));
        }
    }
}
