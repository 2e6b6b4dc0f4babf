//! What a worker does with forwarded requests: it drops the repeats, and checks the signatures of the rest.
//!
//! A client may send one request through several peers, and a peer sends again what seems to be overdue. Each copy in
//! a block would cost every validator a signature check.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};

use epochal_protocol::{BatchVerifier, NetworkId, Request, SeededRng, Time, Verified};

use super::secret_seed::SecretSeed;
use super::unchecked::Slice;
use crate::mempool::name::{Name, name};

/// The names of the requests that have been verified for one term. The jobs of that term share it, and the ordering
/// thread uses it only at a handover. A name goes in only after its signature is verified, so a forgery keeps nothing out.
#[derive(Clone, Debug)]
pub(super) struct VerifiedNames(Arc<Mutex<HashSet<Name, SecretSeed>>>);

impl VerifiedNames {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(HashSet::with_hasher(SecretSeed(seed)))))
    }

    /// Adds the names of requests that are known to be valid, and returns true, unless most of them are there already.
    pub fn add_if_mostly_new(&self, requests: &[Request]) -> bool {
        let mut names = self.lock();
        let repeats = requests.iter().filter(|request| names.contains(&name(request))).count();
        let is_mostly_new = 2 * repeats < requests.len();
        if is_mostly_new {
            names.extend(requests.iter().map(name));
        }
        is_mostly_new
    }

    pub fn clear(&self) {
        self.lock().clear();
    }

    fn lock(&self) -> MutexGuard<'_, HashSet<Name, SecretSeed>> {
        self.0.lock().expect("a worker that panics stops the node")
    }
}

/// The job of checking some forwarded requests.
#[derive(Debug)]
pub(crate) struct BatchCheck {
    pub(super) slices: Vec<Slice>,
    pub(super) names: VerifiedNames,
    pub(super) due: Time,
}

/// Requests with valid signatures, none of them costly, and none with a name that was seen before in its term.
#[derive(Debug)]
pub(crate) struct CheckedBatch {
    pub(super) requests: Vec<Request>,
    /// Their total weight.
    pub(super) bytes: usize,
    /// How many requests its job was given.
    pub(super) given: usize,
    /// Since when requests had been waiting for its job to begin.
    pub(super) due: Time,
    names: VerifiedNames,
}

impl BatchCheck {
    /// The bytes of its requests.
    pub fn bytes(&self) -> usize {
        self.requests().map(|request| request.bytes().len()).sum()
    }

    pub fn run(self, network: NetworkId, verifier: BatchVerifier, rng: &mut SeededRng) -> CheckedBatch {
        let names = self.names.lock();
        // The costly ones were set apart when they came.
        let is_wanted = |request: &&Request| !request.is_costly() && !names.contains(&name(request));
        let unseen = self.requests().filter(is_wanted).cloned().collect();
        drop(names);

        let verified = Request::verify_each_with(unseen, network, verifier, rng).into_iter().flatten();
        let mut names = self.names.lock();
        let fresh =
            Vec::from_iter(verified.map(Verified::into_inner).filter(|request| names.insert(name(request))));
        drop(names);

        let bytes = fresh.iter().map(Request::weight).sum();
        let given = self.requests().count();
        CheckedBatch { requests: Request::copy_all(&fresh), bytes, given, due: self.due, names: self.names }
    }

    pub(super) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.slices.iter().flat_map(Slice::requests)
    }
}

impl CheckedBatch {
    /// Whether it was checked against these names, and not those of an earlier term.
    pub(super) fn is_from(&self, names: &VerifiedNames) -> bool {
        Arc::ptr_eq(&self.names.0, &names.0)
    }
}
