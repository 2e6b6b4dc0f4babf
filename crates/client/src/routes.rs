//! Which validator one client asks next.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use epochal_api::problem::Code;
use tokio::time::Instant;

use crate::connection::{Connection, Options};
use crate::endpoint::Endpoint;
use crate::limits;

pub struct Routes {
    /// The first is home. The rest are in an order of this client's own, so that the clients of a
    /// validator that fails spread evenly over the others.
    endpoints: Vec<Arc<Endpoint>>,
    /// The most recently used comes last.
    open: Vec<Open>,
    avoided: Vec<(Arc<Endpoint>, Instant)>,
    /// When a connection last pushed out one that calls were waiting on, and which they keep alive.
    last_overflow: Option<Instant>,
    /// The latest reason that a validator gave this client for trying again.
    told: Option<(Code, Instant)>,
    options: Arc<Options>,
    order: RandomState,
}

struct Open {
    connection: Arc<Connection>,
    chosen: Instant,
}

impl Open {
    fn leads_to(&self, endpoint: &Arc<Endpoint>) -> bool {
        Arc::ptr_eq(&self.connection.endpoint, endpoint)
    }

    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.connection) == 1
    }
}

impl Routes {
    pub fn new(options: Arc<Options>) -> Self {
        Self {
            endpoints: Vec::new(),
            open: Vec::new(),
            avoided: Vec::new(),
            last_overflow: None,
            told: None,
            options,
            order: RandomState::new(),
        }
    }

    pub fn endpoints(&self) -> &[Arc<Endpoint>] {
        &self.endpoints
    }

    pub fn set_endpoints(&mut self, mut endpoints: Vec<Arc<Endpoint>>) {
        let home = endpoints.first().map(Arc::as_ptr);
        endpoints.sort_by_cached_key(|endpoint| {
            (Some(Arc::as_ptr(endpoint)) != home, self.order.hash_one(&endpoint.url))
        });
        endpoints.dedup_by(|a, b| Arc::ptr_eq(a, b));
        self.open.retain(|open| holds(&endpoints, &open.connection.endpoint));
        self.endpoints = endpoints;
    }

    /// The best endpoint that is not among `except`: the first in good standing, or else the least at fault.
    /// A slow network looks like one bad validator after another, and must not also get a storm of new
    /// connections. So a client that has all it may keep makes do with those, mostly.
    pub fn choose(&mut self, except: &[Arc<Endpoint>], now: Instant) -> Option<Arc<Connection>> {
        self.avoided.retain(|(_, until)| now < *until);
        let mut fallback = None;
        for endpoint in self.endpoints.iter().filter(|endpoint| !holds(except, endpoint)) {
            let standing = (endpoint.fault(), self.is_avoided(endpoint));
            let is_at_hand = self.is_at_hand(endpoint);
            if standing == (None, false) && (is_at_hand || self.may_replace(now)) {
                return Some(self.connect(endpoint.clone(), now));
            }
            if endpoint.claim_probe(now) {
                tokio::spawn(Connection::new(endpoint.clone(), &self.options).probe());
            }
            if is_at_hand && fallback.is_none_or(|(best, _)| standing < best) {
                fallback = Some((standing, endpoint));
            }
        }
        let endpoint = fallback?.1.clone();
        Some(self.connect(endpoint, now))
    }

    /// One of the next few in good standing, if it has not been busy for a good while.
    pub fn choose_idle(&mut self, except: &[Arc<Endpoint>], now: Instant) -> Option<Arc<Connection>> {
        let is_sound = |endpoint: &&Arc<Endpoint>| {
            !holds(except, endpoint) && endpoint.fault().is_none() && !self.is_avoided(endpoint)
        };
        let mut next = self.endpoints.iter().filter(is_sound).take(limits::MAX_ATTEMPTS - 1);
        let idle = next.find(|endpoint| !endpoint.was_busy(now))?.clone();
        (self.is_at_hand(&idle) || self.may_replace(now)).then(|| self.connect(idle, now))
    }

    fn is_at_hand(&self, endpoint: &Arc<Endpoint>) -> bool {
        self.open.len() < limits::MAX_CONNECTIONS || self.open.iter().any(|open| open.leads_to(endpoint))
    }

    fn may_replace(&self, now: Instant) -> bool {
        self.open.iter().any(Open::is_idle)
            || self.last_overflow.is_none_or(|last| last + limits::OVERFLOW_GAP <= now)
    }

    fn is_avoided(&self, endpoint: &Arc<Endpoint>) -> bool {
        self.avoided.iter().any(|(slow, _)| Arc::ptr_eq(slow, endpoint))
    }

    pub fn was_told(&mut self, code: Code, now: Instant) {
        self.told = Some((code, now));
    }

    pub fn lately_told(&self, now: Instant) -> Option<Code> {
        self.told.filter(|&(_, then)| now < then + limits::LONGEST_SILENCE).map(|(code, _)| code)
    }

    /// Keeps this client away for a while. It may be the only one whose requests the validator drops.
    pub fn avoid(&mut self, endpoint: &Arc<Endpoint>, now: Instant) {
        self.avoided.retain(|(slow, _)| !Arc::ptr_eq(slow, endpoint));
        self.avoided.push((endpoint.clone(), now + limits::AVOID_SLOW));
    }

    fn connect(&mut self, endpoint: Arc<Endpoint>, now: Instant) -> Arc<Connection> {
        let connection = match self.open.iter().rposition(|open| open.leads_to(&endpoint)) {
            Some(index) => self.open.remove(index).connection,
            None => Arc::new(Connection::new(endpoint, &self.options)),
        };
        // Otherwise each failover would leave a socket behind, until every validator held one for most clients.
        self.open.retain(|open| now < open.chosen + limits::SPARE_CONNECTION || !open.is_idle());
        if self.open.len() == limits::MAX_CONNECTIONS {
            let idle = self.open.iter().position(Open::is_idle);
            self.last_overflow = if idle.is_some() { self.last_overflow } else { Some(now) };
            self.open.remove(idle.unwrap_or(0));
        }
        self.open.push(Open { connection: connection.clone(), chosen: now });
        connection
    }
}

pub fn holds(endpoints: &[Arc<Endpoint>], endpoint: &Arc<Endpoint>) -> bool {
    endpoints.iter().any(|held| Arc::ptr_eq(held, endpoint))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn calls_that_wait_everywhere_get_new_connections_only_slowly() {
        let mut routes = Routes::new(Arc::default());
        let endpoint = |port| Arc::new(Endpoint::new(format!("http://127.0.0.1:{port}")));
        routes.set_endpoints((1..=50).map(endpoint).collect());
        let mut waiting = Vec::<Arc<Connection>>::new();
        let mut hedge_until_refused = |now| loop {
            let asked: Vec<_> = waiting.iter().map(|connection| connection.endpoint.clone()).collect();
            let Some(connection) = routes.choose(&asked, now) else { break waiting.len() };
            waiting.push(connection);
        };
        let now = Instant::now();
        assert_eq!(hedge_until_refused(now), limits::MAX_CONNECTIONS + 1);
        assert_eq!(hedge_until_refused(now + limits::OVERFLOW_GAP), limits::MAX_CONNECTIONS + 2);
    }

    #[tokio::test]
    async fn a_connection_left_by_a_failover_is_closed_unless_a_call_waits_on_it() {
        let mut routes = Routes::new(Arc::default());
        let endpoint = |port| Arc::new(Endpoint::new(format!("http://127.0.0.1:{port}")));
        routes.set_endpoints((1..=3).map(endpoint).collect());
        let (all, now) = (routes.endpoints().to_vec(), Instant::now());
        let [home, spare, awaited] =
            [0, 1, 2].map(|failed| Arc::downgrade(&routes.choose(&all[..failed], now).unwrap()));
        let _call = awaited.upgrade();
        let open = || [&home, &spare, &awaited].map(|connection| connection.strong_count());

        routes.choose(&[], now + limits::SPARE_CONNECTION / 2);
        assert_eq!(open(), [1, 1, 2]);
        routes.choose(&[], now + 2 * limits::SPARE_CONNECTION);
        assert_eq!(open(), [1, 0, 2]);
    }
}
