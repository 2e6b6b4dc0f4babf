//! Puts work on a stage, and passes it to the next when it has been served.

use std::time::Duration;

use epochal_protocol::Time;

use super::costs::Costs;
use super::hardware::Hardware;
use super::runtime::{Host, Runtime, Stage, Step, Thread};
use super::scheduler::Queue;
use super::steal;
use crate::cluster::participants::START_TIME;
use crate::world::SimEvent;
use crate::{MachineId, Verdict, World};

/// A thread that has slept for this long has lost its place in the processor's caches.
const COLD: Duration = Duration::from_millis(1);

impl World {
    /// The threads and queues for a node that is starting, if the plan has hardware.
    pub(crate) fn new_runtime(&mut self, id: MachineId) -> Option<Runtime> {
        let hardware = self.plan.hardware.as_ref()?;
        while self.hosts.len() <= hardware.host_of(id) {
            self.hosts.push(Host::new(hardware.kinds[self.hosts.len() % hardware.kinds.len()]));
        }
        Some(Runtime::new(hardware.workers_of(id, self.plan.stakes.len())))
    }

    pub(super) fn hardware(&self) -> &Hardware {
        self.plan.hardware.as_ref().expect("only a plan with hardware has stages")
    }

    pub(super) fn costs(&self) -> &Costs {
        &self.hardware().costs
    }

    /// How long one sync of a machine's cosigner takes.
    pub(crate) fn sync_time(&mut self, id: MachineId) -> std::time::Duration {
        self.host(id).spec.sync + self.machines[id].cosigner_sync_delay
    }

    pub(super) fn host(&mut self, id: MachineId) -> &mut Host {
        let host = self.hardware().host_of(id);
        &mut self.hosts[host]
    }

    pub(super) fn runtime(&mut self, id: MachineId) -> &mut Runtime {
        let process = self.machines[id].process.as_mut().expect("running");
        process.runtime.as_mut().expect("only a plan with hardware has stages")
    }

    pub(super) fn incarnation(&self, id: MachineId) -> u64 {
        self.machines[id].process.as_ref().expect("running").incarnation
    }

    pub(super) fn queue(&mut self, id: MachineId, stage: Stage) -> &mut Queue<Box<Step>> {
        self.runtime(id).queues.entry(stage).or_default()
    }

    /// The processor time that work of this listed cost takes on a thread, if the thread is given it now.
    pub(super) fn charge(&mut self, id: MachineId, thread: Thread, mut cost: Duration) -> Duration {
        let now = self.elapsed();
        if self.queue(id, Stage::Thread(thread)).idle_for(now) >= COLD {
            cost += self.costs().cold_wake;
        }
        let slowdown = self.host(id).spec.slowdown * f64::from(self.machines[id].starvation);
        let mut work = if slowdown == 1.0 { cost } else { cost.mul_f64(slowdown) };
        if matches!(thread, Thread::Worker(_) | Thread::Lane(_)) {
            work *= self.machines[id].slowness;
        }
        work
    }

    /// Has a thread do work of this listed cost, after all that it was given before.
    pub(super) fn run_on(&mut self, id: MachineId, thread: Thread, cost: Duration, then: Step) {
        let work = self.charge(id, thread, cost);
        self.enqueue(id, Stage::Thread(thread), work, then);
    }

    /// Has a stage spend so long on something, after all that it was given before. Only on a connection do urgent messages go first.
    pub(super) fn enqueue(&mut self, id: MachineId, stage: Stage, mut work: Duration, then: Step) {
        if matches!(stage, Stage::Thread(_)) {
            let percent = self.host(id).spec.steal_percent;
            work += steal::during(work, percent, &mut self.rng);
        }
        let queue = self.queue(id, stage);
        match then.class_on_wire() {
            Some(class) => {
                queue.push_past(work, Box::new(then), |queued| queued.class_on_wire() > Some(class))
            }
            None => queue.push(work, Box::new(then)),
        }
        self.serve(id, stage);
    }

    fn serve(&mut self, id: MachineId, stage: Stage) {
        let (now, host) = (self.elapsed(), self.hardware().host_of(id));
        let (host, machine) = (&mut self.hosts[host], &mut self.machines[id]);
        let process = machine.process.as_mut().expect("running");
        let (incarnation, runtime) = (process.incarnation, process.runtime.as_mut().expect("it has stages"));
        let server = match stage {
            Stage::Thread(_) => &mut host.cores,
            Stage::Disk(_) => &mut host.disk,
            Stage::Egress(_) => &mut host.egress,
            Stage::Ingress(_) => &mut host.ingress,
        };
        let mut schedule = |at: Duration, step| {
            let at = Time(START_TIME.0 + (at.as_nanos() as u64).div_ceil(1000));
            self.event_queue.add(at, SimEvent::Step { id, incarnation, step });
        };
        let busy_before = server.busy;
        let queue = runtime.queues.get_mut(&stage).expect("it was given work");
        if let Some(at) = queue.serve(now, server, &mut schedule) {
            schedule(at, Box::new(Step::Resume(stage)));
        }
        if let Stage::Thread(thread) = stage {
            machine.busy.add(thread, server.busy - busy_before);
        }
    }

    /// Has a step happen after a delay that uses no resource.
    pub(super) fn after(&mut self, delay: Duration, id: MachineId, step: Step) {
        self.event_queue.add(
            self.now + delay,
            SimEvent::Step { id, incarnation: self.incarnation(id), step: Box::new(step) },
        );
    }

    /// The diagram in the parent module shows these in order.
    pub(crate) fn step(&mut self, id: MachineId, step: Step) -> Verdict {
        match step {
            Step::Resume(stage) => {
                self.queue(id, stage).resume();
                self.serve(id, stage);
            }
            Step::TurnTaken { actions, credits, next_turn } => {
                return self.on_turn_taken(id, actions, credits, next_turn);
            }
            Step::JobDone { worker, step, given, work } => self.on_job_done(id, worker, *step, given, work),
            Step::Executor(event) => self.on_executor_event(id, self.incarnation(id), *event),
            Step::BatchProcessed(batch) => self.on_batch_processed(id, batch),
            Step::BatchWritten(batch) => self.on_batch_written(id, batch),
            Step::BatchSynced(batch) => self.finish_batch(id, batch.lane, batch.reports),
            Step::FrameWritten(frame) => self.on_frame_written(id, frame),
            Step::FrameSent(frame) => self.on_frame_sent(id, frame),
            Step::PieceReceived(stream) => self.on_piece_received(id, stream),
            Step::FrameReceived(frame) => self.on_frame_received(id, frame),
            Step::FrameRead(frame) => self.on_frame_read(id, frame),
            Step::Granted { stream, connection, bytes } => self.on_granted(id, stream, connection, bytes),
            Step::CallArrived(call) => self.on_call_arrived(id, call),
            Step::CallReceived(call) => self.on_call_received(id, call),
            Step::CallRead(call) => self.on_call_read(id, *call),
            Step::ReplyWritten(reply) => self.on_reply_written(id, reply),
            Step::Heartbeat(client) => self.on_heartbeat(id, client),
            Step::ReplySent(reply) => self.on_reply_sent(id, *reply),
        }
        Ok(())
    }
}
