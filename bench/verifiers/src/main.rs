//! Microseconds a signature, the best of five passes over 10,000 requests from 2,000 uneven clients.
//!
//! `cargo run --release`. Set `CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true` to see what those cost.
//! `--features ed25519-simd` needs IFMA and `RUSTFLAGS=-Ctarget-cpu=native`.

use std::time::Instant;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as simd;
use epochal_protocol::{Claim, Entropy, NetworkId, Purpose, SecretKey};
use rand::{RngExt, SeedableRng};

const NETWORK: NetworkId = NetworkId([7; 32]);
const SIZES: [usize; 5] = [50, 200, 500, 1000, 5000];

type Verifier = Box<dyn FnMut(&[Claim], &mut Entropy) -> bool>;

fn namespace() -> Vec<u8> {
    [&b"epochal/request/"[..], &NETWORK.0].concat()
}

fn framed(message: &[u8]) -> Vec<u8> {
    [&[48][..], b"epochal/request/", &NETWORK.0, message].concat()
}

fn commonware(claims: &[Claim], entropy: &mut Entropy) -> bool {
    let decode = |claim: &Claim| {
        let key = simd::VerifyingKey::decode(Copying(&claim.key.0)).unwrap();
        (key, simd::Signature::decode(Copying(&claim.signature.0)).unwrap())
    };
    let (namespace, items) = (namespace(), claims.iter().map(|c| (decode(c), c.message)).collect::<Vec<_>>());
    simd::VerifyingKey::verify_batch(
        entropy,
        &items,
        |_, ((public_key, signature), message)| BatchEntry {
            namespace: &namespace,
            message,
            public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
}

fn zebra(claims: &[Claim], entropy: &mut Entropy) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    for claim in claims {
        let key = ed25519_zebra::VerificationKeyBytes::from(claim.key.0);
        batch.queue((key, claim.signature.0.into(), &framed(claim.message)));
    }
    batch.verify(entropy).is_ok()
}

fn consensus(claims: &[Claim], _: &mut Entropy) -> bool {
    let mut batch = ed25519_consensus::batch::Verifier::new();
    for claim in claims {
        let key = ed25519_consensus::VerificationKeyBytes::from(claim.key.0);
        batch.queue((key, claim.signature.0.into(), &framed(claim.message)));
    }
    batch.verify(old_rand::thread_rng()).is_ok()
}

#[cfg(feature = "ed25519-simd")]
fn lanes() -> Verifier {
    let mut verifier =
        ed25519_simd::Zip215Verifier::with_cache(ed25519_simd::HotKeyCache::with_capacity(4096));
    Box::new(move |claims, _| {
        let messages: Vec<_> = claims.iter().map(|claim| framed(claim.message)).collect();
        let inputs = claims.iter().zip(&messages).map(|(claim, message)| ed25519_simd::VerifyInput {
            public_key: claim.key.0,
            signature: claim.signature.0,
            message,
        });
        let mut verdicts = vec![false; claims.len()];
        verifier.verify_batch(&inputs.collect::<Vec<_>>(), &mut verdicts);
        !verdicts.contains(&false)
    })
}

fn main() {
    let entropy = &mut Entropy::seed_from_u64(1);
    let keys: Vec<_> = (0..2000).map(|_| SecretKey::generate(entropy)).collect();
    let messages: Vec<[u8; 64]> = (0..10_000).map(|_| entropy.random()).collect();
    // As in the lab: the payer is one of a million accounts with Zipf popularity, dealt over the clients.
    let sign = |message| {
        let key = &keys[1e6f64.powf(entropy.random()) as usize % keys.len()];
        Claim { key: key.public(), message, signature: key.sign(NETWORK, Purpose::Request, message) }
    };
    let claims: Vec<_> = messages.iter().map(|message| &message[..]).map(sign).collect();
    let ours = |claims: &[Claim], entropy: &mut Entropy| {
        epochal_protocol::all_hold(claims, NETWORK, Purpose::Request, entropy)
    };
    let mut verifiers: Vec<(&str, Verifier)> = vec![
        ("commonware", Box::new(commonware)),
        ("zebra", Box::new(zebra)),
        ("consensus", Box::new(consensus)),
        ("kept keys", Box::new(ours)),
        #[cfg(feature = "ed25519-simd")]
        ("ed25519-simd", lanes()),
    ];
    println!("{:12} {SIZES:5?}", "batch");
    for (name, verify) in &mut verifiers {
        let best = SIZES.map(|size| {
            let pass = |_| {
                let began = Instant::now();
                assert!(claims.chunks(size).all(|batch| verify(batch, entropy)));
                began.elapsed()
            };
            (0..5).map(pass).min().unwrap().as_secs_f64() * 1e6 / claims.len() as f64
        });
        println!("{name:12} {best:5.1?}");
    }
}
