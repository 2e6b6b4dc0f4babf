//! One validator's address, as all the clients of a process know it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use epochal_protocol::{ApiCertificate, Audience};

use crate::policy::{Health, Validator};

/// What goes with an endpoint that a member has listed, in place of what the client's options say.
#[derive(Debug, PartialEq)]
pub struct Listed {
    /// That member, at whose nodes alone the token is good.
    pub audience: Audience,
    /// The only certificates to accept. With none, the system's authorities decide.
    pub certificates: Vec<ApiCertificate>,
}

#[derive(Debug)]
pub struct Endpoint {
    pub url: String,
    pub listed: Option<Listed>,
    /// Held while its checkpoints are fetched. Each endpoint has its own, so a Byzantine one can stall only itself.
    pub fetching: tokio::sync::Mutex<()>,
    /// Held while a fork is looked for among its checkpoints. It can make that last for hours, and again in every poll.
    pub walking: tokio::sync::Mutex<()>,
    /// Held while it is checked for having frozen.
    pub suspected: Arc<tokio::sync::Mutex<()>>,
    /// When the last poll began in which it had caught up.
    pub caught_up_at: AtomicU64,
    /// Whose node it last said that it is.
    pub owner: parking_lot::Mutex<String>,
    health: Health,
}

impl Endpoint {
    pub fn new(url: String) -> Self {
        Self {
            url,
            listed: None,
            fetching: tokio::sync::Mutex::default(),
            walking: tokio::sync::Mutex::default(),
            suspected: Arc::default(),
            caught_up_at: 0.into(),
            owner: parking_lot::Mutex::default(),
            health: Health::default(),
        }
    }
}

impl Validator for Arc<Endpoint> {
    fn health(&self) -> &Health {
        &self.health
    }

    fn is_listed(&self) -> bool {
        self.listed.is_some()
    }
}
