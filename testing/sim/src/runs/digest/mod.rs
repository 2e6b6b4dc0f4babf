//! A fingerprint of all that the replicas of a run do, to show that a refactoring changed no behaviour.
//!
//! Two builds give the same digest for a seed only if every replica took the same actions, in the same order, at
//! the same simulated times. Names of types, fields and variants have no part in it.

mod encoding;

use std::cell::RefCell;
use std::rc::Rc;

use epochal_protocol::Hash;

use self::encoding::Encoder;
use crate::runs::campaign::guarded;
use crate::{Trace, Verdict, run_seed};

/// The fingerprint of one seed's run.
#[derive(Debug, PartialEq, Eq)]
pub struct Digest {
    /// The hash of every action, each with its time and its machine.
    pub hash: Hash,
    /// How many actions there were.
    pub actions: u64,
    /// How the run ended. If it broke a promise, the hash covers the actions until then.
    pub verdict: Verdict,
}

impl Digest {
    /// Runs the seed, exactly as [`run_seed`] does.
    pub fn of(seed: u64) -> Self {
        let encoder = Rc::new(RefCell::new(Encoder::default()));
        let shared = encoder.clone();
        let trace =
            Trace::observing(move |now, machine, action| shared.borrow_mut().record(now, machine, action));
        let verdict = guarded(std::panic::AssertUnwindSafe(|| run_seed(seed, trace))).map(drop);
        let (hash, actions) = encoder.borrow().finish();
        Self { hash, actions, verdict }
    }

    /// One hash for several runs, which depends on their order.
    pub fn total<'a>(digests: impl IntoIterator<Item = &'a Self>) -> Hash {
        let mut hasher = blake3::Hasher::new();
        for digest in digests {
            hasher.update(&digest.hash.0);
        }
        Hash(hasher.finalize().into())
    }
}
