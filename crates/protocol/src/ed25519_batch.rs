//! Batches of Ed25519 signatures on processors without AVX-512 IFMA, over `curve25519-dalek`'s arithmetic.
//!
//! The equation is ZIP-215's: with `h` each signature's challenge and `z` a random 128-bit weight,
//! `8 (Σ z R + Σ z h A − (Σ z s) B) = 0`. Libraries decompress each key `A` afresh in every batch, which is a
//! seventh of the work. The same clients sign in block after block, so this keeps their points.

use std::cell::RefCell;
use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::RngExt;
use sha2::{Digest, Sha512};

use crate::Entropy;

/// Keys that one thread keeps, at about 300 bytes each.
const KEPT_KEYS: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Item<'a> {
    pub key: [u8; 32],
    pub message: &'a [u8],
    pub signature: [u8; 64],
}

thread_local! {
    /// A memo of a pure function: it can change how long a verdict takes, and never what it is.
    static POINTS: RefCell<BTreeMap<[u8; 32], EdwardsPoint>> = const { RefCell::new(BTreeMap::new()) };
}

/// Whether each key signed `prefix` followed by its message.
pub(crate) fn all_hold(items: &[Item], prefix: &[u8], entropy: &mut Entropy) -> bool {
    weighted_sum(items, prefix, entropy).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Nothing if a point is off the curve or an `s` is not reduced.
fn weighted_sum(items: &[Item], prefix: &[u8], entropy: &mut Entropy) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let (mut of_keys, mut of_base) = (BTreeMap::<[u8; 32], Scalar>::new(), Scalar::ZERO);
    for Item { key, message, signature } in items {
        let (r, s) = (signature.first_chunk()?, signature.last_chunk()?);
        let hash = Sha512::new().chain_update(r).chain_update(key).chain_update(prefix).chain_update(message);
        let h = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let z = Scalar::from(entropy.random::<u128>());
        terms.push((z, CompressedEdwardsY(*r).decompress()?));
        *of_keys.entry(*key).or_default() += z * h;
        of_base -= z * Scalar::from_canonical_bytes(*s).into_option()?;
    }
    for (key, weight) in of_keys {
        terms.push((weight, point_of(key)?));
    }
    terms.push((of_base, ED25519_BASEPOINT_POINT));
    let (weights, points) = (terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(weights, points))
}

/// A flood of new keys empties the memo, and so costs what having none would.
fn point_of(key: [u8; 32]) -> Option<EdwardsPoint> {
    POINTS.with_borrow_mut(|points| {
        if let Some(point) = points.get(&key) {
            return Some(*point);
        }
        if points.len() >= KEPT_KEYS {
            points.clear();
        }
        let point = CompressedEdwardsY(key).decompress()?;
        points.insert(key, point);
        Some(point)
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use proptest::prelude::*;
    use rand::SeedableRng;

    use super::*;

    const PREFIX: &[u8] = b"prefix";
    /// The order of the group, which as an `s` is zero unreduced.
    const ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

    /// A signature with points of small order added to its key and its commitment, as ZIP-215 allows.
    fn sign(secret: u64, nonce: u64, torsion: (usize, usize)) -> Item<'static> {
        let point = |scalar, torsion| EdwardsPoint::mul_base(&Scalar::from(scalar)) + EIGHT_TORSION[torsion];
        let (key, r) = (point(secret, torsion.0).compress().0, point(nonce, torsion.1).compress().0);
        let hash = Sha512::digest([&r[..], &key, PREFIX, b"pay"].concat());
        let s = Scalar::from(nonce) + Scalar::from_bytes_mod_order_wide(&hash.into()) * Scalar::from(secret);
        let signature = [r, s.to_bytes()].as_flattened().try_into().unwrap();
        Item { key, message: b"pay", signature }
    }

    fn holds_by_zebra(item: &Item) -> bool {
        ed25519_zebra::VerificationKey::try_from(item.key)
            .is_ok_and(|key| key.verify(&item.signature.into(), &[PREFIX, item.message].concat()).is_ok())
    }

    fn verdict(items: &[Item]) -> bool {
        let verdict = all_hold(items, PREFIX, &mut Entropy::seed_from_u64(1));
        assert_eq!(verdict, items.iter().all(holds_by_zebra), "{items:?}");
        verdict
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// The sizes reach both of the library's ways to sum.
        #[test]
        fn a_batch_holds_if_and_only_if_each_item_holds_alone(
            signers in prop::collection::vec((0..20u64, any::<u64>(), (0..8usize, 0..8usize)), 1..150),
            (victim, bit) in (any::<prop::sample::Index>(), 0..8 * 96usize),
        ) {
            let mut items: Vec<_> = signers.iter().map(|&(key, nonce, torsion)| sign(key, nonce, torsion)).collect();
            prop_assert!(verdict(&items));
            let Item { key, signature, .. } = victim.get_mut(&mut items);
            *key.iter_mut().chain(signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            verdict(&items);
        }
    }

    #[test]
    fn an_unreduced_s_is_rejected() {
        let mut item = sign(0, 0, (0, 0));
        assert!(verdict(&[item]));
        item.signature[32..].copy_from_slice(&hex::decode(ORDER).unwrap());
        assert!(!verdict(&[item]));
    }

    #[test]
    fn two_errors_under_one_key_do_not_cancel() {
        let mut items = [sign(5, 1, (0, 0)), sign(5, 2, (0, 0))];
        for (item, error) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let s = item.signature.last_chunk_mut().unwrap();
            *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
        }
        assert!(!verdict(&items));
    }

    #[test]
    fn a_flood_of_keys_is_judged_rightly_and_not_kept() {
        let items: Vec<_> = (0..KEPT_KEYS as u64 + 10).map(|secret| sign(secret, 1, (0, 0))).collect();
        assert!(verdict(&items));
        assert!(POINTS.with_borrow(BTreeMap::len) <= KEPT_KEYS);
    }
}
