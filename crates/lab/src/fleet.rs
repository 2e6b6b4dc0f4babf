//! The processes of one host's validators.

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

pub struct Fleet {
    plan: Arc<Plan>,
    pub homes: Homes,
    logs: PathBuf,
    slots: BTreeMap<u32, Mutex<Slot>>,
    faults: Mutex<Vec<(Time, Fault)>>,
}

#[derive(Default)]
struct Slot {
    child: Option<Child>,
    paused: bool,
    is_upgraded: bool,
    gauge: Gauge,
    /// The part of the gauge's CPU time that earlier processes used.
    earlier_cpu: Duration,
}

/// What a validator's processes have used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    pub running: bool,
    pub starts: u32,
    pub cpu: Duration,
    pub peak_anonymous_kib: u64,
}

impl Slot {
    fn sample(&mut self) {
        self.gauge.running = self.child.is_some() && !self.paused;
        let Some(pid) = self.child.as_ref().map(Child::id) else { return };
        let gauge = &mut self.gauge;
        gauge.cpu = process::cpu_time(pid).map_or(gauge.cpu, |cpu| self.earlier_cpu + cpu);
        gauge.peak_anonymous_kib = gauge.peak_anonymous_kib.max(process::anonymous_kib(pid).unwrap_or(0));
    }
}

impl Fleet {
    pub fn new(plan: Arc<Plan>, homes: Homes, host: usize, out: &Path) -> Self {
        let slots =
            plan.layout.validators_on(host).into_iter().map(|validator| (validator, Mutex::default()));
        Self { slots: slots.collect(), plan, homes, logs: out.join("logs"), faults: Mutex::default() }
    }

    pub fn validators(&self) -> impl Iterator<Item = u32> {
        self.slots.keys().copied()
    }

    pub fn holds(&self, validator: u32) -> bool {
        self.slots.contains_key(&validator)
    }

    pub fn logs(&self) -> &Path {
        &self.logs
    }

    fn log_of(&self, validator: u32) -> PathBuf {
        self.logs.join(format!("validator-{validator}.log"))
    }

    fn slot(&self, validator: u32) -> MutexGuard<'_, Slot> {
        self.slots[&validator].lock()
    }

    /// Whether it has a process, paused or not.
    pub fn is_alive(&self, validator: u32) -> bool {
        self.slot(validator).child.is_some()
    }

    pub fn start(&self, validator: u32) -> Result<()> {
        let mut slot = self.slot(validator);
        if slot.child.is_none() {
            let command = self.homes.command(validator, slot.is_upgraded);
            slot.child = Some(process::spawn_tied(&command, &self.log_of(validator))?);
            (slot.paused, slot.earlier_cpu) = (false, slot.gauge.cpu);
            slot.gauge.starts += 1;
            self.note(Fault::Up(self.plan.node_key(validator)));
        }
        Ok(())
    }

    /// Signals at once, and ends when the process has let go of its ports and files.
    pub async fn kill(&self, validator: u32) -> Result<()> {
        let Some(mut child) = self.take(validator) else { return Ok(()) };
        child.kill()?;
        self.note(Fault::Down(self.plan.node_key(validator)));
        tokio::task::spawn_blocking(move || child.wait()).await??;
        Ok(())
    }

    /// Stops a validator as its operator would, with SIGTERM, and demands that it exits cleanly.
    pub async fn terminate(&self, validator: u32) -> Result<()> {
        self.set_paused(validator, false)?;
        if let Some(mut child) = self.take(validator) {
            process::signal(&child, Signal::TERM)?;
            self.note(Fault::Down(self.plan.node_key(validator)));
            let status = tokio::task::spawn_blocking(move || child.wait()).await??;
            ensure!(status.success(), "it ended with {status}: {}", self.last_words(validator));
        }
        Ok(())
    }

    /// Chooses the binary for the validator's later starts.
    pub fn set_upgraded(&self, validator: u32, is_upgraded: bool) {
        self.slot(validator).is_upgraded = is_upgraded;
    }

    fn take(&self, validator: u32) -> Option<Child> {
        self.gauge(validator);
        self.slot(validator).child.take()
    }

    /// Returns whether that changed anything.
    pub fn set_paused(&self, validator: u32, paused: bool) -> Result<bool> {
        let mut slot = self.slot(validator);
        let Some(child) = slot.child.as_ref().filter(|_| slot.paused != paused) else { return Ok(false) };
        process::signal(child, if paused { Signal::STOP } else { Signal::CONT })?;
        slot.paused = paused;
        let node = self.plan.node_key(validator);
        self.note(if paused { Fault::Down(node) } else { Fault::Up(node) });
        Ok(true)
    }

    /// Reads a validator's gauge, and notices if it has crashed.
    pub fn gauge(&self, validator: u32) -> Gauge {
        let mut slot = self.slot(validator);
        slot.sample();
        if let Some(status) = slot.child.as_mut().and_then(|child| child.try_wait().ok().flatten()) {
            slot.child = None;
            let how = format!("validator {validator} ended with {status}: {}", self.last_words(validator));
            eprintln!("{how}");
            self.note(Fault::Crashed { node: self.plan.node_key(validator), how });
        }
        slot.gauge
    }

    fn last_words(&self, validator: u32) -> String {
        let log = std::fs::read(self.log_of(validator)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join(" / ")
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
        let mut children: Vec<_> = self.slots.values().filter_map(|slot| slot.lock().child.take()).collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}
