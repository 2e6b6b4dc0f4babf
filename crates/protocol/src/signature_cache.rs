//! Remembers the requests that a node has verified for its own clients, so that it need not verify them again in a block.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::{Request, Time, Verified};

/// A request is forgotten after one or two of these, if it has been in no block that this node checked.
const GENERATION: Duration = Duration::from_secs(1);
/// A generation also ends when it holds so many, which take about 10 MiB.
const MOST_IN_A_GENERATION: usize = 1 << 15;

/// Requests whose signatures are valid on one network. Its clones share them.
///
/// Only the very same bytes match, so no verdict depends on what it holds.
#[derive(Clone, Default)]
pub struct SignatureCache(Arc<Mutex<Generations>>);

#[derive(Default)]
struct Generations {
    /// The newer first, by [`fingerprint`].
    requests: [HashMap<u64, Request, FixedState>; 2],
    ends_at: Time,
}

/// A part of the signature's point. If two are equal, one request is merely verified twice.
fn fingerprint(request: &Request) -> u64 {
    u64::from_le_bytes(*request.bytes()[..request.bytes().len() - 32].last_chunk().expect("it is signed"))
}

impl SignatureCache {
    /// An empty cache. The seed must be secret, so that no client can choose signatures that collide.
    pub fn new(seed: u64) -> Self {
        let requests = [(); 2].map(|()| HashMap::with_hasher(FixedState::with_seed(seed)));
        Self(Arc::new(Mutex::new(Generations { requests, ends_at: Time(0) })))
    }

    /// Remembers the short ones among these requests. A long one's signature costs little beside its transfers.
    pub fn remember<'a>(&self, now: Time, requests: impl IntoIterator<Item = &'a Verified<Request>>) {
        let Generations { requests: [newer, older], ends_at } = &mut *self.lock();
        if now >= *ends_at || newer.len() >= MOST_IN_A_GENERATION {
            let next = HashMap::with_capacity_and_hasher(newer.len(), newer.hasher().clone());
            (*older, *ends_at) = (std::mem::replace(newer, next), now + GENERATION);
        }
        let short = requests.into_iter().filter(|request| request.credit_units() == 1);
        newer.extend(short.map(|request| (fingerprint(request), Request::clone(request))));
    }

    /// The requests whose signatures have yet to be verified. It forgets the others, since each is in one block only.
    pub(crate) fn unknown_among<'a>(&self, requests: &'a [Request]) -> Vec<&'a Request> {
        let ([newer, older], mut unknown) = (&mut self.lock().requests, Vec::with_capacity(requests.len()));
        for request in requests {
            let key = fingerprint(request);
            if newer.remove(&key).or_else(|| older.remove(&key)).is_none_or(|known| known != *request) {
                unknown.push(request);
            }
        }
        unknown
    }

    fn lock(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl std::fmt::Debug for SignatureCache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SignatureCache")
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::meter::{self, Usage};
    use crate::*;

    fn request(sequence: u64) -> Request {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
        Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), id, &Operation::Void).unwrap()
    }

    /// Whether a block of these is valid, and what checking that took.
    fn check(cache: &SignatureCache, requests: &[Request]) -> (bool, Vec<Usage>) {
        let (payload, rng) = (Payload::new(requests), &mut SeededRng::seed_from_u64(0));
        meter::measure(|| {
            payload.is_valid_in(0..requests.len(), NetworkId::ZERO, BatchVerifier::Portable, cache, rng)
        })
    }

    #[test]
    fn a_block_costs_only_the_signatures_that_were_not_verified_lately() {
        let (cache, requests) = (SignatureCache::default(), [0, 1, 2, 3, 4].map(request));
        for (nth, request) in (0..3).zip(&requests) {
            cache.remember(Time(0) + nth * GENERATION, [&Verified(request.clone())]);
        }
        assert_eq!(check(&cache, &requests), (true, vec![Usage::Ed25519Verify(3)]));
        assert!(cache.lock().requests.iter().all(|generation| generation.is_empty()));
    }

    #[test]
    fn a_request_that_differs_in_any_byte_from_a_verified_one_is_not_taken_for_it() {
        let (cache, signed) = (SignatureCache::default(), request(0));
        for nth in 0..signed.bytes().len() {
            let mut bytes = signed.bytes().to_vec();
            bytes[nth] ^= 1;
            let Ok(forged) = Request::parse(bytes.into()) else { continue };
            cache.remember(Time(0), [&Verified(signed.clone())]);
            assert!(!check(&cache, &[forged]).0, "byte {nth}");
        }
    }
}
