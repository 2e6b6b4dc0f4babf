//! One client's endpoints, in its order of preference, and its connections to them.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::access::{Access, Options, Routes};
use super::connection::Connection;
use super::endpoint::Endpoint;
use crate::limits;
use crate::policy::Validator;

/// A connection lasts for as long as a stream or a call uses it. Otherwise each failover would leave a socket behind,
/// until every validator held one for most clients. Only the first endpoint's and a few spare ones are kept idle.
pub struct Pool {
    access: Access,
    /// This client's own shuffle, so that the clients of a validator that fails spread evenly over the others.
    order: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those that the client was given.
    endpoints: Vec<Arc<Endpoint>>,
    /// Those of the committee that it was not given. They come last.
    followed: Vec<Arc<Endpoint>>,
    open: Vec<Weak<Connection>>,
    home: Option<Arc<Connection>>,
    /// The most recently used is last.
    spare: VecDeque<Arc<Connection>>,
}

impl Pool {
    pub fn new(options: Options, routes: Routes) -> Self {
        let mut access = Access::new(options);
        access.routes = routes;
        Self { access, order: RandomState::new(), state: Mutex::default() }
    }

    /// A pool of one of these endpoints, which shares its connection.
    pub fn only(&self, endpoint: &Arc<Endpoint>) -> Self {
        let connection = self.connection(endpoint);
        self.keep(connection.clone());
        let state = State {
            endpoints: vec![endpoint.clone()],
            followed: Vec::new(),
            open: vec![Arc::downgrade(&connection)],
            home: Some(connection),
            spare: VecDeque::new(),
        };
        Self { access: self.access.clone(), order: self.order.clone(), state: state.into() }
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn endpoints(&self) -> Vec<Arc<Endpoint>> {
        let state = self.state.lock();
        [&state.endpoints[..], &state.followed].concat()
    }

    pub fn given(&self) -> Vec<Arc<Endpoint>> {
        self.state.lock().endpoints.clone()
    }

    pub fn set_followed(&self, followed: Vec<Arc<Endpoint>>) {
        self.state.lock().followed = followed;
    }

    /// The first stays first.
    pub fn set_endpoints(&self, mut endpoints: Vec<Arc<Endpoint>>) {
        let home = endpoints.first().cloned();
        self.access.bind(home.as_ref().map(|home| &home.url));
        let is_home = |endpoint: &Arc<Endpoint>| home.as_ref().is_some_and(|home| home.is(endpoint));
        endpoints.sort_by_cached_key(|endpoint| (!is_home(endpoint), self.order.hash_one(&endpoint.url)));
        endpoints.dedup_by(|a, b| a.is(b));
        let mut state = self.state.lock();
        state.home.take_if(|connection| !is_home(&connection.endpoint));
        state.endpoints = endpoints;
    }

    /// The connection to that endpoint, which is made if there is none.
    pub fn connection(&self, endpoint: &Arc<Endpoint>) -> Arc<Connection> {
        let mut state = self.state.lock();
        state.open.retain(|connection| connection.strong_count() > 0);
        let open = state.open.iter().filter_map(Weak::upgrade).find(|open| open.endpoint.is(endpoint));
        let connection = open.unwrap_or_else(|| {
            let connection = Arc::new(Connection::new(endpoint.clone(), &self.access));
            state.open.push(Arc::downgrade(&connection));
            connection
        });
        if state.endpoints.first().is_some_and(|home| home.is(endpoint)) {
            state.home = Some(connection.clone());
        }
        connection
    }

    /// Keeps a connection that a unary call found useful, for the next one.
    pub fn keep(&self, connection: Arc<Connection>) {
        let spare = &mut self.state.lock().spare;
        spare.retain(|kept| !Arc::ptr_eq(kept, &connection));
        if spare.len() == limits::SPARE_CONNECTIONS {
            spare.pop_front();
        }
        spare.push_back(connection);
    }

    /// Starts a health check. It has a connection of its own, since a stale one proves nothing of the validator.
    pub fn check_health(&self, endpoint: Arc<Endpoint>) {
        tokio::spawn(Connection::new(endpoint, &self.access).check_health());
    }

    /// Others have answered a call that this endpoint still owes. It is ejected if it is silent about its status too.
    pub fn suspect(&self, endpoint: Arc<Endpoint>) {
        if endpoint.health().fault().is_none()
            && let Ok(alone) = endpoint.suspected.clone().try_lock_owned()
        {
            let connection = Connection::new(endpoint, &self.access);
            tokio::spawn(async move { (connection.eject_if_silent().await, drop(alone)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_left_by_a_failover_is_closed_unless_a_call_waits_on_it() {
        let pool = Pool::new(Options::default(), Routes::default());
        let endpoint = |port| Arc::new(Endpoint::new(format!("http://127.0.0.1:{port}")));
        pool.set_endpoints((1..=3).map(endpoint).collect());
        let connect = |nth: usize| pool.connection(&pool.endpoints()[nth]);
        let awaited = connect(2);
        let connections = [0, 1, 2].map(|nth| Arc::downgrade(&connect(nth)));
        assert_eq!(connections.map(|connection| connection.strong_count()), [1, 0, 1]);
        assert!(Arc::ptr_eq(&awaited, &connect(2)));
    }
}
