//! Carries out the events. Every host acts on its own validators and its own proxy; the one that gathers
//! also speaks for the governors and operators, and says who the leader is.
//!
//! An event waits only for the earlier ones that it could depend on. What is done to a validator's processes
//! waits for what was done to them. What is asked of the ledger waits for that validator's earlier requests
//! and for the last call of a close, and such a call waits for all before it. So a request that is stuck
//! for want of a quorum never holds up the `start` that would bring the quorum back. An upgrade also waits, as the
//! runbook says, until this host's last one has left its validator ready.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_byzantine::Lie;
use epochal_checker::Fault;
use epochal_client::Client;
use epochal_protocol::{CertifiedCheckpoint, QuorumSignature, Refusal};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::clock::{Clock, SECOND};
use crate::coordinator::{Coordinator, Fact, Line};
use crate::fleet::Fleet;
use crate::governance::Governance;
use crate::homes::Homes;
use crate::meter::Meter;
use crate::plan::Plan;
use crate::probe::Probes;
use crate::proxy::Proxy;
use crate::records::Mark;
use crate::workload::{Action, Part};

/// How long an event, and so those after it, may wait to learn who leads.
const LEADER_LIMIT_US: i64 = 5 * SECOND;
const NO_LEADER: u64 = u64::MAX;
const READY_POLL: Duration = Duration::from_millis(100);

pub struct Director {
    pub plan: Arc<Plan>,
    pub clock: Clock,
    pub fleet: Arc<Fleet>,
    pub proxy: Arc<Proxy>,
    pub probes: Arc<Probes>,
    pub meter: Arc<Meter>,
    pub line: Arc<Line>,
    pub client: Client,
    /// What carries out changes of committee. Only the host that gathers the records has it.
    pub chair: Option<(Arc<Coordinator>, Governance)>,
    pub failures: Mutex<Vec<String>>,
}

type Done = Shared<BoxFuture<'static, ()>>;

/// The latest step in each order that must be kept.
#[derive(Default)]
struct Lanes {
    processes: BTreeMap<u32, Done>,
    requests: BTreeMap<u32, Done>,
    close: Option<Done>,
    upgrade: Option<Done>,
}

impl Director {
    /// `missed` events were due before this host came back, and only their lasting effects are made up.
    pub async fn run(self: &Arc<Self>, missed: usize) -> Vec<Mark> {
        let (mut lanes, mut marks) = (Lanes::default(), Vec::new());
        for (index, event) in self.plan.workload.events.iter().enumerate() {
            let action = event.action;
            if index < missed && matches!(action, Action::Wipe(_) | Action::Backup(_) | Action::Restore(_)) {
                continue;
            }
            self.clock.reach(event.at_us).await;
            let mut validators = event.whom.listed.clone();
            if event.whom.leader {
                let leader = self.leader(index, action).await;
                validators.extend(leader.filter(|leader| !event.whom.listed.contains(leader)));
            }
            let at_ms = self.clock.now() / 1000;
            if self.chair.is_some() {
                let whom: String = validators.iter().map(|validator| format!(" {validator}")).collect();
                eprintln!("{:6.1} s  {action}{whom}", at_ms as f64 / 1e3);
            }
            self.dispatch(index, action, &validators, &mut lanes);
            marks.push(Mark { at_ms, action: action.to_string(), validators, stake: action.stake() });
        }
        let steps = lanes.processes.into_values().chain(lanes.requests.into_values()).chain(lanes.close);
        if timeout(self.clock.until(self.plan.deadline_us() + SECOND), join_all(steps)).await.is_err() {
            self.fail("some events had not finished when the run ended".into());
        }
        marks
    }

    async fn leader(&self, index: usize, action: Action) -> Option<u32> {
        let limit = crate::clock::span(LEADER_LIMIT_US);
        if let Some((coordinator, _)) = &self.chair {
            let leader = timeout(limit, self.probes.leader(&self.client)).await;
            coordinator.post(Fact::Leader(index), leader.map_or(NO_LEADER, u64::from));
        }
        let answer = timeout(2 * limit, self.line.ask(Fact::Leader(index))).await;
        let leader = answer.ok().and_then(|answer| u32::try_from(answer.ok()?).ok());
        if leader.is_none() {
            self.fail(format!("`{action} leader` was not carried out: no validator named a leader"));
        }
        leader
    }

    fn dispatch(self: &Arc<Self>, index: usize, action: Action, validators: &[u32], lanes: &mut Lanes) {
        match action {
            Action::Isolate => {
                self.proxy.isolate(validators);
                self.note_once(Fault::Isolated(
                    validators.iter().map(|&cut| self.plan.node_key(cut)).collect(),
                ));
            }
            Action::Heal => {
                self.proxy.heal();
                self.note_once(Fault::Healed);
            }
            Action::CloseEpoch => {
                let earlier = std::mem::take(&mut lanes.requests).into_values().chain(lanes.close.take());
                let call = self.clone().call_close(index);
                lanes.close = Some(self.after(earlier, action.to_string(), call));
            }
            Action::SpareStake { stake } => {
                let motion = self.clone().spare(stake);
                lanes.close = Some(self.after(lanes.close.take(), action.to_string(), motion));
            }
            _ => validators.iter().for_each(|&validator| self.dispatch_to(validator, action, lanes)),
        }
    }

    fn dispatch_to(self: &Arc<Self>, validator: u32, action: Action, lanes: &mut Lanes) {
        let name = format!("{action} {validator}");
        if action.stake().is_some() || action == Action::Lie(Lie::Crowd) {
            let earlier = lanes.requests.remove(&validator).into_iter().chain(lanes.close.clone());
            let step = self.after(earlier, name.clone(), self.clone().request(validator, action));
            lanes.requests.insert(validator, step);
        }
        if self.fleet.parts(validator).any(|part| action.befalls(part)) {
            let is_rolling = matches!(action, Action::Upgrade { .. } | Action::Downgrade { .. });
            let earlier =
                lanes.processes.remove(&validator).into_iter().chain(lanes.upgrade.take_if(|_| is_rolling));
            let step = self.after(earlier, name, self.clone().handle(validator, action));
            if is_rolling {
                lanes.upgrade = Some(step.clone());
            }
            lanes.processes.insert(validator, step);
        }
    }

    fn after(
        self: &Arc<Self>,
        earlier: impl IntoIterator<Item = Done>,
        name: String,
        step: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Done {
        let (director, earlier) = (self.clone(), join_all(earlier));
        let task = tokio::spawn(async move {
            earlier.await;
            if let Err(error) = step.await {
                director.fail(format!("`{name}` failed: {error:#}"));
            }
        });
        task.map(drop).boxed().shared()
    }

    async fn call_close(self: Arc<Self>, index: usize) -> Result<()> {
        let Some((_, governance)) = &self.chair else { return Ok(()) };
        governance.call_close(index as u64).await
    }

    async fn spare(self: Arc<Self>, stake: u64) -> Result<()> {
        let Some((_, governance)) = &self.chair else { return Ok(()) };
        governance.spare(stake).await
    }

    async fn request(self: Arc<Self>, validator: u32, action: Action) -> Result<()> {
        let Some((coordinator, governance)) = &self.chair else { return Ok(()) };
        let asked = match action.stake() {
            Some(stake @ 1..) => {
                coordinator.post(Fact::Admitted(validator), governance.admit(validator).await?.0.into());
                governance.set_stake(validator, stake).await
            }
            Some(0) => governance.leave(validator).await,
            None => governance.add_observers(validator).await,
        };
        // A member that has gone may still be told to ask. The summary says what came of it.
        match asked {
            Err(error) if matches!(error.downcast_ref(), Some(Refusal::Evicted | Refusal::NotSeated)) => {
                eprintln!("`{action} {validator}`: {error:#}");
                Ok(())
            }
            asked => asked,
        }
    }

    async fn handle(self: Arc<Self>, validator: u32, action: Action) -> Result<()> {
        let fleet = &self.fleet;
        match action {
            Action::Kill(part) => fleet.kill(validator, part).await,
            Action::Join { .. } if !fleet.homes.exists(validator) => self.welcome(validator).await,
            Action::Start(_) if !fleet.homes.exists(validator) => Ok(()),
            Action::Start(part) => fleet.start(validator, part),
            Action::Join { .. } => fleet.start_all(validator),
            Action::Pause(part) => fleet.set_paused(validator, part, true).map(drop),
            Action::Resume(part) => fleet.set_paused(validator, part, false).map(drop),
            Action::Upgrade { down_ms } | Action::Downgrade { down_ms } => {
                ensure!(fleet.homes.exists(validator), "it has not joined");
                for part in Vec::from_iter(fleet.parts(validator).rev()) {
                    fleet.terminate(validator, part).await?;
                }
                sleep(Duration::from_millis(down_ms.into())).await;
                fleet.set_upgraded(validator, matches!(action, Action::Upgrade { .. }));
                fleet.start_all(validator)?;
                while !self.probes.of(validator).status().await.is_some_and(|status| status.serving) {
                    sleep(READY_POLL).await;
                }
                Ok(())
            }
            Action::SlowSyncs { part, delay_ms } => fleet.homes.slow_syncs(validator, part, delay_ms),
            Action::Lie(lie) => fleet.homes.lie(validator, lie),
            Action::Backup(part) => {
                // A copy of files that are changing is no state that the disk was ever in.
                let was_running = fleet.set_paused(validator, part, true)?;
                let copied = fleet.on_homes(move |homes| homes.back_up(validator, part)).await;
                fleet.set_paused(validator, part, !was_running).and(copied)
            }
            Action::Wipe(files) | Action::Restore(files) => {
                ensure!(!fleet.is_alive(validator, files.owner()), "it is running; kill it first");
                let replace = if action == Action::Wipe(files) { Homes::wipe } else { Homes::restore };
                let keeps_its_keys = fleet.on_homes(move |homes| {
                    let held = homes.voting_keys(validator, files.owner())?;
                    replace(homes, validator, files)?;
                    Ok(held.is_subset(&homes.voting_keys(validator, files.owner())?))
                });
                // Old files are no excuse for not voting, unless a half of a key has gone with the new ones.
                if !keeps_its_keys.await? {
                    fleet.note(Fault::LostKeys(self.plan.node_key(validator)));
                }
                Ok(())
            }
            Action::Leave
            | Action::Stake { .. }
            | Action::Isolate
            | Action::Heal
            | Action::CloseEpoch
            | Action::SpareStake { .. } => Ok(()),
        }
    }

    /// Starts a newcomer, once it is admitted, with an empty disk and the latest checkpoint.
    async fn welcome(&self, newcomer: u32) -> Result<()> {
        self.line.ask(Fact::Admitted(newcomer)).await?;
        let (network, limit) = (self.client.network(), self.clock.until(self.plan.deadline_us()));
        let known = network.light_client().committee().epoch();
        self.client.checkpoints(known, limit).await.context("no validator gave its checkpoints")?;
        let light_client = network.light_client();
        let genesis = || CertifiedCheckpoint {
            checkpoint: light_client.pinned().clone(),
            quorum: QuorumSignature::NONE,
        };
        let latest = light_client.heard().last().map_or_else(genesis, |heard| heard.as_ref().clone());
        self.fleet.on_homes(move |homes| homes.welcome(newcomer, &latest)).await?;
        self.fleet.start_all(newcomer)?;
        if self.fleet.homes.holds(newcomer, Part::Node) {
            tokio::spawn(self.meter.clone().time_join(newcomer));
        }
        Ok(())
    }

    /// Records a fault that every host carries out, so that it is listed only once.
    fn note_once(&self, fault: Fault) {
        if self.chair.is_some() {
            self.fleet.note(fault);
        }
    }

    fn fail(&self, failure: String) {
        eprintln!("{failure}");
        self.failures.lock().push(failure);
    }
}
