//! A node's executor thread, its page readers and a hasher.
//!
//! A turn is run when the thread takes it up, and its outputs are held back until its time has been served. The
//! replica goes on meanwhile, so roll-backs, handovers and crashes all meet blocks that are still being executed.

use std::time::Duration;

use epochal_protocol::meter;
use epochal_replica::{Event, Executor, ExecutorInput, ExecutorOutput, Fetch, HashJob, Hashed};

use crate::world::SimEvent;
use crate::{MachineId, World};

/// The executor of one running node, and what waits for it.
#[derive(Default)]
pub(crate) struct ExecutorThread {
    executor: Executor,
    inputs: Vec<ExecutorInput>,
    is_in_turn: bool,
}

/// Something that happens to a node's executor.
pub(crate) enum ExecutorEvent {
    TurnTaken(Vec<ExecutorOutput>),
    /// A page reader gets to this fetch. The file may have changed since it was issued.
    Read(Fetch),
    /// A hasher gets to this job, which the executor may have done itself by now.
    Hash(HashJob),
    /// A hasher has served the time of its job.
    Hashed(Hashed),
}

impl World {
    fn executor_thread(&mut self, id: MachineId) -> &mut ExecutorThread {
        &mut self.machines[id].process.as_mut().expect("running").executor
    }

    /// Queues an input, which the executor takes once it has been [fed](Self::feed_executor).
    pub(crate) fn give_executor(&mut self, id: MachineId, input: ExecutorInput) {
        self.executor_thread(id).inputs.push(input);
    }

    /// Starts the executor's next turn, if it has work and is not in one.
    pub(crate) fn feed_executor(&mut self, id: MachineId) {
        let now = self.clock(id);
        let Some(process) = &mut self.machines[id].process else { return };
        let (incarnation, ExecutorThread { executor, inputs, is_in_turn }) =
            (process.incarnation, &mut process.executor);
        if *is_in_turn || (inputs.is_empty() && !executor.is_busy()) {
            return;
        }
        *is_in_turn = true;
        let (outputs, noted) = meter::measure(|| {
            inputs.drain(..).for_each(|input| executor.handle(input));
            executor.advance(now)
        });
        let event = Box::new(ExecutorEvent::TurnTaken(outputs));
        if self.plan.hardware.is_some() {
            return self.spend_executor_turn(id, &noted, event);
        }
        let done = self.now + self.draw_execution_time() + self.machines[id].execution_delay;
        self.event_queue.add(done, SimEvent::Executor { id, incarnation, event });
    }

    fn start_hashing(&mut self, id: MachineId, incarnation: u64, job: HashJob) {
        if self.plan.hardware.is_some() {
            let (hashed, noted) = meter::measure(|| job.run());
            return self.spend_hashing(id, &noted, Box::new(ExecutorEvent::Hashed(hashed)));
        }
        let (taken, event) = (self.now + self.draw_execution_time(), Box::new(ExecutorEvent::Hash(job)));
        self.event_queue.add(taken, SimEvent::Executor { id, incarnation, event });
    }

    fn draw_execution_time(&mut self) -> Duration {
        let is_stall = self.rng.percent(self.plan.execution_stalls);
        self.rng.about(if is_stall {
            Duration::from_millis(self.plan.tuning.timeout_ms) / 4
        } else {
            self.plan.execution
        })
    }

    pub(crate) fn on_executor_event(&mut self, id: MachineId, incarnation: u64, event: ExecutorEvent) {
        match event {
            ExecutorEvent::TurnTaken(outputs) => {
                self.executor_thread(id).is_in_turn = false;
                for output in outputs {
                    match output {
                        ExecutorOutput::Report(report) => self.post(id, incarnation, Event::Report(report)),
                        ExecutorOutput::Hash(job) => self.start_hashing(id, incarnation, job),
                        ExecutorOutput::Fetch(fetch) => {
                            let delay = self.rng.about(self.plan.execution) + self.machines[id].page_delay;
                            let event = Box::new(ExecutorEvent::Read(fetch));
                            self.event_queue
                                .add(self.now + delay, SimEvent::Executor { id, incarnation, event });
                        }
                    }
                }
            }
            ExecutorEvent::Read(fetch) => {
                self.coverage.note("fetched pages ahead");
                self.give_executor(id, ExecutorInput::Fetched(fetch.run()));
            }
            ExecutorEvent::Hash(job) => self.give_executor(id, ExecutorInput::Hashed(job.run())),
            ExecutorEvent::Hashed(hashed) => self.give_executor(id, ExecutorInput::Hashed(hashed)),
        }
        self.feed_executor(id);
    }

    /// Adds this much to every turn of a machine's executor. The plan must have no hardware.
    pub fn delay_execution(&mut self, id: MachineId, delay: Duration) {
        self.machines[id].execution_delay = delay;
    }

    /// Adds this much to every fetch of a machine's page readers.
    pub fn delay_page_reads(&mut self, id: MachineId, delay: Duration) {
        self.machines[id].page_delay = delay;
    }
}
