//! A cosigner for tests of what lies above the safety rules.

use std::convert::Infallible;

use epochal_protocol::{SecretKey, SeededRng, Time};
use rand::SeedableRng;

use super::{Answer, Cosigner, Halves, Pairing, Register, Request, Taken, enrol};
use crate::{Keyring, Pledge, Safety, Signed, SigningRecord};

/// A cosigner that answers at once, and whose disk is a field. Its secrets are no secret.
pub struct InMemory {
    cosigner: Cosigner,
    /// All that it has persisted.
    pub disk: (Halves, Register),
}

impl InMemory {
    /// Starts from this disk.
    pub fn new(disk: (Halves, Register)) -> Self {
        let rng = SeededRng::seed_from_u64(disk.1.stamp().life);
        Self { cosigner: Cosigner::new(Self::key(), Some(disk.clone()), rng, |_| ()), disk }
    }

    /// One that has enrolled these whole keys.
    pub fn enrolling(signing: &(Keyring, SigningRecord)) -> Self {
        let mut this = Self::new(Default::default());
        enrol(&Self::pairing(), signing, |request| this.exchange(request)).expect("it was never used");
        this
    }

    /// Its own key.
    pub fn key() -> SecretKey {
        SecretKey::from_seed(&[0xC0; 32])
    }

    /// What its node must know of it.
    pub fn pairing() -> Pairing {
        Pairing { cosigner: Self::key().public(), mac_secret: [0; 32] }
    }

    /// Answers a request.
    pub fn exchange(&mut self, request: &Request) -> Result<Answer, Infallible> {
        match self.cosigner.take(0, Time(0), request) {
            Taken::Now(answer) => Ok(answer),
            Taken::Deferred(deferred) => deferred.persist(|halves, register| {
                self.disk = (halves.unwrap_or(&self.disk.0).clone(), register.clone());
                Ok(())
            }),
        }
    }

    /// Does all that `safety` wants done, with a node's disk that keeps nothing, and returns what is released.
    pub fn serve(&mut self, safety: &mut Safety) -> Vec<Signed> {
        let persist = |pledge| Pledge::persist(vec![pledge], |_, _| Ok(()));
        safety.settle(|request| self.exchange(request), persist).expect("it is this node's cosigner")
    }
}
