//! The listeners, the routes of every interface, the background tasks, and stopping.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use epochal_client::Client;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::admission::Admission;
use crate::config::{Config, Tls};
use crate::error::Error;
use crate::gateway::{Gateway, Identity};
use crate::timer::within;
use crate::webhooks::Webhook;

const BACKLOG: u32 = 4096;
/// For a new connection's handshake, and again for its first byte.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection with no request is closed after this. It is longer than most clients and load balancers keep one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How long calls in progress get when the gateway stops.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A gateway with its store open and its ports bound.
pub struct Server {
    gateway: Gateway,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    admin: Option<TcpListener>,
    webhooks: Vec<Webhook>,
    /// They never end, and are aborted at the stop.
    tasks: JoinSet<()>,
}

impl Server {
    /// Does all that a wrong configuration can make fail. It needs no validator to be up.
    pub async fn open(config: Config, client: Client, identity: Identity) -> Result<Self> {
        let tls = config.tls.as_ref().map(acceptor).transpose()?;
        let mut tasks = JoinSet::new();
        let gateway = Gateway::start(&config, client, identity, &mut tasks).await?;
        let mut webhooks = Vec::new();
        for (caller, config) in gateway.callers().iter().zip(&config.callers) {
            if let Some(webhook) = &config.webhook {
                let webhook = Webhook::new(&gateway, caller, webhook).await;
                webhooks
                    .push(webhook.with_context(|| format!("cannot use the webhook of `{}`", config.name))?);
            }
        }
        let (listener, admin) = (bind(config.listen)?, config.admin_listen.map(bind).transpose()?);
        Ok(Self { gateway, listener, tls, admin, webhooks, tasks })
    }

    /// Where callers reach it.
    pub fn url(&self) -> Result<String> {
        Ok(format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.listener.local_addr()?))
    }

    /// Where its metrics are, if it serves them.
    pub fn admin_url(&self) -> Option<String> {
        Some(format!("http://{}", self.admin.as_ref()?.local_addr().ok()?))
    }

    /// Serves until `stop` returns, and then finishes the calls in progress.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        let Self { gateway, listener, tls, admin, webhooks, mut tasks } = self;
        let mut finishing = JoinSet::from_iter(webhooks.into_iter().map(Webhook::run));
        let state = (gateway.clone(), Arc::new(Admission::new(gateway.callers())));
        let guarded = routes().layer(axum::middleware::from_fn_with_state(state, admit_and_count));
        finishing.spawn(serve(listener, tls, guarded, gateway.clone()));
        if let Some(admin) = admin {
            let routes = Router::new().route("/health", get(health)).route("/metrics", get(metrics));
            finishing.spawn(serve(admin, None, routes, gateway.clone()));
        }
        let result = tokio::select! {
            () = stop => Ok(()),
            why = gateway.store().failure() => Err(anyhow!("cannot write to the store, so start the gateway again once its disk works: {why}")),
            ended = tasks.join_next() => Err(anyhow!("one of the gateway's tasks has ended: {ended:?}")),
        };
        gateway.stop();
        _ = timeout(STOP_TIMEOUT, finishing.join_all()).await;
        _ = timeout(STOP_TIMEOUT, gateway.stream().await_writer()).await;
        tasks.shutdown().await;
        result
    }
}

fn routes() -> Router<Gateway> {
    let unknown = async || Error::NotFound("there is no such path; /openapi.json lists them".into());
    let interfaces = crate::json::routes().merge(crate::iso::routes()).merge(crate::page::routes());
    interfaces.route("/health", get(health)).fallback(unknown)
}

async fn admit_and_count(
    State((gateway, admission)): State<(Gateway, Arc<Admission>)>,
    request: Request,
    next: Next,
) -> Response {
    let response = if request.method() == Method::POST {
        admission.pass(&gateway, request, next).await.into_response()
    } else {
        next.run(request).await
    };
    gateway.metrics().responses.get_or_create(&[("status", response.status().as_u16())]).inc();
    response
}

async fn health(State(gateway): State<Gateway>) -> impl IntoResponse {
    let store = gateway.probe().passes().await;
    let ledger = gateway.is_following();
    let orders = gateway.hindrance().is_none();
    let status = if store && ledger && orders { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, Json(json!({ "store": store, "ledger": ledger, "orders": orders })))
}

async fn metrics(State(gateway): State<Gateway>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], gateway.metrics().text())
}

fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

fn acceptor(Tls { certificate, key }: &Tls) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain =
        chain.with_context(|| format!("cannot read the certificates in {}", certificate.display()))?;
    let secret = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("cannot read a key in {}", key.display()))?;
    let mut config =
        rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, secret)
            .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}

async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, routes: Router<Gateway>, gateway: Gateway) {
    let (routes, connections) = (routes.with_state(gateway.clone()), GracefulShutdown::new());
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = gateway.stopping() => break,
        };
        let Ok((socket, _)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        _ = socket.set_nodelay(true);
        let (tls, routes, watcher) = (tls.clone(), routes.clone(), connections.watcher());
        tokio::spawn(async move {
            let Some(tls) = tls else { return converse(socket, routes, watcher).await };
            if let Some(Ok(secured)) = within(GREETING_TIMEOUT, tls.accept(socket)).await {
                converse(secured, routes, watcher).await;
            }
        });
    }
    drop(listener);
    connections.shutdown().await;
}

async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    watcher: Watcher,
) {
    // Hyper's own timeouts begin only once it has told HTTP/1 from HTTP/2.
    let mut socket = BufReader::with_capacity(1, socket);
    if within(GREETING_TIMEOUT, socket.fill_buf()).await.is_none() {
        return;
    }
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    http.http2().timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT).max_concurrent_streams(BACKLOG);
    _ = watcher.watch(http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes))).await;
}
