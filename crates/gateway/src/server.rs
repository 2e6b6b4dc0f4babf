//! Opens the ports, joins the routes of every interface, runs the background tasks, and stops them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::Router;
use axum::http::Uri;
use epochal_client::Client;
use epochal_serving::listen::Port;
use epochal_serving::reload::Prompts;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::admission::Admission;
use crate::audit::Audit;
use crate::calls::Calls;
use crate::config::Config;
use crate::error::Error;
use crate::gateway::{Gateway, Identity};
use crate::health::{self, Parts, Watched};
use crate::listener::{Listener, claim_descriptors, serve_admin};
use crate::reading::Reading;
use crate::reload::Reloader;
use crate::tls::Tls;

/// How long calls in progress get when the gateway stops.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A gateway with its store open and its ports bound.
pub struct Server {
    gateway: Gateway,
    listener: TcpListener,
    url: String,
    admin_address: Option<SocketAddr>,
    places: Arc<Listener>,
    calls: Arc<Calls>,
    reloader: (Reloader, Prompts),
    /// They never end, and are aborted at the stop.
    tasks: JoinSet<()>,
}

impl Server {
    /// Does all that a wrong configuration can make fail. It needs no validator to be up.
    pub async fn open(config: Config, client: Client, identity: Identity) -> Result<Self> {
        let (most, prompts) = (claim_descriptors(), Prompts::hear()?);
        let tls = config.tls.as_ref().map(Tls::new).transpose()?.map(Arc::new);
        let (mut tasks, watched) = (JoinSet::new(), Watched::default());
        let open_admin = |address| {
            let listener = Port::claim("admin_listen", address)?.open()?;
            let address = listener.local_addr()?;
            tasks.spawn(serve_admin(listener, health::admin_routes(&watched), most.admin));
            anyhow::Ok(address)
        };
        // If the same gateway is running already, its store says so more clearly than its port does.
        let admin_address = config.admin_listen.map(open_admin).transpose();
        let gateway = Gateway::start(&config, client, identity, &mut tasks).await?;
        let (admin_address, port) = (admin_address?, Port::claim("listen", config.listen)?);
        tasks.spawn(crate::scheme::watch::run(gateway.clone(), config.floors.clone()));
        let audit =
            Audit::start(&config, &crate::description::paths(), gateway.metrics().audit_lost.clone())?;
        let reloader = (Reloader::start(gateway.clone(), tls.clone(), config).await?, prompts);

        let routes = routes().with_state(gateway.clone()).merge(health::probes(&watched));
        let calls = Calls {
            gateway: gateway.clone(),
            routes,
            audit: audit.clone(),
            admission: Admission::default(),
            reading: Reading::default(),
        };
        let (places, scheme) =
            (Listener::new(tls.clone(), most), if tls.is_some() { "https" } else { "http" });
        _ = watched.set(Parts { gateway: gateway.clone(), tls, audit, listener: places.clone() });
        let listener = port.open()?;
        let url = format!("{scheme}://{}", listener.local_addr()?);
        Ok(Self { gateway, listener, url, admin_address, places, calls: calls.into(), reloader, tasks })
    }

    /// Where callers reach it.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Where its metrics are, if it serves them.
    pub fn admin_url(&self) -> Option<String> {
        Some(format!("http://{}", self.admin_address?))
    }

    /// Serves until `stop` returns, and then finishes the calls in progress.
    pub async fn run(self, stop: impl Future<Output = ()>) -> Result<()> {
        let Self { gateway, listener, places, calls, reloader: (reloader, prompts), mut tasks, .. } = self;
        let mut finishing = JoinSet::new();
        finishing.spawn(reloader.run(prompts));
        let (audit, stopping) = (calls.audit.clone(), gateway.clone());
        let respond = move |request, link| calls.clone().respond(request, link);
        finishing.spawn(places.serve(listener, async move { stopping.stopping().await }, respond));
        let result = tokio::select! {
            () = stop => Ok(()),
            why = gateway.store().failure() => Err(anyhow!("cannot use the store, so start the gateway again once its disk works: {why}")),
            ended = tasks.join_next() => Err(anyhow!("one of the gateway's tasks has ended: {ended:?}")),
        };
        gateway.stop();
        _ = timeout(STOP_TIMEOUT, finishing.join_all()).await;
        _ = timeout(STOP_TIMEOUT, async { tokio::join!(gateway.stream().await_writer(), audit.close()) })
            .await;
        tasks.shutdown().await;
        result
    }
}

fn routes() -> Router<Gateway> {
    // Below `/v1/orders`, a 404 would say that a key has no order.
    let unknown = async |uri: Uri| match uri.path().starts_with("/v1/orders") {
        true => Error::Invalid(
            "give the key after `/v1/orders/`, percent-encoded, with `%2F` for each slash".into(),
        ),
        false => Error::NotFound("there is no such path; /openapi.json lists them".into()),
    };
    let interfaces = crate::json::routes().merge(crate::iso::routes()).merge(crate::page::routes());
    interfaces.merge(crate::description::routes()).fallback(unknown)
}
