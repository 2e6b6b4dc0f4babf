//! One validator's address, as all the clients of a process know it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use crate::policy::{Health, Validator};

#[derive(Debug)]
pub struct Endpoint {
    pub url: String,
    /// Held while its checkpoints are fetched. Each endpoint has its own, so a Byzantine one can stall only itself.
    pub fetching: tokio::sync::Mutex<()>,
    /// Held while a fork is looked for among its checkpoints. It can make that last for hours, and again in every poll.
    pub walking: tokio::sync::Mutex<()>,
    /// When the last poll began in which it had caught up.
    pub caught_up_at: AtomicU64,
    health: Health,
}

impl Endpoint {
    pub fn new(url: String) -> Self {
        Self {
            url,
            fetching: tokio::sync::Mutex::default(),
            walking: tokio::sync::Mutex::default(),
            caught_up_at: 0.into(),
            health: Health::default(),
        }
    }
}

impl Validator for Arc<Endpoint> {
    fn health(&self) -> &Health {
        &self.health
    }
}
