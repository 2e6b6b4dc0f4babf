//! `/live`, `/health` and `/metrics`.

use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use epochal_serving::exposition;
use serde::Serialize;

use crate::audit::Audit;
use crate::gateway::Gateway;
use crate::listener::Listener;
use crate::tls::Tls;

/// The parts that are reported on. The admin port opens before they are there, since a start may wait long for the database.
pub type Watched = Arc<OnceLock<Parts>>;

pub struct Parts {
    pub gateway: Gateway,
    pub tls: Option<Arc<Tls>>,
    pub audit: Arc<Audit>,
    pub listener: Arc<Listener>,
}

/// Whether each thing works that a caller needs.
#[derive(Serialize)]
struct Health {
    store: bool,
    ledger: bool,
    orders: bool,
    certificate: bool,
}

impl Health {
    async fn of(watched: &Watched) -> Self {
        let Some(Parts { gateway, tls, .. }) = watched.get() else {
            return Self { store: false, ledger: false, orders: false, certificate: true };
        };
        Self {
            store: gateway.probe().passes().await,
            ledger: gateway.is_following(),
            orders: gateway.hindrance().is_none(),
            certificate: tls.as_ref().is_none_or(|tls| tls.lapse().is_none()),
        }
    }

    fn parts(&self) -> [(&'static str, bool); 4] {
        [
            ("store", self.store),
            ("ledger", self.ledger),
            ("orders", self.orders),
            ("certificate", self.certificate),
        ]
    }
}

/// The two probes, which both ports serve. `/live` asks nothing of the store or the ledger, since a restart would mend neither.
pub fn probes(watched: &Watched) -> Router {
    Router::new().route("/live", get("live\n")).route("/health", get(health)).with_state(watched.clone())
}

pub fn admin_routes(watched: &Watched) -> Router {
    probes(watched).route("/metrics", get(metrics).with_state(watched.clone()))
}

async fn health(State(watched): State<Watched>) -> impl IntoResponse {
    let health = Health::of(&watched).await;
    let is_sound = health.parts().iter().all(|&(_, works)| works);
    (if is_sound { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(health))
}

async fn metrics(State(watched): State<Watched>, headers: HeaderMap) -> Response {
    let Some(Parts { gateway, tls, audit, listener }) = watched.get() else {
        return (StatusCode::SERVICE_UNAVAILABLE, "the gateway is waiting for its store\n").into_response();
    };
    let metrics = gateway.metrics();
    for (part, works) in Health::of(&watched).await.parts() {
        metrics.healthy.get_or_create(&[("part", part)]).set(works.into());
    }
    let (open, most) = listener.count();
    metrics.connections.set(open as i64);
    metrics.connections_limit.set(most as i64);
    metrics.certificate_expiry.set(tls.as_ref().and_then(|tls| tls.expiry()).unwrap_or(0));
    metrics.audit_stuck.set(audit.is_stuck().into());
    metrics.logins_refused.set(gateway.store().refuses_logins().into());
    exposition::respond_with(&headers, metrics.text())
}
