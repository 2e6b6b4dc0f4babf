//! The processes that one host runs: its validators' nodes, and their cosigners or those of another host's.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_checker::Fault;
use epochal_protocol::Time;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::Signal;

use crate::clock::wall_time;
use crate::homes::Homes;
use crate::plan::Plan;
use crate::process;
use crate::records::Presence;
use crate::workload::Part;

pub struct Fleet {
    plan: Arc<Plan>,
    pub homes: Homes,
    logs: PathBuf,
    pairs: BTreeMap<u32, Mutex<Pair>>,
    faults: Mutex<Vec<(Time, Fault)>>,
    presence: Mutex<Vec<Presence>>,
}

/// One validator's processes. The slot of one that runs on another host stays empty.
#[derive(Default)]
struct Pair {
    node: Slot,
    cosigner: Slot,
    is_upgraded: bool,
}

#[derive(Default)]
struct Slot {
    child: Option<Child>,
    paused: bool,
    gauge: Gauge,
    /// The part of the gauge's CPU time that earlier processes used.
    earlier_cpu: Duration,
}

/// What the processes of a node, or of a cosigner, have used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    pub running: bool,
    pub starts: u32,
    pub cpu: Duration,
    pub peak_anonymous_kib: u64,
}

impl Pair {
    fn slot(&mut self, part: Part) -> &mut Slot {
        match part {
            Part::Node => &mut self.node,
            Part::Cosigner => &mut self.cosigner,
        }
    }
}

impl Slot {
    fn is_running(&self) -> bool {
        self.child.is_some() && !self.paused
    }

    fn sample(&mut self) {
        self.gauge.running = self.is_running();
        let Some(pid) = self.child.as_ref().map(Child::id) else { return };
        let gauge = &mut self.gauge;
        gauge.cpu = process::cpu_time(pid).map_or(gauge.cpu, |cpu| self.earlier_cpu + cpu);
        gauge.peak_anonymous_kib = gauge.peak_anonymous_kib.max(process::anonymous_kib(pid).unwrap_or(0));
    }
}

impl Fleet {
    pub fn new(plan: Arc<Plan>, homes: Homes, out: &Path) -> Self {
        let is_here = |&validator: &u32| Part::BOTH.into_iter().any(|part| homes.holds(validator, part));
        let pairs = plan.layout.validators().filter(is_here).map(|it| (it, Mutex::default())).collect();
        let (faults, presence) = Default::default();
        Self { pairs, plan, homes, logs: out.join("logs"), faults, presence }
    }

    /// The validators whose nodes run here.
    pub fn validators(&self) -> impl Iterator<Item = u32> {
        self.tenants().filter(|&validator| self.homes.holds(validator, Part::Node))
    }

    /// The validators with any process here.
    pub fn tenants(&self) -> impl Iterator<Item = u32> {
        self.pairs.keys().copied()
    }

    /// A validator's processes that run here, in the order in which they are started.
    pub fn parts(&self, validator: u32) -> impl DoubleEndedIterator<Item = Part> {
        Part::BOTH.into_iter().filter(move |&part| self.homes.holds(validator, part))
    }

    pub fn logs(&self) -> &Path {
        &self.logs
    }

    fn log_of(&self, validator: u32, part: Part) -> PathBuf {
        self.logs.join(format!("{part}-{validator}.log"))
    }

    fn pair(&self, validator: u32) -> MutexGuard<'_, Pair> {
        self.pairs[&validator].lock()
    }

    /// Whether it has a process, paused or not.
    pub fn is_alive(&self, validator: u32, part: Part) -> bool {
        self.pid(validator, part).is_some()
    }

    pub fn pid(&self, validator: u32, part: Part) -> Option<u32> {
        self.pair(validator).slot(part).child.as_ref().map(Child::id)
    }

    pub fn start(&self, validator: u32, part: Part) -> Result<()> {
        let mut pair = self.pair(validator);
        let command = self.homes.command(validator, part, pair.is_upgraded);
        let slot = pair.slot(part);
        if slot.child.is_none() {
            let environment = self.homes.environment(validator, part);
            slot.child = Some(process::spawn_tied(&command, environment, &self.log_of(validator, part))?);
            (slot.paused, slot.earlier_cpu) = (false, slot.gauge.cpu);
            slot.gauge.starts += 1;
            self.note_presence(validator, part, true);
        }
        Ok(())
    }

    /// Starts those of its processes that run here.
    pub fn start_all(&self, validator: u32) -> Result<()> {
        self.parts(validator).try_for_each(|part| self.start(validator, part))
    }

    /// Signals at once, and ends when the process has let go of its ports and files.
    pub async fn kill(&self, validator: u32, part: Part) -> Result<()> {
        let Some(mut child) = self.take(validator, part) else { return Ok(()) };
        child.kill()?;
        tokio::task::spawn_blocking(move || child.wait()).await??;
        Ok(())
    }

    /// Stops a process as its operator would, with SIGTERM, and demands that it exits cleanly.
    pub async fn terminate(&self, validator: u32, part: Part) -> Result<()> {
        self.set_paused(validator, part, false)?;
        if let Some(mut child) = self.take(validator, part) {
            process::signal(&child, Signal::TERM)?;
            let status = tokio::task::spawn_blocking(move || child.wait()).await??;
            ensure!(status.success(), "the {part} ended with {status}: {}", self.last_words(validator, part));
        }
        Ok(())
    }

    /// Chooses the binary for the validator's later starts.
    pub fn set_upgraded(&self, validator: u32, is_upgraded: bool) {
        self.pair(validator).is_upgraded = is_upgraded;
    }

    /// Takes a process that is about to be ended.
    fn take(&self, validator: u32, part: Part) -> Option<Child> {
        self.gauge(validator, part);
        self.pair(validator).slot(part).child.take().inspect(|_| self.note_presence(validator, part, false))
    }

    /// Returns whether that changed anything.
    pub fn set_paused(&self, validator: u32, part: Part, paused: bool) -> Result<bool> {
        let mut pair = self.pair(validator);
        let slot = pair.slot(part);
        let Some(child) = slot.child.as_ref().filter(|_| slot.paused != paused) else { return Ok(false) };
        process::signal(child, if paused { Signal::STOP } else { Signal::CONT })?;
        slot.paused = paused;
        self.note_presence(validator, part, !paused);
        Ok(true)
    }

    /// Reads a process's gauge, and notices if it has crashed.
    pub fn gauge(&self, validator: u32, part: Part) -> Gauge {
        let mut pair = self.pair(validator);
        let slot = pair.slot(part);
        slot.sample();
        if let Some(status) = slot.child.as_mut().and_then(|child| child.try_wait().ok().flatten()) {
            slot.child = None;
            let how = format!("{part} {validator} ended with {status}: {}", self.last_words(validator, part));
            eprintln!("{how}");
            self.note_presence(validator, part, false);
            self.note(Fault::Crashed { node: self.plan.node_key(validator), how });
        }
        slot.gauge
    }

    /// All that its processes have printed.
    pub fn log(&self, validator: u32, part: Part) -> String {
        String::from_utf8_lossy(&std::fs::read(self.log_of(validator, part)).unwrap_or_default()).into_owned()
    }

    /// The last lines that a process printed.
    pub fn last_words(&self, validator: u32, part: Part) -> String {
        let log = self.log(validator, part);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join(" / ")
    }

    fn note_presence(&self, validator: u32, part: Part, is_running: bool) {
        self.presence.lock().push(Presence { at: wall_time(), validator, part, is_running });
    }

    pub fn presence(&self) -> Vec<Presence> {
        self.presence.lock().clone()
    }

    pub fn note(&self, fault: Fault) {
        self.faults.lock().push((wall_time(), fault));
    }

    pub fn faults(&self) -> Vec<(Time, Fault)> {
        self.faults.lock().clone()
    }

    /// Does slow work on the homes, off the main thread.
    pub async fn on_homes<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Homes) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let fleet = self.clone();
        tokio::task::spawn_blocking(move || work(&fleet.homes)).await.context("the lab is stopping")?
    }

    pub fn stop_all(&self) {
        let both = |pair: &Mutex<Pair>| Part::BOTH.map(|part| pair.lock().slot(part).child.take());
        let mut children: Vec<_> = self.pairs.values().flat_map(both).flatten().collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}
