//! Starts a node: opens its home and ports, builds the replica, and connects the parts. Also stops it on a signal.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use epochal_protocol::codec::Malformed;
use epochal_protocol::{Invalid, Time};
use epochal_replica::{Event, Message, Peer, Recovered, Replica, Setup, Trust};
use epochal_serving::reload::Prompts;
use epochal_storage::Store;
use signal_hook::flag;
use tokio::runtime::{Builder, Runtime};

use crate::account_index::Index;
use crate::api::Auth;
use crate::api::reload::Reloader;
use crate::cosigner::link::Link;
use crate::home::chain;
use crate::p2p::{Arrival, Build, Credit, Deliver, Peers, Resolver, SOFTWARE, WIRE_VERSION, WireVersion};
use crate::runtime::clock::Clock;
use crate::runtime::contention::Contention;
use crate::runtime::descriptors::Descriptors;
use crate::runtime::dispatcher::Dispatcher;
use crate::runtime::driver::{Driver, Machine};
use crate::runtime::inbox::{Inbox, Input};
use crate::runtime::listen::Port;
use crate::runtime::signals::stop_signal;
use crate::runtime::threads::Threads;
use crate::runtime::trust_saver::TrustSaver;
use crate::runtime::{gathering, moderation};
use crate::telemetry::disks::DiskMetrics;
use crate::telemetry::metrics::Metrics;
use crate::telemetry::succession::{self, Lookout};
use crate::telemetry::{access_log, admin, health, logging};
use crate::{Error, Home, Result, Statements, api, limits};

/// Runs the node on this thread, until SIGTERM or SIGINT, or until it cannot go on. SIGHUP or SIGURG reloads the client API's
/// credentials and certificate. A validator that has no peer uses `lookout` to learn whether it was replaced.
///
/// [`Error::ClockSetBack`] means that it must start again, and can do so only in a new process.
pub fn run(home: &Home, lookout: Option<Lookout>) -> Result<()> {
    // The files are loaded after each start, so a SIGHUP that comes before the reloader listens can be dropped.
    flag::register(libc::SIGHUP, Arc::default()).map_err(Error::System)?;
    // Nothing else listens between two runs.
    let [is_told_to_stop, is_over] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    for signal in [libc::SIGTERM, libc::SIGINT] {
        flag::register(signal, is_told_to_stop.clone())
            .and_then(|_| flag::register_conditional_default(signal, is_over.clone()))
            .map_err(Error::System)?;
    }
    let mut has_run = false;
    loop {
        match run_once(home, lookout.clone(), &is_told_to_stop, Replica::new) {
            // The replica's time never goes back, and all its timers are set by it, so only a new one can follow.
            Err(Error::ClockSetBack) if is_told_to_stop.load(SeqCst) => return Ok(()),
            Err(Error::ClockSetBack) => has_run = true,
            // A thread that waits for an archive keeps the home locked, and ends only with the process.
            Err(Error::HomeInUse(_)) if has_run => {
                // A new process would not know of a signal that this one had only noted, so from now on it is fatal.
                is_over.store(true, SeqCst);
                return if is_told_to_stop.load(SeqCst) { Ok(()) } else { Err(Error::ClockSetBack) };
            }
            outcome => return outcome,
        }
    }
}

/// Like [`run()`], but drives whatever `build` makes in place of a plain [`Replica`]. The lab and tests wrap one.
pub fn run_with<M: Machine>(
    home: &Home,
    build: impl FnOnce(Setup, Recovered, Time) -> Result<M, Invalid>,
) -> Result<()> {
    run_once(home, None, &AtomicBool::new(false), build)
}

fn run_once<M: Machine>(
    home: &Home,
    lookout: Option<Lookout>,
    is_told_to_stop: &AtomicBool,
    build: impl FnOnce(Setup, Recovered, Time) -> Result<M, Invalid>,
) -> Result<()> {
    // Check the home and claim the ports first, so that mistakes show before a recovery that may take a while.
    let config = home.config()?;
    logging::start(config.log_format);
    tracing::info!(software = %SOFTWARE, wire = WIRE_VERSION, "starting");
    let lock = Arc::new(home.lock()?);
    let descriptors = Descriptors::claim(config.max_clients);
    let (note_read, noted_reads) = tokio::sync::mpsc::unbounded_channel();
    let (node_key, saved, auth) =
        (home.node_key()?, home.saved_trust()?, Arc::new(Auth::new(home, &config, descriptors, note_read)?));
    let paired = home.paired()?;
    let statements =
        Statements::of(home, &config).map(|settings| Index::new(home, settings, &config)).transpose()?;
    let peer_port = Port::claim("peer_listen", config.peer_listen)?;
    let api_port = Port::claim("api_listen", config.api_listen)?;
    let admin_port = config.admin_listen.map(|address| Port::claim("admin_listen", address)).transpose()?;

    let peer_runtime = runtime("peers", config.cores().div_ceil(limits::CORES_PER_PEER_THREAD))
        .build()
        .map_err(Error::System)?;
    let signalled = within(&peer_runtime, stop_signal).map_err(Error::System)?;
    if is_told_to_stop.load(SeqCst) {
        return Ok(());
    }
    let reloads = within(&peer_runtime, Prompts::hear).map_err(Error::System)?;
    let (mut disks, (data, keys)) = (DiskMetrics::new(home), home.folders()?);
    let (data, keys) = (disks.timed("data", data), disks.timed("keys", keys));
    let (store, recovered) = Store::open(data, keys, home.store_options(&config)?)?;
    let mut clock = Clock::start();
    let trust = chain::verify(&store, &recovered, saved.clone(), clock.now())?;
    let trusted = trust.latest().clone();
    if trusted != *saved.latest() {
        home.save_trust(&trust)?;
    }
    let store = Arc::new(store);
    disks.watch(&store);
    let ledger_head = recovered.state.as_ref().map(|state| state.ledger.tip().ledger_head);
    let (epoch, position) =
        ledger_head.map(|ledger_head| (ledger_head.epoch, ledger_head.position)).unwrap_or_default();
    // A checkpoint ends its epoch, so the node is at least in the next.
    let epoch = epoch.max(trusted.checkpoint.epoch().next());

    let (inbox, metrics, network) =
        (Inbox::default(), Arc::new(Metrics::new(epoch, position, disks)), trusted.checkpoint.network);
    let contention = Arc::new(Contention::default());
    // Each client thread is a runtime of its own. Threads that shared one would wake each other, and move connections
    // between their caches.
    let client_runtime = |_| {
        let contention = contention.clone();
        runtime("clients", 1)
            .on_thread_unpark(gathering::on_wake)
            .on_thread_park(move || {
                gathering::on_sleep(&contention);
                moderation::rest(&contention);
            })
            .build()
            .map_err(Error::System)
    };
    let client_threads = config.cores().div_ceil(limits::CORES_PER_CLIENT_THREAD);
    let client_runtimes =
        (0..=u8::MAX).take(client_threads).map(client_runtime).collect::<Result<Vec<_>>>()?;
    let client_threads = Vec::from_iter(client_runtimes.iter().map(|runtime| runtime.handle().clone()));
    let client_runtime = &client_runtimes[0];
    // Bulk links run beside the clients, so that state sync never delays a vote.
    let runtimes = [peer_runtime.handle().clone(), client_runtime.handle().clone()];
    let deliver = deliver_to(inbox.clone());
    let peers = Peers::new(&config, &node_key, Build::own(), network, runtimes, Resolver::system(), deliver);
    let (key, seeds) = (node_key.public(), config.seeds.iter());
    let seeds = seeds.map(|seed| {
        (Peer { key: seed.key, member: None, address: Some(seed.address.clone()) }, seed.until_epoch)
    });
    let seeds = seeds.collect();
    let setup = Setup {
        node_key,
        trust,
        seeds,
        site: config.site,
        tuning: config.tuning.clone(),
        rng: crate::rng(),
        entropy: crate::entropy,
        pairing: paired.as_ref().map(|paired| paired.pairing.clone()),
    };
    let machine = build(setup, recovered, clock.now()).map_err(Error::Untrusted)?;

    peer_runtime
        .spawn(peers.clone().listen(within(&peer_runtime, || peer_port.open())?, descriptors.pending));
    peers.admit(Vec::new());
    let (cosigner, cosigner_runtime) =
        (Arc::<Link>::default(), runtime("cosigner", 1).build().map_err(Error::System)?);
    if let Some(paired) = &paired {
        cosigner_runtime.spawn(cosigner.clone().keep_up(paired, &config, inbox.clone()));
    }
    let (dispatcher, replies) = Dispatcher::open(
        inbox.clone(),
        &client_threads,
        peers.clone(),
        cosigner.clone(),
        metrics.clone(),
        statements,
        &store,
    );
    let indexing = dispatcher
        .statements
        .as_ref()
        .map(|it| it.start(network, store.clone(), lock.clone()))
        .transpose()?;
    client_runtime.spawn(access_log::write(home.access_log(), noted_reads, dispatcher.caller()));
    client_runtime.spawn(succession::watch(dispatcher.caller(), key, lookout));
    client_runtime.spawn(health::watch(dispatcher.caller()));
    client_runtime.spawn(auth.clone().follow_members(dispatcher.caller()));
    client_runtime.spawn(Reloader::new(home, &config, auth.clone()).run(reloads));
    client_runtime.spawn(api::serve(
        within(client_runtime, || api_port.open())?,
        client_threads,
        descriptors,
        auth.clone(),
        dispatcher.clone(),
    ));
    if let Some(port) = admin_port {
        client_runtime.spawn(admin::serve(
            within(client_runtime, || port.open())?,
            descriptors.admin,
            auth,
            dispatcher.clone(),
        ));
    }
    peer_runtime.spawn(resign(signalled, inbox.clone(), metrics.clone()));
    let verifier = config.batch_verifier();
    tracing::info!(?verifier, "chose the verifier for batches of requests");
    let trust_file = Arc::new(TrustSaver::new({
        let home = home.clone();
        move |trust: &Trust| home.save_trust(trust)
    }));
    let threads = Threads::start(
        config.cores(),
        verifier,
        (store.clone(), trust_file.clone()),
        inbox.clone(),
        contention,
        dispatcher.stalls.clone(),
        lock.clone(),
    )?;
    let (peer, api, admin) =
        (config.peer_listen, config.api_listen, config.admin_listen.map(tracing::field::display));
    tracing::info!(%key, %network, epoch = epoch.0, position = position.0, %peer, %api, admin, "started");

    let outcome = Driver { trust_file, clock, inbox, peers, cosigner, threads, metrics, dispatcher, replies }
        .run(machine);
    drop(indexing);
    let outcome = match outcome {
        Err(Error::Conflict(_)) => Err(Error::Unsettled(home.conflict_file())),
        other => other,
    };
    match &outcome {
        Ok(()) => tracing::info!("stopped"),
        Err(error) => tracing::error!(%error, "stopped"),
    }
    // A look-up of its name may never end.
    cosigner_runtime.shutdown_background();
    // The ports are closed before the home is unlocked.
    [peer_runtime]
        .into_iter()
        .chain(client_runtimes)
        .for_each(|runtime| runtime.shutdown_timeout(limits::SHUTDOWN));
    // Only the stop that its operator asked for uses up a turn.
    if outcome.is_ok()
        && let Err(error) = store.keep_turn(false)
    {
        tracing::warn!(%error, "this node may still have its turn to stop when it starts again");
    }
    outcome
}

/// Passes what peers send to the inbox. Messages are decoded on the link's thread, to spare the replica's.
fn deliver_to(inbox: Inbox) -> Deliver {
    Box::new(move |from, arrival| {
        inbox.push(match arrival {
            Arrival::Connected => Input::Event(Event::Connected(from)),
            Arrival::Disconnected => Input::Event(Event::Disconnected(from)),
            Arrival::Progress(bytes) => Input::Event(Event::Arriving { from, bytes }),
            Arrival::Stranger(wire, bytes, credit) => {
                Input::Stranger { from, message: decode(wire, bytes, &credit)?, credit }
            }
            Arrival::Message(wire, bytes, credit) => {
                Input::Message { from, message: decode(wire, bytes, &credit)?, credit }
            }
        });
        Ok(())
    })
}

/// A message on another class's stream would escape its own budget.
fn decode(wire: u16, bytes: &[u8], credit: &Credit) -> Result<Message, Malformed> {
    let message = (WireVersion::numbered(wire).decode)(bytes)?;
    if message.class() == credit.class {
        Ok(message)
    } else {
        Err(Malformed("it came on the wrong stream".into()))
    }
}

/// After the signal, gives a leader time to step down, and then stops the driver.
async fn resign(signalled: impl Future<Output = ()>, inbox: Inbox, metrics: Arc<Metrics>) {
    signalled.await;
    tracing::info!("stopping; a leader steps down first");
    metrics.stopping.store(true, Relaxed);
    inbox.push(Input::Event(Event::Resign));
    tokio::time::sleep(limits::RESIGNATION).await;
    inbox.push(Input::Stop(Ok(())));
}

fn runtime(name: &str, threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).max_blocking_threads(limits::BLOCKING_THREADS).thread_name(name);
    builder.enable_all();
    builder
}

fn within<T>(runtime: &Runtime, make: impl FnOnce() -> T) -> T {
    let _entered = runtime.enter();
    make()
}
