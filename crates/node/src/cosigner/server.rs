//! The cosigner's process. One thread serves the connections and decides. Another writes, so that a fence or a ping never
//! waits behind a sync.
//!
//! Deferred answers are persisted in the order in which they were taken, and the first write that fails ends the process.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochal_consensus::cosigning::{Answer, Cosigner, Deferred, Refusal, Reply, Request, Taken};
use epochal_protocol::Time;
use epochal_storage::CosignerFolder;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{OwnedPermit, Receiver, Sender, channel};
use tokio::sync::{Semaphore, oneshot};

use super::admin::{self, Metrics};
use super::home::{CosignerHome, Opened};
use super::wire::{self, Answerer, Stream};
use crate::p2p::{Frame, SOFTWARE};
use crate::runtime::listen::{self, Port};
use crate::runtime::lobby::Lobby;
use crate::runtime::pending::{Authenticated, PendingConnections};
use crate::runtime::signals::stop_signal;
use crate::telemetry::logging;
use crate::{Error, Result, limits};

/// An answer that waits for the disk, and its place in its connection's queue.
type Write = (Deferred, OwnedPermit<Answer>);

struct Server {
    cosigner: Mutex<Cosigner>,
    started: Instant,
    answerer: Answerer,
    writes: Sender<Write>,
    /// Bounds the connections that have proved the node's key.
    places: Semaphore,
    metrics: Arc<Metrics>,
}

impl CosignerHome {
    /// Runs the cosigner on this thread, until SIGTERM or SIGINT, or until a write fails.
    pub fn run(&self) -> Result<()> {
        logging::start(self.config()?.log_format);
        self.run_until(async {
            stop_signal().map_err(Error::System)?.await;
            Ok(())
        })
    }

    /// Like [`Self::run`], but it sets up no log, and ends with `stop`.
    pub fn run_until(&self, stop: impl Future<Output = Result<()>>) -> Result<()> {
        let (config, metrics) = (self.config()?, Arc::new(Metrics::new()));
        let syncs = metrics.syncs.clone();
        let report = Arc::new(move |took: Duration| syncs.observe(took.as_secs_f64()));
        let Opened { cosigner, folder, lock: _lock } = self.open(|disk| disk.reporting_syncs(report))?;
        let port = Port::claim("listen", config.listen)?;
        let admin_port =
            config.admin_listen.map(|address| Port::claim("admin_listen", address)).transpose()?;

        let (key, halves) = (self.key()?, cosigner.halves().len());
        let ((writes, unwritten), (_writing, has_failed)) =
            (channel(limits::COSIGNER_QUEUE), oneshot::channel::<()>());
        let server = Server {
            cosigner: Mutex::new(cosigner),
            started: Instant::now(),
            answerer: Answerer::new(&key, config.node_link_key),
            writes,
            places: Semaphore::new(limits::COSIGNER_CONNECTIONS),
            metrics: metrics.clone(),
        };
        let runtime = Builder::new_current_thread().enable_all().build().map_err(Error::System)?;
        let writer = std::thread::Builder::new().name("writer".into()).spawn(move || {
            let _until_it_ends = _writing;
            write(folder, unwritten)
        });
        let writer = writer.map_err(Error::System)?;
        let served = runtime.block_on(async {
            tokio::spawn(Arc::new(server).listen(port.open()?));
            if let Some(port) = admin_port {
                tokio::spawn(admin::serve(port.open()?, metrics));
            }
            tracing::info!(software = %SOFTWARE, key = %key.public(), listen = %config.listen, halves, "started");
            tokio::select! {
                stopped = stop => stopped,
                _ = has_failed => Ok(()),
            }
        });
        // This closes the connections, and so the writer's queue. The folder stays locked until that is empty.
        drop(runtime);
        let outcome = writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(served);
        match &outcome {
            Ok(()) => tracing::info!("stopped"),
            Err(error) => tracing::error!(%error, "stopped"),
        }
        outcome
    }
}

fn write(mut folder: CosignerFolder, mut unwritten: Receiver<Write>) -> Result<()> {
    while let Some((deferred, place)) = unwritten.blocking_recv() {
        let persisted = deferred.persist(|halves, register| folder.save(halves, register));
        place.send(persisted.map_err(Error::CosignerDiskFailed)?);
    }
    Ok(())
}

impl Server {
    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let mut lobby = Lobby::new(listener, vec![Handle::current()]);
        let mut pending = PendingConnections::new(limits::COSIGNER_CONNECTIONS, limits::HANDSHAKE);
        for connection in 0.. {
            let (socket, from) = lobby.next(limits::COSIGNER_CONNECTIONS, &pending).await;
            _ = listen::tune(&socket, limits::PEER_KEEPALIVE);
            let serve = |authenticated| self.clone().serve(connection, socket, authenticated);
            pending.spawn(&Handle::current(), from.ip(), serve).await;
        }
    }

    async fn serve(self: Arc<Self>, connection: u64, socket: TcpStream, authenticated: Authenticated) {
        let from = socket.peer_addr().ok().map(tracing::field::display);
        let stream = match self.answerer.answer(socket).await {
            Ok(stream) => stream,
            Err(error) => {
                self.metrics.strangers.inc();
                return tracing::debug!(from, %error, "refused a connection");
            }
        };
        let Ok(_place) = self.places.try_acquire() else { return };
        authenticated.set();
        self.metrics.nodes.inc();
        tracing::info!(from, "the node has connected");
        let Err(error) = self.carry(connection, stream).await;
        tracing::info!(from, %error, "the node has gone");
        self.metrics.nodes.dec();
        self.cosigner.lock().on_closed(connection);
    }

    async fn carry(&self, connection: u64, stream: Stream) -> io::Result<Infallible> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let (answers, mut unsent) = channel::<Answer>(limits::COSIGNER_QUEUE);
        let sending = async {
            loop {
                let answer = unsent.recv().await.expect("the connection holds a sender");
                if matches!(answer.reply, Reply::Busy | Reply::Refused(Refusal::Stale)) {
                    self.metrics.turned_away.inc();
                }
                wire::send(&mut writer, &Frame::of(&answer)).await?;
            }
        };
        let receiving = async {
            loop {
                let request: Request = wire::receive(&mut reader).await?;
                let place = answers.clone().reserve_owned().await.map_err(io::Error::other)?;
                let turn = self.writes.reserve().await.map_err(io::Error::other)?;
                self.metrics.requests.inc();
                // Nothing is awaited from here on, so whatever is taken is queued, and in that order.
                let mut cosigner = self.cosigner.lock();
                match cosigner.take(connection, Time(0) + self.started.elapsed(), &request) {
                    Taken::Now(answer) => _ = place.send(answer),
                    Taken::Deferred(deferred) => turn.send((deferred, place)),
                }
            }
        };
        tokio::select! {
            ended = sending => ended,
            ended = receiving => ended,
        }
    }
}
