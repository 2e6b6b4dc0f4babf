//! Which validator one client asks next.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use tokio::time::Instant;

use crate::connection::{Connection, Options};
use crate::endpoint::Endpoint;
use crate::limits;

pub struct Routes {
    /// The first is home. The rest are in an order of this client's own, so that the clients of a
    /// validator that fails spread evenly over the others.
    endpoints: Vec<Arc<Endpoint>>,
    /// The most recently used comes last.
    open: Vec<Arc<Connection>>,
    avoided: Vec<(Arc<Endpoint>, Instant)>,
    options: Arc<Options>,
    order: RandomState,
}

impl Routes {
    pub fn new(options: Arc<Options>) -> Self {
        Self {
            endpoints: Vec::new(),
            open: Vec::new(),
            avoided: Vec::new(),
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
        self.open.retain(|connection| holds(&endpoints, &connection.endpoint));
        self.endpoints = endpoints;
    }

    /// The best endpoint that is not among `except`: the first in good standing, or else the least at fault.
    pub fn choose(&mut self, except: &[Arc<Endpoint>], now: Instant) -> Option<Arc<Connection>> {
        self.avoided.retain(|(_, until)| now < *until);
        let mut fallback = None;
        for endpoint in self.endpoints.iter().filter(|endpoint| !holds(except, endpoint)) {
            let standing =
                (endpoint.fault(), self.avoided.iter().any(|(slow, _)| Arc::ptr_eq(slow, endpoint)));
            if standing == (None, false) {
                return Some(self.connect(endpoint.clone()));
            }
            if endpoint.claim_probe(now) {
                tokio::spawn(Connection::new(endpoint.clone(), &self.options).probe());
            }
            if fallback.is_none_or(|(best, _)| standing < best) {
                fallback = Some((standing, endpoint));
            }
        }
        let endpoint = fallback?.1.clone();
        Some(self.connect(endpoint))
    }

    /// Keeps this client away for a while. It may be the only one whose requests the validator drops.
    pub fn avoid(&mut self, endpoint: &Arc<Endpoint>, now: Instant) {
        self.avoided.retain(|(slow, _)| !Arc::ptr_eq(slow, endpoint));
        self.avoided.push((endpoint.clone(), now + limits::AVOID_SLOW));
    }

    fn connect(&mut self, endpoint: Arc<Endpoint>) -> Arc<Connection> {
        let connection = match self.open.iter().rposition(|open| Arc::ptr_eq(&open.endpoint, &endpoint)) {
            Some(index) => self.open.remove(index),
            None => Arc::new(Connection::new(endpoint, &self.options)),
        };
        if self.open.len() == limits::MAX_CONNECTIONS {
            self.open.remove(0);
        }
        self.open.push(connection.clone());
        connection
    }
}

pub fn holds(endpoints: &[Arc<Endpoint>], endpoint: &Arc<Endpoint>) -> bool {
    endpoints.iter().any(|held| Arc::ptr_eq(held, endpoint))
}
