//! What all the clients in a process know of one validator's health, so that one of them finds it dead
//! and the rest need not.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::limits;

#[derive(Debug)]
pub struct Endpoint {
    pub url: String,
    /// Held while its checkpoints are fetched. Each endpoint has its own, so a liar can stall only itself.
    pub fetching: tokio::sync::Mutex<()>,
    health: Mutex<Health>,
}

#[derive(Debug, Default)]
struct Health {
    /// Why it is shunned, and when it may next be probed. Time alone ends no shunning: a client that went
    /// back to a paused validator would pay for it with a wait.
    shunned: Option<(Fault, Instant)>,
    last_receipt: Option<Instant>,
    /// The last that came before its call had turned to another validator.
    last_unaided: Option<Instant>,
    last_busy: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Down,
    Silent,
    Lied,
}

impl Fault {
    fn term(self) -> Duration {
        match self {
            Self::Down => limits::SHUN_DOWN,
            Self::Silent => limits::SHUN_SILENT,
            Self::Lied => limits::SHUN_LIAR,
        }
    }
}

impl Endpoint {
    pub fn new(url: String) -> Self {
        Self { url, fetching: tokio::sync::Mutex::default(), health: Mutex::default() }
    }

    pub fn fault(&self) -> Option<Fault> {
        self.health.lock().shunned.map(|(fault, _)| fault)
    }

    pub fn shun(&self, fault: Fault) {
        let shunned = &mut self.health.lock().shunned;
        if shunned.is_none_or(|(known, _)| known < fault) {
            *shunned = Some((fault, Instant::now() + fault.term()));
        }
    }

    /// Shuns it if it has got nobody a receipt by itself since then.
    pub fn shun_if_silent_since(&self, then: Instant) {
        if self.health.lock().last_unaided.is_none_or(|last| last < then) {
            self.shun(Fault::Silent);
        }
    }

    /// One that sits on a request can still give its receipt, once another has done the work. That redeems nothing.
    pub fn gave_receipt(&self, now: Instant, unaided: bool) {
        let mut health = self.health.lock();
        health.last_receipt = Some(now);
        if unaided {
            health.last_unaided = Some(now);
            health.shunned.take_if(|(fault, _)| *fault == Fault::Silent);
        }
    }

    /// It has said so, or has answered a request that had to be held back for its sake.
    pub fn found_busy(&self, now: Instant) {
        self.health.lock().last_busy = Some(now);
    }

    pub fn was_busy(&self, now: Instant) -> bool {
        self.health.lock().last_busy.is_some_and(|last| now < last + limits::LATELY_BUSY)
    }

    /// Whether it has lately both been busy and given a receipt.
    pub fn is_queueing(&self, now: Instant) -> bool {
        let lately = |time: Option<Instant>| time.is_some_and(|time| now < time + limits::MAX_PATIENCE);
        let health = self.health.lock();
        lately(health.last_busy) && lately(health.last_receipt)
    }

    /// True for one caller, once its term is over. That caller probes it.
    pub fn claim_probe(&self, now: Instant) -> bool {
        match &mut self.health.lock().shunned {
            Some((_, due)) if *due <= now => {
                *due = now + limits::SHUN_DOWN;
                true
            }
            _ => false,
        }
    }

    pub fn passed_probe(&self) {
        self.health.lock().shunned = None;
    }
}
