//! What a worker does with forwarded requests: it drops the repeats, and checks the signatures of the rest.
//!
//! A client may send one request through several peers, and a peer sends again what seems to be overdue. Each copy in
//! a block would cost every validator a signature check.

use std::collections::{BTreeSet, HashSet};
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

use epochal_protocol::{NetworkId, Request, RequestVerifier, SeededRng, Time};
use foldhash::fast::FixedState;

use super::grouping::grouped;
use super::secret_seed::SecretSeed;
use super::unchecked::Slice;
use crate::mempool::name::name;
use crate::peers::FlowKey;

/// The names of the requests that have lately been verified for one term. The jobs of that term share it, and the ordering
/// thread uses it only at a handover. A name goes in only after its signature is verified, so a forgery keeps nothing out.
///
/// Jobs take turns at the lock, so each name is hashed beforehand, and only its secret digest is kept. Two collide in about one
/// of 10^8 of the fullest terms, and the second request then waits for the next leader.
#[derive(Clone, Debug)]
pub(super) struct VerifiedNames {
    seed: u64,
    digests: Arc<Mutex<Digests>>,
}

/// Two generations, the younger first.
#[derive(Debug, Default)]
struct Digests([HashSet<u64, FixedState>; 2]);

impl Digests {
    fn contains(&self, digest: &u64) -> bool {
        self.0.iter().any(|generation| generation.contains(digest))
    }

    /// Adds one that was in neither generation a moment ago, and returns whether it is still new.
    fn insert(&mut self, digest: u64) -> bool {
        self.0[0].insert(digest)
    }
}

impl VerifiedNames {
    pub fn new(seed: u64) -> Self {
        Self { seed, digests: Arc::default() }
    }

    fn digest(&self, request: &Request) -> u64 {
        SecretSeed(self.seed).hash_one(name(request))
    }

    /// Adds the names of requests that are known to be valid, and returns true, unless most of them are there already.
    pub fn add_if_mostly_new(&self, requests: &[Request]) -> bool {
        let digests = Vec::from_iter(requests.iter().map(|request| self.digest(request)));
        let mut names = self.lock();
        let repeats = digests.iter().filter(|digest| names.contains(digest)).count();
        let is_mostly_new = 2 * repeats < requests.len();
        if is_mostly_new {
            names.0[0].extend(digests);
        }
        is_mostly_new
    }

    /// Forgets the older generation.
    pub fn age(&self) {
        let mut digests = self.lock();
        digests.0.swap(0, 1);
        digests.0[0].clear();
    }

    fn lock(&self) -> MutexGuard<'_, Digests> {
        self.digests.lock().expect("a worker that panics stops the node")
    }
}

/// The job of checking some forwarded requests.
#[derive(Debug)]
pub(crate) struct BatchCheck {
    pub(super) slices: Vec<Slice>,
    /// Those of known forgers. One forgery has its whole batch verified singly, so they make a batch of their own.
    pub(super) suspect: Vec<Slice>,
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
    /// The members that had forwarded a forgery, as no honest one does.
    pub(super) forgers: Vec<FlowKey>,
    /// Since when requests had been waiting for its job to begin.
    pub(super) due: Time,
    names: VerifiedNames,
}

impl BatchCheck {
    /// The bytes of its requests.
    pub fn bytes(&self) -> usize {
        self.requests().map(|request| request.bytes().len()).sum()
    }

    pub fn run(self, network: NetworkId, verifier: RequestVerifier, rng: &mut SeededRng) -> CheckedBatch {
        let (mut fresh, mut forgers) = (Vec::new(), Vec::new());
        for slices in [&self.slices, &self.suspect].into_iter().filter(|slices| !slices.is_empty()) {
            let (digests, unseen) = self.unseen(slices);
            let verdicts = Request::verify_each_with(unseen, network, verifier, rng);
            let forged =
                BTreeSet::from_iter(verdicts.iter().filter_map(|it| Some(it.as_ref().err()?.bytes())));
            let is_forged = |request: &Request| forged.contains(request.bytes());
            let spoilt = slices.iter().filter(|slice| slice.requests().iter().any(is_forged));
            forgers.extend(spoilt.map(|slice| slice.from));

            let valid = verdicts.into_iter().zip(digests).filter_map(|(it, digest)| Some((it.ok()?, digest)));
            let mut names = self.names.lock();
            fresh.extend(valid.filter(|(_, digest)| names.insert(*digest)).map(|(it, _)| it.into_inner()));
        }
        let (bytes, given) = (fresh.iter().map(Request::weight).sum(), self.requests().count());
        let requests = Request::copy_all(&fresh);
        CheckedBatch { requests, bytes, given, forgers, due: self.due, names: self.names }
    }

    /// The requests whose names are new, after the digests of those. The costly ones were set apart when they came.
    fn unseen(&self, slices: &[Slice]) -> (Vec<u64>, Vec<Request>) {
        let cheap = slices.iter().flat_map(Slice::requests).filter(|request| !request.is_costly());
        let wanted = grouped(&Vec::from_iter(cheap));
        let mut named =
            Vec::from_iter(wanted.into_iter().map(|request| (self.names.digest(request), request)));
        let names = self.names.lock();
        named.retain(|(digest, _)| !names.contains(digest));
        drop(names);
        named.into_iter().map(|(digest, request)| (digest, request.clone())).unzip()
    }

    pub(super) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.slices.iter().chain(&self.suspect).flat_map(Slice::requests)
    }
}

impl CheckedBatch {
    /// Whether it was checked against these names, and not those of an earlier term.
    pub(super) fn is_from(&self, names: &VerifiedNames) -> bool {
        Arc::ptr_eq(&self.names.digests, &names.digests)
    }
}
