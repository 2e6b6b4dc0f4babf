//! Remembers the signatures that a node has verified before they were in a block, so that it verifies each only once.
//!
//! Only the very same key, message and signature match, on the same network. So no verdict depends on what is remembered, and
//! whoever flushes the cache only costs the node a second check.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use foldhash::fast::FixedState;

use super::{BatchVerifier, SignedMessage};
use crate::{NetworkId, SeededRng, SigningDomain, Time};

/// A signature is remembered for one or two generations. Even under overload, a request is in a block within one.
const GENERATION: Duration = Duration::from_secs(1);
/// A generation also ends at this size, which is about 50,000 transfers.
const GENERATION_BYTES: usize = 8 << 20;
/// A longer message is not remembered, since its signature costs little beside its transfers.
const LONGEST_MESSAGE: usize = 512;

const POISONED: &str = "a worker that panics stops the node";

/// Valid signatures on one network's requests. Its clones share them.
#[derive(Clone)]
pub struct SignatureCache {
    network: NetworkId,
    /// The newer first.
    generations: Arc<RwLock<[Generation; 2]>>,
}

/// It keeps copies, since a request shares its memory with all that came with it.
struct Generation {
    began: Time,
    /// By [`fingerprint`], where the [`parts`] lie in `bytes`.
    places: HashMap<u64, Range<u32>, FixedState>,
    bytes: Vec<u8>,
}

/// How the signatures on requests are verified: by a batch verifier, unless a cache knows them.
#[derive(Clone, Copy, Debug)]
pub struct RequestVerifier<'a> {
    batches: BatchVerifier,
    cache: Option<(&'a SignatureCache, Time)>,
}

/// If two are equal, one signature is merely verified twice.
fn fingerprint(signed: &SignedMessage) -> u64 {
    u64::from_le_bytes(signed.signature.0.as_chunks().0[0])
}

fn parts<'a>(signed: &'a SignedMessage) -> [&'a [u8]; 3] {
    [&signed.key.0, &signed.signature.0, signed.message]
}

impl Generation {
    fn new(began: Time, hasher: FixedState) -> Self {
        Self { began, places: HashMap::with_hasher(hasher), bytes: Vec::new() }
    }

    fn contains(&self, signed: &SignedMessage) -> bool {
        let Some(place) = self.places.get(&fingerprint(signed)) else { return false };
        let known = &self.bytes[place.start as usize..place.end as usize];
        parts(signed).into_iter().try_fold(known, <[u8]>::strip_prefix).is_some_and(<[u8]>::is_empty)
    }

    fn has_room_for(&self, signed: &SignedMessage, now: Time) -> bool {
        let length: usize = parts(signed).map(<[u8]>::len).iter().sum();
        now < self.began + GENERATION && self.bytes.len() + length <= GENERATION_BYTES
    }

    fn insert(&mut self, signed: &SignedMessage) {
        let start = self.bytes.len() as u32;
        parts(signed).into_iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.places.insert(fingerprint(signed), start..self.bytes.len() as u32);
    }

    /// Forgets all, and keeps as much memory as the same load would need.
    fn restart(&mut self, now: Time) {
        let (count, length) = (self.places.len(), self.bytes.len());
        self.places.clear();
        self.places.shrink_to(2 * count);
        self.bytes.clear();
        self.bytes.shrink_to(2 * length);
        self.began = now;
    }
}

impl SignatureCache {
    /// An empty cache. The seed must be secret, so that no client can choose signatures that collide.
    pub fn new(network: NetworkId, seed: u64) -> Self {
        let generations = [(); 2].map(|()| Generation::new(Time(0), FixedState::with_seed(seed)));
        Self { network, generations: Arc::new(RwLock::new(generations)) }
    }

    /// A verifier that gives `batches` only the signatures that this cache does not know.
    pub fn verifier(&self, batches: BatchVerifier, now: Time) -> RequestVerifier<'_> {
        RequestVerifier { batches, cache: Some((self, now)) }
    }

    fn remember<'a>(&self, valid: impl Iterator<Item = &'a SignedMessage<'a>>, now: Time) {
        let [newer, older] = &mut *self.generations.write().expect(POISONED);
        for signed in valid.filter(|signed| signed.message.len() <= LONGEST_MESSAGE) {
            if !newer.has_room_for(signed, now) {
                std::mem::swap(newer, older);
                newer.restart(now);
            }
            newer.insert(signed);
        }
    }
}

impl std::fmt::Debug for SignatureCache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SignatureCache")
    }
}

impl From<BatchVerifier> for RequestVerifier<'_> {
    fn from(batches: BatchVerifier) -> Self {
        Self { batches, cache: None }
    }
}

impl RequestVerifier<'_> {
    /// Whether every signature is valid. They are a block's, which is the last place to hold them, so none is remembered.
    pub(crate) fn all_hold(self, batch: &[SignedMessage], network: NetworkId, rng: &mut SeededRng) -> bool {
        self.batches.all_hold(&self.unknown(batch, network).1, network, rng)
    }

    /// Whether each signature is valid. Those that are will be remembered.
    ///
    /// If the batch is rejected, the reference checks each singly, since bisection would make a flood of forgeries far more costly.
    pub(crate) fn each_holds(
        self,
        batch: &[SignedMessage],
        network: NetworkId,
        rng: &mut SeededRng,
    ) -> Vec<bool> {
        let (places, unknown) = self.unknown(batch, network);
        let mut verdicts = vec![true; batch.len()];
        if !self.batches.accepts(&unknown, network, rng) {
            for &nth in &places {
                verdicts[nth] = batch[nth].holds(network, SigningDomain::Request);
            }
        }
        if let Some((cache, now)) = self.cache_of(network) {
            cache.remember(places.iter().filter(|&&nth| verdicts[nth]).map(|&nth| &batch[nth]), now);
        }
        verdicts
    }

    /// The signatures that have yet to be verified, after their places in the batch.
    fn unknown<'m>(
        &self,
        batch: &[SignedMessage<'m>],
        network: NetworkId,
    ) -> (Vec<usize>, Vec<SignedMessage<'m>>) {
        let mut unknown = (Vec::with_capacity(batch.len()), Vec::with_capacity(batch.len()));
        let generations = self.cache_of(network).map(|(cache, _)| cache.generations.read().expect(POISONED));
        let is_known = |signed: &SignedMessage| {
            generations.iter().flat_map(|both| both.iter()).any(|it| it.contains(signed))
        };
        unknown.extend(batch.iter().copied().enumerate().filter(|(_, signed)| !is_known(signed)));
        unknown
    }

    fn cache_of(&self, network: NetworkId) -> Option<(&SignatureCache, Time)> {
        self.cache.filter(|(cache, _)| cache.network == network)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::meter::{self, Usage};
    use crate::{ClientId, Operation, Request, RequestId, SecretKey, Sender, Sequence};

    const NETWORK: NetworkId = NetworkId([7; 32]);

    fn request(network: NetworkId, sequence: u64) -> Request {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
        Request::sign(network, &SecretKey::from_seed(&[1; 32]), id, &Operation::Void).unwrap()
    }

    /// Which of these requests are admitted.
    fn admit(cache: &SignatureCache, now: Time, requests: &[Request]) -> Vec<bool> {
        let (verifier, rng) =
            (cache.verifier(BatchVerifier::Portable, now), &mut SeededRng::seed_from_u64(0));
        Request::verify_each_with(requests.to_vec(), NETWORK, verifier, rng)
            .iter()
            .map(Result::is_ok)
            .collect()
    }

    /// Whether a block of these is signed, and what checking that took.
    fn check(cache: &SignatureCache, network: NetworkId, requests: &[Request]) -> (bool, Vec<Usage>) {
        let verifier = cache.verifier(BatchVerifier::Portable, Time(0));
        meter::measure(|| Request::all_signed(requests, network, verifier, &mut SeededRng::seed_from_u64(0)))
    }

    #[test]
    fn a_block_costs_only_the_signatures_that_were_not_verified_lately() {
        let (cache, requests) =
            (SignatureCache::new(NETWORK, 0), [0, 1, 2, 3, 4].map(|nth| request(NETWORK, nth)));
        for (nth, request) in (0..3).zip(requests.chunks(1)) {
            admit(&cache, Time(0) + nth * GENERATION, request);
        }
        assert_eq!(check(&cache, NETWORK, &requests), (true, vec![Usage::Ed25519Verify(3)]));
    }

    #[test]
    fn a_request_that_differs_in_any_byte_or_in_length_from_a_verified_one_is_not_taken_for_it() {
        let (cache, signed) = (SignatureCache::new(NETWORK, 0), [request(NETWORK, 0)]);
        assert_eq!(admit(&cache, Time(0), &signed), [true]);
        let bytes = signed[0].bytes();
        let changed =
            (0..bytes.len()).map(|nth| [&bytes[..nth], &[bytes[nth] ^ 1], &bytes[nth + 1..]].concat());
        let (unsigned, signature) = bytes.split_at(bytes.len() - 64);
        let with_deadline = Request::parse([unsigned, &[1; 8], signature].concat().into()).unwrap();
        for forged in
            changed.flat_map(|bytes| Request::parse(bytes.into())).chain([with_deadline]).map(|it| [it])
        {
            assert!(!check(&cache, NETWORK, &forged).0, "{forged:?}");
            assert_eq!(admit(&cache, Time(0), &forged), [false]);
        }
    }

    #[test]
    fn a_forgery_among_known_and_new_requests_is_alone_refused_and_is_not_remembered() {
        let cache = SignatureCache::new(NETWORK, 0);
        let requests = [request(NETWORK, 0), request(NetworkId::ZERO, 1), request(NETWORK, 2)];
        admit(&cache, Time(0), &requests[..1]);
        assert_eq!(admit(&cache, Time(0), &requests), [true, false, true]);
        assert!(!check(&cache, NETWORK, &requests).0);
    }

    #[test]
    fn a_signature_that_is_remembered_for_one_network_does_not_hold_on_another() {
        let (cache, requests) = (SignatureCache::new(NETWORK, 0), [request(NETWORK, 0)]);
        admit(&cache, Time(0), &requests);
        assert!(!check(&cache, NetworkId::ZERO, &requests).0);
    }

    #[test]
    fn a_flood_within_one_instant_takes_bounded_memory() {
        let (cache, message) = (SignatureCache::new(NETWORK, 0), &[0; LONGEST_MESSAGE]);
        let signed =
            SignedMessage { key: crate::PublicKey([0; 32]), message, signature: crate::Signature([0; 64]) };
        cache.remember(std::iter::repeat_n(&signed, 3 * GENERATION_BYTES / LONGEST_MESSAGE), Time(0));
        let generations = cache.generations.read().unwrap();
        assert!(generations.iter().all(|it| (1..=GENERATION_BYTES).contains(&it.bytes.len())));
    }
}
