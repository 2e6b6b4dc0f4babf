//! Validators must agree on which signatures are valid, whichever verifier each one runs.
//!
//! Without AVX-512 IFMA the SIMD library falls back on portable arithmetic, so these tests reach its IFMA code
//! only on a processor that has it.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

use super::*;
use crate::{ClientId, Operation, Payload, Request, RequestId, Sender, Sequence};

const NETWORK: NetworkId = NetworkId([7; 32]);

/// The order of the prime subgroup, little-endian.
const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

const VERIFIERS: &[BatchVerifier] = &[
    BatchVerifier::Portable,
    #[cfg(feature = "simd-ed25519")]
    BatchVerifier::CachedKeys,
    #[cfg(feature = "simd-ed25519")]
    BatchVerifier::Simd,
];

/// Whether each claim holds alone. Every batch verifier must say the same of them together, unaided.
fn verdict(signed_messages: &[SignedMessage]) -> bool {
    let expected =
        signed_messages.iter().all(|signed_message| signed_message.holds(NETWORK, SigningDomain::Request));
    for verifier in VERIFIERS {
        let accepted = verifier.accepts(signed_messages, NETWORK, &mut SeededRng::seed_from_u64(1));
        assert_eq!(accepted, expected, "{verifier:?} on {signed_messages:?}");
    }
    expected
}

fn signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].as_flattened().try_into().unwrap())
}

/// Adds the group's order to the signature's `s`, which leaves its value the same and its encoding invalid.
fn unreduce(signature: &mut Signature) {
    let mut carry = 0;
    for (byte, addend) in signature.0[32..].iter_mut().zip(hex::decode(ORDER).unwrap()) {
        carry += u16::from(*byte) + u16::from(addend);
        *byte = carry as u8;
        carry >>= 8;
    }
}

#[test]
fn every_verifier_accepts_a_signature_and_rejects_it_with_any_byte_changed() {
    let key = SecretKey::from_seed(&[1; 32]);
    let signature = key.sign(NETWORK, SigningDomain::Request, b"pay");
    let signed_message = SignedMessage { key: key.public(), message: b"pay", signature };
    assert!(verdict(&[signed_message, signed_message]));
    assert!(
        !signed_message.holds(NETWORK, SigningDomain::Timeout)
            && !signed_message.holds(NetworkId::ZERO, SigningDomain::Request)
    );
    for byte in 0..64 {
        let mut changed = signed_message;
        changed.signature.0[byte] ^= 0x80;
        assert!(!verdict(&[signed_message, changed]));
    }
}

#[test]
fn every_verifier_rejects_each_unreduced_form_of_a_signature() {
    let key = SecretKey::from_seed(&[1; 32]);
    let signature = key.sign(NETWORK, SigningDomain::Request, b"pay");
    let mut signed_message = SignedMessage { key: key.public(), message: b"pay", signature };
    // The order fits in 256 bits fifteen times.
    for _ in 0..15 {
        unreduce(&mut signed_message.signature);
        assert!(!verdict(&[signed_message, signed_message]));
    }
}

#[test]
fn every_verifier_accepts_small_order_and_non_canonical_points() {
    let with = |first: u8, fill: u8, last: u8| {
        let mut point = [fill; 32];
        (point[0], point[31]) = (first, last);
        point
    };
    let mut points: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
    points.extend([0xed, 0xee].map(|first| with(first, 0xff, 0x7f)));
    for mut point in points.clone() {
        point[31] |= 0x80;
        points.push(point);
    }
    for &key in &points {
        for &commitment in &points {
            let signed_message = SignedMessage {
                key: PublicKey(key),
                message: b"pay",
                signature: signature(commitment, [0; 32]),
            };
            assert!(verdict(&[signed_message, signed_message]));
        }
    }
}

#[test]
fn two_errors_under_one_key_do_not_cancel() {
    let key = SecretKey::from_seed(&[1; 32]);
    let signed_messages = [(b"one", Scalar::ONE), (b"two", -Scalar::ONE)].map(|(message, error)| {
        let mut signature = key.sign(NETWORK, SigningDomain::Request, message);
        let response = signature.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        SignedMessage { key: key.public(), message, signature }
    });
    assert!(!verdict(&signed_messages));
}

/// Zero, a small number, its negation, or any scalar.
fn awkward_scalar(rng: &mut SeededRng) -> Scalar {
    match rng.random_range(0..4) {
        0 => Scalar::ZERO,
        1 => Scalar::from(rng.random_range(1..4u64)),
        2 => -Scalar::from(rng.random_range(1..4u64)),
        _ => Scalar::from_bytes_mod_order(rng.random()),
    }
}

/// The scalar's point plus one of small order, encoded non-canonically half the time where that is possible.
fn awkward_point(scalar: Scalar, rng: &mut SeededRng) -> [u8; 32] {
    let point = EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rng.random_range(0..8)];
    let bytes = point.compress().0;
    let y_is_zero_or_one = bytes[0] < 2 && bytes[1..31] == [0; 30] && bytes[31] & 0x7f == 0;
    if !y_is_zero_or_one || rng.random() {
        return bytes;
    }
    // Adds the field's prime to y. Where y is one, x is zero, and so its sign may be set too.
    let sign = if bytes[0] == 1 && rng.random() { 0x80 } else { bytes[31] };
    let mut unreduced = [0xff; 32];
    unreduced[0] = 0xed + bytes[0];
    unreduced[31] = 0x7f | sign;
    unreduced
}

/// A signature that ZIP-215 accepts and that no honest signer would make.
fn awkward_signed_message<'a>(message: &'a [u8], rng: &mut SeededRng) -> SignedMessage<'a> {
    let (secret, nonce) = (awkward_scalar(rng), awkward_scalar(rng));
    let (key, commitment) = (awkward_point(secret, rng), awkward_point(nonce, rng));
    let hashed = [&commitment[..], &key, &SigningDomain::Request.frame(NETWORK, message)].concat();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into());
    let signature = signature(commitment, (nonce + challenge * secret).to_bytes());
    SignedMessage { key: PublicKey(key), message, signature }
}

fn damage(signed_message: &mut SignedMessage, rng: &mut SeededRng) {
    let mut near_the_prime = [0xff; 32];
    near_the_prime[0] = rng.random_range(0xec..=0xff);
    near_the_prime[31] = if rng.random() { 0x7f } else { 0xff };
    match rng.random_range(0..5) {
        0 => signed_message.key.0[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
        1 => signed_message.signature.0[rng.random_range(0..64)] ^= 1 << rng.random_range(0..8),
        2 => unreduce(&mut signed_message.signature),
        3 => signed_message.key.0 = near_the_prime,
        _ => signed_message.signature.0[..32].copy_from_slice(&near_the_prime),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// The sizes lie on both sides of the SIMD verifier's eight lanes, and reach each way to sum many points.
    #[test]
    fn every_verifier_agrees_on_hostile_batches(
        size in proptest::sample::select(&[2, 3, 7, 8, 9, 15, 16, 17, 33, 64, 65, 200, 700, 2500usize]),
        seed in any::<u64>(),
    ) {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let messages: Vec<Vec<u8>> =
            (0..size).map(|_| vec![rng.random(); rng.random_range(0..300)]).collect();
        let mut signed_messages: Vec<_> = messages.iter().map(|message| awkward_signed_message(message, rng)).collect();
        assert!(verdict(&signed_messages));
        damage(&mut signed_messages[rng.random_range(0..size)], rng);
        verdict(&signed_messages);
    }
}

/// One of Project Wycheproof's Ed25519 cases.
struct Case {
    id: usize,
    key: PublicKey,
    message: Vec<u8>,
    signature: Signature,
    is_valid: bool,
}

impl Case {
    /// All but those whose signature is not 64 bytes long, which no request can carry.
    fn all() -> Vec<Self> {
        // It sets the sign bit of a commitment whose x is zero. RFC 8032 rejects that, and ZIP-215 accepts it.
        const VALID_ONLY_BY_ZIP_215: usize = 151;
        let set = wycheproof::eddsa::TestSet::load(wycheproof::eddsa::TestName::Ed25519).unwrap();
        let mut cases = Vec::new();
        for group in set.test_groups {
            let key = PublicKey(group.key.pk[..].try_into().unwrap());
            for test in group.tests {
                let Ok(signature) = test.sig[..].try_into().map(Signature) else { continue };
                let is_valid = !test.result.must_fail() || test.tc_id == VALID_ONLY_BY_ZIP_215;
                cases.push(Self { id: test.tc_id, key, message: test.msg.to_vec(), signature, is_valid });
            }
        }
        assert_eq!(cases.len(), 139);
        cases
    }
}

#[test]
fn the_reference_passes_wycheproof_singly_and_in_a_batch() {
    for Case { id, key, message, signature, is_valid } in Case::all() {
        assert_eq!(verify(key, &message, signature), is_valid, "case {id}");
        let mut batch = zebra::batch::Verifier::new();
        batch.queue((key.0.into(), signature.0.into(), &message));
        assert_eq!(batch.verify(SeededRng::seed_from_u64(1)).is_ok(), is_valid, "case {id}");
    }
}

/// The SIMD library checks only messages that begin with a namespace and its length. Thirteen cases can be
/// read that way, and all of those are valid.
#[cfg(feature = "simd-ed25519")]
#[test]
fn the_simd_verifier_passes_the_wycheproof_cases_that_it_can_be_given() {
    let mut given = 0;
    for Case { id, key, message, signature, is_valid } in Case::all() {
        let Some((&length @ ..0x80, rest)) = message.split_first() else { continue };
        let Some((namespace, message)) = rest.split_at_checked(length.into()) else { continue };
        let signed_message = SignedMessage { key, message, signature };
        let accepted =
            simd::accepts(&[signed_message, signed_message], namespace, &mut SeededRng::seed_from_u64(1));
        assert_eq!(accepted, is_valid, "case {id}");
        given += 1;
    }
    assert_eq!(given, 13);
}

/// Under a key of small order the message has no bearing on the verdict. So each case's commitment, with `s`
/// zero, and its `s`, with the matching commitment, reach every verifier's decoding and equation.
#[test]
fn every_verifier_agrees_on_the_points_and_scalars_of_every_wycheproof_case() {
    let small_key = PublicKey(EIGHT_TORSION[1].compress().0);
    for case in Case::all() {
        let judge = |key, signature| verdict(&[SignedMessage { key, message: &case.message, signature }; 2]);
        let commitment = *case.signature.0.first_chunk().unwrap();
        let response = *case.signature.0.last_chunk().unwrap();
        assert!(!judge(case.key, case.signature), "case {}", case.id);
        judge(small_key, signature(commitment, [0; 32]));

        let matching = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(response)).compress().0;
        let is_reduced = Scalar::from_canonical_bytes(response).into_option().is_some();
        assert_eq!(judge(small_key, signature(matching, response)), is_reduced, "case {}", case.id);
    }
}

#[test]
fn a_verifier_that_wrongly_rejects_cannot_make_a_block_or_a_request_invalid() {
    let (faulty, rng) = (BatchVerifier::RejectsEverything, &mut SeededRng::seed_from_u64(1));
    let request = |network, sequence| {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
        Request::sign(network, &SecretKey::from_seed(&[1; 32]), id, &Operation::Void).unwrap()
    };
    let requests = [request(NETWORK, 0), request(NETWORK, 1), request(NetworkId::ZERO, 2)];
    assert!(Payload::new(&requests[..2]).is_valid(NETWORK, faulty, rng));
    assert!(!Payload::new(&requests).is_valid(NETWORK, faulty, rng));
    let verdicts = Request::verify_each_with(requests.to_vec(), NETWORK, faulty, rng);
    assert_eq!(Vec::from_iter(verdicts.iter().map(Result::is_ok)), [true, true, false]);
}

#[test]
fn every_encoding_of_a_point_of_small_order_is_known() {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;

    let near_the_modulus =
        (0xe0..=0xff).map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
    let honest = (0..50).map(|seed| SecretKey::from_seed(&[seed; 32]).public().0);
    let mut weak = std::collections::BTreeSet::new();
    for mut bytes in EIGHT_TORSION.map(|it| it.compress().0).into_iter().chain(near_the_modulus).chain(honest)
    {
        for _ in 0..2 {
            bytes[31] ^= 0x80;
            let is_small = CompressedEdwardsY(bytes).decompress().is_some_and(|it| it.is_small_order());
            assert_eq!(PublicKey(bytes).has_small_order(), is_small, "{}", PublicKey(bytes));
            weak.extend(is_small.then_some(bytes));
        }
    }
    // ZIP-215 counts eight canonical encodings and six others.
    assert_eq!(weak.len(), 14);
}
