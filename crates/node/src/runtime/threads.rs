//! The threads that keep slow work off the replica's: the executor, its hashers and its page readers, workers for computation, one
//! thread for each lane of the store, a few for clients' reads, one for each archive, and one that scrubs the history. They
//! sleep when they have nothing to do, and if one fails the node stops.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use epochal_ledger::share_hashing_within_pool;
use epochal_protocol::BatchVerifier;
use epochal_replica::{
    Command, Event, Executor, ExecutorInput, ExecutorOutput, Fetch, HashJob, IdleWorkers, Job, JobStep, Lane,
    Requester, Task,
};
use epochal_storage::{Store, StoreError};
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};

use crate::runtime::clock::Clock;
use crate::runtime::contention::Contention;
use crate::runtime::inbox::{Inbox, Input};
use crate::runtime::queue::Queue;
use crate::runtime::scrub_pace::ScrubPace;
use crate::runtime::stagger::Stagger;
use crate::runtime::trust_saver::TrustSaver;
use crate::runtime::turns::Turns;
use crate::runtime::waiters::credential_of;
use crate::telemetry::stalls::Stalls;
use crate::{Error, Result, limits};

/// Page readers wait for the disk much of the time, so even one core has use for two. Each keeps many reads in flight.
const MIN_PAGE_READERS: usize = 2;
const MAX_PAGE_READERS: usize = 8;
/// While one hasher updates the tree, or waits for a helper that has lost its core, the other hashes the next block's leaves.
const HASHERS: usize = 2;

/// Owns those threads and their queues. Dropping it waits for them to finish what they were given, but for those that
/// may be waiting for an archive. What those do is safe to cut short, and they keep the home locked until they end.
pub struct Threads {
    inbox: Inbox,
    jobs: Arc<Queue<(Job, Instant)>>,
    executor: Arc<Queue<ExecutorInput>>,
    fetches: Arc<Queue<Fetch>>,
    hash_jobs: Arc<Queue<HashJob>>,
    lanes: BTreeMap<Lane, Arc<Queue<Task>>>,
    /// Clients' part of the read lane. Peers have the lane's own thread to themselves.
    client_reads: Arc<Turns<Task>>,
    /// Nothing is ever queued here. Closing it wakes the archives' threads.
    stop: Arc<Queue<()>>,
    stalls: Arc<Stalls>,
    lock: Arc<dyn Send + Sync>,
    /// Each thread, and whether it may wait for an archive.
    running: Vec<(JoinHandle<()>, bool)>,
}

impl Threads {
    /// Starts the threads.
    pub fn start(
        workers: usize,
        verifier: BatchVerifier,
        (store, trust_file): (Arc<Store>, Arc<TrustSaver>),
        inbox: Inbox,
        contention: Arc<Contention>,
        stalls: Arc<Stalls>,
        lock: Arc<dyn Send + Sync>,
    ) -> Result<Self> {
        let mut threads = Self {
            inbox,
            jobs: Arc::default(),
            executor: Arc::default(),
            fetches: Arc::default(),
            hash_jobs: Arc::default(),
            lanes: BTreeMap::new(),
            client_reads: Arc::default(),
            stop: Arc::default(),
            stalls,
            lock,
            running: Vec::new(),
        };
        for _ in 0..workers {
            let (jobs, contention) = (threads.jobs.clone(), contention.clone());
            threads.spawn("worker".into(), move |inbox| {
                while let Some((job, given)) = jobs.take() {
                    run_job(job, given, verifier, &jobs, &contention, inbox);
                }
                Ok(())
            })?;
        }
        let (inputs, fetches, hash_jobs) =
            (threads.executor.clone(), threads.fetches.clone(), threads.hash_jobs.clone());
        threads.spawn("executor".into(), move |inbox| {
            with_hashing_threads(workers, || run_executor(&inputs, &fetches, &hash_jobs, inbox))
        })?;
        for _ in 0..HASHERS {
            let (inputs, hash_jobs) = (threads.executor.clone(), threads.hash_jobs.clone());
            threads.spawn("hasher".into(), move |_| {
                with_hashing_threads(workers, || {
                    while let Some(job) = hash_jobs.take() {
                        inputs.push(ExecutorInput::Hashed(job.run()));
                    }
                })
            })?;
        }
        for reader in 0..workers.clamp(MIN_PAGE_READERS, MAX_PAGE_READERS) {
            let (inputs, fetches) = (threads.executor.clone(), threads.fetches.clone());
            // Half of the readers fill a cold cache first. Otherwise a backlog of blocks would keep it cold.
            let is_preferred = move |fetch: &Fetch| reader % 2 == 0 || fetch.is_warming();
            threads.spawn("pages".into(), move |_| {
                while let Some(fetch) = fetches.take_preferring(is_preferred) {
                    inputs.push(ExecutorInput::Fetched(fetch.run()));
                }
                Ok(())
            })?;
        }
        for lane in [Lane::Log, Lane::Read, Lane::Background] {
            let (store, tasks) = (store.clone(), threads.lanes.entry(lane).or_default().clone());
            let (name, stalls) = (format!("{lane:?}").to_lowercase(), threads.stalls.clone());
            let trust_file = (lane == Lane::Log).then(|| trust_file.clone());
            threads.spawn(name, move |inbox| {
                run_lane(&store, trust_file.as_deref(), lane, &tasks, &stalls, inbox)
            })?;
        }
        for _ in 0..limits::CLIENT_READERS {
            let (store, reads, stalls) =
                (store.clone(), threads.client_reads.clone(), threads.stalls.clone());
            threads.spawn("read".into(), move |inbox| run_client_reads(&store, &reads, &stalls, inbox))?;
        }
        for nth in 0..store.public_archives() {
            let (store, stop) = (store.clone(), threads.stop.clone());
            threads.spawn("public-archive".into(), move |_| run_public_archive(&store, nth, &stop))?;
        }
        let (scrubbed, stop) = (store.clone(), threads.stop.clone());
        threads.spawn("scrub".into(), move |_| run_scrub(&scrubbed, &stop))?;
        if store.has_archive() {
            let stop = threads.stop.clone();
            threads.spawn("archive".into(), move |_| run_archive(&store, &stop))?;
        }
        Ok(threads)
    }

    /// Queues a job. An urgent one goes ahead of all that are not.
    pub fn work(&self, job: Job) {
        queue_job(&self.jobs, job, Instant::now());
    }

    /// Queues commands for the executor.
    pub fn execute(&self, commands: Vec<Command>) {
        if !commands.is_empty() {
            self.executor.extend(commands.into_iter().map(ExecutorInput::Command));
        }
    }

    /// Gives each lane its tasks in one batch, so that they share one `fsync`.
    pub fn store(&self, mut tasks: Vec<Task>) {
        let credential = |task: &Task| match task {
            Task::FindReceipt { requester: call_id, .. }
            | Task::ProveEach { requester: call_id, .. }
            | Task::ReadEntries { requester: Requester::Client { call_id, .. }, .. }
            | Task::ReadCheckpoints { requester: Requester::Client { call_id, .. }, .. } => {
                Some(credential_of(*call_id))
            }
            _ => None,
        };
        let reads = tasks.extract_if(.., |task| credential(task).is_some());
        let reads = Vec::from_iter(reads.filter_map(|task| Some((credential(&task)?, task))));
        if !reads.is_empty() {
            self.stalls.on_work(Lane::Read);
            self.client_reads.extend(reads);
        }
        for (lane, queue) in &self.lanes {
            let batch: Vec<_> = tasks.extract_if(.., |task| task.lane() == *lane).collect();
            if !batch.is_empty() {
                self.stalls.on_work(*lane);
                queue.extend(batch);
            }
        }
    }

    /// A thread that fails or panics stops the node.
    fn spawn(
        &mut self,
        name: String,
        body: impl FnOnce(&Inbox) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (inbox, lock) = (self.inbox.clone(), self.lock.clone());
        let uses_archive = name == "read" || name == "scrub" || name.ends_with("archive");
        let thread = std::thread::Builder::new().name(name.clone()).spawn(move || {
            let _lock = lock;
            let ended = catch_unwind(AssertUnwindSafe(|| body(&inbox)));
            inbox.push(Input::Stop(
                ended.unwrap_or(Err(Error::Halted(format!("its {name} thread panicked")))),
            ));
        });
        self.running.push((thread.map_err(Error::System)?, uses_archive));
        Ok(())
    }
}

/// Runs `body` on this thread, as one of a pool whose others help it to hash large blocks. No two callers share a pool, because
/// a thread that waits for its helpers takes up any of the pool's work, and one block's hashing may wait for another's.
fn with_hashing_threads(workers: usize, body: impl FnOnce() + Send) -> Result<()> {
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(workers.div_ceil(limits::CORES_PER_HASHING_THREAD))
        .thread_name(|_| "hashing".into())
        .start_handler(|_| share_hashing_within_pool())
        .use_current_thread()
        .build()
        .map_err(|error| Error::System(std::io::Error::other(error)))?;
    share_hashing_within_pool();
    pool.install(body);
    Ok(())
}

fn queue_job(jobs: &Queue<(Job, Instant)>, job: Job, given: Instant) {
    let is_urgent = job.is_urgent();
    jobs.push_past((job, given), |(queued, _)| is_urgent && !queued.is_urgent());
}

/// Runs a job, and measures its wait for a processor: the time since it was queued, less the CPU time that it used. If
/// it splits, this worker keeps one part and queues the others, and each inherits the wait so far.
fn run_job(
    job: Job,
    given: Instant,
    verifier: BatchVerifier,
    jobs: &Queue<(Job, Instant)>,
    contention: &Contention,
    inbox: &Inbox,
) {
    let spent = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let before = spent();
    let idle = IdleWorkers { count: jobs.idle_takers(), are_contended: contention.is_high(Instant::now()) };
    let step = job.step(verifier, idle);
    let waiting_since = given + spent().saturating_sub(before);
    contention.record(waiting_since.elapsed(), Instant::now());
    match step {
        JobStep::Done(mut job_result) => {
            job_result.waited = waiting_since.elapsed();
            inbox.push(Input::Event(Event::JobDone(job_result)));
        }
        JobStep::Split(mut parts) => {
            let own = parts.pop().expect("a job splits into several");
            parts.into_iter().for_each(|part| queue_job(jobs, part, waiting_since));
            run_job(own, waiting_since, verifier, jobs, contention, inbox);
        }
        JobStep::PartDone => {}
    }
}

/// Work that is left when the node stops is dropped, since the log has all that a restart needs.
fn run_executor(
    inputs: &Queue<ExecutorInput>,
    fetches: &Queue<Fetch>,
    hash_jobs: &Queue<HashJob>,
    inbox: &Inbox,
) {
    let (mut executor, mut clock) = (Executor::default(), Clock::start());
    while !inputs.is_closed() {
        inputs
            .take_all(executor.is_busy().then(Instant::now))
            .into_iter()
            .for_each(|input| executor.handle(input));
        let mut reports = Vec::new();
        for output in executor.advance(clock.now()) {
            match output {
                ExecutorOutput::Report(report) => reports.push(Input::Event(Event::Report(report))),
                ExecutorOutput::Hash(job) => hash_jobs.push(job),
                ExecutorOutput::Fetch(fetch) => {
                    let is_urgent = fetch.is_urgent();
                    fetches.push_past(fetch, |queued| is_urgent && !queued.is_urgent());
                }
            }
        }
        if !reports.is_empty() {
            inbox.extend(reports);
        }
    }
}

fn run_lane(
    store: &Store,
    trust_file: Option<&TrustSaver>,
    lane: Lane,
    tasks: &Queue<Task>,
    stalls: &Stalls,
    inbox: &Inbox,
) -> Result<()> {
    loop {
        let batch = tasks.take_all((lane == Lane::Background).then(|| Instant::now() + limits::UPKEEP));
        if batch.is_empty() && tasks.is_closed() {
            return Ok(());
        }
        stalls.on_progress(lane);
        let report = |task_result| {
            stalls.on_progress(lane);
            inbox.push(Input::Event(Event::TaskDone(task_result)));
        };
        trust_file.into_iter().for_each(TrustSaver::save);
        store.run(lane, batch, report).map_err(Error::DiskFailed)?;
        stalls.on_idle(lane);
    }
}

fn run_scrub(store: &Store, stop: &Queue<()>) -> Result<()> {
    let (mut pace, mut next_search) = (ScrubPace::default(), Instant::now());
    while !stop.is_closed() {
        let mut is_protecting = false;
        for _ in 0..ScrubPace::steps_of_parity(store.parity_backlog()) {
            is_protecting = store.protect().map_err(Error::DiskFailed)?;
        }
        let is_busy = store.reread().map_err(Error::DiskFailed)? || is_protecting;
        if !is_busy {
            pace = ScrubPace::default();
        }
        if !pace.is_at_full_speed() && Instant::now() >= next_search {
            store.scrub().map_err(Error::DiskFailed)?;
            next_search = Instant::now() + limits::UPKEEP;
        }
        stop.take_all(Some(Instant::now() + if is_busy { pace.next_pause() } else { limits::UPKEEP }));
    }
    Ok(())
}

fn run_client_reads(store: &Store, reads: &Turns<Task>, stalls: &Stalls, inbox: &Inbox) -> Result<()> {
    let report = |task_result| {
        stalls.on_progress(Lane::Read);
        inbox.push(Input::Event(Event::TaskDone(task_result)));
    };
    while let Some(is_busy) = reads.take(|batch| store.run(Lane::Read, batch, report)) {
        if !is_busy.map_err(Error::DiskFailed)? {
            stalls.on_idle(Lane::Read);
        }
    }
    Ok(())
}

/// An archive that fails costs only disk space, so the node goes on.
fn run_archive(store: &Store, stop: &Queue<()>) -> Result<()> {
    let mut stagger = Stagger::new(Instant::now());
    while !stop.is_closed() {
        if let Some(delay) = stagger.delay(store.archive_lag(), Instant::now(), crate::rng().random()) {
            stop.take_all(Some(Instant::now() + delay));
            continue;
        }
        let rest = match store.archive() {
            Ok(true) => continue,
            Ok(false) => limits::UPKEEP,
            Err(error @ StoreError::Archive(_)) => {
                tracing::warn!(%error, "nothing more is archived or pruned until it works again");
                limits::ARCHIVE_RETRY
            }
            Err(error) => return Err(Error::DiskFailed(error)),
        };
        stop.take_all(Some(Instant::now() + rest));
    }
    Ok(())
}

/// The store absorbs the failures of public archives, so an error here is the local disk's.
fn run_public_archive(store: &Store, nth: usize, stop: &Queue<()>) -> Result<()> {
    while !stop.is_closed() {
        if !store.tend_public_archive(nth).map_err(Error::DiskFailed)? {
            stop.take_all(Some(Instant::now() + limits::UPKEEP));
        }
    }
    Ok(())
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.jobs.close();
        self.executor.close();
        self.fetches.close();
        self.hash_jobs.close();
        self.stop.close();
        self.client_reads.close();
        self.lanes.values().for_each(|tasks| tasks.close());
        let given_up = Instant::now() + limits::ARCHIVE_SHUTDOWN;
        for (thread, uses_archive) in self.running.drain(..) {
            while uses_archive && !thread.is_finished() && Instant::now() < given_up {
                std::thread::sleep(limits::ARCHIVE_SHUTDOWN / 500);
            }
            if !uses_archive || thread.is_finished() {
                _ = thread.join();
            }
        }
    }
}
