//! Takes one host through a run: set up, meet the others, offer load and carry out events, export the
//! logs, hand in the records.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochal_checker::{Export, Log, Reading};
use epochal_client::{Client, Network};
use epochal_protocol::{AccountId, Checkpoint, LightClient, Position, Time, state_tree};
use futures_util::future::{OptionFuture, join_all};
use futures_util::{StreamExt, stream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use crate::clock::{Clock, SECOND, span, wall_time};
use crate::coordinator::{Coordinator, Fact, Line, Note};
use crate::director::Director;
use crate::fleet::Fleet;
use crate::governance::Governance;
use crate::homes::Homes;
use crate::load::{self, Load};
use crate::meter::Meter;
use crate::options::Machine;
use crate::plan::{Holder, Plan};
use crate::probe::Probes;
use crate::proxy::Proxy;
use crate::records::{self, Gathered, HostRecord, Mark, Records};
use crate::rude::Flood;
use crate::unfinished::Unfinished;
use crate::workload::{Action, Call, Part};
use crate::{access, export, lying, process, results, scrape, settlement, tracer};

/// How long hosts wait for one another to be ready.
pub const SETUP_LIMIT: Duration = Duration::from_secs(600);
/// How long the lab waits while no more validators get ready, when they have no other host to wait for.
const READY_LIMIT: Duration = Duration::from_secs(120);
/// How long a close that was called late in the run is waited for.
const CLOSE_LIMIT: Duration = Duration::from_secs(10);
/// How long the host that gathers waits for a host that should have drained, before it goes on without.
const STRAGGLER_LIMIT: Duration = Duration::from_secs(30);
const LEARNING_LIMIT: Duration = Duration::from_secs(5);
const EXPORT_LIMIT: Duration = Duration::from_secs(600);
/// A validator with no seat need not follow the log, so little time is spent waiting for it to.
const UNSEATED_PATIENCE: Duration = Duration::from_secs(2);
const AUDIT_LIMIT: Duration = Duration::from_secs(20);
const RUDE_THREADS: usize = 4;
/// With `--two-phase`, so many of the accounts after those of genesis are read back too, and the three supplies.
const AUDITED_NEW_ACCOUNTS: usize = 64;
/// How many of the validators that never got ready are described.
const DESCRIBED: usize = 3;
const POLL: Duration = Duration::from_millis(50);

struct Host<'a> {
    out: &'a Path,
    unfinished: &'a Unfinished,
    /// Set when the clock is, if this host has clients.
    offering: OnceLock<(Arc<Load>, Clock)>,
    plan: Arc<Plan>,
    index: usize,
    fleet: Arc<Fleet>,
    proxy: Arc<Proxy>,
    probes: Arc<Probes>,
    line: Arc<Line>,
    /// The clients' threads, apart from the main thread, which keeps time for the events.
    clients: Vec<Handle>,
    /// The rude clients' threads, so that they take no turns from the polite ones.
    rude: Handle,
    /// Runs the proxy, and then the exports.
    wires: Handle,
}

/// Returns the whole run's records on the host that gathers them, and nothing on the others.
pub fn run(
    plan: Plan,
    index: usize,
    machine: &Machine,
    resume: bool,
    unfinished: &Unfinished,
) -> Result<Option<Gathered>> {
    let plan = Arc::new(plan);
    let proxy =
        Arc::new(Proxy::new(plan.layout.clone(), index, plan.scenario.distances(), &plan.workload.events));
    let homes = Homes::new(plan.clone(), proxy.clone(), index, machine)?;
    let fleet = Arc::new(Fleet::new(plan.clone(), homes, &machine.out));
    check_file_limit(&plan, index, &proxy)?;
    if !resume {
        fleet.homes.remove_all()?;
        let _ = std::fs::remove_dir_all(fleet.logs());
        results::remove_earlier(&machine.out);
    }
    std::fs::create_dir_all(fleet.logs())
        .with_context(|| format!("cannot write to {}", machine.out.display()))?;
    unfinished.enter("setting up");

    let threads = machine.load_threads.map_or_else(|| load::threads_for(&plan), usize::from);
    let clients = (0..threads)
        .map(|shard| pool("clients", if shard == 0 { load::threads_for_busiest_client(&plan) } else { 1 }))
        .collect::<Result<Vec<_>>>()?;
    let rude = pool("rude", RUDE_THREADS)?;
    let wires = pool("wires", process::cores().div_ceil(2))?;
    let main = Builder::new_current_thread().enable_all().build()?;
    let host = Host {
        out: &machine.out,
        unfinished,
        offering: OnceLock::new(),
        probes: Arc::new(Probes::new(plan.clone(), wires.handle())?),
        line: Arc::new(Line::new(&plan, index)),
        clients: clients.iter().map(|thread| thread.handle().clone()).collect(),
        rude: rude.handle().clone(),
        wires: wires.handle().clone(),
        fleet: fleet.clone(),
        plan,
        index,
        proxy,
    };
    let outcome = main.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            outcome = host.take_part(resume) => outcome,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    });

    host.keep_figures();
    fleet.stop_all();
    // Dropping this runtime blocks until any work on the validators' homes has ended.
    drop(main);
    clients.into_iter().chain([rude, wires]).for_each(Runtime::shutdown_background);
    if machine.keep || resume && outcome.is_err() {
        eprintln!("the validators' homes are kept in {}", fleet.homes.root().display());
    } else {
        fleet.homes.remove_all()?;
    }
    outcome
}

fn pool(name: &str, threads: usize) -> Result<Runtime> {
    Ok(Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()?)
}

fn check_file_limit(plan: &Plan, index: usize, proxy: &Proxy) -> Result<()> {
    let loaders = &plan.layout.loaders;
    let clients =
        if loaders.contains(&index) { plan.population().clients as usize / loaders.len() } else { 0 };
    // A client may fail over. A pair of validators has two connections, and the proxy two ends of each.
    let needed =
        2 * clients + 4 * proxy.pairs() + (3 + plan.layout.sites().len()) * plan.layout.places.len() + 100;
    let limit = process::raise_file_limit()?;
    ensure!(
        needed as u64 <= limit,
        "this host needs about {needed} open files and may have {limit}; raise `ulimit -Hn`, or split the run"
    );
    Ok(())
}

impl Host<'_> {
    async fn take_part(&self, resume: bool) -> Result<Option<Gathered>> {
        let plan = &self.plan;
        let coordinator = OptionFuture::from(
            (self.index == plan.layout.gatherer()).then(|| Coordinator::open(plan, self.out)),
        )
        .await;
        let coordinator = coordinator.transpose()?;
        let resumed = resume && self.fleet.homes.root().exists();
        let (genesis, network, load) = self.set_up(resumed).await?;
        let flood = self.prepare_flood(&network, resumed).await?;
        self.unfinished.enter("waiting for the other hosts");
        let zero = self.meet(coordinator.as_deref()).await?;
        let clock = Clock::with_zero_at(zero);
        self.unfinished.enter("offering the load");
        if let Some(load) = &load {
            _ = self.offering.set((load.clone(), clock));
        }

        let everyone = plan.layout.validators().map(|validator| plan.layout.endpoint(validator));
        let options = access::options(plan, Holder::Lab, plan.layout.validators());
        let client = Client::new(network.clone(), everyone.collect(), options.clone());
        let governors = Client::new(network, seated_endpoints(plan, &client), options);
        let following = coordinator.is_some().then(|| {
            let learner = load.is_none().then(|| client.clone());
            tokio::spawn(follow_committee(plan.clone(), governors.clone(), learner))
        });
        let meter = Arc::new(Meter::new(self.fleet.clone(), self.probes.clone()));
        let director = Arc::new(Director {
            plan: plan.clone(),
            clock,
            fleet: self.fleet.clone(),
            proxy: self.proxy.clone(),
            probes: self.probes.clone(),
            meter: meter.clone(),
            line: self.line.clone(),
            client: client.clone(),
            chair: coordinator
                .clone()
                .map(|coordinator| (coordinator, Governance::new(plan.clone(), governors, clock))),
            failures: Default::default(),
        });
        let missed = plan.workload.events.partition_point(|event| resumed && event.at_us < clock.now());
        let offering = OptionFuture::from(load.clone().map(|load| tokio::spawn(load.offer(clock))));
        let flooding = OptionFuture::from(flood.map(|flood| self.rude.spawn(flood.offer(clock))));
        let table = File::create(self.out.join("progress.csv"))?;
        let progress =
            load.clone().map(|load| tokio::spawn(show_progress(load, client.clone(), clock, table)));
        let watching = tokio::spawn(meter.clone().watch());
        let settling = director.chair.as_ref().zip(plan.scenario.two_phase);
        let settling = OptionFuture::from(
            settling.map(|((_, governance), rate)| settlement::offer(plan, governance, clock, rate)),
        );
        let (_, two_phase, flooded, marks, window, samples, trace) = tokio::join!(
            offering,
            settling,
            flooding,
            director.run(missed),
            meter.measure(clock, plan.workload.length_us),
            scrape::watch(plan, &self.fleet, clock),
            OptionFuture::from(plan.scenario.trace.then(|| tracer::watch(
                plan,
                &self.fleet,
                self.index,
                clock
            ))),
        );
        progress.into_iter().chain(following).for_each(|task| task.abort());
        let two_phase = two_phase.transpose().unwrap_or_else(|error| {
            director.failures.lock().push(format!("the two-phase payments stopped: {error:#}"));
            None
        });

        self.keep_figures();
        self.unfinished.enter("waiting for the other hosts' load to end");
        let seen = load.as_ref().map_or(Position(0), |load| load.highest_seen());
        let through = self.drain(coordinator.as_deref(), &client, seen, clock).await?;
        self.unfinished.enter("exporting the logs");
        self.revive().await?;
        let exports = self.export(&client, through).await;
        watching.abort();
        let record = HostRecord {
            cores: process::cores() as u32,
            processor: process::processor(),
            node_threads: self.fleet.homes.threads() as u32,
            load: load.map(|load| load.take_record()),
            rude: flooded.transpose()?,
            usage: meter.usage(&window, samples?),
            lab_cpu_us: window.lab_cpu().as_micros() as u64,
            faults: self.fleet.faults(),
            presence: self.fleet.presence(),
            joins: meter.joins(),
            exports,
            failures: director.failures.lock().iter().cloned().chain(window.failed_indexes()).collect(),
            trace: trace.map(|trace| tracer::with_stamps(trace, &self.fleet, zero)),
        };
        self.unfinished.enter("gathering the records");
        match coordinator {
            Some(coordinator) => {
                coordinator.record(self.index, record)?;
                let mut gathered = self.gather(&coordinator, &client, genesis, zero, marks, through).await?;
                gathered.records.two_phase = two_phase;
                Ok(Some(gathered))
            }
            None => {
                timeout(EXPORT_LIMIT, self.line.tell(&Note::Record(record)))
                    .await
                    .context("handing in the records")??;
                let _ = timeout(EXPORT_LIMIT, self.line.ask_while_open(Fact::Finished)).await;
                Ok(None)
            }
        }
    }

    /// Writes what this host's clients have measured, once: when the load has ended, or when the run is cut short.
    fn keep_figures(&self) {
        if let Some((load, clock)) = self.offering.get()
            && !self.unfinished.has_figures()
        {
            let (now_us, length_us) = (clock.now(), self.plan.workload.length_us);
            self.unfinished.keep(results::unchecked(&load.times(now_us), length_us, now_us, self.out));
        }
    }

    /// Founds and starts this host's validators, and signs and connects its clients.
    async fn set_up(&self, resumed: bool) -> Result<(Checkpoint, Network, Option<Arc<Load>>)> {
        let (plan, index) = (self.plan.clone(), self.index);
        let founders: Vec<_> =
            self.fleet.validators().filter(|&validator| plan.is_founder(validator)).collect();
        eprintln!("seed {}: founding {} validators", plan.scenario.seed.unwrap_or_default(), founders.len());
        let tenants = Vec::from_iter(self.fleet.tenants().filter(|&validator| plan.is_founder(validator)));
        let local = tenants.clone();
        let genesis = self.fleet.on_homes(move |homes| homes.found(&local)).await?;
        let network = Network::new(LightClient::new(genesis.clone())?);
        self.proxy.serve(&self.wires)?;
        let started = Instant::now();
        tenants.iter().try_for_each(|&founder| self.fleet.start_all(founder))?;
        // What a resumed host's clients saw is gone, so they cannot carry on.
        if resumed {
            return Ok((genesis, network, None));
        }
        if !plan.layout.loaders.contains(&index) {
            self.await_ready(founders).await?;
            eprintln!("its validators are ready, {:.1?} after they were started", started.elapsed());
            return Ok((genesis, network, None));
        }
        let (shared, threads, routes) = (network.clone(), self.clients.clone(), self.proxy.client_routes());
        let load = Arc::new(
            self.wires.spawn_blocking(move || Load::prepare(plan, index, shared, routes, threads)).await?,
        );
        self.await_ready((0..self.plan.population().validators).collect()).await?;
        load.connect().await.context("a client cannot connect")?;
        Ok((genesis, network, Some(load)))
    }

    /// The rude clients are all on the host that gathers.
    async fn prepare_flood(&self, network: &Network, resumed: bool) -> Result<Option<Arc<Flood>>> {
        let is_ours = self.index == self.plan.layout.gatherer() && !resumed;
        let (Some(case), true) = (self.plan.scenario.rude, is_ours) else { return Ok(None) };
        let (plan, network) = (self.plan.clone(), network.id());
        Ok(Some(Arc::new(self.wires.spawn_blocking(move || Flood::prepare(plan, case, network)).await?)))
    }

    async fn await_ready(&self, mut waiting: Vec<u32>) -> Result<()> {
        self.unfinished.enter("waiting for the validators to be ready");
        let limit = if self.plan.layout.hosts.len() > 1 { SETUP_LIMIT } else { READY_LIMIT };
        let mut give_up = Instant::now() + limit;
        let is_ready = |&validator: &u32| async move {
            let probe = self.probes.of(validator);
            // The time that an index takes to open would otherwise count as a lag that grows.
            probe.status().await.is_some_and(|status| status.ready)
                && (!self.plan.scenario.has_statements() || probe.answers_statements().await)
        };
        // Only one is asked while they are starting. Distant ones take a few round trips each, so more are once they say yes.
        let mut at_once = 1;
        while !waiting.is_empty() {
            let answers = join_all(waiting.iter().rev().take(at_once).map(is_ready)).await;
            let ready = answers.into_iter().take_while(|&is_ready| is_ready).count();
            at_once = (4 * ready).max(1);
            if ready > 0 {
                waiting.truncate(waiting.len() - ready);
                give_up = Instant::now() + limit;
                continue;
            }
            if Instant::now() >= give_up {
                bail!("no validator has got ready for {limit:?}: {}", self.describe_unready(&waiting).await);
            }
            for founder in self.fleet.tenants().filter(|&validator| self.plan.is_founder(validator)) {
                for part in self.fleet.parts(founder) {
                    ensure!(
                        self.fleet.gauge(founder, part).running,
                        "{part} {founder} did not start: {}",
                        self.fleet.last_words(founder, part)
                    );
                }
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// How many of these are not ready, and what the first few say or last logged.
    async fn describe_unready(&self, validators: &[u32]) -> String {
        let describe = |&validator: &u32| async move {
            let said = match self.probes.of(validator).status().await {
                Some(status) if status.ready => {
                    let has_statements = self.plan.scenario.has_statements();
                    if !has_statements || self.probes.of(validator).answers_statements().await {
                        return None;
                    }
                    "has yet to open its index of statements".into()
                }
                Some(status) => format!("is in view {}, at position {}", status.view, status.position),
                None => format!("does not answer at {}", self.plan.layout.endpoint(validator)),
            };
            Some(match self.fleet.homes.holds(validator, Part::Node) {
                true => format!(
                    "validator {validator} {said}, and logged: {}",
                    self.fleet.last_words(validator, Part::Node)
                ),
                false => format!("validator {validator} {said}"),
            })
        };
        let unready: Vec<_> = join_all(validators.iter().map(describe)).await.into_iter().flatten().collect();
        format!("{} are not; {}", unready.len(), unready[..unready.len().min(DESCRIBED)].join("; "))
    }

    /// Waits until every host is ready, and returns the time, by this host's clock, at which the run's starts.
    async fn meet(&self, coordinator: Option<&Coordinator>) -> Result<Time> {
        let ready = async {
            let ahead_us = if coordinator.is_some() { 0 } else { self.line.clock_ahead_us().await? };
            self.line.tell(&Note::Ready).await.map(|_| ahead_us)
        };
        let ahead_us = timeout(SETUP_LIMIT, ready).await.context("the host that gathers is not there")??;
        if let Some(coordinator) = coordinator {
            let hosts = self.plan.layout.hosts.len();
            if timeout(SETUP_LIMIT, coordinator.until(|board| board.ready.len() == hosts)).await.is_err() {
                bail!(
                    "these hosts never got ready: {}",
                    self.hosts_not_in(&coordinator.board().ready).join(", ")
                );
            }
            let notice = if hosts > 1 { SECOND } else { SECOND / 10 };
            let zero = self.plan.start.max(wall_time() + span(notice + self.plan.workload.warm_up_us()));
            eprintln!("all are ready; the clock starts at Unix time {:.3}", zero.0 as f64 / 1e6);
            coordinator.post(Fact::Zero, zero.0);
        }
        let zero =
            timeout(SETUP_LIMIT, self.line.ask(Fact::Zero)).await.context("the run never started")??;
        Ok(Time(zero.saturating_add_signed(ahead_us)))
    }

    fn hosts_not_in(&self, present: &BTreeSet<usize>) -> Vec<String> {
        let hosts = self.plan.layout.hosts.iter().enumerate();
        hosts.filter(|(index, _)| !present.contains(index)).map(|(_, host)| host.name.clone()).collect()
    }

    /// Waits until every host's load and events have ended, and returns the highest position known to any.
    async fn drain(
        &self,
        coordinator: Option<&Coordinator>,
        client: &Client,
        seen: Position,
        clock: Clock,
    ) -> Result<Position> {
        if coordinator.is_some() {
            let _ = timeout(CLOSE_LIMIT, self.await_closes(client)).await;
        }
        let running =
            self.fleet.validators().filter(|&validator| self.fleet.gauge(validator, Part::Node).running);
        let statuses = join_all(running.map(|validator| self.probes.of(validator).status())).await;
        let highest = statuses.iter().flatten().map(|status| Position(status.position)).fold(seen, Ord::max);

        let limit = clock.until(self.plan.deadline_us()) + STRAGGLER_LIMIT;
        timeout(limit, self.line.tell(&Note::Drained(highest)))
            .await
            .context("the host that gathers has gone")??;
        if let Some(coordinator) = coordinator {
            let _ = timeout(
                limit,
                coordinator.until(|board| board.drained.len() == self.plan.layout.hosts.len()),
            )
            .await;
            let through = coordinator.board().drained.values().copied().fold(highest, Ord::max);
            coordinator.post(Fact::Through, through.0);
        }
        let through = timeout(limit + STRAGGLER_LIMIT, self.line.ask(Fact::Through)).await;
        Ok(Position(through.context("the host that gathers has gone")??))
    }

    async fn await_closes(&self, client: &Client) {
        let calls =
            self.plan.workload.events.iter().filter(|event| event.action == Action::CloseEpoch).count();
        let epoch = || client.network().light_client().committee().epoch();
        while epoch().0 <= calls as u64 {
            let _ = client.checkpoints(epoch(), CLOSE_LIMIT).await;
            sleep(POLL).await;
        }
    }

    /// Ends every fault, so that validators which the events left dead can show their logs too.
    async fn revive(&self) -> Result<()> {
        self.proxy.heal();
        if self.fleet.validators().filter(|&validator| self.fleet.homes.stop_lying(validator)).count() > 0 {
            sleep(10 * lying::NOTICE).await;
        }
        for validator in self.fleet.tenants().filter(|&validator| self.fleet.homes.exists(validator)) {
            for part in self.fleet.parts(validator) {
                self.fleet.homes.slow_syncs(validator, part, 0)?;
                self.fleet.start(validator, part)?;
                self.fleet.set_paused(validator, part, false)?;
            }
        }
        Ok(())
    }

    async fn export(&self, client: &Client, through: Position) -> Vec<Export> {
        eprintln!("exporting the logs, to position {through}");
        let _ = client.refresh(UNSEATED_PATIENCE).await;
        let seated = self.plan.validators_in(client.network().light_client().committee().seats());
        let export = |validator| {
            let patience = if seated.contains(&validator) { export::PATIENCE } else { UNSEATED_PATIENCE };
            let probes = self.probes.clone();
            self.wires.spawn(async move {
                export::digests(validator, probes.of(validator), through, patience).await
            })
        };
        let alive = self.fleet.validators().filter(|&validator| self.fleet.is_alive(validator, Part::Node));
        join_all(alive.map(export)).await.into_iter().flatten().collect()
    }

    async fn gather(
        &self,
        coordinator: &Coordinator,
        client: &Client,
        genesis: Checkpoint,
        zero: Time,
        marks: Vec<Mark>,
        through: Position,
    ) -> Result<Gathered> {
        client.has_seen(through);
        let audit = self.audit(client).await;
        let mut sources = self.plan.validators_in(client.network().light_client().committee().seats());
        sources.extend(self.plan.layout.validators());
        eprintln!("copying one log whole");
        let mut log = Log::in_file(records::create(self.out, records::LOG)?)?;
        let shortfall =
            export::full_copy(&self.probes, &sources, client.seen(), &mut log, &self.wires).await?;
        let epoch = client
            .network()
            .light_client()
            .committee()
            .epoch()
            .max(log.last().map_or(genesis.epoch(), |entry| entry.epoch));
        let checkpoints = export::checkpoints(&self.probes, &sources, epoch).await;

        let all_in =
            coordinator.until(|board| board.drained.keys().all(|host| board.recorded.contains(host)));
        let _ = timeout(EXPORT_LIMIT, all_in).await;
        coordinator.post(Fact::Finished, 0);
        let (hosts, offers) = coordinator.take_records();
        let loaders = self.plan.layout.loaders.clone();
        let lost = loaders.filter(|loader| hosts.get(loader).is_none_or(|record| record.load.is_none()));
        let name = |index: usize| &self.plan.layout.hosts[index].name;
        let records = Records {
            conditions: self.plan.conditions().to_string(),
            outside_faults: self.plan.scenario.outside_faults,
            population: self.plan.population().clone(),
            rude_clients: self.plan.rude_clients(),
            terms: self.plan.terms(),
            two_phase: None,
            node_keys: self.plan.layout.validators().map(|validator| self.plan.node_key(validator)).collect(),
            length_us: self.plan.workload.length_us,
            failures: lost
                .map(|loader| format!("what the clients on {} saw is lost", name(loader)))
                .chain(shortfall)
                .collect(),
            silent_hosts: self.hosts_not_in(&hosts.keys().copied().collect()),
            hosts: hosts.into_values().collect(),
            zero,
            marks,
            through,
            genesis,
            checkpoints,
            audit,
            offers: offers.contents().clone(),
        };
        Ok(Gathered { records, log, offers })
    }

    /// Reads back the treasuries, and both accounts of a sample of the transfers.
    async fn audit(&self, client: &Client) -> Vec<Reading> {
        let mut accounts: BTreeSet<_> =
            (self.plan.treasury(0).1.0..=self.plan.fund().1.0).map(AccountId).collect();
        if self.plan.scenario.two_phase.is_some() {
            accounts.extend((self.plan.fund().1.0..).take(AUDITED_NEW_ACCOUNTS).map(AccountId));
            accounts.extend((0..3).map(state_tree::supply_account));
        }
        for step in &self.plan.workload.trace.sample {
            if let Call::Transfer { from, to, .. } = step.call {
                accounts.extend([from, to]);
            }
        }
        let readings = stream::iter(accounts).map(|account| load::read(client, account, AUDIT_LIMIT));
        readings
            .buffer_unordered(32)
            .take_until(sleep(AUDIT_LIMIT))
            .filter_map(std::future::ready)
            .collect()
            .await
    }
}

fn seated_endpoints(plan: &Plan, client: &Client) -> Vec<String> {
    let seated = plan.validators_in(client.network().light_client().committee().seats());
    seated.into_iter().map(|validator| plan.layout.endpoint(validator)).collect()
}

/// Keeps the client's endpoints those of the committee. It needs half of them, and most of the others may be yet to join, or gone.
///
/// A host with no load hears of no close by itself, so there the `learner` asks every validator.
async fn follow_committee(plan: Arc<Plan>, client: Client, learner: Option<Client>) {
    let mut named = Vec::new();
    loop {
        let seated = seated_endpoints(&plan, &client);
        if std::mem::replace(&mut named, seated.clone()) != seated {
            client.set_endpoints(seated);
        }
        if let Some(learner) = &learner {
            let epoch = learner.network().light_client().committee().epoch();
            let _ = learner.checkpoints(epoch, LEARNING_LIMIT).await;
        }
        sleep(load::COMMITTEE_POLL).await;
    }
}

async fn show_progress(load: Arc<Load>, client: Client, clock: Clock, mut table: File) {
    _ = writeln!(table, "second,offered,settled,waiting,epoch");
    let mut before = (0, 0);
    loop {
        let second = clock.now().div_euclid(SECOND) + 1;
        clock.reach(second * SECOND).await;
        let ((sent, saved), epoch) = (load.progress(), client.network().light_client().committee().epoch());
        let (offered, settled, waiting) = (sent - before.0, saved - before.1, sent.saturating_sub(saved));
        if sent > 0 {
            _ = table.write_all(format!("{second},{offered},{settled},{waiting},{epoch}\n").as_bytes());
            eprintln!(
                "{second:4}.0 s  offered {offered:7}  settled {settled:7}  waiting {waiting:7}  epoch {epoch}"
            );
        }
        before = (sent, saved);
    }
}
