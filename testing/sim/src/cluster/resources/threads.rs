//! The ordering thread, the executor, the workers and the lanes.

use std::time::Duration;

use epochal_protocol::meter::{self, Usage};
use epochal_protocol::{BatchVerifier, Time};
use epochal_replica::{Action, Event, IdleWorkers, Job, JobStep, Lane, TaskResult};
use epochal_storage::FaultyDisk;

use super::runtime::{Batch, Held, Stage, Step, Thread};
use crate::cluster::executor::ExecutorEvent;
use crate::{MachineId, Verdict, World};

/// What a machine's disks have done so far.
#[derive(Clone, Copy)]
pub(crate) struct DiskCounters {
    bytes: u64,
    /// Those of the data disk, and of the keys disk.
    syncs: [u64; 2],
}

impl DiskCounters {
    pub(crate) fn of(data: &FaultyDisk, keys: &FaultyDisk) -> Self {
        Self { bytes: data.bytes_moved() + keys.bytes_moved(), syncs: [data.syncs(), keys.syncs()] }
    }
}

impl World {
    /// Keeps the ordering thread busy with a turn that has been run. Its actions leave when it ends, as in the node.
    pub(crate) fn spend_turn(
        &mut self,
        id: MachineId,
        intake: Duration,
        noted: &[Usage],
        actions: Vec<Action>,
        next_turn: Time,
    ) {
        let cost = intake + self.costs().of_usage(noted) + self.costs().of_actions(&actions);
        let runtime = self.runtime(id);
        runtime.is_in_turn = true;
        let credits = std::mem::take(&mut runtime.credits);
        self.run_on(id, Thread::Ordering, cost, Step::TurnTaken { actions, credits, next_turn });
    }

    pub(super) fn on_turn_taken(
        &mut self,
        id: MachineId,
        actions: Vec<Action>,
        credits: Vec<Held>,
        next_turn: Time,
    ) -> Verdict {
        self.runtime(id).is_in_turn = false;
        let next_turn = next_turn.min(self.settle_credit(id, credits)?);
        let next_turn = if self.has_events(id) { self.now } else { next_turn.max(self.now) };
        self.end_turn(id, actions, next_turn)
    }

    /// Keeps the executor's thread busy with a turn that has been run.
    pub(crate) fn spend_executor_turn(&mut self, id: MachineId, noted: &[Usage], then: Box<ExecutorEvent>) {
        let cost = self.costs().event + self.costs().of_usage(noted);
        self.run_on(id, Thread::Executor, cost, Step::Executor(then));
    }

    /// Keeps the hasher busy with a job that has been run.
    pub(crate) fn spend_hashing(&mut self, id: MachineId, noted: &[Usage], then: Box<ExecutorEvent>) {
        let cost = self.costs().event + self.costs().of_usage(noted);
        self.run_on(id, Thread::Hasher, cost, Step::Executor(then));
    }

    /// A job that a vote waits for passes the others, as in the node.
    pub(crate) fn queue_job(&mut self, id: MachineId, job: Job) {
        self.queue_job_since(id, job, self.now);
    }

    fn queue_job_since(&mut self, id: MachineId, job: Job, given: Time) {
        let jobs = &mut self.runtime(id).jobs;
        let passed = jobs.iter().position(|(queued, _)| job.is_urgent() && !queued.is_urgent());
        jobs.insert(passed.unwrap_or(jobs.len()), (job, given));
        self.start_job(id);
    }

    fn start_job(&mut self, id: MachineId) {
        let runtime = self.runtime(id);
        let Some(&worker) = runtime.idle_workers.last() else { return };
        let Some((job, given)) = runtime.jobs.pop_front() else { return };
        runtime.idle_workers.pop();
        let count = runtime.idle_workers.len().saturating_sub(runtime.jobs.len());
        let idle = IdleWorkers { count, are_contended: false };
        let (step, noted) = meter::measure(|| job.step(BatchVerifier::Portable, idle));
        let thread = Thread::Worker(worker);
        let work = self.charge(id, thread, self.costs().event + self.costs().of_usage(&noted));
        let done = Step::JobDone { worker, step: Box::new(step), given, work };
        self.enqueue(id, Stage::Thread(thread), work, done);
    }

    pub(super) fn on_job_done(
        &mut self,
        id: MachineId,
        worker: usize,
        step: JobStep,
        given: Time,
        work: Duration,
    ) {
        self.runtime(id).idle_workers.push(worker);
        let waiting_since = given + work;
        match step {
            JobStep::Done(mut job_result) => {
                job_result.waited = self.now - waiting_since;
                self.post(id, self.incarnation(id), Event::JobDone(job_result));
            }
            JobStep::Split(parts) => {
                parts.into_iter().for_each(|part| self.queue_job_since(id, part, waiting_since))
            }
            JobStep::PartDone => {}
        }
        self.start_job(id);
    }

    /// Keeps a lane busy with a batch that has been run, for as long as its bytes and syncs would take.
    pub(crate) fn spend_batch(
        &mut self,
        id: MachineId,
        lane: Lane,
        before: DiskCounters,
        noted: &[Usage],
        reports: Vec<TaskResult>,
    ) {
        let after = DiskCounters::of(&self.machines[id].data, &self.machines[id].keys);
        let [data, keys] = [0, 1].map(|disk| (after.syncs[disk] - before.syncs[disk]) as u32);
        // A record is synced beside the log, unless a keyring is saved too.
        let (bytes, syncs) =
            (after.bytes - before.bytes, if keys == 1 { data.max(keys) } else { data + keys });
        let costs = self.costs();
        let cost = costs.of_usage(noted) + costs.sync * syncs + costs.disk_kib * bytes.div_ceil(1024) as u32;
        self.run_on(
            id,
            Thread::Lane(lane),
            cost,
            Step::BatchProcessed(Batch { lane, bytes, syncs, reports }),
        );
    }

    pub(super) fn on_batch_processed(&mut self, id: MachineId, batch: Batch) {
        let work = Duration::from_nanos(1000 * batch.bytes / u64::from(self.host(id).spec.disk_mb));
        self.enqueue(
            id,
            Stage::Disk(batch.lane),
            work * self.machines[id].slowness,
            Step::BatchWritten(batch),
        );
    }

    /// The syncs of different lanes and nodes overlap, as they do on a solid-state disk.
    pub(super) fn on_batch_written(&mut self, id: MachineId, batch: Batch) {
        let mean = self.host(id).spec.sync * self.machines[id].slowness;
        let syncing = (0..batch.syncs).map(|_| self.rng.about(mean) + self.machines[id].sync_delay).sum();
        self.after(syncing, id, Step::BatchSynced(batch));
    }
}
