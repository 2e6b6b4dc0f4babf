//! What the gateway tells Prometheus.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

use crate::scheme::gauges::SchemeGauges;

pub struct Metrics {
    pub responses: Family<[(&'static str, u16); 1], Counter>,
    pub shed: Counter,
    pub signed: Counter,
    pub journaled: Counter,
    pub questions: Counter,
    pub fences: Counter,
    pub keys: Gauge,
    pub behind: Counter,
    pub settling: Histogram,
    pub overdue: Gauge,
    pub events: Counter,
    pub cursor: Gauge,
    pub events_as_of: Gauge,
    pub webhook_failures: Family<[(&'static str, String); 1], Counter>,
    pub healthy: Family<[(&'static str, &'static str); 1], Gauge>,
    pub connections: Gauge,
    pub connections_limit: Gauge,
    pub certificate_expiry: Gauge,
    pub settings_loaded: Gauge,
    pub callers_waiting: Gauge,
    pub logins_refused: Gauge,
    pub audit_stuck: Gauge,
    pub audit_lost: Counter,
    pub scheme: SchemeGauges,
    registry: Registry,
}

impl Metrics {
    pub fn new() -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(name, help, metric.clone());
            metric
        }
        let mut registry = Registry::with_prefix("epochal_gateway");
        let (to, times) = (&mut registry, || Histogram::new(exponential_buckets(0.000_312_5, 2.0, 16)));
        Self {
            responses: add(to, "responses", "Answers, by their HTTP status", Family::default()),
            shed: add(to, "shed", "Calls that were refused in an overload", Counter::default()),
            signed: add(to, "signed", "Orders that were signed", Counter::default()),
            journaled: add(
                to,
                "journaled",
                "Orders that outlasted a call's wait, and were stored",
                Counter::default(),
            ),
            questions: add(
                to,
                "questions",
                "Entries that only asked whether a key is used",
                Counter::default(),
            ),
            fences: add(to, "fences", "Fences that this gateway has committed", Counter::default()),
            keys: add(to, "keys", "The keys in the key file", Gauge::default()),
            behind: add(
                to,
                "behind",
                "Orders that the ledger sent back to be checked again",
                Counter::default(),
            ),
            settling: add(to, "settling_seconds", "The time from taking an order to its receipt", times()),
            overdue: add(
                to,
                "overdue_orders",
                "Orders pending for over a second, up to 4,096",
                Gauge::default(),
            ),
            events: add(to, "events", "Events that this gateway has stored", Counter::default()),
            cursor: add(to, "cursor", "The cursor of the last event", Gauge::default()),
            events_as_of: add(
                to,
                "events_as_of_seconds",
                "When the stream last had every event",
                Gauge::default(),
            ),
            webhook_failures: add(
                to,
                "webhook_failures",
                "Deliveries that failed, by caller",
                Family::default(),
            ),
            healthy: add(to, "healthy", "1 for each part of /health that passes", Family::default()),
            connections: add(to, "connections", "Callers' open connections", Gauge::default()),
            connections_limit: add(to, "connections_limit", "How many they may have", Gauge::default()),
            certificate_expiry: add(
                to,
                "certificate_expiry_seconds",
                "When the certificate that is served expires, or 0 with no TLS",
                Gauge::default(),
            ),
            settings_loaded: add(
                to,
                "settings_loaded",
                "0 if the last reload found a mistake",
                Gauge::default(),
            ),
            callers_waiting: add(
                to,
                "callers_waiting",
                "1 while the callers' new settings are not yet in force",
                Gauge::default(),
            ),
            logins_refused: add(
                to,
                "logins_refused",
                "1 if the last login to PostgreSQL failed",
                Gauge::default(),
            ),
            audit_stuck: add(
                to,
                "audit_stuck",
                "1 while the audit trail cannot be written",
                Gauge::default(),
            ),
            audit_lost: add(
                to,
                "audit_lost",
                "Calls whose lines the audit trail had no room for",
                Counter::default(),
            ),
            scheme: SchemeGauges::new(to),
            registry,
        }
    }

    /// Counts events that have been stored, of which the last has this cursor.
    pub fn on_events(&self, count: usize, last: Option<u64>) {
        self.events.inc_by(count as u64);
        self.cursor.set(self.cursor.get().max(last.unwrap_or(0) as i64));
    }

    pub fn text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("a string takes any text");
        text
    }
}
